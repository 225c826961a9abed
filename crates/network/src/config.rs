//! The `[network]` table of node.toml.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU32,
    time::Duration,
};

use meridel_types::{BankId, Member, PublicKey};
use serde::{Deserialize, Serialize};

/// Linux retransmits after about 0.2, 0.6, 1.4 and 3 s. Giving up before the gap between two
/// retransmissions exceeds a second lets a link recover within a second of any outage.
const DEFAULT_LINK_TIMEOUT_MS: NonZeroU32 = NonZeroU32::new(1500).unwrap();

/// See docs/configuration.md.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen: SocketAddr,
    /// A connection whose data stays unacknowledged for this long is replaced. A third of it is the
    /// timeout of a TCP connection attempt, and must exceed the round trip to every peer.
    pub link_timeout_ms: NonZeroU32,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<BankId, PeerOverride>,
}

/// Replaces parts of a member's record, for a proxy or for a node whose records are out of date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeerOverride {
    /// The `host:port` to connect to instead of the registered one.
    pub address: Option<String>,
    pub bootstrap: Option<BootstrapKey>,
}

/// The transport key that a member has in `epoch`. It applies only while the node is in an earlier
/// epoch, so that a forgotten entry cannot keep a replaced key valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BootstrapKey {
    pub transport_key: PublicKey,
    pub epoch: u64,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7400).into(),
            link_timeout_ms: DEFAULT_LINK_TIMEOUT_MS,
            peers: BTreeMap::new(),
        }
    }
}

impl NetworkConfig {
    pub(crate) fn get_connect_timeout(&self) -> Duration {
        Duration::from_millis(self.link_timeout_ms.get().into()) / 3
    }

    /// Returns the banks whose sections suffice to reach them while the node is in `epoch`.
    pub(crate) fn list_bootstrap_peers(
        &self,
        epoch: u64,
    ) -> impl Iterator<Item = (BankId, (PublicKey, &str))> {
        self.peers.iter().filter_map(move |(&bank, peer)| {
            let bootstrap = peer.bootstrap.filter(|bootstrap| epoch < bootstrap.epoch)?;
            Some((bank, (bootstrap.transport_key, peer.address.as_deref()?)))
        })
    }

    /// Returns the transport key and the address to use for `member` while the node is in `epoch`.
    pub(crate) fn resolve_peer<'a>(&'a self, member: &'a Member, epoch: u64) -> (PublicKey, &'a str) {
        let peer = self.peers.get(&member.bank);
        let bootstrap = peer.and_then(|peer| peer.bootstrap).filter(|bootstrap| epoch < bootstrap.epoch);
        (
            bootstrap.map_or(member.transport_key.key, |bootstrap| bootstrap.transport_key),
            peer.and_then(|peer| peer.address.as_deref()).unwrap_or(&member.addresses.peer),
        )
    }
}
