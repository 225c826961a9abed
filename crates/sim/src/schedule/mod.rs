//! One schedule: a seeded sequence of requests and faults, then healing and the checks on progress.

mod capacity;
mod conditions;
mod controls;
mod faults;
mod healing;
mod members;
mod plan;
mod queue;
mod routes;
mod split;
mod workload;

use rand::{RngExt, SeedableRng};

use crate::{
    Cluster, Coverage, Disk, MILLISECOND_US, Mark, NodeIndex, Random, Trigger, Violation, WideAreaPlan,
    trace::trace, violation::catch_panic,
};
use faults::{FAULTS, Repair};
use plan::Plan;
use routes::Routes;
use workload::REQUESTS;

const TRIGGERS: [Trigger; 9] = [
    Trigger::Proposal,
    Trigger::ClosingProposal,
    Trigger::CommitVote,
    Trigger::ClosingCommitVote,
    Trigger::Timeout,
    Trigger::FirstProposalOfView,
    Trigger::NewEpoch,
    Trigger::RecoveryAnswer,
    Trigger::SyncResponse,
];

/// With `has_wide_area`, one seed in this many has a second run: with 31 voters, on unequal sites, or of a wide-area load.
const LARGE_CLUSTER_INTERVAL: u64 = 50;
const UNEQUAL_SITES_INTERVAL: u64 = 7;
const WIDE_AREA_LOAD_INTERVAL: u64 = 100;

/// With the seed, these options determine a schedule.
#[derive(Clone, Debug)]
pub struct ScheduleOptions {
    /// Replaces the drawn voter count.
    pub voter_count: Option<usize>,
    pub max_voter_count: usize,
    /// Draws the cluster, its faulty voters and the mix of actions, so that the seed varies only the run.
    pub plan_seed: Option<u64>,
    /// Real BLS signatures are too slow for more than a few schedules.
    pub allows_bls: bool,
    /// Adds a run with unequal sites, wide-area load or 31 voters to some seeds. Every seed keeps its ordinary run.
    pub has_wide_area: bool,
    pub is_traced: bool,
}

