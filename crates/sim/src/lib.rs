//! Runs production replicas on a simulated clock, network and disk, and checks every promise after
//! every step. See docs/simulation.md.
//!
//! [`Cluster`] is the simulated system, which scripted tests drive directly. [`run_schedule`]
//! drives it with faults drawn from a seed, and [`run_campaign`] runs many seeds in parallel.

mod campaign;
mod checker;
mod client;
mod cluster;
mod coverage;
mod execution_jobs;
mod faults;
mod items;
mod keys;
mod load;
mod network;
mod node;
mod overload;
mod processor;
mod progress;
mod schedule;
mod search;
mod store;
mod tail;
mod trace;
mod traffic;
mod transport;
mod tunnel;
mod violation;
mod wide_area;

pub use campaign::{CampaignOptions, CampaignReport, run_campaign};
pub use checker::{Checker, Model, Trigger};
pub use client::{OperationId, Retry};
pub use cluster::{Cluster, ClusterConfig};
pub use coverage::{Coverage, Mark};
pub use faults::DiskFault;
pub use keys::{get_bank, get_secrets};
pub use load::{BankReport, Latencies, LoadOptions, LoadReport, NodeReport, SecondReport, run_load};
pub use network::{Envelope, LinkFaults, MessageGroup, RuleAction, RuleId};
pub use node::NodeIndex;
pub use overload::REQUIRED_SHARE_PERCENT;
pub use progress::PROGRESS_TIMEOUT_US;
pub use schedule::{ScheduleOptions, ScheduleReport, run_schedule};
pub use search::{Evaluator, Finding, Impact, Search};
pub use store::{Disk, MemoryStore};
pub use tail::{NoiseOptions, TailFault, TailOptions, TailReport, run_tail};
pub use transport::{Capacity, Usage};
pub use tunnel::PacketCost;
pub use violation::{Check, Violation};
pub use wide_area::{Change, WideAreaPlan};

type Random = rand::rngs::Xoshiro256PlusPlus;

pub const MILLISECOND_US: u64 = 1_000;
pub const SECOND_US: u64 = 1_000_000;
