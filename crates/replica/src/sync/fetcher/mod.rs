//! Spreads the download of a range of entries over many peers, and puts the results in order.
//!
//! Rule: docs/consensus.md#catch-up. Decision: journal/catch-up-under-load.md.

mod source;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, ops::Range};

use meridel_types::{BankId, Hash};

pub(crate) use self::source::{MAX_REQUESTS_PER_PEER, Standing};
use self::source::{Request, Source};
use crate::{EntryRequest, persistence::encoded_entries::DecodedEntries, sync::hedge_delay::HedgeDelay};

/// The size that is assumed before the first response.
const INITIAL_ENTRY_BYTES: usize = 1 << 10;
pub(crate) const MAX_ENTRIES_PER_REQUEST: u64 = 4096;
/// Beyond this many requested and received bytes, only the first missing entries are requested.
const MAX_HELD_BYTES: usize = 32 << 20;
/// Beyond this many received bytes, only the first missing entries are kept. A response can exceed its estimate.
const MAX_RECEIVED_BYTES: usize = MAX_HELD_BYTES + (8 << 20);
/// The limits on the number of open requests, whatever the window.
const MIN_OPEN_COUNT: usize = 2;
const MAX_OPEN_COUNT: usize = 160;
/// A response is quick if it takes at most this long, and `QUICK_ROUND_TRIP_COUNT` round trips.
const QUICK_MARGIN_US: u64 = 100_000;
const QUICK_ROUND_TRIP_COUNT: u64 = 2;
/// A request is overdue after twice the mean duration, a round trip and this margin.
const OVERDUE_MARGIN_US: u64 = 25_000;
/// An overdue request expires once this many later ones have been answered.
const MAX_OVERTAKING_COUNT: u32 = 8;
/// From this window on, a copy of a response costs the link little, so any overdue request expires.
const FAST_WINDOW_BYTES: usize = 4 << 20;
/// Members without a vote are asked one at a time, and only after this long without entries from a voter.
const OBSERVER_INTERVAL_US: u64 = 500_000;

/// The size and the root of a history that is known to be committed.
pub(crate) type Target = (u64, Hash);

#[derive(Clone, Copy, Debug)]
pub(crate) struct FetchTiming {
    pub now_us: u64,
    /// The round trip to the working quorum, without queues.
    pub distance_us: u64,
    /// The wait for a peer that sends nothing.
    pub timeout_us: u64,
}

/// A connected peer that is not banned.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub bank: BankId,
    pub claimed_size: u64,
    pub is_voter: bool,
    pub is_leader: bool,
    /// A large message of the peer is arriving.
    pub is_sending: bool,
}

/// What the caller needs next.
#[derive(Clone, Debug)]
pub(crate) struct Demand {
    pub missing: Range<u64>,
    /// The size at which a server ends a response.
    pub response_bytes: usize,
    /// If false, only `MIN_OPEN_COUNT` requests are open.
    pub is_urgent: bool,
    /// Set if the request for the last range should ask for a newer commit of this epoch.
    pub commit_epoch: Option<u64>,
}

/// The next request, and the peers that are equally good for it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub banks: Vec<BankId>,
    pub request: EntryRequest,
    standing: Standing,
}

/// A response that is being verified, with the request that it answers.
#[derive(Clone, Debug)]
pub(crate) struct Ticket {
    id: u64,
    pub bank: BankId,
    pub target: Target,
    pub request: EntryRequest,
}

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    target: Option<Target>,
    sources: BTreeMap<BankId, Source>,
    /// The responses that are being verified, by request id, each with its size and its duration.
    verifying: BTreeMap<u64, (Request, usize, u64)>,
    /// Verified entries by first position.
    buffered: BTreeMap<u64, DecodedEntries>,
    last_id: u64,
    /// The mean in the last response.
    entry_bytes: Option<usize>,
    /// The limit on the bytes of open requests. It grows only while responses are quick, so a slow link holds few.
    window_bytes: usize,
    mean_duration_us: u64,
    hedge_delay: HedgeDelay,
    /// When the last useful response arrived.
    response_us: u64,
    next_observer_us: u64,
    /// The member without a vote that has sent the last useful response.
    useful_observer: Option<BankId>,
}

