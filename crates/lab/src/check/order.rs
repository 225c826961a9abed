//! Real-time order: an operation that began after another had ended is never ordered before it.

use super::{Interval, OrderKey, ViolationKind, Violations};

/// The latest moment at which the ledger had not yet passed `key`.
#[derive(Clone, Copy)]
struct LowerBound {
    start_us: u64,
    key: OrderKey,
}

/// Takes operations in ascending order of their keys, and needs constant memory.
#[derive(Default)]
pub struct OrderCheck {
    of_lower_keys: Option<LowerBound>,
    of_current_key: Option<LowerBound>,
}

impl OrderCheck {
    pub fn check_operation(&mut self, key: OrderKey, interval: Interval, violations: &mut Violations) {
        if let Some(finished) = self.of_current_key.take_if(|bound| bound.key < key)
            && self.of_lower_keys.is_none_or(|bound| bound.start_us < finished.start_us)
        {
            self.of_lower_keys = Some(finished);
        }
        if let Some(earlier) = self.of_lower_keys {
            let kind = if earlier.key.is_position() {
                ViolationKind::RealTimeOrder
            } else {
                ViolationKind::StaleRead
            };
            violations.require(earlier.start_us <= interval.end_us, kind, || {
                format!(
                    "the operation at {} began at {} us, after the one at {key} had ended at {} us",
                    earlier.key, earlier.start_us, interval.end_us
                )
            });
        }
        // Of a batch and its retries, only the first attempt precedes the ordering.
        let select = if key.is_position() { u64::min } else { u64::max };
        let start_us =
            self.of_current_key.map_or(interval.start_us, |bound| select(bound.start_us, interval.start_us));
        self.of_current_key = Some(LowerBound { start_us, key });
    }
}
