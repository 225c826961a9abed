use std::process::Stdio;

use meridel_devnet::ShiftedClock;
use meridel_types::{DAY_MS, Date};
use serde_json::{Value, json};

use crate::harness::{OPENING_BALANCE, PROGRAM, READY_TIMEOUT, Workspace, get_config, wait_until};

const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

fn format_pacs009(message_id: &str, date: &str) -> String {
    let agent = |name, bank| format!("<{name}><FinInstnId><BICFI>{bank}</BICFI></FinInstnId></{name}>");
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><FICdtTrf>
        <GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{date}T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
        <CdtTrfTxInf><PmtId><EndToEndId>E2E-1</EndToEndId><UETR>{UETR}</UETR></PmtId>
        <IntrBkSttlmAmt Ccy="EUR">75.25</IntrBkSttlmAmt>{}{}</CdtTrfTxInf></FICdtTrf></Document>"#,
        agent("Dbtr", "B001ZZT0"),
        agent("Cdtr", "B002ZZT0XXX"),
    )
}

#[test]
fn batch_settles_once_and_each_result_has_its_exit_code() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(4);
    let submit = |rest: &str| format!("submit {} --date {} {rest}", get_config(0), workspace.date);
    workspace.write_file(
        "a.csv",
        "creditor,currency,amount\nB002ZZT0,EUR,1250.00\nB002ZZT0,EUR,2000000000.00\nZZZZDEFF,EUR,1.00\n",
    );
    for _ in 0..2 {
        let result = workspace.run_json(&submit("a.csv --batch-id a"));
        assert_eq!((&result["position"], &result["epoch"]), (&json!(0), &json!(0)));
        assert_eq!(result["outcomes"], json!(["settled", "insufficient_funds", "unknown_creditor"]));
    }
    let conflict = workspace.run_failing(&submit("a.csv --batch-id a --atomic --receipt c.json"), "conflict");
    assert_eq!((conflict.exit_code, &conflict.json["position"]), (3, &json!(1)));
    assert_eq!(workspace.run_json("verify c.json --genesis genesis.json")["result"], "conflict");
    assert_eq!(workspace.run_json(&format!("receipt {} --batch-id a", get_config(0)))["position"], 0);
    assert_eq!(workspace.run_json(&format!("receipt {} --position 1", get_config(2)))["result"], "conflict");
    workspace.run_failing(&format!("receipt {} --position 9", get_config(0)), "not_found");
    workspace.run_failing(&format!("balance {} --currency CHF", get_config(0)), "no CHF account");

    let old = format!("submit {} a.csv --batch-id old --date 2020-01-01", get_config(0));
    assert_eq!(workspace.run_failing(&old, "the date is 2020-01-01").exit_code, 4);

    // The command starts while every node is down, so it is ordered after its expiry.
    devnet.kill_all();
    workspace.write_file("late.csv", format!("creditor,currency,amount,uetr\nB002ZZT0,EUR,1.00,{UETR}\n"));
    let mut late =
        workspace.build_command(&submit("late.csv --batch-id late --expires-in-s 0 --timeout-s 120"));
    let child = late.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let chain_id = devnet.get_genesis().compute_chain_id();
    wait_until(|| {
        workspace
            .get_path(&format!("banks/B001ZZT0/client-state/{chain_id}/journal-B001ZZT0.sqlite"))
            .exists()
    });
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();

    devnet.get_node(0).kill();
    workspace.settle_payment(0, "through-another-node");
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 125_000 + 1000);
}

