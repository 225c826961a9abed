//! A withdrawn or cancelled payment stays unpaid: without its parameters, under a generated id, and through a copy.

use std::fs;

use meridel_keystore::{KeyFile, get_key_path};
use meridel_types::{
    BankId, Batch, CancelledBatch, ErrorCode, KeyRole, MotionAction, Priority, ProvenKey, Receipt,
    SignatureScheme,
};

use crate::{
    delayed_copies::{assert_stale, capture_signed_batch},
    failover::start_second_site,
    fixture::*,
    queue::*,
    restored_journals::{back_up_journal, restore_journal},
};

fn queue_with_library(cluster: &Cluster, batch_id: &str, uetr_number: u64, cents: u64) -> Receipt {
    let batch = cluster.build_batch(batch_id, &[(uetr_number, cents)]);
    cluster.submit_batch(Batch { queue: Some(Priority::Normal), ..batch })
}

fn cancel_with_library(cluster: &Cluster, receipt: Receipt) {
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    assert!(runtime.block_on(client.cancel_queued_transfers(receipt)).unwrap().is_final());
}

fn replace_payment_key(cluster: &Cluster) {
    let (bank, role) = (BankId::from_devnet_index(0), KeyRole::Payment);
    let key_file = KeyFile::generate(bank, role, SignatureScheme::Ed25519);
    let key = ProvenKey::new(bank, role, &key_file.to_secret_key());
    cluster.pass_motion(MotionAction::ReplaceKey { bank, role, key });
    let key_path = get_key_path(&cluster.devnet.get_node(0).get_key_directory(), role);
    fs::remove_file(&key_path).unwrap();
    key_file.write(&key_path).unwrap();
}

/// Returns the batch id in the answer.
#[track_caller]
fn post_pending(gateway: &Caller, query: &str, message: &str) -> String {
    let answer = gateway.post_xml(&format!("{query}&format=json&wait_ms=0"), message);
    assert_eq!(answer.status, 202, "{answer:?}");
    answer.to_json()["batch_id"].as_str().unwrap().into()
}

/// Queues `message` under its second generated id, and cancels it. The first one is free again afterwards.
fn cancel_under_second_id(gateway: &Caller, query: &str, message: &str) {
    let held = add_elements(
        &message.replace("B002ZZT0", "B003ZZT0"),
        "<SttlmTmReq><FrTm>23:00:00Z</FrTm></SttlmTmReq>",
    );
    let first_id = post_pending(gateway, "atomic=false", &held);
    let second_id = post_pending(gateway, query, message);
    assert_eq!(second_id, meridel_iso20022::generate_batch_id(&first_id));
    wait_until_queued(gateway, &second_id);
    assert_eq!([first_id, second_id].map(|batch_id| gateway.confirm_withdrawal(&batch_id)), [200; 2]);
}

