//! The measurements of a load run, and their text form.

use std::{collections::BTreeMap, fmt};

use meridel_types::api::Response;

use crate::{Cluster, NodeIndex, OperationId, SECOND_US, Usage};

/// From submission to receipt. An unanswered batch counts with its wait until the end of the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Latencies {
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
}

impl Latencies {
    pub(crate) fn from_waits(mut waits_us: Vec<u64>) -> Self {
        waits_us.sort_unstable();
        let find_percentile = |percent: usize| {
            waits_us.get((waits_us.len() * percent).div_ceil(100).saturating_sub(1)).copied()
        };
        let [p50_us, p99_us, max_us] = [50, 99, 100].map(|percent| find_percentile(percent).unwrap_or(0));
        Self { p50_us, p99_us, max_us }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SecondReport {
    /// The batches submitted in this second.
    pub submitted: BankReport,
    /// The batches of the load that entered the history in this second.
    pub committed_count: u64,
    /// The newest epoch and view of a correct node at the end of the second.
    pub epoch: u64,
    pub view: u64,
}

/// The results of a set of batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BankReport {
    pub submitted_count: u64,
    pub receipt_count: u64,
    pub refused_count: u64,
    pub unanswered_count: u64,
    /// The latencies of the batches that were not refused.
    pub latencies: Latencies,
    /// The longest wait for a refusal.
    pub max_refusal_us: u64,
}

/// What a node used until the load ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeReport {
    pub usage: Usage,
    /// The bytes that it queued, by kind of message.
    pub bytes_by_kind: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoadReport {
    /// The seconds of the load, followed by those of the drain.
    pub seconds: Vec<SecondReport>,
    pub duration_s: u64,
    pub total: BankReport,
    pub banks: BTreeMap<NodeIndex, BankReport>,
    pub nodes: Vec<NodeReport>,
    /// How far the view advanced, summed over the epochs.
    pub view_change_count: u64,
    pub mean_batch_bytes: u64,
    /// The counters of the correct, running nodes, summed.
    pub counters: BTreeMap<String, u64>,
}

pub(super) struct Recorder {
    report: LoadReport,
    senders: Vec<NodeIndex>,
    /// The sender, the second and the operation of each batch.
    batches: Vec<(NodeIndex, usize, OperationId)>,
    ledger_size: usize,
    batch_bytes: u64,
    view: (u64, u64),
}

fn find_newest_view(cluster: &Cluster) -> (u64, u64) {
    let statuses = cluster.list_correct_statuses().into_iter();
    statuses.map(|status| (status.epoch, status.view)).max().unwrap_or_default()
}

fn summarize_batches(cluster: &Cluster, operations: impl Iterator<Item = OperationId>) -> BankReport {
    let (mut report, mut waits_us) = (BankReport::default(), Vec::new());
    for id in operations {
        let wait_us = cluster.get_wait_us(id);
        report.submitted_count += 1;
        match cluster.find_response(id) {
            Some(Response::Error(_)) => {
                report.refused_count += 1;
                report.max_refusal_us = report.max_refusal_us.max(wait_us);
                continue;
            }
            Some(_) => report.receipt_count += 1,
            None => report.unanswered_count += 1,
        }
        waits_us.push(wait_us);
    }
    BankReport { latencies: Latencies::from_waits(waits_us), ..report }
}

impl Recorder {
    /// Also resets the usage of every node.
    pub fn new(cluster: &mut Cluster, senders: &[NodeIndex]) -> Self {
        for node in &mut cluster.nodes {
            (node.usage, node.traffic) = (Usage::default(), Some(Default::default()));
        }
        Self {
            report: LoadReport::default(),
            senders: senders.to_vec(),
            batches: Vec::new(),
            ledger_size: cluster.checker.get_entries().len(),
            batch_bytes: 0,
            view: find_newest_view(cluster),
        }
    }

    pub fn add_batch(&mut self, sender: NodeIndex, id: OperationId) {
        self.batches.push((sender, self.report.seconds.len(), id));
    }

    pub fn has_unanswered_batch(&self, cluster: &Cluster) -> bool {
        self.batches.iter().any(|&(.., id)| cluster.find_response(id).is_none())
    }

    pub fn finish_second(&mut self, cluster: &Cluster, is_under_load: bool) {
        let mut committed_count = 0;
        for entry in &cluster.checker.get_entries()[self.ledger_size..] {
            if let Some(batch) = entry.as_batch()
                && cluster
                    .checker
                    .find_bank_index(batch.debtor)
                    .is_some_and(|bank| self.senders.contains(&bank))
            {
                committed_count += 1;
                self.batch_bytes += batch.get_encoded_length() as u64;
            }
        }
        self.ledger_size = cluster.checker.get_entries().len();
        let (epoch, view) = find_newest_view(cluster).max(self.view);
        self.report.view_change_count += if epoch == self.view.0 { view - self.view.1 } else { view };
        self.view = (epoch, view);
        self.report.seconds.push(SecondReport { committed_count, epoch, view, ..SecondReport::default() });
        if is_under_load {
            self.report.duration_s += 1;
            let build_report = |node: &crate::node::Node| NodeReport {
                usage: node.usage,
                bytes_by_kind: node.traffic.iter().flat_map(|traffic| traffic.list_bytes()).collect(),
            };
            self.report.nodes = cluster.nodes.iter().map(build_report).collect();
        }
    }

