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

/// Turns a panic of `run` into a violation.
pub(crate) fn catch_panic<T>(run: impl FnOnce() -> T) -> Result<T, Violation> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).map_err(|payload| {
        let message =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Check::Panic.with(message.unwrap_or_default())
    })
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
