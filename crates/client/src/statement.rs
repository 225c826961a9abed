//! Account statements from verified history.

use std::{io::Write, ops::Range};

use meridel_iso20022::{
    BusinessTimeZone, Movement, StatementFormat, StatementHeader, StatementSummary, StatementWriter,
};
use meridel_types::{BankId, Currency, ErrorCode, LedgerCommitment};
use serde::Serialize;

use crate::{Client, ClientError, feed::list_page_movements};

#[derive(Clone, Debug)]
pub struct StatementQuery {
    pub bank: BankId,
    pub currency: Currency,
    /// In ledger time. [`BusinessTimeZone::get_period_ms`] returns that of whole business days.
    pub period_ms: Range<u64>,
    /// The zone of every date and time in the statement.
    pub time_zone: BusinessTimeZone,
    pub format: StatementFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Statement {
    #[serde(flatten)]
    pub summary: StatementSummary,
    /// The statement covers the entries from `start_position` to just before `end_position`.
    pub start_position: u64,
    pub end_position: u64,
    /// False if ledger time has not passed the period. The statement then ends at ledger time,
    /// and its `closing_balance` is an interim balance.
    pub is_final: bool,
}

impl Client {
    /// Writes a statement in constant memory. After an error, `output` is incomplete. A period that
    /// has not begun in ledger time is refused.
    pub async fn write_statement(
        &self,
        query: &StatementQuery,
        output: impl Write,
    ) -> Result<Statement, ClientError> {
        let &StatementQuery {
            bank,
            currency,
            format,
            ref time_zone,
            period_ms: Range { start: start_ms, end: end_ms },
        } = query;
        if end_ms <= start_ms {
            return Err(ClientError::Invalid(ErrorCode::Malformed.with("the period ends before it starts")));
        }
        let read = self.read_state(Some(bank), false).await?;
        let (balance, ledger) = (read.find_account(bank, currency)?.balance, read.ledger);
        if start_ms > ledger.time_ms {
            return Err(ClientError::Invalid(ErrorCode::Malformed.with(format!(
                "the period starts on {}, but has not begun in ledger time, which is on {} ({time_zone})",
                time_zone.get_date(start_ms),
                time_zone.get_date(ledger.time_ms)
            ))));
        }
        let is_final = end_ms <= ledger.time_ms;
        let start_position = self.find_position_by_time(start_ms, ledger.size).await?;
        let end_position =
            if is_final { self.find_position_by_time(end_ms, ledger.size).await? } else { ledger.size };
        let last_ms = ledger.time_ms.min(end_ms - 1);
        let header = StatementHeader {
            chain_id: self.inner.verifier.get_chain_id(),
            bank,
            currency,
            exponent: self
                .get_genesis()
                .find_exponent(currency)
                .expect("genesis has each account's currency"),
            opening_balance: self.compute_balance_before(query, start_position, ledger, balance).await?,
            start_ms,
            end_ms: last_ms + 1,
            is_final,
            time_zone: time_zone.clone(),
        };
        let convert_error = |error: std::io::Error| ClientError::Output(error.to_string());
        let mut writer = StatementWriter::new(format, header, output).map_err(convert_error)?;
        // Only an entry from while ledger time was ahead has a time after its period.
        let add_movement = |movement: &Movement| {
            writer
                .add_movement(&Movement { time_ms: movement.time_ms.min(last_ms), ..movement.clone() })
                .map_err(convert_error)
        };
        self.visit_movements(query, start_position..end_position, ledger, add_movement).await?;
        let summary = writer.finish().map_err(convert_error)?;
        Ok(Statement { summary, start_position, end_position, is_final })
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
        let add_movement = |movement: &Movement| {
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
        mut visit: impl FnMut(&Movement) -> Result<(), ClientError>,
    ) -> Result<(), ClientError> {
        let mut reader = self.read_history(positions.start, ledger).with_end(positions.end);
        while let Some(page) = reader.read_page().await? {
            let movements = list_page_movements(query.bank, &page);
            movements
                .iter()
                .filter(|movement| movement.currency == query.currency)
                .try_for_each(&mut visit)?;
        }
        Ok(())
    }
}
