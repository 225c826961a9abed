//! `meridel motion`: each step can run on another machine, and approval needs no network.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use meridel_client::{Client, ClientConfig, ClientError, VerifiedRead, get_unix_ms};
use meridel_keystore::read_genesis;
use meridel_ledger::validate_motion;
use meridel_types::{
    Approval, BankId, Controls, DAY_MS, Decision, EntryBody, ErrorCode, Genesis, Halt, MOTION_VERSION,
    MemberStatus, Motion, MotionAction, Nonce, Receipt, SignedMotion, VotingKey,
};
use serde::Serialize;

use crate::{
    approval::{ApproveArguments, read_approvals, write_approval},
    connect::{CallArguments, ClientArguments, refresh_members},
    describe::{
        describe_action, describe_member, format_banks, format_money, format_name, format_time,
        summarize_entry,
    },
    failure::SubmitFailure,
    files::{OutputFile, create_json, read_json},
    motion_action::ActionArguments,
    output::{Output, print_note},
    receipt::{ReceiptSummary, write_receipt},
};

const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Subcommand)]
pub enum MotionCommand {
    /// Write a motion file (offline)
    Propose(ProposeArguments),
    /// Show what a motion does; with --config, also whether it has executed, which approvals count and what would follow
    Inspect(InspectArguments),
    /// Sign a motion with the bank's governance key (offline)
    Approve(ApproveArguments),
    /// Submit a motion with the approvals of a quorum, and verify its receipt
    Submit(SubmitArguments),
}

/// What every new motion needs beside its action.
#[derive(Args)]
pub struct MotionArguments {
    /// The genesis.json of the ledger
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// The reason, which the ledger records
    #[arg(long, default_value = "")]
    pub note: String,
    /// The days until the motion expires
    #[arg(long, value_name = "DAYS", default_value_t = 7, value_parser = clap::value_parser!(u64).range(1..=30))]
    pub valid_days: u64,
}

#[derive(Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    motion: MotionArguments,
    /// The motion file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
    #[command(subcommand)]
    action: ActionArguments,
}

#[derive(Args)]
pub struct InspectArguments {
    /// The motion file
    file: PathBuf,
    /// Approval files to count
    #[arg(conflicts_with = "genesis")]
    approvals: Vec<PathBuf>,
    /// The genesis.json of the ledger, to inspect offline
    #[arg(long, value_name = "FILE", required_unless_present = "config", conflicts_with = "config")]
    genesis: Option<PathBuf>,
    /// The bank's client.toml
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    call: CallArguments,
}

#[derive(Args)]
pub struct SubmitArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The motion file
    file: PathBuf,
    /// The approval files
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    /// Write the receipt to this file
    #[arg(long, value_name = "OUT")]
    receipt: Option<PathBuf>,
}

pub async fn run_command(command: MotionCommand, output: &Output) -> Result<()> {
    match command {
        MotionCommand::Propose(arguments) => propose_motion(arguments, output),
        MotionCommand::Inspect(arguments) => inspect_motion(arguments, output).await,
        MotionCommand::Approve(arguments) => approve_motion(&arguments, output),
        MotionCommand::Submit(arguments) => submit_motion(arguments, output).await,
    }
}

pub fn build_motion(
    genesis: &Genesis,
    action: MotionAction,
    note: String,
    validity_ms: u64,
) -> Result<Motion> {
    // A motion expires by ledger time.
    let start_ms = if let MotionAction::ResetTime { from_ms, .. } = action { from_ms } else { get_unix_ms() };
    let motion = Motion {
        version: MOTION_VERSION,
        chain_id: genesis.compute_chain_id(),
        nonce: Nonce::generate(),
        expires_at_ms: start_ms.saturating_add(validity_ms),
        note,
        action,
    };
    validate_motion(&motion, genesis.signature_scheme)?;
    Ok(motion)
}

