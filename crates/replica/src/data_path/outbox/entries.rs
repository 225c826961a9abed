//! The outbox's batches with their states, and the counts that follow from those.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use meridel_types::{BankId, BatchKey, Hash, SignedBatch};

use crate::{SizeClass, hash_multimap::HashMultimap};

/// Approximates the memory of an entry beyond its encoding.
const OVERHEAD_BYTES: usize = 256;

/// Copies of a batch with different signed conditions are different entries, so that one which cannot
/// be ordered hides none that can. A commit removes all entries with its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EntryId {
    pub content_hash: Hash,
    pub signing_digest: Hash,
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
    /// The predecessor, or the leader's clock, does not allow the batch to leave yet. The batch takes no part of a window, and cannot be late.
    Blocked,
    /// `clock_us` is on the clock of commits.
    Queued { clock_us: u64 },
    Placed {
        carrier: BankId,
        placed_us: u64,
        /// The same time on the clock of commits.
        clock_us: u64,
    },
    /// A block has skipped it for lack of its predecessor, and the voters cache it.
    Parked,
}

impl State {
    pub fn is_active(&self) -> bool {
        matches!(self, Self::Queued { .. } | Self::Placed { .. })
    }
}

#[derive(Debug)]
pub(super) struct Entry {
    pub batch: SignedBatch,
    pub state: State,
    /// The id key of its predecessor, while the committed ledger lacks that.
    pub awaited_key: Option<BatchKey>,
    /// Increases with each insertion.
    pub sequence: u64,
    pub inserted_us: u64,
    /// The time of the insertion on the clock of commits.
    pub inserted_clock_us: u64,
    /// How often it has left this node, but for known losses. After the first time it may commit, whatever this node answers.
    pub attempt_count: u32,
    pub last_carrier: Option<BankId>,
    /// A lane was carrying it when it arrived.
    pub is_copy: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Debtor {
    /// Both by class.
    pub byte_counts: [usize; 2],
    pub active_counts: [usize; 2],
    /// Since when it has had active entries, and no commit.
    pub unserved_since_us: u64,
}

/// The entries that share an id key.
#[derive(Debug, Default)]
struct IdRecord {
    entry_count: usize,
    /// The number of entries without an `awaited_key`.
    orderable_count: usize,
    last_placed: Option<EntryId>,
}

/// An entry's `awaited_key`, its awaited link number, its size class if it is blocked, and its id.
type Dependency = (BatchKey, Option<u64>, Option<SizeClass>, EntryId);

/// Returns the link number of the predecessor's copy that `batch` follows, or `None` if it follows any copy.
pub(super) fn find_awaited_number(batch: &SignedBatch) -> Option<u64> {
    batch.chain_link?.min_previous
}

/// Returns the results of [`find_awaited_number`] that this copy of a predecessor satisfies.
pub(super) fn list_satisfied_numbers(batch: &SignedBatch) -> impl Iterator<Item = Option<u64>> {
    std::iter::once(None).chain(batch.chain_link.map(|link| Some(link.number)))
}

impl Entry {
    fn build_dependency(&self, id: EntryId) -> Option<Dependency> {
        let class = (self.state == State::Blocked).then(|| SizeClass::from_batch(&self.batch));
        Some((self.awaited_key?, find_awaited_number(&self.batch), class, id))
    }
}

#[derive(Debug, Default)]
pub(super) struct Entries {
    /// By content hash and signing digest.
    entries: HashMultimap<Hash, Entry>,
    debtors: BTreeMap<BankId, Debtor>,
    /// The sum of their `byte_counts`.
    byte_count: usize,
    id_records: HashMap<BatchKey, IdRecord>,
    /// The entry that was placed last, by id key and link number.
    placed_links: HashMap<(BatchKey, u64), EntryId>,
    dependencies: BTreeSet<Dependency>,
    next_sequence: u64,
    /// Where the next scan for old entries starts: the index of a content hash, and the copies of it to skip.
    scan_start: (usize, usize),
}

impl Entries {
    pub fn get_count(&self) -> usize {
        self.entries.get_count()
    }

    pub fn has_dependencies(&self) -> bool {
        !self.dependencies.is_empty()
    }

    pub fn find_entry(&self, id: &EntryId) -> Option<&Entry> {
        self.entries.get(&id.content_hash, id.signing_digest)
    }

    fn edit_entry(&mut self, id: EntryId, edit: impl FnMut(&mut Entry)) {
        self.entries.get_mut(&id.content_hash, id.signing_digest).into_iter().for_each(edit);
    }

