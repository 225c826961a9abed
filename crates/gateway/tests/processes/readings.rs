//! Payments that were pending at an upgrade. Another configuration or member list stands in for a corrected parser.

use meridel_types::{BankId, Batch, MotionAction};

use crate::{aliases::register_member, fixture::*, held_payments::wait_for_codes};

/// Makes the next start convert the journal, and the payments of the next day due.
fn prepare_conversion(cluster: &mut Cluster) {
    let connection = rusqlite::Connection::open(cluster.get_journal_path(0)).unwrap();
    connection.pragma_update(None, "user_version", 4).unwrap();
    cluster.advance_clock(DAY_S);
}

/// A payment has its cause only once a round has checked and held it.
#[track_caller]
fn assert_suspended(gateway: &Gateway, expected: &[&str]) {
    assert_eq!(wait_for_codes(gateway, "first"), "ACSC");
    for batch_id in expected {
        wait_until(|| gateway.get_path(&format!("/v1/payments/{batch_id}")).text.contains("misread"));
    }
    wait_until(|| gateway.read_log().contains("GET /v1/held lists them"));
    let held = gateway.get_path("/v1/held").to_json();
    let suspended =
        held["payments"].as_array().unwrap().iter().filter(|payment| payment["suspended"] == true);
    assert_eq!(Vec::from_iter(suspended.map(|payment| payment["batch_id"].as_str().unwrap())), expected);
}

#[apply(register_test!)]
fn payments_that_the_new_release_reads_alike_are_paid_unattended_and_in_order() {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    let gateway = cluster.start_gateway(0);
    let file =
        format!("creditor,note,currency,amount,value_date\nB002ZZT0,x,EUR,2.00,{}\n", get_later_date(1));
    let query = format!("batch_id=csv&date={}&ignore_columns=note", get_date());
    let statuses = [
        gateway.post_xml("", &build_dated("alias", 1, 1, 1).replace("B002ZZT0", "B006ZZT0")),
        gateway.post_payment(&query, "text/csv; charset=windows-1252", &file),
        gateway.post_xml("", &build_dated("xml", 2, 4, 1)),
    ];
    assert_eq!(statuses.map(|answer| answer.status), [202; 3]);
    drop(gateway);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    let positions = ["alias", "csv", "xml"].map(|batch_id| gateway.wait_for_position(batch_id));
    assert!(positions.is_sorted(), "{positions:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 700);
}

#[apply(register_test!)]
fn held_test_message_is_suspended_once_test_messages_are_no_longer_accepted() {
    let mut cluster = Cluster::start_at_noon();
    let path = cluster.devnet.get_node(0).get_client_config_path();
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("accept_test_messages = true\n{config}")).unwrap();
    let gateway = cluster.start_gateway(0);
    let service = "<PmtTpInf><SvcLvl><Prtry>TEST</Prtry></SvcLvl></PmtTpInf>";
    let messages = [build_dated("first", 1, 1, 1), add_elements(&build_dated("test", 2, 9, 1), service)];
    for message in &messages {
        assert_eq!(gateway.post_xml("", message).status, 202);
    }
    drop(gateway);
    std::fs::write(&path, config).unwrap();
    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "first"), "ACSC");
    assert_eq!(gateway.get_path("/v1/payments/test?wait_ms=1000").status, 202);
    let retry = gateway.post_until_available(&messages[1]);
    assert_eq!((retry.status, retry.list_codes().concat().as_str()), (422, "NARR"), "{retry:?}");
    assert_suspended(&gateway, &["test"]);
    assert_eq!(gateway.confirm_withdrawal("test"), 200);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 100);
}

#[apply(register_test!)]
fn upgrade_extends_no_expiry() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("first", &[(0, 1)])).status, 200);
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("expired", &[(0, 10)])).status, 202);
    drop(gateway);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.get_path("/v1/payments/expired?wait_ms=90000&format=pacs002").list_codes(), ["TM01"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1);
}

#[apply(register_test!)]
fn file_that_the_new_release_refuses_is_suspended() {
    [false, true].into_iter().for_each(convert_refused_file);
}

