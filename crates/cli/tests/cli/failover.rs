//! The runbook for a second site, with the old node running throughout.

use std::{
    fs,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use meridel_devnet::{Node, ShiftedClock};
use meridel_keystore::generate_token;
use meridel_node::NodeConfig;
use meridel_types::api::{NodeStatus, STARTED_SYNC_COUNTER, SYNC_COUNTER};
use serde_json::json;

use crate::{
    harness::{OPENING_BALANCE, READY_TIMEOUT, Workspace, get_bank, get_config, wait_until},
    lifecycle::ChildGuard,
};

const PRIMARY: &str = "banks/B001ZZT0";
pub const STANDBY: &str = "banks/standby";
pub const STANDBY_DOCTOR: &str =
    "doctor --config banks/standby/client.toml --node-config banks/standby/node.toml";

/// Fills `site` with new node keys and a configuration for the ports of `port_owner`, and writes its
/// motions to `site`/motions. `voting_options` go to `keys rotate` for the voting key.
pub fn prepare_site(workspace: &Workspace, site: &str, port_owner: &Node, voting_options: &str) {
    prepare_site_of_bank(workspace, "B001ZZT0", site, port_owner, voting_options);
}

fn prepare_site_of_bank(
    workspace: &Workspace,
    bank: &str,
    site: &str,
    port_owner: &Node,
    voting_options: &str,
) {
    let primary = format!("banks/{bank}");
    fs::create_dir_all(workspace.get_path(&format!("{site}/keys"))).unwrap();
    for name in ["client.toml", "keys/payment.key", "keys/access.key"] {
        let [source, copy] =
            [&primary, site].map(|directory| workspace.get_path(&format!("{directory}/{name}")));
        fs::copy(source, copy).unwrap();
    }
    generate_token(&workspace.get_path(&format!("{site}/keys/operator.token"))).unwrap();
    fs::copy(workspace.get_path("genesis.json"), workspace.get_path(&format!("{site}/genesis.json")))
        .unwrap();
    let mut config =
        NodeConfig::read_unresolved(&workspace.get_path(&format!("{primary}/node.toml"))).unwrap();
    let ports = port_owner.read_config().unwrap();
    (config.network.listen, config.api) = (ports.network.listen, ports.api);
    config.api.operator_token = Some("keys/operator.token".into());
    config.write(&workspace.get_path(&format!("{site}/node.toml"))).unwrap();
    for (role, options) in [("voting", voting_options), ("transport", "")] {
        workspace.run_text(&format!(
            "keys rotate --bank {bank} --role {role} --genesis genesis.json \
             --key-output {site}/keys/{role}.key --public-output {site}/{role}.json {options}"
        ));
    }
    propose_failover(workspace, site, config.network.listen.port());
}

fn propose_failover(workspace: &Workspace, site: &str, port: u16) {
    workspace.run_json(&format!(
        "failover propose --genesis genesis.json --output-directory {site}/motions --voting-key {site}/voting.json \
         --transport-key {site}/transport.json --host 127.0.0.1 --base-port {port}"
    ));
}

/// Returns the command that submits the failover to `site`, with the approvals of banks 1 to 3.
pub fn approve_failover(workspace: &Workspace, site: &str) -> String {
    let approvals = ["voting", "transport", "addresses"].map(|name| {
        let files = workspace.approve_file("motion", &format!("{site}/motions/{name}.json"), 1..4);
        files.split_once(' ').unwrap().1.to_owned()
    });
    format!("failover submit --config {site}/client.toml {site}/motions {}", approvals.join(" "))
}

pub fn start_node(workspace: &Workspace, site: &str) -> ChildGuard {
    let mut command = workspace.build_command(&format!("node --config {site}/node.toml"));
    ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
}

/// Ends the payments of another thread, also when the test panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn standby_takes_the_vote_under_payments_while_the_old_node_runs() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let backup = format!("backup --node-config {PRIMARY}/node.toml --output-directory");
    workspace.run_json(&format!("{backup} monday"));
    workspace.settle_payment(0, "before");
    workspace.run_json(&format!("{backup} tuesday --previous-directory monday"));
    fs::remove_dir_all(workspace.get_path("monday")).unwrap();
    workspace.run_json(&format!("restore --node-config {STANDBY}/node.toml --backup-directory tuesday"));
    workspace.run_json(&format!("{STANDBY_DOCTOR} --standby --verify-data"));
    let submit = approve_failover(&workspace, STANDBY);

    let is_stopped = AtomicBool::new(false);
    let (_standby, payment_count) = thread::scope(|scope| {
        let stop_guard = StopGuard(&is_stopped);
        // This client knows only the old node at first.
        let payments = scope.spawn(|| {
            let numbers = (0..).take_while(|number| *number == 0 || !is_stopped.load(Ordering::Relaxed));
            numbers.inspect(|number| _ = workspace.settle_payment(0, &format!("during-{number}"))).count()
        });
        let standby = start_node(&workspace, STANDBY);
        assert_eq!(workspace.run_json(&submit)["positions"].as_array().unwrap().len(), 3);
        let status =
            workspace.run_json(&format!("node-status --config {STANDBY}/client.toml --wait --timeout-s 120"));
        assert_eq!((&status["phase"], &status["epoch"]), (&json!("voting"), &json!(3)));
        drop(stop_guard);
        (standby, payments.join().unwrap())
    });
    assert_eq!(workspace.run_json(&submit)["positions"], json!([]));
    workspace.run_json(STANDBY_DOCTOR);

    // Each commit now needs the standby's vote, and a restart gives the old node no way back in.
    devnet.get_node(3).stop().unwrap();
    devnet.get_node(0).check_process().unwrap();
    workspace.settle_payment(0, "beside-the-old-node");
    devnet.get_node(0).stop().unwrap();
    devnet.get_node(0).start().unwrap();
    wait_until(|| devnet.get_node(0).fetch_status().is_ok());
    workspace.settle_payment(0, "beside-the-restarted-node");
    assert!(devnet.get_node(0).fetch_status().unwrap().peers.iter().all(|peer| !peer.is_connected));
    assert_eq!(workspace.get_balance(0), OPENING_BALANCE - 1000 * (payment_count as i64 + 3));
    let status = workspace.get_status();
    assert_eq!((&status["voter_count"], &status["halted"]), (&json!(4), &json!(false)));
    for index in [1, 2] {
        assert_eq!(workspace.run_json(&format!("flag list {}", get_config(index)))["proven_count"], 0);
    }

    // The way back is another failover, here with an empty disk. The spent motions cannot undo it.
    devnet.get_node(3).start().unwrap();
    workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(3)));
    prepare_site(&workspace, "banks/return", port_owner.get_node(1), "");
    let submit_return = approve_failover(&workspace, "banks/return");
    workspace.run_json(&submit_return);
    let _returned = start_node(&workspace, "banks/return");
    workspace.run_json("node-status --config banks/return/client.toml --wait --timeout-s 120");
    workspace.run_failing(&submit, "executed earlier");
    workspace.run_json("audit --config banks/return/client.toml");
}