#[apply(register_test!)]
fn withdrawn_message_stays_unpaid_without_its_terms_or_atomic() {
    let mut cluster = Cluster::start_at_noon();
    let mut gateway = cluster.start_gateway(0);
    let cases = [
        (EURO_LEG, build_dated("leg", 1, 10, 1)),
        (EURO_LEG, build_dated("NONREF", 2, 10, 1)),
        ("atomic=true", build_dated("atomic", 3, 10, 1)),
        ("atomic=false", build_dated("NONREF", 4, 10, 1)),
    ];
    for (query, message) in &cases {
        assert_eq!(gateway.confirm_withdrawal(&post_pending(&gateway, query, message)), 200);
    }
    for _ in ["the same journal", "a new journal"] {
        for (query, message) in &cases {
            for query in [query, "atomic=false", "atomic=true"] {
                assert_eq!(gateway.post_xml(query, message).list_codes(), ["DS02"], "{query} {message}");
            }
        }
        drop(gateway);
        cluster.delete_journal();
        cluster.advance_clock(DAY_S / 2 + 60);
        gateway = cluster.start_gateway(0);
    }
    let mut outright = Batch { date: get_later_date(1), ..cluster.build_batch("leg", &[(1, 1000)]) };
    outright.transfers[0].reference = Some("E&1".into());
    assert_eq!(cluster.find_refusal_code(outright), Some(ErrorCode::Cancelled));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);

    // Other stated terms and other transfers are corrections.
    post_pending(&gateway, &EURO_LEG.replace("110", "111"), &cases[0].1);
    wait_until_queued(&gateway, "leg");
    assert_eq!(gateway.post_xml("", &build_dated("NONREF", 2, 11, 1)).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn cancelled_message_keeps_its_second_generated_id_in_every_journal() {
    let cluster = start_unfunded();
    let mut gateway = cluster.start_gateway(0);
    let [plain, leg] = [1, 2].map(|number| build_pacs_without_uetrs("NONREF", &[(number, 10)]));
    cancel_under_second_id(&gateway, "queue=true", &plain);
    cancel_under_second_id(&gateway, EURO_LEG, &leg);
    fund_bank(&cluster, 5000);
    for _ in ["the same journal", "a new journal"] {
        for (query, message, expected) in [
            ("", &plain, "DS02"),
            ("atomic=true", &plain, "DU01"),
            (EURO_LEG, &leg, "DS02"),
            ("", &leg, "DU01"),
        ] {
            assert_eq!(gateway.post_xml(query, message).list_codes(), [expected], "{query}");
        }
        drop(gateway);
        cluster.delete_journal();
        gateway = cluster.start_gateway(0);
    }
    assert_eq!(gateway.get_euro_balance(), 5000);
}

#[apply(register_test!)]
fn waiting_message_keeps_its_second_generated_id_after_a_restore() {
    let cluster = start_unfunded();
    let (gateway, message) = (cluster.start_gateway(0), build_pacs_without_uetrs("NONREF", &[(1, 10)]));
    back_up_journal(&gateway);
    let held = add_elements(
        &message.replace("B002ZZT0", "B003ZZT0"),
        "<SttlmTmReq><FrTm>23:00:00Z</FrTm></SttlmTmReq>",
    );
    post_pending(&gateway, "atomic=false", &held);
    let second_id = post_pending(&gateway, "queue=true", &message);
    wait_until_queued(&gateway, &second_id);
    restore_journal(&cluster, gateway);
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    assert_eq!(post_pending(&gateway, "queue=true", &message), second_id);
    wait_until_queued(&gateway, &second_id);
    assert_eq!(gateway.confirm_withdrawal(&second_id), 200);
    fund_bank(&cluster, 5000);
    assert_eq!(gateway.post_xml("queue=true", &message).list_codes(), ["DS02"]);
    assert_eq!(gateway.get_euro_balance(), 5000);
}

/// An idle gateway scans the history every 10 s, so the second site accepts the message before it has the cancellation.
#[apply(register_test!)]
fn check_finds_the_cancellation_under_another_generated_id() {
    let cluster = start_unfunded();
    let (first, second) = (cluster.start_gateway(0), start_second_site(&cluster, None));
    wait_until(|| second.get_path("/healthz").status == 200);
    let message = build_pacs_without_uetrs("NONREF", &[(1, 10)]);
    cancel_under_second_id(&first, "queue=true", &message);
    fund_bank(&cluster, 5000);
    assert_eq!(second.post_xml("", &message).list_codes(), ["DS02"]);
    assert_eq!(first.get_euro_balance(), 5000);
}

#[apply(register_test!)]
fn retry_that_the_parser_refuses_has_its_terms_and_its_generated_id() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    let text =
        format!("batch_id,date,creditor,currency,amount,hold\nleg,{},B002ZZT0,EUR,1.00,no\n", get_date());
    let post_file = |query: &str| gateway.post_payment(&format!("{query}&wait_ms=0"), "text/csv", &text);
    assert_eq!(post_file(EURO_LEG).status, 422);
    assert_eq!(post_file(&format!("{EURO_LEG}&ignore_columns=hold")).status, 202);
    let position = wait_until_queued(&gateway, "leg");
    assert_eq!(post_file(EURO_LEG).to_json()["position"], position);
    assert_eq!(post_file("atomic=false").to_error(), (409, "duplicate_message".into()));

    let message = build_single("NONREF", 1, 1);
    assert_eq!(gateway.post_xml("queue=false", &message).list_codes(), ["AM04"]);
    fund_bank(&cluster, 100);
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["ACSC"]);
    let refused = add_elements(&message, "<Unknown>1</Unknown>");
    assert_eq!(gateway.post_xml("", &refused).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn withdrawal_ends_the_copies_before_it_and_no_other_message() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let with_transaction_id = |message: String| message.replace("<UETR>", "<TxId>T</TxId><UETR>");
    let without_uetr =
        build_dated("no-uetr", 1, 1, 1).replace(&format!("<UETR>{}</UETR>", build_uetr(1)), "<TxId>T</TxId>");
    for message in [
        with_transaction_id(build_dated("original", 1, 1, 1)),
        with_transaction_id(build_dated("copy", 1, 1, 1)),
        without_uetr,
        build_dated("kept", 2, 10, 1),
        build_dated("withdrawn-copy", 2, 10, 1),
        build_dated("postponed", 3, 100, 2),
        build_dated("advanced", 3, 100, 1),
    ] {
        post_pending(&gateway, "atomic=false", &message);
    }
    for batch_id in ["original", "withdrawn-copy", "postponed"] {
        assert_eq!(gateway.confirm_withdrawal(batch_id), 200);
    }
    post_pending(&gateway, "atomic=false", &build_dated("afterwards", 1, 1, 1));
    assert_eq!(["copy", "no-uetr"].map(|batch_id| wait_for_codes(&gateway, batch_id).1), ["DS02"; 2]);
    drop(gateway);
    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(0);
    ["kept", "advanced", "afterwards"].iter().for_each(|batch_id| _ = gateway.wait_for_position(batch_id));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 11_100);
}

