//! When a batch can be ordered, and its result.

use std::ops::Range;

use meridel_types::{
    BankId, BatchResult, CancellationKey, DAY_MS, Outcome, PublicKey, SignedBatch, compute_delegation_digest,
    find_whole_number,
};

use crate::{BatchSignature, Event, Findings, Key, KeyUse, Reference, keys::UseKind, require};

pub fn get_day(time_ms: u64) -> u32 {
    (time_ms / DAY_MS) as u32
}

fn get_window_days(batch: &SignedBatch) -> Range<u32> {
    let day = u32::from(batch.date.0);
    day.saturating_sub(1)..day + 6
}

fn is_authorized(batch: &SignedBatch, payment_key: PublicKey) -> bool {
    let delegation = batch.withdrawal.as_ref().and_then(|withdrawal| withdrawal.delegation.as_deref());
    let signer = delegation.map_or(payment_key, |delegation| delegation.key);
    signer.verify(&batch.compute_signing_digest(), batch.get_signature())
        && delegation.is_none_or(|delegation| {
            let digest =
                compute_delegation_digest(batch.chain_id, batch.debtor, signer, delegation.last_date);
            batch.transfers.is_empty() && payment_key.verify(&digest, &delegation.signature)
        })
}

impl Reference {
    pub(crate) fn check_batch(
        &self,
        batch: &SignedBatch,
        time_ms: u64,
        signature: BatchSignature,
        findings: &mut Findings,
    ) {
        let (position, debtor, day) = (self.size, batch.debtor, get_day(time_ms));
        let rule_set = self.get_rule_set();
        let is_well_formed = batch.chain_id == self.chain_id
            && batch.validate().is_ok()
            && (rule_set.has_cancellations
                || (batch.cancellation.is_none() && batch.utc_offset_minutes.is_none()))
            && (rule_set.has_queue
                || (batch.queue.is_none() && batch.trade.is_none() && batch.cancelled_position.is_none()))
            && (rule_set.has_messages || batch.message.is_none())
            && (rule_set.has_streaks || (batch.signer.is_none() && batch.not_after_ms.is_none()))
            && (rule_set.has_sender_state
                || (batch.transaction_ids.is_none()
                    && batch.withdrawal.is_none()
                    && batch.chain_link.is_none()))
            && (rule_set.has_order_conditions
                || (batch.predecessor.is_none()
                    && batch.not_before_ms.is_none()
                    && batch.history_check.is_none()));
        require!(findings, is_well_formed, Admission, "the batch at position {position} is malformed");
        require!(
            findings,
            get_window_days(batch).contains(&day),
            LedgerTime,
            "the batch at position {position} is ordered on day {day}, but its date is day {}",
            batch.date.0
        );
        let min_size = self.reset_size.max(self.min_check_sizes.get(&debtor).copied().unwrap_or(0));
        let is_checked = batch
            .history_check
            .is_none_or(|check| u32::from(check.date.0) == day && check.ledger_size >= min_size);
        require!(
            findings,
            is_checked,
            LedgerTime,
            "the batch at position {position} has a stale history check"
        );
        let is_signed = self.members.get(&debtor).is_some_and(|member| {
            signature == BatchSignature::Skip || is_authorized(batch, member.payment_key.key)
        });
        require!(findings, is_signed, Admission, "{debtor} did not sign the batch at position {position}");
    }

    /// Returns true if another journal of the debtor has a batch that the UETR check did not see.
    fn has_stale_check(&self, batch: &SignedBatch) -> bool {
        let Some(check) = batch.uetr_check else { return false };
        self.journal_positions.iter().any(|(&(bank, journal_id), &position): (&(BankId, u32), &u64)| {
            bank == batch.debtor && journal_id != check.journal_id && position >= check.ledger_size
        })
    }

