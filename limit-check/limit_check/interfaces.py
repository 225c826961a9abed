"""A bank's three interfaces, with default settings. Each repeats a request whose result is unknown."""

import csv
import io
import json
import subprocess
import sys
import uuid
from abc import ABC, abstractmethod
from typing import Any

from .cluster import GATEWAY_TOKEN, HANG_TIMEOUT_S, MEMORY_LIMIT_BYTES, Cluster, open_http_session, wait_until
from .full_ledger import REFERENCE, get_today


def _build_csv_file(creditor: str, transfer_count: int) -> str:
    writer = csv.writer(output := io.StringIO())
    writer.writerow(["creditor", "currency", "amount", "reference", "uetr"])
    writer.writerows([creditor, "EUR", "0.01", REFERENCE, uuid.uuid4()] for _ in range(transfer_count))
    return output.getvalue()


class Interface(ABC):
    """It starts with an empty state directory of its own."""

    def __init__(self, cluster: Cluster, bank: str) -> None:
        self._cluster, self._bank, name = cluster, bank, uuid.uuid4().hex
        original = cluster.get_client_config(bank)
        self._config_path = original.with_name(f"client-{name}.toml")
        self._config_path.write_text(original.read_text().replace('"client-state"', f'"state-{name}"'))

    @abstractmethod
    def pay(self, creditor: str, transfer_count: int) -> list[str]:
        """Pays one minor unit in each transfer, and returns the outcomes."""

    @abstractmethod
    def read_balance(self) -> tuple[int, bool]:
        """Returns the balance, and whether the bank is frozen."""

    @abstractmethod
    def count_waiting_transfers(self) -> int: ...

    @abstractmethod
    def read_receipt(self, position: int) -> int:
        """Returns the receipt's position."""


class CommandLine(Interface):
    def run_command(self, *arguments: object) -> Any:
        results = []

        def is_finished() -> bool:
            results.append(self._cluster.try_command(*arguments, "--config", self._config_path))
            return results[-1].returncode == 0

        try:
            wait_until(is_finished, f"meridel {arguments[0]} succeeds")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {results[-1].stderr[-500:]}") from None
        return json.loads(results[-1].stdout)

    def pay(self, creditor: str, transfer_count: int) -> list[str]:
        path = self._config_path.with_suffix(".csv")
        path.write_text(_build_csv_file(creditor, transfer_count))
        return list(
            self.run_command("submit", path, "--batch-id", uuid.uuid4().hex, "--date", get_today())[
                "outcomes"
            ]
        )

    def read_balance(self) -> tuple[int, bool]:
        answer = self.run_command("balance", "--currency", "EUR")
        return answer["balance"], answer["is_frozen"]

    def count_waiting_transfers(self) -> int:
        return len(self.run_command("queue", "list")["transfers"])

    def read_receipt(self, position: int) -> int:
        path = self._config_path.with_suffix(f".{uuid.uuid4().hex}.json")
        self.run_command("receipt", "--position", position, "--output", path)
        return int(json.loads(path.read_bytes())["receipt"]["position"])

    def count_members(self) -> int:
        return len(self.run_command("members")["members"])


class Gateway(Interface):
    def __init__(self, cluster: Cluster, bank: str) -> None:
        super().__init__(cluster, bank)
        self._url, self._session = (
            cluster.start_gateway(bank, self._config_path),
            open_http_session(GATEWAY_TOKEN),
        )

    def _send_request(self, path: str, body: str | None = None) -> Any:
        responses, method = [], "GET" if body is None else "POST"

        def is_final() -> bool:
            headers = {"Content-Type": "text/csv"}
            responses.append(
                self._session.request(
                    method, self._url + path, data=body, headers=headers, timeout=HANG_TIMEOUT_S
                )
            )
            return responses[-1].status_code not in (202, 429, 503, 504)

        try:
            wait_until(is_final, f"{path} has a final answer")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {responses[-1].text[:500]}") from None
        assert responses[-1].status_code == 200, responses[-1].text[:500]
        return responses[-1].json()

    def pay(self, creditor: str, transfer_count: int) -> list[str]:
        path = f"/v1/payments?batch_id={uuid.uuid4().hex}&date={get_today()}"
        report = self._send_request(path, _build_csv_file(creditor, transfer_count))
        return [transfer.get("reason", transfer["status"]) for transfer in report["transfers"]]

    def read_balance(self) -> tuple[int, bool]:
        answer = self._send_request("/v1/balances")
        (account,) = (account for account in answer["accounts"] if account["currency"] == "EUR")
        return account["balance"], answer["is_frozen"]

    def count_waiting_transfers(self) -> int:
        return len(self._send_request("/v1/queue")["transfers"])

    def read_receipt(self, position: int) -> int:
        return int(self._send_request(f"/v1/receipts/{position}")["receipt"]["position"])


class Python(Interface):
    def _run_step(self, step: str, argument: object = "") -> Any:
        program = ["prlimit", f"--data={MEMORY_LIMIT_BYTES}", sys.executable, "-m", "limit_check.python_bank"]
        result = subprocess.run(
            [*program, self._config_path, step, str(argument)], capture_output=True, text=True
        )
        if result.returncode != 0:
            raise RuntimeError(f"the step {step} has failed: {result.stderr[-700:]}")
        return json.loads(result.stdout)

    def pay(self, creditor: str, transfer_count: int) -> list[str]:
        return list(self._run_step("pay", f"{creditor} {uuid.uuid4().hex} {transfer_count}"))

    def read_balance(self) -> tuple[int, bool]:
        balance, is_frozen = self._run_step("balance")
        return balance, is_frozen

    def count_waiting_transfers(self) -> int:
        return int(self._run_step("queue"))

    def read_receipt(self, position: int) -> int:
        return int(self._run_step("receipt", position))

    def count_members(self) -> int:
        return int(self._run_step("members"))
