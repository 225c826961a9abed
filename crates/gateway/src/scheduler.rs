//! The pending payments in the order of their acceptance, and which of them may be sent next.
//!
//! Each priority has a chain of its own. A batch names only a predecessor that was accepted before it,
//! so copies that were signed at different times, or before a restart, cannot wait for each other.
//! After a failure, a chain is sent again as a whole from the failed payment on.
//! No payment is signed behind a barrier of its priority, which is a suspended payment that is due.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use meridel_types::{ChainLink, ErrorCode, Nonce};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use crate::{
    journal::{Expiry, PendingPayment, PendingSync, ResolutionWait},
    message::{Payment, Priority},
    result::PaymentResult,
};

/// Bounds the batches of one priority that are being sent, so that those which wait for a predecessor cannot
/// fill a node, and an urgent payment finds little ahead of it on the links. It is about 5,000 single transfers.
const MAX_ACTIVE_BYTES: usize = 2 << 20;
/// A round checks this much of the payments that are not due yet, after all others.
const MAX_EARLY_BYTES: usize = 256 << 10;
/// Bounds one operation of the journal.
const MAX_ORDINARY_COUNT: usize = 1024;
/// Ledger time is at most this far past that of a read that is still in use, unless a leader's clock jumps.
const TIME_MARGIN_MS: u64 = 5000;
/// A payment waits this long in ledger time for a signed copy that the gateway does not send. Its process may have
/// been killed, so the gateway then revokes that signature.
const FOREIGN_COPY_TIMEOUT_MS: u64 = 30_000;
/// A held payment is checked daily, so that it meets a copy from another journal before the index forgets that.
pub(crate) const MAX_HOLD_STEP_MS: u64 = meridel_types::DAY_MS;

#[derive(Clone, Debug)]
pub(crate) enum Progress {
    /// No result is expected before the ledger time `earliest_ms`.
    Pending { reason: String, earliest_ms: u64 },
    /// The result is in the journal.
    Finished(PaymentResult),
}

impl Progress {
    pub fn is_finished(&self) -> bool {
        matches!(self, Self::Finished(_))
    }

    pub fn get_earliest_ms(&self) -> u64 {
        if let Self::Pending { earliest_ms, .. } = self { *earliest_ms } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub payment_count: usize,
    pub transfer_count: usize,
}

impl Load {
    fn combine(self, other: Self) -> Self {
        Self {
            payment_count: self.payment_count + other.payment_count,
            transfer_count: self.transfer_count + other.transfer_count,
        }
    }

    fn add_payment(&mut self, payment: &Payment) {
        self.payment_count += 1;
        self.transfer_count += payment.batch.transfers.len();
    }

    fn remove_payment(&mut self, payment: &Payment) {
        self.payment_count -= 1;
        self.transfer_count -= payment.batch.transfers.len();
    }

    pub fn is_below(self, payment_count: usize, transfer_count: usize) -> bool {
        self.payment_count < payment_count && self.transfer_count < transfer_count
    }
}

/// What the gateway holds in memory for payments without a result.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub due: Load,
    pub held: Load,
}

/// A hold ends at the ledger time `until_ms`, or with the result of the payment `blocker`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Hold {
    pub until_ms: u64,
    pub blocker: Option<u64>,
    /// Whether the check has removed the payment's expiry, which counts from the end of the hold.
    pub restarts_expiry: bool,
    /// Whether only a barrier keeps the payment from being signed. It counts as due, which bounds their number.
    pub is_behind_barrier: bool,
    /// Whether it waits for the record of its withdrawal.
    pub is_withdrawing: bool,
    /// Whether it waits for a signed copy that the gateway does not send.
    pub is_revocable: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Waits for the next round.
    Ready,
    /// Waits for a check, and is far from its earliest time. So it is not signed, and delays no other payment.
    Early,
    Held(Hold),
    /// Is being sent, or its result needs the nodes.
    Running,
}

#[derive(Clone)]
pub(crate) struct Candidate {
    pub sequence: u64,
    pub payment: Arc<Payment>,
    /// When it was accepted, or read from the journal.
    pub acceptance: Instant,
    pub failure_count: u32,
    pub is_suspended: bool,
    /// Whether this process has signed it after a fresh read, or an earlier one may have.
    pub may_be_signed: bool,
    /// Like `may_be_signed`, which does not count it, for a batch that requires a streak.
    pub has_streak_signature: bool,
}

/// The instant from which an expiry counts, which only a later read converts to ledger time.
#[derive(Clone, Copy)]
pub(crate) struct ExpiryStart {
    pub instant: Instant,
    /// For how long it had counted at `instant`. It is unknown from a restart until the first read.
    pub age_ms: Option<u64>,
    /// The estimate in the journal.
    pub stored: Option<Expiry>,
}

impl ExpiryStart {
    pub fn new(stored: Option<Expiry>) -> Self {
        Self { instant: Instant::now(), age_ms: Some(0), stored }
    }
}

struct Slot {
    candidate: Candidate,
    stage: Stage,
    /// About the size of its signed batch.
    byte_count: usize,
    /// False only for a new payment, until its first check.
    needs_read: bool,
    /// `None` while it counts as held: from its acceptance or a hold until its next attempt.
    due_since: Option<Instant>,
    progress: watch::Sender<Progress>,
    /// Whether the journal has its refusal. It never joins a chain again, so it delays no other payment.
    is_refused: bool,
    /// The ledger time from which `FOREIGN_COPY_TIMEOUT_MS` counts.
    foreign_wait_start_ms: Option<u64>,
    /// From its last failure.
    failure_code: Option<ErrorCode>,
    /// Is set when it joins its chain.
    link_number: u64,
    /// Ends the wait for the receipt of its last signature, or its backoff.
    abort_signal: Option<oneshot::Sender<()>>,
}

impl Slot {
    fn abort_attempt(&mut self) {
        if let Some(sender) = self.abort_signal.take() {
            let _ = sender.send(());
        }
    }
}

/// Why an attempt has no result.
pub(crate) enum Failure {
    /// Midnight or a withdrawal has outdated its history check, which the next round repeats.
    StaleCheck,
    Other {
        reason: String,
        /// The refusal of the nodes, else `Unavailable`.
        code: ErrorCode,
    },
}

/// The conditions that keep a batch behind the earlier ones of its chain.
#[derive(Default)]
pub(crate) struct ChainConditions {
    /// A batch id and its progress.
    pub predecessor: Option<(String, watch::Receiver<Progress>)>,
    pub link: Option<ChainLink>,
    /// Gets a value once the batch must be signed again.
    pub abort_signal: Option<oneshot::Receiver<()>>,
    /// Is set if the check is not durable yet. The batch is signed only after that.
    pub check_sync: Option<PendingSync>,
}

