//! Creates or reopens a cluster directory, and controls one process per node.
//!
//! ```text
//! genesis.json
//! banks/<BIC>/{node.toml, client.toml, member.json, keys/, data/, node.log}
//! ```
//!
//! Every method blocks. In asynchronous code, call the slow ones (creation, waiting, disk copies)
//! through `spawn_blocking`.

mod clock;
mod cluster;
mod gateway;
mod node;
mod options;
mod ports;
mod process;
mod setup;
mod status;

pub use clock::ShiftedClock;
pub use cluster::*;
pub use gateway::Gateway;
pub use node::*;
pub use options::*;
pub use setup::{create_operator_token, format_client_config, initialize_bank_directory};
