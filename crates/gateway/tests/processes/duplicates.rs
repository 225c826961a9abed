//! Payments that come again: under another id, spelling or date, after days, and to a new journal.

use meridel_types::{BankId, Batch, MotionAction};
use std::thread;

use crate::fixture::*;

fn post_csv(gateway: &Caller, batch_id: &str, day_count: i16, rows: &str) -> Answer {
    let query = format!("format=pacs002&batch_id={batch_id}&date={}", get_later_date(day_count));
    gateway.post_payment(&query, "text/csv", &format!("creditor,currency,amount,reference\n{rows}"))
}

#[apply(register_test!)]
fn transaction_id_settles_once_under_any_message_id() {
    let mut cluster = Cluster::start_at_noon();
    let post = |gateway: &Caller, message_id, transfers: &[_], day_count| {
        gateway
            .post_xml("", &change_creation_date(&build_pacs_without_uetrs(message_id, transfers), day_count))
    };
    let gateway = cluster.start_gateway(0);
    assert_eq!(post(&gateway, "first", &[(1, 10)], 0).list_codes(), ["ACSC"]);
    assert_eq!(post(&gateway, "second", &[(1, 10), (2, 10)], 0).list_codes(), ["AM05", "NARR"]);
    assert_eq!(post(&gateway, "third", &[(1, 25), (2, 10)], 0).list_codes(), ["ACSC", "ACSC"]);
    // Equal transfers under the same MsgId are not a retry if their TxIds differ.
    let other_transaction = build_pacs_without_uetrs("first", &[(1, 10)]).replace("<TxId>0", "<TxId>X");
    assert_eq!(gateway.post_xml("", &other_transaction).list_codes(), ["DU01"]);
    drop(gateway);

    cluster.advance_clock(9 * DAY_S);
    post(&cluster.start_gateway(0), "fourth", &[(1, 10)], 9).assert_names_settled(&["DU03"], 0);
    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    assert_eq!(post(&gateway, "fourth", &[(1, 10)], 0).list_codes(), ["AM05"]);
    let dated = |message_id| {
        let message = change_creation_date(&build_pacs_without_uetrs(message_id, &[(1, 10)]), 9);
        add_elements(&message, &format!("<IntrBkSttlmDt>{}</IntrBkSttlmDt>", get_later_date(9)))
    };
    gateway.post_xml("", &dated("fifth")).assert_names_settled(&["DU03"], 0);
    assert_eq!(gateway.post_xml("allow_similar=true", &dated("fifth")).list_codes(), ["ACSC"]);
    assert_eq!(gateway.post_xml("", &dated("sixth")).list_codes(), ["AM05"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 5500);
}

#[apply(register_test!)]
fn transaction_id_settles_once_with_and_without_a_uetr() {
    let cluster = Cluster::start();
    let build_with_uetr = |message_id, uetr_number, number: u64| {
        let message = build_pacs("pacs.008", message_id, &[(uetr_number, 1)]);
        message.replace("<UETR>", &format!("<TxId>{number:012x}</TxId><UETR>"))
    };
    let build_without = |message_id, number| build_pacs_without_uetrs(message_id, &[(number, 1)]);
    let gateway = cluster.start_gateway(0);
    for (message, expected) in [
        (build_with_uetr("a", 1, 1), "ACSC"),
        (build_without("b", 1), "AM05"),
        // Two UETRs name two payments.
        (build_with_uetr("c", 2, 1), "ACSC"),
        (build_without("d", 3), "ACSC"),
        (build_with_uetr("e", 3, 3), "DU03"),
    ] {
        assert_eq!(gateway.post_xml("", &message).list_codes(), [expected], "{message}");
    }

    let bank = BankId::from_devnet_index(3);
    cluster.pass_motion(MotionAction::Exclude { bank });
    cluster.devnet.stop_all().unwrap();
    for message in [build_with_uetr("f", 4, 4), build_without("g", 4), build_without("h", 5)] {
        assert_eq!(gateway.post_xml("wait_ms=0", &message).status, 202);
    }
    // Another client may have paid this message, so its refusal needs the history.
    assert_eq!(gateway.post_xml("", &build_with_uetr("i", 5, 5)).status, 503);
    cluster.start_nodes();
    let answer = gateway.post_until_available(&build_with_uetr("i", 5, 5));
    assert!(answer.list_codes() == ["DU03"] && answer.text.contains("is pending"), "{answer:?}");
    cluster.pass_motion(MotionAction::WithdrawExclusion { bank });
    gateway.wait_for_empty_backlog();
    let get_code = |id| gateway.get_path(&format!("/v1/payments/{id}?format=pacs002")).list_codes().concat();
    assert_eq!(["f", "g", "h"].map(get_code), ["ACSC", "AM05", "ACSC"]);
    drop(gateway);

    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    gateway.post_xml("", &build_with_uetr("j", 3, 3)).assert_names_settled(&["DU03"], 3);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 500);
}

