"""Plants each violation in a correct record, and requires that its rule reports it."""

import dataclasses
import uuid

import correct_record
import pytest

from promise_check.formats.batches import CONDITION_ENCODERS, format_day
from promise_check.formats.keys import get_key_hex
from promise_check.limits import (
    GATEWAY_PROGRESS_LIMIT_S,
    MEMORY_LIMIT_MIB,
    MIN_MEMORY_SAMPLE_COUNT,
    PROGRESS_LIMIT_S,
)
from promise_check.rules.check import check_record
from promise_check.rules.transfers import compute_movements_hash, get_outcomes
from promise_check.specification import DAY_MS, RULES_VERSION


def list_mutations(base):
    """Returns (rule, changed fields of the record) for each violation."""
    size = len(base.history)
    receipts = [answer for answer in base.answers if answer["kind"] == "receipt" and answer["content_hash"]]
    read = next(answer for answer in base.answers if answer["kind"] == "read")
    receipt, late_time = receipts[len(receipts) // 2], 1e9
    position = next(
        index
        for index, entry in enumerate(base.history)
        if isinstance(entry["body"].get("batch", {}).get("result"), dict)
        and base.batch_descriptions[index][0] not in base.gateway_payments
        and entry["body"]["batch"]["batch"]["batch"]["transfers"]
    )
    entry, last_entry = base.history[position], base.history[-1]

    def add_answer(answer, **fields):
        return {"answers": [*base.answers, {**answer, **fields}]}

    def append_bodies(*bodies):
        return {
            "history": base.history + [{**last_entry, "body": body} for body in bodies],
            "batch_descriptions": base.batch_descriptions + [base.batch_descriptions[position]] * len(bodies),
        }

    def build_batch_body(outcomes=("settled",), transfer=None, **fields):
        signed = entry["body"]["batch"]["batch"]
        batch = {
            **signed["batch"],
            **dict.fromkeys(CONDITION_ENCODERS),
            "batch_id": "planted",
            "atomic": False,
            "transfers": [transfer or signed["batch"]["transfers"][0]] * len(outcomes),
            **fields,
        }
        return {"batch": {"batch": {**signed, "batch": batch}, "result": {"executed": list(outcomes)}}}

    def build_motion_body(action):
        motion = {"version": 2, "nonce": "", "expires_at_ms": 0, "note": "", "action": action}
        return {"motion": {"motion": {"motion": motion, "approvals": []}, "decision": {"applied": {}}}}

    def append_after_reset(body):
        fields = append_bodies(build_motion_body({"reset_time": {"to_ms": last_entry["time_ms"]}}), body)
        fields["history"][-1]["epoch"] += 1
        return {**fields, "epoch_voters": base.epoch_voters + base.epoch_voters[-1:]}

    def build_proof(bank, decision):
        return {
            "proof": {
                "proof": {"offender": bank, "first": {"statement": {"block_hash": ""}}},
                "decision": {decision: {}},
            }
        }

    banks = [member["bank"] for member in base.genesis["members"]]
    changed_entry = {
        **entry,
        "body": {"batch": {**entry["body"]["batch"], "result": {"executed": ["balance_overflow"]}}},
    }
    debtor, last_day = entry["body"]["batch"]["batch"]["batch"]["debtor"], last_entry["time_ms"] // DAY_MS
    other_bank = next(bank for bank in banks if bank != debtor)
    transfer = {"creditor": debtor, "currency": "EUR", "amount": 1, "uetr": str(uuid.UUID(int=1))}
    failure = build_batch_body(["duplicate_uetr"] * 4, transfer)
    paid_batch, content_hash = entry["body"]["batch"]["batch"]["batch"], base.batch_descriptions[position][0]
    later_position = next(index for index in range(position + 1, size) if base.batch_descriptions[index])
    settled_position, settled_body = next(
        (index, body)
        for index, item in enumerate(base.history)
        if (body := item["body"].get("batch")) and "settled" in get_outcomes(body)
    )
    settled_batch = settled_body["batch"]["batch"]

    def build_payment(start, batch=paid_batch):
        transfers = [{**item, "uetr": None} for item in batch["transfers"]]
        return {
            "batch": {**batch, "transfers": transfers},
            "priority": "normal",
            "is_repeated": False,
            "is_refused": False,
            "start": start,
            "accepted": start + 1,
            "day": last_day,
            "post_count": 1,
        }

    def add_report(payment_hash, status, http_status, **fields):
        transfers = [
            {**item, "uetr": "planted", "status": status, **fields} for item in settled_batch["transfers"]
        ]
        return {
            "gateway_payments": {**base.gateway_payments, payment_hash: build_payment(0, settled_batch)},
            "gateway_reports": [
                {
                    "content_hash": payment_hash,
                    "http_status": http_status,
                    "start": 0,
                    "status": status,
                    "position": None,
                    "transfers": transfers,
                }
            ],
        }

    page = {
        "bank": settled_batch["debtor"],
        "start": 0,
        "first": 0,
        "cursor": 0,
        "has_more": True,
        "is_credits": False,
        "digest": compute_movements_hash([]),
    }
    lookup = {
        "key": ("batch_id", "absent"),
        "start": 0,
        "is_stale": False,
        "complete": True,
        "next_cursor": None,
        "ledger_size": size,
        "matches": [],
    }
    return [
        ("feed", {"feed_pages": [{**page, "cursor": settled_position + 1}]}),
        ("feed", {"feed_pages": [{**page, "digest": compute_movements_hash([(0, "EUR", 1)])}]}),
        ("feed", {"feed_pages": [{**page, "has_more": False, "start": late_time}]}),
        ("lookup", {"lookups": [{**lookup, "key": ("batch_id", paid_batch["batch_id"])}]}),
        ("lookup", {"lookups": [{**lookup, "matches": [(0, "settled")]}]}),
        ("lookup", {"lookups": [{**lookup, "ledger_size": 0, "start": late_time}]}),
        ("gateway_result", add_report(b"planted", "settled", 200)),
        ("gateway_result", add_report(base.batch_descriptions[settled_position][0], "rejected", 422)),
        ("gateway_result", add_report(b"planted", "rejected", 409, reason="duplicate_transfer")),
        (
            "gateway_order",
            {
                "gateway_payments": {
                    content_hash: build_payment(10),
                    base.batch_descriptions[later_position][0]: build_payment(0),
                }
            },
        ),
        ("gateway_progress", {"gateway_times": [(debtor, GATEWAY_PROGRESS_LIMIT_S + 1, "planted")]}),
        ("gateway_loss", {"runtime_failures": {"gateway_loss": ["planted"]}}),
        ("overload_settles", {"single_refusals": {content_hash: "overloaded"}}),
        ("id_lookup", add_answer(receipt, batch_key=(debtor, "planted"))),
        ("id_lookup", {"final_lookups": [(debtor, (debtor, paid_batch["batch_id"]), None)]}),
        ("history_page", add_answer(receipt, kind="page", frontier_size=receipt["position"], leaves=[b""])),
        (
            "consistency_proof",
            {"consistency_proofs": [(debtor, receipt["size"], receipt["size"], ["00" * 32])]},
        ),
        (
            "consistency_proof",
            {
                "consistency_proofs": [
                    (debtor, min(answer["size"] for answer in receipts), size, ["00" * 32] * 3)
                ]
            },
        ),
        ("flag_verdict", {"flag_verdicts": [(False, '"proven"')]}),
        ("protocol", {"protocol_answers": [("planted", (200, None), (401, "unauthorized"))]}),
        ("invalid_batch", {"invalid_answers": [("empty_batch", "receipt")]}),
        ("error_status", {"error_responses": {(500, "overloaded")}}),
        (
            "node_status",
            {
                "status_samples": {
                    (
                        debtor,
                        0,
                        "NONEZZT0",
                        len(banks) - base.genesis["fault_bound"],
                        base.genesis["fault_bound"],
                        "voting",
                    )
                }
            },
        ),
        (
            "node_status",
            {
                "status_samples": {
                    (
                        debtor,
                        0,
                        debtor,
                        len(banks) - base.genesis["fault_bound"] - 1,
                        base.genesis["fault_bound"],
                        "voting",
                    )
                }
            },
        ),
        ("ledger_time", add_answer(read, time_ms=read["max_clock_ms"] + 60_000)),
        ("motion_quorum", append_bodies(build_motion_body({"change_addresses": {"bank": debtor}}))),
        (
            "uetr_once",
            append_bodies(
                build_batch_body(transfer=transfer), build_batch_body(transfer=transfer, batch_id="planted-2")
            ),
        ),
        ("uetr_once", append_bodies(build_batch_body(["settled", "settled"], transfer))),
        ("uetr_once", append_bodies(build_batch_body(["settled", "insufficient_funds"], transfer))),
        (
            "false_duplicate",
            append_bodies(build_batch_body(["insufficient_funds", "duplicate_uetr"], transfer)),
        ),
        (
            "false_duplicate",
            append_bodies(
                build_batch_body(transfer=transfer),
                build_batch_body(["duplicate_uetr"], transfer, debtor=other_bank),
            ),
        ),
        ("execution", append_bodies(build_batch_body(["atomic_batch_rejected"] * 2, transfer, atomic=True))),
        (
            "predecessor",
            append_bodies(build_batch_body(predecessor="planted-2"), build_batch_body(batch_id="planted-2")),
        ),
        (
            "predecessor",
            append_bodies(
                build_batch_body(batch_id="planted-2", debtor=other_bank),
                build_batch_body(predecessor="planted-2"),
            ),
        ),
        ("not_before", append_bodies(build_batch_body(not_before_ms=last_entry["time_ms"] + 1))),
        (
            "history_check",
            append_bodies(
                build_batch_body(history_check={"ledger_size": size, "date": format_day(last_day - 1)})
            ),
        ),
        (
            "history_check",
            append_after_reset(
                build_batch_body(history_check={"ledger_size": size, "date": format_day(last_day)})
            ),
        ),
        (
            "allowance",
            append_bodies(
                build_motion_body({"change_allowance": {"bank": debtor, "daily_bytes": 0}}),
                build_batch_body(),
            ),
        ),
        (
            "allowance",
            append_bodies(
                build_motion_body({"change_allowance": {"bank": debtor, "daily_bytes": 1 << 30}}),
                *[failure] * 1030,
            ),
        ),
        ("motion_once", append_bodies(*[build_motion_body({"change_addresses": {"bank": debtor}})] * 2)),
        (
            "honest_exclusion",
            {
                **append_bodies(
                    build_motion_body(
                        {"readmit": {"bank": debtor, "voting_key": {"key": {"ed25519": "00"}}}}
                    ),
                    build_proof(debtor, "applied"),
                ),
                "planted_digests": {
                    **base.planted_digests,
                    "": get_key_hex(base.genesis["members"][banks.index(debtor)]["voting_key"]["key"]),
                },
            },
        ),
        ("rules_version", append_bodies(build_motion_body({"upgrade_rules": {"version": 2}}))),
        (
            "rules_version",
            {"genesis": {**base.genesis, "version": base.genesis["version"] % RULES_VERSION + 1}},
        ),
        ("monotonicity", {"history": [*base.history[:-1], {**last_entry, "time_ms": 0}]}),
        (
            "payment_key",
            append_bodies(
                build_motion_body({"replace_key": {"bank": debtor, "role": "payment", "key": {"key": ""}}}),
                build_batch_body(),
            ),
        ),
        ("phantom_entry", {"signer_keys": {}}),
        ("overload_retry", {"overloaded_hashes": {b"planted"}}),
        ("progress", {"pending_batches": [{"debtor": debtor, "batch_id": "planted"}]}),
        ("false_refusal", {"refusals": {("predecessor_missing", debtor, False): 1}}),
        ("false_refusal", {"refusals": {("allowance_exceeded", "NONEZZT0", False): 1}}),
        ("inclusion_path", add_answer(receipt, path_root="00")),
        ("slow_progress", {"progress_times": [PROGRESS_LIMIT_S + 1]}),
        ("memory", {"peak_mib": MEMORY_LIMIT_MIB + 1}),
        ("memory", {"memory_samples": [list(range(MIN_MEMORY_SAMPLE_COUNT))]}),
        ("same_position", add_answer(receipt, leaf=b"")),
        ("single_history", add_answer(receipt, root="00")),
        ("lost_entry", add_answer(receipt, position=size)),
        ("retry_position", add_answer(receipt, position=receipt["position"] - 1)),
        ("fresh_read", add_answer(read, start=late_time, end=late_time)),
        ("read_value", add_answer(read, accounts={**read["accounts"], "EUR": read["accounts"]["EUR"] + 1})),
        (
            "fault_bound",
            add_answer(
                receipt,
                signer_count=len(base.epoch_voters[receipt["epoch"]]) - base.genesis["fault_bound"] - 1,
            ),
        ),
        (
            "real_time_order",
            {"first_send_times": {**base.first_send_times, base.batch_descriptions[position][0]: late_time}},
        ),
        ("phantom_entry", {"first_send_times": {}}),
        ("exactly_once", append_bodies(entry["body"])),
        (
            "date_window",
            {"history": [{**item, "time_ms": item["time_ms"] + 8 * DAY_MS} for item in base.history]},
        ),
        ("execution", {"history": [*base.history[:position], changed_entry, *base.history[position + 1 :]]}),
        ("conservation", {"final_accounts": [*base.final_accounts, {"EUR": 1, "USD": 0}]}),
        ("honest_exclusion", append_bodies(build_proof(banks[0], "applied"))),
        ("halt", append_bodies(*(build_proof(bank, "applied") for bank in banks))),
        ("halt", add_answer(read, halt={"refusals": [{"bank": "NONEZZT0"}]})),
        ("membership", {"epoch_voters": [voters | {"NONEZZT0"} for voters in base.epoch_voters]}),
        ("replica_history", {"node_roots": {banks[0]: "00"}}),
    ]


BASE = correct_record.build_record()
MUTATIONS = list_mutations(BASE)


def test_correct_record_has_no_violation():
    assert check_record(BASE) == {}


@pytest.mark.parametrize(("rule", "fields"), MUTATIONS, ids=[rule for rule, _ in MUTATIONS])
def test_planted_violation_is_reported(rule, fields):
    assert rule in check_record(dataclasses.replace(BASE, **fields))
