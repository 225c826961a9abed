//! An auditor or supervisor, which is no member and has only genesis and a token of one node.

use std::{fs, os::unix::fs::PermissionsExt};

use crate::{governance::restart_node, harness::Workspace};

#[test]
fn an_auditor_reads_over_tls_with_a_client_token_and_cannot_operate_the_node() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    workspace.settle_payment(0, "audited");
    for (name, character) in [("auditor.token", "a"), ("wrong.token", "b")] {
        workspace.write_file(name, character.repeat(64));
        fs::set_permissions(workspace.get_path(name), fs::Permissions::from_mode(0o600)).unwrap();
    }
    devnet
        .get_node(1)
        .update_config(|config| {
            config.api.protect_loopback = Some(true);
            config.api.client_tokens = vec![workspace.get_path("auditor.token")];
        })
        .unwrap();
    let bank_config = "banks/B002ZZT0/client.toml";
    workspace
        .write_file(bank_config, format!("protect_loopback = true\n{}", workspace.read_file(bank_config)));
    restart_node(&workspace, &devnet, 1);
    let write_config = |lines: &str| {
        workspace.write_file(
            "auditor.toml",
            format!("genesis = 'genesis.json'\nprotect_loopback = true\n{lines}"),
        );
    };

    write_config("");
    workspace.run_failing("audit --config auditor.toml", "an auditor or supervisor sets `bank`");
    write_config("bank = 'B002ZZT0'\nclient_token = 'wrong.token'");
    workspace.run_failing("audit --config auditor.toml --timeout-s 2", "token");

    write_config("bank = 'B002ZZT0'\nclient_token = 'auditor.token'\nstate_directory = 'auditor-state'");
    workspace.run_text("audit --config auditor.toml");
    assert!(workspace.run_text("history --config auditor.toml").contains("audited"));
    let balance = workspace.run_json("balance --config auditor.toml --currency EUR --bank B001ZZT0");
    assert_eq!(balance["balance"], workspace.get_balance(0));
    workspace.run_failing("flag list --config auditor.toml", "operator");
}
