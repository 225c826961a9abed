"""Finds the entry in which the gateway or `meridel submit` paid a batch with derived UETRs.

The ledger takes those UETRs as content, so it records a retry without them as a conflict.
"""

import bisect
import datetime
from collections.abc import Callable
from dataclasses import replace

from .formats import Batch, BatchEntry, Conflict, Entry, HistoryPage, Transfer

_DERIVED_UETR_VERSION = 8
_DAY_MS = 86_400_000
_PAGE_LIMIT = 1000


def compute_window_ms(date: datetime.date) -> range:
    """Returns the ledger times at which a batch of `date` can be ordered."""
    start_ms = (date - datetime.date(1970, 1, 1)).days * _DAY_MS
    return range(start_ms - _DAY_MS, start_ms + 6 * _DAY_MS)


def remove_derived_uetr(transfer: Transfer) -> Transfer:
    # `UUID.version` is None outside the RFC variant, which the node does not check.
    is_derived = transfer.uetr is not None and transfer.uetr.bytes[6] >> 4 == _DERIVED_UETR_VERSION
    return replace(transfer, uetr=None) if is_derived else transfer


def is_copy_with_derived_uetrs(entry: Entry, batch: Batch) -> bool:
    """Returns True if `entry` took the id of `batch`, and its content differs at most by derived UETRs."""
    if not isinstance(entry.body, BatchEntry) or isinstance(entry.body.result, Conflict):
        return False

    def is_copy(ordered: Transfer, transfer: Transfer) -> bool:
        return transfer in (ordered, remove_derived_uetr(ordered))

    first = entry.body.batch.batch
    shapes = {
        (other.debtor, other.batch_id, other.date, other.atomic, other.trade, len(other.transfers))
        for other in (first, batch)
    }
    return len(shapes) == 1 and all(map(is_copy, first.transfers, batch.transfers))


def search_derived_copy(
    batch: Batch, ledger_size: int, read_page: Callable[[int, int], HistoryPage]
) -> int | None:
    """Returns the copy's position. It reads each of `ledger_size` entries that is in the date window."""
    window_ms, position = compute_window_ms(batch.date), 0

    def read_time_ms(position: int) -> int:
        return read_page(position, 1).entries[0].time_ms

    while position < ledger_size:
        # A page's certificate is of its entries' epoch, within which time does not decrease.
        prefix = read_page(position, 1).certificate.header.ledger
        if prefix.time_ms < window_ms.start:
            position = prefix.size
        position = bisect.bisect_left(range(prefix.size), window_ms.start, position, key=read_time_ms)
        while position < prefix.size:
            entries = read_page(position, _PAGE_LIMIT).entries
            for entry_position, entry in enumerate(entries, position):
                if is_copy_with_derived_uetrs(entry, batch):
                    return entry_position
            position = prefix.size if entries[-1].time_ms >= window_ms.stop else position + len(entries)
    return None
