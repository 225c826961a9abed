//! Applies the filters of a strategy to one message.

use std::sync::Arc;

use meridel_replica::{Message, Now, Proposal, Routed, Work};
use meridel_types::{AggregateSignature, BankId, MultiSignature};
use rand::RngExt;

use super::{
    Action, Filter,
    falsification::{falsify_field, truncate_message},
    interceptor::StrategyInterceptor,
};
use crate::{blocks::find_proposal, context::forge_batch};

/// A throttle drops the messages that would wait longer.
const MAX_THROTTLE_DELAY_US: u64 = 5_000_000;

fn split_routed(routed: &mut Routed) -> (BankId, &mut Message) {
    match routed {
        Routed::Incoming { sender: peer, message } | Routed::Outgoing { recipient: peer, message } => {
            (*peer, message)
        }
    }
}

/// Returns one message for each item of a forward or a handoff, and any other message as it is.
fn split_items(mut routed: Routed) -> Vec<Routed> {
    let parts = match split_routed(&mut routed).1 {
        Message::Forward { work, is_overdue } => Vec::from_iter(
            work.drain(..).map(|work| Message::Forward { work: vec![work], is_overdue: *is_overdue }),
        ),
        Message::Handoff { epoch, batches } => Vec::from_iter(
            batches.drain(..).map(|batch| Message::Handoff { epoch: *epoch, batches: vec![batch] }),
        ),
        _ => return vec![routed],
    };
    let route_part = |part| {
        let mut routed = routed.clone();
        *split_routed(&mut routed).1 = part;
        routed
    };
    parts.into_iter().map(route_part).collect()
}

impl StrategyInterceptor {
    /// Passes `routed` through the rules from `first_index` on.
    pub(super) fn filter_message(
        &mut self,
        now: Now,
        first_index: usize,
        mut routed: Routed,
        output: &mut Vec<Routed>,
    ) {
        let is_incoming = matches!(routed, Routed::Incoming { .. });
        for index in first_index..self.rules.len() {
            let (rule, (peer, message)) = (self.rules[index], split_routed(&mut routed));
            let (kind, filter) = match (rule.action, is_incoming) {
                (Action::Incoming { kind, filter }, true) | (Action::Outgoing { kind, filter }, false) => {
                    (kind, filter)
                }
                _ => continue,
            };
            if !kind.matches_message(message)
                || !self.observer.is_active(now, &rule)
                || !self.observer.is_selected(rule.peers, peer)
            {
                continue;
            }
            match filter {
                Filter::Drop { percent }
                    if self.synthesizer.context.random.random_range(0..100) < percent =>
                {
                    return;
                }
                Filter::Delay { delay_ms } => {
                    return self.hold_message(
                        now.monotonic_us + 1000 * u64::from(delay_ms),
                        index + 1,
                        routed,
                    );
                }
                Filter::Throttle { interval_ms, count } => {
                    let interval_us = 1000 * u64::from(interval_ms.get());
                    return self.throttle_message(now, index, interval_us, count.get().into(), routed);
                }
                Filter::Repeat { count } => {
                    for _ in 0..self.budget.acquire_copies(now, message, count.into()) {
                        self.release_message(now, routed.clone(), output);
                    }
                }
                _ => self.edit_message(now, filter, peer, message),
            }
        }
        self.release_message(now, routed, output);
    }

    fn throttle_message(&mut self, now: Now, index: usize, interval_us: u64, count: u64, mut routed: Routed) {
        let peer = split_routed(&mut routed).0;
        for part in split_items(routed) {
            // Each interval has `count` slots.
            let next_slot = self.next_throttle_slots.entry((index, peer)).or_default();
            let slot = (*next_slot).max(now.monotonic_us.div_ceil(interval_us) * count);
            let release_us = slot / count * interval_us;
            if release_us > now.monotonic_us + MAX_THROTTLE_DELAY_US {
                return;
            }
            *next_slot = slot + 1;
            self.hold_message(release_us, index + 1, part);
        }
    }

    fn edit_message(&mut self, now: Now, filter: Filter, peer: BankId, message: &mut Message) {
        let context = &self.synthesizer.context;
        match (filter, message) {
            (Filter::Pad { bytes }, Message::Forward { work, .. })
                if self.budget.acquire_bytes(now, bytes.into()) =>
            {
                work.extend(self.synthesizer.generate_markers(bytes).map(Work::ReadMarker));
            }
            (Filter::Pad { bytes }, message) => {
                if let Some(proposal) = find_proposal(message).filter(|proposal| self.is_own_block(proposal))
                {
                    self.deceived_peers.insert(peer);
                    self.prepare_replacement(now, proposal, bytes);
                }
            }
            (Filter::Falsify { field, value }, message) => falsify_field(message, field, value),
            (Filter::Reverse, Message::PullResponse(response)) => {
                Arc::make_mut(response).ranges.iter_mut().for_each(|(_, batches)| batches.reverse())
            }
            (Filter::Truncate, message) => truncate_message(message),
            (Filter::Claim(claim), Message::Ping { progress, .. } | Message::Pong { progress, .. }) => {
                *progress = self.observer.build_claim(claim);
            }
            (Filter::Forge, Message::Vote(vote)) => {
                vote.signature = context.voting_key.sign(&context.chain_id)
            }
            (Filter::Forge, Message::Aggregate(aggregate)) => {
                let signature = context.voting_key.sign(&context.chain_id);
                match (&mut aggregate.votes.signature, MultiSignature::from_vote(0, signature).signature) {
                    (AggregateSignature::Ed25519(signatures), AggregateSignature::Ed25519(forged)) => {
                        signatures.fill(forged[0])
                    }
                    (signature, forged) => *signature = forged,
                }
            }
            (Filter::Forge, Message::Timeout(timeout)) => {
                timeout.signature = context.voting_key.sign(&context.chain_id)
            }
            (Filter::Forge, Message::PullResponse(response)) => Arc::make_mut(response)
                .ranges
                .iter_mut()
                .flat_map(|(_, batches)| batches)
                .for_each(forge_batch),
            (Filter::Distort, message) => self.distorter.mutate_message(message),
            _ => {}
        }
    }

    pub(super) fn is_own_block(&self, proposal: &Proposal) -> bool {
        self.observer.is_leader_of(proposal.header.epoch, proposal.header.view)
    }

    /// Pads a block of the replica once for all peers.
    fn prepare_replacement(&mut self, now: Now, proposal: &Proposal, padding_bytes: u32) {
        if !self.replacements.is_replaced(proposal.header.compute_hash()) {
            let byte_count =
                if self.budget.acquire_bytes(now, padding_bytes.into()) { padding_bytes } else { 0 };
            let markers = self.synthesizer.generate_markers(byte_count).collect();
            self.replacements.insert_block(&self.synthesizer.context, proposal, markers, false);
        }
    }

    /// Gives a peer the padded blocks, and keeps the later blocks and the votes consistent with them.
    pub(super) fn follow_replacements(&mut self, now: Now, message: &mut Message) {
        if let Some(proposal) = find_proposal(message)
            && self.is_own_block(proposal)
            && self.replacements.is_replaced(proposal.header.parent_hash)
        {
            self.prepare_replacement(now, proposal, 0);
        }
        self.replacements.replace_outgoing(&self.synthesizer.context, message);
    }
}
