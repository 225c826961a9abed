//! Faults that other systems shipped. Each test generalizes the public report that it names.

use std::sync::Arc;

use meridel_adversary::Behavior;
use meridel_replica::{Interceptor, Message, Now, Progress, Routed, Work};
use meridel_sim::{
    Cluster, DiskFault, Envelope, MILLISECOND_US, MessageGroup, NodeIndex, Retry, RuleAction, SECOND_US,
    Trigger, Violation, get_bank, get_secrets,
};
use meridel_types::{
    Accusation, Certificate, DAY_MS, Date, EquivocationProof, ErrorCode, Hash, HistoryCheck, HistoryPage,
    Item, MotionAction, Rank, Signature, SignedBatch, StatementKind,
    api::{NodePhase, NodeStatus, Request},
};

use crate::support::*;

/// Edits every message that a faulty node sends.
pub struct Editor<F>(pub F);

impl<F: FnMut(&mut Message) + Send> Interceptor for Editor<F> {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Outgoing { message, .. } = &mut message {
            self.0(message);
        }
        routed.push(message);
    }

    fn poll(&mut self, _now: Now, _get_status: &dyn Fn() -> NodeStatus, _routed: &mut Vec<Routed>) -> u64 {
        u64::MAX
    }
}

/// Offers `proof` as a submission, an operator's flag, a peer's flag and forwarded work.
fn offer_proof_on_every_path(
    cluster: &mut Cluster,
    sender: NodeIndex,
    recipient: NodeIndex,
    proof: EquivocationProof,
) {
    let (accusation, item) = (Accusation::from(&proof), Item::Proof(Box::new(proof)));
    cluster.send_request(recipient, Request::Submit(item.clone()), Retry::Never);
    cluster.send_request(recipient, Request::RaiseFlag(Box::new(accusation.clone())), Retry::Never);
    let transport_key = &get_secrets(sender, 0, cluster.config.signature_scheme).transport_key;
    let flag = Message::Flag(Box::new(accusation.sign(cluster.chain_id, get_bank(sender), transport_key)));
    for message in [flag, Message::Forward { work: vec![Work::Item(item)], is_overdue: true }] {
        cluster.inject_message(Envelope { sender, recipient, message });
    }
}

/// <https://github.com/diem/diem/pull/6094>
#[test]
fn messages_of_an_old_epoch_are_dropped_after_catch_up() -> TestResult {
    let mut cluster = start_cluster(6, 1)?;
    let [late, offender, entry_node] = cluster.list_followers()[..3] else { unreachable!() };
    let kinds = &[
        MessageGroup::Proposal,
        MessageGroup::PrepareVote,
        MessageGroup::CommitVote,
        MessageGroup::CommitCertificate,
    ];
    let rule = cluster.block_groups(RuleAction::Hold, kinds, &[late]);
    cluster.submit_proof(entry_node, offender);
    cluster.wait_until("the late node has caught up", |cluster| cluster.get_status(late).epoch == 1)?;

    let held = cluster.take_rule(rule);
    assert!(held.iter().any(|envelope| envelope.get_group() == MessageGroup::CommitVote));
    held.into_iter().for_each(|envelope| cluster.inject_message(envelope));
    assert_eq!(cluster.commit_batch(late, "batch")?.entry.epoch, 1);
    cluster.settle()
}

/// <https://github.com/microsoft/CCF/issues/3948>
#[test]
fn a_pending_voter_does_not_count_in_the_old_epoch() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.start_node(4)?;
    cluster.submit_motion(leader, MotionAction::Register { member: cluster.build_member(4) });
    cluster.settle()?;

    // The admission is prepared. Two old voters and the new one would be three votes.
    let (leader, epoch) = (cluster.get_leader(), cluster.get_epoch());
    let stopped = [leader, *followers.iter().find(|&&node| node != leader).unwrap()];
    let rule = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &[0, 1, 2, 3, 4]);
    cluster.submit_motion(leader, MotionAction::Admit { member: cluster.build_member(4) });
    assert!(cluster.run_until_trigger(Trigger::ClosingCommitVote, SECOND_US)?.is_some());
    cluster.run_for(10 * MILLISECOND_US)?;
    stopped.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.remove_rule(rule);
    let view = cluster.get_status(4).view;
    cluster.run_for(5 * SECOND_US)?;
    assert_eq!((cluster.get_epoch(), cluster.get_status(4).view), (epoch, view));

    cluster.start()?;
    cluster.settle()?;
    assert!(cluster.is_voter(4));
    Ok(())
}

