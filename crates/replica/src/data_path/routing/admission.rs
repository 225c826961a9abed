//! Routes submitted, handed-off and forwarded work to [`Admission`](crate::data_path::admission::Admission).

use meridel_ledger::{Ledger, Unorderable};
use meridel_types::{BankId, ErrorCode, Item, SignedBatch, api::Response};

use crate::{
    DuplicateTable, Fallible, Preverifier, Replica, RequestId, Store, Work,
    data_path::{
        admission::Queues,
        inline_work::compute_debtor_key,
        item_checker::{ItemChecker, Verdict},
        staging::MAX_UNSTAGED_BATCH_BYTES,
    },
    replica::Disposition,
};

impl<S: Store> Replica<S> {
    /// The result has the payment keys of this epoch.
    pub fn create_preverifier(&self) -> Preverifier {
        Preverifier::new(self.chain.ledger.clone(), self.storage.get_table().get_key_hasher())
    }

    pub(crate) fn check_item(&self, item: &Item) -> Fallible<Verdict> {
        ItemChecker::new(&self.chain.ledger, self.storage.get_table(), self.now.unix_ms).check_item(item)
    }

    pub(crate) fn submit_item(&mut self, id: RequestId, item: Item) {
        if let Err(error) = self.admission.submit_item(id, item, &self.chain.ledger, self.now.monotonic_us) {
            self.respond(id, Response::Error(error));
        }
    }

    /// Without lanes, batches wait unverified until this node leads, in case its view is about to begin.
    pub(crate) fn handle_handoff(&mut self, sender: BankId, batches: &[SignedBatch]) -> Disposition {
        if !self.has_lanes() {
            if batches.iter().any(|batch| batch.get_encoded_length() > MAX_UNSTAGED_BATCH_BYTES) {
                return Disposition::Done;
            } else if !self.is_leader() {
                return Disposition::Deferred;
            }
        }
        if self.lanes.is_active() {
            self.schedule_spaced_packet(sender);
        }
        if self.lanes.is_active() || self.is_leader() {
            self.admission.push_handoff(sender, batches);
        }
        Disposition::Done
    }

    pub(crate) fn handle_forward(&mut self, sender: BankId, works: &[Work], is_overdue: bool) -> Disposition {
        let context = self.build_data_path_context();
        self.admission.handle_forward(sender, works, is_overdue, &mut self.inline_work, &context)
    }

    pub(crate) fn admit_submissions(&mut self) -> Fallible {
        if self.admission.take_governance_check() {
            for item in Vec::from_iter(self.inline_work.list_items().cloned()) {
                if let Err(reason) = self.check_item(&item)? {
                    let answer = self.inline_work.refuse_item(&item, reason);
                    self.perform_data_path_actions(answer);
                    if matches!(item, Item::Proof(_)) {
                        self.restore_hidden_proofs()?;
                    }
                }
            }
            self.restore_hidden_proofs()?;
        }
        if self.admission.has_pending() {
            let context = self.build_data_path_context();
            let checker = ItemChecker::new(&self.chain.ledger, self.storage.get_table(), self.now.unix_ms);
            let Self { outbox, carrier, inline_work, lanes, .. } = self;
            let queues = Queues { outbox, carrier, inline_work, lanes };
            let actions = self.admission.admit_items(queues, &checker, &context)?;
            self.perform_data_path_actions(actions);
        }
        Ok(())
    }

    /// Runs for an item that the leader's branch refuses. That may never commit, so a proof stays until it has.
    pub(crate) fn resolve_inline_item(&mut self, item: &Item, reason: Unorderable) {
        if !matches!(item, Item::Proof(_)) {
            let answer = self.inline_work.refuse_item(item, reason);
            self.perform_data_path_actions(answer);
        }
    }

    /// Waiting batches count as verified, so they must not outlive a payment key.
    pub(crate) fn drop_batches_of_replaced_keys(&mut self, next: &Ledger) {
        let replaced: Vec<BankId> = std::iter::zip(self.epoch.members.iter(), next.get_members())
            .filter(|(old, new)| old.member.payment_key != new.member.payment_key)
            .map(|(old, _)| old.member.bank)
            .collect();
        for debtor in replaced {
            self.inline_work.remove_key(&compute_debtor_key(debtor));
            let error = ErrorCode::Unavailable
                .with("the debtor's payment key has been replaced; submit the batch again");
            let answers =
                self.outbox.refuse_entries(|_, batch| batch.debtor == debtor, &error, self.now.monotonic_us);
            self.perform_data_path_actions(answers);
        }
    }
}
