//! Executes downloaded entries as a queue of jobs, so that the replica stores one range while the next executes.
//!
//! A job reads the duplicate table while the replica appends the results of earlier jobs, whose records the job
//! holds. Any other append invalidates the queue.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use meridel_ledger::{BatchRecords, ExecutedBlock, Ledger};

use crate::{
    BranchIndex, EncodedEntries, Fallible, FatalError, TableReader, execution::execute_entries,
    persistence::encoded_entries::DecodedEntries,
};

/// About 50 ms of execution, so that neither thread waits while a busy host stalls the other.
const MAX_JOB_COUNT: usize = 32;

/// What a job leaves for the later ones. It stays empty if the job fails.
type JobState = Arc<OnceLock<(Ledger, Arc<BatchRecords>)>>;

#[derive(Clone, Debug)]
pub(crate) struct ReplayJob {
    stored_ledger: Ledger,
    /// The jobs between `stored_ledger` and this one, the newest first, each with the position after its entries.
    earlier_jobs: Vec<(JobState, u64)>,
    stored_end: Arc<AtomicU64>,
    state: JobState,
    entries: DecodedEntries,
}

#[derive(Debug)]
pub(crate) struct ReplayResult(Fallible<(EncodedEntries, ExecutedBlock)>);

impl ReplayJob {
    pub fn run(self, table: &impl TableReader) -> ReplayResult {
        ReplayResult(self.execute_entries(table).map(|executed| (self.entries.encoded, executed)))
    }

