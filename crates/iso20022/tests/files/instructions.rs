//! Every element is read, known to be descriptive, or a cause of refusal.

use meridel_iso20022::Reason;

use crate::{
    PACS008, PACS009, assert_rejected, build_envelope, get_document, insert_elements, parse_xml,
    replace_first,
};

fn replace_settlement(content: &str) -> String {
    replace_first(PACS009, "<SttlmMtd>CLRG</SttlmMtd>", content)
}

fn build_csv(column_name: &str, cell: &str) -> String {
    format!("creditor;currency;amount;batch_id;date;{column_name}\nB002ZZT0;EUR;1;b;2027-01-08;{cell}\n")
}

#[test]
fn refuses_a_message_whose_money_moves_elsewhere() {
    let account = "<SttlmAcct><Id><Othr><Id>NOSTRO-1</Id></Othr></Id></SttlmAcct>";
    for method in ["INDA", "INGA", "CLRG"] {
        let method = format!("<SttlmMtd>{method}</SttlmMtd>");
        assert_eq!(parse_xml(replace_settlement(&method)), parse_xml(PACS009));
        assert_rejected(parse_xml(replace_settlement(&(method + account))), Reason::Other, "SttlmAcct");
    }
    let book_transfer = "<PmtTpInf><ClrChanl>BOOK</ClrChanl></PmtTpInf>";
    for (message, cause) in [
        (replace_settlement("<SttlmMtd>cove</SttlmMtd>"), "SttlmMtd is \"cove\""),
        (replace_settlement("<SttlmMtd>NETS</SttlmMtd>"), "SttlmMtd is \"NETS\""),
        (replace_settlement("<SttlmMtd>INDA</SttlmMtd><InstgRmbrsmntAgt/>"), "InstgRmbrsmntAgt"),
        (replace_settlement("<SttlmMtd>CLRG</SttlmMtd><ThrdRmbrsmntAgtAcct/>"), "ThrdRmbrsmntAgtAcct"),
        (insert_elements(book_transfer, ""), "ClrChanl is \"BOOK\""),
        (insert_elements("", book_transfer), "transaction 1: PmtTpInf/ClrChanl"),
        (insert_elements("", "<PmtSgntr><ILPV4>00</ILPV4></PmtSgntr>"), "cryptographic condition"),
        (build_envelope("<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>", PACS009), "a copy for information"),
        (build_envelope("<AppHdr><CpyDplct>CODU</CpyDplct></AppHdr>", PACS009), "a copy for information"),
    ] {
        assert_rejected(parse_xml(message), Reason::Other, cause);
    }
}

#[test]
fn refuses_an_unclassified_element_at_every_level() {
    let unknown = "<NotBfr>2030-01-01</NotBfr>";
    let message =
        insert_elements("<PmtTpInf></PmtTpInf>", "<SttlmTmReq></SttlmTmReq><AddtlDtTm></AddtlDtTm>");
    let message = build_envelope("<AppHdr></AppHdr>", &message);
    assert_eq!(parse_xml(&message), parse_xml(PACS009));
    for parent in
        "AppHdr Document FICdtTrf GrpHdr SttlmInf PmtTpInf CdtTrfTxInf PmtId SttlmTmReq AddtlDtTm".split(' ')
    {
        let end_tag = format!("</{parent}>");
        let changed = replace_first(&message, &end_tag, &format!("{unknown}{end_tag}"));
        assert_rejected(parse_xml(changed), Reason::Malformed, &format!("{parent}/NotBfr is not a known"));
    }
    for (element, cause) in [
        ("<RjctTm>09:00:00Z</RjctTm>", "CdtTrfTxInf/RjctTm is not a known"),
        ("<x:NotBfr xmlns:x='urn:other'/>", "NotBfr is not a known"),
        ("<SttlmTmReq xmlns='urn:other'/>", "not in the namespace"),
        ("<IntrBkSttlmDt xmlns=''>2030-01-01</IntrBkSttlmDt>", "not in the namespace"),
        ("<InstdAgt xmlns=''/>", "not in the namespace"),
    ] {
        assert_rejected(parse_xml(insert_elements("", element)), Reason::Malformed, cause);
    }
}

#[test]
fn urgent_priority_changes_nothing_else() {
    let mut expected = parse_xml(PACS009).unwrap();
    assert!(!std::mem::replace(&mut expected.is_urgent, true));
    assert_eq!(parse_xml(insert_elements("", "<SttlmPrty>URGT</SttlmPrty>")), Ok(expected));
}

#[test]
fn descriptive_elements_change_nothing() {
    let elements = "<PmtTpInf><SvcLvl><Cd>G004</Cd></SvcLvl><ClrChanl>RTGS</ClrChanl></PmtTpInf>\
        <SttlmPrty>HIGH</SttlmPrty><InstdAmt Ccy='USD'>9</InstdAmt><ChrgsInf><Amt Ccy='EUR'>1</Amt></ChrgsInf>\
        <UndrlygFICdtTrf><IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt></UndrlygFICdtTrf>\
        <SplmtryData><Envlp><Any/></Envlp></SplmtryData>";
    assert_eq!(parse_xml(insert_elements("<BtchBookg>true</BtchBookg>", elements)), parse_xml(PACS009));
}

