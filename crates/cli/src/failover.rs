//! `meridel failover`: moves a bank's vote to a standby that has its own voting and transport keys.
//!
//! No key is ever at both sites, so the old node cannot sign a conflicting statement, even if it keeps running.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use meridel_client::{Client, ClientError, VerifiedRead, get_unix_ms};
use meridel_keystore::read_genesis;
use meridel_types::{
    BankId, DAY_MS, Decision, EntryBody, Genesis, Hash, KeyRole, Member, MemberStatus, Motion, MotionAction,
    SignedMotion,
    api::{MemberState, NodeStatus, STARTED_SYNC_COUNTER, SYNC_COUNTER},
};
use serde::Deserialize;
use serde_json::json;

use crate::{
    approval::read_approvals,
    connect::{ClientArguments, refresh_members},
    describe::{format_name, format_time, summarize_entry},
    doctor::{collect_node_statuses, find_agreeing_clocks},
    failure::SubmitFailure,
    files::{create_json, read_json},
    key_history::{UsedKeys, list_action_keys},
    keys::AddressArguments,
    motion::{MotionArguments, Tally, build_motion, describe_motion, explain_unknown_result, read_motion},
    motion_action::ActionArguments,
    output::Output,
};

/// In the order of submission. The ledger is most likely to reject the first, which then changes nothing.
const MOTION_FILE_NAMES: [&str; 3] = ["voting.json", "transport.json", "addresses.json"];

/// How often a check is made if a change of the epoch outdates it.
const MAX_CHECK_COUNT: usize = 5;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum FailoverCommand {
    /// Write the three motions that replace a bank's voting key, transport key and addresses (offline)
    Propose(ProposeArguments),
    /// Check that all three motions can pass, and submit them in order. It can be repeated
    Submit(SubmitArguments),
}

#[derive(Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    motion: MotionArguments,
    /// The directory to create for the motion files
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The standby's public voting key, from `meridel keys rotate`
    #[arg(long, value_name = "FILE")]
    voting_key: PathBuf,
    /// The standby's public transport key, from `meridel keys rotate`
    #[arg(long, value_name = "FILE")]
    transport_key: PathBuf,
    #[command(flatten)]
    addresses: AddressArguments,
}

#[derive(Args)]
pub struct SubmitArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The output directory of `meridel failover propose`
    directory: PathBuf,
    /// The approval files of all three motions, in any order
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    /// Run the checks, and submit nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Go on although fewer than a quorum of the other voters report that they can vote
    #[arg(long)]
    force: bool,
}

pub async fn run_command(command: FailoverCommand, output: &Output) -> Result<()> {
    match command {
        FailoverCommand::Propose(arguments) => propose_failover(arguments, output),
        FailoverCommand::Submit(arguments) => submit_failover(arguments, output).await,
    }
}

/// Returns the bank, if `actions` are the steps of one bank's failover.
fn find_bank(actions: &[&MotionAction]) -> Result<BankId> {
    match actions {
        [
            MotionAction::ReplaceVotingKey { bank, .. },
            MotionAction::ReplaceKey { bank: transport_bank, role: KeyRole::Transport, .. },
            MotionAction::ChangeAddresses { bank: address_bank, addresses },
        ] if bank == transport_bank && bank == address_bank => {
            // The ledger would reject the third motion of a voter, after the first two have taken its vote.
            ensure!(addresses.has_node(), "a failover needs the standby's --host, not --no-node");
            Ok(*bank)
        }
        _ => bail!("a failover needs a voting key, a transport key and addresses, all of one bank"),
    }
}

