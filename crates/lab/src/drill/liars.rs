//! Voters begin to lie while the load runs.

use anyhow::{Result, ensure};
use meridel_types::api::NodeStatus;

use super::{
    Drill,
    outages::{SETTLE_TIME, measure_recovery, split_network},
};
use crate::{
    cluster::Evidence,
    link::{LIAR_ALTERED_COUNTER, LIAR_CAST_VOTE_COUNTER, LIAR_PROPOSAL_COUNTER, LIAR_SENT_VOTE_COUNTER},
    scenario::Action,
    timeline::wait_until,
};

fn select_liars(drill: &Drill<'_>) -> Result<Vec<usize>> {
    drill.select_followers(drill.cluster.get_fault_bound(), &[])
}

/// Holds the state with the liars, and measures what they cost.
fn measure_lies(drill: &Drill<'_>, fault_us: u64, wait_limit_ms: Option<f64>) -> Result<()> {
    drill.measure_p99_ratio(fault_us, drill.hold_state(), None);
    drill.measure_longest_wait(fault_us, wait_limit_ms);
    drill.wait_for_receipt()
}

/// Returns the leader, and when it began to lie. If the view changes before that node has proposed
/// anything as a liar, the next leader takes its role.
fn corrupt_leader(drill: &Drill<'_>, behavior: &str) -> Result<(usize, u64)> {
    let is_cancelled = drill.start_timer();
    loop {
        let leader = drill.cluster.find_leader()?;
        let fault_us = drill.start_lying(behavior, &[leader])?;
        let has_proposed = wait_until("a proposal of the liar", drill.get_timeout(), || {
            let status = drill.cluster.fetch_status(leader)?;
            let has_proposed = status.counters.get(LIAR_PROPOSAL_COUNTER).is_some_and(|count| *count > 0);
            (has_proposed || status.leader != status.bank).then_some(has_proposed)
        })?;
        if has_proposed {
            return Ok((leader, fault_us));
        }
        drill.update_links("no longer leads, and is honest again", &[leader], |faults| {
            faults.behavior = None
        })?;
        ensure!(!is_cancelled(), "no leader stayed long enough to lie");
    }
}

/// Nobody raises a flag: the fraud monitors must find the proof in the traffic.
pub fn propose_twice(drill: &Drill<'_>) -> Result<()> {
    drill.ensure_exclusions_fit(1)?;
    let (leader, fault_us) = corrupt_leader(drill, "equivocating-leader")?;
    drill.wait_for_exclusion(&[leader])?;
    measure_lies(drill, fault_us, None)
}

pub fn vote_twice(drill: &Drill<'_>) -> Result<()> {
    let liars = select_liars(drill)?;
    drill.ensure_exclusions_fit(liars.len())?;
    let fault_us = drill.start_lying("double-voter", &liars)?;
    drill.wait_for_exclusion(&liars)?;
    measure_lies(drill, fault_us, None)
}

/// One certificate cannot show whether the liars vote: it holds only the first n - f votes, and a
/// liar adds its own vote to a certificate that it builds. So their proxies count the votes.
pub fn withhold_votes(drill: &Drill<'_>) -> Result<()> {
    let (cluster, liars) = (drill.cluster, select_liars(drill)?);
    measure_lies(drill, drill.start_lying("vote-withholder", &liars)?, None)?;
    wait_until("a certificate without any liar's vote", drill.get_timeout(), || {
        let signers = &drill.read_ledger().ok()?.certificate.votes.signers;
        liars.iter().all(|&liar| !signers.contains(liar as u16)).then_some(())
    })?;
    for liar in liars {
        let counters = wait_until(&format!("bank {liar} to cast a vote"), drill.get_timeout(), || {
            let counters = cluster.fetch_status(liar)?.counters;
            (*counters.get(LIAR_CAST_VOTE_COUNTER)? > 0).then_some(counters)
        })?;
        let (cast_count, sent_count) = (counters[LIAR_CAST_VOTE_COUNTER], counters[LIAR_SENT_VOTE_COUNTER]);
        drill.require(
            sent_count == 0,
            format!("bank {liar} sent {sent_count} of {cast_count} votes, expected 0"),
        );
    }
    Ok(())
}

