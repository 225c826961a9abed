//! Which voter leads each view.
//!
//! Rule: docs/formats.md#leader-order.

use std::sync::Arc;

use meridel_types::{Membership, RuleSet, VoterIndex, api::NodeStatus};

/// The order of one epoch's leaders. The signer checks it, so it may depend only on certified state.
///
/// A rotation is `voter_count` views, in which each voter leads once. Any f + 1 consecutive views have
/// distinct leaders, on which the view timers rely.
#[derive(Clone, Debug)]
pub struct LeaderSchedule {
    epoch: u64,
    voter_count: usize,
    fault_bound: usize,
    is_shuffled: bool,
    /// The first view of a rotation, and the leaders of that rotation and the next.
    cache: (u64, Arc<[VoterIndex]>),
}

/// Iterates the output function of SplitMix64, which also absorbs the seed.
#[derive(Default)]
struct SplitMix(u64);

impl SplitMix {
    fn mix_value(&mut self, value: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15) ^ value;
        self.0 = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        self.0 = (self.0 ^ (self.0 >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        self.0 ^= self.0 >> 31;
        self.0
    }
}

impl LeaderSchedule {
    /// `voter_count` must exceed `3 * fault_bound`. `rules` are those under which `epoch` has opened.
    pub fn new(epoch: u64, voter_count: usize, fault_bound: u16, rules: RuleSet) -> Self {
        let (fault_bound, is_shuffled) = (fault_bound.into(), rules.shuffles_leaders);
        let mut schedule = Self { epoch, voter_count, fault_bound, is_shuffled, cache: Default::default() };
        schedule.cache_view(0);
        schedule
    }

    pub fn from_membership(membership: &Membership, rules: RuleSet) -> Self {
        Self::new(membership.get_epoch(), membership.get_voter_count(), membership.get_fault_bound(), rules)
    }

    /// For tools. A status has the current rules, so the result can be wrong while an upgrade closes its epoch.
    pub fn from_status(status: &NodeStatus) -> Self {
        let rules = RuleSet::from_version(status.rules_version);
        Self::new(status.epoch, status.voter_count.into(), status.fault_bound, rules)
    }

    /// Makes [`Self::find_leader`] take constant time from the start of the rotation of `view` to the end of the next.
    pub fn cache_view(&mut self, view: u64) {
        let rotation = view / self.voter_count as u64;
        let first_view = rotation * self.voter_count as u64;
        if self.cache.0 != first_view || self.cache.1.is_empty() {
            self.cache = (
                first_view,
                [self.list_rotation(rotation), self.list_rotation(rotation + 1)].concat().into(),
            );
        }
    }

    pub fn find_leader(&self, view: u64) -> VoterIndex {
        let (first_view, leaders) = &self.cache;
        let cached =
            view.checked_sub(*first_view).and_then(|offset| leaders.get(usize::try_from(offset).ok()?));
        cached.copied().unwrap_or_else(|| {
            let voter_count = self.voter_count as u64;
            self.list_rotation(view / voter_count)[(view % voter_count) as usize]
        })
    }

    /// Returns every voter once, in the order in which they first lead from `view` on.
    pub fn list_next_leaders(&self, view: u64) -> Vec<VoterIndex> {
        let voter_count = self.voter_count as u64;
        let mut leaders = self.list_rotation(view / voter_count).split_off((view % voter_count) as usize);
        let mut later = self.list_rotation(view / voter_count + 1);
        later.retain(|voter| !leaders.contains(voter));
        leaders.append(&mut later);
        leaders
    }

    fn list_rotation(&self, rotation: u64) -> Vec<VoterIndex> {
        let (voter_count, fault_bound) = (self.voter_count, self.fault_bound);
        if !self.is_shuffled {
            // The epoch shifts the order, so that no voter leads every epoch first.
            let mut leaders = Vec::from_iter(0..voter_count as VoterIndex);
            leaders.rotate_left((self.epoch % voter_count as u64) as usize);
            return leaders;
        }
        let mut leaders = self.shuffle_voters(rotation);
        let Some(previous_rotation) = rotation.checked_sub(1) else { return leaders };
        // The last f leaders of the previous rotation move out of the first f positions. With 3f + 1 voters no
        // swap reaches the last f positions, so those of the previous rotation need no recursion.
        let mut is_recent = vec![false; voter_count];
        for voter in &self.shuffle_voters(previous_rotation)[voter_count - fault_bound..] {
            is_recent[usize::from(*voter)] = true;
        }
        let mut free_index = fault_bound;
        for index in 0..fault_bound {
            if is_recent[usize::from(leaders[index])] {
                while is_recent[usize::from(leaders[free_index])] {
                    free_index += 1;
                }
                leaders.swap(index, free_index);
            }
        }
        leaders
    }

