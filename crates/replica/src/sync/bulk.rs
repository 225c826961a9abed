//! Paces the responses to peers that catch up, so that they take only what lanes and votes leave of the link.
//!
//! The pace follows the median queueing delay to the voters. That misses a queue at one recipient, so a staged
//! batch also waits for that recipient's credit.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::BankId;

use crate::{
    Message,
    data_path::{fair_queue::FairQueue, timing::Timing, window::Window},
    peers::fragments::split_message,
};

/// Half the target of the lanes, so that bulk yields to them.
const TARGET_QUEUE_US: u64 = 6_000;
/// From this rate of the ledger on, busy threads alone cause that delay, so the target is just below the lanes' own.
const HEAVY_BYTES_PER_S: u64 = 16_000_000;
const HEAVY_TARGET_QUEUE_US: u64 = 12_000;
/// Then all servers together send at least this many times the ledger's rate, whatever the delay, so that a catch-up ends.
/// No server owes more than one part in `MAX_SHARE_DIVISOR` of that rate.
const CATCH_UP_FACTOR: u64 = 3;
const MAX_SHARE_DIVISOR: u64 = 4;
const TRAFFIC_INTERVAL_US: u64 = 250_000;
/// The median is about this old when it is read.
const MIN_FEEDBACK_US: u64 = 20_000;
const MIN_BYTES_PER_S: u64 = 200_000;
const INITIAL_BYTES_PER_S: u64 = 8_000_000;
const MAX_BYTES_PER_S: u64 = 100_000_000;
/// What may leave at once after a pause, so that a late poll loses no time.
const BURST_US: u64 = 4_000;
/// A message without new credit for this long is dropped, since it keeps other responses from its recipient.
const CREDIT_TIMEOUT_US: u64 = 3_000_000;

/// The parts of a message that wait for credit.
#[derive(Debug)]
struct Withheld {
    parts: VecDeque<Message>,
    expiry_us: u64,
}

#[derive(Debug)]
pub(crate) struct Bulk {
    queue: FairQueue<BankId, (BankId, Message)>,
    withheld: BTreeMap<BankId, Withheld>,
    bytes_per_s: Window,
    next_send_us: u64,
    /// The ledger's rate in the last interval, and this node's least share of a catch-up.
    ledger_bytes_per_s: u64,
    share_bytes_per_s: u64,
    /// The links have carried a heavy ledger, whose rate busy hosts make uneven.
    is_recently_heavy: bool,
    /// Multiplies the target delay and the burst on a heavy ledger.
    delay_tolerance: u64,
    /// The committed bytes at the start of the current interval, and its time.
    traffic_sample: (u64, u64),
}

impl Default for Bulk {
    fn default() -> Self {
        let bytes_per_s = Window::new(MIN_BYTES_PER_S, INITIAL_BYTES_PER_S, MAX_BYTES_PER_S);
        Self {
            queue: FairQueue::default(),
            withheld: BTreeMap::new(),
            bytes_per_s,
            next_send_us: 0,
            ledger_bytes_per_s: 0,
            share_bytes_per_s: 0,
            is_recently_heavy: false,
            delay_tolerance: 1,
            traffic_sample: (0, 0),
        }
    }
}

impl Bulk {
    /// `committed_bytes` never decreases. `server_count` is the number of other voters, and `delay_tolerance` that of the lanes.
    pub fn record_traffic(
        &mut self,
        committed_bytes: u64,
        server_count: u64,
        delay_tolerance: u64,
        now_us: u64,
    ) {
        self.is_recently_heavy = delay_tolerance > 1;
        // The shares of few servers do not outrun the ledger, so their pace must tolerate busy hosts as the lanes do.
        self.delay_tolerance =
            if server_count < CATCH_UP_FACTOR * MAX_SHARE_DIVISOR { delay_tolerance } else { 1 };
        let (earlier_bytes, earlier_us) = self.traffic_sample;
        if now_us >= earlier_us + TRAFFIC_INTERVAL_US {
            self.ledger_bytes_per_s =
                (committed_bytes - earlier_bytes) * 1_000 / ((now_us - earlier_us) / 1_000);
            let divisor = server_count.max(CATCH_UP_FACTOR * MAX_SHARE_DIVISOR);
            self.share_bytes_per_s = CATCH_UP_FACTOR * self.ledger_bytes_per_s / divisor;
            self.traffic_sample = (committed_bytes, now_us);
        }
    }

