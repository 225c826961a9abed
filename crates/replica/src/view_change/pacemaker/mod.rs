//! Decides when to leave a view. It affects progress only: the signer alone guards safety.
//!
//! A voter first complains, which binds nobody and expires. It signs a timeout, and so stops voting
//! in the view, only when f + 1 voters or the leader itself want to leave.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::BankId;

use super::{
    context::{Leaders, ViewContext},
    handover::{Grant, Handovers, ViewSummary},
    padding::PaddingMeter,
    silence::{SilenceAction, SilenceDetector},
    timers::{ViewOutcome, ViewTimers},
};
use crate::{
    Message,
    data_path::waits::{WaitLimits, Waits},
};

/// The ledger is busy while blocks with entries commit at most this far apart, on average.
const BUSY_INTERVAL_US: u64 = 100_000;
const BUSY_BLOCK_COUNT: u64 = 10;
/// Long enough to clear the backlog of the previous view change.
const MIN_BUSY_TERM_US: u64 = 1_000_000;
/// Without lanes, the time in which a correct leader commits the work that it has been given.
const MIN_TERM_TIMEOUT_COUNT: u64 = 4;
/// A restarted voter waits for the minimum term, and a backoff does not fall while nothing commits, as in a halt.
const MAX_EXTENDED_TERM_US: u64 = 2_000_000;
/// A view change takes about four round trips, so a shorter term would leave little time for blocks.
const MIN_TERM_ROUND_TRIPS: u64 = 16;
/// A complaint expires after this many resend intervals.
const COMPLAINT_INTERVAL_COUNT: u64 = 3;
/// A timeout waits for a commit vote this long beyond the time that the vote should take.
const COMMIT_VOTE_MARGIN_US: u64 = 10_000;
const MAX_PINGED_SUCCESSOR_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ComplaintCause {
    /// This node leads, and cannot go on or has had its term.
    Resignation,
    OverdueCommit,
    OverdueWork,
    InvalidBlock,
    EndOfTerm,
    SuspectedLeader,
    SilentLeader,
    Handover,
}

impl ComplaintCause {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Resignation => "this node gives up the lead",
            Self::OverdueCommit => "no commit",
            Self::OverdueWork => "overdue work",
            Self::InvalidBlock => "invalid block",
            Self::EndOfTerm => "the term is over",
            Self::SuspectedLeader => "the leader is unreachable or guilty",
            Self::SilentLeader => "most voters report the leader",
            Self::Handover => "handover",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ViewAction {
    /// `is_first` is true if no earlier complaint of this node covers the current view.
    Complain {
        through_view: u64,
        cause: ComplaintCause,
        is_first: bool,
        is_handover: bool,
    },
    /// Goes only to the leaders up to `fence` if `is_for_leaders`, and else to every voter.
    RequestHandover {
        fence: u64,
        is_for_leaders: bool,
    },
    GrantHandover(Grant),
    Ping(BankId),
    /// Makes the inline work overdue again, so that the voters without a stalled block time it too.
    RestartInlineTimers,
}

/// The commit vote that this node can still cast on a block that it has prepared.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PendingVote {
    pub height: u64,
    /// The block's arrival, plus a round trip for its prepare votes, plus a sync.
    pub expected_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct Complaint {
    through_view: u64,
    time_us: u64,
}

#[derive(Debug, Default)]
struct ViewRecord {
    first_entry_us: Option<u64>,
    /// When a member without a vote first reported overdue work.
    first_observer_request_us: Option<u64>,
    padding: PaddingMeter,
    has_invalid_proposal: bool,
    needs_handover: bool,
    /// When to repeat this node's handover request, once it has been sent.
    next_handover_request_us: Option<u64>,
    sent_grant: Option<(Grant, u64)>,
    /// The vote that the timeout waits for. It is chosen once, so that a leader cannot extend the wait with new blocks.
    awaited_vote: Option<PendingVote>,
}

/// What [`Pacemaker::handle_request`] reads of the replica. Each voter can send many requests, so this is cheaper
/// to build than a [`ViewContext`].
#[derive(Clone, Copy, Debug)]
pub(super) struct RequestContext {
    pub now_us: u64,
    pub view: u64,
    pub has_lanes: bool,
}

/// The caller passes on only the messages of the current epoch.
#[derive(Debug, Default)]
pub(crate) struct Pacemaker {
    timers: ViewTimers,
    silence: SilenceDetector,
    handovers: Handovers,
    view: ViewRecord,
    /// The newest complaint of each voter, this node included.
    complaints: BTreeMap<BankId, Complaint>,
    /// The last complaint that this node sent.
    own_complaint: Option<Complaint>,
    previous_view_started_us: u64,
    /// Each block with entries moves this time ahead by `BUSY_INTERVAL_US`.
    busy_until_us: u64,
}

/// What the replica's other modules report and read.
impl Pacemaker {
    pub fn new(now_us: u64) -> Self {
        let mut pacemaker = Self::default();
        pacemaker.reset_view(now_us);
        pacemaker
    }

