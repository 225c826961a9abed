//! Repeats, corrects, withdraws and cancels payments, legs and returns through random clients and faults, and
//! checks the history against a model of the documents. See docs/guarantees.md#long-campaigns.
//!
//! A seed fixes the operations, but not the timing of the processes. `MERIDEL_TEST_PROGRAM` selects another `meridel`,
//! and `MERIDEL_TEST_OLD_PROGRAM` an earlier release that runs the first phase.

mod answers;
mod campaign;
mod cluster;
mod debtor;
mod history;
mod instruction;
mod liveness;
mod model;
mod operation;
mod relay;
mod requests;
mod runner;
mod script;
mod stops;

use std::{collections::BTreeMap, env, ops::Range};

use campaign::{Run, run_scripts, shrink_run};
use operation::Response;
use script::{SEEDS_PER_CLUSTER, generate_script, list_events};

/// Counts the answers by kind, and the ordered transfers by outcome.
fn count_results(run: &Run, counts: &mut BTreeMap<String, usize>) {
    let get_name = |text: String| text.split([' ', '{']).next().unwrap().replace('"', "");
    let responses = run.steps.iter().flat_map(|step| match &step.response {
        Response::Report(report) => {
            report.answers.iter().map(|answer| get_name(format!("{answer:?}"))).collect()
        }
        response => vec![format!("{response:?}").split([' ', '(']).next().unwrap().to_string()],
    });
    let rows = run.history.batches.iter().flat_map(|batch| &batch.rows);
    for name in responses.chain(rows.map(|row| format!("ledger:{:?}", row.outcome))) {
        *counts.entry(name).or_default() += 1;
    }
}

/// Panics if a seed has a violation, after it has printed that seed's history.
fn check_seeds(seeds: Range<u64>) -> BTreeMap<String, usize> {
    let (mut counts, mut failed_seeds) = (BTreeMap::new(), Vec::new());
    for seeds in
        Vec::from_iter(seeds).chunk_by(|left, right| left / SEEDS_PER_CLUSTER == right / SEEDS_PER_CLUSTER)
    {
        let scripts = Vec::from_iter(seeds.iter().map(|&seed| generate_script(seed)));
        for (seed, run) in std::iter::zip(seeds, run_scripts(list_events(seeds[0]), &scripts)) {
            count_results(&run, &mut counts);
            if !run.violations.is_empty() {
                println!("seed {seed} fails, with the events {:?}:\n{run}", list_events(*seed));
                failed_seeds.push(*seed);
            }
        }
        println!("seeds {} to {} have run", seeds[0], seeds[seeds.len() - 1]);
    }
    println!("results: {counts:?}");
    assert_eq!(failed_seeds, [0; 0], "these seeds have violations");
    counts
}

fn check_cluster(cluster_index: u64) {
    let counts = check_seeds(cluster_index * SEEDS_PER_CLUSTER..(cluster_index + 1) * SEEDS_PER_CLUSTER);
    for name in ["Withdrawn", "Rejected(withdrawn)", "Duplicate", "ledger:Cancelled", "ledger:Settled"] {
        assert!(counts.contains_key(name), "the run is too weak: no result is {name}");
    }
}

#[test]
fn payments_follow_the_model_across_days() {
    check_cluster(0);
}

#[test]
fn payments_follow_the_model_across_a_time_reset() {
    check_cluster(1);
}

#[test]
#[ignore = "takes about half a minute for each 16 seeds"]
fn payments_follow_the_model_in_many_seeds() {
    let seeds = env::var("MERIDEL_TEST_SEEDS").unwrap_or("0..2000".into());
    let (first, end) = seeds.split_once("..").expect("MERIDEL_TEST_SEEDS must be FIRST..END");
    check_seeds(first.parse().unwrap()..end.parse().unwrap());
}

#[test]
#[ignore = "needs MERIDEL_TEST_SEED, and takes minutes if that seed fails"]
fn replay_one_seed() {
    let seed = env::var("MERIDEL_TEST_SEED")
        .map_or(0, |text| text.parse().expect("MERIDEL_TEST_SEED must be a number"));
    // Several copies have several timings.
    let (events, scripts) = (list_events(seed), vec![generate_script(seed); 4]);
    let run = run_scripts(events, &scripts).into_iter().max_by_key(|run| run.violations.len()).unwrap();
    println!("seed {seed}, with the events {events:?}:\n{run}");
    if let Some(rule) = run.violations.first().map(|violation| violation.rule) {
        panic!("the minimal history is:\n{}", shrink_run(events, run, rule));
    }
}
