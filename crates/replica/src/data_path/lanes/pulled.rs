//! Relates the ranges that this node has got from others to the lanes that it holds.
//!
//! A leaf gets small lanes only when it is about to lead. They start at their oldest uncommitted batch, which a block
//! that it has from its parent may already have ordered.

use meridel_types::Hash;

use super::{Lane, Lanes, RangeContent, compute_checksum};
use crate::{LaneId, LaneRange};

/// A range, with the salt of its checksum.
pub(crate) type PulledRange = (LaneRange, Hash);

fn has_range_end(lane: &Lane, (range, salt): &PulledRange) -> bool {
    lane.find_hash(range.get_end()).is_some_and(|hash| compute_checksum(&hash, &salt.0) == range.checksum)
}

impl Lanes {
    /// Returns the part of the pulled `content` that its lane holds. A leader can name again what this node has seen commit and
    /// has dropped, and the lane would never pass the rest of that range.
    pub fn find_held_part(&self, content: &RangeContent, salt: &Hash) -> Option<LaneRange> {
        let RangeContent { range, batches, .. } = content;
        let lane = self.lanes.get(range.lane).filter(|lane| has_range_end(lane, &(*range, *salt)))?;
        let (start, end) = (lane.get_start().max(range.start), range.get_end());
        let records = Vec::from_iter(lane.list_records(start).take_while(|record| record.end <= end));
        let suffix = batches.get(batches.len().checked_sub(records.len())?..)?;
        let is_equal = std::iter::zip(records, suffix).all(|(record, batch)| record.batch == *batch);
        is_equal.then_some(LaneRange { start, length: end - start, ..*range })
    }

    /// Keeps the newest committed range of each lane.
    pub fn record_pulled_commit(&mut self, ranges: &[PulledRange]) {
        for pulled @ (range, _) in ranges.iter().filter(|(range, _)| self.lanes.get(range.lane).is_some()) {
            self.pulled_commits.insert(range.lane, *pulled);
        }
    }

    /// Runs before the leader selects ranges. `branch` has the pulled ranges of the uncommitted ancestors.
    /// Returns the lanes that have yet to receive the end of such a range.
    pub fn skip_pulled_ranges<'a>(&mut self, branch: impl Iterator<Item = &'a PulledRange>) -> Vec<LaneId> {
        let mut incomplete = Vec::new();
        let committed = self.pulled_commits.values().map(|pulled| (*pulled, true));
        for (pulled @ (range, _), is_committed) in committed.chain(branch.map(|pulled| (*pulled, false))) {
            let Some(lane) = self.lanes.get_mut(range.lane) else { continue };
            if !has_range_end(lane, &pulled) {
                incomplete.extend((lane.get_verified_end() < range.get_end()).then_some(range.lane));
            } else if is_committed {
                lane.raise_resolved_end(range.get_end());
            } else {
                lane.record_ordered(0, range.get_end());
            }
        }
        incomplete
    }
}
