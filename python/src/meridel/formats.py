"""The types of docs/formats.md. The order of fields and of variants defines the binary form."""

from dataclasses import dataclass, field, replace
from enum import StrEnum

from .codec import (
    FlaggedOptions,
    LengthPrefixed,
    PrefixedDefault,
    Variant,
    compute_digest,
    encode,
    encode_parts,
)
from .primitives import (
    I16,
    I64,
    U8,
    U16,
    U32,
    U64,
    BankId,
    Bytes96,
    ByteString,
    CancellationKey,
    Currency,
    Date,
    Hash,
    Nonce,
    PublicKey,
    Signature,
    SignerSet,
    TransactionDigest,
    Uetr,
)

_EXPIRY_BYTES = 8


class SignatureScheme(StrEnum):
    ED25519 = "ed25519"
    BLS12381 = "bls12381"


class KeyRole(StrEnum):
    VOTING = "voting"
    TRANSPORT = "transport"
    PAYMENT = "payment"
    GOVERNANCE = "governance"
    ACCESS = "access"


class VotingKey(Variant):
    """A public voting key."""

    value: bytes


@dataclass(frozen=True)
class Ed25519Key(VotingKey, tag="ed25519", is_newtype=True):
    value: PublicKey


@dataclass(frozen=True)
class BlsKey(VotingKey, tag="bls12381", is_newtype=True):
    value: Bytes96


class VoteSignature(Variant):
    """One signature with a voting key."""

    value: bytes


@dataclass(frozen=True)
class Ed25519Signature(VoteSignature, tag="ed25519", is_newtype=True):
    value: Signature


@dataclass(frozen=True)
class BlsSignature(VoteSignature, tag="bls12381", is_newtype=True):
    value: Bytes96


class AggregateSignature(Variant):
    """The signatures of the signers of a certificate."""


@dataclass(frozen=True)
class Ed25519Aggregate(AggregateSignature, tag="ed25519", is_newtype=True):
    value: tuple[Signature, ...]


@dataclass(frozen=True)
class BlsAggregate(AggregateSignature, tag="bls12381", is_newtype=True):
    value: Bytes96


@dataclass(frozen=True)
class ProvenVotingKey:
    key: VotingKey
    possession_proof: VoteSignature


@dataclass(frozen=True)
class ProvenKey:
    key: PublicKey
    possession_proof: Signature


@dataclass(frozen=True)
class Addresses:
    peer: str
    stream: str
    http: str


@dataclass(frozen=True)
class Member:
    bank: BankId
    voting_key: ProvenVotingKey
    transport_key: ProvenKey
    payment_key: ProvenKey
    governance_key: ProvenKey
    access_key: ProvenKey
    addresses: Addresses
    aliases: tuple[str, ...]


@dataclass(frozen=True)
class CurrencyDefinition:
    code: Currency
    exponent: U8


@dataclass(frozen=True)
class GenesisAccount:
    bank: BankId
    currency: Currency
    balance: I64
    credit_limit: U64


@dataclass(frozen=True)
class Genesis:
    version: U8
    name: str
    fault_bound: U16
    signature_scheme: SignatureScheme
    currencies: tuple[CurrencyDefinition, ...]
    members: tuple[Member, ...]
    accounts: tuple[GenesisAccount, ...]

    def compute_chain_id(self) -> bytes:
        return compute_digest("meridel/genesis/1", encode(Genesis, self))


@dataclass(frozen=True)
class Transfer:
    """`amount` is in minor units."""

    creditor: BankId
    currency: Currency
    amount: U64
    reference: str | None = None
    uetr: Uetr | None = None


@dataclass(frozen=True)
class UetrCheck:
    """A condition of rules version 1, which later rules ignore. Old entries and receipts hold it."""

    journal_id: U32
    ledger_size: U64


@dataclass(frozen=True)
class HistoryCheck:
    """Limits a batch to the ledger day `date`, and to before any reset of time after `ledger_size`."""

    ledger_size: U64
    date: Date


@dataclass(frozen=True)
class TransactionIds:
    """What the debtor's journals need to recognize a later copy of a transfer. It affects no outcome."""

    value_date: Date
    digests: tuple[TransactionDigest | None, ...]
    stated_times: Hash | None = None


