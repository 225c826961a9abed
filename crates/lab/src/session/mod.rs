//! One run from time zero to its record, shared by `bench`, `run` and the drills.

mod inspection;
mod sampler;

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use meridel_client::get_unix_ms;
use meridel_types::api::NodeStatus;

use self::{
    inspection::{Inspection, Inspector},
    sampler::{Sampler, Samples},
};
use crate::{
    cluster::{Cluster, Labels},
    load::{Caller, GRACE_US, HaltPolicy, HaltWatch, Load, Recorder, Schedule, Statistics},
    report::{NodeReport, RECORD_VERSION, Record, Traffic, round_figure},
    timeline::{Clock, EventLog},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const SENT_BYTES_COUNTER: &str = "peer_bytes_sent";

pub struct SessionOptions<'a> {
    /// The length of the schedule.
    pub duration_us: u64,
    pub halt_policy: HaltPolicy,
    /// See [`Caller::drops_refused`].
    pub drops_refused: bool,
    /// By bank index.
    pub client_counts: &'a [usize],
    pub history_path: Option<&'a Path>,
    /// Time zero, if several processes share it.
    pub start_unix_ms: Option<u64>,
}

/// The nodes before the load, so that the report shows what the load added.
struct Baseline {
    statuses: BTreeMap<usize, NodeStatus>,
    disk_bytes: BTreeMap<usize, u64>,
}

impl Baseline {
    fn measure_traffic(&self, cluster: &Cluster, clock: Clock) -> BTreeMap<usize, Traffic> {
        let elapsed_us = clock.get_us().max(1);
        let measure = |(bank, NodeStatus { mut counters, .. })| {
            subtract_counters(&mut counters, self.statuses.get(&bank));
            let bytes = counters.get(SENT_BYTES_COUNTER).copied().unwrap_or(0);
            (bank, Traffic { bytes, mbit_s: round_figure(8.0 * bytes as f64 / elapsed_us as f64) })
        };
        cluster.fetch_statuses(&cluster.banks, STATUS_TIMEOUT).into_iter().map(measure).collect()
    }
}

/// A run whose load is being sent.
pub struct Session {
    pub cluster: Arc<Cluster>,
    pub events: Arc<EventLog>,
    pub load: Load,
    sampler: Sampler,
    baseline: Baseline,
    duration_us: u64,
}

/// A run whose operations have all ended.
pub struct DrainedSession {
    cluster: Arc<Cluster>,
    events: Arc<EventLog>,
    recorder: Recorder,
    samples: Samples,
    traffic: BTreeMap<usize, Traffic>,
    baseline: Baseline,
    duration_us: u64,
}

impl Session {
    /// The cluster must be ready.
    pub fn start(cluster: Arc<Cluster>, schedule: Schedule, options: &SessionOptions<'_>) -> Result<Self> {
        let SessionOptions {
            duration_us,
            halt_policy,
            drops_refused,
            client_counts,
            history_path,
            start_unix_ms,
        } = *options;
        let recorder = Recorder::new(cluster.get_scratch_directory(), history_path)?;
        let clients = cluster.connect_clients(client_counts)?;
        let baseline = Baseline {
            statuses: cluster.fetch_statuses(&cluster.banks, STATUS_TIMEOUT),
            disk_bytes: cluster
                .banks
                .iter()
                .map(|&bank| (bank, cluster.measure_disk(bank).values().sum()))
                .collect(),
        };
        let wait_ms = start_unix_ms.map_or(Some(0), |start_ms| start_ms.checked_sub(get_unix_ms()));
        let wait_ms =
            wait_ms.context("--start-at-ms passed before the load was ready; choose a later time")?;
        let clock = Clock::new(Instant::now() + Duration::from_millis(wait_ms));
        let caller = Caller {
            clock,
            clients,
            bank_ids: cluster.get_genesis().members.iter().map(|member| member.bank).collect(),
            halt_watch: HaltWatch::new(halt_policy),
            drops_refused,
            deadline_us: AtomicU64::new(duration_us + GRACE_US),
        };
        let load = Load::start(caller, schedule, recorder);
        let sampler = Sampler::start(Arc::clone(&cluster), clock, duration_us);
        Ok(Self { cluster, events: Arc::new(EventLog::new(clock)), load, sampler, baseline, duration_us })
    }

    /// Ends the schedule now.
    pub fn stop_scheduling(&mut self) {
        self.load.stop_scheduling();
        self.duration_us = self.duration_us.min(self.events.clock.get_us());
    }

    /// Waits for the end of the schedule and of every operation.
    pub fn drain_load(self) -> Result<DrainedSession> {
        let Self { cluster, events, load, sampler, baseline, duration_us } = self;
        let recorder = load.finish();
        let traffic = baseline.measure_traffic(&cluster, events.clock);
        let samples = sampler.finish();
        Ok(DrainedSession { cluster, events, recorder: recorder?, samples, traffic, baseline, duration_us })
    }
}

impl DrainedSession {
    pub fn get_statistics(&self) -> &Statistics {
        &self.recorder.statistics
    }

    /// Inspects the cluster and checks the history.
    pub fn build_record(self, labels: Labels) -> Result<Record> {
        let Self { cluster, events, recorder, samples, traffic, baseline, duration_us } = self;
        let inspector = Inspector { cluster: &cluster, events: &events, observations: recorder.observations };
        let Inspection { ledger, statuses, check } = inspector.inspect_cluster()?;
        let build_node_report = |(bank, status): (usize, NodeStatus)| {
            let disk_bytes = cluster.measure_disk(bank);
            let disk_growth_bytes =
                disk_bytes.values().sum::<u64>().saturating_sub(baseline.disk_bytes[&bank]);
            let NodeStatus { epoch, ledger_size, view, phase, mut counters, .. } = status;
            subtract_counters(&mut counters, baseline.statuses.get(&bank));
            let usage = samples.nodes.get(&bank).copied().unwrap_or_default();
            (
                bank,
                NodeReport {
                    epoch,
                    ledger_size,
                    view,
                    phase,
                    usage,
                    sent: traffic.get(&bank).copied().unwrap_or_default(),
                    disk_bytes,
                    disk_growth_bytes,
                    counters,
                },
            )
        };
        Ok(Record {
            version: RECORD_VERSION,
            chain_id: cluster.get_genesis().compute_chain_id(),
            bank_count: cluster.get_voter_count(),
            banks: cluster.banks.clone(),
            duration_us,
            nodes: statuses.into_iter().map(build_node_report).collect(),
            statistics: recorder.statistics,
            check,
            ledger,
            labels,
            events: events.list_events(),
            start_sample: samples.start,
            samples: samples.seconds,
            gateways: samples.gateways,
            generator: samples.generator,
            crashes: cluster.list_crashes(),
        })
    }
}

/// Leaves the counters of a node that restarted as they are: they began within the run.
fn subtract_counters(counters: &mut BTreeMap<String, u64>, baseline: Option<&NodeStatus>) {
    let Some(NodeStatus { counters: earlier, .. }) = baseline else { return };
    if earlier.iter().all(|(name, count)| counters.get(name).is_some_and(|later| later >= count)) {
        counters.iter_mut().for_each(|(name, count)| *count -= earlier.get(name).unwrap_or(&0));
    }
}
