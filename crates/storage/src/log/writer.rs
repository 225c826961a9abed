//! Group commit.

use std::{
    mem,
    ops::Range,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use meridel_replica::{RecordEncoder, StoreError, SyncId};

use super::{Allocator, Header, LogStart, Releaser, SECTOR_BYTES, Segments};
use crate::{
    error::{Error, Result},
    file_system::{AlignedBuffer, BLOCK_BYTES, File},
    health::{Health, Worker},
};

const MAX_RECORD_BYTES: usize = 16 << 20;
/// Records are written without a sync request once this much is pending.
const MAX_PENDING_BYTES: usize = 4 << 20;
/// So they are once the oldest has waited this long. A backup sees only written records, and neither an
/// observer nor an idle voter requests a sync.
pub const MAX_WRITE_DELAY: Duration = Duration::from_millis(500);
/// The most memory that the log's thread keeps after a large group.
const RETAINED_PAYLOAD_BYTES: usize = 2 << 20;

/// Writes groups to prewritten segments.
pub struct GroupWriter {
    segments: Segments,
    end: u64,
    open_segment: Option<(u64, File)>,
    payload: Vec<u8>,
    buffer: AlignedBuffer,
}

impl GroupWriter {
    pub fn new(segments: Segments, end: u64) -> Self {
        Self { segments, end, open_segment: None, payload: Vec::new(), buffer: AlignedBuffer::default() }
    }

    /// Makes `records` durable. `wait_for_segments` must ensure that all segments below its
    /// argument exist.
    pub fn write_group(
        &mut self,
        records: &[Vec<u8>],
        wait_for_segments: impl FnOnce(u64) -> Result<()>,
    ) -> Result<()> {
        self.payload.clear();
        self.payload.shrink_to(RETAINED_PAYLOAD_BYTES);
        let length = borsh::to_writer(&mut self.payload, records).ok().map(|()| self.payload.len());
        let payload_length = length.and_then(|length| u32::try_from(length).ok());
        let payload_length =
            payload_length.ok_or_else(|| Error::Failed("a log group exceeds 4 GiB".into()))?;
        let header = Header { tag: self.end, payload_length };
        let (group_sectors, segment_sectors) = (header.get_sector_count(), self.segments.sector_count);
        // A group that spans two segments takes two syncs, so leave a gap instead.
        let fits = self.end % segment_sectors + group_sectors <= segment_sectors;
        let mut position = if fits { self.end } else { self.end.next_multiple_of(segment_sectors) };
        let end = position + group_sectors;
        wait_for_segments(self.segments.get_required_end(end))?;
        let mut remaining = self.payload.as_slice();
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

/// The records appended since the last submission, and what to do once they are durable.
struct Submission {
    records: Vec<RecordEncoder>,
    byte_count: usize,
    sync_id: Option<SyncId>,
    /// Receives the start of the records that follow.
    cut: Option<mpsc::Sender<LogStart>>,
}

struct Committer {
    writer: GroupWriter,
    health: Arc<Health>,
    submissions: mpsc::Receiver<Submission>,
    allocator: Allocator,
}

impl Committer {
    fn run(&mut self) -> Result<()> {
        while let Ok(first) = self.submissions.recv() {
            let (mut records, mut cuts, mut sync_id, mut byte_count) = (Vec::new(), Vec::new(), None, 0);
            for submission in std::iter::once(first).chain(self.submissions.try_iter()) {
                records.extend(submission.records.into_iter().map(|encode| encode()));
                cuts.extend(submission.cut.map(|cut| (cut, records.len())));
                sync_id = submission.sync_id.or(sync_id);
                byte_count += submission.byte_count;
            }
            let position = self.writer.end;
            self.health.set_log_write_start(Some(Instant::now()));
            if !records.is_empty()
                && let Err(error) =
                    self.writer.write_group(&records, |end| self.allocator.wait_for_segments(end))
            {
                // Fail while `cuts` is alive, so that the first failure is the cause.
                self.health.fail(error);
                break;
            }
            self.health.set_log_write_start(None);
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
            self.allocator.advance(self.writer.end);
        }
        Ok(())
    }
}

/// The caller's side of the log. It makes no system call other than waking the log's thread.
pub struct Log {
    health: Arc<Health>,
    pending: Vec<RecordEncoder>,
    pending_bytes: usize,
    write_deadline: Option<Instant>,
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
        let (allocator_thread, allocator) =
            Allocator::start(segments.clone(), existing, positions.end, capacity_bytes, health)?;
        let releaser = allocator.create_releaser();
        let writer = GroupWriter::new(segments, positions.end);
        let mut committer =
            Committer { writer, health: health.clone(), submissions: submission_receiver, allocator };
        let commit_thread = health.spawn("log-commit", move || committer.run())?;
        let log = Self {
            health: health.clone(),
            pending: Vec::new(),
            pending_bytes: 0,
            write_deadline: None,
            last_sync_id: 0,
            bytes_since_cut: (positions.end - positions.start) * SECTOR_BYTES as u64,
            submissions,
            _threads: [commit_thread, allocator_thread],
        };
        Ok((log, releaser))
    }

    /// Returns an estimate of the space used since the last cut, including padding.
    pub fn get_bytes_since_cut(&self) -> u64 {
        self.bytes_since_cut + self.pending_bytes as u64
    }

    /// The log's thread calls `record`, whose result has about `length` bytes.
    pub fn append(&mut self, length: usize, record: RecordEncoder) -> Result<(), StoreError> {
        if length > MAX_RECORD_BYTES {
            return Err(StoreError::Failed(format!(
                "a log record has {length} bytes; the limit is {MAX_RECORD_BYTES}"
            )));
        }
        self.pending_bytes += size_of::<u32>() + length;
        self.pending.push(record);
        self.write_deadline.get_or_insert_with(|| Instant::now() + MAX_WRITE_DELAY);
        if self.pending_bytes >= MAX_PENDING_BYTES { self.submit(None, None) } else { Ok(()) }
    }

    /// Returns the time until the pending records are overdue, if any remain.
    pub fn write_overdue_records(&mut self) -> Result<Option<Duration>, StoreError> {
        let Some(deadline) = self.write_deadline else { return Ok(None) };
        let delay = deadline.checked_duration_since(Instant::now());
        if delay.is_none() {
            self.submit(None, None)?;
        }
        Ok(delay)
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
        self.write_deadline = None;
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