    /// The seed has nothing that a leader can choose: about a million block hashes would make 7 of 31 voters consecutive.
    /// One rotation's order is as public as any other, so a ledger's first one is that of its genesis.
    fn shuffle_voters(&self, rotation: u64) -> Vec<VoterIndex> {
        let mut voters = Vec::from_iter(0..self.voter_count as VoterIndex);
        if (self.epoch, rotation) != (0, 0) {
            let mut generator = SplitMix::default();
            generator.mix_value(self.epoch);
            generator.mix_value(rotation);
            for index in (1..self.voter_count).rev() {
                voters.swap(index, (generator.mix_value(0) % (index as u64 + 1)) as usize);
            }
        }
        voters
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SIZES: [(usize, u16); 7] = [(4, 1), (5, 1), (7, 2), (22, 7), (31, 7), (31, 10), (151, 50)];

    fn build_schedule(
        rules_version: u8,
        epoch: u64,
        (voter_count, fault_bound): (usize, u16),
    ) -> LeaderSchedule {
        LeaderSchedule::new(epoch, voter_count, fault_bound, RuleSet::from_version(rules_version))
    }

    fn list_leaders(schedule: &LeaderSchedule, view_count: usize) -> Vec<VoterIndex> {
        (0..view_count as u64).map(|view| schedule.find_leader(view)).collect()
    }

    #[test]
    fn leaders_rotate_from_the_index_of_the_epoch_before_rules_4() {
        for (epoch, view, expected) in [(0, 0, 0), (0, 5, 1), (2, 0, 2), (2, 3, 1), (1, u64::MAX, 0)] {
            assert_eq!(build_schedule(3, epoch, (4, 1)).find_leader(view), expected, "{epoch} {view}");
        }
    }

    /// Stored logs and other voters' signers depend on these values.
    #[test]
    fn the_shuffled_order_is_pinned() {
        for (epoch, expected) in [
            (0, [0, 1, 2, 3, 4, 5, 6, 2, 4, 6, 0, 5, 1, 3, 4, 2, 1, 6, 3, 5, 0]),
            (1, [4, 1, 5, 0, 3, 6, 2, 0, 4, 2, 3, 6, 5, 1, 6, 0, 1, 2, 3, 5, 4]),
        ] {
            assert_eq!(list_leaders(&build_schedule(4, epoch, (7, 2)), 21), expected, "epoch {epoch}");
        }
    }

    #[test]
    fn each_voter_leads_once_in_a_rotation_and_at_most_once_in_f_plus_1_views() {
        for (size @ (voter_count, fault_bound), epoch) in
            SIZES.into_iter().flat_map(|size| [(size, 0), (size, 3)])
        {
            let leaders = list_leaders(&build_schedule(4, epoch, size), 100 * voter_count);
            for voters in leaders.chunks(voter_count).chain(leaders.windows(usize::from(fault_bound) + 1)) {
                assert_eq!(BTreeSet::from_iter(voters).len(), voters.len(), "{size:?}, epoch {epoch}");
            }
        }
    }

    #[test]
    fn the_cache_changes_no_leader() {
        for size @ (voter_count, _) in SIZES {
            let mut schedule = build_schedule(4, 1, size);
            let (expected, last_leader) =
                (list_leaders(&schedule, 6 * voter_count), schedule.find_leader(u64::MAX));
            for view in [1, voter_count as u64, 3 * voter_count as u64 + 1, u64::MAX, 0] {
                schedule.cache_view(view);
                assert_eq!(list_leaders(&schedule, 6 * voter_count), expected, "{size:?}, view {view}");
                assert_eq!(schedule.find_leader(u64::MAX), last_leader, "{size:?}, view {view}");
            }
        }
    }

    #[test]
    fn the_next_leaders_are_all_voters_in_the_order_of_their_first_views() {
        let schedule = build_schedule(4, 1, (7, 2));
        for view in 0..21 {
            let mut seen = BTreeSet::new();
            let leaders = (view..view + 14).map(|view| schedule.find_leader(view));
            assert_eq!(
                schedule.list_next_leaders(view),
                Vec::from_iter(leaders.filter(|voter| seen.insert(*voter)))
            );
        }
    }

    /// In a uniform order, a run of 7 of 31 voters reaches 2 in 20% of cases, 3 in 3.4%, and 4 in 0.5%.
    #[test]
    fn voters_with_consecutive_indexes_rarely_lead_in_turn() {
        let leaders = list_leaders(&build_schedule(4, 0, (31, 7)), 2_000 * 31).split_off(31);
        let count_runs =
            |length| leaders.windows(length).filter(|run| run.iter().all(|voter| *voter < 7)).count();
        for (length, expected_permille) in [(2, 180..220), (3, 25..45), (4, 2..9), (7, 0..1)] {
            let permille = 1000 * count_runs(length) / count_runs(1);
            assert!(expected_permille.contains(&permille), "{permille} permille of runs reach {length}");
        }
    }
}
