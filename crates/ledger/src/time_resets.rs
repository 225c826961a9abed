//! Where the duplicate window lies in a history whose time has been turned back.
//!
//! Rule: docs/ledger.md#ledger-time. Test: tests/time_resets.rs.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::DUPLICATE_WINDOW_MS;

/// A reset that has taken effect. Entry times decrease at `position` and nowhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TimeReset {
    pub from_ms: u64,
    pub position: u64,
    /// No batch since the previous reset has a later time. It is at most `from_ms`.
    pub last_batch_ms: u64,
}

/// The entries from which the duplicate table is derived: those from one position of `start_range` on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DuplicateWindow {
    /// The window starts at the first entry of this range whose time is at least `start_ms`. Times do
    /// not decrease within the range, and its last entry is in the window.
    pub start_range: Range<u64>,
    pub start_ms: u64,
    /// True if time decreases within the window, or at its end.
    pub has_time_reset: bool,
}

impl DuplicateWindow {
    /// `size` must not be 0. `time_ms` is the earlier of ledger time and the time of the last entry.
    pub(crate) fn new(resets: &[TimeReset], size: u64, time_ms: u64) -> Self {
        let start_ms = time_ms.saturating_sub(DUPLICATE_WINDOW_MS);
        // A batch that was ordered while time was ahead stays in the window until time has passed it.
        let index = resets.iter().position(|reset| reset.last_batch_ms >= start_ms).unwrap_or(resets.len());
        let start = index.checked_sub(1).map_or(0, |previous| resets[previous].position);
        let end = resets.get(index).map_or(size, |reset| reset.position);
        Self {
            start_range: start.min(end - 1)..end,
            start_ms,
            has_time_reset: index < resets.len() || start == end,
        }
    }
}
