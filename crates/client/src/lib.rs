//! The verifying client. It signs, pipelines and fails over between nodes, and returns nothing
//! that it has not verified against genesis.
//!
//! ```no_run
//! # async fn pay(transfers: Vec<meridel_types::Transfer>) -> Result<(), Box<dyn std::error::Error>> {
//! let client = meridel_client::Client::from_config_file("client.toml".as_ref())?;
//! let batch = client.sign_batch(client.build_batch("INV-1", "2027-01-08".parse()?, false, transfers))?;
//! let receipt = client.submit_batch(&batch).await?;
//! println!("position {}", receipt.position);
//! # Ok(()) }
//! ```

mod certificate_cache;
mod chain_table;
mod client;
mod config;
mod conflict;
mod connection;
mod delivery;
mod download;
mod entry_routing;
mod entry_selector;
mod epoch_store;
mod error;
mod failover;
mod failover_window;
mod feed;
mod hedging;
mod history;
mod member_list;
mod member_update;
mod node;
mod node_table;
mod operator;
mod queue;
mod read;
mod receipt;
mod rule_version;
mod statement;
mod substitutes;
mod verifier;

pub use client::{Client, ClientOptions, DEFAULT_HEDGE_DELAY, DEFAULT_TIMEOUT, get_unix_ms};
pub use config::ClientConfig;
pub use connection::PING_REQUEST;
pub use delivery::{
    DeliveredMessage, MAX_DELIVERED_FILE_BYTES, MessageError, check_deliverable, check_delivered_encoding,
    seal_message,
};
pub use epoch_store::copy_verified_state;
pub use error::{ClientError, NodeFailure};
pub use feed::{Feed, FeedPage, list_page_movements};
pub use history::HistoryReader;
pub use member_list::MemberList;
pub use meridel_iso20022::{BusinessTimeZone, Movement, MovementSource, list_movements};
pub use node_table::NodeEndpoint;
pub use queue::QueueListing;
pub use read::{Balance, LedgerStatus, VerifiedRead, compute_confirmed_time_ms};
pub use statement::{Statement, StatementBuilder, StatementQuery, StatementScope};
pub use verifier::Verifier;