#[test]
fn concurrent_journals_of_one_bank_pay_each_uetr_once() {
    const ROUND_COUNT: i64 = 8;
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let config = workspace.read_file("banks/B001ZZT0/client.toml");
    for machine in 0..3 {
        let config = config.replace("client-state", &format!("state-{machine}"));
        workspace.write_file(&format!("banks/B001ZZT0/{machine}.toml"), config);
    }
    for round in 0..ROUND_COUNT {
        // Machines 0 and 1 send the same payment, and machine 2 another.
        let children = [(0, 'a'), (1, 'a'), (2, 'b')].map(|(machine, digit)| {
            let (name, uetr) = (format!("{round}-{machine}"), format!("{digit}{round}{}", &UETR[2..]));
            workspace.write_file(&name, format!("creditor,currency,amount,uetr\nB002ZZT0,EUR,0.01,{uetr}\n"));
            let date = workspace.date;
            let mut command = workspace.build_command(&format!(
                "submit --config banks/B001ZZT0/{machine}.toml {name} --batch-id {name} --date {date} --timeout-s 120 --pacs002 {name}.xml"
            ));
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        });
        let outputs = children.map(|child| child.wait_with_output().unwrap());
        let read_report = |machine: usize| workspace.read_file(&format!("{round}-{machine}.xml"));
        let mut codes =
            [0, 1, 2].map(|machine| ["ACSC", "AM05"].map(|code| read_report(machine).contains(code)));
        codes[..2].sort();
        assert_eq!(codes, [[false, true], [true, false], [true, false]], "{outputs:?}");
        for (machine, output) in outputs.iter().enumerate() {
            let report = read_report(machine);
            let is_paid = report.contains("ACSC") && output.status.success();
            assert!(is_paid || report.contains("settled at position"), "{report} {output:?}");
        }
    }
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 2 * ROUND_COUNT);
}

#[test]
fn submit_pays_a_batch_id_once_and_only_on_its_value_date() {
    let mut workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    let clock = ShiftedClock::build(&workspace.get_path(".")).unwrap();
    // The local clock of `submit` is always ahead, and decides nothing.
    workspace.clock = Some(clock.add_offset(365 * 86_400));
    let start_at_noon = |day_count: u16| {
        let date = Date(workspace.date.0 + day_count);
        let offset_ms = (date.get_start_ms() + DAY_MS / 2) as i64 - clock.get_unix_ms() as i64;
        devnet.stop_all().unwrap();
        devnet.get_nodes().iter().for_each(|node| node.set_clock(&clock.add_offset(offset_ms / 1000)));
        devnet.start_all(PROGRAM.as_ref()).unwrap();
        devnet.wait_until_ready(READY_TIMEOUT).unwrap();
        date
    };
    let config = workspace.read_file("banks/B001ZZT0/client.toml");
    let without_state: Vec<_> = config.lines().filter(|line| !line.starts_with("state_directory")).collect();
    workspace.write_file("banks/B001ZZT0/stateless.toml", without_state.join("\n"));
    for name in ["client", "stateless"] {
        let config = workspace.read_file(&format!("banks/B001ZZT0/{name}.toml"));
        workspace.write_file(
            &format!("banks/B001ZZT0/{name}-kiribati.toml"),
            format!("business_time_zone = 'Pacific/Kiritimati'\n{config}"),
        );
    }
    let submit = |config: &str, file: &str, batch_id: &str, date: Date| {
        format!("submit --config banks/B001ZZT0/{config}.toml {file} --batch-id {batch_id} --date {date}")
    };

    let date = start_at_noon(0);
    workspace
        .write_file("a.csv", b"creditor,currency,amount,reference,desk\nB002ZZT0,EUR,1.00,M\xfcller,7\n");
    let file = "a.csv --encoding windows-1252 --ignore-column desk";
    for (position, batch_id) in [(0, "first"), (1, "0009408"), (1, "9408")] {
        assert_eq!(workspace.run_json(&submit("client", file, batch_id, date))["position"], position);
    }
    assert_eq!(workspace.run_json(&format!("feed {}", get_config(1)))["movements"][0]["reference"], "Müller");
    workspace.write_file(
        "b.csv",
        format!("creditor,currency,amount,value_date\nB002ZZT0,EUR,2.00,{}\n", Date(date.0 + 1)),
    );
    let early =
        workspace.run_failing(&submit("client", "b.csv", "dated", date), "the gateway, which holds it");
    assert_eq!((early.exit_code, &early.json["error"]["code"]), (1, &json!("future_settlement_date")));
    // That refusal was the journal's first, and has revoked earlier signatures at position 2.
    assert_eq!(workspace.run_json(&submit("client-kiribati", "b.csv", "dated", date))["position"], 3);

    let date = start_at_noon(9);
    workspace.write_file("c.csv", "creditor,currency,amount\nB002ZZT0,EUR,3.00\n");
    for config in ["client", "stateless"] {
        for (position, file, batch_id) in [(0, file, "first"), (1, file, "09408"), (3, "b.csv", "dated")] {
            let config = &format!("{config}{}", if batch_id == "dated" { "-kiribati" } else { "" });
            let command = submit(config, file, batch_id, date) + " --pacs002 report.xml";
            assert_eq!(workspace.run_failing(&command, "already used").exit_code, 3);
            assert!(workspace.read_file("report.xml").contains(&format!("settled at position {position}")));
            assert_eq!(
                workspace.run_json(&submit(config, file, batch_id, workspace.date))["position"],
                position
            );
        }
        assert_eq!(
            workspace.run_failing(&submit(config, "c.csv", "first", date), "already used").exit_code,
            3
        );
        workspace.run_failing(&submit(config, "b.csv", "late", date), "allows settlement until");
    }
    assert_eq!(workspace.get_balance(1), OPENING_BALANCE + 400);

    // A settled file gets its receipt without a quorum.
    (2..4).for_each(|index| devnet.get_node(index).kill());
    assert_eq!(workspace.run_json(&submit("client", file, "first", workspace.date))["position"], 0);
}

