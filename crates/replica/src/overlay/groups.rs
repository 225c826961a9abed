//! The members that a relay serves with each block, and the limits on what a leader can make it send.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{BankId, Rank};

/// A repair gives a relay a second group.
const MAX_GROUP_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Content {
    Block,
    PrepareCertificate,
}

#[derive(Debug, Default)]
struct Service {
    /// By `Content`, the members that have been sent it.
    recipients: [BTreeSet<BankId>; 2],
    /// The block's other relays, if they exchange aggregates.
    peers: Vec<BankId>,
}

/// The state of one view. Its entries are of uncommitted blocks that this node holds.
#[derive(Debug, Default)]
pub(crate) struct Groups {
    services: BTreeMap<Rank, Service>,
    relayed_commit_rank: Rank,
}

impl Groups {
    /// Returns those of `recipients` that get `content` now. No member gets it twice.
    pub fn take_new_recipients(
        &mut self,
        rank: Rank,
        content: Content,
        mut recipients: Vec<BankId>,
        max_group_size: usize,
    ) -> Vec<BankId> {
        let served = &mut self.services.entry(rank).or_default().recipients[content as usize];
        recipients.retain(|bank| served.len() < MAX_GROUP_COUNT * max_group_size && served.insert(*bank));
        recipients
    }

    /// Only a block's first `peers` count.
    pub fn record_peers(&mut self, rank: Rank, peers: Vec<BankId>) {
        let service = self.services.entry(rank).or_default();
        if service.peers.is_empty() {
            service.peers = peers;
        }
    }

    pub fn get_peers(&self, rank: Rank) -> &[BankId] {
        self.services.get(&rank).map_or(&[], |service| &service.peers)
    }

    /// Returns the members that get the certificates on the block at `rank` without the leader's request.
    pub fn list_exchange_members(&self, rank: Rank) -> Vec<BankId> {
        let service = self.services.get(&rank).filter(|service| !service.peers.is_empty());
        service
            .into_iter()
            .flat_map(|service| &service.recipients[Content::Block as usize])
            .copied()
            .collect()
    }

    /// Returns false if the leader has already had a commit certificate of `rank` or above passed on.
    pub fn raise_commit_rank(&mut self, rank: Rank) -> bool {
        let previous_rank = self.relayed_commit_rank;
        self.relayed_commit_rank = previous_rank.max(rank);
        previous_rank < rank
    }

    pub fn prune_through(&mut self, committed_rank: Rank) {
        self.services.retain(|rank, _| *rank > committed_rank);
    }
}
