//! A member that runs no node.

use serde_json::Value;

use crate::harness::{Workspace, get_bank, get_config};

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
