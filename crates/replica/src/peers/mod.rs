//! What this node has observed of the other members, and what it accepts from them.
//!
//! [`Peers`] has the connections, round trips, claims and bans, [`inbound::InboundFilter`] the budgets of
//! received bytes, and [`health::Health`] the states of the members. `routing` connects them to the replica.

pub(crate) mod clocks;
pub(crate) mod distance;
pub(crate) mod fragments;
pub(crate) mod health;
pub(crate) mod inbound;
pub(crate) mod pending_keys;
mod quorum_monitor;
pub(crate) mod rate_limit;
mod routing;
#[cfg(test)]
mod tests;
mod waste;

use std::collections::BTreeMap;

use meridel_types::{BankId, Rank, api::MemberState};

use self::distance::{CommitDistances, RoundTrips};
use crate::{
    Progress, data_path::pacing::WIDE_AREA_ROUND_TRIP_US, ordering::chain::MAX_VOTE_DISTANCE,
    state::EpochState,
};

/// How long a peer is ignored after it sent something that no honest node sends.
const BAN_US: u64 = 2_000_000;
/// A peer that has sent nothing for this long after a ping is shown as unresponsive.
const PING_TIMEOUT_US: u64 = 5_000_000;
/// A longer round of pings is sped up when round trips jump.
const MAX_ROUND_MS: u64 = 2_000;
/// A round trip has jumped if it is twice the previous sample, and exceeds twice the median by this much.
const MIN_JUMP_US: u64 = 10_000;
/// Fewer than a third of the voters can fake a jump, so two more pings for each cannot sustain a series.
const PINGS_PER_JUMP: usize = 2;
/// In blocks. A voter that lacks more than a pipeline of them would open its view later than the next leader can.
const MAX_LEADER_LAG: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct Peer {
    is_connected: bool,
    progress: Progress,
    /// `progress` lacked more blocks than votes can supply, and the peer has cast no current vote since.
    needs_catch_up: bool,
    /// Its last timeout lacked more than `MAX_LEADER_LAG` commits, and it has shown no current block since.
    has_outdated_timeout: bool,
    /// Whether `progress` was behind this node when it arrived.
    is_lagging: bool,
    reported_state: Option<MemberState>,
    has_full_history: bool,
    /// The oldest claim that this node has not reached, and when it arrived.
    claim: Option<(Progress, u64)>,
    /// When the oldest ping went out that no message has followed.
    silent_since_us: Option<u64>,
    /// The lower of the last two samples, so that one stall does not count.
    round_trip_us: Option<u64>,
    last_sample_us: Option<u64>,
    recent_round_trips: RoundTrips,
    /// An echo since the last pong has shown that `recent_round_trips` are too long.
    has_outdated_samples: bool,
    last_pong_id: u64,
    banned_until_us: u64,
    /// The peer has said that it is starting and far behind, so it cannot follow a view or lead.
    restoring_until_us: u64,

    /// The lowest bank at the peer's site, by its own account.
    site: Option<BankId>,
}

impl Peer {
    pub fn is_connected(&self) -> bool {
        self.is_connected
    }

    pub fn get_progress(&self) -> Progress {
        self.progress
    }

    pub fn needs_catch_up(&self) -> bool {
        self.needs_catch_up
    }

    pub fn get_reported_state(&self) -> Option<MemberState> {
        self.reported_state
    }

    pub fn get_round_trip_us(&self) -> Option<u64> {
        self.round_trip_us
    }

    pub fn get_min_round_trip_us(&self) -> Option<u64> {
        self.recent_round_trips.get_min_us()
    }

    pub fn get_site(&self) -> Option<BankId> {
        self.site
    }

    pub fn get_banned_until_us(&self) -> u64 {
        self.banned_until_us
    }

    /// Returns the arrival of the peer's oldest claim that is ahead of `own`.
    pub fn find_ahead_since_us(&self, own: &Progress) -> Option<u64> {
        self.claim.filter(|(claim, _)| claim.is_ahead_of(own)).map(|(_, time_us)| time_us)
    }

