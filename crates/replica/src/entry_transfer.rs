//! Downloads entries from several peers at once, against a root that this node has verified: those
//! below a snapshot, those that a detached chain has yet to execute, and those of a gap in the history.

use std::ops::Range;

use meridel_types::{BankId, Error, ErrorCode, merkle};

use crate::{
    EncodedEntries, EntryRange, EntryRequest, Fallible, Message, Replica, Store,
    fetcher::{MAX_REQUEST_COUNT, Target},
    log::Record,
};

const MAX_OPEN_REQUEST_COUNT: usize = 16;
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
    /// Returns the position from which this node can serve entries and proofs.
    pub(crate) fn get_first_served_position(&self) -> u64 {
        self.store.get_history_gap().map_or(0, |gap| gap.end)
    }

    /// Returns a range without entries if this node lacks anything that `request` needs.
    pub(crate) fn build_entry_range(&self, request: EntryRequest, max_bytes: usize) -> Fallible<EntryRange> {
        let EntryRequest { start, end, size } = request;
        if start < self.get_first_served_position()
            || start >= end
            || end > size
            || size > self.log.stored_size
        {
            return Ok(EntryRange { size, ..EntryRange::default() });
        }
        let entries = self.store.read_encoded_entries(start, end, max_bytes)?;
        let consistency_proof = self.store.build_consistency_proof(start + entries.len() as u64, size)?;
        Ok(EntryRange { frontier: self.store.build_frontier(start)?, entries, consistency_proof, size })
    }

    /// Returns the positions to download now, and points the fetcher at a root that covers them.
    fn select_missing_range(&mut self) -> Fallible<Option<Range<u64>>> {
        let (root, is_detached) = (*self.chain.root.get_ledger(), self.chain.is_detached());
        let missing =
            if is_detached { Some(self.log.stored_size..root.size) } else { self.store.get_history_gap() };
        let Some(missing) = missing else {
            if self.fetcher.target.is_some() {
                self.fetcher.set_target(None);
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
        self.fetcher.set_target(Some((missing.end, history_root)));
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
        let max_request_count = if is_urgent { MAX_OPEN_REQUEST_COUNT } else { MAX_OPEN_GAP_REQUEST_COUNT };
        while let Some(range) = self.fetcher.find_next_range(&missing, max_request_count, now_us)
            && let Some(bank) = self.select_entry_source(missing.end)
        {
            let request = EntryRequest { start: range.start, end: range.end, size: missing.end };
            self.fetcher.record_request(bank, range, now_us, self.compute_base_timeout_us());
            self.send_to(bank, Message::EntryRequest(request));
        }
        Ok(Some(now_us + RETRY_INTERVAL_US))
    }

    /// Returns the next peer in turn that claims at least `size` entries. The leader is the busiest
    /// node, so it is not asked while another peer is expected to respond.
    fn select_entry_source(&self, size: u64) -> Option<BankId> {
        let now_us = self.now.monotonic_us;
        let spares_leader = self.fetcher.has_open_request(now_us);
        let mut peers = self.peers.iterate_after(self.fetcher.last_peer);
        let found = peers.find(|(bank, peer)| {
            peer.is_connected
                && peer.progress.ledger_size >= size
                && now_us >= peer.muted_until_us
                && self.fetcher.is_available(*bank, now_us)
                && !(spares_leader && *bank == self.epoch.find_leader(peer.progress.view))
        });
        found.map(|(bank, _)| bank)
    }

    pub(crate) fn handle_entry_response(&mut self, sender: BankId, range: &EntryRange) -> Fallible {
        let Some(missing) = self.select_missing_range()? else { return Ok(()) };
        let Some(target) = self.fetcher.target.filter(|(size, _)| *size == range.size) else { return Ok(()) };
        let Some(requested) = self.fetcher.take_request(sender).filter(|_| !range.entries.is_empty()) else {
            return Ok(());
        };
        if let Err(error) = range.verify(target) {
            self.count_event("invalid_entry_ranges");
            self.mute_peer(sender, &error.message);
            return Ok(());
        }
        let (start, count, now_us) = (range.frontier.get_size(), range.entries.len(), self.now.monotonic_us);
        let (byte_count, response_bytes) = (range.entries.get_byte_count(), self.get_response_limit());
        // A peer that sends other or fewer entries than it could is treated like one that stalls.
        if start == requested.start
            && (start + count as u64 >= requested.end || 2 * byte_count >= response_bytes)
        {
            self.fetcher.record_success(sender, now_us);
            self.fetcher.record_entry_bytes(byte_count / count, response_bytes);
        }
        self.fetcher.next_request_us = self.fetcher.next_request_us.max(now_us);
        if !self.chain.is_detached() {
            self.fetcher.next_request_us += byte_count as u64 / GAP_BYTES_PER_US;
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
        if self.chain.is_detached() {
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
        // These entries are not logged.
        self.write_checkpoint()
    }
}
