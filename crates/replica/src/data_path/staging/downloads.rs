//! Downloads staged batches. The leader downloads from the origins, and the voters along a binary tree.

use meridel_types::{BankId, Hash, SignedBatch};

use super::{
    Staging,
    cache::{State, compute_batch_hash},
    credit::Credits,
    sources::{DownloadRequest, Holding, Sources, compute_order_factor},
};
use crate::{
    Channel, Fallible, Fragment, StagingMessage, TableReader,
    data_path::{
        context::{Action, Context, PeerView},
        item_checker::ItemChecker,
        lanes::MAX_LARGE_BATCH_BYTES,
        timing::Timing,
    },
};

/// The time of one level of the tree, in which a holder uploads two copies on a link of 4 Mbit/s.
pub(super) const LEVEL_US_PER_BYTE: u64 = 4;
/// A source can feign its round trip, and all sources share the window that depends on it.
const MAX_SOURCE_DISTANCE_US: u64 = 400_000;
/// This node's link counts as full for `FULL_LINK_MEMORY_US` after most voters' messages have queued this long.
const FULL_LINK_QUEUE_US: u64 = 10_000;
const FULL_LINK_MEMORY_US: u64 = 2_000_000;

/// The next step while no download is awaited.
enum NextDownload {
    /// No batch is missing.
    None,
    /// A batch is missing, but no source may be asked for it yet.
    Later,
    Now(DownloadRequest),
}

/// Sends `request`, with the credit for its first fragments.
pub(super) fn request_batch(
    (sources, credits): (&mut Sources, &mut Credits),
    request: DownloadRequest,
    peers: &impl PeerView,
    now_us: u64,
) -> Vec<Action> {
    sources.start_download(request, now_us);
    credits.record_request(request.source, now_us);
    let mut actions = vec![Action::send_to(request.source, StagingMessage::Request(request.hash))];
    actions.extend(grant_credit((sources, credits), request.source, peers, now_us));
    actions.push(Action::count_event("staged_batch_requests"));
    actions
}

fn grant_credit(
    (sources, credits): (&Sources, &mut Credits),
    source: BankId,
    peers: &impl PeerView,
    now_us: u64,
) -> Option<Action> {
    let other_count = sources.count_senders(|bank| bank != source && peers.is_receiving_from(bank));
    let count = credits.grant_credit(source, other_count + 1, now_us);
    (count > 0).then(|| Action::send_to(source, StagingMessage::Credit(count)))
}

impl Staging {
    fn is_missing(&self, hash: &Hash) -> bool {
        self.find_batch(hash).is_none()
    }

    /// Starts the next download, unless one is awaited. Returns true if one is awaited or will be due.
    pub(super) fn review_downloads(
        &mut self,
        peers: &impl PeerView,
        context: &Context,
        actions: &mut Vec<Action>,
    ) -> bool {
        let Timing { now_us, timeout_us, .. } = context.timing;
        // A new leader lists nothing at first, so only a download that has not begun is cancelled.
        let is_receiving = self.sources.find_source().is_some_and(|bank| peers.is_receiving_from(bank));
        let is_needed = |sources: &Sources, hash: &Hash| {
            is_receiving || context.is_leader() || sources.is_held_by(context.leader, hash)
        };
        let hedge_us = self
            .find_hedge_us(peers, context)
            .filter(|_| !self.probe_full_downlink(&context.timing, actions));
        if self.sources.review_download(is_needed, hedge_us, timeout_us, now_us) {
            return true;
        }
        let next = if context.is_leader() {
            self.select_offer(peers, context)
        } else {
            self.select_listed_batch(peers, context)
        };
        if let NextDownload::Now(request) = next {
            // A peer sends one response at a time, and its fragments do not say which.
            self.delegations.sources.cancel_request(request.source);
            actions.extend(request_batch((&mut self.sources, &mut self.credits), request, peers, now_us));
        }
        !matches!(next, NextDownload::None)
    }

