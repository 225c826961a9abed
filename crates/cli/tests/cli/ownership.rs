//! Root's commands on the files of service users. Only root can set these tests up.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    process::Command,
};

use meridel_client::{Client, ClientConfig};
use meridel_devnet::Devnet;

use crate::harness::{PROGRAM, READY_TIMEOUT, Workspace, get_config, report_skipped_test};

const PAYER_UID: u32 = 65534;
const NODE_UID: u32 = 65533;

fn start_cluster_as_root() -> Option<(Workspace, Devnet)> {
    if !rustix::process::geteuid().is_root() {
        report_skipped_test("the test does not run as root");
        return None;
    }
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    run_script(&workspace, "chmod 755 . banks && mkdir -m 700 protected");
    Some((workspace, devnet))
}

#[track_caller]
fn run_script(workspace: &Workspace, script: &str) -> String {
    let output =
        Command::new("sh").args(["-ec", script]).current_dir(workspace.get_path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn root_creates_the_state_of_a_user_as_that_user() {
    let Some((workspace, _devnet)) = start_cluster_as_root() else { return };
    workspace.pass_motion("fund B001ZZT0 EUR 1.00");
    run_script(&workspace, &format!("chown -R {PAYER_UID} banks/B002ZZT0"));
    workspace.settle_payment(1, "first");
    workspace.run_text(&format!("index {}", get_config(1)));
    let mut directory = workspace.get_path("banks/B002ZZT0");
    let chain_id = workspace.run_json(&format!("node-status {}", get_config(1)))["chain_id"].take();
    for name in ["client-state", chain_id.as_str().unwrap(), "history-2-B002ZZT0"] {
        directory.push(name);
        let metadata = directory.metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.mode() & 0o777), (PAYER_UID, 0o700), "{name}");
    }
    assert!(directory.with_file_name("journal-B002ZZT0.sqlite").exists());
    let script = format!("find banks/B002ZZT0/client-state ! -uid {PAYER_UID} -o -gid 0");
    assert_eq!(run_script(&workspace, &script), "");
}

#[test]
fn root_writes_through_no_link_of_a_user() {
    let Some((workspace, _devnet)) = start_cluster_as_root() else { return };
    workspace.settle_payment(0, "first");
    // Bank 1 has a user's configuration. Bank 2 has root's, with the state in a user's directory.
    fs::create_dir(workspace.get_path("service")).unwrap();
    for name in ["banks/B002ZZT0/client-state", "service/state"] {
        symlink(workspace.get_path("protected"), workspace.get_path(name)).unwrap();
    }
    let path = "banks/B003ZZT0/client.toml";
    workspace.write_file(path, workspace.read_file(path).replace("client-state", "../../service/state"));
    run_script(
        &workspace,
        &format!("chown -hR {PAYER_UID} banks/B002ZZT0 service && chmod 755 banks/B003ZZT0"),
    );
    for config in [1, 2].map(get_config) {
        for command in [format!("index {config}"), workspace.build_payment(&config, "linked")] {
            workspace.run_failing(&command, "as user 65534, who controls");
        }
    }
    workspace.run_failing(
        "backup --node-config banks/B001ZZT0/node.toml --output-directory service/state/backup",
        "user 65534 controls",
    );
    let Err(error) = Client::from_config_file(&workspace.get_path(path)) else {
        panic!("root opens the state")
    };
    assert!(error.to_string().contains("user 65534 controls"), "{error}");
    assert!(ClientConfig::read(&workspace.get_path("banks/B002ZZT0/client.toml")).is_err());
    assert_eq!(run_script(&workspace, "ls protected"), "");
}

#[test]
fn root_loads_the_module_of_a_users_key_as_that_user() {
    let Some((workspace, _devnet)) = start_cluster_as_root() else { return };
    let source = r#"#include <stdio.h>
        #include <unistd.h>
        __attribute__((constructor)) static void report_user(void) { fprintf(stderr, "loaded by %d\n", getuid()); }"#;
    workspace.write_file("module.c", source);
    run_script(&workspace, "cc -shared -fPIC -o module.so module.c");
    let (key_path, module) = ("banks/B001ZZT0/keys/governance.key", workspace.get_path("module.so"));
    let mut key: serde_json::Value = serde_json::from_str(&workspace.read_file(key_path)).unwrap();
    (key["version"], key["seed"]) = (2.into(), ().into());
    key["hsm"] =
        serde_json::json!({"token": {"module": module, "label": "a", "pin_file": "pin"}, "key_id": "00"});
    workspace.write_file(key_path, key.to_string());
    run_script(&workspace, &format!("chown -R {PAYER_UID} banks/B001ZZT0"));
    assert!(meridel_keystore::StoredKey::read(&workspace.get_path(key_path)).is_err());
    let motion = workspace.prepare_motion("fund B001ZZT0 EUR 1.00", 0);
    let failure = workspace.run_failing(
        &format!(
            "motion approve {motion} --genesis genesis.json --key {key_path} --output banks/B001ZZT0/approval"
        ),
        "loaded by 65534",
    );
    assert!(!failure.stderr.contains("loaded by 0"), "{}", failure.stderr);
}

