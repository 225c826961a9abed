//! Restart recovery, catch-up, state sync and history repair, and the service of peers that need them.

pub(crate) mod bulk;
pub(crate) mod catch_up;
mod continuity;
pub(crate) mod entry_transfer;
pub(crate) mod fetcher;
mod hedge_delay;
mod lag;
pub(crate) mod page_repair;
mod peer_views;
pub(crate) mod range_job;
pub(crate) mod recovery;
pub(crate) mod rejoin;
pub(crate) mod replay;
mod routing;
pub(crate) mod serving;
pub(crate) mod state_sync;

/// The limits of the pause before a peer that has failed gets another request for blocks or entries.
const MIN_BACKOFF_US: u64 = 50_000;
const MAX_BACKOFF_US: u64 = 1_000_000;
