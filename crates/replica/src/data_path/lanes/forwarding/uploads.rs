//! Serves requests for chunks, within a window for each requester that keeps the queue towards it short.

use std::collections::{BTreeMap, VecDeque};

use meridel_types::BankId;

use super::content::{CHUNK_BYTES, Content};
use crate::{
    ChunkRequest, Chunks, ContentId, SizeClass,
    data_path::{
        drain::Drain,
        lanes::sender::{LARGE_MESSAGES_PER_WINDOW, TARGET_QUEUE_US},
        timing::{LeastDelay, Timing},
        window::Window,
    },
};

/// A window multiplies only while even its newest sample is below this.
const MAX_RAMP_QUEUE_US: u64 = 2_000;
const QUEUE_SAMPLE_COUNT: usize = 4;
const INITIAL_WINDOW_BYTES: u64 = 16 << 10;
const MAX_WINDOW_BYTES: u64 = 1 << 20;
const MAX_MESSAGE_BYTES: u64 = 64 << 10;
const MAX_REQUEST_COUNT: usize = 128;
/// A request ends if its sender is silent for this long. It repeats the request earlier if it still waits.
const REQUEST_TIMEOUT_US: u64 = 5_000_000;
/// An unused window, and the delay that it has measured, are kept this long.
const LINK_TIMEOUT_US: u64 = 10_000_000;
/// Beyond two copies of each batch, a requester that claims losses gets this rate.
const REPEATED_BYTES_PER_MS: u64 = 32;
/// Added to the duration of an upload, so that its first acknowledgments cannot show a high rate.
const RATE_DAMPING_US: u64 = 100_000;

#[derive(Debug)]
struct Upload {
    id: ContentId,
    is_open: bool,
    acknowledged_end: u32,
    sent_end: u32,
    /// The end of each unacknowledged message, and when it was sent.
    in_flight: VecDeque<(u32, u64)>,
    /// All that has been sent, and the part of it that has been acknowledged.
    sent_bytes: u64,
    confirmed_bytes: u64,
    started_us: u64,
    requested_us: u64,
}

#[derive(Debug)]
struct Link {
    /// In the order of their next turns.
    uploads: VecDeque<Upload>,
    window: Window,
    least_delay: LeastDelay,
    drain: Drain,
    /// The newest samples of the queue. Their minimum is its standing part, without the bursts of votes.
    queues_us: [u64; QUEUE_SAMPLE_COUNT],
    used_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Uploads {
    links: BTreeMap<BankId, Link>,
}

impl Link {
    fn count_in_flight_bytes(&self) -> u64 {
        let open = self.uploads.iter().filter(|upload| upload.is_open);
        open.map(|upload| u64::from(upload.sent_end - upload.acknowledged_end)).sum()
    }

    fn adjust_window(&mut self, acknowledged_bytes: u64, delay_us: i128, timing: &Timing) {
        self.queues_us.rotate_right(1);
        self.queues_us[0] = self.least_delay.record_sample(delay_us, timing.now_us);
        let used_bytes = self.count_in_flight_bytes() + acknowledged_bytes;
        if 2 * used_bytes >= self.window.get_size() {
            self.window.allow_growth(acknowledged_bytes);
        }
        if used_bytes + CHUNK_BYTES as u64 > self.window.get_size() {
            self.window.mark_exhausted();
            if self.queues_us[0] <= MAX_RAMP_QUEUE_US {
                self.window.mark_full();
            }
        }
        let find_held_us = || self.window.get_held_us();
        if self
            .drain
            .record_delay(self.queues_us[0], find_held_us, timing.round_trip_us, timing.now_us)
            .is_some()
        {
            self.least_delay = LeastDelay::default();
        }
        // The requester can acknowledge early, but cannot hide a queue that most voters see.
        let queue_us = self.queues_us.into_iter().fold(u64::MAX, u64::min).max(timing.outbound_queue_us);
        self.window.adjust(
            timing.now_us,
            timing.round_trip_us,
            queue_us,
            TARGET_QUEUE_US[SizeClass::Large as usize],
        );
    }

    fn take_chunks<'a>(
        &mut self,
        find_content: impl Fn(&ContentId) -> Option<&'a Content>,
        now_us: u64,
    ) -> Option<Chunks> {
        let window_bytes = self.window.get_size();
        let free_bytes = window_bytes.checked_sub(self.count_in_flight_bytes() + CHUNK_BYTES as u64 / 2)?;
        let max_bytes = free_bytes.min(window_bytes / LARGE_MESSAGES_PER_WINDOW).min(MAX_MESSAGE_BYTES);
        let (index, chunks) = self.uploads.iter().enumerate().find_map(|(index, upload)| {
            let allowed_bytes =
                2 * u64::from(upload.id.length) + (now_us - upload.started_us) / 1000 * REPEATED_BYTES_PER_MS;
            let content =
                find_content(&upload.id).filter(|_| upload.is_open && upload.sent_bytes < allowed_bytes);
            Some((index, content?.build_chunks(upload.sent_end, max_bytes as usize)?))
        })?;
        let mut upload = self.uploads.remove(index)?;
        upload.sent_end += chunks.bytes.len() as u32;
        upload.sent_bytes += chunks.bytes.len() as u64;
        upload.in_flight.push_back((upload.sent_end, now_us));
        self.uploads.push_back(upload);
        Some(chunks)
    }
}

