//! Transfers by UETR, reference or batch id. The index gives positions, and any one node their receipts.

use futures_util::StreamExt;
use itertools::Itertools;
use meridel_types::{BankId, BatchResult, EntryBody, Outcome, Receipt, Transfer, TransferRecord, Uetr};
use serde::Serialize;

use crate::{
    Coverage, Freshness, HistoryIndex,
    error::Result,
    index::{View, build_cursor_error, run_blocking},
    records::{Record, Table, build_identifier_prefix},
};

/// A page ends with the entry that reaches either bound.
const MAX_PAGE_ENTRY_COUNT: usize = 100;
const MAX_PAGE_TRANSFER_COUNT: usize = 10_000;
const CONCURRENT_RECEIPT_COUNT: usize = 4;

/// Each is compared exactly, with the transfers of every bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LookupKey {
    Uetr(Uetr),
    Reference(String),
    BatchId(String),
}

#[derive(Clone, Debug)]
pub struct LookupQuery {
    pub key: LookupKey,
    /// Skips the entries before this ledger time.
    pub since_ms: u64,
    /// The first position to search.
    pub cursor: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct LookupPage {
    /// In the order of the ledger, whatever their outcome. A queued transfer that has ended is listed twice.
    pub transfers: Vec<TransferMatch>,
    /// Set if further matches may follow.
    pub next_cursor: Option<u64>,
    /// True if no match from the query's cursor on is missing: the answer is fresh and has no next page.
    pub complete: bool,
    #[serde(flatten)]
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize)]
pub struct TransferMatch {
    pub position: u64,
    pub time_ms: u64,
    pub debtor: BankId,
    pub batch_id: String,
    /// Differs from `position` for the final outcome of a queued transfer, which a resolution states.
    pub batch_position: u64,
    pub transfer_index: usize,
    #[serde(flatten)]
    pub transfer: Transfer,
    pub outcome: MatchOutcome,
    /// Whether the batch has a message for the transfer's creditor.
    pub has_message: bool,
}

#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum MatchOutcome {
    Transfer(Outcome),
    /// A conflict or an expiry.
    Batch(BatchResult),
}

impl LookupQuery {
    /// Searches the whole history.
    pub fn new(key: LookupKey) -> Self {
        Self { key, since_ms: 0, cursor: 0 }
    }
}

impl LookupKey {
    fn build_prefix(&self) -> Record {
        match self {
            Self::Uetr(uetr) => build_identifier_prefix(Table::Uetrs, &uetr.0),
            Self::Reference(reference) => build_identifier_prefix(Table::References, reference.as_bytes()),
            Self::BatchId(batch_id) => build_identifier_prefix(Table::BatchIds, batch_id.as_bytes()),
        }
    }

    fn is_match(&self, batch_id: &str, transfer: &Transfer) -> bool {
        match self {
            Self::Uetr(uetr) => transfer.uetr == Some(*uetr),
            Self::Reference(reference) => transfer.reference.as_ref() == Some(reference),
            Self::BatchId(expected_id) => batch_id == expected_id,
        }
    }

    fn list_matches(&self, &Receipt { position, ref entry, .. }: &Receipt) -> Vec<TransferMatch> {
        let time_ms = entry.time_ms;
        if let EntryBody::Batch { batch, result: result @ (BatchResult::Conflict | BatchResult::Expired) } =
            &entry.body
        {
            let build_match = |(transfer_index, transfer): (usize, &Transfer)| TransferMatch {
                position,
                time_ms,
                debtor: batch.debtor,
                batch_id: batch.batch_id.clone(),
                batch_position: position,
                transfer_index,
                transfer: transfer.clone(),
                outcome: MatchOutcome::Batch(result.clone()),
                has_message: batch.find_message(transfer.creditor).is_some(),
            };
            let transfers = batch.transfers.iter().enumerate();
            return transfers
                .filter(|(_, transfer)| self.is_match(&batch.batch_id, transfer))
                .map(build_match)
                .collect();
        }
        let build_match = |record: TransferRecord| TransferMatch {
            position,
            time_ms,
            debtor: record.debtor,
            batch_id: record.batch_id.into(),
            batch_position: record.batch_position,
            transfer_index: record.transfer_index,
            transfer: record.transfer.clone(),
            outcome: MatchOutcome::Transfer(record.outcome),
            has_message: record.has_message,
        };
        let records = entry.list_transfers(position);
        records.filter(|record| self.is_match(record.batch_id, record.transfer)).map(build_match).collect()
    }
}

impl HistoryIndex {
    pub async fn find_transfers(&self, query: &LookupQuery, freshness: Freshness) -> Result<LookupPage> {
        let (positions, coverage) = self.retry_after_damage(|| self.find_positions(query, freshness)).await?;
        let page_positions = positions.clone().into_iter().take(MAX_PAGE_ENTRY_COUNT);
        let mut receipts = futures_util::stream::iter(page_positions)
            .map(|position| self.client.get_committed_receipt(position))
            .buffered(CONCURRENT_RECEIPT_COUNT);
        let (mut transfers, mut entry_count) = (Vec::new(), 0);
        while transfers.len() < MAX_PAGE_TRANSFER_COUNT
            && let Some(receipt) = receipts.next().await
        {
            transfers.extend(query.key.list_matches(&receipt?));
            entry_count += 1;
        }
        let next_cursor = positions.get(entry_count).copied();
        Ok(LookupPage {
            transfers,
            next_cursor,
            complete: coverage.is_fresh && next_cursor.is_none(),
            coverage,
        })
    }

    /// Returns the positions of one page, and the first of the next.
    async fn find_positions(
        &self,
        query: &LookupQuery,
        freshness: Freshness,
    ) -> Result<(Vec<u64>, Coverage)> {
        let View { snapshot, coverage, .. } = self.open_view(freshness).await?;
        let (prefix, &LookupQuery { since_ms, cursor, .. }) = (query.key.build_prefix(), query);
        let end = coverage.ledger_size;
        if cursor > end {
            return Err(build_cursor_error(cursor, end));
        }
        run_blocking(move || {
            let start = cursor.max(snapshot.find_position_by_time(since_ms, end)?);
            Ok((
                snapshot.list_positions(prefix, start..end).take(MAX_PAGE_ENTRY_COUNT + 1).try_collect()?,
                coverage,
            ))
        })
        .await
    }
}