    /// Runs for a block or a cut of the current view.
    pub fn record_proposal(&mut self, now_us: u64) {
        self.timers.record_proposal(now_us);
    }

    /// Runs for an invalid block of the current view.
    pub fn record_invalid_proposal(&mut self) {
        self.view.has_invalid_proposal = true;
    }

    /// Runs for each committed block or page with entries.
    pub fn record_entries(&mut self, now_us: u64) {
        self.view.first_entry_us.get_or_insert(now_us);
        let limit_us = now_us + 2 * BUSY_BLOCK_COUNT * BUSY_INTERVAL_US;
        self.busy_until_us = limit_us.min(self.busy_until_us.max(now_us) + BUSY_INTERVAL_US);
    }

    /// Runs for each commit without lanes, with the bytes of the batches of the leader's bank, and of all others.
    pub fn record_batches(&mut self, leader_bytes: u64, other_bytes: u64, base_timeout_us: u64, now_us: u64) {
        // A failure shrinks the other origins' windows, and one more view change would prolong it.
        if !self.has_recent_failure() {
            self.view.padding.record_commit(leader_bytes, other_bytes, base_timeout_us, now_us);
        }
    }

    /// Returns true if a commit vote may let this node sign its timeout.
    pub fn has_delayed_timeout(&self) -> bool {
        self.view.awaited_vote.is_some()
    }

    /// Runs for every message of a voter, with lanes.
    pub fn record_message(&mut self, voter: BankId, now_us: u64) {
        self.silence.record_message(voter, now_us);
    }

    /// Returns true if `voter` has ignored a ping, and has sent nothing since.
    pub fn is_silent(&self, voter: BankId) -> bool {
        self.silence.is_silent(voter)
    }

    /// Returns true if the view's last commit came within half a timeout, and no backoff remains.
    pub fn is_committing_quickly(&self) -> bool {
        self.timers.is_committing_quickly()
    }

    pub fn is_awaiting_commit(&self) -> bool {
        self.timers.is_awaiting_commit()
    }

    pub fn measure_commit_wait_us(&self, now_us: u64) -> u64 {
        self.timers.measure_commit_wait_us(now_us)
    }

    /// Returns true if this view follows a failed one, or if a backoff remains.
    pub fn has_recent_failure(&self) -> bool {
        self.timers.has_recent_failure()
    }

    pub fn get_commit_backoff_factor(&self) -> u64 {
        self.timers.get_commit_backoff_factor()
    }
}

/// What `routing` calls.
impl Pacemaker {
    /// Forgets the view, and starts the commit timer.
    pub(super) fn reset_view(&mut self, now_us: u64) {
        self.view = ViewRecord::default();
        self.timers.reset_view(now_us);
        self.silence.reset_view();
    }

    /// Runs when this node begins to take part in the view of `context`.
    pub(super) fn start_view(&mut self, context: &ViewContext) {
        self.timers.start_view(context);
    }

    /// Views start at 0 again. The budgets stay.
    pub(super) fn start_epoch(&mut self) {
        self.handovers.start_epoch();
        self.timers.start_epoch();
        (self.complaints, self.own_complaint) = Default::default();
    }

    /// Runs before [`Self::reset_view`], if a view ends within its epoch.
    pub(super) fn end_view(&mut self, context: &ViewContext, has_inline_batches: bool) {
        let outcome = ViewOutcome {
            has_entries: self.view.first_entry_us.is_some(),
            has_invalid_proposal: self.view.has_invalid_proposal,
            has_stalled: self.silence.has_reported_stall(context),
            has_inline_batches,
        };
        self.timers.end_view(context, outcome);
        self.silence.end_view(context);
        self.previous_view_started_us = context.view_started_us;
        self.handovers.end_view(&self.summarize_view(context), context.now_us);
    }

