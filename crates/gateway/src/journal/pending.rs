//! The life of a payment in the journal, from its acceptance to its result, as one record and one transition.
//!
//! ```text
//!                   Restore, Upgrade                 Decide
//! accepted -> Payable  <-------->  Suspended, or any  ---->  Decided
//!                   Resend, Verify
//! ```
//!
//! A result ends any stage and removes the record. Whether a copy is signed is no stage, since `meridel submit`
//! signs the same batches; `signatures` has that. A payment whose transfer waits in the ledger has a result;
//! `queue` has the rest of its life.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    keys::{Table, get_final_number},
    provisional_charges::ChargeState,
    records::{Records, Trailing},
};
use crate::{ledger_time::ProvisionalStart, result::Refusal};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Expiry {
    pub time_ms: u64,
    pub provisional_start: Option<ProvisionalStart>,
}

/// The decision that a payment is never signed again. It is journalled first, so that no restart or reset of ledger time
/// reopens it while the ledger records it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Decision {
    Withdrawal,
    /// A [`Refusal`] as JSON. Unlike a withdrawal, it leaves the message payable when it is sent again.
    Refusal(Vec<u8>),
}

impl Decision {
    pub fn from_refusal(refusal: &Refusal) -> Result<Self> {
        Ok(Self::Refusal(serde_json::to_vec(refusal)?))
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Stage<'a> {
    Payable,
    /// The payment is not signed until it is sent again, or read again.
    Suspended,
    Decided(&'a Decision),
}

#[derive(Clone, Debug)]
pub(super) enum Event {
    /// From a check. With `None`, the expiry counts again from the end of a hold.
    SetExpiry(Option<u64>),
    EstimateExpiry(Expiry),
    /// The journal is a backup, after which the payment may have been withdrawn.
    Restore,
    /// Another release or configuration may read its request otherwise.
    Upgrade,
    /// This release has read the same payment. `deadline_ms` is from times that the earlier one ignored.
    Verify {
        deadline_ms: Option<u64>,
    },
    /// The sender has repeated the payment.
    Resend(Option<Expiry>),
    /// Replaces an earlier decision.
    Decide(Decision),
    SetChargeState(Option<ChargeState>),
}

/// An ordinary payment has the default.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Marks {
    is_restored: bool,
    is_unverified: bool,
    decision: Option<Decision>,
    /// Bounds the expiry.
    deadline_ms: Option<u64>,
    provisional_start: Option<ProvisionalStart>,
    charge_state: Trailing<ChargeState>,
}

/// A payment without a result.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Pending {
    pub batch_id: String,
    /// `None` until it has begun to count.
    expires_at_ms: Option<u64>,
    marks: Marks,
}

/// Earlier versions kept the marks in tables of their own.
type PendingRecord = (String, Option<u64>, Trailing<Marks>);

impl Pending {
    pub fn new(batch_id: &str, expiry: Option<Expiry>) -> Self {
        let mut pending = Self { batch_id: batch_id.into(), expires_at_ms: None, marks: Marks::default() };
        pending.set_expiry(expiry);
        pending
    }

    fn from_record((batch_id, expires_at_ms, Trailing(marks)): PendingRecord) -> Self {
        Self { batch_id, expires_at_ms, marks: marks.unwrap_or_default() }
    }

    pub fn get_stage(&self) -> Stage<'_> {
        match &self.marks.decision {
            Some(decision) => Stage::Decided(decision),
            None if self.is_suspended() => Stage::Suspended,
            None => Stage::Payable,
        }
    }

    /// A payment stays suspended under a decision, until the ledger has recorded that.
    pub fn is_suspended(&self) -> bool {
        self.marks.is_restored || self.marks.is_unverified
    }

    pub fn is_unverified(&self) -> bool {
        self.marks.is_unverified
    }

    pub fn has_withdrawal_request(&self) -> bool {
        self.get_stage() == Stage::Decided(&Decision::Withdrawal)
    }

    pub fn get_charge_state(&self) -> Option<&ChargeState> {
        self.marks.charge_state.0.as_ref()
    }

    pub fn get_expiry(&self) -> Option<Expiry> {
        Some(Expiry { time_ms: self.expires_at_ms?, provisional_start: self.marks.provisional_start })
    }

    fn set_expiry(&mut self, expiry: Option<Expiry>) {
        self.expires_at_ms = expiry.map(|expiry| expiry.time_ms);
        self.marks.provisional_start = expiry.and_then(|expiry| expiry.provisional_start);
    }

    fn apply_event(&mut self, event: Event) {
        match event {
            Event::SetExpiry(time_ms) => self.expires_at_ms = time_ms,
            Event::EstimateExpiry(expiry) => self.set_expiry(Some(expiry)),
            Event::Restore => self.marks.is_restored = true,
            Event::Upgrade => self.marks.is_unverified = true,
            Event::Verify { deadline_ms } => {
                (self.marks.is_unverified, self.marks.deadline_ms) =
                    (false, deadline_ms.or(self.marks.deadline_ms));
            }
            Event::Resend(expiry) => {
                self.marks.is_restored = false;
                self.set_expiry(expiry);
            }
            Event::Decide(decision) => self.marks.decision = Some(decision),
            Event::SetChargeState(state) => self.marks.charge_state = Trailing(state),
        }
        let deadline_ms = self.marks.deadline_ms.unwrap_or(u64::MAX);
        self.expires_at_ms = self.expires_at_ms.map(|time_ms| time_ms.min(deadline_ms));
    }

    pub fn store(&self, records: Records, sequence: u64) -> Result<()> {
        let marks = Trailing(Some(&self.marks).filter(|marks| **marks != Marks::default()));
        records.put_value(&build_key(sequence), &(&self.batch_id, self.expires_at_ms, marks))
    }
}

