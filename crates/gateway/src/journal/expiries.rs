//! The expiries of pending payments that only a read of the ledger can set or correct.

use anyhow::Result;
use meridel_types::Error;

use super::{
    Journal,
    claims::update_expiry,
    keys::{Table, get_final_number},
    records::Records,
};
use crate::ledger_time::ProvisionalStart;

#[derive(Clone, Copy)]
pub(crate) struct Expiry {
    pub time_ms: u64,
    pub provisional_start: Option<ProvisionalStart>,
}

impl Journal {
    /// Stores each expiry for the payment with that sequence number.
    pub(crate) async fn store_expiries(&self, expiries: Vec<(u64, Expiry)>) -> Result<(), Error> {
        let store = move |records: Records| {
            expiries
                .into_iter()
                .try_for_each(|(sequence, expiry)| store_expiry(records, sequence, Some(expiry)))
        };
        self.database.run_operation(store).await
    }

    /// Returns the expiries that have a `provisional_start`, by sequence number.
    pub(crate) async fn list_provisional_expiries(&self) -> Result<Vec<(u64, Expiry)>, Error> {
        let list = |records: Records| {
            let mut expiries = Vec::new();
            for (key, start) in records.list_prefix(&Table::ProvisionalStarts.build_key(&[]))? {
                let sequence = get_final_number(&key);
                match update_expiry(records, sequence, std::convert::identity)? {
                    Some(time_ms) => {
                        expiries.push((sequence, Expiry { time_ms, provisional_start: Some(start) }))
                    }
                    // The payment has finished.
                    None => records.remove_key(&key)?,
                }
            }
            Ok(expiries)
        };
        self.database.run_operation(list).await
    }
}

pub(super) fn store_expiry(records: Records, sequence: u64, expiry: Option<Expiry>) -> Result<()> {
    update_expiry(records, sequence, |_| expiry.map(|expiry| expiry.time_ms))?;
    let key = Table::ProvisionalStarts.build_number_key(sequence, &[]);
    match expiry.and_then(|expiry| expiry.provisional_start) {
        Some(start) => records.put_value(&key, &start),
        None => records.remove_key(&key),
    }
}
