//! Decides when the inventory is sent, and to whom.

use crate::Inventory;

/// Inventories to and from the leader are repeated at this interval, in case one was lost.
const REPEAT_INTERVAL_US: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Audience {
    Leader,
    Voters,
}

#[derive(Debug, Default)]
pub(super) struct Announcer {
    sent: Inventory,
    /// Only a leader has got `sent`. The others would download from an older one when this node leads.
    has_unannounced_change: bool,
    next_repetition_us: u64,
}

impl Announcer {
    pub fn enter_view(&mut self) {
        self.next_repetition_us = 0;
    }

    /// Returns the inventory that was sent last, unless it is empty.
    pub fn find_inventory(&self) -> Option<&Inventory> {
        (self.sent != Inventory::default()).then_some(&self.sent)
    }

    /// Returns who must get `inventory` now. Every voter learns of a new copy, of any change at the leader, and of the
    /// end of an offer, which it would otherwise request when it leads. Other changes concern only the leader.
    pub fn update_inventory(
        &mut self,
        inventory: &Inventory,
        is_leader: bool,
        is_active: bool,
        now_us: u64,
    ) -> Option<Audience> {
        let has_changed = *inventory != self.sent;
        let is_announcement_due = is_leader && self.has_unannounced_change;
        if !(has_changed || is_announcement_due || (is_active && now_us >= self.next_repetition_us)) {
            return None;
        }
        let has_new_copy = inventory.held.iter().any(|held| !self.sent.held.contains(held));
        let has_ended_offer = self.sent.offered.iter().any(|hash| !inventory.offered.contains(hash));
        let is_broadcast = is_leader || has_new_copy || has_ended_offer;
        self.has_unannounced_change = !is_broadcast && (has_changed || self.has_unannounced_change);
        (self.sent, self.next_repetition_us) = (inventory.clone(), now_us + REPEAT_INTERVAL_US);
        Some(if is_broadcast { Audience::Voters } else { Audience::Leader })
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::Hash;

    use super::*;

    #[test]
    fn only_changes_that_concern_every_voter_are_broadcast() {
        let mut announcer = Announcer::default();
        // In turn: the time, whether this node holds and offers a batch, whether it leads, and the expected audience.
        for (now_us, is_held, is_offered, is_leader, expected) in [
            (0, false, true, false, Some(Audience::Leader)),
            (1, false, true, false, None),
            (REPEAT_INTERVAL_US, false, true, false, Some(Audience::Leader)),
            (REPEAT_INTERVAL_US, false, true, true, Some(Audience::Voters)),
            (REPEAT_INTERVAL_US, false, true, true, None),
            (REPEAT_INTERVAL_US, true, true, false, Some(Audience::Voters)),
            (REPEAT_INTERVAL_US, true, false, false, Some(Audience::Voters)),
            (REPEAT_INTERVAL_US, false, false, false, Some(Audience::Leader)),
        ] {
            let inventory = Inventory {
                held: Vec::from_iter(is_held.then_some((Hash::ZERO, 1))),
                offered: Vec::from_iter(is_offered.then_some(Hash::ZERO)),
            };
            let audience = announcer.update_inventory(&inventory, is_leader, true, now_us);
            assert_eq!(audience, expected, "{now_us} {inventory:?} {is_leader}");
        }
    }
}
