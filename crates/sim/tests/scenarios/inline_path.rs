//! Progress rests on the work inside proposals, and on complaints. Lanes only make it fast.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use meridel_replica::{Cut, Message, Proposal, Work};
use meridel_sim::{Cluster, Envelope, MILLISECOND_US, MessageGroup, Retry, RuleAction, SECOND_US, get_bank};
use meridel_types::{MotionAction, Payload};

use crate::{forgery::*, support::*};

fn is_lane_traffic(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::LaneData(_) | Message::Handoff { .. })
}

#[test]
fn every_kind_of_work_commits_although_no_lane_delivers() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (view, followers) = (cluster.get_status(0).view, cluster.list_followers());
    cluster.add_rule(RuleAction::Drop, is_lane_traffic);
    followers.iter().for_each(|&node| _ = cluster.submit_batch(node, "batch"));
    cluster.read_accounts(followers[0], 0, Retry::SameNode);
    cluster.wait_for_responses()?;
    // Nobody has acknowledged those lanes, so the leader is not to blame.
    assert_eq!((cluster.list_batch_ids().len(), cluster.get_status(0).view), (4, view));
    cluster.submit_proof(followers[0], followers[1]);
    cluster.wait_for_responses()?;
    assert!(!cluster.is_voter(followers[1]));
    Ok(())
}

#[test]
fn a_leader_that_stalls_one_lane_cannot_hold_up_its_bank() -> TestResult {
    let mut cluster = start_cluster(7, 2)?;
    let (leader, owner) = (cluster.get_leader(), cluster.list_followers()[4]);
    let complaint_count = cluster.count_messages(move |envelope| {
        envelope.sender == owner && envelope.get_group() == MessageGroup::Complaint
    });
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        (envelope.sender, envelope.recipient) == (owner, leader) && is_lane_traffic(envelope)
    });
    let operations = Vec::from_iter((0..100).map(|index| cluster.submit_batch(owner, &format!("b{index}"))));
    cluster.wait_for_receipts(&operations, SECOND_US)?;
    assert!(complaint_count.get() > 0);
    Ok(())
}

#[test]
fn a_lane_that_the_leader_lacks_makes_no_other_voter_complain() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (view, followers) = (cluster.get_status(0).view, cluster.list_followers());
    let owner = followers[0];
    cluster.declare_faulty(owner);
    cluster.add_rule(RuleAction::Drop, move |envelope| envelope.sender == owner);
    cluster.run_for(10 * MILLISECOND_US)?;
    let data =
        build_lane_data(meridel_replica::SizeClass::Small, [build_padding_batch(&cluster, 0, "hidden", 1)]);
    let acknowledgment_count =
        cluster.count_messages(|envelope| matches!(envelope.message, Message::Acknowledgments(_)));
    let complaint_count = cluster.count_messages(|envelope| envelope.get_group() == MessageGroup::Complaint);
    cluster.inject_copies(owner, &followers[1..], &Message::LaneData(data.into()));
    cluster.run_for(2 * SECOND_US)?;
    assert!(acknowledgment_count.get() >= 2);
    assert_eq!((complaint_count.get(), cluster.get_status(0).view), (0, view));
    Ok(())
}

fn drop_forwards_to_leader(cluster: &mut Cluster) -> usize {
    let leader = cluster.get_leader();
    cluster.block_groups(RuleAction::Drop, &[MessageGroup::Forward], &[leader]);
    leader
}

#[test]
fn a_leader_that_ignores_a_motion_in_a_halt_is_replaced() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.submit_motion(0, MotionAction::Exclude { bank: get_bank(3) });
    cluster.settle()?;
    assert!(cluster.checker.model.is_halted());
    let leader = drop_forwards_to_leader(&mut cluster);
    let operation = cluster.submit_motion(0, MotionAction::WithdrawExclusion { bank: get_bank(3) });
    cluster.wait_for_receipts(&[operation], SECOND_US)?;
    assert_ne!(cluster.get_leader(), leader);
    Ok(())
}

#[test]
fn a_block_that_never_commits_does_not_stop_the_timer_of_its_motion() -> TestResult {
    let mut cluster = start_cluster(7, 2)?;
    let cuts = Rc::new(RefCell::new(BTreeMap::new()));
    let sent_cuts = Rc::clone(&cuts);
    cluster.count_messages(move |envelope| {
        let Message::Cut(cut) = &envelope.message else { return false };
        sent_cuts.borrow_mut().insert(cut.proposal.header.get_rank(), Cut::clone(cut)).is_none()
    });
    // Every exclusion is refused, so no further proof ends the view of a leader that equivocates.
    (0..7).for_each(|node| _ = cluster.submit_proof(0, node));
    cluster.settle()?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.declare_faulty(leader);
    cluster.add_rule(RuleAction::Drop, move |envelope| match envelope.message {
        Message::Ping { .. } | Message::Pong { .. } | Message::Forward { .. } => false,
        _ => [envelope.sender, envelope.recipient].contains(&leader),
    });
    let (_, parent) = cuts.borrow_mut().pop_last().expect("the proofs have committed");
    let action = MotionAction::WithdrawExclusion { bank: get_bank(followers[0]) };
    let operation = cluster.submit_motion(followers[0], action);
    cluster.run_for(10 * MILLISECOND_US)?;
    let (_, cut) = cuts.borrow_mut().pop_last().expect("the leader has proposed");
    assert_eq!(cut.proposal.header.parent_hash, parent.proposal.header.compute_hash());

    // Only the origin gets the motion's block, and an empty one commits in its place.
    let mut empty = Proposal { payload: Payload::default(), ..cut.proposal.clone() };
    (empty.header.ledger, empty.header.payload_hash) =
        (parent.proposal.header.ledger, empty.payload.compute_hash());
    sign_proposal(&mut empty, leader, cluster.chain_id);
    cluster.inject_copies(leader, &followers[..1], &Message::Cut(cut.into()));
    cluster.inject_copies(leader, &followers[1..], &Message::Proposal(empty.into()));
    cluster.wait_for_receipts(&[operation], 2 * SECOND_US)
}

#[test]
fn voters_watch_one_small_batch_of_each_debtor() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let [sender, watcher, _] = cluster.list_followers()[..] else { unreachable!() };
    drop_forwards_to_leader(&mut cluster);
    // The debtor, the transfers, and the batches that are watched afterwards.
    for (index, (debtor, transfer_count, expected)) in
        [(0, 100, 0), (0, 2, 1), (0, 2, 1), (1, 2, 2)].into_iter().enumerate()
    {
        let work =
            vec![Work::Item(build_padding_batch(&cluster, debtor, &format!("b{index}"), transfer_count))];
        cluster.inject_copies(sender, &[watcher], &Message::Forward { work, is_overdue: true });
        cluster.run_for(MILLISECOND_US)?;
        assert_eq!(cluster.get_status(watcher).mempool_count, expected, "batch {index}");
    }
    Ok(())
}
