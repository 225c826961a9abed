//! The arguments that every command with a cluster shares.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Args;
use meridel_client::{BusinessTimeZone, Client, ClientConfig};
use meridel_types::{BankId, Currency};

/// Limits a read of the member list that is not the command's own work.
const MEMBER_REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

pub const CONFIG_VARIABLE: &str = "MERIDEL_CLIENT_CONFIG";

pub fn parse_currency(text: &str) -> Result<Currency, meridel_types::Error> {
    text.trim().to_ascii_uppercase().parse()
}

#[derive(Args)]
pub struct ClientArguments {
    /// The bank's client.toml
    #[arg(long, value_name = "FILE", env = CONFIG_VARIABLE)]
    pub config: PathBuf,
    #[command(flatten)]
    pub call: CallArguments,
}

#[derive(Args)]
pub struct CallArguments {
    /// The node to ask first [default: the bank's own]
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize)]
    pub node: Option<BankId>,
    /// How long to wait for each verified answer
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub timeout_s: u64,
}

impl CallArguments {
    pub fn open_client(&self, config: &ClientConfig) -> Result<Client> {
        let client = Client::new(config.load_options(config.load_verifier()?)?)?;
        let client = client.with_timeout(Duration::from_secs(self.timeout_s)).with_awaited_member_download();
        Ok(self.node.map_or_else(|| client.clone(), |bank| client.with_entry_node(bank)))
    }
}

impl ClientArguments {
    /// Opens a client that has not read the payment key, which only `submit` needs.
    pub fn open_client(&self) -> Result<Client> {
        self.call.open_client(&ClientConfig { payment_key: None, ..ClientConfig::read(&self.config)? })
    }

    pub fn read_time_zone(&self) -> Result<BusinessTimeZone> {
        Ok(ClientConfig::read(&self.config)?.business_time_zone.unwrap_or_default())
    }

    /// Opens a client for requests to one node: `--node`, else the bank's own and never another.
    pub async fn open_node_client(&self) -> Result<Client> {
        let client = self.open_client()?;
        let node_client = client.with_entry_node(self.call.node.unwrap_or(client.get_bank()));
        if node_client.with_timeout(MEMBER_REFRESH_TIMEOUT).get_node_status().await.is_err() {
            locate_nodes(&client).await;
        }
        Ok(node_client)
    }
}

/// Asks the other nodes for the member list, in case a node has joined, moved or changed its key.
/// A failure is left for the request to that node to report.
pub async fn locate_nodes(client: &Client) {
    let client = client.with_default_entry_node().with_timeout(MEMBER_REFRESH_TIMEOUT);
    // While reads have answers, the list is only long, and a copy from each node would delay its download.
    if client.get_members().await.is_err() && client.get_status().await.is_err() {
        client.fetch_certified_members().await;
    }
}

/// Stores the current addresses and transport keys for the next command, if they may have changed.
pub async fn refresh_members(client: &Client) {
    // The next command tries again, and any one reachable node is enough for it.
    let _ = client.with_timeout(MEMBER_REFRESH_TIMEOUT).refresh_members().await;
}
