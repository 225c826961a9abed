use meridel_ledger::BatchRecords;
use meridel_types::{Item, encode, testing::TEST_TIME_MS};

use super::*;
use crate::{
    LaneData,
    data_path::{component_tests::support::*, load_meter::LoadMeter},
};

const OWNER: usize = 0;
const LEADER: usize = 1;
const SALT: Hash = Hash([9; 32]);
const LIMITS: CutLimits = CutLimits {
    credit_bytes: 1 << 20,
    optimistic_bytes: 16 << 10,
    block_bytes: 1 << 20,
    prepare_us: 30_000,
    view_started_us: 0,
};

fn build_lanes(own_index: usize) -> Lanes {
    Lanes::new(0, QUORUMS, Some(own_index), Hash([own_index as u8 + 1; 32]))
}

/// Returns a batch with `transfer_count` transfers for each character.
fn build_batches(ids: &str, transfer_count: usize) -> Vec<SignedBatch> {
    ids.chars().map(|id| build_batch(0, &id.to_string(), transfer_count)).collect()
}

fn build_owner(batches: &[SignedBatch]) -> Lanes {
    let mut owner = build_lanes(OWNER);
    batches.iter().for_each(|batch| owner.append_batch(batch.clone(), 0));
    owner
}

/// Returns a lane that starts at position 1.
fn build_data(batches: &[SignedBatch]) -> LaneData {
    let (class, bytes) = (SizeClass::from_batch(&batches[0]), batches.iter().flat_map(encode).collect());
    LaneData { epoch: 0, class, start: 1, prefix_hash: Some(Hash::ZERO), bytes }
}

/// Returns the new bytes, and the wasted ones.
fn receive_data(lanes: &mut Lanes, data: &LaneData) -> (usize, u64) {
    lanes.receive_data(OWNER, data, 0)
}

/// Returns the number of rejections.
fn run_jobs(lanes: &mut Lanes) -> usize {
    let mut rejection_count = 0;
    while lanes.has_unverified_batches() {
        for job in lanes.take_jobs(&build_ledger()) {
            rejection_count += lanes.finish_job(job.run(), 0).len();
        }
    }
    rejection_count
}

fn build_receiver(own_index: usize, batches: &[SignedBatch]) -> Lanes {
    let mut lanes = build_lanes(own_index);
    receive_data(&mut lanes, &build_data(batches));
    assert_eq!(run_jobs(&mut lanes), 0);
    lanes
}

fn get_lane(lanes: &Lanes, class: SizeClass) -> &Lane {
    &lanes.lanes[LaneId::new(OWNER, class).get_index()]
}

fn join_held_ids(lanes: &Lanes) -> String {
    join_ids(get_lane(lanes, SizeClass::Small).list_records(0).map(|record| &record.batch))
}

/// Returns the range of the held small batches at `indexes`.
fn build_range(lanes: &Lanes, indexes: std::ops::Range<usize>) -> LaneRange {
    let records = &Vec::from_iter(get_lane(lanes, SizeClass::Small).list_records(0))[indexes];
    let (start, last) = (records[0].get_start(), records[records.len() - 1]);
    let (lane, checksum) = (LaneId::new(OWNER, SizeClass::Small), compute_checksum(&last.hash, &SALT.0));
    LaneRange { lane, start, length: last.end - start, checksum }
}

fn build_status(received_end: u64, resolved_end: u64, echo_us: u64) -> Status {
    let lane = LaneStatus { received_end, resolved_end, ..LaneStatus::default() };
    Status { echo_us, lanes: Some([lane; 2]), ..Status::default() }
}

fn count_sent_bytes(owner: &mut Lanes, voter: usize, now_us: u64) -> u64 {
    owner.take_data(&[voter], now_us).iter().map(|(_, data)| data.bytes.len() as u64).sum()
}

fn join_cut_ids(contents: &[RangeContent]) -> String {
    join_ids(contents.iter().flat_map(|content| &content.batches))
}

