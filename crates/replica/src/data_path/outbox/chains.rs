//! Keeps each batch behind its predecessor.
//!
//! A batch leaves only if its predecessor has committed, or has left before it in the same size class and to the
//! same carrier. An owner of a lane may also split a chain of small batches over lanes, because only it learns
//! which batches a block has skipped. A batch with `chain_link.min_previous` follows only the copy with that number.
//!
//! Rule: docs/protocol.md#chains. Test: crates/sim/tests/scenarios/chains.rs.

use meridel_types::{BankId, BatchKey, SignedBatch};

use super::{
    Entry, EntryId, Outbox, State,
    entries::{find_awaited_number, list_satisfied_numbers},
};
use crate::SizeClass;

/// A debtor's chains stay in one lane for this long after a split one has wasted a placement.
const MIN_SPLIT_BACKOFF_US: u64 = 8_000_000;
const MAX_SPLIT_BACKOFF_US: u64 = 128_000_000;

/// The carriers that an entry's predecessor allows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AllowedCarriers {
    Any,
    Only(BankId),
    None,
}

impl Outbox {
    fn can_split_chain(&self, batch: &SignedBatch, now_us: u64) -> bool {
        self.owns_lane
            && SizeClass::from_batch(batch) == SizeClass::Small
            && self.split_backoffs.get(&batch.debtor).is_none_or(|backoff| now_us >= backoff.until_us)
    }

    /// Runs when a batch of `debtor` has left ahead of its predecessor, and has not committed with it.
    pub fn suspend_splitting(&mut self, debtor: BankId, now_us: u64) {
        let backoff = self.split_backoffs.entry(debtor).or_default();
        if now_us >= backoff.until_us {
            backoff.extend(now_us, MIN_SPLIT_BACKOFF_US, MAX_SPLIT_BACKOFF_US);
        }
    }

    pub(super) fn find_allowed_carriers(&self, entry: &Entry, now_us: u64) -> AllowedCarriers {
        let (can_split, has_left) = (self.can_split_chain(&entry.batch, now_us), entry.attempt_count > 0);
        // A lost link holds up its whole chain, and another carrier could lose it again.
        let is_lost_link = can_split && has_left && self.has_successors(&entry.batch);
        // A client asks every node in turn on slow links, and their unpaced handoffs would overflow those.
        let is_new_copy = self.owns_lane && entry.is_copy && !has_left;
        let needs_own_lane =
            (is_lost_link || is_new_copy) && !self.carriers.is_avoided(self.own_bank, now_us);
        let unrestricted =
            if needs_own_lane { AllowedCarriers::Only(self.own_bank) } else { AllowedCarriers::Any };
        let Some(key) = entry.awaited_key else { return unrestricted };
        let class = SizeClass::from_batch(&entry.batch);
        let predecessor = self
            .entries
            .find_last_placed(key, find_awaited_number(&entry.batch))
            .filter(|other| SizeClass::from_batch(&other.batch) == class);
        let is_first = || {
            let first = self.classes[class as usize].backlog.find_first(entry.batch.debtor);
            first.is_none_or(|id| *id == EntryId::from_batch(&entry.batch))
        };
        match predecessor.map(|predecessor| predecessor.state) {
            Some(State::Placed { .. }) if can_split => unrestricted,
            Some(State::Placed { carrier, .. }) => AllowedCarriers::Only(carrier),
            // Each lost link would otherwise take a commit of its own.
            Some(State::Parked) if can_split && has_left => unrestricted,
            // A predecessor that this node has not seen may be in another lane. Behind a backlog, the ids of
            // refused orphans would accumulate.
            _ if can_split && !has_left && !self.entries.contains_id_key(&key) && is_first() => {
                AllowedCarriers::Any
            }
            _ => AllowedCarriers::None,
        }
    }

