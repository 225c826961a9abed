//! A refusal is true of the request that gets it, whatever other copies of its content a node has held.

use meridel_sim::{Cluster, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US};
use meridel_types::{
    Batch, DAY_MS, Date, Delegation, ErrorCode, HistoryCheck, Item, Withdrawal, compute_delegation_digest,
    testing::derive_secrets,
};

use crate::support::*;

const DEBTOR: usize = 0;
const NODE: NodeIndex = 1;

/// Returns a copy of `batch` that can be ordered only today.
fn add_history_check(cluster: &Cluster, batch: &Batch) -> Batch {
    let check = HistoryCheck { ledger_size: 0, date: Date::from_unix_ms(cluster.get_unix_ms()) };
    Batch { history_check: Some(check), ..batch.clone() }
}

/// Submits more small batches than `NODE` holds for another bank.
fn fill_outbox(cluster: &mut Cluster) {
    for index in 0..200 {
        let mut batch = cluster.build_batch(DEBTOR, &format!("filler-{index}"), 1);
        batch.transfers = vec![batch.transfers.remove(0); 300];
        cluster.submit_once(NODE, cluster.sign_batch(batch));
    }
}

#[test]
fn each_copy_of_a_batch_gets_its_own_refusal() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.isolate_nodes(&[NODE]);
    let batch = Batch { expires_at_ms: u64::MAX, ..cluster.build_batch(DEBTOR, "copied", 1) };
    let copies = [add_history_check(&cluster, &batch), Batch { predecessor: Some("absent".into()), ..batch }];
    let operations = copies.map(|copy| cluster.submit_once(NODE, cluster.sign_batch(copy)));
    cluster.run_for(MILLISECOND_US)?;
    cluster.skip_time(DAY_MS);
    cluster.run_for(5 * SECOND_US)?;
    assert_eq!(
        operations.map(|operation| cluster.find_error_code(operation)),
        [ErrorCode::StaleHistoryCheck, ErrorCode::PredecessorMissing].map(Some)
    );
    Ok(())
}

#[test]
fn content_that_has_left_a_node_is_not_refused_there_as_overloaded() -> TestResult {
    for is_first_copy_held in [true, false] {
        let mut cluster = start_cluster(4, 1)?;
        cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &[0, 1, 2, 3]);
        let batch = cluster.build_batch(DEBTOR, "copied", 1);
        let first = cluster.submit_once(NODE, cluster.sign_batch(add_history_check(&cluster, &batch)));
        cluster.run_for(20 * MILLISECOND_US)?;
        if !is_first_copy_held {
            // A prepared block has the copy, and can still commit.
            cluster.skip_time(DAY_MS);
            cluster.wait_until("the copy is refused", |cluster| cluster.find_error_code(first).is_some())?;
        }
        fill_outbox(&mut cluster);
        let operations = [batch, cluster.build_batch(DEBTOR, "new", 1)]
            .map(|batch| cluster.submit_once(NODE, cluster.sign_batch(batch)));
        cluster.run_for(MILLISECOND_US)?;
        assert_eq!(
            operations.map(|operation| cluster.find_error_code(operation)),
            [ErrorCode::Unavailable, ErrorCode::Overloaded].map(Some),
            "is_first_copy_held is {is_first_copy_held}"
        );
    }
    Ok(())
}

#[test]
fn a_long_view_timeout_does_not_delay_the_refusal_for_a_missing_predecessor() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings.min_view_timeout_ms = 4_000;
    let mut cluster = meridel_sim::Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let mut batch = cluster.build_batch(0, "orphan", 1);
    batch.predecessor = Some("missing".into());
    let operation = cluster.submit_once(0, cluster.sign_batch(batch));
    cluster.run_for(meridel_sim::PROGRESS_TIMEOUT_US)?;
    assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::PredecessorMissing));
    Ok(())
}

#[test]
fn a_delegated_withdrawal_needs_the_signatures_of_both_keys() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let [payment_key, delegated_key, other_key] =
        [DEBTOR, 1, 2].map(|index| derive_secrets(index, 0, cluster.genesis.signature_scheme).payment_key);
    for (authorizer, signer, expected) in [
        (&other_key, &delegated_key, Some(ErrorCode::InvalidSignature)),
        (&payment_key, &other_key, Some(ErrorCode::InvalidSignature)),
        (&payment_key, &delegated_key, None),
    ] {
        let (batch, key) = (cluster.build_batch(DEBTOR, "W/1", 1), delegated_key.get_public_key());
        let signature =
            authorizer.sign(&compute_delegation_digest(batch.chain_id, batch.debtor, key, batch.date));
        let delegation = Some(Box::new(Delegation { key, last_date: batch.date, signature }));
        let withdrawal = Some(Withdrawal { min_ledger_size: 0, message: vec![1], delegation });
        let batch = Batch { transfers: Vec::new(), withdrawal, ..batch }.sign(signer);
        let operation = cluster.submit_once(NODE, Item::Batch(batch));
        cluster.run_for(SECOND_US)?;
        assert_eq!(cluster.find_error_code(operation), expected);
        assert_eq!(cluster.list_batch_ids().len(), usize::from(expected.is_none()));
    }
    Ok(())
}
