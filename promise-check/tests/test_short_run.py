"""A short run of real processes, in which no verdict depends on the machine's speed.

It takes a fixed number of steps, each after the answers to the last. It measures no time and no memory, and
only a hang reaches its timeouts.
"""

import contextlib
import functools
import os
import random
import socket
from pathlib import Path

import pytest

from promise_check import runtime
from promise_check.formats.batches import format_day
from promise_check.hosts.cluster import Cluster
from promise_check.limits import PROGRESS_TIMEOUT_S, REPAIR_TIMEOUT_S
from promise_check.rules.check import check_record
from promise_check.run import build_nemesis, finish_record
from promise_check.runtime import wait_until

BINARY = Path(os.environ.get("MERIDEL_BINARY", Path(__file__).parents[2] / "target/debug/meridel"))
SEED = 2


def find_base_port():
    """Returns the first of 110 free ports.

    They are below the ephemeral ones, so that no connection takes that of a stopped node.
    """
    if port := os.environ.get("PROMISE_CHECK_BASE_PORT"):
        return int(port)
    for base_port in random.sample(range(26000, 32000, 110), 50):
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + 110):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
    pytest.fail("no 110 consecutive ports from 26000 to 32000 are free")


def send_requests(nemesis, generator):
    workload, scenarios = nemesis.workload, nemesis.scenarios
    for _ in range(10):
        batch = {**workload.build_batch(generator), "date": format_day(workload.get_day())}
        assert wait_until(functools.partial(workload.submit_batch, batch, generator), PROGRESS_TIMEOUT_S)
        workload.recent_batches.append(batch)
        for action in (
            workload.read_state,
            workload.read_old_receipt,
            workload.query_node,
            workload.send_invalid_batch,
        ):
            action(generator)
    for action in (
        workload.send_uetr_race,
        workload.send_chain,
        workload.send_trade,
        workload.send_gridlock,
        workload.cancel_waiting_batch,
        workload.send_cancellation_race,
        workload.send_signer_race,
        workload.send_spelling_race,
        workload.send_large_batch,
    ):
        action(generator)
    (gateway,) = nemesis.cluster.gateways
    payment = nemesis.gateway_workload.build_payment(gateway, generator, "normal")
    assert wait_until(
        functools.partial(nemesis.gateway_workload.post_for_result, gateway, payment), PROGRESS_TIMEOUT_S
    )
    scenarios.run_delivery(gateway, generator)
    scenarios.run_held_copies(gateway, generator)
    scenarios.read_gateway(gateway, generator)
    nemesis.gateway_workload.read_feed(gateway, 0, "")
    nemesis.gateway_workload.look_up_transfers(gateway, generator)


def heal_cluster(nemesis):
    nemesis.undo_faults()
    assert wait_until(nemesis.supervise_nodes, REPAIR_TIMEOUT_S), nemesis.cluster.describe_nodes()


def run_steps(nemesis):
    cluster, governance, generator = nemesis.cluster, nemesis.governance, random.Random(SEED)
    heal_cluster(nemesis)
    send_requests(nemesis, generator)

    nemesis.inject_process_fault("kill_leader")
    send_requests(nemesis, generator)
    heal_cluster(nemesis)

    state = governance.read_members()
    governance.submit_proof(state["members"][3], state["epoch"])
    nemesis.inject_process_fault("kill_all")
    nemesis.inject_process_fault("kill_gateway")
    heal_cluster(nemesis)
    nemesis.inject_disk_fault("empty_disk", cluster.nodes[2])
    send_requests(nemesis, generator)
    heal_cluster(nemesis)
    nemesis.workload.stop_clients()


def test_short_run_violates_no_rule(tmp_path, monkeypatch):
    monkeypatch.setattr(runtime, "TIMEOUT_FACTOR", 10)
    cluster = Cluster(BINARY.resolve(), tmp_path, 5, 1, find_base_port())
    cluster.add_gateways(1)
    nemesis = build_nemesis(cluster, SEED)
    nemesis.workload.sample_probability = 1
    try:
        run_steps(nemesis)
        record = finish_record(nemesis)
    finally:
        cluster.stop_nodes()
    assert check_record(record) == {}
    assert len(record.history) > 30
    assert len(record.epoch_voters[-1]) == 4
    assert len(record.gateway_reports) >= 3
    assert {"receipt", "read"} <= {answer["kind"] for answer in record.answers}
