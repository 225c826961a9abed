//! Decides when a parent combines the votes of its subtree. It waits briefly for the rest, but not for a silent child.

use std::collections::BTreeMap;

use meridel_types::{MultiSignature, Rank, SignerSet, Statement, StatementKind, VoterIndex};

/// For each level of the subtree, from the first vote that has not been sent. A longer block interval replaces it.
const MAX_WAIT_US: u64 = 20_000;
/// A sender is silent once it has missed an aggregate this long ago, and has not voted since.
const SILENCE_US: u64 = 300_000;

/// Unverified votes of disjoint voters, each with its sender.
pub(crate) type VoteParts = Vec<(VoterIndex, MultiSignature)>;

#[derive(Debug)]
struct Collection {
    statement: Statement,
    /// Both include what has been sent.
    senders: SignerSet,
    signers: SignerSet,
    unsent: VoteParts,
    deadline_us: u64,
}

/// The state of one table.
#[derive(Debug, Default)]
pub(crate) struct Collector {
    /// The parent and its children, each with the time of the first aggregate that has lacked it since its last vote.
    senders: BTreeMap<VoterIndex, Option<u64>>,
    level_count: u64,
    block_interval_us: u64,
    collections: BTreeMap<(Rank, StatementKind), Collection>,
}

impl Collector {
    /// `level_count` is 2 if a child has children.
    pub fn new(senders: impl Iterator<Item = VoterIndex>, level_count: u64) -> Self {
        let senders = senders.map(|voter| (voter, None)).collect();
        Self { senders, level_count, ..Self::default() }
    }

    /// Slow machines lengthen the interval, and each late vote would cost them a further aggregate.
    pub fn set_block_interval_us(&mut self, interval_us: u64) {
        self.block_interval_us = interval_us;
    }

    pub fn has_sender(&self, voter: VoterIndex) -> bool {
        self.senders.contains_key(&voter)
    }

    /// `votes` must name only the subtree of `sender`. Only votes on a block that this node holds may open a
    /// collection, which bounds their number.
    pub fn record_votes(
        &mut self,
        sender: VoterIndex,
        statement: &Statement,
        votes: MultiSignature,
        is_block_held: bool,
        now_us: u64,
    ) {
        let Some(missed_us) = self.senders.get_mut(&sender) else { return };
        *missed_us = None;
        let key = (statement.get_rank(), statement.kind);
        if is_block_held {
            let (senders, signers, unsent) = Default::default();
            let collection = Collection { statement: *statement, senders, signers, unsent, deadline_us: 0 };
            self.collections.entry(key).or_insert(collection);
        }
        if let Some(collection) = self.collections.get_mut(&key)
            && collection.statement == *statement
            && votes.signers.count() > 0
            && votes.signers.iter().all(|voter| !collection.signers.contains(voter))
        {
            if collection.unsent.is_empty() {
                collection.deadline_us = now_us + self.level_count * MAX_WAIT_US.max(self.block_interval_us);
            }
            collection.senders.insert(sender);
            votes.signers.iter().for_each(|voter| _ = collection.signers.insert(voter));
            collection.unsent.push((sender, votes));
        }
    }

    /// Returns the votes that are due, which are disjoint from all earlier ones. Forgets those below `floor`.
    pub fn take_due_votes(&mut self, floor: Rank, now_us: u64) -> Vec<(Statement, VoteParts)> {
        self.collections.retain(|(rank, _), _| *rank >= floor);
        let mut due = Vec::new();
        for collection in self.collections.values_mut().filter(|collection| !collection.unsent.is_empty()) {
            let missing = self.senders.iter_mut().filter(|(voter, _)| !collection.senders.contains(**voter));
            let missing = Vec::from_iter(missing.map(|(_, missed_us)| missed_us));
            let is_silent = |missed_us: &&mut Option<u64>| {
                missed_us.is_some_and(|time_us| now_us >= time_us + SILENCE_US)
            };
            if now_us >= collection.deadline_us || missing.iter().all(is_silent) {
                missing.into_iter().for_each(|missed_us| _ = missed_us.get_or_insert(now_us));
                due.push((collection.statement, std::mem::take(&mut collection.unsent)));
            }
        }
        due
    }

    pub fn find_deadline_us(&self) -> Option<u64> {
        let waiting = self.collections.values().filter(|collection| !collection.unsent.is_empty());
        waiting.map(|collection| collection.deadline_us).min()
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{AggregateSignature, Hash};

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

    fn build_votes(voters: &[VoterIndex]) -> MultiSignature {
        MultiSignature {
            signers: voters.iter().copied().collect(),
            signature: AggregateSignature::Ed25519(Vec::new()),
        }
    }

    fn list_signers(parts: &VoteParts) -> Vec<VoterIndex> {
        parts.iter().flat_map(|(_, votes)| votes.signers.iter()).collect()
    }

    /// Each vote has its time in ms, its height and its voter. Returns the time and the voters of each aggregate.
    fn collect_votes(votes: &[(u64, u64, VoterIndex)]) -> Vec<(u64, Vec<VoterIndex>)> {
        let (mut collector, mut aggregates) = (Collector::new(0..3, 1), Vec::new());
        for time_ms in 0..1_000 {
            for &(_, height, voter) in votes.iter().filter(|vote| vote.0 == time_ms) {
                collector.record_votes(
                    voter,
                    &build_statement(height),
                    build_votes(&[voter]),
                    true,
                    1_000 * time_ms,
                );
            }
            let due = collector.take_due_votes(Rank::default(), 1_000 * time_ms);
            aggregates.extend(due.into_iter().map(|(_, parts)| (time_ms, list_signers(&parts))));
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
        let (mut collector, held) = (Collector::new(0..3, 1), build_statement(1));
        let other = Statement { block_hash: Hash([1; 32]), ..held };
        for (voter, statement, is_held) in
            [(2, build_statement(9), false), (1, other, false), (0, held, true), (2, other, true)]
        {
            collector.record_votes(voter, &statement, build_votes(&[voter]), is_held, 0);
        }
        assert_eq!(
            collector.take_due_votes(Rank::default(), MAX_WAIT_US),
            [(held, vec![(0, build_votes(&[0]))])]
        );
    }

    #[test]
    fn two_levels_wait_twice_as_long_and_take_no_voter_twice() {
        let (mut collector, statement) = (Collector::new(0..3, 2), build_statement(1));
        for (sender, voters) in [(0, &[0][..]), (1, &[1, 5]), (1, &[5, 6]), (2, &[]), (1, &[6])] {
            collector.record_votes(sender, &statement, build_votes(voters), true, 0);
        }
        assert_eq!(collector.take_due_votes(Rank::default(), 2 * MAX_WAIT_US - 1), []);
        let due = collector.take_due_votes(Rank::default(), 2 * MAX_WAIT_US);
        assert_eq!(list_signers(&due[0].1), [0, 1, 5, 6]);
    }
}
