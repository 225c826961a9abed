//! Compares what the clients were sent and answered with the verified history.

use std::collections::HashMap;

use meridel_types::{BatchResult, Date, Entry, EntryBody, Outcome, Transfer, Uetr};
use serde::{Deserialize, Serialize};

use super::{
    bank::{Bank, Sender},
    message::{Answer, Message, Payment},
};
use crate::harness::OPENING_BALANCE;

/// One message through one client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub sender: Sender,
    pub message: Message,
    pub answers: Vec<Answer>,
    /// The ledger had at least the first size before the attempt, and at most the second after it.
    pub ledger_sizes: (u64, u64),
}

impl Attempt {
    fn list_answers(&self) -> impl Iterator<Item = (&Payment, &Answer)> {
        std::iter::zip(&self.message.payments, &self.answers)
    }
}

#[derive(Debug)]
pub struct Settlement {
    position: u64,
    transfer_index: usize,
}

/// The result of a check.
#[derive(Default)]
pub struct Findings {
    pub settlements: HashMap<Payment, Settlement>,
    pub violations: Vec<String>,
}

/// A spreadsheet drops leading zeros.
fn is_same_batch_id(left: &str, right: &str) -> bool {
    left.trim_start_matches('0') == right.trim_start_matches('0')
}

/// The gateway and `meridel submit` may derive a UETR for a payment that has none.
fn is_same_transfer(payment: &Payment, transfer: &Transfer) -> bool {
    Transfer { uetr: payment.uetr.or(transfer.uetr.filter(Uetr::is_derived)), ..payment.to_transfer() }
        == *transfer
}

impl Findings {
    /// Entries before `first_timed_position` are from a release that ignored value dates.
    pub fn collect(bank: &Bank, attempts: &[Attempt], first_timed_position: u64) -> Self {
        let (entries, balance) = bank.read_history();
        let mut findings = Self::default();
        let mut expected_balance = OPENING_BALANCE;
        for (position, entry) in (0..).zip(&entries) {
            expected_balance -=
                findings.check_entry(position, entry, attempts, position >= first_timed_position);
        }
        if balance != expected_balance {
            findings.violations.push(format!("wrong balance: {balance}, expected {expected_balance}"));
        }
        for (index, attempt) in attempts.iter().enumerate() {
            for (payment, answer) in attempt.list_answers() {
                // A library's receipt speaks of the UETR, whichever payment had it.
                let is_by_uetr = *answer == Answer::Duplicate
                    && matches!(attempt.sender, Sender::RustLibrary | Sender::PythonLibrary);
                let is_match =
                    |other: &Payment| other == payment || (is_by_uetr && other.shares_uetr(payment));
                let matches = findings.settlements.iter().filter(|(other, _)| is_match(other));
                let settlement =
                    matches.map(|(_, settlement)| settlement).min_by_key(|settlement| settlement.position);
                if let Err(kind) = check_answer(attempts, attempt, payment, answer, settlement) {
                    let (sender, reference) = (attempt.sender, &payment.reference);
                    findings.violations.push(format!(
                        "{kind}: attempt {index} through {sender:?} is {answer:?} for {reference:?}, which has {settlement:?}"
                    ));
                }
            }
        }
        findings
    }

    /// Returns the amount that the entry settled.
    fn check_entry(&mut self, position: u64, entry: &Entry, attempts: &[Attempt], checks_time: bool) -> i64 {
        let EntryBody::Batch { batch, result } = &entry.body else { return 0 };
        let mut settled_amount = 0;
        for (transfer_index, transfer) in batch.transfers.iter().enumerate() {
            let mut report = |kind: &str| {
                self.violations.push(format!("{kind}: {:?} at position {position}", transfer.reference))
            };
            let is_settled = matches!(result, BatchResult::Executed(outcomes) if outcomes[transfer_index] == Outcome::Settled);
            settled_amount += if is_settled { transfer.amount as i64 } else { 0 };
            let sources: Vec<_> = attempts
                .iter()
                .filter(|attempt| is_same_batch_id(&attempt.message.batch_id, &batch.batch_id))
                .flat_map(Attempt::list_answers)
                .filter(|(payment, _)| is_same_transfer(payment, transfer))
                .filter(|(payment, _)| {
                    batch.history_check.is_none()
                        || payment.value_date == batch.not_before_ms.map(Date::from_unix_ms)
                })
                .collect();
            let Some(&(payment, _)) = sources.first() else {
                report("signed but never sent");
                continue;
            };
            if !is_settled {
                continue;
            }
            if sources.iter().all(|(_, answer)| matches!(answer, Answer::Rejected(_) | Answer::Duplicate)) {
                report("settled although every copy of its batch was refused");
            }
            if checks_time && payment.value_date.is_some_and(|date| date != Date::from_unix_ms(entry.time_ms))
            {
                report("settled on another day than its value date");
            }
            if self.settlements.contains_key(payment) {
                report("settled twice");
                continue;
            }
            let settlement = Settlement { position, transfer_index };
            self.settlements.insert(payment.clone(), settlement);
        }
        settled_amount
    }
}