#[apply(register_test!)]
fn cancellation_by_any_client_ends_the_copies_before_it() {
    let cluster = start_unfunded();
    let receipts =
        [1, 2, 3].map(|number| queue_with_library(&cluster, &format!("first-{number}"), number, 1000));
    let gateway = cluster.start_gateway(0);
    assert_behind_waiting(&gateway, "held", &build_single("held", 1, 10));
    // No check sees this copy before the cancellation.
    cluster.devnet.stop_all().unwrap();
    post_pending(&gateway, "queue=true", &build_single("unchecked", 2, 10));
    drop(gateway);
    cluster.start_nodes();
    let [held, unchecked, corrected] = receipts;
    [held, unchecked].into_iter().for_each(|receipt| cancel_with_library(&cluster, receipt));
    let mut gateway = cluster.start_gateway(0);
    assert_eq!(["held", "unchecked"].map(|batch_id| wait_for_codes(&gateway, batch_id).1), ["DS02"; 2]);
    cancel_with_library(&cluster, corrected);
    fund_bank(&cluster, 5000);
    assert_eq!(gateway.post_xml("", &build_single("afterwards", 3, 10)).list_codes(), ["ACSC"]);

    drop(gateway);
    cluster.delete_journal();
    gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_single("held", 1, 10)).list_codes(), ["DS02"]);
    assert_eq!(gateway.get_euro_balance(), 4000);
}

#[apply(register_test!)]
fn withdrawal_while_ledger_time_is_ahead_ends_its_copy_and_no_other_value_date() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (batch_id, day_count) in [("wrong", 1), ("copy", 1), ("right", 2)] {
        post_pending(&gateway, "atomic=false", &build_dated(batch_id, 1, 1, day_count));
    }
    cluster.advance_ledger_time(10 * DAY_S);
    assert_eq!(gateway.confirm_withdrawal("wrong"), 200);
    assert_eq!(wait_for_codes(&gateway, "copy").1, "DS02");
    cluster.reset_time(&gateway);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "right").1, "ACSC");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

/// The lead has passed when the payment is due, so the local clock no longer shows it.
#[apply(register_test!)]
fn reset_corrects_the_time_of_a_withdrawal_after_its_lead_has_passed() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (batch_id, day_count) in [("wrong", 1), ("right", 2)] {
        post_pending(&gateway, "atomic=false", &build_dated(batch_id, 1, 1, day_count));
    }
    cluster.advance_ledger_time(2 * DAY_S);
    assert_eq!(gateway.confirm_withdrawal("wrong"), 200);
    cluster.reset_time(&gateway);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S + 3600);
    assert_eq!(wait_for_codes(&cluster.start_gateway(0), "right").1, "ACSC");
}

/// No entry has a correct time between the two leads.
#[apply(register_test!)]
fn reset_corrects_the_time_of_a_withdrawal_after_a_larger_lead() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (batch_id, day_count) in [("wrong", 1), ("right", 2)] {
        post_pending(&gateway, "atomic=false", &build_dated(batch_id, 1, 1, day_count));
    }
    cluster.advance_ledger_time(20 * DAY_S);
    cluster.reset_time(&gateway);
    cluster.advance_ledger_time(10 * DAY_S);
    assert_eq!(gateway.confirm_withdrawal("wrong"), 200);
    cluster.reset_time(&gateway);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    assert_eq!(wait_for_codes(&cluster.start_gateway(0), "right").1, "ACSC");
}

