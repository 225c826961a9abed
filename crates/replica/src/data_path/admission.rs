//! Verifies work from clients and peers before it waits anywhere, and answers what cannot be ordered.

use meridel_ledger::{BatchIndex, Ledger, Unorderable, Wait};
use meridel_types::{
    BankId, DAY_MS, Date, ErrorCode, Item, MAX_MOTION_VALIDITY_MS, SignedBatch, api::Response,
};

use crate::{
    Channel, Fallible, Preverifier, Replica, RequestId, SizeClass, Store, Work,
    data_path::{
        carrier::{SenderRole, SkipCause},
        inline_work::{Duty, compute_debtor_key},
        lanes::find_forged_batches,
        outbox::{EntryId, build_overload_error},
    },
    ordering::{chain::BranchIndex, voting::MAX_CLOCK_SKEW_MS},
    peers::rate_limit::RateLimit,
    queries::requests::EntrySource,
    replica::Disposition,
};

/// Signatures are verified together, in chunks that bound the work that a forgery wastes.
const CHUNK_LENGTH: usize = 256;
/// An honest peer too can send an invalid item, just after a key or the voters have changed.
const BAN_US: u64 = 500_000;
/// Well above what a correct node sends, and what takes the voting thread a few milliseconds.
const MAX_FORWARD_BYTES: usize = 512 << 10;
/// A larger batch that a lane carries already is not handed off.
const MAX_HANDED_OFF_COPY_BYTES: usize = 64 << 10;
const MAX_EARLY_MS: u64 = 1_000;
const GOVERNANCE_INTERVAL_US: u64 = 5_000;
const GOVERNANCE_BURST: u64 = 200;

type Verdict = Result<(), Unorderable>;

#[derive(Clone, Copy, Debug)]
enum Origin {
    Client(RequestId),
    Handoff(BankId),
    Forward(BankId, Duty),
}

#[derive(Debug, Default)]
pub(crate) struct Admission {
    /// Emptied by every poll.
    pending: Vec<(Origin, Item)>,
    governance_rate: RateLimit,
    pub is_governance_check_due: bool,
}

impl Admission {
    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }
}

/// Returns the index into `Peer::items_banned_until_us`.
fn get_ban_index(item: &Item) -> usize {
    matches!(item, Item::Batch(_)).into()
}

impl<S: Store> Replica<S> {
    pub(crate) fn submit_item(&mut self, id: RequestId, item: Item) {
        let now_us = self.now.monotonic_us;
        let validation = match &item {
            Item::Batch(batch) => self.chain.ledger.validate_batch(batch),
            _ if self.admission.governance_rate.try_acquire(
                now_us,
                GOVERNANCE_INTERVAL_US,
                GOVERNANCE_BURST,
            ) =>
            {
                Ok(())
            }
            _ => Err(build_overload_error()),
        };
        match validation {
            Err(error) => self.respond(id, Response::Error(error)),
            Ok(()) => self.admission.pending.push((Origin::Client(id), item)),
        }
    }

    pub(crate) fn refuse_overload(&mut self, id: RequestId) {
        self.count_event("overload_refusals");
        self.respond(id, Response::Error(build_overload_error()));
    }

    /// Returns false, and answers a client, if there is no room for `item`.
    fn require_capacity(&mut self, origin: Origin, item: &Item, verdict: &Verdict) -> Fallible<bool> {
        let has_capacity = match (origin, item) {
            (Origin::Client(_), Item::Batch(batch)) => {
                self.outbox.has_capacity(batch, self.lacks_predecessor(batch, verdict)?)
                    || self.outbox.find_batch(&EntryId::from_batch(batch)).is_some()
            }
            _ => self.has_capacity(origin, item),
        };
        if has_capacity {
            return Ok(true);
        }
        if let Origin::Client(id) = origin {
            let build_batch_error =
                |batch: &SignedBatch| self.outbox.build_capacity_error(batch.get_content_hash());
            let error = item.as_batch().map_or_else(build_overload_error, build_batch_error);
            self.add_to_counter("overload_refusals", (error.code == ErrorCode::Overloaded).into());
            self.respond(id, Response::Error(error));
        }
        Ok(false)
    }

