//! Faulty leaders without lanes that make the timers of f correct voters expire early.

use meridel_adversary::strategy::{Strategy, build_strategy_interceptor};
use meridel_replica::VoteRouting;
use meridel_sim::{ClusterConfig, LoadOptions, MILLISECOND_US, SECOND_US, get_bank, get_secrets};
use serde_json::{Value, json};

use crate::support::*;

const VOTER_COUNT: usize = 49;
const FAULT_BOUND: usize = 16;

/// The leader commits nothing, and withholds its block and the certificate from `omitted_peers`.
fn build_strategy(omitted_peers: &Value) -> Strategy {
    let build_rule = |direction: &str, kind: &str, peers: &Value| {
        let filter = json!({"drop": {"percent": 100}});
        json!({"peers": peers, "action": {direction: {"kind": kind, "filter": filter}}})
    };
    let (all, outgoing) =
        (json!("all"), ["timeout", "complaint", "commit_vote", "sync_response", "pull_response"]);
    let mut rules = Vec::from_iter(outgoing.map(|kind| build_rule("outgoing", kind, &all)));
    rules.extend(["commit_vote", "handoff", "forward"].map(|kind| build_rule("incoming", kind, &all)));
    rules.extend(["proposal", "certificate"].map(|kind| build_rule("outgoing", kind, omitted_peers)));
    rules.push(json!({"action": {"outgoing": {"kind": "proposal", "filter": {"delay": {"delay_ms": 70}}}}}));
    let placement = json!({"voter_percent": 100, "first_offset": 0, "stride": 1, "excluded_percent": 0});
    serde_json::from_value(json!({"placement": placement, "budget_mbit_s": 10, "rules": rules})).unwrap()
}

/// See journal/bugs/omitted-voters-raise-backoff.md.
#[test]
#[should_panic(expected = "expected at most 3 s")]
fn known_issue_f_faulty_leaders_in_a_row_stop_a_large_ledger_for_many_seconds() {
    let options = LoadOptions {
        voter_count: VOTER_COUNT,
        vote_routing: Some(VoteRouting::Collector),
        site_count: 1,
        link_mbit_s: None,
        ..LoadOptions::default()
    };
    let config = ClusterConfig { fault_bound: FAULT_BOUND as u16, ..options.build_config() };
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up().unwrap();
    let (status, leaders) = (cluster.get_status(0), cluster.list_next_leaders());
    // Two groups of f of the 2f + 1 correct voters take turns.
    let groups = [json!({"honest": {"percent": 48}}), json!({"other_honest": {"percent": 52}})];
    let strategies = groups.each_ref().map(build_strategy);
    let coalition =
        strategies[0].placement.select_coalition(&cluster.genesis, status.epoch, status.view, status.leader);
    for (&node, strategy) in std::iter::zip(&leaders[..FAULT_BOUND], strategies.iter().cycle()) {
        assert!(coalition.voters.contains(&get_bank(node)));
        let secrets = get_secrets(node, 0, cluster.config.signature_scheme);
        let interceptor = build_strategy_interceptor(strategy, &coalition, &cluster.genesis, &secrets, 0);
        cluster.set_interceptor(node, interceptor);
    }
    let operation = cluster.submit_batch(leaders[FAULT_BOUND], "batch");
    while cluster.find_response(operation).is_none() {
        assert!(cluster.get_wait_us(operation) < 20 * SECOND_US, "the batch has no answer after 20 s");
        cluster.run_for(100 * MILLISECOND_US).unwrap();
    }
    let wait_us = cluster.get_wait_us(operation);
    assert!(wait_us <= 3 * SECOND_US, "the batch waits {wait_us} us, expected at most 3 s");
}
