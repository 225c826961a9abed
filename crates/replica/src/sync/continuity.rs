//! Proves that a page or a snapshot extends this node's own history, before any of it is logged.
//!
//! A valid certificate does not show that: after a second founding with the same keys, both histories have some.
//!
//! Rule: docs/consensus.md#catch-up. Test: crates/sim/tests/scenarios/other_histories.rs.

use std::collections::BTreeMap;

use meridel_types::{
    BankId, Error, Hash, HistoryPage, LedgerCommitment,
    merkle::{Frontier, ProofSource, hash_leaf, verify_consistency},
};

use crate::{EntryRange, Fallible, FatalError, HistoryPrefix};

/// The first anchor lasts this long and each later one twice as long, so that one outlasts a round on any link.
const FIRST_ANCHOR_LIFETIME_US: u64 = 1_000_000;

/// Compares the voters' histories at one size, for a node whose own history ends where they all have a gap.
/// No proof can link the two. A history that f + 1 voters share is that of a correct voter.
#[derive(Debug, Default)]
pub(crate) struct Anchor {
    size: Option<u64>,
    expiry_us: u64,
    lifetime_us: u64,
    roots: BTreeMap<BankId, Hash>,
}

impl Anchor {
    /// Returns the size to request. `claimed_size` must be reached by f + 1 voters. It replaces an expired
    /// anchor, which early claims of liars may have put into the gap.
    pub fn select_size(&mut self, claimed_size: u64, now_us: u64) -> Option<u64> {
        if claimed_size > 0 && self.size != Some(claimed_size) && now_us >= self.expiry_us {
            let lifetime_us = FIRST_ANCHOR_LIFETIME_US.max(2 * self.lifetime_us);
            let (size, expiry_us) = (Some(claimed_size), now_us + lifetime_us);
            *self = Self { size, expiry_us, lifetime_us, roots: BTreeMap::new() };
        }
        self.size
    }

    /// Returns how many voters have proven the verified `prefix`, or 0 if it has another size than the anchor.
    pub fn record_prefix(&mut self, voter: BankId, prefix: &HistoryPrefix) -> usize {
        if self.size != Some(prefix.size) {
            return 0;
        }
        self.roots.insert(voter, prefix.root);
        self.roots.values().filter(|root| **root == prefix.root).count()
    }
}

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

/// Fails if the verified `range` does not continue `own`, the history before the gap, whose end it must cover.
pub(crate) fn check_gap_start(own: &Frontier, sender: BankId, range: &EntryRange) -> Fallible {
    let mut frontier = range.frontier.clone();
    let known_count = own.get_size().saturating_sub(frontier.get_size()) as usize;
    range.entries.iter().take(known_count).for_each(|encoded| frontier.push(hash_leaf(encoded)));
    is_own_history(own, sender, (frontier.get_size(), frontier.compute_root())).map(drop)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_counts_each_voter_once_for_its_size_and_root() {
        let mut anchor = Anchor::default();
        // The claimed size, the time, and the expected anchor.
        for (size, now_us, expected) in [
            (0, 0, None),
            (5, 0, Some(5)),
            (9, 999_999, Some(5)),
            (9, 1_000_000, Some(9)),
            (12, 2_999_999, Some(9)),
        ] {
            assert_eq!(anchor.select_size(size, now_us), expected, "{size} {now_us}");
        }
        let mut record = |voter, size, root| {
            let prefix = HistoryPrefix { size, root: Hash([root; 32]), consistency_proof: Vec::new() };
            anchor.record_prefix(BankId::from_devnet_index(voter), &prefix)
        };
        let counts = [record(1, 9, 1), record(1, 9, 1), record(2, 5, 1), record(2, 9, 2), record(3, 9, 1)];
        assert_eq!(counts, [1, 1, 0, 1, 2]);
    }
}
