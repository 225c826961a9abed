//! Without lanes, spreads a large batch before the leader proposes it, since its block could outlast any view.
//!
//! The copies travel at the bulk pace and outlast views. No voting rule depends on anything here.
//! See docs/protocol.md#staged-batches.

mod blocks;
mod cache;
mod credit;
mod downloads;
mod sources;
mod timer;

use std::collections::BTreeSet;

pub(crate) use blocks::omit_staged_batches;
pub use cache::compute_batch_hash;
use cache::{Cache, CachedBatch, MAX_STAGED_COUNT, State};
use credit::Credits;
use meridel_ledger::{Unorderable, Wait};
use meridel_types::{BankId, Hash, Item, SignedBatch};
use sources::Sources;
use timer::BatchTimer;

use crate::{
    Channel, Fallible, Inventory, Replica, SizeClass, StagingMessage, Store, data_path::outbox::EntryId,
};

/// Without lanes, a larger batch is always staged, and the leader ignores its handoff.
pub(crate) const MAX_UNSTAGED_BATCH_BYTES: usize = 64 << 10;
/// For this many timeouts after a failed view every large batch is staged, because all origins repeat theirs at once.
const NEW_VIEW_TIMEOUT_COUNT: u64 = 4;
/// `NEW_VIEW_TIMEOUT_COUNT` does not apply to a batch of which a copy from every member stays within this size.
const MAX_REPEATED_BYTES: usize = 128 << 10;
/// Of one origin, so that it cannot fill the leader's cache.
const MAX_OFFERED_COUNT: usize = MAX_STAGED_COUNT / 2;
/// The last voters delay a batch by at most two downloads on links of 2 Mbit/s.
const MAX_DELAY_US_PER_BYTE: u64 = 8;
const REVIEW_INTERVAL_US: u64 = 5_000;
/// Inventories to and from the leader are repeated at this interval, in case one was lost.
const REPEAT_INTERVAL_US: u64 = 500_000;
const RECHECK_DELAY_US: u64 = 500_000;
/// A predecessor that was handed off is about to commit, and this check needs no signature.
const PREDECESSOR_RECHECK_DELAY_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(crate) struct Staging {
    /// The batches that the outbox has placed here, in their order.
    offers: Vec<(Hash, EntryId, SignedBatch)>,
    /// The origin and the hash of a slow download that has outlasted its view. This node offers it too, because the
    /// origin's upload could outlast every view.
    late_download: Option<(BankId, Hash)>,
    cache: Cache,
    sources: Sources,
    credits: Credits,
    timer: Option<BatchTimer>,
    /// Since when a large batch has had no route, for lack of a connection to the leader.
    unroutable_since_us: Option<u64>,
    /// Until then a slow download is explained by this node's own link.
    downlink_full_until_us: u64,
    sent_inventory: Inventory,
    /// Only a leader has got `sent_inventory`. The others would download from an older one when this node leads.
    has_unannounced_change: bool,
    next_repetition_us: u64,
    /// Until then every large batch is staged.
    recovery_end_us: u64,
    /// `None` while there is nothing to do.
    next_review_us: Option<u64>,
}

impl Staging {
    fn find_batch(&self, hash: &Hash) -> Option<&SignedBatch> {
        let offer = self.offers.iter().find(|(other, ..)| other == hash);
        offer.map(|(.., batch)| batch).or_else(|| self.cache.find_batch(hash))
    }

    fn list_offered_hashes(&self) -> Vec<Hash> {
        let late_hash = self.late_download.map(|(_, hash)| hash);
        self.offers.iter().map(|(hash, ..)| *hash).chain(late_hash).take(MAX_OFFERED_COUNT).collect()
    }

    pub fn has_offer(&self, id: &EntryId) -> bool {
        self.offers.iter().any(|(_, other, _)| other == id)
    }

    fn schedule_review(&mut self) {
        self.next_review_us.get_or_insert(0);
    }

    pub fn offer_batch(&mut self, batch: SignedBatch) {
        let hash = compute_batch_hash(&batch);
        if self.offers.iter().all(|(other, ..)| *other != hash) {
            self.offers.push((hash, EntryId::from_batch(&batch), batch));
        }
        self.schedule_review();
    }
}

impl<S: Store> Replica<S> {
    /// The new leader checks each batch again, since a new epoch may have replaced its payment key.
    pub(crate) fn enter_staging_view(&mut self) {
        let (now_us, timeout_us) = (self.now.monotonic_us, self.compute_base_timeout_us());
        if self.compute_commit_age_us(now_us) >= timeout_us || self.pacemaker.has_recent_failure() {
            self.staging.recovery_end_us = now_us + NEW_VIEW_TIMEOUT_COUNT * timeout_us;
        }
        self.staging.sources.enter_view(&self.chain.root.get_hash(), now_us);
        self.restart_large_batch_timer();
        self.staging.cache.batches.iter_mut().for_each(|cached| cached.state = State::Unchecked);
        (self.staging.next_repetition_us, self.staging.next_review_us) = (0, Some(0));
    }

