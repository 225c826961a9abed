//! Chooses the parents to replace although their votes arrive: those that delay their subtrees, and those that
//! voters blame for lost batches or blocks. Nothing proves either, so one parent is replaced at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{overlay::table::OverlayTable, peers::rate_limit::RateLimit};

/// A replaced hub's open batches are placed again, so this bounds what false blames cost.
const ROTATION_INTERVAL_US: u64 = 500_000;
/// Replaces that interval for blamed parents, until a second after an overload.
const LOADED_INTERVAL_US: u64 = 10_000_000;
const OVERLOAD_MEMORY_US: u64 = 1_000_000;
/// The blames, and the late audits in a row, from which a parent is replaced.
const MIN_BLAME_COUNT: u32 = 3;
const MIN_LATE_COUNT: u32 = 5;
/// An older blame does not count.
const BLAME_LIFETIME_US: u64 = 5_000_000;
/// Each voter has a burst of blames, and regains one in each interval.
const BLAME_BURST: u64 = 6;
const BLAME_INTERVAL_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(super) struct Rotation {
    /// By accuser: its budget, and the time of its last blame.
    accusers: BTreeMap<usize, (RateLimit, u64)>,
    /// By parent: its blames, and the time of the last.
    blames: BTreeMap<usize, (u32, u64)>,
    late_counts: BTreeMap<usize, u32>,
    /// In the order of their last blames, so that liars cannot keep a faulty parent at the end.
    queue: VecDeque<usize>,
    next_rotation_us: u64,
    loaded_until_us: u64,
    next_loaded_rotation_us: u64,
}

impl Rotation {
    /// A voter may blame any hub, and its own parent.
    pub fn record_blame(&mut self, accuser: usize, parent: usize, table: &OverlayTable, now_us: u64) {
        let (limit, blamed_us) = self.accusers.entry(accuser).or_default();
        if !(table.is_hub(parent) || table.get_parent(accuser) == Some(parent))
            || !limit.try_acquire(now_us, BLAME_INTERVAL_US, BLAME_BURST)
        {
            return;
        }
        *blamed_us = now_us;
        let (count, last_us) = self.blames.entry(parent).or_default();
        *count = if now_us < std::mem::replace(last_us, now_us) + BLAME_LIFETIME_US { *count + 1 } else { 1 };
        if *count >= MIN_BLAME_COUNT {
            self.enqueue_parent(parent);
        }
    }

    /// Runs for each audit. `are_late` has, by voter index, whether a vote was late, or `None` if it is missing.
    pub fn record_audit(&mut self, are_late: &[Option<bool>], table: &OverlayTable) {
        // A parent delays its subtree if it is late itself, or all its children are.
        let mut are_children_late = BTreeMap::new();
        for (voter, is_late) in are_late.iter().enumerate() {
            if let Some((parent, is_late)) = table.get_parent(voter).zip(*is_late) {
                *are_children_late.entry(parent).or_insert(true) &= is_late;
            }
        }
        let is_slow =
            |voter: &usize| are_late[*voter] == Some(true) || are_children_late.get(voter) == Some(&true);
        let parents = (0..are_late.len()).filter(|voter| !table.is_leaf(*voter));
        let slow =
            parents.filter(|voter| is_slow(voter) && !table.get_parent(*voter).as_ref().is_some_and(is_slow));
        self.late_counts =
            slow.map(|voter| (voter, self.late_counts.get(&voter).unwrap_or(&0) + 1)).collect();
    }

    pub fn record_overload(&mut self, now_us: u64) {
        if now_us >= std::mem::replace(&mut self.loaded_until_us, now_us + OVERLOAD_MEMORY_US) {
            self.next_loaded_rotation_us = now_us + LOADED_INTERVAL_US;
        }
    }

    fn enqueue_parent(&mut self, parent: usize) {
        if !self.queue.contains(&parent) {
            self.queue.push_back(parent);
        }
    }

