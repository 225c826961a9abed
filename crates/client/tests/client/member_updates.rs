//! What a client downloads of a long member list.

use std::time::Duration;

use meridel_client::{Client, ClientOptions};
use meridel_types::{
    api::{ClientFrame, Request, Response},
    testing::{build_test_member, derive_secrets},
    *,
};

use crate::{
    downloads::Link,
    mock_node::{LONG_DURATION, MockCluster, get_bank},
};

const MEMBER_COUNT: usize = 130;

fn build_member(index: usize, generation: u64) -> Box<Member> {
    Box::new(build_test_member(&derive_secrets(index, generation, SignatureScheme::Ed25519)))
}

fn pass_motion(cluster: &MockCluster, action: MotionAction) {
    let body = cluster.lock_state().ledger.pass_motion(action).entry.body;
    assert!(matches!(body, EntryBody::Motion { decision: Decision::Applied { .. }, .. }), "{body:?}");
}

async fn start_cluster() -> MockCluster {
    let cluster = MockCluster::start(7).await;
    for index in 7..MEMBER_COUNT {
        pass_motion(&cluster, MotionAction::Register { member: build_member(index, 0) });
    }
    cluster
}

fn count_downloads(cluster: &MockCluster) -> usize {
    let is_download = |(_, frame): &&(usize, ClientFrame)| matches!(frame, ClientFrame::Request { request: Request::Read(query), .. } if query.include_members);
    cluster.lock_state().frames.iter().filter(is_download).count()
}

async fn assert_current_members(cluster: &MockCluster, client: &Client) {
    let members = client.get_members().await.unwrap();
    assert!(members == cluster.lock_state().ledger.ledger.get_members());
    assert!(members == client.get_verifier().get_member_list().members);
}

#[tokio::test]
async fn no_change_of_a_member_needs_another_download() {
    let cluster = start_cluster().await;
    let client = cluster.build_client();
    assert_current_members(&cluster, &client).await;
    let addresses = build_member(200, 0).addresses;
    let (bank, new) = (get_bank(50), build_member(50, 1));
    let readmitted = derive_secrets(6, 1, SignatureScheme::Ed25519);
    let actions = [
        MotionAction::Register { member: build_member(MEMBER_COUNT, 0) },
        MotionAction::ReplaceKey { bank, role: KeyRole::Payment, key: new.payment_key.clone() },
        MotionAction::ReplaceKey { bank, role: KeyRole::Access, key: new.access_key.clone() },
        MotionAction::ReplaceKey { bank, role: KeyRole::Transport, key: new.transport_key.clone() },
        MotionAction::ReplaceKey { bank, role: KeyRole::Governance, key: new.governance_key.clone() },
        MotionAction::ChangeAddresses { bank, addresses },
        MotionAction::ReplaceVotingKey { bank, voting_key: new.voting_key.clone() },
        MotionAction::DeclareKeyStolen {
            bank,
            key: new.voting_key.key,
            replacement: Some(Box::new(build_member(50, 2).voting_key)),
        },
        MotionAction::Exclude { bank: get_bank(6) },
        MotionAction::Readmit { bank: get_bank(6), voting_key: build_test_member(&readmitted).voting_key },
        MotionAction::Admit { member: build_member(7, 0) },
    ];
    for (index, action) in actions.into_iter().enumerate() {
        let secrets = &mut cluster.lock_state().ledger.consortium.secrets.clone();
        match action {
            MotionAction::Readmit { .. } => secrets[6].voting_key = readmitted.voting_key.clone(),
            MotionAction::Admit { .. } => secrets.push(derive_secrets(7, 0, SignatureScheme::Ed25519)),
            _ => {}
        }
        pass_motion(&cluster, action);
        cluster.lock_state().ledger.consortium.secrets.clone_from(secrets);
        let batch = Item::Batch(cluster.sign_batch(&index.to_string()));
        cluster.lock_state().ledger.submit_item(&batch).unwrap();
        // One read covers one epoch, and the next two.
        if index % 3 != 2 {
            assert_current_members(&cluster, &client).await;
            assert_eq!(count_downloads(&cluster), 1, "after motion {index}");
        }
    }
}

#[tokio::test]
async fn list_that_does_not_lead_to_the_certified_hash_is_downloaded_again() {
    let cluster = start_cluster().await;
    let client = cluster.build_client();
    assert_current_members(&cluster, &client).await;
    let key = build_member(50, 1).payment_key;
    pass_motion(&cluster, MotionAction::ReplaceKey { bank: get_bank(50), role: KeyRole::Payment, key });
    // No node lets the client see that motion.
    for index in 0..7 {
        cluster.set_lie(index, |_, response| {
            if let Response::History(_) = response {
                *response = Response::Error(ErrorCode::Malformed.with("withheld"));
            }
        });
    }
    assert_current_members(&cluster, &client).await;
    assert_eq!(count_downloads(&cluster), 2);
}

#[tokio::test]
async fn clients_of_a_verifier_share_one_download_that_outlasts_their_timeouts() {
    let (mut cluster, link) = (start_cluster().await, Link::new(100_000));
    let options = cluster.build_options();
    Client::new(options.clone()).unwrap().get_status().await.unwrap();
    link.insert_proxy(&mut cluster.endpoints[0].stream).await;
    let options = ClientOptions { nodes: cluster.endpoints.clone(), ..options };
    let read_members = async || {
        let client = Client::new(options.clone()).unwrap();
        // The list takes 0.7 s.
        while tokio::time::timeout(Duration::from_millis(500), client.get_members()).await.is_err() {}
        assert_current_members(&cluster, &client).await;
    };
    let reads = async { tokio::join!(read_members(), read_members(), read_members()) };
    tokio::time::timeout(Duration::from_secs(30), reads).await.expect("the list arrives");
    assert_eq!(count_downloads(&cluster), 1);
}

#[tokio::test]
async fn client_without_any_state_learns_the_length_of_the_list_first() {
    let cluster = start_cluster().await;
    assert_current_members(&cluster, &cluster.build_client()).await;
    let ClientFrame::Request { request: Request::Read(query), .. } = cluster.lock_state().frames[0].1.clone()
    else {
        panic!("the first request is no read")
    };
    assert!(!query.include_members);
}

#[tokio::test]
async fn process_that_would_lose_the_download_waits_for_it_past_its_timeout() {
    let (mut cluster, timeout) = (start_cluster().await, Duration::from_secs(1));
    // The list takes 1.7 s.
    cluster.endpoints.truncate(2);
    for endpoint in &mut cluster.endpoints {
        Link::new(40_000).insert_proxy(&mut endpoint.stream).await;
    }
    let run_process = async || {
        let client = cluster.build_client().with_timeout(LONG_DURATION);
        client.get_status().await.unwrap();
        client.with_timeout(timeout).with_awaited_member_download().get_members().await
    };
    // On a busy machine, a short read can miss that timeout too.
    let repeat_process = async { while run_process().await.is_err() {} };
    tokio::time::timeout(LONG_DURATION, repeat_process).await.expect("one call gets the list");
}
