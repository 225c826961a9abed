//! `meridel balance`, `status`, `members` and `node-status`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use meridel_client::{LedgerStatus, MemberList};
use meridel_types::{
    BankId, Currency, Halt, MemberRecord, MemberStatus,
    api::{MemberState, NodeStatus},
};
use serde::Serialize;
use serde_json::json;

use crate::{
    connect::{ClientArguments, locate_nodes, parse_currency, refresh_members},
    describe::{describe_halt, describe_member, describe_status, format_banks, format_money, format_name},
    doctor::{measure_clock_offset_ms, probe_nodes, set_clock_offsets},
    output::{Output, print_note},
};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MEMBER_PROOF_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct BalanceArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The currency code, such as EUR
    #[arg(long, value_name = "CODE", value_parser = parse_currency)]
    currency: Currency,
    /// The owner of the account [default: the own bank]
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize)]
    bank: Option<BankId>,
}

pub async fn show_balance(arguments: BalanceArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let balance = client.get_balance(arguments.bank.unwrap_or(client.get_bank()), arguments.currency).await?;
    output.print_result(&balance, || {
        let amount = format_money(client.get_genesis(), balance.currency, balance.balance);
        let limit = format_money(client.get_genesis(), balance.currency, balance.credit_limit);
        let freeze = balance
            .freeze_position
            .map_or(String::new(), |position| format!("; FROZEN since position {position}"));
        let suspension = if balance.is_suspended { "; SUSPENDED" } else { "" };
        format!(
            "{}: {amount} (credit limit {limit}, ledger size {}){freeze}{suspension}",
            balance.bank, balance.ledger_size
        )
    })?;
    refresh_members(&client).await;
    Ok(())
}

pub async fn show_status(arguments: ClientArguments, output: &Output) -> Result<()> {
    #[derive(Serialize)]
    struct Report<'a> {
        #[serde(flatten)]
        status: &'a LedgerStatus,
        next_step: Option<&'static str>,
    }

    let client = arguments.open_client()?;
    let status = client.get_status().await?;
    let report = Report { status: &status, next_step: status.halted.then_some(Halt::NEXT_STEP) };
    output.print_result(&report, || describe_status(&status))?;
    refresh_members(&client).await;
    Ok(())
}

#[derive(Args)]
pub struct MembersArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Print the node.toml sections with which a new, restored or emptied node accepts only the members' current transport keys
    #[arg(long)]
    bootstrap: bool,
}

/// Returns the `[network.peers]` sections that pin the members' addresses and keys until `epoch`. A member
/// without a vote can have replaced its key too, and can be a voter in the epoch of an old disk.
fn format_bootstrap_sections(members: &[MemberRecord], epoch: u64) -> String {
    let format_section = |MemberRecord { member, .. }: &MemberRecord| {
        format!(
            "[network.peers.{}]\naddress = {}\nbootstrap = {{ transport_key = \"{}\", epoch = {epoch} }}\n",
            member.bank,
            json!(member.addresses.peer),
            member.transport_key.key
        )
    };
    members
        .iter()
        .filter(|record| record.member.has_node())
        .map(format_section)
        .collect::<Vec<_>>()
        .join("\n")
}

pub async fn show_members(arguments: MembersArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    let MemberList { epoch, members } = match client.read_state(None, true).await {
        Ok(read) => MemberList { epoch: read.membership.get_epoch(), members: read.members },
        Err(error) if arguments.bootstrap => {
            let Some(list) = client.with_timeout(MEMBER_PROOF_TIMEOUT).fetch_confirmed_members().await else {
                return Err(anyhow::Error::new(error).context(
                    "no node confirms the stored members; start one with an intact disk, or copy members.bin from another bank's state directory",
                ));
            };
            print_note(&format!(
                "warning: {error}; these are the verified members of epoch {}, which may not be the newest",
                list.epoch
            ));
            MemberList::clone(&list)
        }
        Err(error) => return Err(error.into()),
    };
    let describe_record = |MemberRecord { member, status }: &MemberRecord| match status {
        MemberStatus::Excluded { position } => {
            format!("excluded at position {position}: {}", describe_member(member))
        }
        status => format!("{}: {}", format_name(status), describe_member(member)),
    };
    output.print_result(&json!({ "epoch": epoch, "members": members }), || {
        if arguments.bootstrap {
            return format_bootstrap_sections(&members, epoch);
        }
        members.iter().map(describe_record).collect::<Vec<_>>().join("\n")
    })
}

#[derive(Args)]
pub struct NodeStatusArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Wait until the node votes, or observes because it is no voter, and holds the whole history
    #[arg(long)]
    wait: bool,
}

pub async fn show_node_status(arguments: NodeStatusArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_node_client().await?;
    let timeout_s = arguments.client.call.timeout_s;
    let deadline = Instant::now() + Duration::from_secs(timeout_s);
    let mut status = loop {
        let state = match client.get_node_status().await {
            Ok(status) => match status.check_readiness() {
                Err(error) if arguments.wait => error.message,
                _ => break status,
            },
            Err(error) if arguments.wait => {
                locate_nodes(&client).await;
                error.to_string()
            }
            Err(error) => return Err(error.into()),
        };
        if Instant::now() >= deadline {
            bail!("the node is not ready after {timeout_s} s: {state}");
        }
        tokio::time::sleep(READY_POLL_INTERVAL).await;
    };
    if !arguments.wait
        && status.list_unavailable_voters().iter().any(|(_, state)| *state == MemberState::Lagging)
    {
        // A wrong clock shows as `Lagging`, and the status has no peer's clock.
        let probes = probe_nodes(&client, |status| measure_clock_offset_ms(&status)).await;
        set_clock_offsets(
            &mut status,
            probes.into_iter().filter_map(|(bank, probe)| Some((bank, probe.ok()?))),
        );
    }
    output.print_result(&status, || describe_node_status(&status))
}

fn describe_node_status(status: &NodeStatus) -> String {
    let NodeStatus { bank, epoch, view, leader, ledger_size, .. } = status;
    let disconnected = status.peers.iter().filter(|peer| !peer.is_connected).map(|peer| peer.bank);
    let mut text = format!(
        "node {bank} (unverified): {}\nepoch {epoch}, view {view}, leader {leader}, ledger size {ledger_size}\n\
         disconnected peers: {}",
        format_name(status.phase),
        format_banks(disconnected)
    );
    text += &format!("\n{}", status.describe_available_voters());
    if let Some(problem) = status.find_quorum_problem() {
        text += &format!("\n{}; next step: {}", problem.title, problem.next_step);
    }
    if let Some(stall) = status.find_stall() {
        text += &format!("\nSTALLED: {}", stall.reason);
    }
    text += &format!("\nvoters that report the whole history: {}", status.full_copy_count);
    if status.missing_entry_count > 0 {
        text += &format!("\nmissing entries, which the node is fetching: {}", status.missing_entry_count);
    }
    if status.state == MemberState::HsmUnavailable {
        text += "\nthe node does not vote, because its HSM is unavailable; its log has the reason";
    }
    if let Some(id) = status.data_loss_id {
        text += &format!("\nthe node has lost data (mark {id}) and counts as faulty until it has recovered");
    }
    status.halt.iter().fold(text, |text, halt| text + "\n" + &describe_halt(halt))
}
