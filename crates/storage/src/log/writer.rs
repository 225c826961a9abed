//! Group commit on one thread, and the allocation of segments on another.

use std::{
    mem,
    ops::Range,
    sync::{Arc, mpsc},
};

use meridel_replica::{StoreError, SyncId};

use super::{Header, LogStart, SECTOR_BYTES, Segments};
use crate::{
    error::{Error, Result},
    file_system::{AlignedBuffer, BLOCK_BYTES, File},
    health::{Health, Worker},
};

const MAX_RECORD_BYTES: usize = 16 << 20;
/// Records are written without a sync request once this much is pending.
const MAX_PENDING_BYTES: usize = 4 << 20;
/// The most segments that are prewritten ahead of need. An idle log has none.
const MAX_LOOKAHEAD_SEGMENTS: u64 = 4;

/// Writes groups to prewritten segments.
pub struct GroupWriter {
    segments: Segments,
    end: u64,
    open_segment: Option<(u64, File)>,
    buffer: AlignedBuffer,
}

impl GroupWriter {
    pub fn new(segments: Segments, end: u64) -> Self {
        Self { segments, end, open_segment: None, buffer: AlignedBuffer::default() }
    }

    /// Makes `records` durable. `wait_for_segments` must ensure that all segments below its
    /// argument exist.
    pub fn write_group(
        &mut self,
        records: &[Vec<u8>],
        wait_for_segments: impl FnOnce(u64) -> Result<()>,
    ) -> Result<()> {
        let payload = meridel_types::encode(records);
        let payload_length = u32::try_from(payload.len())
            .map_err(|_| Error::Failed(format!("a log group of {} bytes is too large", payload.len())))?;
        let header = Header { tag: self.end, payload_length };
        let (group_sectors, segment_sectors) = (header.get_sector_count(), self.segments.sector_count);
        // A group that spans two segments takes two syncs, so leave a gap instead.
        let fits = self.end % segment_sectors + group_sectors <= segment_sectors;
        let mut position = if fits { self.end } else { self.end.next_multiple_of(segment_sectors) };
        let end = position + group_sectors;
        wait_for_segments(self.segments.get_required_end(end))?;
        let mut remaining = payload.as_slice();
        while position < end {
            let (segment, index) = (position / segment_sectors, position % segment_sectors);
            let file = match &mut self.open_segment {
                Some((open, file)) if *open == segment => file,
                slot => &slot.insert((segment, self.segments.open_for_writing(segment)?)).1,
            };
            let sector_count = (end - position).min(segment_sectors - index);
            let sectors = self.buffer.get_slice(sector_count as usize * SECTOR_BYTES);
            header.encode_sectors(index, sectors, &mut remaining);
            file.write(index * SECTOR_BYTES as u64, sectors)?;
            position += sector_count;
        }
        self.end = end;
        Ok(())
    }
}

enum Allocation {
    /// Makes all segments below this one exist.
    Extend(u64),
    /// Recycles the segments before this position.
    Release(u64),
}

/// Lets the log reuse the space before a durable checkpoint.
pub struct Releaser(mpsc::Sender<Allocation>);

impl Releaser {
    pub fn release_before(&self, start: LogStart) {
        let _ = self.0.send(Allocation::Release(start.position));
    }
}

struct Allocator {
    segments: Segments,
    existing: Range<u64>,
    max_count: u64,
    requests: mpsc::Receiver<Allocation>,
    ready_ends: mpsc::Sender<u64>,
}

impl Allocator {
    fn run(&mut self) -> Result<()> {
        for request in &self.requests {
            match request {
                Allocation::Extend(end) => {
                    while self.existing.end < end {
                        self.segments.prewrite(self.existing.end..self.existing.end + 1)?;
                        self.existing.end += 1;
                        let _ = self.ready_ends.send(self.existing.end);
                    }
                }
                Allocation::Release(position) => {
                    let first = position / self.segments.sector_count;
                    let free = self.existing.end..first + self.max_count;
                    self.existing = first..self.segments.recycle(self.existing.start..first, free)?;
                    let _ = self.ready_ends.send(self.existing.end);
                }
            }
        }
        Ok(())
    }
}

/// The records appended since the last submission, and what to do once they are durable.
struct Submission {
    records: Vec<Vec<u8>>,
    byte_count: usize,
    sync_id: Option<SyncId>,
    /// Receives the start of the records that follow.
    cut: Option<mpsc::Sender<LogStart>>,
}

struct Committer {
    writer: GroupWriter,
    health: Arc<Health>,
    submissions: mpsc::Receiver<Submission>,
    allocations: mpsc::Sender<Allocation>,
    ready_ends: mpsc::Receiver<u64>,
    ready_end: u64,
    requested_end: u64,
    initial_position: u64,
}

impl Committer {
    fn run(&mut self) -> Result<()> {
        while let Ok(first) = self.submissions.recv() {
            let (mut records, mut cuts, mut sync_id, mut byte_count) = (Vec::new(), Vec::new(), None, 0);
            for submission in std::iter::once(first).chain(self.submissions.try_iter()) {
                records.extend(submission.records);
                cuts.extend(submission.cut.map(|cut| (cut, records.len())));
                sync_id = submission.sync_id.or(sync_id);
                byte_count += submission.byte_count;
            }
            let position = self.writer.end;
            if !records.is_empty()
                && let Err(error) = self.write_group(&records)
            {
                // Fail while `cuts` is alive, so that the first failure is the cause.
                self.health.fail(error);
                break;
            }
            if let Some(id) = sync_id {
                self.health.report_synced(id);
            }
            self.health.release_backlog(byte_count);
            for (cut, skipped_count) in cuts {
                let _ = cut.send(if skipped_count == records.len() {
                    LogStart { position: self.writer.end, skipped_count: 0 }
                } else {
                    LogStart { position, skipped_count: skipped_count as u64 }
                });
            }
            self.request_lookahead();
        }
        Ok(())
    }

