//! Account statements from verified history.

use std::{io::Write, ops::Range};

use meridel_iso20022::{
    BusinessTimeZone, Movement, StatementFormat, StatementHeader, StatementPage, StatementSummary,
    StatementWriter,
};
use meridel_types::{BankId, Currency, ErrorCode, LedgerCommitment};
use serde::Serialize;

use crate::{Client, ClientError, Verifier, compute_confirmed_time_ms, feed::list_page_movements};

#[derive(Clone, Debug)]
pub struct StatementQuery {
    pub bank: BankId,
    pub currency: Currency,
    /// In ledger time. [`BusinessTimeZone::get_period_ms`] returns that of whole business days.
    pub period_ms: Range<u64>,
    /// The zone of every date and time in the statement.
    pub time_zone: BusinessTimeZone,
    pub format: StatementFormat,
    /// `None` for the whole statement.
    pub page: Option<StatementPage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Statement {
    #[serde(flatten)]
    pub summary: StatementSummary,
    /// The statement covers the entries from `start_position` to just before `end_position`.
    pub start_position: u64,
    pub end_position: u64,
    /// False unless a fresh read and the local clock have both shown the end of the period. The statement
    /// then ends at ledger time or with the period, and its `closing_balance` is an interim balance.
    pub is_final: bool,
    /// True if a reset of ledger time has reopened the period. An earlier statement of it is void.
    pub is_replacement: bool,
    /// Is set for a page, which `summary` then covers alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page_count: Option<u64>,
}

/// The entries of a period, and what precedes them.
#[derive(Clone, Debug)]
pub struct StatementScope {
    pub positions: Range<u64>,
    pub opening_balance: i64,
    /// See [`Client::has_reopened_period`].
    pub is_reopened: bool,
    /// The limit after the last of `positions`, if a fresh read of an open period has shown it; else 0.
    pub credit_limit: u64,
}

impl StatementQuery {
    /// Returns true if `ledger_time_ms` has passed the period. Refuses a period that has not begun.
    pub fn check_period(&self, ledger_time_ms: u64) -> Result<bool, ClientError> {
        let Self { time_zone, period_ms, .. } = self;
        if period_ms.is_empty() {
            return Err(ClientError::Invalid(ErrorCode::Malformed.with("the period ends before it starts")));
        }
        if period_ms.start > ledger_time_ms {
            return Err(ClientError::Invalid(ErrorCode::Malformed.with(format!(
                "the period starts on {}, but has not begun in ledger time, which is on {} ({time_zone})",
                time_zone.get_date(period_ms.start),
                time_zone.get_date(ledger_time_ms)
            ))));
        }
        Ok(period_ms.end <= ledger_time_ms)
    }

    /// Returns the indexes of the statement's movements among those of the period.
    pub fn get_movement_indexes(&self) -> Range<u64> {
        self.page.map_or(0..u64::MAX, StatementPage::get_indexes)
    }

    /// Returns the ledger time for [`StatementBuilder`]. It is within the period if that ends after `confirmed_ms`.
    pub fn limit_ledger_time_ms(&self, ledger_time_ms: u64, confirmed_ms: u64) -> u64 {
        let end_ms = self.period_ms.end;
        if end_ms > confirmed_ms { ledger_time_ms.min(end_ms - 1) } else { ledger_time_ms }
    }
}

/// Writes a statement from verified movements, whether they come from the nodes or from an index.
pub struct StatementBuilder<W: Write> {
    writer: StatementWriter<W>,
    last_ms: u64,
    is_final: bool,
    page: Option<StatementPage>,
    scope: StatementScope,
}

fn convert_output_error(error: std::io::Error) -> ClientError {
    ClientError::Output(error.to_string())
}

impl<W: Write> StatementBuilder<W> {
    pub fn new(
        verifier: &Verifier,
        query: &StatementQuery,
        ledger_time_ms: u64,
        scope: StatementScope,
        output: W,
    ) -> Result<Self, ClientError> {
        let &StatementQuery { bank, currency, format, page, ref time_zone, ref period_ms } = query;
        let is_final = query.check_period(ledger_time_ms)?;
        let last_ms = ledger_time_ms.min(period_ms.end - 1);
        let header = StatementHeader {
            chain_id: verifier.get_chain_id(),
            bank,
            currency,
            exponent: verifier
                .get_genesis()
                .find_exponent(currency)
                .expect("genesis has each account's currency"),
            opening_balance: scope.opening_balance,
            credit_limit: scope.credit_limit,
            positions: scope.positions.clone(),
            is_replacement: scope.is_reopened,
            start_ms: period_ms.start,
            end_ms: last_ms + 1,
            is_final,
            time_zone: time_zone.clone(),
            page,
        };
        let writer = StatementWriter::new(format, header, output).map_err(convert_output_error)?;
        Ok(Self { writer, last_ms, is_final, page, scope })
    }

