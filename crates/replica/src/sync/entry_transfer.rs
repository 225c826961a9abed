//! Downloads entries from several peers at once, against a root that this node has verified: those
//! below a snapshot, those that a detached chain has yet to execute, those of a gap in the history, and
//! those of the duplicate window that the archive does not supply.

use std::{ops::Range, sync::Arc};

use meridel_types::{BankId, StatementKind, merkle::verify_consistency};

use crate::{
    EntryRange, EntryRequest, Fallible, Message, NewerCommit, Output, Replica, Store,
    jobs::Job,
    persistence::{encoded_entries::DecodedEntries, log::Record, store::ignore_missing_data},
    queries::requests::PAGE_BYTES,
    sync::{
        continuity::check_gap_start,
        fetcher::{Candidate, Demand, FetchTiming, MAX_ENTRIES_PER_REQUEST, Target},
        range_job::{RangeJob, RangeResult, RangeVerdict},
    },
};

/// A gap is filled on the thread that votes, so it gets a limited rate.
const GAP_BYTES_PER_US: u64 = 25;
const RETRY_INTERVAL_US: u64 = 10_000;
/// Waking another thread costs more than decoding this much.
const MAX_INLINE_RANGE_BYTES: usize = 8 << 10;
/// A poll stores no more, so that responses are read and requests are sent meanwhile.
const MAX_STORED_BYTES_PER_POLL: usize = 512 << 10;

impl<S: Store> Replica<S> {
    /// Returns a range without entries if this node lacks anything that `request` needs.
    pub(crate) fn build_entry_range(&self, request: EntryRequest, max_bytes: usize) -> Fallible<EntryRange> {
        let EntryRequest { start, end, size, commit_epoch } = request;
        let read_range = || {
            let frontier = self.store.build_frontier(start)?;
            let end = end.min(start + MAX_ENTRIES_PER_REQUEST);
            let entries = self.store.read_encoded_entries(start, end, max_bytes)?;
            let consistency_proof = self.store.build_consistency_proof(start + entries.len() as u64, size)?;
            let newer_commit = commit_epoch.map_or(Ok(None), |epoch| self.build_newer_commit(epoch, size))?;
            Ok(EntryRange { frontier, entries, consistency_proof, size, newer_commit })
        };
        let is_valid = start < end && end <= size && size <= self.log.stored_size;
        let range = if is_valid { ignore_missing_data(read_range())? } else { None };
        Ok(range.unwrap_or(EntryRange { size, ..EntryRange::default() }))
    }

    fn build_newer_commit(&self, epoch: u64, size: u64) -> Fallible<Option<NewerCommit>> {
        let certificate = self.find_commit_certificate(epoch)?.filter(|certificate| {
            let header = &certificate.header;
            header.epoch == epoch && size < header.ledger.size && header.ledger.size <= self.log.stored_size
        });
        let Some(certificate) = certificate else { return Ok(None) };
        let consistency_proof = self.store.build_consistency_proof(size, certificate.header.ledger.size)?;
        Ok(Some(NewerCommit { certificate, consistency_proof }))
    }

    fn needs_newer_entries(&self) -> bool {
        self.chain.is_detached() && !self.is_awaiting_table() && !self.is_replay_suspended()
    }

    /// Returns the positions to download now, and points the fetcher at a root that covers them.
    fn select_missing_range(&mut self) -> Fallible<Option<Range<u64>>> {
        let (root, is_detached) = (*self.chain.root.get_ledger(), self.needs_newer_entries());
        if let Some(missing) = self.find_missing_window_range() {
            let target = Some((self.log.stored_size, self.chain.ledger.compute_commitment().history_root));
            if self.fetcher.get_target() != target {
                self.fetcher.set_target(target, self.now.monotonic_us);
            }
            return Ok(Some(missing));
        }
        let next = self.catch_up.replay.find_end().unwrap_or(self.log.stored_size);
        let missing = if is_detached { Some(next..root.size) } else { self.store.get_history_gap() };
        if missing.as_ref().is_some_and(Range::is_empty) {
            return Ok(missing);
        }
        let Some(missing) = missing else {
            if self.fetcher.get_target().is_some() {
                self.fetcher.set_target(None, self.now.monotonic_us);
            }
            return Ok(None);
        };
        if let Some((size, _)) =
            self.fetcher.get_target().filter(|(size, _)| missing.start < *size && *size <= missing.end)
        {
            return Ok(Some(missing.start..size));
        }
        let history_root = if is_detached {
            root.history_root
        } else {
            self.store.build_frontier(missing.end)?.compute_root()
        };
        self.fetcher.set_target(Some((missing.end, history_root)), self.now.monotonic_us);
        self.fetcher.raise_hedge_delay(self.catch_up.hedge_delay);
        Ok(Some(missing))
    }