pub fn read_motion(path: &Path, genesis: &Genesis) -> Result<Motion> {
    let motion: Motion = read_json(path, "motion")?;
    let expected = genesis.compute_chain_id();
    ensure!(
        motion.chain_id == expected,
        "{} is for chain {}, expected {expected}",
        path.display(),
        motion.chain_id
    );
    validate_motion(&motion, genesis.signature_scheme)
        .with_context(|| format!("{} is invalid", path.display()))?;
    Ok(motion)
}

pub fn describe_motion(genesis: &Genesis, motion: &Motion) -> String {
    format!(
        "motion: {}\nnote: {:?}\nexpires: {}\ndigest: {}",
        describe_action(genesis, &motion.action),
        motion.note,
        format_time(motion.expires_at_ms),
        motion.compute_digest()
    )
}

#[derive(Serialize)]
struct MotionReport<'a> {
    digest: meridel_types::Hash,
    motion: &'a Motion,
    #[serde(flatten)]
    tally: Option<Tally>,
    /// The motion's entry, if the ledger has recorded it.
    #[serde(skip_serializing_if = "Option::is_none")]
    executed: Option<ReceiptSummary<'a>>,
    warnings: Vec<String>,
}

impl<'a> MotionReport<'a> {
    fn new(motion: &'a Motion) -> Self {
        let warnings = (motion.expires_at_ms < get_unix_ms()).then(|| "the motion has expired".into());
        Self {
            digest: motion.compute_digest(),
            motion,
            tally: None,
            executed: None,
            warnings: warnings.into_iter().collect(),
        }
    }

    fn print(&self, genesis: &Genesis, output: &Output) -> Result<()> {
        output.print_result(self, || {
            let lines = self
                .tally
                .iter()
                .map(Tally::describe)
                .chain(self.warnings.iter().map(|text| format!("warning: {text}")));
            lines.fold(describe_motion(genesis, self.motion), |text, line| text + "\n" + &line)
        })
    }
}

fn propose_motion(arguments: ProposeArguments, output: &Output) -> Result<()> {
    let MotionArguments { genesis, note, valid_days } = arguments.motion;
    let genesis = read_genesis(&genesis)?;
    let action = arguments.action.build_action(&genesis)?;
    let motion = build_motion(&genesis, action, note, valid_days * DAY_MS)?;
    create_json(&arguments.output, &motion)?;
    MotionReport::new(&motion).print(&genesis, output)
}

fn approve_motion(arguments: &ApproveArguments, output: &Output) -> Result<()> {
    let genesis = read_genesis(&arguments.genesis)?;
    let motion = read_motion(&arguments.file, &genesis)?;
    ensure!(
        motion.expires_at_ms >= get_unix_ms(),
        "the motion expired at {}",
        format_time(motion.expires_at_ms)
    );
    write_approval(arguments, motion.compute_digest(), &describe_motion(&genesis, &motion), output)
}

/// The approvals, checked against the voters in force.
#[derive(Serialize)]
pub struct Tally {
    quorum: usize,
    /// The bank whose approval alone counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    sole_approver: Option<BankId>,
    approved: Vec<BankId>,
    /// Not voters, or not signed with the bank's current governance key.
    ignored: Vec<BankId>,
}

impl Tally {
    pub fn new(read: &VerifiedRead, motion: &Motion, approvals: &[Approval]) -> Self {
        let digest = motion.compute_digest();
        let sole_approver = motion.action.find_sole_approver();
        let quorum = sole_approver.map_or(read.membership.get_quorum(), |_| 1);
        let mut tally = Self { quorum, sole_approver, approved: Vec::new(), ignored: Vec::new() };
        for Approval { bank, signature } in approvals {
            let record = read.members.iter().find(|record| record.member.bank == *bank);
            let is_valid = record.is_some_and(|record| {
                sole_approver.map_or(record.status == MemberStatus::Voter, |approver| approver == *bank)
                    && motion
                        .action
                        .list_approval_keys(&record.member)
                        .any(|key| key.verify(&digest, signature))
            });
            if is_valid { &mut tally.approved } else { &mut tally.ignored }.push(*bank);
        }
        tally
    }

    pub fn has_quorum(&self) -> bool {
        self.approved.len() >= self.quorum
    }

