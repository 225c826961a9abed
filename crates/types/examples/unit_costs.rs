//! Times signatures, certificates and encodings on one core.
//!
//!     cargo run --release -p meridel-types --example unit_costs

use std::{hint::black_box, time::Instant};

use meridel_types::{testing::TestConsortium, *};

/// Prints the median time of `operation`, divided by `item_count`. The argument is the round.
fn measure(name: &str, item_count: usize, round_count: usize, mut operation: impl FnMut(usize)) {
    let mut times_us: Vec<_> = (0..round_count)
        .map(|round| {
            let start = Instant::now();
            operation(round);
            start.elapsed().as_secs_f64() * 1e6 / item_count as f64
        })
        .collect();
    times_us.sort_by(f64::total_cmp);
    println!("{name:<56}{:>10.2} us", times_us[round_count / 2]);
}

/// With 1,000 keys, nearly every table entry is a cache miss.
fn measure_ed25519(key_count: usize, table_size: TableSize) {
    let secret_keys: Vec<_> = (0..key_count).map(|_| SecretKey::generate()).collect();
    let keys: Vec<_> =
        secret_keys.iter().map(|key| PreparedKey::new(&key.get_public_key()).unwrap()).collect();
    let public_keys = Vec::from_iter(keys.iter().map(PreparedKey::get_public_key));
    measure(&format!("Ed25519, build a {table_size:?} table"), key_count, 1, |_| {
        PublicKey::precompute_tables(&public_keys, table_size)
    });
    let digests: Vec<_> = (0..32_768).map(|_| Hash(rand::random())).collect();
    let signatures: Vec<_> =
        std::iter::zip(secret_keys.iter().cycle(), &digests).map(|(key, digest)| key.sign(digest)).collect();
    let checks: Vec<_> = (0..digests.len())
        .map(|index| SignatureCheck {
            key: &keys[index % key_count],
            digest: digests[index],
            signature: &signatures[index],
        })
        .collect();
    assert!(find_invalid_signatures(&checks).is_empty());
    for size in [1, 10, 24, 256, 2048] {
        measure(
            &format!("Ed25519, {key_count} keys, {table_size:?} tables, batch of {size}, each"),
            size,
            checks.len() / size,
            |round| {
                assert!(find_invalid_signatures(&checks[round * size..][..size]).is_empty());
            },
        );
    }
    measure("  batch of 24 with one invalid, each", 24, 500, |round| {
        let mut checks = checks[round * 24..][..24].to_vec();
        checks[7].digest = Hash::ZERO;
        assert_eq!(find_invalid_signatures(&checks), [7]);
    });
    measure("  without a table", 1, 500, |round| {
        assert!(secret_keys[round % key_count].get_public_key().verify(&digests[round], &signatures[round]));
    });
}

fn measure_certificates(scheme: SignatureScheme, voter_count: usize) {
    const ROUND_COUNT: usize = 41;
    let consortium =
        TestConsortium::with_scheme(voter_count, compute_default_fault_bound(voter_count), scheme);
    let membership = consortium.genesis.build_membership().unwrap();
    let build_header = |height| {
        let (hash, size) = (Hash::ZERO, 0);
        let ledger = LedgerCommitment {
            size,
            history_root: hash,
            state_root: hash,
            time_ms: 0,
            next_membership: None,
        };
        Header {
            epoch: 0,
            view: 0,
            height,
            parent_hash: hash,
            payload_hash: hash,
            read_root: hash,
            read_count: 0,
            ledger,
        }
    };
    let certificates: Vec<_> = (0..ROUND_COUNT as u64)
        .map(|height| consortium.certify(&membership, StatementKind::Commit, build_header(height)))
        .collect();
    let name = format!("{scheme}, {voter_count} voters, {} bytes: verify", encode(&certificates[0]).len());
    measure(&name, 1, ROUND_COUNT, |round| assert!(membership.verify_commit(&certificates[round]).is_ok()));
    let sign = |index: usize| consortium.secrets[index].voting_key.sign(&Hash::ZERO);
    let votes: Vec<_> =
        (0..membership.get_quorum()).map(|index| (index as VoterIndex, sign(index))).collect();
    measure("  aggregate", 1, ROUND_COUNT, |_| {
        assert!(membership.aggregate_votes(&Hash::ZERO, votes.clone()).is_ok())
    });
    measure("  sign", 1, ROUND_COUNT, |_| _ = black_box(sign(0)));
}

fn measure_encodings() {
    let consortium = TestConsortium::new(4, 1);
    let mut batch = consortium.build_batch(0, "batch-1", &[(1, 125_000); 10]);
    batch.transfers.iter_mut().for_each(|transfer| transfer.uetr = Some(Uetr(rand::random())));
    let batch = batch.sign(&consortium.secrets[0].payment_key);
    let bytes = encode(&batch);
    let result = BatchResult::Executed(vec![Outcome::Settled; 10]);
    let entry = Entry { epoch: 0, time_ms: 0, body: EntryBody::Batch { batch, result } };
    measure("decode and hash a batch of 10 transfers", 100, 500, |_| {
        (0..100).for_each(|_| _ = black_box(decode::<SignedBatch>(black_box(&bytes)).unwrap()));
    });
    measure("encode and hash its entry", 100, 500, |_| {
        (0..100).for_each(|_| _ = black_box(black_box(&entry).compute_leaf_hash()))
    });
}

fn main() {
    measure_encodings();
    measure_ed25519(31, TableSize::Small);
    measure_ed25519(31, TableSize::Large);
    measure_ed25519(1000, TableSize::Small);
    for voter_count in [31, 151, 300, 500, 1000] {
        measure_certificates(SignatureScheme::Ed25519, voter_count);
        measure_certificates(SignatureScheme::Bls12381, voter_count);
    }
}
