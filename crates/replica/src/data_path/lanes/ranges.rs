//! Finds the batches that a cut names, and follows what blocks have ordered and committed of each lane.

use std::collections::BTreeMap;

use meridel_ledger::{Unorderable, Wait};
use meridel_types::{BatchKey, Hash};

use super::{Lane, Lanes, RangeContent, Skip, compute_checksum, lane::Record};
use crate::{
    LaneId, LaneRange,
    ordering::chain::{BlockKey, Chain},
};

/// Besides one range of each lane, a cut may name this many parked batches.
const MAX_SUCCESSOR_COUNT: usize = 1024;

impl Lanes {
    /// Returns false for ranges that no correct leader names, whose lookup alone would be costly.
    pub fn are_ranges_bounded(&self, ranges: &[LaneRange], max_bytes: u64) -> bool {
        ranges.len() <= 2 * self.quorums.voter_count + MAX_SUCCESSOR_COUNT
            && ranges.iter().fold(0, |sum: u64, range| sum.saturating_add(range.length)) <= max_bytes
    }

    /// Returns the records of a range, if this node holds the version that the leader has.
    fn find_records(&self, range: &LaneRange, salt: &Hash) -> Option<impl Iterator<Item = &Record>> {
        let (index, start, end) = (range.lane.get_index(), range.start, range.get_end());
        let is_named = |hash: &Hash| compute_checksum(hash, &salt.0) == range.checksum;
        let parked = self.parking.find_record((range.lane, end));
        let parked = parked.filter(|record| record.get_start() == start && is_named(&record.hash));
        let mut versions =
            self.lanes.get(index).into_iter().chain(self.replaced.get(&index).map(|(lane, _)| lane));
        let lane = versions.find(|lane| {
            parked.is_none()
                && lane.find_hash(end).as_ref().is_some_and(is_named)
                && lane.find_hash(start).is_some()
        });
        let records = lane
            .into_iter()
            .flat_map(move |lane| lane.list_records(start).take_while(move |record| record.end <= end));
        (lane.is_some() || parked.is_some()).then(|| records.chain(parked))
    }

    pub fn has_range(&self, range: &LaneRange, salt: &Hash) -> bool {
        self.find_records(range, salt).is_some()
    }

    pub fn find_range(&self, range: &LaneRange, salt: &Hash) -> Option<RangeContent> {
        let batches = self.find_records(range, salt)?.map(|record| record.batch.clone()).collect();
        Some(RangeContent { range: *range, batches, is_held: true })
    }

    /// Returns the part of the pulled `content` that its lane holds. A leader can name again what this node has seen
    /// commit and has dropped, and the lane would never pass the rest of that range.
    pub fn find_held_part(&self, content: &RangeContent, salt: &Hash) -> Option<LaneRange> {
        let RangeContent { range, batches, .. } = content;
        let lane = self.lanes.get(range.lane.get_index())?;
        let (start, end) = (lane.get_start().max(range.start), range.get_end());
        lane.find_hash(end).filter(|hash| compute_checksum(hash, &salt.0) == range.checksum)?;
        let records = Vec::from_iter(lane.list_records(start).take_while(|record| record.end <= end));
        let suffix = batches.get(batches.len().checked_sub(records.len())?..)?;
        let is_equal = std::iter::zip(records, suffix).all(|(record, batch)| record.batch == *batch);
        is_equal.then_some(LaneRange { start, length: end - start, ..*range })
    }

    /// Returns true if the end of `range` has arrived, and only waits for its verification.
    pub fn is_verifying(&self, range: &LaneRange) -> bool {
        let lane = self.lanes.get(range.lane.get_index());
        lane.is_some_and(|lane| {
            (lane.get_verified_end() + 1..=lane.get_received_end()).contains(&range.get_end())
        })
    }

