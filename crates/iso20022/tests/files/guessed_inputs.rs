//! Test BICs, and dates without a business time zone.

use meridel_iso20022::{Directory, ParseOptions, Reason, parse_payment_file};
use meridel_types::{DAY_MS, Date, testing::TestConsortium};

use crate::{PACS009, assert_rejected, build_envelope, get_document};

/// `signer` replaces bank 0. Bank 1 has a test BIC as its id, and another as its alias.
fn build_directory(signer: &str) -> Directory {
    let mut genesis = (*TestConsortium::new(4, 1).genesis).clone();
    genesis.members[0].bank = signer.parse().unwrap();
    genesis.members[1].aliases = vec!["CCCCGB20".into()];
    Directory::from_genesis(&genesis, signer.parse().unwrap())
}

#[test]
fn test_bic_of_no_member_marks_a_test_on_a_live_ledger() {
    let parse = |signer: &str, message: &str, accepts_test_messages| {
        let options = ParseOptions { accepts_test_messages, ..ParseOptions::default() };
        parse_payment_file(message.replace("B001ZZT0", signer).as_bytes(), &options, &build_directory(signer))
    };
    let add_address = |address: &str| {
        build_envelope(
            &format!("<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'>{address}</AppHdr>"),
            PACS009,
        )
    };
    let add_header = |name: &str, bic: &str| {
        add_address(&format!("<{name}><FIId><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></FIId></{name}>"))
    };
    let add_sender = |sender: &str| {
        let header = format!("<Header><Message><Sender>{sender}</Sender></Message></Header>");
        format!("<DataPDU>{header}<Body>{}</Body></DataPDU>", get_document(PACS009))
    };
    for message in [
        add_header("Fr", "AAAADEF0"),
        add_header("To", "bbbbfrp0xxx"),
        add_header("Fr", "AAAADEF0500"),
        add_header("Fr", "<!--x-->AAAADEF0"),
        add_header("Fr", "AAAA<!--x--><![CDATA[DEF]]>&#48;"),
        add_address("<From><Type>BIC</Type><Id>AAAADEF0</Id></From>"),
        add_address("<From><Type>DN</Type><Id>o=aaaadef0,o=swift</Id></From>"),
        add_sender("<BIC12>AAAADEF0AXXX</BIC12>"),
        add_sender("<DN>ou=xxx,o=aaaadef0,o=swift</DN>"),
    ] {
        assert_rejected(parse("AAAADEFF", &message, false), Reason::Other, "is a test");
        assert!(parse("AAAADEFF", &message, true).unwrap().test_marker.is_some());
        parse("AAAADEF0", &message, false).unwrap();
    }
    for bic in ["AAAADEFF", "B002ZZT0", "CCCCGB20", "12345670"] {
        parse("AAAADEFF", &add_header("Fr", bic), false).unwrap();
    }
    for content in [
        "<FIId><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId><BrnchId><Id>BRANCH10</Id></BrnchId></FIId>",
        "<FIId><FinInstnId><Othr><Id>BRANCH00042</Id></Othr></FinInstnId></FIId>",
        "<Type>NAME</Type><Id>BRANCH10</Id>",
    ] {
        parse("AAAADEFF", &add_address(&format!("<Fr>{content}</Fr>")), false).unwrap();
    }
}

#[test]
fn value_date_needs_a_zone_if_the_host_or_the_bic_gives_it_another_answer() {
    let date: Date = "2027-01-08".parse().unwrap();
    let file = format!("creditor,currency,amount,batch_id,date,value_date\nB002ZZT0,EUR,1,a,{date},{date}\n");
    // Whether it is refused 12 hours before, and 1, 12, 20, 25 and 36 hours after 00:00 UTC.
    for (signer, host_zone, zone, expected) in [
        ("AAAADEFF", None, None, [false; 6]),
        ("AAAADEFF", Some("America/New_York"), None, [true, true, false, false, true, false]),
        ("AAAAUS33", None, None, [true, true, false, false, true, false]),
        ("AAAAJPJT", Some("Asia/Tokyo"), None, [false, false, false, true, false, false]),
        ("AAAAJPJT", Some("UTC"), None, [false, false, false, true, false, false]),
        ("AAAANZ22", None, None, [false, false, true, true, false, false]),
        ("AAAAJPJT", Some("UTC"), Some("UTC"), [false; 6]),
        ("AAAAUS33", Some("America/New_York"), Some("UTC"), [false; 6]),
    ] {
        let options = ParseOptions {
            host_time_zone: host_zone.map(|name: &str| name.parse().unwrap()),
            business_time_zone: zone.map(|name: &str| name.parse().unwrap()).unwrap_or_default(),
            ..ParseOptions::default()
        };
        let file = parse_payment_file(file.as_bytes(), &options, &build_directory(signer)).unwrap();
        let is_refused = |hour: i64| {
            let time_ms = date.get_start_ms().saturating_add_signed(hour * (DAY_MS / 24) as i64);
            file.zone_readings.check_window(&file.window, time_ms).is_err()
        };
        assert_eq!([-12, 1, 12, 20, 25, 36].map(is_refused), expected, "{signer} {host_zone:?}");
    }
}

#[test]
fn known_issue_a_european_bank_without_a_zone_settles_after_its_value_date() {
    let date: Date = "2027-01-08".parse().unwrap();
    let file = format!("creditor,currency,amount,batch_id,date,value_date\nB002ZZT0,EUR,1,a,{date},{date}\n");
    let options = ParseOptions { host_time_zone: Some("UTC".parse().unwrap()), ..ParseOptions::default() };
    let file = parse_payment_file(file.as_bytes(), &options, &build_directory("AAAADEFF")).unwrap();
    // 00:30 of the next day in Berlin.
    let time_ms = date.get_start_ms() + DAY_MS - 1_800_000;
    assert!(
        time_ms <= file.window.get_latest_ms()
            && file.zone_readings.check_window(&file.window, time_ms).is_ok(),
        "the known issue is fixed if the file is refused"
    );
}
