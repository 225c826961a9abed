//! Faults of processes, disks and clocks, and faulty voters.

use std::sync::Arc;

use meridel_adversary::{Behavior, build_interceptor};
use meridel_replica::Interceptor;
use rand::RngExt;

use crate::{Cluster, Disk, MILLISECOND_US, Mark, NodeIndex, Violation, get_secrets, trace::trace};

/// How long peers may take to notice a crash that closed no socket.
const MAX_DETECTION_DELAY_US: u64 = 300 * MILLISECOND_US;

#[derive(Clone, Debug)]
pub enum DiskFault {
    /// The disk is restored from this backup.
    Old(Box<Disk>),
    Empty,
    /// Synced records fail their checksums.
    Damaged,
}

impl Cluster {
    /// Makes a node faulty, before it starts.
    pub fn set_behavior(&mut self, node: NodeIndex, behavior: Behavior) {
        trace!(self, "node {node} is faulty: {behavior}");
        let secrets = get_secrets(self.nodes[node].bank_index, 0, self.config.signature_scheme);
        let (voting_key, transport_key) = (secrets.voting_key.clone(), secrets.transport_key.clone());
        let (genesis, seed) = (Arc::clone(&self.genesis), self.random.random());
        self.set_interceptor(
            node,
            build_interceptor(behavior, genesis, secrets.bank, voting_key, transport_key, seed),
        );
    }

    pub fn set_interceptor(&mut self, node: NodeIndex, interceptor: Box<dyn Interceptor>) {
        self.declare_faulty(node);
        self.nodes[node].interceptor = Some(interceptor);
    }

    /// Exempts the node's bank from the checks on correct voters, so that a script can sign for it.
    pub fn declare_faulty(&mut self, node: NodeIndex) {
        self.checker.declare_faulty(self.nodes[node].bank_index);
    }

    /// Adds a second node with the keys of `node`, before either starts. The two equivocate
    /// whenever they see different messages.
    pub fn add_twin(&mut self, node: NodeIndex) -> NodeIndex {
        let twin = self.add_node(node);
        trace!(self, "node {twin} is the twin of node {node}");
        self.nodes[node].twin = Some(twin);
        self.declare_faulty(node);
        self.checker.coverage.record(Mark::Twins);
        twin
    }

    /// Cuts a node's power. It loses its memory, and may lose any write that is not durable.
    pub fn crash_node(&mut self, node: NodeIndex) {
        trace!(self, "crash {node}");
        if let Some(status) = self.find_status(node) {
            self.checker.coverage.add_counters(status.counters);
        }
        self.nodes[node].process = None;
        self.nodes[node].run += 1;
        self.end_throttles(node);
        self.discard_unread_bytes(node);
        {
            let state = &mut *self.nodes[node].store.0.borrow_mut();
            state.disk.lose_power(&mut self.random, &mut self.checker.coverage);
            (state.write_budget, state.has_failed) = (None, false);
            state.pending_writes.clear();
        }
        let delay_us =
            if self.random.random_bool(0.25) { self.draw_delay(MAX_DETECTION_DELAY_US) } else { 0 };
        (0..self.nodes.len()).for_each(|peer| self.update_connection(node, peer, delay_us));
    }

    /// Makes the node's disk fail after `write_count` more writes, or cancels that. The node must stop.
    pub fn set_write_budget(&mut self, node: NodeIndex, write_count: Option<u32>) {
        trace!(self, "write budget of {node}: {write_count:?}");
        if self.nodes[node].store.0.borrow().has_failed {
            self.crash_node(node);
        }
        self.nodes[node].store.0.borrow_mut().write_budget = write_count;
    }

    /// Returns a backup, which is as consistent as the disk after a crash.
    pub fn copy_disk(&mut self, node: NodeIndex) -> Box<Disk> {
        let mut disk = Box::new(self.nodes[node].store.0.borrow().disk.clone());
        disk.lose_power(&mut self.random, &mut crate::Coverage::default());
        disk
    }

