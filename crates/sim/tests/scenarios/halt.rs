//! The floor of 3f + 1 voters, and the ways out of a halt.

use meridel_sim::{Cluster, OperationId, Retry, SECOND_US, Violation, get_bank};
use meridel_types::{
    Accusation, Decision, EntryBody, ErrorCode, Item, MotionAction,
    api::{Request, Response},
    testing::get_euro,
};

use crate::support::*;

/// Returns four voters whose ledger has refused to exclude bank 3, and a batch that waits.
fn start_halted_cluster(
    submit_exclusion: impl FnOnce(&mut Cluster) -> OperationId,
) -> Result<(Cluster, OperationId), Violation> {
    let mut cluster = start_cluster(4, 1)?;
    submit_exclusion(&mut cluster);
    cluster.settle()?;
    let batch = cluster.submit_batch(1, "waiting");
    cluster.run_for(SECOND_US)?;
    assert!(cluster.get_status(1).halt.is_some());
    assert_eq!(cluster.get_ledger_size(), 1);
    Ok((cluster, batch))
}

#[test]
fn the_fault_bound_survives_exclusions_down_to_the_floor() -> TestResult {
    let mut cluster = start_cluster(9, 2)?;
    let mut decisions = Vec::new();
    for offender in 1..=3 {
        let operation = cluster.submit_proof(0, offender);
        cluster.settle()?;
        let EntryBody::Proof { decision, .. } = cluster.get_receipt(operation).entry.body else {
            unreachable!()
        };
        decisions.push(decision);
    }
    assert!(matches!(
        decisions[..],
        [Decision::Applied { .. }, Decision::Applied { .. }, Decision::Refused(_)]
    ));
    let status = cluster.get_status(0);
    assert_eq!((status.voter_count, status.fault_bound, status.quorum), (7, 2, 5));
    Ok(())
}

#[test]
fn a_halt_survives_the_restart_of_every_node_and_still_serves_reads() -> TestResult {
    let (mut cluster, _) = start_halted_cluster(|cluster| cluster.submit_proof(0, 3))?;
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.start()?;
    let read = cluster.read_accounts(2, 2, Retry::SameNode);
    cluster.settle()?;
    assert!(matches!(cluster.find_response(read), Some(Response::Read(proof)) if proof.state.halt.is_some()));
    assert_eq!(cluster.get_ledger_size(), 1);
    Ok(())
}

#[test]
fn an_admission_ends_the_halt_and_applies_the_refused_exclusion() -> TestResult {
    let (mut cluster, batch) = start_halted_cluster(|cluster| cluster.submit_proof(0, 3))?;
    cluster.start_node(4)?;
    cluster.submit_motion(0, MotionAction::Admit { member: cluster.build_member(4) });
    cluster.settle()?;
    assert!(cluster.is_voter(4) && !cluster.is_voter(3));
    assert_eq!(cluster.get_receipt(batch).entry.epoch, 1);
    Ok(())
}

#[test]
fn a_readmission_ends_the_halt_and_retires_the_old_proof() -> TestResult {
    let (mut cluster, batch) = start_halted_cluster(|cluster| cluster.submit_proof(0, 3))?;
    let old_proof = cluster.build_proof(3);
    let voting_key = cluster.find_next_voting_key(3).unwrap();
    cluster.submit_motion(0, MotionAction::Readmit { bank: get_bank(3), voting_key });
    cluster.settle()?;
    assert_eq!(cluster.get_receipt(batch).entry.epoch, 1);

    let replay = cluster.submit_item(0, Item::Proof(Box::new(old_proof)));
    cluster.settle()?;
    assert!(matches!(cluster.find_response(replay), Some(Response::Error(_))));
    assert!(cluster.is_voter(3) && !cluster.checker.model.is_halted());
    Ok(())
}

#[test]
fn a_withdrawal_ends_a_halt_that_a_motion_caused() -> TestResult {
    let bank = get_bank(3);
    let (mut cluster, batch) =
        start_halted_cluster(|cluster| cluster.submit_motion(0, MotionAction::Exclude { bank }))?;
    cluster.submit_motion(0, MotionAction::WithdrawExclusion { bank });
    cluster.settle()?;
    assert!(cluster.is_voter(3));
    assert_eq!(cluster.get_receipt(batch).entry.epoch, 1);
    Ok(())
}

#[test]
fn motions_during_a_halt_do_not_make_a_node_refuse_batches() -> TestResult {
    let bank = get_bank(3);
    let (mut cluster, first) =
        start_halted_cluster(|cluster| cluster.submit_motion(0, MotionAction::Exclude { bank }))?;
    for _ in 0..10 {
        cluster.submit_motion(0, MotionAction::Fund { bank, currency: get_euro(), amount: 1 });
        cluster.run_for(SECOND_US / 5)?;
    }
    let second = cluster.submit_once(1, cluster.sign_batch(cluster.build_batch(1, "second", 1)));
    cluster.submit_motion(0, MotionAction::WithdrawExclusion { bank });
    cluster.wait_for_receipts(&[first, second], 5 * SECOND_US)?;
    assert_eq!(cluster.get_counter(1, "overload_refusals"), 0);
    Ok(())
}

#[test]
fn the_retry_of_a_proof_gets_its_own_receipt_after_an_admission_has_applied_it() -> TestResult {
    let (mut cluster, _) = start_halted_cluster(|cluster| cluster.submit_proof(0, 3))?;
    let proof = Item::Proof(Box::new(cluster.build_proof(3)));
    cluster.start_node(4)?;
    cluster.submit_motion(0, MotionAction::Exclude { bank: get_bank(3) });
    cluster.settle()?;
    cluster.submit_motion(0, MotionAction::Admit { member: cluster.build_member(4) });
    cluster.settle()?;
    let retry = cluster.submit_once(0, proof);
    cluster.wait_for_receipts(&[retry], SECOND_US)?;
    assert_eq!(cluster.get_receipt(retry).position, 0);
    Ok(())
}

#[test]
fn a_proof_against_a_bank_that_a_motion_has_excluded_is_refused() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let proof = Item::Proof(Box::new(cluster.build_proof(3)));
    cluster.submit_motion(0, MotionAction::Exclude { bank: get_bank(3) });
    cluster.settle()?;
    let operation = cluster.submit_once(0, proof);
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::InvalidEvidence));
    Ok(())
}

#[test]
fn a_proof_outlasts_the_withdrawal_of_a_motion_against_its_offender() -> TestResult {
    let bank = get_bank(3);
    let (mut cluster, _) =
        start_halted_cluster(|cluster| cluster.submit_motion(0, MotionAction::Exclude { bank }))?;
    let accusation = Accusation::from(&cluster.build_proof(3));
    cluster.send_request(1, Request::RaiseFlag(Box::new(accusation)), Retry::Never);
    cluster.run_for(SECOND_US)?;
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.start()?;
    cluster.submit_motion(0, MotionAction::WithdrawExclusion { bank });
    cluster.settle()?;
    assert!(cluster.checker.model.is_halted(), "the withdrawal has voided the proof");
    cluster.start_node(4)?;
    cluster.submit_motion(0, MotionAction::Admit { member: cluster.build_member(4) });
    cluster.settle()?;
    assert!(!cluster.is_voter(3) && !cluster.checker.model.is_halted());
    Ok(())
}
