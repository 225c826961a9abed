//! Routes the replica's state to the log, and the records of a start back to their components.

use std::sync::Arc;

use meridel_consensus::{BlockRef, Signer};
use meridel_ledger::Ledger;
use meridel_types::{Verified, api::Response};

use super::{
    encoded_entries::DecodedEntries,
    log_replay::LogReplay,
    records::{CheckpointState, Record},
    table_restore::{RestorePhase, complete_table, is_awaiting_table},
};
use crate::{
    Fallible, FatalError, Output, Recovered, Replica, Store, SyncId,
    execution::{check_certified_state, execute_block},
    ordering::chain::{Chain, compute_block_key},
    state::EpochState,
    sync::{catch_up::pages::execute_page, recovery::LossChange},
};

impl<S: Store> Replica<S> {
    /// For the driver. The replica's own code reaches the store only through the owners of its parts.
    pub fn get_store(&self) -> &S {
        self.storage.lend_to_driver()
    }

    /// Like [`Self::get_store`].
    pub fn get_store_mut(&mut self) -> &mut S {
        self.storage.lend_to_driver_mut()
    }

    pub(crate) fn append_record(&mut self, record: &Record) -> Fallible {
        self.log.append_record(&mut self.storage, record)
    }

    pub(crate) fn flush_log(&mut self) -> Fallible {
        let state = self.epoch.signer.get_state();
        if let Some(id) = self.log.start_required_sync(&mut self.storage, state, self.now.monotonic_us)? {
            self.monitor.record_sync_request(id);
        }
        if self.log.is_checkpoint_due(&self.storage) { self.write_checkpoint() } else { Ok(()) }
    }

    pub(crate) fn complete_sync(&mut self, id: SyncId) {
        let syncs = self.log.complete_syncs(id, self.now.monotonic_us);
        for sync in &syncs {
            self.epoch.signer.confirm_durable(sync.state);
            self.add_to_counter("sync_wait_us", sync.duration_us);
            self.count_event("syncs");
        }
        for (request_id, record) in self.monitor.take_synced_answers(id) {
            self.respond(request_id, Response::Flag(Box::new(record)));
        }
        for request_id in syncs.into_iter().flat_map(|sync| sync.request_ids) {
            self.respond(request_id, Response::NodeStatus(Box::new(self.get_status(self.now))));
        }
        self.due.view_review |= self.epoch.signer.has_timed_out();
    }

    pub(crate) fn write_checkpoint(&mut self) -> Fallible {
        let logged_blocks = self.chain.get_blocks().filter(|block| block.is_logged);
        let member_proof = self.recovery.get_closing_member_proof().filter(|_| self.chain.commit.is_none());
        let records = logged_blocks
            .map(|block| Record::Block(Arc::clone(&block.proposal)))
            .chain(self.epoch.highest.as_ref().map(Verified::to_arc).map(Record::Highest))
            .chain(
                self.epoch.timeout_certificate.as_ref().map(Verified::to_arc).map(Record::TimeoutCertificate),
            )
            .chain(self.epoch.signer.get_state().timed_out_view.map(|view| Record::Timeout { view }))
            .chain(self.table_restore.build_record(&self.chain.ledger))
            .chain(member_proof.map(|proof| Record::MemberProof(Box::new(proof.clone()))))
            .chain(self.monitor.build_records())
            .chain(self.recovery.build_records());
        let state = CheckpointState {
            ledger: self.chain.ledger.to_snapshot(),
            epoch_start: *self.epoch.signer.get_genesis().get_ledger(),
            commit: self.chain.commit.as_ref().map(Verified::to_arc),
            records: records.collect(),
        };
        self.count_event("checkpoints");
        let history_end = (self.storage.get_history().get_size(), self.epoch.membership.get_epoch());
        self.log.write_checkpoint(&mut self.storage, history_end, &state)
    }

