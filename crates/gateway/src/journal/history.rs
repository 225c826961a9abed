//! The index of the bank's own entries of the last 90 days, by batch id and by UETR. It comes from
//! the verified history, so it covers every client of the bank, and a new journal rebuilds it.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_client::HistoryReader;
use meridel_types::{Batch, DAY_MS, Date, Entry, EntryBody, Error, Hash, LedgerCommitment, Receipt, Uetr};

use super::{
    Journal,
    keys::Table,
    records::Records,
    retention::{
        PRUNED_PER_OPERATION, RETENTION_MS, delete_delayed_records, delete_records, schedule_deletion,
    },
};
use crate::{
    classification::{KnownBatch, KnownTransfer, Status},
    identity::{BatchContent, TransferKey, compute_signed_hash},
    message::Payment,
    result::{is_conflict, list_settled_transfers},
};

/// A scan of more entries takes seconds, so it is announced.
const LONG_SCAN_ENTRY_COUNT: u64 = 100_000;

#[derive(BorshSerialize, BorshDeserialize)]
struct OrderedBatch {
    position: u64,
    batch_id: String,
    signed_hash: Hash,
    content: BatchContent,
    rejected_count: usize,
}

/// A settled transfer with a UETR.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Settlement {
    position: u64,
    pub batch_id: String,
    /// The date of its batch.
    pub date: Date,
    pub key: TransferKey,
}

impl Settlement {
    /// `key` adds what the entry does not show.
    pub fn into_known(self, key: TransferKey) -> KnownTransfer {
        let status = Status::Ordered { position: self.position, rejected_count: 0 };
        KnownTransfer { batch_id: self.batch_id, key, status }
    }
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Cursor {
    position: u64,
    ledger_time_ms: u64,
}

impl Journal {
    /// Indexes the bank's entries up to the end of `ledger`, which must be verified.
    pub(crate) async fn index_history(&self, ledger: LedgerCommitment) -> Result<()> {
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

    /// Deletes the records whose retention has ended by `ledger_time_ms`.
    pub(crate) async fn prune_history(&self, ledger_time_ms: u64) -> Result<(), Error> {
        let prune_some = move |records: Records| {
            let deletion_count = delete_records(records, Table::Deletions, ledger_time_ms)?;
            if deletion_count > 0 {
                record_pruning(records, ledger_time_ms)?;
            }
            Ok(deletion_count == PRUNED_PER_OPERATION || delete_delayed_records(records, ledger_time_ms)?)
        };
        while self.database.run_operation(prune_some).await? {}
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
}

/// Keeps the cursor's time at or above every time by which the index was pruned.
fn record_pruning(records: Records, ledger_time_ms: u64) -> Result<()> {
    let key = Table::Cursor.build_key(&[]);
    let Some(cursor) = records.find_value::<Cursor>(&key)? else { return Ok(()) };
    records.put_value(&key, &Cursor { ledger_time_ms: ledger_time_ms.max(cursor.ledger_time_ms), ..cursor })
}

/// Indexes a verified entry of the bank. It is safe to repeat.
pub(super) fn record_entry(records: Records, position: u64, entry: &Entry) -> Result<()> {
    let EntryBody::Batch { batch, .. } = &entry.body else { return Ok(()) };
    let entry_key = Table::Entries.build_number_key(position, &[]);
    if records.find_value::<()>(&entry_key)?.is_some() {
        return Ok(());
    }
    records.put_value(&entry_key, &())?;
    let signed_hash = compute_signed_hash(batch);
    // Any other copy now only gets this entry's receipt.
    records.remove_key(&Table::Signed.build_key(&[&signed_hash.0]))?;
    let mut keys = vec![entry_key];
    if !is_conflict(entry) {
        let (batch_id, content) = (batch.batch_id.clone(), BatchContent::from_batch(batch));
        let rejected_count = batch.transfers.len() - list_settled_transfers(entry).count();
        keys.push(Table::Batches.build_id_key(&batch_id, &position.to_be_bytes()));
        records.put_value(
            &keys[1],
            &OrderedBatch { position, batch_id, signed_hash, content, rejected_count },
        )?;
    }
    let transfers = list_settled_transfers(entry).filter(|(_, transfer)| transfer.uetr.is_some());
    let transfer_keys = transfers.map(|(_, transfer)| TransferKey::from_transfer(transfer));
    keys.extend(record_settlements(records, position, batch, transfer_keys)?);
    schedule_deletion(records, Table::Deletions, entry.time_ms + RETENTION_MS, &keys)
}

/// Indexes the transaction ids of a payment that version 0.1.0 or a library signed, with no UETR for them.
pub(super) fn record_transaction_ids(records: Records, payment: &Payment, receipt: &Receipt) -> Result<()> {
    let has_unsigned_id = |index: usize| payment.original.transactions[index].get_payment_id().is_some();
    let transfers = list_settled_transfers(&receipt.entry).filter(|(_, transfer)| transfer.uetr.is_none());
    let indexes = Vec::from_iter(transfers.map(|(index, _)| index).filter(|&index| has_unsigned_id(index)));
    if indexes.is_empty() {
        return Ok(());
    }
    let identity = payment.compute_identity();
    let transfer_keys = indexes.into_iter().map(|index| identity.transfers[index].0);
    let keys = record_settlements(records, receipt.position, &payment.batch, transfer_keys)?;
    schedule_deletion(records, Table::DelayedDeletions, receipt.entry.time_ms + RETENTION_MS, &keys)
}

/// Returns the keys that it wrote.
fn record_settlements(
    records: Records,
    position: u64,
    batch: &Batch,
    transfers: impl Iterator<Item = TransferKey>,
) -> Result<Vec<Vec<u8>>> {
    let mut transfers = Vec::from_iter(transfers.filter_map(|key| Some((key.uetr?, key))));
    transfers.sort_unstable_by_key(|(uetr, _)| *uetr);
    let record_settlement = |(uetr, key): (Uetr, TransferKey)| {
        let record_key = Table::Settlements.build_key(&[&uetr.0, &position.to_be_bytes()]);
        let settlement = Settlement { position, batch_id: batch.batch_id.clone(), date: batch.date, key };
        records.put_value(&record_key, &settlement).map(|()| record_key)
    };
    transfers.into_iter().map(record_settlement).collect()
}

/// Returns the batches that took any spelling of `batch_id`, oldest first, with their signed hashes.
pub(super) fn list_ordered_batches(records: Records, batch_id: &str) -> Result<Vec<(Hash, KnownBatch)>> {
    let convert = |(_, OrderedBatch { position, batch_id, signed_hash, content, rejected_count })| {
        (signed_hash, KnownBatch { batch_id, content, status: Status::Ordered { position, rejected_count } })
    };
    Ok(records.list_prefix(&Table::Batches.build_id_key(batch_id, &[]))?.into_iter().map(convert).collect())
}

pub(super) fn list_settlements(records: Records, uetr: Option<Uetr>) -> Result<Vec<Settlement>> {
    let Some(uetr) = uetr else { return Ok(Vec::new()) };
    let settlements = records.list_prefix(&Table::Settlements.build_key(&[&uetr.0]))?;
    Ok(settlements.into_iter().map(|(_, settlement)| settlement).collect())
}
