use super::{ComplaintCause::*, *};
use crate::view_change::context::testing::{BASE_TIMEOUT_US, Suspects, build_context, get_bank};

const TICK_US: u64 = 10_000;
const TIMEOUT_MS: u64 = BASE_TIMEOUT_US / 1000;

/// A pacemaker in view 1, which bank 1 leads from time 0.
struct Fixture {
    pacemaker: Pacemaker,
    context: ViewContext,
    suspects: Suspects,
}

impl Fixture {
    fn new() -> Self {
        Self { pacemaker: Pacemaker::new(0), context: build_context(1, 0), suspects: Suspects::default() }
    }

    fn commit_entries(&mut self) {
        (self.context.is_root_in_view, self.context.has_commit) = (true, true);
        self.pacemaker.record_entries(self.context.now_us);
        self.pacemaker.record_commit(&self.context, None);
    }

    fn poll_complaint(&mut self) -> Vec<ViewAction> {
        self.pacemaker.poll_complaint(&self.context, &self.suspects)
    }

    /// Ticks for up to 40 s, and returns the time in ms, the cause and the last view of the next complaint.
    fn find_complaint(&mut self) -> Option<(u64, ComplaintCause, u64)> {
        (0..4_000).find_map(|_| {
            let complaint = self.poll_complaint().into_iter().find_map(|action| match action {
                ViewAction::Complain { cause, through_view, .. } => {
                    Some((self.context.now_us / 1000, cause, through_view))
                }
                _ => None,
            });
            self.context.now_us += TICK_US;
            complaint
        })
    }

    fn is_view_abandoned(&self, timed_out_indexes: &[usize]) -> bool {
        self.pacemaker
            .is_view_abandoned(&self.context, timed_out_indexes.iter().map(|index| get_bank(*index)))
    }
}