fn propose_failover(arguments: ProposeArguments, output: &Output) -> Result<()> {
    let MotionArguments { genesis, note, valid_days } = arguments.motion;
    let (genesis, directory) = (read_genesis(&genesis)?, arguments.output_directory);
    let read_key = |public_key_file| ActionArguments::ReplaceKey { public_key_file }.build_action(&genesis);
    let (voting, transport) = (read_key(arguments.voting_key)?, read_key(arguments.transport_key)?);
    let MotionAction::ReplaceVotingKey { bank, .. } = voting else {
        bail!("--voting-key holds no voting key")
    };
    let actions = [
        voting,
        transport,
        MotionAction::ChangeAddresses { bank, addresses: arguments.addresses.build_addresses()? },
    ];
    find_bank(&actions.each_ref())?;
    let motions = actions.map(|action| build_motion(&genesis, action, note.clone(), valid_days * DAY_MS));
    let motions = motions.into_iter().collect::<Result<Vec<_>>>()?;
    fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let mut descriptions = Vec::new();
    for (name, motion) in MOTION_FILE_NAMES.iter().zip(&motions) {
        create_json(&directory.join(name), motion)?;
        descriptions.push(format!(
            "{}\n{}",
            directory.join(name).display(),
            describe_motion(&genesis, motion)
        ));
    }
    let digests: Vec<_> = motions.iter().map(Motion::compute_digest).collect();
    output.print_result(&json!({ "bank": bank, "digests": digests }), || descriptions.join("\n\n"))
}

/// Reads the motions, and gives each approval to the one that it names.
fn read_signed_motions(
    directory: &Path,
    approval_paths: &[PathBuf],
    genesis: &Genesis,
) -> Result<Vec<SignedMotion>> {
    #[derive(Deserialize)]
    struct ApprovalHeader {
        digest: Hash,
    }

    let motions = MOTION_FILE_NAMES.map(|name| read_motion(&directory.join(name), genesis));
    let mut steps =
        motions.into_iter().map(|motion| Ok((motion?, Vec::new()))).collect::<Result<Vec<_>>>()?;
    for path in approval_paths {
        let ApprovalHeader { digest } = read_json(path, "approval")?;
        let (_, paths) = (steps.iter_mut().find(|(motion, _)| motion.compute_digest() == digest))
            .with_context(|| format!("{} approves no motion in {}", path.display(), directory.display()))?;
        paths.push(path.clone());
    }
    let sign_motion = |(motion, paths): (Motion, Vec<_>)| {
        Ok(SignedMotion { approvals: read_approvals(&paths, motion.compute_digest())?, motion })
    };
    steps.into_iter().map(sign_motion).collect()
}

fn is_in_force(action: &MotionAction, member: &Member) -> bool {
    match action {
        MotionAction::ReplaceVotingKey { voting_key, .. } => *voting_key == member.voting_key,
        MotionAction::ReplaceKey { key, .. } => *key == member.transport_key,
        MotionAction::ChangeAddresses { addresses, .. } => *addresses == member.addresses,
        _ => false,
    }
}

/// Returns the motions that are not in force yet, if each of them can pass. A failover that stops
/// after its first motion would leave the bank without a vote at either site.
fn list_pending_motions<'a>(
    read: &VerifiedRead,
    bank: BankId,
    motions: &'a [SignedMotion],
) -> Result<Vec<&'a SignedMotion>> {
    let record = read.members.iter().find(|record| record.member.bank == bank);
    let record = record.with_context(|| format!("{bank} is no member"))?;
    let is_pending = |signed: &SignedMotion| !is_in_force(&signed.motion.action, &record.member);
    ensure!(
        !matches!(record.status, MemberStatus::Excluded { .. }) || !is_pending(&motions[0]),
        "{bank} is no voter; pass transport.json and addresses.json with `meridel motion submit`, and \
         then `readmit` with the standby's voting key"
    );
    ensure!(
        read.halt.iter().flat_map(|halt| &halt.refusals).all(|refusal| refusal.bank != bank)
            || !is_pending(&motions[0]),
        "the exclusion of {bank} is refused and halts the ledger; withdraw it first, or pass transport.json and \
         addresses.json with `meridel motion submit`, and then `readmit` with the standby's voting key"
    );
    for (name, signed) in MOTION_FILE_NAMES.iter().zip(motions).filter(|(_, signed)| is_pending(signed)) {
        let (tally, expiry_ms) =
            (Tally::new(read, &signed.motion, &signed.approvals), signed.motion.expires_at_ms);
        ensure!(tally.has_quorum(), "{name} has {}", tally.describe());
        ensure!(
            expiry_ms > get_unix_ms().max(read.ledger.time_ms),
            "{name} expired at {}",
            format_time(expiry_ms)
        );
    }
    Ok(motions.iter().filter(|signed| is_pending(signed)).collect())
}