    fn select_offer(&self, peers: &impl PeerView, context: &Context) -> NextDownload {
        if !self.cache.has_capacity() || self.sources.select_offer(|_, hash| self.is_missing(hash)).is_none()
        {
            return NextDownload::None;
        }
        // A claim can be false, so a holder is asked only while the origin is busy, or after a failure.
        let find_source = |origin, hash: &Hash| {
            if self.sources.get_failure_count() == 0 && !peers.is_receiving_from(origin) {
                return Some(origin);
            }
            let banks = std::iter::once(origin).chain(self.sources.list_voting_holders(hash, context));
            self.sources.select_source(banks.filter(|bank| !peers.is_receiving_from(*bank)))
        };
        let offer = self
            .sources
            .select_offer(|bank, hash| self.is_missing(hash) && find_source(bank, hash).is_some());
        let request = offer.and_then(|(origin, hash)| {
            Some(DownloadRequest { source: find_source(origin, &hash)?, origin, hash, max_bytes: usize::MAX })
        });
        request.map_or(NextDownload::Later, NextDownload::Now)
    }

    fn select_listed_batch(&self, peers: &impl PeerView, context: &Context) -> NextDownload {
        let listed = self.sources.get_holdings(context.leader).iter();
        let mut missing = Vec::from_iter(listed.filter(|holding| self.is_missing(&holding.hash)));
        if missing.is_empty() || context.find_voter(context.own_bank).is_none() {
            return NextDownload::None;
        }
        // Until the new leader's inventory arrives, its last one also has the batches that have committed.
        // So has the inventory of a leader that has entered the next view before this node.
        if context.timing.now_us < context.view_started_us + 2 * peers.get_round_trip_us()
            || context.has_timed_out
        {
            return NextDownload::Later;
        }
        // A batch that half the voters hold goes first, because the leader will soon propose it without this node.
        // Then the rarest does, because the voters below this one in that batch's tree are idle meanwhile.
        missing.sort_by_cached_key(|holding| {
            let holder_count = self.sources.list_holders(&holding.hash).len();
            (2 * holder_count < context.membership.get_voter_count(), holder_count)
        });
        let find_download = |holding: &Holding| {
            let source = self.choose_holder(holding, peers, context)?;
            let (hash, max_bytes) = (holding.hash, holding.byte_count as usize);
            Some(NextDownload::Now(DownloadRequest { source, origin: source, hash, max_bytes }))
        };
        missing.into_iter().find_map(find_download).unwrap_or(NextDownload::Later)
    }

    /// Returns new credit for `sender`, if it was asked for a batch that is still missing, and has more to send.
    pub fn record_fragment(
        &mut self,
        sender: BankId,
        fragment: &Fragment,
        peers: &impl PeerView,
        timing: &Timing,
    ) -> Option<Action> {
        let is_delegated = self.delegations.sources.find_request(sender).is_some();
        let sources = if is_delegated { &self.delegations.sources } else { &self.sources };
        let is_missing = self.is_missing(&sources.find_request(sender)?);
        let (sources, credits) = match is_delegated {
            true => (&mut self.delegations.sources, &mut self.delegations.credits),
            false => (&mut self.sources, &mut self.credits),
        };
        sources.record_fragment(fragment.bytes.len());
        self.fragment_us = timing.now_us;
        let round_trip_us =
            peers.get_distance_us(sender).min(MAX_SOURCE_DISTANCE_US).max(timing.round_trip_us);
        credits.record_fragment(sender, round_trip_us, timing.now_us);
        if fragment.is_last || !is_missing {
            return None;
        }
        grant_credit((sources, credits), sender, peers, timing.now_us)
    }

    /// Returns when a download has last held a queue, which its credit does on any link that it fills.
    pub fn get_held_us(&self) -> u64 {
        self.fragment_us
    }

