//! Routes events to [`Recovery`](super::Recovery), and its decisions to the signer and the log.

use std::sync::Arc;

use meridel_consensus::Fence;
use meridel_types::{
    BankId, Certificate, EpochLink, Error, Nonce, SignedRecoveryOrder, Verified, api::ACCEPTED_LOSS_COUNTER,
};

use super::{LossChange, RecoveryAction, context::RecoveryContext};
use crate::{Fallible, Message, Progress, RecoveryAnswer, Replica, Store};

impl<S: Store> Replica<S> {
    pub(crate) fn is_recovering(&self) -> bool {
        self.epoch.signer.get_fence() == Fence::Unknown
    }

    /// Returns true while a later epoch may have replaced the members' keys that this starting node knows, so
    /// that no data must go to their holders.
    pub fn has_unconfirmed_members(&self) -> bool {
        let voters = self
            .peers
            .get_connected_voters(&self.epoch)
            .map(|peer| (peer.get_progress().epoch, peer.get_reported_state()));
        let own = (self.epoch.membership.get_epoch(), self.epoch.membership.get_fault_bound().into());
        self.is_recovering()
            && self.recovery.has_unconfirmed_members(voters, own, self.log.is_replay_suspended())
    }

    fn build_recovery_context(&self) -> RecoveryContext {
        let signer = &self.epoch.signer;
        RecoveryContext {
            now_us: self.now.monotonic_us,
            own_bank: self.config.bank,
            membership: Arc::clone(&self.epoch.membership),
            progress: self.get_progress(),
            is_replaying: self.log.is_replaying(),
            is_detached: self.chain.is_detached(),
            fence: signer.get_fence(),
            signer_state: signer.get_state(),
            signer_index: signer.get_index(),
            is_signer_marked: signer.has_lost_data(),
            required_answer_count: signer.get_required_answer_count(),
        }
    }

    pub(crate) fn start_recovery(&mut self, has_lost_data: bool) -> Fallible {
        self.recovery.start_requests(self.nonces.generate_nonce(), self.epoch.signer.get_state());
        if self.recovery.is_loss_accepted() {
            self.count_event(ACCEPTED_LOSS_COUNTER);
        }
        if has_lost_data {
            self.mark_data_loss("the data directory is empty or damaged")?;
            // The store reports the loss until a checkpoint holds the mark.
            self.write_checkpoint()?;
        }
        Ok(())
    }

    /// Runs at each epoch boundary.
    pub(crate) fn restart_recovery(&mut self) {
        let nonce = self.is_recovering().then(|| self.nonces.generate_nonce());
        self.recovery.enter_epoch(nonce, self.now.monotonic_us);
        if nonce.is_some() {
            self.count_event("recoveries_across_boundary");
        }
    }

    pub(crate) fn request_recovery_answers(&mut self, banks: &[BankId]) {
        for (recipients, request) in self.recovery.build_requests(banks, &self.build_recovery_context()) {
            self.send_message(recipients, request);
        }
    }

    pub(crate) fn handle_recovery_request(
        &mut self,
        sender: BankId,
        nonce: Nonce,
        progress: Progress,
        needs_witnesses: bool,
    ) {
        self.record_progress(sender, progress);
        let context = self.build_recovery_context();
        // The sender repeats the request until it has caught up.
        let until_us = context.now_us + 3 * self.epoch.compute_resend_interval_us();
        if context.progress.ledger_size.saturating_sub(progress.ledger_size)
            > self.config.settings.snapshot_distance
        {
            self.peers.record_restore(sender, until_us);
        }
        let request = (sender, nonce, needs_witnesses.then_some(progress.epoch));
        if let Some(answer) = self.recovery.answer_request(request, &self.epoch.witnesses, &context) {
            self.send_to(sender, Message::RecoveryAnswer(Box::new(answer)));
        }
    }

    pub(crate) fn handle_recovery_answer(&mut self, sender: BankId, answer: &RecoveryAnswer) {
        let context = self.build_recovery_context();
        if !self.recovery.is_awaited(answer, &context) {
            return;
        }
        self.record_progress(sender, answer.progress);
        match self.recovery.record_answer(sender, answer, &context) {
            Ok(is_recorded) => self.due.view_review |= is_recorded,
            Err(error) => return self.ban_peer(sender, &error.message),
        }
        self.request_sync_if_behind();
    }