/// The admission reads no waiting transfer, and the first check follows the leg's expiry.
#[apply(register_test!)]
fn unchecked_copy_of_a_leg_is_not_paid_outright() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let deadline = "<SttlmTmReq><RjctTm>12:10:00Z</RjctTm></SttlmTmReq>";
    post_pending(&gateway, EURO_LEG, &add_elements(&build_single("leg", 1, 10), deadline));
    wait_until_queued(&gateway, "leg");
    cluster.devnet.stop_all().unwrap();
    post_pending(&gateway, "atomic=false", &build_single("copy", 1, 10));
    drop(gateway);
    cluster.advance_clock(900);
    fund_bank(&cluster, 1);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "leg").1, "TM01");
    assert_eq!(wait_for_codes(&gateway, "copy"), (409, "DU03".into()));
    assert_eq!(gateway.post_xml("", &build_single("outright", 1, 10)).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn cancellation_revokes_a_signed_copy_of_another_journal() {
    let cluster = start_unfunded();
    fund_bank(&cluster, 100);
    let copy = build_json("copy", &[(1, 100)]);
    let delayed = capture_signed_batch(&cluster, &copy);
    cluster.start_nodes();
    fund_bank(&cluster, -100);
    let second = start_second_site(&cluster, None);
    second.post_json(QUEUE, &build_json("original", &[(1, 100)]));
    wait_until_queued(&second, "original");
    assert_eq!(second.confirm_withdrawal("original"), 200);
    fund_bank(&cluster, 100);
    assert_stale(&cluster, &delayed);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "copy").1, "DS02");
    assert_eq!(gateway.get_euro_balance(), 100);
}

#[apply(register_test!)]
fn cancellation_answers_for_the_spelling_that_has_ended_last() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    let submit_batch = |batch_id, day_count, cents, queue| {
        let batch = cluster.build_batch(batch_id, &[(0, cents)]);
        cluster.submit_batch(Batch { date: get_later_date(day_count), queue, ..batch })
    };
    fund_bank(&cluster, 2);
    submit_batch("42", -1, 1000, Some(Priority::Normal));
    submit_batch("042", 0, 1, None);
    assert_eq!(gateway.withdraw_payment("42").to_json()["transfers"][0]["reason"], "withdrawn");
    submit_batch("0042", 0, 500, None);
    assert_eq!(gateway.withdraw_payment("42").status, 200, "a rejected batch changes nothing");
    submit_batch("00042", -2, 1, None);
    assert_eq!(gateway.withdraw_payment("42").status, 404, "money has moved under the id since");
}

#[apply(register_test!)]
fn gateway_records_only_its_own_withdrawals_again_for_a_new_payment_key() {
    let cluster = Cluster::start_at_noon();
    let second = start_second_site(&cluster, None);
    assert_eq!(
        second.confirm_withdrawal(&post_pending(&second, "atomic=false", &build_dated("foreign", 99, 1, 3))),
        200
    );
    drop(second);
    let gateway = cluster.start_gateway(0);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let list_cancellations = |positions: std::ops::Range<u64>| {
        let entries =
            positions.map(|position| runtime.block_on(client.get_committed_receipt(position)).unwrap().entry);
        let mut batches: Vec<CancelledBatch> = entries
            .filter_map(|entry| entry.find_cancellation().cloned())
            .flat_map(|record| record.batches)
            .collect();
        batches.sort();
        batches
    };
    for number in 1..=65 {
        let batch_id =
            post_pending(&gateway, "atomic=false", &build_dated(&format!("held-{number}"), number, 1, 3));
        assert_eq!(gateway.confirm_withdrawal(&batch_id), 200);
    }
    drop(gateway);
    let expected = list_cancellations(1..cluster.get_ledger_size());
    assert_eq!(expected.len(), 65);

    cluster.pass_motion(MotionAction::Freeze { bank: BankId::from_devnet_index(0) });
    replace_payment_key(&cluster);
    let start = cluster.get_ledger_size();
    for batch_id in ["first", "after-restart"] {
        let report = cluster.start_gateway(0).post_json("", &build_json(batch_id, &[(0, 1)])).to_json();
        assert_eq!(report["status"], "rejected", "the bank is frozen");
        assert_eq!(list_cancellations(start..report["position"].as_u64().unwrap()), expected);
    }
}

