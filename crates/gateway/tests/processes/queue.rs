//! Payments of bank 0 that wait in the ledger. The bank starts without euros.

use std::{fs, thread, time::Duration};

use meridel_keystore::{KeyFile, get_key_path};
use meridel_types::{
    BankId, Batch, KeyRole, MotionAction, Outcome, Priority, ProvenKey, SignatureScheme, testing::get_euro,
};
use serde_json::{Value, json};

use crate::fixture::*;

pub const QUEUE: &str = "queue=true&wait_ms=0";
pub const EURO_LEG: &str = "trade_id=FX-1&receive_currency=USD&receive_amount=110";

pub fn fund_bank(cluster: &Cluster, cents: i64) {
    cluster.pass_motion(MotionAction::Fund {
        bank: BankId::from_devnet_index(0),
        currency: get_euro(),
        amount: cents,
    });
}

pub fn start_unfunded() -> Cluster {
    let cluster = Cluster::start_at_noon();
    fund_bank(&cluster, -OPENING_BALANCE);
    cluster
}

fn get_report(gateway: &Caller, batch_id: &str) -> Value {
    gateway.get_path(&format!("/v1/payments/{batch_id}")).to_json()
}

/// Returns the HTTP status and the codes of the final pacs.002.
pub fn wait_for_codes(gateway: &Caller, batch_id: &str) -> (u16, String) {
    let answer = gateway.get_path(&format!("/v1/payments/{batch_id}?format=pacs002&wait_ms=90000"));
    (answer.status, answer.list_codes().join(" "))
}

/// Returns the position of the payment, once it is ordered and waits.
#[track_caller]
pub fn wait_until_queued(gateway: &Caller, batch_id: &str) -> u64 {
    wait_until(|| get_report(gateway, batch_id)["position"].is_u64());
    let answer = gateway.get_path(&format!("/v1/payments/{batch_id}"));
    let report = answer.to_json();
    assert_eq!((answer.status, &report["status"]), (202, &json!("pending")), "{report}");
    report["position"].as_u64().unwrap()
}

#[track_caller]
fn queue_message(gateway: &Caller, batch_id: &str, message: &str) -> u64 {
    assert_eq!(gateway.post_xml(QUEUE, message).status, 202);
    wait_until_queued(gateway, batch_id)
}

#[track_caller]
pub fn assert_behind_waiting(gateway: &Caller, batch_id: &str, message: &str) {
    assert_eq!(gateway.post_xml("wait_ms=0", message).status, 202);
    wait_until(|| {
        let report = get_report(gateway, batch_id);
        assert_eq!((&report["status"], &report["position"]), (&json!("pending"), &Value::Null), "{report}");
        report["message"].as_str().unwrap().contains("waits in the queue")
    });
}

