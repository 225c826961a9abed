//! Replays make honest voters look guilty, in a cluster that one wrong exclusion would halt.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::Result;
use meridel_types::DismissalReason;

use super::Drill;
use crate::link::REPLAY_COUNTER;

/// The forgers join after the first period, so that the flags of replays alone can be counted.
const PERIOD_COUNT: u32 = 5;
const MAX_FORGER_COUNT: usize = 3;

/// Sums over the honest nodes.
fn count_dismissals(drill: &Drill<'_>) -> Result<BTreeMap<DismissalReason, u64>> {
    let mut totals = BTreeMap::new();
    for (reason, count) in drill.list_flags()?.into_iter().flat_map(|list| list.dismissed_counts) {
        *totals.entry(reason).or_default() += count;
    }
    Ok(totals)
}

/// Returns the number of flags that one period added.
fn run_period(drill: &Drill<'_>) -> Result<u64> {
    let earlier_count: u64 = count_dismissals(drill)?.values().sum();
    thread::sleep(drill.duration / PERIOD_COUNT);
    let count = count_dismissals(drill)?.values().sum::<u64>().saturating_sub(earlier_count);
    drill.events.add_event(format!("{count} flags dismissed in this period"));
    Ok(count)
}

pub fn replay_messages(drill: &Drill<'_>) -> Result<()> {
    let cluster = drill.cluster;
    let forgers = drill.select_followers(cluster.get_fault_bound().min(MAX_FORGER_COUNT), &[])?;
    let text = "5% of messages replayed, 2% duplicated, 2% reordered, 0.1% dropped";
    let fault_us = drill.update_links(text, &cluster.banks, |faults| {
        (faults.replay_percent, faults.duplicate_percent) = (5.0, 2.0);
        (faults.reorder_percent, faults.drop_percent) = (2.0, 0.1);
    })?;
    let replay_flag_count = run_period(drill)?;
    drill.require(replay_flag_count > 0, format!("replays alone raised {replay_flag_count} false flags"));
    drill.start_lying("flag-forger", &forgers)?;
    let counts = (1..PERIOD_COUNT).map(|_| run_period(drill)).collect::<Result<Vec<_>>>()?;
    drill.measure_p99_ratio(fault_us, fault_us..drill.get_us(), None);
    drill.require(
        counts.iter().all(|count| *count > 0),
        format!("false flags came in every period: {counts:?}"),
    );
    let dismissals = count_dismissals(drill)?;
    let forged_count = dismissals.get(&DismissalReason::InvalidSignature).copied().unwrap_or(0);
    drill.require(forged_count > 0, format!("{forged_count} flags with forged signatures were dismissed"));
    drill.require(drill.list_flags()?.iter().all(|list| list.proven_count == 0), "no flag is proven");
    for (reason, count) in dismissals {
        drill.add_figure(
            format!("flags dismissed as {}", serde_json::to_string(&reason)?.trim_matches('"')),
            count as f64,
        );
    }
    let statuses = cluster.fetch_statuses(&cluster.banks, Duration::from_secs(5));
    let replay_count: u64 = statuses.values().filter_map(|status| status.counters.get(REPLAY_COUNTER)).sum();
    drill.add_figure("replayed messages", replay_count as f64);
    drill.wait_for_receipt()
}
