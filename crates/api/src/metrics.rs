//! Prometheus metrics. See docs/monitoring.md.

use std::{
    collections::BTreeMap,
    fmt::{self, Write},
    sync::atomic::AtomicU64,
    time::Duration,
};

use meridel_types::{
    Allowance, Controls, ErrorCode,
    api::{
        FlagList, LatencyHistogram, LatencyStage, MemberState, NodePhase, NodeStatus, PeerStatus, Request,
    },
};
use prometheus_client::{
    encoding::{EncodeLabelValue, EncodeMetric, LabelValueEncoder, MetricEncoder, NoLabelSet, text},
    metrics::{
        MetricType,
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};
use serde::Serialize;

use crate::{
    DiskSpace,
    thread_times::{ThreadTimes, read_thread_times},
    volumes::Volumes,
};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const LATENCY_BUCKETS: [f64; 22] = [
    0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75,
    1.0, 2.0, 5.0, 10.0, 30.0,
];
const PHASES: [NodePhase; 5] = [
    NodePhase::Recovering,
    NodePhase::CatchingUp,
    NodePhase::Fenced,
    NodePhase::Voting,
    NodePhase::Observing,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Interface {
    Stream,
    Http,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RequestKind {
    Submit,
    Read,
    Receipt,
    History,
    EpochLinks,
    ConsistencyProof,
    Status,
    Operator,
}

impl From<&Request> for RequestKind {
    fn from(request: &Request) -> Self {
        match request {
            Request::Submit(_) => Self::Submit,
            Request::Read(_) => Self::Read,
            Request::GetReceipt { .. } | Request::FindReceipt { .. } => Self::Receipt,
            Request::GetHistory { .. } => Self::History,
            // A client's ping, which reads nothing and must not wait behind storage queries.
            Request::GetEpochLinks { first_epoch: u64::MAX } => Self::Status,
            Request::GetEpochLinks { .. } | Request::GetMemberProof => Self::EpochLinks,
            Request::GetConsistencyProof { .. } => Self::ConsistencyProof,
            Request::GetNodeStatus | Request::GetRetiredNodeStatus | Request::GetVotingKeys => Self::Status,
            Request::RaiseFlag(_) | Request::ListFlags | Request::ApplyRecoveryOrder(_) => Self::Operator,
        }
    }
}

impl RequestKind {
    /// Returns whether a small request of this kind can make the node read much from its disk.
    pub(crate) fn is_storage_query(self) -> bool {
        matches!(self, Self::Receipt | Self::History | Self::EpochLinks | Self::ConsistencyProof)
    }
}

/// A label value that is written like the JSON form of `T`, which must be a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Label<T>(T);

impl<T: Serialize> EncodeLabelValue for Label<T> {
    fn encode(&self, encoder: &mut LabelValueEncoder) -> fmt::Result {
        encoder.write_str(serde_json::to_value(&self.0).map_err(|_| fmt::Error)?.as_str().ok_or(fmt::Error)?)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, prometheus_client::encoding::EncodeLabelSet)]
struct LatencyLabels {
    interface: Label<Interface>,
    request: Label<RequestKind>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, prometheus_client::encoding::EncodeLabelSet)]
struct ErrorLabels {
    interface: Label<Interface>,
    code: Label<ErrorCode>,
}

#[derive(Debug)]
struct StageHistograms(BTreeMap<LatencyStage, LatencyHistogram>);

impl EncodeMetric for StageHistograms {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(stage, histogram)| {
            let buckets = Vec::from_iter(histogram.list_buckets().map(|(bound_us, count)| {
                (bound_us.map_or(f64::MAX, |bound_us| bound_us as f64 / 1e6), count)
            }));
            let (sum_s, count) =
                (histogram.get_sum_us() as f64 / 1e6, buckets.iter().map(|(_, count)| count).sum());
            encoder
                .encode_family(&[("stage", Label(*stage))])?
                .encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// What the API measures itself. The rest comes from the node's status at each scrape.
pub(crate) struct Metrics {
    latencies: Family<LatencyLabels, Histogram, fn() -> Histogram>,
    errors: Family<ErrorLabels, Counter>,
    stream_count: Gauge,
    reload_failed: Gauge,
    /// 0 without a certificate.
    certificate_expiry_s: Gauge,
}

/// Counts an open stream until it is dropped.
pub(crate) struct StreamCount(Gauge);

impl Drop for StreamCount {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Metrics {
    pub(crate) fn new() -> Self {
        Self {
            latencies: Family::new_with_constructor(|| Histogram::new(LATENCY_BUCKETS)),
            errors: Family::default(),
            stream_count: Gauge::default(),
            reload_failed: Gauge::default(),
            certificate_expiry_s: Gauge::default(),
        }
    }

    pub(crate) fn observe_latency(&self, interface: Interface, kind: RequestKind, latency: Duration) {
        let labels = LatencyLabels { interface: Label(interface), request: Label(kind) };
        self.latencies.get_or_create(&labels).observe(latency.as_secs_f64());
    }

    pub(crate) fn count_error(&self, interface: Interface, code: ErrorCode) {
        self.errors.get_or_create(&ErrorLabels { interface: Label(interface), code: Label(code) }).inc();
    }

    pub(crate) fn count_stream(&self) -> StreamCount {
        self.stream_count.inc();
        StreamCount(self.stream_count.clone())
    }

    pub(crate) fn set_reload_failed(&self, has_failed: bool) {
        self.reload_failed.set(has_failed.into());
    }

    pub(crate) fn set_certificate_expiry(&self, expiry_s: Option<i64>) {
        self.certificate_expiry_s.set(expiry_s.unwrap_or(0));
    }

    pub(crate) fn encode(&self, status: &NodeStatus, flags: &FlagList, volumes: &Volumes) -> String {
        let mut registry = Registry::with_prefix("meridel");
        register_status(&mut registry, status);
        let stages = StageHistograms(status.local.latencies.clone());
        registry.register("batch_stage_seconds", "Time that this node's batches spent in each stage", stages);
        register_peers(&mut registry, &status.peers);
        register_flags(&mut registry, flags);
        register_volumes(&mut registry, volumes);
        register_threads(&mut registry);
        registry.register(
            "reload_failed",
            "1 if the last reload of credentials failed",
            self.reload_failed.clone(),
        );
        let expiry = self.certificate_expiry_s.clone();
        registry.register("certificate_expiry_seconds", "When the HTTP certificate expires, or 0", expiry);
        let api = registry.sub_registry_with_prefix("api");
        api.register("request_duration_seconds", "Time from a request to its result", self.latencies.clone());
        api.register("errors", "Requests and streams that ended in an error", self.errors.clone());
        api.register("streams", "Open binary streams", self.stream_count.clone());
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("every label value is a string");
        output
    }
}

fn register_status(registry: &mut Registry, status: &NodeStatus) {
    let disconnected_count = status.peers.iter().filter(|peer| peer.is_voter && !peer.is_connected).count();
    let connected_count = u64::from(status.voter_count).saturating_sub(disconnected_count as u64);
    let integers = [
        ("epoch", "The current epoch", status.epoch),
        ("view", "The current view of the epoch", status.view),
        ("voters", "The number of voters, n", status.voter_count.into()),
        ("connected_voters", "Voters that this node reaches, itself included", connected_count),
        (
            "available_voters",
            "Voters that can vote, as this node sees them",
            status.count_available_voters() as u64,
        ),
        (
            "quorum_lost",
            "1 while fewer than a quorum can vote, and no block has committed since",
            status.is_quorum_lost().into(),
        ),
        ("stalled", "1 while work has waited too long for a commit", status.find_stall().is_some().into()),
        ("fault_bound", "The fault bound, f", status.fault_bound.into()),
        ("quorum", "The votes that a certificate needs, n - f", status.quorum.into()),
        ("exclusions_left", "Exclusions that fit before the ledger halts", status.exclusions_left.into()),
        ("halted", "1 while a refused exclusion halts the ledger", status.halt.is_some().into()),
        ("excluded_members", "Members that lost their vote", status.excluded.len() as u64),
        ("excluded", "1 if this node's bank lost its vote", status.excluded.contains(&status.bank).into()),
        (
            "frozen",
            "1 while this node's bank has frozen its debits",
            status.get_controls(status.bank).is_frozen().into(),
        ),
        (
            "suspended",
            "1 while this node's bank is suspended",
            status.get_controls(status.bank).is_suspended.into(),
        ),
        (
            "waiting_transfers",
            "This bank's transfers that wait for funds or for the other leg of a trade",
            status.local.waiting_counts.get(&status.bank).map_or(0, |count| *count as u64),
        ),
        (
            "ledger_waiting_transfers",
            "The waiting transfers of all members",
            status.local.waiting_counts.values().sum::<usize>() as u64,
        ),
        ("leader", "1 if this node leads the current view", (status.leader == status.bank).into()),
        ("data_loss", "1 while this node knows that it lost data", status.data_loss_id.is_some().into()),
        (
            "hsm_unavailable",
            "1 while the HSM that holds the voting key does not sign",
            (status.state == MemberState::HsmUnavailable).into(),
        ),
        (
            "voting_key_missing",
            "1 while this node is a voter or awaits its admission, and has not loaded the voting key in force",
            status.is_voting_key_missing().into(),
        ),
        ("ledger_entries", "Committed entries", status.ledger_size),
        ("rules_version", "The version of the ledger's rules in force", status.rules_version.into()),
        ("committed_height", "The height of the newest committed block", status.committed_rank.height),
        ("uncommitted_batches", "Batches in proposed, uncommitted blocks", status.uncommitted_batch_count),
        (
            "missing_entries",
            "Entries that the node has yet to fetch, plus its damaged pages",
            status.missing_entry_count,
        ),
        ("filter_bytes", "The memory that the duplicate table's filters need", status.local.filter_bytes.0),
        ("filter_limit_bytes", "The most memory that those filters get", status.local.filter_bytes.1),
        ("full_copies", "Connected voters that report the whole history", status.full_copy_count.into()),
        ("mempool_items", "Items that wait to be ordered", status.mempool_count),
        ("mempool_bytes", "The size of the items that wait to be ordered", status.mempool_bytes),
    ];
    for (name, help, value) in integers {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let times = [
        ("ledger_time_seconds", "The time of the newest committed block", status.ledger_time_ms as f64 / 1e3),
        ("clock_seconds", "This node's wall clock", status.clock_ms as f64 / 1e3),
        (
            "commit_wait_seconds",
            "How long work has waited without a commit",
            status.commit_wait_ms.unwrap_or(0) as f64 / 1e3,
        ),
        ("view_timeout_seconds", "The current view timeout", status.view_timeout_us as f64 / 1e6),
    ];
    for (name, help, value) in times {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut register_allowances = |name, help, get_bytes: fn(&Allowance) -> u64| {
        let allowances = status.allowances.iter();
        let values =
            allowances.map(|allowance| ([("member", Label(allowance.bank))], get_bytes(allowance) as f64));
        registry.register(name, help, build_gauges(values));
    };
    register_allowances("allowance_daily_bytes", "The bytes that a bank may add each day", |allowance| {
        allowance.daily_bytes
    });
    register_allowances("allowance_used_bytes", "The bytes that a bank has added today", |allowance| {
        allowance.used_bytes
    });
    let excluded = status.excluded.iter().map(|bank| ([("member", Label(*bank))], 1.0));
    let voters = status
        .peers
        .iter()
        .filter(|peer| peer.is_voter)
        .map(|peer| peer.bank)
        .chain(status.is_voter.then_some(status.bank));
    let exclusions = voters.map(|bank| ([("member", Label(bank))], 0.0)).chain(excluded);
    registry.register(
        "member_excluded",
        "1 for a member that lost its vote, 0 for a voter",
        build_gauges(exclusions),
    );
    let wrong_clocks = status.list_wrong_clocks();
    let clock_errors = status.local.clock_offsets_ms.keys().map(|bank| {
        ([("member", Label(*bank))], wrong_clocks.get(bank).map_or(0.0, |error_ms| *error_ms as f64 / 1e3))
    });
    registry.register(
        "wrong_clock_offset_seconds",
        "How far a wrong clock is ahead of the voters' median, or 0",
        build_gauges(clock_errors),
    );
    let mut register_controls = |name, help, is_set: fn(&Controls) -> bool| {
        let banks = status.peers.iter().map(|peer| peer.bank).chain([status.bank]);
        let values =
            banks.map(|bank| ([("member", Label(bank))], f64::from(is_set(&status.get_controls(bank)))));
        registry.register(name, help, build_gauges(values));
    };
    register_controls("member_frozen", "1 for a member that has frozen its debits", Controls::is_frozen);
    register_controls("member_suspended", "1 for a suspended member", |controls| controls.is_suspended);
    let phases =
        PHASES.map(|phase| ([("phase", Label(serde_json::json!(phase)))], f64::from(phase == status.phase)));
    registry.register("phase", "1 for this node's phase", build_gauges(phases));
    let identity = [
        ("bank", status.bank.to_string()),
        ("chain_id", status.chain_id.to_string()),
        ("version", env!("CARGO_PKG_VERSION").into()),
    ];
    registry.register("node_identity", "Always 1", build_gauges([(identity, 1.0)]));
    let counters = registry.sub_registry_with_prefix("node");
    for (name, &value) in &status.counters {
        counters.register(name.trim_end_matches("_total"), "A counter of the node", ConstCounter::new(value));
    }
}

fn register_threads(registry: &mut Registry) {
    let times = read_thread_times();
    let mut register = |name, help, get_time_ns: fn(&ThreadTimes) -> u64| {
        let family = Family::<_, Counter<f64, AtomicU64>>::default();
        for (thread, times) in &times {
            family.get_or_create(&[("thread", thread.clone())]).inc_by(get_time_ns(times) as f64 / 1e9);
        }
        registry.register(name, help, family);
    };
    register("thread_busy_seconds", "CPU time of the threads with this name", |times| times.busy_ns);
    register("thread_run_queue_seconds", "Time for which these threads waited for a core", |times| {
        times.run_queue_ns
    });
    let counts =
        times.iter().map(|(thread, times)| ([("thread", thread.clone())], times.thread_count.into()));
    registry.register("threads", "The number of threads with this name", build_gauges(counts));
}

fn register_peers(registry: &mut Registry, peers: &[PeerStatus]) {
    let mut register = |name, help, get_value: fn(&PeerStatus) -> Option<f64>| {
        let values = peers.iter().filter_map(|peer| Some(([("peer", Label(peer.bank))], get_value(peer)?)));
        registry.register(name, help, build_gauges(values));
    };
    register("peer_connected", "1 if the peer is connected", |peer| Some(peer.is_connected.into()));
    register("peer_voter", "1 if the peer is a voter", |peer| Some(peer.is_voter.into()));
    register("peer_available", "1 if the peer is a voter that can vote", |peer| {
        Some((peer.is_voter && peer.state == MemberState::Voting).into())
    });
    register("peer_epoch", "The epoch that the peer claims", |peer| Some(peer.epoch as f64));
    register("peer_ledger_entries", "The entries that the peer claims", |peer| Some(peer.ledger_size as f64));
    register("peer_round_trip_seconds", "The round trip to the peer", |peer| {
        Some(peer.round_trip_us? as f64 / 1e6)
    });
}

fn register_volumes(registry: &mut Registry, volumes: &Volumes) {
    let directories = volumes.list_directories().into_iter().map(|(name, path, is_missing)| {
        ([("directory", name.to_string()), ("path", path.display().to_string())], f64::from(is_missing))
    });
    registry.register(
        "directory_missing",
        "1 if the directory is missing or inaccessible",
        build_gauges(directories),
    );
    let spaces = volumes.list_spaces();
    let mut register = |name, help, get_bytes: fn(&DiskSpace) -> u64| {
        let values = spaces.iter().map(|(name, space)| ([("directory", *name)], get_bytes(space) as f64));
        registry.register(name, help, build_gauges(values));
    };
    register("disk_free_bytes", "The free space of the directory's file system", |space| space.free_bytes);
    register("disk_size_bytes", "The size of the directory's file system", |space| space.size_bytes);
}

fn register_flags(registry: &mut Registry, flags: &FlagList) {
    registry.register("flags_proven", "Flags with a valid proof", ConstCounter::new(flags.proven_count));
    let dismissed = Family::<_, Counter>::default();
    for (&reason, &count) in &flags.dismissed_counts {
        dismissed.get_or_create(&[("reason", Label(reason))]).inc_by(count);
    }
    registry.register("flags_dismissed", "Flags without a valid proof", dismissed);
}

fn build_gauges<L: Clone + Eq + std::hash::Hash>(
    values: impl IntoIterator<Item = (L, f64)>,
) -> Family<L, Gauge<f64, std::sync::atomic::AtomicU64>> {
    let family = Family::<L, Gauge<f64, _>>::default();
    for (labels, value) in values {
        family.get_or_create(&labels).set(value);
    }
    family
}
