//! The options that protect a key, without a running cluster.

use std::{fs, os::unix::fs::MetadataExt, process::Command};

use meridel_keystore::create_private_file;
use serde_json::Value;

use super::consortium::{SOFTHSM_MODULE, create_token, create_workspace};
use crate::harness::{Workspace, report_skipped_test};

const GENERATE: &str = "keys generate --bank AAAADEFF --directory bank --host localhost";

#[test]
fn unusable_hsm_options_are_refused_and_leave_no_key() {
    let workspace = create_workspace();
    let token_directory = create_token(&workspace, "token");
    let file_count = fs::read_dir(&token_directory).unwrap().count();
    create_private_file(&workspace.get_path("wrong-pin"), b"incorrect").unwrap();
    create_private_file(&workspace.get_path("passphrase"), b"twelve chars").unwrap();
    workspace.write_file("public-pin", workspace.read_file("pin"));
    let generate = format!("{GENERATE} --hsm-module {SOFTHSM_MODULE} --hsm-key payment:token:pin");
    for (options, cause) in [
        ("--hsm-key voting:token:pin --signature-scheme bls12381", "PKCS#11 has no mechanism for BLS"),
        ("--hsm-key transport:token:pin", "only voting, payment and governance"),
        ("--hsm-key voting:token", "needs a PIN file"),
        ("--hsm-key governance:token", "not a terminal"),
        ("--hsm-key payment:token:pin", "2 options protect the payment key"),
        (
            "--hsm-key governance:token:pin --passphrase-file passphrase",
            "2 options protect the governance key",
        ),
        ("--hsm-key governance:missing:pin", "0 tokens have this label"),
        ("--hsm-key governance:token:wrong-pin", "the PIN is incorrect"),
        ("--hsm-key governance:token:public-pin", "chmod 600"),
    ] {
        workspace.run_failing(&format!("{generate} {options}"), cause);
    }
    workspace.run_failing(&generate.replace(SOFTHSM_MODULE, "pin"), "cannot load the module");
    assert!(!workspace.get_path("bank").exists());
    assert_eq!(fs::read_dir(&token_directory).unwrap().count(), file_count);
    // Only the voting key has the consortium's scheme.
    workspace.run_json(&format!("{generate} --hsm-key governance:token:pin --signature-scheme bls12381"));
}

#[test]
fn governance_key_with_a_passphrase_approves_motions() {
    let workspace = Workspace::new();
    let _devnet = workspace.create_cluster(4);
    for (name, text) in
        [("first", "twelve chars\n"), ("second", "ein längeres Kennwort"), ("short", "eleven char")]
    {
        create_private_file(&workspace.get_path(name), text.as_bytes()).unwrap();
    }
    workspace.run_text("motion propose --genesis genesis.json --output motion.json exclude B004ZZT0");
    let format_approval = |key: &str| {
        format!("motion approve motion.json --genesis genesis.json --output {key}.json --key {key}")
    };
    let plain = "banks/B001ZZT0/keys/governance.key";
    let expected = workspace.run_json(&format_approval(plain));

    workspace
        .run_failing(&format!("keys encrypt {plain} --output a.key --passphrase-file short"), "at least 12");
    workspace.run_json(&format!("keys encrypt {plain} --output a.key --passphrase-file first"));
    let plain_file: Value = serde_json::from_str(&workspace.read_file(plain)).unwrap();
    assert!(!workspace.read_file("a.key").contains(plain_file["seed"].as_str().unwrap()));
    workspace.run_failing(&format_approval("a.key"), "not a terminal");
    workspace.run_failing(&format!("{} --passphrase-file second", format_approval("a.key")), "is wrong");
    assert_eq!(
        workspace.run_json(&format!("{} --passphrase-file first", format_approval("a.key"))),
        expected
    );
    workspace
        .run_json("keys encrypt a.key --output b.key --old-passphrase-file first --passphrase-file second");
    assert_eq!(
        workspace.run_json(&format!("{} --passphrase-file second", format_approval("b.key"))),
        expected
    );

    let rotate = "keys rotate --bank B001ZZT0 --genesis genesis.json --key-output c.key --public-output c.json --passphrase-file first";
    workspace.run_failing(&format!("{rotate} --role payment"), "only a governance key");
    workspace.run_json(&format!("{rotate} --role governance"));
    workspace.run_json(&format!("{GENERATE} --passphrase-file first"));
    for key in ["c.key", "bank/keys/governance.key"] {
        workspace.run_failing(&format_approval(key), "not a terminal");
        workspace.run_json(&format!("{} --passphrase-file first", format_approval(key)));
    }
}

#[test]
fn commands_share_a_token_concurrently() {
    let workspace = create_workspace();
    let _devnet = workspace.create_cluster(4);
    create_token(&workspace, "token");
    workspace.run_json(&format!("{GENERATE} --hsm-module {SOFTHSM_MODULE} --hsm-key governance:token:pin"));
    workspace.run_text("motion propose --genesis genesis.json --output motion.json exclude B004ZZT0");
    let approve = "motion approve motion.json --genesis genesis.json --key bank/keys/governance.key";
    std::thread::scope(|scope| {
        for index in 0..8 {
            let workspace = &workspace;
            scope.spawn(move || workspace.run_json(&format!("{approve} --output {index}.json")));
        }
    });
    assert!(
        (1..8).all(|index| workspace.read_file(&format!("{index}.json")) == workspace.read_file("0.json"))
    );
}

#[test]
fn root_generates_a_rotated_key_as_the_owner_of_the_pin() {
    const NODE_UID: u32 = 65533;
    if !rustix::process::geteuid().is_root() {
        return report_skipped_test("the test does not run as root");
    }
    let workspace = create_workspace();
    let (_devnet, token_directory) = (workspace.create_cluster(4), create_token(&workspace, "token"));
    let script = format!("chmod 755 . && chmod 644 softhsm2.conf && chown -R {NODE_UID} tokens pin");
    assert!(
        Command::new("sh")
            .args(["-ec", &script])
            .current_dir(workspace.get_path(""))
            .status()
            .unwrap()
            .success()
    );
    let list_files =
        || fs::read_dir(&token_directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap());
    let file_count = list_files().count();
    workspace.run_text(&format!(
        "keys rotate --bank B001ZZT0 --role voting --genesis genesis.json --key-output new.key --public-output new.json \
         --hsm-module {SOFTHSM_MODULE} --hsm-key voting:token:pin"
    ));
    assert!(list_files().count() > file_count && list_files().all(|metadata| metadata.uid() == NODE_UID));
}
