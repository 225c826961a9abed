//! Owners that give voters different lanes, and sources that fail. Hashes settle each disagreement.

use std::sync::Arc;

use meridel_replica::{Message, PullResponse, SizeClass};
use meridel_sim::{
    Cluster, MILLISECOND_US, MessageGroup, NodeIndex, RuleAction, SECOND_US, Violation, get_secrets,
};
use meridel_types::{Batch, MAX_TRANSFER_COUNT, SignatureScheme};

use crate::{fault_cases::Editor, forgery::*, support::*};

const LEADER: NodeIndex = 2;
const VICTIM: NodeIndex = 0;

/// `muted_count` is the number of provably false responses.
fn assert_no_correct_node_is_blamed(cluster: &Cluster, muted_count: u64) {
    let counts = ["peers_muted", "invalid_blocks", "throttled_peers"].map(|name| cluster.sum_counter(name));
    assert_eq!((counts, cluster.get_leader()), ([muted_count, 0, 0], LEADER));
}

fn withhold_lanes(cluster: &mut Cluster, owners: &'static [NodeIndex], recipients: &'static [NodeIndex]) {
    cluster.add_rule(RuleAction::Drop, |envelope| {
        owners.contains(&envelope.sender)
            && recipients.contains(&envelope.recipient)
            && matches!(envelope.message, Message::LaneData(_))
    });
}

#[test]
fn two_versions_of_a_lane_cost_no_view() -> TestResult {
    const OWNER: NodeIndex = 6;
    let mut cluster = start_cluster(7, 2)?;
    cluster.declare_faulty(OWNER);
    cluster.isolate_nodes(&[OWNER]);
    cluster.run_for(10 * MILLISECOND_US)?;
    for (batch_id, recipients) in [("version-a", [LEADER, 3, 4]), ("version-b", [VICTIM, 1, 5])] {
        let data = build_lane_data(SizeClass::Small, [build_padding_batch(&cluster, OWNER, batch_id, 1)]);
        cluster.inject_copies(OWNER, &recipients, &Message::LaneData(data.into()));
    }
    cluster.run_for(MILLISECOND_US)?;
    let operation = cluster.submit_batch(VICTIM, "batch");
    cluster.wait_for_receipts(&[operation], 100 * MILLISECOND_US)?;
    assert_eq!(cluster.list_batch_ids(), ["version-a", "batch"]);
    assert!(cluster.get_counter(VICTIM, "range_pulls") > 0);
    assert_no_correct_node_is_blamed(&cluster, 0);
    Ok(())
}

#[test]
fn a_lane_that_only_the_leader_gets_is_proposed_rarely() -> TestResult {
    const OWNER: NodeIndex = 6;
    let mut cluster = start_cluster(7, 2)?;
    cluster.declare_faulty(OWNER);
    withhold_lanes(&mut cluster, &[OWNER], &[0, 1, 3, 4, 5]);
    cluster.add_rule(RuleAction::Drop, |envelope| {
        let is_detour = matches!(envelope.message, Message::Handoff { .. } | Message::Forward { .. });
        envelope.sender == OWNER && (is_detour || envelope.get_group() == MessageGroup::Complaint)
    });
    let mut operations = Vec::new();
    for index in 0..100 {
        cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, &format!("b{index}"), 40));
        operations.push(cluster.submit_batch(VICTIM, &format!("b{index}")));
        cluster.run_for(20 * MILLISECOND_US)?;
    }
    cluster.wait_for_receipts(&operations, 100 * MILLISECOND_US)?;
    let pull_count = cluster.get_counter(VICTIM, "range_pulls");
    assert!((1..10).contains(&pull_count), "{pull_count} pulls");
    assert_no_correct_node_is_blamed(&cluster, 0);
    Ok(())
}

/// `VICTIM` gets no lane data, and each of `sources` edits what it sends.
fn start_with_sources(sources: &[NodeIndex], edit: fn(&mut Message)) -> Result<Cluster, Violation> {
    let mut cluster = create_cluster(7, 2);
    sources.iter().for_each(|&node| cluster.set_interceptor(node, Box::new(Editor(edit))));
    cluster.start_and_settle()?;
    withhold_lanes(&mut cluster, &[0, 1, 2, 3, 4, 5, 6], &[VICTIM]);
    Ok(cluster)
}

#[test]
fn sources_that_ignore_or_falsify_pulls_only_delay_a_block() -> TestResult {
    let ignore_pull: fn(&mut Message) = |message| {
        if matches!(message, Message::PullResponse(_) | Message::Proposal(_)) {
            *message = Message::Site(None);
        }
    };
    let omit_batches: fn(&mut Message) = |message| {
        if let Message::PullResponse(response) = message {
            Arc::make_mut(response).ranges.iter_mut().for_each(|(_, batches)| batches.clear());
        }
    };
    // These have the length of the range and a valid signature, so only the payload hash reveals them.
    let replace_batches: fn(&mut Message) = |message| {
        if let Message::PullResponse(response) = message {
            let secrets = get_secrets(3, 0, SignatureScheme::Ed25519);
            for batch in Arc::make_mut(response).ranges.iter_mut().flat_map(|(_, batches)| batches) {
                *batch = Batch { atomic: true, ..Batch::clone(batch) }.sign(&secrets.payment_key);
            }
        }
    };
    for (edit, is_provable) in [(ignore_pull, false), (omit_batches, true), (replace_batches, false)] {
        let mut cluster = start_with_sources(&[5, 6], edit)?;
        let request_count = cluster.count_messages(|envelope| {
            envelope.recipient >= 5 && matches!(envelope.message, Message::PullRequest(_))
        });
        for index in 0..20 {
            cluster.commit_batch(3, &format!("b{index}"))?;
            cluster.run_for(100 * MILLISECOND_US)?;
            assert_eq!(cluster.get_status(VICTIM).ledger_size, index + 1);
        }
        // A source that has failed is asked last.
        assert!((1..=2).contains(&request_count.get()), "{} requests to the liars", request_count.get());
        assert_no_correct_node_is_blamed(&cluster, if is_provable { request_count.get() as u64 } else { 0 });
    }
    Ok(())
}

#[test]
fn a_false_pull_response_does_not_get_the_leader_muted() -> TestResult {
    const SOURCE: NodeIndex = 6;
    let mut cluster = start_with_sources(&[SOURCE], |_| {})?;
    cluster.pause_node(LEADER);
    [1, 3, 4, 5, 6].into_iter().for_each(|node| _ = cluster.submit_batch(node, "batch"));
    cluster.run_for(10 * MILLISECOND_US)?;
    let cut = resume_and_take_cut(&mut cluster, LEADER)?;
    assert_eq!(cut.ranges.len(), 5);
    cluster.inject_copies(LEADER, &cluster.list_followers(), &Message::Cut(cut.clone().into()));

    // Together these exceed the limit of a block.
    let batch = get_batch(build_padding_batch(&cluster, SOURCE, "large", MAX_TRANSFER_COUNT));
    let ranges = cut.ranges.iter().map(|range| (*range, vec![batch.clone()])).collect();
    let (height, hash) = (cut.proposal.header.height, cut.proposal.header.compute_hash());
    cluster.inject_copies(
        SOURCE,
        &[VICTIM],
        &Message::PullResponse(PullResponse { height, hash, ranges }.into()),
    );
    cluster.run_for(SECOND_US / 10)?;
    assert_eq!(cluster.get_counter(VICTIM, "invalid_blocks"), 0);
    assert_eq!(cluster.get_status(VICTIM).ledger_size, 5);
    Ok(())
}