@dataclass(frozen=True)
class Delegation:
    """The payment key's authorization of `key` to sign the debtor's withdrawals, and nothing else."""

    key: PublicKey
    last_date: Date
    signature: Signature

    def compute_digest(self, chain_id: Hash, debtor: BankId) -> bytes:
        fields = chain_id, encode(BankId, debtor), self.key, encode(Date, self.last_date)
        return compute_digest("meridel/withdrawal-key/1", *fields)


@dataclass(frozen=True)
class Withdrawal:
    """The record of a message that the debtor has withdrawn. Its batch has no transfers."""

    min_ledger_size: U64
    message: ByteString
    delegation: Delegation | None = None


@dataclass(frozen=True)
class ChainLink:
    """Numbers a gateway's batch, so that only the gateway's own copy of its predecessor releases it."""

    is_urgent: bool
    number: U64
    min_previous: U64 | None = None


@dataclass(frozen=True)
class BatchSigner:
    """Names a gateway, which can require that no other client has paid since its history check."""

    id: U64
    requires_streak: bool


@dataclass(frozen=True)
class CancelledBatch:
    """Names the batches with `key` whose date is from `first_date` to `last_date`."""

    key: CancellationKey
    first_date: Date
    last_date: Date


@dataclass(frozen=True)
class Cancellation:
    """From its entry on, no matching batch without a history check is ordered. Its batch has no transfers."""

    batches: tuple[CancelledBatch, ...]


class Priority(StrEnum):
    NORMAL = "normal"
    URGENT = "urgent"


@dataclass(frozen=True)
class TradeTerms:
    """What the debtor of a leg must receive from its creditor at the same position, in minor units."""

    trade_id: str
    receive_currency: Currency
    receive_amount: U64


@dataclass(frozen=True)
class Batch(FlaggedOptions):
    """The fields from `expires_at_ms` on, except `trade`, are conditions: signed, but not content."""

    version: U8
    chain_id: Hash
    debtor: BankId
    batch_id: str
    date: Date
    atomic: bool
    transfers: tuple[Transfer, ...]
    expires_at_ms: U64
    uetr_check: UetrCheck | None = None
    predecessor: str | None = None
    not_before_ms: U64 | None = None
    history_check: HistoryCheck | None = None
    transaction_ids: TransactionIds | None = None
    withdrawal: Withdrawal | None = None
    chain_link: ChainLink | None = None
    cancellation: Cancellation | None = None
    utc_offset_minutes: I16 | None = None
    message: ByteString | None = None
    signer: BatchSigner | None = None
    queue: Priority | None = None
    trade: TradeTerms | None = None
    cancelled_position: U64 | None = None
    not_after_ms: U64 | None = None

    def find_message(self, bank: str) -> bytes | None:
        """Returns the encrypted message if `bank` is its recipient, the creditor of the first transfer."""
        return self.message if self.transfers and self.transfers[0].creditor == bank else None

    def _split_encoding(self) -> tuple[bytes, bytes]:
        """Returns the content, and the conditions."""
        required, optional = encode_parts(self)
        return required[:-_EXPIRY_BYTES], required[-_EXPIRY_BYTES:] + optional

    def compute_content_hash(self) -> bytes:
        """Covers every field except the conditions. Equal hashes mean a retry."""
        content_hash = compute_digest("meridel/batch-content/1", self._split_encoding()[0])
        if self.trade is None:
            return content_hash
        return compute_digest("meridel/trade-content/1", content_hash, encode(TradeTerms, self.trade))

    def compute_digest(self) -> bytes:
        return compute_digest("meridel/batch/1", self.compute_content_hash(), self._split_encoding()[1])


@dataclass(frozen=True)
class SignedBatch(LengthPrefixed):
    batch: Batch
    signature: Signature


class StatementKind(StrEnum):
    PROPOSAL = "proposal"
    PREPARE = "prepare"
    COMMIT = "commit"


@dataclass(frozen=True)
class LedgerCommitment:
    size: U64
    history_root: Hash
    state_root: Hash
    time_ms: U64
    next_membership: Hash | None = None


