//! Writes a batch as the message that a core banking system sends to its gateway.

use std::fmt::Write;

use meridel_iso20022::format_amount;
use meridel_types::{BankId, Batch, CurrencyDefinition, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MessageFormat {
    Pacs008,
    Csv,
}

pub struct PaymentMessage {
    /// The parameters that the body cannot state, each after `&`.
    pub parameters: String,
    pub content_type: &'static str,
    pub body: String,
}

fn format_agent(element: &str, bank: BankId) -> String {
    format!("<{element}><FinInstnId><BICFI>{bank}</BICFI></FinInstnId></{element}>")
}

impl PaymentMessage {
    /// The batch id needs no escaping, and each transfer has a UETR and one of `currencies`.
    pub fn new(format: MessageFormat, batch: &Batch, currencies: &[CurrencyDefinition]) -> Self {
        let Batch { batch_id, date, debtor, .. } = batch;
        let (count, is_csv) = (batch.transfers.len(), format == MessageFormat::Csv);
        let mut rows = String::new();
        for (index, Transfer { creditor, currency, amount, uetr, .. }) in batch.transfers.iter().enumerate() {
            let definition = currencies.iter().find(|definition| definition.code == *currency);
            let amount = format_amount(*amount, definition.expect("genesis lists the currency").exponent);
            let uetr = uetr.expect("the workload draws a UETR for each transfer");
            _ = if is_csv {
                writeln!(rows, "{creditor},{currency},{amount},{batch_id}-{index},{uetr}")
            } else {
                let (debtor, creditor) =
                    (format_agent("DbtrAgt", *debtor), format_agent("CdtrAgt", *creditor));
                write!(
                    rows,
                    "<CdtTrfTxInf><PmtId><EndToEndId>{batch_id}-{index}</EndToEndId><TxId>{batch_id}/{index}</TxId>\
                     <UETR>{uetr}</UETR></PmtId><IntrBkSttlmAmt Ccy=\"{currency}\">{amount}</IntrBkSttlmAmt>\
                     <IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>SHAR</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>\
                     {debtor}{creditor}<Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf>"
                )
            };
        }
        if is_csv {
            let body = format!("creditor,currency,amount,reference,uetr\n{rows}");
            return Self {
                parameters: format!("&batch_id={batch_id}&date={date}"),
                content_type: "text/csv",
                body,
            };
        }
        let body = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf><GrpHdr>\
             <MsgId>{batch_id}</MsgId><CreDtTm>{date}T00:00:00Z</CreDtTm><NbOfTxs>{count}</NbOfTxs>\
             <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{rows}</FIToFICstmrCdtTrf></Document>"
        );
        Self { parameters: String::new(), content_type: "application/xml", body }
    }
}
