//! Executes the operations of one debtor, one at a time, and records their answers.

use std::{
    thread,
    time::{Duration, Instant},
};

use meridel_types::{TradeTerms, Transfer};

use super::{
    cluster::Cluster,
    debtor::Debtor,
    instruction::{Instruction, MessageId},
    liveness::check_liveness,
    operation::{Operation, Request, Response, Sender, Step},
    relay::RelayMode,
    script::Script,
};
use crate::{
    harness::READY_TIMEOUT,
    payment_safety::{bank::Host, journal_damage::Damage, message::Answer},
};

/// No check depends on this. A payment that takes longer is pending, and overlaps with the next operation.
const RESULT_WAIT: Duration = Duration::from_millis(300);

pub struct Runner {
    pub debtor: Debtor,
    pub steps: Vec<Step>,
    /// The operations so far, with each repetition as an operation of its own.
    pub script: Script,
    ledger_size: u64,
}

impl Runner {
    pub fn new(debtor: Debtor) -> Self {
        Self { debtor, steps: Vec::new(), script: Vec::new(), ledger_size: 0 }
    }

    pub fn run_phase(&mut self, cluster: &Cluster, operations: &[Operation]) {
        self.script.push(Vec::new());
        self.ledger_size = cluster.read_ledger().size;
        for &operation in operations {
            let operations = match operation {
                Operation::RepeatStopped => self.list_stopped_variants(cluster),
                Operation::RepeatSettled => self.list_settled_requests(),
                Operation::RepeatSuspended(sender) => self.list_suspended_requests(cluster, sender),
                _ => vec![operation],
            };
            for operation in operations {
                self.script.last_mut().unwrap().push(operation);
                self.run_operation(cluster, operation);
            }
        }
    }

    pub fn record_step(&mut self, cluster: &Cluster, operation: Operation, response: Response) {
        let (size_before, size_after) = (self.ledger_size, cluster.read_ledger().size);
        self.ledger_size = size_after;
        self.steps.push(Step {
            operation,
            response,
            held_ids: Vec::new(),
            date: cluster.get_bank_date(),
            size_before,
            size_after,
        });
    }

    pub fn run_operation(&mut self, cluster: &Cluster, operation: Operation) {
        let held_ids = if matches!(operation, Operation::Withdraw(_)) {
            self.list_held_ids(cluster, false)
        } else {
            Vec::new()
        };
        let response = self.execute_operation(cluster, operation);
        self.record_step(cluster, operation, response);
        self.steps.last_mut().unwrap().held_ids = held_ids;
        if matches!(operation, Operation::RestoreBackup | Operation::DeleteJournal(_)) {
            // After this entry, a batch's `history_check` shows whether the new journal has signed it.
            cluster.send_funds(self.debtor.bank, 1);
        }
    }

    fn execute_operation(&mut self, cluster: &Cluster, operation: Operation) -> Response {
        let (bank, timeout_s) = (self.debtor.bank, READY_TIMEOUT.as_secs());
        // The upgrade ends only the copies that were accepted at least 1 s before an old release's entry.
        if cluster.runs_old_program() && matches!(operation, Operation::Withdraw(_) | Operation::Cancel(..)) {
            thread::sleep(Duration::from_millis(1200));
        }
        match operation {
            Operation::Send(request) => return self.debtor.send_request(cluster, &request, RESULT_WAIT),
            Operation::Withdraw(instruction) => {
                return self.debtor.withdraw_payment(cluster, self.find_batch_id(&instruction), None);
            }
            Operation::Cancel(instruction, None) => {
                return self.debtor.cancel_with_library(cluster, &self.find_batch_id(&instruction));
            }
            Operation::Cancel(instruction, Some(host)) => {
                return self.debtor.cancel_transfers(cluster, self.find_batch_id(&instruction), host);
            }
            Operation::Fund(intent) => cluster.send_funds(bank, 4 * intent.amount),
            Operation::SendCredit(intent) => {
                let (currency, uetr) = ("EUR".parse().unwrap(), Some(intent.get_credit_uetr(bank)));
                let transfer =
                    Transfer { creditor: bank, currency, amount: intent.amount, reference: None, uetr };
                cluster.send_transfer(transfer, None);
            }
            Operation::SendCounterLeg(instruction) => {
                let (terms, leg) = (instruction.get_terms(bank).unwrap(), &instruction.list_transfers()[0]);
                let (currency, amount) = (terms.receive_currency, terms.receive_amount);
                cluster.send_transfer(
                    Transfer { creditor: bank, currency, amount, reference: None, uetr: None },
                    Some(TradeTerms { receive_currency: leg.currency, receive_amount: leg.amount, ..terms }),
                );
            }
            Operation::SetRelay(mode) => self.debtor.relay.set_mode(mode),
            Operation::ReleaseBatches => self.debtor.relay.release_batches(),
            Operation::KillGateway => self.debtor.kill_gateway(),
            Operation::InterruptRequest(delay_ms) => {
                self.debtor.interruption = Some(Duration::from_millis(delay_ms))
            }
            Operation::WriteBackup => return self.debtor.write_backup(cluster),
            Operation::RestoreBackup => self.debtor.replace_journal(Host::First, Damage::RestoreBackup),
            Operation::DeleteJournal(host) => self.debtor.replace_journal(host, Damage::DeleteDirectory),
            Operation::ReplacePaymentKey => self.debtor.replace_payment_key(cluster),
            Operation::Freeze | Operation::Unfreeze => {
                let command = if operation == Operation::Freeze { "freeze" } else { "unfreeze" };
                let options =
                    format!("--key keys/governance.key --config second.toml --timeout-s {timeout_s}");
                return self.debtor.require_command(cluster, &format!("{command} {options}"));
            }
            Operation::AwaitPayments => self.await_payments(cluster),
            Operation::CheckLiveness => {
                return check_liveness(self, cluster).map_or_else(Response::Failed, |()| Response::Done);
            }
            Operation::RepeatStopped | Operation::RepeatSettled | Operation::RepeatSuspended(_) => {
                unreachable!("run_phase expands {operation:?}")
            }
        }
        Response::Done
    }

