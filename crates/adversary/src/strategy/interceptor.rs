//! Runs a strategy on one faulty member.

use std::collections::{BTreeMap, BTreeSet};

use meridel_replica::{Interceptor, Message, Now, Routed, SizeClass};
use meridel_types::{BankId, Genesis, MemberSecrets, api::NodeStatus};

use super::{
    Action, Coalition, Peers, Rule, Strategy, Template, Trigger, WorkKind, lane_writer::LaneWriter,
    observer::Observer, synthesis::Synthesizer,
};
use crate::{
    blocks::{Replacements, find_proposal},
    context::{Context, NO_DEADLINE},
    extreme_values::ExtremeValues,
};

const BUDGET_BURST_US: u64 = 1_000_000;
/// The least cost of a message.
const MIN_MESSAGE_BYTES: u64 = 500;
/// Further delayed messages are dropped.
const MAX_HELD_COUNT: usize = 1 << 17;

/// A token bucket for the bytes that rules add. One message may overdraw it.
pub(super) struct Budget {
    mbit_s: u64,
    /// When the bucket is full again.
    refilled_us: u64,
}

impl Budget {
    fn has_tokens(&self, now: Now) -> bool {
        self.refilled_us < now.monotonic_us + BUDGET_BURST_US
    }

    pub fn acquire_bytes(&mut self, now: Now, byte_count: u64) -> bool {
        let has_tokens = self.has_tokens(now);
        if has_tokens {
            self.refilled_us = self.refilled_us.max(now.monotonic_us) + 8 * byte_count / self.mbit_s;
        }
        has_tokens
    }

    /// Returns how many of `count` copies fit.
    pub fn acquire_copies(&mut self, now: Now, message: &Message, count: usize) -> usize {
        if !self.has_tokens(now) {
            return 0;
        }
        let byte_count = MIN_MESSAGE_BYTES.max(message.compute_encoded_length() as u64);
        (0..count).take_while(|_| self.acquire_bytes(now, byte_count)).count()
    }
}

pub(super) struct StrategyInterceptor {
    pub rules: Vec<Rule>,
    pub observer: Observer,
    pub synthesizer: Synthesizer,
    pub distorter: ExtremeValues,
    pub budget: Budget,
    /// By rule and peer.
    pub next_throttle_slots: BTreeMap<(usize, BankId), u64>,
    pub replacements: Replacements,
    /// The peers that get the replacements.
    pub deceived_peers: BTreeSet<BankId>,
    /// By rule.
    lane_writers: BTreeMap<usize, LaneWriter>,
    /// By release time and then by arrival: each message, with the index of its next rule.
    held: BTreeMap<(u64, u64), (usize, Routed)>,
    held_count: u64,
    /// By rule: when it sends next.
    due_times_us: Vec<u64>,
    triggered_view: Option<(u64, u64)>,
}

/// Builds the interceptor for the member that holds `secrets`. Equal arguments give equal behavior.
pub fn build_strategy_interceptor(
    strategy: &Strategy,
    coalition: &Coalition,
    genesis: &Genesis,
    secrets: &MemberSecrets,
    seed: u64,
) -> Box<dyn Interceptor> {
    let MemberSecrets { bank, voting_key, transport_key, payment_key, .. } = secrets.clone();
    let mut context = Context::new(genesis, bank, voting_key, transport_key, seed);
    let members = genesis.members.iter().map(|member| member.bank).collect();
    let get_first_due_us = |rule: &Rule| match rule.action {
        Action::Send { trigger: Trigger::Timer { .. }, .. } => 0,
        _ => NO_DEADLINE,
    };
    let needs_batches = |rule: &Rule| {
        matches!(
            rule.action,
            Action::Send {
                message: Template::Forward { .. } | Template::Handoff { .. } | Template::LaneData { .. },
                ..
            }
        )
    };
    Box::new(StrategyInterceptor {
        rules: strategy.rules.clone(),
        observer: Observer::new(bank, members, coalition.clone(), strategy.rules.iter().any(needs_batches)),
        distorter: ExtremeValues::new(context.fork()),
        synthesizer: Synthesizer { context, payment_key, last_block: None, synthesized_view: None },
        budget: Budget { mbit_s: strategy.budget_mbit_s.get().into(), refilled_us: 0 },
        next_throttle_slots: BTreeMap::new(),
        replacements: Replacements::default(),
        lane_writers: BTreeMap::new(),
        deceived_peers: BTreeSet::new(),
        held: BTreeMap::new(),
        held_count: 0,
        due_times_us: strategy.rules.iter().map(get_first_due_us).collect(),
        triggered_view: None,
    })
}

