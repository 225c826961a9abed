//! The progress of the large requests of one connection.

use tokio::time::Instant;

use crate::download::{Direction, FrameProgress, MIN_DOWNLOAD_BYTES};

/// With more unsent bytes in a socket, a request would seem complete long before the link has carried it.
pub(crate) const MAX_SOCKET_BACKLOG_BYTES: u32 = 64 << 10;

struct Upload {
    request_id: u64,
    /// The offset in the stream at which the request ends.
    end: usize,
    progress: FrameProgress,
    /// Another copy has superseded it. After a mere timeout it goes on, since a repetition would be no faster.
    is_abandoned: bool,
}

/// The bytes of earlier requests count as the remainder of a later one.
#[derive(Default)]
pub(crate) struct Uploads {
    /// The bytes that the writer has taken, and those of them that it has written.
    taken_count: usize,
    written_count: usize,
    uploads: Vec<Upload>,
}

impl Uploads {
    /// `unsent_count` bytes wait for the writer, and the request is the last of them.
    pub fn record_request(&mut self, request_id: u64, byte_count: usize, unsent_count: usize) {
        if byte_count >= MIN_DOWNLOAD_BYTES {
            let end = self.taken_count + unsent_count;
            let progress = FrameProgress::new(Direction::Upload, Instant::now(), end - self.written_count);
            self.uploads.push(Upload { request_id, end, progress, is_abandoned: false });
        }
    }

    pub fn record_taken_bytes(&mut self, byte_count: usize) {
        self.taken_count += byte_count;
    }

    pub fn record_written_bytes(&mut self, byte_count: usize) {
        self.written_count += byte_count;
        self.uploads.retain_mut(|Upload { end, progress, .. }| {
            let now = Instant::now();
            progress.remaining_bytes = end.saturating_sub(self.written_count);
            progress.update_rate(now);
            !progress.has_ended(now)
        });
    }

    /// Returns the first upload that has not ended and whose request id `is_selected` accepts, with that id.
    pub fn find_upload(
        &mut self,
        now: Instant,
        is_selected: impl Fn(u64) -> bool,
    ) -> Option<(u64, FrameProgress)> {
        self.uploads.retain(|upload| !upload.progress.has_ended(now));
        let upload = self.uploads.iter_mut().find(|upload| is_selected(upload.request_id))?;
        upload.progress.update_rate(now);
        Some((upload.request_id, upload.progress))
    }

    pub fn abandon_upload(&mut self, request_id: u64) {
        self.uploads.iter_mut().for_each(|upload| upload.is_abandoned |= upload.request_id == request_id);
    }

    /// Whether all uploads are abandoned, and a new connection is cheaper than completing them.
    pub fn should_close(&self) -> bool {
        self.uploads.last().is_some_and(|upload| upload.progress.is_far_from_end())
            && self.uploads.iter().all(|upload| upload.is_abandoned)
    }

    /// Returns the written bytes of the stream, while an upload is unfinished.
    pub fn get_written_count(&self) -> Option<usize> {
        self.uploads.last().filter(|upload| upload.end > self.written_count).map(|_| self.written_count)
    }
}
