//! Routes cuts, previews and pulls to the lanes and the executor, and the resulting blocks to the chain.

use std::sync::Arc;

use meridel_consensus::{BlockRef, VerifiedJustification};
use meridel_ledger::ExecutedBlock;
use meridel_types::{BankId, Header, Payload};

use crate::{
    Channel, Cut, CutPreview, Fallible, Message, Proposal, PullRequest, PullResponse, Replica, Store,
    data_path::{
        feeding::list_fed_observers,
        lanes::{RangeContent, Skip},
        waits::ProposedBlock,
    },
    execution::{AssembledBlock, BlockInput, JobPurpose},
    ordering::chain::{
        BlockKey, BlockLanes, MAX_VOTE_DISTANCE, compute_block_key, get_block_key, get_parent_key,
    },
    queries::latency::BlockEvent,
    replica::Disposition,
    state::list_banks_with_nodes,
};

/// Several times what a voter that keeps up needs from a cut to its block.
const MIN_CREDITED_LAG_US: u64 = 100_000;
/// A restart sends the uncommitted bytes again.
const LAG_CREDIT_FACTOR: u64 = 2;

impl<S: Store> Replica<S> {
    pub(crate) fn handle_cut(&mut self, sender: BankId, cut: &Arc<Cut>) -> Fallible<Disposition> {
        let (proposal, header) = (&cut.proposal, &cut.proposal.header);
        let (key, root_height) = (compute_block_key(header), self.chain.root.get_rank().height);
        // Nothing signs the ranges, so only the leader's own copy counts.
        if sender != self.epoch.find_leader(header.view)
            || self.pulls.has_cut(key)
            || self.is_obsolete(sender, proposal)
            // The tally, which rejects other repetitions, lacks the blocks that a start has replayed.
            || self.chain.find_block(key).is_some()
        {
            return Ok(Disposition::Done);
        }
        let is_early = match proposal.justification {
            Some(_) => !self.chain.can_attach_block(proposal),
            None => header.view > self.view.number || header.height > root_height + MAX_VOTE_DISTANCE,
        };
        if is_early {
            return Ok(Disposition::Deferred);
        }
        let Ok(justification) = self.adopt_justification(sender, proposal)? else {
            return Ok(Disposition::Done);
        };
        if !cut.is_bounded(&self.lanes) || !self.epoch.has_leader_signature(proposal) {
            self.ban_peer(sender, "the cut is too large, or does not match its signature");
            return Ok(Disposition::Done);
        }
        self.epoch.record_leader_statement(proposal);
        self.lanes.record_cut(&cut.ranges);
        self.previews.drop_waiting();
        if justification.is_some() {
            self.record_first_cut(header.view);
        }
        self.pulls.insert_cut(key, Arc::clone(cut), justification, self.now.monotonic_us);
        if header.view == self.view.number {
            self.pacing.record_grant(cut.credit_bytes);
            self.pacemaker.record_proposal(self.now.monotonic_us);
        }
        Ok(Disposition::Done)
    }

    /// Returns false if neither a complete cut nor a preview can execute yet.
    pub(crate) fn rebuild_next_block(&mut self) -> Fallible<bool> {
        let queued_parent = self.executor.find_extensible_header().map(BlockRef::from_header);
        let found = self.pulls.find_complete_cut(&self.lanes, |cut| match &queued_parent {
            Some(parent) => get_parent_key(&cut.proposal.header) == get_block_key(parent),
            None => !self.executor.is_busy() && cut.can_attach(&self.chain),
        });
        let Some((key, cut, justification, contents)) = found else {
            return self.execute_preview(queued_parent);
        };
        self.latency.record_event(key, BlockEvent::Complete, self.now.monotonic_us);
        let Proposal { header, payload: inline, .. } = &cut.proposal;
        let parent = queued_parent.or_else(|| Some(*self.chain.find_state(get_parent_key(header))?.0));
        if !parent
            .is_some_and(|parent| cut.is_well_formed(&parent, justification.is_some(), &self.chain.ledger))
        {
            self.reject_block(self.epoch.find_leader(header.view), header);
            return Ok(true);
        }
        if let Some(block) = self.previews.take_block(&cut).filter(|_| queued_parent.is_none()) {
            self.count_event("previewed_blocks");
            return self.finish_cut(key, &cut, justification, contents, block).map(|()| true);
        }
        let input = BlockInput { time_ms: header.ledger.time_ms, inline: inline.clone(), contents };
        self.start_execution(get_parent_key(header), JobPurpose::Cut { key, cut, justification }, input)
    }