    pub(super) fn follows_failed_view(&self) -> bool {
        self.timers.follows_failed_view()
    }

    pub(super) fn has_commit_timer_expired(&self) -> bool {
        self.timers.has_commit_timer_expired()
    }

    /// Runs for the first cut of `view`, which is the current one or the one before.
    pub(super) fn record_first_cut(&mut self, context: &ViewContext, view: u64, leader: BankId) {
        let started_us =
            if view == context.view { context.view_started_us } else { self.previous_view_started_us };
        self.timers.record_first_cut(leader, context.now_us - started_us);
    }

    /// Runs for each new prepare certificate of the current view.
    pub(super) fn record_certificate(&mut self, context: &ViewContext, is_first: bool) {
        self.silence.record_certificate(context);
        // With relays, the n copies of a view's first block, with its justification, can take most of a timeout.
        if context.uses_relays && is_first {
            self.timers.restart_commit_timer(context.now_us);
        }
    }

    /// Runs after a commit in the current view. `oldest_pending_us` is the arrival of its oldest uncommitted block.
    pub(super) fn record_commit(&mut self, context: &ViewContext, oldest_pending_us: Option<u64>) {
        self.timers.record_commit(context, oldest_pending_us);
    }

    pub(super) fn compute_forward_interval_us(&self, context: &ViewContext) -> u64 {
        self.timers.compute_forward_interval_us(context)
    }

    pub(super) fn compute_wait_limits(&self, context: &ViewContext) -> WaitLimits {
        self.timers.compute_wait_limits(context)
    }

    /// Runs at each tick.
    pub(super) fn record_waits(&mut self, context: &ViewContext, waits: Waits) -> Option<SilenceAction> {
        self.view.needs_handover = self.timers.record_waits(context, waits);
        let stall_us = waits.own_us.max(self.timers.measure_commit_wait_us(context.now_us));
        self.timers.is_network_timely(context).then(|| self.silence.review_stall(context, stall_us))?
    }

    /// Records a complaint, a leader report, or a request or a grant of a handover, unless it is stale, early or
    /// from a bank that may not send it. Returns true if the view needs a review.
    pub(super) fn handle_request(
        &mut self,
        context: &RequestContext,
        sender: BankId,
        message: &Message,
        is_voter: impl Fn(BankId) -> bool,
    ) -> bool {
        let RequestContext { now_us, view, has_lanes } = *context;
        if !is_voter(sender) {
            // Any number of members without a vote may be hostile, so their request only starts the term, as a batch would.
            if !has_lanes && matches!(*message, Message::HandoverRequest { fence, .. } if fence == view) {
                self.view.first_observer_request_us.get_or_insert(now_us);
            }
            return false;
        }
        match *message {
            Message::Complaint { through_view, .. } if through_view >= view => {
                self.record_complaint(sender, through_view, now_us)
            }
            // The sender of a report that is ahead of this node repeats it.
            Message::LeaderReport { view: reported_view, .. } if reported_view == view => {
                self.silence.record_report(sender, now_us)
            }
            Message::HandoverRequest { fence, .. } if (view..=view + 1).contains(&fence) => {
                self.handovers.record_request(sender, fence)
            }
            Message::HandoverGrant { through_view, requester, .. }
                if is_voter(requester) && through_view >= view =>
            {
                self.handovers.record_grant(sender, Grant { requester, through_view })
            }
            _ => return false,
        }
        true
    }

    fn record_complaint(&mut self, voter: BankId, through_view: u64, now_us: u64) {
        self.complaints.insert(voter, Complaint { through_view, time_us: now_us });
    }

    /// Returns when [`Self::review_silence`] must run again, or `None` if it waits for work.
    pub(super) fn get_silence_deadline_us(&self) -> Option<u64> {
        self.silence.get_deadline_us()
    }

    /// Runs while work waits. `carriers` hold batches of this node.
    pub(super) fn review_silence(
        &mut self,
        context: &ViewContext,
        leaders: &impl Leaders,
        carriers: &[BankId],
    ) -> Vec<SilenceAction> {
        self.silence.review_peers(context, leaders, carriers, self.timers.is_network_timely(context))
    }

