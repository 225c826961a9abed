//! Nodes that each lack some of the history restore it from each other.

use meridel_replica::Message;
use meridel_sim::{Cluster, DiskFault, MessageGroup, Retry, RuleAction, SECOND_US, Violation};
use meridel_types::{
    Batch, DAY_MS, ErrorCode,
    api::{Request, Response},
};

use crate::{fault_cases::Editor, support::*};

fn fetch_receipt(cluster: &mut Cluster, node: usize, position: u64) -> Result<Option<ErrorCode>, Violation> {
    let operation = cluster.send_request(node, Request::GetReceipt { position }, Retry::Never);
    cluster.wait_until("the node responds", |cluster| cluster.find_response(operation).is_some())?;
    Ok(match cluster.find_response(operation) {
        Some(Response::Error(error)) => Some(error.code),
        _ => None,
    })
}

fn count_full_copies(cluster: &Cluster, node: usize) -> u16 {
    cluster.get_status(node).full_copy_count
}

#[test]
fn an_entry_that_only_an_observer_holds_is_restored_past_a_liar() -> TestResult {
    let (mut cluster, liar, observer) = (create_cluster(5, 1), 3, 4);
    let falsify = |message: &mut Message| {
        if let Message::RepairResponse { range, bytes } = message {
            *bytes = vec![7; range.length as usize].into();
        }
    };
    cluster.set_interceptor(liar, Box::new(Editor(falsify)));
    cluster.start_and_settle()?;
    (0..8).try_for_each(|index| cluster.commit_batch(0, &format!("batch-{index}")).map(drop))?;
    cluster.submit_proof(0, observer);
    cluster.settle()?;
    cluster.run_for(SECOND_US)?;
    assert_eq!(count_full_copies(&cluster, 0), 4);

    let rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::Sync], &[0, 1, 2]);
    (0..3).for_each(|node| {
        [node as u64, 5].into_iter().for_each(|position| cluster.damage_entry(node, position))
    });
    cluster.run_for(SECOND_US)?;
    assert_eq!((count_full_copies(&cluster, 0), cluster.get_status(0).missing_entry_count), (1, 2));
    assert_eq!(fetch_receipt(&mut cluster, 0, 5)?, Some(ErrorCode::Unavailable));
    assert_eq!(fetch_receipt(&mut cluster, 0, 3)?, None);

    cluster.remove_rule(rule);
    cluster.settle()?;
    cluster.run_for(SECOND_US)?;
    assert_eq!((count_full_copies(&cluster, 0), fetch_receipt(&mut cluster, 0, 5)?), (4, None));
    assert!(cluster.get_status(0).counters["rejected_repairs"] > 0);
    Ok(())
}

/// Each liar falsifies some pages of the entry and withholds the others, so the observer completes what they began.
#[test]
fn the_peer_that_completes_the_bytes_of_a_liar_is_asked_again() -> TestResult {
    let supplies_first_page: fn(u64) -> bool = |offset| offset == 0;
    for liars in [vec![(6, supplies_first_page)], vec![(5, |_| true), (6, supplies_first_page)]] {
        let (mut cluster, observer) = (create_cluster(8, 2), 7);
        for &(liar, is_supplied) in &liars {
            let falsify = move |message: &mut Message| {
                if let Message::RepairResponse { range, bytes } = message {
                    *bytes =
                        vec![7; if is_supplied(range.offset) { range.length as usize } else { 0 }].into();
                }
            };
            cluster.set_interceptor(liar, Box::new(Editor(falsify)));
        }
        cluster.start_and_settle()?;
        let batch = cluster.build_batch(0, "several pages", 1);
        let transfers = vec![batch.transfers[0].clone(); 400];
        cluster.submit_item(0, cluster.sign_batch(Batch { transfers, ..batch }));
        cluster.settle()?;
        cluster.submit_proof(0, observer);
        cluster.settle()?;
        (0..7 - liars.len()).for_each(|node| cluster.damage_entry(node, 0));
        cluster
            .wait_until("the entry is restored", |cluster| cluster.get_status(0).missing_entry_count == 0)?;
        assert_eq!(fetch_receipt(&mut cluster, 0, 0)?, None);
        assert!(cluster.get_status(0).counters["rejected_repairs"] > 0);
    }
    Ok(())
}

#[test]
fn an_entry_that_nobody_holds_delays_the_repair_of_no_other() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    (0..4).try_for_each(|index| cluster.commit_batch(0, &format!("batch-{index}")).map(drop))?;
    cluster.settle()?;
    (0..4).for_each(|node| cluster.damage_entry(node, 0));
    cluster.damage_entry(1, 2);
    cluster.wait_until("entry 2 is restored", |cluster| cluster.get_status(1).missing_entry_count == 1)?;
    assert_eq!((fetch_receipt(&mut cluster, 1, 2)?, cluster.commit_batch(1, "next")?.position), (None, 4));
    Ok(())
}

