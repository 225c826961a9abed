"""Merkle trees, by docs/formats.md#merkle-trees."""

import struct

from promise_check.formats.batches import (
    compute_sha256,
    encode_conditions,
    encode_content,
    encode_queued_transfer,
)
from promise_check.formats.schema import encode_value
from promise_check.json_types import JsonObject
from promise_check.specification import OUTCOMES


def compute_path_root(leaf_hash: bytes, index: int, size: int, path: list[bytes]) -> str | None:
    """Returns the root, in hexadecimal, to which the inclusion `path` leads (RFC 9162, 2.1.3.2), or None."""
    last_index = size - 1
    if index > last_index:
        return None
    for sibling in path:
        if not last_index:
            return None
        if index & 1 or index == last_index:
            leaf_hash = compute_sha256(b"\1" + sibling + leaf_hash)
            while index and not index & 1:
                index, last_index = index >> 1, last_index >> 1
        else:
            leaf_hash = compute_sha256(b"\1" + leaf_hash + sibling)
        index, last_index = index >> 1, last_index >> 1
    return None if last_index else leaf_hash.hex()


def compute_leaf_hash(entry: JsonObject) -> bytes:
    body = entry["body"].get("batch")
    if resolution := entry["body"].get("resolution"):
        return compute_sha256(
            b"\0"
            + struct.pack("<QQBI", entry["epoch"], entry["time_ms"], 3, len(resolution["transfers"]))
            + b"".join(map(encode_queued_transfer, resolution["transfers"]))
        )
    if body is None:
        return compute_sha256(b"\0" + encode_value("Entry", entry))
    batch, result = body["batch"]["batch"], body["result"]
    signed = encode_content(batch) + encode_conditions(batch) + bytes.fromhex(body["batch"]["signature"])
    if isinstance(result, dict):
        suffix = struct.pack("<BI", 0, len(result["executed"])) + bytes(
            map(OUTCOMES.index, result["executed"])
        )
    else:
        suffix = b"\1" if result == "conflict" else b"\2"
    return compute_sha256(
        b"\0" + struct.pack("<QQBI", entry["epoch"], entry["time_ms"], 0, len(signed)) + signed + suffix
    )


def compute_roots(leaf_hashes: list[bytes], sizes: set[int]) -> dict[int, str]:
    """Returns the RFC 9162 root, in hexadecimal, for each size in `sizes` up to len(leaf_hashes)."""
    roots = {0: compute_sha256(b"").hex()}
    peaks: list[bytes] = []
    for index, node_hash in enumerate(leaf_hashes):
        remainder = index
        while remainder & 1:
            node_hash, remainder = compute_sha256(b"\1" + peaks.pop() + node_hash), remainder >> 1
        peaks.append(node_hash)
        if index + 1 in sizes:
            for peak in reversed(peaks[:-1]):
                node_hash = compute_sha256(b"\1" + peak + node_hash)
            roots[index + 1] = node_hash.hex()
    return roots


def is_consistent(
    old_size: int, new_size: int, old_root: str | None, new_root: str | None, proof: list[str]
) -> bool:
    """Verifies a consistency proof (RFC 9162, 2.1.4.2). The roots and the proof are hexadecimal."""
    if old_size in (0, new_size):
        return not proof
    path = [
        bytes.fromhex(node_hash) for node_hash in [old_root or ""] * (old_size & (old_size - 1) == 0) + proof
    ]
    index, last_index = old_size - 1, new_size - 1
    while index & 1:
        index, last_index = index >> 1, last_index >> 1
    old_hash = new_hash = path[0] if path else b""
    for sibling in path[1:]:
        if index & 1 or index == last_index:
            old_hash, new_hash = (
                compute_sha256(b"\1" + sibling + old_hash),
                compute_sha256(b"\1" + sibling + new_hash),
            )
            while index and not index & 1:
                index, last_index = index >> 1, last_index >> 1
        else:
            new_hash = compute_sha256(b"\1" + new_hash + sibling)
        index, last_index = index >> 1, last_index >> 1
    return (old_hash.hex(), new_hash.hex(), last_index) == (old_root, new_root, 0)
