//! `meridel index`, and the commands that answer from it.

use std::{fs, thread};

use serde_json::{Value, json};

use crate::harness::{Workspace, get_config};

fn list_positions(lookup: &Value) -> Vec<u64> {
    lookup["transfers"].as_array().unwrap().iter().map(|found| found["position"].as_u64().unwrap()).collect()
}

#[test]
fn commands_share_the_index_repair_it_and_use_it_without_a_quorum() {
    let workspace = Workspace::new();
    let (devnet, config, date) = (workspace.start_cluster(4), get_config(1), workspace.date);
    workspace.write_file("a.csv", "creditor,currency,amount,reference\nB002ZZT0,USD,1.00,INV-1\nB002ZZT0,EUR,2.00,INV-2\nB002ZZT0,USD,3.00,\n");
    workspace.run_json(&format!("submit {} a.csv --batch-id A --date {date}", get_config(0)));
    let lookup = format!("lookup {config} --batch-id A");
    thread::scope(|scope| {
        let wait =
            scope.spawn(|| workspace.run_json(&format!("feed {config} --cursor 1 --credits --wait-s 60")));
        (0..4).for_each(|_| {
            _ = scope.spawn(|| assert_eq!(list_positions(&workspace.run_json(&lookup)), [0; 3]))
        });
        workspace.settle_payment(2, "B");
        assert_eq!(wait.join().unwrap()["movements"][0]["batch_id"], "B");
    });
    let found = workspace.run_json(&format!("lookup {config} --reference INV-2"));
    assert_eq!((&found["transfers"][0]["amount"], &found["complete"]), (&json!(200), &json!(true)));
    assert_eq!(workspace.run_command(&format!("{lookup} --reference INV-2")).status.code(), Some(2));
    let indexed_feed = workspace.run_json(&format!("feed {config}"));
    assert_eq!(indexed_feed, workspace.run_json(&format!("feed {} --bank B002ZZT0", get_config(0))));

    let status = workspace.run_json(&format!("index {config} --verify"));
    assert_eq!((&status["entry_count"], &status["replaced_segment_count"]), (&json!(2), &json!(0)));
    for file in fs::read_dir(workspace.get_path(status["directory"].as_str().unwrap())).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes[12] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(
        workspace.run_json(&format!("index {config} --verify"))["replaced_segment_count"],
        status["segment_count"]
    );

    let stateless =
        workspace.read_file("banks/B002ZZT0/client.toml").replace("state_directory", "# state_directory");
    workspace.write_file("banks/B002ZZT0/stateless.toml", stateless);
    let stateless = "--config banks/B002ZZT0/stateless.toml";
    assert_eq!(list_positions(&workspace.run_json(&format!("lookup {stateless} --batch-id B"))), [1]);
    workspace.run_failing(&format!("index {stateless}"), "no state_directory");

    devnet.get_nodes()[2..].iter().for_each(|node| _ = node.stop().unwrap());
    assert_eq!(
        workspace.run_failing(&format!("{lookup} --timeout-s 1"), "no verified answer").json["error"]["code"],
        "unknown"
    );
    assert!(workspace.run_text(&format!("{lookup} --allow-stale")).contains("3 (not fresh"));
    let stale_feed = workspace.run_json(&format!("feed {config} --allow-stale"));
    assert_eq!(
        (&stale_feed["movements"], &stale_feed["complete"]),
        (&indexed_feed["movements"], &json!(false))
    );
    let statement = workspace.run_json(&format!(
        "statement {config} --currency USD --from {date} --to 2100-01-01 --output s --allow-stale"
    ));
    assert_eq!((&statement["credit_sum"], &statement["is_final"]), (&json!(400), &json!(false)));
}
