//! Checks, executes and stores proposed blocks.

use std::sync::Arc;

use meridel_consensus::{Basis, BlockRef, compute_leader};
use meridel_ledger::{ExecutedBlock, Execution};
use meridel_types::{BankId, Header, Item, Rank, SignedBatch, SignedStatement, StatementKind};

use crate::{
    Fallible, Justification, Message, Proposal, Replica, Store,
    chain::{Block, MAX_BRANCH_BYTES, MAX_VIEW_DEPTH, compute_block_key, get_block_key, get_parent_key},
    replica::Disposition,
};

/// Well above what a leader builds, and below the limits of a message and of a log record.
pub(crate) const MAX_BLOCK_BYTES: usize = 8 << 20;
/// Twice what a leader adds. Markers are free to make, and each costs every voter two hashes.
const MAX_MARKER_COUNT: usize = 16 << 10;
/// A node that has been given another block takes up to a second to learn of it.
const KEPT_PROPOSAL_COUNT: usize = 1024;

impl<S: Store> Replica<S> {
    pub(crate) fn handle_proposal(
        &mut self,
        sender: BankId,
        proposal: &Arc<Proposal>,
    ) -> Fallible<Disposition> {
        let header = &proposal.header;
        if self.report_repeated_proposal(sender, proposal)
            || header.view < self.view.number.saturating_sub(1)
            || header.height <= self.chain.root.get_rank().height
        {
            return Ok(Disposition::Done);
        }
        if !self.can_attach_block(proposal) {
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
        let mut basis = None;
        if let Some(justification) = &proposal.justification {
            basis = self.adopt_justification(proposal, justification)?;
            if basis.is_none() {
                self.mute_peer(sender, "invalid justification");
                return Ok(Disposition::Done);
            }
        }
        self.accept_proposal(sender, proposal, basis)?;
        Ok(Disposition::Done)
    }

    /// Tells the monitor if the leader has already proposed at this view and height.
    pub(crate) fn report_repeated_proposal(&mut self, sender: BankId, proposal: &Proposal) -> bool {
        let leader = compute_leader(&self.epoch.membership, proposal.header.view);
        let earlier =
            self.epoch.tally.find_statement(proposal.header.get_rank(), StatementKind::Proposal, leader);
        let Some(&earlier) = earlier else { return false };
        self.report_statements(sender, leader, [earlier, self.build_leader_statement(proposal)]);
        true
    }

    /// Runs before `committed` becomes the root. Votes may go to the leader alone, so nobody else knows
    /// of a block that it has given only this node.
    pub(crate) fn publish_conflicting_proposal(&mut self, committed: &Header) {
        let branch: Vec<_> =
            self.chain.get_branch(compute_block_key(committed)).map(|block| block.reference).collect();
        let may_conflict = |block: &&Block| {
            let rank = block.reference.get_rank();
            rank.height <= committed.height
                && (rank.view == committed.view || branch.is_empty())
                && !branch.contains(&block.reference)
        };
        if let Some(block) =
            self.chain.get_blocks().filter(may_conflict).last().filter(|_| !self.log.is_replaying)
        {
            let signed = self.build_leader_statement(&block.proposal);
            self.send_to_voters(Message::LeaderStatement(Box::new(signed)));
        }
    }

    pub(crate) fn handle_leader_statement(&mut self, sender: BankId, signed: &SignedStatement) {
        let statement = &signed.statement;
        if let Some(&held) = self.epoch.proposals.get(&(statement.height, statement.view))
            && held.statement.epoch == statement.epoch
            && held.statement.block_hash != statement.block_hash
        {
            self.report_statements(
                sender,
                compute_leader(&self.epoch.membership, statement.view),
                [held, *signed],
            );
        }
    }

    fn build_leader_statement(&self, proposal: &Proposal) -> SignedStatement {
        let statement =
            proposal.header.build_statement(self.epoch.membership.get_chain_id(), StatementKind::Proposal);
        SignedStatement { statement, signature: proposal.signature }
    }

    pub(crate) fn can_attach_block(&self, proposal: &Proposal) -> bool {
        let parent_key = get_parent_key(&proposal.header);
        let (depth, byte_count) = self.chain.measure_branch(parent_key, proposal.header.view);
        self.chain.find_state(parent_key).is_some()
            && depth < MAX_VIEW_DEPTH
            && (proposal.payload.is_empty() || byte_count < MAX_BRANCH_BYTES)
    }

    /// Verifies the certificates of a view's first block and enters the view. Returns `None` if they
    /// do not justify the block.
    fn adopt_justification(
        &mut self,
        proposal: &Proposal,
        justification: &Justification,
    ) -> Fallible<Option<Basis>> {
        let Some(basis) = self.verify_justification(proposal, justification) else { return Ok(None) };
        // A commit certificate waits for its own message, because it could end the epoch here.
        if let Some(parent) = &basis.parent {
            self.raise_highest(parent)?;
        }
        self.adopt_opener(&basis.timeouts)?;
        Ok(Some(basis))
    }

    fn verify_justification(&self, proposal: &Proposal, justification: &Justification) -> Option<Basis> {
        let (header, membership) = (&proposal.header, &self.epoch.membership);
        // Any certificate on the same thing will do, so this node's own are not verified again.
        let parent = match &justification.parent {
            Some(certificate) => Some(match &self.epoch.highest {
                Some(highest) if highest.header == certificate.header => highest.clone(),
                _ => membership.verify_certificate(certificate).ok()?,
            }),
            None => None,
        };
        let reference = parent
            .as_ref()
            .map_or(*self.epoch.signer.get_genesis(), |parent| BlockRef::from_header(&parent.header));
        let is_sufficient =
            |view: u64, rank: Rank| header.view.checked_sub(1) == Some(view) && rank <= reference.get_rank();
        let timeouts = match &self.epoch.opener {
            Some(opener) if is_sufficient(opener.view, opener.get_highest_rank()) => opener.clone(),
            _ => membership.verify_timeout_certificate(&justification.timeouts).ok()?,
        };
        (get_block_key(&reference) == get_parent_key(header)
            && is_sufficient(timeouts.view, timeouts.get_highest_rank()))
        .then_some(Basis { timeouts, parent })
    }

    /// Stores a block that passed `can_attach_block`, if it is valid.
    pub(crate) fn accept_proposal(
        &mut self,
        sender: BankId,
        proposal: &Arc<Proposal>,
        basis: Option<Basis>,
    ) -> Fallible {
        let Proposal { header, payload, .. } = &**proposal;
        if self.chain.find_block(compute_block_key(header)).is_some() {
            return Ok(());
        }
        let signed = self.build_leader_statement(proposal);
        let leader = compute_leader(&self.epoch.membership, header.view);
        let is_oversized = header.read_count as usize > MAX_MARKER_COUNT;
        let is_authentic = self.is_signed_by_leader(proposal)
            && (is_oversized || payload.build_read_tree().compute_root() == header.read_root);
        if !is_authentic {
            self.mute_peer(sender, "the proposal does not match its signature");
            return Ok(());
        }
        self.epoch.tally.record_statement(&self.epoch.membership, leader, signed);
        let byte_count = payload.compute_encoded_length();
        let is_well_formed =
            !is_oversized && byte_count <= MAX_BLOCK_BYTES && self.verify_batches(&payload.items);
        match if is_well_formed { self.execute_block(proposal)? } else { None } {
            Some(executed) => {
                self.refund_payload(sender, byte_count + size_of::<Proposal>());
                self.store_block(proposal, basis, executed)
            }
            None => {
                self.view.has_invalid_proposal |= header.view == self.view.number;
                self.due.view_review = true;
                self.count_event("invalid_blocks");
                self.mute_peer(sender, "invalid block");
                Ok(())
            }
        }
    }

    /// Checks the signature, the items and the number of read markers.
    pub(crate) fn is_signed_by_leader(&self, proposal: &Proposal) -> bool {
        let (Proposal { header, payload, .. }, membership) = (proposal, &self.epoch.membership);
        let digest = self.build_leader_statement(proposal).statement.compute_digest();
        membership.verify_signature(compute_leader(membership, header.view), &digest, &proposal.signature)
            && payload.read_markers.len() == header.read_count as usize
            && payload.compute_hash() == header.payload_hash
    }

    fn verify_batches(&self, items: &[Item]) -> bool {
        let unverified: Vec<&SignedBatch> = items
            .iter()
            .filter_map(|item| match item {
                Item::Batch(batch) if !self.mempool.contains_batch(batch) => Some(batch),
                _ => None,
            })
            .collect();
        self.find_forged_batches(&unverified).is_empty()
    }

    /// Returns the result if the block is a valid child of its parent and states that result.
    pub(crate) fn execute_block(&self, proposal: &Proposal) -> Fallible<Option<ExecutedBlock>> {
        let Proposal { header, payload, .. } = proposal;
        let parent_key = get_parent_key(header);
        let parent = self.chain.find_state(parent_key).filter(|(parent, _)| parent.is_valid_child(header));
        let Some((_, ledger)) = parent else { return Ok(None) };
        let index = self.chain.build_index(parent_key, &self.store);
        let mut execution = Execution::new(ledger);
        execution.advance_time(header.ledger.time_ms);
        for item in &payload.items {
            if execution.apply_ordered_item(item, &index)?.is_err() {
                return Ok(None);
            }
        }
        let executed = execution.finish();
        Ok((executed.ledger.compute_commitment() == header.ledger).then_some(executed))
    }

    pub(crate) fn store_block(
        &mut self,
        proposal: &Arc<Proposal>,
        basis: Option<Basis>,
        executed: ExecutedBlock,
    ) -> Fallible {
        let (header, statement) = (proposal.header, self.build_leader_statement(proposal));
        let proposal = match proposal.justification {
            Some(_) => {
                Arc::new(Proposal { justification: None, payload: proposal.payload.clone(), ..**proposal })
            }
            None => Arc::clone(proposal),
        };
        let block = Block {
            reference: BlockRef::from_header(&header),
            byte_count: proposal.payload.compute_encoded_length(),
            wire_bytes: proposal.compute_wire_bytes(),
            proposal,
            basis,
            executed,
            received_us: self.now.monotonic_us,
            is_logged: self.log.is_replaying,
        };
        if header.view == self.view.number && !self.is_leader() {
            for item in &block.proposal.payload.items {
                if let Item::Batch(batch) = item {
                    self.mempool.record_proposed_batch(batch);
                }
            }
        }
        let key = get_block_key(&block.reference);
        let signer = &self.epoch.signer;
        let protected =
            [Some(signer.get_highest()), signer.get_prepared()].into_iter().flatten().map(get_block_key);
        self.epoch.proposals.insert((header.height, header.view), statement);
        if self.epoch.proposals.len() > KEPT_PROPOSAL_COUNT {
            self.epoch.proposals.pop_first();
        }
        self.chain.insert_block(block, protected);
        if header.view == self.view.number {
            self.view.waiting_since_us.get_or_insert(self.now.monotonic_us);
        }
        (self.due.deferred_retry, self.due.prepare_votes) = (true, true);
        // Votes may have overtaken the block.
        self.certify_block(key, StatementKind::Prepare)?;
        self.certify_block(key, StatementKind::Commit)
    }
}
