//! A member that runs no node.

use serde_json::Value;

use crate::{
    failover::start_node,
    harness::{Workspace, get_bank, get_config, wait_until},
};

const BANK: &str = "SMALDEFF";
const CONFIG: &str = "--config small/client.toml";

#[test]
fn a_member_without_a_node_pays_and_reads_through_other_nodes_and_is_nobodys_peer() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let output = workspace.run_command(&format!("keys generate --bank {BANK} --directory small"));
    assert_eq!(output.status.code(), Some(2), "a bank needs --host or --no-node");
    workspace.run_json(&format!("keys generate --bank {BANK} --directory small --no-node"));
    let fingerprint = devnet.get_genesis().compute_chain_id();
    let init = format!(
        "init --directory small --genesis genesis.json --fingerprint {fingerprint} --business-time-zone UTC"
    );
    workspace.run_json(&init);
    workspace.run_failing(&init, "already exists");
    assert!(!workspace.get_path("small/node.toml").exists());
    workspace.run_failing(
        "motion propose --genesis genesis.json --output admit.json admit small/member.json",
        "a voter needs a node",
    );
    workspace.pass_motion("register small/member.json");
    workspace.pass_motion(&format!("fund {BANK} EUR 10.00"));

    workspace.write_file("small.csv", format!("creditor,currency,amount\n{},EUR,4.00\n", get_bank(1)));
    workspace.run_json(&format!("submit {CONFIG} small.csv --batch-id small-1 --date {}", workspace.date));
    assert!(workspace.run_text(&format!("balance {CONFIG} --currency EUR")).contains("6.00"));
    assert!(workspace.run_text(&format!("members {CONFIG}")).contains("no node"));
    assert!(!workspace.run_text(&format!("members {CONFIG} --bootstrap")).contains(BANK));
    workspace.run_json(&format!("audit {CONFIG}"));

    let report = workspace.run_json(&format!("doctor {CONFIG}"));
    let is_ok = |check: &Value| check["level"] == "ok" || check["name"] == "ledger";
    assert!(report["checks"].as_array().unwrap().iter().all(is_ok), "{report}");
    assert!(!workspace.run_json(&format!("doctor {}", get_config(0))).to_string().contains(BANK));
    assert_eq!(
        workspace.run_json(&format!("node-status {}", get_config(0)))["peers"].as_array().unwrap().len(),
        3
    );
}

#[test]
fn a_member_without_a_node_adds_one_and_is_admitted() {
    add_node_and_admit(&[]);
}

#[test]
fn a_member_that_has_rotated_its_keys_adds_a_node_and_is_admitted() {
    add_node_and_admit(&["transport", "payment", "voting"]);
}

fn add_node_and_admit(rotated_roles: &[&str]) {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    let port = port_owner.get_node(0).read_config().unwrap().network.listen.port();
    let fingerprint = devnet.get_genesis().compute_chain_id();
    let init = format!("init --directory small --genesis genesis.json --fingerprint {fingerprint}");
    workspace.run_json(&format!("keys generate --bank {BANK} --directory small --no-node"));
    workspace.run_json(&format!("{init} --business-time-zone Europe/Berlin"));
    workspace.pass_motion("register small/member.json");
    workspace.run_json(&format!("members {CONFIG}"));
    workspace.run_failing(&init, "pass --host");
    for role in rotated_roles {
        let outputs = format!("--key-output new.key --public-output {role}.json");
        workspace
            .run_json(&format!("keys rotate --bank {BANK} --role {role} --genesis genesis.json {outputs}"));
        workspace.pass_motion(&format!("replace-key {role}.json"));
        let key_path = workspace.get_path(&format!("small/keys/{role}.key"));
        std::fs::rename(workspace.get_path("new.key"), key_path).unwrap();
    }

    let addresses = format!("--host 127.0.0.1 --base-port {port}");
    let [client_config, member] =
        ["small/client.toml", "small/member.json"].map(|name| workspace.read_file(name));
    workspace.run_failing(&format!("{init} {addresses} --business-time-zone UTC"), "Europe/Berlin");
    assert_eq!(workspace.read_file("small/member.json"), member);
    workspace.run_json(&format!("{init} {addresses}"));
    assert_eq!(
        workspace.read_file("small/client.toml"),
        format!("operator_token = \"keys/operator.token\"\n{client_config}")
    );
    workspace.run_failing(&format!("{init} {addresses}"), "initialised once");
    workspace.run_failing(&format!("{init} --host other.example"), "already has a node");

    let _node = start_node(&workspace, "small");
    workspace.pass_motion(&format!("change-addresses {BANK} {addresses}"));
    let wait_for_node = format!("node-status {CONFIG} --wait --timeout-s 120");
    let status = workspace.run_json(&wait_for_node);
    assert_eq!((status["bank"].as_str(), status["phase"].as_str()), (Some(BANK), Some("observing")));
    workspace.pass_motion("admit small/member.json");
    wait_until(|| workspace.run_json(&wait_for_node)["phase"] == "voting");
}
