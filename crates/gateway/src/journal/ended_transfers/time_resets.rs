//! The resets of ledger time, which show the entries whose time was ahead.

use std::ops::Range;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{DAY_MS, Decision, EntryBody, LedgerCommitment, MotionAction};

use crate::journal::{
    Journal, keys::Table, payments::find_first_acceptance_ms, records::Records, retention::RETENTION_MS,
};

/// The number of entries in each step of the backward search for a motion.
const SEARCH_STEP_COUNT: u64 = 64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct TimeReset {
    /// The position of the first entry after the reset.
    pub end_position: u64,
    /// The times of the entries that were ahead.
    pub ahead_ms: Range<u64>,
    pub to_ms: u64,
}

pub(super) fn list_time_resets(records: Records) -> Result<Vec<TimeReset>> {
    let resets = records.list_prefix(&Table::TimeResets.build_key(&[]))?;
    Ok(resets.into_iter().map(|(_, reset)| reset).collect())
}

impl Journal {
    /// Stores the resets that have closed an epoch before `epoch`, apart from those that precede every pending
    /// payment and the index.
    pub(in crate::journal) async fn record_time_resets(&self, epoch: u64, ledger_time_ms: u64) -> Result<()> {
        let find_start = move |records: Records| {
            let start_epoch = records.find_value(&Table::TimeResetEpoch.build_key(&[]))?.unwrap_or(0u64);
            (start_epoch < epoch).then(|| Ok((start_epoch, find_first_acceptance_ms(records)?))).transpose()
        };
        let Some((start_epoch, acceptance_ms)) = self.database.run_operation(find_start).await? else {
            return Ok(());
        };
        let start_ms = ledger_time_ms.saturating_sub(RETENTION_MS).min(acceptance_ms.unwrap_or(u64::MAX));
        let mut resets = Vec::new();
        for link in self.client.fetch_links_before(epoch).await?.iter().skip(start_epoch as usize) {
            let closing = link.certificate.header.ledger;
            if closing.time_ms >= start_ms.saturating_sub(DAY_MS)
                && let Some(to_ms) = self.find_reset_time_ms(closing).await?
            {
                let position = self.client.find_position_by_time(to_ms, closing.size).await?;
                let first_ms = self.client.get_committed_receipt(position).await?.entry.time_ms;
                let ahead_ms = first_ms..closing.time_ms.saturating_add(1);
                resets.push(TimeReset { end_position: closing.size, ahead_ms, to_ms });
            }
        }
        let store = move |records: Records| {
            for reset in &resets {
                records.put_value(&Table::TimeResets.build_number_key(reset.end_position, &[]), reset)?;
            }
            records.put_value(&Table::TimeResetEpoch.build_key(&[]), &epoch)
        };
        Ok(self.database.run_operation(store).await?)
    }

    /// Returns the `to_ms` of the reset that has closed the epoch at `closing`. Its entry has the closing time.
    async fn find_reset_time_ms(&self, closing: LedgerCommitment) -> Result<Option<u64>> {
        let (mut end, mut has_other_time) = (closing.size, false);
        while end > 0 && !has_other_time {
            let start = end.saturating_sub(SEARCH_STEP_COUNT);
            let mut reader = self.client.read_history(start, closing).with_end(end);
            while let Some(page) = reader.read_page().await? {
                for entry in &page.entries {
                    has_other_time |= entry.time_ms != closing.time_ms;
                    if let EntryBody::Motion { motion, decision: Decision::Applied { .. } } = &entry.body
                        && let MotionAction::ResetTime { from_ms, to_ms } = motion.motion.action
                        && from_ms == closing.time_ms
                    {
                        return Ok(Some(to_ms));
                    }
                }
            }
            end = start;
        }
        Ok(None)
    }
}
