"""The load of JSON payments, feeds and lookups on the gateways."""

import collections
import functools
import random
import threading
import time
from collections.abc import Callable

from promise_check.clients.node_workload import Workload
from promise_check.formats.batches import compute_content_hash, format_day
from promise_check.hosts.cluster import Cluster
from promise_check.hosts.processes import Gateway
from promise_check.json_types import JsonObject
from promise_check.limits import (
    CLOCK_STEP_DELAY_S,
    DRAIN_TIMEOUT_S,
    GATEWAY_PROGRESS_LIMIT_S,
    MIN_RETENTION_DAYS,
)
from promise_check.rules.transfers import compute_movements_hash
from promise_check.runtime import wait_until


class GatewayWorkload:
    """Pays through the gateways, follows their feeds, looks up transfers, and records every answer."""

    def __init__(self, cluster: Cluster, workload: Workload, seed: int) -> None:
        self.cluster, self.workload, self.seed = cluster, workload, seed
        self.threads: list[threading.Thread] = []
        self.banks = [gateway.bank for gateway in cluster.gateways]
        # payments maps a content hash to what was sent. reports, feed_pages and lookups hold the answers.
        self.payments: dict[bytes, JsonObject] = {}
        self.reports: list[JsonObject] = []
        self.feed_pages: list[JsonObject] = []
        self.lookups: list[JsonObject] = []
        self.losses: list[str] = []
        self.recent_payments: dict[Gateway, list[JsonObject]] = collections.defaultdict(list)
        self.open_payments: dict[Gateway, dict[bytes, JsonObject]] = collections.defaultdict(dict)

    def build_payment(self, gateway: Gateway, generator: random.Random, priority: str) -> JsonObject:
        """Returns a new payment, or one that repeats the id or a UETR of an earlier one."""
        workload, recent = self.workload, self.recent_payments[gateway]
        batch = workload.build_batch(
            generator, generator.choices([1, 3, 10, 300, 2000], [50, 35, 14, 0.8, 0.2])[0]
        )
        for transfer in batch["transfers"]:
            transfer.update(
                creditor=generator.choice([bank for bank in self.cluster.banks if bank != gateway.bank]),
                amount=1 + transfer["amount"] // 50,
                uetr=transfer.get("uetr") and workload.choose_uetr(generator, 0),
                reference=transfer.get("reference"),
            )
        batch.update(
            debtor=gateway.bank,
            batch_id="g" + batch["batch_id"],
            date=format_day(workload.get_true_day() - generator.choice([0, 0, 0, 1, 4])),
        )
        earlier = (
            recent[-int(len(recent) ** generator.random())] if recent and generator.random() < 0.06 else None
        )
        if earlier:
            earlier["is_repeated"] = True
            batch.update(
                generator.choice(
                    [
                        {"batch_id": earlier["batch"]["batch_id"]},
                        {"transfers": earlier["batch"]["transfers"][:3]},
                    ]
                )
            )
        payment: JsonObject = {
            "batch": batch,
            "content_hash": compute_content_hash(batch),
            "priority": priority,
            "is_repeated": bool(earlier),
            "start": time.monotonic(),
            "accepted": None,
            "is_refused": False,
            "is_final": False,
            "post_count": 0,
            "day": workload.get_true_day(),
            "earliest_result_day": workload.get_earliest_result_day(),
        }
        workload.first_send_times.setdefault(payment["content_hash"], payment["start"])
        recent.append(self.payments.setdefault(payment["content_hash"], payment))
        return recent[-1]

    def record_report(
        self, gateway: Gateway, payment: JsonObject, start_time: float, status: int, body: JsonObject
    ) -> bool:
        self.workload.error_counts[f"gateway_{status}"] += 1
        payment["is_refused"] |= status in (409, 422)
        payment["is_final"] |= status == 200
        if status == 202:
            self.open_payments[gateway].setdefault(payment["content_hash"], payment)
        elif status in (200, 409, 422):
            self.open_payments[gateway].pop(payment["content_hash"], None)
            self.reports.append(
                {"content_hash": payment["content_hash"], "http_status": status, "start": start_time, **body}
            )
        return status in (200, 202, 409, 422)

    def post_payment(self, gateway: Gateway, payment: JsonObject, wait_ms: int) -> bool:
        with gateway.hold_restore():
            return self.send_payment(gateway, payment, wait_ms)

    def send_payment(self, gateway: Gateway, payment: JsonObject, wait_ms: int) -> bool:
        body = {name: payment["batch"][name] for name in ("batch_id", "date", "atomic", "transfers")}
        self.workload.operation_counts["gateway_payment"] += 1
        start_time, payment["post_count"] = time.monotonic(), payment["post_count"] + 1
        status, report = gateway.send_request(
            f"/v1/payments?wait_ms={wait_ms}&priority={payment['priority']}", body
        )
        # Around a step of the clocks, which each process sees up to 1 s late, a payment can be refused
        # unobserved, and its retry is then a new acceptance. Any other repetition, also after a restore,
        # keeps the order.
        if (
            status in (200, 202)
            and not payment["is_final"]
            and (
                not payment["accepted"] or payment["start"] < self.cluster.true_step_time + CLOCK_STEP_DELAY_S
            )
        ):
            payment["accepted"] = time.monotonic()
        return self.record_report(gateway, payment, start_time, status, report)

    def run_sender(self, gateway: Gateway, priority: str, wait_ms: int) -> None:
        generator = random.Random(f"{self.seed}-{gateway.bank}-{priority}-{wait_ms}")
        while not self.workload.is_stopped:
            time.sleep(generator.choice([0, 0, 0, 0.02, 0.15]))
            if len(self.open_payments[gateway]) > 1500:
                time.sleep(0.1)
                continue
            recent = self.recent_payments[gateway]
            payment = (
                recent[-int(len(recent) ** generator.random())]
                if recent and generator.random() < 0.1
                else None
            )
            # A payment that was refused is a new one when it is sent again.
            if (
                not payment
                or payment["is_repeated"]
                or payment["is_refused"]
                or self.workload.get_day() > payment["day"] + MIN_RETENTION_DAYS - 45
            ):
                payment = self.build_payment(gateway, generator, priority)
            while not self.post_payment(gateway, payment, wait_ms) and not self.workload.is_stopped:
                time.sleep(0.1)

    def poll_open_payments(self, gateway: Gateway) -> bool:
        """Fetches the reports of the pending payments, up to the tenth that is still pending.

        Returns whether none is left.
        """
        with gateway.hold_restore():
            return self.fetch_open_reports(gateway)

    def fetch_open_reports(self, gateway: Gateway) -> bool:
        pending_count = 0
        for payment in list(self.open_payments[gateway].copy().values()):
            start_time = time.monotonic()
            status, body = gateway.send_request(f"/v1/payments/{payment['batch']['batch_id']}?wait_ms=0")
            if (
                status == 404
                and self.workload.get_true_day() < payment["earliest_result_day"] + MIN_RETENTION_DAYS
            ):
                self.losses.append(
                    f"{gateway.bank} has no report on {payment['batch']['batch_id']}, which it has accepted"
                )
            # The report on an id that two messages bear can be that of the other message.
            if status == 404 or (
                payment["is_repeated"]
                and status in (200, 409, 422)
                and not self.is_only_use(gateway, payment)
            ):
                self.open_payments[gateway].pop(payment["content_hash"], None)
                continue
            if (
                not self.record_report(gateway, payment, start_time, status, body)
                or (pending_count := pending_count + (payment["content_hash"] in self.open_payments[gateway]))
                >= 10
            ):
                break
        return not self.open_payments[gateway]

    def is_only_use(self, gateway: Gateway, payment: JsonObject) -> bool:
        return not any(
            other["is_repeated"]
            and other is not payment
            and other["batch"]["batch_id"] == payment["batch"]["batch_id"]
            for other in self.recent_payments[gateway]
        )

    def run_poller(self, gateway: Gateway) -> None:
        while not self.workload.is_stopped:
            self.poll_open_payments(gateway)
            time.sleep(0.3)

    def read_feed(self, gateway: Gateway, cursor: int, query: str, path: str = "feed") -> int:
        start_time = time.monotonic()
        status, body = gateway.send_request(f"/v1/{path}?cursor={cursor}{query}")
        self.workload.operation_counts["feed"] += 1
        if status != 200:
            self.workload.error_counts[f"feed_{status}_{body.get('code')}"] += 1
            return cursor
        movements = [
            (movement["position"], movement["currency"], movement["amount"]) for movement in body["movements"]
        ]
        self.feed_pages.append(
            {
                "bank": gateway.bank,
                "start": start_time,
                "first": cursor,
                "cursor": body["cursor"],
                "has_more": body["has_more"],
                "is_credits": path == "credits",
                "movement_count": len(movements),
                "digest": compute_movements_hash(movements),
                "samples": body["movements"][:3] + body["movements"][3:][-3:],
            }
        )
        return int(body["cursor"])

    def look_up_transfers(self, gateway: Gateway, generator: random.Random) -> None:
        batches = generator.choice(
            [
                self.workload.recent_batches,
                [payment["batch"] for payment in self.recent_payments[gateway][-200:]],
            ]
        )
        if not batches:
            return
        batch, start_time = batches[-int(len(batches) ** generator.random())], time.monotonic()
        uetr, is_stale = batch["transfers"][0].get("uetr"), generator.random() < 0.3
        key = ("uetr", uetr) if uetr else ("batch_id", batch["batch_id"])
        status, body = gateway.send_request(
            (f"/v1/transfers/{uetr}?" if uetr else f"/v1/transfers?batch_id={key[1]}&")
            + f"allow_stale={str(is_stale).lower()}"
        )
        self.workload.operation_counts["lookup"] += 1
        if status == 200:
            self.lookups.append(
                {
                    "bank": gateway.bank,
                    "key": key,
                    "start": start_time,
                    "is_stale": is_stale,
                    **{name: body[name] for name in ("complete", "next_cursor", "ledger_size")},
                    "matches": [
                        (transfer["position"], transfer["outcome"]) for transfer in body["transfers"]
                    ],
                }
            )
        else:
            self.workload.error_counts[f"lookup_{status}_{body.get('code')}"] += 1

    def run_reader(self, gateway: Gateway) -> None:
        generator, cursor = random.Random(f"{self.seed}-{gateway.bank}-reader"), 0
        while not self.workload.is_stopped:
            cursor = self.read_feed(
                gateway, cursor, generator.choice(["", "&wait_ms=500", "&wait_ms=500", "&allow_stale=true"])
            )
            if generator.random() < 0.05:
                self.read_feed(
                    gateway,
                    max(0, cursor - generator.randrange(300)),
                    "",
                    generator.choice(["feed", "credits"]),
                )
            self.look_up_transfers(gateway, generator)
            time.sleep(0.1)

    def post_for_result(self, gateway: Gateway, payment: JsonObject) -> bool:
        return (
            self.post_payment(gateway, payment, 1000)
            and payment["content_hash"] not in self.open_payments[gateway]
        )

    def has_no_backlog(self, gateway: Gateway) -> bool:
        return bool(gateway.send_request("/v1/backlog")[1].get("pending_payments") == 0)

    def measure_payments(self, generator: random.Random, limited_bank: str | None) -> list[tuple[str, float]]:
        """Returns the seconds that a new payment at each gateway takes to its result, up to
        GATEWAY_PROGRESS_LIMIT_S + 1. Skips one that is restoring.
        """
        durations = []
        for gateway in [
            gateway
            for gateway in self.cluster.gateways
            if gateway.bank != limited_bank and not gateway.is_restoring
        ]:
            payment, start_time = self.build_payment(gateway, generator, "normal"), time.monotonic()
            wait_until(
                functools.partial(self.post_for_result, gateway, payment),
                GATEWAY_PROGRESS_LIMIT_S + 1,
            )
            durations.append((gateway.bank, time.monotonic() - start_time))
        return durations

    def start_clients(self) -> None:
        for gateway in self.cluster.gateways:
            gateway.ensure_running()
            targets: list[Callable[[], None]] = [
                functools.partial(self.run_sender, gateway, "normal", 0),
                functools.partial(self.run_sender, gateway, "normal", 2000),
                functools.partial(self.run_sender, gateway, "urgent", 0),
                functools.partial(self.run_poller, gateway),
                functools.partial(self.run_reader, gateway),
            ]
            self.threads += [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self.threads:
            thread.start()

    def drain_payments(self) -> None:
        """Waits until no payment is pending, or for DRAIN_TIMEOUT_S."""
        for thread in self.threads:
            thread.join()
        wait_until(
            lambda: not sum(not self.poll_open_payments(gateway) for gateway in self.cluster.gateways),
            DRAIN_TIMEOUT_S,
            0.2,
        )
        for gateway in self.cluster.gateways:
            if open_payments := list(self.open_payments[gateway].values()):
                report = gateway.send_request(
                    f"/v1/payments/{open_payments[0]['batch']['batch_id']}?wait_ms=0"
                )
                self.losses.append(
                    f"{len(open_payments)} payments of {gateway.bank} have no result; the oldest "
                    f"has {str(report)[:400]}"
                )
            wait_until(functools.partial(self.has_no_backlog, gateway), 10)
