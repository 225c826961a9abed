//! The journal of each release converts whole, wherever a kill or a full disk interrupts that.

use std::{fs, process::Command};

use super::{
    bank::{Bank, Host, call_gateway},
    upgrade::{STATE_ARCHIVES, VERSIONS, open_fixture, unpack_fixture, unpack_state_fixture},
};
use crate::harness::Workspace;

#[track_caller]
fn run_in_bank(bank: &Bank, program: &str, arguments: &[&str]) {
    assert!(Command::new(program).args(arguments).current_dir(bank.get_path("")).status().unwrap().success());
}

/// Starts a gateway without nodes, and returns its list of all payments with their results.
fn list_payments(bank: &Bank) -> String {
    let gateway = bank.start_gateway(0).unwrap();
    let (status, text) = call_gateway(&format!("{}/v1/payments", gateway.url), None).unwrap();
    assert!(status == 200 && text.contains("pending-uetr") && text.contains("unfunded-100"), "{text}");
    text
}

fn check_faults(workspace: Workspace) {
    let (_, bank, _ports) = open_fixture(workspace, 600_000);
    fs::write(bank.get_path("faults.c"), include_str!("write-faults.c")).unwrap();
    run_in_bank(&bank, "cc", &["-shared", "-fPIC", "-o", "faults.so", "faults.c"]);
    let directory = bank.get_state_directory(Host::First);
    run_in_bank(&bank, "cp", &["-a", directory.to_str().unwrap(), "original"]);
    let expected = list_payments(&bank);
    for fault in ["kill-at-sync", "kill-at-write", "full-disk"] {
        // Every sync is tried, and the writes between them in growing steps.
        let advance = |number: &u32| Some(number + 1 + if fault == "kill-at-sync" { 0 } else { number / 3 });
        let is_interrupted = |number: &u32| {
            fs::remove_dir_all(&directory).unwrap();
            run_in_bank(&bank, "cp", &["-a", "original", directory.to_str().unwrap()]);
            let mut command = bank.build_gateway_command(0);
            let clock = command.get_envs().find_map(|(name, value)| value.filter(|_| name == "LD_PRELOAD"));
            let libraries = format!("{} {}", clock.unwrap().display(), bank.get_path("faults.so").display());
            command.env("LD_PRELOAD", libraries).env("MERIDEL_TEST_FAULT", fault);
            let log = bank.spawn_gateway(command.env("MERIDEL_TEST_FAULT_NUMBER", number.to_string())).err();
            assert!(!log.as_ref().is_some_and(|log| log.contains("damaged")), "{fault} {number}: {log:?}");
            assert_eq!(list_payments(&bank), expected, "{fault} {number}");
            log.is_some()
        };
        let count = std::iter::successors(Some(1), advance).take_while(is_interrupted).count();
        assert!(count >= 3, "{fault} has interrupted {count} conversions");
    }
}

#[test]
fn journals_convert_through_kills_and_full_disks() {
    VERSIONS.into_iter().for_each(|version| check_faults(unpack_fixture(version)));
}

#[test]
fn backups_convert_through_kills_and_full_disks() {
    STATE_ARCHIVES.into_iter().for_each(|(version, name)| check_faults(unpack_state_fixture(version, name)));
}
