"""Allowances, by docs/ledger.md#allowances."""

import collections
from typing import Any

from promise_check.formats.batches import encode_transfer
from promise_check.json_types import JsonObject
from promise_check.specification import DAY_MS, DEFAULT_DAILY_BYTES, WAITING_PENALTY_BYTES


class AllowanceMeter:
    """Bounds each bank's bytes for the current day and minute of ledger time.

    The docs leave open whether a period that a reset of time repeats keeps its earlier use, and how many
    bytes one transfer has.
    """

    def __init__(self) -> None:
        self.daily_limits: dict[str | None, int] = {None: DEFAULT_DAILY_BYTES}
        self.day, self.minute = -1, -1
        self.exhausted_banks: set[str] = set()
        # The lower bounds are keyed by bank, and the upper bounds by (bank, day) and (bank, minute).
        self.daily_bytes: collections.Counter[str] = collections.Counter()
        self.min_failed_bytes: collections.Counter[str] = collections.Counter()
        self.max_daily_bytes: collections.Counter[tuple[str, int]] = collections.Counter()
        self.max_failed_bytes: collections.Counter[tuple[str, int]] = collections.Counter()

    def get_limit(self, bank: str) -> int:
        return self.daily_limits.get(bank, self.daily_limits[None])

    def advance_time(self, time_ms: int) -> None:
        if time_ms // DAY_MS != self.day:
            self.daily_bytes.clear()
        if time_ms // 60_000 != self.minute:
            self.min_failed_bytes.clear()
        self.day, self.minute = time_ms // DAY_MS, time_ms // 60_000

    def is_exhausted(self, bank: str) -> bool:
        return max(self.daily_bytes[bank], 64 * self.min_failed_bytes[bank]) >= self.get_limit(bank)

    def note_exhaustion(self, bank: str) -> None:
        if max(
            self.max_daily_bytes[bank, self.day], 64 * (self.max_failed_bytes[bank, self.minute] + 1)
        ) >= self.get_limit(bank):
            self.exhausted_banks.add(bank)

    def count_entry(self, batch: JsonObject, byte_count: int, result: Any) -> None:
        bank, outcomes = batch["debtor"], result["executed"] if isinstance(result, dict) else None
        waiting_bytes = WAITING_PENALTY_BYTES * (outcomes or []).count("queued")
        self.daily_bytes[bank] += byte_count + waiting_bytes
        self.max_daily_bytes[bank, self.day] += byte_count + waiting_bytes
        if outcomes is None:
            self.max_failed_bytes[bank, self.minute] += byte_count
        elif failed := [
            transfer
            for transfer, outcome in zip(batch["transfers"], outcomes, strict=False)
            if outcome != "settled"
        ]:
            penalty = 4096 * outcomes.count("duplicate_uetr") + waiting_bytes
            self.min_failed_bytes[bank] += penalty + min(
                sum(map(len, map(encode_transfer, failed))), byte_count // len(outcomes) * len(failed)
            )
            self.max_failed_bytes[bank, self.minute] += penalty + byte_count
        self.note_exhaustion(bank)
