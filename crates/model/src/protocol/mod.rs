//! The model of voting, view changes, the boundary and restarts.
//!
//! The network is the set of certificates that exist: any voter can get any of them at any time.

pub mod bounds;
mod id_set;
mod properties;
mod universe;
mod voter;
mod voter_graph;

use std::rc::Rc;

use bounds::{Behavior, Bounds, Disk};
use id_set::IdSet;
use meridel_types::StatementKind;
use universe::Universe;
use voter::{Claim, Voter};
use voter_graph::{Goal, Options, VoterGraph, VoterId};

use crate::search::{IndexSet, Milestones, Model, Violation};

/// An index into `Protocol::sets`. The empty set has index 0.
type SetId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    group_index: u8,
    restart_count: u8,
    voter: VoterId,
    /// The node's votes for certificates that have not formed yet.
    open_votes: SetId,
    /// What a monitored node has signed, or what a restarted node may have signed before.
    evidence: SetId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    formed: SetId,
    /// The honest nodes. Sorting them is the symmetry reduction.
    nodes: Box<[Node]>,
}

pub enum Event {
    Votes { groups: Vec<u8>, subject_id: usize, is_last: bool },
    Restart { group_index: u8, disk: Disk },
    Answers { group_index: u8, epoch: u64, claim: Claim },
}

pub struct Protocol {
    universe: Universe,
    graph: VoterGraph,
    sets: IndexSet<IdSet>,
}

type Successors = Vec<(Event, State)>;

impl Protocol {
    pub fn new(bounds: Bounds) -> Self {
        let sets = IndexSet::from_iter([IdSet::default()]);
        Self { universe: Universe::new(bounds), graph: VoterGraph::default(), sets }
    }

    fn get_set(&self, id: SetId) -> IdSet {
        self.sets[id as usize]
    }

    fn update_set(&mut self, id: &mut SetId, update: impl FnOnce(IdSet) -> IdSet) {
        *id = self.sets.insert_full(update(self.get_set(*id))).0 as SetId;
    }

    fn get_behavior(&self, node: &Node) -> Behavior {
        self.universe.bounds.groups[usize::from(node.group_index)].behavior
    }

    fn find_options(&mut self, state: &State, node: &Node) -> Rc<Options> {
        self.graph.find_options(&self.universe, node.voter, self.sets[state.formed as usize])
    }

    /// Returns false for a proposal, and for timeouts that allow nothing that `formed` does not.
    fn is_useful(&self, subject_id: usize, formed: IdSet) -> bool {
        let Some(timeouts) = self.universe.find_timeouts(subject_id) else {
            return self
                .universe
                .find_block(subject_id)
                .is_some_and(|(_, certificate)| certificate.kind != StatementKind::Proposal);
        };
        !formed.iter().filter_map(|id| self.universe.find_timeouts(id)).any(|other| {
            (other.epoch, other.view) == (timeouts.epoch, timeouts.view)
                && other.get_highest_rank() <= timeouts.get_highest_rank()
        })
    }

    /// Twins are interchangeable, so the second gets votes only after the first has had some.
    fn is_canonical(&self, subject_id: usize, known: IdSet) -> bool {
        let find_branch = |id| self.universe.find_block(id).map(|(block, _)| block.branch);
        let used = known.iter().filter_map(find_branch).fold(IdSet::default(), IdSet::union);
        let blocks =
            find_branch(subject_id).unwrap_or_default().iter().map(|index| &self.universe.blocks[index]);
        blocks.filter_map(|block| block.twin_index).all(|index| used.contains(index))
    }

    fn add_votes(&mut self, state: &State, index: usize, successors: &mut Successors) {
        let (node, formed) = (state.nodes[index], self.get_set(state.formed));
        let open =
            state.nodes.iter().fold(IdSet::default(), |open, node| open.union(self.get_set(node.open_votes)));
        let max_open_count = self.universe.bounds.max_open_count;
        for &(goal, voter) in &self.find_options(state, &node).moves {
            let Goal::Sign { subject_id } = goal else { continue };
            let subject_id = usize::from(subject_id);
            let is_allowed = open.contains(subject_id)
                || (open.iter().count() < max_open_count
                    && self.is_useful(subject_id, formed)
                    && self.is_canonical(subject_id, formed.union(open)));
            if is_allowed && !self.get_set(node.open_votes).contains(subject_id) {
                self.add_vote(state, (index, voter), subject_id, &[], successors);
            }
        }
    }

    /// If only one certificate may be open, the nodes after `index` complete it in the same step.
    fn add_vote(
        &mut self,
        state: &State,
        (index, voter): (usize, VoterId),
        subject_id: usize,
        earlier_groups: &[u8],
        successors: &mut Successors,
    ) {
        let mut next = state.clone();
        next.nodes[index].voter = voter;
        let is_last = self.count_vote(&mut next, index, subject_id);
        let groups = [earlier_groups, &[next.nodes[index].group_index]].concat();
        if is_last || self.universe.bounds.max_open_count > 1 {
            return successors.push((Event::Votes { groups, subject_id, is_last }, next));
        }
        for other in index + 1..next.nodes.len() {
            for &(goal, voter) in &self.find_options(&next, &next.nodes[other]).moves {
                if goal == (Goal::Sign { subject_id: subject_id as u16 }) {
                    self.add_vote(&next, (other, voter), subject_id, &groups, successors);
                }
            }
        }
    }

