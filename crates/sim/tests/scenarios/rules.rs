//! The ledger's rules on a cluster: the upgrade, UETRs, allowances and retired keys.

use std::sync::Arc;

use meridel_adversary::Behavior;
use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Message, Proposal};
use meridel_sim::{
    Cluster, ClusterConfig, DiskFault, Envelope, MILLISECOND_US, MessageGroup, NodeIndex, Retry, RuleAction,
    SECOND_US, Violation, get_bank,
};
use meridel_types::{
    Accusation, Batch, BatchResult, DAY_MS, DEFAULT_VALIDITY_MS, Date, EntryBody, ErrorCode, HistoryCheck,
    Item, MAX_AMOUNT, MAX_MOTION_VALIDITY_MS, MAX_REFERENCE_BYTES, MAX_TRANSFER_COUNT, MotionAction, Outcome,
    RULES_VERSION, StatementKind, Transfer, Uetr, WorkUnit,
    api::{Request, Response, Verdict},
};

use crate::support::{COMMIT_MESSAGES, Script, TestResult, build_config, create_cluster, start_cluster};

fn call_node(cluster: &mut Cluster, node: NodeIndex, request: Request) -> Result<Response, Violation> {
    let operation = cluster.send_request(node, request, Retry::Never);
    cluster.wait_until("the node responds", |cluster| cluster.find_response(operation).is_some())?;
    Ok(cluster.find_response(operation).expect("the response has arrived").clone())
}

/// Builds a batch of bank 0 whose date and expiry follow a clock that is `offset_ms` ahead.
pub fn build_payment(cluster: &Cluster, batch_id: &str, uetr_byte: u8, offset_ms: u64) -> Item {
    let (mut batch, time_ms) = (cluster.build_batch(0, batch_id, 1), cluster.get_unix_ms() + offset_ms);
    batch.transfers[0].uetr = Some(Uetr([uetr_byte; 16]));
    cluster.sign_batch(Batch {
        date: Date::from_unix_ms(time_ms),
        expires_at_ms: time_ms + DEFAULT_VALIDITY_MS,
        ..batch
    })
}

pub fn commit_item(
    cluster: &mut Cluster,
    node: NodeIndex,
    item: &Item,
) -> Result<(u64, EntryBody), Violation> {
    let operation = cluster.submit_item(node, item.clone());
    cluster.wait_for_responses()?;
    let receipt = cluster.get_receipt(operation);
    Ok((receipt.position, receipt.entry.body))
}

pub fn commit_payment(
    cluster: &mut Cluster,
    node: NodeIndex,
    batch_id: &str,
    uetr_byte: u8,
) -> Result<Outcome, Violation> {
    match commit_item(cluster, node, &build_payment(cluster, batch_id, uetr_byte, 0))?.1 {
        EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => Ok(outcomes[0]),
        other => panic!("expected outcomes, found {other:?}"),
    }
}

pub fn sync_from_snapshot(cluster: &mut Cluster, node: NodeIndex) -> TestResult {
    cluster.break_disk(node, DiskFault::Empty);
    cluster.start_node(node)?;
    cluster.settle()?;
    assert!(cluster.get_status(node).counters.contains_key("snapshots"));
    Ok(())
}

#[test]
fn the_first_leader_upgrades_the_rules_before_any_batch() -> TestResult {
    let mut config = ClusterConfig { rules_version: 1, ..build_config(4, 1) };
    config.settings.snapshot_distance = 1;
    let mut cluster = Cluster::new(config, 1);
    cluster.start()?;
    assert_eq!(commit_payment(&mut cluster, 0, "first", 1)?, Outcome::Settled);
    let EntryBody::Motion { motion, .. } = &cluster.checker.get_entries()[0].body else {
        panic!("no upgrade")
    };
    assert_eq!(motion.motion.action, MotionAction::UpgradeRules { version: 2 });
    sync_from_snapshot(&mut cluster, 3)?;
    assert_eq!(commit_payment(&mut cluster, 3, "second", 1)?, Outcome::DuplicateUetr);
    cluster.settle()?;
    assert!((0..4).all(|node| cluster.get_status(node).rules_version == RULES_VERSION));
    Ok(())
}

