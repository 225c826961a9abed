//! Views, commits, restarts, snapshots and resets of time between an execution job and its result.

use std::{cell::RefCell, rc::Rc};

use meridel_replica::{CutPreview, Message};
use meridel_sim::{Cluster, LoadOptions, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation};
use meridel_types::{DAY_MS, MotionAction};

use crate::{rules::build_payment, support::*};

type PreviewChange = fn(&mut CutPreview);

const SEEDS: std::ops::Range<u64> = 1..5;

/// Every block with a range is a job.
fn start_cluster_with_jobs(seed: u64, target_block_bytes: usize) -> Result<Cluster, Violation> {
    let mut config = build_config(4, 1);
    (config.settings.window, config.settings.target_block_bytes) = (Some(8), target_block_bytes);
    let mut cluster = Cluster::new(config, seed);
    (0..4).for_each(|node| cluster.enable_execution_jobs(node, 1, MILLISECOND_US));
    cluster.start_and_settle()?;
    Ok(cluster)
}

/// Submits a batch at `origin`, and returns once the job of `node` for its block waits.
fn hold_next_job(cluster: &mut Cluster, node: NodeIndex, origin: NodeIndex) -> TestResult {
    cluster.hold_execution(node);
    cluster.submit_batch(origin, "held");
    cluster.wait_until("a job is held", |cluster| cluster.has_held_execution(node))
}

/// Requires that `node` discards the result, blames nobody, and executes the next block as a job.
fn release_stale_job(cluster: &mut Cluster, node: NodeIndex) -> TestResult {
    let stale_count = cluster.get_counter(node, "stale_execution_jobs");
    cluster.release_execution(node);
    cluster.run_for(10 * MILLISECOND_US)?;
    for name in ["mismatched_cuts", "invalid_blocks"] {
        assert_eq!(cluster.sum_counter(name), 0, "a stale result counts in {name}");
    }
    assert!(cluster.get_counter(node, "stale_execution_jobs") > stale_count);
    cluster.settle()?;
    let job_count = cluster.get_counter(node, "execution_jobs");
    cluster.commit_batch(node, "afterwards")?;
    assert!(cluster.get_counter(node, "execution_jobs") > job_count);
    cluster.settle()
}

#[test]
fn a_leader_signs_no_result_that_arrives_after_its_view() -> TestResult {
    for seed in SEEDS {
        let mut cluster = start_cluster_with_jobs(seed, 1 << 20)?;
        let (leader, origin) = (cluster.get_leader(), cluster.list_followers()[0]);
        hold_next_job(&mut cluster, leader, origin)?;
        let cut_count = cluster.count_messages(move |envelope| {
            envelope.sender == leader && matches!(envelope.message, Message::Cut(_))
        });
        cluster.wait_until("the batch commits", |cluster| cluster.get_ledger_size() == 1)?;
        assert_ne!(cluster.get_leader(), leader);
        release_stale_job(&mut cluster, leader)?;
        assert_eq!(
            (cut_count.get(), cluster.list_batch_ids()),
            (0, vec!["held".into(), "afterwards".into()])
        );
    }
    Ok(())
}

/// The late job finds its own batch in the table, and so assembles another block than the leader's.
#[test]
fn a_voter_discards_the_result_for_a_block_that_has_committed_meanwhile() -> TestResult {
    for seed in SEEDS {
        let mut cluster = start_cluster_with_jobs(seed, 1 << 20)?;
        let followers = cluster.list_followers();
        hold_next_job(&mut cluster, followers[0], followers[1])?;
        cluster.wait_until("catch-up brings the entry", |cluster| {
            cluster.get_status(followers[0]).ledger_size == 1
        })?;
        release_stale_job(&mut cluster, followers[0])?;
    }
    Ok(())
}

#[test]
fn a_job_outlasts_a_reset_of_time_without_effect() -> TestResult {
    for seed in SEEDS {
        let mut cluster = start_cluster_with_jobs(seed, 1 << 20)?;
        (0..4).for_each(|node| cluster.set_clock_offset(node, DAY_MS as i64));
        let followers = cluster.list_followers();
        hold_next_job(&mut cluster, followers[0], followers[1])?;
        cluster.run_for(SECOND_US)?;
        (0..4).for_each(|node| cluster.set_clock_offset(node, 0));
        let (from_ms, to_ms) = (cluster.get_status(followers[1]).ledger_time_ms, cluster.get_unix_ms());
        cluster.submit_motion(followers[1], MotionAction::ResetTime { from_ms, to_ms });
        cluster.wait_until("time is reset", |cluster| cluster.get_status(followers[0]).epoch == 1)?;
        release_stale_job(&mut cluster, followers[0])?;
    }
    Ok(())
}

