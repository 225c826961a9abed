//! A breadth-first search of all reachable states, so that a counterexample is a shortest one.

use std::{collections::BTreeSet, hash::Hash};

pub(crate) type IndexSet<T> = indexmap::IndexSet<T, foldhash::fast::FixedState>;

/// The observed harm, which starts with the name of the broken property.
pub(crate) type Violation = String;

/// The names of the situations that a search has reached.
pub(crate) type Milestones = BTreeSet<&'static str>;

pub(crate) trait Model {
    type State: Clone + Eq + Hash;
    type Action;

    fn build_initial_state(&mut self) -> Self::State;
    fn list_successors(&mut self, state: &Self::State) -> Vec<(Self::Action, Self::State)>;
    fn check_state(&mut self, state: &Self::State, milestones: &mut Milestones) -> Result<(), Violation>;
    fn describe_action(&self, action: &Self::Action) -> String;
}

#[derive(Debug)]
pub struct Report {
    pub state_count: usize,
    pub transition_count: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("violation: {violation}\n  {}", trace.join("\n  "))]
    Violation { violation: String, trace: Vec<String> },
    /// A model in which nothing happens would be safe for the wrong reason.
    #[error("never reached: {}", .0.join(", "))]
    Unreached(Vec<&'static str>),
}

pub(crate) fn explore_states<M: Model>(mut model: M, required: &[&'static str]) -> Result<Report, Failure> {
    let mut states = IndexSet::from_iter([model.build_initial_state()]);
    let (mut parents, mut milestones, mut transition_count) = (vec![0], Milestones::new(), 0);
    let mut index = 0;
    while let Some(state) = states.get_index(index).cloned() {
        if let Err(violation) = model.check_state(&state, &mut milestones) {
            return Err(Failure::Violation {
                violation,
                trace: build_trace(&mut model, &states, &parents, index),
            });
        }
        for (_, successor) in model.list_successors(&state) {
            transition_count += 1;
            if states.insert(successor) {
                parents.push(index);
            }
        }
        index += 1;
    }
    let unreached: Vec<_> = required.iter().copied().filter(|name| !milestones.contains(name)).collect();
    if !unreached.is_empty() {
        return Err(Failure::Unreached(unreached));
    }
    Ok(Report { state_count: states.len(), transition_count })
}

fn build_trace<M: Model>(
    model: &mut M,
    states: &IndexSet<M::State>,
    parents: &[usize],
    mut index: usize,
) -> Vec<String> {
    let mut trace = Vec::new();
    while index != 0 {
        let successors = model.list_successors(&states[parents[index]]);
        let step = successors.iter().find(|(_, successor)| *successor == states[index]);
        trace.push(model.describe_action(&step.expect("the model is deterministic").0));
        index = parents[index];
    }
    trace.reverse();
    trace
}
