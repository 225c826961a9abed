//! Bounds the link and processor time that one member can take with messages that are of no use.
//!
//! Each message is charged when it arrives, and refunded once it proves useful. A correct peer thus
//! pays only for copies and stale messages, at any load. See docs/architecture.md#limits-of-a-node.

use meridel_types::Rank;

use crate::{ordering::proposals::MAX_BLOCK_BYTES, peers::rate_limit::RateLimit};

/// The cost of a message apart from its bytes, by channel.
pub(crate) const MESSAGE_COSTS: [usize; 2] = [256, 64];
pub(crate) const BYTES_PER_MS: u64 = 128;
const BURST_BYTES: u64 = 1 << 20;
/// An outage can waste a correct peer's whole transfer, which exceeds `BURST_BYTES`. So interrupted transfers
/// have an allowance of their own: two of the largest batches, regained within about a minute.
const INTERRUPTED_BURST_BYTES: u64 = 4 << 20;
const US_PER_INTERRUPTED_BYTE: u64 = 16;
/// The limits of the credit for traffic that this node has skipped. They cover what a voter has in flight.
const MAX_CREDIT_BYTES: u64 = 32 << 20;
const CREDIT_LIFETIME_US: u64 = 2_000_000;

/// The unrefunded bytes of one peer on one channel.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Waste {
    byte_count: u64,
    /// The time and the ledger's traffic up to which the allowance has been subtracted.
    charged_ms: u64,
    earned_bytes: u64,
    /// The epoch and the rank of the last block for which the peer has had a discount.
    discounted_block: (u64, Rank),
    /// The discounts on the blocks of that view, after it had ended.
    late_discount_bytes: usize,
    interruptions: RateLimit,
    /// Pays for debts until `credit_expiry_us`.
    credit_bytes: u64,
    credit_expiry_us: u64,
}

impl Waste {
    /// The allowance is the fixed rate, and the growth of `earned_bytes`.
    pub fn charge_bytes(&mut self, byte_count: usize, earned_bytes: u64, now_us: u64) {
        let elapsed_ms = now_us / 1000 - std::mem::replace(&mut self.charged_ms, now_us / 1000);
        let allowance_bytes = elapsed_ms * BYTES_PER_MS
            + earned_bytes.saturating_sub(std::mem::replace(&mut self.earned_bytes, earned_bytes));
        self.byte_count = self.byte_count.saturating_sub(allowance_bytes) + byte_count as u64;
    }

    /// A node that has fallen behind drops what correct voters have sent, so `skipped_bytes` of the ledger's
    /// traffic pay for their debts.
    pub fn grant_credit(&mut self, skipped_bytes: u64, now_us: u64) {
        let earlier_bytes = if now_us < self.credit_expiry_us { self.credit_bytes } else { 0 };
        self.credit_bytes = MAX_CREDIT_BYTES.min(earlier_bytes.saturating_add(skipped_bytes));
        self.credit_expiry_us = now_us + CREDIT_LIFETIME_US;
        self.spend_credit(now_us);
    }

