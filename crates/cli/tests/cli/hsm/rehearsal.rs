//! The key ceremony and the key runbooks, with no voting, payment or governance key outside SoftHSM.

use std::{fs, process::Command};

use serde_json::Value;

use super::consortium::{HSM_ROLES, HsmConsortium, format_hsm_options};
use crate::{
    governance::install_key,
    harness::{get_bank, get_config},
};

const OPENING_BALANCE: i64 = 100_000_000;

/// Generates `keys/<role>-new.key` in the role's token, and returns the name of its public file.
fn rotate_key(consortium: &HsmConsortium, index: usize, role: &str) -> String {
    let (bank, public_file) = (get_bank(index), format!("{}.json", meridel_types::Nonce::generate()));
    consortium.workspace.run_text(&format!(
        "keys rotate --bank {bank} --role {role} --genesis genesis.json --public-output {public_file} \
         --key-output banks/{bank}/keys/{role}-new.key {}",
        format_hsm_options(index, &[role])
    ));
    public_file
}

fn read_key_file(consortium: &HsmConsortium, index: usize, role: &str) -> Value {
    serde_json::from_str(
        &consortium.workspace.read_file(&format!("banks/{}/keys/{role}.key", get_bank(index))),
    )
    .unwrap()
}

fn start_consortium(bank_count: usize) -> HsmConsortium {
    let mut consortium = HsmConsortium::create(bank_count);
    consortium.start_all();
    (0..bank_count).for_each(|index| drop(consortium.wait_for_state(index, "voting")));
    consortium
}

fn pay_with_python(consortium: &HsmConsortium, python: &std::ffi::OsStr) {
    let script = "import datetime, sys, meridel\n\
        client = meridel.Client.from_config_file('banks/B003ZZT0/client.toml')\n\
        for batch_id in 'ab':\n    \
            transfers = [meridel.Transfer('B004ZZT0', 'EUR', 7, '')]\n    \
            client.submit_batch(client.sign_batch(batch_id, datetime.date.fromisoformat(sys.argv[1]), transfers))";
    let workspace = &consortium.workspace;
    let output = Command::new(python)
        .args(["-c", script, &workspace.date.to_string()])
        .current_dir(workspace.get_path(""))
        .env("SOFTHSM2_CONF", "softhsm2.conf")
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(workspace.get_balance(3), OPENING_BALANCE + 14);
}

#[test]
fn ceremony_payments_and_rotation_work_with_hsm_keys() {
    let mut consortium = start_consortium(4);
    for role in HSM_ROLES {
        let key_file = read_key_file(&consortium, 0, role);
        assert!(key_file["hsm"].is_object() && key_file.get("seed").is_none(), "{key_file}");
    }
    let gateway = consortium.start_gateway();
    consortium.workspace.settle_payment(0, "submit");
    assert_eq!(gateway.post_payment("gateway", 60_000), "settled");
    if let Some(python) = std::env::var_os("MERIDEL_TEST_PYTHON") {
        pay_with_python(&consortium, &python);
    }

    let voting_file = rotate_key(&consortium, 0, "voting");
    consortium.stop_node(0);
    consortium.start_node(0);
    consortium.wait_for_state(0, "voting");
    consortium.workspace.pass_motion(&format!("replace-key {voting_file}"));
    install_key(&consortium.workspace, 0, "voting");
    for role in ["governance", "payment"] {
        consortium.workspace.pass_motion(&format!("replace-key {}", rotate_key(&consortium, 0, role)));
        install_key(&consortium.workspace, 0, role);
    }
    let doctor = format!("doctor {} --node-config banks/B001ZZT0/node.toml", get_config(0));
    consortium.wait_for_status(0, |status| status["state"] == "voting" && status["epoch"] == 3);
    let report: Value =
        serde_json::from_slice(&consortium.workspace.run_command(&format!("{doctor} --json")).stdout)
            .unwrap();
    let key_checks = report["checks"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|check| check["name"].as_str().unwrap().ends_with("_keys"));
    assert_eq!(key_checks.filter(|check| check["level"] != "error").count(), 2, "{report}");
    // Every certificate now needs the new voting key.
    consortium.kill_node(3);
    consortium.workspace.settle_payment(0, "new-submit");
    assert_eq!(gateway.post_payment("new-gateway", 60_000), "settled");
    assert_eq!(consortium.workspace.get_balance(1), OPENING_BALANCE + 4000);
    consortium.assert_pin_is_in_no_file();
}

#[test]
fn stolen_key_readmission_and_recovery_order_work_with_hsm_keys() {
    let mut consortium = start_consortium(5);
    let old_key = read_key_file(&consortium, 4, "voting")["public_key"].as_str().unwrap().to_string();
    let replace_voting_key = |consortium: &mut HsmConsortium, action: &str, epoch: u64| {
        let public_file = rotate_key(consortium, 4, "voting");
        consortium.start_node(4);
        consortium.workspace.pass_motion(&format!("{action} {public_file}"));
        install_key(&consortium.workspace, 4, "voting");
        consortium.wait_for_status(4, |status| status["state"] == "voting" && status["epoch"] == epoch);
    };
    replace_voting_key(&mut consortium, &format!("declare-key-stolen B005ZZT0 {old_key} --replacement"), 1);
    consortium.workspace.pass_motion("exclude B005ZZT0");
    replace_voting_key(&mut consortium, "readmit", 3);
    consortium.workspace.settle_payment(0, "before");

    (0..5).for_each(|index| consortium.kill_node(index));
    for index in [2, 3] {
        fs::remove_dir_all(consortium.workspace.get_path(&format!("banks/{}/data", get_bank(index))))
            .unwrap();
    }
    consortium.start_all();
    (0..5).for_each(|index| drop(consortium.wait_for_status(index, |status| status["epoch"] == 3)));
    let workspace = &consortium.workspace;
    workspace.run_json(&format!("recovery propose {} --output order.json --bank B003ZZT0", get_config(0)));
    let files = workspace.approve_file("recovery", "order.json", 0..4);
    workspace.run_text(&format!("recovery apply {} {files}", get_config(2)));
    workspace.settle_payment(4, "after");
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 2000);
}
