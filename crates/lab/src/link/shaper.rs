//! One direction of a node's link: a transmitter of a fixed rate behind a bounded queue.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::time::{Instant, sleep_until};

use crate::timeline::lock;

pub const PACKET_PAYLOAD_BYTES: usize = 1400;
/// The Ethernet, IP and TCP headers of a packet, and its share of the acknowledgments.
const PACKET_OVERHEAD_BYTES: usize = 100;
/// The queue holds what the transmitter sends in this time. Further senders wait.
pub const QUEUE_DURATION: Duration = Duration::from_millis(50);
/// Tokio's timers fire about this late.
const TIMER_LATENESS: Duration = Duration::from_millis(1);

pub struct Shaper {
    bits_per_second: AtomicU64,
    /// When the last queued byte has been sent.
    idle_time: Mutex<Instant>,
}

/// Waits until `time` to within the timer's resolution, as often early as late.
pub async fn wait_until_about(time: Instant) {
    if time > Instant::now() + TIMER_LATENESS {
        sleep_until(time - TIMER_LATENESS).await;
    }
}

impl Shaper {
    pub fn new(mbit_s: f64) -> Self {
        let shaper = Self { bits_per_second: AtomicU64::new(0), idle_time: Mutex::new(Instant::now()) };
        shaper.set_rate(mbit_s);
        shaper
    }

    pub fn set_rate(&self, mbit_s: f64) {
        self.bits_per_second.store((mbit_s * 1e6) as u64, Ordering::Relaxed);
    }

    /// Returns the bytes that the transmitter sends in `duration`.
    pub fn compute_capacity(&self, duration: Duration) -> usize {
        (self.bits_per_second.load(Ordering::Relaxed) as f64 / 8.0 * duration.as_secs_f64()) as usize
    }

    /// Queues `byte_count` bytes that arrived at `arrival_time`, once there is room. Returns the time
    /// at which the last of them has been sent.
    pub async fn enqueue_bytes(&self, byte_count: usize, arrival_time: Instant) -> Instant {
        let wire_bytes = byte_count + byte_count.div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_OVERHEAD_BYTES;
        let nanoseconds = wire_bytes as u64 * 8_000_000_000 / self.bits_per_second.load(Ordering::Relaxed);
        let sent_time = {
            let mut idle_time = lock(&self.idle_time);
            *idle_time = arrival_time.max(*idle_time) + Duration::from_nanos(nanoseconds);
            *idle_time
        };
        // A caller has one turn beyond the queue at most, so waiting connections are served in rotation.
        wait_until_about(sent_time - QUEUE_DURATION).await;
        sent_time
    }
}
