//! `meridel freeze` and `unfreeze`: a bank's own motion, proposed, approved and submitted in one step.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use meridel_client::{Client, ClientError, VerifiedRead};
use meridel_keystore::StoredKey;
use meridel_types::{
    Approval, BankId, DAY_MS, ErrorCode, KeyHandle, MAX_MOTION_VALIDITY_MS, Motion, MotionAction,
    SignedMotion,
};
use serde::Serialize;

use crate::{
    connect::ClientArguments, describe::format_time, failure::SubmitFailure, motion::build_motion,
    output::Output,
};

/// A node's clock can be this far ahead of the leader that has set the time of a read.
const MAX_CLOCK_SKEW_MS: u64 = 130_000;
/// The validity that each further attempt adds. After a reset of ledger time, a motion must also expire later than
/// those whose records the wrong time has deleted. An attempt that is refused for that reason never executes.
const EXPIRY_EXTENSIONS_MS: [u64; 4] = [MAX_CLOCK_SKEW_MS, DAY_MS, 8 * DAY_MS, MAX_MOTION_VALIDITY_MS];
/// A longer member list would delay a freeze, so only the voters check the key then.
const MAX_CHECKED_MEMBER_COUNT: u32 = 128;
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct FreezeArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The bank's governance.key; for `freeze`, also its payment.key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A private file with the key's passphrase, if it has one [default: ask on the terminal]
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// The reason, which the ledger records
    #[arg(long, default_value = "")]
    note: String,
}

#[derive(Serialize)]
struct FreezeReport {
    bank: BankId,
    is_frozen: bool,
    freeze_position: Option<u64>,
    /// The entry of this command's motion. There is none if the bank was already in that state.
    position: Option<u64>,
}

impl FreezeReport {
    fn describe(&self) -> String {
        let Self { bank, freeze_position, position, .. } = self;
        match (freeze_position, position) {
            (Some(position), Some(_)) => {
                format!("{bank} is frozen from position {position} on: none of its transfers settles")
            }
            (Some(position), None) => format!("{bank} is already frozen, since position {position}"),
            (None, Some(position)) => format!("the freeze of {bank} has ended at position {position}"),
            (None, None) => format!("{bank} is not frozen"),
        }
    }
}

/// `should_freeze` is false for `unfreeze`.
pub async fn change_freeze(arguments: FreezeArguments, should_freeze: bool, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    // A passphrase prompt takes time, so it comes before the read.
    let key = StoredKey::read(&arguments.key)?.unlock(arguments.passphrase_file.as_deref())?.into_handle()?;
    let bank = client.get_bank();
    let read = client.read_state(Some(bank), false).await?;
    let action = match should_freeze {
        true => MotionAction::Freeze { bank },
        false => MotionAction::Unfreeze { bank, position: read.controls.freeze_position.unwrap_or_default() },
    };
    if read.proof.state.member_count <= MAX_CHECKED_MEMBER_COUNT {
        let members = client.get_members().await?;
        let record = members.iter().find(|record| record.member.bank == bank);
        let is_current =
            |member| action.list_approval_keys(member).any(|other| other == key.get_public_key());
        ensure!(
            record.is_some_and(|record| is_current(&record.member)),
            "{} is not the current {} key of {bank}",
            arguments.key.display(),
            if should_freeze { "governance or payment" } else { "governance" }
        );
    }
    let (position, freeze_position) = match read.controls.is_frozen() == should_freeze {
        true => (None, read.controls.freeze_position),
        false => {
            let motion = build_motion(client.get_genesis(), action, arguments.note, 0)?;
            let timeout = Duration::from_secs(arguments.client.call.timeout_s);
            submit_own_motion(&client, &read, motion, &key, timeout).await?
        }
    };
    let report = FreezeReport { bank, is_frozen: should_freeze, freeze_position, position };
    output.print_result(&report, || report.describe())
}

/// Returns the position of the motion, unless another one has had its effect first, and that of the freeze in force.
///
/// A node can withhold a motion, and reverse a later command with it. So it is valid only for `timeout`, unless
/// the voters confirm that it needs a later expiry.
async fn submit_own_motion(
    client: &Client,
    read: &VerifiedRead,
    motion: Motion,
    key: &KeyHandle,
    timeout: Duration,
) -> Result<(Option<u64>, Option<u64>)> {
    let (bank, should_freeze) = (client.get_bank(), !read.controls.is_frozen());
    let submit_motion = async |expires_at_ms| {
        let motion = Motion { expires_at_ms, ..motion.clone() };
        let approvals = vec![Approval { bank, signature: key.try_sign(&motion.compute_digest())? }];
        anyhow::Ok(client.submit_motion(&SignedMotion { motion, approvals }).await)
    };
    // Ledger time can be far ahead of this machine's clock.
    let mut expires_at_ms = read.ledger.time_ms + timeout.as_millis() as u64;
    let mut result = submit_motion(expires_at_ms).await?;
    let first_expiry_ms = expires_at_ms;
    for extension_ms in EXPIRY_EXTENSIONS_MS {
        if !result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::MotionExpired)) {
            break;
        }
        expires_at_ms = (first_expiry_ms + extension_ms).min(read.ledger.time_ms + MAX_MOTION_VALIDITY_MS);
        result = submit_motion(expires_at_ms).await?;
    }
    match result {
        Ok(receipt) => Ok((Some(receipt.position), should_freeze.then_some(receipt.position))),
        Err(error) if error.get_code() == Some(ErrorCode::InvalidMotion) => {
            let controls = client.read_state(Some(bank), false).await?.controls;
            ensure!(controls.is_frozen() == should_freeze, error);
            if should_freeze && expires_at_ms > first_expiry_ms + MAX_CLOCK_SKEW_MS {
                let expiry = format_time(expires_at_ms);
                eprintln!(
                    "warning: this command's motion can freeze {bank} again until ledger time is {expiry}"
                );
            }
            Ok((None, controls.freeze_position))
        }
        Err(error) => {
            let state = match tokio::time::timeout(timeout, wait_for_expiry(client, expires_at_ms)).await {
                Ok(()) => "has expired".into(),
                Err(_) => format!("can take effect until ledger time is {}", format_time(expires_at_ms)),
            };
            let advice = format!("The motion {state}. Run the command again.");
            match error {
                ClientError::Unknown { .. } => bail!(SubmitFailure::Unknown(format!("{error}\n{advice}"))),
                _ => Err(error).context(advice),
            }
        }
    }
}

async fn wait_for_expiry(client: &Client, expires_at_ms: u64) {
    while !client.get_status().await.is_ok_and(|status| status.ledger_time_ms > expires_at_ms) {
        tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
    }
}
