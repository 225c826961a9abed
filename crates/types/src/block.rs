//! Blocks, their headers and the statements that voters sign about them.

use crate::{BankId, EquivocationProof, Hash, SignedBatch, SignedMotion, encode, merkle};

define_formats! {
    /// The order of blocks within one epoch. The epoch's genesis has the default rank.
    #[derive(Copy, Default, std::hash::Hash, PartialOrd, Ord)]
    pub struct Rank {
        pub view: u64,
        pub height: u64,
    }

    /// The ledger after the execution of a block.
    #[derive(Copy, std::hash::Hash)]
    pub struct LedgerCommitment {
        pub size: u64,
        pub history_root: Hash,
        pub state_root: Hash,
        pub time_ms: u64,
        /// The hash of the next epoch's membership, if this state closes the epoch.
        pub next_membership: Option<Hash>,
    }

    #[derive(Copy, std::hash::Hash)]
    pub struct Header {
        pub epoch: u64,
        pub view: u64,
        pub height: u64,
        pub parent_hash: Hash,
        pub payload_hash: Hash,
        /// The Merkle root of the block's read markers.
        pub read_root: Hash,
        pub read_count: u32,
        pub ledger: LedgerCommitment,
    }

    /// An input of the ledger. Each ordered item yields exactly one entry.
    pub enum Item {
        Batch(SignedBatch),
        Proof(Box<EquivocationProof>),
        Motion(Box<SignedMotion>),
    }

    #[derive(Default)]
    pub struct Payload {
        pub items: Vec<Item>,
        pub read_markers: Vec<Hash>,
    }

    #[derive(Copy, std::hash::Hash, PartialOrd, Ord)]
    pub enum StatementKind {
        Proposal,
        Prepare,
        Commit,
    }

    /// What a proposal or a vote signs.
    #[derive(Copy, std::hash::Hash)]
    pub struct Statement {
        pub chain_id: Hash,
        pub epoch: u64,
        pub view: u64,
        pub height: u64,
        pub kind: StatementKind,
        pub block_hash: Hash,
    }
}

impl LedgerCommitment {
    pub fn is_closing(&self) -> bool {
        self.next_membership.is_some()
    }

    /// Returns the hash of the genesis block of `epoch`, which starts from this state. It covers
    /// no view, block hash or signer set, because several epoch certificates can exist.
    pub fn compute_epoch_genesis_hash(&self, chain_id: Hash, epoch: u64) -> Hash {
        Hash::digest_value("meridel/epoch-genesis/1", &(chain_id, epoch, self))
    }
}

impl Header {
    pub fn compute_hash(&self) -> Hash {
        Hash::digest_value("meridel/header/1", self)
    }

    pub fn get_rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }

    pub fn build_statement(&self, chain_id: Hash, kind: StatementKind) -> Statement {
        let Self { epoch, view, height, .. } = *self;
        Statement { chain_id, epoch, view, height, kind, block_hash: self.compute_hash() }
    }
}

impl Statement {
    pub fn compute_digest(&self) -> Hash {
        Hash::digest_value("meridel/statement/1", self)
    }

    pub fn get_rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }
}

/// Returns the key that all proofs against `offender` share.
pub fn compute_proof_key(offender: BankId) -> Hash {
    Hash::digest_value("meridel/offender/1", &offender)
}

impl Item {
    pub fn as_batch(&self) -> Option<&SignedBatch> {
        if let Self::Batch(batch) = self { Some(batch) } else { None }
    }

    /// Returns a key that is equal for items of which at most one is ordered: the retries of a
    /// batch, the proofs against a voter, or a motion with different approvals.
    pub fn compute_key(&self) -> Hash {
        match self {
            Self::Batch(batch) => batch.get_content_hash(),
            Self::Proof(proof) => compute_proof_key(proof.offender),
            Self::Motion(signed) => signed.motion.compute_digest(),
        }
    }

    pub fn compute_encoded_length(&self) -> usize {
        match self {
            Self::Batch(batch) => 5 + batch.get_encoded_length(),
            _ => encode(self).len(),
        }
    }
}

impl Payload {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.read_markers.is_empty()
    }

    pub fn compute_encoded_length(&self) -> usize {
        self.items.iter().map(Item::compute_encoded_length).sum::<usize>() + 32 * self.read_markers.len()
    }

    /// Hashes the items. A batch contributes its cached content hash instead of its bytes.
    pub fn compute_hash(&self) -> Hash {
        let mut bytes = Vec::with_capacity(118 * self.items.len());
        for item in &self.items {
            if let Item::Batch(batch) = item {
                bytes.push(0);
                bytes.extend(batch.get_content_hash().0);
                bytes.extend_from_slice(batch.get_trailer());
            } else {
                bytes.extend(encode(item));
            }
        }
        Hash::digest_parts(&[b"meridel/payload/1\0", &bytes])
    }

    pub fn build_read_tree(&self) -> merkle::Tree {
        self.read_markers.iter().map(|marker| merkle::hash_leaf(&marker.0)).collect()
    }
}