/// The last link number. It starts at random, so that no link of an earlier process satisfies one of this.
struct LinkCounter(u64);

impl Default for LinkCounter {
    fn default() -> Self {
        Self(generate_number())
    }
}

/// Returns a random number of 52 bits, which every JSON parser reads exactly.
pub(crate) fn generate_number() -> u64 {
    u128::from_le_bytes(Nonce::generate().0) as u64 >> 12
}

/// The payments of one priority, by sequence number.
#[derive(Default)]
struct Lane {
    /// The signed payments.
    chain: BTreeSet<u64>,
    chain_bytes: usize,
    /// The payments in `Stage::Ready`.
    ready: BTreeSet<u64>,
    /// The payments whose running attempt began before a reset of ledger time or a barrier. Later payments wait for their next check.
    outdated: BTreeSet<u64>,
    /// The signed payments that wait after a failure. No later one is sent meanwhile, since it would fail too.
    backoffs: BTreeSet<u64>,
    /// The first barrier at the start of the last round.
    barrier: Option<u64>,
    /// The payments whose hold has `is_behind_barrier`.
    behind_barrier: BTreeSet<u64>,
    behind_barrier_load: Load,
    /// The due payments that are on their way into the journal.
    reserved_load: Load,
}

impl Lane {
    /// Returns the payment before `sequence` that waits after a failure.
    fn find_earlier_backoff(&self, sequence: u64) -> Option<u64> {
        self.backoffs.first().copied().filter(|&first| first < sequence)
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    slots: BTreeMap<u64, Slot>,
    /// By `Priority`.
    lanes: [Lane; 2],
    /// Each pairs a field of a `Hold` with its payment.
    hold_ends: BTreeSet<(u64, u64)>,
    blockers: BTreeSet<(u64, u64)>,
    /// Pairs the earliest time of each payment in `Stage::Early` with it.
    early: BTreeSet<(u64, u64)>,
    suspended: BTreeSet<u64>,
    backlog: Backlog,
    /// Like `Lane::reserved_load`.
    reserved_held_load: Load,
    link_counter: LinkCounter,
    /// The payments whose expiry began to count after the last round's read.
    expiry_starts: BTreeMap<u64, ExpiryStart>,
    /// The payments whose withdrawal is requested.
    withdrawal_requests: BTreeSet<u64>,
    /// The payments that were last held behind waiting transfers.
    resolution_waits: BTreeMap<u64, ResolutionWait>,
    /// The payments that are signed again because a history check was stale.
    stale: BTreeSet<u64>,
    round_failure: Option<String>,
    last_ledger_time_ms: u64,
    /// Whether a suspended payment is due within `TIME_MARGIN_MS` of the last round.
    is_near_barrier: bool,
    /// Whether a payment has reached `FOREIGN_COPY_TIMEOUT_MS`.
    needs_revocation: bool,
}

impl Backlog {
    fn select_load(&mut self, slot: &Slot) -> &mut Load {
        if slot.due_since.is_some() { &mut self.due } else { &mut self.held }
    }
}

fn select_waiting_stage(payment: &Payment, ledger_time_ms: u64) -> Stage {
    if payment.window.get_earliest_ms() > ledger_time_ms.saturating_add(TIME_MARGIN_MS) {
        Stage::Early
    } else {
        Stage::Ready
    }
}

fn update_set<T: Ord>(set: &mut BTreeSet<T>, value: T, is_member: bool) -> bool {
    if is_member { set.insert(value) } else { set.remove(&value) }
}

impl Queue {
    pub fn get_backlog(&self) -> Backlog {
        self.backlog
    }

    /// Returns the due payments that count against a new one of `priority`. Those behind a barrier of the other
    /// priority do not, since they can wait for an operator for days.
    pub fn compute_due_load(&self, priority: Priority) -> Load {
        let (due, excluded) = (self.backlog.due, self.lanes[1 - priority as usize].behind_barrier_load);
        let load = Load {
            payment_count: due.payment_count - excluded.payment_count,
            transfer_count: due.transfer_count - excluded.transfer_count,
        };
        self.lanes.iter().map(|lane| lane.reserved_load).fold(load, Load::combine)
    }

    pub fn compute_held_load(&self) -> Load {
        self.backlog.held.combine(self.reserved_held_load)
    }

    /// Counts a payment in the two loads above before it is queued, or with `is_added` false stops that.
    pub fn update_reservation(&mut self, payment: &Payment, is_held: bool, is_added: bool) {
        let load = if is_held {
            &mut self.reserved_held_load
        } else {
            &mut self.lanes[payment.priority as usize].reserved_load
        };
        if is_added { load.add_payment(payment) } else { load.remove_payment(payment) }
    }

    pub fn has_signed_payment(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.chain.is_empty())
    }

    pub fn has_round_failure(&self) -> bool {
        self.round_failure.is_some()
    }

    fn is_failing(&self) -> bool {
        self.has_round_failure() || self.find_failure_code().is_some()
    }

    /// Returns why the first signed payment of a priority has failed.
    pub fn find_failure_code(&self) -> Option<ErrorCode> {
        let mut first_slots = self.lanes.iter().filter_map(|lane| Some(&self.slots[lane.chain.first()?]));
        first_slots.find_map(|slot| slot.failure_code)
    }

    /// Returns the longest time for which a payment has been due.
    pub fn find_longest_wait(&self) -> Duration {
        self.slots
            .values()
            .filter_map(|slot| slot.due_since)
            .min()
            .map_or(Duration::ZERO, |start| start.elapsed())
    }

    pub fn find_payment(&self, sequence: u64) -> Option<Arc<Payment>> {
        Some(Arc::clone(&self.slots.get(&sequence)?.candidate.payment))
    }

    pub fn count_suspended_payments(&self) -> usize {
        self.suspended.len()
    }

