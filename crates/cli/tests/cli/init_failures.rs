//! An `init` that runs out of space at any of its files.

use std::{fs, process::Command};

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
