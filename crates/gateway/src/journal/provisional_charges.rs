//! Charges against a `daily_amount` while the usage of a replaced journal is unknown, as in a halt. The payment is
//! accepted, and is signed only after that journal's signatures are revoked and the limit is checked again.

use std::sync::atomic::Ordering;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{Date, Error, LedgerCommitment};

use super::{
    Journal,
    converted_usage::{UnscannedUsage, find_unscanned_usage},
    known::KnownReader,
    lost_signatures::find_mark,
    payments::read_payment,
    pending::{Event, Pending, apply_event, find_pending, list_pending},
    records::Records,
    token_usage::{find_account, read_total_usage},
};
use crate::{
    message::{Payment, sum_amounts},
    token_limits::{AmountLimits, TokenLimits, find_exceeded_limit},
};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Charge {
    token: Vec<u8>,
    day: Date,
    daily_amount: Option<AmountLimits>,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum ChargeState {
    Provisional(Vec<Charge>),
    /// The cause of the refusal.
    OverLimit(String),
    /// A copy was ordered before the scan. It is no foreign debit, since this payment has claimed it.
    Ordered,
}

/// Why a provisional charge cannot be checked yet.
enum MissingUsage {
    LostSignatures,
    Unscanned(UnscannedUsage),
}

impl Journal {
    /// Confirms or fails every provisional charge. The history must be indexed up to `ledger`, a fresh read. Returns
    /// false if that first needs a revocation of the lost signatures.
    pub(crate) async fn confirm_charges(&self, ledger: LedgerCommitment) -> Result<bool> {
        if !self.may_have_provisional_charge.load(Ordering::SeqCst) {
            return Ok(true);
        }
        loop {
            // An admission sets the flag on the same thread, so none is missed.
            let flag = self.may_have_provisional_charge.clone();
            let confirm = move |records: Records| {
                let missing = confirm_charges(records)?;
                flag.store(missing.is_some(), Ordering::SeqCst);
                Ok(missing)
            };
            let result = self.database.run_operation(confirm).await;
            match result.inspect_err(|_| self.may_have_provisional_charge.store(true, Ordering::SeqCst))? {
                None => return Ok(true),
                Some(MissingUsage::LostSignatures) => return Ok(false),
                Some(MissingUsage::Unscanned(unscanned)) => self.scan_usage(unscanned, ledger).await?,
            }
        }
    }

    /// Whether the payment has [`ChargeState::Ordered`].
    pub(crate) async fn has_charge_for_ordered_copy(&self, sequence: u64) -> Result<bool, Error> {
        let find = move |records: Records| {
            let pending = find_pending(records, sequence)?;
            Ok(pending.as_ref().and_then(Pending::get_charge_state) == Some(&ChargeState::Ordered))
        };
        self.database.run_operation(find).await
    }
}

/// Makes the charge for `request` provisional, which has created or resumed the payment `sequence`.
pub(super) fn add_provisional_charge(
    records: Records,
    sequence: u64,
    request: &Payment,
    limits: &TokenLimits,
) -> Result<()> {
    let Some((token, day)) = find_account(request.origin.as_ref()) else { return Ok(()) };
    let mut charges = match find_pending(records, sequence)?.as_ref().and_then(Pending::get_charge_state) {
        Some(ChargeState::Provisional(charges)) => charges.clone(),
        Some(ChargeState::OverLimit(_) | ChargeState::Ordered) => return Ok(()),
        None => Vec::new(),
    };
    charges.push(Charge { token: token.to_vec(), day, daily_amount: limits.daily_amount.clone() });
    apply_event(records, sequence, Event::SetChargeState(Some(ChargeState::Provisional(charges))))
}

fn confirm_charges(records: Records) -> Result<Option<MissingUsage>> {
    for (sequence, pending) in list_pending(records)? {
        let Some(ChargeState::Provisional(charges)) = pending.get_charge_state() else { continue };
        if find_mark(records)?.is_some() {
            return Ok(Some(MissingUsage::LostSignatures));
        }
        if let Some(unscanned) = find_unscanned_usage(records)? {
            return Ok(Some(MissingUsage::Unscanned(unscanned)));
        }
        let payment = read_payment(records, &pending.batch_id)?.payment;
        let state = match KnownReader::new(records, None).find_ordered_copy(&payment.compute_identity())? {
            Some(_) => Some(ChargeState::Ordered),
            None => find_excess(records, &payment, charges)?.map(ChargeState::OverLimit),
        };
        apply_event(records, sequence, Event::SetChargeState(state))?;
    }
    Ok(None)
}

/// The usage includes every provisional charge, since a later one may be for a copy that has settled.
fn find_excess(records: Records, payment: &Payment, charges: &[Charge]) -> Result<Option<String>> {
    for Charge { token, day, daily_amount } in charges {
        let used = read_total_usage(records, token, *day)?;
        for currency in sum_amounts(&payment.batch.transfers).into_keys() {
            let amount = used.get(&currency).copied().unwrap_or(0);
            if let Some(limit) = find_exceeded_limit(daily_amount, currency, amount) {
                return Ok(Some(format!(
                    "limit_exceeded: with the batches of an earlier journal, the payments of {day} have {amount} \
                     minor units of {currency}, and daily_amount is {limit}; it can be sent again"
                )));
            }
        }
    }
    Ok(None)
}
