//! A bank's local index of the verified history. See docs/history.md.
//!
//! The index is a directory of immutable segments. Each holds the records of a range of positions,
//! which are a function of the ledger alone. So any process may write any range at any time, ranges
//! may overlap, and a damaged segment is deleted and read from the nodes again.
//!
//! ```no_run
//! # use meridel_index::{Freshness, HistoryIndex, LookupKey, LookupQuery};
//! # async fn find() -> Result<(), Box<dyn std::error::Error>> {
//! let index = HistoryIndex::open(meridel_client::Client::from_config_file("client.toml".as_ref())?)?;
//! tokio::spawn(index.clone().follow_ledger());
//! let query = LookupQuery::new(LookupKey::Reference("INV-1".into()));
//! println!("{} transfers", index.find_transfers(&query, Freshness::Fresh).await?.transfers.len());
//! # Ok(()) }
//! ```

mod chain;
mod confirmation;
mod error;
mod feed;
mod index;
mod lookup;
mod merge;
mod paging;
mod records;
mod returns;
mod segment;
mod snapshot;
mod statement;
mod store;
mod temporary_files;

pub use error::IndexError;
pub use feed::{FeedQuery, MovementPage};
pub use index::{Coverage, Freshness, HistoryIndex, IndexStatus};
pub use lookup::{LookupKey, LookupPage, LookupQuery, MatchOutcome, TransferMatch};