    pub(crate) fn handle_preview(&mut self, sender: BankId, preview: &Arc<CutPreview>) {
        let is_current =
            (preview.epoch, preview.view) == (self.epoch.membership.get_epoch(), self.view.number);
        if is_current && sender == self.view.leader && preview.is_bounded(&self.lanes) {
            self.previews.insert_preview(preview);
        }
    }

    /// Returns false unless a preview waits, and its parent and all its ranges are here.
    fn execute_preview(&mut self, queued_parent: Option<BlockRef>) -> Fallible<bool> {
        let Some(preview) = self.previews.get_waiting().cloned() else { return Ok(false) };
        let parent_key = preview.get_parent_key();
        let has_parent = match queued_parent {
            Some(parent) => get_block_key(&parent) == parent_key,
            None => !self.executor.is_busy() && self.chain.find_state(parent_key).is_some(),
        };
        let Some(contents) = has_parent.then(|| preview.find_contents(&self.lanes)).flatten() else {
            return Ok(false);
        };
        let input = BlockInput { time_ms: preview.time_ms, inline: Payload::default(), contents };
        self.previews.record_start();
        self.start_execution(parent_key, JobPurpose::Preview(preview), input)
    }

    /// Stores the block of `cut` if it matches its header.
    pub(crate) fn finish_cut(
        &mut self,
        key: BlockKey,
        cut: &Cut,
        justification: Option<VerifiedJustification>,
        contents: Vec<RangeContent>,
        AssembledBlock { payload, payload_hash, commitment, executed, skips }: AssembledBlock,
    ) -> Fallible {
        let header = &cut.proposal.header;
        if payload_hash != header.payload_hash {
            self.count_event("mismatched_cuts");
            self.pulls.require_whole_block(key);
            // A pulled range may be its source's lie, but a held one has matched the leader's checksum.
            if header.view == self.view.number && contents.iter().all(|content| content.is_held) {
                self.pulls.distrust_cuts();
            }
        } else if commitment != header.ledger {
            self.reject_block(self.epoch.find_leader(header.view), header);
        } else {
            let proposal =
                Proposal { payload, justification: cut.proposal.justification.clone(), ..cut.proposal };
            self.credit_owners_if_lagging(cut);
            self.store_assembled_block(&Arc::new(proposal), justification, executed, skips, contents)?;
        }
        Ok(())
    }

    /// An owner restarts its lane for a voter that is behind its commits, which then drops what it has not used.
    /// So the ranges of a late block pay for the debts of their owners, and a liar gains only by having batches ordered.
    fn credit_owners_if_lagging(&mut self, cut: &Cut) {
        let (now_us, oldest_us) =
            (self.now.monotonic_us, self.pulls.find_oldest_cut_us(cut.proposal.header.view));
        if oldest_us.is_some_and(|since_us| now_us >= since_us + MIN_CREDITED_LAG_US) {
            for range in &cut.ranges {
                let owner = self.epoch.membership.get_voter(range.lane.owner.into()).map(|voter| voter.bank);
                let byte_count = range.length.saturating_mul(LAG_CREDIT_FACTOR);
                self.outputs.extend(self.inbound.credit_skipped_traffic(
                    owner.as_slice(),
                    byte_count,
                    now_us,
                ));
            }
        }
    }

    pub(crate) fn store_assembled_block(
        &mut self,
        proposal: &Arc<Proposal>,
        justification: Option<VerifiedJustification>,
        executed: ExecutedBlock,
        skips: Vec<Skip>,
        contents: Vec<RangeContent>,
    ) -> Fallible {
        self.lanes.record_assembly(&contents, &skips, &proposal.header.parent_hash, self.now.monotonic_us);
        let lanes = BlockLanes::from_assembly(&contents, skips);
        self.store_block(proposal, justification, executed, Some((lanes, contents)))
    }

