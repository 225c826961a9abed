//! Asks one node after another until one gives an answer that verifies.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meridel_types::{BankId, Error, ErrorCode, Membership};
use tokio::time::{Instant, sleep_until};

use crate::{
    Client, ClientError, NodeFailure,
    chain_table::{ChainLink, Route},
    connection::Liveness,
    download::{CURRENT_CALL, CallId, FrameProgress, RATE_INTERVAL},
    entry_routing::Detour,
    failover_window::{Admission, FailoverPermit, FailoverWindow},
    hedging::{CallKind, HedgeTimer},
    node::Node,
};

/// The time from a failure to the next attempt once every node has been tried. It keeps the
/// calls that wait through an outage from flooding the nodes that return.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// How often a waiting call checks the liveness of its nodes within one hedge delay, at first.
pub(crate) const TICKS_PER_DELAY: u32 = 8;

/// What one call knows about one node.
struct NodeAttempts {
    index: usize,
    is_waiting: bool,
    /// Set once the call has abandoned a large frame, so that the failure starts no other attempt.
    is_superseded: bool,
    /// The start of the one attempt in which the node may supersede others. A liar declares a new remainder in each.
    superseding_attempt_time: Option<Instant>,
    attempt_time: Instant,
    failure: NodeFailure,
    failure_time: Instant,
}

/// The order of attempts within one call.
struct Schedule<'a> {
    nodes: Arc<[Arc<Node>]>,
    /// Members without a vote can all be hostile, so they come last and count toward nothing.
    membership: &'a Membership,
    first_index: usize,
    /// In the order of the first attempts.
    attempts: Vec<NodeAttempts>,
    /// True once an attempt has ended in a way that lets its node order the item.
    has_ambiguous_failure: bool,
    has_reconnected: bool,
}

/// A call's claim on the failover window. Only batches have a window.
struct Gate<'a> {
    window: Option<&'a FailoverWindow>,
    permit: Option<FailoverPermit<'a>>,
    is_congested: bool,
    /// The head of a chain always gets a permit, because its successors may hold all the others.
    is_chain_head: bool,
}

impl Gate<'_> {
    /// Returns true if the call may ask a further node although its nodes are responsive.
    fn try_open(&mut self, now: Instant) -> bool {
        let Some(window) = self.window.filter(|_| self.permit.is_none()) else { return true };
        match window.request_permit(now) {
            Admission::Granted(permit) => self.permit = Some(permit),
            _ if self.is_chain_head => self.permit = Some(window.force_permit(now)),
            denial => self.is_congested = matches!(denial, Admission::Congested),
        }
        self.permit.is_some()
    }

    /// Returns the node that the window proposes, once.
    fn take_node_index(&mut self, schedule: &Schedule<'_>) -> Option<usize> {
        let index = self.permit.as_mut()?.node_index.take()? % schedule.nodes.len();
        (schedule.is_untried(index) && schedule.is_preferred(index)).then_some(index)
    }

    fn record_answer(&self, node_index: Option<usize>, last_attempt_time: Instant) {
        let now = Instant::now();
        match (&self.permit, self.window) {
            (Some(permit), _) => permit.record_answer(now, node_index, now - last_attempt_time),
            (None, Some(window)) => window.record_direct_answer(now),
            (None, None) => {}
        }
    }
}

/// Returns true if the same request can succeed later on the same node.
fn is_transient(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::Timeout)
}

