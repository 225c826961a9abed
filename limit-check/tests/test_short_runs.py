"""Short runs of real processes. They assert no duration, and only a hang reaches their timeouts."""

import math
import os
from pathlib import Path

from limit_check.full_ledger import Size
from limit_check.fuzzing import run_fuzzer
from limit_check.interfaces import CommandLine
from limit_check.scenario import INTERFACES, MEMBER_WITHOUT_NODE, SLOW_BYTES_PER_SECOND, open_scenario
from meridel import KeyRole

BINARY = Path(os.environ.get("MERIDEL_BINARY", Path(__file__).parents[2] / "target/debug/meridel"))


def test_fuzzer_reaches_every_operation_and_parameter_without_a_fault(tmp_path):
    reports = run_fuzzer(BINARY, tmp_path, example_count=2, seed=1)
    assert {label: report.unreached for label, report in reports.items() if report.unreached} == {}


def test_banks_without_a_running_node_use_a_ledger_with_a_long_member_list(tmp_path):
    size = Size(
        member_count=136, transfer_count=400, waiting_count=300, bank_waiting_count=32, cancellation_count=1
    )
    steps = []
    with open_scenario(BINARY, tmp_path, 4, size, steps.append) as scenario:
        for interface in INTERFACES:
            scenario.use_interface(MEMBER_WITHOUT_NODE, interface, None)
        scenario.use_interface(scenario.stopped_voter, "cli", SLOW_BYTES_PER_SECOND)
        # A freeze does not wait for the member list, which no connection now carries.
        scenario.link.bytes_per_second, scenario.link.max_connection_bytes = None, 100_000
        bank, cluster = scenario.stopped_voter, scenario.cluster
        key_path = cluster.get_key_path(bank, KeyRole.PAYMENT)
        assert CommandLine(cluster, bank).run_command("freeze", "--key", key_path)["is_frozen"]
        scenario.link.max_connection_bytes = math.inf
        scenario.restart_stopped_voter()
    assert [step for step in steps if step.error] == []
