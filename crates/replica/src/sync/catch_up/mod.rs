//! Decides when to ask which peer for what it claims to have. Only certificates are trusted, and peers are drawn
//! at random, so one that lies or stalls costs a bounded time.

pub(crate) mod pages;
mod routing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_types::BankId;

use super::{
    MAX_BACKOFF_US, MIN_BACKOFF_US,
    hedge_delay::HedgeDelay,
    lag::Lag,
    peer_views::{PeerView, PeerViews},
};
use crate::{Progress, data_path::pulls::KEPT_BLOCK_COUNT, nonces::Nonces, peers::Backoff};

/// The state of an attached replica at one moment.
#[derive(Clone, Copy, Debug)]
struct CatchUpContext<'a> {
    now_us: u64,
    own: Progress,
    fault_bound: usize,
    leader: BankId,
    other_voters: &'a [BankId],
    has_lanes: bool,
    uses_relays: bool,
    is_recovering: bool,
    has_timed_out: bool,
    /// The block after the highest certified one is being pulled.
    is_pulling: bool,
    /// When this node last adopted a certificate from a relay.
    certified_us: u64,
    /// The view timeout without its backoff, and with it.
    base_timeout_us: u64,
    view_timeout_us: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    /// The oldest request without a response.
    request_id: Option<u64>,
    backoff: Backoff,
}

#[derive(Debug, Default)]
pub(crate) struct CatchUp {
    last_id: u64,
    sources: BTreeMap<BankId, Source>,
    /// The voter that keeps others from being asked, and since when. A later response is still accepted.
    awaited: Option<(BankId, u64)>,
    hedge_delay: HedgeDelay,
    /// Members without a vote can all be hostile. They share one request per timeout, and delay no voter's.
    next_observer_us: u64,
    /// Set while responses bring progress, so that the next request need not wait.
    is_active: bool,
    is_behind: bool,
    lag: Lag,
}

impl CatchUp {
    /// Returns true if a peer has claimed a block or a certificate that this node lacks.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Returns true if this node lags. See [`Lag::record_sizes`].
    pub fn record_sizes(&mut self, own_size: u64, claimed_size: u64, now_us: u64) -> bool {
        self.lag.record_sizes(own_size, claimed_size, now_us)
    }

    pub(super) fn get_hedge_delay(&self) -> HedgeDelay {
        self.hedge_delay
    }

    pub fn reset_backoff(&mut self, bank: BankId) {
        self.sources.entry(bank).and_modify(|source| source.backoff = Backoff::default());
    }

    fn extend_backoff(&mut self, bank: BankId, now_us: u64) {
        self.sources.entry(bank).or_default().backoff.extend(now_us, MIN_BACKOFF_US, MAX_BACKOFF_US);
    }

    fn get_source(&self, bank: BankId) -> Source {
        self.sources.get(&bank).copied().unwrap_or_default()
    }

    fn has_open_request(&self, peer: &PeerView) -> bool {
        self.get_source(peer.bank).request_id.is_some()
    }

    /// Returns true while a voter sends a large message that was requested. That message can fill the link,
    /// so that the silence of another voter means nothing.
    pub(super) fn is_response_arriving(&self, peers: &PeerViews) -> bool {
        let mut sending = peers.0.iter().filter(|peer| peer.is_sending && peer.is_voter);
        sending.any(|peer| peer.has_entry_request || self.has_open_request(peer))
    }

    /// Returns the recipient and the id of the request that the caller must send now.
    fn plan_request(
        &mut self,
        peers: &PeerViews,
        context: &CatchUpContext,
        nonces: &mut Nonces,
    ) -> Option<(BankId, u64)> {
        let now_us = context.now_us;
        let (voters, observers): (Vec<_>, Vec<_>) =
            self.list_candidates(peers, context).into_iter().partition(|peer| peer.is_voter);
        if self.is_awaiting_response(peers, context) {
            return None;
        }
        let voter = match context.uses_relays {
            true => self.select_among_relays(voters, peers, context, nonces),
            false => self.select_least_failed(&voters, nonces),
        };
        let observers = observers.into_iter().filter(|_| now_us >= self.next_observer_us);
        let bank = voter.or_else(|| draw_peer(observers, nonces))?;
        self.last_id += 1;
        self.awaited = voter.map(|voter| (voter, now_us));
        if voter.is_none() {
            self.next_observer_us = now_us + context.base_timeout_us;
        }
        // The request counts as failed until a useful response resets the backoff.
        self.sources.entry(bank).or_default().request_id.get_or_insert(self.last_id);
        self.extend_backoff(bank, now_us);
        Some((bank, self.last_id))
    }

