//! Splits a large bulk message, so that it can be paced, and reassembles it.

use std::collections::BTreeMap;

use meridel_types::{BankId, decode, encode};

use crate::{Channel, Fragment, Message};

const MAX_WHOLE_BYTES: usize = 72 << 10;
const FRAGMENT_BYTES: usize = 16 << 10;

/// Returns the message itself if it is small.
pub(crate) fn split_message(message: Message) -> Vec<Message> {
    if message.compute_encoded_length() <= MAX_WHOLE_BYTES {
        return vec![message];
    }
    let encoded = encode(&message);
    let build_fragment = |(offset, bytes): (usize, &[u8])| {
        let is_last = offset + bytes.len() == encoded.len();
        Message::Fragment(Fragment { offset: offset as u32, is_last, bytes: bytes.to_vec() }.into())
    };
    std::iter::zip((0..).step_by(FRAGMENT_BYTES), encoded.chunks(FRAGMENT_BYTES))
        .map(build_fragment)
        .collect()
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
    pub fn get_byte_count(&self) -> usize {
        self.encoded.len()
    }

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
            || byte_count > Channel::Payload.get_max_message_bytes()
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

/// Lets an interceptor alter a large message. A replica also accepts it in one piece.
#[derive(Debug, Default)]
pub struct FragmentJoiner {
    assemblers: BTreeMap<BankId, Assembler>,
}

impl FragmentJoiner {
    /// Replaces a last fragment with its message. Returns false for any other fragment, which it keeps.
    pub fn join_fragment(&mut self, peer: BankId, message: &mut Message) -> bool {
        let Message::Fragment(fragment) = message else { return true };
        match self.assemblers.entry(peer).or_default().push_fragment(fragment, 0) {
            Assembled::Complete(encoded) => decode(&encoded).map(|whole| *message = whole).is_ok(),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: usize = FRAGMENT_BYTES;

    fn push_fragment(
        assembler: &mut Assembler,
        (offset, byte_count, is_last): (usize, usize, bool),
    ) -> Assembled {
        assembler.push_fragment(&Fragment { offset: offset as u32, is_last, bytes: vec![7; byte_count] }, 0)
    }

    #[test]
    fn every_byte_is_delivered_or_reported_as_abandoned() {
        use Assembled::*;
        // After one full fragment: the offset, the size and the end mark of the next, its result and the held bytes.
        for (fragment, expected, held_bytes) in [
            ((FULL, FULL, false), Incomplete, 2 * FULL),
            ((FULL, 1, true), Complete(vec![7; FULL + 1]), 0),
            ((0, FULL, false), Abandoned(FULL), FULL),
            ((0, 1, true), Abandoned(FULL + 1), 0),
            ((2 * FULL, FULL, false), Abandoned(2 * FULL), 0),
            ((u32::MAX as usize, 1, true), Abandoned(FULL + 1), 0),
            ((FULL, 0, false), Abandoned(FULL), 0),
            ((FULL, FULL + 1, false), Abandoned(2 * FULL + 1), 0),
        ] {
            let mut assembler = Assembler::default();
            assert_eq!(push_fragment(&mut assembler, (0, FULL, false)), Incomplete);
            assert!(push_fragment(&mut assembler, fragment) == expected, "{fragment:?}");
            assert_eq!(assembler.encoded.len(), held_bytes, "{fragment:?}");
        }
    }

    #[test]
    fn a_message_ends_at_the_limit_of_the_channel() {
        let (mut assembler, limit_bytes) = (Assembler::default(), Channel::Payload.get_max_message_bytes());
        for offset in (0..limit_bytes).step_by(FULL) {
            assert_eq!(push_fragment(&mut assembler, (offset, FULL, false)), Assembled::Incomplete);
        }
        assert!(
            push_fragment(&mut assembler, (limit_bytes, 1, true)) == Assembled::Abandoned(limit_bytes + 1)
        );
        assert_eq!(assembler.get_last_fragment_us(), None);
    }
}