    /// Returns the stated id, or the generated one of the latest report on that intent.
    fn find_batch_id(&self, instruction: &Instruction) -> String {
        let get_generated_id = |step: &Step| {
            let other = step.get_request()?.instruction;
            let Response::Report(report) = &step.response else { return None };
            let is_match =
                [other.id, instruction.id] == [MessageId::Absent; 2] && other.intent == instruction.intent;
            report.batch_id.clone().filter(|_| is_match && (other == *instruction || step.is_pending()))
        };
        self.steps.iter().rev().find_map(get_generated_id).unwrap_or(instruction.id.to_string())
    }

    fn await_payments(&mut self, cluster: &Cluster) {
        let deadline = Instant::now() + Duration::from_secs(1);
        while Instant::now() < deadline && !cluster.is_time_ahead() {
            thread::sleep(RESULT_WAIT / 3);
            let backlog = self.debtor.get_json(cluster, "/v1/backlog");
            let is_idle = backlog["pending_payments"] == backlog["held_payments"];
            if self.debtor.relay.get_mode() != RelayMode::Forward
                || (is_idle && !self.debtor.get_json(cluster, "/healthz").is_null())
            {
                break;
            }
        }
    }

    fn list_stopped_variants(&self, cluster: &Cluster) -> Vec<Operation> {
        let (today, mut operations) = (cluster.get_bank_date(), Vec::new());
        for (index, step) in self.steps.iter().enumerate().filter(|_| !cluster.is_time_ahead()) {
            let (Operation::Withdraw(stopped) | Operation::Cancel(stopped, _)) = step.operation else {
                continue;
            };
            let is_due = stopped.value_date.map_or(today.0 <= stopped.date.0 + 5, |date| date == today);
            if !is_due || !matches!(step.response, Response::Withdrawn { .. } | Response::Cancelled { .. }) {
                continue;
            }
            let without_terms = Instruction { receive_amount: None, ..stopped };
            let mut variants = vec![
                stopped,
                without_terms,
                Instruction { atomic: !stopped.atomic, ..without_terms },
                Instruction { id: stopped.id.change_spelling(), ..stopped },
            ];
            let copies = self.steps[..index].iter().filter_map(|step| Some(step.get_request()?.instruction));
            variants.extend(copies.filter(|copy| {
                copy.intent == stopped.intent && step.held_ids.contains(&copy.id.to_string())
            }));
            let senders = [Sender::Gateway, Sender::Submit(Host::Second), Sender::Library];
            for (variant_index, variant) in variants.into_iter().enumerate() {
                // Each phase pairs the variants with other senders.
                let sender_count = 2 + usize::from(variant.suits_library());
                let sender = senders[(index + variant_index + self.script.len()) % sender_count];
                let operation = Operation::Send(Request::new(variant, sender));
                operations.extend((!operations.contains(&operation)).then_some(operation));
            }
        }
        operations
    }

    pub fn list_held_ids(&mut self, cluster: &Cluster, is_suspended: bool) -> Vec<String> {
        let held = self.debtor.get_json(cluster, "/v1/held");
        let payments = held["payments"].as_array().into_iter().flatten();
        payments
            .filter(|payment| payment["suspended"] == is_suspended)
            .map(|payment| payment["batch_id"].as_str().unwrap().into())
            .collect()
    }

    fn list_suspended_requests(&mut self, cluster: &Cluster, sender: Sender) -> Vec<Operation> {
        let batch_ids = self.list_held_ids(cluster, true);
        let find_request = |batch_id: &String| {
            self.steps.iter().rev().filter(|step| step.is_pending()).find_map(|step| {
            let request = step.get_request().filter(|request| request.sender.is_gateway())?;
            let has_id = matches!(&step.response, Response::Report(report) if report.batch_id.as_ref() == Some(batch_id));
            has_id.then_some(Operation::Send(Request { sender, ..*request }))
        })
        };
        batch_ids.iter().filter_map(find_request).collect()
    }

    fn list_settled_requests(&self) -> Vec<Operation> {
        let mut operations = Vec::new();
        for step in &self.steps {
            let Some(request) = step.get_request().filter(|request| request.sender != Sender::Library) else {
                continue;
            };
            let operation = Operation::Send(Request::new(request.instruction, Sender::Gateway));
            let is_settled = step.get_answers().iter().any(|answer| matches!(answer, Answer::Settled { .. }));
            operations.extend((is_settled && !operations.contains(&operation)).then_some(operation));
        }
        operations
    }
}
