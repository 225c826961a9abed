//! Routes cuts and certificates down the trees of the [`Overlay`](super::table::Overlay), and votes up.
//!
//! No voting rule depends on a hub: each voter verifies every batch, block and certificate itself.

use std::sync::Arc;

use meridel_types::{BankId, MultiSignature, SignedStatement, Statement, StatementKind, VoterIndex};

use crate::{
    Aggregate, Channel, ChildCut, Cut, Fallible, Message, PullResponse, Replica, SizeClass, Store,
    data_path::lanes::RangeContent,
    ordering::chain::compute_block_key,
    overlay::{
        collector::{Collector, VoteParts},
        table::Overlay,
    },
    replica::Disposition,
};

impl<S: Store> Replica<S> {
    /// Runs at a start, and in each new epoch.
    pub(crate) fn rebuild_overlay(&mut self) {
        let (membership, own_bank) = (&self.epoch.membership, self.config.bank);
        let hub_count = self.config.settings.hub_count.filter(|_| self.are_lanes_selected);
        self.overlay = Overlay::new(membership, hub_count, own_bank, &self.overlay);
        self.reset_collector();
    }

    /// Changes the table within an epoch.
    pub(crate) fn apply_overlay(&mut self, overlay: Overlay) {
        let previous = std::mem::replace(&mut self.overlay, overlay);
        if previous.get_table() == self.overlay.get_table() {
            return;
        }
        if (previous.get_parent(), previous.get_children())
            != (self.overlay.get_parent(), self.overlay.get_children())
        {
            self.reset_collector();
        }
        self.lanes.set_table(self.overlay.get_table().clone(), self.now.monotonic_us);
        self.connect_hubs(previous.get_parent().is_none());
        self.due.deferred_retry = true;
    }