    /// Starts the node from its disk, unless the replay must wait for a repair.
    pub(crate) fn replay_log(&mut self, recovered: Recovered) -> Fallible {
        self.log.start_replay();
        let (replay, checkpoint_state) = LogReplay::new(recovered)?;
        checkpoint_state.map_or(Ok(()), |state| self.restore_checkpoint(state))?;
        self.counters.clear();
        self.continue_replay(replay)?;
        if let Some(replay) = self.log.get_suspended_replay() {
            tracing::warn!(
                "the replay of the log waits for damaged or missing entries; if this lasts and the peers have changed their \
                 transport keys or addresses, append the output of another bank's `meridel members --bootstrap` to node.toml"
            );
            let members = replay.compute_members(&self.config.genesis, self.chain.ledger.clone())?;
            self.announce_epoch();
            // The end of the replay announces the committed members.
            self.outputs.push(Output::Members(Arc::new(members)));
        }
        Ok(())
    }

    fn continue_replay(&mut self, mut replay: LogReplay) -> Fallible {
        let counters = self.counters.clone();
        self.log.start_replay();
        let is_complete = complete_table(&mut self.storage)? && self.replay_records(&mut replay)?;
        self.counters = counters;
        if !is_complete {
            self.log.suspend_replay(replay, self.now.monotonic_us);
            return Ok(());
        }
        self.log.finish_replay();
        self.announce_epoch();
        self.start_recovery(replay.has_lost_data())
    }

    /// Returns false if the rest of `replay` needs a duplicate table that the history cannot supply yet.
    fn replay_records(&mut self, replay: &mut LogReplay) -> Fallible<bool> {
        while let Some(record) = replay.find_next_record(self.epoch.membership.get_epoch())? {
            // Release 0.2.0 logged such records before the restore of its duplicate table was durable.
            if record.needs_table() && is_awaiting_table(&self.chain, &self.storage.get_history()) {
                if self.table_restore.get_phase() == RestorePhase::Due {
                    self.restore_duplicate_table()?;
                }
                if self.chain.is_restoring {
                    return Ok(false);
                }
            }
            self.replay_record(record)?;
            replay.pop_record();
        }
        Ok(true)
    }

    /// Replaces all other work of a poll, and returns the next deadline.
    pub(crate) fn advance_suspended_replay(&mut self) -> Fallible<u64> {
        let now_us = self.now.monotonic_us;
        if let Some(replay) = self.log.take_due_replay(now_us) {
            self.continue_replay(replay)?;
        }
        let Some(retry_us) = self.log.get_suspended_replay().map(LogReplay::get_retry_us) else {
            // Neither a rebuilt table nor a filled gap is in the log.
            return self.write_checkpoint().map(|()| now_us);
        };
        self.review_health();
        let deadlines = [
            self.request_missing_entries()?,
            self.repair_damaged_pages()?,
            self.serve_next_sync_request()?,
            self.send_bulk(),
            self.send_packets(),
        ];
        Ok(deadlines.into_iter().flatten().fold(retry_us, u64::min))
    }

    fn restore_checkpoint(&mut self, state: CheckpointState) -> Fallible {
        let ledger = Ledger::from_snapshot(Arc::clone(&self.config.genesis), state.ledger)?;
        let genesis = BlockRef::from_epoch_start(ledger.get_membership(), state.epoch_start);
        let signer = Signer::new(
            Arc::clone(ledger.get_membership()),
            ledger.get_epoch_rule_set(),
            genesis,
            &self.config.voting_keys,
        );
        self.epoch = EpochState::new(&ledger, signer, self.config.bank);
        self.reset_view();
        self.chain = Chain::new(ledger, genesis);
        self.chain.is_restoring = self.table_restore.load_checkpoint(
            &self.storage.get_history(),
            &self.chain.ledger,
            &state.records,
        )?;
        if let Some(certificate) = state.commit.map(Verified::assume_verified) {
            self.inform_signer(&certificate);
            self.chain.move_root(certificate.clone());
            self.finish_commit(&certificate)?;
        }
        check_certified_state(&self.chain.ledger, self.chain.root.get_ledger())
    }

