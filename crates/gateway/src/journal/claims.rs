//! The identifiers that messages have taken in this journal: at their acceptance by the gateway, or
//! when `meridel submit` signed them. The history shows neither these messages nor transaction ids.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Hash, encode};

use super::{
    keys::{Table, get_final_number},
    legs::add_leg,
    records::{PreparedRecords, Records, Trailing},
    retention::{RETENTION_MS, put_until, schedule_deletion},
};
use crate::{
    identity::{BatchContent, Identity, SimilarPolicy, compute_signed_hash},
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

/// Returns the records of a claim: its own, those of its batch id, and those of its transfers. Each key lacks
/// the sequence number at its end.
pub(super) fn prepare_claim(payment: &Payment, identity: &Identity) -> PreparedRecords {
    let claim = Claim {
        batch_id: payment.batch.batch_id.clone(),
        signed_hash: compute_signed_hash(&payment.batch),
        earliest_ms: payment.window.get_earliest_ms(),
        similar_policy: payment.similar_policy,
    };
    let (mut prepared, content) = (PreparedRecords::default(), identity.content.clone());
    prepared.add_record(&Table::Claims.build_key(&[]), &claim);
    prepared.add_record(
        &Table::ClaimedBatches.build_id_key(&identity.batch_id, &[]),
        &StoredContent::new(content.expect("the identity of a payment has a content")),
    );
    add_leg(&mut prepared, &payment.batch, None);
    for (index, (key, _)) in (0u32..).zip(&identity.transfers) {
        for identifier in key.list_identifiers() {
            prepared.add_record(
                &Table::ClaimedTransfers.build_key(&[&encode(&identifier), &index.to_be_bytes()]),
                key,
            );
        }
    }
    prepared
}

pub(super) fn get_deletion_ms(payment: &Payment) -> u64 {
    payment.batch.get_window_ms().end + RETENTION_MS
}

pub(super) fn read_next_sequence(records: Records) -> Result<u64> {
    Ok(records.find_value(&Table::NextSequence.build_key(&[]))?.unwrap_or(0))
}

pub(super) fn allocate_sequence(records: Records) -> Result<u64> {
    let sequence = read_next_sequence(records)?;
    records.put_value(&Table::NextSequence.build_key(&[]), &(sequence + 1)).map(|()| sequence)
}

/// `claim` is from [`prepare_claim`].
pub(super) fn insert_claim(
    records: Records,
    payment: &Payment,
    claim: &PreparedRecords,
    sequence: u64,
) -> Result<()> {
    put_until(records, Table::DelayedDeletions, get_deletion_ms(payment), claim, &sequence.to_be_bytes())
}

/// Whether a message with this content was accepted or signed through this journal.
pub(super) fn has_claim(records: Records, batch_id: &str, signed_hash: Hash) -> Result<bool> {
    let prefix = Table::ClaimedBatches.build_id_key(batch_id, &[]);
    for (key, _) in records.list_prefix::<StoredContent>(&prefix)? {
        let claim: Option<Claim> =
            records.find_value(&Table::Claims.build_number_key(get_final_number(&key), &[]))?;
        if claim.is_some_and(|claim| claim.signed_hash == signed_hash) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Frees the identifiers of a message that is refused.
pub(super) fn remove_claim(records: Records, payment: &Payment, sequence: u64) -> Result<()> {
    let (claim, claim_key) =
        (prepare_claim(payment, &payment.compute_identity()), Table::Claims.build_number_key(sequence, &[]));
    records.remove_key(&Table::DelayedDeletions.build_number_key(get_deletion_ms(payment), &claim_key))?;
    claim.list_records().try_for_each(|(key, _)| records.remove_key(&[key, &sequence.to_be_bytes()].concat()))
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
