//! The batches that a large lane names by reference, until their bytes have continued it.

use std::collections::VecDeque;

use super::{DueReference, Forwarding, Lanes, MAX_LARGE_BATCH_BYTES, lane::LENGTH_PREFIX_BYTES};
use crate::{
    ContentId, LaneData, LaneId, LaneRange, LaneReference, MAX_DIRECT_BATCH_BYTES, Message, SizeClass,
    data_path::context::{Action, Context},
};

/// For each lane. The owner repeats the later ones.
const MAX_REFERENCE_COUNT: usize = 16;
/// A reference ends if the owner does not repeat it for this long, unless its bytes still arrive and no block has used them.
const REFERENCE_TIMEOUT_US: u64 = 3_000_000;

#[derive(Clone, Copy, Debug)]
struct Reference {
    start: u64,
    id: ContentId,
    min_bytes_per_s: u64,
    is_delayed: bool,
    /// A cut names it, which ends the delay although the owner's word may never arrive.
    is_named: bool,
    /// What had been downloaded when the lane was last filled.
    held_bytes: u64,
    renewed_us: u64,
}

/// Consecutive references, of which the first covers the end of what the lane has received.
#[derive(Debug, Default)]
pub(super) struct References(VecDeque<Reference>);

/// The bytes with which downloads have continued one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Growth {
    pub owner: usize,
    pub byte_count: u64,
    pub has_complete_batch: bool,
}

impl Reference {
    fn get_end(&self) -> u64 {
        self.start + u64::from(self.id.length)
    }
}

impl References {
    pub fn record_named(&mut self, end: u64) {
        self.0.iter_mut().for_each(|reference| reference.is_named |= reference.get_end() <= end);
    }

    /// Returns the downloaded bytes that wait for an earlier batch.
    pub fn count_waiting_bytes(&self) -> u64 {
        self.0.iter().skip(1).map(|reference| reference.held_bytes).sum()
    }
}

impl Lanes {
    /// Returns true if `reference` is new, and continues the lane of `owner`.
    pub fn receive_reference(&mut self, owner: usize, reference: &LaneReference, now_us: u64) -> bool {
        let &LaneReference { start, id, min_bytes_per_s, is_delayed, .. } = reference;
        let max_bytes = 2 * self.compute_max_unresolved_bytes(SizeClass::Large);
        let Some(lane) = self.lanes.get_mut(LaneId::new(owner, SizeClass::Large).get_index()) else {
            return false;
        };
        let (received_end, max_end) = (lane.get_received_end(), lane.get_start() + max_bytes);
        let References(references) = &mut lane.references;
        if let Some(known) = references.iter_mut().find(|known| (known.start, known.id) == (start, id)) {
            (known.min_bytes_per_s, known.is_delayed, known.renewed_us) =
                (min_bytes_per_s, is_delayed, now_us);
            return false;
        }
        let end = start.saturating_add(id.length.into());
        let is_accepted = (MAX_DIRECT_BATCH_BYTES..=LENGTH_PREFIX_BYTES + MAX_LARGE_BATCH_BYTES)
            .contains(&(id.length as usize))
            && references.back().map_or((start..end).contains(&received_end), |last| last.get_end() == start)
            && references.len() < MAX_REFERENCE_COUNT
            && end <= max_end;
        let reference = Reference {
            start,
            id,
            min_bytes_per_s,
            is_delayed,
            is_named: false,
            held_bytes: 0,
            renewed_us: now_us,
        };
        references.extend(is_accepted.then_some(reference));
        is_accepted
    }

    pub fn has_references(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.references.0.is_empty())
    }

    /// Returns the owner, the id and the least rate of each batch that a lane lacks.
    pub fn list_references(&self) -> impl Iterator<Item = (usize, ContentId, u64)> {
        self.lanes.iter().enumerate().flat_map(|(index, lane)| {
            let owner = LaneId::from_index(index).owner.into();
            lane.references.0.iter().map(move |reference| (owner, reference.id, reference.min_bytes_per_s))
        })
    }

    /// Continues the lanes with the prefixes that `get_bytes` returns, and drops the references that have ended.
    pub fn resolve_references<'a>(
        &mut self,
        get_bytes: impl Fn(&ContentId) -> &'a [u8],
        now_us: u64,
    ) -> Vec<Growth> {
        let (epoch, mut growths) = (self.epoch, Vec::new());
        for (index, lane) in
            self.lanes.iter_mut().enumerate().filter(|(_, lane)| !lane.references.0.is_empty())
        {
            let References(mut references) = std::mem::take(&mut lane.references);
            let mut growth = Growth {
                owner: LaneId::from_index(index).owner.into(),
                byte_count: 0,
                has_complete_batch: false,
            };
            for reference in &mut references {
                let (bytes, start) = (get_bytes(&reference.id), lane.get_received_end());
                reference.held_bytes = bytes.len() as u64;
                let end = bytes.len().min(
                    reference.id.length as usize - usize::from(reference.is_delayed && !reference.is_named),
                );
                if let Some(offset) = start.checked_sub(reference.start).filter(|offset| *offset < end as u64)
                {
                    let bytes = bytes[offset as usize..end].to_vec();
                    let data = LaneData { epoch, class: SizeClass::Large, start, prefix_hash: None, bytes };
                    // `receive_reference` has checked the lane's limit.
                    growth.byte_count += lane.receive_data(&data, u64::MAX) as u64;
                    growth.has_complete_batch |= lane.get_received_end() == reference.get_end();
                    if lane.get_used_end() < reference.get_end() {
                        reference.renewed_us = now_us;
                    }
                }
            }
            references.retain(|reference| reference.get_end() > lane.get_received_end());
            // An invalid batch moves the received end back.
            if references.front().is_some_and(|first| {
                first.start <= lane.get_received_end() && now_us < first.renewed_us + REFERENCE_TIMEOUT_US
            }) {
                lane.references = References(references);
            }
            growths.extend((growth.byte_count > 0).then_some(growth));
        }
        growths
    }

    /// Returns true if downloads will bring the end of `range`, and have brought most of it.
    pub fn is_downloading(&self, range: &LaneRange) -> bool {
        self.lanes.get(range.lane.get_index()).is_some_and(|lane| {
            lane.references.0.iter().any(|reference| reference.get_end() == range.get_end())
                && lane.get_received_end() + lane.references.count_waiting_bytes()
                    >= range.start + range.length / 2
        })
    }

    /// Returns the references of the own lane that are due.
    pub(super) fn take_references(&mut self, forwarding: &Forwarding, now_us: u64) -> Vec<DueReference> {
        let quorum = self.quorums.quorum;
        self.senders
            .get_mut(SizeClass::Large as usize)
            .map_or_else(Vec::new, |sender| sender.take_references(forwarding, quorum, now_us))
    }

    /// Offers the batches of the due references for download, and returns the messages that name them.
    pub fn publish_references(&mut self, forwarding: &mut Forwarding, context: &Context) -> Vec<Action> {
        let references = self.take_references(forwarding, context.timing.now_us);
        let publish_reference = |DueReference { start, content, is_delayed, voters }| {
            let (epoch, id) = (context.get_epoch(), content.get_id());
            let min_bytes_per_s = forwarding.publish_content(&content, &context.timing);
            let message =
                Message::LaneReference(LaneReference { epoch, start, id, min_bytes_per_s, is_delayed });
            Action::Send {
                recipients: voters.into_iter().map(|voter| context.get_bank(voter)).collect(),
                message,
            }
        };
        references.into_iter().map(publish_reference).collect()
    }
}
