//! Requests and serves staged batches. The leader downloads from the origins, and the voters along a binary tree.

use meridel_types::{BankId, Hash, SignedBatch};

use super::{
    cache::{State, compute_batch_hash},
    sources::{Holding, Sources, compute_order_factor},
    timer::MAX_UPLOAD_US_PER_BYTE,
};
use crate::{
    Channel, Fallible, Fragment, Replica, StagingMessage, Store, data_path::lanes::MAX_LARGE_BATCH_BYTES,
};

/// One more level of the tree may download after a view timeout and this long for each byte, in case
/// the voters above it are faulty.
const LEVEL_US_PER_BYTE: u64 = 4;
/// A source can feign its round trip, and all sources share the window that depends on it.
const MAX_SOURCE_DISTANCE_US: u64 = 400_000;
/// This node's link counts as full for `FULL_LINK_MEMORY_US` after most voters' messages have queued this long.
const FULL_LINK_QUEUE_US: u64 = 10_000;
const FULL_LINK_MEMORY_US: u64 = 2_000_000;

impl<S: Store> Replica<S> {
    /// Starts the next download, unless one is awaited. Returns true if one is awaited or will be due.
    pub(super) fn request_staged_batch(&mut self) -> bool {
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_base_timeout_us());
        let (leader, is_leader) = (self.view.leader, self.is_leader());
        // A new leader lists nothing at first, so only a download that has not begun is cancelled.
        let is_receiving =
            self.staging.sources.find_source().is_some_and(|bank| self.is_receiving_from(bank));
        let is_needed = |sources: &Sources, hash: &Hash| {
            is_receiving
                || is_leader
                || sources.get_holdings(leader).iter().any(|holding| holding.hash == *hash)
        };
        let hedge_us = self.find_download_hedge_us().filter(|_| !self.probe_full_downlink());
        if self.staging.sources.review_download(is_needed, hedge_us, timeout_us, now_us) {
            return true;
        }
        let (sources, is_missing) =
            (&self.staging.sources, |hash: &Hash| self.staging.find_batch(hash).is_none());
        let request = if is_leader {
            if !self.staging.cache.has_capacity()
                || sources.select_offer(|_, hash| is_missing(hash)).is_none()
            {
                return false;
            }
            let offer = sources.select_offer(|bank, hash| is_missing(hash) && !self.is_receiving_from(bank));
            offer.map(|(bank, hash)| (bank, hash, usize::MAX))
        } else {
            let mut missing = Vec::from_iter(
                sources.get_holdings(leader).iter().filter(|holding| is_missing(&holding.hash)),
            );
            if missing.is_empty() || self.find_voter(self.config.bank).is_none() {
                return false;
            }
            // Until the new leader's inventory arrives, its last one also has the batches that have committed.
            // So has the inventory of a leader that has entered the next view before this node.
            if now_us < self.view.started_us + 2 * self.peers.round_trip_us
                || self.epoch.signer.has_timed_out()
            {
                return true;
            }
            // A batch that half the voters hold goes first, because the leader will soon propose it without this node.
            // Then the rarest does, because the voters below this one in that batch's tree are idle meanwhile.
            let voter_count = self.epoch.membership.get_voter_count();
            missing.sort_by_cached_key(|holding| {
                let holder_count = sources.list_holders(&holding.hash).len();
                (2 * holder_count < voter_count, holder_count)
            });
            missing.into_iter().find_map(|holding| {
                Some((self.choose_holder(holding, timeout_us)?, holding.hash, holding.byte_count as usize))
            })
        };
        if let Some((source, hash, byte_count)) = request {
            self.staging.sources.start_download(source, hash, byte_count.min(MAX_LARGE_BATCH_BYTES), now_us);
            self.send_to(source, StagingMessage::Request(hash).into());
            self.staging.credits.record_request(source, now_us);
            self.send_credit(source);
            self.count_event("staged_batch_requests");
        }
        true
    }

    fn send_credit(&mut self, source: BankId) {
        let other_count =
            self.staging.sources.count_senders(|bank| bank != source && self.is_receiving_from(bank));
        let count = self.staging.credits.grant_credit(source, other_count + 1, self.now.monotonic_us);
        if count > 0 {
            self.send_to(source, StagingMessage::Credit(count).into());
        }
    }

    pub(crate) fn record_staged_fragment(&mut self, sender: BankId, fragment: &Fragment) {
        if self.staging.sources.record_fragment(sender, fragment.bytes.len()) {
            let distance_us =
                self.peers.by_bank.get(&sender).and_then(|peer| peer.min_round_trip_us).unwrap_or(0);
            let round_trip_us = distance_us.min(MAX_SOURCE_DISTANCE_US).max(self.peers.quorum_distance_us);
            self.staging.credits.record_fragment(sender, round_trip_us, self.now.monotonic_us);
            if !fragment.is_last {
                self.send_credit(sender);
            }
        }
    }

    /// Returns true if another download would only overflow this node's link. The rate of a download cannot tell
    /// that from a slow or lying source, but the median queue from the voters can.
    fn probe_full_downlink(&mut self) -> bool {
        let now_us = self.now.monotonic_us;
        self.packets.probe_next_voter(now_us);
        if self.get_timing().inbound_queue_us >= FULL_LINK_QUEUE_US {
            self.staging.downlink_full_until_us = now_us + FULL_LINK_MEMORY_US;
        }
        now_us < self.staging.downlink_full_until_us
    }

    fn find_download_hedge_us(&self) -> Option<u64> {
        let (sources, leader, is_sending) =
            (&self.staging.sources, self.view.leader, |bank| self.is_receiving_from(bank));
        if self.is_leader() {
            return sources.find_leader_hedge_us(|hash| self.staging.find_batch(hash).is_none(), is_sending);
        }
        let followers = self.epoch.other_voters.iter().copied().filter(|bank| *bank != leader);
        sources.find_follower_hedge_us(
            (leader, followers),
            self.epoch.membership.get_fault_bound().into(),
            is_sending,
        )
    }

    /// Returns this node's parent in the batch's tree, once it has one: the k-th holder serves the voters
    /// 2k and 2k + 1, in an order that differs for each batch. After a failure a pseudo-random holder does,
    /// because false claims arrive first and are thus adjacent.
    fn choose_holder(&self, holding: &Holding, timeout_us: u64) -> Option<BankId> {
        let (leader, Holding { hash, byte_count, since_us }) = (self.view.leader, holding);
        let factor = compute_order_factor(hash);
        let compute_order = |bank| self.find_voter(bank).map(|voter| (voter as u64 + 1).wrapping_mul(factor));
        let own_order = compute_order(self.config.bank);
        let is_earlier = |bank: &&BankId| {
            **bank != leader && self.peers.is_connected(**bank) && compute_order(**bank) < own_order
        };
        let parent_index = self.epoch.other_voters.iter().filter(is_earlier).count() / 2;
        let mut holders = self.staging.sources.list_holders(hash);
        holders.retain(|bank| self.find_voter(*bank).is_some());
        let level_us = timeout_us + LEVEL_US_PER_BYTE * u64::from(*byte_count);
        let level_count = ((self.now.monotonic_us - since_us) / level_us.max(1)).min(16);
        if parent_index >= holders.len().max(1 << level_count) {
            return None;
        }
        let stride = 1 + (own_order? >> 48) as usize % holders.len().saturating_sub(1).max(1);
        let failure_count = self.staging.sources.failure_count;
        // The last term reaches every holder even if `stride` divides their number.
        let first_index =
            (parent_index + failure_count * stride + failure_count.checked_div(holders.len())?)
                % holders.len();
        holders.rotate_left(first_index);
        holders.into_iter().find(|bank| !self.is_receiving_from(*bank))
    }

    pub(super) fn serve_staged_batch(&mut self, requester: BankId, hash: Hash) {
        // A requester asks again if a fragment is a second late. A refusal would end its credit for the rest.
        if self.staging.sources.find_last_service(requester) == Some(hash)
            && self.bulk.add_credit(requester, 1, self.now.monotonic_us)
        {
            return;
        }
        if self.find_voter(requester).is_some()
            && !self.bulk.has_queued(requester)
            && let Some(batch) = self.staging.find_batch(&hash).cloned()
            && self.staging.sources.record_service(requester, hash, self.now.monotonic_us)
        {
            self.bulk.enqueue_on_credit(
                requester,
                StagingMessage::Response(batch).into(),
                self.now.monotonic_us,
            );
        } else {
            self.send_to(requester, StagingMessage::Refusal(hash).into());
        }
    }

    /// Without a refusal, the requesters would wait in proportion to the bytes that have arrived.
    pub(super) fn refuse_expired_responses(&mut self) {
        for requester in self.bulk.drop_expired_messages(self.now.monotonic_us) {
            if let Some(hash) = self.staging.sources.find_last_service(requester) {
                self.send_to(requester, StagingMessage::Refusal(hash).into());
            }
        }
    }

    pub(super) fn handle_refusal(&mut self, sender: BankId, hash: Hash) {
        if self.staging.sources.record_refusal(sender, hash)
            && !self.is_receiving_from(sender)
            && let Some(peer) = self.peers.by_bank.get_mut(&sender)
            && let byte_count @ 1.. = std::mem::take(&mut peer.assembler).get_byte_count()
        {
            self.charge_discarded_bytes(sender, Channel::Payload, byte_count);
        }
    }

    /// A follower checks only the hash that the leader has listed. It verifies the batch with its block.
    pub(super) fn receive_staged_batch(&mut self, sender: BankId, batch: &SignedBatch) -> Fallible {
        let (hash, byte_count, now_us) =
            (compute_batch_hash(batch), batch.get_encoded_length(), self.now.monotonic_us);
        if byte_count > MAX_LARGE_BATCH_BYTES || !self.staging.sources.record_response(sender, hash, now_us) {
            return Ok(());
        }
        let state = if self.is_leader() { self.check_staged_batch(batch)? } else { State::Unchecked };
        // A faster origin serves the next leader in time, and further offers would only cause copies on full links.
        let is_slow = now_us - self.staging.sources.get_request_time_us(sender)
            > MAX_UPLOAD_US_PER_BYTE * byte_count as u64;
        if is_slow
            && !self.is_leader()
            && self.staging.sources.is_offered_by(sender, &hash)
            && !self.staging.sources.is_held_by(self.view.leader, &hash)
            && matches!(self.check_staged_batch(batch)?, State::Spreading { .. })
        {
            self.staging.late_download = Some((sender, hash));
        }
        let is_useful = self.staging.cache.insert_batch(hash, batch.clone(), state, now_us)
            && !matches!(state, State::Inactive { .. });
        if is_useful || self.exempt_interruption(sender, Channel::Payload, byte_count) {
            self.refund_peer(sender, Channel::Payload, byte_count);
        }
        self.due.deferred_retry = true;
        Ok(())
    }
}