fn list_field(gateway: &Caller, target: &str, list_name: &str, field: &str) -> Value {
    let page = gateway.get_path(target).to_json();
    page[list_name].as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

fn list_waiting(gateway: &Caller) -> Value {
    list_field(gateway, "/v1/queue", "transfers", "batch_id")
}

pub fn build_single(message_id: &str, uetr_number: u64, euros: u64) -> String {
    build_pacs("pacs.009", message_id, &[(uetr_number, euros)])
}

#[apply(register_test!)]
fn waiting_payments_end_as_settled_cancelled_or_expired_and_a_copy_pays_nothing() {
    let mut cluster = start_unfunded();
    fund_bank(&cluster, 100);
    let gateway = cluster.start_gateway(0);
    let deadline = "<SttlmTmReq><RjctTm>12:10:00Z</RjctTm></SttlmTmReq>";
    queue_message(&gateway, "late", &add_elements(&build_single("late", 1, 90), deadline));
    queue_message(&gateway, "cancelled", &build_single("cancelled", 2, 80));
    let position = queue_message(&gateway, "waiting", &build_single("waiting", 3, 20));
    queue_message(
        &gateway,
        "urgent",
        &add_elements(&build_single("urgent", 4, 70), "<SttlmPrty>URGT</SttlmPrty>"),
    );
    assert_eq!(list_waiting(&gateway), json!(["urgent", "late", "cancelled", "waiting"]));
    let transfer = &get_report(&gateway, "waiting")["transfers"][0];
    assert_eq!([&transfer["status"], &transfer["reason"]], ["pending", "queued"]);
    assert_eq!(gateway.post_xml("", &build_single("direct", 5, 1)).list_codes(), ["ACSC"]);
    assert_behind_waiting(&gateway, "copy", &build_single("copy", 3, 20));
    assert_eq!(gateway.post_xml("", &build_single("reused", 3, 21)).list_codes(), ["DU03"]);
    assert_eq!(
        gateway.post_xml("queue=true&atomic=true", &build_single("atomic", 6, 1)).list_codes(),
        ["FF01"]
    );

    for batch_id in ["urgent", "cancelled", "cancelled"] {
        let answer = gateway.withdraw_payment(batch_id);
        assert_eq!((answer.status, &answer.to_json()["transfers"][0]["reason"]), (200, &json!("withdrawn")));
    }
    assert_eq!(gateway.post_xml("queue=true", &build_single("cancelled", 2, 80)).list_codes(), ["DS02"]);
    drop(gateway);
    cluster.advance_clock(900);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "late"), (200, "TM01".into()));
    assert_eq!(list_waiting(&gateway), json!(["waiting"]));
    wait_until(|| gateway.get_path("/v1/backlog").to_json()["queued_payments"] == 1);
    wait_until(|| gateway.get_path("/metrics").text.contains("queued_amount{currency=\"EUR\"} 2000\n"));

    // The request waits until the funding has caused the resolution.
    let report = thread::scope(|scope| {
        let request =
            scope.spawn(|| gateway.post_xml("queue=true&wait_ms=90000", &build_single("waiting", 3, 20)));
        thread::sleep(Duration::from_millis(200));
        fund_bank(&cluster, 5000);
        request.join().unwrap()
    });
    assert_eq!((report.status, report.list_elements("ClrSysRef")), (200, vec![&*format!("{position}-0")]));
    let transfer = &get_report(&gateway, "waiting")["transfers"][0];
    assert!(
        transfer["batch_position"] == position && transfer["position"].as_u64() > Some(position),
        "{transfer}"
    );
    assert_eq!(wait_for_codes(&gateway, "copy"), (409, "AM05".into()));
    assert_eq!(gateway.withdraw_payment("waiting").to_error(), (409, "not_withdrawable".into()));
    assert_eq!(
        list_field(&gateway, "/v1/transfers?batch_id=waiting", "transfers", "outcome"),
        json!(["queued", "settled"])
    );
    let statement = gateway.get_path(&format!("/v1/statement?currency=EUR&from={}", get_date()));
    assert_eq!(statement.list_elements("NtryRef").last(), Some(&&*format!("{position}-0")));
    assert_eq!(gateway.get_euro_balance(), 3000);
    wait_until(|| gateway.get_metric("transfers_total{status=\"settled\"}") == 1.0);
}

#[apply(register_test!)]
fn new_journal_holds_a_copy_of_a_waiting_transfer_and_learns_each_end_from_the_history() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    let build_message = |message_id, number| build_pacs_without_uetrs(message_id, &[(number, 10)]);
    let positions = [("first", 1), ("second", 2), ("third", 3)]
        .map(|(batch_id, number)| queue_message(&gateway, batch_id, &build_message(batch_id, number)));
    drop(gateway);
    cluster.delete_journal();

    let gateway = cluster.start_gateway(0);
    // Queueing is a condition, so a retry without it is no conflict.
    assert_eq!(gateway.post_xml("wait_ms=0", &build_message("first", 1)).status, 202);
    assert_eq!(wait_until_queued(&gateway, "first"), positions[0]);
    assert_behind_waiting(&gateway, "copy-1", &build_message("copy-1", 1));
    assert_behind_waiting(&gateway, "copy-2", &build_message("copy-2", 2));
    let similar = build_message("similar", 3).replace("E&amp;3", "OTHER");
    assert_eq!(gateway.post_xml("", &similar).list_codes(), ["DU03"]);
    // The journal has no payment with this id. The cancellation ends its copy too.
    assert_eq!(gateway.withdraw_payment("second").status, 200);
    assert_eq!(wait_for_codes(&gateway, "copy-2"), (422, "DS02".into()));
    assert_eq!(gateway.post_xml("queue=true", &build_message("second", 2)).list_codes(), ["DS02"]);

    fund_bank(&cluster, 9000);
    assert_eq!(wait_for_codes(&gateway, "first"), (200, "ACSC".into()));
    assert_eq!(wait_for_codes(&gateway, "copy-1"), (409, "AM05".into()));
    assert_eq!(gateway.post_xml("", &build_message("third", 3)).list_codes(), ["ACSC"]);
    assert_eq!(gateway.get_euro_balance(), 7000);
}

