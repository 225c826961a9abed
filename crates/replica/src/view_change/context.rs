//! What the components of `view_change` read of the replica.

use meridel_types::BankId;

/// The replica's state at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ViewContext {
    pub now_us: u64,
    pub own_bank: BankId,
    pub fault_bound: u16,
    pub has_lanes: bool,
    pub uses_relays: bool,

    pub view: u64,
    pub leader: BankId,
    pub view_started_us: u64,
    /// The view's timers start this much later.
    pub first_cut_allowance_us: u64,
    /// The view has a prepare certificate.
    pub is_certified: bool,
    /// The newest committed block is of this view. In view 0 the epoch's genesis counts.
    pub is_root_in_view: bool,
    /// A block of this view has committed.
    pub has_commit: bool,
    /// This node holds an uncommitted block of this view.
    pub has_pending_block: bool,

    /// This node has completed its recovery, and holds every committed entry that it knows of.
    pub is_following: bool,
    pub can_lead: bool,
    /// This node leads, and executes much more slowly than most voters.
    pub is_slow_leader: bool,
    pub has_timed_out: bool,
    pub has_waiting_work: bool,

    /// The view timeout without its backoff.
    pub base_timeout_us: u64,
    /// The median over the voters, with queueing, and at least the distance of the working quorum.
    pub round_trip_us: u64,
    /// At least `round_trip_us`, and follows a new queue sooner.
    pub loaded_round_trip_us: u64,
    /// Most of this node's links have a queue, as when its own link is full or its host pauses.
    pub has_queues: bool,
    pub block_interval_us: u64,
    /// The usual time from a block's arrival to its prepare certificate.
    pub prepare_us: u64,
    /// The interval at which a message to all voters is repeated.
    pub resend_interval_us: u64,
    pub term_us: u64,
    /// The bytes of all batches that this run has committed.
    pub committed_bytes: u64,
}

impl ViewContext {
    pub fn is_leader(&self) -> bool {
        self.leader == self.own_bank
    }

    pub fn get_view_age_us(&self) -> u64 {
        self.now_us - self.view_started_us
    }
}

/// The epoch's leaders, and what this node knows against them.
pub(crate) trait Leaders {
    fn find_leader(&self, view: u64) -> BankId;

    /// Returns true if `bank` is disconnected, proven guilty or catching up, or has ignored a ping for `timeout_us`.
    fn is_suspected(&self, bank: BankId, timeout_us: u64) -> bool;

    /// Returns 0 if `bank` has answered no ping yet.
    fn get_round_trip_us(&self, bank: BankId) -> u64;
}

#[cfg(test)]
pub(super) mod testing {
    use super::*;

    pub const BASE_TIMEOUT_US: u64 = 300_000;
    pub const VOTER_COUNT: usize = 7;

    pub fn get_bank(index: usize) -> BankId {
        BankId::from_devnet_index(index)
    }

    /// Returns the context of bank 6 of 7, a follower with lanes, at the start of `view`. Bank `view % 7` leads.
    pub fn build_context(view: u64, now_us: u64) -> ViewContext {
        ViewContext {
            now_us,
            own_bank: get_bank(6),
            fault_bound: 2,
            has_lanes: true,
            uses_relays: false,
            view,
            leader: get_bank(view as usize % VOTER_COUNT),
            first_cut_allowance_us: 0,
            view_started_us: now_us,
            is_certified: false,
            is_root_in_view: false,
            has_commit: false,
            has_pending_block: false,
            is_following: true,
            can_lead: true,
            is_slow_leader: false,
            has_timed_out: false,
            has_waiting_work: false,
            base_timeout_us: BASE_TIMEOUT_US,
            round_trip_us: 30_000,
            loaded_round_trip_us: 30_000,
            has_queues: false,
            block_interval_us: 10_000,
            committed_bytes: 0,
            prepare_us: 30_000,
            resend_interval_us: 100_000,
            term_us: 30_000_000,
        }
    }

    /// The indexes of the suspected banks.
    #[derive(Default)]
    pub struct Suspects(pub Vec<usize>);

    impl Leaders for Suspects {
        fn find_leader(&self, view: u64) -> BankId {
            get_bank(view as usize % VOTER_COUNT)
        }

        fn is_suspected(&self, bank: BankId, _timeout_us: u64) -> bool {
            self.0.iter().any(|index| get_bank(*index) == bank)
        }

        /// Bank 0 is far away.
        fn get_round_trip_us(&self, bank: BankId) -> u64 {
            if bank == get_bank(0) { 100_000 } else { 30_000 }
        }
    }
}
