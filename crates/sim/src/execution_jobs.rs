//! Runs execution jobs late and delivers their results later, so that any event can fall between the steps.

use meridel_replica::ExecutionJob;
use rand::{RngExt, SeedableRng};

use crate::{Cluster, MILLISECOND_US, NodeIndex, Random, node::Input, processor::Processor, trace::trace};

#[derive(Default)]
pub(crate) struct JobDelay {
    /// The longest wait for a job to run, and for its result to arrive.
    max_us: u64,
    /// Set if jobs run on a thread of their own. See [`crate::Capacity::processor_cost_percent`].
    thread_cost_percent: Option<u64>,
    is_held: bool,
    /// The steps that wait for [`Cluster::release_execution`], each with the run of the node that it belongs to.
    held_steps: Vec<(u32, Input)>,
    /// When the newest job runs, and when the newest result arrives. Both keep their order.
    last_times_us: [u64; 2],
}

impl Cluster {
    /// From its next start, `node` executes each block with at least `min_bytes` of ranges as a job.
    pub fn enable_execution_jobs(&mut self, node: NodeIndex, min_bytes: u64, max_delay_us: u64) {
        self.nodes[node].settings.min_execution_job_bytes = Some(min_bytes);
        self.nodes[node].job_delay.max_us = max_delay_us;
    }

    /// Moves the node's execution jobs to a thread of their own, on which they take `cost_percent` of the reference time.
    pub fn set_executor_cost(&mut self, node: NodeIndex, cost_percent: u64) {
        self.nodes[node].job_delay.thread_cost_percent = Some(cost_percent);
    }

    /// Keeps the node's next jobs from running, and the results of those that still run from arriving.
    pub fn hold_execution(&mut self, node: NodeIndex) {
        self.nodes[node].job_delay.is_held = true;
    }

    pub fn has_held_execution(&self, node: NodeIndex) -> bool {
        !self.nodes[node].job_delay.held_steps.is_empty()
    }

    pub fn release_execution(&mut self, node: NodeIndex) {
        let (current_run, delay) = (self.nodes[node].run, &mut self.nodes[node].job_delay);
        delay.is_held = false;
        for (_, step) in
            std::mem::take(&mut delay.held_steps).into_iter().filter(|(run, _)| *run == current_run)
        {
            self.schedule_job_step(node, step);
        }
    }

    /// Gives jobs to most nodes in every other schedule. It leaves the schedule's other draws unchanged.
    pub(crate) fn draw_execution_delays(&mut self, seed: u64) {
        let mut random = Random::seed_from_u64(!seed);
        if random.random_bool(0.5) {
            return;
        }
        // A longer delay would be a slow node, for which the limits on progress do not hold.
        let limit_us = self.config.settings.min_view_timeout_ms * MILLISECOND_US / 20;
        for node in 0..self.nodes.len() {
            let min_bytes = [Some(0), Some(0), Some(1), Some(1_000), None][random.random_range(0..5)];
            let max_delay_us = [0, limit_us / 10, limit_us][random.random_range(0..3)];
            min_bytes
                .into_iter()
                .for_each(|min_bytes| self.enable_execution_jobs(node, min_bytes, max_delay_us));
        }
    }

    pub(crate) fn schedule_job_step(&mut self, node: NodeIndex, step: Input) {
        if self.nodes[node].job_delay.is_held {
            let run = self.nodes[node].run;
            self.nodes[node].job_delay.held_steps.push((run, step));
            return;
        }
        let time_us = self.get_turn_time_us(node) + self.draw_delay(self.nodes[node].job_delay.max_us);
        let last_us =
            &mut self.nodes[node].job_delay.last_times_us[usize::from(matches!(step, Input::Executed(_)))];
        *last_us = time_us.max(*last_us);
        let time_us = *last_us;
        self.schedule_input(time_us, node, step);
    }

    /// The job reads the table as it is now. It uses the node's one processor, unless it has a thread.
    pub(crate) fn run_execution_job(&mut self, node: NodeIndex, job: Box<ExecutionJob>) {
        trace!(self, "{node} runs an execution job");
        let store = self.nodes[node].store.clone();
        let result = match self.nodes[node].job_delay.thread_cost_percent {
            None => self.nodes[node].processor.measure_work(|| job.run(&store)),
            Some(cost_percent) => {
                let (mut thread, now_us) = (Processor::default(), self.now_us);
                let result = thread.measure_work(|| job.run(&store));
                let [_, free_us] = &mut self.nodes[node].job_delay.last_times_us;
                *free_us = now_us.max(*free_us) + thread.get_elapsed_ns(cost_percent) / 1_000;
                result
            }
        };
        self.schedule_job_step(node, Input::Executed(Box::new(result)));
    }
}
