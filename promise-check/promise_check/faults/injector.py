"""Single faults of processes, disks, links and clocks."""

import bisect
import collections
import functools
import itertools
import json
import os
import random
import resource
import shutil
import signal
import socket
import struct
import threading
import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import ClassVar

from promise_check.clients.gateway_workload import GatewayWorkload
from promise_check.clients.governance import Governance
from promise_check.clients.node_workload import Workload
from promise_check.clients.scenarios import ScenarioWorkload
from promise_check.hosts.cluster import Cluster
from promise_check.hosts.processes import Gateway, Node
from promise_check.http_client import LYING_PORTS
from promise_check.json_types import JsonObject
from promise_check.limits import PROGRESS_TIMEOUT_S
from promise_check.runtime import wait_until
from promise_check.specification import PAGE_BYTES, PAGE_PAYLOAD_BYTES

LIAR_BEHAVIORS = [
    "equivocating-leader",
    "forking-leader",
    "double-voter",
    "flag-forger",
    "vote-withholder",
    "slow-leader:200",
    "censor-proofs",
    "proposal-tamperer",
    "relay-dropper",
    "lying-server",
    "lying-server",
    "extreme-values",
]
# The behaviors that sign two statements for one view, height and kind. `extreme-values` signs altered copies
# of its proposals and votes.
EQUIVOCATING_BEHAVIORS = {"equivocating-leader", "double-voter", "extreme-values"}