#[apply(register_test!)]
fn transaction_id_of_a_later_transfer_of_a_batch_is_free_after_its_cancellation() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    queue_message(&gateway, "both", &build_pacs_without_uetrs("both", &[(1, 10), (2, 10)]));
    fund_bank(&cluster, 1000);
    wait_until(|| get_report(&gateway, "both")["transfers"][0]["status"] == "settled");
    assert_eq!(gateway.withdraw_payment("both").status, 200);
    fund_bank(&cluster, 2000);
    assert_eq!(gateway.post_xml("", &build_pacs_without_uetrs("copy", &[(1, 10)])).list_codes(), ["AM05"]);
    let correction = build_pacs_without_uetrs("correction", &[(2, 10)]);
    assert_eq!(gateway.post_xml("", &correction).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn delete_cancels_the_waiting_correction_of_a_withdrawn_payment_from_another_client() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_dated("corrected", 1, 7, 1)).status, 202);
    assert_eq!(gateway.confirm_withdrawal("corrected"), 200);
    let correction = cluster.build_batch("corrected", &[(1, 900)]);
    cluster.submit_batch(Batch { queue: Some(Priority::Normal), ..correction });
    assert_eq!(list_waiting(&gateway), json!(["corrected"]));
    for _ in 0..2 {
        assert_eq!(gateway.withdraw_payment("corrected").status, 200);
        assert_eq!(list_waiting(&gateway), json!([]));
    }
}

#[apply(register_test!)]
fn restored_journal_reports_the_resolutions_after_its_backup() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    for (batch_id, number) in [("cancelled", 1), ("settled", 2)] {
        queue_message(&gateway, batch_id, &build_single(batch_id, number, 10));
    }
    let (backup, journal_path) =
        (gateway.get_config_path().with_extension("backup"), cluster.get_journal_path(0));
    meridel_gateway::create_backup(&gateway.get_config_path(), &backup).unwrap();
    assert_eq!(gateway.withdraw_payment("cancelled").status, 200);
    drop(gateway);
    fund_bank(&cluster, 5000);
    cluster.delete_journal();
    let directory = journal_path.parent().unwrap();
    fs::rename(backup.join(directory.file_name().unwrap()), directory).unwrap();

    let gateway = cluster.start_gateway(0);
    assert_eq!(
        ["cancelled", "settled"].map(|batch_id| wait_for_codes(&gateway, batch_id).1),
        ["DS02", "ACSC"]
    );
    assert_eq!(gateway.get_euro_balance(), 4000);
}

