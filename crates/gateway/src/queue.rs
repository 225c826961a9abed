//! The pending payments in the order of their acceptance, and which of them may be sent next.
//!
//! A batch names only a predecessor that was accepted before it, so copies that were signed at
//! different times, or before a restart, cannot wait for each other.

use std::{collections::BTreeMap, sync::Arc};

use tokio::{sync::watch, time::Instant};

use crate::{message::Payment, result::PaymentResult};

/// Bound the payments that are being sent, so that those which wait for a predecessor cannot fill a node.
const MAX_ACTIVE_PAYMENT_COUNT: usize = 1024;
const MAX_ACTIVE_TRANSFER_COUNT: usize = 50_000;
/// A held payment is checked daily, so that it meets a copy from another journal before the index forgets that.
pub(crate) const MAX_HOLD_STEP_MS: u64 = meridel_types::DAY_MS;

#[derive(Clone, Debug)]
pub(crate) enum Progress {
    /// Holds the reason why there is no result yet.
    Pending(String),
    /// The result is in the journal.
    Finished(PaymentResult),
}

impl Progress {
    pub fn is_finished(&self) -> bool {
        matches!(self, Self::Finished(_))
    }
}

/// What the gateway holds in memory for payments without a result.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub payment_count: usize,
    pub transfer_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Waits for the next round.
    Ready,
    /// Delays no other payment until the ledger time `until_ms`, or the result of the payment `blocker`.
    Held {
        until_ms: u64,
        blocker: Option<u64>,
    },
    Sending,
    /// Will not be sent, but its result needs the nodes.
    Resolving,
}

#[derive(Clone)]
pub(crate) struct Candidate {
    pub sequence: u64,
    pub payment: Arc<Payment>,
    /// When it was accepted, or read from the journal.
    pub acceptance: Instant,
    /// `None` until it is first signed, unless the journal had it.
    pub expires_at_ms: Option<u64>,
    pub failure_count: u32,
}

struct Slot {
    candidate: Candidate,
    stage: Stage,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
pub(crate) struct Queue {
    slots: BTreeMap<u64, Slot>,
    /// The batch ids of the signed payments, by sequence number.
    chain: BTreeMap<u64, String>,
    transfer_count: usize,
    has_round_failed: bool,
}

impl Queue {
    pub fn get_backlog(&self) -> Backlog {
        Backlog { payment_count: self.slots.len(), transfer_count: self.transfer_count }
    }

    pub fn is_failing(&self) -> bool {
        let has_failed = |sequence| self.slots[sequence].candidate.failure_count > 0;
        self.has_round_failed || self.chain.keys().next().is_some_and(has_failed)
    }

    /// Returns the progress of the payment, which may already be queued.
    pub fn insert_payment(
        &mut self,
        sequence: u64,
        payment: Arc<Payment>,
        expires_at_ms: Option<u64>,
    ) -> watch::Receiver<Progress> {
        let slot = self.slots.entry(sequence).or_insert_with(|| {
            self.transfer_count += payment.batch.transfers.len();
            Slot {
                candidate: Candidate {
                    sequence,
                    payment,
                    acceptance: Instant::now(),
                    expires_at_ms,
                    failure_count: 0,
                },
                stage: Stage::Ready,
                progress: watch::Sender::new(Progress::Pending("no receipt has arrived yet".into())),
            }
        });
        slot.progress.subscribe()
    }

    /// Returns the payments in the order of their acceptance, each with the reason why it has no result.
    pub fn list_payments(&self) -> Vec<(Arc<Payment>, Stage, Progress)> {
        let describe =
            |slot: &Slot| (Arc::clone(&slot.candidate.payment), slot.stage, slot.progress.borrow().clone());
        self.slots.values().map(describe).collect()
    }

    /// Returns the first end of a hold after `ledger_time_ms`.
    pub fn find_next_release_ms(&self, ledger_time_ms: u64) -> Option<u64> {
        let find_end_ms = |slot: &Slot| match slot.stage {
            Stage::Held { until_ms, .. } if until_ms > ledger_time_ms => Some(until_ms),
            _ => None,
        };
        self.slots.values().filter_map(find_end_ms).min()
    }

