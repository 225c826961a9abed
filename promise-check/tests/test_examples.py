"""Checks short histories, each in a correct form and with a planted violation."""

import pytest
from correct_record import DATE, DAY, GENESIS, TIME_MS
from histories import (
    LARGE_AMOUNT,
    PAYEE,
    PAYER,
    UETR,
    build_batch,
    build_fields,
    build_lie_proof,
    build_motion,
    build_read,
    build_report,
    build_resolution,
    build_scenario,
    build_signed_batch,
    build_statement,
    build_unknown_debtor,
    list_violated_rules,
)

from promise_check.formats.batches import compute_cancellation_key, compute_content_hash, format_day
from promise_check.limits import UNKNOWN_DEBTOR_LIMIT_S
from promise_check.rules.transfers import compute_movements_hash
from promise_check.specification import MAX_TIME_LEAD_MS, MAX_WAITING_AMOUNT

paid, waiting = (
    build_batch("1", "settled"),
    build_batch("1", "queued", LARGE_AMOUNT, uetr=UETR, queue="normal"),
)
counterpart = build_batch("2", "queued", LARGE_AMOUNT, PAYEE, queue="normal")
legs = [
    build_batch(
        "1",
        "queued",
        1,
        debtor,
        currency,
        trade={"trade_id": "t", "receive_currency": other_currency, "receive_amount": 1},
    )
    for debtor, currency, other_currency in ((PAYER, "EUR", "USD"), (PAYEE, "USD", "EUR"))
]
paid_batch, freeze = paid["batch"]["batch"]["batch"], build_motion("freeze", "payment")
key, row = compute_cancellation_key(paid_batch, True), (0, "EUR", -1)
cancellation = build_batch(
    "C/1", None, cancellation={"batches": [{"key": key, "first_date": DATE, "last_date": DATE}]}
)
refusal = compute_content_hash(paid_batch), (key,), GENESIS["members"][0]["payment_key"]["key"]
gridlock = waiting, counterpart, build_resolution("settled", waiting, counterpart)
credit_first = [(2, "EUR", LARGE_AMOUNT), (2, "EUR", -LARGE_AMOUNT)]
freezes = [body for index in range(9) for body in (freeze, build_motion("unfreeze", position=2 * index))]
# Each example is (rule, function of one value, correct value, planted value).


def build_refused_message(fields, reason="duplicate_message", ledger_size=1, other_id="2"):
    """Returns the refusal, at `ledger_size`, of a message whose transfer settles in a batch with `fields`."""
    return build_scenario(
        build_batch("1", "settled", **fields),
        sent_bodies=[build_batch("1", "settled"), build_batch(other_id, "settled", reference="S2")],
        request=build_report("rejected", reason=reason),
        answers=build_read(ledger_size),
    )


