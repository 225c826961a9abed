//! Raises the banks' allowance for a load that the default one would stop.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meridel_ledger::DEFAULT_DAILY_BYTES;
use meridel_types::{Decision, MotionAction};

use super::{Cluster, describe_decision};

const MOTION_TIMEOUT: Duration = Duration::from_secs(10);
/// No run reaches it, however many share a cluster and a day.
const RAISED_DAILY_BYTES: u64 = 1 << 50;

impl Cluster {
    /// Only the process that drives bank 0 passes the motion. The cluster must be ready.
    pub fn ensure_allowance(&self, daily_bytes: u64) -> Result<()> {
        if daily_bytes <= DEFAULT_DAILY_BYTES || !self.banks.contains(&0) {
            return Ok(());
        }
        let deadline = Instant::now() + MOTION_TIMEOUT;
        let action = MotionAction::ChangeAllowance { bank: None, daily_bytes: RAISED_DAILY_BYTES };
        let describe = || format!("cannot raise the daily allowance to the load's {daily_bytes} bytes");
        let decision = self.pass_motion(action, &|| Instant::now() > deadline).with_context(describe)?;
        ensure!(
            matches!(decision, Decision::Applied { .. }),
            "{}: the motion was {}",
            describe(),
            describe_decision(&decision)
        );
        Ok(())
    }
}