    /// Queues an entry, or blocks it if its predecessor allows no carrier.
    pub(super) fn schedule_entry(&mut self, id: EntryId, now_us: u64) {
        let Some(entry) = self.entries.find_entry(&id) else { return };
        let state = match self.find_allowed_carriers(entry, now_us) {
            AllowedCarriers::None => State::Blocked,
            _ => State::Queued { clock_us: self.clock_us },
        };
        // What has followed a lost batch on its route is lost too. The rest of a split chain is parked instead.
        let is_chain_lost = entry.attempt_count > 0 && !self.can_split_chain(&entry.batch, now_us);
        if let Some(batch) = self.set_state(id, Some(state), now_us).filter(|_| is_chain_lost) {
            self.block_successors(batch, now_us);
        }
    }

    /// Runs after `batch` has been placed.
    pub(super) fn release_successors(&mut self, batch: &SignedBatch, now_us: u64) {
        for id in self.entries.list_blocked_successors(batch) {
            self.set_state(id, Some(State::Queued { clock_us: self.clock_us }), now_us);
        }
    }

    /// Blocks the entries that follow `batch`, directly or through each other. Each is visited once.
    pub(super) fn block_successors(&mut self, batch: SignedBatch, now_us: u64) {
        let mut batches = vec![batch];
        while let Some(batch) = batches.pop() {
            for id in self.entries.list_released_successors(&batch) {
                batches.extend(self.set_state(id, Some(State::Blocked), now_us));
            }
        }
    }

    /// Runs after `batch` has committed. A successor of another copy is probably stale, and its chain would fill
    /// the window ahead of the valid one, so it is not queued before the ledger has checked it.
    pub(super) fn resolve_successors(&mut self, batch: &SignedBatch, now_us: u64) {
        for id in Vec::from_iter(self.entries.list_successors(batch.get_id_key())) {
            let awaited_number = self.find_batch(&id).and_then(find_awaited_number);
            if list_satisfied_numbers(batch).any(|number| number == awaited_number) {
                self.update_predecessor(id, false, now_us);
            } else {
                self.entries.set_lacks_predecessor(id, false);
                self.unchecked_links.insert(id);
            }
        }
    }

    /// Returns the id key of an entry's predecessor, unless that has committed.
    pub fn find_awaited_key(&self, id: &EntryId) -> Option<BatchKey> {
        self.entries.find_entry(id)?.awaited_key
    }

    /// Records what the committed ledger says about an entry's predecessor.
    pub fn update_predecessor(&mut self, id: EntryId, lacks_predecessor: bool, now_us: u64) {
        self.entries.set_lacks_predecessor(id, lacks_predecessor);
        let Some(entry) = self.entries.find_entry(&id).filter(|_| !lacks_predecessor) else { return };
        let (state, debtor) = (entry.state, entry.batch.debtor);
        if state == State::Parked {
            self.suspend_splitting(debtor, now_us);
        }
        if !state.is_active() && !self.postponed.contains_key(&id) {
            self.schedule_entry(id, now_us);
        }
    }

    /// Takes back an entry that a block has skipped until its predecessor commits. Usually both commit together.
    pub fn park_entry(&mut self, id: EntryId, now_us: u64) {
        let is_waiting =
            |entry: &Entry| entry.awaited_key.is_some() && matches!(entry.state, State::Placed { .. });
        if self.entries.find_entry(&id).is_some_and(is_waiting) {
            self.set_state(id, Some(State::Parked), now_us);
        }
    }

    /// Returns the entries, at least `timeout_us` old, whose chain starts at no orderable entry of this outbox.
    /// Between two scans of [`Self::take_refusals`] it returns none.
    pub fn list_orphans(&self, timeout_us: u64, now_us: u64) -> Vec<EntryId> {
        if now_us < self.next_orphan_scan_us.max(self.timers_started_us + timeout_us) {
            return Vec::new();
        }
        self.entries.list_orphans(now_us - timeout_us)
    }
}
