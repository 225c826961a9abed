//! Decides when a relay combines its group's votes. It waits briefly for a slow voter, and not for a silent one.

use std::collections::BTreeMap;

use meridel_types::{Rank, Statement, StatementKind, VoterIndex};

/// From its first vote on, a group is awaited for this fraction of the view timeout.
const WAITS_PER_TIMEOUT: u64 = 32;
/// Seven eighths of every group exceed the default quorum, so the last eighth gets only this fraction of the wait.
const STRAGGLER_DIVISOR: usize = 8;

/// Votes in the tally that have not been sent.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct DueVotes {
    pub statement: Statement,
    pub voters: Vec<VoterIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Member {
    /// The relay's own vote joins an aggregate, but does not start the wait for a distant group.
    Relay,
    Active,
    Silent,
}

#[derive(Debug)]
struct Collection {
    statement: Statement,
    /// `None` once the member has voted.
    members: BTreeMap<VoterIndex, Option<Member>>,
    unsent: Vec<VoterIndex>,
    deadline_us: Option<u64>,
}

/// The state of one view. Its entries are of uncertified blocks that this node holds.
#[derive(Debug, Default)]
pub(crate) struct Collector {
    collections: BTreeMap<(Rank, StatementKind), Collection>,
}

impl Collector {
    /// Adds `members` to the voters whose votes on `statement` are collected. Each vote is collected once.
    pub fn add_members(&mut self, statement: Statement, members: impl Iterator<Item = (VoterIndex, Member)>) {
        let collection =
            Collection { statement, members: BTreeMap::new(), unsent: Vec::new(), deadline_us: None };
        let collection = self.collections.entry((statement.get_rank(), statement.kind)).or_insert(collection);
        members.for_each(|(voter, member)| _ = collection.members.entry(voter).or_insert(Some(member)));
    }

    pub fn is_collecting(&self, statement: &Statement) -> bool {
        self.collections.contains_key(&(statement.get_rank(), statement.kind))
    }

    pub fn record_vote(&mut self, voter: VoterIndex, statement: &Statement, now_us: u64, timeout_us: u64) {
        let Some(collection) = self.collections.get_mut(&(statement.get_rank(), statement.kind)) else {
            return;
        };
        let Some(member) = collection.members.get_mut(&voter).and_then(Option::take) else { return };
        collection.unsent.push(voter);
        let count_members = |kind| collection.members.values().filter(|member| **member == kind).count();
        let awaited_count = count_members(Some(Member::Active)) + count_members(Some(Member::Relay));
        let (voted_count, wait_us) = (count_members(None), timeout_us / WAITS_PER_TIMEOUT);
        let wait_us = match member {
            Member::Relay if voted_count == 1 => return,
            _ if voted_count == collection.members.len() => 0,
            Member::Relay | Member::Active if awaited_count == 0 => 0,
            _ if STRAGGLER_DIVISOR * awaited_count <= voted_count + awaited_count => {
                wait_us / STRAGGLER_DIVISOR as u64
            }
            _ => wait_us,
        };
        collection.deadline_us = Some(collection.deadline_us.unwrap_or(u64::MAX).min(now_us + wait_us));
    }

    /// Also ends the collections for which `is_needed` is false.
    pub fn take_due_votes(
        &mut self,
        now_us: u64,
        is_needed: impl Fn(StatementKind, Rank) -> bool,
    ) -> Vec<DueVotes> {
        self.collections.retain(|&(rank, kind), _| is_needed(kind, rank));
        let take_votes = |collection: &mut Collection| {
            collection.deadline_us.take_if(|deadline_us| now_us >= *deadline_us)?;
            Some(DueVotes { statement: collection.statement, voters: std::mem::take(&mut collection.unsent) })
        };
        self.collections.values_mut().filter_map(take_votes).collect()
    }

    /// Ends a collection, and returns its unsent votes.
    pub fn take_remaining_votes(&mut self, rank: Rank, kind: StatementKind) -> Option<DueVotes> {
        let Collection { statement, unsent, .. } = self.collections.remove(&(rank, kind))?;
        Some(DueVotes { statement, voters: unsent })
    }

    pub fn find_deadline_us(&self) -> Option<u64> {
        self.collections.values().filter_map(|collection| collection.deadline_us).min()
    }
}
