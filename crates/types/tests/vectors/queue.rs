//! The encodings and digests of the queue and of trades.

use meridel_types::{testing::*, *};
use serde_json::{Value, json};

use crate::{
    common::build_full_batch,
    encodings::{build_case, check_case},
    get_cases, load_vectors,
};

fn generate_vectors() -> Value {
    let consortium = TestConsortium::new(5, 1).with_rules_version(4);
    let full = Batch::clone(&build_full_batch(&consortium));
    let trade = Some(Box::new(TradeTerms {
        trade_id: "FX 1/~".into(),
        receive_currency: "USD".parse().unwrap(),
        receive_amount: MAX_AMOUNT,
    }));
    let leg = Batch { transfers: full.transfers[..1].into(), trade: trade.clone(), ..full.clone() };
    let cancellation = Cancellation { batches: vec![CancelledBatch::from_withdrawal(&leg)] };
    let Batch { chain_id, debtor, date, expires_at_ms, .. } = full;
    let batches = [
        Batch { queue: Some(Priority::Normal), ..full.clone() },
        Batch { queue: Some(Priority::Urgent), ..leg.clone() },
        leg.clone(),
        Batch::build_queue_cancellation(chain_id, debtor, date, expires_at_ms, 7),
        Batch::build_cancellation(chain_id, debtor, date, expires_at_ms, cancellation, None)
            .with_cancelled_position(7),
        Batch { not_after_ms: Some(expires_at_ms - 1), ..leg.clone() },
    ];
    let mut cases = Vec::from_iter(batches.map(|batch| {
        let signed = batch.sign(&consortium.secrets[1].payment_key);
        let digests = json!({
            "content_hash": signed.get_content_hash(),
            "batch_digest": signed.compute_signing_digest(),
            "cancellation_key": CancellationKey::from_batch(&signed),
        });
        build_case("SignedBatch", &signed, digests)
    }));

    let plain = QueuedTransfer {
        debtor,
        batch_id: full.batch_id.clone(),
        date,
        utc_offset_minutes: None,
        batch_position: 1 << 40,
        transfer_index: 9_999,
        has_message: false,
        transfer: full.transfers[2].clone(),
        priority: Priority::Normal,
        expires_at_ms,
        trade: None,
        outcome: Outcome::Queued,
    };
    let marked_leg = QueuedTransfer {
        utc_offset_minutes: Some(-300),
        batch_position: plain.batch_position + 1,
        transfer_index: 0,
        has_message: true,
        transfer: full.transfers[0].clone(),
        priority: Priority::Urgent,
        trade,
        outcome: Outcome::Cancelled,
        ..plain.clone()
    };
    let queue = vec![plain.clone(), marked_leg.clone()];
    let queue_hash = compute_queue_hash(queue.iter().map(QueuedTransfer::compute_hash));
    cases.push(build_case("Vec<QueuedTransfer>", &queue, json!({"queue_hash": queue_hash})));
    for is_suspended in [false, true] {
        let controls = Controls { freeze_position: None, is_suspended };
        let leaf = BankAccounts { controls, queue_hash, ..BankAccounts::new(debtor, Vec::new()) };
        cases.push(build_case("BankAccounts", &leaf, json!({})));
    }
    let query = ReadQuery { include_queue: true, ..ReadQuery::new(Nonce([7; 16]), Some(debtor)) };
    cases.push(build_case("ReadQuery", &query, json!({})));

    let batch = Batch { queue: Some(Priority::Normal), ..full }.sign(&consortium.secrets[1].payment_key);
    let result = BatchResult::Executed(vec![Outcome::Queued, Outcome::QueueFull, Outcome::WaitingUetr]);
    let transfers = vec![
        QueuedTransfer { outcome: Outcome::Expired, ..plain },
        QueuedTransfer { outcome: Outcome::KeyReplaced, ..marked_leg },
    ];
    for body in [EntryBody::Batch { batch, result }, EntryBody::Resolution { transfers }] {
        let entry = Entry { epoch: 0, time_ms: 1, body };
        cases.push(build_case("Entry", &entry, json!({"leaf_hash": entry.compute_leaf_hash()})));
    }
    json!({"valid": cases})
}

#[test]
fn queue_vectors_decode_as_stated() {
    for case in get_cases(&load_vectors("queue", &generate_vectors()), "valid") {
        match case["type"].as_str().unwrap() {
            "SignedBatch" => check_case::<SignedBatch>(case),
            "Vec<QueuedTransfer>" => check_case::<Vec<QueuedTransfer>>(case),
            "BankAccounts" => check_case::<BankAccounts>(case),
            "ReadQuery" => check_case::<ReadQuery>(case),
            "Entry" => check_case::<Entry>(case),
            other => panic!("unknown type {other}"),
        }
    }
}

#[test]
fn a_read_proves_exactly_the_certified_queue() {
    let ledger = crate::common::TestLedger::new(SignatureScheme::Ed25519);
    let query = ReadQuery {
        include_queue: true,
        ..ReadQuery::new(Nonce([7; 16]), Some(BankId::from_devnet_index(3)))
    };
    let vectors = generate_vectors();
    let queue: Vec<QueuedTransfer> = crate::parse(&vectors["valid"][6]["json"]);
    let mut proof = ledger.build_read(&query, 0, None);
    proof.verify_answer(&query).unwrap();
    for forged in [None, Some(queue.clone())] {
        assert!(ReadProof { queue: forged, ..proof.clone() }.verify_answer(&query).is_err());
    }

    // Makes the bank the only member, with `queue`.
    let (leaf, path) = proof.accounts.as_mut().unwrap();
    leaf.queue_hash = compute_queue_hash(queue.iter().map(QueuedTransfer::compute_hash));
    *path = LeafPath { index: 0, siblings: Vec::new() };
    (proof.state.accounts_root, proof.state.member_count) = (leaf.compute_leaf_hash(), 1);
    std::sync::Arc::make_mut(&mut proof.certificate).header.ledger.state_root = proof.state.compute_root();
    let unmarked = QueuedTransfer { outcome: Outcome::Queued, ..queue[1].clone() };
    for forged in [
        vec![],
        queue[..1].into(),
        vec![queue[1].clone(), queue[0].clone()],
        vec![queue[0].clone(), unmarked],
    ] {
        assert!(ReadProof { queue: Some(forged), ..proof.clone() }.verify_answer(&query).is_err());
    }
    proof.queue = Some(queue);
    proof.verify_answer(&query).unwrap();
    assert_eq!(decode::<ReadProof>(&encode(&proof)).unwrap(), proof);
}
