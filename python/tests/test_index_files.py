"""Which segments form a snapshot of the index."""

import struct
import zlib

from meridel import index_files, merkle
from meridel.codec import encode
from meridel.formats import Frontier
from meridel.index_files import IndexState, open_snapshot
from meridel.primitives import U64, BankId, Hash

CHAIN_ID, BANK = bytes(32), "B001ZZT0"


def build_frontier(size, history):
    return Frontier(size, (bytes([history]) * 32,) * size.bit_count())


def write_empty_segment(state_directory, start, end, start_history, end_history):
    seed = zlib.crc32(CHAIN_ID + encode(tuple[BankId, U64, U64], (BANK, start, end)))

    def encode_block(offset, body):
        return struct.pack("<II", len(body), zlib.crc32(encode(U64, offset) + body, seed)) + body

    state = IndexState(build_frontier(end, end_history), 0, None, (), ())
    start_root = merkle.compute_frontier_root(build_frontier(start, start_history))
    root = encode_block(0, b"\0")
    footer = encode_block(len(root), encode(tuple[U64, Hash, IndexState], (0, start_root, state)))
    directory = state_directory / CHAIN_ID.hex() / f"history-{index_files.FORMAT_VERSION}-{BANK}"
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{start:015}-{end:015}.segment"
    path.write_bytes(root + footer + encode(U64, len(root)))


def read_frontier(state_directory):
    with open_snapshot(state_directory, CHAIN_ID, BANK, set()) as snapshot:
        return snapshot.state.frontier


def test_a_snapshot_chains_only_adjacent_segments_whose_roots_agree(tmp_path):
    for start, end in [(0, 3), (3, 5), (5, 8)]:
        write_empty_segment(tmp_path, start, end, 1, 1)
    # A fork that is longer than its neighbour, one that overlaps the chain, and another founding.
    write_empty_segment(tmp_path, 3, 6, 1, 2)
    write_empty_segment(tmp_path, 4, 9, 2, 2)
    write_empty_segment(tmp_path, 8, 12, 3, 3)
    assert read_frontier(tmp_path) == build_frontier(8, 1)
    # The snapshot then ends with the fork's root, which the ledger contradicts.
    write_empty_segment(tmp_path, 3, 5, 1, 2)
    assert read_frontier(tmp_path) == build_frontier(6, 2)