/// Whether another message gives cause for DU01 or DU03, which say only that this one moved no money.
fn has_other_use(attempts: &[Attempt], message: &Message, payment: &Payment, code: &str) -> bool {
    let mut others = attempts.iter().map(|attempt| &attempt.message);
    match code {
        "DU01" => others.any(|other| {
            is_same_batch_id(&other.batch_id, &message.batch_id)
                && (other.date != message.date
                    || other.payments != message.payments
                    || message.replacement.is_some())
        }),
        _ => others.flat_map(|other| &other.payments).any(|other| {
            other != payment
                && (other.shares_uetr(payment) || (!message.allows_similar && other.resembles(payment)))
        }),
    }
}

fn check_answer(
    attempts: &[Attempt],
    attempt: &Attempt,
    payment: &Payment,
    answer: &Answer,
    settlement: Option<&Settlement>,
) -> Result<(), &'static str> {
    let (size_before, size_after) = attempt.ledger_sizes;
    let is_before = |size: u64| settlement.is_some_and(|settlement| settlement.position < size);
    let location = settlement.map(|settlement| (settlement.position, settlement.transfer_index));
    match *answer {
        Answer::Settled { position, transfer_index } if location != Some((position, transfer_index)) => {
            Err("reported as settled at another position")
        }
        Answer::Duplicate if !is_before(size_after) => Err("reported as a duplicate but unpaid"),
        Answer::Rejected(ref code) if code == "DU01" || code == "DU03" => {
            let is_settled_copy = |other: &Attempt| {
                (other.sender, &other.message) == (attempt.sender, &attempt.message)
                    && other.ledger_sizes.1 <= size_before
                    && other.answers.iter().any(|answer| matches!(answer, Answer::Settled { .. }))
                    && is_before(size_before)
            };
            if attempt.message.replacement.is_none() && attempts.iter().any(is_settled_copy) {
                return Err("reported as moving no money but paid through this message");
            }
            let has_own_cause = |payment| has_other_use(attempts, &attempt.message, payment, code);
            // A repeat in a message that another transfer refuses is DU03 while its first copy is pending.
            let is_repeat = attempts
                .iter()
                .any(|other| other.message != attempt.message && other.message.payments.contains(payment));
            let is_in_refused_message = code == "DU03"
                && is_repeat
                && !is_before(size_before)
                && attempt.list_answers().any(|(other, other_answer)| {
                    other != payment
                        && (*other_answer == Answer::Duplicate
                            || (other_answer == answer && has_own_cause(other)))
                });
            let has_cause = is_in_refused_message || has_own_cause(payment);
            has_cause.then_some(()).ok_or("refused as a duplicate without a cause")
        }
        Answer::Rejected(_) if is_before(size_before) => Err("reported as rejected but paid"),
        Answer::NotSettledAt { position } if location.is_some_and(|location| location.0 == position) => {
            Err("reported as not settled but paid")
        }
        _ => Ok(()),
    }
}

/// Returns one line for each attempt, for the message of a failed test.
pub fn format_attempts(attempts: &[Attempt]) -> String {
    let format_attempt = |(index, attempt): (usize, &Attempt)| {
        let Attempt { sender, message: Message { batch_id, date, format, .. }, ledger_sizes, .. } = attempt;
        let answers: Vec<_> =
            attempt.list_answers().map(|(payment, answer)| (&payment.reference, answer)).collect();
        format!(
            "attempt {index}: {sender:?} {format:?} {batch_id} {date} sizes {ledger_sizes:?}: {answers:?}\n"
        )
    };
    attempts.iter().enumerate().map(format_attempt).collect()
}
