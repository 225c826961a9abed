"""Runs meridel-lab and formats its JSON reports. Shared by `drills` and `targets`."""

import json
import subprocess
import tempfile
from pathlib import Path

DEFAULT_PROGRAM = Path(__file__).resolve().parent.parent / "target/release/meridel-lab"


class LabError(Exception):
    """meridel-lab exited without a report."""


def add_lab_arguments(parser):
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the meridel-lab binary")
    parser.add_argument("--output-directory", type=Path, help="for each run's report and timeline [default: a new temporary directory]")


class Lab:
    def __init__(self, options):
        if not options.program.is_file():
            raise SystemExit(f"{options.program} does not exist: run `cargo build --release`, or set --program")
        self.program = options.program.resolve()
        self.output_directory = options.output_directory or Path(tempfile.mkdtemp(prefix="meridel-benchmarks-"))
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.failure_count = 0

    def run_command(self, command):
        """Returns the report of `meridel-lab COMMAND`, and counts a non-zero exit code as a failure."""
        arguments = command.split()
        prefix = "_".join(argument.lstrip("-") for argument in arguments).replace("/", "_")[:200] + "."
        with tempfile.NamedTemporaryFile(dir=self.output_directory, prefix=prefix, suffix=".log", delete=False) as log:
            result = subprocess.run([self.program, *arguments, "--json"], stdout=subprocess.PIPE, stderr=log)
        log_path = Path(log.name)
        log_path.with_suffix(".json").write_bytes(result.stdout)
        self.failure_count += result.returncode != 0
        try:
            report = json.loads(result.stdout)
        except ValueError:
            report = {}
        if "latency_ms" not in report:
            cause = report or " ".join(log_path.read_text().splitlines()[-2:])
            raise LabError(f"`{command}` exited with code {result.returncode}: {cause}")
        return report


def format_bench(report):
    nodes = [node for node in report["nodes"] if node]
    latency = report["latency_ms"]
    text = (
        f"{report['transfers_per_second']:.0f} transfers/s, "
        f"p50 {latency['p50']:.1f} p99 {latency['p99']:.1f} max {latency['max']:.0f} ms, "
        f"{report['view_change_count']} view changes, "
        f"{sum(node['cpu_cores'] or 0 for node in nodes):.1f} cores, "
        f"{max((node['peak_memory_bytes'] or 0 for node in nodes), default=0) / 1e6:.0f} MB"
    )
    counts = {"unanswered": report["unanswered_count"], "violations": report["violation_count"], "crashes": len(report["crashes"])}
    return text + "".join(f", FAILED: {count} {name}" for name, count in counts.items() if count)


def format_drill(report):
    latency = report["latency_ms"]
    parts = [f"{'passed' if report['passed'] else 'FAILED'}, p50 {latency['p50']:.1f} p99 {latency['p99']:.1f} max {latency['max']:.0f} ms"]
    parts += [f"FAILED: {condition['text']}" for condition in report["conditions"] if not condition["passed"]]
    parts += [
        f"{target['text']}: {target['measured']:g} ({'met' if target['met'] else 'MISSED'}, limit {target['limit']:g})"
        for target in report["targets"]
    ]
    parts += [f"{name}: {value:.10g}" for name, value in report["figures"].items()]
    return "; ".join(parts)
