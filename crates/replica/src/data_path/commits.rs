//! Routes commits to the components of the data path, which release the work that those decide.

use meridel_ledger::{Unorderable, Wait};
use meridel_types::{ExecutedEntry, Hash, Item, SignedBatch};

use crate::{
    Fallible, Replica, Store,
    data_path::{carrier::SkipCause, inline_work::compute_debtor_key, outbox::EntryId},
    message::compute_marker_key,
    ordering::chain::{Block, BranchIndex, get_block_key},
    queries::latency::BatchSample,
};

/// About this many entries of a block are looked up in the outbox to measure latency.
const LATENCY_SAMPLE_COUNT: usize = 64;
/// The leader's clock may be corrected, and an idle ledger would not show that.
const MAX_DUE_DELAY_MS: u64 = 2_000;

impl<S: Store> Replica<S> {
    /// Must run before the outbox releases the batches of the committed `block`.
    pub(crate) fn measure_latency(&mut self, block: &Block) {
        let (entries, key) = (&block.executed.entries, get_block_key(&block.reference));
        let stride = entries.len() / LATENCY_SAMPLE_COUNT + 1;
        // Entries are ordered by lane, so a fixed offset would always miss the same short ranges.
        let sampled = entries.iter().skip(key.0 as usize % stride).step_by(stride);
        let samples = Vec::from_iter(sampled.filter_map(|executed| {
            let (admitted_us, placed_us) =
                self.outbox.find_times_us(executed.entry.as_batch()?.get_content_hash())?;
            Some(BatchSample { admitted_us, placed_us, weight: stride as u64 })
        }));
        self.latency.record_commit(key, block.received_us, &samples, self.now.monotonic_us);
    }

    pub(crate) fn release_committed_batches(&mut self, entries: &[ExecutedEntry]) {
        let watched_debtors = self.inline_work.list_debtors();
        let batches = entries.iter().filter_map(|executed| executed.entry.as_batch());
        for batch in batches.clone() {
            if watched_debtors.contains(&batch.debtor) {
                self.inline_work.remove_key(&compute_debtor_key(batch.debtor));
            }
            self.carrier.record_commit(batch.get_content_hash(), self.now.monotonic_us);
        }
        self.outbox.record_commit(batches, self.now.monotonic_us);
    }

    /// `key` is that of a committed proof or motion.
    pub(crate) fn release_committed_item(&mut self, key: &Hash) {
        self.inline_work.remove_key(key);
    }

    /// Must run after [`Self::release_committed_batches`] for `block`, so that a carrier knows which
    /// skipped batches are copies of its entries.
    pub(crate) fn release_committed_block(&mut self, block: &Block) {
        let own_index = self.find_voter(self.config.bank);
        for (batch, lane, cause) in block.lanes.iter().flat_map(|lanes| &lanes.skipped) {
            if Some(lane.owner.into()) == own_index {
                self.carrier.record_skip(batch.get_content_hash(), *cause, self.now.monotonic_us);
            }
        }
        for marker in &block.proposal.payload.read_markers {
            self.inline_work.remove_key(&compute_marker_key(marker));
        }
        match &block.lanes {
            Some(lanes) => self.lanes.record_committed(&lanes.held_ranges),
            None => self.lanes.record_unknown_commit(),
        }
    }

    /// `batch` is orderable by this node's clock. Returns how long to wait if it is not yet by the leader's.
    fn find_due_delay_ms(&self, batch: &SignedBatch) -> Fallible<Option<u64>> {
        let (ledger, item) = (&self.chain.ledger, Item::Batch(batch.clone()));
        Ok(match ledger.check_item(&item, ledger.get_time_ms(), &BranchIndex::from_store(&self.store))? {
            Err(Unorderable::Waiting(Wait::Time(time_ms))) => {
                Some(time_ms.saturating_sub(ledger.get_time_ms()).min(MAX_DUE_DELAY_MS))
            }
            Err(Unorderable::Invalid(_)) => Some(MAX_DUE_DELAY_MS),
            _ => None,
        })
    }

    /// Answers, or places again, the own batches that the committed `blocks` have skipped.
    pub(crate) fn resolve_skipped_batches(&mut self, blocks: &[Block]) -> Fallible {
        for (batch, _, cause) in blocks.iter().flat_map(|block| &block.lanes).flat_map(|lanes| &lanes.skipped)
        {
            self.count_event("skipped_batches");
            let id = EntryId::from_batch(batch);
            if self.outbox.record_resolution(id, self.now.monotonic_us) && self.recheck_entry(id, false)? {
                if *cause == SkipCause::MissingPredecessor {
                    self.outbox.suspend_splitting(batch.debtor, self.now.monotonic_us);
                }
                if *cause == SkipCause::Other
                    && let Some(delay_ms) = self.find_due_delay_ms(batch)?
                {
                    self.outbox.postpone_entry(id, 1000 * delay_ms, self.now.monotonic_us);
                } else if *cause != SkipCause::DebtorAllowance || !self.try_refuse_for_allowance(id, batch)? {
                    self.outbox.repeat_entry(id, self.now.monotonic_us);
                }
            }
        }
        Ok(())
    }
}
