//! Different payments that share identifiers, and the identifiers that reports show.

use meridel_types::{Batch, ErrorCode, HistoryCheck};

use crate::fixture::*;

/// Posts one row of 1.00 EUR with a transaction id, dated `day_count` days from today.
fn post_row(gateway: &Caller, query: &str, day_count: i16, transaction_id: &str, reference: &str) -> Answer {
    let text = format!(
        "creditor,currency,amount,transaction_id,reference\nB003ZZT0,EUR,1.00,{transaction_id},{reference}\n"
    );
    gateway.post_payment(&format!("date={}&{query}", get_later_date(day_count)), "text/csv", &text)
}

#[apply(register_test!)]
fn shared_transaction_id_is_refused_until_allowed_and_never_reported_as_paid() {
    let mut cluster = Cluster::start_at_noon();
    let post = |gateway: &Caller, query: &str, day_count, reference| {
        post_row(gateway, &format!("format=pacs002&batch_id={query}"), day_count, "1", reference)
            .list_codes()
            .concat()
    };
    let gateway = cluster.start_gateway(0);
    assert_eq!(post(&gateway, "first", 0, "A"), "ACSC");
    let answer = post_row(&gateway, "batch_id=second", 0, "1", "B");
    assert_eq!(answer.to_error(), (409, "possible_duplicate".into()));
    assert!(
        answer.text.contains("settled at position 0") && answer.text.contains("allow_similar"),
        "{answer:?}"
    );
    assert_eq!(post(&gateway, "second&allow_similar=true", 0, "B"), "ACSC");
    assert_eq!(post(&gateway, "second", 0, "B"), "ACSC", "a retry needs no allow_similar");
    assert_eq!(post(&gateway, "copy&allow_similar=true", 0, "B"), "AM05");
    drop(gateway);

    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(post(&gateway, "restarted-counter", 1, "C"), "ACSC");
    drop(gateway);
    cluster.advance_clock(30 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(post(&gateway, "instalment", 31, "A"), "DU03");
    assert_eq!(post(&gateway, "instalment&allow_similar=true", 31, "A"), "ACSC");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 400);
}

#[apply(register_test!)]
fn new_journal_revokes_a_lost_signature_before_it_refuses_a_similar_payment() {
    [false, true].into_iter().for_each(refuse_in_new_journal);
}

fn refuse_in_new_journal(is_similar_held: bool) {
    let cluster = Cluster::start_at_noon();
    let transaction_id = if is_similar_held { "2" } else { "1" };
    let hold_similar = |gateway: &Caller| {
        let text = format!(
            "creditor,currency,amount,transaction_id,reference,value_date\nB003ZZT0,EUR,1.00,2,B,{}\n",
            get_later_date(1)
        );
        assert_eq!(
            gateway
                .post_payment(&format!("batch_id=held&date={}&wait_ms=0", get_date()), "text/csv", &text)
                .status,
            202
        );
    };
    let assert_refused = |gateway: &Caller, batch_id: &str, expected_size: u64| {
        let mut answer = None;
        let query = format!("batch_id={batch_id}&wait_ms=90000");
        wait_until(|| answer.insert(post_row(gateway, &query, 0, transaction_id, "B")).status != 503);
        let answer = answer.unwrap();
        assert_eq!(answer.to_error(), (409, "possible_duplicate".into()));
        assert_eq!(gateway.get_path("/v1/status").to_json()["ledger_size"], expected_size);
    };
    let gateway = cluster.start_gateway(0);
    assert_eq!(post_row(&gateway, "batch_id=first&wait_ms=90000", 0, "1", "A").status, 200);
    hold_similar(&gateway);
    assert_refused(&gateway, "second", 2);
    drop(gateway);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let history_check = Some(HistoryCheck { ledger_size: 2, date: get_date() });
    let lost =
        client.sign_batch(Batch { history_check, ..cluster.build_batch("lost", &[(0, 100)]) }).unwrap();
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    hold_similar(&gateway);
    // One revocation serves every later refusal.
    ["lost", "third"].into_iter().for_each(|batch_id| assert_refused(&gateway, batch_id, 3));
    let result = runtime.block_on(client.submit_batch(&lost)).map(|receipt| receipt.position);
    assert_eq!(result.map_err(|error| error.get_code()), Err(Some(ErrorCode::StaleHistoryCheck)));
    assert_eq!(
        post_row(&gateway, "batch_id=lost&allow_similar=true&wait_ms=90000", 0, transaction_id, "B").status,
        200
    );
}

