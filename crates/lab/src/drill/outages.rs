//! Processes, disks and the network fail, and nobody lies.

use std::{collections::BTreeSet, thread, time::Duration};

use anyhow::Result;

use super::Drill;
use crate::scenario::Action;

const RECOVERY_TARGET_MS: f64 = 3000.0;
/// Covers the link proxy's reload, and the votes that were already on their way.
pub const SETTLE_TIME: Duration = Duration::from_millis(200);

pub fn fail_leader(drill: &Drill<'_>, action: Action, limit_ms: f64) -> Result<()> {
    let leader = drill.cluster.find_leader()?;
    let fault_us = drill.apply_action(action, &[leader])?;
    drill.wait_for_receipt()?;
    drill.hold_state();
    let successor = drill.cluster.find_leader()?;
    drill.require(successor != leader, format!("bank {successor} leads instead of bank {leader}"));
    let limit_ms = if drill.options.new_cluster.has_sites() { 500.0 } else { limit_ms };
    drill.measure_longest_wait(fault_us, Some(limit_ms));
    drill.apply_action(if action == Action::Pause { Action::Resume } else { Action::Restart }, &[leader])?;
    drill.wait_until_ready(&[leader])
}

pub fn kill_followers(drill: &Drill<'_>) -> Result<()> {
    let fault_us =
        drill.apply_action(Action::Kill, &drill.select_followers(drill.cluster.get_fault_bound(), &[])?)?;
    drill.wait_for_receipt()?;
    drill.measure_p99_ratio(fault_us, drill.hold_state(), Some(1.3));
    drill.measure_longest_wait(fault_us, None);
    Ok(())
}

pub fn kill_leaders(drill: &Drill<'_>) -> Result<()> {
    let fault_us =
        drill.apply_action(Action::Kill, &drill.select_leaders(drill.cluster.get_fault_bound())?)?;
    drill.wait_for_receipt()?;
    drill.hold_state();
    drill.measure_longest_wait(fault_us, Some(1000.0));
    Ok(())
}

pub fn measure_recovery(drill: &Drill<'_>, heal_us: u64) -> Result<()> {
    drill.wait_for_receipt()?;
    drill.measure_elapsed_time(
        "from the end of the outage to a new receipt, ms",
        heal_us,
        Some(RECOVERY_TARGET_MS),
    );
    Ok(())
}

pub fn kill_all(drill: &Drill<'_>) -> Result<()> {
    let banks = &drill.cluster.banks;
    drill.apply_action(Action::Kill, banks)?;
    thread::sleep(Duration::from_secs(1));
    measure_recovery(drill, drill.apply_action(Action::Restart, banks)?)?;
    drill.wait_until_ready(banks)?;
    drill.hold_state();
    Ok(())
}

pub fn lose_quorum(drill: &Drill<'_>) -> Result<()> {
    let mut banks = drill.select_followers(drill.cluster.get_fault_bound(), &[])?;
    banks.push(drill.cluster.find_leader()?);
    drill.apply_action(Action::Kill, &banks)?;
    drill.require_no_progress();
    measure_recovery(drill, drill.apply_action(Action::Restart, &banks[..1])?)?;
    drill.hold_state();
    Ok(())
}

/// The node with the old or empty disk is the leader, which has signed the most.
pub fn replace_disk(drill: &Drill<'_>, action: Action) -> Result<()> {
    let bank = drill.cluster.find_leader()?;
    if action == Action::RestartOldDisk {
        drill.apply_action(Action::SnapshotDisk, &[bank])?;
    }
    drill.hold_state();
    let fault_us = drill.apply_action(action, &[bank])?;
    drill.wait_until_ready(&[bank])?;
    drill.measure_elapsed_time("from the restart to voting, ms", fault_us, Some(120_000.0));
    drill.measure_p99_ratio(fault_us, fault_us..drill.get_us(), None);
    drill.require_vote(bank)
}

pub fn split_network(drill: &Drill<'_>, side: &[usize]) -> Result<()> {
    let others: Vec<_> = drill.cluster.banks.iter().copied().filter(|bank| !side.contains(bank)).collect();
    for (banks, unreachable) in [(side, &others[..]), (&others, side)] {
        let unreachable: BTreeSet<_> =
            unreachable.iter().map(|&bank| drill.cluster.get_bank_id(bank)).collect();
        let text = format!("cut off from the other {}", unreachable.len());
        drill.update_links(&text, banks, |faults| faults.unreachable = unreachable.clone())?;
    }
    thread::sleep(SETTLE_TIME);
    Ok(())
}

pub fn partition_network(drill: &Drill<'_>) -> Result<()> {
    let cluster = drill.cluster;
    let mut minority = drill.select_followers(cluster.get_fault_bound() - 1, &[])?;
    minority.push(cluster.find_leader()?);
    split_network(drill, &minority)?;
    drill.wait_for_receipt()?;
    drill.hold_state();
    split_network(drill, &cluster.banks.iter().copied().step_by(2).collect::<Vec<_>>())?;
    drill.require_no_progress();
    measure_recovery(
        drill,
        drill.update_links("healed", &cluster.banks, |faults| faults.unreachable.clear())?,
    )?;
    drill.hold_state();
    Ok(())
}

pub fn restart_in_turn(drill: &Drill<'_>) -> Result<()> {
    let start_us = drill.get_us();
    let mut clean_count = 0;
    for &bank in &drill.cluster.banks {
        drill.cluster.record_crash(bank);
        clean_count +=
            usize::from(drill.cluster.get_node(bank).stop()?.is_some_and(|status| status.success()));
        drill.apply_action(Action::Restart, &[bank])?;
        drill.wait_until_ready(&[bank])?;
    }
    drill.require(
        clean_count == drill.cluster.banks.len(),
        format!("{clean_count} nodes exited with 0 on SIGTERM"),
    );
    drill.hold_state();
    drill.measure_longest_wait(start_us, None);
    drill.wait_for_receipt()
}
