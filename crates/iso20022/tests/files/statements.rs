use meridel_iso20022::{
    BusinessTimeZone,
    StatementFormat::{Camt053, Camt053v2, Csv},
    StatementHeader, StatementPage, format_notification, list_movements,
};
use meridel_types::{
    Batch, EntryBody,
    testing::{TEST_TIME_MS, TestConsortium},
};

use crate::{
    fixtures::{MARKUP_REFERENCE, build_entries, build_header, build_notification, write_statement},
    select_texts,
};

#[test]
fn camt053_reconciles_and_keeps_text_as_text() {
    let xml = write_statement(Camt053, build_header(), &build_entries()).unwrap();
    assert_eq!(select_texts(&xml, "Bal/Amt"), ["1000.00", "247.40"]);
    assert_eq!(select_texts(&xml, "Bal/CdtDbtInd"), ["CRDT", "DBIT"]);
    assert_eq!(select_texts(&xml, "Ntry/Amt"), ["1250.00", "0.05", "0.05", "3.00", "0.40"]);
    assert_eq!(select_texts(&xml, "Ntry/CdtDbtInd"), ["DBIT", "DBIT", "CRDT", "CRDT", "DBIT"]);
    assert_eq!(select_texts(&xml, "ClrSysRef"), ["0-0", "0-1", "0-1", "1-1"]);
    assert_eq!(select_texts(&xml, "Sum"), ["3.05", "1250.45"]);
    assert_eq!(select_texts(&xml, "ToDtTm"), ["2027-01-01T23:59:59+00:00"]);
    assert_eq!(select_texts(&xml, "Ustrd")[1], MARKUP_REFERENCE.replace('\u{7}', "\u{fffd}"));
    assert_eq!(xml, write_statement(Camt053, build_header(), &build_entries()).unwrap());
}

#[test]
fn camt053_has_the_optional_elements_that_importers_need() {
    let xml = write_statement(Camt053, build_header(), &build_entries()).unwrap();
    for path in ["NtryRef", "Ntry/AcctSvcrRef", "Refs/AcctSvcrRef"] {
        assert_eq!(select_texts(&xml, path), ["0-0", "0-1", "0-1-C", "1-1", "2"]);
    }
    assert_eq!(select_texts(&xml, "TxDtls/Amt"), select_texts(&xml, "Ntry/Amt"));
    assert_eq!(select_texts(&xml, "Dbtr/Pty/Nm"), ["B001ZZT0", "B001ZZT0", "B001ZZT0", "12345678"]);
    assert_eq!(
        select_texts(&xml, "Cdtr/Pty/Nm"),
        ["B002ZZT0", "B001ZZT0", "B001ZZT0", "B001ZZT0", "Meridel"]
    );
    assert_eq!(select_texts(&xml, "CdtrAcct/Id/Othr/Id")[0], "B002ZZT0-EUR");
    assert_eq!(
        select_texts(&xml, "CdtrAgt/FinInstnId/Othr/Id"),
        select_texts(&xml, "CdtrAgt/FinInstnId/BICFI")
    );
    assert_eq!(select_texts(&xml, "Svcr/FinInstnId/Othr/Id"), ["07070707"]);
    assert_eq!(select_texts(&xml, "Stmt/CreDtTm"), ["2027-01-02T00:00:00+00:00"]);
    assert_eq!(select_texts(&xml, "Bal/Dt/Dt"), ["2027-01-01"; 2]);
    assert_eq!(select_texts(&xml, "BookgDt/Dt"), ["2027-01-01"; 5]);
}

#[test]
fn version_2_has_the_same_entries_in_its_own_elements() {
    let [old, new] =
        [Camt053v2, Camt053].map(|format| write_statement(format, build_header(), &build_entries()).unwrap());
    assert!(old.contains("xsd:camt.053.001.02"));
    for (old_path, new_path) in [
        ("Bal/Amt", "Bal/Amt"),
        ("NtryRef", "NtryRef"),
        ("Ntry/Sts", "Ntry/Sts/Cd"),
        ("TxAmt/Amt", "TxDtls/Amt"),
        ("Dbtr/Nm", "Dbtr/Pty/Nm"),
        ("Cdtr/Nm", "Cdtr/Pty/Nm"),
    ] {
        assert_eq!(select_texts(&old, old_path), select_texts(&new, new_path));
    }
    assert_eq!(select_texts(&old, "AddtlTxInf")[0], format!("UETR {}", select_texts(&new, "UETR")[0]));
    assert!(["<UETR>", "<BICFI>", "<InstgAgt>"].iter().all(|tag| !old.contains(tag)));
}

