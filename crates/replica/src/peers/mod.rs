//! What this node has observed of the other members: connections, round trips and claims.

pub(crate) mod fragments;
pub(crate) mod health;
pub(crate) mod inbound;
pub(crate) mod pending_keys;
pub(crate) mod quorum_monitor;
pub(crate) mod rate_limit;
pub(crate) mod waste;

use std::collections::BTreeMap;

use meridel_types::{BankId, VoterIndex, api::MemberState};

use crate::{
    Channel, Message, Progress, Replica, Store,
    data_path::{pacing::WIDE_AREA_ROUND_TRIP_US, timing::select_reached_value},
    peers::{fragments::Assembler, waste::Waste},
};

/// How long a peer is ignored after it sent something that no honest node sends.
const BAN_US: u64 = 2_000_000;
/// A longer round of pings is sped up when round trips jump.
const MAX_ROUND_MS: u64 = 2_000;
/// A round trip has jumped if it is twice the previous sample, and exceeds twice the median by this much.
const MIN_JUMP_US: u64 = 10_000;
/// Fewer than a third of the voters can fake a jump, so two more pings for each cannot sustain a series.
const PINGS_PER_JUMP: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub is_connected: bool,
    pub progress: Progress,
    /// `progress` lacked more blocks than votes can supply, and the peer has cast no current vote since.
    pub needs_catch_up: bool,
    /// Whether `progress` was behind this node when it arrived.
    pub is_lagging: bool,
    pub reported_state: Option<MemberState>,
    pub has_full_history: bool,
    /// The oldest claim that this node has not reached, and when it arrived.
    pub claim: Option<(Progress, u64)>,
    /// When the oldest ping went out that no message has followed.
    pub silent_since_us: Option<u64>,
    /// The lower of the last two samples, so that one stall does not count.
    pub round_trip_us: Option<u64>,
    last_sample_us: Option<u64>,
    pub min_round_trip_us: Option<u64>,
    last_pong_id: u64,
    pub banned_until_us: u64,
    /// The peer has said that it is starting and far behind, so it cannot follow a view or lead.
    pub restoring_until_us: u64,
    /// The lowest bank at the peer's site, by its own account.
    pub site: Option<BankId>,
    /// By `Channel`.
    pub waste: [Waste; 2],
    pub throttled_until_us: [u64; 2],
    pub assembler: Assembler,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    pub until_us: u64,
    delay_us: u64,
}

impl Backoff {
    /// Starts the next delay, which doubles from `min_us` to `max_us`.
    pub fn extend(&mut self, now_us: u64, min_us: u64, max_us: u64) {
        let was_quiet = now_us > self.until_us + 2 * max_us;
        self.delay_us = if was_quiet { min_us } else { (2 * self.delay_us).clamp(min_us, max_us) };
        self.until_us = now_us + self.delay_us;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    /// Every member but this node.
    pub by_bank: BTreeMap<BankId, Peer>,
    /// The median over the voters, which f liars cannot move past an honest value. It includes queueing.
    pub round_trip_us: u64,
    /// The median of the lowest samples, which reflects distance and not load.
    pub distance_us: u64,
    /// The lowest sample within which a quorum is reached.
    pub quorum_distance_us: u64,
    /// The lowest bank that is much nearer than `distance_us`, which may be this node.
    pub site: Option<BankId>,
    /// The bytes of all batches that this run has committed.
    pub committed_bytes: u64,
    /// The channels that have been over their budget of waste during this turn.
    pub indebted: Vec<(BankId, Channel)>,
    next_ping_us: u64,
    last_pinged: [Option<BankId>; 2],
}

impl Peers {
    /// Returns the peers in turn, starting after `last`.
    pub fn iterate_after(&self, last: Option<BankId>) -> impl Iterator<Item = (BankId, &Peer)> {
        let earlier = self.by_bank.iter().take_while(move |(bank, _)| Some(**bank) <= last);
        let later = self.by_bank.iter().skip_while(move |(bank, _)| Some(**bank) <= last);
        later.chain(earlier).map(|(bank, peer)| (*bank, peer))
    }

    pub fn is_connected(&self, bank: BankId) -> bool {
        self.by_bank.get(&bank).is_some_and(|peer| peer.is_connected)
    }

    /// Returns true if `bank` is at this node's site, or there is only one site.
    pub fn is_near(&self, bank: BankId) -> bool {
        let round_trip_us = self.by_bank.get(&bank).and_then(|peer| peer.min_round_trip_us);
        !self.is_wide_area() || round_trip_us.is_some_and(|us| 2 * us < self.distance_us)
    }

    pub fn is_wide_area(&self) -> bool {
        self.distance_us >= WIDE_AREA_ROUND_TRIP_US
    }

