//! The runbooks for a stolen payment key, for a default and for funding by an agent.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread,
};

use meridel_client::get_unix_ms;
use meridel_types::{
    DAY_MS, Date, ErrorCode, Item, SignedMotion,
    api::{ClientFrame, Request, STREAM_PREAMBLE},
    decode, encode,
};
use serde_json::{Value, json};

use crate::{
    governance::{install_key, rotate_key},
    harness::{OPENING_BALANCE, Workspace, build_clock, get_bank, get_config},
};

/// Returns the arguments of `command` for bank `index`, with its key of `role`.
pub fn build_order(command: &str, index: usize, role: &str) -> String {
    format!("{command} {} --key banks/{}/keys/{role}.key", get_config(index), get_bank(index))
}

/// Returns the outcome of a payment to bank 1.
fn pay_bank_1(workspace: &Workspace, debtor_index: usize, batch_id: &str) -> Value {
    workspace.run_json(&workspace.build_payment(&get_config(debtor_index), batch_id))["outcomes"][0].take()
}

fn read_controls(workspace: &Workspace, index: usize) -> Value {
    let balance =
        workspace.run_json(&format!("balance {} --bank {} --currency EUR", get_config(2), get_bank(index)));
    json!([balance["is_frozen"], balance["freeze_position"], balance["is_suspended"]])
}

#[test]
fn the_runbook_for_a_stolen_payment_key_stops_debits_until_the_governance_key_ends_the_freeze() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let foreign = format!("freeze {} --key banks/{}/keys/governance.key", get_config(0), get_bank(1));
    for wrong in [foreign, build_order("freeze", 0, "access"), build_order("unfreeze", 0, "payment")] {
        assert_eq!(workspace.run_failing(&wrong, "is not the current").exit_code, 1);
    }
    for (role, position) in [("payment", json!(0)), ("governance", json!(null))] {
        let expected =
            json!({"bank": get_bank(0), "is_frozen": true, "freeze_position": 0, "position": position});
        assert_eq!(workspace.run_json(&build_order("freeze", 0, role)), expected);
    }
    assert_eq!(read_controls(&workspace, 0), json!([true, 0, false]));
    assert_eq!(pay_bank_1(&workspace, 0, "stolen"), "debtor_frozen");

    workspace.pass_motion(&format!("replace-key {}", rotate_key(&workspace, 0, "payment")));
    workspace.run_failing(&build_order("freeze", 0, "payment"), "is not the current");
    install_key(&workspace, 0, "payment");
    let stale = workspace.prepare_motion(&format!("unfreeze {} 1", get_bank(0)), 1);
    let inspection = workspace.run_json(&format!("motion inspect {} {stale}", get_config(0)));
    assert_eq!(
        (&inspection["quorum"], &inspection["warnings"]),
        (&json!(1), &json!(["B001ZZT0 has no freeze from position 1 in force"]))
    );
    workspace.run_failing(&format!("motion submit {} {stale}", get_config(0)), "invalid_motion");
    workspace.run_json(&build_order("unfreeze", 0, "governance"));
    assert_eq!(read_controls(&workspace, 0), json!([false, null, false]));
    assert_eq!(
        [pay_bank_1(&workspace, 0, "stolen"), pay_bank_1(&workspace, 0, "own")],
        ["debtor_frozen", "settled"]
    );
    workspace.run_json(&format!("audit {}", get_config(0)));
}

