//! The batches of the own lane of which the voters are sent only a reference.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use super::Content;
use crate::ContentId;

/// A voter that lacks a batch stops at its block. So a batch that has taken this long waits for slower voters.
const MIN_DELAYED_US: u64 = 1_000_000;
/// A delayed batch waits only for the voters that, at their rate so far, need less than this many times as long as the quorum.
const MAX_DELAY_FACTOR: u64 = 3;

#[derive(Debug)]
struct ReferencedBatch {
    positions: Range<u64>,
    content: Arc<Content>,
    /// The voters for which the reference is due.
    recipients: Vec<usize>,
    /// When the batch began to spread, perhaps from another lane.
    started_us: u64,
    /// How long a quorum has needed for all but the last byte.
    quorum_duration_us: Option<u64>,
}

#[derive(Debug)]
pub(crate) struct DueReference {
    pub start: u64,
    pub content: Arc<Content>,
    pub is_delayed: bool,
    pub voters: Vec<usize>,
}

#[derive(Debug, Default)]
pub(super) struct ReferencedBatches(VecDeque<ReferencedBatch>);

impl ReferencedBatch {
    fn should_delay(
        &mut self,
        ends: impl Iterator<Item = u64> + Clone,
        required_count: usize,
        now_us: u64,
    ) -> bool {
        let (elapsed_us, length) = (now_us - self.started_us, self.positions.end - self.positions.start - 1);
        let mut byte_counts = ends.map(|end| end.saturating_sub(self.positions.start));
        if byte_counts.clone().filter(|byte_count| *byte_count >= length).count() >= required_count {
            self.quorum_duration_us.get_or_insert(elapsed_us);
        }
        match self.quorum_duration_us {
            None => elapsed_us >= MIN_DELAYED_US,
            Some(duration_us) => {
                let min_bytes = u128::from(length) * u128::from(elapsed_us)
                    / u128::from(MAX_DELAY_FACTOR * duration_us.max(1));
                duration_us >= MIN_DELAYED_US
                    && byte_counts.any(|byte_count| (min_bytes..length.into()).contains(&byte_count.into()))
            }
        }
    }
}

impl ReferencedBatches {
    pub fn push_batch(&mut self, start: u64, bytes: Vec<u8>, now_us: u64) {
        self.0.push_back(ReferencedBatch {
            positions: start..start + bytes.len() as u64,
            content: Arc::new(Content::from_bytes(bytes)),
            recipients: Vec::new(),
            started_us: now_us,
            quorum_duration_us: None,
        });
    }

    pub fn drop_through(&mut self, position: u64) {
        while self.0.pop_front_if(|batch| batch.positions.end <= position).is_some() {}
    }

    /// Returns the bytes from `start` to `end` that are sent themselves. Only they pass the send window.
    pub fn count_direct_bytes(&self, start: u64, end: u64) -> u64 {
        let positions = self.0.iter().map(|batch| &batch.positions);
        end - start
            - positions.map(|batch| batch.end.min(end).saturating_sub(batch.start.max(start))).sum::<u64>()
    }

    /// Returns the positions of the first adjoining batches that end after `position`.
    pub fn find_run(&self, position: u64) -> Option<Range<u64>> {
        let later = self.0.iter().map(|batch| batch.positions.clone()).filter(|batch| batch.end > position);
        later.reduce(|run, next| if next.start == run.end { run.start..next.end } else { run })
    }

    /// Makes the references within `positions` due for `voter`. Returns false if there is none.
    pub fn queue_recipient(&mut self, voter: usize, positions: &Range<u64>) -> bool {
        let batches = self.0.iter_mut();
        let overlapping = batches
            .filter(|batch| batch.positions.start < positions.end && positions.start < batch.positions.end);
        overlapping.map(|batch| batch.recipients.push(voter)).count() > 0
    }

    /// The quorum may already hold a batch that another lane has named first, while slower voters still download it.
    pub fn backdate_batches(&mut self, find_start_us: impl Fn(&ContentId) -> Option<u64>) {
        for batch in self.0.iter_mut().filter(|batch| !batch.recipients.is_empty()) {
            batch.started_us =
                find_start_us(&batch.content.get_id()).unwrap_or(u64::MAX).min(batch.started_us);
        }
    }

    /// `ends` state how far the other voters have received the lane. A quorum has `required_count` of them.
    pub fn take_due(
        &mut self,
        ends: impl Iterator<Item = u64> + Clone,
        required_count: usize,
        now_us: u64,
    ) -> Vec<DueReference> {
        let build_reference = |batch: &mut ReferencedBatch| DueReference {
            start: batch.positions.start,
            content: Arc::clone(&batch.content),
            is_delayed: batch.should_delay(ends.clone(), required_count, now_us),
            voters: std::mem::take(&mut batch.recipients),
        };
        self.0.iter_mut().filter(|batch| !batch.recipients.is_empty()).map(build_reference).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_batch_waits_for_voters_that_need_less_than_three_times_as_long() {
        // When the quorum had all but the last byte, the time, the third voter's share in percent, and the result.
        for (quorum_ms, now_ms, percent, expected) in [
            (None, 999, 0, false),
            (None, 1_000, 0, true),
            (Some(900), 1_500, 90, false),
            (Some(2_000), 2_000, 100, false),
            (Some(2_000), 2_000, 34, true),
            (Some(2_000), 2_000, 32, false),
            (Some(2_000), 4_000, 70, true),
            (Some(2_000), 4_000, 60, false),
            (Some(2_000), 6_000, 99, false),
        ] {
            let mut batches = ReferencedBatches::default();
            batches.push_batch(0, vec![0; 100_001], 0);
            let mut is_delayed = |quorum_end: u64, time_ms: u64| {
                batches.queue_recipient(1, &(0..1));
                batches.take_due([quorum_end, quorum_end, 1_000 * percent].into_iter(), 2, 1_000 * time_ms)[0]
                    .is_delayed
            };
            quorum_ms.into_iter().for_each(|quorum_ms| _ = is_delayed(100_000, quorum_ms));
            assert_eq!(
                is_delayed(quorum_ms.map_or(0, |_| 100_000), now_ms),
                expected,
                "{quorum_ms:?} {now_ms} {percent}"
            );
        }
    }

    #[test]
    fn a_run_ends_at_the_first_direct_byte() {
        let mut batches = ReferencedBatches::default();
        [10, 20, 40].into_iter().for_each(|start| batches.push_batch(start, vec![0; 10], 0));
        // A position, the next run, and the direct bytes from there to position 60.
        for (position, run, byte_count) in [
            (0, Some(10..30), 30),
            (15, Some(10..30), 20),
            (20, Some(20..30), 20),
            (30, Some(40..50), 20),
            (50, None, 10),
        ] {
            assert_eq!(
                (batches.find_run(position), batches.count_direct_bytes(position, 60)),
                (run, byte_count)
            );
        }
    }
}
