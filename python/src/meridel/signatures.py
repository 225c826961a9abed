"""Voting keys of either scheme, and the bank's secret keys."""

import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import bls, ed25519
from .codec import report_malformed
from .errors import require
from .formats import (
    AggregateSignature,
    BlsAggregate,
    BlsKey,
    Ed25519Aggregate,
    Ed25519Key,
    KeyRole,
    VoteSignature,
    VotingKey,
)
from .hsm import HsmKey, PinFile
from .ownership import refuse_other_owner


class PaymentKey(Protocol):
    """An `Ed25519PrivateKey`, or a key in an HSM."""

    def sign(self, digest: bytes, /) -> bytes: ...


def is_curve_point(key: VotingKey) -> bool:
    return (bls.is_curve_point if isinstance(key, BlsKey) else ed25519.is_curve_point)(key.value)


def is_strong_key(key: VotingKey) -> bool:
    return (bls.is_strong_key if isinstance(key, BlsKey) else ed25519.is_strong_key)(key.value)


def verify_vote(key: VotingKey, digest: bytes, signature: VoteSignature) -> bool:
    verify = bls.verify_signature if isinstance(key, BlsKey) else ed25519.verify_signature
    return key.tag == signature.tag and verify(key.value, digest, signature.value)


def verify_votes(keys: Sequence[VotingKey], digest: bytes, aggregate: AggregateSignature) -> bool:
    if isinstance(aggregate, BlsAggregate) and all(isinstance(key, BlsKey) for key in keys):
        return bls.verify_aggregate((key.value for key in keys), digest, aggregate.value)
    if isinstance(aggregate, Ed25519Aggregate) and all(isinstance(key, Ed25519Key) for key in keys):
        return len(keys) == len(aggregate.value) and all(
            ed25519.verify_signature(key.value, digest, signature)
            for key, signature in zip(keys, aggregate.value, strict=True)
        )
    return False


def _is_private(status: os.stat_result) -> bool:
    """A mounted secret is shared through its group: it is read-only, or belongs to another user."""
    is_mounted = status.st_mode & 0o200 == 0 or status.st_uid != os.geteuid()
    return status.st_mode & (0o037 if is_mounted else 0o077) == 0


def _read_private_file(path: str | os.PathLike[str]) -> str:
    with Path(path).open("rb") as file:
        is_private = os.name != "posix" or _is_private(os.fstat(file.fileno()))
        require(is_private, "invalid_key", f"{path} is accessible to other users; run chmod 600 on it")
        return file.read().decode(errors="replace")


def _read_key_file(path: str | os.PathLike[str], role: KeyRole) -> Any:
    text = _read_private_file(path)
    with report_malformed(f"the key file {path}"):
        content = json.loads(text)
        version = 2 if "hsm" in content else 1
        require(
            content["version"] == version,
            "unsupported_version",
            f"{path} is not a key file of version {version}",
        )
        has_role = content["role"] == role and content["scheme"] == "ed25519"
        require(has_role, "invalid_key", f"{path} is not an Ed25519 {role} key")
    return content


def _read_pin_file(path: Path) -> PinFile:
    return PinFile(_read_private_file(path).partition("\n")[0].removesuffix("\r"), path.stat().st_mtime_ns)


def read_payment_key(path: str | os.PathLike[str]) -> PaymentKey:
    """Reads a payment key file, which holds a seed or names a key in an HSM."""
    content, directory = _read_key_file(path, KeyRole.PAYMENT), Path(path).absolute().parent
    if "hsm" not in content:
        return read_secret_key(path, KeyRole.PAYMENT)
    # The file names a library, which would run as root.
    refuse_other_owner(path)
    with report_malformed(f"the key file {path}"):
        token, key_id = content["hsm"]["token"], bytes.fromhex(content["hsm"]["key_id"])
        pin_path = directory / token["pin_file"]
        return HsmKey(
            directory / token["module"],
            token["label"],
            key_id,
            bytes.fromhex(content["public_key"]),
            lambda: _read_pin_file(pin_path),
        )


def read_secret_key(path: str | os.PathLike[str], role: KeyRole) -> Ed25519PrivateKey:
    """Reads a key file of any role except voting. Other users must have no access to it."""
    content = _read_key_file(path, role)
    require("hsm" not in content, "invalid_key", f"the key of {path} is in an HSM; use read_payment_key")
    with report_malformed(f"the key file {path}"):
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(content["seed"]))
        is_intact = key.public_key().public_bytes_raw().hex() == content["public_key"]
    require(is_intact, "invalid_key", f"the seed in {path} does not match its public_key")
    return key