    /// Returns, in order, the payments to check at `ledger_time_ms` that were accepted by `deadline`.
    pub fn list_candidates(&self, ledger_time_ms: u64, deadline: Instant) -> Vec<Candidate> {
        let chain_end = self.chain.keys().next_back();
        let (mut candidates, mut active, mut is_blocked) = (Vec::new(), Backlog::default(), false);
        for (sequence, Slot { candidate, stage, .. }) in &self.slots {
            let is_signed = self.chain.contains_key(sequence);
            let is_due = match stage {
                Stage::Ready => true,
                // A hold that ends days later began before a reset of ledger time.
                Stage::Held { until_ms, .. }
                    if !(ledger_time_ms + 1..=ledger_time_ms + 2 * MAX_HOLD_STEP_MS).contains(until_ms) =>
                {
                    true
                }
                Stage::Held { blocker: Some(blocker), .. } if !self.slots.contains_key(blocker) => true,
                Stage::Sending => false,
                Stage::Held { .. } | Stage::Resolving => continue,
            };
            // A payment that was held joins the chain once the later payments in it have their results.
            is_blocked |= !is_signed
                && (Some(sequence) < chain_end
                    || candidate.acceptance > deadline
                    || active.payment_count >= MAX_ACTIVE_PAYMENT_COUNT
                    || active.transfer_count >= MAX_ACTIVE_TRANSFER_COUNT);
            if is_blocked && Some(sequence) > chain_end {
                break;
            }
            if is_due && (is_signed || !is_blocked) {
                candidates.push(candidate.clone());
            }
            active.payment_count += 1;
            active.transfer_count += candidate.payment.batch.transfers.len();
        }
        candidates
    }

    /// Adds the payment to the chain, and returns the batch id and the progress of its predecessor.
    pub fn start_submission(
        &mut self,
        sequence: u64,
        expires_at_ms: u64,
    ) -> Option<(String, watch::Receiver<Progress>)> {
        let Slot { candidate, stage, .. } = self.slots.get_mut(&sequence)?;
        (*stage, candidate.expires_at_ms) = (Stage::Sending, Some(expires_at_ms));
        self.chain.insert(sequence, candidate.payment.batch.batch_id.clone());
        let (predecessor, batch_id) = self.chain.range(..sequence).next_back()?;
        Some((batch_id.clone(), self.slots[predecessor].progress.subscribe()))
    }

    /// Takes a payment that is not sent out of the chain.
    pub fn set_stage(&mut self, sequence: u64, stage: Stage, reason: Option<String>) {
        self.chain.remove(&sequence);
        if let Some(slot) = self.slots.get_mut(&sequence) {
            slot.stage = stage;
            reason.map(|reason| slot.progress.send_replace(Progress::Pending(reason)));
        }
    }

    pub fn record_failure(&mut self, sequence: u64, reason: String) {
        if let Some(slot) = self.slots.get_mut(&sequence) {
            slot.candidate.failure_count += 1;
            slot.progress.send_replace(Progress::Pending(reason));
        }
    }

    /// Gives `reason` to the payments that wait for a round. `None` means that the round succeeded.
    pub fn set_round_failure(&mut self, reason: Option<String>) {
        self.has_round_failed = reason.is_some();
        let Some(reason) = reason else { return };
        for slot in self.slots.values().filter(|slot| slot.stage == Stage::Ready) {
            slot.progress.send_replace(Progress::Pending(reason.clone()));
        }
    }

    /// Removes a payment with a result, and returns one without to the next round.
    pub fn finish_attempt(&mut self, sequence: u64, result: Option<PaymentResult>) {
        let Some(result) = result else {
            self.slots.entry(sequence).and_modify(|slot| slot.stage = Stage::Ready);
            return;
        };
        self.chain.remove(&sequence);
        if let Some(slot) = self.slots.remove(&sequence) {
            self.transfer_count -= slot.candidate.payment.batch.transfers.len();
            slot.progress.send_replace(Progress::Finished(result));
        }
    }
}
