"""A bank's debits and credits, derived from entries of the history."""

import datetime
from collections.abc import Iterator
from dataclasses import dataclass

from .codec import Variant
from .formats import Applied, BatchEntry, Entry, Executed, Fund, MotionEntry, Outcome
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


def list_movements(bank: str, position: int, entry: Entry) -> Iterator[Movement]:
    """Yields what `entry` did to the balances of `bank`. A transfer to itself is a debit and a credit."""
    body = entry.body
    if isinstance(body, BatchEntry) and isinstance(body.result, Executed):
        batch = body.batch.batch
        value_date = _find_value_date(entry.time_ms, batch.utc_offset_minutes)
        for index, (transfer, outcome) in enumerate(zip(batch.transfers, body.result.outcomes, strict=True)):
            for party, sign in ((batch.debtor, -1), (transfer.creditor, 1)):
                if party == bank and outcome == Outcome.SETTLED:
                    source = TransferSource(
                        batch.debtor,
                        transfer.creditor,
                        batch.batch_id,
                        batch.date,
                        index,
                        transfer.reference,
                        transfer.uetr,
                        position,
                        batch.find_message(transfer.creditor) is not None,
                    )
                    yield Movement(
                        position, entry.time_ms, transfer.currency, sign * transfer.amount, value_date, source
                    )
    elif isinstance(body, MotionEntry) and isinstance(body.decision, Applied):
        motion = body.motion.motion
        if isinstance(action := motion.action, Fund) and action.bank == bank:
            funding = FundingSource(motion.compute_digest(), motion.note)
            yield Movement(position, entry.time_ms, action.currency, action.amount, None, funding)
