//! Routes the transfers of stored history in both directions: downloads of entries, repairs of pages, and responses.

use std::{ops::Range, sync::Arc};

use meridel_types::BankId;

use super::{
    entry_transfer::{Purpose, TransferContext, can_move_root},
    fetcher::{Candidate, Demand, FetchTiming},
    page_repair::{RepairAction, RepairContext},
    peer_views::{PeerView, PeerViews},
    range_job::{RangeJob, RangeResult},
    serving::{ResponseCost, compute_response_limit, responses::Responder},
};
use crate::{
    Channel, DuplicateTable, EntryRange, Fallible, Message, Output, RepairStep, Replica, Store, StoredRange,
    jobs::Job,
    ordering::chain::get_block_key,
    persistence::{
        certified_history::CertifiedHistory, encoded_entries::DecodedEntries, records::Record,
        table_restore::is_awaiting_table,
    },
    timers::TICK_US,
};

/// Waking another thread costs more than decoding this much.
const MAX_INLINE_RANGE_BYTES: usize = 8 << 10;
/// A poll stores no more, so that responses are read and requests are sent meanwhile.
const MAX_STORED_BYTES_PER_POLL: usize = 512 << 10;

impl<S: Store> Replica<S> {
    pub(super) fn list_peer_views(&self) -> PeerViews {
        let (own, voters) = (self.get_progress(), self.state_sync.select_voters(&self.epoch.membership));
        let views = self.peers.iterate_peers().map(|(bank, peer)| PeerView {
            bank,
            is_connected: peer.is_connected(),
            is_voter: voters.find_index(bank).is_some(),
            banned_until_us: peer.get_banned_until_us(),
            progress: peer.get_progress(),
            ahead_since_us: peer.find_ahead_since_us(&own),
            deferred_since_us: self.deferred.find_oldest_arrival_us(bank),
            is_sending: self.inbound.is_receiving_from(bank, self.now.monotonic_us),
            has_entry_request: self.entry_transfer.is_awaiting(bank),
        });
        PeerViews(views.collect())
    }

    fn select_missing_range(&mut self) -> Fallible<Option<(Purpose, Range<u64>)>> {
        let history = self.storage.get_history();
        self.entry_transfer.select_missing_range(TransferContext {
            now_us: self.now.monotonic_us,
            chain: &self.chain,
            window_range: self.table_restore.find_missing_range(&self.chain, &history),
            history,
            replay_end: self.replay.find_end(),
            is_replay_suspended: self.log.is_replay_suspended(),
            hedge_delay: self.catch_up.get_hedge_delay(),
        })
    }

    fn get_fetch_timing(&self) -> FetchTiming {
        let (now_us, distance_us) = (self.now.monotonic_us, self.peers.get_distance_us());
        FetchTiming { now_us, distance_us, timeout_us: self.compute_base_timeout_us() }
    }

    /// Returns when it must run again, if entries are missing.
    pub(crate) fn request_missing_entries(&mut self) -> Fallible<Option<u64>> {
        let (now_us, has_stored_all) = (self.now.monotonic_us, self.store_buffered_entries()?);
        let Some((_, missing)) = self.select_missing_range()? else { return Ok(None) };
        let is_urgent = self.chain.is_detached();
        if self.entry_transfer.is_request_due(is_urgent, now_us) {
            let (timing, peers) = (self.get_fetch_timing(), self.list_peer_views());
            let needs_root =
                can_move_root(&self.chain, self.is_recovering() || self.log.is_replay_suspended())
                    && self.rejoin.needs_newer_root(timing.distance_us, now_us);
            let demand = Demand {
                missing,
                response_bytes: compute_response_limit(&self.config.settings),
                is_urgent,
                commit_epoch: needs_root.then(|| self.epoch.membership.get_epoch()),
            };
            let sources = peers.list_connected().filter(|peer| now_us >= peer.banned_until_us);
            let candidates = Vec::from_iter(sources.map(|peer| Candidate {
                bank: peer.bank,
                claimed_size: peer.progress.ledger_size,
                is_voter: peer.is_voter,
                is_leader: peer.bank == self.epoch.find_leader(peer.progress.view),
                is_sending: peer.is_sending,
            }));
            let is_arriving = self.catch_up.is_response_arriving(&peers);
            let requests = self.entry_transfer.plan_requests(
                &demand,
                &candidates,
                is_arriving,
                timing,
                &mut self.nonces,
            );
            for (bank, request) in requests {
                self.count_event("entry_requests");
                self.send_to(bank, Message::EntryRequest(request));
            }
        }
        Ok(Some(if has_stored_all {
            self.entry_transfer.compute_deadline_us(is_urgent, now_us)
        } else {
            now_us
        }))
    }

