"""Schedules that aim at one mechanism, which the random rounds of Nemesis seldom reach."""

import functools
import signal
import threading
import time

from promise_check.faults.nemesis import Nemesis
from promise_check.formats.batches import format_day
from promise_check.hosts.processes import Node
from promise_check.limits import PROGRESS_TIMEOUT_S, REPAIR_TIMEOUT_S
from promise_check.runtime import join_threads, log_event, wait_until

# A node that is this far behind needs a snapshot, and then has a gap in its history.
GAP_DAY_COUNT = 8


class FocusedNemesis(Nemesis):
    def heal_cluster(self, descriptions: list[str]) -> bool:
        """Ends the faults, and requires a fresh read from every node."""
        self.undo_faults()
        start_time = time.monotonic()

        def is_repaired() -> bool:
            self.governance.apply_restarts()
            return self.supervise_nodes() and all(
                self.workload.read_state(self.generator, 1, node=node) for node in self.cluster.nodes
            )

        if not wait_until(is_repaired, REPAIR_TIMEOUT_S, 0.2):
            self.stalls.append(
                f"not all nodes are healthy after {descriptions}: {self.cluster.describe_nodes()}"
            )
        log_event(f"{' '.join(descriptions)}: repair {time.monotonic() - start_time:.1f} s")
        return not self.stalls

    def advance_days(self, day_count: int) -> None:
        self.set_common_clock(self.cluster.clock_offset_s + day_count * 86400, is_true_time=True)
        time.sleep(2.5)

    def submit_large_batches(self, nodes: list[Node]) -> None:
        date = format_day(self.workload.get_day())
        self.workload.submit_routes(
            [(node, {**self.workload.build_batch(self.generator, 1900), "date": date}) for node in nodes]
        )

    def limit_all_links(self, bytes_per_second: int) -> None:
        """Limits what each node sends. 0 removes the limit."""
        assert self.cluster.proxy, "this schedule needs the link proxy"
        for index in range(len(self.cluster.nodes)):
            self.cluster.proxy.set_rate(index, bytes_per_second)


