//! Value dates, time limits, expiry, retention and wrong clocks.

use std::{fs, thread, time::Duration};

use meridel_types::{BankId, MotionAction};
use serde_json::json;

use crate::{fixture::*, held_payments::wait_for_codes};

const HOUR_S: i64 = 3600;

fn build_limited(number: u64, elements: &str) -> String {
    add_elements(&build_pacs("pacs.009", &format!("m{number}"), &[(number, 1)]), elements)
}

fn format_time_limit(name: &str, time: &str) -> String {
    format!("<SttlmTmReq><{name}>{time}Z</{name}></SttlmTmReq>")
}

fn wait_for_code(gateway: &Caller, number: u64) -> String {
    gateway.get_path(&format!("/v1/payments/m{number}?format=pacs002&wait_ms=90000")).list_codes().concat()
}

fn wait_until_held(gateway: &Caller, number: u64) {
    wait_until(|| {
        let answer = gateway.get_path(&format!("/v1/payments/m{number}"));
        assert_eq!(answer.status, 202, "{answer:?}");
        answer.text.contains("held: ")
    });
}

#[apply(register_test!)]
fn payment_settles_only_inside_its_times() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}business_time_zone = 'Asia/Tokyo'");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let post = |number, elements: String| {
        gateway.post_xml("", &build_limited(number, &elements)).list_codes().concat()
    };
    assert_eq!(post(1, format_value_date(0) + &format_time_limit("RjctTm", "13:00:00")), "ACSC");
    assert_eq!(post(2, format_time_limit("RjctTm", "09:00:00")), "TM01");
    assert_eq!(post(3, format_value_date(-1)), "DT05");
    assert_eq!(post(4, format_value_date(400)), "DT04");
    // A refusal leaves the id free.
    assert_eq!(post(3, format_value_date(0)), "ACSC");

    // It is 21:00 in Tokyo.
    let held = [
        (5, format_time_limit("FrTm", "14:00:00")),
        (6, format_value_date(1)),
        (7, format_value_date(8)),
        (8, format_value_date(3)),
    ];
    for (number, elements) in &held {
        assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(*number, elements)).list_codes(), ["PDNG"]);
        wait_until_held(&gateway, *number);
    }
    assert_eq!(gateway.post_xml("", &build_limited(7, &format_value_date(7))).status, 409);
    assert_eq!(post(9, String::new()), "ACSC", "a held payment delays no other");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 300);
    drop(gateway);

    cluster.advance_clock(2 * HOUR_S + 60);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(wait_for_code(&gateway, 5), "ACSC");
    wait_until_held(&gateway, 6);
    drop(gateway);
    cluster.advance_clock(HOUR_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(wait_for_code(&gateway, 6), "ACSC");
    drop(gateway);
    // The gateway is down for the whole value date of payment 8.
    cluster.advance_clock(7 * DAY_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!([7, 8].map(|number| wait_for_code(&gateway, number)), ["ACSC", "DT05"]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 600);
}

#[apply(register_test!)]
fn ledger_time_releases_a_held_payment_although_the_local_clock_is_ahead() {
    let mut cluster = Cluster::start_at_noon();
    cluster.shift_gateway_clock(365 * DAY_S);
    let gateway = cluster.start_gateway(0);
    let start_s = gateway.get_path("/v1/status").to_json()["ledger_time_ms"].as_u64().unwrap() / 1000 + 3;
    let time = format!("12:{:02}:{:02}", start_s / 60 % 60, start_s % 60);
    let report = gateway
        .post_xml("format=json&wait_ms=90000", &build_limited(1, &format_time_limit("FrTm", &time)))
        .to_json();
    assert!(report["transfers"][0]["time_ms"].as_u64() >= Some(1000 * start_s), "{report}");
}

#[apply(register_test!)]
fn local_clock_decides_no_result_and_no_deletion() {
    let mut cluster = Cluster::start_at_noon();
    let first = build_json("first", &[(1, 5)]);
    let report = cluster.start_gateway(0).post_json("", &first).to_json();
    for (number, shift_s) in [(2, 365 * DAY_S), (3, -365 * DAY_S)] {
        cluster.shift_gateway_clock(shift_s);
        let mut gateway = cluster.start_gateway(0);
        // The second date is today by the wrong clock only.
        let batch_ids = ["new", "wrong-date"].map(|name| format!("{name}-{number}"));
        let mut payments = batch_ids.each_ref().map(|batch_id| build_json(batch_id, &[(0, 1)]));
        payments[1]["date"] = json!(get_later_date((shift_s / DAY_S) as i16));
        for payment in &payments {
            gateway.post_json("wait_ms=0", payment);
        }
        assert_eq!(gateway.get_path("/v1/payments/first").to_json(), report);
        assert_eq!(gateway.post_json("", &first).to_json(), report);
        let lookup = gateway.get_path(&format!("/v1/transfers/{}", build_uetr(1))).to_json();
        assert_eq!(lookup["transfers"][0]["outcome"], "settled");
        cluster.shift_gateway_clock(-shift_s);
        // A clock that is behind looks like a ledger time that is ahead, so it postpones both results.
        if shift_s < 0 {
            batch_ids.iter().for_each(|batch_id| gateway.assert_waits_for_ledger_time(batch_id));
            drop(gateway);
            gateway = cluster.start_gateway(0);
        }
        assert_eq!(
            batch_ids.map(|batch_id| wait_for_codes(&gateway, &batch_id)),
            ["ACSC", if shift_s < 0 { "TM01" } else { "DT04" }]
        );
    }
}

#[apply(register_test!)]
fn payment_expires_during_an_outage() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}expires_in_s = 1")).unwrap();
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(1, "")).status, 202);
    thread::sleep(Duration::from_millis(1500));
    cluster.start_nodes();
    assert_eq!(wait_for_code(&gateway, 1), "TM01");
    drop(gateway);

    // The expiry is in ledger time, and survives a restart.
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("settled", &[(9, 1)])).status, 200);
    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(2, "")).status, 202);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_code(&gateway, 2), "TM01");

    cluster.devnet.stop_all().unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(3, "")).status, 202);
    drop(gateway);
    cluster.advance_clock(8 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_code(&gateway, 3), "TM01");
    let again = change_creation_date(&build_pacs("pacs.009", "again", &[(1, 1), (2, 1), (3, 1)]), 10);
    assert_eq!(gateway.post_xml("", &again).list_codes(), ["ACSC"; 3]);
}

