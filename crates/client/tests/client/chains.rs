//! Batches that name each other as predecessors, as those of a gateway do.

use std::time::Duration;

use futures_util::future::join_all;
use meridel_client::{Client, ClientOptions};
use meridel_types::{
    Batch, ErrorCode, Item, SignedBatch,
    api::{ClientFrame, Request, Response},
};

use crate::mock_node::{MockCluster, Reply};

const CHAIN_LENGTH: usize = 100;

fn sign_chain(cluster: &MockCluster) -> Vec<SignedBatch> {
    let sign_batch = |index: usize| {
        let batch = cluster.consortium.build_batch(0, &format!("b-{index}"), &[(1, 1)]);
        let predecessor = index.checked_sub(1).map(|index| format!("b-{index}"));
        Batch { predecessor, ..batch }.sign(&cluster.consortium.secrets[0].payment_key)
    };
    (0..CHAIN_LENGTH).map(sign_batch).collect()
}

fn build_client(cluster: &MockCluster) -> Client {
    Client::new(ClientOptions { hedge_delay: Duration::from_millis(200), ..cluster.build_options() }).unwrap()
}

#[tokio::test]
async fn chain_passes_a_faulty_entry_node_in_its_order() {
    let faults: [fn(&MockCluster); 4] = [
        |cluster| cluster.set_behavior(0, |_, _| Reply::Ignore),
        |cluster| cluster.set_behavior(0, |_, _| Reply::Disconnect),
        |cluster| cluster.lock_state().frozen_indexes.push(0),
        |cluster| {
            cluster.set_behavior(0, |_, _| Reply::Disconnect);
            cluster.set_behavior(1, |_, _| Reply::Ignore);
        },
    ];
    for inject_fault in faults {
        let cluster = MockCluster::start(4).await;
        for index in 1..4 {
            // These nodes never answer a batch that arrives before its predecessor.
            cluster.set_behavior(index, |ledger, request| match ledger.answer_request(request) {
                Response::Error(_) => Reply::Ignore,
                response => Reply::Respond(response),
            });
        }
        inject_fault(&cluster);
        let (client, chain) = (build_client(&cluster), sign_chain(&cluster));
        let results = join_all(chain.iter().rev().map(|batch| client.submit_batch(batch))).await;
        let positions = Vec::from_iter(results.into_iter().rev().map(|result| result.unwrap().position));
        assert_eq!(positions, Vec::from_iter(0..CHAIN_LENGTH as u64));
    }
}

#[tokio::test]
async fn only_the_head_of_a_stalled_chain_is_copied() {
    let cluster = MockCluster::start(4).await;
    (0..4).for_each(|index| cluster.set_behavior(index, |_, _| Reply::Ignore));
    let options = ClientOptions { hedge_delay: Duration::from_secs(4), ..cluster.build_options() };
    let (client, chain) = (Client::new(options).unwrap(), sign_chain(&cluster));
    let list_copied_ids = || {
        Vec::from_iter(cluster.lock_state().frames.iter().filter_map(|frame| match frame {
            (1.., ClientFrame::Request { request: Request::Submit(Item::Batch(batch)), .. }) => {
                Some(batch.batch_id.clone())
            }
            _ => None,
        }))
    };
    tokio::select! {
        _ = join_all(chain.iter().rev().map(|batch| client.submit_batch(batch))) => {}
        () = crate::mock_node::wait_until(|| list_copied_ids().len() >= 2) => {}
    }
    assert_eq!(list_copied_ids()[..2], ["b-0"; 2]);
}

#[tokio::test]
async fn chain_without_its_first_batch_is_refused() {
    let cluster = MockCluster::start(4).await;
    let (client, chain) = (cluster.build_client(), sign_chain(&cluster));
    for result in join_all(chain[1..].iter().map(|batch| client.submit_batch(batch))).await {
        assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::PredecessorMissing));
    }
}
