"""A client for the Meridel settlement ledger. The other ledger types are in `meridel.formats`."""

from .client import Balance, BatchReceipt, Client, Status
from .codec import format_json, parse_json
from .errors import (
    BatchCancelledError,
    InvalidDataError,
    MeridelError,
    NoAnswerError,
    NodeError,
    UnknownResultError,
)
from .formats import (
    Batch,
    Conflict,
    Executed,
    Expired,
    Genesis,
    KeyRole,
    Outcome,
    Priority,
    QueuedTransfer,
    Receipt,
    ReceiptFile,
    SignedBatch,
    TradeTerms,
    Transfer,
)
from .history import AccountStatement, FeedPage, History, LookupPage, TransferMatch
from .movements import FundingSource, Movement, TransferSource
from .proofs import verify_receipt_file
from .signatures import read_payment_key, read_secret_key
from .transfer_queue import BatchStatus, TransferQueue, TransferStatus
from .transport import Node
from .validation import read_genesis

__all__ = [
    "AccountStatement",
    "Balance",
    "Batch",
    "BatchCancelledError",
    "BatchReceipt",
    "BatchStatus",
    "Client",
    "Conflict",
    "Executed",
    "Expired",
    "FeedPage",
    "FundingSource",
    "Genesis",
    "History",
    "InvalidDataError",
    "KeyRole",
    "LookupPage",
    "MeridelError",
    "Movement",
    "NoAnswerError",
    "Node",
    "NodeError",
    "Outcome",
    "Priority",
    "QueuedTransfer",
    "Receipt",
    "ReceiptFile",
    "SignedBatch",
    "Status",
    "TradeTerms",
    "Transfer",
    "TransferMatch",
    "TransferQueue",
    "TransferSource",
    "TransferStatus",
    "UnknownResultError",
    "format_json",
    "parse_json",
    "read_genesis",
    "read_payment_key",
    "read_secret_key",
    "verify_receipt_file",
]
