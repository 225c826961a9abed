//! Measures the stages of a batch's latency at the node that admitted it. See docs/monitoring.md.

use std::collections::BTreeMap;

use meridel_types::api::{LatencyHistogram, LatencyStage};

use crate::ordering::chain::BlockKey;

/// Bounds the memory while no block commits.
const MAX_BLOCK_COUNT: usize = 256;

/// What can happen to a block between its arrival and its commit, in order.
#[derive(Clone, Copy, Debug)]
pub(crate) enum BlockEvent {
    /// This node holds all its batches, and its parent has executed.
    Complete,
    Executed,
    Prepared,
    /// This node has synced the prepare certificate, and cast its commit vote.
    Synced,
}

/// One of this node's batches, which stands for `weight` of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchSample {
    pub admitted_us: u64,
    /// When it last left the outbox.
    pub placed_us: u64,
    pub weight: u64,
}

#[derive(Debug, Default)]
pub(crate) struct LatencyMeter {
    event_times_us: BTreeMap<BlockKey, [Option<u64>; 4]>,
    histograms: BTreeMap<LatencyStage, LatencyHistogram>,
}

impl LatencyMeter {
    pub fn get_histograms(&self) -> &BTreeMap<LatencyStage, LatencyHistogram> {
        &self.histograms
    }

    pub fn record_event(&mut self, key: BlockKey, event: BlockEvent, now_us: u64) {
        self.event_times_us.entry(key).or_default()[event as usize].get_or_insert(now_us);
        if self.event_times_us.len() > MAX_BLOCK_COUNT {
            self.event_times_us.pop_first();
        }
    }

    /// Heights start again in each epoch.
    pub fn forget_blocks(&mut self) {
        self.event_times_us.clear();
    }

    /// The stages of each sample add up to its time from admission to `now_us`.
    pub fn record_commit(&mut self, key: BlockKey, received_us: u64, samples: &[BatchSample], now_us: u64) {
        let [complete_us, executed_us, prepared_us, synced_us] =
            self.event_times_us.remove(&key).unwrap_or_default();
        // A block that arrives whole is complete at once. A quorum can commit before the later events.
        let complete_us = complete_us.unwrap_or(received_us);
        let [executed_us, prepared_us, synced_us] =
            [executed_us, prepared_us, synced_us].map(|time_us| time_us.unwrap_or(now_us));
        for sample in samples {
            let end_times_us = [
                // A copy that an earlier attempt placed may be the one in this block.
                (LatencyStage::Outbox, sample.placed_us.min(received_us)),
                (LatencyStage::Proposal, received_us),
                (LatencyStage::Data, complete_us),
                (LatencyStage::Execution, executed_us),
                (LatencyStage::Prepare, prepared_us),
                (LatencyStage::Sync, synced_us),
                (LatencyStage::Commit, now_us),
            ];
            let mut start_us = sample.admitted_us;
            for (stage, end_us) in end_times_us {
                let duration_us = end_us.saturating_sub(start_us);
                self.histograms.entry(stage).or_default().record_duration(duration_us, sample.weight);
                start_us += duration_us;
            }
        }
        tracing::trace!(
            height = key.0,
            hash = %key.1,
            received_us,
            complete_us,
            executed_us,
            prepared_us,
            synced_us,
            committed_us = now_us,
            ?samples,
            "block timeline"
        );
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::Hash;

    use super::{BlockEvent::*, *};

    #[test]
    fn stages_add_up_to_the_latency() {
        let all_events = [(Complete, 33), (Executed, 37), (Prepared, 52), (Synced, 58), (Prepared, 60)];
        for (events, admitted_us, placed_us, expected_us) in [
            (&all_events[..], 9, 10, [1, 20, 3, 4, 15, 6, 22]),
            (&all_events[..], 9, 70, [21, 0, 3, 4, 15, 6, 22]),
            (&all_events[..], 40, 41, [0, 0, 0, 0, 12, 6, 22]),
            (&[(Executed, 37)], 9, 10, [1, 20, 0, 7, 43, 0, 0]),
        ] {
            let (mut meter, key) = (LatencyMeter::default(), (1, Hash::ZERO));
            events.iter().for_each(|&(event, time_us)| meter.record_event(key, event, time_us));
            meter.record_commit(key, 30, &[BatchSample { admitted_us, placed_us, weight: 2 }], 80);
            let sums_us = Vec::from_iter(meter.get_histograms().values().map(LatencyHistogram::get_sum_us));
            assert_eq!(sums_us, expected_us.map(|duration_us| 2 * duration_us));
        }
    }

    #[test]
    fn forgets_the_lowest_uncommitted_blocks() {
        let mut meter = LatencyMeter::default();
        (0..1000).for_each(|height| meter.record_event((height, Hash::ZERO), Executed, 0));
        assert_eq!(meter.event_times_us.first_key_value().unwrap().0.0, 1000 - MAX_BLOCK_COUNT as u64);
    }
}
