"""Fills a ledger up to its stated limits, all at the same time."""

import concurrent.futures
import contextlib
import datetime
import functools
import hashlib
import itertools
import os
import struct
import threading
import time
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import meridel
from meridel import KeyRole, Priority, Transfer, formats, validation
from meridel.codec import compute_digest, encode
from meridel.primitives import BankId, add_length
from meridel.transport import Node, Session, build_pinning_context

from .cluster import HANG_TIMEOUT_S, Cluster

MAX_MEMBER_LIST_BYTES = 12 << 20
_MEMBER_RECORD_BYTES = 520
_MAX_ALIAS_COUNT = 16
_MAX_ALIAS_LENGTH = 70
_MAX_CANCELLED_BATCH_COUNT = 64
#: Of this size in JSON too, apart from the escapes of its quotes.
REFERENCE = '"' * 20 + "r" * 120
_WINDOW_SIZE = 100
_BATCH_TAG, _MOTION_TAG = 0, 2
_CERTIFICATE_TAG, _RECEIPT_TAG = 1, 2
_WAITING_AMOUNT = 10**14


@dataclass(frozen=True)
class Size:
    """The defaults are the stated limits."""

    member_count: int = 10_000
    currency_count: int = 256
    transfer_count: int = 10_000
    waiting_count: int = 16_384
    bank_waiting_count: int = 512
    cancellation_count: int = 65_536

    def list_currencies(self) -> list[str]:
        codes = ("Q" + "".join(letters) for letters in itertools.product("ABCDEFGHIJKLMNOP", repeat=2))
        return ["EUR", *itertools.islice(codes, self.currency_count - 1)]


def get_today() -> datetime.date:
    return datetime.datetime.now(datetime.UTC).date()


