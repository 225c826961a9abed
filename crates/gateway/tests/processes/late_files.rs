//! Files whose date window has ended, and whose refusal the ledger must record.

use meridel_types::{ErrorCode, MotionAction};
use serde_json::{Value, json};

use crate::fixture::*;

fn build_late_json(batch_id: &str) -> Value {
    let mut payment = build_json(batch_id, &[(0, 1)]);
    payment["date"] = json!(get_later_date(-7));
    payment
}

/// Every clock is ahead, and the ledger records the refusal only after the reset. Later payments may have
/// settled meanwhile, so the payment must not.
#[apply(register_test!)]
fn refusal_that_the_ledger_has_not_recorded_outlasts_a_restart_and_a_reset() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_clock(10 * DAY_S);
    cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 0 });
    let (gateway, late) = (cluster.start_gateway(0), build_json("late", &[(0, 1)]));
    assert_eq!(gateway.post_json("wait_ms=0", &late).status, 202);
    wait_until(|| gateway.get_path("/v1/payments/late").text.contains("allowance"));
    drop(gateway);
    cluster.advance_clock(-10 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("next", &[(0, 10)])).status, 202);
    cluster.reset_time(&gateway);
    cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 << 20 });
    assert_eq!(gateway.get_path("/v1/payments/late?wait_ms=90000").to_error(), (422, "expired".into()));
    gateway.wait_for_position("next");
    assert_eq!(cluster.find_refusal_code(cluster.build_batch("late", &[(0, 1)])), Some(ErrorCode::Cancelled));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10);
    assert_eq!(gateway.post_json("", &late).to_json()["status"], "settled");
}

#[apply(register_test!)]
fn withdrawal_under_a_wrong_ledger_time_stops_a_library_copy_after_the_reset() {
    let mut cluster = Cluster::start_at_noon();
    cluster.advance_ledger_time(10 * DAY_S);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("late", &[(0, 1)])).status, 202);
    assert_eq!(gateway.confirm_withdrawal("late"), 200);
    cluster.reset_time(&gateway);
    assert_eq!(cluster.find_refusal_code(cluster.build_batch("late", &[(0, 1)])), Some(ErrorCode::Cancelled));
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

/// A reset could still make a library's copy of the late file settle, so it keeps its id until it has a result.
#[apply(register_test!)]
fn correction_of_a_pending_late_file_is_paid_once_that_is_refused() {
    let cluster = Cluster::start_at_noon();
    let (gateway, correction) = (cluster.start_gateway(0), build_json("late", &[(0, 1)]));
    // A new journal could refuse nothing in the halt before its first record.
    assert_eq!(gateway.post_xml("", &build_dated("first", 1, 1, 3)).status, 202);
    assert_eq!(gateway.confirm_withdrawal("first"), 200);
    cluster.start_halt();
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
