//! Bounds the bytes that each bank adds to the history.
//!
//! Rule: docs/ledger.md#allowances. Test: tests/allowances.rs.

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{BatchResult, DAY_MS, Error, ErrorCode, Outcome, SignedBatch};

/// About 68 million transfers, four times what all 31 banks send on an average day.
pub const DEFAULT_DAILY_BYTES: u64 = 4 << 30;
const MINUTE_MS: u64 = 60_000;
/// Transfers that do not settle may use this fraction of the daily bytes in a minute. So a sender
/// that repeats a failing file needs an hour to use up its day, and the alert comes first.
pub const UNSETTLED_DIVISOR: u64 = 64;
/// A duplicate UETR makes every node read a page of its table, which counts against the minute too.
pub const DUPLICATE_UETR_BYTES: u64 = 4096;
/// A queued transfer pays for its record in a resolution, which is free.
const QUEUED_TRANSFER_BYTES: u64 = 400;

/// The bytes of the newest period of ledger time that has any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PeriodCounter<const PERIOD_MS: u64> {
    period: u64,
    byte_count: u64,
}

impl<const PERIOD_MS: u64> PeriodCounter<PERIOD_MS> {
    fn get_byte_count(&self, time_ms: u64) -> u64 {
        if self.period == time_ms / PERIOD_MS { self.byte_count } else { 0 }
    }

    fn add_bytes(&mut self, byte_count: u64, time_ms: u64) {
        let byte_count = self.get_byte_count(time_ms).saturating_add(byte_count);
        *self = Self { period: time_ms / PERIOD_MS, byte_count };
    }
}

/// What one bank has used of its allowance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    total: PeriodCounter<DAY_MS>,
    unsettled: PeriodCounter<MINUTE_MS>,
}

fn compute_unsettled_limit(daily_bytes: u64) -> u64 {
    (daily_bytes / UNSETTLED_DIVISOR).max(1)
}

impl Usage {
    pub fn is_minute_used(&self, daily_bytes: u64, time_ms: u64) -> bool {
        self.unsettled.get_byte_count(time_ms) >= compute_unsettled_limit(daily_bytes)
    }

    pub fn get_used_bytes(&self, time_ms: u64) -> u64 {
        self.total.get_byte_count(time_ms)
    }

    /// The batch's own length does not count, so a refusal holds for all of a bank's batches alike.
    pub fn check_allowance(&self, batch: &SignedBatch, daily_bytes: u64, time_ms: u64) -> Result<(), Error> {
        let (debtor, unsettled_limit) = (batch.debtor, compute_unsettled_limit(daily_bytes));
        let message = if self.get_used_bytes(time_ms) >= daily_bytes {
            format!(
                "{debtor} has used its daily allowance of {daily_bytes} bytes; submit the batch again after \
                 00:00 UTC, or after a change-allowance motion"
            )
        } else if self.is_minute_used(daily_bytes, time_ms) {
            format!(
                "transfers of {debtor} that did not settle have used their allowance of {unsettled_limit} \
                 bytes for this minute, in which a duplicate UETR counts {DUPLICATE_UETR_BYTES} more; submit the \
                 batch again in the next minute"
            )
        } else {
            return Ok(());
        };
        Err(ErrorCode::AllowanceExceeded.with(message))
    }

    /// Leaves half of the day to the payment key, whatever the thief of a delegated key sends.
    pub fn check_delegated_share(
        &self,
        batch: &SignedBatch,
        daily_bytes: u64,
        time_ms: u64,
    ) -> Result<(), Error> {
        let is_delegated =
            batch.withdrawal.as_ref().is_some_and(|withdrawal| withdrawal.delegation.is_some());
        if is_delegated && self.get_used_bytes(time_ms) >= daily_bytes.div_ceil(2) {
            return Err(ErrorCode::AllowanceExceeded.with(format!(
                "{} has used half of its daily allowance of {daily_bytes} bytes, which ends that of a \
                 delegated key; sign the batch with the payment key",
                batch.debtor
            )));
        }
        Ok(())
    }

    /// Only an entry is charged, and each needs new content under the bank's signature. So no replay counts.
    pub fn charge_batch(&mut self, batch: &SignedBatch, result: &BatchResult, time_ms: u64) {
        let (length, transfer_count) = (batch.get_encoded_length() as u64, batch.transfers.len() as u64);
        let count_outcomes = |expected| match result {
            BatchResult::Executed(outcomes) => {
                outcomes.iter().filter(|outcome| **outcome == expected).count() as u64
            }
            BatchResult::Conflict | BatchResult::Expired => 0,
        };
        let unsettled_count = transfer_count - count_outcomes(Outcome::Settled);
        let queued_bytes = count_outcomes(Outcome::Queued) * QUEUED_TRANSFER_BYTES;
        let unsettled_bytes = length * unsettled_count / transfer_count.max(1) + queued_bytes;
        self.total.add_bytes(length + queued_bytes, time_ms);
        self.unsettled.add_bytes(
            unsettled_bytes + count_outcomes(Outcome::DuplicateUetr) * DUPLICATE_UETR_BYTES,
            time_ms,
        );
    }
}
