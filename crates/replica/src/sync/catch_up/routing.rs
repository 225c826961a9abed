//! Sends the requests of [`CatchUp`](super::CatchUp), and routes the parts of a response to the chain and the log.

use meridel_ledger::ExecutedBlock;
use meridel_types::{BankId, Certificate, HistoryPage, StatementKind, Verified};

use super::{
    CatchUpContext, ResponseEffect,
    pages::{PageVerdict, check_page, execute_page},
};
use crate::{
    EncodedEntries, Fallible, Message, Output, Replica, Store, SyncRequest, SyncResponse,
    execution::conclude_entries,
    jobs::TableJob,
    ordering::chain::compute_block_key,
    persistence::{encoded_entries::DecodedEntries, records::Record, table_restore::is_awaiting_table},
    sync::{replay::ReplayResult, state_sync::skipped_entries::SkippedEntries},
};

impl<S: Store> Replica<S> {
    pub(crate) fn request_sync_if_behind(&mut self) {
        let first_link_epoch = self.state_sync.prepare_links(&self.epoch.signer, &self.chain);
        // A page would repeat the entries that are being downloaded.
        if self.chain.is_detached() {
            return;
        }
        let (now_us, own, peers) = (self.now.monotonic_us, self.get_progress(), self.list_peer_views());
        let context = CatchUpContext {
            now_us,
            own,
            fault_bound: self.epoch.membership.get_fault_bound().into(),
            leader: self.view.leader,
            other_voters: &self.epoch.other_voters,
            has_lanes: self.has_lanes(),
            uses_relays: self.uses_relays(),
            is_recovering: self.is_recovering(),
            has_timed_out: self.epoch.signer.has_timed_out(),
            is_pulling: self.pulls.is_pulling(own.highest_rank.height + 1),
            certified_us: self.view.certified_us,
            base_timeout_us: self.compute_base_timeout_us(),
            view_timeout_us: self.compute_view_timeout_us(),
        };
        let plan = self.catch_up.plan_request(&peers, &context, &mut self.nonces);
        if self.catch_up.is_behind() {
            self.schedule_tick();
        }
        let Some((bank, id)) = plan else { return };
        let request = SyncRequest {
            id,
            progress: own,
            held_blocks: self.chain.get_blocks().map(|block| block.reference.get_hash()).collect(),
            awaited_markers: self.reads.collect_awaited_markers(),
            snapshot: first_link_epoch.map(|epoch| {
                self.state_sync.build_request(
                    bank,
                    epoch,
                    &peers,
                    (&self.epoch.membership, own.ledger_size),
                    now_us,
                )
            }),
        };
        self.send_to(bank, Message::SyncRequest(request));
        self.count_event("sync_requests");
    }

    pub(crate) fn handle_sync_response(&mut self, sender: BankId, response: &SyncResponse) -> Fallible {
        if !self.catch_up.accept_response(sender, response.id) {
            return Ok(());
        }
        self.peers.clear_claim(sender);
        let get_position = |replica: &Self| {
            let verified_epoch = replica.state_sync.select_voters(&replica.epoch.membership).get_epoch();
            (replica.get_progress(), replica.chain.get_blocks().count(), verified_epoch)
        };
        let before = get_position(self);
        self.apply_sync_response(sender, response)?;
        let effect = ResponseEffect {
            has_advanced: get_position(self) != before,
            is_sender_ahead: response.progress.is_ahead_of(&self.get_progress()),
        };
        self.record_progress(sender, response.progress);
        self.catch_up.finish_response(sender, effect, self.compute_base_timeout_us(), self.now.monotonic_us);
        if effect.is_sender_ahead {
            self.request_sync_if_behind();
        }
        Ok(())
    }

