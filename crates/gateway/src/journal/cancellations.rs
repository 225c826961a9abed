//! What the ledger must record before the refusal of a payment is final.

use std::sync::Arc;

use anyhow::Result;
use meridel_types::{CancelledBatch, Error};

use super::{
    Journal, index::build_cancellation_key, lost_signatures::may_have_lost_signature, records::Records,
};
use crate::message::Payment;

/// What the ledger must record before a refusal is final.
#[derive(Default, PartialEq)]
pub(crate) struct MissingRecord {
    /// Revokes the signatures of a replaced journal.
    pub needs_revocation: bool,
    /// Stops a library's copy, for which a reset of ledger time would reopen the date window.
    pub needs_cancellation: bool,
}

impl Journal {
    /// Returns `None` if a refusal of `payment` is final. `is_late` is [`crate::result::Refusal::is_past_date_window`].
    pub(crate) async fn find_missing_record(
        &self,
        payment: Arc<Payment>,
        is_late: bool,
        time_ms: Option<u64>,
    ) -> Result<Option<MissingRecord>, Error> {
        let find = move |records: Records| {
            let build_key = || build_cancellation_key(&CancelledBatch::from_late_refusal(&payment.batch));
            let record = MissingRecord {
                needs_revocation: may_have_lost_signature(records, &payment, time_ms)?,
                needs_cancellation: is_late && records.find_value::<()>(&build_key())?.is_none(),
            };
            Ok((record != MissingRecord::default()).then_some(record))
        };
        self.database.run_operation(find).await
    }
}
