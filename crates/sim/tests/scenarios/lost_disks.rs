//! Lost disks together with n - 2f - 1 liars, and every way in which a node learns of its loss.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use meridel_replica::Message;
use meridel_sim::{
    Cluster, DiskFault, Envelope, MILLISECOND_US, MessageGroup, NodeIndex, Retry, RuleAction, RuleId,
    SECOND_US, Violation, get_bank,
};
use meridel_types::{
    MemberStatus, MotionAction,
    api::{NodePhase, Request, Response},
    compute_members_hash,
};

use crate::{forgery::find_proposal, support::*};

const LIAR: NodeIndex = 0;
const REPLACED: NodeIndex = 1;
const CURRENT: NodeIndex = 2;
const LAGGING: NodeIndex = 3;

/// `REPLACED` has voted for a committed batch two views above `LAGGING` and the liar's twin, and
/// has then lost its disk. It is down, and can hear only those two.
struct Split {
    cluster: Cluster,
    twin: NodeIndex,
    partition: RuleId,
    handover_rule: RuleId,
    /// The certificate that opened the view of the batch.
    timeout_certificate: Message,
}

impl Split {
    fn create(is_disk_empty: bool) -> Result<Self, Violation> {
        let mut cluster = create_cluster(4, 1);
        let twin = cluster.add_twin(LIAR);
        cluster.start_and_settle()?;
        let (old_view, backup) = (cluster.get_status(LAGGING).view, cluster.copy_disk(REPLACED));
        let partition = cluster.isolate_nodes(&[LAGGING, twin]);
        let timeout_certificate = Rc::new(RefCell::new(None));
        let newest_timeout_certificate = Rc::clone(&timeout_certificate);
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            if let Some(proposal) = find_proposal(&envelope.message)
                && let Some(justification) = &proposal.justification
            {
                newest_timeout_certificate
                    .replace(Some(Message::TimeoutCertificate(justification.timeouts.clone())));
            }
            false
        });
        // Complaints of f + 1 voters end a view.
        for (sender, recipient) in
            [LIAR, REPLACED, CURRENT].into_iter().flat_map(|node| [(LIAR, node), (LAGGING, node)])
        {
            let message = Message::Complaint { epoch: 0, through_view: old_view + 1 };
            cluster.inject_message(Envelope { sender, recipient, message });
        }
        cluster.wait_until("a block commits two views later", |cluster| {
            cluster.get_status(CURRENT).committed_rank.view == old_view + 2
        })?;
        assert_eq!((cluster.get_leader(), cluster.commit_batch(CURRENT, "first")?.position), (LIAR, 0));

        cluster.break_disk(REPLACED, if is_disk_empty { DiskFault::Empty } else { DiskFault::Old(backup) });
        cluster.take_rule(partition);
        let side = [LAGGING, twin, REPLACED];
        let partition = cluster.add_rule(RuleAction::Hold, move |envelope| {
            side.contains(&envelope.sender) != side.contains(&envelope.recipient)
        });
        let handover_rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::Complaint], &side);
        cluster.run_for(400 * MILLISECOND_US)?;
        let timeout_certificate = timeout_certificate.take().expect("the view has a first block");
        Ok(Self { cluster, twin, partition, handover_rule, timeout_certificate })
    }

    fn start_replaced_node(&mut self) -> TestResult {
        self.cluster.start_node(REPLACED)?;
        self.cluster.run_for(50 * MILLISECOND_US)
    }

    fn get_state(&self) -> (NodePhase, bool) {
        let status = self.cluster.get_status(REPLACED);
        (status.phase, status.data_loss_id.is_some())
    }

    /// The liar takes its side into the view of the committed batch, and proposes another one there.
    fn attempt_fork(&mut self) -> TestResult {
        for (sender, recipient) in [(self.twin, REPLACED), (self.twin, LAGGING), (LAGGING, self.twin)] {
            self.cluster.inject_message(Envelope {
                sender,
                recipient,
                message: self.timeout_certificate.clone(),
            });
        }
        self.cluster.submit_batch(LAGGING, "second");
        self.cluster.run_for(SECOND_US)?;
        assert_eq!((self.get_state(), self.cluster.get_ledger_size()), ((NodePhase::Recovering, true), 1));
        Ok(())
    }

    fn heal(mut self) -> TestResult {
        self.cluster.crash_node(self.twin);
        [self.partition, self.handover_rule].into_iter().for_each(|rule| _ = self.cluster.take_rule(rule));
        self.cluster.settle()?;
        // The twins may also have been convicted of their two proposals.
        let batch_count = self.cluster.list_batch_ids().len();
        assert_eq!((self.get_state(), batch_count), ((NodePhase::Voting, false), 2));
        Ok(())
    }
}

#[test]
fn an_empty_disk_and_one_liar_among_four_voters_cause_no_fork() -> TestResult {
    let mut split = Split::create(true)?;
    split.start_replaced_node()?;
    split.attempt_fork()?;
    split.heal()
}

