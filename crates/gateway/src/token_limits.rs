//! What one token may pay, and how often it may call.

use std::{collections::BTreeMap, num::NonZeroU32};

use meridel_types::{Currency, Transfer};
use serde::Deserialize;

use crate::message::Totals;

/// Minor units by currency. A currency that is not listed has the limit 0.
pub(crate) type AmountLimits = BTreeMap<Currency, u64>;

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TokenLimits {
    transfer_amount: Option<AmountLimits>,
    /// For the payments that are accepted in one UTC day, without their rejected transfers.
    pub daily_amount: Option<AmountLimits>,
    pub requests_per_second: Option<NonZeroU32>,
}

/// Returns the limit if `amount` exceeds it.
pub(crate) fn find_exceeded_limit(
    limits: &Option<AmountLimits>,
    currency: Currency,
    amount: u128,
) -> Option<u64> {
    Some(limits.as_ref()?.get(&currency).copied().unwrap_or(0)).filter(|&limit| amount > limit.into())
}

impl TokenLimits {
    pub fn has_daily_amount(&self) -> bool {
        self.daily_amount.is_some()
    }

    pub fn check_transfers(&self, transfers: &[Transfer]) -> Result<(), String> {
        for (number, &Transfer { currency, amount, .. }) in (1..).zip(transfers) {
            if let Some(limit) = find_exceeded_limit(&self.transfer_amount, currency, amount.into()) {
                return Err(format!(
                    "transfer {number} has {amount} minor units of {currency}, and transfer_amount is {limit}"
                ));
            }
        }
        Ok(())
    }

    /// `used` are the totals of the day's earlier payments.
    pub fn check_daily_totals(&self, used: &Totals, added: &Totals) -> Result<(), String> {
        for (&currency, amount) in added {
            let used_amount = used.get(&currency).copied().unwrap_or(0);
            if let Some(limit) = find_exceeded_limit(&self.daily_amount, currency, used_amount + amount) {
                return Err(format!(
                    "the payment has {amount} minor units of {currency}, and {used_amount} of the daily_amount \
                     of {limit} are used until 00:00 UTC"
                ));
            }
        }
        Ok(())
    }
}
