"""The default schedule: random rounds of concurrent faults."""

import copy
import random
import signal
import threading
import time
from typing import Any

from promise_check.faults.injector import FaultInjector
from promise_check.formats.batches import format_day
from promise_check.formats.keys import load_key
from promise_check.hosts.processes import Node
from promise_check.json_types import JsonObject
from promise_check.limits import (
    GATEWAY_PROGRESS_LIMIT_S,
    PROGRESS_LIMIT_S,
    PROGRESS_TIMEOUT_S,
    REPAIR_TIMEOUT_S,
)
from promise_check.runtime import START_TIME, log_event, wait_until

TIME_RESET_PROBABILITY = 0.12
DEGRADED_ROUND_PROBABILITY = 0.25
OVERLOAD_ROUND_PROBABILITY = 0.08
FAILOVER_ROUND_PROBABILITY = 0.05


def compute_quorum_time(start_times: dict[str, float], members: list[JsonObject], fault_bound: int) -> float:
    """Returns the (n - f)th of the `start_times` of the n voters among the member records `members`."""
    voter_times = sorted(
        start_times[record["member"]["bank"]] for record in members if record["status"] == "voter"
    )
    return voter_times[-fault_bound - 1]


class Nemesis(FaultInjector):
    """Runs rounds of concurrent faults. At most f disks are lost, old, damaged or cloned in a round."""

    def leave_nodes_behind(self, descriptions: list[str]) -> None:
        """Passes epochs, days and resets of time, which the faulty nodes must replay after the heal."""
        can_change_time = not any(node.is_exit_expected for node in self.cluster.nodes)
        for _ in range(self.generator.choice([0, 3, 10])):
            choice = self.generator.random()
            if choice < 0.12 and can_change_time and self.can_reset_time:
                descriptions.append(self.move_ledger_time_ahead())
                if not wait_until(self.governance.reset_time, REPAIR_TIMEOUT_S):
                    self.governance.failures.append(f"ledger time is still ahead after {descriptions}")
            elif choice < 0.2 and "advance_all_clocks" in self.process_faults:
                self.fault_counts["advance_all_clocks"] += 1
                descriptions.append(f"advance_all_clocks({self.inject_process_fault('advance_all_clocks')})")
                time.sleep(3)
            else:
                self.governance.run_action(can_restart=False)
                descriptions.append("governance")

    def run_degraded_round(self) -> bool:
        """Keeps f nodes faulty until every other node has given a receipt. Returns False if one does not."""
        cluster, generator, workload, descriptions = self.cluster, self.generator, self.workload, []
        self.governance.end_halt(self.governance.read_members())
        state, status = self.governance.read_members(), cluster.nodes[0].get_status()
        if not state or state["halt"] or not status or self.governance.pending_restarts:
            return True
        # The faulty nodes are those with unread damage, and then either the leader and its successors or
        # random nodes.
        leader_index = cluster.banks.index(status["leader"])
        candidates = generator.choice(
            [
                cluster.nodes[leader_index:] + cluster.nodes[:leader_index],
                generator.sample(cluster.nodes, len(cluster.nodes)),
            ]
        )
        candidates.sort(key=lambda node: not node.is_exit_expected)
        names = [
            name
            for name in self.process_faults
            if name in ("kill_nodes", "pause_nodes", "partition_leader", "cut_one_way")
        ]
        # A liar that a proof excludes can halt the ledger, so it needs room above 3f + 1 voters.
        if sum(record["status"] == "voter" for record in state["members"]) > 4 * cluster.fault_bound:
            names += [name for name in self.disk_faults if name in self.LIAR_FAULTS]
        for node in candidates[: cluster.fault_bound] if names else []:
            name = generator.choice(names)
            self.fault_counts[name] += 1
            descriptions.append(f"{name}({self.inject_process_fault(name, [node])})")
        start_time, banks = (
            time.monotonic(),
            [bank for bank in workload.list_debtors() if bank != self.governance.limited_bank],
        )
        # The faults last, so that the later probes meet expired connections, backoffs and changes of the
        # leader.
        end_time = start_time + generator.choice([0, 4, 12])
        durations: list[float] = []
        while not self.stalls and (not durations or time.monotonic() < end_time):
            time.sleep(0.5 * bool(durations))
            start_time = time.monotonic()
            routes = [
                (
                    node,
                    {
                        **workload.build_batch(generator, generator.choice([1, 1, 400])),
                        "debtor": node.bank if node.bank in banks else banks[0],
                        "date": format_day(workload.get_day()),
                    },
                )
                for node in candidates[cluster.fault_bound :]
            ]
            if stalled_routes := workload.submit_routes(routes):
                self.stalls.append(
                    f"no receipt for {stalled_routes} in {PROGRESS_TIMEOUT_S} s during "
                    f"{descriptions}: {cluster.describe_nodes()}"
                )
            durations.append(time.monotonic() - start_time)
        self.degraded_times.append(max(durations))
        if self.gateway_times is not None and len(durations) > 1:
            self.gateway_times += [
                (*pair, descriptions)
                for pair in self.gateway_workload.measure_payments(generator, self.governance.limited_bank)
            ]
        if not self.stalls:
            self.leave_nodes_behind(descriptions)
        log_event(
            f"during {' '.join(descriptions)}: receipts from all other nodes in at most "
            f"{max(durations):.1f} s, {len(durations)} times"
        )
        self.undo_faults()
        self.governance.apply_restarts()
        if not wait_until(
            lambda: (
                self.supervise_nodes()
                and all(workload.read_state(generator, 1, node=node) for node in cluster.nodes)
            ),
            REPAIR_TIMEOUT_S,
            0.2,
        ):
            self.stalls.append(
                f"not all nodes are healthy {REPAIR_TIMEOUT_S} s after {descriptions}: "
                f"{cluster.describe_nodes()}"
            )
        return not self.stalls

    def run_overload_round(self) -> bool:
        """Overloads limited links, heals them, and requires a receipt from every node.

        Returns False if one gives none.
        """
        cluster, generator, workload = self.cluster, self.generator, self.workload
        self.governance.end_halt(self.governance.read_members())
        if (
            not (state := self.governance.read_members())
            or state["halt"]
            or self.governance.pending_restarts
            or self.governance.limited_bank
        ):
            return True
        rate = generator.choice([125_000, 500_000, 1_250_000])
        if cluster.proxy:
            for index in range(len(cluster.nodes)):
                cluster.proxy.set_rate(index, rate)
        jobs: list[Any] = [(workload.send_burst, 1500), *[(workload.send_single_burst,)] * 3]
        threads = [
            threading.Thread(target=target, args=[random.Random(generator.random()), *arguments], daemon=True)
            for target, *arguments in jobs
        ]
        for thread in threads:
            thread.start()
        self.burst_threads += threads
        self.fault_counts["overload"] += 1
        time.sleep(generator.uniform(3, 9))
        if cluster.proxy:
            cluster.proxy.restore_links()
        start_time = time.monotonic()
        self.supervise_nodes()
        routes = [
            (
                node,
                {
                    **workload.build_batch(generator, transfer_count),
                    "debtor": workload.choose_debtor(generator, node.bank),
                    "date": format_day(workload.get_day()),
                },
            )
            for node in cluster.nodes
            for transfer_count in (1, 400)
            if not node.is_exit_expected
        ]
        if stalled_routes := workload.submit_routes(routes):
            self.stalls.append(
                f"no receipt for {stalled_routes} in {PROGRESS_TIMEOUT_S} s after an overload: "
                f"{cluster.describe_nodes()}"
            )
        self.degraded_times.append(time.monotonic() - start_time)
        log_event(
            f"overload({rate if cluster.proxy else 'unlimited'} B/s): receipts from all nodes "
            f"{self.degraded_times[-1]:.1f} s after the heal"
        )
        return not self.stalls

    def run_failover_round(self) -> bool:
        """Fails over to a gateway's second site by docs/gateway-operations.md, while the first one still
        runs.
        """
        cluster, generator, governance = self.cluster, self.generator, self.governance
        gateway = generator.choice(cluster.gateways)
        if gateway.is_restoring or not gateway.is_running():
            return True
        key_path, key = cluster.generate_key(cluster.nodes[cluster.banks.index(gateway.bank)], "payment")
        governance.known_payment_keys[key["key"]] = load_key(key_path)
        # The first site is paused in half of the rounds, so that it signs with a stale view of the ledger
        # afterwards.
        first_site, is_paused = copy.copy(gateway), generator.random() < 0.5
        with gateway.lock:
            gateway.is_restoring = True
        first_site.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
        try:
            wait_until(lambda: not gateway.request_count, PROGRESS_TIMEOUT_S)
            gateway.process, gateway.port, gateway.other_port, gateway.key_path = (
                None,
                gateway.other_port,
                gateway.port,
                key_path,
            )
            gateway.state_directory = gateway.state_directory.with_name(f"client-state-{key_path.stem}")
            self.replace_journal(gateway, True)
            if not wait_until(
                lambda: governance.pass_motion(
                    {"replace_key": {"bank": gateway.bank, "role": "payment", "key": key}}
                ),
                PROGRESS_TIMEOUT_S,
            ):
                governance.failures.append(f"the payment key of {gateway.bank} is not replaced")
            first_site.send_signal(signal.SIGCONT)
            governance.read_members()
            # The probe is registered nowhere, so an entry for it is a `phantom_entry`.
            probe = {
                "date": format_day(self.workload.get_true_day()),
                "transfers": [{"creditor": cluster.banks[2], "currency": "EUR", "amount": 1}],
            }
            start_time = time.monotonic()
            is_fenced = wait_until(
                lambda: (
                    first_site.send_request(
                        "/v1/payments?wait_ms=0", {**probe, "batch_id": f"f{time.monotonic_ns()}"}
                    )[0]
                    == 503
                ),
                GATEWAY_PROGRESS_LIMIT_S,
                0.5,
            )
            self.scenarios.losses += [
                f"the first site of {gateway.bank} accepts payments {GATEWAY_PROGRESS_LIMIT_S} s "
                f"after the failover"
            ] * (not is_fenced)
            self.fault_counts["fail_over_gateway"] += 1
            log_event(
                f"fail_over_gateway({gateway.bank[:4]}, paused {is_paused}): the first site is "
                f"fenced after {time.monotonic() - start_time:.1f} s"
            )
        finally:
            first_site.kill_process()
        return True

    def run_round(self) -> bool:
        """Injects and heals one combination of faults. Returns False if the cluster does not recover."""
        cluster, generator, descriptions = self.cluster, self.generator, []
        focus_factor = 3 if cluster.is_gateway_focused else 1
        if self.can_fail_over and generator.random() < FAILOVER_ROUND_PROBABILITY * focus_factor:
            return self.run_failover_round()
        if generator.random() < DEGRADED_ROUND_PROBABILITY / focus_factor:
            return self.run_degraded_round()
        if generator.random() < OVERLOAD_ROUND_PROBABILITY / focus_factor:
            return self.run_overload_round()
        self.skewed_nodes = generator.sample(cluster.nodes, generator.randint(1, cluster.fault_bound))
        disk_count = generator.randint(0, cluster.fault_bound) if self.disk_faults else 0
        # A node with unread damage can lose its disk at any time, so it counts among the f.
        damaged_nodes = [node for node in cluster.nodes if node.is_exit_expected]
        other_nodes = generator.sample(
            [node for node in cluster.nodes if node not in damaged_nodes], cluster.fault_bound
        )
        disk_nodes, disk_faults, process_faults = (
            (damaged_nodes + other_nodes)[:disk_count],
            self.disk_faults,
            self.process_faults,
        )
        action_count, can_restart = generator.randint(0, 3), not disk_nodes and not damaged_nodes
        is_time_reset = self.can_reset_time and generator.random() < TIME_RESET_PROBABILITY * focus_factor
        if is_time_reset:
            # A node that meets damage during a reset stops by design, so the operator first replaces such
            # disks.
            for node in damaged_nodes:
                self.inject_disk_fault("empty_disk", node)
                node.is_exit_expected = False
            disk_nodes = [node for node in disk_nodes if not damaged_nodes]
            disk_faults = [
                name for name in disk_faults if name in ("empty_disk", "old_disk", "restore_backup")
            ] or ["empty_disk"]
            process_faults = [
                name
                for name in process_faults
                if name not in [*self.CLOCK_FAULTS, "damage_live_pages", "jump_gateway_clock"]
            ]
            descriptions.append(self.move_ledger_time_ahead())
        # Live damage spares the first of these nodes, so that one member holds every page.
        self.intact_nodes = [node for node in cluster.nodes if node not in disk_nodes + damaged_nodes]
        generator.shuffle(self.intact_nodes)

        def run_governance() -> None:
            if is_time_reset and not wait_until(self.governance.reset_time, REPAIR_TIMEOUT_S):
                self.governance.failures.append(f"ledger time is still ahead after {descriptions}")
            for _ in range(action_count):
                self.governance.run_action(can_restart)

        thread = threading.Thread(daemon=True, target=run_governance)
        steps: list[tuple[str, Any]] = [*(("disk", node) for node in disk_nodes), ("governance", None)]
        generator.shuffle(steps)
        for kind, node in steps + [("process", None)] * generator.randint(1, 3):
            if kind == "governance":
                if generator.random() < 0.5 / focus_factor**2 and len(self.workload.pending_batches) < 2000:
                    self.burst_threads.append(
                        threading.Thread(
                            daemon=True,
                            target=self.workload.send_burst,
                            args=[random.Random(generator.random()), 2000],
                        )
                    )
                    self.burst_threads[-1].start()
                thread.start()
            else:
                name = generator.choice(disk_faults if node else process_faults)
                detail = (
                    f"{node.bank[:4]} {self.inject_disk_fault(name, node)}".strip()
                    if node
                    else self.inject_process_fault(name)
                )
                if name in ("empty_disk", "restore_backup"):
                    node.is_exit_expected = False
                self.fault_counts[name] += not detail.endswith("skipped")
                descriptions.append(f"{name}({detail})")
            time.sleep(generator.choice([0, 0.005, 0.02, 0.1, 0.4, 1.2]))
        if any(description.startswith(tuple(self.LINK_FAULTS)) for description in descriptions):
            time.sleep(generator.choice([0, 1, 4]))
        time.sleep(generator.uniform(0, 2.5))
        # A backup from during the faults has many pending payments.
        if (
            cluster.gateways
            and generator.random() < 0.6
            and not (gateway := generator.choice(cluster.gateways)).is_restoring
            and gateway.is_running()
            and not gateway.is_exit_expected
        ):
            gateway.send_signal(signal.SIGCONT)
            self.save_journal(gateway)
        undo_time = time.monotonic()
        self.undo_faults()
        heal_time, unread_nodes, earlier_state = (
            time.monotonic(),
            list(cluster.nodes),
            self.governance.last_state,
        )
        restarted_nodes: set[Node] = set()
        for node in cluster.nodes:
            node.ensure_running()
        start_times = {node.bank: max(heal_time, node.start_time) for node in cluster.nodes}

        def has_progress() -> Any:
            self.governance.apply_restarts()
            for node in cluster.nodes + cluster.gateways:
                node.ensure_running()
            return self.workload.measure_progress(generator, 0.3)

        def is_repaired() -> bool:
            self.governance.apply_restarts()
            self.damaged_pages = [page for page in self.damaged_pages if not self.is_page_repaired(*page)]
            if time.monotonic() > progress_time + 2 and all(node.is_healthy() for node in cluster.nodes):
                # A node serves recent tree nodes and pages from memory, and reads them from its disk only
                # after a restart.
                for node in {page[0] for page in self.damaged_pages} - restarted_nodes:
                    restarted_nodes.add(node)
                    node.kill_process()
            if (
                not self.supervise_nodes()
                or self.damaged_pages
                or thread.is_alive()
                or self.governance.pending_restarts
            ):
                return False
            unread_nodes[:] = [
                node for node in unread_nodes if not self.workload.read_state(generator, 1, node=node)
            ]
            return not unread_nodes

        if not wait_until(has_progress, PROGRESS_TIMEOUT_S):
            self.stalls.append(
                f"no receipt in {PROGRESS_TIMEOUT_S} s after {descriptions}: {cluster.describe_nodes()}"
            )
            return False
        progress_time = time.monotonic()
        # The voters can change around the heal, so the earliest quorum of the members before and after it
        # counts.
        later_state = wait_until(
            lambda: self.workload.read_state(generator, 1, include_members=True), PROGRESS_LIMIT_S
        )
        quorum_time = min(
            (
                compute_quorum_time(start_times, state["members"], cluster.fault_bound)
                for state in (earlier_state, later_state)
                if state
            ),
            default=heal_time,
        )
        self.heal_times.append(progress_time - quorum_time)
        self.start_delays.append((quorum_time - heal_time, max(start_times.values()) - heal_time))
        if not wait_until(is_repaired, REPAIR_TIMEOUT_S, 0.2):
            self.stalls.append(
                f"not all nodes are healthy {REPAIR_TIMEOUT_S} s after {descriptions}: "
                f"{cluster.describe_nodes()}; "
                f"damaged pages: {[page[1:] for page in self.damaged_pages]}; no read from "
                f"{[node.bank for node in unread_nodes]}"
            )
            return False
        status = cluster.nodes[0].get_status() or {}
        log_event(
            f"{' '.join(descriptions)}: progress {self.heal_times[-1]:.1f} s, repair "
            f"{time.monotonic() - heal_time:.1f} s, "
            f"heal at {heal_time - START_TIME:.1f} after {heal_time - undo_time:.1f} s of undo actions, "
            f"quorum start +{self.start_delays[-1][0]:.1f} s, last start +{self.start_delays[-1][1]:.1f} s, "
            f"epoch {status.get('epoch')}, size {status.get('ledger_size')}, halted "
            f"{bool(status.get('halt'))}"
        )
        if generator.random() < 0.5 and not (node := generator.choice(cluster.nodes)).is_exit_expected:
            self.save_disk(node)
        time.sleep(generator.uniform(0.2, 1.5))
        return True
