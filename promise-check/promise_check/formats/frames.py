"""The parts of the binary stream that a receipt needs, by docs/formats.md#the-binary-stream."""

import struct

from promise_check.formats.batches import compute_sha256
from promise_check.json_types import JsonObject


def parse_certificate(data: bytes, offset: int) -> JsonObject:
    """Returns the fields of an answer that the binary certificate at `offset` determines."""
    kind, epoch, size, root, time_ms, has_next_membership = struct.unpack_from(
        "<BQ116xQ32s32xQ?", data, offset
    )
    offset += 206 + 32 * has_next_membership
    bitmap = data[offset + 4 : offset + 4 + struct.unpack_from("<I", data, offset)[0]]
    return {
        "epoch": epoch,
        "size": size,
        "root": root.hex(),
        "time_ms": time_ms,
        "is_closing": has_next_membership,
        "signer_count": int.from_bytes(bitmap).bit_count() * (kind == 2),
    }


def parse_receipt(data: bytes, offset: int) -> tuple[int, bytes, list[bytes], int]:
    """Parses the position, batch entry and path at `offset`.

    Returns (position, leaf hash, path, end offset).
    """
    position, signed_length = struct.unpack_from("<Q17xI", data, offset)
    end = offset + 29 + signed_length
    end += 1 if data[end] else 5 + struct.unpack_from("<I", data, end + 1)[0]
    path = [
        data[start : start + 32]
        for start in range(end + 4, end + 4 + 32 * struct.unpack_from("<I", data, end)[0], 32)
    ]
    return position, compute_sha256(b"\0" + data[offset + 8 : end]), path, end + 4 + 32 * len(path)
