//! The motions for allowances, stolen keys and ledger time, on node processes.

use std::path::Path;

use meridel_client::Client;
use meridel_devnet::{Devnet, DevnetOptions, ShiftedClock};
use meridel_types::{
    Approval, BatchResult, DAY_MS, Date, EntryBody, MOTION_VERSION, Motion, MotionAction, Nonce, Outcome,
    Receipt, SignedMotion, Transfer, Uetr, testing::get_euro,
};
use serde_json::{Value, json};

use crate::{
    governance::{restart_node, rotate_key, write_proof},
    harness::{OPENING_BALANCE, PROGRAM, READY_TIMEOUT, Workspace, get_bank, get_config},
};

const YEAR_S: i64 = 365 * 86_400;

#[test]
fn an_allowance_refuses_a_bank_until_a_motion_raises_it() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    workspace.settle_payment(0, "first");
    workspace.pass_motion("change-allowance --bank B001ZZT0 0");
    let refused = workspace
        .run_failing(&workspace.build_payment(&get_config(0), "second"), "daily allowance of 0 bytes");
    assert_eq!(refused.json["result"], "unknown");
    workspace.settle_payment(2, "other-bank");
    workspace.pass_motion("change-allowance --bank B001ZZT0 1");
    workspace.pass_motion("change-allowance 2");
    workspace.settle_payment(0, "second");
    let allowances = workspace.run_json(&format!("node-status {}", get_config(0)))["allowances"].take();
    assert_eq!([0, 1].map(|index| allowances[index]["daily_bytes"].as_u64()), [Some(1 << 20), Some(2 << 20)]);
    assert_eq!([0, 1].map(|index| allowances[index]["used_bytes"] == 0), [false, true]);
    workspace.run_json(&format!("audit {}", get_config(0)));
}

#[test]
fn a_proof_outlasts_a_key_replacement_unless_the_key_is_declared_stolen() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    let config = get_config(0);
    let proofs = [3, 4].map(|index| {
        write_proof(&workspace, &devnet, index);
        workspace.write_file(&format!("proof-{index}.json"), workspace.read_file("proof.json"));
        let public_file = rotate_key(&workspace, index, "voting");
        restart_node(&workspace, &devnet, index);
        (format!("proof-{index}.json"), public_file)
    });
    let stolen_key = hex::encode(devnet.get_node(3).get_member().voting_key.key.as_bytes());
    let incomplete = workspace.prepare_motion(&format!("declare-key-stolen B004ZZT0 {stolen_key}"), 4);
    assert!(
        workspace.run_text(&format!("motion inspect {config} {incomplete}")).contains("needs a replacement")
    );
    workspace.run_failing(&format!("motion submit {config} {incomplete}"), "no_such_key");
    workspace.pass_motion(&format!("declare-key-stolen B004ZZT0 {stolen_key} --replacement {}", proofs[0].1));
    workspace.pass_motion(&format!("replace-key {}", proofs[1].1));
    workspace.run_failing(&format!("proof submit {config} {}", proofs[0].0), "invalid_evidence");
    let decision = workspace.run_json(&format!("proof submit {config} {}", proofs[1].0))["decision"].take();
    assert_eq!(decision, json!({ "applied": { "excluded": ["B005ZZT0"] } }));
    workspace.run_text(&format!("proof export {config} --bank B005ZZT0 --output exported.json"));
    workspace.run_text("proof verify exported.json --genesis genesis.json");
    assert_eq!(workspace.run_json(&format!("audit {config}"))["counts"]["proof_count"], 1);
}

fn restart_with_clock(devnet: &Devnet, clock: &ShiftedClock) {
    devnet.stop_all().unwrap();
    devnet.get_nodes().iter().for_each(|node| node.set_clock(clock));
    devnet.start_all(Path::new(PROGRAM)).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
}

/// Pays 1.00 EUR through the client library, which keeps no journal, and the node of bank `index`.
fn submit_uetr(devnet: &Devnet, index: usize, batch_id: &str, uetr_byte: u8, time_ms: u64) -> (u64, Outcome) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let receipt = runtime.block_on(async {
        let client = Client::from_config_file(&devnet.get_node(0).get_client_config_path())
            .unwrap()
            .with_entry_node(get_bank(index));
        let uetr = Some(Uetr([uetr_byte; 16]));
        let transfer =
            Transfer { creditor: get_bank(1), currency: get_euro(), amount: 100, reference: None, uetr };
        let mut batch = client.build_batch(batch_id, Date::from_unix_ms(time_ms), false, vec![transfer]);
        batch.expires_at_ms = time_ms + 3_600_000;
        client.submit_batch(&client.sign_batch(batch).unwrap()).await.unwrap()
    });
    match receipt.entry.body {
        EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => (receipt.position, outcomes[0]),
        other => panic!("expected outcomes, found {other:?}"),
    }
}

