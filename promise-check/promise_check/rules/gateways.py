"""The reports, order, feeds and lookups of gateways."""

import bisect
import collections
from collections.abc import Callable
from typing import Any

from promise_check.formats.batches import format_day
from promise_check.json_types import JsonObject
from promise_check.limits import MIN_RETENTION_DAYS
from promise_check.record import Record
from promise_check.rules.transfers import (
    compute_movements_hash,
    get_outcomes,
    list_booking_days,
    list_movements,
    list_transfer_events,
)
from promise_check.rules.violations import CheckRule
from promise_check.specification import DAY_MS


def check_gateways(
    record: Record,
    check_rule: CheckRule,
    positions_by_content: dict[bytes, int],
    get_proven_size: Callable[[float], int],
) -> None:
    """Checks the reports, the order of payments, the feeds and the lookups against the history."""
    history, payments = record.history, record.gateway_payments
    movements: dict[str, list[tuple[int, str, int]]] = {page["bank"]: [] for page in record.feed_pages}
    matches: dict[object, list[tuple[int, str]]] = {lookup["key"]: [] for lookup in record.lookups}
    expected: Any
    movement: Any
    position: Any
    settled_transfers = set()
    for position, entry in (
        enumerate(history) if record.feed_pages or record.lookups or record.gateway_reports else []
    ):
        events = list_transfer_events(entry, position)
        for event in events:
            matches.get(("batch_id", event.batch_id), []).append((position, event.outcome))
            matches.get(("uetr", event.transfer.get("uetr")), []).append((position, event.outcome))
            if event.outcome == "settled" and event.batch_id.startswith("g") and event.transfer.get("uetr"):
                settled_transfers.add(
                    (
                        event.debtor,
                        *(event.transfer[name] for name in ("uetr", "creditor", "currency", "amount")),
                    )
                )
        for bank, movement, _ in list_movements(entry, position, events):
            movements.get(bank, []).append(movement)
    for page in record.feed_pages:
        bank_movements = movements[page["bank"]]
        expected = bank_movements[
            bisect.bisect_left(bank_movements, (page["first"],)) : bisect.bisect_left(
                bank_movements, (page["cursor"],)
            )
        ]
        expected = tuple(movement for movement in expected if movement[2] > 0 or not page["is_credits"])
        check_rule(
            compute_movements_hash(expected) == page["digest"]
            and page["first"] <= page["cursor"] <= len(history),
            "feed",
            page,
            "differs from the",
            len(expected),
            "movements of the history",
        )
        check_rule(
            page["has_more"] or page["cursor"] >= get_proven_size(page["start"]),
            "feed",
            page,
            "is marked complete, and began at size",
            get_proven_size(page["start"]),
        )
    days = list_booking_days(history) if record.feed_pages else []
    for movement in (
        movement
        for page in record.feed_pages
        for movement in page.get("samples", [])
        if movement["type"] == "transfer"
    ):
        batch = history[movement["batch_position"]]["body"]["batch"]["batch"]["batch"]
        transfer, time_ms = (
            batch["transfers"][movement["transfer_index"]],
            history[movement["position"]]["time_ms"],
        )
        expected = {
            **{name: batch[name] for name in ("debtor", "batch_id")},
            **{name: transfer.get(name) for name in ("creditor", "reference", "uetr")},
            "has_message": batch.get("message") is not None
            and transfer["creditor"] == batch["transfers"][0]["creditor"],
        }
        # An entry from while time was ahead has no shared value date once a reset has moved it.
        if batch.get("utc_offset_minutes") is not None and days[movement["position"]] == time_ms // DAY_MS:
            expected["value_date"] = format_day((time_ms + 60_000 * batch["utc_offset_minutes"]) // DAY_MS)
        check_rule(expected.items() <= movement.items(), "movement_fields", movement, "expected", expected)
    for lookup in record.lookups:
        end = lookup["ledger_size"] if lookup["next_cursor"] is None else lookup["next_cursor"]
        expected = [match for match in matches[lookup["key"]] if match[0] < end]
        check_rule(
            lookup["matches"] == expected,
            "lookup",
            lookup["key"],
            "below",
            end,
            "got",
            lookup["matches"][:5],
            "expected",
            expected[:5],
        )
        check_rule(
            not lookup["complete"] or (not lookup["is_stale"] and end >= get_proven_size(lookup["start"])),
            "lookup",
            lookup["key"],
            "is marked complete at size",
            end,
            "and began at size",
            get_proven_size(lookup["start"]),
        )
    for report in record.gateway_reports:
        batch, position = (
            payments[report["content_hash"]]["batch"],
            positions_by_content.get(report["content_hash"]),
        )
        if (
            report["http_status"] != 200
            and payments[report["content_hash"]]["post_count"] > 1
            and (position or 0) >= get_proven_size(report["start"])
        ):
            # The sender may have sent the refused message again, which makes it a new payment.
            position = None
        label = (
            f"{batch['debtor']} {batch['batch_id']} is reported as {report['http_status']} "
            f"{report['status']} {report.get('code')} at {report['position']};"
        )
        outcomes = (
            ["unordered"] * len(batch["transfers"])
            if position is None
            else get_outcomes(history[position]["body"]["batch"])
        )
        check_rule(
            [transfer["status"] == "settled" for transfer in report["transfers"]]
            == [outcome == "settled" for outcome in outcomes]
            and (report["http_status"] != 200 or report["position"] == position),
            "gateway_result",
            label,
            "the history has",
            outcomes[:5],
            "at",
            position,
        )
        for transfer in report["transfers"]:
            if transfer.get("reason") == "duplicate_transfer":
                check_rule(
                    (
                        batch["debtor"],
                        *(transfer[name] for name in ("uetr", "creditor", "currency", "amount")),
                    )
                    in settled_transfers,
                    "gateway_result",
                    label,
                    "AM05 for",
                    transfer,
                    "which has not settled",
                )
    settled_uetrs: dict[tuple[str, str], tuple[int, int]] = {}
    ordered_payments: dict[tuple[str, str], list[tuple[int, JsonObject]]] = collections.defaultdict(list)
    for content_hash, payment in payments.items():
        if (position := positions_by_content.get(content_hash)) is None:
            continue
        batch = payment["batch"]
        for transfer, outcome in zip(
            batch["transfers"], get_outcomes(history[position]["body"]["batch"]), strict=False
        ):
            if outcome == "settled" and transfer["uetr"]:
                first_position, first_day = settled_uetrs.setdefault(
                    (batch["debtor"], transfer["uetr"]), (position, payment["day"])
                )
                check_rule(
                    first_position == position or record.max_day > first_day + MIN_RETENTION_DAYS,
                    "uetr_once",
                    transfer["uetr"],
                    "settles through a gateway at",
                    first_position,
                    "and at",
                    position,
                )
        # A copy is held behind the payment that it repeats, and so leaves the order.
        if not payment["is_repeated"] and not payment["is_refused"]:
            ordered_payments[batch["debtor"], payment["priority"]].append((position, payment))
    for lane in ordered_payments.values():
        latest: tuple[int, JsonObject] | None = None
        for position, payment in sorted(lane, key=lambda pair: pair[0]):
            if latest and payment["accepted"]:
                check_rule(
                    payment["accepted"] > latest[1]["start"],
                    "gateway_order",
                    payment["batch"]["batch_id"],
                    "at",
                    position,
                    "was accepted before",
                    latest[1]["batch"]["batch_id"],
                    "at",
                    latest[0],
                    "was sent",
                )
            latest = latest if latest and latest[1]["start"] > payment["start"] else (position, payment)
