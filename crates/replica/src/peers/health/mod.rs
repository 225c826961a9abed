//! Tracks which members can vote, and how long work has waited for a commit. The peers' reports are
//! unverified, and safety does not depend on them.

#[cfg(test)]
mod tests;

use meridel_types::{
    BankId, Rank,
    api::{
        DISK_STALL_COUNTER, ENDED_DISK_STALL_COUNTER, ENDED_LOST_QUORUM_COUNTER, ENDED_MISSING_KEY_COUNTER,
        ENDED_WRONG_CLOCK_COUNTER, LOST_QUORUM_COUNTER, MISSING_KEY_COUNTER, MemberState, NodePhase,
        WRONG_CLOCK_COUNTER,
    },
};

use crate::{
    Now, Progress,
    peers::{Peers, clocks::Clocks, quorum_monitor::QuorumMonitor},
    state::EpochState,
};

/// A report is repeated, because it can be lost.
const REPORT_INTERVAL_US: u64 = 10_000_000;
/// A member lags if it lacks a commit that is one to two of these intervals old.
const BASELINE_INTERVAL_US: u64 = 5_000_000;
const SYNC_TIMEOUT_US: u64 = 5_000_000;
/// Counting the available voters takes time in proportion to their number.
const VOTER_COUNT_INTERVAL_US: u64 = 100_000;

/// An epoch, and the rank of its newest committed block.
type CommitPoint = (u64, Rank);

fn get_commit_point(progress: &Progress) -> CommitPoint {
    (progress.epoch, progress.committed_rank)
}

