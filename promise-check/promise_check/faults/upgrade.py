"""The outage of docs/upgrading.md, under load and with faults."""

import signal
import time
from pathlib import Path

from promise_check.faults.injector import FaultInjector
from promise_check.limits import PROGRESS_TIMEOUT_S, REPAIR_TIMEOUT_S
from promise_check.runtime import log_event, wait_until


def upgrade_cluster(injector: FaultInjector, binary: Path) -> float:
    """Kills every process, and starts `binary` on its data. Returns a time at which no old process ran."""
    cluster, generator = injector.cluster, injector.generator
    hosts = [*cluster.nodes, *cluster.gateways]
    # These nodes lag behind the others at the outage, and start late.
    late_nodes = generator.sample(cluster.nodes, cluster.fault_bound)
    for node in late_nodes:
        node.kill_process()
    time.sleep(generator.uniform(0, 2))
    # A run of `meridel submit` must end first, because an old program cannot read a converted journal.
    wait_until(lambda: not any(gateway.is_restoring for gateway in cluster.gateways), REPAIR_TIMEOUT_S)
    for gateway in cluster.gateways:
        with gateway.lock:
            gateway.is_restoring = True
    if cluster.disks:
        for gateway in cluster.gateways:
            gateway.send_signal(signal.SIGSTOP)
        injector.cut_power(cluster.nodes)
    for host in hosts:
        host.kill_process()
    wait_until(lambda: not any(gateway.request_count for gateway in cluster.gateways), PROGRESS_TIMEOUT_S)
    if cluster.disks:
        injector.cut_power(cluster.gateways)
    outage_time = time.monotonic()
    cluster.binary, cluster.lab_binary = str(binary), binary.with_name("meridel-lab")
    # All but the last start are interrupted, around the conversion of the data and the upgrade entry.
    for _ in range(generator.randint(0, 3)):
        for host in hosts:
            if host not in late_nodes:
                host.ensure_running()
        time.sleep(generator.choice([0.02, 0.1, 0.3, 1]))
        for host in generator.sample(hosts, generator.randint(1, len(hosts))):
            host.kill_process()
    for gateway in cluster.gateways:
        gateway.ensure_running()
        gateway.is_restoring = False
    if not wait_until(injector.supervise_nodes, REPAIR_TIMEOUT_S, 0.2):
        injector.stalls.append(f"not all nodes are healthy after the upgrade: {cluster.describe_nodes()}")
    injector.fault_counts["upgrade"] += 1
    log_event(f"upgrade: healthy after {time.monotonic() - outage_time:.1f} s")
    return outage_time