#[test]
fn freeze_passes_after_a_reset_of_a_time_that_has_deleted_earlier_freezes() {
    let mut workspace = Workspace::new();
    let clock = build_clock(&workspace, workspace.date.get_start_ms() + DAY_MS / 2);
    let devnet = workspace.create_cluster(4);
    let restart_nodes = |workspace: &mut Workspace, day_count: i64| {
        devnet.stop_all().unwrap();
        let clock = workspace.clock.insert(clock.add_offset(day_count * (DAY_MS / 1000) as i64));
        devnet.get_nodes().iter().for_each(|node| node.set_clock(clock));
        devnet.start_all(&workspace.program).unwrap();
        for index in 0..4 {
            workspace.run_text(&format!("node-status --wait {} --timeout-s 600", get_config(index)));
        }
    };
    let run_order = |workspace: &Workspace, command| {
        workspace.run_json(&format!("{} --timeout-s 600", build_order(command, 0, "governance")))
    };
    // A bank can end eight freezes on a day, and the 33rd record deletes the first.
    for (day_count, freeze_count) in [(3, 8), (4, 8), (5, 1)] {
        restart_nodes(&mut workspace, day_count);
        for command in ["freeze", "unfreeze"].repeat(freeze_count) {
            run_order(&workspace, command);
        }
    }
    restart_nodes(&mut workspace, 0);
    workspace.pass_motion(&format!("reset-time {}", workspace.get_status()["ledger_time_ms"]));
    let read_state = |command| run_order(&workspace, command)["is_frozen"].take();
    assert_eq!(["freeze", "unfreeze"].map(read_state), [true, false]);
}

#[test]
fn the_runbook_for_a_default_suspends_the_member_and_other_motions_warn_that_they_do_not() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(5);
    let bank = get_bank(1);
    let pass_motion = |action: &str| {
        let output = workspace.run_command(&format!(
            "motion submit {} {}",
            get_config(0),
            workspace.prepare_motion(action, 5)
        ));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(pass_motion(&format!("change-limit {bank} EUR 5.00")), "");
    let balance = workspace.get_balance(1);
    pass_motion(&format!("fund {bank} EUR -{}.{:02}", balance / 100 + 1, balance % 100));
    assert!(
        pass_motion(&format!("change-limit {bank} EUR 0"))
            .contains("-1.00 EUR, which is below the new limit")
    );
    assert!(pass_motion(&format!("exclude {bank}")).contains("can still pay"));

    pass_motion(&format!("suspend {bank}"));
    assert_eq!(read_controls(&workspace, 1), json!([false, null, true]));
    assert_eq!([pay_bank_1(&workspace, 0, "to"), pay_bank_1(&workspace, 1, "from")], ["member_suspended"; 2]);
    pass_motion(&format!("fund {bank} EUR 1.00"));
    pass_motion(&format!("reinstate {bank}"));
    assert_eq!(pay_bank_1(&workspace, 0, "after"), "settled");
    workspace.run_json(&format!("audit {}", get_config(0)));
}