    /// Returns the progress of the payment, which may already be queued.
    pub fn insert_payment(
        &mut self,
        pending: PendingPayment,
        expiry_start: Option<ExpiryStart>,
        ledger_time_ms: u64,
    ) -> watch::Receiver<Progress> {
        let PendingPayment { stored, is_suspended, has_withdrawal_request, may_be_signed, .. } = pending;
        let (sequence, payment, acceptance) = (stored.sequence, stored.payment, Instant::now());
        if !self.slots.contains_key(&sequence) {
            let is_early = payment.window.get_earliest_ms() > ledger_time_ms;
            let reason = match payment.window.check_time(ledger_time_ms) {
                Err(early) if is_early => format!("held, and not checked yet: {}", early.message),
                _ => self.round_failure.as_deref().unwrap_or("no receipt has arrived yet").into(),
            };
            let slot = Slot {
                stage: select_waiting_stage(&payment, ledger_time_ms),
                byte_count: payment.estimate_batch_bytes(),
                needs_read: may_be_signed,
                candidate: Candidate {
                    sequence,
                    payment,
                    acceptance,
                    failure_count: 0,
                    is_suspended,
                    may_be_signed,
                    has_streak_signature: false,
                },
                due_since: (!is_suspended && !is_early).then_some(acceptance),
                progress: watch::Sender::new(Progress::Pending { reason, earliest_ms: 0 }),
                is_refused: false,
                foreign_wait_start_ms: None,
                failure_code: None,
                link_number: 0,
                abort_signal: None,
            };
            self.expiry_starts.extend(expiry_start.map(|start| (sequence, start)));
            self.withdrawal_requests.extend(has_withdrawal_request.then_some(sequence));
            self.slots.insert(sequence, slot);
            self.index_slot(sequence, true);
        }
        self.slots[&sequence].progress.subscribe()
    }

    /// Adds the slot to the sets and counts that its fields imply, or removes it from them.
    fn index_slot(&mut self, sequence: u64, is_added: bool) {
        let slot = &self.slots[&sequence];
        let (payment, load) = (&slot.candidate.payment, self.backlog.select_load(slot));
        let update_load = if is_added { Load::add_payment } else { Load::remove_payment };
        update_load(load, payment);
        let lane = &mut self.lanes[payment.priority as usize];
        if slot.candidate.is_suspended {
            update_set(&mut self.suspended, sequence, is_added);
        }
        match slot.stage {
            Stage::Early => {
                _ = update_set(&mut self.early, (payment.window.get_earliest_ms(), sequence), is_added)
            }
            Stage::Ready => _ = update_set(&mut lane.ready, sequence, is_added),
            Stage::Held(Hold { until_ms, blocker, is_behind_barrier, .. }) => {
                if is_behind_barrier {
                    update_set(&mut lane.behind_barrier, sequence, is_added);
                    update_load(&mut lane.behind_barrier_load, payment);
                }
                update_set(&mut self.hold_ends, (until_ms, sequence), is_added);
                blocker.map(|blocker| update_set(&mut self.blockers, (blocker, sequence), is_added));
            }
            Stage::Running => {}
        }
    }

    /// Does nothing if the payment was withdrawn meanwhile.
    fn update_slot(&mut self, sequence: u64, update: impl FnOnce(&mut Slot)) {
        if self.slots.contains_key(&sequence) {
            self.index_slot(sequence, false);
            self.slots.entry(sequence).and_modify(update);
            self.index_slot(sequence, true);
        }
    }

    fn set_signed(&mut self, sequence: u64, is_signed: bool) {
        let Some(Slot { candidate, byte_count, .. }) = self.slots.get(&sequence) else { return };
        let Lane { chain, chain_bytes, .. } = &mut self.lanes[candidate.payment.priority as usize];
        match (update_set(chain, sequence, is_signed), is_signed) {
            (true, true) => *chain_bytes += byte_count,
            (true, false) => *chain_bytes -= byte_count,
            (false, _) => {}
        }
    }

    /// Returns the held payments in the order of their acceptance.
    pub fn list_held_payments(&self) -> Vec<(Candidate, Progress)> {
        let held = self.slots.values().filter(|slot| slot.due_since.is_none());
        held.map(|slot| (slot.candidate.clone(), slot.progress.borrow().clone())).collect()
    }

    /// Returns the first end of a hold after `ledger_time_ms`.
    pub fn find_next_release_ms(&self, ledger_time_ms: u64) -> Option<u64> {
        self.hold_ends.range((ledger_time_ms + 1, 0)..).next().map(|&(until_ms, _)| until_ms)
    }

    /// Makes the next round check a held payment again.
    pub fn end_hold(&mut self, sequence: u64) {
        if let Some(Slot { stage: Stage::Held(Hold { restarts_expiry: true, .. }), .. }) =
            self.slots.get(&sequence)
        {
            self.expiry_starts.insert(sequence, ExpiryStart::new(None));
        }
        let time_ms = self.last_ledger_time_ms;
        self.update_slot(sequence, |slot| {
            slot.needs_read = true;
            if let Stage::Held(_) = slot.stage {
                slot.stage = select_waiting_stage(&slot.candidate.payment, time_ms);
            }
        });
    }

    /// Ends a suspension, and keeps the expiry. Returns false if the payment was not suspended.
    pub fn resume_payment(&mut self, sequence: u64) -> bool {
        let was_suspended = self.suspended.contains(&sequence);
        if was_suspended {
            self.update_slot(sequence, |slot| slot.candidate.is_suspended = false);
            self.end_hold(sequence);
            self.set_reason(sequence, "no receipt has arrived yet".into(), 0);
        }
        was_suspended
    }

    /// Like [`Self::resume_payment`], for a payment that was sent again. Its expiry counts from now.
    pub fn end_suspension(&mut self, sequence: u64) {
        if self.resume_payment(sequence) {
            self.expiry_starts.insert(sequence, ExpiryStart::new(None));
        }
    }

    pub fn list_expiry_starts(&self) -> Vec<(Candidate, ExpiryStart)> {
        self.expiry_starts
            .iter()
            .map(|(sequence, &start)| (self.slots[sequence].candidate.clone(), start))
            .collect()
    }

    pub fn record_expiry_estimate(&mut self, sequence: u64, estimate: ExpiryStart) {
        // A later start has replaced it if the payment was sent again meanwhile.
        if let Some(start) =
            self.expiry_starts.get_mut(&sequence).filter(|start| start.instant == estimate.instant)
        {
            *start = estimate;
        }
    }

    pub fn remove_expiry_start(&mut self, sequence: u64) {
        self.expiry_starts.remove(&sequence);
    }

    /// The payment's hold ends once a batch at `positions` has a resolution from `ledger_size` on.
    pub fn insert_resolution_wait(&mut self, sequence: u64, positions: Vec<u64>, ledger_size: u64) {
        self.resolution_waits.insert(sequence, ResolutionWait { sequence, positions, ledger_size });
    }

    /// Forgets the waits of the payments that are no longer held, and returns the others.
    pub fn list_resolution_waits(&mut self) -> Vec<ResolutionWait> {
        let is_held = |sequence: &u64| {
            self.slots.get(sequence).is_some_and(|slot| matches!(slot.stage, Stage::Held(_)))
        };
        self.resolution_waits.retain(|sequence, _| is_held(sequence));
        self.resolution_waits.values().cloned().collect()
    }