#[apply(register_test!)]
fn withdrawals_that_a_halt_leaves_unrecorded_block_only_signatures() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let held_id = post_pending(&gateway, "atomic=false", &build_dated("held", 1, 1, 1));
    assert_eq!(gateway.confirm_withdrawal(&held_id), 200);
    drop(gateway);
    replace_payment_key(&cluster);
    cluster.start_halt();
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    post_pending(&gateway, "atomic=false", &build_single("due", 2, 1));
    wait_until(|| gateway.get_path("/healthz").to_json()["cause"] == "cancellations_not_recorded");
    let late =
        add_elements(&build_single("late", 3, 1), "<SttlmTmReq><RjctTm>11:00:00Z</RjctTm></SttlmTmReq>");
    assert_eq!(gateway.post_xml("", &late).list_codes(), ["TM01"]);

    let start = cluster.get_ledger_size();
    cluster.end_halt();
    let end = gateway.wait_for_position("due");
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let read_entry = |position| runtime.block_on(client.get_committed_receipt(position)).unwrap().entry;
    assert!((start..end).any(|position| read_entry(position).find_cancellation().is_some()));
    wait_until(|| gateway.get_path("/healthz").status == 200);
}

#[apply(register_test!)]
fn cancellation_stops_the_copy_of_a_library_under_another_spelling() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    for (query, number) in [("queue=true", 1), (EURO_LEG, 2)] {
        gateway
            .post_json(&format!("{query}&wait_ms=0"), &build_json(&format!("00{number}"), &[(number, 100)]));
        wait_until_queued(&gateway, &format!("00{number}"));
        assert_eq!(gateway.confirm_withdrawal(&number.to_string()), 200);
    }
    fund_bank(&cluster, 1000);
    for (cents, expected) in [(100, Some(ErrorCode::Cancelled)), (101, None)] {
        for number in [1, 2] {
            assert_eq!(
                cluster.find_refusal_code(cluster.build_batch(&number.to_string(), &[(number, cents)])),
                expected
            );
        }
    }
}

/// The site with the current key may have accepted the file under other options.
#[apply(register_test!)]
fn fenced_gateway_gives_no_final_refusal_of_a_readable_payment() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let message = add_elements(&build_single("refused", 1, 1), "<Unknown>1</Unknown>");
    assert_eq!(gateway.post_xml("", &message).status, 422);
    let (bank, role) = (BankId::from_devnet_index(0), KeyRole::Payment);
    let key =
        ProvenKey::new(bank, role, &KeyFile::generate(bank, role, SignatureScheme::Ed25519).to_secret_key());
    cluster.pass_motion(MotionAction::ReplaceKey { bank, role, key });
    assert_eq!(gateway.post_xml("", &message).status, 503);
}

#[apply(register_test!)]
fn cancelled_message_without_an_id_is_corrected_by_other_times_only() {
    let cluster = start_unfunded();
    let (gateway, message) = (cluster.start_gateway(0), build_single("NONREF", 1, 10));
    let batch_id = post_pending(&gateway, "queue=true", &message);
    wait_until_queued(&gateway, &batch_id);
    assert_eq!(gateway.confirm_withdrawal(&batch_id), 200);
    fund_bank(&cluster, 1000);
    for repetition in [change_creation_date(&message, -1), build_dated("NONREF", 1, 10, 0)] {
        let codes = gateway.post_xml("", &repetition).list_codes();
        assert!(codes == ["DS02"] || codes == ["DU01"], "{codes:?}");
    }
    assert_ne!(post_pending(&gateway, "atomic=false", &build_dated("NONREF", 1, 10, 1)), batch_id);
}

