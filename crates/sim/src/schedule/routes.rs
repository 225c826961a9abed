//! Unequal sites whose routes change during a schedule.

use rand::{RngExt, SeedableRng};

use super::{Schedule, choose};
use crate::{Cluster, MILLISECOND_US, Mark, Random, trace::trace, wide_area::MAX_DELAY_MS};

const CHANGE_PROBABILITY: f64 = 0.1;

/// Has its own generator, so that the rest of a seed's plan is the same without it.
pub(super) struct Routes {
    random: Random,
    /// By bank index.
    sites: Vec<usize>,
    site_count: usize,
}

impl Routes {
    pub fn draw(cluster: &mut Cluster, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let site_count = choose(&mut random, &[2, 2, 3, 5]);
        // Earlier sites are larger.
        let mut draw_site = |_| random.random_range(0..site_count).min(random.random_range(0..site_count));
        let sites = (0..cluster.config.get_bank_count()).map(&mut draw_site).collect();
        let mut routes = Self { random, sites, site_count };
        routes.draw_delays(cluster);
        cluster.checker.coverage.record(Mark::UnequalSites);
        routes
    }

    /// Runs at each step.
    pub fn draw_change(&mut self, cluster: &mut Cluster) {
        if self.random.random_bool(CHANGE_PROBABILITY) {
            self.draw_delays(cluster);
            cluster.checker.coverage.record(Mark::RoutesChanged);
        }
    }

    /// The two directions between sites differ.
    fn draw_delays(&mut self, cluster: &mut Cluster) {
        let max_delay_ms = choose(&mut self.random, &[30, 80, MAX_DELAY_MS]);
        let mut draw_delay_ms = |index: usize| match index / self.site_count == index % self.site_count {
            true => 1,
            false => self.random.random_range(5..=max_delay_ms),
        };
        let delays_ms = Vec::from_iter((0..self.site_count.pow(2)).map(&mut draw_delay_ms));
        let sites = Vec::from_iter(cluster.nodes.iter().map(|node| self.sites[node.bank_index]));
        trace!(cluster, "sites {sites:?} have the one-way delays {delays_ms:?} ms");
        cluster.set_latencies(|sender, recipient| {
            delays_ms[sites[sender] * self.site_count + sites[recipient]] * MILLISECOND_US
        });
    }
}

impl Schedule {
    /// Makes the limits on progress follow the routes between the started nodes. Runs whenever either changes.
    pub(super) fn update_progress_timeout(&mut self) {
        if self.routes.is_some() {
            self.cluster.scale_progress_timeout(&self.started_nodes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PROGRESS_TIMEOUT_US, ScheduleOptions};

    #[test]
    fn progress_timeout_follows_routes_that_become_shorter() {
        let options = ScheduleOptions { voter_count: Some(4), has_wide_area: true, ..Default::default() };
        let mut schedule = Schedule::new(8, &options);
        let timeouts_us = [80, 20].map(|delay_ms| {
            schedule.cluster.set_latencies(|_, _| delay_ms * MILLISECOND_US);
            schedule.update_progress_timeout();
            schedule.cluster.progress_timeout_us
        });
        assert_eq!(timeouts_us, [12_741_935, PROGRESS_TIMEOUT_US]);
    }
}
