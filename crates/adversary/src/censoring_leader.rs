//! A leader that orders everything except one bank's batches, or except proofs.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use meridel_replica::{Interceptor, LaneData, Message, Now, Routed, SizeClass, Work};
use meridel_types::{BankId, Item, SignedBatch, api::NodeStatus};
use rand::RngExt;

use crate::{
    blocks::find_proposal,
    context::{Context, NO_DEADLINE, push_bounded},
    lane_reader::{LaneBatch, LaneReader},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CensoredWork {
    Batches(BankId),
    Proofs,
}

impl CensoredWork {
    fn matches_batch(self, batch: &SignedBatch) -> bool {
        self == Self::Batches(batch.debtor)
    }

    fn matches_item(self, item: &Item) -> bool {
        match item {
            Item::Batch(batch) => self.matches_batch(batch),
            Item::Proof(_) => self == Self::Proofs,
            Item::Motion(_) => false,
        }
    }
}

#[derive(Default)]
struct WatchedLane {
    reader: LaneReader,
    /// A retransmission may start inside a batch, so the reader alone would miss it.
    censored_ends: VecDeque<u64>,
}

pub struct CensoringLeader {
    context: Context,
    censored: CensoredWork,
    /// By owner.
    lanes: BTreeMap<(BankId, SizeClass), WatchedLane>,
}

impl CensoringLeader {
    pub fn new(context: Context, censored: CensoredWork) -> Self {
        Self { context, censored, lanes: BTreeMap::new() }
    }

    /// Returns true if `data` must be dropped, which stalls its lane. In half of the cases, another owner's
    /// lane restarts after the censored batch instead, so that the replica's cuts pass over that batch.
    fn censor_lane_data(&mut self, owner: BankId, data: &mut Arc<LaneData>) -> bool {
        let lane = self.lanes.entry((owner, data.class)).or_default();
        let mut batches = lane.reader.read_batches(data);
        batches.retain(|read| self.censored.matches_batch(&read.batch));
        batches.iter().for_each(|read| push_bounded(&mut lane.censored_ends, read.end));
        if let Some(&LaneBatch { end, hash: prefix_hash @ Some(_), .. }) = batches.last()
            && owner != self.context.bank
            && self.context.random.random()
        {
            let bytes = data.bytes[(end - data.start) as usize..].to_vec();
            *data = Arc::new(LaneData { start: end, prefix_hash, bytes, ..**data });
        }
        let is_completed = |end: &u64| *end > data.start && end - data.start <= data.bytes.len() as u64;
        lane.censored_ends.iter().any(is_completed)
    }
}

impl Interceptor for CensoringLeader {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        let censored = self.censored;
        let is_dropped = match &mut message {
            Routed::Incoming { message: Message::Forward { work, .. }, .. } => {
                work.retain(|work| !matches!(work, Work::Item(item) if censored.matches_item(item)));
                work.is_empty()
            }
            Routed::Incoming { message: Message::Handoff { batches, .. }, .. } => {
                batches.retain(|batch| !censored.matches_batch(batch));
                batches.is_empty()
            }
            Routed::Incoming { sender, message: Message::LaneData(data) } => {
                self.censor_lane_data(*sender, data)
            }
            Routed::Incoming { message: Message::Flag(_), .. } => censored == CensoredWork::Proofs,
            Routed::Incoming { .. } => false,
            // The replica also gets work from its own clients and its own monitor.
            Routed::Outgoing { message: Message::LaneData(data), .. } => {
                self.censor_lane_data(self.context.bank, data)
            }
            Routed::Outgoing { message: Message::PullResponse(response), .. } => response
                .ranges
                .iter()
                .flat_map(|(_, batches)| batches)
                .any(|batch| censored.matches_batch(batch)),
            Routed::Outgoing { message, .. } => find_proposal(message).is_some_and(|proposal| {
                proposal.payload.items.iter().any(|item| censored.matches_item(item))
            }),
        };
        if !is_dropped {
            routed.push(message);
        }
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        NO_DEADLINE
    }
}
