//! Formats, keys, membership, certificates and the verification of receipts and reads.
//!
//! Everything that is hashed or signed is encoded with Borsh. JSON is only a presentation.

#[macro_use]
mod encoding;

pub mod api;
mod bank_accounts;
mod batch;
mod batch_index;
mod batch_signatures;
mod block;
mod bloom_filter;
mod bounded;
mod cancellation;
mod certificate;
mod derived_copy;
mod entry;
mod epoch_chain;
mod error;
mod evidence;
mod flags;
mod genesis;
mod hash;
pub mod health;
mod history_search;
mod identifiers;
mod key_handle;
mod latency;
mod member;
mod membership;
pub mod merkle;
mod motion;
mod multisignature;
mod primitives;
mod queue;
mod read;
mod receipt;
mod returns;
mod rule_set;
mod signature;
mod table_key;
pub mod testing;
mod voting_key;
mod work_meter;

pub use bank_accounts::*;
pub use batch::*;
pub use batch_index::*;
pub use batch_signatures::*;
pub use block::*;
pub use bloom_filter::BloomFilter;
pub use cancellation::*;
pub use certificate::*;
pub use encoding::{decode, encode, parse_hex};
pub use entry::*;
pub use epoch_chain::*;
pub use error::*;
pub use evidence::*;
pub use genesis::*;
pub use hash::*;
pub use history_search::search_history;
pub use identifiers::*;
pub use key_handle::*;
pub use member::*;
pub use membership::*;
pub use motion::*;
pub use primitives::HAS_SIMULATED_SIGNATURES;
pub use queue::*;
pub use read::*;
pub use receipt::*;
pub use returns::find_returned_uetr;
pub use rule_set::*;
pub use signature::*;
pub use table_key::*;
pub use voting_key::*;
pub use work_meter::WorkUnit;
