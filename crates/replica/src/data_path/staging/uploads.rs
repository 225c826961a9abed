//! Serves staged batches at the bulk pace, as far as their requesters give credit.

use meridel_types::{BankId, Hash};

use super::Staging;
use crate::{
    StagingMessage,
    data_path::context::{Action, Context},
    sync::bulk::Bulk,
};

/// Covers a few fragments of each of two uploads on 0.25 Mbit/s.
const COMPARISON_US: u64 = 3_000_000;

/// The upload of an offered batch that a leader has requested. It outlasts that leader's view, and the next one can
/// then download its copy. So a second upload is deferred if it would finish later, as it does on a shared link.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeaderUpload {
    recipient: BankId,
    hash: Hash,
    competitor: Option<Competitor>,
}

/// The last other requester of the batch.
#[derive(Clone, Copy, Debug)]
struct Competitor {
    requester: BankId,
    state: CompetitorState,
}

#[derive(Clone, Copy, Debug)]
enum CompetitorState {
    /// `part_counts` are the parts that the recipient and the requester lacked at `since_us`.
    Served { since_us: u64, part_counts: [usize; 2] },
    /// `until_us` precedes the end that the requester's own rate gave, so a liar can at most double its wait.
    Deferred { until_us: u64 },
}

impl Staging {
    /// Returns the requester that waits for the end of an earlier leader's download.
    pub(super) fn find_deferred_requester(&self, now_us: u64) -> Option<BankId> {
        let Competitor { requester, state } = self.leader_upload?.competitor?;
        matches!(state, CompetitorState::Deferred { until_us } if now_us < until_us).then_some(requester)
    }

    fn record_upload(&mut self, requester: BankId, hash: Hash, bulk: &Bulk, context: &Context) {
        match self
            .leader_upload
            .as_mut()
            .filter(|upload| upload.hash == hash && upload.recipient != requester)
        {
            Some(upload) => {
                let part_counts = [upload.recipient, requester].map(|bank| bulk.count_withheld_parts(bank));
                let state = CompetitorState::Served { since_us: context.timing.now_us, part_counts };
                upload.competitor = Some(Competitor { requester, state });
            }
            None if requester == context.leader && self.offers.iter().any(|offer| offer.hash == hash) => {
                self.leader_upload = Some(LeaderUpload { recipient: requester, hash, competitor: None });
            }
            None => {}
        }
    }

    /// Defers the competitor of the leader's upload if that would finish later, and returns its refusal.
    pub fn compare_uploads(&mut self, bulk: &mut Bulk, now_us: u64) -> Option<Action> {
        let is_running = |bank, hash| {
            bulk.count_withheld_parts(bank) > 0 && self.sources.find_last_service(bank) == Some(hash)
        };
        self.leader_upload.take_if(|upload| !is_running(upload.recipient, upload.hash));
        let LeaderUpload { recipient, hash, competitor } = self.leader_upload.as_mut()?;
        let Competitor { requester, state } = competitor.as_mut()?;
        let CompetitorState::Served { since_us, part_counts: earlier_counts } = *state else { return None };
        if now_us < since_us + COMPARISON_US || !is_running(*requester, *hash) {
            return None;
        }
        let part_counts = [*recipient, *requester].map(|bank| bulk.count_withheld_parts(bank));
        let [first_us, second_us] = [0, 1].map(|index| {
            let sent_count = earlier_counts[index].saturating_sub(part_counts[index]) as u64;
            (part_counts[index] as u64 * (now_us - since_us)).checked_div(sent_count)
        });
        let Some((remaining_us, _)) =
            first_us.zip(second_us).filter(|(first_us, second_us)| first_us < second_us)
        else {
            *state = CompetitorState::Served { since_us: now_us, part_counts };
            return None;
        };
        *state = CompetitorState::Deferred { until_us: now_us + remaining_us };
        bulk.drop_messages(*requester);
        Some(Action::send_to(*requester, StagingMessage::Refusal(*hash)))
    }

    /// Queues the response in `bulk`, or returns a refusal.
    pub(super) fn serve_request(
        &mut self,
        requester: BankId,
        hash: Hash,
        bulk: &mut Bulk,
        context: &Context,
    ) -> Option<Action> {
        let now_us = context.timing.now_us;
        // A requester asks again if a fragment is a second late. A refusal would end its credit for the rest.
        if self.sources.find_last_service(requester) == Some(hash) && bulk.add_credit(requester, 1, now_us) {
            return None;
        }
        if context.find_voter(requester).is_some()
            && !bulk.has_queued(requester)
            && self.find_deferred_requester(now_us) != Some(requester)
            && let Some(batch) = self.find_batch(&hash).cloned()
            && self.sources.record_service(requester, hash, now_us)
        {
            bulk.enqueue_on_credit(requester, StagingMessage::Response(batch).into(), now_us);
            self.record_upload(requester, hash, bulk, context);
            return None;
        }
        Some(Action::send_to(requester, StagingMessage::Refusal(hash)))
    }

    /// Without a refusal, the requesters would wait in proportion to the bytes that have arrived.
    pub fn refuse_expired_responses(&self, bulk: &mut Bulk, now_us: u64) -> Vec<Action> {
        let build_refusal = |requester| {
            Some(Action::send_to(
                requester,
                StagingMessage::Refusal(self.sources.find_last_service(requester)?),
            ))
        };
        bulk.drop_expired_messages(now_us).into_iter().filter_map(build_refusal).collect()
    }
}
