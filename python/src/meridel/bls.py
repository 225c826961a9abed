"""BLS12-381 verification, with keys in G2 and uncompressed signatures in G1."""

import functools
from collections.abc import Iterable

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .primitives import MAX_VOTER_COUNT

HASH_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


@functools.lru_cache(maxsize=2 * MAX_VOTER_COUNT)
def _decode_key(key: bytes) -> G2Point | None:
    try:
        point = G2Point.from_compressed_bytes_unchecked(key)
    except ValueError:
        return None
    return point if point.to_compressed_bytes() == key else None


def _decode_signature(signature: bytes) -> G1Point | None:
    try:
        point = G1Point.from_xy_bytes_be(signature)
    except ValueError:
        return None
    is_canonical = point != G1Point.identity() and point.to_xy_bytes_be() == signature
    return point if is_canonical and point.is_in_subgroup() else None


def is_curve_point(key: bytes) -> bool:
    return _decode_key(key) is not None


def is_strong_key(key: bytes) -> bool:
    point = _decode_key(key)
    return point is not None and point != G2Point.identity() and point.is_in_subgroup()


def verify_aggregate(keys: Iterable[bytes], message: bytes, signature: bytes) -> bool:
    """Each key must have a verified proof of possession, or come from a certified membership."""
    key_sum = G2Point.identity()
    for key in keys:
        point = _decode_key(key)
        if point is None:
            return False
        key_sum += point
    signature_point = _decode_signature(signature)
    if signature_point is None or key_sum == G2Point.identity():
        return False
    message_point = G1Point.hash_to_curve(message, HASH_TAG)
    return GT.pairing_check([signature_point, -message_point], [G2Point(), key_sum])


def verify_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    return verify_aggregate([key], message, signature)
