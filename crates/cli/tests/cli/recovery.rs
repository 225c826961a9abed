use meridel_devnet::{Devnet, DevnetOptions};
use serde_json::json;

use crate::{
    governance::{install_key, restart_node, rotate_key},
    harness::{OPENING_BALANCE, PROGRAM, READY_TIMEOUT, Workspace, get_bank, get_config, wait_until},
};

#[test]
fn node_is_restored_from_an_online_backup() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let node_config = "--node-config banks/B004ZZT0/node.toml";
    workspace.settle_payment(3, "before");
    workspace.run_json(&format!("backup {node_config} --output-directory backup"));
    workspace.run_failing(&format!("backup {node_config} --output-directory backup"), "not empty");
    workspace.settle_payment(3, "after");
    let restore = format!("restore {node_config} --backup-directory backup");
    workspace.run_failing(&restore, "not empty");

    devnet.get_node(2).wipe_disk().unwrap();
    workspace.run_failing(
        "restore --node-config banks/B003ZZT0/node.toml --backup-directory backup",
        "data of B004ZZT0",
    );
    devnet.get_node(2).start().unwrap();
    devnet.get_node(2).wait_for_status(READY_TIMEOUT, |status| status.data_loss_id.is_none()).unwrap();

    devnet.get_node(3).wipe_disk().unwrap();
    workspace.run_json(&restore);
    devnet.get_node(3).start().unwrap();
    let status = workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(3)));
    assert_eq!(status["ledger_size"], 2);
    assert_eq!(
        workspace.run_json(&format!("doctor {} {node_config} --verify-data", get_config(3)))["healthy"],
        true
    );
}

#[test]
fn recovery_order_resumes_a_cluster_that_lost_more_than_f_disks() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let propose = format!("recovery propose {} --output order.json", get_config(0));
    workspace.settle_payment(0, "before");
    workspace.run_failing(&propose, "no order is needed");
    devnet.kill_all();
    [2, 3].into_iter().for_each(|index| devnet.get_node(index).wipe_disk().unwrap());
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    for node in devnet.get_nodes() {
        node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    }
    workspace.run_failing(&format!("status {} --timeout-s 1", get_config(0)), "no verified answer");

    workspace.run_failing(&format!("{propose} --bank B003ZZT0 --bank B004ZZT0"), "allow at most 1");
    workspace.run_failing(&format!("{propose} --bank B001ZZT0"), "data loss mark");
    let order = workspace.run_json(&format!("{propose} --bank B003ZZT0"));
    assert_eq!((&order["banks"], &order["tolerated_liar_count"]), (&json!(["B003ZZT0"]), &json!(0)));
    let automatic = workspace.run_json(&propose.replace("order.json", "automatic.json"));
    assert_eq!(automatic["banks"].as_array().unwrap().len(), 1);

    // A firewall can leave the proposer only the node that the order names.
    let stream = &devnet.get_node(2).get_member().addresses.stream;
    let config = format!(
        "genesis = \"genesis.json\"\nbank = \"B003ZZT0\"\n[[nodes]]\nbank = \"B003ZZT0\"\nstream = \"{stream}\"\n"
    );
    workspace.write_file("one-node.toml", config);
    let same_order =
        workspace.run_json("recovery propose --config one-node.toml --bank B003ZZT0 --output same.json");
    assert_eq!(same_order["digest"], order["digest"]);

    let files = workspace.approve_file("recovery", "order.json", 0..3);
    let (too_few, _) = files.rsplit_once(' ').unwrap();
    workspace.run_failing(&format!("recovery apply {} {too_few}", get_config(2)), "insufficient_approvals");
    workspace.run_text(&format!("recovery apply {} {files}", get_config(2)));
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    assert_eq!(workspace.settle_payment(0, "before")["position"], 0);
    workspace.settle_payment(3, "after");
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 2000);

    devnet.get_node(2).kill();
    for command in [format!("recovery apply {files}"), "flag raise B002ZZT0".into()] {
        let command = format!("{command} {} --timeout-s 1", get_config(2));
        assert_eq!(workspace.run_failing(&command, "no verified answer").exit_code, 5, "{command}");
    }
}

