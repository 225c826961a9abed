"""Constants that the documents specify."""

DAY_MS = 86_400_000
DEFAULT_DAILY_BYTES = 4 << 30
PAGE_BYTES, PAGE_PAYLOAD_BYTES = 4096, 4092
CURRENCIES = ["EUR", "USD"]
OUTCOMES = [
    "settled",
    "insufficient_funds",
    "unknown_creditor",
    "unknown_currency",
    "unknown_account",
    "balance_overflow",
    "atomic_batch_rejected",
    "duplicate_uetr",
    "repeated_uetr",
    "debtor_frozen",
    "member_suspended",
    "queued",
    "queue_full",
    "waiting_uetr",
    "cancelled",
    "expired",
    "key_replaced",
]
PRIORITIES = ["normal", "urgent"]
RULES_VERSION = 5
MAX_WAITING_PER_DEBTOR, MAX_WAITING_COUNT, MAX_WAITING_AMOUNT, WAITING_PENALTY_BYTES = (
    512,
    16_384,
    10**14,
    400,
)
MAX_WAITING_RESERVE, TOTAL_WAITING_RESERVE = 16, 8192
MAX_DAILY_UNFREEZES = 8
MAX_TIME_LEAD_MS = 130_000
# The motions that end their epoch when they apply, by docs/membership.md#motions.
CLOSING_ACTIONS = {
    "exclude",
    "register",
    "admit",
    "readmit",
    "replace_voting_key",
    "replace_key",
    "change_addresses",
    "reset_time",
}


ERROR_CODES = [
    "malformed",
    "unsupported_version",
    "too_large",
    "wrong_chain",
    "invalid_signature",
    "unknown_debtor",
    "invalid_amount",
    "too_many_transfers",
    "empty_batch",
    "invalid_batch_id",
    "invalid_reference",
    "outside_date_window",
    "invalid_key",
    "invalid_genesis",
    "invalid_certificate",
    "invalid_proof",
    "invalid_epoch_link",
    "unknown_epoch",
    "invalid_evidence",
    "invalid_motion",
    "motion_expired",
    "insufficient_approvals",
    "not_found",
    "overloaded",
    "unavailable",
    "halted",
    "timeout",
    "unauthorized",
    "stale_uetr_check",
    "predecessor_missing",
    "not_yet_valid",
    "allowance_exceeded",
    "stale_history_check",
    "cancelled",
]
# The conditions of which a batch must have one to be refused with each code.
CONDITION_CODES = {
    "predecessor_missing": ["predecessor"],
    "not_yet_valid": ["not_before_ms"],
    "stale_history_check": ["history_check", "not_after_ms"],
}
# The codes with which a node may refuse any well-formed batch. A node that lags knows an earlier payment key.
GENERAL_CODES = {
    "overloaded",
    "unavailable",
    "timeout",
    "outside_date_window",
    "invalid_signature",
    "allowance_exceeded",
}
# The HTTP statuses of each code of a node, by docs/api.md#errors. Every other code has 422.
ERROR_STATUSES = {
    "overloaded": {429},
    "unavailable": {503},
    "timeout": {504, 408},
    "not_found": {404},
    "unauthorized": {401, 403},
    "malformed": {400, 405},
    "unsupported_version": {400},
    "too_large": {413},
}


# The codes with which `meridel submit` exits 1 for a file that has paid nothing, by docs/cli.md#submit.
SUBMIT_REFUSAL_CODES = {
    "duplicate_transfer",
    "repeated_identifier",
    "possible_duplicate",
    "withdrawn",
    "future_settlement_date",
    "past_settlement_date",
    "original_not_found",
    "amount_exceeds_original",
}
PLACEHOLDER_ID = "NONREF"


STREAM_PREAMBLE = b"MERIDEL\1"
