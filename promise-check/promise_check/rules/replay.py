"""Replays the final history, and checks each entry."""

import collections
from typing import Any

from promise_check.formats.batches import format_day, is_numeric_id, is_signed_by, parse_day
from promise_check.formats.keys import get_key_hex
from promise_check.json_types import JsonObject
from promise_check.record import Record
from promise_check.rules.allowances import AllowanceMeter
from promise_check.rules.conditions import ConditionChecker
from promise_check.rules.lies import is_proof_of_lie
from promise_check.rules.scenarios import find_scenario_messages
from promise_check.rules.settlement import SettlementModel, check_control_motion, check_resolution
from promise_check.rules.timeline import Timeline
from promise_check.rules.transfers import get_outcomes
from promise_check.rules.violations import CheckRule
from promise_check.specification import CLOSING_ACTIONS, CURRENCIES, DAY_MS, MAX_TIME_LEAD_MS, RULES_VERSION


class Replay:
    """The state that the entries so far lead to."""

    def __init__(self, record: Record, timeline: Timeline, check_rule: CheckRule) -> None:
        genesis, members = record.genesis, record.genesis["members"]
        self.record, self.timeline, self.check_rule = record, timeline, check_rule
        self.model, self.conditions, self.meter = (
            SettlementModel(genesis),
            ConditionChecker(check_rule),
            AllowanceMeter(),
        )
        self.fault_bound: int = genesis["fault_bound"]
        self.rules_version: int = genesis["version"]
        self.epoch, self.time_ms, self.closed_epoch, self.reset_position = 0, 0, -1, 0
        # reset_time_ms is the time at which the next epoch starts, after a reset.
        self.reset_time_ms: int | None = None
        self.totals = {
            currency: sum(value for key, value in self.model.balances.items() if key[1] == currency)
            for currency in CURRENCIES
        }
        self.voters: set[str] = {member["bank"] for member in members}
        # refused holds the voters whose exclusion stands refused, which halts the ledger.
        self.refused: set[str] = set()
        self.payment_keys = {member["bank"]: member["payment_key"]["key"] for member in members}
        # voting_keys holds the keys under which a proof counts.
        self.voting_keys = {member["bank"]: {get_key_hex(member["voting_key"]["key"])} for member in members}
        self.registration_epochs: dict[str, int] = {}
        self.motion_nonces: set[str] = set()
        self.unfreeze_counts: collections.Counter[tuple[str, int, int]] = collections.Counter()
        self.positions_by_content: dict[bytes, int] = {}
        self.batch_signers: dict[bytes, str] = {}
        # These two are keyed by (debtor, batch id).
        self.id_expiry_days: dict[tuple[str, Any], int] = {}
        self.executed_positions: dict[tuple[str, str], int] = {}
        # The model follows the expected outcomes of each (debtor, UETR), and recorded_end_days those of the
        # entries.
        self.recorded_end_days: dict[tuple[str, str], int] = {}
        self.min_check_sizes: collections.Counter[str] = collections.Counter()
        self.last_links: dict[tuple[str, bool], int] = {}

    def check_entry(self, entry: JsonObject, position: int) -> None:
        epoch, time_ms = self.epoch, self.time_ms
        if entry["epoch"] > epoch and self.reset_time_ms is not None:
            time_ms, self.reset_time_ms, self.reset_position = self.reset_time_ms, None, position
            self.model.reset_position = position
        self.check_rule(
            entry["epoch"] >= epoch and entry["time_ms"] >= time_ms,
            "monotonicity",
            "epoch or time decreases at",
            position,
        )
        if entry["epoch"] > epoch:
            self.check_rule(
                self.voters == self.record.epoch_voters[epoch + 1],
                "membership",
                "voters of epoch",
                epoch + 1,
                "differ from the replay",
            )
        epoch, time_ms = self.epoch, self.time_ms = entry["epoch"], entry["time_ms"]
        ((kind, body),) = entry["body"].items()
        self.meter.advance_time(time_ms)
        motion = body["motion"]["motion"] if kind == "motion" else {"action": {}}
        self.check_rule(
            ("upgrade_rules" in motion["action"]) in self.list_upgrade_options(position),
            "rules_version",
            kind,
            "at",
            position,
            "under version",
            self.rules_version,
        )
        if "upgrade_rules" in motion["action"]:
            fields = [motion[name] for name in ("version", "nonce", "expires_at_ms", "note", "action")] + [
                body["motion"]["approvals"]
            ]
            self.check_rule(
                fields == [1, "00" * 16, 0, "", {"upgrade_rules": {"version": self.rules_version + 1}}, []]
                and "applied" in body["decision"],
                "rules_version",
                "the upgrade entry at",
                position,
                "is",
                body,
            )
            self.rules_version += 1
            self.closed_epoch = epoch if self.rules_version >= 4 else self.closed_epoch
            if self.rules_version == 5:
                self.conditions.version_5_position, self.model.has_reserves = position, True
            return
        self.check_rule(
            epoch > self.closed_epoch or kind in ("motion", "proof"),
            "membership",
            kind,
            "at",
            position,
            "follows an entry that closes its epoch",
        )
        if kind == "resolution":
            self.check_resolution_entry(body, position, time_ms)
        elif kind == "batch":
            self.check_origin(body, position, time_ms)
            self.check_ordering(body, position, time_ms)
            self.check_execution(body, position, time_ms)
        elif kind == "proof":
            self.check_proof(body, position)
            self.apply_decision("exclude", {"bank": body["proof"]["offender"]}, body["decision"], position)
        else:
            ((name, arguments),) = motion["action"].items()
            self.check_motion(name, body, position)
            self.apply_decision(name, arguments, body["decision"], position)

    def list_upgrade_options(self, position: int) -> list[bool]:
        """Returns the values that "the entry at `position` is an upgrade entry" may have."""
        if not self.record.upgrade or not self.record.upgrade[0] == self.rules_version < RULES_VERSION:
            return [self.rules_version < RULES_VERSION]
        # Blocks from before the outage still commit under the old rules. check_origin limits what they hold.
        return [False] if position < self.timeline.get_proven_size(self.record.upgrade[1]) else [False, True]

    def check_resolution_entry(self, body: JsonObject, position: int, time_ms: int) -> None:
        self.check_rule(not self.refused, "halt", "resolution at", position, "during a halt")
        check_resolution(self.model, body["transfers"], position, time_ms, self.check_rule)
        for item in body["transfers"]:
            if item["outcome"] == "settled" and (uetr := item["transfer"].get("uetr")):
                self.check_rule(
                    time_ms // DAY_MS > self.recorded_end_days.get((item["debtor"], uetr), -1),
                    "uetr_once",
                    uetr,
                    "settles again at",
                    position,
                )
                self.recorded_end_days[item["debtor"], uetr] = time_ms // DAY_MS + 6

    def check_origin(self, body: JsonObject, position: int, time_ms: int) -> None:
        """Checks that a client has sent the batch, with the key in force, and that it is ordered once."""
        batch, (content_hash, signed_hash, byte_count) = (
            body["batch"]["batch"],
            self.record.batch_descriptions[position],
        )
        # A gateway or `meridel submit` signs the payments that it was given, and batches without transfers.
        scenario = find_scenario_messages(self.record, batch)
        is_from_journal = signed_hash not in self.record.signer_keys and (
            content_hash in self.record.gateway_payments
            or scenario
            or (not batch["transfers"] and batch["debtor"] in self.record.gateway_banks)
        )
        self.batch_signers[content_hash] = self.payment_keys[batch["debtor"]]
        # For the receipt of a conflict, a journal signs a copy that has expired at time 0, and cannot settle.
        if is_from_journal and batch["transfers"] and batch["expires_at_ms"] > 0:
            # No process has seen the entry before the first answer that covers it, and the true clock never
            # goes back.
            true_clock_ms = self.timeline.get_true_clock_ms(position)
            self.check_rule(
                time_ms <= true_clock_ms + max(MAX_TIME_LEAD_MS, byte_count) + 1000,
                "time_lead",
                batch["batch_id"],
                "at",
                position,
                "has ledger time",
                time_ms,
                "and the gateway's clock was at most",
                true_clock_ms,
            )
        if is_from_journal:
            self.check_rule(
                is_signed_by(body["batch"], self.payment_keys[batch["debtor"]]),
                "payment_key",
                "the payment at",
                position,
                "lacks the key in force",
            )
        else:
            self.check_rule(
                signed_hash in self.record.signer_keys,
                "phantom_entry",
                "the conditions or the signature at",
                position,
                "were never sent",
            )
        self.check_rule(
            self.record.single_refusals.get(content_hash) != "overloaded",
            "overload_settles",
            batch["batch_id"],
            "at",
            position,
            "was submitted once, and refused as overloaded",
        )
        self.check_rule(
            self.record.signer_keys.get(signed_hash, self.payment_keys[batch["debtor"]])
            == self.payment_keys[batch["debtor"]],
            "payment_key",
            "the batch at",
            position,
            "is signed with a key that is not in force",
        )
        self.check_rule(
            self.reset_time_ms is None,
            "membership",
            "batch at",
            position,
            "follows a reset of time in its epoch",
        )
        batch_key, send_time = (
            (batch["debtor"], batch["batch_id"]),
            self.record.first_send_times.get(content_hash),
        )
        send_time = scenario[0]["start"] if scenario else send_time
        if self.record.upgrade and (send_time or 0) > self.record.upgrade[1]:
            self.check_rule(
                self.rules_version == RULES_VERSION,
                "rules_version",
                batch_key,
                "was sent after the upgrade, and is ordered under version",
                self.rules_version,
            )
        self.check_rule(not self.refused, "halt", "batch at", position, "during a halt")
        self.check_rule(
            self.voters == self.record.epoch_voters[self.epoch],
            "membership",
            "batch at",
            position,
            "follows an exclusion in its epoch",
        )
        self.check_rule(
            content_hash not in self.positions_by_content,
            "exactly_once",
            batch_key,
            "of position",
            self.positions_by_content.get(content_hash),
            "is ordered again at",
            position,
            "as",
            body["result"],
            "; its id was last executed at",
            self.executed_positions.get(batch_key),
            "and time was last reset at",
            self.reset_position,
        )
        self.check_rule(
            send_time is not None or is_from_journal,
            "phantom_entry",
            batch_key,
            "at",
            position,
            "was never sent",
        )
        self.check_rule(
            position >= self.timeline.get_proven_size(send_time or 0),
            "real_time_order",
            batch_key,
            "at",
            position,
            "precedes an entry that was saved before it was sent",
        )
        self.positions_by_content.setdefault(content_hash, position)

    def check_ordering(self, body: JsonObject, position: int, time_ms: int) -> None:
        """Checks the conditions and the allowance under which a batch may get an entry."""
        batch, byte_count = body["batch"]["batch"], self.record.batch_descriptions[position][2]
        batch_key = batch["debtor"], batch["batch_id"]
        day, ledger_day = parse_day(batch["date"]), time_ms // DAY_MS
        self.check_rule(
            day - 1 <= ledger_day <= day + 5,
            "date_window",
            "date",
            batch["date"],
            "at",
            position,
            "has ledger time",
            time_ms,
        )
        if (predecessor := batch.get("predecessor")) is not None:
            self.check_rule(
                ledger_day <= self.id_expiry_days.get((batch["debtor"], predecessor), -1),
                "predecessor",
                batch_key,
                "at",
                position,
                "does not follow a remembered batch",
                predecessor,
            )
        self.check_rule(
            time_ms >= (batch.get("not_before_ms") or 0),
            "not_before",
            batch_key,
            "at",
            position,
            "has ledger time",
            time_ms,
        )
        if check := batch.get("history_check"):
            self.check_rule(
                parse_day(check["date"]) == ledger_day and self.reset_position <= check["ledger_size"],
                "history_check",
                check,
                "at",
                position,
                "on day",
                format_day(ledger_day),
                "after a reset at",
                self.reset_position,
            )
            self.check_rule(
                check["ledger_size"] >= self.min_check_sizes[batch["debtor"]],
                "history_check",
                check,
                "at",
                position,
                "follows a withdrawal",
            )
        if withdrawal := batch.get("withdrawal"):
            self.min_check_sizes[batch["debtor"]] = max(
                self.min_check_sizes[batch["debtor"]], min(withdrawal["min_ledger_size"], position + 1)
            )
        if link := batch.get("chain_link"):
            last_number = self.last_links.get((batch["debtor"], link["is_urgent"]), -1)
            self.check_rule(
                link.get("min_previous") is None or link["min_previous"] <= last_number < link["number"],
                "predecessor",
                link,
                "at",
                position,
            )
            self.last_links[batch["debtor"], link["is_urgent"]] = link["number"]
        self.check_rule(
            not self.meter.is_exhausted(batch["debtor"]),
            "allowance",
            batch_key,
            "at",
            position,
            "follows",
            self.meter.daily_bytes[batch["debtor"]],
            "bytes, and",
            self.meter.min_failed_bytes[batch["debtor"]],
            "unsettled bytes in its minute;",
            "the daily limit is",
            self.meter.get_limit(batch["debtor"]),
        )
        self.meter.count_entry(batch, byte_count, body["result"])

    def check_execution(self, body: JsonObject, position: int, time_ms: int) -> None:
        batch = body["batch"]["batch"]
        batch_key, day, ledger_day = (
            (batch["debtor"], batch["batch_id"]),
            parse_day(batch["date"]),
            time_ms // DAY_MS,
        )
        for transfer, outcome in zip(
            batch["transfers"],
            body["result"]["executed"] if isinstance(body["result"], dict) else [],
            strict=False,
        ):
            if uetr := transfer.get("uetr"):
                is_taken = ledger_day <= self.recorded_end_days.get((batch["debtor"], uetr), -1)
                if is_taken != (outcome == "duplicate_uetr"):
                    self.check_rule(
                        False,
                        "uetr_once" if is_taken else "false_duplicate",
                        uetr,
                        "of",
                        batch_key,
                        "at",
                        position,
                        "is",
                        outcome,
                    )
                if outcome == "settled":
                    self.recorded_end_days[batch["debtor"], uetr] = ledger_day + 6
        is_id_reserved = ledger_day <= self.id_expiry_days.get(batch_key, -1)
        self.conditions.check_batch(batch, body["result"], position, time_ms, is_id_reserved)
        if self.rules_version >= 5 and not is_id_reserved and is_numeric_id(batch["batch_id"]):
            self.conditions.check_spelling(batch, position, ledger_day)
        self.id_expiry_days[batch_key] = max(self.id_expiry_days.get(batch_key, -1), day + 5)
        if is_id_reserved:
            self.check_rule(
                body["result"] == "conflict", "exactly_once", batch_key, "is executed again at", position
            )
            return
        self.executed_positions[batch_key] = position
        expected = (
            "expired"
            if time_ms > batch["expires_at_ms"]
            else {"executed": self.model.execute_batch(batch, position, ledger_day)}
        )
        if body["result"] != expected:
            pairs = zip(
                get_outcomes(body),
                expected["executed"] if isinstance(expected, dict) else [expected],
                strict=False,
            )
            self.check_rule(
                False,
                "execution",
                "position",
                position,
                "has (index, outcome, expected outcome)",
                [(index, *pair) for index, pair in enumerate(pairs) if pair[0] != pair[1]][:5],
            )

    def check_proof(self, body: JsonObject, position: int) -> None:
        offender = body["proof"]["offender"]
        self.check_rule(
            self.record.planted_digests.get(body["proof"]["first"]["statement"]["block_hash"])
            in self.voting_keys[offender]
            or is_proof_of_lie(body["proof"], self.record.lie_keys, self.voting_keys[offender]),
            "honest_exclusion",
            "proof against",
            offender,
            "at",
            position,
            "names epoch",
            body["proof"]["first"]["statement"].get("epoch"),
            "; the epochs of its lies are",
            sorted(lie_epoch for bank, lie_epoch in self.record.lie_keys if bank == offender),
        )

    def check_motion(self, name: str, body: JsonObject, position: int) -> None:
        motion, epoch, time_ms = body["motion"]["motion"], self.epoch, self.time_ms
        self.check_rule(
            motion["nonce"] not in self.motion_nonces, "motion_once", name, "is ordered again at", position
        )
        self.motion_nonces.add(motion["nonce"])
        approvers = {approval["bank"] for approval in body["motion"]["approvals"]} & self.record.epoch_voters[
            epoch
        ]
        has_quorum = (
            name in ("freeze", "unfreeze")
            or len(approvers) >= len(self.record.epoch_voters[epoch]) - self.fault_bound
        )
        self.check_rule(
            has_quorum and time_ms <= motion["expires_at_ms"],
            "motion_quorum",
            name,
            "at",
            position,
            "has",
            len(approvers),
            "approvals of voters, and expires at",
            motion["expires_at_ms"],
        )
        if name in ("freeze", "unfreeze", "suspend", "reinstate"):
            check_control_motion(
                self.model,
                body,
                position,
                time_ms // DAY_MS,
                self.record.control_roles.get(motion["nonce"]),
                self.unfreeze_counts,
                self.check_rule,
            )

    def apply_decision(self, name: str, arguments: Any, decision: JsonObject, position: int) -> None:
        bank, account = arguments.get("bank"), (arguments.get("bank"), arguments.get("currency"))
        if "rejected" in decision:
            self.check_rule(
                name != "exclude" or bank not in self.voters - self.refused,
                "halt",
                "a valid exclusion is rejected at",
                position,
            )
            return
        if name in CLOSING_ACTIONS and "applied" in decision:
            self.closed_epoch = self.epoch
        if name in ("readmit", "replace_voting_key"):
            self.voting_keys[bank] = {get_key_hex(arguments["voting_key"]["key"])} | (
                set() if name == "readmit" else self.voting_keys[bank]
            )
        elif name == "declare_key_stolen":
            self.voting_keys[bank] = self.voting_keys[bank] - {get_key_hex(arguments["key"])} | {
                get_key_hex(arguments["replacement"]["key"])
            }
        if name == "exclude":
            has_capacity = len(self.voters) > 3 * self.fault_bound + 1
            self.check_rule(
                ("applied" in decision) == has_capacity,
                "halt",
                "decision at",
                position,
                "with",
                len(self.voters),
                "voters is",
                decision,
            )
            (self.voters.discard if has_capacity else self.refused.add)(bank)
        elif name in ("readmit", "withdraw_exclusion"):
            self.voters.add(bank)
            self.refused.discard(bank)
        elif name == "fund":
            self.model.balances[account] = self.model.balances.get(account, 0) + arguments["amount"]
            self.totals[account[1]] += arguments["amount"]
        elif name == "change_limit":
            self.model.limits[account] = arguments["credit_limit"]
        elif name == "replace_key" and arguments["role"] == "payment":
            self.payment_keys[bank] = arguments["key"]["key"]
            self.model.mark_transfers("key_replaced", lambda item: item["debtor"] == bank)
        elif name == "register":
            self.model.members.add(arguments["member"]["bank"])
            self.registration_epochs[arguments["member"]["bank"]] = self.epoch
            self.payment_keys[arguments["member"]["bank"]] = arguments["member"]["payment_key"]["key"]
        elif name == "change_allowance":
            self.meter.daily_limits[bank] = arguments["daily_bytes"]
            for debtor in self.payment_keys:
                self.meter.note_exhaustion(debtor)
        elif name == "reset_time":
            self.reset_time_ms = arguments["to_ms"]
        if len(self.voters) - len(self.refused) >= 3 * self.fault_bound + 1:
            self.voters, self.refused = self.voters - self.refused, set()
