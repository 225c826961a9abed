//! One established connection. It drives rustls directly: a message costs one `send` and one `recv`.

use std::{
    io::{self, BufRead, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use meridel_replica::Message;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::{
    frame::{FrameDecoder, SendQueue},
    handshake::Established,
    link::Lease,
    readiness::{ConnectionWaker, ReadyQueue},
};

/// What one connection may write before the others, and incoming votes, get their turn.
const WRITE_QUANTUM_BYTES: usize = 128 << 10;
/// A connection is dead after this many heartbeat intervals, plus 2 s, without a byte.
const MISSED_HEARTBEAT_COUNT: u32 = 3;
/// Discarded bytes are reported from this size on. It exceeds an incomplete TLS record and a small frame.
const MIN_DISCARDED_BYTES: usize = 40 << 10;

/// Returns an upper bound on the bytes of the TLS records in which a correct peer sends `message_bytes`.
fn estimate_record_bytes(message_bytes: usize) -> usize {
    message_bytes + message_bytes / 32 + 64
}

pub(crate) struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    pub decoder: FrameDecoder,
    /// The bytes read that no delivered message explains, and that have not been reported.
    undelivered_bytes: usize,
    readiness: Arc<ConnectionWaker>,
    waker: Waker,
    /// A failed write, reported by the next read.
    write_error: Option<io::Error>,
    heartbeat_interval_s: u32,
    /// Counted in ticks of this process, so that its own pause is not blamed on the peer.
    seconds_since_read: u32,
    seconds_since_write: u32,
    _lease: Lease,
}

impl Connection {
    pub(crate) fn new(established: Established, ready_queue: &Arc<ReadyQueue>) -> io::Result<Self> {
        let Established { socket, tls, lease, heartbeat_interval_s } = established;
        let readiness = ready_queue.create_waker(lease.link.bank, lease.channel);
        let connection = Self {
            socket: TcpStream::from_std(socket)?,
            tls,
            decoder: FrameDecoder::new(lease.channel),
            undelivered_bytes: 0,
            waker: Arc::clone(&readiness).into(),
            readiness,
            write_error: None,
            heartbeat_interval_s: heartbeat_interval_s.into(),
            seconds_since_read: 0,
            seconds_since_write: 0,
            _lease: lease,
        };
        connection.waker.wake_by_ref();
        Ok(connection)
    }

    /// Reads once, at most the size of `buffer`, which may be 0, and returns the byte count. The connection is queued
    /// again if more is ready.
    pub(crate) fn read_messages(
        &mut self,
        buffer: &mut [u8],
        deliver: &mut impl FnMut(Message),
    ) -> io::Result<usize> {
        self.readiness.mark_served();
        if buffer.is_empty() {
            return self.write_error.take().map_or(Ok(0), Err);
        }
        // The handshake may have decrypted the first frames already.
        self.decode_plaintext(deliver)?;
        let mut buffer = ReadBuf::new(buffer);
        let mut context = Context::from_waker(&self.waker);
        let is_ready = Pin::new(&mut self.socket).poll_read(&mut context, &mut buffer)?.is_ready();
        let mut records = buffer.filled();
        if is_ready {
            if records.is_empty() {
                return Err(build_closed_error());
            }
            self.seconds_since_read = 0;
            self.undelivered_bytes += records.len();
            // Tokio clears the readiness after a short read, so this makes no system call.
            if self.socket.poll_read_ready(&mut context).is_ready() {
                self.waker.wake_by_ref();
            }
        }
        while !records.is_empty() {
            self.tls.read_tls(&mut records)?;
            self.tls.process_new_packets().map_err(io::Error::other)?;
            self.decode_plaintext(deliver)?;
        }
        self.write_error.take().map_or(Ok(buffer.filled().len()), Err)
    }

    /// Returns the bytes of heartbeats and TLS padding and, if `is_closed`, of an incomplete or invalid frame.
    pub(crate) fn take_discarded_bytes(&mut self, is_closed: bool) -> Option<usize> {
        let pending_bytes = if is_closed { 0 } else { self.decoder.get_large_frame_bytes() };
        let byte_count = self.undelivered_bytes.saturating_sub(estimate_record_bytes(pending_bytes));
        (byte_count >= MIN_DISCARDED_BYTES).then(|| {
            self.undelivered_bytes -= byte_count;
            byte_count
        })
    }

    /// Registers the socket with the current runtime in place of its previous one.
    pub(crate) fn register_socket(&mut self) {
        match self.socket.as_fd().try_clone_to_owned().and_then(|socket| TcpStream::from_std(socket.into())) {
            Ok(socket) => self.socket = socket,
            Err(error) => self.write_error = Some(error),
        }
        self.request_read();
    }

    pub(crate) fn request_read(&self) {
        self.waker.wake_by_ref();
    }

    fn decode_plaintext(&mut self, deliver: &mut impl FnMut(Message)) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let chunk = match reader.fill_buf() {
                Ok([]) => return Err(build_closed_error()),
                Ok(chunk) => chunk,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            let chunk_bytes = chunk.len();
            self.decoder.decode_bytes(chunk, &mut |message, byte_count| {
                self.undelivered_bytes =
                    self.undelivered_bytes.saturating_sub(estimate_record_bytes(byte_count));
                deliver(message);
            })?;
            reader.consume(chunk_bytes);
        }
    }

    pub(crate) fn has_unsent_records(&self) -> bool {
        self.tls.wants_write()
    }

    /// Writes what the socket takes, up to a quantum, and returns the byte count. The connection is
    /// queued again when it can take the rest.
    pub(crate) fn write_frames(&mut self, queue: &mut SendQueue) -> usize {
        let mut written_bytes = 0;
        while self.tls.wants_write() || !queue.is_empty() {
            if written_bytes >= WRITE_QUANTUM_BYTES {
                self.waker.wake_by_ref();
                break;
            }
            match self.write_records(queue) {
                Ok(byte_count) => written_bytes += byte_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => {
                    self.write_error = Some(error);
                    self.waker.wake_by_ref();
                    break;
                }
            }
        }
        written_bytes
    }

    fn write_records(&mut self, queue: &mut SendQueue) -> io::Result<usize> {
        // rustls buffers at most 64 KiB of records, and then accepts nothing.
        while !queue.is_empty() && queue.write_frames(&mut self.tls.writer())? > 0 {}
        self.seconds_since_write = 0;
        match self.tls.write_tls(&mut SocketWriter { socket: &mut self.socket, waker: &self.waker })? {
            0 => Err(io::ErrorKind::WriteZero.into()),
            byte_count => Ok(byte_count),
        }
    }

    /// Advances the idle timers by a second, and returns whether a heartbeat is due.
    pub(crate) fn advance_second(&mut self) -> io::Result<bool> {
        self.seconds_since_read += 1;
        self.seconds_since_write += 1;
        let timeout_s = MISSED_HEARTBEAT_COUNT * self.heartbeat_interval_s + 2;
        if self.seconds_since_read > timeout_s {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                format!("nothing received for {timeout_s} s"),
            ));
        }
        Ok(self.seconds_since_write > self.heartbeat_interval_s)
    }
}

fn build_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")
}

/// Presents a Tokio socket to rustls as a non-blocking writer.
struct SocketWriter<'a> {
    socket: &'a mut TcpStream,
    waker: &'a Waker,
}

impl io::Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let (socket, context) = (Pin::new(&mut *self.socket), &mut Context::from_waker(self.waker));
        let result = match slices {
            // `send` bypasses the file layer that `writev` goes through.
            [slice] => socket.poll_write(context, slice),
            _ => socket.poll_write_vectored(context, slices),
        };
        match result {
            Poll::Ready(result) => result,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
