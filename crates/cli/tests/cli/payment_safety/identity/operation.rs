//! The operations of a script, and the record of their answers.

use std::fmt;

use meridel_types::Date;

use super::{
    instruction::{Instruction, Intent},
    relay::RelayMode,
};
use crate::payment_safety::{
    bank::Host,
    message::{Answer, Format},
};

/// In minor units of EUR.
pub const OPENING_BALANCE: u64 = 50_000;
pub const TOKEN_TRANSFER_LIMIT: u64 = 300;
pub const TOKEN_DAILY_LIMIT: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sender {
    Gateway,
    /// The gateway, with the token that has limits.
    LimitedToken,
    Submit(Host),
    Library,
}

impl Sender {
    /// Returns the host of its journal.
    pub fn get_host(self) -> Option<Host> {
        match self {
            Self::Gateway | Self::LimitedToken => Some(Host::First),
            Self::Submit(host) => Some(host),
            Self::Library => None,
        }
    }

    pub fn is_gateway(self) -> bool {
        matches!(self, Self::Gateway | Self::LimitedToken)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ExtraColumn {
    Empty,
    Ignored,
    /// The parser refuses such a file, unless it is a retry.
    Undeclared,
}

/// One instruction through one client, with the parameters that are no content.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Request {
    pub instruction: Instruction,
    pub sender: Sender,
    pub format: Format,
    pub queue: bool,
    pub extra_column: ExtraColumn,
}

impl Request {
    pub fn new(instruction: Instruction, sender: Sender) -> Self {
        Self { instruction, sender, format: Format::Pacs009, queue: false, extra_column: ExtraColumn::Empty }
    }
}

/// Any subsequence of a script is a valid script, so no operation has a precondition.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Send(Request),
    /// `DELETE` of the instruction's id.
    Withdraw(Instruction),
    /// `meridel queue cancel` of the instruction's id on that host, or else a library's cancellation.
    Cancel(Instruction, Option<Host>),
    /// The counterparty pays enough for several copies of the intent.
    Fund(Intent),
    /// The counterparty pays the credit that the intent returns.
    SendCredit(Intent),
    SendCounterLeg(Instruction),
    SetRelay(RelayMode),
    /// The nodes get the signed batches that the relay has delayed.
    ReleaseBatches,
    /// The next operation that needs the gateway starts it again.
    KillGateway,
    /// The gateway is killed this many milliseconds into its next `POST` or `DELETE`, unless it has answered.
    InterruptRequest(u64),
    WriteBackup,
    RestoreBackup,
    DeleteJournal(Host),
    ReplacePaymentKey,
    Freeze,
    Unfreeze,
    /// Waits briefly for the gateway's due payments.
    AwaitPayments,
    /// Sends each withdrawn or cancelled message that is due, in each variant.
    RepeatStopped,
    /// Sends each message again to which a journal has answered that it settled.
    RepeatSettled,
    /// Sends the latest accepted message of each id that a restore has suspended.
    RepeatSuspended(Sender),
    /// Ends all faults and all open payments, and then expects corrections and a new payment to settle.
    CheckLiveness,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub batch_id: Option<String>,
    /// By row. `Rejected` has the JSON code or outcome, such as `withdrawn`.
    pub answers: Vec<Answer>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Response {
    Done,
    Report(Report),
    /// HTTP 400 or 403, or exit code 2.
    NoEffect(String),
    /// `DELETE` has withdrawn the message with this id and these amounts.
    Withdrawn {
        batch_id: String,
        amounts: Vec<u64>,
    },
    Cancelled {
        batch_id: String,
    },
    /// HTTP 404 or 409, or `not_withdrawable`.
    NotStopped {
        batch_id: String,
    },
    Unknown(String),
    /// An operation that must succeed has not.
    Failed(String),
}

#[derive(Clone, Debug)]
pub struct Step {
    pub operation: Operation,
    pub response: Response,
    /// The ids that the gateway has listed as held right before a `DELETE`.
    pub held_ids: Vec<String>,
    /// By the bank's clock, which is always correct.
    pub date: Date,
    /// Each entry before this position precedes the step.
    pub size_before: u64,
    /// Each entry from this position on follows the step.
    pub size_after: u64,
}

impl Step {
    pub fn get_request(&self) -> Option<&Request> {
        if let Operation::Send(request) = &self.operation { Some(request) } else { None }
    }

    pub fn get_answers(&self) -> &[Answer] {
        if let Response::Report(report) = &self.response { &report.answers } else { &[] }
    }

    /// Returns the id in a report, or the one that is withdrawn.
    pub fn get_batch_id(&self) -> Option<&str> {
        match &self.response {
            Response::Report(report) => report.batch_id.as_deref(),
            Response::Withdrawn { batch_id, .. } => Some(batch_id),
            _ => None,
        }
    }

    pub fn is_pending(&self) -> bool {
        self.get_answers().contains(&Answer::Pending)
    }

    pub fn has_rejection(&self, expected_code: &str) -> bool {
        self.get_answers()
            .iter()
            .any(|answer| matches!(answer, Answer::Rejected(code) if code == expected_code))
    }

    /// Whether the answer says that this request has moved no money for that row, and never will.
    pub fn is_refused(&self, row_index: usize) -> bool {
        let answer = self.get_answers().get(row_index);
        matches!(self.response, Response::NoEffect(_))
            || matches!(answer, Some(Answer::Rejected(_) | Answer::Duplicate | Answer::NotSettledAt { .. }))
    }

    pub fn replaces_journal(&self, host: Host) -> bool {
        self.operation == Operation::DeleteJournal(host)
            || (self.operation, host) == (Operation::RestoreBackup, Host::First)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} at {}..{}: ", self.date, self.size_before, self.size_after)?;
        match self.operation {
            Operation::Send(Request { instruction, sender, format, queue, extra_column }) => {
                write!(formatter, "{sender:?} sends {instruction} ({format:?}")?;
                if extra_column != ExtraColumn::Empty {
                    write!(formatter, ", {extra_column:?} column")?;
                }
                write!(formatter, "{})", if queue { ", queue" } else { "" })
            }
            Operation::Withdraw(instruction) => write!(formatter, "DELETE {}", instruction.id),
            Operation::Cancel(instruction, None) => write!(formatter, "Library cancels {}", instruction.id),
            Operation::Cancel(instruction, Some(host)) => {
                write!(formatter, "{host:?} cancels {}", instruction.id)
            }
            Operation::SendCounterLeg(instruction) => write!(formatter, "counter-leg of {instruction}"),
            Operation::Fund(intent) => write!(formatter, "funds for intent {}", intent.number),
            Operation::SendCredit(intent) => write!(formatter, "credit of intent {}", intent.number),
            operation => write!(formatter, "{operation:?}"),
        }?;
        match &self.response {
            Response::Done => Ok(()),
            Response::Report(Report { batch_id, answers }) => {
                write!(formatter, " -> {} {answers:?}", batch_id.as_deref().unwrap_or("-"))
            }
            response => write!(formatter, " -> {response:?}"),
        }
    }
}
