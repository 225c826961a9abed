//! Transfers that wait for funds, or for the other leg of a trade. See docs/formats.md#the-queue.

use crate::{BankId, Batch, Currency, Date, Error, Hash, MAX_AMOUNT, Outcome, Transfer, TransferRecord};

/// The most waiting transfers of one debtor, in all currencies and with its legs.
pub const MAX_BANK_WAITING_COUNT: usize = 512;
/// The most waiting transfers of the ledger, and so of one resolution.
pub const MAX_WAITING_COUNT: usize = 16_384;
/// In minor units. The sum of all waiting amounts fits an `i64`.
pub const MAX_WAITING_AMOUNT: u64 = 100_000_000_000_000;
pub const MAX_TRADE_ID_CHARACTERS: usize = 35;

define_formats! {
    #[derive(Copy, Default, std::hash::Hash)]
    pub enum Priority {
        #[default]
        Normal,
        Urgent,
    }

    /// What the debtor of a leg must receive from its creditor, at the same position.
    #[derive(std::hash::Hash)]
    pub struct TradeTerms {
        pub trade_id: String,
        pub receive_currency: Currency,
        /// In minor units.
        pub receive_amount: u64,
    }

    /// A transfer that has been queued, with all that a reader needs of its batch.
    pub struct QueuedTransfer {
        pub debtor: BankId,
        pub batch_id: String,
        pub date: Date,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub utc_offset_minutes: Option<i16>,
        pub batch_position: u64,
        pub transfer_index: u16,
        pub has_message: bool,
        pub transfer: Transfer,
        pub priority: Priority,
        /// The last ledger time at which it can settle: the batch's `expires_at_ms`, within its date window.
        pub expires_at_ms: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub trade: Option<Box<TradeTerms>>,
        /// Final in a resolution. In a queue it is `Queued`, or the mark with which the next resolution ends it.
        pub outcome: Outcome,
    }
}

impl QueuedTransfer {
    pub fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/queued-transfer/1", self)
    }

    pub fn to_record(&self) -> TransferRecord<'_> {
        TransferRecord {
            debtor: self.debtor,
            batch_id: &self.batch_id,
            date: self.date,
            utc_offset_minutes: self.utc_offset_minutes,
            batch_position: self.batch_position,
            has_message: self.has_message,
            transfer_index: self.transfer_index.into(),
            transfer: &self.transfer,
            outcome: self.outcome,
        }
    }
}

/// Returns [`BankAccounts::queue_hash`](crate::BankAccounts::queue_hash) for the hashes of a bank's waiting transfers.
pub fn compute_queue_hash(transfer_hashes: impl Iterator<Item = Hash>) -> Option<Hash> {
    let hashes = Vec::from_iter(transfer_hashes);
    (!hashes.is_empty()).then(|| Hash::digest_value("meridel/queue/1", &hashes))
}

impl Batch {
    /// Returns true if a transfer of the batch can get the outcome `Queued`.
    pub fn can_wait(&self) -> bool {
        self.queue.is_some() || self.trade.is_some()
    }

    /// Returns the batch that cancels the waiting transfers of the debtor's batch at `position`.
    pub fn build_queue_cancellation(
        chain_id: Hash,
        debtor: BankId,
        date: Date,
        expires_at_ms: u64,
        position: u64,
    ) -> Self {
        Self::new(chain_id, debtor, "", date, Vec::new(), expires_at_ms).with_cancelled_position(position)
    }

    /// Makes a batch without transfers also cancel the waiting transfers of `position`, and derives its id again.
    pub fn with_cancelled_position(self, position: u64) -> Self {
        let batch = Self { cancelled_position: Some(position), ..self };
        Self { batch_id: batch.compute_cancellation_id(), ..batch }
    }

    pub(crate) fn validate_queueing(&self) -> Result<(), Error> {
        ensure!(
            !(self.atomic && self.can_wait()),
            Malformed,
            "an atomic batch can have no queue and no trade"
        );
        ensure!(
            self.cancelled_position.is_none()
                || self.withdrawal.as_ref().is_none_or(|withdrawal| withdrawal.delegation.is_none()),
            Malformed,
            "a batch with cancelled_position needs the payment key, and can have no delegation"
        );
        let Some(TradeTerms { trade_id, receive_currency, receive_amount }) = self.trade.as_deref() else {
            return Ok(());
        };
        ensure!(
            (1..=MAX_TRADE_ID_CHARACTERS).contains(&trade_id.len())
                && trade_id.bytes().all(|byte| (b' '..=b'~').contains(&byte)),
            Malformed,
            "trade_id must have 1 to {MAX_TRADE_ID_CHARACTERS} printable ASCII characters"
        );
        ensure!(
            matches!(&self.transfers[..], [leg] if leg.creditor != self.debtor && leg.currency != *receive_currency),
            Malformed,
            "a leg of a trade is one transfer to another bank, in another currency than receive_currency {receive_currency}"
        );
        ensure!(
            (1..=MAX_AMOUNT).contains(receive_amount),
            InvalidAmount,
            "receive_amount is {receive_amount}, expected 1 to {MAX_AMOUNT} minor units"
        );
        Ok(())
    }
}
