//! The interior nodes of the Merkle tree.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Mutex, PoisonError},
};

use meridel_types::{Hash, merkle::hash_children};

/// Nodes from this level up are stored, in post-order. Lower ones are recomputed from entries.
pub const STORED_LEVEL: u32 = 4;
/// The paths of this many newest leaves are in memory.
const RECENT_LEAF_COUNT: usize = if cfg!(test) { 8 } else { 1 << 15 };
const HASH_BYTES: u64 = 32;

/// The right edge of a tree.
#[derive(Clone, Default)]
pub struct RecentNodes {
    size: u64,
    /// The last complete nodes of each level. They include every peak.
    levels: Vec<VecDeque<Hash>>,
}

impl RecentNodes {
    /// `peaks` are the complete subtrees of a tree of `size` leaves, the largest first.
    pub fn from_peaks(size: u64, mut peaks: Vec<Hash>) -> Self {
        let build_level =
            |level| (size >> level & 1 == 1).then(|| peaks.pop()).flatten().into_iter().collect();
        Self { size, levels: (0..u64::BITS - size.leading_zeros()).map(build_level).collect() }
    }

    pub fn get(&self, level: u32, index: u64) -> Option<Hash> {
        let nodes = self.levels.get(level as usize)?;
        let first_index = (self.size >> level) - nodes.len() as u64;
        nodes.get(index.checked_sub(first_index)? as usize).copied()
    }

    /// Adds a leaf, and passes each node that it completes from [`STORED_LEVEL`] up to `store`. It takes
    /// those nodes from the front of `known_nodes`, and computes them if that is empty.
    pub fn push(&mut self, leaf_hash: Hash, known_nodes: &mut &[Hash], mut store: impl FnMut(&Hash)) {
        let top_level = self.size.trailing_ones();
        self.size += 1;
        self.levels.resize_with(self.size.ilog2() as usize + 1, VecDeque::new);
        let mut hash = leaf_hash;
        for (level, nodes) in (0..=top_level).zip(&mut self.levels) {
            if level >= STORED_LEVEL {
                store(&hash);
            }
            let parent = nodes.back().filter(|_| level < top_level).map(|left| {
                known_nodes.split_off_first().copied().unwrap_or_else(|| hash_children(left, &hash))
            });
            if nodes.len() >= (RECENT_LEAF_COUNT >> level).max(4) {
                nodes.pop_front();
            }
            nodes.push_back(hash);
            hash = parent.unwrap_or(hash);
        }
    }
}

/// The roots of the incomplete subtrees at the right edge of one tree size. All receipts of a block need the same few.
#[derive(Default)]
pub struct EdgeRoots(Mutex<Vec<(Range<u64>, Hash)>>);

impl EdgeRoots {
    pub fn get_or_compute<E>(
        &self,
        leaves: Range<u64>,
        compute: impl FnOnce() -> Result<Hash, E>,
    ) -> Result<Hash, E> {
        let mut roots = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        roots.retain(|(other, _)| other.end == leaves.end);
        if let Some((_, root)) = roots.iter().find(|(other, _)| *other == leaves) {
            return Ok(*root);
        }
        compute().inspect(|root| roots.push((leaves, *root)))
    }
}

/// Returns the bytes of the stored nodes of a tree with `size` leaves.
fn count_stored_bytes(size: u64) -> u64 {
    let group_count = size >> STORED_LEVEL;
    (2 * group_count - u64::from(group_count.count_ones())) * HASH_BYTES
}

/// Returns the bytes of a complete node of at least [`STORED_LEVEL`] that ends after leaf `start`, in a
/// stream that begins there.
pub fn locate_stored_node(start: u64, level: u32, index: u64) -> Range<u64> {
    // The node follows the nodes over all earlier groups of leaves, and its own right edge.
    let earlier_bytes = count_stored_bytes(((index + 1) << level) - 1) - count_stored_bytes(start);
    let offset = earlier_bytes + u64::from(level - STORED_LEVEL) * HASH_BYTES;
    offset..offset + HASH_BYTES
}
