use std::{fs, process::Stdio};

use serde_json::json;

use crate::{
    harness::{Workspace, get_bank, get_config},
    lifecycle::ChildGuard,
};

const ACCOUNT_ROWS: [&str; 3] = ["B001ZZT0,EUR,1000.00,50", "b002zzt0xxx,eur,0,0", "B002ZZT0,JPY,-5,5"];

fn generate_keys(workspace: &Workspace, index: usize, port: &str) {
    let bank = get_bank(index);
    workspace.run_json(&format!(
        "keys generate --bank {bank} --directory banks/{bank} --host localhost --base-port {port}"
    ));
}

fn build_genesis_command(workspace: &Workspace, indexes: &[usize], rows: &[&str], output: &str) -> String {
    workspace.write_file(
        "accounts.csv",
        format!("\u{feff}Bank,currency,balance,credit_limit\r\n{}\r\n", rows.join("\r\n")),
    );
    let members: Vec<_> =
        indexes.iter().map(|&index| format!("banks/{}/member.json", get_bank(index))).collect();
    format!("genesis create --name test --accounts accounts.csv --output {output} {}", members.join(" "))
}

#[test]
fn genesis_does_not_depend_on_order_and_refuses_bad_input() {
    let workspace = Workspace::new();
    (0..5).for_each(|index| generate_keys(&workspace, index, "7400"));
    workspace
        .run_failing("keys generate --bank B001ZZT0 --directory banks/B001ZZT0 --host a", "not overwritten");
    workspace.run_failing("keys generate --bank B009ZZT0 --directory other --host a:1", "without a port");
    let first =
        workspace.run_json(&build_genesis_command(&workspace, &[0, 1, 2, 3, 4], &ACCOUNT_ROWS, "a.json"));
    let reversed: Vec<_> = ACCOUNT_ROWS.into_iter().rev().collect();
    workspace.run_json(&build_genesis_command(&workspace, &[3, 0, 4, 2, 1], &reversed, "b.json"));
    assert_eq!(workspace.read_file("a.json"), workspace.read_file("b.json"));
    assert_eq!(
        (&first["exclusions_left"], &first["opening_totals"]),
        (&json!(1), &json!(["1000.00 EUR", "-5 JPY"]))
    );
    assert_eq!(workspace.run_json("genesis inspect b.json"), first);

    let expect_refusal = |indexes: &[usize], rows: &[&str], cause| {
        workspace.run_failing(&build_genesis_command(&workspace, indexes, rows, "c.json"), cause);
    };
    expect_refusal(&[0, 1, 2], &ACCOUNT_ROWS, "needs 4");
    expect_refusal(&[0, 1, 2, 2], &ACCOUNT_ROWS, "two member files name B003ZZT0");
    expect_refusal(&[0, 1, 2, 3], &["B001ZZT0,EUR,1.000,0"], "B001ZZT0,EUR,1.000");
    expect_refusal(&[0, 1, 2, 3], &["B005ZZT0,EUR,1,0"], "B005ZZT0");
    let wrong_fingerprint = "0".repeat(64);
    workspace.run_failing(
        &format!("init --directory banks/B001ZZT0 --genesis a.json --fingerprint {wrong_fingerprint}"),
        "fingerprint",
    );
}

#[test]
fn ceremony_yields_a_cluster_that_settles_over_tls() {
    // A cluster that is never started reserves the ports.
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let reserved = port_workspace.create_cluster(4);
    for (index, node) in reserved.get_nodes().iter().enumerate() {
        generate_keys(&workspace, index, node.get_member().addresses.peer.rsplit_once(':').unwrap().1);
    }
    let genesis =
        workspace.run_json(&build_genesis_command(&workspace, &[0, 1, 2, 3], &ACCOUNT_ROWS, "genesis.json"));
    let start_node = |index| {
        let mut command =
            workspace.build_command(&format!("node --config banks/{}/node.toml", get_bank(index)));
        ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    };
    let initialize_node = |index| {
        let (directory, fingerprint) =
            (format!("banks/{}", get_bank(index)), genesis["fingerprint"].as_str().unwrap());
        let initialize =
            format!("init --directory {directory} --genesis genesis.json --fingerprint {fingerprint}");
        workspace.run_json(&initialize);
        workspace.run_failing(&initialize, "initialised once");
        let (node_path, client_path) = (format!("{directory}/node.toml"), format!("{directory}/client.toml"));
        workspace.write_file(
            &node_path,
            workspace.read_file(&node_path).replace("protect_loopback = false", "protect_loopback = true"),
        );
        workspace.write_file(&client_path, workspace.read_file(&client_path) + "protect_loopback = true\n");
        start_node(index)
    };
    let mut nodes = [0, 1, 2, 3].map(initialize_node);
    workspace.run_text(&format!("node-status {} --wait --timeout-s 120", get_config(0)));
    workspace.settle_payment(0, "first");
    assert_eq!(workspace.get_balance(1), 1000);
    let report =
        workspace.run_json(&format!("doctor {} --node-config banks/B001ZZT0/node.toml", get_config(0)));
    assert!(report.to_string().contains("move it to an offline machine"), "{report}");

    // The client of bank 3 has seen no epoch since its node's transport key was replaced.
    let outputs = "--key-output transport.key --public-output transport.json";
    workspace
        .run_text(&format!("keys rotate --bank B004ZZT0 --role transport --genesis genesis.json {outputs}"));
    workspace.pass_motion("replace-key transport.json");
    nodes[3].0.kill().unwrap();
    nodes[3].0.wait().unwrap();
    fs::rename(workspace.get_path("transport.key"), workspace.get_path("banks/B004ZZT0/keys/transport.key"))
        .unwrap();
    nodes[3] = start_node(3);
    assert_eq!(
        workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(3)))["bank"],
        "B004ZZT0"
    );

    let path = "banks/B001ZZT0/client.toml";
    workspace.write_file(path, workspace.read_file(path).replace("protect_loopback = true", ""));
    workspace.run_failing(&format!("status {} --timeout-s 1", get_config(0)), "no verified answer");
}

