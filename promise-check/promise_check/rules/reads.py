"""Compares reads with the state of the replay."""

import collections
from typing import Any

from promise_check.json_types import JsonObject
from promise_check.record import Record
from promise_check.rules.replay import Replay
from promise_check.rules.timeline import Timeline
from promise_check.rules.violations import CheckRule
from promise_check.specification import CURRENCIES


class ReadChecker:
    def __init__(self, record: Record, timeline: Timeline, check_rule: CheckRule) -> None:
        self.history, self.check_rule = record.history, check_rule
        # block_times maps a size to the latest time of a certified block that has it and does not close its
        # epoch.
        self.block_times: dict[int, int] = {}
        self.reads_by_size: dict[int, list[JsonObject]] = collections.defaultdict(list)
        self.gateway_reads: dict[int, list[JsonObject]] = collections.defaultdict(list)
        for answer in record.answers:
            if not answer["is_closing"]:
                self.block_times[answer["size"]] = max(
                    answer["time_ms"], self.block_times.get(answer["size"], 0)
                )
            if answer["kind"] == "read":
                self.reads_by_size[answer["size"]].append(answer)
        for read in record.gateway_reads:
            self.gateway_reads[read["size"]].append(read)
            check_rule(
                timeline.get_proven_size(read["start"]) <= read["size"] <= len(self.history),
                "gateway_read",
                read["bank"],
                read["path"],
                "at size",
                read["size"],
                "began at size",
                timeline.get_proven_size(read["start"]),
            )

    def check_reads(self, replay: Replay, size: int) -> None:
        """Checks the reads at `size`, up to which `replay` has checked the entries."""
        model, balances, refused, fault_bound = (
            replay.model,
            replay.model.balances,
            replay.refused,
            replay.fault_bound,
        )
        check_rule = self.check_rule
        expected: Any
        for read in self.gateway_reads.get(size, ()):
            bank = read["bank"]
            expected = (
                model.list_queue(bank)
                if read["path"] == "queue"
                else (
                    {currency: balances[bank, currency] for currency in CURRENCIES},
                    model.freeze_positions.get(bank),
                    bank in model.suspended_banks,
                )
            )
            check_rule(
                read["value"] == expected,
                "gateway_read",
                bank,
                read["path"],
                "at size",
                size,
                "got",
                read["value"][:5],
                "expected",
                expected[:5],
            )
        # The offsetting of a resolution can fund a pair, which then settles in the next block.
        if (
            model.waiting
            and size in self.block_times
            and not refused
            and (len(model.waiting) < 300 or size % 4 == 0)
            and not (
                "resolution" in self.history[size - 1]["body"]
                and self.history[size - 1]["time_ms"] >= self.block_times[size]
            )
        ):
            endings = model.compute_resolution(self.block_times[size])
            check_rule(
                not endings,
                "missing_resolution",
                "a block at size",
                size,
                "and time",
                self.block_times[size],
                "does not end",
                list(endings.items())[:5],
            )
        for answer in self.reads_by_size.get(size, ()):
            bank = answer["query"]["bank"]
            expected = model.freeze_positions.get(bank), bank in model.suspended_banks
            check_rule(
                answer["controls"] == expected,
                "read_controls",
                bank,
                "at size",
                size,
                "got",
                answer["controls"],
                "expected",
                expected,
            )
            if answer["query"]["include_queue"]:
                expected = model.list_queue(bank)
                check_rule(
                    answer["queue"] == expected,
                    "read_queue",
                    bank,
                    "at size",
                    size,
                    "got",
                    sorted(set(answer["queue"] or []) - set(expected))[:5],
                    "and lacks",
                    sorted(set(expected) - set(answer["queue"] or []))[:5],
                )
            expected = {currency: balances[answer["query"]["bank"], currency] for currency in CURRENCIES}
            check_rule(
                answer["accounts"] == expected,
                "read_value",
                "size",
                size,
                "got",
                answer["accounts"],
                "expected",
                expected,
            )
            halted = {refusal["bank"] for refusal in (answer["halt"] or {"refusals": []})["refusals"]}
            check_rule(
                halted == refused, "halt", "read at size", size, "shows refusals", halted, "expected", refused
            )
            for refusal in (answer["halt"] or {"refusals": []})["refusals"]:
                check_rule(
                    [refusal.get(name) for name in ("voter_count", "fault_bound", "required_count")]
                    == [3 * fault_bound + 1, fault_bound, 3 * fault_bound + 1],
                    "halt",
                    "read at size",
                    size,
                    "states",
                    refusal,
                )
