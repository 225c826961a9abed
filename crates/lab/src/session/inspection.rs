//! The end of a run: the final state of the ledger and of the nodes, and the check of the history.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::Result;
use meridel_client::{ClientError, VerifiedRead};
use meridel_types::{BankId, Halt, Hash, LedgerCommitment, api::NodeStatus};

use crate::{
    check::{CheckResult, Checker, Claim, Interval, Observation, Spool, ViolationKind, truncate_hash},
    cluster::{Cluster, list_excluded},
    load::observe_balance,
    report::LedgerSummary,
    timeline::{EventLog, wait_until},
};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the ledger must stand still before other load processes count as finished.
const QUIET_INTERVAL: Duration = Duration::from_secs(2);
const MAX_QUIET_WAIT_COUNT: usize = 15;
const MAX_REPEAT_COUNT: usize = 10;

pub struct Inspection {
    pub ledger: LedgerSummary,
    /// The statuses of the driven banks' nodes that were up at the end.
    pub statuses: BTreeMap<usize, NodeStatus>,
    pub check: CheckResult,
}

pub struct Inspector<'a> {
    pub cluster: &'a Cluster,
    pub events: &'a EventLog,
    pub observations: Spool<Observation>,
}

/// The state of the cluster, observed between a first and a last read.
struct FinalState {
    ledger: Option<LedgerSummary>,
    statuses: BTreeMap<usize, NodeStatus>,
    last_read: Option<VerifiedRead>,
    /// The last read is newer than the first, and nothing timed out: a repeat must not retry a failure.
    is_outdated: bool,
}

fn get_progress(read: &VerifiedRead) -> (u64, u64) {
    (read.ledger.size, read.membership.get_epoch())
}