#[apply(register_test!)]
fn batch_is_pending_until_its_last_transfer_ends_and_its_token_is_charged_for_what_may_settle() {
    let cluster = start_unfunded();
    fund_bank(&cluster, 100);
    let config = format!("{CONFIG}limits.'pay.token' = {{ daily_amount = {{ EUR = 1000 }} }}\n");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let assert_used = |cents: u64| {
        let answer = gateway.post_json("", &build_json("probe", &[(0, 1001)]));
        assert!(answer.text.contains(&format!("{cents} of the daily_amount")), "{answer:?}");
    };
    let mut mixed = build_json("mixed", &[(1, 100), (2, 50), (3, 200), (4, 400)]);
    mixed["transfers"][1]["creditor"] = "NONEZZT0".into();
    gateway.post_json("", &build_json("before", &[(5, 900)]));
    gateway.post_json(QUEUE, &mixed);
    wait_until_queued(&gateway, "mixed");
    gateway.post_json(QUEUE, &build_json("second", &[(6, 10)]));
    wait_until_queued(&gateway, "second");
    let report = gateway.get_path("/v1/payments/mixed?format=pacs002");
    assert_eq!(report.list_elements("GrpSts"), ["PDNG"]);
    assert_eq!(report.list_codes(), ["ACSC", "CNOR", "PDNG", "PDNG"]);
    assert_used(710);

    let (mut listed, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(start) = cursor {
        let page = gateway.get_path(&format!("/v1/payments?limit=1&cursor={start}")).to_json();
        listed.push(json!([page["payments"][0]["batch_id"], page["payments"][0]["status"]]));
        cursor = page["next_cursor"].as_str().map(String::from);
    }
    assert_eq!(json!(listed), json!([["mixed", "pending"], ["second", "pending"], ["before", "rejected"]]));

    fund_bank(&cluster, 200);
    let report = gateway.withdraw_payment("mixed");
    assert_eq!((report.status, &report.to_json()["status"]), (200, &json!("partially_settled")));
    assert_eq!(wait_for_codes(&gateway, "mixed").1, "ACSC CNOR ACSC DS02");
    assert_eq!(gateway.withdraw_payment("mixed").status, 200);
    assert_used(310);
    assert_eq!(
        list_field(&gateway, "/v1/payments?status=pending", "payments", "batch_id"),
        json!(["second"])
    );
}

#[apply(register_test!)]
fn legs_settle_together_and_their_terms_are_content() {
    let cluster = start_unfunded();
    let (gateway, counterparty) = (cluster.start_gateway(0), cluster.start_gateway(1));
    let euro_leg = build_json("euro", &[(1, 100)]);
    for (query, payment, expected) in [
        ("trade_id=FX-1", &euro_leg, (400, "malformed")),
        ("receive_currency=USD&receive_amount=1", &euro_leg, (400, "malformed")),
        (&EURO_LEG.replace("USD", "EUR"), &euro_leg, (422, "malformed")),
        (&EURO_LEG.replace("USD", "GBP"), &euro_leg, (422, "unsupported_currency")),
        (&EURO_LEG.replace("=110", "=0"), &euro_leg, (422, "malformed")),
        (&EURO_LEG.replace("FX-1", &"X".repeat(36)), &euro_leg, (422, "malformed")),
        (EURO_LEG, &build_json("euro", &[(1, 100), (2, 100)]), (422, "malformed")),
    ] {
        assert_eq!(gateway.post_json(query, payment).to_error(), (expected.0, expected.1.into()), "{query}");
    }
    gateway.post_json(&format!("{EURO_LEG}&wait_ms=0"), &euro_leg);
    wait_until_queued(&gateway, "euro");
    for query in ["", "queue=true", &EURO_LEG.replace("110", "111")] {
        assert_eq!(
            gateway.post_json(query, &euro_leg).to_error(),
            (409, "duplicate_message".into()),
            "{query}"
        );
    }
    let mut dollar_leg = build_json("dollar", &[(0, 110)]);
    (dollar_leg["transfers"][0]["creditor"], dollar_leg["transfers"][0]["currency"]) =
        ("B001ZZT0".into(), "USD".into());
    counterparty.post_json("trade_id=FX-1&receive_currency=EUR&receive_amount=100&wait_ms=0", &dollar_leg);
    wait_until_queued(&counterparty, "dollar");
    assert_eq!(list_field(&counterparty, "/v1/queue", "transfers", "trade_id"), json!(["FX-1"]));

    fund_bank(&cluster, 100);
    assert_eq!(gateway.post_json(EURO_LEG, &euro_leg).to_json()["status"], "settled");
    counterparty.wait_for_position("dollar");
    let position = &get_report(&counterparty, "dollar")["transfers"][0]["position"];
    let feed = gateway.get_path(&format!("/v1/feed?cursor={position}")).to_json();
    let movements = feed["movements"].as_array().unwrap().iter();
    let movements =
        Vec::from_iter(movements.map(|movement| json!([movement["position"], movement["amount"]])));
    assert_eq!(json!(movements), json!([[position, 110], [position, -100]]));
}

#[apply(register_test!)]
fn leg_that_is_sent_again_without_its_terms_is_never_paid_outright() {
    let cluster = Cluster::start_at_noon();
    let mut gateway = cluster.start_gateway(0);
    let post_leg = |gateway: &Caller, terms: &str, message: &str| {
        gateway.post_xml(&format!("{terms}&format=json&wait_ms=0"), message).to_json()
    };
    let messages = [
        build_single("NONREF", 1, 10),
        build_pacs_without_uetrs("NONREF", &[(2, 10)]),
        build_dated("NONREF", 3, 10, 1),
    ];
    let batch_ids = messages
        .each_ref()
        .map(|message| post_leg(&gateway, EURO_LEG, message)["batch_id"].as_str().unwrap().to_owned());
    wait_until(|| list_waiting(&gateway).as_array().unwrap().len() == 2);
    let other_terms = EURO_LEG.replace("110", "111");
    // The third leg is held, so only the first journal has it.
    for leg_count in [3, 2] {
        for message in &messages[..leg_count] {
            assert_eq!(gateway.post_xml("", message).list_codes(), ["DU01"]);
            assert_eq!(gateway.post_xml(&other_terms, message).list_codes(), ["DU03"]);
            assert_eq!(gateway.post_xml("", &message.replace("NONREF", "named")).list_codes(), ["DU03"]);
        }
        drop(gateway);
        cluster.delete_journal();
        gateway = cluster.start_gateway(0);
    }
    assert_eq!(gateway.confirm_withdrawal(&batch_ids[0]), 200);
    assert_eq!(gateway.post_xml("", &messages[0]).list_codes(), ["DU01"]);
    wait_until(|| post_leg(&gateway, &other_terms, &messages[0])["position"].is_u64());
    assert_eq!(list_field(&gateway, "/v1/queue", "transfers", "receive_amount"), json!([110, 111]));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);
}

