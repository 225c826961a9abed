//! Payments from bank 0, their forms in each format, and the answers about them.

use meridel_iso20022::format_amount;
use meridel_types::{BankId, Date, Transfer, Uetr};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::harness::get_bank;

/// One obligation of the bank, however often it is sent. Two are different payments if any field differs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payment {
    pub reference: String,
    pub creditor: BankId,
    /// In minor units of EUR.
    pub amount: u64,
    pub uetr: Option<Uetr>,
    pub transaction_id: Option<String>,
    pub value_date: Option<Date>,
}

impl Payment {
    pub fn new(number: usize) -> Self {
        Self {
            reference: format!("Gebühr {number}"),
            creditor: get_bank(1 + number % 3),
            amount: 1_000_003 + 101 * number as u64,
            uetr: Some(format!("5a1f0c37-0000-4000-8000-{number:012x}").parse().unwrap()),
            transaction_id: None,
            value_date: None,
        }
    }

    pub fn to_transfer(&self) -> Transfer {
        let (creditor, amount, uetr) = (self.creditor, self.amount, self.uetr);
        let reference = Some(self.reference.clone());
        Transfer { creditor, currency: "EUR".parse().unwrap(), amount, reference, uetr }
    }

    pub fn shares_uetr(&self, other: &Self) -> bool {
        self.uetr.is_some() && self.uetr == other.uetr
    }

    pub fn resembles(&self, other: &Self) -> bool {
        let get_fields = |payment: &Self| (payment.transaction_id.clone(), payment.creditor, payment.amount);
        self.transaction_id.is_some()
            && get_fields(self) == get_fields(other)
            && (self.reference == other.reference || self.value_date == other.value_date)
    }

    /// Whether JSON and the client libraries can state all of it.
    pub fn is_plain_transfer(&self) -> bool {
        self.transaction_id.is_none() && self.value_date.is_none()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Format {
    Json,
    Csv,
    Pacs008,
    Pacs009,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub batch_id: String,
    pub date: Date,
    pub payments: Vec<Payment>,
    pub format: Format,
    /// Replaces the first text with the second, for an element or a column that `Payment` lacks.
    pub replacement: Option<(String, String)>,
    #[serde(default)]
    pub allows_similar: bool,
}

fn format_optional(value: &Option<impl ToString>) -> String {
    value.as_ref().map(ToString::to_string).unwrap_or_default()
}

fn format_element(name: &str, value: &Option<impl ToString>) -> String {
    value.as_ref().map_or(String::new(), |value| format!("<{name}>{}</{name}>", value.to_string()))
}

fn format_transaction(payment: &Payment) -> String {
    let format_agent =
        |name, bank| format!("<{name}><FinInstnId><BICFI>{bank}</BICFI></FinInstnId></{name}>");
    format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>{}</EndToEndId>{}{}</PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>{}</IntrBkSttlmAmt>{}{}{}</CdtTrfTxInf>",
        payment.reference,
        format_element("TxId", &payment.transaction_id),
        format_element("UETR", &payment.uetr),
        format_amount(payment.amount, 2),
        format_element("IntrBkSttlmDt", &payment.value_date),
        format_agent("InstgAgt", get_bank(0)),
        format_agent("InstdAgt", payment.creditor),
    )
}

impl Message {
    pub fn new(batch_id: &str, date: Date, format: Format, payments: Vec<Payment>) -> Self {
        Self { batch_id: batch_id.into(), date, payments, format, replacement: None, allows_similar: false }
    }

    pub fn get_content_type(&self) -> &'static str {
        match self.format {
            Format::Json => "application/json",
            Format::Csv => "text/csv",
            Format::Pacs008 | Format::Pacs009 => "application/xml",
        }
    }

    pub fn to_text(&self) -> String {
        let text = match self.format {
            Format::Json => {
                let transfers: Vec<_> = self.payments.iter().map(Payment::to_transfer).collect();
                json!({ "batch_id": self.batch_id, "date": self.date, "transfers": transfers }).to_string()
            }
            Format::Csv => self.format_csv(),
            Format::Pacs008 => self.format_pacs("pacs.008", "FIToFICstmrCdtTrf"),
            Format::Pacs009 => self.format_pacs("pacs.009", "FICdtTrf"),
        };
        self.replacement.iter().fold(text, |text, (old, new)| text.replacen(old, new, 1))
    }

    fn format_csv(&self) -> String {
        let format_row = |payment: &Payment| {
            let cells = [
                self.batch_id.clone(),
                self.date.to_string(),
                payment.creditor.to_string(),
                format!("EUR,{}", format_amount(payment.amount, 2)),
                payment.reference.clone(),
                format_optional(&payment.uetr),
                format_optional(&payment.transaction_id),
                format_optional(&payment.value_date),
            ];
            cells.join(",") + "\n"
        };
        let header = "batch_id,date,creditor,currency,amount,reference,uetr,transaction_id,value_date\n";
        self.payments.iter().map(format_row).fold(header.into(), |text, row| text + &row)
    }

    fn format_pacs(&self, name: &str, body: &str) -> String {
        format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}.001.08'><{body}><GrpHdr><MsgId>{}</MsgId>\
             <CreDtTm>{}T00:00:00Z</CreDtTm><NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>INDA</SttlmMtd></SttlmInf>\
             </GrpHdr>{}</{body}></Document>",
            self.batch_id,
            self.date,
            self.payments.len(),
            String::from_iter(self.payments.iter().map(format_transaction)),
        )
    }
}

/// What a client says about one payment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Settled {
        position: u64,
        transfer_index: usize,
    },
    /// AM05: the payment has moved money in another transfer.
    Duplicate,
    /// RJCT with this other code: the payment has not moved money.
    Rejected(String),
    /// A library's receipt, which speaks only of one batch: this transfer did not settle at `position`.
    NotSettledAt {
        position: u64,
    },
    /// PDNG: the client has accepted the message.
    Pending,
    /// A crash or an error, with its text.
    Unknown(String),
}

/// Returns one answer for each of `payment_count` transactions of a pacs.002.
pub fn parse_status_report(xml: &str, payment_count: usize) -> Option<Vec<Answer>> {
    let tree = roxmltree::Document::parse(xml).ok()?;
    let parse_answer = |element: roxmltree::Node, status_name: &str| {
        let find_text = |name: &str| element.descendants().find(|node| node.has_tag_name(name))?.text();
        match (find_text(status_name).unwrap(), find_text("Cd")) {
            ("ACSC", _) => {
                let (position, index) = find_text("ClrSysRef").unwrap().split_once('-').unwrap();
                Answer::Settled {
                    position: position.parse().unwrap(),
                    transfer_index: index.parse().unwrap(),
                }
            }
            ("RJCT", Some("AM05")) => Answer::Duplicate,
            ("RJCT", Some(code)) => Answer::Rejected(code.into()),
            ("PDNG", _) => Answer::Pending,
            status => panic!("the status is {status:?} in {xml}"),
        }
    };
    let transactions = tree.descendants().filter(|node| node.has_tag_name("TxInfAndSts"));
    let mut answers: Vec<_> = transactions.map(|element| parse_answer(element, "TxSts")).collect();
    if answers.is_empty() {
        answers = vec![parse_answer(tree.root(), "GrpSts"); payment_count];
    }
    assert_eq!(answers.len(), payment_count, "{xml}");
    Some(answers)
}
