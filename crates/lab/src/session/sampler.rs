//! Samples the nodes once a second while the load runs.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
};

use crate::{
    cluster::{Cluster, ProcessSample, sample_process},
    report::{Sample, Usage},
    timeline::Clock,
};

#[derive(Default)]
pub struct Samples {
    /// At time zero.
    pub start: Sample,
    /// At the end of each second.
    pub seconds: Vec<Sample>,
    pub nodes: BTreeMap<usize, Usage>,
    pub gateways: BTreeMap<usize, Usage>,
    pub generator: Usage,
}

/// Adds up the CPU time of one node across its restarts.
#[derive(Default)]
struct Meter {
    previous: Option<ProcessSample>,
    cpu_seconds: f64,
    peak_memory_bytes: u64,
    written_bytes: u64,
}

impl Meter {
    fn add_sample(&mut self, sample: ProcessSample, is_first_round: bool) {
        let previous = self.previous.replace(sample).filter(|previous| previous.pid == sample.pid);
        if !is_first_round {
            self.cpu_seconds += sample.cpu_seconds - previous.map_or(0.0, |previous| previous.cpu_seconds);
            self.written_bytes +=
                sample.written_bytes.saturating_sub(previous.map_or(0, |previous| previous.written_bytes));
        }
        self.peak_memory_bytes = self.peak_memory_bytes.max(sample.peak_resident_bytes);
    }

    fn to_usage(&self, elapsed_us: u64) -> Usage {
        let cpu_cores = (self.cpu_seconds * 1e9 / elapsed_us.max(1) as f64).round() / 1e3;
        Usage { cpu_cores, peak_memory_bytes: self.peak_memory_bytes, written_bytes: self.written_bytes }
    }
}

pub struct Sampler {
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<Samples>,
}

impl Sampler {
    /// Ends by itself at `duration_us`.
    pub fn start(cluster: Arc<Cluster>, clock: Clock, duration_us: u64) -> Self {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_stopping);
        let thread = thread::spawn(move || collect_samples(&cluster, clock, duration_us, &flag));
        Self { is_stopping, thread }
    }

    pub fn finish(self) -> Samples {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.thread.join().expect("the sampler does not panic")
    }
}

fn collect_samples(cluster: &Cluster, clock: Clock, duration_us: u64, is_stopping: &AtomicBool) -> Samples {
    let (mut meters, mut generator, mut seconds) =
        (BTreeMap::<_, Meter>::new(), Meter::default(), Vec::new());
    let mut gateway_meters = BTreeMap::<_, Meter>::new();
    for time_us in (0..).step_by(1_000_000) {
        let is_running = clock.sleep_until(duration_us.min(time_us), || is_stopping.load(Ordering::Relaxed));
        let (mut memory_bytes, elapsed_us) = (0, clock.get_us());
        for (bank, pid) in cluster.find_pids() {
            if let Some(sample) = sample_process(pid) {
                meters.entry(bank).or_default().add_sample(sample, time_us == 0);
                memory_bytes = memory_bytes.max(sample.resident_bytes);
            }
        }
        for (bank, pid) in cluster.list_gateway_pids() {
            if let Some(sample) = sample_process(pid) {
                gateway_meters.entry(bank).or_default().add_sample(sample, time_us == 0);
            }
        }
        if let Some(sample) = sample_process(std::process::id()) {
            generator.add_sample(sample, time_us == 0);
        }
        // A status call can outlast a second, and must not delay the later samples.
        let status = (elapsed_us < time_us + 500_000).then(|| cluster.fetch_newest_status()).flatten();
        let ledger_size = status.as_ref().map(|status| status.ledger_size);
        let (epoch, view) = status.map(|status| (status.epoch, status.view)).unzip();
        seconds.push(Sample { epoch, view, ledger_size, memory_bytes });
        if !is_running || time_us >= duration_us {
            let [nodes, gateways] = [meters, gateway_meters].map(|meters| {
                meters.iter().map(|(bank, meter)| (*bank, meter.to_usage(elapsed_us))).collect()
            });
            let start = seconds.remove(0);
            return Samples { start, seconds, nodes, gateways, generator: generator.to_usage(elapsed_us) };
        }
    }
    unreachable!("the times never end")
}
