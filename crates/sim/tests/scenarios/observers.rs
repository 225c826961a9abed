//! Members without a vote, which own no lane.

use meridel_replica::{Message, SizeClass};
use meridel_sim::{
    Capacity, Cluster, MILLISECOND_US, MessageGroup, NodeIndex, RuleAction, SECOND_US, Violation, get_bank,
};
use meridel_types::{Batch, MotionAction};

use crate::{forgery::*, support::*};

const OBSERVER: NodeIndex = 4;

/// Returns four voters, and `observer_count` members without a vote.
fn start_with_observers(observer_count: usize) -> Result<Cluster, Violation> {
    let mut cluster = start_default_cluster(build_config(4 + observer_count, 1), &[])?;
    cluster.exclude_members(&Vec::from_iter(4..4 + observer_count))?;
    cluster.run_for(200 * MILLISECOND_US)?;
    Ok(cluster)
}

#[test]
fn an_observer_hands_off_its_batches_and_gets_receipts_from_whole_blocks() -> TestResult {
    let mut cluster = start_with_observers(1)?;
    let lane_count = cluster.count_messages(|envelope| {
        [envelope.sender, envelope.recipient].contains(&OBSERVER)
            && matches!(
                envelope.message,
                Message::LaneData(_) | Message::Cut(_) | Message::Acknowledgments(_)
            )
    });
    let block_count = cluster.count_messages(|envelope| {
        envelope.recipient == OBSERVER && matches!(envelope.message, Message::Proposal(_))
    });
    let start_height = cluster.get_status(OBSERVER).committed_rank.height;
    // More blocks than a feeder sends without a report.
    for index in 0..100 {
        let item = build_padding_batch(&cluster, OBSERVER, &format!("b{index}"), [1, 100][index % 2]);
        let operation = cluster.submit_once(OBSERVER, item);
        cluster.wait_for_receipts(&[operation], 30 * MILLISECOND_US)?;
    }
    let height = cluster.get_status(OBSERVER).committed_rank.height;
    assert_eq!((lane_count.get(), block_count.get() as u64), (0, height - start_height));
    Ok(())
}

#[test]
fn every_observer_gets_receipts_although_there_are_more_observers_than_voters() -> TestResult {
    let mut cluster = start_with_observers(6)?;
    let operations = Vec::from_iter((4..10).map(|node| cluster.submit_batch(node, "batch")));
    cluster.wait_for_receipts(&operations, SECOND_US)
}

#[test]
fn an_observer_whose_feeder_is_silent_gets_its_receipt() -> TestResult {
    let mut cluster = start_with_observers(1)?;
    let kinds = &[MessageGroup::Proposal, MessageGroup::CommitCertificate];
    let rule = cluster.block_groups(RuleAction::Hold, kinds, &[OBSERVER]);
    let operation = cluster.submit_batch(OBSERVER, "batch");
    cluster.wait_for_receipts(&[operation], SECOND_US)?;
    assert!(!cluster.take_rule(rule).is_empty());
    Ok(())
}

#[test]
fn the_chain_of_an_observer_commits_in_order() -> TestResult {
    let mut cluster = start_with_observers(1)?;
    let operations = Vec::from_iter((0..200usize).map(|index| {
        let predecessor = index.checked_sub(1).map(|previous| format!("{previous:03}"));
        let batch = Batch { predecessor, ..cluster.build_batch(OBSERVER, &format!("{index:03}"), 1) };
        cluster.submit_once(OBSERVER, cluster.sign_batch(batch))
    }));
    cluster.wait_for_receipts(&operations, 200 * MILLISECOND_US)?;
    assert!(cluster.list_batch_ids().is_sorted());
    Ok(())
}

#[test]
fn the_lane_data_of_an_observer_is_ignored() -> TestResult {
    for (owner, expected_count) in [(OBSERVER, 0), (3, 1)] {
        let mut cluster = start_with_observers(1)?;
        let mut data = build_lane_data(SizeClass::Small, [build_padding_batch(&cluster, owner, "batch", 1)]);
        data.epoch = cluster.get_epoch();
        cluster.inject_copies(owner, &[0, 1, 2], &Message::LaneData(data.into()));
        cluster.run_for(200 * MILLISECOND_US)?;
        assert_eq!(cluster.list_batch_ids().len(), expected_count);
    }
    Ok(())
}

#[test]
fn all_observers_together_get_one_share_of_a_lane() -> TestResult {
    let voter_percent = measure_voter_percent(false)?;
    assert!((40..=60).contains(&voter_percent), "the voter has {voter_percent}% of the batches");
    Ok(())
}

#[test]
fn observers_that_ignore_their_grants_get_no_larger_share_of_a_lane() -> TestResult {
    let voter_percent = measure_voter_percent(true)?;
    assert!(voter_percent >= 40, "the voter has {voter_percent}% of the batches");
    Ok(())
}

