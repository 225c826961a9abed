//! The report that every command prints, as JSON or as text.

mod record;
mod text;

use std::collections::BTreeMap;

use serde::Serialize;

pub use self::record::*;
use crate::{
    check::Violations,
    cluster::Labels,
    load::{Class, ClassStatistics, Percentiles},
    timeline::Event,
};

#[derive(Debug, Serialize)]
pub struct ClassReport {
    pub answered_count: u64,
    pub unanswered_count: u64,
    pub halted_count: u64,
    pub refused_count: u64,
    pub latency_ms: Percentiles,
    pub refusal_latency_ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub struct SecondReport {
    pub second: usize,
    pub scheduled_count: u64,
    pub receipt_count: u64,
    pub refused_count: u64,
    /// The growth of the ledger, if a node answered at both ends of the second.
    pub committed_count: Option<u64>,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    #[serde(flatten)]
    pub sample: Sample,
}

#[derive(Debug, Serialize)]
pub struct CheckReport {
    pub entry_count: u64,
    pub observation_count: u64,
    pub is_conservation_checked: bool,
    pub violations: Violations,
}

/// docs/lab.md describes each field.
#[derive(Debug, Serialize)]
pub struct Report {
    pub transfers_per_second: f64,
    pub batches_per_second: f64,
    pub latency_ms: Percentiles,
    pub unanswered_count: u64,
    pub refused_count: u64,
    pub violation_count: u64,
    #[serde(flatten)]
    pub ledger: LedgerSummary,
    pub labels: Labels,
    pub duration_s: f64,
    pub longest_wait_ms: f64,
    pub longest_gap_ms: f64,
    pub start_view: Option<u64>,
    pub view_change_count: u64,
    pub rejected_transfer_count: u64,
    pub disk_bytes_per_transfer: Option<f64>,
    pub classes: BTreeMap<Class, ClassReport>,
    pub bank_p99_ms: BTreeMap<usize, f64>,
    pub bank_p99_ratio: Option<f64>,
    pub start_lag_ms: Percentiles,
    pub gateways: BTreeMap<usize, Usage>,
    pub generator: Usage,
    pub check: CheckReport,
    pub errors: Vec<String>,
    pub crashes: Vec<String>,
    pub events: Vec<Event>,
    pub timeline: Vec<SecondReport>,
    pub nodes: Vec<Option<NodeReport>>,
}

/// The node's counter of the views that it entered within an epoch.
const VIEW_CHANGE_COUNTER: &str = "view_changes";

pub fn round_figure(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

pub fn compute_median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

impl From<&ClassStatistics> for ClassReport {
    fn from(totals: &ClassStatistics) -> Self {
        Self {
            answered_count: totals.answered_count,
            unanswered_count: totals.unanswered_count,
            halted_count: totals.halted_count,
            refused_count: totals.refusal_latencies.count(),
            latency_ms: totals.latencies.compute_percentiles(),
            refusal_latency_ms: totals.refusal_latencies.compute_percentiles(),
        }
    }
}

fn build_timeline(record: &Record) -> Vec<SecondReport> {
    let build_second = |(second, totals): (usize, &crate::load::Second)| {
        let Percentiles { p50: p50_ms, p99: p99_ms, max: max_ms, .. } =
            totals.latencies.compute_percentiles();
        let (scheduled_count, receipt_count) = (totals.latencies.count(), totals.receipt_count);
        let sample = record.samples.get(second).copied().unwrap_or_default();
        let previous =
            second.checked_sub(1).map_or(Some(&record.start_sample), |index| record.samples.get(index));
        let sizes = previous.and_then(|previous| previous.ledger_size).zip(sample.ledger_size);
        let committed_count = sizes.map(|(start_size, end_size)| end_size.saturating_sub(start_size));
        let refused_count = totals.refused_count;
        SecondReport {
            second,
            scheduled_count,
            receipt_count,
            refused_count,
            committed_count,
            p50_ms,
            p99_ms,
            max_ms,
            sample,
        }
    };
    record.statistics.seconds.iter().enumerate().map(build_second).collect()
}

impl From<Record> for Report {
    fn from(record: Record) -> Self {
        let timeline = build_timeline(&record);
        let Record { statistics, check, mut nodes, .. } = record;
        // A backlog that drains after the schedule must not raise the rate.
        let elapsed_s = record.duration_us.max(statistics.last_receipt_us).max(1) as f64 / 1e6;
        let transfer_count = statistics.sum_classes(|totals| totals.transfer_count);
        let receipt_count: u64 = timeline.iter().map(|second| second.receipt_count).sum();
        let classes: BTreeMap<_, _> =
            statistics.classes.iter().map(|(class, totals)| (*class, ClassReport::from(totals))).collect();
        let latency_ms = classes.get(&Class::Batch).map(|class| class.latency_ms).unwrap_or_default();
        let bank_p99_ms: BTreeMap<_, _> = statistics
            .banks
            .iter()
            .map(|(bank, latencies)| (*bank, latencies.compute_percentiles().p99))
            .collect();
        let worst_bank_ms = bank_p99_ms.values().copied().fold(0.0, f64::max);
        let view_changes = nodes.values().filter_map(|node| node.counters.get(VIEW_CHANGE_COUNTER));
        let disk_growths = nodes.values().filter(|node| node.disk_growth_bytes > 0 && transfer_count > 0);
        Self {
            transfers_per_second: round_figure(transfer_count as f64 / elapsed_s),
            batches_per_second: round_figure(receipt_count as f64 / elapsed_s),
            latency_ms,
            unanswered_count: statistics.sum_classes(|totals| totals.unanswered_count),
            refused_count: statistics.sum_classes(|totals| totals.refusal_latencies.count()),
            violation_count: check.violations.count(),
            ledger: record.ledger,
            labels: record.labels,
            duration_s: record.duration_us as f64 / 1e6,
            longest_wait_ms: latency_ms.max,
            longest_gap_ms: statistics.longest_gap_us as f64 / 1000.0,
            start_view: record.start_sample.view,
            view_change_count: view_changes.copied().max().unwrap_or(0),
            rejected_transfer_count: transfer_count - statistics.sum_classes(|totals| totals.settled_count),
            disk_bytes_per_transfer: compute_median(disk_growths.map(|node| node.disk_growth_bytes as f64))
                .filter(|_| record.banks.len() == record.bank_count)
                .map(|bytes| round_figure(bytes / transfer_count as f64)),
            classes,
            bank_p99_ratio: compute_median(bank_p99_ms.values().copied())
                .map(|median| round_figure(worst_bank_ms / median)),
            bank_p99_ms,
            start_lag_ms: statistics.start_lags.compute_percentiles(),
            gateways: record.gateways,
            generator: record.generator,
            check: CheckReport {
                entry_count: check.entry_count,
                observation_count: check.observation_count,
                is_conservation_checked: check.is_conservation_checked,
                violations: check.violations,
            },
            errors: statistics.errors,
            crashes: record.crashes,
            events: record.events,
            timeline,
            nodes: (0..record.bank_count).map(|bank| nodes.remove(&bank)).collect(),
        }
    }
}

impl Report {
    /// Returns what makes the run a failure.
    pub fn list_failures(&self) -> Vec<String> {
        let failures = [
            (self.violation_count, "violations"),
            (self.unanswered_count, "unanswered operations"),
            (self.crashes.len() as u64, "crashed nodes"),
        ];
        failures
            .into_iter()
            .filter(|(count, _)| *count > 0)
            .map(|(count, name)| format!("{count} {name}"))
            .collect()
    }
}