impl Schedule<'_> {
    fn has_untried_node(&self) -> bool {
        self.attempts.len() < self.nodes.len()
    }

    fn is_untried(&self, index: usize) -> bool {
        self.attempts.iter().all(|attempts| attempts.index != index)
    }

    fn find_index(&self, bank: BankId) -> Option<usize> {
        self.nodes.iter().position(|node| node.get_bank() == bank)
    }

    fn find_untried_index(&self, bank: BankId) -> Option<usize> {
        self.find_index(bank).filter(|&index| self.is_untried(index))
    }

    /// Returns the index of the node of `bank`, unless it is awaited or has been asked since `time`.
    fn find_idle_index(&self, bank: BankId, time: Instant) -> Option<usize> {
        let index = self.find_index(bank)?;
        let attempts = self.attempts.iter().find(|attempts| attempts.index == index);
        attempts.is_none_or(|attempts| !attempts.is_waiting && attempts.attempt_time < time).then_some(index)
    }

    /// Makes later attempts use the addresses and keys of `current`, and keeps the indexes.
    fn update_nodes(&mut self, current: &[Arc<Node>]) {
        let find_current = |node: &Arc<Node>| {
            Arc::clone(current.iter().find(|other| other.get_bank() == node.get_bank()).unwrap_or(node))
        };
        self.nodes = self.nodes.iter().map(find_current).collect();
    }

    /// Returns which of `candidates`, the nodes that hold the predecessor, to ask now. A batch that a
    /// responsive node holds needs a permit, and goes only to the node that has answered a hedge.
    fn select_predecessor_node(
        &self,
        candidates: &[usize],
        fallback_node: Option<BankId>,
        gate: &mut Gate<'_>,
        (now, tick): (Instant, Duration),
    ) -> Option<usize> {
        let is_silent = |index: usize| self.nodes[index].check_liveness(now, tick) == Liveness::Silent;
        let mut candidates = candidates.iter().copied().filter(|&index| !is_silent(index));
        let fallback_index =
            candidates.clone().find(|&index| Some(self.nodes[index].get_bank()) == fallback_node);
        if self.attempts.iter().all(|attempts| !attempts.is_waiting || is_silent(attempts.index)) {
            return fallback_index.or_else(|| candidates.next());
        }
        fallback_index.filter(|_| gate.try_open(now))
    }

    fn is_voter(&self, index: usize) -> bool {
        self.membership.find_index(self.nodes[index].get_bank()).is_some()
    }

    fn is_preferred(&self, index: usize) -> bool {
        index == self.first_index || self.is_voter(index)
    }

    fn list_untried_indexes(&self) -> impl Iterator<Item = usize> {
        let indexes = (self.first_index..self.nodes.len()).chain(0..self.first_index);
        let preferred = indexes.clone().filter(|&index| self.is_preferred(index));
        preferred
            .chain(indexes.filter(|&index| !self.is_preferred(index)))
            .filter(|&index| self.is_untried(index))
    }

    /// Returns an untried node that answers pings, if no awaited node does. The comparison keeps a
    /// client whose own network or processor has stalled from hedging.
    fn find_substitute_index(
        &self,
        fallback_index: Option<usize>,
        now: Instant,
        tick: Duration,
    ) -> Option<usize> {
        let check_node = |index: usize| self.nodes[index].check_liveness(now, tick);
        let awaited = self.attempts.iter().rev().filter(|attempts| attempts.is_waiting);
        let mut is_silent = None;
        for attempts in awaited {
            match check_node(attempts.index) {
                Liveness::Responsive => return None,
                liveness => *is_silent.get_or_insert(true) &= liveness == Liveness::Silent,
            }
        }
        let is_silent = is_silent?;
        // The candidate is pinged while the awaited nodes' pings are still in flight.
        let candidates = fallback_index.into_iter().chain(self.list_untried_indexes());
        // A whole site can be silent, so each silent candidate lets two more be pinged at a time.
        let mut ping_count = 1;
        for index in candidates {
            match check_node(index) {
                Liveness::Responsive => return is_silent.then_some(index),
                Liveness::Silent => ping_count += 2,
                Liveness::Unknown if ping_count > 1 => ping_count -= 1,
                Liveness::Unknown => break,
            }
        }
        None
    }

    /// Returns when the liveness of the awaited nodes must be checked next.
    fn find_check_time(&self, now: Instant, tick: Duration) -> Instant {
        let awaited = self.attempts.iter().filter(|attempts| attempts.is_waiting);
        now + awaited
            .map(|attempts| self.nodes[attempts.index].compute_check_delay(now, tick))
            .min()
            .unwrap_or(tick)
    }

    /// Returns whether a large frame makes progress, and the slots of the attempts whose copy another supersedes.
    fn compare_frames(&mut self, call_id: CallId, now: Instant) -> (bool, Vec<usize>) {
        let awaited = self.attempts.iter().enumerate().filter(|(_, attempts)| attempts.is_waiting);
        let frames: Vec<(usize, FrameProgress)> = awaited
            .filter_map(|(slot, attempts)| {
                Some((slot, self.nodes[attempts.index].measure_frame(call_id, now)?))
            })
            .collect();
        let mut superseded_slots = Vec::new();
        for (slot, frame) in &frames {
            let superseding = frames.iter().find(|(other_slot, other)| {
                let attempts = &self.attempts[*other_slot];
                other.supersedes(frame)
                    && attempts.superseding_attempt_time.is_none_or(|time| time == attempts.attempt_time)
            });
            if let Some((other_slot, _)) = superseding {
                let attempts = &mut self.attempts[*other_slot];
                attempts.superseding_attempt_time = Some(attempts.attempt_time);
                superseded_slots.push(*slot);
            }
        }
        (frames.iter().any(|(_, frame)| frame.is_progressing()), superseded_slots)
    }

    /// Picks `index`, else the next untried node, else the one that failed longest ago.
    fn start_attempt(&mut self, index: Option<usize>, now: Instant) -> Option<(usize, Arc<Node>)> {
        let slot = if let Some(index) = index.or_else(|| self.list_untried_indexes().next()) {
            self.attempts.iter().position(|attempts| attempts.index == index).unwrap_or_else(|| {
                self.attempts.push(NodeAttempts {
                    index,
                    is_waiting: false,
                    is_superseded: false,
                    superseding_attempt_time: None,
                    attempt_time: now,
                    failure: NodeFailure::Timeout,
                    failure_time: now,
                });
                self.attempts.len() - 1
            })
        } else {
            let idle = self.attempts.iter().enumerate().filter(|(_, attempts)| !attempts.is_waiting);
            idle.min_by_key(|(_, attempts)| attempts.failure_time)?.0
        };
        let attempts = &mut self.attempts[slot];
        (attempts.is_waiting, attempts.is_superseded, attempts.attempt_time) = (true, false, now);
        Some((slot, Arc::clone(&self.nodes[attempts.index])))
    }

    fn record_failure(&mut self, slot: usize, failure: NodeFailure, now: Instant) {
        self.has_ambiguous_failure |= failure.is_ambiguous();
        let attempts = &mut self.attempts[slot];
        (attempts.is_waiting, attempts.failure, attempts.failure_time) = (false, failure, now);
    }

    /// Returns true, once, if the first node's connection has ended with the request open. That node may only have paused,
    /// and a new connection keeps the batch ahead of later ones.
    fn take_broken_attempt(&mut self) -> bool {
        let is_broken = |attempts: &NodeAttempts| {
            attempts.index == 0 && matches!(attempts.failure, NodeFailure::Connection(_))
        };
        self.attempts.iter().any(is_broken) && !std::mem::replace(&mut self.has_reconnected, true)
    }

    fn list_refusals(&self) -> impl Iterator<Item = (BankId, &Error)> {
        self.attempts.iter().filter_map(|attempts| match &attempts.failure {
            NodeFailure::Refusal(error) => Some((self.nodes[attempts.index].get_bank(), error)),
            _ => None,
        })
    }

    /// Returns the `overloaded` refusal and the nodes that gave it, if any did.
    fn find_overload(&self) -> Option<ClientError> {
        let refusals = || self.list_refusals().filter(|(_, error)| error.code == ErrorCode::Overloaded);
        let error = refusals().next()?.1.clone();
        Some(ClientError::Refused { error, banks: refusals().map(|(bank, _)| bank).collect() })
    }

    fn has_every_node_refused(&self) -> bool {
        self.list_refusals().filter(|(_, error)| !is_transient(error.code)).count() == self.nodes.len()
    }

    /// `overloaded` says that no node has taken the batch, so it needs that to be true of every attempt.
    fn into_overload_error(self, overload: ClientError) -> ClientError {
        if self.has_ambiguous_failure { self.into_error() } else { overload }
    }

    fn into_error(self) -> ClientError {
        let describe = |attempts: NodeAttempts| (self.nodes[attempts.index].get_bank(), attempts.failure);
        ClientError::Unknown { failures: self.attempts.into_iter().map(describe).collect() }
    }
}

