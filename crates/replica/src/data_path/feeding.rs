//! With lanes, one voter sends whole blocks to each member without a vote, while that keeps up.

use meridel_types::{BankId, Header, Membership};

use crate::Progress;

/// A member without a vote gets whole blocks from one voter, which changes after this many.
const BLOCKS_PER_FEEDER: u64 = 1024;
/// A member without a vote gets no block beyond this many above the commit that it has last reported.
const FEED_WINDOW: u64 = 32;
/// A voter that has just been excluded may last have reported its epoch several boundaries ago.
const MAX_FEED_EPOCH_COUNT: u64 = 8;

/// Returns the voter that sends the block at `height` to the member with this `rank` among those without a vote.
fn find_feeder(membership: &Membership, rank: usize, height: u64) -> Option<BankId> {
    let voter_count = membership.get_voter_count();
    let index = (rank + (membership.get_epoch() + height / BLOCKS_PER_FEEDER) as usize) % voter_count;
    membership.get_voter(index as _).filter(|_| rank < voter_count).map(|voter| voter.bank)
}

/// Returns those of `observers` to which `own_bank` sends the block of `header`, and its commit certificate.
pub(crate) fn list_fed_observers(
    own_bank: BankId,
    header: &Header,
    membership: &Membership,
    observers: &[BankId],
    find_progress: impl Fn(BankId) -> Option<Progress>,
) -> Vec<BankId> {
    let is_within_window = |progress: Progress| {
        let committed_height =
            if progress.epoch == header.epoch { progress.committed_rank.height } else { 0 };
        header.epoch <= progress.epoch.saturating_add(MAX_FEED_EPOCH_COUNT)
            && header.height <= committed_height.saturating_add(FEED_WINDOW)
    };
    let fed = observers.iter().enumerate().filter(|(rank, bank)| {
        find_feeder(membership, *rank, header.height) == Some(own_bank)
            && find_progress(**bank).is_some_and(is_within_window)
    });
    fed.map(|(_, bank)| *bank).collect()
}

/// Tells the feeders of a member without a vote how far it is. The state lasts for one epoch.
#[derive(Debug, Default)]
pub(crate) struct FeedReporter {
    next_report_height: u64,
}

impl FeedReporter {
    /// Returns the feeders that must learn of the commit at `height`. `earlier_banks` are the members with a node
    /// that precede this one.
    pub fn record_commit(
        &mut self,
        height: u64,
        membership: &Membership,
        earlier_banks: impl Iterator<Item = BankId>,
    ) -> Vec<BankId> {
        if height < self.next_report_height {
            return Vec::new();
        }
        self.next_report_height = height + FEED_WINDOW / 8;
        let rank = earlier_banks.filter(|bank| membership.find_index(*bank).is_none()).count();
        let heights = [height + 1, height + FEED_WINDOW];
        let mut feeders =
            Vec::from_iter(heights.into_iter().filter_map(|height| find_feeder(membership, rank, height)));
        feeders.dedup();
        feeders
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_path::component_tests::support::{build_header, build_ledger, get_bank};

    #[test]
    fn a_voter_feeds_its_observer_within_the_window() {
        // The height, the height that both observers have committed, and the observers that voter 1 feeds.
        let cases: [(u64, u64, &[usize]); 4] =
            [(32, 0, &[5]), (33, 0, &[]), (33, 1, &[5]), (1024, 1000, &[4])];
        let (ledger, observers) = (build_ledger(), [4, 5].map(get_bank));
        let membership = ledger.get_membership();
        let own_bank = membership.get_voter(1).unwrap().bank;
        for (height, committed_height, expected) in cases {
            let mut progress = Progress::default();
            progress.committed_rank.height = committed_height;
            let fed = list_fed_observers(own_bank, &build_header(height), membership, &observers, |_| {
                Some(progress)
            });
            assert_eq!(fed, Vec::from_iter(expected.iter().copied().map(get_bank)), "{height}");
        }
    }

    #[test]
    fn an_observer_reports_at_intervals_and_also_to_its_next_feeder() {
        let (ledger, mut reporter) = (build_ledger(), FeedReporter::default());
        let membership = ledger.get_membership();
        // The height of each commit, and the voters that learn of it. One observer precedes this one.
        let cases: [(u64, &[u16]); 4] = [(1, &[1]), (4, &[]), (5, &[1]), (1000, &[1, 2])];
        for (height, expected) in cases {
            let expected =
                Vec::from_iter(expected.iter().map(|voter| membership.get_voter(*voter).unwrap().bank));
            assert_eq!(
                reporter.record_commit(height, membership, (0..5).map(get_bank)),
                expected,
                "{height}"
            );
        }
    }
}
