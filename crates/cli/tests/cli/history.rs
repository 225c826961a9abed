//! The history survives replaced and damaged disks.

use std::{fs, os::unix::fs::FileExt};

use meridel_devnet::{Devnet, Node, ShiftedClock};
use meridel_storage::read_store_summary;
use meridel_types::{
    DAY_MS, Date,
    api::{MemberState, NodePhase, NodeStatus},
};

use crate::{
    governance::{install_key, restart_node, rotate_key},
    harness::{PROGRAM, READY_TIMEOUT, Workspace, get_bank, get_config, wait_until},
};

const OLD_BATCH_COUNT: u64 = 8;

/// Returns a stopped cluster whose history has many pages from ten days ago, and one recent batch.
fn create_old_cluster(workspace: &Workspace) -> Devnet {
    let devnet = workspace.create_cluster(4);
    let today = ShiftedClock::build(&workspace.get_path(".")).unwrap();
    let start_nodes = |clock: &ShiftedClock| {
        devnet.kill_all();
        devnet.get_nodes().iter().for_each(|node| node.set_clock(clock));
        devnet.start_all(PROGRAM.as_ref()).unwrap();
        devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    };
    for node in devnet.get_nodes() {
        let update = node.update_config(|config| {
            (config.replica.snapshot_distance, config.storage.checkpoint_interval_bytes) = (2, 4096)
        });
        update.unwrap();
    }
    let past = today.add_offset(-10 * DAY_MS as i64 / 1000);
    start_nodes(&past);
    let row = format!("B002ZZT0,EUR,0.01,{}\n", "r".repeat(100));
    workspace.write_file("old.csv", format!("creditor,currency,amount,reference\n{}", row.repeat(200)));
    let date = Date::from_unix_ms(past.get_unix_ms());
    for index in 0..OLD_BATCH_COUNT {
        let mut command = workspace
            .build_command(&format!("submit {} old.csv --batch-id {index} --date {date}", get_config(0)));
        past.apply_to_command(&mut command);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    start_nodes(&today);
    workspace.settle_payment(0, "recent");
    for node in devnet.get_nodes() {
        node.wait_for_status(READY_TIMEOUT, |status| status.ledger_size > OLD_BATCH_COUNT).unwrap();
    }
    devnet.get_nodes().iter().for_each(|node| _ = node.stop().unwrap());
    devnet
}

const ENTRY_FILE: &str = "history/entries-000000000000";

fn read_entry_file(node: &Node) -> Vec<u8> {
    fs::read(node.get_data_directory().join(ENTRY_FILE)).unwrap()
}

/// A second call undoes the first.
fn flip_bit(node: &Node, page: usize) {
    let offset = 4096 * page + 9;
    let file = fs::File::options().write(true).open(node.get_data_directory().join(ENTRY_FILE)).unwrap();
    file.write_all_at(&[read_entry_file(node)[offset] ^ 1], offset as u64).unwrap();
}

fn is_probe_passing(node: &Node) -> bool {
    let agent =
        ureq::Agent::from(ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build());
    agent.get(format!("http://{}/readyz", node.get_member().addresses.http)).call().unwrap().status() == 200
}

#[test]
fn no_command_or_probe_passes_before_a_replaced_disk_is_a_full_copy() {
    let workspace = Workspace::new();
    let devnet = create_old_cluster(&workspace);
    let (node, config, node_config) =
        (devnet.get_node(3), get_config(3), "--node-config banks/B004ZZT0/node.toml");
    // Nobody can supply the first entry.
    (0..3).for_each(|index| flip_bit(devnet.get_node(index), 1));
    node.wipe_disk().unwrap();
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    let status = node.wait_for_status(READY_TIMEOUT, |status| {
        (status.phase, status.data_loss_id, status.full_copy_count) == (NodePhase::Voting, None, 0)
    });
    assert!(status.unwrap().missing_entry_count > 0);
    workspace.run_failing(&format!("node-status {config} --wait --timeout-s 10"), "no full copy");
    assert!(!is_probe_passing(node));
    let doctor = format!("doctor {config} {node_config} --verify-data");
    wait_until(|| {
        let checks = workspace.run_failing(&doctor, "checks failed").json["checks"].take();
        let errors = checks.as_array().unwrap().iter().filter(|check| check["level"] == "error");
        errors.map(|check| &check["name"]).eq(["own_node", "history_copies", "data"])
    });
    workspace.run_failing(&format!("backup {node_config} --output-directory backup"), "no full copy");

    flip_bit(devnet.get_node(0), 1);
    for (index, node) in devnet.get_nodes().iter().enumerate().rev() {
        if index < 3 {
            node.wipe_disk().unwrap();
            node.start().unwrap();
        }
        workspace.run_text(&format!("node-status {} --wait --timeout-s 120", get_config(index)));
        assert!(is_probe_passing(node));
    }
    assert_eq!(workspace.run_json(&doctor)["healthy"], true);
    assert_eq!(workspace.run_json(&format!("audit {config}"))["counts"]["batch_count"], OLD_BATCH_COUNT + 1);
}

#[test]
fn intact_nodes_that_restart_without_a_quorum_are_backed_up_and_not_called_incomplete() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let node_config = "--node-config banks/B001ZZT0/node.toml";
    workspace.settle_payment(0, "before");
    devnet.get_node(0).wait_for_status(READY_TIMEOUT, |status| status.ledger_size == 1).unwrap();
    (0..4).for_each(|index| _ = devnet.get_node(index).stop().unwrap());
    (0..2).for_each(|index| devnet.get_node(index).start().unwrap());
    let is_peer_starting = |status: &NodeStatus| status.peers[0].state == MemberState::Recovering;
    devnet.get_node(0).wait_for_status(READY_TIMEOUT, is_peer_starting).unwrap();
    workspace.run_json(&format!("backup {node_config} --output-directory backup"));

    let doctor = format!("doctor {} {node_config} --verify-data", get_config(0));
    let checks = workspace.run_failing(&doctor, "checks failed").json["checks"].take();
    let find_check =
        |name: &str| checks.as_array().unwrap().iter().find(|check| check["name"] == name).unwrap();
    assert_eq!(find_check("data")["level"], "ok");
    assert!(find_check("history_copies").to_string().contains("2 cannot tell"), "{checks}");
    assert!(!checks.to_string().contains("no full copy"), "{checks}");
}

