//! Changes what a message of the data path states.

use std::sync::Arc;

use meridel_replica::{LaneRange, LaneStatus, LinkProbe, Message, StagingMessage};

use super::{FalseValue, Field};
use crate::blocks::find_staged_proposal;

impl FalseValue {
    fn replace_value(self, value: &mut u64) {
        *value = match self {
            Self::Zero => 0,
            Self::Max => u64::MAX,
            Self::Offset(offset) => value.saturating_add_signed(offset.into()),
        }
    }

    fn replace_narrow_value(self, value: &mut u32) {
        let mut wide = u64::from(*value);
        self.replace_value(&mut wide);
        *value = wide.try_into().unwrap_or(u32::MAX);
    }
}

/// Returns the ranges that `message` names.
fn list_ranges(message: &mut Message) -> Vec<&mut LaneRange> {
    match message {
        Message::Cut(cut) => Arc::make_mut(cut).ranges.iter_mut().collect(),
        Message::CutPreview(preview) => Arc::make_mut(preview).ranges.iter_mut().collect(),
        Message::Acknowledgments(acknowledgments) => {
            Arc::make_mut(acknowledgments).ranges.iter_mut().collect()
        }
        Message::PullRequest(request) => request.ranges.iter_mut().collect(),
        Message::PullResponse(response) => {
            Arc::make_mut(response).ranges.iter_mut().map(|(range, _)| range).collect()
        }
        _ => Vec::new(),
    }
}

fn list_lane_statuses(message: &mut Message) -> impl Iterator<Item = &mut LaneStatus> {
    if let Message::Status(status) = message { status.lanes.as_mut() } else { None }.into_iter().flatten()
}

/// Changes nothing if `message` lacks `field`.
pub fn falsify_field(message: &mut Message, field: Field, value: FalseValue) {
    let replace = |number: &mut u64| value.replace_value(number);
    match (field, message) {
        (Field::SentTime, Message::Status(status)) => replace(&mut status.sent_us),
        (Field::EchoTime, Message::Status(status)) => replace(&mut status.echo_us),
        (Field::QueueTime, Message::Status(status)) => replace(&mut status.queue_us),
        (Field::SentTime | Field::EchoTime, Message::LinkProbe(probe)) => match Arc::make_mut(probe) {
            LinkProbe::Reply { received_us, .. } if field == Field::SentTime => replace(received_us),
            LinkProbe::Request { sent_us, .. } | LinkProbe::Reply { sent_us, .. } => replace(sent_us),
        },
        (Field::Credit, Message::Cut(cut)) => {
            value.replace_narrow_value(&mut Arc::make_mut(cut).credit_bytes)
        }
        (Field::LaneStart, Message::LaneData(data)) => replace(&mut Arc::make_mut(data).start),
        (Field::SentTime | Field::EchoTime | Field::QueueTime | Field::Credit | Field::LaneStart, _) => {}
        (Field::Floor, message) => list_lane_statuses(message).for_each(|lane| replace(&mut lane.floor)),
        (Field::ReceivedEnd, message) => {
            list_lane_statuses(message).for_each(|lane| replace(&mut lane.received_end))
        }
        (Field::ResolvedEnd, message) => {
            list_lane_statuses(message).for_each(|lane| replace(&mut lane.resolved_end))
        }
        (Field::Grant, message) => list_lane_statuses(message).for_each(|lane| {
            replace(&mut lane.handoff_bytes);
            lane.is_saturated = lane.handoff_bytes == 0;
        }),
        (Field::RangeStart, message) => {
            list_ranges(message).into_iter().for_each(|range| replace(&mut range.start))
        }
        (Field::RangeLength, message) => {
            list_ranges(message).into_iter().for_each(|range| replace(&mut range.length))
        }
        (Field::Checksum, message) => {
            list_ranges(message).into_iter().for_each(|range| value.replace_narrow_value(&mut range.checksum))
        }
    }
}

/// Removes the last range or batch, so that each remaining part still verifies.
pub fn truncate_message(message: &mut Message) {
    match message {
        Message::Cut(cut) => _ = Arc::make_mut(cut).ranges.pop(),
        Message::Acknowledgments(acknowledgments) => _ = Arc::make_mut(acknowledgments).ranges.pop(),
        Message::Handoff { batches, .. } => _ = batches.pop(),
        Message::Staging(message) => {
            if let StagingMessage::Inventory(inventory) = &mut **message {
                inventory.held.pop();
            }
        }
        Message::StagedProposal(_) | Message::Relay(_) => {
            find_staged_proposal(message).and_then(|staged| Arc::make_mut(staged).batches.pop());
        }
        Message::PullResponse(response) => {
            Arc::make_mut(response).ranges.iter_mut().for_each(|(_, batches)| _ = batches.pop())
        }
        _ => {}
    }
}
