//! A token bucket, in which a token is the time that it takes to regain it.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateLimit {
    /// The time at which the bucket is full again.
    full_at_us: u64,
}

impl RateLimit {
    pub fn can_pay(&self, now_us: u64, cost_us: u64, burst_us: u64) -> bool {
        self.full_at_us.saturating_sub(now_us).saturating_add(cost_us) <= burst_us
    }

    /// Takes what is left if that is less than `cost_us`.
    pub fn pay(&mut self, now_us: u64, cost_us: u64, burst_us: u64) {
        self.full_at_us =
            self.full_at_us.max(now_us).saturating_add(cost_us).min(now_us.saturating_add(burst_us));
    }

    /// Takes a token from a bucket that holds `burst` and gains one every `interval_us`.
    pub fn try_acquire(&mut self, now_us: u64, interval_us: u64, burst: u64) -> bool {
        let has_token = self.can_pay(now_us, interval_us, burst * interval_us);
        if has_token {
            self.pay(now_us, interval_us, burst * interval_us);
        }
        has_token
    }
}
