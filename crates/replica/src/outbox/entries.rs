//! The outbox's batches with their states, and the counts that follow from those.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use meridel_types::{BankId, BatchKey, Hash, SignedBatch};

use crate::SizeClass;

/// Approximates the memory of an entry beyond its encoding.
const OVERHEAD_BYTES: usize = 256;

/// Copies of a batch with different signed conditions are different entries, so that one which cannot
/// be ordered hides none that can. A commit removes all entries with its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EntryId {
    pub content_hash: Hash,
    signing_digest: Hash,
}

impl EntryId {
    pub fn from_batch(batch: &SignedBatch) -> Self {
        Self { content_hash: batch.get_content_hash(), signing_digest: batch.compute_signing_digest() }
    }

    fn build_lowest(content_hash: Hash) -> Self {
        Self { content_hash, signing_digest: Hash::ZERO }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Its predecessor has neither committed nor been queued since then.
    Blocked {
        since_us: u64,
    },
    /// `clock_us` is on the clock of commits.
    Queued {
        clock_us: u64,
    },
    Placed {
        carrier: BankId,
        placed_us: u64,
    },
}

impl State {
    pub fn is_active(&self) -> bool {
        !matches!(self, Self::Blocked { .. })
    }
}

#[derive(Debug)]
pub(super) struct Entry {
    pub batch: SignedBatch,
    pub state: State,
    /// Increases with each insertion.
    pub sequence: u64,
    inserted_us: u64,
    /// How often it has left this node, but for known losses. After the first time it may commit, whatever this node answers.
    pub attempt_count: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Debtor {
    /// By class.
    pub byte_counts: [usize; 2],
    pub active_count: usize,
    /// Since when it has had active entries, and no commit.
    pub unserved_since_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Entries {
    entries: BTreeMap<EntryId, Entry>,
    debtors: BTreeMap<BankId, Debtor>,
    /// For each id key, the number of its entries, and of the active ones.
    id_counts: HashMap<BatchKey, (usize, usize)>,
    /// The blocked entries by their predecessors.
    blocked: BTreeSet<(BatchKey, EntryId)>,
    next_sequence: u64,
    /// Where the next scan for old entries starts. `None` is the lowest id.
    scan_start: Option<EntryId>,
}

impl Entries {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn find_entry(&self, id: &EntryId) -> Option<&Entry> {
        self.entries.get(id)
    }

    pub fn find_content(&self, content_hash: Hash) -> Option<EntryId> {
        let (id, _) = self.entries.range(EntryId::build_lowest(content_hash)..).next()?;
        (id.content_hash == content_hash).then_some(*id)
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (&EntryId, &Entry)> {
        self.entries.iter()
    }

    /// Visits the next `count` entries, in rotation, and returns those that were inserted before `time_us`.
    pub fn scan_old_entries(&mut self, count: usize, time_us: u64) -> Vec<EntryId> {
        let mut rest = self.entries.range(self.scan_start.unwrap_or(EntryId::build_lowest(Hash::ZERO))..);
        let old = rest.by_ref().take(count).filter(|(_, entry)| entry.inserted_us < time_us);
        let ids = old.map(|(id, _)| *id).collect();
        self.scan_start = rest.next().map(|(id, _)| *id);
        ids
    }

    pub fn get_debtors(&self) -> &BTreeMap<BankId, Debtor> {
        &self.debtors
    }

    /// Returns the number of entries with an id key, and of the active ones.
    pub fn count_id_entries(&self, key: &BatchKey) -> (usize, usize) {
        self.id_counts.get(key).copied().unwrap_or_default()
    }

    /// Returns the blocked entries, each with the key of its predecessor.
    pub fn get_blocked(&self) -> &BTreeSet<(BatchKey, EntryId)> {
        &self.blocked
    }

    pub fn list_successors(&self, key: BatchKey) -> impl Iterator<Item = EntryId> {
        let successors = self.blocked.range((key, EntryId::build_lowest(Hash::ZERO))..);
        successors.take_while(move |(other, _)| *other == key).map(|(_, id)| *id)
    }

    /// Returns false if the debtor has never had an entry.
    pub fn record_service(&mut self, debtor: BankId, now_us: u64) -> bool {
        self.debtors.get_mut(&debtor).map(|debtor| debtor.unserved_since_us = now_us).is_some()
    }

    pub fn count_attempt(&mut self, id: EntryId) {
        self.entries.entry(id).and_modify(|entry| entry.attempt_count += 1);
    }

    /// Keeps only the fact that it has left this node.
    pub fn reset_attempts(&mut self, id: EntryId) {
        self.entries.entry(id).and_modify(|entry| entry.attempt_count = entry.attempt_count.min(1));
    }

    /// The new entry is blocked.
    pub fn insert_entry(&mut self, id: EntryId, batch: SignedBatch, now_us: u64) {
        let debtor = self.debtors.entry(batch.debtor).or_default();
        debtor.byte_counts[SizeClass::from_batch(&batch) as usize] +=
            batch.get_encoded_length() + OVERHEAD_BYTES;
        self.id_counts.entry(batch.get_id_key()).or_default().0 += 1;
        self.blocked.extend(batch.get_predecessor_key().map(|key| (key, id)));
        self.next_sequence += 1;
        let state = State::Blocked { since_us: now_us };
        self.entries.insert(
            id,
            Entry { batch, state, sequence: self.next_sequence, inserted_us: now_us, attempt_count: 0 },
        );
    }

    /// `None` removes the entry. Returns its batch and its previous state.
    pub fn set_state(
        &mut self,
        id: EntryId,
        state: Option<State>,
        now_us: u64,
    ) -> Option<(SignedBatch, State)> {
        let entry = self.entries.get_mut(&id)?;
        let (batch, previous) = (entry.batch.clone(), entry.state);
        entry.state = state.unwrap_or(previous);
        let debtor = self.debtors.get_mut(&batch.debtor).expect("each entry's debtor has a record");
        let id_counts = self.id_counts.get_mut(&batch.get_id_key()).expect("each entry's id is counted");
        let is_active = state.is_some_and(|state| state.is_active());
        if is_active && debtor.active_count == 0 {
            debtor.unserved_since_us = now_us;
        }
        for count in [&mut debtor.active_count, &mut id_counts.1] {
            *count = *count + usize::from(is_active) - usize::from(previous.is_active());
        }
        match batch.get_predecessor_key() {
            Some(key) if state.is_some() && !is_active => _ = self.blocked.insert((key, id)),
            Some(key) if !previous.is_active() => _ = self.blocked.remove(&(key, id)),
            _ => {}
        }
        if state.is_none() {
            debtor.byte_counts[SizeClass::from_batch(&batch) as usize] -=
                batch.get_encoded_length() + OVERHEAD_BYTES;
            id_counts.0 -= 1;
            if id_counts.0 == 0 {
                self.id_counts.remove(&batch.get_id_key());
            }
            self.entries.remove(&id);
        }
        Some((batch, previous))
    }
}
