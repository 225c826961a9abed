use meridel_types::{Hash, merkle::*};
use serde_json::{Value, json};

use crate::{get_cases, load_vectors, parse, parse_bytes};

fn generate_vectors() -> Value {
    let leaves: Vec<_> = (0..9).map(|index| vec![index; index.into()]).collect();
    let tree: Tree = leaves.iter().map(|leaf| hash_leaf(leaf)).collect();
    let (mut paths, mut proofs) = (Vec::new(), Vec::new());
    for size in 1..=9 {
        for index in 0..size {
            paths.push(json!({"index": index, "size": size, "path": tree.build_inclusion_path(index, size).unwrap()}));
        }
        for old_size in 0..=size {
            let proof = tree.build_consistency_proof(old_size, size).unwrap();
            proofs.push(json!({"old_size": old_size, "new_size": size, "proof": proof}));
        }
    }
    json!({
        "leaves": Vec::from_iter(leaves.iter().map(hex::encode)),
        "roots_by_size": Vec::from_iter((0..=9).map(|size| tree.compute_range_root(0, size).unwrap())),
        "inclusion": paths,
        "consistency": proofs,
    })
}

#[test]
fn merkle_vectors_verify() {
    let vectors = load_vectors("merkle", &generate_vectors());
    let roots: Vec<Hash> = parse(&vectors["roots_by_size"]);
    let get_tree = |size: &Value| (parse::<u64>(size), roots[parse::<usize>(size)]);
    for case in get_cases(&vectors, "inclusion") {
        let leaf_hash = hash_leaf(&parse_bytes(&vectors["leaves"][parse::<usize>(&case["index"])]));
        let ((size, root), path) = (get_tree(&case["size"]), parse::<Vec<Hash>>(&case["path"]));
        assert_eq!(compute_path_root(leaf_hash, parse(&case["index"]), size, &path), Some(root));
    }
    for case in get_cases(&vectors, "consistency") {
        let proof: Vec<Hash> = parse(&case["proof"]);
        verify_consistency(get_tree(&case["old_size"]), get_tree(&case["new_size"]), &proof).unwrap();
    }
}
