//! The processor time of a node's single thread. It follows the work that the replica really does.

use meridel_types::{SignatureScheme, WorkUnit};

/// Waking, polling the sockets and polling the replica.
pub(crate) const TURN_NS: u64 = 3_000;
/// One read or write on a socket, with its TLS record.
pub(crate) const SYSTEM_CALL_NS: u64 = 6_000;
/// Dispatching one message, request or response.
pub(crate) const MESSAGE_NS: u64 = 500;
/// Encrypting and copying.
pub(crate) const SENT_BYTE_NS: u64 = 1;
/// Decrypting, decoding and computing the content hashes of batches.
pub(crate) const RECEIVED_BYTE_NS: u64 = 4;

fn get_unit_cost_ns(unit: WorkUnit) -> u64 {
    match unit {
        // Every lookup and every executed item needs a hash, so these two also stand for that work.
        WorkUnit::Hash => 500,
        WorkUnit::HashedByte => 1,
        WorkUnit::Ed25519Signing => 16_000,
        WorkUnit::Ed25519Batch => 13_000,
        WorkUnit::Ed25519Check => 6_000,
        WorkUnit::BlsSigning => 200_000,
        WorkUnit::BlsCheck => 1_400_000,
    }
}

/// Returns the checks on one block's path: of the proposal, and in both phases by a relay, the leader and a voter.
pub(crate) fn estimate_block_cost_ns(scheme: SignatureScheme, voter_count: usize) -> u64 {
    7 * match scheme {
        SignatureScheme::Ed25519 => {
            get_unit_cost_ns(WorkUnit::Ed25519Batch)
                + voter_count as u64 * get_unit_cost_ns(WorkUnit::Ed25519Check)
        }
        SignatureScheme::Bls12381 => get_unit_cost_ns(WorkUnit::BlsCheck),
    }
}

fn read_meter_ns() -> u64 {
    WorkUnit::ALL.into_iter().map(|unit| unit.get_count() * get_unit_cost_ns(unit)).sum()
}

/// The cores of one machine that runs all nodes. They serve whole turns in their order.
#[derive(Debug, Default)]
pub(crate) struct SharedCores {
    /// Empty if each node has its own core.
    free_ns: Vec<u64>,
}

impl SharedCores {
    pub fn new(core_count: usize) -> Self {
        Self { free_ns: vec![0; core_count] }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Processor {
    /// The cost of the current turn so far, on the reference machine.
    turn_cost_ns: u64,
    /// When the previous turn ends.
    free_ns: u64,
}

impl Processor {
    pub fn add_cost(&mut self, cost_ns: u64) {
        self.turn_cost_ns += cost_ns;
    }

    /// Runs `work` and adds its cost to the current turn.
    pub fn measure_work<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start_ns = read_meter_ns();
        let result = work();
        self.add_cost(read_meter_ns() - start_ns);
        result
    }

    /// Returns the duration of the current turn so far.
    pub fn get_elapsed_ns(&self, cost_percent: u64) -> u64 {
        self.turn_cost_ns * cost_percent / 100
    }

    /// Ends the turn that began at `start_us`, and returns its duration.
    pub fn finish_turn(&mut self, start_us: u64, cost_percent: u64) -> u64 {
        let duration_ns = self.get_elapsed_ns(cost_percent);
        (self.turn_cost_ns, self.free_ns) = (0, self.free_ns.max(start_us * 1_000) + duration_ns);
        duration_ns
    }

    /// Delays the turn that has just ended, which took `duration_ns`, until one of `cores` is free.
    pub fn wait_for_core(&mut self, duration_ns: u64, cores: &mut SharedCores) {
        if let Some(core_free_ns) = cores.free_ns.iter_mut().min() {
            self.free_ns = self.free_ns.max(*core_free_ns + duration_ns);
            *core_free_ns = self.free_ns;
        }
    }

    /// Applies a new cost to what is left of the previous turn.
    pub fn rescale_turn(&mut self, now_us: u64, old_percent: u64, new_percent: u64) {
        let remaining_ns = self.free_ns.saturating_sub(now_us * 1_000);
        self.free_ns = self.free_ns - remaining_ns + remaining_ns * new_percent / old_percent.max(1);
    }

    pub fn get_free_us(&self) -> u64 {
        self.free_ns / 1_000
    }
}
