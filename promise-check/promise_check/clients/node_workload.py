"""The load on the nodes."""

import random
import threading
import time
from collections.abc import Callable
from typing import Any

from promise_check.clients.node_client import NodeClient
from promise_check.formats.batches import (
    compute_cancellation_key,
    compute_content_hash,
    format_day,
    list_spellings,
    parse_day,
    sign_batch,
)
from promise_check.http_client import send_request
from promise_check.json_types import JsonObject
from promise_check.limits import DRAIN_TIMEOUT_S
from promise_check.runtime import join_threads, scale_timeout, wait_until
from promise_check.specification import CURRENCIES, MAX_WAITING_AMOUNT


class Workload(NodeClient):
    """Sends skewed batches, retries, conflicts, races and reads through random nodes."""

    def send_invalid_batch(self, generator: random.Random) -> None:
        """Sends a correctly signed batch that breaks one rule of docs/formats.md#batches.

        It is not registered, so it may get no entry.
        """
        batch = {
            **self.build_batch(generator, 1),
            "debtor": generator.choice(self.cluster.banks),
            "date": format_day(self.get_day()),
        }
        transfer = batch["transfers"][0]
        code, fields = generator.choice(
            [
                ("invalid_batch_id", {"batch_id": ""}),
                ("invalid_batch_id", {"batch_id": "\u00e9" * 36}),
                ("invalid_batch_id", {"batch_id": "a\x85"}),
                ("invalid_batch_id", {"predecessor": batch["batch_id"]}),
                ("empty_batch", {"transfers": []}),
                ("invalid_amount", {"transfers": [{**transfer, "amount": 0}]}),
                ("invalid_amount", {"transfers": [{**transfer, "amount": 10**18}]}),
                ("invalid_reference", {"transfers": [{**transfer, "reference": "\u00e9" * 70 + "a"}]}),
                ("wrong_chain", {"chain_id": "00" * 32}),
                ("outside_date_window", {"date": "2001-01-01"}),
                ("invalid_signature", {}),
                ("malformed", {"atomic": True, "queue": "normal"}),
                ("malformed", {"utc_offset_minutes": 841}),
                ("malformed", {"message": "00" * 66_001}),
                ("malformed", {"cancelled_position": 0}),
                (
                    "malformed",
                    {
                        "atomic": False,
                        "trade": {
                            "trade_id": "t",
                            "receive_currency": transfer["currency"],
                            "receive_amount": 1,
                        },
                    },
                ),
            ]
        )
        batch.update(fields)
        signer = generator.choice(
            [
                bank
                for bank in self.cluster.banks
                if (bank != batch["debtor"]) == (code == "invalid_signature")
            ]
        )
        signature = sign_batch(batch, self.cluster.payment_keys[signer])[1][-64:].hex()
        status, body = send_request(
            generator.choice(self.cluster.nodes).port + 2,
            "/v1/batches",
            {"batch": batch, "signature": signature},
            1,
        )
        self.operation_counts["invalid"] += 1
        if status:
            self.invalid_answers.append((code, body.get("code", "receipt")))

    def send_single_burst(self, generator: random.Random) -> None:
        """Submits batches of one debtor exactly once, to one node.

        Those that are refused as `overloaded` may get no entry.
        """
        transfer_count, batch_count = generator.choice([(10, 100), (40, 400), (700, 25)])
        template = {**self.build_batch(generator, transfer_count), "date": format_day(self.get_day())}
        template["transfers"] = [
            {**transfer, "uetr": None, "amount": 1, "reference": "r" * 100}
            for transfer in template["transfers"]
        ]
        batches, node = (
            [{**template, "batch_id": f"b{next(self.batch_counter)}"} for _ in range(batch_count)],
            generator.choice(self.cluster.nodes),
        )
        self.single_refusals.update({compute_content_hash(batch): None for batch in batches})
        self.operation_counts["single"] += batch_count
        self.stream_batches([(node, batch) for batch in batches], 4)

    def run_client(self, index: int) -> None:
        generator = random.Random(f"{self.seed}-client-{index}")
        while not self.is_stopped:
            kind = generator.choices(["new", "retry", "conflict", "read", "old_receipt"], [60, 10, 4, 20, 6])[
                0
            ]
            kind = kind if self.recent_batches and self.answers else "new"
            self.operation_counts[kind] += 1
            if kind in ("read", "old_receipt"):
                if not (
                    self.read_state(generator, 1) if kind == "read" else self.read_old_receipt(generator)
                ):
                    time.sleep(0.02)
                continue
            batch = self.build_batch(generator)
            if kind == "new":
                self.recent_batches.append(batch)
            else:
                age = int(len(self.recent_batches) ** generator.random())
                earlier = self.recent_batches[-max(1, age)]
                names = ["expires_at_ms"] + (
                    []
                    if kind == "retry"
                    else generator.choice([["transfers"], ["date"], ["date", "transfers"]])
                )
                batch = {**earlier, **{name: batch[name] for name in names}}
                if kind == "conflict":
                    self.recent_batches.append(batch)
            conditions = self.build_conditions(generator, batch)
            if conditions.get("predecessor") == batch["batch_id"]:
                del conditions["predecessor"]
            # In the last attempts, the sender ends its wait by signing the same content without the
            # conditions.
            for attempt_conditions in [conditions] * 4 + [generator.choice([conditions, {}])] * 2:
                if self.is_stopped or self.submit_batch(
                    {**batch, **attempt_conditions}, generator, generator.choices([1, 0.004], [9, 1])[0]
                ):
                    break
                time.sleep(0.01)
            time.sleep(0.01)

    def send_uetr_race(self, generator: random.Random) -> None:
        """Sends batches with distinct ids and the same UETRs through different nodes at once."""
        nodes, first = self.cluster.nodes, self.build_batch(generator, generator.choice([1, 1, 3]))
        for transfer in first["transfers"]:
            transfer["uetr"] = self.choose_uetr(generator, 0.1)
        submissions = []
        for node in generator.sample(nodes, generator.randint(2, min(6, len(nodes)))):
            batch = self.build_batch(generator, generator.choice([1, 3]))
            transfers = [
                {**transfer, "amount": generator.choice([1, 1, 1, 10**9])} for transfer in first["transfers"]
            ]
            transfers += batch["transfers"] * generator.randrange(2) + transfers[: generator.random() < 0.1]
            generator.shuffle(transfers)
            submissions.append((node, {**batch, "debtor": first["debtor"], "transfers": transfers}))
        self.operation_counts["uetr_race"] += len(submissions)
        self.stream_batches(submissions, 1, is_required=True)

    def send_chain(self, generator: random.Random) -> None:
        """Sends a chain of predecessors at once, in order to one node or shuffled over the nodes."""
        batches, now_ms = (
            [self.build_batch(generator, generator.choices([1, 1000], [19, 1])[0])],
            int(self.get_time() * 1000),
        )
        for _ in range(generator.randint(2, 8)):
            batches.append(
                {
                    **self.build_batch(generator),
                    "debtor": batches[0]["debtor"],
                    "date": batches[0]["date"],
                    "predecessor": batches[-1]["batch_id"] if self.has_chains else None,
                }
            )
        if generator.random() < 0.3:
            generator.choice(batches)["not_before_ms"] = now_ms + generator.choice([20, 300, 1500])
        self.operation_counts["chain"] += len(batches)
        nodes = generator.choice([self.cluster.nodes, [generator.choice(self.cluster.nodes)]])
        if len(nodes) > 1:
            generator.shuffle(batches)
        self.stream_batches([(generator.choice(nodes), batch) for batch in batches], 1, is_required=True)

    def send_trade(self, generator: random.Random) -> None:
        """Sends the legs of a trade through random nodes.

        A leg can be missing, doubled, at odds, or repeated with other terms.
        """
        banks, currencies = generator.sample(self.list_debtors(), 2), generator.sample(CURRENCIES, 2)
        amounts = [generator.choice([1, 1, 500, 50_000, 300_000]) for _ in banks]
        trade_id, legs = f"t{generator.randrange(5)}", []
        for side in generator.choice([[0, 1]] * 4 + [[0], [0, 0, 1], [0, 1, 1, 0]]):
            terms = {
                "trade_id": trade_id,
                "receive_currency": currencies[1 - side],
                "receive_amount": amounts[1 - side] + (generator.random() < 0.05),
            }
            legs.append(
                self.build_single_batch(
                    generator, banks[side], banks[1 - side], currencies[side], amounts[side], trade=terms
                )
            )
            legs[-1]["queue"] = generator.choice([None, legs[-1]["queue"]])
        if generator.random() < 0.1:
            legs.append(
                {**legs[0], "trade": generator.choice([None, {**legs[0]["trade"], "trade_id": "other"}])}
            )
        self.operation_counts["trade_leg"] += len(legs)
        self.stream_batches(
            [(generator.choice(self.cluster.nodes), leg) for leg in legs], 1, is_required=True
        )

    def send_gridlock(self, generator: random.Random) -> None:
        """Queues transfers in a circle that no bank can pay alone."""
        banks, currency = (
            generator.sample(self.list_debtors(), generator.randint(2, 3)),
            generator.choice(CURRENCIES),
        )
        amount = generator.choice([5_000_000, 5_000_000, MAX_WAITING_AMOUNT, MAX_WAITING_AMOUNT + 1])
        batches = [
            self.build_single_batch(
                generator, debtor, creditor, currency, amount - generator.choice([0, 0, 100]), queue="urgent"
            )
            for debtor, creditor in zip(banks, banks[1:] + banks[:1], strict=False)
        ]
        self.operation_counts["gridlock"] += len(batches)
        self.stream_batches(
            [(generator.choice(self.cluster.nodes), batch) for batch in batches], 1, is_required=True
        )

    def cancel_waiting_batch(self, generator: random.Random) -> None:
        """Cancels the transfers at a position that a read has listed, sometimes as another bank, which must
        mark nothing.
        """
        if self.waiting_batches:
            debtor, position = self.waiting_batches.pop()
            debtor = self.choose_debtor(generator, debtor if generator.random() < 0.85 else None)
            self.operation_counts["queue_cancellation"] += 1
            self.cancelled_positions.add(position)
            self.submit_batch(self.build_cancellation(debtor, cancelled_position=position), generator, 1)

    def send_cancellation_race(self, generator: random.Random) -> None:
        """Cancels a batch before or while it is sent, and then sends copies with other spellings of its id to
        every node.
        """
        nodes, day, number = self.cluster.nodes, self.get_day(), 7_000_000 + next(self.batch_counter)
        batch: JsonObject = {
            **self.build_batch(generator, 2),
            "batch_id": str(number),
            "date": format_day(day),
            "queue": None,
        }
        record = {
            "key": compute_cancellation_key(batch, batch["atomic"]),
            "first_date": format_day(day - generator.choice([0, 6])),
            "last_date": format_day(day),
        }
        batches = [self.build_cancellation(batch["debtor"], cancellation={"batches": [record]})] + [
            batch
        ] * generator.randrange(2)
        self.stream_batches(
            [(generator.choice(nodes), item) for item in generator.sample(batches, len(batches))], 1
        )
        changes: Any = generator.choice(
            [
                {},
                {},
                {"atomic": not batch["atomic"]},
                {"date": format_day(day - 1)},
                {"transfers": batch["transfers"][:1]},
                *({"batch_id": spelling} for spelling in list_spellings(number)),
            ]
        )
        copied_batch = {**batch, **changes}
        self.operation_counts["cancellation_race"] += len(batches) + len(nodes)
        self.stream_batches([(node, copied_batch) for node in nodes], 1)

    def send_signer_race(self, generator: random.Random) -> None:
        """Sends batches of one debtor with one history check, several signers and a shared transaction id
        through different nodes at once.
        """
        debtor, digest, submissions = (
            generator.choice(self.cluster.banks[2:-1]),
            generator.randbytes(16).hex(),
            [],
        )
        for node in generator.sample(self.cluster.nodes, 4):
            batch = self.build_single_batch(
                generator, debtor, self.choose_bank(generator), "EUR", 1, queue=None
            )
            submissions.append(
                (
                    node,
                    {
                        **batch,
                        "history_check": {"ledger_size": self.latest_size, "date": batch["date"]},
                        "signer": generator.choice(
                            [None]
                            + [{"id": generator.randrange(2), "requires_streak": generator.random() < 0.4}]
                            * 4
                        ),
                        "transaction_ids": {
                            "value_date": batch["date"],
                            "digests": [generator.choice([digest, digest, None])],
                        },
                    },
                )
            )
        self.operation_counts["signer_race"] += len(submissions)
        self.stream_batches(submissions, 1)

    def send_spelling_race(self, generator: random.Random) -> None:
        """Sends other transfers under spellings of one numeric id through different nodes at once, most with
        a history check.
        """
        debtor, submissions = generator.choice(self.cluster.banks[2:-1]), []
        spellings = list_spellings(6_000_000 + next(self.batch_counter))
        for node in generator.sample(self.cluster.nodes, 4):
            batch = self.build_single_batch(
                generator,
                debtor,
                self.choose_bank(generator),
                "EUR",
                generator.randint(1, 100),
                queue=None,
                batch_id=generator.choice(spellings),
            )
            if generator.random() < 0.8:
                batch["history_check"] = {"ledger_size": self.latest_size, "date": batch["date"]}
                batch["signer"] = generator.choice([None, {"id": 0, "requires_streak": False}])
            submissions.append((node, batch))
        self.operation_counts["spelling_race"] += len(submissions)
        self.stream_batches(submissions, 1)

    def send_large_batch(self, generator: random.Random) -> None:
        """Sends a batch above 64 KiB through two nodes, and sometimes other content under its id through a
        third.
        """
        batch = self.build_batch(generator, generator.choices([700, 1000, 3000, 10000], [8, 8, 3, 1])[0])
        batches = [batch, batch] + [{**batch, "transfers": batch["transfers"][1:]}] * (
            generator.random() < 0.2
        )
        self.operation_counts["large"] += len(batches)
        self.stream_batches(
            zip(generator.sample(self.cluster.nodes, 3), batches, strict=False), 2, is_required=True
        )

    def send_burst(self, generator: random.Random, batch_count: int) -> None:
        """Pipelines the same batches to two nodes.

        Bursts of one debtor exceed its limit of 1 MiB at another bank's node.
        """
        batches, debtor = (
            [self.build_batch(generator) for _ in range(batch_count)],
            self.choose_debtor(generator),
        )
        if generator.random() < 0.6:
            for batch in batches:
                batch.update(
                    debtor=debtor,
                    transfers=[
                        {"reference": "r" * 140, **transfer}
                        for transfer in batch["transfers"] + batch["transfers"][:1]
                    ],
                )
        self.recent_batches += batches
        self.operation_counts["burst"] += batch_count
        self.stream_batches(
            [(node, batch) for node in generator.sample(self.cluster.nodes, 2) for batch in batches], 4
        )

    def repeat_pending_batches(self, generator: random.Random, timeout_s: float = 1) -> None:
        """Submits up to 500 pending batches again, if their date window contains the clients' day."""
        submissions, day, now_ms = [], self.get_day(), int(self.get_time() * 1000)
        if day != self.closed_day:
            self.pending_batches.update(self.closed_batches)
            self.closed_batches, self.closed_day = {}, day
        pending, nodes = list(self.pending_batches.copy().items()), generator.sample(self.cluster.nodes, 3)
        for content_hash, batch in generator.sample(pending, min(500, len(pending))):
            if content_hash in self.saved_hashes:
                self.pending_batches.pop(content_hash, None)
            elif not day - 5 <= parse_day(batch["date"]) <= day + 1:
                self.closed_batches[content_hash] = batch
                self.pending_batches.pop(content_hash, None)
            elif not batch["transfers"]:
                # The id of a cancellation covers its expires_at_ms, so it is repeated unchanged.
                submissions.append((generator.choice(nodes), batch))
            elif time.monotonic() > self.first_send_times[content_hash] + 0.2:
                is_wait_short = (batch.get("not_before_ms") or 0) < now_ms + 2000
                submissions.append(
                    (
                        generator.choice(nodes),
                        {
                            **batch,
                            "expires_at_ms": now_ms
                            + (8000 if batch.get("queue") or batch.get("trade") else 3_600_000),
                            "history_check": None,
                            "signer": None,
                            "not_after_ms": None,
                            "not_before_ms": batch.get("not_before_ms") if is_wait_short else None,
                        },
                    )
                )
        self.operation_counts["repeat"] += len(submissions)
        self.stream_batches(submissions, timeout_s)

    def run_periodically(self, action: Callable[[random.Random], object], interval_s: float) -> None:
        generator = random.Random(f"{self.seed}-{action.__name__}")
        while not self.is_stopped:
            action(generator)
            end_time = time.monotonic() + generator.uniform(0, 2 * interval_s)
            while not self.is_stopped and (remaining_s := end_time - time.monotonic()) > 0:
                time.sleep(min(1, remaining_s))

    def run_stream_client(self, index: int) -> None:
        """Keeps 300 batches in flight, each at one node, unless the repeated batches have a backlog."""
        generator = random.Random(f"{self.seed}-stream-{index}")
        while not self.is_stopped:
            if len(self.pending_batches) > 3000:
                time.sleep(0.1)
                continue
            batches = [self.build_batch(generator) for _ in range(300)]
            self.recent_batches += batches
            self.operation_counts["stream"] += len(batches)
            self.stream_batches(
                [(generator.choice(self.cluster.nodes), batch) for batch in batches], 0.5, is_required=True
            )

    def start_clients(self, stream_client_count: int) -> None:
        self.is_stopped, is_focused = False, self.cluster.is_gateway_focused
        self.threads = [
            threading.Thread(target=self.run_client, args=[index], daemon=True)
            for index in range(3 if stream_client_count or is_focused else 16)
        ]
        self.threads += [
            threading.Thread(target=self.run_stream_client, args=[index], daemon=True)
            for index in range(stream_client_count)
        ]
        self.threads += [
            threading.Thread(
                target=self.run_periodically,
                args=[action, interval_s * (8 if is_focused else 1)],
                daemon=True,
            )
            for action, interval_s in [
                (self.send_uetr_race, 0.05),
                (self.send_chain, 0.1),
                (self.send_large_batch, 1.2),
                (self.repeat_pending_batches, 0.15),
                (self.query_node, 0.02),
                (self.send_invalid_batch, 0.2),
                (self.send_single_burst, 6),
                (self.send_trade, 0.15),
                (self.send_gridlock, 0.4),
                (self.cancel_waiting_batch, 0.15),
                (self.send_cancellation_race, 0.2),
                (self.send_signer_race, 0.15),
                (self.send_spelling_race, 0.15),
            ]
        ]
        for thread in self.threads:
            thread.start()

    def drain_pending_batches(self) -> None:
        """Repeats the pending batches until none is left, or for DRAIN_TIMEOUT_S."""
        generator = random.Random(f"{self.seed}-drain")

        def is_drained() -> bool:
            self.repeat_pending_batches(generator, scale_timeout(5))
            return not self.pending_batches

        wait_until(is_drained, DRAIN_TIMEOUT_S)

    def stop_clients(self) -> None:
        self.is_stopped = True
        join_threads(self.threads)
