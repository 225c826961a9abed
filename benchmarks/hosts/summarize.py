#!/usr/bin/env python3
"""Prints where the time of a run went, from the files that run_host.py wrote on all its hosts."""

import argparse
import collections
import itertools
import json
import lzma
import math
import statistics
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from node_log import BLOCK_EVENTS

Host = dict[str, Any]
Row = tuple[str, str]
STAGES = "outbox, proposal, data, execution, prepare, sync, commit"


def select_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def format_values(values: Iterable[float], digit_count: int = 0, separator: str = " / ") -> str:
    return separator.join("never" if value == math.inf else f"{value:,.{digit_count}f}" for value in values)


def merge_records(program: Path, hosts: list[Host]) -> Any:
    """Fails if a bank's record is missing."""
    with tempfile.TemporaryDirectory() as directory:
        paths = []
        for index, host in enumerate(host for host in hosts if host["record"]):
            paths.append(Path(directory) / f"{index}.json")
            paths[-1].write_text(json.dumps(host["record"]))
        merged = subprocess.run(
            [program, "merge", "--json", *paths], capture_output=True, text=True, check=False
        )
    if '"latency_ms"' not in merged.stdout:
        raise SystemExit(merged.stdout + merged.stderr)
    return json.loads(merged.stdout)


def describe_report(report: Any) -> Iterator[Row]:
    latency, nodes = report["latency_ms"], [node for node in report["nodes"] if node]
    yield "Receipts each second", format_values([report["batches_per_second"]])
    yield "p50 / p99 / the longest wait", format_values(latency[key] for key in ("p50", "p99", "max"))
    counts = (report[f"{key}_count"] for key in ("refused", "unanswered", "violation", "view_change"))
    yield "Refused / unanswered / violations / view changes", format_values(counts)
    bank_p99s = report["bank_p99_ms"].values()
    yield "p99 of the median / the worst bank", format_values([statistics.median(bank_p99s), max(bank_p99s)])
    rates = [node["sent"]["mbit_s"] for node in nodes]
    yield "Mbit/s sent, median / busiest", format_values([statistics.median(rates), max(rates)])
    replay_count = sum(node["counters"].get("fetched_entries", 0) > 100_000 for node in nodes)
    yield "Voters that replayed over 100,000 entries", str(replay_count)


def describe_batches(hosts: list[Host]) -> Iterator[Row]:
    """A node that replays a block has no samples of its batches."""
    samples = []
    for _, times, batches in itertools.chain.from_iterable(host["blocks"] for host in hosts):
        for admitted, placed, weight in batches:
            ends = list(itertools.accumulate([admitted, min(placed, times[0]), *times], max))
            samples.append(
                (ends[-1] - admitted, weight, [end - start for start, end in itertools.pairwise(ends)])
            )
    samples.sort()
    ranks = list(itertools.accumulate(weight for _, weight, _ in samples))
    for name, low, high in ((f"A typical batch: {STAGES}", 0.4, 0.6), ("The slowest 1%", 0.99, 1)):
        chosen = [
            sample for sample, rank in zip(samples, ranks, strict=True) if low <= rank / ranks[-1] <= high
        ]
        weights = [weight for _, weight, _ in chosen]
        columns = zip(*(stages for _, _, stages in chosen), strict=True)
        yield name, format_values((statistics.fmean(column, weights) for column in columns), separator=", ")


def describe_blocks(hosts: list[Host], duration_s: int) -> Iterator[Row]:
    blocks = collections.defaultdict(list)
    for block_hash, times, _ in itertools.chain.from_iterable(host["blocks"] for host in hosts):
        if 0 <= times[0] <= 1000 * duration_s:
            blocks[block_hash].append(times)
    yield "Blocks each second", format_values([len(blocks) / duration_s])
    for index, event in enumerate(BLOCK_EVENTS):
        quantiles = []
        for copies in blocks.values():
            proposed_ms = min(times[0] for times in copies)
            delays = [times[index] - proposed_ms for times in copies] + [math.inf] * (
                len(hosts) - len(copies)
            )
            quantiles.append([select_quantile(delays, share) for share in (0.5, 0.9, 1)])
        medians = (select_quantile(column, 0.5) for column in zip(*quantiles, strict=True))
        yield f"The median block is {event} at half / 90% / the last of the hosts", format_values(medians)


def compute_rates(host: Host) -> dict[str, float]:
    """A restarted node's counters start again, so each second counts by itself."""
    rates: dict[str, float] = collections.defaultdict(float)
    for earlier, later in itertools.pairwise(host["usage"]):
        for key, value in later.items():
            rates[key] += max(0, value - earlier.get(key, 0)) / (len(host["usage"]) - 1)
    for prefix in ("running", "runnable"):
        rates[prefix] = sum(value for key, value in rates.items() if key.startswith(f"{prefix}."))
    rates["working"] = sum(rates[f"cpu.{state}"] for state in ("user", "nice", "system", "irq", "softirq"))
    rates["idle"] = rates["cpu.idle"] + rates["cpu.iowait"]
    return rates


def describe_usage(hosts: list[Host]) -> Iterator[Row]:
    rates = [compute_rates(host) for host in hosts]

    def list_quantiles(key: str, *shares: float) -> list[float]:
        return [select_quantile((host[key] for host in rates), share) for share in shares or [0.5]]

    yield "The node's cores, median / busiest", format_values(list_quantiles("running", 0.5, 1), 2)
    threads = {key: list_quantiles(key)[0] for key in sorted(rates[0]) if key.startswith("running.")}
    parts = (f"{key.removeprefix('running.')} {cores:.2f}" for key, cores in threads.items() if cores >= 0.02)
    yield "Of the median, by thread", ", ".join(parts)
    yield "Its threads that wait for a core", format_values(list_quantiles("runnable"), 2)
    cores = list_quantiles("working") + list_quantiles("idle")
    yield "The median host's cores, working / idle", format_values(cores, 1)
    yield "Stolen cores, median / 90% / worst", format_values(list_quantiles("cpu.steal", 0.5, 0.9, 1), 2)
    disk = [100 * list_quantiles("disk_busy")[0], list_quantiles("disk_bytes")[0] / 1e6]
    yield "The median disk: % busy / MB/s", format_values(disk)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, required=True, help="holds the run's meridel-lab")
    parser.add_argument(
        "--report", type=Path, help="also writes the JSON report of `meridel-lab merge` there"
    )
    parser.add_argument("results", type=Path, nargs="+", help="one BANK.json.xz of each host")
    options = parser.parse_args()
    hosts = [json.loads(lzma.decompress(path.read_bytes())) for path in options.results]
    report = merge_records(options.programs / "meridel-lab", hosts)
    if options.report:
        options.report.write_text(json.dumps(report))
    blocks = describe_blocks(hosts, len(hosts[0]["usage"]) - 1)
    for name, value in (*describe_report(report), *describe_batches(hosts), *blocks, *describe_usage(hosts)):
        print(f"| {name} | {value} |")
    raise SystemExit(1 if report["violation_count"] or report["unanswered_count"] else 0)


if __name__ == "__main__":
    main()
