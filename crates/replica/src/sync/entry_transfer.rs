//! Downloads entries from several peers at once, against a root that this node has verified: those
//! below a snapshot, those that a detached chain has yet to execute, those of a gap in the history, and
//! those of the duplicate window that the archive does not supply.

use std::ops::Range;

use meridel_types::{BankId, Error, ErrorCode, merkle};

use crate::{
    EncodedEntries, EntryRange, EntryRequest, Fallible, Message, Replica, Store,
    persistence::{log::Record, store::ignore_missing_data},
    queries::requests::PAGE_BYTES,
    sync::{
        continuity::check_gap_start,
        fetcher::{MAX_REQUEST_COUNT, Standing, Target},
    },
};

/// A gap is filled on the thread that votes, so it gets few requests and a limited rate.
const MAX_OPEN_GAP_REQUEST_COUNT: usize = 2;
const GAP_BYTES_PER_US: u64 = 25;
const RETRY_INTERVAL_US: u64 = 10_000;

impl EntryRange {
    pub(crate) fn verify(&self, target: Target) -> Result<(), Error> {
        self.frontier.validate()?;
        let has_valid_count = (1..=MAX_REQUEST_COUNT).contains(&(self.entries.len() as u64));
        if !has_valid_count || !self.entries.is_well_formed() || self.size != target.0 {
            return Err(ErrorCode::InvalidProof
                .with("the range is empty, too long or malformed, or belongs to another history size"));
        }
        let mut frontier = self.frontier.clone();
        self.entries.iter().for_each(|encoded| frontier.push(merkle::hash_leaf(encoded)));
        merkle::verify_consistency(
            (frontier.get_size(), frontier.compute_root()),
            target,
            &self.consistency_proof,
        )
    }
}

impl<S: Store> Replica<S> {
    /// Returns a range without entries if this node lacks anything that `request` needs.
    pub(crate) fn build_entry_range(&self, request: EntryRequest, max_bytes: usize) -> Fallible<EntryRange> {
        let EntryRequest { start, end, size } = request;
        let read_range = || {
            let frontier = self.store.build_frontier(start)?;
            let entries =
                self.store.read_encoded_entries(start, end.min(start + MAX_REQUEST_COUNT), max_bytes)?;
            let consistency_proof = self.store.build_consistency_proof(start + entries.len() as u64, size)?;
            Ok(EntryRange { frontier, entries, consistency_proof, size })
        };
        let is_valid = start < end && end <= size && size <= self.log.stored_size;
        let range = if is_valid { ignore_missing_data(read_range())? } else { None };
        Ok(range.unwrap_or(EntryRange { size, ..EntryRange::default() }))
    }

    fn needs_newer_entries(&self) -> bool {
        self.chain.is_detached() && !self.is_awaiting_table() && !self.is_replay_suspended()
    }

    /// Returns the positions to download now, and points the fetcher at a root that covers them.
    fn select_missing_range(&mut self) -> Fallible<Option<Range<u64>>> {
        let (root, is_detached) = (*self.chain.root.get_ledger(), self.needs_newer_entries());
        if let Some(missing) = self.find_missing_window_range() {
            let target = Some((self.log.stored_size, self.chain.ledger.compute_commitment().history_root));
            if self.fetcher.target != target {
                self.fetcher.set_target(target, self.now.monotonic_us);
            }
            return Ok(Some(missing));
        }
        let missing =
            if is_detached { Some(self.log.stored_size..root.size) } else { self.store.get_history_gap() };
        let Some(missing) = missing else {
            if self.fetcher.target.is_some() {
                self.fetcher.set_target(None, self.now.monotonic_us);
            }
            return Ok(None);
        };
        if let Some((size, _)) =
            self.fetcher.target.filter(|(size, _)| missing.start < *size && *size <= missing.end)
        {
            return Ok(Some(missing.start..size));
        }
        let history_root = if is_detached {
            root.history_root
        } else {
            self.store.build_frontier(missing.end)?.compute_root()
        };
        self.fetcher.set_target(Some((missing.end, history_root)), self.now.monotonic_us);
        self.fetcher.hedge_delay = self.fetcher.hedge_delay.max(self.catch_up.hedge_delay);
        Ok(Some(missing))
    }

