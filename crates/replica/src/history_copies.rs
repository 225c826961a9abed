//! Counts the voters that hold the whole history. Their reports are unverified, and steer only operators.

use std::collections::BTreeSet;

use meridel_types::BankId;

use crate::{Message, Replica, Store};

/// A report is repeated, because it can be lost.
const REPORT_INTERVAL_US: u64 = 10_000_000;

#[derive(Debug, Default)]
pub(crate) struct HistoryCopies {
    full_peers: BTreeSet<BankId>,
    /// The last report of this node.
    is_full: bool,
    next_report_us: u64,
}

impl HistoryCopies {
    pub fn record_report(&mut self, sender: BankId, is_full: bool) {
        _ = if is_full { self.full_peers.insert(sender) } else { self.full_peers.remove(&sender) };
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn count_history_defects(&self) -> u64 {
        self.store.count_gap_entries() + self.store.count_damaged_pages()
    }

    pub(crate) fn count_full_copies(&self) -> u16 {
        let HistoryCopies { full_peers, is_full, .. } = &self.history_copies;
        let voters = self.epoch.other_voters.iter();
        let peer_count =
            voters.filter(|bank| self.peers.is_connected(**bank) && full_peers.contains(bank)).count();
        peer_count as u16
            + u16::from(*is_full && self.epoch.membership.find_index(self.config.bank).is_some())
    }

    pub(crate) fn send_history_report(&mut self, recipients: Vec<BankId>) {
        self.send_message(recipients, Message::HistoryReport { is_full: self.history_copies.is_full });
    }

    pub(crate) fn report_history(&mut self) {
        let (now_us, is_full) =
            (self.now.monotonic_us, !self.is_recovering() && self.count_history_defects() == 0);
        let copies = &mut self.history_copies;
        if std::mem::replace(&mut copies.is_full, is_full) != is_full || now_us >= copies.next_report_us {
            copies.next_report_us = now_us + REPORT_INTERVAL_US;
            self.send_history_report(self.epoch.collect_other_members());
        }
    }
}
