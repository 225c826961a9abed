//! Members that try to use up the processor time, the memory or the link of a correct node.

use meridel_replica::{Channel, Interceptor, Message, Now, Routed, Work};
use meridel_sim::{
    Capacity, ClusterConfig, Envelope, LoadOptions, MILLISECOND_US, NodeIndex, Retry, SECOND_US, get_bank,
};
use meridel_types::{
    BankId, Item, MAX_TRANSFER_COUNT,
    api::{NodeStatus, Request},
    encode,
};

use crate::{forgery::*, support::*};

#[test]
fn forwards_of_a_committed_batch_take_a_small_part_of_a_view_timeout() -> TestResult {
    check_committed_copies(|item, count, _, is_overdue| Message::Forward {
        work: vec![Work::Item(item); count],
        is_overdue,
    })
}

#[test]
fn handoffs_of_a_committed_batch_take_a_small_part_of_a_view_timeout() -> TestResult {
    check_committed_copies(|item, count, epoch, _| build_handoff(epoch, vec![item; count]))
}

/// `build_message` takes the item, the number of its copies, the epoch and `is_overdue`.
fn check_committed_copies(build_message: fn(Item, usize, u64, bool) -> Message) -> TestResult {
    const EXCLUDED: NodeIndex = 4;
    // The largest message, and the largest forward that a node reads.
    for byte_count in [Channel::Payload.get_max_message_bytes() - 16, 512 << 10] {
        for (is_to_leader, is_overdue) in [(false, false), (false, true), (true, false)] {
            let config = ClusterConfig { capacity: Capacity::new(None), ..ClusterConfig::new(5, 1) };
            let mut cluster = start_default_cluster(config, &[EXCLUDED])?;
            let item = cluster.commit_batch(0, "batch")?.entry.to_item().unwrap();
            cluster.submit_proof(0, EXCLUDED);
            cluster.settle()?;
            assert!(!cluster.is_voter(EXCLUDED));

            let recipient = if is_to_leader { cluster.get_leader() } else { cluster.list_followers()[0] };
            let count = byte_count / encode(&Work::Item(item.clone())).len();
            let message = build_message(item, count, cluster.get_epoch(), is_overdue);
            let (start_ns, timeout_us) =
                (cluster.get_usage(recipient).processor_ns, cluster.get_status(recipient).view_timeout_us);
            for _ in 0..3 {
                cluster.inject_message(Envelope { sender: EXCLUDED, recipient, message: message.clone() });
                cluster.run_for(MILLISECOND_US)?;
            }
            cluster.run_for(100 * MILLISECOND_US)?;
            let used_us = (cluster.get_usage(recipient).processor_ns - start_ns) / 1_000;
            assert!(used_us < timeout_us / 4, "3 messages of {byte_count} bytes take {used_us} us");
        }
    }
    Ok(())
}

#[test]
fn excluded_members_cannot_fill_the_mempool_of_a_follower_or_the_leader() -> TestResult {
    let excluded = Vec::from_iter(23..31);
    let mut cluster = start_default_cluster(ClusterConfig::new(31, 7), &excluded)?;
    excluded.iter().for_each(|&node| _ = cluster.submit_proof(1, node));
    cluster.settle()?;
    let (follower, leader) = (cluster.list_followers()[0], cluster.get_leader());
    // Batches that a forward may hold come first, because the others get their sender throttled.
    for transfer_count in [40, 300, MAX_TRANSFER_COUNT] {
        for &sender in &excluded {
            for (index, &debtor) in [sender; 4].iter().chain(&excluded).enumerate() {
                let batch_id = format!("{sender}-{index}-{transfer_count}");
                let item = build_padding_batch(&cluster, debtor, &batch_id, transfer_count);
                for (recipient, is_overdue) in [(follower, index % 2 == 0), (leader, false)] {
                    let forward = Message::Forward { work: vec![Work::Item(item.clone())], is_overdue };
                    for message in [forward, build_handoff(cluster.get_epoch(), [item.clone()])] {
                        cluster.inject_message(Envelope { sender, recipient, message });
                    }
                }
            }
        }
    }
    cluster.run_for(1)?;
    let held_bytes = cluster.get_status(follower).mempool_bytes;
    assert!((1..2 << 20).contains(&held_bytes), "mempool_bytes is {held_bytes}");
    let mut operations = Vec::new();
    for (index, node) in [follower, leader].repeat(20).into_iter().enumerate() {
        let item = cluster.sign_batch(cluster.build_batch(node, &format!("own-{index}"), 1));
        operations.push(cluster.send_request(node, Request::Submit(item), Retry::Never));
    }
    cluster.run_for(200 * MILLISECOND_US)?;
    operations.into_iter().for_each(|operation| _ = cluster.get_receipt(operation));
    Ok(())
}

/// Sends each of `recipients` 100 Mbit/s of forwards that are of no use.
struct Flooder {
    recipients: Vec<BankId>,
    next_us: u64,
}

impl Interceptor for Flooder {
    fn handle_message(&mut self, _now: Now, message: Routed, routed: &mut Vec<Routed>) {
        routed.push(message);
    }

    fn poll(&mut self, now: Now, _get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        if now.monotonic_us >= self.next_us {
            self.next_us = now.monotonic_us + 5 * MILLISECOND_US;
            for &recipient in &self.recipients {
                let work = vec![Work::ReadMarker(build_marker(0)); 1_900];
                routed.push(Routed::Outgoing {
                    recipient,
                    message: Message::Forward { work, is_overdue: false },
                });
            }
        }
        self.next_us
    }
}

#[test]
fn a_flood_is_throttled_before_it_fills_the_links() -> TestResult {
    const FLOODER: NodeIndex = 0;
    let options = LoadOptions { voter_count: 5, batches_per_s: 100, duration_s: 5, ..LoadOptions::default() };
    let mut cluster = options.build_cluster();
    cluster.set_capacity(FLOODER, Capacity::default());
    let flooder = Flooder { recipients: (1..5).map(get_bank).collect(), next_us: 2 * SECOND_US };
    cluster.set_interceptor(FLOODER, Box::new(flooder));
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    // The flood offers 62 MB. The budget and a receive window pass 3 MB, and the load needs 2 MB.
    let received_bytes = Vec::from_iter(report.nodes[1..].iter().map(|node| node.usage.downlink_bytes));
    assert!(received_bytes.iter().all(|&byte_count| byte_count < 6 << 20), "{received_bytes:?}");
    assert_eq!((report.total.receipt_count, report.view_change_count), (report.total.submitted_count, 0));
    assert!(report.total.latencies.p99_us < 200 * MILLISECOND_US, "{report}");
    Ok(())
}
