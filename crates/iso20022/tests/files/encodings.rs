//! A reference arrives as it was written, or the file is refused.

use meridel_iso20022::{
    Directory, ParseOptions, PaymentFile, Reason, Rejection, TextEncoding, parse_payment_file,
};

use crate::{PACS009, assert_rejected, replace_first};

fn parse_encoded(text: &str, actual: &str, label: Option<&str>) -> Result<PaymentFile, Rejection> {
    let bytes = match actual {
        "utf-16be" => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        _ => encoding_rs::Encoding::for_label(actual.as_bytes()).unwrap().encode(text).0,
    };
    let options =
        ParseOptions { encoding: label.map(|label| label.parse().unwrap()), ..ParseOptions::default() };
    parse_payment_file(&bytes, &options, &Directory::without_ledger())
}

fn build_csv(reference: &str) -> String {
    format!("creditor;currency;amount;batch_id;date;reference\r\nB002ZZT0;EUR;1;b;2027-01-08;{reference}\r\n")
}

fn build_xml(reference: &str, declaration: &str) -> String {
    replace_first(&replace_first(PACS009, "INV-1", reference), "UTF-8", declaration)
}

#[test]
fn the_stated_encoding_is_used() {
    for (reference, encoding) in [
        ("Müller 5 €", "windows-1252"),
        ("Müller 5 €", "ISO-8859-15"),
        ("Łódź", "windows-1250"),
        ("請求書", "Shift_JIS"),
        ("Müller 請求書", "utf-16be"),
        ("Müller 請求書", "UTF-8"),
    ] {
        for (text, label) in [
            (build_csv(reference), Some(encoding)),
            (build_xml(reference, encoding), None),
            (build_xml(reference, "KOI8-R"), Some(encoding)),
        ] {
            let file = parse_encoded(&text, encoding, label).unwrap();
            assert_eq!(file.transfers[0].reference.as_deref(), Some(reference), "{encoding}");
        }
    }
    let file = parse_encoded(&format!("\u{feff}{}", build_csv("Müller")), "utf-8", Some("latin1")).unwrap();
    assert_eq!(file.transfers[0].reference.as_deref(), Some("Müller"));
}

#[test]
fn a_wrong_encoding_is_refused() {
    for (text, actual, label, cause) in [
        (build_csv("Müller"), "utf-8", Some("ISO-8859-1"), "also valid UTF-8"),
        (build_xml("Müller", "UTF-8"), "utf-8", Some("ISO-8859-1"), "also valid UTF-8"),
        (build_xml("Müller", "ISO-8859-1"), "utf-8", None, "also valid UTF-8"),
        (build_csv("Müller"), "windows-1252", None, "--encoding"),
        (build_csv("Müller"), "windows-1252", Some("us-ascii"), "line 2 is not valid"),
        (build_xml("Müller", "ISO-8859-1"), "windows-1252", Some("utf-8"), "is not valid UTF-8"),
    ] {
        assert_rejected(parse_encoded(&text, actual, label), Reason::Malformed, cause);
    }
    assert!("utf-7".parse::<TextEncoding>().unwrap_err().message.contains("\"utf-7\" is not supported"));
}
