//! The path that every start takes before it signs, because a node cannot tell an old disk from a
//! current one. See docs/consensus.md#restart.

mod context;
mod evidence;
mod routing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_consensus::{DurableState, Fence, Signer};
use meridel_ledger::Ledger;
use meridel_types::{
    BankId, Certificate, EpochLink, Error, ErrorCode, MemberProof, Nonce, RecoveryOrder, Verified,
    api::{ACCEPTED_LOSS_COUNTER, MemberState, REPAIRED_LOSS_COUNTER},
};

use self::{context::RecoveryContext, evidence::UnverifiedDisk};
use crate::{
    Message, Progress, RecoveryAnswer, ordering::chain::Chain, peers::rate_limit::RateLimit,
    persistence::records::Record, state::Witnesses, timers::TICK_US,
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

impl Claim {
    /// An answer counts once this node holds the certificates for all that it claims.
    fn is_counted(&self, context: &RecoveryContext) -> bool {
        !self.progress.is_ahead_of(&context.progress)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RecoveryAction {
    SetFence,
    RequestAnswers,
}

/// A change that the caller must log and sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LossChange {
    /// Sets the data loss mark to this id, or clears it.
    Mark(Option<Nonce>),
    /// Starts or ends the effect of a recovery order.
    Acceptance(bool),
}

impl From<LossChange> for Record {
    fn from(change: LossChange) -> Self {
        match change {
            LossChange::Mark(id) => Self::DataLoss(id),
            LossChange::Acceptance(is_accepted) => Self::LossAccepted(is_accepted),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    data_loss_id: Option<Nonce>,
    /// Set from a recovery order until the repair is complete. Meanwhile, peers still hold
    /// signatures that the disk lacks, and these must not set a new mark.
    is_loss_accepted: bool,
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
    closing_member_proof: Option<MemberProof>,
}

/// `certificate` must commit the state of `ledger`.
fn build_member_proof(ledger: &Ledger, certificate: &Verified<Certificate>) -> MemberProof {
    MemberProof {
        certificate: certificate.to_arc(),
        state: ledger.build_summary(),
        members: ledger.share_members(),
    }
}

impl Recovery {
    pub fn get_data_loss_id(&self) -> Option<Nonce> {
        self.data_loss_id
    }

    /// Returns true from a loss until its repair is complete, even if a recovery order has cleared the mark.
    pub fn has_lost_data(&self) -> bool {
        self.data_loss_id.is_some() || self.is_loss_accepted
    }

    fn is_loss_accepted(&self) -> bool {
        self.is_loss_accepted
    }

    /// Keeps the mark of `signer` equal to the own. Returns the counter of the alert that `change` starts or ends.
    fn apply_change(&mut self, change: LossChange, signer: &mut Signer) -> Option<&'static str> {
        match change {
            LossChange::Mark(id) => {
                self.data_loss_id = id;
                signer.set_data_loss(id.is_some());
                None
            }
            LossChange::Acceptance(is_accepted) => {
                let has_changed = std::mem::replace(&mut self.is_loss_accepted, is_accepted) != is_accepted;
                has_changed.then_some(if is_accepted { ACCEPTED_LOSS_COUNTER } else { REPAIRED_LOSS_COUNTER })
            }
        }
    }

    /// Returns the records that keep the state of a loss in a checkpoint.
    pub fn build_records(&self) -> [Record; 2] {
        [Record::DataLoss(self.data_loss_id), Record::LossAccepted(self.is_loss_accepted)]
    }

    /// Runs when `certificate` closes the epoch of `ledger`.
    pub fn record_closing_state(&mut self, ledger: &Ledger, certificate: &Verified<Certificate>) {
        self.set_closing_member_proof(build_member_proof(ledger, certificate));
    }

    pub fn set_closing_member_proof(&mut self, proof: MemberProof) {
        self.closing_member_proof = Some(proof);
    }

    pub fn get_closing_member_proof(&self) -> Option<&MemberProof> {
        self.closing_member_proof.as_ref()
    }

    pub fn find_member_proof(&self, chain: &Chain) -> Result<MemberProof, Error> {
        let commit = chain.commit.as_ref().filter(|_| !chain.is_detached());
        (commit.map(|commit| build_member_proof(&chain.ledger, commit)))
            .or_else(|| self.closing_member_proof.clone())
            .ok_or_else(|| ErrorCode::Unavailable.with("the node holds no certificate of its state yet"))
    }

    /// Returns true while a later epoch may have replaced the keys that a starting node knows in `epoch`. `voters`
    /// has the epoch and the state of each connected voter. f + 1 with intact disks decide, because a recovery needs as many.
    fn has_unconfirmed_members(
        &self,
        voters: impl Iterator<Item = (u64, Option<MemberState>)>,
        (epoch, fault_bound): (u64, usize),
        is_replay_suspended: bool,
    ) -> bool {
        let (mut later_count, mut confirming_count) = (0, 0);
        for (voter_epoch, state) in voters {
            let is_intact = state.is_some_and(|state| state != MemberState::DataLoss);
            later_count += usize::from(voter_epoch > epoch);
            confirming_count += usize::from(voter_epoch <= epoch && is_intact);
        }
        // A suspended replay uses the keys of the end of its log, and peers in the same state may need its pages.
        (later_count > fault_bound && !is_replay_suspended)
            || (self.data_loss_id.is_some() && confirming_count <= fault_bound)
    }

    /// Runs after the replay of the log, which has left the signer in `disk_state`.
    fn start_requests(&mut self, nonce: Nonce, disk_state: DurableState) {
        (self.nonce, self.disk_state) = (Some(nonce), disk_state);
    }

    /// Answers count only in the epoch of their request. A node that is still recovering passes a new `nonce`,
    /// because an answer to a request of an earlier epoch has no witnesses.
    fn enter_epoch(&mut self, nonce: Option<Nonce>, now_us: u64) {
        self.answers.clear();
        // A starting voter asks again in each epoch, and needs a quorum of answers within one.
        self.witness_limits.clear();
        if nonce.is_some() {
            (self.nonce, self.next_request_us) = (nonce, self.next_request_us.min(now_us + TICK_US));
        }
    }

    /// Returns the requests for those of `banks` whose answer is missing, each with its recipients.
    fn build_requests(&self, banks: &[BankId], context: &RecoveryContext) -> Vec<(Vec<BankId>, Message)> {
        let Some(nonce) = self.nonce.filter(|_| context.is_recovering()) else { return Vec::new() };
        // A voter that an order has cleared is asked until its repair is complete.
        let is_missing = |bank: &BankId| {
            context.membership.find_index(*bank).is_some()
                && self
                    .answers
                    .get(bank)
                    .is_none_or(|claim| claim.is_loss_accepted || !claim.is_counted(context))
        };
        let can_detect_loss = context.signer_index.is_some() && self.find_unverified_disk(context).is_some();
        let (first_time, others) = (banks.iter().copied().filter(is_missing))
            .partition(|bank| can_detect_loss && !self.answers.contains_key(bank));
        let build_request =
            |needs_witnesses| Message::RecoveryRequest { nonce, progress: context.progress, needs_witnesses };
        vec![(first_time, build_request(true)), (others, build_request(false))]
    }

    /// `witness_epoch` is the epoch of `sender`, if it needs its `witnesses`, which are indexed by voter.
    fn answer_request(
        &mut self,
        (sender, nonce, witness_epoch): (BankId, Nonce, Option<u64>),
        witnesses: &[Witnesses],
        context: &RecoveryContext,
    ) -> Option<RecoveryAnswer> {
        if context.is_signer_marked {
            return None;
        }
        let voter =
            context.membership.find_index(sender).filter(|_| witness_epoch == Some(context.progress.epoch));
        // An answer without the witnesses would count too, so there is none.
        if voter.is_some()
            && !self.witness_limits.entry(sender).or_default().try_acquire(
                context.now_us,
                WITNESS_INTERVAL_US,
                2,
            )
        {
            return None;
        }
        let witnesses = voter.map(|voter| witnesses[usize::from(voter)].clone()).unwrap_or_default();
        Some(RecoveryAnswer {
            nonce,
            progress: context.progress,
            commit_witness: witnesses.commit,
            timeout_witness: witnesses.timeouts,
            is_loss_accepted: self.is_loss_accepted,
        })
    }

    fn is_awaited(&self, answer: &RecoveryAnswer, context: &RecoveryContext) -> bool {
        self.nonce == Some(answer.nonce) && context.is_before_first_commit_vote()
    }

    /// Returns true if the awaited `answer` is that of a voter in the current epoch. Fails on a false witness.
    fn record_answer(
        &mut self,
        sender: BankId,
        answer: &RecoveryAnswer,
        context: &RecoveryContext,
    ) -> Result<bool, Error> {
        if answer.progress.epoch != context.progress.epoch || context.membership.find_index(sender).is_none()
        {
            return Ok(false);
        }
        if let Some(disk) = self.find_unverified_disk(context) {
            self.is_loss_witnessed |= disk.check_witnesses(answer)?;
        }
        // The target must not move away under load, but a restart can take back an unsynced claim.
        let new_claim = Claim { progress: answer.progress, is_loss_accepted: answer.is_loss_accepted };
        let claim = self.answers.entry(sender).or_insert(new_claim);
        if claim.progress.is_ahead_of(&answer.progress) || claim.is_loss_accepted != answer.is_loss_accepted {
            *claim = new_claim;
        }
        Ok(true)
    }

    /// Returns the disk while a signature of this node on a certificate can reveal a loss.
    fn find_unverified_disk<'a>(&self, context: &'a RecoveryContext) -> Option<UnverifiedDisk<'a>> {
        let is_known = context.is_signer_marked || self.is_loss_accepted;
        (!is_known && !context.is_replaying && context.is_before_first_commit_vote())
            .then_some(UnverifiedDisk { state: self.disk_state, context })
    }

    /// Keeps the evidence in the verified `commit` of a snapshot and in the verified `links` to its epoch. Returns
    /// false if no evidence counts now.
    fn record_snapshot(
        &mut self,
        links: &[EpochLink],
        commit: &Certificate,
        context: &RecoveryContext,
    ) -> Result<bool, Error> {
        let Some(disk) = self.find_unverified_disk(context) else { return Ok(false) };
        self.is_loss_witnessed |= disk.lacks_vote_up_to(links, commit)?;
        Ok(true)
    }

    /// Returns true if kept evidence, `commit` or this node's own entry in `witnesses` shows a loss that has no mark.
    fn take_new_loss(
        &mut self,
        commit: Option<&Verified<Certificate>>,
        witnesses: &[Witnesses],
        context: &RecoveryContext,
    ) -> bool {
        let is_shown = |disk: UnverifiedDisk| {
            let timeouts =
                context.signer_index.and_then(|index| witnesses[usize::from(index)].timeouts.as_ref());
            commit.is_some_and(|commit| disk.lacks_commit_vote(commit))
                || timeouts.is_some_and(|timeouts| disk.lacks_timeout(timeouts))
        };
        let is_witnessed = std::mem::take(&mut self.is_loss_witnessed)
            || self.find_unverified_disk(context).is_some_and(is_shown);
        is_witnessed && !context.is_signer_marked
    }

    /// At most f voters did not sign a commit certificate, so one of f + 1 intact disks knows its block.
    /// That holds however many voters recovery orders have cleared.
    fn has_answers_for_fence(&self, context: &RecoveryContext) -> bool {
        let membership = &context.membership;
        let is_own_disk_counted = context.required_answer_count < membership.get_quorum();
        let claims = self.answers.values().filter(|claim| claim.is_counted(context));
        let are_cleared = (claims.map(|claim| claim.is_loss_accepted))
            .chain(is_own_disk_counted.then_some(self.is_loss_accepted));
        are_cleared.clone().count() >= membership.get_quorum()
            && are_cleared.filter(|is_cleared| !is_cleared).count() > membership.get_fault_bound().into()
    }

    fn poll_action(&mut self, resend_interval_us: u64, context: &RecoveryContext) -> Option<RecoveryAction> {
        if !context.is_recovering() {
            None
        } else if self.has_answers_for_fence(context) && !context.is_detached {
            Some(RecoveryAction::SetFence)
        } else if context.now_us >= self.next_request_us {
            self.next_request_us = context.now_us + resend_interval_us;
            Some(RecoveryAction::RequestAnswers)
        } else {
            None
        }
    }

    /// A disk that is empty or old knows only the keys and addresses of its own epoch.
    fn report_isolation(&mut self, connected_count: usize, context: &RecoveryContext) {
        let report_us = self.next_report_us.get_or_insert(context.now_us + FIRST_REPORT_US);
        if context.now_us >= *report_us && connected_count < context.required_answer_count {
            *report_us = context.now_us + REPORT_INTERVAL_US;
            tracing::warn!(
                epoch = context.progress.epoch,
                connected_count,
                required_count = context.required_answer_count,
                "recovery waits for more voters; if they run, and have changed their transport keys or addresses \
                 since this epoch, append the output of another bank's `meridel members --bootstrap` to node.toml"
            );
        }
    }

    /// Returns the next change with which the repair of a loss ends.
    fn find_repair_change(&self, context: &RecoveryContext) -> Option<LossChange> {
        if self.can_clear_mark(context) {
            tracing::info!("the repair is complete");
            return Some(LossChange::Mark(None));
        }
        self.can_end_order(context).then_some(LossChange::Acceptance(false))
    }

    /// The signer clears its mark on a commit above its fence. An observer needs no commit, which
    /// it could not request: it has signed nothing in this epoch, and no later one has begun.
    fn can_clear_mark(&self, context: &RecoveryContext) -> bool {
        let is_current_observer = context.membership.find_index(context.own_bank).is_none()
            && matches!(context.fence, Fence::Set { is_needed_again: false, .. });
        self.data_loss_id.is_some() && (is_current_observer || !context.is_signer_marked)
    }

    /// The effect of a recovery order ends with a commit above the last fence.
    fn can_end_order(&self, context: &RecoveryContext) -> bool {
        self.is_loss_accepted
            && match context.fence {
                Fence::Unknown => false,
                Fence::Set { view, is_needed_again } => {
                    !is_needed_again && context.progress.committed_rank.view > view
                }
                Fence::Absent => true,
            }
    }

    /// Checks all of `order` but its approvals, and returns its changes. The acceptance precedes the end of the
    /// mark, so that no prefix of the log shows an intact disk.
    fn check_order(
        &self,
        order: &RecoveryOrder,
        is_key_unavailable: bool,
        context: &RecoveryContext,
    ) -> Result<[LossChange; 2], Error> {
        let (membership, bank) = (&context.membership, context.own_bank);
        let (fault_bound, answers) = (usize::from(membership.get_fault_bound()), &self.answers);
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
        } else if !self.data_loss_id.is_some_and(|id| order.marks.contains(&(bank, id))) {
            ErrorCode::InvalidMotion
                .with(format!("the order does not name a current data loss mark of {bank}"))
        } else if tolerated_count.is_none() {
            ErrorCode::InvalidMotion.with("the order names more than n - 2f - 1 voters")
        } else if tolerated_count < Some(unnamed_banks.len()) {
            ErrorCode::InvalidMotion.with(format!(
                "another order has cleared {}, and together they clear more than n - 2f - 1 voters",
                unnamed_banks.join(", ")
            ))
        } else if context.signer_index.is_none() || is_key_unavailable {
            ErrorCode::Unavailable.with("this node cannot sign with the voting key in force, so the order would add no vote; restore that key first")
        } else if intact_count <= fault_bound {
            ErrorCode::Unavailable.with(format!(
                "the order could lose a saved batch: {intact_count} voters with intact disks have answered this node, \
                 expected at least {} (f + 1)",
                fault_bound + 1
            ))
        } else {
            return Ok([LossChange::Acceptance(true), LossChange::Mark(None)]);
        };
        Err(refusal)
    }
}