    /// Crashes a node and replaces or damages its disk.
    pub fn break_disk(&mut self, node: NodeIndex, fault: DiskFault) {
        self.crash_node(node);
        let bank_index = self.nodes[node].bank_index;
        self.checker.set_disk_lost(bank_index, true);
        let disk = &mut self.nodes[node].store.0.borrow_mut().disk;
        let mark = match fault {
            DiskFault::Old(backup) => {
                self.checker.forget_commit_votes(bank_index);
                *disk = *backup;
                Mark::OldDisk
            }
            DiskFault::Empty => {
                *disk = Disk::new_empty();
                Mark::EmptyDisk
            }
            DiskFault::Damaged => {
                disk.damage_records(&mut self.random);
                Mark::DamagedDisk
            }
        };
        trace!(self, "node {node} has {mark:?}");
        self.checker.coverage.record(mark);
    }

    /// Damages one stored entry, which the node knows at once.
    pub fn damage_entry(&mut self, node: NodeIndex, position: u64) {
        trace!(self, "damage entry {position} of {node}");
        self.nodes[node].store.0.borrow_mut().disk.damage_entry(position);
    }

    /// Makes the next read from each of `positions` time out, as with a slow archive.
    pub fn set_slow_positions(&mut self, node: NodeIndex, positions: std::ops::Range<u64>) {
        self.nodes[node].store.0.borrow_mut().slow_positions = positions.collect();
    }

    /// Makes every read of the stored `positions` fail, as with a hung archive.
    pub fn set_hung_positions(&mut self, node: NodeIndex, positions: std::ops::Range<u64>) {
        self.nodes[node].store.0.borrow_mut().disk.hung_positions = positions;
    }

    /// Damages the duplicate table of a stopped node.
    pub fn damage_table(&mut self, node: NodeIndex) {
        self.nodes[node].store.0.borrow_mut().disk.is_table_damaged = true;
    }

    /// Meanwhile, blocks follow a reset of ledger time in the log without a checkpoint, as in release 0.2.0.
    pub fn set_checkpoints_ignored(&mut self, node: NodeIndex, is_ignored: bool) {
        self.nodes[node].store.0.borrow_mut().is_ignoring_checkpoints = is_ignored;
    }

    /// Passes the log's records since the checkpoint to `edit`.
    pub fn edit_log<T>(&mut self, node: NodeIndex, edit: impl FnOnce(&mut Vec<Vec<u8>>) -> T) -> T {
        edit(&mut self.nodes[node].store.0.borrow_mut().disk.records)
    }

    /// The settings apply from the node's next start.
    pub fn set_settings(&mut self, node: NodeIndex, settings: meridel_replica::Settings) {
        self.nodes[node].settings = settings;
    }

    /// Returns the nodes that still count among the f because they lost a disk. A node stops
    /// counting once it has no data loss mark and a newer commit vote on a durable disk.
    pub(crate) fn list_lost_disks(&mut self) -> Vec<NodeIndex> {
        let mut lost: Vec<_> =
            (0..self.config.get_bank_count()).filter(|&node| self.checker.is_disk_lost(node)).collect();
        lost.retain(|&node| {
            let has_recovered = self.checker.has_commit_vote_in_this_run(node)
                && self.nodes[node].store.0.borrow().disk.is_durable()
                && self
                    .find_status(node)
                    .is_some_and(|status| status.data_loss_id.is_none() && status.missing_entry_count == 0);
            self.checker.set_disk_lost(node, !has_recovered);
            self.checker.coverage.record_if(has_recovered, Mark::VoteAfterDiskLoss);
            !has_recovered
        });
        lost
    }

    pub fn pause_node(&mut self, node: NodeIndex) {
        trace!(self, "pause {node}");
        if let Some(process) = &mut self.nodes[node].process {
            process.is_paused = true;
        }
    }

    pub fn resume_node(&mut self, node: NodeIndex) -> Result<(), Violation> {
        trace!(self, "resume {node}");
        if let Some(process) = &mut self.nodes[node].process {
            process.is_paused = false;
        }
        self.wake_node(node)
    }

    /// Sets the error of a node's wall clock.
    pub fn set_clock_offset(&mut self, node: NodeIndex, offset_ms: i64) {
        trace!(self, "clock offset of {node}: {offset_ms} ms");
        self.nodes[node].clock_offset_ms = offset_ms;
        self.has_had_clock_ahead |= offset_ms > 0;
    }

    /// Advances every wall clock, as after an idle period.
    pub fn skip_time(&mut self, duration_ms: u64) {
        trace!(self, "skip {duration_ms} ms");
        self.start_unix_ms += duration_ms;
    }
}
