//! Asks one node after another until one gives an answer that verifies.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meridel_types::{BankId, Error, ErrorCode};
use tokio::time::{Instant, sleep_until};

use crate::{Client, ClientError, NodeFailure, hedging::HedgeTimer, node::Node};

/// The time from a failure to the next attempt once every node has been tried. It keeps the
/// calls that wait through an outage from flooding the nodes that return.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What one call knows about one node.
struct NodeAttempts {
    index: usize,
    is_waiting: bool,
    failure: NodeFailure,
    failure_time: Instant,
}

/// The order of attempts within one call.
struct Schedule<'a> {
    nodes: &'a [Arc<Node>],
    first_index: usize,
    /// In the order of the first attempts.
    attempts: Vec<NodeAttempts>,
}

/// Returns true if the same request can succeed later on the same node.
fn is_transient(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::Timeout)
}

impl<'a> Schedule<'a> {
    fn has_untried_node(&self) -> bool {
        self.attempts.len() < self.nodes.len()
    }

    fn is_untried(&self, index: usize) -> bool {
        self.attempts.iter().all(|attempts| attempts.index != index)
    }

    fn find_untried_index(&self, bank: BankId) -> Option<usize> {
        self.nodes.iter().position(|node| node.get_bank() == bank).filter(|&index| self.is_untried(index))
    }

    /// Picks `untried_index`, else the next untried node, else the one that failed longest ago.
    fn start_attempt(
        &mut self,
        untried_index: Option<usize>,
        now: Instant,
    ) -> Option<(usize, &'a Arc<Node>)> {
        let mut indexes = (self.first_index..self.nodes.len()).chain(0..self.first_index);
        let slot =
            if let Some(index) = untried_index.or_else(|| indexes.find(|&index| self.is_untried(index))) {
                self.attempts.push(NodeAttempts {
                    index,
                    is_waiting: false,
                    failure: NodeFailure::Timeout,
                    failure_time: now,
                });
                self.attempts.len() - 1
            } else {
                let idle = self.attempts.iter().enumerate().filter(|(_, attempts)| !attempts.is_waiting);
                idle.min_by_key(|(_, attempts)| attempts.failure_time)?.0
            };
        self.attempts[slot].is_waiting = true;
        Some((slot, &self.nodes[self.attempts[slot].index]))
    }

    fn record_failure(&mut self, slot: usize, failure: NodeFailure, now: Instant) {
        let index = self.attempts[slot].index;
        self.attempts[slot] = NodeAttempts { index, is_waiting: false, failure, failure_time: now };
    }

    fn list_refusals(&self) -> impl Iterator<Item = (BankId, &Error)> {
        self.attempts.iter().filter_map(|attempts| match &attempts.failure {
            NodeFailure::Refusal(error) => Some((self.nodes[attempts.index].get_bank(), error)),
            _ => None,
        })
    }

    fn has_every_node_refused(&self) -> bool {
        self.list_refusals().filter(|(_, error)| !is_transient(error.code)).count() == self.nodes.len()
    }

    fn into_error(self) -> ClientError {
        let describe = |attempts: NodeAttempts| (self.nodes[attempts.index].get_bank(), attempts.failure);
        ClientError::Unknown { failures: self.attempts.into_iter().map(describe).collect() }
    }
}

impl Client {
    /// Runs `attempt` on the entry node. It adds the next node at once when an attempt fails, and
    /// when [`HedgeTimer`] says so. `attempt` includes the verification, so a node
    /// that stalls it delays no other node's answer.
    pub(crate) async fn call_with_failover<T, F>(
        &self,
        attempt: impl Fn(Arc<Node>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, NodeFailure>>,
    {
        let nodes = self.inner.nodes.get_nodes();
        let first_index = self.find_entry_index(&nodes)?;
        if !self.has_failover {
            let node = &nodes[first_index];
            return call_once(node.get_bank(), self.timeout, attempt(Arc::clone(node))).await;
        }
        let mut schedule = Schedule { nodes: &nodes, first_index, attempts: Vec::with_capacity(1) };
        let (hedging, attempt) = (&self.inner.hedging, &attempt);
        let (mut running, mut timer) = (FuturesUnordered::new(), HedgeTimer::default());
        let mut now = Instant::now();
        let (deadline, mut tick_time, mut retry_time) = (now + self.timeout, now + hedging.delay, Some(now));
        loop {
            let mut started = None;
            if retry_time.take_if(|time| now >= *time).is_some() {
                tick_time = now + hedging.delay;
                started = schedule.start_attempt(None, now);
            } else if now >= tick_time {
                tick_time = now + hedging.delay;
                let helper_index = hedging.get_helper().and_then(|bank| schedule.find_untried_index(bank));
                if timer.handle_tick(hedging, helper_index.is_some()) {
                    started = schedule.start_attempt(helper_index, now);
                }
            }
            running.extend(
                started.map(|(slot, node)| async move { (slot, node, attempt(Arc::clone(node)).await) }),
            );
            tokio::select! {
                biased;
                Some((slot, node, result)) = running.next() => match result {
                    Ok(answer) => {
                        if slot > 0 && timer.has_ticked() {
                            hedging.set_helper(node.get_bank());
                        }
                        return Ok(answer);
                    }
                    Err(failure) => {
                        now = Instant::now();
                        schedule.record_failure(slot, failure, now);
                        let delay = self.judge_failure(&schedule, slot)?;
                        retry_time = retry_time.or(delay.map(|delay| now + delay));
                    }
                },
                () = sleep_until(retry_time.unwrap_or(deadline).min(tick_time).min(deadline)) => now = Instant::now(),
            }
            if now >= deadline || schedule.has_every_node_refused() {
                return Err(schedule.into_error());
            }
        }
    }

    /// Returns the delay before the next attempt, `None` to leave that to the hedge timer, or the
    /// refusal that more than f voters share.
    fn judge_failure(&self, schedule: &Schedule<'_>, slot: usize) -> Result<Option<Duration>, ClientError> {
        let delay = Some(if schedule.has_untried_node() { Duration::ZERO } else { RETRY_DELAY });
        let NodeFailure::Refusal(error) = &schedule.attempts[slot].failure else {
            return Ok(delay);
        };
        let membership = self.inner.verifier.get_newest_membership();
        let banks: Vec<_> = schedule
            .list_refusals()
            .filter(|(bank, other)| other.code == error.code && membership.find_index(*bank).is_some())
            .map(|(bank, _)| bank)
            .collect();
        let is_confirmed = banks.len() > usize::from(membership.get_fault_bound());
        if is_confirmed && !is_transient(error.code) {
            return Err(ClientError::Refused { error: error.clone(), banks });
        }
        // Asking every node at once would multiply the load of an overloaded cluster.
        Ok(if is_confirmed && error.code == ErrorCode::Overloaded { None } else { delay })
    }
}

async fn call_once<T>(
    bank: BankId,
    timeout: Duration,
    attempt: impl Future<Output = Result<T, NodeFailure>>,
) -> Result<T, ClientError> {
    let result = tokio::time::timeout(timeout, Box::pin(attempt)).await.unwrap_or(Err(NodeFailure::Timeout));
    result.map_err(|failure| match failure {
        NodeFailure::Refusal(error) => ClientError::Refused { error, banks: vec![bank] },
        failure => ClientError::Unknown { failures: vec![(bank, failure)] },
    })
}
