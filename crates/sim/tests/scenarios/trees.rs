//! Thirteen voters with four hubs. Node `i` hangs below node `i % 4`.

mod lanes;
mod repairs;

use std::sync::Arc;

use meridel_replica::{Message, Settings, SizeClass};
use meridel_sim::{
    Cluster, ClusterConfig, Envelope, LoadOptions, MILLISECOND_US, MessageGroup, NodeIndex, RuleAction,
    SECOND_US, Violation,
};
use meridel_types::{Item, MAX_TRANSFER_COUNT, SignatureScheme, SignedBatch};

use crate::{fault_cases::Editor, forgery::*, support::*};

const VOTER_COUNT: usize = 13;
const HUB_COUNT: usize = 4;
/// It has two children, and does not lead first.
const HUB: NodeIndex = 1;

fn build_options() -> LoadOptions {
    LoadOptions {
        voter_count: VOTER_COUNT,
        site_count: HUB_COUNT,
        batches_per_s: 200,
        duration_s: 2,
        ..LoadOptions::default()
    }
}

fn build_tree_config(options: &LoadOptions) -> ClusterConfig {
    let config = options.build_config();
    ClusterConfig { settings: Settings { hub_count: Some(HUB_COUNT), ..config.settings }, ..config }
}

fn build_tree_cluster() -> Cluster {
    build_options().build_cluster_from(build_tree_config(&build_options()))
}

/// Requires a receipt for each batch within `max_ms`, and returns the number of view changes.
fn run_load(cluster: &mut Cluster, max_ms: u64) -> Result<u64, Violation> {
    let report = cluster.run_load(&build_options(), |_, _| Ok(()))?;
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert!(report.total.latencies.max_us < max_ms * MILLISECOND_US, "{report}");
    Ok(report.view_change_count)
}

fn replace_leader(cluster: &mut Cluster) -> TestResult {
    // A crash would also get the leader replaced as a hub.
    let (leader, through_view) = (cluster.get_leader(), cluster.get_status(0).view);
    let followers = cluster.list_followers();
    cluster.inject_copies(leader, &followers, &Message::Complaint { epoch: 0, through_view });
    cluster.wait_until("a new view", |cluster| cluster.get_status(0).view > through_view)?;
    cluster.settle()
}

/// Returns true for a message of a block that leaves the routes of the overlay, in which `leader` leads.
fn is_misrouted(Envelope { sender, recipient, message }: &Envelope, leader: NodeIndex) -> bool {
    let is_hub = |node: &NodeIndex| *node < HUB_COUNT;
    match message {
        Message::Cut(_) | Message::CutPreview(_) => !is_hub(recipient),
        Message::LaneData(_) | Message::Aggregate(_) => {
            !is_hub(sender) || !(is_hub(recipient) || *recipient == leader)
        }
        Message::ChildCut(_) | Message::Certificate(_) => *sender != recipient % HUB_COUNT,
        Message::Vote(_) => *recipient != sender % HUB_COUNT,
        Message::Handoff { .. } => !is_hub(recipient),
        Message::PullRequest(_) | Message::SyncRequest(_) | Message::Proposal(_) | Message::Relay(_) => true,
        _ => false,
    }
}

#[test]
fn blocks_and_votes_follow_the_trees_whether_or_not_a_hub_leads() -> TestResult {
    for signature_scheme in [SignatureScheme::Ed25519, SignatureScheme::Bls12381] {
        let config = ClusterConfig { signature_scheme, ..build_tree_config(&build_options()) };
        let mut cluster = build_options().build_cluster_from(config);
        cluster.start_and_warm_up()?;
        for is_hub_leading in [true, false] {
            while (cluster.get_leader() < HUB_COUNT) != is_hub_leading {
                replace_leader(&mut cluster)?;
            }
            let leader = cluster.get_leader();
            let rule = cluster.add_rule(RuleAction::Hold, move |envelope| is_misrouted(envelope, leader));
            assert_eq!(run_load(&mut cluster, 200)?, 0);
            let misrouted = cluster.take_rule(rule);
            assert!(misrouted.is_empty(), "{:?}", misrouted[0]);
        }
    }
    Ok(())
}

#[test]
fn as_many_hubs_as_voters_change_no_event() -> TestResult {
    let run_cluster = |hub_count| -> Result<_, Violation> {
        let mut config = build_tree_config(&build_options());
        config.settings.hub_count = Some(hub_count);
        let mut cluster = build_options().build_cluster_from(config);
        let report = cluster.run_load(&build_options(), |_, _| Ok(()))?;
        Ok((cluster.get_event_count(), report.total))
    };
    let without_trees = run_cluster(0)?;
    assert_eq!(run_cluster(VOTER_COUNT)?, without_trees);
    assert_ne!(run_cluster(VOTER_COUNT - 1)?, without_trees);
    Ok(())
}

