use meridel_types::Hash;

use super::support::*;
use crate::{
    SizeClass,
    data_path::{
        carrier::{Carrier, MIN_SHARE_BYTES, SkipCause},
        lane_capacity::LaneCapacity,
        lanes::Lanes,
        outbox::{EntryId, Outbox, Reliability, Route},
        pacing::Pacing,
        packets::{LaneSchedule, Packets},
    },
};

/// The components of bank 0, with empty lanes.
struct Fixture {
    outbox: Outbox,
    lanes: Lanes,
    carrier: Carrier,
    pacing: Pacing,
}

impl Fixture {
    fn new() -> Self {
        let own_index = build_context(1, true, 0).find_voter(get_bank(0));
        Self {
            outbox: Outbox::new(get_bank(0)),
            lanes: Lanes::new(0, QUORUMS, own_index, Hash::ZERO),
            carrier: Carrier::default(),
            pacing: Pacing::new(QUORUMS, true),
        }
    }
}

#[test]
fn routes_prefer_the_own_lane_and_then_near_and_reliable_ones() {
    // What is known against bank 2, which alone is near, whether it is connected, and the carriers by their cost.
    let cases: [(_, _, &[usize]); 4] = [
        (Reliability::Reliable, true, &[0, 2, 1, 3]),
        (Reliability::Unreliable, true, &[0, 1, 3, 2]),
        (Reliability::Unusable, true, &[0, 1, 3]),
        (Reliability::Reliable, false, &[0, 1, 3]),
    ];
    for (reliability, is_connected, expected) in cases {
        let Fixture { mut outbox, lanes, carrier, pacing } = Fixture::new();
        let mut peers = TestPeers::default();
        peers.near.push(get_bank(2));
        peers.disconnected.extend((!is_connected).then_some(get_bank(2)));
        let rate_owner = |bank, _| if bank == get_bank(2) { reliability } else { Reliability::Reliable };
        let capacity = LaneCapacity { lanes: &lanes, carrier: &carrier, pacing: &pacing };
        let mut routes = outbox.list_lane_routes(
            SizeClass::Small,
            &capacity,
            rate_owner,
            &peers,
            &build_context(1, true, 0),
        );
        routes.sort_by_key(|route| (route.cost_bytes, route.carrier));
        assert!(
            routes.iter().map(|route| route.carrier).eq(expected.iter().copied().map(get_bank)),
            "{routes:?}"
        );
    }
}

#[test]
fn a_bank_with_a_backlog_grants_handoffs_only_to_members_without_a_vote() {
    // Whether a small batch waits, the recipient, and its small and large grant. Bank 4 is no voter.
    for (has_backlog, recipient, expected) in
        [(false, 1, [MIN_SHARE_BYTES; 2]), (true, 1, [0, MIN_SHARE_BYTES]), (true, 4, [MIN_SHARE_BYTES; 2])]
    {
        let Fixture { mut outbox, lanes, carrier, pacing } = Fixture::new();
        if has_backlog {
            let batch = build_batch(0, "a", 1);
            outbox.insert_batch(EntryId::from_batch(&batch), batch, false, 0);
        }
        let capacity = LaneCapacity { lanes: &lanes, carrier: &carrier, pacing: &pacing };
        let statuses = capacity.build_statuses(get_bank(recipient), &outbox, &build_context(1, true, 0));
        assert_eq!(statuses.map(|status| status.handoff_bytes), expected, "{has_backlog} {recipient}");
    }
}

#[test]
fn a_skipped_batch_is_answered_parked_or_placed_again() {
    let committed = Committed::new(&[build_batch(0, "committed", 1)]);
    // The batch, why a block has skipped it, the expected answer, and whether it is in the backlog again.
    for (batch, cause, expected, is_repeated) in [
        (build_batch(0, "a", 1), SkipCause::Other, "", true),
        (build_batch(0, "a", 1), SkipCause::DebtorAllowance, "", true),
        (build_batch(0, "committed", 1), SkipCause::Other, "Duplicate", false),
        (build_successor("a", "committed"), SkipCause::MissingPredecessor, "", true),
        (build_successor("a", "unknown"), SkipCause::MissingPredecessor, "", false),
    ] {
        let (mut outbox, mut actions) = (Outbox::new(get_bank(0)), Vec::new());
        outbox.insert_batch(EntryId::from_batch(&batch), batch.clone(), false, 0);
        outbox.place_batches(
            SizeClass::Small,
            vec![Route { carrier: get_bank(1), cost_bytes: 0, grant_bytes: 1 }],
            0,
        );
        outbox.resolve_skip(&batch, cause, &committed.build_checker(), 1_000, &mut actions).unwrap();
        let result = (describe_actions(&actions), outbox.has_backlog(SizeClass::Small));
        assert_eq!(result, (expected.into(), is_repeated), "{} {cause:?}", batch.batch_id);
        assert_eq!((outbox.get_batch_count(), outbox.list_carriers().len()), (expected.is_empty().into(), 0));
    }
}

#[test]
fn only_a_small_handoff_waits_for_the_next_packet() {
    // Whether there are lanes, the carrier, the transfers, and when the packet after one at time 0 is due.
    for (has_lanes, carrier, transfer_count, expected_us) in [
        (true, 1, 1, Some(15_000)),
        (true, 2, 1, Some(4_000)),
        (false, 1, 1, Some(300)),
        (true, 1, LARGE_TRANSFER_COUNT, None),
    ] {
        let (mut packets, mut lanes, mut peers) =
            (Packets::default(), Fixture::new().lanes, TestPeers::default());
        peers.near.push(get_bank(2));
        let (context, carrier) = (build_context(1, has_lanes, 0), get_bank(carrier));
        packets.schedule_packet(carrier, 0);
        packets.take_due_messages(&mut lanes, get_bank(1), &context);
        let message =
            packets.hand_off_batch(carrier, build_batch(0, "a", transfer_count), 10_000, &peers, &context);
        assert_eq!((packets.find_deadline_us(), message.is_none()), (expected_us, expected_us.is_some()));
    }
}

#[test]
fn own_lane_data_goes_to_every_voter_and_acknowledgments_to_the_leader() {
    let (mut packets, mut lanes) = (Packets::default(), Fixture::new().lanes);
    lanes.append_batch(build_batch(0, "a", 1), 0);
    let context = build_context(1, true, 1_000_000);
    let schedule = LaneSchedule { block_interval_us: 10_000, leader: get_bank(1), takes_lane_data: true };
    packets.schedule_lane_packets(&mut lanes, schedule, &TestPeers::default(), &context);
    let (actions, statuses) = packets.take_due_messages(&mut lanes, schedule.leader, &context);
    assert_eq!(describe_actions(&actions), "Acknowledgments to 1, LaneData to 123");
    assert_eq!(Vec::from_iter(statuses.iter().map(|(_, status)| status.needs_reply)), [true; 3]);
}