#[test]
fn a_receiver_keeps_only_what_continues_the_lane() {
    let whole = build_data(&build_batches("abc", 1));
    let size = whole.bytes.len() / 3;
    // The byte offsets of each message, and the expected batches. Only offset 0 has a prefix hash.
    for (parts, expected) in [
        (vec![0..7, 7..3 * size], "abc"),
        (vec![0..size + 9, 2..2 * size + 1], "ab"),
        (vec![0..2 * size, 0..size], "ab"),
        (vec![0..size, 2 * size..3 * size], "a"),
        (vec![size..2 * size, 2 * size..3 * size], ""),
    ] {
        let mut lanes = build_lanes(LEADER);
        for part in parts {
            let (start, prefix_hash) = (1 + part.start as u64, whole.prefix_hash.filter(|_| part.start == 0));
            let data = LaneData { start, prefix_hash, bytes: whole.bytes[part].to_vec(), ..whole };
            assert_eq!((receive_data(&mut lanes, &data).1, run_jobs(&mut lanes)), (0, 0));
        }
        assert_eq!(join_held_ids(&lanes), expected);
    }
}

#[test]
fn extreme_positions_change_nothing() {
    for start in [1 << 62, u64::MAX] {
        let mut lanes = build_receiver(LEADER, &build_batches("a", 1));
        assert_eq!(
            receive_data(&mut lanes, &LaneData { start, ..build_data(&build_batches("b", 1)) }),
            (0, 0)
        );
        for owner in [0, u8::MAX] {
            let range = LaneRange {
                lane: LaneId { owner, class: SizeClass::Small },
                start,
                length: start,
                checksum: 0,
            };
            assert!(!lanes.has_range(&range, &SALT) && !lanes.is_verifying(&range));
            lanes.record_ordered(&[range]);
            lanes.record_committed(&[range]);
        }
        assert!(lanes.has_unordered_batches() && join_held_ids(&lanes) == "a");
    }
}

#[test]
fn verification_stops_at_the_first_invalid_batch() {
    let [first, valid, last] = <[_; 3]>::try_from(build_batches("abc", 1)).unwrap();
    for (middle, expected) in [
        (encode(&valid), ("abc", 0)),
        (encode(&SignedBatch::new((*valid).clone(), *first.get_signature())), ("a", 1)),
        (encode(&build_batch(0, "b", LARGE_TRANSFER_COUNT)), ("a", 1)),
        (vec![2, 0, 0, 0, 7, 7], ("a", 1)),
        (vec![0; 4], ("a", 1)),
        (vec![0xff; 4], ("a", 1)),
    ] {
        let (mut lanes, mut data) = (build_lanes(LEADER), build_data(std::slice::from_ref(&first)));
        data.bytes.extend(middle.into_iter().chain(encode(&last)));
        receive_data(&mut lanes, &data);
        let rejection_count = run_jobs(&mut lanes);
        assert_eq!((&*join_held_ids(&lanes), rejection_count), expected);
    }
}

#[test]
fn the_result_of_a_job_counts_only_for_the_lane_that_it_was_taken_from() {
    let restart_lane: fn(&mut Lanes) =
        |lanes| _ = receive_data(lanes, &LaneData { start: 9, ..build_data(&build_batches("b", 1)) });
    let enter_next_epoch: fn(&mut Lanes) = |lanes| {
        *lanes = Lanes::new(1, QUORUMS, Some(LEADER), SALT);
        receive_data(lanes, &build_data(&build_batches("b", 1)));
    };
    for (change_lane, expected) in
        [((|_| {}) as fn(&mut Lanes), "a"), (restart_lane, ""), (enter_next_epoch, "")]
    {
        let mut lanes = build_lanes(LEADER);
        receive_data(&mut lanes, &build_data(&build_batches("a", 1)));
        let job = lanes.take_jobs(&build_ledger()).remove(0);
        change_lane(&mut lanes);
        assert_eq!(lanes.finish_job(job.run(), 0), []);
        assert_eq!(join_held_ids(&lanes), expected);
    }
}

#[test]
fn a_restart_counts_as_waste_only_for_bytes_that_no_block_has_used() {
    for (used_count, expected_count) in [(1, 2), (3, 0)] {
        let mut lanes = build_receiver(LEADER, &build_batches("abc", 1));
        let size = build_range(&lanes, 0..1).length;
        let content = lanes.find_range(&build_range(&lanes, 0..used_count), &SALT).unwrap();
        lanes.record_assembly(&[content], &[], &SALT, 0);
        let restart = LaneData { start: 9, ..build_data(&build_batches("d", 1)) };
        assert_eq!(receive_data(&mut lanes, &restart), (size as usize, expected_count * size));
    }
}

