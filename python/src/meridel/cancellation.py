"""Names the copies of a batch that a cancellation stops. See docs/formats.md#cancellations."""

import datetime
import re
from dataclasses import replace

from .codec import compute_digest, encode
from .derived_copy import remove_derived_uetr
from .formats import Batch, Cancellation, CancelledBatch, TradeTerms, Transfer
from .primitives import BankId

_KEY_BYTES = 16
# The date windows of two batches overlap if their dates differ by at most this much.
_OVERLAP = datetime.timedelta(days=6)
_NUMBER = r"0*([0-9]+)(?:[.,]00?)?"
_WHOLE_NUMBER_PATTERN = re.compile(f'\'?{_NUMBER}|="{_NUMBER}"')


def normalize_batch_id(batch_id: str) -> str:
    """Returns the form in which batch ids are compared: `0009408`, `9408` and `9408.0` are one id."""
    match = _WHOLE_NUMBER_PATTERN.fullmatch(batch_id)
    return match[1] or match[2] if match else batch_id


def compute_cancellation_key(batch: Batch) -> bytes:
    transfers = tuple(map(remove_derived_uetr, batch.transfers))
    digest = compute_digest(
        "meridel/fingerprint/1", encode(bool, batch.atomic), encode(tuple[Transfer, ...], transfers)
    )
    if batch.trade is not None:
        digest = compute_digest("meridel/trade-fingerprint/1", digest, encode(TradeTerms, batch.trade))
    identity = encode(tuple[BankId, str], (batch.debtor, normalize_batch_id(batch.batch_id)))
    return compute_digest("meridel/cancellation-key/1", identity, digest)[:_KEY_BYTES]


def build_cancellation(batch: Batch) -> Cancellation:
    """Names the copies of `batch`, whose transfers wait, and those of a leg also without its terms."""
    forms = (replace(batch, trade=None), batch) if batch.trade else (batch,)
    # A reset of ledger time can reopen the window of any earlier date.
    dates = datetime.date(1970, 1, 1), batch.date + _OVERLAP
    return Cancellation(tuple(CancelledBatch(compute_cancellation_key(form), *dates) for form in forms))