    /// Returns true if a batch of the outbox is to be offered instead of handed off.
    pub(crate) fn needs_staging(&self, batch: &SignedBatch) -> bool {
        if self.has_lanes() || SizeClass::from_batch(batch) == SizeClass::Small {
            return false;
        }
        // A handoff would repeat an offered batch, or overtake its offered predecessor.
        let keys = [Some(batch.get_id_key()), batch.get_predecessor_key()];
        batch.get_encoded_length() > MAX_UNSTAGED_BATCH_BYTES
            || (self.now.monotonic_us < self.staging.recovery_end_us
                && batch.get_encoded_length() * self.epoch.members.len() > MAX_REPEATED_BYTES)
            || self.staging.offers.iter().any(|(.., offered)| keys.contains(&Some(offered.get_id_key())))
    }

    pub(crate) fn handle_staging_message(&mut self, sender: BankId, message: &StagingMessage) -> Fallible {
        let now_us = self.now.monotonic_us;
        match message {
            StagingMessage::Inventory(inventory) => {
                if inventory.held.len() <= MAX_STAGED_COUNT && inventory.offered.len() <= MAX_OFFERED_COUNT {
                    self.staging.sources.record_inventory(sender, inventory, now_us);
                }
            }
            StagingMessage::Request(hash) => self.serve_staged_batch(sender, *hash),
            StagingMessage::Response(batch) => self.receive_staged_batch(sender, batch)?,
            StagingMessage::Refusal(hash) => self.handle_refusal(sender, *hash),
            StagingMessage::Credit(count) => {
                if self.bulk.add_credit(sender, (*count).into(), now_us) {
                    self.refund_peer(sender, Channel::Control, 0);
                }
                return Ok(());
            }
        }
        self.staging.schedule_review();
        Ok(())
    }

    pub(crate) fn handle_staging_connection(&mut self, bank: BankId, is_connected: bool) {
        self.staging.sources.reset_source(bank, is_connected, self.now.monotonic_us);
        if is_connected && self.staging.sent_inventory != Inventory::default() {
            self.send_to(bank, StagingMessage::Inventory(self.staging.sent_inventory.clone()).into());
        }
    }

    /// Returns the leader's state for a batch that it has not checked in this view.
    fn check_staged_batch(&self, batch: &SignedBatch) -> Fallible<State> {
        let now_us = self.now.monotonic_us;
        let is_orderable = match self.check_item(&Item::Batch(batch.clone()))? {
            // Any member could otherwise make every voter download batches that never commit.
            Err(Unorderable::Waiting(Wait::Predecessor(key))) if !self.staging.cache.is_in_progress(&key) => {
                return Ok(State::Inactive { until_us: now_us + PREDECESSOR_RECHECK_DELAY_US });
            }
            Ok(()) | Err(Unorderable::Deferred | Unorderable::Waiting(Wait::Predecessor(_))) => true,
            Err(_) => false,
        };
        let is_large = SizeClass::from_batch(batch) == SizeClass::Large;
        Ok(match is_orderable && is_large && self.find_forged_batches(&[batch]).is_empty() {
            true => State::Spreading { since_us: now_us, due_us: None },
            false => State::Inactive { until_us: now_us + RECHECK_DELAY_US },
        })
    }

    /// Returns the leader's next state for a batch that is offered.
    fn advance_staged_batch(&self, index: usize) -> Fallible<State> {
        let (cached, now_us) = (&self.staging.cache.batches[index], self.now.monotonic_us);
        Ok(match cached.state {
            State::Unchecked => self.check_staged_batch(&cached.batch)?,
            State::Inactive { until_us } if now_us >= until_us => self.check_staged_batch(&cached.batch)?,
            State::Proposed { height } if height <= self.chain.root.get_rank().height => {
                State::Inactive { until_us: now_us + RECHECK_DELAY_US }
            }
            State::Spreading { since_us, .. } => {
                State::Spreading { since_us, due_us: self.find_proposal_time_us(cached, since_us) }
            }
            state => state,
        })
    }

    /// Returns `None` until a quorum holds the batch. A voter that lacks it misses every block until it has caught up,
    /// so the last ones get as long again. Unlike `listed_us`, the times of the claims outlast a view.
    fn find_proposal_time_us(&self, cached: &CachedBatch, listed_us: u64) -> Option<u64> {
        let voters = self.epoch.other_voters.iter().copied().filter(|bank| self.peers.is_connected(*bank));
        let claims_us = self.staging.sources.list_claim_times_us(&cached.hash, voters.clone());
        let quorum_us = *claims_us.get(self.epoch.membership.get_quorum().saturating_sub(2))?;
        if claims_us.len() == voters.count() {
            return Some(quorum_us);
        }
        let max_delay_us = self
            .compute_base_timeout_us()
            .max(MAX_DELAY_US_PER_BYTE * cached.batch.get_encoded_length() as u64);
        Some(quorum_us + max_delay_us.min(quorum_us - listed_us.min(claims_us[0])))
    }

