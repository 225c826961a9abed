//! Fresh reads. A read is never answered from local state: its nonce must pass through a block.

use std::collections::VecDeque;

use foldhash::HashMap;
use meridel_ledger::Ledger;
use meridel_types::{
    Certificate, Error, ErrorCode, Hash, LeafPath, Nonce, ReadProof, ReadQuery, Verified, merkle,
};

use crate::{MarkedBlock, RequestId, data_path::outbox::build_overload_error, ordering::chain::Block};

const MAX_WAITING_READ_COUNT: usize = 100_000;
pub(crate) const MAX_AWAITED_MARKER_COUNT: usize = 16;
const MAX_KEPT_BLOCK_COUNT: usize = 512;
const MAX_KEPT_MARKER_COUNT: usize = 8_192;

#[derive(Debug)]
struct MarkedReads {
    start_us: u64,
    tree: merkle::Tree,
    reads: Vec<(RequestId, ReadQuery)>,
}

#[derive(Debug, Default)]
pub(crate) struct Reads {
    /// Emptied by the first poll at which there is room for another marker.
    unmarked: Vec<(RequestId, ReadQuery)>,
    by_marker: HashMap<Hash, MarkedReads>,
    waiting_count: usize,
    /// The newest committed blocks, for peers from which the leader withholds its proposals.
    kept_blocks: VecDeque<MarkedBlock>,
    kept_marker_count: usize,
}

impl From<&Block> for MarkedBlock {
    fn from(block: &Block) -> Self {
        Self { header: block.proposal.header, read_markers: block.proposal.payload.read_markers.clone() }
    }
}

impl MarkedBlock {
    fn build_read_tree(&self) -> merkle::Tree {
        self.read_markers.iter().map(|marker| merkle::hash_leaf(&marker.0)).collect()
    }
}

/// Returns the last of `blocks` that the hash chain from the block `root_hash` vouches for, with their markers.
pub(super) fn select_authentic_blocks(blocks: &[MarkedBlock], root_hash: Hash) -> &[MarkedBlock] {
    let mut expected_hash = root_hash;
    let is_authentic = |block: &&MarkedBlock| {
        let header = &block.header;
        header.compute_hash() == std::mem::replace(&mut expected_hash, header.parent_hash)
            && block.read_markers.len() == header.read_count as usize
            && block.build_read_tree().compute_root() == header.read_root
    };
    &blocks[blocks.len() - blocks.iter().rev().take_while(is_authentic).count()..]
}

impl Reads {
    /// Fails if `ledger` lacks the bank of `query`, or if too many reads wait.
    pub(super) fn add_read(&mut self, id: RequestId, query: ReadQuery, ledger: &Ledger) -> Result<(), Error> {
        if let Some(bank) = query.bank.filter(|bank| ledger.find_member(*bank).is_none()) {
            return Err(ErrorCode::NotFound.with(format!("{bank} is not a member")));
        }
        if self.waiting_count + self.unmarked.len() >= MAX_WAITING_READ_COUNT {
            return Err(build_overload_error());
        }
        self.unmarked.push((id, query));
        Ok(())
    }

    /// Returns the marker for all unmarked reads, which the caller must have ordered. `own_nonce` makes it unique
    /// even if a client repeats a nonce.
    pub(super) fn mark_reads(&mut self, own_nonce: Nonce, now_us: u64) -> Hash {
        let reads = std::mem::take(&mut self.unmarked);
        let nonces = reads.iter().map(|(_, query)| query.nonce).chain([own_nonce]);
        let tree: merkle::Tree = nonces.map(|nonce| merkle::hash_leaf(&nonce.0)).collect();
        let marker = tree.compute_root();
        self.waiting_count += reads.len();
        self.by_marker.insert(marker, MarkedReads { start_us: now_us, tree, reads });
        marker
    }

    pub fn has_unmarked_reads(&self) -> bool {
        !self.unmarked.is_empty()
    }

    pub fn keep_blocks(&mut self, blocks: Vec<MarkedBlock>) {
        self.kept_marker_count += blocks.iter().map(|block| block.read_markers.len()).sum::<usize>();
        self.kept_blocks.extend(blocks);
        while (self.kept_blocks.len() > MAX_KEPT_BLOCK_COUNT
            || self.kept_marker_count > MAX_KEPT_MARKER_COUNT)
            && let Some(block) = self.kept_blocks.pop_front()
        {
            self.kept_marker_count -= block.read_markers.len();
        }
    }

    /// Returns the oldest markers, because only the oldest is forced on a censoring leader.
    pub fn collect_awaited_markers(&self) -> Vec<Hash> {
        let mut markers: Vec<_> =
            self.by_marker.iter().map(|(marker, reads)| (reads.start_us, *marker)).collect();
        markers.sort_unstable();
        markers.into_iter().take(MAX_AWAITED_MARKER_COUNT).map(|(_, marker)| marker).collect()
    }

    /// Returns the kept blocks from the first one that holds any of `markers`.
    pub fn collect_marked_blocks(&self, markers: &[Hash]) -> Vec<MarkedBlock> {
        let is_unmarked =
            |block: &&MarkedBlock| !markers.iter().any(|marker| block.read_markers.contains(marker));
        self.kept_blocks.iter().skip_while(is_unmarked).cloned().collect()
    }

    /// Removes the reads whose markers are in the committed `blocks`, and returns a proof for each that `is_open`.
    /// The last block is that of `certificate`, and `ledger` its state.
    pub(super) fn prove_reads(
        &mut self,
        blocks: &[MarkedBlock],
        certificate: &Verified<Certificate>,
        ledger: &Ledger,
        is_open: impl Fn(RequestId) -> bool,
    ) -> Vec<(RequestId, Box<ReadProof>)> {
        let mut proofs = Vec::new();
        for (block_index, block) in blocks.iter().enumerate() {
            let mut read_tree = None;
            for (marker_index, marker) in block.read_markers.iter().enumerate() {
                let Some(MarkedReads { tree, reads, .. }) = self.by_marker.remove(marker) else {
                    continue;
                };
                self.waiting_count -= reads.len();
                let marker_path =
                    LeafPath::build(read_tree.get_or_insert_with(|| block.build_read_tree()), marker_index);
                for (nonce_index, (id, query)) in reads.into_iter().enumerate() {
                    if !is_open(id) {
                        continue;
                    }
                    let proof = ReadProof {
                        nonce_path: LeafPath::build(&tree, nonce_index),
                        nonce_count: tree.get_size() as u32,
                        marker_path: marker_path.clone(),
                        headers: blocks[block_index..blocks.len() - 1]
                            .iter()
                            .map(|block| block.header)
                            .collect(),
                        certificate: certificate.to_arc(),
                        state: ledger.build_summary(),
                        accounts: query.bank.and_then(|bank| ledger.prove_accounts(bank)),
                        members: query.include_members.then(|| ledger.get_members().to_vec()),
                        queue: query
                            .bank
                            .filter(|_| query.include_queue)
                            .map(|bank| ledger.list_waiting_transfers(bank)),
                    };
                    proofs.push((id, Box::new(proof)));
                }
            }
        }
        proofs
    }
}
