//! Proofs of a balance that an auditor checks offline.

use meridel_client::get_unix_ms;
use meridel_types::{DAY_MS, Date};
use serde_json::{Value, json};

use crate::harness::{OPENING_BALANCE, PROGRAM, Workspace, build_clock, get_config};

const VERIFY: &str = "verify-balance proof.json --genesis genesis.json";

#[test]
fn a_closing_balance_is_verified_offline_and_no_changed_proof_shows_another() {
    let workspace = Workspace::new();
    let devnet = workspace.create_cluster(5);
    let today = Date::from_unix_ms(get_unix_ms());
    let end_ms = today.get_start_ms() + DAY_MS;
    let prove = format!("prove-balance {} --currency EUR --output proof.json", get_config(0));
    let start_nodes = |time_ms| {
        let clock = build_clock(&workspace, time_ms);
        for node in devnet.get_nodes() {
            node.set_program(PROGRAM);
            node.set_clock(&clock);
            node.start().unwrap();
        }
        let workspace = &workspace;
        move |arguments: &str| {
            let mut command = workspace.build_command(&format!("{arguments} --json"));
            clock.apply_to_command(&mut command);
            serde_json::from_slice::<Value>(&command.output().unwrap().stdout).unwrap()
        }
    };
    let stop_nodes = || {
        for node in devnet.get_nodes() {
            node.stop().unwrap();
        }
    };
    let read_proof = || serde_json::from_str::<Value>(&workspace.read_file("proof.json")).unwrap();
    let pay = |batch_id| workspace.build_payment(&get_config(0), batch_id);

    let run_json = start_nodes(get_unix_ms());
    for batch_id in ["first", "second"] {
        assert_eq!(run_json(&pay(batch_id))["outcomes"], json!(["settled"]));
    }
    let current = run_json(&prove);
    assert_eq!((&current["balance"], &current["end_ms"]), (&json!(OPENING_BALANCE - 2000), &json!(null)));
    assert_eq!(workspace.run_json(VERIFY), current);
    workspace.run_failing(&format!("{prove} --closing-date {today}"), "after the confirmed ledger time");
    let motion = workspace.prepare_motion("exclude B005ZZT0", 5);
    workspace.run_json(&format!("motion submit {} {motion}", get_config(0)));
    stop_nodes();

    let run_json = start_nodes(end_ms + 3_600_000);
    for batch_id in ["third", "fourth"] {
        assert_eq!(run_json(&pay(batch_id))["outcomes"], json!(["settled"]));
    }
    let statement =
        run_json(&format!("statement {} --currency EUR --from {today} --output s.xml", get_config(0)));
    let opening = run_json(&format!("{prove} --closing-date {}", Date(today.0 - 2)));
    assert_eq!((&opening["balance"], &opening["end_position"]), (&json!(OPENING_BALANCE), &json!(0)));
    let closing = run_json(&format!("{prove} --closing-date {today}"));
    stop_nodes();
    assert_eq!(run_json(VERIFY), closing);
    assert_eq!(
        [&closing["balance"], &closing["end_position"], &closing["end_ms"]],
        [&statement["closing_balance"], &statement["end_position"], &json!(end_ms)]
    );
    assert_eq!(closing["balance"], OPENING_BALANCE - 2000);
    // By the verifier's clock the period is still open, so a reset of ledger time could add to it.
    workspace.run_failing(VERIFY, "after the confirmed ledger time");

    let proof = read_proof();
    let pages = proof["closing"]["pages"].as_array().unwrap();
    assert_eq!(pages.len(), 2, "expected one page for each epoch");
    for (pointer, value, expected) in [
        ("/read/accounts/0/accounts/0/balance", json!(1), "not the requested, certified ones"),
        ("/epoch_links", json!([]), "epoch"),
        ("/currency", json!("CHF"), "has no CHF account"),
        ("/closing/end_ms", json!(end_ms + DAY_MS), "after the confirmed ledger time"),
        ("/closing/end_ms", json!(end_ms - 2 * DAY_MS), "after the period"),
        ("/closing/pages", json!([]), "after the period"),
        ("/closing/pages", json!([pages[1]]), "after the period"),
        ("/closing/pages", json!([pages[0]]), "do not end with the certified history"),
        ("/closing/pages", json!([pages[0], pages[1], pages[1]]), "have a gap"),
        ("/closing/pages/1/entries/0/time_ms", json!(end_ms - 1), "NOT valid"),
    ] {
        let mut changed = proof.clone();
        *changed.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("proof.json", changed.to_string());
        let result = run_json(VERIFY).to_string();
        assert!(result.contains("NOT valid") && result.contains(expected), "{pointer}: {result}");
    }
}