#[test]
fn recovery_order_for_two_voters_is_applied_one_after_the_other() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(6);
    // With bank 0 down, every certificate holds the votes of the banks that lose their disks.
    devnet.get_node(0).kill();
    workspace.settle_payment(0, "before");
    for index in 3..6 {
        devnet.get_node(index).wipe_disk().unwrap();
    }
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    for node in devnet.get_nodes() {
        node.wait_for_status(READY_TIMEOUT, |status| status.ledger_size == 1).unwrap();
    }
    let order = workspace.run_json(&format!("recovery propose {} --output order.json", get_config(1)));
    assert_eq!(
        (&order["banks"], &order["tolerated_liar_count"]),
        (&json!(["B004ZZT0", "B005ZZT0"]), &json!(1))
    );
    let files = workspace.approve_file("recovery", "order.json", 0..5);
    for index in [3, 4] {
        workspace.run_text(&format!("recovery apply {} {files}", get_config(index)));
    }
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    assert_eq!(workspace.settle_payment(5, "after")["position"], 1);
}

#[test]
fn second_recovery_order_counts_the_voter_that_the_first_has_cleared() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    workspace.settle_payment(0, "before");
    devnet.kill_all();
    (2..5).for_each(|index| devnet.get_node(index).wipe_disk().unwrap());
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    for node in devnet.get_nodes() {
        node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    }
    let propose = format!("recovery propose {} --output", get_config(0));
    workspace.run_failing(&format!("{propose} first.json --bank B003ZZT0"), "a quorum needs 2");
    workspace.run_json(&format!("{propose} first.json --bank B003ZZT0 --bank B004ZZT0"));
    let files = workspace.approve_file("recovery", "first.json", 0..4);
    workspace.run_text(&format!("recovery apply {} {files}", get_config(2)));

    workspace
        .run_failing(&format!("{propose} second.json --bank B004ZZT0 --bank B005ZZT0"), "allow at most 2");
    let order = workspace.run_json(&format!("{propose} second.json --bank B005ZZT0"));
    assert_eq!((&order["cleared_banks"], &order["tolerated_liar_count"]), (&json!(["B003ZZT0"]), &json!(0)));
    let files = workspace.approve_file("recovery", "second.json", 0..4);
    workspace.run_text(&format!("recovery apply {} {files}", get_config(4)));
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    assert_eq!(workspace.settle_payment(0, "after")["position"], 1);
}

#[test]
fn recovery_order_resumes_a_cluster_in_which_all_but_f_plus_1_disks_come_from_backups() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    let get_node_config = |index| format!("--node-config banks/{}/node.toml", get_bank(index));
    workspace.settle_payment(0, "before");
    for index in 2..5 {
        workspace.run_json(&format!("backup {} --output-directory backup-{index}", get_node_config(index)));
    }
    let position = workspace.settle_payment(0, "after-backups")["position"].take();
    devnet.kill_all();
    for index in 2..5 {
        devnet.get_node(index).wipe_disk().unwrap();
        workspace.run_json(&format!("restore {} --backup-directory backup-{index}", get_node_config(index)));
    }
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    for node in devnet.get_nodes() {
        node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    }
    let order = workspace.run_json(&format!("recovery propose {} --output order.json", get_config(0)));
    let files = workspace.approve_file("recovery", "order.json", 0..4);
    for index in (2..5).filter(|index| order["banks"].as_array().unwrap().contains(&json!(get_bank(*index))))
    {
        workspace.run_text(&format!("recovery apply {} {files}", get_config(index)));
    }
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    assert_eq!(workspace.settle_payment(0, "after-backups")["position"], position);
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 2000);
}

#[test]
fn empty_disk_rejoins_by_the_advice_of_doctor_after_all_peers_changed_their_transport_keys() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    for index in 1..4 {
        workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, index, "transport")));
        install_key(&workspace, index, "transport");
        restart_node(&workspace, &devnet, index);
    }
    let node = devnet.get_node(0);
    node.wipe_disk().unwrap();
    node.start().unwrap();
    node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    let report = workspace.run_failing(&format!("doctor {}", get_config(0)), "checks failed").json;
    assert!(report.to_string().contains("`meridel members --bootstrap`"), "{report}");

    let sections = workspace.run_text(&format!("members {} --bootstrap", get_config(1)));
    let path = format!("banks/{}/node.toml", get_bank(0));
    workspace.write_file(&path, workspace.read_file(&path) + "\n" + &sections);
    restart_node(&workspace, &devnet, 0);
    assert_eq!(node.fetch_status().unwrap().epoch, 3);
}

#[test]
fn voter_without_its_voting_key_is_not_ready() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 3, "voting")));
    devnet.get_node(3).wait_for_status(READY_TIMEOUT, |status| status.epoch == 1).unwrap();
    workspace.run_failing(&format!("node-status {} --wait --timeout-s 10", get_config(3)), "voting key");
}