#[apply(register_test!)]
fn pruning_forgets_only_finished_payments() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}retention_days = 8");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(gateway.post_xml("", &build_limited(1, "")).status, 200);
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(2, &format_value_date(200))).status, 202);
    drop(gateway);
    let repeat_uetr = |gateway: &Caller, day_count| {
        let message = build_pacs("pacs.009", &format!("day-{day_count}"), &[(1, 1)]);
        gateway.post_xml("", &change_creation_date(&message, day_count)).list_codes()
    };

    cluster.advance_clock(89 * DAY_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    wait_until(|| gateway.get_path("/v1/payments/m1").status == 404);
    assert_eq!(repeat_uetr(&gateway, 89), ["AM05"], "a UETR outlives its report");
    drop(gateway);

    cluster.advance_clock(9 * DAY_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    wait_until(|| gateway.get_path("/v1/payments/day-89").status == 404);
    assert_eq!(repeat_uetr(&gateway, 98), ["ACSC"], "the index is bounded");
    wait_until_held(&gateway, 2);
}

/// Ledger time that is a year ahead prunes the index, which must not outlast the reset.
#[apply(register_test!)]
fn index_is_rebuilt_after_ledger_time_is_reset() {
    let mut cluster = Cluster::start_at_noon();
    // The scan for the second payment moves the journal's cursor past the first.
    for number in [1, 9] {
        assert_eq!(cluster.start_gateway(0).post_xml("", &build_limited(number, "")).status, 200);
    }
    cluster.advance_clock(365 * DAY_S);
    let gateway = cluster.start_gateway(0);
    let message = change_creation_date(&build_limited(2, ""), 365);
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["ACSC"]);
    wait_until(|| gateway.get_path("/v1/payments/m1").status == 404);

    cluster.advance_clock(-356 * DAY_S);
    cluster.reset_time(&gateway);
    let message = change_creation_date(&build_pacs("pacs.009", "again", &[(1, 1), (2, 1), (3, 1)]), 9);
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["AM05", "AM05", "NARR"]);
}

#[apply(register_test!)]
fn expiry_of_a_copy_counts_from_the_end_of_its_hold() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for message in [build_dated("held", 1, 900, 3), build_pacs("pacs.009", "copy", &[(1, 900)])] {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.withdraw_payment("held").status, 200);
    assert_eq!(wait_for_codes(&gateway, "copy"), "ACSC");
}