    pub fn add_movement(&mut self, mut movement: Movement) -> Result<(), ClientError> {
        // Only an entry from while ledger time was ahead has a time after its period. Its value date is wrong too.
        if movement.time_ms > self.last_ms {
            (movement.time_ms, movement.value_date) = (self.last_ms, None);
        }
        self.writer.add_movement(&movement).map_err(convert_output_error)
    }

    /// As [`StatementWriter::skip_to_index`].
    pub fn skip_to_index(&mut self, index: u64, balance: i64) {
        self.writer.skip_to_index(index, balance);
    }

    /// As [`StatementWriter::skip_to_end`].
    pub fn skip_to_end(&mut self, movement_count: u64) {
        self.writer.skip_to_end(movement_count);
    }

    pub fn finish(self) -> Result<Statement, ClientError> {
        let page_count = self.writer.count_pages();
        if let Some((number, count)) = self.page.map(StatementPage::get_number).zip(page_count)
            && u64::from(number) > count
        {
            let message = format!("page is {number}, and the statement has {count}");
            return Err(ClientError::Invalid(ErrorCode::NotFound.with(message)));
        }
        let summary = self.writer.finish().map_err(convert_output_error)?;
        Ok(Statement {
            summary,
            start_position: self.scope.positions.start,
            end_position: self.scope.positions.end,
            is_final: self.is_final,
            is_replacement: self.scope.is_reopened,
            page_count,
        })
    }
}

impl Client {
    /// Writes a statement in constant memory, from all banks' entries of its period and of the history
    /// before or after it. After an error, `output` is incomplete. A period that has not begun in ledger
    /// time is refused.
    pub async fn write_statement(
        &self,
        query: &StatementQuery,
        output: impl Write,
    ) -> Result<Statement, ClientError> {
        let &StatementQuery { bank, currency, ref period_ms, .. } = query;
        let read = self.read_state(Some(bank), false).await?;
        let (account, ledger) = (read.find_account(bank, currency)?, read.ledger);
        let has_ended = query.check_period(ledger.time_ms)?;
        let start = self.find_position_by_time(period_ms.start, ledger.size).await?;
        let end = if has_ended {
            self.find_position_by_time(period_ms.end, ledger.size).await?
        } else {
            ledger.size
        };
        let opening_balance = self.compute_balance_before(query, start, ledger, account.balance).await?;
        let is_reopened = self.has_reopened_period(period_ms.end, end).await?;
        let credit_limit = if has_ended { 0 } else { account.credit_limit };
        let scope = StatementScope { positions: start..end, opening_balance, is_reopened, credit_limit };
        let time_ms = query.limit_ledger_time_ms(ledger.time_ms, compute_confirmed_time_ms(ledger.time_ms));
        let mut builder = StatementBuilder::new(&self.inner.verifier, query, time_ms, scope, output)?;
        self.visit_movements(query, start..end, ledger, |movement| builder.add_movement(movement)).await?;
        builder.finish()
    }

    /// Adds up the movements from genesis, or back from `current_balance`, whichever is nearer.
    async fn compute_balance_before(
        &self,
        query: &StatementQuery,
        position: u64,
        ledger: LedgerCommitment,
        current_balance: i64,
    ) -> Result<i64, ClientError> {
        let (mut balance, positions, sign) = if position < ledger.size - position {
            let mut accounts = self.get_genesis().accounts.iter();
            let account =
                accounts.find(|account| (account.bank, account.currency) == (query.bank, query.currency));
            (i128::from(account.map_or(0, |account| account.balance)), 0..position, 1)
        } else {
            (i128::from(current_balance), position..ledger.size, -1)
        };
        let add_movement = |movement: Movement| {
            balance += sign * i128::from(movement.amount);
            Ok(())
        };
        self.visit_movements(query, positions, ledger, add_movement).await?;
        i64::try_from(balance).map_err(|_| {
            ClientError::Inconsistent(format!("the balance at position {position} is {balance}"))
        })
    }

    async fn visit_movements(
        &self,
        query: &StatementQuery,
        positions: Range<u64>,
        ledger: LedgerCommitment,
        mut visit: impl FnMut(Movement) -> Result<(), ClientError>,
    ) -> Result<(), ClientError> {
        let mut reader = self.read_history(positions.start, ledger).with_end(positions.end);
        while let Some(page) = reader.read_page().await? {
            let movements = list_page_movements(query.bank, &page);
            movements
                .into_iter()
                .filter(|movement| movement.currency == query.currency)
                .try_for_each(&mut visit)?;
        }
        Ok(())
    }
}
