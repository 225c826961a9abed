//! The batch ids that legs of trades have taken. The identity of a transfer lacks the terms, so a message that omits
//! them would otherwise be the same payment, and be paid outright once the leg has ended unpaid.

use anyhow::Result;
use meridel_types::{Batch, TradeTerms};

use super::{
    keys::Table,
    records::{PreparedRecords, Records},
};

/// Adds the record of `batch`, if that is a leg: for its entry at `position`, or else for a claim.
pub(super) fn add_leg(prepared: &mut PreparedRecords, batch: &Batch, position: Option<u64>) {
    if let Some(trade) = &batch.trade {
        prepared
            .add_record(&Table::Legs.build_id_key(&batch.batch_id, &meridel_types::encode(&position)), trade);
    }
}

/// Whether a leg with other terms than `trade` has taken any spelling of `batch_id`.
pub(super) fn has_other_leg(records: Records, batch_id: &str, trade: Option<&TradeTerms>) -> Result<bool> {
    let legs = records.list_prefix::<TradeTerms>(&Table::Legs.build_id_key(batch_id, &[]))?;
    Ok(legs.iter().any(|(_, terms)| Some(terms) != trade))
}