impl StrategyInterceptor {
    pub fn hold_message(&mut self, release_us: u64, next_index: usize, routed: Routed) {
        self.held_count += 1;
        if self.held.len() < MAX_HELD_COUNT {
            self.held.insert((release_us, self.held_count), (next_index, routed));
        }
    }

    /// Delivers a message that has passed all filters.
    pub fn release_message(&mut self, now: Now, mut routed: Routed, output: &mut Vec<Routed>) {
        if let Routed::Incoming { message, .. } = &mut routed {
            self.replacements.restore_incoming(message);
        } else if let Routed::Outgoing { recipient, message } = &mut routed {
            if let Message::LaneData(data) = message
                && self
                    .lane_writers
                    .values()
                    .any(|writer| (writer.epoch, writer.class) == (data.epoch, data.class))
            {
                return;
            }
            if self.deceived_peers.contains(recipient) {
                self.follow_replacements(now, message);
            }
            // The replica votes on its own blocks, which no peer gets in this view.
            if let Message::Vote(vote) = message
                && self.synthesizer.synthesized_view == Some((vote.statement.epoch, vote.statement.view))
            {
                return;
            }
            if let Some(proposal) = find_proposal(message).filter(|proposal| self.is_own_block(proposal)) {
                if self.synthesizer.synthesized_view == Some((proposal.header.epoch, proposal.header.view)) {
                    return;
                }
                // A pull may ask for an older block.
                let blocks = self.synthesizer.last_block.into_iter().chain([proposal.header]);
                self.synthesizer.last_block = blocks.max_by_key(|header| (header.epoch, header.get_rank()));
            }
        }
        output.push(routed);
    }

    fn send_lane_data(
        &mut self,
        now: Now,
        index: usize,
        work: WorkKind,
        bytes: u32,
        is_restart: bool,
        output: &mut Vec<Routed>,
    ) {
        let (observer, epoch) = (&self.observer, self.observer.progress.epoch);
        let Some(batches) = self.synthesizer.build_batches(observer, work, bytes) else { return };
        let Some(class) = batches.first().map(SizeClass::from_batch) else { return };
        let mut recipients = observer.list_recipients(self.rules[index].peers);
        let is_first_version = !self.lane_writers.range(..index).any(|(_, writer)| writer.class == class);
        if is_first_version {
            recipients.extend(observer.coalition.voters.iter().filter(|bank| **bank != observer.bank));
        }
        self.lane_writers.retain(|_, writer| writer.epoch == epoch);
        let writer = self.lane_writers.entry(index).or_insert_with(|| LaneWriter::new(epoch, class));
        if is_restart {
            writer.restart_lane();
        }
        // A gap would stall the lane, so all copies count as one message.
        let byte_count = writer.send_batches(now, &batches, &recipients, output);
        self.budget.acquire_bytes(now, byte_count.max(MIN_MESSAGE_BYTES));
        let (owner, recipient) =
            (observer.voters.iter().position(|bank| *bank == observer.bank), observer.find_leader(0));
        if let Some(owner) = owner.filter(|_| is_first_version && recipient != observer.bank) {
            output.push(Routed::Outgoing { recipient, message: writer.build_acknowledgments(owner as u8) });
        }
    }

