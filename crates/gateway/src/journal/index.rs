//! The index of the bank's own entries of the last 90 days, by batch id, UETR and transaction id.

use std::ops::Range;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use meridel_types::{
    Batch, CancelledBatch, Date, Entry, EntryBody, Hash, Receipt, SettledTransfer, TransactionDigest,
    TransactionIds, Uetr, encode,
};

use super::{
    keys::Table,
    records::{PreparedRecords, Records, Trailing},
    retention::{RETENTION_MS, put_until},
    signatures::remove_signature,
};
use crate::{
    classification::{Identifier, KnownBatch, KnownTransfer, Status},
    identity::{BatchContent, Identity, TransferKey, compute_signed_hash},
    message::Payment,
    result::is_conflict,
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OrderedBatch {
    pub position: u64,
    batch_id: String,
    pub signed_hash: Hash,
    content: BatchContent,
    rejected_count: usize,
    stated_times: Trailing<Hash>,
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
    fn add_by_uetr(&self, prepared: &mut PreparedRecords) {
        if let Some(uetr) = self.key.uetr {
            prepared
                .add_record(&Table::Settlements.build_key(&[&uetr.0, &self.position.to_be_bytes()]), self);
        }
    }

    /// `key` adds what the entry does not show.
    pub fn into_known(self, key: TransferKey) -> KnownTransfer {
        let status = Status::Ordered { position: self.position, rejected_count: 0 };
        KnownTransfer { batch_id: self.batch_id, key, status }
    }
}

/// The earlier of an entry's time and its batch's expiry.
pub(super) type EntryTime = Trailing<u64>;

pub(super) fn compute_entry_time_ms(entry: &Entry) -> u64 {
    match &entry.body {
        EntryBody::Batch { batch, .. } => entry.time_ms.min(batch.expires_at_ms),
        _ => entry.time_ms,
    }
}

pub(super) fn build_cancellation_key(cancelled_batch: &CancelledBatch) -> Vec<u8> {
    Table::Cancellations.build_key(&[&encode(cancelled_batch)])
}

/// Returns the keys that index the cancellation of `entry`.
fn list_cancellation_keys(entry: &Entry) -> impl Iterator<Item = Vec<u8>> {
    entry
        .find_cancellation()
        .into_iter()
        .flat_map(|cancellation| &cancellation.batches)
        .map(build_cancellation_key)
}

pub(super) fn is_indexed(records: Records, position: u64) -> Result<bool> {
    Ok(records.find_value_length(&Table::Entries.build_number_key(position, &[]))?.is_some())
}

/// The records of a verified entry of the bank.
pub(super) struct PreparedEntry {
    position: u64,
    time_ms: u64,
    signed_hash: Hash,
    records: PreparedRecords,
}

impl PreparedEntry {
    /// Returns `None` for an entry without a batch.
    pub fn new(position: u64, entry: &Entry) -> Option<Self> {
        let (batch, mut records) = (entry.as_batch()?, PreparedRecords::default());
        let signed_hash = compute_signed_hash(batch);
        records.add_record(&Table::Entries.build_number_key(position, &[]), &compute_entry_time_ms(entry));
        if !is_conflict(entry) {
            let (batch_id, content) = (batch.batch_id.clone(), BatchContent::from_batch(batch));
            let rejected_count = batch.transfers.len() - entry.count_settled_transfers();
            let stated_times = Trailing(batch.transaction_ids.as_ref().and_then(|ids| ids.stated_times));
            records.add_record(
                &Table::Batches.build_id_key(&batch_id, &position.to_be_bytes()),
                &OrderedBatch { position, batch_id, signed_hash, content, rejected_count, stated_times },
            );
        }
        list_cancellation_keys(entry).for_each(|key| records.add_record(&key, &()));
        let mut settlement = Settlement {
            position,
            batch_id: batch.batch_id.clone(),
            date: batch.date,
            key: TransferKey::default(),
        };
        for SettledTransfer { transfer_index: index, transfer, .. } in entry.list_settled_transfers(position)
        {
            settlement.key = TransferKey::from_transfer(transfer);
            settlement.add_by_uetr(&mut records);
            let Some(TransactionIds { value_date, digests, .. }) = &batch.transaction_ids else { continue };
            let Some(&Some(TransactionDigest(digest))) = digests.get(index) else { continue };
            (settlement.key.transaction, settlement.key.value_date) = (Some(digest), Some(*value_date));
            let identifier =
                encode(&Identifier::Transaction { digest, has_own_uetr: settlement.key.has_own_uetr });
            let key = Table::Transactions.build_key(&[
                &identifier,
                &position.to_be_bytes(),
                &(index as u32).to_be_bytes(),
            ]);
            records.add_record(&key, &(&settlement, Trailing(batch.signer.map(|signer| signer.id))));
        }
        Some(Self { position, time_ms: entry.time_ms, signed_hash, records })
    }

    /// It is safe to repeat. Only a scan applies an entry's withdrawal.
    pub fn record(&self, records: Records) -> Result<()> {
        if is_indexed(records, self.position)? {
            return Ok(());
        }
        remove_signature(records, self.signed_hash)?;
        put_until(records, Table::Deletions, self.time_ms + RETENTION_MS, &self.records, &[])
    }
}

/// Indexes the transaction ids of a payment that version 0.1.0 or a library signed, with no UETR for them.
pub(super) fn record_transaction_ids(records: Records, payment: &Payment, receipt: &Receipt) -> Result<()> {
    let has_unsigned_id = |index: usize| payment.original.transactions[index].get_payment_id().is_some();
    let transfers = receipt
        .entry
        .list_settled_transfers(receipt.position)
        .filter(|settled| settled.transfer.uetr.is_none());
    let indexes = Vec::from_iter(
        transfers.map(|settled| settled.transfer_index).filter(|&index| has_unsigned_id(index)),
    );
    if indexes.is_empty() {
        return Ok(());
    }
    let identity = payment.compute_identity();
    let (position, Batch { batch_id, date, .. }) = (receipt.position, &payment.batch);
    let mut prepared = PreparedRecords::default();
    for (key, _) in indexes.into_iter().map(|index| identity.transfers[index]) {
        Settlement { position, batch_id: batch_id.clone(), date: *date, key }.add_by_uetr(&mut prepared);
    }
    put_until(records, Table::DelayedDeletions, receipt.entry.time_ms + RETENTION_MS, &prepared, &[])
}

/// Returns the batches that took any spelling of `batch_id`, oldest first, with their signed hashes.
pub(super) fn list_ordered_batches(records: Records, batch_id: &str) -> Result<Vec<(Hash, KnownBatch)>> {
    let convert =
        |(_, OrderedBatch { position, batch_id, signed_hash, content, rejected_count, stated_times })| {
            let content = BatchContent { stated_times: stated_times.0, ..content };
            (
                signed_hash,
                KnownBatch { batch_id, content, status: Status::Ordered { position, rejected_count } },
            )
        };
    Ok(records.list_prefix(&Table::Batches.build_id_key(batch_id, &[]))?.into_iter().map(convert).collect())
}

/// Returns the [`EntryTime`] of an ordered batch.
pub(super) fn find_entry_time_ms(records: Records, status: Status) -> Result<Option<u64>> {
    let Status::Ordered { position, .. } = status else { return Ok(None) };
    Ok(records
        .find_value(&Table::Entries.build_number_key(position, &[]))?
        .and_then(|Trailing(time_ms)| time_ms))
}

pub(super) fn list_settlements(records: Records, uetr: Option<Uetr>) -> Result<Vec<Settlement>> {
    let Some(uetr) = uetr else { return Ok(Vec::new()) };
    let settlements = records.list_prefix(&Table::Settlements.build_key(&[&uetr.0]))?;
    Ok(settlements.into_iter().map(|(_, settlement)| settlement).collect())
}

/// A settled transfer, and the `signer.id` of its batch.
type TransactionRecord = (Settlement, Trailing<u64>);

fn read_transactions(
    records: Records,
    identifier: Identifier,
) -> Result<impl Iterator<Item = TransactionRecord>> {
    let prefix = Table::Transactions.build_key(&[&encode(&identifier)]);
    Ok(records.list_prefix(&prefix)?.into_iter().map(|(_, record)| record))
}

/// Returns the settled transfers whose batches carry the transaction id of `identifier`.
pub(super) fn list_transactions(records: Records, identifier: Identifier) -> Result<Vec<KnownTransfer>> {
    let convert = |(settlement, _): TransactionRecord| {
        let key = settlement.key;
        settlement.into_known(key)
    };
    Ok(read_transactions(records, identifier)?.map(convert).collect())
}

/// Whether a signer that is not in `signer_ids` has settled a transaction id of `message` at one of `positions`,
/// in a transfer that may be a copy.
pub(super) fn has_foreign_transaction(
    records: Records,
    message: &Identity,
    positions: Range<u64>,
    signer_ids: &[u64],
) -> Result<bool> {
    let identifiers =
        HashSet::from_iter(message.transfers.iter().flat_map(|(key, _)| key.list_related_identifiers()));
    for identifier in
        identifiers.into_iter().filter(|identifier| matches!(identifier, Identifier::Transaction { .. }))
    {
        if read_transactions(records, identifier)?.any(|(settlement, Trailing(signer_id))| {
            positions.contains(&settlement.position) && signer_id.is_some_and(|id| !signer_ids.contains(&id))
        }) {
            return Ok(true);
        }
    }
    Ok(false)
}