/// For behaviors that leave no other trace at honest nodes.
fn measure_altered_messages(drill: &Drill<'_>, behavior: &str, liars: &[usize]) -> Result<()> {
    let fault_us = drill.start_lying(behavior, liars)?;
    wait_until("a liar to alter a message", drill.get_timeout(), || {
        let mut statuses = liars.iter().filter_map(|&liar| drill.cluster.fetch_status(liar));
        statuses.any(|status| status.counters.get(LIAR_ALTERED_COUNTER) > Some(&0)).then_some(())
    })?;
    measure_lies(drill, fault_us, None)
}

/// The liars are drawn from all followers, so some of them are relays in some view.
pub fn drop_relayed_blocks(drill: &Drill<'_>) -> Result<()> {
    measure_altered_messages(drill, "relay-dropper", &select_liars(drill)?)
}

pub fn send_extreme_values(drill: &Drill<'_>) -> Result<()> {
    let liars = select_liars(drill)?;
    drill.ensure_exclusions_fit(liars.len())?;
    drill.findings.borrow_mut().suspects.extend(&liars);
    measure_altered_messages(drill, "extreme-values", &liars)
}

pub fn forge_flags(drill: &Drill<'_>) -> Result<()> {
    measure_lies(drill, drill.start_lying("flag-forger", &select_liars(drill)?)?, None)?;
    let flags = drill.list_flags()?;
    let dismissed_count: u64 = flags.iter().flat_map(|list| list.dismissed_counts.values()).sum();
    drill.require(dismissed_count > 0, format!("the honest nodes dismissed {dismissed_count} flags"));
    drill.require(flags.iter().all(|list| list.proven_count == 0), "no flag is proven");
    Ok(())
}

/// The liars falsify answers to clients, and to an honest node that has to catch up.
pub fn serve_lies(drill: &Drill<'_>) -> Result<()> {
    let liars = drill.select_followers(drill.cluster.get_fault_bound().max(2) - 1, &[])?;
    let lagging = drill.select_followers(1, &liars)?;
    let fault_us = drill.start_lying("lying-server", &liars)?;
    drill.apply_action(Action::Kill, &lagging)?;
    measure_lies(drill, fault_us, None)?;
    let client = drill.cluster.get_node_client(liars[0], drill.get_timeout()).without_failover();
    let result = drill.cluster.get_runtime().block_on(client.get_status());
    drill.require(result.is_err(), format!("the client refuses a read from bank {}", liars[0]));
    drill.apply_action(Action::Restart, &lagging)?;
    drill.wait_until_ready(&lagging)
}

/// f voters miss three `duration`s of load and two epochs. Then one of the others withholds its
/// votes, so no certificate forms until one of the f has caught up.
pub fn require_lagging_voters(drill: &Drill<'_>) -> Result<()> {
    drill.ensure_exclusions_fit(1)?;
    let (cluster, fault_bound) = (drill.cluster, drill.cluster.get_fault_bound());
    let lagging = drill.select_followers(fault_bound, &[])?;
    let liars = drill.select_followers(fault_bound, &lagging)?;
    let readmitted = drill.select_followers(1, &[&lagging[..], &liars].concat())?;
    split_network(drill, &lagging)?;
    drill.hold_state();
    for step_index in 2..4 {
        drill.events.add_event(cluster.run_churn_step(&readmitted, 1, step_index, &drill.start_timer())?);
        drill.hold_state();
    }
    drill.start_lying("lying-server", &liars[1..])?;
    drill.start_lying("vote-withholder", &liars[..1])?;
    std::thread::sleep(SETTLE_TIME);
    let fetch_sizes = || {
        let statuses = cluster.fetch_statuses(&lagging, drill.get_timeout()).into_values();
        statuses.map(|status| status.ledger_size - status.missing_entry_count).min()
    };
    let (size, lagging_size) =
        (cluster.fetch_status(readmitted[0]).map(|status| status.ledger_size), fetch_sizes());
    drill.require(lagging_size < size, "the cut-off voters are behind");
    drill.add_figure("entries behind", size.unwrap_or(0).saturating_sub(lagging_size.unwrap_or(0)) as f64);
    let heal_us = drill.update_links("healed", &cluster.banks, |faults| faults.unreachable.clear())?;
    measure_recovery(drill, heal_us)?;
    wait_until("all cut-off voters to catch up", drill.get_timeout(), || {
        (fetch_sizes() >= size).then_some(())
    })?;
    drill.measure_elapsed_time("until all have caught up, ms", heal_us, None);
    drill.hold_state();
    Ok(())
}

