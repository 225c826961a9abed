//! A node misses many epochs, and then catches up from peers that lie to it.

use anyhow::{Context, Result};
use meridel_types::EpochChain;

use super::Drill;
use crate::{
    link::{ChainDamage, DAMAGE_COUNTER},
    scenario::Action,
    timeline::wait_until,
};

const DAMAGES: [ChainDamage; 3] = [ChainDamage::Forged, ChainDamage::Skipped, ChainDamage::Reordered];
/// How many damaged responses of each kind the node must get.
const DAMAGED_RESPONSE_COUNT: u64 = 3;

fn change_epochs(drill: &Drill<'_>, lagging: usize) -> Result<()> {
    let candidates: Vec<_> =
        drill.cluster.banks.iter().rev().copied().filter(|bank| *bank != lagging).collect();
    let start_us = drill.get_us();
    // An even number of steps leaves nobody excluded.
    for step_index in 0..drill.options.epochs.next_multiple_of(2) {
        let change = drill.cluster.run_churn_step(&candidates, 1, step_index, &drill.start_timer())?;
        if step_index < 4 || step_index % 10 == 9 {
            drill.events.add_event(format!("change {}: {change}", step_index + 1));
        }
    }
    drill.measure_p99_ratio(start_us, start_us..drill.get_us(), None);
    let epoch = drill.read_ledger()?.membership.get_epoch();
    drill.require(
        epoch >= drill.options.epochs as u64,
        format!("bank {lagging} has missed {epoch} epoch changes"),
    );
    Ok(())
}

/// Every peer's catch-up response arrives with a damaged first link, so the node must stay in epoch 0.
fn offer_damaged_chains(drill: &Drill<'_>, lagging: usize) -> Result<()> {
    for damage in DAMAGES {
        drill.update_links(&format!("gets {damage:?} links"), &[lagging], |faults| {
            faults.chain_damage = Some(damage)
        })?;
        drill.cluster.start_node(lagging)?;
        let status = wait_until("damaged catch-up responses", drill.get_timeout(), || {
            let status = drill.cluster.fetch_status(lagging)?;
            let count = status.counters.get(DAMAGE_COUNTER).copied().unwrap_or(0);
            (count >= DAMAGED_RESPONSE_COUNT || status.epoch > 0).then_some(status)
        })?;
        drill.require(
            status.epoch == 0,
            format!("bank {lagging} refuses {damage:?} links: epoch {}", status.epoch),
        );
        drill.cluster.kill_node(lagging);
    }
    drill.cluster.update_links(lagging, |faults| faults.chain_damage = None)
}

fn check_chain_as_client(drill: &Drill<'_>) -> Result<()> {
    let verifier = drill.cluster.get_operator().get_verifier();
    let links = verifier.get_links_before(verifier.get_newest_epoch());
    let check_links = |links: &[_]| EpochChain::new(verifier.get_genesis())?.extend(links);
    let start_us = drill.get_us();
    check_links(&links).context("the epoch chain is invalid")?;
    drill.measure_elapsed_time("a client's check of the epoch chain, ms", start_us, None);
    let is_refused = |damage: ChainDamage| {
        let mut links = links.clone();
        damage.apply(&mut links, |link| &mut link.certificate);
        check_links(&links).is_err()
    };
    drill.require(
        DAMAGES.into_iter().all(is_refused),
        "a client refuses a forged, a skipped and a reordered link",
    );
    Ok(())
}

/// At first the node hears only the liar, so that it is certain to be lied to.
fn catch_up_beside_liar(drill: &Drill<'_>, lagging: usize) -> Result<()> {
    let cluster = drill.cluster;
    let liar = drill.select_followers(1, &[])?[0];
    cluster.kill_node(liar);
    drill.start_lying("lying-server", &[liar])?;
    cluster.start_node(liar)?;
    // With f = 1, the liar and the lagging node together are more than the cluster tolerates.
    wait_until("the liar to answer", drill.get_timeout(), || cluster.fetch_status(liar))?;
    let honest = cluster.banks.iter().filter(|bank| **bank != liar).map(|&bank| cluster.get_bank_id(bank));
    drill.update_links("hears only the liar", &[lagging], |faults| {
        faults.unreachable = honest.clone().collect()
    })?;
    drill.apply_action(Action::Restart, &[lagging])?;
    drill.hold_state();
    let start_us = drill.update_links("hears every peer", &[lagging], |faults| faults.unreachable.clear())?;
    drill.wait_until_ready(&[lagging])?;
    drill.measure_elapsed_time("catch-up, ms", start_us, None);
    drill.wait_until_ready(&[liar])
}

pub fn miss_epochs(drill: &Drill<'_>) -> Result<()> {
    drill.ensure_exclusions_fit(1)?;
    let lagging = drill.select_followers(1, &[])?[0];
    drill.apply_action(Action::Kill, &[lagging])?;
    change_epochs(drill, lagging)?;
    check_chain_as_client(drill)?;
    offer_damaged_chains(drill, lagging)?;
    catch_up_beside_liar(drill, lagging)?;
    drill.require_vote(lagging)
}
