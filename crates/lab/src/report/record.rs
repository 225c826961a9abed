//! Everything that one load process measured and checked, in a form that can be saved and merged.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use meridel_types::{Hash, api::NodePhase};
use serde::{Deserialize, Serialize};

use crate::{
    check::{CheckResult, ViolationKind},
    cluster::Labels,
    load::Statistics,
    timeline::Event,
};

pub const RECORD_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LedgerSummary {
    pub epoch: u64,
    pub ledger_size: u64,
    pub fault_bound: u16,
    pub excluded: Vec<usize>,
    pub refused: Vec<usize>,
    pub halted: bool,
    pub halt_reason: Option<String>,
}

/// Zero for a process on another host.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The mean while the load was scheduled.
    pub cpu_cores: f64,
    pub peak_memory_bytes: u64,
    /// What the process wrote to disks meanwhile.
    #[serde(default)]
    pub written_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub epoch: Option<u64>,
    pub view: Option<u64>,
    pub ledger_size: Option<u64>,
    /// The memory of the largest node.
    pub memory_bytes: u64,
}

/// The TLS records that a node sent to its peers, until the last operation ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub bytes: u64,
    pub mbit_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub epoch: u64,
    pub ledger_size: u64,
    pub view: u64,
    pub phase: NodePhase,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(default)]
    pub sent: Traffic,
    /// By file or directory of the data directory.
    pub disk_bytes: BTreeMap<String, u64>,
    pub disk_growth_bytes: u64,
    /// Since time zero, or since the node's last start.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub version: u8,
    pub chain_id: Hash,
    pub bank_count: usize,
    /// The banks whose load it covers.
    pub banks: Vec<usize>,
    pub duration_us: u64,
    pub statistics: Statistics,
    pub check: CheckResult,
    pub ledger: LedgerSummary,
    pub nodes: BTreeMap<usize, NodeReport>,
    pub labels: Labels,
    pub events: Vec<Event>,
    #[serde(default)]
    pub start_sample: Sample,
    pub samples: Vec<Sample>,
    #[serde(default)]
    pub gateways: BTreeMap<usize, Usage>,
    pub generator: Usage,
    /// The nodes that exited by themselves, each with the end of its log.
    pub crashes: Vec<String>,
}

