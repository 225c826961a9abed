//! The outcomes of a batch's transfers.

use foldhash::HashSet;
use meridel_types::{BatchResult, Outcome, SignedBatch};

use crate::{Event, Findings, Key, KeyUse, Reference, State, get_day, keys::UseKind};

impl Reference {
    /// Takes from `recorded` which UETRs earlier entries have settled. The key uses check that.
    pub(crate) fn execute_transfers(
        &mut self,
        batch: &SignedBatch,
        recorded: &BatchResult,
        findings: &mut Findings,
    ) -> Vec<Outcome> {
        let rule_set = self.get_rule_set();
        let is_checked = rule_set.checks_uetrs;
        let is_recorded_duplicate = |index: usize| matches!(recorded, BatchResult::Executed(outcomes) if outcomes.get(index) == Some(&Outcome::DuplicateUetr));
        // Only a UETR's first transfer in the batch shows whether an earlier entry has taken it.
        let mut seen_uetrs = HashSet::default();
        let is_checked_copy = rule_set.rejects_repeated_messages
            && batch.history_check.is_some()
            && batch.transfers.iter().enumerate().any(|(index, transfer)| {
                transfer.uetr.is_some_and(|uetr| {
                    seen_uetrs.insert(uetr)
                        && (is_recorded_duplicate(index) || self.state.queue.has_uetr(batch.debtor, uetr))
                })
            });
        let (mut outcomes, mut settled_uetrs) =
            (Vec::with_capacity(batch.transfers.len()), HashSet::default());
        for (index, transfer) in batch.transfers.iter().enumerate() {
            let State { accounts, restrictions, queue, .. } = &self.state;
            let mut outcome = match transfer.uetr.filter(|_| is_checked) {
                Some(uetr) if settled_uetrs.contains(&uetr) => Outcome::RepeatedUetr,
                Some(_) if is_recorded_duplicate(index) => Outcome::DuplicateUetr,
                Some(uetr) if queue.has_uetr(batch.debtor, uetr) => Outcome::WaitingUetr,
                _ => restrictions.find_outcome(batch.debtor, transfer.creditor).unwrap_or_else(|| {
                    accounts.decide_transfer(batch.debtor, transfer, |bank| self.members.contains_key(&bank))
                }),
            };
            if self.must_wait(batch, transfer, outcome) {
                outcome = if is_checked_copy {
                    Outcome::AtomicBatchRejected
                } else {
                    self.queue_transfer(batch, index, findings)
                };
            }
            outcomes.push(outcome);
            if outcome == Outcome::Settled {
                self.state.accounts.move_amount(batch.debtor, transfer.creditor, transfer);
                settled_uetrs.extend(transfer.uetr);
            }
        }
        let has_rejection = outcomes.iter().any(|outcome| *outcome != Outcome::Settled);
        findings.events.push(if has_rejection { Event::TransferRejected } else { Event::TransferSettled });
        let (is_reverted, day) = (is_checked_copy || (batch.atomic && has_rejection), get_day(self.time_ms));
        for (transfer, outcome) in std::iter::zip(&batch.transfers, &mut outcomes) {
            if is_reverted && *outcome == Outcome::Settled {
                self.state.accounts.move_amount(transfer.creditor, batch.debtor, transfer);
                findings.events.push(Event::AtomicBatchRejected);
                *outcome = Outcome::AtomicBatchRejected;
            }
            let Some(uetr) = transfer.uetr.filter(|_| is_checked || *outcome == Outcome::Settled) else {
                continue;
            };
            let kind = match *outcome {
                Outcome::Settled => UseKind::SettledUetr { is_checked, day },
                outcome => UseKind::UnsettledUetr { is_duplicate: outcome == Outcome::DuplicateUetr, day },
            };
            findings.key_uses.push(KeyUse {
                key: Key::from_uetr(batch.debtor, uetr),
                position: self.size,
                kind,
            });
            // The earlier transfer of this batch has moved money after all.
            if !is_reverted && *outcome == Outcome::RepeatedUetr {
                *outcome = Outcome::DuplicateUetr;
            }
            findings.record_if(*outcome == Outcome::DuplicateUetr, Event::DuplicateUetr);
            findings.record_if(*outcome == Outcome::WaitingUetr, Event::WaitingUetr);
            findings.record_if(*outcome == Outcome::RepeatedUetr, Event::RepeatedUetr);
        }
        outcomes
    }
}
