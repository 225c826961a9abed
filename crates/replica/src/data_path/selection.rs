//! Selects one data path for each view, although the nodes may differ in `vote_routing`.
//!
//! A path is supported if more than f voters prefer it, so liars cannot move a cluster whose correct voters agree.
//! Of 2f + 1 correct voters, more than f prefer the same path, and every correct node follows their views.
//!
//! Rule: docs/protocol.md. Test: crates/sim/tests/scenarios/mixed_routing.rs.

use std::collections::BTreeMap;

use meridel_types::{BankId, Membership};

use crate::{Settings, VoteRouting};

const MAX_VOTERS_WITH_LANES: usize = 64;

impl Settings {
    pub(crate) fn prefers_lanes(&self) -> bool {
        self.vote_routing.is_none_or(|routing| routing == VoteRouting::All)
    }
}

#[derive(Debug)]
pub(crate) struct PathSelector {
    /// Whether this node, and each peer by the first health report on its current connection, prefers lanes.
    preferences: BTreeMap<BankId, bool>,
    /// `has_lanes` ignores this flag above `MAX_VOTERS_WITH_LANES`.
    are_lanes_selected: bool,
}

impl PathSelector {
    pub fn new(own_bank: BankId, own_preference: bool) -> Self {
        Self { preferences: [(own_bank, own_preference)].into(), are_lanes_selected: own_preference }
    }

    /// Returns true if batches travel in lanes, and false if blocks carry them.
    pub fn has_lanes(&self, membership: &Membership) -> bool {
        self.are_lanes_selected && membership.get_voter_count() <= MAX_VOTERS_WITH_LANES
    }

    /// Returns false if `peer` has stated a preference already. A setting changes only with a restart, and each
    /// change of the path repeats all open batches.
    pub fn record_preference(&mut self, peer: BankId, preference: bool) -> bool {
        let is_new = !self.preferences.contains_key(&peer);
        self.preferences.entry(peer).or_insert(preference);
        is_new
    }

    /// Runs when a connection to `peer` opens or closes.
    pub fn forget_preference(&mut self, peer: BankId) {
        self.preferences.remove(&peer);
    }

    /// Selects the first supported path of these: that of `leader`, the current one, and the other. Returns true if
    /// that changes [`Self::has_lanes`].
    pub fn select_path(&mut self, membership: &Membership, leader: BankId) -> bool {
        let had_lanes = self.has_lanes(membership);
        let is_supported = |preference: &bool| {
            let supporters = self.preferences.iter().filter(|(_, other)| *other == preference);
            supporters.filter(|(bank, _)| membership.find_index(**bank).is_some()).count()
                > membership.get_fault_bound().into()
        };
        let current = self.are_lanes_selected;
        let mut candidates = self.preferences.get(&leader).copied().into_iter().chain([current, !current]);
        self.are_lanes_selected = candidates.find(is_supported).unwrap_or(current);
        self.has_lanes(membership) != had_lanes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_path::component_tests::support::{build_ledger, get_bank};

    #[test]
    fn a_path_needs_more_than_f_voters() {
        // The peers that prefer lanes and relays, the leader, and whether bank 0 keeps its lanes. Bank 4 is no voter.
        let cases: [(&[usize], &[usize], usize, bool); 6] = [
            (&[], &[1], 1, true),
            (&[], &[1, 4], 1, true),
            (&[], &[1, 2], 0, false),
            (&[3], &[1, 2], 1, false),
            (&[3], &[1, 2], 3, true),
            (&[3, 2], &[1], 1, true),
        ];
        let ledger = build_ledger();
        for (lane_peers, relay_peers, leader, expected) in cases {
            let mut selector = PathSelector::new(get_bank(0), true);
            lane_peers.iter().for_each(|peer| _ = selector.record_preference(get_bank(*peer), true));
            relay_peers.iter().for_each(|peer| _ = selector.record_preference(get_bank(*peer), false));
            assert_eq!(selector.select_path(ledger.get_membership(), get_bank(leader)), !expected);
            assert_eq!(selector.has_lanes(ledger.get_membership()), expected, "{relay_peers:?} {leader}");
        }
    }

    #[test]
    fn a_peer_states_one_preference_on_each_connection() {
        let (mut selector, peer) = (PathSelector::new(get_bank(0), true), get_bank(1));
        assert!(selector.record_preference(peer, false) && !selector.record_preference(peer, true));
        assert!(!selector.preferences[&peer]);
        selector.forget_preference(peer);
        assert!(selector.record_preference(peer, true));
    }
}
