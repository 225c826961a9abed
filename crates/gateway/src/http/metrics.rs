//! The Prometheus endpoint. See docs/gateway-operations.md.

use std::sync::Arc;

use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use meridel_api::DiskSpace;
use prometheus_client::{
    encoding::text,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use crate::{
    Gateway,
    credentials::Credentials,
    journal::{find_backup_time_s, measure_journal_bytes},
    scheduler::Backlog,
};

const MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Reads nothing from the journal or the nodes, so it answers while they do not.
pub(super) async fn get_metrics(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    let (mut registry, mut body) = (Registry::with_prefix("meridel_gateway"), String::new());
    gateway.monitor.register_counters(&mut registry);
    gateway.balances.register_gauges(&mut registry);
    let foreign_debits = ConstCounter::new(
        gateway.driver.journal.get_foreign_debit_count().max(gateway.initial_foreign_debit_count),
    );
    registry.register("foreign_debits", "Settled batches of the bank that the journal lacks", foreign_debits);
    let (config, submitter, path) = (&gateway.config, &gateway.submitter, &gateway.journal_path);
    let (Backlog { due, held }, longest_wait, suspended_count) = {
        let queue = submitter.lock_queue();
        (queue.get_backlog(), queue.find_longest_wait(), queue.count_suspended_payments())
    };
    let Credentials { certificate_expiry_s, has_reload_failed, .. } = *gateway.credentials.borrow();
    let read_age = submitter.reader.get_time().get_read_age();
    let journal_bytes = measure_journal_bytes(path);
    let count = |count: usize| Some(count as f64);
    let gauges = [
        ("due_payments", "Payments without a result that are not held", count(due.payment_count)),
        ("due_transfers", "Their transfers", count(due.transfer_count)),
        ("held_payments", "Held payments", count(held.payment_count)),
        ("held_transfers", "Their transfers", count(held.transfer_count)),
        ("max_due_payments", "max_pending_payments", count(config.max_pending_payments)),
        ("max_due_transfers", "max_pending_transfers", count(config.max_pending_transfers)),
        ("max_held_payments", "max_held_payments", count(config.max_held_payments)),
        ("max_held_transfers", "max_held_transfers", count(config.max_held_transfers)),
        (
            "suspended_payments",
            "Payments from a backup or an earlier release that were not sent again",
            count(suspended_count),
        ),
        (
            "longest_wait_seconds",
            "For how long the oldest due payment has waited",
            Some(longest_wait.as_secs_f64()),
        ),
        ("failing", "1 while /healthz is 503", Some(submitter.find_failure_cause().is_some().into())),
        (
            "fenced",
            "1 while the gateway lacks the bank's current payment key",
            Some(submitter.reader.is_fenced().into()),
        ),
        ("ledger_read_age_seconds", "Since the last verified read", read_age.map(|age| age.as_secs_f64())),
        (
            "ledger_time_lead_seconds",
            "The time of that read minus the local time",
            submitter.reader.get_time().get_lead_ms().map(|lead_ms| lead_ms as f64 / 1000.0),
        ),
        ("journal_bytes", "The size of the journal", Some(journal_bytes as f64)),
        (
            "disk_free_bytes",
            "On the journal's file system",
            DiskSpace::measure(path).ok().map(|space| space.free_bytes as f64),
        ),
        (
            "last_backup_seconds",
            "When the last backup ended, or 0",
            Some(find_backup_time_s(path).unwrap_or(0) as f64),
        ),
        ("reload_failed", "1 if the last reload of credentials failed", Some(has_reload_failed.into())),
        (
            "certificate_expiry_seconds",
            "When the certificate expires",
            certificate_expiry_s.map(|time_s| time_s as f64),
        ),
    ];
    for (name, help, value) in gauges {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
    text::encode(&mut body, &registry).expect("a string accepts every write");
    ([(CONTENT_TYPE, MEDIA_TYPE)], body)
}