#[apply(register_test!)]
fn held_leg_keeps_its_terms_when_its_request_is_read_again() {
    let mut cluster = start_unfunded();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}ignore_columns = ['note']\n")).unwrap();
    assert_eq!(gateway.post_xml(EURO_LEG, &build_dated("leg", 1, 1, 1)).status, 202);
    drop(gateway);
    fund_bank(&cluster, 100);
    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(0);
    wait_until_queued(&gateway, "leg");
    assert_eq!(list_field(&gateway, "/v1/queue", "transfers", "receive_amount"), json!([110]));
}

#[apply(register_test!)]
fn cancellation_is_not_confirmed_in_a_halt_and_a_freeze_ends_the_wait() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    queue_message(&gateway, "waiting", &build_single("waiting", 1, 10));
    cluster.start_halt();
    assert_eq!(gateway.withdraw_payment("waiting").to_error(), (503, "unavailable".into()));
    cluster.pass_motion(MotionAction::Freeze { bank: BankId::from_devnet_index(0) });
    assert_eq!(list_field(&gateway, "/v1/queue", "transfers", "ends_as"), json!(["debtor_frozen"]));
    assert_eq!(get_report(&gateway, "waiting")["status"], "pending");
    cluster.end_halt();
    assert_eq!(wait_for_codes(&gateway, "waiting"), (200, "AC06".into()));
    assert_eq!(gateway.withdraw_payment("waiting").status, 409);
}

