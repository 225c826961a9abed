"""Verification of Merkle proofs in the shape of RFC 9162."""

import functools
import hashlib
from collections.abc import Iterable, Sequence

from .formats import Frontier

EMPTY_ROOT = hashlib.sha256().digest()


def hash_leaf(data: bytes) -> bytes:
    return hashlib.sha256(b"\0" + data).digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()


def _list_sibling_sides(index: int, last_index: int) -> list[bool]:
    """Returns, from a node up to the root, whether each sibling is on the left."""
    sides = []
    while last_index > 0:
        if index % 2 == 1 or index < last_index:
            sides.append(index % 2 == 1)
        index, last_index = index // 2, last_index // 2
    return sides


def compute_path_root(leaf_hash: bytes, index: int, size: int, path: Sequence[bytes]) -> bytes | None:
    """Returns None unless `path` has the length that `index` and `size` imply."""
    sides = _list_sibling_sides(index, size - 1)
    if index >= size or len(sides) != len(path):
        return None
    root = leaf_hash
    for is_left, sibling in zip(sides, path, strict=True):
        root = hash_node(sibling, root) if is_left else hash_node(root, sibling)
    return root


def is_consistent(
    old_size: int, old_root: bytes, new_size: int, new_root: bytes, proof: Sequence[bytes]
) -> bool:
    if old_size == 0 and old_root != EMPTY_ROOT:
        return False
    if old_size >= new_size:
        return not proof and (old_size, old_root) == (new_size, new_root)
    if old_size == 0:
        return not proof
    # The proof starts at the smallest complete subtree of the old tree, which it omits if that is all of it.
    hashes = [old_root, *proof] if old_size.bit_count() == 1 else proof
    level = (old_size & -old_size).bit_length() - 1
    sides = _list_sibling_sides((old_size - 1) >> level, (new_size - 1) >> level)
    if len(hashes) != len(sides) + 1:
        return False
    old_hash = new_hash = hashes[0]
    for is_left, sibling in zip(sides, hashes[1:], strict=True):
        if is_left:
            old_hash, new_hash = hash_node(sibling, old_hash), hash_node(sibling, new_hash)
        else:
            new_hash = hash_node(new_hash, sibling)
    return (old_hash, new_hash) == (old_root, new_root)


def extend_frontier(frontier: Frontier, leaf_hashes: Iterable[bytes]) -> Frontier:
    size, peaks = frontier.size, list(frontier.peaks)
    for leaf_hash in leaf_hashes:
        size += 1
        peaks.append(leaf_hash)
        while len(peaks) > size.bit_count():
            peaks[-2:] = [hash_node(*peaks[-2:])]
    return Frontier(size, tuple(peaks))


def compute_frontier_root(frontier: Frontier) -> bytes:
    if not frontier.peaks:
        return EMPTY_ROOT
    return functools.reduce(lambda right, left: hash_node(left, right), reversed(frontier.peaks))
