//! Faults, delays and rate limits on the messages between nodes, and lying voters.

mod faults;
mod proxy;
mod shaped_network;
mod shaper;

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result};
use meridel_adversary::{build_interceptor, strategy::build_strategy_interceptor};
use meridel_keystore::{read_genesis, read_member_secrets, read_node_keys};
use meridel_node::NodeConfig;

pub use self::{faults::*, proxy::*, shaped_network::ShapedNetwork};

/// Builds the proxy for the node that `config_path` describes. A liar signs with its first voting key.
pub fn build_link_proxy(config_path: &Path) -> Result<LinkProxy> {
    let config = NodeConfig::read(config_path)?;
    let build_liar = move |faults: &LinkFaults| {
        let genesis = Arc::new(read_genesis(&config.genesis)?);
        if let Some(ScheduledStrategy { strategy, coalition, .. }) = &faults.strategy {
            let secrets = read_member_secrets(&config.key_directory)?;
            return Ok(Some(build_strategy_interceptor(
                strategy,
                coalition,
                &genesis,
                &secrets,
                rand::random(),
            )));
        }
        let Some(behavior) = &faults.behavior else { return Ok(None) };
        let keys = read_node_keys(&config.key_directory, config.bank)?;
        let voting_key = keys.voting_keys.first().context("a liar needs a voting key")?.clone();
        let (behavior, seed) = (behavior.parse()?, rand::random());
        Ok(Some(build_interceptor(behavior, genesis, config.bank, voting_key, keys.transport_key, seed)))
    };
    Ok(LinkProxy::new(
        config_path.with_file_name(LINK_FAULTS_FILE_NAME),
        rand::random(),
        Box::new(build_liar),
    ))
}
