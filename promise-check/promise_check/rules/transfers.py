"""Lists the transfers and movements of entries."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass

from promise_check.formats.batches import compute_sha256
from promise_check.json_types import JsonObject
from promise_check.specification import DAY_MS


def get_outcomes(body: JsonObject) -> list[str]:
    """Returns one outcome for each transfer of a batch entry."""
    result = body["result"]
    return (
        result["executed"]
        if isinstance(result, dict)
        else [result] * len(body["batch"]["batch"]["transfers"])
    )


@dataclass(slots=True)
class TransferEvent:
    position: int
    time_ms: int
    debtor: str
    batch_id: str
    batch_position: int
    index: int
    transfer: JsonObject
    outcome: str


def list_transfer_events(entry: JsonObject, position: int) -> list[TransferEvent]:
    """Returns the outcome that a batch entry or a resolution gives to each of its transfers."""
    if body := entry["body"].get("batch"):
        batch = body["batch"]["batch"]
        return [
            TransferEvent(
                position,
                entry["time_ms"],
                batch["debtor"],
                batch["batch_id"],
                position,
                index,
                transfer,
                outcome,
            )
            for index, (transfer, outcome) in enumerate(
                zip(batch["transfers"], get_outcomes(body), strict=False)
            )
        ]
    return [
        TransferEvent(
            position,
            entry["time_ms"],
            *(
                item[name]
                for name in ("debtor", "batch_id", "batch_position", "transfer_index", "transfer", "outcome")
            ),
        )
        for item in entry["body"].get("resolution", {"transfers": []})["transfers"]
    ]


def list_movements(
    entry: JsonObject, position: int, events: list[TransferEvent]
) -> list[tuple[str, tuple[int, str, int], int]]:
    """Returns (bank, (position, currency, amount), batch position) for each movement of an entry.

    In a resolution, credits come first.
    """
    movements = [
        (bank, (position, event.transfer["currency"], sign * event.transfer["amount"]), event.batch_position)
        for event in events
        if event.outcome == "settled"
        for bank, sign in ((event.debtor, -1), (event.transfer["creditor"], 1))
    ]
    if "resolution" in entry["body"]:
        movements.sort(key=lambda movement: movement[1][2] < 0)
    elif (
        (body := entry["body"].get("motion"))
        and "applied" in body["decision"]
        and (funding := body["motion"]["motion"]["action"].get("fund"))
    ):
        movements.append((funding["bank"], (position, funding["currency"], funding["amount"]), position))
    return movements


def list_booking_days(history: list[JsonObject]) -> list[int]:
    """Returns the day of each entry.

    One from while ledger time was ahead belongs to the day of the next entry.
    """
    return [*itertools.accumulate((entry["time_ms"] // DAY_MS for entry in reversed(history)), min)][::-1]


def compute_movements_hash(movements: Iterable[tuple[int, str, int]]) -> str:
    return compute_sha256(repr(list(movements)).encode()).hex()[:16]
