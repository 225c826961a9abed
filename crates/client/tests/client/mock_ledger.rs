//! A ledger that commits each request as one block, signed with the consortium's keys.

use std::sync::Arc;

use meridel_ledger::{BatchRecords, Execution, Ledger, Unorderable};
use meridel_types::{
    api::{Request, Response},
    merkle::{ProofSource, Tree, hash_leaf},
    testing::{TEST_TIME_MS, TestConsortium},
    *,
};

/// Small, so that tests cross page boundaries.
const PAGE_LENGTH: usize = 3;

#[derive(Clone)]
pub struct MockLedger {
    pub consortium: TestConsortium,
    pub ledger: Ledger,
    pub time_ms: u64,
    pub links: Vec<EpochLink>,
    records: BatchRecords,
    entries: Vec<Entry>,
    tree: Tree,
    /// The newest certificate of each epoch.
    certificates: Vec<Arc<Certificate>>,
    height: u64,
}

impl MockLedger {
    pub fn new(consortium: TestConsortium) -> Self {
        Self {
            ledger: Ledger::new(Arc::clone(&consortium.genesis)).unwrap(),
            consortium,
            time_ms: TEST_TIME_MS,
            links: Vec::new(),
            records: BatchRecords::default(),
            entries: Vec::new(),
            tree: Tree::default(),
            certificates: Vec::new(),
            height: 0,
        }
    }

    fn commit_block(&mut self, read_markers: Vec<Hash>) -> Arc<Certificate> {
        self.height += 1;
        let payload = Payload { items: Vec::new(), read_markers };
        let membership = Arc::clone(self.ledger.get_membership());
        let header = Header {
            epoch: membership.get_epoch(),
            view: 0,
            height: self.height,
            parent_hash: Hash::ZERO,
            payload_hash: Hash::ZERO,
            read_root: payload.build_read_tree().compute_root(),
            read_count: payload.read_markers.len() as u32,
            ledger: self.ledger.compute_commitment(),
        };
        let certificate = self.consortium.certify(&membership, StatementKind::Commit, header);
        self.certificates.truncate(self.links.len());
        self.certificates.push(Arc::clone(&certificate));
        if let Some((ledger, delta)) = self.ledger.open_next_epoch() {
            self.ledger = ledger;
            self.links.push(EpochLink { certificate: Arc::clone(&certificate), delta });
        }
        certificate
    }

    pub fn submit_item(&mut self, item: &Item) -> Result<Receipt, Error> {
        let mut execution = Execution::new(&self.ledger);
        execution.advance_time(self.time_ms);
        let Ok(result) = execution.apply_item(item, &self.records);
        match result {
            Err(Unorderable::Duplicate { position }) => return self.build_receipt(position),
            Err(Unorderable::Deferred) => return Err(ErrorCode::Halted.with("the ledger is halted")),
            Err(Unorderable::Waiting(wait)) => return Err(wait.to_error()),
            Err(Unorderable::Invalid(error)) => return Err(error),
            Ok(()) => {}
        }
        let block = execution.finish();
        self.ledger = block.ledger;
        self.records.extend(block.records);
        self.tree.push(block.entries[0].leaf_hash);
        self.entries.push(block.entries[0].entry.clone());
        self.commit_block(Vec::new());
        self.build_receipt(self.tree.get_size() - 1)
    }

    pub fn pass_motion(&mut self, action: MotionAction) -> Receipt {
        let motion = self.consortium.approve_motion(action, self.height.into());
        self.submit_item(&Item::Motion(Box::new(motion))).unwrap()
    }

    pub fn build_receipt(&self, position: u64) -> Result<Receipt, Error> {
        let entry = self.entries.get(position as usize).ok_or(ErrorCode::NotFound.with("no such entry"))?;
        let certificate = Arc::clone(&self.certificates[entry.epoch as usize]);
        let Ok(path) = self.tree.build_inclusion_path(position, certificate.header.ledger.size);
        Ok(Receipt { position, entry: entry.clone(), path, certificate })
    }

    fn build_read_proof(&mut self, query: &ReadQuery) -> ReadProof {
        let single_leaf = LeafPath { index: 0, siblings: Vec::new() };
        ReadProof {
            nonce_path: single_leaf.clone(),
            nonce_count: 1,
            marker_path: single_leaf,
            headers: Vec::new(),
            certificate: self.commit_block(vec![hash_leaf(&query.nonce.0)]),
            state: self.ledger.build_summary(),
            accounts: query.bank.and_then(|bank| self.ledger.prove_accounts(bank)),
            members: query.include_members.then(|| self.ledger.get_members().to_vec()),
            queue: query
                .bank
                .filter(|_| query.include_queue)
                .map(|bank| self.ledger.list_waiting_transfers(bank)),
        }
    }

    pub fn build_page(&self, position: u64, limit: usize) -> HistoryPage {
        let newest_epoch = self.certificates.len() as u64 - 1;
        let epoch = self.entries.get(position as usize).map_or(newest_epoch, |entry| entry.epoch);
        let candidates = self.entries[position as usize..].iter().take(limit.min(PAGE_LENGTH));
        let entries: Vec<_> = candidates.take_while(|entry| entry.epoch == epoch).cloned().collect();
        let certificate = Arc::clone(&self.certificates[epoch as usize]);
        let end = position + entries.len() as u64;
        let Ok(frontier) = self.tree.build_frontier(position);
        let Ok(consistency_proof) = self.tree.build_consistency_proof(end, certificate.header.ledger.size);
        HistoryPage { frontier, entries, consistency_proof, certificate }
    }

    /// Returns the answer of an honest node.
    pub fn answer_request(&mut self, request: &Request) -> Response {
        let receipt = match request {
            Request::Submit(item) => self.submit_item(item),
            Request::GetReceipt { position } => self.build_receipt(*position),
            Request::FindReceipt { debtor, batch_id } => {
                let record = self.records.get(&BatchKey::from_batch_id(*debtor, batch_id));
                self.build_receipt(record.map_or(u64::MAX, |record| record.position))
            }
            Request::Read(query) => return Response::Read(Box::new(self.build_read_proof(query))),
            Request::GetHistory { position, limit } => {
                return Response::History(self.build_page(*position, *limit as usize));
            }
            Request::GetEpochLinks { first_epoch } => {
                let links = self.links.iter().skip(*first_epoch as usize).take(PAGE_LENGTH);
                return Response::EpochLinks(links.cloned().collect());
            }
            _ => Err(ErrorCode::Unauthorized.with("the mock serves no such request")),
        };
        receipt.map_or_else(Response::Error, Response::Receipt)
    }
}
