use std::{collections::BTreeSet, sync::Arc};

use meridel_types::{BankId, Hash, Header, Rank, Statement, StatementKind, VoterIndex};

use super::{
    activity::Activity,
    collector::{Collector, Member},
    deliveries::{Deliveries, DeliveryOutput, RepairContext, Votes},
    groups::{Content, Groups},
    relay_selection::{Candidate, Members, RelaySelection},
    return_paths::ReturnPaths,
    survey::SiteSurvey,
};
use crate::{
    Message, Relayed, Vote,
    testing::{Fixture, get_bank},
};

const RANK: Rank = Rank { view: 0, height: 1 };
const STATEMENT: Statement = Statement {
    chain_id: Hash::ZERO,
    epoch: 0,
    view: 0,
    height: 1,
    kind: StatementKind::Prepare,
    block_hash: Hash::ZERO,
};

fn list_banks(indexes: impl IntoIterator<Item = usize>) -> Vec<BankId> {
    indexes.into_iter().map(get_bank).collect()
}

fn find_index(bank: BankId) -> usize {
    (0..100).position(|index| get_bank(index) == bank).unwrap()
}

#[test]
fn a_voter_is_active_for_four_certificates_after_its_last_vote() {
    let (membership, mut activity) = (Fixture::new(4, 1).epoch.membership, Activity::default());
    assert!(activity.is_active(get_bank(3)));
    activity.record_certificate(&membership, [0, 1].into_iter().collect());
    activity.record_vote(0, 2);
    activity.record_vote(1, 3);
    for expected in [[true, true, true, false]; 4].into_iter().chain([[true, false, false, false]]) {
        assert_eq!([0, 1, 2, 3].map(|index| activity.is_active(get_bank(index))), expected);
        activity.record_certificate(&membership, [0].into_iter().collect());
    }
}

#[test]
fn a_relay_waits_for_active_voters_only() {
    // Voter 0 is the relay, and voter 9 is silent. Each vote has its time in ms. The wait is 16 ms.
    type Case<'a> = (&'a [(u64, std::ops::Range<VoterIndex>)], &'a [(u64, usize)]);
    let cases: [Case; 6] = [
        (&[(0, 0..1), (30, 1..9)], &[(30, 9)]),
        (&[(0, 0..1)], &[]),
        (&[(0, 0..5)], &[(16, 5)]),
        (&[(0, 0..8), (1, 8..9)], &[(1, 9)]),
        (&[(0, 0..8), (5, 8..9)], &[(2, 8), (5, 1)]),
        (&[(0, 0..9), (5, 8..12)], &[(0, 9), (5, 1)]),
    ];
    for (votes, expected) in cases {
        let (mut collector, mut aggregates) = (Collector::default(), Vec::new());
        let active = (1..9).map(|voter| (voter, Member::Active));
        collector.add_members(STATEMENT, active.chain([(0, Member::Relay), (9, Member::Silent)]));
        for time_ms in 0..60 {
            for voter in votes.iter().filter(|vote| vote.0 == time_ms).flat_map(|vote| vote.1.clone()) {
                collector.record_vote(voter, &STATEMENT, 1000 * time_ms, 512_000);
            }
            let due = collector.take_due_votes(1000 * time_ms, |_, _| true);
            aggregates.extend(due.iter().map(|votes| (time_ms, votes.voters.len())));
        }
        assert_eq!(aggregates, expected, "{votes:?}");
    }
}

#[test]
fn a_relay_sends_each_member_a_block_once_and_serves_two_groups_at_most() {
    let mut groups = Groups::default();
    for (requested, expected) in [(1..4, 1..4), (2..5, 4..5), (5..8, 5..7), (8..9, 0..0)] {
        let recipients = groups.take_new_recipients(RANK, Content::Block, list_banks(requested), 3);
        assert_eq!(recipients, list_banks(expected));
    }
    assert_eq!(groups.list_exchange_members(RANK), []);
    groups.record_peers(RANK, list_banks([9]));
    assert_eq!(groups.list_exchange_members(RANK), list_banks(1..7));
    assert_eq!([RANK, RANK].map(|rank| groups.raise_commit_rank(rank)), [true, false]);
}