    pub fn describe(&self) -> String {
        if let Some(bank) = self.sole_approver {
            let state = if self.has_quorum() { "is valid" } else { "is missing or invalid" };
            return format!("only the approval of {bank} counts, and it {state}");
        }
        let mut text = format!("{} valid approvals, and the quorum is {}", self.approved.len(), self.quorum);
        if !self.ignored.is_empty() {
            let banks = format_banks(self.ignored.iter().copied());
            text += &format!("; ignored, as not by a voter's current governance key: {banks}");
        }
        text
    }
}

/// The ledger does not check that a new voter has caught up, so its approvers must.
async fn check_candidate(client: &Client, read: &VerifiedRead, bank: BankId) -> Option<String> {
    if !read.members.iter().any(|record| record.member.bank == bank) {
        return Some(format!("{bank} is not registered, so its node cannot catch up before it is a voter"));
    }
    match client.with_entry_node(bank).with_timeout(CANDIDATE_TIMEOUT).get_node_status().await {
        Ok(status) if status.ledger_size >= read.ledger.size => {
            status.check_readiness().err().map(|error| format!("the node of {bank} is not ready: {error}"))
        }
        Ok(status) => {
            Some(format!("the node of {bank} has {} of {} entries", status.ledger_size, read.ledger.size))
        }
        Err(error) => Some(format!("the node of {bank} gave no status: {error}")),
    }
}

/// Returns the bank that must vote with another key than before once `action` executes, and that key.
fn find_next_voting_key(read: &VerifiedRead, action: &MotionAction) -> Option<(BankId, VotingKey)> {
    match action {
        MotionAction::Admit { member } => {
            let record = read.members.iter().find(|record| record.member.bank == member.bank)?;
            Some((member.bank, record.member.voting_key.key))
        }
        MotionAction::Readmit { bank, voting_key } => Some((*bank, voting_key.key)),
        MotionAction::ReplaceVotingKey { bank, voting_key } => {
            read.membership.find_index(*bank).map(|_| (*bank, voting_key.key))
        }
        MotionAction::DeclareKeyStolen { bank, replacement: Some(voting_key), .. } => {
            read.membership.find_index(*bank).map(|_| (*bank, voting_key.key))
        }
        _ => None,
    }
}

async fn check_next_voting_key(
    client: &Client,
    read: &VerifiedRead,
    action: &MotionAction,
) -> Option<String> {
    let (bank, key) = find_next_voting_key(read, action)?;
    match client.with_entry_node(bank).with_timeout(CANDIDATE_TIMEOUT).get_voting_keys().await {
        Ok(keys) => (!keys.contains(&key)).then(|| format!(
            "the node of {bank} cannot sign with the voting key {}, so after this motion the bank counts as a faulty voter until its node starts with that key",
            hex::encode(key.as_bytes())
        )),
        Err(error) => Some(format!("the node of {bank} did not list its voting keys: {error}")),
    }
}

/// The approvers of an admission see the member file, but a registered bank keeps its record.
fn compare_with_record(read: &VerifiedRead, action: &MotionAction) -> Option<String> {
    let MotionAction::Admit { member } = action else { return None };
    let record = read.members.iter().find(|record| record.member.bank == member.bank)?;
    (record.member != **member).then(|| format!(
        "the member file differs from the record in force, which stays: {}; the motion has no effect if the file has a new key or other aliases",
        describe_member(&record.member)
    ))
}

