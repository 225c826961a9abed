//! Cuts that name what a voter already holds.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use meridel_replica::{Cut, LaneId, LaneRange, Message, SizeClass, compute_checksum, extend_hash};
use meridel_sim::{ClusterConfig, MILLISECOND_US, MessageGroup, Retry, RuleAction};
use meridel_types::{Hash, MAX_TRANSFER_COUNT};

use crate::{forgery::*, support::*};

#[test]
fn a_node_restarts_after_a_repeated_cut_of_a_replayed_block() -> TestResult {
    let config = ClusterConfig { checkpoint_record_count: 1, ..ClusterConfig::new(4, 1) };
    let mut cluster = start_default_cluster(config, &[])?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    let cuts = Rc::new(RefCell::new(Vec::new()));
    let recorded_cuts = Rc::clone(&cuts);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        if matches!(envelope.message, Message::Cut(_)) {
            recorded_cuts.borrow_mut().push(envelope.message.clone());
        }
        false
    });
    let rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::CommitVote], &[0, 1, 2, 3]);
    for _ in 0..2 {
        cluster.read_accounts(leader, leader, Retry::Never);
        cluster.run_for(10 * MILLISECOND_US)?;
    }
    cluster.crash_node(follower);
    cluster.start_node(follower)?;
    let first_cut = cuts.borrow()[0].clone();
    cluster.inject_copies(leader, &[follower], &first_cut);
    cluster.run_for(500 * MILLISECOND_US)?;
    assert!(cluster.get_counter(follower, "checkpoints") > 0);
    cluster.crash_node(follower);
    cluster.start_node(follower)?;
    cluster.remove_rule(rule);
    cluster.commit_batch(follower, "batch")?;
    cluster.settle()
}

#[test]
fn skipped_batches_count_against_the_bytes_of_a_branch() -> TestResult {
    const MAX_BRANCH_BYTES: u64 = 64 << 20;
    let mut cluster = start_default_cluster(ClusterConfig::new(4, 1), &[])?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.declare_faulty(leader);
    cluster.pause_node(leader);
    cluster.read_accounts(leader, leader, Retry::Never);
    cluster.run_for(10 * MILLISECOND_US)?;
    let mut cut = resume_and_take_cut(&mut cluster, leader)?;
    cluster.pause_node(leader);

    let padding = get_batch(build_padding_batch(&cluster, leader, "skipped", MAX_TRANSFER_COUNT));
    let mut batch = meridel_types::Batch::clone(&padding);
    batch.predecessor = Some("missing".into());
    let item = cluster.sign_batch(batch);
    let (batch, data) = (get_batch(item.clone()), build_lane_data(SizeClass::Large, [item]));
    let (length, lane_hash) =
        (data.bytes.len() as u64, extend_hash(&Hash::ZERO, &batch.compute_signing_digest(), &batch));
    cluster.inject_copies(leader, &[follower], &Message::LaneData(data.into()));
    let vote_count = cluster.count_messages(move |envelope| {
        (envelope.sender, envelope.recipient, envelope.get_group())
            == (follower, leader, MessageGroup::PrepareVote)
    });
    for _ in 0..50 {
        let lane = LaneId { owner: leader as u8, class: SizeClass::Large };
        let checksum = compute_checksum(&lane_hash, &cut.proposal.header.parent_hash.0);
        cut.ranges = vec![LaneRange { lane, start: 1, length, checksum }];
        sign_proposal(&mut cut.proposal, leader, cluster.chain_id);
        cluster.inject_copies(leader, &[follower], &Message::Cut(Arc::new(Cut::clone(&cut))));
        let header = &mut cut.proposal.header;
        (header.parent_hash, header.height) = (header.compute_hash(), header.height + 1);
    }
    cluster.run_for(100 * MILLISECOND_US)?;
    assert_eq!(vote_count.get() as u64, MAX_BRANCH_BYTES.div_ceil(length));
    Ok(())
}
