//! Issues execution jobs, and decides whether their results still count.
//!
//! A job reads the duplicate table while the replica appends to it. If the job's parent is still held or is the
//! root at its end, everything appended meanwhile belongs to that parent's branch, whose records the job holds.
//!
//! Rule: docs/architecture.md#execution. Test: crates/sim/tests/scenarios/execution_jobs.rs.

use std::{collections::VecDeque, sync::Arc};

use meridel_consensus::VerifiedJustification;
use meridel_types::Header;

use super::{
    job::{AssembledBlock, BlockInput, ExecutionJob, ExecutionResult, JobState},
    throughput::Throughput,
};
use crate::{
    Cut, CutPreview, StoreError,
    ordering::chain::{BlockKey, Chain, compute_block_key},
};

/// A voter queues the jobs of consecutive cuts. If each waited for its parent's result, a voter whose threads
/// answer more slowly than the leader proposes would fall ever further behind.
const MAX_JOB_COUNT: usize = 16;

/// Where the leader's next block goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProposalSlot {
    pub view: u64,
    pub parent_key: BlockKey,
    pub has_lanes: bool,
}

#[derive(Debug)]
pub(crate) enum JobPurpose {
    OwnBlock { slot: ProposalSlot, started_us: u64 },
    Cut { key: BlockKey, cut: Arc<Cut>, justification: Option<VerifiedJustification> },
    Preview(Arc<CutPreview>),
}

/// The replica at the arrival of a result.
pub(crate) struct JobContext<'a> {
    pub chain: &'a Chain,
    /// `None` unless this node leads, and its signer may propose.
    pub slot: Option<ProposalSlot>,
    /// True if [`Executor::find_oldest_cut`] still waits to be rebuilt, and its branch has room for it.
    pub is_cut_pending: bool,
}

#[derive(Debug)]
pub(crate) enum JobOutcome {
    Current(JobPurpose, BlockInput, Box<AssembledBlock>),
    /// A cut that still waits gets another job.
    Stale(JobPurpose),
}

#[derive(Debug)]
struct QueuedJob {
    parent_key: BlockKey,
    purpose: JobPurpose,
    state: JobState,
    /// False once the table has been restored, or the job of an ancestor has not given its block.
    has_valid_inputs: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Executor {
    /// The oldest first. Each executes a child of the block of the one before it.
    jobs: VecDeque<QueuedJob>,
    throughput: Throughput,
}

impl Executor {
    pub fn is_busy(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Runs for each job that goes to another thread.
    pub fn record_start(&mut self, now_us: u64) {
        self.throughput.record_start(now_us);
    }

    /// Runs before [`Self::finish_job`]. Returns the time since the job's issue, unless it has run inline.
    pub fn measure_job_us(&mut self, result: &ExecutionResult, now_us: u64) -> Option<u64> {
        self.throughput.record_result(result.input.count_bytes(), now_us)
    }

    /// See [`Throughput::get_bytes_per_ms`].
    pub fn get_bytes_per_ms(&self) -> Option<u64> {
        self.throughput.get_bytes_per_ms()
    }

    /// Returns the cut that the next result is for.
    pub fn find_oldest_cut(&self) -> Option<(BlockKey, &Cut)> {
        if let JobPurpose::Cut { key, cut, .. } = &self.jobs.front()?.purpose {
            Some((*key, cut))
        } else {
            None
        }
    }

    /// Returns the header of the newest job's cut, if the job for a child of it can start now.
    pub fn find_extensible_header(&self) -> Option<&Header> {
        match self.jobs.back().filter(|job| job.has_valid_inputs && self.jobs.len() < MAX_JOB_COUNT)? {
            QueuedJob { purpose: JobPurpose::Cut { cut, .. }, .. } => Some(&cut.proposal.header),
            QueuedJob { purpose: JobPurpose::OwnBlock { .. } | JobPurpose::Preview(_), .. } => None,
        }
    }

    /// Returns the job for a child of `parent_key`. That must be in `chain` while no job runs, and be
    /// [`Self::find_extensible_header`] otherwise.
    pub fn start_job(
        &mut self,
        chain: &Chain,
        parent_key: BlockKey,
        purpose: JobPurpose,
        input: BlockInput,
    ) -> Option<ExecutionJob> {
        if self.is_busy() && self.find_extensible_header().map(compute_block_key) != Some(parent_key) {
            return None;
        }
        let stored_key = self.jobs.front().map_or(parent_key, |job| job.parent_key);
        let job = ExecutionJob {
            stored_ledger: chain.find_state(stored_key)?.1.clone(),
            stored_branch: chain
                .get_branch(stored_key)
                .map(|block| Arc::clone(&block.executed.records))
                .collect(),
            queued_branch: self.jobs.iter().rev().map(|job| Arc::clone(&job.state)).collect(),
            state: JobState::default(),
            input,
        };
        self.jobs.push_back(QueuedJob {
            parent_key,
            purpose,
            state: Arc::clone(&job.state),
            has_valid_inputs: true,
        });
        Some(job)
    }

    /// Runs when the duplicate table changes other than by an append.
    pub fn invalidate_jobs(&mut self) {
        self.jobs.iter_mut().for_each(|job| job.has_valid_inputs = false);
    }

    /// Takes the result of the oldest job, and returns `None` if there is none. Fails if a read has failed, and
    /// the result would count.
    pub fn finish_job(
        &mut self,
        result: ExecutionResult,
        context: &JobContext,
    ) -> Result<Option<JobOutcome>, StoreError> {
        let Some(QueuedJob { parent_key, purpose, has_valid_inputs, .. }) = self.jobs.pop_front() else {
            return Ok(None);
        };
        let is_needed = match &purpose {
            JobPurpose::OwnBlock { slot, .. } => context.slot == Some(*slot),
            JobPurpose::Cut { .. } => context.is_cut_pending,
            JobPurpose::Preview(_) => true,
        };
        // A block's hash covers its epoch, so no parent outlasts a boundary or a reset of time.
        let has_parent = context.chain.find_state(parent_key).is_some();
        if !(is_needed && has_parent && has_valid_inputs) {
            self.invalidate_jobs();
            return Ok(Some(JobOutcome::Stale(purpose)));
        }
        let block = result.block?;
        // The true block can still arrive whole, and the next job has not built on that.
        if matches!(&purpose, JobPurpose::Cut { cut, .. } if cut.proposal.header.ledger != block.commitment) {
            self.invalidate_jobs();
        }
        Ok(Some(JobOutcome::Current(purpose, result.input, Box::new(block))))
    }
}
