//! Batches that a gateway has signed, and that a node keeps and proposes much later.

use std::{
    fs,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use meridel_devnet::Node;
use meridel_types::{
    BankId, Batch, EntryBody, ErrorCode, HistoryCheck, MotionAction, ReceiptFile, SignedBatch, Withdrawal,
};
use serde_json::{Value, json};

use crate::{fixture::*, proxy::start_proxy};

/// Returns the batch that a gateway signs for `payment`, which stays pending in its journal. A copy of
/// the cluster orders the batch, and is then discarded. The nodes are stopped afterwards.
pub fn capture_signed_batch(cluster: &Cluster, payment: &Value) -> SignedBatch {
    capture_batch_with_status(cluster, payment, "settled")
}

fn capture_batch_with_status(cluster: &Cluster, payment: &Value, expected_status: &str) -> SignedBatch {
    let gateway = cluster.start_gateway(0);
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_json("wait_ms=0", payment).status, 202);
    drop(gateway);
    let directories = Vec::from_iter(cluster.devnet.get_nodes().iter().map(|node| node.get_directory()));
    for directory in &directories {
        let status =
            Command::new("cp").arg("-a").arg(directory).arg(directory.with_extension("copy")).status();
        assert!(status.unwrap().success());
    }
    cluster.start_nodes();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=90000", payment).to_json()["status"], expected_status);
    let answer = gateway.get_path(&format!("/v1/payments/{}/receipt", payment["batch_id"].as_str().unwrap()));
    drop(gateway);
    cluster.devnet.stop_all().unwrap();
    for directory in &directories {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("copy"), directory).unwrap();
    }
    let file: ReceiptFile = serde_json::from_str(&answer.text).unwrap();
    let EntryBody::Batch { batch, .. } = file.receipt.entry.body else { panic!("{answer:?}") };
    batch
}

pub fn assert_stale(cluster: &Cluster, batch: &SignedBatch) {
    let (client, runtime) = (cluster.open_client(1), tokio::runtime::Runtime::new().unwrap());
    let result = runtime.block_on(client.submit_batch(batch)).map(|receipt| receipt.entry.body);
    assert_eq!(result.map_err(|error| error.get_code()), Err(Some(ErrorCode::StaleHistoryCheck)));
}

