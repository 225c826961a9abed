//! What the script of a drill can do and assert.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridel_adversary::strategy::Coalition;
use meridel_client::VerifiedRead;
use meridel_consensus::LeaderSchedule;
use meridel_types::api::{FlagList, NodePhase};
use serde::Serialize;

use super::DrillOptions;
use crate::{
    cluster::{Cluster, is_ready, list_excluded},
    link::LinkFaults,
    load::{Load, Statistics},
    report::Report,
    scenario::Action,
    timeline::{EventLog, wait_until},
};

/// Something that must hold on any machine.
#[derive(Debug, Serialize)]
pub struct Condition {
    pub text: String,
    pub passed: bool,
}

/// A speed target, which depends on the machine.
#[derive(Debug, Serialize)]
pub struct Target {
    pub text: String,
    pub measured: f64,
    pub limit: f64,
    pub met: bool,
}

type Measure = Box<dyn FnOnce(&Statistics) -> f64>;
type ReportCheck = Box<dyn FnOnce(&Report) -> (bool, String)>;

#[derive(Default)]
pub struct Findings {
    pub conditions: Vec<Condition>,
    /// Further conditions, which are checked once every operation has ended.
    pub report_checks: Vec<ReportCheck>,
    /// Measured once every operation has ended. One without a limit is only reported.
    pub measures: Vec<(String, Option<f64>, Measure)>,
    pub figures: BTreeMap<String, f64>,
    /// The banks that must be excluded at the end.
    pub guilty: BTreeSet<usize>,
    /// Liars that can, but need not, leave proof behind.
    pub suspects: BTreeSet<usize>,
    /// Faulty nodes may have ordered batches of their own, for which no client has a receipt.
    pub has_foreign_batches: bool,
}

pub struct Drill<'a> {
    pub cluster: &'a Cluster,
    pub events: &'a EventLog,
    pub load: &'a Load,
    pub options: &'a DrillOptions,
    /// The members that follow `--strategy`, and send no load.
    pub coalition: &'a Coalition,
    /// How long each state is held.
    pub duration: Duration,
    pub findings: RefCell<Findings>,
}

/// Assertions.
impl Drill<'_> {
    pub fn require(&self, passed: bool, text: impl Into<String>) {
        let text = text.into();
        self.events.add_event(format!("{} {text}", if passed { "ok:" } else { "FAILED:" }));
        self.findings.borrow_mut().conditions.push(Condition { text, passed });
    }

    /// `check` returns whether the condition holds, and its text.
    pub fn require_of_report(&self, check: impl FnOnce(&Report) -> (bool, String) + 'static) {
        self.findings.borrow_mut().report_checks.push(Box::new(check));
    }

    pub fn add_measure(
        &self,
        text: &str,
        limit: Option<f64>,
        measure: impl FnOnce(&Statistics) -> f64 + 'static,
    ) {
        self.findings.borrow_mut().measures.push((text.into(), limit, Box::new(measure)));
    }

    pub fn add_figure(&self, name: impl Into<String>, value: f64) {
        self.findings.borrow_mut().figures.insert(name.into(), value);
    }

    /// Measures the longest wait of the batches from one second before `fault_us` to the present second.
    pub fn measure_longest_wait(&self, fault_us: u64, limit_ms: Option<f64>) {
        let seconds = (fault_us / 1_000_000).saturating_sub(1)
            ..(self.get_us() / 1_000_000).max(fault_us / 1_000_000 + 1);
        self.add_measure("longest wait, ms", limit_ms, |statistics| {
            statistics.collect_latencies(seconds).compute_percentiles().max
        });
    }

    /// Measures p99 in the whole seconds of `during_us`, as a multiple of p99 before `fault_us`.
    pub fn measure_p99_ratio(&self, fault_us: u64, during_us: Range<u64>, limit: Option<f64>) {
        let (before, during) = (select_seconds(0..fault_us), select_seconds(during_us));
        let get_p99 = |statistics: &Statistics, seconds| {
            statistics.collect_latencies(seconds).compute_percentiles().p99
        };
        for (text, seconds) in
            [("p99 before the fault, ms", before.clone()), ("p99 with the fault, ms", during.clone())]
        {
            self.add_measure(text, None, move |statistics| get_p99(statistics, seconds));
        }
        self.add_measure("p99 as a multiple of fault-free p99", limit, move |statistics| {
            get_p99(statistics, during) / get_p99(statistics, before)
        });
    }

    pub fn measure_elapsed_time(&self, text: &str, start_us: u64, limit_ms: Option<f64>) {
        let elapsed_ms = (self.get_us() - start_us) as f64 / 1000.0;
        self.add_measure(text, limit_ms, move |_| elapsed_ms);
    }

    /// Fails the drill before it starts on a cluster that is too small for it.
    pub fn ensure_exclusions_fit(&self, exclusion_count: usize) -> Result<()> {
        let exclusions_left = self.read_ledger()?.membership.get_exclusions_left();
        ensure!(
            exclusions_left >= exclusion_count,
            "the drill excludes {exclusion_count} voters, but only {exclusions_left} exclusions fit; raise --voters"
        );
        Ok(())
    }
}

