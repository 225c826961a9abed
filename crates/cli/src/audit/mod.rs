//! `meridel audit`: executes the whole history again, and compares it with what was certified.

mod replay;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use meridel_client::{Client, ClientError, HistoryReader};
use meridel_types::{EpochLink, ErrorCode, HistoryPage};
use serde_json::json;

use self::replay::Replay;
use crate::{
    connect::{ClientArguments, refresh_members},
    describe::format_money,
    output::{Output, create_progress_bar},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the position and the time of each entry that is earlier than the entry before it.
async fn fetch_time_resets(
    client: &Client,
    links: &[EpochLink],
    ledger_size: u64,
) -> Result<Vec<(u64, u64)>> {
    let mut resets = Vec::new();
    for closing in
        links.iter().map(|link| link.certificate.header.ledger).filter(|closing| closing.size < ledger_size)
    {
        let time_ms = client.get_committed_receipt(closing.size).await?.entry.time_ms;
        resets.extend((time_ms < closing.time_ms).then_some((closing.size, time_ms)));
    }
    Ok(resets)
}

/// A node that lags, repairs a page or reads its archive refuses a request for a while.
fn is_temporary(error: &ClientError) -> bool {
    matches!(error, ClientError::Unknown { .. })
        || matches!(
            error.get_code(),
            Some(ErrorCode::Unavailable | ErrorCode::Overloaded | ErrorCode::Timeout)
        )
}

async fn read_page_with_retries(
    reader: &mut HistoryReader,
    timeout: Duration,
) -> Result<Option<HistoryPage>> {
    let deadline = Instant::now() + timeout;
    loop {
        match reader.read_page().await {
            Err(error) if is_temporary(&error) && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_DELAY).await
            }
            result => return Ok(result?),
        }
    }
}

pub async fn run_audit(arguments: ClientArguments, output: &Output) -> Result<()> {
    let client = arguments.open_client()?;
    let read = client.read_state(None, false).await?;
    refresh_members(&client).await;
    let links = client.fetch_links_before(read.certificate.header.epoch).await?;
    let time_resets = fetch_time_resets(&client, &links, read.ledger.size).await?;
    let mut replay = Replay::new(Arc::clone(client.get_genesis()), links)?.with_time_resets(time_resets);
    // With `--node`, the audit vouches for the history of that node, so no other may supply a page.
    let (source, retry_timeout) = match arguments.call.node {
        Some(_) => (client.without_failover(), Duration::from_secs(arguments.call.timeout_s)),
        None => (client.clone(), Duration::ZERO),
    };
    let mut reader = source.read_history(0, read.ledger);
    let bar = create_progress_bar(read.ledger.size, "{human_pos}/{human_len} entries");
    while let Some(page) = read_page_with_retries(&mut reader, retry_timeout).await? {
        replay.apply_page(&page).context("the audit FAILED")?;
        bar.set_position(reader.get_position());
    }
    bar.finish_and_clear();
    replay.check_commitment(&read.ledger).context("the audit FAILED")?;

    let counts = replay.get_counts();
    let totals: Vec<_> = replay
        .get_totals()
        .iter()
        .map(|(currency, total)| format_money(client.get_genesis(), *currency, *total))
        .collect();
    let report = json!({
        "valid": true,
        "ledger_size": read.ledger.size,
        "history_root": read.ledger.history_root,
        "state_root": read.ledger.state_root,
        "epoch": read.membership.get_epoch(),
        "counts": counts,
        "totals": totals,
    });
    output.print_result(&report, || {
        format!(
            "valid: {} entries replay to the certified history root {} and state\n\
             batches: {}, transfers: {}, messages: {}, settled returns: {}, queued transfers: {}, resolutions: {}, \
             proofs: {}, motions: {}, epoch: {}\nmoney is conserved: {}",
            read.ledger.size,
            read.ledger.history_root,
            counts.batch_count,
            counts.transfer_count,
            counts.message_count,
            counts.return_count,
            counts.queued_transfer_count,
            counts.resolution_count,
            counts.proof_count,
            counts.motion_count,
            read.membership.get_epoch(),
            totals.join(", ")
        )
    })
}