#[apply(register_test!)]
fn batch_id_settles_once_across_the_end_of_its_window() {
    let mut cluster = Cluster::start_at_noon();
    let mut payment = build_json("payroll", &[(0, 100)]);
    let delayed = capture_signed_batch(&cluster, &payment);
    // Another journal pays the same id under a date whose window ends at midnight.
    cluster.delete_journal();
    cluster.start_nodes();
    payment["date"] = json!(get_later_date(-5));
    assert_eq!(cluster.start_gateway(0).post_json("", &payment).to_json()["status"], "settled");

    cluster.advance_clock(DAY_S / 2);
    assert_stale(&cluster, &delayed);
    let gateway = cluster.start_gateway(0);
    payment["date"] = json!(get_date());
    let answer = gateway.post_json("format=pacs002", &payment);
    assert!(answer.list_codes() == ["DU01"] && answer.text.contains("settled at position 0"), "{answer:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

/// The ledger cannot tell a time that is ahead from a delay, so the test moves all clocks.
#[apply(register_test!)]
fn payment_in_flight_gets_no_entry_while_ledger_time_is_ahead() {
    let mut cluster = Cluster::start_at_noon();
    let delayed = capture_signed_batch(&cluster, &build_json("in-flight", &[(1, 100)]));
    cluster.advance_clock(600);
    assert_stale(&cluster, &delayed);
    assert_eq!(cluster.get_ledger_size(), 0);
    // The clocks were right, so the gateway signs the payment again.
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.wait_for_position("in-flight"), 0);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn rejected_payment_never_settles_after_ledger_time_is_reset() {
    let mut cluster = Cluster::start_at_noon();
    let payment = build_json("late", &[(1, 100)]);
    let delayed = capture_signed_batch(&cluster, &payment);
    cluster.advance_clock(365 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.get_path("/v1/payments/late?format=pacs002&wait_ms=90000").list_codes(), ["TM01"]);

    cluster.advance_clock(-365 * DAY_S);
    cluster.reset_time(&gateway);
    assert_stale(&cluster, &delayed);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);
    assert_eq!(gateway.post_json("", &payment).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

/// The gateway learns the result only after the ledger has forgotten the batch.
#[apply(register_test!)]
fn delayed_batch_pays_nothing_if_another_client_has_paid_a_transfer() {
    let mut cluster = Cluster::start_at_noon();
    let delayed = capture_signed_batch(&cluster, &build_json("delayed", &[(1, 100), (2, 5)]));
    cluster.start_nodes();
    cluster.submit_batch(cluster.build_batch("elsewhere", &[(1, 100)]));
    cluster.submit_batch(Batch::clone(&delayed));

    cluster.advance_clock(10 * DAY_S);
    let gateway = cluster.start_gateway(0);
    let answer = gateway.get_path("/v1/payments/delayed?format=pacs002&wait_ms=90000");
    assert_eq!(answer.list_codes(), ["AM05", "NARR"]);
    assert!(answer.text.contains("settled at position 0"), "{answer:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

/// The nodes hold the batches through a halt, which ends after midnight.
#[apply(register_test!)]
fn payments_in_flight_at_midnight_are_signed_again_in_their_order() {
    let mut cluster = Cluster::start_at_noon();
    let bank = BankId::from_devnet_index(3);
    cluster.pass_motion(MotionAction::Exclude { bank });
    cluster.advance_clock(DAY_S / 2 - 5);
    let gateway = cluster.start_gateway(0);
    let batch_ids = ["first", "second", "third"];
    for batch_id in batch_ids {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(0, 100)])).status, 202);
    }
    wait_until(|| cluster.clock.as_ref().unwrap().get_unix_ms() > get_later_date(1).get_start_ms());
    cluster.pass_motion(MotionAction::WithdrawExclusion { bank });
    for (position, batch_id) in (2..).zip(batch_ids) {
        let report = gateway.get_path(&format!("/v1/payments/{batch_id}?wait_ms=90000")).to_json();
        assert_eq!((&report["status"], &report["position"]), (&json!("settled"), &json!(position)));
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 300);
}

/// The gateway's own node never answers a batch, so only the head of the chain gets enough refusals.
#[apply(register_test!)]
fn revoked_chain_is_signed_again_as_a_whole_beside_a_cut_off_node() {
    const PAYMENT_COUNT: u64 = 100;
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    for index in 0..PAYMENT_COUNT {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(&format!("p{index}"), &[(0, 1)])).status, 202);
    }
    drop(gateway);
    let (nodes, is_cut_off) = (cluster.devnet.get_nodes(), Arc::new(AtomicBool::new(false)));
    let start_link = |peer: &Node| {
        let is_cut_off = Arc::clone(&is_cut_off);
        let address = peer.get_member().addresses.peer.clone();
        (peer.get_bank(), start_proxy(address, move |_| is_cut_off.load(Ordering::Relaxed)))
    };
    for (index, node) in nodes.iter().enumerate() {
        let peers = if index == 0 { &nodes[1..] } else { &nodes[..1] };
        node.set_peer_addresses(peers.iter().map(start_link)).unwrap();
    }
    cluster.start_nodes();
    is_cut_off.store(true, Ordering::Relaxed);
    let withdrawal = Some(Withdrawal { min_ledger_size: 1 << 20, message: vec![1], delegation: None });
    let revocation =
        cluster.open_client(0).sign_batch(Batch { withdrawal, ..cluster.build_batch("W/1", &[]) }).unwrap();
    let (client, runtime) = (cluster.open_client(1), tokio::runtime::Runtime::new().unwrap());
    let gateway = cluster.start_gateway(0);
    // The first round has signed all of them.
    wait_until(|| gateway.get_path("/healthz").status == 200);
    runtime.block_on(client.submit_batch(&revocation)).unwrap();
    gateway.wait_for_empty_backlog();
    let (mut positions, mut head_count) = (Vec::new(), 0);
    for index in 0..PAYMENT_COUNT {
        let answer = gateway.get_path(&format!("/v1/payments/p{index}/receipt"));
        let ReceiptFile { receipt, .. } = serde_json::from_str(&answer.text).unwrap();
        positions.push(receipt.position);
        head_count += u64::from(receipt.entry.as_batch().unwrap().predecessor.is_none());
    }
    assert!(positions.is_sorted(), "{positions:?}");
    assert!(head_count < PAYMENT_COUNT / 10, "{head_count} payments had none in flight before them");
}

