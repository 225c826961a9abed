use std::sync::Arc;

use meridel_types::{BankId, Hash, Header, Payload};

use super::support::*;
use crate::{
    Cut, LaneId, LaneRange, Message, Proposal, PullRequest, PullResponse, SizeClass, VoteRouting,
    data_path::{
        lanes::{Lanes, RangeContent},
        pulls::{InvalidRange, Pulls},
        timing::Timing,
    },
    ordering::chain::BlockKey,
};

const KEY: BlockKey = (1, Hash::ZERO);
const LEADER: usize = 1;
/// Later than any deadline that a request of the previous step has.
const STEP_US: u64 = 1_000_000;

fn build_proposal() -> Proposal {
    let header = Header {
        epoch: 0,
        view: 1,
        height: 1,
        parent_hash: Hash::ZERO,
        payload_hash: Hash::ZERO,
        read_root: Hash::ZERO,
        read_count: 0,
        ledger: build_ledger().compute_commitment(),
    };
    let signature = CONSORTIUM.secrets[LEADER].voting_key.sign(&Hash::ZERO);
    Proposal {
        header,
        signature,
        routing: VoteRouting::All,
        justification: None,
        payload: Payload::default(),
    }
}

fn build_content(owner: usize, transfer_count: usize) -> RangeContent {
    let batch = build_batch(owner, "a", transfer_count);
    let (lane, length) =
        (LaneId::new(owner, SizeClass::from_batch(&batch)), 4 + batch.get_encoded_length() as u64);
    RangeContent {
        range: LaneRange { lane, start: 1, length, checksum: 0 },
        batches: vec![batch],
        is_held: true,
    }
}

/// Voter 0 holds no lane data.
fn build_lanes() -> Lanes {
    Lanes::new(0, QUORUMS, Some(0), Hash::ZERO)
}

/// Returns pulls that lack one range of a cut since time 0, for whose block `voters` have voted.
fn build_lacking_pulls(voters: &[usize]) -> Pulls {
    let mut pulls = Pulls::new(QUORUMS);
    let cut = Cut { proposal: build_proposal(), ranges: vec![build_content(2, 1).range], credit_bytes: 0 };
    pulls.insert_cut(KEY, Arc::new(cut), None, 0);
    voters.iter().for_each(|&voter| pulls.record_vote(KEY, get_bank(voter), 0));
    pulls
}

/// Returns each source, with the number of ranges that it is asked for. Only voter 3 is near.
fn take_requests(pulls: &mut Pulls, timing: Timing) -> Vec<(BankId, usize)> {
    let (requests, _) =
        pulls.take_requests(&build_lanes(), (1, get_bank(LEADER)), |bank| bank == get_bank(3), &timing);
    requests.into_iter().map(|(source, request)| (source, request.ranges.len())).collect()
}

#[test]
fn a_pull_waits_longer_while_the_downlink_has_a_queue() {
    for (now_us, inbound_queue_us, expected_count) in
        [(19_000, 0, 0), (20_000, 0, 1), (20_000, 5_000, 0), (30_000, 5_000, 1)]
    {
        let timing = Timing { inbound_queue_us, ..build_timing(now_us) };
        assert_eq!(take_requests(&mut build_lacking_pulls(&[]), timing).len(), expected_count, "{timing:?}");
    }
}

#[test]
fn near_voters_are_asked_first_and_the_leader_last() {
    let cases: [(&[usize], [usize; 3]); 3] =
        [(&[], [1, 1, 1]), (&[1, 2], [2, 1, 1]), (&[1, 2, 3], [3, 2, 1])];
    for (voters, expected) in cases {
        let mut pulls = build_lacking_pulls(voters);
        for (step, source) in std::iter::zip(1.., expected) {
            assert_eq!(take_requests(&mut pulls, build_timing(step * STEP_US)), [(get_bank(source), 1)]);
            assert_eq!(take_requests(&mut pulls, build_timing(step * STEP_US + 1_000)), []);
        }
    }
}