    /// Without lanes, batches wait unverified until this node leads, in case its view is about to begin.
    pub(crate) fn handle_handoff(&mut self, sender: BankId, batches: &[SignedBatch]) -> Disposition {
        if !self.has_lanes() && !self.is_leader() {
            return Disposition::Deferred;
        }
        if self.lanes.is_active() {
            self.schedule_spaced_packet(sender);
        }
        if self.lanes.is_active() || self.is_leader() {
            self.admission
                .pending
                .extend(batches.iter().map(|batch| (Origin::Handoff(sender), Item::Batch(batch.clone()))));
        }
        Disposition::Done
    }

    /// Work for a leader waits unverified until this node leads, in case its view is about to begin.
    pub(crate) fn handle_forward(&mut self, sender: BankId, works: &[Work], is_overdue: bool) -> Disposition {
        let is_large = |work: &Work| matches!(work, Work::Item(Item::Batch(batch)) if SizeClass::from_batch(batch) == SizeClass::Large);
        if works.iter().any(is_large)
            || works.iter().map(Work::compute_encoded_length).sum::<usize>() > MAX_FORWARD_BYTES
        {
            return Disposition::Done;
        }
        if !is_overdue && !self.is_leader() {
            return Disposition::Deferred;
        }
        let duty = if self.is_leader() { Duty::Forwarded } else { Duty::Watched };
        for work in works {
            match work {
                Work::Item(item) if !self.inline_work.contains_work(work) => {
                    self.admission.pending.push((Origin::Forward(sender, duty), item.clone()))
                }
                _ => _ = self.inline_work.insert_work(work.clone(), sender, duty, self.now.monotonic_us),
            }
        }
        Disposition::Done
    }

    /// Returns the indexes of the batches that their debtor's payment key did not sign.
    pub(crate) fn find_forged_batches(&self, batches: &[&SignedBatch]) -> Vec<usize> {
        find_forged_batches(&self.chain.ledger, batches.iter().copied())
    }

    /// The result has the payment keys of this epoch.
    pub fn create_preverifier(&self) -> Preverifier {
        Preverifier::new(self.chain.ledger.clone(), self.store.get_key_hasher())
    }

    fn get_sender_role(&self, bank: BankId) -> SenderRole {
        if self.find_voter(bank).is_some() { SenderRole::Voter } else { SenderRole::Observer }
    }

    /// Covers every item but a client's batch, which the outbox holds.
    fn has_capacity(&self, origin: Origin, item: &Item) -> bool {
        let now_us = self.now.monotonic_us;
        let is_banned = |bank| {
            self.peers
                .by_bank
                .get(&bank)
                .is_some_and(|peer| now_us < peer.items_banned_until_us[get_ban_index(item)])
        };
        let has_inline_capacity = |bank, duty| {
            let work = Work::Item(item.clone());
            self.inline_work.contains_work(&work) || self.inline_work.has_capacity(&work, bank, duty, now_us)
        };
        match (origin, item) {
            (Origin::Client(_), _) => has_inline_capacity(self.config.bank, Duty::Own),
            (Origin::Handoff(bank), Item::Batch(batch)) => {
                let class = SizeClass::from_batch(batch);
                !is_banned(bank)
                    && match self.has_lanes() {
                        // This node may have lost its vote since the handoff arrived.
                        true => self.lanes.is_active() && self.carrier.has_capacity(bank, class, now_us),
                        // The view may have ended since the handoff arrived.
                        false => {
                            self.is_leader()
                                && self.carrier.has_leader_capacity(bank, class, self.epoch.members.len())
                        }
                    }
            }
            (Origin::Handoff(_), _) => false,
            (Origin::Forward(bank, duty), _) => {
                !is_banned(bank)
                    && (duty == Duty::Watched || self.is_leader())
                    && has_inline_capacity(bank, duty)
            }
        }
    }

