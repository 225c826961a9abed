//! The waiting transfers of all members: their admission, their marks and their hashes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meridel_types::{
    Batch, KeyRole, MAX_BANK_WAITING_COUNT, MAX_WAITING_AMOUNT, MAX_WAITING_COUNT, MotionAction, Outcome,
    QueuedTransfer, Transfer, Uetr,
};

use super::{
    bank_queue::{BankQueue, Waiting},
    wake_conditions::WakeConditions,
};
use crate::{accounts::Accounts, state::Registry};

const MAX_RESERVED_COUNT: usize = 16;

/// What the next resolution can skip. It is no part of the certified state, and changes no result.
#[derive(Clone, Debug, Default)]
pub(super) enum Activity {
    /// The last resolution has left nothing to end, until ledger time or a balance changes.
    #[default]
    Resolved,
    /// A resolution may end a transfer even if neither changes.
    Due,
    /// No resolution ends a transfer until one of the conditions holds.
    Idle(Arc<WakeConditions>),
}

/// Members are named by their indexes. A block copies and hashes only the lists that it changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Queues {
    /// No list is empty.
    by_debtor: BTreeMap<usize, Arc<BankQueue>>,
    count: usize,
    /// By index: the number of lists that have a transfer at that index.
    occupied_counts: [usize; MAX_RESERVED_COUNT],
    /// The debtors whose `queue_hash` is outdated. There are none outside an `Execution`.
    unhashed_debtors: BTreeSet<usize>,
    pub(super) activity: Activity,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn is_resolution_due(&self) -> bool {
        !self.is_empty() && matches!(self.activity, Activity::Due)
    }

    /// Runs at an epoch boundary, where marks may be left and ledger time may have been reset.
    pub fn request_resolution(&mut self) {
        self.activity = Activity::Due;
    }

    pub(super) fn list_queues(&self) -> impl Iterator<Item = (usize, &BankQueue)> {
        self.by_debtor.iter().map(|(debtor, queue)| (*debtor, &**queue))
    }

    pub fn list_counts(&self) -> impl Iterator<Item = (usize, usize)> {
        self.list_queues().map(|(debtor, queue)| (debtor, queue.get_transfers().len()))
    }

    pub(super) fn find_queue(&self, debtor: usize) -> Option<&BankQueue> {
        self.by_debtor.get(&debtor).map(Arc::as_ref)
    }

    fn get_waiting(&self, debtor: usize) -> &[Waiting] {
        self.by_debtor.get(&debtor).map_or(&[], |queue| queue.get_transfers())
    }

    pub fn list_transfers(&self, debtor: usize) -> Vec<QueuedTransfer> {
        self.get_waiting(debtor).iter().map(|waiting| waiting.get_transfer().clone()).collect()
    }

    /// Returns true if a waiting transfer of `debtor` has any of `uetrs`.
    #[inline]
    pub fn has_any_uetr(&self, debtor: usize, mut uetrs: impl Iterator<Item = Uetr>) -> bool {
        self.by_debtor.get(&debtor).is_some_and(|queue| uetrs.any(|uetr| queue.has_uetr(uetr)))
    }

    /// Returns true if `transfer` of a `batch` that can wait passes every check but that of funds, and cannot settle now.
    pub fn must_wait(
        &self,
        accounts: &Accounts,
        batch: &Batch,
        transfer: &Transfer,
        [debtor, creditor]: [usize; 2],
    ) -> bool {
        let (currency, amount) = (transfer.currency, transfer.amount as i64);
        let is_behind =
            |queue: &Arc<BankQueue>| queue.has_transfer_ahead(currency, batch.queue.unwrap_or_default());
        debtor != creditor
            && accounts.can_change_balance(creditor, currency, amount)
            && accounts.find_funds(debtor, currency).is_some_and(|funds| {
                batch.trade.is_some()
                    || funds < amount.into()
                    || self.by_debtor.get(&debtor).is_some_and(is_behind)
            })
    }

    /// Returns true if `debtor` can add a transfer, beside the unused reserves of `reserving_count` members.
    fn has_capacity(&self, debtor: usize, reserving_count: usize) -> bool {
        let length = self.get_waiting(debtor).len();
        let reserve = (MAX_WAITING_COUNT / 2)
            .checked_div(reserving_count)
            .map_or(0, |share| share.clamp(1, MAX_RESERVED_COUNT));
        let unused_count = reserve * reserving_count - self.occupied_counts[..reserve].iter().sum::<usize>();
        length < MAX_BANK_WAITING_COUNT
            && self.count + if length < reserve { 0 } else { unused_count } < MAX_WAITING_COUNT
    }

    /// Queues a transfer of the `batch` at `batch_position`, if there is room. `reserving_count` is the number of
    /// members, or 0 under rules without reserves.
    pub fn admit_transfer(
        &mut self,
        batch: &Batch,
        batch_position: u64,
        transfer_index: usize,
        [debtor, creditor]: [usize; 2],
        reserving_count: usize,
    ) -> Outcome {
        let transfer = &batch.transfers[transfer_index];
        if !self.has_capacity(debtor, reserving_count) || transfer.amount > MAX_WAITING_AMOUNT {
            return Outcome::QueueFull;
        }
        let queued = QueuedTransfer {
            debtor: batch.debtor,
            batch_id: batch.batch_id.clone(),
            date: batch.date,
            utc_offset_minutes: batch.utc_offset_minutes,
            batch_position,
            transfer_index: transfer_index as u16,
            has_message: batch.find_message(transfer.creditor).is_some(),
            transfer: transfer.clone(),
            priority: batch.queue.unwrap_or_default(),
            expires_at_ms: batch.expires_at_ms.min(batch.get_window_ms().end - 1),
            trade: batch.trade.clone(),
            outcome: Outcome::Queued,
        };
        self.insert_transfer(debtor, Waiting::new(queued, creditor));
        Outcome::Queued
    }

    pub(super) fn insert_transfer(&mut self, debtor: usize, waiting: Waiting) {
        let length = self.get_waiting(debtor).len();
        self.occupied_counts.iter_mut().skip(length).take(1).for_each(|count| *count += 1);
        self.edit_queue(debtor).insert_transfer(waiting);
        self.count += 1;
    }

    fn edit_queue(&mut self, debtor: usize) -> &mut BankQueue {
        self.unhashed_debtors.insert(debtor);
        self.activity = Activity::Due;
        Arc::make_mut(self.by_debtor.entry(debtor).or_default())
    }

    /// A transfer keeps its first mark.
    fn mark_transfers(&mut self, debtor: usize, outcome: Outcome, is_selected: impl Fn(&Waiting) -> bool) {
        let transfers = self.get_waiting(debtor).iter().enumerate();
        let selected = transfers.filter(|(_, waiting)| waiting.mark.is_none() && is_selected(waiting));
        for index in Vec::from_iter(selected.map(|(index, _)| index)) {
            self.edit_queue(debtor).mark_transfer(index, outcome);
        }
    }

    pub fn cancel_batch(&mut self, debtor: usize, batch_position: u64) {
        self.mark_transfers(debtor, Outcome::Cancelled, |waiting| waiting.batch_position == batch_position);
    }

    pub fn record_applied_motion(&mut self, action: &MotionAction, registry: &Registry) {
        let get_index = |bank| registry.find_member_index(bank).expect("an applied motion names a member");
        match *action {
            MotionAction::ReplaceKey { bank, role: KeyRole::Payment, .. } => {
                self.mark_transfers(get_index(bank), Outcome::KeyReplaced, |_| true)
            }
            MotionAction::Freeze { bank } => {
                self.mark_transfers(get_index(bank), Outcome::DebtorFrozen, |_| true)
            }
            MotionAction::Suspend { bank } => {
                let member = get_index(bank);
                for debtor in Vec::from_iter(self.by_debtor.keys().copied()) {
                    self.mark_transfers(debtor, Outcome::MemberSuspended, |waiting| {
                        debtor == member || waiting.get_creditor() == member
                    });
                }
            }
            _ => {}
        }
    }

    /// Moves the transfers that `endings` names to `ended`.
    pub(super) fn end_transfers(&mut self, endings: Endings, ended: &mut Vec<QueuedTransfer>) {
        for (debtor, mut endings) in endings {
            endings.sort_unstable_by_key(|(index, _)| *index);
            self.edit_queue(debtor).end_transfers(&endings, ended);
            self.count -= endings.len();
            let length = self.get_waiting(debtor).len();
            self.occupied_counts.iter_mut().skip(length).take(endings.len()).for_each(|count| *count -= 1);
            if length == 0 {
                self.by_debtor.remove(&debtor);
            }
        }
    }

    pub fn has_outdated_hashes(&self) -> bool {
        !self.unhashed_debtors.is_empty()
    }

    /// Writes the hash of each changed list to its member's leaf, through which the state root covers it.
    pub fn update_hashes(&mut self, accounts: &mut Accounts) {
        for debtor in std::mem::take(&mut self.unhashed_debtors) {
            accounts
                .set_queue_hash(debtor, self.by_debtor.get(&debtor).and_then(|queue| queue.compute_hash()));
        }
    }
}

/// By debtor: indexes in its list, each with a final outcome.
pub(super) type Endings = BTreeMap<usize, Vec<(usize, Outcome)>>;