    /// Returns the parents to replace now: all that wait if more than `fault_bound` voters have blamed one lately.
    pub fn take_due_parents(
        &mut self,
        is_replaceable: impl Fn(usize) -> bool,
        fault_bound: usize,
        now_us: u64,
    ) -> BTreeSet<usize> {
        self.queue.retain(|parent| is_replaceable(*parent));
        if now_us < self.next_rotation_us {
            return BTreeSet::new();
        }
        let recent = self.accusers.values().filter(|(_, us)| *us > 0 && now_us < us + BLAME_LIFETIME_US);
        let mut count = if recent.count() > fault_bound { self.queue.len() } else { self.queue.len().min(1) };
        if now_us < self.loaded_until_us {
            count = count.min(usize::from(now_us >= self.next_loaded_rotation_us));
            self.next_loaded_rotation_us += count as u64 * LOADED_INTERVAL_US;
            // Only the last blames count, so that the end of the overload does not replace every hub.
            self.queue.drain(..self.queue.len().saturating_sub(1));
        }
        let slow = self
            .late_counts
            .iter()
            .filter(|(voter, count)| **count >= MIN_LATE_COUNT && is_replaceable(**voter));
        let slowest = slow.max_by_key(|(_, count)| **count).map(|(voter, _)| *voter);
        let parents = BTreeSet::from_iter(self.queue.drain(..count).chain(slowest));
        for parent in &parents {
            self.blames.remove(parent);
            self.late_counts.remove(parent);
            self.next_rotation_us = now_us + ROTATION_INTERVAL_US;
        }
        parents
    }

    /// Runs after a stall, which has made correct voters blame correct parents.
    pub fn forget_blames(&mut self) {
        (self.blames, self.queue) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trees are `048c 159 26a 37b`, and f is 3. Each blame has its time in ms, its accuser and its parent.
    #[test]
    fn blamed_parents_are_replaced_one_at_a_time_unless_more_than_f_voters_blame() {
        let repeat = |accuser, parent, count| vec![(100, accuser, parent); count];
        type Rotations<'a> = &'a [(u64, &'a [usize])];
        let cases: [(_, Rotations<'_>); 7] = [
            (repeat(5, 1, 2), &[]),
            (repeat(5, 1, 3), &[(100, &[1])]),
            (repeat(5, 9, 3), &[]),
            (vec![(100, 5, 1), (100, 5, 1), (5_100, 5, 1)], &[]),
            ([repeat(5, 2, 3), repeat(6, 1, 3)].concat(), &[(100, &[2]), (600, &[1])]),
            ([repeat(5, 1, 3), repeat(5, 2, 3), repeat(5, 3, 3)].concat(), &[(100, &[1]), (600, &[2])]),
            (
                [repeat(5, 1, 3), repeat(6, 2, 3), repeat(7, 3, 3), repeat(8, 0, 1)].concat(),
                &[(100, &[1, 2, 3])],
            ),
        ];
        for (blames, expected) in cases {
            let (mut rotation, table) = (Rotation::default(), OverlayTable::build_first(13, 4));
            let mut rotations = Vec::new();
            for time_ms in (0..6_000).step_by(100) {
                for (_, accuser, parent) in blames.iter().filter(|blame| blame.0 == time_ms) {
                    rotation.record_blame(*accuser, *parent, &table, 1000 * time_ms);
                }
                let parents = Vec::from_iter(rotation.take_due_parents(|_| true, 3, 1000 * time_ms));
                rotations.extend((!parents.is_empty()).then_some((time_ms, parents)));
            }
            let expected =
                Vec::from_iter(expected.iter().map(|(time_ms, parents)| (*time_ms, parents.to_vec())));
            assert_eq!(rotations, expected, "{blames:?}");
        }
    }

    #[test]
    fn under_overload_blames_replace_one_parent_in_ten_seconds() {
        let (mut rotation, table) = (Rotation::default(), OverlayTable::build_first(13, 4));
        let review_second = |second: &u64| {
            rotation.record_overload(second * 999_000 + 1);
            (4..13).for_each(|accuser| {
                rotation.record_blame(accuser, accuser % 2, &table, second * 999_000 + 1)
            });
            rotation.take_due_parents(|_| true, 3, second * 999_000 + 1).len() == 1
        };
        assert_eq!(Vec::from_iter((0..25).filter(review_second)), [11, 21]);
    }

    /// Hub 0 has the children 1 and 2, which have the children 3 and 5, and 4 and 6. An `l` is late, and `-` missing.
    #[test]
    fn the_highest_parent_of_a_late_subtree_is_replaced() {
        for (votes, audit_count, expected) in [
            ("lllllll", 4, None),
            ("lllllll", 5, Some(0)),
            (".llllll", 5, Some(0)),
            (".l.l.l.", 5, Some(1)),
            ("....l.-", 5, Some(2)),
            ("....l..", 5, None),
            (".------", 5, None),
        ] {
            let (mut rotation, table) = (Rotation::default(), OverlayTable::build_first(7, 1));
            let are_late = Vec::from_iter(votes.chars().map(|vote| (vote != '-').then_some(vote == 'l')));
            (0..audit_count).for_each(|_| rotation.record_audit(&are_late, &table));
            assert_eq!(rotation.take_due_parents(|_| true, 2, 0).pop_first(), expected, "{votes}");
        }
    }
}
