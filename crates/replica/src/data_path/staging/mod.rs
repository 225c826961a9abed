//! Without lanes, spreads a large batch before the leader proposes it, since its block could outlast any view.
//!
//! The copies travel at the bulk pace and outlast views. No voting rule depends on anything here.
//! See docs/protocol.md#staged-batches.

mod announcer;
mod blocks;
mod cache;
mod credit;
mod delegation;
mod downloads;
mod inline_limit;
mod leader;
mod sources;
#[cfg(test)]
mod tests;
mod timer;
mod uploads;

use std::collections::BTreeSet;

use announcer::{Announcer, Audience};
pub(crate) use blocks::omit_staged_batches;
pub use cache::compute_batch_hash;
use cache::{Cache, MAX_STAGED_COUNT, State};
use credit::Credits;
use delegation::Delegations;
use inline_limit::{InlineLimit, LIMIT_DURATION_US};
use meridel_types::{BankId, Hash, SignedBatch};
use sources::Sources;
use timer::BatchTimer;
pub(crate) use timer::TransferProgress;
use uploads::LeaderUpload;

use crate::{
    Channel, Fallible, Inventory, SizeClass, StagingMessage, TableReader,
    data_path::{
        context::{Action, Context, PeerView},
        item_checker::ItemChecker,
        outbox::{EntryId, Outbox},
        timing::Timing,
    },
    sync::bulk::Bulk,
};

/// Without lanes, a larger batch is always staged, and the leader ignores its handoff.
pub(crate) const MAX_UNSTAGED_BATCH_BYTES: usize = 64 << 10;
/// For this many timeouts after a failed view every large batch is staged, because all origins repeat theirs at once.
const NEW_VIEW_TIMEOUT_COUNT: u64 = 4;
/// `NEW_VIEW_TIMEOUT_COUNT` does not apply to a batch of which a copy from every member stays within this size.
const MAX_REPEATED_BYTES: usize = 128 << 10;
/// The limit for one origin, so that it cannot fill the leader's cache.
const MAX_OFFERED_COUNT: usize = MAX_STAGED_COUNT / 2;
const REVIEW_INTERVAL_US: u64 = 5_000;
const RECHECK_DELAY_US: u64 = 500_000;

/// A batch that the outbox has placed here.
#[derive(Debug)]
struct Offer {
    hash: Hash,
    id: EntryId,
    batch: SignedBatch,
}

#[derive(Debug, Default)]
pub(crate) struct Staging {
    /// In the order of their placement.
    offers: Vec<Offer>,
    cache: Cache,
    sources: Sources,
    credits: Credits,
    leader_upload: Option<LeaderUpload>,
    delegations: Delegations,
    inline_limit: InlineLimit,
    announcer: Announcer,
    timer: Option<BatchTimer>,
    /// Since when a large batch has had no route, for lack of a connection to the leader.
    unroutable_since_us: Option<u64>,
    /// Until then a slow download is explained by this node's own link.
    downlink_full_until_us: u64,
    /// When the last requested fragment has arrived.
    fragment_us: u64,
    /// Until then every large batch is staged.
    recovery_end_us: Option<u64>,
    /// `None` while there is nothing to do.
    next_review_us: Option<u64>,
}

impl Staging {
    fn find_batch(&self, hash: &Hash) -> Option<&SignedBatch> {
        let offer = self.offers.iter().find(|offer| offer.hash == *hash);
        offer.map(|offer| &offer.batch).or_else(|| self.cache.find_batch(hash))
    }

    fn list_offered_hashes(&self) -> Vec<Hash> {
        self.offers.iter().map(|offer| offer.hash).take(MAX_OFFERED_COUNT).collect()
    }

    pub fn has_offer(&self, id: &EntryId) -> bool {
        self.offers.iter().any(|offer| offer.id == *id)
    }

    /// Returns when [`Self::review_batches`] is due.
    pub fn find_deadline_us(&self) -> Option<u64> {
        self.next_review_us
    }