#[test]
fn a_restart_loses_a_job_and_nothing_else() -> TestResult {
    for (seed, is_leader) in SEEDS.zip([true, false].into_iter().cycle()) {
        let mut cluster = start_cluster_with_jobs(seed, 1 << 20)?;
        let followers = cluster.list_followers();
        let node = if is_leader { cluster.get_leader() } else { followers[0] };
        hold_next_job(&mut cluster, node, followers[1])?;
        cluster.crash_node(node);
        cluster.start_node(node)?;
        cluster.release_execution(node);
        cluster.settle()?;
        cluster.commit_batch(node, "afterwards")?;
        assert_eq!(cluster.list_batch_ids(), ["held", "afterwards"]);
    }
    Ok(())
}

/// Each copy has a block of its own, whose ancestors commit before, during and after its job.
#[test]
fn copies_of_a_uetr_in_consecutive_jobs_settle_once() -> TestResult {
    for seed in SEEDS {
        let mut cluster = start_cluster_with_jobs(seed, 1)?;
        let leader = cluster.get_leader();
        (0..8).for_each(|index| {
            _ = cluster.submit_item(leader, build_payment(&cluster, &index.to_string(), 1, 0))
        });
        cluster.settle()?;
        let entries = cluster.checker.get_entries();
        assert_eq!(entries.iter().map(|entry| entry.count_settled_transfers()).sum::<usize>(), 1);
        assert_eq!((entries.len(), cluster.sum_counter("stale_execution_jobs")), (8, 0));
        assert!(cluster.get_counter(leader, "execution_jobs") >= 8);
    }
    Ok(())
}

/// Each job of the voter takes about five block intervals from its start to its result.
#[test]
fn a_voter_with_slow_threads_keeps_up_with_the_leader() -> TestResult {
    for seed in SEEDS {
        let mut cluster = start_cluster_with_jobs(seed, 1)?;
        let (leader, voter) = (cluster.get_leader(), cluster.list_followers()[0]);
        cluster.enable_execution_jobs(leader, 1, 0);
        cluster.enable_execution_jobs(voter, 1, 10 * MILLISECOND_US);
        for index in 0..200 {
            cluster.submit_batch(leader, &index.to_string());
            cluster.run_for(2 * MILLISECOND_US)?;
        }
        cluster.run_for(30 * MILLISECOND_US)?;
        assert_eq!(
            (cluster.get_status(voter).ledger_size, cluster.get_counter(voter, "live_entries")),
            (200, 200)
        );
    }
    Ok(())
}

/// Returns the cluster once the leader has sent the preview of a block with two batches, and holds its job.
fn hold_previewed_block(seed: u64) -> Result<(Cluster, CutPreview), Violation> {
    let mut cluster = start_cluster_with_jobs(seed, 1 << 20)?;
    let (leader, slot) = (cluster.get_leader(), Rc::new(RefCell::new(None)));
    let shared_slot = Rc::clone(&slot);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        let Message::CutPreview(preview) = &envelope.message else { return false };
        *shared_slot.borrow_mut() = Some(CutPreview::clone(preview));
        true
    });
    cluster.pause_node(leader);
    cluster.list_followers()[..2].iter().for_each(|&origin| _ = cluster.submit_batch(origin, "previewed"));
    cluster.run_for(10 * MILLISECOND_US)?;
    cluster.hold_execution(leader);
    cluster.resume_node(leader)?;
    cluster.wait_until("a preview is sent", |_| slot.borrow().is_some())?;
    let preview = slot.take().unwrap();
    assert_eq!(preview.ranges.len(), 2);
    Ok((cluster, preview))
}

#[test]
fn only_the_true_preview_replaces_the_job_of_a_cut_and_no_other_does_harm() -> TestResult {
    // Each change, whether the leader sends it, and each voter's jobs before the cut and after it.
    let cases: [(PreviewChange, bool, [u64; 2]); 7] = [
        (|_| {}, true, [1, 0]),
        (|_| {}, false, [0, 1]),
        (|preview| preview.ranges.reverse(), true, [1, 1]),
        (|preview| preview.time_ms += 1, true, [1, 1]),
        (|preview| preview.ranges[0].checksum ^= 1, true, [0, 1]),
        (|preview| preview.parent_height += 1, true, [0, 1]),
        (|preview| preview.view += 1, true, [0, 1]),
    ];
    for (seed, (change, is_from_leader, expected)) in std::iter::zip(1.., cases) {
        let (mut cluster, mut preview) = hold_previewed_block(seed)?;
        let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
        change(&mut preview);
        let count_jobs = |cluster: &Cluster| cluster.get_counter(followers[1], "execution_jobs");
        let (sender, message) =
            (if is_from_leader { leader } else { followers[0] }, Message::CutPreview(preview.into()));
        for _ in 0..2 {
            cluster.inject_copies(sender, &followers[1..], &message);
            cluster.run_for(5 * MILLISECOND_US)?;
        }
        let early_count = count_jobs(&cluster);
        assert_eq!(cluster.get_ledger_size(), 0);
        cluster.release_execution(leader);
        cluster.settle()?;
        assert_eq!([early_count, count_jobs(&cluster) - early_count], expected, "case {seed}");
        let counts = ["mismatched_cuts", "invalid_blocks"].map(|name| cluster.sum_counter(name));
        assert_eq!((counts, cluster.get_ledger_size(), cluster.get_leader()), ([0, 0], 2, leader));
    }
    Ok(())
}

