//! Whether the ledger can commit, by one node's status. The console, the metrics and `doctor` share these rules.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{
    BankId, Controls, Halt,
    api::{MemberState, NodeStatus},
};

/// Work that waits this long without a commit is a stall. A view change takes far less.
const STALL_THRESHOLD_MS: u64 = 5_000;
/// The largest difference between two correct clocks.
pub const MAX_LEDGER_LEAD_MS: u64 = 60_000;
/// How far two correct clocks can appear to be from each other, with the transit time of a report.
pub const MAX_CLOCK_SKEW_MS: u64 = 65_000;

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

fn describe_clock_offset(offset_ms: i128) -> String {
    let offset_s = (offset_ms.unsigned_abs() + 500) / 1000;
    format!("clock {offset_s} s {}", if offset_ms < 0 { "behind" } else { "ahead" })
}

fn format_causes(causes: impl IntoIterator<Item = (BankId, String)>) -> String {
    Vec::from_iter(causes.into_iter().map(|(bank, cause)| format!("{bank} ({cause})"))).join(", ")
}

impl NodeStatus {
    /// Returns how far each known clock is ahead of their median, which f liars cannot move past a correct clock.
    fn list_clock_errors_ms(&self) -> impl Iterator<Item = (BankId, i128)> {
        let mut offsets_ms = Vec::from_iter(self.local.clock_offsets_ms.values().copied());
        offsets_ms.sort_unstable();
        // Of two middle clocks, the one nearer to this node's counts.
        let own_ms = self.local.clock_offsets_ms.get(&self.bank).copied().unwrap_or(0);
        let middle_ms =
            offsets_ms.iter().skip(offsets_ms.len().saturating_sub(1) / 2).take(2 - offsets_ms.len() % 2);
        let median_ms = middle_ms.copied().min_by_key(|offset_ms| offset_ms.abs_diff(own_ms)).unwrap_or(0);
        self.local.clock_offsets_ms.iter().map(move |(bank, offset_ms)| (*bank, offset_ms - median_ms))
    }

    /// Returns the members whose clocks are over `MAX_CLOCK_SKEW_MS` from the median, each with its lead.
    pub fn list_wrong_clocks(&self) -> BTreeMap<BankId, i128> {
        let errors_ms = self.list_clock_errors_ms();
        errors_ms.filter(|(_, error_ms)| error_ms.unsigned_abs() > MAX_CLOCK_SKEW_MS.into()).collect()
    }

    /// Returns true if half of the clocks or more are far from the median. No node can then tell which are right,
    /// and each voter reports its own as wrong.
    pub fn are_clocks_split(&self) -> bool {
        let wrong_count = self.list_wrong_clocks().len();
        wrong_count > 0 && 2 * wrong_count >= self.local.clock_offsets_ms.len()
    }

    /// Only the node's own status has them.
    pub fn get_controls(&self, bank: BankId) -> Controls {
        self.local.restricted_members.get(&bank).copied().unwrap_or_default()
    }

    /// Returns each voter that cannot vote, this node included.
    pub fn list_unavailable_voters(&self) -> Vec<(BankId, MemberState)> {
        let peers = self.peers.iter().filter(|peer| peer.is_voter).map(|peer| (peer.bank, peer.state));
        let voters = self.is_voter.then_some((self.bank, self.state)).into_iter().chain(peers);
        voters.filter(|(_, state)| *state != MemberState::Voting).collect()
    }

    pub fn count_available_voters(&self) -> usize {
        usize::from(self.voter_count).saturating_sub(self.list_unavailable_voters().len())
    }

    /// Returns each voter that cannot vote, with the cause. A voter with a wrong clock reports only `Lagging`.
    pub fn describe_unavailable_voters(&self) -> Vec<(BankId, String)> {
        let (wrong_clocks, are_clocks_split) = (self.list_wrong_clocks(), self.are_clocks_split());
        let describe_voter = |(bank, state): (BankId, MemberState)| match wrong_clocks.get(&bank) {
            Some(error_ms) if state == MemberState::Lagging => (bank, describe_clock_offset(*error_ms)),
            None if state == MemberState::Lagging && are_clocks_split => {
                (bank, "the clocks have no majority".into())
            }
            _ => (bank, state.describe().into()),
        };
        self.list_unavailable_voters().into_iter().map(describe_voter).collect()
    }

    pub fn describe_available_voters(&self) -> String {
        let (available_count, voter_count) = (self.count_available_voters(), self.voter_count);
        let mut text =
            format!("{available_count} of {voter_count} voters can vote, and the quorum is {}", self.quorum);
        if available_count < voter_count.into() {
            text += &format!("; unavailable: {}", format_causes(self.describe_unavailable_voters()));
        }
        text
    }

