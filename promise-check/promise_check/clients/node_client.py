"""Builds requests for nodes, sends them, and records the answers."""

import collections
import contextlib
import itertools
import os
import random
import selectors
import socket
import struct
import threading
import time
import types
import urllib.parse
import uuid
from collections.abc import Iterable
from typing import Any

from promise_check.formats.batches import (
    compute_cancellation_id,
    compute_cancellation_key,
    compute_content_hash,
    compute_sha256,
    format_day,
    sign_batch,
)
from promise_check.formats.frames import parse_certificate, parse_receipt
from promise_check.formats.merkle import compute_leaf_hash, compute_path_root
from promise_check.hosts.cluster import Cluster
from promise_check.hosts.processes import Node
from promise_check.http_client import send_request
from promise_check.json_types import JsonObject
from promise_check.limits import CLOCK_STEP_DELAY_S, PROGRESS_TIMEOUT_S
from promise_check.runtime import wait_until
from promise_check.specification import (
    CONDITION_CODES,
    CURRENCIES,
    DAY_MS,
    ERROR_CODES,
    MAX_TIME_LEAD_MS,
    STREAM_PREAMBLE,
)


class NodeClient:
    def __init__(self, cluster: Cluster, seed: int, has_chains: bool = True) -> None:
        self.cluster, self.seed, self.is_stopped, self.has_chains = cluster, seed, False, has_chains
        self.threads: list[threading.Thread] = []
        self.batch_counter, self.latest_size = itertools.count(), 0
        # A gateway signs without a fresh read only if no other client has paid for its bank for 30 s.
        self.reserved_bank = cluster.gateways[1].bank if len(cluster.gateways) > 1 and seed % 4 < 2 else None
        self.weights = list(itertools.accumulate(1 / (rank + 1) ** 1.5 for rank in range(len(cluster.banks))))
        self.error_counts: collections.Counter[str] = collections.Counter()
        self.operation_counts: collections.Counter[str] = collections.Counter()
        self.recent_batches: collections.deque[JsonObject] = collections.deque(maxlen=20000)
        self.waiting_batches: collections.deque[tuple[str, int]] = collections.deque(maxlen=50)
        self.used_uetrs: list[str] = []
        # The positions whose waiting transfers this client has tried to cancel.
        self.cancelled_positions: set[int] = set()

        # Unless a comment says otherwise, `bytes` is a content hash.
        self.first_send_times: dict[bytes, float] = {}
        # Maps the hash of each signed batch to the public key that signed it.
        self.signer_keys: dict[bytes, str] = {}
        # The batches that are repeated until they have a receipt, and those whose date window does not
        # contain closed_day.
        self.pending_batches: dict[bytes, JsonObject] = {}
        self.closed_batches: dict[bytes, JsonObject] = {}
        self.closed_day: int | None = None
        self.overloaded_hashes: set[bytes] = set()
        self.saved_hashes: set[bytes] = set()

        # Each answer with a certificate. samples keeps the body of sample_probability of them, for a full
        # verification.
        self.answers: list[JsonObject] = []
        self.samples: list[tuple[JsonObject, JsonObject]] = []
        self.sample_probability = 0.02
        # (node's bank, old size, new size, proof)
        self.consistency_proofs: list[tuple[str, int, int, list[str]]] = []
        self.status_samples: set[tuple[Any, ...]] = set()
        # (expected code, code)
        self.invalid_answers: list[tuple[str, str]] = []
        # Counts each (code, debtor, whether the batch has a condition for that code).
        self.refusals: collections.Counter[tuple[str, str, bool]] = collections.Counter()
        # The error code, or None, of each batch that is submitted exactly once.
        self.single_refusals: dict[bytes, str | None] = {}
        # Maps (content hash, cancellation keys, public key) to the nodes that have answered `cancelled`.
        self.cancelled_refusals: dict[tuple[bytes, tuple[str, ...], str], set[str]] = collections.defaultdict(
            set
        )
        # (node's bank, debtor, the epoch of that process's latest earlier read or -1, seconds since its start
        # or the registration)
        self.unknown_debtor_refusals: list[tuple[str, str, int, float]] = []

    def get_time(self) -> float:
        return time.time() + self.cluster.clock_offset_s

    def get_day(self) -> int:
        return int(self.get_time() // 86400)

    def get_true_time(self) -> float:
        return time.time() + self.cluster.true_offset_s

    def get_true_day(self) -> int:
        return int(self.get_true_time() // 86400)

    def get_earliest_result_day(self) -> int:
        """Returns the first day of ledger time on which a message that is built now can get its result."""
        is_stepping = time.monotonic() < self.cluster.true_step_time + CLOCK_STEP_DELAY_S
        offset_s = self.cluster.previous_true_offset_s if is_stepping else self.cluster.true_offset_s
        return int((time.time() + offset_s) // 86400)

    def choose_bank(self, generator: random.Random) -> str:
        if self.cluster.nodeless_banks and generator.random() < 0.06:
            return generator.choice(self.cluster.nodeless_banks)
        return generator.choices(self.cluster.banks, cum_weights=self.weights)[0]

    def choose_debtor(self, generator: random.Random, bank: str | None = None) -> str:
        """Returns `bank` or a random one, but never the bank that pays only through its gateway."""
        bank = bank or self.choose_bank(generator)
        return self.cluster.banks[0] if bank == self.reserved_bank else bank

    def list_debtors(self) -> list[str]:
        return [
            bank for bank in self.cluster.banks + self.cluster.nodeless_banks if bank != self.reserved_bank
        ]

    def choose_uetr(self, generator: random.Random, repeat_probability: float) -> str:
        """Returns a new UETR, or one of any age and debtor with `repeat_probability`."""
        if self.used_uetrs and generator.random() < repeat_probability:
            return self.used_uetrs[-int(len(self.used_uetrs) ** generator.random())]
        uetr = str(uuid.UUID(int=generator.getrandbits(128), version=4))
        if generator.random() < repeat_probability * 4:
            self.used_uetrs.append(uetr)
        return uetr

    def build_batch(self, generator: random.Random, transfer_count: int | None = None) -> JsonObject:
        transfer_count = transfer_count or generator.choices([1, 3, 10, 300], [50, 35, 14.8, 0.2])[0]
        is_large = transfer_count > 300
        transfers: list[JsonObject] = []
        for _ in range(transfer_count):
            transfers.append(
                {
                    "creditor": self.choose_bank(generator) if generator.random() < 0.99 else "NONEZZT0",
                    "currency": generator.choice(CURRENCIES),
                    "amount": int(10 ** generator.uniform(0, 2 if is_large else 5.3)),
                }
            )
            if generator.random() < 0.6:
                transfers[-1]["uetr"] = self.choose_uetr(generator, 0.01 if is_large else 0.2)
            if is_large or generator.random() < 0.1:
                transfers[-1]["reference"] = "r" * generator.randint(30, 140 if transfer_count < 2000 else 40)
        batch = {
            "version": 1,
            "chain_id": self.cluster.chain_id,
            "debtor": self.choose_debtor(generator),
            "batch_id": f"b{next(self.batch_counter)}",
            "date": format_day(self.get_day() - generator.choice([-1, 0, 0, 0, 1, 4, 5])),
            "atomic": generator.random() < 0.3,
            "transfers": transfers,
            "expires_at_ms": int(self.get_time() * 1000) + generator.choices([3_600_000, 500], [97, 3])[0],
        }
        if not batch["atomic"] and generator.random() < 0.15:
            batch.update(self.build_queue_conditions(generator))
        return batch

    def build_queue_conditions(self, generator: random.Random) -> JsonObject:
        """Returns a priority and an expiry that is short enough for the queues to turn over."""
        return {
            "queue": generator.choice(["normal", "normal", "urgent"]),
            "expires_at_ms": int(self.get_time() * 1000) + generator.choice([300, 1500, 1500, 4000, 12_000]),
        }

    def build_conditions(self, generator: random.Random, batch: JsonObject) -> JsonObject:
        """Returns random conditions, of which some never hold."""
        conditions: JsonObject = {}
        now_ms = int(self.get_time() * 1000)
        if generator.random() < 0.08:
            conditions["not_before_ms"] = now_ms + generator.choice(
                [-1000, 0, 5, 30, 200, 1000, 20_000, DAY_MS]
            )
        if generator.random() < 0.15:
            conditions["history_check"] = {
                "ledger_size": generator.choices([self.latest_size, 0], [9, 1])[0],
                "date": format_day(self.get_day() + generator.choices([0, -1, 1], [18, 1, 1])[0]),
            }
        if generator.random() < 0.08 and self.recent_batches and self.has_chains:
            # The batch can be of another debtor, unsent or forgotten, and then does not satisfy the
            # condition.
            conditions["predecessor"] = self.recent_batches[
                -int(len(self.recent_batches) ** generator.random())
            ]["batch_id"]
        if generator.random() < 0.03:
            conditions["uetr_check"] = {"journal_id": generator.randrange(3), "ledger_size": 0}
        if generator.random() < 0.08:
            conditions["not_after_ms"] = now_ms + generator.choice([-1000, 0, 5, 30, 200, MAX_TIME_LEAD_MS])
        if generator.random() < 0.15:
            conditions["signer"] = {
                "id": generator.randrange(2),
                "requires_streak": "history_check" in conditions and generator.random() < 0.5,
            }
        if generator.random() < 0.1:
            conditions["utc_offset_minutes"] = generator.choice([-720, -300, 0, 60, 840])
        if generator.random() < 0.05:
            conditions["message"] = generator.randbytes(generator.choice([1, 60, 3000])).hex()
        if not batch["atomic"] and generator.random() < 0.05:
            conditions.update(self.build_queue_conditions(generator))
        return conditions

    def register_batch(self, batch: JsonObject) -> tuple[bytes, bytes]:
        """Signs `batch` and records that it is sent. Returns the content hash and the binary form."""
        key = self.cluster.payment_keys[batch["debtor"]]
        content_hash, signed = sign_batch(batch, key)
        self.signer_keys[compute_sha256(signed)] = key.public_key().public_bytes_raw().hex()
        self.first_send_times.setdefault(content_hash, time.monotonic())
        return content_hash, signed

    def append_answer(self, answer: JsonObject, path: list[bytes] | None = None) -> JsonObject:
        if path is not None:
            answer["path_root"] = compute_path_root(answer["leaf"], answer["position"], answer["size"], path)
            self.saved_hashes.add(answer["content_hash"])
            self.pending_batches.pop(answer["content_hash"], None)
        self.latest_size = max(self.latest_size, answer["size"])
        answer["max_clock_ms"] = max(self.cluster.max_clock_ms, self.get_time() * 1000)
        answer["true_clock_ms"] = self.get_true_time() * 1000
        self.answers.append(answer)
        return answer

    def record_answer(
        self,
        kind: str,
        start_time: float,
        node: Node,
        body: JsonObject,
        generator: random.Random,
        **fields: Any,
    ) -> JsonObject:
        header = body["certificate"]["header"]
        answer = {
            "kind": kind,
            "start": start_time,
            "end": time.monotonic(),
            "node": node.bank,
            "epoch": header["epoch"],
            "size": header["ledger"]["size"],
            "root": header["ledger"]["history_root"],
            "time_ms": header["ledger"]["time_ms"],
            "is_closing": header["ledger"].get("next_membership") is not None,
            "signer_count": len(set(body["certificate"]["votes"]["signers"])),
            **fields,
        }
        if kind == "receipt":
            answer.update(position=body["position"], leaf=compute_leaf_hash(body["entry"]))
        if generator.random() < self.sample_probability and kind != "page":
            self.samples.append((answer, body))
        return self.append_answer(
            answer, list(map(bytes.fromhex, body["path"])) if kind == "receipt" else None
        )

    def record_refusal(
        self, batch: JsonObject, content_hash: bytes, code: str, node: Node, start_time: float
    ) -> None:
        self.error_counts[code] += 1
        if code == "cancelled":
            public_key = self.cluster.payment_keys[batch["debtor"]].public_key().public_bytes_raw().hex()
            keys = tuple(compute_cancellation_key(batch, is_atomic) for is_atomic in (False, True))
            self.cancelled_refusals[content_hash, keys, public_key].add(node.bank)
            self.pending_batches.pop(content_hash, None)
        elif code == "unknown_debtor":
            read_epoch = max(
                (epoch for epoch, end_time in node.read_times.copy().items() if end_time < start_time),
                default=-1,
            )
            age_s = start_time - max(node.start_time, self.cluster.registration_times.get(batch["debtor"], 0))
            self.unknown_debtor_refusals.append((node.bank, batch["debtor"], read_epoch, age_s))
        elif code in ERROR_CODES:
            self.refusals[
                code,
                batch["debtor"],
                any(batch.get(name) is not None for name in CONDITION_CODES.get(code, [])),
            ] += 1
        if content_hash in self.single_refusals:
            self.single_refusals[content_hash] = code
        elif code == "overloaded" and content_hash not in self.saved_hashes:
            self.overloaded_hashes.add(content_hash)
            # Only a batch of a chain has a predecessor that is certain to be ordered.
            self.pending_batches.setdefault(content_hash, {**batch, "predecessor": None})

    def submit_batch(
        self, batch: JsonObject, generator: random.Random, timeout_s: float = 2, node: Node | None = None
    ) -> JsonObject | None:
        node = node or generator.choice(self.cluster.nodes + self.cluster.clones)
        (content_hash, signed), start_time = self.register_batch(batch), time.monotonic()
        status, body = send_request(
            node.port + 2, "/v1/batches", {"batch": batch, "signature": signed[-64:].hex()}, timeout_s
        )
        if status == 200:
            return self.record_answer("receipt", start_time, node, body, generator, content_hash=content_hash)
        self.record_refusal(batch, content_hash, body["code"], node, start_time)
        return None

    def stream_batches(
        self, submissions: Iterable[tuple[Node, JsonObject]], timeout_s: float, is_required: bool = False
    ) -> None:
        """Pipelines each (node, batch) of `submissions` over the binary stream, and records the answers of
        `timeout_s`.
        """
        streams: dict[Node, types.SimpleNamespace] = {}
        requests: list[tuple[JsonObject, bytes]] = []
        registered: dict[int, tuple[bytes, bytes]] = {}
        for node, batch in submissions:
            if id(batch) not in registered:
                registered[id(batch)] = self.register_batch(batch)
            content_hash, signed = registered[id(batch)]
            if is_required and content_hash not in self.saved_hashes:
                self.pending_batches.setdefault(content_hash, batch)
            if node.behavior:
                continue
            stream = streams.setdefault(
                node,
                types.SimpleNamespace(
                    node=node,
                    output=bytearray(STREAM_PREAMBLE),
                    input=bytearray(),
                    offset=len(STREAM_PREAMBLE),
                    open_count=0,
                    certificate=None,
                ),
            )
            stream.output += (
                struct.pack("<IBQBBI", len(signed) + 15, 0, len(requests), 0, 0, len(signed)) + signed
            )
            stream.open_count += 1
            requests.append((batch, content_hash))
        start_time = time.monotonic()
        with selectors.DefaultSelector() as selector, contextlib.ExitStack() as stack:
            for node, stream in streams.items():
                connection = stream.connection = stack.enter_context(socket.socket())
                connection.setblocking(False)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.connect_ex(("127.0.0.1", node.port + 1))
                selector.register(connection, selectors.EVENT_READ | selectors.EVENT_WRITE, stream)
            while selector.get_map() and (remaining_s := start_time + timeout_s - time.monotonic()) > 0:
                for key, events in selector.select(remaining_s):
                    stream = key.data
                    try:
                        if events & selectors.EVENT_WRITE:
                            del stream.output[: stream.connection.send(stream.output)]
                            if not stream.output:
                                selector.modify(key.fileobj, selectors.EVENT_READ, stream)
                        if events & selectors.EVENT_READ:
                            stream.input += (data := stream.connection.recv(1 << 20))
                            self.process_frames(stream, requests, start_time)
                            stream.open_count *= bool(data)
                    except BlockingIOError:
                        pass
                    except OSError:
                        stream.open_count = 0
                    if not stream.open_count:
                        selector.unregister(key.fileobj)

    def process_frames(
        self, stream: types.SimpleNamespace, requests: list[tuple[JsonObject, bytes]], start_time: float
    ) -> None:
        while len(stream.input) >= stream.offset + 4 and not stream.node.behavior:
            end = stream.offset + 4 + struct.unpack_from("<I", stream.input, stream.offset)[0]
            if len(stream.input) < end:
                return
            frame = bytes(stream.input[stream.offset + 4 : end])
            del stream.input[:end]
            stream.offset = 0
            if frame[0] == 1:
                stream.certificate = parse_certificate(frame, 1)
                continue
            if frame[0] == 3:
                self.error_counts[f"close:{ERROR_CODES[frame[1]]}"] += 1
                continue
            batch, content_hash = requests[struct.unpack_from("<Q", frame, 1)[0]]
            stream.open_count -= 1
            if frame[0] == 0 and frame[9] == 0:
                self.record_refusal(batch, content_hash, ERROR_CODES[frame[10]], stream.node, start_time)
                continue
            position, leaf_hash, path, offset = parse_receipt(frame, 9 if frame[0] == 2 else 10)
            self.append_answer(
                {
                    "kind": "receipt",
                    "start": start_time,
                    "end": time.monotonic(),
                    "node": stream.node.bank,
                    "position": position,
                    "leaf": leaf_hash,
                    "content_hash": content_hash,
                    **(stream.certificate if frame[0] == 2 else parse_certificate(frame, offset)),
                },
                path,
            )

    def read_state(
        self,
        generator: random.Random,
        timeout_s: float = 2,
        include_members: bool = False,
        bank: str | None = None,
        node: Node | None = None,
    ) -> JsonObject | None:
        node, start_time = (
            node or generator.choice(self.cluster.nodes + self.cluster.clones),
            time.monotonic(),
        )
        query: JsonObject = {
            "nonce": os.urandom(16).hex(),
            "bank": bank or generator.choice(self.cluster.banks),
            "include_members": include_members,
            "include_queue": generator.random() < 0.15,
        }
        path = "/v1/read?" + "&".join(
            f"{name}={str(value).lower() if isinstance(value, bool) else value}"
            for name, value in query.items()
        )
        # A restart during the request replaces node.read_times, so the answer never counts for a later
        # process.
        read_times = node.read_times
        status, body = send_request(node.port + 2, path, timeout_s=timeout_s)
        if status == 200:
            read_times.setdefault(body["certificate"]["header"]["epoch"], time.monotonic())
            accounts, queue = (
                {account["currency"]: account["balance"] for account in body["accounts"][0]["accounts"]},
                body.get("queue"),
            )
            if queue:
                self.waiting_batches.append((query["bank"], generator.choice(queue)["batch_position"]))
            controls = body["accounts"][0].get("controls") or {}
            return self.record_answer(
                "read",
                start_time,
                node,
                body,
                generator,
                query=query,
                accounts=accounts,
                halt=body["state"]["halt"],
                members=body["members"],
                controls=(controls.get("freeze_position"), controls.get("is_suspended", False)),
                queue=queue
                and [(item["batch_position"], item["transfer_index"], item["outcome"]) for item in queue],
            )
        self.error_counts[body["code"]] += 1
        return None

    def read_old_receipt(
        self, generator: random.Random, node: Node | None = None, position: int | None = None
    ) -> JsonObject | None:
        node, start_time = node or generator.choice(self.cluster.nodes), time.monotonic()
        position = generator.randrange(max(1, self.latest_size)) if position is None else position
        status, body = send_request(node.port + 2, f"/v1/receipts/{position}", timeout_s=1)
        if status == 200:
            body["position"] = position
            return self.record_answer("receipt", start_time, node, body, generator, content_hash=None)
        self.error_counts[body["code"]] += 1
        return None

    def find_receipt(
        self, generator: random.Random, debtor: str, batch_id: str, node: Node
    ) -> JsonObject | None:
        start_time = time.monotonic()
        status, body = send_request(
            node.port + 2, "/v1/receipts?" + urllib.parse.urlencode({"debtor": debtor, "batch_id": batch_id})
        )
        if status == 200:
            return self.record_answer(
                "receipt", start_time, node, body, generator, content_hash=None, batch_key=(debtor, batch_id)
            )
        self.error_counts[body["code"]] += 1
        return None

    def query_node(self, generator: random.Random) -> None:
        """Asks a random node for a receipt by id, a history page, a consistency proof or its status."""
        node, size, start_time = generator.choice(self.cluster.nodes), self.latest_size, time.monotonic()
        kind = generator.choice(
            ["id_lookup", "id_lookup", "history_page", "consistency_proof", "node_status"]
        )
        position = size - int((size + 1) ** generator.random()) + 1
        self.operation_counts[kind] += 1
        if kind == "id_lookup" and self.recent_batches:
            batch = self.recent_batches[-int(len(self.recent_batches) ** generator.random())]
            self.find_receipt(generator, batch["debtor"], batch["batch_id"], node)
        elif kind == "history_page":
            status, body = send_request(
                node.port + 2,
                f"/v1/history?position={position}&limit={generator.choice([1, 5, 30])}",
                timeout_s=1,
            )
            if status == 200:
                self.record_answer(
                    "page",
                    start_time,
                    node,
                    body,
                    generator,
                    position=position,
                    frontier_size=body["frontier"]["size"],
                    leaves=list(map(compute_leaf_hash, body["entries"])),
                )
        elif kind == "consistency_proof":
            old_size = generator.randint(0, position)
            status, body = send_request(
                node.port + 2, f"/v1/consistency-proof?old_size={old_size}&new_size={position}", timeout_s=1
            )
            if status == 200:
                self.consistency_proofs.append((node.bank, old_size, position, body))
        elif kind == "node_status" and (report := node.get_status()):
            self.status_samples.add(
                tuple(report[name] for name in ("bank", "epoch", "leader", "quorum", "fault_bound", "phase"))
            )

    def build_single_batch(
        self, generator: random.Random, debtor: str, creditor: str, currency: str, amount: int, **fields: Any
    ) -> JsonObject:
        transfer = {"creditor": creditor, "currency": currency, "amount": amount}
        if generator.random() < 0.5:
            transfer["uetr"] = self.choose_uetr(generator, 0.1)
        return {
            **self.build_batch(generator, 1),
            "debtor": self.choose_debtor(generator, debtor),
            "date": format_day(self.get_day()),
            "atomic": False,
            "transfers": [transfer],
            **self.build_queue_conditions(generator),
            **fields,
        }

    def build_cancellation(self, debtor: str, **fields: Any) -> JsonObject:
        batch = {
            "version": 1,
            "chain_id": self.cluster.chain_id,
            "debtor": debtor,
            "date": format_day(self.get_day()),
            "atomic": False,
            "transfers": [],
            "expires_at_ms": int(self.get_time() * 1000) + 300_000,
            **fields,
        }
        return {**batch, "batch_id": compute_cancellation_id(batch)}

    def submit_routes(self, routes: list[tuple[Node, JsonObject]]) -> list[tuple[str, str, int]]:
        """Repeats each (node, batch) for PROGRESS_TIMEOUT_S.

        Returns (node's bank, debtor, transfer count) for those without that node's receipt.
        """
        open_routes: dict[tuple[str, Any], tuple[Node, JsonObject]] = {
            (node.bank, compute_content_hash(batch)): (node, batch) for node, batch in routes
        }

        def submit_once() -> Any:
            first_index = len(self.answers)
            self.stream_batches(open_routes.values(), 5)
            for answer in self.answers[first_index:]:
                open_routes.pop((answer["node"], answer.get("content_hash")), None)
            return not open_routes

        wait_until(submit_once, PROGRESS_TIMEOUT_S)
        return [(node.bank, batch["debtor"], len(batch["transfers"])) for node, batch in open_routes.values()]

    def find_stalled_routes(self, generator: random.Random) -> list[tuple[str, str, int]]:
        """Submits a batch of every debtor, and a large one, through every node."""
        return self.submit_routes(
            [
                (
                    node,
                    {
                        **self.build_batch(generator, transfer_count),
                        "debtor": debtor,
                        "date": format_day(self.get_day()),
                    },
                )
                for node in self.cluster.nodes
                for debtor, transfer_count in [(bank, 1) for bank in self.cluster.banks]
                + [(self.choose_bank(generator), 1000)]
            ]
        )

    def measure_progress(
        self, generator: random.Random, timeout_s: float = PROGRESS_TIMEOUT_S
    ) -> float | None:
        """Returns the seconds until a new batch has a receipt or a read shows a halt, or None after
        `timeout_s`.
        """
        start_time = time.monotonic()

        def has_progress() -> Any:
            if self.submit_batch(self.build_batch(generator), generator, 0.4):
                return True
            answer = self.read_state(generator, 0.2)
            return answer and answer["halt"]

        return wait_until(has_progress, timeout_s, 0.01) and time.monotonic() - start_time
