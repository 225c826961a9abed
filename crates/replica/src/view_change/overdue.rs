//! Compares the waits that the data path measures with their limits, which reveals a slow or a censoring leader.

use crate::{Fallible, Replica, Store, data_path::waits::WaitLimits, view_change::lateness::Review};

impl<S: Store> Replica<S> {
    /// Returns the time that the leader may take to propose work, without the backoff.
    fn compute_proposal_limit_us(&self) -> u64 {
        let timeout_us = self.compute_base_timeout_us();
        if !self.has_lanes() {
            // Work and blocks pass through relays, and only a commit shows that a batch was ordered.
            return 2 * timeout_us;
        }
        // A leader waits for certificates. It can also delay them, so they count only up to a limit.
        let prepare_us = (2 * self.pacing.get_prepare_us()).saturating_sub(2 * self.peers.round_trip_us);
        timeout_us * 2 / 5 + self.choose_block_interval_us() + prepare_us.min(timeout_us)
    }

    /// Without lanes a wait ends with the commit, so work needs the commit timer's backoff too.
    fn compute_work_backoff_factor(&self) -> u64 {
        let commit_factor = if self.has_lanes() { 1 } else { self.pacemaker.commit_backoff.get_factor() };
        self.pacemaker.work_backoff.get_factor().max(commit_factor)
    }

    /// Returns the interval at which inline work is sent to the leader again.
    pub(crate) fn compute_forward_interval_us(&self) -> u64 {
        let factor = if self.has_lanes() { 1 } else { self.compute_work_backoff_factor() };
        factor * self.compute_proposal_limit_us()
    }

    pub(crate) fn review_waiting_work(&mut self) -> Fallible {
        let (now_us, limit_us) = (self.now.monotonic_us, self.compute_proposal_limit_us());
        let (tolerance_us, backoff_factor) =
            (self.compute_base_timeout_us() / 2, self.compute_work_backoff_factor());
        let timeout_us = (limit_us + tolerance_us) * backoff_factor;
        let waits = self.review_waits(WaitLimits { proposal_us: limit_us, timeout_us })?;
        let mut review = Review { wait_us: waits.longest_us, limit_us, tolerance_us, backoff_factor };
        if self.is_following()
            && let Some(reduced_us) = self.find_reduced_limit_us()
        {
            review.limit_us = limit_us.min(reduced_us);
            // Every voter expects the first block, whether or not it has work.
            if !self.has_block_of_view() {
                review.wait_us = now_us - self.view.started_us;
            }
        }
        let has_committed = self.chain.root.get_rank().view == self.view.number;
        if self.pacemaker.lateness.record_review(review, now_us) && has_committed {
            self.pacemaker.work_backoff.reduce();
        }
        // Too few other voters share this node's complaint.
        self.view.needs_handover =
            waits.own_us >= limit_us && self.pacemaker.lateness.get_overdue_us() >= timeout_us / 2;
        Ok(())
    }

    fn has_block_of_view(&self) -> bool {
        self.chain.root.get_rank().view == self.view.number
            || self.chain.get_blocks().any(|block| block.proposal.header.view == self.view.number)
    }
}
