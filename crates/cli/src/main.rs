//! The `meridel` command. See docs/cli.md.

mod approval;
mod audit;
mod backup;
mod balance_proof;
mod checkpoint;
mod connect;
mod demo;
mod describe;
mod devnet;
mod doctor;
mod exit;
mod failover;
mod failure;
mod files;
mod flag;
mod freeze;
mod gateway;
mod genesis;
mod history;
mod index;
mod key_history;
mod key_protection;
mod keys;
mod message;
mod motion;
mod motion_action;
mod output;
mod privileged_ports;
mod privileges;
mod proof;
mod queue;
mod read;
mod receipt;
mod recovery;
mod reload;
mod statement;
mod submit;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::output::Output;

const _: () = assert!(!meridel_types::HAS_SIMULATED_SIGNATURES, "the meridel binary needs real signatures");

/// A Byzantine fault tolerant settlement ledger. Start with `meridel demo`.
#[derive(Parser)]
#[command(name = "meridel", version, after_help = failure::EXIT_CODE_HELP)]
struct Arguments {
    /// Print one JSON document to stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster, settle batches, resolve a gridlock, freeze a bank, exclude a voter, and stop
    Demo(demo::DemoArguments),
    /// Create or reopen a local cluster, and run it until SIGINT or SIGTERM
    Devnet(devnet::DevnetArguments),
    /// Run one node
    Node {
        /// The node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a bank's payment gateway, or back up its journal
    Gateway(gateway::GatewayArguments),
    /// Sign and submit a CSV, pacs.008, pacs.009 or pacs.004 file, and verify its receipt
    Submit(submit::SubmitArguments),
    /// List or cancel the own bank's transfers that wait for funds or for the other leg of a trade
    #[command(subcommand)]
    Queue(queue::QueueCommand),
    /// Read a balance, fresh and verified
    Balance(read::BalanceArguments),
    /// Read the epoch, quorum and halt, fresh and verified
    Status(connect::ClientArguments),
    /// List the members, fresh and verified
    Members(read::MembersArguments),
    /// Check a receipt file offline; for a statement, see prove-balance
    Verify(receipt::VerifyArguments),
    /// Write a proof of the current balance, or of a day's closing balance
    ProveBalance(balance_proof::ProveArguments),
    /// Check a proof of a balance offline
    VerifyBalance(balance_proof::VerifyArguments),
    /// Fetch a verified receipt by position or batch id
    Receipt(receipt::ReceiptArguments),
    /// List verified entries of the ledger
    History(history::HistoryArguments),
    /// List a bank's debits and credits from a cursor, with none omitted
    Feed(history::FeedArguments),
    /// Find transfers by UETR, reference or batch id
    Lookup(history::LookupArguments),
    /// Decrypt the payment file that a batch has delivered to the own bank
    Message(message::MessageArguments),
    /// Write an account statement as camt.053 or CSV
    Statement(statement::StatementArguments),
    /// Build, follow or check the local index that lookups, feeds and statements use
    Index(index::IndexArguments),
    /// Replay the whole history from genesis and check it
    Audit(connect::ClientArguments),
    /// Propose, inspect, approve and submit changes of members, keys and accounts
    #[command(subcommand)]
    Motion(motion::MotionCommand),
    /// Stop the own bank's debits at once, without a quorum
    Freeze(freeze::FreezeArguments),
    /// End the own bank's freeze, with its governance key
    Unfreeze(freeze::FreezeArguments),
    /// Move a bank's vote to a standby node with its own keys
    #[command(subcommand)]
    Failover(failover::FailoverCommand),
    /// Raise and list accusations at the own node
    #[command(subcommand)]
    Flag(flag::FlagCommand),
    /// Export, verify and submit proofs of conflicting votes
    #[command(subcommand)]
    Proof(proof::ProofCommand),
    /// Resume after more than f disks were lost at once
    #[command(subcommand)]
    Recovery(recovery::RecoveryCommand),
    /// Let a new client start from the current voters instead of from genesis
    #[command(subcommand)]
    Checkpoint(checkpoint::CheckpointCommand),
    /// Generate and rotate a bank's keys
    #[command(subcommand)]
    Keys(keys::KeysCommand),
    /// Create and inspect the founding document
    #[command(subcommand)]
    Genesis(genesis::GenesisCommand),
    /// Write a new node's configuration files and initial record
    Init(keys::InitArguments),
    /// Show one node's own, unverified status, or wait until it is ready
    NodeStatus(read::NodeStatusArguments),
    /// Check configuration, keys, clock, disk and peers
    Doctor(doctor::DoctorArguments),
    /// Make a running server read its tokens and certificate again, and report the result
    Reload(reload::ReloadArguments),
    /// Copy a node's data directory, also while the node runs
    Backup(backup::BackupArguments),
    /// Fill a stopped node's empty data directory from a backup
    Restore(backup::RestoreArguments),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Returns true if the command sends a request that changes the ledger or a node.
    fn changes_ledger(&self) -> bool {
        match self {
            Self::Submit(arguments) => !arguments.dry_run,
            Self::Failover(failover::FailoverCommand::Submit(arguments)) => !arguments.dry_run,
            Self::Queue(queue::QueueCommand::Cancel { .. })
            | Self::Motion(motion::MotionCommand::Submit(_))
            | Self::Proof(proof::ProofCommand::Submit { .. })
            | Self::Freeze(_)
            | Self::Unfreeze(_)
            | Self::Recovery(recovery::RecoveryCommand::Apply(_))
            | Self::Flag(flag::FlagCommand::Raise(_)) => true,
            _ => false,
        }
    }
}

fn main() -> ExitCode {
    exit::ignore_file_size_signal();
    let matches = Arguments::command().get_matches();
    let Arguments { json, command } =
        Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let output = Output::new(json, command.changes_ledger());
    meridel_keystore::set_first_token_write_hook(exit::defer_stop_signals);
    exit::finish_process(match output.finish_command(run_as_owner(command, &matches, &output)) {
        Ok(()) => 0,
        Err(error) => failure::report_failure(&error, &output),
    })
}

fn run_as_owner(mut command: Command, matches: &ArgMatches, output: &Output) -> Result<()> {
    if let Command::Doctor(arguments) = &mut command {
        arguments.start_node_checker()?;
    }
    let Some(owner) = privileges::drop_root_privileges(matches)? else { return run_command(command, output) };
    run_command(command, output)
        .with_context(|| format!("as user {}, who controls {}", owner.uid, owner.path.display()))
}

fn run_command(command: Command, output: &Output) -> Result<()> {
    // A server sets up its own logging and runtime.
    match &command {
        Command::Node { config } => return meridel_node::run_node(config, None),
        Command::Gateway(arguments) => return gateway::run_command(arguments, output),
        _ => {}
    }
    let warnings = tracing_subscriber::filter::LevelFilter::WARN;
    let subscriber = tracing_subscriber::fmt().with_max_level(warnings).with_writer(std::io::stderr);
    // The report of a failed write would go to stderr too, and panic there.
    subscriber.without_time().log_internal_errors(false).init();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(run_tool(command, output));
    // A name lookup for an unreachable node must not delay the exit.
    runtime.shutdown_timeout(std::time::Duration::from_secs(1));
    result
}

async fn run_tool(command: Command, output: &Output) -> Result<()> {
    match command {
        Command::Node { .. } | Command::Gateway(_) => unreachable!("run_command runs servers"),
        Command::Demo(arguments) => demo::run_demo(arguments, output).await,
        Command::Devnet(arguments) => devnet::run_devnet(arguments, output).await,
        Command::Submit(arguments) => submit::submit_file(arguments, output).await,
        Command::Queue(command) => queue::run_command(command, output).await,
        Command::Balance(arguments) => read::show_balance(arguments, output).await,
        Command::Status(arguments) => read::show_status(arguments, output).await,
        Command::Members(arguments) => read::show_members(arguments, output).await,
        Command::Verify(arguments) => receipt::verify_receipt(arguments, output),
        Command::ProveBalance(arguments) => balance_proof::prove_balance(arguments, output).await,
        Command::VerifyBalance(arguments) => balance_proof::verify_balance(&arguments, output),
        Command::Receipt(arguments) => receipt::fetch_receipt(arguments, output).await,
        Command::History(arguments) => history::show_history(arguments, output).await,
        Command::Feed(arguments) => history::show_feed(arguments, output).await,
        Command::Lookup(arguments) => history::find_transfers(arguments, output).await,
        Command::Message(arguments) => message::write_message(arguments, output).await,
        Command::Statement(arguments) => statement::write_statement(arguments, output).await,
        Command::Index(arguments) => index::update_index(arguments, output).await,
        Command::Audit(arguments) => audit::run_audit(arguments, output).await,
        Command::Motion(command) => motion::run_command(command, output).await,
        Command::Freeze(arguments) => freeze::change_freeze(arguments, true, output).await,
        Command::Unfreeze(arguments) => freeze::change_freeze(arguments, false, output).await,
        Command::Failover(command) => failover::run_command(command, output).await,
        Command::Flag(command) => flag::run_command(command, output).await,
        Command::Proof(command) => proof::run_command(command, output).await,
        Command::Recovery(command) => recovery::run_command(command, output).await,
        Command::Checkpoint(command) => checkpoint::run_command(command, output).await,
        Command::Keys(command) => keys::run_command(command, output),
        Command::Genesis(command) => genesis::run_command(command, output),
        Command::Init(arguments) => keys::initialize_node(arguments, output),
        Command::NodeStatus(arguments) => read::show_node_status(arguments, output).await,
        Command::Doctor(arguments) => doctor::run_doctor(arguments, output).await,
        Command::Reload(arguments) => reload::reload_server(arguments, output).await,
        Command::Backup(arguments) => backup::create_backup(arguments, output),
        Command::Restore(arguments) => backup::restore_backup(arguments, output),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "meridel", &mut script);
            output::write_stdout(&script)
        }
    }
}

#[test]
fn argument_definitions_are_consistent() {
    Arguments::command().debug_assert();
}

#[test]
fn proofs_and_recovery_orders_change_the_ledger() {
    let changes_ledger = |text: &str| Arguments::parse_from(text.split(' ')).command.changes_ledger();
    assert!(changes_ledger("meridel proof submit --config client.toml proof.json"));
    assert!(changes_ledger("meridel recovery apply --config client.toml order.json approval"));
    assert!(!changes_ledger("meridel recovery propose --config client.toml --output order.json"));
}
