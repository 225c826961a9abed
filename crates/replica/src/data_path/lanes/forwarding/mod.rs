//! Spreads the batches that lanes name by reference. Each voter downloads one from its parent in a tree below the
//! owner, and passes each chunk on at once. See docs/protocol.md#forwarding.
//!
//! Batches are identified by content, so one download serves every lane and epoch that names the batch.

mod content;
#[cfg(test)]
mod tests;
mod tree;
mod uploads;

use std::{collections::BTreeMap, sync::Arc};

use content::CHUNK_BYTES;
pub(crate) use content::{Content, ForgedChunks};
use meridel_types::BankId;
use uploads::Uploads;

use super::LARGE_BATCH_RETENTION_US;
use crate::{ChunkRequest, Chunks, ContentId, Message, data_path::timing::Timing};

/// A source may fall behind its rate by this time, two round trips and two chunks, for each of its hops from the owner.
/// Nodes below a faulty one thus wait for its children, which replace it.
const LAG_MARGIN_US: u64 = 50_000;
/// A source must reach one part in this many of the rate of the owner's fastest child.
const RATE_DIVISOR: u64 = 3;
/// The owner's children may all be slow or faulty. So sources must reach the first rate once the owner's link has
/// shown no queue for `MIN_IDLE_US` of the upload, and the second in any case.
const MIN_BYTES_PER_S: [u64; 2] = [160_000, 8_000];
const MAX_IDLE_QUEUE_US: u64 = 3_000;
const MIN_IDLE_US: u64 = 1_000_000;
/// An owner is the last source, and is asked again only after this long without a chunk.
const MIN_REPEAT_INTERVAL_US: u64 = 500_000;
/// The limit for the batches that no lane needs.
const MAX_RETAINED_BYTES: usize = 32 << 20;

/// A batch that the lane of `owner` lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Demand {
    pub id: ContentId,
    pub owner: BankId,
    pub min_bytes_per_s: u64,
}

/// The nodes from which this one can download.
pub(crate) struct Sources<'a> {
    pub own_bank: BankId,
    pub other_voters: &'a [BankId],
    pub is_connected: &'a dyn Fn(BankId) -> bool,
}

#[derive(Debug)]
struct Download {
    /// The ancestors that have not failed, from the top. The last is the source; without any, an owner is.
    ancestors: Vec<BankId>,
    source: Option<BankId>,
    min_bytes_per_s: u64,
    /// The source has kept to `min_bytes_per_s` up to this time.
    served_until_us: u64,
    /// When the source last sent a chunk, or was asked.
    active_us: u64,
    /// The end of the source's newest message, until it is acknowledged. Chunks from others would falsify its delay.
    unacknowledged_end: Option<usize>,
}

#[derive(Debug)]
struct Entry {
    /// An own lane shares it until the batch has committed.
    content: Arc<Content>,
    download: Option<Download>,
    started_us: u64,
    used_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Forwarding {
    entries: BTreeMap<ContentId, Entry>,
    uploads: Uploads,
    /// When most voters last saw a queue from this node while it published a batch.
    queued_us: u64,
    replaced_source_count: u64,
}

impl Entry {
    fn new(content: Arc<Content>, now_us: u64) -> Self {
        Self { content, download: None, started_us: now_us, used_us: now_us }
    }
}

impl Download {
    fn new(demand: &Demand, sources: &Sources) -> Self {
        let voters = [sources.other_voters, &[sources.own_bank]].concat();
        Self {
            ancestors: tree::list_ancestors(demand.id, &voters, demand.owner, sources.own_bank),
            source: None,
            min_bytes_per_s: 0,
            served_until_us: 0,
            active_us: 0,
            unacknowledged_end: None,
        }
    }

    fn compute_duration_us(&self, byte_count: usize) -> u64 {
        byte_count as u64 * 1_000_000 / self.min_bytes_per_s.max(MIN_BYTES_PER_S[1])
    }

