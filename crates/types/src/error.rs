//! Refusals, each with a stable code.

define_formats! {
    /// The stable cause of a refusal. Its JSON form is the snake_case name.
    #[derive(Copy, std::hash::Hash, PartialOrd, Ord)]
    pub enum ErrorCode {
        Malformed,
        UnsupportedVersion,
        TooLarge,
        WrongChain,
        InvalidSignature,
        UnknownDebtor,
        InvalidAmount,
        TooManyTransfers,
        EmptyBatch,
        InvalidBatchId,
        InvalidReference,
        /// Ledger time is outside the batch's date window. An earlier copy may have settled.
        OutsideDateWindow,
        InvalidKey,
        InvalidGenesis,
        InvalidCertificate,
        InvalidProof,
        InvalidEpochLink,
        /// The verifier lacks the epoch links up to the epoch of the certificate.
        UnknownEpoch,
        InvalidEvidence,
        InvalidMotion,
        MotionExpired,
        InsufficientApprovals,
        NotFound,
        /// A queue or a rate limit is exhausted. The request can be repeated.
        Overloaded,
        /// The node is starting or catching up. Another node can answer.
        Unavailable,
        Halted,
        /// No result arrived in time. The batch may still settle.
        Timeout,
        Unauthorized,
        /// Rules version 1 only: another journal of the debtor has had a batch ordered since `uetr_check`.
        StaleUetrCheck,
        /// The batch's `predecessor` has not been ordered.
        PredecessorMissing,
        /// Ledger time is before the batch's `not_before_ms`.
        NotYetValid,
        /// The debtor has used up its byte allowance.
        AllowanceExceeded,
        /// The day of the batch's `history_check` has ended, or ledger time has been reset since.
        StaleHistoryCheck,
        /// The debtor has cancelled the batch. It has no entry, and this copy never settles.
        Cancelled,
    }

    /// A refusal or a failed verification.
    #[derive(thiserror::Error)]
    #[error("{message}")]
    pub struct Error {
        pub code: ErrorCode,
        pub message: String,
    }
}

/// The message of an `Unavailable` refusal by a node that has not looked at the request. After any other
/// message with that code, a client assumes that a submitted item may still be ordered.
pub const CATCHING_UP_MESSAGE: &str = "the node is starting or catching up; another node can answer";

/// The message of the ledger's `MotionExpired` refusal if it may have deleted the motion's record. The API then
/// searches the history, so no client receives it.
pub const DELETED_MOTION_MESSAGE: &str =
    "the motion has expired, and is older than the records of executed motions";

impl ErrorCode {
    pub fn with(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into() }
    }
}
