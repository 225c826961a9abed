//! `meridel index`, and what the commands that use the index share.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use meridel_index::{Freshness, HistoryIndex, IndexStatus};
use serde::Serialize;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};

use crate::{
    connect::{ClientArguments, refresh_members},
    output::{Output, create_progress_bar, print_note},
};

pub const STALE_NOTE: &str = " (not fresh: later entries may be missing)";
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct FreshnessArguments {
    /// Answer without a quorum, from the local index and any one node. Later entries may be missing
    #[arg(long)]
    pub allow_stale: bool,
}

impl FreshnessArguments {
    pub fn get_freshness(&self) -> Freshness {
        Freshness::from_allow_stale(self.allow_stale)
    }
}

/// Shows the growth of the index while `query` takes long.
pub async fn run_with_progress<T>(index: &HistoryIndex, query: impl Future<Output = T>) -> T {
    let show_progress = async {
        sleep(PROGRESS_INTERVAL).await;
        let Ok(status) = index.get_client().get_status().await else { return };
        let bar = create_progress_bar(status.ledger_size, "{pos} of {len} entries indexed")
            .with_finish(indicatif::ProgressFinish::AndClear);
        while index.get_size() < status.ledger_size {
            bar.set_position(index.get_size());
            sleep(PROGRESS_INTERVAL).await;
        }
    };
    let mut query = std::pin::pin!(query);
    tokio::select! {
        result = &mut query => result,
        () = show_progress => query.await,
    }
}

/// Keeps what a command has learned for the next one. Its answer is right even if that fails.
pub async fn save_index(index: &HistoryIndex, freshness: &FreshnessArguments) {
    if !freshness.allow_stale {
        refresh_members(index.get_client()).await;
    }
    save_records(index).await;
}

pub async fn save_records(index: &HistoryIndex) {
    if !index.is_temporary()
        && let Err(error) = index.save_records().await
    {
        print_note(&format!("warning: {error}"));
    }
}

#[derive(Args)]
pub struct IndexArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Read every segment, replace the damaged ones, and compare their roots with the ledger
    #[arg(long)]
    verify: bool,
    /// Then keep following the ledger until SIGINT or SIGTERM. A gateway does that by itself
    #[arg(long)]
    follow: bool,
}

#[derive(Serialize)]
struct IndexReport {
    #[serde(flatten)]
    status: IndexStatus,
    /// Only with `--verify`.
    replaced_segment_count: Option<usize>,
}

pub async fn update_index(arguments: IndexArguments, output: &Output) -> Result<()> {
    let index = HistoryIndex::open(arguments.client.open_client()?)?;
    let config = arguments.client.config.display();
    ensure!(!index.is_temporary(), "{config} names no state_directory, which holds the index");
    let replaced_segment_count =
        if arguments.verify { Some(index.remove_damaged_segments().await?) } else { None };
    run_with_progress(&index, index.update_index(Freshness::Fresh)).await?;
    if arguments.verify {
        index.verify_segment_roots().await?;
    }
    index.save_records().await?;
    refresh_members(index.get_client()).await;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let report = IndexReport { status: index.get_status(), replaced_segment_count };
    output.print_result(&report, || {
        let IndexStatus { directory, entry_count, segment_count, byte_count } = &report.status;
        let repairs = replaced_segment_count
            .map_or(String::new(), |count| format!("\ndamaged segments replaced: {count}"));
        format!(
            "{}: {entry_count} entries, {segment_count} segments, {byte_count} bytes{repairs}",
            directory.display()
        )
    })?;
    if arguments.follow {
        tokio::select! {
            () = index.follow_ledger() => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
    Ok(())
}
