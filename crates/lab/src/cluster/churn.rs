//! Exclusions and readmissions in turn.

use std::thread;

use anyhow::{Result, ensure};
use meridel_types::Decision;

use super::Cluster;

impl Cluster {
    /// Runs step `step_index` of the churn among `candidates`. An even step excludes the next
    /// `group_size` banks at once, by proofs or by motions in turn, and an odd step readmits them.
    /// Returns what it did, for the timeline.
    pub fn run_churn_step(
        &self,
        candidates: &[usize],
        group_size: usize,
        step_index: usize,
        is_cancelled: &(dyn Fn() -> bool + Sync),
    ) -> Result<String> {
        let group: Vec<_> =
            candidates.iter().copied().cycle().skip(step_index / 2 * group_size).take(group_size).collect();
        let change_bank = |bank| {
            let decision = match step_index % 4 {
                0 => self.prove_offense(bank, is_cancelled)?,
                2 => self.exclude_by_motion(bank, is_cancelled)?,
                _ => self.readmit_bank(bank, is_cancelled)?,
            };
            ensure!(!matches!(decision, Decision::Rejected(_)), "the change of bank {bank} was {decision:?}");
            Ok(())
        };
        thread::scope(|scope| {
            let threads: Vec<_> = group.iter().map(|&bank| scope.spawn(move || change_bank(bank))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a change does not panic"))
        })?;
        let change = ["excluded by proof", "readmitted", "excluded by motion", "readmitted"][step_index % 4];
        Ok(format!("banks {group:?} {change}"))
    }
}
