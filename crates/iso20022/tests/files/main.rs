//! Tests through the public interface.

mod amounts;
mod csv_columns;
mod csv_files;
mod csv_merging;
mod csv_quoting;
mod encodings;
mod envelopes;
mod fixtures;
mod guessed_inputs;
mod instructions;
mod large_inputs;
mod market_messages;
mod pacs_files;
mod returns;
mod settlement_windows;
mod statements;
mod status_reports;

use meridel_iso20022::{Directory, ParseOptions, PaymentFile, Reason, Rejection, parse_payment_file};
use meridel_types::{BankId, testing::TestConsortium};

const PACS008: &str = include_str!("../../samples/pacs008.xml");
const PACS009: &str = include_str!("../../samples/pacs009.xml");

fn parse_xml(bytes: impl AsRef<[u8]>) -> Result<PaymentFile, Rejection> {
    parse_payment_file(bytes.as_ref(), &ParseOptions::default(), &Directory::without_ledger())
}

#[track_caller]
fn replace_first(text: &str, old: &str, new: &str) -> String {
    assert!(text.contains(old), "{old} is not in the message");
    text.replacen(old, new, 1)
}

fn get_document(message: &str) -> &str {
    message.split_once("?>").unwrap().1
}

fn build_envelope(application_header: &str, message: &str) -> String {
    format!("<Envelope>{application_header}{}</Envelope>", get_document(message))
}

/// Returns [`PACS009`] with more elements in its group header and in its first transaction.
fn insert_elements(group_elements: &str, transaction_elements: &str) -> String {
    let message = replace_first(PACS009, "</GrpHdr>", &format!("{group_elements}</GrpHdr>"));
    replace_first(&message, "</CdtTrfTxInf>", &format!("{transaction_elements}</CdtTrfTxInf>"))
}

/// Bank 0 signs, banks 1 and 2 have aliases, and the ledger gives EUR four decimals.
fn build_directory() -> Directory {
    let mut genesis = (*TestConsortium::new(4, 1).genesis).clone();
    genesis.members[1].aliases = vec!["37040044".into(), "USABA:021000021".into()];
    genesis.members[2].aliases = vec!["021000021".into()];
    genesis.currencies[0].exponent = 4;
    Directory::from_genesis(&genesis, BankId::from_devnet_index(0))
}

fn list_payments(file: &PaymentFile) -> Vec<String> {
    let transfers = file.transfers.iter();
    transfers
        .map(|transfer| format!("{} {} {}", transfer.creditor, transfer.currency, transfer.amount))
        .collect()
}

#[track_caller]
fn assert_rejected(result: Result<PaymentFile, Rejection>, reason: Reason, expected_text: &str) {
    let rejection = result.expect_err(expected_text);
    assert!(rejection.message.contains(expected_text), "{expected_text:?} is not in {:?}", rejection.message);
    assert_eq!(rejection.reason, reason, "{}", rejection.message);
}

/// Returns the text of every element whose path ends in `path`.
fn select_texts(xml: &str, path: &str) -> Vec<String> {
    let tree = roxmltree::Document::parse(xml).unwrap();
    let is_match = |node: &roxmltree::Node| {
        std::iter::zip(node.ancestors(), path.rsplit('/')).all(|(node, name)| node.tag_name().name() == name)
    };
    tree.descendants().filter(is_match).map(|node| node.text().unwrap().to_owned()).collect()
}