#[test]
fn an_open_period_has_an_interim_balance_and_its_own_id() {
    let interim_header = StatementHeader { is_final: false, ..build_header() };
    let [closed, open] = [build_header(), interim_header.clone()]
        .map(|header| write_statement(Camt053, header, &build_entries()).unwrap());
    assert_eq!(select_texts(&closed, "CdOrPrtry/Cd"), ["OPBD", "CLBD"]);
    assert_eq!(select_texts(&open, "CdOrPrtry/Cd"), ["OPBD", "ITBD"]);
    assert_ne!(select_texts(&open, "Stmt/Id"), select_texts(&closed, "Stmt/Id"));
    let csv = write_statement(Csv, interim_header, &build_entries()).unwrap();
    assert!(csv.contains("\ninterim_balance,") && !csv.contains("closing_balance"), "{csv}");
}

#[test]
fn an_interim_statement_with_the_note_of_a_replacement_has_its_own_id() {
    let [plain, replacement] = [false, true].map(|is_replacement| {
        let header = StatementHeader { is_final: false, is_replacement, ..build_header() };
        write_statement(Camt053, header, &build_entries()).unwrap()
    });
    assert!(replacement.contains("REPLACEMENT"));
    assert_ne!(select_texts(&plain, "Stmt/Id"), select_texts(&replacement, "Stmt/Id"));
}

/// One id always has the same bytes, also across releases.
#[test]
fn a_closed_statement_and_its_single_page_have_the_bytes_of_0_5_0() {
    let statements = [Camt053, Camt053v2].map(|format| {
        [None, Some(1)].map(|number| {
            let page = StatementPage::from_options(format, number, None).unwrap();
            write_statement(format, StatementHeader { page, ..build_header() }, &build_entries()).unwrap()
        })
    });
    let digest = meridel_types::Hash::digest_parts(&[statements.concat().concat().as_bytes()]);
    assert_eq!(digest.to_string(), "034c51defbfa70fdfb1ef9263c7c7bb6343cb6239703f6c5fa503e16e4483aed");
}

#[test]
fn pages_have_each_entry_once_and_chain_their_balances() {
    for (format, pagination) in [(Camt053, "StmtPgntn"), (Camt053v2, "MsgPgntn")] {
        let write = |number: Option<u32>| {
            let page = StatementPage::from_options(format, number, number.map(|_| 2)).unwrap();
            write_statement(format, StatementHeader { page, ..build_header() }, &build_entries()).unwrap()
        };
        let (whole, pages) = (write(None), [1, 2, 3].map(Some).map(write));
        let select = |path: &str| pages.each_ref().map(|xml| select_texts(xml, path)).concat();
        assert_eq!(select("NtryRef"), select_texts(&whole, "NtryRef"));
        assert_eq!(select("CdOrPrtry/Cd"), ["OPBD", "CLBD"].repeat(3));
        let intermediate_counts = pages.each_ref().map(|xml| select_texts(xml, "SubTp/Cd").concat());
        assert_eq!(intermediate_counts, ["INTM", "INTMINTM", "INTM"]);
        assert_eq!(select("Bal/Amt"), ["1000.00", "250.05", "250.05", "247.00", "247.00", "247.40"]);
        assert_eq!(select("TtlNtries/NbOfNtries"), ["2", "2", "1"]);
        assert_eq!(select(&format!("{pagination}/PgNb")), ["1", "2", "3"]);
        assert_eq!(select("LastPgInd"), ["false", "false", "true"]);
        let ids = [select("Stmt/Id"), select_texts(&whole, "Stmt/Id")].concat();
        assert_eq!(std::collections::HashSet::<_>::from_iter(ids).len(), 4);
    }
}

