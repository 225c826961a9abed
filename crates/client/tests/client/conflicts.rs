//! Retries, without UETRs, of batches that a gateway paid with derived ones.

use meridel_types::{
    api::{ClientFrame, Request, Response},
    testing::TEST_TIME_MS,
    *,
};

use crate::mock_node::{MockCluster, Reply};

/// Signs a batch with the id 1001, dated `day` days after the start of the test.
fn sign_batch(cluster: &MockCluster, day: u64, amount: u64, has_derived_uetr: bool) -> SignedBatch {
    let mut batch = cluster.consortium.build_batch(0, "1001", &[(1, amount)]);
    (batch.date, batch.expires_at_ms) = (Date::from_unix_ms(TEST_TIME_MS + day * DAY_MS), u64::MAX);
    let uetr = format!("{day:08}-0000-8000-8000-000000000000").parse().unwrap();
    batch.transfers[0].uetr = has_derived_uetr.then_some(uetr);
    batch.sign(&cluster.consortium.secrets[0].payment_key)
}

fn settle_batch(cluster: &MockCluster, day: u64, amount: u64) -> Receipt {
    let batch = sign_batch(cluster, day, amount, true);
    let ledger = &mut cluster.lock_state().ledger;
    ledger.time_ms = TEST_TIME_MS + day * DAY_MS;
    ledger.submit_item(&Item::Batch(batch)).unwrap()
}

/// Expects the receipt at `position` for a retry of 100 minor units, and a conflict for another amount.
async fn check_retries(cluster: &MockCluster, day: u64, position: u64) {
    let client = cluster.build_client();
    assert_eq!(client.submit_batch(&sign_batch(cluster, day, 100, false)).await.unwrap().position, position);
    let receipt = client.submit_batch(&sign_batch(cluster, day, 101, false)).await.unwrap();
    assert!(matches!(receipt.entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. }));
}

#[tokio::test]
async fn ordinary_retries_and_conflicts_read_no_history() {
    let cluster = MockCluster::start(4).await;
    settle_batch(&cluster, 0, 100);
    check_retries(&cluster, 0, 0).await;
    let receipt = cluster.build_client().submit_batch(&sign_batch(&cluster, 1, 100, false)).await.unwrap();
    assert!(matches!(receipt.entry.body, EntryBody::Batch { result: BatchResult::Conflict, .. }));
    assert!(!cluster.lock_state().frames.iter().any(|(_, frame)| {
        matches!(frame, ClientFrame::Request { request: Request::GetHistory { .. }, .. })
    }));
}

#[tokio::test]
async fn old_or_withheld_receipt_of_the_id_hides_no_settled_batch() {
    for (liar_count, is_withheld) in [(1, false), (4, false), (4, true)] {
        let cluster = MockCluster::start(4).await;
        let old_receipt = Response::Receipt(settle_batch(&cluster, 0, 7));
        settle_batch(&cluster, 100, 100);
        let lie = if is_withheld { Response::Error(ErrorCode::NotFound.with("")) } else { old_receipt };
        for (index, lie) in std::iter::repeat_n(lie, liar_count).enumerate() {
            cluster.set_behavior(index, move |ledger, request| match request {
                Request::FindReceipt { .. } => Reply::Respond(lie.clone()),
                _ => Reply::Respond(ledger.answer_request(request)),
            });
        }
        check_retries(&cluster, 100, 1).await;
    }
}

#[tokio::test]
async fn use_of_the_id_while_time_was_ahead_hides_no_settled_batch() {
    let cluster = MockCluster::start(4).await;
    settle_batch(&cluster, 0, 100);
    let from_ms = settle_batch(&cluster, 7, 7).entry.time_ms;
    let action = MotionAction::ResetTime { from_ms, to_ms: TEST_TIME_MS };
    let motion = Motion { expires_at_ms: from_ms + 1, ..cluster.consortium.approve_motion(action, 0).motion };
    let approve_motion = |secrets: &MemberSecrets| Approval {
        bank: secrets.bank,
        signature: secrets.governance_key.sign(&motion.compute_digest()),
    };
    let approvals = cluster.consortium.secrets.iter().map(approve_motion).collect();
    let item = Item::Motion(Box::new(SignedMotion { motion, approvals }));
    cluster.lock_state().ledger.submit_item(&item).unwrap();
    cluster.lock_state().ledger.time_ms = TEST_TIME_MS;
    check_retries(&cluster, 0, 0).await;
}
