//! Applies the filters of a strategy to one message.

use std::sync::Arc;

use meridel_replica::{Message, Now, Proposal, Routed, Work};
use meridel_types::{BankId, Hash, Statement};
use rand::RngExt;

use super::{Action, Filter, interceptor::StrategyInterceptor};
use crate::context::{find_proposal, push_bounded};

/// A throttle drops the messages that would wait longer.
const MAX_THROTTLE_DELAY_US: u64 = 5_000_000;

fn split_routed(routed: &mut Routed) -> (BankId, &mut Message) {
    match routed {
        Routed::Incoming { sender: peer, message } | Routed::Outgoing { recipient: peer, message } => {
            (*peer, message)
        }
    }
}

/// Returns one forward for each item of a forward, and any other message as it is.
fn split_forward(mut routed: Routed) -> Vec<Routed> {
    let Message::Forward { work, .. } = split_routed(&mut routed).1 else { return vec![routed] };
    let items = std::mem::take(work);
    let build_forward = |item| {
        let mut forward = routed.clone();
        if let Message::Forward { work, .. } = split_routed(&mut forward).1 {
            work.push(item);
        }
        forward
    };
    items.into_iter().map(build_forward).collect()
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
        for part in split_forward(routed) {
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
                    self.replace_block(now, proposal, bytes);
                }
            }
            (Filter::Route(routing), message) => {
                find_proposal(message)
                    .into_iter()
                    .for_each(|proposal| Arc::make_mut(proposal).routing = routing);
            }
            (Filter::Claim(claim), Message::Ping { progress, .. } | Message::Pong { progress, .. }) => {
                *progress = self.observer.build_claim(claim);
            }
            (Filter::Forge, Message::Vote(vote)) => {
                vote.signature = context.voting_key.sign(&context.chain_id)
            }
            (Filter::Forge, Message::Timeout(timeout)) => {
                timeout.signature = context.voting_key.sign(&context.chain_id)
            }
            (Filter::Distort, message) => self.distorter.mutate_message(message),
            _ => {}
        }
    }

    pub(super) fn is_own_block(&self, proposal: &Proposal) -> bool {
        self.observer.is_leader_of(proposal.header.epoch, proposal.header.view)
    }

    fn find_replacement(&self, block_hash: Hash) -> Option<&Arc<Proposal>> {
        self.replacements.iter().rev().find(|(hash, _)| *hash == block_hash).map(|(_, block)| block)
    }

    /// Replaces a block of the replica once for all peers, with a child of its parent's replacement.
    fn replace_block(&mut self, now: Now, proposal: &mut Arc<Proposal>, padding_bytes: u32) {
        if self.replacements.iter().any(|(_, block)| block.header == proposal.header) {
            return;
        }
        let hash = proposal.header.compute_hash();
        if self.find_replacement(hash).is_none() {
            let mut block = Proposal::clone(proposal);
            if let Some(parent) = self.find_replacement(block.header.parent_hash) {
                block.header.parent_hash = parent.header.compute_hash();
            }
            let is_padded = self.budget.acquire_bytes(now, padding_bytes.into());
            let block = self.synthesizer.pad_block(block, if is_padded { padding_bytes } else { 0 });
            push_bounded(&mut self.replacements, (hash, block));
        }
        self.find_replacement(hash).into_iter().for_each(|block| proposal.clone_from(block));
    }

    /// Keeps the later blocks and the votes that a peer gets consistent with the padded blocks that it got.
    pub(super) fn follow_replacements(&mut self, now: Now, message: &mut Message) {
        if let Message::Vote(vote) = message
            && let Some(block) = self.find_replacement(vote.statement.block_hash)
        {
            let statement = Statement { block_hash: block.header.compute_hash(), ..vote.statement };
            *message = self.synthesizer.context.build_vote(statement, block.signature);
        } else if let Some(proposal) = find_proposal(message)
            && self.is_own_block(proposal)
            && self.find_replacement(proposal.header.parent_hash).is_some()
        {
            self.replace_block(now, proposal, 0);
        }
    }
}
