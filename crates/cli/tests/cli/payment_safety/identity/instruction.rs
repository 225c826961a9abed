//! What a bank asks for, and its text in each format.

use std::fmt;

use meridel_iso20022::format_amount;
use meridel_types::{BankId, Date, TradeTerms, Transfer, Uetr};
use serde_json::json;

use crate::{harness::get_bank, payment_safety::message::Format};

pub const RETURN_PREFIX: &str = "RTN/";
pub const PAYMENT_PREFIX: &str = "PAY/";
pub const EXTRA_COLUMN: &str = "cost_center";

/// The creditor of every transfer, and the sender of every credit and counter-leg.
pub fn get_counterparty() -> BankId {
    get_bank(1)
}

/// One obligation of the bank. All its messages have the same references and identifiers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Intent {
    pub number: u32,
    /// In minor units of EUR.
    pub amount: u64,
    pub has_transaction_id: bool,
    /// Its messages return a credit of that amount.
    pub is_return: bool,
}

impl Intent {
    pub fn get_uetr(&self, row_index: u32) -> Uetr {
        format!("5a1f0c37-0000-4000-8000-{:08x}{row_index:04x}", self.number).parse().unwrap()
    }

    /// The counterparty's UETRs must differ between debtors.
    pub fn get_credit_uetr(&self, debtor: BankId) -> Uetr {
        format!("{}-0000-4000-8000-{:012}", hex::encode(&debtor.to_string()[..4]), self.number)
            .parse()
            .unwrap()
    }

    /// A return's has only the last group of the credit's UETR, which is the same for all debtors.
    pub fn get_reference(&self, row_index: u32) -> String {
        if self.is_return {
            format!("{RETURN_PREFIX}{:012}", self.number)
        } else {
            format!("{PAYMENT_PREFIX}{}/{row_index}", self.number)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MessageId {
    Text(u32),
    /// One number with `zero_count` leading zeros is one id.
    Numeric {
        number: u32,
        zero_count: usize,
    },
    /// `NONREF`, for which the journal generates an id.
    Absent,
}

impl MessageId {
    pub fn change_spelling(self) -> Self {
        match self {
            Self::Numeric { number, zero_count } => Self::Numeric { number, zero_count: 2 - zero_count },
            _ => self,
        }
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Text(number) => write!(formatter, "M-{number}"),
            Self::Numeric { number, zero_count } => write!(formatter, "{}{number}", "0".repeat(zero_count)),
            Self::Absent => write!(formatter, "NONREF"),
        }
    }
}

/// The content of one message, including the parameters that are content.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Instruction {
    pub intent: Intent,
    pub id: MessageId,
    pub date: Date,
    pub value_date: Option<Date>,
    pub row_count: u32,
    /// A correction subtracts this from the amount of row 0.
    pub discount: u64,
    pub has_uetr: bool,
    pub atomic: bool,
    /// The minor units of USD that a leg must receive.
    pub receive_amount: Option<u64>,
}

impl Instruction {
    /// Returns an undated message with one row and a UETR.
    pub fn new(intent: Intent, id: MessageId, date: Date) -> Self {
        let (value_date, receive_amount) = (None, None);
        Self {
            intent,
            id,
            date,
            value_date,
            row_count: 1,
            discount: 0,
            has_uetr: true,
            atomic: false,
            receive_amount,
        }
    }

    /// A library omits the transaction id and the value date.
    pub fn suits_library(&self) -> bool {
        self.id != MessageId::Absent && !self.intent.is_return
    }

    /// A return's UETR is not stated, so it is `None` here.
    pub fn list_transfers(&self) -> Vec<Transfer> {
        let build_transfer = |row_index| Transfer {
            creditor: get_counterparty(),
            currency: "EUR".parse().unwrap(),
            amount: self.intent.amount - if row_index == 0 { self.discount } else { 0 },
            reference: Some(self.intent.get_reference(row_index)),
            uetr: (self.has_uetr && !self.intent.is_return).then(|| self.intent.get_uetr(row_index)),
        };
        (0..self.row_count).map(build_transfer).collect()
    }

    /// The trade id names the debtor, since all debtors of a cluster share the counterparty.
    pub fn get_terms(&self, debtor: BankId) -> Option<TradeTerms> {
        let (trade_id, receive_currency) =
            (format!("{debtor}-{}", self.intent.number), "USD".parse().unwrap());
        self.receive_amount.map(|receive_amount| TradeTerms { trade_id, receive_currency, receive_amount })
    }

