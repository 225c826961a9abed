//! How long a response that is still arriving may keep a node from asking another peer.
//!
//! A slow link looks like a peer that sends slowly on purpose, until a second peer is asked. So the
//! delay assumes no rate: it doubles with each expiry, and shrinks when responses are quick. Peers
//! are drawn at random, and most are correct, so liars cannot keep it high.

const MAX_DOUBLING_COUNT: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HedgeDelay {
    doubling_count: u32,
}

impl HedgeDelay {
    /// `timeout_us` is the wait for a peer that sends nothing.
    pub fn compute_us(self, timeout_us: u64) -> u64 {
        (8 * timeout_us) << self.doubling_count
    }

    pub fn extend(&mut self) {
        self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
    }

    pub fn record_response(&mut self, duration_us: u64, timeout_us: u64) {
        if 4 * duration_us < self.compute_us(timeout_us) {
            self.doubling_count = self.doubling_count.saturating_sub(1);
        }
    }
}