def _derive_key(bank: str, name: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(hashlib.sha256(f"{bank} {name}".encode()).digest())


def _prove_key(bank: str, role: KeyRole, key: Ed25519PrivateKey) -> formats.ProvenKey:
    public_key = key.public_key().public_bytes_raw()
    parts = encode(BankId, bank), encode(KeyRole, role), add_length(public_key)
    return formats.ProvenKey(public_key, key.sign(compute_digest("meridel/possession/1", *parts)))


def _build_member(bank: str, alias_length: int) -> formats.Member:
    voting, transport, payment, governance, access = (
        _prove_key(bank, role, _derive_key(bank, role)) for role in KeyRole
    )
    voting_key = formats.ProvenVotingKey(
        formats.Ed25519Key(voting.key), formats.Ed25519Signature(voting.possession_proof)
    )
    aliases = tuple(f"{bank}{index:02}".rjust(alias_length, "a") for index in range(_MAX_ALIAS_COUNT))
    return formats.Member(
        bank, voting_key, transport, payment, governance, access, formats.Addresses("", "", ""), aliases
    )


class FullLedger:
    """`stream_ports` are those of the nodes that take its items. They bypass the clients' link."""

    def __init__(self, cluster: Cluster, size: Size, stream_ports: dict[str, int], own_member: str) -> None:
        self._cluster, self.size, self._stream_ports, self._own_member = (
            cluster,
            size,
            stream_ports,
            own_member,
        )
        count = size.member_count - len(cluster.voters) - 1
        self.members = [f"M{index // 1000:03}DEFF{index % 1000:03}" for index in range(count)]
        #: Of a batch with the most transfers, and of a resolution that ends a full queue.
        self.large_positions: list[int] = []

    @functools.cache  # noqa: B019
    def _read_key(self, bank: str, role: KeyRole) -> Ed25519PrivateKey:
        path = self._cluster.get_key_path(bank, role)
        return meridel.read_secret_key(path, role) if path.exists() else _derive_key(bank, role)

    def _submit_at_node(self, bank: str, tag: int, items: Iterable[bytes]) -> list[bytes]:
        """Returns the receipt frames. It repeats each item that is refused."""
        member = self._cluster.read_member(bank)
        node = Node(bank, f"127.0.0.1:{self._stream_ports[bank]}", member.transport_key.key, force_tls=True)
        context = build_pinning_context(self._read_key(bank, KeyRole.ACCESS))
        session = Session(node, context, time.monotonic() + HANG_TIMEOUT_S, threading.Lock())
        receipts, items, request_ids, progress_time = [], iter(items), itertools.count(), time.monotonic()
        refused: list[bytes] = []
        with contextlib.ExitStack() as stack:
            connection = session.open_connection(stack)
            reader = stack.enter_context(connection.makefile("rb"))
            connection.sendall(b"MERIDEL\1")
            reader.read(8)
            while window := refused + list(itertools.islice(items, _WINDOW_SIZE - len(refused))):
                requests, refused = dict(zip(request_ids, window, strict=False)), []
                for request_id, item in requests.items():
                    connection.sendall(struct.pack("<IBQBB", 11 + len(item), 0, request_id, 0, tag) + item)
                while requests:
                    frame = reader.read(int.from_bytes(reader.read(4), "little"))
                    if frame[0] == _CERTIFICATE_TAG:
                        continue
                    item = requests.pop(int.from_bytes(frame[1:9], "little"))
                    if frame[0] == _RECEIPT_TAG:
                        receipts.append(frame)
                        progress_time = time.monotonic()
                    elif time.monotonic() > progress_time + HANG_TIMEOUT_S:
                        raise TimeoutError(f"{bank} still refuses an item: {frame[9:]!r}")
                    else:
                        refused.append(item)
                time.sleep(0.2 if refused else 0)
        return receipts

    def _submit_items(self, tag: int, items: Sequence[bytes]) -> int:
        """Returns the position of the last entry. A node limits its rate of motions, so all take some."""
        banks = list(self._stream_ports)[: len(items)]
        with concurrent.futures.ThreadPoolExecutor(len(banks)) as executor:
            parts = [items[index :: len(banks)] for index in range(len(banks))]
            results = executor.map(self._submit_at_node, banks, itertools.repeat(tag), parts)
            return max(int.from_bytes(frame[9:17], "little") for frames in results for frame in frames)

    def pass_motions(self, actions: Iterable[formats.MotionAction]) -> int:
        voters, expires_at_ms = self._cluster.voters, int(time.time() + 86_400) * 1000
        signers = voters[: len(voters) - max(1, (len(voters) - 1) // 4)]

        def sign_motion(action: formats.MotionAction) -> bytes:
            motion = formats.Motion(2, self._cluster.chain_id, os.urandom(16), expires_at_ms, "", action)
            digest = motion.compute_digest()
            approvals = (
                formats.Approval(bank, self._read_key(bank, KeyRole.GOVERNANCE).sign(digest))
                for bank in signers
            )
            return encode(formats.SignedMotion, formats.SignedMotion(motion, tuple(approvals)))

        return self._submit_items(_MOTION_TAG, list(map(sign_motion, actions)))

    def _build_batch(self, debtor: str, transfers: Iterable[Transfer]) -> formats.Batch:
        fields = self._cluster.chain_id, debtor, uuid.uuid4().hex, get_today(), False, tuple(transfers)
        return formats.Batch(1, *fields, int(time.time() + 86_400) * 1000)

    def _submit_batches(self, batches: Iterable[formats.Batch]) -> int:
        signed = (
            validation.sign_batch(batch, self._read_key(batch.debtor, KeyRole.PAYMENT)) for batch in batches
        )
        return self._submit_items(_BATCH_TAG, [encode(formats.SignedBatch, batch) for batch in signed])

    def queue_transfers(self, counts: dict[str, int], creditor: str) -> None:
        def build_batch(debtor: str) -> formats.Batch:
            transfers = (
                Transfer(creditor, "EUR", _WAITING_AMOUNT, REFERENCE, uuid.uuid4())
                for _ in range(counts[debtor])
            )
            return replace(self._build_batch(debtor, transfers), queue=Priority.NORMAL)

        self._submit_batches(map(build_batch, counts))

    def _fill_queue(self, creditor: str, free_count: int) -> None:
        """Each member has a reserve, so the queue is full only if each uses its own."""
        reserve, debtors = min(max(8192 // self.size.member_count, 1), 16), self.members[2:]
        counts = dict.fromkeys(debtors, min(reserve, self.size.waiting_count // self.size.member_count))
        missing_count = max(self.size.waiting_count - free_count - reserve * self.size.member_count, 0)
        for debtor in counts:
            counts[debtor] += (count := min(missing_count, self.size.bank_waiting_count - reserve))
            missing_count -= count
        self.queue_transfers(counts, creditor)

    def _cancel_batches(self) -> None:
        def build_batch(debtor: str) -> formats.Batch:
            keys = sorted(os.urandom(16) for _ in range(min(share, _MAX_CANCELLED_BATCH_COUNT)))
            cancellation = formats.Cancellation(
                tuple(formats.CancelledBatch(key, get_today(), get_today()) for key in keys)
            )
            batch = replace(self._build_batch(debtor, ()), cancellation=cancellation)
            return replace(batch, batch_id=validation.compute_cancellation_id(batch))

        share = -(-self.size.cancellation_count // len(self.members))
        self._submit_batches(map(build_batch, self.members))

    def change_epoch(self) -> None:
        bank, role = self.members[-1], KeyRole.ACCESS
        self.pass_motions(
            [formats.ReplaceKey(bank, role, _prove_key(bank, role, Ed25519PrivateKey.generate()))]
        )

    def fill_ledger(self) -> None:
        """Leaves room for the waiting transfers of one more bank."""
        record_bytes = MAX_MEMBER_LIST_BYTES // self.size.member_count - _MEMBER_RECORD_BYTES
        alias_length = min(record_bytes // _MAX_ALIAS_COUNT - 4, _MAX_ALIAS_LENGTH)
        own_member = self._cluster.read_member(self._own_member)
        members = [own_member, *(_build_member(bank, alias_length) for bank in self.members)]
        self.pass_motions(map(formats.Register, members))
        accounts = [(bank, "EUR") for bank in self.members] + [
            (self._own_member, code) for code in self.size.list_currencies()
        ]
        self.pass_motions(formats.Fund(bank, currency, 10**9) for bank, currency in accounts)
        self._cancel_batches()
        transfers = (
            Transfer(self._own_member, "EUR", 1, REFERENCE, uuid.uuid4())
            for _ in range(self.size.transfer_count)
        )
        self.large_positions.append(self._submit_batches([self._build_batch(self.members[0], transfers)]))
        self._fill_queue(self.members[1], 0)
        self.large_positions.append(self.pass_motions([formats.Suspend(self.members[1])]) + 1)
        self._fill_queue(self.members[0], self.size.bank_waiting_count)