    pub(crate) fn apply_batch(
        &mut self,
        batch: &SignedBatch,
        result: &BatchResult,
        signature: BatchSignature,
        findings: &mut Findings,
    ) {
        let position = self.size;
        require!(findings, !self.is_halted(), Halt, "position {position} holds a batch during a halt");
        require!(
            findings,
            !self.is_closing(),
            Epoch,
            "the batch at position {position} follows a closing entry"
        );
        self.check_batch(batch, self.time_ms, signature, findings);
        if let Some(withdrawal) = &batch.withdrawal {
            let min_size = self.min_check_sizes.entry(batch.debtor).or_default();
            *min_size = withdrawal.min_ledger_size.clamp(*min_size, position + 1);
        }
        let is_conflict = *result == BatchResult::Conflict;
        let (day, end_day) = (get_day(self.time_ms), get_window_days(batch).end);
        let uses = [
            (Key::from_hash(batch.get_content_hash()), UseKind::Item),
            (
                Key::from_batch_id(batch.debtor, &batch.batch_id),
                UseKind::BatchId { is_conflict, day, end_day },
            ),
        ];
        findings.key_uses.extend(uses.map(|(key, kind)| KeyUse { key, position, kind }));
        if self.get_rule_set().checks_uetrs {
            self.apply_conditions(batch, result, findings);
        } else {
            self.apply_uetr_check(batch, findings);
        }
        require!(
            findings,
            is_conflict || !self.is_cancelled(batch),
            Admission,
            "position {position} holds a cancelled batch"
        );
        let expected = if is_conflict {
            findings.events.push(Event::BatchConflict);
            BatchResult::Conflict
        } else if self.time_ms > batch.expires_at_ms {
            findings.events.push(Event::BatchExpired);
            BatchResult::Expired
        } else {
            findings.record_if(batch.message.is_some(), Event::MessageDelivered);
            for cancelled in batch.cancellation.iter().flat_map(|cancellation| &cancellation.batches) {
                self.cancelled_batches.entry((batch.debtor, cancelled.key)).or_default().push(*cancelled);
                findings.events.push(Event::BatchCancelled);
            }
            if let Some(batch_position) = batch.cancelled_position {
                self.state.queue.mark_transfers(Outcome::Cancelled, |queued| {
                    (queued.debtor, queued.batch_position) == (batch.debtor, batch_position)
                });
            }
            BatchResult::Executed(self.execute_transfers(batch, result, findings))
        };
        require!(
            findings,
            *result == expected,
            Outcome,
            "position {position} has {:.200}, expected {:.200}",
            format!("{result:?}"),
            format!("{expected:?}")
        );
    }

    /// Returns true if `batch` can be ordered only as a conflict, because its debtor has cancelled it.
    pub fn is_cancelled(&self, batch: &SignedBatch) -> bool {
        !self.cancelled_batches.is_empty()
            && batch.history_check.is_none()
            && !batch.transfers.is_empty()
            && CancellationKey::list_matching(batch)
                .into_iter()
                .filter_map(|key| self.cancelled_batches.get(&(batch.debtor, key)))
                .flatten()
                .any(|record| record.first_date <= batch.date && batch.date <= record.last_date)
    }

    pub fn is_allowance_used_up(&self, bank: BankId, time_ms: u64) -> bool {
        self.get_rule_set().has_policy && self.allowances.is_used_up(bank, time_ms)
    }