#[apply(register_test!)]
fn withdrawal_of_a_payment_in_flight_cancels_it_once_it_waits() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    for number in 1..=20 {
        let batch_id = format!("id-{number}");
        gateway.post_xml(QUEUE, &build_single(&batch_id, number, 10));
        thread::sleep(Duration::from_millis(number / 2));
        assert_eq!(gateway.confirm_withdrawal(&batch_id), 200, "{batch_id}");
    }
    fund_bank(&cluster, 100_000);
    assert_eq!((list_waiting(&gateway), gateway.get_euro_balance()), (json!([]), 100_000));
}

#[apply(register_test!)]
fn signed_payment_is_not_rejected_while_a_copy_with_another_spelling_waits() {
    let mut cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    cluster.start_halt();
    gateway.post_json(QUEUE, &build_json("007", &[(1, 10)]));
    // This message is checked after the first is signed, which the nodes then keep until their restart.
    assert_eq!(gateway.post_xml("", &build_dated("late", 2, 1, -3)).list_codes(), ["DT05"]);
    drop(gateway);
    cluster.advance_clock(0);
    cluster.end_halt();
    let copy = Batch { queue: Some(Priority::Normal), ..cluster.build_batch("7", &[(1, 10)]) };
    let position = cluster.submit_batch(copy).position;
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_until_queued(&gateway, "007"), position);
    assert_eq!(cluster.get_ledger_size(), position + 2, "one entry revokes the signed spelling");
    fund_bank(&cluster, 100);
    assert_eq!(wait_for_codes(&gateway, "007"), (200, "ACSC".into()));
    assert_eq!(gateway.get_euro_balance(), 90);
}

#[apply(register_test!)]
fn message_without_an_id_keeps_its_id_while_it_waits_and_after_its_cancellation() {
    let cluster = start_unfunded();
    let (gateway, message) = (cluster.start_gateway(0), build_single("NONREF", 1, 10));
    let post_message = || gateway.post_xml("queue=true&format=json&wait_ms=0", &message).to_json();
    wait_until(|| post_message()["position"].is_u64());
    let batch_id = list_waiting(&gateway)[0].take();
    assert_eq!(post_message()["batch_id"], batch_id);
    assert_eq!(gateway.withdraw_payment(&batch_id.as_str().unwrap().replace('/', "%2F")).status, 200);
    fund_bank(&cluster, 1000);
    assert_eq!(gateway.post_xml("queue=true", &message).list_codes(), ["DS02"]);
    assert_eq!(gateway.get_euro_balance(), 1000);
    assert_eq!(gateway.post_xml("", &build_single("named", 1, 10)).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn queued_message_without_an_id_is_paid_once_after_a_key_replacement() {
    let cluster = start_unfunded();
    let (gateway, message) = (cluster.start_gateway(0), build_single("NONREF", 1, 10));
    wait_until(|| {
        gateway.post_xml("queue=true&format=json&wait_ms=0", &message).to_json()["position"].is_u64()
    });
    let first_id = list_waiting(&gateway)[0].as_str().unwrap().replace('/', "%2F");
    drop(gateway);
    let (bank, role) = (BankId::from_devnet_index(0), KeyRole::Payment);
    let key_file = KeyFile::generate(bank, role, SignatureScheme::Ed25519);
    let key = ProvenKey::new(bank, role, &key_file.to_secret_key());
    cluster.pass_motion(MotionAction::ReplaceKey { bank, role, key });
    let key_path = get_key_path(&cluster.devnet.get_node(0).get_key_directory(), role);
    fs::remove_file(&key_path).unwrap();
    key_file.write(&key_path).unwrap();
    fund_bank(&cluster, 2000);

    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, &first_id).1, "DS02");
    assert_eq!(get_report(&gateway, &first_id)["transfers"][0]["reason"], "key_replaced");
    // A 200 would promise that no repetition settles.
    assert_eq!(gateway.withdraw_payment(&first_id).status, 409);
    for _ in 0..2 {
        assert_eq!(gateway.post_xml("queue=true", &message).list_codes(), ["ACSC"]);
    }
    assert_eq!(gateway.post_xml("", &build_single("named", 1, 10)).list_codes(), ["AM05"]);
    assert_eq!(gateway.get_euro_balance(), 1000);
}

