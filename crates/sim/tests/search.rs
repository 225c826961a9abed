//! The search, and the rules that it composes.

use meridel_adversary::strategy::Strategy;
use meridel_sim::{Cluster, Evaluator, LoadOptions, LoadReport, Search, get_bank};
use meridel_types::Item;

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
