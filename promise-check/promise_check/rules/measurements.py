"""The limits of memory and of progress."""

import statistics

from promise_check.limits import (
    GATEWAY_PROGRESS_LIMIT_S,
    MEMORY_GROWTH_MIB,
    MEMORY_LIMIT_MIB,
    MIN_MEMORY_SAMPLE_COUNT,
    PROGRESS_LIMIT_S,
)
from promise_check.record import Record
from promise_check.rules.violations import CheckRule


def compute_quarter_medians(samples: list[int]) -> list[float]:
    return [
        statistics.median(samples[len(samples) * index // 4 : len(samples) * (index + 1) // 4])
        for index in range(4)
    ]


def check_measurements(record: Record, check_rule: CheckRule) -> None:
    check_rule(
        record.peak_mib <= MEMORY_LIMIT_MIB,
        "memory",
        "a node had",
        record.peak_mib,
        "MiB resident; the limit is",
        MEMORY_LIMIT_MIB,
    )
    for duration_s in record.progress_times:
        check_rule(
            duration_s <= PROGRESS_LIMIT_S,
            "slow_progress",
            f"a receipt took {duration_s:.1f} s with at most f faults; the limit is",
            PROGRESS_LIMIT_S,
        )
    for bank, duration_s, faults in record.gateway_times:
        check_rule(
            duration_s <= GATEWAY_PROGRESS_LIMIT_S,
            "gateway_progress",
            "a payment of",
            bank,
            f"has no result after {duration_s:.0f} s during",
            faults,
        )
    for samples in record.memory_samples:
        if len(samples) >= MIN_MEMORY_SAMPLE_COUNT:
            medians = compute_quarter_medians(samples)
            check_rule(
                medians[3] <= medians[1] + MEMORY_GROWTH_MIB,
                "memory",
                "the median MiB of a process in each quarter of its life are",
                medians,
            )
