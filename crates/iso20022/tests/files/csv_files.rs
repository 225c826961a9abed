use meridel_iso20022::{
    Directory, MAX_FILE_BYTES, ParseOptions, PaymentFile, Reason, Rejection, parse_payment_file,
};
use meridel_types::{
    BankId, Hash, MAX_TRANSFER_COUNT, MemberRecord, MemberStatus,
    testing::{TestConsortium, build_test_member},
};
use proptest::prelude::*;

use crate::{assert_rejected, build_directory, list_payments};

const CLEAN: &str = include_str!("../../samples/payments.csv");
const HEADER: &str = "creditor,currency,amount,reference\n";

fn build_options() -> ParseOptions {
    ParseOptions { batch_id: Some("b-1".into()), date: "2027-01-08".parse().ok(), ..ParseOptions::default() }
}

fn parse_csv(bytes: impl AsRef<[u8]>) -> Result<PaymentFile, Rejection> {
    parse_payment_file(bytes.as_ref(), &build_options(), &Directory::without_ledger())
}

fn parse_rows(rows: &str) -> Result<PaymentFile, Rejection> {
    parse_csv(format!("{HEADER}{rows}"))
}

fn parse_cell(delimiter: &str, currency: &str, amount: &str) -> Result<PaymentFile, Rejection> {
    parse_csv(format!("creditor|currency|amount\nB002ZZT0|{currency}|\"{amount}\"\n").replace('|', delimiter))
}

#[test]
fn prints_the_dry_run_form() {
    let json = serde_json::to_value(parse_rows("b002zzt0xxx,eur,1250.00,INV-1\n021000021,JPY,5,\n").unwrap())
        .unwrap();
    let expected = serde_json::json!({
        "format": "csv", "batch_id": "b-1", "date": "2027-01-08", "debtor": null, "atomic": false, "ignored_columns": [],
        "transfers": [
            {"creditor": "B002ZZT0", "currency": "EUR", "amount": 125000, "reference": "INV-1", "uetr": null},
            {"creditor": "021000021", "currency": "JPY", "amount": 5, "reference": null, "uetr": null},
        ],
    });
    assert_eq!(json, expected);
}

