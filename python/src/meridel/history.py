"""Lookups, the feed and statements: from the bank's local index, and from the nodes for what it lacks."""

import contextlib
import hashlib
import heapq
import itertools
import os
import time
import tomllib
import uuid
import warnings
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

from . import merkle
from .client import Client, skip_nodes
from .codec import decode, report_malformed
from .errors import InvalidDataError, NoAnswerError, require
from .formats import BatchResult, Entry, Outcome, Transfer
from .index_files import POSITION_BYTES, DamagedSegmentError, IndexSnapshot, encode_position, open_snapshot
from .movements import Movement, TransferSource, list_movements, list_transfers
from .primitives import I64

T = TypeVar("T")

_UETRS, _REFERENCES, _BATCH_IDS, _MOVEMENTS, _TIMES = (bytes([table]) for table in range(5))
_KEY_HASH_BYTES = 7
_ORDINAL_BYTES = 4
_MAX_PAGE_ENTRY_COUNT = 100
_RETURN_PERIOD_DAYS = 90
_DAY_MS = 86_400_000
_NODE_SWITCH_SECONDS = 1.0
_MAX_LEDGER_LEAD_MS = 60_000
_MAX_PAGE_TRANSFER_COUNT = 10_000
_POLL_INTERVAL_SECONDS = 0.02
_FRESH_READ_INTERVAL_SECONDS = 1.0
# How far a correct ledger time can be ahead of a correct local clock.
_MAX_TIME_LEAD_MS = 120_000


@dataclass(frozen=True)
class TransferMatch:
    """`outcome` is `Conflict()` or `Expired()` if the batch was not executed."""

    position: int
    time_ms: int
    debtor: str
    batch_id: str
    transfer_index: int
    transfer: Transfer
    outcome: Outcome | BatchResult
    has_message: bool
    #: Differs from `position` for the final outcome of a queued transfer, which a resolution states.
    batch_position: int


@dataclass(frozen=True)
class LookupPage:
    """`complete` is true if no match is missing: the answer is fresh and has no `next_cursor`."""

    transfers: tuple[TransferMatch, ...]
    next_cursor: int | None
    complete: bool


@dataclass(frozen=True)
class FeedPage:
    """Every movement before `cursor`. `complete` is true if a fresh read shows that the ledger ends there."""

    movements: tuple[Movement, ...]
    cursor: int
    complete: bool


@dataclass(frozen=True)
class AccountStatement:
    """`closing_balance` is an interim balance unless `is_final`.

    `is_replacement` is true if a reset of ledger time has reopened the period. Earlier statements are void.
    """

    opening_balance: int
    closing_balance: int
    movements: tuple[Movement, ...]
    is_final: bool
    is_replacement: bool = False


@dataclass(frozen=True)
class _StoredMovement:
    balance_before: I64
    movement: Movement


def _build_identifier_prefix(table: bytes, identifier: bytes) -> bytes:
    return table + hashlib.sha256(identifier).digest()[:_KEY_HASH_BYTES]


def _decode_movement(record: bytes) -> _StoredMovement:
    return decode(_StoredMovement, record[POSITION_BYTES + _ORDINAL_BYTES :])


