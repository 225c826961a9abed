//! The index of the bank's own entries of the last 90 days, by batch id and by UETR. It comes from
//! the verified history, so it covers every client of the bank, and a new journal rebuilds it.

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_client::HistoryReader;
use meridel_types::{DAY_MS, Entry, EntryBody, Error, LedgerCommitment, Uetr};

use super::{
    Journal,
    checks::build_signed_key,
    keys::{Table, get_final_number},
    records::Records,
};
use crate::{
    identity::Fingerprint,
    result::{Duplicate, is_conflict, list_settled_transfers},
};

/// How long a batch id and the UETR of a settled transfer are remembered, in ledger time.
pub(super) const RETENTION_MS: u64 = 90 * DAY_MS;
/// Bounds the time for which pruning delays new payments.
pub(super) const PRUNED_PER_OPERATION: usize = 16;
/// A scan of more entries takes seconds, so it is announced.
const LONG_SCAN_ENTRY_COUNT: u64 = 100_000;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OrderedBatch {
    pub position: u64,
    pub batch_id: String,
    /// The end of its date window, until which the ledger too remembers the id.
    pub window_end_ms: u64,
    pub fingerprint: Fingerprint,
    pub has_settled_transfer: bool,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Cursor {
    position: u64,
    ledger_time_ms: u64,
}

impl Journal {
    /// Indexes the bank's entries up to a fresh read, and returns the ledger of that read.
    pub(super) async fn scan_history(&self) -> Result<LedgerCommitment> {
        let ledger = self.read_ledger().await?;
        self.index_history(ledger).await.map(|()| ledger)
    }

    /// Returns the ledger of a fresh read.
    pub async fn read_ledger(&self) -> Result<LedgerCommitment> {
        let read = self.client.read_state(None, false).await;
        Ok(read.context("cannot check the history for an earlier copy")?.ledger)
    }

    /// Indexes the bank's entries up to the end of `ledger`, which must be verified.
    pub async fn index_history(&self, ledger: LedgerCommitment) -> Result<()> {
        let _guard = self.scan_lock.lock().await;
        let key = Table::Cursor.build_key(&[]);
        let cursor: Option<Cursor> =
            self.database.run_operation(move |records| records.find_value(&key)).await?;
        // After a motion has set ledger time back, the index lacks what was pruned too early.
        let start = match cursor.filter(|cursor| cursor.ledger_time_ms < ledger.time_ms + DAY_MS) {
            Some(cursor) => cursor.position,
            None => {
                let start_ms = ledger.time_ms.saturating_sub(RETENTION_MS);
                self.client.find_position_by_time(start_ms, ledger.size).await?
            }
        };
        let entry_count = ledger.size.saturating_sub(start);
        if entry_count > LONG_SCAN_ENTRY_COUNT {
            tracing::warn!(entry_count, "payments wait until the journal has read the history");
        }
        let mut reader = self.client.read_history(start, ledger);
        while let Some(entries) = self.read_own_entries(&mut reader).await? {
            let cursor = Cursor { position: reader.get_position(), ledger_time_ms: ledger.time_ms };
            let record = move |records: Records| {
                entries.iter().try_for_each(|(position, entry)| record_entry(records, *position, entry))?;
                records.put_value(&Table::Cursor.build_key(&[]), &cursor)
            };
            self.database.run_operation(record).await?;
        }
        Ok(())
    }

    /// Returns the bank's batches in the next page, with their positions.
    pub(super) async fn read_own_entries(
        &self,
        reader: &mut HistoryReader,
    ) -> Result<Option<Vec<(u64, Entry)>>> {
        let is_own = |(_, entry): &(u64, Entry)| matches!(&entry.body, EntryBody::Batch { batch, .. } if batch.debtor == self.client.get_bank());
        let page = reader.read_page().await?;
        Ok(page.map(|page| std::iter::zip(page.frontier.get_size().., page.entries).filter(is_own).collect()))
    }

    /// Deletes the records whose retention has ended by `ledger_time_ms`.
    pub async fn prune_history(&self, ledger_time_ms: u64) -> Result<(), Error> {
        let prune_some = move |records: Records| {
            let [start, end] =
                [0, ledger_time_ms].map(|time_ms| Table::Deletions.build_number_key(time_ms, &[]));
            let deletions: Vec<(_, Vec<Vec<u8>>)> = records.list_range(&start, &end, PRUNED_PER_OPERATION)?;
            for (key, keys) in &deletions {
                keys.iter().chain([key]).try_for_each(|key| records.remove_key(key))?;
            }
            if !deletions.is_empty() {
                record_pruning(records, ledger_time_ms)?;
            }
            Ok(deletions.len() == PRUNED_PER_OPERATION)
        };
        while self.database.run_operation(prune_some).await? {}
        Ok(())
    }
}

/// Keeps the cursor's time at or above every time by which the index was pruned.
fn record_pruning(records: Records, ledger_time_ms: u64) -> Result<()> {
    let key = Table::Cursor.build_key(&[]);
    let Some(cursor) = records.find_value::<Cursor>(&key)? else { return Ok(()) };
    records.put_value(&key, &Cursor { ledger_time_ms: ledger_time_ms.max(cursor.ledger_time_ms), ..cursor })
}

pub(super) fn schedule_deletion(records: Records, time_ms: u64, keys: &[Vec<u8>]) -> Result<()> {
    let Some(first_key) = keys.first() else { return Ok(()) };
    records.put_value(&Table::Deletions.build_number_key(time_ms, first_key), &keys)
}

/// Indexes a verified entry of the bank. It is safe to repeat.
pub(super) fn record_entry(records: Records, position: u64, entry: &Entry) -> Result<()> {
    let EntryBody::Batch { batch, .. } = &entry.body else { return Ok(()) };
    let entry_key = Table::Entries.build_number_key(position, &[]);
    if records.find_value::<String>(&entry_key)?.is_some() {
        return Ok(());
    }
    records.put_value(&entry_key, &batch.batch_id)?;
    let fingerprint = Fingerprint::from_batch(batch);
    // Any other copy now only gets this entry's receipt.
    records.remove_key(&build_signed_key(batch, &fingerprint))?;
    let mut keys = vec![entry_key];
    if !is_conflict(entry) {
        let (batch_id, window_end_ms) = (&batch.batch_id, batch.get_window_ms().end);
        let has_settled_transfer = list_settled_transfers(entry).next().is_some();
        let ordered = OrderedBatch {
            position,
            batch_id: batch_id.clone(),
            window_end_ms,
            fingerprint,
            has_settled_transfer,
        };
        keys.push(Table::Batches.build_id_key(batch_id, &position.to_be_bytes()));
        records.put_value(&keys[1], &ordered)?;
    }
    let uetrs = list_settled_transfers(entry).filter_map(|(_, transfer)| transfer.uetr);
    keys.extend(record_uetrs(records, position, uetrs)?);
    schedule_deletion(records, entry.time_ms + RETENTION_MS, &keys)
}

/// Returns the keys that it wrote.
pub(super) fn record_uetrs(
    records: Records,
    position: u64,
    uetrs: impl Iterator<Item = Uetr>,
) -> Result<Vec<Vec<u8>>> {
    let mut keys: Vec<_> =
        uetrs.map(|uetr| Table::Uetrs.build_key(&[&uetr.0, &position.to_be_bytes()])).collect();
    keys.sort_unstable();
    keys.iter().try_for_each(|key| records.put_value(key, &()))?;
    Ok(keys)
}

/// Returns the batches that took any spelling of `batch_id`, oldest first.
pub(super) fn list_ordered_batches(records: Records, batch_id: &str) -> Result<Vec<OrderedBatch>> {
    let batches = records.list_prefix(&Table::Batches.build_id_key(batch_id, &[]))?;
    Ok(batches.into_iter().map(|(_, batch)| batch).collect())
}

/// Returns those of the transfers, given by UETR and index, that have settled.
pub(super) fn find_duplicates(records: Records, mut uetrs: Vec<(Uetr, usize)>) -> Result<Vec<Duplicate>> {
    uetrs.sort_unstable();
    let mut duplicates = Vec::new();
    for (uetr, transfer_index) in uetrs {
        if let Some((key, ())) = records.list_prefix(&Table::Uetrs.build_key(&[&uetr.0]))?.first() {
            let position = get_final_number(key);
            // It is absent only for a transaction id whose entry is not indexed yet, or is being pruned.
            let batch_id = records.find_value(&Table::Entries.build_number_key(position, &[]))?;
            duplicates.push(Duplicate {
                transfer_index,
                batch_id: batch_id.unwrap_or_default(),
                position: Some(position),
            });
        }
    }
    duplicates.sort_unstable_by_key(|duplicate| duplicate.transfer_index);
    Ok(duplicates)
}