    fn reset_collector(&mut self) {
        let (children, table) = (self.overlay.get_children(), self.overlay.get_table());
        let is_hub = self.overlay.has_trees() && self.overlay.get_parent().is_none();
        let senders = children.iter().chain((is_hub || !children.is_empty()).then_some(&self.config.bank));
        let own_index = self.find_voter(self.config.bank).unwrap_or(0);
        let voters = 0..self.epoch.membership.get_voter_count();
        let subtree_size = voters.filter(|voter| table.is_in_subtree(own_index, *voter)).count();
        let level_count = 1 + u64::from(subtree_size > 1 + children.len());
        self.collector =
            Collector::new(senders.filter_map(|bank| self.epoch.membership.find_index(*bank)), level_count);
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
        let mut children = [self.overlay.get_children(), &self.list_fallback_leaves()].concat();
        if !children.is_empty() && !self.log.is_replaying {
            children.retain(|bank| *bank != self.epoch.find_leader(view));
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
        if self.pulls.has_cut(key) || key.0 <= self.chain.root.get_rank().height {
            return Ok(Disposition::Done);
        }
        // The table that makes `sender` the parent may still be on its way.
        if Some(sender) != self.overlay.get_parent()
            && sender != self.epoch.find_leader(message.cut.proposal.header.view)
        {
            return Ok(Disposition::Deferred);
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
    pub(crate) fn collect_subtree_vote(&mut self, voter: VoterIndex, signed: &SignedStatement) {
        if self.collector.has_sender(voter) {
            let (votes, is_held) =
                (MultiSignature::from_vote(voter, signed.signature), self.holds_block_of(&signed.statement));
            self.collector.record_votes(voter, &signed.statement, votes, is_held, self.now.monotonic_us);
        }
    }

    /// Runs with this node's own vote. A child that leads has voted before this node held the block.
    pub(crate) fn collect_leader_vote(&mut self, statement: &Statement) {
        let leader = self.epoch.find_leader_index(statement.view);
        if self.collector.has_sender(leader)
            && let Some(&signed) =
                self.epoch.tally.find_statement(statement.get_rank(), statement.kind, leader)
        {
            self.collect_subtree_vote(leader, &signed);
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
        if self.overlay.has_trees() {
            self.collector.set_block_interval_us(self.choose_block_interval_us());
        }
        for (statement, parts) in self.collector.take_due_votes(self.compute_tally_floor(), now_us) {
            // Only the leader, which looks for missing voters, has a use for a child's votes after the certificate.
            let is_late = !self.is_new_certificate(statement.kind, statement.get_rank())
                && parts.iter().all(|(sender, _)| self.epoch.get_bank(*sender) != self.config.bank);
            let leader = self.epoch.find_leader(statement.view);
            if is_late && (statement.kind == StatementKind::Commit || leader == self.config.bank) {
                continue;
            }
            let Some(votes) = self.combine_valid_votes(&statement, parts) else { continue };
            let recipients = match self.overlay.get_parent() {
                Some(parent) => vec![parent],
                None if is_late => vec![leader],
                None => {
                    let banks = self.list_hubs_and_leader(leader);
                    banks.iter().for_each(|bank| self.packets.schedule_packet(*bank, now_us));
                    banks
                }
            };
            self.count_event("sent_aggregates");
            self.send_message(recipients, Message::Aggregate(Box::new(Aggregate { statement, votes })));
        }
        self.collector.find_deadline_us()
    }

    /// Leaves out the invalid `parts` and bans their senders, because the recipients would blame this node.
    fn combine_valid_votes(&mut self, statement: &Statement, mut parts: VoteParts) -> Option<MultiSignature> {
        while !parts.is_empty() {
            let votes = Vec::from_iter(parts.iter().map(|(_, votes)| votes));
            match self.epoch.membership.combine_multisignatures(&statement.compute_digest(), &votes) {
                Ok(votes) => return Some(votes),
                Err(indexes) if indexes.is_empty() => break,
                Err(indexes) => {
                    let senders = Vec::from_iter(indexes.into_iter().map(|index| parts[index].0));
                    parts.retain(|(sender, _)| !senders.contains(sender));
                    self.ban_voters(senders, "invalid vote");
                }
            }
        }
        None
    }

    /// An aggregate counts only from a hub or a child, and may name only its sender's subtree. So a false one cannot
    /// shut out another's.
    pub(crate) fn handle_subtree_votes(
        &mut self,
        sender: BankId,
        aggregate: &Aggregate,
    ) -> Fallible<Disposition> {
        let (&Aggregate { statement, ref votes }, table) = (aggregate, self.overlay.get_table());
        let Some(root) = self.epoch.membership.find_index(sender) else { return Ok(Disposition::Done) };
        if statement.kind == StatementKind::Proposal || statement.get_rank() < self.compute_tally_floor() {
            return Ok(Disposition::Done);
        }
        let (key, is_child) = ((statement.height, statement.block_hash), self.collector.has_sender(root));
        let is_new = self.is_new_certificate(statement.kind, statement.get_rank());
        // The table that gives `sender` these voters may still be on its way.
        let retry = if is_new { Disposition::Deferred } else { Disposition::Done };
        if !(is_child || table.is_hub(root.into()))
            || !votes.signers.iter().all(|voter| table.is_in_subtree(root.into(), voter.into()))
        {
            return Ok(retry);
        }
        self.record_tree_votes(sender, &statement, votes.signers.iter());
        let is_held = self.holds_block_of(&statement);
        if !is_held && self.answer_conflicting_vote(sender, &statement) {
            return Ok(Disposition::Done);
        }
        if is_child {
            self.collector.record_votes(root, &statement, votes.clone(), is_held, self.now.monotonic_us);
        }
        if !is_held
            && is_new
            && statement.kind == StatementKind::Prepare
            && self.is_pullable(statement.get_rank())
        {
            self.pulls.record_vote(key, sender, self.now.monotonic_us);
        }
        if !is_held || !is_new {
            return Ok(retry);
        }
        if self.epoch.tally.record_aggregate(&self.epoch.membership, root, statement, votes) {
            self.certify_block(key, statement.kind)?;
        }
        Ok(Disposition::Done)
    }
}
