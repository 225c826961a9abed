"""The binary form, the digests and the signature of a batch, by docs/formats.md."""

import datetime
import hashlib
import re
import struct
from collections.abc import Callable
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from promise_check.json_types import JsonObject
from promise_check.specification import OUTCOMES, PRIORITIES


def compute_sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def encode_bank(bank: str) -> bytes:
    return bytes([len(bank)]) + bank.encode()


def parse_day(date: str) -> int:
    return (datetime.date.fromisoformat(date) - datetime.date(1970, 1, 1)).days


def format_day(day: int) -> str:
    return (datetime.date(1970, 1, 1) + datetime.timedelta(days=day)).isoformat()


def encode_transfer(transfer: JsonObject) -> bytes:
    reference, uetr = transfer.get("reference"), transfer.get("uetr")
    return b"".join(
        [
            encode_bank(transfer["creditor"]),
            transfer["currency"].encode(),
            struct.pack("<Q", transfer["amount"]),
            b"\0" if reference is None else b"\1" + encode_string(reference),
            b"\0" if uetr is None else b"\1" + bytes.fromhex(uetr.replace("-", "")),
        ]
    )


def encode_content(batch: JsonObject) -> bytes:
    return b"".join(
        [
            b"\1",
            bytes.fromhex(batch["chain_id"]),
            encode_bank(batch["debtor"]),
            encode_string(batch["batch_id"]),
            struct.pack("<H?I", parse_day(batch["date"]), batch["atomic"], len(batch["transfers"])),
            *map(encode_transfer, batch["transfers"]),
        ]
    )


def encode_trade(terms: JsonObject) -> bytes:
    currency: str = terms["receive_currency"]
    return encode_string(terms["trade_id"]) + currency.encode() + struct.pack("<Q", terms["receive_amount"])


def encode_cancellation(cancellation: JsonObject) -> bytes:
    return struct.pack("<I", len(cancellation["batches"])) + b"".join(
        bytes.fromhex(record["key"])
        + struct.pack("<HH", parse_day(record["first_date"]), parse_day(record["last_date"]))
        for record in cancellation["batches"]
    )


def encode_queued_transfer(item: JsonObject) -> bytes:
    return b"".join(
        [
            encode_bank(item["debtor"]),
            encode_string(item["batch_id"]),
            struct.pack("<H", parse_day(item["date"])),
            encode_option(item.get("utc_offset_minutes"), struct.Struct("<h").pack),
            struct.pack("<QH?", item["batch_position"], item["transfer_index"], item["has_message"]),
            encode_transfer(item["transfer"]),
            struct.pack("<BQ", PRIORITIES.index(item["priority"]), item["expires_at_ms"]),
            encode_option(item.get("trade"), encode_trade),
            bytes([OUTCOMES.index(item["outcome"])]),
        ]
    )


