//! The entries from which state sync derives the duplicate table.

use meridel_types::{Error, ErrorCode, LedgerCommitment};

use crate::CertifiedSnapshot;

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
