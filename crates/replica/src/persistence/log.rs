//! All access to the write-ahead log: records, syncs and checkpoints.

use std::collections::VecDeque;

use meridel_consensus::DurableState;
use meridel_types::Header;

use super::{
    log_replay::LogReplay,
    records::{CheckpointState, Record, encode_versioned},
    storage::Storage,
};
use crate::{
    Checkpoint, Fallible, Message, Proposal, RequestId, SyncId, WriteAheadLog,
    ordering::chain::{Chain, compute_block_key},
};

/// Without a new sample, the estimated sync time halves in each such interval, so one stall does not last while idle.
const SYNC_TIME_HALF_LIFE_US: u64 = 500_000;

#[derive(Debug)]
struct PendingSync {
    id: SyncId,
    state: DurableState,
    start_us: u64,
    request_ids: Vec<RequestId>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct CompletedSync {
    /// The signer's state that is now durable.
    pub state: DurableState,
    pub duration_us: u64,
    /// The requests that have waited for this sync.
    pub request_ids: Vec<RequestId>,
}

#[derive(Debug, Default)]
pub(crate) struct Log {
    is_replaying: bool,
    suspended_replay: Option<LogReplay>,
    is_sync_needed: bool,
    /// The requests that wait for the next sync to be started.
    unsynced_request_ids: Vec<RequestId>,
    /// The oldest first.
    pending_syncs: VecDeque<PendingSync>,
    /// A moving average, and the time of its last sample.
    sync_time_us: u64,
    last_sync_us: u64,
}

impl Log {
    /// Does nothing during a replay, which applies records that the log already holds.
    pub(super) fn append_record(
        &self,
        storage: &mut Storage<impl WriteAheadLog>,
        record: &Record,
    ) -> Fallible {
        if !self.is_replaying {
            storage.get_wal_mut().append_record(encode_versioned(record))?;
        }
        Ok(())
    }

    /// Like [`Self::append_record`], for the block `tip` and those of its ancestors in `chain` that are not logged yet.
    pub fn append_branch(
        &self,
        storage: &mut Storage<impl WriteAheadLog>,
        chain: &mut Chain,
        tip: &Header,
    ) -> Fallible {
        let blocks = chain.take_unlogged(compute_block_key(tip));
        for (proposal, payload_bytes) in blocks.into_iter().filter(|_| !self.is_replaying) {
            let encode_record = Box::new(move || encode_versioned(&Record::Block(proposal)));
            storage.get_wal_mut().append_lazy_record(payload_bytes + size_of::<Proposal>(), encode_record)?;
        }
        Ok(())
    }

    /// Makes the next flush start a sync.
    pub fn require_sync(&mut self) {
        self.is_sync_needed = true;
    }

    /// Makes the result of the next sync that starts name the request `id`.
    pub fn await_sync(&mut self, id: RequestId) {
        self.unsynced_request_ids.push(id);
    }

    /// Starts a sync if one is required, and returns its id. The records so far must cover the signer's `state`.
    pub(super) fn start_required_sync(
        &mut self,
        storage: &mut Storage<impl WriteAheadLog>,
        state: DurableState,
        now_us: u64,
    ) -> Fallible<Option<SyncId>> {
        if !std::mem::take(&mut self.is_sync_needed) {
            return Ok(None);
        }
        let id = storage.get_wal_mut().request_sync()?;
        let request_ids = std::mem::take(&mut self.unsynced_request_ids);
        self.pending_syncs.push_back(PendingSync { id, state, start_us: now_us, request_ids });
        Ok(Some(id))
    }

    /// Returns the sync `id` and all earlier pending ones, the oldest first.
    pub(super) fn complete_syncs(&mut self, id: SyncId, now_us: u64) -> Vec<CompletedSync> {
        (self.sync_time_us, self.last_sync_us) = (self.compute_mean_sync_time_us(now_us), now_us);
        let mut completed = Vec::new();
        while let Some(sync) = self.pending_syncs.pop_front_if(|sync| sync.id <= id) {
            let duration_us = now_us - sync.start_us;
            self.sync_time_us = (7 * self.sync_time_us + duration_us) / 8;
            completed.push(CompletedSync { state: sync.state, duration_us, request_ids: sync.request_ids });
        }
        completed
    }