impl Inspector<'_> {
    pub fn inspect_cluster(mut self) -> Result<Inspection> {
        let cluster = self.cluster;
        let mut state = self.observe_cluster(self.read_quiet_ledger())?;
        // A proof can commit after the load has ended, and the report must describe one ledger state.
        for _ in 0..MAX_REPEAT_COUNT {
            if !(cluster.is_local && state.is_outdated) {
                break;
            }
            self.events.add_event("the ledger advanced during the inspection; inspecting again");
            state = self.observe_cluster(state.last_read)?;
        }
        let FinalState { ledger, statuses, last_read, .. } = state;
        let end = last_read.map(|read| read.ledger).or_else(|| self.find_longest_history());
        let ledger = ledger.unwrap_or(LedgerSummary {
            fault_bound: cluster.get_genesis().fault_bound,
            ..Default::default()
        });
        Ok(Inspection { ledger, statuses, check: self.check_history(end)? })
    }

    fn observe_cluster(&mut self, first_read: Option<VerifiedRead>) -> Result<FinalState> {
        let first_progress = first_read.as_ref().map(get_progress);
        let (statuses, is_caught_up) = self.wait_for_nodes(first_progress.unwrap_or_default());
        for status in statuses.values() {
            let claim =
                Claim::NodeState { bank: status.bank, history_root: truncate_hash(status.history_root) };
            self.observations.push(Observation::from_state(status.ledger_size, claim))?;
        }
        let ledger = first_read.as_ref().map(|read| self.summarize_read(read));
        let newest_status = statuses.values().max_by_key(|status| (status.ledger_size, status.epoch));
        let ledger = ledger.or_else(|| newest_status.map(|status| self.summarize_status(status)));
        let last_read = match first_read {
            Some(read) => Some(read),
            None => self.recover_cluster()?,
        };
        let has_all_balances = last_read.as_ref().map_or(Ok(false), |read| self.observe_balances(read))?;
        let last_read = last_read.map(|read| self.observe_voters(read)).transpose()?;
        let ledger = ledger.or_else(|| last_read.as_ref().map(|read| self.summarize_read(read)));
        let has_advanced = first_progress.is_some() && last_read.as_ref().map(get_progress) > first_progress;
        Ok(FinalState {
            ledger,
            statuses,
            last_read,
            is_outdated: is_caught_up && has_all_balances && has_advanced,
        })
    }

    /// Other processes may still be sending to a cluster that is not local.
    fn read_quiet_ledger(&self) -> Option<VerifiedRead> {
        let cluster = self.cluster;
        let timeout = if cluster.is_local { READ_TIMEOUT } else { RECOVERY_TIMEOUT };
        let mut read = cluster.read_ledger(timeout).ok()?;
        let is_shared = cluster.banks.len() < cluster.get_voter_count();
        for _ in 0..if is_shared { MAX_QUIET_WAIT_COUNT } else { 0 } {
            thread::sleep(QUIET_INTERVAL);
            let Ok(next) = cluster.read_ledger(timeout) else { break };
            if std::mem::replace(&mut read, next).ledger.size == read.ledger.size {
                break;
            }
        }
        Some(read)
    }

    /// Gives the honest nodes time to reach `size` and `epoch`. Returns their statuses, and whether they did.
    fn wait_for_nodes(&self, (size, epoch): (u64, u64)) -> (BTreeMap<usize, NodeStatus>, bool) {
        let cluster = self.cluster;
        let honest_nodes = cluster.list_honest_nodes();
        let (mut statuses, mut lagging) = (BTreeMap::new(), cluster.banks.clone());
        let result = wait_until("the nodes to catch up", CATCH_UP_TIMEOUT, || {
            statuses.extend(cluster.fetch_statuses(&lagging, STATUS_TIMEOUT));
            lagging.retain(|bank| match statuses.get(bank) {
                Some(status) => status.ledger_size < size || status.epoch < epoch,
                None => cluster.is_local && cluster.is_live(*bank),
            });
            lagging.retain(|bank| honest_nodes.contains(bank));
            lagging.is_empty().then_some(())
        });
        if let Err(error) = &result {
            self.events.add_event(format!("{error}: banks {lagging:?} are behind ledger size {size}"));
        }
        (statuses, result.is_ok())
    }

    /// The report shows the cluster as the run left it, but the check needs a quorum.
    fn recover_cluster(&self) -> Result<Option<VerifiedRead>> {
        let cluster = self.cluster;
        if !cluster.is_local {
            return Ok(None);
        }
        self.events.add_event("no verified read at the end; starting every node for the history check");
        for &bank in &cluster.banks {
            cluster.get_node(bank).resume()?;
            cluster.start_node(bank)?;
        }
        Ok(cluster.read_ledger(READ_TIMEOUT * 2).ok())
    }

    /// Without a verified read, the longest history that a node claims is fetched and verified.
    fn find_longest_history(&self) -> Option<LedgerCommitment> {
        let nodes: Vec<_> = (0..self.cluster.get_voter_count()).collect();
        let statuses = self.cluster.fetch_statuses(&nodes, STATUS_TIMEOUT).into_values();
        let NodeStatus { ledger_size: size, history_root, ledger_time_ms: time_ms, .. } =
            statuses.max_by_key(|status| status.ledger_size)?;
        Some(LedgerCommitment { size, history_root, state_root: Hash::ZERO, time_ms, next_membership: None })
    }

    /// Observes the voters, and returns the newest read.
    fn observe_voters(&mut self, read: VerifiedRead) -> Result<VerifiedRead> {
        let read = self.cluster.read_ledger(RECOVERY_TIMEOUT).unwrap_or(read);
        let mut voters: Vec<_> = read.membership.get_voters().map(|voter| voter.bank).collect();
        voters.sort();
        let claim = Claim::Status { voters, is_halted: read.halt.is_some() };
        self.observations.push(Observation::from_state(read.ledger.size, claim))?;
        Ok(read)
    }

    /// Reads every account. If all reads are of one ledger size, their sum shows the conservation of money.
    /// Returns false if a read failed. Only the process that drives bank 0 reads.
    fn observe_balances(&mut self, read: &VerifiedRead) -> Result<bool> {
        if !self.cluster.banks.contains(&0) {
            return Ok(true);
        }
        let banks: Vec<_> = read.members.iter().map(|record| record.member.bank).collect();
        let (client, clock) = (self.cluster.get_live_client(READ_TIMEOUT), self.events.clock);
        let reads = self.cluster.run_calls(&banks, async |&bank| {
            let start_us = clock.get_us();
            let read = client.read_state(Some(bank), false).await.ok()?;
            Some((bank, read, Interval { start_us, end_us: clock.get_us() }))
        });
        let has_all_balances = reads.iter().all(Option::is_some);
        let mut sums = BTreeMap::<_, (usize, i128)>::new();
        for (bank, read, interval) in reads.into_iter().flatten() {
            for currency in self.cluster.get_genesis().currencies.iter().map(|definition| definition.code) {
                let (balance, observation) = observe_balance(&client, &read, (bank, currency), interval);
                self.observations.push(observation)?;
                let (bank_count, total) = sums.entry((read.ledger.size, currency)).or_default();
                (*bank_count, *total) = (*bank_count + 1, *total + i128::from(balance.unwrap_or(0)));
            }
        }
        for ((ledger_size, currency), (bank_count, total)) in sums {
            if bank_count == banks.len() {
                self.observations
                    .push(Observation::from_state(ledger_size, Claim::Supply { currency, total }))?;
            }
        }
        Ok(has_all_balances)
    }

    fn check_history(self, end: Option<LedgerCommitment>) -> Result<CheckResult> {
        let Self { cluster, events, observations } = self;
        let debtors = cluster.list_debtors().map(|bank| cluster.get_bank_id(bank)).collect();
        let mut checker =
            Checker::new(cluster.get_genesis(), debtors, observations, cluster.get_scratch_directory())?;
        let mut failure = None;
        if let Some(end) = end {
            events.add_event(format!("checking {} entries", end.size));
            let mut reader = cluster.get_live_client(RECOVERY_TIMEOUT).read_history(0, end);
            while let Some(page) = cluster.get_runtime().block_on(reader.read_page()).transpose() {
                match page {
                    Ok(page) => page.entries.iter().try_for_each(|entry| checker.push_entry(entry))?,
                    Err(error) => {
                        events.add_event(format!(
                            "the history ends at position {}: {error}",
                            checker.get_ledger_size()
                        ));
                        failure = Some(error);
                        break;
                    }
                }
            }
        }
        let mut result = checker.finish()?;
        let is_consistent = !matches!(failure, Some(ClientError::Inconsistent(_)));
        result.violations.require(is_consistent, ViolationKind::Fork, || format!("{failure:?}"));
        Ok(result)
    }

    fn summarize_read(&self, read: &VerifiedRead) -> LedgerSummary {
        self.summarize_ledger(
            read.membership.get_epoch(),
            read.ledger.size,
            &list_excluded(read),
            read.halt.as_ref(),
        )
    }

    fn summarize_status(&self, status: &NodeStatus) -> LedgerSummary {
        self.summarize_ledger(status.epoch, status.ledger_size, &status.excluded, status.halt.as_ref())
    }

    fn summarize_ledger(
        &self,
        epoch: u64,
        ledger_size: u64,
        excluded: &[BankId],
        halt: Option<&Halt>,
    ) -> LedgerSummary {
        let refused = halt.iter().flat_map(|halt| &halt.refusals).map(|refusal| refusal.bank);
        let newest_membership = self.cluster.get_operator().get_verifier().get_newest_membership();
        LedgerSummary {
            epoch,
            ledger_size,
            fault_bound: newest_membership.get_fault_bound(),
            excluded: excluded.iter().filter_map(|bank| self.cluster.find_index(*bank)).collect(),
            refused: refused.filter_map(|bank| self.cluster.find_index(bank)).collect(),
            halted: halt.is_some(),
            halt_reason: halt.map(Halt::to_string),
        }
    }
}
