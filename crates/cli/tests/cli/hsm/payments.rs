//! The gateway and `meridel submit` with a payment key in a slow or failed HSM.

use std::{fs, process::Command};

use meridel_types::{DAY_MS, Date};

use super::consortium::{HsmConsortium, PIN};
use crate::harness::{Workspace, get_config, wait_until};

#[test]
fn payment_that_the_hsm_has_not_signed_can_be_withdrawn() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let workspace = &consortium.workspace;
    let gateway = consortium.start_gateway();
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    let opening_balance = workspace.get_balance(1);
    workspace.write_file("fault", "removed");
    consortium.wait_for_log("gateway.log", "the HSM is unavailable");
    assert_eq!(gateway.post_payment("stuck", 0), "pending");
    consortium.wait_for_log("gateway.log", "cannot sign");
    workspace.write_file("stuck.csv", "creditor,currency,amount\nB002ZZT0,EUR,10.00\n");
    let retry = format!("submit stuck.csv {} --batch-id stuck --date {}", get_config(0), workspace.date);
    assert_eq!(workspace.run_failing(&retry, "cannot sign").exit_code, 5);
    assert!(gateway.withdraw_payment("stuck"));
    workspace.write_file("fault", "");
    wait_until(|| gateway.post_payment("next", 5000) == "settled");
    assert_eq!(workspace.get_balance(1), opening_balance + 1000);
}

#[test]
fn payment_key_signs_a_withdrawal_past_half_of_the_allowance() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let (workspace, gateway) = (&consortium.workspace, consortium.start_gateway());
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    workspace.pass_motion("change-allowance 1");
    let rows = format!("B002ZZT0,EUR,0.01,{}\n", "r".repeat(140)).repeat(4000);
    workspace.write_file("large.csv", format!("creditor,currency,amount,reference\n{rows}"));
    workspace.run_json(&format!(
        "submit large.csv {} --batch-id large --date {}",
        get_config(0),
        workspace.date
    ));
    workspace.write_file("fault", "removed");
    consortium.wait_for_log("gateway.log", "the HSM is unavailable");
    assert_eq!(gateway.post_payment("stuck", 0), "pending");
    // This only records the request, unless midnight has just renewed the allowance.
    gateway.withdraw_payment("stuck");
    workspace.write_file("fault", "");
    wait_until(|| gateway.withdraw_payment("stuck"));
}

#[test]
fn waiting_transfer_is_cancelled_only_with_the_hsm() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let (workspace, gateway) = (&consortium.workspace, consortium.start_gateway());
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    workspace.write_file("large.csv", "creditor,currency,amount\nB002ZZT0,EUR,9000000000.00\n");
    let submit =
        format!("submit large.csv {} --batch-id large --date {} --queue", get_config(0), workspace.date);
    assert_eq!(workspace.run_json(&submit)["outcomes"][0], "queued");
    workspace.write_file("fault", "removed");
    assert!(!gateway.withdraw_payment("large"));
    workspace.write_file("fault", "");
    wait_until(|| gateway.withdraw_payment("large"));
    assert_eq!(workspace.run_json(&submit)["outcomes"][0], "cancelled");
}

/// The HSM passes its probe, so only the payment's own signature fails.
#[test]
fn payment_whose_signature_has_failed_can_be_withdrawn() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let (workspace, gateway) = (&consortium.workspace, consortium.start_gateway());
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    workspace.write_file("fault", "wrong");
    assert_eq!(gateway.post_payment("stuck", 0), "pending");
    consortium.wait_for_log("gateway.log", "the payment is still pending");
    gateway.withdraw_payment("stuck");
    workspace.write_file("fault", "");
    wait_until(|| gateway.post_payment("next", 5000) == "settled");
    wait_until(|| {
        gateway.withdraw_payment("stuck") || workspace.read_file("gateway.log").contains("\"stuck\" status=")
    });
    assert!(gateway.withdraw_payment("stuck"));
}

