//! Resets of ledger time: retries, the restore of the duplicate table, and histories that hide its window.

use std::sync::Arc;

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Message, Proposal};
use meridel_sim::{
    Cluster, ClusterConfig, DiskFault, Envelope, MILLISECOND_US, MessageGroup, NodeIndex, RuleAction,
    SECOND_US, Violation, get_bank,
};
use meridel_types::{
    BatchResult, DAY_MS, Decision, EntryBody, Item, MotionAction, Outcome, StatementKind, api::NodePhase,
    testing::get_euro,
};

use crate::{
    rules::{build_payment, commit_item, commit_payment, sync_from_snapshot},
    support::{Script, TestResult, build_config, start_cluster},
};

const WEEK_MS: u64 = 7 * DAY_MS;
const YEAR_MS: u64 = 365 * DAY_MS;

fn set_clock_offsets(cluster: &mut Cluster, offset_ms: u64) {
    (0..4).for_each(|node| cluster.set_clock_offset(node, offset_ms as i64));
}

fn reset_time(cluster: &mut Cluster) -> TestResult {
    cluster.run_for(SECOND_US)?;
    let (from_ms, to_ms) = (cluster.get_status(0).ledger_time_ms, cluster.get_unix_ms());
    let operation = cluster.submit_motion(0, MotionAction::ResetTime { from_ms, to_ms });
    cluster.settle()?;
    let body = cluster.get_receipt(operation).entry.body;
    assert!(matches!(body, EntryBody::Motion { decision: Decision::Applied { .. }, .. }), "{body:?}");
    Ok(())
}

