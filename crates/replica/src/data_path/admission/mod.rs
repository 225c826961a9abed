//! Verifies work from clients and peers before it waits anywhere, and answers what cannot be ordered.

mod queues;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_ledger::{Ledger, Unorderable, Wait};
use meridel_types::{BankId, Error, ErrorCode, Item, MAX_TRANSFER_COUNT, SignedBatch, count_checked_ids};
pub(crate) use queues::Queues;

use crate::{
    Fallible, RequestId, SizeClass, TableReader, Work,
    data_path::{
        context::{Action, Context},
        inline_work::{Duty, InlineWork},
        item_checker::{ItemChecker, Verdict},
        outbox::build_overload_error,
    },
    peers::rate_limit::RateLimit,
    replica::Disposition,
};

/// Signatures are verified together, in chunks that bound the work that a forgery wastes.
const CHUNK_LENGTH: usize = 256;
/// An honest peer too can send an invalid item, just after a key or the voters have changed.
const BAN_US: u64 = 500_000;
/// Well above what a correct node sends, and what takes the voting thread a few milliseconds.
const MAX_FORWARD_BYTES: usize = 512 << 10;
const MAX_EARLY_MS: u64 = 1_000;
const GOVERNANCE_INTERVAL_US: u64 = 5_000;
const GOVERNANCE_BURST: u64 = 200;
/// A transaction id takes about 5 µs of lookups, so a peer's dropped batches get 2% of the voting thread.
const DROPPED_ID_INTERVAL_US: u64 = 250;
/// Two of the largest batches, so that a correct peer's stale one holds up no other.
const DROPPED_ID_BURST_US: u64 = 2 * MAX_TRANSFER_COUNT as u64 * DROPPED_ID_INTERVAL_US;

#[derive(Clone, Copy, Debug)]
enum Origin {
    Client(RequestId),
    Handoff(BankId),
    Forward(BankId, Duty),
}

/// An item that has passed all checks but that of a batch's signature.
struct Candidate {
    origin: Origin,
    item: Item,
    /// `Err` if the item can neither be ordered nor wait. `Ok(true)` if it is a client's batch that lacks its predecessor.
    outcome: Result<bool, Unorderable>,
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    /// Emptied by every poll.
    pending: Vec<(Origin, Item)>,
    governance_rate: RateLimit,
    /// The key is from [`get_ban_key`].
    banned_until_us: BTreeMap<(BankId, bool), u64>,
    /// By peer. The bytes of a stale batch do not pay for its lookups, and its sender cannot be banned.
    dropped_id_rates: BTreeMap<BankId, RateLimit>,
    is_governance_check_due: bool,
}

/// Batches have a ban of their own, so that a stale or forged proof does not hold up those of the peer's clients.
fn get_ban_key(bank: BankId, item: &Item) -> (BankId, bool) {
    (bank, matches!(item, Item::Batch(_)))
}

/// Returns the peer that has sent `item` and the cost of its transaction ids, if a check may look any up.
fn find_lookup_cost_us(origin: Origin, item: &Item) -> Option<(BankId, u64)> {
    let (Origin::Handoff(bank) | Origin::Forward(bank, _)) = origin else { return None };
    let id_count = count_checked_ids(item.as_batch()?);
    (id_count > 0).then_some((bank, u64::from(id_count) * DROPPED_ID_INTERVAL_US))
}

/// A predecessor may be on its way, and the clock of the peer that sends a batch may be ahead. A voter
/// watches only what can be ordered now.
fn can_wait(origin: Origin, reason: &Unorderable, now_ms: u64) -> bool {
    match (reason, origin) {
        (Unorderable::Deferred, _) => true,
        (Unorderable::Waiting(Wait::Predecessor(_)), Origin::Client(_) | Origin::Handoff(_)) => true,
        (Unorderable::Waiting(Wait::Time(time_ms)), Origin::Handoff(_)) => *time_ms <= now_ms + MAX_EARLY_MS,
        _ => false,
    }
}

/// Returns false for a refusal that a correct peer's item can get, by another clock or by a later commit.
fn is_sender_at_fault(reason: &Unorderable) -> bool {
    let Unorderable::Invalid(error) = reason else { return false };
    !matches!(
        error.code,
        ErrorCode::OutsideDateWindow
            | ErrorCode::MotionExpired
            | ErrorCode::PredecessorMissing
            | ErrorCode::NotYetValid
            | ErrorCode::AllowanceExceeded
            | ErrorCode::StaleHistoryCheck
            | ErrorCode::Cancelled
    )
}