#[test]
fn client_of_a_bank_that_joins_later_knows_its_own_node() {
    let workspace = Workspace::new();
    let _stopped_founders = workspace.create_cluster(4);
    let fingerprint =
        meridel_keystore::read_genesis(&workspace.get_path("genesis.json")).unwrap().compute_chain_id();
    workspace.run_json("keys generate --bank B009ZZT0 --directory new --host localhost --base-port 7400");
    workspace.run_json(&format!("init --directory new --genesis genesis.json --fingerprint {fingerprint}"));
    let nodes = meridel_client::Client::from_config_file(&workspace.get_path("new/client.toml"))
        .unwrap()
        .list_nodes();
    assert_eq!((nodes.len(), nodes[0].stream.as_str()), (5, "127.0.0.1:7401"));
}

#[test]
fn keys_found_a_chain_only_once_also_if_an_earlier_release_left_no_record() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let (node, chain_id) = (devnet.get_node(0), devnet.get_genesis().compute_chain_id());
    let record_path = node.get_key_directory().join(format!("founded-{chain_id}"));
    let initialize =
        format!("init --directory banks/B001ZZT0 --genesis genesis.json --fingerprint {chain_id}");
    let remove_node = || {
        node.kill();
        for name in ["node.toml", "client.toml", "genesis.json", "keys/operator.token"] {
            let _ = fs::remove_file(node.get_directory().join(name));
        }
        fs::remove_dir_all(node.get_data_directory()).unwrap();
    };
    // Like an earlier release, a devnet has no record until its node starts.
    let doctor = format!("doctor {} --node-config banks/B001ZZT0/node.toml", get_config(0));
    let run_doctor = || String::from_utf8(workspace.run_command(&doctor).stdout).unwrap();
    let report = run_doctor();
    assert!(report.contains("ok      founding") && report.contains("warning time_zone"), "{report}");
    fs::remove_file(&record_path).unwrap();
    assert!(run_doctor().contains(&format!("touch banks/B001ZZT0/keys/founded-{chain_id}")));
    workspace.run_failing(&initialize, "initialised once");
    remove_node();
    workspace.run_failing(&initialize, "already been used on chain");
    assert!(!node.get_data_directory().exists());

    fs::remove_file(&record_path).unwrap();
    workspace.run_text(&format!("{initialize} --business-time-zone America/New_York"));
    let report = run_doctor();
    assert!(report.contains("ok      time_zone: business_time_zone is America/New_York"), "{report}");
    remove_node();
    workspace.run_failing(&initialize, "already been used on chain");
    let renamed =
        workspace.run_json(&build_genesis_command(&workspace, &[0, 1, 2, 3], &ACCOUNT_ROWS, "new.json"));
    let fingerprint = renamed["fingerprint"].as_str().unwrap();
    workspace
        .run_text(&format!("init --directory banks/B001ZZT0 --genesis new.json --fingerprint {fingerprint}"));
}

#[test]
fn failed_init_can_be_repeated() {
    let workspace = Workspace::new();
    let fingerprint = workspace.create_cluster(4).get_genesis().compute_chain_id();
    workspace.run_json("keys generate --bank B009ZZT0 --directory new --host localhost --base-port 7400");
    let initialize = format!("init --directory new --genesis genesis.json --fingerprint {fingerprint}");
    workspace.write_file("new/data", "not a directory");
    workspace.run_failing(&initialize, "cannot initialise");
    fs::remove_file(workspace.get_path("new/data")).unwrap();
    workspace.run_json(&initialize);
}
