//! The log line and the counters for each event of a payment.

use std::{fmt, time::Duration};

use axum::http::StatusCode;
use meridel_iso20022::{PaymentStatus, StatusReport};
use meridel_types::Receipt;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{
    journal::Admission,
    message::{Payment, Totals, sum_amounts},
    result::PaymentResult,
};

type Counters<const LABEL_COUNT: usize> = Family<[(&'static str, String); LABEL_COUNT], Counter>;

pub(crate) struct Monitor {
    responses: Counters<2>,
    messages: Counters<2>,
    results: Counters<1>,
    transfers: Counters<1>,
    durations: Histogram,
    unreadable_messages: Counter,
}

struct TotalsText(Totals);

impl fmt::Display for TotalsText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().enumerate().try_for_each(|(index, (currency, amount))| {
            write!(formatter, "{}{currency}:{amount}", if index == 0 { "" } else { "," })
        })
    }
}

/// The encoder writes a label's value as it is.
fn build_token_label(name: &str) -> (&'static str, String) {
    ("token", name.replace(['"', '\\', '\n'], "_"))
}

/// For the log, since an id that was not validated may have any length.
pub(crate) fn truncate_batch_id(batch_id: &str) -> String {
    batch_id.chars().take(meridel_types::MAX_BATCH_ID_CHARACTERS).collect()
}

impl Monitor {
    pub fn new() -> Self {
        let monitor = Self {
            responses: Family::default(),
            messages: Family::default(),
            results: Family::default(),
            transfers: Family::default(),
            durations: Histogram::new(exponential_buckets(0.005, 2.0, 16)),
            unreadable_messages: Counter::default(),
        };
        // `increase` misses the first event of a series that does not exist before it.
        monitor.count_transfers(0, 0);
        drop(monitor.responses.get_or_create(&[build_token_label(""), ("status", "401".into())]));
        monitor
    }

    pub fn register_counters(&self, registry: &mut Registry) {
        registry.register("responses", "HTTP responses", self.responses.clone());
        registry.register("messages", "Payment messages, by what became of them", self.messages.clone());
        registry.register("results", "Final results of accepted payments", self.results.clone());
        registry.register("transfers", "Transfers in those results", self.transfers.clone());
        registry.register(
            "payment_duration_seconds",
            "From being due to the receipt",
            self.durations.clone(),
        );
        registry.register(
            "unreadable_messages",
            "Failures to open a delivered message",
            self.unreadable_messages.clone(),
        );
    }

    pub fn record_unreadable_message(&self, position: u64, cause: &str) {
        self.unreadable_messages.inc();
        tracing::warn!(position, cause, "cannot open a delivered message");
    }

    /// `token` is empty for a request without a valid one.
    pub fn record_response(&self, token: &str, status: StatusCode) {
        self.responses.get_or_create(&[build_token_label(token), ("status", status.as_str().into())]).inc();
    }

    fn count_message(&self, token: &str, outcome: &str) {
        self.messages.get_or_create(&[build_token_label(token), ("outcome", outcome.into())]).inc();
    }

    fn count_transfers(&self, settled_count: usize, rejected_count: usize) {
        for (status, count) in [("settled", settled_count), ("rejected", rejected_count)] {
            self.transfers.get_or_create(&[("status", status.into())]).inc_by(count as u64);
        }
    }

    pub fn record_admission(&self, payment: &Payment, admission: &Admission) {
        let (outcome, code) = match admission {
            Admission::Accepted(_) => ("accepted", None),
            Admission::Repeated(_) | Admission::Ordered { .. } => ("retry", None),
            Admission::Refused(refusal) => ("refused", Some(refusal.reason.get_iso_code())),
            Admission::Declined => ("declined", None),
            Admission::OverLimit(_) => ("limit_exceeded", None),
        };
        let (token, batch) = (payment.get_token_name().unwrap_or_default(), &payment.batch);
        self.count_message(token, outcome);
        let (transfers, totals) = (batch.transfers.len(), TotalsText(sum_amounts(&batch.transfers)));
        tracing::info!(token, batch_id = batch.batch_id, outcome, code, transfers, %totals, "received a payment");
    }

    pub fn record_invalid_message(&self, token: &str, report: &StatusReport) {
        let code = match report.group_status {
            Some(PaymentStatus::Rejected { reason, .. }) => Some(reason.get_iso_code()),
            _ => None,
        };
        self.count_message(token, "invalid");
        let batch_id = truncate_batch_id(&report.original.message_id);
        tracing::info!(token, batch_id, outcome = "invalid", code, "received a payment");
    }

    /// A payment with a queued transfer is counted by a later call of [`Self::record_final_result`].
    pub fn record_result(&self, payment: &Payment, result: &PaymentResult, duration: Duration) {
        let receipt = result.get_receipt().inspect(|_| self.durations.observe(duration.as_secs_f64()));
        match receipt.filter(|_| result.has_queued_transfer()) {
            Some(Receipt { position, entry, .. }) => {
                let (token, batch_id) = (payment.get_token_name(), &payment.batch.batch_id);
                tracing::info!(
                    token,
                    batch_id,
                    position,
                    queued = entry.count_queued_transfers(),
                    "queued a payment"
                );
            }
            None => self.record_final_result(payment, result),
        }
    }

    pub fn record_final_result(&self, payment: &Payment, result: &PaymentResult) {
        let (batch, settled) = (&payment.batch, result.count_outcomes().settled_count);
        let (status, rejected) =
            (result.get_status_name(batch.transfers.len()), batch.transfers.len() - settled);
        self.results.get_or_create(&[("status", status.into())]).inc();
        self.count_transfers(settled, rejected);
        let (position, code) = match result {
            PaymentResult::Ordered(status) => (Some(status.receipt.position), None),
            PaymentResult::Refused(refusal) => (None, Some(refusal.reason.get_iso_code())),
        };
        let token = payment.get_token_name();
        tracing::info!(
            token,
            batch_id = batch.batch_id,
            status,
            code,
            position,
            settled,
            rejected,
            "finished a payment"
        );
    }
}
