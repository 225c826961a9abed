//! Builds and proposes blocks.

use std::sync::Arc;

use meridel_consensus::VerifiedJustification;
use meridel_ledger::{BatchIndex, Unorderable};
use meridel_types::{Header, Item, Payload};

use crate::{
    Cut, CutPreview, Fallible, Justification, Message, Proposal, Replica, SizeClass, Store, VoteRouting,
    Work,
    data_path::{
        lanes::{CutLimits, RangeContent, Skip},
        load_meter::compute_distance_bytes,
        staging::omit_staged_batches,
        timing::Timing,
    },
    execution::{AssembledBlock, BlockInput, JobPurpose, ProposalSlot},
    ordering::{
        chain::{Block, BlockKey, compute_block_key, get_block_key},
        cut_budget::compute_executable_bytes,
        proposals::MAX_BLOCK_BYTES,
        proposer::{NextBlock, ProposerContext},
    },
};

/// On a local network without lanes, overlapping blocks cost more processor time than a smaller backlog justifies.
const LOCAL_BACKLOG_BYTES: usize = 192 << 10;
/// A block with this many times the bytes of the smallest job takes about a millisecond, which pays for a preview.
const PREVIEW_SIZE_FACTOR: u64 = 4;
/// About the Ed25519 signatures of 43 voters' two quorums.
const MAX_DIRECT_JUSTIFICATION_BYTES: usize = 4 << 10;

/// A direct copy depends on no relay, but one for each member can outlast the view on a slow link.
fn needs_relays(justification: &Justification) -> bool {
    borsh::object_length(justification).is_ok_and(|byte_count| byte_count > MAX_DIRECT_JUSTIFICATION_BYTES)
}

impl<S: Store> Replica<S> {
    /// Returns the timing that decides whether blocks overlap. Without lanes its distance omits late commits, because
    /// overlap on busy processors causes them.
    pub(crate) fn get_overlap_timing(&self) -> Timing {
        let timing = self.get_timing();
        match self.has_lanes() {
            true => timing,
            false => Timing { round_trip_us: self.peers.get_pinged_distance_us(), ..timing },
        }
    }

    pub(crate) fn choose_block_interval_us(&self) -> u64 {
        self.pacing.choose_interval_us(&self.config.settings, &self.get_overlap_timing())
    }

    /// Returns `None` unless this node leads, and may propose.
    pub(crate) fn find_proposal_slot(&self) -> Option<ProposalSlot> {
        let first_parent_key = get_block_key(self.epoch.signer.get_highest());
        (self.is_leader() && self.view.can_lead(&self.epoch, &self.chain)).then(|| ProposalSlot {
            view: self.view.number,
            parent_key: self.view.proposer.get_last_key().unwrap_or(first_parent_key),
            has_lanes: self.has_lanes(),
        })
    }

    /// Proposes what the pacing allows, and returns when the block interval allows more.
    pub(crate) fn propose_blocks(&mut self) -> Fallible<Option<u64>> {
        while let Some(slot) = self.find_proposal_slot().filter(|_| !self.executor.is_busy()) {
            match self.view.proposer.schedule_next_block(&self.chain, &self.build_proposer_context()) {
                NextBlock::At(due_us) => return Ok(Some(due_us)),
                NextBlock::Now if self.propose_block(slot)? => {}
                NextBlock::Now | NextBlock::AfterEvent => break,
            }
        }
        Ok(None)
    }

    fn build_proposer_context(&self) -> ProposerContext {
        ProposerContext {
            now_us: self.now.monotonic_us,
            view: self.view.number,
            certified: self.epoch.signer.get_highest().get_rank(),
            has_inline_work: self.inline_work.get_count() > 0,
            has_batches: self.lanes.has_unordered_batches()
                || self.staging.has_due_batch(self.now.monotonic_us)
                || SizeClass::ALL.iter().any(|class| self.carrier.has_batches(*class)),
            max_depth: self.choose_depth(),
            interval_us: self.choose_block_interval_us(),
        }
    }

    fn get_block_budget_bytes(&self) -> u64 {
        self.view.block_budget.get_byte_count(self.pacemaker.get_commit_backoff_factor())
    }

    fn choose_depth(&self) -> u64 {
        let depth = self.pacing.choose_depth(&self.config.settings, &self.get_overlap_timing());
        let has_full_block = !self.has_lanes()
            && self.config.settings.window.is_none()
            && self.carrier.get_byte_count() as u64 >= self.get_block_budget_bytes()
            && (self.peers.is_wide_area() || self.carrier.get_byte_count() >= LOCAL_BACKLOG_BYTES);
        if has_full_block { depth.max(self.view.block_budget.get_depth()) } else { depth }
    }

