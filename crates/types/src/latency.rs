//! The stages of a batch's latency, as a node reports them.

/// The upper bounds of the buckets. A last bucket takes all longer durations.
const BUCKET_BOUNDS_US: [u64; 20] = [
    250, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000, 40_000, 50_000, 75_000,
    100_000, 150_000, 300_000, 1_000_000, 3_000_000, 10_000_000,
];

define_formats! {
    /// In the order in which a batch passes them. docs/monitoring.md says where each ends.
    #[derive(Copy, std::hash::Hash, PartialOrd, Ord)]
    pub enum LatencyStage {
        Outbox,
        Proposal,
        Data,
        Execution,
        Prepare,
        Sync,
        Commit,
    }

    #[derive(Default)]
    pub struct LatencyHistogram {
        counts: [u64; BUCKET_BOUNDS_US.len() + 1],
        sum_us: u64,
    }
}

impl LatencyHistogram {
    pub fn record_duration(&mut self, duration_us: u64, count: u64) {
        self.counts[BUCKET_BOUNDS_US.partition_point(|bound_us| *bound_us < duration_us)] += count;
        self.sum_us = self.sum_us.saturating_add(duration_us.saturating_mul(count));
    }

    pub fn get_sum_us(&self) -> u64 {
        self.sum_us
    }

    /// Returns each bucket's upper bound, which the last one lacks, and its own count.
    pub fn list_buckets(&self) -> impl Iterator<Item = (Option<u64>, u64)> {
        BUCKET_BOUNDS_US.into_iter().map(Some).chain([None]).zip(self.counts)
    }
}