#[apply(register_test!)]
fn restart_keeps_the_expiry_of_a_payment_from_before_the_first_read() {
    let (mut cluster, bank) = (Cluster::start_at_noon(), BankId::from_devnet_index(3));
    cluster.pass_motion(MotionAction::Exclude { bank });
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(1, "")).status, 202);
    cluster.start_nodes();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(2, &format_value_date(9))).status, 202);
    wait_until_held(&gateway, 2);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    cluster.pass_motion(MotionAction::WithdrawExclusion { bank });
    assert_eq!(wait_for_code(&cluster.start_gateway(0), 1), "TM01");
}

#[apply(register_test!)]
fn late_file_behind_a_held_payment_frees_its_other_rows() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway_ahead(DAY_S);
    let file = add_elements(&build_pacs("pacs.009", "file", &[(1, 1), (2, 900)]), &format_value_date(0));
    for message in [build_dated("held", 1, 1, 30), file] {
        assert_eq!(gateway.post_xml("", &message).status, 202);
    }
    cluster.advance_clock(DAY_S / 2 + 60);
    assert_eq!(wait_for_codes(&gateway, "file"), "DT05 NARR");
    assert_eq!(gateway.post_xml("", &build_dated("row", 2, 900, 1)).list_codes(), ["ACSC"]);
}

/// The nodes keep the batch through the halt, and then order it as expired, which uses up its id.
#[apply(register_test!)]
fn signed_payment_that_expires_in_a_halt_waits_for_its_entry() {
    let (mut cluster, bank) = (Cluster::start_at_noon(), BankId::from_devnet_index(3));
    cluster.pass_motion(MotionAction::Exclude { bank });
    let wait_for_round = |gateway: &Caller, number| {
        assert_eq!(
            gateway.post_xml("", &build_limited(number, &format_value_date(-1))).list_codes(),
            ["DT05"]
        );
    };
    let gateway = cluster.start_gateway(0);
    assert_eq!(
        gateway.post_xml("wait_ms=0", &build_limited(1, &format_time_limit("RjctTm", "12:30:00"))).status,
        202
    );
    wait_for_round(&gateway, 2);
    drop(gateway);
    cluster.advance_clock(HOUR_S);
    let gateway = cluster.start_gateway(0);
    wait_for_round(&gateway, 3);
    cluster.pass_motion(MotionAction::WithdrawExclusion { bank });
    assert_eq!(wait_for_code(&gateway, 1), "TM01");
    assert_eq!(gateway.get_path("/v1/payments/m1").to_json()["position"], 2);
}

#[apply(register_test!)]
fn added_time_of_day_is_no_retry() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    for (elements, expected) in [
        (String::new(), "ACSC"),
        (format_value_date(0), "ACSC"),
        (format_value_date(0) + &format_time_limit("FrTm", "18:00:00"), "DU01"),
        (format_time_limit("RjctTm", "09:00:00"), "DU01"),
    ] {
        assert_eq!(gateway.post_xml("", &build_limited(1, &elements)).list_codes(), [expected], "{elements}");
    }
}

#[apply(register_test!)]
fn payment_from_while_ledger_time_was_ahead_is_found_after_the_reset() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_clock(100 * DAY_S);
    let (gateway, message) = (cluster.start_gateway(0), change_creation_date(&build_limited(1, ""), 100));
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["ACSC"]);
    cluster.advance_clock(-100 * DAY_S);
    cluster.reset_time(&gateway);
    assert_eq!(gateway.post_xml("", &build_limited(2, "")).list_codes(), ["ACSC"]);
    drop(gateway);
    // The payment is first within the 90 days of a new journal, and then before them.
    for day_count in [110, 100] {
        cluster.delete_journal();
        cluster.advance_clock(day_count * DAY_S);
        assert_eq!(cluster.start_gateway(0).post_xml("", &message).list_elements("ClrSysRef"), ["0-0"]);
    }
}

#[apply(register_test!)]
fn ledger_time_that_is_ahead_causes_no_final_date_refusal() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_ledger_time(10 * DAY_S);
    let gateway = cluster.start_gateway(0);
    // The last two dates are outside the window by either clock.
    for (batch_id, day_count) in [("copied", 0), ("held", 0), ("old", -6), ("distant", 12)] {
        let mut payment = build_json(batch_id, &[(0, 1)]);
        payment["date"] = json!(get_later_date(day_count));
        gateway.post_json("wait_ms=0", &payment);
        gateway.assert_waits_for_ledger_time(batch_id);
    }
    cluster.reset_time(&gateway);
    assert_eq!(["old", "distant"].map(|batch_id| wait_for_codes(&gateway, batch_id)), ["TM01", "DT04"]);
    cluster.submit_batch(cluster.build_batch("copied", &[(0, 1)]));
    for batch_id in ["copied", "held"] {
        wait_until(|| gateway.get_path(&format!("/v1/payments/{batch_id}")).to_json()["status"] == "settled");
    }
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 2);
}

