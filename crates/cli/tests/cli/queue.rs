//! Transfers that wait for funds, and trades.

use std::path::Path;

use meridel_devnet::{Devnet, DevnetOptions};
use meridel_types::GenesisAccount;
use serde_json::{Value, json};

use crate::harness::{PROGRAM, READY_TIMEOUT, Workspace, get_bank, get_config, wait_until};

const UETR: &str = "5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8";

struct Consortium {
    workspace: Workspace,
    devnet: Devnet,
}

impl Consortium {
    /// Each bank has its cents in EUR and in USD, and no credit.
    fn start(balances: &[[i64; 2]]) -> Self {
        let mut accounts = Vec::new();
        for (index, amounts) in balances.iter().enumerate() {
            accounts.extend(std::iter::zip(["EUR", "USD"], *amounts).map(|(code, balance)| GenesisAccount {
                bank: get_bank(index),
                currency: code.parse().unwrap(),
                balance,
                credit_limit: 0,
            }));
        }
        let options =
            DevnetOptions { accounts: Some(accounts), ..DevnetOptions::with_voter_count(balances.len()) };
        let workspace = Workspace::new();
        let devnet = Devnet::create(&workspace.get_path(""), &options).unwrap();
        devnet.start_all(Path::new(PROGRAM)).unwrap();
        devnet.wait_until_ready(READY_TIMEOUT).unwrap();
        Self { workspace, devnet }
    }

    /// Each row is a creditor's index, and the currency, the amount and the UETR with commas.
    fn build_submission(
        &self,
        debtor: usize,
        batch_id: &str,
        rows: &[(usize, &str)],
        options: &str,
    ) -> String {
        let lines = rows.iter().map(|(creditor, rest)| format!("{},{rest}\n", get_bank(*creditor)));
        self.workspace
            .write_file("rows.csv", format!("creditor,currency,amount,uetr\n{}", String::from_iter(lines)));
        format!(
            "submit {} rows.csv --batch-id {batch_id} --date {} {options}",
            get_config(debtor),
            self.workspace.date
        )
    }

    #[track_caller]
    fn pay_row(&self, debtor: usize, batch_id: &str, row: (usize, &str), options: &str) -> Value {
        self.workspace.run_json(&self.build_submission(debtor, batch_id, &[row], options))["outcomes"][0]
            .take()
    }

    #[track_caller]
    fn list_field(&self, bank: usize, command: &str, list_name: &str, field: &str) -> Value {
        let result = self.workspace.run_json(&format!("{command} {}", get_config(bank)));
        result[list_name].as_array().unwrap().iter().map(|item| item[field].clone()).collect()
    }

    fn list_waiting(&self, bank: usize) -> Value {
        self.list_field(bank, "queue list", "transfers", "batch_id")
    }

    fn list_outcomes(&self, batch_id: &str) -> Value {
        self.list_field(0, &format!("lookup --batch-id {batch_id}"), "transfers", "outcome")
    }

    fn get_balances(&self, currency: &str) -> Value {
        let read_balance = |bank| {
            self.workspace.run_json(&format!("balance {} --currency {currency}", get_config(bank)))["balance"]
                .take()
        };
        (0..self.devnet.get_nodes().len()).map(read_balance).collect()
    }

    #[track_caller]
    fn get_failure(&self, command: &str, cause: &str) -> (i32, Value) {
        let mut failure = self.workspace.run_failing(command, cause);
        (failure.exit_code, failure.json["error"]["code"].take())
    }
}

fn build_cancellation(bank: usize, batch_id: &str) -> String {
    format!("queue cancel {} --batch-id {batch_id}", get_config(bank))
}