/// Each of the two steps of a job takes up to `leader_delay_ms` at the first leader, and `voter_delay_ms` elsewhere.
/// Returns the count of resignations, and the median latency in the last second.
fn run_load_with_job_delays(leader_delay_ms: u64, voter_delay_ms: u64) -> Result<(u64, u64), Violation> {
    let options = LoadOptions {
        voter_count: 7,
        link_mbit_s: None,
        batches_per_s: 1_000,
        duration_s: 4,
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    (0..7).for_each(|node| cluster.enable_execution_jobs(node, 1, voter_delay_ms * MILLISECOND_US));
    cluster.start_and_warm_up()?;
    cluster.enable_execution_jobs(cluster.get_leader(), 1, leader_delay_ms * MILLISECOND_US);
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    Ok((cluster.sum_counter("slow_leader_resignations"), report.seconds[3].submitted.latencies.p50_us))
}

#[test]
fn a_leader_that_executes_more_slowly_than_the_voters_resigns() -> TestResult {
    let (resignation_count, median_us) = run_load_with_job_delays(40, 4)?;
    assert!(median_us < 100 * MILLISECOND_US, "{median_us} us");
    assert_eq!(resignation_count, 1);
    Ok(())
}

#[test]
fn no_leader_resigns_if_all_voters_execute_slowly() -> TestResult {
    assert_eq!(run_load_with_job_delays(40, 40)?.0, 0);
    Ok(())
}

/// Its executor is idle for most of the time, but each batch waits for it.
#[test]
fn a_slow_leader_resigns_although_it_keeps_up_with_the_load() -> TestResult {
    let options = LoadOptions {
        voter_count: 7,
        link_mbit_s: None,
        batches_per_s: 15,
        duration_s: 4,
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    (0..7).for_each(|node| cluster.enable_execution_jobs(node, 1, MILLISECOND_US));
    cluster.start_and_warm_up()?;
    cluster.enable_execution_jobs(cluster.get_leader(), 1, 35 * MILLISECOND_US);
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(
        (cluster.sum_counter("slow_leader_resignations"), report.view_change_count),
        (1, 1),
        "{report}"
    );
    Ok(())
}

#[test]
fn a_slow_voter_passes_its_turn_without_ordering_a_block() -> TestResult {
    let options = LoadOptions {
        voter_count: 7,
        link_mbit_s: None,
        batches_per_s: 1_000,
        duration_s: 3,
        ..LoadOptions::default()
    };
    let mut config = options.build_config();
    config.settings.leader_term_ms = 2_000;
    let mut cluster = options.build_cluster_from(config);
    (0..7).for_each(|node| cluster.enable_execution_jobs(node, 1, MILLISECOND_US));
    cluster.start_and_warm_up()?;
    let view = cluster.find_status(0).expect("the node runs").view;
    let [slow_node, next_leader] = [1, 2].map(|offset| find_view_leader(7, 1, view + offset));
    cluster.enable_execution_jobs(slow_node, 1, 30 * MILLISECOND_US);
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    let counters = cluster.find_status(slow_node).expect("the node runs").counters;
    let counts = ["slow_leader_resignations", "proposed_blocks"].map(|name| counters.get(name).copied());
    assert_eq!((counts, cluster.get_leader()), ([Some(1), None], next_leader), "{report}");
    Ok(())
}

/// The slow leader leaves a backlog that takes each voter longer to execute than work may wait.
#[test]
fn the_successor_of_a_slow_leader_keeps_its_view_under_the_backlog() -> TestResult {
    let options = LoadOptions {
        voter_count: 7,
        link_mbit_s: None,
        processor_cost_percent: 30,
        min_execution_job_bytes: Some(1),
        transfer_count: 32,
        has_long_references: true,
        duration_s: 3,
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    (0..7).for_each(|node| cluster.set_executor_cost(node, 3_000));
    let report = cluster.run_load(&options, |cluster, second| {
        if second == 1 {
            cluster.set_executor_cost(cluster.get_leader(), 9_000);
        }
        Ok(())
    })?;
    assert_eq!(report.view_change_count, 1, "{report}");
    Ok(())
}
