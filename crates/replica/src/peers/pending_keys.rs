//! Reaches a peer that already uses the transport key of a closing block whose commit this node lacks.
//!
//! A receipt tells a bank to discard its old key, while the other voters may have only the prepared block
//! on disk. With f of them down, they need that bank to commit the block again, or to send its certificate.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::{BankId, Member};

use crate::{Output, Replica, Store, ordering::chain::compute_block_key};

/// How long each of a peer's two keys is tried. A closing block usually commits much sooner.
const KEY_INTERVAL_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct PendingKeys {
    /// The records of the closing block whose transport keys the driver uses.
    members: BTreeMap<BankId, Member>,
    next_switch_us: Option<u64>,
    uses_new_keys: bool,
}

impl<S: Store> Replica<S> {
    /// Returns the members to which the highest certified block gives another transport key.
    fn list_rotated_members(&self) -> Vec<Member> {
        let state = self
            .epoch
            .highest
            .as_ref()
            .and_then(|highest| self.chain.find_state(compute_block_key(&highest.header)));
        let Some((_, ledger)) = state.filter(|(_, ledger)| ledger.is_closing()) else { return Vec::new() };
        std::iter::zip(self.epoch.members.iter(), ledger.get_members())
            .filter(|(old, new)| old.member.transport_key != new.member.transport_key)
            .map(|(_, new)| new.member.clone())
            .collect()
    }

    /// Alternates between both keys of such a peer, because the block may never commit. A connection keeps its key.
    pub(crate) fn review_pending_keys(&mut self) {
        let (rotated, now_us) = (self.list_rotated_members(), self.now.monotonic_us);
        let pending = &mut self.epoch.pending_keys;
        if rotated.is_empty() {
            (pending.next_switch_us, pending.uses_new_keys) = (None, false);
        } else if now_us >= *pending.next_switch_us.get_or_insert(now_us + KEY_INTERVAL_US) {
            (pending.next_switch_us, pending.uses_new_keys) = (None, !pending.uses_new_keys);
        }
        let uses_new_key = |member: &Member| match self.peers.is_connected(member.bank) {
            true => pending.members.contains_key(&member.bank),
            false => pending.uses_new_keys && member.bank != self.config.bank,
        };
        let members = rotated.into_iter().filter(uses_new_key).map(|member| (member.bank, member)).collect();
        if pending.members == members {
            return;
        }
        pending.members = members;
        let mut records = Vec::clone(&self.epoch.members);
        for record in &mut records {
            if let Some(new) = pending.members.get(&record.member.bank) {
                record.member.transport_key = new.transport_key.clone();
            }
        }
        self.outputs.push(Output::Members(Arc::new(records)));
    }
}
