//! The entries from which the duplicate table is derived, for state sync and after a reset of ledger time.

use meridel_types::{Error, ErrorCode, LedgerCommitment};

use crate::{CertifiedSnapshot, Fallible, Replica, Store};

impl CertifiedSnapshot {
    /// Checks that the duplicate window starts in `window_start`. `self.ledger` must be verified. It
    /// names a range in which time never decreases, so the sender can neither shorten the window nor lengthen it.
    pub(crate) fn verify_window(&self) -> Result<(), Error> {
        let LedgerCommitment { size, history_root, .. } = self.certificate.header.ledger;
        let (start, end) = (&self.window_start, &self.window_end);
        start.verify((size, history_root))?;
        end.verify((size, history_root))?;
        let is_valid = match (&start.entries.decode_entries()?[..], &end.entries.decode_entries()?[..]) {
            ([preceding @ .., first], [last]) if end.frontier.get_size() + 1 == size => {
                let window = self.ledger.get_duplicate_window(last.time_ms);
                let position = start.frontier.get_size() + preceding.len() as u64;
                let is_first = match preceding {
                    [] => position == 0,
                    [before] => position == window.start_range.start || before.time_ms < window.start_ms,
                    _ => false,
                };
                is_first && window.start_range.contains(&position) && first.time_ms >= window.start_ms
            }
            _ => false,
        };
        is_valid.then_some(()).ok_or_else(|| {
            ErrorCode::InvalidProof.with("the snapshot misstates the start of the duplicate window")
        })
    }
}

impl<S: Store> Replica<S> {
    /// Returns the first position of the duplicate window, unless the history's gap hides it. The
    /// store must have the last entry of the ledger.
    pub(crate) fn find_window_start(&self) -> Fallible<Option<u64>> {
        let last_entry = self.read_entry(self.log.stored_size - 1)?;
        let (window, gap_end) = (
            self.chain.ledger.get_duplicate_window(last_entry.time_ms),
            self.store.get_history_gap().map_or(0, |gap| gap.end),
        );
        let (mut low, mut high) = (window.start_range.start.max(gap_end), window.start_range.end - 1);
        while low < high {
            let middle = low.midpoint(high);
            if self.read_entry(middle)?.time_ms < window.start_ms { low = middle + 1 } else { high = middle }
        }
        Ok((gap_end == 0 || low > gap_end).then_some(low))
    }

    /// Returns true if the duplicate window reaches back over a reset of ledger time.
    fn has_time_reset_in_window(&self) -> Fallible<bool> {
        let last_entry_ms = self.read_entry(self.log.stored_size - 1)?.time_ms;
        Ok(self.chain.ledger.get_duplicate_window(last_entry_ms).has_time_reset)
    }

    /// Returns true if a reset has moved the start of the window into the history's gap. The store
    /// must have the last entry of the ledger.
    pub(crate) fn is_window_in_gap(&self) -> Fallible<bool> {
        Ok(self.store.get_history_gap().is_some()
            && self.chain.ledger.has_time_reset()
            && self.has_time_reset_in_window()?
            && self.find_window_start()?.is_none())
    }

    /// Returns true while nothing can be executed until the gap is filled.
    pub(crate) fn is_awaiting_gap(&self) -> bool {
        self.chain.is_restoring && self.log.stored_size == self.chain.ledger.get_size()
    }

    /// Restores the records that the store deleted while ledger time was ahead, or keeps the chain
    /// detached until it can. It runs when a reset takes effect, when a state sync has stored its
    /// entries, and when the awaited gap is filled.
    ///
    /// Rule: docs/architecture.md#the-ledger. Test: crates/sim/tests/scenarios/rules.rs.
    pub(crate) fn restore_duplicate_table(&mut self) -> Fallible {
        if self.has_time_reset_in_window()? {
            let Some(first_position) = self.find_window_start()? else {
                tracing::warn!(
                    "ledger time has been reset; this node votes again once its history is complete"
                );
                self.chain.is_restoring = true;
                return Ok(());
            };
            let time_ms =
                self.chain.ledger.get_time_ms().min(self.read_entry(self.log.stored_size - 1)?.time_ms);
            tracing::info!(
                first_position,
                time_ms,
                "restoring the duplicate table after a reset of ledger time"
            );
            self.store.restore_records(first_position, time_ms)?;
        }
        self.chain.is_restoring = false;
        (self.due.view_review, self.due.deferred_retry) = (true, true);
        Ok(())
    }
}