    /// Ends the hold of `wait`, unless a later check has replaced that.
    pub fn end_resolution_wait(&mut self, wait: &ResolutionWait) {
        if self.resolution_waits.get(&wait.sequence) == Some(wait) {
            self.resolution_waits.remove(&wait.sequence);
            self.end_hold(wait.sequence);
        }
    }

    pub fn insert_withdrawal_request(&mut self, sequence: u64) {
        if self.slots.contains_key(&sequence) && self.withdrawal_requests.insert(sequence) {
            self.end_hold(sequence);
        }
    }

    pub fn remove_withdrawal_request(&mut self, sequence: u64) {
        self.withdrawal_requests.remove(&sequence);
    }

    pub fn list_withdrawal_requests(&self) -> Vec<Candidate> {
        self.withdrawal_requests.iter().map(|sequence| self.slots[sequence].candidate.clone()).collect()
    }

    /// Finds the first barrier of each priority, and releases the payments before it. Call it once in each round.
    pub fn update_barriers(&mut self, ledger_time_ms: u64) {
        let mut barriers = [None; 2];
        self.is_near_barrier = false;
        for sequence in &self.suspended {
            let payment = &self.slots[sequence].candidate.payment;
            if payment.is_due(ledger_time_ms) {
                barriers[payment.priority as usize].get_or_insert(*sequence);
            }
            self.is_near_barrier |= select_waiting_stage(payment, ledger_time_ms) == Stage::Ready;
        }
        for (index, barrier) in barriers.into_iter().enumerate() {
            let (lane, end) = (&mut self.lanes[index], barrier.unwrap_or(u64::MAX));
            lane.barrier = barrier;
            let released = Vec::from_iter(lane.behind_barrier.range(..=end).copied());
            // They leave the chain together, since one that stayed would pass those that join it again.
            let signed = Vec::from_iter(lane.chain.range(end.saturating_add(1)..).copied());
            released.into_iter().for_each(|sequence| self.end_hold(sequence));
            signed.into_iter().for_each(|sequence| self.restart_attempt(sequence));
            // Only a check finds the entry of a copy from another client, or from before the suspension.
            if let Some(sequence) = barrier {
                self.end_hold(sequence);
            }
        }
    }

    /// Whether `candidate` must not be signed in this round.
    pub fn is_behind_barrier(&self, candidate: &Candidate) -> bool {
        self.lanes[candidate.payment.priority as usize]
            .barrier
            .is_some_and(|first| first < candidate.sequence)
    }

    /// Whether a barrier of the last round has its result, so that the next round can release payments.
    pub fn has_finished_barrier(&self) -> bool {
        self.lanes.iter().filter_map(|lane| lane.barrier).any(|sequence| !self.slots.contains_key(&sequence))
    }

    /// Returns the payments to check at `ledger_time_ms` that were accepted by `deadline`: the urgent ones
    /// first, and otherwise in order.
    pub fn list_candidates(&mut self, ledger_time_ms: u64, deadline: Instant) -> Vec<Candidate> {
        // After a reset of ledger time, the end of any hold may rest on the wrong time.
        let is_reset = ledger_time_ms < std::mem::replace(&mut self.last_ledger_time_ms, ledger_time_ms);
        if is_reset {
            self.clear_chains();
        }
        let ended = self.hold_ends.iter().take_while(|(until_ms, _)| is_reset || *until_ms <= ledger_time_ms);
        let ended = Vec::from_iter(ended.copied());
        ended.into_iter().for_each(|(_, sequence)| self.end_hold(sequence));
        let near = Vec::from_iter(
            self.early.range(..=(ledger_time_ms.saturating_add(TIME_MARGIN_MS), u64::MAX)).copied(),
        );
        near.into_iter()
            .for_each(|(_, sequence)| self.update_slot(sequence, |slot| slot.stage = Stage::Ready));
        let mut candidates = Vec::new();
        for lane @ Lane { chain, chain_bytes, ready, outdated, .. } in &self.lanes {
            let (mut active_bytes, mut is_blocked) = (*chain_bytes, false);
            for sequence in ready {
                if self.slots[sequence].is_refused {
                    candidates.push(self.slots[sequence].candidate.clone());
                    continue;
                }
                let (candidate, is_signed) = (&self.slots[sequence].candidate, chain.contains(sequence));
                // A payment that was held joins the chain once the later payments in it have their results.
                is_blocked |= !is_signed
                    && (Some(sequence) < chain.last()
                        || outdated.first().is_some_and(|first| first < sequence)
                        || candidate.acceptance > deadline
                        || active_bytes >= MAX_ACTIVE_BYTES);
                if is_blocked && Some(sequence) > chain.last() {
                    break;
                }
                let is_due =
                    if is_signed { lane.find_earlier_backoff(*sequence).is_none() } else { !is_blocked };
                if is_due {
                    candidates.push(candidate.clone());
                }
                if !is_signed {
                    active_bytes += self.slots[sequence].byte_count;
                }
            }
        }
        let (early, mut early_bytes) = (self.early.iter().map(|(_, sequence)| &self.slots[sequence]), 0);
        for slot in early.filter(|slot| slot.candidate.acceptance <= deadline) {
            candidates.push(slot.candidate.clone());
            early_bytes += slot.byte_count;
            if early_bytes >= MAX_EARLY_BYTES {
                break;
            }
        }
        candidates
    }

    /// Returns the new payments that may be signed after the read of the last round, which precedes them. Its
    /// time is a little old, so no payment may be near the start or the end of its window.
    pub fn list_ordinary_candidates(&self) -> Vec<Candidate> {
        let (time_ms, mut candidates) = (self.last_ledger_time_ms, Vec::new());
        let is_near = |(_, sequence): &(u64, u64)| {
            select_waiting_stage(&self.slots[sequence].candidate.payment, time_ms) == Stage::Ready
        };
        let end_ms = time_ms.saturating_add(TIME_MARGIN_MS);
        if self.is_near_barrier
            || self.hold_ends.range(..=(end_ms, u64::MAX)).any(is_near)
            || self.early.first().is_some_and(is_near)
        {
            return candidates;
        }
        for Lane { chain, chain_bytes, ready, outdated, backoffs, .. } in &self.lanes {
            let mut active_bytes = *chain_bytes;
            let slots = ready.iter().map(|sequence| &self.slots[sequence]).filter(|slot| !slot.is_refused);
            for Slot { candidate, byte_count, needs_read, .. } in slots.take(MAX_ORDINARY_COUNT) {
                if *needs_read
                    || !(outdated.is_empty() && backoffs.is_empty())
                    || Some(&candidate.sequence) < chain.last()
                    || active_bytes >= MAX_ACTIVE_BYTES
                    || ![time_ms, end_ms].into_iter().all(|time_ms| candidate.payment.is_due(time_ms))
                {
                    break;
                }
                candidates.push(candidate.clone());
                active_bytes += byte_count;
            }
        }
        candidates
    }