#[apply(register_test!)]
fn spreadsheet_changes_no_identifier() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let post = |batch_id: &str, transaction_id: &str| {
        let header = "batch_id;creditor;currency;amount;transaction_id";
        let text = format!("{header}\n{batch_id};B002ZZT0;EUR;1,00;{transaction_id}\n");
        gateway.post_payment(&format!("format=pacs002&date={}", get_date()), "text/csv", &text)
    };
    for (index, number) in
        ["\"=\"\"0009408\"\"\"", "'0009408", "0009408", "9408", "9408,0"].iter().enumerate()
    {
        assert_eq!(post(number, "").list_elements("ClrSysRef"), ["0-0"], "{number}");
        let expected = if index == 0 { "ACSC" } else { "AM05" };
        assert_eq!(post(&format!("file-{index}"), number).list_codes(), [expected], "{number}");
    }
    let answer = post("rounded", "1,23457E+11");
    assert!(answer.status == 422 && answer.text.contains("rounded by a spreadsheet"), "{answer:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 200);
}

#[apply(register_test!)]
fn batch_id_settles_once_under_any_date_and_spelling() {
    let mut cluster = Cluster::start_at_noon();
    let (first_row, second_row) = ("B002ZZT0,EUR,1.00,A\n", "B002ZZT0,EUR,2.00,B\n");
    let assert_repetitions = |gateway: &Caller, day_count| {
        for (batch_id, expected) in [("payroll", "0-0"), ("9408", "1-0"), ("09408.0", "1-0")] {
            let answer = post_csv(gateway, batch_id, day_count, first_row);
            assert_eq!((answer.status, answer.list_codes()), (409, vec!["DU01".into()]));
            assert!(answer.text.contains(&format!("settled at position {}", &expected[..1])), "{answer:?}");
            let answer = post_csv(gateway, batch_id, 0, first_row);
            assert_eq!(answer.list_elements("ClrSysRef"), [expected], "{answer:?}");
            let answer = post_csv(gateway, batch_id, day_count, &[second_row, first_row].concat());
            answer.assert_names_settled(&["DU01"; 2], expected[..1].parse().unwrap());
        }
    };
    let gateway = cluster.start_gateway(0);
    for batch_id in ["payroll", "0009408"] {
        assert_eq!(post_csv(&gateway, batch_id, 0, first_row).list_codes(), ["ACSC"]);
    }
    assert_repetitions(&gateway, 1);
    drop(gateway);
    cluster.advance_clock(9 * DAY_S);
    assert_repetitions(&cluster.start_gateway(0), 9);

    cluster.delete_journal();
    let gateway = cluster.start_gateway(0);
    post_csv(&gateway, "payroll", 9, &first_row.repeat(2)).assert_names_settled(&["DU01"; 2], 0);
    assert_repetitions(&gateway, 9);
    assert_eq!(post_csv(&gateway, "9409", 9, &first_row.repeat(2)).list_codes(), ["ACSC", "ACSC"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 400);
}

/// Neither journal can see what the other is about to send, so the ledger must decide.
#[apply(register_test!)]
fn two_journals_pay_each_payment_once() {
    const ROUND_COUNT: u64 = 10;
    let cluster = Cluster::start();
    let config_path = cluster.devnet.get_node(0).get_client_config_path();
    let other_config = std::fs::read_to_string(&config_path).unwrap().replace("client-state", "other-state");
    std::fs::write(config_path.with_file_name("other.toml"), other_config).unwrap();
    let gateways = [
        cluster.start_gateway(0),
        cluster.try_start_gateway(0, &format!("{CONFIG}client = 'other.toml'")).unwrap(),
    ];
    let send_both = |send: &(dyn Fn(&Caller, usize) -> Answer + Sync)| {
        let mut codes = thread::scope(|scope| {
            let senders = [0, 1]
                .map(|index| (&*gateways[index], index))
                .map(|(caller, index)| scope.spawn(move || send(caller, index)));
            senders.map(|sender| sender.join().unwrap().list_codes().concat())
        });
        codes.sort();
        codes
    };
    for round in 1..=ROUND_COUNT {
        let row = "B002ZZT0,EUR,1.00,A\n";
        let send_message = |message: String| {
            move |caller: &Caller, index| {
                caller.post_xml("", &message.replace("ID", &format!("{round}-{index}")))
            }
        };
        assert_eq!(
            send_both(&send_message(build_pacs("pacs.009", "uetr-ID", &[(round, 1)]))),
            ["ACSC", "AM05"]
        );
        assert_eq!(
            send_both(&send_message(build_pacs_without_uetrs("tx-ID", &[(round, 1)]))),
            ["ACSC", "AM05"]
        );
        let codes = send_both(&|caller, index| post_csv(caller, &format!("date-{round}"), index as i16, row));
        assert_eq!(codes, ["ACSC", "DU01"]);
        let codes =
            send_both(&|caller, index| post_csv(caller, &format!("{}{round}", "0".repeat(index)), 0, row));
        assert!(codes == ["ACSC", "ACSC"] || codes == ["ACSC", "AM05"], "{codes:?}");
        let build_payment = |index| build_json(&format!("{}{}", "0".repeat(index), 100 + round), &[(0, 100)]);
        let codes = send_both(&|caller, index| caller.post_json("format=pacs002", &build_payment(index)));
        assert!(codes == ["ACSC", "ACSC"] || codes == ["ACSC", "AM05"], "{codes:?}");
    }
    assert_eq!(gateways[0].get_euro_balance(), OPENING_BALANCE - 500 * ROUND_COUNT as i64);
}

#[apply(register_test!)]
fn settled_payment_is_never_reported_as_unpaid() {
    let mut cluster = Cluster::start_at_noon();
    let undated = build_pacs("pacs.009", "first", &[(1, 1)]);
    let message = add_elements(&undated, &format!("<IntrBkSttlmDt>{}</IntrBkSttlmDt>", get_date()));
    assert_eq!(cluster.start_gateway(0).post_xml("", &message).list_elements("ClrSysRef"), ["0-0"]);
    // After midnight, after the ledger has forgotten it, and after the index has.
    for (duration_s, day_count) in [(DAY_S / 2 + 60, 1), (8 * DAY_S, 9), (91 * DAY_S, 0)] {
        cluster.advance_clock(duration_s);
        for _ in 0..2 {
            let gateway = cluster.start_gateway(0);
            let post = |message: &str| gateway.post_xml("", &change_creation_date(message, day_count));
            assert_eq!(post(&message.replace("first", "second")).list_codes(), ["AM05"]);
            assert_eq!(post(&message).list_elements("ClrSysRef"), ["0-0"]);
            if day_count > 0 {
                let malformed = message.replace("<NbOfTxs>1", "<NbOfTxs>2");
                post(&malformed).assert_names_settled(&["DU01"], 0);
                assert_eq!(post(&malformed.replace("first", "third")).list_codes(), ["AM05"]);
            }
            assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
            drop(gateway);
            cluster.delete_journal();
        }
        // The next period starts with a journal that holds the payment.
        assert_eq!(cluster.start_gateway(0).post_xml("", &message).list_codes(), ["ACSC"]);
    }
}

#[apply(register_test!)]
fn unpaid_transfer_is_never_reported_as_a_duplicate() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let repeated = [(1, 1), (1, 1), (2, 50)];
    assert_eq!(gateway.post_xml("", &build_pacs("pacs.009", "xml", &repeated)).list_codes(), ["DU03"; 3]);
    assert_eq!(gateway.post_xml("", &build_pacs_without_uetrs("tx", &repeated)).list_codes(), ["DU03"; 3]);
    assert_eq!(gateway.post_json("format=pacs002", &build_json("json", &repeated)).list_codes(), ["DU03"; 3]);
    // The earlier copy is pending when the later one arrives, and then lacks funds.
    cluster.devnet.stop_all().unwrap();
    let mut atomic = build_json("too-large", &[(3, 9), (4, 9_000_000_000_000)]);
    atomic["atomic"] = true.into();
    for payment in [&atomic, &build_json("corrected", &[(3, 9)])] {
        assert_eq!(gateway.post_json("wait_ms=0", payment).status, 202);
    }
    cluster.start_nodes();
    assert_eq!(gateway.get_path("/v1/payments/corrected?wait_ms=90000").to_json()["status"], "settled");
    // NARR would now tell the sender that the first transfer never moved money.
    assert_eq!(gateway.post_json("format=pacs002", &atomic).list_codes(), ["AM05", "AM04"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 9);
}

#[apply(register_test!)]
fn gateway_sees_the_payments_of_other_clients() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    cluster.submit_batch(cluster.build_batch("library", &[(1, 1)]));
    let answer = gateway.post_json("", &build_json("again", &[(2, 1), (1, 1)]));
    assert!(answer.status == 409 && answer.text.contains("settled at position 0"), "{answer:?}");
    assert_eq!(gateway.post_json("", &build_json("library", &[(1, 1)])).to_json()["position"], 0);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1);
}