#[test]
fn each_cause_leads_to_a_complaint_at_its_time() {
    type Case = (&'static str, fn(&mut Fixture), Option<(u64, ComplaintCause, u64)>);
    let cases: [Case; 10] = [
        ("no first block", |_| {}, Some((TIMEOUT_MS, OverdueCommit, 1))),
        ("an idle view", |fixture| fixture.pacemaker.record_commit(&fixture.context, None), None),
        ("a full term", Fixture::commit_entries, Some((30_010 + TIMEOUT_MS, EndOfTerm, 1))),
        (
            "an invalid block",
            |fixture| fixture.pacemaker.record_invalid_proposal(),
            Some((0, InvalidBlock, 1)),
        ),
        ("a suspected leader", |fixture| fixture.suspects.0 = vec![1, 3], Some((0, SuspectedLeader, 1))),
        (
            "more than f suspected successors",
            |fixture| fixture.suspects.0 = vec![1, 2, 3, 4],
            Some((0, SuspectedLeader, 3)),
        ),
        ("a node that lags", |fixture| fixture.context.is_following = false, None),
        (
            "relays after a certificate",
            |fixture| (fixture.context.uses_relays, fixture.context.is_certified) = (true, true),
            Some((TIMEOUT_MS * 3 / 2, OverdueCommit, 1)),
        ),
        (
            "a leader that cannot lead",
            |fixture| (fixture.context.own_bank, fixture.context.can_lead) = (get_bank(1), false),
            Some((0, Resignation, 1)),
        ),
        (
            "a leader whose block never commits",
            |fixture| fixture.context.own_bank = get_bank(1),
            Some((2 * TIMEOUT_MS + 1_500, Resignation, 1)),
        ),
    ];
    for (name, prepare, expected) in cases {
        let mut fixture = Fixture::new();
        prepare(&mut fixture);
        assert_eq!(fixture.find_complaint(), expected, "{name}");
    }
}

#[test]
fn a_complaint_is_repeated_at_the_resend_interval_or_when_it_covers_more_views() {
    let mut fixture = Fixture::new();
    fixture.suspects.0 = vec![1];
    assert_eq!(fixture.find_complaint(), Some((0, SuspectedLeader, 1)));
    assert_eq!(fixture.find_complaint(), Some((100, SuspectedLeader, 1)));
    fixture.suspects.0.push(2);
    assert_eq!(fixture.find_complaint(), Some((110, SuspectedLeader, 2)));
}

#[test]
fn the_first_expiry_pings_the_next_f_leaders() {
    let mut fixture = Fixture::new();
    fixture.context.now_us = BASE_TIMEOUT_US;
    assert_eq!(fixture.poll_complaint()[..2], [2, 3].map(|index| ViewAction::Ping(get_bank(index))));
    assert_eq!(fixture.poll_complaint(), []);
}

#[test]
fn a_view_is_abandoned_by_f_plus_1_voters_or_by_its_leader() {
    // The voters that complain, their last view, the complaints' age in ms, and the voters with a timeout.
    for (complaining, through_view, age_ms, timed_out, expected) in [
        (&[2, 3][..], 1, 0, &[][..], false),
        (&[2, 3, 4], 1, 0, &[], true),
        (&[2, 3, 4], 2, 299, &[], true),
        (&[2, 3, 4], 1, 300, &[], false),
        (&[2, 3, 4], 0, 0, &[], false),
        (&[2, 3], 1, 0, &[3], false),
        (&[2, 3], 1, 0, &[4], true),
        (&[1], 1, 0, &[], true),
        (&[], 1, 0, &[1], true),
    ] {
        let mut fixture = Fixture::new();
        complaining
            .iter()
            .for_each(|index| fixture.pacemaker.record_complaint(get_bank(*index), through_view, 0));
        fixture.context.now_us = 1000 * age_ms;
        assert_eq!(
            fixture.is_view_abandoned(timed_out),
            expected,
            "{complaining:?} {through_view} {age_ms} {timed_out:?}"
        );
    }
}

#[test]
fn a_new_epoch_forgets_the_complaints() {
    let mut fixture = Fixture::new();
    fixture.pacemaker.record_complaint(get_bank(1), 1, 0);
    fixture.pacemaker.start_epoch();
    assert!(!fixture.is_view_abandoned(&[]));
}

#[test]
fn a_timeout_waits_for_one_commit_vote_until_its_deadline() {
    let build_vote = |height, expected_ms: u64| PendingVote { height, expected_us: 1000 * expected_ms };
    // After a first call for height 5 that is due at 40 ms: the time, the last prepared block, and the last commit vote.
    for (now_ms, last_prepared, commit_height, expected) in [
        (49, build_vote(5, 40), 4, true),
        (50, build_vote(5, 40), 4, false),
        (30, build_vote(5, 40), 5, false),
        (30, build_vote(9, 80), 5, false),
        (50, build_vote(9, 80), 4, false),
    ] {
        let mut fixture = Fixture::new();
        assert!(fixture.pacemaker.delay_timeout(&fixture.context, build_vote(5, 40), 3));
        fixture.context.now_us = 1000 * now_ms;
        let is_delayed = fixture.pacemaker.delay_timeout(&fixture.context, last_prepared, commit_height);
        assert_eq!(is_delayed, expected, "{now_ms} ms, {last_prepared:?}, {commit_height}");
    }
}

#[test]
fn a_timeout_does_not_wait_without_lanes_or_after_a_timer_has_expired() {
    let vote = PendingVote { height: 1, expected_us: 2 * BASE_TIMEOUT_US };
    let mut fixture = Fixture::new();
    assert!(!fixture.pacemaker.delay_timeout(&ViewContext { has_lanes: false, ..fixture.context }, vote, 0));
    assert!(fixture.pacemaker.delay_timeout(&fixture.context, vote, 0));
    fixture.find_complaint();
    assert!(!fixture.pacemaker.delay_timeout(&fixture.context, vote, 0));
}

#[test]
fn a_fenced_voter_asks_the_leaders_first_only_with_relays() {
    for (uses_relays, expected_ms) in [(false, 100), (true, 3 * TIMEOUT_MS)] {
        let mut fixture = Fixture::new();
        fixture.context.uses_relays = uses_relays;
        let mut poll_at = |now_ms: u64, fence| {
            fixture
                .pacemaker
                .poll_handover_request(&ViewContext { now_us: 1000 * now_ms, ..fixture.context }, Some(fence))
        };
        assert_eq!(poll_at(0, 0), None);
        assert_eq!(
            poll_at(0, 2),
            Some(ViewAction::RequestHandover { fence: 2, is_for_leaders: uses_relays })
        );
        assert_eq!(poll_at(expected_ms - 1, 2), None);
        assert_eq!(
            poll_at(expected_ms, 2),
            Some(ViewAction::RequestHandover { fence: 2, is_for_leaders: false })
        );
    }
}

#[test]
fn a_leader_grants_a_handover_once_it_has_had_the_time_to_order_the_work() {
    let mut fixture = Fixture::new();
    fixture.context.own_bank = get_bank(1);
    fixture.commit_entries();
    fixture.pacemaker.handovers.record_request(get_bank(4), 2);
    assert_eq!(fixture.find_complaint(), Some((TIMEOUT_MS, Handover, 2)));
}

#[test]
fn only_current_requests_of_voters_lead_to_a_review() {
    let build_grant =
        |through_view, index| Message::HandoverGrant { epoch: 0, through_view, requester: get_bank(index) };
    let context = RequestContext { now_us: 0, view: 5, has_lanes: true };
    // Bank 9 has no vote.
    for (index, message, expected) in [
        (1, Message::Complaint { epoch: 0, through_view: 4 }, false),
        (1, Message::Complaint { epoch: 0, through_view: 7 }, true),
        (9, Message::Complaint { epoch: 0, through_view: 5 }, false),
        (1, Message::LeaderReport { epoch: 0, view: 5 }, true),
        (1, Message::LeaderReport { epoch: 0, view: 6 }, false),
        (1, Message::HandoverRequest { epoch: 0, fence: 4 }, false),
        (1, Message::HandoverRequest { epoch: 0, fence: 6 }, true),
        (1, Message::HandoverRequest { epoch: 0, fence: 7 }, false),
        (9, Message::HandoverRequest { epoch: 0, fence: 5 }, false),
        (1, build_grant(5, 2), true),
        (1, build_grant(4, 2), false),
        (1, build_grant(5, 9), false),
    ] {
        let is_voter = |bank| bank != get_bank(9);
        let needs_review = Pacemaker::new(0).handle_request(&context, get_bank(index), &message, is_voter);
        assert_eq!(needs_review, expected, "{message:?} from bank {index}");
    }
}
