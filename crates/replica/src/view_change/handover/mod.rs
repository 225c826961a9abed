//! Decides which requests may end a view that works.
//!
//! A restarted voter needs a new view before it votes, and a voter that the leader delays needs a new
//! leader. Nobody can check either claim, so each voter has a budget. It takes the leader's grant, or
//! those of 2f + 1 voters, to end a view. So every node learns whom to charge, whichever nodes the
//! requester asked. A faulty leader can name any requester, so its word alone only keeps later leaders
//! from granting by themselves: f liars cannot touch the budget with which a voter gets 2f + 1 grants.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridel_types::BankId;

use crate::peers::rate_limit::RateLimit;

const BURST_TOKENS: u64 = 16;
const TERMS_PER_TOKEN: u64 = 2;
/// A handover under load delays many batches, and one on a quiet ledger costs a single token.
const BUSY_TOKENS: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grant {
    pub requester: BankId,
    pub through_view: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ViewSummary {
    pub number: u64,
    pub leader: BankId,
    pub is_leading: bool,
    pub fault_bound: usize,
    pub term_us: u64,
    /// The view has committed, and its leader has had the time to order the waiting work.
    pub has_min_term_elapsed: bool,
    pub is_busy: bool,
}

impl ViewSummary {
    fn compute_cost_us(&self) -> u64 {
        TERMS_PER_TOKEN * self.term_us * if self.is_busy { BUSY_TOKENS } else { 1 }
    }

    fn compute_burst_us(&self) -> u64 {
        TERMS_PER_TOKEN * self.term_us * BURST_TOKENS
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Budget {
    /// Pays for the handovers that more than f voters have granted, and thus a correct one.
    confirmed: RateLimit,
    /// Also pays for those that only the leader has granted. It can owe a second burst, so that a requester
    /// who uses both ways gets no higher rate.
    total: RateLimit,
}

#[derive(Debug, Default)]
pub(crate) struct Handovers {
    /// The last view that each voter wants to leave.
    requests: BTreeMap<BankId, u64>,
    /// The newest grant of each voter.
    grants: BTreeMap<BankId, Grant>,
    own_grant: Option<Grant>,
    /// The last view to leave, once that is settled.
    agreed_view: Option<u64>,
    /// The last view that each requester has paid for.
    paid_views: BTreeMap<BankId, u64>,
    budgets: BTreeMap<BankId, Budget>,
}

impl Handovers {
    pub fn record_request(&mut self, voter: BankId, through_view: u64) {
        self.requests.insert(voter, through_view);
    }

    pub fn record_grant(&mut self, voter: BankId, grant: Grant) {
        self.grants.insert(voter, grant);
    }

    fn count_grants(&self, grant: &Grant) -> usize {
        self.grants.values().filter(|other| *other == grant).count()
    }

    /// Returns the request that this node supports. All voters prefer the same one.
    pub fn decide_grant(&mut self, view: &ViewSummary, now_us: u64) -> Option<Grant> {
        self.requests.retain(|_, through_view| *through_view >= view.number);
        let is_paid = |grant: &Grant| self.paid_views.get(&grant.requester) >= Some(&grant.through_view);
        let can_pay = |grant: &Grant| {
            let budget = self.budgets.get(&grant.requester).copied().unwrap_or_default();
            let needs_total = view.is_leading && self.count_grants(grant) < 2 * view.fault_bound;
            let limit = if needs_total { budget.total } else { budget.confirmed };
            view.has_min_term_elapsed
                && limit.can_pay(now_us, view.compute_cost_us(), view.compute_burst_us())
        };
        let requests =
            self.requests.iter().map(|(&requester, &through_view)| Grant { requester, through_view });
        let open_grant = self.own_grant.filter(|grant| grant.through_view >= view.number);
        let candidates = requests.filter(|grant| is_paid(grant) || can_pay(grant)).chain(open_grant);
        self.own_grant = candidates.max_by_key(|grant| (grant.through_view, grant.requester));
        self.own_grant
    }

    /// Returns the last view that this node must complain about. More than f requests include a true one.
    pub fn find_agreed_view(&mut self, view: &ViewSummary) -> Option<u64> {
        self.grants.retain(|_, grant| grant.through_view >= view.number);
        let requested =
            self.requests.values().copied().max().filter(|_| self.requests.len() > view.fault_bound);
        let granted = self.own_grant.filter(|grant| self.count_grants(grant) > 2 * view.fault_bound);
        let views = [self.agreed_view, requested, granted.map(|grant| grant.through_view)];
        self.agreed_view =
            views.into_iter().flatten().max().filter(|agreed_view| *agreed_view >= view.number);
        self.agreed_view
    }

    /// Charges the requesters for whom `view` has ended.
    pub fn end_view(&mut self, view: &ViewSummary, now_us: u64) {
        let is_free = self.requests.len() > view.fault_bound;
        let is_granted = |(voter, grant): &(&BankId, &Grant)| {
            grant.through_view >= view.number
                && (**voter == view.leader || self.count_grants(grant) > view.fault_bound)
        };
        let mut grants = Vec::from_iter(self.grants.iter().filter(is_granted).map(|(_, grant)| *grant));
        // A requester pays once, and the leader's grant must not stand in for a confirmed one.
        grants.sort_by_key(|grant| self.count_grants(grant) <= view.fault_bound);
        for grant in grants {
            if self.paid_views.get(&grant.requester) < Some(&view.number) {
                self.paid_views.insert(grant.requester, grant.through_view.min(view.number + 1));
                let cost_us = if is_free { 0 } else { view.compute_cost_us() };
                let confirmed_us = if self.count_grants(&grant) > view.fault_bound { cost_us } else { 0 };
                let budget = self.budgets.entry(grant.requester).or_default();
                budget.confirmed.pay(now_us, confirmed_us, view.compute_burst_us());
                budget.total.pay(now_us, cost_us, 2 * view.compute_burst_us());
            }
        }
        // This node may lead next, and its grant as a follower must not end that view unpaid.
        self.own_grant = None;
    }

    /// Views start at 0 again. The budgets stay.
    pub fn start_epoch(&mut self) {
        *self = Self { budgets: std::mem::take(&mut self.budgets), ..Self::default() };
    }
}
