"""Founds a cluster on loopback, with the commands of docs/operations.md."""

import itertools
import json
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from promise_check.formats.certificates import EpochChain
from promise_check.formats.keys import load_key
from promise_check.hosts.link_proxy import LinkProxy
from promise_check.hosts.loop_disk import LoopDisk
from promise_check.hosts.processes import Gateway, Node
from promise_check.http_client import send_request
from promise_check.json_types import JsonObject
from promise_check.runtime import wait_until
from promise_check.specification import CURRENCIES, RULES_VERSION


def find_libfaketime() -> str | None:
    paths = [os.environ.get("LIBFAKETIME"), *map(str, Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))]
    return next((path for path in paths if path and Path(path).exists()), None)


class Cluster:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        voter_count: int,
        fault_bound: int,
        base_port: int,
        extra_config: str = "",
        libfaketime: str | None = None,
        opening_balance: str = "2000.00",
        max_genesis_version: int = RULES_VERSION,
        scheme: str = "ed25519",
    ) -> None:
        self.binary, self.directory, self.base_port = str(binary), Path(directory), base_port
        self.fault_bound, self.extra_config, self.libfaketime = fault_bound, extra_config, libfaketime
        self.unexpected_exits: list[str] = []
        self.clones: list[Node] = []
        self.gateways: list[Gateway] = []
        self.disks: list[LoopDisk] = []
        self.proxy: LinkProxy | None = None
        # clock_offset_s is that of the voters, and true_offset_s that of the gateways. They differ while
        # ledger time runs ahead.
        self.clock_offset_s, self.true_offset_s, self.max_clock_ms, self.true_step_time = 0.0, 0.0, 0.0, 0.0
        self.previous_true_offset_s = 0.0
        self.nodeless_banks: list[str] = []
        self.registration_times: dict[str, float] = {}
        self.lab_binary, self.key_counter = binary.with_name("meridel-lab"), itertools.count(2)
        self.is_gateway_focused, self.port_span = False, 3 * max(11, voter_count)
        self.banks = [f"B{index + 1:03}ZZT0" for index in range(voter_count)]
        self.nodes = [
            Node(self, bank, self.directory / bank, base_port + 3 * index)
            for index, bank in enumerate(self.banks)
        ]
        for port in range(base_port, base_port + 3 * voter_count):
            socket.create_server(("127.0.0.1", port)).close()
        self.directory.mkdir(parents=True, exist_ok=True)
        rows = [
            f"{bank},{currency},{opening_balance},100.00" for bank in self.banks for currency in CURRENCIES
        ]
        (self.directory / "accounts.csv").write_text(
            "\n".join(["bank,currency,balance,credit_limit", *rows]) + "\n"
        )
        for node in self.nodes:
            self.run_command(
                "keys",
                "generate",
                "--bank",
                node.bank,
                "--directory",
                node.directory,
                "--host",
                "127.0.0.1",
                "--base-port",
                node.port,
                "--signature-scheme",
                scheme,
            )
        self.chain_id = json.loads(
            self.run_command(
                "genesis",
                "create",
                "--json",
                "--name",
                "check",
                "--accounts",
                "accounts.csv",
                "--fault-bound",
                fault_bound,
                "--output",
                "genesis.json",
                *(node.directory / "member.json" for node in self.nodes),
            ).stdout
        )["fingerprint"]
        self.genesis = json.loads((self.directory / "genesis.json").read_text())
        self.program_rules_version: int = self.genesis["version"]
        if max_genesis_version < self.program_rules_version:
            self.genesis["version"] = max_genesis_version
            (self.directory / "genesis.json").write_text(json.dumps(self.genesis))
            self.chain_id = EpochChain(self.genesis).chain_id
        for node in self.nodes:
            self.run_command(
                "init",
                "--directory",
                node.directory,
                "--genesis",
                "genesis.json",
                "--fingerprint",
                self.chain_id,
            )
        self.payment_keys = {node.bank: load_key(node.directory / "keys/payment.key") for node in self.nodes}
        self.governance_keys = {
            node.bank: load_key(node.directory / "keys/governance.key") for node in self.nodes
        }

    def add_gateways(self, gateway_count: int) -> None:
        nodes = [self.nodes[0], self.nodes[-1], self.nodes[1]][:gateway_count]
        first_port = self.base_port + 3 * self.port_span + 1
        self.gateways = [
            Gateway(self, node.bank, node.directory, first_port + index) for index, node in enumerate(nodes)
        ]

    def start_proxy(self) -> None:
        self.proxy = LinkProxy(
            self.directory, len(self.nodes), self.base_port + 3 * self.port_span, self.base_port
        )

    def build_peer_config(self, bank: str) -> str:
        source_index = self.banks.index(bank)
        return "".join(
            f'[network.peers.{peer}]\naddress = "127.1.{source_index + 1}.{index + 1}:{self.proxy.port}"\n'
            for index, peer in enumerate(self.banks)
            if self.proxy and peer != bank
        )

    def run_command(
        self, *arguments: Any, check: bool = True, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            cwd=self.directory,
            check=check,
            capture_output=True,
            text=True,
            **options,
        )

    def generate_key(self, node: Node, role: str) -> tuple[Path, JsonObject]:
        """Returns the path of a new secret key, and its public key with the proof of possession."""
        name = f"{role}-{next(self.key_counter)}"
        secret_path, public_path = node.directory / f"keys/{name}.key", node.directory / f"{name}.json"
        self.run_command(
            "keys",
            "rotate",
            "--bank",
            node.bank,
            "--role",
            role,
            "--genesis",
            "genesis.json",
            "--key-output",
            secret_path,
            "--public-output",
            public_path,
        )
        key = json.loads(public_path.read_text())["key"]
        return secret_path, key["voting"] if role == "voting" else key["other"]["key"]

    def start_nodes(self) -> bool | None:
        for node in self.nodes:
            node.ensure_running()
        return wait_until(lambda: all(node.is_healthy() for node in self.nodes), 30)

    def stop_nodes(self) -> None:
        for node in self.nodes + self.clones + self.gateways:
            node.kill_process()
        if self.proxy:
            self.proxy.process.kill()
            self.proxy.process.wait()
        for disk in self.disks:
            disk.unmount_image()

    def describe_nodes(self) -> str:
        names = [
            "phase",
            "data_loss_id",
            "epoch",
            "view",
            "ledger_size",
            "missing_entry_count",
            "mempool_count",
            "halt",
        ]
        return "; ".join(
            f"{node.bank}={status and [status[name] for name in names]}"
            for node in self.nodes
            for status in [node.get_status()]
        )

    def fetch_history(self, node: Node, end_position: int) -> Iterator[JsonObject]:
        """Yields the entries below `end_position` from `node`, and stops early after 30 s without a page."""
        position = 0
        while position < end_position:

            def fetch_page(position: int = position) -> Any:
                return send_request(
                    node.port + 2, f"/v1/history?position={position}&limit=2000", timeout_s=20
                )[1].get("entries")

            if not (entries := wait_until(fetch_page, 30, 0.2)):
                return
            yield from entries[: end_position - position]
            position += len(entries)
