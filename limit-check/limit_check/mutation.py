"""Replaces generated values with those of the running ledger, and with extreme ones.

A description allows any text as a BIC or a signature, so its own values end at a handler's first check.
"""

import contextlib
import csv
import datetime
import io
import json
import random
import re
import time
import uuid
from dataclasses import replace
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import meridel
from meridel import KeyRole, formats
from meridel.validation import compute_cancellation_id

from .cluster import Cluster, format_voter

SAMPLE_DIRECTORY = Path(__file__).parents[2] / "crates/iso20022/samples"
_EXTREME_INTEGERS = [0, 1, 10**14, 10**18 - 1, 253_402_300_799_999, 253_402_300_800_000]
_EXTREME_INTEGERS += [sign * (2**bits - 1) for bits in (15, 16, 31, 32, 63, 64) for sign in (1, 1, -1)]
_EXTREME_INTEGERS += [2**63, -(2**63), 2**64]
_EXTREME_DATES = ["0000-01-01", "0001-01-01", "1969-12-31", "1970-01-01", "2149-06-06", "2149-06-07"]
_EXTREME_DATES += ["9999-12-31", "-0001-01-01", "2027-02-29"]
_EXTREME_TIMES = ["00:00:00", "24:00:00", "23:59:60", "23:59:59.999999999999"]
_EXTREME_OFFSETS = ["", "Z", "+14:00", "-14:00", "+23:59"]
_EXTREME_TEXTS = ["", " ", "\0", "a\0", "0", "00", "-1", "..", "%", '"', "<&>", "\r\n", "\uffff", "ü" * 35]
_EXTREME_TEXTS += ["\U0001f4b6" * 36, "9" * 35, "x" * 140, "x" * 5000, "0.000000001", "1e308", "NOTPROVIDED"]
_DATE_PATTERN = r"\d{4}-\d\d-\d\d"
#: Elements that no sample has, each with the end tag that it follows.
_OPTIONAL_ELEMENTS = [
    ("</IntrBkSttlmAmt>", "<IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>"),
    ("</IntrBkSttlmAmt>", "<SttlmPrty>URGT</SttlmPrty>"),
    ("</IntrBkSttlmAmt>", "<SttlmTmReq><FrTm>00:00:01Z</FrTm></SttlmTmReq>"),
    ("</IntrBkSttlmAmt>", "<SttlmTmReq><RjctTm>23:59:59Z</RjctTm></SttlmTmReq>"),
    ("</CreDtTm>", "<XpryDtTm>2027-01-08T23:59:59Z</XpryDtTm>"),
]


