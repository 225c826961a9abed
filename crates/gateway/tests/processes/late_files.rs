//! Files whose date window has ended, and whose refusal the ledger must record.

use meridel_types::{ErrorCode, MotionAction};
use serde_json::{Value, json};

use crate::fixture::*;

fn build_late_json(batch_id: &str) -> Value {
    let mut payment = build_json(batch_id, &[(0, 1)]);
    payment["date"] = json!(get_later_date(-7));
    payment
}

/// The attempts to record the refusals fail, so each payment has a retry delay of its own at the reset.
#[apply(register_test!)]
fn late_payments_that_a_reset_reopens_keep_their_order() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_clock(10 * DAY_S);
    cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 0 });
    let gateway = cluster.start_gateway(0);
    cluster.advance_clock(-10 * DAY_S);
    let count_failures = || gateway.read_log().matches("the payment is still pending").count();
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("first", &[(0, 1)])).status, 202);
    wait_until(|| count_failures() >= 5);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("second", &[(0, 1)])).status, 202);
    wait_until(|| gateway.get_path("/v1/payments/second").text.contains("allowance"));
    cluster.reset_time(&gateway);
    cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 << 20 });
    gateway.wait_for_empty_backlog();
    let positions = ["first", "second"].map(|batch_id| {
        let report = gateway.get_path(&format!("/v1/payments/{batch_id}")).to_json();
        assert_eq!(report["status"], "settled");
        report["position"].as_u64().unwrap()
    });
    assert!(positions.is_sorted(), "{positions:?}");
}

#[apply(register_test!)]
fn withdrawal_under_a_wrong_ledger_time_stops_a_library_copy_after_the_reset() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_ledger_time(10 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("late", &[(0, 1)])).status, 202);
    assert_eq!(gateway.confirm_withdrawal("late"), 200);
    cluster.reset_time(&gateway);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let copy = client.sign_batch(cluster.build_batch("late", &[(0, 1)])).unwrap();
    let result = runtime.block_on(client.submit_batch(&copy)).map(|receipt| receipt.position);
    assert_eq!(result.map_err(|error| error.get_code()), Err(Some(ErrorCode::OutsideDateWindow)));
    let correction = build_json("late", &[(0, 10)]);
    assert_eq!(gateway.post_json("", &correction).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10);
}

/// On another day, a second record would have other content, and so need an entry of its own.
#[apply(register_test!)]
fn recorded_refusal_is_repeated_in_a_halt() {
    let mut cluster = Cluster::start_at_noon();
    let (gateway, late) = (cluster.start_gateway_ahead(DAY_S), build_late_json("late"));
    assert_eq!(gateway.post_json("", &late).to_error(), (422, "expired".into()));
    cluster.advance_clock(DAY_S);
    cluster.start_halt();
    assert_eq!(gateway.post_json("", &late).to_error(), (422, "expired".into()));
    let mut other_date = late;
    other_date["date"] = json!(get_later_date(-8));
    assert_eq!(gateway.post_json("wait_ms=1000", &other_date).status, 202);
}

/// A reset could still make the late file settle, so it keeps its id until it has a result.
#[apply(register_test!)]
fn correction_of_a_pending_late_file_is_paid_once_that_is_refused() {
    let cluster = Cluster::start_at_noon();
    cluster.start_halt();
    let (gateway, correction) = (cluster.start_gateway(0), build_json("late", &[(0, 1)]));
    assert_eq!(gateway.post_json("wait_ms=0", &build_late_json("late")).status, 202);
    wait_until(|| gateway.get_path("/healthz").status == 200);
    let answer = gateway.post_json("", &correction);
    assert_eq!(answer.to_error(), (409, "duplicate_message".into()));
    assert!(answer.text.contains("which is pending"), "{answer:?}");
    cluster.end_halt();
    assert_eq!(gateway.get_path("/v1/payments/late?wait_ms=90000").to_error(), (422, "expired".into()));
    assert_eq!(gateway.post_json("", &correction).to_json()["status"], "settled");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 1);
}

/// Only `first` is late by the wrong time.
#[apply(register_test!)]
fn payments_that_a_wrong_ledger_time_delays_are_bounded_withdrawable_and_ordered() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_ledger_time(DAY_S);
    let config = format!("{CONFIG}max_pending_payments = 4");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let mut payments = ["first", "second", "withdrawn", "last", "excess"].map(|id| build_json(id, &[(0, 1)]));
    payments[0]["date"] = json!(get_later_date(-5));
    let statuses = payments.map(|payment| gateway.post_json("wait_ms=0", &payment).status);
    assert_eq!(statuses, [202, 202, 202, 202, 429]);
    gateway.assert_waits_for_ledger_time("last");
    drop(gateway);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(gateway.confirm_withdrawal("withdrawn"), 200);
    gateway.assert_waits_for_ledger_time("last");
    cluster.reset_time(&gateway);
    let positions = ["first", "second", "last"].map(|batch_id| gateway.wait_for_position(batch_id));
    assert!(positions.is_sorted(), "{positions:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 3);
}
