//! Whether the ledger can commit, by one node's status. The console, the metrics and `doctor` share these rules.

use serde::Serialize;

use crate::{
    BankId, Halt,
    api::{MemberState, NodeStatus},
};

/// Work that waits this long without a commit is a stall. A view change takes far less.
const STALL_THRESHOLD_MS: u64 = 10_000;
/// The largest difference between two correct clocks.
pub const MAX_LEDGER_LEAD_MS: u64 = 60_000;

/// A condition that stops payments, or brings the ledger closer to that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    /// In snake_case, after the alert for this condition.
    pub name: &'static str,
    pub is_critical: bool,
    pub title: &'static str,
    pub reason: String,
    pub next_step: &'static str,
}

impl MemberState {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Voting => "voting",
            Self::Observing => "no voting key",
            Self::Disconnected => "disconnected",
            Self::Unresponsive => "unresponsive",
            Self::DataLoss => "data loss",
            Self::Recovering => "recovering",
            Self::CatchingUp => "catching up",
            Self::Fenced => "fenced",
            Self::Lagging => "lagging",
            Self::HsmUnavailable => "HSM unavailable",
        }
    }
}

impl NodeStatus {
    /// Returns each voter that cannot vote, this node included.
    pub fn list_unavailable_voters(&self) -> Vec<(BankId, MemberState)> {
        let peers = self.peers.iter().filter(|peer| peer.is_voter).map(|peer| (peer.bank, peer.state));
        let voters = self.is_voter.then_some((self.bank, self.state)).into_iter().chain(peers);
        voters.filter(|(_, state)| *state != MemberState::Voting).collect()
    }

    pub fn count_available_voters(&self) -> usize {
        usize::from(self.voter_count).saturating_sub(self.list_unavailable_voters().len())
    }

    pub fn describe_available_voters(&self) -> String {
        let (available_count, voter_count) = (self.count_available_voters(), self.voter_count);
        let mut text =
            format!("{available_count} of {voter_count} voters can vote, and the quorum is {}", self.quorum);
        for (index, (bank, state)) in self.list_unavailable_voters().into_iter().enumerate() {
            text +=
                &format!("{} {bank} ({})", if index == 0 { "; unavailable:" } else { "," }, state.describe());
        }
        text
    }

    pub fn find_quorum_problem(&self) -> Option<Problem> {
        let reason = self.describe_available_voters();
        match self.count_available_voters().checked_sub(self.quorum.into()) {
            None => Some(Problem {
                name: "quorum_unreachable",
                is_critical: true,
                title: "No quorum",
                reason,
                next_step: "restore these voters or this node's links to them, and stop no other node; \
                    for a data loss of more than f voters, see docs/runbooks.md",
            }),
            Some(0) => Some(Problem {
                name: "quorum_at_risk",
                is_critical: false,
                title: "One more failure stops the ledger",
                reason,
                next_step: "restore these voters, and stop no other node",
            }),
            Some(_) => None,
        }
    }

    /// It rests on verified commits alone, so it also finds voters that claim to vote and do not.
    pub fn find_stall(&self) -> Option<Problem> {
        let wait_ms = self.commit_wait_ms.filter(|wait_ms| *wait_ms >= STALL_THRESHOLD_MS)?;
        Some(Problem {
            name: "ledger_stalled",
            is_critical: true,
            title: "The ledger is stalled",
            reason: format!("work has waited for {} s at this node without a commit", wait_ms / 1000),
            next_step: "run `meridel doctor`, which also asks the other nodes, and read this node's log",
        })
    }

    /// Returns the problems, with causes before their effects and warnings last.
    pub fn list_problems(&self) -> Vec<Problem> {
        let halt = self.halt.as_ref().map(|halt| Problem {
            name: "halted",
            is_critical: true,
            title: "The ledger is halted",
            reason: halt.to_string(),
            next_step: Halt::NEXT_STEP,
        });
        let lead_ms = self.ledger_time_ms.saturating_sub(self.clock_ms);
        let time_lead = (lead_ms > MAX_LEDGER_LEAD_MS).then(|| Problem {
            name: "ledger_time_ahead",
            is_critical: true,
            title: "Ledger time is ahead",
            reason: format!(
                "it is {} s ahead of this node's clock, so new batches can expire",
                lead_ms / 1000
            ),
            next_step: "run `meridel doctor`, which finds the clock that is wrong",
        });
        let clock = self.is_clock_wrong().then(|| Problem {
            name: "clock_skew",
            is_critical: false,
            title: "This node's clock differs",
            reason: "it is over a minute from those of half or more of the voters, so the node cannot vote with them".into(),
            next_step: "run `meridel doctor`, and correct the clocks that are wrong",
        });
        let own_allowance = self.allowances.iter().find(|allowance| allowance.bank == self.bank);
        let allowance = own_allowance.filter(|own| own.used_bytes >= own.daily_bytes).map(|own| Problem {
            name: "allowance_used",
            is_critical: true,
            title: "This bank's allowance is used up",
            reason: format!("its batches have added {} of {} bytes today", own.used_bytes, own.daily_bytes),
            next_step: "wait until 00:00 UTC, or pass the motion `change-allowance`",
        });
        let allowance = allowance.or(self.local.is_minute_allowance_used.then(|| Problem {
            name: "allowance_used",
            is_critical: true,
            title: "This bank's allowance is used up",
            reason: "its transfers that did not settle have used their limit for this minute".into(),
            next_step: "stop the sender of the failing transfers, and wait for the next minute",
        }));
        let exclusion = self.excluded.contains(&self.bank).then(|| Problem {
            name: "bank_excluded",
            is_critical: true,
            title: "This bank is excluded",
            reason: format!("{} has lost its vote; it still pays, receives and reads", self.bank),
            next_step: "run `meridel members`, and follow \"Your bank is flagged\" in docs/runbooks.md",
        });
        let readiness = self.check_readiness().err().map(|error| Problem {
            name: "node_not_ready",
            is_critical: false,
            title: "This node is not ready",
            reason: error.message,
            next_step: "wait for it to catch up, and run `meridel doctor` if it does not",
        });
        let problems = [
            halt,
            self.find_quorum_problem(),
            self.find_stall(),
            time_lead,
            allowance,
            exclusion,
            clock,
            readiness,
        ];
        let mut problems: Vec<_> = problems.into_iter().flatten().collect();
        problems.sort_by_key(|problem| !problem.is_critical);
        problems
    }
}
