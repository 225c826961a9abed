//! Builds what a faulty member sends.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{Arc, Mutex},
};

use meridel_replica::{Cut, LaneData, Message, Proposal, Relayed, SizeClass};
use meridel_sim::{
    Cluster, ClusterConfig, MILLISECOND_US, NodeIndex, RuleAction, RuleId, Violation, get_secrets,
};
use meridel_types::{
    Hash, Item, MAX_AMOUNT, MAX_REFERENCE_BYTES, SignatureScheme, SignedBatch, StatementKind, Transfer,
    encode,
};

use crate::support::*;

/// The most read markers in a valid block.
pub const VALID_MARKER_COUNT: u32 = 16 << 10;

/// Returns a settled cluster with default routing, in which `faulty_nodes` run correct replicas.
pub fn start_default_cluster(
    config: ClusterConfig,
    faulty_nodes: &[NodeIndex],
) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(ClusterConfig { is_encoding_checked: false, ..config }, 1);
    faulty_nodes.iter().for_each(|&node| cluster.declare_faulty(node));
    cluster.start_and_settle()?;
    Ok(cluster)
}

pub fn build_marker(index: u32) -> Hash {
    let mut marker = Hash([0xff; 32]);
    marker.0[..4].copy_from_slice(&index.to_le_bytes());
    marker
}

/// Returns a batch that settles nothing, with about 170 bytes for each transfer.
pub fn build_padding_batch(
    cluster: &Cluster,
    debtor: NodeIndex,
    batch_id: &str,
    transfer_count: usize,
) -> Item {
    let mut batch = cluster.build_batch(debtor, batch_id, MAX_AMOUNT);
    let reference = Some("p".repeat(MAX_REFERENCE_BYTES));
    batch.transfers = vec![Transfer { reference, ..batch.transfers.remove(0) }; transfer_count];
    cluster.sign_batch(batch)
}

pub fn get_batch(item: Item) -> SignedBatch {
    if let Item::Batch(batch) = item { batch } else { panic!("{item:?} is no batch") }
}

pub fn build_handoff(epoch: u64, items: impl IntoIterator<Item = Item>) -> Message {
    Message::Handoff { epoch, batches: items.into_iter().map(get_batch).collect() }
}

/// Returns a lane of epoch 0 that starts at position 1 with `items`, which must be of `class`.
pub fn build_lane_data(class: SizeClass, items: impl IntoIterator<Item = Item>) -> LaneData {
    let bytes = items.into_iter().flat_map(|item| encode(&get_batch(item))).collect();
    LaneData { epoch: 0, class, start: 1, prefix_hash: Some(Hash::ZERO), bytes }
}

/// Signs the header of `proposal` as `leader`.
pub fn sign_proposal(proposal: &mut Proposal, leader: NodeIndex, chain_id: Hash) {
    let digest = proposal.header.build_statement(chain_id, StatementKind::Proposal).compute_digest();
    proposal.signature = get_secrets(leader, 0, SignatureScheme::Ed25519).voting_key.sign(&digest);
}

/// Holds back every cut until the leader has sent one with a range, and returns that one and the rule.
pub fn hold_next_cut(cluster: &mut Cluster) -> Result<(Cut, RuleId), Violation> {
    let held = Rc::new(RefCell::new(None));
    let slot = Rc::clone(&held);
    let rule = cluster.add_rule(RuleAction::Hold, move |envelope| {
        let Message::Cut(cut) = &envelope.message else { return false };
        if !cut.ranges.is_empty() {
            slot.borrow_mut().get_or_insert_with(|| Cut::clone(cut));
        }
        true
    });
    cluster.wait_until("the leader has sent a cut", |_| held.borrow().is_some())?;
    Ok((held.take().expect("the wait has ended"), rule))
}

/// Resumes the paused `leader`, and returns its cut of all that has arrived meanwhile, which no node receives.
pub fn resume_and_take_cut(cluster: &mut Cluster, leader: NodeIndex) -> Result<Cut, Violation> {
    let rule = cluster.add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::Cut(_)));
    cluster.resume_node(leader)?;
    cluster.run_for(MILLISECOND_US)?;
    let Message::Cut(cut) = cluster.take_rule(rule).remove(0).message else { unreachable!() };
    Ok(Arc::unwrap_or_clone(cut))
}

/// Gives `proposal` `marker_count` read markers, and signs it again.
pub fn pad_proposal(
    mut proposal: Proposal,
    marker_count: u32,
    leader: NodeIndex,
    chain_id: Hash,
) -> Arc<Proposal> {
    proposal.payload.read_markers = (0..marker_count).map(build_marker).collect();
    let header = &mut proposal.header;
    header.payload_hash = proposal.payload.compute_hash();
    (header.read_count, header.read_root) = (marker_count, proposal.payload.build_read_tree().compute_root());
    sign_proposal(&mut proposal, leader, chain_id);
    Arc::new(proposal)
}

/// Returns the proposal in `message`. That of a cut lacks the batches of its ranges.
pub fn find_proposal(message: &Message) -> Option<&Proposal> {
    match message {
        Message::Proposal(proposal) => Some(proposal),
        Message::Cut(cut) => Some(&cut.proposal),
        Message::Relay(relay) => match &relay.message {
            Relayed::Proposal(proposal) => Some(proposal),
            Relayed::Certificate(_) | Relayed::StagedProposal(_) => None,
        },
        _ => None,
    }
}

/// Returns the whole block that `message` proposes, whose only item must be `item`.
pub fn complete_proposal(message: &Message, item: Item) -> Proposal {
    let mut proposal = find_proposal(message).expect("the message proposes a block").clone();
    proposal.payload.items = vec![item];
    assert_eq!(proposal.payload.compute_hash(), proposal.header.payload_hash);
    proposal
}

/// Returns the leader's next block, which no other node receives.
pub fn intercept_proposal(cluster: &mut Cluster) -> Result<Proposal, Violation> {
    cluster.run_for(100 * MILLISECOND_US)?;
    let (leader, intercepted) = (cluster.get_leader(), Arc::new(Mutex::new(None)));
    let slot = Arc::clone(&intercepted);
    let rule = cluster.add_rule(RuleAction::Drop, move |envelope| {
        if find_proposal(&envelope.message).is_some() {
            slot.lock().unwrap().get_or_insert(envelope.message.clone());
        }
        envelope.sender == leader
    });
    let item = cluster.sign_batch(cluster.build_batch(leader, "intercepted", 1));
    cluster.send_request(
        leader,
        meridel_types::api::Request::Submit(item.clone()),
        meridel_sim::Retry::Never,
    );
    cluster.wait_until("the leader has proposed", |_| intercepted.lock().unwrap().is_some())?;
    cluster.take_rule(rule);
    let message = intercepted.lock().unwrap().take().expect("the wait has ended");
    Ok(complete_proposal(&message, item))
}