    /// Runs when a block of the current view has been stored.
    pub(crate) fn record_ordered_block(&mut self, key: BlockKey) {
        let Some(block) = self.chain.find_block(key) else { return };
        let payload = &block.proposal.payload;
        if !self.has_lanes() && !self.is_leader() {
            let (byte_count, received_us) = (block.byte_count, block.received_us);
            let (leader, target_bytes) = (self.view.leader, self.config.settings.target_block_bytes);
            let proposed =
                ProposedBlock { leader, items: &payload.items, byte_count, target_bytes, received_us };
            self.view.waits.record_block(&proposed, &self.outbox, self.now.monotonic_us);
        }
        self.inline_work.record_ordered_payload(payload);
        if block.justification.is_some() {
            self.lanes.follow_branch(&self.chain, key)
        } else {
            self.lanes.record_ordered(block.get_held_ranges())
        }
        let ledger = self.chain.find_state(key).map(|(_, ledger)| ledger).filter(|_| self.lanes.is_active());
        if let Some((next, _)) = ledger.and_then(|ledger| ledger.open_next_epoch())
            && self
                .continuity
                .record_closing_block(self.view.number, &next, |bank| self.inline_work.has_proof(bank))
        {
            self.schedule_acknowledgments();
        }
    }

    /// Runs after a commit. A leader could otherwise stop the timers of any work with a block that never commits.
    pub(crate) fn forget_dropped_blocks(&mut self) {
        if std::mem::take(&mut self.chain.has_dropped_blocks) && !self.is_leader() {
            self.inline_work.mark_unordered();
            self.lanes.rewind_ordered_ends();
            let headers = self.chain.get_blocks().map(|block| &block.proposal.header);
            let keys = Vec::from_iter(
                headers.filter(|header| header.view == self.view.number).map(compute_block_key),
            );
            keys.into_iter().for_each(|key| self.record_ordered_block(key));
        }
    }

    /// Sends the requests that are due, and returns when the next one is.
    pub(crate) fn pull_missing_blocks(&mut self) -> Option<u64> {
        if self.chain.is_detached() || self.is_recovering() {
            return None;
        }
        let (timing, is_near) = (self.get_timing(), |bank| self.peers.is_near(bank));
        let (requests, deadline_us) =
            self.pulls.take_requests(&self.lanes, (self.view.number, self.view.leader), is_near, &timing);
        for (source, request) in
            requests.into_iter().filter(|(source, _)| *source != self.config.bank).collect::<Vec<_>>()
        {
            self.count_event(if request.ranges.is_empty() { "block_pulls" } else { "range_pulls" });
            self.send_to(source, Message::PullRequest(Box::new(request)));
        }
        deadline_us
    }

    pub(crate) fn handle_pull_request(&mut self, sender: BankId, request: &PullRequest) {
        if self.find_voter(sender).is_some() {
            let (response, popular_ranges) = self.pulls.serve_request(sender, request, self.now.monotonic_us);
            popular_ranges.iter().for_each(|range| self.cutter.penalize_owner(range, self.now.monotonic_us));
            self.send_to(sender, response);
        }
    }

    pub(crate) fn handle_pull_response(&mut self, sender: BankId, response: &PullResponse) {
        if self.pulls.handle_response(sender, response, &self.lanes, &self.chain.ledger).is_err() {
            self.ban_peer(sender, "a pulled range has another length, or has a forged batch");
        }
    }

    /// Sends a block or its commit certificate to the member without a vote that this node feeds, if it keeps up.
    pub(crate) fn feed_observer(&mut self, header: &Header, message: Message) {
        if self.has_lanes() {
            let (membership, observers) = (&self.epoch.membership, &self.epoch.other_observers);
            let find_progress = |bank| Some(self.peers.find_peer(bank)?.get_progress());
            let recipients =
                list_fed_observers(self.config.bank, header, membership, observers, find_progress);
            self.send_message(recipients, message);
        }
    }

    /// Runs after a commit. A member without a vote tells its feeders how far it is.
    pub(crate) fn report_to_feeders(&mut self) {
        let (own_bank, height) = (self.config.bank, self.chain.root.get_rank().height);
        if self.find_voter(own_bank).is_none() && !self.log.is_replaying() {
            let earlier = list_banks_with_nodes(&self.epoch.members).take_while(|bank| *bank != own_bank);
            let feeders = self.epoch.feed_reporter.record_commit(height, &self.epoch.membership, earlier);
            if self.has_lanes() {
                feeders.into_iter().for_each(|feeder| self.send_ping(feeder));
            }
        }
    }

    /// A response to a pull is no waste, even if the data has arrived meanwhile.
    pub(crate) fn refund_pull_response(&mut self, sender: BankId, message: &Message) {
        if matches!(message, Message::PullResponse(_) | Message::Proposal(_))
            && self.pulls.record_response(sender)
        {
            self.inbound.refund_message(sender, Channel::Payload, message.compute_encoded_length());
        }
    }
}
