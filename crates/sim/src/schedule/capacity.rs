//! Draws the links and the processors of the nodes, and the faults that exhaust them.

use meridel_types::{Transfer, api::Request};
use rand::RngExt;

use super::{Schedule, choose, faults::Repair};
use crate::{Capacity, Cluster, Mark, Random, Retry, Violation};

const SLOWEST_LINK_MBIT_S: u64 = 10;

pub(super) fn draw_capacity(random: &mut Random, voter_count: usize) -> Capacity {
    let link_mbit_s = choose(random, &[SLOWEST_LINK_MBIT_S, 25, 100, 100, 1_000, 10_000]);
    // On slower links, one certificate to each of 151 voters takes seconds.
    let link_mbit_s = if voter_count > 31 { link_mbit_s.max(100) } else { link_mbit_s };
    Capacity {
        processor_cost_percent: choose(random, &[25, 100, 100, 400]),
        ..Capacity::new(Some(link_mbit_s))
    }
}

/// In one schedule of four, gives some nodes a slow uplink, downlink or processor for good.
pub(super) fn draw_slow_nodes(cluster: &mut Cluster) {
    let slow_probability = choose(&mut cluster.random, &[0.0, 0.0, 0.0, 0.25]);
    for node in 0..cluster.nodes.len() {
        if cluster.random.random_bool(slow_probability) {
            let (capacity, slow) = (cluster.get_capacity(node), Some(SLOWEST_LINK_MBIT_S));
            let variants = [
                Capacity { uplink_mbit_s: slow, ..capacity },
                Capacity { downlink_mbit_s: slow, ..capacity },
                Capacity { uplink_mbit_s: slow, downlink_mbit_s: slow, ..capacity },
                Capacity { processor_cost_percent: 400, ..capacity },
            ];
            let capacity = choose(&mut cluster.random, &variants);
            cluster.set_capacity(node, capacity);
            cluster.checker.coverage.record(Mark::SlowNode);
        }
    }
}

impl Schedule {
    /// Leaves a node a tenth of the slowest link, or a hundredth of a processor.
    pub(super) fn throttle_node(&mut self) -> Result<(), Violation> {
        let node = self.choose_target();
        if self
            .repairs
            .iter()
            .any(|(_, repair)| matches!(repair, Repair::RestoreCapacity(other, _) if *other == node))
        {
            return Ok(());
        }
        let (capacity, throttled) = (self.cluster.get_capacity(node), Some(SLOWEST_LINK_MBIT_S / 10));
        let throttled_capacity = self.choose(&[
            Capacity { uplink_mbit_s: throttled, ..capacity },
            Capacity { downlink_mbit_s: throttled, ..capacity },
            Capacity { processor_cost_percent: 10_000, ..capacity },
        ]);
        self.cluster.set_capacity(node, throttled_capacity);
        self.add_repair(Repair::RestoreCapacity(node, capacity));
        Ok(())
    }

    /// Submits up to 1 MB at once, at one node or at several. Each batch needs a receipt or a refusal.
    pub(super) fn submit_excess_load(&mut self) -> Result<(), Violation> {
        if !self.plan.has_excess_load {
            return Ok(());
        }
        self.cluster.checker.coverage.record(Mark::BurstOfExcessLoad);
        let (transfer_count, first_node) = (self.choose(&[5, 50, 50]), self.choose_voter());
        let node_count = self.choose(&[1, self.cluster.config.voter_count]);
        for index in 0..self.cluster.random.random_range(10..=120) {
            let node = (first_node + index % node_count) % self.cluster.config.voter_count;
            let batch_id = format!("burst{}", self.cluster.clients.get_operation_count());
            let mut batch = self.cluster.build_batch(node, &batch_id, 1);
            let transfer = Transfer { reference: Some("r".repeat(140)), ..batch.transfers[0].clone() };
            batch.transfers = vec![transfer; transfer_count];
            let request = Request::Submit(self.cluster.sign_batch(batch));
            self.cluster.send_request(node, request, Retry::UntilOverloaded);
        }
        Ok(())
    }

    /// Slows every link, and offers more load than the links allow. Slow processors would be another limit.
    pub(super) fn check_overload(&mut self) -> Result<(), Violation> {
        let limit = Some(self.choose(&[SLOWEST_LINK_MBIT_S, SLOWEST_LINK_MBIT_S, 25]));
        for node in 0..self.cluster.nodes.len() {
            let capacity = self.cluster.get_capacity(node);
            let (uplink_mbit_s, downlink_mbit_s) =
                (capacity.uplink_mbit_s.min(limit), capacity.downlink_mbit_s.min(limit));
            let processor_cost_percent = capacity.processor_cost_percent.min(100);
            self.cluster
                .set_capacity(node, Capacity { uplink_mbit_s, downlink_mbit_s, processor_cost_percent });
        }
        self.cluster.checker.coverage.record(Mark::SustainedOverload);
        let transfer_count = self.choose(&[10, 100, 100]);
        self.cluster.check_overload(transfer_count)
    }
}
