use super::support::*;
use crate::{
    SizeClass,
    data_path::carrier::{
        Carrier, MIN_SHARE_BYTES,
        SenderRole::{self, *},
        SkipCause,
    },
};

const WINDOW_BYTES: u64 = 256 << 10;

#[test]
fn senders_take_turns_by_role() {
    // The roles of the senders, and the expected turns of each among the first 24.
    let cases: [(&[SenderRole], &[usize]); 4] = [
        (&[Voter, Voter], &[12, 12]),
        (&[Own, Voter], &[18, 6]),
        (&[Voter, Observer], &[12, 12]),
        (&[Voter, Observer, Observer, Observer], &[12, 4, 4, 4]),
    ];
    for (roles, expected) in cases {
        let mut carrier = Carrier::default();
        for _ in 0..24 {
            for (index, &role) in roles.iter().enumerate() {
                carrier.push_batch(get_bank(index), role, build_batch(index, "a", 1), 0);
            }
        }
        let debtors = Vec::from_iter((0..24).map(|_| carrier.pop_batch(SizeClass::Small).unwrap().debtor));
        let count_turns = |index| debtors.iter().filter(|debtor| **debtor == get_bank(index)).count();
        assert_eq!(Vec::from_iter((0..roles.len()).map(count_turns)), expected, "{roles:?}");
    }
}

#[test]
fn a_grant_is_the_share_of_an_active_sender_without_its_queue() {
    let batch = build_batch(0, "a", 1);
    let batch_bytes = batch.get_encoded_length() as u64;
    // The batches that senders 0 and 1 have queued at time 0, the time, and the expected grant of sender 0.
    for (counts, now_us, expected) in [
        ([0, 0], 0, MIN_SHARE_BYTES),
        ([1, 0], 0, 6_000 - batch_bytes),
        ([1, 9], 0, 3_000 - batch_bytes),
        ([100, 0], 0, 0),
        ([1, 1], 1_000_000, MIN_SHARE_BYTES - batch_bytes),
    ] {
        let mut carrier = Carrier::default();
        for (index, count) in counts.into_iter().enumerate() {
            (0..count).for_each(|_| carrier.push_batch(get_bank(index), Voter, batch.clone(), 0));
        }
        carrier.drop_expired_records(now_us);
        assert_eq!(
            carrier.compute_grant_bytes(get_bank(0), SizeClass::Small, 6_000, now_us),
            expected,
            "{counts:?}"
        );
    }
}

/// Queues large batches of `senders` until the carrier has no capacity for them.
fn fill_carrier(senders: std::ops::Range<usize>, role: SenderRole) -> Carrier {
    let (mut carrier, mut batch_ids) = (Carrier::default(), 0..);
    for sender in senders.map(get_bank) {
        while carrier.has_capacity(sender, SizeClass::Large, 0) {
            let batch = build_batch(0, &batch_ids.next().unwrap().to_string(), 10 * LARGE_TRANSFER_COUNT);
            carrier.accept_handoff(sender, role, batch, 0);
            assert!(carrier.get_byte_count() < 64 << 20, "the queue has no limit");
        }
    }
    carrier
}

#[test]
fn skipped_batches_cost_their_sender_its_grant_unless_they_commit_after_all() {
    // Why the batches are skipped, whether they commit, and whether the sender keeps its grant.
    for (cause, is_committed, expected) in [
        (SkipCause::Other, false, false),
        (SkipCause::MissingPredecessor, false, false),
        (SkipCause::MissingPredecessor, true, true),
        (SkipCause::DebtorAllowance, false, true),
    ] {
        let mut carrier = Carrier::default();
        for batch in (0..40).map(|index| build_batch(0, &index.to_string(), 200)) {
            carrier.accept_handoff(get_bank(0), Voter, batch.clone(), 0);
            carrier.pop_batch(SizeClass::Small).unwrap();
            carrier.record_skip(batch.get_content_hash(), cause, 0);
            if is_committed {
                carrier.record_commit(batch.get_content_hash(), 0);
            }
        }
        carrier.drop_expired_records(3_000_000);
        let has_grant = |index| {
            carrier.compute_grant_bytes(get_bank(index), SizeClass::Small, WINDOW_BYTES, 3_000_000) > 0
        };
        assert_eq!([0, 1].map(has_grant), [expected, true], "{cause:?} {is_committed}");
    }
}

#[test]
fn full_senders_leave_capacity_for_every_other() {
    for flooding_role in [Voter, Observer] {
        let carrier = fill_carrier(1..11, flooding_role);
        assert!(carrier.has_capacity(get_bank(0), SizeClass::Large, 0), "{flooding_role:?}");
        assert!(carrier.has_capacity(get_bank(1), SizeClass::Small, 0));
        assert_eq!(SizeClass::ALL.map(|class| carrier.has_batches(class)), [false, true]);
    }
}

