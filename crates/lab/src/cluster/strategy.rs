//! Places the coalition of a strategy in a cluster, and hands the strategy to its nodes.

use std::{ops::Range, path::Path};

use anyhow::{Context, Result, ensure};
use meridel_adversary::strategy::{Coalition, Strategy};
use meridel_types::BankId;

use super::Cluster;
use crate::link::ScheduledStrategy;

pub fn read_strategy(path: &Path) -> Result<Strategy> {
    Strategy::read(path).with_context(|| format!("cannot read the strategy {}", path.display()))
}

impl Cluster {
    pub fn find_indexes(&self, banks: &[BankId]) -> Vec<usize> {
        banks.iter().filter_map(|&bank| self.find_index(bank)).collect()
    }

    /// Returns the banks that must be excluded before `strategy` starts.
    pub fn select_excluded(&self, strategy: &Strategy) -> Vec<usize> {
        self.find_indexes(&strategy.placement.select_excluded(self.get_genesis()))
    }

    /// `leader` leads after the exclusions, in `epoch` and in the rotation of `view`.
    pub fn place_coalition(
        &self,
        strategy: &Strategy,
        epoch: u64,
        view: u64,
        leader: usize,
    ) -> Result<Coalition> {
        let voter_count = self.get_voter_count() - self.select_excluded(strategy).len();
        ensure!(leader < voter_count, "the leader is bank {leader}, expected a voter below {voter_count}");
        Ok(strategy.placement.select_coalition(self.get_genesis(), epoch, view, self.get_bank_id(leader)))
    }

    pub fn list_honest_banks(&self, coalition: &Coalition) -> Vec<usize> {
        (0..self.get_voter_count()).filter(|&bank| !coalition.contains_bank(self.get_bank_id(bank))).collect()
    }

    /// Replaces any earlier strategy.
    pub fn schedule_strategy(
        &self,
        strategy: &Strategy,
        coalition: &Coalition,
        unix_ms: Range<u64>,
    ) -> Result<()> {
        let scheduled =
            ScheduledStrategy { strategy: strategy.clone(), coalition: coalition.clone(), unix_ms };
        (0..self.get_voter_count()).try_for_each(|bank| {
            let is_faulty = coalition.contains_bank(self.get_bank_id(bank));
            self.update_links(bank, |faults| faults.strategy = is_faulty.then(|| scheduled.clone()))
        })
    }
}