impl Fetcher {
    pub fn get_target(&self) -> Option<Target> {
        self.target
    }

    /// Starts another download. Which peers are unreliable stays known.
    pub fn set_target(&mut self, target: Option<Target>, now_us: u64) {
        (self.target, self.next_observer_us) = (target, now_us + OBSERVER_INTERVAL_US);
        self.window_bytes = 0;
        self.buffered.clear();
        self.verifying.clear();
        self.sources.values_mut().for_each(Source::end_download);
    }

    /// Continues the download up to `target`, which must extend the present one.
    pub fn extend_target(&mut self, target: Target) {
        self.target = Some(target);
    }

    pub fn raise_hedge_delay(&mut self, hedge_delay: HedgeDelay) {
        self.hedge_delay = self.hedge_delay.max(hedge_delay);
    }

    /// Runs when a connection to `bank` opens, which carries none of the earlier requests.
    pub fn forget_source(&mut self, bank: BankId) {
        self.sources.remove(&bank);
    }

    /// Returns true if `bank` has not answered a request, however old.
    pub fn is_awaiting(&self, bank: BankId) -> bool {
        self.sources.get(&bank).is_some_and(Source::is_awaited)
    }

    fn list_open_requests(&self) -> impl Iterator<Item = &Request> + Clone {
        self.sources.values().flat_map(Source::list_open_requests)
    }

    fn count_received_bytes(&self) -> usize {
        let buffered = self.buffered.values().map(|entries| entries.encoded.get_byte_count());
        buffered.chain(self.verifying.values().map(|(_, byte_count, _)| *byte_count)).sum()
    }

    /// A request expires when later ones overtake it, or when no response is completed for too long. So a slow
    /// link, which delays all responses alike, repeats none.
    pub fn expire_requests(&mut self, is_response_arriving: bool, timing: FetchTiming) {
        let FetchTiming { now_us, distance_us, timeout_us } = timing;
        let overdue_us = 2 * self.mean_duration_us + distance_us + OVERDUE_MARGIN_US;
        for source in self.sources.values_mut() {
            let Some(request) = source.list_open_requests().next() else { continue };
            let is_hedged = is_response_arriving && request.standing != Standing::Observer;
            let delay_us = if is_hedged { self.hedge_delay.compute_us(timeout_us) } else { timeout_us };
            let silence_us = now_us - request.sent_us.max(self.response_us);
            let is_stalled = silence_us >= delay_us;
            let is_overtaken =
                now_us >= request.sent_us + overdue_us && request.overtaking_count >= MAX_OVERTAKING_COUNT;
            let is_overdue = silence_us >= overdue_us && self.window_bytes >= FAST_WINDOW_BYTES;
            if is_stalled && is_hedged {
                self.hedge_delay.extend();
            }
            if is_stalled || is_overdue {
                // The link may have become slow.
                self.window_bytes /= 2;
            }
            if is_stalled || is_overtaken || is_overdue {
                source.record_failure(request.sent_us);
            }
        }
    }

    /// Returns the first positions of `demand` that are neither received nor requested from a voter. They are
    /// expected to fill 7/8 of a response. An observer may be the only holder of what an unreliable voter is asked
    /// for, so that `standing` gets it too.
    fn find_next_range(&self, demand: &Demand, standing: Standing) -> Option<Range<u64>> {
        let requests = self.list_open_requests().filter(|request| match request.standing {
            Standing::Reliable => true,
            Standing::Unreliable => standing != Standing::Observer,
            Standing::Observer => false,
        });
        let verifying = self.verifying.values().map(|(request, ..)| request);
        let mut covered = Vec::from_iter(requests.clone().chain(verifying).map(Request::get_range));
        covered.extend(self.buffered.iter().map(|(start, entries)| *start..start + entries.len() as u64));
        covered.sort_unstable_by_key(|range| range.start);
        let Range { mut start, mut end } = demand.missing;
        let mut is_hole = false;
        for range in covered {
            if range.start > start {
                (end, is_hole) = (end.min(range.start), true);
                break;
            }
            start = start.max(range.end);
        }
        let requested_bytes: usize = requests.map(|request| request.byte_count).sum();
        // A hole has been within the limit before, and everything after it waits for it.
        let max_bytes = if is_hole { MAX_RECEIVED_BYTES } else { MAX_HELD_BYTES };
        let has_room =
            start == demand.missing.start || requested_bytes + self.count_received_bytes() < max_bytes;
        let count = demand.response_bytes / 8 * 7 / self.get_entry_bytes();
        (start < end && has_room)
            .then(|| start..end.min(start + (count as u64).clamp(1, MAX_ENTRIES_PER_REQUEST)))
    }