CONDITION_ENCODERS: dict[str, Callable[[Any], bytes]] = {
    "uetr_check": lambda check: struct.pack("<IQ", check["journal_id"], check["ledger_size"]),
    "predecessor": encode_string,
    "not_before_ms": lambda time_ms: struct.pack("<Q", time_ms),
    "history_check": lambda check: struct.pack("<QH", check["ledger_size"], parse_day(check["date"])),
    "transaction_ids": lambda ids: (
        struct.pack("<HI", parse_day(ids["value_date"]), len(ids["digests"]))
        + b"".join(encode_option(digest, bytes.fromhex) for digest in ids["digests"])
        + encode_option(ids.get("stated_times"), bytes.fromhex)
    ),
    "withdrawal": lambda record: (
        struct.pack("<QI", record["min_ledger_size"], len(record["message"]) // 2)
        + bytes.fromhex(record["message"])
        + encode_option(
            record.get("delegation"),
            lambda delegation: (
                bytes.fromhex(delegation["key"])
                + struct.pack("<H", parse_day(delegation["last_date"]))
                + bytes.fromhex(delegation["signature"])
            ),
        )
    ),
    "chain_link": lambda link: (
        struct.pack("<?Q", link["is_urgent"], link["number"])
        + encode_option(link.get("min_previous"), struct.Struct("<Q").pack)
    ),
    "cancellation": encode_cancellation,
    "utc_offset_minutes": struct.Struct("<h").pack,
    "message": lambda message: struct.pack("<I", len(message) // 2) + bytes.fromhex(message),
    "signer": lambda signer: struct.pack("<Q?", signer["id"], signer["requires_streak"]),
    "queue": lambda priority: bytes([PRIORITIES.index(priority)]),
    "trade": encode_trade,
    "cancelled_position": struct.Struct("<Q").pack,
    "not_after_ms": struct.Struct("<Q").pack,
}


def encode_option(value: Any, encode_value: Callable[[Any], bytes]) -> bytes:
    return b"\0" if value is None else b"\1" + encode_value(value)


def encode_conditions(batch: JsonObject) -> bytes:
    values = {
        index: encode_value(batch[name])
        for index, (name, encode_value) in enumerate(CONDITION_ENCODERS.items())
        if batch.get(name) is not None
    }
    flags = sum(1 << index for index in values)
    flag_bytes = bytes(
        flags >> shift & 127 | 128 * bool(flags >> shift + 7)
        for shift in range(0, max(1, flags.bit_length()), 7)
    )
    return struct.pack("<Q", batch["expires_at_ms"]) + flag_bytes + b"".join(values.values())


def compute_content_hash(batch: JsonObject, content: bytes | None = None) -> bytes:
    content_hash = compute_sha256(b"meridel/batch-content/1\0" + (content or encode_content(batch)))
    return (
        compute_sha256(b"meridel/trade-content/1\0" + content_hash + encode_trade(batch["trade"]))
        if batch.get("trade")
        else content_hash
    )


def sign_batch(batch: JsonObject, key: Ed25519PrivateKey) -> tuple[bytes, bytes]:
    """Returns the content hash and the binary form of the signed batch, without its length prefix."""
    content, conditions = encode_content(batch), encode_conditions(batch)
    content_hash = compute_content_hash(batch, content)
    return content_hash, content + conditions + key.sign(
        compute_sha256(b"meridel/batch/1\0" + content_hash + conditions)
    )


def describe_batch(signed: JsonObject) -> tuple[bytes, bytes, int]:
    """Returns (content hash, hash of the signed batch, byte count) for the JSON form of a signed batch."""
    content = encode_content(signed["batch"])
    encoding = content + encode_conditions(signed["batch"]) + bytes.fromhex(signed["signature"])
    return compute_content_hash(signed["batch"], content), compute_sha256(encoding), len(encoding)


def is_derived_uetr(uetr: str | None) -> bool:
    return uetr is not None and uetr[14] == "8"


def is_numeric_id(batch_id: str) -> bool:
    return bool(re.fullmatch("[0-9]+", normalize_batch_id(batch_id)))


def normalize_batch_id(batch_id: str) -> str:
    match = re.fullmatch(r"""(?:'|(="))?([0-9]+)(?:[.,]00?)?(?(1)")""", batch_id)
    return str(int(match[2])) if match else batch_id


def remove_derived_uetrs(transfers: list[JsonObject]) -> list[JsonObject]:
    return [
        {**transfer, "uetr": None} if is_derived_uetr(transfer.get("uetr")) else transfer
        for transfer in transfers
    ]


def compute_cancellation_key(batch: JsonObject, is_atomic: bool) -> str:
    transfers = remove_derived_uetrs(batch["transfers"])
    transfers_hash = compute_sha256(
        b"meridel/fingerprint/1\0"
        + struct.pack("<?I", is_atomic, len(transfers))
        + b"".join(map(encode_transfer, transfers))
    )
    if batch.get("trade"):
        transfers_hash = compute_sha256(
            b"meridel/trade-fingerprint/1\0" + transfers_hash + encode_trade(batch["trade"])
        )
    return compute_sha256(
        b"meridel/cancellation-key/1\0"
        + encode_bank(batch["debtor"])
        + encode_string(normalize_batch_id(batch["batch_id"]))
        + transfers_hash
    )[:16].hex()


def compute_cancellation_id(batch: JsonObject) -> str:
    """Returns the id of a batch that has `cancellation` or `cancelled_position`, and no `withdrawal`."""
    position = batch.get("cancelled_position")
    fields = (
        struct.pack("<HQ", parse_day(batch["date"]), batch["expires_at_ms"])
        + encode_option(batch.get("cancellation"), encode_cancellation)
        + b"\0"
    )
    return (
        "C/"
        + compute_sha256(
            b"meridel/cancellation-id/1\0" + fields
            if position is None
            else b"meridel/queue-cancellation-id/1\0" + fields + struct.pack("<Q", position)
        ).hex()[:33]
    )


def is_signed_by(signed: JsonObject, public_key: str) -> bool:
    digest = compute_sha256(
        b"meridel/batch/1\0" + compute_content_hash(signed["batch"]) + encode_conditions(signed["batch"])
    )
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(
            bytes.fromhex(signed["signature"]), digest
        )
        return True
    except (InvalidSignature, ValueError):
        return False


def list_spellings(number: int) -> list[str]:
    return [str(number), f"00{number}", f"{number}.0", f"'{number}", f'="{number}"']
