//! What the peers hold and offer, and the one download that this node awaits at a time.

use std::collections::BTreeMap;

use meridel_types::{BankId, Hash};

use crate::{
    Inventory,
    data_path::{context::Context, lanes::MAX_LARGE_BATCH_BYTES},
};

/// A download below 50 kB/s, a quarter of the least bulk pace, no longer holds up the next one.
const MAX_US_PER_BYTE: u64 = 20;
/// Below 500 kB/s this node's link has room, so another download may start.
const YIELDING_US_PER_BYTE: u64 = 2;
/// Each origin beyond this many that send at once delays the next by `CONCURRENT_DELAY_US`, in case the link is full.
const CONCURRENT_COUNT: usize = 3;
const CONCURRENT_DELAY_US: u64 = 2_000_000;
/// A voter asks a second holder after this many times as long as a correct voter has needed for the batch.
const HEDGE_FACTOR: u64 = 3;
/// What may be in transit before the first fragment arrives.
const INITIAL_BYTES: u64 = 32 << 10;
/// A peer is served the same batch at most once in this time.
const MIN_SERVICE_INTERVAL_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Holding {
    pub hash: Hash,
    pub byte_count: u32,
    pub since_us: u64,
}

#[derive(Debug, Default)]
struct Source {
    held: Vec<Holding>,
    offered: Vec<Hash>,
    /// The batch that it was last asked for and has not sent. A late response is still accepted.
    requested: Option<Hash>,
    /// Sources are asked in the order of this time. It lies further ahead the longer their last download took.
    next_request_us: u64,
    served: Vec<(Hash, u64)>,
}

/// The fields are those of [`Download`].
#[derive(Clone, Copy, Debug)]
pub(super) struct DownloadRequest {
    pub source: BankId,
    pub origin: BankId,
    pub hash: Hash,
    pub max_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Download {
    source: BankId,
    /// The member whose turn it takes besides that of `source`.
    origin: BankId,
    hash: Hash,
    started_us: u64,
    /// The size that the leader has listed. Fragments beyond it earn no time, since nothing verifies them yet.
    max_bytes: usize,
    /// From any source that has been asked, since they share this node's link.
    received_bytes: usize,
    is_refused: bool,
}

#[derive(Debug, Default)]
pub(super) struct Sources {
    by_bank: BTreeMap<BankId, Source>,
    download: Option<Download>,
    /// The number of downloads that have failed in a row.
    failure_count: usize,
    view_started_us: u64,
    /// Orders the sources whose turn came before this view, so that the same ones do not go first at every leader.
    order_factor: u64,
}

/// Returns a factor by whose wrapping products indexes get a pseudo-random order.
pub(super) fn compute_order_factor(seed: &Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| seed.0[index])) | 1
}

impl Sources {
    pub fn enter_view(&mut self, seed: &Hash, now_us: u64) {
        (self.view_started_us, self.order_factor) = (now_us, compute_order_factor(seed));
    }

    pub fn record_inventory(&mut self, bank: BankId, inventory: &Inventory, now_us: u64) {
        let source = self.by_bank.entry(bank).or_default();
        let build_holding = |&(hash, byte_count)| {
            let earlier = source.held.iter().find(|holding| holding.hash == hash);
            earlier.copied().unwrap_or(Holding { hash, byte_count, since_us: now_us })
        };
        source.held = inventory.held.iter().map(build_holding).collect();
        source.offered.clone_from(&inventory.offered);
    }

    /// Runs when a connection to `bank` opens or closes. The peer repeats its inventory on a new one.
    pub fn reset_source(&mut self, bank: BankId, is_connected: bool, now_us: u64) {
        if let Some(source) = self.by_bank.get_mut(&bank).filter(|_| !is_connected) {
            (source.held, source.offered) = Default::default();
        }
        if self.download.is_some_and(|download| download.source == bank) {
            self.finish_download(false, now_us);
        }
    }

    pub fn get_holdings(&self, bank: BankId) -> &[Holding] {
        self.by_bank.get(&bank).map_or(&[], |source| &source.held)
    }

    fn find_claim_us(&self, bank: BankId, hash: &Hash) -> Option<u64> {
        Some(self.get_holdings(bank).iter().find(|holding| holding.hash == *hash)?.since_us)
    }