#[test]
fn the_retry_of_a_motion_whose_record_is_deleted_gets_its_receipt() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let [unused, executed] = ["7.00", "5.00"].map(|amount| {
        let files = workspace.prepare_motion(&format!("fund B002ZZT0 EUR {amount}"), 3);
        format!("motion submit {} {files}", get_config(0))
    });
    assert_eq!(workspace.run_json(&executed)["position"], 0);
    let clock = ShiftedClock::build(&workspace.get_path("")).unwrap();
    let secrets = Vec::from_iter(devnet.get_nodes().iter().map(|node| node.read_secrets().unwrap()));
    let client = Client::from_config_file(&devnet.get_node(0).get_client_config_path()).unwrap();
    let build_motion = |time_ms| {
        let motion = Motion {
            version: MOTION_VERSION,
            chain_id: client.get_verifier().get_chain_id(),
            nonce: Nonce::generate(),
            expires_at_ms: time_ms + DAY_MS,
            note: String::new(),
            action: MotionAction::Fund { bank: get_bank(2), currency: get_euro(), amount: 1 },
        };
        let approvals = secrets
            .iter()
            .map(|secrets| Approval::new(secrets.bank, &secrets.governance_key, &motion.compute_digest()));
        SignedMotion { approvals: approvals.collect(), motion }
    };
    let posted = serde_json::to_vec(&build_motion(clock.get_unix_ms())).unwrap();
    let post_motion = || {
        let url = format!("http://{}/v1/motions", devnet.get_node(0).get_member().addresses.http);
        let body = ureq::post(url).send(&posted).unwrap().into_body();
        serde_json::from_reader::<_, Receipt>(body.into_reader()).unwrap().position
    };
    assert_eq!(post_motion(), 1);

    // The ledger keeps 1,024 records.
    let later = clock.add_offset(YEAR_S);
    restart_with_clock(&devnet, &later);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut tasks = tokio::task::JoinSet::new();
        for index in 0..8 {
            let client = client.with_entry_node(get_bank(index % 4));
            let motions = Vec::from_iter((0..130).map(|_| build_motion(later.get_unix_ms())));
            tasks.spawn(async move {
                for motion in motions {
                    client.submit_motion(&motion).await.unwrap();
                }
            });
        }
        tasks.join_all().await;
    });
    assert_eq!(workspace.run_json(&executed)["position"], 0);
    assert_eq!(post_motion(), 1);
    assert_eq!(workspace.run_failing(&unused, "the history has no copy").exit_code, 1);
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 500);
}

/// Rehearses docs/runbooks.md#ledger-time-is-ahead.
#[test]
fn the_runbook_recovers_from_a_ledger_time_that_is_a_year_ahead() {
    let workspace = Workspace::new();
    let mut options = DevnetOptions::with_voter_count(4);
    options.settings.snapshot_distance = 1;
    let devnet = Devnet::create(&workspace.get_path(""), &options).unwrap();
    let clock = ShiftedClock::build(&workspace.get_path("")).unwrap();
    let (config, now_ms) = (get_config(0), clock.get_unix_ms());
    restart_with_clock(&devnet, &clock);
    assert_eq!(submit_uetr(&devnet, 0, "early", 1, now_ms), (0, Outcome::Settled));
    let funding = format!("motion submit {config} {}", workspace.prepare_motion("fund B002ZZT0 EUR 5.00", 3));
    workspace.run_json(&funding);

    let ahead = clock.add_offset(YEAR_S);
    restart_with_clock(&devnet, &ahead);
    let ahead_ms = ahead.get_unix_ms();
    assert_eq!(submit_uetr(&devnet, 0, "ahead", 2, ahead_ms), (2, Outcome::Settled));
    // Each stop writes a checkpoint, whose table lacks the records that have expired.
    restart_with_clock(&devnet, &clock);
    // By the wrong time, the first payment is late and the second is due.
    let late = workspace.build_payment(&config, "refused");
    let dates = [workspace.date, Date::from_unix_ms(ahead_ms)].map(|date| date.to_string());
    for command in [&late, &late.replace(&dates[0], &dates[1])] {
        assert_eq!(workspace.run_failing(command, "ahead of this machine's clock").exit_code, 5);
    }
    workspace.run_json(&crate::controls::build_order("freeze", 0, "payment"));
    workspace.run_json(&crate::controls::build_order("unfreeze", 0, "governance"));
    let report = workspace.run_failing(&format!("doctor {config}"), "1 of").json;
    let is_error = |check: &&Value| check["level"] == "error";
    let check = report["checks"].as_array().unwrap().iter().find(is_error).unwrap();
    assert_eq!(check["name"], "ledger_time");
    workspace.pass_motion(check["detail"].as_str().unwrap().split('`').nth(1).unwrap());
    workspace.run_json(&format!("doctor {config}"));

    workspace.settle_payment(0, "refused");
    devnet.get_node(3).kill();
    devnet.get_node(3).wipe_disk().unwrap();
    devnet.get_node(3).start().unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    assert_eq!(devnet.get_node(3).fetch_status().unwrap().counters["snapshots"], 1);
    // From here on, every quorum needs the node that has synced and the one that replays its log.
    devnet.get_node(1).kill();
    devnet.get_node(1).start().unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    devnet.get_node(2).kill();
    for index in [0, 1, 3] {
        assert_eq!(submit_uetr(&devnet, index, "early", 1, now_ms), (0, Outcome::Settled));
        assert_eq!(submit_uetr(&devnet, index, "ahead", 2, ahead_ms), (2, Outcome::Settled));
        for byte in [1, 2] {
            assert_eq!(
                submit_uetr(&devnet, index, &format!("copy-{index}-{byte}"), byte, now_ms).1,
                Outcome::DuplicateUetr
            );
        }
    }
    assert_eq!(workspace.run_json(&funding)["position"], 1);
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 1700);
    let period =
        format!("--from {} --to {}", Date::from_unix_ms(now_ms), Date::from_unix_ms(clock.get_unix_ms()));
    let statement = workspace
        .run_json(&format!("statement {} --currency EUR {period} --output statement.xml", get_config(1)));
    assert_eq!(
        (&statement["credit_count"], &statement["closing_balance"]),
        (&json!(4), &json!(OPENING_BALANCE + 1700))
    );
    workspace.run_json(&format!("audit {config}"));
}
