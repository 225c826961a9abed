//! The accusation storm: f + 1 flags in waves. Each wave waits until a new leader has many batches
//! in flight, then accuses that leader and cuts off its proposals.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result};
use meridel_types::{
    Accusation,
    api::{NodeStatus, Verdict},
};

use super::{Drill, select_seconds};
use crate::{cluster::Evidence, timeline::wait_until};

const MAX_WAVE_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Variant {
    Proofs,
    Mixed,
    /// All flags but the last are true, and each liar stops sending once it is flagged.
    Silent,
}

struct Wave {
    start_us: u64,
    end_us: u64,
    /// The node with the most batches in flight when the wave began.
    status: NodeStatus,
}

struct Storm<'a> {
    drill: &'a Drill<'a>,
    variant: Variant,
    /// Built ahead, because a replay needs a certificate. The last one is raised first.
    false_flags: Vec<Accusation>,
    /// The banks to accuse when the leader is already accused.
    followers: Vec<usize>,
    accused: BTreeSet<usize>,
    guilty: Vec<usize>,
    muted: Vec<usize>,
    waves: Vec<Wave>,
    wrong_verdict_count: usize,
    first_boundary_us: Option<u64>,
}

fn select_evidence(variant: Variant, index: usize, flag_count: usize) -> Evidence {
    match variant {
        Variant::Mixed if index % 4 == 1 => Evidence::Forged,
        Variant::Mixed if index % 4 == 3 => Evidence::Replayed,
        Variant::Silent if index + 1 == flag_count => Evidence::Forged,
        _ => Evidence::Proof,
    }
}

/// Tells whether a timeout certificate opened a view between two `(epoch, view)` pairs. A view that only
/// closes its epoch may have no batch in flight and so meet no wave, but its closing block names it.
fn has_timeout_between(earlier: (u64, u64), later: (u64, u64), closing_views: &[u64]) -> bool {
    if earlier.0 == later.0 {
        return later.1 > earlier.1;
    }
    later.1 > 0 || closing_views.get(earlier.0 as usize).is_some_and(|view| *view > earlier.1)
}

pub fn run_storm(drill: &Drill<'_>, variant: Variant) -> Result<()> {
    let flag_count = drill.cluster.get_fault_bound() + 1;
    let evidence: Vec<_> = (0..flag_count).map(|index| select_evidence(variant, index, flag_count)).collect();
    drill.ensure_exclusions_fit(evidence.iter().filter(|evidence| **evidence == Evidence::Proof).count())?;
    let mut storm = Storm::new(drill, variant, &evidence)?;
    for wave in evidence.chunks(flag_count.div_ceil(MAX_WAVE_COUNT)) {
        storm.run_wave(wave)?;
    }
    storm.check_conditions(flag_count)?;
    let start_us = storm.waves[0].start_us;
    let boundary_us =
        wait_until("a new epoch", drill.get_timeout(), || storm.sample_nodes().and(storm.first_boundary_us))?;
    drill.add_measure(
        "from the first proof to a new epoch, in commit latencies",
        Some(3.0),
        move |statistics| {
            let commit_ms =
                statistics.collect_latencies(select_seconds(0..start_us)).compute_percentiles().p50;
            (boundary_us - start_us) as f64 / 1000.0 / commit_ms
        },
    );
    drill.wait_for_exclusion(&storm.guilty)?;
    drill.update_links("proposals pass", &storm.muted, |faults| faults.drops_proposals = false)?;
    drill.hold_state();
    drill.measure_longest_wait(start_us, Some(1000.0));
    // An excluded bank must move its whole load to handoffs, so it has a target of its own.
    for (banks, is_accused, limit) in [("other", false, 2.0), ("accused", true, 4.0)] {
        let guilty = storm.guilty.clone();
        let text = format!("longest wait of the {banks} banks, in commit latencies");
        drill.add_measure(&text, Some(limit), move |statistics| {
            let commit_ms =
                statistics.collect_latencies(select_seconds(0..start_us)).compute_percentiles().p50;
            let group = statistics.banks.iter().filter(|(bank, _)| guilty.contains(bank) == is_accused);
            group.map(|(_, latencies)| latencies.compute_percentiles().max).fold(0.0, f64::max) / commit_ms
        });
    }
    drill.wait_for_receipt()
}

impl<'a> Storm<'a> {
    fn new(drill: &'a Drill<'a>, variant: Variant, evidence: &[Evidence]) -> Result<Self> {
        let mut followers = drill.select_followers(evidence.len(), &[])?;
        let (mut false_flags, mut accused) = (Vec::new(), BTreeSet::new());
        for &evidence in evidence.iter().rev().filter(|evidence| **evidence != Evidence::Proof) {
            let bank = followers.pop().context("too few followers")?;
            false_flags.push(drill.cluster.build_accusation(bank, evidence, &drill.start_timer())?);
            accused.insert(bank);
        }
        followers.reverse();
        let (guilty, muted, waves) = (Vec::new(), Vec::new(), Vec::new());
        Ok(Self {
            drill,
            variant,
            false_flags,
            followers,
            accused,
            guilty,
            muted,
            waves,
            wrong_verdict_count: 0,
            first_boundary_us: None,
        })
    }