impl Record {
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let record: Self =
            serde_json::from_slice(&bytes).with_context(|| format!("{} is no record", path.display()))?;
        ensure!(
            record.version == RECORD_VERSION,
            "{} has version {}, expected {RECORD_VERSION}",
            path.display(),
            record.version
        );
        Ok(record)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Adds the record of a process that drove other banks, and compares the two histories.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(other.chain_id == self.chain_id, "the records are of different clusters");
        let repeated = other.banks.iter().find(|bank| self.banks.contains(bank));
        ensure!(repeated.is_none(), "two records cover bank {}", repeated.unwrap_or(&0));
        self.banks.extend(other.banks);
        self.duration_us = self.duration_us.max(other.duration_us);
        self.statistics.merge(&other.statistics);
        self.merge_check(other.check);
        if other.ledger.ledger_size > self.ledger.ledger_size {
            self.ledger = other.ledger;
        }
        self.nodes.extend(other.nodes);
        self.gateways.extend(other.gateways);
        self.labels.extend(other.labels);
        self.events.extend(other.events);
        self.events.sort_by_key(|event| event.at_us);
        self.samples.resize(self.samples.len().max(other.samples.len()), Sample::default());
        for (sample, other) in std::iter::zip(&mut self.samples, other.samples)
            .chain([(&mut self.start_sample, other.start_sample)])
        {
            (sample.epoch, sample.view) = (sample.epoch, sample.view).max((other.epoch, other.view));
            sample.ledger_size = sample.ledger_size.max(other.ledger_size);
            sample.memory_bytes = sample.memory_bytes.max(other.memory_bytes);
        }
        self.generator.cpu_cores += other.generator.cpu_cores;
        self.generator.peak_memory_bytes =
            self.generator.peak_memory_bytes.max(other.generator.peak_memory_bytes);
        self.crashes.extend(other.crashes);
        Ok(())
    }

    fn merge_check(&mut self, other: CheckResult) {
        let check = &mut self.check;
        for (size, root) in other.roots {
            check.violations.require(
                *check.roots.entry(size).or_insert(root) == root,
                ViolationKind::Disagreement,
                || format!("two load processes replayed different histories of size {size}"),
            );
        }
        check.entry_count = check.entry_count.max(other.entry_count);
        check.batch_count = check.batch_count.max(other.batch_count);
        check.transfer_count = check.transfer_count.max(other.transfer_count);
        check.observation_count += other.observation_count;
        check.is_conservation_checked |= other.is_conservation_checked;
        check.violations.merge(other.violations);
    }

    /// Checks real-time order between the merged processes, whose clocks agreed at time zero to
    /// within `tolerance_s`. Within each process it has been checked exactly.
    pub fn check_merged_order(&mut self, tolerance_s: usize) {
        let (seconds, mut highest_ended) = (&self.statistics.seconds, None);
        for (index, (earlier, later)) in
            std::iter::zip(seconds, seconds.iter().skip(tolerance_s + 1)).enumerate()
        {
            highest_ended = earlier.highest_ended.max(highest_ended);
            let (Some(ended), Some(started)) = (highest_ended, later.lowest_started) else { continue };
            let kind =
                if started.is_position() { ViolationKind::RealTimeOrder } else { ViolationKind::StaleRead };
            self.check.violations.require(started >= ended, kind, || {
                format!("the operation at {started} began over {tolerance_s} s after the one at {ended} had ended by second {}", index + 1)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{check::OrderKey, load::Second};

    /// A process that has one operation, with `key`, in second `second`.
    fn build_record(bank: usize, second: usize, key: OrderKey, root: Hash) -> Record {
        let mut statistics = Statistics::default();
        statistics.seconds.resize_with(second, Second::default);
        statistics.seconds.push(Second {
            lowest_started: Some(key),
            highest_ended: Some(key),
            ..Second::default()
        });
        statistics.seconds[second].latencies.record_latency(10 << (10 * bank));
        let record = Record {
            version: RECORD_VERSION,
            chain_id: Hash::ZERO,
            bank_count: 2,
            banks: vec![bank],
            duration_us: 0,
            statistics,
            check: CheckResult { roots: [(9, root)].into(), ..CheckResult::default() },
            ledger: LedgerSummary::default(),
            nodes: BTreeMap::new(),
            labels: Labels::new(),
            events: Vec::new(),
            start_sample: Sample::default(),
            samples: Vec::new(),
            gateways: BTreeMap::new(),
            generator: Usage::default(),
            crashes: Vec::new(),
        };
        serde_json::from_slice(&serde_json::to_vec(&record).unwrap()).unwrap()
    }

    #[test]
    fn checks_order_and_histories_between_processes() {
        let stale_key = OrderKey::from_ledger_size(5);
        for (second, key, root, expected) in [
            (2, OrderKey::from_ledger_size(6), Hash::ZERO, None),
            (1, stale_key, Hash::ZERO, None),
            (2, stale_key, Hash::ZERO, Some(ViolationKind::StaleRead)),
            (2, OrderKey::from_position(4), Hash::ZERO, Some(ViolationKind::RealTimeOrder)),
            (2, OrderKey::from_position(6), Hash([1; 32]), Some(ViolationKind::Disagreement)),
        ] {
            let mut record = build_record(0, 0, OrderKey::from_position(5), Hash::ZERO);
            record.merge(build_record(1, second, key, root)).unwrap();
            record.check_merged_order(1);
            assert_eq!(record.check.violations.counts.into_keys().next(), expected);
            assert_eq!(record.statistics.collect_latencies(0..3).count(), 2);
        }
    }

    #[test]
    fn refuses_two_records_of_one_bank() {
        let record = build_record(1, 0, OrderKey::from_position(0), Hash::ZERO);
        assert_eq!(record.clone().merge(record).unwrap_err().to_string(), "two records cover bank 1");
    }
}
