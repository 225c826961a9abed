//! Spreads the download of a range of entries over many peers, and puts the results in order.

use std::{collections::BTreeMap, ops::Range};

use meridel_types::{BankId, Hash};

use crate::{EncodedEntries, peers::Backoff};

const MIN_BACKOFF_US: u64 = 50_000;
const MAX_BACKOFF_US: u64 = 1_000_000;
const INITIAL_REQUEST_COUNT: u64 = 256;
pub(crate) const MAX_REQUEST_COUNT: u64 = 4096;
/// Beyond this many buffered bytes, only the first missing entries are requested or kept.
const MAX_BUFFERED_BYTES: usize = 16 << 20;

/// The size and the root of a history that is known to be committed.
pub(crate) type Target = (u64, Hash);

#[derive(Debug, Default)]
struct Source {
    /// The last request, until a response arrives, however late.
    request: Option<Range<u64>>,
    /// No other peer is asked for `request` before this time.
    reserved_until_us: u64,
    /// The last request has had no useful response, or a late one. Such a peer reserves nothing,
    /// so it cannot delay the download again.
    is_unreliable: bool,
    backoff: Backoff,
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    /// It stays until it is reached, so that a late response can still be verified.
    pub target: Option<Target>,
    pub last_peer: Option<BankId>,
    pub next_request_us: u64,
    sources: BTreeMap<BankId, Source>,
    /// Verified entries by first position.
    buffered: BTreeMap<u64, EncodedEntries>,
    /// The number of entries that are expected to fit into a response.
    request_count: Option<u64>,
}

impl Fetcher {
    pub fn forget_source(&mut self, bank: BankId) {
        self.sources.remove(&bank);
    }

    pub fn is_available(&self, bank: BankId, now_us: u64) -> bool {
        self.sources
            .get(&bank)
            .is_none_or(|source| now_us >= source.backoff.until_us.max(source.reserved_until_us))
    }

    fn get_reserved_ranges(&self, now_us: u64) -> impl Iterator<Item = Range<u64>> {
        let sources = self.sources.values().filter(move |source| now_us < source.reserved_until_us);
        sources.filter_map(|source| source.request.clone())
    }

    pub fn has_open_request(&self, now_us: u64) -> bool {
        self.get_reserved_ranges(now_us).next().is_some()
    }

    fn is_buffer_full(&self) -> bool {
        self.buffered.values().map(EncodedEntries::get_byte_count).sum::<usize>() >= MAX_BUFFERED_BYTES
    }

    /// Returns the first positions of `missing` that are neither buffered nor reserved, unless
    /// `max_request_count` requests are open.
    pub fn find_next_range(
        &self,
        missing: &Range<u64>,
        max_request_count: usize,
        now_us: u64,
    ) -> Option<Range<u64>> {
        let mut covered: Vec<_> = self.get_reserved_ranges(now_us).collect();
        if covered.len() >= max_request_count {
            return None;
        }
        covered.extend(self.buffered.iter().map(|(start, entries)| *start..start + entries.len() as u64));
        covered.sort_unstable_by_key(|range| range.start);
        let (mut start, mut end) = (missing.start, missing.end);
        for range in covered {
            if range.start > start {
                end = end.min(range.start);
                break;
            }
            start = start.max(range.end);
        }
        let count = self.request_count.unwrap_or(INITIAL_REQUEST_COUNT);
        (start < end && (start == missing.start || !self.is_buffer_full()))
            .then(|| start..end.min(start + count))
    }

    pub fn record_request(&mut self, bank: BankId, range: Range<u64>, now_us: u64, timeout_us: u64) {
        self.last_peer = Some(bank);
        let source = self.sources.entry(bank).or_default();
        source.request = Some(range);
        source.reserved_until_us = if source.is_unreliable { 0 } else { now_us + timeout_us };
        // The request counts as failed until a useful response arrives.
        source.is_unreliable = true;
        source.backoff.extend(now_us, MIN_BACKOFF_US.max(timeout_us).min(MAX_BACKOFF_US), MAX_BACKOFF_US);
    }

    /// Returns the range that `bank` was last asked for, unless it has responded since.
    pub fn take_request(&mut self, bank: BankId) -> Option<Range<u64>> {
        self.sources.get_mut(&bank)?.request.take()
    }

    /// Makes `bank` available again after a response of the expected size.
    pub fn record_success(&mut self, bank: BankId, now_us: u64) {
        if let Some(source) = self.sources.get_mut(&bank) {
            let is_late = (1..now_us).contains(&source.reserved_until_us);
            *source = Source { is_unreliable: is_late, ..Source::default() };
        }
    }

    /// Sizes the next requests so that they fill 7/8 of `response_bytes`.
    pub fn record_entry_bytes(&mut self, entry_bytes: usize, response_bytes: usize) {
        self.request_count =
            Some(((response_bytes / 8 * 7 / entry_bytes) as u64).clamp(1, MAX_REQUEST_COUNT));
    }

    /// Keeps verified entries. `next` is the first missing position.
    pub fn buffer_entries(&mut self, start: u64, entries: &EncodedEntries, next: u64) {
        let is_longer = self.buffered.get(&start).is_none_or(|held| held.len() < entries.len());
        if is_longer && (start <= next || !self.is_buffer_full()) {
            self.buffered.insert(start, entries.clone());
        }
    }

    /// Returns the buffered entries that start at `next`, and drops earlier ones.
    pub fn take_entries(&mut self, next: u64) -> Option<EncodedEntries> {
        loop {
            let (start, mut entries) =
                self.buffered.first_entry().filter(|first| *first.key() <= next)?.remove_entry();
            if start < next {
                entries = entries.iter().skip((next - start) as usize).collect();
            }
            if !entries.is_empty() {
                return Some(entries);
            }
        }
    }

    /// Starts another download. What is known about the peers stays.
    pub fn set_target(&mut self, target: Option<Target>) {
        self.target = target;
        self.buffered.clear();
        for source in self.sources.values_mut() {
            if source.request.take().is_some() && source.reserved_until_us > 0 {
                *source = Source::default();
            }
        }
    }
}
