use meridel_devnet::Devnet;
use meridel_types::{api::NodePhase, testing::TestConsortium};
use serde_json::json;

use crate::harness::{OPENING_BALANCE, PROGRAM, READY_TIMEOUT, Workspace, get_bank, get_config, wait_until};

/// Writes two conflicting votes, signed with the key of bank `index`.
pub fn write_proof(workspace: &Workspace, devnet: &Devnet, index: usize) {
    let secrets = devnet.get_nodes().iter().map(|node| node.read_secrets().unwrap()).collect();
    let genesis = devnet.get_genesis().clone();
    let consortium = TestConsortium { chain_id: genesis.compute_chain_id(), genesis, secrets };
    workspace.write_file(
        "proof.json",
        json!({ "version": 1, "proof": consortium.build_proof(index) }).to_string(),
    );
}

/// Generates `keys/<role>-new.key`, and returns the name of its public file.
pub fn rotate_key(workspace: &Workspace, index: usize, role: &str) -> String {
    let bank = get_bank(index);
    let outputs = format!("--key-output banks/{bank}/keys/{role}-new.key --public-output {bank}-{role}.json");
    workspace.run_text(&format!("keys rotate --bank {bank} --role {role} --genesis genesis.json {outputs}"));
    format!("{bank}-{role}.json")
}

pub fn install_key(workspace: &Workspace, index: usize, role: &str) {
    let get_path = |suffix| workspace.get_path(&format!("banks/{}/keys/{role}{suffix}.key", get_bank(index)));
    std::fs::rename(get_path("-new"), get_path("")).unwrap();
}

pub fn restart_node(workspace: &Workspace, devnet: &Devnet, index: usize) {
    devnet.get_node(index).stop().unwrap();
    devnet.get_node(index).start().unwrap();
    workspace.run_text(&format!("node-status {} --wait --timeout-s 120", get_config(index)));
}

fn wait_until_voting(devnet: &Devnet, index: usize, epoch: u64) {
    let is_voting =
        |status: &meridel_types::api::NodeStatus| status.epoch == epoch && status.phase == NodePhase::Voting;
    devnet.get_node(index).wait_for_status(READY_TIMEOUT, is_voting).unwrap();
}

#[test]
fn failed_rotation_leaves_no_key_file_and_can_be_repeated() {
    let workspace = Workspace::new();
    let _devnet = workspace.create_cluster(4);
    let command = format!(
        "keys rotate --bank {} --role voting --genesis genesis.json --key-output voting-2.key --public-output",
        get_bank(0)
    );
    workspace.run_failing(&format!("{command} missing/voting.json"), "missing/voting.json");
    assert!(!workspace.get_path("voting-2.key").exists());
    workspace.run_json(&format!("{command} voting.json"));
}

#[test]
fn motion_needs_a_quorum_and_executes_once() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let config = get_config(0);
    let files = workspace.prepare_motion("--note opening fund B002ZZT0 EUR 5.50", 3);
    let (too_few, _) = files.rsplit_once(' ').unwrap();
    let inspection = workspace.run_json(&format!("motion inspect {config} {too_few}"));
    assert_eq!(
        (&inspection["approved"], &inspection["quorum"]),
        (&json!(["B001ZZT0", "B002ZZT0"]), &json!(3))
    );
    assert_eq!((&inspection["executed"], &inspection["warnings"]), (&json!(null), &json!([])));
    workspace.run_failing(&format!("motion submit {config} {too_few}"), "insufficient_approvals");
    for _ in 0..2 {
        assert_eq!(
            workspace.run_json(&format!("motion submit {config} {files} --receipt m.json"))["position"],
            0
        );
    }
    workspace.run_json("verify m.json --genesis genesis.json");
    assert_eq!(workspace.run_json(&format!("motion inspect {config} {too_few}"))["executed"]["position"], 0);
    let inspection = workspace.run_text(&format!("motion inspect {config} {files}"));
    assert!(inspection.contains("has executed") && !inspection.contains("valid approvals"), "{inspection}");
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 550);
    workspace.run_failing(&format!("balance {config} --currency CZK"), "the ledger does not settle CZK");

    workspace.pass_motion("change-limit B001ZZT0 JPY 700");
    assert_eq!(workspace.run_json(&format!("balance {config} --currency jpy"))["credit_limit"], 700);
    let rejected = workspace.prepare_motion("exclude ZZZZDEFF", 3);
    workspace.run_failing(&format!("motion submit {config} {rejected}"), "had no effect");

    let exclusion = workspace.prepare_motion("exclude B004ZZT0", 3);
    assert!(workspace.run_text(&format!("motion inspect {config} {exclusion}")).contains("HALT"));
    workspace.run_text(&format!("motion submit {config} {exclusion}"));
    assert_eq!(workspace.get_status()["halted"], true);
    workspace.run_failing(&format!("proof export {config} --bank B004ZZT0 --output p.json"), "by a motion");
    workspace.pass_motion("withdraw-exclusion B004ZZT0");
    workspace.settle_payment(3, "after-halt");
    let audit = workspace.run_json(&format!("audit {config}"));
    assert_eq!(
        (&audit["counts"]["motion_count"], &audit["totals"][0]),
        (&json!(5), &json!("4000000005.50 EUR"))
    );
}

