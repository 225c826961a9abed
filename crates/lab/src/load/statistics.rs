//! The figures of a run, in a form that the records of several processes can be merged in.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Answer, Class, Completion, Latencies};
use crate::check::OrderKey;

const MAX_ERROR_COUNT: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClassStatistics {
    /// An unanswered operation counts with the time until it was given up.
    pub latencies: Latencies,
    /// The latency of the first refusal of each operation.
    pub refusal_latencies: Latencies,
    pub answered_count: u64,
    pub unanswered_count: u64,
    pub halted_count: u64,
    pub transfer_count: u64,
    pub settled_count: u64,
}

impl Default for ClassStatistics {
    fn default() -> Self {
        Self {
            latencies: Latencies::with_digits(3),
            refusal_latencies: Latencies::default(),
            answered_count: 0,
            unanswered_count: 0,
            halted_count: 0,
            transfer_count: 0,
            settled_count: 0,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// The latencies of the ordinary batches that were scheduled in this second.
    pub latencies: Latencies,
    /// The receipts that arrived in this second.
    pub receipt_count: u64,
    /// The operations that were first refused in this second.
    #[serde(default)]
    pub refused_count: u64,
    /// These two let `merge` check real-time order between processes.
    pub lowest_started: Option<OrderKey>,
    pub highest_ended: Option<OrderKey>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub classes: BTreeMap<Class, ClassStatistics>,
    /// The latencies of ordinary batches, by bank index.
    pub banks: BTreeMap<usize, Latencies>,
    pub seconds: Vec<Second>,
    /// From the scheduled time to the start of the call.
    pub start_lags: Latencies,
    pub last_receipt_us: u64,
    /// The longest time without a receipt while a batch was waiting.
    pub longest_gap_us: u64,
    /// The last errors of the first few unanswered operations.
    pub errors: Vec<String>,
}

impl Statistics {
    fn get_second(&mut self, time_us: u64) -> &mut Second {
        let index = (time_us / 1_000_000) as usize;
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    /// Takes completions in the order of their end times.
    pub fn record_completion(&mut self, completion: &Completion) {
        let Completion { class, bank, scheduled_us, interval, ref answer, .. } = *completion;
        let latency_us = interval.end_us.saturating_sub(scheduled_us);
        self.start_lags.record_latency(interval.start_us.saturating_sub(scheduled_us));
        if let Some(refusal_us) = completion.refusal_us {
            self.get_second(refusal_us).refused_count += 1;
            let latencies = &mut self.classes.entry(class).or_default().refusal_latencies;
            latencies.record_latency(refusal_us.saturating_sub(scheduled_us));
        }
        let totals = self.classes.entry(class).or_default();
        match answer {
            Answer::Halted => return totals.halted_count += 1,
            Answer::Refused => return,
            Answer::Unanswered(error) => {
                totals.unanswered_count += 1;
                self.errors.extend((self.errors.len() < MAX_ERROR_COUNT).then(|| error.clone()));
            }
            Answer::Receipt { .. } | Answer::Report { .. } | Answer::Value { .. } => {
                totals.answered_count += 1
            }
        }
        totals.latencies.record_latency(latency_us);
        if let Some((_, transfer_count, settled_count)) = answer.summarize_batch() {
            totals.transfer_count += transfer_count;
            totals.settled_count += settled_count;
            let gap_us = latency_us.min(interval.end_us.saturating_sub(self.last_receipt_us));
            self.longest_gap_us = self.longest_gap_us.max(gap_us);
            self.last_receipt_us = self.last_receipt_us.max(interval.end_us);
            self.get_second(interval.end_us).receipt_count += 1;
        }
        if class == Class::Batch {
            self.banks.entry(bank).or_default().record_latency(latency_us);
            self.get_second(scheduled_us).latencies.record_latency(latency_us);
        }
        if let Some(observation) = &completion.observation
            && let Some(interval) = observation.get_interval()
        {
            let started = &mut self.get_second(interval.start_us).lowest_started;
            *started = Some(started.map_or(observation.key, |key| key.min(observation.key)));
            let ended = &mut self.get_second(interval.end_us).highest_ended;
            *ended = Some(observation.key).max(*ended);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (class, part) in &other.classes {
            let totals = self.classes.entry(*class).or_default();
            totals.latencies.merge(&part.latencies);
            totals.refusal_latencies.merge(&part.refusal_latencies);
            totals.answered_count += part.answered_count;
            totals.unanswered_count += part.unanswered_count;
            totals.halted_count += part.halted_count;
            totals.transfer_count += part.transfer_count;
            totals.settled_count += part.settled_count;
        }
        for (bank, latencies) in &other.banks {
            self.banks.entry(*bank).or_default().merge(latencies);
        }
        for (index, part) in other.seconds.iter().enumerate() {
            let second = self.get_second(index as u64 * 1_000_000);
            second.latencies.merge(&part.latencies);
            second.receipt_count += part.receipt_count;
            second.refused_count += part.refused_count;
            second.lowest_started = second.lowest_started.into_iter().chain(part.lowest_started).min();
            second.highest_ended = second.highest_ended.max(part.highest_ended);
        }
        self.start_lags.merge(&other.start_lags);
        self.last_receipt_us = self.last_receipt_us.max(other.last_receipt_us);
        self.longest_gap_us = self.longest_gap_us.max(other.longest_gap_us);
        self.errors.extend(other.errors.iter().cloned());
        self.errors.truncate(MAX_ERROR_COUNT);
    }

    pub fn sum_classes(&self, get_count: impl Fn(&ClassStatistics) -> u64) -> u64 {
        self.classes.values().map(get_count).sum()
    }

    /// Returns the latencies of the ordinary batches scheduled in the given seconds.
    pub fn collect_latencies(&self, seconds: Range<u64>) -> Latencies {
        let mut latencies = Latencies::default();
        for second in self.seconds.iter().take(seconds.end as usize).skip(seconds.start as usize) {
            latencies.merge(&second.latencies);
        }
        latencies
    }
}