    fn apply_sync_response(&mut self, sender: BankId, response: &SyncResponse) -> Fallible {
        if self.chain.is_restoring || response.snapshot.is_some() || !response.links.is_empty() {
            return self.apply_state_sync(sender, response);
        }
        for page in &response.pages {
            match check_page(&self.chain, &self.epoch.membership, sender, page)? {
                PageVerdict::Useless => {}
                PageVerdict::Invalid(error) => {
                    self.ban_peer(sender, &error.message);
                    return Ok(());
                }
                PageVerdict::CommitsHeldBlock(certificate) => self.commit_block(certificate)?,
                PageVerdict::ExtendsHistory(certificate) => self.adopt_page(certificate, page)?,
            }
        }
        let is_of_epoch = |replica: &Self, epoch: u64| epoch == replica.epoch.membership.get_epoch();
        if let Some(commit) = response.commit.as_ref().filter(|commit| is_of_epoch(self, commit.header.epoch))
        {
            self.relay_certificate(sender, commit, Vec::new())?;
        }
        self.handle_marked_blocks(&response.marked_blocks);
        if let Some(highest) = &response.highest
            && is_of_epoch(self, highest.header.epoch)
            && self.epoch.is_new_certificate(&self.chain, StatementKind::Prepare, highest.header.get_rank())
        {
            match self.epoch.membership.verify_certificate(highest) {
                Ok(highest) => self.apply_certified_branch(sender, response, highest)?,
                Err(error) => self.ban_peer(sender, &error.message),
            }
        }
        if let Some(timeout_certificate) =
            response.timeout_certificate.as_ref().filter(|timeout_certificate| {
                self.epoch.is_usable_timeout_certificate(timeout_certificate, self.view.number)
            })
        {
            match self.epoch.membership.verify_timeout_certificate(timeout_certificate) {
                Ok(timeout_certificate) => self.adopt_timeout_certificate(&timeout_certificate)?,
                Err(error) => self.ban_peer(sender, &error.message),
            }
        }
        Ok(())
    }

    /// The response may hold only the first blocks of the branch. The next one brings more.
    fn apply_certified_branch(
        &mut self,
        sender: BankId,
        response: &SyncResponse,
        highest: Verified<Certificate>,
    ) -> Fallible {
        for proposal in &response.proposals {
            let header = &proposal.header;
            let key = compute_block_key(header);
            if header.height <= self.chain.root.get_rank().height || self.chain.find_block(key).is_some() {
                continue;
            }
            let is_of_epoch =
                header.epoch == highest.header.epoch && header.epoch == self.epoch.membership.get_epoch();
            if !is_of_epoch
                || header.get_rank() > highest.header.get_rank()
                || !self.chain.can_attach_block(proposal)
            {
                break;
            }
            self.report_repeated_proposal(sender, proposal);
            self.accept_proposal(sender, proposal, None)?;
            if self.chain.find_block(key).is_none() {
                break;
            }
        }
        if self.chain.find_block(compute_block_key(&highest.header)).is_some()
            && self.epoch.is_new_certificate(&self.chain, highest.kind, highest.header.get_rank())
        {
            self.adopt_certificate(highest)?;
        }
        Ok(())
    }

    fn adopt_page(&mut self, certificate: Verified<Certificate>, page: &HistoryPage) -> Fallible {
        // In the log, a page that executes differently would stop every later start too.
        let executed = execute_page(&self.chain, self.storage.get_table(), page)?;
        self.detect_data_loss(Some(&certificate))?;
        self.append_record(&Record::Page(Box::new(page.clone())))?;
        self.count_event("synced_pages");
        let page_bytes: usize = executed.entries.iter().map(|executed| executed.encoded.len()).sum();
        let entry_bytes = page_bytes.checked_div(executed.entries.len()).unwrap_or(0) as u64;
        let skipped_count = certificate.header.ledger.size.saturating_sub(self.chain.root.get_ledger().size);
        self.outputs.extend(self.inbound.credit_skipped_traffic(
            &self.epoch.other_voters,
            skipped_count.saturating_mul(entry_bytes),
            self.now.monotonic_us,
        ));
        self.store_page(certificate, executed)
    }

    /// `executed` is the result of [`execute_page`] for the page with `certificate`.
    pub(crate) fn store_page(
        &mut self,
        certificate: Verified<Certificate>,
        executed: ExecutedBlock,
    ) -> Fallible {
        let was_detached = self.chain.is_detached();
        self.replay.invalidate_jobs();
        if self.epoch.is_new_certificate(&self.chain, StatementKind::Commit, certificate.header.get_rank()) {
            self.move_root_past_blocks(certificate);
        }
        self.store_certified_entries(executed)?;
        if self.chain.is_detached() {
            self.review_rejoin(was_detached);
        }
        Ok(())
    }