#[test]
fn a_restart_with_the_data_loss_mark_waits_for_a_full_quorum_too() -> TestResult {
    let mut split = Split::create(true)?;
    split.start_replaced_node()?;
    split.cluster.crash_node(REPLACED);
    split.cluster.run_for(400 * MILLISECOND_US)?;
    split.start_replaced_node()?;
    split.attempt_fork()?;
    split.heal()
}

#[test]
fn an_old_disk_that_a_timeout_certificate_reveals_after_the_fence_causes_no_fork() -> TestResult {
    let mut split = Split::create(false)?;
    split.start_replaced_node()?;
    assert_eq!(split.get_state(), (NodePhase::Fenced, false));
    split.attempt_fork()?;
    split.heal()
}

#[test]
fn a_witness_that_arrives_after_the_fence_sets_the_data_loss_mark() -> TestResult {
    let mut split = Split::create(false)?;
    split.start_replaced_node()?;
    assert_eq!(split.get_state(), (NodePhase::Fenced, false));
    // Only the request and its answer cross the partition.
    for (sender, recipient) in [(REPLACED, CURRENT), (CURRENT, REPLACED)] {
        let held = split.cluster.take_rule(split.partition);
        let side = [LAGGING, split.twin, REPLACED];
        split.partition = split.cluster.add_rule(RuleAction::Hold, move |envelope| {
            side.contains(&envelope.sender) != side.contains(&envelope.recipient)
        });
        let selected = held.into_iter().filter(|envelope| {
            (envelope.sender, envelope.recipient, envelope.get_group())
                == (sender, recipient, MessageGroup::Recovery)
        });
        selected.for_each(|envelope| split.cluster.inject_message(envelope));
        split.cluster.run_for(10 * MILLISECOND_US)?;
    }
    assert_eq!(split.get_state(), (NodePhase::Recovering, true));
    split.attempt_fork()?;
    split.heal()
}

fn start_five_voters(uses_snapshots: bool) -> Result<Cluster, Violation> {
    let mut config = build_config(5, 1);
    if uses_snapshots {
        config.settings.snapshot_distance = 1;
    }
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    Ok(cluster)
}

#[test]
fn an_own_vote_on_a_skipped_epoch_certificate_reveals_an_old_disk() -> TestResult {
    for uses_snapshots in [false, true] {
        let mut cluster = start_five_voters(uses_snapshots)?;
        let (backup, excluded) = (cluster.copy_disk(REPLACED), 4);
        // The node signs the epoch certificate, and nothing in the next epoch.
        cluster.crash_node(excluded);
        cluster.add_rule(RuleAction::Drop, |envelope| {
            envelope.sender == REPLACED
                && matches!(&envelope.message, Message::Vote(vote) if vote.statement.epoch == 1)
        });
        cluster.submit_proof(CURRENT, excluded);
        cluster.wait_for_responses()?;
        cluster.break_disk(REPLACED, DiskFault::Old(backup));
        cluster.commit_batch(CURRENT, "in the next epoch")?;
        cluster.run_for(SECOND_US)?;
        cluster.start_node(REPLACED)?;
        cluster.settle()?;
        let counters = cluster.get_status(REPLACED).counters;
        assert_eq!(
            (counters.get("data_losses"), counters.contains_key("snapshots")),
            (Some(&1), uses_snapshots)
        );
    }
    Ok(())
}

#[test]
fn an_own_vote_on_the_certificate_of_a_snapshot_reveals_an_old_disk() -> TestResult {
    for is_disk_old in [false, true] {
        let mut cluster = start_five_voters(true)?;
        let backup = cluster.copy_disk(REPLACED);
        // With one voter down, every certificate holds the votes of all others.
        cluster.crash_node(if is_disk_old { 4 } else { REPLACED });
        cluster.commit_batch(CURRENT, "first")?;
        cluster.commit_batch(CURRENT, "second")?;
        if is_disk_old {
            cluster.break_disk(REPLACED, DiskFault::Old(backup));
        }
        cluster.run_for(SECOND_US)?;
        cluster.add_rule(RuleAction::Drop, |envelope| match &envelope.message {
            Message::RecoveryAnswer(_) => true,
            Message::SyncResponse(response) => response.snapshot.is_none(),
            _ => false,
        });
        cluster.start_node(REPLACED)?;
        cluster.wait_until("the node adopts a snapshot", |cluster| {
            cluster.get_status(REPLACED).counters.contains_key("snapshots")
        })?;
        assert_eq!(cluster.get_status(REPLACED).data_loss_id.is_some(), is_disk_old);
    }
    Ok(())
}

