//! Compares the trees with the recursive definitions of RFC 9162, section 2.1.

use meridel_types::{Hash, merkle::*};
use sha2::{Digest, Sha256};

fn split(leaves: &[[u8; 1]]) -> (&[[u8; 1]], &[[u8; 1]]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}

fn compute_reference_root(leaves: &[[u8; 1]]) -> Hash {
    let preimage = match leaves {
        [] => vec![],
        [[byte]] => vec![0, *byte],
        _ => {
            [&[1][..], &compute_reference_root(split(leaves).0).0, &compute_reference_root(split(leaves).1).0]
                .concat()
        }
    };
    Hash(Sha256::digest(preimage).into())
}

fn build_reference_path(index: usize, leaves: &[[u8; 1]]) -> Vec<Hash> {
    match split(leaves) {
        ([], _) => vec![],
        (left, right) if index < left.len() => {
            [build_reference_path(index, left), vec![compute_reference_root(right)]].concat()
        }
        (left, right) => {
            [build_reference_path(index - left.len(), right), vec![compute_reference_root(left)]].concat()
        }
    }
}

fn build_reference_proof(old_size: usize, leaves: &[[u8; 1]], is_old_root: bool) -> Vec<Hash> {
    if old_size == leaves.len() {
        return if is_old_root { vec![] } else { vec![compute_reference_root(leaves)] };
    }
    let (left, right) = split(leaves);
    if old_size <= left.len() {
        [build_reference_proof(old_size, left, is_old_root), vec![compute_reference_root(right)]].concat()
    } else {
        [build_reference_proof(old_size - left.len(), right, false), vec![compute_reference_root(left)]]
            .concat()
    }
}

/// Returns `proof` with one hash added, removed or changed, in every way.
fn list_damaged_proofs(proof: &[Hash]) -> Vec<Vec<Hash>> {
    let splice =
        |start: usize, end: usize, hashes: &[Hash]| [&proof[..start], hashes, &proof[end..]].concat();
    let added = (0..=proof.len()).map(|index| splice(index, index, &[Hash::ZERO]));
    added
        .chain(
            (0..proof.len())
                .flat_map(|index| [splice(index, index + 1, &[]), splice(index, index + 1, &[Hash::ZERO])]),
        )
        .collect()
}

#[test]
fn roots_and_proofs_match_the_rfc_and_refuse_every_change() {
    let all_leaves: Vec<_> = (0..70).map(|byte| [byte]).collect();
    let tree: Tree = all_leaves.iter().map(|leaf| hash_leaf(leaf)).collect();
    let mut frontier = Frontier::default();
    assert_eq!(frontier.compute_root(), compute_reference_root(&[]));
    for size in 1..=70 {
        let leaves = &all_leaves[..size as usize];
        let root = compute_reference_root(leaves);
        frontier.push(hash_leaf(&leaves[leaves.len() - 1]));
        assert_eq!((frontier.compute_root(), &frontier), (root, &tree.build_frontier(size).unwrap()));
        for index in 0..size {
            let (leaf_hash, path) =
                (hash_leaf(&leaves[index as usize]), build_reference_path(index as usize, leaves));
            assert_eq!(tree.build_inclusion_path(index, size).unwrap(), path);
            for other in (0..size + 2).chain([u64::MAX]) {
                assert_eq!(compute_path_root(leaf_hash, other, size, &path) == Some(root), other == index);
            }
            assert!(
                list_damaged_proofs(&path)
                    .iter()
                    .all(|path| compute_path_root(leaf_hash, index, size, path) != Some(root))
            );

            let old = (index + 1, compute_reference_root(&leaves[..=index as usize]));
            let proof = build_reference_proof(old.0 as usize, leaves, true);
            assert_eq!(tree.build_consistency_proof(old.0, size).unwrap(), proof);
            verify_consistency(old, (size, root), &proof).unwrap();
            assert!(verify_consistency((old.0, Hash::ZERO), (size, root), &proof).is_err());
            assert!(verify_consistency((size + 1, old.1), (size, root), &proof).is_err());
            assert!(
                list_damaged_proofs(&proof)
                    .iter()
                    .all(|proof| verify_consistency(old, (size, root), proof).is_err())
            );
        }
    }
}