    /// What this node observes overrides the peer's claim to be well.
    pub fn get_state(&self, now_us: u64) -> MemberState {
        match self.reported_state {
            _ if !self.is_connected => MemberState::Disconnected,
            _ if self.is_silent(now_us, PING_TIMEOUT_US) || self.is_banned(now_us) => {
                MemberState::Unresponsive
            }
            None => MemberState::Unresponsive,
            Some(MemberState::Voting | MemberState::Observing) if self.is_lagging => MemberState::Lagging,
            Some(state) => state,
        }
    }

    pub fn is_banned(&self, now_us: u64) -> bool {
        now_us < self.banned_until_us
    }

    /// Returns true if the peer is disconnected or far behind, or has ignored a ping for `timeout_us`.
    pub fn is_unavailable(&self, now_us: u64, timeout_us: u64) -> bool {
        !self.is_connected || now_us < self.restoring_until_us || self.is_silent(now_us, timeout_us)
    }

    /// Returns true if the peer's own messages show that it cannot follow the views. A liar only forfeits its turn.
    pub fn is_catching_up(&self) -> bool {
        self.needs_catch_up
            || self.has_outdated_timeout
            || self.reported_state == Some(MemberState::CatchingUp)
    }

    fn is_silent(&self, now_us: u64, timeout_us: u64) -> bool {
        self.silent_since_us.is_some_and(|since_us| now_us >= since_us + timeout_us)
    }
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
    by_bank: BTreeMap<BankId, Peer>,
    connected_count: usize,
    /// The median over the voters, which f liars cannot move past an honest value. It includes queueing.
    round_trip_us: u64,
    /// See [`distance`].
    distance_us: u64,
    /// The part of `distance_us` that pings and observed absences explain.
    pinged_distance_us: u64,
    commit_distances: CommitDistances,
    /// The lowest bank that is much nearer than `distance_us`, which may be this node.
    site: Option<BankId>,
    /// The bytes of all batches that this run has committed.
    committed_bytes: u64,
    next_ping_us: u64,
    /// The member without a vote, and the voter.
    last_pinged: [Option<BankId>; 2],
}

/// Connections, reports and bans.
impl Peers {
    pub fn add_peer(&mut self, bank: BankId) {
        self.by_bank.entry(bank).or_default();
    }

    pub fn find_peer(&self, bank: BankId) -> Option<&Peer> {
        self.by_bank.get(&bank)
    }

    pub fn iterate_peers(&self) -> impl Iterator<Item = (BankId, &Peer)> {
        self.by_bank.iter().map(|(bank, peer)| (*bank, peer))
    }

    /// Returns the peers in turn, starting after `last`.
    fn iterate_after(&self, last: Option<BankId>) -> impl Iterator<Item = (BankId, &Peer)> {
        let earlier = self.by_bank.iter().take_while(move |(bank, _)| Some(**bank) <= last);
        let later = self.by_bank.iter().skip_while(move |(bank, _)| Some(**bank) <= last);
        later.chain(earlier).map(|(bank, peer)| (*bank, peer))
    }

    pub fn is_connected(&self, bank: BankId) -> bool {
        self.find_peer(bank).is_some_and(|peer| peer.is_connected)
    }

    pub fn get_connected_voters(&self, epoch: &EpochState) -> impl Iterator<Item = &Peer> {
        epoch.other_voters.iter().filter_map(|bank| self.find_peer(*bank)).filter(|peer| peer.is_connected)
    }

    /// Returns false if `bank` is not a peer.
    pub fn record_connection(&mut self, bank: BankId, is_connected: bool) -> bool {
        let Some(peer) = self.by_bank.get_mut(&bank) else { return false };
        self.connected_count =
            self.connected_count + usize::from(is_connected) - usize::from(peer.is_connected);
        (peer.is_connected, peer.silent_since_us) = (is_connected, None);
        true
    }

    /// Returns how many nodes, this one included, hand off batches and get copies of blocks.
    pub fn count_active_nodes(&self, epoch: &EpochState) -> usize {
        epoch.membership.get_voter_count().max(self.connected_count + 1)
    }

    /// Returns false if the message is to be dropped, because `sender` is banned or not a peer.
    pub fn record_message(&mut self, sender: BankId, now_us: u64) -> bool {
        let Some(peer) = self.by_bank.get_mut(&sender).filter(|peer| !peer.is_banned(now_us)) else {
            return false;
        };
        peer.silent_since_us = None;
        true
    }

