//! Times the verification of a chain of epoch links, each of which replaces one voter's key.
//!
//!     cargo build --release -p meridel-types --example epoch_chain
//!     target/release/examples/epoch_chain write bls12381 151 10000 chain.bin
//!     taskset -c 0,1 target/release/examples/epoch_chain verify chain.bin

use std::{error::Error, sync::Arc, time::Instant};

use meridel_types::{
    testing::{TestConsortium, derive_secrets},
    *,
};

/// Returns each link's delta and header, and the secret keys in the order in which they join.
fn plan_links(
    consortium: &TestConsortium,
    link_count: usize,
) -> (Vec<(MembershipDelta, Header)>, Vec<VotingSecretKey>) {
    let mut keys: Vec<_> = consortium.secrets.iter().map(|secrets| secrets.voting_key.clone()).collect();
    let mut membership = consortium.genesis.build_membership().unwrap();
    let mut plans = Vec::new();
    for epoch in 0..link_count as u64 {
        let secrets =
            derive_secrets(epoch as usize % consortium.secrets.len(), epoch + 1, membership.get_scheme());
        let voter = Voter { bank: secrets.bank, key: secrets.voting_key.get_public_key() };
        let delta = MembershipDelta { removed: vec![0], added: vec![voter] };
        membership = membership.apply_delta(&delta).unwrap();
        keys.push(secrets.voting_key);
        let (hash, next_membership) = (Hash::ZERO, Some(membership.get_hash()));
        let ledger = LedgerCommitment {
            size: epoch,
            history_root: hash,
            state_root: hash,
            time_ms: 0,
            next_membership,
        };
        let header = Header {
            epoch,
            view: 0,
            height: 1,
            parent_hash: hash,
            payload_hash: hash,
            read_root: hash,
            read_count: 0,
            ledger,
        };
        plans.push((delta, header));
    }
    (plans, keys)
}

fn write_chain(
    scheme: SignatureScheme,
    voter_count: usize,
    link_count: usize,
    path: &str,
) -> Result<(), Box<dyn Error>> {
    let consortium =
        TestConsortium::with_scheme(voter_count, compute_default_fault_bound(voter_count), scheme);
    let (plans, keys) = plan_links(&consortium, link_count);
    let first_membership = consortium.genesis.build_membership()?;
    let sign_links = |start: usize, end: usize| {
        let mut membership = first_membership.clone();
        let mut links = Vec::new();
        for (epoch, (delta, header)) in plans[..end].iter().enumerate() {
            if epoch >= start {
                let kind = StatementKind::Commit;
                let digest = header.build_statement(consortium.chain_id, kind).compute_digest();
                let signers = std::iter::zip(0.., &keys[epoch..][..membership.get_quorum()]);
                let votes = signers.map(|(index, key)| (index, key.sign(&digest))).collect();
                let votes = membership.aggregate_votes(&digest, votes).unwrap();
                links.push(EpochLink {
                    certificate: Arc::new(Certificate { kind, header: *header, votes }),
                    delta: delta.clone(),
                });
            }
            membership = membership.apply_delta(delta).unwrap();
        }
        links
    };
    let thread_count = std::thread::available_parallelism()?.get();
    let links: Vec<_> = std::thread::scope(|scope| {
        let spawn = |index: usize| {
            scope.spawn(move || {
                sign_links(index * link_count / thread_count, (index + 1) * link_count / thread_count)
            })
        };
        let threads: Vec<_> = (0..thread_count).map(spawn).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    Ok(std::fs::write(path, encode(&(&consortium.genesis, links)))?)
}

fn verify_chain(path: &str) -> Result<(), Box<dyn Error>> {
    let bytes = std::fs::read(path)?;
    let start = Instant::now();
    let (genesis, links): (Genesis, Vec<EpochLink>) = decode(&bytes)?;
    let mut chain = EpochChain::new(&genesis)?;
    chain.extend(&links)?;
    let (link_count, scheme) = (chain.get_newest().get_epoch(), genesis.signature_scheme);
    println!("verified {link_count} {scheme} links of {} bytes in {:.2?}", bytes.len(), start.elapsed());
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["write", scheme, voter_count, link_count, path] => {
            write_chain(scheme.parse()?, voter_count.parse()?, link_count.parse()?, path)
        }
        ["verify", path] => verify_chain(path),
        _ => {
            Err("usage: epoch_chain write SCHEME VOTER_COUNT LINK_COUNT FILE | epoch_chain verify FILE"
                .into())
        }
    }
}