    pub(crate) fn handle_entry_response(&mut self, sender: BankId, range: &Arc<EntryRange>) -> Fallible {
        let Some((_, missing)) = self.select_missing_range()? else { return Ok(()) };
        let ticket = self.entry_transfer.accept_response(sender, range, missing.start, self.now.monotonic_us);
        let Some(ticket) = ticket else { return Ok(()) };
        if let Some(commit) = range.newer_commit.as_ref().filter(|_| ticket.request.commit_epoch.is_some())
            && can_move_root(&self.chain, self.is_recovering() || self.log.is_replay_suspended())
        {
            match self.entry_transfer.extend_to_commit(
                &self.chain,
                &self.epoch.membership,
                ticket.target,
                commit,
            ) {
                Ok(Some((certificate, skipped_bytes))) => {
                    self.detect_data_loss(Some(&certificate))?;
                    self.append_record(&Record::Root(certificate.to_arc()))?;
                    self.count_event("moved_roots");
                    self.outputs.extend(self.inbound.credit_skipped_traffic(
                        &self.epoch.other_voters,
                        skipped_bytes,
                        self.now.monotonic_us,
                    ));
                    self.move_detached_root(certificate)?;
                }
                Ok(None) => {}
                Err(error) => self.ban_peer(sender, &error.message),
            }
        }
        let job = RangeJob {
            ticket,
            range: Arc::clone(range),
            key_hasher: self.storage.get_table().get_key_hasher(),
        };
        if range.entries.get_byte_count() <= MAX_INLINE_RANGE_BYTES {
            return self.finish_entry_response(job.run());
        }
        self.outputs.push(Output::Verify(Job::Range(job).into()));
        Ok(())
    }

    pub(crate) fn finish_entry_response(&mut self, result: RangeResult) -> Fallible {
        let (history, timing) = (self.storage.get_history(), self.get_fetch_timing());
        if let Some((bank, error)) =
            self.entry_transfer.finish_response(result, &history, self.chain.is_detached(), timing)?
        {
            self.count_event("invalid_entry_ranges");
            self.ban_peer(bank, &error.message);
        }
        Ok(())
    }

    /// Returns false if more entries may be ready.
    fn store_buffered_entries(&mut self) -> Fallible<bool> {
        let mut byte_count = 0;
        while byte_count < MAX_STORED_BYTES_PER_POLL {
            let ready = self
                .select_missing_range()?
                .filter(|(_, missing)| self.replay.has_capacity() && !missing.is_empty());
            let ready = ready.and_then(|(purpose, missing)| {
                Some((purpose, self.entry_transfer.take_entries(missing.start)?))
            });
            let Some((purpose, entries)) = ready else { return Ok(byte_count == 0) };
            byte_count += entries.encoded.get_byte_count();
            match purpose {
                Purpose::TableRestore => {
                    self.table_restore.store_entries(&mut self.storage, &entries.encoded)?;
                    self.add_to_counter("fetched_entries", entries.len() as u64);
                }
                Purpose::NewerEntries => self.store_newer_entries(entries)?,
                Purpose::Gap => self.fill_gap(&entries)?,
            }
            self.schedule_tick();
        }
        Ok(false)
    }

    fn fill_gap(&mut self, entries: &DecodedEntries) -> Fallible {
        let is_complete = self.storage.get_history_mut().fill_gap(&entries.entries)?;
        self.add_to_counter("filled_entries", entries.len() as u64);
        if !is_complete {
            return Ok(());
        }
        tracing::info!("the history is complete");
        self.count_event("filled_gaps");
        if self.log.is_replay_suspended() {
            self.table_restore.retry_if_blocked();
            return Ok(());
        }
        if is_awaiting_table(&self.chain, &self.storage.get_history()) {
            self.restore_duplicate_table()?;
        }
        // The entries of a gap are not logged.
        self.write_checkpoint()
    }

