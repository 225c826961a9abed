use meridel_consensus::BlockRef;
use meridel_types::{Hash, Item, Payload};

use super::support::*;
use crate::{Cut, LaneId, LaneRange, SizeClass, data_path::lanes::Lanes, testing::Fixture};

#[test]
fn a_cut_must_extend_its_parent_with_the_markers_of_its_header_and_signed_batches() {
    let fixture = Fixture::new(4, 1);
    let forged = CONSORTIUM.build_batch(0, "a", &[(1, 1)]).sign(&CONSORTIUM.secrets[1].payment_key);
    let parent: BlockRef = fixture.chain.root;
    // The cut's view and parent height, whether it is justified, its markers and batch, and whether it passes.
    for (view, parent_height, is_justified, marker_count, batch, expected) in [
        (0, 0, false, 0, build_batch(0, "a", 1), true),
        (0, 1, false, 0, build_batch(0, "a", 1), false),
        (1, 0, false, 0, build_batch(0, "a", 1), false),
        (1, 0, true, 0, build_batch(0, "a", 1), true),
        (0, 0, false, 1, build_batch(0, "a", 1), false),
        (0, 0, false, 0, forged, false),
    ] {
        let mut proposal = fixture.build_proposal(view, (parent_height, parent.get_hash()));
        proposal.header.read_count = marker_count;
        proposal.payload = Payload { items: vec![Item::Batch(batch)], read_markers: Vec::new() };
        let cut = Cut { proposal, ranges: Vec::new(), credit_bytes: 0 };
        let is_well_formed = cut.is_well_formed(&parent, is_justified, &fixture.chain.ledger);
        assert_eq!(is_well_formed, expected, "{view} {parent_height} {is_justified} {marker_count}");
    }
}

#[test]
fn the_ranges_and_the_inline_work_of_a_cut_share_one_limit() {
    let (fixture, lanes) = (Fixture::new(4, 1), Lanes::new(0, QUORUMS, Some(0), Hash::ZERO));
    // The length of each of two ranges, the transfers of an inline batch, and whether the cut is within 7 MiB.
    for (length, transfer_count, expected) in
        [(3_660_000, 1, true), (3_660_000, 4 * LARGE_TRANSFER_COUNT, false), (u64::MAX, 1, false)]
    {
        let mut proposal = fixture.build_proposal(0, fixture.get_root_key());
        proposal.payload.items.push(Item::Batch(build_batch(0, "a", transfer_count)));
        let ranges =
            vec![LaneRange { lane: LaneId::new(1, SizeClass::Small), start: 1, length, checksum: 0 }; 2];
        assert_eq!(
            Cut { proposal, ranges, credit_bytes: 0 }.is_bounded(&lanes),
            expected,
            "{length} {transfer_count}"
        );
    }
}
