//! The entry of a withdrawal identifies its transfers, so that it also ends their copies in a journal that lacks the
//! withdrawn payment. See journal/bugs/copy-in-another-journal.md.

use std::collections::BTreeSet;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Entry, Error, Hash, Uetr, encode};

use super::{Ending, advance_ending_sequence, is_ended_copy};
use crate::{
    classification::list_copy_indexes,
    identity::{BatchContent, Identity, TransferKey},
    journal::{
        Journal, StoredPayment, WithdrawnMessage,
        keys::Table,
        known::KnownReader,
        payments::read_payment,
        pending::{Decision, Event, Stage, apply_event, list_pending_range},
        records::{PreparedRecords, Records},
        retention::{PRUNED_PER_OPERATION, RETENTION_MS, put_until},
    },
    message::Payment,
};

/// Precedes [`PublishedTransfers`] in an entry. A [`WithdrawnMessage`] starts with the length of its batch id.
const MARKER: [u8; 4] = [0xff; 4];

/// Two of them take the 24 bytes of a derived UETR, so that 10,000 transfers fit `MAX_WITHDRAWAL_BYTES`.
type TransferDigest = [u8; 12];

/// Completes the `derived_uetrs` of the [`WithdrawnMessage`] that follows it. Ledgers hold this encoding.
#[derive(BorshSerialize, BorshDeserialize)]
pub(in crate::journal) struct PublishedTransfers {
    /// The transfers that repeat an earlier message of the withdrawing journal, which stays payable.
    copy_indexes: BTreeSet<u16>,
    /// For the other transfers without a derived UETR.
    digests: Vec<TransferDigest>,
}

fn truncate_digest(value: &impl BorshSerialize) -> TransferDigest {
    let hash = Hash::digest_value("meridel/withdrawn-transfer/1", value);
    std::array::from_fn(|index| hash.0[index])
}

/// A derived UETR covers the terms, the reference and the value date.
fn compute_derived_digest(uetr: Uetr) -> TransferDigest {
    truncate_digest(&uetr)
}

/// Is equal for two transfers that are the same payment.
fn compute_transfer_digest(key: &TransferKey) -> Option<TransferDigest> {
    let uetr = key.uetr?;
    Some(if uetr.is_derived() { compute_derived_digest(uetr) } else { truncate_digest(&(uetr, key.terms)) })
}

impl PublishedTransfers {
    fn new(payment: &Payment, message: &Identity, copy_indexes: BTreeSet<u16>) -> Self {
        let mut digests = BTreeSet::new();
        for ((index, transfer), (key, derived)) in (0..).zip(&payment.batch.transfers).zip(&message.transfers)
        {
            if !copy_indexes.contains(&index) && !transfer.uetr.is_some_and(|uetr| uetr.is_derived()) {
                digests.extend(compute_transfer_digest(key));
                // A copy may omit the stated UETR.
                digests.extend(derived.map(|derived| compute_derived_digest(derived.current)));
            }
        }
        Self { copy_indexes, digests: Vec::from_iter(digests) }
    }

    /// Splits the `message` of an entry. Releases before 0.6.0, and repetitions, publish only its second part.
    pub fn split_message(message: &[u8]) -> (Option<Self>, &[u8]) {
        let split = |mut rest| Some((Some(Self::deserialize(&mut rest).ok()?), rest));
        message.strip_prefix(&MARKER).and_then(split).unwrap_or((None, message))
    }

    /// Records that the `entry` at `position` has withdrawn the batch `batch_id` of another journal.
    pub fn record_ending(
        self,
        records: Records,
        (batch_id, content): (&str, &BatchContent),
        position: u64,
        entry: &Entry,
    ) -> Result<()> {
        let ending = Ending {
            position,
            time_ms: entry.time_ms,
            earliest_ms: content.earliest_ms,
            sequences: 0..advance_ending_sequence(records)?,
            is_requested: false,
            is_converted: false,
        };
        let is_copy =
            |index: usize| u16::try_from(index).is_ok_and(|index| self.copy_indexes.contains(&index));
        let derived = content.derived_uetrs.iter().filter(|&&(index, _)| !is_copy(index));
        let mut prepared = PreparedRecords::default();
        for digest in
            derived.map(|&(_, uetr)| compute_derived_digest(uetr)).chain(self.digests.iter().copied())
        {
            prepared.add_record(&Table::WithdrawnDigests.build_key(&[&digest]), &(&ending, batch_id));
        }
        records.put_value(&Table::UnreviewedEndings.build_key(&[]), &())?;
        let deletion_ms = entry.time_ms.max(content.earliest_ms).saturating_add(RETENTION_MS);
        put_until(records, Table::DelayedDeletions, deletion_ms, &prepared, &position.to_be_bytes())
    }
}

impl Journal {
    /// Returns the `message` for the entry that confirms the requested withdrawal of `stored`.
    pub(crate) async fn encode_withdrawal(&self, stored: &StoredPayment) -> Result<Vec<u8>, Error> {
        let (sequence, payment) = (stored.sequence, stored.payment.clone());
        self.database.run_operation(move |records| encode_withdrawal(records, sequence, &payment)).await
    }