#[test]
fn a_lane_that_ignores_its_credit_is_held_only_up_to_a_limit() {
    let (mut lanes, mut data) = (build_lanes(LEADER), build_data(&build_batches("a", 10_000)));
    let max_bytes = 2 * lanes.compute_max_unresolved_bytes(SizeClass::Large);
    let (mut sent_bytes, mut taken_bytes) = (0, 0);
    while sent_bytes < max_bytes + (1 << 20) {
        taken_bytes += receive_data(&mut lanes, &data).0 as u64;
        run_jobs(&mut lanes);
        sent_bytes += data.bytes.len() as u64;
        (data.start, data.prefix_hash) = (1 + sent_bytes, None);
    }
    let held_bytes = lanes.count_unresolved_bytes(LaneId::new(OWNER, SizeClass::Large));
    assert!((max_bytes / 2..=max_bytes).contains(&held_bytes), "{held_bytes}");
    assert_eq!(taken_bytes, held_bytes);
}

#[test]
fn a_range_is_found_only_in_the_version_that_its_checksum_names() {
    let lanes = build_receiver(LEADER, &build_batches("abc", 1));
    let range = build_range(&lanes, 1..3);
    for (range, salt, expected) in [
        (range, SALT, Some("bc")),
        (range, Hash([8; 32]), None),
        (LaneRange { length: range.length - 1, ..range }, SALT, None),
        (build_range(&build_receiver(LEADER, &build_batches("xbc", 1)), 1..3), SALT, None),
    ] {
        assert_eq!(
            lanes.find_range(&range, &salt).map(|content| join_ids(&content.batches)).as_deref(),
            expected
        );
    }
}

/// Orders and commits each of `steps` in a lane of four batches, and returns how many are unresolved.
fn count_unresolved_batches(steps: &[std::ops::Range<usize>]) -> u64 {
    let mut lanes = build_receiver(LEADER, &build_batches("abcd", 1));
    let (first, ranges) = (
        build_range(&lanes, 0..1),
        Vec::from_iter(steps.iter().map(|step| build_range(&lanes, step.clone()))),
    );
    for range in ranges {
        lanes.record_ordered(&[range]);
        lanes.record_committed(&[range]);
    }
    lanes.count_unresolved_bytes(first.lane) / first.length
}

#[test]
fn a_leader_cannot_make_a_lane_pass_over_a_batch() {
    for (steps, expected) in [([0..1, 1..3], 1), ([0..1, 2..4], 3), ([1..2, 2..4], 4)] {
        assert_eq!(count_unresolved_batches(&steps), expected, "{steps:?}");
    }
}

#[test]
fn a_range_that_closes_a_gap_resolves_the_lane() {
    for steps in [[1..2, 0..3, 3..4], [1..3, 0..3, 3..4], [2..3, 0..2, 2..4]] {
        assert_eq!(count_unresolved_batches(&steps), 0, "{steps:?}");
    }
}

#[test]
fn a_voter_keeps_batches_that_their_owner_calls_committed_until_a_block_has_used_them() {
    let mut lanes = build_receiver(LEADER, &build_batches("ab", 1));
    let content = lanes.find_range(&build_range(&lanes, 0..1), &SALT).unwrap();
    let status = Status {
        lanes: Some([LaneStatus { floor: u64::MAX, ..LaneStatus::default() }; 2]),
        ..Status::default()
    };
    lanes.record_status(OWNER, &status, 0);
    assert_eq!((&*join_held_ids(&lanes), lanes.has_unordered_batches()), ("ab", false));
    lanes.record_assembly(std::slice::from_ref(&content), &[], &SALT, 0);
    lanes.record_committed(&[content.range]);
    assert_eq!(join_held_ids(&lanes), "b");
}