impl Uploads {
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    /// Returns when a window has last held a queue.
    pub fn find_held_us(&self) -> u64 {
        self.links.values().map(|link| link.window.get_held_us()).max().unwrap_or(0)
    }

    /// Trees differ for each batch, so a new requester starts with the median window of the recent ones.
    fn choose_window(&self) -> Window {
        let mut windows = Vec::from_iter(self.links.values().map(|link| link.window));
        windows.sort_by_key(Window::get_size);
        let initial = Window::new(CHUNK_BYTES as u64, INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES).with_ramp(true);
        windows.get(windows.len().saturating_sub(1) / 2).copied().unwrap_or(initial)
    }

    /// Returns true if `request` acknowledges a message.
    pub fn handle_request(&mut self, requester: BankId, request: &ChunkRequest, timing: &Timing) -> bool {
        let (&ChunkRequest { id, offset, is_restart, sent_us: arrival_us }, now_us) =
            (request, timing.now_us);
        if !self.links.contains_key(&requester) {
            let (uploads, window) = (VecDeque::new(), self.choose_window());
            self.links.insert(
                requester,
                Link {
                    uploads,
                    window,
                    least_delay: LeastDelay::default(),
                    drain: Drain::default(),
                    queues_us: [0; QUEUE_SAMPLE_COUNT],
                    used_us: now_us,
                },
            );
        }
        let link = self.links.get_mut(&requester).expect("the link has been inserted");
        link.used_us = now_us;
        let mut index = link.uploads.iter().position(|upload| upload.id == id);
        if index.is_none() && offset < id.length {
            if link.uploads.len() >= MAX_REQUEST_COUNT {
                link.uploads.retain(|upload| upload.is_open);
            }
            index = Some(link.uploads.len()).filter(|count| *count < MAX_REQUEST_COUNT);
            link.uploads.extend(index.map(|_| Upload::new(id, offset, now_us)));
        }
        let Some(upload) = index.map(|index| &mut link.uploads[index]) else { return false };
        let sample = upload.record_request(offset, is_restart, now_us);
        if let Some((acknowledged_bytes, sent_us)) = sample {
            link.adjust_window(acknowledged_bytes, i128::from(arrival_us) - i128::from(sent_us), timing);
        }
        sample.is_some()
    }

    /// Returns the mean rate of the requester that has acknowledged the most of `id`.
    pub fn measure_leading_bytes_per_s(&self, id: ContentId) -> u64 {
        let uploads = self.links.values().flat_map(|link| &link.uploads).filter(|upload| upload.id == id);
        uploads.max_by_key(|upload| upload.confirmed_bytes).map_or(0, |upload| {
            upload.confirmed_bytes * 1_000_000 / (upload.requested_us - upload.started_us + RATE_DAMPING_US)
        })
    }

    /// A new connection carries none of the old one's bytes.
    pub fn remove_link(&mut self, bank: BankId) {
        self.links.remove(&bank);
    }

    /// Returns what the windows allow now.
    pub fn take_chunks<'a>(
        &mut self,
        find_content: impl Fn(&ContentId) -> Option<&'a Content> + Copy,
        now_us: u64,
    ) -> Vec<(BankId, Chunks)> {
        self.links.retain(|_, link| now_us < link.used_us + LINK_TIMEOUT_US);
        let mut messages = Vec::new();
        for (&requester, link) in &mut self.links {
            link.uploads.retain(|upload| now_us < upload.requested_us + REQUEST_TIMEOUT_US);
            while let Some(chunks) = link.take_chunks(find_content, now_us) {
                messages.push((requester, chunks));
            }
        }
        messages
    }
}

impl Upload {
    fn new(id: ContentId, offset: u32, now_us: u64) -> Self {
        Self {
            id,
            is_open: true,
            acknowledged_end: offset,
            sent_end: offset,
            in_flight: VecDeque::new(),
            sent_bytes: 0,
            confirmed_bytes: 0,
            started_us: now_us,
            requested_us: now_us,
        }
    }

    /// Returns the bytes that `offset` acknowledges and when they were sent, if it is the end of a message in flight.
    fn record_request(&mut self, offset: u32, is_restart: bool, now_us: u64) -> Option<(u64, u64)> {
        let offset = offset.min(self.id.length);
        let message = self.in_flight.iter().find(|(end, _)| *end == offset && !is_restart);
        let sample = message.map(|(_, sent_us)| (u64::from(offset - self.acknowledged_end), *sent_us));
        self.confirmed_bytes += sample.map_or(0, |(byte_count, _)| byte_count);
        if is_restart {
            (self.acknowledged_end, self.sent_end) = (offset, offset);
        }
        self.acknowledged_end = self.acknowledged_end.max(offset);
        self.sent_end = self.sent_end.max(offset);
        self.in_flight.retain(|(end, _)| *end > offset && !is_restart);
        (self.is_open, self.requested_us) = (self.acknowledged_end < self.id.length, now_us);
        sample
    }
}