async fn find_warning(client: &Client, read: &VerifiedRead, action: &MotionAction) -> Option<String> {
    match action {
        MotionAction::Exclude { bank } if read.membership.find_index(*bank).is_none() => Some(format!("{bank} is not a voter")),
        MotionAction::Exclude { .. } if read.membership.get_exclusions_left() == 0 => {
            Some("this exclusion will be refused and HALT the ledger, because fewer than 3f + 1 voters would remain".into())
        }
        MotionAction::Admit { member } => check_candidate(client, read, member.bank).await,
        MotionAction::Readmit { bank, .. } => check_candidate(client, read, *bank).await,
        MotionAction::ResetTime { from_ms, .. } if *from_ms != read.ledger.time_ms => Some(format!(
            "this reset will have no effect, because ledger time is {} ms, not {from_ms}", read.ledger.time_ms
        )),
        MotionAction::DeclareKeyStolen { bank, key, replacement } => {
            let is_current = read.members.iter().any(|record| record.member.bank == *bank && record.member.voting_key.key == *key);
            (is_current != replacement.is_some()).then(|| {
                "this motion will have no effect: it needs a replacement exactly if the key is the current one".into()
            })
        }
        _ => None,
    }
}

/// Says what an exclusion or a lower limit leaves in place, and why a freeze or an unfreeze will be refused.
async fn find_account_warning(client: &Client, action: &MotionAction) -> Option<String> {
    let (MotionAction::Exclude { bank }
    | MotionAction::ChangeLimit { bank, .. }
    | MotionAction::Freeze { bank }
    | MotionAction::Unfreeze { bank, .. }) = *action
    else {
        return None;
    };
    let read = match client.read_state(Some(bank), false).await {
        Ok(read) => read,
        Err(error) => return Some(format!("the accounts of {bank} cannot be read: {error}")),
    };
    match *action {
        MotionAction::Exclude { .. } if !read.controls.is_suspended => Some(format!(
            "an exclusion takes only the vote: {bank} can still pay and be paid. For a default, pass the motion `suspend {bank}`"
        )),
        MotionAction::ChangeLimit { currency, credit_limit, .. } => {
            let balance = read.find_account(bank, currency).ok()?.balance;
            (i128::from(balance) < -i128::from(credit_limit)).then(|| format!(
                "the balance of {bank} is {}, which is below the new limit; that debt stays, and the account pays nothing until it is within the limit",
                format_money(client.get_genesis(), currency, balance)
            ))
        }
        MotionAction::Freeze { .. } if read.controls.is_frozen() => Some(format!("{bank} is already frozen")),
        MotionAction::Unfreeze { position, .. } if read.controls.freeze_position != Some(position) => {
            Some(format!("{bank} has no freeze from position {position} in force"))
        }
        _ => None,
    }
}