/// Returns the share of one voter in a lane that six observers use too.
fn measure_voter_percent(do_observers_ignore_grants: bool) -> Result<usize, Violation> {
    const CARRIER: NodeIndex = 0;
    const VOTER: NodeIndex = 3;
    let mut cluster = start_with_observers(6)?;
    // Each sender offers about all that the lane can carry, as far as its allowance permits: at first 3 batches, and
    // one more for each commit. It uses half of that gain, because the carrier may learn of a commit later.
    cluster.set_capacity(CARRIER, Capacity { uplink_mbit_s: Some(10), ..Capacity::default() });
    let (mut start_size, mut sent_counts) = (0, [0; 10]);
    for index in 0..600 {
        let batch_ids = cluster.list_batch_ids();
        start_size = if index == 300 { batch_ids.len() } else { start_size };
        for (sender, sent_count) in sent_counts.iter_mut().enumerate().skip(VOTER) {
            let prefix = format!("{sender}-");
            let committed_count = batch_ids.iter().filter(|id| id.starts_with(&prefix)).count();
            let keeps_allowance = sender == VOTER || !do_observers_ignore_grants;
            if keeps_allowance && *sent_count - committed_count >= 3 + committed_count / 2 {
                continue;
            }
            *sent_count += 1;
            let item = build_padding_batch(&cluster, sender, &format!("{sender}-{index}"), 10);
            cluster.inject_copies(sender, &[CARRIER], &build_handoff(cluster.get_epoch(), [item]));
        }
        cluster.run_for(5 * MILLISECOND_US)?;
    }
    let batch_ids = cluster.list_batch_ids().split_off(start_size);
    let voter_count = batch_ids.iter().filter(|id| id.starts_with("3-")).count();
    assert!(voter_count >= 50, "the voter has only {voter_count} of {} batches", batch_ids.len());
    Ok(100 * voter_count / batch_ids.len())
}

#[test]
fn short_terms_do_not_stop_the_timer_of_a_dropped_handoff() -> TestResult {
    let mut config = build_config(5, 1);
    config.settings.leader_term_ms = 100;
    let mut cluster = start_default_cluster(config, &[])?;
    cluster.exclude_members(&[OBSERVER])?;
    let rule =
        cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Handoff { .. }));
    let operation = cluster.submit_once(OBSERVER, build_padding_batch(&cluster, OBSERVER, "large", 100));
    cluster.run_for(20 * MILLISECOND_US)?;
    cluster.remove_rule(rule);
    for index in 0..100 {
        cluster.submit_batch(0, &format!("b{index}"));
        cluster.run_for(20 * MILLISECOND_US)?;
    }
    assert!(cluster.get_status(0).view > 5);
    cluster.wait_for_receipts(&[operation], SECOND_US)
}

#[test]
fn a_voter_keeps_no_handoff_that_arrives_together_with_its_exclusion() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let rule = cluster.block_groups(RuleAction::Hold, COMMIT_MESSAGES, &[OBSERVER]);
    cluster.submit_proof(0, OBSERVER);
    cluster.wait_for_responses()?;
    cluster.pause_node(OBSERVER);
    cluster.inject_copies(0, &[OBSERVER], &build_handoff(0, [build_padding_batch(&cluster, 0, "late", 1)]));
    cluster.remove_rule(rule);
    cluster.run_for(10 * MILLISECOND_US)?;
    cluster.resume_node(OBSERVER)?;
    cluster.run_for(SECOND_US)?;
    let status = cluster.get_status(OBSERVER);
    assert_eq!((status.epoch, status.mempool_count), (1, 0));
    Ok(())
}

#[test]
fn retries_through_other_nodes_do_not_keep_an_observer_out_of_the_lanes() -> TestResult {
    for (transfer_count, voter_count) in [(1_000, 1), (1_000, 3), (40, 1)] {
        let mut cluster = start_with_observers(1)?;
        for index in 0..40 {
            let item = build_padding_batch(&cluster, OBSERVER, &format!("repeated-{index}"), transfer_count);
            for node in (0..voter_count).map(|offset| (index + offset) % 4).chain([OBSERVER]) {
                cluster.submit_item(node, item.clone());
            }
            cluster.wait_for_responses()?;
            cluster.run_for(50 * MILLISECOND_US)?;
        }
        assert!(cluster.get_counter(0, "skipped_batches") >= 4, "too few copies have reached a lane");
        let start_us = cluster.get_time_us();
        for index in 0..10 {
            let item = build_padding_batch(&cluster, OBSERVER, &format!("new-{index}"), transfer_count);
            let operation = cluster.submit_once(OBSERVER, item);
            cluster.wait_for_receipts(&[operation], 3 * SECOND_US)?;
        }
        assert!(cluster.get_time_us() < start_us + 3 * SECOND_US, "{transfer_count} {voter_count}");
    }
    Ok(())
}

#[test]
fn batches_that_an_allowance_refuses_do_not_keep_an_observer_out_of_the_lanes() -> TestResult {
    let mut cluster = start_with_observers(1)?;
    // The first batch that settles nothing uses up the debtor's allowance for the minute.
    let debtor = 0;
    let action = MotionAction::ChangeAllowance { bank: Some(get_bank(debtor)), daily_bytes: 100_000 };
    cluster.submit_motion(0, action);
    cluster.settle()?;
    // The carriers accept all of their batches before the first commits.
    let rule = cluster.block_groups(RuleAction::Hold, COMMIT_MESSAGES, &[0, 1, 2, 3]);
    for index in 0..20 {
        let item = build_padding_batch(&cluster, debtor, &format!("excess-{index}"), 40);
        cluster.submit_once(OBSERVER, item);
    }
    cluster.run_for(50 * MILLISECOND_US)?;
    cluster.remove_rule(rule);
    cluster.wait_for_responses()?;
    cluster.run_for(200 * MILLISECOND_US)?;
    assert!(cluster.get_counter(0, "skipped_batches") >= 3, "too few batches have reached a lane");
    let operations = Vec::from_iter((0..4).map(|index| {
        let item = build_padding_batch(&cluster, OBSERVER, &format!("large-{index}"), 100);
        cluster.submit_once(OBSERVER, item)
    }));
    cluster.wait_for_receipts(&operations, SECOND_US)
}
