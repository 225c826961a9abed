//! Fetches what peers claim to have. Only certificates are trusted, and peers are drawn at random,
//! so one that lies or stalls costs a bounded time.

use meridel_ledger::ExecutedBlock;
use meridel_types::{BankId, Certificate, HistoryPage, StatementKind, Verified};

use crate::{
    BranchIndex, EncodedEntries, Fallible, Message, Output, Progress, Replica, SnapshotRequest, Store,
    SyncRequest, SyncResponse,
    data_path::pulls::KEPT_BLOCK_COUNT,
    execution::{conclude_entries, execute_entries},
    jobs::TableJob,
    ordering::chain::compute_block_key,
    persistence::{encoded_entries::DecodedEntries, log::Record},
    sync::{
        continuity::is_continued_by_page,
        fetcher::MAX_ENTRIES_PER_REQUEST,
        hedge_delay::HedgeDelay,
        lag::Lag,
        rejoin::Rejoin,
        replay::{Replay, ReplayResult},
    },
};

const MIN_BACKOFF_US: u64 = 50_000;
const MAX_BACKOFF_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    last_id: u64,
    /// The voter that keeps others from being asked, and since when. A later response is still accepted.
    awaited: Option<(BankId, u64)>,
    pub hedge_delay: HedgeDelay,
    /// Members without a vote can all be hostile. They share one request per timeout, and delay no voter's.
    next_observer_us: u64,
    /// Set while responses bring progress, so that the next request need not wait.
    is_active: bool,
    /// A peer has claimed a block or a certificate that this node lacks.
    pub is_behind: bool,
    pub lag: Lag,
    pub rejoin: Rejoin,
    pub replay: Replay,
    /// Paces the requests for the history's gap.
    pub next_gap_request_us: u64,
}

impl<S: Store> Replica<S> {
    pub(crate) fn draw_bank(&mut self, banks: &[BankId]) -> Option<BankId> {
        let count = u128::try_from(banks.len()).ok().filter(|count| *count > 0)?;
        Some(banks[(u128::from_le_bytes(self.generate_nonce().0) % count) as usize])
    }

    /// Returns true while a voter sends a large message that was requested. It can fill the link,
    /// so that the silence of another means nothing.
    pub(crate) fn is_response_arriving(&self) -> bool {
        let peers = self.peers.by_bank.iter();
        let mut asked =
            peers.filter(|(bank, peer)| peer.sync_request_id.is_some() || self.fetcher.is_awaiting(**bank));
        asked.any(|(bank, _)| self.is_receiving_from(*bank) && self.is_verified_voter(*bank))
    }

    /// Returns true until the last request to a voter is answered or expires.
    fn is_awaiting_sync_response(&mut self, timeout_us: u64) -> bool {
        let Some((bank, sent_us)) = self.catch_up.awaited else { return false };
        // Otherwise liars could hold up requests while this node lacks nothing.
        let own = self.get_progress();
        let is_behind = self.count_voters(|progress| progress.is_ahead_of(&own))
            >= 2 * usize::from(self.epoch.membership.get_fault_bound());
        let is_sending = is_behind && self.is_response_arriving();
        let delay_us = match is_sending {
            true => self.catch_up.hedge_delay.compute_us(timeout_us),
            false => timeout_us << u32::from(self.is_receiving_from(bank)),
        };
        if self.now.monotonic_us < sent_us + delay_us {
            return true;
        }
        if is_sending {
            self.catch_up.hedge_delay.extend();
        }
        self.catch_up.awaited = None;
        false
    }

    /// A relay that withholds a block is the first to show it with a later message, and may withhold a response too.
    /// A quorum has that block, so any other voter is a better source.
    fn choose_source_among_relays(&mut self, mut claimants: Vec<BankId>) -> Option<BankId> {
        let has_answered = |bank: &BankId| {
            self.peers
                .by_bank
                .get(bank)
                .is_some_and(|peer| peer.is_connected && peer.sync_request_id.is_none())
        };
        if claimants.iter().any(has_answered) {
            claimants.retain(has_answered);
        }
        let &[relay] = &claimants[..] else { return self.draw_bank(&claimants) };
        let (own, peer) = (self.get_progress(), self.peers.by_bank.get(&relay)?);
        if relay == self.view.leader || peer.claim.is_some_and(|(claim, _)| claim.is_ahead_of(&own)) {
            return Some(relay);
        }
        let mut others = self.epoch.other_voters.clone();
        others.retain(|bank| *bank != relay && has_answered(bank) && !self.is_receiving_from(*bank));
        // Its message may be false, so it pays for the request.
        self.peers.by_bank.get_mut(&relay)?.sync_backoff.extend(
            self.now.monotonic_us,
            MIN_BACKOFF_US,
            MAX_BACKOFF_US,
        );
        self.draw_bank(&others).or(Some(relay))
    }