    /// Returns the parked batches that can follow those of `contents`, on a branch with the ids that are `is_ordered`.
    pub fn collect_successors(
        &self,
        contents: &[RangeContent],
        is_ordered: impl Fn(&BatchKey) -> bool,
        salt: &Hash,
        max_bytes: usize,
    ) -> Vec<RangeContent> {
        if self.parking.is_empty() {
            return Vec::new();
        }
        let build_content = |(lane, record): (LaneId, &Record)| {
            let (start, checksum) = (record.get_start(), compute_checksum(&record.hash, &salt.0));
            let range = LaneRange { lane, start, length: record.end - start, checksum };
            RangeContent { range, batches: vec![record.batch.clone()], is_held: true }
        };
        self.parking
            .collect_successors(contents.iter().flat_map(|content| &content.batches), is_ordered, max_bytes)
            .into_iter()
            .take(MAX_SUCCESSOR_COUNT)
            .map(build_content)
            .collect()
    }

    /// Runs when a cut arrives, so that the own data that it names leaves whatever the window.
    pub fn record_cut(&mut self, ranges: &[LaneRange]) {
        for range in ranges {
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.references.record_named(range.get_end()));
        }
        for range in ranges.iter().filter(|range| usize::from(range.lane.owner) == self.own_index) {
            self.senders
                .get_mut(range.lane.class as usize)
                .into_iter()
                .for_each(|sender| sender.record_named(range.get_end()));
        }
    }

    /// Runs when a block has been assembled from `contents`, with `skips`.
    pub fn record_assembly(&mut self, contents: &[RangeContent], skips: &[Skip], salt: &Hash, now_us: u64) {
        let (mut parked, mut records) = (Vec::new(), BTreeMap::new());
        for Skip { location, reason, .. } in skips {
            if let (&Some((range_index, batch_index)), &Unorderable::Waiting(Wait::Predecessor(key))) =
                (location, reason)
            {
                let RangeContent { range, is_held, .. } = &contents[range_index];
                let range_records: &mut Vec<_> = records.entry(range_index).or_insert_with(|| {
                    self.find_records(range, salt).filter(|_| *is_held).into_iter().flatten().collect()
                });
                parked
                    .extend(range_records.get(batch_index).map(|&record| (range.lane, record.clone(), key)));
            }
        }
        for RangeContent { range, .. } in contents {
            self.parking.remove_record((range.lane, range.get_end()));
            let max_bytes = self.compute_max_unresolved_bytes(range.lane.class);
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.record_used(range.get_end(), max_bytes));
        }
        parked
            .into_iter()
            .for_each(|(lane, record, key)| self.parking.insert_record(lane, record, key, now_us));
    }

    /// Counts the held ranges of the next block of the current branch.
    pub fn record_ordered(&mut self, ranges: &[LaneRange]) {
        for range in ranges {
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.record_ordered(range.start, range.get_end()));
        }
    }

    pub fn record_committed(&mut self, ranges: &[LaneRange]) {
        for range in ranges {
            self.lanes
                .get_mut(range.lane.get_index())
                .into_iter()
                .for_each(|lane| lane.record_committed(range.start, range.get_end()));
        }
    }

    /// Runs after a commit whose cut this node has not used. Any held batch may have been in it.
    pub fn record_unknown_commit(&mut self) {
        self.lanes.iter_mut().for_each(|lane| lane.record_used(lane.get_received_end(), 0));
    }

    /// Runs after a catch-up has skipped blocks. Keeps what `later_ranges` name, and what later cuts may name.
    pub fn record_skipped_blocks<'a>(&mut self, later_ranges: impl Iterator<Item = &'a LaneRange>) {
        let mut kept_starts = Vec::from_iter(self.lanes.iter().map(Lane::get_resolved_end));
        for range in later_ranges {
            if let Some(start) = kept_starts.get_mut(range.lane.get_index()) {
                *start = range.start.min(*start);
            }
        }
        std::iter::zip(&mut self.lanes, kept_starts).for_each(|(lane, start)| lane.record_skip(start));
    }

    /// Ordered ends fall back to the committed ones. The caller then records the new branch.
    pub fn rewind_ordered_ends(&mut self) {
        self.lanes.iter_mut().for_each(Lane::rewind_ordered_end);
    }

    /// Marks what the branch of `tip` has ordered, and nothing else.
    pub fn follow_branch(&mut self, chain: &Chain, tip: BlockKey) {
        self.rewind_ordered_ends();
        for block in Vec::from_iter(chain.get_branch(tip)).into_iter().rev() {
            self.record_ordered(block.get_held_ranges());
        }
    }
}
