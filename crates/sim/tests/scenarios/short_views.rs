//! Views without lanes that end early under load.

use meridel_replica::VoteRouting;
use meridel_sim::{Cluster, LoadOptions, MILLISECOND_US, RuleAction, Violation, get_bank};
use meridel_types::MotionAction;

use crate::support::*;

const VOTER_COUNT: usize = 13;
/// One in each millisecond.
const BATCH_COUNT: usize = 5_000;

fn start_relayed_cluster(window: Option<u64>) -> Result<Cluster, Violation> {
    let options = LoadOptions {
        voter_count: VOTER_COUNT,
        vote_routing: Some(VoteRouting::Relays),
        link_mbit_s: None,
        processor_cost_percent: 10,
        ..LoadOptions::default()
    };
    let mut config = options.build_config();
    config.settings.window = window;
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

#[test]
fn consecutive_epoch_changes_do_not_starve_batches() -> TestResult {
    let mut open_counts = check_backlog_across_epochs(None, 150)?;
    open_counts.sort_unstable();
    assert!(open_counts[74] <= 150 && open_counts[99] <= 205, "too many batches are open: {open_counts:?}");
    Ok(())
}

/// Without overlap, blocks of the initial size could not carry the load.
#[test]
fn an_epoch_inherits_the_block_budget() -> TestResult {
    check_backlog_across_epochs(Some(1), 250).map(drop)
}

/// Returns 100 samples of the number of open batches.
fn check_backlog_across_epochs(window: Option<u64>, max_mean_count: usize) -> Result<Vec<usize>, Violation> {
    let mut cluster = start_relayed_cluster(window)?;
    let (mut motion_count, mut open_counts) = (0, Vec::new());
    for index in 0..BATCH_COUNT {
        if cluster.get_epoch() == motion_count {
            let addresses = cluster.build_member(0).addresses;
            cluster.submit_motion(0, MotionAction::ChangeAddresses { bank: get_bank(0), addresses });
            motion_count += 1;
        }
        cluster.submit_load_batch(index % VOTER_COUNT, 10);
        cluster.run_for(MILLISECOND_US)?;
        if index >= BATCH_COUNT - 1_000 && index % 10 == 9 {
            open_counts.push(index + 1 - cluster.list_batch_ids().len());
        }
    }
    assert!(motion_count >= 10, "only {motion_count} epochs");
    // The backlog doubles and halves within each epoch, so one sample would depend on its phase.
    let mean_count = open_counts.iter().sum::<usize>() / open_counts.len();
    assert!(
        mean_count <= max_mean_count,
        "a mean of {mean_count} batches are open in the last second: {open_counts:?}"
    );
    Ok(open_counts)
}

#[test]
fn copies_of_ordered_batches_use_up_no_block() -> TestResult {
    let mut cluster = start_relayed_cluster(None)?;
    let (view, nodes) = (cluster.get_status(0).view, Vec::from_iter(0..VOTER_COUNT));
    cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &nodes);
    for node in nodes {
        cluster.submit_load_batch(node, 10);
    }
    cluster.wait_until("the next view", |cluster| cluster.get_status(0).view > view)?;
    let leader = cluster.get_leader();
    let block_count = cluster.get_counter(leader, "proposed_blocks");
    cluster.run_for(200 * MILLISECOND_US)?;
    assert_eq!(cluster.get_counter(leader, "proposed_blocks"), block_count);
    Ok(())
}
