//! What a schedule draws to exercise UETRs, the order of batches, allowances, resets of time and retired keys.

use std::collections::BTreeSet;

use meridel_types::{Batch, DAY_MS, EntryBody, Item, MotionAction, Uetr};
use rand::RngExt;

use super::Schedule;
use crate::{Mark, Violation, get_bank};

impl Schedule {
    /// All banks draw from one small set, so that UETRs repeat within and across batches and windows.
    pub(super) fn draw_uetr(&mut self) -> Option<Uetr> {
        self.draw_bool(0.7).then(|| Uetr([self.cluster.random.random_range(0..4); 16]))
    }

    /// The predecessor is the debtor's newest batch, which may be in flight, or one that is yet to come.
    pub(super) fn draw_conditions(&mut self, batch: &mut Batch) {
        let newest_id = self.submitted.iter().rev().find_map(|item| match item {
            Item::Batch(earlier) if earlier.debtor == batch.debtor => Some(earlier.batch_id.clone()),
            _ => None,
        });
        let predecessor =
            if self.draw_bool(0.9) { newest_id } else { Some(format!("b{}", self.submitted.len() + 1)) };
        batch.predecessor = predecessor.filter(|_| self.draw_bool(0.2));
        let not_before_ms = self.cluster.get_unix_ms() + self.choose(&[0, 20, 300]);
        batch.not_before_ms = self.draw_bool(0.1).then_some(not_before_ms);
    }

    /// The smaller allowance ends after two batches, and the larger one after a batch that does not settle.
    pub(super) fn limit_allowance(&mut self) -> Result<(), Violation> {
        if self.draw_bool(0.3) {
            let (bank, daily_bytes) = (Some(get_bank(self.choose_voter())), self.choose(&[300, 6_400]));
            self.submit_motion(MotionAction::ChangeAllowance { bank, daily_bytes });
        }
        Ok(())
    }

    /// Lifts every limit, so that each bank is owed receipts again.
    pub(super) fn restore_allowances(&mut self) -> Result<(), Violation> {
        let find_bank = |body: &EntryBody| match body {
            EntryBody::Motion { motion, .. } => match motion.motion.action {
                MotionAction::ChangeAllowance { bank, .. } => Some(bank),
                _ => None,
            },
            _ => None,
        };
        let entries = self.cluster.checker.get_entries();
        for bank in entries.iter().filter_map(|entry| find_bank(&entry.body)).collect::<BTreeSet<_>>() {
            let motion =
                self.cluster.build_motion(MotionAction::ChangeAllowance { bank, daily_bytes: u64::MAX });
            let node = self.choose_voter();
            self.cluster.submit_item(node, Item::Motion(motion));
        }
        self.cluster.wait_for_responses()
    }

    /// Returns true if clocks that were wrong have left ledger time over an hour ahead.
    pub(super) fn is_ledger_time_ahead(&self) -> bool {
        self.cluster.get_next_ledger_time_ms() > self.cluster.get_unix_ms() + DAY_MS / 24
    }

    pub(super) fn reset_ledger_time(&mut self) -> Result<(), Violation> {
        if self.is_ledger_time_ahead() {
            self.cluster.checker.coverage.record(Mark::LedgerTimeAhead);
            let (from_ms, to_ms) = (self.cluster.get_next_ledger_time_ms(), self.cluster.get_unix_ms());
            let (node, motion) =
                (self.choose_voter(), self.cluster.build_motion(MotionAction::ResetTime { from_ms, to_ms }));
            self.cluster.submit_item(node, Item::Motion(motion));
        }
        Ok(())
    }

    /// Lets a proof race with the replacement of its key, and sometimes with the claim that the key was stolen.
    pub(super) fn replace_guilty_key(&mut self) -> Result<(), Violation> {
        let Some(index) = self.choose_accused().filter(|&index| self.has_spare_voting_key(index)) else {
            return Ok(());
        };
        let Some(voting_key) = self.cluster.find_next_voting_key(index) else { return Ok(()) };
        let (bank, proof) = (get_bank(index), self.cluster.build_proof(index));
        // The accused may be a bank whose admission has not committed.
        let Some(member) = self.cluster.checker.model.members.get(&bank) else { return Ok(()) };
        let key = member.voting_key.key;
        if self.draw_bool(0.3) {
            self.submit_motion(MotionAction::DeclareKeyStolen {
                bank,
                key,
                replacement: Some(Box::new(voting_key)),
            });
        } else {
            self.submit_motion(MotionAction::ReplaceVotingKey { bank, voting_key });
        }
        let delay_us = self.choose(&[0, 10_000, 100_000]);
        self.cluster.run_for(delay_us)?;
        if self.draw_bool(0.3) {
            self.submit_motion(MotionAction::DeclareKeyStolen { bank, key, replacement: None });
        }
        self.send_evidence(proof);
        Ok(())
    }
}
