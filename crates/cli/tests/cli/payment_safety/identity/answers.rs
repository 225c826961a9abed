//! Compares each final answer with the verified history.

use meridel_types::Outcome;

use super::{
    history::{BatchKey, Content, OrderedBatch, Row, is_same_id},
    model::{Model, RETENTION_DAYS, Rule, Sending, Violation, has_content},
    operation::{ExtraColumn, Operation, Response, Sender, Step},
};
use crate::payment_safety::message::Answer;

pub fn check_answers(model: &Model) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut report_error = |rule, index: usize, cause: &str| {
        let position = model.steps[index].size_before;
        violations.push(Violation { rule, position, description: format!("step {index} {cause}") })
    };
    for sending in &model.sendings {
        let row_indexes = 0..sending.step.get_answers().len();
        if let Some(cause) =
            row_indexes.filter_map(|row_index| check_answer(model, sending, row_index).err()).next()
        {
            report_error(Rule::WrongAnswer, sending.index, cause);
        }
    }
    for (index, step) in model.steps.iter().enumerate() {
        if let Response::Failed(cause) = &step.response {
            report_error(Rule::OperationFails, index, &format!("fails: {cause}"));
        } else if let Err(cause) = check_stop_answer(model, step) {
            report_error(Rule::WrongAnswer, index, cause);
        }
    }
    violations
}

fn check_answer(model: &Model, sending: &Sending, row_index: usize) -> Result<(), &'static str> {
    let (step, transfer) = (sending.step, &sending.content.transfers[row_index]);
    let settlements = Vec::from_iter(model.history.list_settlements().filter(|(_, other, row)| {
        (&other.reference, other.amount) == (&transfer.reference, transfer.amount)
            && row.position < step.size_after
    }));
    let is_own_settlement = |(batch, _, row): &(&OrderedBatch, _, &Row)| {
        batch.content == sending.content
            && batch.checked_size.is_some()
            && row.position < step.size_before
            && step.date.0 < model.get_date(batch.position).0 + RETENTION_DAYS
    };
    let is_returnable = |(position, reference): &(u64, String)| {
        Some(reference) == transfer.reference.as_ref()
            && *position < step.size_before
            && step.date.0 < model.get_date(*position).0 + RETENTION_DAYS
    };
    // A library's copy lacks what only a file states, and a refused file cannot always be compared.
    let may_conflict = |other: &Sending| {
        other.index <= sending.index
            && other.content.key == sending.content.key
            && (other.content != sending.content
                || other.request.sender == Sender::Library
                || other.request.extra_column == ExtraColumn::Undeclared)
    };
    let is_refused_by_journal = step.is_refused(row_index) && sending.request.sender != Sender::Library;
    if is_refused_by_journal && settlements.iter().any(is_own_settlement) {
        return Err("is refused, but that message has settled");
    }
    match step.get_answers()[row_index] {
        Answer::Settled { position, .. }
            if !settlements
                .iter()
                .any(|(batch, ..)| batch.position == position && is_retry(batch, &sending.content)) =>
        {
            Err("is settled, but that entry has not settled this message")
        }
        Answer::Duplicate if settlements.is_empty() => {
            Err("is a duplicate, but that payment has not settled")
        }
        _ if ["original_not_found", "AG09"].iter().any(|code| step.has_rejection(code))
            && model.history.credits.iter().any(is_returnable) =>
        {
            Err("finds no original, but the credit has settled")
        }
        _ if ["duplicate_message", "DU01"].iter().any(|code| step.has_rejection(code))
            && !model.sendings.iter().any(may_conflict) =>
        {
            Err("is a conflict, but no other message has that id")
        }
        _ if step.has_rejection("withdrawn") && !may_be_stopped(model, sending) => {
            Err("is withdrawn, but no request has stopped that message or its original")
        }
        _ => Ok(()),
    }
}

/// The value date defaults to the batch's date, so a retry may state it or omit it.
fn is_retry(batch: &OrderedBatch, content: &Content) -> bool {
    let is_due_alike = content.get_due_date() == batch.content.get_due_date();
    let value_date = if is_due_alike { batch.content.value_date } else { content.value_date };
    has_content(batch, &Content { value_date, ..content.clone() })
}

/// Whether an earlier request can have stopped the message, directly or as a copy that is due at the same time.
fn may_be_stopped(model: &Model, sending: &Sending) -> bool {
    let (content, instruction) = (&sending.content, &sending.request.instruction);

    let is_same_message = |other: &&Sending| {
        let other_instruction = &other.request.instruction;
        other.content.key == content.key
            && (other_instruction.intent, other_instruction.discount)
                == (instruction.intent, instruction.discount)
            && (other.content.value_date == content.value_date
                || other.content.get_due_date() == content.get_due_date())
    };
    let first_index = model.sendings.iter().find(is_same_message).unwrap().index;
    model.steps[..sending.index].iter().enumerate().any(|(index, step)| {
        let (Operation::Withdraw(stopped) | Operation::Cancel(stopped, _)) = step.operation else { return false };
        let is_original = |other: &Sending| {
            other.index < index
                && other.content.key == BatchKey::from(stopped.id)
                && other.request.instruction.intent == instruction.intent
                // A library's batch is due at once.
                && (other.content.value_date == content.value_date
                    || [other, sending].iter().all(|sending| {
                        sending.request.sender == Sender::Library || sending.content.value_date <= Some(step.date)
                    }))
        };
        // A withdrawal without a confirmation takes effect later.
        let may_follow = index > first_index || matches!(step.response, Response::Unknown(_));
        may_follow && !matches!(step.response, Response::NotStopped { .. }) && model.sendings.iter().any(is_original)
    })
}

fn check_stop_answer(model: &Model, step: &Step) -> Result<(), &'static str> {
    let (Response::Withdrawn { batch_id, .. }
    | Response::Cancelled { batch_id }
    | Response::NotStopped { batch_id }) = &step.response
    else {
        return Ok(());
    };
    let batches = model.history.batches.iter().filter(|batch| is_same_id(&batch.batch_id, batch_id));
    let rows = Vec::from_iter(batches.flat_map(|batch| batch.rows.iter().map(move |row| (batch, row))));
    let is_waiting = |(batch, row): &(&OrderedBatch, &Row)| {
        batch.position < step.size_before
            && (row.outcome == Outcome::Queued || row.position >= step.size_after)
    };
    let has_cancellation = |positions: std::ops::Range<u64>| {
        rows.iter().any(|(_, row)| row.outcome == Outcome::Cancelled && positions.contains(&row.position))
    };
    match step.response {
        _ if rows.iter().any(is_waiting) => Err("is final, but a transfer still waits under that id"),
        Response::Cancelled { .. } if !has_cancellation(0..step.size_after) => {
            Err("confirms a cancellation that the history lacks")
        }
        Response::NotStopped { .. } if has_cancellation(step.size_before..step.size_after) => {
            Err("denies the cancellation that it has made")
        }
        _ => Ok(()),
    }
}
