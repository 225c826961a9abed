//! The state of one peer that the node's thread and the connector thread share.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use meridel_replica::Channel;
use meridel_types::{BankId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::watch;

/// In order of priority. A channel's index here is `channel as usize`.
pub(crate) const CHANNELS: [Channel; 2] = [Channel::Control, Channel::Payload];

/// A peer gets this many new connections at once, and then one per interval. That bounds the log
/// lines and the replica's work that a faulty peer can cause by reconnecting.
pub(crate) const CONNECTION_BURST_COUNT: u32 = 16;
pub(crate) const CONNECTION_INTERVAL: Duration = Duration::from_millis(250);

/// A peer under one transport key. A new key makes a new link.
#[derive(Debug)]
pub(crate) struct Link {
    pub bank: BankId,
    pub transport_key: PublicKey,
    /// Whether this side decides which connection a channel uses. It has the lower bank id.
    pub is_arbiter: bool,
    pub address: Mutex<String>,
    lease_counts: [watch::Sender<usize>; 2],
    /// When the rate limit allows a full burst again.
    burst_refill_time: Mutex<Instant>,
}

/// Marks a channel as connected for as long as its connection exists, on whichever thread.
#[derive(Debug)]
pub(crate) struct Lease {
    pub link: Arc<Link>,
    pub channel: Channel,
}

impl Link {
    pub(crate) fn new(own_bank: BankId, bank: BankId, transport_key: PublicKey, address: &str) -> Arc<Self> {
        Arc::new(Self {
            bank,
            transport_key,
            is_arbiter: own_bank < bank,
            address: Mutex::new(address.into()),
            lease_counts: Default::default(),
            burst_refill_time: Mutex::new(Instant::now()),
        })
    }

    /// Returns `None` beyond the rate limit, or if this side is the arbiter and the channel has a
    /// connection. The other side follows the arbiter, so its second lease means that its first
    /// connection is dead.
    pub(crate) fn acquire_lease(self: &Arc<Self>, channel: Channel) -> Option<Lease> {
        let is_granted = self.lease_counts[channel as usize].send_if_modified(|lease_count| {
            let is_granted = (*lease_count == 0 || !self.is_arbiter) && self.consume_rate_limit();
            *lease_count += usize::from(is_granted);
            is_granted
        });
        is_granted.then(|| Lease { link: Arc::clone(self), channel })
    }

    fn consume_rate_limit(&self) -> bool {
        let (now, mut refill_time) = (Instant::now(), self.burst_refill_time.lock());
        let next_refill_time = now.max(*refill_time) + CONNECTION_INTERVAL;
        let is_allowed = next_refill_time <= now + CONNECTION_BURST_COUNT * CONNECTION_INTERVAL;
        if is_allowed {
            *refill_time = next_refill_time;
        }
        is_allowed
    }

    pub(crate) fn is_connected(&self, channel: Channel) -> bool {
        *self.lease_counts[channel as usize].borrow() > 0
    }

    pub(crate) async fn wait_for_state(&self, channel: Channel, is_connected: bool) {
        let mut lease_count = self.lease_counts[channel as usize].subscribe();
        // The wait fails only without a sender, which `self` holds.
        let _ = lease_count.wait_for(|&lease_count| (lease_count > 0) == is_connected).await;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.link.lease_counts[self.channel as usize].send_modify(|lease_count| *lease_count -= 1);
    }
}
