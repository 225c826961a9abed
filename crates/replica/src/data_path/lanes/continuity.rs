//! Decides whether the lanes outlast an epoch boundary, and translates voter indexes across it.
//!
//! Rule: docs/protocol.md#lanes-across-epochs. Test: crates/sim/tests/scenarios/lane_lifecycle.rs.

use meridel_consensus::LeaderSchedule;
use meridel_ledger::Ledger;
use meridel_types::{BankId, MemberRecord, Membership};

use crate::{Acknowledgments, LaneId, LaneRange, Message};

/// For each voter of an epoch, its index in the previous one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct VoterMap(pub Vec<Option<usize>>);

impl VoterMap {
    fn new(previous: &Membership, next: &Membership) -> Self {
        let find_old_index = |index| Some(previous.find_index(next.get_voter(index as _)?.bank)?.into());
        Self((0..next.get_voter_count()).map(find_old_index).collect())
    }

    pub fn translate_lane(&self, old: LaneId) -> Option<LaneId> {
        let owner = self.0.iter().position(|index| *index == Some(old.owner.into()))?;
        Some(LaneId::new(owner, old.class))
    }

    /// Reorders `values`, of which each voter has `stride` in a row. Those of a new voter are built.
    pub fn translate_values<T>(&self, values: Vec<T>, stride: usize, mut build: impl FnMut() -> T) -> Vec<T> {
        let mut values = Vec::from_iter(values.into_iter().map(Some));
        let indexes =
            self.0.iter().flat_map(|old| (0..stride).map(move |offset| Some((*old)? * stride + offset)));
        indexes.map(|index| index.and_then(|index| values[index].take()).unwrap_or_else(&mut build)).collect()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Continuity {
    /// The lanes have continued from the first of these epochs to the last.
    first_epoch: u64,
    epoch: u64,
    /// From the previous epoch, if the lanes have continued.
    voter_map: VoterMap,
    /// The epoch that the last boundary has opened, if the lanes may continue in it.
    permit: Option<(u64, VoterMap)>,
    has_halted: bool,
    /// The view of the newest closing block, and the voter that will probably lead first after it.
    next_leader: Option<(u64, BankId)>,
}

impl Continuity {
    pub fn record_halt(&mut self) {
        self.has_halted = true;
    }

    /// `members` are those at the start of the epoch that `closing` ends. A held batch is not verified again, so no
    /// lane may outlast a payment key.
    pub fn record_boundary(&mut self, members: &[MemberRecord], closing: &Ledger, next: &Ledger) {
        let has_same_keys = std::iter::zip(members, next.get_members())
            .all(|(old, new)| old.member.payment_key == new.member.payment_key);
        let (previous, membership) = (closing.get_membership(), next.get_membership());
        self.permit = (has_same_keys && next.get_time_ms() == closing.get_time_ms() && !self.has_halted)
            .then(|| (membership.get_epoch(), VoterMap::new(previous, membership)));
    }

    /// Returns the voters' previous indexes if the lanes continue in `epoch`. Any other start restarts them.
    pub fn enter_epoch(&mut self, epoch: u64, has_lanes: bool) -> Option<VoterMap> {
        let is_next = has_lanes && self.epoch + 1 == epoch;
        let voter_map = self.permit.take().filter(|permit| is_next && permit.0 == epoch).map(|(_, map)| map);
        let first_epoch = if voter_map.is_some() { self.first_epoch } else { epoch };
        *self =
            Self { first_epoch, epoch, voter_map: voter_map.clone().unwrap_or_default(), ..Self::default() };
        voter_map
    }

    /// Returns true if lane data and handoffs of `epoch` belong to the current lanes.
    fn includes_epoch(&self, epoch: u64) -> bool {
        (self.first_epoch..=self.epoch).contains(&epoch)
    }

    /// Returns true for a message that concerns the current lanes, even if it names an earlier epoch.
    pub fn covers_message(&self, message: &Message) -> bool {
        matches!(
            message,
            Message::LaneData(_)
                | Message::LaneReference(_)
                | Message::Handoff { .. }
                | Message::Acknowledgments(_)
        ) && message.get_epoch().is_some_and(|epoch| self.includes_epoch(epoch))
    }

    /// Returns the current id of the lane that had `id` in `epoch`.
    fn translate_lane(&self, id: LaneId, epoch: u64) -> Option<LaneId> {
        match self.epoch.checked_sub(epoch)? {
            0 => Some(id),
            1 => self.voter_map.translate_lane(id),
            _ => None,
        }
    }

    /// Returns `acknowledgments` with the current ids of their lanes, and without the lanes that have ended.
    pub fn translate_acknowledgments(&self, acknowledgments: &Acknowledgments) -> Acknowledgments {
        let ranges = acknowledgments.ranges.iter().filter_map(|range| {
            Some(LaneRange { lane: self.translate_lane(range.lane, acknowledgments.epoch)?, ..*range })
        });
        Acknowledgments { ranges: ranges.collect(), ..*acknowledgments }
    }

    /// Runs for a block of `view` that leads to the epoch of `next`. Returns false if `has_proof` against each of
    /// its first f + 1 leaders.
    pub fn record_closing_block(
        &mut self,
        view: u64,
        next: &Ledger,
        has_proof: impl Fn(BankId) -> bool,
    ) -> bool {
        let membership = next.get_membership();
        let schedule = LeaderSchedule::from_membership(membership, next.get_epoch_rule_set());
        let mut leaders = (0..=membership.get_fault_bound().into())
            .filter_map(|view| Some(membership.get_voter(schedule.find_leader(view))?.bank));
        let Some(leader) = leaders.find(|bank| !has_proof(*bank)) else { return false };
        self.next_leader = Some((view, leader));
        true
    }

    /// No batch follows a closing block, so only the next epoch's leader needs acknowledgments. A block without a
    /// certificate counts only in its own view.
    pub fn find_next_leader(&self, view: u64, is_certified: bool) -> Option<BankId> {
        self.next_leader
            .filter(|(closing_view, _)| is_certified || *closing_view == view)
            .map(|(_, bank)| bank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SizeClass;

    #[test]
    fn a_voter_map_moves_values_with_their_voters() {
        // Voter 1 has left, and one has joined between the others.
        let map = VoterMap(vec![Some(0), None, Some(2), Some(3)]);
        assert_eq!(map.translate_values(Vec::from_iter(10..18), 2, || 0), [10, 11, 0, 0, 14, 15, 16, 17]);
        let map = VoterMap(vec![Some(0), Some(2)]);
        let translate = |owner| map.translate_lane(LaneId::new(owner, SizeClass::Large)).map(|id| id.owner);
        assert_eq!([0, 1, 2, 3].map(translate), [Some(0), None, Some(1), None]);
    }

    #[test]
    fn lanes_continue_only_into_the_permitted_next_epoch() {
        // The permitted epoch, the entered one, whether it has lanes, and whether those of epoch 4 continue.
        for (permitted, epoch, has_lanes, expected) in [
            (Some(5), 5, true, true),
            (None, 5, true, false),
            (Some(5), 5, false, false),
            (Some(5), 6, true, false),
            (Some(6), 6, true, false),
        ] {
            let mut continuity = Continuity::default();
            continuity.enter_epoch(4, true);
            continuity.permit = permitted.map(|epoch| (epoch, VoterMap(vec![Some(1)])));
            assert_eq!(continuity.enter_epoch(epoch, has_lanes).is_some(), expected);
            let id = continuity.translate_lane(LaneId::new(1, SizeClass::Small), 4);
            assert_eq!([continuity.includes_epoch(4), id.is_some()], [expected; 2], "{permitted:?} {epoch}");
            assert!(continuity.includes_epoch(epoch) && !continuity.includes_epoch(3));
        }
    }
}
