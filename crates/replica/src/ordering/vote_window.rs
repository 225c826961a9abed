//! The ranks for which the tally keeps proposals and votes. The window bounds the tally's memory.

use meridel_types::Rank;

use crate::ordering::chain::MAX_VOTE_DISTANCE;

/// Statements on this many committed blocks are kept, so that the monitor sees late double votes.
const MONITORED_DEPTH: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VoteAge {
    Stale,
    Current,
    /// The vote depends on a view or on blocks that this node has not reached.
    Early,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct VoteWindow {
    root: Rank,
    view: u64,
}

impl VoteWindow {
    /// `root` is the rank of the newest committed block.
    pub fn new(root: Rank, view: u64) -> Self {
        Self { root, view }
    }

    /// Returns the lowest rank that is kept.
    pub fn compute_floor(&self) -> Rank {
        let previous_view = Rank { view: self.view.saturating_sub(1), height: 0 };
        Rank { height: self.root.height.saturating_sub(MONITORED_DEPTH), ..self.root }.max(previous_view)
    }

    /// `highest` is the rank of the highest certified block.
    pub fn classify_vote(&self, rank: Rank, highest: Rank) -> VoteAge {
        if rank < self.compute_floor() || rank.height < self.root.height.saturating_sub(MONITORED_DEPTH) {
            VoteAge::Stale
        } else if rank.view > self.view || rank.height > highest.height + MAX_VOTE_DISTANCE {
            VoteAge::Early
        } else {
            VoteAge::Current
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{VoteAge::*, *};

    #[test]
    fn votes_count_from_the_previous_view_and_near_the_root() {
        let (root, highest) = (Rank { view: 3, height: 100 }, Rank { view: 3, height: 102 });
        // The current view, the view and the height of a vote, and its age.
        for (current_view, view, height, expected) in [
            (3, 3, 84, Current),
            (3, 3, 83, Stale),
            (3, 2, 100, Stale),
            (3, 4, 103, Early),
            (3, 3, 102 + MAX_VOTE_DISTANCE, Current),
            (3, 3, 103 + MAX_VOTE_DISTANCE, Early),
            (4, 3, 100, Current),
            (4, 4, 83, Stale),
            (5, 3, 100, Stale),
        ] {
            let age = VoteWindow::new(root, current_view).classify_vote(Rank { view, height }, highest);
            assert_eq!(age, expected, "view {view}, height {height} in view {current_view}");
        }
    }
}
