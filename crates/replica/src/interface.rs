//! The values that cross the boundary between the replica and its driver.

use std::{any::Any, sync::Arc};

use meridel_types::{
    BankId, Genesis, MemberRecord, SecretKey, VotingKeyHandle,
    api::{NodeStatus, Response},
};

use crate::{Channel, ExecutionJob, Message, StoreError, VerificationJob, VoteRouting};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never decreases. All timers use it.
    pub monotonic_us: u64,
    /// The wall clock, which may be wrong and may jump. Only ledger time uses it.
    pub unix_ms: u64,
}

/// Identifies a client request. The driver never reuses one.
pub type RequestId = u64;

#[derive(Clone, Debug)]
pub enum Output {
    /// Delivery is best effort: the replica repairs every loss. It never names itself.
    Send {
        recipients: Vec<BankId>,
        message: Message,
    },
    Respond {
        id: RequestId,
        response: Response,
    },
    /// The driver stops reading this connection for `duration_us`, so that the sender's flow control
    /// stops a flood before it fills the link. The replica drops what arrives meanwhile.
    Throttle {
        bank: BankId,
        channel: Channel,
        duration_us: u64,
    },
    /// The driver runs the job on any thread, and passes its result to `Replica::handle_verified`.
    Verify(VerificationJob),
    /// The driver runs these jobs in order on any thread, and passes their results to `Replica::handle_executed`
    /// in order. At most 16 are outstanding.
    Execute(Box<ExecutionJob>),
    /// The driver drops this on any thread. Freeing a large block takes a millisecond.
    Release(Arc<dyn Any + Send + Sync>),
    /// The banks to connect to and to accept, at the start, after each epoch boundary, and while one is overdue.
    Members(Arc<Vec<MemberRecord>>),
}

/// A condition under which the node must stop. No message or request causes one.
#[derive(Clone, Debug, thiserror::Error)]
pub enum FatalError {
    #[error("storage failure: {0}")]
    Store(#[from] StoreError),
    #[error("inconsistent state: {0}")]
    Inconsistent(String),
}

impl From<meridel_types::Error> for FatalError {
    fn from(error: meridel_types::Error) -> Self {
        Self::Inconsistent(error.message)
    }
}

/// Timing and routing. No value weakens safety.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The view timeout before measured round trips and syncs are added.
    pub min_view_timeout_ms: u64,
    /// How long a leader orders batches before it hands over.
    pub leader_term_ms: u64,
    /// One peer is pinged per interval, in turn. Only the simulator changes it.
    #[serde(skip)]
    pub ping_interval_ms: u64,
    /// `None` is `All` up to 64 voters, and `Relays` above. A node yields to a path that more than f voters prefer.
    pub vote_routing: Option<VoteRouting>,
    /// The number of proposed blocks without a certificate. `None` follows the round trip.
    pub window: Option<u64>,
    /// The least time between two blocks. `None` follows the round trip.
    pub block_interval_us: Option<u64>,
    /// Without lanes, the number of relays through which a leader sends, or 0. `None` follows the voter count.
    /// Only the simulator changes it.
    #[serde(skip)]
    pub relay_count: Option<usize>,
    /// The size at which a leader stops adding work to a block, and catch-up to a response.
    pub target_block_bytes: usize,
    /// A starting peer that lacks at least this many entries gets a snapshot. An epoch counts as 100 more.
    pub snapshot_distance: u64,
    /// A block with at least this many bytes of ranges executes as an [`Output::Execute`]. With `None`, the
    /// replica executes every block itself. The driver sets it.
    #[serde(skip)]
    pub min_execution_job_bytes: Option<u64>,
    /// True while the replica's thread is busy and other cores are not. The driver sets it.
    #[serde(skip)]
    pub is_loaded: bool,
}

const DAY_MS: u64 = 86_400_000;
/// A century.
const MAX_LEADER_TERM_MS: u64 = 36_500 * DAY_MS;

impl Settings {
    /// Fails for a value with which a timer would overflow, or views would end before their next block.
    /// Every value of the other keys works.
    pub fn validate(&self) -> Result<(), String> {
        let max_interval_us = self.min_view_timeout_ms.saturating_mul(1000);
        for (key, value, max, reason) in [
            ("min_view_timeout_ms", self.min_view_timeout_ms, DAY_MS, "one day"),
            ("leader_term_ms", self.leader_term_ms, MAX_LEADER_TERM_MS, "100 years"),
            (
                "block_interval_us",
                self.block_interval_us.unwrap_or(0),
                max_interval_us,
                "min_view_timeout_ms",
            ),
        ] {
            if value > max {
                return Err(format!("replica.{key} is {value}, expected at most {max} ({reason})"));
            }
        }
        Ok(())
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            min_view_timeout_ms: 150,
            leader_term_ms: 30_000,
            ping_interval_ms: 50,
            vote_routing: None,
            window: None,
            block_interval_us: None,
            relay_count: None,
            target_block_bytes: 2 << 20,
            snapshot_distance: 20_000,
            min_execution_job_bytes: None,
            is_loaded: false,
        }
    }
}

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// Must have passed `Genesis::verify`.
    pub genesis: Arc<Genesis>,
    pub bank: BankId,
    /// The replica votes with the one that the epoch's membership names, and else observes.
    pub voting_keys: Vec<VotingKeyHandle>,
    pub transport_key: SecretKey,
    /// Secret, and different at every start. Nonces are derived from it.
    pub random_seed: [u8; 32],
    pub settings: Settings,
}

/// A message on its way through an [`Interceptor`].
#[derive(Clone, Debug)]
pub enum Routed {
    Incoming { sender: BankId, message: Message },
    Outgoing { recipient: BankId, message: Message },
}

/// Sits between a replica and its network, so that test programs can inject faults into an
/// otherwise unchanged node. Only what it pushes to `routed` is delivered.
pub trait Interceptor: Send {
    fn handle_message(&mut self, now: Now, message: Routed, routed: &mut Vec<Routed>);

    /// May change a response before the client gets it.
    fn handle_response(&mut self, _now: Now, _response: &mut Response) {}

    /// Runs after every poll of the replica, and returns the `monotonic_us` of its next deadline.
    fn poll(&mut self, now: Now, get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64;
}
