//! What a faulty member knows of the cluster, from its replica's status and from its traffic.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use meridel_consensus::LeaderSchedule;
use meridel_replica::{Cut, Message, Now, Progress, Proposal, Routed, SizeClass, Status, Work};
use meridel_types::{BankId, Item, SignedBatch, api::NodeStatus};

use super::{Actors, Claim, Coalition, Condition, MessageKind, Peers, Rule, Window, compute_share};
use crate::{blocks::find_proposal, context::push_bounded, lane_reader::LaneReader};

/// A status is costly to build, and messages show a new view sooner.
const STATUS_INTERVAL_US: u64 = 10_000;
const KEPT_BATCH_COUNT: usize = 2048;

pub struct Observer {
    pub bank: BankId,
    pub coalition: Coalition,
    /// The members of genesis, in the order of their first voter indexes.
    members: Vec<BankId>,
    pub voters: Vec<BankId>,
    pub honest_voters: Vec<BankId>,
    fault_bound: usize,
    /// The view may be ahead of the replica's, which lacks the blocks that a rule has changed.
    pub progress: Progress,
    pub view_start_us: u64,
    /// The schedule, and the offset into `voters` with which it gives the leader of the newest status. A replaced
    /// key or an admission makes the epoch's order of voters differ from `voters`.
    leader_schedule: Option<(LeaderSchedule, usize)>,
    timeout_senders: BTreeMap<u64, BTreeSet<BankId>>,
    next_status_us: u64,
    pub newest_messages: BTreeMap<MessageKind, Message>,
    pub newest_proposal: Option<Arc<Proposal>>,
    pub recent_cuts: VecDeque<Arc<Cut>>,
    /// The newest that the replica has sent.
    pub own_status: Option<Status>,
    /// By owner. `None` if no rule needs batches, because decoding them takes time.
    lane_readers: Option<BTreeMap<(BankId, SizeClass), LaneReader>>,
    /// The last block has come with a request to pass it on.
    is_relaying: bool,
    pub old_batches: Vec<SignedBatch>,
    pub recent_batches: VecDeque<SignedBatch>,
}

impl Observer {
    pub fn new(bank: BankId, members: Vec<BankId>, coalition: Coalition, needs_batches: bool) -> Self {
        Self {
            bank,
            coalition,
            members,
            voters: Vec::new(),
            honest_voters: Vec::new(),
            fault_bound: 0,
            progress: Progress::default(),
            view_start_us: 0,
            leader_schedule: None,
            timeout_senders: BTreeMap::new(),
            next_status_us: 0,
            newest_messages: BTreeMap::new(),
            newest_proposal: None,
            recent_cuts: VecDeque::new(),
            own_status: None,
            lane_readers: needs_batches.then(BTreeMap::new),
            is_relaying: false,
            old_batches: Vec::new(),
            recent_batches: VecDeque::new(),
        }
    }

    pub fn refresh_status(&mut self, now: Now, get_status: &dyn Fn() -> NodeStatus) {
        if now.monotonic_us < self.next_status_us {
            return;
        }
        self.next_status_us = now.monotonic_us + STATUS_INTERVAL_US;
        let status = get_status();
        if status.epoch != self.progress.epoch || self.voters.is_empty() {
            self.voters =
                self.members.iter().copied().filter(|bank| !status.excluded.contains(bank)).collect();
            self.honest_voters =
                self.voters.iter().copied().filter(|bank| !self.coalition.contains_bank(*bank)).collect();
            self.progress = Progress { epoch: status.epoch, ..Progress::default() };
            (self.fault_bound, self.view_start_us) = (status.fault_bound.into(), now.monotonic_us);
            self.timeout_senders.clear();
        }
        let mut schedule = LeaderSchedule::from_status(&status);
        schedule.cache_view(status.view);
        let leader_index = self.voters.iter().position(|bank| *bank == status.leader).unwrap_or(0);
        let offset = leader_index + self.voters.len()
            - usize::from(schedule.find_leader(status.view)) % self.voters.len();
        self.leader_schedule = Some((schedule, offset));
        (self.progress.ledger_size, self.progress.committed_rank) =
            (status.ledger_size, status.committed_rank);
        self.enter_view(now, status.epoch, status.view);
    }

