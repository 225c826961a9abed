"""Examples for version 5 of the ledger's rules, and for the copies of a withdrawn payment."""

import pytest
from correct_record import DATE, DAY, GENESIS, TIME_MS
from histories import (
    PAYER,
    build_batch,
    build_fields,
    build_read,
    build_report,
    build_scenario,
    list_violated_rules,
)

from promise_check.formats.batches import compute_content_hash
from promise_check.specification import DAY_MS

OLD_GENESIS = {**GENESIS, "version": 4}
UPGRADE_MOTION = {
    "version": 1,
    "nonce": "00" * 16,
    "expires_at_ms": 0,
    "note": "",
    "action": {"upgrade_rules": {"version": 5}},
}
UPGRADE = {"motion": {"motion": {"motion": UPGRADE_MOTION, "approvals": []}, "decision": {"applied": {}}}}
PAID = build_batch("a", "settled")


def build_checked_batch(batch_id, ledger_size):
    return build_batch(batch_id, "settled", history_check={"ledger_size": ledger_size, "date": DATE})


def build_spellings(first_id="042", ledger_size=0, first_time_ms=TIME_MS):
    fields = build_fields(build_batch(first_id, "settled"), build_checked_batch("42", ledger_size))
    fields["history"][0]["time_ms"] = first_time_ms
    return fields


def build_upgrade(body=PAID, epoch=1, **fields):
    """Returns a batch under version 4, the upgrade entry, and `body` in `epoch`."""
    fields = build_fields(
        build_batch("old", "settled"), UPGRADE, body, **{"genesis": OLD_GENESIS, "upgrade": (4, 5), **fields}
    )
    fields["history"][2]["epoch"] = epoch
    return fields


def build_old_send_time(send_time):
    fields = build_upgrade()
    return {**fields, "first_send_times": {fields["batch_descriptions"][0][0]: send_time}}


def build_copies(
    paid_id=None, copy_time=10, deleted_id="a", withdrawn_id="a", outcome="settled", requests=(), **fields
):
    """Returns fields in which `a` is accepted at time 1, its copy `b` at `copy_time`, and `deleted_id` is
    withdrawn at 20. Each of `requests` is (batch id, method, start, status, fields).
    """
    bodies = {batch_id: build_batch(batch_id, outcome) for batch_id in "ab"}
    fields = build_scenario(
        *[bodies[paid_id]] if paid_id else [], sent_bodies=list(bodies.values()), **fields
    )
    messages = dict(zip("ab", fields["scenario_messages"][PAYER, "S1"], strict=True))
    messages["b"]["start"] = copy_time
    pending, withdrawn = build_report("pending"), build_report("rejected", reason="withdrawn")
    fields["scenario_requests"] = [
        {
            "message": messages[batch_id],
            "method": method,
            "start": start,
            "end": start + 1,
            "status": status,
            **report,
        }
        for batch_id, method, start, status, report in [
            ("a", "POST", 0, 202, pending),
            ("b", "POST", copy_time, 202, pending),
            (deleted_id, "DELETE", 20, 200, withdrawn),
            (withdrawn_id, "GET", 40, 200, withdrawn),
            *requests,
        ]
    ]
    return fields


def build_submitted_copy(config):
    return build_copies(
        "b", requests=[("b", "submit", 12, 5, {"report": {"config": config, "transfers": []}})]
    )


def build_restored_copies(repeated_ids):
    """Returns fields in which `b` settles, and a journal from time 13 has accepted `repeated_ids`."""
    requests = [
        (batch_id, "POST", 14 + 2 * index, 202, build_report("pending"))
        for index, batch_id in enumerate(repeated_ids)
    ]
    return build_copies("b", requests=requests, restore_times={PAYER: [13]})


def build_restored_withdrawal(has_request):
    """Returns fields in which `a` is withdrawn after a restore, whose procedure may have requested that."""
    fields = build_copies(deleted_id="b", copy_time=30, restore_times={PAYER: [15]})
    fields["scenario_requests"] = [item for item in fields["scenario_requests"] if item["method"] != "DELETE"]
    if has_request:
        fields["scenario_messages"][PAYER, "S1"][0]["restore_withdrawal_time"] = 16
    return fields


def build_refused_withdrawal(status):
    fields = build_copies()
    fields["scenario_requests"][2].update(status=status, report={"message": ""})
    return fields


def build_cancelled_original(copy_time):
    """Returns fields in which the ledger has cancelled `a`, and its copy `b` is withdrawn."""
    return build_copies("a", copy_time, withdrawn_id="b", outcome="cancelled")