    /// Returns since when those of `banks` that claim to hold a batch have done so, the earliest first.
    pub fn list_claim_times_us(&self, hash: &Hash, banks: impl Iterator<Item = BankId>) -> Vec<u64> {
        let mut claims_us = Vec::from_iter(banks.filter_map(|bank| self.find_claim_us(bank, hash)));
        claims_us.sort_unstable();
        claims_us
    }

    /// Returns the peers that claim to hold a batch, in the order of their claims.
    pub fn list_holders(&self, hash: &Hash) -> Vec<BankId> {
        let mut holders = Vec::from_iter(self.by_bank.iter().filter_map(|(bank, source)| {
            Some((source.held.iter().find(|holding| holding.hash == *hash)?.since_us, *bank))
        }));
        holders.sort_unstable();
        holders.into_iter().map(|(_, bank)| bank).collect()
    }

    pub fn list_voting_holders(&self, hash: &Hash, context: &Context) -> Vec<BankId> {
        self.list_holders(hash).into_iter().filter(|bank| context.find_voter(*bank).is_some()).collect()
    }

    pub fn get_failure_count(&self) -> usize {
        self.failure_count
    }

    pub fn is_held_by(&self, bank: BankId, hash: &Hash) -> bool {
        self.find_claim_us(bank, hash).is_some()
    }

    /// Returns the batch that `bank` was last asked for and has not sent.
    pub fn find_request(&self, bank: BankId) -> Option<Hash> {
        self.by_bank.get(&bank)?.requested
    }

    /// Ignores any late response of `bank`.
    pub fn cancel_request(&mut self, bank: BankId) {
        if let Some(source) = self.by_bank.get_mut(&bank) {
            source.requested = None;
        }
    }

    /// Returns the one of `banks` whose turn it is.
    pub fn select_source(&self, banks: impl Iterator<Item = BankId>) -> Option<BankId> {
        banks.min_by_key(|bank| self.by_bank.get(bank).map_or(0, |source| source.next_request_us))
    }

    pub fn is_offered(&self, hash: &Hash) -> bool {
        self.by_bank.values().any(|source| source.offered.contains(hash))
    }

    /// Returns the first offer that `is_needed`, of the source whose turn it is.
    pub fn select_offer(&self, is_needed: impl Fn(BankId, &Hash) -> bool) -> Option<(BankId, Hash)> {
        let offers = std::iter::zip(1u64.., &self.by_bank).filter_map(|(index, (&bank, source))| {
            let order =
                (source.next_request_us.max(self.view_started_us), index.wrapping_mul(self.order_factor));
            Some((order, bank, *source.offered.iter().find(|hash| is_needed(bank, hash))?))
        });
        offers.min().map(|(_, bank, hash)| (bank, hash))
    }

    /// Replaces the offers of `bank`.
    pub fn set_offer(&mut self, bank: BankId, hash: Option<Hash>) {
        self.by_bank.entry(bank).or_default().offered = Vec::from_iter(hash);
    }

    /// Returns the source of the awaited download.
    pub fn find_source(&self) -> Option<BankId> {
        self.download.map(|download| download.source)
    }

    pub fn count_senders(&self, is_sending: impl Fn(BankId) -> bool) -> usize {
        self.by_bank.iter().filter(|(bank, source)| source.requested.is_some() && is_sending(**bank)).count()
    }

    /// Returns how long the leader awaits a slow download, if another origin's batch waits for it, or if the same
    /// one has a source that is likely to be faster: a holder, or the origin instead of a mere claim.
    pub fn find_leader_hedge_us(
        &self,
        is_missing: impl Fn(&Hash) -> bool,
        is_sending: impl Fn(BankId) -> bool,
        is_voter: impl Fn(BankId) -> bool,
    ) -> Option<u64> {
        let download = self.download?;
        let is_available = |bank| bank != download.source && !is_sending(bank);
        let is_competing = |bank, hash: &Hash| {
            is_available(bank) && is_missing(hash) && (*hash != download.hash || bank == download.origin)
        };
        if !self.list_holders(&download.hash).into_iter().any(|bank| is_available(bank) && is_voter(bank)) {
            self.select_offer(is_competing)?;
        }
        let excess_count = self.count_senders(is_sending).saturating_sub(CONCURRENT_COUNT) as u64;
        Some((excess_count * CONCURRENT_DELAY_US).min(MAX_LARGE_BATCH_BYTES as u64 * YIELDING_US_PER_BYTE))
    }

