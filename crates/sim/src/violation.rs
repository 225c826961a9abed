//! A broken promise, and the check that found it.

/// docs/simulation.md describes each check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    Fork,
    Quorum,
    Receipt,
    FreshRead,
    ExactlyOnce,
    Outcome,
    Conservation,
    Admission,
    Exclusion,
    FaultBound,
    Halt,
    Boundary,
    Equivocation,
    Justification,
    VoteAfterTimeout,
    HighestCertificate,
    TimeoutView,
    Fence,
    Interface,
    Bounds,
    Progress,
    Throughput,
    Fatal,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {message}")]
pub struct Violation {
    pub check: Check,
    pub message: String,
}

impl Check {
    pub(crate) fn with(self, message: impl Into<String>) -> Violation {
        Violation { check: self, message: message.into() }
    }
}

/// Returns a violation of the given check unless the condition holds.
macro_rules! require {
    ($condition:expr, $check:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Check::$check.with(format!($($message)+)));
        }
    };
}

pub(crate) use require;
