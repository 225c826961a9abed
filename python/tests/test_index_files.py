"""Which segments form a snapshot of the index."""

import struct
import zlib

import pytest

from meridel import index_files
from meridel.codec import encode
from meridel.formats import Frontier
from meridel.index_files import DamagedSegmentError, IndexState, TimeRun, open_snapshot
from meridel.primitives import U64, BankId

CHAIN_ID, BANK = bytes(32), "B001ZZT0"


def write_empty_segment(state_directory, start, end, time_runs):
    seed = zlib.crc32(CHAIN_ID + encode(tuple[BankId, U64, U64], (BANK, start, end)))

    def encode_block(offset, body):
        return struct.pack("<II", len(body), zlib.crc32(encode(U64, offset) + body, seed)) + body

    state = IndexState(Frontier(end, (bytes(32),) * end.bit_count()), 0, time_runs, ())
    root = encode_block(0, b"\0")
    footer = encode_block(len(root), encode(tuple[U64, IndexState], (0, state)))
    directory = state_directory / CHAIN_ID.hex() / f"history-{index_files.FORMAT_VERSION}-{BANK}"
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{start:015}-{end:015}.segment"
    path.write_bytes(root + footer + encode(U64, len(root)))
    return path


def test_a_snapshot_holds_the_segments_of_one_founding(tmp_path):
    write_empty_segment(tmp_path, 0, 3, (TimeRun(0, 1000),))
    # A time limit and a reset of ledger time leave the founding unchanged.
    write_empty_segment(tmp_path, 3, 5, (TimeRun(5, 1 << 63), TimeRun(0, 1000), TimeRun(4, 900)))
    foreign_path = write_empty_segment(tmp_path, 4, 9, (TimeRun(0, 2000),))
    with pytest.raises(DamagedSegmentError) as raised, open_snapshot(tmp_path, CHAIN_ID, BANK, set()):
        pass
    assert raised.value.path == foreign_path
    with open_snapshot(tmp_path, CHAIN_ID, BANK, {foreign_path}) as snapshot:
        assert snapshot.size == 5
