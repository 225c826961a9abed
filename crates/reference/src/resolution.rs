//! What a resolution must hold.

use std::collections::{BTreeMap, BTreeSet};

use meridel_types::{BankId, Currency, Outcome, Priority, QueuedTransfer};

use crate::{Accounts, Event, Findings, Key, KeyUse, Reference, State, get_day, keys::UseKind, require};

fn is_mirror_image(first: &QueuedTransfer, second: &QueuedTransfer) -> bool {
    [(first, second), (second, first)].iter().all(|(leg, other)| {
        leg.transfer.creditor == other.debtor
            && leg.trade.as_ref().zip(other.trade.as_ref()).is_some_and(|(terms, other_terms)| {
                terms.trade_id == other_terms.trade_id
                    && terms.receive_currency == other.transfer.currency
                    && terms.receive_amount == other.transfer.amount
            })
    })
}

/// Moves the amounts of the pairs that can settle, and returns their legs.
fn settle_pairs<'a>(
    accounts: &mut Accounts,
    waiting: &[&'a QueuedTransfer],
    findings: &mut Findings,
) -> Vec<&'a QueuedTransfer> {
    let (mut unpaired, mut settled) = (BTreeMap::<BankId, Vec<&QueuedTransfer>>::new(), Vec::new());
    for &leg in waiting.iter().filter(|queued| queued.trade.is_some()) {
        let candidates = unpaired.entry(leg.transfer.creditor).or_default();
        let Some(index) = candidates.iter().position(|earlier| is_mirror_image(earlier, leg)) else {
            unpaired.entry(leg.debtor).or_default().push(leg);
            continue;
        };
        let pair = [candidates.remove(index), leg];
        let can_settle = pair
            .iter()
            .all(|leg| accounts.decide_transfer(leg.debtor, &leg.transfer, |_| true) == Outcome::Settled);
        findings.events.push(if can_settle { Event::TradeSettled } else { Event::TradeUnfunded });
        for leg in pair.into_iter().filter(|_| can_settle) {
            accounts.move_amount(leg.debtor, leg.transfer.creditor, &leg.transfer);
            settled.push(leg);
        }
    }
    settled
}

/// Returns the longest prefixes of the queues in `currency` that settle together. Each round cuts every queue at
/// what its account could pay if all that is left were credited.
fn find_prefixes<'a>(
    accounts: &Accounts,
    waiting: &[&'a QueuedTransfer],
    currency: Currency,
) -> Vec<&'a QueuedTransfer> {
    let mut candidates = Vec::from_iter(
        waiting
            .iter()
            .copied()
            .filter(|queued| queued.trade.is_none() && queued.transfer.currency == currency),
    );
    candidates.sort_by_key(|queued| queued.priority != Priority::Urgent);
    loop {
        let (mut changes, count) = (BTreeMap::<BankId, i128>::new(), candidates.len());
        for queued in &candidates {
            *changes.entry(queued.transfer.creditor).or_default() += i128::from(queued.transfer.amount);
        }
        candidates.retain(|queued| {
            let change = changes.entry(queued.debtor).or_default();
            *change -= i128::from(queued.transfer.amount);
            accounts.get_funds(queued.debtor, currency) + *change >= 0
        });
        if candidates.len() == count {
            let fits = changes.iter().all(|(bank, change)| accounts.can_receive(*bank, currency, *change));
            return if fits { candidates } else { Vec::new() };
        }
    }
}

