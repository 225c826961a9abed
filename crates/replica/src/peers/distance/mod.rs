//! The distance of the working quorum: the round trip without queues within which the voters that vote form a quorum.
//!
//! A near voter that does not vote makes the quorum reach farther, but a far one may be a liar that delays its pongs.
//! So the distance rises only for what no liar can fake: an absence that this node observes, or the time that the
//! commits of a correct leader take.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use meridel_types::{BankId, api::MemberState};

use super::{Peer, Peers};
use crate::{data_path::timing::select_reached_value, state::EpochState};

/// A peer's least round trip rises by one part in this many of each sample, because on a slow link every message has
/// some delay.
const DRIFT_DIVISOR: u64 = 8;
/// It stays between the least of this many samples and twice that, so a longer route counts and a busy host does not.
const SAMPLE_COUNT: usize = 6;
/// A voter is absent if it has ignored a ping for this long beyond two of its round trips.
const PING_MARGIN_US: u64 = 500_000;
/// Absences raise the distance only up to this, because with liars they can exceed the fault bound.
const MAX_RAISED_DISTANCE_US: u64 = 500_000;
/// A commit is late if a phase of votes takes this long beyond the distance. The credit tolerates a shorter delay.
const PHASE_MARGIN_US: u64 = 30_000;
/// The commits after one stall are all late, but follow each other at once.
const MIN_RUN_US: u64 = 300_000;
/// A liar must vote for this long before it can surprise the quorum again.
const HOLD_US: u64 = 20_000_000;

/// The round trip to one peer without a standing queue.
#[derive(Debug, Default)]
pub(super) struct RoundTrips {
    /// Each with its time, the newest first.
    samples: VecDeque<(u64, u64)>,
    min_us: Option<u64>,
}

impl RoundTrips {
    pub fn get_min_us(&self) -> Option<u64> {
        self.min_us
    }

    pub fn record_sample(&mut self, sample_us: u64, now_us: u64) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front((sample_us, now_us));
        let drifted_us =
            self.min_us.map_or(sample_us, |min_us| sample_us.min(min_us + sample_us / DRIFT_DIVISOR + 1));
        self.min_us = self.find_least_sample_us().map(|least_us| drifted_us.clamp(least_us, 2 * least_us));
    }

    fn find_least_sample_us(&self) -> Option<u64> {
        self.samples.iter().map(|(sample_us, _)| *sample_us).min()
    }

    /// Keeps at least the newest sample.
    pub fn drop_samples_before(&mut self, start_us: u64) {
        self.samples.truncate(self.samples.partition_point(|(_, time_us)| *time_us >= start_us).max(1));
        self.min_us = self.min_us.max(self.find_least_sample_us());
    }
}

/// How long a block has waited for votes, beyond what queues and processors explain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CommitWaits {
    pub total_us: u64,
    /// The longer of its two phases.
    pub phase_us: u64,
}

/// Consecutive late commits.
#[derive(Clone, Copy, Debug)]
struct Run {
    start_us: u64,
    leader: BankId,
    /// The least total under `leader`. A later wait may be longer because of the distance that earlier ones have set.
    min_wait_us: u64,
}

/// How far the recent commits had to reach. They show the voters that answer pings, and vote late, falsely or never.
#[derive(Debug, Default)]
pub(super) struct CommitDistances {
    run: Option<Run>,
    /// The greatest recent distance, and when it expires.
    held: (u64, u64),
    by_leader: BTreeMap<BankId, u64>,
}

impl CommitDistances {
    /// `late_waits` is `None` for a timely commit.
    fn record_commit(&mut self, leader: BankId, late_waits: Option<CommitWaits>, now_us: u64) {
        if now_us >= self.held.1 {
            self.held = (0, 0);
            self.by_leader.remove(&leader);
        }
        let Some(CommitWaits { total_us: wait_us, phase_us }) = late_waits else { return self.run = None };
        let run = self.run.get_or_insert(Run { start_us: now_us, leader, min_wait_us: wait_us });
        run.min_wait_us = if run.leader == leader { run.min_wait_us.min(wait_us) } else { wait_us };
        run.leader = leader;
        if now_us >= run.start_us + MIN_RUN_US {
            let distance_us = phase_us.min(run.min_wait_us);
            let leader_us = self.by_leader.entry(leader).or_default();
            *leader_us = distance_us.max(*leader_us);
            self.held = self.held.max((distance_us, now_us + HOLD_US));
        }
    }

    /// A leader can delay its commits, so only this node or f + 1 leaders count.
    fn compute_distance_us(&self, epoch: &EpochState) -> u64 {
        let confirmed_us =
            select_reached_value(self.by_leader.values().copied(), epoch.get_fault_bound() + 1);
        let own_us = self.by_leader.get(&epoch.own_bank).copied().unwrap_or(0);
        self.held.0.min(confirmed_us.max(own_us))
    }
}

impl Peer {
    /// Omits the states into which a faulty leader can push a voter by withholding blocks.
    fn is_absent(&self, now_us: u64) -> bool {
        use MemberState::*;
        self.is_unavailable(now_us, PING_MARGIN_US + 2 * self.get_min_round_trip_us().unwrap_or(0))
            || matches!(self.reported_state, Some(Observing | Recovering | Fenced | HsmUnavailable))
    }
}

impl Peers {
    /// Returns the distance without the raise for late commits.
    pub fn get_pinged_distance_us(&self) -> u64 {
        self.pinged_distance_us
    }

    pub(super) fn update_quorum_distance(&mut self, epoch: &EpochState, now_us: u64) {
        let voters = epoch.other_voters.iter().filter_map(|bank| self.find_peer(*bank));
        // This node and all but f of the others form a quorum. A voter without a sample counts as near.
        let count = epoch.get_fault_bound() + 1;
        let full_us = select_reached_value(voters.clone().filter_map(Peer::get_min_round_trip_us), count);
        // A raise selects among the greatest values, which would be those with the most queueing.
        let get_least_us = |peer: &Peer| peer.recent_round_trips.find_least_sample_us().unwrap_or(0);
        let reaches_us =
            voters.clone().map(|peer| if peer.is_absent(now_us) { u64::MAX } else { get_least_us(peer) });
        let observed_us =
            Some(select_reached_value(reaches_us, count)).filter(|us| *us < u64::MAX).unwrap_or(0);
        // What no voter's distance explains is a queue.
        let farthest_us = voters.filter(|peer| peer.is_connected).map(get_least_us).max().unwrap_or(0);
        let committed_us = self.commit_distances.compute_distance_us(epoch).min(farthest_us);
        self.pinged_distance_us = full_us.max(observed_us.min(MAX_RAISED_DISTANCE_US));
        self.distance_us = self.pinged_distance_us.max(committed_us.min(MAX_RAISED_DISTANCE_US));
    }

    /// Runs when the routes have been longer since `start_us`.
    pub fn drop_round_trips_before(&mut self, start_us: u64) {
        self.by_bank.values_mut().for_each(|peer| peer.recent_round_trips.drop_samples_before(start_us));
    }

    /// Runs for a commit of `leader`.
    pub fn record_commit(&mut self, leader: BankId, waits: CommitWaits, now_us: u64) {
        let is_late = waits.phase_us > self.pinged_distance_us + PHASE_MARGIN_US;
        self.commit_distances.record_commit(leader, is_late.then_some(waits), now_us);
    }
}
