//! `meridel recovery`: the order that lets voters with lost disks vote again. See docs/runbooks.md.

use std::{
    cmp::Reverse,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use meridel_client::Client;
use meridel_keystore::read_genesis;
use meridel_types::{
    BankId, EpochChain, EpochLink, Genesis, Membership, Nonce, RecoveryOrder, SignedRecoveryOrder,
    api::NodeStatus,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    approval::{ApproveArguments, read_approvals, write_approval},
    connect::ClientArguments,
    describe::{format_banks, format_name},
    doctor::collect_node_statuses,
    failure::convert_node_error,
    files::{check_version, create_json, read_json},
    output::{Output, print_note},
};

const ORDER_FILE_VERSION: u8 = 1;
const EPOCH_FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// Names a voter that an earlier order has cleared. It matches no mark, and counts against the bound.
const CLEARED_MARK: Nonce = Nonce([0; 16]);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderFile {
    version: u8,
    order: RecoveryOrder,
    /// Lead to the order's epoch, so that an approver can verify the voter count offline.
    epoch_links: Vec<EpochLink>,
}

#[derive(Subcommand)]
pub enum RecoveryCommand {
    /// Ask every node for its data loss mark, and write an order that clears as few as needed
    Propose(ProposeArguments),
    /// Sign an order with the bank's governance key (offline)
    Approve(ApproveArguments),
    /// Give an order with the approvals of a quorum to the own node, which the order must name
    Apply(ApplyArguments),
}

#[derive(Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// A voter whose mark to clear; repeatable [default: those with the most data]
    #[arg(long = "bank", value_name = "BIC", value_parser = BankId::normalize)]
    banks: Vec<BankId>,
    /// The order file to write
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
}

#[derive(Args)]
pub struct ApplyArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The order file
    file: PathBuf,
    /// The approval files
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
}

pub async fn run_command(command: RecoveryCommand, output: &Output) -> Result<()> {
    match command {
        RecoveryCommand::Propose(arguments) => propose_order(arguments, output).await,
        RecoveryCommand::Approve(arguments) => {
            let order = CheckedOrder::read(&arguments.file, &read_genesis(&arguments.genesis)?)?;
            write_approval(&arguments, order.order.compute_digest(), &order.describe(), output)
        }
        RecoveryCommand::Apply(arguments) => apply_order(arguments, output).await,
    }
}

/// An order that leaves zero or more liars tolerated.
struct CheckedOrder {
    order: RecoveryOrder,
    membership: Arc<Membership>,
    tolerated_liar_count: usize,
}

impl CheckedOrder {
    fn new(order: RecoveryOrder, membership: Arc<Membership>) -> Result<Self> {
        let (epoch, voter_count, fault_bound) =
            (membership.get_epoch(), membership.get_voter_count(), membership.get_fault_bound());
        let chain_id = membership.get_chain_id();
        ensure!(
            (order.chain_id, order.epoch) == (chain_id, epoch),
            "the order is for epoch {} of chain {}, expected epoch {epoch} of chain {chain_id}",
            order.epoch,
            order.chain_id
        );
        ensure!(
            !order.marks.is_empty()
                && order.marks.is_sorted_by(|left, right| left.0 < right.0)
                && order.marks.iter().all(|(bank, _)| membership.find_index(*bank).is_some()),
            "the order must name voters of epoch {epoch}, in ascending order"
        );
        let tolerated_liar_count = order.compute_tolerated_liars(voter_count, fault_bound).with_context(|| {
            format!(
                "clearing {} marks could fork the ledger without any liar: {voter_count} voters with fault bound \
                 {fault_bound} allow at most {} (n - 2f - 1); bring back more intact disks first",
                order.marks.len(),
                voter_count - 2 * usize::from(fault_bound) - 1
            )
        })?;
        Ok(Self { order, membership, tolerated_liar_count })
    }

    fn read(path: &Path, genesis: &Genesis) -> Result<Self> {
        let file: OrderFile = read_json(path, "recovery order")?;
        check_version(path, file.version, ORDER_FILE_VERSION)?;
        let mut chain = EpochChain::new(genesis)?;
        chain.extend(&file.epoch_links).with_context(|| format!("{} is invalid", path.display()))?;
        Self::new(file.order, Arc::clone(chain.get_newest()))
    }