impl Admission {
    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Runs when a decision or a new epoch may have changed the verdict on the waiting proofs and motions.
    pub fn request_governance_check(&mut self) {
        self.is_governance_check_due = true;
    }

    pub fn take_governance_check(&mut self) -> bool {
        std::mem::take(&mut self.is_governance_check_due)
    }

    /// Fails for a malformed batch, and for proofs and motions beyond their rate.
    pub fn submit_item(
        &mut self,
        id: RequestId,
        item: Item,
        ledger: &Ledger,
        now_us: u64,
    ) -> Result<(), Error> {
        if let Item::Batch(batch) = &item {
            ledger.validate_batch(batch)?;
        } else if !self.governance_rate.try_acquire(now_us, GOVERNANCE_INTERVAL_US, GOVERNANCE_BURST) {
            return Err(build_overload_error());
        }
        self.resubmit_item(id, item);
        Ok(())
    }

    /// `item` must have passed [`Self::submit_item`].
    pub fn resubmit_item(&mut self, id: RequestId, item: Item) {
        self.pending.push((Origin::Client(id), item));
    }

    pub fn push_handoff(&mut self, sender: BankId, batches: &[SignedBatch]) {
        self.pending
            .extend(batches.iter().map(|batch| (Origin::Handoff(sender), Item::Batch(batch.clone()))));
    }

    /// Work for a leader waits unverified until this node leads, in case its view is about to begin.
    pub fn handle_forward(
        &mut self,
        sender: BankId,
        works: &[Work],
        is_overdue: bool,
        inline_work: &mut InlineWork,
        context: &Context,
    ) -> Disposition {
        let is_large = |work: &Work| matches!(work, Work::Item(Item::Batch(batch)) if SizeClass::from_batch(batch) == SizeClass::Large);
        if works.iter().any(is_large)
            || works.iter().map(Work::compute_encoded_length).sum::<usize>() > MAX_FORWARD_BYTES
        {
            return Disposition::Done;
        }
        if !is_overdue && !context.is_leader() {
            return Disposition::Deferred;
        }
        let duty = if context.is_leader() { Duty::Forwarded } else { Duty::Watched };
        for work in works {
            match work {
                Work::Item(item) if !inline_work.contains_work(work) => {
                    self.pending.push((Origin::Forward(sender, duty), item.clone()))
                }
                _ => _ = inline_work.insert_work(work.clone(), sender, duty, context.timing.now_us),
            }
        }
        Disposition::Done
    }

    /// Verifies the pending items, and moves each to its queue or refuses it.
    pub fn admit_items(
        &mut self,
        mut queues: Queues,
        checker: &ItemChecker<impl TableReader>,
        context: &Context,
    ) -> Fallible<Vec<Action>> {
        let mut pending = std::mem::take(&mut self.pending).into_iter();
        let mut actions = Vec::with_capacity(pending.len());
        while pending.len() > 0 {
            let mut chunk = Vec::new();
            for (origin, item) in pending.by_ref().take(CHUNK_LENGTH) {
                let outcome = self.screen_item(origin, &item, &mut queues, checker, context, &mut actions)?;
                chunk.extend(outcome.map(|outcome| Candidate { origin, item, outcome }));
            }
            let (batch_indexes, batches): (Vec<usize>, Vec<_>) = std::iter::zip(0.., &chunk)
                .filter_map(|(index, candidate)| Some((index, candidate.item.as_batch()?)))
                .unzip();
            for batch_index in checker.find_forged_batches(&batches) {
                let error =
                    ErrorCode::InvalidSignature.with("the batch is not signed with the debtor's payment key");
                chunk[batch_indexes[batch_index]].outcome = Err(error.into());
            }
            for Candidate { origin, item, outcome } in chunk {
                match outcome {
                    Err(reason) => actions.extend(self.refuse_item(origin, &item, reason, context)),
                    // The earlier items of the chunk may have used up the capacity.
                    Ok(lacks_predecessor) => {
                        if self.require_capacity(
                            origin,
                            &item,
                            lacks_predecessor,
                            &mut queues,
                            context,
                            &mut actions,
                        ) {
                            if let Origin::Client(id) = origin {
                                actions.push(Action::AwaitCommit { id, item: item.clone() });
                            }
                            queues.insert_item(origin, item, lacks_predecessor, context, &mut actions);
                        } else {
                            self.charge_lookups(origin, &item, context);
                        }
                    }
                }
            }
        }
        Ok(actions)
    }