#[test]
fn nodes_that_are_all_damaged_in_the_same_entries_repair_each_other_while_they_vote() {
    let workspace = Workspace::new();
    let devnet = create_old_cluster(&workspace);
    let original = read_entry_file(devnet.get_node(0));
    for (index, node) in devnet.get_nodes().iter().enumerate() {
        // Only one node holds each of pages 20 to 23.
        (20..24).filter(|page| *page != 20 + index).chain([index]).for_each(|page| flip_bit(node, page));
    }
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    for (index, node) in devnet.get_nodes().iter().enumerate() {
        let audit = format!("audit {} --node {}", get_config(index), node.get_bank());
        wait_until(|| {
            workspace.run_command(&audit).status.success()
                && read_entry_file(node)[..24 * 4096] == original[..24 * 4096]
        });
        let status = node.wait_for_status(READY_TIMEOUT, |status| status.missing_entry_count == 0).unwrap();
        assert_eq!(status.counters.get("data_losses"), None);
    }
    workspace.settle_payment(3, "after");
}

#[test]
fn an_audit_of_one_node_takes_no_page_from_another() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.settle_payment(0, "first");
    let audit = format!("audit {}", get_config(0));
    workspace.run_json(&format!("{audit} --node B004ZZT0"));
    devnet.get_node(3).kill();
    // A timeout of the fresh read names the other nodes too, and proves nothing.
    wait_until(|| {
        let stderr = workspace.run_failing(&format!("{audit} --node B004ZZT0 --timeout-s 2"), "").stderr;
        stderr.contains("B004ZZT0") && !stderr.contains("B001ZZT0")
    });
    workspace.run_json(&audit);
}

#[test]
fn backup_fails_on_an_emptied_node_and_on_a_gap_that_only_the_log_holds() {
    let workspace = Workspace::new();
    let devnet = create_old_cluster(&workspace);
    let (node, backup) =
        (devnet.get_node(3), "backup --node-config banks/B004ZZT0/node.toml --output-directory");
    (0..3).for_each(|index| flip_bit(devnet.get_node(index), 1));
    node.update_config(|config| config.storage = Default::default()).unwrap();
    node.wipe_disk().unwrap();
    node.start().unwrap();
    node.wait_for_status(READY_TIMEOUT, |_| true).unwrap();
    workspace.run_failing(&format!("{backup} empty"), "has lost data");

    devnet.start_all(PROGRAM.as_ref()).unwrap();
    node.wait_for_status(READY_TIMEOUT, |status| {
        (status.phase, status.data_loss_id) == (NodePhase::Voting, None)
    })
    .unwrap();
    workspace.run_failing(&format!("{backup} gap"), "no full copy");

    flip_bit(devnet.get_node(0), 1);
    workspace.run_text(&format!("node-status {} --wait --timeout-s 120", get_config(3)));
    workspace.run_json(&format!("{backup} full"));
}

#[test]
fn backup_fails_until_a_new_node_has_joined_the_ledger() {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let backup = "backup --node-config banks/B001ZZT0/node.toml --output-directory";
    workspace.run_failing(&format!("{backup} early"), "no full copy");
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    workspace.run_json(&format!("{backup} empty-ledger"));
}

