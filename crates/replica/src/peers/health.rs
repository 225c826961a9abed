//! Tracks which members can vote, and how long work has waited for a commit. The peers' reports are
//! unverified, and safety does not depend on them.

use std::collections::BTreeMap;

use meridel_types::{
    BankId, MemberStatus, Rank, VotingKeyHandle,
    api::{
        DISK_STALL_COUNTER, ENDED_DISK_STALL_COUNTER, ENDED_LOST_QUORUM_COUNTER, ENDED_MISSING_KEY_COUNTER,
        ENDED_WRONG_CLOCK_COUNTER, LOST_QUORUM_COUNTER, MISSING_KEY_COUNTER, MemberState, NodePhase,
        WRONG_CLOCK_COUNTER, find_copy_defect,
    },
};

use crate::{
    Message, Progress, Replica, Store,
    ordering::voting::MAX_CLOCK_SKEW_MS,
    peers::{Peer, quorum_monitor::QuorumMonitor},
};

const _: () = assert!(MAX_CLOCK_SKEW_MS == meridel_types::health::MAX_CLOCK_SKEW_MS);

/// A report is repeated, because it can be lost.
const REPORT_INTERVAL_US: u64 = 10_000_000;
/// A member lags if it lacks a commit that is one to two of these intervals old.
const BASELINE_INTERVAL_US: u64 = 5_000_000;
const PING_TIMEOUT_US: u64 = 5_000_000;
const SYNC_TIMEOUT_US: u64 = 5_000_000;
/// A larger step of the wall clock is reported at once.
const MAX_CLOCK_STEP_MS: u128 = 1000;
/// After such a step, peers whose clocks made it too get this long to report.
const CLOCK_CHECK_DELAY_US: u64 = 1_000_000;

/// Counting the available voters takes time in proportion to their number.
const VOTER_COUNT_INTERVAL_US: u64 = 100_000;

/// An epoch, and the rank of its newest committed block.
type CommitPoint = (u64, Rank);

fn get_commit_point(progress: &Progress) -> CommitPoint {
    (progress.epoch, progress.committed_rank)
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
    is_clock_wrong: bool,
    /// Each wall clock minus this node's monotonic clock, as of its last report.
    peer_clock_offsets_ms: BTreeMap<BankId, i128>,
    own_clock_offset_ms: i128,
    next_clock_check_us: Option<u64>,
    quorum_monitor: QuorumMonitor,
    next_voter_count_us: u64,
    is_quorum_lost: bool,
}

impl Health {
    pub fn is_lagging(&self, progress: &Progress) -> bool {
        get_commit_point(progress) < self.baselines[0].own
    }
}

