//! Rebuilds blocks from cuts, pulls what they lack, and follows the lanes' positions along the chain.

use std::sync::Arc;

use meridel_consensus::{BlockRef, VerifiedJustification};
use meridel_ledger::ExecutedBlock;
use meridel_types::{BankId, Header, Item, Payload, SignedBatch};

use crate::{
    Channel, Cut, CutPreview, Fallible, Message, Proposal, PullRequest, PullResponse, Replica, Store,
    data_path::{
        carrier::SkipCause,
        inline_work::compute_debtor_key,
        lanes::{RangeContent, Skip},
    },
    execution::{AssembledBlock, BlockInput, JobPurpose},
    message::compute_marker_key,
    ordering::{
        chain::{BlockKey, BlockLanes, MAX_VIEW_DEPTH, compute_block_key, get_block_key, get_parent_key},
        proposals::{MAX_BLOCK_BYTES, MAX_MARKER_COUNT},
    },
    queries::latency::BlockEvent,
    replica::Disposition,
};

/// The ranges and the inline work of one cut.
const MAX_RANGE_BYTES: usize = MAX_BLOCK_BYTES - MAX_BLOCK_BYTES / 8;
/// A member without a vote gets whole blocks from one voter, which changes after this many.
const BLOCKS_PER_FEEDER: u64 = 1024;
/// A member without a vote gets no block beyond this many above the commit that it has last reported.
const FEED_WINDOW: u64 = 32;
/// A voter that has just been excluded may last have reported its epoch several boundaries ago.
const MAX_FEED_EPOCH_COUNT: u64 = 8;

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
            Some(_) => !self.can_attach_block(proposal),
            None => header.view > self.view.number || header.height > root_height + 2 * MAX_VIEW_DEPTH as u64,
        };
        if is_early {
            return Ok(Disposition::Deferred);
        }
        let Ok(justification) = self.adopt_justification(sender, proposal)? else {
            return Ok(Disposition::Done);
        };
        let free_bytes = MAX_RANGE_BYTES.saturating_sub(proposal.payload.compute_encoded_length());
        if !self.lanes.are_ranges_bounded(&cut.ranges, free_bytes as u64)
            || !self.has_leader_signature(proposal)
        {
            self.ban_peer(sender, "the cut is too large, or does not match its signature");
            return Ok(Disposition::Done);
        }
        self.record_leader_statement(proposal);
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

    pub(crate) fn can_attach_cut(&self, cut: &Cut) -> bool {
        self.can_attach_header(&cut.proposal.header, cut.ranges.is_empty() && cut.proposal.payload.is_empty())
    }

    /// Returns false if neither a complete cut nor a preview can execute yet.
    pub(crate) fn rebuild_next_block(&mut self) -> Fallible<bool> {
        let queued_parent = self.executor.find_extensible_header().map(BlockRef::from_header);
        let found = self.pulls.find_complete_cut(&self.lanes, |cut| match &queued_parent {
            Some(parent) => get_parent_key(&cut.proposal.header) == get_block_key(parent),
            None => !self.executor.is_busy() && self.can_attach_cut(cut),
        });
        let Some((key, cut, justification, contents)) = found else {
            return self.execute_preview(queued_parent);
        };
        self.latency.record_event(key, BlockEvent::Complete, self.now.monotonic_us);
        let Proposal { header, payload: inline, .. } = &cut.proposal;
        let parent = queued_parent.or_else(|| Some(*self.chain.find_state(get_parent_key(header))?.0));
        if !parent.is_some_and(|parent| self.is_cut_well_formed(&cut, &parent, justification.is_some())) {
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
        if is_current
            && sender == self.view.leader
            && self.lanes.are_ranges_bounded(&preview.ranges, MAX_RANGE_BYTES as u64)
        {
            self.previews.insert_preview(preview);
        }
    }

    /// Returns false unless a preview waits, and its parent and all its ranges are here. Nothing is pulled for it.
    fn execute_preview(&mut self, queued_parent: Option<BlockRef>) -> Fallible<bool> {
        let Some(preview) = self.previews.get_waiting().cloned() else { return Ok(false) };
        let (parent_key, CutPreview { parent_hash, ranges, time_ms, .. }) =
            (preview.get_parent_key(), &*preview);
        let has_parent = match queued_parent {
            Some(parent) => get_block_key(&parent) == parent_key,
            None => !self.executor.is_busy() && self.chain.find_state(parent_key).is_some(),
        };
        if !has_parent || !ranges.iter().all(|range| self.lanes.has_range(range, parent_hash)) {
            return Ok(false);
        }
        let contents = ranges.iter().filter_map(|range| self.lanes.find_range(range, parent_hash)).collect();
        let input = BlockInput { time_ms: *time_ms, inline: Payload::default(), contents };
        self.previews.record_start();
        self.start_execution(parent_key, JobPurpose::Preview(preview), input)
    }

    /// Runs the checks that precede assembly.
    fn is_cut_well_formed(&self, cut: &Cut, parent: &BlockRef, is_justified: bool) -> bool {
        let Proposal { header, payload: inline, .. } = &cut.proposal;
        parent.is_valid_child(header)
            && (is_justified || parent.get_rank().view == header.view)
            && inline.read_markers.len() <= MAX_MARKER_COUNT
            && inline.read_markers.len() == header.read_count as usize
            && inline.build_read_tree().compute_root() == header.read_root
            && self.verify_batches(&inline.items)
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
            self.store_assembled_block(&Arc::new(proposal), justification, executed, skips, contents)?;
        }
        Ok(())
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
        let held_ranges =
            contents.iter().filter(|content| content.is_held).map(|content| content.range).collect();
        let skipped = Vec::from_iter(skips.into_iter().filter_map(|Skip { item, location, reason }| {
            let (Item::Batch(batch), (range_index, _)) = (item, location?) else { return None };
            Some((batch, contents[range_index].range.lane, SkipCause::from(&reason)))
        }));
        let skipped_bytes = skipped.iter().map(|(batch, ..)| batch.get_encoded_length()).sum();
        self.store_block(
            proposal,
            justification,
            executed,
            Some((BlockLanes { held_ranges, skipped, skipped_bytes }, contents)),
        )
    }

    /// Marks what the branch of `tip` has ordered, and nothing else.
    pub(crate) fn follow_branch(&mut self, tip: BlockKey) {
        self.lanes.rewind_ordered_ends();
        for block in Vec::from_iter(self.chain.get_branch(tip)).into_iter().rev() {
            self.lanes.record_ordered(block.get_held_ranges());
        }
    }

    /// Runs when a block of the current view has been stored.
    pub(crate) fn record_ordered_block(&mut self, key: BlockKey) {
        self.record_proposed_batches(key);
        let Some(block) = self.chain.find_block(key) else { return };
        if self.inline_work.get_count() > 0 {
            let (payload, debtors) = (&block.proposal.payload, self.inline_work.list_debtors());
            let item_keys = payload.items.iter().filter_map(|item| match item {
                Item::Batch(batch) => {
                    debtors.contains(&batch.debtor).then(|| compute_debtor_key(batch.debtor))
                }
                _ => Some(item.compute_key()),
            });
            item_keys
                .chain(payload.read_markers.iter().map(compute_marker_key))
                .for_each(|key| self.inline_work.mark_ordered(&key));
        }
        if block.justification.is_some() {
            self.follow_branch(key)
        } else {
            self.lanes.record_ordered(block.get_held_ranges())
        }
        let ledger = self.chain.find_state(key).map(|(_, ledger)| ledger).filter(|_| self.lanes.is_active());
        if let Some((next, _)) = ledger.and_then(|ledger| ledger.open_next_epoch()) {
            self.record_closing_block(&next);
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
        let ranges =
            Vec::from_iter(self.pulls.select_absent(sender, response, &self.lanes).into_iter().cloned());
        let is_bounded = |(range, batches): &(crate::LaneRange, Vec<SignedBatch>)| {
            batches.iter().map(|batch| 4 + batch.get_encoded_length() as u64).sum::<u64>() == range.length
        };
        let batches = Vec::from_iter(ranges.iter().flat_map(|(_, batches)| batches));
        if !ranges.iter().all(is_bounded) || !self.find_forged_batches(&batches).is_empty() {
            return self.ban_peer(sender, "a pulled range has another length, or has a forged batch");
        }
        if !ranges.is_empty() || response.ranges.is_empty() {
            self.pulls.insert_ranges((response.height, response.hash), sender, ranges);
        }
    }

    /// Returns the voter that sends the block at `height` to the member without a vote of this `rank`.
    fn find_feeder(&self, rank: usize, height: u64) -> Option<BankId> {
        let voter_count = self.epoch.membership.get_voter_count();
        let index =
            (rank + (self.epoch.membership.get_epoch() + height / BLOCKS_PER_FEEDER) as usize) % voter_count;
        (rank < voter_count && self.has_lanes()).then(|| self.epoch.get_bank(index as _))
    }

    /// Sends a block or its commit certificate to the member without a vote that this node feeds, if it keeps up.
    pub(crate) fn feed_observer(&mut self, header: &Header, message: Message) {
        let is_fed = |&(rank, bank): &(usize, &BankId)| {
            self.find_feeder(rank, header.height) == Some(self.config.bank)
                && self.peers.by_bank.get(bank).is_some_and(|peer| {
                    let committed_height = if peer.progress.epoch == header.epoch {
                        peer.progress.committed_rank.height
                    } else {
                        0
                    };
                    header.epoch <= peer.progress.epoch.saturating_add(MAX_FEED_EPOCH_COUNT)
                        && header.height <= committed_height.saturating_add(FEED_WINDOW)
                })
        };
        let recipients =
            self.epoch.other_observers.iter().enumerate().filter(is_fed).map(|(_, bank)| *bank).collect();
        self.send_message(recipients, message);
    }

    /// Runs after a commit. A member without a vote tells its feeders how far it is.
    pub(crate) fn report_to_feeders(&mut self) {
        let (own_bank, height) = (self.config.bank, self.chain.root.get_rank().height);
        if self.find_voter(own_bank).is_some()
            || self.log.is_replaying
            || height < self.epoch.next_report_height
        {
            return;
        }
        self.epoch.next_report_height = height + FEED_WINDOW / 8;
        let earlier =
            crate::state::list_banks_with_nodes(&self.epoch.members).take_while(|bank| *bank != own_bank);
        let rank = earlier.filter(|bank| self.find_voter(*bank).is_none()).count();
        let mut feeders = Vec::from_iter(
            [1, FEED_WINDOW].into_iter().filter_map(|offset| self.find_feeder(rank, height + offset)),
        );
        feeders.dedup();
        feeders.into_iter().for_each(|feeder| self.send_ping(feeder));
    }

    /// A response to a pull is no waste, even if the data has arrived meanwhile.
    pub(crate) fn refund_pull_response(&mut self, sender: BankId, message: &Message) {
        if matches!(message, Message::PullResponse(_) | Message::Proposal(_))
            && self.pulls.record_response(sender)
        {
            self.refund_peer(sender, Channel::Payload, message.compute_encoded_length());
        }
    }
}
