//! Builds and signs operations before they are due, so that signing stays out of a measurement.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use super::Operation;

const MAX_THREAD_COUNT: usize = 8;

/// Operations in ascending order of their scheduled times.
pub type Schedule = Box<dyn Iterator<Item = Operation> + Send>;

/// Estimates the memory of one signed batch: its fields and its cached encoding.
pub fn estimate_batch_bytes(transfer_count: usize) -> f64 {
    500.0 + 110.0 * transfer_count as f64
}

/// Returns once about `lookahead_count` chunks are built. Threads build the others as the
/// schedule is consumed, and end when it is dropped.
pub fn prepare_schedule(
    chunk_count: u64,
    lookahead_count: u64,
    build_chunk: impl Fn(u64) -> Vec<Operation> + Send + Sync + 'static,
) -> Schedule {
    let thread_count = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let capacity = lookahead_count.clamp(1, chunk_count.max(1)).div_ceil(thread_count as u64) as usize;
    let build_chunk = Arc::new(build_chunk);
    let (fill_guard, fill_signal) = mpsc::channel::<()>();
    let spawn_builder = |first_index: usize| {
        let (sender, receiver) = mpsc::sync_channel(capacity);
        let (build_chunk, fill_guard) = (Arc::clone(&build_chunk), fill_guard.clone());
        thread::spawn(move || {
            let mut chunks = (first_index as u64..chunk_count).step_by(thread_count).map(&*build_chunk);
            chunks.by_ref().take(capacity).try_for_each(|chunk| sender.send(chunk))?;
            drop(fill_guard);
            chunks.try_for_each(|chunk| sender.send(chunk))
        });
        receiver
    };
    let receivers: Vec<_> = (0..thread_count).map(spawn_builder).collect();
    drop(fill_guard);
    // Nothing is sent: the call returns when the last guard is dropped.
    _ = fill_signal.recv();
    Box::new((0..chunk_count).flat_map(move |index| {
        receivers[index as usize % thread_count].recv().expect("a builder ends only after its last chunk")
    }))
}