/// The payments are those of the gridlock scenario of Project Ubin, phase 2.
#[test]
fn seven_of_ten_gridlocked_payments_settle_and_every_reader_shows_it() {
    let consortium = Consortium::start(&[300, 400, 500, 400, 300].map(|cents| [cents, 0]));
    let workspace = &consortium.workspace;
    let payments = [
        (0, 1, 5),
        (1, 2, 6),
        (1, 2, 30),
        (2, 3, 8),
        (2, 4, 80),
        (3, 4, 7),
        (0, 2, 6),
        (4, 0, 8),
        (4, 1, 100),
        (3, 0, 5),
    ];
    for (number, (debtor, creditor, euros)) in (1..).zip(payments) {
        let outcome = consortium.pay_row(
            debtor,
            &format!("T{number}"),
            (creditor, &format!("EUR,{euros}.00,")),
            "--queue",
        );
        assert_eq!(outcome, if matches!(number, 8 | 10) { "settled" } else { "queued" }, "T{number}");
    }
    assert_eq!(consortium.get_balances("EUR"), json!([500, 300, 900, 0, 200]));
    assert_eq!(
        Value::from_iter((0..5).map(|bank| consortium.list_waiting(bank))),
        json!([[], ["T3"], ["T5"], [], ["T9"]])
    );
    assert_eq!(consortium.list_outcomes("T1"), json!(["queued", "settled"]));
    assert_eq!(
        consortium.list_field(0, "lookup --batch-id T1", "transfers", "batch_position"),
        json!([0, 0])
    );

    let retry = consortium.build_submission(
        0,
        "T1",
        &[(1, "EUR,5.00,")],
        "--receipt batch.json --pacs002 report.xml",
    );
    assert!(workspace.run_text(&retry).contains("5.00 EUR to B002ZZT0: settled at position 8"));
    assert!(workspace.read_file("report.xml").contains("<ClrSysRef>0-0<"));
    assert_eq!(workspace.run_json("verify batch.json --genesis genesis.json")["outcomes"], json!(["queued"]));
    workspace.run_json(&format!("receipt {} --position 8 --output resolution.json", get_config(0)));
    assert!(
        workspace
            .run_text("verify resolution.json --genesis genesis.json")
            .contains("6 of 6 transfers settled")
    );

    // No running balance is negative, and each row has the position of its batch.
    assert_eq!(consortium.list_field(0, "feed", "movements", "amount"), json!([800, -500, -600, 500]));
    assert_eq!(consortium.list_field(0, "feed", "movements", "position"), json!([8, 8, 8, 10]));
    let (date, next_date) = (workspace.date, meridel_types::Date(workspace.date.0 + 1));
    workspace.run_json(&format!(
        "statement {} --currency EUR --from {date} --to {next_date} --format csv --output day.csv",
        get_config(0)
    ));
    let statement = workspace.read_file("day.csv");
    let column = statement.lines().next().unwrap().split(',').position(|name| name == "position").unwrap();
    let positions = statement.lines().skip(1).map(|line| line.split(',').nth(column).unwrap());
    assert_eq!(Vec::from_iter(positions), ["", "7", "0", "6", "10", ""]);
    let counts = &workspace.run_json(&format!("audit {}", get_config(0)))["counts"];
    assert_eq!([&counts["queued_transfer_count"], &counts["resolution_count"]], [9, 1]);
}

#[test]
fn priority_cancellation_and_expiry_decide_what_leaves_a_queue() {
    let consortium = Consortium::start(&[[500, 0], [300, 0], [900, 0], [0, 0]]);
    let (workspace, large) = (&consortium.workspace, format!("EUR,4.00,{UETR}"));
    for (batch_id, row, options, expected) in [
        ("first", "EUR,30.00,", "--queue --pacs002 report.xml", "queued"),
        ("unfunded", "EUR,3.01,", "", "insufficient_funds"),
        ("small", "EUR,0.10,", "--queue", "queued"),
        ("urgent", "EUR,0.20,", "--queue --priority urgent", "settled"),
        ("direct", "EUR,0.30,", "", "settled"),
        ("large", &large, "--queue --priority urgent", "queued"),
    ] {
        assert_eq!(consortium.pay_row(1, batch_id, (3, row), options), expected, "{batch_id}");
    }
    assert!(workspace.read_file("report.xml").contains("<GrpSts>PDNG<"));
    assert_eq!(consortium.list_waiting(1), json!(["large", "first", "small"]));
    let copy = || consortium.build_submission(1, "copy", &[(3, &large)], "");
    assert_eq!(consortium.get_failure(&copy(), "waits in the queue").0, 5);
    assert_eq!(
        consortium.get_failure(&build_cancellation(0, "first"), "cannot be cancelled"),
        (1, json!("not_withdrawable"))
    );
    for _ in 0..2 {
        assert_eq!(workspace.run_json(&build_cancellation(1, "first"))["outcomes"], json!(["cancelled"]));
    }
    assert_eq!(consortium.pay_row(1, "first", (3, "EUR,30.00,"), "--queue"), "cancelled");
    assert_eq!(consortium.list_waiting(1), json!(["large", "small"]));
    consortium.pay_row(2, "incoming", (1, "EUR,1.60,"), "");
    assert_eq!(consortium.list_waiting(1), json!([]));
    assert_eq!(
        consortium.get_failure(&build_cancellation(1, "large"), "cannot be cancelled"),
        (1, json!("not_withdrawable"))
    );
    assert_eq!(consortium.get_failure(&copy(), "settled at position"), (1, json!("duplicate_transfer")));
    for options in ["--queue --atomic", "--queue --atomic --dry-run"] {
        let command = consortium.build_submission(0, "atomic", &[(3, "EUR,0.01,")], options);
        assert_eq!(consortium.get_failure(&command, "atomic"), (1, json!("malformed")));
    }

    // The transfer is queued, or else the batch expires, which leaves its UETR free too.
    let expiring = consortium.build_submission(
        0,
        "expiring",
        &[(3, &format!("EUR,6.00,{UETR}"))],
        "--queue --expires-in-s 3",
    );
    workspace.run_command(&expiring);
    consortium.pay_row(0, "behind", (3, "EUR,0.50,"), "--queue");
    wait_until(|| consortium.list_waiting(0) == json!([]));
    assert_eq!(consortium.list_outcomes("expiring").as_array().unwrap().last().unwrap(), "expired");
    assert_eq!(consortium.pay_row(0, "corrected", (3, &format!("EUR,0.60,{UETR}")), "--queue"), "settled");
    assert_eq!(consortium.get_balances("EUR"), json!([390, 0, 740, 570]));
    workspace.run_json(&format!("audit {}", get_config(0)));
}

