//! Returns each vote to the nodes that have delivered the message which it answers.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{BankId, Rank, StatementKind};

use crate::Vote;

#[derive(Debug, Default)]
struct ReturnPath {
    /// The nodes whose requests wait for the vote.
    requesters: BTreeSet<BankId>,
    vote: Option<Vote>,
    /// The leader, if it has been sent the vote before its request.
    unasked_recipient: Option<BankId>,
}

/// The state of one view. Its entries are of uncommitted blocks that this node holds.
#[derive(Debug, Default)]
pub(crate) struct ReturnPaths {
    paths: BTreeMap<(Rank, StatementKind), ReturnPath>,
}

impl ReturnPaths {
    /// Returns the vote if it has been cast, so that a repeated request gets it again.
    pub fn record_request(&mut self, sender: BankId, rank: Rank, kind: StatementKind) -> Option<Vote> {
        let path = self.paths.entry((rank, kind)).or_default();
        path.requesters.extend(path.vote.is_none().then_some(sender));
        path.vote.filter(|_| path.unasked_recipient.take_if(|bank| *bank == sender).is_none())
    }

    /// Returns the recipients of `vote`: the nodes that have asked for it, or else `leader`.
    pub fn record_vote(&mut self, vote: Vote, leader: BankId) -> Vec<BankId> {
        let path = self.paths.entry((vote.statement.get_rank(), vote.statement.kind)).or_default();
        (path.vote, path.unasked_recipient) = (Some(vote), path.requesters.is_empty().then_some(leader));
        std::mem::take(&mut path.requesters).into_iter().chain(path.unasked_recipient).collect()
    }

    pub fn prune_through(&mut self, committed_rank: Rank) {
        self.paths.retain(|(rank, _), _| *rank > committed_rank);
    }
}