fn convert_refused_file(is_signed: bool) {
    let mut cluster = Cluster::start_at_noon();
    let change_allowance = |daily_bytes| MotionAction::ChangeAllowance { bank: None, daily_bytes };
    cluster.pass_motion(change_allowance(0));
    if !is_signed {
        cluster.devnet.stop_all().unwrap();
    }
    let config = format!("{CONFIG}expires_in_s = {}\nignore_columns = ['note']", 2 * DAY_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let post_file = |gateway: &Gateway, text| {
        gateway
            .post_payment(&format!("batch_id=misread&date={}&wait_ms=0", get_date()), "text/csv", text)
            .status
    };
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("first", &[(0, 1)])).status, 202);
    assert_eq!(post_file(&gateway, "creditor,note,currency,amount\nB002ZZT0,x,EUR,9000.00\n"), 202);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("later", &[(0, 10)])).status, 202);
    wait_until(|| !is_signed || gateway.get_path("/v1/payments/misread").text.contains("allowance"));
    drop(gateway);
    prepare_conversion(&mut cluster);
    cluster.pass_motion(change_allowance(1 << 20));
    assert_suspended(&cluster.start_gateway(0), &["misread"]);

    let gateway = cluster.start_gateway(0);
    assert_eq!(post_file(&gateway, "creditor,currency,amount\nB002ZZT0,EUR,2.00\n"), 409);
    gateway.assert_behind_barrier("later");
    assert_eq!(gateway.confirm_withdrawal("misread"), 200);
    gateway.wait_for_position("later");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 11);
}

/// The payment is signed, so only its suspension allows the withdrawal, and the retry ends that suspension.
#[apply(register_test!)]
fn retry_does_not_block_the_requested_withdrawal_of_a_suspended_payment() {
    let mut cluster = Cluster::start_at_noon();
    cluster.start_halt();
    let config = format!("{CONFIG}expires_in_s = {}\nignore_columns = ['note']", 2 * DAY_S);
    let post_file = |gateway: &Gateway, query| {
        let query = format!("batch_id=rent&date={}&wait_ms=0{query}", get_date());
        gateway
            .post_payment(&query, "text/csv", "creditor,note,currency,amount\nB002ZZT0,x,EUR,9.00\n")
            .status
    };
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(post_file(&gateway, ""), 202);
    // The late message is checked after the first is signed.
    assert_eq!(gateway.post_xml("", &build_dated("late", 2, 1, -2)).status, 422);
    drop(gateway);
    cluster.advance_clock(60);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.withdraw_payment("rent").status, 503);
    assert_eq!(post_file(&gateway, "&ignore_columns=note"), 202);
    cluster.end_halt();
    assert_eq!(gateway.confirm_withdrawal("rent"), 200);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE);
}

#[apply(register_test!)]
fn refused_form_of_a_pending_payment_is_pending() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let text =
        format!("creditor,note,currency,amount,value_date\nB002ZZT0,x,EUR,9.00,{}\n", get_later_date(1));
    let post_file = |query: &str, text: &str| {
        gateway.post_payment(&format!("batch_id=rent&date={}{query}", get_date()), "text/csv", text).status
    };
    let statuses = [
        post_file("&ignore_columns=note", &text),
        post_file("", &text),
        post_file("", &text.replace("9.00", "8.00")),
    ];
    assert_eq!(statuses, [202, 202, 409]);
}

#[apply(register_test!)]
fn payment_to_a_former_alias_owner_is_suspended_by_the_conversion() {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    let messages = [("first", 3, "B002ZZT0"), ("alias", 1, "B006ZZT0"), ("owner", 2, "B005ZZT0")]
        .map(|(message_id, number, name)| build_dated(message_id, number, 1, 1).replace("B002ZZT0", name));
    let gateway = cluster.start_gateway(0);
    assert_eq!(messages.each_ref().map(|message| gateway.post_xml("", message).status), [202; 3]);
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    assert_suspended(&gateway, &["alias"]);
    let post = |index: usize| gateway.post_until_available(&messages[index]).list_codes().concat();
    assert_eq!([post(0), post(1)], ["ACSC", "DU01"]);
    assert_eq!(gateway.confirm_withdrawal("alias"), 200);
    assert_eq!(post(2), "ACSC");
    let report = gateway.post_xml("format=json", &messages[1].replace("alias", "again")).to_json();
    assert_eq!([&report["status"], &report["transfers"][0]["creditor"]], ["settled", "B006ZZT0"]);
}

#[apply(register_test!)]
fn payment_with_a_moved_time_is_suspended_by_the_conversion() {
    let mut cluster = Cluster::start_at_noon();
    let elements = "<SttlmTmReq><FrTm>03:00:00</FrTm></SttlmTmReq><InstgAgt>";
    let messages =
        [build_dated("time", 1, 1, 1).replace("<InstgAgt>", elements), build_dated("date", 2, 1, 1)];
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'UTC'")).unwrap();
    assert_eq!(gateway.post_json("", &build_json("first", &[(0, 1)])).status, 200);
    assert_eq!(messages.each_ref().map(|message| gateway.post_xml("", message).status), [202; 2]);
    drop(gateway);
    prepare_conversion(&mut cluster);
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'America/Bogota'")).unwrap();
    assert_suspended(&gateway, &["time", "date"]);
    for (message, batch_id) in std::iter::zip(&messages, ["time", "date"]) {
        assert_eq!(gateway.post_until_available(message).list_codes(), ["DU01"]);
        assert_eq!(gateway.confirm_withdrawal(batch_id), 200);
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1);
}

