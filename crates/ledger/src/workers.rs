//! The threads on which an execution runs its independent parts. No result depends on them.

/// A smaller chunk of batches costs less than its handover to another thread.
const CHUNK_LENGTH: usize = 128;

pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

pub trait Workers {
    /// Returns once all `tasks` have run, in any order.
    fn run_tasks(&self, tasks: Vec<Task<'_>>);
}

/// Runs each task on the calling thread.
pub struct SerialWorkers;

impl Workers for SerialWorkers {
    fn run_tasks(&self, tasks: Vec<Task<'_>>) {
        tasks.into_iter().for_each(|task| task());
    }
}

impl dyn Workers + '_ {
    /// Passes each chunk of `values` to `process`, with the index of its first value.
    pub fn process_chunks<T: Send>(&self, values: &mut [T], process: impl Fn(usize, &mut [T]) + Sync) {
        if values.len() <= CHUNK_LENGTH {
            return process(0, values);
        }
        let (chunks, process) =
            (std::iter::zip((0..).step_by(CHUNK_LENGTH), values.chunks_mut(CHUNK_LENGTH)), &process);
        self.run_tasks(
            chunks.map(|(start, chunk)| Box::new(move || process(start, chunk)) as Task).collect(),
        );
    }
}
