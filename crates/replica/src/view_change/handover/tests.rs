use super::*;

const FAULT_BOUND: usize = 2;
const LEADER: usize = 6;
const REQUESTER: usize = 0;
const TERM_US: u64 = 30_000_000;

fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

fn build_view(number: u64) -> ViewSummary {
    ViewSummary {
        number,
        leader: get_bank(LEADER),
        is_leading: false,
        fault_bound: FAULT_BOUND,
        term_us: TERM_US,
        has_min_term_elapsed: true,
        is_busy: true,
    }
}

fn record_grants(handovers: &mut Handovers, voters: &[usize], through_view: u64) {
    let grant = Grant { requester: get_bank(REQUESTER), through_view };
    voters.iter().for_each(|&voter| handovers.record_grant(get_bank(voter), grant));
}

/// Ends `view_count` busy views at time 0, each with the grants of `voters`.
fn end_views(voters: &[usize], view_count: u64) -> Handovers {
    let mut handovers = Handovers::default();
    for number in 0..view_count {
        record_grants(&mut handovers, voters, number);
        handovers.end_view(&build_view(number), 0);
    }
    handovers
}

fn is_granted(handovers: &mut Handovers, view: ViewSummary, now_us: u64) -> bool {
    handovers.record_request(get_bank(REQUESTER), view.number);
    handovers.decide_grant(&view, now_us).is_some()
}

#[test]
fn a_request_is_granted_while_its_budget_lasts() {
    // The granting voters, the views that ended, the time in terms, and the decisions of a follower and a leader.
    let cases: [(&[usize], u64, u64, [bool; 2]); 8] = [
        (&[1, 2, 3], 2, 0, [true, true]),
        (&[1, 2, 3], 3, 0, [false, false]),
        (&[1, 2, 3], 3, 7, [false, false]),
        (&[1, 2, 3], 3, 8, [true, true]),
        (&[1, 2], 50, 0, [true, true]),
        (&[LEADER], 2, 0, [true, true]),
        (&[LEADER], 3, 0, [true, false]),
        (&[1, LEADER], 50, 0, [true, false]),
    ];
    for (voters, view_count, term_count, expected) in cases {
        let decisions = [false, true].map(|is_leading| {
            let view = ViewSummary { is_leading, ..build_view(view_count) };
            is_granted(&mut end_views(voters, view_count), view, term_count * TERM_US)
        });
        assert_eq!(decisions, expected, "{voters:?} in {view_count} views, after {term_count} terms");
    }
}

#[test]
fn a_leader_joins_2f_grants_whatever_earlier_leaders_claimed() {
    for (voters, expected) in [(&[0, 1, 2][..], false), (&[0, 1, 2, 3], true)] {
        let mut handovers = end_views(&[LEADER], 50);
        record_grants(&mut handovers, voters, 50);
        assert_eq!(
            is_granted(&mut handovers, ViewSummary { is_leading: true, ..build_view(50) }, 0),
            expected
        );
    }
}

#[test]
fn a_view_gets_its_turn_and_a_quiet_one_costs_less() {
    for (has_min_term_elapsed, is_busy, expected) in
        [(false, false, false), (true, false, true), (true, true, false)]
    {
        let view = ViewSummary { has_min_term_elapsed, is_busy, ..build_view(3) };
        assert_eq!(is_granted(&mut end_views(&[1, 2, 3], 3), view, 0), expected);
    }
}

#[test]
fn a_view_ends_with_2f_plus_1_grants_or_f_plus_1_requests() {
    for (grant_count, request_count, expected) in
        [(4, 1, None), (5, 1, Some(9)), (0, 2, None), (0, 3, Some(9))]
    {
        let mut handovers = Handovers::default();
        (0..request_count).for_each(|voter| handovers.record_request(get_bank(voter), 9));
        handovers.decide_grant(&build_view(9), 0);
        record_grants(&mut handovers, &Vec::from_iter(0..grant_count), 9);
        assert_eq!(handovers.find_agreed_view(&build_view(9)), expected);
    }
}

#[test]
fn a_budget_outlasts_the_epoch() {
    let mut handovers = end_views(&[1, 2, 3], 3);
    handovers.start_epoch();
    assert!(!is_granted(&mut handovers, build_view(0), 0));
}