#[test]
fn the_send_window_follows_a_quorum_unless_a_cut_names_the_data() {
    // The voters that acknowledge the first window, whether a cut names the batch, and whether voter 1 gets more.
    for (voters, is_named, expected) in [
        (&[][..], false, false),
        (&[1], false, false),
        (&[2, 3], false, false),
        (&[1, 2], false, true),
        (&[], true, true),
    ] {
        let mut owner = build_owner(&build_batches("a", 2_000));
        let (start, window_bytes) =
            (get_lane(&owner, SizeClass::Large).get_start(), owner.get_window_bytes(SizeClass::Large));
        for _ in 0..4 {
            assert_eq!([1, 2, 3].map(|voter| count_sent_bytes(&mut owner, voter, 0)), [window_bytes / 4; 3]);
        }
        voters
            .iter()
            .for_each(|&voter| owner.record_status(voter, &build_status(start + window_bytes, 0, 0), 1));
        owner.senders[1].count_acknowledgments(QUORUMS);
        let lane = LaneId::new(OWNER, SizeClass::Large);
        let range = LaneRange { lane, start, length: owner.count_unresolved_bytes(lane), checksum: 0 };
        owner.record_cut(is_named.then_some(range).as_slice());
        assert_eq!(count_sent_bytes(&mut owner, 1, 2) > 0, expected, "{voters:?} {is_named}");
    }
}

#[test]
fn an_owner_believes_a_commit_only_from_more_than_f_voters() {
    for (voters, has_work) in [(&[1][..], true), (&[1, 2], false)] {
        let mut owner = build_owner(&build_batches("a", 1));
        let end = get_lane(&owner, SizeClass::Small).get_received_end();
        owner.take_data(&[1, 2, 3], 0);
        voters.iter().for_each(|&voter| owner.record_status(voter, &build_status(end, end, 0), 1));
        owner.update_window(0, &build_timing(1));
        assert_eq!(owner.has_own_work(), has_work);
    }
}

/// Returns how often a peer gets the lane in 200 ms, if it sends `statuses` in each millisecond.
fn count_copies(statuses: &[Status]) -> usize {
    let mut owner = build_owner(&build_batches("a", 1));
    let is_sent = |now_us: &u64| {
        statuses.iter().for_each(|status| owner.record_status(1, status, *now_us));
        count_sent_bytes(&mut owner, 1, *now_us) > 0
    };
    (0..200_000).step_by(1_000).filter(is_sent).count()
}

#[test]
fn only_a_status_that_follows_the_data_shows_a_loss_and_at_most_every_100_ms() {
    assert_eq!([0, u64::MAX].map(|echo_us| count_copies(&[build_status(0, 0, echo_us)])), [1, 3]);
    assert_eq!(count_copies(&[Status::default()]), 0, "a paused peer gets data");
}

#[test]
fn a_peer_that_toggles_its_pause_gets_no_more_copies_than_one_that_claims_losses() {
    let copy_count = count_copies(&[Status::default(), build_status(0, 0, 0)]);
    assert!((1..=3).contains(&copy_count), "{copy_count} copies");
}

#[test]
fn an_own_lane_is_limited_by_the_credit_but_never_below_the_least() {
    // The batches of about 2 kB, the credit, and whether another fits.
    for (ids, credit_bytes, expected) in
        [("a", 0, true), ("abcdefgh", 0, false), ("abcdefgh", 64 << 10, true)]
    {
        let owner = build_owner(&build_batches(ids, 100));
        assert_eq!(SizeClass::ALL.map(|class| owner.has_capacity(class, credit_bytes)), [expected, true]);
    }
}

#[test]
fn an_owner_times_the_leader_only_for_what_a_quorum_holds() {
    for (voters, is_ordered, expected) in
        [(&[1][..], false, None), (&[1, 2], false, Some(7)), (&[1, 2], true, None)]
    {
        let mut owner = build_owner(&build_batches("ab", 1));
        let range = build_range(&owner, 0..2);
        owner.take_data(&[1, 2, 3], 0);
        voters.iter().for_each(|&voter| owner.record_status(voter, &build_status(range.get_end(), 0, 0), 0));
        owner.update_window(0, &build_timing(0));
        owner.measure_wait_us(SizeClass::Small, 0);
        owner.record_ordered(is_ordered.then_some(range).as_slice());
        assert_eq!(owner.measure_wait_us(SizeClass::Small, 7), expected);
    }
}

#[test]
fn acknowledgments_repeat_only_for_a_new_leader_or_after_an_interval() {
    let mut lanes = build_receiver(3, &build_batches("a", 1));
    for (leader, now_us, expected) in
        [(1, 0, true), (1, 1, false), (2, 2, true), (2, REPEAT_INTERVAL_US + 2, true)]
    {
        assert_eq!(lanes.take_acknowledgments(leader, now_us).is_some(), expected, "{leader} {now_us}");
    }
}

