//! The text of a CSV cell arrives as it was written, or the file is refused.

use meridel_iso20022::{PaymentFile, Reason, Rejection};
use proptest::prelude::*;

use crate::{assert_rejected, parse_xml};

/// Parses a file with `cell` as its reference, for each delimiter and each kind of end of a cell.
fn parse_reference_cell(cell: &str) -> Vec<Result<PaymentFile, Rejection>> {
    let parse = |delimiter, ending| {
        let rows =
            "creditor|currency|amount|batch_id|date|reference|uetr\n\n\"B002ZZT0\"|EUR|1|b|2027-01-08|";
        parse_xml(format!("{rows}{cell}{ending}").replace('|', delimiter))
    };
    [",", ";", "\t"]
        .into_iter()
        .flat_map(|delimiter| ["", "\r\n", "|\n", "|\"\"\n"].map(|ending| parse(delimiter, ending)))
        .collect()
}

#[test]
fn refuses_a_stray_quotation_mark_in_a_quoted_cell() {
    for cell in [
        r#""Order "Alpha" paid""#,
        r#""Alpha" order"#,
        r#""5" disk""#,
        r#""Order \"Alpha\"""#,
        r#"""Alpha"""#,
        r#""Alpha" ""#,
        r#""Alpha"""#,
        r#""Alpha"#,
        r#""Order "A"|B|C|D""#,
    ] {
        for result in parse_reference_cell(cell) {
            assert_rejected(
                result,
                Reason::Malformed,
                "row 3: a quotation mark is not closed at the end of column 6",
            );
        }
    }
}

#[test]
fn refuses_a_stray_quotation_mark_in_any_column() {
    let text = "creditor,currency,amount,batch_id,date\nB002ZZT0,EUR,125,b7,2027-01-08\n";
    for (old, new, cause) in [
        ("125", "\"12\"5", "end of column 3"),
        ("b7", "\"b\"7", "end of column 4"),
        ("amount", "\"amo\"unt", "end of column 3"),
    ] {
        let rejection = parse_xml(text.replace(old, new)).unwrap_err();
        // An earlier release may have paid this batch.
        assert_eq!(rejection.file.as_deref(), Some(&parse_xml(text).unwrap()));
        assert_rejected(Err(rejection), Reason::Malformed, cause);
    }
}

#[test]
fn keeps_quotation_marks_that_have_one_reading() {
    for (cell, expected) in [
        (r#""Order ""Älpha"" paid""#, r#"Order "Älpha" paid"#),
        (r#""""Alpha""""#, r#""Alpha""#),
        (r#"Order "Alpha" paid"#, r#"Order "Alpha" paid"#),
        (r#"5" disk"#, r#"5" disk"#),
        (r#"" Alpha "  "#, "Alpha"),
        ("\"two\nlines\"", "two\nlines"),
    ] {
        for result in parse_reference_cell(cell) {
            assert_eq!(result.unwrap().transfers[0].reference.as_deref(), Some(expected));
        }
    }
}

proptest! {
    #[test]
    fn a_cell_is_refused_or_decodes_to_its_text(text in "[a\"é ]{0,8}") {
        let get_reference = |file: PaymentFile| file.transfers[0].reference.clone().unwrap_or_default();
        for result in parse_reference_cell(&format!("\"{}\"", text.replace('"', "\"\""))) {
            prop_assert_eq!(get_reference(result.unwrap()), text.trim());
        }
        // Without doubling, the file is accepted only if its quotation marks happen to be doubled.
        if let Ok(file) = parse_reference_cell(&format!("\"{text}\"")).remove(0) {
            prop_assert_eq!(get_reference(file).replace('"', "\"\""), text.trim());
        }
    }
}
