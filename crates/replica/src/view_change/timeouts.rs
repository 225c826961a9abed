//! Sends and collects the timeouts that open the next view.
//!
//! With relays they go to two collectors first, and to every voter only if the view outlasts that.

use meridel_consensus::{Signer, TimeoutTally};
use meridel_types::{BankId, Membership, Rank, TimeoutCertificate, Verified, VoterIndex};

use super::context::{Leaders, ViewContext};
use crate::Timeout;

/// The timeouts of one epoch.
#[derive(Debug, Default)]
pub(crate) struct Timeouts {
    tally: TimeoutTally,
    /// When to repeat this node's timeout in the current view, once it has been sent.
    next_send_us: Option<u64>,
}

/// Returns the collectors of the timeouts of `view`: the next leader, and one that f faulty leaders in a row do not
/// include. Without the second, a frozen or faulty next leader would cost two view timeouts instead of one.
pub(super) fn find_collectors(
    context: &ViewContext,
    leaders: &impl Leaders,
    view: u64,
    voter_count: usize,
) -> [BankId; 2] {
    [view, view + u64::from(context.fault_bound)]
        .map(|view| find_collector(context, leaders, view, voter_count))
}

/// Returns the first of the `voter_count` leaders after `view` that this node does not suspect.
fn find_collector(context: &ViewContext, leaders: &impl Leaders, view: u64, voter_count: usize) -> BankId {
    let mut next_leaders = (view + 1..=view + voter_count as u64).map(|view| leaders.find_leader(view));
    next_leaders
        .find(|leader| !leaders.is_suspected(*leader, context.base_timeout_us))
        .unwrap_or(context.own_bank)
}

fn sign_timeout(signer: &Signer) -> Option<Timeout> {
    let (statement, signature) = signer.has_timed_out().then(|| signer.sign_timeout().ok())??;
    Some(Timeout { statement, signature })
}

impl Timeouts {
    pub fn has_timeouts(&self) -> bool {
        self.tally.has_timeouts()
    }

    pub(super) fn start_view(&mut self, view: u64) {
        self.tally.prune_below(view);
        self.next_send_us = None;
    }

    /// Returns this node's timeout if it is due and `signer` allows it.
    pub(super) fn sign_due_timeout(&self, signer: &Signer, now_us: u64) -> Option<Timeout> {
        self.next_send_us.is_none_or(|next_us| now_us >= next_us).then(|| sign_timeout(signer))?
    }

    /// Returns this node's timeout if it has sent one in the current view.
    pub(super) fn sign_sent_timeout(&self, signer: &Signer) -> Option<Timeout> {
        self.next_send_us.and_then(|_| sign_timeout(signer))
    }

    /// Returns true if this node's next timeout goes only to the collectors.
    pub(super) fn needs_collector(&self, context: &ViewContext) -> bool {
        context.uses_relays && self.next_send_us.is_none()
    }

    /// Returns those of `other_voters` that get this node's timeout now, and schedules its repetition.
    pub(super) fn select_recipients(
        &mut self,
        context: &ViewContext,
        collectors: Option<[BankId; 2]>,
        other_voters: &[BankId],
    ) -> Vec<BankId> {
        let delay_us =
            if collectors.is_some() { context.base_timeout_us } else { 2 * context.resend_interval_us };
        self.next_send_us = Some(context.now_us + delay_us);
        other_voters
            .iter()
            .copied()
            .filter(|bank| collectors.is_none_or(|collectors| collectors.contains(bank)))
            .collect()
    }

    /// Returns false if `timeout` is for a view before `view`, or too far after it.
    pub(super) fn record_timeout(
        &mut self,
        voter: VoterIndex,
        timeout: &Timeout,
        view: u64,
        fault_bound: u16,
    ) -> bool {
        // Voters skip up to f suspected leaders in quick succession.
        let is_current = (view..=view + u64::from(fault_bound) + 2).contains(&timeout.statement.view);
        if is_current {
            self.tally.record_timeout(voter, timeout.statement, timeout.signature);
        }
        is_current
    }

    /// Returns the voters that claim to have timed out in `view` or later.
    pub(super) fn list_voters(&self, view: u64) -> Vec<VoterIndex> {
        self.tally.collect_voters(view).iter().collect()
    }

    /// See [`TimeoutTally::build_certificate`].
    pub(super) fn build_certificate(
        &mut self,
        membership: &Membership,
        highest_rank: Rank,
    ) -> Result<Option<Verified<TimeoutCertificate>>, Vec<VoterIndex>> {
        self.tally.build_certificate(membership, highest_rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        testing::{Fixture, get_bank},
        view_change::context::testing::{BASE_TIMEOUT_US, Suspects, VOTER_COUNT, build_context},
    };

    #[test]
    fn the_collectors_are_the_first_unsuspected_leaders_now_and_f_views_later() {
        let cases: [(&[usize], [usize; 2]); 3] =
            [(&[], [2, 4]), (&[2, 4, 5], [3, 6]), (&[0, 1, 2, 3, 4, 5, 6], [6, 6])];
        for (suspects, expected) in cases {
            let collectors =
                find_collectors(&build_context(1, 0), &Suspects(suspects.to_vec()), 1, VOTER_COUNT);
            assert_eq!(collectors, expected.map(get_bank), "{suspects:?}");
        }
    }

    #[test]
    fn a_durable_timeout_goes_to_the_collectors_and_then_to_every_voter() {
        // With or without relays: each time, and the number of recipients then.
        for (uses_relays, steps) in [
            (false, [(0, Some(3)), (199_999, None), (200_000, Some(3))]),
            (true, [(0, Some(2)), (BASE_TIMEOUT_US - 1, None), (BASE_TIMEOUT_US, Some(3))]),
        ] {
            let (mut epoch, mut timeouts) = (Fixture::new(4, 1).epoch, Timeouts::default());
            epoch.signer.set_fence();
            epoch.signer.begin_timeout(0);
            assert!(timeouts.sign_due_timeout(&epoch.signer, 0).is_none());
            epoch.signer.confirm_durable(epoch.signer.get_state());
            for (now_us, expected_count) in steps {
                let context = ViewContext { uses_relays, ..build_context(0, now_us) };
                let collector = timeouts.needs_collector(&context).then(|| [2, 3].map(get_bank));
                let recipient_count = timeouts
                    .sign_due_timeout(&epoch.signer, now_us)
                    .map(|_| timeouts.select_recipients(&context, collector, &epoch.other_voters).len());
                assert_eq!(recipient_count, expected_count, "{uses_relays} at {now_us}");
            }
        }
    }

    #[test]
    fn timeouts_count_from_the_current_view_to_a_few_later_ones() {
        let fixture = Fixture::new(4, 1);
        for (view, expected) in [(4, None), (5, Some(5)), (8, Some(8)), (9, None)] {
            let mut timeouts = Timeouts::default();
            for index in 0..3 {
                let voter = fixture.epoch.membership.find_index(get_bank(index)).unwrap();
                timeouts.record_timeout(voter, &fixture.sign_timeout(index, view, Rank::default()), 5, 1);
            }
            let certificate = timeouts.build_certificate(&fixture.epoch.membership, Rank::default()).unwrap();
            assert_eq!(certificate.map(|certificate| certificate.view), expected);
            timeouts.start_view(9);
            assert!(!timeouts.has_timeouts());
        }
    }
}
