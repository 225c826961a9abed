//! Commits blocks, and crosses epoch boundaries. See docs/membership.md.

use std::sync::Arc;

use meridel_consensus::BlockRef;
use meridel_ledger::ExecutedBlock;
use meridel_types::{
    Certificate, Decision, EntryBody, EpochLink, ExecutedEntry, Halt, Verified, preload_batches,
};

use crate::{
    Fallible, FatalError, MarkedBlock, Message, Output, Replica, Store, ordering::chain::Chain,
    persistence::records::Record, state::EpochState,
};

fn report_decision(position: u64, decision: &Decision) {
    match decision {
        Decision::Refused(refusal) => {
            let reason = Halt { refusals: vec![*refusal] };
            tracing::error!(position, %reason, next_step = Halt::NEXT_STEP, "the ledger halts");
        }
        _ => tracing::info!(position, ?decision, "a proof or motion is decided"),
    }
}

impl<S: Store> Replica<S> {
    /// Commits a held block and its ancestors.
    pub(crate) fn commit_block(&mut self, certificate: Verified<Certificate>) -> Fallible {
        self.detect_data_loss(Some(&certificate))?;
        self.log.append_branch(&mut self.storage, &mut self.chain, &certificate.header)?;
        self.append_record(&Record::Commit(certificate.to_arc()))?;
        self.inform_signer(&certificate);
        self.publish_conflicting_proposal(&certificate.header);
        let mut blocks = self.chain.move_root(certificate.clone());
        if let Some(block) = blocks.last()
            && certificate.header.view == self.view.number
        {
            self.view.is_root_pulled = block.lanes.is_none();
            self.record_commit_wait(block.received_us);
            self.view.block_budget.record_commit(certificate.header.height, self.now.monotonic_us);
        }
        for block in &mut blocks {
            self.measure_latency(block);
            let entry_count = block.executed.entries.len() as u64;
            self.append_executed_entries(&mut block.executed)?;
            self.release_committed_block(block);
            self.add_to_counter("commit_wait_us", self.now.monotonic_us - block.received_us);
            self.count_event("committed_blocks");
            if !self.log.is_replaying() && !self.is_recovering() {
                self.count_event("live_blocks");
                self.add_to_counter("live_entries", entry_count);
            }
        }
        self.resolve_skipped_batches(&blocks)?;
        if !self.log.is_replaying() {
            self.feed_observer(&certificate.header, Message::Certificate(certificate.to_arc()));
        }
        let marked_blocks: Vec<_> = blocks.iter().map(MarkedBlock::from).collect();
        self.answer_reads(&marked_blocks, &certificate);
        self.reads.keep_blocks(marked_blocks);
        self.release_memory(blocks.iter().map(|block| block.byte_count).sum(), blocks);
        self.finish_commit(&certificate)
    }

    /// Stores committed entries. `chain.ledger` is already the state after them, or a later one.
    pub(crate) fn append_entries(&mut self, entries: &[ExecutedEntry]) -> Fallible {
        if entries.is_empty() {
            return Ok(());
        }
        let first_position = self.storage.get_history_mut().append_entries(entries)?;
        self.record_appended_entries(first_position, entries);
        Ok(())
    }

    /// Like [`Self::append_entries`], and takes the entries out of `executed`.
    pub(crate) fn append_executed_entries(&mut self, executed: &mut ExecutedBlock) -> Fallible {
        if !executed.entries.is_empty() {
            let entries = Arc::new(std::mem::take(&mut executed.entries));
            let first_position =
                self.storage.get_history_mut().append_shared_entries(&entries, &executed.tree_nodes)?;
            self.record_appended_entries(first_position, &entries);
            self.release_memory(entries.iter().map(|executed| executed.encoded.len()).sum(), entries);
        }
        Ok(())
    }

