//! Only a live instruction is paid: no test, advice, report or copy.

use meridel_iso20022::{Directory, ParseOptions, PaymentFile, Reason, Rejection, parse_payment_file};

use crate::{
    PACS009, assert_rejected, build_envelope, get_document, insert_elements, parse_xml, replace_first,
};

fn parse_with_options(text: &str, options: &ParseOptions) -> Result<PaymentFile, Rejection> {
    parse_payment_file(text.as_bytes(), options, &Directory::without_ledger())
}

fn add_header(fields: &str) -> String {
    build_envelope(&format!("<AppHdr>{fields}</AppHdr>"), PACS009)
}

fn build_data_unit(header: &str) -> String {
    format!(
        "<DataPDU xmlns='urn:swift:saa:xsd:saa.2.0'><Revision>2.0.15</Revision><Header>{header}</Header>\
         <Body>{}</Body></DataPDU>",
        get_document(PACS009)
    )
}

fn build_alliance_message(fields: &str) -> String {
    build_data_unit(&format!("<Message>{fields}</Message>"))
}

/// The refusal must name the batch, so that a file which an earlier release has paid is still a retry.
#[track_caller]
fn assert_refused_with_batch(message: &str, reason: Reason, cause: &str) {
    assert_rejected(parse_xml(message), reason, cause);
    assert_eq!(parse_xml(message).unwrap_err().file.as_deref(), Some(&parse_xml(PACS009).unwrap()));
}

#[test]
fn only_a_test_ledger_accepts_a_test_message() {
    let options = ParseOptions { accepts_test_messages: true, ..ParseOptions::default() };
    for (message, marker) in [
        (add_header("<BizSvc>TEST</BizSvc>"), "AppHdr/BizSvc is \"TEST\""),
        (add_header("<BizSvc> te<!-- -->st\n</BizSvc>"), "AppHdr/BizSvc is \"test\""),
        (
            add_header("<BizSvc>PROD</BizSvc><BizSvc xmlns='urn:x'>rtgs.uat2</BizSvc>"),
            "AppHdr/BizSvc is \"rtgs.uat2\"",
        ),
        (add_header("<SvcName>swift.finplus!pf</SvcName>"), "AppHdr/SvcName is \"swift.finplus!pf\""),
        (add_header("<MktPrctc><Regy>r</Regy><Id>test.01</Id></MktPrctc>"), "MktPrctc/Id is \"test.01\""),
        (
            build_alliance_message("<NetworkInfo><Service>swift.finplus!pc</Service></NetworkInfo>"),
            "NetworkInfo/Service is \"swift.finplus!pc\"",
        ),
        (
            insert_elements("", "<PmtTpInf><LclInstrm><Prtry>TEST</Prtry></LclInstrm></PmtTpInf>"),
            "PmtTpInf/LclInstrm is \"TEST\"",
        ),
    ] {
        assert_refused_with_batch(&message, Reason::Other, &format!("{marker}, so the message is a test"));
        let expected = PaymentFile { test_marker: Some(marker.into()), ..parse_xml(PACS009).unwrap() };
        assert_eq!(parse_with_options(&message, &options), Ok(expected));
    }
}

#[test]
fn no_option_accepts_a_report_a_copy_or_an_advice() {
    let document = get_document(PACS009);
    let envelope_elements =
        ["TransmissionReport", "HistoryReport", "Fault", "Signature"].map(String::from).into();
    let options = ParseOptions { accepts_test_messages: true, envelope_elements, ..ParseOptions::default() };
    for (message, cause) in [
        (build_data_unit("<TransmissionReport><Message/></TransmissionReport>"), "Header/TransmissionReport"),
        (build_data_unit("<Message/><HistoryReport/>"), "Header/HistoryReport"),
        (build_alliance_message("<SubFormat>Output</SubFormat>"), "SubFormat is \"Output\""),
        (
            build_alliance_message("<InterfaceInfo><MessageContext>Copy</MessageContext></InterfaceInfo>"),
            "a copy",
        ),
        (build_alliance_message("<MessageIdentifier>xsys.002.001.01</MessageIdentifier>"), "only quotes"),
        (
            format!("<Envelope><Body><Fault><detail>{document}</detail></Fault></Body></Envelope>"),
            "Body/Fault",
        ),
        (format!("<Envelope><Signature>{document}</Signature></Envelope>"), "only quotes"),
        (add_header("<MsgDefIdr>camt.056.001.08</MsgDefIdr>"), "only quotes"),
        (add_header("<MsgDefIdr>pacs.009.001.08ADV</MsgDefIdr>"), "an advice"),
        (add_header("<BizSvc>swift.cbprplus.adv.02</BizSvc>"), "an advice"),
        (
            insert_elements("", "<InstrForNxtAgt><InstrInf>/REJT/59</InstrInf></InstrForNxtAgt>"),
            "the rejection",
        ),
    ] {
        assert_refused_with_batch(&message, Reason::Other, cause);
        assert_rejected(parse_with_options(&message, &options), Reason::Other, cause);
    }
}