#[test]
fn saved_variants_equal_the_clean_file() {
    let expected = parse_csv(CLEAN).unwrap();
    assert_eq!(list_payments(&expected), ["B002ZZT0 EUR 125000", "B003ZZT0 USD 7", "B004ZZT0 JPY 45000000"]);
    let with_tabs = CLEAN.replace(',', "\t").replace("Fees\t", "Fees,");
    let variants: [Vec<u8>; 11] = [
        include_bytes!("../../samples/payments-spreadsheet.csv").into(),
        format!("\u{feff}{CLEAN}").into(),
        CLEAN.replace('\n', "\r\n").into(),
        CLEAN.replace('\n', "\r").into(),
        CLEAN.replace('\n', "\n\n,,,\n  \n").into(),
        CLEAN.trim_end().into(),
        CLEAN.replace(",\n", "\n").into(),
        format!("sep=,\nPayments; amount, currency\n\n{CLEAN}").into(),
        CLEAN.replace("B002ZZT0,EUR,1250.00", " B002 ZZ T0 , eur ,\"1,250.00\"").into(),
        format!("\u{feff}{with_tabs}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        with_tabs.into(),
    ];
    for variant in variants {
        assert_eq!(parse_csv(&variant).as_ref(), Ok(&expected), "{}", String::from_utf8_lossy(&variant));
    }
}

#[test]
fn reads_amounts_that_have_one_reading() {
    for (delimiter, currency, text, expected) in [
        (";", "EUR", "1250,5", 125_050),
        (";", "EUR", "1 250,50", 125_050),
        (";", "EUR", "1\u{202f}250", 125_000),
        (";", "CHF", "1'250.50", 125_050),
        (",", "EUR", "1,250,000", 125_000_000),
        (",", "INR", "12,50,000.00", 125_000_000),
        (",", "EUR", "1250.000", 125_000),
        (",", "EUR", "0.500", 50),
        (",", "JPY", "1250.00", 1250),
        (",", "KWD", "1.250", 1250),
        (";", "KWD", "1,250", 1250),
        (",", "EUR", "90071992547409.93", 9_007_199_254_740_993),
        (",", "JPY", "5000000000000000", 5_000_000_000_000_000),
    ] {
        assert_eq!(parse_cell(delimiter, currency, text).unwrap().transfers[0].amount, expected, "{text}");
    }
}

#[test]
fn refuses_amounts_with_their_row_and_cause() {
    use Reason::*;
    for (delimiter, currency, text, reason, cause) in [
        (",", "EUR", "1,250", AmbiguousAmount, "is ambiguous"),
        (",", "EUR", "1.250", AmbiguousAmount, "is ambiguous"),
        (";", "EUR", "1.250", AmbiguousAmount, "is ambiguous"),
        (";", "JPY", "1.000", AmbiguousAmount, "is ambiguous"),
        (";", "KWD", "1.250", AmbiguousAmount, "is ambiguous"),
        ("\t", "KWD", "1,250", AmbiguousAmount, "is ambiguous"),
        (",", "EUR", "1.23457E+11", AmbiguousAmount, "is in scientific notation"),
        (";", "EUR", "1,2E+11", AmbiguousAmount, "is in scientific notation"),
        (",", "JPY", "12345678901234500", AmbiguousAmount, "has only zeros after its 15th digit"),
        (",", "EUR", "1250.005", TooManyDecimals, "is too precise"),
        (",", "EUR", "0.30000000000000004", TooManyDecimals, "is too precise"),
        (",", "JPY", "10.5", TooManyDecimals, "is too precise"),
        (",", "EUR", "0", ZeroAmount, "is zero"),
        (",", "JPY", "1000000000000000000", AmountTooLarge, "is too large"),
        (",", "EUR", "-5", Malformed, "is not a positive"),
        (",", "EUR", "#####", Malformed, "is not a positive"),
        (",", "EUR", "1.2.3", Malformed, "is not a positive"),
        (",", "EUR", "12 50", Malformed, "is not a positive"),
        (",", "EUR", "1,25.00", Malformed, "is not a positive"),
        (",", "EUR", "$5", Malformed, "is not a positive"),
    ] {
        assert_rejected(
            parse_cell(delimiter, currency, text),
            reason,
            &format!("row 2: amount {text:?} {cause}"),
        );
    }
}

#[test]
fn other_rows_determine_the_mark_of_three_decimals() {
    let parse = |other: &str| {
        parse_csv(format!("creditor;currency;amount\nB002ZZT0;KWD;1,250\nB002ZZT0;EUR;{other}\n"))
    };
    assert_eq!(parse("3,50").unwrap().transfers[0].amount, 1250);
    assert_rejected(parse("3.50"), Reason::AmbiguousAmount, "row 2");
}

#[test]
fn refuses_rows_whose_cells_are_uncertain() {
    for (rows, reason, cause) in [
        ("B002ZZT0,EUR,1,250.00,INV\n", Reason::Malformed, "row 2: the row has more cells"),
        ("B002ZZT0,EUR,1250,50,\n", Reason::Malformed, "row 2: the row has more cells"),
        ("B002ZZT0,EUR,1,250.00\n", Reason::AmbiguousAmount, "row 2: the amount and the next cell"),
        (
            "B002ZZT0,EUR,1,\"INV\nB003ZZT0,EUR,2,X\n",
            Reason::Malformed,
            "row 2: a quotation mark is not closed",
        ),
        ("B002ZZT0,EUR,12", Reason::Malformed, "row 2: the file ends within the row"),
        ("B002ZZT0,EUR,1,\n,,1,Total\n", Reason::Malformed, "row 3: creditor is empty"),
        ("B002ZZT0,EURO,1,\n", Reason::InvalidCurrency, "row 2: currency \"EURO\""),
        ("B002ZZT0,XAU,1,\n", Reason::InvalidCurrency, "row 2: currency \"XAU\""),
        ("", Reason::Malformed, "no transfer"),
    ] {
        assert_rejected(parse_rows(rows), reason, cause);
    }
    assert_rejected(
        parse_csv(format!("B002ZZT0,EUR,1,\n{CLEAN}")),
        Reason::Malformed,
        "row 1: a transfer is above",
    );
    assert_rejected(parse_csv("creditor,currency,sum\n"), Reason::Malformed, "has no column amount");
    assert_rejected(parse_csv("creditor,currency,amount,Amount\n"), Reason::Malformed, "column amount twice");
    assert_rejected(
        parse_csv(CLEAN.replace("reference", "\"reference")),
        Reason::Malformed,
        "row 1: a quotation",
    );
    assert_rejected(parse_csv(""), Reason::Malformed, "empty");
}

#[test]
fn refuses_an_unquoted_comma_that_may_belong_to_the_amount() {
    for cells in [
        "EUR,1250,50",
        "EUR, 1250,5 ",
        "EUR,0,07",
        "EUR,1.250,50",
        "EUR,1 250,50",
        "JPY,1,250",
        "KWD,1250,125",
    ] {
        let row = format!("B002ZZT0,EUR,1.00,INV-1\nB002ZZT0,{cells}\n");
        for header in [HEADER, "creditor,currency,amount,reference,uetr\n", "creditor,currency,amount,note\n"]
        {
            let cause = "row 3: the amount and the next cell are ambiguous";
            assert_rejected(parse_csv(format!("{header}{row}")), Reason::AmbiguousAmount, cause);
        }
    }
    for (cells, amount, reference) in [
        ("EUR,1250.00,50", 125_000, "50"),
        ("EUR,\"1250\",50", 125_000, "50"),
        ("EUR,1250,\"50\"", 125_000, "50"),
        ("EUR,\"1250,50\",50", 125_050, "50"),
        ("EUR,1250, 50", 125_000, "50"),
        ("EUR,1250,500", 125_000, "500"),
        ("EUR,12,120000", 1200, "120000"),
        ("JPY,1250,50", 1250, "50"),
    ] {
        let transfer = parse_rows(&format!("B002ZZT0,{cells}\n")).unwrap().transfers.remove(0);
        assert_eq!((transfer.amount, transfer.reference.as_deref()), (amount, Some(reference)), "{cells}");
    }
    let file = parse_csv("creditor;currency;amount;reference\nB002ZZT0;EUR;1250;50\n").unwrap();
    assert_eq!(list_payments(&file), ["B002ZZT0 EUR 125000"]);
}

#[test]
fn reports_several_rows_by_their_spreadsheet_numbers() {
    let text = format!(
        "Title\n\n{HEADER}B002ZZT0,EUR,1,\"two\nlines\"\n\n\nB002ZZT0,EUR,x,\n,,,\nB002ZZT0,EUR,0,\n"
    );
    for line_break in ["\n", "\r\n", "\r"] {
        let message = parse_csv(text.replace('\n', line_break)).unwrap_err().message;
        assert_eq!(message.lines().map(|line| &line[..6]).collect::<Vec<_>>(), ["row 7:", "row 9:"]);
    }
    assert_rejected(
        parse_rows(&"B002ZZT0,EUR,0,\n".repeat(25)),
        Reason::ZeroAmount,
        "15 more rows are invalid",
    );
}

#[test]
fn names_the_cause_of_undecodable_bytes() {
    let windows_1252 = [HEADER.as_bytes(), b"B002ZZT0,EUR,1,Geb\xfchr\n"].concat();
    assert_rejected(parse_csv(windows_1252), Reason::Malformed, "line 2 is not valid UTF-8");
    assert_rejected(parse_csv(b"PK\x03\x04"), Reason::Malformed, "workbook");
}

#[test]
fn batch_id_and_date_come_from_columns_or_the_caller() {
    let parse = |cells: &str, options: &ParseOptions| {
        let text = format!(
            "Batch ID,Date,Atomic,Amount,Currency,Creditor,Note\n{cells},1,EUR,B002ZZT0,\n,,,2,EUR,B002ZZT0,\n"
        );
        parse_payment_file(text.as_bytes(), options, &Directory::without_ledger())
    };
    let no_options = ParseOptions::default();
    let file = parse("b-1,8.1.2027,TRUE", &no_options).unwrap();
    assert_eq!(
        (file.batch_id.as_str(), file.date.to_string().as_str(), file.atomic),
        ("b-1", "2027-01-08", true)
    );
    assert_eq!(file.ignored_columns, ["Note"]);
    assert_eq!(parse("b-1,2027-01-08,yes", &build_options()), Ok(file));
    assert_rejected(parse(",2027-01-08,", &no_options), Reason::Malformed, "batch_id is missing");
    assert_rejected(parse("b-1,,", &no_options), Reason::Malformed, "date is missing");
    assert_rejected(parse("b-2,,", &build_options()), Reason::Malformed, "batch_id is \"b-2\"");
    assert_rejected(parse(",2027-01-09,", &build_options()), Reason::Malformed, "date is \"2027-01-09\"");
    assert_rejected(parse("b-1,01/08/2027,", &no_options), Reason::Malformed, "is ambiguous");
    assert_rejected(
        parse("2.02701E+13,2027-01-08,", &no_options),
        Reason::Malformed,
        "rounded by a spreadsheet",
    );
    assert_rejected(
        parse(&format!("{},2027-01-08,", "x".repeat(36)), &no_options),
        Reason::Malformed,
        "1 to 35",
    );
}

#[test]
fn uses_the_exponents_and_aliases_of_the_ledger() {
    let parse = |rows: &str, directory: &Directory| {
        parse_payment_file(
            format!("creditor,currency,amount,debtor\n{rows}\n").as_bytes(),
            &build_options(),
            directory,
        )
    };
    let directory = build_directory();
    let file = parse("37040044,EUR,1.5,b001zzt0\nDEUTDEFF500,GBP,1.5,", &directory).unwrap();
    assert_eq!(list_payments(&file), ["B002ZZT0 EUR 15000", "DEUTDEFF500 GBP 150"]);
    let batch = file.build_batch(Hash([1; 32]), BankId::from_devnet_index(0), 9).unwrap();
    assert_eq!((batch.validate(), batch.transfers[0].creditor), (Ok(()), BankId::from_devnet_index(1)));
    assert_rejected(
        parse("B002ZZT0,EUR,1,B003ZZT0", &directory),
        Reason::UnknownDebtor,
        "signing bank is B001ZZT0",
    );
    assert_rejected(
        parse("99999999,EUR,1,", &directory),
        Reason::UnknownCreditor,
        "neither a BIC nor the alias",
    );

    let mut member = build_test_member(&TestConsortium::new(5, 1).secrets[4]);
    member.aliases = vec!["99999999".into()];
    let directory = directory.with_members(&[MemberRecord { member, status: MemberStatus::Observer }]);
    assert_eq!(list_payments(&parse("99999999,EUR,1,", &directory).unwrap()), ["B005ZZT0 EUR 10000"]);
}

#[test]
fn enforces_the_limits() {
    let row = "B002ZZT0,EUR,1,\n";
    assert_eq!(parse_rows(&row.repeat(MAX_TRANSFER_COUNT)).unwrap().transfers.len(), MAX_TRANSFER_COUNT);
    assert_rejected(
        parse_rows(&row.repeat(MAX_TRANSFER_COUNT + 1)),
        Reason::TooLarge,
        "more than 10000 transfers",
    );
    assert_rejected(parse_csv(vec![b' '; MAX_FILE_BYTES + 1]), Reason::TooLarge, "the file exceeds");
    assert_rejected(parse_rows(&",".repeat(70_000)), Reason::TooLarge, "line 2 exceeds");
    assert_rejected(
        parse_rows(&format!("B002ZZT0,EUR,1,{}", "é".repeat(71))),
        Reason::Malformed,
        "142 bytes",
    );
    let row = "B002ZZT0,EUR,1,5B0E7C1A-93D4-4F26-8A71-C2E94D60B3F8\n";
    assert_rejected(
        parse_csv(format!("creditor,currency,amount,UETR\n{row}{row}")),
        Reason::RepeatedIdentifier,
        "row 3",
    );
}

proptest! {
    #[test]
    fn an_edited_file_is_refused_or_yields_a_valid_batch(offset in 0..CLEAN.len(), insertion in "[,;\t\"\r\n .0-9Eé\u{feff}]{1,4}") {
        let mut text = CLEAN.to_owned();
        text.insert_str(offset, &insertion);
        if let Ok(file) = parse_payment_file(text.as_bytes(), &build_options(), &build_directory()) {
            prop_assert_eq!(file.transfers.len(), 3);
            let batch = file.build_batch(Hash([1; 32]), BankId::from_devnet_index(0), 9).unwrap();
            prop_assert_eq!(batch.validate(), Ok(()));
        }
    }
}
