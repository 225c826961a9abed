//! A token bucket.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateLimit {
    /// The time at which the bucket is full again.
    full_at_us: u64,
}

impl RateLimit {
    /// Takes a token from a bucket that holds `burst` and gains one every `interval_us`.
    pub fn try_acquire(&mut self, now_us: u64, interval_us: u64, burst: u64) -> bool {
        let full_at_us = self.full_at_us.max(now_us) + interval_us;
        let has_token = full_at_us <= now_us + burst * interval_us;
        if has_token {
            self.full_at_us = full_at_us;
        }
        has_token
    }
}
