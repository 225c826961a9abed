//! A CSV column is read, declared as ignored, or a cause of refusal.

use meridel_iso20022::{Directory, ParseOptions, PaymentFile, Reason, Rejection, parse_payment_file};

use crate::assert_rejected;

fn parse_ignoring(text: &str, names: &[&str]) -> Result<PaymentFile, Rejection> {
    let options = ParseOptions {
        batch_id: Some("b".into()),
        date: "2027-01-08".parse().ok(),
        ignored_columns: names.iter().map(|&name| name.into()).collect(),
        ..ParseOptions::default()
    };
    parse_payment_file(text.as_bytes(), &options, &Directory::without_ledger())
}

fn build_csv(names: &str, cells: &str) -> String {
    format!("creditor;currency;amount;{names}\nB002ZZT0;EUR;1;{cells}\n")
}

#[test]
fn no_column_is_ignored_because_of_its_name() {
    let names = "Approved (yes/no);On hold Yes/No;Status ID;status_name;Note;Creditor name;invoiceNo;Due date;\
        Fee;amount_usd;Paid;%;承認";
    for name in names.split(';') {
        let (text, cause) = (build_csv(name, "no"), format!("how much to pay: {name:?};"));
        assert_rejected(parse_ignoring(&text, &[]), Reason::Malformed, &cause);
        assert_rejected(parse_ignoring(&text, &["", "#", "other"]), Reason::Malformed, &cause);
        assert_eq!(parse_ignoring(&text, &[name]).unwrap().ignored_columns, [name]);
        assert_eq!(parse_ignoring(&build_csv(name, " "), &[]).unwrap().ignored_columns, [name]);
    }
}

#[test]
fn one_refusal_names_every_unknown_column() {
    let text = build_csv("IBAN;reference;Charge bearer;desk;;approved_by;;", "DE89;INV-1;;7;x;u2;;");
    let names = r#"pay: "IBAN", "Charge bearer", "column 8", "approved_by";"#;
    assert_rejected(parse_ignoring(&text, &["desk"]), Reason::Malformed, names);
    let file = parse_ignoring(&text, &["iban", "charge_bearer", "desk", "column 8", "Approved By"]).unwrap();
    assert_eq!(file.ignored_columns, ["IBAN", "Charge bearer", "desk", "column 8", "approved_by"]);
    assert_eq!(file.transfers[0].reference.as_deref(), Some("INV-1"));
}

#[test]
fn any_optional_column_can_be_ignored() {
    let expected = parse_ignoring(&build_csv("", ""), &[]).unwrap();
    for name in
        "reference uetr transaction_id TxId batch_id date value_date payment_date debtor atomic".split(' ')
    {
        let file = parse_ignoring(&build_csv(name, "2020-01-02"), &[name]);
        assert_eq!(file, Ok(PaymentFile { ignored_columns: vec![name.into()], ..expected.clone() }));
    }
    assert_rejected(parse_ignoring(&build_csv("", ""), &["Amount"]), Reason::Malformed, "amount is required");
}

#[test]
fn ignoring_a_column_leaves_its_synonyms_in_force() {
    let text = build_csv("payment_date;value_date", "2020-01-02;2027-01-11");
    assert_rejected(parse_ignoring(&text, &[]), Reason::Malformed, "twice");
    for (name, value_date) in [("Payment date", "2027-01-11"), ("value_date", "2020-01-02")] {
        assert_eq!(parse_ignoring(&text, &[name]).unwrap().window.value_date, value_date.parse().ok());
    }
}

#[test]
fn a_first_column_without_a_name_may_hold_only_row_numbers() {
    let build_text = |name: &str, [first, second]: [&str; 2]| {
        format!("{name},creditor,currency,amount\n{first},B002ZZT0,EUR,1\n{second},B003ZZT0,EUR,2\n")
    };
    let expected = parse_ignoring(&build_text("", ["", ""]), &[]).unwrap();
    for (name, cells) in [("", ["0", "1"]), ("", ["9", "12"]), ("#", ["1", "2"])] {
        assert_eq!(parse_ignoring(&build_text(name, cells), &[]).as_ref(), Ok(&expected));
    }
    for cells in [["", "CANCELLED"], ["x", "x"], ["1", "0"], ["1", "1"], ["1", ""]] {
        assert_rejected(parse_ignoring(&build_text("", cells), &[]), Reason::Malformed, "\"column 1\"");
        assert_eq!(
            parse_ignoring(&build_text("", cells), &["column 1"]).unwrap().transfers,
            expected.transfers
        );
    }
    assert_rejected(parse_ignoring(&build_text("hold", ["0", "1"]), &[]), Reason::Malformed, "\"hold\"");
}