#[test]
fn an_answer_to_a_request_of_an_earlier_epoch_does_not_count() -> TestResult {
    let (mut cluster, other) = (start_five_voters(false)?, 4);
    let backup = cluster.copy_disk(REPLACED);
    // The node signs neither the epoch certificate nor the newest certificates, so only a witness shows its loss.
    cluster.crash_node(REPLACED);
    let voting_key = cluster.find_next_voting_key(other).expect("the bank has another key");
    cluster.submit_motion(CURRENT, MotionAction::ReplaceVotingKey { bank: get_bank(other), voting_key });
    cluster.wait_for_responses()?;
    cluster.start_node(REPLACED)?;
    cluster.settle()?;
    cluster.crash_node(other);
    cluster.commit_batch(CURRENT, "with its vote")?;
    cluster.start_node(other)?;
    cluster.settle()?;
    cluster.break_disk(REPLACED, DiskFault::Old(backup));
    cluster.crash_node(other);
    cluster.start_node(other)?;
    cluster.commit_batch(CURRENT, "without its vote")?;

    let answer_rule =
        cluster.add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::RecoveryAnswer(_)));
    let request_rule = cluster.add_rule(RuleAction::Drop, |envelope| {
        matches!(envelope.message, Message::RecoveryRequest { progress, .. } if progress.epoch == 1)
    });
    cluster.start_node(REPLACED)?;
    cluster.run_for(SECOND_US)?;
    let status = cluster.get_status(REPLACED);
    assert_eq!((status.epoch, status.data_loss_id), (1, None));
    cluster.remove_rule(answer_rule);
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.get_status(REPLACED).phase, NodePhase::Recovering);
    cluster.remove_rule(request_rule);
    cluster.settle()?;
    assert_eq!(cluster.get_status(REPLACED).counters.get("data_losses"), Some(&1));
    Ok(())
}

#[test]
fn lost_disks_are_repaired_while_they_and_the_crashed_voters_number_f() -> TestResult {
    for lost_count in 1..=3 {
        let mut cluster = start_cluster(10, 3)?;
        cluster.commit_batch(9, "saved")?;
        (lost_count..3).for_each(|node| cluster.crash_node(node));
        (0..lost_count).for_each(|node| cluster.break_disk(node, DiskFault::Empty));
        (0..lost_count).try_for_each(|node| cluster.start_node(node))?;
        cluster.settle()?;
        assert_eq!(cluster.commit_batch(0, "next")?.position, 1);
    }
    Ok(())
}

#[test]
fn an_observer_clears_its_data_loss_mark_on_an_idle_ledger() -> TestResult {
    let (mut cluster, observer) = (start_cluster(5, 1)?, 4);
    cluster.submit_proof(0, observer);
    cluster.settle()?;
    cluster.break_disk(observer, DiskFault::Empty);
    cluster.start_node(observer)?;
    cluster.settle()?;
    let status = cluster.get_status(observer);
    assert_eq!((status.phase, status.data_loss_id), (NodePhase::Observing, None));
    Ok(())
}

#[test]
fn a_node_proves_the_members_without_a_quorum() -> TestResult {
    for has_later_commit in [false, true] {
        let mut cluster = start_cluster(5, 1)?;
        cluster.submit_proof(0, 4);
        cluster.wait_until("the epoch has changed", |cluster| cluster.get_status(0).epoch == 1)?;
        if has_later_commit {
            cluster.commit_batch(0, "later")?;
        }
        (1..5).for_each(|node| cluster.crash_node(node));
        let operations = [(); 2].map(|()| cluster.send_request(0, Request::GetMemberProof, Retry::Never));
        cluster.run_for(SECOND_US)?;
        let [mut proof, concurrent] = operations.map(|operation| match cluster.find_response(operation) {
            Some(Response::MemberProof(proof)) => proof.clone(),
            response => panic!("{response:?} is no member proof"),
        });
        assert!(Arc::ptr_eq(&proof.members, &concurrent.members), "each response has a copy of the list");
        assert_eq!(
            (proof.verify_members(), proof.certificate.header.epoch),
            (Ok(()), has_later_commit.into())
        );
        assert_eq!(proof.members[4].status, MemberStatus::Excluded { position: 0 });
        Arc::make_mut(&mut proof.members)[4].status = MemberStatus::Voter;
        assert!(proof.verify_members().is_err());
        proof.state.members_hash = compute_members_hash(&proof.members);
        assert!(proof.verify_members().is_err());
    }
    Ok(())
}

#[test]
fn a_node_that_lost_data_serves_no_history_until_f_plus_1_voters_confirm_its_members() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.commit_batch(0, "first")?;
    (1..4).for_each(|node| cluster.crash_node(node));
    cluster.break_disk(REPLACED, DiskFault::Damaged);
    cluster.start_node(REPLACED)?;
    cluster.run_for(SECOND_US)?;
    let has_response = Rc::new(RefCell::new(false));
    let observed = Rc::clone(&has_response);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        *observed.borrow_mut() |=
            envelope.sender == REPLACED && matches!(envelope.message, Message::RepairResponse { .. });
        false
    });
    let message =
        Message::RepairRequest(meridel_replica::StoredRange { position: 0, offset: 0, length: 100 });
    cluster.inject_message(Envelope { sender: 0, recipient: REPLACED, message });
    cluster.run_for(5 * SECOND_US)?;
    assert!(!*has_response.borrow());
    cluster.start_node(2)?;
    cluster.wait_until("the request is answered", |_| *has_response.borrow())?;
    assert_eq!(cluster.get_status(REPLACED).phase, NodePhase::Recovering);
    Ok(())
}