def build_full_queue(last_queued_count, version=5):
    """Returns fields in which 32 of 33 members each try to queue 512 transfers, and the last one gets
    `last_queued_count`.
    """
    banks = [PAYER, *(f"M{number:03}ZZT0" for number in range(32))]
    genesis = {
        **GENESIS,
        "version": version,
        "members": [{**GENESIS["members"][0], "bank": bank} for bank in banks],
        "accounts": [{"bank": bank, "currency": "EUR", "balance": 0, "credit_limit": 0} for bank in banks],
    }
    bodies = [build_batch("a", "queued", debtor=bank, queue="normal") for bank in banks[1:]]
    for body, queued_count in zip(bodies, [512] * 31 + [last_queued_count], strict=True):
        body["batch"]["batch"]["batch"]["transfers"] *= 512
        body["batch"]["result"]["executed"] = ["queued"] * queued_count + ["queue_full"] * (
            512 - queued_count
        )
    return build_fields(*bodies, genesis=genesis)


def build_retry(uetr_version=8, amount=1):
    """Returns fields in which a batch of `amount` without a UETR gets the receipt of one of 1 with it."""
    content_hash = compute_content_hash(build_batch("a", "settled", amount)["batch"]["batch"]["batch"])
    answers = build_read(1, kind="receipt", position=0, path_root="", leaf=b"", content_hash=content_hash)
    return build_fields(
        build_batch("a", "settled", uetr=f"00000000-0000-{uetr_version}000-8000-000000000000"),
        answers=answers,
        leaf_hashes=[b""],
    )


def build_conflicting_retry(position):
    """Returns fields in which the ledger has also recorded that retry, whose answer is `position`."""
    fields, conflict = build_retry(), build_batch("a", "settled")
    conflict["batch"]["result"] = "conflict"
    answers = [{**answer, "position": position, "size": 2} for answer in fields["answers"]]
    return build_fields(fields["history"][0]["body"], conflict, answers=answers, leaf_hashes=[b"", b""])


# Each example is (rule, correct fields, fields with a planted violation).
EXAMPLES = [
    ("id_spelling", build_spellings(ledger_size=1), build_spellings()),
    ("id_spelling", build_spellings("420"), build_spellings('="42"')),
    (
        "id_spelling",
        build_spellings(first_time_ms=DAY * DAY_MS - 1),
        build_spellings(first_time_ms=DAY * DAY_MS),
    ),
    ("id_spelling", {**build_spellings(), "genesis": OLD_GENESIS}, build_spellings()),
    ("id_spelling", build_upgrade(build_checked_batch("42", 1)), build_upgrade(build_checked_batch("42", 0))),
    ("id_spelling", build_upgrade(build_checked_batch("a", 0)), build_upgrade(build_checked_batch("0", 0))),
    ("execution", build_full_queue(496), build_full_queue(497)),
    ("execution", build_full_queue(512, version=4), build_full_queue(496, version=4)),
    ("retry_position", build_retry(), build_retry(uetr_version=4)),
    ("retry_position", build_retry(), build_retry(amount=2)),
    ("retry_position", build_conflicting_retry(0), build_conflicting_retry(1)),
    ("membership", build_upgrade(), build_upgrade(epoch=0)),
    ("rules_version", build_upgrade(), build_upgrade(upgrade=None)),
    ("rules_version", build_upgrade(answers=build_read(1)), build_upgrade(answers=build_read(2))),
    ("rules_version", build_old_send_time(4), build_old_send_time(6)),
    ("withdrawn_copy", build_copies(), build_copies("b")),
    ("withdrawn_copy", build_copies("b", copy_time=30), build_copies("b")),
    ("withdrawn_copy", build_copies("a", deleted_id="b", withdrawn_id="b"), build_copies("b")),
    (
        "withdrawn_copy",
        build_copies("b", restore_times={PAYER: [15]}),
        build_copies("b", restore_times={PAYER: [-1]}),
    ),
    ("withdrawn_copy", build_copies("b", upgrade=(4, 30)), build_copies("b", upgrade=(4, 15))),
    ("false_withdrawal", build_copies(withdrawn_id="b"), build_copies(withdrawn_id="b", copy_time=30)),
    ("false_withdrawal", build_copies(), build_copies(deleted_id="b")),
    ("withdrawn_copy", build_copies(), build_copies("b", outcome="insufficient_funds")),
    ("withdrawn_copy", build_submitted_copy("other-client.toml"), build_submitted_copy("client.toml")),
    ("withdrawn_copy", build_restored_copies("ba"), build_restored_copies("ab")),
    ("false_withdrawal", build_restored_withdrawal(True), build_restored_withdrawal(False)),
    ("false_withdrawal", build_refused_withdrawal(409), build_refused_withdrawal(404)),
    ("false_withdrawal", build_cancelled_original(10), build_cancelled_original(30)),
]


@pytest.mark.parametrize(
    ("rule", "correct_fields", "planted_fields"), EXAMPLES, ids=[example[0] for example in EXAMPLES]
)
def test_only_planted_form_violates_rule(rule, correct_fields, planted_fields):
    assert rule not in list_violated_rules(correct_fields)
    assert rule in list_violated_rules(planted_fields)