#[test]
fn only_a_refusal_of_the_asked_source_brings_the_next_request_forward() {
    for (sender, expected) in [(3, vec![(get_bank(2), 1)]), (2, vec![])] {
        let mut pulls = build_lacking_pulls(&[2, 3]);
        take_requests(&mut pulls, build_timing(STEP_US));
        assert_eq!(
            [pulls.record_response(get_bank(sender)), pulls.record_response(get_bank(sender))],
            [sender == 3, false]
        );
        pulls.insert_ranges(KEY, get_bank(sender), Vec::new());
        assert_eq!(take_requests(&mut pulls, build_timing(STEP_US + 1_000)), expected);
    }
}

#[test]
fn a_block_without_a_cut_is_pulled_whole_once_a_correct_voter_has_voted() {
    for (voters, expected) in [(&[3][..], vec![]), (&[2, 3], vec![(get_bank(3), 0)])] {
        let mut pulls = Pulls::new(QUORUMS);
        voters.iter().for_each(|&voter| pulls.record_vote(KEY, get_bank(voter), 0));
        assert_eq!(take_requests(&mut pulls, build_timing(STEP_US)), expected);
    }
}

#[test]
fn pulled_ranges_complete_a_cut_until_they_have_given_another_block() {
    let (mut pulls, lanes, content) = (build_lacking_pulls(&[2, 3]), build_lanes(), build_content(2, 1));
    assert!(pulls.find_complete_cut(&lanes, |_| true).is_none());
    take_requests(&mut pulls, build_timing(STEP_US));
    pulls.insert_ranges(KEY, get_bank(3), vec![(content.range, content.batches.clone())]);
    assert!(pulls.find_complete_cut(&lanes, |_| false).is_none());
    let (.., contents) = pulls.find_complete_cut(&lanes, |_| true).unwrap();
    assert_eq!((&contents[0].batches, contents[0].is_held), (&content.batches, false));
    pulls.require_whole_block(KEY);
    assert!(pulls.find_complete_cut(&lanes, |_| true).is_none());
    assert_eq!(take_requests(&mut pulls, build_timing(STEP_US + 1)), [(get_bank(2), 0)]);
}

#[test]
fn a_cut_outlasts_one_view_change_and_no_commit_at_its_height() {
    for (view, committed_height, expected) in [(1, 0, true), (2, 0, true), (3, 0, false), (1, 1, false)] {
        let mut pulls = build_lacking_pulls(&[]);
        pulls.enter_view(view);
        pulls.prune_through(committed_height);
        assert_eq!(pulls.has_cut(KEY), expected, "{view} {committed_height}");
    }
}

/// Returns the kind of the response, and the number of popular ranges.
fn serve_request(
    pulls: &mut Pulls,
    requester: usize,
    height: u64,
    ranges: &[LaneRange],
    now_us: u64,
) -> (&'static str, usize) {
    let request = PullRequest { height, hash: Hash::ZERO, ranges: ranges.to_vec() };
    let (message, popular) = pulls.serve_request(get_bank(requester), &request, now_us);
    let kind = match message {
        Message::PullResponse(response) if response.ranges.is_empty() => "refusal",
        Message::PullResponse(_) => "ranges",
        _ => "block",
    };
    (kind, popular.len())
}

#[test]
fn each_requester_gets_ranges_once_and_the_block_once() {
    let (mut pulls, content) = (Pulls::new(QUORUMS), build_content(2, 1));
    let (known, unknown) = ([content.range], [build_content(3, 1).range]);
    pulls.keep_block(KEY, Arc::new(build_proposal()), vec![content], 0);
    // The requester, the height, the ranges, and the expected result.
    let steps: [(usize, u64, &[LaneRange], _); 7] = [
        (1, 2, &known, ("refusal", 0)),
        (1, 1, &known, ("ranges", 0)),
        (1, 1, &known, ("refusal", 0)),
        (1, 1, &[], ("block", 0)),
        (1, 1, &[], ("refusal", 0)),
        (2, 1, &unknown, ("block", 0)),
        (3, 1, &known, ("ranges", 1)),
    ];
    for (index, (requester, height, ranges, expected)) in steps.into_iter().enumerate() {
        assert_eq!(serve_request(&mut pulls, requester, height, ranges, 0), expected, "step {index}");
    }
}