#[test]
fn an_unknown_envelope_is_refused_until_it_is_declared() {
    let document = get_document(PACS009);
    for (message, name) in [
        (format!("<Acknowledgement>{document}</Acknowledgement>"), "Acknowledgement"),
        (format!("<Envelope><OriginalMessage>{document}</OriginalMessage></Envelope>"), "OriginalMessage"),
        (format!("<Envelope>{document}<Status>NACK</Status></Envelope>"), "Status"),
        (format!("<Envelope mode='test'>{document}</Envelope>"), "mode"),
        (format!("<Result/>{document}"), "Result"),
        (build_alliance_message("<NetworkInfo><IsRetrieved>true</IsRetrieved></NetworkInfo>"), "IsRetrieved"),
    ] {
        assert_refused_with_batch(&message, Reason::Malformed, name);
        let options = ParseOptions { envelope_elements: vec![name.into()], ..ParseOptions::default() };
        assert_eq!(parse_with_options(&message, &options), parse_xml(PACS009));
    }
    let options = ParseOptions { envelope_elements: vec!["NotBfr".into()], ..ParseOptions::default() };
    assert_rejected(
        parse_with_options(&add_header("<NotBfr/>"), &options),
        Reason::Malformed,
        "AppHdr/NotBfr",
    );
}

#[test]
fn a_document_inside_a_header_or_another_message_is_a_quotation() {
    let document = get_document(PACS009);
    let envelope_elements = ["AppHdr", "Rltd", "Document", "Notice"].map(String::from).into();
    let options = ParseOptions { envelope_elements, ..ParseOptions::default() };
    for message in [
        format!("<Envelope><AppHdr><Rltd>{document}</Rltd></AppHdr></Envelope>"),
        format!("<AppHdr><Sgntr>{document}</Sgntr></AppHdr>"),
        format!("<Document xmlns='urn:swift:xsd:xsys.011.001.01'><Body>{document}</Body></Document>"),
        format!("<Envelope><Document xmlns='urn:swift:xsd:$xsys.011.001.01'/>{document}</Envelope>"),
        format!("<Message xmlns='urn:iso:std:iso:20022:tech:xsd:admi.002.001.01'>{document}</Message>"),
    ] {
        assert_refused_with_batch(&message, Reason::Other, "only quotes");
        assert_rejected(parse_with_options(&message, &options), Reason::Other, "only quotes");
    }
}

#[test]
fn an_attribute_in_a_namespace_is_checked_like_any_other() {
    let namespaces = "xmlns:hub='urn:hub' xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance'";
    let wrap = |attributes| format!("<Message {namespaces} {attributes}>{}</Message>", get_document(PACS009));
    for (attribute, name) in [("hub:mode='TEST'", "mode"), ("xsi:type='hub:Report'", "Report")] {
        assert_refused_with_batch(&wrap(attribute), Reason::Malformed, name);
        let options = ParseOptions { envelope_elements: vec![name.into()], ..ParseOptions::default() };
        assert_eq!(parse_with_options(&wrap(attribute), &options), parse_xml(PACS009));
    }
    let annotate =
        |attribute| replace_first(PACS009, "<GrpHdr", &format!("<GrpHdr {namespaces} {attribute}"));
    assert_refused_with_batch(&annotate("hub:mode='TEST'"), Reason::Malformed, "mode");
    for message in [
        wrap("xsi:type='hub:Message' xsi:schemaLocation='urn:hub hub.xsd' xml:lang='en' hub:Id='1'"),
        annotate("xsi:type='GroupHeader93'"),
    ] {
        assert_eq!(parse_xml(&message), parse_xml(PACS009), "{message}");
    }
}

#[test]
fn live_instructions_are_read_in_known_envelopes() {
    let document = get_document(PACS009);
    for message in [
        add_header("<MsgDefIdr>pacs.009.001.08CORE</MsgDefIdr><BizSvc>latest.advanced.01</BizSvc>"),
        build_alliance_message(
            "<SenderReference>TEST-1</SenderReference><SubFormat>Input</SubFormat>\
             <NetworkInfo><Service>swift.finplus</Service></NetworkInfo>",
        ),
        format!(
            "<s:Envelope xmlns:s='urn:soap' version='1'><s:Header/><s:Body>{document}</s:Body></s:Envelope>"
        ),
        format!("<BizMsgEnvlp><Hdr><AppHdr/></Hdr><Doc>{document}</Doc></BizMsgEnvlp>"),
        format!(
            "<BizMsgEnvlp xmlns='urn:iso:std:iso:20022:tech:xsd:nvlp.001.001.01'>{document}</BizMsgEnvlp>"
        ),
    ] {
        assert_eq!(parse_xml(&message), parse_xml(PACS009), "{message}");
    }
}

#[test]
fn a_header_and_its_document_need_no_common_root() {
    let message = replace_first(PACS009, "TREASURY-0001", "NONREF");
    let (header, document) = ("<AppHdr><BizMsgIdr>Müller-1</BizMsgIdr></AppHdr>", get_document(&message));
    let expected = parse_xml(build_envelope(header, &message)).unwrap();
    assert_eq!(expected.batch_id, "Müller-1");
    for text in [
        format!("{header}{document}"),
        format!("<?xml version='1.0'?>\r\n<!-- export -->{header}\r\n{document}"),
        format!("\u{feff}<?xml version='1.0'?>{header}\n\u{feff}{message}"),
    ] {
        assert_eq!(parse_xml(&text).as_ref(), Ok(&expected), "{text}");
    }
    let copy = format!("<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>{document}");
    assert_rejected(parse_xml(copy), Reason::Other, "a copy for information");
    assert_rejected(
        parse_xml(format!("{header}{message}{message}")),
        Reason::Malformed,
        "2 Document elements",
    );
    let truncated = format!("{header}{}", replace_first(document, "</Document>", ""));
    assert_rejected(parse_xml(truncated), Reason::Malformed, "not well-formed");
}

#[test]
fn the_refusal_of_another_message_type_names_its_id_and_type() {
    let original = parse_xml(replace_first(PACS009, "pacs.009", "pacs.004")).unwrap_err().original.unwrap();
    assert_eq!((&*original.message_id, &*original.message_name), ("TREASURY-0001", "pacs.004.001.08"));
}
