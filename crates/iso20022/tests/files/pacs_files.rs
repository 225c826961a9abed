use meridel_iso20022::{Directory, FileFormat, ParseOptions, Reason, parse_payment_file};
use meridel_types::{BankId, Hash};
use proptest::prelude::*;

use crate::{
    PACS008, PACS009, assert_rejected, build_directory, get_document, list_payments, parse_xml, replace_first,
};

const FIRST_CREDITOR: &str = "<BICFI>B002ZZT0XXX</BICFI>";

fn format_agent(name: &str, bic: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>")
}

#[test]
fn maps_pacs009() {
    let file = parse_xml(PACS009).unwrap();
    assert_eq!(
        (file.format, file.batch_id.as_str(), file.atomic),
        (FileFormat::Pacs009, "TREASURY-0001", false)
    );
    // In UTC it is already the next day.
    assert_eq!(file.date.to_string(), "2027-01-08");
    assert_eq!(file.debtor.as_ref().unwrap().to_string(), "B001ZZT0");
    assert_eq!(list_payments(&file), ["B002ZZT0 EUR 125000", "B003ZZT0 USD 7", "B004ZZT0 JPY 45000000"]);
    assert_eq!(file.transfers[0].uetr.unwrap().to_string(), "5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8");
    assert_eq!(file.original.message_name, "pacs.009.001.08");
    let other_signer = file.build_batch(Hash([1; 32]), BankId::from_devnet_index(1), 0);
    assert_eq!(other_signer.unwrap_err().reason, Reason::UnknownDebtor);
}

#[test]
fn maps_pacs008_without_customer_details() {
    let file = parse_xml(PACS008).unwrap();
    assert_eq!(file.debtor.as_ref().unwrap().to_string(), "B001ZZT0");
    assert_eq!(list_payments(&file), ["B002ZZT0 EUR 98050", "B003ZZT0 EUR 1950"]);
    assert_eq!(file.transfers[0].reference.as_deref(), Some("0001"));
    assert!(!format!("{file:?}").contains("Example"));
}

#[test]
fn instructed_agents_take_precedence() {
    let in_group = replace_first(PACS008, "</GrpHdr>", &(format_agent("InstdAgt", "B008ZZT0") + "</GrpHdr>"));
    let in_both = replace_first(&in_group, "<Dbtr>", &(format_agent("InstdAgt", "B009ZZT0") + "<Dbtr>"));
    assert_eq!(list_payments(&parse_xml(in_both).unwrap()), ["B009ZZT0 EUR 98050", "B008ZZT0 EUR 1950"]);
}

