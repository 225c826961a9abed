//! Decides from the requests and their answers which batches the ledger may hold. It follows
//! docs/payment-files.md, gateway.md and queue.md, and shares no code with the gateway.
//!
//! Each batch needs a **source**: a request with its content that is still in force when the batch is ordered.
//! An unknown answer leaves a request in force, so no check depends on timing.

use meridel_types::{Date, Outcome, Transfer};

use super::{
    history::{BatchKey, Content, History, OrderedBatch, is_return, is_same_id},
    operation::{Request, Response, Sender, Step, TOKEN_DAILY_LIMIT, TOKEN_TRANSFER_LIMIT},
    stops::Stop,
};

/// How long a journal keeps the identifiers of an ordered message.
pub const RETENTION_DAYS: u16 = 90;
/// A library has only the ledger's window of six days, less the lead of `ClusterEvent::LeadDays`.
const LIBRARY_RETENTION_DAYS: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Rule 1: an omitted parameter or a generated id makes no other payment of a stopped message.
    StoppedMessageIsOrdered,
    /// Rule 2: a withdrawal or a cancellation ends every copy that was accepted before it.
    EarlierCopyIsOrdered,
    /// Rule 3: the spellings of a number are one id.
    IdIsOrderedTwice,
    /// Rule 4: a protection outlasts restores, new keys and resets of time.
    TokenExceedsLimit,
    CreditIsReturnedTwice,
    PaymentSettlesTwice,
    BatchHasNoSource,
    WrongSettlement,
    WrongAnswer,
    OperationFails,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub rule: Rule,
    /// Of the wrong entry, or the ledger size before the wrong answer.
    pub position: u64,
    pub description: String,
}

/// A step that sends an instruction.
pub struct Sending<'a> {
    pub index: usize,
    pub step: &'a Step,
    pub request: &'a Request,
    pub content: Content,
}

pub struct Model<'a> {
    pub steps: &'a [Step],
    pub history: &'a History,
    pub sendings: Vec<Sending<'a>>,
    /// An earlier release has ordered the entries before this position.
    pub upgrade_position: u64,
}

impl<'a> Model<'a> {
    pub fn new(steps: &'a [Step], history: &'a History, upgrade_position: u64) -> Self {
        let build_sending = |(index, step): (usize, &'a Step)| {
            step.get_request().map(|request| Sending {
                index,
                step,
                request,
                content: (&request.instruction).into(),
            })
        };
        Self {
            steps,
            history,
            upgrade_position,
            sendings: steps.iter().enumerate().filter_map(build_sending).collect(),
        }
    }

    /// Returns the bank's day on which the entry at `position` was ordered. Ledger time may have been wrong.
    pub fn get_date(&self, position: u64) -> Date {
        self.steps.iter().rfind(|step| step.size_before <= position).unwrap_or(&self.steps[0]).date
    }

    /// What such a request was allowed is that release's mistake, even if its batch is ordered after the upgrade.
    fn is_answered_by_old_release(&self, step: &Step) -> bool {
        step.size_after < self.upgrade_position
    }

    pub fn check_batches(&self) -> Vec<Violation> {
        let (stops, mut violations) = (self.list_stops(), Vec::new());
        for batch in &self.history.batches {
            let results = (0..batch.rows.len()).map(|row_index| self.check_row(batch, row_index, &stops));
            let error = results.filter_map(Result::err).next();
            violations.extend(error.map(|(rule, cause)| Violation {
                rule,
                position: batch.position,
                description: format!("entry {} {cause}", batch.position),
            }));
        }
        violations.extend(self.check_daily_limit());
        violations
    }

