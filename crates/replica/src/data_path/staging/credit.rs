//! Bounds the fragments that are in transit to this node, so that blocks and votes wait behind few of them.
//!
//! A sender cannot see a queue on this node's downlink, or on the one connection that also carries its blocks.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::BankId;

/// In fragments, for all sources together. Each source may always have one in transit.
const INITIAL_WINDOW: usize = 4;
const MAX_WINDOW: usize = 64;
/// The window shrinks for each fragment that arrives this much more than a round trip after its credit.
const TARGET_QUEUE_US: u64 = 50_000;

#[derive(Debug)]
pub(super) struct Credits {
    window: usize,
    /// When each fragment in transit got its credit.
    granted_us: BTreeMap<BankId, VecDeque<u64>>,
}

impl Default for Credits {
    fn default() -> Self {
        Self { window: INITIAL_WINDOW, granted_us: BTreeMap::new() }
    }
}

impl Credits {
    /// A request is the credit for the first fragment.
    pub fn record_request(&mut self, source: BankId, now_us: u64) {
        self.granted_us.insert(source, [now_us].into());
    }

    pub fn record_fragment(&mut self, source: BankId, round_trip_us: u64, now_us: u64) {
        if let Some(granted_us) = self.granted_us.get_mut(&source).and_then(VecDeque::pop_front) {
            let is_timely = now_us <= granted_us + round_trip_us + TARGET_QUEUE_US;
            self.window = if is_timely { self.window + 1 } else { self.window - 1 }.clamp(1, MAX_WINDOW);
        }
    }

    /// Returns the new credit of `source`, which is one of `source_count` that share the window.
    pub fn grant_credit(&mut self, source: BankId, source_count: usize, now_us: u64) -> u16 {
        let granted_us = self.granted_us.entry(source).or_default();
        let count = self.window.div_ceil(source_count).saturating_sub(granted_us.len());
        granted_us.extend(std::iter::repeat_n(now_us, count));
        count as u16
    }
}
