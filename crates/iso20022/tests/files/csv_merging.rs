//! Two stray quotation marks make valid CSV, in which one cell holds the cells between them.

use std::sync::LazyLock;

use meridel_iso20022::{Directory, ParseOptions, PaymentFile, Reason, Rejection, parse_payment_file};
use proptest::{prelude::*, sample::select, test_runner::RngSeed};

use crate::{assert_rejected, build_directory};

const COLUMNS: [&str; 8] =
    ["creditor", "currency", "amount", "reference", "note", "value_date", "uetr", "atomic"];
const DELIMITERS: &[&str] = &[",", ";", "\t"];
const CAUSE: &str = "a quotation mark is not closed";
static DIRECTORIES: LazyLock<[Directory; 2]> =
    LazyLock::new(|| [Directory::without_ledger(), build_directory()]);

/// Returns the results of a dry run and of a submission.
fn parse_csv(text: &str) -> [Result<PaymentFile, Rejection>; 2] {
    let options = ParseOptions {
        batch_id: Some("b".into()),
        date: "2027-01-08".parse().ok(),
        ignored_columns: vec!["note".into(), "fee".into()],
        ..ParseOptions::default()
    };
    DIRECTORIES.each_ref().map(|directory| parse_payment_file(text.as_bytes(), &options, directory))
}

/// Ways to write a table that must not change its batch.
#[derive(Clone, Copy, Debug)]
struct Style {
    is_lowercase: bool,
    pads_amount: bool,
    pads_codes: bool,
    omits_last_blank_cells: bool,
}

fn generate_style() -> impl Strategy<Value = Style> {
    any::<[bool; 4]>().prop_map(|[is_lowercase, pads_amount, pads_codes, omits_last_blank_cells]| Style {
        is_lowercase,
        pads_amount,
        pads_codes,
        omits_last_blank_cells,
    })
}

/// Row `n` pays `n + 1` USD to bank `n + 2`. `texts` holds each row's reference and note, as written.
fn build_csv(columns: &[&str], delimiter: &str, style: Style, texts: &[(&str, &str)]) -> String {
    let format_code = |code: &str| {
        " ".repeat(style.pads_codes.into())
            + &if style.is_lowercase { code.to_lowercase() } else { code.into() }
    };
    let mut lines = vec![columns.join(delimiter)];
    for (index, &(reference, note)) in texts.iter().enumerate() {
        let cells = columns.iter().map(|&column| match column {
            "creditor" => format_code(&format!("B00{}ZZT0", index + 2)),
            "currency" => format_code("USD"),
            "amount" => format!("{}{}.00", " ".repeat(style.pads_amount.into()), index + 1),
            "value_date" => "2027-01-11".into(),
            "reference" => reference.into(),
            "note" => note.into(),
            _ => String::new(),
        });
        let line = Vec::from_iter(cells).join(delimiter);
        lines.push(if style.omits_last_blank_cells { line.trim_end_matches(delimiter).into() } else { line });
    }
    lines.join("\n") + "\n"
}

fn generate_columns() -> impl Strategy<Value = Vec<&'static str>> {
    (4..=COLUMNS.len()).prop_map(|count| COLUMNS[..count].to_vec()).prop_shuffle()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: ProptestConfig::default().cases.max(5000),
        rng_seed: RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn stray_quotation_marks_change_no_payment(
        columns in generate_columns(),
        delimiter in select(DELIMITERS),
        style in generate_style(),
        texts in prop::collection::vec(
            prop::array::uniform2(select(&["\"", "\"Rent", "Monitor 27\"", "Rent", "Fees", "", ""])),
            1..6,
        ),
    ) {
        let text =
            build_csv(&columns, delimiter, style, &Vec::from_iter(texts.iter().map(|&pair| pair.into())));
        let clean_text = build_csv(&columns, delimiter, style, &vec![("", ""); texts.len()]);
        for (result, expected) in std::iter::zip(parse_csv(&text), parse_csv(&clean_text)) {
            let (Ok(mut file), expected) = (result, expected.unwrap()) else { continue };
            file.transfers.iter_mut().for_each(|transfer| transfer.reference = None);
            prop_assert_eq!((file.transfers, file.window), (expected.transfers, expected.window), "{}", text);
        }
    }

    #[test]
    fn keeps_a_reference_with_several_lines(
        columns in generate_columns(),
        delimiter in select(DELIMITERS),
        style in generate_style(),
        lines in prop::collection::vec(
            select(&[
                "Smith| John", "Main Road| Leeds| UK| LS1", "Invoices 17| 18| 19| 20| 21", "Miete 12|50",
                "DEUTDEFF", "EUR", "1250.00", "Ann| Bob| Carl| Dan", "Monitor 27\"", "", "FEBRUARY",
                "FEBRUARY| 2027", "Via Verdi| 17", "4711",
            ]),
            2..5,
        ),
    ) {
        let reference = lines.join("\n").replace('|', delimiter);
        let cell = format!("\"{}\"", reference.replace('"', "\"\""));
        let text = build_csv(&columns, delimiter, style, &[(&cell, "Rent"), (&cell, "")]);
        for result in parse_csv(&text) {
            let references = result.map(|file| Vec::from_iter(file.transfers.into_iter().map(|transfer| {
                transfer.reference.unwrap_or_default()
            })));
            prop_assert_eq!(references, Ok(vec![reference.trim().to_owned(); 2]), "{}", text);
        }
    }
}