#[test]
fn recovery_needs_no_quorum_to_find_the_nodes_after_a_rotation_of_transport_keys() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    for index in 2..4 {
        workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, index, "transport")));
        install_key(&workspace, index, "transport");
        restart_node(&workspace, &devnet, index);
    }
    (0..2).for_each(|index| devnet.get_node(index).wipe_disk().unwrap());
    std::fs::remove_dir_all(workspace.get_path("banks/B001ZZT0/client-state")).unwrap();
    let sections = workspace.run_text(&format!("members {} --bootstrap --timeout-s 2", get_config(0)));
    for index in 0..2 {
        let path = format!("banks/{}/node.toml", get_bank(index));
        workspace.write_file(&path, workspace.read_file(&path) + "\n" + &sections);
        devnet.get_node(index).start().unwrap();
        devnet.get_node(index).wait_for_status(READY_TIMEOUT, |status| status.epoch == 2).unwrap();
    }
    workspace.run_json(&format!("recovery propose {} --bank B001ZZT0 --output order.json", get_config(0)));
    let files = workspace.approve_file("recovery", "order.json", 0..3);
    workspace.run_text(&format!("recovery apply {} {files}", get_config(0)));
    assert_eq!(workspace.settle_payment(2, "after")["position"], 2);
}

#[test]
fn an_order_does_not_count_on_a_voter_without_its_voting_key() {
    let workspace = Workspace::new();
    let options = DevnetOptions { fault_bound: Some(2), ..DevnetOptions::with_voter_count(7) };
    let devnet = Devnet::create(&workspace.get_path(""), &options).unwrap();
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    workspace.settle_payment(3, "before");
    (0..3).for_each(|index| devnet.get_node(index).wipe_disk().unwrap());
    for index in [0, 6] {
        devnet.get_node(index).kill();
        rotate_key(&workspace, index, "voting");
        install_key(&workspace, index, "voting");
    }
    for index in [0, 1, 2, 6] {
        devnet.get_node(index).start().unwrap();
        devnet.get_node(index).wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    }
    workspace.run_json(&format!("recovery propose {} --bank B001ZZT0 --output named.json", get_config(3)));
    let files = workspace.approve_file("recovery", "named.json", 0..5);
    workspace.run_failing(
        &format!("recovery apply {} {files} --timeout-s 5", get_config(0)),
        "voting key in force",
    );
    let order = workspace.run_json(&format!("recovery propose {} --output order.json", get_config(3)));
    assert_eq!(order["banks"], json!(["B002ZZT0", "B003ZZT0"]));
    let files = workspace.approve_file("recovery", "order.json", 0..5);
    for index in 1..3 {
        wait_until(|| {
            workspace.run_command(&format!("recovery apply {} {files}", get_config(index)));
            devnet.get_node(index).fetch_status().is_ok_and(|status| status.data_loss_id.is_none())
        });
    }
    assert_eq!(workspace.settle_payment(3, "after")["position"], 1);
}

#[test]
fn doctor_compares_keys_with_the_newest_certified_record_without_a_quorum() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 0, "payment")));
    (2..4).for_each(|index| devnet.get_node(index).kill());
    let run_doctor = || {
        _ = std::fs::remove_dir_all(workspace.get_path("banks/B001ZZT0/client-state"));
        String::from_utf8(workspace.run_command(&format!("doctor {}", get_config(0))).stdout).unwrap()
    };
    wait_until(|| run_doctor().contains("error   client_keys"));
    install_key(&workspace, 0, "payment");
    wait_until(|| run_doctor().contains("ok      client_keys"));
}

#[test]
fn a_recovering_node_returns_the_receipt_of_an_executed_motion() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let [executed, unexecuted] = [0, 1].map(|_| {
        format!("motion submit {} {}", get_config(0), workspace.prepare_motion("fund B002ZZT0 EUR 1", 3))
    });
    workspace.run_json(&executed);
    workspace.settle_payment(0, "later");
    (0..4).for_each(|index| _ = devnet.get_node(index).stop().unwrap());
    devnet.get_node(0).start().unwrap();
    devnet.get_node(0).wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    assert_eq!(workspace.run_json(&executed)["position"], 0);
    assert_eq!(workspace.run_failing(&format!("{unexecuted} --timeout-s 1"), "at most once").exit_code, 5);
}
