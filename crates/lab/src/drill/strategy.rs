//! A coalition follows a strategy file, while only the honest banks send load.

use anyhow::{Context, Result, ensure};
use meridel_adversary::strategy::{Coalition, MAX_P99_RATIO, MIN_COMMITTED_SHARE, Strategy};
use meridel_client::get_unix_ms;

use super::{Drill, DrillOptions, select_seconds};
use crate::{cluster::Cluster, command::READY_TIMEOUT, link::STRATEGY_COUNTER, timeline::wait_until};

fn get_strategy(options: &DrillOptions) -> Result<&Strategy> {
    options.strategy.as_ref().context("the drill needs --strategy FILE")
}

/// Excludes the members that the strategy asks for, and places its voters relative to the leader.
pub fn prepare_coalition(cluster: &Cluster, options: &DrillOptions) -> Result<Coalition> {
    let (strategy, start) = (get_strategy(options)?, std::time::Instant::now());
    for bank in cluster.select_excluded(strategy) {
        cluster.exclude_by_motion(bank, &|| start.elapsed() > READY_TIMEOUT)?;
    }
    // The read commits in the newest epoch, so its leader is known.
    cluster.read_ledger(options.timeout_s)?;
    let (leader, status) = cluster.find_leader_status()?;
    cluster.place_coalition(strategy, status.epoch, status.view, leader)
}

pub fn follow_strategy(drill: &Drill<'_>) -> Result<()> {
    let (cluster, coalition) = (drill.cluster, drill.coalition);
    let faulty_banks = cluster.find_indexes(&coalition.list_members());
    ensure!(!faulty_banks.is_empty(), "the placement of the strategy has no faulty member");
    {
        let mut findings = drill.findings.borrow_mut();
        findings.guilty.extend(cluster.find_indexes(&coalition.excluded));
        findings.suspects.extend(&faulty_banks);
        findings.has_foreign_batches = true;
    }
    let fault_us = drill.events.add_event(format!("banks {faulty_banks:?} follow the strategy"));
    let unix_ms = get_unix_ms()..get_unix_ms() + drill.duration.as_millis() as u64;
    cluster.schedule_strategy(get_strategy(drill.options)?, coalition, unix_ms)?;
    let during_us = drill.hold_state();
    let seconds = select_seconds(during_us.clone());
    let drops_refused = drill.options.workload.drop_refused;
    let limit_percent = (100.0 * (1.0 - MIN_COMMITTED_SHARE)).round();
    drill.add_measure("honest load without a receipt meanwhile, %", Some(limit_percent), move |statistics| {
        let rows = statistics.seconds.iter().take(seconds.end as usize).skip(seconds.start as usize);
        let receipt_count: u64 = rows.clone().map(|second| second.receipt_count).sum();
        // A batch that is given up after its refusal has no latency.
        let dropped_count: u64 = rows.map(|second| u64::from(drops_refused) * second.refused_count).sum();
        let scheduled_count = (statistics.collect_latencies(seconds).count() + dropped_count).max(1);
        100.0 * scheduled_count.saturating_sub(receipt_count) as f64 / scheduled_count as f64
    });
    drill.measure_p99_ratio(fault_us, during_us, Some(MAX_P99_RATIO));
    drill.measure_longest_wait(fault_us, None);
    wait_until("every faulty node to report that it ran the strategy", drill.get_timeout(), || {
        let has_run = |&bank: &usize| {
            cluster.fetch_status(bank).is_some_and(|status| status.counters.contains_key(STRATEGY_COUNTER))
        };
        faulty_banks.iter().all(has_run).then_some(())
    })?;
    drill.wait_for_receipt()
}
