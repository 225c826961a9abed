//! `meridel freeze` and `unfreeze`: a bank's own motion, proposed, approved and submitted in one step.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;
use meridel_client::{Client, ClientError, VerifiedRead};
use meridel_keystore::StoredKey;
use meridel_types::{
    Approval, BankId, DEFAULT_VALIDITY_MS, ErrorCode, KeyHandle, Motion, MotionAction, SignedMotion,
};
use serde::Serialize;

use crate::{connect::ClientArguments, failure::SubmitFailure, motion::build_motion, output::Output};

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
    let read = client.read_state(Some(bank), true).await?;
    let action = match should_freeze {
        true => MotionAction::Freeze { bank },
        false => MotionAction::Unfreeze { bank, position: read.controls.freeze_position.unwrap_or_default() },
    };
    let record = read.members.iter().find(|record| record.member.bank == bank);
    ensure!(
        record.is_some_and(|record| action
            .list_approval_keys(&record.member)
            .any(|other| other == key.get_public_key())),
        "{} is not the current {} key of {bank}",
        arguments.key.display(),
        if should_freeze { "governance or payment" } else { "governance" }
    );
    let (position, freeze_position) = match read.controls.is_frozen() == should_freeze {
        true => (None, read.controls.freeze_position),
        false => submit_own_motion(&client, &read, action, arguments.note, &key).await?,
    };
    let report = FreezeReport { bank, is_frozen: should_freeze, freeze_position, position };
    output.print_result(&report, || report.describe())
}

/// Returns the position of the motion, unless another one has had its effect first, and that of the freeze in force.
async fn submit_own_motion(
    client: &Client,
    read: &VerifiedRead,
    action: MotionAction,
    note: String,
    key: &KeyHandle,
) -> Result<(Option<u64>, Option<u64>)> {
    let (bank, should_freeze) = (client.get_bank(), !read.controls.is_frozen());
    // Ledger time can be far ahead of this machine's clock.
    let motion = Motion {
        expires_at_ms: read.ledger.time_ms + DEFAULT_VALIDITY_MS,
        ..build_motion(client.get_genesis(), action, note, 0)?
    };
    let approvals = vec![Approval { bank, signature: key.try_sign(&motion.compute_digest())? }];
    match client.submit_motion(&SignedMotion { motion, approvals }).await {
        Ok(receipt) => Ok((Some(receipt.position), should_freeze.then_some(receipt.position))),
        Err(error @ ClientError::Unknown { .. }) => {
            bail!(SubmitFailure::Unknown(format!("{error}\nRun the command again.")))
        }
        Err(error) if error.get_code() == Some(ErrorCode::InvalidMotion) => {
            let controls = client.read_state(Some(bank), false).await?.controls;
            ensure!(controls.is_frozen() == should_freeze, error);
            Ok((None, controls.freeze_position))
        }
        Err(error) => Err(error.into()),
    }
}
