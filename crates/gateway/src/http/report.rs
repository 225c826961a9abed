//! The answer about one payment, as JSON or as pacs.002.

use axum::{
    Json,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use meridel_client::get_unix_ms;
use meridel_iso20022::{OriginalMessage, PaymentStatus, Reason, StatusReport, TransferTerms};
use meridel_types::Uetr;
use serde::{Deserialize, Serialize};

use crate::result::PaymentResult;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ReportFormat {
    #[default]
    Json,
    Pacs002,
}

pub(super) struct Report {
    pub http_status: StatusCode,
    content: StatusReport,
    /// The position and the epoch of the verified receipt.
    receipt: Option<(u64, u64)>,
    has_message: bool,
    pub ignored_columns: Vec<String>,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    batch_id: &'a str,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<&'a str>,
    position: Option<u64>,
    epoch: Option<u64>,
    /// Whether the ordered copy delivers a file.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_message: bool,
    transfers: Vec<JsonTransferStatus<'a>>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    ignored_columns: &'a [String],
}

#[derive(Serialize)]
struct JsonTransferStatus<'a> {
    reference: Option<&'a str>,
    uetr: Option<Uetr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction_id: Option<&'a str>,
    #[serde(flatten)]
    terms: Option<TransferTerms>,
    #[serde(flatten)]
    status: &'a PaymentStatus,
}

impl Report {
    fn new(http_status: StatusCode, content: StatusReport) -> Self {
        Self { http_status, content, receipt: None, has_message: false, ignored_columns: Vec::new() }
    }

    pub fn from_pending(original: OriginalMessage, reason: String) -> Self {
        Self::new(StatusCode::ACCEPTED, StatusReport::from_pending(original, reason))
    }

    pub fn from_result(result: &PaymentResult, content: StatusReport) -> Self {
        let http_status = match result {
            PaymentResult::Ordered(status) if status.is_final() => StatusCode::OK,
            PaymentResult::Ordered(_) => StatusCode::ACCEPTED,
            PaymentResult::Refused(refusal) => match refusal.reason {
                Reason::DuplicateMessage
                | Reason::DuplicateTransfer
                | Reason::RepeatedIdentifier
                | Reason::PossibleDuplicate => StatusCode::CONFLICT,
                _ => StatusCode::UNPROCESSABLE_ENTITY,
            },
        };
        let receipt = result.get_receipt().map(|receipt| (receipt.position, receipt.entry.epoch));
        let batch = result.get_receipt().and_then(|receipt| receipt.entry.as_batch());
        Self {
            receipt,
            has_message: batch.is_some_and(|batch| batch.message.is_some()),
            ..Self::new(http_status, content)
        }
    }

    pub fn to_response(&self, format: ReportFormat) -> Response {
        match format {
            ReportFormat::Json => (self.http_status, Json(self.to_json())).into_response(),
            ReportFormat::Pacs002 => {
                (self.http_status, [(CONTENT_TYPE, "application/xml")], self.content.to_xml(get_unix_ms()))
                    .into_response()
            }
        }
    }

    fn to_json(&self) -> JsonReport<'_> {
        let StatusReport { original, group_status, statuses } = &self.content;
        let (code, message) = match group_status {
            Some(PaymentStatus::Rejected { reason, detail }) => (Some(*reason), Some(detail.as_str())),
            Some(PaymentStatus::Pending { detail, .. }) => (None, Some(detail.as_str())),
            _ => (None, None),
        };
        let transfers = std::iter::zip(&original.transactions, statuses).map(|(transaction, status)| {
            JsonTransferStatus {
                reference: transaction.end_to_end_id.as_deref(),
                uetr: transaction.uetr,
                transaction_id: transaction.transaction_id.as_deref(),
                terms: transaction.terms,
                status,
            }
        });
        JsonReport {
            batch_id: &original.message_id,
            status: match group_status
                .as_ref()
                .map_or(self.content.get_group_code(), PaymentStatus::get_iso_code)
            {
                "ACSC" => "settled",
                "PART" => "partially_settled",
                "RJCT" => "rejected",
                _ => "pending",
            },
            code,
            message,
            position: self.receipt.map(|(position, _)| position),
            epoch: self.receipt.map(|(_, epoch)| epoch),
            has_message: self.has_message,
            transfers: transfers.collect(),
            ignored_columns: &self.ignored_columns,
        }
    }
}
