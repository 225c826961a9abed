"""Ed25519 verification by the rules of ZIP-215. The arithmetic here handles only public values."""

import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_PRIME = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _PRIME) % _PRIME
_SQRT_MINUS_ONE = pow(2, (_PRIME - 1) // 4, _PRIME)

# Extended coordinates (X, Y, Z, T), as in RFC 8032.
_Point = tuple[int, int, int, int]


def _decode_point(data: bytes) -> _Point | None:
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_D * y * y + 1, -1, _PRIME) % _PRIME
    root = pow(x_squared, (_PRIME + 3) // 8, _PRIME)
    for x in (root, root * _SQRT_MINUS_ONE % _PRIME):
        if x * x % _PRIME == x_squared:
            signed_x = x if x % 2 == sign else -x % _PRIME
            return signed_x, y % _PRIME, 1, signed_x * y % _PRIME
    return None


def _add_points(left: _Point, right: _Point) -> _Point:
    a = (left[1] - left[0]) * (right[1] - right[0]) % _PRIME
    b = (left[1] + left[0]) * (right[1] + right[0]) % _PRIME
    c = 2 * _D * left[3] * right[3] % _PRIME
    d = 2 * left[2] * right[2] % _PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _PRIME, g * h % _PRIME, f * g % _PRIME, e * h % _PRIME


def _multiply_point(point: _Point, scalar: int) -> _Point:
    result = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        result = _add_points(result, result)
        if bit == "1":
            result = _add_points(result, point)
    return result


def _is_identity(point: _Point) -> bool:
    return point[0] == 0 and point[1] == point[2]


def _verify_cofactored(key: bytes, message: bytes, signature: bytes) -> bool:
    base = _decode_point((4 * pow(5, -1, _PRIME) % _PRIME).to_bytes(32, "little"))
    key_point, commitment = _decode_point(key), _decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if base is None or key_point is None or commitment is None or response >= _ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % _ORDER
    expected = _add_points(commitment, _multiply_point(key_point, challenge))
    difference = _add_points(expected, _multiply_point(base, _ORDER - response))
    return _is_identity(_multiply_point(difference, 8))


def verify_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """OpenSSL accepts a subset of the valid signatures, so only its refusals need the exact rules."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return len(key) == 32 and len(signature) == 64 and _verify_cofactored(key, message, signature)
    return True


def convert_to_x25519(key: bytes) -> bytes:
    """Maps a strong public key to the Montgomery form of its point, as in RFC 7748."""
    y = int.from_bytes(key, "little") % 2**255
    return ((1 + y) * pow(1 - y, -1, _PRIME) % _PRIME).to_bytes(32, "little")


def is_curve_point(key: bytes) -> bool:
    return _decode_point(key) is not None


def is_strong_key(key: bytes) -> bool:
    """Returns whether `key` is the canonical encoding of a point of prime order."""
    point = _decode_point(key)
    is_canonical = int.from_bytes(key, "little") % 2**255 < _PRIME
    if point is None or not is_canonical or _is_identity(point):
        return False
    return _is_identity(_multiply_point(point, _ORDER))
