//! Decides whether a conflict hides a copy that was paid with derived UETRs. See journal/bugs/false-conflict.md.

use meridel_types::{Batch, Entry, ErrorCode, Receipt, api::Request, search_history};

use crate::{Client, ClientError, NodeFailure, hedging::CallKind, receipt::has_taken_id};

impl Client {
    /// Returns the receipt of the copy, or `None` if verified answers prove that there is none.
    pub(crate) async fn find_derived_copy(&self, batch: &Batch) -> Result<Option<Receipt>, ClientError> {
        let search = async {
            if let Some(first) = self.find_conclusive_receipt(batch).await {
                return Ok(Some(first).filter(|first| first.entry.is_copy_with_derived_uetrs(batch)));
            }
            let ledger_size = self.read_state(None, false).await?.ledger.size;
            let read_page =
                |position, limit| async move { self.fetch_page(position, limit).await.map(|(page, _)| page) };
            let is_copy = |entry: &Entry| entry.is_copy_with_derived_uetrs(batch);
            match search_history(batch.get_window_ms(), ledger_size, read_page, is_copy).await? {
                Some(position) => self.get_committed_receipt(position).await.map(Some),
                None => Ok(None),
            }
        };
        tokio::time::timeout(self.timeout, search).await.unwrap_or_else(|_| {
            let cause =
                format!("the id {:?} is taken, and the search for its entry timed out", batch.batch_id);
            Err(ClientError::Unknown { failures: vec![(batch.debtor, NodeFailure::Connection(cause))] })
        })
    }

    /// A node may answer with any use of the id, so an inconclusive one counts like `not_found`.
    async fn find_conclusive_receipt(&self, batch: &Batch) -> Option<Receipt> {
        let request = &Request::FindReceipt { debtor: batch.debtor, batch_id: batch.batch_id.clone() };
        let is_requested = &|receipt: &Receipt| has_taken_id(receipt, batch.debtor, &batch.batch_id);
        let call = self.call_with_failover(CallKind::Lookup, |node| async move {
            let first = self.request_receipt(&node, request, is_requested).await?;
            match self.is_conclusive(&first.entry, batch).await {
                Ok(true) => Ok(first),
                _ => Err(NodeFailure::Refusal(
                    ErrorCode::NotFound.with("the receipt is for another use of the id"),
                )),
            }
        });
        call.await.ok()
    }

    /// Returns true if `first`, which took the id of `batch`, is its copy or has left no time for one.
    async fn is_conclusive(&self, first: &Entry, batch: &Batch) -> Result<bool, ClientError> {
        let end_ms = batch.get_window_ms().end;
        let first_end_ms = first.as_batch().map_or(0, |first| first.get_window_ms().end);
        // An earlier copy would have held the id until `end_ms`.
        if first.time_ms >= end_ms {
            return Ok(false);
        }
        // A later copy needs a ledger time from `first_end_ms` to `end_ms`.
        if first_end_ms >= end_ms {
            return Ok(true);
        }
        let read = self.read_state(None, false).await?;
        let links = self.fetch_links_before(read.membership.get_epoch()).await?;
        let later_ledgers =
            links.iter().skip(first.epoch as usize).map(|link| link.certificate.header.ledger);
        Ok(later_ledgers.chain([read.ledger]).all(|ledger| ledger.time_ms < first_end_ms))
    }
}