/// The journal may be a copy from before a signature, which only an entry can revoke.
#[test]
fn restarted_gateway_needs_its_hsm_to_confirm_the_withdrawal_of_a_due_payment() {
    let mut consortium = HsmConsortium::create(4);
    assert_eq!(consortium.start_gateway().post_payment("due", 0), "pending");
    consortium.workspace.write_file("fault", "removed");
    (1..4).for_each(|index| consortium.start_node(index));
    let gateway = consortium.start_gateway();
    consortium.wait_for_log("gateway.log", "cannot sign");
    assert!(!gateway.withdraw_payment("due"));
    consortium.workspace.write_file("fault", "");
    wait_until(|| gateway.withdraw_payment("due"));
}

/// Withdraws a payment in an outage of the HSM, and then puts back an earlier copy of the journal.
fn restore_copy_after_withdrawal(has_returned_token: bool, has_restart: bool) {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let (workspace, gateway) = (&consortium.workspace, consortium.start_gateway());
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    workspace.write_file("fault", "removed");
    consortium.wait_for_log("gateway.log", "the HSM is unavailable");
    assert_eq!(gateway.post_payment("stuck", 0), "pending");
    consortium.wait_for_log("gateway.log", "cannot sign");
    let gateway = (!has_restart).then_some(gateway);
    let [directory, copy] = ["banks/B001ZZT0/client-state", "copy"].map(|name| workspace.get_path(name));
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    let read_size = || workspace.run_json(&format!("status {}", get_config(1)))["ledger_size"].as_u64();
    let (gateway, ledger_size) = (gateway.unwrap_or_else(|| consortium.start_gateway()), read_size());
    wait_until(|| gateway.withdraw_payment("stuck"));
    assert!(read_size() > ledger_size);
    if has_returned_token {
        workspace.write_file("fault", "");
        wait_until(|| gateway.is_healthy());
    }
    drop(gateway);
    workspace.write_file("fault", "");
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(copy, directory).unwrap();
    let gateway = consortium.start_gateway();
    wait_until(|| gateway.post_payment("next", 5000) == "settled");
    assert!(gateway.withdraw_payment("stuck"), "the copy paid a withdrawn payment");
    workspace.run_json(&format!("audit {}", get_config(1)));
}

#[test]
fn withdrawal_without_the_hsm_outlasts_a_rollback_after_its_return() {
    [false, true].into_iter().for_each(|has_restart| restore_copy_after_withdrawal(true, has_restart));
}

#[test]
fn withdrawal_without_the_hsm_outlasts_a_rollback_within_the_outage() {
    [false, true].into_iter().for_each(|has_restart| restore_copy_after_withdrawal(false, has_restart));
}

#[test]
fn idle_gateway_is_healthy_only_while_its_hsm_can_sign() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let workspace = &consortium.workspace;
    set_wrong_pin(workspace);
    let gateway = consortium.start_gateway();
    consortium.wait_for_log("gateway.log", "the PIN is incorrect");
    // A round has ended once a payment has a result. This one needs no signature.
    wait_until(|| gateway.post_late_payment() == 422);
    assert!(!gateway.is_healthy());
    workspace.write_file("other-pin", PIN);
    wait_until(|| gateway.is_healthy());
    workspace.write_file("fault", "removed");
    wait_until(|| !gateway.is_healthy());
}

fn set_wrong_pin(workspace: &Workspace) {
    let key_path = "banks/B001ZZT0/keys/payment.key";
    meridel_keystore::create_private_file(&workspace.get_path("other-pin"), b"incorrect").unwrap();
    workspace.write_file(key_path, workspace.read_file(key_path).replace("/pin\"", "/other-pin\""));
}

