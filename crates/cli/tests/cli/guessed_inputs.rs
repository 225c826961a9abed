//! Typed amounts, the host's time zone, and keys that `doctor` must not overlook.

use crate::harness::{Workspace, get_config};

#[test]
fn receive_amount_with_a_thousands_separator_is_refused_unless_it_is_a_retry() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let submit = workspace.build_payment(&get_config(0), "leg") + " --trade-id FX-1 --receive-currency USD";
    for option in ["", "--dry-run"] {
        let failure =
            workspace.run_failing(&format!("{submit} --receive-amount 1.100 {option}"), "--receive-amount");
        assert_eq!(failure.json["error"]["code"], "too_many_decimals");
    }
    let first = workspace.run_json(&format!("{submit} --receive-amount 1.10"));
    assert_eq!(
        workspace.run_json(&format!("{submit} --receive-amount 1.100"))["position"],
        first["position"]
    );
}

#[test]
fn host_time_zone_is_written_by_init_and_guards_a_value_date_without_one() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let run_in_zone =
        |zone, command: &str| workspace.build_command(command).env("TZ", zone).output().unwrap();
    for (directory, zone, is_written) in [("west", "America/New_York", true), ("server", "UTC", false)] {
        workspace.run_json(&format!("keys generate --bank SMALDEFF --directory {directory} --no-node"));
        let fingerprint = devnet.get_genesis().compute_chain_id();
        let init = format!("init --directory {directory} --genesis genesis.json --fingerprint {fingerprint}");
        assert!(run_in_zone(zone, &init).status.success());
        let config = workspace.read_file(&format!("{directory}/client.toml"));
        assert_eq!(config.contains(&format!("business_time_zone = \"{zone}\"")), is_written, "{config}");
    }
    let submit = workspace.build_payment(&get_config(0), "dated");
    let date = meridel_types::Date(workspace.date.0 + 2);
    workspace
        .write_file("payment.csv", format!("creditor,currency,amount,value_date\nB002ZZT0,EUR,1,{date}\n"));
    for option in ["", " --dry-run"] {
        let stderr =
            String::from_utf8(run_in_zone("America/New_York", &(submit.clone() + option)).stderr).unwrap();
        assert!(stderr.contains("set business_time_zone"), "{option}: {stderr}");
    }
}

#[test]
fn missing_old_access_key_fails_doctor_and_closes_no_other_message() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    workspace.run_json(&(workspace.build_payment(&get_config(0), "delivered") + " --deliver"));
    let path = "banks/B002ZZT0/client.toml";
    workspace.write_file(path, format!("old_access_keys = ['keys/old.key']\n{}", workspace.read_file(path)));
    let report =
        String::from_utf8(workspace.run_command(&format!("doctor {}", get_config(1))).stdout).unwrap();
    assert!(report.contains("error   client_keys") && report.contains("old.key"), "{report}");
    workspace.run_json(&format!("message {} --position 0 --output out", get_config(1)));
    assert_eq!(workspace.read_file("out"), workspace.read_file("payment.csv"));
}