    /// Keeps the payment out of [`Self::list_ordinary_candidates`], with the later ones of its priority.
    pub fn require_read(&mut self, sequence: u64) {
        self.slots.entry(sequence).and_modify(|slot| slot.needs_read = true);
    }

    /// Whether a payment waits that only a round with a fresh read checks.
    pub fn needs_read(&self) -> bool {
        let mut first_slots = self.lanes.iter().filter_map(|lane| Some(&self.slots[lane.ready.first()?]));
        !self.early.is_empty() || first_slots.any(|slot| slot.needs_read)
    }

    /// A reset of ledger time makes every signature stale, and can make any held payment due.
    /// So all join their chains again in the order of their acceptance.
    fn clear_chains(&mut self) {
        Vec::from_iter(self.slots.keys().copied())
            .into_iter()
            .for_each(|sequence| self.restart_attempt(sequence));
    }

    /// Takes the payment out of its chain, and aborts its running attempt.
    fn restart_attempt(&mut self, sequence: u64) {
        self.set_signed(sequence, false);
        self.stale.remove(&sequence);
        if let Some(slot) =
            self.slots.get_mut(&sequence).filter(|slot| slot.stage == Stage::Running && !slot.is_refused)
        {
            slot.abort_attempt();
            self.lanes[slot.candidate.payment.priority as usize].outdated.insert(sequence);
        }
    }

    fn end_attempt(&mut self, sequence: u64) {
        for Lane { outdated, backoffs, .. } in &mut self.lanes {
            outdated.remove(&sequence);
            backoffs.remove(&sequence);
        }
    }

    /// Starts an attempt that sends nothing.
    pub fn start_resolution(&mut self, sequence: u64) {
        self.set_signed(sequence, false);
        self.update_slot(sequence, |slot| {
            (slot.stage, slot.needs_read) = (Stage::Running, true);
            slot.due_since.get_or_insert_with(Instant::now);
        });
    }

    /// Starts the attempt to record a refusal that the journal has.
    pub fn start_refusal(&mut self, sequence: u64) {
        self.stale.remove(&sequence);
        self.update_slot(sequence, |slot| slot.is_refused = true);
        self.start_resolution(sequence);
    }

    /// Adds the payment to its chain. Returns `None` if it must not be sent yet, or was withdrawn.
    pub fn start_submission(&mut self, sequence: u64) -> Option<ChainConditions> {
        let conditions = self.join_chain(sequence)?;
        self.slots.entry(sequence).and_modify(|slot| slot.candidate.may_be_signed = true);
        Some(conditions)
    }

    /// Like [`Self::start_submission`], for a batch that requires a streak.
    pub fn start_ordinary_submission(&mut self, sequence: u64) -> Option<ChainConditions> {
        self.require_read(sequence);
        let conditions = self.join_chain(sequence)?;
        self.slots.entry(sequence).and_modify(|slot| slot.candidate.has_streak_signature = true);
        Some(conditions)
    }

    fn join_chain(&mut self, sequence: u64) -> Option<ChainConditions> {
        let slot = self.slots.get_mut(&sequence)?;
        let priority = slot.candidate.payment.priority;
        if !self.lanes[priority as usize].chain.contains(&sequence) {
            self.link_counter.0 += 1;
            slot.link_number = self.link_counter.0;
        }
        if let Some(failed) = self.lanes[priority as usize].find_earlier_backoff(sequence) {
            self.update_slot(sequence, |slot| _ = slot.due_since.get_or_insert_with(Instant::now));
            self.set_signed(sequence, true);
            self.copy_reason(failed, sequence);
            return None;
        }
        let (sender, abort_signal) = oneshot::channel();
        slot.abort_signal = Some(sender);
        self.start_resolution(sequence);
        self.set_signed(sequence, true);
        let chain = &self.lanes[priority as usize].chain;
        let mut earlier = chain.range(..sequence).rev().map(|sequence| &self.slots[sequence]);
        let predecessor = earlier.next();
        // Any copy of the chain's first payment has passed no other.
        let min_previous = predecessor.filter(|_| earlier.next().is_some()).map(|slot| slot.link_number);
        let (is_urgent, number) = (priority == Priority::Urgent, self.slots[&sequence].link_number);
        Some(ChainConditions {
            predecessor: predecessor
                .map(|slot| (slot.candidate.payment.batch.batch_id.clone(), slot.progress.subscribe())),
            link: (chain.len() > 1).then_some(ChainLink { is_urgent, number, min_previous }),
            abort_signal: Some(abort_signal),
            check_sync: None,
        })
    }

    /// Takes a payment that is not sent out of its chain. `checked` is its state at the time of the check.
    pub fn hold_payment(&mut self, checked: &Candidate, hold: Hold, cause: &str) {
        let Some(slot) = self.slots.get(&checked.sequence) else { return };
        let blocker = hold.blocker.map(|blocker| self.slots.get(&blocker));
        let is_outdated = checked.is_suspended != slot.candidate.is_suspended
            || (hold.is_withdrawing && !self.withdrawal_requests.contains(&checked.sequence))
            || blocker.is_some_and(|slot| slot.is_none());
        let blocker_ms = blocker.flatten().map_or(0, |slot| slot.progress.borrow().get_earliest_ms());
        let earliest_ms = blocker_ms.max(checked.payment.window.get_earliest_ms());
        self.set_signed(checked.sequence, false);
        self.stale.remove(&checked.sequence);
        if !is_outdated {
            if hold.restarts_expiry {
                self.remove_expiry_start(checked.sequence);
            }
            self.update_slot(checked.sequence, |slot| {
                slot.stage = Stage::Held(hold);
                slot.due_since = hold.is_behind_barrier.then(|| slot.due_since.unwrap_or_else(Instant::now));
            });
            self.set_reason(checked.sequence, format!("held: {cause}"), earliest_ms);
            self.update_foreign_wait(checked.sequence, hold.is_revocable);
            // An earlier payment gives way only to a signed copy. If that has ended, each would wait for the other.
            if let Some(blocker) = hold.blocker.filter(|&blocker| blocker < checked.sequence)
                && self.blockers.contains(&(checked.sequence, blocker))
            {
                self.end_hold(blocker);
            }
        }
    }

