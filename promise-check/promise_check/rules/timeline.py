"""Relates the clients' time to the size of the ledger."""

import bisect
import itertools

from promise_check.json_types import JsonObject


class Timeline:
    def __init__(self, answers: list[JsonObject]) -> None:
        answers_by_end = sorted(answers, key=lambda answer: answer["end"])
        self.end_times = [answer["end"] for answer in answers_by_end]
        self.proven_sizes: list[int] = [
            0,
            *itertools.accumulate((answer["size"] for answer in answers_by_end), max),
        ]
        self.true_clocks: list[float] = [
            0,
            *(answer["true_clock_ms"] for answer in answers_by_end),
            float("inf"),
        ]

    def get_proven_size(self, start_time: float) -> int:
        """Returns the greatest size in a certificate that a client had before `start_time`."""
        return self.proven_sizes[bisect.bisect_left(self.end_times, start_time)]

    def get_true_clock_ms(self, position: int) -> float:
        """Returns the gateways' clock at the first answer whose certificate covers `position`."""
        return self.true_clocks[bisect.bisect_right(self.proven_sizes, position)]