    pub(super) fn stop_watching_silence(&mut self) {
        self.silence.stop_watching();
    }

    pub(super) fn needs_handover(&self) -> bool {
        self.view.needs_handover
    }

    /// Returns true if f + 1 voters or the leader want to leave the view, or 2f + 1 report the leader.
    /// `timed_out_voters` have signed its timeout.
    pub(super) fn is_view_abandoned(
        &self,
        context: &ViewContext,
        timed_out_voters: impl Iterator<Item = BankId>,
    ) -> bool {
        let max_age_us = COMPLAINT_INTERVAL_COUNT * context.resend_interval_us;
        let complaints = self.complaints.iter().filter(|(_, complaint)| {
            complaint.through_view >= context.view && context.now_us < complaint.time_us + max_age_us
        });
        let voters = BTreeSet::from_iter(complaints.map(|(voter, _)| *voter).chain(timed_out_voters));
        voters.len() > context.fault_bound.into()
            || voters.contains(&context.leader)
            || self.silence.is_leader_reported(context)
    }

    /// Runs while the view is abandoned. Returns true if the timeout first waits for the commit vote on the block
    /// that this node had prepared last, which would otherwise be proposed again in the next view.
    pub(super) fn delay_timeout(
        &mut self,
        context: &ViewContext,
        last_prepared: PendingVote,
        commit_height: u64,
    ) -> bool {
        if !context.has_lanes || self.timers.has_expired() {
            return false;
        }
        let vote = *self.view.awaited_vote.get_or_insert(last_prepared);
        commit_height < vote.height && context.now_us < vote.expected_us + COMMIT_VOTE_MARGIN_US
    }

    /// Asks to move past `restart_fence`, or past a leader that delays only this node's work.
    pub(super) fn poll_handover_request(
        &mut self,
        context: &ViewContext,
        restart_fence: Option<u64>,
    ) -> Option<ViewAction> {
        let delayed_view = (self.view.needs_handover && !context.is_leader()).then_some(context.view);
        let fence = restart_fence.filter(|fence| context.view <= *fence).or(delayed_view)?;
        if self.view.next_handover_request_us.is_some_and(|next_us| context.now_us < next_us) {
            return None;
        }
        // Correct leaders step down by themselves, which spares a complaint from every voter.
        let is_for_leaders = context.uses_relays && self.view.next_handover_request_us.is_none();
        if !is_for_leaders {
            self.handovers.record_request(context.own_bank, fence);
        }
        let delay_us = if is_for_leaders { 3 * context.base_timeout_us } else { context.resend_interval_us };
        self.view.next_handover_request_us = Some(context.now_us + delay_us);
        Some(ViewAction::RequestHandover { fence, is_for_leaders })
    }

    /// Returns this voter's grant and complaint, if they are due, and the pings that an expired timer needs.
    pub(super) fn poll_complaint(
        &mut self,
        context: &ViewContext,
        leaders: &impl Leaders,
    ) -> Vec<ViewAction> {
        let (ViewContext { view, now_us, .. }, mut actions) = (*context, Vec::new());
        let handover_view = self.review_handovers(context, &mut actions);
        let own_cause = self.find_cause_to_leave(context, leaders, &mut actions);
        let Some(cause) = own_cause.or(handover_view.map(|_| ComplaintCause::Handover)) else {
            return actions;
        };
        let first_view = handover_view.unwrap_or(view);
        let skipped_views = (first_view + 1..=first_view + u64::from(context.fault_bound))
            .take_while(|view| leaders.is_suspected(leaders.find_leader(*view), context.base_timeout_us));
        let through_view = skipped_views.last().unwrap_or(first_view);
        // The timeout says as much, and reaches every voter unless the view ends soon.
        if context.uses_relays && context.has_timed_out && through_view == view && !context.is_leader() {
            return actions;
        }
        let is_due = |sent: Complaint| {
            through_view > sent.through_view || now_us >= sent.time_us + context.resend_interval_us
        };
        if self.own_complaint.is_none_or(is_due) {
            let is_first = self.own_complaint.is_none_or(|sent| sent.through_view < view);
            self.own_complaint = Some(Complaint { through_view, time_us: now_us });
            self.record_complaint(context.own_bank, through_view, now_us);
            actions.push(ViewAction::Complain {
                through_view,
                cause,
                is_first,
                is_handover: handover_view.is_some(),
            });
        }
        actions
    }

