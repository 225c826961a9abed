//! What the components of `sync` read of the other members.

use meridel_types::BankId;

use crate::{Progress, data_path::timing::select_reached_value};

#[derive(Clone, Copy, Debug)]
pub(super) struct PeerView {
    pub bank: BankId,
    pub is_connected: bool,
    /// The peer votes in the newest verified epoch, which state sync may not have entered yet.
    pub is_voter: bool,
    pub banned_until_us: u64,
    /// The peer's own, unverified account.
    pub progress: Progress,
    /// Since when the peer has claimed more progress than this node has.
    pub ahead_since_us: Option<u64>,
    /// The arrival of the peer's oldest message that depends on something that this node lacks.
    pub deferred_since_us: Option<u64>,
    /// A large message of the peer is arriving.
    pub is_sending: bool,
    /// The peer has not answered a request for entries.
    pub has_entry_request: bool,
}

/// Every member but this node, ordered by bank.
#[derive(Clone, Debug)]
pub(super) struct PeerViews(pub Vec<PeerView>);

impl PeerViews {
    pub fn find_peer(&self, bank: BankId) -> Option<&PeerView> {
        self.0.binary_search_by_key(&bank, |peer| peer.bank).ok().map(|index| &self.0[index])
    }

    pub fn list_connected(&self) -> impl Iterator<Item = &PeerView> {
        self.0.iter().filter(|peer| peer.is_connected)
    }

    /// Counts the connected voters whose progress satisfies `predicate`.
    pub fn count_voters(&self, predicate: impl Fn(&Progress) -> bool) -> usize {
        self.list_connected().filter(|peer| peer.is_voter && predicate(&peer.progress)).count()
    }

    /// Returns the ledger size that `voter_count` connected voters claim, or 0.
    pub fn compute_claimed_size(&self, voter_count: usize) -> u64 {
        let voters = self.list_connected().filter(|peer| peer.is_voter);
        select_reached_value(voters.map(|peer| peer.progress.ledger_size), voter_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl PeerViews {
        /// Returns the idle, connected voters 1 to 3, and member 4 without a vote.
        pub fn from_progress(progress: Progress) -> Self {
            let build_view = |index| PeerView {
                bank: BankId::from_devnet_index(index),
                is_connected: true,
                is_voter: index < 4,
                banned_until_us: 0,
                progress,
                ahead_since_us: None,
                deferred_since_us: None,
                is_sending: false,
                has_entry_request: false,
            };
            Self((1..=4).map(build_view).collect())
        }
    }

    #[test]
    fn only_connected_voters_claim_a_size() {
        let mut peers = PeerViews::from_progress(Progress::default());
        std::iter::zip(&mut peers.0, [10, 20, 30, 40])
            .for_each(|(peer, size)| peer.progress.ledger_size = size);
        peers.0[2].is_connected = false;
        assert_eq!([1, 2, 3].map(|voter_count| peers.compute_claimed_size(voter_count)), [20, 10, 0]);
    }
}
