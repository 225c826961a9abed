//! The three steps of a resolution: marks and expiry, the pairs of legs, and offsetting.

use std::{collections::BTreeMap, sync::Arc};

use meridel_types::{Currency, Outcome, QueuedTransfer};

use super::{
    Queues,
    offsetting::{AccountQueue, Buffers, offset_queues},
    pairing::list_pairs,
    queues::{Activity, Endings},
    wake_conditions::WakeConditions,
};
use crate::accounts::Accounts;

impl Queues {
    /// Returns false if a resolution certainly ends nothing.
    #[inline]
    pub fn needs_resolution(&self, accounts: &Accounts, time_ms: u64) -> bool {
        !self.is_empty()
            && match &self.activity {
                Activity::Idle(conditions) => conditions.has_met_condition(accounts, time_ms),
                Activity::Resolved | Activity::Due => true,
            }
    }

    /// Ends what can end at `time_ms`, and returns it in ledger order. `reset_position` is the ledger's size at the last
    /// reset of time, or 0.
    pub fn resolve_transfers(
        &mut self,
        accounts: &mut Arc<Accounts>,
        time_ms: u64,
        reset_position: u64,
    ) -> Vec<QueuedTransfer> {
        let mut ended = Vec::new();
        let (unpaid, first_expiry_ms) = self.find_unpaid_transfers(time_ms, reset_position);
        self.end_transfers(unpaid, &mut ended);
        let (mut settled, mut conditions) = (Endings::new(), WakeConditions::new(first_expiry_ms));
        let pair_count = self.settle_pairs(accounts, &mut settled, &mut conditions);
        let has_unfunded_pair = 2 * pair_count > settled.values().map(Vec::len).sum();
        self.settle_prefixes(accounts, &mut settled, &mut conditions);
        let activity = match (settled.is_empty(), has_unfunded_pair) {
            (true, _) => Activity::Idle(Arc::new(conditions)),
            (false, true) => Activity::Due,
            (false, false) => Activity::Resolved,
        };
        self.end_transfers(settled, &mut ended);
        self.activity = activity;
        ended.sort_by_cached_key(|queued| (queued.batch_position, queued.transfer_index));
        ended
    }

    /// Returns the marked and the expired transfers, and the least `expires_at_ms` of the others.
    fn find_unpaid_transfers(&self, time_ms: u64, reset_position: u64) -> (Endings, u64) {
        let (mut endings, mut first_expiry_ms) = (Endings::new(), u64::MAX);
        for (debtor, queue) in self.list_queues() {
            for (index, waiting) in queue.get_transfers().iter().enumerate() {
                let has_expired = time_ms > waiting.expires_at_ms || waiting.batch_position < reset_position;
                match waiting.mark.or(has_expired.then_some(Outcome::Expired)) {
                    Some(outcome) => endings.entry(debtor).or_default().push((index, outcome)),
                    None => first_expiry_ms = first_expiry_ms.min(waiting.expires_at_ms),
                }
            }
        }
        (endings, first_expiry_ms)
    }

    /// Returns the number of pairs, settled or not. The two legs of one touch four different accounts.
    fn settle_pairs(
        &self,
        accounts: &mut Arc<Accounts>,
        settled: &mut Endings,
        conditions: &mut WakeConditions,
    ) -> usize {
        let pairs = list_pairs(self);
        for pair in &pairs {
            let unfunded = pair.iter().find(|leg| {
                accounts.find_funds(leg.debtor, leg.waiting.currency) < Some(leg.waiting.amount.into())
            });
            if let Some(leg) = unfunded {
                conditions.wake_at_funds(leg.debtor, leg.waiting.currency, leg.waiting.amount.into());
            } else if pair.iter().all(|leg| {
                accounts.can_change_balance(
                    leg.waiting.get_creditor(),
                    leg.waiting.currency,
                    leg.waiting.amount,
                )
            }) {
                for leg in pair {
                    let (accounts, waiting) = (Arc::make_mut(accounts), leg.waiting);
                    accounts.open_account(leg.debtor, waiting.currency).balance -= waiting.amount;
                    accounts.open_account(waiting.get_creditor(), waiting.currency).balance += waiting.amount;
                    settled.entry(leg.debtor).or_default().push((leg.index, Outcome::Settled));
                }
            } else {
                conditions.record_overflow();
            }
        }
        pairs.len()
    }

    fn settle_prefixes(
        &self,
        accounts: &mut Arc<Accounts>,
        settled: &mut Endings,
        conditions: &mut WakeConditions,
    ) {
        // Each account's queue, and its start index in the debtor's list.
        let mut by_currency = BTreeMap::<Currency, (Vec<AccountQueue>, Vec<usize>)>::new();
        for (debtor, queue) in self.list_queues() {
            for (start, transfers) in queue.list_account_queues() {
                let currency = transfers[0].currency;
                let funds = accounts.find_funds(debtor, currency).expect("no account is ever closed");
                let (queues, starts) = by_currency.entry(currency).or_default();
                queues.push(AccountQueue::new(debtor, funds, transfers));
                starts.push(start);
            }
        }
        let mut buffers = Buffers::new(accounts.get_members().get_length());
        for (currency, (mut queues, starts)) in by_currency {
            let changes = offset_queues(&mut queues, &mut buffers);
            if !changes.iter().all(|&(member, change)| accounts.can_change_balance(member, currency, change))
            {
                conditions.record_overflow();
                continue;
            }
            for (member, change) in changes {
                Arc::make_mut(accounts).open_account(member, currency).balance += change;
            }
            for (queue, start) in std::iter::zip(queues, starts) {
                if queue.transfers.is_empty() {
                    conditions.wake_at_funds(queue.debtor, currency, queue.funds + queue.min_deficit);
                } else {
                    let indexes = start..start + queue.transfers.len();
                    settled
                        .entry(queue.debtor)
                        .or_default()
                        .extend(indexes.map(|index| (index, Outcome::Settled)));
                }
            }
        }
    }
}
