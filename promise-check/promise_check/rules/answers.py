"""The answers of nodes, other than the values of reads."""

from promise_check.formats.batches import compute_content_hash, remove_derived_uetrs
from promise_check.formats.merkle import is_consistent
from promise_check.json_types import JsonObject
from promise_check.limits import UNKNOWN_DEBTOR_LIMIT_S
from promise_check.record import Record
from promise_check.rules.replay import Replay
from promise_check.rules.violations import CheckRule
from promise_check.specification import DAY_MS, ERROR_CODES, ERROR_STATUSES, GENERAL_CODES, RULES_VERSION


def find_derived_positions(history: list[JsonObject]) -> dict[bytes, int]:
    """Maps the content of each batch without its derived UETRs to the entry that took its id with them."""
    positions: dict[bytes, int] = {}
    for position, entry in enumerate(history):
        if (body := entry["body"].get("batch")) and body["result"] != "conflict":
            batch = body["batch"]["batch"]
            if (transfers := remove_derived_uetrs(batch["transfers"])) != batch["transfers"]:
                positions.setdefault(compute_content_hash({**batch, "transfers": transfers}), position)
    return positions


def check_certified_answers(replay: Replay, check_rule: CheckRule) -> None:
    record, history, fault_bound, get_proven_size = (
        replay.record,
        replay.record.history,
        replay.fault_bound,
        replay.timeline.get_proven_size,
    )
    derived_positions = find_derived_positions(history)
    for answer in record.answers:
        label = f"{answer['kind']} from {answer['node']} at size {answer['size']}"
        check_rule(
            record.roots.get(answer["size"]) == answer["root"],
            "single_history",
            label,
            "has a root outside the final history",
        )
        voter_count = (
            len(record.epoch_voters[answer["epoch"]]) if answer["epoch"] < len(record.epoch_voters) else 10**6
        )
        check_rule(
            answer["signer_count"] >= voter_count - fault_bound and voter_count > 3 * fault_bound,
            "fault_bound",
            label,
            "has",
            answer["signer_count"],
            "signers of",
            voter_count,
        )
        check_rule(
            answer.get("time_ms", 0) <= answer["max_clock_ms"] + 31_000,
            "ledger_time",
            label,
            "has time",
            answer.get("time_ms"),
            "and no correct clock has passed",
            answer["max_clock_ms"],
        )
        if answer["kind"] == "page":
            check_rule(
                answer["frontier_size"] == answer["position"]
                and (answer["leaves"] or answer["position"] == answer["size"])
                and answer["leaves"]
                == record.leaf_hashes[answer["position"] : answer["position"] + len(answer["leaves"])],
                "history_page",
                label,
                "position",
                answer["position"],
            )
            continue
        if answer["kind"] == "read":
            check_rule(
                answer["size"] >= get_proven_size(answer["start"]),
                "fresh_read",
                label,
                "began at size",
                get_proven_size(answer["start"]),
            )
            continue
        position = answer["position"]
        check_rule(answer["path_root"] == answer["root"], "inclusion_path", label, "position", position)
        check_rule(
            position < len(history),
            "lost_entry",
            label,
            "position",
            position,
            "is beyond the final size",
            len(history),
        )
        check_rule(
            position >= len(history) or record.leaf_hashes[position] == answer["leaf"],
            "same_position",
            label,
            "position",
            position,
        )
        # By docs/api.md, the receipt of an earlier copy with derived UETRs answers a retry, and not the
        # conflict that the ledger records for it.
        candidates = (
            table.get(answer["content_hash"]) for table in (replay.positions_by_content, derived_positions)
        )
        expected_position = min((item for item in candidates if item is not None), default=None)
        check_rule(
            not answer["content_hash"] or position == expected_position,
            "retry_position",
            label,
            "position",
            position,
            "expected",
            expected_position,
        )
        if "batch_key" in answer and position < len(history):
            body = history[position]["body"].get("batch")
            batch_key = (
                body
                and body["result"] != "conflict"
                and tuple(body["batch"]["batch"][name] for name in ("debtor", "batch_id"))
            )
            check_rule(
                batch_key == answer["batch_key"],
                "id_lookup",
                label,
                "for",
                answer["batch_key"],
                "is of position",
                position,
            )
    for bank, batch_key, position in record.final_lookups:
        check_rule(
            position == replay.executed_positions.get(batch_key),
            "id_lookup",
            bank,
            "answers position",
            position,
            "for",
            batch_key,
            "on the idle cluster; expected",
            replay.executed_positions.get(batch_key),
        )
    for bank, old_size, new_size, proof in record.consistency_proofs:
        check_rule(
            is_consistent(old_size, new_size, record.roots.get(old_size), record.roots.get(new_size), proof),
            "consistency_proof",
            bank,
            "from",
            old_size,
            "to",
            new_size,
        )