#[test]
fn pacs009_settles_once_and_the_creditor_reconciles_it() {
    let workspace = Workspace::new();
    let _devnet = workspace.start_cluster(4);
    let date = workspace.date.to_string();
    let submit = format!("submit {} m.xml --pacs002 answer.xml", get_config(0));
    // A message that can never be ordered leaves its UETR free.
    workspace.write_file("m.xml", format_pacs009("M-0", "2020-01-01"));
    workspace.run_failing(&submit, "the date is 2020-01-01");
    let future = "</PmtId><IntrBkSttlmDt>2140-01-01</IntrBkSttlmDt>";
    workspace.write_file("m.xml", format_pacs009("M-1", &date).replace("</PmtId>", future));
    workspace.run_failing(&submit, "IntrBkSttlmDt 2140-01-01");
    assert!(workspace.read_file("answer.xml").contains("DT04"));
    workspace.write_file("m.xml", format_pacs009("M-1", &date));
    for _ in 0..2 {
        assert_eq!(workspace.run_json(&submit)["position"], 0);
        assert!(workspace.read_file("answer.xml").contains("ACSC"));
    }
    workspace.run_failing(&format!("submit {} m.xml", get_config(1)), "the signing bank is B002ZZT0");
    workspace.write_file("m.xml", format_pacs009("M-2", &date));
    workspace.run_failing(&submit, "settled at position 0");
    let answer = workspace.read_file("answer.xml");
    assert!(answer.contains("AM05") && answer.contains("M-2"), "{answer}");
    // Neither a lost journal nor another format lets it settle again.
    std::fs::remove_dir_all(workspace.get_path("banks/B001ZZT0/client-state")).unwrap();
    workspace.run_failing(&submit, "settled at position 0");
    workspace.write_file("m.csv", format!("creditor,currency,amount,uetr\nB002ZZT0,EUR,75.25,{UETR}\n"));
    let submit_csv = format!("submit {} m.csv --batch-id M-3 --date {date}", get_config(0));
    assert_eq!(workspace.run_failing(&submit_csv, "position 0").json["error"]["code"], "duplicate_transfer");
    workspace.settle_payment(2, "second");

    let creditor = get_config(1);
    let first = workspace.run_json(&format!("feed {creditor} --limit 1"));
    assert_eq!(
        (&first["movements"][0]["amount"], &first["movements"][0]["uetr"]),
        (&json!(7525), &json!(UETR))
    );
    assert_eq!((&first["cursor"], &first["complete"]), (&json!(1), &json!(false)));
    let rest = workspace.run_json(&format!("feed {creditor} --cursor 1"));
    assert_eq!((&rest["movements"][0]["amount"], &rest["complete"]), (&json!(1000), &json!(true)));

    let found = workspace.run_json(&format!("lookup {creditor} {}", UETR.to_uppercase()));
    assert_eq!(found["transfers"].as_array().unwrap().len(), 1);
    assert_eq!(found["transfers"][0]["outcome"], "settled");
    for format in ["camt053", "csv"] {
        let period = format!("--from {date} --to 2100-01-01");
        let statement = workspace
            .run_json(&format!("statement {creditor} --currency EUR {period} --format {format} --output s"));
        assert_eq!(statement["opening_balance"], OPENING_BALANCE);
        assert_eq!(statement["closing_balance"], workspace.get_balance(1));
        assert!(workspace.read_file("s").contains(UETR));
    }
    let history = workspace.run_json(&format!("history {creditor} --limit 1"));
    assert_eq!((&history["entries"][0]["position"], &history["next_position"]), (&json!(1), &json!(2)));
}