@dataclass(frozen=True)
class Header:
    epoch: U64
    view: U64
    height: U64
    parent_hash: Hash
    payload_hash: Hash
    read_root: Hash
    read_count: U32
    ledger: LedgerCommitment

    def compute_hash(self) -> bytes:
        return compute_digest("meridel/header/1", encode(Header, self))


@dataclass(frozen=True)
class Statement:
    chain_id: Hash
    epoch: U64
    view: U64
    height: U64
    kind: StatementKind
    block_hash: Hash

    def compute_digest(self) -> bytes:
        return compute_digest("meridel/statement/1", encode(Statement, self))


@dataclass(frozen=True)
class MultiSignature:
    signers: SignerSet
    signature: AggregateSignature


@dataclass(frozen=True)
class Certificate:
    kind: StatementKind
    header: Header
    votes: MultiSignature


@dataclass(frozen=True)
class Voter:
    bank: BankId
    key: VotingKey

    def compute_hash(self) -> bytes:
        return compute_digest("meridel/voter/1", encode(Voter, self))


@dataclass(frozen=True)
class MembershipDelta:
    removed: tuple[U16, ...]
    added: tuple[Voter, ...]


@dataclass(frozen=True)
class EpochLink:
    certificate: Certificate
    delta: MembershipDelta


@dataclass(frozen=True)
class SignedStatement:
    statement: Statement
    signature: VoteSignature


@dataclass(frozen=True)
class EquivocationProof:
    offender: BankId
    first: SignedStatement
    second: SignedStatement


class MotionAction(Variant):
    """What a motion decides."""


@dataclass(frozen=True)
class Exclude(MotionAction, tag="exclude"):
    bank: BankId


@dataclass(frozen=True)
class WithdrawExclusion(MotionAction, tag="withdraw_exclusion"):
    bank: BankId


@dataclass(frozen=True)
class Register(MotionAction, tag="register"):
    member: Member


@dataclass(frozen=True)
class Admit(MotionAction, tag="admit"):
    member: Member


@dataclass(frozen=True)
class Readmit(MotionAction, tag="readmit"):
    bank: BankId
    voting_key: ProvenVotingKey


@dataclass(frozen=True)
class ReplaceVotingKey(MotionAction, tag="replace_voting_key"):
    bank: BankId
    voting_key: ProvenVotingKey


@dataclass(frozen=True)
class ReplaceKey(MotionAction, tag="replace_key"):
    bank: BankId
    role: KeyRole
    key: ProvenKey


@dataclass(frozen=True)
class ChangeAddresses(MotionAction, tag="change_addresses"):
    bank: BankId
    addresses: Addresses


@dataclass(frozen=True)
class Fund(MotionAction, tag="fund"):
    bank: BankId
    currency: Currency
    amount: I64


@dataclass(frozen=True)
class ChangeLimit(MotionAction, tag="change_limit"):
    bank: BankId
    currency: Currency
    credit_limit: U64


@dataclass(frozen=True)
class UpgradeRules(MotionAction, tag="upgrade_rules"):
    version: U8


@dataclass(frozen=True)
class ChangeAllowance(MotionAction, tag="change_allowance"):
    bank: BankId | None
    daily_bytes: U64


@dataclass(frozen=True)
class DeclareKeyStolen(MotionAction, tag="declare_key_stolen"):
    bank: BankId
    key: VotingKey
    replacement: ProvenVotingKey | None = None


@dataclass(frozen=True)
class ResetTime(MotionAction, tag="reset_time"):
    from_ms: U64
    to_ms: U64


@dataclass(frozen=True)
class ReplaceVotingKeyInEpoch(MotionAction, tag="replace_voting_key_in_epoch"):
    """The submitter sets `epoch`, and neither the digest nor the approvals cover it."""

    bank: BankId
    voting_key: ProvenVotingKey
    epoch: U64


@dataclass(frozen=True)
class Freeze(MotionAction, tag="freeze"):
    bank: BankId


@dataclass(frozen=True)
class Unfreeze(MotionAction, tag="unfreeze"):
    """Ends the freeze whose entry is at `position`."""

    bank: BankId
    position: U64


