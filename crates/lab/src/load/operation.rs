//! One scheduled call, and how it ended.

use meridel_types::{BatchResult, Currency, Outcome, SignedBatch};

use crate::check::{CertificateSummary, Interval, Observation};

/// Each class has its own latency figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Batch,
    LargeBatch,
    /// Sent to one node only, and not repeated after a refusal.
    Overload,
    Read,
}

#[derive(Clone, Debug)]
pub enum Call {
    Submit(SignedBatch),
    Read(Currency),
}

#[derive(Clone, Debug)]
pub struct Operation {
    /// The 0-based trace line, for an operation of a scenario.
    pub line: usize,
    pub class: Class,
    pub scheduled_us: u64,
    /// For a retry, the scheduled time of the first attempt, which may be the one that is ordered.
    pub first_attempt_us: Option<u64>,
    pub bank: usize,
    pub node: usize,
    pub call: Call,
}

#[derive(Clone, Debug)]
pub enum Answer {
    Receipt {
        position: u64,
        certificate: CertificateSummary,
        result: BatchResult,
    },
    /// From a gateway.
    Report {
        position: u64,
        transfer_count: u64,
        settled_count: u64,
    },
    Value {
        balance: Option<i64>,
        ledger_size: u64,
    },
    Halted,
    /// Refused as overloaded, and not repeated.
    Refused,
    /// With the last error.
    Unanswered(String),
}

impl Answer {
    /// Returns the position of an ordered batch, its executed transfers, and those that have settled.
    pub fn summarize_batch(&self) -> Option<(u64, u64, u64)> {
        match *self {
            Self::Receipt { position, result: BatchResult::Executed(ref outcomes), .. } => {
                let settled = outcomes.iter().filter(|outcome| **outcome == Outcome::Settled);
                Some((position, outcomes.len() as u64, settled.count() as u64))
            }
            Self::Receipt { position, .. } => Some((position, 0, 0)),
            Self::Report { position, transfer_count, settled_count } => {
                Some((position, transfer_count, settled_count))
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Completion {
    pub line: usize,
    pub class: Class,
    pub bank: usize,
    pub scheduled_us: u64,
    pub interval: Interval,
    pub answer: Answer,
    /// When the operation was first refused as overloaded, whatever its answer.
    pub refusal_us: Option<u64>,
    pub observation: Option<Observation>,
}

impl Operation {
    pub fn complete(
        &self,
        interval: Interval,
        answer: Answer,
        observation: Option<Observation>,
    ) -> Completion {
        let Self { line, class, bank, scheduled_us, .. } = *self;
        Completion { line, class, bank, scheduled_us, interval, answer, refusal_us: None, observation }
    }
}
