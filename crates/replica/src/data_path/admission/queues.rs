//! Selects the queue in which a verified item waits, by its origin.

use meridel_types::{BankId, Item, SignedBatch};

use super::Origin;
use crate::{
    Channel, MAX_DIRECT_BATCH_BYTES, SizeClass, Work,
    data_path::{
        carrier::{Carrier, SenderRole},
        context::{Action, Context},
        inline_work::{Duty, InlineWork},
        lanes::Lanes,
        outbox::{EntryId, Outbox},
    },
};

pub(crate) struct Queues<'a> {
    /// Takes the batches of clients.
    pub outbox: &'a mut Outbox,
    /// Takes handoffs.
    pub carrier: &'a mut Carrier,
    /// Takes all other items.
    pub inline_work: &'a mut InlineWork,
    pub lanes: &'a Lanes,
}

impl Queues<'_> {
    /// `lacks_predecessor` counts only for a client's batch.
    pub(super) fn has_capacity(
        &self,
        origin: Origin,
        item: &Item,
        lacks_predecessor: bool,
        context: &Context,
    ) -> bool {
        let has_inline_capacity = |bank, duty| {
            let work = Work::Item(item.clone());
            self.inline_work.contains_work(&work)
                || self.inline_work.has_capacity(&work, bank, duty, context.timing.now_us)
        };
        match (origin, item) {
            (Origin::Client(_), Item::Batch(batch)) => {
                self.outbox.has_capacity(batch, lacks_predecessor)
                    || self.outbox.find_batch(&EntryId::from_batch(batch)).is_some()
            }
            (Origin::Client(_), _) => has_inline_capacity(context.own_bank, Duty::Own),
            (Origin::Handoff(bank), Item::Batch(batch)) => self.can_carry_batch(bank, batch, context),
            (Origin::Handoff(_), _) => false,
            (Origin::Forward(bank, duty), _) => {
                (duty == Duty::Watched || context.is_leader()) && has_inline_capacity(bank, duty)
            }
        }
    }

    /// Since the handoff arrived, this node may have lost its vote, or its view may have ended.
    fn can_carry_batch(&self, sender: BankId, batch: &SignedBatch, context: &Context) -> bool {
        let class = SizeClass::from_batch(batch);
        match context.has_lanes {
            true => self.lanes.is_active() && self.carrier.has_capacity(sender, class, context.timing.now_us),
            false => {
                // Members without a vote may be many and offline, so they do not divide the voters' shares.
                let sender_count = match context.find_voter(sender) {
                    Some(_) => context.membership.get_voter_count(),
                    None => context.node_count,
                };
                context.is_leader() && self.carrier.has_leader_capacity(sender, class, sender_count)
            }
        }
    }

    /// [`Self::has_capacity`] must be true.
    pub(super) fn insert_item(
        &mut self,
        origin: Origin,
        item: Item,
        lacks_predecessor: bool,
        context: &Context,
        actions: &mut Vec<Action>,
    ) {
        let now_us = context.timing.now_us;
        match (origin, item) {
            (Origin::Client(_), Item::Batch(batch)) => {
                let id = EntryId::from_batch(&batch);
                // A handoff would upload whole what a lane sends only as a reference.
                let is_copy =
                    batch.get_encoded_length() > MAX_DIRECT_BATCH_BYTES && self.lanes.carries_batch(&batch);
                self.outbox.insert_batch(id, batch, lacks_predecessor, now_us);
                if is_copy {
                    self.outbox.mark_copy(id);
                }
            }
            (Origin::Handoff(bank), Item::Batch(batch)) => {
                let channel = [Channel::Control, Channel::Payload][SizeClass::from_batch(&batch) as usize];
                actions.push(Action::RefundBytes { bank, channel, byte_count: batch.get_encoded_length() });
                let role = context.find_voter(bank).map_or(SenderRole::Observer, |_| SenderRole::Voter);
                match context.has_lanes {
                    true => self.carrier.accept_handoff(bank, role, batch, now_us),
                    false => self.carrier.push_batch(bank, role, batch, now_us),
                }
            }
            (Origin::Forward(bank, duty), item) => {
                self.inline_work.insert_work(Work::Item(item), bank, duty, now_us);
            }
            (_, item) => {
                _ = self.inline_work.insert_work(Work::Item(item), context.own_bank, Duty::Own, now_us)
            }
        }
    }
}
