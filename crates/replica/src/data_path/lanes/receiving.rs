//! Takes in the other voters' lane data, has it verified, and acknowledges it.

use meridel_ledger::Ledger;
use meridel_types::SignedBatch;

use super::{
    Lane, Lanes, TARGET_JOB_BYTES, VerificationJob, VerificationResult, get_max_batch_bytes,
    verification::Slice,
};
use crate::{Acknowledgments, LaneData, LaneId, SizeClass};

/// Covers the length, the debtor and the id of an encoded batch.
const COMPARED_PREFIX_BYTES: usize = 256;
const MAX_POSITION: u64 = 1 << 62;

impl Lanes {
    pub fn has_unused_batch(&self, id: LaneId) -> bool {
        self.lanes
            .get(id.get_index())
            .is_some_and(|lane| lane.has_unused_batch(get_max_batch_bytes(id.class)))
    }

    /// Returns true if a lane seems to carry the large `batch`. An owner can feign that.
    pub fn carries_batch(&self, batch: &SignedBatch) -> bool {
        let mut prefix = [0; COMPARED_PREFIX_BYTES];
        // The write fails once `prefix` is full.
        _ = borsh::to_writer(&mut prefix[..], batch);
        self.lanes
            .iter()
            .skip(SizeClass::Large as usize)
            .step_by(2)
            .any(|lane| lane.carries_batch(batch, &prefix))
    }

    /// Returns the new bytes, and those that the owner has abandoned unused.
    pub fn receive_data(&mut self, owner: usize, data: &LaneData, now_us: u64) -> (usize, u64) {
        let (index, mut abandoned_bytes) = (LaneId::new(owner, data.class).get_index(), 0);
        let max_bytes = 2 * self.compute_max_unresolved_bytes(data.class);
        let Some(lane) = self.lanes.get_mut(index).filter(|_| data.start < MAX_POSITION) else {
            return (0, 0);
        };
        if let Some(prefix_hash) = data.prefix_hash.filter(|hash| lane.find_hash(data.start) != Some(*hash)) {
            abandoned_bytes = lane.count_unused_bytes() + lane.references.count_waiting_bytes();
            if abandoned_bytes > 0 && self.replaced.contains_key(&index) {
                return (0, 0);
            }
            self.generation = self.generation.wrapping_add(1);
            let previous = std::mem::replace(lane, Lane::new(data.start, prefix_hash, self.generation));
            self.replaced.extend((abandoned_bytes > 0).then_some((index, (previous, now_us))));
        }
        (lane.receive_data(data, max_bytes), abandoned_bytes)
    }

    pub fn has_unverified_batches(&self) -> bool {
        let mut lanes = self.lanes.iter().enumerate();
        lanes.any(|(index, lane)| {
            lane.measure_unverified(1, get_max_batch_bytes(LaneId::from_index(index).class)) > 0
        })
    }

    pub fn take_jobs(&mut self, ledger: &Ledger) -> Vec<VerificationJob> {
        let (mut jobs, mut byte_count) = (Vec::<VerificationJob>::new(), TARGET_JOB_BYTES);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            let id = LaneId::from_index(index);
            let Some(bytes) = lane.take_unverified(self.max_job_bytes, get_max_batch_bytes(id.class)) else {
                continue;
            };
            if byte_count + bytes.len() > TARGET_JOB_BYTES {
                jobs.push(VerificationJob {
                    ledger: ledger.clone(),
                    key_hasher: None,
                    issued_us: None,
                    slices: Vec::new(),
                });
                byte_count = 0;
            }
            byte_count += bytes.len();
            let slice = Slice {
                lane: id,
                generation: lane.get_generation(),
                content: (lane.get_verified_hash(), bytes),
            };
            jobs.last_mut().expect("the first slice opens a job").slices.push(slice);
        }
        jobs
    }

    /// Returns the owners of invalid batches, each with the bytes that it has wasted.
    pub fn finish_job(&mut self, result: VerificationResult, now_us: u64) -> Vec<(usize, u64)> {
        let mut rejections = Vec::new();
        for Slice { generation, content, .. } in
            result.slices.into_iter().filter(|_| result.epoch >= self.first_epoch)
        {
            if let Some(index) = self.lanes.iter().position(|lane| lane.get_generation() == generation) {
                let dropped_bytes = self.lanes[index].finish_verification(content, now_us);
                rejections.extend((dropped_bytes > 0).then_some((index / 2, dropped_bytes)));
            }
        }
        rejections
    }

    pub fn is_report_due(&self, now_us: u64) -> bool {
        self.acknowledger.is_repetition_due(now_us) && self.has_unordered_batches()
    }

    /// Returns what `leader` has not been told yet.
    pub fn take_acknowledgments(&mut self, leader: usize, now_us: u64) -> Option<Acknowledgments> {
        self.acknowledger.take_acknowledgments(&self.lanes, self.epoch, leader, now_us)
    }
}
