//! Sends a block a second time only to a node that has been offered it and says that it lacks it.

use std::{collections::BTreeSet, sync::Arc};

use meridel_types::{BankId, Hash, Header, StatementKind};

use crate::{
    Message, Proposal, Relayed, Replica, Store,
    chain::{BlockKey, MAX_VIEW_DEPTH, compute_block_key},
    replica::Disposition,
};

/// The state of one view. Its entries are each a height and a peer.
#[derive(Debug, Default)]
pub(crate) struct BlockRepair {
    /// No other request is served, so a member cannot have blocks copied at will.
    offers: BTreeSet<(u64, BankId)>,
    served: BTreeSet<(u64, BankId)>,
    requests: BTreeSet<(u64, BankId)>,
}

impl BlockRepair {
    pub fn record_offers(&mut self, message: &Relayed, recipients: &[BankId]) {
        if let Relayed::BlockOffer(_) | Relayed::CompactProposal(_) = message {
            self.offers.extend(recipients.iter().map(|bank| (message.get_header().height, *bank)));
        }
    }

    pub fn prune_through(&mut self, committed_height: u64) {
        for entries in [&mut self.offers, &mut self.served, &mut self.requests] {
            entries.retain(|(height, _)| *height > committed_height);
        }
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn send_relayed(&mut self, recipients: Vec<BankId>, message: &Relayed) {
        self.view.block_repair.record_offers(message, &recipients);
        self.send_message(recipients, message.to_message());
    }

    /// Stays deferred until the block is held, so that a relay then passes on the offer.
    pub(crate) fn handle_block_offer(&mut self, sender: BankId, header: &Header) -> Disposition {
        let root_height = self.chain.root.get_rank().height;
        let (height, hash) = compute_block_key(header);
        if header.view != self.view.number
            || !(root_height + 1..root_height + 2 * MAX_VIEW_DEPTH as u64).contains(&height)
        {
            return Disposition::Done;
        }
        if self.chain.find_block((height, hash)).is_some() {
            self.record_return_path(sender, header, StatementKind::Prepare);
            return Disposition::Done;
        }
        // A copy may be waiting for its parent. If it is forged, the next retry of this offer asks.
        if !self.view.block_repair.requests.contains(&(height, sender))
            && !self.has_deferred_block((height, hash))
        {
            self.view.block_repair.requests.insert((height, sender));
            self.send_to(sender, Message::BlockRequest { height, hash });
            self.count_event("block_requests");
        }
        Disposition::Deferred
    }

    pub(crate) fn has_deferred_block(&self, key: BlockKey) -> bool {
        let is_copy = |proposal: &Proposal| {
            proposal.header.height == key.0 && compute_block_key(&proposal.header) == key
        };
        self.deferred.get_messages().any(|message| match message {
            Message::Proposal(proposal) => is_copy(proposal),
            Message::Relay(relay) => {
                matches!(&relay.message, Relayed::Proposal(proposal) if is_copy(proposal))
            }
            _ => false,
        })
    }

    pub(crate) fn handle_block_request(&mut self, sender: BankId, height: u64, hash: Hash) {
        let repair = &mut self.view.block_repair;
        if let Some(block) = self.chain.find_block((height, hash))
            && !self.epoch.signer.has_timed_out()
            && repair.offers.contains(&(height, sender))
            && repair.served.insert((height, sender))
        {
            self.send_to(sender, Message::Proposal(Arc::clone(&block.proposal)));
            self.view.relaying.blame_relay(height, sender);
        } else {
            self.serve_block_pull(sender, (height, hash));
        }
    }
}