/// <https://github.com/celo-org/celo-blockchain/issues/253>
#[test]
fn three_of_five_voters_commit_nothing() -> TestResult {
    let leader = start_cluster(5, 1)?.get_leader();
    let mut cluster = create_cluster(5, 1);
    let twin = cluster.add_twin(leader);
    cluster.start_and_settle()?;
    let honest: Vec<_> = (0..5).filter(|&node| node != leader).collect();

    let rule = cluster.isolate_nodes(&[twin, honest[0], honest[1]]);
    cluster.submit_batch(honest[0], "left");
    cluster.submit_batch(honest[2], "right");
    cluster.run_for(3 * SECOND_US)?;
    assert_eq!(cluster.get_ledger_size(), 0);
    cluster.remove_rule(rule);
    cluster.settle()
}

/// <https://github.com/hyperledger/besu/pull/9870>
#[test]
fn approvals_do_not_accumulate_across_submissions_and_epochs() -> TestResult {
    let mut cluster = start_cluster(6, 1)?;
    let mut motion = cluster.build_motion(MotionAction::Exclude { bank: get_bank(1) });
    let approvals = std::mem::take(&mut motion.approvals);
    let mut submit_approvals = |cluster: &mut Cluster, banks: &[usize]| {
        motion.approvals = banks.iter().map(|&index| approvals[index]).collect();
        cluster.submit_item(0, Item::Motion(motion.clone()))
    };
    let first = submit_approvals(&mut cluster, &[0, 2, 3, 5]);
    cluster.submit_proof(0, 5);
    cluster.settle()?;
    cluster.crash_node(2);
    cluster.start_node(2)?;

    // The quorum is now 4, but the approval of the excluded bank no longer counts.
    let operations =
        [first, submit_approvals(&mut cluster, &[4]), submit_approvals(&mut cluster, &[0, 2, 3, 5])];
    cluster.settle()?;
    for operation in operations {
        assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::InsufficientApprovals));
    }
    assert!(cluster.is_voter(1));
    Ok(())
}

/// <https://github.com/commonwarexyz/monorepo/issues/2944>
#[test]
fn one_vote_twice_is_no_proof() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let vote = cluster.sign_statement(2, cluster.build_statement(1));
    for recipient in 1..4 {
        offer_proof_on_every_path(
            &mut cluster,
            0,
            recipient,
            EquivocationProof { offender: get_bank(2), first: vote, second: vote },
        );
    }
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.commit_batch(2, "batch")?.position, 0);
    Ok(())
}

/// <https://github.com/tari-project/tari-ootle/pull/2649>
#[test]
fn a_vote_with_other_signature_bytes_is_no_offence_and_counts_once() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    // A commit vote on that block would pass for one on the batch.
    cluster.wait_until("the first block has committed", |cluster| {
        (0..4).all(|node| cluster.get_status(node).committed_rank.height > 0)
    })?;
    followers[1..].iter().for_each(|&node| cluster.pause_node(node));
    let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::PrepareVote], &[leader]);
    cluster.submit_batch(leader, "batch");
    cluster.run_for(10 * MILLISECOND_US)?;
    let envelope = cluster.take_rule(rule).remove(0);

    let Message::Vote(mut vote) = envelope.message.clone() else { unreachable!() };
    let mut bytes = meridel_types::encode(&vote.signature);
    bytes[1] ^= 1;
    vote.signature = meridel_types::decode(&bytes).unwrap();
    for message in [envelope.message.clone(), Message::Vote(vote), envelope.message.clone()] {
        cluster.inject_message(Envelope { message, ..envelope.clone() });
    }
    assert_eq!(cluster.run_until_trigger(Trigger::CommitVote, 50 * MILLISECOND_US)?, None);

    followers[1..].iter().try_for_each(|&node| cluster.resume_node(node))?;
    cluster.settle()?;
    assert_eq!(cluster.get_ledger_size(), 1);
    Ok(())
}