/// What [`Health`] reads of this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnCondition {
    pub progress: Progress,
    pub phase: NodePhase,
    pub is_recovering: bool,
    pub has_lost_data: bool,
    pub has_full_history: bool,
    /// The key with which this node votes, or will vote after its admission, is loaded but cannot sign.
    pub is_key_unavailable: bool,
    /// This bank awaits its admission, and the node lacks the key with which it will vote.
    pub is_observer_key_missing: bool,
    /// The age of the oldest write or sync of the log that is in progress.
    pub disk_wait_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HealthAction {
    /// A backup sees only synced records, and an idle observer would never sync those that end its catch-up.
    SyncLog,
    CountEvent(&'static str),
    /// Sends [`Health::get_report`] to every other member.
    SendReport,
}

#[derive(Clone, Copy, Debug, Default)]
struct Baseline {
    own: CommitPoint,
    /// What f + 1 voters claim, so a correct one has reached it.
    claimed: CommitPoint,
}

#[derive(Debug, Default)]
pub(crate) struct Health {
    /// The older one first.
    baselines: [Baseline; 2],
    next_baseline_us: u64,
    /// The newest commit and the ledger size, each with the time at which it was first seen.
    last_commit: Option<(CommitPoint, u64)>,
    last_entry: Option<(u64, u64)>,
    /// The `state` and `is_full` that this node last sent.
    report: Option<(MemberState, bool)>,
    next_report_us: u64,
    was_catching_up: bool,
    is_disk_stalled: bool,
    is_observer_key_missing: bool,
    clocks: Clocks,
    quorum_monitor: QuorumMonitor,
    next_voter_count_us: u64,
    is_quorum_lost: bool,
}

fn record_change<T: PartialEq>(last: &mut Option<(T, u64)>, value: T, now_us: u64) {
    if last.as_ref().is_none_or(|(last_value, _)| *last_value != value) {
        *last = Some((value, now_us));
    }
}

impl Health {
    pub fn get_own_state(&self, own: &OwnCondition) -> MemberState {
        let is_lagging = get_commit_point(&own.progress) < self.baselines[0].claimed;
        match own.phase {
            // Such a node signs no timeout, so it cannot help to replace a leader.
            _ if own.has_lost_data => MemberState::DataLoss,
            _ if own.is_key_unavailable => MemberState::HsmUnavailable,
            NodePhase::Recovering => MemberState::Recovering,
            NodePhase::CatchingUp => MemberState::CatchingUp,
            NodePhase::Fenced => MemberState::Fenced,
            _ if is_lagging || self.is_disk_stalled || self.clocks.is_own_clock_wrong() => {
                MemberState::Lagging
            }
            NodePhase::Voting => MemberState::Voting,
            NodePhase::Observing => MemberState::Observing,
        }
    }

    pub fn get_clocks(&self) -> &Clocks {
        &self.clocks
    }

    pub fn compute_commit_age_us(&self, now_us: u64) -> u64 {
        self.last_commit.map_or(0, |(_, time_us)| now_us.saturating_sub(time_us))
    }

    /// Returns the longest wait of work that can be ordered, from the arrivals of the oldest read marker and
    /// of the oldest items. Blocks without entries end only the wait of a read.
    pub fn compute_commit_wait_us(
        &self,
        marker_since_us: Option<u64>,
        items_since_us: [Option<u64>; 2],
        now_us: u64,
    ) -> Option<u64> {
        let entry_age_us = self.last_entry.map_or(0, |(_, time_us)| now_us.saturating_sub(time_us));
        let item_waits = items_since_us.into_iter().map(|since_us| (since_us, entry_age_us));
        let waits = item_waits.chain([(marker_since_us, self.compute_commit_age_us(now_us))]);
        waits.filter_map(|(since_us, age_us)| Some(now_us.saturating_sub(since_us?).min(age_us))).max()
    }

    /// Returns true if a peer with `progress` lacks a commit that this node has long had.
    pub(super) fn is_lagging(&self, progress: &Progress) -> bool {
        get_commit_point(progress) < self.baselines[0].own
    }

    /// Returns this node's state and whether it has the full history, unless no review has run yet.
    pub(super) fn get_report(&self) -> Option<(MemberState, bool)> {
        self.report
    }

    pub(super) fn record_clock_report(&mut self, sender: BankId, clock_ms: u64, now: Now) {
        self.clocks.record_report(sender, clock_ms, now);
    }

    /// Runs at each poll.
    pub(super) fn review_condition(
        &mut self,
        own: &OwnCondition,
        epoch: &EpochState,
        peers: &Peers,
        now: Now,
    ) -> Vec<HealthAction> {
        let (now_us, earlier_alarms) = (now.monotonic_us, self.list_alarms());
        self.record_commits(&own.progress, epoch, peers, now_us);
        let is_catching_up = own.is_recovering || own.phase == NodePhase::CatchingUp;
        let has_caught_up = std::mem::replace(&mut self.was_catching_up, is_catching_up) && !is_catching_up;
        self.is_disk_stalled = own.disk_wait_us >= SYNC_TIMEOUT_US;
        self.is_observer_key_missing = own.is_observer_key_missing;
        let has_clock_stepped = self.clocks.review_own_clock(epoch, peers, now);
        self.review_quorum(own, epoch, peers, now_us);

        let mut actions = Vec::from_iter(has_caught_up.then_some(HealthAction::SyncLog));
        for ((was_raised, ..), (is_raised, start_counter, end_counter)) in
            std::iter::zip(earlier_alarms, self.list_alarms())
        {
            if is_raised != was_raised {
                actions.push(HealthAction::CountEvent(if is_raised { start_counter } else { end_counter }));
            }
        }
        let report = (self.get_own_state(own), own.has_full_history);
        if self.report.replace(report) != Some(report) || has_clock_stepped || now_us >= self.next_report_us {
            self.next_report_us = now_us + REPORT_INTERVAL_US;
            actions.push(HealthAction::SendReport);
        }
        actions
    }

    /// Returns whether each alarm is raised, with the counters of its starts and of its ends.
    fn list_alarms(&self) -> [(bool, &'static str, &'static str); 4] {
        [
            (self.is_disk_stalled, DISK_STALL_COUNTER, ENDED_DISK_STALL_COUNTER),
            (self.is_observer_key_missing, MISSING_KEY_COUNTER, ENDED_MISSING_KEY_COUNTER),
            (self.clocks.is_own_clock_wrong(), WRONG_CLOCK_COUNTER, ENDED_WRONG_CLOCK_COUNTER),
            (self.is_quorum_lost, LOST_QUORUM_COUNTER, ENDED_LOST_QUORUM_COUNTER),
        ]
    }

    fn record_commits(&mut self, progress: &Progress, epoch: &EpochState, peers: &Peers, now_us: u64) {
        let own = get_commit_point(progress);
        record_change(&mut self.last_commit, own, now_us);
        record_change(&mut self.last_entry, progress.ledger_size, now_us);
        if now_us >= self.next_baseline_us {
            let mut claims: Vec<_> =
                peers.get_connected_voters(epoch).map(|peer| get_commit_point(&peer.progress)).collect();
            claims.sort_unstable();
            let claimed = claims.into_iter().nth_back(epoch.get_fault_bound()).unwrap_or_default();
            self.baselines = [self.baselines[1], Baseline { own, claimed }];
            self.next_baseline_us = now_us + BASELINE_INTERVAL_US;
        }
    }

    fn review_quorum(&mut self, own: &OwnCondition, epoch: &EpochState, peers: &Peers, now_us: u64) {
        if now_us < self.next_voter_count_us {
            return;
        }
        self.next_voter_count_us = now_us + VOTER_COUNT_INTERVAL_US;
        let states = peers.get_connected_voters(epoch).map(|peer| peer.get_state(now_us));
        let available_count =
            states.chain([self.get_own_state(own)]).filter(|state| *state == MemberState::Voting).count();
        self.quorum_monitor.record_voter_count(available_count >= epoch.membership.get_quorum(), now_us);
        // A starting node replays and downloads old commits.
        let last_commit_us = self.last_commit.filter(|_| !own.is_recovering).map(|(_, time_us)| time_us);
        self.is_quorum_lost = self.quorum_monitor.is_quorum_lost(last_commit_us, now_us);
    }
}

/// Counts the connected voters, this node included, that hold every entry.
pub(crate) fn count_full_copies(own: &OwnCondition, epoch: &EpochState, peers: &Peers) -> u16 {
    let peer_count = peers.get_connected_voters(epoch).filter(|peer| peer.has_full_history).count();
    peer_count as u16 + u16::from(epoch.is_voter(epoch.own_bank) && own.has_full_history)
}
