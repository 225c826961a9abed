//! Statements from the index alone.

use std::{io::Write, sync::Arc, time::Duration};

use meridel_client::{
    ClientError, Statement, StatementBuilder, StatementQuery, StatementScope, compute_confirmed_time_ms,
};
use meridel_types::ErrorCode;

use crate::{
    Freshness, HistoryIndex, IndexError,
    error::Result,
    index::{View, run_cancellable},
    snapshot::Snapshot,
};

/// How long a stale statement waits for the fresh read that would make it final.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the ledger time for a statement without a fresh read. An entry from the future may precede a
/// reset of ledger time, so it does not show that the period has ended at `end_ms`.
fn estimate_ledger_time_ms(snapshot: &Snapshot, end_ms: u64) -> Result<u64> {
    let (limit_ms, size) = (snapshot.state.compute_time_limit_ms(), snapshot.get_size());
    if snapshot.state.time_ms < limit_ms {
        return Ok(snapshot.state.time_ms);
    }
    let has_ended =
        snapshot.find_position_by_time(end_ms, size)? < snapshot.find_position_by_time(limit_ms, size)?;
    Ok(if has_ended { limit_ms } else { limit_ms.min(end_ms.saturating_sub(1)) })
}

impl HistoryIndex {
    /// Writes the same bytes as [`meridel_client::Client::write_statement`], which it calls for another
    /// bank and if the index is unusable or too far behind. After an error, `output` is incomplete.
    /// Without a fresh read, ledger time is that of the last indexed entry, unless that is in the future, and
    /// the statement is final only if an earlier fresh read has shown the end of its period.
    pub async fn write_statement(
        &self,
        query: &StatementQuery,
        freshness: Freshness,
        output: impl Write + Send + 'static,
    ) -> Result<Statement> {
        // A temporary index would read the whole history, of which a scan reads only a part.
        if freshness == Freshness::Fresh && (query.bank != self.client.get_bank() || self.is_temporary()) {
            return Ok(self.client.write_statement(query, output).await?);
        }
        let (view, scope, movement_count) =
            match self.retry_after_damage(|| self.prepare_statement(query, freshness)).await {
                Err(error @ (IndexError::Behind { .. } | IndexError::Io { .. }))
                    if freshness == Freshness::Fresh || matches!(error, IndexError::Io { .. }) =>
                {
                    tracing::warn!("{error}; the statement is read from the nodes");
                    return Ok(self.client.write_statement(query, output).await?);
                }
                result => result?,
            };
        let (query, verifier) = (query.clone(), Arc::clone(self.client.get_verifier()));
        run_cancellable(move |caller| {
            let View { snapshot, coverage, .. } = view;
            let positions = scope.positions.clone();
            let mut builder =
                StatementBuilder::new(&verifier, &query, coverage.ledger_time_ms, scope, output)?;
            let indexes = query.get_movement_indexes();
            for (index, item) in
                (indexes.start..).zip(snapshot.list_indexed_movements(query.currency, positions, indexes)?)
            {
                caller.check_is_waiting()?;
                let (balance_before, movement) = item?;
                builder.skip_to_index(index, balance_before);
                builder.add_movement(movement)?;
            }
            builder.skip_to_end(movement_count);
            Ok(builder.finish()?)
        })
        .await
    }

    /// Returns a view with the ledger time for a period that ends at `end_ms`, and its confirmed time.
    async fn open_statement_view(&self, end_ms: u64, freshness: Freshness) -> Result<(View, u64)> {
        let mut view = self.open_view(freshness).await?;
        if !view.coverage.is_fresh {
            let snapshot = Arc::clone(&view.snapshot);
            let (estimate, confirmed_ms) = self
                .run_store(move |store| {
                    (
                        estimate_ledger_time_ms(&snapshot, end_ms),
                        store.read_confirmed_time_ms(snapshot.get_size()),
                    )
                })
                .await;
            view.coverage.ledger_time_ms = estimate?;
            if end_ms <= confirmed_ms || end_ms > view.coverage.ledger_time_ms {
                return Ok((view, confirmed_ms));
            }
            match tokio::time::timeout(CONFIRMATION_TIMEOUT, self.open_view(Freshness::Fresh)).await {
                Ok(Ok(fresh_view)) => view = fresh_view,
                _ => return Ok((view, confirmed_ms)),
            }
        }
        let confirmed_ms = compute_confirmed_time_ms(view.coverage.ledger_time_ms);
        Ok((view, confirmed_ms))
    }

    /// Reads the statement's movements once, so that damage is repaired before any output. For a page, it also
    /// returns the number of movements in the period, and otherwise 0.
    async fn prepare_statement(
        &self,
        query: &StatementQuery,
        freshness: Freshness,
    ) -> Result<(View, StatementScope, u64)> {
        let StatementQuery { bank, currency, period_ms, page, .. } = query.clone();
        let indexes = query.get_movement_indexes();
        let own_bank = self.client.get_bank();
        if bank != own_bank {
            let message = format!("the index holds the movements of {own_bank}, not of {bank}");
            return Err(ClientError::Invalid(ErrorCode::Malformed.with(message)).into());
        }
        let (mut view, confirmed_ms) = self.open_statement_view(period_ms.end, freshness).await?;
        let account = view.read.as_ref().map(|read| read.find_account(bank, currency)).transpose()?;
        if account.is_none() && !view.snapshot.state.balances.contains_key(&currency) {
            let message = format!("the index has no {currency} account of {bank}");
            return Err(ClientError::Invalid(ErrorCode::NotFound.with(message)).into());
        }
        let (has_ended, index) = (query.check_period(view.coverage.ledger_time_ms)?, self.clone());
        view.coverage.ledger_time_ms = query.limit_ledger_time_ms(view.coverage.ledger_time_ms, confirmed_ms);
        run_cancellable(move |caller| {
            let (snapshot, size) = (&view.snapshot, view.coverage.ledger_size);
            let balance = snapshot.find_balance(currency, size)?;
            if let Some(account) = account.filter(|account| account.balance != balance) {
                let cause = format!("its {currency} balance is {balance}, expected {}", account.balance);
                return Err(index.report_divergence(cause));
            }
            let start = snapshot.find_position_by_time(period_ms.start, size)?;
            let end = if has_ended { snapshot.find_position_by_time(period_ms.end, size)? } else { size };
            for movement in snapshot.list_indexed_movements(currency, start..end, indexes)? {
                caller.check_is_waiting()?;
                movement?;
            }
            let movement_count =
                if page.is_some() { snapshot.count_movements(currency, start..end)? } else { 0 };
            let opening_balance = snapshot.find_balance(currency, start)?;
            let is_reopened = snapshot.state.has_reopened_period(period_ms.end, end);
            let credit_limit = account.filter(|_| !has_ended).map_or(0, |account| account.credit_limit);
            Ok((
                view,
                StatementScope { positions: start..end, opening_balance, is_reopened, credit_limit },
                movement_count,
            ))
        })
        .await
    }
}