/// Returns the whole seconds within `times_us`, or else the second in which it starts.
pub fn select_seconds(times_us: Range<u64>) -> Range<u64> {
    let (start, end) = (times_us.start.div_ceil(1_000_000), times_us.end / 1_000_000);
    if start < end { start..end } else { times_us.start / 1_000_000..times_us.start / 1_000_000 + 1 }
}

/// Waiting.
impl Drill<'_> {
    pub fn get_us(&self) -> u64 {
        self.events.clock.get_us()
    }

    pub fn get_timeout(&self) -> Duration {
        self.options.timeout_s
    }

    /// Returns a check for `Cluster`'s retrying calls, which cancels them after the step timeout.
    pub fn start_timer(&self) -> impl Fn() -> bool + Sync + use<> {
        let deadline = std::time::Instant::now() + self.get_timeout();
        move || std::time::Instant::now() >= deadline
    }

    /// Lets the load run for `duration`, and returns that interval.
    pub fn hold_state(&self) -> Range<u64> {
        let start_us = self.get_us();
        std::thread::sleep(self.duration);
        start_us..self.get_us()
    }

    /// Waits for the receipt of a batch that is scheduled from now on.
    pub fn wait_for_receipt(&self) -> Result<()> {
        let start_us = self.get_us();
        wait_until("a new receipt", self.get_timeout(), || {
            (self.load.get_progress().newest_scheduled_us > start_us).then_some(())
        })?;
        self.events.add_event(format!(
            "a new batch has its receipt, after {} ms",
            (self.get_us() - start_us) / 1000
        ));
        Ok(())
    }

    /// Requires that, for `duration`, no batch scheduled from now on gets a receipt.
    pub fn require_no_progress(&self) {
        let start_us = self.hold_state().start;
        let (newest_us, pending_count) =
            (self.load.get_progress().newest_scheduled_us, self.load.get_pending_count());
        let text =
            format!("no new batch commits for {:?}, while {pending_count} operations wait", self.duration);
        self.require(newest_us <= start_us && pending_count > 0, text);
    }

    pub fn wait_until_ready(&self, banks: &[usize]) -> Result<()> {
        let (start_us, mut waiting) = (self.get_us(), banks.to_vec());
        let result = wait_until("the nodes to be ready", self.get_timeout(), || {
            let statuses = self.cluster.fetch_statuses(&waiting, Duration::from_secs(2));
            waiting.retain(|bank| !statuses.get(bank).is_some_and(is_ready));
            waiting.is_empty().then_some(())
        });
        result.with_context(|| format!("banks {waiting:?} are not ready"))?;
        let elapsed_ms = (self.get_us() - start_us) / 1000;
        self.events.add_event(format!("{} ready, after {elapsed_ms} ms", format_banks(banks)));
        Ok(())
    }

    pub fn read_ledger(&self) -> Result<VerifiedRead> {
        self.cluster.read_ledger(self.get_timeout()).context("no verified read")
    }

    /// Waits until a verified read shows that `banks` are excluded, and expects that at the end.
    pub fn wait_for_exclusion(&self, banks: &[usize]) -> Result<()> {
        self.findings.borrow_mut().guilty.extend(banks);
        let epoch = wait_until(&format!("the exclusion of banks {banks:?}"), self.get_timeout(), || {
            let read = self.read_ledger().ok()?;
            let excluded = list_excluded(&read);
            banks
                .iter()
                .all(|&bank| excluded.contains(&self.cluster.get_bank_id(bank)))
                .then(|| read.membership.get_epoch())
        })?;
        self.events.add_event(format!("{} excluded, in epoch {epoch}", format_banks(banks)));
        Ok(())
    }
}