impl Default for ScheduleOptions {
    fn default() -> Self {
        Self {
            voter_count: None,
            max_voter_count: 151,
            plan_seed: None,
            allows_bls: true,
            has_wide_area: false,
            is_traced: false,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScheduleReport {
    pub violation: Option<Violation>,
    pub coverage: Coverage,
    /// Covers the time of every event and the final history.
    pub digest: u64,
    pub event_count: u64,
    pub simulated_us: u64,
    /// From healing until the last earlier request had its response.
    pub recovery_us: u64,
}

type Action = fn(&mut Schedule) -> Result<(), Violation>;

/// An action and its relative frequency.
type WeightedAction = (Action, u32);

struct Schedule {
    cluster: Cluster,
    plan: Plan,
    routes: Option<Routes>,
    /// Replaces the generator once the mix of actions is drawn.
    run_seed: Option<u64>,
    control_requests: &'static [WeightedAction],
    /// The ends of the faults in effect, each with its time.
    repairs: Vec<(u64, Repair)>,
    backups: Vec<(NodeIndex, Box<Disk>)>,
    /// The nodes whose only loss is one that their disk reports.
    known_losses: Vec<NodeIndex>,
    /// The node whose protocol step ended the last wait.
    triggering_node: Option<NodeIndex>,
    submitted: Vec<meridel_types::Item>,
    /// The nodes that have been started, in order.
    started_nodes: Vec<NodeIndex>,
    recovery_us: u64,
}

fn choose<T: Clone>(random: &mut Random, values: &[T]) -> T {
    values[random.random_range(0..values.len())].clone()
}

/// Returns a list in which each action occurs by its weight, times a factor that may be 0. Omitting
/// whole kinds of faults reaches states that a uniform mix would always interrupt.
fn draw_mix(random: &mut Random, actions: &[WeightedAction]) -> Vec<Action> {
    let repeat = |&(action, weight): &WeightedAction| {
        std::iter::repeat_n(action, (weight * choose(random, &[0, 0, 1, 1, 4])) as usize)
    };
    actions.iter().flat_map(repeat).chain([actions[0].0]).collect()
}

impl Schedule {
    fn new(seed: u64, options: &ScheduleOptions) -> Self {
        let run_seed = options.plan_seed.map(|_| seed);
        let seed = options.plan_seed.unwrap_or(seed);
        let mut random = Random::seed_from_u64(seed);
        let mut options = options.clone();
        if options.has_wide_area && seed % LARGE_CLUSTER_INTERVAL == 1 {
            options.voter_count.get_or_insert(options.max_voter_count.min(31));
        }
        let mut cluster = Cluster::new(plan::draw_config(&mut random, &options), random.random());
        trace!(cluster, "{:?}", cluster.config);
        let plan = Plan::draw(&mut cluster);
        trace!(cluster, "{:?}, dead nodes {:?}", plan.fault_model, plan.dead_nodes);
        cluster.draw_execution_delays(seed);
        let has_routes = options.has_wide_area && seed % UNEQUAL_SITES_INTERVAL == 1;
        let routes = has_routes.then(|| Routes::draw(&mut cluster, !seed));
        let is_in_genesis = |&node: &NodeIndex| cluster.nodes[node].bank_index < cluster.config.voter_count;
        Self {
            started_nodes: (0..cluster.nodes.len()).filter(is_in_genesis).collect(),
            cluster,
            control_requests: controls::list_control_requests(seed),
            plan,
            routes,
            run_seed,
            repairs: Vec::new(),
            backups: Vec::new(),
            known_losses: Vec::new(),
            triggering_node: None,
            submitted: Vec::new(),
            recovery_us: 0,
        }
    }

    fn run(&mut self) -> Result<(), Violation> {
        let requests = draw_mix(&mut self.cluster.random, &[REQUESTS, self.control_requests].concat());
        let faults = draw_mix(&mut self.cluster.random, FAULTS);
        let fault_probability = self.choose(&[0.1, 0.3, 0.6]);
        if let Some(seed) = self.run_seed {
            self.cluster.random = Random::seed_from_u64(seed);
        }
        self.update_progress_timeout();
        self.cluster.start()?;
        self.register_hostile_members()?;
        if self.draw_bool(0.8) {
            self.cluster.run_until_trigger(Trigger::CommitVote, 1_000 * MILLISECOND_US)?;
        }
        for step in 0..self.plan.step_count {
            if self.plan.split_step == Some(step) {
                self.split_twins()?;
            }
            self.routes.iter_mut().for_each(|routes| routes.draw_change(&mut self.cluster));
            self.update_progress_timeout();
            self.choose(&requests)(self)?;
            self.wait_for_next_step()?;
            if self.triggering_node.is_some() || self.draw_bool(fault_probability) {
                self.choose(&faults)(self)?;
            }
        }
        self.heal_and_check()
    }

    fn wait_for_next_step(&mut self) -> Result<(), Violation> {
        let delay_us = self.cluster.draw_delay(self.plan.max_step_delay_us);
        self.triggering_node = None;
        if self.draw_bool(self.plan.trigger_probability) {
            let trigger = self.choose(&TRIGGERS);
            let timeout_us = delay_us + 6 * self.cluster.config.max_latency_us;
            self.triggering_node = self.cluster.run_until_trigger(trigger, timeout_us)?;
        } else {
            self.cluster.run_for(delay_us)?;
        }
        self.apply_repairs(self.cluster.now_us)
    }

    fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        choose(&mut self.cluster.random, values)
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.cluster.random.random_bool(probability)
    }

    fn choose_voter(&mut self) -> usize {
        self.cluster.random.random_range(0..self.cluster.config.voter_count)
    }

    /// Returns the bank index of the leader, as some running node sees it.
    fn find_leader(&mut self) -> Option<usize> {
        let node = self.choose_voter();
        self.cluster.checker.find_bank_index(self.cluster.find_status(node)?.leader)
    }
}

fn build_report(cluster: &mut Cluster, violation: Option<Violation>, recovery_us: u64) -> ScheduleReport {
    for node in 0..cluster.nodes.len() {
        cluster
            .find_status(node)
            .into_iter()
            .for_each(|status| cluster.checker.coverage.add_counters(status.counters));
    }
    cluster.checker.record_abandoned_blocks();
    let history = meridel_types::Hash::digest_value("meridel/simulation/1", cluster.checker.get_entries());
    history.0.into_iter().for_each(|byte| cluster.add_to_digest(byte.into()));
    ScheduleReport {
        violation,
        coverage: std::mem::take(&mut cluster.checker.coverage),
        digest: cluster.digest,
        event_count: cluster.get_event_count(),
        simulated_us: cluster.now_us - cluster.config.uptime_us,
        recovery_us,
    }
}

fn run_wide_area_load(seed: u64, options: &ScheduleOptions) -> ScheduleReport {
    let plan =
        WideAreaPlan { seed, ..WideAreaPlan::draw(options.plan_seed.unwrap_or(seed), options.voter_count) };
    let mut cluster = plan.build_cluster();
    cluster.config.is_traced |= options.is_traced;
    cluster.checker.coverage.record(Mark::WideAreaLoad);
    cluster.checker.coverage.record_if(plan.nodeless_member_count > 0, Mark::ThousandsOfMembers);
    let result = plan.start_cluster(&mut cluster).and_then(|()| plan.check_throughput(&mut cluster));
    build_report(&mut cluster, result.err(), 0)
}

fn run_fault_schedule(seed: u64, options: &ScheduleOptions) -> ScheduleReport {
    let mut schedule = Schedule::new(seed, options);
    let violation = schedule.run().err();
    if violation.is_some() {
        schedule.trace_statuses();
    }
    build_report(&mut schedule.cluster, violation, schedule.recovery_us)
}

/// Returns `None` if `seed` has only its ordinary run.
fn run_wide_area_variant(seed: u64, options: &ScheduleOptions) -> Option<ScheduleReport> {
    let plan_seed = options.plan_seed.unwrap_or(seed);
    let run = if plan_seed.is_multiple_of(WIDE_AREA_LOAD_INTERVAL) {
        run_wide_area_load
    } else if plan_seed % UNEQUAL_SITES_INTERVAL == 1 || plan_seed % LARGE_CLUSTER_INTERVAL == 1 {
        run_fault_schedule
    } else {
        return None;
    };
    let mut report = report_panic(|| run(seed, options));
    report.violation.iter_mut().for_each(|violation| violation.message.insert_str(0, "(wide-area run) "));
    Some(report)
}

fn report_panic(run: impl FnOnce() -> ScheduleReport) -> ScheduleReport {
    catch_panic(run).unwrap_or_else(|violation| ScheduleReport {
        violation: Some(violation),
        ..ScheduleReport::default()
    })
}

/// Runs the schedule of `seed`, after its wide-area variant if it has one. A panic is reported as a violation.
pub fn run_schedule(seed: u64, options: &ScheduleOptions) -> ScheduleReport {
    let variant = options.has_wide_area.then(|| run_wide_area_variant(seed, options)).flatten();
    let variant = match variant {
        Some(report) if report.violation.is_some() => return report,
        variant => variant.unwrap_or_default(),
    };
    let options = ScheduleOptions { has_wide_area: false, ..options.clone() };
    let mut report = report_panic(|| run_fault_schedule(seed, &options));
    report.coverage.merge(variant.coverage);
    report.digest ^= variant.digest;
    report.event_count += variant.event_count;
    report.simulated_us += variant.simulated_us;
    report.recovery_us = report.recovery_us.max(variant.recovery_us);
    report
}
