//! pacs.002 answers to payment files.

use meridel_types::{BatchResult, BatchStatus, Entry, EntryBody, Hash, Outcome, TransferStatus};
use serde::{Deserialize, Serialize};

use crate::{
    OriginalMessage, OriginalTransaction, Reason, Rejection, TransferTerms,
    camt053::format_magnitude,
    payment_file::NOT_PROVIDED,
    xml_writer::{XmlWriter, format_time, format_transfer_reference, is_identifier},
};

const MAX_DETAIL_CHARACTERS: usize = 105;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The verified entry at `position` has settled the transfer: that of its batch, or a later resolution.
    Settled {
        position: u64,
        /// Is set if a resolution has settled the transfer.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        batch_position: Option<u64>,
        transfer_index: usize,
        time_ms: u64,
    },
    /// The transfer may still settle: it has no receipt, or it waits in the ledger.
    Pending {
        /// `Queued` in the second case.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        reason: Option<Outcome>,
        detail: String,
    },
    Rejected {
        reason: Reason,
        detail: String,
    },
}

impl PaymentStatus {
    fn from_status(status: TransferStatus, batch_position: u64, transfer_index: usize) -> Self {
        let TransferStatus { outcome, position, time_ms } = status;
        let (reason, detail) = match outcome {
            Outcome::Settled => {
                let batch_position = (batch_position != position).then_some(batch_position);
                return Self::Settled { position, batch_position, transfer_index, time_ms };
            }
            Outcome::Queued => {
                return Self::Pending {
                    reason: Some(outcome),
                    detail: "the transfer waits in the queue".into(),
                };
            }
            Outcome::QueueFull => {
                (Reason::QueueFull, "the transfer cannot settle now, and the queue cannot take it")
            }
            Outcome::WaitingUetr => {
                (Reason::RepeatedIdentifier, "a transfer with this UETR waits in the queue")
            }
            Outcome::Cancelled => (Reason::Withdrawn, "the debtor cancelled the waiting transfer"),
            Outcome::KeyReplaced => {
                (Reason::KeyReplaced, "the debtor's payment key was replaced while the transfer waited")
            }
            Outcome::Expired => (Reason::Expired, "the transfer expired while it waited"),
            Outcome::InsufficientFunds => (Reason::InsufficientFunds, "insufficient funds"),
            Outcome::UnknownCreditor => (Reason::UnknownCreditor, "the creditor is not a member"),
            Outcome::UnknownCurrency => {
                (Reason::UnsupportedCurrency, "the ledger does not settle the currency")
            }
            Outcome::UnknownAccount => {
                (Reason::UnknownAccount, "the debtor or the creditor has no account in the currency")
            }
            Outcome::BalanceOverflow => {
                (Reason::AmountTooLarge, "the balance of the creditor would overflow")
            }
            Outcome::AtomicBatchRejected => {
                (Reason::Other, "another transfer was rejected, and the whole batch with it")
            }
            // The ledger compares only the UETR, so it cannot tell that this is the same payment.
            Outcome::DuplicateUetr => (Reason::RepeatedIdentifier, "a transfer with this UETR has settled"),
            Outcome::DebtorFrozen => (Reason::DebtorFrozen, "the debtor has frozen its debits"),
            Outcome::MemberSuspended => (Reason::MemberSuspended, "the debtor or the creditor is suspended"),
            Outcome::RepeatedUetr => (Reason::Other, "the UETR occurs twice in the atomic batch"),
        };
        Self::Rejected { reason, detail: detail.into() }
    }

    pub fn get_iso_code(&self) -> &'static str {
        match self {
            Self::Settled { .. } => "ACSC",
            Self::Pending { .. } => "PDNG",
            Self::Rejected { .. } => "RJCT",
        }
    }
}

/// The content of a pacs.002.001.10 message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusReport {
    pub original: OriginalMessage,
    /// The status of the message as a whole, if it has one cause.
    pub group_status: Option<PaymentStatus>,
    /// One for each of `original.transactions`.
    pub statuses: Vec<PaymentStatus>,
}

impl StatusReport {
    fn from_group_status(original: OriginalMessage, status: PaymentStatus) -> Self {
        // Only the group repeats the detail, which may concern another transaction.
        let transaction_status = match status {
            PaymentStatus::Rejected { reason, .. } => {
                PaymentStatus::Rejected { reason, detail: String::new() }
            }
            _ => PaymentStatus::Pending { reason: None, detail: String::new() },
        };
        Self {
            statuses: vec![transaction_status; original.transactions.len()],
            original,
            group_status: Some(status),
        }
    }

    /// `entry` must come from a verified receipt for the batch that `original` describes.
    pub fn from_entry(original: OriginalMessage, position: u64, entry: &Entry) -> Self {
        let (reason, detail) = match &entry.body {
            EntryBody::Batch { result: BatchResult::Executed(outcomes), .. }
                if outcomes.len() == original.transactions.len() =>
            {
                let convert_outcome = |(index, &outcome)| {
                    PaymentStatus::from_status(
                        TransferStatus { outcome, position, time_ms: entry.time_ms },
                        position,
                        index,
                    )
                };
                let statuses = outcomes.iter().enumerate().map(convert_outcome).collect();
                return Self { original, group_status: None, statuses };
            }
            EntryBody::Batch { result: BatchResult::Conflict, .. } => {
                (Reason::DuplicateMessage, "the MsgId was already used for other content")
            }
            EntryBody::Batch { result: BatchResult::Expired, .. } => {
                (Reason::Expired, "the batch expired before it was ordered")
            }
            _ => return Self::from_pending(original, "the receipt is not for this message"),
        };
        Self::from_group_status(original, PaymentStatus::Rejected { reason, detail: detail.into() })
    }

