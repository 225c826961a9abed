//! The search, the rules that it composes, and the strategies that it has found.

use std::{fs, num::NonZero, path::Path};

use meridel_adversary::strategy::Strategy;
use meridel_sim::{Cluster, Evaluator, LoadOptions, LoadReport, Search, get_bank};
use meridel_types::Item;
use rayon::prelude::*;

const STRATEGY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../strategies");

fn build_options() -> LoadOptions {
    LoadOptions { voter_count: 5, batches_per_s: 50, duration_s: 1, drain_s: 5, ..LoadOptions::default() }
}

/// The leader follows `rule`. Returns its index too.
fn run_rule(rule: &str) -> (Cluster, LoadReport, usize) {
    let placement = r#"{"voter_percent":100,"first_offset":0,"stride":1,"excluded_percent":0}"#;
    let strategy: Strategy =
        serde_json::from_str(&format!(r#"{{"placement":{placement},"budget_mbit_s":10,"rules":[{rule}]}}"#))
            .unwrap();
    let mut cluster = build_options().build_cluster();
    cluster.start_and_warm_up().unwrap();
    let faulty_nodes = cluster.set_strategy(&strategy).unwrap();
    let report = cluster.run_load(&build_options(), |_, _| Ok(())).unwrap();
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    (cluster, report, faulty_nodes[0])
}

/// A rule whose messages honest nodes discard as invalid would hide an attack from the search.
#[test]
fn padded_and_synthesized_blocks_are_valid() {
    for rule in [
        r#"{"action":{"outgoing":{"kind":"proposal","filter":{"pad":{"bytes":2000}}}}}"#,
        r#"{"action":{"send":{"trigger":{"timer":{"interval_ms":50}},"message":{"proposal":{"bytes":2000}},"count":1}}}"#,
    ] {
        let (cluster, report, leader) = run_rule(rule);
        let mut proposal_bytes =
            report.nodes[leader].bytes_by_kind.iter().filter(|(kind, _)| kind.contains("Proposal"));
        assert!(proposal_bytes.any(|(_, byte_count)| *byte_count > 4 * 2000), "{report}");
        assert_eq!(
            [report.counters.get("invalid_blocks"), report.counters.get("peers_muted")],
            [None; 2],
            "{rule}"
        );
        assert_eq!(cluster.checker.get_membership().get_epoch(), 0, "{rule} yields a proof");
    }
}

#[test]
fn synthesized_batches_are_ordered() {
    for work in ["small_batches", "large_batch"] {
        let message = format!(r#"{{"forward":{{"work":"{work}","bytes":500,"is_overdue":false}}}}"#);
        let send =
            format!(r#"{{"trigger":{{"timer":{{"interval_ms":100}}}},"message":{message},"count":1}}"#);
        let (cluster, _, leader) =
            run_rule(&format!(r#"{{"peers":"own_replica","action":{{"send":{send}}}}}"#));
        let items = cluster.checker.get_entries().iter().map(|entry| entry.to_item());
        let faulty_count = items
            .filter(|item| matches!(item, Item::Batch(batch) if batch.debtor == get_bank(leader)))
            .count();
        assert!(faulty_count >= 5, "{faulty_count} batches for {work}");
    }
}

#[test]
fn the_search_finds_damage_and_does_not_depend_on_the_thread_count() {
    let evaluator = Evaluator::new(LoadOptions { batches_per_s: 20, drain_s: 1, ..build_options() }).unwrap();
    let run_search = |thread_count| {
        // Floods would take most of the time.
        let mut search = Search::new(
            &evaluator,
            1,
            ["send", "replay", "repeat", "pad", "claim", "route"].map(String::from).into(),
        );
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| (0..2).for_each(|_| search.run_generation(24)));
        Vec::from_iter(search.list_findings().into_iter().cloned())
    };
    let findings = run_search(1);
    assert_eq!(findings, run_search(3));
    assert!(findings.iter().all(|finding| finding.result.is_ok()), "{findings:?}");
    assert!(findings[0].result.as_ref().unwrap().p99_ratio > 1.2, "{findings:?}");
}

/// Each of the three faulty voters may cost a view. After that the cluster must be back at its usual latency.
#[test]
fn no_kept_strategy_does_lasting_damage() {
    const MAX_WAIT_US: u64 = 2_500_000;
    let (link_mbit_s, drain_s) = (Some(20), 3);
    let options = LoadOptions {
        voter_count: 13,
        link_mbit_s,
        batches_per_s: 40,
        duration_s: 6,
        drain_s,
        ..build_options()
    };
    let evaluator = Evaluator::new(options).unwrap();
    let paths = Vec::from_iter(fs::read_dir(STRATEGY_DIRECTORY).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty());
    paths.par_iter().for_each(|path| {
        let mut strategy = Strategy::read(path).unwrap();
        // A larger flood takes long to sign and to verify.
        strategy.budget_mbit_s = strategy.budget_mbit_s.min(NonZero::new(4).unwrap());
        let (impact, report) = evaluator.run_strategy(&strategy).unwrap();
        let last = report.seconds[5].submitted;
        assert!(
            report.total.unanswered_count == 0
                && report.total.latencies.max_us <= MAX_WAIT_US
                && last.receipt_count == last.submitted_count
                && last.latencies.p99_us <= 3 * evaluator.baseline.total.latencies.p99_us,
            "{}: {impact}\n{report}",
            path.display()
        );
    });
}

fn run_kept_strategy(name: &str, options: &LoadOptions) -> LoadReport {
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up().unwrap();
    let path = Path::new(STRATEGY_DIRECTORY).join(format!("{name}.json"));
    cluster.set_strategy(&Strategy::read(&path).unwrap()).unwrap();
    cluster.run_load(options, |_, _| Ok(())).unwrap()
}

#[test]
fn a_padding_leader_is_replaced_under_load() {
    let report = run_kept_strategy(
        "padding-leader",
        &LoadOptions { batches_per_s: 200, duration_s: 4, ..build_options() },
    );
    assert!(report.view_change_count > 0 && report.total.latencies.max_us < 2_000_000, "{report}");
    assert!(10 * report.total.receipt_count >= 9 * report.total.submitted_count, "{report}");
}

#[test]
fn voters_pull_the_blocks_of_silent_relays_and_keep_their_leader_at_peak_load() {
    let report = run_kept_strategy("silent-relays", &LoadOptions { duration_s: 2, ..LoadOptions::default() });
    assert!(report.view_change_count == 0 && report.counters["block_pulls"] > 0, "{report}");
    assert_eq!(
        report.seconds[1].submitted.receipt_count, report.seconds[1].submitted.submitted_count,
        "{report}"
    );
}