#[test]
fn silent_leaves_delay_their_hubs_only_briefly() -> TestResult {
    let mut cluster = build_tree_cluster();
    cluster.start_and_warm_up()?;
    for leaf in [5, 6, 7] {
        cluster.declare_faulty(leaf);
        cluster.pause_node(leaf);
    }
    assert_eq!(run_load(&mut cluster, 250)?, 0);
    assert_eq!(run_load(&mut cluster, 150)?, 0);
    Ok(())
}

#[test]
fn a_leaf_replaces_an_excluded_hub() -> TestResult {
    let mut cluster = build_tree_cluster();
    cluster.start_and_warm_up()?;
    cluster.exclude_members(&[HUB])?;
    let successor = HUB + HUB_COUNT;
    let counts = [MessageGroup::PrepareVote, MessageGroup::Proposal].map(|group| {
        cluster.count_messages(move |envelope| {
            envelope.sender == successor
                && envelope.get_group() == group
                && (envelope.recipient == 0 || envelope.recipient == successor + HUB_COUNT)
        })
    });
    assert_eq!(run_load(&mut cluster, 400)?, 0);
    assert!(counts.iter().all(|count| count.get() > 20), "{counts:?}");
    Ok(())
}

#[test]
fn large_batches_of_a_leaf_reach_every_voter_without_a_pull() -> TestResult {
    let mut cluster = build_tree_cluster();
    cluster.start_and_warm_up()?;
    let direct_bytes = cluster.sum_messages(|envelope| match &envelope.message {
        Message::LaneData(data) if data.class == SizeClass::Large => data.bytes.len(),
        Message::PullResponse(_) | Message::ChildCut(_) => envelope.message.compute_encoded_length() / 8_000,
        _ => 0,
    });
    for transfer_count in [100, MAX_TRANSFER_COUNT] {
        let operation = cluster.submit_once(
            12,
            build_padding_batch(&cluster, 12, &format!("b{transfer_count}"), transfer_count),
        );
        cluster.wait_for_receipts(&[operation], 2 * SECOND_US)?;
    }
    cluster.settle()?;
    assert_eq!(direct_bytes.get(), 0);
    Ok(())
}

#[test]
fn a_hub_that_forges_its_childrens_cuts_costs_no_view_and_gets_nobody_else_muted() -> TestResult {
    type Edit = fn(&mut meridel_replica::ChildCut);
    let edits: [Edit; 4] = [
        |message| message.ranges.ranges.clear(),
        |message| _ = Arc::make_mut(&mut message.cut).ranges.pop(),
        |message| Arc::make_mut(&mut message.cut).proposal.payload.read_markers.push(build_marker(1)),
        |message| {
            let batches = message.ranges.ranges.iter().flat_map(|(_, batches)| batches);
            let forged = batches.map(|batch| {
                let changed =
                    meridel_types::Batch { atomic: !batch.atomic, ..meridel_types::Batch::clone(batch) };
                Item::Batch(SignedBatch::new(changed, *batch.get_signature()))
            });
            Arc::make_mut(&mut message.cut).proposal.payload.items.extend(forged);
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut cluster = build_tree_cluster();
        let edit_cut = move |message: &mut Message| {
            if let Message::ChildCut(child_cut) = message {
                edit(Arc::make_mut(child_cut));
            }
        };
        cluster.set_interceptor(HUB, Box::new(Editor(edit_cut)));
        cluster.start_and_warm_up()?;
        assert_eq!(run_load(&mut cluster, 2_000)?, 0, "edit {index}");
        let counts = ["peers_muted", "invalid_blocks"].map(|name| cluster.sum_counter(name));
        assert_eq!(counts, [0, 0], "edit {index}");
        assert!(cluster.sum_counter("block_pulls") + cluster.sum_counter("range_pulls") > 0, "edit {index}");
    }
    Ok(())
}

/// An aggregate that overlaps a later one would otherwise shut that out, and leave too few votes.
#[test]
fn a_hub_cannot_name_the_voters_of_another_subtree() -> TestResult {
    let config =
        ClusterConfig { signature_scheme: SignatureScheme::Bls12381, ..build_tree_config(&build_options()) };
    let mut cluster = build_options().build_cluster_from(config);
    let add_signer = |message: &mut Message| {
        if let Message::Aggregate(aggregate) = message {
            [4, 7].into_iter().for_each(|voter| _ = aggregate.votes.signers.insert(voter));
        }
    };
    // The leader has each block first, and so its aggregate is the first.
    cluster.set_interceptor(2, Box::new(Editor(add_signer)));
    cluster.start_and_warm_up()?;
    assert_eq!((cluster.get_leader(), run_load(&mut cluster, 200)?), (2, 0));
    Ok(())
}