    /// Decides the withdrawal of each pending copy that another journal has ended since the last call, which would
    /// otherwise stay held until it is due. `on_decision` gets their sequence numbers, in the order of the commits.
    /// After an interruption, the next start checks every payment.
    pub(crate) async fn withdraw_copies_of_other_journals(
        &self,
        on_decision: impl Fn(Vec<u64>) + Clone + Send + 'static,
    ) -> Result<(), Error> {
        let take_mark = |records: Records| {
            let key = Table::UnreviewedEndings.build_key(&[]);
            records.find_value::<()>(&key)?.map(|()| records.remove_key(&key).map(|()| 0)).transpose()
        };
        let mut next_sequence = self.database.run_operation(take_mark).await?;
        while let Some(start) = next_sequence {
            let on_decision = on_decision.clone();
            let callback = move |(sequences, next_sequence)| {
                on_decision(sequences);
                next_sequence
            };
            next_sequence = self
                .database
                .run_with_callback(move |records| review_payments(records, start), callback)
                .await?;
        }
        Ok(())
    }
}

/// Withdraws the ended copies among some pending payments from the sequence number `start` on. Returns their sequence
/// numbers, and the next `start` unless it has reached the payments that follow every ending.
fn review_payments(records: Records, mut start: u64) -> Result<(Vec<u64>, Option<u64>)> {
    let end = records.find_value(&Table::EndingSequence.build_key(&[]))?.unwrap_or(0);
    let (mut sequences, mut transfer_count) = (Vec::new(), 0);
    while transfer_count < PRUNED_PER_OPERATION {
        let start_key = Table::Pending.build_number_key(start, &[]);
        let Some((sequence, pending)) = list_pending_range(records, &start_key, end, 1)?.pop() else {
            return Ok((sequences, None));
        };
        let payment = read_payment(records, &pending.batch_id)?.payment;
        if !matches!(pending.get_stage(), Stage::Decided(_)) && is_ended_copy(records, sequence, &payment)? {
            apply_event(records, sequence, Event::Decide(Decision::Withdrawal))?;
            sequences.push(sequence);
        }
        (start, transfer_count) = (sequence + 1, transfer_count + payment.batch.transfers.len());
    }
    Ok((sequences, Some(start)))
}

fn encode_withdrawal(records: Records, sequence: u64, payment: &Payment) -> Result<Vec<u8>> {
    let withdrawn = encode(&WithdrawnMessage::new(payment));
    // The withdrawal of a copy follows that of its original, and must not end a correction between the two.
    if is_ended_copy(records, sequence, payment)? {
        return Ok(withdrawn);
    }
    let (message, mut reader) = (payment.compute_identity(), KnownReader::new(records, None));
    (reader.end_sequence, reader.own_sequences) = (sequence, vec![sequence]);
    let copy_indexes = list_copy_indexes(&message, &reader.read_known(&message, false)?);
    let copy_indexes = copy_indexes.into_iter().map(u16::try_from).collect::<Result<_, _>>()?;
    Ok([&MARKER[..], &encode(&PublishedTransfers::new(payment, &message, copy_indexes)), &withdrawn].concat())
}

/// Whether another journal has withdrawn a transfer of `message`, with an ending and a batch id that `is_ended_by` accepts.
pub(super) fn is_withdrawn_elsewhere(
    records: Records,
    message: &Identity,
    is_ended_by: impl Fn(&Ending, &str) -> Result<bool>,
) -> Result<bool> {
    for digest in message.transfers.iter().filter_map(|(key, _)| compute_transfer_digest(key)) {
        let prefix = Table::WithdrawnDigests.build_key(&[&digest]);
        for (_, (ending, batch_id)) in records.list_prefix::<(Ending, String)>(&prefix)? {
            if is_ended_by(&ending, &batch_id)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use meridel_iso20022::{OriginalMessage, SettlementWindow};
    use meridel_types::{MAX_WITHDRAWAL_BYTES, testing::TestConsortium};

    use super::*;

    #[test]
    fn withdrawal_of_the_largest_batch_fits_its_entry() {
        const TRANSFER_COUNT: u16 = 10_000;
        for (has_stated_uetrs, copy_count) in [(true, 0), (false, 0), (false, TRANSFER_COUNT - 1)] {
            let transfers = [(1, 5); TRANSFER_COUNT as usize];
            let mut batch = TestConsortium::new(4, 1).build_batch(0, &"i".repeat(35), &transfers);
            for (number, transfer) in (0u128..).zip(&mut batch.transfers) {
                transfer.uetr = has_stated_uetrs.then(|| Uetr(number.to_be_bytes()));
            }
            let mut original = OriginalMessage::from_batch(&batch);
            for (number, transaction) in original.transactions.iter_mut().enumerate() {
                transaction.transaction_id = Some(number.to_string());
            }
            let window = SettlementWindow::from_value_date(batch.date, &Default::default());
            let payment = Payment::from_message(batch, original, window);
            let transfers =
                PublishedTransfers::new(&payment, &payment.compute_identity(), (0..copy_count).collect());
            let length = encode(&(MARKER, transfers, WithdrawnMessage::new(&payment))).len();
            assert!((240_000..=MAX_WITHDRAWAL_BYTES).contains(&length), "the message has {length} bytes");
        }
    }
}
