//! Messages in the conventions of T2, Fedwire and CBPR+.

use meridel_iso20022::{Directory, ParseOptions, PaymentFile, parse_payment_file};
use meridel_types::{BankId, testing::TestConsortium};

use crate::{PACS009, build_envelope, list_payments, replace_first};

const T2: &str = include_str!("../../samples/t2-pacs009.xml");
const FEDWIRE: &str = include_str!("../../samples/fedwire-pacs008.xml");
const CBPR_PLUS: &str = include_str!("../../samples/cbpr-plus-pacs009-cover.xml");

fn build_directory() -> Directory {
    let mut genesis = (*TestConsortium::new(4, 1).genesis).clone();
    genesis.members[0].aliases = vec!["B001ZZT0MCA".into(), "USABA:100000001".into()];
    genesis.members[1].aliases = vec!["b002zzt0500".into(), "USABA:100000002".into(), "OLDBDEFFXXX".into()];
    genesis.members[2].aliases = vec!["B004ZZT0".into()];
    Directory::from_genesis(&genesis, BankId::from_devnet_index(0))
}

fn parse_text(text: &str) -> PaymentFile {
    parse_payment_file(text.as_bytes(), &ParseOptions::default(), &build_directory()).unwrap()
}

#[test]
fn maps_each_market_convention() {
    for (text, batch_id, payment) in [
        (T2, "T2-20270108-0001", "B002ZZT0 EUR 500000"),
        (FEDWIRE, "20270108SOURCE01000001", "B002ZZT0 USD 12345"),
        (CBPR_PLUS, "COV-0001", "B003ZZT0 EUR 77700"),
    ] {
        let file = parse_text(text);
        assert_eq!((file.batch_id.as_str(), list_payments(&file)), (batch_id, vec![payment.into()]));
        assert_eq!((file.date.to_string().as_str(), file.window.value_date), ("2027-01-08", Some(file.date)));
    }
}

#[test]
fn a_placeholder_message_id_is_replaced_by_a_unique_identifier() {
    assert_eq!(parse_text(&T2.replace("20270108-0001", "20270108-0002")).batch_id, "T2-20270108-0002");
    let bare = replace_first(PACS009, "TREASURY-0001", "NONREF");
    assert_eq!(parse_text(&bare).batch_id, "5b0e7c1a93d44f268a71c2e94d60b3f8");
    let header = "<AppHdr><BizMsgIdr>other</BizMsgIdr></AppHdr>";
    assert_eq!(parse_text(&build_envelope(header, PACS009)).batch_id, "TREASURY-0001");
}

#[test]
fn a_bic_resolves_alike_in_xml_and_csv() {
    for (bic, expected) in [
        ("B002ZZT0500", "B002ZZT0"),
        ("OLDBDEFF", "B002ZZT0"),
        ("oldbdeffxxx", "B002ZZT0"),
        // No alias can redirect a member's own BIC, and a branch that is no alias is no member.
        ("B004ZZT0", "B004ZZT0"),
        ("B002ZZT0501", "B002ZZT0501"),
    ] {
        let csv = format!("creditor,currency,amount,batch_id,date\n{bic},EUR,1,b,2027-01-08\n");
        for file in [parse_text(&csv), parse_text(&replace_first(PACS009, "B002ZZT0XXX", bic))] {
            assert_eq!(file.transfers[0].creditor.to_string(), expected);
            assert_eq!(build_directory().knows_all_banks(&file), expected.len() == 8);
        }
    }
}
