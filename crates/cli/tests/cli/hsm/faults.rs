//! An HSM that is absent, slow or wrong costs one vote, and nothing else.

use std::fs;

use serde_json::Value;

use super::consortium::{HsmConsortium, SOFTHSM_MODULE, create_token};
use crate::harness::{get_config, wait_until};

/// Pays and reads through node 0, whose HSM is the faulty one.
fn assert_node_serves_clients(consortium: &HsmConsortium, batch_id: &str) {
    let workspace = &consortium.workspace;
    let payment = workspace.build_payment(&format!("{} --node B001ZZT0", get_config(2)), batch_id);
    let position = workspace.run_json(&payment)["position"].as_u64();
    consortium.wait_for_status(0, |status| status["ledger_size"].as_u64() > position);
    workspace.run_json(&format!("balance {} --node B001ZZT0 --currency EUR", get_config(2)));
}

fn get_counter(status: &Value, name: &str) -> u64 {
    status["counters"][name].as_u64().unwrap_or(0)
}

#[test]
fn node_follows_the_ledger_through_every_hsm_fault_and_votes_again() {
    let mut consortium = HsmConsortium::create(4);
    let (token_directory, hidden_directory) =
        (consortium.token_directories[0].clone(), consortium.workspace.get_path("hidden"));
    fs::rename(&token_directory, &hidden_directory).unwrap();
    consortium.start_all();
    consortium.wait_for_log("node-0.log", "0 tokens have this label");
    assert_node_serves_clients(&consortium, "absent");
    consortium.wait_for_state(0, "hsm_unavailable");
    consortium.wait_for_status(1, |status| status["peers"][0]["state"] == "hsm_unavailable");
    assert!(consortium.fetch_metrics(0).contains("\nmeridel_hsm_unavailable 1"));
    let report = consortium.workspace.run_failing(
        &format!("doctor {} --node-config banks/B001ZZT0/node.toml", get_config(0)),
        "checks failed",
    );
    assert!(report.json.to_string().contains("0 tokens have this label"), "{}", report.json);
    fs::rename(&hidden_directory, &token_directory).unwrap();
    consortium.wait_for_state(0, "voting");
    assert!(consortium.fetch_metrics(0).contains("\nmeridel_hsm_unavailable 0"));

    for (fault, reason) in [
        ("removed", "DeviceRemoved"),
        ("hang", "no signature within 100 ms"),
        ("300000", "no signature within 100 ms"),
    ] {
        consortium.workspace.write_file("node-0.log", "");
        consortium.workspace.write_file("fault", fault);
        assert_node_serves_clients(&consortium, fault);
        consortium.wait_for_state(0, "hsm_unavailable");
        consortium.wait_for_log("node-0.log", reason);
        consortium.workspace.write_file("fault", "");
        consortium.wait_for_state(0, "voting");
        consortium.wait_for_log("node-0.log", "the HSM is available");
    }

    // Without node 3, a commit needs the vote of node 0, so its peers check whatever it sends.
    consortium.workspace.write_file("fault", "wrong");
    let signature_count = get_counter(&consortium.wait_for_status(0, |_| true), "hsm_signatures");
    consortium.kill_node(3);
    let payment = consortium.workspace.build_payment(&get_config(2), "wrong");
    consortium.workspace.run_failing(&format!("{payment} --timeout-s 2"), "unknown");
    consortium.wait_for_log("node-0.log", "the signature is not valid");
    assert_eq!(get_counter(&consortium.wait_for_status(0, |_| true), "hsm_signatures"), signature_count);
    consortium.workspace.write_file("fault", "");
    consortium.workspace.settle_payment(2, "wrong");
    for index in [1, 2] {
        assert_eq!(get_counter(&consortium.wait_for_status(index, |_| true), "peers_muted"), 0);
    }
    assert!(get_counter(&consortium.wait_for_status(0, |_| true), "hsm_signatures") > signature_count);

    consortium.workspace.write_file("fault", "hang");
    consortium.wait_for_state(0, "hsm_unavailable");
    consortium.stop_node(0);
}

