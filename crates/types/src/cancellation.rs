//! A debtor's order that the ledger refuse the copies of some batches. See docs/formats.md#cancellations.

use crate::{
    BankId, Batch, BatchResult, Date, Entry, EntryBody, Error, Hash, MAX_BATCH_ID_CHARACTERS, Transfer,
    Withdrawal,
};

pub const MAX_CANCELLED_BATCH_COUNT: usize = 64;
/// The most days from the `date` of a cancellation to a `last_date`. A gateway holds a payment for up to 366.
pub const MAX_CANCELLATION_DAYS: u16 = 400;
/// The date windows of two batches overlap if their dates differ by at most this many days.
const OVERLAP_DAYS: u16 = 6;

define_bytes!(
    /// A truncated hash of a batch's debtor, normalized id and transfers. It covers the debtor, so a
    /// collision that a bank can search for affects only its own batches.
    CancellationKey,
    16
);

define_formats! {
    /// Names the batches with `key` whose `date` is from `first_date` to `last_date`. The match does not
    /// depend on ledger time, so a batch that is refused once is refused for good.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct CancelledBatch {
        pub key: CancellationKey,
        pub first_date: Date,
        pub last_date: Date,
    }

    /// From its entry on, no matching batch without a `history_check` is ordered. The signer of a
    /// `history_check` reads the debtor's entries, and decides by itself whether to pay again.
    pub struct Cancellation {
        pub batches: Vec<CancelledBatch>,
    }
}

/// Returns the digits of an identifier that is a whole number, without what a spreadsheet removes or
/// appends: zeros, and the marks of a text cell. UETRs and cancellations are derived from the result, so it
/// must never change.
pub fn find_whole_number(identifier: &str) -> Option<&str> {
    let formula_text = identifier.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    let text = formula_text.or(identifier.strip_prefix('\'')).unwrap_or(identifier);
    let (digits, fraction) = text.split_once(['.', ',']).unwrap_or((text, "0"));
    let is_number = !digits.is_empty()
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && matches!(fraction, "0" | "00");
    is_number.then(|| &digits[digits.find(|digit| digit != '0').unwrap_or(digits.len() - 1)..])
}

/// Returns the form in which batch ids are compared: `0009408`, `9408` and `9408.0` are one id.
pub fn normalize_batch_id(batch_id: &str) -> &str {
    find_whole_number(batch_id).unwrap_or(batch_id)
}

/// Covers `atomic`, the transfers and `trade`. A library's copy of a gateway's batch lacks the derived UETRs.
pub fn compute_transfers_hash(batch: &Batch, includes_derived: bool) -> Hash {
    hash_transfers(batch, batch.atomic, includes_derived)
}

fn hash_transfers(batch: &Batch, atomic: bool, includes_derived: bool) -> Hash {
    let select_fields = |transfer| {
        let &Transfer { creditor, currency, amount, ref reference, uetr } = transfer;
        (creditor, currency, amount, reference, uetr.filter(|uetr| includes_derived || !uetr.is_derived()))
    };
    let transfers: Vec<_> = batch.transfers.iter().map(select_fields).collect();
    let hash = Hash::digest_value("meridel/fingerprint/1", &(atomic, transfers));
    batch
        .trade
        .as_ref()
        .map_or(hash, |trade| Hash::digest_value("meridel/trade-fingerprint/1", &(hash, trade)))
}

impl CancellationKey {
    /// `transfers_hash` is from [`compute_transfers_hash`], without derived UETRs.
    pub fn new(debtor: BankId, batch_id: &str, transfers_hash: Hash) -> Self {
        let hash = Hash::digest_value(
            "meridel/cancellation-key/1",
            &(debtor, normalize_batch_id(batch_id), transfers_hash),
        );
        Self(std::array::from_fn(|index| hash.0[index]))
    }

    pub fn from_batch(batch: &Batch) -> Self {
        Self::new(batch.debtor, &batch.batch_id, compute_transfers_hash(batch, false))
    }

    /// Returns the keys that cancel `batch`: one for each value of `atomic`, which a copy may leave at its
    /// default. The withdrawals of earlier releases hold the hash for only one of them.
    pub fn list_matching(batch: &Batch) -> [Self; 2] {
        [false, true]
            .map(|atomic| Self::new(batch.debtor, &batch.batch_id, hash_transfers(batch, atomic, false)))
    }
}

