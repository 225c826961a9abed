//! The leader replaces failed parents. Node 2 leads first.

use std::path::{Path, PathBuf};

use meridel_adversary::strategy::Strategy;
use meridel_replica::OverlayMessage;
use meridel_sim::Evaluator;
use rayon::prelude::*;

use super::*;

const STRATEGY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../strategies/trees");

fn freeze_nodes(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    for &node in nodes {
        cluster.declare_faulty(node);
        cluster.pause_node(node);
    }
}

fn is_table(message: &Message) -> bool {
    matches!(message, Message::Overlay(message) if matches!(**message, OverlayMessage::Table(_)))
}

#[test]
fn crashed_hubs_are_replaced() -> TestResult {
    let mut cluster = build_tree_cluster();
    cluster.start_and_warm_up()?;
    [0, HUB].into_iter().for_each(|hub| cluster.crash_node(hub));
    let operation = cluster.submit_batch(3, "batch");
    cluster.wait_for_receipts(&[operation], 400 * MILLISECOND_US)?;
    assert_eq!(cluster.sum_counter("tree_swaps"), 2);
    Ok(())
}

#[test]
fn f_frozen_voters_cost_no_view_wherever_they_sit() -> TestResult {
    // Hubs, a whole tree, and with two hubs also the parents below them.
    let cases =
        [(4, [0, 1, 3]), (4, [1, 5, 9]), (4, [0, 5, 7]), (2, [0, 1, 3]), (2, [1, 3, 5]), (2, [4, 5, 7])];
    for (hub_count, nodes) in cases {
        let options = LoadOptions { hub_count: Some(hub_count), site_count: hub_count, ..build_options() };
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up()?;
        freeze_nodes(&mut cluster, &nodes);
        assert_eq!(run_load(&mut cluster, 1_100)?, 0, "{nodes:?} of {hub_count} trees");
        let repair_count = cluster.sum_counter("tree_repairs");
        assert_eq!(run_load(&mut cluster, 250)?, 0, "{nodes:?} of {hub_count} trees");
        assert_eq!(cluster.sum_counter("tree_repairs"), repair_count, "{nodes:?} of {hub_count} trees");
    }
    Ok(())
}

/// The leader votes before its parent holds the block, and the hubs need that vote too.
#[test]
fn a_leaf_can_lead_with_f_frozen_voters() -> TestResult {
    let options = LoadOptions { hub_count: Some(2), site_count: 2, ..build_options() };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    while cluster.get_leader() < 8 {
        replace_leader(&mut cluster)?;
    }
    freeze_nodes(&mut cluster, &[9, 11, 12]);
    assert_eq!((cluster.get_leader(), run_load(&mut cluster, 300)?), (8, 0));
    assert_eq!(cluster.sum_counter("tree_repairs"), 0);
    Ok(())
}

#[test]
fn the_fallback_alone_commits_if_no_table_arrives() -> TestResult {
    let mut cluster = build_tree_cluster();
    cluster.start_and_warm_up()?;
    cluster.add_rule(RuleAction::Drop, |envelope| is_table(&envelope.message));
    freeze_nodes(&mut cluster, &[0, 1, 3]);
    for index in 0..3 {
        let operation = cluster.submit_batch(5, &format!("batch{index}"));
        cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    }
    assert!(cluster.sum_counter("tree_fallbacks") > 0);
    Ok(())
}

#[test]
fn later_views_and_epochs_inherit_the_table_and_a_restarted_node_learns_it() -> TestResult {
    let mut cluster = build_tree_cluster();
    cluster.start_and_warm_up()?;
    freeze_nodes(&mut cluster, &[HUB]);
    run_load(&mut cluster, 800)?;
    cluster.resume_node(HUB)?;
    let misrouted_count = cluster.count_messages(|Envelope { sender, recipient, message }| match message {
        Message::Cut(_) | Message::Vote(_) | Message::Handoff { .. } => *recipient == HUB && *sender != HUB,
        _ => false,
    });
    cluster.exclude_members(&[12])?;
    // The restart of a child of the former hub also ends a view.
    cluster.crash_node(5);
    cluster.start_node(5)?;
    cluster.settle()?;
    let vote_count = cluster.count_messages(|envelope| {
        (envelope.sender, envelope.recipient) == (5, 9) && matches!(envelope.message, Message::Vote(_))
    });
    run_load(&mut cluster, 300)?;
    assert!(cluster.get_status(5).view > 0 && vote_count.get() > 20, "{vote_count:?}");
    assert_eq!(misrouted_count.get(), 0);
    Ok(())
}

