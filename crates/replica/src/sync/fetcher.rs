//! Spreads the download of a range of entries over many peers, and puts the results in order.

use std::{collections::BTreeMap, ops::Range};

use meridel_types::{BankId, Hash};

use crate::{EncodedEntries, peers::Backoff, sync::hedge_delay::HedgeDelay};

const MIN_BACKOFF_US: u64 = 50_000;
const MAX_BACKOFF_US: u64 = 1_000_000;
/// The size that is assumed before the first response.
const INITIAL_ENTRY_BYTES: usize = 1 << 10;
pub(crate) const MAX_REQUEST_COUNT: u64 = 4096;
/// Beyond this many buffered bytes, only the first missing entries are requested or kept.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// The limits on the number of open requests.
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 16;
/// Members without a vote are asked one at a time, and only after this long without entries from a voter.
const OBSERVER_INTERVAL_US: u64 = 500_000;

/// The size and the root of a history that is known to be committed.
pub(crate) type Target = (u64, Hash);

/// In order of preference. Only one request at a time goes to a peer that is not reliable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Reliable,
    /// A voter whose last request has had no useful response, or a late one.
    Unreliable,
    /// A member without a vote.
    Observer,
}

#[derive(Debug)]
struct Request {
    range: Range<u64>,
    sent_us: u64,
    /// [`Fetcher::response_count`] at `sent_us`.
    response_count: u64,
    standing: Standing,
    /// Until then no other peer is asked for `range`, unless the request is to an observer.
    is_expired: bool,
}

#[derive(Debug, Default)]
struct Source {
    /// The last request, until a response arrives, however late.
    request: Option<Request>,
    is_unreliable: bool,
    backoff: Backoff,
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    /// The target stays until it is reached, so that a late response can still be verified.
    pub target: Option<Target>,
    pub next_request_us: u64,
    sources: BTreeMap<BankId, Source>,
    /// Verified entries by first position.
    buffered: BTreeMap<u64, EncodedEntries>,
    /// The mean in the last response.
    entry_bytes: Option<usize>,
    /// The window grows only while responses are quick, so a slow link holds few of them.
    window: usize,
    pub hedge_delay: HedgeDelay,
    /// The number of useful responses, and the time of the last.
    response_count: u64,
    response_us: u64,
    next_observer_us: u64,
    /// The member without a vote that has sent the last useful response.
    useful_observer: Option<BankId>,
}

impl Fetcher {
    pub fn forget_source(&mut self, bank: BankId) {
        self.sources.remove(&bank);
    }

    pub fn get_window(&self) -> usize {
        self.window.max(MIN_WINDOW)
    }

    /// Returns `None` if `bank` cannot be asked now.
    pub fn find_standing(&self, bank: BankId, is_voter: bool, now_us: u64) -> Option<Standing> {
        let source = self.sources.get(&bank);
        let is_idle = source.is_none_or(|source| {
            now_us >= source.backoff.until_us
                && source.request.as_ref().is_none_or(|request| request.is_expired)
        });
        let standing = match source {
            _ if !is_voter => Standing::Observer,
            Some(Source { is_unreliable: true, .. }) => Standing::Unreliable,
            _ => Standing::Reliable,
        };
        let is_due = is_voter || now_us >= self.next_observer_us || self.useful_observer == Some(bank);
        (is_idle && is_due && (standing == Standing::Reliable || self.count_requests(standing) == 0))
            .then_some(standing)
    }

    fn list_open_requests(&self) -> impl Iterator<Item = &Request> {
        self.sources
            .values()
            .filter_map(|source| source.request.as_ref())
            .filter(|request| !request.is_expired)
    }

    pub fn count_requests(&self, standing: Standing) -> usize {
        self.list_open_requests().filter(|request| request.standing == standing).count()
    }

