use std::{path::Path, sync::Arc, time::Duration};

use meridel_client::{Client, ClientError, ClientOptions, Verifier};
use meridel_types::{
    api::{Request, Response},
    testing::{derive_secrets, get_euro},
    *,
};

use crate::mock_node::{MockCluster, Reply, expect_invalid_answer, get_bank};

fn exclude_banks(cluster: &MockCluster, indexes: std::ops::Range<usize>) {
    for index in indexes {
        cluster.lock_state().ledger.pass_motion(MotionAction::Exclude { bank: get_bank(index) });
    }
}

fn open_client(cluster: &MockCluster, state_directory: &Path) -> Result<Client, ClientError> {
    let verifier = Verifier::new(Arc::clone(&cluster.consortium.genesis), Some(state_directory))?;
    Client::new(ClientOptions { verifier, ..cluster.build_options() })
}

#[tokio::test]
async fn links_are_fetched_in_pages_and_old_receipts_still_verify() {
    let cluster = MockCluster::start(11).await;
    let client = cluster.build_client();
    client.submit_batch(&cluster.sign_batch("old")).await.unwrap();
    exclude_banks(&cluster, 4..11);
    let receipt = client.submit_batch(&cluster.sign_batch("new")).await.unwrap();
    assert_eq!(receipt.entry.epoch, 7);
    let status = client.get_status().await.unwrap();
    assert_eq!((status.epoch, status.voter_count, status.fault_bound, status.quorum), (7, 4, 1, 3));
    for receipt in [receipt, client.get_receipt(0).await.unwrap()] {
        client.get_verifier().build_receipt_file(receipt).verify(&cluster.consortium.genesis).unwrap();
    }
}

#[tokio::test]
async fn forged_skipped_and_reordered_links_are_refused() {
    let lies: [fn(&mut Vec<EpochLink>); 4] = [
        |links| links[0].delta.removed = vec![0],
        |links| drop(links.remove(0)),
        |links| links.swap(0, 1),
        Vec::clear,
    ];
    for lie in lies {
        let cluster = MockCluster::start(6).await;
        exclude_banks(&cluster, 4..6);
        cluster.set_lie(0, move |_, response| {
            if let Response::EpochLinks(links) = response {
                lie(links);
            }
        });
        let client = cluster.build_client();
        expect_invalid_answer(client.without_failover().get_status().await);
        assert_eq!(client.get_verifier().get_newest_epoch(), 0);
        assert_eq!(client.get_status().await.unwrap().epoch, 2);
    }
}

#[tokio::test]
async fn node_that_withholds_links_does_not_block_the_others() {
    let cluster = MockCluster::start(5).await;
    exclude_banks(&cluster, 4..5);
    cluster.set_behavior(0, |ledger, request| match request {
        Request::GetEpochLinks { .. } => Reply::Ignore,
        _ => Reply::Respond(ledger.answer_request(request)),
    });
    let options = ClientOptions { hedge_delay: Duration::from_millis(20), ..cluster.build_options() };
    assert_eq!(Client::new(options).unwrap().get_status().await.unwrap().epoch, 1);
}

#[tokio::test]
async fn read_of_a_closed_epoch_is_refused_after_a_restart() {
    let cluster = MockCluster::start(5).await;
    let mut old_ledger = cluster.lock_state().ledger.clone();
    cluster.set_behavior(4, move |_, request| Reply::Respond(old_ledger.answer_request(request)));
    exclude_banks(&cluster, 4..5);
    let directory = tempfile::tempdir().unwrap();
    let ask_old_keys = |client: Client| async move {
        client.with_entry_node(get_bank(4)).without_failover().get_balance(get_bank(0), get_euro()).await
    };
    // The answer is valid for a client that has never seen the next epoch.
    assert_eq!(ask_old_keys(cluster.build_client()).await.unwrap().epoch, 0);

    let running = open_client(&cluster, directory.path()).unwrap();
    open_client(&cluster, directory.path()).unwrap().get_status().await.unwrap();
    for client in [open_client(&cluster, directory.path()).unwrap(), running] {
        let cause = expect_invalid_answer(ask_old_keys(client.clone()).await);
        assert!(cause.contains("epoch 1 has begun"), "{cause}");
        assert_eq!(client.get_status().await.unwrap().epoch, 1);
    }
}

#[tokio::test]
async fn processes_share_a_state_directory_and_damage_is_reported() {
    let cluster = MockCluster::start(11).await;
    let directory = tempfile::tempdir().unwrap();
    let clients = [(); 2].map(|()| open_client(&cluster, directory.path()).unwrap());
    for (client, excluded) in std::iter::zip(&clients, [4..6, 6..11]) {
        exclude_banks(&cluster, excluded);
        client.get_status().await.unwrap();
    }
    let load_links = || open_client(&cluster, directory.path()).unwrap().get_verifier().get_links_before(7);
    let expected_links = cluster.lock_state().ledger.links.clone();
    assert_eq!(load_links(), expected_links);

    let damage_file = |name: &str| {
        let path = directory.path().join(cluster.consortium.chain_id.to_string()).join(name);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[40] ^= 1;
        std::fs::write(&path, bytes).unwrap();
    };
    damage_file("epoch-links-0000000002.bin");
    assert!(load_links().is_empty());
    assert_eq!(open_client(&cluster, directory.path()).unwrap().get_receipt(0).await.unwrap().entry.epoch, 0);
    assert_eq!(load_links(), expected_links);
    damage_file("epoch-checkpoint.bin");
    let error = open_client(&cluster, directory.path()).err().unwrap();
    assert!(error.to_string().contains("epoch-checkpoint.bin"), "{error}");
}