#[apply(register_test!)]
fn placeholder_message_id_locks_out_no_payment() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let post = |message: &str| gateway.post_xml("", message).list_codes().join(" ");
    let [first, second] = [1, 2].map(|number| build_pacs_without_uetrs("NONREF", &[(number, 1)]));
    assert_eq!([&first, &second, &first].map(|message| post(message)), ["ACSC"; 3]);
    assert_eq!(post(&change_creation_date(&first, 1)), "DU01");

    let large = build_pacs("pacs.009", "NONREF", &[(3, OPENING_BALANCE as u64 / 100)]);
    assert_eq!([post(&large), post(&large)], ["AM04"; 2]);
    let mut credit = build_json("credit", &[(0, 300)]);
    credit["transfers"][0]["creditor"] = "B001ZZT0".into();
    assert_eq!(cluster.start_gateway(1).post_json("", &credit).status, 200);
    assert_eq!([post(&large), post(&large)], ["ACSC"; 2]);
    assert_eq!(post(&build_pacs("pacs.009", "NONREF", &[(3, 1)])), "DU03");
    // A corrected amount is no reuse of a message id.
    assert_eq!(
        [2, 1].map(|amount| post(&build_pacs("pacs.009", "NONREF", &[(4, amount)]))),
        ["AM04", "ACSC"]
    );
    assert_eq!(gateway.get_euro_balance(), 0);
}