    /// Returns the status with the most batches in flight among those of the newest view. A muted
    /// leader is left out, because nobody else has its blocks.
    fn sample_nodes(&mut self) -> Option<NodeStatus> {
        let mut banks = self.drill.cluster.list_honest_nodes();
        banks.retain(|bank| !self.muted.contains(bank));
        let statuses = self.drill.cluster.fetch_statuses(&banks, Duration::from_secs(1)).into_values();
        let status =
            statuses.max_by_key(|status| (status.epoch, status.view, status.uncommitted_batch_count))?;
        if status.epoch > 0 {
            self.first_boundary_us.get_or_insert(self.drill.get_us());
        }
        Some(status)
    }

    fn get_in_flight_minimum(&self) -> u64 {
        self.drill.options.in_flight.unwrap_or((self.drill.options.workload.rate * 0.15).round() as u64)
    }

    fn run_wave(&mut self, evidence: &[Evidence]) -> Result<()> {
        let (drill, minimum, mut highest_count) = (self.drill, self.get_in_flight_minimum(), 0);
        let status = wait_until(
            &format!("a new leader with {minimum} batches in flight"),
            drill.get_timeout(),
            || {
                let status = self.sample_nodes()?;
                drill.cluster.find_index(status.leader).filter(|leader| !self.muted.contains(leader))?;
                highest_count = status.uncommitted_batch_count.max(highest_count);
                (status.uncommitted_batch_count >= minimum).then_some(status)
            },
        );
        let status = status.with_context(|| format!("at most {highest_count} batches were in flight"))?;
        let NodeStatus { epoch, view, uncommitted_batch_count, .. } = status;
        let leader = drill.cluster.find_index(status.leader).context("the leader is unknown")?;
        let text = format!(
            "leads view {view} of epoch {epoch} with {uncommitted_batch_count} batches in flight; proposals dropped"
        );
        let start_us = drill.update_links(&text, &[leader], |faults| faults.drops_proposals = true)?;
        self.muted.push(leader);
        evidence.iter().try_for_each(|&evidence| self.raise_flag(evidence, leader))?;
        self.waves.push(Wave { start_us, end_us: drill.get_us(), status });
        Ok(())
    }

    fn raise_flag(&mut self, evidence: Evidence, leader: usize) -> Result<()> {
        let (drill, is_cancelled) = (self.drill, &self.drill.start_timer());
        let accusation = if evidence == Evidence::Proof {
            let bank =
                [leader].iter().chain(&self.followers).copied().find(|&bank| self.accused.insert(bank));
            let bank = bank.context("no bank is left to accuse")?;
            self.guilty.push(bank);
            if self.variant == Variant::Silent {
                drill.start_lying("silent-once-flagged", &[bank])?;
            }
            drill.cluster.build_accusation(bank, evidence, is_cancelled)?
        } else {
            self.false_flags.pop().context("no false flag is left")?
        };
        let verdict = drill.cluster.raise_flag(&accusation, is_cancelled)?;
        let bank = drill.cluster.find_index(accusation.accused).context("the accused is unknown")?;
        drill.events.add_event(format!("flag against bank {bank}, {evidence:?}: {verdict:?}"));
        self.wrong_verdict_count +=
            usize::from((verdict == Verdict::Proven) != (evidence == Evidence::Proof));
        Ok(())
    }

    fn check_conditions(&self, flag_count: usize) -> Result<()> {
        let (drill, waves, window) = (self.drill, &self.waves, self.drill.options.storm_window_s);
        let span = Duration::from_micros(waves[waves.len() - 1].end_us - waves[0].start_us);
        drill.require(
            span <= window,
            format!("{flag_count} flags landed in {} ms; the limit is {window:?}", span.as_millis()),
        );
        let pairs = || waves.windows(2).map(|pair| (&pair[0].status, &pair[1].status));
        let change_count = pairs().filter(|(earlier, later)| earlier.leader != later.leader).count();
        let last_epoch = waves[waves.len() - 1].status.epoch;
        let closing_views = drill.cluster.fetch_closing_views(last_epoch, drill.get_timeout())?;
        let timeout_count = pairs()
            .filter(|(earlier, later)| {
                has_timeout_between((earlier.epoch, earlier.view), (later.epoch, later.view), &closing_views)
            })
            .count();
        drill.require(
            change_count >= (flag_count - 1).min(2) && timeout_count > 0,
            format!("the flags span {change_count} leader changes, {timeout_count} of them by timeouts"),
        );
        let counts: Vec<_> = waves.iter().map(|wave| wave.status.uncommitted_batch_count).collect();
        let minimum = self.get_in_flight_minimum();
        drill.require(
            counts.iter().all(|count| *count >= minimum),
            format!(
                "the waves met {counts:?} batches in proposed, uncommitted blocks; the minimum is {minimum}"
            ),
        );
        drill.require(self.wrong_verdict_count == 0, "exactly the true flags are proven");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::has_timeout_between;

    #[test]
    fn a_later_view_is_a_timeout() {
        assert!(has_timeout_between((0, 3), (0, 4), &[]));
        assert!(has_timeout_between((0, 3), (1, 1), &[3]));
        assert!(!has_timeout_between((0, 3), (0, 3), &[]));
    }

    #[test]
    fn a_new_epoch_is_a_timeout_only_if_a_later_view_closed_the_old_one() {
        assert!(has_timeout_between((0, 3), (1, 0), &[4]));
        assert!(!has_timeout_between((0, 3), (1, 0), &[3]));
        assert!(!has_timeout_between((1, 0), (2, 0), &[4, 0]));
    }
}
