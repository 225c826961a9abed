//! Routes staging messages to [`Staging`](crate::data_path::staging::Staging), and its responses at the bulk pace.

use std::sync::Arc;

use meridel_types::{BankId, StatementKind};

use super::KnownPeers;
use crate::{
    Fallible, Fragment, Message, Replica, StagedProposal, StagingMessage, Store,
    data_path::{item_checker::ItemChecker, leader_budgets::PreparedBlock},
    replica::Disposition,
};

impl<S: Store> Replica<S> {
    pub(crate) fn handle_staging_message(&mut self, sender: BankId, message: &StagingMessage) -> Fallible {
        let context = self.build_data_path_context();
        let checker = ItemChecker::new(&self.chain.ledger, self.storage.get_table(), self.now.unix_ms);
        let peers = KnownPeers::new(&self.epoch, &self.peers, &self.inbound, self.now.monotonic_us);
        let actions =
            self.staging.handle_message(sender, message, &mut self.bulk, &checker, &peers, &context)?;
        self.perform_data_path_actions(actions);
        Ok(())
    }

    pub(crate) fn record_staged_fragment(&mut self, sender: BankId, fragment: &Fragment) {
        let (timing, peers) = (
            self.get_timing(),
            KnownPeers::new(&self.epoch, &self.peers, &self.inbound, self.now.monotonic_us),
        );
        let credit = self.staging.record_fragment(sender, fragment, &peers, &timing);
        self.perform_data_path_actions(credit);
    }

    /// Restores the whole proposal, which then takes every check of one that has arrived whole.
    pub(crate) fn handle_staged_proposal(
        &mut self,
        sender: BankId,
        staged: &StagedProposal,
    ) -> Fallible<Disposition> {
        if self.has_lanes() || !staged.is_bounded() {
            return Ok(Disposition::Done);
        }
        if self.is_obsolete(sender, &staged.proposal) {
            self.record_return_path(sender, &staged.proposal.header, StatementKind::Prepare);
            return Ok(Disposition::Done);
        }
        let Some(whole) = self.staging.restore_proposal(staged) else { return Ok(Disposition::Deferred) };
        self.dispatch_message(sender, &Message::Proposal(Arc::new(whole)))
    }

    /// Runs when the leader's `block` has its prepare certificate. `largest_bytes` is the largest batch inside it.
    pub(crate) fn review_inline_limit(&mut self, largest_bytes: usize, block: PreparedBlock) {
        let timing = self.get_timing();
        let limit = self.staging.review_inline_limit(largest_bytes, block, &timing);
        if let Some(message) = limit {
            self.send_message(self.epoch.collect_other_members(), message.into());
        }
    }

    /// Does the work that is due, and returns when more is.
    pub(crate) fn review_staging(&mut self) -> Fallible<Option<u64>> {
        let now_us = self.now.monotonic_us;
        let mut actions = self.staging.refuse_expired_responses(&mut self.bulk, now_us);
        if self.staging.find_deadline_us().is_some_and(|deadline_us| now_us >= deadline_us) {
            let context = self.build_data_path_context();
            let checker = ItemChecker::new(&self.chain.ledger, self.storage.get_table(), self.now.unix_ms);
            let peers = KnownPeers::new(&self.epoch, &self.peers, &self.inbound, now_us);
            actions.extend(self.staging.compare_uploads(&mut self.bulk, now_us));
            actions.extend(self.staging.delegate_overdue_entry(&mut self.outbox, &peers, &context));
            actions.extend(self.staging.adopt_batches(&mut self.outbox, &checker, now_us)?);
            actions.extend(self.staging.review_batches(&self.outbox, &checker, &peers, &context)?);
        }
        self.perform_data_path_actions(actions);
        Ok(self.staging.find_deadline_us())
    }

    /// Sends the responses that the pace allows, and returns when the next one is due.
    pub(crate) fn send_bulk(&mut self) -> Option<u64> {
        self.bulk.find_deadline_us()?;
        let timing = self.get_timing();
        while let Some((recipient, message)) = self.bulk.take_due_message(&timing) {
            self.send_to(recipient, message);
        }
        self.packets.probe_next_voter(timing.now_us);
        self.bulk.find_deadline_us()
    }
}
