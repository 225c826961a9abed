//! The resets of ledger time, which show the entries whose time was ahead.

use std::ops::Range;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use meridel_types::{DAY_MS, Decision, Entry, EntryBody, MotionAction};

use crate::journal::{
    Journal, keys::Table, payments::find_first_acceptance_ms, records::Records, retention::RETENTION_MS,
};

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

/// Returns the `to_ms` of the reset in `entry`, which has closed its epoch.
fn find_reset_time_ms(entry: &Entry) -> Option<u64> {
    let EntryBody::Motion { motion, decision: Decision::Applied { .. } } = &entry.body else { return None };
    let MotionAction::ResetTime { to_ms, .. } = motion.motion.action else { return None };
    Some(to_ms)
}

impl Journal {
    /// Stores the resets among `entries`. A scan calls it for each page, before the cursor passes that.
    pub(in crate::journal) async fn record_time_resets(&self, entries: &[Entry]) -> Result<()> {
        for entry in entries {
            let Some(to_ms) = find_reset_time_ms(entry) else { continue };
            self.client.fetch_membership(entry.epoch + 1).await?;
            let links = self.client.fetch_links_before(entry.epoch + 1).await?;
            let closings = Vec::from_iter(links.iter().map(|link| link.certificate.header.ledger));
            let end_position = closings.last().context("the epoch of a reset has no link")?.size;
            // An earlier reset can have turned time back within the lead, so its extremes are at the ends of epochs.
            let (mut position, mut ahead_ms) = (
                self.client.find_position_by_time(to_ms, end_position).await?,
                entry.time_ms..entry.time_ms.saturating_add(1),
            );
            for closing in closings {
                if position < closing.size {
                    let first_ms = self.client.get_committed_receipt(position).await?.entry.time_ms;
                    ahead_ms =
                        ahead_ms.start.min(first_ms)..ahead_ms.end.max(closing.time_ms.saturating_add(1));
                    position = closing.size;
                }
            }
            let reset = TimeReset { end_position, ahead_ms, to_ms };
            let key = Table::TimeResets.build_number_key(end_position, &[]);
            self.database.run_operation(move |records| records.put_value(&key, &reset)).await?;
        }
        Ok(())
    }

    /// Stores the resets that precede a scan from `position`, apart from those that precede every pending payment and
    /// the index.
    pub(in crate::journal) async fn record_earlier_time_resets(
        &self,
        position: u64,
        ledger_time_ms: u64,
    ) -> Result<()> {
        let acceptance_ms = self.database.run_operation(find_first_acceptance_ms).await?;
        let start_ms = ledger_time_ms.saturating_sub(RETENTION_MS).min(acceptance_ms.unwrap_or(u64::MAX));
        let mut first_position = 0;
        for link in self.client.fetch_links_before(self.client.get_verifier().get_newest_epoch()).await? {
            let closing = link.certificate.header.ledger;
            if std::mem::replace(&mut first_position, closing.size) < position
                && closing.time_ms >= start_ms.saturating_sub(DAY_MS)
            {
                self.record_time_resets(&self.client.read_closing_entries(&link).await?).await?;
            }
        }
        let mark = |records: Records| records.put_value(&Table::HasEarlierTimeResets.build_key(&[]), &());
        Ok(self.database.run_operation(mark).await?)
    }

    /// False for a journal whose cursor is from a release before 0.6.0, until [`Self::record_earlier_time_resets`].
    pub(in crate::journal) async fn has_earlier_time_resets(&self) -> Result<bool> {
        let find = |records: Records| records.find_value_length(&Table::HasEarlierTimeResets.build_key(&[]));
        Ok(self.database.run_operation(find).await?.is_some())
    }
}
