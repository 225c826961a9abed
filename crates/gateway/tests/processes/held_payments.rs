//! Payments without a result: their copies, their identifiers, and their withdrawal.

use crate::fixture::*;

/// Posts a row with a UETR and a row with no identifier.
fn post_file(gateway: &Caller, batch_id: &str, uetr_number: u64, day_count: i16) -> Answer {
    let (uetr, value_date) = (build_uetr(uetr_number), get_later_date(day_count));
    let text = format!(
        "creditor,currency,amount,uetr,value_date\nB002ZZT0,EUR,1.00,{uetr},{value_date}\nB002ZZT0,EUR,10.00,,\n"
    );
    gateway.post_payment(&format!("wait_ms=0&batch_id={batch_id}&date={}", get_date()), "text/csv", &text)
}

pub fn wait_for_codes(gateway: &Caller, batch_id: &str) -> String {
    gateway.get_path(&format!("/v1/payments/{batch_id}?format=pacs002&wait_ms=90000")).list_codes().join(" ")
}

pub fn list_held_ids(gateway: &Caller) -> Vec<String> {
    let held = gateway.get_path("/v1/held").to_json();
    held["payments"]
        .as_array()
        .unwrap()
        .iter()
        .map(|payment| payment["batch_id"].as_str().unwrap().into())
        .collect()
}

#[apply(register_test!)]
fn copy_of_a_pending_or_held_file_pays_none_of_its_rows() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway_ahead(120 * DAY_S);
    cluster.devnet.stop_all().unwrap();
    // The last copy has today's value date, and its first copy is held for longer than the index remembers.
    let files =
        [("a", 1, 0), ("a-copy", 1, 0), ("b", 2, 1), ("b-copy", 2, 1), ("c", 3, 120), ("c-copy", 3, 0)];
    for (batch_id, uetr_number, day_count) in files {
        assert_eq!(post_file(&gateway, batch_id, uetr_number, day_count).status, 202);
    }
    cluster.start_nodes();
    for (batch_id, day_count) in [("a", 0), ("b", 1), ("c", 119)] {
        cluster.advance_clock(day_count * DAY_S);
        assert_eq!(wait_for_codes(&gateway, batch_id), "ACSC ACSC");
        assert_eq!(wait_for_codes(&gateway, &format!("{batch_id}-copy")), "AM05 NARR");
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 3300);
}

#[apply(register_test!)]
fn held_payment_keeps_its_identifiers_until_it_is_withdrawn() {
    let mut cluster = Cluster::start_at_noon();
    let build_message = |message_id, amount| {
        add_elements(&build_pacs("pacs.009", message_id, &[(1, amount)]), &format_value_date(1))
    };
    let (wrong, correction) = (build_message("wrong", 500), build_message("correction", 5));
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("settled", &[(9, 1)])).status, 200);
    assert_eq!(gateway.post_xml("wait_ms=0", &wrong).status, 202);
    let malformed = wrong.replace("<NbOfTxs>1", "<NbOfTxs>2");
    for (message, expected) in
        [(&correction, "DU03"), (&malformed, "DU01"), (&malformed.replace("wrong", "new"), "DU03")]
    {
        let answer = gateway.post_xml("", message);
        assert!(answer.list_codes() == [expected] && answer.text.contains("is held"), "{answer:?}");
    }
    assert_eq!(list_held_ids(&gateway), ["wrong"]);

    assert_eq!(Caller { token: READ_TOKEN, ..gateway.clone() }.withdraw_payment("wrong").status, 401);
    let statuses =
        ["settled", "unknown", "wrong", "wrong"].map(|batch_id| gateway.withdraw_payment(batch_id).status);
    assert_eq!(statuses, [409, 404, 200, 200]);
    assert_eq!(gateway.post_xml("", &wrong).list_codes(), ["DS02"], "a retry does not undo the withdrawal");
    assert_eq!(gateway.post_xml("wait_ms=0", &correction).status, 202);
    assert_eq!(list_held_ids(&gateway), ["correction"]);
    drop(gateway);

    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(["correction", "wrong"].map(|batch_id| wait_for_codes(&gateway, batch_id)), ["ACSC", "DS02"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 501);
}

/// The nodes keep a batch through a halt.
#[apply(register_test!)]
fn signed_payment_cannot_be_withdrawn() {
    let cluster = Cluster::start();
    let (gateway, bank) = (cluster.start_gateway(0), meridel_types::BankId::from_devnet_index(3));
    cluster.pass_motion(meridel_types::MotionAction::Exclude { bank });
    for batch_id in ["signed", "copy"] {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(1, 5)])).status, 202);
    }
    // The copy is checked after the first is signed.
    wait_until(|| list_held_ids(&gateway) == ["copy"]);
    assert_eq!(["signed", "copy"].map(|batch_id| gateway.withdraw_payment(batch_id).status), [409, 503]);
    cluster.pass_motion(meridel_types::MotionAction::WithdrawExclusion { bank });
    assert_eq!(wait_for_codes(&gateway, "signed"), "ACSC");
    assert_eq!(gateway.confirm_withdrawal("copy"), 200);
}