fn record_change<T: PartialEq>(last: &mut Option<(T, u64)>, value: T, now_us: u64) {
    if last.as_ref().is_none_or(|(last_value, _)| *last_value != value) {
        *last = Some((value, now_us));
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn get_own_state(&self) -> MemberState {
        let is_lagging = get_commit_point(&self.get_progress()) < self.health.baselines[0].claimed;
        match self.get_phase() {
            // Such a node signs no timeout, so it cannot help to replace a leader.
            _ if self.recovery.get_data_loss_id().is_some() => MemberState::DataLoss,
            _ if self.epoch.signer.is_key_unavailable() => MemberState::HsmUnavailable,
            _ if self.find_observer_key().flatten().is_some_and(|key| !key.is_available()) => {
                MemberState::HsmUnavailable
            }
            NodePhase::Recovering => MemberState::Recovering,
            NodePhase::CatchingUp => MemberState::CatchingUp,
            NodePhase::Fenced => MemberState::Fenced,
            _ if is_lagging || self.health.is_disk_stalled || self.health.is_clock_wrong => {
                MemberState::Lagging
            }
            NodePhase::Voting => MemberState::Voting,
            NodePhase::Observing => MemberState::Observing,
        }
    }

    /// If this bank awaits its admission, returns the loaded key, if any, with which it will vote.
    fn find_observer_key(&self) -> Option<Option<&VotingKeyHandle>> {
        if self.epoch.signer.get_index().is_some() {
            return None;
        }
        let record = self.epoch.members.iter().find(|record| record.member.bank == self.config.bank)?;
        let is_registered = |key: &&VotingKeyHandle| key.get_public_key() == record.member.voting_key.key;
        (record.status == MemberStatus::Observer).then(|| self.config.voting_keys.iter().find(is_registered))
    }

    fn compute_clock_offset_ms(&self, clock_ms: u64) -> i128 {
        i128::from(clock_ms) - i128::from(self.now.monotonic_us / 1000)
    }

    fn is_beyond_clock_skew(&self, offset_ms: i128) -> bool {
        offset_ms.abs_diff(self.compute_clock_offset_ms(self.now.unix_ms)) > MAX_CLOCK_SKEW_MS.into()
    }

    /// Counts the other voters whose reported clocks are within `limit_ms` of `time_ms`.
    pub(crate) fn count_near_clocks(&self, time_ms: u64, limit_ms: u64) -> usize {
        let expected_ms = self.compute_clock_offset_ms(time_ms);
        let offsets_ms =
            self.epoch.other_voters.iter().filter_map(|bank| self.health.peer_clock_offsets_ms.get(bank));
        offsets_ms.filter(|offset_ms| offset_ms.abs_diff(expected_ms) <= limit_ms.into()).count()
    }

    /// Returns the wall clock of this node and of each connected voter, minus this node's monotonic clock.
    pub(crate) fn list_clock_offsets_ms(&self) -> BTreeMap<BankId, i128> {
        let voters = self.epoch.other_voters.iter().filter(|bank| self.peers.is_connected(**bank));
        let offsets_ms =
            voters.filter_map(|bank| Some((*bank, *self.health.peer_clock_offsets_ms.get(bank)?)));
        offsets_ms.chain([(self.config.bank, self.compute_clock_offset_ms(self.now.unix_ms))]).collect()
    }

    /// Returns true if this node would refuse the blocks of more than f voters, and of half of the connected ones.
    fn is_clock_outvoted(&self) -> bool {
        let voters = self.epoch.other_voters.iter().filter(|bank| self.peers.is_connected(**bank));
        let offsets_ms = voters.filter_map(|bank| self.health.peer_clock_offsets_ms.get(bank));
        let skewed_count =
            offsets_ms.clone().filter(|offset_ms| self.is_beyond_clock_skew(**offset_ms)).count();
        skewed_count > self.epoch.membership.get_fault_bound().into() && 2 * skewed_count > offsets_ms.count()
    }

    fn review_clock(&mut self) {
        let (now_us, offset_ms) = (self.now.monotonic_us, self.compute_clock_offset_ms(self.now.unix_ms));
        if offset_ms.abs_diff(self.health.own_clock_offset_ms) > MAX_CLOCK_STEP_MS {
            (self.health.own_clock_offset_ms, self.health.next_report_us) = (offset_ms, now_us);
            self.health.next_clock_check_us.get_or_insert(now_us + CLOCK_CHECK_DELAY_US);
        }
        if self.health.next_clock_check_us.take_if(|check_us| now_us >= *check_us).is_some() {
            let is_wrong = self.is_clock_outvoted();
            if std::mem::replace(&mut self.health.is_clock_wrong, is_wrong) != is_wrong {
                self.count_event(if is_wrong { WRONG_CLOCK_COUNTER } else { ENDED_WRONG_CLOCK_COUNTER });
            }
        }
    }

    fn review_quorum(&mut self) {
        let now_us = self.now.monotonic_us;
        if now_us < self.health.next_voter_count_us {
            return;
        }
        self.health.next_voter_count_us = now_us + VOTER_COUNT_INTERVAL_US;
        let states = self.get_connected_voters().map(|peer| self.get_peer_state(peer, now_us));
        let available_count =
            states.chain([self.get_own_state()]).filter(|state| *state == MemberState::Voting).count();
        let has_quorum = available_count >= self.epoch.membership.get_quorum();
        self.health.quorum_monitor.record_voter_count(has_quorum, now_us);
        // A starting node replays and downloads old commits.
        let last_commit_us =
            self.health.last_commit.filter(|_| !self.is_recovering()).map(|(_, time_us)| time_us);
        let is_lost = self.health.quorum_monitor.is_quorum_lost(last_commit_us, now_us);
        if std::mem::replace(&mut self.health.is_quorum_lost, is_lost) != is_lost {
            self.count_event(if is_lost { LOST_QUORUM_COUNTER } else { ENDED_LOST_QUORUM_COUNTER });
        }
    }

    /// What this node observes overrides a peer's claim to be well.
    pub(crate) fn get_peer_state(&self, peer: &Peer, now_us: u64) -> MemberState {
        let is_silent = peer.silent_since_us.is_some_and(|since_us| now_us >= since_us + PING_TIMEOUT_US);
        match peer.reported_state {
            _ if !peer.is_connected => MemberState::Disconnected,
            _ if is_silent || now_us < peer.banned_until_us => MemberState::Unresponsive,
            None => MemberState::Unresponsive,
            Some(MemberState::Voting | MemberState::Observing) if peer.is_lagging => MemberState::Lagging,
            Some(state) => state,
        }
    }

    pub(crate) fn compute_commit_age_us(&self, now_us: u64) -> u64 {
        self.health.last_commit.map_or(0, |(_, time_us)| now_us.saturating_sub(time_us))
    }

    /// Returns the longest wait of work that can be ordered. Blocks without entries end only that of a read.
    pub(crate) fn compute_commit_wait_us(&self, now_us: u64) -> Option<u64> {
        let entry_age_us = self.health.last_entry.map_or(0, |(_, time_us)| now_us.saturating_sub(time_us));
        let is_halted = self.chain.ledger.is_halted();
        let [marker_us, item_us] = self.inline_work.find_oldest_us(is_halted);
        let batch_us = self.outbox.find_unserved_since_us().filter(|_| !is_halted);
        let waits = [
            (marker_us, self.compute_commit_age_us(now_us)),
            (item_us, entry_age_us),
            (batch_us, entry_age_us),
        ];
        waits
            .into_iter()
            .filter_map(|(since_us, age_us)| Some(now_us.saturating_sub(since_us?).min(age_us)))
            .max()
    }

    pub(crate) fn send_health_report(&mut self, recipients: Vec<BankId>) {
        if let Some((state, is_full)) = self.health.report {
            let prefers_lanes = self.config.settings.prefers_lanes();
            self.send_message(
                recipients,
                Message::HealthReport { state, is_full, prefers_lanes, clock_ms: self.now.unix_ms },
            );
        }
    }

    pub(crate) fn handle_health_report(
        &mut self,
        sender: BankId,
        state: MemberState,
        is_full: bool,
        prefers_lanes: bool,
        clock_ms: u64,
    ) {
        if let Some(peer) = self.peers.by_bank.get_mut(&sender) {
            (peer.reported_state, peer.has_full_history) = (Some(state), is_full);
            if self.path_selector.record_preference(sender, prefers_lanes) {
                self.review_data_path();
            }
        }
        let offset_ms = self.compute_clock_offset_ms(clock_ms);
        self.health.peer_clock_offsets_ms.insert(sender, offset_ms);
        if self.health.is_clock_wrong || self.is_beyond_clock_skew(offset_ms) {
            self.health.next_clock_check_us = Some(self.now.monotonic_us);
        }
    }

    fn has_full_history(&self) -> bool {
        let has_lost_data = self.recovery.has_lost_data();
        !self.is_recovering() && find_copy_defect(has_lost_data, self.count_history_defects()).is_none()
    }

    pub(crate) fn count_history_defects(&self) -> u64 {
        self.storage.get_history().count_defects(self.chain.root.get_ledger().size)
    }

    pub(crate) fn count_full_copies(&self) -> u16 {
        let is_voter = self.epoch.membership.find_index(self.config.bank).is_some();
        let peer_count = self.get_connected_voters().filter(|peer| peer.has_full_history).count();
        peer_count as u16 + u16::from(is_voter && self.has_full_history())
    }

    pub(crate) fn get_connected_voters(&self) -> impl Iterator<Item = &Peer> {
        let voters = self.epoch.other_voters.iter().filter_map(|bank| self.peers.by_bank.get(bank));
        voters.filter(|peer| peer.is_connected)
    }

    pub(crate) fn review_health(&mut self) {
        let (now_us, own) = (self.now.monotonic_us, get_commit_point(&self.get_progress()));
        record_change(&mut self.health.last_commit, own, now_us);
        record_change(&mut self.health.last_entry, self.storage.get_history().get_size(), now_us);
        if now_us >= self.health.next_baseline_us {
            let mut claims: Vec<_> =
                self.get_connected_voters().map(|peer| get_commit_point(&peer.progress)).collect();
            claims.sort_unstable();
            let claimed = claims.into_iter().nth_back(self.epoch.membership.get_fault_bound().into());
            let baseline = Baseline { own, claimed: claimed.unwrap_or_default() };
            self.health.baselines = [self.health.baselines[1], baseline];
            self.health.next_baseline_us = now_us + BASELINE_INTERVAL_US;
        }
        // A backup sees only synced records, and an idle observer would never sync those that end its catch-up.
        let is_catching_up = self.chain.is_detached() || self.is_recovering();
        let was_catching_up = std::mem::replace(&mut self.health.was_catching_up, is_catching_up);
        if was_catching_up && !is_catching_up {
            self.log.require_sync();
        }
        let disk_wait_us = self.log.measure_disk_wait_us(&self.storage, now_us);
        let is_stalled = disk_wait_us >= SYNC_TIMEOUT_US;
        if std::mem::replace(&mut self.health.is_disk_stalled, is_stalled) != is_stalled {
            self.count_event(if is_stalled { DISK_STALL_COUNTER } else { ENDED_DISK_STALL_COUNTER });
        }
        let is_missing = self.find_observer_key().is_some_and(|key| key.is_none());
        if std::mem::replace(&mut self.health.is_observer_key_missing, is_missing) != is_missing {
            self.count_event(if is_missing { MISSING_KEY_COUNTER } else { ENDED_MISSING_KEY_COUNTER });
        }
        self.review_clock();
        self.review_quorum();
        let report = (self.get_own_state(), self.has_full_history());
        if self.health.report.replace(report) != Some(report) || now_us >= self.health.next_report_us {
            self.health.next_report_us = now_us + REPORT_INTERVAL_US;
            self.send_health_report(self.epoch.collect_other_members());
        }
    }
}
