"""A record that violates no rule: four payments, each with its receipt and a read."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from promise_check.formats.batches import compute_sha256, describe_batch, format_day, sign_batch
from promise_check.formats.merkle import compute_leaf_hash, compute_roots
from promise_check.record import Record
from promise_check.specification import CURRENCIES, DAY_MS, RULES_VERSION

DAY = 20_000
TIME_MS, DATE = DAY * DAY_MS + 1000, format_day(DAY)
BANKS = [f"B00{number}ZZT0" for number in range(1, 6)]
OPENING_BALANCE = 200_000
PAYMENT_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
PUBLIC_KEY = PAYMENT_KEY.public_key().public_bytes_raw().hex()
GENESIS = {
    "version": RULES_VERSION,
    "fault_bound": 1,
    "members": [
        {
            "bank": bank,
            "payment_key": {"key": PUBLIC_KEY},
            "voting_key": {"key": {"ed25519": f"{index + 1:064}"}},
        }
        for index, bank in enumerate(BANKS)
    ],
    "accounts": [
        {"bank": bank, "currency": currency, "balance": OPENING_BALANCE, "credit_limit": 10_000}
        for bank in BANKS
        for currency in CURRENCIES
    ],
}


def build_record():
    record = Record(GENESIS, epoch_voters=[set(BANKS)], max_day=DAY)
    for position in range(4):
        batch = {
            "chain_id": "00" * 32,
            "debtor": BANKS[0],
            "batch_id": f"b{position}",
            "date": DATE,
            "atomic": False,
            "transfers": [{"creditor": BANKS[1], "currency": "EUR", "amount": 1}],
            "expires_at_ms": TIME_MS + 500,
        }
        content_hash, encoding = sign_batch(batch, PAYMENT_KEY)
        signed = {"batch": batch, "signature": encoding[-64:].hex()}
        record.history.append(
            {
                "epoch": 0,
                "time_ms": TIME_MS,
                "body": {"batch": {"batch": signed, "result": {"executed": ["settled"]}}},
            }
        )
        record.batch_descriptions.append(describe_batch(signed))
        record.leaf_hashes.append(compute_leaf_hash(record.history[-1]))
        record.signer_keys[compute_sha256(encoding)] = PUBLIC_KEY
        record.first_send_times[content_hash] = start_time = 10 * position
        size = position + 1
        record.roots.update(compute_roots(record.leaf_hashes, {size}))
        answer = {
            "node": BANKS[0],
            "epoch": 0,
            "size": size,
            "root": record.roots[size],
            "time_ms": TIME_MS,
            "is_closing": False,
            "signer_count": 4,
            "max_clock_ms": TIME_MS,
            "true_clock_ms": TIME_MS,
        }
        record.answers += [
            {
                **answer,
                "kind": "receipt",
                "start": start_time,
                "end": start_time + 1,
                "position": position,
                "leaf": record.leaf_hashes[-1],
                "path_root": answer["root"],
                "content_hash": content_hash,
            },
            {
                **answer,
                "kind": "read",
                "start": start_time + 2,
                "end": start_time + 3,
                "query": {"bank": BANKS[0], "include_queue": False},
                "accounts": {"EUR": OPENING_BALANCE - size, "USD": OPENING_BALANCE},
                "halt": None,
                "controls": (None, False),
            },
        ]
    record.final_accounts = [dict.fromkeys(CURRENCIES, OPENING_BALANCE * len(BANKS))]
    record.statuses = [{"bank": BANKS[0], "rules_version": RULES_VERSION, "fault_bound": 1, "ledger_size": 0}]
    return record
