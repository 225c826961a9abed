//! Checks a return against the credit that it pays back. See docs/payment-files.md#returns.

use meridel_iso20022::{Reason, Rejection, format_amount};
use meridel_types::{BankId, Currency, DAY_MS, Transfer, Uetr};

use crate::{Freshness, HistoryIndex, LookupKey, LookupQuery, MatchOutcome, TransferMatch, error::Result};

/// At most the time for which a journal remembers a UETR, so that it knows every return of a returnable credit.
const RETURN_PERIOD_DAYS: u64 = 90;

impl HistoryIndex {
    /// Refuses `transfer` unless the history has a recent credit `original_uetr` that covers it.
    /// The journal of a gateway or of `meridel submit` refuses a second return.
    pub async fn check_return(
        &self,
        original_uetr: Uetr,
        transfer: &Transfer,
    ) -> Result<Result<(), Rejection>> {
        let (bank, &Transfer { creditor, currency, amount, .. }) = (self.client.get_bank(), transfer);
        let is_original = |credit: &TransferMatch| {
            (credit.debtor, credit.transfer.creditor, credit.transfer.currency) == (creditor, bank, currency)
        };
        let Some(original) = self.find_largest_settled(original_uetr, is_original).await? else {
            return Ok(Err(Reason::OriginalNotFound.with(format!(
                "no {currency} transfer with UETR {original_uetr} has settled from {creditor} to {bank} in the last {RETURN_PERIOD_DAYS} days"
            ))));
        };
        if amount > original.transfer.amount {
            let exponent = self.client.get_genesis().find_exponent(currency).unwrap_or(0);
            let [amount, original_amount] =
                [amount, original.transfer.amount].map(|amount| format_amount(amount, exponent));
            return Ok(Err(Reason::AmountExceedsOriginal.with(format!(
                "the return is {amount} {currency}, and its original at position {} is {original_amount} {currency}",
                original.position
            ))));
        }
        Ok(Ok(()))
    }

    /// Returns the transfer that pays `amount` of the credit `original_uetr` back to `creditor`, if
    /// [`Self::check_return`] allows that and no return of it has settled. A retry must reuse the transfer.
    pub async fn build_return(
        &self,
        original_uetr: Uetr,
        creditor: BankId,
        currency: Currency,
        amount: u64,
    ) -> Result<Result<Transfer, Rejection>> {
        let is_own = |debit: &TransferMatch| debit.debtor == self.client.get_bank();
        if let Some(earlier) =
            self.find_largest_settled(original_uetr.derive_return(creditor), is_own).await?
        {
            let is_same = (earlier.transfer.currency, earlier.transfer.amount) == (currency, amount);
            let reason = if is_same { Reason::DuplicateTransfer } else { Reason::RepeatedIdentifier };
            return Ok(Err(
                reason.with(format!("UETR {original_uetr} was returned at position {}", earlier.position))
            ));
        }
        let transfer = Transfer::from_return(original_uetr, creditor, currency, amount);
        Ok(self.check_return(original_uetr, &transfer).await?.map(|()| transfer))
    }

    /// Searches the return period. A client library can settle a UETR again after a week.
    async fn find_largest_settled(
        &self,
        uetr: Uetr,
        is_match: impl Fn(&TransferMatch) -> bool,
    ) -> Result<Option<TransferMatch>> {
        let (mut query, mut largest) = (LookupQuery::new(LookupKey::Uetr(uetr)), None);
        loop {
            let page = self.find_transfers(&query, Freshness::Fresh).await?;
            let start_ms = page.coverage.ledger_time_ms.saturating_sub(RETURN_PERIOD_DAYS * DAY_MS);
            let matches = page.transfers.into_iter().filter(|found| {
                matches!(found.outcome, MatchOutcome::Transfer(outcome) if outcome.is_settled())
                    && found.time_ms >= start_ms
                    && is_match(found)
            });
            largest = matches.chain(largest).max_by_key(|found| found.transfer.amount);
            let Some(cursor) = page.next_cursor else { return Ok(largest) };
            (query.cursor, query.since_ms) = (cursor, start_ms);
        }
    }
}
