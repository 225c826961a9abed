//! Selects one data path for each view, although the nodes may differ in `vote_routing`.
//!
//! A path is supported if more than f voters prefer it, so liars cannot move a cluster whose correct voters agree.
//! Of 2f + 1 correct voters, more than f prefer the same path, and every correct node follows their views.
//!
//! Rule: docs/protocol.md. Test: crates/sim/tests/scenarios/mixed_routing.rs.

use crate::{Replica, Settings, Store, VoteRouting};

const MAX_VOTERS_WITH_LANES: usize = 64;

impl Settings {
    pub(crate) fn prefers_lanes(&self) -> bool {
        self.vote_routing.is_none_or(|routing| routing == VoteRouting::All)
    }
}

impl<S: Store> Replica<S> {
    /// Returns true if batches travel in lanes, and false if blocks carry them.
    pub(crate) fn has_lanes(&self) -> bool {
        self.are_lanes_selected && self.epoch.membership.get_voter_count() <= MAX_VOTERS_WITH_LANES
    }

    fn should_select_lanes(&self) -> bool {
        let (own_bank, own_preference) = (self.config.bank, self.config.settings.prefers_lanes());
        let find_preference = |bank| match bank == own_bank {
            true => self.find_voter(bank).map(|_| own_preference),
            false => self.peers.by_bank.get(&bank)?.prefers_lanes,
        };
        let is_supported = |preference: bool| {
            let voters = self.epoch.other_voters.iter().copied().chain([own_bank]);
            voters.filter(|bank| find_preference(*bank) == Some(preference)).count()
                > self.epoch.membership.get_fault_bound().into()
        };
        let current = self.are_lanes_selected;
        let mut candidates = find_preference(self.view.leader).into_iter().chain([current, !current]);
        candidates.find(|preference| is_supported(*preference)).unwrap_or(current)
    }

    /// Returns true if the data path has changed. The caller must then let it enter the current view.
    pub(crate) fn select_data_path(&mut self) -> bool {
        let had_lanes = self.has_lanes();
        self.are_lanes_selected = self.should_select_lanes();
        if self.has_lanes() == had_lanes {
            return false;
        }
        self.count_event("data_path_changes");
        tracing::warn!(
            has_lanes = !had_lanes,
            "changing the data path, because the nodes differ in `vote_routing`"
        );
        self.restart_data_path();
        true
    }

    /// Runs when a voter's preference may have changed within a view.
    pub(crate) fn review_data_path(&mut self) {
        if self.select_data_path() {
            self.enter_data_path_view();
        }
    }
}
