//! `business_time_zone` and `ignore_columns` in client.toml.

use std::fs;

use meridel_types::{DAY_MS, Date};
use serde_json::{Value, json};

use crate::harness::{PROGRAM, READY_TIMEOUT, Workspace, build_clock, get_config};

const DRY_RUN: &str = "submit a.csv --dry-run --batch-id b --date 2027-01-09 --config client.toml";

fn write_offline_config(workspace: &Workspace, setting: &str) {
    workspace.write_file("client.toml", format!("genesis = 'genesis.json'\nbank = 'B001ZZT0'\n{setting}\n"));
}

#[test]
fn ignored_columns_of_the_configuration_and_the_flags_add_up() {
    let workspace = Workspace::new();
    write_offline_config(&workspace, "ignore_columns = ['IBAN', 'payment_date']");
    workspace.write_file("a.csv", "creditor,currency,amount,iban,Payment date,desk,Approved (yes/no)\nB002ZZT0,EUR,1,DE89,2020-01-02,7,yes\n");
    workspace.run_failing(DRY_RUN, r#"pay: "desk", "Approved (yes/no)";"#);
    let file = workspace.run_json(&format!("{DRY_RUN} --ignore-column desk --ignore-column approved_yes_no"));
    assert_eq!(file["ignored_columns"], json!(["iban", "Payment date", "desk", "Approved (yes/no)"]));
    assert_eq!(file["window"], Value::Null);
}

#[test]
fn time_zones_do_not_depend_on_the_host() {
    let workspace = Workspace::new();
    // This host's database has one zone, as a TZif file of version 1 that is always at UTC.
    let counts = [0u32, 0, 0, 0, 1, 4].map(u32::to_be_bytes).concat();
    fs::create_dir_all(workspace.get_path("zoneinfo/Asia")).unwrap();
    workspace.write_file(
        "zoneinfo/Asia/Tokyo",
        [b"TZif".as_slice(), &[0; 16], &counts, &[0; 6], b"UTC\0"].concat(),
    );
    workspace.write_file("a.csv", "creditor,currency,amount,value_date\nB002ZZT0,EUR,1,2027-01-09\n");
    for (zone, start) in [
        ("Asia/Tokyo", "2027-01-08T15:00Z"),
        ("America/Vancouver", "2027-01-09T07:00Z"),
        ("US/Eastern", "2027-01-09T05:00Z"),
        ("Asia/Calcutta", "2027-01-08T18:30Z"),
        ("Europe/Kiev", "2027-01-08T22:00Z"),
    ] {
        write_offline_config(&workspace, &format!("business_time_zone = '{zone}'"));
        let mut command = workspace.build_command(&format!("{DRY_RUN} --json"));
        let output = command.env("TZDIR", workspace.get_path("zoneinfo")).output().unwrap();
        let file: Value = serde_json::from_slice(&output.stdout).unwrap();
        let start_ms = start.parse::<jiff::Timestamp>().unwrap().as_millisecond();
        assert_eq!(file["window"]["earliest"]["time_ms"], start_ms, "{zone}: {output:?}");
    }
}

#[test]
fn statements_and_lookups_follow_the_business_day() {
    const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
    let mut workspace = Workspace::new();
    let devnet = workspace.create_cluster(4);
    // At noon UTC, the next day has begun in Kiritimati.
    let (utc_date, date) = (workspace.date, Date(workspace.date.0 + 1));
    let clock = build_clock(&workspace, utc_date.get_start_ms() + DAY_MS / 2);
    devnet.get_nodes().iter().for_each(|node| node.set_clock(&clock));
    // A statement is final only if its period has ended by the command's clock too.
    workspace.clock = Some(clock);
    devnet.start_all(PROGRAM.as_ref()).unwrap();
    devnet.wait_until_ready(READY_TIMEOUT).unwrap();
    let (config, path) = (get_config(0), "banks/B001ZZT0/client.toml");
    workspace.write_file(
        path,
        format!("business_time_zone = 'Pacific/Kiritimati'\n{}", workspace.read_file(path)),
    );
    workspace.write_file(
        "a.csv",
        format!("creditor,currency,amount,value_date,uetr\nB002ZZT0,EUR,1,{date},{UETR}\n"),
    );
    workspace.run_json(&format!("submit {config} a.csv --batch-id b --date {date}"));

    let format_command =
        |config: &str, date: Date| format!("statement {config} --currency EUR --from {date} --output s.xml");
    let closed = workspace.run_json(&format_command(&config, utc_date));
    assert_eq!((&closed["debit_count"], &closed["is_final"]), (&json!(0), &json!(true)));
    assert_eq!(workspace.run_json(&format_command(&config, date))["debit_count"], 1);
    assert_eq!(workspace.read_file("s.xml").matches(&format!("<Dt>{date}</Dt>")).count(), 4);
    workspace
        .run_failing(&format_command(&config, Date(date.0 + 1)), &format!("on {date} (Pacific/Kiritimati)"));
    assert_eq!(workspace.run_json(&format_command(&get_config(1), utc_date))["credit_count"], 1);
    // The creditor in UTC books it a day earlier, with the debtor's value date.
    let dates = format!("<BookgDt><Dt>{utc_date}</Dt></BookgDt><ValDt><Dt>{date}</Dt></ValDt>");
    assert!(workspace.read_file("s.xml").replace([' ', '\n'], "").contains(&dates));
    for (config, transfer_count) in [(config, 1), (get_config(1), 0)] {
        let lookup = workspace.run_json(&format!("lookup {config} {UETR} --since {date}"));
        assert_eq!(lookup["transfers"].as_array().unwrap().len(), transfer_count);
    }
    // A payment that states no value date has the debtor's business day too.
    workspace.settle_payment(0, "undated");
    for bank in ["B001ZZT0", "B002ZZT0"] {
        let feed = workspace.run_json(&format!("feed {} --bank {bank} --cursor 1", get_config(1)));
        assert_eq!(feed["movements"][0]["value_date"], json!(date), "{bank}");
    }
}
