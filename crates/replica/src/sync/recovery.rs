//! The path that every start takes before it signs, because a node cannot tell an old disk from a
//! current one. See docs/architecture.md.

use std::{collections::BTreeMap, sync::Arc};

use meridel_consensus::{DurableState, Fence};
use meridel_types::{
    BankId, Certificate, EpochLink, Error, ErrorCode, MemberProof, Nonce, SignedRecoveryOrder,
    TimeoutCertificate, Verified, VoterIndex,
    api::{ACCEPTED_LOSS_COUNTER, MemberState, REPAIRED_LOSS_COUNTER},
};

use crate::{
    Fallible, Message, Progress, RecoveryAnswer, Replica, Store, peers::rate_limit::RateLimit,
    persistence::log::Record,
};

/// How often one voter gets witnesses in an epoch, which are up to 200 times as large as its request.
const WITNESS_INTERVAL_US: u64 = 500_000;
const FIRST_REPORT_US: u64 = 10_000_000;
const REPORT_INTERVAL_US: u64 = 60_000_000;

#[derive(Clone, Copy, Debug)]
struct Claim {
    progress: Progress,
    is_loss_accepted: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    pub data_loss_id: Option<Nonce>,
    /// Set from a recovery order until the repair is complete. Meanwhile, peers still hold
    /// signatures that the disk lacks, and these must not set a new mark.
    pub is_loss_accepted: bool,
    nonce: Option<Nonce>,
    /// What the disk held at the start.
    disk_state: DurableState,
    /// The lowest answer of each voter in the current epoch.
    answers: BTreeMap<BankId, Claim>,
    is_loss_witnessed: bool,
    next_request_us: u64,
    next_report_us: Option<u64>,
    witness_limits: BTreeMap<BankId, RateLimit>,
    /// Proves the members until the current epoch has a commit of its own.
    pub closing_member_proof: Option<MemberProof>,
}

impl<S: Store> Replica<S> {
    pub(crate) fn is_recovering(&self) -> bool {
        self.epoch.signer.get_fence() == Fence::Unknown
    }

    /// Returns true while a later epoch may have replaced the members' keys that this starting node knows, so
    /// that no data must go to their holders. f + 1 voters with intact disks decide, because a recovery needs as many.
    pub fn has_unconfirmed_members(&self) -> bool {
        if !self.is_recovering() {
            return false;
        }
        let (epoch, fault_bound) =
            (self.epoch.membership.get_epoch(), usize::from(self.epoch.membership.get_fault_bound()));
        let later_count = self.get_connected_voters().filter(|peer| peer.progress.epoch > epoch).count();
        let confirming_voters = self.get_connected_voters().filter(|peer| {
            peer.progress.epoch <= epoch
                && peer.reported_state.is_some_and(|state| state != MemberState::DataLoss)
        });
        // A suspended replay uses the keys of the end of its log, and peers in the same state may need its pages.
        (later_count > fault_bound && !self.is_replay_suspended())
            || (self.recovery.data_loss_id.is_some() && confirming_voters.count() <= fault_bound)
    }

    pub(crate) fn start_recovery(&mut self, has_lost_data: bool) -> Fallible {
        self.recovery.nonce = Some(self.generate_nonce());
        self.recovery.disk_state = self.epoch.signer.get_state();
        if self.recovery.is_loss_accepted {
            self.count_event(ACCEPTED_LOSS_COUNTER);
        }
        if has_lost_data {
            self.mark_data_loss("the data directory is empty or damaged")?;
            // The store reports the loss until a checkpoint holds the mark.
            self.write_checkpoint()?;
        }
        Ok(())
    }

    /// Runs at each epoch boundary. Answers count only in the epoch of their request.
    pub(crate) fn restart_recovery(&mut self) {
        self.recovery.answers.clear();
        // A starting voter asks again in each epoch, and needs a quorum of answers within one.
        self.recovery.witness_limits.clear();
        if self.is_recovering() {
            // An answer to a request of an earlier epoch has no witnesses.
            self.recovery.nonce = Some(self.generate_nonce());
            self.count_event("recoveries_across_boundary");
            self.recovery.next_request_us = self.recovery.next_request_us.min(self.now.monotonic_us + 10_000);
        }
    }

