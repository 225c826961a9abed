//! Large batches and fragmented messages that a closed connection interrupts.

use meridel_replica::{Fragment, Message};
use meridel_sim::{Capacity, Cluster, ClusterConfig, MILLISECOND_US, NodeIndex, SECOND_US, Violation};
use meridel_types::MAX_TRANSFER_COUNT;

use crate::{forgery::*, support::*};

/// Returns a cluster in which the first follower has sent the second one most of a large batch, and those two.
fn start_large_transfer() -> Result<(Cluster, NodeIndex, NodeIndex), Violation> {
    let config = ClusterConfig { capacity: Capacity::new(Some(20)), ..ClusterConfig::new(4, 1) };
    let mut cluster = start_default_cluster(config, &[])?;
    let (owner, receiver) = (cluster.list_followers()[0], cluster.list_followers()[1]);
    cluster.submit_once(owner, build_padding_batch(&cluster, owner, "large", MAX_TRANSFER_COUNT));
    while cluster.get_usage(receiver).downlink_bytes < 1_700_000 {
        cluster.run_for(MILLISECOND_US)?;
    }
    assert_eq!(cluster.get_ledger_size(), 0);
    Ok((cluster, owner, receiver))
}

#[test]
fn a_lane_continues_after_a_reconnection_where_its_receiver_is() -> TestResult {
    let (mut cluster, owner, receiver) = start_large_transfer()?;
    cluster.set_partition(&[owner], true);
    cluster.run_for(300 * MILLISECOND_US)?;
    cluster.set_partition(&[owner], false);
    let sent_bytes = cluster.sum_messages(move |envelope| match &envelope.message {
        Message::LaneData(data) if envelope.recipient == receiver => data.bytes.len(),
        Message::Chunks(chunks) if envelope.recipient == receiver => chunks.bytes.len(),
        _ => 0,
    });
    cluster.wait_until("the batch commits", |cluster| cluster.get_ledger_size() == 1)?;
    assert!(sent_bytes.get() < 500_000, "{} bytes follow the reconnection", sent_bytes.get());
    assert_eq!(cluster.sum_counter("throttled_peers"), 0);
    Ok(())
}

#[test]
fn an_owner_is_not_throttled_for_a_large_batch_that_commits_while_a_receiver_is_cut_off() -> TestResult {
    let (mut cluster, owner, receiver) = start_large_transfer()?;
    cluster.set_partition(&[receiver], true);
    cluster.wait_until("the batch commits", |cluster| cluster.get_ledger_size() == 1)?;
    cluster.run_for(100 * MILLISECOND_US)?;
    cluster.submit_once(owner, build_padding_batch(&cluster, owner, "next", 1_000));
    cluster.set_partition(&[receiver], false);
    cluster.run_for(300 * MILLISECOND_US)?;
    assert_eq!(cluster.get_counter(receiver, "throttled_peers"), 0);
    cluster.settle()
}

fn inject_fragments(cluster: &mut Cluster, sender: NodeIndex, recipient: NodeIndex, byte_count: u32) {
    for offset in (0..byte_count).step_by(16 << 10) {
        let fragment = Fragment { offset, is_last: false, bytes: vec![0; 16 << 10] };
        cluster.inject_copies(sender, &[recipient], &Message::Fragment(fragment.into()));
    }
}

#[test]
fn unfinished_messages_get_their_sender_throttled_but_one_interruption_does_not() -> TestResult {
    let mut cluster = start_default_cluster(ClusterConfig::new(4, 1), &[])?;
    let (sender, recipient) = (cluster.list_followers()[0], cluster.list_followers()[1]);
    for expected_count in [0, 1] {
        inject_fragments(&mut cluster, sender, recipient, 3 << 20);
        for is_cut in [true, false] {
            cluster.run_for(20 * MILLISECOND_US)?;
            cluster.set_partition(&[sender], is_cut);
        }
        cluster.run_for(20 * MILLISECOND_US)?;
        assert_eq!(cluster.get_counter(recipient, "throttled_peers"), expected_count);
    }
    Ok(())
}

#[test]
fn the_unfinished_messages_of_all_members_are_limited_to_128_mib() -> TestResult {
    let mut cluster = start_default_cluster(ClusterConfig::new(13, 3), &[])?;
    let followers = cluster.list_followers();
    for (count, &sender) in std::iter::zip(1u64.., &followers[1..]) {
        inject_fragments(&mut cluster, sender, followers[0], 15 << 20);
        cluster.run_for(SECOND_US / 100)?;
        assert_eq!(cluster.get_counter(followers[0], "throttled_peers"), count.saturating_sub(128 / 15));
    }
    Ok(())
}
