//! The input and output buffers of one stream.

use std::{io, ops::Range, sync::Arc};

use meridel_types::{
    Certificate, Error, ErrorCode, Receipt,
    api::{ClientFrame, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Response, STREAM_PREAMBLE, ServerFrame},
    decode,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::memory::{Reservation, ResponseSlot};

const LENGTH_BYTES: usize = 4;
/// The capacity that a buffer keeps. A larger frame needs a reservation.
const BUFFER_BYTES: usize = 32 << 10;

pub(super) enum Input {
    Frame {
        frame: ClientFrame,
        length: usize,
    },
    /// A request that is discarded unread, because there is no buffer space for it.
    Refused {
        id: u64,
        length: usize,
        error: Error,
    },
}

#[derive(Default)]
pub(super) struct FrameReader {
    buffer: Vec<u8>,
    offset: usize,
    /// The reservation for the large frame at `offset`.
    reserved_count: usize,
    /// The bytes of a refused frame that are still to be discarded.
    discard_count: usize,
}

impl FrameReader {
    pub(super) fn has_partial_frame(&self) -> bool {
        self.offset < self.buffer.len() || self.discard_count > 0
    }

    /// Reads once, and returns false at the end of the stream. Safe to cancel.
    pub(super) async fn read_from(&mut self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<bool> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        let capacity = LENGTH_BYTES + self.reserved_count.max(BUFFER_BYTES);
        self.buffer.shrink_to(capacity);
        self.buffer.reserve_exact(capacity.saturating_sub(self.buffer.len()));
        Ok(reader.read_buf(&mut self.buffer).await? > 0)
    }

    /// Returns the next frame, or `None` until more bytes are read.
    pub(super) fn take_frame(&mut self, memory: &mut Reservation) -> Result<Option<Input>, Error> {
        let discarded_count = self.discard_count.min(self.buffer.len() - self.offset);
        self.discard_count -= discarded_count;
        self.offset += discarded_count;
        let Some((length, body)) = self.buffer[self.offset..].split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_REQUEST_BYTES {
            let message = format!("the frame has {length} bytes; the limit is {MAX_REQUEST_BYTES}");
            return Err(ErrorCode::TooLarge.with(message));
        }
        if let Some(body) = body.get(..length) {
            self.offset += LENGTH_BYTES + length;
            memory.shrink(std::mem::take(&mut self.reserved_count));
            return Ok(Some(Input::Frame { frame: decode(body)?, length }));
        }
        if length > BUFFER_BYTES
            && self.reserved_count == 0
            && let Some(&[tag, ref id @ ..]) = body.first_chunk::<9>()
        {
            if tag != 0 {
                return Err(ErrorCode::Malformed.with(format!("a frame of {length} bytes must be a request")));
            }
            if let Err(error) = memory.try_grow(length) {
                self.discard_count = LENGTH_BYTES + length;
                return Ok(Some(Input::Refused { id: u64::from_le_bytes(*id), length, error }));
            }
            self.reserved_count = length;
        }
        Ok(None)
    }
}

/// Collects frames, so that all responses of one block leave in one write.
#[derive(Default)]
pub(super) struct FrameWriter {
    buffer: Vec<u8>,
    offset: usize,
    needs_flush: bool,
    certificate: Option<Arc<Certificate>>,
    /// The range of the unsent bytes that count against a slot instead of the reservation.
    slot: Option<(Range<usize>, ResponseSlot)>,
}

impl FrameWriter {
    pub(super) fn get_unsent_count(&self) -> usize {
        self.buffer.len() - self.offset
    }

    pub(super) fn has_work(&self) -> bool {
        self.needs_flush || self.get_unsent_count() > 0
    }

    pub(super) fn push_error(&mut self, id: u64, error: Error, memory: &mut Reservation) {
        self.push_frame(&ServerFrame::Response { id, response: Response::Error(error) }, memory);
    }

    pub(super) fn push_frame(&mut self, frame: &ServerFrame, memory: &mut Reservation) {
        memory.grow(append_frame(&mut self.buffer, frame));
    }

    /// Appends a response, or an error if it is too large. `may_refuse` also allows the error when
    /// `memory` has no capacity, unless the call has a `slot`.
    pub(super) fn push_response(
        &mut self,
        id: u64,
        response: Response,
        may_refuse: bool,
        slot: Option<ResponseSlot>,
        memory: &mut Reservation,
    ) {
        let start = self.buffer.len();
        let mut new_certificate = None;
        let frame = match response {
            Response::Receipt(Receipt { position, entry, path, certificate }) => {
                if !self.certificate.as_ref().is_some_and(|sent| Arc::ptr_eq(sent, &certificate)) {
                    append_frame(&mut self.buffer, &ServerFrame::Certificate(Arc::clone(&certificate)));
                    new_certificate = Some(certificate);
                }
                ServerFrame::Receipt { id, position, entry, path }
            }
            response => ServerFrame::Response { id, response },
        };
        let frame_length = append_frame(&mut self.buffer, &frame) - LENGTH_BYTES;
        let byte_count = self.buffer.len() - start;
        let result = if frame_length > MAX_RESPONSE_BYTES {
            let message = format!("the response has {frame_length} bytes; the limit is {MAX_RESPONSE_BYTES}");
            Err(ErrorCode::TooLarge.with(message))
        } else if may_refuse {
            let slot = match slot {
                Some(slot) => Ok(memory.try_grow(byte_count).is_err().then_some(slot)),
                None => memory.reserve_response(byte_count),
            };
            let range = start - self.offset..self.get_unsent_count();
            slot.map(|slot| self.slot = slot.map(|slot| (range, slot)).or(self.slot.take()))
        } else {
            memory.grow(byte_count);
            Ok(())
        };
        match result {
            Ok(()) if new_certificate.is_some() => self.certificate = new_certificate,
            Ok(()) => {}
            Err(error) => {
                // No reservation covers the capacity, which a client that reads nothing would keep.
                self.buffer.truncate(start);
                self.shrink_buffer();
                self.push_error(id, error, memory);
            }
        }
    }

    /// Releases what the `written_count` bytes of the last write have held.
    pub(super) fn release_memory(&mut self, written_count: usize, memory: &mut Reservation) {
        let mut slot_count = 0;
        if let Some((range, _)) = &mut self.slot {
            let unsent = range.start.saturating_sub(written_count)..range.end.saturating_sub(written_count);
            slot_count = range.len() - unsent.len();
            *range = unsent;
        }
        self.slot.take_if(|(range, _)| range.end == 0);
        memory.shrink(written_count - slot_count);
    }

    /// Writes or flushes once, and returns the number of bytes written. Safe to cancel.
    pub(super) async fn write_to(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<usize> {
        if self.get_unsent_count() == 0 {
            writer.flush().await?;
            self.needs_flush = false;
            return Ok(0);
        }
        let written_count = writer.write(&self.buffer[self.offset..]).await?;
        if written_count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.needs_flush = true;
        self.offset += written_count;
        if self.offset >= self.get_unsent_count() {
            self.buffer.drain(..std::mem::take(&mut self.offset));
            self.shrink_buffer();
        }
        Ok(written_count)
    }

    fn shrink_buffer(&mut self) {
        self.buffer.shrink_to(4 * self.buffer.len().max(BUFFER_BYTES));
    }
}

/// Returns the number of bytes appended.
fn append_frame(buffer: &mut Vec<u8>, frame: &ServerFrame) -> usize {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; LENGTH_BYTES]);
    borsh::to_writer(&mut *buffer, frame).expect("encoding into memory fails only above 2^32 elements");
    let length = (buffer.len() - start - LENGTH_BYTES) as u32;
    buffer[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    buffer.len() - start
}

/// Encodes all that a refused client gets: the preamble and the reason.
pub(super) fn encode_refusal(error: Error) -> Vec<u8> {
    let mut bytes = STREAM_PREAMBLE.to_vec();
    append_frame(&mut bytes, &ServerFrame::Close(error));
    bytes
}

#[cfg(test)]
mod tests {
    use meridel_types::Hash;

    use super::*;
    use crate::memory::{MemoryPool, Quota};

    #[test]
    fn refused_response_leaves_no_buffer_capacity() {
        let mut memory = Reservation::new(Quota::new(MemoryPool::new(64 << 20, 1)), usize::MAX);
        memory.grow(32 << 20);
        let response = Response::ConsistencyProof(vec![Hash([0; 32]); 400_000]);
        let mut writer = FrameWriter::default();
        writer.push_response(0, response, true, None, &mut memory);
        assert!(writer.get_unsent_count() < 1_000, "the response is not refused");
        assert!(writer.buffer.capacity() <= 4 * BUFFER_BYTES, "the capacity is {}", writer.buffer.capacity());
    }
}