    /// A request expires when many later ones have been answered, or when no response is completed
    /// for too long. So a slow link, which delays all responses alike, repeats none.
    pub fn expire_requests(&mut self, is_response_arriving: bool, now_us: u64, timeout_us: u64) {
        let overtaking_count = 4 * self.get_window() as u64;
        let requests = self.sources.values_mut().filter_map(|source| source.request.as_mut());
        for request in requests.filter(|request| !request.is_expired) {
            let is_hedged = is_response_arriving && request.standing != Standing::Observer;
            let delay_us = if is_hedged { self.hedge_delay.compute_us(timeout_us) } else { timeout_us };
            let is_stalled = now_us >= request.sent_us.max(self.response_us) + delay_us;
            let is_overtaken = now_us >= request.sent_us + timeout_us
                && self.response_count > request.response_count + overtaking_count;
            request.is_expired = is_stalled || is_overtaken;
            if is_stalled && is_hedged {
                self.hedge_delay.extend();
            }
        }
    }

    fn is_buffer_full(&self) -> bool {
        self.buffered.values().map(EncodedEntries::get_byte_count).sum::<usize>() >= MAX_BUFFERED_BYTES
    }

    /// Returns the first positions of `missing` that are neither buffered nor requested from a voter.
    /// They are expected to fill 7/8 of `response_bytes`. An observer may be the only holder of what an unreliable
    /// voter is asked for, so that `standing` gets it too.
    pub fn find_next_range(
        &self,
        missing: &Range<u64>,
        response_bytes: usize,
        standing: Standing,
    ) -> Option<Range<u64>> {
        let requests = self.list_open_requests().filter(|request| match request.standing {
            Standing::Reliable => true,
            Standing::Unreliable => standing != Standing::Observer,
            Standing::Observer => false,
        });
        let mut covered: Vec<_> = requests.map(|request| request.range.clone()).collect();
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
        let count = response_bytes / 8 * 7 / self.entry_bytes.unwrap_or(INITIAL_ENTRY_BYTES);
        (start < end && (start == missing.start || !self.is_buffer_full()))
            .then(|| start..end.min(start + (count as u64).clamp(1, MAX_REQUEST_COUNT)))
    }

    pub fn record_request(&mut self, bank: BankId, standing: Standing, range: Range<u64>, now_us: u64) {
        let (source, response_count) = (self.sources.entry(bank).or_default(), self.response_count);
        source.request =
            Some(Request { range, sent_us: now_us, response_count, standing, is_expired: false });
        // The request counts as failed until a useful response arrives.
        source.is_unreliable = true;
        source.backoff.extend(now_us, MIN_BACKOFF_US, MAX_BACKOFF_US);
        if standing == Standing::Observer {
            (self.next_observer_us, self.useful_observer) = (now_us + OBSERVER_INTERVAL_US, None);
        }
    }

    /// Returns the range that `bank` was last asked for, unless it has responded since.
    pub fn find_request(&self, bank: BankId) -> Option<Range<u64>> {
        Some(self.sources.get(&bank)?.request.as_ref()?.range.clone())
    }

    pub fn record_failure(&mut self, bank: BankId) {
        self.sources.entry(bank).or_default().request = None;
    }

    /// Makes `bank` available again after a complete response with entries of `entry_bytes` each.
    pub fn record_success(&mut self, bank: BankId, entry_bytes: usize, now_us: u64, timeout_us: u64) {
        let source = self.sources.entry(bank).or_default();
        let Some(request) = source.request.take() else { return };
        let duration_us = now_us - request.sent_us;
        if request.standing == Standing::Reliable {
            let window = self.window.max(MIN_WINDOW) + usize::from(duration_us < 2 * timeout_us);
            self.window = (window - usize::from(duration_us > 4 * timeout_us)).min(MAX_WINDOW);
        }
        if !request.is_expired {
            *source = Source::default();
        }
        self.hedge_delay.record_response(duration_us, timeout_us);
        (self.entry_bytes, self.response_us) = (Some(entry_bytes), now_us);
        self.response_count += 1;
        self.next_observer_us = now_us + OBSERVER_INTERVAL_US;
        self.useful_observer = (request.standing == Standing::Observer).then_some(bank);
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
    pub fn set_target(&mut self, target: Option<Target>, now_us: u64) {
        (self.target, self.next_observer_us) = (target, now_us + OBSERVER_INTERVAL_US);
        self.buffered.clear();
        for source in self.sources.values_mut() {
            if source
                .request
                .take()
                .is_some_and(|request| request.standing == Standing::Reliable && !request.is_expired)
            {
                *source = Source::default();
            }
        }
    }
}