@dataclass(frozen=True)
class Suspend(MotionAction, tag="suspend"):
    bank: BankId


@dataclass(frozen=True)
class Reinstate(MotionAction, tag="reinstate"):
    bank: BankId


@dataclass(frozen=True)
class Motion:
    version: U8
    chain_id: Hash
    nonce: Nonce
    expires_at_ms: U64
    note: str
    action: MotionAction

    def compute_digest(self) -> bytes:
        if isinstance(action := self.action, ReplaceVotingKeyInEpoch):
            return replace(self, action=ReplaceVotingKey(action.bank, action.voting_key)).compute_digest()
        return compute_digest("meridel/motion/1", encode(Motion, self))


@dataclass(frozen=True)
class Approval:
    bank: BankId
    signature: Signature


@dataclass(frozen=True)
class SignedMotion:
    motion: Motion
    approvals: tuple[Approval, ...]


class ExclusionCause(StrEnum):
    PROOF = "proof"
    MOTION = "motion"


@dataclass(frozen=True)
class Refusal:
    bank: BankId
    cause: ExclusionCause
    position: U64
    voter_count: U16
    fault_bound: U16
    required_count: U16


@dataclass(frozen=True)
class Halt:
    refusals: tuple[Refusal, ...]


class MotionRejection(StrEnum):
    UNKNOWN_BANK = "unknown_bank"
    UNKNOWN_CURRENCY = "unknown_currency"
    NOT_A_VOTER = "not_a_voter"
    ALREADY_A_VOTER = "already_a_voter"
    ALREADY_A_MEMBER = "already_a_member"
    ALREADY_REFUSED = "already_refused"
    NO_SUCH_REFUSAL = "no_such_refusal"
    KEY_ALREADY_USED = "key_already_used"
    ALIAS_ALREADY_USED = "alias_already_used"
    TOO_MANY_MEMBERS = "too_many_members"
    BALANCE_OUT_OF_RANGE = "balance_out_of_range"
    NO_SUCH_KEY = "no_such_key"
    TIME_MISMATCH = "time_mismatch"


class Decision(Variant):
    """The effect of a proof or a motion."""


@dataclass(frozen=True)
class Applied(Decision, tag="applied"):
    excluded: tuple[BankId, ...]


@dataclass(frozen=True)
class Refused(Decision, tag="refused", is_newtype=True):
    refusal: Refusal


@dataclass(frozen=True)
class Rejected(Decision, tag="rejected", is_newtype=True):
    rejection: MotionRejection


class Outcome(StrEnum):
    SETTLED = "settled"
    INSUFFICIENT_FUNDS = "insufficient_funds"
    UNKNOWN_CREDITOR = "unknown_creditor"
    UNKNOWN_CURRENCY = "unknown_currency"
    UNKNOWN_ACCOUNT = "unknown_account"
    BALANCE_OVERFLOW = "balance_overflow"
    ATOMIC_BATCH_REJECTED = "atomic_batch_rejected"
    DUPLICATE_UETR = "duplicate_uetr"
    REPEATED_UETR = "repeated_uetr"
    DEBTOR_FROZEN = "debtor_frozen"
    MEMBER_SUSPENDED = "member_suspended"
    #: The only outcome that is not final.
    QUEUED = "queued"
    QUEUE_FULL = "queue_full"
    WAITING_UETR = "waiting_uetr"
    CANCELLED = "cancelled"
    EXPIRED = "expired"
    KEY_REPLACED = "key_replaced"


@dataclass(frozen=True)
class QueuedTransfer:
    """`outcome` is final in a resolution. In a queue it is QUEUED, or that of the next resolution."""

    debtor: BankId
    batch_id: str
    date: Date
    utc_offset_minutes: I16 | None = field(default=None, kw_only=True)
    batch_position: U64
    transfer_index: U16
    has_message: bool
    transfer: Transfer
    priority: Priority
    expires_at_ms: U64
    trade: TradeTerms | None = field(default=None, kw_only=True)
    outcome: Outcome

    def compute_hash(self) -> bytes:
        return compute_digest("meridel/queued-transfer/1", encode(QueuedTransfer, self))


class BatchResult(Variant):
    """Only Executed can have moved money."""