class _View:
    """The history up to a fresh read, or else the index alone."""

    def __init__(self, client: Client, index: IndexSnapshot, allow_stale: bool) -> None:
        self.client, self.index, self.is_fresh = client, index, not allow_stale
        accounts = (account for account in client.genesis.accounts if account.bank == client.bank)
        self.indexed_balances = {account.currency: account.balance for account in accounts}
        self.indexed_balances.update(index.state.balances if index.state else ())
        self.size, self.time_ms = index.size, index.state.time_ms if index.state else 0
        self.currencies, self.confirmed_time_ms = set(self.indexed_balances), index.confirmed_time_ms
        if self.is_fresh:
            proof = client.read_state(client.bank)
            ledger = proof.certificate.header.ledger
            self.size, self.time_ms = ledger.size, ledger.time_ms
            # A reset can turn back a ledger time that is ahead of the local clock.
            now_ms = time.time_ns() // 1_000_000
            self.confirmed_time_ms = now_ms if self.time_ms > now_ms + _MAX_LEDGER_LEAD_MS else self.time_ms
            self.currencies = (
                {account.currency for account in proof.accounts[0].accounts} if proof.accounts else set()
            )
            if index.state:
                is_prefix = (
                    client.fetch_history_page(index.size, 1).frontier == index.state.frontier
                    if index.size < ledger.size
                    else merkle.compute_frontier_root(index.state.frontier) == ledger.history_root
                )
                cause = "the history index contradicts the certified ledger; `meridel index` rebuilds it"
                require(is_prefix, "invalid_proof", cause)

    def check_cursor(self, cursor: int) -> None:
        """The cursor of a fresh answer can be ahead of the index."""
        is_valid = cursor >= 0 and (cursor <= self.size or not self.is_fresh)
        require(is_valid, "not_found", f"cursor is {cursor}, expected 0 to {self.size}")

    def read_unindexed_entries(self, position: int) -> Iterator[tuple[int, Entry]]:
        return self.client.read_entries(max(position, self.index.size), self.size)

    def scan_movements(self, currency: str, position: int) -> Iterator[bytes]:
        return self.index.scan_prefix(_MOVEMENTS + currency.encode(), encode_position(position))

    def merge_movement_records(self, position: int) -> Iterator[bytes]:
        return heapq.merge(*(self.scan_movements(currency, position) for currency in self.indexed_balances))

    def read_movements(self, position: int) -> Iterator[Movement]:
        for record in self.merge_movement_records(position):
            yield _decode_movement(record).movement
        for entry_position, entry in self.read_unindexed_entries(position):
            yield from list_movements(self.client.bank, entry_position, entry)

    def scan_uetr_movements(self, uetr: uuid.UUID) -> Iterator[Movement]:
        """Yields the indexed movements that may have `uetr`."""
        next_key = b""
        for key in self.index.scan_prefix(_build_identifier_prefix(_UETRS, uetr.bytes), b""):
            if key < next_key:
                continue
            for record in self.merge_movement_records(int.from_bytes(key, "big")):
                if (next_key := record[:POSITION_BYTES]) > key:
                    break
                if uetr.bytes in record:
                    yield _decode_movement(record).movement
            else:
                return

    def list_uetr_movements(self, keys: list[tuple[uuid.UUID, str, str]]) -> list[list[Movement]]:
        """Returns the bank's movements for each UETR, debtor and creditor.

        It fetches no receipt, since any member can put a UETR into any number of entries that move nothing.
        """
        matches: dict[tuple[uuid.UUID | None, str, str], list[Movement]] = {key: [] for key in keys}
        indexed = (self.scan_uetr_movements(uetr) for uetr, _, _ in keys)
        for movement in itertools.chain(*indexed, self.read_movements(self.index.size)):
            if isinstance(source := movement.source, TransferSource):
                matches.get((source.uetr, source.debtor, source.creditor), []).append(movement)
        return list(matches.values())

    def find_indexed_position(self, time_ms: int) -> int:
        """Returns the position after the last indexed entry whose time is before `time_ms`."""
        end = self.index.size
        for run in reversed(self.index.state.time_runs if self.index.state else ()):
            if run.first_time_ms < time_ms:
                record = next(
                    self.index.scan_prefix(_TIMES + encode_position(run.start), time_ms.to_bytes(8, "big")),
                    None,
                )
                return int.from_bytes(record[-POSITION_BYTES:], "big") if record else end
            end = run.start
        return 0

    def estimate_ledger_time_ms(self, end_ms: int) -> int:
        """A stale entry from the future may precede a time reset, so it does not end a period at `end_ms`."""
        limit_ms = time.time_ns() // 1_000_000 + _MAX_TIME_LEAD_MS
        if self.index.state and self.index.state.time_limit_ms is not None:
            limit_ms = min(limit_ms, self.index.state.time_limit_ms)
        if self.is_fresh or self.time_ms < limit_ms:
            return self.time_ms
        has_ended = self.find_indexed_position(min(end_ms, limit_ms)) < self.find_indexed_position(limit_ms)
        return limit_ms if has_ended else min(limit_ms, end_ms - 1)