#[test]
fn a_refused_instruction_still_identifies_the_batch() {
    let rejection = parse_xml(replace_settlement("<SttlmMtd>INDA</SttlmMtd><SttlmAcct/>")).unwrap_err();
    assert_eq!(rejection.file.as_deref(), Some(&parse_xml(PACS009).unwrap()));
}

#[test]
fn a_payment_id_is_the_first_identifier_that_is_no_placeholder() {
    let get_payment_id = |instruction_id: &str, transaction_id: &str| {
        let identifiers = format!("<InstrId>{instruction_id}</InstrId><TxId>{transaction_id}</TxId>");
        let file = parse_xml(replace_first(PACS009, "<InstrId>TREASURY-1</InstrId>", &identifiers)).unwrap();
        file.original.transactions[0].get_payment_id()
    };
    assert_eq!(get_payment_id("I-1", "T-1"), get_payment_id("I-2", "T-1"));
    assert_ne!(get_payment_id("I-1", "T-1"), get_payment_id("I-1", "T-2"));
    assert_eq!(get_payment_id("I-1", "NOTPROVIDED").unwrap(), "InstrId \"I-1\" with EndToEndId \"INV-1\"");
    assert_eq!(get_payment_id("NONREF", "Not provided"), None);
    let csv = build_csv("transaction_id", "T-1");
    assert_eq!(parse_xml(&csv).unwrap().original.transactions[0].get_payment_id(), get_payment_id("", "T-1"));
    assert_rejected(parse_xml(format!("{csv}B002ZZT0;EUR;1;;;T-1\n")), Reason::RepeatedIdentifier, "T-1");
    assert!(parse_xml(format!("{csv}B002ZZT0;EUR;2;;;T-1\n")).is_ok());
}

fn get_element<'a>(message: &'a str, name: &str) -> &'a str {
    let end_tag = format!("</{name}>");
    &message[message.find(&format!("<{name}>")).unwrap()..message.find(&end_tag).unwrap() + end_tag.len()]
}

#[test]
fn refuses_a_second_message_body() {
    let bodies = [get_element(PACS008, "FIToFICstmrCdtTrf"), get_element(PACS009, "FICdtTrf")];
    let early_body = bodies[1].replace("FICdtTrf>", "FinInstnCdtTrf>");
    for (message, body) in [
        (PACS008, bodies[1]),
        (PACS008, &early_body),
        (PACS009, bodies[0]),
        (PACS009, &early_body),
        (PACS009, "<FIToFICstmrCdtTrf><GrpHdr><NbOfTxs>9</NbOfTxs></GrpHdr></FIToFICstmrCdtTrf>"),
    ] {
        let message = replace_first(message, "</Document>", &format!("{body}</Document>"));
        assert_eq!(parse_xml(&message).unwrap_err().file, None);
        assert_rejected(parse_xml(message), Reason::Malformed, "Document has more than one message body");
    }
}

#[test]
fn refuses_a_transaction_outside_the_message_body() {
    let transaction = get_element(PACS009, "CdtTrfTxInf");
    for message in [
        build_envelope(transaction, PACS009),
        build_envelope(&format!("<Document>{}</Document>", get_element(PACS009, "FICdtTrf")), PACS009),
        replace_first(PACS009, "</Cdtr>", &format!("{transaction}</Cdtr>")),
        insert_elements("", &format!("<RmtInf>{transaction}</RmtInf>")),
    ] {
        assert_rejected(
            parse_xml(message),
            Reason::Malformed,
            "CdtTrfTxInf is not a child of the message body",
        );
    }
    let copy = format!("<SplmtryData><Envlp>{}</Envlp></SplmtryData>", get_document(PACS008));
    assert_eq!(parse_xml(insert_elements("", &copy)), parse_xml(PACS009));
}

#[test]
fn refuses_content_that_would_not_be_read() {
    let agent = "<InstdAgt><FinInstnId><BICFI>B002ZZT0</BICFI></FinInstnId></InstdAgt>";
    for (message, cause) in [
        (insert_elements("", "<SttlmTmReq>10:00:00</SttlmTmReq>"), "SttlmTmReq has the text \"10:00:00\""),
        (replace_settlement("COVE"), "SttlmInf has the text \"COVE\""),
        (replace_first(PACS009, "</GrpHdr>", "</GrpHdr><![CDATA[<CdtTrfTxInf/>]]>"), "FICdtTrf has the text"),
        (insert_elements(agent, "<CdtrAgt/><CdtrAgt/>"), "more than one CdtrAgt"),
        (insert_elements("", "<SttlmPrty><Cd>URGT</Cd></SttlmPrty>"), "SttlmPrty has a child element"),
    ] {
        assert_rejected(parse_xml(message), Reason::Malformed, cause);
    }
}