#[test]
fn a_requester_beyond_its_allowance_is_refused_until_time_has_passed() {
    let (mut pulls, content) = (Pulls::new(QUORUMS), build_content(2, 10_000));
    let ranges = [content.range];
    (1..=9).for_each(|height| {
        pulls.keep_block((height, Hash::ZERO), Arc::new(build_proposal()), vec![content.clone()], 0);
    });
    let kinds = Vec::from_iter((1..9).map(|height| serve_request(&mut pulls, 1, height, &ranges, 0).0));
    assert_eq!((kinds[0], kinds[7]), ("ranges", "refusal"));
    assert_eq!(serve_request(&mut pulls, 3, 9, &ranges, 0).0, "ranges");
    assert_eq!(serve_request(&mut pulls, 1, 9, &ranges, 60_000_000).0, "ranges");
}

#[test]
fn skipped_batches_count_against_the_32_mib_of_kept_blocks() {
    let (mut pulls, mut content) = (Pulls::new(QUORUMS), build_content(2, 1));
    content.range.length = 4 << 20;
    for height in 1..=9 {
        pulls.keep_block((height, Hash::ZERO), Arc::new(build_proposal()), vec![content.clone()], 0);
    }
    let kinds = [1, 2].map(|height| serve_request(&mut pulls, 1, height, &[content.range], 0).0);
    assert_eq!(kinds, ["refusal", "ranges"]);
}

#[test]
fn without_responses_only_the_first_missing_block_is_requested_again_and_again() {
    let mut pulls = Pulls::new(QUORUMS);
    let cut = Arc::new(Cut {
        proposal: build_proposal(),
        ranges: vec![build_content(2, 1).range],
        credit_bytes: 0,
    });
    (1..=8).for_each(|height| pulls.insert_cut((height, Hash::ZERO), Arc::clone(&cut), None, 0));
    let count_requests = |pulls: &mut Pulls, step| take_requests(pulls, build_timing(step * STEP_US)).len();
    assert_eq!([1, 2, 3, 4].map(|step| count_requests(&mut pulls, step)), [8, 8, 1, 1]);
    pulls.remove_block(KEY);
    assert_eq!(count_requests(&mut pulls, 4), 1);
}

#[test]
fn a_voter_with_a_full_downlink_repeats_few_requests() {
    let mut pulls = Pulls::new(QUORUMS);
    let cut = Arc::new(Cut {
        proposal: build_proposal(),
        ranges: vec![build_content(2, 1).range],
        credit_bytes: 0,
    });
    (1..=8).for_each(|height| pulls.insert_cut((height, Hash::ZERO), Arc::clone(&cut), None, 0));
    let count_requests = |step: u64| {
        take_requests(&mut pulls, Timing { inbound_queue_us: 200_000, ..build_timing(step * 10_000) }).len()
    };
    // In 3 s, one request for each block, and two more for the first.
    assert_eq!((0..300).map(count_requests).sum::<usize>(), 8 + 2);
}

#[test]
fn a_pulled_range_counts_only_from_an_asked_source_with_its_length_and_signatures() {
    let RangeContent { range, batches, .. } = build_content(2, 1);
    let forged = CONSORTIUM.build_batch(2, "a", &[(3, 1)]).sign(&CONSORTIUM.secrets[1].payment_key);
    // The sender, its batches, the result, and whether the cut is then complete. Only the leader has been asked.
    for (sender, batches, expected, is_complete) in [
        (LEADER, batches.clone(), Ok(()), true),
        (3, batches, Ok(()), false),
        (LEADER, vec![build_batch(2, "a", 2)], Err(InvalidRange), false),
        (LEADER, vec![forged], Err(InvalidRange), false),
    ] {
        let (mut pulls, lanes) = (build_lacking_pulls(&[]), build_lanes());
        take_requests(&mut pulls, build_timing(STEP_US));
        let response = PullResponse { height: KEY.0, hash: KEY.1, ranges: vec![(range, batches)] };
        assert_eq!(pulls.handle_response(get_bank(sender), &response, &lanes, &build_ledger()), expected);
        assert_eq!(pulls.find_complete_cut(&lanes, |_| true).is_some(), is_complete, "{sender}");
    }
}