#[apply(register_test!)]
fn later_payments_keep_their_order_behind_one_that_the_conversion_suspends() {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    // `future` is suspended too, but not due before `first`. `next-day` is due after the last time of `alias`.
    let [future, first, alias, later, urgent, next_day] = [
        ("future", 1, 9, "B006ZZT0"),
        ("first", 2, 1, "B002ZZT0"),
        ("alias", 3, 1, "B006ZZT0"),
        ("later", 4, 1, "B002ZZT0"),
        ("urgent", 5, 1, "B002ZZT0"),
        ("next-day", 6, 2, "B002ZZT0"),
    ]
    .map(|(message_id, number, day_count, name)| {
        build_dated(message_id, number, 1, day_count).replace("B002ZZT0", name)
    });
    let gateway = cluster.start_gateway(0);
    for message in [&future, &first, &alias, &later, &next_day] {
        assert_eq!(gateway.post_xml("", message).status, 202);
    }
    assert_eq!(gateway.post_xml("priority=urgent", &urgent).status, 202);
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    assert_eq!(["first", "urgent"].map(|batch_id| wait_for_codes(&gateway, batch_id)), ["ACSC"; 2]);
    assert_suspended(&gateway, &["future", "alias"]);
    drop(gateway);

    let gateway = cluster.start_gateway(0);
    gateway.assert_behind_barrier("later");
    gateway.post_until_available(&alias.replace("B006ZZT0", "B005ZZT0"));
    let positions = ["alias", "later"].map(|batch_id| gateway.wait_for_position(batch_id));
    assert!(positions.is_sorted(), "{positions:?}");
    drop(gateway);
    cluster.advance_clock(DAY_S);
    assert_eq!(wait_for_codes(&cluster.start_gateway(0), "next-day"), "ACSC");
}

#[apply(register_test!)]
fn known_issue_an_old_entry_with_an_earliest_time_is_a_conflict_in_another_zone() {
    let cluster = Cluster::start_at_noon();
    let message = build_dated("time", 1, 1, 0)
        .replace("<InstgAgt>", "<SttlmTmReq><FrTm>14:00:00</FrTm></SttlmTmReq><InstgAgt>");
    // As 0.3.0 signed that message in Tokyo.
    let not_before_ms = Some(get_date().get_start_ms() + 5 * 3_600_000);
    let mut batch = Batch { not_before_ms, ..cluster.build_batch("time", &[(1, 100)]) };
    batch.transfers[0].reference = Some("E&1".into());
    cluster.submit_batch(batch);
    let [same_zone, other_zone] = ["Asia/Tokyo", "Asia/Shanghai"].map(|zone| {
        let gateway =
            cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = '{zone}'")).unwrap();
        let codes = gateway.post_until_available(&message).list_codes().concat();
        drop(gateway);
        cluster.delete_journal();
        codes
    });
    assert_eq!(same_zone, "ACSC");
    assert_eq!(other_zone, "DU01", "the known issue is fixed if the code is ACSC");
}

#[apply(register_test!)]
fn new_payment_waits_for_a_suspended_one() {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    let [future, suspect] = [("future", 1, 9), ("suspect", 2, 1)].map(|(message_id, number, day_count)| {
        build_dated(message_id, number, 1, day_count).replace("B002ZZT0", "B006ZZT0")
    });
    let gateway = cluster.start_gateway(0);
    assert_eq!([&future, &suspect].map(|message| gateway.post_xml("", message).status), [202; 2]);
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("new", &[(0, 1)])).status, 202);
    gateway.assert_behind_barrier("new");
    gateway.post_until_available(&suspect.replace("B006ZZT0", "B005ZZT0"));
    let positions = ["suspect", "new"].map(|batch_id| gateway.wait_for_position(batch_id));
    assert!(positions.is_sorted(), "{positions:?}");
    assert_eq!(gateway.get_metric("suspended_payments"), 1.0);
}

#[apply(register_test!)]
fn suspect_payment_with_an_entry_delays_no_later_one() {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    let gateway = cluster.start_gateway(0);
    for message in
        [build_dated("suspect", 1, 1, 1).replace("B002ZZT0", "B006ZZT0"), build_dated("later", 2, 1, 1)]
    {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    let not_before_ms = Some(get_later_date(1).get_start_ms());
    let mut batch = Batch { not_before_ms, ..cluster.build_batch("suspect", &[(1, 100)]) };
    (batch.transfers[0].creditor, batch.transfers[0].reference) =
        (BankId::from_devnet_index(4), Some("E&1".into()));
    cluster.submit_batch(batch);
    cluster.start_gateway(0).wait_for_position("later");
}
