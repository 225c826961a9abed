"""Runs meridel-lab and formats its JSON reports. Shared by `drills`, `targets` and `rejoin`."""

import contextlib
import dataclasses
import json
import shlex
import subprocess
import tempfile
import time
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

    @contextlib.contextmanager
    def start_command(self, command):
        """Yields the running `meridel-lab COMMAND`, and ends it afterwards."""
        arguments = shlex.split(command)
        prefix = "_".join(argument.lstrip("-") for argument in arguments).replace("/", "_")[:200] + "."
        with tempfile.NamedTemporaryFile(dir=self.output_directory, prefix=prefix, suffix=".log", delete=False) as log:
            with subprocess.Popen([self.program, *arguments, "--json"], stdout=subprocess.PIPE, stderr=log) as process:
                try:
                    yield RunningCommand(self, command, process, Path(log.name))
                finally:
                    process.terminate()

    def run_command(self, command):
        with self.start_command(command) as running:
            return running.wait_for_report()


@dataclasses.dataclass
class RunningCommand:
    lab: Lab
    command: str
    process: subprocess.Popen
    log_path: Path

    def build_error(self, report=None):
        cause = report or " ".join(self.log_path.read_text().splitlines()[-2:])
        return LabError(f"`{self.command}` exited with code {self.process.returncode}: {cause}")

    def wait_for_event(self, text):
        """Returns the `time.monotonic()` at which the timeline shows `text`."""
        while text not in self.log_path.read_text():
            if self.process.poll() is not None:
                raise self.build_error()
            time.sleep(0.01)
        return time.monotonic()

    def wait_for_report(self):
        """Counts a non-zero exit code as a failure."""
        output, _ = self.process.communicate()
        self.log_path.with_suffix(".json").write_bytes(output)
        self.lab.failure_count += self.process.returncode != 0
        try:
            report = json.loads(output)
        except ValueError:
            report = {}
        if "latency_ms" not in report:
            raise self.build_error(report)
        return report


def format_target(name, measured, limit, is_minimum=False):
    is_met = measured >= limit if is_minimum else measured <= limit
    return f"{name} {round(measured, 2):g} ({'met' if is_met else 'MISSED'}, target {limit:g})"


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