    pub(crate) fn replay_record(&mut self, record: Record) -> Fallible {
        let build_error = |name: &str| {
            FatalError::Inconsistent(format!("a logged {name} does not fit the records before it"))
        };
        match record {
            Record::Block(proposal) => {
                let executed = execute_block(&self.chain, self.storage.get_table(), &proposal)?
                    .ok_or_else(|| build_error("block"))?;
                self.store_block(&proposal, None, executed, None)?;
            }
            Record::Highest(certificate) => self.raise_highest(&Verified::assume_verified(certificate))?,
            Record::Commit(certificate) => {
                self.chain
                    .find_block(compute_block_key(&certificate.header))
                    .ok_or_else(|| build_error("commit"))?;
                self.commit_block(Verified::assume_verified(certificate))?;
            }
            Record::TimeoutCertificate(certificate) => {
                self.adopt_timeout_certificate(&Verified::assume_verified(certificate))?
            }
            Record::Timeout { view } => self.epoch.signer.begin_timeout(view),
            Record::Page(page) => {
                let executed = execute_page(&self.chain, self.storage.get_table(), &page)?;
                self.store_page(Verified::assume_verified(page.certificate), executed)?
            }
            Record::DataLoss(id) => self.apply_loss_change(LossChange::Mark(id))?,
            Record::LossAccepted(is_accepted) => {
                self.apply_loss_change(LossChange::Acceptance(is_accepted))?
            }
            Record::Links(links) => self.state_sync.keep_logged_links(links),
            Record::Snapshot(snapshot) => self.install_snapshot(*snapshot)?,
            Record::Entries(entries) => self.store_newer_entries(DecodedEntries::from_encoded(entries)?)?,
            Record::Root(certificate) => self.move_detached_root(Verified::assume_verified(certificate))?,
            Record::TableRestored => {}
            Record::MemberProof(proof) => self.recovery.set_closing_member_proof(*proof),
            Record::Proof(key, proof) => {
                self.monitor.restore_logged_proof(key, *proof);
                self.admission.request_governance_check();
            }
        }
        Ok(())
    }

    /// Runs when a reset of ledger time takes effect, when a state sync has stored its entries, and when the history
    /// has gained entries that a restore may lack. The last entry of the ledger must be stored.
    pub(crate) fn restore_duplicate_table(&mut self) -> Fallible {
        if self.table_restore.restore_records(&mut self.storage, &mut self.chain, self.log.is_replaying())? {
            self.executor.invalidate_jobs();
            self.replay.invalidate_jobs();
        }
        if !self.chain.is_restoring {
            (self.due.view_review, self.due.deferred_retry) = (true, true);
        }
        Ok(())
    }

    /// Returns when it must run again, unless the restore is blocked or was complete.
    pub(crate) fn advance_table_restore(&mut self) -> Fallible<Option<u64>> {
        match self.table_restore.get_phase() {
            RestorePhase::Complete => return Ok(None),
            RestorePhase::Due => self.restore_duplicate_table()?,
            _ => {}
        }
        if self.table_restore.start_checkpoint(&mut self.chain) {
            self.write_checkpoint()?;
        }
        if !self.log.is_checkpoint_in_progress(&self.storage)
            && self.table_restore.finish_checkpoint(&mut self.chain)
        {
            (self.due.view_review, self.due.deferred_retry) = (true, true);
        }
        // A closing block that the log held at the start can have committed meanwhile.
        if let Some(commit) = self.chain.commit.clone().filter(|commit| commit.header.ledger.is_closing()) {
            self.finish_commit(&commit)?;
        }
        Ok(self.table_restore.find_deadline_us(self.now.monotonic_us))
    }
}