#[apply(register_test!)]
fn a_batch_refused_under_wrong_clocks_does_not_settle_after_the_reset() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_clock(10 * DAY_S);
    let (gateway, payment) = (cluster.start_gateway(0), build_json("late", &[(0, 1)]));
    assert_eq!(gateway.post_json("", &payment).to_error(), (422, "expired".into()));
    cluster.advance_clock(-10 * DAY_S);
    cluster.reset_time(&gateway);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let copy = client.sign_batch(cluster.build_batch("late", &[(0, 1)])).unwrap();
    let error = runtime.block_on(client.submit_batch(&copy)).unwrap_err();
    assert_eq!(error.get_code(), Some(meridel_types::ErrorCode::Cancelled));
    cluster.submit_batch(cluster.build_batch("other", &[(0, 10)]));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10);
    assert_eq!(gateway.post_json("", &payment).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 11);
}

#[apply(register_test!)]
fn a_reset_by_one_day_releases_the_payment_that_it_reopens() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_ledger_time(DAY_S);
    let (gateway, mut payment) = (cluster.start_gateway(0), build_json("held", &[(0, 1)]));
    payment["date"] = json!(get_later_date(-5));
    assert_eq!(gateway.post_json("wait_ms=0", &payment).status, 202);
    gateway.assert_waits_for_ledger_time("held");
    cluster.reset_time(&gateway);
    wait_until(|| gateway.get_path("/v1/payments/held").to_json()["status"] == "settled");
}

#[apply(register_test!)]
fn ledger_time_that_is_ahead_neither_pays_nor_rejects_a_held_payment() {
    // By the wrong time, the payment is due, and then late.
    for lead_days in [1, 20] {
        let mut cluster = Cluster::start_at_noon();
        let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}retention_days = 8")).unwrap();
        assert_eq!(gateway.post_xml("", &build_limited(1, "")).status, 200);
        assert_eq!(gateway.post_xml("", &build_limited(2, &format_value_date(1))).status, 202);
        cluster.advance_ledger_time(lead_days * DAY_S);
        // The check of this payment would follow that of the held one.
        gateway.post_xml("wait_ms=0", &build_limited(3, ""));
        gateway.assert_waits_for_ledger_time("m3");
        assert_eq!(gateway.get_path("/healthz").to_json()["cause"], "ledger_time_ahead");
        assert!(gateway.get_metric("ledger_time_lead_seconds") > (lead_days * DAY_S - HOUR_S) as f64);
        drop(gateway);
        let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}retention_days = 8")).unwrap();
        gateway.assert_waits_for_ledger_time("m2");

        cluster.reset_time(&gateway);
        assert_eq!([3, 1].map(|number| wait_for_code(&gateway, number)), ["ACSC"; 2]);
        wait_until_held(&gateway, 2);
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 200);
        drop(gateway);
        cluster.advance_clock(DAY_S);
        assert_eq!(wait_for_code(&cluster.start_gateway(0), 2), "ACSC");
    }
}

/// The gateway's clock is ahead too, so it stores an expiry by the wrong time.
#[apply(register_test!)]
fn reset_of_ledger_time_extends_no_expiry() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_clock(3 * DAY_S);
    cluster.start_halt();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}expires_in_s = 600")).unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(1, "")).status, 202);
    // A late message is checked after the earlier one is signed.
    let wait_for_round = |number| {
        assert_eq!(
            gateway.post_xml("", &build_limited(number, &format_value_date(-1))).list_codes(),
            ["DT05"]
        );
    };
    wait_for_round(2);
    cluster.advance_clock(-3 * DAY_S);
    cluster.reset_time(&gateway);
    wait_for_round(3);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    cluster.end_halt();
    assert_eq!(wait_for_code(&cluster.start_gateway(0), 1), "TM01");
}