    fn check_row(
        &self,
        batch: &OrderedBatch,
        row_index: usize,
        stops: &[Stop],
    ) -> Result<(), (Rule, String)> {
        // With funds or a counter-leg, each of these would have moved money.
        let outcome = batch.rows[row_index].first_outcome;
        if !matches!(outcome, Outcome::Settled | Outcome::Queued | Outcome::InsufficientFunds) {
            return Ok(());
        }
        if let Some(stop) = stops.iter().find(|stop| self.has_record(stop, batch) && stop.covers_batch(batch))
        {
            return Err((Rule::StoppedMessageIsOrdered, format!("is the message of {}", stop.description)));
        }
        self.check_id(batch)?;
        let mut error = (Rule::BatchHasNoSource, "matches no request that was not refused".into());
        for source in self.list_sources(batch, row_index) {
            match self.check_source(source, batch, row_index, stops) {
                Ok(()) => return self.check_settlement(batch, row_index, source),
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }

    /// The ledger compares a library's ids exactly, so only a journal's batch is checked.
    fn check_id(&self, batch: &OrderedBatch) -> Result<(), (Rule, String)> {
        let has_taken_id = |other: &&OrderedBatch| {
            other.position < batch.position
                && is_same_id(&other.batch_id, &batch.batch_id)
                && self.get_date(batch.position).0 < self.get_date(other.position).0 + RETENTION_DAYS
        };
        match self.history.batches.iter().find(has_taken_id).filter(|_| batch.checked_size.is_some()) {
            Some(other) => Err((Rule::IdIsOrderedTwice, format!("has the id of entry {}", other.position))),
            None => Ok(()),
        }
    }

    /// Returns the requests with the content of `batch` whose own answers allow that row.
    fn list_sources(&self, batch: &OrderedBatch, row_index: usize) -> impl Iterator<Item = &Sending<'a>> {
        self.sendings.iter().filter(move |sending| {
            let is_ruled_out = batch.rows[row_index].outcome == Outcome::Settled
                || batch.position >= sending.step.size_after;
            (sending.request.sender == Sender::Library) == batch.checked_size.is_none()
                && sending.step.size_before <= batch.position
                && has_content(batch, &sending.content)
                && !(sending.step.is_refused(row_index) && is_ruled_out)
        })
    }

    /// Checks that `source` is still in force when `batch` is ordered.
    fn check_source(
        &self,
        source: &Sending,
        batch: &OrderedBatch,
        row_index: usize,
        stops: &[Stop],
    ) -> Result<(), (Rule, String)> {
        let (Some(host), Some(checked_size)) = (source.request.sender.get_host(), batch.checked_size) else {
            return Ok(());
        };
        let build_error =
            |rule, cause: &str| Err((rule, format!("comes from step {}, {cause}", source.index)));
        if source.request.sender == Sender::LimitedToken
            && !self.is_answered_by_old_release(source.step)
            && source.content.transfers.iter().any(|transfer| transfer.amount > TOKEN_TRANSFER_LIMIT)
        {
            return build_error(Rule::TokenExceedsLimit, "whose token has a lower transfer_amount");
        }
        if self.steps[source.index..]
            .iter()
            .any(|step| step.replaces_journal(host) && checked_size > step.size_after)
        {
            return build_error(Rule::BatchHasNoSource, "which was not sent again after the restore");
        }
        let is_final_refusal = |retry: &&Sending| {
            retry.index > source.index
                && (retry.request.sender.get_host(), &retry.content) == (Some(host), &source.content)
                && matches!(retry.step.response, Response::Report(_))
                && retry.step.is_refused(row_index)
                && retry.step.size_after <= batch.position
        };
        if let Some(retry) = self.sendings.iter().find(is_final_refusal) {
            return build_error(
                Rule::BatchHasNoSource,
                &format!("whose retry in step {} was refused", retry.index),
            );
        }
        match stops
            .iter()
            .find(|stop| batch.position >= stop.position && self.ends_copy(stop, source, row_index))
        {
            Some(stop) => {
                build_error(Rule::EarlierCopyIsOrdered, &format!("a copy from before {}", stop.description))
            }
            None => Ok(()),
        }
    }

    fn check_settlement(
        &self,
        batch: &OrderedBatch,
        row_index: usize,
        source: &Sending,
    ) -> Result<(), (Rule, String)> {
        let (transfer, row) = (&batch.content.transfers[row_index], &batch.rows[row_index]);
        if row.outcome != Outcome::Settled {
            return Ok(());
        }
        let has_credit = |(position, reference): &(u64, String)| {
            *position < row.position && Some(reference) == transfer.reference.as_ref()
        };
        let causes = [
            (row.is_unpaired, "is a leg that settles alone"),
            (batch.content.value_date.is_some_and(|date| date != batch.ledger_date), "misses its value date"),
            (is_return(transfer) && !self.history.credits.iter().any(has_credit), "returns no credit"),
        ];
        if let Some((_, cause)) = causes.iter().find(|(is_wrong, _)| *is_wrong) {
            return Err((Rule::WrongSettlement, cause.to_string()));
        }
        for (other_batch, other, other_row) in self.history.list_settlements() {
            if (other_row.position, other_batch.position) >= (row.position, batch.position) {
                continue;
            }
            let has_journals = batch.checked_size.and(other_batch.checked_size).is_some();
            let has_transaction_id = has_journals && source.request.instruction.intent.has_transaction_id;
            let age_days = self.get_date(row.position).0 - self.get_date(other_row.position).0;
            let retention_days =
                if batch.checked_size.is_some() { RETENTION_DAYS } else { LIBRARY_RETENTION_DAYS };
            let is_same_message =
                batch.content.key == BatchKey::Generated && batch.content == other_batch.content;
            if is_return(transfer) && transfer.reference == other.reference {
                return Err((Rule::CreditIsReturnedTwice, format!("repeats entry {}", other_batch.position)));
            }
            if age_days < retention_days
                && (is_same_message || is_same_payment(transfer, other, has_transaction_id))
            {
                return Err((Rule::PaymentSettlesTwice, format!("repeats entry {}", other_batch.position)));
            }
        }
        Ok(())
    }

    /// A settlement counts against a day if each request that can have caused it has the limited token and that day.
    fn check_daily_limit(&self) -> Option<Violation> {
        let mut charges: Vec<(Date, u64, u64)> = Vec::new();
        for batch in &self.history.batches {
            for (row_index, _) in
                batch.rows.iter().enumerate().filter(|(_, row)| row.outcome == Outcome::Settled)
            {
                let sources = Vec::from_iter(self.list_sources(batch, row_index));
                let Some(date) = sources.first().map(|source| source.step.date) else { continue };
                if sources
                    .iter()
                    .all(|source| (source.request.sender, source.step.date) == (Sender::LimitedToken, date))
                {
                    charges.push((date, batch.content.transfers[row_index].amount, batch.position));
                }
            }
        }
        charges.iter().find_map(|&(date, ..)| {
            let (amounts, positions): (Vec<u64>, Vec<u64>) =
                charges.iter().filter(|charge| charge.0 == date).map(|charge| (charge.1, charge.2)).unzip();
            let description =
                format!("entries {positions:?} pay {amounts:?} on {date}, over the daily_amount");
            (amounts.iter().sum::<u64>() > TOKEN_DAILY_LIMIT).then_some(Violation {
                rule: Rule::TokenExceedsLimit,
                position: positions[positions.len() - 1],
                description,
            })
        })
    }
}

/// Ignores `date`, which a retry may change, and a value date that a library cannot state.
pub fn has_content(batch: &OrderedBatch, content: &Content) -> bool {
    let value_date = content.value_date.filter(|_| batch.checked_size.is_some());
    batch.content == Content { date: batch.content.date, value_date, ..content.clone() }
}

/// Whether at most one of the two may settle. `has_transaction_id` is whether both state theirs.
pub fn is_same_payment(left: &Transfer, right: &Transfer, has_transaction_id: bool) -> bool {
    left.reference == right.reference
        && (is_return(left)
            || left.uetr.and(right.uetr).is_some()
            || (has_transaction_id && left.amount == right.amount))
}
