"""Sends payment files through gateways and `meridel submit`, and records the answers."""

import collections
import functools
import json
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

from promise_check.clients.gateway_workload import GatewayWorkload
from promise_check.clients.node_workload import Workload
from promise_check.formats.batches import compute_sha256, format_day, normalize_batch_id
from promise_check.formats.payment_files import format_pacs009
from promise_check.hosts.cluster import Cluster
from promise_check.hosts.processes import Gateway
from promise_check.json_types import JsonObject
from promise_check.limits import DRAIN_TIMEOUT_S, MIN_RETENTION_DAYS, REPAIR_TIMEOUT_S
from promise_check.rules.transfers import compute_movements_hash
from promise_check.runtime import wait_until
from promise_check.specification import CURRENCIES, DAY_MS, SUBMIT_REFUSAL_CODES


class ScenarioClient:
    """Each payment has its own reference, which all its copies share."""

    def __init__(
        self,
        cluster: Cluster,
        workload: Workload,
        gateway_workload: GatewayWorkload,
        seed: int,
        has_numeric_ids: bool,
    ) -> None:
        self.has_numeric_ids = has_numeric_ids
        # Releases before 0.6.0 can pay a numeric batch id once for each spelling, and a withdrawn leg without
        # its terms.
        self.is_old_release = False
        self.cluster, self.workload, self.gateway_workload, self.seed = (
            cluster,
            workload,
            gateway_workload,
            seed,
        )
        # messages maps (bank, reference) to the messages with that payment, and messages_by_id does so for
        # normalized batch ids.
        self.messages: dict[tuple[str, Any], list[JsonObject]] = collections.defaultdict(list)
        self.messages_by_id: dict[tuple[str, str], list[JsonObject]] = collections.defaultdict(list)
        self.open_messages: dict[Gateway, dict[int, JsonObject]] = collections.defaultdict(dict)
        self.requests: list[JsonObject] = []
        self.reads: list[JsonObject] = []
        self.statements: list[JsonObject] = []
        # (reader's bank, position, answer, expected answer)
        self.deliveries: list[tuple[str, int, object, object]] = []
        self.threads: list[threading.Thread] = []
        self.losses = gateway_workload.losses
        self.restore_times = {gateway.bank: gateway.restore_times for gateway in cluster.gateways}
        self.credits: dict[str, collections.deque[tuple[str, JsonObject]]] = collections.defaultdict(
            lambda: collections.deque(maxlen=20)
        )

    def build_transfer(
        self, gateway: Gateway, generator: random.Random, creditor: str | None = None, **fields: Any
    ) -> JsonObject:
        creditors = [
            bank
            for bank in self.cluster.banks + [other.bank for other in self.cluster.gateways] * 4
            if bank != gateway.bank
        ]
        return {
            "creditor": creditor or generator.choice(creditors),
            "currency": generator.choice(CURRENCIES),
            "amount": generator.randint(1, 300),
            "reference": f"S{next(self.workload.batch_counter)}",
            "uetr": self.workload.choose_uetr(generator, 0) if generator.random() < 0.6 else None,
            **fields,
        }

    def build_message(
        self,
        gateway: Gateway,
        transfers: list[JsonObject],
        format_body: Callable[[JsonObject], bytes] = format_pacs009,
        **fields: Any,
    ) -> JsonObject:
        message: JsonObject = {
            "bank": gateway.bank,
            "batch_id": f"s{next(self.workload.batch_counter)}",
            "created_ms": int(self.workload.get_true_time() * 1000),
            "earliest_ms": None,
            "latest_ms": None,
            "query": {},
            "transfers": transfers,
            **fields,
            "start": time.monotonic(),
            "earliest_result_day": self.workload.get_earliest_result_day(),
            "accepted": None,
            "is_withdrawing": False,
            "is_dropped": False,
            "is_final": False,
            "is_refused": False,
        }
        # report_id is the id under which the gateway has last reported the message.
        message.update(body=format_body(message), report_id=message["batch_id"])
        self.messages_by_id[gateway.bank, normalize_batch_id(message["batch_id"])].append(message)
        for transfer in transfers:
            self.messages[gateway.bank, transfer["reference"]].append(message)
        return message

    def copy_message(self, gateway: Gateway, message: JsonObject, **fields: Any) -> JsonObject:
        return self.build_message(
            gateway,
            **{
                **{
                    name: message[name]
                    for name in ("transfers", "created_ms", "earliest_ms", "latest_ms", "query")
                },
                **fields,
            },
        )

    def send_request(
        self, gateway: Gateway, message: JsonObject, method: str, wait_ms: int = 0
    ) -> tuple[int, Any]:
        """Sends, fetches or withdraws `message`, and records the answer. Returns (HTTP status, body)."""
        query, start_time = (
            urllib.parse.urlencode(
                {"format": "json", "wait_ms": wait_ms, **(message["query"] if method == "POST" else {})}
            ),
            time.monotonic(),
        )
        message["is_withdrawing"], report_id = (
            message["is_withdrawing"] or method == "DELETE",
            message["report_id"],
        )
        path, body = (
            ("", message["body"]) if method == "POST" else (f"/{urllib.parse.quote(report_id)}", None)
        )
        content_type = "application/xml" if message["body"].startswith(b"<") else "text/csv"
        status, report = gateway.send_request(
            f"/v1/payments{path}?{query}", body, content_type=content_type, method=method
        )
        if method == "POST" and "batch_id" in report:
            message["report_id"] = report["batch_id"]
        self.workload.operation_counts[f"scenario_{method.lower()}"] += 1
        self.workload.error_counts[f"scenario_{method.lower()}_{status}_{report.get('code', '')}"] += 1
        self.requests.append(
            {
                "message": message,
                "method": method,
                "start": start_time,
                "end": time.monotonic(),
                "status": status,
                "report": report,
                "report_id": report_id,
            }
        )
        if (method, status) in (("DELETE", 409), ("POST", 202)):
            message["is_withdrawing"] = False
        if status == 202:
            if method == "POST" or message["is_dropped"] or id(message) not in self.open_messages[gateway]:
                message["accepted"] = time.monotonic()
            message.update(is_final=False, is_refused=False, is_dropped=False)
            self.open_messages[gateway][id(message)] = message
        elif status == 404 and self.open_messages[gateway].pop(id(message), None) is not None:
            if (
                not message["is_dropped"]
                and self.workload.get_true_day() < message["earliest_result_day"] + MIN_RETENTION_DAYS
            ):
                self.losses.append(
                    f"{gateway.bank} has no report on {message['batch_id']}, which it has accepted"
                )
        elif "transfers" in report:
            self.open_messages[gateway].pop(id(message), None)
            message.update(is_final=True, is_refused=report["position"] is None)
        return status, report

    def repeat_request(
        self, gateway: Gateway, message: JsonObject, method: str, wait_ms: int = 0
    ) -> tuple[int, Any]:
        """Repeats a request while its result is unknown, until the clients stop."""
        while True:
            with gateway.hold_restore():
                status, report = self.send_request(gateway, message, method, wait_ms)
            if (status not in (0, 429) and status < 500) or self.workload.is_stopped:
                return status, report
            time.sleep(0.3)

    def wait_for_result(self, gateway: Gateway, message: JsonObject) -> tuple[int, Any]:
        while (answer := self.repeat_request(gateway, message, "GET", 1500))[
            0
        ] == 202 and not self.workload.is_stopped:
            time.sleep(0.3)
        return answer

    def can_use_other_client(self, gateway: Gateway, generator: random.Random) -> bool:
        # Rare payments of other clients keep the gateway's streak in use.
        return not self.workload.is_stopped and generator.random() < (
            0.01 if gateway.bank == self.workload.reserved_bank else 1
        )

    def run_submit(self, gateway: Gateway, message: JsonObject, generator: random.Random) -> None:
        """Runs `meridel submit` with the gateway's journal or another one, and records its answer as a
        report.

        It kills some runs.
        """
        if not self.can_use_other_client(gateway, generator):
            return
        suffix = "xml" if message["body"].startswith(b"<") else "csv"
        path = gateway.directory / f"message-{next(self.workload.batch_counter)}.{suffix}"
        config = generator.choice([gateway.get_config_name(), "other-client.toml"])
        with gateway.hold_restore():
            if not gateway.is_running():
                return
            path.write_bytes(message["body"])
            start_time = time.monotonic()
            try:
                result = self.cluster.run_command(
                    "submit",
                    path,
                    "--config",
                    gateway.directory / config,
                    "--json",
                    "--timeout-s",
                    3,
                    "--expires-in-s",
                    20,
                    *["--queue"] * ("queue" in message["query"]),
                    check=False,
                    env=gateway.build_environment(),
                    timeout=generator.uniform(0.01, 0.3) if generator.random() < 0.25 else None,
                )
            except subprocess.TimeoutExpired:
                # The timeout has sent SIGKILL, so the result is unknown.
                result = subprocess.CompletedProcess([], -signal.SIGKILL, "")
        path.unlink()
        answer = json.loads(result.stdout or "{}")
        code = (answer.get("error") or {}).get("code") or answer.get("result")
        outcomes = answer.get("outcomes") if result.returncode == 0 else [code] * len(message["transfers"])
        is_final = result.returncode in (0, 3, 4) or code in SUBMIT_REFUSAL_CODES
        transfers = (
            [
                {
                    **transfer,
                    "reason": outcome,
                    "status": {"settled": "settled", "queued": "pending"}.get(outcome, "rejected"),
                }
                for transfer, outcome in zip(message["transfers"], outcomes, strict=False)
            ]
            if is_final
            else []
        )
        self.workload.operation_counts["submit"] += 1
        self.workload.error_counts[f"submit_{result.returncode}_{code}"] += 1
        self.requests.append(
            {
                "message": message,
                "method": "submit",
                "start": start_time,
                "end": time.monotonic(),
                "status": result.returncode,
                "report": {
                    "position": answer.get("position"),
                    "transfers": transfers,
                    "config": config,
                    "answer": answer,
                },
            }
        )

    def submit_library_copy(
        self, gateway: Gateway, message: JsonObject, generator: random.Random, batch_id: str | None = None
    ) -> None:
        if self.can_use_other_client(gateway, generator):
            self.workload.operation_counts["library_copy"] += 1
            self.workload.submit_batch(
                {
                    "version": 1,
                    "chain_id": self.cluster.chain_id,
                    "debtor": gateway.bank,
                    "batch_id": batch_id or message["report_id"],
                    "atomic": generator.random() < 0.5,
                    "date": format_day(message["created_ms"] // DAY_MS + generator.choice([0, 0, -1, 1])),
                    "transfers": message["transfers"],
                    "expires_at_ms": int(self.workload.get_time() * 1000) + 60_000,
                },
                generator,
            )

    def build_times(self, generator: random.Random) -> JsonObject:
        earliest_ms = (int(self.workload.get_true_time()) + generator.choice([0, 1, 2, 3, 6])) * 1000
        latest_ms = earliest_ms + generator.choice([1, 2, 5, 3600]) * 1000
        return {
            "earliest_ms": earliest_ms,
            "latest_ms": latest_ms
            if latest_ms // DAY_MS == earliest_ms // DAY_MS and generator.random() < 0.7
            else None,
        }

    def read_gateway(self, gateway: Gateway, generator: random.Random) -> None:
        """Reads the balances or the queue, and sometimes a statement."""
        start_time, path = time.monotonic(), generator.choice(["balances", "queue"])
        status, body = gateway.send_request(f"/v1/{path}")
        self.workload.operation_counts["gateway_read"] += 1
        if status == 200:
            value = (
                [
                    (item["position"], item["transfer_index"], item.get("ends_as", "queued"))
                    for item in body["transfers"]
                ]
                if path == "queue"
                else (
                    {account["currency"]: account["balance"] for account in body["accounts"]},
                    body["freeze_position"],
                    body["is_suspended"],
                )
            )
            self.reads.append(
                {
                    "bank": gateway.bank,
                    "path": path,
                    "start": start_time,
                    "size": body["ledger_size"],
                    "value": value,
                }
            )
        if generator.random() < 0.06:
            days = [statement["day"] for statement in self.statements] or [self.workload.get_true_day()]
            self.read_statement(
                gateway,
                generator.choice(CURRENCIES),
                generator.choice([self.workload.get_true_day(), generator.choice(days)]),
                generator.random() < 0.3,
            )

    def read_statement(self, gateway: Gateway, currency: str, day: int, is_stale: bool = False) -> None:
        start_time, date = time.monotonic(), format_day(day)
        status, answer = gateway.send_request(
            f"/v1/statement?currency={currency}&from={date}&to={date}&format=csv"
            f"&allow_stale={str(is_stale).lower()}",
            is_json=False,
        )
        self.workload.operation_counts["statement"] += 1
        if status == 200:
            headers, content = answer
            opening, *rows, closing = [line.split(",", 8) for line in content.decode().splitlines()[1:]]
            movements = tuple((int(row[2]), currency, int(row[6].replace(".", ""))) for row in rows)
            self.statements.append(
                {
                    "bank": gateway.bank,
                    "currency": currency,
                    "day": day,
                    "start": start_time,
                    "is_stale": is_stale,
                    "count": len(rows),
                    "digest": compute_movements_hash(movements),
                    "rows": movements[:3000],
                    "opening": int(opening[7].replace(".", "")),
                    "closing": int(closing[7].replace(".", "")),
                    "is_final": headers["Meridel-Statement-Final"] == "true",
                    "is_replacement": headers["Meridel-Statement-Replacement"] == "true",
                    "content_hash": compute_sha256(content),
                }
            )

    def start_thread(self, target: Callable[..., object], *arguments: Any) -> threading.Thread:
        thread = threading.Thread(target=target, args=arguments, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def end_message(self, gateway: Gateway, message: JsonObject, min_age_s: float = 0) -> None:
        """Fetches the report of an open message, and cancels one that has waited in the ledger beyond
        `min_age_s`.
        """
        with gateway.hold_restore():
            if id(message) in self.open_messages[gateway]:
                status, report = self.send_request(gateway, message, "GET")
                is_waiting = status == 202 and any(
                    transfer.get("reason") == "queued" for transfer in report["transfers"]
                )
                if is_waiting and time.monotonic() > message["start"] + min_age_s:
                    self.send_request(gateway, message, "DELETE")

    def restore_journal(self, gateway: Gateway, backup_directory: Path | None) -> None:
        """Replaces the state directory by a backup, or by nothing, and follows
        docs/gateway-operations.md#backups.

        The caller has stopped the senders.
        """
        base = self.gateway_workload
        shutil.rmtree(gateway.state_directory, ignore_errors=True)
        if backup_directory:
            shutil.copytree(backup_directory, gateway.state_directory)
        if gateway.disk:
            gateway.disk.sync_files()
        gateway.restore_times.append(time.monotonic())
        # A withdrawn message is not repeated, so it may get 404, but only if it was accepted after the
        # backup.
        for message in list(self.open_messages[gateway].values()):
            message["is_dropped"] |= message["is_withdrawing"] and (
                not backup_directory or message["accepted"] > gateway.backup_time
            )
        gateway.start_process()

        def send_again(item: JsonObject) -> bool:
            if "batch" in item:
                return base.send_payment(gateway, item, 0)
            return self.send_request(gateway, item, "POST")[0] in (200, 202, 409, 422)

        def end_suspensions() -> bool:
            status, body = gateway.send_request("/v1/held")
            batch_ids = [payment["batch_id"] for payment in body.get("payments", []) if payment["suspended"]]
            for batch_id in batch_ids:
                path = f"/v1/payments/{urllib.parse.quote(batch_id)}"
                items = (
                    self.messages_by_id.get((gateway.bank, normalize_batch_id(batch_id)))
                    or [
                        item
                        for item in base.recent_payments[gateway]
                        if item["batch"]["batch_id"] == batch_id
                    ]
                    or self.messages.get(
                        (
                            gateway.bank,
                            gateway.send_request(path)[1].get("transfers", [{}])[0].get("reference"),
                        )
                    )
                )
                if not items:
                    continue
                open_items = [
                    item
                    for item in items
                    if not item["is_final"] and not item["is_refused"] and not item.get("is_withdrawing")
                ]
                # A suspended payment that was signed cannot be withdrawn, so only its repetition lets the
                # later ones pass.
                if open_items:
                    send_again(open_items[-1])
                    continue
                for item in items:
                    item.setdefault("restore_withdrawal_time", time.monotonic())
                if gateway.send_request(path, method="DELETE")[0] == 409 and not (
                    items[-1]["is_final"] or items[-1]["is_refused"]
                ):
                    send_again(items[-1])
            return status == 200 and not batch_ids

        def repeat_messages() -> None:
            items = [
                *base.open_payments[gateway].values(),
                *(item for item in self.open_messages[gateway].values() if not item["is_withdrawing"]),
            ]
            try:
                for item in sorted(items, key=lambda item: item["start"]):
                    if not wait_until(functools.partial(send_again, item), 2 * REPAIR_TIMEOUT_S, 0.2):
                        self.losses.append(
                            f"the restored gateway of {gateway.bank} takes no message in "
                            f"{2 * REPAIR_TIMEOUT_S} s"
                        )
                        return
                if not wait_until(end_suspensions, REPAIR_TIMEOUT_S, 0.3):
                    self.losses.append(
                        f"the restored gateway of {gateway.bank} still holds "
                        f"{str(gateway.send_request('/v1/held'))[:600]}"
                    )
            finally:
                gateway.is_restoring = False

        self.start_thread(repeat_messages)

    def drain_messages(self) -> None:
        """Ends every open message, and reads each statement again."""
        for thread in self.threads:
            thread.join()
        for gateway in self.cluster.gateways:

            def end_messages(gateway: Gateway = gateway) -> bool:
                for message in list(self.open_messages[gateway].values()):
                    self.end_message(gateway, message)
                return not self.open_messages[gateway]

            if not wait_until(end_messages, DRAIN_TIMEOUT_S, 0.3):
                messages = list(self.open_messages[gateway].values())
                self.losses.append(
                    f"{len(messages)} messages of {gateway.bank} have no result; the first has "
                    f"{str(self.send_request(gateway, messages[0], 'GET'))[:600]}"
                )
            for currency, day in {
                (item["currency"], item["day"])
                for item in self.statements
                if item["bank"] == gateway.bank and item["is_final"]
            }:
                self.read_statement(gateway, currency, day)