    fn apply_conditions(&mut self, batch: &SignedBatch, result: &BatchResult, findings: &mut Findings) {
        let (position, debtor, time_ms) = (self.size, batch.debtor, self.time_ms);
        let is_limited = self.get_rule_set().limits_delegated_bytes
            && batch.withdrawal.as_ref().is_some_and(|withdrawal| withdrawal.delegation.is_some());
        let is_allowed = !(self.is_allowance_used_up(debtor, time_ms)
            || (is_limited && self.allowances.is_half_used(debtor, time_ms)));
        require!(findings, is_allowed, Admission, "position {position} exceeds the allowance of {debtor}");
        self.allowances.charge_batch(batch, result, time_ms);
        findings.record_if(self.is_allowance_used_up(debtor, time_ms), Event::AllowanceUsedUp);
        let is_due = batch.not_before_ms.is_none_or(|not_before_ms| not_before_ms <= time_ms);
        require!(findings, is_due, LedgerTime, "position {position} is ordered before its not_before_ms");
        let is_timely = batch.not_after_ms.is_none_or(|not_after_ms| time_ms <= not_after_ms);
        require!(findings, is_timely, LedgerTime, "position {position} is ordered after its not_after_ms");
        let (signer_id, rule_set) = (batch.signer.map(|signer| signer.id), self.get_rule_set());
        let (last_id, start, end) = self.streaks.entry(debtor).or_default();
        if *last_id != signer_id {
            (*last_id, *start) = (signer_id, *end);
        }
        if rule_set.has_streaks {
            *end = position + 1;
        }
        let is_in_streak = batch.history_check.is_some_and(|check| *start <= check.ledger_size);
        require!(
            findings,
            is_in_streak || batch.signer.is_none_or(|signer| !signer.requires_streak),
            Admission,
            "position {position} requires a streak that has ended"
        );
        self.use_transaction_ids(batch, result, is_in_streak && signer_id.is_some(), findings);
        if *result != BatchResult::Conflict {
            self.use_number(batch, findings);
        }
        if let Some(link) = batch.chain_link {
            let last_number = self.last_link_numbers.insert((debtor, link.is_urgent), link.number);
            let is_linked =
                link.min_previous.is_none() || (link.min_previous..Some(link.number)).contains(&last_number);
            require!(
                findings,
                is_linked,
                Admission,
                "position {position} does not follow its chain's last link"
            );
        }
        if self.get_rule_set().has_sender_state
            && batch.history_check.is_none()
            && *result != BatchResult::Conflict
        {
            let is_reopened = get_window_days(batch).end <= self.max_reset_day;
            let has_withdrawn = self.min_check_sizes.get(&debtor).is_some_and(|&size| size > 0);
            let batch_ids = [
                is_reopened.then(|| batch.compute_late_refusal_id()),
                has_withdrawn.then(|| batch.compute_withdrawal_id()),
            ];
            findings.key_uses.extend(batch_ids.iter().flatten().map(|batch_id| KeyUse {
                key: Key::from_batch_id(debtor, batch_id),
                position,
                kind: UseKind::Unrefused { day: get_day(time_ms) },
            }));
        }
        findings.key_uses.extend(batch.predecessor.as_deref().map(|batch_id| KeyUse {
            key: Key::from_batch_id(debtor, batch_id),
            position,
            kind: UseKind::Predecessor { day: get_day(time_ms) },
        }));
    }

    fn use_number(&self, batch: &SignedBatch, findings: &mut Findings) {
        let Some(digits) =
            find_whole_number(&batch.batch_id).filter(|_| self.get_rule_set().checks_id_spellings)
        else {
            return;
        };
        let (key, position, day) = (Key::from_number(batch.debtor, digits), self.size, get_day(self.time_ms));
        if let Some(ledger_size) = batch.history_check.map(|check| check.ledger_size) {
            require!(
                findings,
                ledger_size >= self.version_5_position,
                Admission,
                "position {position} has a numeric id and a history check from before rules 5"
            );
            findings.key_uses.push(KeyUse {
                key,
                position,
                kind: UseKind::CheckedNumber { ledger_size, day },
            });
        }
        findings.key_uses.push(KeyUse { key, position, kind: UseKind::Number { day } });
    }

    fn use_transaction_ids(
        &self,
        batch: &SignedBatch,
        result: &BatchResult,
        is_in_streak: bool,
        findings: &mut Findings,
    ) {
        let Some(ids) = batch.transaction_ids.as_ref().filter(|_| self.get_rule_set().has_streaks) else {
            return;
        };
        let (position, day) = (self.size, get_day(self.time_ms));
        for (transfer, digest) in std::iter::zip(&batch.transfers, &ids.digests) {
            let Some(digest) = *digest else { continue };
            let has_own_uetr = transfer.uetr.is_some_and(|uetr| !uetr.is_derived());
            let mut add_use = |has_own_uetr, kind| {
                let key = Key::from_transaction(batch.debtor, digest, has_own_uetr);
                findings.key_uses.push(KeyUse { key, position, kind });
            };
            if let Some(check) = batch.history_check.filter(|_| !is_in_streak) {
                let kind = UseKind::CheckedTransaction { ledger_size: check.ledger_size, day };
                add_use(false, kind);
                if !has_own_uetr {
                    add_use(true, kind);
                }
            }
            if batch.signer.is_some() && matches!(result, BatchResult::Executed(_)) {
                add_use(has_own_uetr, UseKind::Transaction { day });
            }
        }
    }

    fn apply_uetr_check(&mut self, batch: &SignedBatch, findings: &mut Findings) {
        let (Some(check), position) = (batch.uetr_check, self.size) else { return };
        require!(
            findings,
            !self.has_stale_check(batch),
            Admission,
            "position {position} has a stale UETR check"
        );
        self.journal_positions.insert((batch.debtor, check.journal_id), position);
    }
}