    fn get_fetch_timing(&self) -> FetchTiming {
        let (now_us, distance_us) = (self.now.monotonic_us, self.peers.distance_us);
        FetchTiming { now_us, distance_us, timeout_us: self.compute_base_timeout_us() }
    }

    /// Returns true while the chain executes entries, and its root may move on. A recovery ends only at the root.
    fn can_move_root(&self) -> bool {
        self.chain.is_detached()
            && !self.chain.is_restoring
            && !self.is_recovering()
            && !self.is_replay_suspended()
            && !self.chain.root.get_ledger().is_closing()
    }

    /// Returns when it must run again, if entries are missing.
    pub(crate) fn request_missing_entries(&mut self) -> Fallible<Option<u64>> {
        let (now_us, has_stored_all) = (self.now.monotonic_us, self.store_buffered_entries()?);
        let Some(missing) = self.select_missing_range()? else { return Ok(None) };
        let is_urgent = self.chain.is_detached();
        let next_request_us = if is_urgent { 0 } else { self.catch_up.next_gap_request_us };
        if now_us >= next_request_us {
            let needs_root =
                self.can_move_root() && self.catch_up.rejoin.needs_newer_root(self.peers.distance_us, now_us);
            let commit_epoch = needs_root.then(|| self.epoch.membership.get_epoch());
            self.send_entry_requests(&Demand {
                missing,
                response_bytes: self.get_response_limit(),
                is_urgent,
                commit_epoch,
            });
        }
        Ok(Some(match has_stored_all {
            true if now_us < next_request_us => next_request_us,
            true => now_us + RETRY_INTERVAL_US,
            false => now_us,
        }))
    }

    fn send_entry_requests(&mut self, demand: &Demand) {
        let now_us = self.now.monotonic_us;
        self.fetcher.expire_requests(self.is_response_arriving(), self.get_fetch_timing());
        let peers =
            self.peers.by_bank.iter().filter(|(_, peer)| peer.is_connected && now_us >= peer.banned_until_us);
        let candidates = Vec::from_iter(peers.map(|(&bank, peer)| Candidate {
            bank,
            claimed_size: peer.progress.ledger_size,
            is_voter: self.is_verified_voter(bank),
            is_leader: bank == self.epoch.find_leader(peer.progress.view),
            is_sending: self.is_receiving_from(bank),
        }));
        while let Some(plan) = self.fetcher.plan_request(demand, &candidates, now_us)
            && let Some(bank) = self.draw_bank(&plan.banks)
        {
            self.fetcher.record_request(bank, &plan, now_us);
            self.count_event("entry_requests");
            self.send_to(bank, Message::EntryRequest(plan.request));
        }
    }

    pub(crate) fn handle_entry_response(&mut self, sender: BankId, range: &Arc<EntryRange>) -> Fallible {
        let Some(missing) = self.select_missing_range()? else { return Ok(()) };
        let (byte_count, now_us) = (range.entries.get_byte_count(), self.now.monotonic_us);
        let response = (range.frontier.get_size(), range.size, byte_count);
        let Some(ticket) = self.fetcher.accept_response(sender, response, missing.start, now_us) else {
            return Ok(());
        };
        if let Some(commit) = range.newer_commit.as_ref().filter(|_| ticket.request.commit_epoch.is_some()) {
            self.adopt_newer_commit(sender, ticket.target, commit)?;
        }
        let job = RangeJob { ticket, range: Arc::clone(range), key_hasher: self.store.get_key_hasher() };
        if byte_count <= MAX_INLINE_RANGE_BYTES {
            return self.finish_entry_response(job.run());
        }
        self.outputs.push(Output::Verify(Job::Range(job).into()));
        Ok(())
    }

