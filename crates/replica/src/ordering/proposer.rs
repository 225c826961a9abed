//! Decides when the leader's next block is due, and how large its cut may be.

use meridel_types::Rank;

use crate::{
    data_path::timing::Timing,
    ordering::{
        chain::{BlockKey, Chain},
        cut_budget::CutBudget,
    },
};

/// What [`Proposer`] reads of the replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProposerContext {
    pub now_us: u64,
    pub view: u64,
    /// The rank of the highest certified block.
    pub certified: Rank,
    pub has_inline_work: bool,
    pub has_batches: bool,
    /// How many blocks may lack their prepare certificate.
    pub max_depth: u64,
    /// The least time between two blocks.
    pub interval_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NextBlock {
    Now,
    At(u64),
    /// The block waits for work, a certificate or a commit.
    AfterEvent,
}

/// The leader's state in one view.
#[derive(Debug, Default)]
pub(crate) struct Proposer {
    /// The last block, and when its execution began.
    last_proposal: Option<(BlockKey, u64)>,
    cut_budget: CutBudget,
}

impl Proposer {
    pub fn get_last_key(&self) -> Option<BlockKey> {
        self.last_proposal.map(|(key, _)| key)
    }

    /// Returns true if the next block is the first of the view.
    pub fn is_first_block(&self) -> bool {
        self.last_proposal.is_none()
    }

    /// A view's first block is due at once, even without work.
    pub fn schedule_next_block(&self, chain: &Chain, context: &ProposerContext) -> NextBlock {
        let Some((key, started_us)) = self.last_proposal else { return NextBlock::Now };
        let Some(ledger) = chain.find_ledger(key) else { return NextBlock::AfterEvent };
        let has_work = context.has_inline_work
            || (context.has_batches && !ledger.is_halted())
            || ledger.is_resolution_due();
        // A view's empty first block does not hold up the work behind it.
        let unprepared = chain
            .get_unprepared_blocks(key, context.certified)
            .filter(|block| block.justification.is_none() || !block.proposal.payload.is_empty());
        let can_extend = has_work
            && !ledger.is_closing()
            && (unprepared.count() as u64) < context.max_depth
            && chain.has_capacity_for_work(key, context.view);
        match started_us.saturating_add(context.interval_us) {
            _ if !can_extend => NextBlock::AfterEvent,
            due_us if context.now_us < due_us => NextBlock::At(due_us),
            _ => NextBlock::Now,
        }
    }

    pub fn choose_cut_limit_bytes(&self, target_bytes: u64, owner_count: usize, timing: &Timing) -> u64 {
        self.cut_budget.choose_limit_bytes(target_bytes, owner_count, timing)
    }

    /// `is_full` is true if the selected ranges have reached their limit.
    pub fn record_cut(&mut self, is_full: bool, now_us: u64) {
        self.cut_budget.record_cut(is_full, now_us);
    }

    /// Runs when the execution of a block has skipped items of `byte_count` bytes.
    pub fn record_skipped_bytes(&mut self, byte_count: usize) {
        self.cut_budget.record_skipped_bytes(byte_count);
    }

    /// Runs once the block `key`, whose execution began at `started_us`, is signed and sent.
    pub fn record_proposal(&mut self, key: BlockKey, started_us: u64) {
        self.last_proposal = Some((key, started_us));
    }
}

#[cfg(test)]
mod tests {
    use super::{NextBlock::*, *};
    use crate::{
        ordering::chain::{MAX_BRANCH_BYTES, MAX_VIEW_DEPTH},
        testing::Fixture,
    };

    const BUSY: ProposerContext = ProposerContext {
        now_us: 15_000,
        view: 0,
        certified: Rank { view: 0, height: 0 },
        has_inline_work: false,
        has_batches: true,
        max_depth: 2,
        interval_us: 10_000,
    };

    #[test]
    fn a_later_block_waits_for_work_the_interval_and_room_in_its_branch() {
        let idle = ProposerContext { has_batches: false, ..BUSY };
        let certified = ProposerContext { certified: Rank { view: 0, height: 100 }, ..BUSY };
        // The number and the size of the earlier blocks, the last of which began at 5 ms.
        for (name, block_count, byte_count, context, expected) in [
            ("the first block", 0, 0, idle, Now),
            ("no work", 1, 0, idle, AfterEvent),
            ("inline work", 1, 0, ProposerContext { has_inline_work: true, ..idle }, Now),
            ("batches", 1, 0, BUSY, Now),
            ("within the interval", 1, 0, ProposerContext { now_us: 14_999, ..BUSY }, At(15_000)),
            ("a full window", 2, 0, BUSY, AfterEvent),
            ("a certified window", 2, 0, certified, Now),
            ("a deep branch", MAX_VIEW_DEPTH / 2, 0, certified, AfterEvent),
            ("a large branch", 1, MAX_BRANCH_BYTES / 4, certified, AfterEvent),
        ] {
            let (mut fixture, mut proposer) = (Fixture::new(4, 1), Proposer::default());
            for _ in 0..block_count {
                let parent_key = proposer.get_last_key().unwrap_or(fixture.get_root_key());
                proposer.record_proposal(fixture.insert_block(0, parent_key, byte_count), 5_000);
            }
            assert_eq!(proposer.schedule_next_block(&fixture.chain, &context), expected, "{name}");
        }
    }
}
