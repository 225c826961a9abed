//! The transfers that wait: when one does, and what marks it.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashSet;
use meridel_types::{BankId, DAY_MS, Outcome, Priority, QueuedTransfer, SignedBatch, Transfer, Uetr};

use crate::{Event, Findings, Reference};

const MAX_BANK_COUNT: usize = 512;
const MAX_LEDGER_COUNT: usize = 16_384;
const MAX_AMOUNT: u64 = 10u64.pow(14);

/// Clones are cheap, since a caller may keep the state at each ledger size.
#[derive(Clone, Debug, Default)]
pub struct Queue {
    /// By debtor, in ledger order.
    transfers: Arc<BTreeMap<BankId, Vec<QueuedTransfer>>>,
    uetrs: Arc<HashSet<(BankId, Uetr)>>,
}

impl Queue {
    pub fn count_transfers(&self) -> usize {
        self.transfers.values().map(Vec::len).sum()
    }

    fn get_transfers(&self, debtor: BankId) -> &[QueuedTransfer] {
        self.transfers.get(&debtor).map_or(&[], Vec::as_slice)
    }

    /// Returns the transfers of all banks, in ledger order.
    pub fn list_all(&self) -> Vec<&QueuedTransfer> {
        let mut transfers = Vec::from_iter(self.transfers.values().flatten());
        transfers.sort_by_key(|queued| (queued.batch_position, queued.transfer_index));
        transfers
    }

    /// Returns the transfers of `debtor` in the order of a read.
    pub fn list_transfers(&self, debtor: BankId) -> Vec<QueuedTransfer> {
        let (legs, mut transfers): (Vec<_>, Vec<_>) =
            self.get_transfers(debtor).iter().cloned().partition(|queued| queued.trade.is_some());
        transfers.sort_by_key(|queued| (queued.transfer.currency, queued.priority != Priority::Urgent));
        [transfers, legs].concat()
    }

    pub(crate) fn has_uetr(&self, debtor: BankId, uetr: Uetr) -> bool {
        self.uetrs.contains(&(debtor, uetr))
    }

    /// Gives `outcome` to each selected transfer that has no mark yet.
    pub(crate) fn mark_transfers(&mut self, outcome: Outcome, is_selected: impl Fn(&QueuedTransfer) -> bool) {
        for queued in Arc::make_mut(&mut self.transfers).values_mut().flatten() {
            if queued.outcome == Outcome::Queued && is_selected(queued) {
                queued.outcome = outcome;
            }
        }
    }

    /// Returns false if the transfer does not wait.
    pub(crate) fn remove_transfer(&mut self, ended: &QueuedTransfer) -> bool {
        let transfers = Arc::make_mut(&mut self.transfers).entry(ended.debtor).or_default();
        let get_key = |queued: &QueuedTransfer| (queued.batch_position, queued.transfer_index);
        let Ok(index) = transfers.binary_search_by_key(&get_key(ended), get_key) else { return false };
        if let Some(uetr) = transfers.remove(index).transfer.uetr {
            Arc::make_mut(&mut self.uetrs).remove(&(ended.debtor, uetr));
        }
        true
    }
}

impl Reference {
    /// `outcome` is what `transfer` would get in a batch that cannot wait.
    pub(crate) fn must_wait(&self, batch: &SignedBatch, transfer: &Transfer, outcome: Outcome) -> bool {
        let is_ahead = |other: &QueuedTransfer| {
            other.trade.is_none()
                && other.transfer.currency == transfer.currency
                && (other.priority == Priority::Urgent || batch.queue == Some(Priority::Normal))
        };
        (batch.queue.is_some() || batch.trade.is_some())
            && transfer.creditor != batch.debtor
            && match outcome {
                Outcome::Settled => {
                    batch.trade.is_some() || self.state.queue.get_transfers(batch.debtor).iter().any(is_ahead)
                }
                Outcome::InsufficientFunds => self.state.accounts.can_receive(
                    transfer.creditor,
                    transfer.currency,
                    transfer.amount.into(),
                ),
                _ => false,
            }
    }

    /// Returns true if `debtor` has used its reserve, and what the ledger has left is that of other members.
    fn is_remaining_capacity_reserved(&self, debtor: BankId) -> bool {
        let (queue, member_count) = (&self.state.queue, self.members.len());
        let reserve = (8_192 / member_count).clamp(1, 16);
        let excess_counts = queue.transfers.values().map(|transfers| transfers.len().saturating_sub(reserve));
        self.get_rule_set().reserves_queue_capacity
            && queue.get_transfers(debtor).len() >= reserve
            && member_count * reserve + excess_counts.sum::<usize>() >= MAX_LEDGER_COUNT
    }

    pub(crate) fn queue_transfer(
        &mut self,
        batch: &SignedBatch,
        index: usize,
        findings: &mut Findings,
    ) -> Outcome {
        let is_reserved = self.is_remaining_capacity_reserved(batch.debtor);
        let (queue, debtor, transfer) = (&mut self.state.queue, batch.debtor, &batch.transfers[index]);
        if queue.get_transfers(debtor).len() == MAX_BANK_COUNT
            || queue.count_transfers() == MAX_LEDGER_COUNT
            || is_reserved
            || transfer.amount > MAX_AMOUNT
        {
            findings.events.push(Event::QueueFull);
            return Outcome::QueueFull;
        }
        Arc::make_mut(&mut queue.uetrs).extend(transfer.uetr.map(|uetr| (debtor, uetr)));
        Arc::make_mut(&mut queue.transfers).entry(debtor).or_default().push(QueuedTransfer {
            debtor,
            batch_id: batch.batch_id.clone(),
            date: batch.date,
            utc_offset_minutes: batch.utc_offset_minutes,
            batch_position: self.size,
            transfer_index: index as u16,
            has_message: batch.message.is_some() && batch.transfers[0].creditor == transfer.creditor,
            transfer: transfer.clone(),
            priority: batch.queue.unwrap_or(Priority::Normal),
            expires_at_ms: batch.expires_at_ms.min((u64::from(batch.date.0) + 6) * DAY_MS - 1),
            trade: batch.trade.clone(),
            outcome: Outcome::Queued,
        });
        findings.events.push(Event::TransferQueued);
        Outcome::Queued
    }
}