    /// Returns true if a batch of the outbox is to be offered instead of handed off.
    pub fn needs_offer(&self, batch: &SignedBatch, context: &Context) -> bool {
        if context.has_lanes || SizeClass::from_batch(batch) == SizeClass::Small {
            return false;
        }
        // A handoff would repeat an offered batch, or overtake its offered predecessor.
        let keys = [Some(batch.get_id_key()), batch.get_predecessor_key()];
        batch.get_encoded_length() > self.inline_limit.get_byte_count(context.timing.now_us)
            || (self.recovery_end_us.is_some_and(|end_us| context.timing.now_us < end_us)
                && batch.get_encoded_length() * context.active_node_count > MAX_REPEATED_BYTES)
            || self.offers.iter().any(|offer| keys.contains(&Some(offer.batch.get_id_key())))
    }

    pub fn offer_batch(&mut self, batch: SignedBatch) {
        let hash = compute_batch_hash(&batch);
        if self.offers.iter().all(|offer| offer.hash != hash) {
            self.offers.push(Offer { hash, id: EntryId::from_batch(&batch), batch });
        }
        self.next_review_us.get_or_insert(0);
    }

    /// The new leader checks each batch again, since a new epoch may have replaced its payment key.
    /// `root_hash` is that of the newest committed block.
    pub fn enter_view(&mut self, follows_failure: bool, root_hash: &Hash, timing: &Timing) {
        if follows_failure {
            // A block that ends its view gets no certificate, so no leader sets a limit for its batch.
            let is_repeated = self
                .recovery_end_us
                .is_some_and(|end_us| (end_us..end_us + LIMIT_DURATION_US).contains(&timing.now_us));
            let duration_us =
                (NEW_VIEW_TIMEOUT_COUNT * timing.timeout_us).max(u64::from(is_repeated) * LIMIT_DURATION_US);
            self.recovery_end_us = self.recovery_end_us.max(Some(timing.now_us + duration_us));
        }
        self.sources.enter_view(root_hash, timing.now_us);
        self.restart_timer();
        self.inline_limit = InlineLimit::default();
        self.cache.batches.iter_mut().for_each(|cached| cached.state = State::Unchecked);
        self.announcer.enter_view();
        self.next_review_us = Some(0);
    }

    pub fn handle_connection(&mut self, bank: BankId, is_connected: bool, now_us: u64) -> Option<Action> {
        self.sources.reset_source(bank, is_connected, now_us);
        self.delegations.reset_source(bank, now_us);
        let inventory = self.announcer.find_inventory().filter(|_| is_connected)?;
        Some(Action::send_to(bank, StagingMessage::Inventory(inventory.clone())))
    }

    pub fn handle_message(
        &mut self,
        sender: BankId,
        message: &StagingMessage,
        bulk: &mut Bulk,
        checker: &ItemChecker<impl TableReader>,
        peers: &impl PeerView,
        context: &Context,
    ) -> Fallible<Vec<Action>> {
        let (now_us, mut actions) = (context.timing.now_us, Vec::new());
        match message {
            StagingMessage::Inventory(inventory) => {
                if inventory.held.len() <= MAX_STAGED_COUNT && inventory.offered.len() <= MAX_OFFERED_COUNT {
                    self.sources.record_inventory(sender, inventory, now_us);
                }
            }
            StagingMessage::Request(hash) => actions.extend(self.serve_request(sender, *hash, bulk, context)),
            StagingMessage::Response(batch) => {
                actions = self.receive_batch(sender, batch, checker, context)?
            }
            StagingMessage::Refusal(hash) => {
                let was_requested = self.sources.record_refusal(sender, *hash)
                    | self.delegations.record_refusal(sender, *hash);
                if was_requested && !peers.is_receiving_from(sender) {
                    actions.push(Action::DiscardFragments(sender));
                }
            }
            StagingMessage::Delegation(hash) => self.handle_delegation(sender, *hash, context),
            StagingMessage::InlineLimit(byte_count) => {
                if sender == context.leader {
                    self.inline_limit.set_byte_count(*byte_count, now_us);
                }
            }
            StagingMessage::Credit(count) => {
                if bulk.add_credit(sender, (*count).into(), now_us) {
                    let channel = Channel::Control;
                    actions.push(Action::RefundMessage {
                        bank: sender,
                        channel,
                        byte_count: 0,
                        is_useful: true,
                    });
                }
                return Ok(actions);
            }
        }
        self.next_review_us.get_or_insert(0);
        Ok(actions)
    }

