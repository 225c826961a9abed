//! Backlogs under which progress was slow. See journal/bugs/campaign-limits.md.

use meridel_adversary::Behavior;
use meridel_replica::Message;
use meridel_sim::{
    Capacity, Cluster, ClusterConfig, LoadOptions, MILLISECOND_US, MessageGroup, RuleAction, SECOND_US,
    get_bank,
};
use meridel_types::{MotionAction, testing::get_euro};
use rayon::prelude::*;

use crate::support::*;

fn build_options(link_mbit_s: u64) -> LoadOptions {
    LoadOptions { voter_count: 7, site_count: 7, link_mbit_s: Some(link_mbit_s), ..LoadOptions::default() }
}

/// The quorum needs every running voter, so the lanes wait for each other and then send whole windows at once.
#[test]
fn bursts_do_not_raise_the_send_window_beyond_what_the_uplink_carries() {
    (0..4).into_par_iter().for_each(|seed| {
        let options =
            LoadOptions { batches_per_s: 600, transfer_count: 100, duration_s: 4, seed, ..build_options(10) };
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up().unwrap();
        cluster.crash_node(cluster.list_followers()[0]);
        let burst_count = cluster.count_messages(
            |envelope| matches!(&envelope.message, Message::LaneData(data) if data.bytes.len() > 48 << 10),
        );
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        assert_eq!((burst_count.get(), report.view_change_count), (0, 0), "seed {seed}: {report}");
    });
}

#[test]
fn a_leader_with_blocks_of_one_batch_keeps_the_pace_that_owners_expect() -> TestResult {
    let options = build_options(1_000);
    let mut config = options.build_config();
    (config.settings.window, config.settings.target_block_bytes) = (Some(1), 1);
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up()?;
    let view = cluster.get_status(0).view;
    let operations = Vec::from_iter((0..280).map(|index| cluster.submit_load_batch(index % 7, 20)));
    cluster.wait_for_receipts(&operations, 2 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).view, view);
    Ok(())
}

#[test]
fn a_backlog_of_motions_does_not_fill_the_link_of_each_next_leader() -> TestResult {
    (0..4).into_par_iter().try_for_each(check_backlog_of_motions)
}

fn check_backlog_of_motions(seed: u64) -> TestResult {
    let mut cluster = LoadOptions { seed, ..build_options(10) }.build_cluster();
    cluster.start_and_warm_up()?;
    let followers = cluster.list_followers();
    let submit_motion = |index: usize| {
        let action = MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 1 + index as i64 };
        cluster.submit_motion(followers[index % followers.len()], action)
    };
    let operations = Vec::from_iter((0..600).map(submit_motion));
    cluster.crash_node(cluster.get_leader());
    cluster.wait_for_receipts(&operations, 5 * SECOND_US)
}

/// Returns a running cluster on one site, a follower and a faulty one. A third has 10 Mbit/s, and the others 25.
fn start_with_slow_follower(seed: u64) -> (Cluster, [usize; 2]) {
    let options = LoadOptions { site_count: 1, seed, ..build_options(25) };
    let config = ClusterConfig { max_sync_latency_us: 20 * MILLISECOND_US, ..options.build_config() };
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up().unwrap();
    let followers = cluster.list_followers();
    cluster.set_capacity(followers[5], Capacity::new(Some(10)));
    cluster.declare_faulty(followers[4]);
    (cluster, [followers[0], followers[4]])
}

#[test]
fn the_ledger_slows_to_a_voter_whose_commit_votes_it_needs() {
    (0..3).into_par_iter().for_each(|seed| {
        let (mut cluster, [_, liar]) = start_with_slow_follower(seed);
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.sender == liar && envelope.get_group() == MessageGroup::CommitVote
        });
        // If the credit follows only prepare votes, about 1,450 copies of cuts grant that much.
        let high_credit_count = cluster.count_messages(move |envelope| {
            envelope.sender != liar
                && matches!(&envelope.message, Message::Cut(cut) if cut.credit_bytes > 200_000)
        });
        let options =
            LoadOptions { batches_per_s: 1_200, transfer_count: 100, duration_s: 4, ..build_options(25) };
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        assert!(high_credit_count.get() < 400, "seed {seed}: {} cuts", high_credit_count.get());
        assert!(report.total.latencies.max_us < 2_500 * MILLISECOND_US, "seed {seed}: {report}");
    });
}

#[test]
fn a_lane_is_ordered_although_a_liar_and_a_lagging_voter_do_not_acknowledge_it() {
    (0..3).into_par_iter().for_each(|seed| {
        let (mut cluster, [owner, liar]) = start_with_slow_follower(seed);
        cluster.set_behavior(liar, Behavior::CensorBank(get_bank(owner)));
        let options =
            LoadOptions { batches_per_s: 1_200, transfer_count: 100, duration_s: 4, ..build_options(25) };
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        assert!(
            report.view_change_count == 0 && report.total.latencies.max_us < 4 * SECOND_US,
            "seed {seed}: {report}"
        );
    });
}

