//! Splits a large bulk message, so that it never holds up a block for long, and reassembles it.

use meridel_types::encode;

use crate::{Fragment, Lane, Message};

const MAX_WHOLE_BYTES: u64 = 72 << 10;
const FRAGMENT_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(crate) struct Fragmenter {
    encoded: Vec<u8>,
    offset: usize,
}

impl Fragmenter {
    pub fn is_needed(byte_count: u64) -> bool {
        byte_count > MAX_WHOLE_BYTES
    }

    pub fn new(message: &Message) -> Self {
        Self { encoded: encode(message), offset: 0 }
    }

    /// Returns the next fragment, and the number of the message's bytes in it.
    pub fn take_fragment(&mut self) -> (Message, u64) {
        let (start, end) = (self.offset, self.encoded.len().min(self.offset + FRAGMENT_BYTES));
        self.offset = end;
        let bytes = self.encoded[start..end].to_vec();
        let fragment = Fragment { offset: start as u32, is_last: end == self.encoded.len(), bytes };
        (Message::Fragment(fragment.into()), (end - start) as u64)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Assembled {
    Incomplete,
    Complete(Vec<u8>),
    /// This many bytes are of no use, because a fragment is missing or the message is too long.
    Abandoned(usize),
}

/// The incomplete message of one peer.
#[derive(Debug, Default)]
pub(crate) struct Assembler {
    encoded: Vec<u8>,
    last_fragment_us: Option<u64>,
}

impl Assembler {
    /// Returns when the incomplete message last grew.
    pub fn get_last_fragment_us(&self) -> Option<u64> {
        self.last_fragment_us
    }

    pub fn push_fragment(&mut self, fragment: &Fragment, now_us: u64) -> Assembled {
        let is_full = fragment.bytes.len() == FRAGMENT_BYTES;
        // The sender has cancelled the previous message.
        if fragment.offset == 0 && !self.encoded.is_empty() && is_full && !fragment.is_last {
            let abandoned = std::mem::replace(&mut self.encoded, fragment.bytes.clone());
            return Assembled::Abandoned(abandoned.len());
        }
        let byte_count = self.encoded.len() + fragment.bytes.len();
        if fragment.offset as usize != self.encoded.len()
            || !(is_full || fragment.is_last)
            || byte_count > Lane::Payload.get_max_message_bytes()
        {
            *self = Self::default();
            return Assembled::Abandoned(byte_count);
        }
        self.encoded.extend_from_slice(&fragment.bytes);
        self.last_fragment_us = Some(now_us);
        if fragment.is_last {
            Assembled::Complete(std::mem::take(self).encoded)
        } else {
            Assembled::Incomplete
        }
    }
}
