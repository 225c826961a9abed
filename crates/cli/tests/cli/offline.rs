use std::{fs, os::unix::fs::PermissionsExt};

use serde_json::json;

use crate::harness::{Workspace, get_config};

#[test]
fn dry_run_needs_no_config_and_normalizes_codes() {
    let workspace = Workspace::new();
    workspace.write_file(
        "a.csv",
        "\u{feff}Creditor;Currency;Amount\r\nb002zzt0xxx;eur;1250,50\r\nB003ZZT0;JPY;7\r\n",
    );
    let parsed = workspace.run_json("submit a.csv --dry-run --batch-id b-1 --date 2001-02-03");
    assert_eq!((&parsed["batch_id"], &parsed["debtor"]), (&json!("b-1"), &json!(null)));
    let fields =
        |index: usize| ["creditor", "currency", "amount"].map(|key| parsed["transfers"][index][key].clone());
    assert_eq!(fields(0), [json!("B002ZZT0"), json!("EUR"), json!(125_050)]);
    assert_eq!(fields(1), [json!("B003ZZT0"), json!("JPY"), json!(7)]);
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let workspace = Workspace::new();
    workspace.write_file("a.csv", "creditor,currency,amount\nB002ZZT0,EUR,1.00\nB002ZZT0,EUR,0.0001\n");
    let failure = workspace.run_failing("submit a.csv --dry-run --batch-id b --date 2027-01-01", "3");
    assert_eq!((failure.exit_code, &failure.json["error"]["code"]), (1, &json!("too_many_decimals")));
    workspace.write_file("a.csv", "creditor,currency,amount\nB002ZZT0,EUR,1.00\n");
    workspace.run_failing("submit a.csv --dry-run --date 2027-01-01", "batch_id");
    workspace.run_failing("submit a.csv --dry-run --batch-id b", "date");
    workspace.run_failing("submit missing.csv --dry-run", "missing.csv");
    workspace.run_failing("status --config missing.toml", "missing.toml");
    workspace.run_failing("verify a.csv --genesis genesis.json", "not a valid receipt file");
    assert_eq!(workspace.run_command("submit a.csv").status.code(), Some(2));
}

#[test]
fn text_from_a_file_cannot_control_the_terminal() {
    let workspace = Workspace::new();
    workspace.write_file(
        "a.csv",
        "creditor,currency,amount,reference,\u{1b}[2J\nB002ZZT0,EUR,1.00,\u{9b}2J\u{202e},x\n",
    );
    workspace.write_file("receipt.json", "{\"\\u001b[2J\": 1}");
    let submit = "submit a.csv --dry-run --batch-id b --date 2027-01-01";
    for arguments in [submit, &format!("{submit} --json"), "verify receipt.json --genesis g"] {
        let output = workspace.run_command(arguments);
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains("2J") && !text.contains(['\u{1b}', '\u{9b}', '\u{202e}']), "{text:?}");
    }
}

#[test]
fn unreachable_cluster_gives_an_unknown_result() {
    let workspace = Workspace::new();
    let _devnet = workspace.create_cluster(4);
    let payment = workspace.build_payment(&get_config(0), "b");
    let failure = workspace
        .run_failing(&format!("{payment} --timeout-s 1 --receipt r.json --pacs002 s.xml"), "unknown");
    assert_eq!((failure.exit_code, &failure.json["result"]), (5, &json!("unknown")));
    assert!(failure.stderr.contains("may still settle"));
    assert_eq!(workspace.run_failing(&format!("{payment} --node ZZZZDEFF"), "no such node").exit_code, 1);
    assert!(workspace.read_file("s.xml").contains("PDNG") && !workspace.get_path("r.json").exists());
    assert_eq!(
        workspace.run_failing(&format!("{payment} --receipt missing/r.json"), "missing/r.json").exit_code,
        1
    );
}

#[test]
fn output_replaces_no_key_or_payment_file_and_keeps_permissions() {
    let workspace = Workspace::new();
    let _devnet = workspace.create_cluster(4);
    let payment = workspace.build_payment(&get_config(0), "b") + " --timeout-s 1";
    for (path, cause) in [
        ("banks/B001ZZT0/keys/payment.key", "holds a key or a token"),
        ("banks/B001ZZT0/keys/operator.token", "holds a key or a token"),
        ("./payment.csv", "is the payment file"),
    ] {
        let expected = workspace.read_file(path);
        assert_eq!(workspace.run_failing(&format!("{payment} --pacs002 {path}"), cause).exit_code, 1);
        assert_eq!(workspace.read_file(path), expected);
    }
    let path = workspace.get_path("report.xml");
    meridel_keystore::create_private_file(&path, b"").unwrap();
    workspace.run_failing(&format!("{payment} --pacs002 report.xml"), "may still settle");
    assert!(workspace.read_file("report.xml").contains("PDNG"));
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn approval_of_another_motion_or_chain_is_refused() {
    let (workspace, other) = (Workspace::new(), Workspace::new());
    let _devnets = [workspace.create_cluster(4), other.create_cluster(4)];
    let [first, second] =
        ["exclude B004ZZT0", "fund B001ZZT0 eur -1.50"].map(|action| workspace.prepare_motion(action, 1));
    let ((motion, _), (other_motion, approval)) =
        (first.split_once(' ').unwrap(), second.split_once(' ').unwrap());
    workspace.run_failing(&format!("motion submit {} {motion} {approval}", get_config(0)), "approves digest");
    let text = workspace.run_text(&format!("motion inspect {other_motion} --genesis genesis.json"));
    assert!(text.contains("withdraw 1.50 EUR from B001ZZT0"), "{text}");
    let ambiguous = "motion propose --genesis genesis.json --output m.json fund B001ZZT0 EUR 1.000";
    workspace.run_failing(ambiguous, "more than the 2 decimals");
    other.write_file("motion.json", workspace.read_file(motion));
    other.run_failing("motion inspect motion.json --genesis genesis.json", "is for chain");
    let with_payment_key = "--genesis genesis.json --key banks/B001ZZT0/keys/payment.key --output a.json";
    workspace.run_failing(&format!("motion approve {motion} {with_payment_key}"), "expected governance");
}

#[test]
fn completions_name_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(Workspace::new().run_text(&format!("completions {shell}")).contains("withdraw-exclusion"));
    }
}
