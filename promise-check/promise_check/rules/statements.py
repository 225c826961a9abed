"""Statements."""

import bisect
import itertools
from collections.abc import Callable

from promise_check.record import Record
from promise_check.rules.transfers import (
    compute_movements_hash,
    list_booking_days,
    list_movements,
    list_transfer_events,
)
from promise_check.rules.violations import CheckRule
from promise_check.specification import DAY_MS


def check_statements(record: Record, check_rule: CheckRule, get_proven_size: Callable[[float], int]) -> None:
    """Checks each statement against the account's movements, by docs/payment-files.md#statements."""
    movements: dict[tuple[str, str], list[tuple[int, str, int, int]]] = {
        (item["bank"], item["currency"]): [] for item in record.statements
    }
    final_hashes: dict[object, bytes] = {}
    for position, entry in enumerate(record.history) if movements else []:
        for bank, movement, batch_position in list_movements(
            entry, position, list_transfer_events(entry, position)
        ):
            movements.get((bank, movement[1]), []).append((*movement, batch_position))
    opening_balances = {
        (account["bank"], account["currency"]): account["balance"] for account in record.genesis["accounts"]
    }
    balances = {
        account: [*itertools.accumulate((item[2] for item in items), initial=opening_balances[account])]
        for account, items in movements.items()
    }
    days = list_booking_days(record.history) if movements else []
    for statement in record.statements:
        account, day = (statement["bank"], statement["currency"]), statement["day"]
        items, label = (
            movements[account],
            {**statement, "content_hash": statement["content_hash"].hex()[:8], "rows": None},
        )
        first_index, end_index = (
            bisect.bisect_left(items, (bisect.bisect_left(days, limit),)) for limit in (day, day + 1)
        )
        last_index = first_index + statement["count"]
        # A CSV statement has the position of the batch, also for a transfer that a resolution has settled.
        rows = [(item[3], *item[1:3]) for item in items[first_index:last_index]]
        check_rule(
            compute_movements_hash(rows) == statement["digest"] and last_index <= end_index,
            "statement",
            label,
            "differs from the",
            end_index - first_index,
            "movements; the first difference is",
            next((pair for pair in zip(statement["rows"], rows, strict=False) if pair[0] != pair[1]), None),
        )
        if statement["count"] or statement["is_final"]:
            check_rule(
                balances[account][first_index : last_index + 1 : max(1, statement["count"])]
                == [statement["opening"], statement["closing"]][not statement["count"] :],
                "statement",
                label,
                "has other balances than",
                balances[account][first_index],
                balances[account][min(last_index, len(items))],
            )
        # Entries from while time is ahead join the day only with the reset.
        missing_items = [
            item
            for item in items[last_index:end_index][:1]
            if statement["is_final"]
            or (
                not statement["is_stale"]
                and item[0] < get_proven_size(statement["start"])
                and record.history[item[0]]["time_ms"] // DAY_MS == day
            )
        ]
        check_rule(not missing_items, "statement", label, "lacks", missing_items)
        if statement["is_final"]:
            first_hash = final_hashes.setdefault(
                (account, day, statement["is_replacement"]), statement["content_hash"]
            )
            check_rule(
                first_hash == statement["content_hash"],
                "statement",
                label,
                "is final, and differs from an earlier final one",
            )