fn wait_for_new_leader(drill: &Drill<'_>, deposed: usize) -> Result<()> {
    let is_replaced = |status: &NodeStatus| status.leader != drill.cluster.get_bank_id(deposed);
    let status = wait_until(&format!("a leader other than bank {deposed}"), drill.get_timeout(), || {
        drill.cluster.fetch_newest_status().filter(is_replaced)
    })?;
    drill.events.add_event(format!("{} leads view {} of epoch {}", status.leader, status.view, status.epoch));
    Ok(())
}

/// The leader is made to fail, so that the liars after it open the next views.
pub fn fork_chain(drill: &Drill<'_>) -> Result<()> {
    let leaders = drill.select_leaders(drill.cluster.get_fault_bound().max(2))?;
    drill.ensure_exclusions_fit(leaders.len() - 1)?;
    drill.findings.borrow_mut().suspects.extend(&leaders[1..]);
    drill.start_lying("forking-leader", &leaders[1..])?;
    // The liars collect the certificates that they will fork from.
    drill.hold_state();
    let fault_us =
        drill.update_links("proposals dropped", &leaders[..1], |faults| faults.drops_proposals = true)?;
    wait_for_new_leader(drill, leaders[0])?;
    // A liar whose first block were accepted, or were no fork, would go on leading.
    wait_for_new_leader(drill, leaders[1])?;
    drill.wait_for_receipt()?;
    drill.update_links("proposals pass", &leaders[..1], |faults| faults.drops_proposals = false)?;
    measure_lies(drill, fault_us, None)
}

pub fn replace_bad_leader(drill: &Drill<'_>, behavior: &str) -> Result<()> {
    let (leader, fault_us) = corrupt_leader(drill, behavior)?;
    wait_for_new_leader(drill, leader)?;
    drill.measure_elapsed_time("until the leader is replaced, ms", fault_us, Some(1000.0));
    measure_lies(drill, fault_us, Some(5000.0))
}

pub fn censor_bank(drill: &Drill<'_>) -> Result<()> {
    let censored_bank = drill.cluster.get_bank_id(drill.select_followers(1, &[])?[0]);
    replace_bad_leader(drill, &format!("censor-bank:{censored_bank}"))
}

/// The leader orders no proof, be it against itself or against a follower. One flag at one honest
/// node must suffice.
pub fn censor_proof(drill: &Drill<'_>, is_leader_accused: bool) -> Result<()> {
    drill.ensure_exclusions_fit(1)?;
    let (cluster, is_cancelled) = (drill.cluster, &drill.start_timer());
    let (leader, _) = corrupt_leader(drill, "censor-proofs")?;
    let accused = if is_leader_accused { leader } else { drill.select_followers(1, &[])?[0] };
    let verdict = cluster
        .raise_flag(&cluster.build_accusation(accused, Evidence::Proof, is_cancelled)?, is_cancelled)?;
    let flag_us = drill.events.add_event(format!("flag with proof against bank {accused}: {verdict:?}"));
    drill.wait_for_exclusion(&[accused])?;
    drill.measure_elapsed_time("from the flag to the exclusion, ms", flag_us, Some(1000.0));
    measure_lies(drill, flag_us, Some(5000.0))
}
