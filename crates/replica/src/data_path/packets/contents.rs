//! Schedules packets for the handoffs, the lane data and the acknowledgments that wait, and fills them.

use std::sync::Arc;

use meridel_types::{BankId, SignedBatch};

use super::{Packet, Packets};
use crate::{
    Message, SizeClass, Status,
    data_path::{
        context::{Action, Context, PeerView},
        lanes::Lanes,
        pacing::INTERVAL_PER_VOTER_US,
    },
};

/// Lane data waits for a prepare vote's packet, but only this much of a block interval.
const SPACING_PERCENT: u64 = 150;
/// The copy for a distant leader is on the critical path. The others have the cut's hop to spare.
const LEADER_SPACING_US: u64 = 2_000;
/// On a local network every delay is on the critical path. Only the leader gets lane data before the cut.
const LOCAL_LEADER_PACKETS_PER_BLOCK: u64 = 4;
const NEAR_HANDOFF_SPACING_US: u64 = 4_000;
/// Without lanes, a node hands off to the leader at most twice for each block.
const HANDOFF_SPACING_PER_VOTER_US: u64 = INTERVAL_PER_VOTER_US / 2;
const MAX_HANDOFF_BYTES: usize = 256 << 10;

/// Returns how long a packet waits for the next prepare vote.
pub(crate) fn compute_spacing_us(block_interval_us: u64) -> u64 {
    block_interval_us.max(1_000) * SPACING_PERCENT / 100
}

/// What the packets for the lanes depend on, besides the lanes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneSchedule {
    pub block_interval_us: u64,
    /// The voter that gets this node's acknowledgments.
    pub leader: BankId,
    pub takes_lane_data: bool,
}

fn split_handoffs(batches: Vec<SignedBatch>) -> impl Iterator<Item = Vec<SignedBatch>> {
    let mut batches = batches.into_iter().peekable();
    std::iter::from_fn(move || {
        batches.peek()?;
        let mut byte_count = 0;
        let take_batch = || {
            batches
                .next_if(|_| byte_count < MAX_HANDOFF_BYTES)
                .inspect(|batch| byte_count += batch.get_encoded_length())
        };
        Some(std::iter::from_fn(take_batch).collect())
    })
}

impl Packets {
    /// Returns the message for a large batch. A small one waits for the next packet to `carrier`.
    pub fn hand_off_batch(
        &mut self,
        carrier: BankId,
        batch: SignedBatch,
        block_interval_us: u64,
        peers: &impl PeerView,
        context: &Context,
    ) -> Option<Action> {
        if SizeClass::from_batch(&batch) == SizeClass::Large {
            let message = Message::Handoff { epoch: context.get_epoch(), batches: vec![batch] };
            return Some(Action::send_to(carrier, message));
        }
        let spacing_us = match context.has_lanes {
            false => HANDOFF_SPACING_PER_VOTER_US * context.membership.get_voter_count() as u64,
            true if peers.is_near(carrier) => NEAR_HANDOFF_SPACING_US,
            true => compute_spacing_us(block_interval_us),
        };
        self.paths.entry(carrier).or_default().handoffs.push(batch);
        self.schedule_spaced_packet(carrier, spacing_us);
        None
    }

    /// Makes the next [`Self::schedule_lane_packets`] ask every voter for its status, if this node takes lane data.
    pub fn repeat_lane_start(&mut self) {
        self.has_taken_lane_data = false;
    }

    pub fn schedule_lane_packets(
        &mut self,
        lanes: &mut Lanes,
        LaneSchedule { block_interval_us, leader, takes_lane_data }: LaneSchedule,
        peers: &impl PeerView,
        context: &Context,
    ) {
        let (spacing_us, now_us) = (compute_spacing_us(block_interval_us), context.timing.now_us);
        let is_local = !peers.is_wide_area();
        for voter in lanes.list_waiting_voters() {
            let bank = context.get_bank(voter);
            let spacing_us = match bank == leader {
                true if is_local => block_interval_us / LOCAL_LEADER_PACKETS_PER_BLOCK,
                true if !peers.is_near(leader) => LEADER_SPACING_US,
                // The owner's vote would carry them, but may itself wait for another owner's bytes.
                false if is_local && lanes.has_unsent_named_bytes(voter) => 0,
                _ => spacing_us,
            };
            self.schedule_spaced_packet(bank, spacing_us);
        }
        if !context.is_halted && lanes.is_report_due(now_us) && leader != context.own_bank {
            self.schedule_spaced_packet(leader, spacing_us);
        }
        let has_started =
            !std::mem::replace(&mut self.has_taken_lane_data, takes_lane_data) && takes_lane_data;
        if has_started || (!context.is_halted && lanes.is_reminder_due(now_us)) {
            peers.get_other_voters().iter().for_each(|bank| self.request_reply(*bank, spacing_us));
        }
    }

    /// Returns the messages of the packets that are due, and the statuses that must follow those, without their lanes.
    /// `leader` gets the acknowledgments.
    pub fn take_due_messages(
        &mut self,
        lanes: &mut Lanes,
        leader: BankId,
        context: &Context,
    ) -> (Vec<Action>, Vec<(BankId, Status)>) {
        let (now_us, epoch) = (context.timing.now_us, context.get_epoch());
        let (packets, held_messages) = self.take_due_packets(now_us);
        let (mut actions, mut statuses, mut voters) = (Vec::new(), Vec::new(), Vec::new());
        for Packet { recipient, status, handoffs } in packets {
            // Without lanes, a status is only a sample of the queues.
            if context.has_lanes || handoffs.is_empty() {
                statuses.push((recipient, Status { epoch, ..status }));
            }
            let build_handoff = |batches| Action::send_to(recipient, Message::Handoff { epoch, batches });
            actions.extend(split_handoffs(handoffs).map(build_handoff));
            let voter = context.find_voter(recipient).filter(|_| lanes.is_active());
            voters.extend(voter);
            if let Some(acknowledgments) = voter
                .filter(|_| recipient == leader)
                .and_then(|voter| lanes.take_acknowledgments(voter, now_us))
            {
                actions.push(Action::send_to(recipient, Message::Acknowledgments(Arc::new(acknowledgments))));
            }
        }
        actions.extend(
            held_messages.into_iter().map(|(recipients, message)| Action::Send { recipients, message }),
        );
        for (voters, data) in lanes.take_data(&voters, now_us) {
            let recipients = voters.into_iter().map(|voter| context.get_bank(voter)).collect();
            actions.push(Action::Send { recipients, message: Message::LaneData(data) });
        }
        (actions, statuses)
    }

    /// Returns the owners whose data could reach the leader alone. Waiting for all of many would cost more than it saves.
    pub fn list_stalling_owners(&self, other_voters: &[BankId], context: &Context) -> Vec<usize> {
        let stalled = other_voters.iter().filter(|bank| self.is_stalling(**bank, context.timing.now_us));
        let owners = Vec::from_iter(stalled.filter_map(|bank| context.find_voter(*bank)));
        if owners.len() <= context.membership.get_fault_bound().into() { owners } else { Vec::new() }
    }
}
