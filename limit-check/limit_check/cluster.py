"""Nodes and gateways on loopback, each with a limit on its memory."""

import contextlib
import json
import os
import random
import re
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import requests

import meridel
from meridel import KeyRole
from meridel.formats import CurrencyDefinition, GenesisAccount, Member

MEMORY_LIMIT_BYTES = 2 << 30
#: Only a hang reaches it.
HANG_TIMEOUT_S = 900
GATEWAY_TOKEN = "0123456789abcdef" * 4
OPENING_BALANCE = 10**9
_PORTS_PER_NODE = 3
#: Below the ephemeral ports and the promise check's, so that neither takes the port of a stopped node.
_DEFAULT_PORTS = "10000-26000"


def format_voter(index: int) -> str:
    return f"B{index + 1:03}ZZT0"


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = HANG_TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s until {description}")
        time.sleep(0.05)


class Cluster:
    """A new consortium. Leaving its context kills its processes."""

    def __init__(self, binary: Path, directory: Path, voter_count: int, currencies: Sequence[str]) -> None:
        self.binary, self.directory = binary.resolve(), directory
        self.voters = [format_voter(index) for index in range(voter_count)]
        self.genesis_path = directory / "genesis.json"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._port_reservations: list[socket.socket] = []
        self.base_ports = {bank: self.reserve_ports() for bank in self.voters}
        for bank, port in self.base_ports.items():
            self.generate_keys(bank, "--host", "127.0.0.1", "--base-port", port)
        # `genesis create` takes only the codes of ISO 4217, which are fewer than a ledger can have.
        accounts_path = directory / "accounts.csv"
        accounts_path.write_text(f"bank,currency,balance,credit_limit\n{self.voters[0]},EUR,0,0\n")
        self.run_command(
            *("genesis", "create", "--name", "Limits", "--accounts", accounts_path),
            *("--output", self.genesis_path, *(directory / bank / "member.json" for bank in self.voters)),
        )
        genesis = replace(
            meridel.read_genesis(self.genesis_path),
            currencies=tuple(
                CurrencyDefinition(code, 0 if code == "JPY" else 2) for code in sorted(currencies)
            ),
            accounts=tuple(
                GenesisAccount(bank, code, OPENING_BALANCE, 0)
                for bank in self.voters
                for code in sorted(currencies)
            ),
        )
        self.genesis_path.write_text(meridel.format_json(genesis))
        self.chain_id = genesis.compute_chain_id()
        for bank in self.voters:
            self.initialize_bank(bank)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self.processes):
            self.kill_process(name)
        for reservation in self._port_reservations:
            reservation.close()

    def reserve_ports(self) -> int:
        """Returns the first of three free ports. As in a devnet, a UDP socket reserves them."""
        first, last = map(int, os.environ.get("LIMIT_CHECK_PORTS", _DEFAULT_PORTS).split("-"))
        candidates = range(first, last - 1, _PORTS_PER_NODE)
        for port in random.SystemRandom().sample(candidates, len(candidates)):
            with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
                reservation = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                reservation.bind(("127.0.0.1", port))
                for offset in range(_PORTS_PER_NODE):
                    with socket.socket() as probe:
                        probe.bind(("127.0.0.1", port + offset))
                stack.pop_all()
                self._port_reservations.append(reservation)
                return port
        raise OSError(f"no {_PORTS_PER_NODE} consecutive ports from {first} to {last} are free")

    def _build_command(self, arguments: Sequence[object]) -> list[str]:
        return ["prlimit", f"--data={MEMORY_LIMIT_BYTES}", str(self.binary), *map(str, arguments)]

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = self._build_command([*arguments, "--json"])
        return subprocess.run(command, capture_output=True, text=True, timeout=10 * HANG_TIMEOUT_S)

    def run_command(self, *arguments: object) -> Any:
        result = self.try_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(
                f"meridel {arguments[0]} exited with {result.returncode}: {result.stderr[-500:]}"
            )
        return json.loads(result.stdout)

    def generate_keys(self, bank: str, *options: object) -> None:
        self.run_command("keys", "generate", "--bank", bank, "--directory", self.directory / bank, *options)

    def initialize_bank(self, bank: str) -> None:
        self.run_command(
            *("init", "--directory", self.directory / bank, "--genesis", self.genesis_path),
            *("--fingerprint", self.chain_id.hex(), "--business-time-zone", "UTC"),
        )

    def read_member(self, bank: str) -> Member:
        content = json.loads((self.directory / bank / "member.json").read_bytes())
        return meridel.parse_json(Member, json.dumps(content["member"]))

    def get_client_config(self, bank: str) -> Path:
        return self.directory / bank / "client.toml"

    def get_key_path(self, bank: str, role: KeyRole) -> Path:
        return self.directory / bank / "keys" / f"{role}.key"

    def open_client(self, bank: str, timeout_s: float = HANG_TIMEOUT_S) -> meridel.Client:
        return meridel.Client.from_config_file(self.get_client_config(bank), timeout=timeout_s)

    def start_process(self, name: str, *arguments: object) -> None:
        with (self.directory / f"{name}.log").open("wb") as log:
            command = self._build_command(arguments)
            self.processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None or "panicked" in self.read_log(name):
                raise RuntimeError(f"{name} has crashed ({process.poll()}): {self.read_log(name)[-1000:]}")

    def read_peak_memory(self) -> dict[str, int]:
        """Returns the largest resident size of each process, in MiB."""
        texts = {name: Path(f"/proc/{item.pid}/status").read_text() for name, item in self.processes.items()}
        return {name: int(text.partition("VmHWM:")[2].split()[0]) >> 10 for name, text in texts.items()}

    def start_nodes(self, banks: Sequence[str]) -> None:
        for bank in banks:
            self.start_process(bank, "node", "--config", self.directory / bank / "node.toml")
        for bank in banks:
            config = self.get_client_config(bank)
            self.run_command("node-status", "--config", config, "--wait", "--timeout-s", HANG_TIMEOUT_S)

    def start_gateway(self, bank: str, client_config: Path) -> str:
        """Returns its URL once it listens. The name of its process is `gateway-BANK`."""
        name, config_path = f"gateway-{bank}", self.directory / bank / "gateway.toml"
        settings = f'client = "{client_config.name}"\ntokens = ["gateway.token"]\nlisten = "127.0.0.1:0"\n'
        config_path.write_text(settings)
        token_path = config_path.with_name("gateway.token")
        token_path.touch(0o600)
        token_path.write_text(GATEWAY_TOKEN)
        self.start_process(name, "gateway", "--config", config_path)

        def find_urls() -> list[str]:
            self.check_processes()
            return re.findall(r"^ready (\S+)\n", self.read_log(name), re.MULTILINE)

        wait_until(find_urls, f"{name} listens")
        return find_urls()[0]


def open_http_session(token: str) -> requests.Session:
    session = requests.Session()
    session.trust_env = False
    session.headers["Authorization"] = f"Bearer {token}"
    return session