#[apply(register_test!)]
fn held_payments_are_answered_at_once_and_lock_out_no_due_payment() {
    let cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}max_pending_payments = 1\nmax_held_payments = 3");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let post = |message_id: &str, number, day_count| {
        let message =
            add_elements(&build_pacs("pacs.009", message_id, &[(number, 1)]), &format_value_date(day_count));
        let start = std::time::Instant::now();
        let answer = gateway.post_xml("wait_ms=300000", &message);
        assert!(start.elapsed() < TIMEOUT, "{message_id} waited for a result that cannot come");
        answer
    };
    // The copy is due, but waits behind a held payment.
    for (message_id, number, day_count) in [("a", 1, 30), ("copy", 1, 0), ("b", 2, 30)] {
        assert_eq!(post(message_id, number, day_count).status, 202);
    }
    for answer in [post("c", 3, 30), post("second-copy", 1, 0)] {
        assert!(answer.status == 429 && answer.text.contains("max_held_payments"), "{answer:?}");
    }
    assert_eq!([post("a", 1, 30).status, post("due", 4, 0).status], [202, 200]);
    let backlog = gateway.get_path("/v1/backlog").to_json();
    assert_eq!([&backlog["pending_payments"], &backlog["held_payments"]], [3, 3]);

    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("first", &[(5, 1)])).status, 202);
    let answer = gateway.post_json("wait_ms=0", &build_json("second", &[(6, 1)]));
    assert!(answer.status == 429 && answer.text.contains("again in 1 s"), "{answer:?}");
}

/// A copy that reached the ledger would count against the allowance for transfers that do not settle.
#[apply(register_test!)]
fn copies_from_an_outage_reach_no_node() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    let transfers = Vec::from_iter((1..=100).map(|number| (number, 1)));
    for batch_id in ["file", "copy-1", "copy-2"] {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &transfers)).status, 202);
    }
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    assert_eq!(gateway.post_json("", &build_json("next", &[(0, 1)])).to_json()["position"], 1);
}

#[apply(register_test!)]
fn retry_of_another_client_is_not_refused_for_a_held_payment() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let held = add_elements(&build_pacs("pacs.009", "held", &[(1, 7)]), &format_value_date(1));
    assert_eq!(gateway.post_xml("", &held).status, 202);
    let transfers = [(1, 5), (0, 6)];
    cluster.submit_batch(cluster.build_batch("paid", &transfers));
    assert_eq!(
        gateway.post_json("format=pacs002", &build_json("paid", &transfers)).list_codes(),
        ["ACSC"; 2]
    );
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 11);
}

#[apply(register_test!)]
fn waiting_requests_share_their_payment() {
    use std::io::Write;
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("large", &[(0, 1); 10_000])).status, 202);
    let read_resident_mib = || {
        let text = std::fs::read_to_string(format!("/proc/{}/status", gateway.get_process_id())).unwrap();
        text.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
    };
    let (initial_mib, address) = (read_resident_mib(), gateway.url.trim_start_matches("http://"));
    let start_request = |_| {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        let headers = format!("Host: {address}\r\nAuthorization: Bearer {READ_TOKEN}");
        stream
            .write_all(
                format!("GET /v1/payments/large?wait_ms=300000 HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes(),
            )
            .unwrap();
        // The journal works in order, so this waits for the earlier requests.
        assert_eq!(gateway.get_path("/v1/payments/unknown").status, 404);
        stream
    };
    let _streams = Vec::from_iter((0..300).map(start_request));
    let growth_mib = read_resident_mib().saturating_sub(initial_mib);
    assert!(growth_mib < 200, "300 waiting requests hold {growth_mib} MiB");
}

#[apply(register_test!)]
fn concurrent_reports_on_one_file_take_bounded_memory() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    // The rejected transfer makes each report wait for the journal a second time.
    let payments = [&[(0, meridel_types::MAX_AMOUNT)][..], &[(0, 1); 9_999]].concat();
    assert_eq!(gateway.post_json("", &build_json("large", &payments)).status, 200);
    let read_peak_mib = || {
        let text = std::fs::read_to_string(format!("/proc/{}/status", gateway.get_process_id())).unwrap();
        text.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
    };
    let initial_mib = read_peak_mib();
    std::thread::scope(|scope| {
        for _ in 0..200 {
            scope.spawn(|| assert!([200, 429].contains(&gateway.get_path("/v1/payments/large").status)));
        }
    });
    let growth_mib = read_peak_mib() - initial_mib;
    assert!(growth_mib < 500, "200 reports took {growth_mib} MiB");
}

#[apply(register_test!)]
fn payment_whose_date_is_unorderable_when_it_is_due_is_not_held() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let text = format!("creditor,currency,amount,value_date\nB002ZZT0,EUR,1.00,{}\n", get_later_date(2));
    let post = |day_count| {
        gateway.post_payment(
            &format!("batch_id=day{day_count}&date={}", get_later_date(day_count)),
            "text/csv",
            &text,
        )
    };
    assert_eq!([-9, 0, 3].map(|day_count| post(day_count).status), [202; 3]);
    post(4);
    assert_eq!(gateway.get_path("/v1/payments/day4?wait_ms=30000").status, 422);
}