class History:
    """The history of the client's bank. It is safe to share between threads.

    It only reads the index in `state_directory`, which a gateway or `meridel index --follow` keeps current.
    Entries that the index lacks are read from the nodes and verified on every call, so the time of a call
    grows with their number. With `allow_stale`, a call needs no quorum and leaves those entries out.
    """

    def __init__(self, client: Client, state_directory: str | os.PathLike[str] | None = None) -> None:
        self.client = client
        self._state_directory = None if state_directory is None else Path(state_directory)
        self._node_offset = 0

    @classmethod
    def from_config_file(cls, path: str | os.PathLike[str]) -> "History":
        with Path(path).open("rb") as file, report_malformed(str(path)):
            name = tomllib.load(file).get("state_directory")
            state_directory = None if name is None else Path(path).parent / name
        return cls(Client.from_config_file(path), state_directory)

    def _run_query(self, query: Callable[[_View], T], allow_stale: bool) -> T:
        chain_id, damaged_paths = self.client.epoch_chain.get_newest().chain_id, set[Path]()
        while True:
            try:
                with open_snapshot(self._state_directory, chain_id, self.client.bank, damaged_paths) as index:
                    return query(_View(self.client, index, allow_stale))
            except DamagedSegmentError as error:
                warnings.warn(f"{error}; `meridel index --verify` replaces it", stacklevel=3)
                damaged_paths.add(error.path)

    def find_transfers(
        self,
        *,
        uetr: uuid.UUID | None = None,
        reference: str | None = None,
        batch_id: str | None = None,
        cursor: int = 0,
        allow_stale: bool = False,
    ) -> LookupPage:
        """Finds the transfers of every bank with exactly one of the identifiers, whatever their outcome."""
        keys = [(_UETRS, uetr.bytes)] if uetr else []
        keys += [
            (table, text.encode())
            for table, text in ((_REFERENCES, reference), (_BATCH_IDS, batch_id))
            if text is not None
        ]
        require(len(keys) == 1, "malformed", "give exactly one of uetr, reference and batch_id")
        prefix = _build_identifier_prefix(*keys[0])

        def list_matches(position: int, entry: Entry) -> Iterator[TransferMatch]:
            for record in list_transfers(position, entry):
                if (
                    uetr in (None, record.transfer.uetr)
                    and reference in (None, record.transfer.reference)
                    and batch_id in (None, record.batch_id)
                ):
                    yield TransferMatch(
                        position,
                        entry.time_ms,
                        record.debtor,
                        record.batch_id,
                        record.transfer_index,
                        record.transfer,
                        record.outcome,
                        record.has_message,
                        record.batch_position,
                    )

        def read_page(view: _View) -> LookupPage:
            view.check_cursor(cursor)
            positions = (
                int.from_bytes(record, "big")
                for record in view.index.scan_prefix(prefix, encode_position(min(cursor, view.size)))
            )
            indexed = (
                (position, self.client.get_committed_receipt(position).entry) for position in positions
            )
            transfers: list[TransferMatch] = []
            entry_count = 0
            for position, entry in itertools.chain(indexed, view.read_unindexed_entries(cursor)):
                if matches := list(list_matches(position, entry)):
                    if entry_count == _MAX_PAGE_ENTRY_COUNT or len(transfers) >= _MAX_PAGE_TRANSFER_COUNT:
                        return LookupPage(tuple(transfers), position, complete=False)
                    transfers += matches
                    entry_count += 1
            return LookupPage(tuple(transfers), None, view.is_fresh)

        return self._run_query(read_page, allow_stale)

    def build_return(self, original_uetr: uuid.UUID, creditor: str, currency: str, amount: int) -> Transfer:
        """Returns the transfer that pays `amount` of a credit back to `creditor`. A retry must reuse it.

        It raises InvalidDataError with the code `original_not_found` or `amount_exceeds_original`. After
        another return of that credit, the code is `duplicate_transfer` or `repeated_identifier`. It raises
        NoAnswerError instead if the refusal depends on a ledger time that is ahead of the local clock.
        """
        bank, uetr = self.client.bank, uuid.uuid5(original_uetr, f"return/{creditor}")
        keys = [(original_uetr, creditor, bank), (uetr, bank, creditor)]
        time_ms, confirmed_ms, (all_credits, returns) = self._run_query(
            lambda view: (view.time_ms, view.confirmed_time_ms, view.list_uetr_movements(keys)), False
        )
        credits = [credit for credit in all_credits if credit.currency == currency]

        def find_refusal(time_ms: int) -> tuple[str, str] | None:
            start_ms = time_ms - _RETURN_PERIOD_DAYS * _DAY_MS
            originals = [credit for credit in credits if credit.time_ms >= start_ms]
            for earlier in returns:
                # After a reset of ledger time, a return can have an earlier time than its original.
                if earlier.time_ms >= start_ms or (originals and earlier.position > originals[0].position):
                    is_same = (earlier.currency, abs(earlier.amount)) == (currency, amount)
                    code = "duplicate_transfer" if is_same else "repeated_identifier"
                    return code, f"UETR {original_uetr} was returned at position {earlier.position}"
            if not originals:
                cause = f"no {currency} transfer with UETR {original_uetr} has settled from {creditor}"
                return "original_not_found", f"{cause} to {bank} in the last {_RETURN_PERIOD_DAYS} days"
            limit = max(abs(original.amount) for original in originals)
            cause = f"amount is {amount}, and that of the original is {limit}"
            return ("amount_exceeds_original", cause) if amount > limit else None

        refusal = find_refusal(time_ms)
        if refusal is None:
            return Transfer(creditor, currency, amount, f"RTN/{original_uetr}", uetr)
        if refusal != find_refusal(confirmed_ms):
            cause = f"ledger time is {time_ms} ms, which is ahead of this machine's clock"
            raise NoAnswerError("unavailable", cause, {})
        raise InvalidDataError(*refusal)

    def read_feed(
        self, cursor: int = 0, *, limit: int = 10_000, credits_only: bool = False, allow_stale: bool = False
    ) -> FeedPage:
        """The page ends with the entry that brings it to `limit` movements."""
        require(limit > 0, "malformed", f"limit is {limit}, expected at least 1")

        def read_page(view: _View) -> FeedPage:
            view.check_cursor(cursor)
            movements: list[Movement] = []
            for movement in view.read_movements(min(cursor, view.size)):
                if len(movements) >= limit and movement.position > movements[-1].position:
                    return FeedPage(tuple(movements), movement.position, complete=False)
                if movement.amount > 0 or not credits_only:
                    movements.append(movement)
            return FeedPage(tuple(movements), max(cursor, view.size), view.is_fresh)

        return self._run_query(read_page, allow_stale)

    @contextlib.contextmanager
    def _switch_node_if_slow(self) -> Iterator[None]:
        """A node that answers just before the hedge delay causes no failover, and raises that delay."""
        start_time, offset = time.monotonic(), self._node_offset
        with skip_nodes(offset):
            yield
        if time.monotonic() - start_time >= _NODE_SWITCH_SECONDS:
            self._node_offset = offset + 1

    def wait_for_movements(self, cursor: int, timeout: float, *, credits_only: bool = False) -> FeedPage:
        """Returns the next movements, or an empty page after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while True:
            with self._switch_node_if_slow():
                page = self.read_feed(cursor, credits_only=credits_only)
            if page.movements or time.monotonic() >= deadline:
                return page
            # A node can withhold entries from a poll, but not from the next fresh read.
            cursor, read_time = page.cursor, min(deadline, time.monotonic() + _FRESH_READ_INTERVAL_SECONDS)
            while time.monotonic() < read_time:
                with self._switch_node_if_slow():
                    if self.client.poll_history(cursor):
                        break
                time.sleep(_POLL_INTERVAL_SECONDS)

    def get_statement(
        self, currency: str, start_ms: int, end_ms: int, *, allow_stale: bool = False
    ) -> AccountStatement:
        """Covers ledger time from `start_ms`, which must have passed, to just before `end_ms`."""
        require(0 <= start_ms < end_ms, "malformed", f"the period {start_ms} to {end_ms} is empty")

        def read_statement(view: _View) -> AccountStatement:
            require(
                currency in view.currencies, "not_found", f"{self.client.bank} has no account in {currency!r}"
            )
            time_ms = view.estimate_ledger_time_ms(end_ms)
            require(start_ms <= time_ms, "malformed", f"start_ms is after ledger time, which is {time_ms}")
            has_ended = end_ms <= time_ms
            start = view.find_indexed_position(start_ms)
            end = view.find_indexed_position(end_ms) if has_ended else view.size
            unindexed: list[Movement] = []
            # The last position before each reset that has turned ledger time back from after the period.
            runs = view.index.state.time_runs if view.index.state else ()
            late_positions = [run.start - 1 for run in runs if run.previous_time_ms >= end_ms]
            previous_ms = view.index.state.time_ms if view.index.state else 0
            for position, entry in view.read_unindexed_entries(0):
                if entry.time_ms < end_ms <= previous_ms:
                    late_positions.append(position - 1)
                previous_ms = entry.time_ms
                start = position + 1 if entry.time_ms < start_ms else start
                end = position + 1 if has_ended and entry.time_ms < end_ms else end
                unindexed += (
                    movement
                    for movement in list_movements(self.client.bank, position, entry)
                    if movement.currency == currency
                )
            stored = map(_decode_movement, view.scan_movements(currency, start))
            indexed = itertools.takewhile(lambda stored: stored.movement.position < end, stored)
            movements = [stored.movement for stored in indexed]
            movements += (movement for movement in unindexed if start <= movement.position < end)
            first = next(view.scan_movements(currency, start), None)
            opening_balance = (
                _decode_movement(first).balance_before if first else view.indexed_balances.get(currency, 0)
            )
            opening_balance += sum(movement.amount for movement in unindexed if movement.position < start)
            # Only an entry from while ledger time was ahead has a time after its period.
            last_ms = min(time_ms, end_ms - 1)
            return AccountStatement(
                opening_balance,
                opening_balance + sum(movement.amount for movement in movements),
                tuple(
                    replace(movement, time_ms=last_ms, value_date=None)
                    if movement.time_ms > last_ms
                    else movement
                    for movement in movements
                ),
                has_ended and end_ms <= view.confirmed_time_ms,
                any(position + 1 < end for position in late_positions),
            )

        return self._run_query(read_statement, allow_stale)