#[apply(register_test!)]
fn new_journal_recognizes_every_transaction_id() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let with_uetr =
        build_pacs("pacs.008", "a", &[(1, 1)]).replace("<UETR>", "<TxId>000000000001</TxId><UETR>");
    for message in [with_uetr, build_pacs_without_uetrs("b", &[(2, 1)])] {
        assert_eq!(gateway.post_xml("", &message).list_codes(), ["ACSC"]);
    }
    drop(gateway);
    cluster.delete_journal();
    let copy = build_pacs_without_uetrs("c", &[(1, 1)]);
    assert_eq!(cluster.start_gateway(0).post_xml("", &copy).list_codes(), ["AM05"]);
    cluster.advance_clock(DAY_S);
    let (gateway, next_day) =
        (cluster.start_gateway(0), change_creation_date(&build_pacs_without_uetrs("d", &[(2, 1)]), 1));
    gateway.post_xml("", &next_day).assert_names_settled(&["DU03"], 1);
    assert_eq!(gateway.post_xml("", &next_day.replace("E&amp;2", "other")).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn held_message_locks_no_generated_id() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let first = add_elements(&build_pacs_without_uetrs("NONREF", &[(1, 1)]), &format_value_date(1));
    let messages = [first.replace("B002ZZT0", "B003ZZT0"), first];
    let post_both = || messages.each_ref().map(|message| gateway.post_xml("format=json", message).to_json());
    let reports = post_both();
    assert_eq!(reports.each_ref().map(|report| &report["status"]), ["pending"; 2]);
    for report in &reports {
        assert_eq!(gateway.withdraw_payment(report["batch_id"].as_str().unwrap()).status, 200);
        assert_eq!(
            post_both().map(|mut report| report["batch_id"].take()),
            reports.clone().map(|mut report| report["batch_id"].take())
        );
    }
    assert_eq!(post_both().map(|mut report| report["code"].take()), ["withdrawn"; 2]);
}

#[apply(register_test!)]
fn other_uetr_of_version_8_is_other_content() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let post = |number| {
        let text = build_json("first", &[(number, 1)]).to_string().replace("-4000-", "-8000-");
        gateway.post_payment("", "application/json", &text).status
    };
    assert_eq!([1, 1, 2].map(post), [200, 200, 409]);
}

