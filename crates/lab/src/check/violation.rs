//! Broken promises, counted by kind.

use std::collections::BTreeMap;

use meridel_reference::{Findings, Rule, Violation};
use serde::{Deserialize, Serialize};

const MAX_EXAMPLES_PER_KIND: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A certificate is no commit certificate of n - f voters of its epoch.
    Quorum,
    /// An entry or an answer names the wrong epoch.
    Epoch,
    /// Two receipts hold different entries at one position.
    Fork,
    /// The final history lacks the entry of a receipt, or the state of a read.
    LostReceipt,
    /// A receipt is for other content than the submitted one.
    WrongBatch,
    /// A gateway's report differs from the entry at its position.
    WrongReport,
    /// A batch was ordered before an operation that had ended when it began.
    RealTimeOrder,
    /// A read misses something that was committed before it began.
    StaleRead,
    WrongBalance,
    /// A batch id was executed twice, or a conflict has no cause.
    ExactlyOnce,
    WrongOutcome,
    Conservation,
    /// A batch lacks its debtor's signature, or a motion its approvals.
    Unauthorized,
    /// Ledger time decreased, or a batch is outside its date window.
    LedgerTime,
    /// An exclusion has no valid cause, or the voters differ from the replayed ones.
    Membership,
    /// The halt was not imposed, not kept or reported without cause.
    Halt,
    /// Nodes or load processes hold different histories.
    Disagreement,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub counts: BTreeMap<ViolationKind, u64>,
    /// The first few of each kind.
    pub examples: Vec<String>,
}

impl Violations {
    /// Counts a violation of `kind` unless `condition` holds.
    pub fn require(&mut self, condition: bool, kind: ViolationKind, describe: impl FnOnce() -> String) {
        if condition {
            return;
        }
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            self.examples.push(format!("{kind:?}: {}", describe()));
        }
    }

    /// Moves the violations out of `findings`, and drops its events.
    pub(super) fn collect_findings(&mut self, findings: &mut Findings) {
        findings.events.clear();
        for Violation { rule, message } in findings.violations.drain(..) {
            let kind = match rule {
                Rule::Epoch => ViolationKind::Epoch,
                Rule::LedgerTime => ViolationKind::LedgerTime,
                Rule::Admission => ViolationKind::Unauthorized,
                Rule::ExactlyOnce => ViolationKind::ExactlyOnce,
                Rule::Outcome => ViolationKind::WrongOutcome,
                Rule::Exclusion => ViolationKind::Membership,
                Rule::FaultBound | Rule::Halt => ViolationKind::Halt,
            };
            self.require(false, kind, || message);
        }
    }

    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        self.examples.extend(other.examples);
        self.examples.truncate(100);
    }
}
