//! The lanes and the votes of clusters with trees, without failed hubs.

use std::{cell::RefCell, collections::BTreeSet, num::NonZero, rc::Rc};

use meridel_replica::{Message, SizeClass};
use meridel_sim::{Cluster, LoadOptions, MILLISECOND_US, NodeIndex, SECOND_US, Violation};

use crate::{forgery::*, support::*};

fn build_options(voter_count: usize, hub_count: usize) -> LoadOptions {
    LoadOptions {
        voter_count,
        hub_count: Some(hub_count),
        site_count: 2,
        batches_per_s: 300,
        duration_s: 1,
        ..LoadOptions::default()
    }
}

fn start_tree_cluster(options: &LoadOptions) -> Result<Cluster, Violation> {
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

/// Records the sender and the recipient of each message that `is_selected`.
fn record_links(
    cluster: &mut Cluster,
    is_selected: fn(&Message) -> bool,
) -> Rc<RefCell<BTreeSet<(NodeIndex, NodeIndex)>>> {
    let links = Rc::<RefCell<BTreeSet<_>>>::default();
    let shared_links = Rc::clone(&links);
    cluster.sum_messages(move |envelope| {
        shared_links
            .borrow_mut()
            .extend(is_selected(&envelope.message).then_some((envelope.sender, envelope.recipient)));
        0
    });
    links
}

/// Returns a hub and a voter without a lane, neither of which leads.
fn find_hub_and_leaf(cluster: &mut Cluster) -> Result<(NodeIndex, NodeIndex), Violation> {
    let links = record_links(cluster, |message| matches!(message, Message::Cut(_)));
    cluster.commit_batch(0, "probe")?;
    let (hubs, leaves): (Vec<_>, Vec<_>) = cluster
        .list_followers()
        .into_iter()
        .partition(|node| links.borrow().iter().any(|(_, recipient)| recipient == node));
    Ok((hubs[0], leaves[leaves.len() - 1]))
}

#[test]
fn the_leaders_of_new_epochs_repeat_no_ordered_batch() -> TestResult {
    let options =
        LoadOptions { exclusion_interval_s: NonZero::new(1), duration_s: 4, ..build_options(21, 4) };
    let mut config = options.build_config();
    config.fault_bound = 4;
    let mut cluster = options.build_cluster_from(config);
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!((cluster.get_epoch(), report.view_change_count), (4, 0), "{report}");
    assert!(report.total.latencies.max_us < 350 * MILLISECOND_US, "{report}");
    // Each voter counts them. A former hub may have carried a few, which their origins place again.
    assert!(cluster.sum_counter("skipped_batches") <= 5 * 21, "{report}");
    Ok(())
}

#[test]
fn a_busy_hub_spreads_its_batches_over_the_hubs_of_its_site() -> TestResult {
    let options = LoadOptions { skew: 20.0, batches_per_s: 500, ..build_options(18, 6) };
    let report = start_tree_cluster(&options)?.run_load(&options, |_, _| Ok(()))?;
    let lane_bytes = Vec::from_iter(
        report.nodes.iter().map(|node| node.bytes_by_kind.get("LaneData").copied().unwrap_or(0)),
    );
    let [near_bytes, total_bytes] = [2, 1].map(|step| lane_bytes.iter().step_by(step).sum::<u64>());
    assert!(lane_bytes.iter().all(|bytes| 2 * bytes < total_bytes), "{lane_bytes:?}");
    assert!(10 * near_bytes > 9 * total_bytes, "{lane_bytes:?}");
    Ok(())
}

#[test]
fn only_a_hub_has_a_small_lane() -> TestResult {
    let mut cluster = start_tree_cluster(&build_options(13, 4))?;
    let (hub, leaf) = find_hub_and_leaf(&mut cluster)?;
    for (owner, expected_size) in [(leaf, 1), (hub, 2)] {
        let data = build_lane_data(SizeClass::Small, [build_padding_batch(&cluster, owner, "injected", 1)]);
        let others = Vec::from_iter((0..13).filter(|node| *node != owner));
        cluster.inject_copies(owner, &others, &Message::LaneData(data.into()));
        cluster.run_for(SECOND_US)?;
        assert_eq!(cluster.get_ledger_size(), expected_size, "after the lane of node {owner}");
    }
    Ok(())
}

#[test]
fn an_equivocating_leader_and_double_voters_are_convicted() -> TestResult {
    for (behavior, role) in [("equivocating-leader", 0), ("double-voter", 1), ("double-voter", 2)] {
        let mut cluster = start_tree_cluster(&build_options(13, 4))?;
        let (hub, leaf) = find_hub_and_leaf(&mut cluster)?;
        let liar = [cluster.get_leader(), hub, leaf][role];
        cluster.set_behavior(liar, behavior.parse().unwrap());
        cluster.commit_batch((liar + 1) % 13, "batch")?;
        cluster.wait_until(&format!("{behavior} {liar} is excluded"), |cluster| !cluster.is_voter(liar))?;
    }
    Ok(())
}

#[test]
fn with_two_levels_a_leaf_sends_each_vote_once_and_statuses_only_to_hubs() -> TestResult {
    const HUB_COUNT: usize = 2;
    let options = build_options(25, HUB_COUNT);
    let mut cluster = start_tree_cluster(&options)?;
    let votes =
        record_links(&mut cluster, |message| matches!(message, Message::Vote(_) | Message::Aggregate(_)));
    let statuses = record_links(&mut cluster, |message| matches!(message, Message::Status(_)));
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert!(report.total.latencies.max_us < 200 * MILLISECOND_US, "{report}");
    let (votes, statuses) = (votes.take(), statuses.take());
    let parents = BTreeSet::from_iter(votes.iter().map(|(_, recipient)| *recipient));
    assert!(parents.len() > 3 * HUB_COUNT && votes.len() <= 25 + 2 * HUB_COUNT, "{votes:?}");
    assert!(statuses.len() <= 2 * 25 * HUB_COUNT, "{statuses:?}");
    Ok(())
}
