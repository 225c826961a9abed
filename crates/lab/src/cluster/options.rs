//! The parameters of a new cluster.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use meridel_devnet::{Devnet, DevnetOptions};
use meridel_types::{CurrencyDefinition, GenesisAccount, SignatureScheme, select_default_scheme};
use serde::de::DeserializeOwned;

use crate::link::{LINK_FAULTS_FILE_NAME, LinkFaults, ShapedNetwork};

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "New cluster", group = clap::ArgGroup::new("site_layout"))]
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
    #[arg(long, group = "site_layout", value_parser = clap::value_parser!(u16).range(2..))]
    pub sites: Option<u16>,
    /// Fills sites of these sizes in the order of the banks, such as 24,7. They add up to the voters.
    #[arg(long, group = "site_layout", value_delimiter = ',')]
    pub site_sizes: Vec<usize>,
    /// The round trip between two sites [default: 30].
    #[arg(long, requires = "site_layout", value_parser = clap::value_parser!(u64).range(..=60_000))]
    pub site_round_trip_ms: Option<u64>,
    /// Limits each node's uplink, and its downlink, to this rate. Its peer connections share them.
    #[arg(long, value_parser = parse_mbit_s)]
    pub link_mbit_s: Option<f64>,
    /// Another rate for the link of one bank, such as 3=20. Repeatable.
    #[arg(long, value_name = "BANK=MBIT_S", requires = "link_mbit_s", value_parser = parse_bank_rate)]
    pub bank_link_mbit_s: Vec<(usize, f64)>,
    /// Further voting keys for each bank, one for each readmission [default: 2].
    #[arg(long)]
    pub spare_keys: Option<usize>,
}

fn parse_setting(text: &str) -> Result<(String, toml::Value)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.into(), value.parse().unwrap_or_else(|_| value.into())))
}

fn parse_mbit_s(text: &str) -> Result<f64> {
    let mbit_s = text.parse()?;
    ensure!((0.1..=100_000.0).contains(&mbit_s), "expected 0.1 to 100000 Mbit/s");
    Ok(mbit_s)
}

fn parse_bank_rate(text: &str) -> Result<(usize, f64)> {
    let (bank, mbit_s) = text.split_once('=').context("expected BANK=MBIT_S")?;
    Ok((bank.parse()?, parse_mbit_s(mbit_s)?))
}

impl ClusterOptions {
    pub fn has_sites(&self) -> bool {
        self.sites.is_some() || !self.site_sizes.is_empty()
    }

    /// With `site_sizes`, a bank that is admitted later is at the first site.
    pub fn find_site(&self, bank: usize) -> usize {
        let mut end = 0;
        let sized_site = self.site_sizes.iter().position(|size| {
            end += size;
            bank < end
        });
        sized_site.unwrap_or(bank % self.sites.map_or(1, usize::from))
    }

    fn get_site_delay(&self) -> Duration {
        Duration::from_micros(self.site_round_trip_ms.unwrap_or(30) * 500)
    }

    /// Starts the limited links, if there are any, and makes the nodes reach each other through them.
    pub fn start_links(&self, devnet: &Devnet) -> Result<Option<ShapedNetwork>> {
        let (Some(mbit_s), nodes) = (self.link_mbit_s, devnet.get_nodes()) else { return Ok(None) };
        let mut rates = vec![mbit_s; nodes.len()];
        for &(bank, mbit_s) in &self.bank_link_mbit_s {
            let describe = || format!("--bank-link-mbit-s names bank {bank}, expected below {}", nodes.len());
            *rates.get_mut(bank).with_context(describe)? = mbit_s;
        }
        // Each pair of nodes has two listeners, and two connections of two sockets.
        let (file_count, file_limit) = (4 * nodes.len().pow(2) as u64, meridel_network::raise_file_limit()?);
        ensure!(
            file_count <= file_limit,
            "--link-mbit-s needs {file_count} open files; the limit is {file_limit}"
        );
        let network = ShapedNetwork::new(rates)?;
        for (index, node) in nodes.iter().enumerate() {
            let mut addresses = Vec::new();
            for (peer_index, peer) in nodes.iter().enumerate().filter(|(other, _)| *other != index) {
                let delay =
                    self.get_site_delay() * u32::from(self.find_site(index) != self.find_site(peer_index));
                let target_address = peer.get_member().addresses.peer.parse()?;
                let address = network.start_relay(index, peer_index, target_address, delay)?;
                addresses.push((peer.get_bank(), address.to_string()));
            }
            node.set_peer_addresses(addresses)?;
        }
        Ok(Some(network))
    }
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
        let size_sum = options.site_sizes.iter().fold(0, |sum: usize, size| sum.saturating_add(*size));
        ensure!(
            options.site_sizes.is_empty() || size_sum == voter_count,
            "--site-sizes add up to {size_sum}, expected the {voter_count} of --voters"
        );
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
        // Limited links delay the bytes themselves.
        let has_delays = self.options.has_sites() && self.options.link_mbit_s.is_none();
        for (index, node) in devnet.get_nodes().iter().enumerate() {
            (0..spare_key_count).try_for_each(|_| node.add_voting_key().map(drop))?;
            let mut faults = LinkFaults::default();
            if has_delays {
                let neighbors = devnet.get_nodes().iter().enumerate();
                let neighbors = neighbors
                    .filter(|(other, _)| self.options.find_site(*other) == self.options.find_site(index));
                faults.site = neighbors.map(|(_, neighbor)| neighbor.get_bank()).collect();
                faults.delay_us = self.options.get_site_delay().as_micros() as u64;
            }
            if self.has_link_proxies || has_delays {
                faults.write(&node.get_directory().join(LINK_FAULTS_FILE_NAME))?;
            }
        }
        Ok(devnet)
    }
}