/// The layout of the two systemd units: `node.toml` is root's, and the node and the gateway have a user each.
#[test]
fn root_checks_backs_up_and_restores_a_node_beside_a_gateway() {
    let Some((workspace, devnet)) = start_cluster_as_root() else { return };
    let node = devnet.get_node(0);
    workspace.settle_payment(0, "first");
    node.stop().unwrap();
    let script = format!(
        "cp -a banks/B001ZZT0 banks/gateway; chown -R {PAYER_UID} banks/gateway
         cd banks/B001ZZT0; chmod 755 . keys; chown -R {NODE_UID} data keys/*"
    );
    run_script(&workspace, &script);
    node.start().unwrap();
    node.wait_until_ready(READY_TIMEOUT).unwrap();
    let node_config = "--node-config banks/B001ZZT0/node.toml";
    let doctor = format!("doctor --config banks/gateway/client.toml {node_config} --verify-data");
    let report = String::from_utf8(workspace.run_command(&doctor).stdout).unwrap();
    for expected in
        ["ok      client_keys", "ok      node_config", "ok      data", "warning node_keys: governance"]
    {
        assert!(report.contains(expected), "{report}");
    }
    workspace.run_text(&format!("backup {node_config} --output-directory protected/backup"));
    node.stop().unwrap();
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    // A container may deny root the capability with which `restore` reads root's backup.
    if !rustix::thread::capabilities(None)
        .unwrap()
        .permitted
        .contains(rustix::thread::CapabilitySet::DAC_READ_SEARCH)
    {
        fs::set_permissions(workspace.get_path("protected"), Permissions::from_mode(0o755)).unwrap();
        run_script(&workspace, &format!("chown -R {NODE_UID} protected/backup"));
    }
    workspace.run_text(&format!("restore {node_config} --backup-directory protected/backup"));
    assert_eq!(run_script(&workspace, &format!("find banks/B001ZZT0/data ! -uid {NODE_UID}")), "");
    node.start().unwrap();
    node.wait_until_ready(READY_TIMEOUT).unwrap();
}

#[test]
fn root_becomes_a_user_without_an_account_while_the_name_service_is_unavailable() {
    if !Command::new("unshare")
        .args(["--mount", "--net", "true"])
        .status()
        .is_ok_and(|status| status.success())
    {
        return report_skipped_test("the test cannot create a mount and a network namespace");
    }
    let workspace = Workspace::new();
    // Without its configuration, hesiod makes getpwuid_r fail with ENOENT.
    workspace.write_file("nsswitch.conf", "passwd: files hesiod\ngroup: files\n");
    let generate = format!("{PROGRAM} keys generate --bank SMALDEFF --directory owned --no-node");
    run_script(&workspace, &format!("chmod 755 . && mkdir -m 700 owned && chown {NODE_UID} owned"));
    let script =
        format!("unshare --mount --net sh -ec 'mount --bind nsswitch.conf /etc/nsswitch.conf; {generate}'");
    run_script(&workspace, &script);
    assert_eq!(fs::metadata(workspace.get_path("owned/member.json")).unwrap().uid(), NODE_UID);
}

#[test]
fn root_gives_a_rotated_key_the_owner_of_the_key_that_it_replaces() {
    let Some((workspace, _devnet)) = start_cluster_as_root() else { return };
    let script = format!(
        "mkdir -m 755 keys && mkdir -m 1777 public && cd banks/B001ZZT0/keys
         install -m 600 -o {NODE_UID} voting.key ../../../keys/voting-2.key
         install -m 600 -o {PAYER_UID} -t ../../../keys payment.key
         install -m 600 -o {PAYER_UID} -t ../../../public payment.key"
    );
    run_script(&workspace, &script);
    for (role, directory, expected_uid) in [
        ("voting", "keys", NODE_UID),
        ("payment", "keys", PAYER_UID),
        ("governance", "keys", 0),
        ("payment", "public", 0),
    ] {
        let path = format!("{directory}/{role}-3.key");
        workspace.run_text(&format!(
            "keys rotate --bank B001ZZT0 --role {role} --genesis genesis.json --key-output {path} --public-output {path}.json"
        ));
        let metadata = workspace.get_path(&path).metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.mode() & 0o777), (expected_uid, 0o600), "{path}");
    }
}