fn format_banks(banks: &[usize]) -> String {
    match banks {
        [bank] => format!("bank {bank}"),
        _ if banks.len() > 10 => format!("{} banks", banks.len()),
        _ => format!("banks {banks:?}"),
    }
}

/// Faults.
impl Drill<'_> {
    /// Returns the time at which the action began.
    pub fn apply_action(&self, action: Action, banks: &[usize]) -> Result<u64> {
        let time_us = self.events.add_event(format!("{action} {}", format_banks(banks)));
        let cluster = self.cluster;
        std::thread::scope(|scope| {
            let spawn = |&bank| scope.spawn(move || cluster.apply_process_action(action, bank));
            let threads: Vec<_> = banks.iter().map(spawn).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a fault does not panic"))
        })?;
        Ok(time_us)
    }

    pub fn update_links(&self, text: &str, banks: &[usize], update: impl Fn(&mut LinkFaults)) -> Result<u64> {
        let time_us = self.events.add_event(format!("{}: {text}", format_banks(banks)));
        banks.iter().try_for_each(|&bank| self.cluster.update_links(bank, &update))?;
        Ok(time_us)
    }

    pub fn start_lying(&self, behavior: &str, banks: &[usize]) -> Result<u64> {
        self.update_links(behavior, banks, |faults| faults.behavior = Some(behavior.into()))
    }

    pub fn list_flags(&self) -> Result<Vec<FlagList>> {
        let list = async |bank| self.cluster.get_node_client(bank, self.get_timeout()).list_flags().await;
        Ok(self
            .cluster
            .run_calls(self.cluster.list_honest_nodes(), list)
            .into_iter()
            .collect::<Result<_, _>>()?)
    }

    /// Returns the leader and its successors, `count` in all. It holds while the voters are those of genesis.
    pub fn select_leaders(&self, count: usize) -> Result<Vec<usize>> {
        let (_, status) = self.cluster.find_leader_status()?;
        let leaders = LeaderSchedule::from_status(&status).list_next_leaders(status.view);
        Ok(leaders.into_iter().take(count).map(usize::from).collect())
    }

    /// Returns `count` live voters, spread evenly, that neither lead nor are in `ignored_banks`.
    pub fn select_followers(&self, count: usize, ignored_banks: &[usize]) -> Result<Vec<usize>> {
        let (membership, leader) = (self.read_ledger()?.membership, self.cluster.find_leader()?);
        let mut banks = self.cluster.list_honest_nodes();
        banks.retain(|&bank| {
            bank != leader
                && !ignored_banks.contains(&bank)
                && membership.find_index(self.cluster.get_bank_id(bank)).is_some()
        });
        ensure!(banks.len() >= count, "the drill needs {count} followers, found {}", banks.len());
        banks.sort_by_key(|&bank| (bank < leader, bank));
        Ok((0..count).map(|index| banks[(2 * index + 1) * banks.len() / (2 * count)]).collect())
    }

    /// Shows that `bank` votes: with f other voters killed, no certificate can form without it.
    pub fn require_vote(&self, bank: usize) -> Result<()> {
        wait_until(&format!("bank {bank} to vote"), self.get_timeout(), || {
            self.cluster.fetch_status(bank).filter(|status| status.phase == NodePhase::Voting)
        })?;
        let others = self.select_followers(self.cluster.get_fault_bound(), &[bank])?;
        self.apply_action(Action::Kill, &others)?;
        self.wait_for_receipt()?;
        let VerifiedRead { membership, certificate, .. } = self.read_ledger()?;
        let voter_index = membership.find_index(self.cluster.get_bank_id(bank));
        let has_signed = voter_index.is_some_and(|index| certificate.votes.signers.contains(index));
        self.require(has_signed, format!("a new commit certificate has the vote of bank {bank}"));
        self.apply_action(Action::Restart, &others)?;
        self.wait_until_ready(&others)
    }
}