#[test]
fn only_a_repeated_request_gets_a_vote_again() {
    let signature = Fixture::new(4, 1).consortium.secrets[0].voting_key.sign(&Hash::ZERO);
    let vote = Vote::from(meridel_types::SignedStatement { statement: STATEMENT, signature });
    let [leader, relay] = [1, 2].map(get_bank);
    for (requester, expected_recipient, expected_repeats) in
        [(Some(relay), relay, [true, true]), (None, leader, [false, true])]
    {
        let mut paths = ReturnPaths::default();
        let request =
            |paths: &mut ReturnPaths, bank| paths.record_request(bank, RANK, STATEMENT.kind).is_some();
        assert!(!requester.is_some_and(|bank| request(&mut paths, bank)));
        assert_eq!(paths.record_vote(vote, leader), [expected_recipient]);
        assert_eq!([leader; 2].map(|bank| request(&mut paths, bank)), expected_repeats);
    }
}

#[test]
fn a_node_pings_each_new_peer_again_and_then_reports_its_site_to_the_leader_first() {
    let (mut survey, voters) = (SiteSurvey::default(), list_banks((0..21).filter(|index| *index != 10)));
    voters.iter().for_each(|bank| survey.record_connection(*bank, 0));
    let mut take_messages = |site: Option<usize>, time_ms: u64| {
        let messages =
            survey.take_messages((get_bank(10), site.map(get_bank)), &voters, get_bank(9), 1000 * time_ms);
        [messages.pinged, messages.informed]
            .map(|banks| BTreeSet::from_iter(banks.into_iter().map(find_index)))
    };
    assert_eq!(take_messages(None, 300), [BTreeSet::new(), BTreeSet::new()]);
    assert_eq!(take_messages(Some(0), 350), [(0..6).chain(11..21).collect(), BTreeSet::new()]);
    assert_eq!(take_messages(Some(0), 400), [(6..10).collect(), (11..21).chain([0, 9]).collect()]);
    assert_eq!(take_messages(Some(0), 450), [BTreeSet::new(), (1..9).collect()]);
    assert_eq!(take_messages(Some(0), 500), [BTreeSet::new(), BTreeSet::new()]);
}

/// Banks 1 to 12, at three sites of four.
#[derive(Default)]
struct TestCluster {
    inactive: Vec<usize>,
    voted: Vec<usize>,
}

impl Members for TestCluster {
    fn find_candidate(&self, bank: BankId) -> Option<Candidate> {
        Some(Candidate { round_trip_us: None, is_active: !self.inactive.contains(&find_index(bank)) })
    }

    fn get_site(&self, bank: BankId) -> Option<BankId> {
        Some(get_bank((find_index(bank) - 1) / 4))
    }

    fn compute_slow_round_trip_us(&self, _nearest_us: u64) -> u64 {
        0
    }
}

impl Votes for TestCluster {
    fn has_vote(&self, bank: BankId, _rank: Rank, _kind: StatementKind) -> Option<bool> {
        Some(self.voted.contains(&find_index(bank)))
    }

    fn is_certified(&self, _rank: Rank, _kind: StatementKind) -> bool {
        false
    }

    fn estimate_wait_us(&self, _payload_bytes: u64) -> u64 {
        0
    }
}

#[test]
fn relays_take_turns_but_after_a_repair_only_proven_ones_for_a_growing_time() {
    let (fixture, mut selection) = (Fixture::new(4, 1), RelaySelection::default());
    let header = fixture.build_proposal(0, fixture.get_root_key()).header;
    selection.record_delivery(get_bank(1));
    selection.record_lost_votes(get_bank(4), 3, true);
    // The height of a repair, that of the next block, and its expected relay.
    for (repair_height, height, expected) in [
        (None, 1, 1),
        (None, 16, 2),
        (Some(17), 32, 1),
        (Some(40), 64, 2),
        (Some(64), 112, 1),
        (None, 128, 3),
    ] {
        repair_height.into_iter().for_each(|height| selection.record_repair(height));
        let relay =
            selection.choose_relay(&list_banks(1..5), &Header { height, ..header }, &TestCluster::default());
        assert_eq!(relay, Some(get_bank(expected)), "{height}");
    }
}