@dataclass(frozen=True)
class Executed(BatchResult, tag="executed", is_newtype=True):
    outcomes: tuple[Outcome, ...]


@dataclass(frozen=True)
class Conflict(BatchResult, tag="conflict"):
    """The debtor already used the `batch_id` for other content."""


@dataclass(frozen=True)
class Expired(BatchResult, tag="expired"):
    """The batch was ordered after `expires_at_ms`."""


class EntryBody(Variant):
    """What one position of the history holds."""


@dataclass(frozen=True)
class BatchEntry(EntryBody, tag="batch"):
    batch: SignedBatch
    result: BatchResult


@dataclass(frozen=True)
class ProofEntry(EntryBody, tag="proof"):
    proof: EquivocationProof
    decision: Decision


@dataclass(frozen=True)
class MotionEntry(EntryBody, tag="motion"):
    motion: SignedMotion
    decision: Decision


@dataclass(frozen=True)
class ResolutionEntry(EntryBody, tag="resolution"):
    """Ends waiting transfers. Those that settle do so together."""

    transfers: tuple[QueuedTransfer, ...]


@dataclass(frozen=True)
class Entry:
    epoch: U64
    time_ms: U64
    body: EntryBody


@dataclass(frozen=True)
class Receipt:
    position: U64
    entry: Entry
    path: tuple[Hash, ...]
    certificate: Certificate


@dataclass(frozen=True)
class ReceiptFile:
    version: U8
    receipt: Receipt
    epoch_links: tuple[EpochLink, ...]


@dataclass(frozen=True)
class Frontier:
    size: U64
    peaks: tuple[Hash, ...]


@dataclass(frozen=True)
class HistoryPage:
    frontier: Frontier
    entries: tuple[Entry, ...]
    consistency_proof: tuple[Hash, ...]
    certificate: Certificate


@dataclass(frozen=True)
class Account:
    currency: Currency
    balance: I64
    credit_limit: U64


def compute_queue_hash(queue: tuple[QueuedTransfer, ...]) -> bytes | None:
    """Returns the `queue_hash` of a bank with these waiting transfers."""
    hashes = tuple(queued.compute_hash() for queued in queue)
    return compute_digest("meridel/queue/1", encode(tuple[Hash, ...], hashes)) if hashes else None


@dataclass(frozen=True)
class Controls:
    freeze_position: U64 | None = None
    is_suspended: bool = False


@dataclass(frozen=True)
class BankAccounts(PrefixedDefault):
    bank: BankId
    accounts: tuple[Account, ...]
    controls: Controls = Controls()
    queue_hash: Hash | None = None


class MemberStatus(Variant):
    """Whether a member votes."""


@dataclass(frozen=True)
class VoterStatus(MemberStatus, tag="voter"):
    pass


@dataclass(frozen=True)
class ObserverStatus(MemberStatus, tag="observer"):
    pass


@dataclass(frozen=True)
class ExcludedStatus(MemberStatus, tag="excluded"):
    position: U64


@dataclass(frozen=True)
class MemberRecord:
    member: Member
    status: MemberStatus


@dataclass(frozen=True)
class StateSummary:
    accounts_root: Hash
    member_count: U32
    members_hash: Hash
    governance_hash: Hash
    journals_hash: Hash
    halt: Halt | None = None

    def compute_root(self) -> bytes:
        return compute_digest("meridel/state/1", encode(StateSummary, self))


@dataclass(frozen=True)
class LeafPath:
    index: U32
    siblings: tuple[Hash, ...]


@dataclass(frozen=True)
class ReadQuery:
    """Only the JSON form of this class and of ReadProof is that of the ledger."""

    nonce: Nonce
    bank: BankId | None = None
    include_members: bool = False
    include_queue: bool = False


@dataclass(frozen=True)
class ReadProof:
    nonce_path: LeafPath
    nonce_count: U32
    marker_path: LeafPath
    headers: tuple[Header, ...]
    certificate: Certificate
    state: StateSummary
    accounts: tuple[BankAccounts, LeafPath] | None = None
    members: tuple[MemberRecord, ...] | None = None
    queue: tuple[QueuedTransfer, ...] | None = None
