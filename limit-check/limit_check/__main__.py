"""The command line. See docs/limit-check.md."""

import argparse
import itertools
import sys
import tempfile
from pathlib import Path

from .full_ledger import Size
from .fuzzing import run_fuzzer
from .scenario import INTERFACES, MEMBER_WITHOUT_NODE, SLOW_BYTES_PER_SECOND, Step, open_scenario


def run_fuzz_command(arguments: argparse.Namespace, directory: Path) -> bool:
    reports = run_fuzzer(arguments.binary, directory, arguments.examples, arguments.seed)
    for label, report in reports.items():
        print(
            label, dict(sorted(report.statuses.items())), *(f"UNREACHED:{name}" for name in report.unreached)
        )
    return not any(report.unreached for report in reports.values())


def run_full_command(arguments: argparse.Namespace, directory: Path) -> bool:
    steps = []

    def report_step(step: Step) -> None:
        steps.append(step)
        sizes = f"{step.sent_bytes / 1e6:6.2f} MB up {step.received_bytes / 1e6:6.2f} MB down"
        print(
            f"{step.duration_s:6.1f} s {sizes}  {step.name}",
            f"FAILED: {step.error}" if step.error else "",
            flush=True,
        )

    size = Size(member_count=arguments.members)
    with open_scenario(arguments.binary, directory, arguments.voters, size, report_step) as scenario:
        banks = {"no-node": MEMBER_WITHOUT_NODE, "node-down": scenario.stopped_voter}
        for link, bank, interface in itertools.product(
            arguments.links, arguments.banks, arguments.interfaces
        ):
            scenario.use_interface(banks[bank], interface, SLOW_BYTES_PER_SECOND if link == "slow" else None)
        scenario.restart_stopped_voter()
        print("peak memory in MiB:", scenario.cluster.read_peak_memory())
    return not any(step.error for step in steps)


def main() -> int:
    parser = argparse.ArgumentParser("limit_check")
    parser.add_argument("binary", type=Path, help="the meridel program")
    commands = parser.add_subparsers(required=True)
    fuzz = commands.add_parser("fuzz", help="fuzz the HTTP interfaces of the gateway and the node")
    fuzz.add_argument("--examples", type=int, default=100, help="scales the requests for each operation")
    fuzz.add_argument("--seed", type=int, default=1)
    fuzz.set_defaults(run_command=run_fuzz_command)
    full = commands.add_parser("full", help="pay, freeze and read on a ledger at all its limits")
    full.add_argument("--voters", type=int, default=5)
    full.add_argument("--members", type=int, default=Size.member_count)
    for name, choices in (
        ("links", ["fast", "slow"]),
        ("banks", ["no-node", "node-down"]),
        ("interfaces", [*INTERFACES]),
    ):
        full.add_argument(f"--{name}", nargs="+", choices=choices, default=choices)
    full.set_defaults(run_command=run_full_command)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="limit-check-") as directory:
        return 0 if arguments.run_command(arguments, Path(directory)) else 1


if __name__ == "__main__":
    sys.exit(main())