/// Returns each relay, or `None` for the leader's own copies, with its recipients.
fn take_routes(deliveries: &mut Deliveries) -> Vec<(Option<usize>, Vec<usize>)> {
    let list_indexes = |banks: &[BankId]| Vec::from_iter(banks.iter().copied().map(find_index));
    let find_route = |output| match output {
        DeliveryOutput::Send(banks, Message::Relay(relay)) => {
            Some((Some(find_index(banks[0])), list_indexes(&relay.recipients)))
        }
        DeliveryOutput::Send(banks, _) => Some((None, list_indexes(&banks))),
        DeliveryOutput::Count(_) => None,
    };
    deliveries.take_outputs().into_iter().filter_map(find_route).collect()
}

#[test]
fn a_silent_group_is_served_by_a_working_relay_and_then_directly() {
    let mut fixture = Fixture::new(13, 3);
    let key = fixture.insert_block(0, fixture.get_root_key(), 0);
    let block = Relayed::Proposal(Arc::clone(&fixture.chain.find_block(key).unwrap().proposal));
    let mut cluster = TestCluster { inactive: vec![5], voted: (5..13).collect() };
    let mut deliveries = Deliveries::default();
    deliveries.send_message(block, list_banks(1..13), (3, true), &cluster, 0);
    let working = [(Some(6), vec![5, 7, 8]), (Some(9), vec![10, 11, 12])];
    assert_eq!(take_routes(&mut deliveries), [&[(Some(1), vec![2, 3, 4])], &working[..]].concat());
    let accepts = |signers: &[usize]| {
        deliveries.accepts_aggregate(get_bank(6), RANK, signers.iter().copied().map(get_bank))
    };
    assert_eq!([accepts(&[5, 6]), accepts(&[5, 10])], [true, false]);

    let mut repairs = Vec::new();
    for time_ms in 0..1_000 {
        let context = RepairContext {
            now_us: 1000 * time_ms,
            timeout_us: 500_000,
            prepare_us: 0,
            distance_us: 30_000,
            certified_us: 0,
            committed_us: 0,
            min_rank: Rank::default(),
            is_behind_first_block: false,
        };
        if let Ok(delivery) = deliveries.take_due_delivery(&context, &cluster, &cluster) {
            deliveries.repair_delivery(delivery, &cluster, &cluster, context.now_us);
            repairs.push((time_ms, take_routes(&mut deliveries)));
            cluster.voted.push(2);
        }
    }
    assert_eq!(repairs, [(100, vec![(Some(6), vec![2, 3, 4, 1])]), (230, vec![(None, vec![3, 4, 1])])]);

    // The certificate takes the newest route of each member.
    let certificate = Relayed::Certificate(fixture.certify_block(StatementKind::Prepare, key).to_arc());
    deliveries.send_message(certificate, list_banks(1..13), (3, true), &cluster, 0);
    let repaired = [(Some(6), vec![2]), (None, vec![3, 4, 1])];
    assert_eq!(take_routes(&mut deliveries), [working, repaired].concat());
}

/// The relays have answered a block when the leader repeats the view's first block directly.
#[test]
fn a_delivery_is_timed_again_after_it_has_waited_behind_the_first_block() {
    let mut fixture = Fixture::new(13, 3);
    let key = fixture.insert_block(0, fixture.get_root_key(), 0);
    let block = Relayed::Proposal(Arc::clone(&fixture.chain.find_block(key).unwrap().proposal));
    let cluster = TestCluster { inactive: Vec::new(), voted: (5..13).collect() };
    let mut deliveries = Deliveries::default();
    deliveries.send_message(block, list_banks(1..13), (3, true), &cluster, 0);
    let due_ms = (0..1_000).find(|time_ms| {
        let context = RepairContext {
            now_us: 1000 * time_ms,
            timeout_us: 500_000,
            prepare_us: 0,
            distance_us: 30_000,
            certified_us: 0,
            committed_us: 0,
            min_rank: Rank::default(),
            is_behind_first_block: (10..=200).contains(time_ms),
        };
        deliveries.take_due_delivery(&context, &cluster, &cluster).is_ok()
    });
    assert_eq!(due_ms, Some(300));
}
