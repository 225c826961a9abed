//! Merkle trees with the shape and the proofs of RFC 9162.

use std::convert::Infallible;

use crate::{Error, Hash};

pub fn hash_leaf(bytes: &[u8]) -> Hash {
    Hash::digest_parts(&[&[0], bytes])
}

pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    Hash::digest_parts(&[&[1], &left.0, &right.0])
}

/// Folds the roots of adjacent subtrees, the largest first, into one root.
pub fn fold_peaks(peaks: &[Hash]) -> Hash {
    let root = peaks.iter().rev().copied().reduce(|right, left| hash_children(&left, &right));
    root.unwrap_or_else(|| Hash::digest_parts(&[]))
}

define_formats! {
    /// The roots of the complete subtrees of a tree, which suffice to append to it.
    #[derive(Default)]
    pub struct Frontier {
        size: u64,
        peaks: Vec<Hash>,
    }
}

impl Frontier {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns the roots of the complete subtrees, the largest first.
    pub fn get_peaks(&self) -> &[Hash] {
        &self.peaks
    }

    /// Returns the root of a subtree as in [`ProofSource::get_subtree_hash`], if it is a peak.
    pub fn find_peak(&self, level: u32, index: u64) -> Option<Hash> {
        let is_peak = index.is_multiple_of(2) && self.size.checked_shr(level)?.checked_sub(1) == Some(index);
        self.peaks.get(index.count_ones() as usize).copied().filter(|_| is_peak)
    }

    /// Must pass before a decoded frontier is used.
    pub fn validate(&self) -> Result<(), Error> {
        ensure!(
            self.size < 1 << 62 && self.peaks.len() == self.size.count_ones() as usize,
            InvalidProof,
            "a frontier of size {} cannot have {} peaks",
            self.size,
            self.peaks.len()
        );
        Ok(())
    }

    pub fn push(&mut self, leaf_hash: Hash) {
        self.push_and_visit(leaf_hash, |_| {});
    }

    /// Passes each interior node that the leaf completes to `visit`, the lowest first.
    pub fn push_and_visit(&mut self, leaf_hash: Hash, mut visit: impl FnMut(Hash)) {
        let kept_count = self.peaks.len() - self.size.trailing_ones() as usize;
        let peak = self.peaks.drain(kept_count..).rfold(leaf_hash, |right, left| {
            let node = hash_children(&left, &right);
            visit(node);
            node
        });
        self.peaks.push(peak);
        self.size += 1;
    }

    pub fn compute_root(&self) -> Hash {
        fold_peaks(&self.peaks)
    }
}

/// Returns the size of the left subtree of a tree with at least two leaves.
fn get_left_size(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}

/// A tree from which proofs can be built, for its present size and every earlier one.
pub trait ProofSource {
    type Error;

    /// Returns the root of the complete subtree over leaves `index << level .. (index + 1) << level`.
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, Self::Error>;

    /// Returns the complete subtrees that cover `start..end`, where `start` is aligned to the first.
    fn get_peaks(&self, mut start: u64, end: u64) -> Result<Vec<Hash>, Self::Error> {
        let mut peaks = Vec::with_capacity((end - start).count_ones() as usize);
        while start < end {
            let level = (end - start).ilog2();
            peaks.push(self.get_subtree_hash(level, start >> level)?);
            start += 1 << level;
        }
        Ok(peaks)
    }

    fn compute_range_root(&self, start: u64, end: u64) -> Result<Hash, Self::Error> {
        let size = end - start;
        if size.is_power_of_two() {
            return self.get_subtree_hash(size.ilog2(), start / size);
        }
        self.compute_edge_root(start, end)
    }

    /// Returns the root of an incomplete subtree. A source may cache these.
    fn compute_edge_root(&self, start: u64, end: u64) -> Result<Hash, Self::Error> {
        Ok(fold_peaks(&self.get_peaks(start, end)?))
    }

    fn build_frontier(&self, size: u64) -> Result<Frontier, Self::Error> {
        Ok(Frontier { size, peaks: self.get_peaks(0, size)? })
    }

    /// Returns the siblings from leaf `index` up to the root of the first `size` leaves.
    fn build_inclusion_path(&self, index: u64, size: u64) -> Result<Vec<Hash>, Self::Error> {
        let (mut start, mut end) = (0, size);
        let mut path = Vec::with_capacity((u64::BITS - size.leading_zeros()) as usize);
        while end - start > 1 {
            let middle = start + get_left_size(end - start);
            if index < middle {
                path.push(self.compute_range_root(middle, end)?);
                end = middle;
            } else {
                path.push(self.compute_range_root(start, middle)?);
                start = middle;
            }
        }
        path.reverse();
        Ok(path)
    }

