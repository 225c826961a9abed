"""Reads the history index that a gateway or `meridel index` writes. docs/history.md has its format."""

import contextlib
import hashlib
import itertools
import os
import re
import struct
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from . import merkle
from .codec import decode, encode
from .errors import MeridelError
from .formats import Frontier
from .primitives import I64, U64, BankId, Currency, Hash

FORMAT_VERSION = 2
POSITION_BYTES = 6
_BLOCK_HEADER = struct.Struct("<II")
_RECORD_HEADER = struct.Struct("<BH")
_MAX_BLOCK_BYTES = 1 << 20
_MAX_LISTING_COUNT = 16


class DamagedSegmentError(MeridelError):
    def __init__(self, path: Path, cause: str) -> None:
        super().__init__("damaged_index", f"the index segment {path} is damaged: {cause}")
        self.path = path


@dataclass(frozen=True)
class TimeRun:
    """Entries whose times do not decrease. Each reset of ledger time starts another run."""

    start: U64
    first_time_ms: U64
    previous_time_ms: U64


@dataclass(frozen=True)
class IndexState:
    frontier: Frontier
    time_ms: U64
    time_limit_ms: U64 | None
    time_runs: tuple[TimeRun, ...]
    balances: tuple[tuple[Currency, I64], ...]


@dataclass(frozen=True)
class _Footer:
    root_offset: U64
    start_root: Hash
    state: IndexState


def encode_position(position: int) -> bytes:
    return position.to_bytes(POSITION_BYTES, "big")


def _decode_records(body: bytes) -> Iterator[bytes]:
    offset, record = 1, b""
    while offset < len(body):
        shared_length, suffix_length = _RECORD_HEADER.unpack_from(body, offset)
        offset += _RECORD_HEADER.size + suffix_length
        record = record[:shared_length] + body[offset - suffix_length : offset]
        yield record


class _Segment:
    def __init__(self, path: Path, descriptor: int, seed: int, start: int) -> None:
        self._path, self._descriptor, self._seed = path, descriptor, seed
        trailer = self._read_bytes(8, os.fstat(descriptor).st_size - 8)
        self.footer = decode(_Footer, self._read_block(int.from_bytes(trailer, "little")))
        frontier = self.footer.state.frontier
        self.start = (start, self.footer.start_root)
        self.end = (frontier.size, merkle.compute_frontier_root(frontier))

    def _read_bytes(self, count: int, offset: int) -> bytes:
        with contextlib.suppress(OSError, OverflowError):
            if len(data := os.pread(self._descriptor, count, offset)) == count:
                return data
        raise DamagedSegmentError(self._path, f"cannot read {count} bytes at offset {offset}")

    def _read_block(self, offset: int) -> bytes:
        length, checksum = _BLOCK_HEADER.unpack(self._read_bytes(_BLOCK_HEADER.size, offset))
        body = self._read_bytes(min(length, _MAX_BLOCK_BYTES), offset + _BLOCK_HEADER.size)
        if not body or zlib.crc32(encode(U64, offset) + body, self._seed) != checksum:
            raise DamagedSegmentError(self._path, f"the block at offset {offset} fails its checksum")
        return body

    def read_records(self, key: bytes) -> Iterator[bytes]:
        """Yields the records from `key` on."""
        offset = self.footer.root_offset
        while (body := self._read_block(offset))[0] > 0:
            for index, record in enumerate(_decode_records(body)):
                if index > 0 and record[:-8] >= key:
                    break
                offset = int.from_bytes(record[-8:], "little")
        while True:
            if body[0] == 0:
                yield from (record for record in _decode_records(body) if record >= key)
            if offset >= self.footer.root_offset:
                return
            offset += _BLOCK_HEADER.size + len(body)
            body = self._read_block(offset)


class IndexSnapshot:
    """The segments that cover a prefix of the history. `state` is None if there are none."""

    def __init__(self, segments: list[_Segment], confirmation: tuple[int, int]) -> None:
        self._segments = segments
        self.state = segments[-1].footer.state if segments else None
        self.size = self.state.frontier.size if self.state else 0
        confirmed_size, time_ms = confirmation
        self.confirmed_time_ms = time_ms if confirmed_size <= self.size else 0

    def scan_prefix(self, prefix: bytes, suffix: bytes) -> Iterator[bytes]:
        """Yields the rest of each record that starts with `prefix`, from `suffix` on."""
        previous = b""
        for segment in self._segments:
            records = segment.read_records(prefix + suffix)
            for record in itertools.takewhile(lambda record: record.startswith(prefix), records):
                # Overlapping segments repeat records.
                if record > previous:
                    previous = record
                    yield record[len(prefix) :]


def _list_ranges(directory: Path, skipped_paths: set[Path]) -> dict[Path, tuple[int, int]]:
    matches = {path: re.fullmatch(r"(\d{15})-(\d{15})", path.stem) for path in directory.glob("*.segment")}
    return {
        path: (int(match[1]), int(match[2]))
        for path, match in matches.items()
        if match and match[1] < match[2] and path not in skipped_paths
    }


def _read_confirmation(directory: Path) -> tuple[int, int]:
    """Returns a ledger size, and the time up to which a fresh read has shown that prefix to be complete."""
    with contextlib.suppress(OSError):
        content = (directory / "confirmation").read_bytes()
        if hashlib.sha256(content[:16]).digest() == content[16:]:
            return struct.unpack_from("<QQ", content)
    return 0, 0


def _select_chain(segments: Iterable[_Segment]) -> list[_Segment]:
    """Returns the longest prefix in which each segment starts at the root at which the previous one ends.

    A query compares only the last root with the ledger.
    """
    chains: dict[tuple[int, bytes], list[_Segment]] = {}
    for segment in sorted(segments, key=lambda segment: segment.start, reverse=True):
        chain = [segment, *chains.get(segment.end, [])]
        chains[segment.start] = max(
            chains.get(segment.start, chain), chain, key=lambda chain: (chain[-1].end[0], -len(chain))
        )
    return chains.get((0, merkle.compute_frontier_root(Frontier(0, ()))), [])


@contextlib.contextmanager
def open_snapshot(
    state_directory: Path | None, chain_id: bytes, bank: str, skipped_paths: set[Path]
) -> Iterator[IndexSnapshot]:
    segments: dict[Path, _Segment] = {}
    directory = state_directory and state_directory / chain_id.hex() / f"history-{FORMAT_VERSION}-{bank}"
    # It is written after its segments, so it is read before them.
    confirmation = _read_confirmation(directory) if directory else (0, 0)
    with contextlib.ExitStack() as stack:
        previous_ranges = None
        # A merge can replace segments during a listing, so that is repeated until it is stable.
        for _ in range(_MAX_LISTING_COUNT):
            if directory is None:
                break
            ranges = _list_ranges(directory, skipped_paths)
            if ranges == previous_ranges:
                break
            previous_ranges = ranges
            for path in ranges.keys() - segments.keys():
                start, end = ranges[path]
                seed = zlib.crc32(chain_id + encode(tuple[BankId, U64, U64], (bank, start, end)))
                try:
                    file = stack.enter_context(path.open("rb"))
                except FileNotFoundError:
                    continue
                except (PermissionError, IsADirectoryError) as error:
                    raise DamagedSegmentError(path, str(error)) from error
                segments[path] = _Segment(path, file.fileno(), seed, start)
        yield IndexSnapshot(_select_chain(segments.values()), confirmation)
