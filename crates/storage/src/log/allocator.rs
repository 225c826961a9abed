//! The thread that prewrites and recycles segments ahead of the log.

use std::{
    ops::Range,
    sync::{Arc, mpsc},
};

use super::{LogStart, Segments, segments::PartialSegment};
use crate::{
    error::{Error, Result},
    health::{Health, Worker},
};

/// Segments are prewritten in parts of 64 KiB, in step with the log. Whole segments would queue
/// on the device ahead of the log's syncs (journal/write-ahead-log.md).
const PART_SECTORS: u64 = if cfg!(test) { 16 } else { 128 };
/// The most segments that are prewritten ahead of need. An idle log has none.
const MAX_LOOKAHEAD_SEGMENTS: u64 = 4;

enum Request {
    /// Prewrites up to this position.
    Extend(u64),
    /// Recycles the segments before this position.
    Release(u64),
}

struct AllocatorThread {
    segments: Segments,
    existing: Range<u64>,
    partial: Option<PartialSegment>,
    max_count: u64,
    requests: mpsc::Receiver<Request>,
    ready_ends: mpsc::Sender<u64>,
}

impl AllocatorThread {
    fn run(&mut self) -> Result<()> {
        while let Ok(request) = self.requests.recv() {
            match request {
                Request::Extend(position) => self.extend(position)?,
                Request::Release(position) => {
                    let first = position / self.segments.sector_count;
                    let free = self.existing.end..first.saturating_add(self.max_count);
                    self.existing = first..self.segments.recycle(self.existing.start..first, free)?;
                    let _ = self.ready_ends.send(self.existing.end);
                }
            }
        }
        Ok(())
    }

    fn extend(&mut self, position: u64) -> Result<()> {
        while self.existing.end * self.segments.sector_count < position {
            if !self.segments.prewrite_part(&mut self.partial, self.existing.end, position)? {
                break;
            }
            self.existing.end += 1;
            let _ = self.ready_ends.send(self.existing.end);
        }
        Ok(())
    }
}

/// Lets the log reuse the space before a durable checkpoint.
pub struct Releaser(mpsc::Sender<Request>);

impl Releaser {
    pub fn release_before(&self, start: LogStart) {
        let _ = self.0.send(Request::Release(start.position));
    }
}

/// The log thread's side of the allocator.
pub struct Allocator {
    segment_sectors: u64,
    initial_position: u64,
    /// In sectors. It is random, so that nodes which share a disk finish segments at different times.
    lookahead: u64,
    requested_position: u64,
    ready_end: u64,
    ready_ends: mpsc::Receiver<u64>,
    requests: mpsc::Sender<Request>,
}

impl Allocator {
    /// Serves a log that ends at `position`, and retains about `capacity_bytes` of segments at a
    /// checkpoint. The thread stops once the allocator and its releasers are dropped.
    pub fn start(
        segments: Segments,
        existing: Range<u64>,
        position: u64,
        capacity_bytes: u64,
        health: &Arc<Health>,
    ) -> Result<(Worker<()>, Self)> {
        let (request_sender, requests) = mpsc::channel();
        let (ready_sender, ready_ends) = mpsc::channel();
        let segment_sectors = segments.sector_count;
        let allocator = Self {
            segment_sectors,
            initial_position: position,
            lookahead: rand::random_range(2 * segment_sectors..MAX_LOOKAHEAD_SEGMENTS * segment_sectors),
            requested_position: 0,
            ready_end: existing.end,
            ready_ends,
            requests: request_sender,
        };
        let max_count = capacity_bytes / segments.get_segment_bytes() as u64 + MAX_LOOKAHEAD_SEGMENTS + 2;
        let mut thread = AllocatorThread {
            segments,
            existing,
            partial: None,
            max_count,
            requests,
            ready_ends: ready_sender,
        };
        Ok((health.spawn("log-allocate", move || thread.run())?, allocator))
    }

    pub fn create_releaser(&self) -> Releaser {
        Releaser(self.requests.clone())
    }

    /// Returns once all segments below `end` exist.
    pub fn wait_for_segments(&mut self, end: u64) -> Result<()> {
        self.request_position(end * self.segment_sectors);
        while self.ready_end < end {
            let ready_end = self.ready_ends.recv();
            self.ready_end = ready_end.map_err(|_| Error::Failed("the log allocator has stopped".into()))?;
        }
        Ok(())
    }

    /// Keeps the prewritten space ahead of a log that ends at `position`.
    pub fn advance(&mut self, position: u64) {
        // The lookahead is reached once the log has grown by two segments.
        let ramp_sectors = 2 * self.segment_sectors;
        let lookahead = self.lookahead * (position - self.initial_position).min(ramp_sectors) / ramp_sectors;
        let target = position + 2 * self.segment_sectors + lookahead;
        self.request_position(target - target % PART_SECTORS);
    }

    fn request_position(&mut self, position: u64) {
        self.ready_end = self.ready_ends.try_iter().last().unwrap_or(self.ready_end);
        if position > self.requested_position.max(self.ready_end * self.segment_sectors) {
            self.requested_position = position;
            let _ = self.requests.send(Request::Extend(position));
        }
    }
}
