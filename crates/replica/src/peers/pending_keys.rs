//! Reaches a peer that already uses the transport key of a closing block whose commit this node lacks.
//!
//! A receipt tells a bank to discard its old key, while the other voters may have only the prepared block
//! on disk. With f of them down, they need that bank to commit the block again, or to send its certificate.

use std::collections::BTreeMap;

use meridel_types::{BankId, Member, MemberRecord};

use crate::peers::Peers;

/// How long each of a peer's two keys is tried. A closing block usually commits much sooner.
const KEY_INTERVAL_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct PendingKeys {
    /// The records of the closing block whose transport keys the driver uses.
    members: BTreeMap<BankId, Member>,
    next_switch_us: Option<u64>,
    uses_new_keys: bool,
}

impl PendingKeys {
    /// Alternates between both keys of each peer that has another one in `closing_records`, because that block
    /// may never commit. A connection keeps its key. Returns the records for the driver if they have changed.
    pub(super) fn review_keys(
        &mut self,
        epoch_records: &[MemberRecord],
        closing_records: &[MemberRecord],
        own_bank: BankId,
        peers: &Peers,
        now_us: u64,
    ) -> Option<Vec<MemberRecord>> {
        let rotated: Vec<&Member> = std::iter::zip(epoch_records, closing_records)
            .filter(|(old, new)| old.member.transport_key != new.member.transport_key)
            .map(|(_, new)| &new.member)
            .collect();
        if rotated.is_empty() {
            (self.next_switch_us, self.uses_new_keys) = (None, false);
        } else if now_us >= *self.next_switch_us.get_or_insert(now_us + KEY_INTERVAL_US) {
            (self.next_switch_us, self.uses_new_keys) = (None, !self.uses_new_keys);
        }
        let uses_new_key = |member: &&Member| match peers.is_connected(member.bank) {
            true => self.members.contains_key(&member.bank),
            false => self.uses_new_keys && member.bank != own_bank,
        };
        let members =
            rotated.into_iter().filter(uses_new_key).map(|member| (member.bank, member.clone())).collect();
        if self.members == members {
            return None;
        }
        self.members = members;
        let mut records = epoch_records.to_vec();
        for record in &mut records {
            if let Some(new) = self.members.get(&record.member.bank) {
                record.member.transport_key = new.transport_key.clone();
            }
        }
        Some(records)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, get_bank};

    #[test]
    fn a_disconnected_peer_is_tried_with_both_keys_in_turn() {
        let Fixture { epoch, mut peers, .. } = Fixture::new(4, 1);
        let old_records = Vec::clone(&epoch.members);
        let mut new_records = old_records.clone();
        new_records[1].member.transport_key = old_records[2].member.transport_key.clone();
        // This node never tries its own new key.
        let mut closing_records = new_records.clone();
        closing_records[0].member.transport_key = old_records[3].member.transport_key.clone();
        let mut pending_keys = PendingKeys::default();
        // The time, whether a closing block is certified, whether bank 1 is connected, and the driver's new records.
        for (now_ms, is_closing, is_connected, expected) in [
            (0, true, false, None),
            (1_999, true, false, None),
            (2_000, true, false, Some(&new_records)),
            (2_001, true, false, None),
            (4_001, true, false, Some(&old_records)),
            (4_002, true, true, None),
            (6_002, true, true, None),
            (6_003, true, false, Some(&new_records)),
            (8_003, true, true, None),
            (8_004, false, true, Some(&old_records)),
        ] {
            peers.record_connection(get_bank(1), is_connected);
            let closing = if is_closing { &closing_records[..] } else { &[] };
            let records = pending_keys.review_keys(&old_records, closing, get_bank(0), &peers, 1000 * now_ms);
            assert_eq!(records.as_ref(), expected, "at {now_ms} ms");
        }
    }
}
