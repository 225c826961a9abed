//! The requests to one peer, and how far that peer is trusted with more.

use std::{collections::VecDeque, ops::Range};

use super::Target;
use crate::{
    EntryRequest,
    peers::Backoff,
    sync::{MAX_BACKOFF_US, MIN_BACKOFF_US},
};

/// A server queues this many requests of one peer.
pub(crate) const MAX_REQUESTS_PER_PEER: usize = 64;
const MAX_FAILURE_COUNT: u32 = 6;

/// In order of preference. Only one request at a time goes to a peer that is not reliable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Reliable,
    /// A voter whose last request has had no useful response, or a late one.
    Unreliable,
    /// A member without a vote.
    Observer,
}

impl Standing {
    pub const ALL: [Self; 3] = [Self::Reliable, Self::Unreliable, Self::Observer];
}

#[derive(Debug)]
pub(super) struct Request {
    pub id: u64,
    pub message: EntryRequest,
    pub target: Target,
    /// The expected size of the response.
    pub byte_count: usize,
    pub sent_us: u64,
    /// The number of later requests that have been answered.
    pub overtaking_count: u32,
    pub standing: Standing,
    /// Until then no other peer is asked for the range, unless the request is to an observer.
    pub is_expired: bool,
}

impl Request {
    pub fn get_range(&self) -> Range<u64> {
        self.message.start..self.message.end
    }
}

#[derive(Debug, Default)]
pub(super) struct Source {
    /// Oldest first. A request stays until its response arrives, however late.
    requests: VecDeque<Request>,
    /// The number of requests beyond the first that may be open. Each quick response adds one.
    extra_count: usize,
    /// Each failure halves the peer's share of the requests, so one that alternates good and late responses gets few.
    failure_count: u32,
    is_unreliable: bool,
    backoff: Backoff,
}

impl Source {
    pub fn get_standing(&self) -> Standing {
        if self.is_unreliable { Standing::Unreliable } else { Standing::Reliable }
    }

    pub fn is_quick(&self) -> bool {
        self.extra_count > 0
    }

    pub fn is_awaited(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn list_open_requests(&self) -> impl Iterator<Item = &Request> + Clone {
        self.requests.iter().filter(|request| !request.is_expired)
    }

    /// The peer with the least load is asked next. Returns `None` if this one cannot be asked now.
    pub fn compute_load(&self, now_us: u64) -> Option<usize> {
        let open_count = self.list_open_requests().count();
        // Unreliable peers take turns, or the one that has failed least often would get every attempt.
        let failure_count = if self.is_unreliable { 0 } else { self.failure_count };
        (open_count <= self.extra_count && now_us >= self.backoff.until_us)
            .then_some((open_count + 1) << failure_count)
    }

    pub fn add_request(&mut self, request: Request) {
        // The server answers a repeated request once.
        self.requests.retain(|earlier| earlier.message.start != request.message.start);
        if self.requests.len() == MAX_REQUESTS_PER_PEER {
            self.requests.pop_front();
        }
        self.requests.push_back(request);
    }

    /// Removes the request from `start` on or, since a refusal names no start, the oldest for a history of `size`.
    pub fn take_request(&mut self, start: u64, size: u64) -> Option<Request> {
        let requests = self.requests.iter().enumerate().filter(|(_, request)| request.message.size == size);
        let (index, _) =
            requests.min_by_key(|(_, request)| (request.message.start != start, request.is_expired))?;
        self.requests.remove(index)
    }

    pub fn record_overtaking(&mut self, answered_id: u64) {
        let earlier = self.requests.iter_mut().take_while(|request| request.id < answered_id);
        earlier.for_each(|request| request.overtaking_count = request.overtaking_count.saturating_add(1));
    }

    pub fn record_success(&mut self, is_quick: bool) {
        (self.is_unreliable, self.backoff) = (false, Backoff::default());
        self.extra_count = match is_quick {
            true => (self.extra_count + 1).min(MAX_REQUESTS_PER_PEER - 1),
            false => self.extra_count.saturating_sub(1),
        };
    }

    /// The request of `sent_us` has failed. A server answers in order, so the other open ones expire with it.
    pub fn record_failure(&mut self, sent_us: u64) {
        self.requests.iter_mut().for_each(|request| request.is_expired = true);
        if !std::mem::replace(&mut self.is_unreliable, true) {
            self.failure_count = MAX_FAILURE_COUNT.min(self.failure_count + 1);
        }
        self.extra_count = 0;
        self.backoff.extend(sent_us, MIN_BACKOFF_US, MAX_BACKOFF_US);
    }

    pub fn end_download(&mut self) {
        self.requests.clear();
        self.extra_count = 0;
        self.failure_count = self.failure_count.saturating_sub(1);
    }
}
