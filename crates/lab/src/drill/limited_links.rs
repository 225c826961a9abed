//! Nobody fails or lies, but the links between the nodes are slow.

use std::ops::Range;

use anyhow::{Context, Result};
use itertools::Itertools;

use super::{Drill, select_seconds};
use crate::{
    load::{Class, Latencies},
    report::Report,
};

const SLOW_SITE_RATE_DIVISOR: f64 = 5.0;
const DRAIN_TARGET_MS: f64 = 2000.0;

/// Requires that the ledger grows, and that a client gets a receipt, in each second of `times_us`.
fn require_steady_commits(drill: &Drill<'_>, times_us: Range<u64>) {
    drill.require_of_report(move |report| {
        let has_commit = |second: &u64| {
            let row = report.timeline.get(*second as usize);
            row.is_some_and(|row| row.receipt_count > 0 && row.committed_count != Some(0))
        };
        let idle_seconds: Vec<_> = select_seconds(times_us).filter(|second| !has_commit(second)).collect();
        (idle_seconds.is_empty(), format!("batches commit in every second; not in {idle_seconds:?}"))
    });
}

/// Returns the seconds in which a view ended that had not lasted its term. A tenth of the term and
/// one second allow for the time before the load and for the sampling.
fn list_early_view_changes(report: &Report, term_ms: u64) -> Vec<usize> {
    let views = report.timeline.iter().filter_map(|row| Some((row.second, row.sample.view?)));
    let first_samples = report.start_view.map(|view| (0, view)).into_iter().chain(views);
    let is_early = |((start_second, view), (end_second, next_view)): &((usize, u64), (usize, u64))| {
        *next_view != view + 1 || (end_second - start_second + 1) as u64 * 1000 < term_ms * 9 / 10
    };
    let changes = first_samples.dedup_by(|earlier, later| earlier.1 >= later.1).tuple_windows();
    changes.filter(is_early).map(|(_, (second, _))| second).collect()
}

/// The links can carry the load.
pub fn carry_load(drill: &Drill<'_>) -> Result<()> {
    let term_ms = drill.cluster.get_node(0).read_config()?.replica.leader_term_ms;
    require_steady_commits(drill, drill.hold_state());
    drill.require_of_report(|report| {
        (report.refused_count == 0, format!("no batch is refused; refused: {}", report.refused_count))
    });
    drill.require_of_report(move |report| {
        let seconds = list_early_view_changes(report, term_ms);
        (seconds.is_empty(), format!("every leader serves its term; views end early in seconds {seconds:?}"))
    });
    Ok(())
}

/// The load exceeds the links. The conditions of every drill show that the backlog drains.
pub fn refuse_excess(drill: &Drill<'_>) -> Result<()> {
    let times_us = drill.hold_state();
    let end_us = times_us.end;
    require_steady_commits(drill, times_us);
    drill.require_of_report(|report| {
        (report.refused_count > 0, format!("the excess is refused: {} batches", report.refused_count))
    });
    drill.add_measure("p99 of the refusals, ms", Some(100.0), |statistics| {
        let totals = statistics.classes.get(&Class::Batch);
        totals.map_or(0.0, |totals| totals.refusal_latencies.compute_percentiles().p99)
    });
    drill.add_measure(
        "from the end of the load to the last receipt, ms",
        Some(DRAIN_TARGET_MS),
        move |statistics| statistics.last_receipt_us.saturating_sub(end_us) as f64 / 1000.0,
    );
    Ok(())
}

/// The links of the leader's site lose four fifths of their rate, and then regain it.
pub fn slow_down_site(drill: &Drill<'_>) -> Result<()> {
    let (cluster, options) = (drill.cluster, &drill.options.new_cluster);
    let mbit_s = options.link_mbit_s.context("the drill needs limited links")?;
    let slow_site = options.find_site(cluster.find_leader()?);
    let (slow_banks, other_banks): (Vec<_>, Vec<_>) =
        cluster.banks.iter().partition(|&&bank| options.find_site(bank) == slow_site);
    let set_rates = |mbit_s: f64| {
        let time_us = drill.events.add_event(format!("banks {slow_banks:?}: {mbit_s} Mbit/s"));
        slow_banks.iter().try_for_each(|&bank| cluster.set_link_rate(bank, mbit_s)).map(|()| time_us)
    };
    let fault_us = set_rates(mbit_s / SLOW_SITE_RATE_DIVISOR)?;
    let during_us = drill.hold_state();
    set_rates(mbit_s)?;
    drill.wait_for_receipt()?;
    require_steady_commits(drill, during_us);
    let before = select_seconds(0..fault_us);
    drill.add_measure("the other banks' p99 as a multiple of fault-free p99", Some(1.3), move |statistics| {
        let mut latencies = Latencies::default();
        other_banks
            .iter()
            .filter_map(|bank| statistics.banks.get(bank))
            .for_each(|part| latencies.merge(part));
        latencies.compute_percentiles().p99 / statistics.collect_latencies(before).compute_percentiles().p99
    });
    Ok(())
}