def build_template(schema: dict[str, Any], description: dict[str, Any], generator: random.Random) -> Any:
    """Returns a small value of the shape of `schema`. It often has few options, since most conflict."""
    if schema.get("$ref", "").endswith("/BankId"):
        return format_voter(0)
    if "$ref" in schema:
        schema = description["components"]["schemas"][schema["$ref"].rpartition("/")[2]]

    def build_item(item_schema: dict[str, Any]) -> Any:
        return build_template(item_schema, description, generator)

    if "oneOf" in schema:
        return build_item(generator.choice(schema["oneOf"]))
    if "enum" in schema:
        return generator.choice(schema["enum"])
    if "properties" in schema:
        probability = generator.choice([0, 0.1, 0.2, 0.5, 1])
        return {
            name: build_item(item)
            for name, item in schema["properties"].items()
            if name in schema.get("required", ()) or generator.random() < probability
        }
    if schema.get("type") == "array":
        count = generator.choice([0, 1, 1, 1, 1, 3])
        return [build_item(item) for item in schema.get("prefixItems") or [schema["items"]] * count]
    if digit_counts := re.findall(r"\[0-9a-f\](?:\{(\d+)\})?", schema.get("pattern", "")):
        return generator.randbytes(int(digit_counts[0] or 2) // 2).hex()
    if schema.get("type") == "boolean":
        return generator.choice([False, True])
    return 0 if schema.get("type") == "integer" else ""


class Mutator:
    """The first voter is the debtor. Every motion and proof concerns the last, so that the ledger goes on."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self._cluster, self._generator = cluster, generator
        self._today = datetime.datetime.now(datetime.UTC).date()
        self._samples = [path.read_text() for path in sorted(SAMPLE_DIRECTORY.glob("*.xml"))]
        #: Values for later requests, by name.
        self.known_values: dict[str, list[Any]] = {
            "batch_id": [],
            "uetr": [],
            "reference": [],
            "cursor": [""],
        }
        self.extreme_probability = 0.0

    def _read_key(self, bank: str, role: KeyRole) -> Ed25519PrivateKey:
        return meridel.read_secret_key(self._cluster.get_key_path(bank, role), role)

    def _generate_uuid(self) -> str:
        return str(uuid.UUID(int=self._generator.getrandbits(128), version=4))

    def _choose_valid_value(self, name: str, value: Any, is_new: bool) -> Any:
        choose, voters, now_ms = self._generator.choice, self._cluster.voters, int(time.time() * 1000)
        match name:
            case "batch_id" | "uetr" | "reference" if not is_new or self._generator.random() < 0.1:
                return choose(self.known_values[name])
            case "predecessor":
                return choose(self.known_values["batch_id"])
            case "batch_id" | "reference" | "trade_id":
                return self._generate_uuid()[:18]
            case "uetr":
                return self._generate_uuid()
            case "debtor":
                return voters[0]
            case "creditor":
                return choose(voters[1:3])
            case "bank" | "offender" | "accused":
                return voters[-1]
            case "currency" | "receive_currency":
                return "EUR" if name == "currency" else "USD"
            case "chain_id":
                return self._cluster.chain_id.hex()
            case "date" | "from" | "to" | "since" | "value_date" | "first_date" | "last_date":
                return str(self._today + datetime.timedelta(choose([0] * 8 + [-1, 1])))
            case "expires_at_ms" | "not_after_ms":
                return now_ms + 3_600_000
            case "not_before_ms":
                return now_ms - 60_000
            case "amount" | "receive_amount":
                return choose([1, 125_000, 10**13])
            case "peer" | "stream" | "http":
                offset = ["peer", "stream", "http"].index(name)
                return f"127.0.0.1:{self._cluster.base_ports[voters[-1]] + offset}"
            case "page" | "page_size" | "limit":
                return choose([1, 1, 2])
            case "position" | "old_size" | "ledger_size" | "min_ledger_size" | "cancelled_position":
                return self._generator.randrange(3)
            case "cursor":
                return (
                    self._generator.randrange(3)
                    if isinstance(value, int)
                    else choose(self.known_values[name])
                )
            case "new_size":
                return 2
            case "wait_ms":
                return choose([0, 0, 20])
            case "epoch" | "first_epoch":
                return choose([0, 0, 1])
            case "ignore_columns":
                return "note"
        return value

    def _choose_extreme_value(self, value: Any) -> Any:
        choose = self._generator.choice
        if isinstance(value, bool):
            return not value
        if isinstance(value, int):
            return choose(_EXTREME_INTEGERS)
        if not isinstance(value, str):
            return value
        if re.match(_DATE_PATTERN, value):
            distant_date = self._today + datetime.timedelta(choose([-401, -91, -8, -7, 7, 8, 80, 91, 400]))
            return choose([*_EXTREME_DATES, *[str(distant_date)] * 4]) + value[10:]
        if re.match(r"\d\d:\d\d", value):
            return choose(_EXTREME_TIMES) + choose(_EXTREME_OFFSETS)
        if re.fullmatch("[0-9a-f]{32,}", value) and self._generator.random() < 0.9:
            return choose("0f") * len(value)
        return choose(_EXTREME_TEXTS)

    def _vary_value(self, value: Any) -> Any:
        is_extreme = self._generator.random() < self.extreme_probability
        return self._choose_extreme_value(value) if is_extreme else value

    def mutate_value(self, value: Any, is_new: bool, name: str = "") -> Any:
        """With `is_new`, most identifiers are unused ones."""
        if isinstance(value, dict):
            return {key: self.mutate_value(item, is_new, key) for key, item in value.items()}
        if isinstance(value, list):
            return [self.mutate_value(item, is_new, name) for item in value]
        return self._vary_value(self._choose_valid_value(name, value, is_new))

    def build_csv_file(self) -> bytes:
        columns = ["creditor", "currency", "amount", "reference", "uetr"][: self._generator.randint(3, 5)]
        writer = csv.writer(output := io.StringIO())
        writer.writerow(map(self._vary_value, columns))
        for _ in range(self._generator.randint(1, 3)):
            writer.writerow(self.mutate_value(None, True, column) for column in columns)
        return output.getvalue().encode()

    def build_xml_file(self) -> bytes:
        text = self._generator.choice(self._samples)
        for end_tag, element in _OPTIONAL_ELEMENTS:
            if self._generator.random() < 0.15:
                text = text.replace(end_tag, end_tag + element)
        if "<PmtRtr>" in text:
            text = re.sub("B00([12])ZZT0", lambda match: f"B00{3 - int(match[1])}ZZT0", text)

        def replace_text(match: re.Match[str]) -> str:
            tag, value = match[1], re.sub(_DATE_PATTERN, str(self._today), match[3])
            if tag in ("MsgId", "BizMsgIdr", "TxId", "InstrId", "RtrId", "UETR", "OrgnlUETR"):
                value = self._choose_valid_value(
                    "uetr" if "UETR" in tag else "batch_id", "", "Orgnl" not in tag
                )
            return (
                f"<{tag}{match[2]}>{self._vary_value(value) if self._generator.random() < 0.3 else value}</"
            )

        return re.sub(r"<(\w+)([^<>]*)>([^<>\n]+)</", replace_text, text).encode()

    def sign_body(self, body: dict[str, Any]) -> None:
        """Gives a node's request valid signatures, if it has a binary form."""
        voters = self._cluster.voters
        with contextlib.suppress(meridel.InvalidDataError):
            if "batch" in body:
                batch = meridel.parse_json(formats.Batch, json.dumps({**body["batch"], "version": 1}))
                if batch.withdrawal or batch.cancellation or batch.cancelled_position is not None:
                    batch = replace(batch, transfers=())
                    batch = replace(batch, batch_id=compute_cancellation_id(batch))
                signature = self._read_key(voters[0], KeyRole.PAYMENT).sign(batch.compute_digest())
                body.update(json.loads(meridel.format_json(formats.SignedBatch(batch, signature))))
            elif "motion" in body:
                body["motion"]["version"] = 2
                motion = meridel.parse_json(formats.Motion, json.dumps(body["motion"]))
                # After an exclusion by motion, every proof would be refused.
                if getattr(motion.action, "bank", voters[-1]) != voters[-1] or isinstance(
                    motion.action, formats.Exclude
                ):
                    return
                is_own = isinstance(motion.action, formats.Freeze | formats.Unfreeze)
                keys = {
                    bank: self._read_key(bank, KeyRole.GOVERNANCE)
                    for bank in voters[-1:] * is_own or voters[:-1]
                }
                digest = motion.compute_digest()
                body["approvals"] = [
                    {"bank": bank, "signature": key.sign(digest).hex()} for bank, key in keys.items()
                ]
            elif "offender" in body:
                first, second = body["first"], body["second"]
                second["statement"] = {
                    **first["statement"],
                    "block_hash": self._generator.randbytes(32).hex(),
                }
                for signed in (first, second):
                    digest = meridel.parse_json(
                        formats.Statement, json.dumps(signed["statement"])
                    ).compute_digest()
                    signed["signature"] = {
                        "ed25519": self._read_key(voters[-1], KeyRole.VOTING).sign(digest).hex()
                    }