    /// Returns when it must run again, if pages are damaged.
    pub(crate) fn repair_damaged_pages(&mut self) -> Fallible<Option<u64>> {
        let now_us = self.now.monotonic_us;
        // A restore reads the whole duplicate window, so it is repeated only when the repair ends or pauses.
        if self.page_repair.record_damaged_count(self.storage.get_history().count_damaged_pages()) {
            self.table_restore.retry_if_blocked();
        }
        if self.page_repair.find_deadline_us().is_some_and(|deadline_us| now_us >= deadline_us) {
            let step = self.storage.get_history_mut().advance_repair()?;
            let context = RepairContext {
                now_us,
                base_timeout_us: self.compute_base_timeout_us(),
                voters: &self.epoch.other_voters,
                observers: &self.epoch.other_observers,
                is_connected: &|bank| self.peers.is_connected(bank),
            };
            match self.page_repair.handle_step(step, &context, &mut self.nonces) {
                Some(RepairAction::Request(bank, range)) => self.send_to(bank, Message::RepairRequest(range)),
                Some(RepairAction::Postpone) => {
                    self.storage.get_history_mut().postpone_repair();
                    self.table_restore.retry_if_blocked();
                }
                None if step == RepairStep::Blocked => self.table_restore.retry_if_blocked(),
                None if step == RepairStep::Rejected => self.count_event("rejected_repairs"),
                None => {}
            }
        }
        Ok(self.page_repair.find_deadline_us())
    }

    pub(crate) fn handle_repair_response(&mut self, sender: BankId, range: StoredRange, bytes: &[u8]) {
        let (base_timeout_us, now_us) = (self.compute_base_timeout_us(), self.now.monotonic_us);
        if self.page_repair.accept_response(sender, range, bytes, base_timeout_us, now_us) {
            self.storage.get_history_mut().supply_stored_bytes(range, bytes);
            self.inbound.refund_message(sender, Channel::Payload, bytes.len().min(range.length as usize));
        }
    }

    /// Returns when it must run again.
    pub(crate) fn serve_next_sync_request(&mut self) -> Fallible<Option<u64>> {
        let (now_us, server_count) = (self.now.monotonic_us, self.epoch.other_voters.len().max(1) as u64);
        let delay_tolerance = self.pacing.compute_limits().delay_tolerance;
        self.bulk.record_traffic(self.peers.get_committed_bytes(), server_count, delay_tolerance, now_us);
        if let Some(certificate) = self.chain.commit.as_ref().filter(|_| self.has_lanes()) {
            self.serving.record_commit(self.chain.root.get_hash(), certificate);
        }
        if self.serving.find_deadline_us().is_none_or(|deadline_us| now_us < deadline_us) {
            return Ok(self.serving.find_deadline_us());
        }
        let turn = match self.has_unconfirmed_members() {
            true => None,
            false => {
                self.serving.take_turn(&self.epoch.membership, |bank| self.bulk.has_queued(bank), now_us)
            }
        };
        let Some(turn) = turn else {
            return Ok(Some(self.bulk.find_deadline_us().unwrap_or(u64::MAX).min(now_us + TICK_US)));
        };
        if let Some(progress) = turn.find_progress() {
            self.record_progress(turn.bank, progress);
        }
        let responder = Responder {
            history: CertifiedHistory::new(&self.storage, &self.chain),
            chain: &self.chain,
            highest: self.epoch.highest.as_ref(),
            highest_key: get_block_key(self.epoch.signer.get_highest()),
            timeout_certificate: self.epoch.timeout_certificate.as_ref(),
            progress: self.get_progress(),
            reads: &self.reads,
            settings: &self.config.settings,
        };
        let earlier = responder.history.stored.get_read_cost();
        let message = self.serving.build_response(&turn, &responder)?;
        let later = responder.history.stored.get_read_cost();
        let cost = ResponseCost {
            byte_count: message.compute_encoded_length() as u64,
            read_us: later.time_us - earlier.time_us,
            has_timed_out: later.timeout_count != earlier.timeout_count,
        };
        if !cost.has_timed_out {
            self.bulk.enqueue_message(turn.bank, message);
        }
        self.serving.finish_turn(turn, cost, server_count, now_us);
        Ok(self.serving.find_deadline_us())
    }
}
