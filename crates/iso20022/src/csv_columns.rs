//! The classification of CSV columns. A column that is not classified refuses its file, because it
//! may say whether, when or how much to pay.

/// The header names, in lower case and without spaces or punctuation.
pub(crate) const REQUIRED_COLUMNS: [&str; 3] = ["creditor", "currency", "amount"];
pub(crate) const OPTIONAL_COLUMNS: [&str; 8] =
    ["reference", "uetr", "transactionid", "batchid", "date", "valuedate", "debtor", "atomic"];

const SYNONYMS: [(&str, &str); 8] = [
    ("txid", "transactionid"),
    ("intrbksttlmdt", "valuedate"),
    ("settlementdate", "valuedate"),
    ("executiondate", "valuedate"),
    ("requestedexecutiondate", "valuedate"),
    ("paymentdate", "valuedate"),
    ("valuta", "valuedate"),
    ("valutadatum", "valuedate"),
];

/// A name that ends in one of these words, such as `Cost center`, only describes the payment.
const DESCRIPTIVE_WORDS: &str = "address category center centre city comment comments country customer \
    department description email id index invoice label memo name no note notes nr number project purpose \
    remark remarks row supplier vendor";

pub(crate) fn normalize_column_name(cell: &str) -> String {
    let name: String =
        cell.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect();
    SYNONYMS.iter().find(|(synonym, _)| *synonym == name).map_or(name, |(_, column)| (*column).to_owned())
}

pub(crate) fn is_read_column(name: &str) -> bool {
    REQUIRED_COLUMNS.contains(&name) || OPTIONAL_COLUMNS.contains(&name)
}

/// `cell` is the header as written. A word ends at punctuation, or where `camelCase` starts the next.
pub(crate) fn is_descriptive_column(cell: &str) -> bool {
    let word = cell.rsplit(|character: char| !character.is_alphabetic()).find(|word| !word.is_empty());
    let word = word.unwrap_or_default();
    let is_word_start = |&(offset, character): &(usize, char)| {
        character.is_uppercase() && word[..offset].ends_with(char::is_lowercase)
    };
    let last_word = &word[word.char_indices().rfind(is_word_start).map_or(0, |(offset, _)| offset)..];
    DESCRIPTIVE_WORDS.split(' ').any(|descriptive| descriptive.eq_ignore_ascii_case(last_word))
}
