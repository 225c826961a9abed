//! A lane that a rule streams in place of the replica's, without regard to credit or windows.

use std::{collections::BTreeMap, sync::Arc};

use meridel_replica::{
    Acknowledgments, LaneData, LaneId, LaneRange, Message, Now, Routed, SizeClass, Status, compute_checksum,
};
use meridel_types::{BankId, Hash, SignedBatch, encode};

use crate::lane_reader::extend_lane_hash;

/// Above the positions of the replica, so that its floor resolves nothing here.
const FIRST_POSITION: u64 = 1 << 40;
/// A peer whose received end stays the same for this long has lost or rejected data.
const STALL_TIMEOUT_US: u64 = 500_000;

struct Cursor {
    sent_end: u64,
    received_end: u64,
    advanced_us: u64,
}

pub struct LaneWriter {
    pub epoch: u64,
    pub class: SizeClass,
    start: u64,
    end: u64,
    hash: Hash,
    cursors: BTreeMap<BankId, Cursor>,
}

impl LaneWriter {
    pub fn new(epoch: u64, class: SizeClass) -> Self {
        Self {
            epoch,
            class,
            start: FIRST_POSITION,
            end: FIRST_POSITION,
            hash: Hash::ZERO,
            cursors: BTreeMap::new(),
        }
    }

    /// Makes each receiver drop what it holds of the lane.
    pub fn restart_lane(&mut self) {
        *self = Self { start: self.end + 1, end: self.end + 1, ..Self::new(self.epoch, self.class) };
    }

    /// The replica does not hold this lane, so a quorum would otherwise lack the owner.
    pub fn build_acknowledgments(&self, owner: u8) -> Message {
        let salt = [0; 16];
        let checksum = compute_checksum(&self.hash, &salt);
        let range = LaneRange {
            lane: LaneId { owner, class: self.class },
            start: self.start,
            length: self.end - self.start,
            checksum,
        };
        Message::Acknowledgments(Arc::new(Acknowledgments { epoch: self.epoch, salt, ranges: vec![range] }))
    }

    pub fn record_status(&mut self, now: Now, sender: BankId, status: &Status) {
        let (Some(cursor), Some(lanes)) = (self.cursors.get_mut(&sender), status.lanes) else { return };
        let received_end = lanes[self.class as usize].received_end;
        if received_end != cursor.received_end || received_end == cursor.sent_end {
            (cursor.received_end, cursor.advanced_us) = (received_end, now.monotonic_us);
        } else if now.monotonic_us > cursor.advanced_us + STALL_TIMEOUT_US {
            self.cursors.remove(&sender);
        }
    }

    /// Appends those of `batches` that have the lane's class, and returns the bytes that it has sent.
    pub fn send_batches(
        &mut self,
        now: Now,
        batches: &[SignedBatch],
        recipients: &[BankId],
        output: &mut Vec<Routed>,
    ) -> u64 {
        let (epoch, class, start, prefix_hash) = (self.epoch, self.class, self.end, Some(self.hash));
        let mut bytes = Vec::new();
        for batch in batches.iter().filter(|batch| SizeClass::from_batch(batch) == class) {
            bytes.extend(encode(batch));
            self.hash = extend_lane_hash(&self.hash, batch);
        }
        self.end += bytes.len() as u64;
        let [continuation, restart] = [None, prefix_hash]
            .map(|prefix_hash| Arc::new(LaneData { epoch, class, start, prefix_hash, bytes: bytes.clone() }));
        for &recipient in recipients {
            let first = Cursor { sent_end: 0, received_end: 0, advanced_us: now.monotonic_us };
            let cursor = self.cursors.entry(recipient).or_insert(first);
            let is_continuation = std::mem::replace(&mut cursor.sent_end, self.end) == start;
            let data = Arc::clone(if is_continuation { &continuation } else { &restart });
            output.push(Routed::Outgoing { recipient, message: Message::LaneData(data) });
        }
        (bytes.len() * recipients.len()) as u64
    }
}
