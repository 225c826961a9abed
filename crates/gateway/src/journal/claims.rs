//! The identifiers that messages have taken in this journal: at their acceptance by the gateway, or
//! when `meridel submit` signed them. The history shows neither these messages nor transaction ids.

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Batch, Hash, encode};

use super::{
    keys::{Table, get_final_number},
    readings::find_deadline_ms,
    records::{Records, Trailing},
    retention::{RETENTION_MS, schedule_deletion},
};
use crate::{
    identity::{BatchContent, Identity, SimilarPolicy, TransferKey, compute_signed_hash},
    message::Payment,
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Claim {
    pub batch_id: String,
    pub signed_hash: Hash,
    pub earliest_ms: u64,
    pub similar_policy: SimilarPolicy,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredContent(BatchContent, Trailing<Hash>);

impl StoredContent {
    pub fn new(content: BatchContent) -> Self {
        let stated_times = Trailing(content.stated_times);
        Self(content, stated_times)
    }

    pub fn into_content(self) -> BatchContent {
        BatchContent { stated_times: self.1.0, ..self.0 }
    }
}

type TransferRecord<'a> = (Vec<u8>, &'a TransferKey);

/// Returns the keys of a claim: its own, that of its batch id, and those of its transfers.
fn list_keys(identity: &Identity, sequence: u64) -> ([Vec<u8>; 2], Vec<TransferRecord<'_>>) {
    let suffix = sequence.to_be_bytes();
    let mut transfer_keys = Vec::new();
    for (index, (key, _)) in (0u32..).zip(&identity.transfers) {
        let build_key = |identifier| {
            Table::ClaimedTransfers.build_key(&[&encode(&identifier), &index.to_be_bytes(), &suffix])
        };
        transfer_keys.extend(key.list_identifiers().map(|identifier| (build_key(identifier), key)));
    }
    transfer_keys.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let id_key = Table::ClaimedBatches.build_id_key(&identity.batch_id, &suffix);
    ([Table::Claims.build_number_key(sequence, &[]), id_key], transfer_keys)
}

pub(super) fn get_deletion_ms(payment: &Payment) -> u64 {
    payment.batch.get_window_ms().end + RETENTION_MS
}

fn read_next_sequence(records: Records) -> Result<u64> {
    Ok(records.find_value(&Table::NextSequence.build_key(&[]))?.unwrap_or(0))
}

pub(super) fn allocate_sequence(records: Records) -> Result<u64> {
    let sequence = read_next_sequence(records)?;
    records.put_value(&Table::NextSequence.build_key(&[]), &(sequence + 1)).map(|()| sequence)
}

pub(super) fn insert_claim(
    records: Records,
    payment: &Payment,
    identity: &Identity,
    sequence: u64,
) -> Result<()> {
    let ([claim_key, id_key], transfer_keys) = list_keys(identity, sequence);
    let claim = Claim {
        batch_id: payment.batch.batch_id.clone(),
        signed_hash: compute_signed_hash(&payment.batch),
        earliest_ms: payment.window.get_earliest_ms(),
        similar_policy: payment.similar_policy,
    };
    records.put_value(&claim_key, &claim)?;
    records.put_value(
        &id_key,
        &StoredContent::new(identity.content.clone().context("a payment has no content")?),
    )?;
    transfer_keys.iter().try_for_each(|(key, transfer)| records.put_value(key, transfer))?;
    let keys = [claim_key, id_key].into_iter().chain(transfer_keys.into_iter().map(|(key, _)| key));
    schedule_deletion(records, Table::DelayedDeletions, get_deletion_ms(payment), &Vec::from_iter(keys))
}

/// Whether a message with the content of `batch` was accepted or signed through this journal.
pub(super) fn has_claim(records: Records, batch: &Batch) -> Result<bool> {
    let prefix = Table::ClaimedBatches.build_id_key(&batch.batch_id, &[]);
    for (key, _) in records.list_prefix::<StoredContent>(&prefix)? {
        let claim: Option<Claim> =
            records.find_value(&Table::Claims.build_number_key(get_final_number(&key), &[]))?;
        if claim.is_some_and(|claim| claim.signed_hash == compute_signed_hash(batch)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Frees the identifiers of a message that is refused.
pub(super) fn remove_claim(records: Records, payment: &Payment, sequence: u64) -> Result<()> {
    let identity = payment.compute_identity();
    let (keys, transfer_keys) = list_keys(&identity, sequence);
    records.remove_key(&Table::DelayedDeletions.build_number_key(get_deletion_ms(payment), &keys[0]))?;
    keys.iter().chain(transfer_keys.iter().map(|(key, _)| key)).try_for_each(|key| records.remove_key(key))
}

/// The last ledger time at which a signed copy can settle, and the greatest `ledger_size` of a copy's history check.
type SignatureRecord = (u64, Trailing<u64>);

/// Returns the fields of a [`SignatureRecord`]. Versions 2 and 3 stored no size, and signed before any withdrawal.
pub(super) fn find_signature(records: Records, signed_hash: Hash) -> Result<Option<(u64, u64)>> {
    let record: Option<SignatureRecord> = records.find_value(&Table::Signed.build_key(&[&signed_hash.0]))?;
    Ok(record.map(|(last_ms, Trailing(ledger_size))| (last_ms, ledger_size.unwrap_or(0))))
}

/// Forgets the signed copies of the payment if `min_ledger_size` has made all of them stale, or `time_ms` late.
pub(super) fn remove_revoked_signature(
    records: Records,
    payment: &Payment,
    min_ledger_size: u64,
    time_ms: u64,
) -> Result<()> {
    let signed_hash = compute_signed_hash(&payment.batch);
    if find_signature(records, signed_hash)?
        .is_some_and(|(last_ms, ledger_size)| ledger_size < min_ledger_size || last_ms < time_ms)
    {
        records.remove_key(&Table::Signed.build_key(&[&signed_hash.0]))?;
    }
    Ok(())
}

/// Notes that a copy of the payment, checked against `ledger_size`, may settle until `last_ms`.
pub(super) fn record_signature(
    records: Records,
    payment: &Payment,
    last_ms: u64,
    ledger_size: u64,
) -> Result<()> {
    let signed_hash = compute_signed_hash(&payment.batch);
    let (key, end_ms) = (Table::Signed.build_key(&[&signed_hash.0]), payment.batch.get_window_ms().end);
    let stored = find_signature(records, signed_hash)?;
    let (stored_ms, stored_size) = stored.unwrap_or_default();
    let record = (last_ms.min(end_ms - 1).max(stored_ms), ledger_size.max(stored_size));
    if stored != Some(record) {
        records.put_value(&key, &record)?;
        // The sequence number keeps the deletions of one commit on one page.
        let suffix = [&read_next_sequence(records)?.to_be_bytes(), &key[..]].concat();
        records.put_value(&Table::Deletions.build_number_key(end_ms, &suffix), &vec![key])?;
    }
    Ok(())
}

/// Whether the gateway has accepted the claim's payment, and has no result for it.
pub(super) fn is_pending(records: Records, sequence: u64) -> Result<bool> {
    Ok(records
        .find_value::<(String, Option<u64>)>(&Table::Pending.build_number_key(sequence, &[]))?
        .is_some())
}

/// Applies `update` to the stored expiry of a pending payment, and returns the result.
pub(super) fn update_expiry(
    records: Records,
    sequence: u64,
    update: impl FnOnce(Option<u64>) -> Option<u64>,
) -> Result<Option<u64>> {
    let key = Table::Pending.build_number_key(sequence, &[]);
    let Some((batch_id, stored_ms)) = records.find_value::<(String, Option<u64>)>(&key)? else {
        return Ok(None);
    };
    let deadline_ms = find_deadline_ms(records, sequence)?.unwrap_or(u64::MAX);
    let expires_at_ms = update(stored_ms).map(|time_ms| time_ms.min(deadline_ms));
    if expires_at_ms != stored_ms {
        records.put_value(&key, &(batch_id, expires_at_ms))?;
    }
    Ok(expires_at_ms)
}

/// Notes that the payment is signed as another one than the similar payments that were accepted before it.
pub(super) fn record_declaration(records: Records, payment: &Payment, signed_hash: Hash) -> Result<()> {
    let key = Table::Declarations.build_key(&[&signed_hash.0]);
    if records.find_value::<u64>(&key)?.is_none() {
        records.put_value(&key, &read_next_sequence(records)?)?;
        schedule_deletion(records, Table::DelayedDeletions, get_deletion_ms(payment), &[key])?;
    }
    Ok(())
}
