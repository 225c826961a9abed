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
        self.executor.record_start(self.now.monotonic_us);
        self.outputs.push(Output::Execute(TableJob::Block(job).into()));
        Ok(true)
    }

    fn measure_job_latency(&mut self, result: &ExecutionResult) {
        let (now_us, voters) = (self.now.monotonic_us, &self.epoch.other_voters);
        if let Some(duration_us) = self.executor.measure_job_us(result, now_us)
            && let Some(latency_ms) = self.job_latency.record_execution(duration_us, voters, now_us)
        {
            let (voters, spacing_us) = (voters.clone(), self.compute_spacing_us());
            voters.iter().for_each(|bank| self.packets.schedule_packet(*bank, now_us + spacing_us));
            self.packets.hold_message(voters, Message::JobLatency { latency_ms });
        }
    }

    pub(crate) fn handle_job_latency(&mut self, sender: BankId, latency_ms: u8) {
        if self.epoch.is_voter(sender) {
            self.job_latency.record_report(sender, latency_ms, self.now.monotonic_us);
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
        self.measure_job_latency(&result);
        let is_cut_pending = self
            .executor
            .find_oldest_cut()
            .is_some_and(|(key, cut)| self.pulls.has_cut(key) && cut.can_attach(&self.chain));
        let context = JobContext { chain: &self.chain, slot: self.find_proposal_slot(), is_cut_pending };
        match self.executor.finish_job(result, &context)? {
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
