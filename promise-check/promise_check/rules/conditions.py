"""The conditions of a batch."""

import collections
from typing import Any

from promise_check.formats.batches import (
    compute_cancellation_key,
    is_derived_uetr,
    normalize_batch_id,
    parse_day,
)
from promise_check.json_types import JsonObject
from promise_check.rules.violations import CheckRule


class ConditionChecker:
    """Checks streaks, cancellations and the spellings of an id, by docs/formats.md#batches."""

    def __init__(self, check_rule: CheckRule) -> None:
        self.check_rule = check_rule
        # Maps a debtor to (signer id, first position).
        self.streaks: dict[str, tuple[int | None, int]] = {}
        self.last_positions: dict[str, int] = {}
        # Maps (debtor, transaction digest) to each (position, whether that transfer lacks a stated UETR).
        self.digest_uses: dict[tuple[str, str], list[tuple[int, bool]]] = collections.defaultdict(list)
        # Maps a debtor and a key to the ranges of days.
        self.cancellations: dict[str, dict[str, list[tuple[int, int]]]] = collections.defaultdict(
            lambda: collections.defaultdict(list)
        )
        self.cancelled_keys: set[str] = set()
        # Maps (debtor, normalized batch id) to each (batch id, position, ledger day) that has taken a
        # spelling.
        self.spellings: dict[tuple[str, str], list[tuple[str, int, int]]] = collections.defaultdict(list)
        self.version_5_position = 0

    def check_spelling(self, batch: JsonObject, position: int, ledger_day: int) -> None:
        """Checks a batch under version 5 whose id is a whole number and is free."""
        spellings = self.spellings[batch["debtor"], normalize_batch_id(batch["batch_id"])]
        if check := batch.get("history_check"):
            # The ledger need not remember a spelling after the end of its day.
            unseen = [
                (batch_id, other_position)
                for batch_id, other_position, day in spellings
                if batch_id != batch["batch_id"]
                and other_position >= check["ledger_size"]
                and day == ledger_day
            ]
            self.check_rule(
                not unseen and check["ledger_size"] >= self.version_5_position,
                "id_spelling",
                batch["debtor"],
                batch["batch_id"],
                "at",
                position,
                "has a check of size",
                check["ledger_size"],
                "which lacks",
                unseen or "the start of version 5",
            )
        spellings.append((batch["batch_id"], position, ledger_day))

    def check_batch(
        self, batch: JsonObject, result: Any, position: int, time_ms: int, is_id_reserved: bool
    ) -> None:
        debtor, check_rule = batch["debtor"], self.check_rule
        check: Any = batch.get("history_check")
        signer: Any = batch.get("signer")
        label = f"{debtor} {batch['batch_id']} at {position}"
        check_rule(
            batch.get("not_after_ms") is None or time_ms <= batch["not_after_ms"],
            "not_after",
            label,
            "has ledger time",
            time_ms,
        )
        signer_id, streak_start = self.streaks.get(debtor, (None, 0))
        if not signer or signer["id"] != signer_id:
            streak_start = self.last_positions.get(debtor, -1) + 1
        is_covered = bool(signer and check) and streak_start <= check["ledger_size"]
        check_rule(
            not (signer and signer["requires_streak"]) or is_covered,
            "streak",
            label,
            "has the check",
            check,
            "and its streak starts at",
            streak_start,
        )
        self.streaks[debtor], self.last_positions[debtor] = (signer and signer["id"], streak_start), position
        digests = [
            (digest, transfer.get("uetr") is None or is_derived_uetr(transfer["uetr"]))
            for digest, transfer in zip(
                (batch.get("transaction_ids") or {"digests": []})["digests"], batch["transfers"], strict=False
            )
            if digest
        ]
        for digest, lacks_uetr in digests if check and not is_covered else []:
            for other_position, other_lacks_uetr in self.digest_uses.get((debtor, digest), []):
                check_rule(
                    other_position < check["ledger_size"] or not (lacks_uetr or other_lacks_uetr),
                    "related_transaction",
                    label,
                    "has a check of size",
                    check["ledger_size"],
                    "and shares a transaction id with position",
                    other_position,
                )
        if (
            not check
            and not is_id_reserved
            and batch["transfers"]
            and (records := self.cancellations.get(debtor))
        ):
            ranges = [
                days
                for is_atomic in (False, True)
                for days in records.get(compute_cancellation_key(batch, is_atomic), [])
            ]
            check_rule(
                not any(first <= parse_day(batch["date"]) <= last for first, last in ranges),
                "cancellation",
                label,
                "follows its cancellation",
            )
        if isinstance(result, dict):
            for digest, lacks_uetr in digests if signer else []:
                self.digest_uses[debtor, digest].append((position, lacks_uetr))
            for record in (batch.get("cancellation") or {"batches": []})["batches"]:
                self.cancellations[debtor][record["key"]].append(
                    (parse_day(record["first_date"]), parse_day(record["last_date"]))
                )
                self.cancelled_keys.add(record["key"])
