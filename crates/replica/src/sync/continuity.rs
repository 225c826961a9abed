//! Proves that a page or a snapshot extends this node's own history, before any of it is logged.
//!
//! A valid certificate does not show that: after a second founding with the same keys, both histories have some.
//!
//! Rule: docs/architecture.md#catch-up. Test: crates/sim/tests/scenarios/other_histories.rs.

use meridel_types::{
    BankId, Error, Hash, HistoryPage, LedgerCommitment,
    merkle::{Frontier, ProofSource, verify_consistency},
};

use crate::{Fallible, FatalError, HistoryPrefix};

impl HistoryPrefix {
    /// Proves the first `size` entries of `source` against its first `certified_size`.
    pub(crate) fn from_source<S: ProofSource>(
        source: &S,
        size: u64,
        certified_size: u64,
    ) -> Result<Self, S::Error> {
        Ok(Self {
            size,
            root: source.compute_range_root(0, size)?,
            consistency_proof: source.build_consistency_proof(size, certified_size)?,
        })
    }

    pub(crate) fn verify(&self, certified: &LedgerCommitment) -> Result<(), Error> {
        verify_consistency(
            (self.size, self.root),
            (certified.size, certified.history_root),
            &self.consistency_proof,
        )
    }
}

/// Returns true if the verified `prefix` from `sender` is the `own` history, and fails if it is another one.
/// Returns false for another size, which a response has if the own history has grown since the request.
pub(crate) fn is_own_prefix(own: &Frontier, sender: BankId, prefix: &HistoryPrefix) -> Fallible<bool> {
    is_own_history(own, sender, (prefix.size, prefix.root))
}

/// Like [`is_own_prefix`], for a verified `page`. It must also reach the certified size or hold a new entry,
/// whose execution shows that the own state and time lead to its certificate.
pub(crate) fn is_continued_by_page(own: &Frontier, sender: BankId, page: &HistoryPage) -> Fallible<bool> {
    let mut frontier = page.frontier.clone();
    let known_count = own.get_size().saturating_sub(frontier.get_size()) as usize;
    page.entries.iter().take(known_count).for_each(|entry| frontier.push(entry.compute_leaf_hash()));
    Ok(is_own_history(own, sender, (frontier.get_size(), frontier.compute_root()))?
        && (page.entries.len() > known_count || page.certificate.header.ledger.size == own.get_size()))
}

/// The node stops at another history, because it cannot tell which of the two is the real one.
fn is_own_history(own: &Frontier, sender: BankId, (size, root): (u64, Hash)) -> Fallible<bool> {
    if size == own.get_size() && root != own.compute_root() {
        return Err(FatalError::Inconsistent(format!(
            "{sender} has another certified history before position {size}; if one node has the data \
             of an earlier ledger with this genesis, stop it and empty its data directory"
        )));
    }
    Ok(size == own.get_size())
}