#[test]
fn only_a_flag_with_proof_excludes_and_readmission_restores_the_vote() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    let config = get_config(0);
    let raise_flag =
        |rest: &str| workspace.run_json(&format!("flag raise {config} B005ZZT0 {rest}"))["verdict"].take();
    assert_eq!(raise_flag(""), json!({ "dismissed": "no_evidence" }));
    write_proof(&workspace, &devnet, 3);
    workspace.write_file("forged.json", workspace.read_file("proof.json").replace("B004ZZT0", "B005ZZT0"));
    assert_eq!(raise_flag("--proof forged.json"), json!({ "dismissed": "invalid_signature" }));
    workspace.run_failing("proof verify forged.json --genesis genesis.json", "NOT a valid proof");
    workspace.run_failing(&format!("flag list {config} --node B002ZZT0"), "unauthorized");
    assert_eq!(workspace.get_status()["voter_count"], 5);

    write_proof(&workspace, &devnet, 4);
    assert_eq!(raise_flag("--proof proof.json"), "proven");
    wait_until(|| workspace.get_status()["epoch"] == 1);
    let status = workspace.get_status();
    assert_eq!(["voter_count", "fault_bound", "quorum"].map(|key| status[key].as_u64().unwrap()), [4, 1, 3]);
    assert_eq!(workspace.run_json(&format!("flag list {config}"))["dismissed_counts"]["no_evidence"], 1);
    workspace.run_text(&format!("proof export {} --bank B005ZZT0 --output exported.json", get_config(4)));
    assert_eq!(
        workspace.run_json("proof verify exported.json --genesis genesis.json")["offender"],
        "B005ZZT0"
    );
    workspace.settle_payment(4, "while-excluded");

    let public_file = rotate_key(&workspace, 4, "voting");
    restart_node(&workspace, &devnet, 4);
    workspace.pass_motion(&format!("readmit {public_file}"));
    wait_until_voting(&devnet, 4, 2);
    wait_until_voting(&devnet, 3, 2);
    devnet.get_node(1).kill();
    assert_eq!(workspace.settle_payment(0, "needs-the-readmitted-vote")["epoch"], 2);
    assert_eq!(workspace.run_json(&format!("audit {config}"))["counts"]["proof_count"], 1);
}

