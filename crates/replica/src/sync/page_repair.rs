//! Fetches the bytes that the store needs to repair damaged pages. The store verifies them.

use std::collections::BTreeSet;

use meridel_types::BankId;

use crate::{Fallible, Message, RepairStep, Replica, Store, StoredRange, sync::hedge_delay::HedgeDelay};

/// Leaves most of the time for voting.
const STEP_INTERVAL_US: u64 = 2_000;
const RETRY_INTERVAL_US: u64 = 10_000;
const BLOCKED_INTERVAL_US: u64 = 1_000_000;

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

impl<S: Store> Replica<S> {
    /// Returns when it must run again, if pages are damaged.
    pub(crate) fn repair_damaged_pages(&mut self) -> Fallible<Option<u64>> {
        let (now_us, damaged_count) = (self.now.monotonic_us, self.store.count_damaged_pages());
        if damaged_count < std::mem::replace(&mut self.page_repair.damaged_count, damaged_count) {
            (self.page_repair.rejected_peers, self.page_repair.first_supplier) = Default::default();
            // A restore reads the whole duplicate window, so it is repeated only when the repair pauses.
            if damaged_count == 0 {
                self.retry_blocked_restore();
            }
        }
        let repair = &mut self.page_repair;
        if damaged_count == 0 || now_us < repair.next_step_us {
            return Ok((damaged_count > 0).then_some(repair.next_step_us));
        }
        let interval_us = match self.store.advance_repair()? {
            RepairStep::Complete | RepairStep::Working => STEP_INTERVAL_US,
            RepairStep::Blocked => {
                repair.first_supplier = None;
                BLOCKED_INTERVAL_US
            }
            RepairStep::Rejected => {
                repair.rejected_peers.extend(repair.first_supplier.take());
                self.count_event("rejected_repairs");
                STEP_INTERVAL_US
            }
            RepairStep::Needs(range) => self.request_stored_bytes(range),
        };
        if interval_us == BLOCKED_INTERVAL_US {
            self.retry_blocked_restore();
        }
        self.page_repair.next_step_us = now_us + interval_us;
        Ok(Some(self.page_repair.next_step_us))
    }

    /// Returns the time until the next step.
    fn request_stored_bytes(&mut self, range: StoredRange) -> u64 {
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_base_timeout_us());
        let repair = &mut self.page_repair;
        if repair.range.replace(range) != Some(range) {
            (repair.asked_peers, repair.sent_us) = Default::default();
        }
        if let Some(sent_us) = repair.sent_us {
            if now_us < sent_us + repair.timeout.compute_us(timeout_us / 4) {
                return RETRY_INTERVAL_US;
            }
            (repair.sent_us, repair.has_expiry) = (None, true);
        }
        let source = self.select_repair_source();
        let repair = &mut self.page_repair;
        repair.source = source;
        let Some(source) = source else {
            if std::mem::take(&mut repair.has_expiry) {
                repair.timeout.extend();
            }
            (repair.range, repair.rejected_peers, repair.first_supplier) = Default::default();
            self.store.postpone_repair();
            return BLOCKED_INTERVAL_US;
        };
        repair.asked_peers.insert(source);
        repair.sent_us = Some(now_us);
        self.send_to(source, Message::RepairRequest(range));
        RETRY_INTERVAL_US
    }

    /// Members without a vote are asked only when no voter is left.
    fn select_repair_source(&mut self) -> Option<BankId> {
        let PageRepair { asked_peers, rejected_peers, source, .. } = &self.page_repair;
        let is_eligible = |bank: &BankId| {
            self.peers.is_connected(*bank) && !asked_peers.contains(bank) && !rejected_peers.contains(bank)
        };
        let tiers = [source.as_slice(), &self.epoch.other_voters, &self.epoch.other_observers];
        let tiers = tiers.map(|banks| Vec::from_iter(banks.iter().copied().filter(is_eligible)));
        tiers.iter().find_map(|banks| self.draw_bank(banks))
    }

    pub(crate) fn handle_repair_response(&mut self, sender: BankId, range: StoredRange, bytes: &[u8]) {
        let (timeout_us, repair) = (self.compute_base_timeout_us(), &mut self.page_repair);
        let is_awaited = (repair.source, repair.range) == (Some(sender), Some(range));
        let Some(sent_us) = repair.sent_us.take_if(|_| is_awaited) else { return };
        repair.next_step_us = 0;
        if !bytes.is_empty() {
            repair.first_supplier.get_or_insert(sender);
            repair.timeout.record_response(self.now.monotonic_us - sent_us, timeout_us / 4);
        }
        self.store.supply_stored_bytes(range, bytes);
        self.refund_peer(sender, crate::Channel::Payload, bytes.len().min(range.length as usize));
    }
}