    pub(crate) fn admit_submissions(&mut self) -> Fallible {
        if std::mem::take(&mut self.admission.is_governance_check_due) {
            for item in Vec::from_iter(self.inline_work.list_items().cloned()) {
                self.remove_if_unorderable(&item)?;
            }
            self.restore_hidden_proofs()?;
        }
        let mut pending = std::mem::take(&mut self.admission.pending).into_iter();
        while pending.len() > 0 {
            let mut chunk = Vec::new();
            for (origin, item) in pending.by_ref().take(CHUNK_LENGTH) {
                let is_from_client = matches!(origin, Origin::Client(_));
                if !is_from_client && !self.has_capacity(origin, &item) {
                    continue;
                }
                // The ledger's checks cost less than a batch's signature, which a client's answer needs anyway.
                match self.check_item(&item)? {
                    // A retry needs no room, so a full outbox does not withhold its receipt.
                    Err(reason) if !can_wait(origin, &reason, self.now.unix_ms) => match is_from_client {
                        true => chunk.push((origin, item, Err(reason))),
                        false => self.refuse_item(origin, &item, reason),
                    },
                    verdict if self.require_capacity(origin, &item, &verdict)? => {
                        chunk.push((origin, item, verdict))
                    }
                    _ => {}
                }
            }
            let (batch_indexes, batches): (Vec<_>, Vec<_>) = std::iter::zip(0.., &chunk)
                .filter_map(
                    |(index, (_, item, _))| {
                        if let Item::Batch(batch) = item { Some((index, batch)) } else { None }
                    },
                )
                .unzip();
            let forged: Vec<usize> =
                self.find_forged_batches(&batches).into_iter().map(|index| batch_indexes[index]).collect();
            for (index, (origin, item, verdict)) in chunk.into_iter().enumerate() {
                match verdict {
                    _ if forged.contains(&index) => {
                        let error = ErrorCode::InvalidSignature
                            .with("the batch is not signed with the debtor's payment key");
                        self.refuse_item(origin, &item, error.into());
                    }
                    Err(reason) if !can_wait(origin, &reason, self.now.unix_ms) => {
                        self.refuse_item(origin, &item, reason)
                    }
                    verdict => self.hold_item(origin, item, &verdict)?,
                }
            }
        }
        Ok(())
    }

    fn refuse_item(&mut self, origin: Origin, item: &Item, reason: Unorderable) {
        let error = match (reason, origin) {
            (Unorderable::Invalid(error), _) => error,
            (Unorderable::Waiting(wait), _) => wait.to_error(),
            (Unorderable::Duplicate { position }, Origin::Client(id)) => {
                let source = match item {
                    Item::Proof(proof) => EntrySource::ProofAgainst(proof.offender),
                    _ => EntrySource::Store,
                };
                return self.requests.queue_receipt(id, position, source);
            }
            (Unorderable::Duplicate { .. } | Unorderable::Deferred, _) => return,
        };
        let depends_on_time = matches!(
            error.code,
            ErrorCode::OutsideDateWindow
                | ErrorCode::MotionExpired
                | ErrorCode::PredecessorMissing
                | ErrorCode::NotYetValid
                | ErrorCode::AllowanceExceeded
                | ErrorCode::StaleHistoryCheck
                | ErrorCode::Cancelled
        );
        match origin {
            Origin::Client(id) => self.respond(id, Response::Error(error)),
            Origin::Handoff(bank) | Origin::Forward(bank, _) => {
                if let Some(peer) = self.peers.by_bank.get_mut(&bank).filter(|_| !depends_on_time) {
                    peer.items_banned_until_us[get_ban_index(item)] = self.now.monotonic_us + BAN_US;
                }
            }
        }
    }

