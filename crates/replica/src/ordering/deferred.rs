//! Messages that arrived before the block, the view or the epoch that they depend on.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::BankId;

use crate::Message;

const MAX_MESSAGES_PER_SENDER: usize = 256;
const MAX_BYTES: usize = 32 << 20;
const MAX_AGE_US: u64 = 1_000_000;

#[derive(Debug)]
pub(crate) struct DeferredMessage {
    pub message: Message,
    arrival_us: u64,
    byte_count: usize,
}

impl DeferredMessage {
    pub fn new(message: Message, arrival_us: u64) -> Self {
        let byte_count = size_of::<Self>() + message.compute_encoded_length();
        Self { message, arrival_us, byte_count }
    }
}

/// Any of them may be dropped, because catch-up fetches whatever was certified.
#[derive(Debug, Default)]
pub(crate) struct Deferred {
    queues: BTreeMap<BankId, VecDeque<DeferredMessage>>,
    byte_count: usize,
}

fn count_bytes(queue: &VecDeque<DeferredMessage>) -> usize {
    queue.iter().map(|deferred| deferred.byte_count).sum()
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn push_message(&mut self, sender: BankId, deferred: DeferredMessage) {
        self.byte_count += deferred.byte_count;
        let queue = self.queues.entry(sender).or_default();
        queue.push_back(deferred);
        if queue.len() > MAX_MESSAGES_PER_SENDER {
            self.drop_oldest(sender);
        }
        while self.byte_count > MAX_BYTES
            && let Some((&largest, _)) = self.queues.iter().max_by_key(|(_, queue)| count_bytes(queue))
        {
            self.drop_oldest(largest);
        }
    }

    fn drop_oldest(&mut self, sender: BankId) {
        let Some(queue) = self.queues.get_mut(&sender) else { return };
        self.byte_count -= queue.pop_front().map_or(0, |deferred| deferred.byte_count);
        if queue.is_empty() {
            self.queues.remove(&sender);
        }
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = (BankId, DeferredMessage)> + use<> {
        let queues = std::mem::take(self).queues.into_iter();
        queues.flat_map(|(sender, queue)| queue.into_iter().map(move |deferred| (sender, deferred)))
    }

    pub fn drop_expired(&mut self, now_us: u64) {
        for (sender, deferred) in
            self.take_all().filter(|(_, deferred)| now_us < deferred.arrival_us + MAX_AGE_US)
        {
            self.push_message(sender, deferred);
        }
    }

    pub fn find_oldest_arrival_us(&self, sender: BankId) -> Option<u64> {
        // Forwarded work claims nothing: its sender may be the one that is behind.
        let is_claim = |deferred: &&DeferredMessage| {
            !matches!(deferred.message, Message::Forward { .. } | Message::Handoff { .. })
        };
        self.queues.get(&sender)?.iter().find(is_claim).map(|deferred| deferred.arrival_us)
    }
}