    /// Updates the offers and the cache, announces them, and starts the next download.
    pub fn review_batches(
        &mut self,
        outbox: &Outbox,
        checker: &ItemChecker<impl TableReader>,
        peers: &impl PeerView,
        context: &Context,
    ) -> Fallible<Vec<Action>> {
        if context.has_lanes {
            *self = Self::default();
            return Ok(Vec::new());
        }
        self.review_offers(outbox);
        self.review_cache(checker, peers, context)?;
        let is_active = !self.offers.is_empty() || self.cache.batches.iter().any(|cached| cached.is_listed);
        let mut actions = Vec::from_iter(self.announce_inventory(is_active, peers, context));
        let is_downloading = self.review_downloads(peers, context, &mut actions)
            | self.review_delegations(peers, context, &mut actions);
        self.next_review_us =
            (is_active || is_downloading).then_some(context.timing.now_us + REVIEW_INTERVAL_US);
        Ok(actions)
    }

    /// Only the first offers reach the leader, so those whose chain starts at an orderable offer go first.
    fn review_offers(&mut self, outbox: &Outbox) {
        self.offers.retain(|offer| outbox.find_batch(&offer.id).is_some());
        let mut ready_keys = BTreeSet::new();
        let waiting = Vec::from_iter(self.offers.extract_if(.., |offer| {
            let is_ready = outbox.find_awaited_key(&offer.id).is_none_or(|key| ready_keys.contains(&key));
            ready_keys.extend(is_ready.then(|| offer.batch.get_id_key()));
            !is_ready
        }));
        self.offers.extend(waiting);
    }

    /// The leader lists the valid batches that are offered, and a follower keeps those.
    fn review_cache(
        &mut self,
        checker: &ItemChecker<impl TableReader>,
        peers: &impl PeerView,
        context: &Context,
    ) -> Fallible {
        let now_us = context.timing.now_us;
        let mut listed = match context.is_leader() {
            true => self.list_offered_hashes(),
            false => self.sources.get_holdings(context.leader).iter().map(|holding| holding.hash).collect(),
        };
        for offer in self.offers.iter().filter(|offer| listed.contains(&offer.hash)) {
            self.cache.insert_batch(offer.hash, offer.batch.clone(), State::Unchecked, now_us);
        }
        if context.is_leader() {
            let own_hashes = std::mem::take(&mut listed);
            for index in 0..self.cache.batches.len() {
                let cached = &self.cache.batches[index];
                if own_hashes.contains(&cached.hash) || self.sources.is_offered(&cached.hash) {
                    let state = self.compute_next_state(cached, checker, peers, context)?;
                    listed.extend((!matches!(state, State::Inactive { .. })).then_some(cached.hash));
                    self.cache.batches[index].state = state;
                }
            }
        }
        self.cache.update_listing(|cached| listed.contains(&cached.hash), now_us);
        Ok(())
    }

    fn announce_inventory(
        &mut self,
        is_active: bool,
        peers: &impl PeerView,
        context: &Context,
    ) -> Option<Action> {
        let (is_voter, is_leader) = (context.find_voter(context.own_bank).is_some(), context.is_leader());
        let served = self.cache.batches.iter().filter(|cached| is_voter && (cached.is_listed || !is_leader));
        let inventory = Inventory {
            held: served.map(|cached| (cached.hash, cached.batch.get_encoded_length() as u32)).collect(),
            offered: self.list_offered_hashes(),
        };
        let recipients =
            match self.announcer.update_inventory(&inventory, is_leader, is_active, context.timing.now_us)? {
                Audience::Leader => vec![context.leader],
                Audience::Voters => peers.get_other_voters().to_vec(),
            };
        Some(Action::Send { recipients, message: StagingMessage::Inventory(inventory).into() })
    }
}
