//! One node's logic as a state machine without I/O. Start with [`Replica`].

mod admission;
mod aggregation;
mod backoff;
mod bulk;
mod carrier;
mod catch_up;
mod chain;
mod commit;
#[cfg(test)]
mod component_tests;
mod cuts;
mod data_path;
mod deferred;
mod encoded_entries;
mod entry_transfer;
mod fair_queue;
mod fetcher;
mod fragments;
mod handover;
mod health;
mod hedge_delay;
mod inbound;
mod inline_work;
mod interface;
mod lanes;
mod lateness;
mod leader;
mod leader_budgets;
mod log;
mod message;
mod monitor;
mod outbox;
mod overdue;
mod pacemaker;
mod pacing;
mod packets;
mod page_repair;
mod peers;
mod proposals;
mod publishing;
mod pulls;
mod rate_limit;
mod reads;
mod recovery;
mod relay;
mod replica;
mod requests;
mod serving;
mod sites;
mod state;
mod state_sync;
mod status;
mod store;
mod timeouts;
mod timing;
mod voting;
mod waste;
mod window;

pub use chain::BranchIndex;
pub use encoded_entries::EncodedEntries;
pub use fragments::FragmentJoiner;
pub use interface::*;
pub use lanes::{VerificationJob, VerificationResult, compute_checksum, extend_hash};
pub use message::*;
pub use replica::Replica;
pub use store::*;

type Fallible<T = ()> = Result<T, FatalError>;

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<Option<u64>> =
            std::sync::LazyLock::new(|| std::env::var($name).ok()?.parse().ok());
        V.unwrap_or($default)
    }};
}
pub(crate) use knob;
