//! Finds the original receipt for a retry that the ledger does not recognize: that of a batch which was paid
//! with derived UETRs, or of a motion whose record is deleted.

use meridel_types::{
    DELETED_MOTION_MESSAGE, Entry, EntryBody, Error, ErrorCode, Hash, HistoryPage, Item,
    MAX_MOTION_VALIDITY_MS, Receipt,
    api::{Request, Response},
    search_history,
};

/// What a search needs of a submitted motion.
#[derive(Clone, Copy)]
pub(crate) struct MotionKey {
    digest: Hash,
    expires_at_ms: u64,
}

impl MotionKey {
    pub(crate) fn from_request(request: &Request) -> Option<Self> {
        let Request::Submit(Item::Motion(signed)) = request else { return None };
        Some(Self { digest: signed.motion.compute_digest(), expires_at_ms: signed.motion.expires_at_ms })
    }
}

/// Returns true if the submission with this `response` may be a retry of an item that took effect.
pub(crate) fn is_ambiguous(response: &Response) -> bool {
    match response {
        Response::Receipt(receipt) => receipt.entry.is_ambiguous_conflict(),
        Response::Error(error) => error.message == DELETED_MOTION_MESSAGE,
        _ => false,
    }
}

/// Replaces an ambiguous `response` with the original receipt, if the node's history has one.
pub(crate) async fn resolve_retry<F: Future<Output = Result<Response, Error>>>(
    response: Response,
    motion: Option<MotionKey>,
    call_node: impl Fn(Request) -> F,
) -> Response {
    let result = match (response, motion) {
        (Response::Receipt(conflict), _) => resolve_conflict(conflict, call_node).await,
        (_, Some(motion)) => find_motion(motion, call_node).await,
        (response, None) => Ok(response),
    };
    // The code of a failed query, such as `overloaded`, would read as a refusal of the submission.
    result.unwrap_or_else(convert_search_error)
}

pub(crate) fn convert_search_error(error: Error) -> Response {
    Response::Error(
        ErrorCode::Unavailable.with(format!("cannot search the history for an earlier copy: {error}")),
    )
}

async fn read_page<F: Future<Output = Result<Response, Error>>>(
    call_node: impl Fn(Request) -> F,
    position: u64,
    limit: u32,
) -> Result<HistoryPage, Error> {
    match call_node(Request::GetHistory { position, limit }).await? {
        Response::History(page) if !page.entries.is_empty() => Ok(page),
        _ => Err(ErrorCode::Unavailable.with(format!("the node lacks the entry at position {position}"))),
    }
}

async fn resolve_conflict<F: Future<Output = Result<Response, Error>>>(
    conflict: Receipt,
    call_node: impl Fn(Request) -> F,
) -> Result<Response, Error> {
    let Some(batch) = conflict.entry.as_batch() else { return Ok(Response::Receipt(conflict)) };
    match call_node(Request::FindReceipt { debtor: batch.debtor, batch_id: batch.batch_id.clone() }).await {
        // This is the latest use of the id. An earlier copy would have held the id to the end of its window.
        Ok(Response::Receipt(latest)) if latest.entry.time_ms < batch.get_window_ms().end => {
            let is_copy = latest.entry.is_copy_with_derived_uetrs(batch);
            return Ok(Response::Receipt(if is_copy { latest } else { conflict }));
        }
        Err(error) if error.code != ErrorCode::NotFound => return Err(error),
        _ => {}
    }
    let search = search_history(
        batch.get_window_ms(),
        conflict.certificate.header.ledger.size,
        |position, limit| read_page(&call_node, position, limit),
        |entry| entry.is_copy_with_derived_uetrs(batch),
    );
    match search.await? {
        Some(position) => call_node(Request::GetReceipt { position }).await,
        None => Ok(Response::Receipt(conflict)),
    }
}

async fn find_motion<F: Future<Output = Result<Response, Error>>>(
    MotionKey { digest, expires_at_ms }: MotionKey,
    call_node: impl Fn(Request) -> F,
) -> Result<Response, Error> {
    let Response::NodeStatus(status) = call_node(Request::GetNodeStatus).await? else {
        return Err(ErrorCode::Unavailable.with("the node did not answer with its status"));
    };
    let search = search_history(
        expires_at_ms.saturating_sub(MAX_MOTION_VALIDITY_MS)..expires_at_ms.saturating_add(1),
        status.ledger_size,
        |position, limit| read_page(&call_node, position, limit),
        |entry: &Entry| matches!(&entry.body, EntryBody::Motion { motion, .. } if motion.motion.compute_digest() == digest),
    );
    match search.await? {
        Some(position) => call_node(Request::GetReceipt { position }).await,
        None => Ok(Response::Error(build_expiry_error(expires_at_ms, status.ledger_time_ms))),
    }
}

/// Returns the refusal of a motion that has not executed, and expires no later than a deleted record.
fn build_expiry_error(expires_at_ms: u64, ledger_time_ms: u64) -> Error {
    let cause = if expires_at_ms < ledger_time_ms {
        "which ledger time has passed"
    } else {
        "and must be later, since the ledger has deleted the records of motions up to that expiry"
    };
    ErrorCode::MotionExpired
        .with(format!("expires_at_ms is {expires_at_ms}, {cause}; the history has no copy"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unexpired_motion_is_told_to_expire_later() {
        for (expires_at_ms, expected) in [(99, "has passed"), (100, "must be later"), (101, "must be later")]
        {
            let error = build_expiry_error(expires_at_ms, 100);
            assert!(error.code == ErrorCode::MotionExpired && error.message.contains(expected), "{error}");
        }
    }
}