    /// A commit is verified and the voters' states are not, so a commit refutes a lost quorum.
    pub fn find_quorum_problem(&self) -> Option<Problem> {
        let (name, title) = match self.count_available_voters().checked_sub(self.quorum.into()) {
            None if self.is_quorum_lost() => ("quorum_unreachable", "No quorum"),
            None => ("quorum_at_risk", "The ledger can stop at any moment"),
            Some(0) => ("quorum_at_risk", "One more failure stops the ledger"),
            Some(_) => return None,
        };
        let wrong_clocks = self.list_wrong_clocks();
        let has_wrong_clock = |(bank, state): &(BankId, MemberState)| {
            *state == MemberState::Lagging && wrong_clocks.contains_key(bank)
        };
        let unavailable_voters = self.list_unavailable_voters();
        let next_step = if self.are_clocks_split() {
            "check every voter's clock against a trusted time source, correct those that are wrong, and stop no other node"
        } else if !unavailable_voters.is_empty() && unavailable_voters.iter().all(has_wrong_clock) {
            "correct the clocks of these voters, and stop no other node"
        } else if self.is_quorum_lost() {
            "restore these voters or this node's links to them, and stop no other node; \
             for a data loss of more than f voters, see docs/runbooks.md"
        } else {
            "restore these voters or this node's links to them, and stop no other node"
        };
        let (is_critical, reason) = (self.is_quorum_lost(), self.describe_available_voters());
        Some(Problem { name, is_critical, title, reason, next_step })
    }

    /// The check rests on verified commits alone, so it also finds voters that claim to vote and do not.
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
        let wrong_clocks = self.list_wrong_clocks();
        // If only this node's clock is behind, ledger time is right.
        let own_lag_ms = -wrong_clocks.get(&self.bank).map_or(0, |error_ms| *error_ms.min(&0));
        let lead_ms = i128::from(self.ledger_time_ms) - i128::from(self.clock_ms) - own_lag_ms;
        let time_lead = (lead_ms > MAX_LEDGER_LEAD_MS.into()).then(|| Problem {
            name: "ledger_time_ahead",
            is_critical: true,
            title: "Ledger time is ahead",
            reason: format!("it is {} s ahead of the clocks, so new batches can expire", lead_ms / 1000),
            next_step: "run `meridel doctor`, which finds the clock that is wrong",
        });
        let clock = self.is_clock_wrong().then(|| Problem {
            name: "clock_skew",
            is_critical: false,
            title: "This node's clock differs",
            reason: "it is over a minute from those of half or more of the voters, so the node cannot vote with them".into(),
            next_step: "run `meridel doctor`, and correct the clocks that are wrong",
        });
        let voter_clocks = (!wrong_clocks.is_empty()).then(|| Problem {
            name: "voter_clock_skew",
            is_critical: false,
            title: "Clocks are wrong",
            reason: format!(
                "compared with the voters' median: {}",
                format_causes(wrong_clocks.iter().map(|(bank, error_ms)| (*bank, describe_clock_offset(*error_ms))))
            ),
            next_step: "check these clocks against a trusted time source, and correct them; if they are right, most voters' clocks are wrong",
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
        let (controls, is_excluded) = (self.get_controls(self.bank), self.excluded.contains(&self.bank));
        // What a banner says that the bank can still do must hold under the other banners too.
        let remaining_rights = match (controls.is_suspended, controls.freeze_position) {
            (true, _) => "reads",
            (false, Some(_)) => "receives and reads",
            (false, None) => "pays, receives and reads",
        };
        let exclusion = is_excluded.then(|| Problem {
            name: "bank_excluded",
            is_critical: true,
            title: "This bank is excluded",
            reason: format!("{} has lost its vote; it still {remaining_rights}", self.bank),
            next_step: "run `meridel members`, and follow \"Your bank is flagged\" in docs/runbooks.md",
        });
        let freeze = controls.freeze_position.map(|position| Problem {
            name: "bank_frozen",
            is_critical: true,
            title: "This bank is frozen",
            reason: format!("since position {position}, every transfer of {} is rejected; it still {remaining_rights}", self.bank),
            next_step: "follow \"The payment key is stolen\" in docs/runbooks.md, which ends with `meridel unfreeze`",
        });
        let suspension = controls.is_suspended.then(|| Problem {
            name: "bank_suspended",
            is_critical: true,
            title: "This bank is suspended",
            reason: format!(
                "every transfer from or to {} is rejected{}",
                self.bank,
                if self.is_voter && !is_excluded { "; it keeps its vote" } else { "" }
            ),
            next_step: "only a quorum ends that, with the motion `reinstate`",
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
            freeze,
            suspension,
            clock,
            voter_clocks,
            readiness,
        ];
        let mut problems: Vec<_> = problems.into_iter().flatten().collect();
        problems.sort_by_key(|problem| !problem.is_critical);
        problems
    }
}
