//! The instructions, encodings and conventions of payment files, and statements, on a running cluster.

use std::{fs, path::Path};

use meridel_types::EntryBody;

use super::{
    bank::{Bank, call_gateway},
    message::{Answer, parse_status_report},
};
use crate::harness::{OPENING_BALANCE, PROGRAM};

/// 2027-01-08T12:00:00Z, inside the times of the samples.
const START_MS: u64 = 1_799_409_600_000;
const T2: &str = include_str!("../../../../iso20022/samples/t2-pacs009.xml");
const CBPR_PLUS: &str = include_str!("../../../../iso20022/samples/cbpr-plus-pacs009-cover.xml");

/// Returns the sample with the members' own BICs, since a devnet has no aliases.
fn build_t2_message(number: u64) -> String {
    let message = T2.replace("ZZT0MCA", "ZZT0XXX").replace("ZZT0500", "ZZT0XXX");
    message.replace("-0001<", &format!("-{number}<")).replace("60c5e7a24b18", &format!("{number:012}"))
}

fn build_csv(batch_id: &str, reference: &[u8]) -> Vec<u8> {
    let text = format!(
        "batch_id;date;creditor;currency;amount;reference\r\n{batch_id};2027-01-08;B002ZZT0;EUR;1,00;"
    );
    [text.as_bytes(), reference].concat()
}

#[test]
fn files_settle_as_written_or_are_refused() {
    let bank = Bank::create(Path::new(PROGRAM), START_MS);
    let gateway = bank.start_gateway(0).unwrap();
    let post_file = |query: &str, content_type: &str, bytes: &[u8]| {
        let url = format!("{}/v1/payments?format=pacs002{query}", gateway.url);
        let (_, report) = call_gateway(&url, Some((content_type, bytes))).unwrap();
        match parse_status_report(&report, 1).expect(&report).remove(0) {
            Answer::Settled { .. } => "ACSC".to_owned(),
            Answer::Rejected(code) => code,
            answer => panic!("{answer:?}: {report}"),
        }
    };
    let with_account = "INDA</SttlmMtd><SttlmAcct><Id><Othr><Id>1</Id></Othr></Id></SttlmAcct>";
    for (message, expected) in [
        (build_t2_message(1), "ACSC"),
        (build_t2_message(2), "ACSC"),
        (CBPR_PLUS.replace("INDA</SttlmMtd>", with_account), "NARR"),
        (CBPR_PLUS.replace("COV-0001", "COV-0002"), "ACSC"),
        (build_t2_message(3).replace("17:45", "12:45"), "TM01"),
    ] {
        assert_eq!(post_file("", "application/xml", message.as_bytes()), expected, "{message}");
    }
    let with_column =
        b"batch_id,date,creditor,currency,amount,status\nstatus,2027-01-08,B002ZZT0,EUR,1.00,ok\n";
    for (query, content_type, bytes, expected) in [
        ("", "text/csv; charset=\"windows-1252\"", build_csv("a", b"M\xfcller"), "ACSC"),
        ("", "text/csv; charset=ISO-8859-1", build_csv("b", "Müller".as_bytes()), "FF01"),
        ("", "text/csv", build_csv("c", b"M\xfcller"), "FF01"),
        ("", "text/csv", with_column.into(), "FF01"),
        ("&ignore_columns=status", "text/csv", with_column.into(), "ACSC"),
    ] {
        assert_eq!(post_file(query, content_type, &bytes), expected, "{content_type}{query}");
    }
    fs::write(bank.get_path("latin2.csv"), build_csv("d", b"\xa3\xf3d\xbc")).unwrap();
    bank.run_json("submit --config client.toml --encoding iso-8859-2 latin2.csv");

    let (entries, balance) = bank.read_history();
    let references = entries.iter().filter_map(|entry| match &entry.body {
        EntryBody::Batch { batch, .. } => {
            Some(batch.transfers.first()?.reference.as_deref().unwrap_or_default())
        }
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(references),
        ["NOTPROVIDED", "NOTPROVIDED", "CUSTOMER-0001", "Müller", "", "Łódź"]
    );
    assert_eq!(OPENING_BALANCE - balance, 2 * 500_000 + 77_700 + 3 * 100);

    let get_statement =
        |date| call_gateway(&format!("{}/v1/statement?currency=EUR&from={date}", gateway.url), None).unwrap();
    let (yesterday, today) = (get_statement("2027-01-07").1, get_statement("2027-01-08").1);
    assert!(yesterday.contains("CLBD") && !yesterday.contains("ITBD"), "{yesterday}");
    assert!(today.contains("ITBD") && !today.contains("CLBD") && today.contains("Łódź"), "{today}");
    assert_eq!(get_statement("2027-01-09").0, 400);
}
