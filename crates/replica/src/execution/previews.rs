//! Lets a voter execute a block while the leader does, instead of after it.
//!
//! The leader sends a block's ranges before it executes them. Nothing signs such a preview, and it leads to no vote:
//! the result serves only a cut with the same parent, time and ranges, whose header is checked as usual.
//!
//! Rule: docs/protocol.md#previews. Test: crates/sim/tests/scenarios/execution_jobs.rs.

use std::sync::Arc;

use super::AssembledBlock;
use crate::{
    Cut, CutPreview,
    ordering::chain::{BlockKey, get_parent_key},
};

impl CutPreview {
    pub(crate) fn get_parent_key(&self) -> BlockKey {
        (self.parent_height, self.parent_hash)
    }

    fn get_rank(&self) -> (u64, u64, u64) {
        (self.epoch, self.view, self.parent_height)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Previews {
    waiting: Option<Arc<CutPreview>>,
    /// The rank of the newest preview with a job. A leader gets one job for each height, so false previews at most
    /// double a voter's work.
    last_rank: Option<(u64, u64, u64)>,
    executed: Option<(Arc<CutPreview>, Box<AssembledBlock>)>,
}

impl Previews {
    /// `preview` must come from the leader of the current view.
    pub fn insert_preview(&mut self, preview: &Arc<CutPreview>) {
        if Some(preview.get_rank()) > self.last_rank {
            self.waiting = Some(Arc::clone(preview));
        }
    }

    /// Runs for each cut. It follows its preview, which then can save no time.
    pub fn drop_waiting(&mut self) {
        self.waiting = None;
    }

    pub fn get_waiting(&self) -> Option<&Arc<CutPreview>> {
        self.waiting.as_ref()
    }

    /// Runs when the job of the waiting preview starts.
    pub fn record_start(&mut self) {
        self.last_rank = self.waiting.take().map(|preview| preview.get_rank());
    }

    pub fn insert_block(&mut self, preview: Arc<CutPreview>, block: Box<AssembledBlock>) {
        self.executed = Some((preview, block));
    }

    /// Drops the executed block, or returns it if it is what `cut` would assemble.
    pub fn take_block(&mut self, cut: &Cut) -> Option<AssembledBlock> {
        let ((preview, mut block), header) = (self.executed.take()?, &cut.proposal.header);
        block.payload.read_markers.clone_from(&cut.proposal.payload.read_markers);
        let is_same_input = preview.get_parent_key() == get_parent_key(header)
            && block.commitment.time_ms == header.ledger.time_ms
            && preview.ranges == cut.ranges
            && cut.proposal.payload.items.is_empty();
        is_same_input.then_some(*block)
    }
}