#[apply(register_test!)]
fn missing_value_date_is_the_date_of_the_batch() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let message = add_elements(&build_pacs_without_uetrs("first", &[(1, 1)]), &format_value_date(0));
    assert_eq!(gateway.post_xml("", &message.replace("B002ZZT0", "B003ZZT0")).list_codes(), ["ACSC"]);
    for (batch_id, expected) in [("export", "AM05"), ("first", "ACSC")] {
        let answer = post_row(&gateway, &format!("format=pacs002&batch_id={batch_id}"), 0, "1", "E&1");
        assert_eq!(answer.list_codes(), [expected]);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn reused_uetr_is_never_reported_as_paid() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_pacs("pacs.008", "first", &[(1, 1)])).list_codes(), ["ACSC"]);
    let copy = build_pacs("pacs.009", "second", &[(1, 1), (2, 1)]);
    for (old, new) in [(">1.00<", ">9.00<"), ("B002ZZT0", "B003ZZT0"), ("EUR", "USD"), (">1.00<", ">1,x<")] {
        let answer = gateway.post_xml("", &copy.replace(old, new));
        assert_eq!((answer.status, answer.list_codes()), (409, vec!["DU03".into(), "NARR".into()]), "{new}");
        assert!(answer.text.contains("settled at position 0"), "{answer:?}");
    }
    // The ledger compares only the UETR, so its rejection does not say that this payment has settled.
    cluster.submit_batch(cluster.build_batch("library", &[(1, 900)]));
    assert_eq!(
        gateway.post_json("format=pacs002", &build_json("library", &[(1, 900)])).list_codes(),
        ["DU03"]
    );
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn reused_batch_id_is_a_conflict_with_other_times_or_a_malformed_body() {
    let mut cluster = Cluster::start_at_noon();
    let build_message = |message_id, day_count, is_dated| {
        let message = change_creation_date(&build_pacs_without_uetrs(message_id, &[(1, 1)]), day_count);
        let message = message.replace("<TxId>000000000001</TxId>", "");
        if is_dated { add_elements(&message, &format_value_date(day_count)) } else { message }
    };
    let messages = [("000001", true), ("NOTPROVIDED", true), ("undated", false)];
    let gateway = cluster.start_gateway(0);
    for (message_id, is_dated) in messages {
        assert_eq!(gateway.post_xml("", &build_message(message_id, 0, is_dated)).list_codes(), ["ACSC"]);
    }
    drop(gateway);
    cluster.advance_clock(DAY_S);
    for _ in 0..2 {
        let gateway = cluster.start_gateway(0);
        for (message_id, is_dated) in messages {
            let post = |day_count| gateway.post_xml("", &build_message(message_id, day_count, is_dated));
            assert_eq!([post(1).list_codes(), post(0).list_codes()], [["DU01"], ["ACSC"]], "{message_id}");
        }
        for (query, content_type, text) in [
            ("", "text/csv", "batch_id,creditor,currency,amount\nID,B002ZZT0,EUR,one\n"),
            ("batch_id=ID", "text/csv", "no header"),
            ("", "application/json", r#"{"batch_id": "ID", "transfers": 1}"#),
            ("format=json", "text/xml", &build_message("ID", 0, true).replace("<NbOfTxs>1", "<NbOfTxs>2")),
        ] {
            let post =
                |id| gateway.post_payment(&query.replace("ID", id), content_type, &text.replace("ID", id));
            assert_eq!(post("undated").to_error(), (409, "duplicate_message".into()), "{text}");
            assert_eq!(post("unused").status, 422, "{text}");
        }
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 300);
        drop(gateway);
        cluster.delete_journal();
    }
}

#[apply(register_test!)]
fn derived_uetrs_differ_between_debtors_and_agree_between_outputs() {
    let cluster = Cluster::start();
    let (mut reported_uetrs, debtors) = (Vec::new(), [0, 1].map(|index| cluster.start_gateway(index)));
    for gateway in &debtors {
        for (batch_id, transaction_id) in [("fee", "1"), ("7", "")] {
            let report = post_row(gateway, &format!("batch_id={batch_id}"), 0, transaction_id, "A").to_json();
            assert_eq!(report["transfers"][0]["transaction_id"].as_str().unwrap_or(""), transaction_id);
            let uetr = report["transfers"][0]["uetr"].as_str().unwrap().to_owned();
            assert!(!reported_uetrs.contains(&uetr), "{uetr}");
            reported_uetrs.push(uetr);
        }
    }
    let feed = cluster.start_gateway(2).get_path("/v1/feed?cursor=0").to_json();
    let feed_uetrs =
        feed["movements"].as_array().unwrap().iter().map(|movement| movement["uetr"].as_str().unwrap());
    assert_eq!(Vec::from_iter(feed_uetrs), reported_uetrs);
}

/// The history cannot restore a transaction id that was signed beside a UETR.
#[apply(register_test!)]
fn transaction_id_outlasts_a_reset_of_ledger_time() {
    let mut cluster = Cluster::start_at_noon();
    let message = build_pacs("pacs.008", "first", &[(1, 1)]).replace("<UETR>", "<TxId>1</TxId><UETR>");
    assert_eq!(cluster.start_gateway(0).post_xml("", &message).list_codes(), ["ACSC"]);
    cluster.advance_clock(365 * DAY_S);
    let gateway = cluster.start_gateway(0);
    wait_until(|| gateway.get_path("/v1/payments/first").status == 404);
    cluster.advance_clock(-365 * DAY_S);
    cluster.reset_time(&gateway);
    assert_eq!(gateway.post_xml("", &build_pacs_without_uetrs("second", &[(1, 1)])).list_codes(), ["AM05"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn largest_file_may_repeat_one_transaction_id() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let rows: String = (0..10_000).map(|index| format!("B002ZZT0,EUR,0.01,1,R{index}\n")).collect();
    let text = format!("creditor,currency,amount,transaction_id,reference\n{rows}");
    for (query, expected) in [("a", 409), ("a&allow_similar=true", 200), ("b&allow_similar=true", 409)] {
        let query = format!("wait_ms=90000&date={}&batch_id={query}", get_date());
        assert_eq!(gateway.post_payment(&query, "text/csv", &text).status, expected, "{query}");
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10_000);
}

#[apply(register_test!)]
fn later_declaration_hides_no_settled_payment() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let build_with_uetr = |message_id| {
        build_pacs("pacs.008", message_id, &[(1, 1)]).replace("<UETR>", "<TxId>000000000001</TxId><UETR>")
    };
    assert_eq!(gateway.post_xml("", &build_with_uetr("first")).status, 200);
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_pacs_without_uetrs("copy", &[(1, 1)])).status, 202);
    assert_eq!(gateway.post_xml("wait_ms=0&allow_similar=true", &build_with_uetr("declared")).status, 202);
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}