    fn enter_view(&mut self, now: Now, epoch: u64, view: u64) {
        if epoch == self.progress.epoch && view > self.progress.view {
            (self.progress.view, self.view_start_us) = (view, now.monotonic_us);
            self.timeout_senders.retain(|timed_out_view, _| *timed_out_view >= view);
        }
    }

    /// Learns from the messages of the own replica and of honest members.
    pub fn observe_message(&mut self, now: Now, routed: &Routed) {
        let (sender, message) = match routed {
            Routed::Incoming { sender, .. } if self.coalition.contains_bank(*sender) => return,
            Routed::Incoming { sender, message } => (*sender, message),
            Routed::Outgoing { message, .. } => (self.bank, message),
        };
        if let Some(proposal) = find_proposal(message) {
            self.observe_proposal(now, proposal);
        }
        match message {
            Message::Cut(cut) if self.recent_cuts.back().is_none_or(|last| !Arc::ptr_eq(last, cut)) => {
                push_bounded(&mut self.recent_cuts, Arc::clone(cut))
            }
            Message::Relay(_) if sender != self.bank && find_proposal(message).is_some() => {
                self.is_relaying = true
            }
            Message::Proposal(_) | Message::StagedProposal(_) if sender != self.bank => {
                self.is_relaying = false
            }
            Message::Status(status) if sender == self.bank => self.own_status = Some(**status),
            Message::LaneData(data) if sender != self.bank => {
                if let Some(readers) = &mut self.lane_readers {
                    let batches = readers.entry((sender, data.class)).or_default().read_batches(data);
                    batches.iter().for_each(|read| self.record_batch(&read.batch));
                }
            }
            Message::TimeoutCertificate(timeouts) => self.enter_view(now, timeouts.epoch, timeouts.view + 1),
            Message::Timeout(timeout) if timeout.statement.epoch == self.progress.epoch => {
                let senders = self.timeout_senders.entry(timeout.statement.view).or_default();
                senders.insert(sender);
                if senders.len() >= self.honest_voters.len() {
                    self.enter_view(now, timeout.statement.epoch, timeout.statement.view + 1);
                }
            }
            Message::Ping { progress, .. } | Message::Pong { progress, .. } if sender == self.bank => {
                self.progress.highest_rank = progress.highest_rank;
            }
            _ => {}
        }
        self.newest_messages.insert(MessageKind::from_message(message), message.clone());
    }

    fn observe_proposal(&mut self, now: Now, proposal: &Proposal) {
        self.enter_view(now, proposal.header.epoch, proposal.header.view);
        let get_position = |proposal: &Proposal| (proposal.header.epoch, proposal.header.get_rank());
        if self.newest_proposal.as_deref().map(get_position) >= Some(get_position(proposal)) {
            return;
        }
        self.newest_proposal = Some(Arc::new(proposal.clone()));
        for item in &proposal.payload.items {
            if let Item::Batch(batch) = item {
                self.record_batch(batch);
            }
        }
    }

    fn record_batch(&mut self, batch: &SignedBatch) {
        if self.old_batches.len() < KEPT_BATCH_COUNT {
            self.old_batches.push(batch.clone());
        }
        self.recent_batches.push_front(batch.clone());
        self.recent_batches.truncate(KEPT_BATCH_COUNT);
    }

    /// Returns true if the message would get a member of the coalition excluded.
    pub fn is_self_accusation(&self, message: &Message) -> bool {
        let is_accusation =
            |item: &Item| matches!(item, Item::Proof(proof) if self.coalition.contains_bank(proof.offender));
        match message {
            Message::Flag(flag) => self.coalition.contains_bank(flag.accusation.accused),
            Message::Forward { work, .. } => {
                work.iter().any(|work| matches!(work, Work::Item(item) if is_accusation(item)))
            }
            Message::LeaderStatement(signed) => {
                self.coalition.contains_bank(self.find_leader_of(signed.statement.view))
            }
            message => find_proposal(message)
                .is_some_and(|proposal| proposal.payload.items.iter().any(is_accusation)),
        }
    }

    /// Returns this member before the first status.
    fn find_leader_of(&self, view: u64) -> BankId {
        let Some((schedule, offset)) = &self.leader_schedule else { return self.bank };
        self.voters[(offset + usize::from(schedule.find_leader(view))) % self.voters.len()]
    }

