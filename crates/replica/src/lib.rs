//! One node's logic as a state machine without I/O. Start with [`Replica`].

mod admission;
mod aggregation;
mod catch_up;
mod chain;
mod commit;
mod deferred;
mod encoded_entries;
mod entry_transfer;
mod fetcher;
mod forwarding;
mod interface;
mod leader;
mod log;
mod mempool;
mod message;
mod monitor;
mod pacemaker;
mod peers;
mod proposals;
mod publishing;
mod rate_limit;
mod reads;
mod recovery;
mod relay;
mod replica;
mod requests;
mod serving;
mod state;
mod state_sync;
mod status;
mod store;
mod timeouts;
mod voting;

pub use encoded_entries::EncodedEntries;
pub use interface::*;
pub use message::*;
pub use replica::Replica;
pub use store::*;

type Fallible<T = ()> = Result<T, FatalError>;