    pub fn has_queued(&self, bank: BankId) -> bool {
        self.queue.find_first(bank).is_some() || self.withheld.contains_key(&bank)
    }

    /// Returns the number of parts that wait for the credit of `bank`.
    pub fn count_withheld_parts(&self, bank: BankId) -> usize {
        self.withheld.get(&bank).map_or(0, |withheld| withheld.parts.len())
    }

    /// `recipient` must have nothing queued.
    pub fn enqueue_message(&mut self, recipient: BankId, message: Message) {
        self.enqueue_parts(recipient, split_message(message));
    }

    /// Like [`Self::enqueue_message`], but only the first part needs no credit.
    pub fn enqueue_on_credit(&mut self, recipient: BankId, message: Message, now_us: u64) {
        self.withheld.insert(recipient, Withheld { parts: split_message(message).into(), expiry_us: now_us });
        self.add_credit(recipient, 1, now_us);
    }

    /// Returns true if any part has waited for it.
    pub fn add_credit(&mut self, recipient: BankId, part_count: usize, now_us: u64) -> bool {
        let Some(withheld) = self.withheld.get_mut(&recipient).filter(|_| part_count > 0) else {
            return false;
        };
        let parts = withheld.parts.drain(..part_count.min(withheld.parts.len())).collect();
        withheld.expiry_us = now_us + CREDIT_TIMEOUT_US;
        if withheld.parts.is_empty() {
            self.withheld.remove(&recipient);
        }
        self.enqueue_parts(recipient, parts);
        true
    }

    /// Returns their recipients. A recipient owes no credit while its parts wait for the pace.
    pub fn drop_expired_messages(&mut self, now_us: u64) -> Vec<BankId> {
        let expired = self.withheld.extract_if(.., |bank, withheld| {
            if self.queue.find_first(*bank).is_some() {
                withheld.expiry_us = now_us + CREDIT_TIMEOUT_US;
            }
            now_us >= withheld.expiry_us
        });
        expired.map(|(bank, _)| bank).collect()
    }

    fn enqueue_parts(&mut self, recipient: BankId, parts: Vec<Message>) {
        for part in parts {
            let byte_count = part.compute_encoded_length();
            self.queue.push_back(recipient, (recipient, part), byte_count, 1);
        }
    }

    /// A new connection carries none of the old one's bytes.
    pub fn drop_messages(&mut self, bank: BankId) {
        self.withheld.remove(&bank);
        while self.queue.discard_first(bank).is_some() {}
    }

    pub fn take_due_message(&mut self, timing: &Timing) -> Option<(BankId, Message)> {
        let now_us = timing.now_us;
        if self.queue.is_empty() {
            return None;
        }
        let feedback_us = timing.round_trip_us.max(MIN_FEEDBACK_US);
        let is_heavy = self.is_recently_heavy || self.ledger_bytes_per_s >= HEAVY_BYTES_PER_S;
        let (target_us, burst_us) = match is_heavy {
            true => (self.delay_tolerance * HEAVY_TARGET_QUEUE_US, self.delay_tolerance * BURST_US),
            false => (TARGET_QUEUE_US, BURST_US),
        };
        self.bytes_per_s.adjust(now_us, feedback_us, timing.outbound_queue_us, target_us);
        if now_us < self.next_send_us {
            self.bytes_per_s.mark_limiting();
            self.bytes_per_s.mark_exhausted();
            return None;
        }
        let (recipient, message) = self.queue.pop_next()?;
        let bytes_per_s = self.bytes_per_s.get_size() + if is_heavy { self.share_bytes_per_s } else { 0 };
        let duration_us = message.compute_encoded_length() as u64 * 1_000_000 / bytes_per_s;
        self.next_send_us = self.next_send_us.max(now_us.saturating_sub(burst_us)) + duration_us;
        Some((recipient, message))
    }

    /// Returns when the pace has last held a queue.
    pub fn get_held_us(&self) -> u64 {
        self.bytes_per_s.get_held_us()
    }

    pub fn find_deadline_us(&self) -> Option<u64> {
        (!self.queue.is_empty()).then_some(self.next_send_us)
    }
}
