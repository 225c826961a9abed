//! Handoffs and lane data that can never commit.

use meridel_replica::{LaneData, Message, SizeClass};
use meridel_sim::{Cluster, MILLISECOND_US, NodeIndex, Violation};
use meridel_types::{Batch, DAY_MS, Date, Item, SignedBatch};

use crate::{forgery::*, support::*};

const SENDER: NodeIndex = 4;
const CARRIER: NodeIndex = 0;

fn start_with_sender() -> Result<Cluster, Violation> {
    start_default_cluster(build_config(5, 1), &[SENDER])
}

fn build_forged_batch(cluster: &Cluster) -> Item {
    let other = get_batch(build_padding_batch(cluster, 1, "other", 1));
    Item::Batch(SignedBatch::new(cluster.build_batch(1, "forged", 1), *other.get_signature()))
}

/// Returns the bytes that `CARRIER` sends to one voter, if `SENDER` hands off `items` in each of `round_count` rounds.
fn measure_carried_bytes(
    cluster: &mut Cluster,
    items: &[Item],
    round_count: usize,
) -> Result<usize, Violation> {
    let byte_count = cluster.sum_messages(|envelope| match &envelope.message {
        Message::LaneData(data) if (envelope.sender, envelope.recipient) == (CARRIER, 1) => data.bytes.len(),
        _ => 0,
    });
    for _ in 0..round_count {
        cluster.inject_copies(SENDER, &[CARRIER], &build_handoff(cluster.get_epoch(), items.to_vec()));
        cluster.run_for(10 * MILLISECOND_US)?;
    }
    Ok(byte_count.get())
}

#[test]
fn a_carrier_takes_only_verified_batches_that_could_be_ordered() -> TestResult {
    type ItemBuilder = fn(&Cluster) -> Item;
    let build_items: [(ItemBuilder, bool); 5] = [
        (|cluster| build_padding_batch(cluster, 1, "valid", 1), true),
        (build_forged_batch, false),
        (|cluster| cluster.checker.get_entries()[0].to_item().unwrap(), false),
        (
            |cluster| {
                cluster.sign_batch(Batch {
                    date: Date::from_unix_ms(cluster.get_unix_ms() - 10 * DAY_MS),
                    ..cluster.build_batch(1, "old", 1)
                })
            },
            false,
        ),
        (
            |cluster| {
                let batch = cluster.build_batch(1, "tomorrow", 1);
                let not_before_ms = cluster.get_unix_ms() + DAY_MS;
                cluster.sign_batch(Batch {
                    not_before_ms: Some(not_before_ms),
                    expires_at_ms: not_before_ms + 1_000,
                    ..batch
                })
            },
            false,
        ),
    ];
    for (index, (build_item, is_carried)) in build_items.into_iter().enumerate() {
        let mut cluster = start_with_sender()?;
        cluster.commit_batch(CARRIER, "committed")?;
        let item = build_item(&cluster);
        assert_eq!(measure_carried_bytes(&mut cluster, &[item], 1)? > 0, is_carried, "case {index}");
    }
    Ok(())
}

/// Each round offers 100 kB, which is 10 MB/s.
fn check_repeated_junk(predecessor: Option<String>) -> TestResult {
    let mut cluster = start_with_sender()?;
    cluster.exclude_members(&[SENDER])?;
    let batch = Batch::clone(&get_batch(build_padding_batch(&cluster, SENDER, "junk", 30)));
    let (round_count, max_bytes) = if predecessor.is_some() { (100, 2 << 20) } else { (1, 20 << 10) };
    let items = vec![cluster.sign_batch(Batch { predecessor, ..batch }); 20];
    let byte_count = measure_carried_bytes(&mut cluster, &items, round_count)?;
    assert!(byte_count < max_bytes, "the lane has carried {byte_count} bytes");
    Ok(())
}

#[test]
fn copies_of_one_batch_do_not_fill_a_lane() -> TestResult {
    check_repeated_junk(None)
}

