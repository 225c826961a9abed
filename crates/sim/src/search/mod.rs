//! A seeded search for the strategies of faulty members that cost honest banks most.
//!
//! It keeps the best strategy for each set of actions, after removing the rules that add nothing. So
//! one strong attack does not displace the others, and each result names its cause.

mod evaluation;

use std::collections::{BTreeMap, BTreeSet};

use meridel_adversary::strategy::Strategy;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rayon::prelude::*;

pub use self::evaluation::{Evaluator, Impact};
use crate::{Random, Violation};

/// A smaller difference in damage counts as noise.
const MIN_DAMAGE_GAIN: f64 = 0.15;

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub strategy: Strategy,
    pub result: Result<Impact, Violation>,
    /// The number of evaluations in the search when the generation that found it ended.
    pub evaluation_count: u64,
}

impl Finding {
    pub fn compute_damage(&self) -> f64 {
        self.result.as_ref().map_or(f64::INFINITY, Impact::compute_damage)
    }

    /// Orders the more damaging finding first.
    fn compare_damage(first: &&Self, second: &&Self) -> std::cmp::Ordering {
        second.compute_damage().total_cmp(&first.compute_damage())
    }
}

/// Equal arguments and calls give equal findings, on any number of threads.
pub struct Search<'a> {
    evaluator: &'a Evaluator,
    random: Random,
    /// No candidate has an action whose name contains one of these.
    omitted_actions: Vec<String>,
    findings: BTreeMap<BTreeSet<String>, Finding>,
    pub evaluation_count: u64,
}

impl<'a> Search<'a> {
    pub fn new(evaluator: &'a Evaluator, seed: u64, omitted_actions: Vec<String>) -> Self {
        let random = Random::seed_from_u64(seed);
        Self { evaluator, random, omitted_actions, findings: BTreeMap::new(), evaluation_count: 0 }
    }

    /// Returns the findings, the most damaging first.
    pub fn list_findings(&self) -> Vec<&Finding> {
        let mut findings = Vec::from_iter(self.findings.values());
        findings.sort_by(Finding::compare_damage);
        findings
    }

    /// Evaluates known strategies, so that the search continues from them.
    pub fn add_strategies(&mut self, strategies: Vec<Strategy>) {
        self.evaluate_candidates(strategies.into_iter().map(|strategy| (strategy, 0.0)).collect());
    }

    /// Draws `candidate_count` strategies from the findings so far, and evaluates them in parallel.
    pub fn run_generation(&mut self, candidate_count: usize) {
        let mut random = Random::seed_from_u64(self.random.random());
        let candidates = (0..candidate_count).map(|_| self.draw_candidate(&mut random)).collect();
        self.evaluate_candidates(candidates);
    }

    /// Draws an action first, so that a weak attack gets as much search time as a strong one.
    fn choose_parent(&self, random: &mut Random) -> Option<&Finding> {
        let parents = Vec::from_iter(self.findings.iter().filter(|(_, finding)| finding.result.is_ok()));
        let all_names = BTreeSet::from_iter(parents.iter().flat_map(|(names, _)| *names));
        loop {
            let name = *all_names.iter().choose(random)?;
            let findings =
                parents.iter().filter(|(names, _)| names.contains(name)).map(|(_, finding)| *finding);
            let parent = findings.sample(random, 3).into_iter().min_by(Finding::compare_damage)?;
            // A flood takes many times longer to simulate, so it is drawn less often.
            if random.random::<f64>() * parent.result.as_ref().ok()?.processor_ratio <= 1.0 {
                return Some(parent);
            }
        }
    }

    /// Returns a strategy, and the damage of its parent.
    fn draw_candidate(&self, random: &mut Random) -> (Strategy, f64) {
        let (mut strategy, mut parent_damage) = (Strategy::generate(random), 0.0);
        if random.random_ratio(3, 4)
            && let (Some(parent), Some(partner)) = (self.choose_parent(random), self.choose_parent(random))
        {
            (strategy, parent_damage) = (parent.strategy.clone(), parent.compute_damage());
            strategy.mutate(&partner.strategy, random);
        }
        strategy
            .rules
            .retain(|rule| !self.omitted_actions.iter().any(|name| rule.action.get_name().contains(name)));
        (strategy, parent_damage)
    }

    fn evaluate_candidates(&mut self, candidates: Vec<(Strategy, f64)>) {
        let refine = |(strategy, parent_damage)| self.refine_candidate(strategy, parent_damage);
        let results: Vec<_> = candidates.into_par_iter().with_max_len(1).map(refine).collect();
        self.evaluation_count += results.iter().map(|(_, evaluation_count)| evaluation_count).sum::<u64>();
        for finding in results.into_iter().filter_map(|(finding, _)| finding) {
            if self.find_best_damage(&finding.strategy).is_none_or(|best| finding.compute_damage() > best) {
                let finding = Finding { evaluation_count: self.evaluation_count, ..finding };
                self.findings.insert(finding.strategy.list_action_names(), finding);
            }
        }
    }

    fn find_best_damage(&self, strategy: &Strategy) -> Option<f64> {
        self.findings.get(&strategy.list_action_names()).map(Finding::compute_damage)
    }

    /// Returns the candidate without its needless rules if it improves on what is known, and the
    /// number of evaluations.
    fn refine_candidate(&self, strategy: Strategy, parent_damage: f64) -> (Option<Finding>, u64) {
        let mut evaluation_count = 0;
        let mut evaluate = |strategy: Strategy| {
            evaluation_count += 1;
            let result = self.evaluator.run_strategy(&strategy).map(|(impact, _)| impact);
            Finding { strategy, result, evaluation_count: 0 }
        };
        let mut finding = evaluate(strategy);
        let damage = finding.compute_damage();
        if damage <= self.find_best_damage(&finding.strategy).unwrap_or(parent_damage + MIN_DAMAGE_GAIN) {
            return (None, 1);
        }
        for index in (0..finding.strategy.rules.len()).rev() {
            let mut strategy = finding.strategy.clone();
            strategy.rules.remove(index);
            let smaller = (!strategy.rules.is_empty()).then(|| evaluate(strategy));
            finding = smaller
                .filter(|smaller| smaller.compute_damage() >= damage - MIN_DAMAGE_GAIN)
                .unwrap_or(finding);
        }
        (Some(finding), evaluation_count)
    }
}
