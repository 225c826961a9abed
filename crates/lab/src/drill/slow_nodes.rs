//! One follower is paused, stalls or lags, while a quorum commits without it.

use std::{thread, time::Duration};

use anyhow::Result;
use meridel_types::api::NodePhase;

use super::Drill;
use crate::{load::Statistics, scenario::Action, timeline::wait_until};

/// A node is current if it holds what had a receipt this long ago.
const MAX_LAG: Duration = Duration::from_millis(200);
/// A host that withholds two thirds of the time. A longer stall would fail a client's ping.
const STALL_TIME: Duration = Duration::from_millis(120);
const RUN_TIME: Duration = Duration::from_millis(60);
const LAG_US: u64 = 200_000;
/// The banks' latencies count from this long after the fault, or after half of a shorter drill.
const SETTLE_TIME: Duration = Duration::from_secs(3);

pub fn pause_voter(drill: &Drill<'_>) -> Result<()> {
    let bank = drill.select_followers(1, &[])?[0];
    let fault_us = drill.apply_action(Action::Pause, &[bank])?;
    drill.hold_state();
    let resume_us = drill.apply_action(Action::Resume, &[bank])?;
    let status = wait_until(&format!("bank {bank} to catch up under load"), drill.get_timeout(), || {
        let size = drill.load.get_progress().ledger_size;
        thread::sleep(MAX_LAG);
        let status = drill.cluster.fetch_status(bank)?;
        (status.phase == NodePhase::Voting && status.ledger_size >= size).then_some(status)
    })?;
    drill.measure_elapsed_time("from the end of the pause to voting, ms", resume_us, None);
    drill.measure_p99_ratio(fault_us, resume_us..drill.get_us(), None);
    drill.add_figure("fetched_entries", status.counters.get("fetched_entries").copied().unwrap_or(0) as f64);
    drill.require_vote(bank)
}

/// Returns the p99 of `bank`, and the median of all banks' p99.
fn compare_banks(statistics: &Statistics, bank: usize) -> (f64, f64) {
    let mut values =
        Vec::from_iter(statistics.banks.values().map(|latencies| latencies.compute_percentiles().p99));
    values.sort_by(f64::total_cmp);
    let own = statistics.banks.get(&bank).map_or(f64::NAN, |latencies| latencies.compute_percentiles().p99);
    (own, values.get(values.len() / 2).copied().unwrap_or(f64::NAN))
}

/// Holds a fault of the node of `bank` for the drill's duration, and measures that bank against the others.
fn measure_bank(drill: &Drill<'_>, bank: usize) -> Result<()> {
    thread::sleep(SETTLE_TIME.min(drill.duration / 2));
    drill.load.restart_bank_latencies();
    drill.hold_state();
    drill.add_measure("p99 of the slow node's bank, ms", None, move |statistics| {
        compare_banks(statistics, bank).0
    });
    drill
        .add_measure("p99 of the median bank, ms", None, move |statistics| compare_banks(statistics, bank).1);
    drill.add_measure("the first as a multiple of the second", Some(2.0), move |statistics| {
        let (own, median) = compare_banks(statistics, bank);
        own / median
    });
    drill.wait_for_receipt()
}

pub fn stall_node(drill: &Drill<'_>) -> Result<()> {
    let bank = drill.select_followers(1, &[])?[0];
    let node = drill.cluster.get_node(bank);
    drill.events.add_event(format!("bank {bank} stalls for {STALL_TIME:?} after each {RUN_TIME:?}"));
    let (stop_sender, stop) = std::sync::mpsc::channel::<()>();
    thread::scope(|scope| {
        let stalls = scope.spawn(move || {
            while stop.recv_timeout(RUN_TIME) == Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
                node.pause()?;
                thread::sleep(STALL_TIME);
                node.resume()?;
            }
            Ok(())
        });
        let result = measure_bank(drill, bank);
        drop(stop_sender);
        stalls.join().expect("a fault does not panic").and(result)
    })
}

pub fn delay_node(drill: &Drill<'_>) -> Result<()> {
    let bank = drill.select_followers(1, &[])?[0];
    let text = format!("messages from other sites arrive {} ms later", LAG_US / 1000);
    drill.update_links(&text, &[bank], |faults| faults.delay_us += LAG_US)?;
    measure_bank(drill, bank)?;
    drill.update_links("healed", &[bank], |faults| faults.delay_us -= LAG_US).map(drop)
}
