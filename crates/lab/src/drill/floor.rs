//! Exclusions down to 3f + 1 voters, the halt, and the way out of it.

use anyhow::{Context, Result};
use meridel_client::VerifiedRead;
use meridel_types::{Decision, MotionAction};

use super::Drill;
use crate::{cluster::describe_decision, scenario::Action};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resolution {
    Admit,
    Readmit,
}

/// Excludes as many banks as fit, and returns the next one, whose exclusion is refused.
fn reach_floor(drill: &Drill<'_>) -> Result<usize> {
    let exclusions_left = drill.cluster.get_voter_count() - (3 * drill.cluster.get_fault_bound() + 1);
    let banks = drill.select_followers(exclusions_left + 1, &[])?;
    let mut decisions = Vec::new();
    for &bank in &banks {
        let decision = drill.cluster.prove_offense(bank, &drill.start_timer())?;
        drill.events.add_event(format!("proof against bank {bank}: {}", describe_decision(&decision)));
        decisions.push(decision);
    }
    let applied_count =
        decisions.iter().take_while(|decision| matches!(decision, Decision::Applied { .. })).count();
    drill.require(
        applied_count == exclusions_left && matches!(decisions.last(), Some(Decision::Refused(_))),
        format!("{applied_count} exclusions are applied, and exclusion {} is refused", exclusions_left + 1),
    );
    drill.findings.borrow_mut().guilty.extend(&banks[..exclusions_left]);
    Ok(banks[exclusions_left])
}

fn require_halt(drill: &Drill<'_>, refused: usize) -> Result<()> {
    drill.require_no_progress();
    let VerifiedRead { halt, ledger, membership, .. } = drill.read_ledger()?;
    let halt = halt.context("a verified read shows no halt")?;
    let is_expected = matches!(halt.refusals[..], [refusal] if refusal.bank == drill.cluster.get_bank_id(refused)
        && refusal.position + 1 == ledger.size
        && usize::from(refusal.fault_bound) == drill.cluster.get_fault_bound()
        && usize::from(refusal.required_count) == membership.get_voter_count());
    drill.require(
        is_expected,
        format!("the refusal is the last entry, and a verified read states that {halt}"),
    );
    Ok(())
}

pub fn halt_and_resume(drill: &Drill<'_>, resolution: Resolution) -> Result<()> {
    let cluster = drill.cluster;
    let refused = reach_floor(drill)?;
    require_halt(drill, refused)?;
    drill.apply_action(Action::Kill, &cluster.banks)?;
    drill.apply_action(Action::Restart, &cluster.banks)?;
    drill.wait_until_ready(&cluster.banks)?;
    require_halt(drill, refused)?;
    drill.add_figure("operations waiting at the end of the halt", drill.load.get_pending_count() as f64);
    let (new_voter, decision) = if resolution == Resolution::Admit {
        let candidate = cluster.get_voter_count();
        drill.apply_action(Action::Restart, &[candidate])?;
        drill.findings.borrow_mut().guilty.insert(refused);
        let member = Box::new(cluster.get_node(candidate).get_member().clone());
        (candidate, cluster.pass_motion(MotionAction::Admit { member }, &drill.start_timer())?)
    } else {
        (refused, cluster.readmit_bank(refused, &drill.start_timer())?)
    };
    let is_resumed = matches!(decision, Decision::Applied { .. }) && drill.read_ledger()?.halt.is_none();
    drill.require(is_resumed, format!("a motion makes bank {new_voter} a voter, and ends the halt"));
    drill.wait_for_receipt()?;
    drill.require_vote(new_voter)
}