    pub fn get_entry_bytes(&self) -> usize {
        self.entry_bytes.unwrap_or(INITIAL_ENTRY_BYTES)
    }

    /// Returns the standing of `candidate` and its load, or `None` if it cannot be asked for a history of `size`.
    fn rate_candidate(&self, candidate: &Candidate, size: u64, now_us: u64) -> Option<(Standing, usize)> {
        let unknown = Source::default();
        let source = self.sources.get(&candidate.bank).unwrap_or(&unknown);
        let standing = if candidate.is_voter { source.get_standing() } else { Standing::Observer };
        let is_due = candidate.is_voter
            || now_us >= self.next_observer_us
            || self.useful_observer == Some(candidate.bank);
        // Under load every claim is older than a new commit, which a quick voter has by the time that it is asked.
        let has_target = candidate.claimed_size >= size || (candidate.is_voter && source.is_quick());
        let is_busy = candidate.is_sending && source.list_open_requests().next().is_none();
        (is_due && has_target && !is_busy).then_some((standing, source.compute_load(now_us)?))
    }

    /// Every block waits for the leader, so it is not asked while another peer is expected to respond.
    pub fn plan_request(&self, demand: &Demand, candidates: &[Candidate], now_us: u64) -> Option<Plan> {
        let (size, _) = self.target?;
        let list_open =
            |standing| self.list_open_requests().filter(move |request| request.standing == standing);
        let open_count = list_open(Standing::Reliable).count();
        let open_bytes: usize = list_open(Standing::Reliable).map(|request| request.byte_count).sum();
        let is_window_open = open_count < MIN_OPEN_COUNT
            || (demand.is_urgent && open_count < MAX_OPEN_COUNT && open_bytes < self.window_bytes);
        let is_only_source = |bank| {
            self.sources.get(&bank).map_or(0, |source| source.list_open_requests().count()) >= open_count
        };
        let candidates =
            candidates.iter().filter(|candidate| !candidate.is_leader || is_only_source(candidate.bank));
        let rated =
            Vec::from_iter(candidates.filter_map(|candidate| {
                Some((candidate.bank, self.rate_candidate(candidate, size, now_us)?))
            }));
        let is_available = |standing: &Standing| match standing {
            Standing::Reliable => is_window_open,
            _ => list_open(*standing).next().is_none(),
        };
        Standing::ALL.into_iter().filter(is_available).find_map(|standing| {
            let best = rated.iter().map(|(_, rating)| *rating).filter(|rating| rating.0 == standing).min()?;
            let Range { start, end } = self.find_next_range(demand, standing)?;
            let banks = rated.iter().filter(|(_, rating)| *rating == best).map(|(bank, _)| *bank).collect();
            let commit_epoch = demand.commit_epoch.filter(|_| end == size);
            Some(Plan { banks, request: EntryRequest { start, end, size, commit_epoch }, standing })
        })
    }

    /// `bank` must be one of `plan.banks`.
    pub fn record_request(&mut self, bank: BankId, plan: &Plan, now_us: u64) {
        let Some(target) = self.target else { return };
        self.last_id += 1;
        let request = Request {
            id: self.last_id,
            message: plan.request,
            target,
            byte_count: (plan.request.end - plan.request.start) as usize * self.get_entry_bytes(),
            sent_us: now_us,
            overtaking_count: 0,
            standing: plan.standing,
            is_expired: false,
        };
        self.sources.entry(bank).or_default().add_request(request);
        if plan.standing == Standing::Observer {
            (self.next_observer_us, self.useful_observer) = (now_us + OBSERVER_INTERVAL_US, None);
        }
    }