#[test]
fn only_an_interim_balance_has_a_credit_line() {
    let write_with_limit = |is_final, credit_limit| {
        let header = StatementHeader { is_final, credit_limit, ..build_header() };
        write_statement(Camt053, header, &build_entries()).unwrap()
    };
    let limited = write_with_limit(false, 25_000);
    assert_eq!(select_texts(&limited, "CdtLine/Amt"), ["250.00"]);
    assert_eq!(select_texts(&limited, "CdtLine/Incl"), ["false"]);
    assert_ne!(select_texts(&limited, "Stmt/Id"), select_texts(&write_with_limit(false, 0), "Stmt/Id"));
    assert_eq!(write_with_limit(true, 25_000), write_with_limit(true, 0));
    assert!([0, u64::MAX].iter().all(|&limit| !write_with_limit(false, limit).contains("CdtLine")));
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
fn dates_and_times_are_those_of_the_business_time_zone() {
    for (zone, date, entry_time, start_time, last_time) in [
        ("Europe/Berlin", "2027-01-09", "2027-01-09T00:01:00+01:00", "00:00:00+01:00", "23:59:59+01:00"),
        ("Europe/Berlin", "2027-03-28", "2027-03-28T23:30:00+02:00", "00:00:00+01:00", "23:59:59+02:00"),
        (
            "America/Los_Angeles",
            "2027-01-09",
            "2027-01-09T23:00:00-08:00",
            "00:00:00-08:00",
            "23:59:59-08:00",
        ),
    ] {
        let (time_zone, day) = (zone.parse::<BusinessTimeZone>().unwrap(), date.parse().unwrap());
        let period_ms = time_zone.get_period_ms(day, day);
        let header =
            StatementHeader { start_ms: period_ms.start, end_ms: period_ms.end, time_zone, ..build_header() };
        let mut entries = build_entries();
        let time_ms = entry_time.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        entries.iter_mut().for_each(|entry| entry.time_ms = time_ms);
        for format in [Camt053, Camt053v2] {
            let xml = write_statement(format, header.clone(), &entries).unwrap();
            assert_eq!(select_texts(&xml, "ValDt/Dt"), [date; 5]);
            assert_eq!(select_texts(&xml, "BookgDt/Dt"), [date; 5]);
            assert_eq!(select_texts(&xml, "Bal/Dt/Dt"), [date; 2]);
            assert_eq!(select_texts(&xml, "TxDtTm"), [entry_time; 5]);
            assert_eq!(select_texts(&xml, "FrDtTm"), [format!("{date}T{start_time}")]);
            assert_eq!(select_texts(&xml, "ToDtTm"), [format!("{date}T{last_time}")]);
            assert_eq!(select_texts(&xml, "ElctrncSeqNb"), [day.0.to_string()]);
        }
        let (csv, (time, offset)) =
            (write_statement(Csv, header, &entries).unwrap(), entry_time.split_at(19));
        assert!(csv.contains(&format!("\ndebit,{time}.000{offset},")), "{csv}");
    }
    let csv = write_statement(Csv, build_header(), &[]).unwrap();
    assert!(csv.contains("\nopening_balance,2027-01-01T00:00:00.000Z,"), "{csv}");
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

#[test]
fn camt054_has_the_entries_of_the_statement_by_currency() {
    let statement = write_statement(Camt053, build_header(), &build_entries()).unwrap();
    let notification = build_notification();
    assert_eq!(select_texts(&notification, "Ntfctn/Acct/Ccy"), ["EUR", "JPY"]);
    let list_entries = |xml: &str| {
        Vec::from_iter(
            xml.split("<Ntry>").skip(1).map(|rest| rest.split("</Ntry>").next().unwrap().to_owned()),
        )
    };
    let (expected, entries) = (list_entries(&statement), list_entries(&notification));
    assert_eq!(entries[..entries.len() - 1], expected[1..]);
    let first_amount = select_texts(&statement, "Ntry/Amt")[0].replace('.', "");
    assert_eq!(select_texts(&notification, "Ntry/Amt").last().unwrap(), first_amount.trim_start_matches('0'));
}

#[test]
fn csv_escapes_a_formula_behind_invisible_characters() {
    let format_reference = |reference: &str| {
        let mut entries = build_entries();
        let EntryBody::Batch { batch, .. } = &mut entries[0].body else { unreachable!() };
        let mut content = Batch::clone(batch);
        content.transfers[0].reference = Some(reference.into());
        *batch = content.sign(&TestConsortium::new(4, 1).secrets[0].payment_key);
        let text = write_statement(Csv, build_header(), &entries).unwrap();
        csv::Reader::from_reader(text.as_bytes()).records().nth(1).unwrap().unwrap()[9].to_owned()
    };
    for prefix in ["\0", "\u{1}", "\u{1a}", "\u{7f}", "\u{ad}", "\u{200b}", "\u{202e}", "\u{feff}", " \0\"\0"]
    {
        for formula in ["=1+1", "+1", "-1", "@A1", "\u{ff1d}1+1"] {
            assert_eq!(format_reference(&format!("{prefix}{formula}")), format!("'{prefix}{formula}"));
            assert_eq!(format_reference(&format!("a;{prefix}{formula}")), format!("a;'{prefix}{formula}"));
        }
    }
    for text in ["\0Rent", "€-5", "é=1", "a\0=1", "\\=1"] {
        assert_eq!(format_reference(text), text);
    }
}

#[test]
fn camt054_has_the_exact_amount_of_a_credit_with_over_five_decimals() {
    let StatementHeader { chain_id, bank, time_zone, .. } = build_header();
    let movements = list_movements(bank, 1, &build_entries()[1]);
    let xml = format_notification(chain_id, bank, |_| Some(9), &time_zone, &movements).unwrap().unwrap();
    assert_eq!(select_texts(&xml, "Amt"), ["0.000000300"; 2]);
}