#[apply(register_test!)]
fn withdrawal_ends_the_earlier_copies_in_another_journal() {
    let mut cluster = Cluster::start_at_noon();
    let (first, second) = (cluster.start_gateway(0), start_second_site(&cluster, None));
    let build_stated = |batch_id: &str, number| build_dated(batch_id, number, 10, 1);
    let build_unstated = |batch_id: &str, number: u64| {
        let uetr = format!("<UETR>{}</UETR>", build_uetr(number));
        build_stated(batch_id, number).replace(&uetr, &format!("<TxId>{number}</TxId>"))
    };
    let with_both_ids = build_stated("w3", 3).replace("<UETR>", "<TxId>3</TxId><UETR>");
    // The withdrawn message, the other journal's message, and the result of that.
    let cases = [
        (build_stated("w1", 1), build_stated("uetr", 1), "DS02"),
        (build_unstated("w2", 2), build_unstated("transaction-id", 2), "DS02"),
        (with_both_ids, build_unstated("omitted-uetr", 3), "DS02"),
        (build_stated("w4", 4), build_dated("other-amount", 4, 11, 1), "ACSC"),
        (build_dated("w5", 5, 10, 2), build_stated("other-date", 5), "ACSC"),
    ];
    let mut expected_results = Vec::new();
    for (withdrawn, other, expected) in &cases {
        expected_results.push((post_pending(&second, "atomic=false", other), *expected));
        assert_eq!(first.confirm_withdrawal(&post_pending(&first, "atomic=false", withdrawn)), 200);
    }
    assert_eq!(first.confirm_withdrawal(&post_pending(&first, "atomic=false", &build_stated("w6", 6))), 200);
    // A read after the entry orders the correction behind it.
    assert_eq!(
        second.confirm_withdrawal(&post_pending(&second, "atomic=false", &build_stated("w7", 7))),
        200
    );
    expected_results.push((post_pending(&second, "atomic=false", &build_stated("correction", 6)), "ACSC"));
    drop((first, second));
    cluster.advance_clock(DAY_S);
    let second = start_second_site(&cluster, None);
    for (batch_id, expected) in expected_results {
        assert_eq!(wait_for_codes(&second, &batch_id).1, expected, "{batch_id}");
    }
    assert_eq!(second.get_euro_balance(), OPENING_BALANCE - 3100);
}

#[apply(register_test!)]
fn another_journal_ends_a_copy_that_it_holds_before_the_withdrawn_original() {
    let mut cluster = Cluster::start_at_noon();
    let (first, second) = (cluster.start_gateway(0), start_second_site(&cluster, None));
    let [original, copy] = ["original", "copy"].map(|batch_id| build_dated(batch_id, 1, 10, 1));
    for (gateway, message) in [(&first, &original), (&second, &copy), (&second, &original)] {
        post_pending(gateway, "atomic=false", message);
    }
    wait_until(|| second.get_path("/v1/payments/original").text.contains("in batch"));
    assert_eq!(first.confirm_withdrawal("original"), 200);
    drop((first, second));
    cluster.advance_clock(DAY_S);
    let second = start_second_site(&cluster, None);
    for batch_id in ["original", "copy"] {
        wait_until(|| second.get_path(&format!("/v1/payments/{batch_id}")).status != 202);
        assert_eq!(wait_for_codes(&second, batch_id).1, "DS02", "{batch_id}");
    }
}

#[apply(register_test!)]
fn another_journal_ends_its_held_copy_before_that_is_due() {
    let cluster = Cluster::start_at_noon();
    let (first, second) = (cluster.start_gateway(0), start_second_site(&cluster, None));
    post_pending(&first, "atomic=false", &build_dated("original", 1, 10, 3));
    for (batch_id, uetr_number) in [("copy", 1), ("unrelated", 2)] {
        post_pending(&second, "atomic=false", &build_dated(batch_id, uetr_number, 10, 3));
        wait_until(|| second.get_path(&format!("/v1/payments/{batch_id}")).text.contains("IntrBkSttlmDt"));
    }
    assert_eq!(first.confirm_withdrawal("original"), 200);
    let correction = second.post_xml("wait_ms=0", &build_pacs("pacs.009", "correction", &[(1, 10)]));
    assert!(matches!(correction.status, 200 | 202), "{correction:?}");
    for batch_id in ["copy", "correction"] {
        wait_until(|| second.get_path(&format!("/v1/payments/{batch_id}")).status != 202);
    }
    // A withdrawn transfer becomes AM05 once another message has paid it.
    assert_eq!(["copy", "correction"].map(|batch_id| wait_for_codes(&second, batch_id).1), ["AM05", "ACSC"]);
    assert_eq!(second.get_path("/v1/payments/unrelated").status, 202);
}