#[test]
fn a_node_that_synced_from_a_snapshot_knows_the_spellings_of_ids() -> TestResult {
    let mut config = ClusterConfig { rules_version: 4, ..build_config(4, 1) };
    config.settings.snapshot_distance = 1;
    let mut cluster = Cluster::new(config, 1);
    cluster.start()?;
    assert_eq!(commit_payment(&mut cluster, 0, "0042", 1)?, Outcome::Settled);
    sync_from_snapshot(&mut cluster, 3)?;
    let (batch, ledger_size) = (cluster.build_batch(0, "42", 2), cluster.checker.get_entries().len() as u64);
    let [stale, complete] = [ledger_size - 1, ledger_size].map(|ledger_size| {
        let history_check = Some(HistoryCheck { ledger_size, date: batch.date });
        cluster.sign_batch(Batch { history_check, ..batch.clone() })
    });
    for node in 0..4 {
        let response = call_node(&mut cluster, node, Request::Submit(stale.clone()))?;
        assert!(
            matches!(&response, Response::Error(error) if error.code == ErrorCode::StaleHistoryCheck),
            "{response:?}"
        );
    }
    assert_eq!(commit_item(&mut cluster, 3, &complete)?.0, ledger_size);
    Ok(())
}

/// Only the nodes that have executed the first entry of `42` know its position. `settle` fails if any node disagrees.
#[test]
fn synced_nodes_agree_on_a_spelling_whose_conflicts_outlast_the_window() -> TestResult {
    for synced_nodes in [&[3][..], &[2, 3]] {
        let mut config = build_config(4, 1);
        config.settings.snapshot_distance = 1;
        let mut cluster = Cluster::new(config, 1);
        cluster.start_and_settle()?;
        assert_eq!(commit_payment(&mut cluster, 0, "42", 1)?, Outcome::Settled);
        cluster.commit_batch(1, "also before the window")?;
        let ledger_size = cluster.get_ledger_size() as u64;
        for uetr_byte in 2..5 {
            cluster.skip_time(4 * DAY_MS);
            let conflict = build_payment(&cluster, "42", uetr_byte, 0);
            let (_, body) = commit_item(&mut cluster, 0, &conflict)?;
            assert!(matches!(body, EntryBody::Batch { result: BatchResult::Conflict, .. }), "{body:?}");
        }
        for &node in synced_nodes {
            sync_from_snapshot(&mut cluster, node)?;
        }
        let (batch, expected_position) = (cluster.build_batch(0, "042", 2), cluster.get_ledger_size() as u64);
        let history_check = Some(HistoryCheck { ledger_size, date: batch.date });
        let item = cluster.sign_batch(Batch { history_check, ..batch });
        for node in 0..4 {
            assert_eq!(commit_item(&mut cluster, node, &item)?.0, expected_position);
        }
        cluster.settle()?;
    }
    Ok(())
}

#[test]
fn voters_refuse_a_leader_that_orders_a_batch_under_the_old_rules() -> TestResult {
    let mut cluster = Cluster::new(ClusterConfig { rules_version: 1, ..build_config(4, 1) }, 1);
    cluster.start()?;
    let Envelope { sender: leader, message, .. } = loop {
        let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Proposal], &[0, 1, 2, 3]);
        cluster.run_for(MILLISECOND_US)?;
        if let Some(envelope) = cluster.take_rule(rule).pop() {
            break envelope;
        }
    };
    cluster.declare_faulty(leader);
    cluster.isolate_nodes(&[leader]);
    let mut proposal = Arc::new(crate::forgery::find_proposal(&message).unwrap().clone());
    let Proposal { header, signature, payload, .. } = Arc::make_mut(&mut proposal);
    payload.items = vec![build_payment(&cluster, "first", 1, 0), build_payment(&cluster, "second", 1, 0)];
    let mut execution = Execution::new(&Ledger::new(Arc::clone(&cluster.genesis)).unwrap());
    execution.advance_time(header.ledger.time_ms);
    for item in &payload.items {
        assert_eq!(execution.apply_item(item, &BatchRecords::default()), Ok(Ok(())));
    }
    (header.ledger, header.payload_hash) =
        (execution.finish().ledger.compute_commitment(), payload.compute_hash());
    let statement = header.build_statement(cluster.chain_id, StatementKind::Proposal);
    *signature = cluster.sign_statement(leader, statement).signature;
    for recipient in (0..4).filter(|node| *node != leader) {
        cluster.inject_message(Envelope {
            sender: leader,
            recipient,
            message: Message::Proposal(Arc::clone(&proposal)),
        });
    }
    cluster.run_for(5 * SECOND_US)?;
    let entries = cluster.checker.get_entries();
    assert!(matches!(entries[0].body, EntryBody::Motion { .. }));
    assert!(!entries.iter().any(|entry| matches!(entry.body, EntryBody::Batch { .. })));
    Ok(())
}

