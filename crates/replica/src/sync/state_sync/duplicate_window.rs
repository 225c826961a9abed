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
        self.search_window_start(|position| Ok(self.read_entry(position)?.time_ms))
    }

    /// Like [`Self::find_window_start`], with `read_time_ms` as the source of the entries' times.
    pub(crate) fn search_window_start(
        &self,
        mut read_time_ms: impl FnMut(u64) -> Fallible<u64>,
    ) -> Fallible<Option<u64>> {
        let (window, gap_end) = (
            self.chain.ledger.get_duplicate_window(read_time_ms(self.log.stored_size - 1)?),
            self.store.get_history_gap().map_or(0, |gap| gap.end),
        );
        let (mut low, mut high) = (window.start_range.start.max(gap_end), window.start_range.end - 1);
        while low < high {
            let middle = low.midpoint(high);
            if read_time_ms(middle)? < window.start_ms { low = middle + 1 } else { high = middle }
        }
        Ok((gap_end == 0 || low > gap_end).then_some(low))
    }
}
