use meridel_iso20022::{
    StatementFormat::{Camt053, Csv},
    StatementHeader,
};
use meridel_types::testing::TEST_TIME_MS;

use crate::{
    fixtures::{MARKUP_REFERENCE, build_entries, build_header, write_statement},
    select_texts,
};

#[test]
fn camt053_reconciles_and_keeps_text_as_text() {
    let xml = write_statement(Camt053, build_header(), &build_entries()).unwrap();
    assert_eq!(select_texts(&xml, "Bal/Amt"), ["1000.00", "247.40"]);
    assert_eq!(select_texts(&xml, "Bal/CdtDbtInd"), ["CRDT", "DBIT"]);
    assert_eq!(select_texts(&xml, "Ntry/Amt"), ["1250.00", "0.05", "0.05", "3.00", "0.40"]);
    assert_eq!(select_texts(&xml, "Ntry/CdtDbtInd"), ["DBIT", "DBIT", "CRDT", "CRDT", "DBIT"]);
    assert_eq!(select_texts(&xml, "AcctSvcrRef"), ["0-0", "0-1", "0-1", "1-1", "2"]);
    assert_eq!(select_texts(&xml, "Sum"), ["3.05", "1250.45"]);
    assert_eq!(select_texts(&xml, "ToDtTm"), ["2027-01-01T23:59:59.999Z"]);
    assert_eq!(select_texts(&xml, "Ustrd")[1], MARKUP_REFERENCE.replace('\u{7}', "\u{fffd}"));
    assert_eq!(xml, write_statement(Camt053, build_header(), &build_entries()).unwrap());
}

#[test]
fn csv_has_a_running_balance_and_no_formula() {
    let text = write_statement(Csv, build_header(), &build_entries()).unwrap();
    let select_column = |name: &str| -> Vec<String> {
        let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize();
        rows.map(|row| row.unwrap())
            .map(|row: std::collections::HashMap<String, String>| row[name].clone())
            .collect()
    };
    assert_eq!(
        select_column("type"),
        ["opening_balance", "debit", "debit", "credit", "credit", "funding", "closing_balance"]
    );
    assert_eq!(select_column("amount"), ["", "-1250.00", "-0.05", "0.05", "3.00", "-0.40", ""]);
    assert_eq!(
        select_column("balance"),
        ["1000.00", "-250.00", "-250.05", "-250.00", "-247.00", "-247.40", "-247.40"]
    );
    assert_eq!(select_column("counterparty")[1..5], ["B002ZZT0", "B001ZZT0", "B001ZZT0", "12345678"]);
    assert_eq!(select_column("batch_id")[1], "'-out");
    assert_eq!(select_column("reference")[1], "INV-1");
    assert!(select_column("reference")[2].starts_with("'=1+1;'@SUM(A1) <b>"));
}

#[test]
fn skips_other_currencies() {
    let header = StatementHeader { currency: "JPY".parse().unwrap(), exponent: 0, ..build_header() };
    let xml = write_statement(Camt053, header, &build_entries()).unwrap();
    assert_eq!(select_texts(&xml, "Amt"), ["100000", "100000"]);
}

#[test]
fn refuses_what_it_cannot_state_exactly() {
    let entries = build_entries();
    for (header, cause) in [
        (StatementHeader { end_ms: TEST_TIME_MS + 2, ..build_header() }, "outside the period"),
        (StatementHeader { end_ms: 0, ..build_header() }, "is before start_ms"),
        (StatementHeader { opening_balance: i64::MIN, ..build_header() }, "overflows"),
        (StatementHeader { opening_balance: i64::MAX, ..build_header() }, "cannot represent"),
        (StatementHeader { exponent: 9, ..build_header() }, "cannot represent"),
    ] {
        let message = write_statement(Camt053, header, &entries).unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    }
}