#[test]
fn equivalent_xml_gives_the_same_file() {
    let message = replace_first(PACS009, "INV-1", "Gebühr");
    let expected = parse_xml(&message).unwrap();
    let document = get_document(&message);
    let cover = format!(
        "<UndrlygCstmrCdtTrf>{}</UndrlygCstmrCdtTrf></CdtTrfTxInf>",
        format_agent("CdtrAgt", "B009ZZT0")
    );
    let supplement =
        format!("<SplmtryData><Envlp>{}</Envlp></SplmtryData></FICdtTrf>", get_document(PACS008));
    let utf16 = message.replace("UTF-8", "UTF-16");
    let variants: [Vec<u8>; 11] = [
        format!("\u{feff}\n {message}").into(),
        format!("<Envelope><AppHdr><MsgDefIdr>pacs.008.001.02</MsgDefIdr></AppHdr><Body>{document}</Body></Envelope>").into(),
        document.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p").into(),
        replace_first(&message, ">1250.00<", ">\n 12<!-- split --><![CDATA[50]]>.&#48;000 <").into(),
        replace_first(&message, "</CdtTrfTxInf>", &cover).into(),
        replace_first(&message, "</FICdtTrf>", &supplement).into(),
        message.replace("BICFI", "BIC").into(),
        message.replace("UTF-8", "ISO-8859-1").chars().map(|character| character as u8).collect(),
        format!("\u{feff}{utf16}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        utf16.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        utf16.into(),
    ];
    for variant in variants {
        assert_eq!(parse_xml(&variant).as_ref(), Ok(&expected), "{}", String::from_utf8_lossy(&variant));
    }
}

#[test]
fn no_element_is_ignored_for_its_namespace() {
    let message = replace_first(PACS009, "<Dbtr>", &(format_agent("InstdAgt", "B009ZZT0") + "<Dbtr>"));
    let member = "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>123</MmbId></ClrSysMmbId>";
    let with_member =
        replace_first(&message, "<BICFI>B009ZZT0</BICFI>", &format!("<BICFI>B009ZZT0</BICFI>{member}"));
    for message in [&message, &with_member, PACS008] {
        let expected = parse_xml(message).unwrap();
        for (start, _) in
            message.match_indices('<').filter(|(start, _)| message.as_bytes()[start + 1].is_ascii_uppercase())
        {
            let end = start + message[start..].find([' ', '>', '/']).unwrap();
            let changed = format!("{} xmlns='urn:other'{}", &message[..end], &message[end..]);
            assert!(
                parse_xml(changed).ok().is_none_or(|file| file == expected),
                "{} is ignored",
                &message[start..end]
            );
        }
    }
    let changed = replace_first(&message, "<InstdAgt>", "<InstdAgt xmlns='urn:other'>");
    assert_rejected(parse_xml(changed), Reason::Malformed, "CdtTrfTxInf/InstdAgt is not in the namespace");
    let described = replace_first(&message, "</CdtTrfTxInf>", "<RmtInf xmlns='urn:other'/></CdtTrfTxInf>");
    assert_eq!(parse_xml(described), parse_xml(message));
}

#[test]
fn resolves_aliases_and_never_tries_the_next_agent() {
    let format_member = |system: &str, id: &str| {
        format!("<ClrSysMmbId><ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>{id}</MmbId></ClrSysMmbId>")
    };
    let parse =
        |text: String| parse_payment_file(text.as_bytes(), &ParseOptions::default(), &build_directory());
    for (identifier, expected) in [
        (format_member("USABA", "021000021"), "B002ZZT0"),
        (format_member("GBDSC", "021000021"), "B003ZZT0"),
        (format_member("USABA", "1") + "<Othr><Id>37040044</Id></Othr>", "B002ZZT0"),
        ("<BICFI>DEUTDEFF</BICFI><Othr><Id>37040044</Id></Othr>".into(), "DEUTDEFF"),
    ] {
        let file = parse(replace_first(PACS009, FIRST_CREDITOR, &identifier)).unwrap();
        assert_eq!(file.transfers[0].creditor.to_string(), expected);
    }
    let unknown = replace_first(PACS008, "<BICFI>B003ZZT0</BICFI>", &format_member("USABA", "12345678"));
    assert_eq!(parse_xml(&unknown).unwrap().transfers[1].creditor.to_string(), "12345678");
    assert_rejected(parse(unknown), Reason::UnknownCreditor, "transaction 2: creditor \"12345678\"");
    assert_rejected(parse(PACS009.replace("B001ZZT0", "B002ZZT0")), Reason::UnknownDebtor, "signing bank");
}

#[test]
fn refuses_inconsistent_messages() {
    use Reason::*;
    for (message, old, new, reason, cause) in [
        (PACS009, "<NbOfTxs>3", "<NbOfTxs>2", WrongCount, "NbOfTxs is \"2\""),
        (PACS009, "45001250.07", "45001250.08", WrongSum, "add up to 45001250.07"),
        (PACS008, ">1000.00", ">1000.001", WrongSum, "add up to 1000"),
        (PACS008, "Ccy=\"EUR\"", "Ccy=\"USD\"", WrongSum, "is in USD"),
        (PACS008, "CLRG", "COVE", Other, "COVE"),
        (PACS009, "B001ZZT0", "B009ZZT0", UnknownDebtor, "transaction 2: debtor"),
        (PACS009, FIRST_CREDITOR, "<Nm>A bank</Nm>", UnknownCreditor, "Cdtr has no BIC"),
        (PACS009, ">1250.00", ">1250.001", TooManyDecimals, "transaction 1"),
        (PACS009, ">0.07", ">0", ZeroAmount, "transaction 2"),
        (PACS009, "\"JPY\"", "\"ABC\"", InvalidCurrency, "transaction 3"),
        (PACS009, ">0.07<", ">0.07<b/><", Malformed, "has a child element"),
        (
            PACS009,
            "<Dbtr>",
            "<IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><Dbtr>",
            Malformed,
            "more than one IntrBkSttlmAmt",
        ),
        (
            PACS009,
            "e47a2d90-1c6b-4b3e-9f05-7d8a31c5e624",
            "5b0e7c1a-93d4-4f26-8a71-c2e94d60b3f8",
            RepeatedIdentifier,
            "twice",
        ),
        (PACS009, "e47a2d90-", "", Malformed, "transaction 2: UETR"),
        (PACS009, "2027-01-08T", "2027-02-30T", Malformed, "CreDtTm"),
        (PACS009, "xmlns", "xmlns:unused", Malformed, "namespace"),
        (PACS009, "pacs.009", "pacs.004", Malformed, "expected pacs.008 or pacs.009"),
        (PACS009, "UTF-8", "EBCDIC", Malformed, "declared encoding"),
        (PACS009, "</Document>", "", Malformed, "not well-formed"),
        (PACS009, "INV-1", "&undefined;", Malformed, "not well-formed"),
        (PACS009, "<Document", "<!DOCTYPE d [<!ENTITY a 'b'>]><Document", Malformed, "DTD"),
    ] {
        assert_rejected(parse_xml(replace_first(message, old, new)), reason, cause);
    }
    let two_messages = format!("<Envelope>{}{}</Envelope>", get_document(PACS008), get_document(PACS009));
    assert_rejected(parse_xml(two_messages), Malformed, "2 Document elements");
    let options = ParseOptions { batch_id: Some("other".into()), ..ParseOptions::default() };
    assert_rejected(
        parse_payment_file(PACS009.as_bytes(), &options, &Directory::without_ledger()),
        Malformed,
        "MsgId",
    );
}

#[test]
fn enforces_the_limits() {
    let attributes: String = (0..40).map(|index| format!(" xmlns:n{index}='u'")).collect();
    let transactions = "<CdtTrfTxInf/>".repeat(9998) + "</FICdtTrf>";
    for (text, cause) in [
        ("<a>".repeat(100_000), "64 levels of nesting"),
        (format!("<a{attributes}><b{attributes}/></a>"), "64 attributes"),
        (format!("<a>{}</a>", "<b/>".repeat(2_000_000)), "2000000 elements"),
        (replace_first(PACS009, "</FICdtTrf>", &transactions), "10000 transfers"),
        (replace_first(PACS009, "INV-1", &"x".repeat(513)), "EndToEndId has more than 512 bytes"),
    ] {
        assert_rejected(parse_xml(text), Reason::TooLarge, cause);
    }
}

proptest! {
    #[test]
    fn a_truncated_message_is_refused(length in 0..PACS009.trim_end().len()) {
        prop_assert!(parse_xml(&PACS009[..length]).is_err());
    }
}