    fn list_banks(&self) -> Vec<BankId> {
        self.order.marks.iter().filter(|(_, id)| *id != CLEARED_MARK).map(|(bank, _)| *bank).collect()
    }

    fn list_cleared_banks(&self) -> Vec<BankId> {
        self.order.marks.iter().filter(|(_, id)| *id == CLEARED_MARK).map(|(bank, _)| *bank).collect()
    }

    fn describe(&self) -> String {
        format!(
            "recovery order for epoch {}: clear the data loss marks of {}\n\
             liars still tolerated without a fork: {} (the fault bound is {})\n\
             cleared by earlier orders, and counted: {}; any other cleared voter counts as a liar\n\
             approvals needed: {}\ndigest: {}",
            self.order.epoch,
            format_banks(self.list_banks()),
            self.tolerated_liar_count,
            self.membership.get_fault_bound(),
            format_banks(self.list_cleared_banks()),
            self.membership.get_quorum(),
            self.order.compute_digest()
        )
    }
}

/// Returns the newest epoch that any node can prove.
async fn find_newest_membership(client: &Client, statuses: &[NodeStatus]) -> Arc<Membership> {
    for status in statuses {
        let direct = client.with_entry_node(status.bank).with_timeout(EPOCH_FETCH_TIMEOUT).without_failover();
        if let Err(error) = direct.fetch_membership(status.epoch).await {
            print_note(&format!("warning: {error}"));
        }
    }
    client.get_verifier().get_newest_membership()
}

/// Returns the running voters that could not vote even without a mark. A node's state shows only its first cause.
async fn list_impaired_voters(
    client: &Client,
    voters: &[NodeStatus],
    membership: &Membership,
) -> Vec<BankId> {
    let find_impaired = async |status: &NodeStatus| {
        let key = membership.get_voters().find(|voter| voter.bank == status.bank)?.key;
        let keys =
            client.with_entry_node(status.bank).with_timeout(EPOCH_FETCH_TIMEOUT).get_voting_keys().await;
        (keys.is_ok_and(|keys| !keys.contains(&key)) || status.is_clock_wrong() || status.is_disk_stalled())
            .then_some(status.bank)
    };
    futures_util::future::join_all(voters.iter().map(find_impaired)).await.into_iter().flatten().collect()
}

/// Picks the marks that complete a quorum with the running voters that have none, without `impaired_banks`.
/// `assumed_count` further voters are assumed to run with intact disks.
fn select_banks(
    voters: &[NodeStatus],
    impaired_banks: &[BankId],
    assumed_count: usize,
    membership: &Membership,
) -> Result<Vec<BankId>> {
    let (mut marked, mut unmarked): (Vec<_>, Vec<_>) =
        voters.iter().partition(|status| status.data_loss_id.is_some());
    let (quorum, voter_count) = (membership.get_quorum(), membership.get_voter_count());
    ensure!(
        voters.len() + assumed_count >= quorum,
        "{} of {voter_count} voters answer, and the quorum is {quorum}: start more nodes first",
        voters.len()
    );
    let intact_count = unmarked.iter().filter(|status| !status.is_loss_accepted()).count();
    ensure!(
        intact_count + assumed_count > membership.get_fault_bound().into(),
        "any order could fork the ledger without any liar: {intact_count} running voters have an intact disk, \
         expected at least {} (f + 1); bring back more intact disks first",
        membership.get_fault_bound() + 1
    );
    for statuses in [&mut marked, &mut unmarked] {
        statuses.retain(|status| !impaired_banks.contains(&status.bank));
    }
    ensure!(
        marked.len() + unmarked.len() + assumed_count >= quorum,
        "no order completes the quorum of {quorum}: first repair the voting key, the clock or the disk of {}",
        format_banks(impaired_banks.iter().copied())
    );
    marked.sort_by_key(|status| (Reverse(status.ledger_size), status.bank));
    Ok(marked[..quorum.saturating_sub(unmarked.len() + assumed_count)]
        .iter()
        .map(|status| status.bank)
        .collect())
}

