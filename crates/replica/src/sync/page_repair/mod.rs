//! Fetches the bytes that the store needs to repair damaged pages. The store verifies them.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use meridel_types::BankId;

use super::hedge_delay::HedgeDelay;
use crate::{RepairStep, StoredRange, nonces::Nonces, timers::TICK_US};

/// Leaves most of the time for voting.
const STEP_INTERVAL_US: u64 = 2_000;
const BLOCKED_INTERVAL_US: u64 = 1_000_000;

pub(super) struct RepairContext<'a> {
    pub now_us: u64,
    pub base_timeout_us: u64,
    /// The other members with a node.
    pub voters: &'a [BankId],
    pub observers: &'a [BankId],
    pub is_connected: &'a dyn Fn(BankId) -> bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RepairAction {
    Request(BankId, StoredRange),
    /// No peer has supplied the page, so the store must turn to the next one.
    Postpone,
}

#[derive(Debug, Default)]
pub(crate) struct PageRepair {
    next_step_us: u64,
    damaged_count: u64,
    /// The bytes that the store needs, and the peers that have been asked for them.
    range: Option<StoredRange>,
    asked_peers: BTreeSet<BankId>,
    /// The peers that began an attempt which was rejected, since a page was last repaired or postponed.
    rejected_peers: BTreeSet<BankId>,
    /// The peer that supplied the first bytes of the current attempt. A rejection does not tell whose
    /// bytes were false, but a correct peer that holds all of them completes what it begins.
    first_supplier: Option<BankId>,
    /// A peer stays the source while it supplies everything, so that liars spoil only their own turns.
    source: Option<BankId>,
    /// When the open request was sent.
    sent_us: Option<u64>,
    /// The timeout doubles after a round of all peers in which a request expired.
    timeout: HedgeDelay,
    has_expiry: bool,
}

impl PageRepair {
    /// Returns true if the last damaged page has just been repaired.
    pub(super) fn record_damaged_count(&mut self, damaged_count: u64) -> bool {
        let has_fallen = damaged_count < std::mem::replace(&mut self.damaged_count, damaged_count);
        if has_fallen {
            (self.rejected_peers, self.first_supplier) = Default::default();
        }
        has_fallen && damaged_count == 0
    }

    /// Returns the time of the store's next step, while pages are damaged.
    pub(super) fn find_deadline_us(&self) -> Option<u64> {
        (self.damaged_count > 0).then_some(self.next_step_us)
    }

    pub(super) fn handle_step(
        &mut self,
        step: RepairStep,
        context: &RepairContext,
        nonces: &mut Nonces,
    ) -> Option<RepairAction> {
        let (interval_us, action) = match step {
            RepairStep::Complete | RepairStep::Working => (STEP_INTERVAL_US, None),
            RepairStep::Blocked => {
                self.first_supplier = None;
                (BLOCKED_INTERVAL_US, None)
            }
            RepairStep::Rejected => {
                self.rejected_peers.extend(self.first_supplier.take());
                (STEP_INTERVAL_US, None)
            }
            RepairStep::Needs(range) => match self.plan_request(range, context, nonces) {
                action @ Some(RepairAction::Postpone) => (BLOCKED_INTERVAL_US, action),
                action => (TICK_US, action),
            },
        };
        self.next_step_us = context.now_us + interval_us;
        action
    }

    fn plan_request(
        &mut self,
        range: StoredRange,
        context: &RepairContext,
        nonces: &mut Nonces,
    ) -> Option<RepairAction> {
        if self.range.replace(range) != Some(range) {
            (self.asked_peers, self.sent_us) = Default::default();
        }
        if let Some(sent_us) = self.sent_us {
            if context.now_us < sent_us + self.timeout.compute_us(context.base_timeout_us / 4) {
                return None;
            }
            (self.sent_us, self.has_expiry) = (None, true);
        }
        self.source = self.select_source(context, nonces);
        let Some(source) = self.source else {
            if std::mem::take(&mut self.has_expiry) {
                self.timeout.extend();
            }
            (self.range, self.rejected_peers, self.first_supplier) = Default::default();
            return Some(RepairAction::Postpone);
        };
        self.asked_peers.insert(source);
        self.sent_us = Some(context.now_us);
        Some(RepairAction::Request(source, range))
    }

    /// Members without a vote are asked only when no voter is left.
    fn select_source(&self, context: &RepairContext, nonces: &mut Nonces) -> Option<BankId> {
        let is_eligible = |bank: &BankId| {
            (context.is_connected)(*bank)
                && !self.asked_peers.contains(bank)
                && !self.rejected_peers.contains(bank)
        };
        [self.source.as_slice(), context.voters, context.observers]
            .into_iter()
            .find_map(|banks| nonces.draw_bank(&Vec::from_iter(banks.iter().copied().filter(is_eligible))))
    }

    /// Returns true if `bytes` answer the open request, so that the caller must pass them to the store.
    pub(super) fn accept_response(
        &mut self,
        sender: BankId,
        range: StoredRange,
        bytes: &[u8],
        base_timeout_us: u64,
        now_us: u64,
    ) -> bool {
        let is_awaited = (self.source, self.range) == (Some(sender), Some(range));
        let Some(sent_us) = self.sent_us.take_if(|_| is_awaited) else { return false };
        self.next_step_us = 0;
        if !bytes.is_empty() {
            self.first_supplier.get_or_insert(sender);
            self.timeout.record_response(now_us - sent_us, base_timeout_us / 4);
        }
        true
    }
}
