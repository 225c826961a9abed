//! The leader's choice of relays. It avoids one that is slow or silent, or whose recipients fall silent.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{BankId, Header};

/// More than the blocks in flight, so that a lost block names one relay of its group.
const BLOCKS_PER_RELAY_TURN: u64 = 16;
/// For each vote that a relay has evidently lost. Other votes that a late certificate lacks count as 1.
const FAILED_RELAY_PENALTY: usize = 16;
const SLOW_RELAY_PENALTY: usize = 4 * FAILED_RELAY_PENALTY;

/// What the leader knows of a voter that is connected and not banned.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub round_trip_us: Option<u64>,
    pub is_active: bool,
}

/// A read-only view of the other members.
pub(crate) trait Members {
    /// Returns `None` for a member that cannot relay.
    fn find_candidate(&self, bank: BankId) -> Option<Candidate>;
    fn get_site(&self, bank: BankId) -> Option<BankId>;
    /// Returns the round trip above which a member is slow, if the nearest of its group has `nearest_us`.
    fn compute_slow_round_trip_us(&self, nearest_us: u64) -> u64;
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct RelaySelection {
    /// The votes that each relay has lost.
    penalties: BTreeMap<BankId, usize>,
    /// The relays that have delivered a block.
    proven_relays: BTreeSet<BankId>,
    /// Below this height only proven relays take turns. Each repair that sets it doubles the number of those blocks.
    cautious_end_height: u64,
    cautious_block_count: u64,
    /// The senders of invalid signatures.
    banned_relays: BTreeSet<BankId>,
}

impl RelaySelection {
    pub fn ban_relay(&mut self, bank: BankId) {
        self.banned_relays.insert(bank);
    }

    pub fn is_banned(&self, bank: BankId) -> bool {
        self.banned_relays.contains(&bank)
    }

    /// The votes that a banned relay collects would be ignored.
    pub fn can_relay(&self, bank: BankId, members: &impl Members) -> bool {
        !self.is_banned(bank) && members.find_candidate(bank).is_some()
    }

    pub fn record_lost_votes(&mut self, relay: BankId, vote_count: usize, has_failed: bool) {
        *self.penalties.entry(relay).or_default() +=
            vote_count * if has_failed { FAILED_RELAY_PENALTY } else { 1 };
    }

    /// Each unproven relay risks another repair. But a proven one may be slow on purpose, so the rotation resumes.
    pub fn record_repair(&mut self, height: u64) {
        if height >= self.cautious_end_height {
            self.cautious_block_count = 2 * self.cautious_block_count.max(BLOCKS_PER_RELAY_TURN);
            self.cautious_end_height = height + self.cautious_block_count;
        }
    }

    pub fn record_delivery(&mut self, relay: BankId) {
        self.proven_relays.insert(relay);
    }

    /// Returns the relay of the block with `header`.
    pub fn choose_relay(&self, group: &[BankId], header: &Header, members: &impl Members) -> Option<BankId> {
        // Heights start again in each epoch, and short epochs would otherwise load the same voters.
        let turn = header.height / BLOCKS_PER_RELAY_TURN + header.epoch;
        self.choose_in_turn(group, turn, header.height < self.cautious_end_height, members)
    }

    /// Rotates among the voters of `group` that have lost the fewest votes.
    pub fn choose_in_turn(
        &self,
        group: &[BankId],
        turn: u64,
        prefers_proven: bool,
        members: &impl Members,
    ) -> Option<BankId> {
        let allowed = group.iter().copied().filter(|bank| !self.is_banned(*bank));
        let candidates =
            Vec::from_iter(allowed.filter_map(|bank| Some((bank, members.find_candidate(bank)?))));
        // Pings show a slow member before it has failed in this view.
        let nearest_us = candidates.iter().filter_map(|(_, candidate)| candidate.round_trip_us).min();
        let slow_us = members.compute_slow_round_trip_us(nearest_us.unwrap_or(0));
        let unproven_penalty = usize::from(prefers_proven) * (FAILED_RELAY_PENALTY - 1);
        let rate_relay = |(bank, candidate): &(BankId, Candidate)| {
            let is_slow = !candidate.is_active || candidate.round_trip_us > Some(slow_us);
            self.penalties.get(bank).copied().unwrap_or(0)
                + usize::from(!self.proven_relays.contains(bank)) * unproven_penalty
                + usize::from(is_slow) * SLOW_RELAY_PENALTY
        };
        let best_rating = candidates.iter().map(rate_relay).min()?;
        let best = candidates.iter().filter(|candidate| rate_relay(candidate) == best_rating);
        let best = Vec::from_iter(best);
        Some(best[(turn % best.len() as u64) as usize].0)
    }
}
