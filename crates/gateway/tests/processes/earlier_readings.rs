//! Payments that were pending at a conversion, and that an earlier release may have misread.

use meridel_types::{BankId, Batch, MotionAction};

use crate::{aliases::register_member, fixture::*, held_payments::wait_for_codes};

/// Makes the next start convert the journal, and the payments of the next day due.
fn prepare_conversion(cluster: &mut Cluster) {
    let connection = rusqlite::Connection::open(cluster.get_journal_path(0)).unwrap();
    connection.pragma_update(None, "user_version", 3).unwrap();
    cluster.advance_clock(DAY_S);
}

/// A payment has its cause only once a round has checked and held it.
#[track_caller]
fn assert_suspended(gateway: &Caller, expected: &[&str]) {
    assert_eq!(wait_for_codes(gateway, "first"), "ACSC");
    for batch_id in expected {
        wait_until(|| gateway.get_path(&format!("/v1/payments/{batch_id}")).text.contains("misread"));
    }
    let held = gateway.get_path("/v1/held").to_json();
    let held = held["payments"].as_array().unwrap();
    assert_eq!(Vec::from_iter(held.iter().map(|payment| payment["batch_id"].as_str().unwrap())), expected);
    assert!(held.iter().all(|payment| payment["suspended"] == true), "{held:?}");
}

#[apply(register_test!)]
fn payment_with_merged_rows_is_suspended_by_the_conversion() {
    [false, true].into_iter().for_each(convert_merged_rows);
}

fn convert_merged_rows(is_signed: bool) {
    let mut cluster = Cluster::start_at_noon();
    let mut merged = build_json("merged", &[(0, 900_000)]);
    merged["transfers"][0]["reference"] = ",EUR,2.00\nB003ZZT0,".into();
    let (mut intended, mut first) = (merged.clone(), build_json("first", &[(0, 1)]));
    intended["batch_id"] = "intended".into();
    first["transfers"][0]["reference"] = "Invoice\nVia Verdi 17, Milano, Italy\nINV-17;EUR;0.01".into();
    let change_allowance = |daily_bytes| MotionAction::ChangeAllowance { bank: None, daily_bytes };
    cluster.pass_motion(change_allowance(0));
    if !is_signed {
        cluster.devnet.stop_all().unwrap();
    }
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}expires_in_s = {}", 2 * DAY_S)).unwrap();
    assert_eq!(
        [&first, &merged, &intended].map(|payment| gateway.post_json("wait_ms=0", payment).status),
        [202; 3]
    );
    wait_until(|| !is_signed || gateway.get_path("/v1/payments/merged").text.contains("allowance"));
    drop(gateway);
    prepare_conversion(&mut cluster);
    cluster.pass_motion(change_allowance(1 << 20));
    assert_suspended(&cluster.start_gateway(0), &["merged", "intended"]);

    let gateway = cluster.start_gateway(0);
    let file = "creditor,reference,currency,amount\nB002ZZT0,\",EUR,2.00\nB003ZZT0,\",EUR,9000.00\n";
    assert_eq!(
        gateway.post_payment(&format!("batch_id=merged&date={}", get_date()), "text/csv", file).status,
        409
    );
    assert_eq!(gateway.post_json("wait_ms=0", &intended).status, 202);
    gateway.assert_behind_barrier("intended");
    assert_eq!(gateway.confirm_withdrawal("merged"), 200);
    gateway.wait_for_position("intended");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 900_001);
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
    assert_suspended(&gateway, &["alias", "owner"]);
    let post = |index: usize| gateway.post_until_available(&messages[index]).list_codes().concat();
    assert_eq!([post(0), post(1)], ["ACSC", "DU01"]);
    assert_eq!(gateway.confirm_withdrawal("alias"), 200);
    assert_eq!(post(2), "ACSC");
    let report = gateway.post_xml("format=json", &messages[1].replace("alias", "again")).to_json();
    assert_eq!([&report["status"], &report["transfers"][0]["creditor"]], ["settled", "B006ZZT0"]);
}

/// Without a zone, 0.3.0 read times as this release does in a configured UTC.
#[apply(register_test!)]
fn payment_with_a_moved_time_is_suspended_by_the_conversion() {
    let mut cluster = Cluster::start_at_noon();
    let messages = [("local", 2, "03:00:00"), ("first", 3, "03:00:00-05:00"), ("moved", 1, "23:00:00-05:00")]
        .map(|(message_id, number, time)| {
            let elements = format!("<SttlmTmReq><FrTm>{time}</FrTm></SttlmTmReq><InstgAgt>");
            build_dated(message_id, number, 1, 1).replace("<InstgAgt>", &elements)
        });
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'UTC'")).unwrap();
    assert_eq!(messages.each_ref().map(|message| gateway.post_xml("", message).status), [202; 3]);
    drop(gateway);
    prepare_conversion(&mut cluster);
    assert_suspended(&cluster.start_gateway(0), &["moved"]);
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'America/Bogota'")).unwrap();
    assert_eq!(gateway.post_until_available(&messages[2]).list_codes(), ["DU01"]);
    assert_eq!(gateway.confirm_withdrawal("moved"), 200);
}