    pub fn find_leader(&self, view_offset: usize) -> BankId {
        self.find_leader_of(self.progress.view + view_offset as u64)
    }

    pub fn is_leader_of(&self, epoch: u64, view: u64) -> bool {
        epoch == self.progress.epoch && self.find_leader_of(view) == self.bank
    }

    /// No rule is active before the first status.
    pub fn is_active(&self, now: Now, rule: &Rule) -> bool {
        if self.voters.is_empty() {
            return false;
        }
        let (faulty_voters, leader) = (&self.coalition.voters, self.find_leader(0));
        let is_first = faulty_voters.first() == Some(&self.bank);
        let is_actor = match rule.actors {
            Actors::All => true,
            Actors::First => is_first,
            Actors::AllButFirst => !is_first,
            Actors::Excluded => self.coalition.excluded.contains(&self.bank),
            Actors::Rotating => {
                faulty_voters.get(self.progress.view as usize % faulty_voters.len().max(1))
                    == Some(&self.bank)
            }
        };
        let is_condition_met = match rule.condition {
            Condition::Always => true,
            Condition::Leading => leader == self.bank,
            Condition::Following => leader != self.bank,
            Condition::FaultyLeader => faulty_voters.contains(&leader),
            Condition::HonestLeader => !faulty_voters.contains(&leader),
            Condition::Relaying => self.is_relaying && leader != self.bank,
        };
        let view_age_ms = (now.monotonic_us - self.view_start_us) / 1000;
        let is_in_window = match rule.window {
            Window::Always => true,
            Window::Periodic { period_ms, percent } => {
                let period_ms = u64::from(period_ms.get());
                100 * (now.unix_ms % period_ms) < period_ms * u64::from(percent)
            }
            Window::EarlyInView { until_ms } => view_age_ms < until_ms.into(),
            Window::LateInView { from_ms } => view_age_ms >= from_ms.into(),
        };
        is_actor && is_condition_met && is_in_window
    }

    /// Returns the honest voters among `peers`.
    pub fn list_recipients(&self, peers: Peers) -> Vec<BankId> {
        self.honest_voters.iter().copied().filter(|bank| self.is_selected(peers, *bank)).collect()
    }

    fn is_beyond_quorum(&self, bank: BankId) -> bool {
        let followers = self.honest_voters.iter().rev().filter(|voter| **voter != self.find_leader(0));
        followers.take(self.fault_bound).any(|voter| *voter == bank)
    }

    pub fn is_selected(&self, peers: Peers, bank: BankId) -> bool {
        let split_honest =
            |percent| self.honest_voters.split_at(compute_share(self.honest_voters.len(), percent));
        match peers {
            Peers::All => true,
            Peers::Leader => bank == self.find_leader(0),
            Peers::Followers => bank != self.find_leader(0),
            Peers::NextLeader => bank == self.find_leader(1),
            Peers::UpcomingLeaders => {
                (0..self.fault_bound + 2).any(|offset| bank == self.find_leader(offset))
            }
            Peers::Honest { percent } => split_honest(percent).0.contains(&bank),
            Peers::OtherHonest { percent } => split_honest(percent).1.contains(&bank),
            Peers::Quorum => self.honest_voters.contains(&bank) && !self.is_beyond_quorum(bank),
            Peers::BeyondQuorum => self.is_beyond_quorum(bank),
            Peers::OwnReplica => false,
        }
    }

    pub fn build_claim(&self, claim: Claim) -> Progress {
        let shift_progress = |distance: i64| {
            let mut progress = self.progress;
            let Progress { highest_rank, committed_rank, ledger_size, .. } = &mut progress;
            for field in [&mut highest_rank.height, &mut committed_rank.height, ledger_size] {
                *field = field.saturating_add_signed(distance);
            }
            progress
        };
        match claim {
            Claim::Current => self.progress,
            Claim::Nothing => Progress::default(),
            Claim::Behind(distance) => shift_progress(-i64::from(distance)),
            Claim::Ahead(distance) => shift_progress(distance.into()),
            Claim::NextView => Progress { view: self.progress.view + 1, ..self.progress },
            Claim::NextEpoch => Progress { epoch: self.progress.epoch + 1, ..self.progress },
        }
    }
}