/// A node answers a retry with the original receipt before it counts the approvals. Without any, nothing can be ordered.
async fn find_motion_receipt(client: &Client, motion: &Motion) -> Result<Option<Receipt>, ClientError> {
    match client.submit_motion(&SignedMotion { motion: motion.clone(), approvals: Vec::new() }).await {
        Ok(receipt) => Ok(Some(receipt)),
        Err(ClientError::Refused { error, .. })
            if matches!(
                error.code,
                ErrorCode::InsufficientApprovals | ErrorCode::MotionExpired | ErrorCode::InvalidMotion
            ) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

async fn inspect_motion(arguments: InspectArguments, output: &Output) -> Result<()> {
    let Some(config_path) = &arguments.config else {
        let genesis = read_genesis(&arguments.genesis.unwrap_or_default())?;
        return MotionReport::new(&read_motion(&arguments.file, &genesis)?).print(&genesis, output);
    };
    let client = arguments
        .call
        .open_client(&ClientConfig { payment_key: None, ..ClientConfig::read(config_path)? })?;
    let motion = read_motion(&arguments.file, client.get_genesis())?;
    let approvals = read_approvals(&arguments.approvals, motion.compute_digest())?;
    let read = client.read_state(None, true).await?;
    let mut report =
        MotionReport { tally: Some(Tally::new(&read, &motion, &approvals)), ..MotionReport::new(&motion) };
    match find_motion_receipt(&client, &motion).await {
        // The tally and the warnings would concern a second execution, which cannot happen.
        Ok(Some(receipt)) => {
            (report.executed, report.warnings) = (Some(ReceiptSummary::new(&receipt)), Vec::new());
            let genesis = client.get_genesis();
            return output.print_result(&report, || {
                format!(
                    "{}\nthe motion has executed, and cannot execute again: {}",
                    describe_motion(genesis, &motion),
                    summarize_entry(genesis, receipt.position, &receipt.entry)
                )
            });
        }
        Ok(None) => {}
        Err(error) => report.warnings.push(format!("it is unknown whether the motion has executed: {error}")),
    }
    report.warnings.extend(find_warning(&client, &read, &motion.action).await);
    report.warnings.extend(find_account_warning(&client, &motion.action).await);
    report.warnings.extend(check_next_voting_key(&client, &read, &motion.action).await);
    report.warnings.extend(compare_with_record(&read, &motion.action));
    report.print(client.get_genesis(), output)
}

async fn submit_motion(arguments: SubmitArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let receipt_file = arguments.receipt.as_deref().map(OutputFile::open).transpose()?;
    let motion = read_motion(&arguments.file, client.get_genesis())?;
    let approvals = read_approvals(&arguments.approvals, motion.compute_digest())?;
    // The tally is not checked first: a motion that has executed may have changed it.
    let signed = SignedMotion { motion, approvals };
    report_decision(&client, client.submit_motion(&signed).await, receipt_file, output).await?;
    let action = &signed.motion.action;
    check_controls(&client, action).await?;
    if action.find_sole_approver().is_none()
        && let Some(warning) = find_account_warning(&client.with_timeout(CANDIDATE_TIMEOUT), action).await
    {
        print_note(&format!("warning: {warning}"));
    }
    Ok(())
}

/// The retry of a motion gets its old receipt, which does not show that a later motion has reversed it.
async fn check_controls(client: &Client, action: &MotionAction) -> Result<()> {
    let (bank, state, expected, has_state): (_, _, _, fn(&Controls) -> bool) = match *action {
        MotionAction::Freeze { bank } => (bank, "frozen", true, Controls::is_frozen),
        MotionAction::Unfreeze { bank, .. } => (bank, "frozen", false, Controls::is_frozen),
        MotionAction::Suspend { bank } => (bank, "suspended", true, |controls| controls.is_suspended),
        MotionAction::Reinstate { bank } => (bank, "suspended", false, |controls| controls.is_suspended),
        _ => return Ok(()),
    };
    let read = client.read_state(Some(bank), false).await.map_err(|error| {
        SubmitFailure::Unknown(format!(
            "the motion has executed, but it is unknown whether {bank} is {state} now: {error}\n\
             Submit the same files again."
        ))
    })?;
    ensure!(
        has_state(&read.controls) == expected,
        "{bank} is {}{state} now: a later motion has reversed this one, which cannot execute again; propose a new one",
        if expected { "not " } else { "" }
    );
    Ok(())
}

pub fn explain_unknown_result(result: Result<Receipt, ClientError>) -> Result<Receipt> {
    match result {
        Err(error @ ClientError::Unknown { .. }) => {
            bail!(SubmitFailure::Unknown(format!(
                "{error}\nSubmit the same files again: they take effect at most once."
            )))
        }
        result => Ok(result?),
    }
}

/// Reports the submission of a motion or a proof. It fails if the ledger rejected the motion.
pub async fn report_decision(
    client: &Client,
    result: Result<Receipt, ClientError>,
    receipt_file: Option<OutputFile>,
    output: &Output,
) -> Result<()> {
    let receipt = explain_unknown_result(result)?;
    output.print_result(&ReceiptSummary::new(&receipt), || {
        summarize_entry(client.get_genesis(), receipt.position, &receipt.entry)
    })?;
    write_receipt(client, receipt_file, &receipt, false, output).await?;
    refresh_members(client).await;
    let (EntryBody::Motion { decision, .. } | EntryBody::Proof { decision, .. }) = &receipt.entry.body else {
        return Ok(());
    };
    match decision {
        Decision::Applied { .. } => {}
        Decision::Refused(_) => {
            print_note(&format!("this refusal HALTED the ledger; next step: {}", Halt::NEXT_STEP))
        }
        Decision::Rejected(rejection) => bail!("the motion had no effect: {}", format_name(rejection)),
    }
    Ok(())
}
