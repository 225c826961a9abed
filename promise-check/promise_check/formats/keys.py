"""Key files and votes, by docs/formats.md#signatures."""

import hmac
import json
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import G1Point, Scalar

from promise_check.formats.batches import compute_sha256
from promise_check.json_types import JsonObject

BLS_GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
BLS_HASH_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def load_key(path: Path) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(json.loads(Path(path).read_text())["seed"]))


def get_key_hex(voting_key: JsonObject) -> str:
    """Returns the hexadecimal digits of a `VotingKey` of either scheme."""
    return str(next(iter(voting_key.values())))


def sign_vote(path: Path, digest: bytes) -> JsonObject:
    """Returns the JSON form of the signature on `digest` by the voting key in the file `path`."""
    content = json.loads(Path(path).read_text())
    if content["scheme"] == "ed25519":
        return {"ed25519": load_key(path).sign(digest).hex()}
    # KeyGen of draft 4 of the IRTF BLS signature specification.
    key = hmac.digest(
        compute_sha256(b"BLS-SIG-KEYGEN-SALT-"), bytes.fromhex(content["seed"]) + b"\0", "sha256"
    )
    first_block = hmac.digest(key, b"\0\x30\1", "sha256")
    scalar = (
        int.from_bytes((first_block + hmac.digest(key, first_block + b"\0\x30\2", "sha256"))[:48])
        % BLS_GROUP_ORDER
    )
    return {"bls12381": (G1Point.hash_to_curve(digest, BLS_HASH_TAG) * Scalar(scalar)).to_xy_bytes_be().hex()}