    /// Closes the request that a response of `bank` answers, however late. The response has `byte_count` bytes from
    /// `start` on, in a history of `size`, and `next` is the first missing position. Returns `None` if the response
    /// is unsolicited or has no room. Otherwise the caller verifies it, and passes the ticket to [`Self::finish_response`].
    pub fn accept_response(
        &mut self,
        bank: BankId,
        (start, size, byte_count): (u64, u64, usize),
        next: u64,
        now_us: u64,
    ) -> Option<Ticket> {
        let request = self.sources.get_mut(&bank)?.take_request(start, size)?;
        let is_first = request.get_range().contains(&next) && !request.is_expired;
        if !is_first && self.count_received_bytes() + byte_count > MAX_RECEIVED_BYTES {
            return None;
        }
        let ticket = Ticket { id: request.id, bank, target: request.target, request: request.message };
        let duration_us = now_us - request.sent_us;
        self.verifying.insert(request.id, (request, byte_count, duration_us));
        Some(ticket)
    }

    /// `verified` has the first position and the entries of a valid response. A server ends a response early only
    /// once it has `full_bytes`.
    pub fn finish_response(
        &mut self,
        ticket: &Ticket,
        verified: Option<(u64, DecodedEntries)>,
        full_bytes: usize,
        timing: FetchTiming,
    ) {
        let Some((request, byte_count, duration_us)) = self.verifying.remove(&ticket.id) else { return };
        // A peer that sends other or fewer entries than it could is treated like one that stalls.
        let verified = verified.filter(|(start, _)| *start == request.message.start);
        let complete = verified.as_ref().filter(|(start, entries)| {
            start + entries.len() as u64 >= request.message.end || byte_count >= full_bytes
        });
        match complete {
            Some((_, entries)) => {
                self.entry_bytes = Some(byte_count / entries.len());
                self.record_success(ticket.bank, &request, byte_count, duration_us, timing);
            }
            None => self.sources.entry(ticket.bank).or_default().record_failure(request.sent_us),
        }
        if let Some((start, entries)) = verified
            && self.buffered.get(&start).is_none_or(|held| held.len() < entries.len())
        {
            self.buffered.insert(start, entries);
        }
    }

    fn record_success(
        &mut self,
        bank: BankId,
        request: &Request,
        byte_count: usize,
        duration_us: u64,
        timing: FetchTiming,
    ) {
        let quick_us = QUICK_MARGIN_US + QUICK_ROUND_TRIP_COUNT * timing.distance_us;
        if !request.is_expired {
            self.sources.entry(bank).or_default().record_success(duration_us <= quick_us);
        }
        if !request.is_expired && request.standing == Standing::Reliable {
            if duration_us <= quick_us {
                self.window_bytes = MAX_HELD_BYTES.min(self.window_bytes.max(byte_count) + byte_count);
            } else {
                self.window_bytes = self.window_bytes.saturating_sub(byte_count / 2);
            }
            self.mean_duration_us = match self.mean_duration_us {
                0 => duration_us,
                mean_us => (7 * mean_us + duration_us) / 8,
            };
        }
        self.sources.values_mut().for_each(|source| source.record_overtaking(request.id));
        self.hedge_delay.record_response(duration_us, timing.timeout_us);
        self.response_us = timing.now_us;
        self.next_observer_us = timing.now_us + OBSERVER_INTERVAL_US;
        self.useful_observer = (request.standing == Standing::Observer).then_some(bank);
    }

    /// Returns the buffered entries that start at `next`, and drops earlier ones.
    pub fn take_entries(&mut self, next: u64) -> Option<DecodedEntries> {
        loop {
            let (start, mut entries) =
                self.buffered.first_entry().filter(|first| *first.key() <= next)?.remove_entry();
            entries.skip_first((next - start) as usize);
            if entries.len() > 0 {
                return Some(entries);
            }
        }
    }
}