    fn hold_item(&mut self, origin: Origin, item: Item, verdict: &Verdict) -> Fallible {
        let now_us = self.now.monotonic_us;
        if !self.require_capacity(origin, &item, verdict)? {
            return Ok(());
        }
        if let Origin::Client(id) = origin {
            self.requests.add_waiter(id, &item);
        }
        match (origin, item) {
            (Origin::Client(_), Item::Batch(batch)) => {
                let lacks_predecessor = self.lacks_predecessor(&batch, verdict)?;
                let id = EntryId::from_batch(&batch);
                let is_copy = batch.get_encoded_length() > MAX_HANDED_OFF_COPY_BYTES
                    && self.lanes.carries_batch(&batch);
                self.outbox.insert_batch(id, batch, lacks_predecessor, now_us);
                if is_copy {
                    self.outbox.mark_copy(id);
                }
            }
            (Origin::Handoff(bank), Item::Batch(batch)) => {
                let channel = [Channel::Control, Channel::Payload][SizeClass::from_batch(&batch) as usize];
                self.refund_bytes(bank, channel, batch.get_encoded_length());
                match self.has_lanes() {
                    true => self.carrier.accept_handoff(bank, self.get_sender_role(bank), batch, now_us),
                    false => self.carrier.push_batch(bank, self.get_sender_role(bank), batch, now_us),
                }
            }
            (Origin::Forward(bank, duty), item) => {
                _ = self.inline_work.insert_work(Work::Item(item), bank, duty, now_us)
            }
            (_, item) => {
                _ = self.inline_work.insert_work(Work::Item(item), self.config.bank, Duty::Own, now_us)
            }
        }
        Ok(())
    }

    /// The ledger defers a batch in a halt and at a boundary without looking for its predecessor.
    fn lacks_predecessor(&self, batch: &SignedBatch, verdict: &Verdict) -> Fallible<bool> {
        if *verdict == Err(Unorderable::Deferred)
            && let Some(key) = batch.get_predecessor_key()
        {
            let record = BranchIndex::from_store(&self.store).find_batch_record(&key)?;
            return Ok(!record.is_some_and(|record| record.is_live(self.get_next_block_time_ms())));
        }
        Ok(matches!(verdict, Err(Unorderable::Waiting(Wait::Predecessor(_)))))
    }

    fn get_next_block_time_ms(&self) -> u64 {
        self.now.unix_ms.max(self.chain.ledger.get_time_ms())
    }

    /// Checks the item against the committed ledger, at the time that a new block would have.
    pub(crate) fn check_item(&self, item: &Item) -> Fallible<Verdict> {
        let time_ms = self.get_next_block_time_ms();
        let (ledger, index) = (&self.chain.ledger, BranchIndex::from_store(&self.store));
        // A sender takes the date of its history check from the leader's clock, which may be before midnight.
        let time_ms = match item.as_batch().and_then(|batch| batch.history_check) {
            Some(check) if check.date == Date::from_unix_ms(ledger.get_time_ms()) => {
                let last_ms = check.date.get_start_ms() + DAY_MS - 1;
                if time_ms <= last_ms + MAX_CLOCK_SKEW_MS { time_ms.min(last_ms) } else { time_ms }
            }
            _ => time_ms,
        };
        Ok(ledger.check_item(item, time_ms, &index)?)
    }

    /// Answers the requests that have submitted an entry which the outbox no longer holds.
    pub(crate) fn answer_waiters(&mut self, id: EntryId, reason: Unorderable) {
        for (request_id, item) in self.requests.take_entry_waiters(id) {
            self.refuse_item(Origin::Client(request_id), &item, reason.clone());
        }
    }

    /// Runs at intervals for a waiting item. Apart from a motion's expiry, only a decision changes the verdict on a
    /// proof or a motion, and the signature checks of a backlog would leave no time to order it.
    pub(crate) fn recheck_inline_item(&mut self, item: &Item) -> Fallible {
        let time_ms = self.get_next_block_time_ms();
        let valid_expiries_ms = time_ms..=time_ms.saturating_add(MAX_MOTION_VALIDITY_MS);
        match item {
            Item::Proof(_) => Ok(()),
            Item::Motion(signed) if valid_expiries_ms.contains(&signed.motion.expires_at_ms) => Ok(()),
            _ => {
                let item_count = self.inline_work.get_count();
                self.remove_if_unorderable(item)?;
                // Items expire together, and each watched one would first wait for its turn.
                self.admission.is_governance_check_due |= self.inline_work.get_count() < item_count;
                Ok(())
            }
        }
    }

    /// Removes an inline item unless it can be ordered now, or after a halt or a boundary.
    fn remove_if_unorderable(&mut self, item: &Item) -> Fallible {
        if let Err(reason) = self.check_item(item)? {
            self.remove_inline_item(item, reason);
            if matches!(item, Item::Proof(_)) {
                self.restore_hidden_proofs()?;
            }
        }
        Ok(())
    }