    /// A voter without a sample counts as near.
    fn compute_median(&self, voters: &[BankId], get_sample: impl Fn(&Peer) -> Option<u64>) -> u64 {
        let samples = voters.iter().map(|bank| self.by_bank.get(bank).and_then(&get_sample).unwrap_or(0));
        let mut samples: Vec<u64> = samples.collect();
        let middle = samples.len() / 2;
        if samples.is_empty() { 0 } else { *samples.select_nth_unstable(middle).1 }
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn send_ping(&mut self, bank: BankId) {
        let now_us = self.now.monotonic_us;
        if !self.log.is_replay_suspended()
            && let Some(peer) = self.peers.by_bank.get_mut(&bank)
        {
            peer.silent_since_us.get_or_insert(now_us);
            self.send_to(bank, Message::Ping { id: now_us, progress: self.get_progress() });
        }
    }

    /// Pings one voter and one other member per interval, and returns when the next is due.
    pub(crate) fn ping_next_peer(&mut self) -> u64 {
        if self.now.monotonic_us >= self.peers.next_ping_us {
            self.peers.next_ping_us =
                self.now.monotonic_us + 1000 * self.config.settings.ping_interval_ms.max(1);
            self.review_pending_keys();
            // Other members are any number, and must not thin out the pings to the voters.
            self.ping_in_turn(true);
            self.ping_in_turn(false);
        }
        self.peers.next_ping_us
    }

    fn ping_in_turn(&mut self, is_voter: bool) {
        let next =
            self.peers.iterate_after(self.peers.last_pinged[usize::from(is_voter)]).find(|(bank, peer)| {
                peer.is_connected && self.epoch.membership.find_index(*bank).is_some() == is_voter
            });
        if let Some((bank, _)) = next {
            self.peers.last_pinged[usize::from(is_voter)] = Some(bank);
            self.send_ping(bank);
        }
    }

    /// `id` is the time at which the ping went out.
    pub(crate) fn handle_pong(&mut self, sender: BankId, id: u64) {
        let Some(sample_us) = self.now.monotonic_us.checked_sub(id) else { return };
        let Some(peer) = self.peers.by_bank.get_mut(&sender).filter(|peer| id > peer.last_pong_id) else {
            return;
        };
        let select_lower =
            |earlier: Option<u64>| Some(earlier.map_or(sample_us, |earlier| earlier.min(sample_us)));
        peer.last_pong_id = id;
        let has_jumped = peer.last_sample_us.is_none_or(|last_us| sample_us > 2 * last_us)
            && sample_us > 2 * self.peers.round_trip_us + MIN_JUMP_US;
        peer.round_trip_us = select_lower(peer.last_sample_us.replace(sample_us));
        // The minimum drifts upwards, so that it follows a longer route within a few samples.
        peer.min_round_trip_us =
            select_lower(peer.min_round_trip_us.map(|min_us| min_us + sample_us / 8 + 1));
        let voters = &self.epoch.other_voters;
        self.peers.round_trip_us = self.peers.compute_median(voters, |peer| peer.round_trip_us);
        self.peers.distance_us = self.peers.compute_median(voters, |peer| peer.min_round_trip_us);
        let samples = voters.iter().filter_map(|bank| self.peers.by_bank.get(bank)?.min_round_trip_us);
        self.peers.quorum_distance_us =
            select_reached_value(samples, usize::from(self.epoch.membership.get_fault_bound()) + 1);
        let lowest_near = self.peers.by_bank.keys().find(|bank| self.peers.is_near(**bank));
        self.peers.site =
            lowest_near.filter(|_| self.peers.is_wide_area()).map(|bank| self.config.bank.min(*bank));
        let round_ms = self.config.settings.ping_interval_ms.saturating_mul(voters.len() as u64);
        // Only lanes measure the queues between pings.
        let is_median_slow = round_ms > MAX_ROUND_MS && !self.has_lanes();
        if has_jumped && is_median_slow && self.find_voter(sender).is_some() {
            self.send_ping(sender);
            (0..PINGS_PER_JUMP).for_each(|_| self.ping_in_turn(true));
        }
    }

    pub(crate) fn handle_ping(&mut self, sender: BankId, id: u64) {
        if self.log.is_replay_suspended() {
            return;
        }
        self.send_to(sender, Message::Pong { id, progress: self.get_progress() });
        if self.peers.is_wide_area() && self.uses_relays() {
            self.send_to(sender, Message::Site(self.peers.site));
        }
    }

    pub(crate) fn record_progress(&mut self, sender: BankId, progress: Progress) {
        let own = self.get_progress();
        if let Some(peer) = self.peers.by_bank.get_mut(&sender) {
            let height = if progress.epoch < own.epoch { 0 } else { progress.committed_rank.height };
            peer.needs_catch_up = progress.epoch <= own.epoch
                && own.committed_rank.height.saturating_sub(height)
                    > 2 * crate::ordering::chain::MAX_VIEW_DEPTH as u64;
            (peer.progress, peer.is_lagging) = (progress, self.health.is_lagging(&progress));
        }
        self.record_claim(sender, progress);
    }

    pub(crate) fn record_claim(&mut self, sender: BankId, claim: Progress) {
        let own = self.get_progress();
        if claim.is_ahead_of(&own)
            && let Some(peer) = self.peers.by_bank.get_mut(&sender)
            && !peer.claim.is_some_and(|(earlier, _)| earlier.is_ahead_of(&own))
        {
            peer.claim = Some((claim, self.now.monotonic_us));
            self.schedule_tick();
        }
    }

    pub(crate) fn ban_voters(&mut self, voters: Vec<VoterIndex>, reason: &str) {
        voters.into_iter().for_each(|voter| self.ban_peer(self.epoch.get_bank(voter), reason));
    }

    /// Bounds the signature checks that a faulty peer can waste.
    pub(crate) fn ban_peer(&mut self, bank: BankId, reason: &str) {
        if let Some(peer) = self.peers.by_bank.get_mut(&bank) {
            tracing::warn!(peer = %bank, reason, "ignoring a peer for {} ms", BAN_US / 1000);
            peer.banned_until_us = self.now.monotonic_us + BAN_US;
            self.count_event("peers_muted");
        }
    }
}