/// The round has found the first few suspended, and checks the others only after the signature of `p0`.
#[test]
fn payments_that_are_resumed_during_a_round_keep_their_order() {
    let mut consortium = HsmConsortium::create(4);
    let batch_ids = Vec::from_iter((0..9).map(|index| format!("p{index}")));
    let gateway = consortium.start_gateway();
    batch_ids.iter().for_each(|batch_id| assert_eq!(gateway.post_payment(batch_id, 0), "pending"));
    drop(gateway);
    consortium.workspace.run_text("gateway --config banks/B001ZZT0/gateway.toml backup copy");
    let [directory, copy] =
        ["banks/B001ZZT0/client-state", "copy"].map(|name| consortium.workspace.get_path(name));
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(copy, directory).unwrap();
    consortium.workspace.write_file("fault", "400000");
    let gateway = consortium.start_gateway();
    assert_eq!(gateway.post_payment("p0", 0), "pending");
    (1..4).for_each(|index| consortium.start_node(index));
    wait_until(|| gateway.get_json("/v1/backlog")["held_payments"] == batch_ids.len() - 1);
    batch_ids[1..].iter().for_each(|batch_id| drop(gateway.post_payment(batch_id, 0)));
    wait_until(|| gateway.get_json("/v1/backlog")["pending_payments"] == 0);
    for (position, batch_id) in batch_ids.iter().enumerate() {
        assert_eq!(gateway.get_json(&format!("/v1/payments/{batch_id}"))["position"], position);
    }
}

/// Each withdrawal of a due payment makes the check of `slow` stale, and takes less time than its signature.
#[test]
fn series_of_withdrawals_starves_no_payment() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let gateway = consortium.start_gateway();
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    consortium.workspace.write_file("fault", "900000");
    gateway.post_payment("slow", 0);
    let (mut request_count, mut withdrawal_count) = (0, 0);
    wait_until(|| {
        request_count += 1;
        let batch_id = format!("p{request_count}");
        gateway.post_payment(&batch_id, 0);
        withdrawal_count += u32::from(gateway.withdraw_payment(&batch_id));
        withdrawal_count > 1 && gateway.post_payment("slow", 0) == "settled"
    });
}

/// Each refusal needs a signed record, and together those take longer than the timeout of one.
#[test]
fn late_files_do_not_time_out_a_slow_hsm() {
    let mut consortium = HsmConsortium::create(4);
    consortium.workspace.write_file("fault", "500000");
    let gateway = consortium.start_gateway();
    let date = Date::from_unix_ms(meridel_client::get_unix_ms() - 7 * DAY_MS).to_string();
    (0..24)
        .for_each(|index| assert_eq!(gateway.post_dated_payment(&format!("p{index}"), &date, 0), "pending"));
    (1..4).for_each(|index| consortium.start_node(index));
    wait_until(|| gateway.get_json("/v1/backlog")["pending_payments"] == 0);
    let log = consortium.workspace.read_file("gateway.log");
    assert!(!log.contains("no signature within"), "{log}");
}

#[test]
fn late_file_is_refused_without_the_hsm() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let gateway = consortium.start_gateway();
    let date = Date::from_unix_ms(meridel_client::get_unix_ms() - 7 * DAY_MS).to_string();
    wait_until(|| gateway.post_payment("first", 5000) == "settled");
    assert_eq!(gateway.post_dated_payment("refused", &date, 60_000), "rejected");
    consortium.workspace.write_file("fault", "removed");
    consortium.wait_for_log("gateway.log", "the HSM is unavailable");
    assert_eq!(gateway.post_dated_payment("refused", &date, 30_000), "rejected");
    assert_eq!(gateway.post_dated_payment("new", &date, 30_000), "rejected");
}

/// Together the signatures take longer than the timeout of one.
#[test]
fn backlog_does_not_time_out_a_slow_hsm() {
    const PAYMENT_COUNT: usize = 24;
    let mut consortium = HsmConsortium::create(4);
    consortium.workspace.write_file("fault", "500000");
    let gateway = consortium.start_gateway();
    (0..PAYMENT_COUNT).for_each(|index| assert_eq!(gateway.post_payment(&format!("p{index}"), 0), "pending"));
    (1..4).for_each(|index| consortium.start_node(index));
    (0..PAYMENT_COUNT)
        .for_each(|index| wait_until(|| gateway.post_payment(&format!("p{index}"), 5000) == "settled"));
    let log = consortium.workspace.read_file("gateway.log");
    assert!(!log.contains("no signature within"), "{log}");
}

#[test]
fn submit_with_a_wrong_pin_advises_to_correct_it() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let workspace = &consortium.workspace;
    set_wrong_pin(workspace);
    workspace.run_failing(&workspace.build_payment(&get_config(0), "first"), "correct the PIN before");
}