/// Returns every copy of `value` with one change: a leaf altered, or an element removed or added.
fn list_mutations(value: &Value) -> Vec<Value> {
    let mut mutations = Vec::new();
    match value {
        Value::Null => mutations.push(json!("0".repeat(64))),
        Value::Bool(flag) => mutations.push(json!(!flag)),
        Value::Number(number) => mutations.push(json!(number.as_i64().unwrap() + 1)),
        Value::String(text) => {
            let last = if text.ends_with('1') { '2' } else { '1' };
            mutations.push(json!(format!("{}{last}", &text[..text.len().saturating_sub(1)])));
        }
        Value::Array(elements) => {
            mutations.push(json!([&elements[..], &[elements.first().cloned().unwrap_or(json!(0))]].concat()));
            for (index, element) in elements.iter().enumerate() {
                mutations.push(json!([&elements[..index], &elements[index + 1..]].concat()));
                mutations.extend(
                    list_mutations(element).into_iter().map(|changed| replace_child(value, index, changed)),
                );
            }
        }
        Value::Object(fields) => {
            mutations.push(replace_child(value, "unchecked", json!(1)));
            for (key, field) in fields {
                mutations.extend(
                    list_mutations(field).into_iter().map(|changed| replace_child(value, key, changed)),
                );
            }
        }
    }
    mutations
}

fn replace_child(parent: &Value, index: impl serde_json::value::Index, child: Value) -> Value {
    let mut copy = parent.clone();
    copy[index] = child;
    copy
}

#[test]
fn receipt_verifies_offline_and_no_field_can_change() {
    let workspace = Workspace::new();
    let devnet = workspace.start_cluster(5);
    workspace.settle_payment(0, "before");
    workspace.pass_motion("exclude B005ZZT0");
    workspace.write_file(
        "a.csv",
        format!("creditor,currency,amount,reference,uetr\nB002ZZT0,EUR,1.00,INV-1,{UETR}\n"),
    );
    let submit = format!("submit {} a.csv --batch-id a --date {}", get_config(0), workspace.date);
    workspace.run_json(&format!("{submit} --receipt full.json"));
    workspace.run_json(&format!("{submit} --receipt short.json --omit-epoch-links"));
    let checkpoint =
        workspace.run_json(&format!("checkpoint export {} --output checkpoint.json", get_config(0)));
    devnet.stop_all().unwrap();

    let verify_short = format!("verify short.json {}", get_config(2));
    workspace.run_failing(&verify_short, "no epoch links");
    let import = |hash: &str| format!("checkpoint import {} checkpoint.json --hash {hash}", get_config(2));
    workspace.run_failing(&import(&"0".repeat(64)), "expected 0000");
    workspace.run_json(&import(checkpoint["hash"].as_str().unwrap()));
    workspace.run_json(&verify_short);

    assert_eq!(workspace.run_json("verify full.json --genesis genesis.json")["epoch"], 1);
    assert_eq!(workspace.run_json(&format!("verify short.json {}", get_config(0)))["epoch"], 1);
    workspace.run_failing("verify short.json --genesis genesis.json", "no epoch links");
    let other = Workspace::new();
    let other_genesis = other.create_cluster(5).get_genesis_path();
    workspace.run_failing(&format!("verify full.json --genesis {}", other_genesis.display()), "NOT valid");

    let mutations = list_mutations(&serde_json::from_str(&workspace.read_file("full.json")).unwrap());
    assert!(mutations.len() > 100, "{} mutations", mutations.len());
    for mutation in mutations {
        workspace.write_file("changed.json", mutation.to_string());
        let output = workspace.run_command("verify changed.json --genesis genesis.json");
        assert_eq!(output.status.code(), Some(1), "{mutation}");
    }
}