    fn record_appended_entries(&mut self, first_position: u64, entries: &[ExecutedEntry]) {
        preload_batches(entries.iter().filter_map(|executed| executed.entry.as_batch()));
        self.release_committed_batches(entries);
        for (position, ExecutedEntry { entry, .. }) in std::iter::zip(first_position.., entries) {
            let key = match &entry.body {
                EntryBody::Batch { batch, .. } => {
                    self.peers.record_committed_batch(batch.get_encoded_length());
                    batch.get_content_hash()
                }
                EntryBody::Proof { decision, .. } | EntryBody::Motion { decision, .. } => {
                    // A halt in the history may have ended long ago.
                    if !self.log.is_replaying() && self.is_following() {
                        report_decision(position, decision);
                    }
                    self.admission.request_governance_check();
                    let key = entry.to_item().expect("only a resolution has no item").compute_key();
                    self.inline_work.remove_key(&key);
                    key
                }
                EntryBody::Resolution { transfers } => {
                    let settled_count = entry.count_settled_transfers();
                    self.count_event("resolutions");
                    self.add_to_counter("settled_waiting_transfers", settled_count as u64);
                    self.add_to_counter("unpaid_waiting_transfers", (transfers.len() - settled_count) as u64);
                    continue;
                }
            };
            self.requests.complete_waiters(&key, position, Some(entry));
        }
        self.pacemaker.record_entries(self.now.monotonic_us);
        self.measure_padding(entries);
        self.add_to_counter("committed_entries", entries.len() as u64);
    }

    /// Runs after the root has moved, or after a detached chain has gained entries.
    pub(crate) fn finish_commit(&mut self, certificate: &Verified<Certificate>) -> Fallible {
        self.epoch.record_commit(certificate, self.view.build_vote_window(&self.chain));
        self.pulls.prune_through(certificate.header.height);
        self.report_to_feeders();
        self.forget_dropped_blocks();
        if certificate.header.view == self.view.number {
            self.restart_view_timer();
        }
        self.due.deferred_retry = true;
        if certificate.header.ledger.is_closing() && !self.chain.is_detached() {
            self.enter_next_epoch(certificate)?;
        }
        self.record_cleared_data_loss()
    }

    /// The boundary: consensus, the ledger and the store switch in one step.
    ///
    /// Rule: docs/membership.md#the-epoch-boundary. Test: crates/sim/tests/scenarios/boundary.rs.
    fn enter_next_epoch(&mut self, certificate: &Verified<Certificate>) -> Fallible {
        let build_error =
            || FatalError::Inconsistent("the epoch certificate does not match the ledger".into());
        let (ledger, delta) = self.chain.ledger.open_next_epoch().ok_or_else(build_error)?;
        let membership = Arc::clone(ledger.get_membership());
        let genesis = BlockRef::from_epoch_start(&membership, ledger.compute_commitment());
        let signer = self.epoch.signer.enter_next_epoch(
            certificate,
            membership,
            ledger.get_epoch_rule_set(),
            genesis,
            &self.config.voting_keys,
        );
        self.recovery.record_closing_state(&self.chain.ledger, certificate);
        self.storage
            .get_history_mut()
            .append_epoch_link(&EpochLink { certificate: certificate.to_arc(), delta })?;
        self.drop_batches_of_replaced_keys(&ledger);
        self.continuity.record_boundary(&self.epoch.members, &self.chain.ledger, &ledger);
        self.epoch = EpochState::new(&ledger, signer.ok_or_else(build_error)?, self.config.bank);
        self.chain = Chain::new(ledger, genesis);
        self.latency.forget_blocks();
        if self.chain.ledger.get_time_ms() < certificate.header.ledger.time_ms {
            self.restore_duplicate_table()?;
        }
        let block_budget = self.view.block_budget.build_successor();
        self.reset_view();
        (self.view.block_budget, self.view.follows_timely_view) = (block_budget, true);
        self.admission.request_governance_check();
        self.count_event("epoch_changes");
        if !self.log.is_replaying() {
            self.announce_epoch();
            self.restart_recovery();
        }
        Ok(())
    }

    pub(crate) fn announce_epoch(&mut self) {
        for bank in self.epoch.collect_other_members() {
            self.peers.add_peer(bank);
            self.inbound.add_peer(bank);
        }
        self.outputs.push(Output::Members(Arc::clone(&self.epoch.members)));
        self.restart_data_path();
        self.start_first_view();
        if !self.is_recovering() {
            self.epoch.report_entry(&self.chain.ledger);
        }
    }
}
