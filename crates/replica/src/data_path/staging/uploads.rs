//! Serves staged batches at the bulk pace, as far as their requesters give credit.

use meridel_types::{BankId, Hash};

use super::Staging;
use crate::{
    StagingMessage,
    data_path::context::{Action, Context},
    sync::bulk::Bulk,
};

impl Staging {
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
            && let Some(batch) = self.find_batch(&hash).cloned()
            && self.sources.record_service(requester, hash, now_us)
        {
            bulk.enqueue_on_credit(requester, StagingMessage::Response(batch).into(), now_us);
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