#[test]
fn failover_that_could_not_finish_changes_nothing() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let submit = approve_failover(&workspace, STANDBY);
    assert_eq!(workspace.run_json(&format!("{submit} --dry-run"))["pending_count"], 3);
    workspace.run_failing(submit.rsplit_once(' ').unwrap().0, "addresses.json has 2 valid approvals");
    let other_files = workspace.prepare_motion("exclude B002ZZT0", 1);
    workspace
        .run_failing(&format!("{submit} {}", other_files.split_once(' ').unwrap().1), "approves no motion");
    let propose = "failover propose --genesis genesis.json --output-directory unused --host standby.example";
    for (voting, transport, cause) in
        [("voting", "voting", "a transport key"), ("transport", "transport", "no voting key")]
    {
        let keys = format!("--voting-key {STANDBY}/{voting}.json --transport-key {STANDBY}/{transport}.json");
        workspace.run_failing(&format!("{propose} {keys}"), cause);
    }
    devnet.get_node(3).stop().unwrap();
    workspace.run_failing(&submit, "2 other voters report that they can vote, and the quorum is 3");
    assert_eq!(workspace.get_status()["epoch"], 0);
}

#[test]
fn doctor_refuses_a_standby_with_a_key_of_the_running_node() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    fs::create_dir(workspace.get_path(&format!("{STANDBY}/data"))).unwrap();
    let doctor = format!("{STANDBY_DOCTOR} --standby");
    for (name, copy_name) in [("voting.key", "voting-2.key"), ("transport.key", "transport.key")] {
        workspace.run_json(&doctor);
        let copy = workspace.get_path(&format!("{STANDBY}/keys/{copy_name}"));
        fs::copy(workspace.get_path(&format!("{PRIMARY}/keys/{name}")), &copy).unwrap();
        assert!(workspace.run_failing(&doctor, "1 of ").json.to_string().contains("a standby needs its own"));
        fs::remove_file(copy).unwrap();
        // The check must also pass while the first site is down.
        devnet.get_node(0).stop().unwrap();
    }
}