    /// Returns true if the vote, with those of all liars, completes the certificate.
    fn count_vote(&mut self, state: &mut State, index: usize, subject_id: usize) -> bool {
        let node = &mut state.nodes[index];
        self.update_set(&mut node.open_votes, |votes| votes.with(subject_id));
        if self.get_behavior(node) == Behavior::Monitored && self.universe.find_block(subject_id).is_some() {
            self.update_set(&mut node.evidence, |evidence| evidence.with(subject_id));
        }
        let vote_count =
            state.nodes.iter().filter(|node| self.get_set(node.open_votes).contains(subject_id)).count();
        let is_last = vote_count >= self.universe.find_epoch(subject_id).honest_quorum;
        if is_last {
            self.update_set(&mut state.formed, |formed| formed.with(subject_id));
            for node in &mut state.nodes {
                self.update_set(&mut node.open_votes, |votes| votes.without(subject_id));
            }
        }
        is_last
    }

    fn add_restart(&mut self, state: &State, index: usize, successors: &mut Successors) {
        let mut node = state.nodes[index];
        let Behavior::Restarting { disk, restart_count } = self.get_behavior(&node) else { return };
        if node.restart_count == restart_count {
            return;
        }
        // It may have signed any of these just before it stopped, without anyone's knowledge.
        let signable = self.find_options(state, &node).signable.iter();
        let statements = signable.filter(|id| self.universe.find_block(*id).is_some()).collect();
        self.update_set(&mut node.evidence, |evidence| evidence.union(statements));
        node.voter = self.graph.intern_voter(self.graph.get_voter(node.voter).restart(&self.universe, disk));
        node.restart_count += 1;
        let mut next = state.clone();
        next.nodes[index] = node;
        successors.push((Event::Restart { group_index: node.group_index, disk }, next));
    }

    /// Gives a starting node the answers of all liars, and of just enough honest voters.
    fn add_answers(&mut self, state: &State, index: usize, successors: &mut Successors) {
        let node = state.nodes[index];
        for &(_, id) in
            self.find_options(state, &node).moves.iter().filter(|(goal, _)| *goal == Goal::AskForAnswers)
        {
            let voter = self.graph.get_voter(id).clone();
            let epoch = &self.universe.epochs[voter.epoch_index];
            let liar_count = epoch.membership.get_quorum() - epoch.honest_quorum;
            let answer_count = voter.signer.get_required_answer_count() - liar_count;
            let goal = Goal::Answer { epoch_index: voter.epoch_index as u16 };
            let mut selections = vec![(state.clone(), Claim::default(), 0)];
            for other in (0..state.nodes.len()).filter(|other| *other != index) {
                let options = self.find_options(state, &state.nodes[other]);
                for (selected, claim, count) in
                    selections.clone().into_iter().filter(|(.., count)| *count < answer_count)
                {
                    for &(_, answering) in options.moves.iter().filter(|(other_goal, _)| *other_goal == goal)
                    {
                        let mut next = selected.clone();
                        next.nodes[other].voter = answering;
                        selections.push((
                            next,
                            claim.merge(self.graph.get_voter(answering).get_claim()),
                            count + 1,
                        ));
                    }
                }
            }
            for (mut next, claim, _) in selections.into_iter().filter(|(.., count)| *count == answer_count) {
                let mut answered = voter.clone();
                answered.answers = Some(claim);
                next.nodes[index].voter = self.graph.intern_voter(answered);
                successors.push((
                    Event::Answers { group_index: node.group_index, epoch: voter.signer.get_epoch(), claim },
                    next,
                ));
            }
        }
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Event;

    fn build_initial_state(&mut self) -> State {
        let (mut nodes, mut bank_index) = (Vec::new(), 0);
        for (group_index, group) in std::iter::zip(0.., &self.universe.bounds.groups) {
            if group.behavior != Behavior::Liar {
                let voter = self.graph.intern_voter(Voter::new(&self.universe, bank_index, group.behavior));
                let node = Node { group_index, restart_count: 0, voter, open_votes: 0, evidence: 0 };
                nodes.extend(std::iter::repeat_n(node, group.bank_count));
            }
            bank_index += group.bank_count;
        }
        State { formed: 0, nodes: nodes.into() }
    }

    fn list_successors(&mut self, state: &State) -> Successors {
        let mut successors = Vec::new();
        for index in
            (0..state.nodes.len()).filter(|&index| !state.nodes[..index].contains(&state.nodes[index]))
        {
            self.add_votes(state, index, &mut successors);
            self.add_restart(state, index, &mut successors);
            self.add_answers(state, index, &mut successors);
        }
        successors.iter_mut().for_each(|(_, next)| next.nodes.sort_unstable());
        successors
    }

    fn check_state(&mut self, state: &State, milestones: &mut Milestones) -> Result<(), Violation> {
        self.check_histories(state, milestones)?;
        state.nodes.iter().try_for_each(|node| self.check_node(state, node, milestones))
    }

    fn describe_action(&self, event: &Event) -> String {
        match event {
            Event::Votes { groups, subject_id, is_last } => {
                let suffix = if *is_last { ", and the certificate forms" } else { "" };
                format!(
                    "nodes of groups {groups:?} sign {}{suffix}",
                    self.universe.describe_subject(*subject_id)
                )
            }
            Event::Restart { group_index, disk } => {
                format!("a node of group {group_index} restarts with disk {disk:?}")
            }
            Event::Answers { group_index, epoch, claim } => {
                format!("a node of group {group_index} gets answers in epoch {epoch}, up to {claim:?}")
            }
        }
    }
}