    fn send_template(&mut self, now: Now, index: usize, template: Template, output: &mut Vec<Routed>) {
        let (observer, peers) = (&self.observer, self.rules[index].peers);
        let mut recipients = observer.list_recipients(peers);
        if !self.budget.has_tokens(now) || (recipients.is_empty() && peers != Peers::OwnReplica) {
            return;
        }
        if let Template::LaneData { work, bytes, is_restart } = template {
            return self.send_lane_data(now, index, work, bytes, is_restart, output);
        }
        let Some(message) = self.synthesizer.build_message(now, observer, template) else { return };
        // A quorum must get a block, so a block costs one copy, as a padded one does.
        let copy_count =
            if matches!(template, Template::Proposal { .. }) { 1 } else { recipients.len().max(1) };
        let sent_count = self.budget.acquire_copies(now, &message, copy_count);
        if peers == Peers::OwnReplica {
            // The senders vary, so that the replica's limits for one peer do not apply.
            return output.push(Routed::Incoming { sender: self.synthesizer.context.choose_peer(), message });
        }
        recipients.truncate(recipients.len() + sent_count - copy_count);
        output.extend(
            recipients.into_iter().map(|recipient| Routed::Outgoing { recipient, message: message.clone() }),
        );
    }

    fn run_due_rules(&mut self, now: Now, output: &mut Vec<Routed>) {
        let view = (self.observer.progress.epoch, self.observer.progress.view);
        let is_new_view = self.triggered_view.replace(view) != Some(view);
        for index in 0..self.rules.len() {
            let rule = self.rules[index];
            let Action::Send { trigger, message, count } = rule.action else { continue };
            if let (Trigger::ViewChange { delay_ms }, true) = (trigger, is_new_view) {
                self.due_times_us[index] = now.monotonic_us + 1000 * u64::from(delay_ms);
            }
            if now.monotonic_us < self.due_times_us[index] {
                continue;
            }
            self.due_times_us[index] = match trigger {
                Trigger::Timer { interval_ms } => {
                    (now.monotonic_us + 1).next_multiple_of(1000 * u64::from(interval_ms.get()))
                }
                _ => NO_DEADLINE,
            };
            if self.observer.is_active(now, &rule) {
                (0..count).for_each(|_| self.send_template(now, index, message, output));
            }
        }
    }
}

impl Interceptor for StrategyInterceptor {
    fn handle_message(&mut self, now: Now, routed: Routed, output: &mut Vec<Routed>) {
        match &routed {
            Routed::Outgoing { message, .. } if self.observer.is_self_accusation(message) => return,
            Routed::Incoming { sender, message } if !self.observer.coalition.contains_bank(*sender) => {
                for (rule, due_us) in std::iter::zip(&self.rules, &mut self.due_times_us) {
                    if matches!(rule.action, Action::Send { trigger: Trigger::Received(kind), .. } if kind.matches_message(message))
                    {
                        *due_us = now.monotonic_us;
                    }
                }
            }
            _ => {}
        }
        if let Routed::Incoming { sender, message: Message::Status(status) } = &routed {
            self.lane_writers.values_mut().for_each(|writer| writer.record_status(now, *sender, status));
        }
        self.observer.observe_message(now, &routed);
        self.filter_message(now, 0, routed, output);
    }

    fn poll(&mut self, now: Now, get_status: &dyn Fn() -> NodeStatus, output: &mut Vec<Routed>) -> u64 {
        self.observer.refresh_status(now, get_status);
        let first_index = output.len();
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now.monotonic_us) {
            let (next_index, routed) = entry.remove();
            self.filter_message(now, next_index, routed, output);
        }
        self.run_due_rules(now, output);
        if output[first_index..].iter().any(|routed| matches!(routed, Routed::Incoming { .. })) {
            // The replica has new input.
            return now.monotonic_us;
        }
        let release_us = self.held.first_key_value().map_or(NO_DEADLINE, |(key, _)| key.0);
        self.due_times_us.iter().copied().fold(release_us, u64::min)
    }
}