    fn select_work(&mut self, parent_key: BlockKey) -> Fallible<BlockInput> {
        let mut selection = BlockInput { time_ms: self.now.unix_ms, ..BlockInput::default() };
        let Some(ledger) = self.chain.find_ledger(parent_key) else { return Ok(selection) };
        let (is_halted, timing) = (ledger.is_halted(), self.get_timing());
        // Every voter waits for a block with a justification, which may go to each directly. So it must be small.
        let opens_view = self.view.proposer.is_first_block() && self.view.number > 0 && self.uses_relays();
        if ledger.is_closing()
            || opens_view
            || !self.chain.has_capacity_for_work(parent_key, self.view.number)
        {
            return Ok(selection);
        }
        let certified = self.epoch.signer.get_highest().get_rank();
        let unprepared_items = self
            .chain
            .get_unprepared_blocks(parent_key, certified)
            .flat_map(|block| &block.proposal.payload.items);
        let budget_bytes = match self.has_lanes() {
            true if !self.inline_work.can_propose_items(unprepared_items) => 0,
            true => 2 * self.inline_work.compute_item_budget_bytes(self.pacemaker.has_recent_failure()),
            false => self.get_block_budget_bytes() as usize,
        };
        // A motion may close the epoch, so it waits until the origins have had a round trip to hand off again.
        let is_epoch_new = self.uses_relays() && self.view.number == 0 && self.epoch.highest.is_none();
        let inline_work = (!is_epoch_new)
            .then(|| self.inline_work.take_proposable(budget_bytes / 2, is_halted, timing.now_us));
        for work in inline_work.into_iter().flatten() {
            match work {
                Work::ReadMarker(marker) => selection.inline.read_markers.push(marker),
                Work::Item(item) => selection.inline.items.push(item),
            }
        }
        // One more batch, and as many bytes of successors, still leave a valid block.
        let block_bytes = self.config.settings.target_block_bytes.clamp(1, MAX_BLOCK_BYTES / 4);
        if is_halted {
            return Ok(selection);
        } else if !self.has_lanes() {
            let inline_bytes = selection.inline.compute_encoded_length().min(budget_bytes / 2);
            let index = self.chain.build_index(parent_key, self.storage.get_table());
            let is_duplicate = |item: &Item| {
                let verdict = ledger.check_item(item, ledger.get_time_ms(), &index);
                verdict.map(|verdict| matches!(verdict, Err(Unorderable::Duplicate { .. })))
            };
            let last_height = self.view.proposer.get_last_key().map_or(0, |(height, _)| height);
            let max_bytes = block_bytes.min(budget_bytes - inline_bytes);
            selection.inline.items.extend(self.carrier.take_block_items(
                last_height,
                max_bytes,
                is_duplicate,
            )?);
            self.staging.select_batches(
                parent_key.0 + 1,
                block_bytes,
                &mut selection.inline.items,
                timing.now_us,
            );
            return Ok(selection);
        }
        let stalling =
            self.packets.list_stalling_owners(&self.epoch.other_voters, &self.build_data_path_context());
        self.cutter.suspend_optimism(&stalling, timing.now_us);
        let owner_count = self.epoch.membership.get_voter_count();
        let executable_bytes =
            compute_executable_bytes(self.executor.get_bytes_per_ms(), owner_count, &timing);
        let target_bytes = executable_bytes.min(block_bytes as u64);
        let limits = CutLimits {
            credit_bytes: self.pacing.get_credit_bytes(),
            optimistic_bytes: self.pacing.compute_limits().optimistic_bytes
                + compute_distance_bytes(timing.round_trip_us),
            block_bytes: self.view.proposer.choose_cut_limit_bytes(target_bytes, owner_count, &timing),
            prepare_us: self.pacing.get_prepare_us(),
            view_started_us: self.view.started_us,
        };
        // A block with a late commit takes credit too.
        let unprepared = self.chain.get_branch(parent_key).filter(|block| {
            block.reference.get_rank() > certified || timing.now_us > block.compute_late_us(timing.timeout_us)
        });
        let unprepared = unprepared.flat_map(Block::get_held_ranges);
        selection.contents =
            self.cutter.select_ranges(&self.lanes, unprepared, &parent_key.1, &limits, &timing);
        let cut_bytes: u64 = selection.contents.iter().map(|content| content.range.length).sum();
        self.view.proposer.record_cut(cut_bytes >= limits.block_bytes, timing.now_us);
        let index = self.chain.build_index(parent_key, self.storage.get_table());
        // The block's execution reports a failed read.
        let is_ordered = |key: &_| !matches!(index.find_batch_record(key), Ok(None));
        let successors = self.lanes.collect_successors(
            &selection.contents,
            is_ordered,
            &parent_key.1,
            MAX_BLOCK_BYTES / 8,
        );
        selection.contents.extend(successors);
        Ok(selection)
    }

    /// Drops the inline items that the ledger has refused, here and from `inline`.
    fn drop_refused_items(&mut self, inline: &mut Payload, skips: &[Skip]) {
        for Skip { item, reason, .. } in skips.iter().filter(|skip| skip.location.is_none()) {
            inline.items.retain(|other| other != item);
            // A duplicate of an uncommitted entry waits for that entry's commit, or for the next view.
            if !matches!(reason, Unorderable::Duplicate { position } if *position >= self.chain.ledger.get_size())
            {
                self.resolve_inline_item(item, reason.clone());
            }
        }
    }

