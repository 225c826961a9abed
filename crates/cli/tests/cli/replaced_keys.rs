//! Replaced keys at a node whose disk is from before their replacement.

use crate::{
    governance::{install_key, restart_node, rotate_key},
    harness::{READY_TIMEOUT, Workspace, get_bank, wait_until},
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
