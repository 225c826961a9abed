//! The leader's state of each staged batch: whether it is valid, and when it may be proposed.

use meridel_ledger::{Unorderable, Wait};
use meridel_types::{Item, SignedBatch};

use super::{
    RECHECK_DELAY_US, Staging,
    cache::{CachedBatch, State},
    downloads::LEVEL_US_PER_BYTE,
};
use crate::{
    Fallible, SizeClass, TableReader,
    data_path::{
        context::{Context, PeerView},
        item_checker::ItemChecker,
    },
};

/// The last voters delay a batch by at most two downloads on links of 2 Mbit/s.
const MAX_DELAY_US_PER_BYTE: u64 = 2 * LEVEL_US_PER_BYTE;
/// A predecessor that was handed off is about to commit, and this check needs no signature.
const PREDECESSOR_RECHECK_DELAY_US: u64 = 50_000;

impl Staging {
    /// Returns the state for a batch that has not been checked in this view.
    pub(super) fn check_batch(
        &self,
        batch: &SignedBatch,
        checker: &ItemChecker<impl TableReader>,
        now_us: u64,
    ) -> Fallible<State> {
        let is_orderable = match checker.check_item(&Item::Batch(batch.clone()))? {
            // Any member could otherwise make every voter download batches that never commit.
            Err(Unorderable::Waiting(Wait::Predecessor(key))) if !self.cache.is_in_progress(&key) => {
                return Ok(State::Inactive { until_us: now_us + PREDECESSOR_RECHECK_DELAY_US });
            }
            Ok(()) | Err(Unorderable::Deferred | Unorderable::Waiting(Wait::Predecessor(_))) => true,
            Err(_) => false,
        };
        let is_large = SizeClass::from_batch(batch) == SizeClass::Large;
        Ok(match is_orderable && is_large && checker.find_forged_batches(&[batch]).is_empty() {
            true => State::Spreading { since_us: now_us, due_us: None },
            false => State::Inactive { until_us: now_us + RECHECK_DELAY_US },
        })
    }

    /// Returns the next state of a batch that is offered.
    pub(super) fn compute_next_state(
        &self,
        cached: &CachedBatch,
        checker: &ItemChecker<impl TableReader>,
        peers: &impl PeerView,
        context: &Context,
    ) -> Fallible<State> {
        let now_us = context.timing.now_us;
        Ok(match cached.state {
            State::Unchecked => self.check_batch(&cached.batch, checker, now_us)?,
            State::Inactive { until_us } if now_us >= until_us => {
                self.check_batch(&cached.batch, checker, now_us)?
            }
            State::Proposed { height } if height <= context.committed_height => {
                State::Inactive { until_us: now_us + RECHECK_DELAY_US }
            }
            State::Spreading { since_us, .. } => State::Spreading {
                since_us,
                due_us: self.find_proposal_time_us(cached, since_us, peers, context),
            },
            state => state,
        })
    }

    /// Returns `None` until a quorum holds the batch. A voter that lacks it misses every block until it has caught up,
    /// so the last ones get as long again, from the end of their last other download. Unlike `listed_us`, the times of the claims outlast a view.
    fn find_proposal_time_us(
        &self,
        cached: &CachedBatch,
        listed_us: u64,
        peers: &impl PeerView,
        context: &Context,
    ) -> Option<u64> {
        let voters = peers.get_other_voters().iter().copied().filter(|bank| peers.is_connected(*bank));
        let claims_us = self.sources.list_claim_times_us(&cached.hash, voters.clone());
        let quorum_us = *claims_us.get(context.membership.get_quorum().saturating_sub(2))?;
        if claims_us.len() == voters.clone().count() {
            return Some(quorum_us);
        }
        let max_delay_us =
            context.timing.timeout_us.max(MAX_DELAY_US_PER_BYTE * cached.batch.get_encoded_length() as u64);
        let late_voters = voters.filter(|bank| !self.sources.is_held_by(*bank, &cached.hash));
        let holdings = late_voters.flat_map(|bank| self.sources.get_holdings(bank));
        let listed_holdings = holdings.filter(|holding| self.cache.is_listed(&holding.hash));
        let start_us = listed_holdings.map(|holding| holding.since_us).fold(quorum_us, u64::max);
        let spread_us = quorum_us - listed_us.min(claims_us[0]);
        Some((start_us + spread_us).min(quorum_us + max_delay_us))
    }
}