#[test]
fn copies_of_a_uetr_in_uncommitted_blocks_settle_once() -> TestResult {
    let mut config = build_config(4, 1);
    (config.settings.window, config.settings.target_block_bytes) = (Some(8), 1);
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let leader = cluster.get_leader();
    let operations = [0, 1, 2, 3]
        .map(|index| cluster.submit_item(leader, build_payment(&cluster, &index.to_string(), 1, 0)));
    cluster.settle()?;
    let is_settled = |operation: &&usize| matches!(cluster.get_receipt(**operation).entry.body, EntryBody::Batch { result, .. } if result == BatchResult::Executed(vec![Outcome::Settled]));
    assert_eq!(operations.iter().filter(is_settled).count(), 1);
    Ok(())
}

#[test]
fn an_excluded_bank_cannot_grow_the_history_without_limit() -> TestResult {
    const EXCLUDED: NodeIndex = 4;
    let mut cluster =
        Cluster::new(ClusterConfig { is_encoding_checked: false, ..ClusterConfig::new(5, 1) }, 1);
    cluster.start_and_settle()?;
    cluster.submit_proof(0, EXCLUDED);
    cluster.settle()?;
    let mut refusals = Vec::new();
    for index in 0..50 {
        let mut batch = cluster.build_batch(EXCLUDED, &index.to_string(), MAX_AMOUNT);
        let transfer =
            Transfer { reference: Some("x".repeat(MAX_REFERENCE_BYTES)), ..batch.transfers.remove(0) };
        let item = cluster.sign_batch(Batch { transfers: vec![transfer; MAX_TRANSFER_COUNT], ..batch });
        if let Response::Error(error) = call_node(&mut cluster, EXCLUDED, Request::Submit(item))? {
            refusals.push(error.code);
        }
    }
    // 41 such batches reach 64 MiB.
    assert_eq!(refusals, [ErrorCode::AllowanceExceeded; 9]);
    cluster.commit_batch(0, "of another bank")?;
    cluster.settle()
}

#[test]
fn batches_beyond_an_allowance_are_refused_and_end_no_view() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let follower = cluster.list_followers()[0];
    cluster
        .submit_motion(0, MotionAction::ChangeAllowance { bank: Some(get_bank(follower)), daily_bytes: 1 });
    cluster.settle()?;
    let view = cluster.get_status(follower).view;
    let operations = Vec::from_iter((0..20).map(|index| {
        let item = cluster.sign_batch(cluster.build_batch(follower, &index.to_string(), 1));
        cluster.send_request(follower, Request::Submit(item), Retry::Never)
    }));
    cluster.run_for(2 * SECOND_US)?;
    let is_refused = |operation: &&usize| matches!(cluster.find_response(**operation), Some(Response::Error(error)) if error.code == ErrorCode::AllowanceExceeded);
    assert_eq!((operations.iter().filter(is_refused).count(), cluster.get_ledger_size()), (19, 2));
    assert_eq!(cluster.get_status(follower).view, view);
    Ok(())
}

