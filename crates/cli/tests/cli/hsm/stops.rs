//! A stop waits for a login in progress, during which SoftHSM rewrites its token.

use std::{fs, os::unix::process::ExitStatusExt, process::Stdio, thread, time::Duration};

use rustix::process::{Pid, Signal, kill_process};

use super::consortium::{HsmConsortium, format_hsm_options};
use crate::{
    harness::{get_config, wait_until},
    lifecycle::ChildGuard,
};

/// Longer than the wait for a session to close, which is all that a stop would otherwise take.
const STALL_DURATION: Duration = Duration::from_secs(3);

#[test]
fn every_command_outlasts_a_stalled_login_unless_a_second_signal_arrives() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    drop(consortium.start_gateway());
    let workspace = &consortium.workspace;
    let rotate = format!(
        "keys rotate --bank B001ZZT0 --role payment --genesis genesis.json --key-output new.key --public-output new.json {}",
        format_hsm_options(0, &["payment"])
    );
    let (node, payment) =
        ("node --config banks/B001ZZT0/node.toml", workspace.build_payment(&get_config(0), "first"));
    for (command, signal, has_second_signal, is_killed) in [
        (node, Signal::TERM, false, false),
        (node, Signal::TERM, true, true),
        ("gateway --config banks/B001ZZT0/gateway.toml", Signal::INT, false, false),
        (&payment, Signal::TERM, false, true),
        (&payment, Signal::TERM, true, true),
        (&rotate, Signal::TERM, false, true),
    ] {
        workspace.write_file("fault", "login");
        workspace.write_file("fault.logins", "");
        let mut process = ChildGuard(workspace.build_command(command).stdout(Stdio::null()).spawn().unwrap());
        consortium.wait_for_log("fault.logins", ".");
        kill_process(Pid::from_child(&process.0), signal).unwrap();
        thread::sleep(STALL_DURATION);
        assert_eq!(process.0.try_wait().unwrap(), None, "{command}");
        if has_second_signal {
            kill_process(Pid::from_child(&process.0), signal).unwrap();
        } else {
            workspace.write_file("fault", "");
        }
        wait_until(|| process.0.try_wait().unwrap().is_some());
        let status = process.0.wait().unwrap();
        let expected = if is_killed { (None, Some(signal.as_raw())) } else { (Some(0), None) };
        assert_eq!((status.code(), status.signal()), expected, "{command}");
    }
}

/// The end of a container's main process kills its children, and a supervisor may signal each process itself.
#[test]
fn doctor_outlasts_a_stalled_login_of_its_child() {
    let mut consortium = HsmConsortium::create(4);
    (1..4).for_each(|index| consortium.start_node(index));
    let workspace = &consortium.workspace;
    // Without a payment key, only the child logs in.
    let config = workspace.read_file("banks/B001ZZT0/client.toml");
    let lines = Vec::from_iter(config.lines().filter(|line| !line.starts_with("payment_key")));
    workspace.write_file("banks/B001ZZT0/client.toml", lines.join("\n"));
    workspace.write_file("fault", "login");
    workspace.write_file("fault.logins", "");
    let command = format!("doctor {} --node-config banks/B001ZZT0/node.toml", get_config(0));
    let mut process = ChildGuard(workspace.build_command(&command).stdout(Stdio::null()).spawn().unwrap());
    consortium.wait_for_log("fault.logins", ".");
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.0.id())).unwrap();
    let child_pid = Pid::from_raw(children.trim().parse().unwrap()).unwrap();
    for pid in [Pid::from_child(&process.0), child_pid] {
        kill_process(pid, Signal::TERM).unwrap();
        thread::sleep(STALL_DURATION);
        assert_eq!(process.0.try_wait().unwrap(), None, "after SIGTERM to {pid:?}");
    }
    workspace.write_file("fault", "");
    wait_until(|| process.0.try_wait().unwrap().is_some());
    assert_eq!(process.0.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
}

#[test]
fn a_login_that_never_ends_does_not_prevent_a_stop() {
    let mut consortium = HsmConsortium::create(4);
    consortium.workspace.write_file("fault", "login");
    consortium.workspace.write_file("fault.logins", "");
    consortium.start_node(0);
    consortium.wait_for_log("fault.logins", ".");
    consortium.stop_node(0);
}