/// Gives node 0 a second voting key, in another token of `faulty.so`, as during a rotation.
fn add_unused_voting_key(consortium: &HsmConsortium) {
    create_token(&consortium.workspace, "unused");
    consortium.workspace.run_json(
        "keys rotate --bank B001ZZT0 --role voting --genesis genesis.json --public-output voting-2.json \
         --key-output banks/B001ZZT0/keys/voting-2.key --hsm-module faulty.so --hsm-key voting:unused:pin",
    );
}

#[test]
fn session_of_an_unused_key_hides_no_token_that_returns() {
    let mut consortium = HsmConsortium::create(4);
    add_unused_voting_key(&consortium);
    let hidden_directory = consortium.workspace.get_path("hidden");
    fs::rename(&consortium.token_directories[0], &hidden_directory).unwrap();
    consortium.start_all();
    consortium.wait_for_log("node-0.log", "0 tokens have this label");
    consortium.wait_for_log("node-0.log", "the HSM is available");
    fs::rename(&hidden_directory, &consortium.token_directories[0]).unwrap();
    consortium.wait_for_state(0, "voting");
}

#[test]
fn hung_login_blocks_no_key_of_another_module() {
    let mut consortium = HsmConsortium::create(4);
    add_unused_voting_key(&consortium);
    let (workspace, key_path) = (&consortium.workspace, "banks/B001ZZT0/keys/voting.key");
    fs::copy(SOFTHSM_MODULE, workspace.get_path("healthy.so")).unwrap();
    // Its PIN file appears only once the other login hangs.
    let key =
        workspace.read_file(key_path).replace("faulty.so", "healthy.so").replace("/pin\"", "/late-pin\"");
    workspace.write_file(key_path, key);
    workspace.write_file("fault", "login");
    workspace.write_file("fault.logins", "");
    consortium.start_all();
    consortium.wait_for_log("fault.logins", ".");
    fs::hard_link(consortium.workspace.get_path("pin"), consortium.workspace.get_path("late-pin")).unwrap();
    consortium.wait_for_state(0, "voting");
}

#[test]
fn payment_waits_for_its_hsm_and_a_wrong_pin_is_tried_once() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let workspace = &consortium.workspace;
    workspace.write_file("fault", "wrong");
    let payment = workspace.build_payment(&get_config(0), "submit");
    assert_eq!(workspace.run_failing(&payment, "the signature is not valid").exit_code, 5);
    workspace.write_file("fault", "");
    workspace.settle_payment(0, "submit");

    let (token_directory, hidden_directory) =
        (&consortium.token_directories[1], workspace.get_path("hidden"));
    fs::rename(token_directory, &hidden_directory).unwrap();
    let opening_balance = workspace.get_balance(1);
    let gateway = consortium.start_gateway();
    assert_eq!(gateway.post_payment("gateway", 0), "pending");
    consortium.wait_for_log("gateway.log", "0 tokens have this label");

    let key_path = "banks/B001ZZT0/keys/payment.key";
    drop(gateway);
    meridel_keystore::create_private_file(&workspace.get_path("other-pin"), b"incorrect").unwrap();
    workspace.write_file(key_path, workspace.read_file(key_path).replace("/pin\"", "/other-pin\""));
    fs::remove_file(workspace.get_path("banks/B001ZZT0/gateway.token")).unwrap();
    fs::rename(&hidden_directory, token_directory).unwrap();
    workspace.write_file("fault.logins", "");
    let gateway = consortium.start_gateway();
    consortium.wait_for_log("gateway.log", "the PIN is incorrect");
    // Two probes fall into this wait.
    assert_eq!(gateway.post_payment("gateway", 2500), "pending");
    assert_eq!(workspace.read_file("fault.logins").len(), 1);
    workspace.write_file("other-pin", workspace.read_file("pin"));
    wait_until(|| gateway.post_payment("gateway", 5000) == "settled");
    assert_eq!(workspace.get_balance(1), opening_balance + 1000);
}

#[test]
fn exit_handler_of_a_module_changes_no_exit_code() {
    let mut consortium = HsmConsortium::create(4);
    consortium.start_all();
    consortium.wait_for_state(0, "voting");
    for fault in ["exit", "close"] {
        consortium.workspace.write_file("fault", fault);
        consortium.workspace.settle_payment(0, fault);
    }
    consortium.stop_node(0);
}
