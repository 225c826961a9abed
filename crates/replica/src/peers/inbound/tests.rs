use super::*;
use crate::{
    Progress,
    peers::fragments::split_message,
    testing::{Fixture, get_bank},
};

/// A debt that takes one second to repay, beyond the burst.
const EXCESS_BYTES: usize = (1 << 20) + 128_000;

fn build_filter() -> InboundFilter {
    let mut filter = InboundFilter::default();
    [1, 2, 9].into_iter().for_each(|index| filter.add_peer(get_bank(index)));
    filter
}

fn build_sender() -> Sender {
    Sender { bank: get_bank(1), is_voter: true, is_leader: false, committed_bytes: 0 }
}

fn list_durations_us(outputs: Vec<Output>) -> Vec<u64> {
    let get_duration_us = |output| match output {
        Output::Throttle { duration_us, .. } => duration_us,
        other => panic!("expected a throttle, got {other:?}"),
    };
    outputs.into_iter().map(get_duration_us).collect()
}

/// Returns the fragments of a message of about 100 kB.
fn build_fragments() -> Vec<Fragment> {
    let batch = Fixture::new(4, 1).consortium.sign_batch(0, "large", &[(1, 1); 1_000]);
    let work = vec![crate::Work::Item(meridel_types::Item::Batch(batch)); 10];
    let get_fragment = |message| match message {
        Message::Fragment(fragment) => Fragment::clone(&fragment),
        _ => panic!("the message is too small to be split"),
    };
    split_message(Message::Forward { work, is_overdue: false }).into_iter().map(get_fragment).collect()
}

#[test]
fn only_an_unrefunded_excess_of_a_follower_is_throttled() {
    // Whether the sender leads at the charge, the refund, the leader at the end of the turn, and the throttles.
    let cases: [(bool, usize, usize, &[u64]); 5] = [
        (false, 0, 2, &[1_000_000]),
        (false, 127_000, 2, &[MIN_THROTTLE_US]),
        (false, 128_001, 2, &[]),
        (false, 0, 1, &[]),
        (true, 0, 2, &[]),
    ];
    for (is_leader, refund_bytes, leader, expected_us) in cases {
        let mut filter = build_filter();
        assert!(filter.charge_bytes(
            Sender { is_leader, ..build_sender() },
            Channel::Control,
            EXCESS_BYTES,
            0
        ));
        filter.refund_bytes(get_bank(1), Channel::Control, refund_bytes);
        assert_eq!(list_durations_us(filter.poll_throttles(get_bank(leader), 0)), expected_us);
        assert_eq!(filter.charge_bytes(build_sender(), Channel::Control, 0, 1), expected_us.is_empty());
        assert!(filter.charge_bytes(build_sender(), Channel::Payload, 0, 1));
    }
}

#[test]
fn a_view_or_enough_skipped_traffic_ends_a_throttle() {
    type Case = (fn(&mut InboundFilter) -> Vec<Output>, &'static [u64]);
    let cases: [Case; 4] = [
        (|filter| filter.release_leader(get_bank(1), 1), &[0]),
        (|filter| filter.release_leader(get_bank(2), 1), &[]),
        (|filter| filter.credit_skipped_traffic(&[get_bank(1)], 128_001, 1), &[0]),
        (|filter| filter.credit_skipped_traffic(&[get_bank(1)], 100_000, 1), &[]),
    ];
    for (apply_event, expected_us) in cases {
        let mut filter = build_filter();
        filter.charge_bytes(build_sender(), Channel::Control, EXCESS_BYTES, 0);
        filter.poll_throttles(get_bank(2), 0);
        assert_eq!(list_durations_us(apply_event(&mut filter)), expected_us);
        assert_eq!(filter.charge_bytes(build_sender(), Channel::Control, 0, 2), !expected_us.is_empty());
    }
}

#[test]
fn only_the_payload_of_a_voter_earns_from_committed_bytes() {
    for (is_voter, channel, expected_count) in
        [(true, Channel::Payload, 0), (true, Channel::Control, 1), (false, Channel::Payload, 1)]
    {
        let (mut filter, sender) = (build_filter(), Sender { is_voter, ..build_sender() });
        filter.charge_bytes(sender, channel, EXCESS_BYTES, 0);
        filter.charge_bytes(Sender { committed_bytes: 256_002, ..sender }, channel, 0, 0);
        assert_eq!(filter.poll_throttles(get_bank(2), 0).len(), expected_count, "{is_voter} {channel:?}");
    }
}

#[test]
fn only_the_routine_messages_of_a_voter_are_discounted() {
    let fixture = Fixture::new(4, 1);
    let vote = Message::Vote(Box::new(fixture.consortium.build_proof(1).first.into()));
    let ping = Message::Ping { id: 0, progress: Progress::default() };
    for (message, is_from_voter, expected) in
        [(&vote, true, true), (&vote, false, false), (&ping, true, false)]
    {
        let full_bytes = message.compute_encoded_length() + MESSAGE_COSTS[0];
        assert_eq!(compute_cost_bytes(message, is_from_voter, 4) < full_bytes, expected, "{message:?}");
    }
}

#[test]
fn fragments_give_their_message_or_discarded_bytes() {
    let (epoch, fragments, mut filter) = (Fixture::new(4, 1).epoch, build_fragments(), build_filter());
    let (last, others) = fragments.split_last().unwrap();
    for fragment in others {
        assert!(matches!(filter.push_fragment(get_bank(1), fragment, &epoch, 0), Reassembly::Incomplete));
    }
    let is_receiving = |now_us| filter.is_receiving_from(get_bank(1), now_us);
    assert_eq!([RECEIVING_TIMEOUT_US - 1, RECEIVING_TIMEOUT_US].map(is_receiving), [true, false]);
    let result = filter.push_fragment(get_bank(1), last, &epoch, 0);
    assert!(matches!(result, Reassembly::Complete(Message::Forward { .. })));
    let result = filter.push_fragment(get_bank(1), last, &epoch, 0);
    assert!(matches!(result, Reassembly::Discarded { byte_count, .. } if byte_count == last.bytes.len()));
}

#[test]
fn beyond_the_limit_members_without_a_vote_lose_their_fragments_first() {
    let (epoch, fragments, mut filter) = (Fixture::new(4, 1).epoch, build_fragments(), build_filter());
    for (index, fragment_count) in [(1, 3), (2, 2), (9, 1)] {
        fragments[..fragment_count]
            .iter()
            .for_each(|part| _ = filter.push_fragment(get_bank(index), part, &epoch, 0));
    }
    // The limit in fragments, and the bank whose message is dropped.
    for (max_count, expected) in [(6, None), (5, Some(9)), (4, Some(1)), (2, None)] {
        let bank = match filter.limit_incomplete_messages(&epoch, max_count * fragments[0].bytes.len()) {
            Reassembly::Discarded { bank, .. } => Some(bank),
            _ => None,
        };
        assert_eq!(bank, expected.map(get_bank), "{max_count} fragments");
    }
}