/// <https://github.com/tendermint/tendermint/security/advisories/GHSA-p658-8693-mhvg>
#[test]
fn a_proof_is_valid_whatever_its_observer_has_seen() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    let [lagging, offender, first, second] = cluster.list_followers()[..4] else { unreachable!() };
    let rule = cluster.isolate_nodes(&[lagging]);
    cluster.commit_batch(first, "missed")?;

    // Two observers hold the halves in opposite orders, for a block that nobody has seen.
    let proof = cluster.build_proof(offender);
    let swapped = EquivocationProof { first: proof.second, second: proof.first, ..proof.clone() };
    for (sender, peer, proof) in [(first, second, proof), (second, first, swapped)] {
        offer_proof_on_every_path(&mut cluster, sender, peer, proof.clone());
        offer_proof_on_every_path(&mut cluster, sender, lagging, proof);
    }
    cluster.wait_until("the offender is excluded", |cluster| !cluster.is_voter(offender))?;
    cluster.remove_rule(rule);
    cluster.settle()?;
    assert_eq!((cluster.get_ledger_size(), cluster.get_status(lagging).voter_count), (2, 6));
    Ok(())
}

/// <https://github.com/tendermint/tendermint/issues/3418>
#[test]
fn a_key_without_its_signing_record_signs_nothing_twice() -> TestResult {
    for is_wiped in [true, false] {
        let mut cluster = start_cluster(4, 1)?;
        let leader = cluster.get_leader();
        let follower = cluster.list_followers()[0];
        let rule = cluster.isolate_nodes(&[leader]);
        cluster.send_request(
            leader,
            Request::Submit(cluster.sign_batch(cluster.build_batch(0, "first", 1))),
            Retry::Never,
        );
        assert_eq!(cluster.run_until_trigger(Trigger::Proposal, SECOND_US)?, Some(leader));
        if is_wiped {
            cluster.break_disk(leader, DiskFault::Empty)
        } else {
            cluster.crash_node(leader)
        }
        cluster.remove_rule(rule);
        cluster.start_node(leader)?;
        cluster.submit_batch(leader, "second");
        cluster.settle()?;

        // The restarted node's vote is needed.
        cluster.crash_node(follower);
        cluster.commit_batch(leader, "third")?;
    }
    Ok(())
}

/// <https://github.com/tendermint/tendermint/issues/573>
#[test]
fn damage_is_not_treated_as_a_torn_tail_and_its_repair_can_be_repeated() -> TestResult {
    for write_count in 0..12 {
        let mut cluster = start_cluster(4, 1)?;
        cluster.commit_batch(0, "saved")?;
        cluster.crash_node(3);
        cluster.start_node(3)?;
        assert_eq!(cluster.get_status(3).data_loss_id, None);
        cluster.settle()?;

        // The mark must survive a power loss at every write, for as long as no peer can be reached.
        cluster.break_disk(3, DiskFault::Damaged);
        let rule = cluster.isolate_nodes(&[3]);
        cluster.set_write_budget(3, Some(write_count));
        cluster.start_node(3)?;
        cluster.run_for(50 * MILLISECOND_US)?;
        cluster.crash_node(3);
        cluster.start_node(3)?;
        assert!(cluster.get_status(3).data_loss_id.is_some());

        // The repair itself is interrupted too.
        cluster.set_write_budget(3, Some(write_count));
        cluster.remove_rule(rule);
        cluster.run_for(300 * MILLISECOND_US)?;
        cluster.set_write_budget(3, None);
        cluster.start_node(3)?;
        cluster.settle()?;
    }
    Ok(())
}

/// Starts seven voters, of which node 0 edits its messages, and restarts node 3 with an empty disk.
fn restart_next_to_liar(
    edit: impl FnMut(&mut Message) + Send + 'static,
) -> Result<Cluster, meridel_sim::Violation> {
    let mut cluster = create_cluster(7, 2);
    cluster.set_interceptor(0, Box::new(Editor(edit)));
    cluster.start_and_settle()?;
    (0..5).try_for_each(|index| cluster.commit_batch(1, &format!("b{index}")).map(drop))?;
    cluster.break_disk(3, DiskFault::Empty);
    cluster.start_node(3)?;
    Ok(cluster)
}

