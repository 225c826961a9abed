//! Draws and mutates strategies. Each field is drawn by itself, so no combination is favored.

use std::{collections::BTreeSet, num::NonZero};

use rand::{Rng, RngExt, seq::IndexedRandom};
use strum::VariantArray;

use super::{
    Action, Actors, Claim, Condition, FalseValue, Field, Filter, MessageKind, Peers, Placement, Rule,
    Strategy, Template, Trigger, Window, WorkKind,
};

const MAX_RULE_COUNT: usize = 6;
/// Leaves room for items in a block of the largest size.
const MAX_BYTES: u32 = 8_000_000;
/// Below the limit of a control message.
const MAX_LANE_DATA_BYTES: u32 = 1_000_000;

/// The kinds that a steady view sends. Half of all draws are among these.
const FREQUENT_KINDS: [MessageKind; 8] = {
    use MessageKind::*;
    [Any, Proposal, PrepareVote, CommitVote, Status, LaneData, Acknowledgments, Handoff]
};

struct Generator<'a, R>(&'a mut R);

impl<R: Rng> Generator<'_, R> {
    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(self.0).expect("values is not empty")
    }

    /// Returns `default` in half of all draws.
    fn choose_or_default<T: Copy + Default>(&mut self, values: &[T]) -> T {
        if self.0.random() { T::default() } else { self.choose_value(values) }
    }

    /// Draws from a log-uniform distribution.
    fn draw_magnitude(&mut self, min: u32, max: u32) -> u32 {
        self.0.random_range(f64::from(min).ln()..=f64::from(max).ln()).exp().round() as u32
    }

    fn draw_interval_ms(&mut self, min_ms: u32) -> NonZero<u32> {
        NonZero::new(self.draw_magnitude(min_ms, 2000)).unwrap_or(NonZero::<u32>::MIN)
    }

    fn draw_count(&mut self) -> u16 {
        if self.0.random() { 1 } else { self.draw_magnitude(1, 300) as u16 }
    }

    fn draw_bytes(&mut self) -> u32 {
        self.draw_magnitude(100, 2 * MAX_BYTES).min(MAX_BYTES)
    }

    fn draw_offset(&mut self) -> i16 {
        self.choose_value(&[-1, 0, 0, 1, 1, 2, 5, 100])
    }

    fn draw_kind(&mut self) -> MessageKind {
        let kinds = if self.0.random() { &FREQUENT_KINDS } else { MessageKind::VARIANTS };
        self.choose_value(kinds)
    }

    fn draw_claim(&mut self) -> Claim {
        use Claim::*;
        let distance = self.draw_magnitude(1, 100_000);
        self.choose_value(&[Current, Nothing, Behind(distance), Ahead(distance), NextView, NextEpoch])
    }

    fn draw_placement(&mut self) -> Placement {
        Placement {
            voter_percent: self.choose_value(&[1, 50, 100, 100, 100]),
            first_offset: self.choose_or_default(&[0, 1, 2, 3]),
            stride: NonZero::<u8>::MIN.saturating_add(self.choose_or_default(&[0, 1, 2, 3])),
            excluded_percent: self.choose_or_default(&[0, 50, 100]),
            rotation_offset: self.choose_or_default(&[0, 1, 2, 3]),
            is_by_member: self.0.random_ratio(1, 4),
        }
    }

    /// Most are small, because the time that a simulation takes grows with a flood.
    fn draw_budget(&mut self) -> NonZero<u16> {
        NonZero::new(self.choose_value(&[2, 2, 5, 5, 5, 10, 10, 25, 100])).unwrap_or(NonZero::<u16>::MIN)
    }

    fn draw_actors(&mut self) -> Actors {
        use Actors::*;
        self.choose_or_default(&[All, All, First, AllButFirst, Excluded, Rotating])
    }

    fn draw_condition(&mut self) -> Condition {
        use Condition::*;
        self.choose_or_default(&[Leading, Following, FaultyLeader, HonestLeader, Relaying])
    }

    fn draw_window(&mut self) -> Window {
        use Window::*;
        let (time_ms, percent) = (self.draw_interval_ms(20), self.0.random_range(5..=95));
        let periodic = Periodic { period_ms: time_ms, percent };
        let (early, late) = (EarlyInView { until_ms: time_ms.get() }, LateInView { from_ms: time_ms.get() });
        self.choose_or_default(&[Always, Always, periodic, periodic, early, late])
    }

    fn draw_peers(&mut self, action: &Action) -> Peers {
        use Peers::*;
        let percent = self.0.random_range(1..100);
        let peers = [
            Leader,
            Followers,
            Quorum,
            BeyondQuorum,
            NextLeader,
            UpcomingLeaders,
            Honest { percent },
            OtherHonest { percent },
        ];
        match action {
            // A replica passes on nothing else.
            Action::Send { message: Template::Forward { .. } | Template::Handoff { .. }, .. }
                if self.0.random_ratio(1, 3) =>
            {
                OwnReplica
            }
            _ => self.choose_or_default(&peers),
        }
    }

    fn draw_filter(&mut self) -> Filter {
        match self.0.random_range(0..19) {
            0..=2 => Filter::Drop { percent: self.choose_value(&[2, 10, 50, 90, 100, 100, 100, 100]) },
            3 | 4 => Filter::Delay { delay_ms: self.draw_interval_ms(10).get() },
            5 | 6 => {
                let count = NonZero::new(self.draw_count()).unwrap_or(NonZero::<u16>::MIN);
                Filter::Throttle { interval_ms: self.draw_interval_ms(10), count }
            }
            7 => Filter::Repeat { count: self.draw_count() },
            8 => Filter::Pad { bytes: self.draw_bytes() },
            9 => self.choose_value(&[Filter::Truncate, Filter::Reverse]),
            10 => Filter::Claim(self.draw_claim()),
            11 => Filter::Forge,
            12 => Filter::Distort,
            _ => {
                let offset = self.draw_magnitude(1, 1_000_000) as i32;
                let values = [
                    FalseValue::Zero,
                    FalseValue::Max,
                    FalseValue::Offset(offset),
                    FalseValue::Offset(-offset),
                ];
                Filter::Falsify {
                    field: self.choose_value(Field::VARIANTS),
                    value: self.choose_value(&values),
                }
            }
        }
    }

    fn draw_trigger(&mut self) -> Trigger {
        match self.0.random_range(0..4) {
            0 => {
                let delay_ms = self.draw_interval_ms(1).get();
                Trigger::ViewChange { delay_ms: self.choose_or_default(&[delay_ms]) }
            }
            1 => Trigger::Received(self.draw_kind()),
            _ => Trigger::Timer { interval_ms: self.draw_interval_ms(2) },
        }
    }

    fn draw_template(&mut self) -> Template {
        let (view_offset, claim, bytes) = (self.draw_offset(), self.draw_claim(), self.draw_bytes());
        let voter_index = self.0.random_range(0..1000);
        let work = self.choose_value(WorkKind::VARIANTS);
        match self.0.random_range(0..34) {
            0 => Template::Proposal { bytes },
            1 => {
                Template::Vote { view_offset, height_offset: self.draw_offset(), is_commit: self.0.random() }
            }
            2 => Template::Complaint { view_offset },
            3 => Template::Timeout { view_offset, claim },
            4 => Template::HandoverRequest { view_offset },
            5 => Template::Flag,
            6 => Template::Ping { claim },
            7 => Template::SyncRequest { claim, accepts_snapshot: self.0.random() },
            8 => Template::EntryRequest { entry_count: self.draw_magnitude(1, 100_000) },
            9 => Template::RecoveryRequest { claim },
            10 => Template::Relay,
            11 => Template::HandoverGrant { view_offset, requester_index: voter_index },
            12 => Template::Status,
            13 => Template::Fragment,
            14 => Template::Site { voter_index },
            15 => Template::Acknowledgments { bytes },
            16 | 17 => Template::PullRequest { is_whole: self.0.random() },
            18 => Template::LeaderStatement,
            19 | 20 => Template::Replay(self.draw_kind()),
            21 | 22 => Template::Forward { work, bytes, is_overdue: self.0.random() },
            23..=25 => Template::Handoff { work, bytes },
            30 => Template::LeaderReport { view_offset },
            31 => Template::JobLatency { latency_ms: 0 },
            32 => Template::JobLatency { latency_ms: self.0.random() },
            33 => Template::LinkProbe { bytes },
            _ => Template::LaneData {
                work,
                bytes: self.draw_magnitude(100, MAX_LANE_DATA_BYTES),
                is_restart: self.0.random_ratio(1, 4),
            },
        }
    }

    fn draw_action(&mut self) -> Action {
        let action = match self.0.random_range(0..5) {
            0 => Action::Incoming { kind: self.draw_kind(), filter: self.draw_filter() },
            1 | 2 => Action::Outgoing { kind: self.draw_kind(), filter: self.draw_filter() },
            _ => Action::Send {
                trigger: self.draw_trigger(),
                message: self.draw_template(),
                count: self.draw_count(),
            },
        };
        if action.has_effect() { action } else { self.draw_action() }
    }

    fn draw_rule(&mut self) -> Rule {
        let action = self.draw_action();
        let (actors, condition, window) = (self.draw_actors(), self.draw_condition(), self.draw_window());
        Rule { actors, condition, window, peers: self.draw_peers(&action), action }
    }

    /// Draws the numbers of an action again, or the trigger of a message.
    fn tune_action(&mut self, action: &mut Action) {
        let name = action.get_name();
        let is_alike = |other: &Action| other.get_name() == name;
        let other =
            std::iter::repeat_with(|| self.draw_action()).take(100_000).find(is_alike).unwrap_or(*action);
        match (action, other) {
            (Action::Send { trigger, message, count }, Action::Send { message: other_message, .. }) => {
                match self.0.random_range(0..5) {
                    0 => *count = self.draw_count(),
                    1 | 2 => *trigger = self.draw_trigger(),
                    _ => *message = other_message,
                }
            }
            (action, other) => *action = other,
        }
    }

    /// Returns a rule with another action for the same members, times and messages as `rule`.
    fn draw_sibling(&mut self, rule: Rule) -> Rule {
        let action = match rule.action {
            Action::Incoming { kind, .. } => Action::Incoming { kind, filter: self.draw_filter() },
            Action::Outgoing { kind, .. } => Action::Outgoing { kind, filter: self.draw_filter() },
            Action::Send { trigger, count, .. } => {
                Action::Send { trigger, message: self.draw_template(), count }
            }
        };
        if action.has_effect() { Rule { action, ..rule } } else { self.draw_sibling(rule) }
    }

    fn mutate_rule(&mut self, rule: &mut Rule) {
        match self.0.random_range(0..9) {
            0 => rule.actors = self.draw_actors(),
            1 => rule.condition = self.draw_condition(),
            2 => rule.window = self.draw_window(),
            3 | 4 => rule.peers = self.draw_peers(&rule.action),
            _ => self.tune_action(&mut rule.action),
        }
    }
}