    /// Returns false if there was nothing to propose. A view's first block may be empty, and so may one that resolves.
    fn propose_block(&mut self, slot: ProposalSlot) -> Fallible<bool> {
        let is_first = self.view.proposer.is_first_block();
        if is_first {
            self.lanes.follow_branch(&self.chain, slot.parent_key);
        }
        let selection = self.select_work(slot.parent_key)?;
        let is_resolution_due =
            self.chain.find_ledger(slot.parent_key).is_some_and(|ledger| ledger.is_resolution_due());
        if !is_first && !is_resolution_due && selection.inline.is_empty() && selection.contents.is_empty() {
            return Ok(false);
        }
        // A view's first cut brings the certificates with which a voter enters the view.
        if !is_first {
            self.send_preview(slot.parent_key, &selection);
        }
        let purpose = JobPurpose::OwnBlock { slot, started_us: self.now.monotonic_us };
        self.start_execution(slot.parent_key, purpose, selection)
    }

    /// Only a block that executes on another thread leaves the time to send anything first.
    fn send_preview(&mut self, (parent_height, parent_hash): BlockKey, input: &BlockInput) {
        let min_bytes =
            self.config.settings.min_execution_job_bytes.map(|bytes| PREVIEW_SIZE_FACTOR * bytes.max(1));
        if input.inline.items.is_empty()
            && min_bytes.is_some_and(|min_bytes| input.count_bytes() >= min_bytes)
        {
            let (epoch, view) = (self.epoch.membership.get_epoch(), self.view.number);
            let ranges = Vec::from_iter(input.contents.iter().map(|content| content.range));
            // The own lane's data must leave with the preview, or the voters could not start before the cut.
            self.lanes.record_cut(&ranges);
            self.epoch
                .other_voters
                .iter()
                .for_each(|bank| self.packets.schedule_packet(*bank, self.now.monotonic_us));
            let preview =
                CutPreview { epoch, view, parent_height, parent_hash, time_ms: input.time_ms, ranges };
            self.send_to_voters(Message::CutPreview(Arc::new(preview)));
        }
    }

    /// Signs, sends and stores `block`, whose job began at `started_us`. Returns false if the signer refuses it.
    pub(crate) fn finish_own_block(
        &mut self,
        parent_key: BlockKey,
        started_us: u64,
        BlockInput { mut inline, contents, .. }: BlockInput,
        AssembledBlock { payload, payload_hash, commitment, executed, skips }: AssembledBlock,
    ) -> Fallible<bool> {
        let is_first = self.view.proposer.is_first_block();
        let header = Header {
            epoch: self.epoch.membership.get_epoch(),
            view: self.view.number,
            height: parent_key.0 + 1,
            parent_hash: parent_key.1,
            payload_hash,
            read_root: payload.build_read_tree().compute_root(),
            read_count: payload.read_markers.len() as u32,
            ledger: commitment,
        };
        if !self.has_lanes() {
            inline.items.clear();
        }
        self.drop_refused_items(&mut inline, &skips);
        self.view
            .proposer
            .record_skipped_bytes(skips.iter().map(|skip| skip.item.compute_encoded_length()).sum());
        let Ok(signed) = self.epoch.signer.sign_proposal(&header) else { return Ok(false) };
        let timeout_certificate = self.epoch.timeout_certificate.clone().filter(|_| is_first);
        let verified = timeout_certificate
            .map(|timeouts| VerifiedJustification { timeouts, parent: self.epoch.highest.clone() });
        let justification = verified.as_ref().map(Justification::from);
        let routing = if self.uses_relays() { VoteRouting::Relays } else { VoteRouting::All };
        let proposal =
            Arc::new(Proposal { header, signature: signed.signature, routing, justification, payload });
        self.send_proposal(&proposal, inline, &contents);
        self.view.proposer.record_proposal(compute_block_key(&header), started_us);
        let is_descendant = self.chain.find_ledger(parent_key).is_some_and(|ledger| ledger.is_closing());
        self.count_event(if is_descendant { "proposed_closing_descendants" } else { "proposed_blocks" });
        self.store_assembled_block(&proposal, verified, executed, skips, contents)?;
        Ok(true)
    }

    fn send_proposal(&mut self, proposal: &Arc<Proposal>, inline: Payload, contents: &[RangeContent]) {
        if self.has_lanes() {
            let credit_bytes = self.pacing.get_credit_bytes() as u32;
            let ranges = Vec::from_iter(contents.iter().map(|content| content.range));
            self.pacing.record_grant(credit_bytes);
            self.lanes.record_cut(&ranges);
            let proposal =
                Proposal { payload: inline, justification: proposal.justification.clone(), ..**proposal };
            self.send_to_voters(Message::Cut(Arc::new(Cut { proposal, ranges, credit_bytes })));
        } else if proposal.justification.as_ref().is_some_and(|justification| !needs_relays(justification)) {
            self.send_message(self.epoch.collect_other_members(), Message::Proposal(Arc::clone(proposal)));
        } else {
            let hashes = self.staging.record_proposal(proposal, self.now.monotonic_us);
            self.disseminate_message(
                self.epoch.collect_other_members(),
                omit_staged_batches(proposal, &hashes),
            );
        }
    }
}