    /// Moves the root of a detached chain to `commit`, whose proof starts at `target`. The root extends this
    /// node's history, so a commit that extends the root does too.
    fn adopt_newer_commit(&mut self, sender: BankId, target: Target, commit: &NewerCommit) -> Fallible {
        let (header, root) = (&commit.certificate.header, self.chain.root.get_ledger());
        if !self.can_move_root()
            || target != (root.size, root.history_root)
            || header.epoch != self.epoch.membership.get_epoch()
            || header.ledger.size <= root.size
            || !self.is_new_certificate(StatementKind::Commit, header.get_rank())
        {
            return Ok(());
        }
        let newer_target = (header.ledger.size, header.ledger.history_root);
        let verified = verify_consistency(target, newer_target, &commit.consistency_proof)
            .and_then(|()| self.epoch.membership.verify_commit(&commit.certificate));
        match verified {
            Ok(certificate) => {
                self.detect_data_loss(Some(&certificate))?;
                self.append_record(&Record::Root(certificate.to_arc()))?;
                self.count_event("moved_roots");
                let skipped_count = newer_target.0 - target.0;
                self.credit_skipped_traffic(
                    skipped_count.saturating_mul(self.fetcher.get_entry_bytes() as u64),
                );
                self.fetcher.extend_target(newer_target);
                self.move_detached_root(certificate)?;
            }
            Err(error) => self.ban_peer(sender, &error.message),
        }
        Ok(())
    }

    pub(crate) fn finish_entry_response(&mut self, result: RangeResult) -> Fallible {
        let RangeResult { ticket, range, verdict } = result;
        let verified = match verdict {
            RangeVerdict::Valid(entries) => {
                self.check_verified_range(ticket.bank, &range)?.then(|| (range.frontier.get_size(), entries))
            }
            RangeVerdict::Invalid(_) if range.entries.is_empty() => None,
            RangeVerdict::Invalid(error) => {
                self.count_event("invalid_entry_ranges");
                self.ban_peer(ticket.bank, &error.message);
                None
            }
            RangeVerdict::Undecodable(error) => return Err(error.into()),
        };
        self.fetcher.finish_response(&ticket, verified, PAGE_BYTES, self.get_fetch_timing());
        Ok(())
    }

    /// Compares a range at the start of the gap with the own history, and paces the gap's requests. Returns false
    /// if the own history cannot be read.
    fn check_verified_range(&mut self, sender: BankId, range: &EntryRange) -> Fallible<bool> {
        let Some(gap) = self.store.get_history_gap() else { return Ok(true) };
        let (start, end) =
            (range.frontier.get_size(), range.frontier.get_size() + range.entries.len() as u64);
        if (start..end).contains(&gap.start) {
            let own = ignore_missing_data(self.store.build_frontier(gap.start).map_err(Into::into))?;
            let Some(own) = own else { return Ok(false) };
            check_gap_start(&own, sender, range)?;
        }
        if !self.chain.is_detached() && end > gap.start {
            let pause_us = range.entries.get_byte_count().min(2 * PAGE_BYTES) as u64 / GAP_BYTES_PER_US;
            let next_us = &mut self.catch_up.next_gap_request_us;
            *next_us = self.now.monotonic_us.max(*next_us) + pause_us;
        }
        Ok(true)
    }

    /// Returns false if more entries may be ready.
    fn store_buffered_entries(&mut self) -> Fallible<bool> {
        let mut byte_count = 0;
        while byte_count < MAX_STORED_BYTES_PER_POLL {
            let has_capacity = self.catch_up.replay.has_capacity();
            let missing = self.select_missing_range()?.filter(|missing| has_capacity && !missing.is_empty());
            let Some(entries) = missing.and_then(|missing| self.fetcher.take_entries(missing.start)) else {
                return Ok(byte_count == 0);
            };
            byte_count += entries.encoded.get_byte_count();
            self.store_fetched_entries(entries)?;
            self.schedule_tick();
        }
        Ok(false)
    }

    fn store_fetched_entries(&mut self, entries: DecodedEntries) -> Fallible {
        if self.find_missing_window_range().is_some() {
            return self.store_window_entries(&entries.encoded);
        }
        if self.needs_newer_entries() {
            return self.store_newer_entries(entries);
        }
        self.store.fill_history_gap(&entries.entries)?;
        self.add_to_counter("filled_entries", entries.len() as u64);
        if self.store.get_history_gap().is_some() {
            return Ok(());
        }
        tracing::info!("the history is complete");
        self.count_event("filled_gaps");
        if self.is_replay_suspended() {
            self.retry_blocked_restore();
            return Ok(());
        }
        if self.is_awaiting_table() {
            self.restore_duplicate_table()?;
        }
        // These entries are not logged.
        self.write_checkpoint()
    }
}