    /// Like [`Self::from_entry`], with the final statuses of the transfers that have waited.
    pub fn from_status(original: OriginalMessage, BatchStatus { receipt, resolved }: &BatchStatus) -> Self {
        let mut report = Self::from_entry(original, receipt.position, &receipt.entry);
        for (&index, &status) in resolved.iter().filter(|_| report.group_status.is_none()) {
            if let Some(reported) = report.statuses.get_mut(usize::from(index)) {
                *reported = PaymentStatus::from_status(status, receipt.position, index.into());
            }
        }
        report
    }

    /// For a file that was refused before anything was signed.
    pub fn from_rejection(rejection: &Rejection) -> Self {
        let original = rejection.original.as_deref().cloned();
        let original =
            original.unwrap_or_else(|| OriginalMessage::from_references(NOT_PROVIDED, std::iter::empty()));
        let status = PaymentStatus::Rejected { reason: rejection.reason, detail: rejection.message.clone() };
        Self::from_group_status(original, status)
    }

    /// For every signed batch without a receipt: after a timeout, in a halt, or refused by a node.
    pub fn from_pending(original: OriginalMessage, detail: impl Into<String>) -> Self {
        Self::from_group_status(original, PaymentStatus::Pending { reason: None, detail: detail.into() })
    }

    /// Returns PDNG if any transaction has that status, ACSC or RJCT if every one has, and else PART.
    pub fn get_group_code(&self) -> &'static str {
        let mut codes = self.statuses.iter().map(PaymentStatus::get_iso_code);
        match codes.next() {
            Some(first) if first == "PDNG" || codes.clone().any(|code| code == "PDNG") => "PDNG",
            Some(first) if codes.all(|code| code == first) => first,
            Some(_) => "PART",
            None => self.group_status.as_ref().map_or("PDNG", PaymentStatus::get_iso_code),
        }
    }

    pub fn to_xml(&self, created_at_ms: u64) -> String {
        let OriginalMessage { message_id, message_name, transactions, .. } = &self.original;
        let codes: Vec<&str> = self.statuses.iter().map(PaymentStatus::get_iso_code).collect();
        let report_id = Hash::digest_value("meridel/status-report/1", &(message_id, codes, created_at_ms));
        let mut xml = XmlWriter::start_document("pacs.002.001.10");
        xml.open_element("FIToFIPmtStsRpt");
        xml.open_element("GrpHdr");
        xml.write_text("MsgId", &report_id.to_string()[..32]);
        xml.write_text("CreDtTm", &format_time(created_at_ms));
        xml.close_element();
        xml.open_element("OrgnlGrpInfAndSts");
        for (name, value) in [("OrgnlMsgId", message_id), ("OrgnlMsgNmId", message_name)] {
            xml.write_text(name, if is_identifier(value) { value } else { NOT_PROVIDED });
        }
        xml.write_text("GrpSts", self.get_group_code());
        self.group_status.iter().for_each(|status| write_status_details(&mut xml, status));
        xml.close_element();
        for (transaction, status) in std::iter::zip(transactions, &self.statuses) {
            write_transaction(&mut xml, transaction, status);
        }
        xml.finish_document()
    }
}

fn write_transaction(xml: &mut XmlWriter, transaction: &OriginalTransaction, status: &PaymentStatus) {
    xml.open_element("TxInfAndSts");
    xml.write_identifier("OrgnlInstrId", transaction.instruction_id.as_deref());
    xml.write_identifier("OrgnlEndToEndId", transaction.end_to_end_id.as_deref());
    xml.write_identifier("OrgnlTxId", transaction.transaction_id.as_deref());
    xml.write_uetr("OrgnlUETR", transaction.returned_uetr.or(transaction.uetr));
    xml.write_text("TxSts", status.get_iso_code());
    write_status_details(xml, status);
    if let &PaymentStatus::Settled { position, batch_position, transfer_index, time_ms } = status {
        xml.write_text("FctvIntrBkSttlmDt/DtTm", &format_time(time_ms));
        xml.write_text(
            "ClrSysRef",
            &format_transfer_reference(batch_position.unwrap_or(position), transfer_index),
        );
    }
    // The schema has no form for an amount of over 18 digits or 5 decimals.
    if let Some(TransferTerms { currency, amount, exponent: Some(exponent), .. }) = transaction.terms
        && let Ok(amount) = format_magnitude(amount.into(), exponent)
    {
        xml.open_element("OrgnlTxRef");
        xml.write_named_amount("IntrBkSttlmAmt", currency, &amount);
        xml.close_element();
    }
    xml.close_element();
}

fn write_status_details(xml: &mut XmlWriter, status: &PaymentStatus) {
    let (code, detail) = match status {
        PaymentStatus::Pending { detail, .. } if !detail.is_empty() => ("", detail.as_str()),
        // NARR is only valid with a narrative.
        PaymentStatus::Rejected { reason: Reason::Other | Reason::Undeliverable, detail }
            if detail.is_empty() =>
        {
            (Reason::Other.get_iso_code(), "see the group status")
        }
        PaymentStatus::Rejected { reason, detail } => (reason.get_iso_code(), detail.as_str()),
        _ => return,
    };
    xml.open_element("StsRsnInf");
    xml.write_text("Rsn/Cd", code);
    for line in detail.lines() {
        for chunk in line.chars().collect::<Vec<_>>().chunks(MAX_DETAIL_CHARACTERS) {
            xml.write_text("AddtlInf", &String::from_iter(chunk));
        }
    }
    xml.close_element();
}