#[test]
fn halt_is_shown_with_its_reason_and_an_admission_ends_it() {
    let workspace = Workspace::new();
    let mut devnet = workspace.start_cluster(4);
    let config = get_config(0);
    write_proof(&workspace, &devnet, 3);
    assert!(
        workspace.run_json(&format!("proof submit {config} proof.json"))["decision"]["refused"].is_object()
    );
    assert!(workspace.get_status()["halt_reason"].as_str().unwrap().contains("B004ZZT0"));
    assert!(workspace.run_text(&format!("status {config}")).contains("next step"));
    let waiting = workspace.run_failing(&workspace.build_payment(&config, "waiting"), "next step");
    assert_eq!((waiting.exit_code, &waiting.json["halted"]), (5, &json!(true)));
    workspace.run_failing(&format!("doctor {config}"), "checks failed");
    // Two machines of the bank, each with its own journal, submit one UETR under different ids.
    let other_config =
        workspace.read_file("banks/B001ZZT0/client.toml").replace("client-state", "other-state");
    workspace.write_file("banks/B001ZZT0/other.toml", other_config);
    let uetr = "8a562c67-ca16-48ba-b074-65581be6f011";
    workspace.write_file("uetr.csv", format!("creditor,currency,amount,uetr\nB002ZZT0,EUR,0.01,{uetr}\n"));
    let submissions = ["client", "other"].map(|name| {
        format!(
            "submit --config banks/B001ZZT0/{name}.toml uetr.csv --batch-id {name} --date {}",
            workspace.date
        )
    });
    for submission in &submissions {
        let waiting = workspace.run_failing(submission, "next step");
        assert_eq!((waiting.exit_code, &waiting.json["halted"]), (5, &json!(true)));
    }

    let node = devnet.add_bank(None).unwrap();
    node.set_program(PROGRAM);
    node.start().unwrap();
    // The export of the proof must look past this rejected motion.
    let repeated = workspace.prepare_motion("exclude B004ZZT0", 3);
    workspace.run_failing(&format!("motion submit {config} {repeated}"), "had no effect");
    workspace.pass_motion("register banks/B005ZZT0/member.json");
    let status = workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(4)));
    assert_eq!((&status["bank"], &status["phase"]), (&json!("B005ZZT0"), &json!("observing")));
    let decision = workspace.pass_motion("admit banks/B005ZZT0/member.json");
    assert_eq!(decision, json!({ "applied": { "excluded": ["B004ZZT0"] } }));
    workspace.settle_payment(0, "waiting");
    // Nodes may have kept both copies through the halt, so either can be the one that settles.
    let mut codes = submissions.map(|submission| {
        workspace.run_command(&format!("{submission} --pacs002 report.xml"));
        let report = workspace.read_file("report.xml");
        if report.contains("ACSC") {
            assert_eq!(workspace.run_json(&submission)["outcomes"], json!(["settled"]));
        } else {
            assert!(report.contains("settled at position"), "{report}");
        }
        ["ACSC", "AM05"].map(|code| report.contains(code))
    });
    codes.sort();
    assert_eq!(codes, [[false, true], [true, false]]);
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 1001);
    assert_eq!(
        workspace.run_json(&format!("proof export {config} --bank B004ZZT0 --output p.json"))["position"],
        0
    );
    assert_eq!(workspace.run_json(&format!("audit {config}"))["epoch"], 2);
}

#[test]
fn every_key_and_address_can_be_replaced() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    let doctor = format!("doctor {} --node-config banks/B005ZZT0/node.toml", get_config(4));
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 4, "payment")));
    let refused =
        workspace.run_failing(&workspace.build_payment(&get_config(4), "old-key"), "invalid_signature");
    assert_eq!(refused.json["result"], "unknown");
    assert!(
        workspace.run_failing(&doctor, "failed").json.to_string().contains("not the registered payment key")
    );
    install_key(&workspace, 4, "payment");
    for role in ["access", "governance", "voting", "transport"] {
        workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 4, role)));
        install_key(&workspace, 4, role);
        if role == "voting" {
            restart_node(&workspace, &devnet, 4);
        }
    }
    restart_node(&workspace, &devnet, 4);
    wait_until_voting(&devnet, 4, 5);
    assert_eq!(workspace.run_json(&doctor)["healthy"], true);
    workspace.settle_payment(4, "new-keys");

    let peer_address = &devnet.get_node(4).get_member().addresses.peer;
    let port = peer_address.rsplit_once(':').unwrap().1;
    workspace.pass_motion(&format!("change-addresses B005ZZT0 --host 127.0.0.2 --base-port {port}"));
    assert!(
        workspace.run_text(&format!("members {}", get_config(0))).contains(&format!("peer 127.0.0.2:{port}"))
    );
}

#[test]
fn inspect_warns_of_a_candidate_that_has_the_ledger_size_and_is_not_ready() {
    let (workspace, port_workspace) = (Workspace::new(), Workspace::new());
    let (devnet, port_owner) = (workspace.start_cluster(5), port_workspace.create_cluster(4));
    workspace.pass_motion("exclude B005ZZT0");
    let motion = workspace.prepare_motion(&format!("readmit {}", rotate_key(&workspace, 4, "voting")), 0);
    let list_warnings =
        || workspace.run_json(&format!("motion inspect {} {motion}", get_config(0)))["warnings"].take();
    restart_node(&workspace, &devnet, 4);
    wait_until(|| list_warnings() == json!([]));

    // Without peers, the restarted node stays in recovery.
    let [listen, unused] =
        [0, 1].map(|index| port_owner.get_node(index).read_config().unwrap().network.listen);
    let candidate = devnet.get_node(4);
    candidate.stop().unwrap();
    candidate.update_config(|config| config.network.listen = listen).unwrap();
    candidate.set_peer_addresses((0..4).map(|index| (get_bank(index), unused.to_string()))).unwrap();
    candidate.start().unwrap();
    wait_until(|| candidate.fetch_status().is_ok());
    let warnings = list_warnings().to_string();
    assert!(warnings.contains("is not ready"), "{warnings}");
}