    pub fn has_pending_sync(&self) -> bool {
        !self.pending_syncs.is_empty()
    }

    /// Includes a sync in progress, so that a stalled disk counts before it answers.
    pub fn estimate_sync_time_us(&self, now_us: u64) -> u64 {
        self.compute_mean_sync_time_us(now_us).max(self.compute_sync_wait_us(now_us))
    }

    fn compute_mean_sync_time_us(&self, now_us: u64) -> u64 {
        let idle_us = (now_us - self.compute_sync_wait_us(now_us)).saturating_sub(self.last_sync_us);
        self.sync_time_us >> (idle_us / SYNC_TIME_HALF_LIFE_US).min(63)
    }

    /// Returns the age of the oldest sync in progress, or 0.
    fn compute_sync_wait_us(&self, now_us: u64) -> u64 {
        self.pending_syncs.front().map_or(0, |sync| now_us - sync.start_us)
    }

    /// Returns the age of the oldest sync or write in progress, or 0.
    pub fn measure_disk_wait_us(&self, storage: &Storage<impl WriteAheadLog>, now_us: u64) -> u64 {
        self.compute_sync_wait_us(now_us).max(storage.get_wal().measure_log_write_us())
    }

    pub(super) fn is_checkpoint_due(&self, storage: &Storage<impl WriteAheadLog>) -> bool {
        storage.get_wal().is_checkpoint_due()
    }

    pub(super) fn is_checkpoint_in_progress(&self, storage: &Storage<impl WriteAheadLog>) -> bool {
        storage.get_wal().is_checkpoint_in_progress()
    }

    /// Starts to replace all records by `state`. The history has `ledger_size` entries, and the links below `epoch`.
    pub(super) fn write_checkpoint(
        &self,
        storage: &mut Storage<impl WriteAheadLog>,
        (ledger_size, epoch): (u64, u64),
        state: &CheckpointState,
    ) -> Fallible {
        let checkpoint = Checkpoint { ledger_size, epoch, state: encode_versioned(state) };
        Ok(storage.get_wal_mut().write_checkpoint(checkpoint)?)
    }

    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    pub(super) fn start_replay(&mut self) {
        self.is_replaying = true;
    }

    /// Requires a sync, because the replayed records may be in the page cache only.
    pub(super) fn finish_replay(&mut self) {
        (self.is_replaying, self.is_sync_needed) = (false, true);
    }

    /// Keeps the rest of `replay` until the history can supply its duplicate table.
    pub(super) fn suspend_replay(&mut self, mut replay: LogReplay, now_us: u64) {
        replay.schedule_retry(now_us);
        (self.is_replaying, self.suspended_replay) = (false, Some(replay));
    }

    /// Meanwhile the node only exchanges history with its peers. It must not log, sign or state its progress,
    /// because it does not know what the rest of its log holds.
    pub fn is_replay_suspended(&self) -> bool {
        self.suspended_replay.is_some()
    }

    pub(super) fn get_suspended_replay(&self) -> Option<&LogReplay> {
        self.suspended_replay.as_ref()
    }

    pub(super) fn take_due_replay(&mut self, now_us: u64) -> Option<LogReplay> {
        self.suspended_replay.take_if(|replay| now_us >= replay.get_retry_us())
    }

    pub fn is_ignored_until_replay(&self, message: &Message) -> bool {
        self.is_replay_suspended()
            && !matches!(
                message,
                Message::Ping { .. }
                    | Message::Site(_)
                    | Message::HealthReport { .. }
                    | Message::EntryRequest(_)
                    | Message::EntryResponse(_)
                    | Message::RepairRequest(_)
                    | Message::RepairResponse { .. }
            )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimated_sync_time_decays_while_no_sync_runs() {
        let log = Log { sync_time_us: 800_000, last_sync_us: 1_000_000, ..Log::default() };
        for (now_us, expected_us) in [(1_400_000, 800_000), (2_000_000, 200_000), (u64::MAX, 0)] {
            assert_eq!(log.estimate_sync_time_us(now_us), expected_us, "{now_us}");
        }
    }
}
