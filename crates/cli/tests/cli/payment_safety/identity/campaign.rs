//! Runs several scripts on one cluster, checks each, and shrinks one that fails.

use std::{fmt, thread};

use super::{
    answers::check_answers,
    cluster::{Cluster, ClusterEvent},
    debtor::Debtor,
    history::History,
    model::{Model, Rule, Violation},
    operation::Step,
    runner::Runner,
    script::Script,
};

/// The number of scripts that one round of shrinking tries.
const CANDIDATE_COUNT: usize = 16;

pub struct Run {
    pub script: Script,
    pub steps: Vec<Step>,
    pub history: History,
    pub violations: Vec<Violation>,
}

/// Each script has a debtor of its own, and all run at the same time.
pub fn run_scripts(events: &[ClusterEvent], scripts: &[Script]) -> Vec<Run> {
    let mut cluster = Cluster::start();
    let mut runners: Vec<Runner> = thread::scope(|scope| {
        let cluster = &cluster;
        let threads = Vec::from_iter(
            (0..scripts.len()).map(|index| scope.spawn(move || Debtor::register(cluster, index))),
        );
        threads.into_iter().map(|thread| Runner::new(thread.join().unwrap())).collect()
    });
    // What an old program has done wrongly is no violation, but its withdrawals must hold after the upgrade.
    let mut upgrade_position = 0;
    for (phase_index, &event) in events.iter().enumerate() {
        if matches!(event, ClusterEvent::AdvanceDays(_)) || cluster.runs_old_program() {
            runners.iter_mut().for_each(|runner| runner.debtor.kill_gateway());
        }
        cluster.apply_event(event);
        thread::scope(|scope| {
            for (runner, script) in std::iter::zip(&mut runners, scripts) {
                scope.spawn(|| runner.run_phase(&cluster, &script[phase_index]));
            }
        });
        if cluster.runs_old_program() {
            upgrade_position = cluster.read_ledger().size + 1;
        }
    }
    runners.iter_mut().for_each(|runner| runner.debtor.kill_gateway());
    cluster.audit_history();
    let entries = cluster.read_entries();
    let check_run = |Runner { debtor, steps, script, .. }| {
        let history = History::new(&entries, debtor.bank);
        let model = Model::new(&steps, &history, upgrade_position);
        let mut violations = [model.check_batches(), check_answers(&model)].concat();
        violations.retain(|violation| violation.position >= upgrade_position);
        Run { script, steps, history, violations }
    };
    runners.into_iter().map(check_run).collect()
}

fn count_operations(script: &Script) -> usize {
    script.iter().map(Vec::len).sum()
}

/// Returns `script` without the operations whose index, counted through all phases, `is_removed`.
fn remove_operations(script: &Script, is_removed: impl Fn(usize) -> bool) -> Script {
    let (mut script, mut indexes) = (script.clone(), 0..);
    script.iter_mut().for_each(|operations| operations.retain(|_| !is_removed(indexes.next().unwrap())));
    script
}

/// Removes chunks of operations while `rule` is still violated, until no single operation can be removed.
pub fn shrink_run(events: &[ClusterEvent], mut run: Run, rule: Rule) -> Run {
    let has_violation = |run: &Run| run.violations.iter().any(|violation| violation.rule == rule);
    loop {
        let operation_count = count_operations(&run.script);
        let chunk_length = operation_count.div_ceil(CANDIDATE_COUNT);
        let mut best_run = None;
        for chunk_length in [chunk_length, 1].into_iter().take(1 + usize::from(chunk_length > 1)) {
            let remove_chunks = |chunks: &[usize]| {
                remove_operations(&run.script, |index| chunks.contains(&(index / chunk_length)))
            };
            let candidates = Vec::from_iter(
                (0..operation_count.div_ceil(chunk_length)).map(|chunk| remove_chunks(&[chunk])),
            );
            let runs =
                candidates.chunks(2 * CANDIDATE_COUNT).flat_map(|scripts| run_scripts(events, scripts));
            let (chunks, mut runs): (Vec<usize>, Vec<Run>) =
                runs.enumerate().filter(|(_, run)| has_violation(run)).unzip();
            // Chunks that can each be removed can often be removed together.
            let candidates = Vec::from_iter((2..=chunks.len()).map(|count| remove_chunks(&chunks[..count])));
            if !candidates.is_empty() {
                runs.extend(run_scripts(events, &candidates).into_iter().filter(has_violation));
            }
            best_run = runs.into_iter().min_by_key(|run| count_operations(&run.script));
            if best_run.is_some() {
                break;
            }
        }
        let Some(best_run) = best_run else { return run };
        run = best_run;
    }
}

impl fmt::Display for Run {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.steps
            .iter()
            .enumerate()
            .try_for_each(|(index, step)| writeln!(formatter, "step {index}: {step}"))?;
        self.history.batches.iter().try_for_each(|batch| writeln!(formatter, "{batch}"))?;
        let mut violations = self.violations.iter();
        violations.try_for_each(|Violation { rule, description, .. }| {
            writeln!(formatter, "{rule:?}: {description}")
        })
    }
}