class GapNemesis(FocusedNemesis):
    """Injects faults while f nodes fill the gap in their history that a snapshot has left."""

    def wait_for_gap(self, node: Node, needs_vote: bool) -> None:
        def has_gap() -> bool:
            status = node.get_status()
            return bool(
                status
                and status["missing_entry_count"]
                and (not needs_vote or status["phase"] in ("voting", "observing"))
            )

        self.fault_counts["with_gap" if wait_until(has_gap, 5, 0.02) else "without_gap"] += 1

    def inject_gap_fault(self, name: str, node: Node) -> None:
        generator = self.generator
        if name == "kill":
            node.kill_process()
        elif name in ("kill_all", "kill_leader"):
            self.inject_process_fault(name)
        elif name == "days":
            self.advance_days(generator.choice([1, 3, GAP_DAY_COUNT]))
        elif name == "second_snapshot":
            node.kill_process()
            self.advance_days(GAP_DAY_COUNT)
            time.sleep(2)
        elif name in self.POWER_FAULTS:
            self.cut_power([node] if name == "cut_power" else self.cluster.nodes)
        elif name == "pause":
            node.send_signal(signal.SIGSTOP)
            time.sleep(3)
            node.send_signal(signal.SIGCONT)
        elif name == "limit_file_size":
            self.inject_process_fault(name, [node])
            time.sleep(1)
            self.undo_faults()
        else:
            description = self.move_ledger_time_ahead()

            def is_time_reset() -> bool:
                self.supervise_nodes()
                return self.governance.reset_time()

            if not wait_until(is_time_reset, REPAIR_TIMEOUT_S):
                self.governance.failures.append(f"ledger time is still ahead after {description}")

    def has_receipt(self, node: Node, position: int) -> bool:
        self.supervise_nodes()
        return bool(self.workload.read_old_receipt(self.generator, node, position))

    def run_round(self) -> bool:
        cluster, generator, descriptions = self.cluster, self.generator, []
        self.governance.end_halt(self.governance.read_members())
        self.submit_large_batches(cluster.nodes[:3] * 4)
        nodes = generator.sample(cluster.nodes, cluster.fault_bound)
        for node in nodes:
            node.kill_process()
        time.sleep(1)
        self.advance_days(GAP_DAY_COUNT + generator.choice([0, 0, 1, 6]))
        self.governance.run_action(can_restart=False)
        self.limit_all_links(generator.choice([250_000, 500_000, 1_000_000]))
        for node in nodes:
            if name := generator.choice(["empty_disk", "empty_disk", "restore_backup", None]):
                self.inject_disk_fault(name, node)
            descriptions.append(f"{name or 'own_disk'}({node.bank[:4]})")
        names = [
            "kill",
            "kill",
            "kill_all",
            "kill_leader",
            "governance",
            "governance",
            "days",
            "second_snapshot",
            "reset_time",
            "pause",
            "limit_file_size",
        ]
        threads: list[threading.Thread] = []
        for name in generator.choices(
            names + self.POWER_FAULTS * 4 * bool(cluster.disks), k=generator.randint(3, 8)
        ):
            self.supervise_nodes()
            self.wait_for_gap(node := generator.choice(nodes), generator.random() < 2 / 3)
            descriptions.append(name)
            if name in ("governance", "reset_time"):
                join_threads(threads)
            if name == "governance":
                threads.append(threading.Thread(daemon=True, target=self.governance.run_action, args=[False]))
                threads[-1].start()
                time.sleep(0.5)
            else:
                self.inject_gap_fault(name, node)
        self.limit_all_links(0)
        self.supervise_nodes()
        join_threads(threads)
        size = self.workload.latest_size
        for node in nodes if self.heal_cluster(descriptions) else []:
            for position in range(0, size, max(1, size // 40)):
                if not wait_until(
                    functools.partial(self.has_receipt, node, position), PROGRESS_TIMEOUT_S, 0.3
                ):
                    self.stalls.append(
                        f"{node.bank} has no receipt of position {position}: {node.get_log_tail(4)}"
                    )
                    break
        return not self.stalls


class RollingLossNemesis(FocusedNemesis):
    """Empties every other disk in turn while the first node is down, which leaves that node the only full
    copy.
    """

    def run_round(self) -> bool:
        cluster, generator, descriptions = self.cluster, self.generator, ["rolling_loss"]
        self.governance.end_halt(self.governance.read_members())
        self.submit_large_batches(cluster.nodes[:3] * 3)
        self.advance_days(GAP_DAY_COUNT)
        cluster.nodes[0].kill_process()
        self.limit_all_links(700_000)
        for node in cluster.nodes[1:]:
            self.inject_disk_fault("empty_disk", node)

            def is_voting(node: Node = node) -> bool:
                status = node.get_status()
                return bool(
                    status and not status["data_loss_id"] and status["phase"] in ("voting", "observing")
                )

            # A further loss would exceed f, and with f = 1 this one already does.
            if not wait_until(is_voting, 60):
                descriptions.append(f"{node.bank} does not vote")
                break
            if generator.random() < 0.3:
                self.advance_days(generator.choice([1, GAP_DAY_COUNT]))
        self.limit_all_links(0)
        time.sleep(3)
        self.inject_process_fault("kill_all")
        for node in cluster.nodes[1:]:
            node.start_process()
        descriptions.append(
            f"progress without the first node: {bool(self.workload.measure_progress(generator, 30))}"
        )
        self.fault_counts["rolling_loss"] += 1
        return self.heal_cluster(descriptions)


class SlowNodeNemesis(FocusedNemesis):
    """Stops the leader or a gateway's node for most of the time, so that leaders resign and clients turn to
    other nodes.
    """

    def run_round(self) -> bool:
        cluster, generator = self.cluster, self.generator
        self.governance.end_halt(self.governance.read_members())
        status = cluster.nodes[0].get_status() or {"leader": cluster.banks[0]}
        node = cluster.nodes[generator.choice([0, -1, cluster.banks.index(status["leader"])])]
        stop_s, run_s, is_done = (
            generator.choice([0.02, 0.06, 0.12]),
            generator.choice([0.005, 0.02]),
            threading.Event(),
        )

        def throttle_node() -> None:
            while not is_done.wait(run_s):
                node.send_signal(signal.SIGSTOP)
                time.sleep(stop_s)
                node.send_signal(signal.SIGCONT)

        thread = threading.Thread(daemon=True, target=throttle_node)
        thread.start()
        names = generator.choices(["kill", "governance", "kill_gateway", "large_batches"], k=4)
        for name in names:
            time.sleep(3)
            if name == "kill":
                generator.choice([other for other in cluster.nodes if other is not node]).kill_process()
                time.sleep(generator.random())
            elif name == "governance":
                self.governance.run_action(can_restart=False)
            elif name == "large_batches":
                self.submit_large_batches(cluster.nodes * 2)
            elif cluster.gateways:
                self.inject_process_fault(name)
            self.supervise_nodes()
        is_done.set()
        thread.join()
        self.fault_counts["throttle"] += 1
        return self.heal_cluster([f"throttle({node.bank[:4]}, {stop_s} s, {run_s} s)", *names])


SCHEDULES: dict[str, type[Nemesis]] = {
    "random": Nemesis,
    "gap": GapNemesis,
    "rolling-loss": RollingLossNemesis,
    "slow-node": SlowNodeNemesis,
}
