//! Merges segments in the background, so that their number is logarithmic in the size of the history.

use std::{
    fs::File,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::task::JoinHandle;

use crate::{
    error::{IndexError, Result, convert_io_error},
    snapshot::Part,
    store::Store,
};

/// A merge needs inputs of this many times the size of the largest, which bounds the rewrites.
const GROWTH_FACTOR: u64 = 4;
/// Smaller segments count as this large.
const MIN_SEGMENT_BYTES: u64 = 64 << 10;
/// Bounds the free space that a merge needs, and the work that a restart or damage loses.
const MAX_SEGMENT_BYTES: u64 = 16 << 30;
const MAX_INPUT_COUNT: usize = 32;
/// With this many segments, the holder of the lock is taken to be stopped.
const MAX_UNMERGED_COUNT: usize = 2 * MAX_INPUT_COUNT;
/// Keeps a full disk from being filled again at once.
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// Returns the first and longest range of segments that is worth merging.
fn select_inputs(byte_counts: &[u64]) -> Option<Range<usize>> {
    // A segment counts as large as any later one, or small ones would pile up between large ones.
    let compute_weight =
        |index: usize| byte_counts[index..].iter().copied().fold(MIN_SEGMENT_BYTES, u64::max);
    let weights = Vec::from_iter((0..byte_counts.len()).map(compute_weight));
    (0..weights.len()).find_map(|start| {
        let is_worthwhile = |inputs: &Range<usize>| {
            weights[inputs.clone()].iter().sum::<u64>() >= GROWTH_FACTOR * weights[start]
                && byte_counts[inputs.clone()].iter().sum::<u64>() <= MAX_SEGMENT_BYTES
        };
        (start..=weights.len().min(start + MAX_INPUT_COUNT)).rev().map(|end| start..end).find(is_worthwhile)
    })
}

/// Dropping it aborts its merges.
#[derive(Default)]
pub(crate) struct Merger {
    /// The first process that writes keeps the lock, so a command does not merge while a gateway runs.
    lock: Option<File>,
    /// A long merge must not delay the short ones, so each has a thread.
    merges: Vec<(Range<u64>, JoinHandle<Result<()>>)>,
    retry_time: Option<Instant>,
    is_aborted: Arc<AtomicBool>,
}

impl Merger {
    /// Starts the merges that are due.
    pub async fn start_merges(&mut self, store: &Arc<Store>) {
        while let Some(index) = self.merges.iter().position(|(_, task)| task.is_finished()) {
            self.finish_merge(index).await;
        }
        if self.lock.is_none() {
            self.lock = File::open(&store.directory).ok().filter(|directory| directory.try_lock().is_ok());
        }
        let snapshot = store.get_snapshot();
        let candidates = match (&self.lock, snapshot.parts.len()) {
            _ if self.retry_time > Some(Instant::now()) => return,
            (Some(_), _) => &snapshot.parts[..],
            // Segments are immutable, so a concurrent merge is harmless. The newest are the smallest.
            (None, count @ MAX_UNMERGED_COUNT..) => &snapshot.parts[count - MAX_INPUT_COUNT..],
            (None, _) => return,
        };
        let busy_ranges = Vec::from_iter(self.merges.iter().map(|(positions, _)| positions.clone()));
        let is_unavailable = |part: &Arc<Part>| {
            part.get_segment().is_none()
                || busy_ranges.iter().any(|positions| positions.contains(&part.start.0))
        };
        for parts in candidates.split(is_unavailable) {
            let segments = parts.iter().filter_map(|part| part.get_segment());
            let Some(inputs) = select_inputs(&Vec::from_iter(segments.map(|segment| segment.byte_count)))
            else {
                continue;
            };
            let positions = parts[inputs.start].start.0..parts[inputs.end - 1].end.0;
            let (store, inputs, is_aborted) =
                (Arc::clone(store), parts[inputs].to_vec(), Arc::clone(&self.is_aborted));
            let task = tokio::task::spawn_blocking(move || merge_segments(&store, &inputs, &is_aborted));
            self.merges.push((positions, task));
        }
    }

    /// Returns when no merge runs or is due.
    pub async fn complete_merges(&mut self, store: &Arc<Store>) {
        self.start_merges(store).await;
        while !self.merges.is_empty() {
            self.finish_merge(self.merges.len() - 1).await;
            self.start_merges(store).await;
        }
    }

    /// A failed merge leaves a correct index, so it is only logged.
    async fn finish_merge(&mut self, index: usize) {
        let result = (&mut self.merges[index].1).await;
        self.merges.remove(index);
        if let Ok(Err(error)) = result {
            tracing::warn!("cannot merge index segments: {error}");
            if !matches!(error, IndexError::Damaged { .. }) {
                self.retry_time = Some(Instant::now() + RETRY_DELAY);
            }
        }
    }
}

impl Drop for Merger {
    fn drop(&mut self) {
        self.is_aborted.store(true, Relaxed);
    }
}

fn merge_segments(store: &Store, inputs: &[Arc<Part>], is_aborted: &AtomicBool) -> Result<()> {
    let result = store.write_parts(inputs[0].start, inputs, |record| match is_aborted.load(Relaxed) {
        true => Err(convert_io_error(&store.directory)(io::ErrorKind::Interrupted.into())),
        false => Ok(record),
    });
    result.and(store.remove_obsolete_files())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segment_count_and_rewrites_stay_small_for_uneven_flushes() {
        let (mut byte_counts, mut flushed_bytes, mut merged_bytes) = (Vec::new(), 0, 0);
        for index in 0..20_000u64 {
            byte_counts.push(100 << (index * index % 37 % 19));
            flushed_bytes += byte_counts.last().unwrap();
            while let Some(inputs) = select_inputs(&byte_counts) {
                let total = byte_counts[inputs.clone()].iter().sum();
                merged_bytes += total;
                byte_counts.splice(inputs, [total]);
            }
            assert!(
                byte_counts.len() as u64 <= 40 + 4 * flushed_bytes / MAX_SEGMENT_BYTES,
                "{byte_counts:?}"
            );
        }
        assert!(
            flushed_bytes > MAX_SEGMENT_BYTES && merged_bytes < 10 * flushed_bytes,
            "{merged_bytes} of {flushed_bytes}"
        );
    }
}