#[test]
fn only_the_leader_can_sign_a_table() -> TestResult {
    let mut cluster = build_tree_cluster();
    let reverse_trees = |message: &mut Message| {
        if let Message::Overlay(message) = message
            && let OverlayMessage::Table(table) = &mut **message
        {
            let table = Arc::make_mut(table);
            table.version.sequence += 1;
            table.trees.iter_mut().for_each(|tree| tree.reverse());
        }
    };
    cluster.set_interceptor(HUB, Box::new(Editor(reverse_trees)));
    cluster.start_and_warm_up()?;
    assert_eq!(run_load(&mut cluster, 200)?, 0);
    assert!(cluster.sum_counter("refused_tables") > 0);
    assert_eq!(cluster.sum_counter("tree_repairs"), 0);
    Ok(())
}

#[test]
fn false_claims_make_no_child_blame_its_parent() -> TestResult {
    let mut cluster = build_tree_cluster();
    let claim_next_epoch = |message: &mut Message| {
        if let Message::Ping { progress, .. } | Message::Pong { progress, .. } = message {
            progress.epoch += 1;
        }
    };
    cluster.set_interceptor(12, Box::new(Editor(claim_next_epoch)));
    cluster.start_and_warm_up()?;
    let [request_count, blame_count] = ["sync_requests", "tree_blames"].map(|name| cluster.sum_counter(name));
    cluster.run_for(3 * SECOND_US)?;
    assert!(cluster.sum_counter("sync_requests") > request_count + 10);
    assert_eq!(cluster.sum_counter("tree_blames"), blame_count);
    Ok(())
}

#[test]
fn trees_follow_the_measured_sites() -> TestResult {
    // Node `i` is at site `i % 3`, so the first table has most children at another site than their hub.
    let options = LoadOptions { site_count: 3, ..build_options() };
    let mut cluster = options.build_cluster_from(build_tree_config(&options));
    cluster.start_and_warm_up()?;
    // The leader regroups before there is any load.
    cluster.run_for(2 * SECOND_US)?;
    let distant_count = cluster.count_messages(|Envelope { sender, recipient, message }| {
        matches!(message, Message::ChildCut(_)) && sender % 3 != recipient % 3
    });
    assert_eq!(run_load(&mut cluster, 200)?, 0);
    assert_eq!((distant_count.get(), cluster.sum_counter("tree_repairs")), (0, 1));
    Ok(())
}

/// Each faulty leader may cost a view. After that the cluster must be back near its usual latency.
#[test]
fn no_attack_on_the_trees_does_lasting_damage() -> TestResult {
    let options =
        LoadOptions { hub_count: Some(HUB_COUNT), batches_per_s: 40, duration_s: 6, ..build_options() };
    let evaluator = Evaluator::new(options)?;
    let entries = std::fs::read_dir(Path::new(STRATEGY_DIRECTORY)).unwrap();
    let paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    let find_damage = |path: &PathBuf| {
        let (impact, report) = evaluator.run_strategy(&Strategy::read(path).unwrap()).unwrap();
        let (total, last) = (report.total, report.seconds[5].submitted);
        let is_harmless = total.receipt_count == total.submitted_count
            && total.latencies.max_us <= 2_500 * MILLISECOND_US
            && last.latencies.p99_us <= 3 * evaluator.baseline.total.latencies.p99_us;
        (!is_harmless).then(|| format!("{}: {impact}\n{report}", path.display()))
    };
    let damage: String = paths.par_iter().filter_map(find_damage).collect();
    assert!(!paths.is_empty() && damage.is_empty(), "{damage}");
    Ok(())
}
