//! The states of single voters, with their steps computed once.
//!
//! Certificates never vanish, so a step that nobody else observes can wait until just before the
//! voter's next observed one. The search therefore moves a voter only to reach a goal, and only to
//! the earliest states that do: it can still reach the later ones from there.

use std::{collections::BTreeMap, rc::Rc};

use foldhash::{HashMap, HashSet};
use meridel_consensus::Fence;

use super::{
    id_set::IdSet,
    universe::Universe,
    voter::{Step, Voter},
};
use crate::search::IndexSet;

pub type VoterId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Goal {
    Sign { subject_id: u16 },
    Answer { epoch_index: u16 },
    AskForAnswers,
}

/// What a voter can do while a given set of certificates exists.
#[derive(Default)]
pub struct Options {
    pub signable: IdSet,
    pub moves: Vec<(Goal, VoterId)>,
    pub can_repair: bool,
    pub can_fence_on_closing_state: bool,
}

#[derive(Default)]
pub struct VoterGraph {
    voters: IndexSet<Voter>,
    steps: Vec<Option<Vec<Step<VoterId>>>>,
    options: HashMap<(VoterId, IdSet), Rc<Options>>,
}

impl VoterGraph {
    pub fn intern_voter(&mut self, voter: Voter) -> VoterId {
        let (id, _) = self.voters.insert_full(voter);
        self.steps.resize_with(self.voters.len(), || None);
        id as VoterId
    }

    pub fn get_voter(&self, id: VoterId) -> &Voter {
        &self.voters[id as usize]
    }

    fn compute_steps(&mut self, universe: &Universe, id: VoterId) {
        if self.steps[id as usize].is_none() {
            let mut steps = Vec::new();
            for Step { inputs, output, target } in self.get_voter(id).list_steps(universe) {
                let is_unchanged = target == *self.get_voter(id);
                if !is_unchanged || output.is_some() {
                    steps.push(Step { inputs, output, target: self.intern_voter(target) });
                }
            }
            self.steps[id as usize] = Some(steps);
        }
    }

    fn list_enabled_steps(&self, id: VoterId, formed: &IdSet) -> impl Iterator<Item = &Step<VoterId>> {
        let steps = self.steps[id as usize].iter().flatten();
        steps.filter(|step| step.inputs.iter().flatten().all(|input| formed.contains((*input).into())))
    }

    pub fn find_options(&mut self, universe: &Universe, id: VoterId, formed: IdSet) -> Rc<Options> {
        if let Some(options) = self.options.get(&(id, formed)) {
            return Rc::clone(options);
        }
        let options = Rc::new(self.compute_options(universe, id, formed));
        self.options.insert((id, formed), Rc::clone(&options));
        options
    }

    fn compute_options(&mut self, universe: &Universe, start: VoterId, formed: IdSet) -> Options {
        let mut options = Options::default();
        let mut targets = BTreeMap::<Goal, Vec<VoterId>>::new();
        let mut reachable = IndexSet::from_iter([start]);
        let mut index = 0;
        while let Some(&id) = reachable.get_index(index) {
            index += 1;
            self.compute_steps(universe, id);
            let voter = self.get_voter(id);
            if voter.needs_answers() {
                targets.entry(Goal::AskForAnswers).or_default().push(id);
            }
            if voter.can_answer(voter.epoch_index) {
                targets.entry(Goal::Answer { epoch_index: voter.epoch_index as u16 }).or_default().push(id);
            }
            options.can_repair |=
                self.get_voter(start).signer.has_lost_data() && !voter.signer.has_lost_data();
            options.can_fence_on_closing_state |=
                matches!(voter.signer.get_fence(), Fence::Set { is_needed_again: true, .. });
            for step in self.list_enabled_steps(id, &formed) {
                reachable.insert(step.target);
                let Some(subject_id) = step.output else { continue };
                options.signable = options.signable.with(subject_id.into());
                if !formed.contains(subject_id.into()) {
                    targets.entry(Goal::Sign { subject_id }).or_default().push(step.target);
                }
            }
        }
        for (goal, ids) in targets {
            options.moves.extend(self.select_earliest(ids, &formed).into_iter().map(|id| (goal, id)));
        }
        options
    }

    /// Drops each of `ids` that an earlier one reaches.
    fn select_earliest(&self, mut ids: Vec<VoterId>, formed: &IdSet) -> Vec<VoterId> {
        let mut reached = HashSet::default();
        ids.retain(|&id| {
            let is_earliest = reached.insert(id);
            let mut stack = Vec::from_iter(is_earliest.then_some(id));
            while let Some(id) = stack.pop() {
                let targets = self.list_enabled_steps(id, formed).map(|step| step.target);
                stack.extend(targets.filter(|target| reached.insert(*target)));
            }
            is_earliest
        });
        ids
    }
}
