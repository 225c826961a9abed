//! Routes execution jobs to the driver, and their results to the leader's or the voter's code.

use std::sync::Arc;

use meridel_types::BankId;

use super::{BlockInput, ExecutionResult, JobContext, JobOutcome, JobPurpose};
use crate::{Fallible, Message, Output, Replica, Store, jobs::TableJob, ordering::chain::BlockKey};

impl<S: Store> Replica<S> {
    /// Returns true if the block has been executed and stored here, or a driver's thread executes it.
    pub(crate) fn start_execution(
        &mut self,
        parent_key: BlockKey,
        purpose: JobPurpose,
        input: BlockInput,
    ) -> Fallible<bool> {
        let is_queued = self.executor.is_busy();
        let Some(job) = self.executor.start_job(&self.chain, parent_key, purpose, input) else {
            return Ok(false);
        };
        let min_bytes = self.config.settings.min_execution_job_bytes;
        if !is_queued && min_bytes.is_none_or(|min_bytes| job.input.count_bytes() < min_bytes) {
            let result = job.run(self.storage.get_table());
            return self.finish_execution(result);
        }
        self.count_event("execution_jobs");
        self.update_utilization();
        self.outputs.push(Output::Execute(TableJob::Block(job).into()));
        Ok(true)
    }

    fn update_utilization(&mut self) {
        if self.executor.update_utilization(self.now.monotonic_us)
            && self.is_leader()
            && self.view.speeds.record_window(self.executor.get_utilization_percent())
        {
            self.send_to_voters(Message::UtilizationRequest);
        }
    }

    pub(crate) fn handle_utilization_request(&mut self, sender: BankId) {
        if sender == self.view.leader && self.is_following() {
            self.update_utilization();
            self.send_to(sender, Message::Utilization { percent: self.executor.get_utilization_percent() });
        }
    }

    pub(crate) fn handle_utilization(&mut self, sender: BankId, percent: u8) {
        let (voters, was_slow) = (&self.epoch.other_voters, self.view.speeds.is_leader_slow());
        if voters.contains(&sender) {
            let voter_count = voters.len();
            self.view.speeds.record_report(sender, percent, voter_count);
        }
        if !was_slow && self.view.speeds.is_leader_slow() {
            self.count_event("slow_leader_resignations");
        }
    }

    /// Leaves the freeing of `value`, which holds `byte_count` bytes of batches, to a driver that has threads.
    pub(crate) fn release_memory(&mut self, byte_count: usize, value: impl Send + Sync + 'static) {
        let min_bytes = self.config.settings.min_execution_job_bytes.filter(|_| !self.log.is_replaying());
        if min_bytes.is_some_and(|min_bytes| byte_count as u64 >= min_bytes.max(1)) {
            self.outputs.push(Output::Release(Arc::new(value)));
        }
    }

    /// Returns false if the result is stale, or the signer refuses the leader's block.
    pub(crate) fn finish_execution(&mut self, result: ExecutionResult) -> Fallible<bool> {
        let is_cut_pending = self
            .executor
            .find_oldest_cut()
            .is_some_and(|(key, cut)| self.pulls.has_cut(key) && cut.can_attach(&self.chain));
        let context = JobContext { chain: &self.chain, slot: self.find_proposal_slot(), is_cut_pending };
        let outcome = self.executor.finish_job(result, &context)?;
        self.update_utilization();
        match outcome {
            Some(JobOutcome::Current(JobPurpose::OwnBlock { slot, started_us }, input, block)) => {
                self.finish_own_block(slot.parent_key, started_us, input, *block)
            }
            Some(JobOutcome::Current(JobPurpose::Cut { key, cut, justification }, input, block)) => {
                self.finish_cut(key, &cut, justification, input.contents, *block).map(|()| true)
            }
            Some(JobOutcome::Current(JobPurpose::Preview(preview), input, block)) => {
                self.previews.insert_block(preview, block);
                self.release_memory(input.count_bytes() as usize, input);
                Ok(true)
            }
            Some(JobOutcome::Stale(purpose)) => {
                self.count_event("stale_execution_jobs");
                // The job's inline work counts as proposed until the view ends.
                if matches!(purpose, JobPurpose::OwnBlock { slot, .. } if slot.view == self.view.number) {
                    self.inline_work.mark_unordered();
                }
                Ok(false)
            }
            None => Ok(false),
        }
    }
}
