//! The model's withdrawals and cancellations, and the batches and copies that each stops.

use meridel_types::Outcome;

use super::{
    history::{BatchKey, Content, OrderedBatch, is_same_id},
    model::{Model, Sending, is_same_payment},
    operation::{Operation, Response, Step},
};
use crate::payment_safety::{bank::Host, message::Format};

/// A confirmed withdrawal or cancellation.
pub struct Stop<'a> {
    pub description: String,
    /// The stopped message is one of these. Unknown answers can leave several.
    candidates: Vec<&'a Content>,
    /// Entries from this position on follow the stop.
    pub position: u64,
    /// The generated ids that were reported before that of the message. A copy with the other `atomic` has
    /// an id of its own, and its withdrawal leaves the original payable.
    original_ids: Vec<&'a str>,
    kind: StopKind<'a>,
}

enum StopKind<'a> {
    /// By `DELETE`, at this step.
    Withdrawal(usize),
    /// A request has got the answer `withdrawn`, or was a held copy of a stopped message.
    Refusal,
    Cancellation(&'a OrderedBatch),
}

impl Stop<'_> {
    /// Whether `batch` is the unchanged message, with either `atomic`, and with its terms or none.
    pub fn covers_batch(&self, batch: &OrderedBatch) -> bool {
        let content = &batch.content;
        let is_unchanged = |stopped: &&Content| {
            let has_same_times = match batch.checked_size {
                Some(_) => {
                    content.value_date == stopped.value_date
                        && (content.value_date.is_some() || content.date == stopped.date)
                }
                None if matches!(self.kind, StopKind::Withdrawal(_)) => content.date.0 <= stopped.date.0 + 6,
                None => content.date.0.abs_diff(stopped.date.0) <= 6,
            };
            // A copy that is ordered first becomes the result, so its withdrawal is not confirmed.
            let is_earlier_result = matches!(self.kind, StopKind::Withdrawal(_))
                && content == *stopped
                && batch.rows.iter().any(|row| row.outcome == Outcome::Settled);
            (batch.position >= self.position || is_earlier_result)
                && !self.original_ids.contains(&batch.batch_id.as_str())
                && (content.key, &content.transfers) == (stopped.key, &stopped.transfers)
                && [None, stopped.receive_amount].contains(&content.receive_amount)
                && has_same_times
        };
        self.candidates.iter().all(is_unchanged)
    }
}

