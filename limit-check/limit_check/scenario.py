"""Banks without a running node use a full ledger."""

import contextlib
import functools
import re
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from meridel import KeyRole

from .cluster import Cluster
from .full_ledger import FullLedger, Size
from .interfaces import CommandLine, Gateway, Interface, Python
from .link import Link

MEMBER_WITHOUT_NODE = "NNNNDEFF"
INTERFACES: dict[str, type[Interface]] = {"cli": CommandLine, "gateway": Gateway, "python": Python}
SLOW_BYTES_PER_SECOND = 250_000


@dataclass(frozen=True)
class Step:
    name: str
    duration_s: float
    sent_bytes: int
    received_bytes: int
    error: str | None


class Scenario:
    """Every listener needs an access key, as between hosts, and clients reach it through `link`."""

    def __init__(self, cluster: Cluster, link: Link, size: Size, report_step: Callable[[Step], None]) -> None:
        self.cluster, self.link, self._report_step = cluster, link, report_step
        self.stopped_voter = cluster.voters[-1]
        self.listen_ports = {bank: cluster.reserve_ports() for bank in cluster.voters}
        cluster.generate_keys(MEMBER_WITHOUT_NODE, "--no-node")
        cluster.initialize_bank(MEMBER_WITHOUT_NODE)
        for bank in (*cluster.voters, MEMBER_WITHOUT_NODE):
            path = cluster.get_client_config(bank)
            path.write_text("protect_loopback = true\n" + path.read_text())
        for bank, port in self.listen_ports.items():
            path = cluster.directory / bank / "node.toml"
            text = path.read_text().replace("protect_loopback = false", "protect_loopback = true")
            text = re.sub(r"(stream_listen = .*:)\d+", rf"\g<1>{port + 1}", text)
            path.write_text(re.sub(r"(http_listen = .*:)\d+", rf"\g<1>{port + 2}", text))
        stream_ports = {bank: self.listen_ports[bank] + 1 for bank in cluster.voters[:-1]}
        self.ledger = FullLedger(cluster, size, stream_ports, MEMBER_WITHOUT_NODE)

    def start_nodes(self, banks: list[str]) -> None:
        for bank in banks:
            for offset in (1, 2):
                self.link.add_proxy(self.cluster.base_ports[bank] + offset, self.listen_ports[bank] + offset)
        self.cluster.start_nodes(banks)

    def fill_ledger(self) -> None:
        self.start_nodes(self.cluster.voters)
        self.cluster.kill_process(self.stopped_voter)
        for offset in (1, 2):
            self.link.remove_proxy(self.cluster.base_ports[self.stopped_voter] + offset)
        self.ledger.fill_ledger()

    def run_step(self, name: str, action: Callable[[], object], expected: object) -> None:
        start_time, link, error = time.monotonic(), self.link, None
        sent_bytes, received_bytes = link.uplink.byte_count, link.downlink.byte_count
        try:
            if (result := action()) != expected:
                error = f"the result is {result!r:.200}, expected {expected!r:.200}"
        except (AssertionError, OSError, RuntimeError) as exception:
            error = str(exception)
        sent_bytes, received_bytes = (
            link.uplink.byte_count - sent_bytes,
            link.downlink.byte_count - received_bytes,
        )
        self._report_step(Step(name, time.monotonic() - start_time, sent_bytes, received_bytes, error))
        self.cluster.check_processes()

    def use_interface(self, bank: str, interface_name: str, bytes_per_second: int | None) -> None:
        """Starts without any state, and leaves the bank unfrozen and without waiting transfers."""
        ledger, size, creditor = self.ledger, self.ledger.size, self.ledger.members[-1]
        prefix = f"{bank} {interface_name} {'slow' if bytes_per_second else 'fast'}"
        key_path = self.cluster.get_key_path(bank, KeyRole.GOVERNANCE)
        ledger.queue_transfers({bank: size.bank_waiting_count}, creditor)
        self.link.bytes_per_second = None
        controller = CommandLine(self.cluster, bank)
        balance = controller.read_balance()[0]
        self.link.bytes_per_second = bytes_per_second
        interface = INTERFACES[interface_name](self.cluster, bank)

        def run_step(name: str, action: Callable[[], object], expected: object) -> None:
            self.run_step(f"{prefix}: {name}", action, expected)

        def pay(name: str, transfer_count: int, outcome: str = "settled") -> None:
            run_step(name, lambda: interface.pay(creditor, transfer_count), [outcome] * transfer_count)

        pay("first payment", 1)
        run_step("balance", interface.read_balance, (balance - 1, False))
        run_step("queue", interface.count_waiting_transfers, size.bank_waiting_count)
        if isinstance(interface, CommandLine | Python):
            run_step("members", interface.count_members, size.member_count)
        for name, position in zip(("batch", "resolution"), ledger.large_positions, strict=True):
            run_step(
                f"receipt of the largest {name}",
                functools.partial(interface.read_receipt, position),
                position,
            )
        pay("largest batch", size.transfer_count)
        ledger.change_epoch()
        pay("payment in the next epoch", 1)
        # Only the command line can freeze. In an emergency, it may run on a host without any state.
        freezer = CommandLine(self.cluster, bank) if interface_name == "cli" else controller
        run_step("freeze", lambda: freezer.run_command("freeze", "--key", key_path)["is_frozen"], True)
        run_step(
            "balance in the next epoch", interface.read_balance, (balance - 2 - size.transfer_count, True)
        )
        pay("frozen payment", 1, "debtor_frozen")
        run_step("unfreeze", lambda: freezer.run_command("unfreeze", "--key", key_path)["is_frozen"], False)
        if isinstance(interface, Gateway):
            self.cluster.kill_process(f"gateway-{bank}")

    def restart_stopped_voter(self) -> None:
        self.link.bytes_per_second = None
        self.run_step("the stopped voter catches up", lambda: self.start_nodes([self.stopped_voter]), None)


@contextlib.contextmanager
def open_scenario(
    binary: Path, directory: Path, voter_count: int, size: Size, report_step: Callable[[Step], None]
) -> Iterator[Scenario]:
    with (
        Cluster(binary, directory, voter_count, size.list_currencies()) as cluster,
        contextlib.closing(Link()) as link,
    ):
        scenario = Scenario(cluster, link, size, report_step)
        scenario.fill_ledger()
        yield scenario
