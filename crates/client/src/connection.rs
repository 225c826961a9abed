//! One pipelined stream to one node: framing, write coalescing and the matching of responses.

mod upload;

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use foldhash::HashMap;
use meridel_types::{
    Certificate, Receipt,
    api::{ClientFrame, MAX_RESPONSE_BYTES, Request, Response, STREAM_PREAMBLE, ServerFrame},
    decode,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, oneshot},
    time::{Instant, sleep},
};

pub(crate) use self::upload::MAX_SOCKET_BACKLOG_BYTES;
use self::upload::Uploads;
use crate::{
    NodeFailure,
    download::{CURRENT_CALL, CallId, Direction, FrameProgress, MIN_DOWNLOAD_BYTES},
};

/// A node that stops reading costs at most about twice this much memory.
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// The tag of a frame, and the request id of a response or a receipt.
const FRAME_HEAD_BYTES: usize = 9;
const CERTIFICATE_TAG: u8 = 1;
const READ_BUFFER_BYTES: usize = 64 << 10;
/// An idle connection is pinged this often, which also keeps it in the tables of NATs and proxies.
const KEEPALIVE_INTERVAL_S: usize = 15;
/// A connection is dead if no byte arrives for this long after a ping. A NAT or proxy that has dropped
/// it may send neither FIN nor RST, and may even acknowledge its bytes.
const PING_TIMEOUT_S: usize = 4;
/// A ping can wait behind a large request, which gets its transfer time at this rate.
const MIN_BYTES_PER_SECOND: usize = 128 << 10;

/// A connection with this many waiting calls gets new ones often enough to notice a silence.
const BUSY_WAITER_COUNT: usize = 256;
const BUSY_CHECK_FACTOR: u32 = 4;

/// The cheapest request that passes through the replica's thread. Its response is an empty list.
pub const PING_REQUEST: Request = Request::GetEpochLinks { first_epoch: u64::MAX };

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Liveness {
    Responsive,
    /// A ping is in flight.
    Unknown,
    /// A ping has timed out, or the connection has failed.
    Silent,
}

struct Waiter {
    sender: oneshot::Sender<Response>,
    call_id: Option<CallId>,
}

/// A page of the history whose caller stopped waiting while it arrived. The next call for it continues the download.
struct RetainedPage {
    id: u64,
    position: u64,
    limit: u32,
    receiver: oneshot::Receiver<Response>,
}

#[derive(Default)]
struct State {
    unsent: Vec<u8>,
    waiters: HashMap<u64, Waiter>,
    /// The large response that is arriving, with its request id.
    download: Option<(u64, FrameProgress)>,
    uploads: Uploads,
    retained_page: Option<RetainedPage>,
    next_id: u64,
    close_reason: Option<String>,
    /// Set once the socket is open, and kept when it closes.
    has_opened: bool,
    receive_time: Option<Instant>,
    /// Cleared by any received bytes.
    ping_time: Option<Instant>,
    /// The largest request since no call was waiting.
    largest_request_bytes: usize,
}

impl State {
    fn retain_page(&mut self, id: u64, position: u64, limit: u32) {
        let (sender, receiver) = oneshot::channel();
        self.waiters.insert(id, Waiter { sender, call_id: None });
        self.retained_page = Some(RetainedPage { id, position, limit, receiver });
    }

    fn resume_page(&mut self, position: u64, limit: u32) -> Option<(u64, oneshot::Receiver<Response>)> {
        let page = self.retained_page.take_if(|page| page.position == position && page.limit <= limit)?;
        if let Some(waiter) = self.waiters.get_mut(&page.id) {
            waiter.call_id = CURRENT_CALL.try_get().ok();
        }
        Some((page.id, page.receiver))
    }

    fn find_frame(&mut self, call_id: CallId, now: Instant) -> Option<(u64, FrameProgress)> {
        let is_of_call = |id| self.waiters.get(&id).is_some_and(|waiter| waiter.call_id == Some(call_id));
        let download = self.download.as_mut().filter(|(id, _)| is_of_call(*id));
        let Some((id, progress)) = download else { return self.uploads.find_upload(now, is_of_call) };
        progress.update_rate(now);
        Some((*id, *progress))
    }

    fn push_request(&mut self, request: Request) -> u64 {
        let id = self.next_id;
        self.next_id += 1;
        self.push_frame(&ClientFrame::Request { id, request });
        id
    }

