//! Assembles and executes one block. A job needs nothing of the replica, so any thread can run it.

use std::sync::{Arc, OnceLock};

use meridel_ledger::{BatchRecords, ExecutedBlock, Ledger};
use meridel_types::{Hash, LedgerCommitment, Payload};

use crate::{
    BranchIndex, StoreError, TableReader,
    data_path::lanes::{Assembly, RangeContent, Skip, assemble_block},
};

/// What a block is assembled from.
#[derive(Clone, Debug, Default)]
pub(crate) struct BlockInput {
    pub time_ms: u64,
    pub inline: Payload,
    pub contents: Vec<RangeContent>,
}

impl BlockInput {
    /// Returns the size of the ranges.
    pub fn count_bytes(&self) -> u64 {
        self.contents.iter().map(|content| content.range.length).sum()
    }
}

#[derive(Debug)]
pub(crate) struct AssembledBlock {
    pub payload: Payload,
    pub payload_hash: Hash,
    pub commitment: LedgerCommitment,
    pub executed: ExecutedBlock,
    pub skips: Vec<Skip>,
}

/// What a job leaves for the jobs of its descendants. It stays empty if a read fails.
pub(super) type JobState = Arc<OnceLock<(Ledger, Arc<BatchRecords>)>>;

#[derive(Clone, Debug)]
pub struct ExecutionJob {
    /// The state of the newest ancestor that the replica had stored at the job's start.
    pub(super) stored_ledger: Ledger,
    /// The records of that ancestor and of all before it that were uncommitted then, children first.
    /// The table may gain them while the job runs, which changes no lookup.
    pub(super) stored_branch: Vec<Arc<BatchRecords>>,
    /// The later ancestors, whose jobs run before this one, children first.
    pub(super) queued_branch: Vec<JobState>,
    pub(super) state: JobState,
    pub(super) input: BlockInput,
}

#[derive(Debug)]
pub struct ExecutionResult {
    pub(super) input: BlockInput,
    pub(super) block: Result<AssembledBlock, StoreError>,
}

impl ExecutionJob {
    /// `table` must read the store of the replica that has issued the job. That replica may go on meanwhile.
    /// Its earlier jobs must have run.
    pub fn run(self, table: &impl TableReader) -> ExecutionResult {
        ExecutionResult { block: self.assemble_block(table), input: self.input }
    }

    fn assemble_block(&self, table: &impl TableReader) -> Result<AssembledBlock, StoreError> {
        let BlockInput { time_ms, inline, contents } = &self.input;
        let ranges = Vec::from_iter(contents.iter().map(|content| &content.batches[..]));
        let queued: Option<Vec<_>> = self.queued_branch.iter().map(|state| state.get()).collect();
        let queued =
            queued.ok_or_else(|| StoreError::Failed("the job of an ancestor has no result".into()))?;
        let parent = queued.first().map_or(&self.stored_ledger, |(ledger, _)| ledger);
        let branch = queued.iter().map(|(_, records)| records).chain(&self.stored_branch);
        let index = BranchIndex::new(branch.map(Arc::as_ref).collect(), table);
        let Assembly { items, executed, skips } =
            assemble_block(parent, &index, *time_ms, &inline.items, &ranges)?;
        self.state.get_or_init(|| (executed.ledger.clone(), Arc::clone(&executed.records)));
        let payload = Payload { items, read_markers: inline.read_markers.clone() };
        let (payload_hash, commitment) = (payload.compute_hash(), executed.ledger.compute_commitment());
        Ok(AssembledBlock { payload, payload_hash, commitment, executed, skips })
    }
}
