//! What the voting rules need to know about a parent block.

use meridel_types::{Hash, Header, LedgerCommitment, Membership, Rank};

/// A block or an epoch's genesis. The constructors guarantee that the hash covers the other values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash)]
pub struct BlockRef {
    hash: Hash,
    rank: Rank,
    ledger: LedgerCommitment,
}

impl BlockRef {
    pub fn from_header(header: &Header) -> Self {
        Self { hash: header.compute_hash(), rank: header.get_rank(), ledger: header.ledger }
    }

    /// `ledger` is the first state of the epoch of `membership`.
    pub fn from_epoch_start(membership: &Membership, ledger: LedgerCommitment) -> Self {
        let hash = ledger.compute_epoch_genesis_hash(membership.get_chain_id(), membership.get_epoch());
        Self { hash, rank: Rank::default(), ledger }
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_rank(&self) -> Rank {
        self.rank
    }

    pub fn get_ledger(&self) -> &LedgerCommitment {
        &self.ledger
    }

    /// Includes the boundary rule: a descendant of a closing block repeats its state and has no reads.
    ///
    /// Rule: docs/membership.md#the-epoch-boundary. Test: `a_child_of_a_closing_block_*` in tests/signer.rs.
    pub fn is_valid_child(&self, child: &Header) -> bool {
        child.parent_hash == self.hash
            && child.height == self.rank.height + 1
            && child.view >= self.rank.view
            && child.ledger.time_ms >= self.ledger.time_ms
            && (!self.ledger.is_closing() || (child.ledger == self.ledger && child.read_count == 0))
    }
}