impl Model<'_> {
    pub fn list_stops(&self) -> Vec<Stop<'_>> {
        let mut stops = Vec::new();
        for (index, step) in self.steps.iter().enumerate() {
            let (candidates, kind) = match &step.response {
                Response::Withdrawn { batch_id, amounts } => {
                    (self.list_journal_candidates(index, batch_id, amounts), StopKind::Withdrawal(index))
                }
                _ if step.has_rejection("withdrawn") => {
                    let sendings = self
                        .sendings
                        .iter()
                        .filter(|sending| sending.index == index && !self.is_redated(sending));
                    (sendings.map(|sending| &sending.content).collect(), StopKind::Refusal)
                }
                _ => continue,
            };
            let description = format!("the withdrawal in step {index}");
            stops.extend((!candidates.is_empty()).then_some(Stop {
                description,
                candidates,
                position: step.size_after,
                original_ids: self.list_original_ids(step),
                kind,
            }));
        }
        for batch in self
            .history
            .batches
            .iter()
            .filter(|batch| batch.rows.iter().any(|row| row.outcome == Outcome::Cancelled))
        {
            let position = batch.cancellation_position.unwrap();
            let description = format!("the cancellation of entry {} at {position}", batch.position);
            stops.push(Stop {
                description,
                candidates: vec![&batch.content],
                position,
                original_ids: Vec::new(),
                kind: StopKind::Cancellation(batch),
            });
        }
        let copy_stops = Vec::from_iter(stops.iter().flat_map(|stop| self.list_copy_stops(stop)));
        stops.extend(copy_stops);
        stops
    }

    /// Returns each message that the gateway's journal can hold under `batch_id` before step `end_index`.
    fn list_journal_candidates(&self, end_index: usize, batch_id: &str, amounts: &[u64]) -> Vec<&Content> {
        let mut candidates = Vec::new();
        for sending in self.sendings.iter().rev().filter(|sending| sending.index < end_index) {
            let has_other_id = matches!(&sending.step.response, Response::Report(report)
                if report.batch_id.as_ref().is_some_and(|id| !is_same_id(id, batch_id)));
            if sending.request.sender.get_host() != Some(Host::First)
                || sending.content.key != BatchKey::parse(batch_id)
                || has_other_id
                || sending.step.is_refused(0)
                || !sending.content.transfers.iter().map(|transfer| &transfer.amount).eq(amounts)
            {
                continue;
            }
            candidates.push(&sending.content);
            let is_replaced =
                self.steps[sending.index..end_index].iter().any(|step| step.replaces_journal(Host::First));
            if sending.request.sender.is_gateway() && sending.step.is_pending() && !is_replaced {
                break;
            }
        }
        candidates
    }

    fn list_original_ids(&self, stop_step: &Step) -> Vec<&str> {
        let Some(stopped_id) = stop_step.get_batch_id() else { return Vec::new() };
        let earlier_steps = self.steps.iter().take_while(|step| step.get_batch_id() != Some(stopped_id));
        let batch_ids = earlier_steps.filter(|step| step.is_pending()).filter_map(Step::get_batch_id);
        batch_ids.filter(|batch_id| BatchKey::parse(batch_id) == BatchKey::Generated).collect()
    }

    /// Whether `sending` may be the retry of a message with another `date`, which only a pacs message with UETRs can be.
    fn is_redated(&self, sending: &Sending) -> bool {
        let has_other_date = |other: &Sending| {
            other.content.key == sending.content.key && other.content.date != sending.content.date
        };
        sending.content.value_date.is_none()
            && sending.request.format == Format::Pacs009
            && self.sendings.iter().any(|other| other.index < sending.index && has_other_date(other))
    }

    /// A held copy that a confirmed `DELETE` has ended stays withdrawn under its own id.
    fn list_copy_stops(&self, stop: &Stop) -> Vec<Stop<'_>> {
        let is_confirmation = |(index, step): &(usize, &Step)| match stop.kind {
            StopKind::Withdrawal(stop_index) => *index == stop_index,
            StopKind::Cancellation(batch) => {
                matches!(&step.response, Response::Cancelled { batch_id } if is_same_id(batch_id, &batch.batch_id))
                    && (step.size_before..step.size_after).contains(&stop.position)
            }
            StopKind::Refusal => false,
        };
        let Some((index, step)) = self.steps.iter().enumerate().find(is_confirmation) else {
            return Vec::new();
        };
        let build_stop = |batch_id: &String| {
            let has_id = |sending: &&Sending| {
                sending.index < index && sending.content.key == BatchKey::parse(batch_id)
            };
            let sendings = Vec::from_iter(self.sendings.iter().filter(has_id));
            // A message that omits the UETR or the terms is refused as DU03 instead, which frees its id.
            let get_form = |content: &Content| (content.transfers[0].uetr, content.receive_amount);
            let is_copy = |sending: &Sending| {
                self.ends_copy(stop, sending, 0)
                    && stop.candidates.iter().all(|stopped| get_form(stopped) == get_form(&sending.content))
            };
            let copy = sendings.iter().find(|sending| is_copy(sending))?;
            let description = format!("step {}, a copy from before {}", copy.index, stop.description);
            // With other content under that id, the held message can be another one, or a conflict.
            sendings.iter().all(|sending| sending.content == copy.content).then(|| Stop {
                description,
                candidates: vec![&copy.content],
                position: step.size_after,
                original_ids: Vec::new(),
                kind: StopKind::Refusal,
            })
        };
        step.held_ids.iter().filter_map(build_stop).collect()
    }

    /// Whether `copy` was accepted before `stop`, repeats one of its transfers, and is due at the same time.
    pub fn ends_copy(&self, stop: &Stop, copy: &Sending, row_index: usize) -> bool {
        let repeats_row = |content: &Content, stopped_index: usize, has_transaction_id: bool| {
            let (stopped, transfer) = (&content.transfers[stopped_index], &copy.content.transfers[row_index]);
            is_same_payment(
                stopped,
                transfer,
                has_transaction_id && copy.request.instruction.intent.has_transaction_id,
            ) && stopped.amount == transfer.amount
                && content.value_date == copy.content.value_date
                && (content.value_date.is_some()
                    || stopped.uetr.and(transfer.uetr).is_some()
                    || content.date == copy.content.date)
                && [None, content.receive_amount].contains(&copy.content.receive_amount)
        };
        if !copy.request.sender.is_gateway() || !copy.step.is_pending() {
            return false;
        }
        match stop.kind {
            StopKind::Cancellation(batch) => {
                let is_repeated = |index: usize| {
                    batch.rows[index].outcome == Outcome::Cancelled
                        && repeats_row(&batch.content, index, batch.checked_size.is_some())
                };
                copy.step.size_after <= stop.position && (0..batch.rows.len()).any(is_repeated)
            }
            StopKind::Withdrawal(stop_index) => {
                let is_repeated = |content: &&Content| {
                    (0..content.transfers.len()).any(|index| repeats_row(content, index, true))
                        && self.is_sent_between(copy, content, stop_index)
                };
                let positions = copy.step.size_after..stop.position;
                stop.candidates.iter().all(is_repeated)
                    && self.history.withdrawal_positions.iter().any(|position| positions.contains(position))
            }
            StopKind::Refusal => false,
        }
    }

    /// Whether `copy` surely follows `original`, and precedes every request that can have stopped it.
    /// The withdrawal of a copy leaves its original payable.
    fn is_sent_between(&self, copy: &Sending, original: &Content, stop_index: usize) -> bool {
        let list_indexes = |key| {
            let has_key = |sending: &&Sending| sending.content.key == key && sending.index < stop_index;
            Vec::from_iter(self.sendings.iter().filter(has_key).map(|sending| sending.index))
        };
        let (original_indexes, copy_indexes) = (list_indexes(original.key), list_indexes(copy.content.key));
        let is_stop = |step: &Step| matches!(step.operation, Operation::Withdraw(_) | Operation::Cancel(..));
        copy.index < stop_index
            && original_indexes.last() < copy_indexes.first()
            && !self.steps[original_indexes[0]..copy.index].iter().any(is_stop)
    }

    /// An earlier release has recorded less, and docs/upgrading.md states what the conversion can add.
    pub fn has_record(&self, stop: &Stop, batch: &OrderedBatch) -> bool {
        let lacks_terms =
            stop.candidates.iter().any(|stopped| stopped.receive_amount != batch.content.receive_amount);
        let is_journal_replaced = self.steps.iter().any(|step| {
            step.replaces_journal(Host::First) && (stop.position..=batch.position).contains(&step.size_after)
        });
        // The retry of a cancelled batch is answered as `withdrawn` too, and adds no record.
        let repeats_old_cancellation = |other: &OrderedBatch| {
            other.content.key == stop.candidates[0].key
                && other.batch_id != batch.batch_id
                && other.cancellation_position.is_some_and(|position| position < self.upgrade_position)
        };
        if matches!(stop.kind, StopKind::Refusal) && self.history.batches.iter().any(repeats_old_cancellation)
        {
            return batch.checked_size.is_some();
        }
        stop.position >= self.upgrade_position
            || match stop.kind {
                StopKind::Withdrawal(_) => !(lacks_terms && is_journal_replaced),
                StopKind::Cancellation(_) => batch.checked_size.is_some(),
                StopKind::Refusal => false,
            }
    }
}