#[apply(register_test!)]
fn refused_message_that_is_sent_again_is_no_copy_of_a_later_one() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let messages = ["first", "second", "third"].map(|batch_id| build_dated(batch_id, 1, 10, 1));
    for message in &messages {
        post_pending(&gateway, "atomic=false", message);
    }
    wait_until(|| gateway.get_path("/v1/payments/second").text.contains("in batch"));
    assert_eq!(gateway.confirm_withdrawal("third"), 200);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "second").1, "DT05");
    drop(gateway);
    // Only an ending that is scanned while the message is pending makes its check search for endings.
    let other = start_second_site(&cluster, None);
    assert_eq!(
        other.confirm_withdrawal(&post_pending(&other, "atomic=false", &build_dated("other", 2, 1, 3))),
        200
    );
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    post_pending(&gateway, "atomic=false", &messages[1]);
    cluster.start_nodes();
    assert_eq!(wait_for_codes(&gateway, "second").1, "DT05");
}

#[apply(register_test!)]
fn withdrawal_of_a_copy_leaves_its_original_payable_in_another_journal() {
    let mut cluster = Cluster::start_at_noon();
    let (first, second) = (cluster.start_gateway(0), start_second_site(&cluster, None));
    let original = build_dated("original", 1, 10, 1);
    for (gateway, message) in
        [(&first, &original), (&second, &original), (&first, &build_dated("copy", 1, 10, 1))]
    {
        post_pending(gateway, "atomic=false", message);
    }
    assert_eq!(first.confirm_withdrawal("copy"), 200);
    drop((first, second));
    cluster.advance_clock(DAY_S);
    assert_eq!(wait_for_codes(&start_second_site(&cluster, None), "original").1, "ACSC");
}

#[apply(register_test!)]
fn cancellation_by_a_library_revokes_a_signed_copy() {
    let cluster = start_unfunded();
    fund_bank(&cluster, 100);
    let delayed = capture_signed_batch(&cluster, &build_json("copy", &[(1, 100)]));
    cluster.start_nodes();
    fund_bank(&cluster, -100);
    cancel_with_library(&cluster, queue_with_library(&cluster, "original", 1, 100));
    fund_bank(&cluster, 100);
    assert_stale(&cluster, &delayed);
}

#[apply(register_test!)]
fn librarys_payment_beside_a_cancelled_spelling_answers_only_for_its_own_content() {
    let cluster = start_unfunded();
    fund_bank(&cluster, 100);
    let gateway = cluster.start_gateway(0);
    queue_with_library(&cluster, "0042", 1, 5000);
    assert_eq!(gateway.confirm_withdrawal("42"), 200);
    let receipt = cluster.submit_batch(cluster.build_batch("42.0", &[(2, 100)]));
    assert_eq!(gateway.confirm_withdrawal("42"), 404);
    for batch_id in ["0042", "42.0", "42"] {
        let report = gateway.post_json("", &build_json(batch_id, &[(2, 100)])).to_json();
        assert_eq!((&report["status"], &report["position"]), (&"settled".into(), &receipt.position.into()));
    }
    for batch_id in ["0042", "42.0", "42"] {
        let mut message = build_json(batch_id, &[(2, 100)]);
        message["atomic"] = true.into();
        let mut answers = std::iter::repeat_with(|| gateway.post_json("", &message));
        let answer = answers.find(|answer| !matches!(answer.status, 202 | 503)).unwrap();
        assert_eq!(answer.to_error(), (409, "duplicate_message".into()));
    }
}

#[apply(register_test!)]
fn known_issue_a_new_journal_accepts_a_leg_that_0_5_0_has_withdrawn_without_its_terms() {
    let cluster = Cluster::start_at_noon();
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("", "before");
    cluster.start_nodes();
    let (gateway, message) = (cluster.start_gateway(0), build_dated("leg", 1, 10, 3));
    assert_eq!(gateway.confirm_withdrawal(&post_pending(&gateway, EURO_LEG, &message)), 200);
    drop(gateway);
    // That release recorded only the second of the two entries.
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let entry = runtime.block_on(client.get_committed_receipt(1)).unwrap().entry;
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("before", "");
    cluster.delete_journal();
    cluster.start_nodes();
    cluster.submit_batch(Batch::clone(entry.as_batch().unwrap()));
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    assert_eq!(gateway.post_xml("", &message).status, 202, "the known issue is fixed if the status is 422");
    // The leg itself shows the journal what was withdrawn.
    drop(gateway);
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    assert_eq!([EURO_LEG, ""].map(|query| gateway.post_xml(query, &message).list_codes()), [["DS02"]; 2]);
}