    /// Runs for an item that the leader's branch refuses. That may never commit, so a proof stays until it has.
    pub(crate) fn resolve_inline_item(&mut self, item: &Item, reason: Unorderable) {
        if !matches!(item, Item::Proof(_)) {
            self.remove_inline_item(item, reason);
        }
    }

    fn remove_inline_item(&mut self, item: &Item, reason: Unorderable) {
        if reason == Unorderable::Deferred {
            return;
        }
        self.inline_work.remove_item(item);
        // The outbox answers for a batch.
        if matches!(item, Item::Batch(_)) {
            return;
        }
        for (id, submitted) in self.requests.take_waiters(&item.compute_key()) {
            if submitted == *item {
                self.refuse_item(Origin::Client(id), item, reason.clone());
            } else {
                // Another proof against the offender, or the motion with other approvals, may be valid.
                self.admission.pending.push((Origin::Client(id), submitted));
            }
        }
    }

    /// Checks an entry of the outbox against the ledger, and answers it if it can neither be ordered nor wait.
    /// Otherwise returns whether it lacks its predecessor.
    pub(crate) fn check_entry(&mut self, id: EntryId) -> Fallible<Option<bool>> {
        let Some(batch) = self.outbox.find_batch(&id).cloned() else { return Ok(None) };
        match self.check_item(&Item::Batch(batch.clone()))? {
            verdict @ (Ok(()) | Err(Unorderable::Deferred | Unorderable::Waiting(Wait::Predecessor(_)))) => {
                let lacks_predecessor = self.lacks_predecessor(&batch, &verdict)?;
                self.outbox.update_predecessor(id, lacks_predecessor, self.now.monotonic_us);
                Ok(Some(lacks_predecessor))
            }
            Err(reason) => {
                self.outbox.remove_entry(id, self.now.monotonic_us);
                self.answer_waiters(id, reason);
                Ok(None)
            }
        }
    }

    /// Decides about a batch of the outbox that a block has skipped, or that is late. Returns true if it must be sent again.
    pub(crate) fn recheck_entry(&mut self, id: EntryId, is_lost: bool) -> Fallible<bool> {
        let Some(lacks_predecessor) = self.check_entry(id)? else { return Ok(false) };
        let is_parked = lacks_predecessor && !is_lost;
        if is_parked {
            self.outbox.park_entry(id, self.now.monotonic_us);
        }
        Ok(!is_parked)
    }

    /// Answers an entry of the outbox, and returns true, if its debtor has no allowance at the committed ledger time.
    /// The leader's clock can be in an earlier minute or day than this node's, and its blocks would skip every copy.
    pub(crate) fn try_refuse_for_allowance(&mut self, id: EntryId, batch: &SignedBatch) -> Fallible<bool> {
        let (ledger, item) = (&self.chain.ledger, Item::Batch(batch.clone()));
        match ledger.check_item(&item, ledger.get_time_ms(), &BranchIndex::from_store(&self.store))? {
            Err(reason) if SkipCause::from(&reason) == SkipCause::DebtorAllowance => {
                self.outbox.remove_entry(id, self.now.monotonic_us);
                self.answer_waiters(id, reason);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Waiting batches count as verified, so they must not outlive a payment key.
    pub(crate) fn drop_batches_of_replaced_keys(&mut self, next: &Ledger) {
        let replaced: Vec<BankId> = std::iter::zip(self.epoch.members.iter(), next.get_members())
            .filter(|(old, new)| old.member.payment_key != new.member.payment_key)
            .map(|(old, _)| old.member.bank)
            .collect();
        for debtor in replaced {
            self.inline_work.remove_key(&compute_debtor_key(debtor));
            for id in self.outbox.list_debtor_entries(debtor) {
                let error = ErrorCode::Unavailable
                    .with("the debtor's payment key has been replaced; submit the batch again");
                self.outbox.remove_entry(id, self.now.monotonic_us);
                self.answer_waiters(id, error.into());
            }
        }
    }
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
