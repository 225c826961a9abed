//! Frames: a little-endian `u32` length and one Borsh message. An empty frame is a heartbeat.

use std::{collections::VecDeque, io, time::Instant};

use borsh::BorshSerialize;
use bytes::{Buf, Bytes};
use meridel_replica::{Channel, Message};

const LENGTH_BYTES: usize = 4;
pub(crate) const HEARTBEAT_FRAME: Bytes = Bytes::from_static(&[0; LENGTH_BYTES]);

/// A larger receive buffer is freed after its frame, and counts against the node's receive budget.
const RETAINED_BUFFER_BYTES: usize = 16 << 10;

/// Returns `None` if the message exceeds the limit of its channel.
pub(crate) fn encode_frame(message: &Message) -> Option<Bytes> {
    let length = borsh::object_length(message).ok()?;
    if length > message.get_channel().get_max_message_bytes() {
        return None;
    }
    let mut frame = Vec::with_capacity(LENGTH_BYTES + length);
    frame.extend_from_slice(&(length as u32).to_le_bytes());
    message.serialize(&mut frame).ok()?;
    Some(frame.into())
}

pub(crate) fn build_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Splits a byte stream into messages. Its buffer grows with the bytes that have arrived, never with
/// a claimed length.
#[derive(Debug)]
pub(crate) struct FrameDecoder {
    channel: Channel,
    partial_frame: Vec<u8>,
    /// When `partial_frame` grew beyond `RETAINED_BUFFER_BYTES`.
    large_frame_start: Option<Instant>,
}

impl FrameDecoder {
    pub(crate) fn new(channel: Channel) -> Self {
        Self { channel, partial_frame: Vec::new(), large_frame_start: None }
    }

    /// Passes each complete message to `deliver`, with its encoded length.
    pub(crate) fn decode_bytes(
        &mut self,
        bytes: &[u8],
        deliver: &mut impl FnMut(Message, usize),
    ) -> io::Result<()> {
        if self.partial_frame.is_empty() {
            let consumed_bytes = decode_frames(self.channel, bytes, deliver)?;
            self.partial_frame.extend_from_slice(&bytes[consumed_bytes..]);
        } else {
            self.partial_frame.extend_from_slice(bytes);
            let consumed_bytes = decode_frames(self.channel, &self.partial_frame, deliver)?;
            if consumed_bytes > 0 {
                self.partial_frame.drain(..consumed_bytes);
                self.partial_frame.shrink_to(RETAINED_BUFFER_BYTES);
                self.large_frame_start = None;
            }
        }
        if self.partial_frame.len() > RETAINED_BUFFER_BYTES {
            self.large_frame_start.get_or_insert_with(Instant::now);
        }
        Ok(())
    }

    /// Returns the size of an incomplete large frame, or 0.
    pub(crate) fn get_large_frame_bytes(&self) -> usize {
        self.large_frame_start.map_or(0, |_| self.partial_frame.len())
    }

    pub(crate) fn get_large_frame_start(&self) -> Option<Instant> {
        self.large_frame_start
    }
}

/// Delivers the complete frames at the start of `bytes`, and returns their size.
fn decode_frames(
    channel: Channel,
    bytes: &[u8],
    deliver: &mut impl FnMut(Message, usize),
) -> io::Result<usize> {
    let mut remaining = bytes;
    while let Some((length, rest)) = remaining.split_first_chunk::<LENGTH_BYTES>() {
        let (length, limit) = (u32::from_le_bytes(*length) as usize, channel.get_max_message_bytes());
        if length > limit {
            return Err(build_protocol_error(format!("a frame has {length} bytes, the limit is {limit}")));
        }
        let Some((body, rest)) = rest.split_at_checked(length) else { break };
        if !body.is_empty() {
            deliver(decode_message(channel, body)?, body.len());
        }
        remaining = rest;
    }
    Ok(bytes.len() - remaining.len())
}

fn decode_message(channel: Channel, body: &[u8]) -> io::Result<Message> {
    let message: Message =
        meridel_types::decode(body).map_err(|error| build_protocol_error(error.message))?;
    if message.get_channel() != channel {
        return Err(build_protocol_error(format!(
            "a message belongs to channel {:?}",
            message.get_channel()
        )));
    }
    Ok(message)
}

/// The unsent frames of one channel of one peer. The recipients of a broadcast share its bytes.
#[derive(Debug, Default)]
pub(crate) struct SendQueue {
    frames: VecDeque<Bytes>,
    queued_bytes: usize,
}

impl SendQueue {
    /// Returns false, and drops `frame`, if the queue is full. It can exceed its limit by one frame,
    /// so that the largest message always fits an empty queue.
    pub(crate) fn push_frame(&mut self, channel: Channel, frame: &Bytes) -> bool {
        let limit_bytes = match channel {
            Channel::Control => 4 << 20,
            Channel::Payload => 8 << 20,
        };
        if self.queued_bytes >= limit_bytes {
            return false;
        }
        self.queued_bytes += frame.len();
        self.frames.push_back(frame.clone());
        true
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Passes the first frames to one vectored write, and removes what `writer` accepts.
    pub(crate) fn write_frames(&mut self, writer: &mut impl io::Write) -> io::Result<usize> {
        let mut slices = [io::IoSlice::new(&[]); 32];
        let slice_count = self.frames.len().min(slices.len());
        for (slice, frame) in std::iter::zip(&mut slices, &self.frames) {
            *slice = io::IoSlice::new(frame);
        }
        let written_bytes = writer.write_vectored(&slices[..slice_count])?;
        self.queued_bytes -= written_bytes;
        let mut remaining_bytes = written_bytes;
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.len() <= remaining_bytes) {
            remaining_bytes -= frame.len();
        }
        if let Some(frame) = self.frames.front_mut() {
            frame.advance(remaining_bytes);
        }
        Ok(written_bytes)
    }
}