#[test]
fn an_allowance_grows_with_commits_and_falls_with_copies() {
    // Whether a block also skips each committed batch, and the batches that the carrier takes in three rounds.
    let batch_bytes = build_batch(0, "00-000", 10).get_encoded_length();
    let first_count = (6_usize << 10).div_ceil(batch_bytes);
    for (is_copy, expected) in
        [(false, [first_count, 2 * first_count, 4 * first_count]), (true, [first_count, 0, 0])]
    {
        let mut carrier = Carrier::default();
        let counts = [0, 1, 2].map(|round| {
            let mut hashes = Vec::new();
            while carrier.has_capacity(get_bank(0), SizeClass::Small, 0) {
                let batch = build_batch(0, &format!("{round:02}-{:03}", hashes.len()), 10);
                hashes.push(batch.get_content_hash());
                carrier.accept_handoff(get_bank(0), Voter, batch, 0);
            }
            for &hash in &hashes {
                carrier.record_commit(hash, 0);
                if is_copy {
                    carrier.record_skip(hash, SkipCause::Other, 0);
                }
            }
            hashes.len()
        });
        assert_eq!(counts, expected, "{is_copy}");
    }
}

#[test]
fn a_sender_beyond_its_allowance_has_no_capacity_until_it_pauses() {
    let (sender, class) = (get_bank(0), SizeClass::Small);
    // The times of its handoffs beyond the allowance, and whether it has capacity after 300 ms.
    for (excess_times_us, expected) in
        [(&[0][..], true), (&[0, 150_000], false), (&[0, 150_000, 290_000], false)]
    {
        let (mut carrier, batch) = (Carrier::default(), build_batch(0, "a", 1));
        carrier.accept_handoff(sender, Voter, batch.clone(), 0);
        carrier.pop_batch(class).unwrap();
        carrier.record_commit(batch.get_content_hash(), 0);
        excess_times_us.iter().for_each(|time_us| carrier.record_excess(sender, class, *time_us));
        let has_grant = carrier.compute_grant_bytes(sender, class, WINDOW_BYTES, 300_000) > 0;
        assert_eq!(
            [carrier.has_capacity(sender, class, 300_000), has_grant],
            [expected; 2],
            "{excess_times_us:?}"
        );
        assert!(carrier.has_capacity(sender, SizeClass::Large, 300_000));
    }
}

#[test]
fn a_sender_without_an_allowance_is_not_suspended_for_assuming_the_least_grant() {
    let (mut carrier, sender, batch) = (Carrier::default(), get_bank(0), build_batch(0, "copy", 100));
    carrier.accept_handoff(sender, Observer, batch.clone(), 0);
    carrier.record_commit(batch.get_content_hash(), 0);
    carrier.record_skip(batch.get_content_hash(), SkipCause::Other, 0);
    assert!(!carrier.has_capacity(sender, SizeClass::Small, 0));
    carrier.record_excess(sender, SizeClass::Small, 0);
    assert!(carrier.has_capacity(sender, SizeClass::Small, 100_000));
}

#[test]
fn a_carrier_takes_copies_at_its_share_of_a_fixed_rate() {
    let mut carrier = Carrier::default();
    carrier.set_voter_count(32);
    let (batch, mut byte_count) = (build_batch(0, "copy", LARGE_TRANSFER_COUNT), 0);
    for now_us in (0..100_000_000).step_by(10_000) {
        if carrier.has_capacity(get_bank(0), SizeClass::Large, now_us) {
            carrier.accept_handoff(get_bank(0), Observer, batch.clone(), now_us);
            byte_count += carrier.pop_batch(SizeClass::Large).unwrap().get_encoded_length();
            carrier.record_commit(batch.get_content_hash(), now_us);
            carrier.record_skip(batch.get_content_hash(), SkipCause::Other, now_us);
        }
    }
    assert!((1_500_000..1_800_000).contains(&byte_count), "{byte_count} bytes in 100 s");
}

#[test]
fn a_leader_takes_a_whole_window_of_each_sender_until_its_queue_is_half_full() {
    let (mut carrier, batch) = (Carrier::default(), build_batch(0, "batch", 10 * LARGE_TRANSFER_COUNT));
    let mut fill_share = |index: usize, sender_count: usize| {
        let start_bytes = carrier.get_byte_count();
        while carrier.has_leader_capacity(get_bank(index), SizeClass::Large, sender_count) {
            carrier.push_batch(get_bank(index), Observer, batch.clone(), 0);
        }
        carrier.get_byte_count() - start_bytes
    };
    assert!(fill_share(0, 10_000) >= 2 << 20);
    let flood_bytes: usize = (1..40).map(|index| fill_share(index, 10_000)).sum();
    assert!(flood_bytes < 36 << 20, "39 of 10,000 senders have {flood_bytes} bytes");
    assert!(fill_share(40, 31) >= 2 << 20, "the flood has taken a voter's share");
}