impl Client {
    /// Runs `attempt` on the entry node. It adds the next node at once when an attempt fails, when
    /// the awaited nodes are silent, and when [`HedgeTimer`] says so. `attempt` includes the
    /// verification, so a node that stalls it delays no other node's answer. While a large request or
    /// response is in transit, it adds nodes at the longest interval, and ends the attempts whose copy is behind.
    ///
    /// A batch that a responsive node delays or refuses as overloaded needs a permit of the
    /// [`FailoverWindow`] to go further. If no node holds it, congestion ends the call with that refusal.
    pub(crate) async fn call_with_failover<T, F>(
        &self,
        kind: CallKind,
        attempt: impl Fn(Arc<Node>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, NodeFailure>>,
    {
        self.call_in_chain(kind, None, None, attempt).await
    }

    /// Like [`Self::call_with_failover`]. While the predecessor of `link` is in flight, the call asks only
    /// its entry node and nodes that hold the predecessor.
    pub(crate) async fn call_in_chain<T, F>(
        &self,
        kind: CallKind,
        mut link: Option<ChainLink<'_>>,
        mut detour: Option<&mut Detour<'_>>,
        attempt: impl Fn(Arc<Node>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, NodeFailure>>,
    {
        let mut nodes = self.inner.nodes.get_nodes();
        let first_index = self.find_entry_index(&nodes)?;
        if !self.has_failover {
            let node = &nodes[first_index];
            return call_once(node.get_bank(), self.timeout, attempt(Arc::clone(node))).await;
        }
        let membership = self.inner.verifier.get_newest_membership();
        let mut schedule = Schedule {
            nodes: Arc::clone(&nodes),
            membership: &membership,
            first_index,
            attempts: Vec::with_capacity(1),
            has_ambiguous_failure: false,
            has_reconnected: false,
        };
        let (hedging, attempt) = (&self.inner.hedging[kind as usize], &attempt);
        let mut now = Instant::now();
        let (mut running, mut timer) = (FuturesUnordered::new(), HedgeTimer::new(hedging, now));
        let (start_time, deadline, mut tick_time, mut retry_time) = (now, now + self.timeout, now, Some(now));
        let find_forced_time = |schedule: &Schedule<'_>| {
            let voter_count =
                schedule.attempts.iter().filter(|attempts| schedule.is_voter(attempts.index)).count();
            let age = hedging.compute_forced_age(self.timeout, voter_count, membership.get_fault_bound());
            let has_untried_voter =
                || schedule.list_untried_indexes().next().is_some_and(|index| schedule.is_voter(index));
            age.filter(|_| has_untried_voter()).map_or(deadline, |age| start_time + age)
        };
        let window = matches!(kind, CallKind::Batch).then_some(&self.inner.failover_window);
        let mut gate = Gate { window, permit: None, is_congested: false, is_chain_head: false };
        let (mut last_attempt_time, mut was_following, call_id) = (now, false, CallId::allocate());
        loop {
            let delay = hedging.compute_call_delay(self.timeout);
            let tick = delay / TICKS_PER_DELAY;
            let mut started = None;
            let (overload, is_forced) = (schedule.find_overload(), now >= find_forced_time(&schedule));
            let route = link.as_mut().map_or_else(Route::default, ChainLink::read_predecessor_route);
            let is_following = route.is_in_flight;
            let has_role_changed = std::mem::replace(&mut was_following, is_following) != is_following;
            gate.is_chain_head = !is_following && link.as_ref().is_some_and(ChainLink::has_successor);
            if has_role_changed {
                // No node could answer before the predecessor had a result.
                timer = HedgeTimer::new(hedging, now);
                gate.permit.take_if(|_| is_following);
                (tick_time, retry_time) = (now + tick, (!is_following && running.is_empty()).then_some(now));
            }
            let (is_transferring, superseded_slots) = schedule.compare_frames(call_id, now);
            for slot in superseded_slots {
                let node = &schedule.nodes[schedule.attempts[slot].index];
                node.abandon_frame(call_id);
                schedule.attempts[slot].is_superseded = true;
            }
            if schedule.attempts.is_empty() {
                (started, retry_time) = (schedule.start_attempt(None, now), None);
            } else if is_following {
                let attempts = route.attempts.iter();
                let candidates =
                    Vec::from_iter(attempts.filter_map(|&(bank, time)| schedule.find_idle_index(bank, time)));
                (tick_time, retry_time) = (deadline, None);
                if !candidates.is_empty() {
                    let fallback_node = hedging.get_fallback_node();
                    let index =
                        schedule.select_predecessor_node(&candidates, fallback_node, &mut gate, (now, tick));
                    started = index.and_then(|index| schedule.start_attempt(Some(index), now));
                    tick_time = now + self.inner.failover_window.interval / TICKS_PER_DELAY;
                }
            } else if let Some(bank) = route.answering_node.filter(|_| has_role_changed)
                && let Some(index) = schedule.find_idle_index(bank, now)
            {
                // The call goes ahead even without a permit. With one, its answer grows the window.
                gate.try_open(now);
                (started, retry_time) = (schedule.start_attempt(Some(index), now), None);
            } else if overload.is_some() && running.is_empty() && schedule.take_broken_attempt() {
                (started, retry_time) = (schedule.start_attempt(Some(0), now), None);
            } else if overload.is_some() && !gate.try_open(now) {
                if let Some(overload) = overload.filter(|_| gate.is_congested && running.is_empty()) {
                    return Err(schedule.into_overload_error(overload));
                }
                // The window opens more slowly than the first node drains the backlog of an outage.
                if running.is_empty() && now >= last_attempt_time + RETRY_DELAY {
                    started = schedule.start_attempt(Some(0), now);
                }
                tick_time = compute_tick_time(now - start_time, self.inner.failover_window.interval, now);
                retry_time = Some(tick_time);
            } else if retry_time.take_if(|time| now >= *time).is_some() || (is_forced && gate.try_open(now)) {
                started = schedule.start_attempt(gate.take_node_index(&schedule), now);
            } else if now >= tick_time && is_transferring {
                if timer.is_hedge_overdue(now, delay) && gate.try_open(now) {
                    let fallback_index =
                        hedging.get_fallback_node().and_then(|bank| schedule.find_untried_index(bank));
                    started = schedule.start_attempt(gate.take_node_index(&schedule).or(fallback_index), now);
                }
                tick_time = now + tick.min(RATE_INTERVAL / 4);
            } else if now >= tick_time {
                let fallback_index =
                    hedging.get_fallback_node().and_then(|bank| schedule.find_untried_index(bank));
                let responsive_index = schedule.find_substitute_index(fallback_index, now, tick);
                let responsive_node = responsive_index.map(|index| schedule.nodes[index].get_bank());
                let detour = detour.as_mut().filter(|_| schedule.attempts.len() == 1);
                let detour_index = detour.and_then(|detour| {
                    schedule.find_untried_index(detour.select_node(responsive_node, now)?)
                });
                if let Some(index) = detour_index.or(responsive_index) {
                    started = schedule.start_attempt(Some(index), now);
                } else if timer.is_hedge_due(now, delay, fallback_index.is_some() || running.is_empty())
                    && gate.try_open(now)
                {
                    timer.count_hedge();
                    started = schedule.start_attempt(gate.take_node_index(&schedule).or(fallback_index), now);
                }
                tick_time =
                    compute_tick_time(now - start_time, delay, now).max(schedule.find_check_time(now, tick));
            }
            let has_started = started.is_some();
            if let Some((slot, node)) = started {
                timer.record_attempt(now);
                last_attempt_time = now;
                tick_time =
                    if is_following || node.was_silent() { now } else { schedule.find_check_time(now, tick) };
                let bank = node.get_bank();
                link.iter().for_each(|link| link.update_route(|route| route.attempts.push((bank, now))));
                running.push(async move { (slot, bank, CURRENT_CALL.scope(call_id, attempt(node)).await) });
            }
            // A call that is overdue without a permit asks again at its next tick.
            let forced_time = Some(find_forced_time(&schedule))
                .filter(|time| !is_following && (*time > now || has_started));
            let wake_time =
                [retry_time, forced_time].into_iter().flatten().fold(tick_time.min(deadline), Instant::min);
            tokio::select! {
                biased;
                Some((slot, bank, result)) = running.next() => match result {
                    Ok(answer) => {
                        if !running.is_empty() {
                            schedule.attempts.iter().for_each(|attempts| schedule.nodes[attempts.index].abandon_frame(call_id));
                        }
                        gate.record_answer((slot > 0).then(|| schedule.attempts[slot].index), last_attempt_time);
                        link.iter().for_each(|link| link.update_route(|route| route.answering_node = Some(bank)));
                        let attempt_time = schedule.attempts[slot].attempt_time;
                        if slot == 0 {
                            hedging.record_entry_answer(attempt_time, Instant::now());
                        } else {
                            let has_overtaken = schedule.attempts[..slot].iter().any(|attempts| attempts.is_waiting);
                            hedging.record_other_answer(attempt_time.elapsed(), has_overtaken.then_some(bank));
                        }
                        return Ok(answer);
                    }
                    Err(failure) => {
                        now = Instant::now();
                        if let Some(link) = &link {
                            link.update_route(|route| route.attempts.retain(|(other, _)| *other != bank));
                        }
                        if matches!(failure, NodeFailure::Unreachable(_)) {
                            self.schedule_member_search(!schedule.has_untried_node());
                        }
                        let previous = std::mem::replace(&mut nodes, self.inner.nodes.get_nodes());
                        if !Arc::ptr_eq(&previous, &nodes) {
                            schedule.update_nodes(&nodes);
                        }
                        schedule.record_failure(slot, failure, now);
                        let delay = self.judge_failure(&schedule, slot)?;
                        if let (None, Some(_)) = (delay, window) {
                            gate.permit.iter().for_each(|permit| permit.record_congestion(now));
                            if let Some(overload) = schedule.find_overload().filter(|_| running.is_empty()) {
                                return Err(schedule.into_overload_error(overload));
                            }
                        }
                        let delay = delay.filter(|_| running.is_empty() || !schedule.attempts[slot].is_superseded);
                        retry_time = retry_time.or(delay.map(|delay| now + delay));
                    }
                },
                Some(()) = async { link.as_mut()?.wait_for_route_change().await } => now = Instant::now(),
                () = sleep_until(wake_time) => now = Instant::now(),
            }
            if now >= deadline || schedule.has_every_node_refused() {
                return Err(schedule.into_error());
            }
        }
    }

    /// Returns the delay before the next attempt, `None` if the cluster is overloaded, or the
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
        let is_confirmed = match error.code {
            ErrorCode::Cancelled => banks.len() >= membership.get_witness_count(),
            _ => banks.len() > usize::from(membership.get_fault_bound()),
        };
        if is_confirmed && !is_transient(error.code) {
            return Err(ClientError::Refused { error: error.clone(), banks });
        }
        // Asking every node at once would multiply the load of an overloaded cluster.
        let is_last = is_confirmed || !schedule.has_untried_node();
        Ok(if is_last && error.code == ErrorCode::Overloaded { None } else { delay })
    }
}

/// Old calls tick less often, so that a long backlog costs little processor time.
fn compute_tick_time(age: Duration, delay: Duration, now: Instant) -> Instant {
    now + (age / TICKS_PER_DELAY).clamp(delay / TICKS_PER_DELAY, delay)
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