class FaultInjector:
    """Each fault returns a description, and adds to undo_actions what ends it."""

    DISK_FAULTS: ClassVar = [
        "empty_disk",
        "old_disk",
        "restore_backup",
        "flip_bytes",
        "truncate_file",
        "delete_file",
        "clone_node",
    ]
    LIAR_FAULTS: ClassVar = ["start_liar"]
    POWER_FAULTS: ClassVar = ["cut_power", "cut_all_power"]
    PROCESS_FAULTS: ClassVar = [
        "kill_nodes",
        "kill_all",
        "kill_leader",
        "pause_nodes",
        "pause_leader",
        "limit_descriptors",
        "limit_file_size",
        "idle_connections",
        "damage_live_pages",
    ]
    GATEWAY_FAULTS: ClassVar = [
        "kill_gateway",
        "kill_gateway",
        "pause_gateway",
        "delete_index",
        "restore_journal",
        "restore_journal",
        "lose_journal",
        "damage_journal",
        "limit_journal_size",
        "jump_gateway_clock",
    ]
    CLOCK_FAULTS: ClassVar = ["jump_clock", "advance_all_clocks"]
    LINK_FAULTS: ClassVar = [
        "partition_nodes",
        "partition_leader",
        "cut_one_way",
        "cut_random_links",
        "limit_links",
    ]

    def __init__(
        self,
        cluster: Cluster,
        workload: Workload,
        gateway_workload: GatewayWorkload,
        scenarios: ScenarioWorkload,
        governance: Governance,
        seed: int,
        skipped_faults: Collection[str] = (),
    ) -> None:
        self.cluster, self.workload, self.governance = cluster, workload, governance
        self.gateway_workload, self.scenarios = gateway_workload, scenarios
        self.generator = random.Random(f"{seed}-nemesis")
        self.fault_counts: collections.Counter[str] = collections.Counter()
        self.undo_actions: list[Callable[[], object]] = []
        self.can_fail_over = bool(cluster.gateways) and "fail_over_gateway" not in skipped_faults
        self.disk_faults = [
            name
            for name in self.DISK_FAULTS + self.LIAR_FAULTS * 3 * cluster.lab_binary.exists()
            if name not in skipped_faults
        ]
        self.process_faults = [
            name
            for name in self.PROCESS_FAULTS
            + self.CLOCK_FAULTS * bool(cluster.libfaketime)
            + self.LINK_FAULTS * 2 * bool(cluster.proxy)
            + self.GATEWAY_FAULTS * bool(cluster.gateways)
            + (self.GATEWAY_FAULTS * 3 + self.CLOCK_FAULTS[1:] * 3 * bool(cluster.libfaketime))
            * cluster.is_gateway_focused
            + self.POWER_FAULTS * 3 * bool(cluster.disks)
            if name not in skipped_faults
        ]
        self.can_reset_time = bool(cluster.libfaketime) and "reset_time" not in skipped_faults
        # (node, file, offset, original byte, a position that depends on the page)
        self.damaged_pages: list[tuple[Node, Path, int, bytes, int]] = []
        self.burst_threads: list[threading.Thread] = []
        self.intact_nodes: list[Node] = []
        self.skewed_nodes: list[Node] = []
        # lies holds each period in which a liar or a clone could sign conflicting statements.
        self.lies: list[JsonObject] = []
        self.stalls: list[str] = []
        self.heal_times: list[float] = []
        self.degraded_times: list[float] = []
        self.gateway_times: list[tuple[str, float, object]] | None = (
            None if "gateway_progress" in skipped_faults else []
        )
        # start_delays holds, for each heal, the seconds to the (n - f)th start of a voter and to the last
        # start of a node.
        self.start_delays: list[tuple[float, float]] = []
        # (resident MiB, file descriptor count)
        self.peak_usage: tuple[int, ...] = (0, 0)
        self.memory_samples: dict[object, list[int]] = collections.defaultdict(list)

    def sample_usage(self) -> None:
        """Records the resident memory of each node process every second, until the clients stop."""
        while not self.workload.is_stopped:
            for node in self.cluster.nodes:
                process, usage = node.process, node.get_resource_usage()
                self.peak_usage = tuple(map(max, self.peak_usage, usage))
                if usage[0]:
                    self.memory_samples[process].append(usage[0])
            time.sleep(1)

    def damage_live_pages(self, node: Node) -> str:
        """Flips a bit in up to three pages of the history of a running node, which must repair them."""
        history_directory, names = node.data_directory / "history", []
        paths = {
            name: sorted(history_directory.glob(f"{name}-*")) for name in ("entries", "entry-offsets", "tree")
        }
        if (
            node.is_exit_expected
            or any(history_directory.glob("suffix-*"))
            or any(len(matches) != 1 for matches in paths.values())
        ):
            return ""
        pages = paths["entry-offsets"][0].read_bytes()
        data = b"".join(
            pages[start : start + PAGE_PAYLOAD_BYTES]
            for start in range(0, len(pages) - PAGE_BYTES + 1, PAGE_BYTES)
        )
        end_offsets = struct.unpack_from(f"<{len(data) // 8}Q", data)
        for name in self.generator.sample(list(paths), self.generator.randint(1, 3)):
            # The second half of a file can be newer than the checkpoint, and a start then discards it.
            if not (page_count := paths[name][0].stat().st_size // PAGE_BYTES // 2):
                continue
            page = self.generator.randrange(page_count)
            middle = int((page + 0.5) * PAGE_PAYLOAD_BYTES)
            position = {
                "entries": bisect.bisect(end_offsets, middle),
                "entry-offsets": middle // 8,
                "tree": middle // 4,
            }[name]
            if position >= len(end_offsets):
                continue
            with paths[name][0].open("r+b") as file:
                offset = page * PAGE_BYTES + self.generator.randrange(PAGE_BYTES)
                original = os.pread(file.fileno(), 1, offset)
                os.pwrite(file.fileno(), bytes([original[0] ^ 1 << self.generator.randrange(8)]), offset)
            self.damaged_pages.append((node, paths[name][0], offset, original, position))
            names.append(f"{name}:{page}")
        return ",".join(names)

    def is_page_repaired(self, node: Node, path: Path, offset: int, original: bytes, position: int) -> bool:
        """Reads a receipt that depends on the page, so that the node finds the damage. Compares the byte."""
        has_receipt = self.workload.read_old_receipt(self.generator, node, position)
        with path.open("rb") as file:
            return bool(has_receipt) and os.pread(file.fileno(), 1, offset) == original

    def inject_link_fault(self, name: str, nodes: list[Node]) -> str:
        cluster, generator, proxy = self.cluster, self.generator, self.cluster.proxy
        assert proxy
        indexes, selected = range(len(cluster.nodes)), {cluster.nodes.index(node) for node in nodes}
        self.undo_actions.append(proxy.restore_links)
        if name == "limit_links":
            rate = generator.choice([250_000, 1_250_000, 3_000_000])
            for index in generator.choice([indexes, selected]):
                proxy.set_rate(index, rate)
            return f"{rate} B/s"
        if name == "partition_nodes" and generator.random() < 0.3:
            selected = set(generator.sample(indexes, len(indexes) // 2))
        mode, is_outbound = (
            proxy.STALLED if name == "cut_one_way" else generator.choice([proxy.STALLED, proxy.RESET]),
            generator.random() < 0.5,
        )
        for source, target in itertools.permutations(indexes, 2):
            if name == "cut_random_links":
                is_cut = generator.random() < 0.2
            else:
                is_cut = (source in selected) != (target in selected) and (
                    name != "cut_one_way" or (source in selected) == is_outbound
                )
            if is_cut:
                proxy.set_mode(source, target, mode)
        return f"mode {mode} " + ",".join(cluster.banks[index][:4] for index in sorted(selected))

    def set_common_clock(self, offset_s: float, is_true_time: bool = False) -> None:
        """Sets the voters' clocks, and with `is_true_time` also those of the gateways."""
        self.cluster.max_clock_ms = max(
            self.cluster.max_clock_ms, (time.time() + max(offset_s, self.cluster.clock_offset_s) + 2) * 1000
        )
        self.cluster.clock_offset_s = offset_s
        if is_true_time:
            self.cluster.previous_true_offset_s = self.cluster.true_offset_s
            self.cluster.true_offset_s, self.cluster.true_step_time = offset_s, time.monotonic()
        for node in self.cluster.nodes + self.cluster.clones + self.cluster.gateways:
            node.set_clock_offset(0)

    def record_lie(self, node: Node) -> JsonObject:
        """Records that the voting key of `node` may sign conflicting statements from now on.

        The caller sets `end` once that process is killed.
        """
        # A node that lags signs in its own epoch. A certificate of an epoch shows that no quorum can return
        # to an earlier one.
        status = node.get_status()
        node_epoch = (
            status["epoch"]
            if status
            else max(
                (sample[1] for sample in self.workload.status_samples.copy() if sample[0] == node.bank),
                default=0,
            )
        )
        certified_epoch = max((answer["epoch"] for answer in self.workload.answers[-1000:]), default=0)
        self.lies.append(
            {"bank": node.bank, "first_epoch": min(node_epoch, certified_epoch), "end": float("inf")}
        )
        return self.lies[-1]

    def start_liar(self, node: Node) -> str:
        """Runs `node` in meridel-lab with one or two lying behaviors, until the heal."""
        behavior, ports = (
            "+".join(sorted(set(self.generator.sample(LIAR_BEHAVIORS, self.generator.choice([1, 1, 2]))))),
            {node.port + 2},
        )
        lie = self.record_lie(node) if EQUIVOCATING_BEHAVIORS.intersection(behavior.split("+")) else {}
        node.kill_process()
        (node.directory / "link-faults.json").write_text(json.dumps({"behavior": behavior}))
        LYING_PORTS.update(ports)
        node.behavior = behavior
        node.start_process()

        def stop_liar() -> None:
            node.kill_process()
            lie["end"] = time.monotonic()
            time.sleep(0.2)
            node.behavior = None
            LYING_PORTS.difference_update(ports)
            node.start_process()

        self.undo_actions.append(stop_liar)
        return behavior

    def cut_power(self, hosts: Sequence[Node]) -> str:
        """Kills the processes of `hosts` together, and discards what they have not synced."""
        for host in hosts:
            host.send_signal(signal.SIGSTOP)
        for host in hosts:
            host.get_disk().drop_unsynced_writes()
        for host in hosts:
            host.kill_process()
        for host in hosts:
            host.get_disk().remount_image()
        return ",".join(host.bank[:4] + "g" * isinstance(host, Gateway) for host in hosts)

    def copy_disk(self, node: Node, destination: Path) -> None:
        """Copies the data directory of a stopped process, as a file system snapshot would."""
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree(destination, ignore_errors=True)
        shutil.copytree(node.data_directory, destination, ignore=shutil.ignore_patterns("damaged"))
        node.send_signal(signal.SIGCONT)

    def damage_file(self, path: Path, name: str) -> None:
        generator = self.generator
        if name == "delete_file":
            path.unlink()
        elif name == "truncate_file":
            os.truncate(path, generator.randrange(path.stat().st_size))
        else:
            with path.open("r+b") as file:
                for _ in range(generator.choice([1, 1, 8])):
                    offset = generator.randrange(path.stat().st_size)
                    os.pwrite(
                        file.fileno(),
                        bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)]),
                        offset,
                    )

    def replace_journal(self, gateway: Gateway, uses_backup: bool) -> None:
        with gateway.lock:
            gateway.is_restoring = True
        gateway.kill_process()
        wait_until(lambda: not gateway.request_count, PROGRESS_TIMEOUT_S)
        backup_directory, gateway.is_exit_expected = gateway.directory / "journal-backup", False
        self.scenarios.restore_journal(
            gateway, backup_directory if uses_backup and backup_directory.exists() else None
        )

    def inject_disk_fault(self, name: str, node: Node) -> str:
        generator = self.generator
        if name == "start_liar":
            return self.start_liar(node)
        if name == "clone_node":
            clone = Node(
                self.cluster,
                node.bank,
                node.directory / "clone",
                self.cluster.base_port + 2 * self.cluster.port_span + 3 * self.cluster.nodes.index(node),
            )
            lie = self.record_lie(node)
            self.copy_disk(node, clone.data_directory)
            shutil.copytree(node.directory / "keys", clone.directory / "keys", dirs_exist_ok=True)
            shutil.copy(node.directory / "genesis.json", clone.directory)
            if self.cluster.libfaketime:
                clone.set_clock_offset(0)
            clone.start_process()
            self.cluster.clones.append(clone)

            def stop_clone() -> None:
                self.cluster.clones.remove(clone)
                clone.kill_process()
                lie["end"] = time.monotonic()

            self.undo_actions.append(stop_clone)
            return ""
        node.kill_process()
        if name in ("empty_disk", "old_disk", "restore_backup"):
            shutil.rmtree(node.data_directory)
            if name == "old_disk":
                shutil.copytree(node.directory / "snapshot", node.data_directory)
            elif name == "restore_backup":
                self.cluster.run_command(
                    "restore",
                    "--node-config",
                    node.directory / "node.toml",
                    "--backup-directory",
                    node.directory / "backup",
                )
            if name == "old_disk" and node.disk:
                node.disk.sync_files()
            node.start_process()
            return ""
        paths = sorted(
            path
            for path in node.data_directory.rglob("*")
            if path.is_file() and path.stat().st_size and "damaged" not in path.parts
        )
        self.damage_file(path := generator.choice(paths), name)
        # Damage can stay unread for the rest of the run, and the node stops by design when it reads it.
        node.is_exit_expected = True
        node.start_process()
        return str(path.relative_to(node.data_directory))

    def inject_gateway_fault(self, name: str) -> str:
        cluster, generator = self.cluster, self.generator
        gateway = generator.choice(cluster.gateways)
        if name == "kill_gateway":
            gateway.kill_process()
            self.undo_actions.append(gateway.ensure_running)
        elif name == "jump_gateway_clock":
            if not cluster.libfaketime:
                return "skipped"
            gateway.set_clock_offset(
                generator.choice([1, -1]) * generator.choice([100, 600, 86400, 8 * 86400, 400 * 86400])
            )
            self.undo_actions.append(lambda: gateway.set_clock_offset(0))
        elif name in ("restore_journal", "lose_journal", "damage_journal", "limit_journal_size") and (
            gateway.is_restoring or gateway.is_exit_expected
        ):
            return "skipped"
        elif name in ("restore_journal", "lose_journal"):
            self.replace_journal(gateway, name == "restore_journal")
        elif name == "damage_journal":
            gateway.kill_process()
            paths = [
                path
                for path in gateway.state_directory.glob("*/journal-*")
                if path.is_file() and path.stat().st_size
            ]
            if not paths:
                return "skipped"
            self.damage_file(
                path := generator.choice(paths),
                damage := generator.choice(["flip_bytes", "flip_bytes", "truncate_file", "delete_file"]),
            )
            gateway.is_exit_expected = True
            gateway.start_process()
            # Damage can stay unread, so the operator restores a backup whether or not the gateway has exited.
            self.undo_actions += [lambda: self.replace_journal(gateway, True), lambda: time.sleep(1)]
            return f"{gateway.bank[:4]} {damage} {path.name}"
        elif name == "limit_journal_size":
            if not (process := gateway.process) or not gateway.is_running():
                return "skipped"
            limits, gateway.is_exit_expected = resource.prlimit(process.pid, resource.RLIMIT_FSIZE), True
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (4096, limits[1]))

            def restore_limit() -> None:
                if process.poll() is None:
                    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, limits)
                    time.sleep(0.5)
                gateway.ensure_running()
                gateway.is_exit_expected = False

            self.undo_actions.append(restore_limit)
        elif name == "pause_gateway":
            gateway.send_signal(signal.SIGSTOP)
            self.undo_actions.append(lambda: gateway.send_signal(signal.SIGCONT))
        else:
            for path in gateway.state_directory.glob("*/history-*"):
                shutil.rmtree(path, ignore_errors=True)
        return gateway.bank[:4]

    def inject_process_fault(self, name: str, target_nodes: list[Node] | None = None) -> str:
        cluster, generator = self.cluster, self.generator
        nodes = target_nodes or generator.sample(cluster.nodes, generator.randint(1, cluster.fault_bound + 1))
        if name == "damage_live_pages":
            count = generator.randint(1, max(1, len(self.intact_nodes) - 1))
            nodes, self.intact_nodes = self.intact_nodes[1:][:count], []
            return (
                " ".join(
                    f"{node.bank[:4]}:{pages}" for node in nodes if (pages := self.damage_live_pages(node))
                )
                or "skipped"
            )
        if name == "start_liar":
            return ",".join(f"{node.bank[:4]} {self.start_liar(node)}" for node in nodes)
        if name in self.POWER_FAULTS:
            return self.cut_power(
                cluster.nodes + cluster.gateways
                if name == "cut_all_power"
                else nodes + cluster.gateways[: generator.randrange(3)]
            )
        if name in self.GATEWAY_FAULTS:
            return self.inject_gateway_fault(name)
        if name == "advance_all_clocks":
            # The common clock moves to 2 s before a later midnight, which ends date windows under load.
            day_count = generator.choice([1, 1, 1, 2, 3, 5, 6, 7, 8, 9, 40, 95])
            self.set_common_clock(
                cluster.clock_offset_s + int(day_count * 86400 - (self.workload.get_time() + 3) % 86400 + 1),
                is_true_time=True,
            )
            return f"{day_count} days"
        if name.endswith("_leader") and not target_nodes:
            status = next(filter(None, (node.get_status() for node in cluster.nodes)), None)
            nodes = [cluster.nodes[cluster.banks.index(status["leader"])]] if status else nodes
        if name in self.LINK_FAULTS:
            return self.inject_link_fault(name, nodes)
        if name == "jump_clock":
            # A quorum of clocks that are ahead would need a reset of time, so only f nodes have wrong clocks
            # in a round.
            nodes = self.skewed_nodes
        nodes = cluster.nodes if name == "kill_all" else nodes
        for node in nodes:
            if name.startswith("kill_"):
                node.kill_process()
            elif name.startswith("pause_"):
                node.send_signal(signal.SIGSTOP)
                self.undo_actions.append(functools.partial(node.send_signal, signal.SIGCONT))
            elif name == "jump_clock":
                node.set_clock_offset(
                    generator.choice([1, -1]) * generator.choice([20, 45, 600, 86400, 6 * 86400, 365 * 86400])
                )
                self.undo_actions.append(functools.partial(node.set_clock_offset, 0))
            elif name == "idle_connections":
                for port in (node.port, node.port + 1, node.port + 2):
                    for _ in range(150):
                        connection = socket.socket()
                        connection.setblocking(False)
                        connection.connect_ex(("127.0.0.1", port))
                        self.undo_actions.append(connection.close)
            elif name == "limit_descriptors":
                self.limit_resource(node, resource.RLIMIT_NOFILE, 20)
            else:
                self.limit_resource(node, resource.RLIMIT_FSIZE, 4096)
        return ",".join(node.bank[:4] for node in nodes)

    def limit_resource(self, node: Node, kind: int, limit: int) -> None:
        if not (process := node.process) or not node.is_running():
            return
        limits, was_exit_expected = resource.prlimit(process.pid, kind), node.is_exit_expected
        node.is_exit_expected = True
        resource.prlimit(process.pid, kind, (limit, limits[1]))

        def restore_limit() -> None:
            if process.poll() is None:
                resource.prlimit(process.pid, kind, limits)
                time.sleep(0.2)
            node.ensure_running()
            node.is_exit_expected = was_exit_expected

        self.undo_actions.append(restore_limit)

    def undo_faults(self) -> None:
        while self.undo_actions:
            self.undo_actions.pop()()

    def supervise_nodes(self) -> bool:
        """Restarts each stopped node, as the systemd unit does, and returns whether all nodes are healthy."""
        for node in self.cluster.nodes + self.cluster.gateways:
            node.ensure_running()
            self.peak_usage = tuple(map(max, self.peak_usage, node.get_resource_usage()))
        return all(node.is_healthy() for node in self.cluster.nodes)

    def save_disk(self, node: Node) -> None:
        self.copy_disk(node, node.directory / "snapshot")
        shutil.rmtree(node.directory / "backup.new", ignore_errors=True)
        if not self.cluster.run_command(
            "backup",
            "--node-config",
            node.directory / "node.toml",
            "--output-directory",
            node.directory / "backup.new",
            check=False,
        ).returncode:
            shutil.rmtree(node.directory / "backup", ignore_errors=True)
            (node.directory / "backup.new").rename(node.directory / "backup")

    def save_journal(self, gateway: Gateway) -> None:
        new_directory, start_time = gateway.directory / "journal-backup.new", time.monotonic()
        if not self.cluster.run_command(
            "gateway",
            "--config",
            gateway.directory / "gateway.toml",
            "backup",
            new_directory,
            check=False,
            env=gateway.build_environment(),
        ).returncode:
            shutil.rmtree(gateway.directory / "journal-backup", ignore_errors=True)
            new_directory.rename(gateway.directory / "journal-backup")
            gateway.backup_time = start_time

    def move_ledger_time_ahead(self) -> str:
        """Sets all clocks ahead for a few seconds, after which ledger time needs a reset.

        Returns a description.
        """
        offset_s, lead_s = (
            self.cluster.clock_offset_s,
            self.generator.choice(
                [600, 7200, 86400, 3 * 86400, 8 * 86400, 40 * 86400, 100 * 86400, 400 * 86400]
            ),
        )
        self.set_common_clock(offset_s + lead_s)
        time.sleep(self.generator.uniform(2, 4))
        self.set_common_clock(offset_s)
        time.sleep(1.5)
        self.fault_counts["reset_time"] += 1
        return f"reset_time({lead_s} s)"