    /// Runs after the refunds of a turn, so that useful messages take no credit.
    pub fn spend_credit(&mut self, now_us: u64) {
        let paid_bytes =
            if now_us < self.credit_expiry_us { self.credit_bytes.min(self.byte_count) } else { 0 };
        (self.credit_bytes, self.byte_count) = (self.credit_bytes - paid_bytes, self.byte_count - paid_bytes);
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the time until the peer is within its budget again, unless it is.
    pub fn find_excess_us(&self) -> Option<u64> {
        self.byte_count.checked_sub(BURST_BYTES).map(|excess_bytes| excess_bytes * 1000 / BYTES_PER_MS)
    }

    /// A leader can tell a correct relay to send blocks that the recipient holds. So the first copy of an
    /// authentic block, which has just been charged `byte_count`, is refunded.
    /// Copies can outlast their view, but only as many as were under way.
    pub fn discount_block(&mut self, block: (u64, Rank), byte_count: usize, view: u64) {
        let ((epoch, rank), (last_epoch, last_rank)) = (block, self.discounted_block);
        let is_same_view = (epoch, rank.view) == (last_epoch, last_rank.view);
        let late_bytes = if is_same_view { self.late_discount_bytes } else { 0 };
        let is_recent = rank.view <= view && (is_same_view || view - rank.view <= 1);
        if block > self.discounted_block && is_recent && late_bytes < MAX_BLOCK_BYTES {
            self.refund_bytes(byte_count + MESSAGE_COSTS[1]);
            self.discounted_block = block;
            self.late_discount_bytes = late_bytes + if rank.view < view { byte_count } else { 0 };
        }
    }

    /// Takes `byte_count` from the allowance for interrupted transfers. Returns false if that is too small.
    pub fn exempt_interruption(&mut self, byte_count: usize, now_us: u64) -> bool {
        let [cost_us, burst_us] =
            [byte_count as u64, INTERRUPTED_BURST_BYTES].map(|bytes| bytes * US_PER_INTERRUPTED_BYTE);
        let is_exempt = self.interruptions.can_pay(now_us, cost_us, burst_us);
        if is_exempt {
            self.interruptions.pay(now_us, cost_us, burst_us);
        }
        is_exempt
    }

    pub fn refund_bytes(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_sub(byte_count as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST: usize = BURST_BYTES as usize;

    #[test]
    fn a_debt_beyond_the_burst_is_repaid_by_time_traffic_and_refunds() {
        // After a charge at time 0: the refund, the earned bytes, the time, and the expected excess.
        for (refund_bytes, earned_bytes, now_us, expected_us) in [
            (0, 0, 0, Some(1_000_000)),
            (0, 0, 400_000, Some(600_000)),
            (0, 64_000, 0, Some(500_000)),
            (32_000, 0, 0, Some(750_000)),
            (0, 0, 1_001_000, None),
            (usize::MAX, 0, 0, None),
        ] {
            let mut waste = Waste::default();
            waste.charge_bytes(BURST + 128_000, 0, 0);
            waste.refund_bytes(refund_bytes);
            waste.charge_bytes(0, earned_bytes, now_us);
            assert_eq!(waste.find_excess_us(), expected_us, "{refund_bytes} {earned_bytes} {now_us}");
        }
    }

    #[test]
    fn skipped_traffic_pays_for_a_bounded_debt_and_expires() {
        // The skipped bytes at time 0, the time and the size of a charge, and whether that leaves an excess.
        for (skipped_bytes, now_us, byte_count, expected) in [
            (2 * BURST_BYTES, 0, 3 * BURST - 1, false),
            (2 * BURST_BYTES, 0, 3 * BURST + 1, true),
            (2 * BURST_BYTES, CREDIT_LIFETIME_US, BURST + 1, true),
            (u64::MAX, 0, MAX_CREDIT_BYTES as usize + BURST + 1, true),
        ] {
            let mut waste = Waste::default();
            waste.grant_credit(skipped_bytes, 0);
            waste.charge_bytes(byte_count, 0, now_us);
            waste.spend_credit(now_us);
            assert_eq!(waste.find_excess_us().is_some(), expected, "{skipped_bytes} {now_us} {byte_count}");
        }
    }

    #[test]
    fn silence_and_refunds_save_no_more_than_the_burst() {
        let mut waste = Waste::default();
        waste.refund_bytes(10 * BURST);
        waste.charge_bytes(BURST + 128_000, 1 << 40, 3_600_000_000);
        assert_eq!(waste.find_excess_us(), Some(1_000_000));
    }

    #[test]
    fn only_the_first_copy_of_a_recent_block_has_a_discount() {
        let rank = |view, height| Rank { view, height };
        // The copies of 4 MiB, each with the current view, and whether the last has a discount.
        let cases: [(&[(Rank, u64)], bool); 8] = [
            (&[(rank(5, 1), 5)], true),
            (&[(rank(5, 1), 6)], true),
            (&[(rank(5, 1), 7)], false),
            (&[(rank(6, 1), 5)], false),
            (&[(rank(5, 1), 5), (rank(5, 1), 5)], false),
            (&[(rank(5, 1), 5), (rank(5, 2), 9)], true),
            (&[(rank(5, 1), 5), (rank(5, 2), 5), (rank(5, 3), 5)], true),
            (&[(rank(5, 1), 6), (rank(5, 2), 6), (rank(5, 3), 6)], false),
        ];
        for (copies, expected) in cases {
            let mut waste = Waste::default();
            for &(rank, view) in copies {
                waste.charge_bytes(4 << 20, 0, 0);
                waste.discount_block((0, rank), 4 << 20, view);
            }
            assert_eq!(waste.get_byte_count() == 0, expected, "{copies:?}");
        }
    }
}
