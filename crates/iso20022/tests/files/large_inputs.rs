//! Files within the limits that need hours if one part is read again for each other part.

use std::{sync::mpsc, thread, time::Duration};

use meridel_iso20022::{PaymentFile, Reason, Rejection};

use crate::{PACS009, assert_rejected, insert_elements, parse_xml, replace_first};

/// Each file takes about a second.
const TIMEOUT: Duration = Duration::from_secs(120);

fn parse_with_timeout(text: String) -> Result<PaymentFile, Rejection> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(parse_xml(text)).ok());
    receiver.recv_timeout(TIMEOUT).expect("the parser has not returned")
}

#[test]
fn reads_the_group_header_once_for_all_times() {
    let times = format!("<SttlmTmReq>{}</SttlmTmReq>", "<FrTm>00:00:01</FrTm>".repeat(200_000));
    let message = insert_elements(&"<!---->".repeat(2_000_000), &times);
    let message = message.replace("<IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>", "");
    assert_eq!(parse_with_timeout(message).unwrap().window.value_date, None);
}

#[test]
fn refuses_a_long_namespace_declaration() {
    let suffix = "8".repeat(512);
    for message in [
        replace_first(PACS009, "pacs.009.001.0", &format!("pacs.009.001.{suffix}")),
        insert_elements("", &format!("<SplmtryData xmlns:p='urn:{suffix}'/>")),
        insert_elements("", &format!("<SplmtryData xmlns:p{suffix}='urn:a'/>")),
    ] {
        assert_rejected(parse_xml(message), Reason::TooLarge, "bytes in a namespace declaration");
    }
    assert!(parse_xml(insert_elements("", &format!("<SplmtryData note='{suffix}{suffix}'/>"))).is_ok());
}

#[test]
fn reads_the_csv_header_once_for_all_rows() {
    let header = format!("creditor,currency,amount,batch_id,date,\"{}\"\n", " \n".repeat(15_000_000));
    let text = header + &"B002ZZT0,EUR,1.00,b,2027-01-08,\n".repeat(10_000);
    assert_eq!(parse_with_timeout(text).unwrap().transfers.len(), 10_000);
}

#[test]
fn refuses_a_long_value_of_the_whole_batch() {
    for column in ["batch_id", "debtor"] {
        let first_row = format!("B002ZZT0,EUR,1.00,\"{}\"\n", "b\n".repeat(1_000));
        let text = format!("creditor,currency,amount,{column}\n{first_row}B002ZZT0,EUR,1.00,b\n");
        assert_rejected(parse_xml(text), Reason::Malformed, &format!("row 2: {column} has more than"));
    }
}

#[test]
fn bounds_the_lines_in_all_readings_of_quoted_cells() {
    let build_file = |line_count| {
        let row = format!(
            "B002ZZT0,EUR,1.00,b,2027-01-08,{}\"{}\"\n",
            "\"a,b\",".repeat(5),
            "\n".repeat(line_count)
        );
        format!("creditor,currency,amount,batch_id,date,a,b,c,d,e,f\n{row}")
    };
    assert_rejected(parse_xml(build_file(1_000)), Reason::Malformed, "\"a\"");
    assert_rejected(parse_xml(build_file(200_000)), Reason::TooLarge, "too many line breaks");
}

#[test]
fn refuses_more_different_times_than_any_valid_message_has() {
    let times = String::from_iter((0..100).map(|index| format!("<FrTm>09:00:00.{index:02}Z</FrTm>")));
    let message = insert_elements("", &format!("<SttlmTmReq>{times}</SttlmTmReq>"));
    assert_rejected(parse_xml(message), Reason::TooLarge, "100 different times");
}