    fn execute_entries(&self, table: &impl TableReader) -> Fallible<ExecutedBlock> {
        let earlier: Option<Vec<_>> = self.earlier_jobs.iter().map(|(state, _)| state.get()).collect();
        let earlier =
            earlier.ok_or_else(|| FatalError::Inconsistent("an earlier replay job has failed".into()))?;
        let parent = earlier.first().map_or(&self.stored_ledger, |(ledger, _)| ledger);
        // Each layer slows every lookup, so those that the table has gained since are left out.
        let stored_end = self.stored_end.load(Ordering::Acquire);
        let layer_count = self.earlier_jobs.partition_point(|(_, end)| *end > stored_end);
        let layers = earlier[..layer_count].iter().map(|(_, records)| &**records);
        let index = BranchIndex::new(layers.collect(), table);
        let executed = execute_entries(parent, &index, &self.entries)?;
        self.state.get_or_init(|| (executed.ledger.clone(), Arc::clone(&executed.records)));
        Ok(executed)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Replay {
    /// The jobs whose results will count, the oldest first, each with the position after its entries.
    jobs: VecDeque<(JobState, u64)>,
    /// The number of invalidated jobs, whose results arrive first.
    stale_count: usize,
    /// The position up to which the table has the results of the valid jobs.
    stored_end: Arc<AtomicU64>,
}

impl Replay {
    pub fn is_busy(&self) -> bool {
        self.stale_count > 0 || !self.jobs.is_empty()
    }

    pub fn has_capacity(&self) -> bool {
        self.stale_count + self.jobs.len() < MAX_JOB_COUNT
    }

    /// Returns the position after the entries of the newest job.
    pub fn find_end(&self) -> Option<u64> {
        self.jobs.back().map(|(_, end)| *end)
    }

    /// `entries` must start at [`Self::find_end`] or, without one, at the end of `stored_ledger`.
    pub fn start_job(&mut self, stored_ledger: &Ledger, entries: DecodedEntries) -> ReplayJob {
        let end = self.find_end().unwrap_or(stored_ledger.get_size()) + entries.len() as u64;
        let (earlier_jobs, stored_end) =
            (self.jobs.iter().rev().cloned().collect(), Arc::clone(&self.stored_end));
        let state = JobState::default();
        self.jobs.push_back((Arc::clone(&state), end));
        ReplayJob { stored_ledger: stored_ledger.clone(), earlier_jobs, stored_end, state, entries }
    }

    /// Runs when the ledger or the duplicate table changes other than by a result.
    pub fn invalidate_jobs(&mut self) {
        self.stale_count += std::mem::take(&mut self.jobs).len();
        self.stored_end = Arc::default();
    }

    /// Runs once the table has the result that ends at `position`.
    pub fn record_stored(&self, position: u64) {
        self.stored_end.store(position, Ordering::Release);
    }

    /// Takes the result of the oldest job. Returns `None` if it is stale. Otherwise the caller must store it.
    pub fn finish_job(&mut self, result: ReplayResult) -> Fallible<Option<(EncodedEntries, ExecutedBlock)>> {
        if self.stale_count > 0 {
            self.stale_count -= 1;
            return Ok(None);
        }
        self.jobs.pop_front().map(|_| result.0).transpose()
    }
}

#[cfg(test)]
mod tests {
    use meridel_ledger::{BatchIndex, Execution};
    use meridel_types::{
        BankId, BatchKey, BatchRecord, BatchResult, EntryBody, Item, SignedBatch, Uetr,
        testing::TestConsortium,
    };

    use super::*;
    use crate::StoreError;

    #[derive(Default)]
    struct Table(BatchRecords);

    impl TableReader for Table {
        fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, StoreError> {
            Ok(self.0.get(key).copied())
        }

        fn find_settled_uetrs(
            &self,
            debtor: BankId,
            uetrs: &[Uetr],
            time_ms: u64,
        ) -> Result<Vec<bool>, StoreError> {
            Ok(self.0.find_settled_uetrs(debtor, uetrs, time_ms).unwrap())
        }

        fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
            vec![false; batches.len()]
        }
    }

    /// Returns a ledger and its next two entries. The second conflicts with the first, so it needs that one's record.
    fn build_history() -> (Ledger, [DecodedEntries; 2]) {
        let consortium = TestConsortium::new(4, 1);
        let ledger = Ledger::new(consortium.genesis.clone()).unwrap();
        let mut execution = Execution::new(&ledger);
        execution.advance_time(consortium.build_batch(0, "a", &[]).date.get_start_ms());
        for amount in [1, 2] {
            let item = Item::Batch(consortium.sign_batch(0, "a", &[(1, amount)]));
            execution.apply_item(&item, &BatchRecords::default()).unwrap().unwrap();
        }
        let entries = Vec::from_iter(execution.finish().entries.into_iter().map(|executed| executed.entry));
        assert!(matches!(entries[1].body, EntryBody::Batch { result: BatchResult::Conflict, .. }));
        let decode =
            |index| DecodedEntries::from_encoded(EncodedEntries::from_entries(&entries[index..=index]));
        (ledger, [0, 1].map(|index| decode(index).unwrap()))
    }

    #[test]
    fn a_job_sees_the_records_of_earlier_ones_whether_or_not_they_are_stored() {
        for (is_stored, is_known) in [(false, false), (true, false), (true, true)] {
            let ((ledger, entries), mut replay, mut table) =
                (build_history(), Replay::default(), Table::default());
            let [first, second] = entries.map(|entries| replay.start_job(&ledger, entries));
            assert_eq!(replay.find_end(), Some(2));
            let (_, executed) = replay.finish_job(first.run(&table)).unwrap().unwrap();
            if is_stored {
                table.0.extend(executed.records);
            }
            replay.record_stored(u64::from(is_known));
            let (_, executed) = replay.finish_job(second.run(&table)).unwrap().unwrap();
            assert_eq!((executed.ledger.get_size(), replay.is_busy()), (2, false));
        }
    }

    #[test]
    fn a_job_that_reads_its_own_entries_fails_unless_it_is_invalidated() {
        for is_invalidated in [false, true] {
            let ((ledger, entries), mut replay, mut table) =
                (build_history(), Replay::default(), Table::default());
            let jobs = entries.map(|entries| replay.start_job(&ledger, entries));
            // A page has stored the first entry.
            let mut copy = jobs[0].clone();
            copy.state = JobState::default();
            table.0.extend(copy.run(&table).0.unwrap().1.records);
            if is_invalidated {
                replay.invalidate_jobs();
                assert_eq!((replay.find_end(), replay.is_busy()), (None, true));
            }
            for job in jobs {
                let result = replay.finish_job(job.run(&table));
                assert!(if is_invalidated { matches!(result, Ok(None)) } else { result.is_err() });
            }
        }
    }
}