/// <https://github.com/cometbft/cometbft/security/advisories/GHSA-22qq-3xwm-r5x4>
#[test]
fn a_claimed_height_that_never_arrives_stalls_nobody() -> TestResult {
    let mut claim = u64::MAX;
    let mut cluster = restart_next_to_liar(move |message| {
        if let Message::Ping { progress, .. } | Message::Pong { progress, .. } = message {
            claim -= 1 << 40;
            (progress.ledger_size, progress.committed_rank.height) = (claim, claim);
        }
    })?;
    cluster.run_for(100 * MILLISECOND_US)?;
    cluster.crash_node(0);
    cluster.settle()?;
    assert_eq!(cluster.get_status(3).ledger_size, 5);
    Ok(())
}

/// Restarts node 3 after two batches and an exclusion. For 3 s, a rule drops what `is_dropped` selects of the
/// messages to it, unless the faulty node 0 sends them. Returns the status of node 3 after that time.
fn catch_up_from_liar(
    mut cluster: Cluster,
    is_dropped: fn(&Envelope) -> bool,
) -> Result<NodeStatus, Violation> {
    cluster.start_and_settle()?;
    cluster.crash_node(3);
    let original = cluster.commit_batch(1, "original")?;
    cluster.submit_proof(1, 7);
    cluster.wait_for_responses()?;
    cluster.commit_batch(1, "later")?;

    let rule = cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.sender != 0 && envelope.recipient == 3 && is_dropped(envelope)
    });
    cluster.start_node(3)?;
    cluster.run_for(3 * SECOND_US)?;
    let status = cluster.get_status(3);
    cluster.remove_rule(rule);
    cluster.settle()?;

    // The duplicate table, the voters and the fault bound are the true ones.
    let retry = cluster.submit_item(3, original.entry.to_item().unwrap());
    cluster.settle()?;
    assert_eq!(cluster.get_receipt(retry).position, original.position);
    assert_eq!(cluster.get_status(3).excluded, [get_bank(7)]);
    Ok(status)
}

/// <https://github.com/cometbft/cometbft/security/advisories/GHSA-g5xx-c4hv-9ccc>
#[test]
fn catch_up_accepts_no_field_that_a_certificate_does_not_cover() -> TestResult {
    let forgeries: [fn(&mut HistoryPage); 6] = [
        |page| Arc::make_mut(&mut page.certificate).kind = StatementKind::Prepare,
        |page| Arc::make_mut(&mut page.certificate).header.ledger.next_membership = Some(Hash::ZERO),
        |page| Arc::make_mut(&mut page.certificate).header.ledger.size = 1 << 40,
        |page| {
            let votes = &mut Arc::make_mut(&mut page.certificate).votes;
            votes.signers = votes.signers.iter().skip(1).collect();
        },
        |page| page.entries.iter_mut().for_each(|entry| entry.time_ms += 1),
        |page| page.entries.reverse(),
    ];
    for (index, forge_page) in forgeries.into_iter().enumerate() {
        let mut cluster = create_cluster(8, 2);
        let edit = move |message: &mut Message| {
            if let Message::SyncResponse(response) = message {
                Arc::make_mut(response).pages.iter_mut().for_each(forge_page);
            }
        };
        cluster.set_interceptor(0, Box::new(Editor(edit)));
        // Node 3 gets no other claim, so it must ask node 0.
        let status = catch_up_from_liar(cluster, |_| true)?;
        assert!(status.counters.contains_key("peers_muted"), "no response with forgery {index} was refused");
        assert_eq!(status.ledger_size, 0, "forgery {index}");
    }
    // This liar also forges its claims and drops responses, at random, so it may send no forged page.
    let mut cluster = create_cluster(8, 2);
    cluster.set_behavior(0, Behavior::LyingServer);
    catch_up_from_liar(cluster, |envelope| envelope.get_group() == MessageGroup::Sync).map(drop)
}

/// <https://github.com/bft-smart/library/issues/62>
#[test]
fn a_view_is_adopted_from_certificates_and_not_from_a_count_of_answers() -> TestResult {
    let mut cluster = restart_next_to_liar(|message| {
        if let Message::RecoveryAnswer(answer) = message {
            answer.progress =
                Progress { view: 1_000, highest_rank: Rank { view: 1_000, height: 9 }, ..answer.progress };
        }
    })?;
    // The liar's answer is the fourth, which completes the count.
    let rule = cluster.add_rule(RuleAction::Hold, |envelope| {
        envelope.sender > 4 && envelope.get_group() == MessageGroup::Recovery
    });
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.get_status(3).phase, NodePhase::Recovering);
    cluster.remove_rule(rule);
    cluster.settle()?;
    assert!(cluster.get_status(3).view < 1_000);
    Ok(())
}

