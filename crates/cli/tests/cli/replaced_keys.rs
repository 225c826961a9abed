//! Replaced keys at a node whose disk is from before their replacement.

use crate::{
    governance::{install_key, restart_node, rotate_key},
    harness::{READY_TIMEOUT, Workspace, get_bank, get_config, wait_until},
};

#[test]
fn a_restored_or_emptied_node_accepts_no_replaced_access_key() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let node_config = "--node-config banks/B004ZZT0/node.toml";
    workspace.settle_payment(3, "before");
    workspace.run_json(&format!("backup {node_config} --output-directory backup"));
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 3, "access")));
    let [old_status, new_status] = ["access", "access-new"].map(|name| {
        let config = workspace.read_file("banks/B004ZZT0/client.toml");
        let config = config
            .replace("operator_token", "# operator_token")
            .replace("access.key", &format!("{name}.key"));
        let path = format!("banks/B004ZZT0/{name}.toml");
        workspace.write_file(&path, format!("protect_loopback = true\n{config}"));
        format!("node-status --config {path} --timeout-s 1")
    });
    let has_error = |command: &str, cause: &str| {
        let output = workspace.run_command(command);
        assert!(!output.status.success(), "the node accepts the key of `{command}`");
        String::from_utf8_lossy(&output.stderr).contains(cause)
    };
    devnet.get_node(3).update_config(|config| config.api.protect_loopback = Some(true)).unwrap();
    for is_restored in [true, false] {
        (0..3).for_each(|index| _ = devnet.get_node(index).stop().unwrap());
        devnet.get_node(3).wipe_disk().unwrap();
        if is_restored {
            workspace.run_json(&format!("restore {node_config} --backup-directory backup"));
        }
        devnet.get_node(3).start().unwrap();
        for command in [&old_status, &new_status] {
            wait_until(|| has_error(command, "confirmed its member list"));
        }
        (0..3).for_each(|index| devnet.get_node(index).start().unwrap());
        wait_until(|| workspace.run_command(&format!("{new_status} --wait")).status.success());
        workspace.settle_payment(0, &format!("after-{is_restored}"));
        wait_until(|| !workspace.run_command(&old_status).status.success());
        wait_until(|| has_error(&old_status, "needs a member's access key"));
    }
}

#[test]
#[should_panic(expected = "a replaced transport key is connected")]
fn known_issue_an_emptied_node_connects_to_a_replaced_transport_key() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let key_path = "banks/B003ZZT0/keys/transport.key";
    let old_key = workspace.read_file(key_path);
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 2, "transport")));
    install_key(&workspace, 2, "transport");
    restart_node(&workspace, &devnet, 2);
    (0..2).for_each(|index| devnet.get_node(index).kill());
    (2..4).for_each(|index| devnet.get_node(index).wipe_disk().unwrap());
    workspace.write_file(key_path, old_key);
    (2..4).for_each(|index| devnet.get_node(index).start().unwrap());
    let connection = devnet.get_node(3).wait_for_status(READY_TIMEOUT, |status| {
        status.peers.iter().any(|peer| peer.bank == get_bank(2) && peer.is_connected)
    });
    assert!(connection.is_err(), "a replaced transport key is connected");
}

/// The holder of the old keys runs nodes 2 and 4. Node 1 is honest, and has no data either.
#[test]
fn bootstrap_sections_keep_out_the_replaced_transport_keys_of_voters_and_observers() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    workspace.pass_motion("exclude B005ZZT0");
    // Their nodes keep the old keys.
    for index in [4, 2] {
        workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, index, "transport")));
    }
    let sections = workspace.run_text(&format!("members {} --bootstrap", get_config(3)));
    let path = "banks/B004ZZT0/node.toml";
    workspace.write_file(path, workspace.read_file(path) + &sections);
    devnet.get_nodes().iter().for_each(|node| node.wipe_disk().unwrap());
    [3, 2, 4, 1].into_iter().for_each(|index| devnet.get_node(index).start().unwrap());
    let list_connected_banks = |index: usize| {
        let status = devnet.get_node(index).wait_for_status(READY_TIMEOUT, |_| true).unwrap();
        Vec::from_iter(status.peers.iter().filter(|peer| peer.is_connected).map(|peer| peer.bank))
    };
    wait_until(|| [2, 3, 4].iter().all(|index| list_connected_banks(1).contains(&get_bank(*index))));
    wait_until(|| list_connected_banks(3).contains(&get_bank(1)));
    let banks = list_connected_banks(3);
    assert!(!banks.contains(&get_bank(2)) && !banks.contains(&get_bank(4)), "{banks:?} are connected");
}

#[test]
fn doctor_leaves_the_stored_members_readable_under_any_umask() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 2, "access")));
    let script = format!(
        "umask 077; {} doctor {} >&2; stat --format %a banks/B002ZZT0/client-state/*/members.bin",
        workspace.program.display(),
        get_config(1)
    );
    let output = std::process::Command::new("sh")
        .args(["-c", &script])
        .current_dir(workspace.get_path("."))
        .output()
        .unwrap();
    assert_eq!(output.stdout, b"644\n", "{output:?}");
}

#[test]
fn members_are_stored_on_a_volume_that_refuses_chmod() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 2, "access")));
    workspace.write_file("refuse.c", "#include <errno.h>\nint fchmod() { errno = EPERM; return -1; }\n");
    let script = format!(
        "cc -shared -fPIC -o refuse.so refuse.c && LD_PRELOAD=./refuse.so {} members {} && ls banks/B002ZZT0/client-state/*/members.bin",
        workspace.program.display(),
        get_config(1)
    );
    let output = std::process::Command::new("sh")
        .args(["-c", &script])
        .current_dir(workspace.get_path("."))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn no_bootstrap_sections_are_printed_unless_a_node_confirms_the_stored_members() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 2, "access")));
    let command = format!("members {} --bootstrap", get_config(0));
    let sections = workspace.run_text(&command);
    devnet.get_node(3).wait_for_status(READY_TIMEOUT, |status| status.epoch == 1).unwrap();
    (0..3).for_each(|index| devnet.get_node(index).kill());
    let command = format!("{command} --timeout-s 1");
    assert_eq!(workspace.run_text(&command), sections);
    devnet.get_node(3).kill();
    let output = workspace.run_command(&command);
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
}