    /// A slow owner is replaced only by another owner, so a single one is merely asked again once it is silent.
    fn compute_deadline_us(&self, owner_count: usize, timing: &Timing) -> u64 {
        let hop_us = LAG_MARGIN_US
            + 2 * (timing.round_trip_us + timing.inbound_queue_us)
            + self.compute_duration_us(2 * CHUNK_BYTES);
        match self.ancestors.len() as u64 {
            0 if owner_count == 1 => self.active_us + hop_us.max(MIN_REPEAT_INTERVAL_US),
            0 => self.served_until_us + hop_us.max(MIN_REPEAT_INTERVAL_US),
            hop_count => self.served_until_us + hop_count * hop_us,
        }
    }

    /// Returns the next connected ancestor, or else the owner after the current source.
    fn choose_source(&mut self, demands: &[Demand], sources: &Sources) -> Option<BankId> {
        while self
            .ancestors
            .pop_if(|bank| Some(*bank) == self.source || !(sources.is_connected)(*bank))
            .is_some()
        {}
        let owners = demands.iter().map(|demand| demand.owner).filter(|bank| (sources.is_connected)(*bank));
        let owner = owners.min_by_key(|bank| (Some(*bank) <= self.source, *bank));
        self.ancestors.last().copied().or(owner)
    }
}

impl Forwarding {
    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.uploads.is_empty()
    }

    /// Returns the verified prefix of `id`.
    pub fn get_bytes(&self, id: &ContentId) -> &[u8] {
        self.entries.get(id).map_or(&[], |entry| entry.content.get_bytes())
    }

    pub fn take_replaced_source_count(&mut self) -> u64 {
        std::mem::take(&mut self.replaced_source_count)
    }

    /// Returns when this node began to download `id`, if it still holds that.
    pub fn find_start_us(&self, id: &ContentId) -> Option<u64> {
        self.entries.get(id).map(|entry| entry.started_us)
    }

    /// Serves a batch of the own lane, and returns the rate that the other voters should expect of their sources.
    pub fn publish_content(&mut self, content: &Arc<Content>, timing: &Timing) -> u64 {
        let (id, now_us) = (content.get_id(), timing.now_us);
        let entry = self.entries.entry(id).or_insert_with(|| Entry::new(Arc::clone(content), now_us));
        (entry.content, entry.used_us) = (Arc::clone(content), now_us);
        if timing.outbound_queue_us > MAX_IDLE_QUEUE_US {
            self.queued_us = now_us;
        }
        let is_link_idle = now_us >= self.queued_us.max(entry.started_us) + MIN_IDLE_US;
        MIN_BYTES_PER_S[usize::from(!is_link_idle)]
            .max(self.uploads.measure_leading_bytes_per_s(id) / RATE_DIVISOR)
    }

    /// `requester` must be a voter. Returns true if `request` acknowledges a message.
    pub fn handle_request(&mut self, requester: BankId, request: &ChunkRequest, timing: &Timing) -> bool {
        self.uploads.handle_request(requester, request, timing)
    }

    /// Returns the number of new bytes.
    pub fn handle_chunks(
        &mut self,
        sender: BankId,
        chunks: &Chunks,
        now_us: u64,
    ) -> Result<usize, ForgedChunks> {
        let Some(Entry { content, download: Some(download), .. }) = self.entries.get_mut(&chunks.id) else {
            return Ok(0);
        };
        // Only a complete content is shared, so `make_mut` never copies.
        let result = if content.is_complete() { Ok(0) } else { Arc::make_mut(content).append_chunks(chunks) };
        if download.source == Some(sender) {
            match result {
                Ok(byte_count) => {
                    let end = chunks.offset as usize + chunks.bytes.len();
                    if end <= content.get_bytes().len() {
                        download.unacknowledged_end = Some(end);
                    }
                    let served_until_us = download.served_until_us + download.compute_duration_us(byte_count);
                    if byte_count > 0 {
                        (download.served_until_us, download.active_us) =
                            (served_until_us.min(now_us), now_us);
                    }
                }
                Err(ForgedChunks) => (download.served_until_us, download.active_us) = (0, 0),
            }
        }
        result
    }

    /// Returns when an upload has last held a queue.
    pub fn find_held_us(&self) -> u64 {
        self.uploads.find_held_us()
    }

