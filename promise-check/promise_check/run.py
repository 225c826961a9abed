"""One run: founds a cluster, applies load and faults, and checks the record."""

import argparse
import collections
import dataclasses
import json
import pickle
import random
import re
import threading
import time
from collections.abc import Collection
from pathlib import Path

from promise_check.clients.gateway_workload import GatewayWorkload
from promise_check.clients.governance import Governance
from promise_check.clients.node_workload import Workload
from promise_check.clients.scenarios import ScenarioWorkload
from promise_check.collect import StalledClusterError, collect_record
from promise_check.coverage import count_coverage
from promise_check.faults.nemesis import Nemesis
from promise_check.faults.schedules import SCHEDULES
from promise_check.faults.upgrade import upgrade_cluster
from promise_check.hosts.cluster import Cluster, find_libfaketime
from promise_check.limits import PROGRESS_TARGET_S, PROGRESS_TIMEOUT_S
from promise_check.record import Record
from promise_check.rules.check import check_record
from promise_check.rules.measurements import compute_quarter_medians
from promise_check.runtime import THREAD_ERRORS, join_threads, log_event, wait_until
from promise_check.specification import RULES_VERSION

# (voter count, fault bound)
CLUSTER_SHAPES = [(5, 1), (8, 2), (4, 1), (7, 2), (9, 2), (6, 1)]


def build_cluster(arguments: argparse.Namespace, directory: Path) -> Cluster:
    """Founds the cluster that the seed and the options choose."""
    voter_count, fault_bound = arguments.shape or CLUSTER_SHAPES[arguments.seed % len(CLUSTER_SHAPES)]
    generator = random.Random(arguments.seed)
    genesis_version, has_proxy = (
        generator.choice([1, 3, 4, RULES_VERSION, RULES_VERSION]),
        generator.random() < 0.7,
    )
    routing, scheme = (
        generator.choice(["all", "all", "relays", "collector"]),
        generator.choice(["ed25519", "ed25519", "bls12381"]),
    )
    routing, scheme = arguments.routing or routing, arguments.scheme or scheme
    # Small thresholds make checkpoints and state syncs frequent in a short run.
    extra_config = (
        "[replica]\n"
        if arguments.default_config
        else (
            "[storage]\ncheckpoint_interval_bytes = 524288\n[replica]\nsnapshot_distance = 1000\n"
            "leader_term_ms = 5000\n"
        )
    ) + f'vote_routing = "{routing}"\n'
    cluster = Cluster(
        (arguments.upgrade_from or arguments.binary).resolve(),
        directory,
        voter_count,
        fault_bound,
        arguments.base_port,
        extra_config,
        find_libfaketime(),
        max_genesis_version=genesis_version,
        scheme=scheme,
    )
    if not arguments.default_config and arguments.seed // len(CLUSTER_SHAPES) % 2:
        for node in cluster.nodes:
            node.extra_config += f"window = {generator.choice([1, 4, 12])}\n"
            node.extra_config += f"target_block_bytes = {generator.choice([4096, 1048576])}\n"
    for node in cluster.nodes if not arguments.default_config else []:
        # Without memory for its filters, a node looks up every id and UETR on its disk.
        node.extra_config = node.extra_config.replace(
            "[replica]", f"filter_memory_bytes = {generator.choice([0, 65536, 512 << 20])}\n[replica]"
        )
    cluster.add_gateways(arguments.gateways)
    cluster.is_gateway_focused = arguments.focus_gateways and bool(cluster.gateways)
    for host in [*cluster.nodes, *cluster.gateways] if arguments.power_loss else []:
        host.move_to_loop_disk()
        cluster.disks.append(host.get_disk())
    if arguments.schedule in ("gap", "rolling-loss") or (
        has_proxy if arguments.proxy is None else arguments.proxy
    ):
        cluster.start_proxy()
    log_event(
        f"routing={routing} scheme={scheme} genesis_version={cluster.genesis['version']} "
        f"proxy={bool(cluster.proxy)}"
    )
    return cluster


