//! Applies the faults of a scenario at their times.

use std::{
    collections::{BTreeMap, HashMap},
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};

use super::{Cluster, Evidence, describe_decision};
use crate::{
    scenario::{Action, Fault, LEADER, Target},
    timeline::EventLog,
};

/// Each queue applies its faults in list order, and never waits for another queue.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Queue {
    Process(usize),
    Decisions,
    FalseFlags(usize),
}

/// The bank index of each label.
pub type Labels = BTreeMap<String, usize>;

fn select_queue(action: Action, bank: usize) -> Queue {
    match action {
        Action::FlagForged | Action::FlagReplayed => Queue::FalseFlags(bank),
        _ if action.needs_process() => Queue::Process(bank),
        _ => Queue::Decisions,
    }
}

/// Sorts by time, but moves no fault before an earlier listed one that shares its target or label,
/// and no proof or motion before an earlier listed one.
fn order_faults(faults: &[Fault]) -> Vec<Fault> {
    let (mut ordered, mut target_times, mut decision_us) = (faults.to_vec(), HashMap::new(), 0);
    for fault in &mut ordered {
        fault.at_us = fault.at_us.max(target_times.get(&fault.target).copied().unwrap_or(0));
        if select_queue(fault.action, 0) == Queue::Decisions {
            fault.at_us = fault.at_us.max(decision_us);
            decision_us = fault.at_us;
        }
        let targets = fault.label.clone().map(Target::Name).into_iter().chain([fault.target.clone()]);
        target_times.extend(
            targets
                .filter(|target| *target != Target::Name(LEADER.into()))
                .map(|target| (target, fault.at_us)),
        );
    }
    ordered.sort_by_key(|fault| fault.at_us);
    ordered
}

impl Cluster {
    /// Returns when every fault is applied. Flags, proofs and motions are given up at `deadline_us`.
    pub fn apply_faults(&self, faults: &[Fault], events: &EventLog, deadline_us: u64) -> Result<Labels> {
        let mut labels = Labels::new();
        thread::scope(|scope| {
            let (mut queues, mut threads) = (HashMap::new(), Vec::new());
            for Fault { at_us, action, target, label } in order_faults(faults) {
                events.clock.sleep_until(at_us, || false);
                let bank = match target {
                    Target::Bank(bank) => bank,
                    Target::Name(name) if name == LEADER => self.find_leader()?,
                    Target::Name(name) => labels[&name],
                };
                labels.extend(label.map(|label| (label, bank)));
                let queue = queues.entry(select_queue(action, bank)).or_insert_with(|| {
                    let (sender, receiver) = mpsc::channel();
                    let apply = |(action, bank)| self.apply_action(action, bank, events, deadline_us);
                    threads.push(scope.spawn(move || receiver.into_iter().try_for_each(apply)));
                    sender
                });
                // A queue closes only on an error, which its thread returns below.
                _ = queue.send((action, bank));
            }
            drop(queues);
            threads.into_iter().try_for_each(|thread| thread.join().expect("a fault does not panic"))
        })?;
        Ok(labels)
    }

    fn apply_action(&self, action: Action, bank: usize, events: &EventLog, deadline_us: u64) -> Result<()> {
        events.add_event(format!("{action} bank {bank}"));
        if action.needs_process() {
            return self
                .apply_process_action(action, bank)
                .with_context(|| format!("cannot {action} bank {bank}"));
        }
        let is_cancelled = &|| events.clock.get_us() >= deadline_us;
        let raise_false_flag = |evidence| {
            let verdict =
                self.raise_flag(&self.build_accusation(bank, evidence, is_cancelled)?, is_cancelled)?;
            Ok(format!("{verdict:?}"))
        };
        let describe = |decision| describe_decision(&decision);
        let result = match action {
            Action::FlagForged => raise_false_flag(Evidence::Forged),
            Action::FlagReplayed => raise_false_flag(Evidence::Replayed),
            Action::Exclude => self.exclude_by_motion(bank, is_cancelled).map(describe),
            Action::Readmit => self.readmit_bank(bank, is_cancelled).map(describe),
            _ => self.prove_offense(bank, is_cancelled).map(describe),
        };
        let result = result.unwrap_or_else(|error| format!("undecided: {error:#}"));
        events.add_event(format!("{action} bank {bank}: {result}"));
        Ok(())
    }

    pub fn apply_process_action(&self, action: Action, bank: usize) -> Result<()> {
        self.record_crash(bank);
        let node = self.get_node(bank);
        match action {
            Action::Kill => node.kill(),
            Action::Pause => node.pause()?,
            Action::Resume => node.resume()?,
            Action::SnapshotDisk => node.snapshot_disk()?,
            Action::RestartOldDisk => node.restore_disk()?,
            Action::RestartEmptyDisk => node.wipe_disk()?,
            _ => {}
        }
        if matches!(action, Action::Restart | Action::RestartOldDisk | Action::RestartEmptyDisk) {
            self.start_node(bank)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_list_order_for_one_target_and_for_proofs() {
        let parse = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect::<Vec<Fault>>();
        let listed = parse(&[
            "5:kill:leader:a",
            "4:restart:a",
            "3:flag_with_proof:1",
            "2:flag_with_proof:2",
            "1:pause:leader",
        ]);
        let expected = parse(&[
            "1:pause:leader",
            "3:flag_with_proof:1",
            "3:flag_with_proof:2",
            "5:kill:leader:a",
            "5:restart:a",
        ]);
        assert_eq!(order_faults(&listed), expected);
    }
}