/// Every node executes every block, so a node whose table differs fails `settle`.
#[test]
fn nothing_executes_twice_after_a_reset_of_ledger_time() -> TestResult {
    for has_batch_ahead in [false, true] {
        let mut config = build_config(4, 1);
        config.settings.snapshot_distance = 1;
        let mut cluster = Cluster::new(config, 1);
        cluster.start_and_settle()?;
        cluster.commit_batch(1, "before the window")?;
        cluster.commit_batch(1, "also before the window")?;
        cluster.skip_time(8 * DAY_MS);
        let funding = MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 1 };
        let early_items =
            [build_payment(&cluster, "early", 1, 0), Item::Motion(cluster.build_motion(funding))];
        for item in &early_items {
            commit_item(&mut cluster, 0, item)?;
        }
        set_clock_offsets(&mut cluster, YEAR_MS);
        let ahead = build_payment(&cluster, "ahead", 2, YEAR_MS);
        if has_batch_ahead {
            commit_item(&mut cluster, 0, &ahead)?;
        } else {
            cluster.submit_proof(0, 3);
            cluster.settle()?;
            let voting_key = cluster.find_next_voting_key(3).expect("the bank has another key");
            cluster.submit_motion(0, MotionAction::Readmit { bank: get_bank(3), voting_key });
        }
        cluster.settle()?;
        set_clock_offsets(&mut cluster, 0);
        reset_time(&mut cluster)?;

        // Node 0 has followed the reset, node 1 replays it, and node 2 gets a snapshot from after it.
        cluster.crash_node(1);
        cluster.start_node(1)?;
        cluster.settle()?;
        sync_from_snapshot(&mut cluster, 2)?;
        for node in 0..3 {
            for (position, item) in std::iter::zip(2.., &early_items) {
                assert_eq!(commit_item(&mut cluster, node, item)?.0, position);
            }
            assert_eq!(
                commit_payment(&mut cluster, node, &format!("copy-{node}"), 1)?,
                Outcome::DuplicateUetr
            );
        }
        assert_eq!(commit_payment(&mut cluster, 0, "new", 3)?, Outcome::Settled);

        cluster.skip_time(YEAR_MS - DAY_MS);
        cluster.commit_batch(1, "a day before")?;
        sync_from_snapshot(&mut cluster, 2)?;
        cluster.skip_time(DAY_MS);
        let expected_position = if has_batch_ahead { 4 } else { cluster.get_ledger_size() as u64 };
        assert_eq!(commit_item(&mut cluster, 2, &ahead)?.0, expected_position);
        assert_eq!(commit_payment(&mut cluster, 2, "copy", 2)?, Outcome::DuplicateUetr);
        cluster.settle()?;
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Crash {
    Never,
    WhileWaiting,
    AfterFirstCommit,
}

#[test]
fn a_node_whose_gap_hides_the_window_at_a_reset_waits_for_its_history() -> TestResult {
    const NODE: NodeIndex = 3;
    let cases = [Crash::Never, Crash::WhileWaiting, Crash::AfterFirstCommit];
    for (crash, seed) in cases.into_iter().flat_map(|crash| (0..8).map(move |seed| (crash, seed))) {
        let checkpoint_record_count = if seed % 2 == 0 { 1 } else { 10_000 };
        // A checkpoint takes 20 times as long as a sync.
        let max_sync_latency_us = 20 * MILLISECOND_US;
        let mut config = ClusterConfig { checkpoint_record_count, max_sync_latency_us, ..build_config(4, 1) };
        config.settings.snapshot_distance = 1;
        let mut cluster = Cluster::new(config, seed);
        cluster.start_and_settle()?;
        commit_payment(&mut cluster, 0, "early", 1)?;
        commit_payment(&mut cluster, 0, "also early", 2)?;
        set_clock_offsets(&mut cluster, YEAR_MS);
        let ahead = build_payment(&cluster, "ahead", 3, YEAR_MS);
        commit_item(&mut cluster, 0, &ahead)?;
        cluster.run_for(SECOND_US)?;
        set_clock_offsets(&mut cluster, 0);
        let rule = cluster.add_rule(
            RuleAction::Drop,
            |envelope| matches!(&envelope.message, Message::EntryRequest(request) if request.start == 0),
        );
        cluster.break_disk(NODE, DiskFault::Empty);
        cluster.start_node(NODE)?;
        cluster
            .wait_until("the node votes", |cluster| cluster.get_status(NODE).phase == NodePhase::Voting)?;

        let (from_ms, to_ms) = (cluster.get_status(0).ledger_time_ms, cluster.get_unix_ms());
        cluster.submit_motion(0, MotionAction::ResetTime { from_ms, to_ms });
        cluster.wait_for_responses()?;
        assert_eq!(commit_payment(&mut cluster, 0, "copy", 1)?, Outcome::DuplicateUetr);
        cluster.run_for(SECOND_US)?;
        if crash == Crash::WhileWaiting {
            cluster.crash_node(NODE);
            cluster.start_node(NODE)?;
            cluster.run_for(SECOND_US)?;
        }
        let status = cluster.get_status(NODE);
        assert_eq!((status.phase, status.epoch, status.data_loss_id), (NodePhase::CatchingUp, 1, None));
        cluster.take_rule(rule);
        if crash == Crash::AfterFirstCommit {
            let size = cluster.get_ledger_size() as u64;
            cluster.wait_until("the node has caught up", |cluster| {
                cluster.get_status(NODE).ledger_size == size
            })?;
            cluster.commit_batch(NODE, "syncs the log")?;
            cluster.crash_node(NODE);
            cluster.start_node(NODE)?;
            assert_eq!(cluster.get_status(NODE).data_loss_id, None);
        }
        cluster.settle()?;
        assert_eq!(commit_payment(&mut cluster, NODE, "another copy", 1)?, Outcome::DuplicateUetr);
        cluster.settle()?;
    }
    Ok(())
}

/// Settles one id and one UETR in each of `week_count` weeks, and corrects the clocks. The index of a
/// batch is its position.
fn settle_weekly_batches(cluster: &mut Cluster, week_count: u64) -> Result<Vec<Item>, Violation> {
    let mut batches = Vec::new();
    for week in 0..week_count {
        set_clock_offsets(cluster, week * WEEK_MS);
        batches.push(build_payment(cluster, "payroll", 1, week * WEEK_MS));
        let (position, body) = commit_item(cluster, 0, &batches[week as usize])?;
        let EntryBody::Batch { result, .. } = body else { panic!("expected a batch, found {body:?}") };
        assert_eq!((position, result), (week, BatchResult::Executed(vec![Outcome::Settled])));
    }
    cluster.settle()?;
    set_clock_offsets(cluster, 0);
    Ok(batches)
}

fn assert_original_receipts(cluster: &mut Cluster, batches: &[Item]) -> TestResult {
    for node in 0..4 {
        for (position, batch) in std::iter::zip(0.., batches) {
            assert_eq!(commit_item(cluster, node, batch)?.0, position, "node {node}");
        }
    }
    Ok(())
}

#[test]
fn every_node_answers_a_retry_with_its_first_receipt_despite_a_reused_id() -> TestResult {
    for seed in 0..8 {
        let mut config = build_config(4, 1);
        config.settings.snapshot_distance = 1;
        config.checkpoint_record_count = if seed % 2 == 0 { 1 } else { 10_000 };
        let mut cluster = Cluster::new(config, seed);
        cluster.start_and_settle()?;
        let batches = settle_weekly_batches(&mut cluster, 3)?;
        for round in 0..2 {
            reset_time(&mut cluster)?;
            cluster.crash_node(1);
            cluster.start_node(1)?;
            cluster.settle()?;
            sync_from_snapshot(&mut cluster, 2)?;
            assert_original_receipts(&mut cluster, &batches)?;
            let other = build_payment(&cluster, "payroll", 2 + round, 0);
            let body = commit_item(&mut cluster, 2, &other)?.1;
            assert!(matches!(body, EntryBody::Batch { result: BatchResult::Conflict, .. }), "{body:?}");

            set_clock_offsets(&mut cluster, YEAR_MS);
            let ahead = build_payment(&cluster, &format!("ahead-{round}"), 4 + round, YEAR_MS);
            commit_item(&mut cluster, 0, &ahead)?;
            cluster.settle()?;
            set_clock_offsets(&mut cluster, 0);
        }
    }
    Ok(())
}

#[test]
fn voters_refuse_a_leader_that_orders_a_retry_as_a_conflict() -> TestResult {
    for is_retry in [false, true] {
        let mut cluster = start_cluster(4, 1)?;
        let retry = settle_weekly_batches(&mut cluster, 2)?.remove(0);
        reset_time(&mut cluster)?;
        let (leader, size) = (cluster.get_leader(), cluster.get_ledger_size());
        let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Proposal], &[0, 1, 2, 3]);
        let replaced = cluster.submit_batch(leader, "replaced");
        cluster.run_for(20 * MILLISECOND_US)?;
        let Some(envelope) = cluster.take_rule(rule).pop() else {
            panic!("operation {replaced} caused no proposal")
        };
        let mut proposal = Arc::new(crate::forgery::find_proposal(&envelope.message).unwrap().clone());
        cluster.declare_faulty(leader);
        cluster.isolate_nodes(&[leader]);

        let (mut ledger, mut records) =
            (Ledger::new(Arc::clone(&cluster.genesis)).unwrap(), BatchRecords::default());
        let mut execute_item = |item: &Item, time_ms| {
            let mut execution = Execution::new(&ledger);
            execution.advance_time(time_ms);
            assert_eq!(execution.apply_certified_item(item, &records), Ok(Ok(())));
            let block = execution.finish();
            records.extend(block.records);
            ledger = block.ledger.open_next_epoch().map_or(block.ledger, |(next, _)| next);
            ledger.compute_commitment()
        };
        cluster
            .checker
            .get_entries()
            .iter()
            .for_each(|entry| _ = execute_item(&entry.to_item().unwrap(), entry.time_ms));
        let Proposal { header, signature, payload, .. } = Arc::make_mut(&mut proposal);
        payload.items = vec![if is_retry { retry } else { build_payment(&cluster, "payroll", 2, 0) }];
        header.ledger = execute_item(&payload.items[0], header.ledger.time_ms);
        header.payload_hash = payload.compute_hash();
        let statement = header.build_statement(cluster.chain_id, StatementKind::Proposal);
        *signature = cluster.sign_statement(leader, statement).signature;
        for recipient in cluster.list_followers() {
            let message = Message::Proposal(Arc::clone(&proposal));
            cluster.inject_message(Envelope { sender: leader, recipient, message });
        }
        cluster.run_for(5 * SECOND_US)?;
        let has_conflict = cluster.checker.get_entries()[size..]
            .iter()
            .any(|entry| matches!(entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. }));
        assert_eq!(has_conflict, !is_retry);
    }
    Ok(())
}

