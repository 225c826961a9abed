//! Gives an HTTP client the original receipt of a batch that was paid with derived UETRs.

use meridel_types::{
    Error, ErrorCode, Receipt,
    api::{Request, Response},
    search_derived_copy,
};

/// Returns the receipt of the batch's copy with derived UETRs, or `conflict` if the node's history has none.
pub(crate) async fn resolve_conflict<F: Future<Output = Result<Response, Error>>>(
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
    let call_node = &call_node;
    let read_page = |position, limit| async move {
        match call_node(Request::GetHistory { position, limit }).await? {
            Response::History(page) if !page.entries.is_empty() => Ok(page),
            _ => Err(ErrorCode::Unavailable.with(format!("the node lacks the entry at position {position}"))),
        }
    };
    match search_derived_copy(batch, conflict.certificate.header.ledger.size, read_page).await? {
        Some(position) => call_node(Request::GetReceipt { position }).await,
        None => Ok(Response::Receipt(conflict)),
    }
}