#[test]
fn both_legs_of_a_trade_settle_at_one_position_or_neither_does() {
    let consortium = Consortium::start(&[[1050, 0], [0, 1000], [0, 0], [0, 0]]);
    let (workspace, euro_leg, dollar_leg) = (&consortium.workspace, (1, "EUR,10.00,"), (0, "USD,11.00,"));
    let build_terms = |trade_id, currency, amount| {
        format!("--trade-id {trade_id} --receive-currency {currency} --receive-amount {amount}")
    };
    let (for_dollars, for_euros) = (build_terms("FX-1", "USD", "11.00"), build_terms("FX-1", "EUR", "10.00"));
    assert_eq!(consortium.pay_row(0, "euro", euro_leg, &for_dollars), "queued");
    assert_eq!(consortium.pay_row(0, "ordinary", (2, "EUR,0.50,"), "--queue"), "settled");
    assert_eq!(consortium.pay_row(1, "wrong", (0, "USD,9.00,"), &for_euros), "queued");
    assert_eq!(consortium.pay_row(1, "dollar", dollar_leg, &for_euros), "queued");
    assert_eq!(consortium.list_field(1, "queue list", "transfers", "trade_id"), json!(["FX-1", "FX-1"]));
    assert_eq!(consortium.get_balances("EUR"), json!([1000, 0, 50, 0]));
    for options in ["", &build_terms("FX-1", "USD", "11.01")] {
        assert_eq!(
            consortium
                .get_failure(&consortium.build_submission(0, "euro", &[euro_leg], options), "conflict")
                .0,
            3
        );
    }
    for (rows, options, cause, code) in [
        (&[euro_leg, euro_leg][..], for_dollars.clone(), "one transfer", "malformed"),
        (&[euro_leg], for_euros.clone(), "another currency", "malformed"),
        (&[(0, "EUR,1.00,")], for_dollars.clone(), "another bank", "malformed"),
        (&[euro_leg], build_terms("Ä", "USD", "1"), "trade_id", "malformed"),
        (&[euro_leg], build_terms("FX-2", "GBP", "1"), "does not settle", "unsupported_currency"),
        (&[euro_leg], build_terms("FX-2", "USD", "1.001"), "--receive-amount", "too_many_decimals"),
    ] {
        assert_eq!(
            consortium.get_failure(&consortium.build_submission(0, "invalid", rows, &options), cause),
            (1, json!(code))
        );
    }

    workspace.pass_motion(&format!("fund {} USD 1.00", get_bank(1)));
    assert_eq!(
        [consortium.get_balances("EUR"), consortium.get_balances("USD")],
        [json!([0, 1000, 50, 0]), json!([1100, 0, 0, 0])]
    );
    let positions = consortium.list_field(0, "feed", "movements", "position");
    assert_eq!((positions.as_array().unwrap().len(), &positions[1]), (3, &positions[2]));

    consortium.pay_row(0, "back-dollar", (1, "USD,11.00,"), &build_terms("FX-3", "EUR", "10.00"));
    workspace.run_json(&build_cancellation(0, "back-dollar"));
    assert_eq!(
        consortium.pay_row(1, "back-euro", (0, "EUR,10.00,"), &build_terms("FX-3", "USD", "11.00")),
        "queued"
    );
    assert_eq!(consortium.list_waiting(1), json!(["wrong", "back-euro"]));
    assert_eq!(consortium.get_balances("USD"), json!([1100, 0, 0, 0]));
    workspace.run_json(&format!("audit {}", get_config(0)));
}
