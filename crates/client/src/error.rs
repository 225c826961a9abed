//! Why a call has no verified result.

use meridel_types::{BankId, CATCHING_UP_MESSAGE, Error, ErrorCode};

/// Only a receipt is final, and the refusal that [`ClientError::is_cancelled`] recognizes.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// A local check failed, and nothing was sent.
    #[error("{0}")]
    Invalid(Error),
    /// The configuration, a key or the state directory is unusable.
    #[error("{0}")]
    Config(String),
    /// The output of a statement cannot be written.
    #[error("cannot write the statement: {0}")]
    Output(String),
    /// More than f voters gave the same refusal, so at least one honest voter did. For a request
    /// to a single node, that node refused. One node's `overloaded` suffices for a batch while the
    /// client's other batches find the cluster congested, but only if no node can have taken the batch
    /// in this call. An earlier copy of a batch may have settled.
    #[error("refused by {} ({}): {error}", format_banks(banks), format_code(error.code))]
    Refused { error: Error, banks: Vec<BankId> },
    /// No verified answer arrived. A submitted item may still be ordered.
    #[error("no verified answer: {}", format_failures(failures))]
    Unknown { failures: Vec<(BankId, NodeFailure)> },
    /// Two certified histories contradict each other: the fault bound was exceeded.
    #[error("the certified history is inconsistent: {0}")]
    Inconsistent(String),
}

/// The last result of one node that gave no verified answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NodeFailure {
    /// The node may have received the request.
    #[error("{0}")]
    Connection(String),
    /// The request was not sent, because no connection was open.
    #[error("{0}")]
    Unreachable(String),
    /// The node's own words, unverified.
    #[error("refused ({}): {}", format_code(.0.code), .0)]
    Refusal(Error),
    #[error("invalid answer: {0}")]
    InvalidAnswer(Error),
    #[error("no answer before the timeout")]
    Timeout,
}

impl ClientError {
    /// Returns the code of a local check or a confirmed refusal.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Invalid(error) | Self::Refused { error, .. } => Some(error.code),
            _ => None,
        }
    }

    /// Returns true if the debtor has cancelled the submitted batch, which has not settled and never will.
    pub fn is_cancelled(&self) -> bool {
        self.get_code() == Some(ErrorCode::Cancelled)
    }

    /// Returns true if a node was overloaded, so that a retry should wait. The result may be unknown.
    pub fn is_overloaded(&self) -> bool {
        let Self::Unknown { failures } = self else { return self.get_code() == Some(ErrorCode::Overloaded) };
        failures.iter().any(|(_, failure)| failure.has_code(ErrorCode::Overloaded))
    }
}

impl NodeFailure {
    pub(crate) fn has_code(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Refusal(error) if error.code == code)
    }

    /// Returns true if the node may have passed a submitted item on.
    pub(crate) fn is_ambiguous(&self) -> bool {
        match self {
            Self::Unreachable(_) => false,
            Self::Refusal(error) if error.message == CATCHING_UP_MESSAGE => false,
            Self::Refusal(error) => matches!(error.code, ErrorCode::Unavailable | ErrorCode::Timeout),
            Self::Connection(_) | Self::InvalidAnswer(_) | Self::Timeout => true,
        }
    }

    /// For a position below a verified ledger size: a node that lacks it is behind, or lies.
    pub(crate) fn convert_not_found(self) -> Self {
        match self {
            Self::Refusal(Error { code: ErrorCode::NotFound, message }) => {
                Self::Refusal(ErrorCode::Unavailable.with(message))
            }
            failure => failure,
        }
    }

    pub(crate) fn from_invalid_answer(message: impl Into<String>) -> Self {
        Self::InvalidAnswer(ErrorCode::InvalidProof.with(message))
    }

    pub(crate) fn from_unexpected_response() -> Self {
        Self::from_invalid_answer("the response type does not match the request")
    }
}

fn format_code(code: ErrorCode) -> String {
    serde_json::to_string(&code).unwrap_or_default().replace('"', "")
}

fn format_banks(banks: &[BankId]) -> String {
    match banks {
        [bank] => format!("node {bank}"),
        _ => format!("{} nodes", banks.len()),
    }
}

fn format_failures(failures: &[(BankId, NodeFailure)]) -> String {
    const SHOWN_COUNT: usize = 3;
    let mut parts: Vec<_> =
        failures.iter().take(SHOWN_COUNT).map(|(bank, failure)| format!("{bank}: {failure}")).collect();
    if failures.len() > SHOWN_COUNT {
        parts.push(format!("{} more nodes were tried", failures.len() - SHOWN_COUNT));
    }
    parts.join("; ")
}
