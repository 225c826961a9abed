#![no_main]

use meridel_fuzz::{LEDGERS, build_query, common::TestLedger};
use meridel_types::{api::Response, *};

/// The `verify_inclusion` calls reach the Merkle code with headers that no quorum signed.
fn check_response(ledger: &TestLedger, response: Response) {
    let get_membership =
        |certificate: &Certificate| &ledger.epochs[certificate.header.epoch as usize % 4].membership;
    match response {
        Response::Receipt(receipt) => {
            if receipt.verify_inclusion().is_ok()
                && receipt.verify(get_membership(&receipt.certificate)).is_ok()
            {
                assert_eq!(receipt, ledger.build_receipt_file(receipt.position).receipt);
            }
        }
        Response::History(page) => {
            if page.verify_inclusion().is_ok() && page.verify(get_membership(&page.certificate)).is_ok() {
                assert!(ledger.entries[page.frontier.get_size() as usize..].starts_with(&page.entries));
            }
        }
        Response::Read(proof) => {
            let query = build_query();
            if proof.verify_answer(&query).is_ok()
                && proof.verify(&query, get_membership(&proof.certificate)).is_ok()
            {
                let expected = ledger.build_read(&query, 2, None);
                assert_eq!(proof.accounts.map(|(leaf, _)| leaf), expected.accounts.map(|(leaf, _)| leaf));
                assert_eq!((proof.state, proof.members), (expected.state, expected.members));
            }
        }
        Response::EpochLinks(links) => {
            let mut chain = EpochChain::new(&ledger.consortium.genesis).unwrap();
            assert_eq!(chain.extend(&links).is_ok(), ledger.links.starts_with(&links));
            assert!(ledger.links.starts_with(chain.get_links()));
        }
        _ => {}
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for ledger in &*LEDGERS {
        if let Ok(response) = decode(bytes) {
            check_response(ledger, response);
        }
        if let Ok(proof) = decode::<EquivocationProof>(bytes)
            && proof.verify(&ledger.epochs[0].membership).is_ok()
        {
            let expected = ledger.consortium.build_proof(2);
            assert!(
                proof == expected
                    || proof
                        == EquivocationProof { first: expected.second, second: expected.first, ..expected }
            );
        }
    }
    if let Ok(genesis) = decode::<Genesis>(bytes) {
        _ = genesis.verify();
    }
    if let Ok(batch) = decode::<SignedBatch>(bytes) {
        _ = (batch.validate(), batch.get_window_ms(), batch.compute_signing_digest());
    }
});
