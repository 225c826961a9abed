"""Reads what a host and one process have used since their start, from /proc."""

import collections
import contextlib
import os
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


def read_usage(process_id: int) -> dict[str, float]:
    """Returns `disk_bytes`, and seconds for `cpu.STATE`, `running.THREAD`, `runnable.THREAD`, `disk_busy`."""
    usage: dict[str, float] = collections.defaultdict(float)
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        usage[f"cpu.{state}"] = int(ticks) / os.sysconf("SC_CLK_TCK")
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if (Path("/sys/block") / fields[2] / "device").exists():
            usage["disk_bytes"] += int(fields[9]) * SECTOR_BYTES
            usage["disk_busy"] += int(fields[12]) / 1000
    for task in Path(f"/proc/{process_id}/task").glob("*"):
        # A thread can end at any time.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip()
            running_ns, runnable_ns, _ = (task / "schedstat").read_text().split()
            usage[f"running.{name}"] += int(running_ns) / 1e9
            usage[f"runnable.{name}"] += int(runnable_ns) / 1e9
    return usage