#[test]
fn nodes_whose_windows_are_damaged_at_a_reset_repair_each_other() -> TestResult {
    for (has_crash, checkpoint_record_count) in [(false, 10_000), (true, 10_000), (true, 1)] {
        let mut cluster = Cluster::new(ClusterConfig { checkpoint_record_count, ..build_config(4, 1) }, 1);
        cluster.start_and_settle()?;
        let batches = settle_weekly_batches(&mut cluster, 4)?;
        let rule = cluster
            .add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::RepairRequest(_)));
        (0..4).for_each(|node| cluster.damage_entry(node, node as u64));
        let (from_ms, to_ms) = (cluster.get_status(0).ledger_time_ms, cluster.get_unix_ms());
        cluster.submit_motion(0, MotionAction::ResetTime { from_ms, to_ms });
        cluster.run_for(2 * SECOND_US)?;
        assert!((0..4).all(|node| cluster.get_status(node).phase == NodePhase::CatchingUp));
        if has_crash {
            (0..4).for_each(|node| cluster.crash_node(node));
            (0..4).try_for_each(|node| cluster.start_node(node))?;
        }
        cluster.take_rule(rule);
        cluster.settle()?;
        assert_original_receipts(&mut cluster, &batches)?;

        // The log now holds blocks of the new epoch, whose replay must not read the window.
        cluster.commit_batch(0, "after the reset")?;
        (0..4).for_each(|node| cluster.crash_node(node));
        (0..4).for_each(|node| cluster.damage_entry(node, node as u64));
        (0..4).try_for_each(|node| cluster.start_node(node))?;
        cluster.settle()?;
        assert_original_receipts(&mut cluster, &batches)?;
    }
    Ok(())
}

