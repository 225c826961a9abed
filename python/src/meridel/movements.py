"""A bank's debits and credits, derived from entries of the history."""

import datetime
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from .codec import Variant
from .formats import (
    Applied,
    BatchEntry,
    BatchResult,
    Entry,
    Executed,
    Fund,
    MotionEntry,
    Outcome,
    ResolutionEntry,
    Transfer,
)
from .primitives import I64, U64, BankId, Currency, Date, Hash, Uetr


class MovementSource(Variant):
    """What changed a balance."""


@dataclass(frozen=True)
class TransferSource(MovementSource, tag="transfer"):
    debtor: BankId
    creditor: BankId
    batch_id: str
    date: Date
    transfer_index: U64
    reference: str | None
    uetr: Uetr | None
    batch_position: U64
    #: Whether the entry at `batch_position` has a message for the creditor.
    has_message: bool


@dataclass(frozen=True)
class FundingSource(MovementSource, tag="funding"):
    motion: Hash
    note: str


@dataclass(frozen=True)
class Movement:
    """`amount` is in minor units: positive for a credit, negative for a debit.

    `value_date` is the debtor's business day of the settlement, if its batch has `utc_offset_minutes`.
    """

    position: U64
    time_ms: U64
    currency: Currency
    amount: I64
    value_date: Date | None
    source: MovementSource


def _find_value_date(time_ms: int, utc_offset_minutes: int | None) -> datetime.date | None:
    if utc_offset_minutes is None:
        return None
    return datetime.date(1970, 1, 1) + datetime.timedelta(milliseconds=time_ms, minutes=utc_offset_minutes)


class TransferRecord(NamedTuple):
    """A transfer's outcome in one entry. That is the batch's result if the batch was not executed."""

    debtor: str
    batch_id: str
    date: datetime.date
    utc_offset_minutes: int | None
    batch_position: int
    transfer_index: int
    has_message: bool
    transfer: Transfer
    outcome: Outcome | BatchResult


def list_transfers(position: int, entry: Entry) -> Iterator[TransferRecord]:
    """Yields the transfers of the batch or the resolution at `position`."""
    body = entry.body
    if isinstance(body, BatchEntry):
        batch, result = body.batch.batch, body.result
        for index, transfer in enumerate(batch.transfers):
            yield TransferRecord(
                *(batch.debtor, batch.batch_id, batch.date, batch.utc_offset_minutes, position, index),
                batch.find_message(transfer.creditor) is not None,
                transfer,
                result.outcomes[index] if isinstance(result, Executed) else result,
            )
    elif isinstance(body, ResolutionEntry):
        for queued in body.transfers:
            yield TransferRecord(*(getattr(queued, name) for name in TransferRecord._fields))


def _list_transfer_movements(bank: str, position: int, entry: Entry) -> Iterator[Movement]:
    for record in list_transfers(position, entry):
        transfer = record.transfer
        for party, sign in ((record.debtor, -1), (transfer.creditor, 1)):
            if party == bank and record.outcome == Outcome.SETTLED:
                source = TransferSource(
                    record.debtor,
                    transfer.creditor,
                    record.batch_id,
                    record.date,
                    record.transfer_index,
                    transfer.reference,
                    transfer.uetr,
                    record.batch_position,
                    record.has_message,
                )
                value_date = _find_value_date(entry.time_ms, record.utc_offset_minutes)
                yield Movement(
                    position, entry.time_ms, transfer.currency, sign * transfer.amount, value_date, source
                )


def list_movements(bank: str, position: int, entry: Entry) -> Iterator[Movement]:
    """Yields what `entry` did to the balances of `bank`. A transfer to itself is a debit and a credit."""
    body, movements = entry.body, _list_transfer_movements(bank, position, entry)
    if isinstance(body, BatchEntry):
        yield from movements
    elif isinstance(body, ResolutionEntry):
        # Its transfers settle together, so no running balance may pass the credit limit.
        yield from sorted(movements, key=lambda movement: movement.amount < 0)
    elif isinstance(body, MotionEntry) and isinstance(body.decision, Applied):
        motion = body.motion.motion
        if isinstance(action := motion.action, Fund) and action.bank == bank:
            funding = FundingSource(motion.compute_digest(), motion.note)
            yield Movement(position, entry.time_ms, action.currency, action.amount, None, funding)
