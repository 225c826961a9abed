//! Compares the stated times and the date of a payment with ledger time.

use meridel_iso20022::{Reason, Rejection};
use meridel_types::{DAY_MS, Date};

use crate::message::Payment;

/// Bounds how long a mistyped year occupies the gateway.
pub(super) const MAX_HOLD_DAYS: u64 = 366;

/// A return must be signed while the index still has each return since its acceptance, which is for 90 days.
/// The rest of that period is for its date window.
const MAX_RETURN_HOLD_DAYS: u64 = 80;

pub(super) enum Timing {
    Due,
    Early(Rejection),
    /// The payment's latest time has passed.
    Late(Rejection),
    /// The payment's date is outside the ledger's window, or its earliest time is too distant.
    Unorderable(Rejection),
}

pub(super) fn check_times(payment: &Payment, ledger_time_ms: u64) -> Timing {
    let Payment { batch, window, .. } = payment;
    let accepted_at_ms = payment.origin.as_ref().map_or(ledger_time_ms, |origin| origin.accepted_at_ms);
    if window.get_earliest_ms() > accepted_at_ms.min(ledger_time_ms) + MAX_RETURN_HOLD_DAYS * DAY_MS
        && batch.transfers.iter().any(|transfer| transfer.find_returned_uetr().is_some())
    {
        return Timing::Unorderable(Reason::FutureSettlementDate.with(format!(
            "the return is due on {}, expected at most {MAX_RETURN_HOLD_DAYS} days after it is sent",
            Date::from_unix_ms(window.get_earliest_ms())
        )));
    }
    match window.check_time(ledger_time_ms) {
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms + MAX_HOLD_DAYS * DAY_MS => {
            Timing::Unorderable(
                rejection.reason.with(format!("{rejection}, over {MAX_HOLD_DAYS} days earlier")),
            )
        }
        Err(_) if (ledger_time_ms + 1..batch.get_window_ms().start).contains(&window.get_earliest_ms()) => {
            Timing::Unorderable(Reason::InconsistentTimes.with(format!(
                "the date is {}, expected at most one day after {}, when the payment is due",
                batch.date,
                Date::from_unix_ms(window.get_earliest_ms())
            )))
        }
        Err(rejection) if window.get_earliest_ms() > ledger_time_ms => Timing::Early(rejection),
        Err(rejection) => Timing::Late(rejection),
        Ok(()) if batch.get_window_ms().contains(&ledger_time_ms) => Timing::Due,
        Ok(()) => {
            let is_early = ledger_time_ms < batch.get_window_ms().start;
            let rejection = if is_early { Reason::FutureSettlementDate } else { Reason::Expired }.with(format!(
                "the date is {}, expected a date from five days before to one day after the ledger's date {}",
                batch.date,
                Date::from_unix_ms(ledger_time_ms)
            ));
            Timing::Unorderable(rejection)
        }
    }
}