/// Voters 2 and 3 hold `acknowledged`.
fn record_acknowledgments(cutter: &mut Cutter, transfer_count: usize, acknowledged: [&str; 2], now_us: u64) {
    for (voter, ids) in std::iter::zip(2.., acknowledged).filter(|(_, ids)| !ids.is_empty()) {
        let mut holder = build_receiver(voter, &build_batches(ids, transfer_count));
        cutter.record_acknowledgments(voter, &holder.take_acknowledgments(LEADER, 0).unwrap(), now_us);
    }
}

/// Returns a leader that holds `ids`.
fn build_leader(ids: &str, transfer_count: usize, acknowledged: [&str; 2]) -> (Lanes, Cutter) {
    let lanes = build_receiver(LEADER, &build_batches(ids, transfer_count));
    let mut cutter = Cutter::new(&lanes);
    record_acknowledgments(&mut cutter, transfer_count, acknowledged, 0);
    (lanes, cutter)
}

#[test]
fn a_cut_names_what_a_quorum_holds_and_a_little_more_of_a_prompt_small_lane() {
    // Four batches of 150 transfers are within the optimistic bytes. The expected batches are last.
    for (transfer_count, acknowledged, now_us, expected) in [
        (150, ["", ""], 0, "abcd"),
        (150, ["abc", "ab"], 0, "abcdef"),
        (150, ["", ""], 100_000, ""),
        (150, ["abc", "ab"], 100_000, "ab"),
        (150, ["xbc", "xbc"], 100_000, ""),
        // A late lane that n - 2f voters hold gets the least credit.
        (150, ["abc", "xbc"], 100_000, "ab"),
        (LARGE_TRANSFER_COUNT, ["a", ""], 0, ""),
        (LARGE_TRANSFER_COUNT, ["a", "ab"], 0, "a"),
        (LARGE_TRANSFER_COUNT, ["a", "ab"], RETENTION_US, ""),
    ] {
        let (lanes, mut cutter) = build_leader("abcdefg", transfer_count, acknowledged);
        let contents = cutter.select_ranges(&lanes, [].iter(), &SALT, &LIMITS, &build_timing(now_us));
        assert_eq!(join_cut_ids(&contents), expected, "{transfer_count} {acknowledged:?} {now_us}");
        assert!(contents.iter().all(|content| lanes.has_range(&content.range, &SALT)));
    }
}

#[test]
fn an_owner_holds_its_late_lane_although_its_acknowledgment_is_ahead_of_the_leader() {
    let (lanes, mut cutter) = build_leader("ab", 150, ["", ""]);
    let acknowledgments =
        build_receiver(2, &build_batches("abc", 150)).take_acknowledgments(LEADER, 0).unwrap();
    let owner = usize::from(acknowledgments.ranges[0].lane.owner);
    for (voter, expected) in [(2, ""), (owner, "ab")] {
        cutter.record_acknowledgments(voter, &acknowledgments, 0);
        let contents = cutter.select_ranges(&lanes, [].iter(), &SALT, &LIMITS, &build_timing(100_000));
        assert_eq!(join_cut_ids(&contents), expected, "voter {voter}");
    }
}

#[test]
fn a_busy_lanes_advance_follows_its_own_ranges_up_to_a_limit() {
    let (lanes, mut cutter) = build_leader("abcdefghijklmnopqrstuvwxyz", 150, ["", ""]);
    // No range is ordered, so each cut starts at the same batch.
    let mut count_batches =
        || join_cut_ids(&cutter.select_ranges(&lanes, [].iter(), &SALT, &LIMITS, &build_timing(0))).len();
    let counts: [usize; 20] = std::array::from_fn(|_| count_batches());
    assert!(counts.is_sorted() && counts[..4] == [4; 4] && (16..20).contains(&counts[19]), "{counts:?}");
}