/// Each payment settles in the window of the zone that accepted it, when the other zone has another date.
#[apply(register_test!)]
fn change_of_the_time_zone_moves_no_value_date() {
    for (zone, duration_s) in [("America/New_York", 13 * HOUR_S), ("Asia/Tokyo", 35 * HOUR_S)] {
        let mut cluster = Cluster::start_at_noon();
        assert_eq!(
            cluster.start_gateway(0).post_xml("", &build_limited(1, &format_value_date(1))).status,
            202
        );
        let path = cluster.devnet.get_node(0).get_client_config_path();
        let config = format!("business_time_zone = '{zone}'\n{}", fs::read_to_string(&path).unwrap());
        fs::write(path, config).unwrap();
        cluster.advance_clock(duration_s);
        assert_eq!(wait_for_code(&cluster.start_gateway(0), 1), "ACSC");
        let notification = cluster.start_gateway(1).get_path("/v1/credits?cursor=0&format=camt054").text;
        let value_date =
            notification.split_once("<ValDt>").expect(&notification).1.split_once("<Dt>").unwrap().1;
        assert!(value_date.starts_with(&get_later_date(1).to_string()), "{zone}: {notification}");
    }
}

#[apply(register_test!)]
fn restart_keeps_the_expiry_of_a_payment_from_while_ledger_time_seemed_ahead() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}expires_in_s = 600");
    cluster.shift_gateway_clock(-300);
    // The first payment is accepted before any read, and the second after one.
    cluster.devnet.stop_all().unwrap();
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(1, "")).status, 202);
    cluster.start_nodes();
    gateway.assert_waits_for_ledger_time("m1");
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(2, "")).status, 202);
    drop(gateway);
    cluster.advance_clock(2 * DAY_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!([1, 2].map(|number| wait_for_code(&gateway, number)), ["TM01"; 2]);
}

/// The first payment is accepted before any read, and the second after one. Both are an hour old at the end.
#[apply(register_test!)]
fn restart_while_ledger_time_is_ahead_lengthens_no_expiry() {
    // The lead ends by a reset while the gateway is stopped, or by waiting after it has started again.
    for is_reset in [true, false] {
        let (mut cluster, config) = (Cluster::start_at_noon(), format!("{CONFIG}expires_in_s = 600"));
        cluster.advance_ledger_time(if is_reset { DAY_S } else { HOUR_S });
        cluster.devnet.stop_all().unwrap();
        let mut gateway = cluster.try_start_gateway(0, &config).unwrap();
        assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(1, "")).status, 202);
        cluster.start_nodes();
        gateway.assert_waits_for_ledger_time("m1");
        assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(2, "")).status, 202);
        drop(gateway);
        if is_reset {
            cluster.advance_clock(HOUR_S);
            cluster.reset_time(&cluster.start_gateway(1));
            gateway = cluster.try_start_gateway(0, &config).unwrap();
        } else {
            cluster.advance_clock(HOUR_S - 140);
            gateway = cluster.try_start_gateway(0, &config).unwrap();
        }
        assert_eq!([1, 2].map(|number| wait_for_code(&gateway, number)), ["TM01"; 2], "{is_reset}");
    }
}

/// The wall clocks alone cannot tell this from a local clock that was behind, and is now corrected.
#[apply(register_test!)]
fn expiry_counts_while_the_gateway_is_stopped_and_the_lead_of_ledger_time_ends() {
    let (mut cluster, config) = (Cluster::start_at_noon(), format!("{CONFIG}expires_in_s = 5"));
    cluster.advance_ledger_time(HOUR_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(gateway.post_xml("wait_ms=0", &build_limited(1, "")).status, 202);
    gateway.assert_waits_for_ledger_time("m1");
    drop(gateway);
    std::thread::sleep(std::time::Duration::from_secs(6));
    cluster.advance_clock(HOUR_S - 100);
    assert_eq!(wait_for_code(&cluster.try_start_gateway(0, &config).unwrap(), 1), "TM01");
}

#[apply(register_test!)]
fn csv_statement_of_a_reopened_day_is_marked_as_a_replacement() {
    let mut cluster = Cluster::start_at_noon();
    let get_header = |gateway: &Caller| {
        let request = gateway.agent.get(format!(
            "{}/v1/statement?currency=EUR&from={}&format=csv",
            gateway.url,
            get_date()
        ));
        let response = request.header("authorization", format!("Bearer {READ_TOKEN}")).call().unwrap();
        response.headers()["meridel-statement-replacement"].to_str().unwrap().to_owned()
    };
    cluster.advance_clock(DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(get_header(&gateway), "false");
    cluster.advance_clock(-DAY_S);
    cluster.reset_time(&gateway);
    cluster.submit_batch(cluster.build_batch("after-the-reset", &[(0, 1)]));
    cluster.advance_clock(DAY_S);
    assert_eq!(get_header(&gateway), "true");
}