#[test]
fn an_entry_before_the_window_that_nobody_holds_does_not_block_a_reset() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    (0..4).try_for_each(|index| cluster.commit_batch(1, &format!("old-{index}")).map(drop))?;
    cluster.skip_time(8 * DAY_MS);
    commit_payment(&mut cluster, 0, "early", 1)?;
    set_clock_offsets(&mut cluster, YEAR_MS);
    let ahead = build_payment(&cluster, "ahead", 2, YEAR_MS);
    commit_item(&mut cluster, 0, &ahead)?;
    cluster.settle()?;
    set_clock_offsets(&mut cluster, 0);
    let rule =
        cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::RepairRequest(_)));
    (0..4).for_each(|node| cluster.damage_entry(node, 0));
    (0..2).for_each(|node| cluster.damage_entry(node, 5));
    let (from_ms, to_ms) = (cluster.get_status(2).ledger_time_ms, cluster.get_unix_ms());
    cluster.submit_motion(2, MotionAction::ResetTime { from_ms, to_ms });
    cluster.run_for(2 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).phase, NodePhase::CatchingUp);
    cluster.take_rule(rule);
    assert_eq!(commit_payment(&mut cluster, 0, "copy", 1)?, Outcome::DuplicateUetr);
    Ok(())
}

/// After a reset the window can start at an entry whose predecessor the search for it does not read.
#[test]
fn a_node_with_a_damaged_entry_serves_no_invalid_snapshot() -> TestResult {
    for position in 0..6 {
        let mut config = build_config(4, 1);
        config.settings.snapshot_distance = 1;
        let mut cluster = Cluster::new(config, 1);
        cluster.start_and_settle()?;
        (0..3).try_for_each(|index| cluster.commit_batch(0, &format!("old-{index}")).map(drop))?;
        set_clock_offsets(&mut cluster, DAY_MS);
        let ahead = build_payment(&cluster, "ahead", 1, DAY_MS);
        commit_item(&mut cluster, 0, &ahead)?;
        cluster.settle()?;
        set_clock_offsets(&mut cluster, 0);
        reset_time(&mut cluster)?;
        cluster.skip_time(9 * DAY_MS);
        cluster.commit_batch(0, "recent")?;
        cluster.settle()?;
        let rule = cluster
            .add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::RepairRequest(_)));
        (0..2).for_each(|node| cluster.damage_entry(node, position));
        cluster.add_rule(RuleAction::Drop, |envelope| {
            envelope.sender == 2
                && matches!(&envelope.message, Message::SyncResponse(response) if response.snapshot.is_some())
        });
        cluster.break_disk(3, DiskFault::Empty);
        cluster.start_node(3)?;
        cluster.run_for(SECOND_US)?;
        assert_eq!(cluster.get_status(3).counters.get("invalid_snapshots"), None, "position {position}");
        cluster.take_rule(rule);
        cluster.settle()?;
    }
    Ok(())
}

