//! One debtor's view of the verified history, and the content that messages and batches have in common.

use std::fmt;

use meridel_types::{BankId, BatchResult, Date, Entry, EntryBody, Outcome, QueuedTransfer, Transfer};

use super::instruction::{Instruction, MessageId, RETURN_PREFIX};

/// A batch id, by the equality of docs/payment-files.md#repeated-payments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BatchKey {
    Text(u32),
    Numeric(u32),
    /// The model does not predict generated ids.
    Generated,
}

impl BatchKey {
    pub fn parse(batch_id: &str) -> Self {
        match (batch_id.strip_prefix("M-").map(str::parse), batch_id.parse()) {
            (Some(Ok(number)), _) => Self::Text(number),
            (_, Ok(number)) => Self::Numeric(number),
            _ => Self::Generated,
        }
    }
}

impl From<MessageId> for BatchKey {
    fn from(id: MessageId) -> Self {
        Self::parse(&id.to_string())
    }
}

pub fn is_same_id(left: &str, right: &str) -> bool {
    left.trim_start_matches('0') == right.trim_start_matches('0')
}

#[derive(Clone, Debug, PartialEq)]
pub struct Content {
    pub key: BatchKey,
    pub date: Date,
    pub value_date: Option<Date>,
    /// With only the UETRs that the message states.
    pub transfers: Vec<Transfer>,
    pub atomic: bool,
    pub receive_amount: Option<u64>,
}

impl Content {
    pub fn get_due_date(&self) -> Date {
        self.value_date.unwrap_or(self.date)
    }
}

impl From<&Instruction> for Content {
    fn from(instruction: &Instruction) -> Self {
        let Instruction { id, date, value_date, atomic, receive_amount, .. } = *instruction;
        Self {
            key: id.into(),
            date,
            value_date,
            transfers: instruction.list_transfers(),
            atomic,
            receive_amount,
        }
    }
}

/// The life of one transfer.
pub struct Row {
    pub first_outcome: Outcome,
    /// The last outcome, which is `Queued` while it waits, and the position of its entry.
    pub outcome: Outcome,
    pub position: u64,
    /// It is a leg that has settled without its counter-leg.
    pub is_unpaired: bool,
}

/// An executed batch with transfers.
pub struct OrderedBatch {
    pub position: u64,
    pub ledger_date: Date,
    pub batch_id: String,
    pub content: Content,
    /// The ledger size of a journal's history check. A library's batch has none.
    pub checked_size: Option<u64>,
    pub rows: Vec<Row>,
    /// The position of the first batch that cancels its waiting transfers.
    pub cancellation_position: Option<u64>,
}

#[derive(Default)]
pub struct History {
    pub batches: Vec<OrderedBatch>,
    pub withdrawal_positions: Vec<u64>,
    /// The position of each settled credit with a UETR, with the reference of its return.
    pub credits: Vec<(u64, String)>,
}