    /// Must run before a commit certificate of the current epoch is logged: the disk then covers
    /// its votes, and an epoch boundary drops the witnesses.
    pub(crate) fn detect_data_loss(&mut self, commit: Option<&Verified<Certificate>>) -> Fallible {
        let context = self.build_recovery_context();
        if self.recovery.take_new_loss(commit, &self.epoch.witnesses, &context) {
            self.mark_data_loss("a certificate holds a signature of this node that is newer than its disk")?;
        }
        Ok(())
    }

    /// Like [`Self::detect_data_loss`], before a snapshot with the verified `commit` is logged. The verified
    /// `links` lead from the current epoch to that of `commit`.
    pub(crate) fn detect_data_loss_in_snapshot(
        &mut self,
        links: &[EpochLink],
        commit: &Certificate,
    ) -> Fallible {
        let context = self.build_recovery_context();
        if self.recovery.record_snapshot(links, commit, &context)? {
            self.detect_data_loss(None)
        } else {
            Ok(())
        }
    }

    pub(crate) fn advance_recovery(&mut self) -> Fallible {
        self.detect_data_loss(None)?;
        let (context, resend_interval_us) =
            (self.build_recovery_context(), self.epoch.compute_resend_interval_us());
        match self.recovery.poll_action(resend_interval_us, &context) {
            Some(RecoveryAction::SetFence) => {
                self.epoch.signer.set_fence();
                tracing::info!(epoch = context.progress.epoch, fence = ?self.epoch.signer.get_fence(), "recovery is complete");
                self.epoch.report_entry(&self.chain.ledger);
                let is_closing = self.epoch.signer.get_highest().get_ledger().is_closing();
                self.count_event(if is_closing { "fences_on_closing_state" } else { "fences" });
                self.record_cleared_data_loss()?;
            }
            Some(RecoveryAction::RequestAnswers) => {
                self.request_recovery_answers(&self.epoch.other_voters.clone());
                let connected_count = self.peers.get_connected_voters(&self.epoch).count();
                self.recovery.report_isolation(connected_count, &context);
            }
            None => {}
        }
        Ok(())
    }

    fn mark_data_loss(&mut self, cause: &str) -> Fallible {
        let id = self.nonces.generate_nonce();
        tracing::warn!(cause, data_loss_id = %id, "this node lost data, and repairs itself from its peers");
        self.count_event("data_losses");
        self.schedule_tick();
        self.apply_loss_change(LossChange::Mark(Some(id)))
    }

    pub(crate) fn apply_loss_change(&mut self, change: LossChange) -> Fallible {
        if let Some(counter) = self.recovery.apply_change(change, &mut self.epoch.signer) {
            self.count_event(counter);
        }
        self.log.require_sync();
        self.append_record(&change.into())
    }

    pub(crate) fn record_cleared_data_loss(&mut self) -> Fallible {
        while let Some(change) = self.recovery.find_repair_change(&self.build_recovery_context()) {
            self.apply_loss_change(change)?;
        }
        Ok(())
    }

    pub(crate) fn apply_recovery_order(
        &mut self,
        SignedRecoveryOrder { order, approvals }: &SignedRecoveryOrder,
    ) -> Fallible<Result<(), Error>> {
        let (context, is_key_unavailable) =
            (self.build_recovery_context(), self.epoch.signer.is_key_unavailable());
        let checked = self.recovery.check_order(order, is_key_unavailable, &context);
        let verify_approvals = || self.chain.ledger.verify_approvals(&order.compute_digest(), approvals);
        let changes = match checked.and_then(|changes| verify_approvals().map(|()| changes)) {
            Ok(changes) => changes,
            Err(error) => return Ok(Err(error)),
        };
        tracing::warn!("a recovery order clears the data loss mark");
        self.due.view_review = true;
        changes.into_iter().try_for_each(|change| self.apply_loss_change(change)).map(Ok)
    }
}
