//! Builds indented XML, with the value types that ISO 20022 messages share.

use meridel_types::{BankId, Currency, Uetr};

pub(crate) const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
const MAX_IDENTIFIER_CHARACTERS: usize = 35;

/// A `path` is one or more nested element names, such as `Rsn/Cd`.
#[derive(Default)]
pub(crate) struct XmlWriter {
    pub(crate) text: String,
    open_paths: Vec<&'static str>,
    base_depth: usize,
}

impl XmlWriter {
    pub(crate) fn start_document(message_name: &str) -> Self {
        let text = format!(
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"{NAMESPACE_PREFIX}{message_name}\">\n"
        );
        Self { text, open_paths: vec!["Document"], base_depth: 0 }
    }

    /// Starts content that is later inserted at `base_depth` levels of nesting.
    pub(crate) fn start_fragment(base_depth: usize) -> Self {
        Self { base_depth, ..Self::default() }
    }

    fn write_indentation(&mut self) {
        self.text.extend(std::iter::repeat_n(' ', self.base_depth + self.open_paths.len()));
    }

    fn write_start_tags(&mut self, path: &str) {
        self.write_indentation();
        path.split('/').for_each(|name| self.text.extend(["<", name, ">"]));
    }

    fn write_end_tags(&mut self, path: &str) {
        path.rsplit('/').for_each(|name| self.text.extend(["</", name, ">"]));
        self.text.push('\n');
    }

    pub(crate) fn open_element(&mut self, path: &'static str) {
        self.write_start_tags(path);
        self.text.push('\n');
        self.open_paths.push(path);
    }

    pub(crate) fn close_element(&mut self) {
        if let Some(path) = self.open_paths.pop() {
            self.write_indentation();
            self.write_end_tags(path);
        }
    }

    pub(crate) fn finish_document(mut self) -> String {
        while !self.open_paths.is_empty() {
            self.close_element();
        }
        self.text
    }

    /// Writes nothing for empty text, which no ISO 20022 type allows.
    pub(crate) fn write_text(&mut self, path: &str, text: &str) {
        if text.is_empty() {
            return;
        }
        self.write_start_tags(path);
        for character in text.chars() {
            match character {
                '<' => self.text.push_str("&lt;"),
                '>' => self.text.push_str("&gt;"),
                '&' => self.text.push_str("&amp;"),
                '\r' => self.text.push_str("&#13;"),
                '\t' | '\n' => self.text.push(character),
                // XML 1.0 cannot represent these, not even as references.
                '\0'..='\x1f' | '\u{fffe}' | '\u{ffff}' => self.text.push(char::REPLACEMENT_CHARACTER),
                _ => self.text.push(character),
            }
        }
        self.write_end_tags(path);
    }

    /// Omits an identifier that is too long, because a truncated one could match another payment.
    pub(crate) fn write_identifier(&mut self, path: &str, identifier: Option<&str>) {
        self.write_text(path, identifier.filter(|text| is_identifier(text)).unwrap_or_default());
    }

    /// Omits a UETR that is not a version 4 UUID, which the ledger allows and the schemas do not.
    pub(crate) fn write_uetr(&mut self, path: &str, uetr: Option<Uetr>) {
        if let Some(uetr) = uetr.filter(is_version_4) {
            self.write_text(path, &uetr.to_string());
        }
    }

    pub(crate) fn write_amount(&mut self, currency: Currency, amount: &str) {
        self.write_named_amount("Amt", currency, amount);
    }

    pub(crate) fn write_named_amount(&mut self, name: &str, currency: Currency, amount: &str) {
        self.write_indentation();
        self.text.extend(["<", name, " Ccy=\"", &currency.to_string(), "\">", amount, "</", name, ">\n"]);
    }
}

/// The ledger accepts digits where a BIC has its country code.
pub(crate) fn has_country_code(bank: BankId) -> bool {
    bank.as_bytes()[4..6].iter().all(u8::is_ascii_uppercase)
}

pub(crate) fn is_identifier(text: &str) -> bool {
    (1..=MAX_IDENTIFIER_CHARACTERS).contains(&text.chars().count())
}

pub(crate) fn is_version_4(uetr: &Uetr) -> bool {
    uetr.0[6] >> 4 == 4 && uetr.0[8] >> 6 == 0b10
}

/// Saturates in the year 9999.
pub(crate) fn convert_time(time_ms: u64) -> jiff::Timestamp {
    let time =
        i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX)
}

/// Formats Unix time as UTC with milliseconds.
pub(crate) fn format_time(time_ms: u64) -> String {
    format!("{:.3}", convert_time(time_ms))
}

/// Returns the ledger's name of a transfer, as both pacs.002 and camt.053 give it.
pub(crate) fn format_transfer_reference(position: u64, transfer_index: usize) -> String {
    format!("{position}-{transfer_index}")
}