    pub fn build_report(self, cluster: &Cluster) -> LoadReport {
        let Self { mut report, senders, batches, batch_bytes, .. } = self;
        let summarize = |is_included: &dyn Fn(NodeIndex, usize) -> bool| {
            let included = batches.iter().filter(|&&(sender, second, _)| is_included(sender, second));
            summarize_batches(cluster, included.map(|&(.., id)| id))
        };
        report.total = summarize(&|_, _| true);
        report.banks = senders.iter().map(|&bank| (bank, summarize(&|sender, _| sender == bank))).collect();
        for (index, second_report) in report.seconds.iter_mut().enumerate() {
            second_report.submitted = summarize(&|_, second| second == index);
        }
        report.mean_batch_bytes =
            batch_bytes / report.seconds.iter().map(|second| second.committed_count).sum::<u64>().max(1);
        for (name, count) in cluster.list_correct_statuses().into_iter().flat_map(|status| status.counters) {
            *report.counters.entry(name).or_default() += count;
        }
        report
    }
}

impl LoadReport {
    /// Returns the bank with the highest p99.
    pub fn find_worst_bank(&self) -> Option<(NodeIndex, &BankReport)> {
        self.banks
            .iter()
            .map(|(&bank, report)| (bank, report))
            .max_by_key(|(_, report)| report.latencies.p99_us)
    }

    /// Returns the batches that committed while the load lasted.
    pub fn count_committed_under_load(&self) -> u64 {
        self.seconds.iter().take(self.duration_s as usize).map(|second| second.committed_count).sum()
    }

    fn compute_mbit_s(&self, byte_count: u64) -> f64 {
        (byte_count * 8) as f64 / (self.duration_s * SECOND_US) as f64
    }

    fn write_usage(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let find_busiest = |get_amount: fn(&Usage) -> u64| {
            self.nodes.iter().enumerate().max_by_key(|(_, node)| get_amount(&node.usage))
        };
        if let Some((index, node)) = find_busiest(|usage| usage.uplink_bytes) {
            let total_bytes: u64 = self.nodes.iter().map(|node| node.usage.uplink_bytes).sum();
            let [busiest, mean] = [node.usage.uplink_bytes, total_bytes / self.nodes.len() as u64]
                .map(|bytes| self.compute_mbit_s(bytes));
            writeln!(
                formatter,
                "uplinks: mean {mean:.1} Mbit/s; node {index} sent {busiest:.1} Mbit/s, and queued:"
            )?;
            for (kind, &byte_count) in &node.bytes_by_kind {
                writeln!(formatter, "{:>12.2} Mbit/s  {kind}", self.compute_mbit_s(byte_count))?;
            }
        }
        if let Some((index, node)) = find_busiest(|usage| usage.downlink_bytes) {
            writeln!(
                formatter,
                "busiest downlink: node {index}, {:.1} Mbit/s",
                self.compute_mbit_s(node.usage.downlink_bytes)
            )?;
        }
        if let Some((index, node)) = find_busiest(|usage| usage.processor_ns) {
            let core_count =
                |processor_ns: u64| processor_ns as f64 / (self.duration_s * SECOND_US * 1_000) as f64;
            let total_ns: u64 = self.nodes.iter().map(|node| node.usage.processor_ns).sum();
            let (busiest, mean) =
                (core_count(node.usage.processor_ns), core_count(total_ns / self.nodes.len() as u64));
            writeln!(formatter, "processors: mean {mean:.2} cores; node {index} used {busiest:.2}")?;
        }
        if let Some((index, node)) =
            find_busiest(|usage| usage.tunnel_ns).filter(|(_, node)| node.usage.tunnel_ns > 0)
        {
            let total_count: u64 = self.nodes.iter().map(|node| node.usage.packet_count).sum();
            let [mean, busiest] = [total_count / self.nodes.len() as u64, node.usage.packet_count]
                .map(|count| count / self.duration_s);
            let core_count = node.usage.tunnel_ns as f64 / (self.duration_s * SECOND_US * 1_000) as f64;
            writeln!(
                formatter,
                "packets: mean {mean}/s; node {index} had {busiest}/s, in {core_count:.2} cores"
            )?;
        }
        let dropped_count: u64 = self.nodes.iter().map(|node| node.usage.dropped_count).sum();
        writeln!(formatter, "messages dropped by full send queues: {dropped_count}")
    }
}

impl fmt::Display for BankReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { submitted_count, receipt_count, refused_count, unanswered_count, latencies, .. } = self;
        let [p50, p99, max, refusal] =
            [latencies.p50_us, latencies.p99_us, latencies.max_us, self.max_refusal_us].map(|us| us / 1_000);
        write!(
            formatter,
            "{submitted_count} submitted, {receipt_count} receipts, {refused_count} refused (within {refusal} ms), \
             {unanswered_count} unanswered; p50 {p50} ms, p99 {p99} ms, max {max} ms"
        )
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "second submitted committed refused epoch  view  p50 ms  p99 ms")?;
        for (index, SecondReport { submitted, committed_count, epoch, view }) in
            self.seconds.iter().enumerate()
        {
            let BankReport { submitted_count, refused_count, latencies, .. } = submitted;
            let (p50, p99) = (latencies.p50_us / 1_000, latencies.p99_us / 1_000);
            writeln!(
                formatter,
                "{index:>6} {submitted_count:>9} {committed_count:>9} {refused_count:>7} {epoch:>5} {view:>5} {p50:>7} {p99:>7}"
            )?;
        }
        writeln!(formatter, "total: {}", self.total)?;
        if let Some((bank, report)) = self.find_worst_bank() {
            writeln!(formatter, "worst bank, {bank}: {report}")?;
        }
        writeln!(
            formatter,
            "{} view changes; {} bytes in a mean batch",
            self.view_change_count, self.mean_batch_bytes
        )?;
        self.write_usage(formatter)?;
        let counters: Vec<_> = self.counters.iter().map(|(name, count)| format!("{name}={count}")).collect();
        writeln!(formatter, "counters: {}", counters.join(" "))
    }
}