#[apply(register_test!)]
fn refused_file_is_a_retry_only_with_the_same_value_date() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (batch_id, date) in [("a", get_date()), ("b", get_later_date(-1))] {
        let post = |value_date: &str, options| {
            let text =
                format!("creditor,currency,amount,value_date,note\nB002ZZT0,EUR,1.00,{value_date},text\n");
            gateway
                .post_payment(&format!("batch_id={batch_id}&date={date}{options}"), "text/csv", &text)
                .status
        };
        let [today, tomorrow] = [0, 1].map(|day_count| get_later_date(day_count).to_string());
        assert_eq!(post(&today, "&ignore_columns=note"), 200);
        assert_eq!([&*today, &tomorrow, "soon"].map(|value_date| post(value_date, "")), [200, 409, 409]);
    }
}

/// Without a zone, 0.3.0 read times as this release does in a configured UTC.
#[apply(register_test!)]
fn settled_file_whose_time_now_needs_a_zone_keeps_its_receipt() {
    let cluster = Cluster::start_at_noon();
    let build_message = |message_id, time| {
        let elements = format!("<SttlmTmReq><RjctTm>{time}</RjctTm></SttlmTmReq><InstgAgt>");
        build_dated(message_id, 1, 1, 0).replace("<InstgAgt>", &elements)
    };
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'UTC'")).unwrap();
    assert_eq!(gateway.post_xml("", &build_message("paid", "08:00:00+09:00")).list_codes(), ["ACSC"]);
    drop(gateway);
    let gateway = cluster.start_gateway(0);
    for (message, expected) in [
        (build_message("paid", "08:00:00+09:00"), "ACSC"),
        (build_message("paid", "07:00:00+09:00"), "DU01"),
        (build_message("new", "08:00:00+09:00").replace("000000000001", "000000000002"), "DT01"),
    ] {
        assert_eq!(gateway.post_until_available(&message).list_codes(), [expected]);
    }
}

#[apply(register_test!)]
fn invalid_file_names_its_settled_transaction_id() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_pacs_without_uetrs("first", &[(1, 1)])).status, 200);
    let text = "creditor,currency,amount,transaction_id\nB002ZZT0,EUR,0,2\nB002ZZT0,EUR,1.00,1\n";
    for answer in [
        gateway.post_xml("", &build_pacs_without_uetrs("second", &[(2, 0), (1, 1)])),
        gateway.post_payment(&format!("format=pacs002&batch_id=third&date={}", get_date()), "text/csv", text),
    ] {
        answer.assert_names_settled(&["NARR", "DU03"], 0);
    }

    assert_eq!(gateway.post_json("", &build_json("paid", &[(1, 1)])).status, 200);
    let changes: [fn(&mut serde_json::Value); 4] = [
        |payment| payment["transfers"][0]["amount"] = 0.into(),
        |payment| payment["transfers"][0] = 7.into(),
        |payment| payment["date"] = "today".into(),
        |payment| payment["batch_id"] = 7.into(),
    ];
    for change in changes {
        let post = |uetr_number| {
            let mut payment = build_json("invalid", &[(2, 1), (uetr_number, 1)]);
            change(&mut payment);
            gateway.post_json("format=pacs002", &payment)
        };
        post(1).assert_names_settled(&["NARR", "DU03"], 1);
        assert_eq!(post(3).status, 422);
    }
    let query = format!("format=pacs002&batch_id=invalid&date={}", get_date());
    for (query, title, transaction_id) in [
        (&*query, "", "1.23457E+15"),
        (&query, "B002ZZT0,EUR,3.00\n", ""),
        ("format=pacs002&batch_id=invalid", "", ""),
        ("format=pacs002", "", ""),
    ] {
        let text = format!(
            "{title}creditor,currency,amount,transaction_id,uetr\nB002ZZT0,EUR,2.00,{transaction_id},\nB002ZZT0,EUR,1.00,,{}\n",
            build_uetr(1)
        );
        gateway.post_payment(query, "text/csv", &text).assert_names_settled(&["NARR", "DU03"], 1);
    }
}

#[apply(register_test!)]
fn id_that_conflicts_keep_reserved_beyond_the_index_is_refused() {
    let mut cluster = Cluster::start_at_noon();
    let build_payment = |day_count: i16| {
        let mut payment = build_json("daily", &[(0, 1)]);
        payment["date"] = serde_json::json!(get_later_date(day_count));
        payment
    };
    for day_count in (0..96).step_by(6) {
        let batch = cluster.build_batch("daily", &[(0, 1)]);
        cluster.submit_batch(Batch { date: get_later_date(day_count + 1), expires_at_ms: u64::MAX, ..batch });
        cluster.advance_clock(6 * DAY_S);
    }
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_payment(96)).to_error(), (409, "duplicate_message".into()));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1);
}