async fn propose_order(arguments: ProposeArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_client()?;
    client.with_timeout(EPOCH_FETCH_TIMEOUT).fetch_certified_members().await;
    let mut statuses = Vec::new();
    for (bank, result) in collect_node_statuses(&client).await {
        match result {
            Ok(status) => statuses.push(status),
            Err(error) => print_note(&format!("warning: {bank} gave no status: {error}")),
        }
    }
    let membership = find_newest_membership(&client, &statuses).await;
    let asked_banks: Vec<_> = client.list_nodes().iter().map(|node| node.bank).collect();
    let unasked_banks: Vec<_> =
        membership.get_voters().map(|voter| voter.bank).filter(|bank| !asked_banks.contains(bank)).collect();
    if !unasked_banks.is_empty() {
        print_note(&format!(
            "warning: these voters were not asked, because this client has no address for them: {}; list them under [[nodes]]",
            format_banks(unasked_banks)
        ));
    }
    statuses.retain(|status| membership.find_index(status.bank).is_some());
    // A firewall may hide the other voters from an operator who names the banks. Each named node checks for itself.
    let assumed_count =
        if arguments.banks.is_empty() { 0 } else { membership.get_voter_count() - statuses.len() };
    let mut impaired_banks = list_impaired_voters(&client, &statuses, &membership).await;
    if !impaired_banks.is_empty() {
        print_note(&format!(
            "warning: these voters cannot vote, because of their voting key, HSM, clock or disk: {}; after their repair, fewer marks may suffice",
            format_banks(impaired_banks.iter().copied())
        ));
    }
    // An operator who names the banks may be about to repair those voters.
    impaired_banks.retain(|_| arguments.banks.is_empty());
    let fewest_banks = select_banks(&statuses, &impaired_banks, assumed_count, &membership)?;
    let required_count = fewest_banks.len();
    let mut banks = if arguments.banks.is_empty() { fewest_banks } else { arguments.banks };
    ensure!(!banks.is_empty(), "a quorum of the running voters has no mark: no order is needed");
    banks.sort_unstable();
    banks.dedup();
    let find_mark = |bank: BankId| {
        let id = statuses.iter().find(|status| status.bank == bank).and_then(|status| status.data_loss_id);
        Ok((bank, id.with_context(|| format!("{bank} is not a running voter with a data loss mark"))?))
    };
    let (chain_id, epoch) = (membership.get_chain_id(), membership.get_epoch());
    let mut marks: Vec<_> = banks.into_iter().map(find_mark).collect::<Result<_>>()?;
    ensure!(
        marks.len() >= required_count,
        "--bank names {} voters, and a quorum needs {required_count}; one order must name them all",
        marks.len()
    );
    let cleared = statuses.iter().filter(|status| status.data_loss_id.is_none() && status.is_loss_accepted());
    marks.extend(cleared.map(|status| (status.bank, CLEARED_MARK)));
    marks.sort_unstable_by_key(|(bank, _)| *bank);
    let order = RecoveryOrder { chain_id, epoch, marks };
    let checked = CheckedOrder::new(order.clone(), membership)?;
    let epoch_links = client.fetch_links_before(epoch).await?;
    create_json(&arguments.output, &OrderFile { version: ORDER_FILE_VERSION, order, epoch_links })?;
    let report = json!({
        "digest": checked.order.compute_digest(),
        "epoch": epoch,
        "banks": checked.list_banks(),
        "cleared_banks": checked.list_cleared_banks(),
        "tolerated_liar_count": checked.tolerated_liar_count,
        "quorum": checked.membership.get_quorum(),
    });
    output.print_result(&report, || checked.describe())
}

async fn apply_order(arguments: ApplyArguments, output: &Output) -> Result<()> {
    let client = arguments.client.open_node_client().await?;
    let checked = CheckedOrder::read(&arguments.file, client.get_genesis())?;
    let approvals = read_approvals(&arguments.approvals, checked.order.compute_digest())?;
    let result =
        client.apply_recovery_order(SignedRecoveryOrder { order: checked.order.clone(), approvals }).await;
    let advice = "The order is applied if `meridel node-status` shows no data loss mark. If not, run the command again.";
    let status = result.map_err(|error| convert_node_error(error, advice))?;
    output.print_result(
        &json!({ "tolerated_liar_count": checked.tolerated_liar_count, "node": status }),
        || {
            format!(
                "{}\napplied at {}, whose phase is {}",
                checked.describe(),
                status.bank,
                format_name(status.phase)
            )
        },
    )
}
