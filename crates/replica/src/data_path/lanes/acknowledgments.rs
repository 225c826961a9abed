//! Tells the leader how far this node has verified each lane.

use super::{REPEAT_INTERVAL_US, compute_checksum, lane::Lane};
use crate::{Acknowledgments, LaneId, LaneRange};

#[derive(Debug)]
pub(super) struct Acknowledger {
    /// The voter that last got this node's acknowledgments.
    leader: Option<usize>,
    /// By lane index, the ends that `leader` has been told.
    reported_ends: Vec<u64>,
    /// The leader forgets acknowledgments, and may have lost some, so all are repeated then.
    next_repetition_us: u64,
    salt: [u8; 16],
}

impl Acknowledger {
    /// `salt` must be secret.
    pub fn new(salt: [u8; 16]) -> Self {
        Self { leader: None, reported_ends: Vec::new(), next_repetition_us: 0, salt }
    }

    /// Makes the next acknowledgments complete if the last ones went to a voter that `has_lost` them.
    pub fn forget_reports(&mut self, has_lost: impl Fn(usize) -> bool) {
        self.leader.take_if(|leader| has_lost(*leader));
    }

    pub fn is_repetition_due(&self, now_us: u64) -> bool {
        now_us >= self.next_repetition_us
    }

    /// Returns what `leader` has not been told yet.
    pub fn take_acknowledgments(
        &mut self,
        lanes: &[Lane],
        epoch: u64,
        leader: usize,
        now_us: u64,
    ) -> Option<Acknowledgments> {
        if self.leader.replace(leader) != Some(leader) || self.is_repetition_due(now_us) {
            self.reported_ends.clear();
            self.next_repetition_us = now_us + REPEAT_INTERVAL_US;
        }
        self.reported_ends.resize(lanes.len(), 0);
        let mut ranges = Vec::new();
        for (index, (lane, reported_end)) in std::iter::zip(lanes, &mut self.reported_ends).enumerate() {
            let (start, end) = (lane.get_start(), lane.get_verified_end());
            if std::mem::replace(reported_end, end) != end && end > lane.get_resolved_end() {
                let checksum = compute_checksum(&lane.get_verified_hash(), &self.salt);
                ranges.push(LaneRange {
                    lane: LaneId::from_index(index),
                    start,
                    length: end - start,
                    checksum,
                });
            }
        }
        (!ranges.is_empty()).then_some(Acknowledgments { epoch, salt: self.salt, ranges })
    }
}
