//! What a block takes from the ranges of its cut, and what an origin does about the rest.

use std::sync::Arc;

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Message, VoteRouting};
use meridel_sim::{Cluster, MILLISECOND_US, MessageGroup, RuleAction, SECOND_US};
use meridel_types::{Batch, DAY_MS, Date, ErrorCode, HistoryCheck};

use crate::{forgery::*, support::*};

#[test]
fn a_batch_in_several_lanes_settles_once() -> TestResult {
    // The copies meet in one block, in uncommitted blocks, and after a commit.
    for (target_block_bytes, is_copy_late) in [(1 << 20, false), (1, false), (1 << 20, true)] {
        // The second is verified by a job, and the third takes the lanes for large batches.
        for transfer_count in [1, 40, 100] {
            let mut config = build_config(4, 1);
            (config.settings.window, config.settings.target_block_bytes) = (Some(8), target_block_bytes);
            let mut cluster = Cluster::new(config, 1);
            cluster.start_and_settle()?;
            let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
            let item = build_padding_batch(&cluster, 0, "copied", transfer_count);
            let first = followers[0];
            let rule = cluster.add_rule(RuleAction::Hold, move |envelope| {
                is_copy_late && envelope.sender != first && matches!(envelope.message, Message::LaneData(_))
            });
            cluster.pause_node(leader);
            let operations =
                Vec::from_iter(followers.iter().map(|&node| cluster.submit_once(node, item.clone())));
            cluster.run_for(20 * MILLISECOND_US)?;
            cluster.resume_node(leader)?;
            cluster.wait_for_receipts(&operations, SECOND_US)?;
            cluster.remove_rule(rule);
            cluster.run_for(SECOND_US)?;
            assert!(operations.iter().all(|&operation| cluster.get_receipt(operation).position == 0));
            let counts = (cluster.get_ledger_size(), cluster.get_counter(leader, "skipped_batches"));
            assert_eq!(counts, (1, 2), "{target_block_bytes} {is_copy_late} {transfer_count}");
        }
    }
    Ok(())
}

#[test]
fn a_leader_cannot_omit_a_batch_of_a_range_that_it_names() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.declare_faulty(leader);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.sender == leader && !matches!(envelope.message, Message::Cut(_))
    });
    let items = ["kept", "omitted"].map(|batch_id| build_padding_batch(&cluster, followers[0], batch_id, 1));
    cluster.pause_node(leader);
    let operations = items.clone().map(|item| cluster.submit_item(followers[0], item));
    cluster.run_for(10 * MILLISECOND_US)?;
    let mut cut = resume_and_take_cut(&mut cluster, leader)?;
    cluster.isolate_nodes(&[leader]);
    assert_eq!(cut.proposal.header.ledger.size, 2);

    // The block is valid, and has only the first batch of the range.
    let (mut block, [kept, _]) = (cut.proposal.clone(), items);
    let mut execution = Execution::new(&Ledger::new(Arc::clone(&cluster.genesis)).unwrap());
    execution.advance_time(block.header.ledger.time_ms);
    assert_eq!(execution.apply_item(&kept, &BatchRecords::default()), Ok(Ok(())));
    block.payload.items.push(kept);
    (block.header.ledger, block.header.payload_hash) =
        (execution.finish().ledger.compute_commitment(), block.payload.compute_hash());
    sign_proposal(&mut block, leader, cluster.chain_id);
    (cut.proposal.header, cut.proposal.signature) = (block.header, block.signature);
    cluster.inject_copies(leader, &followers, &Message::Cut(cut.into()));
    cluster.run_for(10 * MILLISECOND_US)?;
    assert_eq!((cluster.sum_counter("mismatched_cuts"), cluster.get_ledger_size()), (3, 0));

    // The whole block commits, but it does not count as service of the lane.
    cluster.inject_copies(leader, &followers, &Message::Proposal(block.into()));
    cluster.wait_for_receipts(&operations[..1], 50 * MILLISECOND_US)?;
    cluster.wait_for_receipts(&operations, SECOND_US)?;
    assert_eq!(cluster.list_batch_ids(), ["kept", "omitted"]);
    Ok(())
}

#[test]
fn an_origin_answers_a_skipped_batch_only_when_the_skip_has_committed() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, origin) = (cluster.get_leader(), cluster.list_followers()[0]);
    let history_check =
        Some(HistoryCheck { ledger_size: 0, date: Date::from_unix_ms(cluster.get_unix_ms()) });
    let item = cluster.sign_batch(Batch { history_check, ..cluster.build_batch(origin, "stale", 1) });
    let commit_rule = cluster.block_groups(RuleAction::Hold, COMMIT_MESSAGES, &[origin]);
    let data_rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Forward], &[leader]);
    let operation = cluster.submit_once(origin, item);
    cluster.run_for(20 * MILLISECOND_US)?;
    cluster.skip_time(DAY_MS);
    cluster.remove_rule(data_rule);
    cluster.run_for(20 * MILLISECOND_US)?;
    assert_eq!(cluster.get_counter(leader, "skipped_batches"), 1);
    assert!(cluster.find_response(operation).is_none());
    cluster.remove_rule(commit_rule);
    cluster.run_for(5 * MILLISECOND_US)?;
    assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::StaleHistoryCheck));
    assert_eq!((cluster.get_ledger_size(), cluster.get_status(origin).mempool_count), (0, 0));
    Ok(())
}

#[test]
fn a_backlog_that_can_no_longer_be_ordered_is_answered_at_once() -> TestResult {
    for routing in [VoteRouting::All, VoteRouting::Relays] {
        let mut config = build_config(4, 1);
        config.max_latency_us = 20 * MILLISECOND_US;
        let settings = &mut config.settings;
        (settings.vote_routing, settings.window, settings.target_block_bytes) = (Some(routing), Some(1), 1);
        let mut cluster = start_default_cluster(config, &[])?;
        let origin = cluster.list_followers()[0];
        let operations = Vec::from_iter((0..200).map(|index| {
            cluster.submit_once(origin, build_padding_batch(&cluster, origin, &format!("b{index}"), 50))
        }));
        cluster.run_for(10 * MILLISECOND_US)?;
        cluster.skip_time(10 * DAY_MS);
        cluster.run_for(2 * SECOND_US)?;
        let is_answered = |operation: &_| cluster.find_response(*operation).is_some();
        assert!(operations.iter().all(is_answered), "{routing:?}: {}", cluster.describe_status(origin));
        assert_eq!(cluster.find_error_code(operations[199]), Some(ErrorCode::OutsideDateWindow));
    }
    Ok(())
}

#[test]
fn copies_of_committed_batches_do_not_take_a_small_block_each() -> TestResult {
    const BATCH_COUNT: u64 = 50;
    let mut config = build_config(7, 2);
    config.settings.target_block_bytes = 1;
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    for index in 0..BATCH_COUNT {
        let batch = cluster.sign_batch(cluster.build_batch(0, &format!("b{index}"), 1));
        (0..7).for_each(|node| _ = cluster.submit_once(node, batch.clone()));
    }
    cluster.settle()?;
    cluster.run_for(1_000_000)?;
    let block_count = cluster.get_counter(0, "committed_blocks");
    assert!(block_count < 3 * BATCH_COUNT, "{block_count} blocks");
    Ok(())
}