#[tokio::test]
async fn imported_checkpoint_spares_the_links_until_they_are_needed() {
    let cluster = MockCluster::start(11).await;
    exclude_banks(&cluster, 4..10);
    let membership = Arc::clone(cluster.lock_state().ledger.ledger.get_membership());
    let directory = tempfile::tempdir().unwrap();
    let importer = open_client(&cluster, directory.path()).unwrap();
    let import = |hash| importer.get_verifier().import_checkpoint(&membership.build_checkpoint(), hash);
    assert!(import(Hash::ZERO).is_err());
    import(membership.get_hash()).unwrap();

    let client = open_client(&cluster, directory.path()).unwrap();
    assert_eq!(client.get_status().await.unwrap().epoch, 6);
    assert_eq!(cluster.list_asked_nodes().len(), 1);
    exclude_banks(&cluster, 10..11);
    assert_eq!(client.get_status().await.unwrap().epoch, 7);
    let links = client.fetch_links_before(7).await.unwrap();
    assert_eq!(links, cluster.lock_state().ledger.links);
    assert_eq!(open_client(&cluster, directory.path()).unwrap().get_verifier().get_links_before(7), links);
}

#[tokio::test]
async fn halt_is_read_with_its_reason() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client();
    let receipt = client.submit_proof(&cluster.consortium.build_proof(3)).await.unwrap();
    assert!(matches!(receipt.entry.body, EntryBody::Proof { decision: Decision::Refused(_), .. }));
    assert!(client.get_status().await.unwrap().halt_reason.unwrap().contains("B004ZZT0"));
    assert_eq!(
        client.submit_batch(&cluster.sign_batch("b")).await.unwrap_err().get_code(),
        Some(ErrorCode::Halted)
    );
}

#[tokio::test]
async fn exclusion_under_a_former_key_is_no_receipt_for_a_new_proof() {
    let cluster = MockCluster::start(5).await;
    let client = cluster.build_client();
    let old_receipt = client.submit_proof(&cluster.consortium.build_proof(4)).await.unwrap();
    let mut consortium = cluster.consortium.clone();
    consortium.secrets[4] = derive_secrets(4, 1, SignatureScheme::Ed25519);
    let voting_key = ProvenVotingKey::new(get_bank(4), &consortium.secrets[4].voting_key);
    cluster.lock_state().ledger.pass_motion(MotionAction::Readmit { bank: get_bank(4), voting_key });
    cluster.set_behavior(0, move |_, _| Reply::Respond(Response::Receipt(old_receipt.clone())));
    assert_eq!(client.submit_proof(&consortium.build_proof(4)).await.unwrap().position, 2);
}

#[tokio::test]
async fn stopped_process_with_the_directory_lock_blocks_no_call() {
    let cluster = MockCluster::start(6).await;
    let directory = tempfile::tempdir().unwrap();
    let client = open_client(&cluster, directory.path()).unwrap();
    exclude_banks(&cluster, 4..5);
    client.get_members().await.unwrap();
    let lock = std::fs::File::open(client.get_verifier().get_directory().unwrap()).unwrap();
    lock.lock().unwrap();
    exclude_banks(&cluster, 5..6);
    assert_eq!(client.get_status().await.unwrap().epoch, 2);
    assert_eq!(open_client(&cluster, directory.path()).unwrap().get_verifier().get_newest_epoch(), 2);
}

/// Gives each link the votes of the last quorum of its voters, as another node could have them.
fn replace_link_signers(cluster: &MockCluster) {
    let (consortium, mut state) = (&cluster.consortium, cluster.lock_state());
    let mut chain = EpochChain::new(&consortium.genesis).unwrap();
    for link in &mut state.ledger.links {
        let (membership, Certificate { kind, header, .. }) = (chain.get_newest(), &*link.certificate);
        let digest = header.build_statement(consortium.chain_id, *kind).compute_digest();
        let sign = |bank| {
            consortium.secrets.iter().find(|secrets| secrets.bank == bank).unwrap().voting_key.sign(&digest)
        };
        let voters = std::iter::zip(0.., membership.get_voters()).skip(membership.get_fault_bound().into());
        let votes = voters.map(|(index, voter)| (index, sign(voter.bank))).collect();
        let votes = membership.aggregate_votes(&digest, votes).unwrap();
        link.certificate = Arc::new(Certificate { kind: *kind, header: *header, votes });
        chain.extend(std::slice::from_ref(link)).unwrap();
    }
}

#[tokio::test]
async fn a_process_behind_a_lagging_node_leaves_no_gap_in_the_stored_links() {
    for has_other_signers in [true, false] {
        let (cluster, directory) = (MockCluster::start(11).await, tempfile::tempdir().unwrap());
        let [leading, lagging] = [(); 2].map(|()| open_client(&cluster, directory.path()).unwrap());
        let count_links = |epoch| {
            open_client(&cluster, directory.path()).unwrap().get_verifier().get_links_before(epoch).len()
        };
        exclude_banks(&cluster, 4..6);
        leading.get_status().await.unwrap();
        if has_other_signers {
            replace_link_signers(&cluster);
        }
        let last_link = cluster.lock_state().ledger.links.pop();
        lagging.get_receipt(1).await.unwrap();
        assert_eq!(count_links(2), 2);
        cluster.lock_state().ledger.links.extend(last_link);
        exclude_banks(&cluster, 6..7);
        lagging.get_status().await.unwrap();
        assert_eq!(count_links(3), 3);
    }
}