    pub fn list_formats(&self) -> &'static [Format] {
        if self.intent.is_return || self.id == MessageId::Absent {
            &[Format::Pacs009]
        } else if self.intent.has_transaction_id || self.value_date.is_some() {
            &[Format::Pacs009, Format::Csv]
        } else {
            &[Format::Pacs009, Format::Csv, Format::Json]
        }
    }

    /// Returns the content type and the text. Only the JSON text states `atomic`.
    pub fn format_file(
        &self,
        debtor: BankId,
        format: Format,
        has_extra_column: bool,
    ) -> (&'static str, String) {
        match format {
            Format::Json => {
                let (batch_id, transfers) = (self.id.to_string(), self.list_transfers());
                let body = json!({ "batch_id": batch_id, "date": self.date, "atomic": self.atomic, "transfers": transfers });
                ("application/json", body.to_string())
            }
            Format::Csv => ("text/csv", self.format_csv(has_extra_column)),
            Format::Pacs008 | Format::Pacs009 => ("application/xml", self.format_xml(debtor)),
        }
    }

    fn get_transaction_id(&self, transfer: &Transfer) -> Option<String> {
        self.intent.has_transaction_id.then(|| format!("TX-{}", transfer.reference.as_ref().unwrap()))
    }

    fn format_csv(&self, has_extra_column: bool) -> String {
        let mut text = format!(
            "batch_id,date,creditor,currency,amount,reference,uetr,transaction_id,value_date,{EXTRA_COLUMN}\n"
        );
        for transfer in self.list_transfers() {
            let cells = [
                format!("{},{},{},EUR", self.id, self.date, transfer.creditor),
                format_amount(transfer.amount, 2),
                transfer.reference.clone().unwrap(),
                transfer.uetr.map(|uetr| uetr.to_string()).unwrap_or_default(),
                self.get_transaction_id(&transfer).unwrap_or_default(),
                self.value_date.map(|date| date.to_string()).unwrap_or_default(),
                if has_extra_column { "Treasury" } else { "" }.into(),
            ];
            text += &(cells.join(",") + "\n");
        }
        text
    }

    fn format_xml(&self, debtor: BankId) -> String {
        let format_element = |name: &str, text: Option<String>| {
            text.map(|text| format!("<{name}>{text}</{name}>")).unwrap_or_default()
        };
        let format_agent =
            |name, bank| format!("<{name}><FinInstnId><BICFI>{bank}</BICFI></FinInstnId></{name}>");
        let suffix = format_element("IntrBkSttlmDt", self.value_date.map(|date| date.to_string()))
            + &format_agent("InstgAgt", debtor)
            + &format_agent("InstdAgt", get_counterparty());
        let format_transaction = |transfer: &Transfer| {
            let amount = format_amount(transfer.amount, 2);
            if self.intent.is_return {
                return format!(
                    "<TxInf><OrgnlUETR>{}</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>\
                     {suffix}</TxInf>",
                    self.intent.get_credit_uetr(debtor)
                );
            }
            format!(
                "<CdtTrfTxInf><PmtId>{}{}{}</PmtId><IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt>{suffix}\
                 </CdtTrfTxInf>",
                format_element("EndToEndId", transfer.reference.clone()),
                format_element("TxId", self.get_transaction_id(transfer)),
                format_element("UETR", transfer.uetr.map(|uetr| uetr.to_string())),
            )
        };
        let (name, body) = if self.intent.is_return {
            ("pacs.004.001.09", "PmtRtr")
        } else {
            ("pacs.009.001.08", "FICdtTrf")
        };
        format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{body}><GrpHdr><MsgId>{}</MsgId>\
             <CreDtTm>{}T00:00:00Z</CreDtTm><NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>\
             </GrpHdr>{}</{body}></Document>",
            self.id,
            self.date,
            self.row_count,
            String::from_iter(self.list_transfers().iter().map(format_transaction)),
        )
    }
}

impl fmt::Display for Instruction {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let amounts = Vec::from_iter(self.list_transfers().iter().map(|transfer| transfer.amount));
        write!(formatter, "{} of {}, intent {}, {amounts:?}", self.id, self.date, self.intent.number)?;
        let attributes = [
            self.intent.is_return.then(|| "return".into()),
            (self.has_uetr && !self.intent.is_return).then(|| "UETR".into()),
            self.intent.has_transaction_id.then(|| "TxId".into()),
            self.atomic.then(|| "atomic".into()),
            self.value_date.map(|date| format!("value date {date}")),
            self.receive_amount.map(|amount| format!("leg for {amount}")),
        ];
        attributes.iter().flatten().try_for_each(|attribute| write!(formatter, ", {attribute}"))
    }
}