    fn summarize_view(&self, context: &ViewContext) -> ViewSummary {
        let mut has_work = self.view.first_entry_us.is_some() || context.has_waiting_work;
        let is_busy = self.busy_until_us >= context.now_us + BUSY_BLOCK_COUNT * BUSY_INTERVAL_US;
        let mut min_term_us = if is_busy { MIN_BUSY_TERM_US } else { 0 }.max(context.base_timeout_us);
        // Without lanes a view's first block is empty, and after a failure the whole backlog is sent again.
        if !context.has_lanes && (self.view.first_entry_us.is_none() || self.has_recent_failure()) {
            has_work |= self.is_awaiting_commit();
            let extended_us = MIN_TERM_TIMEOUT_COUNT * self.timers.compute_view_timeout_us(context);
            min_term_us = min_term_us.max(MAX_EXTENDED_TERM_US.min(extended_us));
        }
        ViewSummary {
            number: context.view,
            leader: context.leader,
            is_leading: context.is_leader(),
            fault_bound: context.fault_bound.into(),
            term_us: context.term_us,
            // Many restarts thus share one handover, and batches commit between handovers.
            has_min_term_elapsed: context.has_commit
                && (!has_work || context.get_view_age_us() >= min_term_us),
            is_busy,
        }
    }

    /// Adds this node's grant to `actions`, and returns the last view that a handover ends.
    fn review_handovers(&mut self, context: &ViewContext, actions: &mut Vec<ViewAction>) -> Option<u64> {
        let (summary, now_us) = (self.summarize_view(context), context.now_us);
        let grant = self.handovers.decide_grant(&summary, now_us);
        let is_due = |(sent, time_us)| Some(sent) != grant || now_us >= time_us + context.resend_interval_us;
        if let Some(grant) = grant
            && self.view.sent_grant.is_none_or(is_due)
        {
            self.view.sent_grant = Some((grant, now_us));
            self.handovers.record_grant(context.own_bank, grant);
            actions.push(ViewAction::GrantHandover(grant));
        }
        let own_view = grant.filter(|_| context.is_leader()).map(|grant| grant.through_view);
        self.handovers.find_agreed_view(&summary).max(own_view)
    }

    fn find_cause_to_leave(
        &mut self,
        context: &ViewContext,
        leaders: &impl Leaders,
        actions: &mut Vec<ViewAction>,
    ) -> Option<ComplaintCause> {
        let term_us = context.term_us.max(MIN_TERM_ROUND_TRIPS * context.round_trip_us);
        let term_start_us =
            self.view.first_entry_us.into_iter().chain(self.view.first_observer_request_us).min();
        let term_end_us = term_start_us.map(|start_us| start_us + term_us);
        let term_end_us = term_end_us.into_iter().chain(self.view.padding.find_term_end_us()).min();
        let overtime_us = term_end_us.map_or(0, |end_us| context.now_us.saturating_sub(end_us));
        let is_stalled = self.timers.is_view_stalled(context);
        if context.is_leader() {
            return (!context.can_lead || context.is_slow_leader || overtime_us > 0 || is_stalled)
                .then_some(ComplaintCause::Resignation);
        }
        if !context.is_following {
            return None;
        }
        actions.extend(is_stalled.then_some(ViewAction::RestartInlineTimers));
        let (expiry, timeout_us) =
            (self.timers.poll_expiry(context), self.timers.compute_view_timeout_us(context));
        if expiry.is_first {
            // If the next leaders are silent too, one more timeout reveals all of them.
            let offsets = 1..=MAX_PINGED_SUCCESSOR_COUNT.min(context.fault_bound.into());
            actions
                .extend(offsets.map(|offset| ViewAction::Ping(leaders.find_leader(context.view + offset))));
        }
        let causes = [
            (expiry.has_overdue_commit, ComplaintCause::OverdueCommit),
            (expiry.has_overdue_work, ComplaintCause::OverdueWork),
            (self.view.has_invalid_proposal, ComplaintCause::InvalidBlock),
            (overtime_us > timeout_us, ComplaintCause::EndOfTerm),
            (leaders.is_suspected(context.leader, timeout_us), ComplaintCause::SuspectedLeader),
            (self.silence.is_leader_reported(context), ComplaintCause::SilentLeader),
        ];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }
}