    /// Only the first offers reach the leader, so those whose chain starts at an orderable offer go first.
    fn review_offers(&mut self) {
        self.staging.offers.retain(|(_, id, _)| self.outbox.find_batch(id).is_some());
        let mut ready_keys = BTreeSet::new();
        let waiting = Vec::from_iter(self.staging.offers.extract_if(.., |(_, id, batch)| {
            let is_ready = self.outbox.find_awaited_key(id).is_none_or(|key| ready_keys.contains(&key));
            ready_keys.extend(is_ready.then(|| batch.get_id_key()));
            !is_ready
        }));
        self.staging.offers.extend(waiting);
        let Staging { late_download, cache, sources, .. } = &mut self.staging;
        late_download.take_if(|(origin, hash)| {
            cache.find_batch(hash).is_none() || !sources.is_offered_by(*origin, hash)
        });
    }

    /// The leader lists the valid batches that are offered, and a follower keeps those.
    fn review_cache(&mut self) -> Fallible {
        let (now_us, is_leader) = (self.now.monotonic_us, self.is_leader());
        let mut listed = match is_leader {
            true => self.staging.list_offered_hashes(),
            false => self
                .staging
                .sources
                .get_holdings(self.view.leader)
                .iter()
                .map(|holding| holding.hash)
                .collect(),
        };
        for (hash, _, batch) in self.staging.offers.iter().filter(|(hash, ..)| listed.contains(hash)) {
            self.staging.cache.insert_batch(*hash, batch.clone(), State::Unchecked, now_us);
        }
        if is_leader {
            let own_hashes = std::mem::take(&mut listed);
            for index in 0..self.staging.cache.batches.len() {
                let hash = self.staging.cache.batches[index].hash;
                if own_hashes.contains(&hash) || self.staging.sources.is_offered(&hash) {
                    let state = self.advance_staged_batch(index)?;
                    self.staging.cache.batches[index].state = state;
                    listed.extend((!matches!(state, State::Inactive { .. })).then_some(hash));
                }
            }
        }
        self.staging.cache.update_listing(|cached| listed.contains(&cached.hash), now_us);
        Ok(())
    }

    /// Every voter learns of a new copy, of any change at the leader, and of the end of an offer, which it would
    /// otherwise request when it leads. Other changes concern only the leader.
    fn send_inventory(&mut self, is_active: bool) {
        let (now_us, is_leader) = (self.now.monotonic_us, self.is_leader());
        let is_voter = self.find_voter(self.config.bank).is_some();
        let Staging { cache, sent_inventory, next_repetition_us, .. } = &self.staging;
        let served = cache.batches.iter().filter(|cached| is_voter && (cached.is_listed || !is_leader));
        let inventory = Inventory {
            held: served.map(|cached| (cached.hash, cached.batch.get_encoded_length() as u32)).collect(),
            offered: self.staging.list_offered_hashes(),
        };
        let has_changed = inventory != *sent_inventory;
        let is_announcement_due = is_leader && self.staging.has_unannounced_change;
        if !(has_changed || is_announcement_due || (is_active && now_us >= *next_repetition_us)) {
            return;
        }
        let has_new_copy = inventory.held.iter().any(|held| !sent_inventory.held.contains(held));
        let has_ended_offer = sent_inventory.offered.iter().any(|hash| !inventory.offered.contains(hash));
        let is_broadcast = is_leader || has_new_copy || has_ended_offer;
        self.staging.has_unannounced_change =
            !is_broadcast && (has_changed || self.staging.has_unannounced_change);
        let recipients = if is_broadcast { self.epoch.other_voters.clone() } else { vec![self.view.leader] };
        self.send_message(recipients, StagingMessage::Inventory(inventory.clone()).into());
        (self.staging.sent_inventory, self.staging.next_repetition_us) =
            (inventory, now_us + REPEAT_INTERVAL_US);
    }

    /// Does the work that is due, and returns when more is.
    pub(crate) fn review_staging(&mut self) -> Fallible<Option<u64>> {
        let now_us = self.now.monotonic_us;
        self.refuse_expired_responses();
        if self.staging.next_review_us.take_if(|next_us| now_us >= *next_us).is_none() {
            return Ok(self.staging.next_review_us);
        }
        if self.has_lanes() {
            self.staging = Staging::default();
            return Ok(None);
        }
        self.review_offers();
        self.review_cache()?;
        let is_active = !self.staging.offers.is_empty()
            || self.staging.late_download.is_some()
            || self.staging.cache.batches.iter().any(|cached| cached.is_listed);
        self.send_inventory(is_active);
        let is_downloading = self.request_staged_batch();
        self.staging.next_review_us = (is_active || is_downloading).then_some(now_us + REVIEW_INTERVAL_US);
        Ok(self.staging.next_review_us)
    }
}