    fn update_foreign_wait(&mut self, sequence: u64, is_waiting: bool) {
        let (Some(slot), time_ms) = (self.slots.get_mut(&sequence), self.last_ledger_time_ms) else { return };
        let start_ms = slot.foreign_wait_start_ms.unwrap_or(time_ms).min(time_ms);
        let has_timed_out = is_waiting && time_ms - start_ms >= FOREIGN_COPY_TIMEOUT_MS;
        slot.foreign_wait_start_ms = Some(start_ms).filter(|_| is_waiting && !has_timed_out);
        self.needs_revocation |= has_timed_out;
    }

    /// Returns whether a payment has reached `FOREIGN_COPY_TIMEOUT_MS` since the last call.
    pub fn take_revocation_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_revocation)
    }

    fn set_reason(&self, sequence: u64, reason: String, earliest_ms: u64) {
        if let Some(slot) = self.slots.get(&sequence) {
            slot.progress.send_replace(Progress::Pending { reason, earliest_ms });
        }
    }

    fn copy_reason(&self, failed: u64, successor: u64) {
        let Slot { candidate, progress, .. } = &self.slots[&failed];
        if let Progress::Pending { reason, .. } = &*progress.borrow() {
            let batch_id = &candidate.payment.batch.batch_id;
            self.set_reason(
                successor,
                format!("it follows batch {batch_id:?}, which is pending: {reason}"),
                0,
            );
        }
    }

    /// Starts the wait after a failed attempt, and returns the receiver that ends it early. Returns `None` if the
    /// payment waits for an earlier one instead. Its successors are aborted, and are sent again with it: each
    /// on a timer of its own would fail for want of its predecessor, long after the first cause has ended.
    pub fn start_backoff(&mut self, sequence: u64, failure: &Failure) -> Option<oneshot::Receiver<()>> {
        let lane = &mut self.lanes[self.slots.get(&sequence)?.candidate.payment.priority as usize];
        let mut successors = Vec::new();
        if lane.chain.contains(&sequence) {
            if lane.find_earlier_backoff(sequence).is_some() {
                return None;
            }
            lane.backoffs.insert(sequence);
            successors.extend(lane.chain.range(sequence + 1..));
            if let Failure::StaleCheck = failure {
                self.stale.extend(successors.iter().chain([&sequence]));
            }
        }
        let (slot, (sender, abort_signal)) = (self.slots.get_mut(&sequence)?, oneshot::channel());
        slot.abort_signal = Some(sender);
        if let Failure::Other { reason, code } = failure {
            slot.failure_code = Some(*code);
            slot.candidate.failure_count += 1;
            self.set_reason(sequence, reason.clone(), 0);
            self.stale.remove(&sequence);
            for &successor in &successors {
                self.stale.remove(&successor);
                self.copy_reason(sequence, successor);
            }
        }
        for successor in successors {
            self.slots.entry(successor).and_modify(Slot::abort_attempt);
        }
        Some(abort_signal)
    }

    /// Whether a payment with a stale check is making its next attempt.
    pub fn is_repeating_stale_check(&self) -> bool {
        !self.stale.is_empty() && !self.is_failing()
    }

    /// Gives `reason` to the payments that wait for a round. `None` means that the round succeeded.
    /// Returns whether it differs from that of the last round.
    pub fn set_round_failure(&mut self, reason: Option<String>) -> bool {
        let has_changed = reason != self.round_failure;
        if let Some(reason) = reason.as_ref().filter(|_| has_changed) {
            let early = self.early.iter().map(|(_, sequence)| sequence);
            let waiting = self.lanes.iter().flat_map(|lane| &lane.ready).chain(early);
            waiting.for_each(|&sequence| self.set_reason(sequence, reason.clone(), 0));
        }
        self.round_failure = reason;
        has_changed
    }

    /// Returns a payment without a result to the next round.
    pub fn repeat_attempt(&mut self, sequence: u64) {
        self.end_attempt(sequence);
        self.update_slot(sequence, |slot| slot.stage = Stage::Ready);
        if let Some(reason) = self.round_failure.clone() {
            self.set_reason(sequence, reason, 0);
        }
    }

    /// Returns for how long the payment was due, or `None` if it was removed before.
    pub fn remove_payment(&mut self, sequence: u64, result: PaymentResult) -> Option<Duration> {
        self.slots.get(&sequence)?;
        self.end_attempt(sequence);
        self.set_signed(sequence, false);
        self.index_slot(sequence, false);
        self.remove_expiry_start(sequence);
        self.remove_withdrawal_request(sequence);
        self.stale.remove(&sequence);
        let slot = self.slots.remove(&sequence)?;
        slot.progress.send_replace(Progress::Finished(result));
        let blocked = Vec::from_iter(self.blockers.range((sequence, 0)..=(sequence, u64::MAX)).copied());
        blocked.into_iter().for_each(|(_, other)| self.end_hold(other));
        Some(slot.due_since.map_or(Duration::ZERO, |start| start.elapsed()))
    }
}

#[cfg(test)]
mod tests {
    use meridel_iso20022::{OriginalMessage, SettlementWindow};
    use meridel_types::{DAY_MS, Date, testing::TestConsortium};

    use super::*;
    use crate::{journal::StoredPayment, message::Delivery, result::Refusal};

    /// Returns a queue with a payment of each priority, whose sequence number is its index.
    fn build_queue(priorities: &[Priority]) -> Queue {
        build_delivering_queue(priorities, None)
    }

    fn build_delivering_queue(priorities: &[Priority], delivery: Option<Delivery>) -> Queue {
        let mut queue = Queue::default();
        for (sequence, &priority) in (0..).zip(priorities) {
            let batch = TestConsortium::new(4, 1).build_batch(0, &format!("p{sequence}"), &[(1, 5)]);
            let payment = Arc::new(Payment {
                original: OriginalMessage::from_batch(&batch),
                batch,
                window: Default::default(),
                similar_policy: Default::default(),
                priority,
                origin: None,
                delivery: delivery.clone(),
            });
            let pending = PendingPayment {
                stored: StoredPayment { sequence, payment, result: None },
                expiry: None,
                may_be_signed: false,
                is_suspended: false,
                has_withdrawal_request: false,
            };
            queue.insert_payment(pending, None, 0);
        }
        queue
    }

    fn suspend_payment(queue: &mut Queue, sequence: u64) {
        queue.update_slot(sequence, |slot| (slot.candidate.is_suspended, slot.due_since) = (true, None));
    }

