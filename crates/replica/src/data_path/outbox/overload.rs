//! Refuses new batches, and those of the backlog, once a debtor has too many bytes open or has waited too long.

use meridel_ledger::Wait;
use meridel_types::{BankId, Error, ErrorCode, Hash, SignedBatch};

use super::{Entry, EntryId, Outbox, State, placement::MAX_HANDOFF_AGE_US};
use crate::SizeClass;

/// By class: what the own bank may have open, and what any other may.
const MAX_OWN_BYTES: [usize; 2] = [16 << 20, 6 << 20];
pub(super) const MAX_OTHER_BYTES: [usize; 2] = [1 << 20, 1 << 20];
/// Above this many open bytes in all, another bank may have only one small batch open. An outage keeps the batches
/// of thousands of members.
pub(super) const MAX_TOTAL_BYTES: usize = 128 << 20;
/// On a fast ledger the own bank's small batches may reach this many times `load_bytes`, which holds an outage of a
/// few seconds, up to about what the API lets its clients have open.
const OWN_LOAD_FACTOR: usize = 32;
const MAX_LOADED_OWN_BYTES: usize = 64 << 20;
/// By class: a debtor's new batches are refused once its oldest has waited this long for a lane.
const MAX_ADMISSION_WAIT_US: [u64; 2] = [250_000, 1_000_000];
/// One that has never left this node is itself refused after this many times as long.
const MAX_WAIT_FACTOR: u64 = 3;
/// For this long after a debtor's backlog was over its limit, all time counts. Overload can end one view after another.
const OVERLOAD_MEMORY_US: u64 = 3_000_000;
/// A scan visits every entry that lacks its predecessor.
const ORPHAN_SCANS_PER_TIMEOUT: u64 = 4;

pub(crate) fn build_overload_error() -> Error {
    ErrorCode::Overloaded.with("the queue for this request is full; repeat it later or through another node")
}

impl Outbox {
    /// Returns the answer for a batch without room. `overloaded` states that this node has sent no copy of its content.
    pub fn build_capacity_error(&self, content_hash: Hash) -> Error {
        if self.entries.find_content(content_hash).is_none() && !self.abandoned.contains_hash(content_hash) {
            return build_overload_error();
        }
        ErrorCode::Unavailable.with(
            "the queue for this batch is full, and an earlier copy may still commit; repeat it later or through another node",
        )
    }

    fn is_overloaded(&self, batch: &SignedBatch) -> bool {
        self.classes[SizeClass::from_batch(batch) as usize].overloaded_until_us.contains_key(&batch.debtor)
    }

    /// Returns true if an outage explains why `entry` has reached `limit_us`. It excuses no overload that has preceded it.
    fn is_wait_excused(&self, entry: &Entry, limit_us: u64) -> bool {
        !self.is_overloaded(&entry.batch)
            && self.outage_allowance.covers_wait(entry.inserted_us, limit_us, self.backlog_reviewed_us)
    }

    fn is_backlog_overdue(&self, class: SizeClass, debtor: BankId) -> bool {
        let limit_us = MAX_ADMISSION_WAIT_US[class as usize];
        self.measure_backlog_age_us(class, debtor) >= limit_us
            && self
                .find_queue_wait_us(class, debtor)
                .is_some_and(|(_, entry)| !self.is_wait_excused(entry, limit_us))
    }

    /// Returns how long `batch` has waited since `since_us`, which is `since_clock_us` on the clock of commits.
    pub(super) fn measure_age_us(&self, batch: &SignedBatch, since_us: u64, since_clock_us: u64) -> u64 {
        match self.is_overloaded(batch) {
            true => self.backlog_reviewed_us.saturating_sub(since_us),
            false => self.clock_us - since_clock_us,
        }
    }

    fn measure_entry_age_us(&self, entry: &Entry) -> u64 {
        self.measure_age_us(&entry.batch, entry.inserted_us, entry.inserted_clock_us)
    }

    pub(super) fn is_old_repetition(&self, entry: &Entry) -> bool {
        self.has_lanes
            && entry.attempt_count > 0
            && SizeClass::from_batch(&entry.batch) == SizeClass::Small
            && self.measure_entry_age_us(entry) >= MAX_HANDOFF_AGE_US
    }

    fn find_queue_wait_us(&self, class: SizeClass, debtor: BankId) -> Option<(u64, &Entry)> {
        let entry = self.entries.find_entry(self.classes[class as usize].backlog.find_first(debtor)?)?;
        let State::Queued { clock_us } = entry.state else { return None };
        // A repeated entry is first in the backlog, and must not hide the age of those behind it.
        match (self.is_overloaded(&entry.batch) && entry.batch.predecessor.is_none())
            || self.is_old_repetition(entry)
        {
            true => Some((self.measure_entry_age_us(entry), entry)),
            false => Some((self.clock_us - clock_us, entry)),
        }
    }