    /// Moves the root to a block that is not held.
    fn move_root_past_blocks(&mut self, certificate: Verified<Certificate>) {
        self.inform_signer(&certificate);
        self.publish_conflicting_proposal(&certificate.header);
        self.chain.move_root(certificate);
    }

    /// `certificate` must be proven to extend the history of the root.
    pub(crate) fn move_detached_root(&mut self, certificate: Verified<Certificate>) -> Fallible {
        self.move_root_past_blocks(certificate.clone());
        self.finish_commit(&certificate)?;
        self.release_skipped_lane_data();
        self.review_rejoin(true);
        Ok(())
    }

    /// Runs when the root has moved beyond the ledger.
    fn review_rejoin(&mut self, was_detached: bool) {
        let missing_count = self.chain.root.get_ledger().size - self.chain.ledger.get_size();
        let needs_pings = self.rejoin.handle_root(
            was_detached,
            missing_count,
            self.peers.get_distance_us(),
            self.now.monotonic_us,
        );
        if needs_pings && self.has_lanes() && !self.log.is_replaying() {
            self.epoch.other_voters.clone().into_iter().for_each(|bank| self.send_ping(bank));
        }
    }

    /// Runs after a commit whose blocks this node has not rebuilt.
    fn release_skipped_lane_data(&mut self) {
        let root_height = self.chain.root.get_rank().height;
        self.lanes.record_skipped_blocks(self.pulls.list_ranges_above(root_height));
    }

    /// Logs and stores the next `entries` of a detached chain, at once or after a job. They must be verified to be in
    /// the history of the root.
    pub(crate) fn store_newer_entries(&mut self, entries: DecodedEntries) -> Fallible {
        if self.chain.is_restoring {
            let DecodedEntries { encoded, entries, leaf_hashes } = entries;
            self.log_entries(&encoded)?;
            let mut skipped =
                SkippedEntries::new(self.storage.get_history().get_size(), entries, &encoded, leaf_hashes);
            while let Some(group) = skipped.take_group(self.storage.get_table())? {
                self.append_entries(&group)?;
            }
            let is_complete = is_awaiting_table(&self.chain, &self.storage.get_history());
            return if is_complete { self.restore_duplicate_table() } else { Ok(()) };
        }
        let min_bytes = self.config.settings.min_execution_job_bytes.filter(|_| !self.log.is_replaying());
        let is_small =
            min_bytes.is_none_or(|min_bytes| (entries.encoded.get_byte_count() as u64) < min_bytes);
        let is_inline = is_small && !self.replay.is_busy();
        let job = self.replay.start_job(&self.chain.ledger, entries);
        if is_inline {
            return self.finish_replay_job(job.run(self.storage.get_table()));
        }
        self.count_event("replay_jobs");
        self.outputs.push(Output::Execute(TableJob::Replay(job).into()));
        Ok(())
    }

    pub(crate) fn finish_replay_job(&mut self, result: ReplayResult) -> Fallible {
        let Some((encoded, executed)) = self.replay.finish_job(result)? else { return Ok(()) };
        self.log_entries(&encoded)?;
        self.store_certified_entries(conclude_entries(executed, self.chain.root.get_ledger())?)?;
        self.replay.record_stored(self.chain.ledger.get_size());
        self.schedule_tick();
        Ok(())
    }

    fn log_entries(&mut self, entries: &EncodedEntries) -> Fallible {
        self.add_to_counter("fetched_entries", entries.len() as u64);
        if !self.log.is_replaying() {
            self.rejoin.record_entries(entries.len() as u64, self.now.monotonic_us);
        }
        self.append_record(&Record::Entries(entries.clone()))
    }

    fn store_certified_entries(&mut self, mut executed: ExecutedBlock) -> Fallible {
        self.chain.ledger = executed.ledger.clone();
        self.append_executed_entries(&mut executed)?;
        self.release_skipped_lane_data();
        // This node's read markers may have been in the blocks that it never saw.
        if !self.is_leader() && !self.chain.is_detached() {
            self.inline_work.mark_unsent();
        }
        self.due.view_review = true;
        self.chain.commit.clone().map_or(Ok(()), |certificate| self.finish_commit(&certificate))
    }
}
