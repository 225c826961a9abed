//! Returns votes along the path that the leader's message took, combined by each relay, so that the
//! leader receives a few messages for each relay instead of one for each voter.
//!
//! A relay can lose or delay votes, and the leader then repeats its message on another path. The
//! leader verifies the certificate that it builds, so no voting rule depends on a relay.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{BankId, Header, Rank, Statement, StatementKind, VoterIndex};

use crate::{Aggregate, Fallible, Message, Replica, Store, Vote};

/// A relay waits for slow voters for this fraction of the view timeout.
const WAITS_PER_TIMEOUT: u64 = 32;

type VoteKey = (Rank, StatementKind);

#[derive(Debug, Default)]
struct ReturnPath {
    /// The nodes that sent the message which the vote answers.
    senders: BTreeSet<BankId>,
    vote: Option<Vote>,
}

#[derive(Debug)]
struct Collection {
    statement: Statement,
    awaited: BTreeSet<VoterIndex>,
    /// The votes in the tally that the leader has not been sent.
    received: Vec<VoterIndex>,
    deadline_us: Option<u64>,
}

/// The state of one view. Its entries are of uncommitted blocks that this node holds.
#[derive(Debug, Default)]
pub(crate) struct Aggregation {
    return_paths: BTreeMap<VoteKey, ReturnPath>,
    collections: BTreeMap<VoteKey, Collection>,
}

impl<S: Store> Replica<S> {
    fn has_relayed_votes(&self, header: &Header) -> bool {
        self.uses_relays()
            && header.view == self.view.number
            && self.chain.get_blocks().any(|block| block.proposal.header == *header)
    }

    /// Notes that `sender` has asked for a vote of `kind`. A repeated request gets the vote again.
    pub(crate) fn record_return_path(&mut self, sender: BankId, header: &Header, kind: StatementKind) {
        if self.has_relayed_votes(header) {
            let path = self.view.aggregation.return_paths.entry((header.get_rank(), kind)).or_default();
            path.senders.insert(sender);
            if let Some(vote) = path.vote {
                self.send_to(sender, Message::Vote(Box::new(vote)));
            }
        }
    }

    /// Keeps `vote` for repeated requests, and returns the nodes that have asked for it so far.
    pub(crate) fn take_return_path(&mut self, vote: Vote) -> Option<Vec<BankId>> {
        let key = (vote.statement.get_rank(), vote.statement.kind);
        let path = self.view.aggregation.return_paths.entry(key).or_default();
        path.vote = Some(vote);
        (!path.senders.is_empty()).then(|| std::mem::take(&mut path.senders).into_iter().collect())
    }

    /// Runs at a relay that passes on a message which `recipients` answer with votes of `kind`.
    pub(crate) fn open_collection(&mut self, header: &Header, kind: StatementKind, recipients: &[BankId]) {
        if recipients.is_empty() || !self.has_relayed_votes(header) {
            return;
        }
        let membership = &self.epoch.membership;
        let statement = header.build_statement(membership.get_chain_id(), kind);
        let collection =
            self.view.aggregation.collections.entry((header.get_rank(), kind)).or_insert(Collection {
                statement,
                awaited: BTreeSet::new(),
                received: Vec::new(),
                deadline_us: None,
            });
        let connected = recipients.iter().filter(|bank| self.peers.is_connected(**bank));
        collection.awaited.extend(connected.filter_map(|bank| membership.find_index(*bank)));
    }

    pub(crate) fn collect_vote(&mut self, voter: VoterIndex, statement: &Statement) {
        let (now_us, key) = (self.now.monotonic_us, (statement.get_rank(), statement.kind));
        if !self.view.aggregation.collections.contains_key(&key) {
            return;
        }
        let wait_us = self.compute_base_timeout_us() / WAITS_PER_TIMEOUT;
        if let Some(collection) = self.view.aggregation.collections.get_mut(&key)
            && collection.awaited.remove(&voter)
        {
            collection.received.push(voter);
            // Seven eighths of every group exceed the default quorum, so the slowest voters are spared.
            let is_enough = collection.received.len() >= 7 * collection.awaited.len();
            let deadline_us = collection.deadline_us.unwrap_or(now_us + wait_us);
            collection.deadline_us = Some(if is_enough { now_us } else { deadline_us });
        }
    }

    /// Sends the collected votes that are due, and returns when the next ones are.
    pub(crate) fn send_aggregates(&mut self) -> Option<u64> {
        let (now_us, committed_rank) = (self.now.monotonic_us, self.chain.root.get_rank());
        self.view.aggregation.return_paths.retain(|(rank, _), _| *rank > committed_rank);
        let mut collections = std::mem::take(&mut self.view.aggregation.collections);
        collections.retain(|&(rank, kind), _| self.epoch.is_new_certificate(&self.chain, kind, rank));
        for collection in collections.values_mut() {
            if collection.deadline_us.take_if(|deadline_us| now_us >= *deadline_us).is_some() {
                self.send_aggregate(collection.statement, &std::mem::take(&mut collection.received));
            }
        }
        self.view.aggregation.collections = collections;
        self.view.aggregation.collections.values().filter_map(|collection| collection.deadline_us).min()
    }

    /// Runs before a relay adopts a certificate that it has built itself, whose votes the leader still lacks.
    pub(crate) fn flush_collection(&mut self, rank: Rank, kind: StatementKind) {
        if let Some(collection) = self.view.aggregation.collections.remove(&(rank, kind)) {
            self.send_aggregate(collection.statement, &collection.received);
        }
    }

    /// Sends only valid votes, because the leader blames the relay for an invalid aggregate.
    fn send_aggregate(&mut self, statement: Statement, voters: &[VoterIndex]) {
        let find_vote = |&voter: &VoterIndex| {
            let signed = self.epoch.tally.find_statement(statement.get_rank(), statement.kind, voter)?;
            (signed.statement == statement).then_some((voter, signed.signature))
        };
        let mut votes: Vec<_> = voters.iter().filter_map(find_vote).collect();
        while !votes.is_empty() {
            match self.epoch.membership.aggregate_votes(&statement.compute_digest(), votes.clone()) {
                Ok(votes) => {
                    self.count_event("sent_aggregates");
                    let aggregate = Box::new(Aggregate { statement, votes });
                    return self.send_to(self.view.leader, Message::Aggregate(aggregate));
                }
                Err(invalid_voters) => {
                    votes.retain(|(voter, _)| !invalid_voters.contains(voter));
                    self.ban_voters(invalid_voters, "invalid vote");
                }
            }
        }
    }

    /// Runs at the leader.
    pub(crate) fn handle_aggregate(&mut self, sender: BankId, aggregate: &Aggregate) -> Fallible {
        let (statement, membership) = (aggregate.statement, &self.epoch.membership);
        let key = (statement.height, statement.block_hash);
        if self.view.relaying.accepts_aggregates(sender)
            && statement.kind != StatementKind::Proposal
            && let Some(relay) = membership.find_index(sender)
            && let Some(block) = self.chain.find_block(key)
            && block.proposal.header.build_statement(membership.get_chain_id(), statement.kind) == statement
            && statement.view == self.view.number
            && self.epoch.tally.record_aggregate(membership, relay, statement, &aggregate.votes)
        {
            self.certify_block(key, statement.kind)?;
        }
        Ok(())
    }

    /// Handles the senders of votes or aggregates whose signatures are invalid.
    pub(crate) fn reject_votes(&mut self, senders: Vec<VoterIndex>) {
        senders.iter().for_each(|sender| self.view.relaying.ban_relay(self.epoch.get_bank(*sender)));
        self.ban_voters(senders, "invalid vote");
    }
}