def build_nemesis(
    cluster: Cluster, seed: int, skipped: Collection[str] = (), schedule: str = "random"
) -> Nemesis:
    """Returns the schedule of faults, which holds all the clients."""
    workload = Workload(cluster, seed, "chains" not in skipped)
    gateway_workload = GatewayWorkload(cluster, workload, seed)
    scenarios = ScenarioWorkload(cluster, workload, gateway_workload, seed, "numeric_ids" not in skipped)
    return SCHEDULES[schedule](
        cluster, workload, gateway_workload, scenarios, Governance(cluster, workload, seed), seed, skipped
    )


def run_rounds(nemesis: Nemesis, duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    while not nemesis.stalls and time.monotonic() < deadline:
        nemesis.run_round()


def lift_restrictions(governance: Governance) -> None:
    """Ends a halt and a limited allowance, so that every pending batch can be ordered."""

    def is_halt_ended() -> bool:
        governance.end_halt(state := governance.read_members())
        return bool(state and not state["halt"])

    def is_allowance_restored() -> bool:
        if governance.limited_bank:
            governance.set_allowance(None)
        return not governance.limited_bank

    wait_until(is_halt_ended, PROGRESS_TIMEOUT_S)
    wait_until(is_allowance_restored, PROGRESS_TIMEOUT_S)
    governance.apply_restarts()


def finish_record(nemesis: Nemesis) -> Record:
    """Gets a result for everything that the stopped clients have left open, and returns the record."""
    cluster, workload, gateway_workload, scenarios, governance = (
        nemesis.cluster,
        nemesis.workload,
        nemesis.gateway_workload,
        nemesis.scenarios,
        nemesis.governance,
    )
    if is_drained := not nemesis.stalls:
        workload.drain_pending_batches()
        log_event("the repeated batches are drained")
        nemesis.supervise_nodes()
        scenarios.drain_messages()
        gateway_workload.drain_payments()
        log_event("the gateways are drained")
        if routes := workload.find_stalled_routes(nemesis.generator):
            nemesis.stalls.append(
                f"no receipt on the idle cluster for (node, debtor, transfer count) {routes}: "
                f"{cluster.describe_nodes()}"
            )
    for gateway in cluster.gateways:
        gateway.kill_process()
    cluster.gateways = []
    record = collect_record(
        cluster, workload, governance, gateway_workload, scenarios, nemesis.supervise_nodes, nemesis.lies
    )
    record.runtime_failures["progress"] += nemesis.stalls
    record.peak_mib, record.memory_samples = (
        nemesis.peak_usage[0],
        sorted(nemesis.memory_samples.values(), key=len, reverse=True),
    )
    record.progress_times, record.gateway_times = (
        nemesis.heal_times + nemesis.degraded_times,
        nemesis.gateway_times or [],
    )
    if not is_drained:
        record.overloaded_hashes, record.pending_batches = set(), []
    return record


def record_run(arguments: argparse.Namespace, nemesis: Nemesis) -> Record:
    cluster, workload, gateway_workload, scenarios, governance = (
        nemesis.cluster,
        nemesis.workload,
        nemesis.gateway_workload,
        nemesis.scenarios,
        nemesis.governance,
    )
    if not cluster.start_nodes():
        raise TimeoutError(f"the cluster did not start in 30 s: {cluster.nodes[0].get_log_tail(3)}")
    workload.start_clients(arguments.stream_clients)
    gateway_workload.start_clients()
    scenarios.start_clients()
    threading.Thread(target=nemesis.sample_usage, daemon=True).start()
    threading.Thread(target=governance.raise_false_flags, daemon=True).start()
    control_thread = threading.Thread(target=governance.change_controls, daemon=True)
    control_thread.start()
    time.sleep(2)
    for node in cluster.nodes:
        nemesis.save_disk(node)
    for gateway in cluster.gateways:
        nemesis.save_journal(gateway)
    upgrade = None
    if arguments.upgrade_from:
        run_rounds(nemesis, arguments.duration_s / 2)
        upgrade = cluster.program_rules_version, upgrade_cluster(nemesis, arguments.binary.resolve())
        scenarios.is_old_release = False
    run_rounds(nemesis, arguments.duration_s / (2 if upgrade else 1))
    for message in nemesis.stalls:
        log_event(f"VIOLATION progress: {message}")
    if not nemesis.stalls:
        lift_restrictions(governance)
    workload.stop_clients()
    join_threads([*nemesis.burst_threads, control_thread])
    log_event("the clients have stopped")
    return dataclasses.replace(finish_record(nemesis), upgrade=upgrade)


def log_statistics(nemesis: Nemesis, record: Record) -> None:
    workload, governance, directory = nemesis.workload, nemesis.governance, nemesis.cluster.directory
    decisions = collections.Counter(
        next(iter(body["decision"]))
        for entry in record.history
        for body in entry["body"].values()
        if "decision" in body
    )
    for name, counts in [
        ("operations", workload.operation_counts),
        ("errors", workload.error_counts),
        ("faults", nemesis.fault_counts),
        ("governance", governance.action_counts),
        ("decisions", decisions),
        ("coverage", count_coverage(record)),
    ]:
        log_event(f"{name}: {json.dumps(counts, sort_keys=True)}")
    log_event(f"flag verdicts by valid evidence: {dict(governance.flag_verdicts)}")
    log_event(f"idle mempool counts: {[status['mempool_count'] for status in record.statuses]}")
    log_event(
        f"throttled peers since each node's start: "
        f"{[status['counters'].get('throttled_peers', 0) for status in record.statuses]}"
    )
    log_event(
        "memory: "
        + json.dumps(
            [
                [len(samples), compute_quarter_medians(samples)]
                for samples in record.memory_samples[:3]
                if len(samples) > 3
            ]
        )
    )
    log_event(
        "node errors: "
        + json.dumps(
            collections.Counter(
                re.sub(r"/\S+|[0-9a-f]{8,}|\d+", "_", line)[:200]
                for path in directory.rglob("node.log")
                for line in re.findall(r"(?m)(?: ERROR |^[eE]rror: )(.*)", path.read_text(errors="replace"))
            )
        )
    )


def run_check(arguments: argparse.Namespace, directory: Path) -> tuple[int, str]:
    """Returns (exit status, summary)."""
    cluster = build_cluster(arguments, directory)
    nemesis = build_nemesis(cluster, arguments.seed, arguments.skip, arguments.schedule)
    nemesis.scenarios.is_old_release = bool(arguments.upgrade_from)
    try:
        record = record_run(arguments, nemesis)
    except StalledClusterError as error:
        return 1, f"FAIL seed={arguments.seed} progress: {error}"
    finally:
        nemesis.workload.is_stopped = True
        cluster.stop_nodes()
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    violations = check_record(record)
    for rule, messages in violations.items():
        log_event(
            f"VIOLATION {rule} ({len(messages)}): " + " | ".join(message[:600] for message in messages[:3])
        )
    log_statistics(nemesis, record)
    if THREAD_ERRORS:
        log_event(f"errors in threads of the check: {THREAD_ERRORS}")
    status = 1 if violations else 2 if THREAD_ERRORS else 0
    fields = {
        "seed": arguments.seed,
        "n": len(cluster.nodes),
        "f": cluster.fault_bound,
        "operations": nemesis.workload.operation_counts.total(),
        "gateway_reports": len(record.gateway_reports),
        "answers": len(record.answers),
        "entries": len(record.history),
        "epochs": len(record.epoch_voters) - 1,
        "faults": nemesis.fault_counts.total(),
        "clock_faults": bool(cluster.libfaketime),
        "heals": len(nemesis.heal_times),
        "heals_over_target": sum(value > PROGRESS_TARGET_S for value in nemesis.heal_times),
        "max_quorum_start_s": round(max((delays[0] for delays in nemesis.start_delays), default=0), 1),
        "max_last_start_s": round(max((delays[1] for delays in nemesis.start_delays), default=0), 1),
        "max_heal_s": round(max(nemesis.heal_times, default=0), 1),
        "max_degraded_s": round(max(nemesis.degraded_times, default=0), 1),
        "peak_mib": nemesis.peak_usage[0],
        "peak_fds": nemesis.peak_usage[1],
        "violations": ",".join(violations) or "none",
    }
    return status, " ".join(
        [["PASS", "FAIL", "INCONCLUSIVE"][status], *(f"{name}={value}" for name, value in fields.items())]
    )