/// <https://github.com/cometbft/cometbft/security/advisories/GHSA-c32p-wcqj-j677>
#[test]
fn a_certificate_binds_its_signers_and_its_time() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, late) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &[late]);
    let real = cluster.commit_batch(leader, "batch")?.certificate;
    assert_eq!(real.kind, StatementKind::Commit);

    let mut renamed = Certificate::clone(&real);
    renamed.votes.signers = real.votes.signers.iter().map(|index| (index + 1) % 4).collect();
    let mut postdated = Certificate::clone(&real);
    postdated.header.ledger.time_ms = u64::MAX;
    let senders = (0..4).filter(|&node| node != late);
    for (sender, (certificate, expected_size)) in
        senders.zip([(renamed, 0), (postdated, 0), (Certificate::clone(&real), 1)])
    {
        let message = Message::Certificate(Arc::new(certificate));
        cluster.inject_message(Envelope { sender, recipient: late, message });
        cluster.run_for(5 * MILLISECOND_US)?;
        assert_eq!(cluster.get_status(late).ledger_size, expected_size);
    }
    Ok(())
}

/// The time half of the report above: a leader's clock alone cannot move ledger time.
#[test]
fn a_leader_with_a_wrong_clock_cannot_move_ledger_time() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.set_clock_offset(leader, 1_800_000);
    assert!(cluster.commit_batch(follower, "batch")?.entry.time_ms <= cluster.get_unix_ms());
    Ok(())
}

/// <https://github.com/tendermint/tendermint/issues/2972>
#[test]
fn a_flood_of_submissions_and_flags_starves_no_other_bank() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings.target_block_bytes = 2_000;
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let (flooder, other) = (followers[0], followers[1]);
    for index in 0..3_000 {
        let batch = cluster.build_batch(flooder, &format!("b{}", index / 2), 1);
        let request = match index % 10 {
            0 => Request::Submit(Item::Batch(SignedBatch::new(batch, Signature([1; 64])))),
            1 => Request::RaiseFlag(Box::new(Accusation { accused: get_bank(other), evidence: None })),
            _ => Request::Submit(cluster.sign_batch(batch)),
        };
        cluster.send_request([leader, flooder][index % 2], request, Retry::Never);
    }
    cluster.run_for(5 * MILLISECOND_US)?;
    cluster.crash_node(leader);
    let receipt = cluster.commit_batch(other, "normal")?;
    cluster.settle()?;
    assert!(receipt.position < 200 && cluster.get_ledger_size() > 1_000, "position {}", receipt.position);
    Ok(())
}

/// The memory half of the report above.
#[test]
fn a_flood_during_an_outage_is_refused_and_loses_nothing() -> TestResult {
    let mut cluster =
        Cluster::new(meridel_sim::ClusterConfig { is_encoding_checked: false, ..build_config(4, 1) }, 1);
    cluster.start_and_settle()?;
    let rule = cluster.isolate_nodes(&[0]);
    let submit_large_batch = |index| {
        let mut batch = cluster.build_batch(0, &format!("b{index}"), 1);
        batch.transfers.resize(10_000, batch.transfers[0].clone());
        cluster.send_request(0, Request::Submit(cluster.sign_batch(batch)), Retry::Never)
    };
    let operations: Vec<_> = (0..40).map(submit_large_batch).collect();
    cluster.run_for(MILLISECOND_US)?;
    let is_refused = |id: &&usize| cluster.find_error_code(**id) == Some(ErrorCode::Overloaded);
    let refused_count = operations.iter().filter(is_refused).count();
    assert!(refused_count > 0 && cluster.get_status(0).mempool_bytes < 8 << 20);

    cluster.remove_rule(rule);
    cluster.wait_until("every accepted batch has a receipt", |cluster| {
        operations.iter().all(|&id| cluster.find_response(id).is_some())
    })?;
    assert_eq!(cluster.get_ledger_size(), operations.len() - refused_count);
    Ok(())
}

