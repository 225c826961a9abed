//! Freezes and suspensions.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{BankId, Controls, MotionAction, Outcome, SignedMotion};

use crate::{Event, Findings, Reference, get_day, require};

#[derive(Clone, Debug, Default)]
pub struct Restrictions {
    freeze_positions: BTreeMap<BankId, u64>,
    suspended: BTreeSet<BankId>,
    /// The day of each bank's last unfreeze, and its number within that day.
    last_unfreezes: BTreeMap<BankId, (u32, usize)>,
}

impl Restrictions {
    pub fn get_controls(&self, bank: BankId) -> Controls {
        Controls {
            freeze_position: self.freeze_positions.get(&bank).copied(),
            is_suspended: self.suspended.contains(&bank),
        }
    }

    pub(crate) fn find_outcome(&self, debtor: BankId, creditor: BankId) -> Option<Outcome> {
        let is_suspended = self.suspended.contains(&debtor) || self.suspended.contains(&creditor);
        let frozen = self.freeze_positions.get(&debtor).map(|_| Outcome::DebtorFrozen);
        frozen.or(is_suspended.then_some(Outcome::MemberSuspended))
    }

    pub(crate) fn clear_unfreezes(&mut self, bank: BankId) {
        self.last_unfreezes.remove(&bank);
    }

    fn count_unfreezes(&self, bank: BankId, day: u32) -> usize {
        match self.last_unfreezes.get(&bank) {
            Some(&(last_day, count)) if last_day == day => count,
            _ => 0,
        }
    }
}

impl Reference {
    /// Checks a freeze or an unfreeze of `bank`.
    pub(crate) fn check_own_motion(
        &self,
        signed: &SignedMotion,
        bank: BankId,
        time_ms: u64,
        findings: &mut Findings,
    ) {
        let (position, digest, restrictions) =
            (self.size, signed.motion.compute_digest(), &self.state.restrictions);
        let named_position = match signed.motion.action {
            MotionAction::Unfreeze { position, .. } => Some(position),
            _ => None,
        };
        let approval = signed.approvals.iter().find(|approval| approval.bank == bank);
        let is_approved = approval.zip(self.members.get(&bank)).is_some_and(|(approval, member)| {
            member.governance_key.key.verify(&digest, &approval.signature)
                || (named_position.is_none() && member.payment_key.key.verify(&digest, &approval.signature))
        });
        require!(
            findings,
            is_approved
                && signed.motion.chain_id == self.chain_id
                && signed.approvals.len() <= self.members.len(),
            Admission,
            "the motion at position {position} lacks the approval of {bank} for this chain, or has too many"
        );
        let is_due = restrictions.get_controls(bank).freeze_position == named_position
            && (named_position.is_none() || restrictions.count_unfreezes(bank, get_day(time_ms)) < 8);
        require!(
            findings,
            is_due,
            Admission,
            "the motion at position {position} does not fit the freezes of {bank}"
        );
    }

    pub(crate) fn freeze_bank(&mut self, bank: BankId, findings: &mut Findings) {
        findings.events.push(Event::BankFrozen);
        self.state.restrictions.freeze_positions.insert(bank, self.size);
        self.state.queue.mark_transfers(Outcome::DebtorFrozen, |queued| queued.debtor == bank);
    }

    pub(crate) fn unfreeze_bank(&mut self, bank: BankId, findings: &mut Findings) {
        findings.events.push(Event::BankUnfrozen);
        let (restrictions, day) = (&mut self.state.restrictions, get_day(self.time_ms));
        restrictions.freeze_positions.remove(&bank);
        restrictions.last_unfreezes.insert(bank, (day, restrictions.count_unfreezes(bank, day) + 1));
    }

    pub(crate) fn set_suspension(&mut self, bank: BankId, is_suspended: bool, findings: &mut Findings) {
        findings.record_if(is_suspended, Event::MemberSuspended);
        self.state.restrictions.suspended.retain(|other| *other != bank);
        self.state.restrictions.suspended.extend(is_suspended.then_some(bank));
        self.state.queue.mark_transfers(Outcome::MemberSuspended, |queued| {
            is_suspended && [queued.debtor, queued.transfer.creditor].contains(&bank)
        });
    }
}