    fn push_frame(&mut self, frame: &ClientFrame) {
        let start = self.unsent.len();
        self.unsent.extend([0; 4]);
        borsh::to_writer(&mut self.unsent, frame).expect("writing to memory succeeds");
        let length = (self.unsent.len() - start - 4) as u32;
        self.unsent[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }
}

/// Requests can be queued at once, before the socket is connected.
pub(crate) struct Connection {
    state: Mutex<State>,
    has_unsent: Notify,
}

/// Cancels a request whose caller stops waiting, unless its page is arriving.
struct CancelGuard<'a> {
    connection: &'a Connection,
    request: &'a Request,
    id: u64,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.connection.lock_state();
        if state.waiters.remove(&self.id).is_none() {
            return;
        }
        if let Request::GetHistory { position, limit } = *self.request
            && state.download.is_some_and(|(id, download)| id == self.id && download.is_progressing())
        {
            state.retain_page(self.id, position, limit);
        } else {
            state.push_frame(&ClientFrame::Cancel { id: self.id });
            self.connection.has_unsent.notify_one();
        }
    }
}

impl Connection {
    pub fn new(operator_token: Option<&str>) -> Arc<Self> {
        let mut state = State { unsent: STREAM_PREAMBLE.to_vec(), ..State::default() };
        if let Some(token) = operator_token {
            state.push_frame(&ClientFrame::Authenticate { operator_token: token.into() });
        }
        Arc::new(Self { state: Mutex::new(state), has_unsent: Notify::new() })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Fails every waiting and every later request.
    pub fn close(&self, reason: String) {
        let mut state = self.lock_state();
        let mut waiters = Vec::from_iter(state.waiters.drain());
        *state = State { close_reason: Some(reason), has_opened: state.has_opened, ..State::default() };
        // Their calls wake, and so are repeated, the oldest first.
        waiters.sort_unstable_by_key(|(id, _)| *id);
    }

    pub async fn call(&self, request: &Request) -> Result<Response, NodeFailure> {
        let (id, receiver) = if let Request::GetHistory { position, limit } = *request
            && let Some(page) = self.lock_state().resume_page(position, limit)
        {
            page
        } else {
            let (sender, receiver) = oneshot::channel();
            (self.enqueue(request, sender)?, receiver)
        };
        let guard = CancelGuard { connection: self, request, id };
        let response = receiver.await;
        std::mem::forget(guard);
        response.map_err(|_| {
            let state = self.lock_state();
            // On an open connection, only `abandon_frame` drops a waiter.
            let Some(reason) = state.close_reason.clone() else { return NodeFailure::Timeout };
            if state.has_opened { NodeFailure::Connection(reason) } else { NodeFailure::Unreachable(reason) }
        })
    }

    fn enqueue(&self, request: &Request, sender: oneshot::Sender<Response>) -> Result<u64, NodeFailure> {
        let mut state = self.lock_state();
        if let Some(reason) = &state.close_reason {
            return Err(NodeFailure::Unreachable(reason.clone()));
        }
        if state.unsent.len() > MAX_UNSENT_BYTES {
            return Err(NodeFailure::Unreachable(format!("more than {MAX_UNSENT_BYTES} bytes are unsent")));
        }
        let (unsent_bytes, is_first) = (state.unsent.len(), state.waiters.is_empty());
        let id = state.push_request(request.clone());
        let earlier_bytes = if is_first { 0 } else { state.largest_request_bytes };
        let total_bytes = state.unsent.len();
        state.largest_request_bytes = earlier_bytes.max(total_bytes - unsent_bytes);
        state.uploads.record_request(id, total_bytes - unsent_bytes, total_bytes);
        state.waiters.insert(id, Waiter { sender, call_id: CURRENT_CALL.try_get().ok() });
        drop(state);
        if unsent_bytes == 0 {
            self.has_unsent.notify_one();
        }
        Ok(id)
    }

    /// Returns the progress of the large request or response of `call_id`, if one is in transit.
    pub fn measure_frame(&self, call_id: CallId, now: Instant) -> Option<FrameProgress> {
        self.lock_state().find_frame(call_id, now).map(|(_, progress)| progress)
    }

    /// Returns true if a large response makes progress.
    pub fn is_downloading(&self) -> bool {
        self.lock_state().download.as_mut().is_some_and(|(_, download)| {
            download.update_rate(Instant::now());
            download.is_progressing()
        })
    }

    /// Fails the request of `call_id` that has a large frame in transit.
    pub fn abandon_frame(&self, call_id: CallId) {
        let mut state = self.lock_state();
        if let Some((id, _)) = state.find_frame(call_id, Instant::now()) {
            state.waiters.remove(&id);
            state.uploads.abandon_upload(id);
            state.push_frame(&ClientFrame::Cancel { id });
            self.has_unsent.notify_one();
        }
    }

    /// Sends a ping if nothing has arrived for `interval`. The ping times out after twice that.
    pub fn check_liveness(&self, now: Instant, interval: Duration) -> Liveness {
        let mut state = self.lock_state();
        if state.close_reason.is_some() || state.ping_time.is_some_and(|time| now >= time + 2 * interval) {
            return Liveness::Silent;
        }
        let idle_duration = state.receive_time.map_or(Duration::MAX, |time| now - time);
        if idle_duration >= interval {
            self.send_ping(&mut state, now);
        }
        if idle_duration < 2 * interval { Liveness::Responsive } else { Liveness::Unknown }
    }

    /// Returns how long a call may wait until its next [`Self::check_liveness`] with `interval`. Checks of all calls of a
    /// busy connection would take a third of the thread. Those that start once it has fallen idle send the ping.
    pub fn compute_check_delay(&self, now: Instant, interval: Duration) -> Duration {
        let state = self.lock_state();
        let is_busy = state.waiters.len() >= BUSY_WAITER_COUNT
            && state.receive_time.is_some_and(|time| now < time + interval / 2);
        if is_busy { BUSY_CHECK_FACTOR * interval } else { interval }
    }

    fn send_ping(&self, state: &mut State, now: Instant) {
        if state.ping_time.is_none() {
            state.ping_time = Some(now);
            state.push_request(PING_REQUEST);
            self.has_unsent.notify_one();
        }
    }

    /// Returns once the connection is dead. It counts its own wake-ups instead of the time, so that a
    /// pause of this process is not blamed on the connection.
    async fn detect_silence(&self) -> io::Result<std::convert::Infallible> {
        let (mut activity, mut silent_seconds, mut ping_seconds) = ((None, None), 0, 0);
        loop {
            sleep(Duration::from_secs(1)).await;
            let mut state = self.lock_state();
            let new_activity = (state.receive_time, state.uploads.get_written_count());
            if std::mem::replace(&mut activity, new_activity) != new_activity {
                (silent_seconds, ping_seconds) = (0, 0);
                continue;
            }
            silent_seconds += 1;
            ping_seconds += usize::from(state.ping_time.is_some());
            if ping_seconds >= PING_TIMEOUT_S + state.largest_request_bytes / MIN_BYTES_PER_SECOND {
                return Err(io::Error::other(format!("no answer to a ping within {ping_seconds} s")));
            }
            if !state.waiters.is_empty() || silent_seconds >= KEEPALIVE_INTERVAL_S {
                self.send_ping(&mut state, Instant::now());
            }
        }
    }

    /// Moves frames in both directions, and returns the error that ended the stream.
    pub async fn run(&self, reader: impl AsyncRead + Unpin, writer: impl AsyncWrite + Unpin) -> io::Error {
        self.lock_state().has_opened = true;
        let Err(error) = tokio::select! {
            result = self.read_frames(reader) => result,
            result = self.write_frames(writer) => result,
            result = self.detect_silence() => result,
        };
        error
    }

    /// Sends everything that was queued during the previous write in one write. Only closing the connection stops
    /// a large request that another copy has superseded.
    async fn write_frames(
        &self,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<std::convert::Infallible> {
        let mut buffer = Vec::new();
        loop {
            {
                let mut state = self.lock_state();
                std::mem::swap(&mut buffer, &mut state.unsent);
                state.uploads.record_taken_bytes(buffer.len());
            }
            if buffer.is_empty() {
                self.has_unsent.notified().await;
                continue;
            }
            let mut unwritten = &buffer[..];
            while !unwritten.is_empty() {
                let written_count @ 1.. = writer.write_buf(&mut unwritten).await? else {
                    return Err(io::ErrorKind::WriteZero.into());
                };
                let mut state = self.lock_state();
                state.uploads.record_written_bytes(written_count);
                if state.waiters.is_empty() && state.uploads.should_close() {
                    return Err(io::Error::other("closed to end a large request that no call awaits"));
                }
            }
            writer.flush().await?;
            buffer.clear();
        }
    }

    async fn read_frames(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<std::convert::Infallible> {
        // The preamble does not pass through the replica, so it is no answer to a ping.
        let (mut preamble, mut buffer) = ([0; STREAM_PREAMBLE.len()], BytesMut::new());
        reader.read_exact(&mut preamble).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => build_closed_error(),
            _ => error,
        })?;
        if preamble != STREAM_PREAMBLE {
            return Err(io::Error::other("the server does not speak this version of the stream protocol"));
        }
        let mut certificate = None;
        loop {
            self.fill_buffer(&mut reader, &mut buffer, 4).await?;
            let length = buffer.get_u32_le() as usize;
            if length > MAX_RESPONSE_BYTES {
                return Err(io::Error::other(format!(
                    "a frame of {length} bytes exceeds {MAX_RESPONSE_BYTES}"
                )));
            }
            if length >= MIN_DOWNLOAD_BYTES {
                self.download_frame(&mut reader, &mut buffer, length).await?;
            }
            self.fill_buffer(&mut reader, &mut buffer, length).await?;
            self.handle_frame(decode(&buffer[..length]).map_err(io::Error::other)?, &mut certificate)?;
            buffer.advance(length);
        }
    }

    /// Records the progress of a large frame. Only closing the connection stops one that no call awaits.
    async fn download_frame(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        buffer: &mut BytesMut,
        length: usize,
    ) -> io::Result<()> {
        self.fill_buffer(reader, buffer, FRAME_HEAD_BYTES).await?;
        if buffer[0] == CERTIFICATE_TAG {
            return Ok(());
        }
        let id = (&buffer[1..]).get_u64_le();
        while let Some(remaining_bytes @ 1..) = length.checked_sub(buffer.len()) {
            {
                let (now, State { download, waiters, .. }) = (Instant::now(), &mut *self.lock_state());
                let (_, download) = download
                    .get_or_insert((id, FrameProgress::new(Direction::Download, now, remaining_bytes)));
                download.remaining_bytes = remaining_bytes;
                download.update_rate(now);
                if waiters.is_empty() && download.is_far_from_end() {
                    return Err(io::Error::other("closed to end a large response that no call awaits"));
                }
            }
            self.fill_buffer(reader, buffer, buffer.len() + 1).await?;
        }
        self.lock_state().download = None;
        Ok(())
    }

    fn handle_frame(&self, frame: ServerFrame, current: &mut Option<Arc<Certificate>>) -> io::Result<()> {
        let (id, response) = match frame {
            ServerFrame::Response { id, response } => (id, response),
            ServerFrame::Certificate(certificate) => {
                *current = Some(certificate);
                return Ok(());
            }
            ServerFrame::Receipt { id, position, entry, path } => {
                let certificate =
                    current.clone().ok_or_else(|| io::Error::other("a receipt preceded its certificate"))?;
                (id, Response::Receipt(Receipt { position, entry, path, certificate }))
            }
            ServerFrame::Close(error) => {
                return Err(io::Error::other(match error.message.contains("invalid binary encoding") {
                    true => "the node cannot decode the request, so it may run an earlier release; \
                        use that release's program, or upgrade the node first"
                        .to_owned(),
                    false => format!("closed by the node: {error}"),
                }));
            }
        };
        let waiter = self.lock_state().waiters.remove(&id);
        if let Some(waiter) = waiter {
            // The caller may have stopped waiting in the meantime.
            let _ = waiter.sender.send(response);
        }
        Ok(())
    }

    async fn fill_buffer(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
        buffer: &mut BytesMut,
        length: usize,
    ) -> io::Result<()> {
        while buffer.len() < length {
            buffer.reserve(READ_BUFFER_BYTES);
            if reader.read_buf(buffer).await? == 0 {
                return Err(build_closed_error());
            }
            let mut state = self.lock_state();
            (state.receive_time, state.ping_time) = (Some(Instant::now()), None);
        }
        Ok(())
    }
}

fn build_closed_error() -> io::Error {
    io::Error::other("the node closed the connection")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_calls_of_a_busy_connection_that_receives_check_it_less_often() {
        let (interval, now) = (Duration::from_millis(60), Instant::now());
        // The waiting calls, the milliseconds since the last bytes, and the expected delay.
        for (waiter_count, idle_ms, expected_ms) in
            [(256, Some(29), 240), (255, Some(0), 60), (256, Some(30), 60), (256, None, 60)]
        {
            let connection = Connection::new(None);
            (0..waiter_count).for_each(|_| _ = connection.enqueue(&PING_REQUEST, oneshot::channel().0));
            connection.lock_state().receive_time = idle_ms.map(|_| now);
            let delay =
                connection.compute_check_delay(now + Duration::from_millis(idle_ms.unwrap_or(0)), interval);
            assert_eq!(delay.as_millis(), expected_ms, "{waiter_count} calls, idle for {idle_ms:?} ms");
        }
    }
}
