//! An `init` that runs out of space, fails to sync or is killed at any of its files.

use std::{fs, process::Command};

use meridel_storage::DiskStore;

use crate::harness::{PROGRAM, Workspace, report_skipped_test};

/// Each round leaves one more inode free, runs `init`, enlarges the volume, and repeats it.
const SCRIPT: &str = r#"
    mount -t tmpfs -o nr_inodes=1000 tmpfs volume
    for free_count in $(seq 0 64); do
        rm -rf volume/bank && cp -a bank volume/bank
        mount -o remount,nr_inodes=$(($(stat -f -c '%c - %d' volume) + free_count)) volume
        if "$@" 2>first.log; then exit $((free_count == 0)); fi
        mount -o remount,nr_inodes=1000 volume
        cat first.log
        if grep -q 'repeat this command' first.log; then "$@" 2>&1 | grep 'is complete'; else "$@"; fi
        ls volume/bank/keys/founded-* volume/bank/node.toml volume/bank/data/*
        grep Europe/Berlin volume/bank/client.toml
    done
    exit 1"#;

#[test]
fn init_that_fills_the_disk_can_be_repeated() {
    let build_command = || {
        let mut command = Command::new("unshare");
        command.arg("--mount").args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        command
    };
    if !build_command().arg("true").output().is_ok_and(|output| output.status.success()) {
        return report_skipped_test("this user can create no mount namespace");
    }
    let workspace = Workspace::new();
    let _devnet = workspace.create_cluster(4);
    fs::create_dir(workspace.get_path("volume")).unwrap();
    workspace.run_text("keys generate --bank AAAADEFF --directory bank --host localhost");
    let chain_id =
        meridel_keystore::read_genesis(&workspace.get_path("genesis.json")).unwrap().compute_chain_id();
    let arguments = format!(
        "init --directory volume/bank --genesis genesis.json --fingerprint {chain_id} --business-time-zone Europe/Berlin"
    );
    let mut command = build_command();
    command.args(["sh", "-ec", SCRIPT, "sh", PROGRAM]).args(arguments.split(' '));
    let output = command.current_dir(workspace.get_path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Interrupts `init` with `options` at each sync, for a bank from `keys generate` with `key_options`.
fn check_interrupted_init(key_options: &str, options: &str) {
    let workspace = Workspace::new();
    let chain_id = workspace.create_cluster(4).get_genesis().compute_chain_id();
    let run_shell = |script: &str| {
        assert!(
            Command::new("sh")
                .args(["-ec", script])
                .current_dir(workspace.get_path(""))
                .status()
                .unwrap()
                .success()
        );
    };
    workspace.write_file("faults.c", include_str!("payment_safety/write-faults.c"));
    run_shell("cc -shared -fPIC -o faults.so faults.c");
    workspace.run_text(&format!("keys generate --bank AAAADEFF --directory bank {key_options}"));
    let arguments = format!("init --directory bank --genesis genesis.json --fingerprint {chain_id}");
    if !options.is_empty() {
        workspace.run_text(&arguments);
    }
    let arguments = format!("{arguments} {options}");
    run_shell("cp -a bank original");
    for fault in ["kill-at-sync", "failed-sync"] {
        let is_interrupted = |number: &u32| {
            run_shell("rm -r bank && cp -a original bank");
            let mut command = workspace.build_command(arguments.trim());
            command.env("LD_PRELOAD", workspace.get_path("faults.so")).env("MERIDEL_TEST_FAULT", fault);
            let first = command.env("MERIDEL_TEST_FAULT_NUMBER", number.to_string()).output().unwrap();
            let second = workspace.run_command(arguments.trim());
            let is_complete = String::from_utf8_lossy(&second.stderr).contains("is complete");
            assert!(second.status.success() || is_complete, "{fault} {number}: {second:?}");
            assert!(
                workspace.get_path(&format!("bank/keys/founded-{chain_id}")).exists(),
                "{fault} {number}"
            );
            assert!(workspace.read_file("bank/client.toml").contains("operator_token"), "{fault} {number}");
            assert!(!workspace.get_path("bank/data/damaged").exists(), "{fault} {number}");
            let (bank, data_directory) = ("AAAADEFF".parse().unwrap(), workspace.get_path("bank/data"));
            let (_, recovered) =
                DiskStore::open(data_directory, chain_id, bank, Default::default(), drop).unwrap();
            assert!(!recovered.has_lost_data, "{fault} {number}");
            !first.status.success()
        };
        let count = (1..).take_while(is_interrupted).count();
        assert!(count >= 10, "{fault} has interrupted {count} attempts");
    }
}

#[test]
fn init_that_is_killed_or_fails_to_sync_can_be_repeated() {
    check_interrupted_init("--host localhost", "");
}

#[test]
fn init_that_adds_a_node_can_be_repeated_after_a_kill_or_a_failed_sync() {
    check_interrupted_init("--no-node", "--host localhost");
}

#[test]
fn init_keeps_a_store_that_has_been_opened() {
    let workspace = Workspace::new();
    let chain_id = workspace.create_cluster(4).get_genesis().compute_chain_id();
    workspace.run_text("keys generate --bank AAAADEFF --directory bank --host localhost");
    let arguments = format!("init --directory bank --genesis genesis.json --fingerprint {chain_id}");
    workspace.run_text(&arguments);
    let bank = "AAAADEFF".parse().unwrap();
    DiskStore::open(workspace.get_path("bank/data"), chain_id, bank, Default::default(), drop).unwrap();
    for name in ["node.toml".into(), format!("keys/founded-{chain_id}")] {
        fs::remove_file(workspace.get_path(&format!("bank/{name}"))).unwrap();
    }
    workspace.run_failing(&arguments, "already holds a store");
}
