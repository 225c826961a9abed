//! The checks of a cut before its block is assembled, and what the assembled block means for the lanes.

use meridel_consensus::BlockRef;
use meridel_ledger::Ledger;
use meridel_types::Item;

use crate::{
    Cut, CutPreview, Proposal,
    data_path::{
        carrier::SkipCause,
        lanes::{Lanes, RangeContent, Skip, find_forged_batches},
    },
    ordering::{
        chain::{BlockLanes, Chain},
        proposals::{MAX_BLOCK_BYTES, MAX_MARKER_COUNT},
    },
};

/// The ranges and the inline work of one cut.
const MAX_RANGE_BYTES: usize = MAX_BLOCK_BYTES - MAX_BLOCK_BYTES / 8;

impl Cut {
    /// Returns true if `chain` holds the parent, and its branch has room for the block.
    pub(crate) fn can_attach(&self, chain: &Chain) -> bool {
        chain.can_attach_header(
            &self.proposal.header,
            self.ranges.is_empty() && self.proposal.payload.is_empty(),
        )
    }

    /// Returns false for a cut that no correct leader sends, and whose lookup alone would be costly.
    pub(super) fn is_bounded(&self, lanes: &Lanes) -> bool {
        let free_bytes = MAX_RANGE_BYTES.saturating_sub(self.proposal.payload.compute_encoded_length());
        lanes.are_ranges_bounded(&self.ranges, free_bytes as u64)
    }

    /// Runs the checks that precede assembly. `ledger` has the epoch's payment keys.
    pub(super) fn is_well_formed(&self, parent: &BlockRef, is_justified: bool, ledger: &Ledger) -> bool {
        let Proposal { header, payload: inline, .. } = &self.proposal;
        parent.is_valid_child(header)
            && (is_justified || parent.get_rank().view == header.view)
            && inline.read_markers.len() <= MAX_MARKER_COUNT
            && inline.read_markers.len() == header.read_count as usize
            && inline.build_read_tree().compute_root() == header.read_root
            && find_forged_batches(ledger, inline.items.iter().filter_map(Item::as_batch)).is_empty()
    }
}

impl CutPreview {
    pub(super) fn is_bounded(&self, lanes: &Lanes) -> bool {
        lanes.are_ranges_bounded(&self.ranges, MAX_RANGE_BYTES as u64)
    }

    /// Returns the batches of all ranges, or `None` if `lanes` lack any. Nothing is pulled for a preview.
    pub(super) fn find_contents(&self, lanes: &Lanes) -> Option<Vec<RangeContent>> {
        let is_complete = self.ranges.iter().all(|range| lanes.has_range(range, &self.parent_hash));
        is_complete.then(|| {
            self.ranges.iter().filter_map(|range| lanes.find_range(range, &self.parent_hash)).collect()
        })
    }
}

impl BlockLanes {
    /// `skips` are those of the assembly of `contents`.
    pub(super) fn from_assembly(contents: &[RangeContent], skips: Vec<Skip>) -> Self {
        let held_ranges =
            contents.iter().filter(|content| content.is_held).map(|content| content.range).collect();
        let skipped = Vec::from_iter(skips.into_iter().filter_map(|Skip { item, location, reason }| {
            let (Item::Batch(batch), (range_index, _)) = (item, location?) else { return None };
            Some((batch, contents[range_index].range.lane, SkipCause::from(&reason)))
        }));
        let skipped_bytes = skipped.iter().map(|(batch, ..)| batch.get_encoded_length()).sum();
        Self { held_ranges, skipped, skipped_bytes }
    }
}
