//! Approval files: one bank's governance signature on a motion or a recovery order.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use clap::Args;
use meridel_keystore::StoredKey;
use meridel_types::{Approval, BankId, Hash, KeyRole, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    files::{check_version, create_json, read_json},
    output::Output,
};

const APPROVAL_FILE_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    version: u8,
    digest: Hash,
    approval: Approval,
    /// Lets a damaged file be recognised without the member list. The ledger uses its own record.
    governance_key: PublicKey,
}

#[derive(Args)]
pub struct ApproveArguments {
    /// The file to approve
    pub file: PathBuf,
    /// The genesis.json of the ledger
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// The bank's governance.key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A private file with the key's passphrase, if it has one [default: ask on the terminal]
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// The approval file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
}

/// Signs `digest`, and prints the `description` of what was signed.
pub fn write_approval(
    arguments: &ApproveArguments,
    digest: Hash,
    description: &str,
    output: &Output,
) -> Result<()> {
    let key_file = StoredKey::read_with_role(&arguments.key, KeyRole::Governance)?;
    let (bank, key) = (key_file.bank, key_file.unlock(arguments.passphrase_file.as_deref())?.into_handle()?);
    let approval = Approval { bank, signature: key.try_sign(&digest)? };
    let file = ApprovalFile {
        version: APPROVAL_FILE_VERSION,
        digest,
        approval,
        governance_key: key.get_public_key(),
    };
    create_json(&arguments.output, &file)?;
    output.print_result(&file, || {
        format!("{description}\napproved by {}: {}", approval.bank, arguments.output.display())
    })
}

fn read_approval(path: &Path, digest: Hash) -> Result<Approval> {
    let file: ApprovalFile = read_json(path, "approval")?;
    check_version(path, file.version, APPROVAL_FILE_VERSION)?;
    ensure!(file.digest == digest, "{} approves digest {}, expected {digest}", path.display(), file.digest);
    ensure!(
        file.governance_key.verify(&digest, &file.approval.signature),
        "{} has an invalid signature",
        path.display()
    );
    Ok(file.approval)
}

/// Returns the approvals in ascending bank order. A repeated approval counts once.
pub fn read_approvals(paths: &[PathBuf], digest: Hash) -> Result<Vec<Approval>> {
    let mut approvals = BTreeMap::<BankId, (Approval, &Path)>::new();
    for path in paths {
        let approval = read_approval(path, digest)?;
        let (first, first_path) = *approvals.entry(approval.bank).or_insert((approval, path));
        let (bank, first_path) = (approval.bank, first_path.display());
        ensure!(
            first == approval,
            "{first_path} and {} both name {bank}, with different keys",
            path.display()
        );
    }
    Ok(approvals.into_values().map(|(approval, _)| approval).collect())
}
