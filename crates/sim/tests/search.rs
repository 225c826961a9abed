//! The search, the rules that it composes, and the strategies that it has found.

use std::{
    fs,
    num::NonZero,
    ops::Range,
    path::{Path, PathBuf},
};

use meridel_adversary::{Behavior, strategy::Strategy};
use meridel_replica::{Message, VoteRouting};
use meridel_sim::{
    Capacity, Cluster, Evaluator, LoadOptions, LoadReport, Mark, RuleAction, SECOND_US, Search, get_bank,
};
use meridel_types::Item;
use rayon::prelude::*;

const STRATEGY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../strategies");

fn build_options() -> LoadOptions {
    LoadOptions { voter_count: 5, batches_per_s: 50, duration_s: 1, drain_s: 5, ..LoadOptions::default() }
}

/// The voter `first_offset` views after the leader follows `rule`. Returns its index too.
fn run_rule(first_offset: u8, rule: &str) -> (Cluster, LoadReport, usize) {
    let placement =
        format!(r#"{{"voter_percent":100,"first_offset":{first_offset},"stride":1,"excluded_percent":0}}"#);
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

fn count_batches(cluster: &Cluster, debtors: &[usize]) -> usize {
    let debtors = Vec::from_iter(debtors.iter().map(|&node| get_bank(node)));
    let items = cluster.checker.get_entries().iter().filter_map(|entry| entry.to_item());
    items.filter(|item| matches!(item, Item::Batch(batch) if debtors.contains(&batch.debtor))).count()
}

/// A rule whose messages honest nodes discard as invalid would hide an attack from the search.
#[test]
fn padded_and_synthesized_blocks_are_valid() {
    for rule in [
        r#"{"action":{"outgoing":{"kind":"proposal","filter":{"pad":{"bytes":2000}}}}}"#,
        r#"{"action":{"send":{"trigger":{"timer":{"interval_ms":50}},"message":{"proposal":{"bytes":2000}},"count":1}}}"#,
    ] {
        let (cluster, report, leader) = run_rule(0, rule);
        let mut proposal_bytes = report.nodes[leader]
            .bytes_by_kind
            .iter()
            .filter(|(kind, _)| *kind == "Proposal" || *kind == "Cut");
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
    let (lane, handoff) = (r#""lane_data":{"is_restart":false,"#, r#""handoff":{"#);
    let cases = [
        ("own_replica", handoff, "small_batches", 500),
        ("all", handoff, "large_batch", 10_000),
        ("all", lane, "small_batches", 500),
        // A large batch needs a quorum, which here has the owner's acknowledgment in it.
        ("quorum", lane, "large_batch", 10_000),
    ];
    for (peers, template, work, bytes) in cases {
        let message = format!(r#"{{{template}"work":"{work}","bytes":{bytes}}}}}"#);
        let send =
            format!(r#"{{"trigger":{{"timer":{{"interval_ms":100}}}},"message":{message},"count":1}}"#);
        let (cluster, _, faulty_node) =
            run_rule(1, &format!(r#"{{"peers":"{peers}","action":{{"send":{send}}}}}"#));
        let faulty_count = count_batches(&cluster, &[faulty_node]);
        assert!(faulty_count >= 5, "{faulty_count} batches for {message} to {peers}");
    }
}

#[test]
fn the_search_finds_damage_and_does_not_depend_on_the_thread_count() {
    let evaluator = Evaluator::new(LoadOptions { batches_per_s: 20, drain_s: 1, ..build_options() }).unwrap();
    let run_search = |thread_count| {
        // Floods would take most of the time.
        let mut search =
            Search::new(&evaluator, 1, ["send", "replay", "repeat", "pad", "claim"].map(String::from).into());
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| (0..2).for_each(|_| search.run_generation(24)));
        Vec::from_iter(search.list_findings().into_iter().cloned())
    };
    let findings = run_search(1);
    assert_eq!(findings, run_search(3));
    assert!(findings.iter().all(|finding| finding.result.is_ok()), "{findings:?}");
    assert!(findings[0].result.as_ref().unwrap().p99_ratio > 1.2, "{findings:?}");
}

/// A large flood takes long to sign and to verify.
fn read_strategy(path: &Path, max_budget_mbit_s: u16) -> Strategy {
    let strategy = Strategy::read(path).unwrap();
    Strategy {
        budget_mbit_s: strategy.budget_mbit_s.min(NonZero::new(max_budget_mbit_s).unwrap()),
        ..strategy
    }
}

#[derive(Clone, Copy)]
struct DamageCheck {
    vote_routing: Option<VoteRouting>,
    seed: u64,
    max_wait_us: u64,
    /// The greatest ratio of the last second's p99 to the fault-free one.
    max_p99_ratio: u64,
}

const WITH_LANES: DamageCheck =
    DamageCheck { vote_routing: None, seed: 0, max_wait_us: 2_500_000, max_p99_ratio: 3 };
const WITHOUT_LANES: DamageCheck = DamageCheck { vote_routing: Some(VoteRouting::Relays), ..WITH_LANES };
const PADDING_LEADER: &str = "padding-leader";

#[test]
fn no_kept_strategy_does_lasting_damage() {
    let damage = describe_damage(WITH_LANES, |_| true);
    assert!(damage.is_empty(), "{damage}");
}

#[test]
fn no_kept_strategy_does_lasting_damage_without_lanes() {
    let damage = describe_damage(WITHOUT_LANES, |_| true);
    assert!(damage.is_empty(), "{damage}");
}

fn build_relayed_options(seed: u64) -> LoadOptions {
    LoadOptions {
        vote_routing: Some(VoteRouting::Relays),
        duration_s: 6,
        seed,
        ..build_wide_area_options(20, 40)
    }
}

/// The limit is that of `describe_damage`, and must hold for every seed: on some, a burst of one bank gets the
/// faulty leaders replaced by chance. See journal/bugs/throttling-leader.md.
fn check_throttling_leaders(strategy: &Strategy, seeds: Range<u64>) {
    let reports = seeds.into_par_iter().map(|seed| {
        let evaluator = Evaluator::new(build_relayed_options(seed)).unwrap();
        let (_, report) = evaluator.run_strategy(strategy).unwrap();
        assert!(
            report.total.latencies.max_us < 3 * SECOND_US,
            "a batch waits 3 s with seed {seed}: {report}"
        );
        (seed, report, WITHOUT_LANES.max_p99_ratio * evaluator.baseline.total.latencies.p99_us)
    });
    for (seed, report, max_p99_us) in reports.collect::<Vec<_>>() {
        assert!(
            report.seconds[5].submitted.latencies.p99_us <= max_p99_us,
            "the leader more than triples p99 with seed {seed}: {report}"
        );
    }
}

fn read_kept_strategy(name: &str, max_budget_mbit_s: u16) -> Strategy {
    read_strategy(&Path::new(STRATEGY_DIRECTORY).join(format!("{name}.json")), max_budget_mbit_s)
}

#[test]
fn a_leader_that_throttles_a_few_banks_is_replaced_without_lanes() {
    check_throttling_leaders(&read_kept_strategy("throttled-handoffs", 4), 0..12);
}

#[test]
#[should_panic(expected = "more than triples p99")]
fn known_issue_a_leader_throttles_a_few_banks_behind_full_blocks() {
    let mut strategy = read_kept_strategy("throttled-handoffs", 4);
    let send = r#"{"trigger":{"timer":{"interval_ms":10}},"message":{"handoff":{"work":"large_batch","bytes":4200}},"count":1}"#;
    let rule = format!(r#"{{"condition":"following","peers":"leader","action":{{"send":{send}}}}}"#);
    strategy.rules.push(serde_json::from_str(&rule).unwrap());
    check_throttling_leaders(&strategy, 0..4);
}

/// Its batches wait as long as throttled ones, and the blocks are as small.
#[test]
fn a_bank_with_a_slow_uplink_does_not_replace_a_correct_leader_without_lanes() {
    [150, 250, 400].into_par_iter().for_each(|batches_per_s| {
        let options = LoadOptions { skew: 4.0, batches_per_s, duration_s: 4, ..build_relayed_options(0) };
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up().unwrap();
        cluster.set_capacity(0, Capacity { uplink_mbit_s: Some(1), ..Capacity::new(Some(20)) });
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        assert_eq!(report.view_change_count, 0, "{batches_per_s} batches/s: {report}");
    });
}

#[test]
fn a_long_block_interval_does_not_replace_a_correct_leader_without_lanes() {
    let options = LoadOptions {
        voter_count: 7,
        site_count: 1,
        batches_per_s: 80,
        transfer_count: 1,
        skew: 0.0,
        ..build_relayed_options(0)
    };
    [(150_000, None), (150_000, Some(1)), (100_000, None)].into_par_iter().for_each(
        |(interval_us, window)| {
            let mut config = options.build_config();
            config.max_sync_latency_us = 0;
            (config.settings.block_interval_us, config.settings.window) = (Some(interval_us), window);
            let report = options.build_cluster_from(config).run_load(&options, |_, _| Ok(())).unwrap();
            assert_eq!(report.view_change_count, 0, "an interval of {interval_us} us: {report}");
        },
    );
}

#[test]
fn a_padding_leader_is_replaced_without_lanes() {
    let options = build_relayed_options(0);
    let (report, _) = run_kept_strategy(PADDING_LEADER, 4, &options);
    assert_eq!(report.view_change_count, 3, "{report}");
    for copy_count in [2, 4] {
        let mut strategy = read_kept_strategy(PADDING_LEADER, u16::MAX);
        let padding_rule = strategy.rules[1];
        strategy.rules.extend(std::iter::repeat_n(padding_rule, copy_count - 1));
        strategy.budget_mbit_s = NonZero::new(20).unwrap();
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up().unwrap();
        cluster.set_strategy(&strategy).unwrap();
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        assert_eq!(report.view_change_count, 3, "{copy_count} times the padding: {report}");
    }
}

#[test]
fn the_batches_of_a_dominant_follower_are_no_padding_without_lanes() {
    let options = LoadOptions {
        vote_routing: Some(VoteRouting::Relays),
        skew: 4.0,
        duration_s: 4,
        ..build_wide_area_options(50, 2_000)
    };
    let report = meridel_sim::run_load(&options).unwrap();
    assert_eq!((report.view_change_count, report.total.unanswered_count), (0, 0), "{report}");
}

#[test]
fn a_padding_leader_does_not_triple_the_latency_without_lanes() {
    for seed in 0..12 {
        let damage = describe_damage(DamageCheck { seed, ..WITHOUT_LANES }, |name| name == PADDING_LEADER);
        assert!(damage.is_empty(), "a padding leader more than triples p99: {damage}");
    }
}

/// Returns the reports of the selected strategies that do lasting damage. Each of the three faulty voters may
/// cost a view. After that the cluster must be back at its usual latency.
fn describe_damage(
    DamageCheck { vote_routing, seed, max_wait_us, max_p99_ratio }: DamageCheck,
    is_selected: impl Fn(&str) -> bool,
) -> String {
    let (link_mbit_s, drain_s) = (Some(20), 3);
    let options = LoadOptions {
        voter_count: 13,
        vote_routing,
        seed,
        link_mbit_s,
        batches_per_s: 40,
        duration_s: 6,
        drain_s,
        ..build_options()
    };
    let evaluator = Evaluator::new(options).unwrap();
    let mut paths =
        Vec::from_iter(fs::read_dir(STRATEGY_DIRECTORY).unwrap().map(|entry| entry.unwrap().path()));
    paths.retain(|path| is_selected(path.file_stem().unwrap().to_str().unwrap()));
    assert!(!paths.is_empty());
    let find_damage = |path: &PathBuf| {
        let (impact, report) = evaluator.run_strategy(&read_strategy(path, 4)).unwrap();
        let last = report.seconds[5].submitted;
        let is_harmless = report.total.unanswered_count == 0
            && report.total.latencies.max_us <= max_wait_us
            && last.receipt_count == last.submitted_count
            && last.latencies.p99_us <= max_p99_ratio * evaluator.baseline.total.latencies.p99_us;
        (!is_harmless).then(|| format!("{}: {impact}\n{report}", path.display()))
    };
    paths.par_iter().filter_map(find_damage).collect()
}

/// Also returns the number of committed batches of the faulty banks.
fn run_kept_strategy(name: &str, max_budget_mbit_s: u16, options: &LoadOptions) -> (LoadReport, usize) {
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up().unwrap();
    let faulty_nodes = cluster.set_strategy(&read_kept_strategy(name, max_budget_mbit_s)).unwrap();
    (cluster.run_load(options, |_, _| Ok(())).unwrap(), count_batches(&cluster, &faulty_nodes))
}

#[test]
fn a_padding_leader_is_replaced_under_load() {
    let (report, _) = run_kept_strategy(
        "padding-leader",
        u16::MAX,
        &LoadOptions { batches_per_s: 200, duration_s: 4, ..build_options() },
    );
    assert!(report.view_change_count > 0 && report.total.latencies.max_us < 2_000_000, "{report}");
    assert!(10 * report.total.receipt_count >= 9 * report.total.submitted_count, "{report}");
}

/// Three of the 13 voters are faulty.
fn build_wide_area_options(link_mbit_s: u64, batches_per_s: u64) -> LoadOptions {
    let link_mbit_s = Some(link_mbit_s);
    LoadOptions { voter_count: 13, link_mbit_s, batches_per_s, duration_s: 2, ..build_options() }
}

#[test]
fn only_faulty_leaders_are_replaced_and_all_but_the_first_quickly() {
    for (link_mbit_s, max_wait_us) in [(100, 720_000), (5, 1_000_000)] {
        let (report, _) = run_kept_strategy("silent-leaders", 4, &build_wide_area_options(link_mbit_s, 300));
        assert_eq!(report.view_change_count, 3, "{report}");
        assert!(report.total.latencies.max_us < max_wait_us, "{report}");
    }
}

#[test]
fn voters_that_get_false_cuts_keep_up() {
    let (report, _) = run_kept_strategy("truncated-cuts", 4, &build_wide_area_options(100, 500));
    assert!(report.counters["block_pulls"] > 100 && report.total.latencies.max_us < 250_000, "{report}");
}

#[test]
fn voters_that_owners_omit_keep_up() {
    let (report, _) = run_kept_strategy("withheld-ranges", 30, &build_wide_area_options(100, 500));
    assert!(
        report.counters["range_pulls"] > 100 && !report.counters.contains_key("synced_pages"),
        "{report}"
    );
    assert_eq!((report.total.receipt_count, report.view_change_count), (report.total.submitted_count, 0));
}

#[test]
fn a_leader_cannot_let_commits_fall_ever_further_behind() {
    let options =
        LoadOptions { link_mbit_s: Some(30), batches_per_s: 200, duration_s: 4, seed: 5, ..build_options() };
    let (report, _) = run_kept_strategy("throttled-commit-votes", u16::MAX, &options);
    assert!(report.view_change_count == 1 && report.total.latencies.max_us < 700_000, "{report}");
}

#[test]
fn a_forking_leader_builds_its_own_certificate_from_votes() {
    let mut cluster = build_options().build_cluster();
    cluster.start_and_warm_up().unwrap();
    let leader = (0..5).find(|&node| get_bank(node) == cluster.find_status(0).unwrap().leader).unwrap();
    cluster.set_behavior((leader + 1) % 5, Behavior::ForkingLeader);
    cluster.run_load(&build_options(), |_, _| Ok(())).unwrap();
    cluster.crash_node(leader);
    cluster.run_for(SECOND_US).unwrap();
    assert!(cluster.checker.coverage.get_count(Mark::UnjustifiedProposal) > 0);
}

/// A strategy that honest nodes never notice would prove nothing.
#[test]
fn strategies_against_lanes_reach_honest_nodes() {
    let options = LoadOptions { voter_count: 9, batches_per_s: 100, drain_s: 1, ..build_options() };
    let baseline = meridel_sim::run_load(&options).unwrap();
    let cases = [
        ("withheld-ranges", "range_pulls"),
        ("lanes-to-leader", "range_pulls"),
        ("two-lane-versions", "range_pulls"),
        ("false-cut-ranges", "range_pulls"),
        ("truncated-cuts", "mismatched_cuts"),
        ("duplicate-lanes", "skipped_batches"),
        ("orphan-lanes", "skipped_batches"),
        ("forged-lanes", "invalid_lane_data"),
    ];
    cases.par_iter().for_each(|(name, counter)| {
        let (report, _) = run_kept_strategy(name, 4, &options);
        assert!(
            report.counters.get(*counter) > baseline.counters.get(*counter),
            "{counter} of {name}: {report}"
        );
    });
    ["ignored-credit", "large-lane-flood", "small-batch-flood", "handoff-flood"].par_iter().for_each(
        |name| {
            let (report, faulty_count) = run_kept_strategy(name, 4, &options);
            assert!(faulty_count > 0, "no batch of {name} commits: {report}");
        },
    );
}

/// An honest source usually answers first, so its responses are lost here.
#[test]
fn false_pull_responses_reach_honest_nodes() {
    let strategy = read_strategy(&Path::new(STRATEGY_DIRECTORY).join("false-pull-responses.json"), 4);
    (0..8).into_par_iter().for_each(|seed| {
        let options = LoadOptions { voter_count: 9, batches_per_s: 100, drain_s: 1, seed, ..build_options() };
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up().unwrap();
        let faulty_nodes = cluster.set_strategy(&strategy).unwrap();
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            matches!(envelope.message, Message::PullResponse(_)) && !faulty_nodes.contains(&envelope.sender)
        });
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        assert!(report.counters.contains_key("mismatched_cuts"), "seed {seed}: {report}");
    });
}

/// See journal/bugs/faulty-leaders-without-lanes.md.
#[test]
fn the_leader_avoids_silent_relays_and_keeps_its_view_at_peak_load() {
    (0..4).into_par_iter().for_each(|seed| {
        let options = LoadOptions {
            vote_routing: Some(VoteRouting::Relays),
            duration_s: 2,
            seed,
            ..LoadOptions::default()
        };
        let (report, _) = run_kept_strategy("silent-relays", u16::MAX, &options);
        assert!(report.counters["failed_relays"] > 0 && report.total.unanswered_count == 0, "{report}");
        assert!(report.view_change_count == 0, "silent relays end a correct leader's view: {report}");
        assert_eq!(
            report.seconds[1].submitted.receipt_count, report.seconds[1].submitted.submitted_count,
            "{report}"
        );
    });
}

#[test]
fn voters_pull_withheld_ranges_and_keep_their_leader_at_peak_load() {
    let (report, _) = run_kept_strategy(
        "ignored-pulls",
        u16::MAX,
        &LoadOptions { duration_s: 2, ..LoadOptions::default() },
    );
    assert!(report.view_change_count == 0 && report.counters["range_pulls"] > 0, "{report}");
    assert_eq!(
        report.seconds[1].submitted.receipt_count, report.seconds[1].submitted.submitted_count,
        "{report}"
    );
}

/// See journal/stalling-owners.md.
#[test]
#[should_panic(expected = "the flood delays a batch")]
fn known_issue_flooding_leaders_delay_one_bank_for_seconds() {
    let strategy = Strategy::read(&Path::new(STRATEGY_DIRECTORY).join("forged-forward-flood.json")).unwrap();
    let measure_wait_us = |seed| {
        let options = LoadOptions { duration_s: 4, drain_s: 3, seed, ..LoadOptions::default() };
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up().unwrap();
        cluster.set_strategy(&strategy).unwrap();
        cluster.run_load(&options, |_, _| Ok(())).unwrap().total.latencies.max_us
    };
    let waits_us: Vec<_> = (1..4).into_par_iter().map(measure_wait_us).collect();
    assert!(waits_us.iter().all(|us| *us < 2 * SECOND_US), "a batch waits 2 s: {waits_us:?} us");
    assert!(waits_us.iter().all(|us| *us < SECOND_US / 2), "the flood delays a batch: {waits_us:?} us");
}

fn build_handoff_flood_options(seed: u64) -> LoadOptions {
    LoadOptions { duration_s: 3, drain_s: 3, seed, ..build_wide_area_options(30, 600) }
}

/// See journal/bugs/handoff-flood.md.
#[test]
fn a_flood_of_valid_handoffs_does_not_fill_the_links_of_correct_carriers() {
    let mut strategy = read_kept_strategy("handoff-flood", u16::MAX);
    // No flooder leads.
    strategy.placement.first_offset = 1;
    (0..3).into_par_iter().for_each(|seed| {
        let evaluator = Evaluator::new(build_handoff_flood_options(seed)).unwrap();
        let (impact, report) = evaluator.run_strategy(&strategy).unwrap();
        assert!(impact.is_tolerated(), "the handoffs raise p99 with seed {seed}: {impact}\n{report}");
    });
}

/// The first leader's flood fills its own uplink.
#[test]
#[should_panic(expected = "the leader raises p99")]
fn known_issue_a_leader_that_floods_handoffs_is_slow_until_it_is_replaced() {
    let evaluator = Evaluator::new(build_handoff_flood_options(0)).unwrap();
    let (impact, report) = evaluator.run_strategy(&read_kept_strategy("handoff-flood", u16::MAX)).unwrap();
    let max_p99_us = WITH_LANES.max_p99_ratio * evaluator.baseline.total.latencies.p99_us;
    assert!(
        report.total.receipt_count == report.total.submitted_count
            && report.total.latencies.max_us < SECOND_US
            && report.seconds[2].submitted.latencies.p99_us <= max_p99_us,
        "the flood does lasting damage: {report}"
    );
    assert!(impact.is_tolerated(), "the leader raises p99: {impact}");
}

/// See journal/bugs/large-handoffs-dropped.md.
#[test]
fn carriers_drop_no_large_handoff_of_a_correct_bank() {
    let options = LoadOptions { transfer_count: 400, skew: 4.0, ..build_wide_area_options(100, 150) };
    let report = meridel_sim::run_load(&options).unwrap();
    assert!(
        report.counters["handoffs"] > 100 && !report.counters.contains_key("late_placements"),
        "{report}"
    );
    assert!(report.total.latencies.max_us < SECOND_US, "{report}");
}
