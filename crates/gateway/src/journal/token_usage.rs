//! What each token has used of its `daily_amount`. It changes in the transaction of the payment.

use anyhow::Result;
use meridel_types::Date;

use super::{keys::Table, records::Records};
use crate::{
    message::{Origin, Payment, Totals, sum_amounts},
    result::{PaymentResult, list_settled_transfers},
    token_limits::TokenLimits,
};

/// Returns the key of the token's usage on the day of `origin`, unless the payment is not charged.
fn build_key(origin: Option<&Origin>) -> Option<(Vec<u8>, Date)> {
    let Origin { token, accepted_at_ms, .. } = origin.filter(|origin| origin.is_charged)?;
    Some((Table::TokenUsage.build_key(&[token.as_bytes()]), Date::from_unix_ms(*accepted_at_ms)))
}

fn find_usage(records: Records, key: &[u8], day: Date) -> Result<Option<Totals>> {
    Ok(records.find_value::<(Date, _)>(key)?.filter(|(last_day, _)| *last_day == day).map(|(_, used)| used))
}

/// Adds a new payment to the usage, or returns why it exceeds `limits`.
pub(super) fn charge_token(
    records: Records,
    payment: &Payment,
    limits: &TokenLimits,
) -> Result<Result<(), String>> {
    let check = limits.check_transfers(&payment.batch.transfers);
    let (Ok(()), Some((key, day))) = (&check, build_key(payment.origin.as_ref())) else { return Ok(check) };
    let (mut used, added) =
        (find_usage(records, &key, day)?.unwrap_or_default(), sum_amounts(&payment.batch.transfers));
    let check = limits.check_daily_totals(&used, &added);
    if check.is_ok() {
        added.into_iter().for_each(|(currency, amount)| *used.entry(currency).or_default() += amount);
        records.put_value(&key, &(day, used))?;
    }
    Ok(check)
}

/// Takes the transfers that did not settle out of the usage.
pub(super) fn refund_token(records: Records, payment: &Payment, result: &PaymentResult) -> Result<()> {
    let Some((key, day)) = build_key(payment.origin.as_ref()).filter(|_| result.has_rejected_transfer())
    else {
        return Ok(());
    };
    let Some(mut used) = find_usage(records, &key, day)? else { return Ok(()) };
    let entries = result.get_receipt().into_iter().map(|receipt| &receipt.entry);
    let settled = sum_amounts(entries.flat_map(list_settled_transfers).map(|(_, transfer)| transfer));
    for (currency, amount) in sum_amounts(&payment.batch.transfers) {
        let refund = amount.saturating_sub(settled.get(&currency).copied().unwrap_or(0));
        used.entry(currency).and_modify(|total| *total = total.saturating_sub(refund));
    }
    records.put_value(&key, &(day, used))
}