    pub(crate) fn request_sync_if_behind(&mut self) {
        let first_link_epoch = self.prepare_state_sync();
        // A page would repeat the entries that are being downloaded.
        if self.chain.is_detached() {
            return;
        }
        let (now_us, own, timeout_us) =
            (self.now.monotonic_us, self.get_progress(), self.compute_base_timeout_us());
        // What a peer has is usually on its way to this node as well.
        let is_urgent = std::mem::take(&mut self.catch_up.is_active) || self.is_recovering();
        // A page would skip the blocks that are being pulled, and can leave this node detached.
        // No pull brings the certificates with which a voter that has timed out enters the next view.
        let is_voting = !self.epoch.signer.has_timed_out() || !self.has_lanes();
        let is_pulling = self.pulls.is_pulling(own.highest_rank.height + 1) && is_voting;
        let certified_us = if is_voting { self.view.relaying.certified_us } else { 0 };
        let is_beyond_pulls = |progress: &Progress| {
            progress.epoch == own.epoch
                && progress.committed_rank.height > own.highest_rank.height + KEPT_BLOCK_COUNT as u64
        };
        let is_far = self.has_lanes()
            && self.count_voters(is_beyond_pulls) > self.epoch.membership.get_fault_bound().into();
        let delay_us = match (is_pulling, is_urgent) {
            _ if is_far => 0,
            (true, _) => timeout_us,
            (false, true) => 0,
            // Blocks that carry their payload take longer on the links that have caused a backoff.
            (false, false) if !self.has_lanes() => self.compute_view_timeout_us() / 4,
            (false, false) => timeout_us / 4,
        };
        let (mut is_behind, mut candidates) = (false, Vec::new());
        for (&bank, peer) in self.peers.by_bank.iter().filter(|(_, peer)| peer.is_connected) {
            let claim_us =
                peer.claim.filter(|(claim, _)| claim.is_ahead_of(&own)).map(|(_, time_us)| time_us);
            let since_us = claim_us.into_iter().chain(self.deferred.find_oldest_arrival_us(bank)).min();
            is_behind |= since_us.is_some();
            // A node that keeps adopting certificates is only behind a queue, which a response would lengthen.
            if since_us
                .is_some_and(|since_us| now_us >= since_us.max(certified_us) + delay_us)
                && now_us >= peer.sync_backoff.until_us.max(peer.banned_until_us)
                // The response would wait behind an earlier one, or behind a staged batch.
                && !((peer.sync_request_id.is_some() || !self.has_lanes()) && self.is_receiving_from(bank))
            {
                candidates.push(bank);
            }
        }
        self.catch_up.is_behind = is_behind;
        if is_behind {
            self.schedule_tick();
        }
        if self.is_awaiting_sync_response(timeout_us) {
            return;
        }
        let (voters, observers): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|bank| self.is_verified_voter(*bank));
        let voter = if self.uses_relays() {
            self.choose_source_among_relays(voters)
        } else {
            // A voter that has failed is asked again only after all others, so each liar costs one timeout.
            let get_backoff_us = |bank: &BankId| self.peers.by_bank[bank].sync_backoff.until_us;
            let min_us = voters.iter().map(get_backoff_us).min();
            self.draw_bank(&Vec::from_iter(
                voters.iter().copied().filter(|bank| Some(get_backoff_us(bank)) == min_us),
            ))
        };
        let observer =
            || self.draw_bank(if now_us >= self.catch_up.next_observer_us { &observers } else { &[] });
        let Some(bank) = voter.or_else(observer) else { return };
        let Some(peer) = self.peers.by_bank.get_mut(&bank) else { return };
        self.catch_up.last_id += 1;
        self.catch_up.awaited = voter.map(|voter| (voter, now_us));
        if voter.is_none() {
            self.catch_up.next_observer_us = now_us + timeout_us;
        }
        let id = self.catch_up.last_id;
        // The request counts as failed until a useful response resets the backoff.
        peer.sync_request_id.get_or_insert(id);
        peer.sync_backoff.extend(now_us, MIN_BACKOFF_US, MAX_BACKOFF_US);
        let held_blocks = self.chain.get_blocks().map(|block| block.reference.get_hash()).collect();
        let awaited_markers = self.reads.collect_awaited_markers();
        let snapshot = first_link_epoch.map(|first_link_epoch| SnapshotRequest {
            first_link_epoch,
            anchor_size: self.prepare_snapshot_request(bank),
        });
        self.send_to(
            bank,
            Message::SyncRequest(SyncRequest { id, progress: own, held_blocks, awaited_markers, snapshot }),
        );
        self.count_event("sync_requests");
    }

    pub(crate) fn handle_sync_response(&mut self, sender: BankId, response: &SyncResponse) -> Fallible {
        let Some(peer) = self.peers.by_bank.get_mut(&sender) else { return Ok(()) };
        if peer.sync_request_id.take_if(|oldest_id| response.id >= *oldest_id).is_none() {
            return Ok(());
        }
        peer.claim = None;
        let get_position = |replica: &Self| {
            (
                replica.get_progress(),
                replica.chain.get_blocks().count(),
                replica
                    .state_sync
                    .get_verified_epoch()
                    .filter(|epoch| *epoch > replica.epoch.membership.get_epoch()),
            )
        };
        let before = get_position(self);
        self.apply_sync_response(sender, response)?;
        let (has_advanced, is_behind) =
            (get_position(self) != before, response.progress.is_ahead_of(&self.get_progress()));
        if has_advanced && let Some(peer) = self.peers.by_bank.get_mut(&sender) {
            peer.sync_backoff = Default::default();
        }
        self.record_progress(sender, response.progress);
        let awaited = self.catch_up.awaited.take_if(|(bank, _)| *bank == sender);
        if has_advanced && let Some((_, sent_us)) = awaited {
            let timeout_us = self.compute_base_timeout_us();
            self.catch_up.hedge_delay.record_response(self.now.monotonic_us - sent_us, timeout_us);
        }
        if is_behind {
            self.catch_up.is_active = has_advanced;
            self.request_sync_if_behind();
        }
        Ok(())
    }

    fn apply_sync_response(&mut self, sender: BankId, response: &SyncResponse) -> Fallible {
        if self.chain.is_restoring || response.snapshot.is_some() || !response.links.is_empty() {
            return self.apply_state_sync(sender, response);
        }
        for page in &response.pages {
            if let Err(error) = self.handle_page(sender, page)? {
                self.ban_peer(sender, &error.message);
                return Ok(());
            }
        }
        let is_of_epoch = |replica: &Self, epoch: u64| epoch == replica.epoch.membership.get_epoch();
        if let Some(commit) = response.commit.as_ref().filter(|commit| is_of_epoch(self, commit.header.epoch))
        {
            self.handle_certificate(sender, commit)?;
        }
        self.handle_marked_blocks(&response.marked_blocks);
        if let Some(highest) = &response.highest
            && is_of_epoch(self, highest.header.epoch)
            && self.is_new_certificate(StatementKind::Prepare, highest.header.get_rank())
        {
            match self.epoch.membership.verify_certificate(highest) {
                Ok(highest) => self.apply_certified_branch(sender, response, highest)?,
                Err(error) => self.ban_peer(sender, &error.message),
            }
        }
        if let Some(timeout_certificate) = response
            .timeout_certificate
            .as_ref()
            .filter(|timeout_certificate| self.is_usable_timeout_certificate(timeout_certificate))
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
                || !self.can_attach_block(proposal)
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
            && self.is_new_certificate(highest.kind, highest.header.get_rank())
        {
            self.adopt_certificate(highest)?;
        }
        Ok(())
    }

    fn handle_page(
        &mut self,
        sender: BankId,
        page: &HistoryPage,
    ) -> Fallible<Result<(), meridel_types::Error>> {
        let header = &page.certificate.header;
        let (start, size) = (page.frontier.get_size(), self.chain.ledger.get_size());
        let is_newer = self.is_new_certificate(StatementKind::Commit, header.get_rank());
        if header.epoch != self.epoch.membership.get_epoch()
            // The previous page may have ended with a reset of ledger time.
            || self.chain.is_restoring
            || start > size
            || !(is_newer || start + page.entries.len() as u64 > size)
        {
            return Ok(Ok(()));
        }
        let certificate = match page
            .verify_inclusion()
            .and_then(|_| self.epoch.membership.verify_commit(&page.certificate))
        {
            Ok(certificate) => certificate,
            Err(error) => return Ok(Err(error)),
        };
        if self.chain.find_block(compute_block_key(header)).is_some() {
            return self.commit_block(certificate).map(Ok);
        }
        // Under an older certificate, new entries are not proven to lead to the root.
        if !is_continued_by_page(self.chain.ledger.get_frontier(), sender, page)?
            || !(is_newer || header.ledger == *self.chain.root.get_ledger())
        {
            return Ok(Ok(()));
        }
        // In the log, a page that executes differently would stop every later start too.
        let executed = self.execute_page(page)?;
        self.detect_data_loss(Some(&certificate))?;
        self.append_record(&Record::Page(Box::new(page.clone())))?;
        self.count_event("synced_pages");
        let page_bytes: usize = executed.entries.iter().map(|executed| executed.encoded.len()).sum();
        let entry_bytes = page_bytes.checked_div(executed.entries.len()).unwrap_or(0) as u64;
        let skipped_count = header.ledger.size.saturating_sub(self.chain.root.get_ledger().size);
        self.credit_skipped_traffic(skipped_count.saturating_mul(entry_bytes));
        self.store_page(certificate, executed).map(Ok)
    }

    /// Executes the new entries of a verified `page`, whose certified block is not held.
    pub(crate) fn execute_page(&self, page: &HistoryPage) -> Fallible<ExecutedBlock> {
        let (header, ledger) = (&page.certificate.header, &self.chain.ledger);
        let is_newer = self.is_new_certificate(StatementKind::Commit, header.get_rank());
        let certified = if is_newer { &header.ledger } else { self.chain.root.get_ledger() };
        let known_count = ledger.get_size().saturating_sub(page.frontier.get_size());
        let entries =
            &DecodedEntries::from_entries(page.entries.get(known_count as usize..).unwrap_or_default());
        conclude_entries(execute_entries(ledger, &BranchIndex::from_store(&self.store), entries)?, certified)
    }

    /// `executed` is the result of [`Self::execute_page`] for the page with `certificate`.
    pub(crate) fn store_page(
        &mut self,
        certificate: Verified<Certificate>,
        executed: ExecutedBlock,
    ) -> Fallible {
        let was_detached = self.chain.is_detached();
        self.catch_up.replay.invalidate_jobs();
        if self.is_new_certificate(StatementKind::Commit, certificate.header.get_rank()) {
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
        let (rejoin, distance_us) = (&mut self.catch_up.rejoin, self.peers.distance_us);
        let was_near = rejoin.is_near();
        if was_detached {
            rejoin.record_root(missing_count, distance_us, self.now.monotonic_us);
        } else {
            rejoin.start_replay(missing_count, distance_us, self.now.monotonic_us);
        }
        // Only a voter that has claimed the new root is asked, and it sends votes only to a node that is near.
        let needs_pings = if was_detached {
            rejoin.is_near() && !was_near
        } else {
            missing_count > MAX_ENTRIES_PER_REQUEST
        };
        if needs_pings && self.has_lanes() && !self.log.is_replaying {
            self.epoch.other_voters.clone().into_iter().for_each(|bank| self.send_ping(bank));
        }
    }

    /// Under heavy load even a recent ledger can lack seconds of replay.
    pub(crate) fn is_replay_ending(&self) -> bool {
        let missing_count = self.chain.root.get_ledger().size.saturating_sub(self.chain.ledger.get_size());
        missing_count <= MAX_ENTRIES_PER_REQUEST || self.catch_up.rejoin.is_near()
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
            self.log_entries(&entries.encoded)?;
            return self.restore_entries(entries);
        }
        let min_bytes = self.config.settings.min_execution_job_bytes.filter(|_| !self.log.is_replaying);
        let is_small =
            min_bytes.is_none_or(|min_bytes| (entries.encoded.get_byte_count() as u64) < min_bytes);
        let is_inline = is_small && !self.catch_up.replay.is_busy();
        let job = self.catch_up.replay.start_job(&self.chain.ledger, entries);
        if is_inline {
            return self.finish_replay_job(job.run(&self.store));
        }
        self.count_event("replay_jobs");
        self.outputs.push(Output::Execute(TableJob::Replay(job).into()));
        Ok(())
    }

    pub(crate) fn finish_replay_job(&mut self, result: ReplayResult) -> Fallible {
        let Some((encoded, executed)) = self.catch_up.replay.finish_job(result)? else { return Ok(()) };
        self.log_entries(&encoded)?;
        self.store_certified_entries(conclude_entries(executed, self.chain.root.get_ledger())?)?;
        self.schedule_tick();
        Ok(())
    }

    fn log_entries(&mut self, entries: &EncodedEntries) -> Fallible {
        self.add_to_counter("fetched_entries", entries.len() as u64);
        if !self.log.is_replaying {
            self.catch_up.rejoin.record_entries(entries.len() as u64, self.now.monotonic_us);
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