impl State {
    /// Returns what a resolution at `time_ms` ends, in ledger order. Time was last reset at `reset_size`.
    fn compute_resolution(
        &self,
        time_ms: u64,
        reset_size: u64,
        findings: &mut Findings,
    ) -> Vec<QueuedTransfer> {
        let end_transfer = |queued: &QueuedTransfer, outcome| QueuedTransfer { outcome, ..queued.clone() };
        let (mut ended, mut waiting) = (Vec::new(), Vec::new());
        for queued in self.queue.list_all() {
            if queued.outcome != Outcome::Queued {
                ended.push(queued.clone());
            } else if queued.expires_at_ms < time_ms || queued.batch_position < reset_size {
                findings.record_if(queued.expires_at_ms >= time_ms, Event::QueueExpiredByReset);
                ended.push(end_transfer(queued, Outcome::Expired));
            } else {
                waiting.push(queued);
            }
        }
        let mut accounts = self.accounts.clone();
        let mut settled = settle_pairs(&mut accounts, &waiting, findings);
        for currency in BTreeSet::from_iter(waiting.iter().map(|queued| queued.transfer.currency)) {
            let prefixes = find_prefixes(&accounts, &waiting, currency);
            let is_unfunded = |queued: &&QueuedTransfer| {
                accounts.get_funds(queued.debtor, currency) < queued.transfer.amount.into()
            };
            findings
                .record_if(!prefixes.is_empty() && prefixes.iter().all(is_unfunded), Event::GridlockResolved);
            settled.extend(prefixes);
        }
        ended.extend(settled.into_iter().map(|queued| end_transfer(queued, Outcome::Settled)));
        ended.sort_by_key(|queued| (queued.batch_position, queued.transfer_index));
        ended
    }

    /// Returns a transfer that a block with this state and `time_ms` has failed to end. The block must not be closing.
    /// After a resolution, a pair that it has funded waits for the next block.
    pub fn find_overdue_transfer(&self, time_ms: u64, follows_resolution: bool) -> Option<QueuedTransfer> {
        if !self.refused.is_empty() || self.queue.count_transfers() == 0 {
            return None;
        }
        let ended = self.compute_resolution(time_ms, 0, &mut Findings::default());
        let is_settled = |queued: &QueuedTransfer| queued.outcome == Outcome::Settled;
        let has_new_pair =
            follows_resolution && ended.iter().any(|queued| is_settled(queued) && queued.trade.is_some());
        ended.into_iter().find(|queued| !(has_new_pair && is_settled(queued)))
    }
}

impl Reference {
    pub(crate) fn apply_resolution(&mut self, recorded: &[QueuedTransfer], findings: &mut Findings) {
        let (position, day) = (self.size, get_day(self.time_ms));
        require!(findings, !self.is_halted(), Halt, "position {position} holds a resolution during a halt");
        require!(
            findings,
            !self.is_closing(),
            Epoch,
            "the resolution at position {position} follows a closing entry"
        );
        let expected = self.state.compute_resolution(self.time_ms, self.reset_size, findings);
        for queued in recorded {
            let QueuedTransfer { debtor, batch_position, transfer_index, transfer, .. } = queued;
            require!(
                findings,
                self.state.queue.remove_transfer(queued),
                ExactlyOnce,
                "position {position} ends transfer {transfer_index} of position {batch_position}, which does not wait"
            );
            findings.events.push(match queued.outcome {
                Outcome::Settled => Event::QueuedTransferSettled,
                Outcome::Cancelled | Outcome::KeyReplaced => Event::QueuedTransferCancelled,
                Outcome::DebtorFrozen => Event::QueuedTransferFrozen,
                Outcome::MemberSuspended => Event::QueuedTransferSuspended,
                _ => Event::QueuedTransferExpired,
            });
            if queued.outcome == Outcome::Settled {
                self.state.accounts.move_amount(*debtor, transfer.creditor, transfer);
                findings.key_uses.extend(transfer.uetr.map(|uetr| KeyUse {
                    key: Key::from_uetr(*debtor, uetr),
                    position,
                    kind: UseKind::SettledUetr { is_checked: true, day },
                }));
            }
        }
        let index = std::iter::zip(recorded, &expected).take_while(|(left, right)| left == right).count();
        require!(
            findings,
            recorded == expected && !recorded.is_empty(),
            Outcome,
            "the resolution at position {position} has {:?} at index {index}, expected {:?}",
            recorded.get(index),
            expected.get(index)
        );
    }
}