impl Field {
    fn is_in_kind(self, kind: MessageKind) -> bool {
        use MessageKind::*;
        match self {
            Self::SentTime | Self::EchoTime => matches!(kind, Status | LinkProbe),
            Self::QueueTime | Self::Floor | Self::ReceivedEnd | Self::ResolvedEnd | Self::Grant => {
                kind == Status
            }
            Self::Credit => kind == Proposal,
            Self::LaneStart => kind == LaneData,
            Self::RangeStart | Self::RangeLength | Self::Checksum => {
                matches!(kind, Proposal | Acknowledgments | PullRequest | PullResponse)
            }
        }
    }
}

impl Filter {
    fn get_name(&self) -> String {
        match self {
            Self::Falsify { field, .. } => format!("falsify-{}", <&str>::from(field)),
            _ => <&str>::from(self).into(),
        }
    }
}

impl Action {
    /// Returns false for a filter that changes no message of its kind, or only what the replica sees.
    fn has_effect(&self) -> bool {
        use MessageKind::*;
        match *self {
            Self::Incoming { kind, filter } => match filter {
                Filter::Drop { .. } | Filter::Delay { .. } | Filter::Throttle { .. } => true,
                Filter::Pad { .. } => matches!(kind, Forward | OverdueForward),
                // The replica then ignores its credit, or its send window.
                Filter::Falsify { field: field @ (Field::Credit | Field::QueueTime), .. } => {
                    field.is_in_kind(kind)
                }
                _ => false,
            },
            Self::Outgoing { kind, filter } => match filter {
                Filter::Pad { .. } => matches!(kind, Proposal | Forward | OverdueForward),
                Filter::Falsify { field, .. } => field.is_in_kind(kind),
                Filter::Reverse => kind == PullResponse,
                Filter::Truncate => {
                    matches!(kind, Proposal | Acknowledgments | Handoff | PullResponse)
                }
                Filter::Claim(_) => matches!(kind, Any | Ping | Pong),
                Filter::Forge => {
                    matches!(kind, Any | PrepareVote | CommitVote | Aggregate | Timeout | PullResponse)
                }
                _ => true,
            },
            Self::Send {
                message: Template::LaneData { work, .. } | Template::Handoff { work, .. }, ..
            } => work != WorkKind::ReadMarkers,
            Self::Send { .. } => true,
        }
    }

