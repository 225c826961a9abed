//! The committed ledger, and the tree of executed blocks above it.

use std::{collections::BTreeMap, sync::Arc};

use meridel_consensus::{BlockRef, VerifiedJustification};
use meridel_ledger::{ExecutedBlock, Ledger};
use meridel_types::{Certificate, Hash, Header, Rank, SignedBatch, Verified};

use crate::{BranchIndex, LaneId, LaneRange, Proposal, TableReader, data_path::carrier::SkipCause};

/// The limits of one branch. An empty first block of a view always fits, so a view can always commit.
pub(crate) const MAX_VIEW_DEPTH: usize = 64;
pub(crate) const MAX_BRANCH_BYTES: usize = 64 << 20;
/// A vote or a cut this many blocks ahead of a node waits until the node has caught up.
pub(crate) const MAX_VOTE_DISTANCE: u64 = 2 * MAX_VIEW_DEPTH as u64;
const MAX_TREE_BLOCK_COUNT: usize = 4 * MAX_VIEW_DEPTH;

/// A block's height and hash.
pub(crate) type BlockKey = (u64, Hash);

pub(crate) fn get_block_key(reference: &BlockRef) -> BlockKey {
    (reference.get_rank().height, reference.get_hash())
}

pub(crate) fn compute_block_key(header: &Header) -> BlockKey {
    (header.height, header.compute_hash())
}

pub(crate) fn get_parent_key(header: &Header) -> BlockKey {
    (header.height.wrapping_sub(1), header.parent_hash)
}

#[derive(Debug)]
pub(crate) struct Block {
    pub reference: BlockRef,
    /// Without its justification, whose size the leader's signature does not bound.
    pub proposal: Arc<Proposal>,
    pub justification: Option<VerifiedJustification>,
    pub executed: ExecutedBlock,
    pub byte_count: usize,
    /// `None` if the block has arrived whole.
    pub lanes: Option<BlockLanes>,
    pub received_us: u64,
    /// A block is logged only once it, or a descendant, is certified.
    pub is_logged: bool,
}

/// What a block means for the lanes, beyond its payload.
#[derive(Debug)]
pub(crate) struct BlockLanes {
    /// The ranges of its cut that this node has held itself.
    pub held_ranges: Vec<LaneRange>,
    pub skipped: Vec<(SignedBatch, LaneId, SkipCause)>,
    pub skipped_bytes: usize,
}

impl Block {
    /// Returns the size of the payload, the resolution and the skipped batches.
    fn count_held_bytes(&self) -> usize {
        let resolution =
            self.executed.entries.last().filter(|last| !last.entry.get_resolved_transfers().is_empty());
        self.byte_count
            + resolution.map_or(0, |resolution| resolution.encoded.len())
            + self.lanes.as_ref().map_or(0, |lanes| lanes.skipped_bytes)
    }

    /// Returns when the block's commit counts as late. Commit votes can need a slower voter than prepare votes do.
    pub fn compute_late_us(&self, timeout_us: u64) -> u64 {
        self.received_us + timeout_us / 3
    }

    pub fn get_held_ranges(&self) -> &[LaneRange] {
        self.lanes.as_ref().map_or(&[], |lanes| &lanes.held_ranges)
    }
}

#[derive(Debug)]
pub(crate) struct Chain {
    /// The state after the last stored entry, or a snapshot. It is that of `root`, unless the chain is detached.
    pub ledger: Ledger,
    /// True while `ledger` is a snapshot whose entries are not all stored.
    pub is_restoring: bool,
    /// The newest committed block, or the epoch's genesis.
    pub root: BlockRef,
    /// The certificate on `root`.
    pub commit: Option<Verified<Certificate>>,
    /// Set when a move of the root drops blocks of another branch.
    pub has_dropped_blocks: bool,
    blocks: BTreeMap<BlockKey, Block>,
}

impl Chain {
    pub fn new(ledger: Ledger, genesis: BlockRef) -> Self {
        Self {
            ledger,
            is_restoring: false,
            root: genesis,
            commit: None,
            has_dropped_blocks: false,
            blocks: BTreeMap::new(),
        }
    }

    /// Returns true while committed entries, or their records, are missing. No block executes then.
    pub fn is_detached(&self) -> bool {
        self.is_restoring || self.ledger.get_size() < self.root.get_ledger().size
    }