/// Nodes 0 and 1 hold only the old entries and the newest, and nodes 2 and 3 all but the old.
#[test]
fn nodes_with_disjoint_gaps_fill_each_other() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings.snapshot_distance = 1;
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let commit_week = |cluster: &mut Cluster, name: &str| {
        (0..4).try_for_each(|index| cluster.commit_batch(0, &format!("{name}-{index}")).map(drop))?;
        cluster.skip_time(8 * DAY_MS);
        cluster.commit_batch(0, name)?;
        cluster.wait_for_catch_up()
    };
    let restore_disk = |cluster: &mut Cluster, node, fault| {
        cluster.break_disk(node, fault);
        cluster.start_node(node)?;
        cluster.wait_for_catch_up()?;
        cluster.run_for(SECOND_US)
    };
    commit_week(&mut cluster, "old")?;
    cluster.run_for(SECOND_US)?;
    let backups = [0, 1].map(|node| cluster.copy_disk(node));
    let block_gaps = |cluster: &mut Cluster, size| {
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            matches!(&envelope.message, Message::EntryRequest(request) if request.size == size)
        })
    };
    let rules = [3, 8].map(|gap_end| block_gaps(&mut cluster, gap_end));
    [2, 3].into_iter().try_for_each(|node| restore_disk(&mut cluster, node, DiskFault::Empty))?;
    commit_week(&mut cluster, "recent")?;
    for (node, backup) in backups.into_iter().enumerate() {
        restore_disk(&mut cluster, node, DiskFault::Old(backup))?;
    }
    assert!((0..4).all(|node| cluster.get_status(node).missing_entry_count > 0));
    assert_eq!(count_full_copies(&cluster, 0), 0);
    rules.into_iter().for_each(|rule| cluster.remove_rule(rule));
    cluster.settle()
}

#[test]
fn the_only_node_that_closed_an_epoch_serves_its_certificate_despite_a_damaged_entry() -> TestResult {
    let (mut cluster, others) = (start_cluster(5, 1)?, [1, 2, 3, 4]);
    let rule = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &others);
    cluster.submit_proof(0, 4);
    cluster.wait_until("node 0 has closed the epoch", |cluster| cluster.get_status(0).epoch == 1)?;
    cluster.damage_entry(0, 0);
    // Without node 0, the others have no quorum that could commit the block again.
    others.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.remove_rule(rule);
    others[..3].iter().try_for_each(|&node| cluster.start_node(node))?;
    cluster.commit_batch(1, "after")?;
    cluster.settle()
}

/// A round over the voters outlasts their backoff, so one of them is always due to be asked again.
#[test]
fn a_gap_is_filled_from_an_observer_while_the_voters_supply_nothing() -> TestResult {
    let mut config = build_config(11, 3);
    config.settings.snapshot_distance = 1;
    let (mut cluster, observer) = (Cluster::new(config, 1), 10);
    cluster.start_and_settle()?;
    (0..4).try_for_each(|index| cluster.commit_batch(0, &format!("old-{index}")).map(drop))?;
    cluster.skip_time(8 * DAY_MS);
    cluster.exclude_members(&[observer])?;
    cluster.commit_batch(0, "recent")?;
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.sender != observer
            && matches!(&envelope.message, Message::EntryResponse(range) if range.size == 3)
    });
    cluster.break_disk(0, DiskFault::Empty);
    cluster.start_node(0)?;
    cluster.wait_until("the gap is filled", |cluster| cluster.get_counter(0, "filled_gaps") == 1)
}

#[test]
fn a_voter_with_a_data_loss_mark_counts_as_no_full_copy() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.commit_batch(0, "saved")?;
    cluster.settle()?;
    let rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::CommitVote], &[0, 1, 2, 3]);
    cluster.break_disk(3, DiskFault::Empty);
    cluster.start_node(3)?;
    cluster.run_for(2 * SECOND_US)?;
    assert_eq!(count_full_copies(&cluster, 0), 3);
    cluster.take_rule(rule);
    cluster.commit_batch(0, "next")?;
    cluster.wait_until("all four count", |cluster| count_full_copies(cluster, 0) == 4)
}

#[test]
fn a_peer_with_a_slow_archive_answers_late_instead_of_without_entries() -> TestResult {
    let mut config = build_config(4, 1);
    (config.settings.snapshot_distance, config.settings.target_block_bytes) = (1, 300);
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    (0..40).try_for_each(|index| cluster.commit_batch(0, &format!("old-{index}")).map(drop))?;
    (0..3).for_each(|node| cluster.set_slow_positions(node, 0..39));
    let empty_count = cluster.count_messages(
        |envelope| matches!(&envelope.message, Message::EntryResponse(range) if range.entries.is_empty()),
    );
    cluster.break_disk(3, DiskFault::Empty);
    cluster.start_node(3)?;
    cluster.settle()?;
    assert_eq!((empty_count.get(), cluster.get_counter(3, "snapshots")), (0, 1));
    Ok(())
}