    /// Returns when it must run again, if entries are missing.
    pub(crate) fn request_missing_entries(&mut self) -> Fallible<Option<u64>> {
        // A page or a snapshot can also move the first missing position to buffered entries.
        self.store_buffered_entries()?;
        let Some(missing) = self.select_missing_range()? else { return Ok(None) };
        let (now_us, is_urgent) = (self.now.monotonic_us, self.chain.is_detached());
        if !is_urgent && now_us < self.fetcher.next_request_us {
            return Ok(Some(self.fetcher.next_request_us));
        }
        self.fetcher.expire_requests(self.is_response_arriving(), now_us, self.compute_base_timeout_us());
        let window = if is_urgent { self.fetcher.get_window() } else { MAX_OPEN_GAP_REQUEST_COUNT };
        let size = self.fetcher.target.map_or(missing.end, |(size, _)| size);
        while let Some((bank, standing, range)) = self.select_entry_source(&missing, size, window) {
            let request = EntryRequest { start: range.start, end: range.end, size };
            self.fetcher.record_request(bank, standing, range, now_us);
            self.send_to(bank, Message::EntryRequest(request));
        }
        Ok(Some(now_us + RETRY_INTERVAL_US))
    }

    /// Draws a peer that claims `size` entries, and its range of `missing`. Every block waits for the leader, so it is
    /// not asked while another peer is expected to respond.
    fn select_entry_source(
        &mut self,
        missing: &Range<u64>,
        size: u64,
        window: usize,
    ) -> Option<(BankId, Standing, Range<u64>)> {
        let (now_us, open_count) = (self.now.monotonic_us, self.fetcher.count_requests(Standing::Reliable));
        let peers = self.peers.by_bank.iter().filter(|&(&bank, peer)| {
            peer.is_connected
                && peer.progress.ledger_size >= size
                && now_us >= peer.banned_until_us
                && !self.is_receiving_from(bank)
                && !(open_count > 0 && bank == self.epoch.find_leader(peer.progress.view))
        });
        let find_standing =
            |bank| Some((bank, self.fetcher.find_standing(bank, self.is_verified_voter(bank), now_us)?));
        let candidates: Vec<_> = peers.filter_map(|(bank, _)| find_standing(*bank)).collect();
        let standings = [Standing::Reliable, Standing::Unreliable, Standing::Observer];
        standings.into_iter().skip(usize::from(open_count >= window)).find_map(|standing| {
            let banks = candidates.iter().filter(|candidate| candidate.1 == standing).map(|(bank, _)| *bank);
            let range = self.fetcher.find_next_range(missing, self.get_response_limit(), standing)?;
            Some((self.draw_bank(&Vec::from_iter(banks))?, standing, range))
        })
    }

    pub(crate) fn handle_entry_response(&mut self, sender: BankId, range: &EntryRange) -> Fallible {
        let Some(missing) = self.select_missing_range()? else { return Ok(()) };
        let Some(target) = self.fetcher.target.filter(|(size, _)| *size == range.size) else { return Ok(()) };
        let Some(requested) = self.fetcher.find_request(sender) else { return Ok(()) };
        if let Err(error) = range.verify(target) {
            if !range.entries.is_empty() {
                self.count_event("invalid_entry_ranges");
                self.ban_peer(sender, &error.message);
            }
            self.fetcher.record_failure(sender);
            return Ok(());
        }
        let (start, count, now_us) = (range.frontier.get_size(), range.entries.len(), self.now.monotonic_us);
        let (byte_count, end) = (range.entries.get_byte_count(), start + count as u64);
        if let Some(gap) = self.store.get_history_gap().filter(|gap| (start..end).contains(&gap.start)) {
            let Some(own) = ignore_missing_data(self.store.build_frontier(gap.start).map_err(Into::into))?
            else {
                self.fetcher.record_failure(sender);
                return Ok(());
            };
            check_gap_start(&own, sender, range)?;
        }
        // A peer that sends other or fewer entries than it could is treated like one that stalls.
        if start == requested.start && (end >= requested.end || byte_count >= PAGE_BYTES) {
            self.fetcher.record_success(sender, byte_count / count, now_us, self.compute_base_timeout_us());
        } else {
            self.fetcher.record_failure(sender);
        }
        self.fetcher.next_request_us = self.fetcher.next_request_us.max(now_us);
        if !self.chain.is_detached() && end > missing.start {
            self.fetcher.next_request_us += byte_count.min(2 * PAGE_BYTES) as u64 / GAP_BYTES_PER_US;
        }
        self.fetcher.buffer_entries(start, &range.entries, missing.start);
        self.store_buffered_entries()
    }

    fn store_buffered_entries(&mut self) -> Fallible {
        while let Some(missing) = self.select_missing_range()?
            && let Some(entries) = self.fetcher.take_entries(missing.start)
        {
            self.store_fetched_entries(entries)?;
            self.schedule_tick();
        }
        Ok(())
    }

    fn store_fetched_entries(&mut self, entries: EncodedEntries) -> Fallible {
        if self.find_missing_window_range().is_some() {
            return self.store_window_entries(&entries);
        }
        if self.needs_newer_entries() {
            self.add_to_counter("fetched_entries", entries.len() as u64);
            let record = Record::Entries(entries);
            self.append_record(&record)?;
            return self.replay_record(record);
        }
        self.store.fill_history_gap(&entries.decode_entries()?)?;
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