    fn build_hold(until_ms: u64, is_behind_barrier: bool) -> Hold {
        Hold {
            until_ms,
            blocker: None,
            restarts_expiry: !is_behind_barrier,
            is_behind_barrier,
            is_withdrawing: false,
            is_revocable: false,
        }
    }

    #[test]
    fn delivered_files_count_with_their_length_toward_the_batches_in_flight() {
        let priorities = [[Priority::Normal; 100].as_slice(), &[Priority::Urgent]].concat();
        for (byte_count, expected_count) in [(60_000, 35), (2_000, 100)] {
            let mut queue = build_delivering_queue(&priorities, Some(Delivery::StoredRequest { byte_count }));
            assert_eq!(
                list_sequences(&mut queue, 10),
                Vec::from_iter([100].into_iter().chain(0..expected_count))
            );
        }
    }

    #[test]
    fn check_that_an_ended_withdrawal_request_has_outdated_holds_no_payment() {
        let mut queue = build_queue(&[Priority::Normal; 2]);
        let candidates = queue.list_candidates(10, Instant::now());
        (0..2).for_each(|sequence| queue.insert_withdrawal_request(sequence));
        queue.remove_withdrawal_request(1);
        queue.end_hold(1);
        let hold = Hold { restarts_expiry: false, is_withdrawing: true, ..build_hold(DAY_MS, false) };
        candidates.iter().for_each(|candidate| queue.hold_payment(candidate, hold, ""));
        assert_eq!(list_sequences(&mut queue, 10), [1]);
    }

    #[test]
    fn two_copies_do_not_wait_for_each_other() {
        let mut queue = build_queue(&[Priority::Normal; 2]);
        let candidates = queue.list_candidates(10, Instant::now());
        for (candidate, blocker) in std::iter::zip(&candidates, [1, 0]) {
            queue.hold_payment(candidate, Hold { blocker: Some(blocker), ..build_hold(DAY_MS, false) }, "");
        }
        assert_eq!(list_sequences(&mut queue, 10), [0]);
    }

    fn list_sequences(queue: &mut Queue, ledger_time_ms: u64) -> Vec<u64> {
        let candidates = queue.list_candidates(ledger_time_ms, Instant::now());
        candidates.iter().map(|candidate| candidate.sequence).collect()
    }

    #[test]
    fn withdrawals_wait_for_a_stale_payment_but_not_for_a_stale_refusal() {
        for is_submitted in [false, true] {
            let mut queue = build_queue(&[Priority::Normal]);
            match is_submitted {
                true => drop(queue.start_submission(0)),
                false => queue.start_resolution(0),
            }
            queue.start_backoff(0, &Failure::StaleCheck);
            assert_eq!(queue.is_repeating_stale_check(), is_submitted);
        }
    }

    #[test]
    fn stale_check_aborts_only_the_attempts_of_successors() {
        let mut queue = build_queue(&[
            Priority::Normal,
            Priority::Normal,
            Priority::Normal,
            Priority::Normal,
            Priority::Urgent,
        ]);
        let abort_signals =
            [0, 1, 2, 3, 4].map(|sequence| queue.start_submission(sequence).unwrap().abort_signal.unwrap());
        queue.start_backoff(1, &Failure::StaleCheck);
        assert_eq!(
            abort_signals.map(|mut receiver| receiver.try_recv().is_ok()),
            [false, false, true, true, false]
        );
    }

    #[test]
    fn chain_is_sent_again_as_a_whole_after_any_failure() {
        for failure in [
            Failure::StaleCheck,
            Failure::Other { reason: "allowance".into(), code: ErrorCode::AllowanceExceeded },
        ] {
            let mut queue = build_queue(&[[Priority::Normal; 5].as_slice(), &[Priority::Urgent]].concat());
            let _conditions = [0, 1, 2, 3].map(|sequence| queue.start_submission(sequence));
            // The failures arrive in any order, and only the first payment among them keeps its timer.
            let mut later_backoff = queue.start_backoff(2, &failure).unwrap();
            let mut first_backoff = queue.start_backoff(1, &failure).unwrap();
            assert!(queue.start_backoff(3, &failure).is_none());
            assert!(later_backoff.try_recv().is_ok() && first_backoff.try_recv().is_err());
            [2, 3].into_iter().for_each(|sequence| queue.repeat_attempt(sequence));
            // A new payment is checked, and then waits in the chain.
            assert_eq!(list_sequences(&mut queue, 0), [5, 4]);
            assert!(queue.start_submission(4).is_none() && queue.start_submission(5).is_some());
            assert_eq!(list_sequences(&mut queue, 0), [0; 0]);
            queue.repeat_attempt(1);
            assert_eq!(list_sequences(&mut queue, 0), [1, 2, 3, 4]);
        }
    }

    #[test]
    fn result_of_a_failed_payment_releases_its_successors() {
        let mut queue = build_queue(&[Priority::Normal; 2]);
        queue.start_submission(0);
        let _backoff = queue.start_backoff(
            0,
            &Failure::Other { reason: "allowance".into(), code: ErrorCode::AllowanceExceeded },
        );
        assert!(queue.start_submission(1).is_none() && queue.is_failing());
        queue.remove_payment(0, PaymentResult::Refused(Refusal::from_withdrawal()));
        assert_eq!(list_sequences(&mut queue, 0), [1]);
        assert!(!queue.is_failing());
    }

    #[test]
    fn signed_payment_passes_no_held_one_that_a_reset_releases() {
        let mut queue = build_queue(&[Priority::Normal; 2]);
        let candidates = queue.list_candidates(10, Instant::now());
        queue.hold_payment(&candidates[0], build_hold(11, false), "");
        queue.start_submission(1);
        assert_eq!(list_sequences(&mut queue, 5), [0]);
        queue.start_submission(0);
        queue.repeat_attempt(1);
        assert_eq!(list_sequences(&mut queue, 5), [1]);
        assert_eq!(queue.start_submission(1).unwrap().predecessor.unwrap().0, "p0");
    }

    fn get_last_ms(queue: &Queue) -> u64 {
        queue.find_payment(0).unwrap().get_last_ms()
    }

    fn is_behind_barrier(queue: &Queue, sequence: u64) -> bool {
        queue.is_behind_barrier(&queue.slots[&sequence].candidate)
    }

