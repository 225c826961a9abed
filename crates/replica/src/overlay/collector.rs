//! Decides when a hub combines the votes of its subtree. It waits briefly for the rest, but not for a silent voter.

use std::collections::BTreeMap;

use meridel_types::{Rank, Statement, StatementKind, VoterIndex};

/// Counts from the first vote that has not been sent.
const MAX_WAIT_US: u64 = 20_000;
/// A voter is silent once it has missed an aggregate this long ago, and has not voted since.
const SILENCE_US: u64 = 300_000;

#[derive(Debug)]
struct Collection {
    statement: Statement,
    /// Every voter that has voted, of which the first `sent_count` are in an aggregate.
    voters: Vec<VoterIndex>,
    sent_count: usize,
    deadline_us: u64,
}

/// The state of one epoch.
#[derive(Debug, Default)]
pub(crate) struct Collector {
    /// The hub and its children, each with the time of the first aggregate that has lacked it since its last vote.
    subtree: BTreeMap<VoterIndex, Option<u64>>,
    collections: BTreeMap<(Rank, StatementKind), Collection>,
}

impl Collector {
    pub fn new(subtree: impl Iterator<Item = VoterIndex>) -> Self {
        Self { subtree: subtree.map(|voter| (voter, None)).collect(), collections: BTreeMap::new() }
    }

    /// Only a vote on a block that this node holds may open a collection, which bounds their number.
    pub fn record_vote(
        &mut self,
        voter: VoterIndex,
        statement: &Statement,
        is_block_held: bool,
        now_us: u64,
    ) {
        let Some(missed_us) = self.subtree.get_mut(&voter) else { return };
        *missed_us = None;
        let key = (statement.get_rank(), statement.kind);
        if is_block_held {
            let collection =
                Collection { statement: *statement, voters: Vec::new(), sent_count: 0, deadline_us: 0 };
            self.collections.entry(key).or_insert(collection);
        }
        if let Some(collection) = self.collections.get_mut(&key)
            && collection.statement == *statement
            && !collection.voters.contains(&voter)
        {
            if collection.voters.len() == collection.sent_count {
                collection.deadline_us = now_us + MAX_WAIT_US;
            }
            collection.voters.push(voter);
        }
    }

    /// Returns the votes that are due, which are disjoint from all earlier ones. Forgets those below `floor`.
    pub fn take_due_votes(&mut self, floor: Rank, now_us: u64) -> Vec<(Statement, Vec<VoterIndex>)> {
        self.collections.retain(|(rank, _), _| *rank >= floor);
        let mut due = Vec::new();
        for collection in
            self.collections.values_mut().filter(|collection| collection.voters.len() > collection.sent_count)
        {
            let missing = self.subtree.iter_mut().filter(|(voter, _)| !collection.voters.contains(voter));
            let missing = Vec::from_iter(missing.map(|(_, missed_us)| missed_us));
            let is_silent = |missed_us: &&mut Option<u64>| {
                missed_us.is_some_and(|time_us| now_us >= time_us + SILENCE_US)
            };
            if now_us >= collection.deadline_us || missing.iter().all(is_silent) {
                missing.into_iter().for_each(|missed_us| _ = missed_us.get_or_insert(now_us));
                due.push((collection.statement, collection.voters[collection.sent_count..].to_vec()));
                collection.sent_count = collection.voters.len();
            }
        }
        due
    }

    pub fn find_deadline_us(&self) -> Option<u64> {
        let waiting =
            self.collections.values().filter(|collection| collection.voters.len() > collection.sent_count);
        waiting.map(|collection| collection.deadline_us).min()
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::Hash;

    use super::*;

    fn build_statement(height: u64) -> Statement {
        Statement {
            chain_id: Hash::ZERO,
            epoch: 0,
            view: 0,
            height,
            kind: StatementKind::Prepare,
            block_hash: Hash::ZERO,
        }
    }

    /// Each vote has its time in ms, its height and its voter. Returns the time and the voters of each aggregate.
    fn collect_votes(votes: &[(u64, u64, VoterIndex)]) -> Vec<(u64, Vec<VoterIndex>)> {
        let (mut collector, mut aggregates) = (Collector::new(0..3), Vec::new());
        for time_ms in 0..1_000 {
            for &(_, height, voter) in votes.iter().filter(|vote| vote.0 == time_ms) {
                collector.record_vote(voter, &build_statement(height), true, 1_000 * time_ms);
            }
            let due = collector.take_due_votes(Rank::default(), 1_000 * time_ms);
            aggregates.extend(due.into_iter().map(|(_, voters)| (time_ms, voters)));
            assert!(collector.find_deadline_us().is_none_or(|deadline_us| deadline_us > 1_000 * time_ms));
        }
        aggregates
    }

    #[test]
    fn a_hub_waits_20_ms_for_voters_that_are_not_silent() {
        let incomplete = [(0, 1, 0), (1, 1, 1)];
        type Aggregates<'a> = &'a [(u64, &'a [VoterIndex])];
        let cases: [(&[_], Aggregates); 6] = [
            (&[(5, 1, 2)], &[(5, &[0, 1, 2])]),
            (&[(5, 1, 1), (6, 1, 7)], &[(20, &[0, 1])]),
            (&[(30, 1, 2), (31, 1, 2)], &[(20, &[0, 1]), (30, &[2])]),
            (&[(200, 2, 0), (201, 2, 1)], &[(20, &[0, 1]), (220, &[0, 1])]),
            (&[(400, 2, 0), (401, 2, 1)], &[(20, &[0, 1]), (401, &[0, 1])]),
            (&[(350, 1, 2), (400, 2, 0), (401, 2, 1)], &[(20, &[0, 1]), (350, &[2]), (420, &[0, 1])]),
        ];
        for (later, expected) in cases {
            let expected =
                Vec::from_iter(expected.iter().map(|(time_ms, voters)| (*time_ms, voters.to_vec())));
            assert_eq!(collect_votes(&[&incomplete[..], later].concat()), expected, "{later:?}");
        }
    }

    #[test]
    fn only_votes_on_one_held_block_are_combined() {
        let (mut collector, held) = (Collector::new(0..3), build_statement(1));
        let other = Statement { block_hash: Hash([1; 32]), ..held };
        for (voter, statement, is_held) in
            [(2, build_statement(9), false), (1, other, false), (0, held, true), (2, other, true)]
        {
            collector.record_vote(voter, &statement, is_held, 0);
        }
        assert_eq!(collector.take_due_votes(Rank::default(), MAX_WAIT_US), [(held, vec![0])]);
    }
}