    /// Returns the uncommitted blocks, parents first.
    pub fn get_blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.values()
    }

    pub fn find_block(&self, key: BlockKey) -> Option<&Block> {
        self.blocks.get(&key)
    }

    pub fn find_next_key(&self, after: BlockKey) -> Option<BlockKey> {
        self.blocks.range(after..).map(|(key, _)| *key).find(|key| *key != after)
    }

    /// Returns the block or the root, with the state that its children start from.
    pub fn find_state(&self, key: BlockKey) -> Option<(&BlockRef, &Ledger)> {
        if self.is_detached() {
            return None;
        }
        if key == get_block_key(&self.root) {
            return Some((&self.root, &self.ledger));
        }
        self.find_block(key).map(|block| (&block.reference, &block.executed.ledger))
    }

    /// Returns the state that the children of the block or the root `key` start from.
    pub fn find_ledger(&self, key: BlockKey) -> Option<&Ledger> {
        self.find_state(key).map(|(_, ledger)| ledger)
    }

    /// Returns the lowest uncommitted block of `view`.
    pub fn find_oldest_block(&self, view: u64) -> Option<&Block> {
        self.get_blocks().find(|block| block.proposal.header.view == view)
    }

    /// Returns the highest held block that `committed` displaces. If the branch of `committed` is held, only a
    /// block of its own view counts.
    pub fn find_displaced_block(&self, committed: &Header) -> Option<&Block> {
        let branch: Vec<_> =
            self.get_branch(compute_block_key(committed)).map(|block| block.reference).collect();
        let is_displaced = |block: &&Block| {
            let rank = block.reference.get_rank();
            rank.height <= committed.height
                && (rank.view == committed.view || branch.is_empty())
                && !branch.contains(&block.reference)
        };
        self.get_blocks().filter(is_displaced).last()
    }

    /// Returns the block `tip` and its uncommitted ancestors, children first.
    pub fn get_branch(&self, tip: BlockKey) -> impl Iterator<Item = &Block> {
        std::iter::successors(self.find_block(tip), |block| {
            self.find_block(get_parent_key(&block.proposal.header))
        })
    }

    /// Returns `tip` and its ancestors above `certified`, children first.
    pub fn get_unprepared_blocks(&self, tip: BlockKey, certified: Rank) -> impl Iterator<Item = &Block> {
        self.get_branch(tip).take_while(move |block| block.reference.get_rank() > certified)
    }

    pub fn can_attach_block(&self, proposal: &Proposal) -> bool {
        self.can_attach_header(&proposal.header, proposal.payload.is_empty())
    }

    /// Returns true if the parent of `header` is held, and its branch has room for the block.
    pub fn can_attach_header(&self, header: &Header, is_empty: bool) -> bool {
        let parent_key = get_parent_key(header);
        let (depth, byte_count) = self.measure_branch(parent_key, header.view);
        self.find_state(parent_key).is_some()
            && depth < MAX_VIEW_DEPTH
            && (is_empty || byte_count < MAX_BRANCH_BYTES)
    }

    /// The leader of `view` stays well below the limits of voters, whose commits may lag behind its own.
    pub fn has_capacity_for_work(&self, parent_key: BlockKey, view: u64) -> bool {
        let (depth, byte_count) = self.measure_branch(parent_key, view);
        depth < MAX_VIEW_DEPTH / 2 && byte_count < MAX_BRANCH_BYTES / 4
    }

    /// Returns the number of blocks of `view` in the branch, and the bytes of all its blocks.
    pub fn measure_branch(&self, tip: BlockKey, view: u64) -> (usize, usize) {
        self.get_branch(tip).fold((0, 0), |(depth, byte_count), block| {
            (depth + usize::from(block.proposal.header.view == view), byte_count + block.count_held_bytes())
        })
    }

    pub fn compute_byte_count(&self) -> usize {
        self.get_blocks().map(Block::count_held_bytes).sum()
    }

    pub fn build_index<'a, S: TableReader>(&'a self, tip: BlockKey, table: &'a S) -> BranchIndex<'a, S> {
        BranchIndex::new(self.get_branch(tip).map(|block| &*block.executed.records).collect(), table)
    }

    /// Inserts a child of a held block. If the tree is too large, only its branch and those of
    /// `protected` remain.
    pub fn insert_block(&mut self, block: Block, protected: impl Iterator<Item = BlockKey>) {
        let key = get_block_key(&block.reference);
        // A copy would reset `is_logged`, and a checkpoint would then hold a child without its parent.
        self.blocks.entry(key).or_insert(block);
        if self.blocks.len() > MAX_TREE_BLOCK_COUNT || self.compute_byte_count() > 2 * MAX_BRANCH_BYTES {
            let branches = protected.chain([key]).flat_map(|tip| self.get_branch(tip));
            let kept: Vec<_> = branches.map(|block| get_block_key(&block.reference)).collect();
            self.blocks.retain(|key, _| kept.contains(key));
        }
    }

    /// Marks the branch as logged, and returns the blocks that were not with their sizes, parents first.
    pub fn take_unlogged(&mut self, mut key: BlockKey) -> Vec<(Arc<Proposal>, usize)> {
        let mut proposals = Vec::new();
        while let Some(block) = self.blocks.get_mut(&key).filter(|block| !block.is_logged) {
            block.is_logged = true;
            key = get_parent_key(&block.proposal.header);
            proposals.push((Arc::clone(&block.proposal), block.byte_count));
        }
        proposals.reverse();
        proposals
    }

    /// Makes the certified block the root, and returns its branch, parents first. If the block is
    /// not held, the branch is empty and `ledger` stays behind.
    pub fn move_root(&mut self, certificate: Verified<Certificate>) -> Vec<Block> {
        self.root = BlockRef::from_header(&certificate.header);
        self.commit = Some(certificate);
        let root_key = get_block_key(&self.root);
        let mut branch: Vec<Block> = Vec::new();
        let mut key = root_key;
        while let Some(block) = self.blocks.remove(&key) {
            key = get_parent_key(&block.proposal.header);
            branch.push(block);
        }
        if let Some(tip) = branch.first() {
            self.ledger = tip.executed.ledger.clone();
        }
        for (key, block) in std::mem::take(&mut self.blocks) {
            let parent_key = get_parent_key(&block.proposal.header);
            if parent_key == root_key || self.blocks.contains_key(&parent_key) {
                self.blocks.insert(key, block);
            } else {
                self.has_dropped_blocks = true;
            }
        }
        branch.reverse();
        branch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    #[test]
    fn a_full_branch_takes_only_an_empty_block_and_a_deep_one_only_a_new_view() {
        // The number of blocks of view 0 and the size of each, the child's view, whether it is empty, and the result.
        for (block_count, byte_count, view, is_empty, expected) in [
            (MAX_VIEW_DEPTH - 1, 0, 0, false, true),
            (MAX_VIEW_DEPTH, 0, 0, true, false),
            (MAX_VIEW_DEPTH, 0, 1, false, true),
            (2, MAX_BRANCH_BYTES / 2, 1, false, false),
            (2, MAX_BRANCH_BYTES / 2, 1, true, true),
        ] {
            let mut fixture = Fixture::new(4, 1);
            let root = fixture.get_root_key();
            let tip =
                (0..block_count).fold(root, |parent_key, _| fixture.insert_block(0, parent_key, byte_count));
            let header = fixture.build_proposal(view, tip).header;
            assert_eq!(fixture.chain.can_attach_header(&header, is_empty), expected, "{block_count} {view}");
            assert!(!fixture.chain.can_attach_header(&Header { parent_hash: Hash::ZERO, ..header }, true));
        }
    }

    #[test]
    fn a_commit_displaces_a_block_of_another_view_only_if_its_own_branch_is_missing() {
        let mut fixture = Fixture::new(4, 1);
        let root = fixture.get_root_key();
        let [earlier, later] = [0, 1].map(|view| fixture.insert_block(view, root, 0));
        for (view, parent_key, expected) in [(1, root, None), (2, root, Some(earlier.max(later)))] {
            let displaced =
                fixture.chain.find_displaced_block(&fixture.build_proposal(view, parent_key).header);
            assert_eq!(displaced.map(|block| get_block_key(&block.reference)), expected, "view {view}");
        }
    }
}
