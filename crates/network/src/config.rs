//! The `[network]` table of node.toml.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use meridel_types::{BankId, PublicKey};
use serde::{Deserialize, Serialize};

/// See docs/configuration.md.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen: SocketAddr,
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
        Self { listen: (Ipv4Addr::LOCALHOST, 7400).into(), peers: BTreeMap::new() }
    }
}