    /// Returns the peers that have been ahead for long enough, and may be asked.
    fn list_candidates<'a>(&mut self, peers: &'a PeerViews, context: &CatchUpContext) -> Vec<&'a PeerView> {
        let CatchUpContext { now_us, own, has_lanes, base_timeout_us, .. } = *context;
        // What a peer has is usually on its way to this node as well.
        let is_urgent = std::mem::take(&mut self.is_active) || context.is_recovering;
        // No pull brings the certificates with which a voter that has timed out enters the next view.
        let is_voting = !context.has_timed_out || !has_lanes;
        let certified_us = if is_voting { context.certified_us } else { 0 };
        let is_beyond_pulls = |progress: &Progress| {
            progress.epoch == own.epoch
                && progress.committed_rank.height > own.highest_rank.height + KEPT_BLOCK_COUNT as u64
        };
        let is_far = has_lanes && peers.count_voters(is_beyond_pulls) > context.fault_bound;
        let delay_us = match (context.is_pulling && is_voting, is_urgent) {
            _ if is_far => 0,
            // A page would skip the blocks that are being pulled, and can leave this node detached.
            (true, _) => base_timeout_us,
            (false, true) => 0,
            // Blocks that carry their payload take longer on the links that have caused a backoff.
            (false, false) if !has_lanes => context.view_timeout_us / 4,
            (false, false) => base_timeout_us / 4,
        };
        let find_since_us =
            |peer: &PeerView| peer.ahead_since_us.into_iter().chain(peer.deferred_since_us).min();
        self.is_behind = peers.list_connected().any(|peer| find_since_us(peer).is_some());
        let is_candidate = |peer: &&PeerView| {
            // A node that keeps adopting certificates is only behind a queue, which a response would lengthen.
            find_since_us(peer).is_some_and(|since_us| now_us >= since_us.max(certified_us) + delay_us)
                && now_us >= self.get_source(peer.bank).backoff.until_us.max(peer.banned_until_us)
                // The response would wait behind an earlier one, or behind a staged batch.
                && !(peer.is_sending && (self.has_open_request(peer) || !has_lanes))
        };
        peers.list_connected().filter(is_candidate).collect()
    }

    /// Returns true until the last request to a voter is answered or expires.
    fn is_awaiting_response(&mut self, peers: &PeerViews, context: &CatchUpContext) -> bool {
        let Some((bank, sent_us)) = self.awaited else { return false };
        // Otherwise liars could hold up requests while this node lacks nothing.
        let is_behind =
            peers.count_voters(|progress| progress.is_ahead_of(&context.own)) >= 2 * context.fault_bound;
        let is_hedged = is_behind && self.is_response_arriving(peers);
        let delay_us = match is_hedged {
            true => self.hedge_delay.compute_us(context.base_timeout_us),
            false => {
                context.base_timeout_us
                    << u32::from(peers.find_peer(bank).is_some_and(|peer| peer.is_sending))
            }
        };
        if context.now_us < sent_us + delay_us {
            return true;
        }
        if is_hedged {
            self.hedge_delay.extend();
        }
        self.awaited = None;
        false
    }

    /// A voter that has failed is asked again only after all others, so each liar costs one timeout.
    fn select_least_failed(&self, voters: &[&PeerView], nonces: &mut Nonces) -> Option<BankId> {
        let get_backoff_us = |peer: &PeerView| self.get_source(peer.bank).backoff.until_us;
        let min_us = voters.iter().copied().map(get_backoff_us).min()?;
        draw_peer(voters.iter().copied().filter(|peer| get_backoff_us(peer) == min_us), nonces)
    }

    /// A relay that withholds a block is the first to show it with a later message, and may withhold a response too.
    /// A quorum has that block, so any other voter is a better source.
    fn select_among_relays(
        &mut self,
        mut claimants: Vec<&PeerView>,
        peers: &PeerViews,
        context: &CatchUpContext,
        nonces: &mut Nonces,
    ) -> Option<BankId> {
        let has_answered = |peer: &&PeerView| peer.is_connected && !self.has_open_request(peer);
        if claimants.iter().any(has_answered) {
            claimants.retain(has_answered);
        }
        let &[relay] = &claimants[..] else { return draw_peer(claimants, nonces) };
        if relay.bank == context.leader || relay.ahead_since_us.is_some() {
            return Some(relay.bank);
        }
        let voters = context.other_voters.iter().filter_map(|bank| peers.find_peer(*bank));
        let others = voters.filter(|peer| peer.bank != relay.bank && has_answered(peer) && !peer.is_sending);
        let source = draw_peer(others, nonces).unwrap_or(relay.bank);
        // The relay's message may be false, so the relay pays for the request.
        self.extend_backoff(relay.bank, context.now_us);
        Some(source)
    }

    /// Returns false if the response `id` of `sender` is unsolicited.
    fn accept_response(&mut self, sender: BankId, id: u64) -> bool {
        let source = self.sources.get_mut(&sender);
        source.and_then(|source| source.request_id.take_if(|oldest_id| id >= *oldest_id)).is_some()
    }

    /// Runs after an accepted response has been applied. `is_sender_ahead` is true if `sender` claims still more.
    fn finish_response(
        &mut self,
        sender: BankId,
        ResponseEffect { has_advanced, is_sender_ahead }: ResponseEffect,
        base_timeout_us: u64,
        now_us: u64,
    ) {
        let awaited = self.awaited.take_if(|(bank, _)| *bank == sender);
        if has_advanced {
            self.reset_backoff(sender);
            if let Some((_, sent_us)) = awaited {
                self.hedge_delay.record_response(now_us - sent_us, base_timeout_us);
            }
        }
        if is_sender_ahead {
            self.is_active = has_advanced;
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct ResponseEffect {
    has_advanced: bool,
    is_sender_ahead: bool,
}

fn draw_peer<'a>(peers: impl IntoIterator<Item = &'a PeerView>, nonces: &mut Nonces) -> Option<BankId> {
    nonces.draw_bank(&Vec::from_iter(peers.into_iter().map(|peer| peer.bank)))
}