#[apply(register_test!)]
fn later_payments_keep_their_order_behind_one_that_the_conversion_suspends() {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    // `future` is suspect too, but not due before `first`. `next-day` is due after the last time of `owner`.
    let [future, first, owner, later, urgent, next_day] = [
        ("future", 1, 9, "B005ZZT0"),
        ("first", 2, 1, "B002ZZT0"),
        ("owner", 3, 1, "B005ZZT0"),
        ("later", 4, 1, "B002ZZT0"),
        ("urgent", 5, 1, "B002ZZT0"),
        ("next-day", 6, 2, "B002ZZT0"),
    ]
    .map(|(message_id, number, day_count, name)| {
        build_dated(message_id, number, 1, day_count).replace("B002ZZT0", name)
    });
    let gateway = cluster.start_gateway(0);
    for message in [&future, &first, &owner, &later, &next_day] {
        assert_eq!(gateway.post_xml("", message).status, 202);
    }
    assert_eq!(gateway.post_xml("priority=urgent", &urgent).status, 202);
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    assert_eq!(["first", "urgent"].map(|batch_id| wait_for_codes(&gateway, batch_id)), ["ACSC"; 2]);
    assert_eq!(gateway.get_metric("suspended_payments"), 3.0);
    drop(gateway);

    let gateway = cluster.start_gateway(0);
    let positions = [&owner, &later].map(|message| {
        wait_until(|| gateway.post_until_available(message).list_codes() == ["ACSC"]);
        gateway.post_xml("format=json", message).to_json()["position"].as_u64().unwrap()
    });
    assert!(positions.is_sorted(), "{positions:?}");
    cluster.advance_clock(DAY_S);
    assert_eq!(wait_for_codes(&gateway, "next-day"), "ACSC");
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
        build_dated(message_id, number, 1, day_count).replace("B002ZZT0", "B005ZZT0")
    });
    let gateway = cluster.start_gateway(0);
    assert_eq!([&future, &suspect].map(|message| gateway.post_xml("", message).status), [202; 2]);
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("new", &[(0, 1)])).status, 202);
    gateway.assert_behind_barrier("new");
    gateway.post_until_available(&suspect);
    let positions = ["suspect", "new"].map(|batch_id| gateway.wait_for_position(batch_id));
    assert!(positions.is_sorted(), "{positions:?}");
    assert_eq!(gateway.get_metric("suspended_payments"), 1.0);
}

/// Returns the codes of a correct payment behind a suspect one after the conversion.
fn convert_behind_suspect(is_suspect_ordered: bool) -> String {
    let mut cluster = Cluster::start_at_noon();
    register_member(&cluster, 4, &["B006ZZT0"]);
    let gateway = cluster.start_gateway(0);
    for message in
        [build_dated("suspect", 1, 1, 1).replace("B002ZZT0", "B005ZZT0"), build_dated("later", 2, 1, 1)]
    {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    drop(gateway);
    register_member(&cluster, 5, &[]);
    prepare_conversion(&mut cluster);
    if is_suspect_ordered {
        let not_before_ms = Some(get_later_date(1).get_start_ms());
        let mut batch = Batch { not_before_ms, ..cluster.build_batch("suspect", &[(1, 100)]) };
        (batch.transfers[0].creditor, batch.transfers[0].reference) =
            (BankId::from_devnet_index(4), Some("E&1".into()));
        cluster.submit_batch(batch);
    }
    let gateway = cluster.start_gateway(0);
    wait_until(|| {
        let answer = gateway.get_path("/v1/payments/later");
        answer.status != 202 || answer.text.contains("misread")
    });
    gateway.get_path("/v1/payments/later?format=pacs002").list_codes().concat()
}

#[apply(register_test!)]
fn suspect_payment_with_an_entry_suspends_no_later_one() {
    assert_eq!(convert_behind_suspect(true), "ACSC");
}

#[apply(register_test!)]
fn known_issue_a_payment_behind_a_suspect_one_is_not_paid_unattended() {
    assert_eq!(convert_behind_suspect(false), "PDNG", "the known issue is fixed");
}
