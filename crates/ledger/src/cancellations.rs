//! The batches that each bank has cancelled, in bounded space.
//!
//! No cancellation is refused for lack of room, and none is forgotten: a record that is dropped at the bound
//! leaves a coarser one, which can also refuse other batches of that bank.
//!
//! Rule: docs/formats.md#cancellations. Test: tests/cancellations.rs.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{
    BankId, Batch, Cancellation, CancellationKey, CancelledBatch, Date, Error, ErrorCode, Hash,
};

use crate::{hashed::StatePart, shared_tree::SharedMap};

/// The exact records that remain when a bank's are trimmed, on a ledger of up to 32 members.
pub const MAX_CANCELLATION_COUNT: usize = 2048;
/// A larger ledger divides this count among its members, so that its snapshot still fits a message.
const MAX_TOTAL_COUNT: usize = 32 * MAX_CANCELLATION_COUNT;
/// A bank's records exceed its bound by this fraction before they are trimmed, so that few insertions sort them.
const SLACK_DIVISOR: usize = 8;
/// At the largest bound, the filter matches 2% of other batches once it holds 54,000 records.
const FILTER_BYTES_PER_RECORD: usize = 32;
const FILTER_PROBE_COUNT: u32 = 6;
const FILTER_PROBE_BITS: u32 = u128::BITS / FILTER_PROBE_COUNT;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cancellations(SharedMap<Arc<BankCancellations>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct BankCancellations {
    /// Strictly ascending. A record outlasts its date window, which a reset of ledger time can reopen.
    records: Vec<CancelledBatch>,
    /// The latest `last_date` of the records that were dropped after their date windows had ended.
    date_floor: Option<Date>,
    /// The records that were dropped earlier than that.
    overflow: Option<OverflowFilter>,
}

/// A Bloom filter over keys, and the range of their dates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct OverflowFilter {
    first_date: Date,
    last_date: Date,
    bytes: Vec<u8>,
}

impl OverflowFilter {
    /// Returns pairs of a byte index and a bit mask. A key is a hash, so its bits serve as the probes.
    fn list_probes(&self, key: CancellationKey) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (bits, byte_count) = (u128::from_le_bytes(key.0), self.bytes.len());
        (0..FILTER_PROBE_COUNT).map(move |index| {
            let probe = ((bits >> (index * FILTER_PROBE_BITS)) % (1 << FILTER_PROBE_BITS)) as usize;
            (probe / 8 % byte_count, 1 << (probe % 8))
        })
    }

    fn insert_record(&mut self, record: CancelledBatch) {
        self.first_date = self.first_date.min(record.first_date);
        self.last_date = self.last_date.max(record.last_date);
        self.list_probes(record.key).for_each(|(index, mask)| self.bytes[index] |= mask);
    }

    fn may_contain(&self, key: CancellationKey, date: Date) -> bool {
        (self.first_date..=self.last_date).contains(&date)
            && self.list_probes(key).all(|(index, mask)| self.bytes[index] & mask != 0)
    }
}

impl BankCancellations {
    fn has_record(&self, key: CancellationKey, date: Date) -> bool {
        let candidates = &self.records[self.records.partition_point(|record| record.key < key)..];
        candidates.iter().take_while(|record| record.key == key).any(|record| record.covers_date(date))
    }

    /// Keeps the `max_count` records with the latest `last_date`.
    fn trim_records(&mut self, max_count: usize, time_ms: u64) {
        let has_ended = |last_date: Date| last_date.get_window_ms().end <= time_ms;
        let ended_filter = self.overflow.take_if(|filter| has_ended(filter.last_date));
        self.date_floor = self.date_floor.max(ended_filter.map(|filter| filter.last_date));
        self.records.sort_unstable_by_key(|record| (record.last_date, *record));
        for record in self.records.drain(..self.records.len() - max_count) {
            let CancelledBatch { first_date, last_date, .. } = record;
            if has_ended(last_date) {
                self.date_floor = self.date_floor.max(Some(last_date));
            } else {
                let build_filter = || OverflowFilter {
                    first_date,
                    last_date,
                    bytes: vec![0; max_count * FILTER_BYTES_PER_RECORD],
                };
                self.overflow.get_or_insert_with(build_filter).insert_record(record);
            }
        }
        self.records.sort_unstable();
    }
}

impl Cancellations {
    /// Refuses a copy of a cancelled batch. The transfers are hashed only if the debtor has cancelled any.
    pub fn check_batch(&self, batch: &Batch) -> Result<(), Error> {
        let Some(bank) =
            self.0.get(batch.debtor).filter(|_| batch.history_check.is_none() && !batch.transfers.is_empty())
        else {
            return Ok(());
        };
        let keys = CancellationKey::list_matching(batch);
        if keys.iter().any(|&key| bank.has_record(key, batch.date)) {
            return Err(ErrorCode::Cancelled.with(
                "the debtor has cancelled the batch with this batch_id and these transfers; this copy has not settled and never will",
            ));
        }
        if Some(batch.date) <= bank.date_floor
            || bank
                .overflow
                .as_ref()
                .is_some_and(|filter| keys.iter().any(|&key| filter.may_contain(key, batch.date)))
        {
            return Err(ErrorCode::OutsideDateWindow.with(format!(
                "the debtor has cancelled more batches around {} than the ledger lists, and this may be one; send it \
                 through the gateway or meridel submit, which check the history",
                batch.date
            )));
        }
        Ok(())
    }

    pub fn insert_cancellation(
        &mut self,
        debtor: BankId,
        cancellation: &Cancellation,
        member_count: usize,
        time_ms: u64,
    ) {
        let bank = Arc::make_mut(self.0.edit_value(debtor));
        for record in &cancellation.batches {
            if let Err(index) = bank.records.binary_search(record) {
                bank.records.insert(index, *record);
            }
        }
        let max_count = MAX_CANCELLATION_COUNT.min(MAX_TOTAL_COUNT / member_count);
        if bank.records.len() > max_count + max_count / SLACK_DIVISOR {
            bank.trim_records(max_count, time_ms);
        }
    }

    /// Runs when the bank's payment key is replaced, which voids every signed copy. It ends the refusals that
    /// the thief of a key has caused by a flood of cancellations.
    pub fn delete_coarse_records(&mut self, bank: BankId) {
        if self.0.get(bank).is_some() {
            let bank = Arc::make_mut(self.0.edit_value(bank));
            (bank.date_floor, bank.overflow) = (None, None);
        }
    }
}

impl StatePart for Cancellations {
    fn compute_hash(&self) -> Hash {
        self.0.compute_root()
    }
}