    /// Returns false if `bank` is not a peer.
    fn ban_peer(&mut self, bank: BankId, now_us: u64) -> bool {
        self.by_bank.get_mut(&bank).map(|peer| peer.banned_until_us = now_us + BAN_US).is_some()
    }

    pub fn get_committed_bytes(&self) -> u64 {
        self.committed_bytes
    }

    pub fn record_committed_batch(&mut self, byte_count: usize) {
        self.committed_bytes += byte_count as u64;
    }

    /// `sender` counts as unavailable until `until_us`.
    pub fn record_restore(&mut self, sender: BankId, until_us: u64) {
        self.by_bank.entry(sender).and_modify(|peer| peer.restoring_until_us = until_us);
    }

    /// Runs when `sender` has answered a request for what it has claimed.
    pub fn clear_claim(&mut self, sender: BankId) {
        self.by_bank.entry(sender).and_modify(|peer| peer.claim = None);
    }

    pub fn record_site(&mut self, sender: BankId, site: Option<BankId>) {
        self.by_bank.entry(sender).and_modify(|peer| peer.site = site);
    }

    /// Runs for a vote that is neither stale nor early.
    pub fn record_current_vote(&mut self, sender: BankId) {
        self.by_bank
            .entry(sender)
            .and_modify(|peer| (peer.needs_catch_up, peer.has_outdated_timeout) = (false, false));
    }

    /// Runs for a timeout of the current epoch, whose sender has no certificate above `highest_rank`.
    pub fn record_timeout(&mut self, sender: BankId, highest_rank: Rank, committed_rank: Rank) {
        let is_outdated = committed_rank.height.saturating_sub(highest_rank.height) > MAX_LEADER_LAG;
        self.by_bank.entry(sender).and_modify(|peer| peer.has_outdated_timeout = is_outdated);
    }

    /// Returns false if `sender` is not a peer.
    fn record_health_report(&mut self, sender: BankId, state: MemberState, is_full: bool) -> bool {
        let Some(peer) = self.by_bank.get_mut(&sender) else { return false };
        (peer.reported_state, peer.has_full_history) = (Some(state), is_full);
        true
    }

    fn record_progress(&mut self, sender: BankId, progress: Progress, own: &Progress, is_lagging: bool) {
        let Some(peer) = self.by_bank.get_mut(&sender) else { return };
        let height = if progress.epoch < own.epoch { 0 } else { progress.committed_rank.height };
        peer.needs_catch_up = progress.epoch <= own.epoch
            && own.committed_rank.height.saturating_sub(height) > MAX_VOTE_DISTANCE;
        peer.has_outdated_timeout &= own.committed_rank.height.saturating_sub(height) > MAX_LEADER_LAG;
        (peer.progress, peer.is_lagging) = (progress, is_lagging);
    }

    /// Returns true if `claim` has become the oldest claim of `sender` that is ahead of `own`.
    fn record_claim(&mut self, sender: BankId, claim: Progress, own: &Progress, now_us: u64) -> bool {
        if claim.is_ahead_of(own)
            && let Some(peer) = self.by_bank.get_mut(&sender)
            && peer.find_ahead_since_us(own).is_none()
        {
            peer.claim = Some((claim, now_us));
            return true;
        }
        false
    }
}

/// Pings and round trips.
impl Peers {
    /// Returns the round trip with queues, which is at least the distance.
    pub fn get_round_trip_us(&self) -> u64 {
        self.round_trip_us.max(self.distance_us)
    }

    pub fn get_distance_us(&self) -> u64 {
        self.distance_us
    }

    pub fn get_site(&self) -> Option<BankId> {
        self.site
    }

    /// Returns true if `bank` is at this node's site, or there is only one site.
    pub fn is_near(&self, bank: BankId) -> bool {
        let round_trip_us = self.find_peer(bank).and_then(Peer::get_min_round_trip_us);
        !self.is_wide_area() || round_trip_us.is_some_and(|us| 2 * us < self.distance_us)
    }

    pub fn is_wide_area(&self) -> bool {
        self.distance_us >= WIDE_AREA_ROUND_TRIP_US
    }