impl CancelledBatch {
    /// Covers each date whose window overlaps that of `batch`. An equal payment of another week passes.
    pub fn from_withdrawal(batch: &Batch) -> Self {
        Self::from_key(CancellationKey::from_batch(batch), batch.date)
    }

    /// Like [`Self::from_withdrawal`], for a batch of which only `key` and `date` are known.
    pub fn from_key(key: CancellationKey, date: Date) -> Self {
        let first_date = Date(date.0.saturating_sub(OVERLAP_DAYS));
        Self { key, first_date, last_date: Date(date.0.saturating_add(OVERLAP_DAYS)) }
    }

    /// Also covers every earlier date. A file or its retry may have stated any date of a hold, and a reset of
    /// ledger time can reopen the window of any other.
    pub fn with_earlier_dates(self) -> Self {
        Self { first_date: Date(0), ..self }
    }

    /// Covers no later date, since a sender keeps the id when it corrects the date of a late batch.
    pub fn from_late_refusal(batch: &Batch) -> Self {
        Self { last_date: batch.date, ..Self::from_withdrawal(batch) }
    }

    pub fn covers_date(&self, date: Date) -> bool {
        (self.first_date..=self.last_date).contains(&date)
    }

    pub fn matches(&self, batch: &Batch) -> bool {
        self.covers_date(batch.date) && CancellationKey::list_matching(batch).contains(&self.key)
    }
}

impl Cancellation {
    /// Names the copies of `batch`, whose transfers wait, and those of a leg also without its terms.
    pub fn from_waiting_batch(batch: &Batch) -> Self {
        let outright = batch.trade.as_ref().map(|_| Batch { trade: None, ..batch.clone() });
        Self {
            batches: outright
                .iter()
                .chain([batch])
                .map(|form| CancelledBatch::from_withdrawal(form).with_earlier_dates())
                .collect(),
        }
    }

    /// Checks the limits. `date` is that of the batch that holds the cancellation.
    pub(crate) fn validate(&self, date: Date) -> Result<(), Error> {
        let count = self.batches.len();
        ensure!(
            (1..=MAX_CANCELLED_BATCH_COUNT).contains(&count),
            Malformed,
            "the cancellation names {count} batches, expected 1 to {MAX_CANCELLED_BATCH_COUNT}"
        );
        let max_date = Date(date.0.saturating_add(MAX_CANCELLATION_DAYS));
        for CancelledBatch { first_date, last_date, .. } in &self.batches {
            ensure!(
                (*first_date..=max_date).contains(last_date),
                Malformed,
                "a cancelled batch has last_date {last_date}, expected its first_date {first_date} to {max_date}"
            );
        }
        Ok(())
    }
}

impl Batch {
    /// Returns the batch that records `cancellation`. A repetition is a retry, and gets the first receipt.
    pub fn build_cancellation(
        chain_id: Hash,
        debtor: BankId,
        date: Date,
        expires_at_ms: u64,
        cancellation: Cancellation,
        withdrawal: Option<Withdrawal>,
    ) -> Self {
        let batch = Self::new(chain_id, debtor, "", date, Vec::new(), expires_at_ms);
        let batch = Self { cancellation: Some(cancellation), withdrawal, ..batch };
        Self { batch_id: batch.compute_cancellation_id(), ..batch }
    }

    /// Covers the conditions that decide a cancellation's effect, which the content hash leaves out. A
    /// delegated key cannot use up the id of a payment with it.
    pub(crate) fn compute_cancellation_id(&self) -> String {
        let withdrawal =
            self.withdrawal.as_ref().map(|withdrawal| (withdrawal.min_ledger_size, &withdrawal.message));
        let fields = (self.date, self.expires_at_ms, &self.cancellation, withdrawal);
        let digest = match self.cancelled_position {
            Some(position) => Hash::digest_value("meridel/queue-cancellation-id/1", &(fields, position)),
            None => Hash::digest_value("meridel/cancellation-id/1", &fields),
        };
        format!("C/{digest}")[..MAX_BATCH_ID_CHARACTERS].into()
    }
}

impl Entry {
    /// Returns the cancellation that takes effect with this entry. One that has expired, or is a conflict, has none.
    pub fn find_cancellation(&self) -> Option<&Cancellation> {
        match &self.body {
            EntryBody::Batch { batch, result: BatchResult::Executed(_) } => batch.cancellation.as_ref(),
            _ => None,
        }
    }
}
