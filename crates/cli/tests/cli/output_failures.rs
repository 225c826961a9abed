//! Commands and servers whose outputs cannot be written.

use std::{
    fs::{self, File},
    process::{Command, Stdio},
};

use crate::{
    failover::{STANDBY, approve_failover, prepare_site},
    harness::{OPENING_BALANCE, PROGRAM, Workspace, get_config, request_stop, wait_until},
    lifecycle::ChildGuard,
};

fn open_full_device() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

#[track_caller]
fn check_with_full_stdout(workspace: &Workspace, arguments: &str, expected_code: i32, expected_text: &str) {
    let output = workspace.build_command(arguments).stdout(open_full_device()).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "meridel {arguments}: {stderr}");
    assert!(stderr.contains(expected_text), "meridel {arguments}: {stderr}");
}

/// Returns a command that can write no file past `block_count` blocks of 512 bytes.
pub fn build_limited_command(workspace: &Workspace, arguments: &str, block_count: u64) -> Command {
    let mut command = Command::new("sh");
    command
        .args(["-c", &format!("ulimit -f {block_count} && exec \"$0\" {arguments}"), PROGRAM])
        .current_dir(workspace.get_path(""))
        .env("SOFTHSM2_CONF", "softhsm2.conf");
    command
}

#[test]
fn full_stdout_reports_no_change_as_refused_and_stops_none() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    let (config, key) = (get_config(0), "--key banks/B001ZZT0/keys/governance.key");
    let check = |arguments: &str, code, text| check_with_full_stdout(&workspace, arguments, code, text);
    let payment = workspace.build_payment(&config, "first");
    check(&format!("{payment} --dry-run"), 1, "cannot write to stdout");
    check(&format!("status {config}"), 1, "cannot write to stdout");
    check(&format!("{payment} --receipt receipt.json"), 5, "settled");
    check(&format!("{payment} --json"), 5, "settled");
    workspace.run_text("verify receipt.json --genesis genesis.json");
    workspace.write_file("payment.csv", "creditor,currency,amount\nB002ZZT0,EUR,1500000000.00\n");
    check(&payment, 3, "conflict");
    workspace.run_text(&format!("{} --queue", payment.replace("first", "queued")));
    check(&format!("queue cancel {config} --batch-id queued"), 5, "cancelled");
    check(&format!("queue cancel {config} --batch-id first"), 1, "cannot be cancelled");
    let motion = workspace.prepare_motion("fund B002ZZT0 EUR 5.00", 4);
    check(&format!("motion submit {config} {motion} --receipt motion.json"), 5, "result: position");
    workspace.run_text("verify motion.json --genesis genesis.json");
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 1500);
    check(&format!("freeze {config} {key}"), 5, "is frozen from");
    check(&format!("unfreeze {config} {key}"), 5, "has ended");
    check(&format!("flag raise {config} B002ZZT0"), 5, "dismissed");

    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let failover = approve_failover(&workspace, STANDBY);
    check(&failover, 5, "are in force");
    assert_eq!(workspace.run_json(&format!("{failover} --dry-run"))["pending_count"], 0);

    devnet.kill_all();
    check(&format!("{} --timeout-s 1", workspace.build_payment(&config, "late")), 5, "may still settle");
}

#[test]
fn failed_output_file_keeps_the_outcome_of_a_payment() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let payment = workspace.build_payment(&get_config(0), "first");
    for (amount, expected_code, expected_text) in [("10.00", 5, "settled"), ("11.00", 3, "conflict")] {
        workspace.write_file("payment.csv", format!("creditor,currency,amount\nB002ZZT0,EUR,{amount}\n"));
        let directory = workspace.get_path("outputs");
        fs::create_dir(&directory).unwrap();
        // The directory disappears after the command has opened both files, and before it has an answer.
        devnet.get_nodes().iter().for_each(|node| node.pause().unwrap());
        let options = "--receipt outputs/receipt.json --pacs002 outputs/report.xml --timeout-s 120";
        let mut command = workspace.build_command(&format!("{payment} {options}"));
        let process = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until(|| directory.read_dir().unwrap().count() == 2);
        fs::remove_dir_all(&directory).unwrap();
        devnet.get_nodes().iter().for_each(|node| node.resume().unwrap());
        let output = process.wait_with_output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{stderr}");
        assert!(
            stderr.contains("cannot write outputs/report.xml") && stderr.contains(expected_text),
            "{stderr}"
        );
    }
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 1000);
}

#[test]
fn warning_to_a_full_stderr_stops_no_command() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let chain_id = workspace.run_json(&format!("node-status {}", get_config(0)))["chain_id"].take();
    let state_directory = format!("banks/B001ZZT0/client-state/{}", chain_id.as_str().unwrap());
    fs::create_dir_all(workspace.get_path(&state_directory)).unwrap();
    let run_with_stderr = |stderr: Stdio| {
        workspace.write_file(&format!("{state_directory}/members.bin"), "damaged");
        let output =
            workspace.build_command(&format!("status {}", get_config(0))).stderr(stderr).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(run_with_stderr(Stdio::piped()).contains("WARN"));
    run_with_stderr(open_full_device().into());
}

#[test]
fn log_at_the_file_size_limit_stops_no_node() {
    const LIMIT_BYTES: u64 = 1 << 30;
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let log = File::options().create(true).append(true).open(workspace.get_path("node.log")).unwrap();
    log.set_len(LIMIT_BYTES).unwrap();
    let arguments = "node --config banks/B001ZZT0/node.toml";
    let mut command = build_limited_command(&workspace, arguments, LIMIT_BYTES / 512);
    let mut node = ChildGuard(command.stderr(log).spawn().unwrap());
    wait_until(|| {
        assert_eq!(node.0.try_wait().unwrap(), None);
        devnet.get_node(0).fetch_status().is_ok()
    });
    request_stop(&node.0);
    assert_eq!(node.0.wait().unwrap().code(), Some(0));
}
