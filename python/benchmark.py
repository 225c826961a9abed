"""Measures how many batches one process signs, submits and verifies in a second.

Usage: benchmark.py CLIENT_TOML [--batch-count N] [--transfer-count N] [--max-in-flight N] [--one-at-a-time]
"""

import argparse
import datetime
import random
import time
import uuid
from collections.abc import Iterator

import meridel


def sign_batches(
    client: meridel.Client, batch_count: int, transfer_count: int
) -> Iterator[meridel.SignedBatch]:
    """Pays a few banks far more often than the rest. Each transfer has a reference and a UETR."""
    banks = [member.bank for member in client.genesis.members]
    weights = [1 / rank for rank in range(1, len(banks) + 1)]
    date, prefix = datetime.datetime.now(datetime.UTC).date(), uuid.uuid4().hex[:8]
    for index in range(batch_count):
        transfers = [
            meridel.Transfer(creditor, "EUR", random.randrange(1, 10_000), f"INV-{index}", uuid.uuid4())
            for creditor in random.choices(banks, weights, k=transfer_count)
        ]
        yield client.sign_batch(f"{prefix}-{index}", date, transfers)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config")
    parser.add_argument("--batch-count", type=int, default=20_000)
    parser.add_argument("--transfer-count", type=int, default=10)
    parser.add_argument("--max-in-flight", type=int, default=1024)
    parser.add_argument("--one-at-a-time", action="store_true", help="use submit_batch")
    arguments = parser.parse_args()
    client = meridel.Client.from_config_file(arguments.config)
    batches = sign_batches(client, arguments.batch_count, arguments.transfer_count)
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    answers = (
        map(client.submit_batch, batches)
        if arguments.one_at_a_time
        else client.submit_batches(batches, max_in_flight=arguments.max_in_flight)
    )
    settled_count, heights = 0, set()
    for answer in answers:
        if isinstance(answer, meridel.NoAnswerError):
            raise answer
        settled_count += answer.outcomes.count(meridel.Outcome.SETTLED)
        heights.add(answer.receipt.certificate.header.height)
    if settled_count != arguments.batch_count * arguments.transfer_count:
        raise SystemExit(f"only {settled_count} transfers have settled")
    rate = arguments.batch_count / (time.monotonic() - start_time)
    cpu_time_us = 1e6 * (time.process_time() - start_cpu_time) / arguments.batch_count
    print(f"{rate:.0f} batches/s, {cpu_time_us:.0f} us of CPU time for each, {len(heights)} certificates")


if __name__ == "__main__":
    run_benchmark()