    #[test]
    fn only_a_payment_that_can_still_settle_is_a_barrier() {
        // The offset is from the last time of the payment.
        for (is_suspended, offset_ms, expected) in
            [(false, 0, false), (false, 1, false), (true, 0, true), (true, 1, false)]
        {
            let mut queue = build_queue(&[Priority::Normal, Priority::Normal, Priority::Urgent]);
            is_suspended.then(|| suspend_payment(&mut queue, 0));
            queue.update_barriers(get_last_ms(&queue) + offset_ms);
            assert_eq!(
                [0, 1, 2].map(|sequence| is_behind_barrier(&queue, sequence)),
                [false, expected, false],
                "{:?}",
                (is_suspended, offset_ms)
            );
        }
    }

    #[test]
    fn signed_payments_keep_their_order_after_a_barrier() {
        let mut queue = build_queue(&[Priority::Normal; 3]);
        let candidates = queue.list_candidates(10, Instant::now());
        let _conditions = [1, 2].map(|sequence| queue.start_submission(sequence));
        suspend_payment(&mut queue, 0);
        queue.update_barriers(10);
        queue.repeat_attempt(1);
        queue.hold_payment(&candidates[1], build_hold(u64::MAX, true), "");
        assert!(!queue.has_finished_barrier());
        queue.remove_payment(0, PaymentResult::Refused(Refusal::from_withdrawal()));
        assert!(queue.has_finished_barrier());
        queue.repeat_attempt(2);
        queue.update_barriers(10);
        assert_eq!(list_sequences(&mut queue, 10), [1, 2]);
    }

    #[test]
    fn refused_payment_delays_no_other() {
        let mut queue = build_queue(&[Priority::Normal; 3]);
        queue.start_refusal(0);
        assert_eq!(list_sequences(&mut queue, 10), [1, 2]);
        assert_eq!(list_sequences(&mut queue, 5), [1, 2], "after a reset");
        queue.start_submission(1);
        queue.repeat_attempt(0);
        assert_eq!(list_sequences(&mut queue, 5), [0, 2]);
    }

    #[test]
    fn running_attempt_delays_only_later_payments_of_its_priority_after_a_reset() {
        for has_result in [false, true] {
            let mut queue =
                build_queue(&[Priority::Normal, Priority::Normal, Priority::Normal, Priority::Urgent]);
            queue.start_resolution(1);
            assert_eq!(list_sequences(&mut queue, 10), [3, 0, 2]);
            assert_eq!(list_sequences(&mut queue, 5), [3, 0]);
            if has_result {
                queue.remove_payment(1, PaymentResult::Refused(Refusal::from_withdrawal()));
                assert_eq!(list_sequences(&mut queue, 5), [3, 0, 2]);
            } else {
                queue.repeat_attempt(1);
                assert_eq!(list_sequences(&mut queue, 5), [3, 0, 1, 2]);
            }
        }
    }

    /// Queues a payment whose value date is `day`, at ledger time 0.
    fn insert_dated_payment(queue: &mut Queue, sequence: u64, day: u16) {
        let mut payment = Payment::clone(&build_queue(&[Priority::Normal]).slots[&0].candidate.payment);
        payment.batch.date = Date(day);
        payment.window = SettlementWindow::from_value_date(Date(day), &Default::default());
        let stored = StoredPayment { sequence, payment: Arc::new(payment), result: None };
        let pending = PendingPayment {
            stored,
            expiry: None,
            may_be_signed: false,
            is_suspended: false,
            has_withdrawal_request: false,
        };
        queue.insert_payment(pending, None, 0);
    }

    #[test]
    fn payments_that_are_not_due_delay_no_later_one() {
        const EARLY_COUNT: u64 = 7000;
        let (mut queue, early) = (Queue::default(), {
            let mut queue = Queue::default();
            insert_dated_payment(&mut queue, 0, 1);
            queue.find_payment(0).unwrap()
        });
        for sequence in 0..EARLY_COUNT {
            let stored = StoredPayment { sequence, payment: Arc::clone(&early), result: None };
            let pending = PendingPayment {
                stored,
                expiry: None,
                may_be_signed: true,
                is_suspended: false,
                has_withdrawal_request: false,
            };
            queue.insert_payment(pending, None, 0);
        }
        insert_dated_payment(&mut queue, EARLY_COUNT, 0);
        let sequences = list_sequences(&mut queue, 0);
        assert_eq!(sequences[..2], [EARLY_COUNT, 0]);
        assert!(sequences.len() < 1000);
        // Once they are due, they keep their order, and the bytes in flight bound them.
        let sequences = list_sequences(&mut queue, DAY_MS);
        assert!(sequences.len() > 5000 && sequences.iter().copied().eq(0..sequences.len() as u64));
        assert!(sequences.len() < EARLY_COUNT as usize);
    }

    #[test]
    fn payment_is_ordinary_only_if_nothing_before_it_may_be_due() {
        const NEAR_MS: u64 = DAY_MS - TIME_MARGIN_MS;
        type Change = fn(&mut Queue);
        let hold: Change =
            |queue| queue.hold_payment(&queue.slots[&0].candidate.clone(), build_hold(DAY_MS, false), "");
        let suspend: Change = |queue| {
            queue.hold_payment(&queue.slots[&0].candidate.clone(), build_hold(u64::MAX, false), "");
            suspend_payment(queue, 0);
        };
        let fail: Change = |queue| {
            queue.start_submission(0);
            queue.start_backoff(0, &Failure::StaleCheck);
        };
        // The first payment is for `day`. The second has no times.
        let cases: [(u16, Change, u64, &[u64]); 11] = [
            (0, |_| {}, 0, &[0, 1]),
            (0, |_| {}, NEAR_MS, &[]),
            (0, |queue| queue.require_read(0), 0, &[]),
            (0, |queue| drop(queue.start_ordinary_submission(0)), 0, &[1]),
            (0, fail, 0, &[]),
            (1, |_| {}, NEAR_MS - 1, &[1]),
            (1, |_| {}, NEAR_MS, &[]),
            (1, hold, NEAR_MS - 1, &[1]),
            (1, hold, NEAR_MS, &[]),
            (1, suspend, NEAR_MS - 1, &[1]),
            (1, suspend, NEAR_MS, &[]),
        ];
        for (index, (day, change, time_ms, expected)) in cases.into_iter().enumerate() {
            let mut queue = Queue::default();
            insert_dated_payment(&mut queue, 0, day);
            insert_dated_payment(&mut queue, 1, 0);
            queue.update_slot(1, |slot| {
                Arc::make_mut(&mut slot.candidate.payment).window = Default::default()
            });
            change(&mut queue);
            queue.update_barriers(time_ms);
            list_sequences(&mut queue, time_ms);
            let sequences = queue.list_ordinary_candidates().into_iter().map(|candidate| candidate.sequence);
            assert_eq!(Vec::from_iter(sequences), expected, "case {index}");
        }
    }
}
