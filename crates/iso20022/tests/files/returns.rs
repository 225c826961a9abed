//! pacs.004.

use meridel_iso20022::{FileFormat, Reason::*, StatusReport};

use crate::{
    PACS009, assert_rejected, build_envelope, get_document, list_payments, parse_xml, replace_first,
    select_texts,
};

const PACS004: &str = include_str!("../../samples/pacs004.xml");
const ORIGINAL_UETR: &str = "5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8";

fn build_header(message_type: &str) -> String {
    format!(
        "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><MsgDefIdr>{message_type}</MsgDefIdr></AppHdr>"
    )
}

#[test]
fn a_return_is_a_transfer_whose_identifiers_derive_from_the_original() {
    let instructed_agent = PACS004.lines().find(|line| line.contains("<InstdAgt>")).unwrap();
    for message in [
        PACS004.into(),
        PACS004.replace("001.09", "001.10").replace(ORIGINAL_UETR, &ORIGINAL_UETR.to_uppercase()),
        PACS004.replace(instructed_agent, "").replace("</GrpHdr>", &format!("{instructed_agent}</GrpHdr>")),
        build_envelope(&build_header("pacs.004.001.09"), PACS004),
        format!("<FedNowPaymentReturn>{}</FedNowPaymentReturn>", get_document(PACS004)),
    ] {
        let file = parse_xml(&message).unwrap();
        assert_eq!(
            (file.format, &*file.batch_id, list_payments(&file)),
            (FileFormat::Pacs004, "RETURN-0001", vec!["B001ZZT0 EUR 124500".into()])
        );
        assert_eq!(file.window.value_date, Some("2027-01-08".parse().unwrap()));
        assert_eq!(file.transfers[0].reference, Some(format!("RTN/{ORIGINAL_UETR}")));
        assert_eq!(file.transfers[0].uetr.unwrap().to_string(), "7457dfea-87ca-5f22-ab6e-3aa48973cd67");
        let report = StatusReport::from_pending(file.original, "").to_xml(0);
        assert_eq!(
            [select_texts(&report, "OrgnlUETR"), select_texts(&report, "OrgnlTxId")],
            [[ORIGINAL_UETR], ["RETURN-1"]]
        );
    }
    assert!(
        parse_xml(replace_first(PACS004, "<InstgAgt>", "<SttlmPrty>URGT</SttlmPrty><InstgAgt>"))
            .unwrap()
            .is_urgent
    );
}

#[test]
fn an_invalid_return_is_refused_with_its_cause() {
    let transaction = &PACS004[PACS004.find("<TxInf>").unwrap()..PACS004.find("</PmtRtr>").unwrap()];
    let total = "<TtlRtrdIntrBkSttlmAmt Ccy='EUR'>1250.00</TtlRtrdIntrBkSttlmAmt></GrpHdr>";
    for (old, new, reason, cause) in [
        ("OrgnlUETR>", "OrgnlTxId>", Malformed, "OrgnlUETR"),
        (ORIGINAL_UETR, "5b0e7c1a", Malformed, "not a UUID"),
        ("InstdAgt>", "CdtrAgt>", Malformed, "it has no InstdAgt"),
        ("RtrdIntrBkSttlmAmt", "IntrBkSttlmAmt", Malformed, "RtrdIntrBkSttlmAmt"),
        ("</PmtRtr>", &format!("{transaction}</PmtRtr>"), Malformed, "several TxInf"),
        (transaction, "", Malformed, "no transfer"),
        ("</PmtRtr>", "</PmtRtr><FICdtTrf/>", Malformed, "more than one message body"),
        ("</PmtRtr>", "<CdtTrfTxInf/></PmtRtr>", Malformed, "not a known element"),
        ("</TxInf>", "<SttlmTmReq/></TxInf>", Malformed, "not a known element"),
        ("001.09", "001.11", Malformed, "pacs.004.001.09 or .10"),
        (">1<", ">2<", WrongCount, "NbOfTxs"),
        ("</GrpHdr>", total, WrongSum, "TtlRtrdIntrBkSttlmAmt"),
        ("CLRG", "COVE", Other, "SttlmMtd"),
    ] {
        assert_rejected(parse_xml(PACS004.replace(old, new)), reason, cause);
    }
    assert_rejected(parse_xml(build_envelope(&build_header("pacs.008.001.08"), PACS004)), Other, "no return");
    let wrapped_payment = format!("<FedNowPaymentReturn>{}</FedNowPaymentReturn>", get_document(PACS009));
    assert_rejected(parse_xml(wrapped_payment), Malformed, "envelope_elements");
}
