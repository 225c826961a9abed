//! The checker's own RFC 9162 root over the entries that it replays.

use meridel_types::Hash;

/// The roots of the perfect subtrees, largest first.
#[derive(Default)]
pub struct HistoryTree {
    size: u64,
    peaks: Vec<Hash>,
}

fn hash_node(left: Hash, right: Hash) -> Hash {
    Hash::digest_parts(&[&[1], &left.0, &right.0])
}

impl HistoryTree {
    pub fn push_leaf(&mut self, leaf_hash: Hash) {
        let merged_peaks = self.peaks.drain(self.peaks.len() - self.size.trailing_ones() as usize..);
        let peak = merged_peaks.rev().fold(leaf_hash, |right, left| hash_node(left, right));
        self.peaks.push(peak);
        self.size += 1;
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn compute_root(&self) -> Hash {
        let root = self.peaks.iter().copied().rev().reduce(|right, left| hash_node(left, right));
        root.unwrap_or_else(|| Hash::digest_parts(&[]))
    }
}