    /// Runs when a connection to `bank` opens or closes, which ends the requests in both directions.
    pub fn reset_peer(&mut self, bank: BankId) {
        self.uploads.remove_link(bank);
        for download in self.entries.values_mut().filter_map(|entry| entry.download.as_mut()) {
            download.source.take_if(|source| *source == bank);
        }
    }

    /// Downloads exactly the batches of `demands`. Returns the messages that are due, and when the next may be.
    pub fn poll_messages(
        &mut self,
        mut demands: Vec<Demand>,
        sources: &Sources,
        timing: &Timing,
    ) -> (Vec<(BankId, Message)>, Option<u64>) {
        let (now_us, mut messages, mut deadline_us) = (timing.now_us, Vec::new(), u64::MAX);
        demands.sort_by_key(|demand| (demand.id, demand.owner));
        demands.dedup_by_key(|demand| (demand.id, demand.owner));
        for &Demand { id, .. } in &demands {
            let build_entry = || Entry::new(Arc::new(Content::from_id(id)), now_us);
            self.entries.entry(id).or_insert_with(build_entry).used_us = now_us;
        }
        let mut groups = demands.chunk_by(|first, second| first.id == second.id).peekable();
        for (&id, entry) in &mut self.entries {
            let mut send_request = |source: BankId, offset: usize, is_restart| {
                messages.push((
                    source,
                    Message::ChunkRequest(ChunkRequest {
                        id,
                        offset: offset as u32,
                        is_restart,
                        sent_us: now_us,
                    }),
                ))
            };
            let group = groups.next_if(|group| group[0].id == id).filter(|_| !entry.content.is_complete());
            let Some(group) = group else {
                if let Some(Download { source: Some(source), unacknowledged_end, .. }) = entry.download.take()
                {
                    send_request(source, id.length as usize, unacknowledged_end != Some(id.length as usize));
                }
                continue;
            };
            let download = entry.download.get_or_insert_with(|| Download::new(&group[0], sources));
            download.min_bytes_per_s = group.iter().map(|demand| demand.min_bytes_per_s).fold(0, u64::max);
            let held_bytes = entry.content.get_bytes().len();
            let unacknowledged_end = download.unacknowledged_end.take();
            match download.source {
                Some(source) if now_us < download.compute_deadline_us(group.len(), timing) => {
                    unacknowledged_end.into_iter().for_each(|end| send_request(source, end, false));
                }
                previous => {
                    download.source = download.choose_source(group, sources);
                    (download.served_until_us, download.active_us) = (now_us, now_us);
                    if let Some(previous) = previous.filter(|bank| Some(*bank) != download.source) {
                        self.replaced_source_count += 1;
                        send_request(previous, id.length as usize, true);
                    }
                    download.source.into_iter().for_each(|source| send_request(source, held_bytes, true));
                }
            }
            deadline_us = deadline_us.min(download.compute_deadline_us(group.len(), timing));
        }
        self.drop_unused_entries(now_us);
        let find_content = |id: &ContentId| self.entries.get(id).map(|entry| &*entry.content);
        let chunks = self.uploads.take_chunks(find_content, now_us).into_iter();
        messages.extend(chunks.map(|(requester, chunks)| (requester, Message::Chunks(Arc::new(chunks)))));
        (messages, (deadline_us < u64::MAX).then_some(deadline_us))
    }

    /// Keeps the most recently used. Each counts with its whole length, which also bounds their number.
    fn drop_unused_entries(&mut self, now_us: u64) {
        let unused = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.used_us < now_us && Arc::strong_count(&entry.content) == 1);
        let mut unused = Vec::from_iter(unused.map(|(id, entry)| (entry.used_us, *id)));
        let mut byte_count: usize = unused.iter().map(|(_, id)| id.length as usize).sum();
        if byte_count > MAX_RETAINED_BYTES {
            unused.sort_unstable();
        }
        for (used_us, id) in unused {
            if byte_count > MAX_RETAINED_BYTES || now_us >= used_us + LARGE_BATCH_RETENTION_US {
                byte_count -= id.length as usize;
                self.entries.remove(&id);
            }
        }
    }
}