/// Without a handoff, the owner's batches wait for a handover, which takes a second.
#[test]
fn an_owner_that_the_leader_omits_hands_off_its_batches() -> TestResult {
    (0..6).into_par_iter().try_for_each(check_omitted_owner)
}

fn check_omitted_owner(seed: u64) -> TestResult {
    let options = LoadOptions { batches_per_s: 300, duration_s: 2, seed, ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let (leader, owner) = (cluster.get_leader(), cluster.list_followers()[1]);
    cluster.declare_faulty(leader);
    cluster
        .add_rule(RuleAction::Drop, move |envelope| (envelope.sender, envelope.recipient) == (leader, owner));
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert!(report.total.latencies.max_us < 450 * MILLISECOND_US, "{report}");
    Ok(())
}

#[test]
fn a_voter_with_late_blocks_and_too_few_votes_needs_only_certificates() -> TestResult {
    let options = LoadOptions { batches_per_s: 300, duration_s: 2, ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let (victim, silent) = (followers[0], [leader, followers[1]]);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.recipient == victim && silent.contains(&envelope.sender)
    });
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(
        (report.total.unanswered_count, cluster.get_counter(victim, "synced_pages")),
        (0, 0),
        "{report}"
    );
    Ok(())
}

/// The search found this. If the voters without cuts bypass lanes that still commit, only faulty carriers are left.
#[test]
fn owners_without_cuts_keep_a_lane_that_the_leader_serves() -> TestResult {
    let strategy = r#"{
        "placement": {"voter_percent":100,"first_offset":0,"stride":1,"excluded_percent":100,"rotation_offset":1},
        "budget_mbit_s": 4,
        "rules": [
            {"peers":"upcoming_leaders","action":{"outgoing":{"kind":"proposal","filter":{"drop":{"percent":100}}}}},
            {"condition":"following","action":{"incoming":{"kind":"any","filter":{"throttle":{"interval_ms":45,"count":1}}}}}
        ]
    }"#;
    let options =
        LoadOptions { voter_count: 9, site_count: 5, batches_per_s: 300, duration_s: 2, ..build_options(30) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    cluster.set_strategy(&serde_json::from_str(strategy).unwrap())?;
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert!(report.total.latencies.max_us < 600 * MILLISECOND_US, "{report}");
    Ok(())
}

/// Submits `count` motions at once, each of which closes an epoch.
fn pass_closing_motions(cluster: &mut Cluster, count: usize) -> TestResult {
    let (node, addresses) = (cluster.list_followers()[0], cluster.build_member(0).addresses);
    let action = MotionAction::ChangeAddresses { bank: get_bank(0), addresses };
    let operations = Vec::from_iter((0..count).map(|_| cluster.submit_motion(node, action.clone())));
    cluster.wait_for_receipts(&operations, 20 * SECOND_US)
}

/// No view of a short epoch lasts long enough to lower a backoff, and none ends.
#[test]
fn short_epochs_end_the_backoff_and_the_small_blocks_of_an_outage() -> TestResult {
    let mut cluster = start_cluster(7, 2)?;
    let usual_timeout_us = cluster.get_status(0).view_timeout_us;
    let outage = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &Vec::from_iter(0..7));
    let operation = cluster.submit_batch(0, "outage");
    cluster.run_for(10 * SECOND_US)?;
    cluster.remove_rule(outage);
    cluster.wait_for_receipts(&[operation], 20 * SECOND_US)?;
    assert!(cluster.get_status(0).view_timeout_us > 4 * usual_timeout_us);
    for _ in 0..12 {
        pass_closing_motions(&mut cluster, 1)?;
        cluster.run_for(200 * MILLISECOND_US)?;
    }
    let (timeout_us, epoch) = (cluster.get_status(0).view_timeout_us, cluster.get_epoch());
    assert!(timeout_us < usual_timeout_us * 3 / 2, "the view timeout is {timeout_us} us");
    pass_closing_motions(&mut cluster, 100)?;
    assert!(cluster.get_epoch() <= epoch + 6, "100 motions take {} epochs", cluster.get_epoch() - epoch);
    Ok(())
}

/// A restart of the lane would withdraw the cause of the handover, and send again what a quorum holds.
#[test]
fn an_owner_that_the_leader_omits_under_overload_gets_a_handover_before_it_restarts_its_lane() {
    (0..4).into_par_iter().for_each(|seed| {
        let options = LoadOptions {
            batches_per_s: 3_000,
            transfer_count: 100,
            duration_s: 2,
            seed,
            ..build_options(25)
        };
        let config = ClusterConfig {
            site_count: None,
            max_latency_us: 5 * MILLISECOND_US,
            max_sync_latency_us: 20 * MILLISECOND_US,
            ..options.build_config()
        };
        let mut cluster = options.build_cluster_from(config);
        cluster.start_and_warm_up().unwrap();
        let (leader, owner) = (cluster.get_leader(), cluster.list_followers()[5]);
        cluster.declare_faulty(leader);
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            (envelope.sender, envelope.recipient) == (owner, leader)
        });
        let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
        let restart_count = cluster.get_counter(owner, "lane_restarts");
        assert!(report.view_change_count > 0 && restart_count == 0, "seed {seed}: {report}");
    });
}