/// A revocation shows that no delayed copy of the payment can settle. It pays nothing, although funds have arrived.
#[apply(register_test!)]
fn rejection_of_another_spelling_is_final_once_the_signed_copies_are_revoked() {
    let cluster = Cluster::start_at_noon();
    let transfers = [(0, OPENING_BALANCE as u64 + 1)];
    let delayed = capture_batch_with_status(&cluster, &build_json("0042", &transfers), "rejected");
    cluster.start_nodes();
    // The capture has discarded the journal's record of that signature, so it signs the payment again.
    let change_allowance =
        |daily_bytes| cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes });
    change_allowance(0);
    let history_check = Some(HistoryCheck { ledger_size: cluster.get_ledger_size(), date: get_date() });
    let gateway = cluster.start_gateway(0);
    wait_until(|| {
        gateway.post_json("wait_ms=100", &build_json("0042", &transfers)).text.contains("allowance")
    });
    drop(gateway);
    change_allowance(1 << 20);
    for batch_id in ["42", "43"] {
        cluster.submit_batch(cluster.build_batch(batch_id, &transfers));
    }
    let mut credit = build_json("credit", &[(0, 1)]);
    credit["transfers"][0]["creditor"] = "B001ZZT0".into();
    assert_eq!(cluster.start_gateway(1).post_json("", &credit).to_json()["status"], "settled");
    let (ledger_size, gateway) = (cluster.get_ledger_size(), cluster.start_gateway(0));
    for (batch_id, expected) in [("0042", "42"), ("0043", "43")] {
        let report = gateway.post_json("wait_ms=90000", &build_json(batch_id, &transfers)).to_json();
        assert_eq!(report["status"], "rejected");
        let answer = gateway.get_path(&format!("/v1/payments/{batch_id}/receipt"));
        let ReceiptFile { receipt, .. } = serde_json::from_str(&answer.text).unwrap();
        assert_eq!(receipt.entry.as_batch().unwrap().batch_id, expected);
        assert_eq!(cluster.get_ledger_size(), ledger_size + 1, "only the signed payment needs a revocation");
    }
    assert_stale(&cluster, &delayed);
    // From rules version 5 on, the other spelling alone makes that copy stale. Only the revocation stops this one.
    let other_id = Batch { batch_id: "other".into(), history_check, ..Batch::clone(&delayed) };
    assert_stale(&cluster, &cluster.open_client(0).sign_batch(other_id).unwrap());
}

/// The gateway must not sign its batch again with a check that has the other spelling.
#[apply(register_test!)]
fn signed_payment_is_a_conflict_once_a_correction_has_another_spelling_of_its_id() {
    let cluster = Cluster::start_at_noon();
    let change_allowance =
        |daily_bytes| cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes });
    let original = build_json("0042", &[(0, 500)]);
    change_allowance(0);
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.post_json("wait_ms=100", &original).text.contains("allowance"));
    drop(gateway);
    change_allowance(1 << 20);
    cluster.submit_batch(cluster.build_batch("42", &[(0, 700)]));
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=90000", &original).to_error(), (409, "duplicate_message".into()));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 700);
}

/// A library's batch has no history check, so the ledger orders it beside the gateway's rejected spelling.
#[apply(register_test!)]
fn rejected_payment_has_the_result_of_another_spelling_that_has_settled() {
    let cluster = crate::queue::start_unfunded();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("0042", &[(1, 500)])).to_json()["status"], "rejected");
    crate::queue::fund_bank(&cluster, 500);
    let position = cluster.submit_batch(cluster.build_batch("42", &[(1, 500)])).position;
    // Its rejection makes the gateway scan the history.
    assert_eq!(gateway.post_json("", &build_json("later", &[(2, 1)])).to_json()["status"], "rejected");
    for batch_id in ["42", "0042"] {
        let report = gateway.post_json("", &build_json(batch_id, &[(1, 500)])).to_json();
        assert_eq!((&report["status"], &report["position"]), (&json!("settled"), &json!(position)));
        assert_eq!(gateway.wait_for_position(batch_id), position);
    }
}