#[test]
fn an_offender_cannot_void_a_proof_with_an_approved_key_replacement() -> TestResult {
    const OFFENDER: NodeIndex = 2;
    let mut cluster = create_cluster(5, 1);
    cluster.set_behavior(OFFENDER, Behavior::CensorProofs);
    cluster.start_and_settle()?;
    assert_eq!(cluster.get_leader(), OFFENDER);
    let voting_key = cluster.find_next_voting_key(OFFENDER).expect("the bank has another key");
    let operation = cluster.submit_proof(0, OFFENDER);
    cluster.run_for(20 * MILLISECOND_US)?;
    cluster.submit_motion(OFFENDER, MotionAction::ReplaceVotingKey { bank: get_bank(OFFENDER), voting_key });
    cluster.run_for(5 * SECOND_US)?;
    assert!(!cluster.is_voter(OFFENDER));
    assert_eq!(cluster.get_receipt(operation).position, 1, "the replacement is ordered first");
    Ok(())
}

#[test]
fn the_monitor_accepts_a_flag_under_a_retired_key() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let accusation = Box::new(Accusation::from(&cluster.build_proof(4)));
    for _ in 0..2 {
        let voting_key = cluster.find_next_voting_key(4).expect("the bank has another key");
        cluster.submit_motion(0, MotionAction::ReplaceVotingKey { bank: get_bank(4), voting_key });
        cluster.settle()?;
    }
    let response = call_node(&mut cluster, 0, Request::RaiseFlag(accusation))?;
    assert!(matches!(response, Response::Flag(record) if record.verdict == Verdict::Proven));
    cluster.wait_until("the offender is excluded", |cluster| !cluster.is_voter(4))
}

#[test]
fn a_proof_under_a_stolen_key_does_not_hide_one_under_the_next_key() -> TestResult {
    const OFFENDER: NodeIndex = 4;
    let mut cluster = start_cluster(5, 1)?;
    let (bank, old_proof) = (get_bank(OFFENDER), cluster.build_proof(OFFENDER));
    let key = cluster.checker.model.members[&bank].voting_key.key;
    let voting_key = cluster.find_next_voting_key(OFFENDER).expect("the bank has another key");
    cluster.submit_motion(0, MotionAction::ReplaceVotingKey { bank, voting_key });
    cluster.settle()?;

    // Both flags are proven while the motion is in a block that has not committed.
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    let rule = cluster.block_groups(RuleAction::Hold, COMMIT_MESSAGES, &[0, 1, 2, 3, 4]);
    cluster.submit_motion(leader, MotionAction::DeclareKeyStolen { bank, key, replacement: None });
    cluster.run_for(10 * MILLISECOND_US)?;
    for proof in [old_proof, cluster.build_proof(OFFENDER)] {
        let response =
            call_node(&mut cluster, follower, Request::RaiseFlag(Box::new(Accusation::from(&proof))))?;
        assert!(matches!(response, Response::Flag(record) if record.verdict == Verdict::Proven));
    }
    cluster.remove_rule(rule);
    cluster.wait_until("the offender is excluded", |cluster| !cluster.is_voter(OFFENDER))
}

#[test]
fn a_voided_proof_hides_no_valid_one_at_any_node_and_in_any_order() -> TestResult {
    const OFFENDER: NodeIndex = 4;
    let mut undecided_cases = Vec::new();
    // Whether the node leads, whether it gets flags or proofs, and their order. 0 is the one under the stolen key.
    for case @ (is_leader, is_flag, order) in [
        (true, true, &[0, 1][..]),
        (false, true, &[0, 1, 0]),
        (false, false, &[0, 1]),
        (true, false, &[0, 1]),
    ] {
        let mut config = build_config(5, 1);
        // The leader holds both proofs before its next block.
        config.settings.block_interval_us = Some(30 * MILLISECOND_US);
        let mut cluster = Cluster::new(config, 1);
        cluster.start_and_settle()?;
        let (bank, old_proof) = (get_bank(OFFENDER), cluster.build_proof(OFFENDER));
        let key = cluster.checker.model.members[&bank].voting_key.key;
        let voting_key = cluster.find_next_voting_key(OFFENDER).expect("the bank has another key");
        cluster.submit_motion(0, MotionAction::ReplaceVotingKey { bank, voting_key });
        cluster.settle()?;
        cluster.run_for(SECOND_US)?;
        let (leader, proofs) = (cluster.get_leader(), [old_proof, cluster.build_proof(OFFENDER)]);
        let rule = cluster.block_groups(RuleAction::Hold, COMMIT_MESSAGES, &[0, 1, 2, 3, 4]);
        cluster.submit_motion(leader, MotionAction::DeclareKeyStolen { bank, key, replacement: None });
        cluster.run_for(10 * MILLISECOND_US)?;
        let node = if is_leader { leader } else { cluster.list_followers()[0] };
        for &index in order {
            let request = match is_flag {
                true => Request::RaiseFlag(Box::new(Accusation::from(&proofs[index]))),
                false => Request::Submit(Item::Proof(Box::new(proofs[index].clone()))),
            };
            cluster.send_request(node, request, Retry::Never);
        }
        cluster.run_for(40 * MILLISECOND_US)?;
        cluster.remove_rule(rule);
        cluster.run_for(5 * SECOND_US)?;
        undecided_cases.extend(cluster.is_voter(OFFENDER).then_some(case));
    }
    assert_eq!(undecided_cases, []);
    Ok(())
}

