//! The report as text.

use std::fmt::{Display, Formatter, Result};

use super::{NodeReport, Report, compute_median};

const MIB: f64 = (1 << 20) as f64;
const MAX_TIMELINE_ROW_COUNT: usize = 30;

impl Report {
    fn write_timeline(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(
            formatter,
            "second  scheduled  receipts  refused  commits   p50 ms   p99 ms   max ms  epoch   view  node MiB"
        )?;
        let format_option = |value: Option<u64>| value.map_or("-".into(), |value| value.to_string());
        let group_length = self.timeline.len().div_ceil(MAX_TIMELINE_ROW_COUNT).max(1);
        for group in self.timeline.chunks(group_length) {
            let Some(row) = group.iter().max_by(|left, right| left.p99_ms.total_cmp(&right.p99_ms)) else {
                continue;
            };
            writeln!(
                formatter,
                "{:6} {:10} {:9} {:8} {:>8} {:8.1} {:8.1} {:8.1} {:>6} {:>6} {:9.0}",
                row.second,
                row.scheduled_count,
                row.receipt_count,
                row.refused_count,
                format_option(row.committed_count),
                row.p50_ms,
                row.p99_ms,
                row.max_ms,
                format_option(row.sample.epoch),
                format_option(row.sample.view),
                row.sample.memory_bytes as f64 / MIB,
            )?;
        }
        if group_length > 1 {
            writeln!(formatter, "(of each {group_length} seconds, the one with the highest p99)")?;
        }
        writeln!(formatter)
    }

    fn write_latencies(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { transfers_per_second, batches_per_second, longest_gap_ms, view_change_count, .. } = self;
        writeln!(
            formatter,
            "throughput   {transfers_per_second:.0} transfers/s, {batches_per_second:.0} batches/s"
        )?;
        for (class, report) in &self.classes {
            let name = format!("{class:?}").to_lowercase();
            writeln!(formatter, "{name:12} {} answered: {}", report.answered_count, report.latency_ms)?;
            if report.refused_count > 0 {
                writeln!(
                    formatter,
                    "{name:12} {} refused: {}",
                    report.refused_count, report.refusal_latency_ms
                )?;
            }
            if report.halted_count > 0 {
                writeln!(formatter, "{name:12} {} ended by the halt", report.halted_count)?;
            }
        }
        if let Some(ratio) = self.bank_p99_ratio {
            writeln!(formatter, "banks        the highest p99 is {ratio} times the median bank's")?;
        }
        writeln!(
            formatter,
            "pauses       at most {longest_gap_ms:.1} ms without a receipt, {view_change_count} view changes"
        )
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> Result {
        let nodes = || self.nodes.iter().flatten();
        let summarize = |get_value: fn(&NodeReport) -> f64| {
            (
                compute_median(nodes().map(get_value)).unwrap_or(0.0),
                nodes().map(get_value).fold(0.0, f64::max),
            )
        };
        let (median_cores, max_cores) = summarize(|node| node.usage.cpu_cores);
        let (median_mib, max_mib) = summarize(|node| node.usage.peak_memory_bytes as f64 / MIB);
        writeln!(
            formatter,
            "nodes        {} of {} up; CPU median {median_cores:.2}, max {max_cores:.2} cores; \
             memory median {median_mib:.0}, max {max_mib:.0} MiB",
            nodes().count(),
            self.nodes.len()
        )?;
        let (median_mbit_s, max_mbit_s) = summarize(|node| node.sent.mbit_s);
        writeln!(formatter, "sent         to peers, median {median_mbit_s}, max {max_mbit_s} Mbit/s")?;
        if let Some(bytes) = self.disk_bytes_per_transfer {
            writeln!(formatter, "disk         {bytes} bytes per transfer, the write-ahead log included")?;
        }
        for (bank, usage) in &self.gateways {
            let (cores, mib, written_mib) =
                (usage.cpu_cores, usage.peak_memory_bytes as f64 / MIB, usage.written_bytes as f64 / MIB);
            writeln!(
                formatter,
                "gateway {bank:<4} {cores:.2} cores, {mib:.0} MiB; {written_mib:.0} MiB written"
            )?;
        }
        let (cores, mib) = (self.generator.cpu_cores, self.generator.peak_memory_bytes as f64 / MIB);
        writeln!(formatter, "generator    {cores:.2} cores, {mib:.0} MiB; start lag {}", self.start_lag_ms)
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        self.write_timeline(formatter)?;
        self.write_latencies(formatter)?;
        self.write_resources(formatter)?;
        let super::LedgerSummary { epoch, ledger_size, fault_bound, excluded, halt_reason, .. } =
            &self.ledger;
        writeln!(
            formatter,
            "ledger       size {ledger_size}, epoch {epoch}, fault bound {fault_bound}, excluded {excluded:?}"
        )?;
        halt_reason.iter().try_for_each(|reason| writeln!(formatter, "halted       {reason}"))?;
        self.errors.iter().try_for_each(|error| writeln!(formatter, "unanswered   {error}"))?;
        self.crashes.iter().try_for_each(|crash| writeln!(formatter, "crash        {crash}"))?;
        self.check
            .violations
            .examples
            .iter()
            .try_for_each(|example| writeln!(formatter, "violation    {example}"))?;
        write!(
            formatter,
            "check        {} violations, {} unanswered; {} observations against {} entries{}",
            self.violation_count,
            self.unanswered_count,
            self.check.observation_count,
            self.check.entry_count,
            if self.check.is_conservation_checked { "" } else { "; the sum of all balances was not read" },
        )
    }
}