#[test]
fn incremental_backup_accepts_only_a_backup_of_the_same_node() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.settle_payment(1, "before");
    devnet.get_node(1).stop().unwrap();
    workspace.run_json("backup --node-config banks/B002ZZT0/node.toml --output-directory other");
    fs::create_dir(workspace.get_path("interrupted")).unwrap();
    for (previous, cause) in [
        ("other", "is a backup of B002ZZT0"),
        ("banks/B001ZZT0/data", "expected a backup"),
        ("interrupted", "holds no store"),
    ] {
        let backup = format!("backup --node-config {PRIMARY}/node.toml --output-directory new");
        workspace.run_failing(&format!("{backup} --previous-directory {previous}"), cause);
        assert!(!workspace.get_path("new").exists());
    }
}

#[test]
fn only_one_of_two_simultaneous_failovers_passes_if_the_quorum_allows_one() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(5), port_workspace.create_cluster(4));
    workspace.pass_motion("exclude B005ZZT0");
    let commands = [0, 1].map(|index| {
        let site = format!("banks/standby-{index}");
        prepare_site_of_bank(
            &workspace,
            &format!("B00{}ZZT0", index + 1),
            &site,
            port_owner.get_node(index),
            "",
        );
        approve_failover(&workspace, &site)
    });
    // Each command waits for the status of this member, so both have the other statuses before either submits.
    devnet.get_node(4).pause().unwrap();
    let children = commands.map(|command| {
        workspace.build_command(&command).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let outputs = children.map(|child| child.wait_with_output().unwrap());
    let refusals = Vec::from_iter(outputs.iter().filter(|output| !output.status.success()));
    assert_eq!(refusals.len(), 1, "{outputs:?}");
    assert!(String::from_utf8_lossy(&refusals[0].stderr).contains("2 other voters report"), "{outputs:?}");
    workspace.settle_payment(2, "after");
}

#[test]
fn checks_refuse_a_standby_with_a_key_that_was_in_force_earlier() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (_devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    for (index, site) in ["banks/first", "banks/second"].into_iter().enumerate() {
        prepare_site(&workspace, site, port_owner.get_node(index), "");
        workspace.run_json(&approve_failover(&workspace, site));
        workspace.settle_payment(1, &format!("after-{index}"));
    }
    for (index, (role, origin)) in
        [("transport", "banks/first"), ("voting", "banks/first"), ("transport", PRIMARY)]
            .into_iter()
            .enumerate()
    {
        let site = format!("banks/standby-{index}");
        prepare_site(&workspace, &site, port_owner.get_node(2), "");
        fs::create_dir(workspace.get_path(&format!("{site}/data"))).unwrap();
        let doctor = format!("doctor --config {site}/client.toml --node-config {site}/node.toml --standby");
        workspace.run_json(&doctor);
        let copy_file = |name: String| {
            fs::copy(
                workspace.get_path(&format!("{origin}/{name}")),
                workspace.get_path(&format!("{site}/{name}")),
            )
            .unwrap()
        };
        copy_file(format!("keys/{role}.key"));
        assert!(workspace.run_failing(&doctor, "1 of ").json.to_string().contains("was registered before"));
        if origin != PRIMARY {
            copy_file(format!("{role}.json"));
            fs::remove_dir_all(workspace.get_path(&format!("{site}/motions"))).unwrap();
            propose_failover(
                &workspace,
                &site,
                port_owner.get_node(2).read_config().unwrap().network.listen.port(),
            );
            workspace.run_failing(
                &format!("{} --dry-run", approve_failover(&workspace, &site)),
                "was registered before",
            );
        }
    }
}

#[test]
fn doctor_accepts_a_standby_with_its_own_payment_key_but_not_with_a_retired_one() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (_devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    fs::create_dir(workspace.get_path(&format!("{STANDBY}/data"))).unwrap();
    let (doctor, key) = (format!("{STANDBY_DOCTOR} --standby"), format!("{STANDBY}/keys/payment.key"));
    workspace
        .pass_motion(&format!("replace-key {}", crate::governance::rotate_key(&workspace, 0, "payment")));
    assert!(workspace.run_failing(&doctor, "1 of ").json.to_string().contains("was registered before"));
    fs::remove_file(workspace.get_path(&key)).unwrap();
    workspace.run_text(&format!(
        "keys rotate --bank B001ZZT0 --role payment --genesis genesis.json --key-output {key} --public-output own.json"
    ));
    workspace.run_json(&doctor);
}

#[test]
fn failover_does_not_count_a_voter_that_is_cut_off_or_has_a_wrong_clock() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let dry_run = format!("{} --dry-run", approve_failover(&workspace, STANDBY));
    let clock = ShiftedClock::build(&workspace.get_path(".")).unwrap();
    for (offset_s, can_vote) in [(300, false), (50, true)] {
        devnet.get_node(3).set_clock(&clock.add_offset(offset_s));
        crate::governance::restart_node(&workspace, &devnet, 3);
        if can_vote {
            wait_until(|| workspace.run_command(&dry_run).status.success());
        } else {
            workspace.run_failing(&dry_run, "2 other voters report");
        }
    }

    // Two of the three other voters cannot reach each other.
    let unused = port_owner.get_node(1).read_config().unwrap().network.listen;
    for (index, other) in [(2, 3), (3, 2)] {
        devnet.get_node(index).set_peer_addresses([(get_bank(other), unused.to_string())]).unwrap();
        crate::governance::restart_node(&workspace, &devnet, index);
    }
    workspace.run_failing(&dry_run, "other voters report that they can vote");
}