#[test]
fn a_cut_exceeds_the_credit_and_the_block_size_by_at_most_one_batch() {
    let size = build_data(&build_batches("a", 1)).bytes.len() as u64;
    // The credit, the unprepared bytes of the lane, the block size, and the expected batches.
    for (credit_bytes, length, block_bytes, expected) in [
        (9 * size, 0, 9 * size, "abcde"),
        (size, 0, 9 * size, "ab"),
        (size, size, 9 * size, "a"),
        (size, 2 * size, 9 * size, ""),
        (9 * size, 0, 2 * size + 1, "abc"),
        (9 * size, 0, 0, "a"),
    ] {
        let (lanes, mut cutter) = build_leader("abcde", 1, ["abcde"; 2]);
        let (unprepared, limits) = (
            [LaneRange { length, ..build_range(&lanes, 0..1) }],
            CutLimits { credit_bytes, block_bytes, ..LIMITS },
        );
        let contents = cutter.select_ranges(&lanes, unprepared.iter(), &SALT, &limits, &build_timing(0));
        assert_eq!(join_cut_ids(&contents), expected);
    }
}

#[test]
fn a_large_batch_passes_the_least_credit_and_the_next_waits_until_that_has_paid_for_it() {
    let limits = CutLimits { credit_bytes: MIN_CREDIT_BYTES, ..LIMITS };
    let (mut lanes, mut cutter) = build_leader("ab", 10_000, [""; 2]);
    for (now_us, expected) in [(0, "a"), (100_000, ""), (1_000_000, "b")] {
        record_acknowledgments(&mut cutter, 10_000, ["ab"; 2], now_us);
        let contents = cutter.select_ranges(&lanes, [].iter(), &SALT, &limits, &build_timing(now_us));
        assert_eq!(join_cut_ids(&contents), expected);
        contents.iter().for_each(|content| lanes.record_ordered(&[content.range]));
    }
}

fn assemble_ranges(inline_items: &[Item], ranges: &[&[SignedBatch]]) -> Assembly {
    assemble_block(&build_ledger(), &BatchRecords::default(), TEST_TIME_MS, inline_items, ranges).unwrap()
}

fn join_item_ids<'a>(items: impl IntoIterator<Item = &'a Item>) -> String {
    items.into_iter().map(|item| if let Item::Batch(batch) = item { &batch.batch_id } else { "!" }).collect()
}

#[test]
fn a_block_takes_ranges_in_turns_and_skips_only_what_the_ledger_refuses() {
    // A digit stands for a batch that follows the previous digit, and "!" for a proof that halts the ledger.
    let build_item = |id: char| match id {
        '!' => Item::Proof(Box::new(CONSORTIUM.build_proof(3))),
        '1'..='9' => Item::Batch(build_successor(&id.to_string(), &char::from(id as u8 - 1).to_string())),
        _ => Item::Batch(build_batch(0, &id.to_string(), 1)),
    };
    // The inline items, two ranges, and the expected items and skips.
    for (inline, ranges, expected) in [
        ("", ["abc", "x"], ["axbc", ""]),
        ("a", ["ab", "ba"], ["ab", "aba"]),
        ("", ["31a", "20"], ["0123a", ""]),
        ("", ["31a", "0"], ["01a", "3"]),
        ("", ["11", "a0"], ["a01", "1"]),
        ("!a", ["b", ""], ["ab!", ""]),
    ] {
        let get_batch = |id| if let Item::Batch(batch) = build_item(id) { batch } else { unreachable!() };
        let [first, second] = ranges.map(|ids| Vec::from_iter(ids.chars().map(get_batch)));
        let assembly = assemble_ranges(&Vec::from_iter(inline.chars().map(build_item)), &[&first, &second]);
        let skipped = assembly.skips.iter().map(|skip| &skip.item);
        assert_eq!([join_item_ids(&assembly.items), join_item_ids(skipped)], expected, "{inline} {ranges:?}");
    }
}

