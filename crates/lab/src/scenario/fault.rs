//! The faults of a scenario, or of `--fault`.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Restart,
    Pause,
    Resume,
    SnapshotDisk,
    RestartOldDisk,
    RestartEmptyDisk,
    FlagWithProof,
    FlagForged,
    FlagReplayed,
    /// A motion, approved by every voter.
    Exclude,
    /// A motion that makes the target a voter under its next spare key.
    Readmit,
}

impl Action {
    /// Returns true for the actions on a process or its disk, which need a local cluster.
    pub fn needs_process(self) -> bool {
        !matches!(
            self,
            Self::FlagWithProof | Self::FlagForged | Self::FlagReplayed | Self::Exclude | Self::Readmit
        )
    }
}

impl std::fmt::Display for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(untagged, expecting = "target must be a bank index, \"leader\" or a label")]
pub enum Target {
    Bank(usize),
    /// `"leader"` or a label.
    Name(String),
}

pub const LEADER: &str = "leader";

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Fault {
    pub at_us: u64,
    pub action: Action,
    pub target: Target,
    pub label: Option<String>,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    /// Parses `SECONDS:ACTION:TARGET[:LABEL]`.
    fn from_str(text: &str) -> Result<Self> {
        let (time, action, target, label) = match text.split(':').collect::<Vec<_>>()[..] {
            [time, action, target] => (time, action, target, None),
            [time, action, target, label] => (time, action, target, Some(label.into())),
            _ => bail!("expected SECONDS:ACTION:TARGET[:LABEL], such as 5:kill:leader"),
        };
        Ok(Self {
            at_us: parse_seconds(time)?.as_micros().try_into()?,
            action: serde_json::from_value(action.into())?,
            target: target.parse().map_or_else(|_| Target::Name(target.into()), Target::Bank),
            label,
        })
    }
}

/// Parses a number of seconds, up to four days: a run has one batch date.
pub fn parse_seconds(text: &str) -> Result<std::time::Duration> {
    let seconds =
        text.parse::<f64>().ok().filter(|seconds| (0.0..=MAX_TIME_US as f64 / 1e6).contains(seconds));
    let seconds = seconds.with_context(|| format!("{text:?} is not a time from 0 seconds to 4 days"))?;
    Ok(std::time::Duration::from_secs_f64(seconds))
}

pub const MAX_TIME_US: u64 = 4 * 86_400_000_000;

pub fn validate_faults(faults: &[Fault], bank_count: usize) -> Result<()> {
    let mut names = BTreeSet::from([LEADER]);
    for (index, fault) in faults.iter().enumerate() {
        ensure!(fault.at_us <= MAX_TIME_US, "faults[{index}].at_us exceeds {MAX_TIME_US}");
        match &fault.target {
            Target::Bank(bank) => {
                ensure!(*bank < bank_count, "faults[{index}].target is {bank}, expected below {bank_count}");
            }
            Target::Name(name) => {
                ensure!(names.contains(name.as_str()), "faults[{index}].target {name:?} is no earlier label");
            }
        }
        ensure!(fault.label.as_deref() != Some(LEADER), "faults[{index}].label must not be {LEADER:?}");
        names.extend(fault.label.as_deref());
    }
    Ok(())
}
