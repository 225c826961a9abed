//! Lets a voter order the overdue large batch of a member without a vote, which cannot replace the leader itself.
//!
//! The voter downloads the batch on credit, and then offers and times it like that of a client. These downloads have
//! a queue and a window of their own, so they hold up no listed batch, and no listing holds them up.

use meridel_types::{BankId, Hash, Item, SignedBatch};

use super::{
    Staging,
    cache::{State, compute_batch_hash},
    credit::Credits,
    downloads::{LEVEL_US_PER_BYTE, request_batch},
    sources::{DownloadRequest, Sources, compute_order_factor},
    timer::MIN_ALLOWANCE_US,
};
use crate::{
    Channel, Fallible, StagingMessage, TableReader,
    data_path::{
        context::{Action, Context, PeerView},
        item_checker::ItemChecker,
        outbox::{EntryId, Outbox},
        timing::Timing,
    },
};

/// A check of the largest batch takes a few milliseconds.
const HELD_CHECK_INTERVAL_US: u64 = 100_000;

/// A batch that awaits its check.
#[derive(Debug)]
struct DelegatedBatch {
    sender: BankId,
    batch: SignedBatch,
    /// It has been charged to `sender`.
    is_downloaded: bool,
}

#[derive(Debug, Default)]
pub(super) struct Delegations {
    /// At a voter. The offer of each source is the batch that it has delegated last.
    pub sources: Sources,
    pub credits: Credits,
    received: Vec<DelegatedBatch>,
    /// The check of a held batch costs its sender no bytes, so one runs at a time.
    next_held_check_us: u64,
    /// At a member without a vote.
    overdue_id: Option<EntryId>,
    /// The entry that was delegated last, and when the next voter is asked for it.
    last_delegation: Option<(EntryId, u64)>,
    delegation_count: u64,
}

impl Delegations {
    pub fn reset_source(&mut self, bank: BankId, now_us: u64) {
        self.sources.reset_source(bank, false, now_us);
    }

    /// Returns true if `sender` was asked for the batch.
    pub fn record_refusal(&mut self, sender: BankId, hash: Hash) -> bool {
        self.sources.find_request(sender).is_some() && self.sources.record_refusal(sender, hash)
    }

    /// Returns true if `sender` was asked for the batch.
    pub fn record_response(&mut self, sender: BankId, hash: Hash, batch: &SignedBatch, now_us: u64) -> bool {
        let is_requested =
            self.sources.find_request(sender).is_some() && self.sources.record_response(sender, hash, now_us);
        if is_requested {
            self.received.push(DelegatedBatch { sender, batch: batch.clone(), is_downloaded: true });
        }
        is_requested
    }
}

impl Staging {
    /// Runs at each review of the waits, with the large entry that the leader has left out for too long.
    pub(super) fn record_overdue_entry(&mut self, id: Option<EntryId>, context: &Context) {
        if id.is_some() && context.find_voter(context.own_bank).is_none() {
            self.delegations.overdue_id = id;
            self.next_review_us.get_or_insert(0);
        }
    }

    /// Asks one voter for the overdue entry, and another whenever the previous one has had the leader's allowance.
    pub fn delegate_overdue_entry(
        &mut self,
        outbox: &mut Outbox,
        peers: &impl PeerView,
        context: &Context,
    ) -> Option<Action> {
        let (id, now_us) = (self.delegations.overdue_id.take()?, context.timing.now_us);
        let is_pending = |(last_id, until_us)| last_id == id && now_us < until_us;
        // A deferred voter shows that this node's own link is the cause.
        if self.delegations.last_delegation.is_some_and(is_pending)
            || self.find_deferred_requester(now_us).is_some_and(|bank| bank != context.leader)
        {
            return None;
        }
        let batch = outbox.find_batch(&id)?.clone();
        let hash = compute_batch_hash(&batch);
        let is_candidate = |bank: &BankId| *bank != context.leader && peers.is_connected(*bank);
        let voters = Vec::from_iter(peers.get_other_voters().iter().copied().filter(is_candidate));
        self.delegations.delegation_count += 1;
        let order = self.delegations.delegation_count.wrapping_mul(compute_order_factor(&hash));
        let voter = voters[((order >> 32) as usize).checked_rem(voters.len())?];
        let allowance_us = MIN_ALLOWANCE_US + LEVEL_US_PER_BYTE * batch.get_encoded_length() as u64;
        self.delegations.last_delegation = Some((id, now_us + allowance_us));
        outbox.record_sharing(id);
        self.offer_batch(batch);
        Some(Action::send_to(voter, StagingMessage::Delegation(hash)))
    }

    pub(super) fn handle_delegation(&mut self, sender: BankId, hash: Hash, context: &Context) {
        if context.find_voter(sender).is_some() || context.find_voter(context.own_bank).is_none() {
            return;
        }
        let (batch, delegations, now_us) =
            (self.find_batch(&hash).cloned(), &mut self.delegations, context.timing.now_us);
        match batch {
            None => delegations.sources.set_offer(sender, Some(hash)),
            Some(batch) if now_us >= delegations.next_held_check_us => {
                delegations.next_held_check_us = now_us + HELD_CHECK_INTERVAL_US;
                delegations.received.push(DelegatedBatch { sender, batch, is_downloaded: false });
            }
            Some(_) => {}
        }
    }

    /// Starts the download of the next delegated batch, unless one is awaited. Returns true if one is.
    pub(super) fn review_delegations(
        &mut self,
        peers: &impl PeerView,
        context: &Context,
        actions: &mut Vec<Action>,
    ) -> bool {
        let Timing { now_us, timeout_us, .. } = context.timing;
        let is_sending = |bank| peers.is_receiving_from(bank);
        let hedge_us = self.delegations.sources.find_leader_hedge_us(|_| true, is_sending, |_| false);
        let hedge_us = hedge_us.filter(|_| !self.probe_full_downlink(&context.timing, actions));
        let Delegations { sources, credits, .. } = &mut self.delegations;
        if sources.review_download(|_, _| true, hedge_us, timeout_us, now_us) {
            return true;
        }
        let Some((source, hash)) = sources.select_offer(|bank, _| !is_sending(bank)) else { return false };
        sources.set_offer(source, None);
        let request = DownloadRequest { source, origin: source, hash, max_bytes: usize::MAX };
        actions.extend(request_batch((sources, credits), request, peers, now_us));
        true
    }

    /// Puts the delegated batches that are valid into `outbox`, within its limits for a client's batches.
    pub fn adopt_batches(
        &mut self,
        outbox: &mut Outbox,
        checker: &ItemChecker<impl TableReader>,
        now_us: u64,
    ) -> Fallible<Vec<Action>> {
        let mut actions = Vec::new();
        for DelegatedBatch { sender, batch, is_downloaded } in std::mem::take(&mut self.delegations.received)
        {
            let (id, byte_count) = (EntryId::from_batch(&batch), batch.get_encoded_length());
            let is_useful = outbox.find_batch(&id).is_none()
                && outbox.has_capacity(&batch, false)
                && checker.check_item(&Item::Batch(batch.clone()))?.is_ok()
                && matches!(self.check_batch(&batch, checker, now_us)?, State::Spreading { .. });
            if is_useful {
                outbox.insert_batch(id, batch, false, now_us);
                actions.push(Action::count_event("delegated_batches"));
            }
            let channel = Channel::Payload;
            actions.extend(is_downloaded.then_some(Action::RefundMessage {
                bank: sender,
                channel,
                byte_count,
                is_useful,
            }));
        }
        Ok(actions)
    }
}