impl History {
    pub fn new(entries: &[Entry], debtor: BankId) -> Self {
        let mut history = Self::default();
        for (position, entry) in (0..).zip(entries) {
            match &entry.body {
                EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) }
                    if batch.debtor == debtor =>
                {
                    history.withdrawal_positions.extend(batch.withdrawal.as_ref().map(|_| position));
                    if let Some(cancelled) =
                        batch.cancelled_position.and_then(|position| history.find_batch_mut(position))
                    {
                        cancelled.cancellation_position.get_or_insert(position);
                    }
                    let content = Content {
                        key: BatchKey::parse(&batch.batch_id),
                        date: batch.date,
                        value_date: batch.not_before_ms.map(Date::from_unix_ms),
                        transfers: batch.transfers.iter().map(normalize_transfer).collect(),
                        atomic: batch.atomic,
                        receive_amount: batch.trade.as_ref().map(|terms| terms.receive_amount),
                    };
                    let is_leg = batch.trade.is_some();
                    let build_row = |&outcome| Row {
                        first_outcome: outcome,
                        outcome,
                        position,
                        is_unpaired: is_leg && outcome == Outcome::Settled,
                    };
                    history.batches.extend((!outcomes.is_empty()).then(|| OrderedBatch {
                        position,
                        ledger_date: Date::from_unix_ms(entry.time_ms),
                        batch_id: batch.batch_id.clone(),
                        content,
                        checked_size: batch.history_check.as_ref().map(|check| check.ledger_size),
                        rows: outcomes.iter().map(build_row).collect(),
                        cancellation_position: None,
                    }));
                }
                EntryBody::Batch { batch, result: BatchResult::Executed(outcomes) } => {
                    if let ([Transfer { creditor, uetr: Some(uetr), .. }], [Outcome::Settled]) =
                        (&batch.transfers[..], &outcomes[..])
                        && *creditor == debtor
                    {
                        history.credits.push((position, get_return_reference(&uetr.to_string())));
                    }
                }
                EntryBody::Resolution { transfers } => history.apply_resolution(position, transfers, debtor),
                _ => {}
            }
        }
        history
    }

    fn find_batch_mut(&mut self, position: u64) -> Option<&mut OrderedBatch> {
        self.batches.iter_mut().find(|batch| batch.position == position)
    }

    fn apply_resolution(&mut self, position: u64, transfers: &[QueuedTransfer], debtor: BankId) {
        for ended in transfers.iter().filter(|ended| ended.debtor == debtor) {
            let is_counter_leg = |other: &QueuedTransfer| {
                let (Some(terms), Some(other_terms)) = (&ended.trade, &other.trade) else { return false };
                (other.outcome, other.transfer.creditor) == (Outcome::Settled, debtor)
                    && (&terms.trade_id, terms.receive_amount)
                        == (&other_terms.trade_id, other.transfer.amount)
            };
            let is_unpaired = ended.outcome == Outcome::Settled
                && ended.trade.is_some()
                && !transfers.iter().any(is_counter_leg);
            let row = &mut self.find_batch_mut(ended.batch_position).unwrap().rows
                [usize::from(ended.transfer_index)];
            (row.outcome, row.position, row.is_unpaired) = (ended.outcome, position, is_unpaired);
        }
    }

    /// Returns each settled transfer with its batch and its row.
    pub fn list_settlements(&self) -> impl Iterator<Item = (&OrderedBatch, &Transfer, &Row)> {
        let rows = self.batches.iter().flat_map(|batch| {
            std::iter::zip(&batch.content.transfers, &batch.rows)
                .map(move |(transfer, row)| (batch, transfer, row))
        });
        rows.filter(|(_, _, row)| row.outcome == Outcome::Settled)
    }

    pub fn has_settled(&self, reference: &str) -> bool {
        self.list_settlements().any(|(_, transfer, _)| transfer.reference.as_deref() == Some(reference))
    }
}

pub fn is_return(transfer: &Transfer) -> bool {
    transfer.reference.as_ref().is_some_and(|reference| reference.starts_with(RETURN_PREFIX))
}

/// See `Intent::get_reference`. `text` ends with the credit's UETR.
fn get_return_reference(text: &str) -> String {
    format!("{RETURN_PREFIX}{}", text.rsplit('-').next().unwrap())
}

/// Returns the transfer as `Instruction::list_transfers` has it.
fn normalize_transfer(transfer: &Transfer) -> Transfer {
    if is_return(transfer) {
        let reference = transfer.reference.as_deref().map(get_return_reference);
        return Transfer { reference, uetr: None, ..transfer.clone() };
    }
    Transfer { uetr: transfer.uetr.filter(|uetr| !uetr.is_derived()), ..transfer.clone() }
}

impl fmt::Display for OrderedBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Content { date, value_date, atomic, receive_amount, .. } = self.content;
        write!(formatter, "entry {}: {} of {date}", self.position, self.batch_id)?;
        let attributes = [
            Some(self.checked_size.map_or("by a library".into(), |size| format!("checked at {size}"))),
            atomic.then(|| "atomic".into()),
            value_date.map(|date| format!("value date {date}")),
            receive_amount.map(|amount| format!("leg for {amount}")),
        ];
        attributes.iter().flatten().try_for_each(|attribute| write!(formatter, ", {attribute}"))?;
        for (transfer, row) in std::iter::zip(&self.content.transfers, &self.rows) {
            let reference = transfer.reference.as_deref().unwrap_or_default();
            write!(formatter, "; {reference} {} {:?} at {}", transfer.amount, row.outcome, row.position)?;
        }
        Ok(())
    }
}
