//! Suspensions, which keep a pending payment from being paid until it is sent again.

use anyhow::Result;

use super::{keys::Table, readings::is_unverified, records::Records};

/// Keeps the gateway from paying a pending payment until it is sent again.
pub(super) fn suspend_payment(records: Records, sequence: u64) -> Result<()> {
    records.put_value(&Table::Suspended.build_number_key(sequence, &[]), &())
}

pub(super) fn is_suspended(records: Records, sequence: u64) -> Result<bool> {
    Ok(records.find_value::<()>(&Table::Suspended.build_number_key(sequence, &[]))?.is_some()
        || is_unverified(records, sequence)?)
}

/// Reverses [`suspend_payment`].
pub(super) fn remove_suspension(records: Records, sequence: u64) -> Result<()> {
    records.remove_key(&Table::Suspended.build_number_key(sequence, &[]))
}