fn build_key(sequence: u64) -> Vec<u8> {
    Table::Pending.build_number_key(sequence, &[])
}

/// Returns `None` once the payment has its result.
pub(super) fn find_pending(records: Records, sequence: u64) -> Result<Option<Pending>> {
    Ok(records.find_value(&build_key(sequence))?.map(Pending::from_record))
}

pub(super) fn is_pending(records: Records, sequence: u64) -> Result<bool> {
    Ok(records.find_value_length(&build_key(sequence))?.is_some())
}

/// Whether the payment is pending and satisfies `predicate`.
pub(super) fn is_pending_and(
    records: Records,
    sequence: u64,
    predicate: fn(&Pending) -> bool,
) -> Result<bool> {
    Ok(find_pending(records, sequence)?.as_ref().is_some_and(predicate))
}

/// Returns the first `limit` pending payments with a key of at least `start`, and a sequence number below `end`.
pub(super) fn list_pending_range(
    records: Records,
    start: &[u8],
    end: u64,
    limit: usize,
) -> Result<Vec<(u64, Pending)>> {
    let pending = records.list_range(start.max(&build_key(0)), &build_key(end), limit)?;
    Ok(pending
        .into_iter()
        .map(|(key, record)| (get_final_number(&key), Pending::from_record(record)))
        .collect())
}

/// Returns them in the order of their acceptance.
pub(super) fn list_pending(records: Records) -> Result<Vec<(u64, Pending)>> {
    list_pending_range(records, &[], u64::MAX, usize::MAX)
}

/// Does nothing unless the payment is pending. An event that changes nothing needs no sync.
pub(super) fn apply_event(records: Records, sequence: u64, event: Event) -> Result<()> {
    let Some(stored) = find_pending(records, sequence)? else { return Ok(()) };
    let mut pending = stored.clone();
    pending.apply_event(event);
    if pending == stored { Ok(()) } else { pending.store(records, sequence) }
}

/// Returns the number of pending payments.
pub(super) fn apply_to_all(records: Records, event: &Event) -> Result<usize> {
    let pending = list_pending(records)?;
    pending.iter().try_for_each(|&(sequence, _)| apply_event(records, sequence, event.clone()))?;
    Ok(pending.len())
}

/// Call it with the result.
pub(super) fn remove_pending(records: Records, sequence: u64) -> Result<()> {
    records.remove_key(&build_key(sequence))
}

#[cfg(test)]
mod tests {
    use super::{super::records::run_with_records, Event::*, *};

    #[test]
    fn each_sequence_of_events_has_its_stage_and_its_expiry() {
        let build_expiry = |time_ms| Expiry { time_ms, provisional_start: None };
        let (verify, resend, refusal) =
            (Verify { deadline_ms: None }, Resend(Some(build_expiry(70))), Decision::Refusal(vec![1]));
        let (withdraw, withdrawn) = (Decide(Decision::Withdrawal), || Stage::Decided(&Decision::Withdrawal));
        for (events, stage, expires_at_ms) in [
            (vec![], Stage::Payable, Some(50)),
            (vec![SetExpiry(None)], Stage::Payable, None),
            (vec![SetExpiry(None), EstimateExpiry(build_expiry(60))], Stage::Payable, Some(60)),
            (vec![Restore, verify.clone()], Stage::Suspended, Some(50)),
            (vec![Restore, resend.clone()], Stage::Payable, Some(70)),
            (vec![Upgrade, resend.clone()], Stage::Suspended, Some(70)),
            (vec![Upgrade, verify.clone()], Stage::Payable, Some(50)),
            (vec![Restore, Upgrade, verify.clone(), resend.clone()], Stage::Payable, Some(70)),
            (vec![Upgrade, Verify { deadline_ms: Some(40) }], Stage::Payable, Some(40)),
            (
                vec![Verify { deadline_ms: Some(60) }, Upgrade, verify.clone(), resend.clone()],
                Stage::Payable,
                Some(60),
            ),
            (vec![Restore, withdraw.clone(), verify, resend], withdrawn(), Some(70)),
            (vec![Decide(refusal.clone()), Restore], Stage::Decided(&refusal), Some(50)),
            (vec![Decide(refusal.clone()), withdraw], withdrawn(), Some(50)),
        ] {
            run_with_records(|records| {
                Pending::new("rent", Some(build_expiry(50))).store(records, 3).unwrap();
                events.iter().for_each(|event| assert_eq!(apply_to_all(records, event).unwrap(), 1));
                let pending = find_pending(records, 3).unwrap().unwrap();
                assert_eq!(
                    (pending.get_stage(), pending.expires_at_ms),
                    (stage, expires_at_ms),
                    "{events:?}"
                );
                remove_pending(records, 3).unwrap();
                apply_event(records, 3, Restore).unwrap();
                assert!(!is_pending(records, 3).unwrap());
            });
        }
    }
}