#[test]
fn a_lost_disk_is_repaired_by_voters_that_genesis_lacks() {
    let workspace = Workspace::new();
    let mut devnet = workspace.start_cluster(4);
    for index in 4..7 {
        let pass_motion = |action: String| {
            workspace.run_json(&format!(
                "motion submit {} {}",
                get_config(0),
                workspace.prepare_motion(&action, index + 1)
            ))
        };
        let node = devnet.add_bank(None).unwrap();
        node.set_program(PROGRAM);
        node.start().unwrap();
        pass_motion(format!("admit banks/{}/member.json", get_bank(index)));
        workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(index)));
        pass_motion(format!("exclude {}", get_bank(index - 3)));
        devnet.get_node(index - 3).stop().unwrap();
    }
    let sections = workspace.run_text(&format!("members {} --bootstrap", get_config(0)));
    let (founder, config) = (devnet.get_node(0), "banks/B001ZZT0/node.toml");
    founder.stop().unwrap();
    founder.wipe_disk().unwrap();
    workspace.write_file(config, workspace.read_file(config) + "\n" + &sections);
    founder.start().unwrap();
    wait_until_voting(&devnet, 0, 6);
}

/// Returns false if a sync has made the boundary durable on a node before its crash.
fn crash_after_transport_rotation() -> bool {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    devnet.get_node(3).stop().unwrap();
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 2, "transport")));
    (0..3).for_each(|index| devnet.get_node(index).kill());
    install_key(&workspace, 2, "transport");
    let restart = |index: usize| {
        devnet.get_node(index).start().unwrap();
        devnet.get_node(index).wait_for_status(READY_TIMEOUT, |_| true).unwrap().epoch
    };
    let has_lost_boundary = [0, 1].map(restart) == [0, 0];
    restart(2);
    (0..3).for_each(|index| wait_until_voting(&devnet, index, 1));
    workspace.settle_payment(0, "after");
    has_lost_boundary
}

#[test]
fn voters_that_lost_the_commit_of_a_transport_key_reach_its_owner() {
    assert!((0..20).any(|_| crash_after_transport_rotation()), "no crash has lost the boundary");
}

#[test]
fn a_candidate_whose_node_lacks_its_voting_key_is_not_ready_and_draws_a_warning() {
    let workspace = Workspace::new();
    let mut devnet = workspace.start_cluster(4);
    let node = devnet.add_bank(None).unwrap();
    node.set_program(PROGRAM);
    node.start().unwrap();
    workspace.pass_motion("register banks/B005ZZT0/member.json");
    workspace.run_json(&format!("node-status {} --wait --timeout-s 120", get_config(4)));
    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 4, "voting")));
    let is_current = |status: &meridel_types::api::NodeStatus| status.ledger_size == 2;
    devnet.get_node(4).wait_for_status(READY_TIMEOUT, is_current).unwrap();
    workspace.run_failing(&format!("node-status {} --wait --timeout-s 10", get_config(4)), "voting key");

    let pass_after_restart = |index: usize, action: &str| {
        let motion = workspace.prepare_motion(action, 5);
        let list_warnings = || {
            workspace.run_json(&format!("motion inspect {} {motion}", get_config(0)))["warnings"].to_string()
        };
        wait_until(|| list_warnings().contains("cannot sign with the voting key"));
        restart_node(&workspace, &devnet, index);
        wait_until(|| !list_warnings().contains("the node of"));
        workspace.run_json(&format!("motion submit {} {motion}", get_config(0)));
    };
    pass_after_restart(4, "admit banks/B005ZZT0/member.json");
    pass_after_restart(2, &format!("replace-key {}", rotate_key(&workspace, 2, "voting")));
    workspace.pass_motion("exclude B004ZZT0");
    pass_after_restart(3, &format!("readmit {}", rotate_key(&workspace, 3, "voting")));
    devnet.get_node(1).kill();
    workspace.settle_payment(0, "after");
}
