//! Exit codes, and the report of a failure.

use meridel_client::{ClientError, MessageError};
use meridel_iso20022::Rejection;
use serde_json::{Value, json};

use crate::output::{Output, print_note};

pub const EXIT_CODE_HELP: &str = "Exit codes: 0 success, 1 failure, 2 invalid arguments, 3 conflict, \
    4 expired batch, 5 unknown or unwritten result (run the same command again).";

/// A submission that did not take effect, or whose caller lacks the proof that it did.
#[derive(Debug, thiserror::Error)]
pub enum SubmitFailure {
    #[error("conflict: {0}")]
    Conflict(String),
    #[error("expired: {0}")]
    Expired(String),
    #[error("the result is unknown: {0}")]
    Unknown(String),
    #[error("the command has succeeded, but an output is missing; a repetition has no second effect")]
    MissingOutput,
}

/// Gives a request to one node whose answer is lost the exit code 5, and adds `advice`.
pub fn convert_node_error(error: ClientError, advice: &str) -> anyhow::Error {
    match error {
        ClientError::Unknown { .. } => SubmitFailure::Unknown(format!("{error}\n{advice}")).into(),
        error => error.into(),
    }
}

/// Holds the batch id.
#[derive(Debug, thiserror::Error)]
#[error(
    "batch {0:?} cannot be cancelled: no transfer of it waits, and none was cancelled; `meridel lookup --batch-id` lists its outcomes"
)]
pub struct NotWithdrawableError(pub String);

/// Returns the stable snake_case code of the first cause that has one.
fn find_error_code(error: &anyhow::Error) -> Value {
    match error.downcast_ref() {
        Some(MessageError::NotFound(_)) => return json!("not_found"),
        Some(MessageError::Unreadable(_)) => return json!("unreadable_message"),
        None if error.is::<NotWithdrawableError>() => return json!("not_withdrawable"),
        _ => {}
    }
    let client_error = match error.downcast_ref() {
        Some(meridel_index::IndexError::Client(error)) => Some(error),
        _ => error.downcast_ref::<ClientError>(),
    };
    if let Some(error) = client_error {
        return match (error, error.get_code()) {
            (ClientError::Unknown { .. }, _) => json!("unknown"),
            (_, code) => json!(code),
        };
    }
    let rejection_code = error.downcast_ref::<Rejection>().map(|rejection| json!(rejection.reason));
    rejection_code
        .unwrap_or_else(|| json!(error.downcast_ref::<meridel_types::Error>().map(|error| error.code)))
}

pub fn report_failure(error: &anyhow::Error, output: &Output) -> u8 {
    let (exit_code, code) = match error.downcast_ref() {
        Some(SubmitFailure::Conflict(_)) => (3, json!("conflict")),
        Some(SubmitFailure::Expired(_)) => (4, json!("expired")),
        Some(SubmitFailure::Unknown(_)) => (5, json!("unknown")),
        Some(SubmitFailure::MissingOutput) => (5, json!("missing_output")),
        None => (1, find_error_code(error)),
    };
    let message = format!("{error:#}");
    print_note(&format!("error: {message}"));
    if output.is_json() && !output.has_result() {
        // The cause is on stderr already, in case stdout is what failed.
        let _ = output.print_result(&json!({ "error": { "code": code, "message": message } }), String::new);
    }
    exit_code
}
