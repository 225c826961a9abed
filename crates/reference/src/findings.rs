//! What a replay reports.

use crate::KeyUse;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An entry names the wrong epoch, or follows the closing block.
    Epoch,
    /// Ledger time decreases, or an item is ordered outside its validity.
    LedgerTime,
    /// An item is malformed, or lacks its signature, its approvals or another precondition.
    Admission,
    /// An item, an exclusion or a UETR takes effect twice, or a conflict or a duplicate has no cause.
    ExactlyOnce,
    /// A batch's result or a resolution differs from the replay.
    Outcome,
    /// An exclusion has no valid cause, or is left undecided.
    Exclusion,
    /// An exclusion is applied below 3f + 1 voters, or refused above it.
    FaultBound,
    /// A batch is ordered during a halt, or a halt ends wrongly.
    Halt,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub rule: Rule,
    pub message: String,
}

/// A case of the rules that a history has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    TransferSettled,
    TransferRejected,
    AtomicBatchRejected,
    BatchConflict,
    BatchExpired,
    BatchIdReused,
    BatchCancelled,
    MessageDelivered,
    DuplicateUetr,
    RepeatedUetr,
    UetrReused,
    PredecessorFollowed,
    RulesUpgraded,
    AllowanceUsedUp,
    ProofByRetiredKey,
    KeyDeclaredStolen,
    TimeReset,
    BankFrozen,
    BankUnfrozen,
    MemberSuspended,
    TransferQueued,
    QueueFull,
    WaitingUetr,
    QueuedTransferSettled,
    QueuedTransferCancelled,
    QueuedTransferFrozen,
    QueuedTransferSuspended,
    QueuedTransferExpired,
    /// Transfers have settled together, of which none could have alone.
    GridlockResolved,
    TradeSettled,
    TradeUnfunded,
    QueueAcrossEpoch,
    QueueInHalt,
    QueueExpiredByReset,
    ExclusionByProof,
    ExclusionByMotion,
    ExclusionRefused,
    SecondRefusalInHalt,
    MotionRejected,
    SeveralExclusionsInOneEpoch,
    HaltEndedByAdmission,
    HaltEndedByReadmission,
    HaltEndedByWithdrawal,
    VoterAdmitted,
    VoterReadmitted,
    VotingKeyReplaced,
    PaymentKeyReplaced,
}

/// A replay appends to the lists, and its caller drains them.
#[derive(Debug, Default)]
pub struct Findings {
    pub violations: Vec<Violation>,
    pub events: Vec<Event>,
    pub key_uses: Vec<KeyUse>,
}

impl Findings {
    pub(crate) fn record_if(&mut self, condition: bool, event: Event) {
        self.events.extend(condition.then_some(event));
    }
}

/// Reports a violation of the given rule unless the condition holds.
macro_rules! require {
    ($findings:expr, $condition:expr, $rule:ident, $($message:tt)+) => {
        if !$condition {
            $findings.violations.push($crate::Violation { rule: $crate::Rule::$rule, message: format!($($message)+) });
        }
    };
}

pub(crate) use require;