/// Returns the unverified statuses of the voters that answer.
async fn collect_voter_statuses(client: &Client, read: &VerifiedRead) -> Vec<NodeStatus> {
    let statuses = collect_node_statuses(client).await.into_iter().flat_map(|(_, status)| status);
    statuses.filter(|status| read.membership.find_index(status.bank).is_some()).collect()
}

/// Counts the voters that can form a quorum without `bank`. A node reports `voting` also while it is
/// cut off, has a wrong clock, or does not know yet that a failover has taken its vote.
fn count_other_voters(statuses: &[NodeStatus], read: &VerifiedRead, bank: BankId) -> usize {
    let mut voting = Vec::from_iter(statuses.iter().filter(|status| {
        status.bank != bank
            && status.state == MemberState::Voting
            && status.peers.iter().any(|peer| peer.is_connected)
            && status.epoch >= read.membership.get_epoch()
    }));
    let agreeing = find_agreeing_clocks(voting.iter().map(|status| status.clock_ms.into()));
    voting.retain(|status| agreeing.contains(&status.clock_ms.into()));
    let is_voting = |bank| voting.iter().any(|status| status.bank == bank);
    let reaches_others = |status: &&&NodeStatus| {
        let peer_count = status
            .peers
            .iter()
            .filter(|peer| peer.state == MemberState::Voting && is_voting(peer.bank))
            .count();
        peer_count + 1 >= read.membership.get_quorum().min(voting.len())
    };
    voting.iter().filter(reaches_others).count()
}

/// Keeps the `current` voters that have completed the syncs which they had started in `first`. On an idle
/// ledger the check's own read is the first sync that meets a hung disk, and the node reports that only later.
fn select_synced_voters(first: &[NodeStatus], mut current: Vec<NodeStatus>) -> Vec<NodeStatus> {
    current.retain(|status| {
        let earlier = first.iter().find(|earlier| earlier.bank == status.bank).unwrap_or(status);
        // A restart resets the counters.
        status.counters.get(SYNC_COUNTER)
            >= earlier.counters.get(STARTED_SYNC_COUNTER).min(status.counters.get(STARTED_SYNC_COUNTER))
    });
    current
}

/// A motion that was rejected is spent too. The statuses only name the positions, whose receipts are verified.
async fn check_unspent(
    client: &Client,
    read: &VerifiedRead,
    statuses: &[NodeStatus],
    pending: &[(&str, &SignedMotion)],
) -> Result<()> {
    let mut reporters = BTreeMap::<u64, BTreeSet<BankId>>::new();
    for status in statuses {
        for &position in &status.decision_positions {
            reporters.entry(position).or_default().insert(status.bank);
        }
    }
    reporters.retain(|_, banks| banks.len() > read.membership.get_fault_bound().into());
    for position in reporters.into_keys() {
        if let EntryBody::Motion { motion, decision: Decision::Rejected(rejection) } =
            client.get_receipt(position).await?.entry.body
            && let Some((name, _)) = pending
                .iter()
                .find(|(_, signed)| signed.motion.compute_digest() == motion.motion.compute_digest())
        {
            bail!(
                "{name} executed at position {position} without effect ({}); propose the failover again",
                format_name(rejection)
            );
        }
    }
    Ok(())
}

/// From the first motion until the standby has caught up, the ledger must commit without `bank`.
async fn check_other_voters(
    client: &Client,
    read: &VerifiedRead,
    statuses: &[NodeStatus],
    bank: BankId,
) -> Result<()> {
    let count_voters =
        |current: Vec<NodeStatus>| count_other_voters(&select_synced_voters(statuses, current), read, bank);
    let (quorum, mut voting_count) = (read.membership.get_quorum(), count_voters(statuses.to_vec()));
    // A report can be older than a change of the epoch, a reconnection or the end of a sync.
    for delay in [CHECK_INTERVAL / 4, CHECK_INTERVAL, 4 * CHECK_INTERVAL] {
        if voting_count < quorum {
            tokio::time::sleep(delay).await;
            voting_count = count_voters(collect_voter_statuses(client, read).await);
        }
    }
    ensure!(
        voting_count >= quorum,
        "{voting_count} other voters report that they can vote, and the quorum is {quorum}; without {bank}, the \
         ledger would stop after the first motion. A voter that is cut off, or has a wrong clock or a hung disk, does not count. \
         Restore them, or pass --force if their reports are wrong"
    );
    Ok(())
}