/// The kind of log record from which a node learns of a motion.
#[derive(Clone, Copy, PartialEq)]
enum RecordKind {
    Block,
    Entries,
    Snapshot,
}

#[test]
fn suspended_replay_reaches_peers_whose_new_transport_keys_only_its_log_holds() {
    suspend_replay_after_rotations(RecordKind::Block);
}

#[test]
fn suspended_replay_finds_transport_keys_in_downloaded_entries() {
    suspend_replay_after_rotations(RecordKind::Entries);
}

#[test]
fn suspended_replay_finds_transport_keys_in_snapshots() {
    suspend_replay_after_rotations(RecordKind::Snapshot);
}

fn suspend_replay_after_rotations(kind: RecordKind) {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    for peer in &devnet.get_nodes()[1..] {
        let update = peer.update_config(|config| match kind {
            RecordKind::Block => {}
            // A page then holds only the first entry of an epoch.
            RecordKind::Entries => config.replica.target_block_bytes = 1024,
            RecordKind::Snapshot => config.replica.snapshot_distance = 1,
        });
        update.unwrap();
    }
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    let node = devnet.get_node(0);
    node.update_config(|config| config.storage.checkpoint_interval_bytes = 4096).unwrap();
    restart_node(&workspace, &devnet, 0);
    let row = format!("B002ZZT0,EUR,0.01,{}\n", "r".repeat(100));
    workspace.write_file("large.csv", format!("creditor,currency,amount,reference\n{}", row.repeat(200)));
    let submit_file = |index: usize, batch_id: &str| {
        let (config, date) = (get_config(index), workspace.date);
        workspace.run_json(&format!("submit {config} large.csv --batch-id {batch_id} --date {date}"))
    };
    submit_file(0, "large");
    wait_until(|| {
        read_store_summary(&node.get_data_directory(), &Default::default()).unwrap().ledger_size == 1
    });
    node.update_config(|config| config.storage = Default::default()).unwrap();
    restart_node(&workspace, &devnet, 0);
    for index in 1..4 {
        if kind != RecordKind::Block {
            node.stop().unwrap();
            submit_file(2, &format!("missed-{index}"));
        }
        workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, index, "transport")));
        install_key(&workspace, index, "transport");
        restart_node(&workspace, &devnet, index);
        if kind != RecordKind::Block {
            workspace.settle_payment(2, &format!("after-{index}"));
            restart_node(&workspace, &devnet, 0);
            let counters = node.fetch_status().unwrap().counters;
            assert!(counters.contains_key("fetched_entries"), "{counters:?}");
            assert_eq!(counters.contains_key("snapshots"), kind == RecordKind::Snapshot);
        }
    }
    node.stop().unwrap();
    fs::remove_dir_all(node.get_data_directory().join("duplicates")).unwrap();
    flip_bit(node, 1);
    node.start().unwrap();
    node.wait_for_status(READY_TIMEOUT, |status| status.check_readiness().is_ok()).unwrap();
}

/// Node 4 observes, so no vote makes it sync.
#[test]
fn a_backup_holds_every_entry_that_its_node_had_committed() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    workspace.pass_motion("exclude B005ZZT0");
    let size = workspace.settle_payment(0, "last")["position"].as_u64().unwrap() + 1;
    let format_option = |index| format!("--node-config banks/{}/node.toml", get_bank(index));
    for index in [4, 0] {
        devnet.get_node(index).wait_for_status(READY_TIMEOUT, |status| status.ledger_size == size).unwrap();
        workspace.run_json(&format!("backup {} --output-directory backup-{index}", format_option(index)));
    }
    devnet.kill_all();
    for index in [4, 0] {
        let node = devnet.get_node(index);
        node.wipe_disk().unwrap();
        workspace.run_json(&format!("restore {} --backup-directory backup-{index}", format_option(index)));
        node.start().unwrap();
        assert_eq!(node.wait_for_status(READY_TIMEOUT, |_| true).unwrap().ledger_size, size, "node {index}");
        node.kill();
    }
}

/// Node 3 is down, and nodes 1 and 2 leave at the boundary, so node 0 neither votes nor times out in epoch 1.
#[test]
fn the_commit_that_closes_an_epoch_becomes_durable_without_a_quorum() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let node = devnet.get_node(0);
    devnet.get_node(3).kill();
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 2, "voting")));
    node.wait_for_status(READY_TIMEOUT, |status| status.epoch == 1).unwrap();
    (1..3).for_each(|index| devnet.get_node(index).kill());
    workspace.run_json("backup --node-config banks/B001ZZT0/node.toml --output-directory backup");
    node.kill();
    node.start().unwrap();
    assert_eq!(node.wait_for_status(READY_TIMEOUT, |_| true).unwrap().epoch, 1);
}