    fn write_group(&mut self, records: &[Vec<u8>]) -> Result<()> {
        self.writer.write_group(records, |end| {
            if self.ready_end < end {
                let _ = self.allocations.send(Allocation::Extend(end));
            }
            while self.ready_end < end {
                let ready_end = self.ready_ends.recv();
                self.ready_end =
                    ready_end.map_err(|_| Error::Failed("the log allocator has stopped".into()))?;
            }
            Ok(())
        })
    }

    fn request_lookahead(&mut self) {
        self.ready_end = self.ready_ends.try_iter().last().unwrap_or(self.ready_end);
        let GroupWriter { segments, end, .. } = &self.writer;
        let lookahead =
            (4 * (end - self.initial_position)).min(MAX_LOOKAHEAD_SEGMENTS * segments.sector_count);
        let target_end = segments.get_required_end(end + lookahead);
        if target_end > self.requested_end.max(self.ready_end) {
            self.requested_end = target_end;
            let _ = self.allocations.send(Allocation::Extend(target_end));
        }
    }
}

/// The caller's side of the log. It makes no system call other than waking the log's thread.
pub struct Log {
    health: Arc<Health>,
    pending: Vec<Vec<u8>>,
    pending_bytes: usize,
    last_sync_id: SyncId,
    bytes_since_cut: u64,
    // Declared before the threads, which stop when it is dropped.
    submissions: mpsc::Sender<Submission>,
    _threads: [Worker<()>; 2],
}

impl Log {
    /// Continues the log that occupies `positions`, and retains at most `capacity_bytes` of
    /// segments at a checkpoint. The [`Releaser`] must be dropped first.
    pub fn start(
        segments: Segments,
        existing: Range<u64>,
        positions: Range<u64>,
        capacity_bytes: u64,
        health: &Arc<Health>,
    ) -> Result<(Self, Releaser)> {
        let (submissions, submission_receiver) = mpsc::channel();
        let (allocations, requests) = mpsc::channel();
        let (ready_sender, ready_ends) = mpsc::channel();
        let mut committer = Committer {
            writer: GroupWriter::new(segments.clone(), positions.end),
            health: health.clone(),
            submissions: submission_receiver,
            allocations: allocations.clone(),
            ready_ends,
            ready_end: existing.end,
            requested_end: 0,
            initial_position: positions.end,
        };
        let max_count = capacity_bytes / segments.get_segment_bytes() as u64 + MAX_LOOKAHEAD_SEGMENTS + 2;
        let mut allocator = Allocator { segments, existing, max_count, requests, ready_ends: ready_sender };
        let threads = (
            health.spawn("log-commit", move || committer.run()),
            health.spawn("log-allocate", move || allocator.run()),
        );
        let releaser = Releaser(allocations);
        let threads = match threads {
            (Ok(first), Ok(second)) => [first, second],
            (Err(error), other) | (other, Err(error)) => {
                // The other thread can be joined only after its channel is closed.
                drop((submissions, releaser, other));
                return Err(error);
            }
        };
        let log = Self {
            health: health.clone(),
            pending: Vec::new(),
            pending_bytes: 0,
            last_sync_id: 0,
            bytes_since_cut: (positions.end - positions.start) * SECTOR_BYTES as u64,
            submissions,
            _threads: threads,
        };
        Ok((log, releaser))
    }

    /// Returns an estimate of the space used since the last cut, including padding.
    pub fn get_bytes_since_cut(&self) -> u64 {
        self.bytes_since_cut + self.pending_bytes as u64
    }

    pub fn append(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        if record.len() > MAX_RECORD_BYTES {
            let length = record.len();
            return Err(StoreError(format!(
                "a log record has {length} bytes; the limit is {MAX_RECORD_BYTES}"
            )));
        }
        self.pending_bytes += size_of::<u32>() + record.len();
        self.pending.push(record);
        if self.pending_bytes >= MAX_PENDING_BYTES { self.submit(None, None) } else { Ok(()) }
    }

    pub fn request_sync(&mut self) -> Result<SyncId, StoreError> {
        self.last_sync_id += 1;
        self.submit(Some(self.last_sync_id), None)?;
        Ok(self.last_sync_id)
    }

    /// Returns a channel that yields the start of all later records, once the earlier ones are durable.
    pub fn cut(&mut self) -> Result<mpsc::Receiver<LogStart>, StoreError> {
        let (sender, receiver) = mpsc::channel();
        self.submit(None, Some(sender))?;
        self.bytes_since_cut = 0;
        Ok(receiver)
    }

    fn submit(
        &mut self,
        sync_id: Option<SyncId>,
        cut: Option<mpsc::Sender<LogStart>>,
    ) -> Result<(), StoreError> {
        let byte_count = mem::take(&mut self.pending_bytes);
        self.health.reserve_backlog(byte_count)?;
        self.bytes_since_cut += byte_count.next_multiple_of(BLOCK_BYTES) as u64;
        let submission = Submission { records: mem::take(&mut self.pending), byte_count, sync_id, cut };
        let result = self.submissions.send(submission);
        result.map_err(|_| self.health.fail(Error::Failed("the log thread has stopped".into())))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let _ = self.submit(None, None);
    }
}
