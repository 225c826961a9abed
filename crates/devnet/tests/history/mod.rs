//! Writes a certified history into a node's data directory, faster than a cluster could commit it.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    thread,
};

use meridel_devnet::{Devnet, Node};
use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Message, Now, Output, Progress, Replica, ReplicaConfig, Settings, SyncResponse};
use meridel_storage::{DiskStore, StoreOptions};
use meridel_types::{
    testing::{derive_secrets, get_euro},
    *,
};

const BATCHES_PER_PAGE: u64 = 1000;
const VOTES_PER_THREAD: usize = 16;
/// The banks below this index keep their voting keys.
const FIRST_REPLACED_INDEX: usize = 4;
/// No node checks a client's signature or an approval once its entry is certified.
const UNCHECKED_SIGNATURE: Signature = Signature([7; 64]);

/// A part of the history, all at one ledger time.
#[derive(Clone, Copy, Default)]
pub struct Period {
    pub time_ms: u64,
    /// Each epoch has one motion, which replaces a voting key.
    pub epoch_count: u64,
    /// Each batch has 10 transfers with UETRs. The last bank of genesis is the debtor.
    pub batch_count: u64,
}

struct PageBuilder {
    genesis: Arc<Genesis>,
    ledger: Ledger,
    voting_keys: BTreeMap<BankId, VotingSecretKey>,
}

impl PageBuilder {
    fn build_batch(&self, position: u64, time_ms: u64) -> Item {
        let (debtor, creditors) = self.genesis.members.split_last().unwrap();
        let build_transfer = |index: usize| Transfer {
            creditor: creditors[index % creditors.len()].bank,
            currency: get_euro(),
            amount: 1,
            reference: None,
            uetr: Some(Uetr(rand::random())),
        };
        let batch = Batch::new(
            self.ledger.get_membership().get_chain_id(),
            debtor.bank,
            format!("{position:016}"),
            Date::from_unix_ms(time_ms),
            (position as usize..).take(10).map(build_transfer).collect(),
            time_ms + 1,
        );
        Item::Batch(SignedBatch::new(batch, UNCHECKED_SIGNATURE))
    }

