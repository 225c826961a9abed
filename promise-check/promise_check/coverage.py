"""Counts what a run has exercised."""

import collections

from promise_check.formats.batches import CONDITION_ENCODERS, is_numeric_id
from promise_check.record import Record


def count_coverage(record: Record) -> collections.Counter[str]:
    """Counts the entries, outcomes and refused batches that exercise each rule."""
    counts: collections.Counter[str] = collections.Counter()
    entry_hashes = set()
    for entry, description in zip(record.history, record.batch_descriptions, strict=False):
        if body := entry["body"].get("batch"):
            counts.update(name for name in CONDITION_ENCODERS if body["batch"]["batch"].get(name) is not None)
            counts.update(
                body["result"]["executed"] if isinstance(body["result"], dict) else [body["result"]]
            )
            counts["above_64_kib"] += description[2] > 65536
            entry_hashes.add(description[0])
        elif body := entry["body"].get("resolution"):
            counts.update(
                f"{'leg' if item.get('trade') else 'wait'}_{item['outcome']}" for item in body["transfers"]
            )
            counts["resolutions"] += 1
    counts.update(
        f"report_{transfer.get('reason') or transfer['status']}"
        for request in record.scenario_requests
        for transfer in request["report"].get("transfers", [])
    )
    counts["requires_streak"] = sum(
        bool((body["batch"]["batch"].get("signer") or {}).get("requires_streak"))
        and body["batch"]["batch"]["batch_id"][0] in "gs"
        for entry in record.history
        if (body := entry["body"].get("batch"))
    )
    counts["checked_numeric_ids"] = sum(
        bool(body["batch"]["batch"].get("history_check"))
        and is_numeric_id(body["batch"]["batch"]["batch_id"])
        for entry in record.history
        if (body := entry["body"].get("batch"))
    )
    counts["final_statements"] = sum(statement["is_final"] for statement in record.statements)
    counts["lie_epochs"], counts["unknown_debtor_refusals"] = (
        len(record.lie_keys),
        len(record.unknown_debtor_refusals),
    )
    counts["proofs_of_lies"] = sum(
        body["proof"]["first"]["statement"]["block_hash"] not in record.planted_digests
        for entry in record.history
        if (body := entry["body"].get("proof"))
    )
    counts["cancelled_refusals"] = len(record.cancelled_refusals)
    counts["overloaded_then_ordered"] = len(record.overloaded_hashes & entry_hashes)
    for content_hash, code in record.single_refusals.items():
        counts[f"single_{code}_{'ordered' if content_hash in entry_hashes else 'absent'}"] += bool(code)
    counts.update(f"gateway_{report.get('code') or report['status']}" for report in record.gateway_reports)
    counts["overloaded_then_closed"] = len(record.overloaded_hashes - entry_hashes)
    return counts