    /// Proves that the tree of `old_size` leaves is a prefix of the tree of `new_size` leaves.
    fn build_consistency_proof(&self, old_size: u64, new_size: u64) -> Result<Vec<Hash>, Self::Error> {
        let (mut start, mut end, mut proof) = (0, new_size, Vec::new());
        while old_size > 0 && old_size < end {
            let middle = start + get_left_size(end - start);
            if old_size <= middle {
                proof.push(self.compute_range_root(middle, end)?);
                end = middle;
            } else {
                proof.push(self.compute_range_root(start, middle)?);
                start = middle;
            }
        }
        if start > 0 {
            proof.push(self.compute_range_root(start, end)?);
        }
        proof.reverse();
        Ok(proof)
    }
}

/// Returns the root that `path` yields for the leaf, or `None` if its length does not fit.
pub fn compute_path_root(leaf_hash: Hash, index: u64, size: u64, path: &[Hash]) -> Option<Hash> {
    if size <= 1 {
        return (index < size && path.is_empty()).then_some(leaf_hash);
    }
    let (sibling, path) = path.split_last()?;
    let left_size = get_left_size(size);
    Some(if index < left_size {
        hash_children(&compute_path_root(leaf_hash, index, left_size, path)?, sibling)
    } else {
        hash_children(sibling, &compute_path_root(leaf_hash, index - left_size, size - left_size, path)?)
    })
}

/// Returns the old and the new root of one subtree. `old_root` is `None` off the left edge.
fn compute_consistency_roots(
    old_root: Option<Hash>,
    old_size: u64,
    new_size: u64,
    proof: &[Hash],
) -> Option<(Hash, Hash)> {
    if old_size == new_size {
        return match (old_root, proof) {
            (Some(root), []) | (None, &[root]) => Some((root, root)),
            _ => None,
        };
    }
    let (sibling, proof) = proof.split_last()?;
    let left_size = get_left_size(new_size);
    if old_size <= left_size {
        let (old, new) = compute_consistency_roots(old_root, old_size, left_size, proof)?;
        Some((old, hash_children(&new, sibling)))
    } else {
        let (old, new) = compute_consistency_roots(None, old_size - left_size, new_size - left_size, proof)?;
        Some((hash_children(sibling, &old), hash_children(sibling, &new)))
    }
}

/// Checks that the tree `old`, given as size and root, is a prefix of the tree `new`.
pub fn verify_consistency(old: (u64, Hash), new: (u64, Hash), proof: &[Hash]) -> Result<(), Error> {
    let ((old_size, old_root), (new_size, new_root)) = (old, new);
    let is_consistent = if old_size == 0 {
        proof.is_empty() && old_root == fold_peaks(&[]) && (new_size > 0 || new_root == old_root)
    } else {
        old_size <= new_size
            && compute_consistency_roots(Some(old_root), old_size, new_size, proof)
                == Some((old_root, new_root))
    };
    ensure!(
        is_consistent,
        InvalidProof,
        "root {old_root} of size {old_size} is not shown to be a prefix of root {new_root} of size {new_size}"
    );
    Ok(())
}

/// A whole tree in memory.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn push(&mut self, leaf_hash: Hash) {
        let mut hash = leaf_hash;
        for level in &mut self.levels {
            level.push(hash);
            match level.as_slice() {
                [.., left, right] if level.len().is_multiple_of(2) => hash = hash_children(left, right),
                _ => return,
            }
        }
        self.levels.push(vec![hash]);
    }

    pub fn get_size(&self) -> u64 {
        self.levels.first().map_or(0, |leaves| leaves.len() as u64)
    }

    pub fn compute_root(&self) -> Hash {
        let Ok(root) = self.compute_range_root(0, self.get_size());
        root
    }

    pub fn build_path(&self, index: u64) -> Vec<Hash> {
        let Ok(path) = self.build_inclusion_path(index, self.get_size());
        path
    }
}

impl ProofSource for Tree {
    type Error = Infallible;

    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, Infallible> {
        Ok(self.levels[level as usize][index as usize])
    }
}

impl FromIterator<Hash> for Tree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaf_hashes: I) -> Self {
        let mut tree = Self::default();
        leaf_hashes.into_iter().for_each(|leaf_hash| tree.push(leaf_hash));
        tree
    }
}