/// Returns the motions to submit. Without `force`, the first is limited to the epoch of the check, so that
/// no other bank's failover can take a vote between the two.
async fn check_failover(
    client: &Client,
    bank: BankId,
    motions: &[SignedMotion],
    force: bool,
) -> Result<Vec<SignedMotion>> {
    let read = client.read_state(None, true).await?;
    let pending = list_pending_motions(&read, bank, motions)?;
    if pending.is_empty() {
        return Ok(Vec::new());
    }
    let used_keys = UsedKeys::fetch(client, &read).await?;
    let named = Vec::from_iter(
        MOTION_FILE_NAMES.into_iter().zip(motions).filter(|(_, signed)| pending.contains(signed)),
    );
    for (name, signed) in &named {
        for key in list_action_keys(&signed.motion.action) {
            used_keys
                .require_unused(&format!("the key in {name}"), key)
                .context("these motions executed earlier, or the standby has a retired key")?;
        }
    }
    let statuses = collect_voter_statuses(client, &read).await;
    check_unspent(client, &read, &statuses, &named).await?;
    if force {
        return Ok(pending.into_iter().cloned().collect());
    }
    check_other_voters(client, &read, &statuses, bank).await?;
    Ok(pending.into_iter().map(|signed| signed.clone().limit_to_epoch(read.membership.get_epoch())).collect())
}

async fn submit_failover(arguments: SubmitArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let motions = read_signed_motions(&arguments.directory, &arguments.approvals, client.get_genesis())?;
    let bank = find_bank(&motions.iter().map(|signed| &signed.motion.action).collect::<Vec<_>>())?;
    let (mut positions, mut check_count) = (Vec::new(), 0);
    'check: loop {
        check_count += 1;
        let pending = check_failover(&client, bank, &motions, arguments.force).await?;
        if arguments.dry_run {
            let report = json!({ "bank": bank, "pending_count": pending.len() });
            return output
                .print_result(&report, || format!("{} motions are pending, and can pass", pending.len()));
        }
        for signed in pending {
            let result = client.submit_motion(&signed).await;
            let is_limited = matches!(signed.motion.action, MotionAction::ReplaceVotingKeyInEpoch { .. });
            if is_limited
                && matches!(result, Err(ClientError::Refused { .. }))
                && check_count < MAX_CHECK_COUNT
            {
                tokio::time::sleep(CHECK_INTERVAL).await;
                continue 'check;
            }
            let receipt = explain_unknown_result(result)?;
            output.print_progress(&summarize_entry(
                client.get_genesis(),
                receipt.position,
                &receipt.entry,
            ))?;
            if let EntryBody::Motion { decision: Decision::Rejected(rejection), .. } = &receipt.entry.body {
                bail!("the failover stopped, because a motion had no effect: {}", format_name(rejection));
            }
            positions.push(receipt.position);
        }
        break;
    }
    // The motions of an earlier failover return their old receipts, and change nothing.
    let read = client.read_state(None, true).await.map_err(|error| {
        SubmitFailure::Unknown(format!(
            "the motions have executed, but it is unknown whether they are in force now: {error}\n\
             Submit the same files again."
        ))
    });
    let members = read?.members;
    let is_current = |member| motions.iter().all(|signed| is_in_force(&signed.motion.action, member));
    ensure!(
        members.iter().any(|record| record.member.bank == bank && is_current(&record.member)),
        "these motions executed earlier, and later ones have replaced them; propose a failover with new keys"
    );
    refresh_members(&client).await;
    output.print_result(&json!({ "bank": bank, "positions": positions }), || {
        format!("the standby's keys and addresses are in force for {bank}; check its node with `meridel node-status --wait`")
    })
}