    /// Returns true if another download would only overflow this node's link. The rate of a download cannot tell
    /// that from a slow or lying source, but the median queue from the voters can.
    pub(super) fn probe_full_downlink(&mut self, timing: &Timing, actions: &mut Vec<Action>) -> bool {
        actions.push(Action::ProbeQueues);
        if timing.inbound_queue_us >= FULL_LINK_QUEUE_US {
            self.downlink_full_until_us = timing.now_us + FULL_LINK_MEMORY_US;
        }
        timing.now_us < self.downlink_full_until_us
    }

    fn find_hedge_us(&self, peers: &impl PeerView, context: &Context) -> Option<u64> {
        let is_sending = |bank| peers.is_receiving_from(bank);
        if context.is_leader() {
            let is_voter = |bank| context.find_voter(bank).is_some();
            return self.sources.find_leader_hedge_us(|hash| self.is_missing(hash), is_sending, is_voter);
        }
        let followers = peers.get_other_voters().iter().copied().filter(|bank| *bank != context.leader);
        let fault_bound = context.membership.get_fault_bound().into();
        self.sources.find_follower_hedge_us((context.leader, followers), fault_bound, is_sending)
    }

    /// Returns this node's parent in the batch's tree, once it has one: the k-th holder serves the voters
    /// 2k and 2k + 1, in an order that differs for each batch. After a failure a pseudo-random holder does,
    /// because false claims arrive first and are thus adjacent.
    fn choose_holder(&self, holding: &Holding, peers: &impl PeerView, context: &Context) -> Option<BankId> {
        let Holding { hash, byte_count, since_us } = holding;
        let factor = compute_order_factor(hash);
        let compute_order =
            |bank| context.find_voter(bank).map(|voter| (voter as u64 + 1).wrapping_mul(factor));
        let own_order = compute_order(context.own_bank);
        let is_earlier = |bank: &&BankId| {
            **bank != context.leader && peers.is_connected(**bank) && compute_order(**bank) < own_order
        };
        let parent_index = peers.get_other_voters().iter().filter(is_earlier).count() / 2;
        let mut holders = self.sources.list_voting_holders(hash, context);
        // One more level may download after each `level_us`, in case the voters above it are faulty.
        let level_us = context.timing.timeout_us + LEVEL_US_PER_BYTE * u64::from(*byte_count);
        let level_count = ((context.timing.now_us - since_us) / level_us.max(1)).min(16);
        if parent_index >= holders.len().max(1 << level_count) {
            return None;
        }
        let stride = 1 + (own_order? >> 48) as usize % holders.len().saturating_sub(1).max(1);
        let failure_count = self.sources.get_failure_count();
        // The last term reaches every holder even if `stride` divides their number.
        let first_index =
            (parent_index + failure_count * stride + failure_count.checked_div(holders.len())?)
                % holders.len();
        holders.rotate_left(first_index);
        holders.into_iter().find(|bank| !peers.is_receiving_from(*bank))
    }

    /// A follower checks only the hash that the leader has listed. It verifies the batch with its block.
    pub(super) fn receive_batch(
        &mut self,
        sender: BankId,
        batch: &SignedBatch,
        checker: &ItemChecker<impl TableReader>,
        context: &Context,
    ) -> Fallible<Vec<Action>> {
        let (hash, byte_count, now_us) =
            (compute_batch_hash(batch), batch.get_encoded_length(), context.timing.now_us);
        if byte_count > MAX_LARGE_BATCH_BYTES
            || self.delegations.record_response(sender, hash, batch, now_us)
            || !self.sources.record_response(sender, hash, now_us)
        {
            return Ok(Vec::new());
        }
        let state =
            if context.is_leader() { self.check_batch(batch, checker, now_us)? } else { State::Unchecked };
        let is_useful = self.cache.insert_batch(hash, batch.clone(), state, now_us)
            && !matches!(state, State::Inactive { .. });
        let refund = Action::RefundMessage { bank: sender, channel: Channel::Payload, byte_count, is_useful };
        Ok(vec![refund, Action::RetryDeferred])
    }
}