    /// Returns how long a follower awaits a slow download, once more than `fault_bound` of `followers` claim the batch.
    pub fn find_follower_hedge_us(
        &self,
        (leader, followers): (BankId, impl Iterator<Item = BankId>),
        fault_bound: usize,
        is_sending: impl Fn(BankId) -> bool,
    ) -> Option<u64> {
        let hash = self.download?.hash;
        let claims_us = self.list_claim_times_us(&hash, followers);
        let duration_us = claims_us.get(fault_bound)?.saturating_sub(self.find_claim_us(leader, &hash)?);
        // The cause may be this node's link, which each further copy slows.
        (duration_us > 0).then(|| HEDGE_FACTOR * duration_us * self.count_senders(is_sending).max(1) as u64)
    }

    pub fn start_download(
        &mut self,
        DownloadRequest { source, origin, hash, max_bytes }: DownloadRequest,
        now_us: u64,
    ) {
        self.by_bank.entry(source).or_default().requested = Some(hash);
        self.download = Some(Download {
            source,
            origin,
            hash,
            started_us: now_us,
            max_bytes: max_bytes.min(MAX_LARGE_BATCH_BYTES),
            received_bytes: 0,
            is_refused: false,
        });
    }

    fn finish_download(&mut self, has_succeeded: bool, now_us: u64) {
        let Some(Download { source, origin, started_us, .. }) = self.download.take() else { return };
        let next_request_us = now_us + (now_us - started_us) * self.by_bank.len() as u64;
        for bank in [source, origin] {
            self.by_bank.entry(bank).or_default().next_request_us = next_request_us;
        }
        self.failure_count = if has_succeeded { 0 } else { self.failure_count + 1 };
    }

    /// Ends a download that is too slow or no longer needed. Returns true while one is awaited.
    /// After `hedge_us`, too slow is any rate that leaves room for another download.
    pub fn review_download(
        &mut self,
        is_needed: impl Fn(&Self, &Hash) -> bool,
        hedge_us: Option<u64>,
        timeout_us: u64,
        now_us: u64,
    ) -> bool {
        let Some(Download { hash, started_us, max_bytes, received_bytes, is_refused, .. }) = self.download
        else {
            return false;
        };
        let byte_count = INITIAL_BYTES + received_bytes.min(max_bytes) as u64;
        let transfer_us = hedge_us
            .unwrap_or(u64::MAX)
            .clamp(byte_count * YIELDING_US_PER_BYTE, byte_count * MAX_US_PER_BYTE);
        let limit_us = if is_refused { timeout_us / 4 } else { timeout_us + transfer_us };
        let is_needed = is_needed(self, &hash);
        if !is_needed || now_us >= started_us + limit_us {
            self.finish_download(!is_needed, now_us);
        }
        self.download.is_some()
    }

    /// Runs for a fragment of any source that was asked for a batch.
    pub fn record_fragment(&mut self, byte_count: usize) {
        if let Some(download) = &mut self.download {
            download.received_bytes += byte_count;
        }
    }

    /// Returns true if `sender` was asked for the batch.
    pub fn record_response(&mut self, sender: BankId, hash: Hash, now_us: u64) -> bool {
        let source = self.by_bank.entry(sender).or_default();
        let is_requested = source.requested.take_if(|requested| *requested == hash).is_some();
        if is_requested && self.download.is_some_and(|download| download.hash == hash) {
            self.finish_download(true, now_us);
        }
        is_requested
    }

    /// Returns true if `sender` was asked for the batch.
    pub fn record_refusal(&mut self, sender: BankId, hash: Hash) -> bool {
        if let Some(download) = &mut self.download {
            download.is_refused |= (download.source, download.hash) == (sender, hash);
        }
        self.by_bank.entry(sender).or_default().requested.take_if(|requested| *requested == hash).is_some()
    }

    /// Returns the batch that `requester` was served last.
    pub fn find_last_service(&self, requester: BankId) -> Option<Hash> {
        self.by_bank.get(&requester)?.served.last().map(|(hash, _)| *hash)
    }

    /// Returns false if `requester` has just been served the batch.
    pub fn record_service(&mut self, requester: BankId, hash: Hash, now_us: u64) -> bool {
        let served = &mut self.by_bank.entry(requester).or_default().served;
        served.retain(|(_, time_us)| now_us < time_us + MIN_SERVICE_INTERVAL_US);
        let is_new = served.iter().all(|(other, _)| *other != hash);
        served.extend(is_new.then_some((hash, now_us)));
        is_new
    }
}
