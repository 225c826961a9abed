//! The quorum becomes more distant under load, and must still carry it.

use anyhow::{Context, Result};

use super::{Drill, select_seconds};
use crate::scenario::Action;

const MIN_SHARE_PERCENT: u64 = 85;
const ROUTE_FACTOR: u64 = 5;

/// Holds the state, and requires that most of the load of its second half commits in that half.
fn require_load_is_carried(drill: &Drill<'_>, fault_us: u64) {
    let times_us = drill.hold_state();
    let seconds = select_seconds(times_us.start.midpoint(times_us.end)..times_us.end);
    drill.measure_longest_wait(fault_us, None);
    drill.require_of_report(move |report| {
        let rows = report.timeline.iter().filter(|row| seconds.contains(&(row.second as u64)));
        let scheduled_count: u64 = rows.clone().map(|row| row.scheduled_count).sum();
        let receipt_count: u64 = rows.clone().map(|row| row.receipt_count).sum();
        let refused_count: u64 = rows.map(|row| row.refused_count).sum();
        // A batch that is given up after its refusal is not among the scheduled ones.
        let offered_count = scheduled_count + refused_count;
        let text = format!(
            "{MIN_SHARE_PERCENT}% of the load commit in seconds {seconds:?}: {receipt_count} of {offered_count}"
        );
        (offered_count > 0 && 100 * receipt_count >= MIN_SHARE_PERCENT * offered_count, text)
    });
}

/// Kills a follower at the first site, so that every quorum needs a remote voter.
pub fn kill_near_voter(drill: &Drill<'_>) -> Result<()> {
    let (options, leader) = (&drill.options.new_cluster, drill.cluster.find_leader()?);
    let mut banks = drill.cluster.banks.iter().copied();
    let bank = banks.find(|&bank| bank != leader && options.find_site(bank) == 0);
    let bank = bank.context("the drill needs a follower at the first site")?;
    require_load_is_carried(drill, drill.apply_action(Action::Kill, &[bank])?);
    Ok(())
}

/// Lengthens the delay between all sites. The connections stay open.
pub fn lengthen_routes(drill: &Drill<'_>) -> Result<()> {
    anyhow::ensure!(drill.options.new_cluster.link_mbit_s.is_none(), "limited links have a fixed delay");
    let text = format!("the delay between sites is {ROUTE_FACTOR} times as long");
    let fault_us = drill
        .update_links(&text, &drill.cluster.list_honest_nodes(), |faults| faults.delay_us *= ROUTE_FACTOR)?;
    require_load_is_carried(drill, fault_us);
    Ok(())
}