/// Blocks every positioned write while the file `hang` exists.
const HANG_LIBRARY_SOURCE: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t length, long offset) {
    while (access("hang", F_OK) == 0) usleep(10000);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
"#;

fn start_with_hang_library(workspace: &Workspace, index: usize) -> ChildGuard {
    workspace.write_file("hang.c", HANG_LIBRARY_SOURCE);
    let [library, source] = ["hang.so", "hang.c"].map(|name| workspace.get_path(name));
    assert!(
        std::process::Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .status()
            .unwrap()
            .success()
    );
    let mut command = workspace.build_command(&format!("node --config banks/{}/node.toml", get_bank(index)));
    ChildGuard(command.env("LD_PRELOAD", library).stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn a_registered_bank_whose_disk_hangs_is_not_ready() {
    let workspace = Workspace::new();
    let mut devnet = workspace.start_cluster(4);
    let node = devnet.add_bank(None).unwrap();
    let _node = start_with_hang_library(&workspace, 4);
    workspace.pass_motion("register banks/B005ZZT0/member.json");
    node.wait_for_status(READY_TIMEOUT, |status| status.check_readiness().is_ok()).unwrap();
    workspace.settle_payment(0, "before");
    // A sync that the end of its catch-up has requested must not meet the hang.
    let is_synced =
        |status: &NodeStatus| status.counters.get(SYNC_COUNTER) == status.counters.get(STARTED_SYNC_COUNTER);
    node.wait_for_status(READY_TIMEOUT, |status| status.ledger_size == 2 && is_synced(status)).unwrap();
    workspace.write_file("hang", "");
    workspace.settle_payment(0, "during");
    let status = node.wait_for_status(READY_TIMEOUT, NodeStatus::is_disk_stalled).unwrap();
    assert!(status.check_readiness().unwrap_err().message.contains("disk"));
    fs::remove_file(workspace.get_path("hang")).unwrap();
    node.wait_for_status(READY_TIMEOUT, |status| status.check_readiness().is_ok()).unwrap();
}

#[test]
fn failover_does_not_count_a_voter_whose_disk_hung_while_the_ledger_was_idle() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let dry_run = format!("{} --dry-run", approve_failover(&workspace, STANDBY));
    devnet.get_node(3).stop().unwrap();
    let _node = start_with_hang_library(&workspace, 3);
    wait_until(|| workspace.run_command(&dry_run).status.success());
    workspace.write_file("hang", "");
    workspace.run_failing(&dry_run, "2 other voters report");
}

#[test]
fn failover_checks_refuse_a_motion_that_the_ledger_rejects_or_has_rejected() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (_devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let submit = approve_failover(&workspace, STANDBY);
    workspace.pass_motion("exclude B001ZZT0");
    workspace.run_failing(&submit, "is refused and halts the ledger");
    workspace.pass_motion("withdraw-exclusion B001ZZT0");
    workspace.run_json(&format!("{submit} --dry-run"));

    workspace.pass_motion("exclude B001ZZT0");
    let files = ["", ".1", ".2", ".3"].map(|suffix| format!("{STANDBY}/motions/voting.json{suffix}"));
    workspace.run_failing(&format!("motion submit {} {}", get_config(1), files.join(" ")), "already_refused");
    workspace.pass_motion("withdraw-exclusion B001ZZT0");
    workspace.run_failing(&format!("{submit} --dry-run"), "voting.json executed at position 3");
}

#[test]
fn doctor_accepts_a_standby_without_a_data_directory() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (_devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    workspace.run_json(&format!("{STANDBY_DOCTOR} --standby"));
    assert!(
        workspace.run_text(&format!("{STANDBY_DOCTOR} --standby --verify-data")).contains("warning data")
    );
    assert!(!workspace.get_path(&format!("{STANDBY}/data")).exists());
}

#[test]
fn doctor_does_not_count_a_voter_with_a_wrong_clock_as_margin() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let clock = ShiftedClock::build(&workspace.get_path(".")).unwrap();
    for (offset_s, voter_count, expected) in [(50, 4, "ok      quorum"), (300, 3, "warning quorum")] {
        devnet.get_node(3).set_clock(&clock.add_offset(offset_s));
        crate::governance::restart_node(&workspace, &devnet, 3);
        let mut report = String::new();
        wait_until(|| {
            report = String::from_utf8(workspace.run_command(&format!("doctor {}", get_config(0))).stdout)
                .unwrap();
            report.contains(&format!("{voter_count} of 4 voters can vote"))
                && report.contains("4 of 4 nodes give their status")
        });
        assert_eq!(report.contains("ms off: B004ZZT0"), voter_count == 3, "{report}");
        assert!(report.contains(expected), "{report}");
    }
}

#[test]
fn doctor_refuses_a_standby_whose_configuration_cannot_start() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (_devnet, port_owner) = (workspace.start_cluster(4), port_workspace.create_cluster(4));
    prepare_site(&workspace, STANDBY, port_owner.get_node(0), "");
    let (path, doctor) =
        (workspace.get_path(&format!("{STANDBY}/node.toml")), format!("{STANDBY_DOCTOR} --standby"));
    let original = NodeConfig::read_unresolved(&path).unwrap();
    let write_config = |update: fn(&mut NodeConfig)| {
        let mut config = original.clone();
        update(&mut config);
        config.write(&path).unwrap();
    };
    let expect_error = |update, cause| {
        write_config(update);
        let report = workspace.run_failing(&doctor, "1 of ").json.to_string();
        assert!(report.contains(cause), "{report}");
    };
    // No host can listen on a multicast address of IPv6.
    expect_error(|config| config.api.http_listen = "[ff05::1]:7402".parse().unwrap(), "cannot listen");
    expect_error(|config| config.api.http_listen = config.api.stream_listen, "two listeners");
    expect_error(
        |config| config.api.client_tokens.extend(config.api.operator_token.clone()),
        "operator token",
    );
    expect_error(|config| config.api.limits.remote_thread_percent = 0, "remote_thread_percent");
    expect_error(
        |config| config.api.http_listen = ([0; 4], config.api.stream_listen.port()).into(),
        "two listeners",
    );
    expect_error(|config| config.storage.archive_directory = Some("node.toml".into()), "cannot list");
    let chain_id = workspace.run_json(&format!("node-status {}", get_config(0)))["chain_id"].take();
    workspace.write_file(&format!("{STANDBY}/{}-{}", get_bank(0), chain_id.as_str().unwrap()), "");
    expect_error(|config| config.storage.archive_directory = Some(".".into()), "cannot list");
    write_config(|config| config.data_directory = "../B002ZZT0/data".into());
    let report = workspace.run_failing(&format!("{doctor} --verify-data"), "1 of ").json.to_string();
    assert!(report.contains("holds the data of B002ZZT0"), "{report}");
    // Nobody can write there.
    write_config(|config| config.storage.archive_directory = Some("/proc/archive".into()));
    let report = workspace.run_text(&doctor);
    assert!(report.contains("warning archive") && report.contains("ok      peers"), "{report}");

    // The node's user is not root, whoever runs this test. A container may let everyone use port 1.
    let _ = std::os::unix::fs::chown(
        workspace.get_path(&format!("{STANDBY}/keys/transport.key")),
        Some(65534),
        None,
    );
    let first_port = fs::read_to_string("/proc/sys/net/ipv4/ip_unprivileged_port_start").unwrap_or_default();
    if !matches!(first_port.trim(), "0" | "1") {
        expect_error(|config| config.api.http_listen.set_port(1), "CAP_NET_BIND_SERVICE");
    }
}

#[test]
fn failover_to_no_node_is_refused() {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    prepare_site(&workspace, STANDBY, devnet.get_node(0), "");
    let propose = format!(
        "failover propose --genesis genesis.json --output-directory motions --voting-key {STANDBY}/voting.json \
         --transport-key {STANDBY}/transport.json --no-node"
    );
    workspace.run_failing(&propose, "needs the standby's --host");
    assert!(!workspace.get_path("motions").exists());
}
