//! Checks the outbox's entries against the committed ledger, and removes or repeats them by the verdict.

use meridel_ledger::{Unorderable, Wait};
use meridel_types::{Error, Item, SignedBatch};

use super::{EntryId, Outbox};
use crate::{
    Fallible, TableReader,
    data_path::{carrier::SkipCause, context::Action, item_checker::ItemChecker},
};

/// The leader's clock may be corrected, and an idle ledger would not show that.
const MAX_DUE_DELAY_MS: u64 = 2_000;

impl Outbox {
    fn refuse_entry(&mut self, id: EntryId, reason: Unorderable, now_us: u64) -> Action {
        self.remove_entry(id, now_us);
        Action::AnswerEntry { id, reason }
    }

    /// Removes the entries that `is_refused` without their commit, and returns the answers to their requests.
    pub fn refuse_entries(
        &mut self,
        is_refused: impl Fn(&EntryId, &SignedBatch) -> bool,
        error: &Error,
        now_us: u64,
    ) -> Vec<Action> {
        let entries = self.entries.list_entries().filter(|(id, entry)| is_refused(id, &entry.batch));
        let ids = Vec::from_iter(entries.map(|(id, _)| id));
        ids.into_iter().map(|id| self.refuse_entry(id, error.clone().into(), now_us)).collect()
    }

    /// Refuses an entry that can neither be ordered nor wait. Otherwise returns whether it lacks its predecessor.
    pub fn check_entry(
        &mut self,
        id: EntryId,
        checker: &ItemChecker<impl TableReader>,
        now_us: u64,
        actions: &mut Vec<Action>,
    ) -> Fallible<Option<bool>> {
        let Some(batch) = self.find_batch(&id).cloned() else { return Ok(None) };
        match checker.check_item(&Item::Batch(batch.clone()))? {
            verdict @ (Ok(()) | Err(Unorderable::Deferred | Unorderable::Waiting(Wait::Predecessor(_)))) => {
                let lacks_predecessor = checker.lacks_predecessor(&batch, &verdict)?;
                self.update_predecessor(id, lacks_predecessor, now_us);
                Ok(Some(lacks_predecessor))
            }
            Err(reason) => {
                actions.push(self.refuse_entry(id, reason, now_us));
                Ok(None)
            }
        }
    }

    /// Like [`Self::check_entry`], and parks an entry that lacks its predecessor. Returns true if it can be ordered.
    pub fn check_or_park_entry(
        &mut self,
        id: EntryId,
        checker: &ItemChecker<impl TableReader>,
        now_us: u64,
        actions: &mut Vec<Action>,
    ) -> Fallible<bool> {
        let lacks_predecessor = self.check_entry(id, checker, now_us, actions)?;
        if lacks_predecessor == Some(true) {
            self.park_entry(id, now_us);
        }
        Ok(lacks_predecessor == Some(false))
    }

    /// Answers, postpones or places again the entry of a `batch` that a committed block has skipped.
    pub fn resolve_skip(
        &mut self,
        batch: &SignedBatch,
        cause: SkipCause,
        checker: &ItemChecker<impl TableReader>,
        now_us: u64,
        actions: &mut Vec<Action>,
    ) -> Fallible {
        let id = EntryId::from_batch(batch);
        if !self.record_resolution(id, now_us) || !self.check_or_park_entry(id, checker, now_us, actions)? {
            return Ok(());
        }
        if cause == SkipCause::MissingPredecessor {
            self.suspend_splitting(batch.debtor, now_us);
            self.repeat_entry(id, now_us);
            return Ok(());
        }
        // The batch is orderable by this node's clock. The leader's can be earlier, and its blocks would skip every copy.
        match (cause, checker.check_at_ledger_time(batch)?) {
            (SkipCause::Other, Err(Unorderable::Waiting(Wait::Time(time_ms)))) => {
                let delay_ms = time_ms.saturating_sub(checker.get_ledger_time_ms()).min(MAX_DUE_DELAY_MS);
                self.postpone_entry(id, 1000 * delay_ms, now_us);
            }
            (SkipCause::Other, Err(Unorderable::Invalid(_))) => {
                self.postpone_entry(id, 1000 * MAX_DUE_DELAY_MS, now_us)
            }
            (SkipCause::DebtorAllowance, Err(reason)) if SkipCause::from(&reason) == cause => {
                actions.push(self.refuse_entry(id, reason, now_us))
            }
            _ => self.repeat_entry(id, now_us),
        }
        Ok(())
    }
}