    /// Runs the checks that cost less than a batch's signature. Returns the outcome of a [`Candidate`], or `None`
    /// if they have refused `item`.
    fn screen_item(
        &mut self,
        origin: Origin,
        item: &Item,
        queues: &mut Queues,
        checker: &ItemChecker<impl TableReader>,
        context: &Context,
        actions: &mut Vec<Action>,
    ) -> Fallible<Option<Result<bool, Unorderable>>> {
        let is_from_client = matches!(origin, Origin::Client(_));
        if !is_from_client && !self.require_capacity(origin, item, false, queues, context, actions) {
            return Ok(None);
        }
        if let Some((bank, cost_us)) = find_lookup_cost_us(origin, item)
            && let Some(rate) = self.dropped_id_rates.get(&bank)
            && !rate.can_pay(context.timing.now_us, cost_us, DROPPED_ID_BURST_US)
        {
            return Ok(None);
        }
        let verdict: Verdict = match checker.check_item(item)? {
            Err(reason) if !can_wait(origin, &reason, checker.get_unix_ms()) => {
                // A client's answer needs the signature check. It needs no room, so a full outbox withholds no receipt.
                if is_from_client {
                    return Ok(Some(Err(reason)));
                }
                self.refuse_item(origin, item, reason, context);
                return Ok(None);
            }
            verdict => verdict,
        };
        if !is_from_client {
            return Ok(Some(Ok(false)));
        }
        let lacks_predecessor =
            item.as_batch().map_or(Ok(false), |batch| checker.lacks_predecessor(batch, &verdict))?;
        let has_capacity = self.require_capacity(origin, item, lacks_predecessor, queues, context, actions);
        Ok(has_capacity.then_some(Ok(lacks_predecessor)))
    }

    /// Returns false if there is no room for `item`, and then answers a client or charges a handoff's sender. A banned
    /// peer has no room.
    fn require_capacity(
        &self,
        origin: Origin,
        item: &Item,
        lacks_predecessor: bool,
        queues: &mut Queues,
        context: &Context,
        actions: &mut Vec<Action>,
    ) -> bool {
        let has_capacity = queues.has_capacity(origin, item, lacks_predecessor, context);
        if let (Origin::Handoff(bank), Item::Batch(batch), false) = (origin, item, has_capacity)
            && context.has_lanes
        {
            queues.carrier.record_excess(bank, SizeClass::from_batch(batch), context.timing.now_us);
        }
        match origin {
            Origin::Client(id) if !has_capacity => {
                let build_batch_error =
                    |batch: &SignedBatch| queues.outbox.build_capacity_error(batch.get_content_hash());
                let error = item.as_batch().map_or_else(build_overload_error, build_batch_error);
                actions.extend([Action::count_refusal(&error), Action::Refuse { id, error }]);
                false
            }
            Origin::Client(_) => true,
            Origin::Handoff(bank) | Origin::Forward(bank, _) => {
                let until_us = self.banned_until_us.get(&get_ban_key(bank, item));
                has_capacity && until_us.is_none_or(|until_us| context.timing.now_us >= *until_us)
            }
        }
    }

    /// Runs for an item that is dropped after its transaction ids may have been looked up.
    fn charge_lookups(&mut self, origin: Origin, item: &Item, context: &Context) {
        if let Some((bank, cost_us)) = find_lookup_cost_us(origin, item) {
            let rate = self.dropped_id_rates.entry(bank).or_default();
            rate.pay(context.timing.now_us, cost_us, DROPPED_ID_BURST_US);
        }
    }

    /// Returns a client's answer. A peer gets none, and is banned if it is at fault.
    fn refuse_item(
        &mut self,
        origin: Origin,
        item: &Item,
        reason: Unorderable,
        context: &Context,
    ) -> Option<Action> {
        // Every other refusal precedes the lookups.
        if let Unorderable::Invalid(error) = &reason
            && matches!(error.code, ErrorCode::StaleHistoryCheck | ErrorCode::InvalidSignature)
        {
            self.charge_lookups(origin, item, context);
        }
        match origin {
            Origin::Client(id) => return Action::answer_request(id, item.clone(), reason),
            Origin::Handoff(bank) | Origin::Forward(bank, _) if is_sender_at_fault(&reason) => {
                self.banned_until_us.insert(get_ban_key(bank, item), context.timing.now_us + BAN_US);
            }
            _ => {}
        }
        None
    }
}