/// <https://github.com/SeismicSystems/summit/issues/213>
#[test]
fn a_key_without_proof_of_possession_is_never_admitted() -> TestResult {
    let mut config = build_config(4, 1);
    config.signature_scheme = meridel_types::SignatureScheme::Bls12381;
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let mut member = cluster.build_member(4);
    member.voting_key.key = cluster.build_member(5).voting_key.key;
    let mut voting_key = cluster.find_next_voting_key(1).unwrap();
    voting_key.key = member.voting_key.key;

    for action in
        [MotionAction::Admit { member }, MotionAction::ReplaceVotingKey { bank: get_bank(1), voting_key }]
    {
        let request = Request::Submit(Item::Motion(cluster.build_motion(action)));
        let operation = cluster.send_request(0, request, Retry::Never);
        cluster.run_for(100 * MILLISECOND_US)?;
        assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::InvalidKey));
    }
    assert_eq!(cluster.get_ledger_size(), 0);
    Ok(())
}

/// Submits a batch of `debtor` that can be ordered only on the current day.
fn submit_checked_batch(
    cluster: &mut Cluster,
    node: NodeIndex,
    debtor: NodeIndex,
    batch_id: &str,
) -> meridel_sim::OperationId {
    let mut batch = cluster.build_batch(debtor, batch_id, 1);
    batch.history_check =
        Some(HistoryCheck { ledger_size: 0, date: Date::from_unix_ms(cluster.get_unix_ms()) });
    cluster.send_request(node, Request::Submit(cluster.sign_batch(batch)), Retry::Never)
}

#[test]
fn a_batch_that_becomes_stale_is_refused_before_it_is_overdue() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    let complaint_count = cluster.sum_counter("complaints");
    let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Forward], &[leader]);
    let stale = submit_checked_batch(&mut cluster, follower, follower, "stale");
    cluster.run_for(MILLISECOND_US)?;
    assert!(cluster.find_response(stale).is_none());
    cluster.skip_time(DAY_MS);
    cluster.remove_rule(rule);
    let ordered = submit_checked_batch(&mut cluster, leader, follower, "ordered");
    cluster.run_for(cluster.config.settings.min_view_timeout_ms * MILLISECOND_US / 2)?;
    assert_eq!(cluster.get_receipt(ordered).position, 0);
    assert_eq!(cluster.find_error_code(stale), Some(ErrorCode::StaleHistoryCheck));
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.sum_counter("complaints"), complaint_count);
    Ok(())
}

#[test]
fn a_stale_batch_that_never_reaches_the_leader_is_refused_before_it_is_overdue() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.block_groups(RuleAction::Drop, &[MessageGroup::Forward], &[leader]);
    let stale = submit_checked_batch(&mut cluster, follower, follower, "stale");
    cluster.run_for(MILLISECOND_US)?;
    assert!(cluster.find_response(stale).is_none());
    cluster.skip_time(DAY_MS);
    let ordered = submit_checked_batch(&mut cluster, leader, follower, "ordered");
    cluster.run_for(cluster.config.settings.min_view_timeout_ms * MILLISECOND_US / 2)?;
    assert_eq!(cluster.get_receipt(ordered).position, 0);
    assert_eq!(cluster.find_error_code(stale), Some(ErrorCode::StaleHistoryCheck));
    Ok(())
}

#[test]
fn a_copy_that_becomes_stale_at_the_leader_does_not_hide_a_forwarded_one() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings.block_interval_us = Some(20 * MILLISECOND_US);
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.commit_batch(leader, "starts the interval")?;
    submit_checked_batch(&mut cluster, leader, follower, "copied");
    cluster.run_for(MILLISECOND_US)?;
    cluster.pause_node(leader);
    let unchecked = cluster.sign_batch(cluster.build_batch(follower, "copied", 1));
    let forwarded = cluster.send_request(follower, Request::Submit(unchecked), Retry::Never);
    let data_count = cluster.count_messages(move |envelope| {
        envelope.recipient == leader && matches!(envelope.message, Message::LaneData(_))
    });
    cluster.wait_until("the second copy is sent to the leader", |_| data_count.get() > 0)?;
    cluster.run_for(cluster.config.max_latency_us)?;
    let status = cluster.get_status(leader);
    assert_eq!((status.ledger_size, status.uncommitted_batch_count), (1, 0), "a copy is already ordered");
    cluster.skip_time(DAY_MS);
    cluster.resume_node(leader)?;
    cluster.run_for(cluster.config.settings.min_view_timeout_ms * MILLISECOND_US / 2)?;
    assert_eq!(cluster.get_receipt(forwarded).position, 1);
    cluster.settle()
}
