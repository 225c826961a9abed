"""A bank's debits and credits, derived from entries of the history."""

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


@dataclass(frozen=True)
class FundingSource(MovementSource, tag="funding"):
    motion: Hash
    note: str


@dataclass(frozen=True)
class Movement:
    """`amount` is in minor units: positive for a credit, negative for a debit."""

    position: U64
    time_ms: U64
    currency: Currency
    amount: I64
    source: MovementSource


def list_movements(bank: str, position: int, entry: Entry) -> Iterator[Movement]:
    """Yields what `entry` did to the balances of `bank`. A transfer to itself is a debit and a credit."""
    body = entry.body
    if isinstance(body, BatchEntry) and isinstance(body.result, Executed):
        batch = body.batch.batch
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
                    )
                    yield Movement(position, entry.time_ms, transfer.currency, sign * transfer.amount, source)
    elif isinstance(body, MotionEntry) and isinstance(body.decision, Applied):
        motion = body.motion.motion
        if isinstance(action := motion.action, Fund) and action.bank == bank:
            funding = FundingSource(motion.compute_digest(), motion.note)
            yield Movement(position, entry.time_ms, action.currency, action.amount, funding)