    fn certify_header(&self, header: Header) -> Arc<Certificate> {
        let (membership, kind) = (self.ledger.get_membership(), StatementKind::Commit);
        let digest = header.build_statement(membership.get_chain_id(), kind).compute_digest();
        let signers: Vec<_> =
            std::iter::zip(0.., membership.get_voters().take(membership.get_quorum())).collect();
        let sign_vote =
            |(index, voter): &(VoterIndex, &Voter)| (*index, self.voting_keys[&voter.bank].sign(&digest));
        let votes = thread::scope(|scope| {
            let threads: Vec<_> = signers
                .chunks(VOTES_PER_THREAD)
                .map(|signers| scope.spawn(|| signers.iter().map(sign_vote).collect::<Vec<_>>()))
                .collect();
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        Arc::new(Certificate { kind, header, votes: membership.aggregate_votes(&digest, votes).unwrap() })
    }

    fn execute_page(&mut self, items: Vec<Item>, time_ms: u64) -> HistoryPage {
        let (frontier, mut execution) = (self.ledger.get_frontier().clone(), Execution::new(&self.ledger));
        execution.advance_time(time_ms);
        for item in items {
            let Ok(outcome) = execution.apply_certified_item(&item, &BatchRecords::default());
            outcome.unwrap();
        }
        let block = execution.finish();
        self.ledger = block.ledger;
        let header = Header {
            epoch: self.ledger.get_membership().get_epoch(),
            view: 0,
            height: self.ledger.get_size(),
            parent_hash: Hash::ZERO,
            payload_hash: Hash::ZERO,
            read_root: Hash::ZERO,
            read_count: 0,
            ledger: self.ledger.compute_commitment(),
        };
        HistoryPage {
            frontier,
            entries: block.entries.into_iter().map(|executed| executed.entry).collect(),
            consistency_proof: Vec::new(),
            certificate: self.certify_header(header),
        }
    }

    fn build_batch_page(&mut self, batch_count: u64, time_ms: u64) -> HistoryPage {
        let positions = self.ledger.get_size()..self.ledger.get_size() + batch_count;
        self.execute_page(positions.map(|position| self.build_batch(position, time_ms)).collect(), time_ms)
    }

    fn build_epoch_page(&mut self, time_ms: u64) -> HistoryPage {
        let (membership, members) = (Arc::clone(self.ledger.get_membership()), &self.genesis.members);
        let epoch = membership.get_epoch();
        let index = FIRST_REPLACED_INDEX + epoch as usize % (members.len() - FIRST_REPLACED_INDEX);
        let MemberSecrets { bank, voting_key, .. } = derive_secrets(index, epoch, membership.get_scheme());
        let motion = Motion {
            version: MOTION_VERSION,
            chain_id: membership.get_chain_id(),
            nonce: Nonce(rand::random()),
            // Expired at once, so that the state does not keep it.
            expires_at_ms: 0,
            note: String::new(),
            action: MotionAction::ReplaceVotingKey {
                bank,
                voting_key: ProvenVotingKey::new(bank, &voting_key),
            },
        };
        let approvers = members.iter().take(membership.get_quorum());
        let approvals =
            approvers.map(|member| Approval { bank: member.bank, signature: UNCHECKED_SIGNATURE });
        let item = Item::Motion(Box::new(SignedMotion { motion, approvals: approvals.collect() }));
        let page = self.execute_page(vec![item], time_ms);
        self.ledger = self.ledger.open_next_epoch().expect("the motion closes the epoch").0;
        self.voting_keys.insert(bank, voting_key);
        page
    }

    fn send_pages(mut self, periods: &[Period], pages: mpsc::SyncSender<HistoryPage>) {
        for &Period { time_ms, epoch_count, batch_count } in periods {
            (0..epoch_count).for_each(|_| pages.send(self.build_epoch_page(time_ms)).unwrap());
            for start in (0..batch_count).step_by(BATCHES_PER_PAGE as usize) {
                pages
                    .send(self.build_batch_page(BATCHES_PER_PAGE.min(batch_count - start), time_ms))
                    .unwrap();
            }
        }
    }
}

/// Feeds `pages` to the replica of `node`, as the peer `peer` would, and returns its ledger size.
fn store_pages(genesis: &Arc<Genesis>, node: &Node, peer: BankId, pages: mpsc::Receiver<HistoryPage>) -> u64 {
    let (chain_id, bank, secrets) =
        (genesis.compute_chain_id(), node.get_bank(), node.read_secrets().unwrap());
    let (store, recovered) =
        DiskStore::open(node.get_data_directory(), chain_id, bank, StoreOptions::default(), drop).unwrap();
    let config = ReplicaConfig {
        genesis: Arc::clone(genesis),
        bank,
        // With its key, the replica would take its signatures on the pages for votes that its disk has lost.
        voting_keys: Vec::new(),
        transport_key: secrets.transport_key,
        random_seed: [0; 32],
        settings: Settings::default(),
    };
    let mut now = Now::default();
    let mut replica = Replica::new(config, store, recovered, now).unwrap();
    let progress = Progress { epoch: u64::MAX, ..Progress::default() };
    replica.handle_connection(now, peer, true);
    replica.handle_message(now, peer, Message::Ping { id: 0, progress });
    for page in pages {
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
            pages: vec![page],
            marked_blocks: Vec::new(),
            proposals: Vec::new(),
            commit: None,
            highest: None,
            timeout_certificate: None,
            progress,
        };
        replica.handle_message(now, peer, Message::SyncResponse(Arc::new(response)));
    }
    meridel_replica::WriteAheadLog::request_sync(replica.get_store_mut()).unwrap();
    replica.get_status(now).ledger_size
}

/// Gives the first `node_count` nodes, which must be new, the history of `periods`.
pub fn write_history(devnet: &Devnet, node_count: usize, periods: &[Period]) {
    let (genesis, nodes) = (devnet.get_genesis(), devnet.get_nodes());
    let builder = PageBuilder {
        genesis: Arc::clone(genesis),
        ledger: Ledger::new(Arc::clone(genesis)).unwrap(),
        voting_keys: nodes
            .iter()
            .map(|node| (node.get_bank(), node.read_secrets().unwrap().voting_key))
            .collect(),
    };
    let (sender, receiver) = mpsc::sync_channel(4);
    let size = thread::scope(|scope| {
        scope.spawn(|| builder.send_pages(periods, sender));
        store_pages(genesis, &nodes[0], nodes[1].get_bank(), receiver)
    });
    assert_eq!(size, periods.iter().map(|period| period.epoch_count + period.batch_count).sum::<u64>());
    for node in &nodes[1..node_count] {
        node.wipe_disk().unwrap();
        meridel_storage::clone_store(
            &nodes[0].get_data_directory(),
            &node.get_data_directory(),
            node.get_bank(),
        )
        .unwrap();
    }
}
