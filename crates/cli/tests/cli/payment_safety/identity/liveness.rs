//! Checks what the rules must still allow: every open payment can be ended, and corrections then settle.

use std::{
    thread,
    time::{Duration, Instant},
};

use super::{
    cluster::Cluster,
    history::{BatchKey, History},
    instruction::{Instruction, Intent, MessageId},
    operation::{Operation, Request, Response, Sender},
    relay::RelayMode,
    runner::Runner,
};
use crate::{
    harness::READY_TIMEOUT,
    payment_safety::{bank::Host, message::Answer},
};

/// Above every id and intent of a script.
const FIRST_UNUSED_NUMBER: u32 = 900;

pub fn check_liveness(runner: &mut Runner, cluster: &Cluster) -> Result<(), String> {
    use Operation::*;
    for operation in [SetRelay(RelayMode::Forward), ReleaseBatches, Freeze, Unfreeze, AwaitPayments] {
        runner.run_operation(cluster, operation);
    }
    end_open_payments(runner, cluster)?;
    let intent =
        Intent { number: FIRST_UNUSED_NUMBER, amount: 100, has_transaction_id: false, is_return: false };
    let mut instructions = list_corrections(runner, cluster);
    instructions.push(Instruction::new(intent, MessageId::Text(intent.number), cluster.get_bank_date()));
    instructions.into_iter().try_for_each(|instruction| require_settlement(runner, cluster, instruction))
}

/// Withdraws or cancels each payment, and resumes one that was signed before a restore.
fn end_open_payments(runner: &mut Runner, cluster: &Cluster) -> Result<(), String> {
    let deadline = Instant::now() + READY_TIMEOUT;
    loop {
        let lists = [("/v1/payments?status=pending", "payments"), ("/v1/queue", "transfers")]
            .map(|(path, name)| runner.debtor.get_json(cluster, path)[name].take());
        if lists.iter().all(|list| list.as_array().is_some_and(Vec::is_empty)) {
            return Ok(());
        }
        if Instant::now() > deadline {
            return Err(format!("payments are still open after {READY_TIMEOUT:?}: {lists:?}"));
        }
        for payment in lists.iter().filter_map(|list| list.as_array()).flatten() {
            let batch_id = payment["batch_id"].as_str().unwrap();
            let requests = runner.steps.iter().filter_map(|step| step.get_request());
            let has_id =
                |request: &&Request| BatchKey::from(request.instruction.id) == BatchKey::parse(batch_id);
            let instructions = Vec::from_iter(requests.filter(has_id).map(|request| request.instruction));
            let response = runner.debtor.withdraw_payment(cluster, batch_id.into(), Some(READY_TIMEOUT));
            let is_refused = matches!(response, Response::NotStopped { .. });
            runner.record_step(cluster, Operation::Withdraw(*instructions.last().unwrap()), response);
            if is_refused && runner.list_held_ids(cluster, true).iter().any(|other| other == batch_id) {
                for instruction in instructions {
                    runner
                        .run_operation(cluster, Operation::Send(Request::new(instruction, Sender::Gateway)));
                }
            }
        }
        thread::sleep(Duration::from_millis(200));
    }
}

/// Returns one correction for each stopped intent of which nothing has settled.
fn list_corrections(runner: &Runner, cluster: &Cluster) -> Vec<Instruction> {
    let (history, today) =
        (History::new(&cluster.read_entries(), runner.debtor.bank), cluster.get_bank_date());
    let mut corrections: Vec<Instruction> = Vec::new();
    for (index, step) in runner.steps.iter().enumerate() {
        let (Operation::Withdraw(stopped) | Operation::Cancel(stopped, _)) = step.operation else { continue };
        let (intent, key) = (stopped.intent, BatchKey::from(stopped.id));
        // `submit` leaves a signed batch without a result in its journal, where it keeps its identifiers.
        let is_open_in_submit = runner.steps.iter().any(|step| {
            step.get_request().is_some_and(|request| {
                request.sender == Sender::Submit(Host::First)
                    && (request.instruction.intent == intent || BatchKey::from(request.instruction.id) == key)
                    && (step.is_pending() || matches!(step.response, Response::Unknown(_)))
            })
        });
        if !matches!(step.response, Response::Withdrawn { .. } | Response::Cancelled { .. })
            || intent.is_return
            || is_open_in_submit
            || (0..2).any(|row_index| history.has_settled(&intent.get_reference(row_index)))
            || corrections.iter().any(|other| other.intent == intent || other.id == stopped.id)
        {
            continue;
        }
        let was_leg = runner.steps.iter().filter_map(|step| step.get_request()).any(
            |Request { instruction, .. }| {
                instruction.intent == intent && instruction.receive_amount.is_some()
            },
        );
        let is_id_free = if key == BatchKey::Generated {
            // Without terms, the file of a leg gets no other generated id.
            (stopped.has_uetr || intent.has_transaction_id) && !was_leg
        } else {
            history.batches.iter().all(|batch| batch.content.key != key)
                && corrections.iter().all(|other| BatchKey::from(other.id) != key)
        };
        let mut requests = runner.steps.iter().filter_map(|step| step.get_request());
        let is_time_new = !requests
            .any(|Request { instruction, .. }| instruction.intent == intent && instruction.date == today);
        let unchanged = Instruction { date: today, value_date: None, receive_amount: None, ..stopped };
        corrections.push(match index % 3 {
            // No script has this discount.
            0 if is_id_free => Instruction { discount: 30, ..unchanged },
            1 if is_id_free && is_time_new => Instruction { value_date: Some(today), ..unchanged },
            _ => Instruction { id: MessageId::Text(FIRST_UNUSED_NUMBER + 1 + index as u32), ..unchanged },
        });
    }
    corrections
}

fn require_settlement(
    runner: &mut Runner,
    cluster: &Cluster,
    instruction: Instruction,
) -> Result<(), String> {
    runner.run_operation(cluster, Operation::Fund(instruction.intent));
    let (request, deadline) = (Request::new(instruction, Sender::Gateway), Instant::now() + READY_TIMEOUT);
    while Instant::now() < deadline {
        let response = runner.debtor.send_request(cluster, &request, Duration::from_secs(30));
        runner.record_step(cluster, Operation::Send(request), response);
        match runner.steps.last().unwrap().get_answers().first() {
            Some(Answer::Settled { .. }) => return Ok(()),
            Some(Answer::Pending) | None => thread::sleep(Duration::from_millis(200)),
            Some(answer) => return Err(format!("{instruction} is {answer:?}, expected a settlement")),
        }
    }
    Err(format!("{instruction} has no result after {READY_TIMEOUT:?}"))
}