#[test]
fn the_runbook_for_funding_lets_an_agent_without_a_node_fund_a_bank_up_to_its_credit_limit() {
    let workspace = Workspace::new();
    let mut devnet = workspace.start_cluster(4);
    devnet.add_bank(None).unwrap();
    let agent = get_bank(4);
    workspace.pass_motion(&format!("register banks/{agent}/member.json"));
    workspace.pass_motion(&format!("change-limit {agent} EUR 25.00"));
    let outcomes = ["fund-1", "fund-2", "fund-3"].map(|batch_id| pay_bank_1(&workspace, 4, batch_id));
    assert_eq!(outcomes, ["settled", "settled", "insufficient_funds"]);
    workspace.write_file("defund.csv", format!("creditor,currency,amount\n{agent},EUR,5.00\n"));
    workspace.run_json(&format!(
        "submit {} defund.csv --batch-id defund-1 --date {}",
        get_config(1),
        workspace.date
    ));
    assert_eq!([workspace.get_balance(4), workspace.get_balance(1)], [-1500, OPENING_BALANCE + 1500]);
    // The agent's statement comes from its index, and the other bank's copy from the nodes.
    for index in [4, 0] {
        workspace.run_json(&format!(
            "statement {} --bank {agent} --currency EUR --from {} --to {} --output agent.xml",
            get_config(index),
            workspace.date,
            Date(Date::from_unix_ms(get_unix_ms()).0 + 1)
        ));
        let statement: String = workspace.read_file("agent.xml").split_whitespace().collect();
        assert!(statement.contains(r#"<CdtLine><Incl>false</Incl><AmtCcy="EUR">25.00<"#), "{statement}");
    }
    workspace.run_json(&format!("audit {}", get_config(0)));
}

#[test]
fn the_retry_of_a_motion_fails_once_a_later_one_has_reversed_it() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let bank = get_bank(0);
    let submit_motion = |action: &str, approval_count| {
        let command =
            format!("motion submit {} {}", get_config(0), workspace.prepare_motion(action, approval_count));
        assert_eq!(workspace.run_json(&command), workspace.run_json(&command));
        command
    };
    let assert_reversed = |command: &str, state| {
        assert_eq!(workspace.run_failing(command, &format!("{bank} is {state} now")).exit_code, 1);
    };
    let freeze = submit_motion(&format!("freeze {bank}"), 1);
    let unfreeze = submit_motion(&format!("unfreeze {bank} 0"), 1);
    assert_reversed(&freeze, "not frozen");
    workspace.run_json(&build_order("freeze", 0, "payment"));
    assert_reversed(&unfreeze, "frozen");
    let suspend = submit_motion(&format!("suspend {bank}"), 4);
    submit_motion(&format!("reinstate {bank}"), 4);
    assert_reversed(&suspend, "not suspended");
}

/// Returns the address of a relay to the node at `target`, and the motions that it withholds.
fn start_withholding_relay(target: String) -> (String, mpsc::Receiver<SignedMotion>) {
    let (listener, (sender, receiver)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap().to_string();
    let forward_requests = move |mut client: TcpStream, mut node: TcpStream| -> io::Result<()> {
        io::copy(&mut (&client).take(STREAM_PREAMBLE.len() as u64), &mut node)?;
        loop {
            let mut length = [0; 4];
            client.read_exact(&mut length)?;
            let mut frame = vec![0; u32::from_le_bytes(length) as usize];
            client.read_exact(&mut frame)?;
            match decode(&frame).unwrap() {
                ClientFrame::Request { request: Request::Submit(Item::Motion(motion)), .. } => {
                    sender.send(*motion).unwrap()
                }
                _ => node.write_all(&encode(&frame))?,
            }
        }
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&target) else { return };
            let [mut sink, mut source] = [&client, &node].map(|stream| stream.try_clone().unwrap());
            let forward_requests = forward_requests.clone();
            thread::spawn(move || io::copy(&mut source, &mut sink));
            thread::spawn(move || forward_requests(client, node));
        }
    });
    (address, receiver)
}

#[test]
fn a_withheld_freeze_or_unfreeze_does_not_outlast_its_command() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let (node, runtime) = (devnet.get_node(0), tokio::runtime::Runtime::new().unwrap());
    let client = meridel_client::Client::from_config_file(&node.get_client_config_path()).unwrap();
    let (address, withheld) = start_withholding_relay(node.get_member().addresses.stream.clone());
    let config = workspace.read_file("banks/B001ZZT0/client.toml");
    let nodes = format!("[[nodes]]\nbank = 'B001ZZT0'\nstream = '{address}'\n");
    workspace.write_file("banks/B001ZZT0/relay.toml", config + &nodes);
    for command in ["freeze", "unfreeze"] {
        let order = build_order(command, 0, "governance");
        let failure =
            workspace.run_failing(&(order.replace("client.toml", "relay.toml") + " --timeout-s 5"), "again");
        assert_eq!(failure.exit_code, 5);
        let result = runtime.block_on(client.submit_motion(&withheld.try_iter().last().unwrap()));
        assert_eq!(
            result.err().and_then(|error| error.get_code()),
            Some(ErrorCode::MotionExpired),
            "{command}"
        );
        assert!(workspace.run_json(&order)["position"].is_u64());
    }
}