#[test]
fn a_proven_flag_survives_a_power_loss_before_it_is_ordered() -> TestResult {
    const OFFENDER: NodeIndex = 4;
    for checkpoint_record_count in [1, 10_000] {
        let config = ClusterConfig { checkpoint_record_count, ..build_config(5, 1) };
        let mut cluster = Cluster::new(config, 1);
        cluster.start_and_settle()?;
        let rule = cluster.isolate_nodes(&[0]);
        let request = Request::RaiseFlag(Box::new(Accusation::from(&cluster.build_proof(OFFENDER))));
        let response = call_node(&mut cluster, 0, request)?;
        assert!(matches!(response, Response::Flag(record) if record.verdict == Verdict::Proven));
        for _ in 0..2 {
            cluster.crash_node(0);
            cluster.start_node(0)?;
            cluster.run_for(100 * MILLISECOND_US)?;
        }
        cluster.remove_rule(rule);
        cluster.wait_until("the offender is excluded", |cluster| !cluster.is_voter(OFFENDER))?;

        // The replay of a decided proof leaves no work behind.
        cluster.settle()?;
        cluster.crash_node(0);
        cluster.start_node(0)?;
        cluster.settle()?;
        assert_eq!((cluster.get_ledger_size(), cluster.get_status(0).mempool_count), (1, 0));
    }
    Ok(())
}

#[test]
fn waiting_proofs_and_motions_are_not_verified_again_and_still_expire() -> TestResult {
    let mut check_counts = Vec::new();
    for motion_count in [1, 20] {
        let mut cluster = start_cluster(5, 1)?;
        cluster.isolate_nodes(&[0]);
        let mut operations = Vec::new();
        for daily_bytes in 0..motion_count {
            let motion = cluster.build_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes });
            operations.push(cluster.submit_once(0, Item::Motion(motion)));
            let proof = cluster.build_proof(1 + daily_bytes as usize % 4);
            cluster.submit_once(0, Item::Proof(Box::new(proof)));
        }
        cluster.run_for(10 * MILLISECOND_US)?;
        let start_count = WorkUnit::Ed25519Check.get_count();
        cluster.run_for(2 * SECOND_US)?;
        check_counts.push(WorkUnit::Ed25519Check.get_count() - start_count);
        cluster.skip_time(MAX_MOTION_VALIDITY_MS);
        cluster.run_for(SECOND_US)?;
        for operation in operations {
            assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::MotionExpired));
        }
    }
    assert_eq!(check_counts[0], check_counts[1]);
    Ok(())
}

#[test]
fn a_ledger_verifies_a_proof_once_and_still_refuses_a_forged_copy() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (ledger, proof) = (Ledger::new(Arc::clone(&cluster.genesis)).unwrap(), cluster.build_proof(4));
    assert_eq!(ledger.verify_proof(&proof), Ok(()));
    let check_count = WorkUnit::Ed25519Check.get_count();
    assert_eq!(ledger.clone().verify_proof(&proof), Ok(()));
    assert_eq!(WorkUnit::Ed25519Check.get_count(), check_count);
    let (mut forged, mut misattributed) = (proof.clone(), proof);
    (forged.second.signature, misattributed.offender) = (forged.first.signature, get_bank(3));
    assert!(ledger.verify_proof(&forged).is_err() && ledger.verify_proof(&misattributed).is_err());
    Ok(())
}
