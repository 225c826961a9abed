//! Without lanes, finds that the leader fills its blocks with its own bank's batches.
//!
//! A correct leader whose bank dominates the ledger looks the same, so this only ends the term, and fails no view.
//! See journal/bugs/light-padding-leader.md.

/// A period is one view timeout. Several in a row exclude one large batch, and the backlog with which a view starts.
const PADDED_PERIOD_COUNT: u64 = 3;
/// The leader's own batches of a period may always have this size.
const MIN_PADDING_BYTES: u64 = 16 << 10;
/// They may also be this many times those of all other banks, as under a correct leader while one other bank waits.
const MAX_LEADER_FACTOR: u64 = 3;

/// The state of one view.
#[derive(Debug, Default)]
pub(super) struct PaddingMeter {
    period_start_us: Option<u64>,
    leader_bytes: u64,
    other_bytes: u64,
    padded_period_count: u64,
    term_end_us: Option<u64>,
}

impl PaddingMeter {
    /// Runs for each commit, with the bytes of the batches of the leader's bank, and of all others.
    pub fn record_commit(&mut self, leader_bytes: u64, other_bytes: u64, period_us: u64, now_us: u64) {
        if now_us >= *self.period_start_us.get_or_insert(now_us) + period_us {
            // A sole payer delays nobody.
            let is_padded = self.other_bytes > 0
                && self.leader_bytes > MIN_PADDING_BYTES.max(MAX_LEADER_FACTOR * self.other_bytes);
            self.padded_period_count = if is_padded { self.padded_period_count + 1 } else { 0 };
            (self.period_start_us, self.leader_bytes, self.other_bytes) = (Some(now_us), 0, 0);
            if self.padded_period_count >= PADDED_PERIOD_COUNT {
                self.term_end_us.get_or_insert(now_us);
            }
        }
        self.leader_bytes += leader_bytes;
        self.other_bytes += other_bytes;
    }

    /// Returns when padding has ended the leader's term.
    pub fn find_term_end_us(&self) -> Option<u64> {
        self.term_end_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_padding_beside_other_banks_ends_a_term() {
        // The leader's bytes and the others' in the commit of each period, and the period that ends the term.
        let cases: [(&[(u64, u64)], _); 6] = [
            (&[(20_000, 500); 6], Some(3)),
            (&[(20_000, 0); 6], None),
            (&[(16_000, 500); 6], None),
            (&[(30_000, 10_000); 6], None),
            (&[(2_000_000, 500), (500, 500), (500, 500), (500, 500)], None),
            (&[(20_000, 500), (20_000, 500), (500, 500), (20_000, 500), (20_000, 500), (500, 500)], None),
        ];
        for (commits, expected) in cases {
            let mut meter = PaddingMeter::default();
            for (now_us, &(leader_bytes, other_bytes)) in std::iter::zip(0.., commits) {
                meter.record_commit(leader_bytes, other_bytes, 1, now_us);
            }
            assert_eq!(meter.find_term_end_us(), expected, "{commits:?}");
        }
    }
}