#[test]
fn batches_that_are_always_skipped_count_against_the_member_that_hands_them_off() -> TestResult {
    check_repeated_junk(Some("absent".into()))
}

/// Injects a lane with a forged second batch after `delay_us`, and returns whether its valid start was acknowledged.
fn inject_forged_lane(delay_us: u64) -> Result<(Cluster, bool), Violation> {
    let mut cluster = start_with_sender()?;
    let [before, after] =
        ["before", "after"].map(|batch_id| build_padding_batch(&cluster, SENDER, batch_id, 1));
    let valid_end = 1 + build_lane_data(SizeClass::Small, [before.clone()]).bytes.len() as u64;
    let counts = [false, true].map(|is_beyond| {
        cluster.count_messages(move |envelope| {
            matches!(&envelope.message, Message::Acknowledgments(acknowledgments)
                if acknowledgments.ranges.iter().any(|range| (range.get_end() > valid_end) == is_beyond))
        })
    });
    cluster.isolate_nodes(&[SENDER]);
    cluster.run_for(delay_us)?;
    let data = build_lane_data(SizeClass::Small, [before, build_forged_batch(&cluster), after]);
    cluster.inject_copies(SENDER, &[0, 1, 2, 3], &Message::LaneData(data.into()));
    cluster.run_for(200 * MILLISECOND_US)?;
    assert_eq!(counts[1].get(), 0);
    Ok((cluster, counts[0].get() > 0))
}

#[test]
fn nobody_acknowledges_or_orders_past_a_forgery() -> TestResult {
    // A status of the sender's real lane that is still in flight can void the valid start too.
    let (cluster, _) = inject_forged_lane(0)?;
    assert!(cluster.list_batch_ids().iter().all(|batch_id| *batch_id == "before"));
    let (cluster, is_acknowledged) = inject_forged_lane(10 * MILLISECOND_US)?;
    assert!(is_acknowledged);
    assert_eq!(cluster.list_batch_ids(), ["before"]);
    assert_eq!(cluster.sum_counter("invalid_lane_data"), 4);
    Ok(())
}

/// `SENDER` sends `CARRIER` all `messages`, 100 in each millisecond.
fn is_throttled(mut cluster: Cluster, messages: Vec<LaneData>) -> Result<bool, Violation> {
    for chunk in messages.chunks(100) {
        chunk.iter().for_each(|data| {
            cluster.inject_copies(SENDER, &[CARRIER], &Message::LaneData(data.clone().into()))
        });
        cluster.run_for(MILLISECOND_US)?;
    }
    Ok(cluster.get_counter(CARRIER, "throttled_peers") > 0)
}

/// Returns one large batch in messages of `message_bytes`.
fn split_large_batch(cluster: &Cluster, transfer_count: usize, message_bytes: usize) -> Vec<LaneData> {
    let whole =
        build_lane_data(SizeClass::Large, [build_padding_batch(cluster, SENDER, "large", transfer_count)]);
    let build_part = |(index, bytes): (usize, &[u8])| LaneData {
        start: whole.start + (index * message_bytes) as u64,
        prefix_hash: whole.prefix_hash.filter(|_| index == 0),
        bytes: bytes.to_vec(),
        ..whole
    };
    whole.bytes.chunks(message_bytes).enumerate().map(build_part).collect()
}

#[test]
fn an_owner_is_throttled_for_a_large_batch_only_if_it_withdraws_it() -> TestResult {
    for is_withdrawn in [false, true] {
        let cluster = start_with_sender()?;
        let mut messages = split_large_batch(&cluster, 10_000, 1_400);
        messages.extend(is_withdrawn.then(|| LaneData { start: 0, ..build_lane_data(SizeClass::Large, []) }));
        assert_eq!(is_throttled(cluster, messages)?, is_withdrawn);
    }
    Ok(())
}

#[test]
fn one_byte_lane_messages_get_their_sender_throttled() -> TestResult {
    let cluster = start_with_sender()?;
    let messages = split_large_batch(&cluster, 200, 1);
    assert!(is_throttled(cluster, messages)?);
    Ok(())
}