    /// Names the action without its numbers.
    pub fn get_name(&self) -> String {
        let get_name = <&str>::from;
        match self {
            Self::Incoming { kind, filter } => {
                format!("{}-incoming-{}", filter.get_name(), get_name(kind))
            }
            Self::Outgoing { kind, filter } => {
                format!("{}-outgoing-{}", filter.get_name(), get_name(kind))
            }
            Self::Send { message: Template::Replay(kind), .. } => format!("replay-{}", get_name(kind)),
            Self::Send {
                message:
                    message @ (Template::Forward { work, .. }
                    | Template::Handoff { work, .. }
                    | Template::LaneData { work, .. }),
                ..
            } => format!("send-{}-{}", <&str>::from(message), <&str>::from(work)),
            Self::Send { message, .. } => format!("send-{}", <&str>::from(message)),
        }
    }
}

impl Strategy {
    pub fn generate(random: &mut impl Rng) -> Self {
        let rule_count = random.random_range(1..=MAX_RULE_COUNT);
        let mut generator = Generator(random);
        let rules = (0..rule_count).map(|_| generator.draw_rule()).collect();
        Self {
            description: String::new(),
            placement: generator.draw_placement(),
            budget_mbit_s: generator.draw_budget(),
            rules,
        }
    }

    /// Applies one or more random changes. One of them may add the rules of `partner`.
    pub fn mutate(&mut self, partner: &Self, random: &mut impl Rng) {
        let mut generator = Generator(random);
        loop {
            let index = generator.0.random_range(0..self.rules.len().max(1));
            match (generator.0.random_range(0..13), self.rules.get_mut(index)) {
                (0..=3, Some(rule)) => generator.mutate_rule(rule),
                (4, _) => self.placement = generator.draw_placement(),
                (5, _) => self.budget_mbit_s = generator.draw_budget(),
                (6, _) => self.rules.extend(&partner.rules),
                (7 | 8, Some(&mut rule)) => self.rules.push(generator.draw_sibling(rule)),
                _ => self.rules.extend([(); 2].map(|()| generator.draw_rule())),
            }
            while self.rules.len() > MAX_RULE_COUNT {
                self.rules.remove(generator.0.random_range(0..self.rules.len()));
            }
            if generator.0.random_ratio(2, 3) {
                return;
            }
        }
    }

    /// Returns the names of the actions. Strategies with equal names count as variants of one.
    pub fn list_action_names(&self) -> BTreeSet<String> {
        self.rules.iter().map(|rule| rule.action.get_name()).collect()
    }
}
