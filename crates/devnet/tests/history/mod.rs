//! Writes a certified history into a node's data directory, faster than a cluster could commit it.

use std::sync::Arc;

use meridel_devnet::{Devnet, Node};
use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Message, Now, Output, Progress, Replica, ReplicaConfig, Settings, SyncResponse};
use meridel_storage::{DiskStore, StoreOptions};
use meridel_types::{testing::TestConsortium, *};

const BATCHES_PER_PAGE: u64 = 1000;

/// Executes batches of 10 transfers, whose signatures no node checks once they are certified.
fn execute_page(ledger: &mut Ledger, consortium: &TestConsortium, count: u64, time_ms: u64) -> HistoryPage {
    let (frontier, mut execution) = (ledger.get_frontier().clone(), Execution::new(ledger));
    execution.advance_time(time_ms);
    for position in frontier.get_size()..frontier.get_size() + count {
        let (debtor, creditor) = (position as usize % 4, (position as usize + 1) % 4);
        let mut batch = consortium.build_batch(debtor, &format!("{position:016}"), &[(creditor, 1); 10]);
        (batch.date, batch.expires_at_ms) = (Date::from_unix_ms(time_ms), time_ms + 1);
        let item = Item::Batch(SignedBatch::new(batch, Signature([7; 64])));
        let Ok(outcome) = execution.apply_item(&item, &BatchRecords::default());
        outcome.unwrap();
    }
    let block = execution.finish();
    *ledger = block.ledger;
    let (hash, height) = (Hash::ZERO, ledger.get_size());
    let header = Header {
        epoch: 0,
        view: 0,
        height,
        parent_hash: hash,
        payload_hash: hash,
        read_root: hash,
        read_count: 0,
        ledger: ledger.compute_commitment(),
    };
    HistoryPage {
        frontier,
        entries: block.entries.into_iter().map(|executed| executed.entry).collect(),
        consistency_proof: Vec::new(),
        certificate: consortium.certify(ledger.get_membership(), StatementKind::Commit, header),
    }
}

/// Feeds the node's replica, as a peer would, one period of history for each `(batch_count, time_ms)`.
pub fn write_history(devnet: &Devnet, node: &Node, periods: [(u64, u64); 2]) {
    let (genesis, bank, secrets) =
        (Arc::clone(devnet.get_genesis()), node.get_bank(), node.read_secrets().unwrap());
    let mut consortium = TestConsortium::new(4, 1);
    consortium.chain_id = genesis.compute_chain_id();
    consortium.secrets = devnet.get_nodes().iter().map(|node| node.read_secrets().unwrap()).collect();
    let (store, recovered) =
        DiskStore::open(node.get_data_directory(), consortium.chain_id, bank, StoreOptions::default(), drop)
            .unwrap();
    let mut ledger = Ledger::new(Arc::clone(&genesis)).unwrap();
    let config = ReplicaConfig {
        genesis,
        bank,
        voting_keys: vec![secrets.voting_key],
        transport_key: secrets.transport_key,
        random_seed: [0; 32],
        settings: Settings::default(),
    };
    let (mut now, peer) = (Now::default(), devnet.get_node(3).get_bank());
    let mut replica = Replica::new(config, store, recovered, now).unwrap();
    let progress = Progress { ledger_size: u64::MAX, ..Progress::default() };
    replica.handle_connection(now, peer, true);
    replica.handle_message(now, peer, Message::Ping { id: 0, progress });
    for (batch_count, time_ms) in periods {
        for start in (0..batch_count).step_by(BATCHES_PER_PAGE as usize) {
            now.monotonic_us += 1_000_000;
            replica.poll(now).unwrap();
            let id = replica.drain_outputs().find_map(|output| match output {
                Output::Send { message: Message::SyncRequest(request), .. } => Some(request.id),
                _ => None,
            });
            let response = SyncResponse {
                id: id.expect("the replica requests the next page"),
                links: Vec::new(),
                snapshot: None,
                pages: vec![execute_page(
                    &mut ledger,
                    &consortium,
                    BATCHES_PER_PAGE.min(batch_count - start),
                    time_ms,
                )],
                marked_blocks: Vec::new(),
                proposals: Vec::new(),
                commit: None,
                highest: None,
                view_opener: None,
                progress,
            };
            replica.handle_message(now, peer, Message::SyncResponse(Arc::new(response)));
        }
    }
    meridel_replica::Store::request_sync(replica.get_store_mut()).unwrap();
    assert_eq!(replica.get_status(now).ledger_size, ledger.get_size());
}