#[test]
fn a_replay_that_needs_a_damaged_entry_waits_for_its_repair_and_keeps_the_log() -> TestResult {
    for is_table_damaged in [false, true] {
        let mut cluster = Cluster::new(ClusterConfig { checkpoint_record_count: 1, ..build_config(4, 1) }, 1);
        cluster.start_and_settle()?;
        let batches = settle_weekly_batches(&mut cluster, 4)?;
        cluster.run_for(SECOND_US)?;
        (0..4).for_each(|node| cluster.set_checkpoints_ignored(node, !is_table_damaged));
        reset_time(&mut cluster)?;
        (0..4).for_each(|node| cluster.set_checkpoints_ignored(node, true));
        let position = cluster.commit_batch(0, "only in the logs")?.position;
        let rule = cluster
            .add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::RepairRequest(_)));
        for _ in 0..2 {
            for node in 0..4 {
                cluster.crash_node(node);
                cluster.set_checkpoints_ignored(node, false);
                cluster.damage_entry(node, node as u64);
                if is_table_damaged {
                    cluster.damage_table(node);
                }
            }
            (0..4).try_for_each(|node| cluster.start_node(node))?;
            cluster.run_for(2 * SECOND_US)?;
            assert!((0..4).all(|node| cluster.get_status(node).data_loss_id.is_none()));
        }
        cluster.take_rule(rule);
        assert_eq!(cluster.commit_batch(0, "next")?.position, position + 1);
        assert_original_receipts(&mut cluster, &batches)?;
        cluster.settle()?;
    }
    Ok(())
}

/// The quorum needs one of nodes 2 and 3. The window starts at entry 4.
#[test]
fn nodes_whose_archives_hang_at_a_reset_get_the_window_from_their_peers() -> TestResult {
    for (hung_end, has_crash) in (1..=10).flat_map(|end| [(end, false), (end, true)]) {
        let mut config = build_config(4, 1);
        config.settings.target_block_bytes = 600;
        let mut cluster = Cluster::new(config, hung_end);
        cluster.start_and_settle()?;
        (0..4).try_for_each(|index| cluster.commit_batch(0, &format!("old-{index}")).map(drop))?;
        cluster.skip_time(8 * DAY_MS);
        (1..=5)
            .try_for_each(|uetr| commit_payment(&mut cluster, 0, &format!("early-{uetr}"), uetr).map(drop))?;
        set_clock_offsets(&mut cluster, YEAR_MS);
        let ahead = build_payment(&cluster, "ahead", 6, YEAR_MS);
        commit_item(&mut cluster, 0, &ahead)?;
        cluster.settle()?;
        set_clock_offsets(&mut cluster, 0);
        (2..4).for_each(|node| cluster.set_hung_positions(node, 0..hung_end));
        let rule = cluster.add_rule(RuleAction::Drop, move |envelope| {
            has_crash && matches!(&envelope.message, Message::EntryRequest(request) if request.start > 5)
        });
        let (from_ms, to_ms) = (cluster.get_status(0).ledger_time_ms, cluster.get_unix_ms());
        cluster.submit_motion(0, MotionAction::ResetTime { from_ms, to_ms });
        cluster.run_for(2 * SECOND_US)?;
        if has_crash {
            (2..4).for_each(|node| cluster.crash_node(node));
            (2..4).try_for_each(|node| cluster.start_node(node))?;
        }
        cluster.take_rule(rule);
        for uetr in 1..=5 {
            assert_eq!(
                commit_payment(&mut cluster, 0, &format!("copy-{uetr}"), uetr)?,
                Outcome::DuplicateUetr
            );
        }
        cluster.settle()?;
    }
    Ok(())
}