    pub fn find_content(&self, content_hash: Hash) -> Option<EntryId> {
        Some(EntryId { content_hash, signing_digest: self.entries.find_key(&content_hash)? })
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (EntryId, &Entry)> {
        let entries = self.entries.list_entries(0);
        entries
            .map(|(_, content_hash, signing_digest, entry)| (EntryId { content_hash, signing_digest }, entry))
    }

    /// Visits the next `count` entries, in rotation, and returns those that were inserted before `time_us`.
    pub fn scan_old_entries(&mut self, count: usize, time_us: u64) -> Vec<EntryId> {
        let (start_index, skipped_count) = self.scan_start;
        let mut rest = self.entries.list_entries(start_index).skip(skipped_count);
        let visited = Vec::from_iter(rest.by_ref().take(count));
        self.scan_start = rest.next().map_or((0, 0), |(next_index, ..)| {
            let copy_count = visited.iter().filter(|(index, ..)| *index == next_index).count();
            (next_index, copy_count + if next_index == start_index { skipped_count } else { 0 })
        });
        let old = visited.into_iter().filter(|(.., entry)| entry.inserted_us < time_us);
        old.map(|(_, content_hash, signing_digest, _)| EntryId { content_hash, signing_digest }).collect()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_debtors(&self) -> &BTreeMap<BankId, Debtor> {
        &self.debtors
    }

    pub fn contains_id_key(&self, key: &BatchKey) -> bool {
        self.id_records.contains_key(key)
    }

    /// Returns the entry with `key`, and with `link_number` if that is given, that was placed last. It may have
    /// another state by now.
    pub fn find_last_placed(&self, key: BatchKey, link_number: Option<u64>) -> Option<&Entry> {
        self.find_entry(match link_number {
            Some(number) => self.placed_links.get(&(key, number))?,
            None => self.id_records.get(&key)?.last_placed.as_ref()?,
        })
    }

    /// Returns the entries that wait for the commit of `key`.
    pub fn list_successors(&self, key: BatchKey) -> impl Iterator<Item = EntryId> {
        let dependencies = self.dependencies.range((key, None, None, EntryId::build_lowest(Hash::ZERO))..);
        dependencies.take_while(move |(other, ..)| *other == key).map(|(.., id)| *id)
    }

    /// Returns the successors that follow this copy of `batch`. `class` is that of a [`Dependency`].
    fn collect_successors(&self, batch: &SignedBatch, class: Option<SizeClass>) -> Vec<EntryId> {
        let key = batch.get_id_key();
        let list_dependencies = |number| {
            let dependencies =
                self.dependencies.range((key, number, class, EntryId::build_lowest(Hash::ZERO))..);
            dependencies.take_while(move |other| (other.0, other.1, other.2) == (key, number, class))
        };
        list_satisfied_numbers(batch).flat_map(list_dependencies).map(|(.., id)| *id).collect()
    }

    pub fn list_blocked_successors(&self, batch: &SignedBatch) -> Vec<EntryId> {
        self.collect_successors(batch, Some(SizeClass::from_batch(batch)))
    }

    /// Returns the successors of `batch` that are not blocked.
    pub fn list_released_successors(&self, batch: &SignedBatch) -> Vec<EntryId> {
        self.collect_successors(batch, None)
    }

    /// Returns the entries, inserted by `time_us`, that follow no orderable entry. That includes cycles.
    pub fn list_orphans(&self, time_us: u64) -> Vec<EntryId> {
        let is_orderable =
            |key: &BatchKey| self.id_records.get(key).is_some_and(|record| record.orderable_count > 0);
        let mut keys = Vec::from_iter(self.dependencies.iter().map(|(key, ..)| *key).filter(is_orderable));
        let mut reached = HashSet::default();
        while let Some(key) = keys.pop() {
            // Any number of entries can share an id.
            if reached.insert(key) {
                keys.extend(
                    self.list_successors(key).filter_map(|id| Some(self.find_entry(&id)?.batch.get_id_key())),
                );
            }
        }
        let orphans = self.dependencies.iter().filter(|(key, ..)| !reached.contains(key));
        orphans
            .map(|(.., id)| *id)
            .filter(|id| self.find_entry(id).is_some_and(|entry| entry.inserted_us <= time_us))
            .collect()
    }

    /// Returns false if the debtor has never had an entry.
    pub fn record_service(&mut self, debtor: BankId, now_us: u64) -> bool {
        self.debtors.get_mut(&debtor).map(|debtor| debtor.unserved_since_us = now_us).is_some()
    }

    pub fn count_attempt(&mut self, id: EntryId) {
        self.edit_entry(id, |entry| entry.attempt_count += 1);
    }

    pub fn mark_copy(&mut self, id: EntryId) {
        self.edit_entry(id, |entry| entry.is_copy = true);
    }

    /// Keeps only the fact that it has left this node.
    pub fn reset_attempts(&mut self, id: EntryId) {
        self.edit_entry(id, |entry| entry.attempt_count = entry.attempt_count.min(1));
    }

    /// The new entry is blocked, and has no `awaited_key`.
    pub fn insert_entry(&mut self, id: EntryId, batch: SignedBatch, clock_us: u64, now_us: u64) {
        let debtor = self.debtors.entry(batch.debtor).or_default();
        let byte_count = batch.get_encoded_length() + OVERHEAD_BYTES;
        debtor.byte_counts[SizeClass::from_batch(&batch) as usize] += byte_count;
        self.byte_count += byte_count;
        let record = self.id_records.entry(batch.get_id_key()).or_default();
        record.entry_count += 1;
        record.orderable_count += 1;
        self.next_sequence += 1;
        let entry = Entry {
            batch,
            state: State::Blocked,
            awaited_key: None,
            sequence: self.next_sequence,
            inserted_us: now_us,
            inserted_clock_us: clock_us,
            attempt_count: 0,
            last_carrier: None,
            is_copy: false,
        };
        self.entries.insert(id.content_hash, id.signing_digest, entry);
    }

    pub fn set_lacks_predecessor(&mut self, id: EntryId, lacks_predecessor: bool) {
        let Some(entry) = self.entries.get_mut(&id.content_hash, id.signing_digest) else { return };
        let record =
            self.id_records.get_mut(&entry.batch.get_id_key()).expect("each entry's id has a record");
        entry.build_dependency(id).inspect(|dependency| _ = self.dependencies.remove(dependency));
        record.orderable_count -= usize::from(entry.awaited_key.is_none());
        entry.awaited_key = lacks_predecessor.then(|| entry.batch.get_predecessor_key()).flatten();
        record.orderable_count += usize::from(entry.awaited_key.is_none());
        self.dependencies.extend(entry.build_dependency(id));
    }

    /// `None` removes the entry. Returns its batch and its previous state.
    pub fn set_state(
        &mut self,
        id: EntryId,
        state: Option<State>,
        now_us: u64,
    ) -> Option<(SignedBatch, State)> {
        let entry = self.entries.get_mut(&id.content_hash, id.signing_digest)?;
        let (batch, previous) = (entry.batch.clone(), entry.state);
        entry.build_dependency(id).inspect(|dependency| _ = self.dependencies.remove(dependency));
        let (class, key) = (SizeClass::from_batch(&batch) as usize, batch.get_id_key());
        let debtor = self.debtors.get_mut(&batch.debtor).expect("each entry's debtor has a record");
        let record = self.id_records.get_mut(&key).expect("each entry's id has a record");
        let is_active = state.is_some_and(|state| state.is_active());
        if is_active && debtor.active_counts == [0; 2] {
            debtor.unserved_since_us = now_us;
        }
        debtor.active_counts[class] += usize::from(is_active);
        debtor.active_counts[class] -= usize::from(previous.is_active());
        let link_key = batch.chain_link.map(|link| (key, link.number));
        if let Some(state) = state {
            entry.state = state;
            self.dependencies.extend(entry.build_dependency(id));
            if let State::Placed { carrier, .. } = state {
                (record.last_placed, entry.last_carrier) = (Some(id), Some(carrier));
                self.placed_links.extend(link_key.map(|link_key| (link_key, id)));
            }
        } else {
            let byte_count = batch.get_encoded_length() + OVERHEAD_BYTES;
            debtor.byte_counts[class] -= byte_count;
            self.byte_count -= byte_count;
            record.entry_count -= 1;
            record.orderable_count -= usize::from(entry.awaited_key.is_none());
            if record.entry_count == 0 {
                self.id_records.remove(&key);
            }
            if let Some(link_key) = link_key.filter(|link_key| self.placed_links.get(link_key) == Some(&id)) {
                self.placed_links.remove(&link_key);
            }
            self.entries.remove(&id.content_hash, id.signing_digest);
        }
        Some((batch, previous))
    }
}