def check_plain_answers(record: Record, check_rule: CheckRule) -> None:
    """Checks verdicts, errors and status reports, which have no certificate."""
    fault_bound = record.genesis["fault_bound"]
    for is_valid, verdict in record.flag_verdicts:
        check_rule(
            "dismissed" in verdict or (is_valid and verdict == '"proven"'),
            "flag_verdict",
            "a flag with",
            "valid" if is_valid else "invalid",
            "evidence is",
            verdict,
        )
    for description, answer, expected in record.protocol_answers:
        check_rule(answer == expected, "protocol", description, "got", answer, "expected", expected)
    for expected_code, code in record.invalid_answers:
        # A node checks its capacity first, and the signature before the date.
        check_rule(
            code in (expected_code, "unavailable", "overloaded")
            or (expected_code, code) == ("outside_date_window", "invalid_signature"),
            "invalid_batch",
            "got",
            code,
            "expected",
            expected_code,
        )
    for status, code in record.error_responses:
        check_rule(
            code in ERROR_CODES and status in ERROR_STATUSES.get(code, {422}),
            "error_status",
            code,
            "has HTTP status",
            status,
        )
    for bank, status_epoch, leader, quorum, status_fault_bound, phase in record.status_samples:
        status_voters = (
            record.epoch_voters[status_epoch] if status_epoch < len(record.epoch_voters) else set()
        )
        check_rule(
            leader in status_voters
            and (quorum, status_fault_bound) == (len(status_voters) - fault_bound, fault_bound)
            and (phase != "voting" or bank in status_voters),
            "node_status",
            bank,
            "is",
            phase,
            "in epoch",
            status_epoch,
            "with leader",
            leader,
            "and quorum",
            quorum,
        )


def check_refusals(replay: Replay, check_rule: CheckRule) -> None:
    record, fault_bound = replay.record, replay.fault_bound
    for (content_hash, keys, public_key), banks in record.cancelled_refusals.items():
        check_rule(
            replay.conditions.cancelled_keys.intersection(keys),
            "false_refusal",
            banks,
            "answer `cancelled` for",
            content_hash.hex(),
            "without a cancellation",
        )
        check_rule(
            len(banks) <= fault_bound or replay.batch_signers.get(content_hash) != public_key,
            "cancellation",
            banks,
            "answer `cancelled` for the batch at",
            replay.positions_by_content.get(content_hash),
        )
    for content_hash in (
        record.overloaded_hashes - record.closed_hashes - {key[0] for key in record.cancelled_refusals}
    ):
        check_rule(
            content_hash in replay.positions_by_content,
            "overload_retry",
            "batch",
            content_hash.hex(),
            "was repeated after `overloaded` and has no entry",
        )
    for batch in record.pending_batches:
        check_rule(
            False,
            "progress",
            "the repeated batch",
            batch["debtor"],
            batch["batch_id"],
            "with predecessor",
            batch.get("predecessor"),
            "has no receipt; the ledger remembers the predecessor until day",
            replay.id_expiry_days.get((batch["debtor"], batch.get("predecessor"))),
        )
    for (code, debtor, has_condition), count in record.refusals.items():
        check_rule(
            debtor in replay.meter.exhausted_banks
            if code == "allowance_exceeded"
            else code in GENERAL_CODES or has_condition,
            "false_refusal",
            count,
            "batches of",
            debtor,
            "got",
            code,
        )
    for bank, debtor, read_epoch, age_s in record.unknown_debtor_refusals:
        # A node that lags does not know a member that was registered later. It no longer lags once it has
        # answered a read of a later epoch.
        check_rule(
            debtor in replay.registration_epochs
            and read_epoch <= replay.registration_epochs[debtor]
            and age_s <= UNKNOWN_DEBTOR_LIMIT_S,
            "false_refusal",
            bank,
            "answers `unknown_debtor` for",
            debtor,
            "of epoch",
            replay.registration_epochs.get(debtor),
            "after a read of epoch",
            read_epoch,
            f"and {age_s:.1f} s after the registration or its start; the limit is",
            UNKNOWN_DEBTOR_LIMIT_S,
        )


def check_final_state(replay: Replay, check_rule: CheckRule) -> None:
    record, history, fault_bound = replay.record, replay.record.history, replay.fault_bound
    for status in record.statuses:
        check_rule(
            status["rules_version"] == RULES_VERSION,
            "rules_version",
            status["bank"],
            "reports version",
            status["rules_version"],
        )
        if status["ledger_size"] == len(history) and status["ledger_time_ms"] // DAY_MS == replay.meter.day:
            for allowance in status["allowances"]:
                bank = allowance["bank"]
                bounds = replay.meter.daily_bytes[bank], replay.meter.max_daily_bytes[bank, replay.meter.day]
                check_rule(
                    allowance["daily_bytes"] == replay.meter.get_limit(bank)
                    and bounds[0] <= allowance["used_bytes"] <= bounds[1],
                    "allowance",
                    status["bank"],
                    "reports",
                    allowance,
                    "expected the limit",
                    replay.meter.get_limit(bank),
                    "and a use within",
                    bounds,
                )
    for currency, total in replay.totals.items():
        actual = sum(accounts.get(currency, 0) for accounts in record.final_accounts)
        check_rule(actual == total, "conservation", currency, "balances sum to", actual, "expected", total)
    for bank, root in record.node_roots.items():
        check_rule(
            root == record.roots.get(len(history)),
            "replica_history",
            bank,
            "does not serve the complete final history",
        )
    fault_bounds = {status["fault_bound"] for status in record.statuses}
    check_rule(fault_bounds == {fault_bound}, "fault_bound", "nodes report", fault_bounds)
