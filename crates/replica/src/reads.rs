//! Fresh reads. A read is never answered from local state: its nonce must pass through a block.

use foldhash::HashMap;
use meridel_types::{
    Certificate, ErrorCode, Hash, LeafPath, ReadProof, ReadQuery, Verified, api::Response, merkle,
};

use crate::{Replica, RequestId, Store, Work, chain::Block};

const MAX_WAITING_READ_COUNT: usize = 100_000;

#[derive(Debug)]
struct MarkedReads {
    tree: merkle::Tree,
    reads: Vec<(RequestId, ReadQuery)>,
}

#[derive(Debug, Default)]
pub(crate) struct Reads {
    /// Emptied by every poll.
    unmarked: Vec<(RequestId, ReadQuery)>,
    by_marker: HashMap<Hash, MarkedReads>,
    waiting_count: usize,
}

impl<S: Store> Replica<S> {
    pub(crate) fn start_read(&mut self, id: RequestId, query: ReadQuery) {
        if let Some(bank) = query.bank.filter(|bank| self.chain.ledger.find_member(*bank).is_none()) {
            self.respond(id, Response::Error(ErrorCode::NotFound.with(format!("{bank} is not a member"))));
        } else if self.reads.waiting_count + self.reads.unmarked.len() >= MAX_WAITING_READ_COUNT {
            self.refuse_overload(id);
        } else {
            self.reads.unmarked.push((id, query));
        }
    }

    pub(crate) fn submit_read_marker(&mut self) {
        if self.reads.unmarked.is_empty() {
            return;
        }
        let reads = std::mem::take(&mut self.reads.unmarked);
        // The node's own nonce makes the marker unique even if a client repeats one.
        let nonces = reads.iter().map(|(_, query)| query.nonce).chain([self.generate_nonce()]);
        let tree: merkle::Tree = nonces.map(|nonce| merkle::hash_leaf(&nonce.0)).collect();
        let marker = tree.compute_root();
        let work = Work::ReadMarker(marker);
        if self.mempool.insert_work(work.compute_key(), self.get_own_source(), work, self.now.monotonic_us) {
            self.reads.waiting_count += reads.len();
            self.reads.by_marker.insert(marker, MarkedReads { tree, reads });
        } else {
            reads.into_iter().for_each(|(id, _)| self.refuse_overload(id));
        }
    }

    /// `blocks` have just been committed. The last is the certified one, and `chain.ledger` its state.
    pub(crate) fn answer_reads(&mut self, blocks: &[Block], certificate: &Verified<Certificate>) {
        for (block_index, block) in blocks.iter().enumerate() {
            let (payload, mut read_tree) = (&block.proposal.payload, None);
            for (marker_index, marker) in payload.read_markers.iter().enumerate() {
                let Some(MarkedReads { tree, reads }) = self.reads.by_marker.remove(marker) else { continue };
                self.reads.waiting_count -= reads.len();
                let marker_path =
                    LeafPath::build(read_tree.get_or_insert_with(|| payload.build_read_tree()), marker_index);
                for (nonce_index, (id, query)) in reads.into_iter().enumerate() {
                    if !self.requests.is_open(id) {
                        continue;
                    }
                    let ledger = &self.chain.ledger;
                    let proof = ReadProof {
                        nonce_path: LeafPath::build(&tree, nonce_index),
                        nonce_count: tree.get_size() as u32,
                        marker_path: marker_path.clone(),
                        headers: blocks[block_index..blocks.len() - 1]
                            .iter()
                            .map(|block| block.proposal.header)
                            .collect(),
                        certificate: certificate.to_arc(),
                        state: ledger.build_summary(),
                        accounts: query.bank.and_then(|bank| ledger.prove_accounts(bank)),
                        members: query.include_members.then(|| ledger.get_members().to_vec()),
                    };
                    self.respond(id, Response::Read(Box::new(proof)));
                }
            }
        }
    }
}
