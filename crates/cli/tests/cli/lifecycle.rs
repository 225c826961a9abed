use std::{
    io::{BufRead, BufReader},
    net::TcpStream,
    process::{Child, Stdio},
};

use meridel_devnet::Devnet;
use meridel_keystore::read_genesis;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{OPENING_BALANCE, Workspace};

/// Kills the process if the test fails before it has stopped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_devnet(workspace: &Workspace, options: &str) -> ChildGuard {
    let mut command = workspace.build_command(&format!("devnet --directory . {options}"));
    let mut child = ChildGuard(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    let line = BufReader::new(child.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.starts_with("ready"), "{line}");
    child
}

#[test]
fn devnet_stops_on_a_signal_and_reopens_with_its_history() {
    let workspace = Workspace::new();
    workspace.run_failing("devnet --directory . --voters 6 --fault-bound 2", "3f + 1");
    // Other tests must not take the ports between the runs.
    let mut port_owner = None;
    for (run_count, options, signal) in
        [(1, "--voters 7 --fault-bound 2", Signal::INT), (2, "", Signal::TERM)]
    {
        let mut devnet = start_devnet(&workspace, options);
        port_owner.get_or_insert_with(|| Devnet::open(&workspace.get_path(".")).unwrap());
        workspace.settle_payment(0, &format!("run-{run_count}"));
        assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 1000 * run_count);
        assert_eq!(workspace.get_status()["quorum"], 5);
        workspace.run_failing("devnet --directory .", "cannot listen");
        kill_process(Pid::from_child(&devnet.0), signal).unwrap();
        assert!(devnet.0.wait().unwrap().success());
        let genesis = read_genesis(&workspace.get_path("genesis.json")).unwrap();
        assert!(genesis.members.iter().all(|member| TcpStream::connect(&member.addresses.stream).is_err()));
    }
    workspace.run_failing("devnet --directory . --voters 4", "7 voters");
}

#[test]
fn demo_excludes_a_voter_and_leaves_receipts_that_verify() {
    let workspace = Workspace::new();
    let output = workspace.run_command("demo --voters 5 --output-directory out --json");
    let progress = String::from_utf8(output.stderr).unwrap();
    for expected in ["resolution of the queues: 3 of 3 transfers settled", ": debtor_frozen"] {
        assert!(output.status.success() && progress.contains(expected), "{progress}");
    }
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (report["status"]["epoch"].as_u64(), report["status"]["voter_count"].as_u64()),
        (Some(1), Some(4))
    );
    for epoch in 0..2 {
        let verification =
            workspace.run_json(&format!("verify out/receipt-epoch-{epoch}.json --genesis out/genesis.json"));
        assert_eq!(verification["epoch"], epoch);
    }
    assert_eq!(std::fs::read_dir(workspace.get_path("out")).unwrap().count(), 4);
}
