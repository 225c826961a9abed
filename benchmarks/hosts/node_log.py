"""Reduces a node's JSON log to its block timelines and its other events, in milliseconds from time zero."""

import datetime
import json
import re
from pathlib import Path
from typing import Any

BLOCK_EVENTS = ("received", "complete", "executed", "prepared", "synced", "committed")
SAMPLE = re.compile(r"admitted_us: (\d+), placed_us: (\d+), weight: (\d+)")


def read_log(path: Path, start_s: float) -> dict[str, list[Any]]:
    """A block is [hash, the times of `BLOCK_EVENTS`, [[admitted, placed, weight], ...]]."""
    blocks, events = [], []
    for line in path.read_text().splitlines():
        fields = json.loads(line) if line.startswith("{") and line.endswith("}") else {}
        if "timestamp" not in fields:
            continue
        time_ms = 1000 * (datetime.datetime.fromisoformat(fields.pop("timestamp")).timestamp() - start_s)
        if fields["message"] == "block timeline":
            # The line's own time is that of the commit, by the wall clock.
            offset_ms = time_ms - fields["committed_us"] / 1000
            times = [round(fields[f"{event}_us"] / 1000 + offset_ms, 1) for event in BLOCK_EVENTS]
            samples = [
                [round(int(admitted) / 1000 + offset_ms), round(int(placed) / 1000 + offset_ms), int(weight)]
                for admitted, placed, weight in SAMPLE.findall(fields["samples"])
            ]
            blocks.append([fields["hash"][:12], times, samples])
        elif time_ms >= 0 and fields.pop("target").startswith("meridel"):
            events.append([round(time_ms), fields])
    return {"blocks": blocks, "events": events}