#[test]
fn refuses_merged_rows_even_if_one_is_invalid() {
    for text in [
        "creditor|reference|currency|amount\nB002ZZT0|\"|EUR|2.00\nB003ZZT0|\"|EUR|9000.00\n",
        "creditor|reference|currency|amount\nB002ZZT0|\"Rent\nB003ZZT0|27\"|EUR|9000.00\n",
        "creditor|reference|currency|amount\n37040044|\"|eur|2\n\n021000021|\"|eur|9000\n",
        "creditor|reference|currency|amount\nB002ZZT0|\"|EURO|#####\nB003ZZT0|\"|EUR|9000.00\n",
        "creditor|currency|reference|amount\nB002ZZT0|EUR|\"|2.00\nTotal||\"|9000.00\n",
        "creditor|currency|reference|amount\nB002ZZT0|EUR|\"|    2.00\nTotal||\"| 9000.00\n",
        "creditor|reference|currency|amount\nb002zzt0|\"|eur|    2.00\nb003zzt0|\"|eur| 9000.00\n",
        "creditor|currency|amount|reference\nB002ZZT0|EUR|2.00|\"\n||9000.00|\"\n",
        "reference| creditor| currency| amount\n\"| B002ZZT0| EUR| 2.00\n\"| B003ZZT0| EUR| 9000.00\n",
        "creditor|note|currency|reference|amount\nB002ZZT0|\"|EUR|Rent|2.00\nB003ZZT0|\"|EUR|\"Invoice\nOrder\"|9000.00\n",
        "currency|amount|reference|creditor|fee\nEUR|2.00|\"a\nb\"|B002ZZT0|\"\nEUR|9000.00||B003ZZT0|\"\n",
        "creditor|currency|amount|\"memo\nB002ZZT0|EUR|2.00|27\"\nB003ZZT0|EUR|9000.00|\n",
    ] {
        for result in DELIMITERS.iter().flat_map(|delimiter| parse_csv(&text.replace('|', delimiter))) {
            assert_rejected(result, Reason::Malformed, CAUSE);
        }
    }
}

#[test]
fn refuses_a_transfer_inside_a_title() {
    for result in parse_csv("\"Title\nB002ZZT0,EUR,2.00,27\"\ncreditor,currency,amount\nB003ZZT0,EUR,3.00\n")
    {
        assert_rejected(result, Reason::Malformed, "a transfer is above the header");
    }
}

#[test]
fn refuses_merged_cells_only_if_the_row_has_two_readings() {
    let parse_row = |row| parse_csv(&format!("creditor,currency,reference,note,amount,fee\n{row}\n"));
    for result in parse_row("B002ZZT0,USD,\",\",100.00,5.00") {
        assert_rejected(result, Reason::Malformed, CAUSE);
    }
    for row in ["B002ZZT0,USD,\"Smith, John\",Rent,100.00", "B002ZZT0,USD,\"Smith, John\",17,100.00,"] {
        for result in parse_row(row) {
            assert_eq!(result.unwrap().transfers[0].amount, 10_000);
        }
    }
}

#[test]
fn ditto_marks_in_three_columns_change_no_payment() {
    let mut accepted_count = 0;
    for (delimiter, text_index) in
        DELIMITERS.iter().flat_map(|delimiter| (0..4).map(move |index| (delimiter, index)))
    {
        for marks in 0..1 << 9 {
            let build_line = |mut cells: Vec<&str>, texts: [&'static str; 3]| {
                cells.splice(text_index..text_index, texts);
                cells.join(delimiter) + "\n"
            };
            let mut text = build_line(COLUMNS[..3].into(), ["reference", "note", "fee"]);
            for (row, (creditor, amount)) in
                [("B002ZZT0", "2.00"), ("B003ZZT0", "90.00"), ("B004ZZT0", "7.00")].into_iter().enumerate()
            {
                let texts = [0, 1, 2].map(|column| ["Rent", "\""][marks >> (3 * row + column) & 1]);
                text += &build_line(vec![creditor, "USD", amount], texts);
            }
            for file in parse_csv(&text).into_iter().flatten() {
                assert!(file.transfers.iter().map(|transfer| transfer.amount).eq([200, 9000, 700]), "{text}");
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count >= 24, "a file without a quotation mark is refused");
}

#[test]
fn number_before_a_tab_hides_no_merged_rows() {
    let text = "reference|note|fee|creditor|currency|amount\n\"5|\"|\"|B002ZZT0|USD|2.00\nRent|\"|Rent|B003ZZT0|USD|90.00\n";
    for result in parse_csv(&text.replace('|', "\t")) {
        assert_rejected(result, Reason::Malformed, CAUSE);
    }
}
