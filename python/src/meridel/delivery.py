"""Files that a batch carries for its creditor alone. docs/formats.md has their format."""

import contextlib
import hashlib
import zlib
from collections.abc import Iterable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from .codec import encode
from .ed25519 import convert_to_x25519
from .errors import InvalidDataError, require
from .formats import Batch, MemberRecord
from .primitives import BankId

MAX_DELIVERED_FILE_BYTES = 64 << 10
_RAW_DEFLATE = -zlib.MAX_WBITS
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)


def _build_info(batch: Batch) -> bytes:
    return batch.chain_id + encode(BankId, batch.debtor) + encode(str, batch.batch_id)


def _encrypt_bytes(batch: Batch, plaintext: bytes, access_key: bytes) -> bytes:
    key = X25519PublicKey.from_public_bytes(convert_to_x25519(access_key))
    return _SUITE.encrypt(plaintext, key, info=_build_info(batch))


def seal_message(batch: Batch, file: bytes, members: Iterable[MemberRecord]) -> bytes | None:
    """Returns the `message` with which `batch` delivers `file`, or None if its creditor is no member."""
    creditors = {transfer.creditor for transfer in batch.transfers}
    require(len(creditors) == 1, "undeliverable", f"the batch has {len(creditors)} creditors, expected 1")
    message = f"the file has {len(file)} bytes; the limit is {MAX_DELIVERED_FILE_BYTES}"
    require(len(file) <= MAX_DELIVERED_FILE_BYTES, "undeliverable", message)
    for record in members:
        if record.member.bank in creditors:
            return _encrypt_bytes(
                batch, zlib.compress(file, wbits=_RAW_DEFLATE), record.member.access_key.key
            )
    return None


def _inflate_file(compressed: bytes) -> bytes:
    inflater = zlib.decompressobj(_RAW_DEFLATE)
    with contextlib.suppress(zlib.error):
        file = inflater.decompress(compressed, MAX_DELIVERED_FILE_BYTES + 1)
        if inflater.eof and len(file) <= MAX_DELIVERED_FILE_BYTES:
            return file
    cause = f"the sender did not encode a file of at most {MAX_DELIVERED_FILE_BYTES} bytes"
    raise InvalidDataError("unreadable_message", cause)


def open_message(batch: Batch, message: bytes, access_keys: Iterable[Ed25519PrivateKey]) -> bytes:
    for access_key in access_keys:
        # The scalar of an Ed25519 key, as in RFC 8032.
        key = X25519PrivateKey.from_private_bytes(
            hashlib.sha512(access_key.private_bytes_raw()).digest()[:32]
        )
        with contextlib.suppress(InvalidTag, ValueError):
            return _inflate_file(_SUITE.decrypt(message, key, info=_build_info(batch)))
    cause = (
        "no access key opens the message; if the key was replaced, list the earlier one in old_access_keys"
    )
    raise InvalidDataError("unreadable_message", cause)
