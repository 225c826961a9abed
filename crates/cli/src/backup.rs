//! `meridel backup` and `meridel restore`.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanBytes, ProgressBar};
use meridel_keystore::read_genesis;
use meridel_node::NodeConfig;
use meridel_storage::{
    BackupSummary, StoreOptions, StoreSummary, Verification, create_incremental_backup, read_store_summary,
    verify_store, wait_for_log_writes,
};

use crate::output::{Output, create_progress_bar, print_note};

/// A node is ready a moment before its log says so.
const LOG_SYNC_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_WRITE_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct BackupArguments {
    /// The node.toml
    #[arg(long, value_name = "FILE")]
    node_config: PathBuf,
    /// A missing or empty directory. The backup holds no key
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// An earlier backup on the same file system. Its unchanged, intact files become hard links, and are not copied
    #[arg(long, value_name = "DIRECTORY")]
    previous_directory: Option<PathBuf>,
    /// Has no effect: every file of the earlier backup is verified before it is linked
    #[arg(long, hide = true, requires = "previous_directory")]
    verify_previous: bool,
}

#[derive(Args)]
pub struct RestoreArguments {
    /// The node.toml, whose data directory must be missing or empty
    #[arg(long, value_name = "FILE")]
    node_config: PathBuf,
    /// The output directory of `meridel backup`
    #[arg(long, value_name = "DIRECTORY")]
    backup_directory: PathBuf,
}

fn show_byte_progress<T>(work: impl FnOnce(&mut dyn FnMut(u64, u64)) -> T) -> T {
    let bar: ProgressBar = create_progress_bar(0, "{bytes}/{total_bytes}");
    let result = work(&mut |done_bytes, total_bytes| {
        bar.set_length(total_bytes);
        bar.set_position(done_bytes);
    });
    bar.finish_and_clear();
    result
}

/// Fails unless every checksum and index of the store in `directory` is intact.
pub fn check_store(directory: &Path, options: &StoreOptions) -> Result<StoreSummary> {
    wait_for_log_sync(directory, options);
    let Verification { summary, problems } =
        show_byte_progress(|report| verify_store(directory, options, report))?;
    if !problems.is_empty() {
        bail!("{} is damaged: {}", directory.display(), problems.join("; "));
    }
    Ok(summary)
}

/// Fails unless the store in `directory` is of the bank and chain of `config`.
pub fn check_identity(directory: &Path, summary: &StoreSummary, config: &NodeConfig) -> Result<()> {
    let StoreSummary { bank, chain_id, .. } = *summary;
    let expected_chain_id = read_genesis(&config.genesis)?.compute_chain_id();
    ensure!(
        (bank, chain_id) == (config.bank, expected_chain_id),
        "{} holds the data of {bank} on chain {chain_id}, expected {} on chain {expected_chain_id}",
        directory.display(),
        config.bank
    );
    Ok(())
}

/// A restore accepts a store with a gap, but nothing may report it as a full copy.
pub fn check_completeness(directory: &Path, summary: &StoreSummary) -> Result<()> {
    let Some(defect) = summary.recovered.find_copy_defect(summary.missing_entry_count)? else {
        return Ok(());
    };
    bail!("{} is no full copy: {defect}; repeat this after `meridel node-status --wait`", directory.display())
}

/// Returns once the files of the node are a full copy, or after a timeout. A later check reports why they are not.
fn wait_for_log_sync(directory: &Path, options: &StoreOptions) {
    let deadline = Instant::now() + LOG_SYNC_TIMEOUT;
    while let Ok(summary) = read_store_summary(directory, options)
        && check_completeness(directory, &summary).is_err()
        && Instant::now() < deadline
    {
        thread::sleep(LOG_POLL_INTERVAL);
    }
}

fn print_summary(
    summary: &BackupSummary,
    destination: &Path,
    previous: Option<&Path>,
    output: &Output,
) -> Result<()> {
    output.print_result(summary, || {
        let StoreSummary { bank, ledger_size, log_record_count, .. } = &summary.store;
        let reused_text = previous.map(|previous| {
            format!(
                "\n{} of {} are shared with {}",
                HumanBytes(summary.reused_byte_count),
                HumanBytes(summary.store.byte_count),
                previous.display()
            )
        });
        format!(
            "copied the data of {bank} to {}: {ledger_size} entries up to the last checkpoint, and \
             {log_record_count} log records after it{}",
            destination.display(),
            reused_text.unwrap_or_default()
        )
    })
}

pub fn create_backup(arguments: BackupArguments, output: &Output) -> Result<()> {
    let config = NodeConfig::read(&arguments.node_config)?;
    let (source, destination) = (&config.data_directory, &arguments.output_directory);
    let previous = arguments.previous_directory.as_deref();
    let is_written = wait_for_log_writes(source, LOG_WRITE_TIMEOUT)?;
    wait_for_log_sync(source, &config.storage);
    let summary = show_byte_progress(|report| {
        create_incremental_backup(source, destination, previous, &config.storage, report)
    })
    .with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))?;
    print_summary(&summary, destination, previous, output)?;
    ensure!(
        is_written,
        "{} may lack the newest entries: the node has not written its log within {LOG_WRITE_TIMEOUT:?}",
        destination.display()
    );
    check_completeness(destination, &summary.store)
}

/// A missing directory counts, and so does the root of a new volume.
pub fn is_empty_directory(directory: &Path) -> bool {
    match directory.read_dir() {
        Ok(mut entries) => {
            entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == meridel_storage::LOST_AND_FOUND))
        }
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    }
}

pub fn restore_backup(arguments: RestoreArguments, output: &Output) -> Result<()> {
    let (config, backup) = (NodeConfig::read(&arguments.node_config)?, &arguments.backup_directory);
    ensure!(
        is_empty_directory(&config.data_directory),
        "{} is not empty; stop the node and move that directory away first",
        config.data_directory.display()
    );
    // A backup includes the archived segments, so it is read without `archive_directory`.
    check_identity(backup, &check_store(backup, &StoreOptions::default())?, &config)?;
    let summary = show_byte_progress(|report| {
        meridel_storage::restore_backup(backup, &config.data_directory, &config.storage, report)
    })
    .with_context(|| format!("cannot copy {} to {}", backup.display(), config.data_directory.display()))?;
    print_note(
        "before the node starts, append the output of `meridel members --bootstrap` to node.toml; \
         otherwise it trusts the transport keys of the backup until it has caught up",
    );
    print_summary(&summary, &config.data_directory, None, output)
}