    pub(crate) fn request_recovery_answers(&mut self, banks: &[BankId]) {
        if let Some(nonce) = self.recovery.nonce.filter(|_| self.is_recovering()) {
            // A voter that an order has cleared is asked until its repair is complete.
            let is_missing = |bank: &BankId| {
                let claim = self.recovery.answers.get(bank);
                self.epoch.membership.find_index(*bank).is_some()
                    && claim.is_none_or(|claim| claim.is_loss_accepted || !self.is_counted(claim))
            };
            let (progress, can_detect_loss) = (self.get_progress(), self.find_unverified_index().is_some());
            let (first_time, others) = (banks.iter().copied().filter(is_missing))
                .partition(|bank| can_detect_loss && !self.recovery.answers.contains_key(bank));
            for (recipients, needs_witnesses) in [(first_time, true), (others, false)] {
                self.send_message(recipients, Message::RecoveryRequest { nonce, progress, needs_witnesses });
            }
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
        // The sender repeats the request until it has caught up.
        let until_us = self.now.monotonic_us + 3 * self.compute_resend_interval_us();
        if self.log.stored_size.saturating_sub(progress.ledger_size) > self.config.settings.snapshot_distance
            && let Some(peer) = self.peers.by_bank.get_mut(&sender)
        {
            peer.restoring_until_us = until_us;
        }
        if self.epoch.signer.has_lost_data() {
            return;
        }
        let membership = &self.epoch.membership;
        let voter = membership
            .find_index(sender)
            .filter(|_| needs_witnesses && progress.epoch == membership.get_epoch());
        // An answer without the witnesses would count too, so there is none.
        if voter.is_some()
            && !self.recovery.witness_limits.entry(sender).or_default().try_acquire(
                self.now.monotonic_us,
                WITNESS_INTERVAL_US,
                2,
            )
        {
            return;
        }
        let witnesses =
            voter.map(|voter| self.epoch.witnesses[usize::from(voter)].clone()).unwrap_or_default();
        let answer = RecoveryAnswer {
            nonce,
            progress: self.get_progress(),
            commit_witness: witnesses.commit,
            timeout_witness: witnesses.timeouts,
            is_loss_accepted: self.recovery.is_loss_accepted,
        };
        self.send_to(sender, Message::RecoveryAnswer(Box::new(answer)));
    }

    pub(crate) fn handle_recovery_answer(&mut self, sender: BankId, answer: &RecoveryAnswer) {
        if self.recovery.nonce != Some(answer.nonce) || !self.is_before_first_commit_vote() {
            return;
        }
        self.record_progress(sender, answer.progress);
        if answer.progress.epoch == self.epoch.membership.get_epoch()
            && self.epoch.membership.find_index(sender).is_some()
        {
            match self.check_witnesses(answer) {
                Ok(is_loss_witnessed) => self.recovery.is_loss_witnessed |= is_loss_witnessed,
                Err(error) => return self.ban_peer(sender, &error.message),
            }
            // The target must not move away under load, but a restart can take back an unsynced claim.
            let new_claim = Claim { progress: answer.progress, is_loss_accepted: answer.is_loss_accepted };
            let claim = self.recovery.answers.entry(sender).or_insert(new_claim);
            if claim.progress.is_ahead_of(&answer.progress)
                || claim.is_loss_accepted != answer.is_loss_accepted
            {
                *claim = new_claim;
            }
            self.due.view_review = true;
        }
        self.request_sync_if_behind();
    }

    /// Evidence of a loss counts until then, also if it arrives after the fence is set. Later it
    /// would let a liar choose when a voter that has long caught up drops out.
    fn is_before_first_commit_vote(&self) -> bool {
        match self.epoch.signer.get_fence() {
            Fence::Unknown => true,
            Fence::Set { view, .. } => self.epoch.signer.get_highest().get_rank().view <= view,
            Fence::Absent => false,
        }
    }

    fn is_disk_unverified(&self) -> bool {
        let is_known = self.epoch.signer.has_lost_data() || self.recovery.is_loss_accepted;
        !is_known && !self.log.is_replaying && self.is_before_first_commit_vote()
    }

    /// Returns this node's voter index, if its signature on a certificate can reveal a loss now.
    fn find_unverified_index(&self) -> Option<VoterIndex> {
        self.epoch.signer.get_index().filter(|_| self.is_disk_unverified())
    }

    /// `index` is that of this node in the epoch of `commit`.
    fn is_vote_newer_than_disk(&self, commit: &Certificate, index: Option<VoterIndex>) -> bool {
        let disk = self.recovery.disk_state;
        index.is_some_and(|index| commit.votes.signers.contains(index))
            && (commit.header.epoch, commit.header.get_rank()) > (disk.epoch, disk.highest_rank)
    }

    fn has_lost_commit_vote(&self, commit: &Certificate) -> bool {
        self.is_vote_newer_than_disk(commit, self.find_unverified_index())
    }

    fn has_lost_timeout(&self, timeouts: &TimeoutCertificate) -> bool {
        let (disk, signer) = (self.recovery.disk_state, &self.epoch.signer);
        let is_of_this_run = matches!(signer.get_fence(), Fence::Set { view, .. } if timeouts.view >= view - 1)
            && Some(timeouts.view) <= signer.get_state().timed_out_view;
        self.find_unverified_index().is_some_and(|index| timeouts.has_signer(index))
            && !is_of_this_run
            && (timeouts.epoch, Some(timeouts.view)) > (disk.epoch, disk.timed_out_view)
            // A repaired disk never regains its timeouts, but it holds a certificate of a later view.
            && (timeouts.epoch, timeouts.view) >= (disk.epoch, disk.highest_rank.view)
    }

    /// Returns true if the answer proves that this node signed something that its disk lacked.
    fn check_witnesses(&self, answer: &RecoveryAnswer) -> Result<bool, Error> {
        let membership = &self.epoch.membership;
        if let Some(commit) =
            answer.commit_witness.as_ref().filter(|commit| self.has_lost_commit_vote(commit))
        {
            return membership.verify_commit(commit).map(|_| true);
        }
        match answer.timeout_witness.as_ref().filter(|timeouts| self.has_lost_timeout(timeouts)) {
            Some(timeouts) => membership.verify_timeout_certificate(timeouts).map(|_| true),
            None => Ok(false),
        }
    }

    /// Must run before a commit certificate of the current epoch is logged: the disk then covers
    /// its votes, and an epoch boundary drops the witnesses.
    pub(crate) fn detect_data_loss(&mut self, commit: Option<&Verified<Certificate>>) -> Fallible {
        let own_witnesses =
            self.find_unverified_index().map(|index| &self.epoch.witnesses[usize::from(index)]);
        let is_witnessed = std::mem::take(&mut self.recovery.is_loss_witnessed)
            || commit.is_some_and(|commit| self.has_lost_commit_vote(commit))
            || own_witnesses
                .and_then(|own| own.timeouts.as_ref())
                .is_some_and(|own| self.has_lost_timeout(own));
        if is_witnessed && !self.epoch.signer.has_lost_data() {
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
        if !self.is_disk_unverified() {
            return Ok(());
        }
        let (mut membership, bank) = (Arc::clone(&self.epoch.membership), self.config.bank);
        for link in links {
            self.recovery.is_loss_witnessed |=
                self.is_vote_newer_than_disk(&link.certificate, membership.find_index(bank));
            membership = Arc::new(membership.apply_delta(&link.delta)?);
        }
        self.recovery.is_loss_witnessed |= self.is_vote_newer_than_disk(commit, membership.find_index(bank));
        self.detect_data_loss(None)
    }

    /// An answer counts once this node holds the certificates for all that it claims.
    fn is_counted(&self, claim: &Claim) -> bool {
        !claim.progress.is_ahead_of(&self.get_progress())
    }

    /// At most f voters did not sign a commit certificate, so one of f + 1 intact disks knows its block.
    /// That holds however many voters recovery orders have cleared.
    fn has_answers_for_fence(&self) -> bool {
        let membership = &self.epoch.membership;
        let is_own_disk_counted = self.epoch.signer.get_required_answer_count() < membership.get_quorum();
        let claims = self.recovery.answers.values().filter(|claim| self.is_counted(claim));
        let are_cleared = (claims.map(|claim| claim.is_loss_accepted))
            .chain(is_own_disk_counted.then_some(self.recovery.is_loss_accepted));
        are_cleared.clone().count() >= membership.get_quorum()
            && are_cleared.filter(|is_cleared| !is_cleared).count() > membership.get_fault_bound().into()
    }

    pub(crate) fn advance_recovery(&mut self) -> Fallible {
        self.detect_data_loss(None)?;
        if !self.is_recovering() {
            return Ok(());
        }
        if self.has_answers_for_fence() && !self.chain.is_detached() {
            self.epoch.signer.set_fence();
            tracing::info!(epoch = self.epoch.membership.get_epoch(), fence = ?self.epoch.signer.get_fence(), "recovery is complete");
            self.report_epoch();
            self.count_event(if self.epoch.signer.get_highest().get_ledger().is_closing() {
                "fences_on_closing_state"
            } else {
                "fences"
            });
            self.record_cleared_data_loss()?;
        } else if self.now.monotonic_us >= self.recovery.next_request_us {
            self.recovery.next_request_us = self.now.monotonic_us + self.compute_resend_interval_us();
            self.request_recovery_answers(&self.epoch.other_voters.clone());
            self.report_isolation();
        }
        Ok(())
    }

    /// `certificate` must commit the state of `chain.ledger`.
    pub(crate) fn build_member_proof(&self, certificate: &Verified<Certificate>) -> MemberProof {
        let ledger = &self.chain.ledger;
        MemberProof {
            certificate: certificate.to_arc(),
            state: ledger.build_summary(),
            members: ledger.get_members().to_vec(),
        }
    }

    pub(crate) fn find_member_proof(&self) -> Result<MemberProof, Error> {
        let commit = self.chain.commit.as_ref().filter(|_| !self.chain.is_detached());
        (commit.map(|commit| self.build_member_proof(commit)))
            .or_else(|| self.recovery.closing_member_proof.clone())
            .ok_or_else(|| ErrorCode::Unavailable.with("the node holds no certificate of its state yet"))
    }

    /// A disk that is empty or old knows only the keys and addresses of its own epoch.
    fn report_isolation(&mut self) {
        let now_us = self.now.monotonic_us;
        let connected_count =
            self.epoch.other_voters.iter().filter(|bank| self.peers.is_connected(**bank)).count();
        let required_count = self.epoch.signer.get_required_answer_count();
        let report_us = self.recovery.next_report_us.get_or_insert(now_us + FIRST_REPORT_US);
        if now_us >= *report_us && connected_count < required_count {
            *report_us = now_us + REPORT_INTERVAL_US;
            tracing::warn!(
                epoch = self.epoch.membership.get_epoch(),
                connected_count,
                required_count,
                "recovery waits for more voters; if they run, and have changed their transport keys or addresses \
                 since this epoch, append the output of another bank's `meridel members --bootstrap` to node.toml"
            );
        }
    }

    fn mark_data_loss(&mut self, cause: &str) -> Fallible {
        let id = self.generate_nonce();
        tracing::warn!(cause, data_loss_id = %id, "this node lost data, and repairs itself from its peers");
        self.count_event("data_losses");
        self.schedule_tick();
        self.set_data_loss(Some(id))
    }

    pub(crate) fn set_data_loss(&mut self, id: Option<Nonce>) -> Fallible {
        self.recovery.data_loss_id = id;
        self.epoch.signer.set_data_loss(id.is_some());
        self.log.is_sync_needed = true;
        self.append_record(&Record::DataLoss(id))
    }

    pub(crate) fn set_loss_accepted(&mut self, is_accepted: bool) -> Fallible {
        if std::mem::replace(&mut self.recovery.is_loss_accepted, is_accepted) != is_accepted {
            self.count_event(if is_accepted { ACCEPTED_LOSS_COUNTER } else { REPAIRED_LOSS_COUNTER });
        }
        self.log.is_sync_needed = true;
        self.append_record(&Record::LossAccepted(is_accepted))
    }

    /// The signer clears its mark on a commit above its fence. An observer needs no commit, which
    /// it could not request: it has signed nothing in this epoch, and no later one has begun.
    pub(crate) fn record_cleared_data_loss(&mut self) -> Fallible {
        let is_current_observer = self.epoch.membership.find_index(self.config.bank).is_none()
            && matches!(self.epoch.signer.get_fence(), Fence::Set { is_needed_again: false, .. });
        if self.recovery.data_loss_id.is_some() && (is_current_observer || !self.epoch.signer.has_lost_data())
        {
            tracing::info!("the repair is complete");
            self.set_data_loss(None)?;
        }
        let is_past_fence = match self.epoch.signer.get_fence() {
            Fence::Unknown => false,
            Fence::Set { view, is_needed_again } => {
                !is_needed_again && self.chain.root.get_rank().view > view
            }
            Fence::Absent => true,
        };
        if self.recovery.is_loss_accepted && is_past_fence {
            self.set_loss_accepted(false)?;
        }
        Ok(())
    }

    pub(crate) fn apply_recovery_order(
        &mut self,
        signed: &SignedRecoveryOrder,
    ) -> Fallible<Result<(), Error>> {
        if let Err(error) = self.check_recovery_order(signed) {
            return Ok(Err(error));
        }
        tracing::warn!("a recovery order clears the data loss mark");
        self.due.view_review = true;
        self.set_loss_accepted(true)?;
        self.set_data_loss(None).map(Ok)
    }

    fn check_recovery_order(
        &self,
        SignedRecoveryOrder { order, approvals }: &SignedRecoveryOrder,
    ) -> Result<(), Error> {
        let (membership, bank) = (&self.epoch.membership, self.config.bank);
        let (fault_bound, answers) = (usize::from(membership.get_fault_bound()), &self.recovery.answers);
        let intact_count = answers.values().filter(|claim| !claim.is_loss_accepted).count();
        let unnamed_banks: Vec<_> = (answers.iter())
            .filter(|(bank, claim)| {
                claim.is_loss_accepted && order.marks.iter().all(|(named, _)| named != *bank)
            })
            .map(|(bank, _)| bank.to_string())
            .collect();
        let tolerated_count =
            order.compute_tolerated_liars(membership.get_voter_count(), membership.get_fault_bound());
        let refusal = if order.chain_id != membership.get_chain_id() {
            ErrorCode::WrongChain.with("the order is for another chain")
        } else if order.epoch != membership.get_epoch() {
            ErrorCode::InvalidMotion.with(format!(
                "the order is for epoch {}, expected {}",
                order.epoch,
                membership.get_epoch()
            ))
        } else if !self.recovery.data_loss_id.is_some_and(|id| order.marks.contains(&(bank, id))) {
            ErrorCode::InvalidMotion
                .with(format!("the order does not name a current data loss mark of {bank}"))
        } else if tolerated_count.is_none() {
            ErrorCode::InvalidMotion.with("the order names more than n - 2f - 1 voters")
        } else if tolerated_count < Some(unnamed_banks.len()) {
            ErrorCode::InvalidMotion.with(format!(
                "another order has cleared {}, and together they clear more than n - 2f - 1 voters",
                unnamed_banks.join(", ")
            ))
        } else if self.epoch.signer.get_index().is_none() || self.epoch.signer.is_key_unavailable() {
            ErrorCode::Unavailable.with("this node cannot sign with the voting key in force, so the order would add no vote; restore that key first")
        } else if intact_count <= fault_bound {
            ErrorCode::Unavailable.with(format!(
                "the order could lose a saved batch: {intact_count} voters with intact disks have answered this node, \
                 expected at least {} (f + 1)",
                fault_bound + 1
            ))
        } else {
            return self.chain.ledger.verify_approvals(&order.compute_digest(), approvals);
        };
        Err(refusal)
    }
}