EXAMPLES = [
    (
        "execution",
        lambda outcome: build_fields(waiting, build_batch("2", outcome, queue="normal")),
        "queued",
        "settled",
    ),
    (
        "execution",
        lambda outcome: build_fields(waiting, build_batch("2", outcome, queue="urgent")),
        "settled",
        "queued",
    ),
    (
        "execution",
        lambda outcome: build_fields(waiting, build_batch("2", outcome, uetr=UETR)),
        "waiting_uetr",
        "settled",
    ),
    (
        "execution",
        lambda outcome: build_fields(build_batch("1", outcome, MAX_WAITING_AMOUNT + 1, queue="normal")),
        "queue_full",
        "queued",
    ),
    (
        "execution",
        lambda outcome: build_fields(freeze, build_batch("1", outcome)),
        "debtor_frozen",
        "settled",
    ),
    (
        "execution",
        lambda outcome: build_fields(build_motion("suspend", bank=PAYEE), build_batch("1", outcome)),
        "member_suspended",
        "settled",
    ),
    (
        "execution",
        lambda outcome: build_fields(build_batch("1", outcome, currency="JPY")),
        "unknown_account",
        "settled",
    ),
    (
        "resolution",
        lambda bodies: build_fields(waiting, counterpart, build_resolution("settled", *bodies)),
        gridlock[:2],
        gridlock[:1],
    ),
    (
        "resolution",
        lambda outcome: build_fields(
            waiting,
            build_batch("C/1", None, cancelled_position=0),
            freeze,
            build_resolution(outcome, waiting),
        ),
        "cancelled",
        "debtor_frozen",
    ),
    ("resolution", lambda bodies: build_fields(waiting, *bodies), [], [build_resolution("expired", waiting)]),
    ("wait_once", lambda count: build_fields(*gridlock[:2], *gridlock[2:] * count), 1, 2),
    ("trade_legs", lambda count: build_fields(*legs, build_resolution("settled", *legs[:count])), 2, 1),
    ("missing_resolution", lambda size: build_fields(*gridlock[:size], answers=build_read(size)), 3, 2),
    (
        "missing_resolution",
        lambda delay_ms: build_fields(waiting, answers=build_read(1, time_ms=TIME_MS + delay_ms)),
        500,
        501,
    ),
    (
        "read_queue",
        lambda queue: build_fields(waiting, answers=build_read(1, queue=queue)),
        [(0, 0, "queued")],
        [],
    ),
    (
        "read_controls",
        lambda position: build_fields(freeze, answers=build_read(1, controls=(position, False))),
        0,
        None,
    ),
    (
        "control_motion",
        lambda role: build_fields(freeze, build_motion("unfreeze", role, position=0)),
        "governance",
        "payment",
    ),
    (
        "control_motion",
        lambda position: build_fields(freeze, build_motion("unfreeze", position=position)),
        0,
        1,
    ),
    ("control_motion", lambda count: build_fields(*[freeze] * count), 1, 2),
    ("control_motion", lambda count: build_fields(*freezes[: 2 * count]), 8, 9),
    ("membership", lambda name: build_fields(build_motion(name), paid), "reinstate", "change_addresses"),
    (
        "allowance",
        lambda body: build_fields(
            build_motion("change_allowance", daily_bytes=50_000), body, body, build_batch("3", "settled")
        ),
        build_batch("1", "insufficient_funds", LARGE_AMOUNT),
        waiting,
    ),
    (
        "not_after",
        lambda limit_ms: build_fields(build_batch("1", "settled", not_after_ms=limit_ms)),
        TIME_MS,
        TIME_MS - 1,
    ),
    (
        "streak",
        lambda signer_id: build_fields(
            build_signed_batch("1", signer_id, 0), build_signed_batch("2", 1, 0, True)
        ),
        1,
        2,
    ),
    (
        "related_transaction",
        lambda size: build_fields(build_signed_batch("1", 1, 0), build_signed_batch("2", 2, size)),
        1,
        0,
    ),
    (
        "cancellation",
        lambda batch_id: build_fields(cancellation, build_batch(batch_id, "settled")),
        "10",
        "001.0",
    ),
    (
        "cancellation",
        lambda count: build_fields(paid, cancellation, cancelled_refusals={refusal: set(range(count))}),
        1,
        GENESIS["fault_bound"] + 1,
    ),
    (
        "false_refusal",
        lambda bodies: build_fields(*bodies, cancelled_refusals={refusal: {PAYER}}),
        [cancellation],
        [],
    ),
    ("false_refusal", lambda debtor: build_unknown_debtor(debtor=debtor), "M001ZZT0", PAYER),
    ("false_refusal", lambda epoch: build_unknown_debtor(read_epoch=epoch), 0, 1),
    (
        "false_refusal",
        lambda age_s: build_unknown_debtor(age_s=age_s),
        UNKNOWN_DEBTOR_LIMIT_S,
        UNKNOWN_DEBTOR_LIMIT_S + 1,
    ),
    ("honest_exclusion", lambda epoch: build_lie_proof(epoch=epoch), 0, 1),
    (
        "honest_exclusion",
        lambda index: build_lie_proof(signer_index=index, earlier_motions=["replace_voting_key"]),
        0,
        1,
    ),
    (
        "honest_exclusion",
        lambda name: build_lie_proof(earlier_motions=[name]),
        "replace_voting_key",
        "readmit",
    ),
    (
        "time_lead",
        lambda lead_ms: build_scenario(paid, answers=build_read(1, true_clock_ms=TIME_MS - lead_ms)),
        MAX_TIME_LEAD_MS,
        MAX_TIME_LEAD_MS + 2000,
    ),
    (
        "time_lead",
        lambda expires_at_ms: build_scenario(
            build_batch("a", "settled", expires_at_ms=expires_at_ms),
            answers=build_read(1, true_clock_ms=TIME_MS - 2 * MAX_TIME_LEAD_MS),
        ),
        0,
        1,
    ),
    (
        "gateway_read",
        lambda value: build_fields(
            waiting, gateway_reads=[{"bank": PAYER, "path": "queue", "start": 0, "size": 1, "value": value}]
        ),
        [(0, 0, "queued")],
        [],
    ),
    (
        "gateway_read",
        lambda start: build_fields(
            paid,
            answers=build_read(1),
            gateway_reads=[{"bank": PAYER, "path": "queue", "start": start, "size": 0, "value": []}],
        ),
        0,
        1,
    ),
    (
        "feed",
        lambda movements: build_fields(
            *gridlock,
            feed_pages=[
                {
                    "bank": PAYER,
                    "start": 0,
                    "first": 0,
                    "cursor": 3,
                    "has_more": False,
                    "is_credits": False,
                    "digest": compute_movements_hash(movements),
                }
            ],
        ),
        credit_first,
        credit_first[::-1],
    ),
    (
        "movement_fields",
        lambda value_date: build_fields(
            build_batch("1", "settled", utc_offset_minutes=-60),
            feed_pages=[
                {
                    "bank": PAYER,
                    "start": 0,
                    "first": 0,
                    "cursor": 0,
                    "has_more": True,
                    "is_credits": False,
                    "digest": "",
                    "samples": [
                        {
                            "type": "transfer",
                            "position": 0,
                            "batch_position": 0,
                            "transfer_index": 0,
                            "debtor": PAYER,
                            "batch_id": "1",
                            "creditor": PAYEE,
                            "reference": "S1",
                            "uetr": None,
                            "has_message": False,
                            "value_date": value_date,
                        }
                    ],
                }
            ],
        ),
        format_day(DAY - 1),
        DATE,
    ),
    (
        "lookup",
        lambda matches: build_fields(
            *gridlock,
            lookups=[
                {
                    "key": ("uetr", UETR),
                    "start": 0,
                    "is_stale": False,
                    "complete": True,
                    "next_cursor": None,
                    "ledger_size": 3,
                    "matches": matches,
                }
            ],
        ),
        [(0, "queued"), (2, "settled")],
        [(0, "queued")],
    ),
    (
        "altered_payment",
        lambda amount: build_scenario(build_batch("1", "settled", amount), sent_bodies=[paid]),
        1,
        2,
    ),
    (
        "payment_once",
        lambda reference: build_scenario(paid, build_batch("2", "settled", reference=reference)),
        "S2",
        "S1",
    ),
    (
        "batch_id_once",
        lambda batch_id: build_scenario(paid, build_batch(batch_id, "settled", reference="S2")),
        "2",
        "01",
    ),
    ("stated_times", lambda earliest_ms: build_scenario(paid, earliest_ms=earliest_ms), TIME_MS, TIME_MS + 1),
    (
        "payment_return",
        lambda amount: build_scenario(
            build_batch("1", "settled", uetr=UETR),
            build_batch("2", "settled", amount, PAYEE, reference=f"RTN/{UETR}"),
        ),
        1,
        2,
    ),
    (
        "withdrawn_payment",
        lambda count: build_scenario(
            *[paid] * count, sent_bodies=[paid], request=build_report("rejected", reason="withdrawn")
        ),
        0,
        1,
    ),
    (
        "withdrawn_payment",
        lambda outcome: build_scenario(
            waiting,
            build_resolution(outcome, waiting),
            build_batch("01", "settled", LARGE_AMOUNT, uetr=UETR),
            request=build_report("rejected", 0, reason="withdrawn"),
        ),
        "key_replaced",
        "cancelled",
    ),
    (
        "withdrawn_payment",
        lambda count: build_scenario(
            *[paid] * count,
            sent_bodies=[paid],
            restore_times={},
            request={
                "method": "DELETE",
                "status": 503,
                "report": {"message": "this gateway will not send batch 1"},
            },
        ),
        0,
        1,
    ),
    (
        "withdrawal_answer",
        lambda body: build_scenario(
            body, answers=build_read(1), request={"method": "DELETE", "status": 409, "report": {}}
        ),
        paid,
        waiting,
    ),
    (
        "withdrawal_answer",
        lambda reason: build_scenario(
            waiting, request={"method": "DELETE", **build_report("rejected", reason=reason)}
        ),
        "withdrawn",
        "expired",
    ),
    (
        "scenario_result",
        lambda position: build_scenario(
            *gridlock,
            request=build_report("settled", 0, position=position, transfer_index=0, time_ms=TIME_MS),
        ),
        2,
        0,
    ),
    (
        "scenario_result",
        lambda size: build_scenario(*gridlock[:size], request=build_report("rejected", 0, reason="expired")),
        2,
        3,
    ),
    (
        "scenario_result",
        lambda count: build_scenario(
            *[build_batch("2", "settled")] * count,
            sent_bodies=[paid, build_batch("2", "settled")],
            request=build_report("rejected", reason="duplicate_transfer"),
        ),
        1,
        0,
    ),
    ("scenario_result", build_refused_message, {"atomic": True}, {}),
    ("scenario_result", lambda size: build_refused_message({}, ledger_size=size, other_id="01"), 0, 1),
    (
        "scenario_result",
        lambda other_id: build_refused_message({}, ledger_size=0, other_id=other_id),
        "01",
        "2",
    ),
    ("scenario_result", build_refused_message, {"date": format_day(DAY - 1)}, {"date": DATE}),
    (
        "scenario_result",
        lambda check: build_refused_message({"atomic": True, "history_check": check}),
        None,
        {"ledger_size": 0, "date": DATE},
    ),
    (
        "scenario_result",
        lambda reason: build_refused_message({"atomic": True}, reason),
        "duplicate_message",
        "expired",
    ),
    (
        "settled_retry",
        lambda batch_id: build_scenario(
            build_batch("01", "settled"),
            request={
                "report": {
                    **build_report("rejected", 1, reason="duplicate_transfer")["report"],
                    "batch_id": batch_id,
                }
            },
        ),
        "1",
        "01",
    ),
    (
        "delivered_message",
        lambda status: build_fields(deliveries=[(PAYER, 0, (status, None), (404, None))]),
        404,
        200,
    ),
    (
        "statement",
        lambda rows: build_fields(paid, statements=[build_statement(rows)]),
        [row],
        [(1, "EUR", -1)],
    ),
    (
        "statement",
        lambda closing: build_fields(paid, statements=[build_statement([row], closing)]),
        199_999,
        199_998,
    ),
    (
        "statement",
        lambda is_final: build_fields(paid, statements=[build_statement([], 200_000, is_final=is_final)]),
        False,
        True,
    ),
    (
        "statement",
        lambda content_hash: build_fields(
            paid, statements=[build_statement([row]), build_statement([row], content_hash=content_hash)]
        ),
        b"",
        b"1",
    ),
]


@pytest.mark.parametrize(
    ("rule", "build_example", "correct_value", "planted_value"),
    EXAMPLES,
    ids=[example[0] for example in EXAMPLES],
)
def test_only_planted_form_violates_rule(rule, build_example, correct_value, planted_value):
    assert rule not in list_violated_rules(build_example(correct_value))
    assert rule in list_violated_rules(build_example(planted_value))