    /// Returns one voter and one other member once per `interval_ms`, and `None` in between.
    /// Other members are any number, and must not thin out the pings to the voters.
    fn poll_pings(&mut self, epoch: &EpochState, interval_ms: u64, now_us: u64) -> Option<Vec<BankId>> {
        (now_us >= self.next_ping_us).then(|| {
            self.next_ping_us = now_us + 1000 * interval_ms.max(1);
            [true, false].into_iter().filter_map(|is_voter| self.select_next_peer(epoch, is_voter)).collect()
        })
    }

    fn select_next_peer(&mut self, epoch: &EpochState, is_voter: bool) -> Option<BankId> {
        let (bank, _) = self
            .iterate_after(self.last_pinged[usize::from(is_voter)])
            .find(|(bank, peer)| peer.is_connected && epoch.is_voter(*bank) == is_voter)?;
        self.last_pinged[usize::from(is_voter)] = Some(bank);
        Some(bank)
    }

    /// Returns false if `bank` is not a peer.
    fn record_ping(&mut self, bank: BankId, now_us: u64) -> bool {
        self.by_bank.get_mut(&bank).map(|peer| peer.silent_since_us.get_or_insert(now_us)).is_some()
    }

    /// `id` is the time at which the ping went out. Returns true if the round trip of `sender` has jumped.
    fn record_pong(&mut self, sender: BankId, id: u64, epoch: &EpochState, now_us: u64) -> bool {
        let Some(sample_us) = now_us.checked_sub(id) else { return false };
        let Some(peer) = self.by_bank.get_mut(&sender).filter(|peer| id > peer.last_pong_id) else {
            return false;
        };
        (peer.last_pong_id, peer.has_outdated_samples) = (id, false);
        let has_jumped = peer.last_sample_us.is_none_or(|last_us| sample_us > 2 * last_us)
            && sample_us > 2 * self.round_trip_us + MIN_JUMP_US;
        peer.round_trip_us = Some(peer.last_sample_us.replace(sample_us).unwrap_or(sample_us).min(sample_us));
        peer.recent_round_trips.record_sample(sample_us, now_us);
        self.update_distances(epoch, now_us);
        has_jumped
    }

    /// `echo_us` is when this node sent a status that `sender` has answered. Returns true, once for each pong, if that
    /// shows a peer to be local whose pings count as wide area. See journal/bugs/first-pings-slow-the-first-second.md.
    fn record_echo(&mut self, sender: BankId, echo_us: u64, now_us: u64) -> bool {
        let Some(peer) = self.by_bank.get_mut(&sender) else { return false };
        let is_outdated = Option::zip(peer.get_min_round_trip_us(), now_us.checked_sub(echo_us)).is_some_and(
            |(min_us, delay_us)| min_us >= WIDE_AREA_ROUND_TRIP_US && delay_us < WIDE_AREA_ROUND_TRIP_US / 2,
        );
        is_outdated && !std::mem::replace(&mut peer.has_outdated_samples, true)
    }

    /// Returns the voters to ping at once after a jump at `sender`, if a round of pings would take too long.
    fn select_jump_pings(&mut self, sender: BankId, epoch: &EpochState, interval_ms: u64) -> Vec<BankId> {
        let round_ms = interval_ms.saturating_mul(epoch.other_voters.len() as u64);
        if round_ms <= MAX_ROUND_MS || !epoch.is_voter(sender) {
            return Vec::new();
        }
        let others = (0..PINGS_PER_JUMP).filter_map(|_| self.select_next_peer(epoch, true));
        std::iter::once(sender).chain(others).collect()
    }

    fn update_distances(&mut self, epoch: &EpochState, now_us: u64) {
        self.round_trip_us = self.compute_median_round_trip_us(&epoch.other_voters);
        self.update_quorum_distance(epoch, now_us);
        let lowest_near = self.by_bank.keys().find(|bank| self.is_near(**bank));
        self.site = lowest_near.filter(|_| self.is_wide_area()).map(|bank| epoch.own_bank.min(*bank));
    }

    /// A voter without a sample counts as near.
    fn compute_median_round_trip_us(&self, voters: &[BankId]) -> u64 {
        let samples =
            voters.iter().map(|bank| self.find_peer(*bank).and_then(Peer::get_round_trip_us).unwrap_or(0));
        let mut samples: Vec<u64> = samples.collect();
        let middle = samples.len() / 2;
        if samples.is_empty() { 0 } else { *samples.select_nth_unstable(middle).1 }
    }
}