#[apply(register_test!)]
fn transfer_over_the_limit_of_the_queue_is_reported_as_queue_full() {
    let cluster = start_unfunded();
    let gateway = cluster.start_gateway(0);
    let transfers = Vec::from_iter((1..=513).map(|uetr_number| (uetr_number, 1)));
    queue_message(&gateway, "large", &build_pacs("pacs.008", "large", &transfers));
    let transfers = &get_report(&gateway, "large")["transfers"];
    assert_eq!([&transfers[511]["reason"], &transfers[512]["reason"]], ["queued", "queue_full"]);
    assert_eq!(gateway.get_path("/v1/payments/large?format=pacs002").list_codes()[511..], ["PDNG", "AM04"]);
}

#[apply(register_test!)]
fn credit_is_returned_only_once_it_has_settled_and_its_movement_names_its_message() {
    let cluster = start_unfunded();
    let (gateway, creditor, message) =
        (cluster.start_gateway(0), cluster.start_gateway(1), build_single("credit", 1, 10));
    gateway.post_xml(&format!("{QUEUE}&deliver=true"), &message);
    let position = wait_until_queued(&gateway, "credit");
    let return_message = crate::returns::build_return("return", 1, 10, 0);
    assert_eq!(creditor.post_xml("", &return_message).list_codes(), ["AG09"]);
    fund_bank(&cluster, 1000);
    let credit = &creditor.get_path("/v1/credits?cursor=0&wait_ms=90000").to_json()["movements"][0];
    assert_eq!((&credit["batch_position"], &credit["has_message"]), (&json!(position), &json!(true)));
    assert_eq!(creditor.get_path(&format!("/v1/messages/{position}")).text, message);
    assert_eq!(creditor.post_xml("", &return_message).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn message_older_than_the_index_gets_the_outcome_of_its_resolution() {
    let mut cluster = start_unfunded();
    let config = format!("{CONFIG}retention_days = 400\n");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let messages = [("settled", 1), ("expired", 2)].map(|(batch_id, number)| {
        let message = build_single(batch_id, number, 10);
        queue_message(&gateway, batch_id, &message);
        message
    });
    drop(gateway);
    fund_bank(&cluster, 1000);
    // The expiry is recorded after the date window of its batch, and before the start of the next index.
    cluster.advance_clock(10 * DAY_S);
    assert_eq!(
        list_field(&cluster.start_gateway(1), "/v1/transfers?batch_id=expired", "transfers", "outcome")[1],
        "expired"
    );
    cluster.advance_clock(100 * DAY_S);
    for is_new in [false, false, true] {
        if is_new {
            cluster.delete_journal();
        }
        let gateway = cluster.try_start_gateway(0, &config).unwrap();
        let answers = messages.each_ref().map(|message| gateway.post_xml("", message));
        assert_eq!(
            answers.map(|answer| (answer.status, answer.list_codes().concat())),
            [(200, "ACSC".into()), (200, "TM01".into())]
        );
    }
}

#[apply(register_test!)]
fn new_journal_finds_the_expiry_of_a_transfer_that_was_queued_before_an_old_reset() {
    let mut cluster = start_unfunded();
    cluster.advance_clock(300 * DAY_S);
    let gateway = cluster.start_gateway(0);
    queue_message(&gateway, "ahead", &change_creation_date(&build_single("ahead", 1, 10), 300));
    cluster.advance_clock(-300 * DAY_S);
    cluster.reset_time(&gateway);
    assert_eq!(wait_for_codes(&gateway, "ahead"), (200, "TM01".into()));
    drop(gateway);
    cluster.delete_journal();
    cluster.advance_clock(100 * DAY_S);
    fund_bank(&cluster, 1000);
    let correction = change_creation_date(&build_single("correction", 1, 10), 100);
    assert_eq!(cluster.start_gateway(0).post_xml("", &correction).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn transfer_that_outlasts_the_index_in_a_halt_is_not_called_ended() {
    let mut cluster = Cluster::start_at_noon();
    let batch = cluster.build_batch("waiting", &[(1, 2 * OPENING_BALANCE as u64)]);
    cluster.submit_batch(Batch { queue: Some(Priority::Normal), ..batch });
    cluster.start_halt();
    cluster.advance_clock(100 * DAY_S);
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    assert_eq!(gateway.confirm_withdrawal("other"), 404);
    assert_eq!(gateway.withdraw_payment("waiting").status, 503);
}

#[apply(register_test!)]
fn settled_payment_is_not_withdrawable_in_a_halt_without_a_quorum() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    gateway.post_json("wait_ms=0", &build_json("settled", &[(0, 1)]));
    gateway.wait_for_position("settled");
    cluster.start_halt();
    assert_eq!(gateway.confirm_withdrawal("other"), 404);
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.confirm_withdrawal("settled"), 409);
}

#[apply(register_test!)]
fn library_follows_and_cancels_its_waiting_transfers() {
    let cluster = start_unfunded();
    let batch =
        Batch { queue: Some(Priority::Normal), ..cluster.build_batch("own", &[(1, 10), (2, 20), (3, 30)]) };
    let receipt = cluster.submit_batch(batch);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let list_outcomes = |status: meridel_types::BatchStatus| {
        Vec::from_iter(status.list_statuses().map(|status| status.outcome))
    };
    let read_outcomes = |timeout| {
        list_outcomes(runtime.block_on(client.wait_for_outcomes(receipt.clone(), timeout)).unwrap())
    };
    assert_eq!(read_outcomes(Duration::from_millis(100)), [Outcome::Queued; 3]);
    assert!(runtime.block_on(cluster.open_client(1).cancel_queued_transfers(receipt.clone())).is_err());
    fund_bank(&cluster, 15);
    assert_eq!(read_outcomes(Duration::ZERO), [Outcome::Settled, Outcome::Queued, Outcome::Queued]);
    let expected = [Outcome::Settled, Outcome::Cancelled, Outcome::Cancelled];
    let cancel_transfers =
        || list_outcomes(runtime.block_on(client.cancel_queued_transfers(receipt.clone())).unwrap());
    assert_eq!(cancel_transfers(), expected);
    let ledger_size = cluster.get_ledger_size();
    assert_eq!([cancel_transfers(), read_outcomes(TIMEOUT)], [expected; 2]);
    assert_eq!(cluster.get_ledger_size(), ledger_size);
}

#[apply(register_test!)]
fn cancellation_under_a_wrong_time_stops_a_copy_with_the_true_date() {
    let mut cluster = start_unfunded();
    cluster.advance_clock(30 * DAY_S);
    let copy = Batch { expires_at_ms: u64::MAX, ..cluster.build_batch("7", &[(0, 10)]) };
    let (date, queue) = (get_later_date(30), Some(Priority::Normal));
    cluster.submit_batch(Batch { batch_id: "007".into(), date, queue, ..copy.clone() });
    assert_eq!(cluster.start_gateway(0).confirm_withdrawal("007"), 200);
    cluster.advance_clock(-30 * DAY_S);
    cluster.reset_time(&cluster.start_gateway(0));
    assert_eq!(cluster.find_refusal_code(copy), Some(meridel_types::ErrorCode::Cancelled));
}

#[apply(register_test!)]
fn cancellation_by_a_library_stops_another_spelling_but_no_correction() {
    let cluster = start_unfunded();
    let build_batch = |batch_id, amount| Batch {
        queue: Some(Priority::Normal),
        ..cluster.build_batch(batch_id, &[(0, amount)])
    };
    let (receipt, client) = (cluster.submit_batch(build_batch("042", 10)), cluster.open_client(0));
    tokio::runtime::Runtime::new().unwrap().block_on(client.cancel_queued_transfers(receipt)).unwrap();
    assert_eq!(
        [10, 11].map(|amount| cluster.find_refusal_code(build_batch("42", amount))),
        [Some(meridel_types::ErrorCode::Cancelled), None]
    );
}
