//! Checks, executes and stores proposed blocks.

use std::sync::Arc;

use meridel_consensus::{BlockRef, VerifiedJustification};
use meridel_ledger::ExecutedBlock;
use meridel_types::{BankId, Header, Item, SignedStatement, StatementKind};

use crate::{
    Channel, Fallible, Justification, Message, Proposal, Replica, Store,
    data_path::lanes::{RangeContent, find_forged_batches},
    execution::execute_block,
    ordering::chain::{Block, BlockLanes, compute_block_key, get_block_key, get_parent_key},
    queries::latency::BlockEvent,
    replica::Disposition,
};

/// Well above what a leader builds, and below the limits of a message and of a log record.
pub(crate) const MAX_BLOCK_BYTES: usize = 8 << 20;
/// Well above what a leader adds. Markers are free to make, and each costs every voter two hashes.
pub(crate) const MAX_MARKER_COUNT: usize = 16 << 10;

impl From<&VerifiedJustification> for Justification {
    fn from(VerifiedJustification { timeouts, parent }: &VerifiedJustification) -> Self {
        Self { timeouts: timeouts.to_arc(), parent: parent.as_ref().map(|parent| parent.to_arc()) }
    }
}

/// Returns the copy of a stored `proposal` that another node can attach.
pub(crate) fn add_justification(
    proposal: &Arc<Proposal>,
    justification: Option<&VerifiedJustification>,
) -> Arc<Proposal> {
    match justification.map(Justification::from) {
        None => Arc::clone(proposal),
        justification => Arc::new(Proposal { justification, ..Proposal::clone(proposal) }),
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn handle_proposal(
        &mut self,
        sender: BankId,
        proposal: &Arc<Proposal>,
    ) -> Fallible<Disposition> {
        let header = &proposal.header;
        if self.is_obsolete(sender, proposal) {
            return Ok(Disposition::Done);
        }
        if !self.chain.can_attach_block(proposal) {
            return Ok(Disposition::Deferred);
        }
        let parent_view =
            self.chain.find_state(get_parent_key(header)).map(|(parent, _)| parent.get_rank().view);
        // Nothing signs a justification, and a copy without it must not shut out the leader's.
        if proposal.justification.is_none() && parent_view != Some(header.view) {
            return Ok(Disposition::Done);
        }
        if proposal.justification.is_none() && header.view > self.view.number {
            return Ok(Disposition::Deferred);
        }
        if let Ok(justification) = self.adopt_justification(sender, proposal)? {
            self.accept_proposal(sender, proposal, justification)?;
        }
        Ok(Disposition::Done)
    }

    /// Returns true if the block is held, conflicts with an earlier proposal, or is too old to matter.
    pub(crate) fn is_obsolete(&mut self, sender: BankId, proposal: &Proposal) -> bool {
        self.report_repeated_proposal(sender, proposal)
            || proposal.header.view < self.view.number.saturating_sub(1)
            || proposal.header.height <= self.chain.root.get_rank().height
    }

    /// Tells the monitor if the leader has already proposed at this view and height, unless this is the
    /// block that an earlier cut lacks.
    pub(crate) fn report_repeated_proposal(&mut self, sender: BankId, proposal: &Proposal) -> bool {
        let earlier = self.epoch.find_leader_statement(proposal.header.get_rank());
        let Some(earlier) = earlier.filter(|_| !self.pulls.has_cut(compute_block_key(&proposal.header)))
        else {
            return false;
        };
        let leader = self.epoch.find_leader_index(proposal.header.view);
        self.report_statements(sender, leader, [earlier, self.epoch.build_leader_statement(proposal)]);
        true
    }

    /// Runs before `committed` becomes the root. Votes may go to the leader alone, so nobody else knows
    /// of a block that it has given only this node.
    pub(crate) fn publish_conflicting_proposal(&mut self, committed: &Header) {
        if let Some(block) = self.chain.find_displaced_block(committed).filter(|_| !self.log.is_replaying()) {
            let signed = self.epoch.build_leader_statement(&block.proposal);
            self.send_to_voters(Message::LeaderStatement(Box::new(signed)));
        }
    }

    pub(crate) fn handle_leader_statement(&mut self, sender: BankId, signed: &SignedStatement) {
        if let Some(held) = self.epoch.held_proposals.find_conflict(&signed.statement) {
            self.report_statements(
                sender,
                self.epoch.find_leader_index(held.statement.view),
                [held, *signed],
            );
        }
    }

    /// Verifies the certificates of a view's first block and enters the view. Fails if they do not justify the block.
    pub(crate) fn adopt_justification(
        &mut self,
        sender: BankId,
        proposal: &Proposal,
    ) -> Fallible<Result<Option<VerifiedJustification>, ()>> {
        let Some(justification) = &proposal.justification else { return Ok(Ok(None)) };
        let Some(justification) = self.epoch.verify_justification(proposal, justification) else {
            self.ban_peer(sender, "invalid justification");
            return Ok(Err(()));
        };
        // A commit certificate waits for its own message, because it could end the epoch here.
        if let Some(parent) = &justification.parent {
            self.raise_highest(parent)?;
        }
        self.adopt_timeout_certificate(&justification.timeouts)?;
        Ok(Ok(Some(justification)))
    }

    /// Stores a block that passed `can_attach_block`, if it is valid.
    pub(crate) fn accept_proposal(
        &mut self,
        sender: BankId,
        proposal: &Arc<Proposal>,
        justification: Option<VerifiedJustification>,
    ) -> Fallible {
        if !self.admit_proposal(sender, proposal) {
            return Ok(());
        }
        let executed = execute_block(&self.chain, self.storage.get_table(), proposal)?;
        self.finish_proposal(sender, proposal, justification, executed)
    }

    /// Runs the checks that precede execution, and returns true if `proposal` is new and passes them.
    fn admit_proposal(&mut self, sender: BankId, proposal: &Proposal) -> bool {
        let Proposal { header, payload, .. } = proposal;
        if self.chain.find_block(compute_block_key(header)).is_some() {
            return false;
        }
        if !self.epoch.is_authentic_proposal(proposal) {
            self.ban_peer(sender, "the proposal does not match its signature");
            return false;
        }
        self.epoch.record_leader_statement(proposal);
        let is_well_formed = header.read_count as usize <= MAX_MARKER_COUNT
            && payload.compute_encoded_length() <= MAX_BLOCK_BYTES
            && find_forged_batches(&self.chain.ledger, payload.items.iter().filter_map(Item::as_batch))
                .is_empty();
        if !is_well_formed {
            self.reject_block(sender, header);
        }
        is_well_formed
    }

    /// `executed` is the result of [`execute_block`] for `proposal`.
    fn finish_proposal(
        &mut self,
        sender: BankId,
        proposal: &Arc<Proposal>,
        justification: Option<VerifiedJustification>,
        executed: Option<ExecutedBlock>,
    ) -> Fallible {
        let Some(executed) = executed else {
            self.reject_block(sender, &proposal.header);
            return Ok(());
        };
        let byte_count = proposal.payload.compute_encoded_length() + size_of::<Proposal>();
        self.inbound.refund_message(sender, Channel::Payload, byte_count);
        self.store_block(proposal, justification, executed, None)
    }

    pub(crate) fn reject_block(&mut self, sender: BankId, header: &Header) {
        self.pulls.remove_block(compute_block_key(header));
        if header.view == self.view.number {
            self.pacemaker.record_invalid_proposal();
        }
        self.due.view_review = true;
        self.count_event("invalid_blocks");
        self.ban_peer(sender, "invalid block");
    }

    /// `lanes` is set if the block has been assembled here.
    pub(crate) fn store_block(
        &mut self,
        proposal: &Arc<Proposal>,
        justification: Option<VerifiedJustification>,
        executed: ExecutedBlock,
        lanes: Option<(BlockLanes, Vec<RangeContent>)>,
    ) -> Fallible {
        let (header, statement) = (proposal.header, self.epoch.build_leader_statement(proposal));
        let (key, byte_count) = (compute_block_key(&header), proposal.payload.compute_encoded_length());
        let (mut lanes, contents) = lanes.unzip();
        for content in contents.iter().flatten().filter(|content| !content.is_held) {
            let held = self.lanes.find_held_part(content, &header.parent_hash);
            lanes.iter_mut().for_each(|lanes| lanes.held_ranges.extend(held));
        }
        let stripped = match proposal.justification {
            Some(_) => {
                Arc::new(Proposal { justification: None, payload: proposal.payload.clone(), ..**proposal })
            }
            None => Arc::clone(proposal),
        };
        if self.lanes.is_active() && !self.log.is_replaying() {
            let copy = add_justification(&stripped, justification.as_ref());
            self.feed_observer(&header, Message::Proposal(Arc::clone(&copy)));
            let (displaced, displaced_bytes) =
                self.pulls.keep_block(key, copy, contents.unwrap_or_default(), byte_count);
            self.release_memory(displaced_bytes, displaced);
        }
        let block = Block {
            reference: BlockRef::from_header(&header),
            byte_count,
            lanes,
            proposal: stripped,
            justification,
            executed,
            received_us: self.pulls.remove_block(key).unwrap_or(self.now.monotonic_us),
            is_logged: self.log.is_replaying(),
        };
        let signer = &self.epoch.signer;
        let protected =
            [Some(signer.get_highest()), signer.get_prepared()].into_iter().flatten().map(get_block_key);
        self.epoch.held_proposals.insert_statement(statement);
        self.chain.insert_block(block, protected);
        self.latency.record_event(key, BlockEvent::Executed, self.now.monotonic_us);
        if header.view == self.view.number {
            self.pacemaker.record_proposal(self.now.monotonic_us);
            self.record_ordered_block(key);
        }
        self.due.deferred_retry = true;
        if self.uses_relays() {
            // The vote must wait until its return path has been recorded.
            self.due.prepare_votes = true;
        } else {
            // Votes may have overtaken the block, and other voters may still need this node's.
            self.cast_prepare_votes()?;
        }
        self.certify_block(key, StatementKind::Prepare)?;
        self.certify_block(key, StatementKind::Commit)
    }
}
