"""Builds the fields of short records."""

import uuid

from correct_record import BANKS, DATE, DAY, GENESIS, TIME_MS
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from promise_check.formats.batches import describe_batch
from promise_check.formats.keys import get_key_hex
from promise_check.formats.schema import compute_statement_digest
from promise_check.limits import UNKNOWN_DEBTOR_LIMIT_S
from promise_check.record import Record
from promise_check.rules.check import check_record
from promise_check.rules.transfers import compute_movements_hash

PAYER, PAYEE = BANKS[:2]
LARGE_AMOUNT, UETR = 1_000_000, str(uuid.UUID(int=1, version=4))
voting_keys = [Ed25519PrivateKey.generate() for _ in range(2)]
public_keys = [{"key": {"ed25519": key.public_key().public_bytes_raw().hex()}} for key in voting_keys]


def build_batch(
    batch_id, outcome, amount=1, debtor=PAYER, currency="EUR", uetr=None, reference="S1", **fields
):
    transfers = [
        {
            "creditor": PAYEE if debtor == PAYER else PAYER,
            "currency": currency,
            "amount": amount,
            "reference": reference,
            "uetr": uetr,
        }
    ] * bool(outcome)
    batch = {
        "chain_id": "00" * 32,
        "debtor": debtor,
        "batch_id": batch_id,
        "date": DATE,
        "atomic": False,
        "transfers": transfers,
        "expires_at_ms": TIME_MS + 500,
        **fields,
    }
    return {
        "batch": {
            "batch": {"batch": batch, "signature": "00" * 64},
            "result": {"executed": [outcome] * bool(outcome)},
        }
    }


def build_motion(name, nonce="governance", **arguments):
    motion = {"nonce": nonce, "expires_at_ms": TIME_MS, "action": {name: {"bank": PAYER, **arguments}}}
    return {"motion": {"motion": {"motion": motion, "approvals": []}, "decision": {"applied": {}}}}


def build_resolution(outcome, *bodies):
    """Ends the transfers of `bodies`, which are the first entries."""
    batches = [body["batch"]["batch"]["batch"] for body in bodies]
    return {
        "resolution": {
            "transfers": [
                {
                    **batch,
                    "batch_position": position,
                    "transfer_index": 0,
                    "has_message": False,
                    "transfer": batch["transfers"][0],
                    "priority": batch.get("queue", "normal"),
                    "outcome": outcome,
                }
                for position, batch in enumerate(batches)
            ]
        }
    }


def build_fields(*bodies, **fields):
    return {
        "history": [{"epoch": 0, "time_ms": TIME_MS, "body": body} for body in bodies],
        **fields,
        "batch_descriptions": [
            describe_batch(body["batch"]["batch"]) if "batch" in body else None for body in bodies
        ],
    }


def build_read(size, **fields):
    return [
        {
            "kind": "read",
            "start": 0,
            "end": 0,
            "node": PAYER,
            "epoch": 0,
            "size": size,
            "root": "",
            "time_ms": TIME_MS,
            "is_closing": False,
            "signer_count": 0,
            "max_clock_ms": TIME_MS,
            "true_clock_ms": TIME_MS,
            "query": {"bank": PAYER, "include_queue": True},
            "accounts": {},
            "halt": None,
            "controls": (None, False),
            "queue": [],
            **fields,
        }
    ]


def build_scenario(*bodies, earliest_ms=None, request=None, sent_bodies=(), **fields):
    """Returns fields in which a gateway was given each batch, and has answered `request` about the first."""
    batches = [body["batch"]["batch"]["batch"] for body in sent_bodies or bodies if "batch" in body]
    messages = [
        {
            "bank": batch["debtor"],
            "batch_id": batch["batch_id"],
            "transfers": batch["transfers"],
            "body": b"batch_id,date",
            "created_ms": TIME_MS,
            "start": 0,
            "earliest_ms": earliest_ms,
            "latest_ms": None,
        }
        for batch in batches
    ]
    requests = (
        [{"message": messages[0], "method": "GET", "start": 1, "end": 2, "status": 200, **request}]
        if request
        else []
    )
    return build_fields(
        *bodies,
        scenario_requests=requests,
        **fields,
        scenario_messages={
            (message["bank"], message["transfers"][0]["reference"]): messages for message in messages
        },
    )


def build_report(status, batch_position=None, **fields):
    return {
        "report": {
            "position": batch_position,
            "status": status,
            "transfers": [{"reference": "S1", "status": status, **fields}],
        }
    }


def build_statement(rows, closing=199_999, content_hash=b"", is_final=True):
    return {
        "bank": PAYER,
        "currency": "EUR",
        "day": DAY,
        "start": 1,
        "is_stale": False,
        "count": len(rows),
        "rows": rows,
        "opening": 200_000,
        "closing": closing,
        "digest": compute_movements_hash(rows),
        "is_final": is_final,
        "is_replacement": False,
        "content_hash": content_hash,
    }


def build_signed_batch(batch_id, signer_id, ledger_size, requires_streak=False):
    return build_batch(
        batch_id,
        "settled",
        history_check={"ledger_size": ledger_size, "date": DATE},
        signer={"id": signer_id, "requires_streak": requires_streak},
        transaction_ids={"value_date": DATE, "digests": ["00" * 16]},
    )


def build_lie_proof(epoch=0, signer_index=0, earlier_motions=()):
    """Returns fields in which `payer` has lied in epoch 0 under voting_keys[0], and a proof names `epoch`
    under voting_keys[signer_index].
    """
    proof = {"offender": PAYER}
    for name, digit in (("first", "1"), ("second", "2")):
        statement = {
            "chain_id": "00" * 32,
            "epoch": epoch,
            "view": 1,
            "height": 1,
            "kind": "prepare",
            "block_hash": digit * 64,
        }
        signature = voting_keys[signer_index].sign(compute_statement_digest(statement))
        proof[name] = {"statement": statement, "signature": {"ed25519": signature.hex()}}
    members = [{**GENESIS["members"][0], "voting_key": public_keys[0]}, *GENESIS["members"][1:]]
    return build_fields(
        *(build_motion(name, voting_key=public_keys[1]) for name in earlier_motions),
        {"proof": {"proof": proof, "decision": {"applied": {}}}},
        genesis={**GENESIS, "members": members},
        lie_keys={(PAYER, 0): get_key_hex(public_keys[0]["key"])},
    )


def build_unknown_debtor(debtor="M001ZZT0", read_epoch=0, age_s=UNKNOWN_DEBTOR_LIMIT_S):
    return build_fields(
        build_motion("register", member={"bank": "M001ZZT0", "payment_key": {"key": ""}}),
        unknown_debtor_refusals=[(PAYEE, debtor, read_epoch, age_s)],
    )


def list_violated_rules(fields):
    base = {
        "genesis": GENESIS,
        "epoch_voters": [set(BANKS)] * 3,
        "control_roles": {"governance": "governance", "payment": "payment"},
    }
    return list(check_record(Record(**{**base, **fields})))