    /// A successor is queued only once its predecessor has left, but has been part of the backlog since it arrived.
    pub(super) fn measure_backlog_age_us(&self, class: SizeClass, debtor: BankId) -> u64 {
        self.find_queue_wait_us(class, debtor).map_or(0, |(wait_us, entry)| match entry.batch.predecessor {
            Some(_) => self.clock_us - entry.inserted_clock_us,
            None => wait_us,
        })
    }

    /// A limit may be exceeded by one batch, so that the largest fits. One that lacks its predecessor must stay below
    /// it, or batches that all wait for the same one would leave that no room.
    pub fn has_capacity(&self, batch: &SignedBatch, lacks_predecessor: bool) -> bool {
        let (class, bank) = (SizeClass::from_batch(batch), batch.debtor);
        let open_bytes =
            self.entries.get_debtors().get(&bank).map_or(0, |debtor| debtor.byte_counts[class as usize]);
        let byte_count = open_bytes + usize::from(lacks_predecessor) * batch.get_encoded_length();
        // The refusal of one link would end the rest of its chain, and no other node could order it sooner.
        let is_link = || lacks_predecessor || self.has_successors(batch);
        self.is_within_byte_limit(bank, class, byte_count)
            && (!self.is_backlog_overdue(class, bank) || is_link())
    }

    /// A large bank whose own node is down needs more than `MAX_OTHER_BYTES` at a high load.
    fn is_within_byte_limit(&self, bank: BankId, class: SizeClass, byte_count: usize) -> bool {
        let own_bytes = MAX_OWN_BYTES[class as usize];
        let loaded_bytes = match class {
            SizeClass::Small => MAX_LOADED_OWN_BYTES.min(OWN_LOAD_FACTOR * self.load_bytes as usize),
            SizeClass::Large => 0,
        };
        byte_count
            < if bank == self.own_bank {
                own_bytes.max(loaded_bytes)
            } else if self.get_byte_count() < MAX_TOTAL_BYTES {
                MAX_OTHER_BYTES[class as usize]
            } else {
                usize::from(class == SizeClass::Small)
            }
            || (class == SizeClass::Small
                && byte_count < own_bytes.min(self.load_bytes as usize)
                && self.get_byte_count() < 2 * own_bytes)
    }

    /// Takes the entries that no lane has taken in time from the backlog, except those that have left this node
    /// before, and those whose refusal would end a chain.
    fn take_overdue_entries(&mut self, now_us: u64) -> Vec<EntryId> {
        let mut overdue = Vec::new();
        self.backlog_reviewed_us = now_us;
        self.outage_allowance.review_backlog(!self.has_backlog(SizeClass::Small), now_us);
        for class in SizeClass::ALL {
            self.classes[class as usize].overloaded_until_us.retain(|_, until_us| now_us < *until_us);
            for debtor in self.classes[class as usize].backlog.list_keys() {
                if self.is_backlog_overdue(class, debtor) {
                    self.classes[class as usize]
                        .overloaded_until_us
                        .insert(debtor, now_us + OVERLOAD_MEMORY_US);
                }
                let max_wait_us = MAX_WAIT_FACTOR * MAX_ADMISSION_WAIT_US[class as usize];
                let mut kept = Vec::new();
                while self.find_queue_wait_us(class, debtor).is_none_or(|(wait_us, entry)| {
                    wait_us >= max_wait_us && !self.is_wait_excused(entry, max_wait_us)
                }) {
                    let first = self.find_queue_wait_us(class, debtor).map(|(_, entry)| {
                        let is_kept = entry.attempt_count > 0 || self.has_successors(&entry.batch);
                        (is_kept, entry.batch.get_encoded_length())
                    });
                    let Some(id) = self.classes[class as usize].backlog.discard_first(debtor) else { break };
                    match first {
                        Some((false, _)) => overdue.push(id),
                        Some((true, byte_count)) => kept.push((id, byte_count)),
                        None => {}
                    }
                }
                for (id, byte_count) in kept.into_iter().rev() {
                    self.classes[class as usize].backlog.push_front(debtor, id, byte_count);
                }
            }
        }
        overdue
    }

    /// Removes what cannot commit soon, each with its answer: batches that no lane has taken in time, and those of
    /// [`Self::list_orphans`].
    pub fn take_refusals(&mut self, timeout_us: u64, now_us: u64) -> Vec<(EntryId, Error)> {
        let mut refusals = Vec::new();
        for id in self.list_orphans(timeout_us, now_us) {
            let Some(Entry { batch, awaited_key: Some(key), attempt_count, .. }) =
                self.entries.find_entry(&id)
            else {
                continue;
            };
            refusals.push((id, Wait::Predecessor(*key).to_error()));
            if *attempt_count > 0 {
                self.suspend_splitting(batch.debtor, now_us);
            }
            self.remove_entry(id, now_us);
        }
        if now_us >= self.next_orphan_scan_us {
            self.next_orphan_scan_us = now_us + timeout_us / ORPHAN_SCANS_PER_TIMEOUT;
        }
        for id in self.take_overdue_entries(now_us) {
            self.remove_entry(id, now_us);
            refusals.push((id, self.build_capacity_error(id.content_hash)));
        }
        refusals
    }
}
