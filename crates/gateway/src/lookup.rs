//! The search for a UETR that the gateway and `meridel lookup` share.

use meridel_client::{BusinessTimeZone, Client, ClientError};
use meridel_types::{BankId, BatchResult, DAY_MS, Date, EntryBody, Outcome, Receipt, Transfer, Uetr};
use serde::Serialize;

/// Covers the whole date window of every batch that can still be ordered.
const DEFAULT_DAY_COUNT: u64 = 7;

#[derive(Serialize)]
pub struct Lookup {
    pub uetr: Uetr,
    /// The first day that was searched.
    pub since: Date,
    pub transfers: Vec<TransferMatch>,
}

#[derive(Serialize)]
pub struct TransferMatch {
    pub position: u64,
    pub time_ms: u64,
    pub debtor: BankId,
    pub batch_id: String,
    pub transfer_index: usize,
    #[serde(flatten)]
    pub transfer: Transfer,
    pub outcome: MatchOutcome,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum MatchOutcome {
    Transfer(Outcome),
    /// A conflict or an expiry.
    Batch(BatchResult),
}

fn build_match(receipt: &Receipt, transfer_index: usize) -> Option<TransferMatch> {
    let EntryBody::Batch { batch, result } = &receipt.entry.body else { return None };
    Some(TransferMatch {
        position: receipt.position,
        time_ms: receipt.entry.time_ms,
        debtor: batch.debtor,
        batch_id: batch.batch_id.clone(),
        transfer_index,
        transfer: batch.transfers.get(transfer_index)?.clone(),
        outcome: match result {
            BatchResult::Executed(outcomes) => MatchOutcome::Transfer(*outcomes.get(transfer_index)?),
            result => MatchOutcome::Batch(result.clone()),
        },
    })
}

/// Returns every transfer with `uetr` from the business day `since` on, by default of the last 7 days of ledger time.
pub async fn look_up_uetr(
    client: &Client,
    uetr: Uetr,
    since: Option<Date>,
    time_zone: &BusinessTimeZone,
) -> Result<Lookup, ClientError> {
    let since = match since {
        Some(since) => since,
        None => time_zone
            .get_date(client.get_status().await?.ledger_time_ms.saturating_sub(DEFAULT_DAY_COUNT * DAY_MS)),
    };
    let found = client.find_transfers_by_uetr(uetr, time_zone.get_period_ms(since, since).start).await?;
    let transfers = found.iter().filter_map(|(receipt, index)| build_match(receipt, *index)).collect();
    Ok(Lookup { uetr, since, transfers })
}
