//! The parameters of a new cluster.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_types::{CurrencyDefinition, GenesisAccount, SignatureScheme, select_default_scheme};
use serde::de::DeserializeOwned;

use crate::link::{LINK_FAULTS_FILE_NAME, LinkFaults};

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "New cluster")]
pub struct ClusterOptions {
    /// The number of voters [default: 31].
    #[arg(long)]
    pub voters: Option<usize>,
    /// [default: max(1, (voters - 1) / 4)]
    #[arg(long)]
    pub fault_bound: Option<u16>,
    /// ed25519 or bls12381 [default: by the number of voters].
    #[arg(long)]
    pub signature_scheme: Option<SignatureScheme>,
    /// A key of the [replica] table of node.toml, such as vote_routing=all, window=4 or
    /// block_interval_us=500. Repeatable.
    #[arg(long = "setting", value_name = "KEY=VALUE", value_parser = parse_setting)]
    pub settings: Vec<(String, toml::Value)>,
    /// A key of the [storage] table of node.toml. Repeatable.
    #[arg(long = "storage-setting", value_name = "KEY=VALUE", value_parser = parse_setting)]
    pub storage_settings: Vec<(String, toml::Value)>,
    /// Puts bank i at site i % SITES, and delays the messages between sites.
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    pub sites: Option<u16>,
    /// The round trip between two sites [default: 30].
    #[arg(long, requires = "sites", value_parser = clap::value_parser!(u64).range(..=60_000))]
    pub site_round_trip_ms: Option<u64>,
    /// Further voting keys for each bank, one for each readmission [default: 2].
    #[arg(long)]
    pub spare_keys: Option<usize>,
}

fn parse_setting(text: &str) -> Result<(String, toml::Value)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.into(), value.parse().unwrap_or_else(|_| value.into())))
}

fn build_table<T: DeserializeOwned>(settings: &[(String, toml::Value)]) -> Result<T> {
    Ok(toml::Table::from_iter(settings.iter().cloned()).try_into()?)
}

/// A cluster to create: the options, and what a command adds to them.
#[derive(Clone, Debug, Default)]
pub struct ClusterPlan {
    pub options: ClusterOptions,
    pub accounts: Option<Vec<GenesisAccount>>,
    pub hosts: Vec<String>,
    pub base_port: Option<u16>,
    /// Runs every node behind a link proxy, also without sites.
    pub has_link_proxies: bool,
    /// Adds a bank outside genesis, to be admitted by a motion.
    pub has_candidate: bool,
}

impl ClusterPlan {
    pub fn new(options: ClusterOptions) -> Self {
        Self { options, ..Self::default() }
    }

    fn build_devnet_options(&self) -> Result<DevnetOptions> {
        let (options, defaults) = (&self.options, DevnetOptions::default());
        let voter_count = options.voters.unwrap_or(defaults.voter_count);
        let mut currencies = defaults.currencies.clone();
        for account in self.accounts.iter().flatten() {
            // Scenario amounts are minor units, so the exponent has no effect.
            if currencies.iter().all(|definition| definition.code != account.currency) {
                currencies.push(CurrencyDefinition { code: account.currency, exponent: 2 });
            }
        }
        Ok(DevnetOptions {
            voter_count,
            fault_bound: options.fault_bound,
            base_port: self.base_port,
            hosts: self.hosts.clone(),
            signature_scheme: options.signature_scheme.unwrap_or(select_default_scheme(voter_count)),
            currencies,
            accounts: self.accounts.clone(),
            settings: build_table(&options.settings).context("--setting is invalid")?,
            store_options: build_table(&options.storage_settings).context("--storage-setting is invalid")?,
            ..defaults
        })
    }

    /// Writes the cluster directory. A node gets a link proxy if its directory has a faults file.
    pub fn create_directory(&self, directory: &Path) -> Result<Devnet> {
        let spare_key_count = self.options.spare_keys.unwrap_or(2);
        ensure!(spare_key_count <= 1000, "--spare-keys is {spare_key_count}; the limit is 1000");
        let mut devnet = Devnet::create(directory, &self.build_devnet_options()?)?;
        if self.has_candidate {
            devnet.add_bank(None)?;
        }
        for (index, node) in devnet.get_nodes().iter().enumerate() {
            (0..spare_key_count).try_for_each(|_| node.add_voting_key().map(drop))?;
            let mut faults = LinkFaults::default();
            if let Some(site_count) = self.options.sites.map(usize::from) {
                let neighbors = devnet.get_nodes().iter().skip(index % site_count).step_by(site_count);
                faults.site = neighbors.map(|neighbor| neighbor.get_bank()).collect();
                faults.delay_us = self.options.site_round_trip_ms.unwrap_or(30) * 500;
            }
            if self.has_link_proxies || self.options.sites.is_some() {
                faults.write(&node.get_directory().join(LINK_FAULTS_FILE_NAME))?;
            }
        }
        Ok(devnet)
    }
}
