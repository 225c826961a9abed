//! The rate that the links allow, and the check that an overloaded ledger keeps a share of it.

use meridel_replica::{MAX_SMALL_BATCH_BYTES, SizeClass, VoteRouting};

use crate::{Cluster, LoadOptions, MILLISECOND_US, PROGRESS_TIMEOUT_US, Violation, violation::require};

/// The share of the allowed rate at which a backlog must commit.
pub const REQUIRED_SHARE_PERCENT: u64 = 25;
/// With this load, a ledger that refused nothing would have a backlog of 12 s.
const OVERLOAD_FACTOR: u64 = 4;
const OVERLOAD_DURATION_S: u64 = 4;
/// A transfer of the load with its share of the batch's header, rounded down.
const TRANSFER_BYTES: u64 = 40;
const BATCH_HEADER_BYTES: u64 = 150;
/// Up to this many recipients, a leader gains too little from relays.
const MAX_DIRECT_COPY_COUNT: u64 = 6;
const MAX_VOTERS_WITH_LANES: usize = 64;

pub(crate) fn get_size_class(byte_count: u64) -> SizeClass {
    SizeClass::ALL[usize::from(byte_count > MAX_SMALL_BATCH_BYTES as u64)]
}

impl Cluster {
    /// Returns the copies of each batch that the busiest link must carry.
    fn count_required_copies(&self, class: SizeClass) -> u64 {
        let (settings, member_count) = (&self.config.settings, self.checker.model.members.len());
        let voter_count = self.checker.get_membership().get_voter_count();
        let has_lanes = voter_count <= MAX_VOTERS_WITH_LANES
            && settings.vote_routing.is_none_or(|routing| routing == VoteRouting::All);
        // Small batches spread over all lanes. A voter also feeds at most one member without a vote.
        if has_lanes && class == SizeClass::Small {
            return 1 + u64::from(member_count > voter_count);
        }
        // The leader, or the owner of a large batch, and one level of relays could share the copies.
        let recipient_count = member_count as u64 - 1;
        let copy_count = match settings.relay_count.map(|count| count as u64) {
            None => ((recipient_count - 1).isqrt() + 1).max(MAX_DIRECT_COPY_COUNT),
            Some(0) => recipient_count,
            Some(relay_count) => relay_count.max(recipient_count.div_ceil(relay_count)),
        };
        copy_count.min(recipient_count)
    }

    /// Returns the bytes per second of batches of `class` that the slowest link of a correct node allows.
    /// It is `None` without a limited link.
    pub fn compute_allowed_bytes_per_s(&self, class: SizeClass) -> Option<u64> {
        let capacities =
            (0..self.nodes.len()).filter(|&node| !self.is_faulty(node)).map(|node| self.get_capacity(node));
        let link_mbit_s = capacities
            .flat_map(|capacity| [capacity.uplink_mbit_s, capacity.downlink_mbit_s])
            .flatten()
            .min()?;
        Some(link_mbit_s * 1_000_000 / 8 / self.count_required_copies(class))
    }

    /// Offers several times the allowed rate. From the second second on, batches must commit at the required
    /// share of it. Every batch needs a receipt or a refusal within the progress timeout, whatever the backlog.
    pub fn check_overload(&mut self, transfer_count: usize) -> Result<(), Violation> {
        let batch_bytes = BATCH_HEADER_BYTES + TRANSFER_BYTES * transfer_count as u64;
        let allowed_bytes_per_s =
            self.compute_allowed_bytes_per_s(get_size_class(batch_bytes)).expect("a link is limited");
        let options = LoadOptions {
            batches_per_s: (OVERLOAD_FACTOR * allowed_bytes_per_s).div_ceil(batch_bytes),
            transfer_count,
            duration_s: OVERLOAD_DURATION_S,
            drain_s: PROGRESS_TIMEOUT_US / crate::SECOND_US,
            ..LoadOptions::default()
        };
        let report = self.run_load(&options, |_, _| Ok(()))?;
        crate::trace::trace!(self, "overload:\n{report}");
        // A liar's exclusion can halt the ledger during the load.
        if self.checker.model.is_halted() {
            return Ok(());
        }
        let measured_seconds = &report.seconds[1..OVERLOAD_DURATION_S as usize];
        let committed_count: u64 = measured_seconds.iter().map(|second| second.committed_count).sum();
        let share_percent = 100 * committed_count * report.mean_batch_bytes
            / (measured_seconds.len() as u64 * allowed_bytes_per_s);
        require!(
            share_percent >= REQUIRED_SHARE_PERCENT,
            Throughput,
            "batches commit at {share_percent}% of the allowed {allowed_bytes_per_s} bytes/s, expected {REQUIRED_SHARE_PERCENT}%"
        );
        let wait_us = report.total.latencies.max_us.max(report.total.max_refusal_us);
        require!(
            report.total.unanswered_count == 0 && wait_us <= PROGRESS_TIMEOUT_US,
            Throughput,
            "a batch waits {} ms under overload: {}",
            wait_us / MILLISECOND_US,
            report.total
        );
        Ok(())
    }
}
