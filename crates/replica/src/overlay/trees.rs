//! Routes cuts and certificates down the trees of the [`Overlay`](super::table::Overlay), and votes up.
//!
//! No voting rule depends on a hub: each voter verifies every batch, block and certificate itself.

use std::sync::Arc;

use meridel_types::{BankId, Statement, StatementKind, VoterIndex};

use crate::{
    Aggregate, Channel, ChildCut, Cut, Fallible, Message, PullResponse, Replica, SizeClass, Store,
    data_path::lanes::RangeContent,
    ordering::chain::compute_block_key,
    overlay::{collector::Collector, table::Overlay},
    replica::Disposition,
};

impl<S: Store> Replica<S> {
    /// Runs at a start, and in each new epoch.
    pub(crate) fn rebuild_overlay(&mut self) {
        let (membership, own_bank) = (&self.epoch.membership, self.config.bank);
        let hub_count = self.config.settings.hub_count.filter(|_| self.are_lanes_selected);
        self.overlay = Overlay::new(&self.epoch.members, membership, hub_count, own_bank);
        let is_hub = self.overlay.has_trees() && self.overlay.get_parent().is_none();
        let subtree = self.overlay.get_children().iter().chain(is_hub.then_some(&own_bank));
        self.collector = Collector::new(subtree.filter_map(|bank| membership.find_index(*bank)));
    }

    pub(crate) fn get_other_hubs(&self) -> &[BankId] {
        self.overlay.get_other_hubs(&self.epoch.other_voters)
    }

    /// Returns the other hubs, and the leader if it is none.
    pub(crate) fn list_hubs_and_leader(&self, leader: BankId) -> Vec<BankId> {
        let mut banks = self.get_other_hubs().to_vec();
        banks.extend((leader != self.config.bank && !banks.contains(&leader)).then_some(leader));
        banks
    }

    /// `build_message` is called only if there is a child, apart from the leader of `view`, which needs nothing.
    pub(crate) fn send_to_children(&mut self, view: u64, build_message: impl FnOnce() -> Message) {
        if !self.overlay.get_children().is_empty() && !self.log.is_replaying {
            let leader = self.epoch.find_leader(view);
            let children =
                self.overlay.get_children().iter().copied().filter(|bank| *bank != leader).collect();
            self.send_message(children, build_message());
        }
    }

    /// Runs once `contents` have given the block of `cut`.
    pub(crate) fn send_child_cut(&mut self, cut: &Cut, contents: &[RangeContent]) {
        self.send_to_children(cut.proposal.header.view, || {
            let small = contents.iter().filter(|content| content.range.lane.class == SizeClass::Small);
            let header = &cut.proposal.header;
            let ranges = small.map(|content| (content.range, content.batches.clone())).collect();
            let ranges = PullResponse { height: header.height, hash: header.compute_hash(), ranges };
            Message::ChildCut(Arc::new(ChildCut { cut: Arc::new(cut.clone()), ranges }))
        });
    }

    pub(crate) fn handle_child_cut(
        &mut self,
        sender: BankId,
        message: &Arc<ChildCut>,
    ) -> Fallible<Disposition> {
        let key = compute_block_key(&message.cut.proposal.header);
        if Some(sender) != self.overlay.get_parent() || self.pulls.has_cut(key) {
            return Ok(Disposition::Done);
        }
        let disposition = self.accept_cut(sender, &message.cut)?;
        if self.pulls.has_cut(key) {
            self.pulls.record_parent(key, sender);
            self.handle_pull_response(sender, &message.ranges);
            self.refund_peer(sender, Channel::Payload, borsh::object_length(&**message).unwrap_or(0));
        }
        Ok(disposition)
    }

    /// Runs for each first vote of a voter, also this node's.
    pub(crate) fn collect_subtree_vote(&mut self, voter: VoterIndex, statement: &Statement) {
        if self.overlay.has_trees() {
            let is_held = self.holds_block_of(statement);
            self.collector.record_vote(voter, statement, is_held, self.now.monotonic_us);
        }
    }

    fn holds_block_of(&self, statement: &Statement) -> bool {
        let chain_id = self.epoch.membership.get_chain_id();
        let block = self.chain.find_block((statement.height, statement.block_hash));
        block.is_some_and(|block| {
            block.proposal.header.build_statement(chain_id, statement.kind) == *statement
        })
    }

    /// Sends the subtree's votes that are due, and returns when the next ones are.
    pub(crate) fn send_subtree_votes(&mut self) -> Option<u64> {
        let now_us = self.now.monotonic_us;
        for (statement, voters) in self.collector.take_due_votes(self.compute_tally_floor(), now_us) {
            let recipients = self.list_hubs_and_leader(self.epoch.find_leader(statement.view));
            if statement.kind == StatementKind::Prepare {
                recipients.iter().for_each(|bank| self.packets.schedule_packet(*bank, now_us));
            }
            self.send_aggregate(statement, &voters, recipients);
        }
        self.collector.find_deadline_us()
    }

    /// An aggregate may name only its sender's subtree, so a false one cannot shut out another hub's.
    pub(crate) fn handle_subtree_votes(
        &mut self,
        sender: BankId,
        aggregate: &Aggregate,
    ) -> Fallible<Disposition> {
        let (&Aggregate { statement, ref votes }, table) = (aggregate, self.overlay.get_table());
        let Some(hub) = self.epoch.membership.find_index(sender) else { return Ok(Disposition::Done) };
        if statement.kind == StatementKind::Proposal
            || !votes.signers.iter().all(|voter| table.is_in_subtree(hub.into(), voter.into()))
            || !self.is_new_certificate(statement.kind, statement.get_rank())
        {
            return Ok(Disposition::Done);
        }
        if !self.holds_block_of(&statement) {
            return Ok(Disposition::Deferred);
        }
        if self.epoch.tally.record_aggregate(&self.epoch.membership, hub, statement, votes) {
            self.certify_block((statement.height, statement.block_hash), statement.kind)?;
        }
        Ok(Disposition::Done)
    }
}