#[test]
fn skipped_successors_can_be_named_again_until_they_expire() {
    // The batches of a later block with their predecessors, of which "o" is ordered; the time; the expected successors.
    for (links, now_us, expected) in [
        (&[("a", "o")][..], 1, "bc"),
        (&[("x", "o")], 1, ""),
        (&[("a", "o")], 2_000_000, ""),
        (&[("a", "x")], 1, ""),
        (&[("a", "x"), ("x", "o")], 1, "bc"),
    ] {
        let mut lanes = build_receiver(LEADER, &[build_successor("c", "b"), build_successor("b", "a")]);
        let content = lanes.find_range(&build_range(&lanes, 0..2), &SALT).unwrap();
        let skips = assemble_ranges(&[], &[&content.batches]).skips;
        lanes.record_assembly(std::slice::from_ref(&content), &skips, &SALT, 0);
        lanes.record_committed(&[content.range]);
        lanes.update_window(0, &build_timing(now_us));
        assert_eq!(join_held_ids(&lanes), "");
        let batches = links.iter().map(|(id, predecessor)| build_successor(id, predecessor)).collect();
        let is_ordered = |key: &_| *key == build_batch(0, "o", 1).get_id_key();
        let successors =
            lanes.collect_successors(&[RangeContent { batches, ..content }], is_ordered, &SALT, 1 << 20);
        let found = successors.iter().map(|content| lanes.find_range(&content.range, &SALT).unwrap());
        assert_eq!(join_cut_ids(&Vec::from_iter(found)), expected);
    }
}

/// Busy processors or a longer route cause such a delay on an empty link.
#[test]
fn an_owner_prefers_its_lane_under_the_delays_of_stalling_hosts_only_at_a_high_rate() {
    // The ledger's MB a second, the median queue, and whether the owner comes to prefer its lane.
    for (bytes_per_us, outbound_queue_us, expected) in
        [(1, 1_000, true), (1, 6_000, false), (25, 6_000, true), (25, 13_000, false)]
    {
        let mut owner = build_lanes(OWNER);
        owner.set_limits(&LoadMeter::default().with_min_rate(bytes_per_us).compute_limits(QUORUMS));
        for step in 1..20 {
            let now_us = step * 20_000;
            owner.append_batch(build_batch(0, &step.to_string(), 150), now_us);
            let lane = get_lane(&owner, SizeClass::Small);
            let status = build_status(lane.get_received_end(), 0, 0);
            for voter in 1..4 {
                count_sent_bytes(&mut owner, voter, now_us);
                owner.record_status(voter, &status, now_us);
            }
            let timing = Timing { outbound_queue_us, timeout_us: 1_000_000, ..build_timing(now_us) };
            owner.update_window(10_000, &timing);
        }
        assert_eq!(owner.get_preferred_bytes() > 0, expected, "{bytes_per_us} MB/s, {outbound_queue_us} us");
    }
}

#[test]
fn a_lasting_delay_leaves_each_lane_of_four_voters_a_window_of_several_packets() {
    let quorums = super::Quorums { voter_count: 4, quorum: 3, fault_bound: 1 };
    for class in SizeClass::ALL {
        let (mut sender, lane) =
            (super::Sender::new(class, 1, 0, quorums), super::Lane::new(1, Hash::ZERO, 0));
        for step in 0..100 {
            sender.adjust_window(
                &lane,
                0,
                &Timing { outbound_queue_us: 50_000, ..build_timing(step * 100_000) },
            );
        }
        assert!(sender.get_window_bytes() >= 7 << 10, "{class:?}: {}", sender.get_window_bytes());
    }
}

#[test]
fn a_running_job_follows_its_lane_across_a_boundary_unless_the_lanes_restart() {
    for (is_continued, expected) in [(true, "ab"), (false, "")] {
        let (mut lanes, data) = (build_lanes(LEADER), build_data(&build_batches("ab", 1)));
        // The owner has index 2 before the boundary, and index 0 after it.
        lanes.receive_data(2, &data, 0);
        let jobs = lanes.take_jobs(&build_ledger());
        if is_continued {
            let indexes = [2, 1, 0].into_iter().chain(3..QUORUMS.voter_count);
            lanes.enter_next_epoch(QUORUMS, LEADER, &VoterMap(indexes.map(Some).collect()));
        } else {
            // The same seed gives the same generations, so only the epoch tells the jobs apart.
            lanes = Lanes::new(1, QUORUMS, Some(LEADER), Hash([LEADER as u8 + 1; 32]));
            receive_data(&mut lanes, &data);
            assert_eq!(lanes.take_jobs(&build_ledger()).len(), 1);
        }
        jobs.into_iter().for_each(|job| assert!(lanes.finish_job(job.run(), 0).is_empty()));
        assert_eq!(join_held_ids(&lanes), expected);
    }
}
