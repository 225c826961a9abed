//! The lookup that the gateway and `meridel lookup` share.

use meridel_client::BusinessTimeZone;
use meridel_index::{Freshness, HistoryIndex, IndexError, LookupKey, LookupPage, LookupQuery};
use meridel_types::Date;
use serde::Serialize;

pub struct LookupRequest {
    pub key: LookupKey,
    /// The first business day to search. The default is the whole history.
    pub since: Option<Date>,
    pub cursor: u64,
    pub freshness: Freshness,
}

#[derive(Serialize)]
pub struct Lookup {
    #[serde(flatten)]
    pub key: LookupKey,
    /// The first day that was searched.
    pub since: Date,
    #[serde(flatten)]
    pub page: LookupPage,
}

pub async fn run_lookup(
    index: &HistoryIndex,
    request: LookupRequest,
    time_zone: &BusinessTimeZone,
) -> Result<Lookup, IndexError> {
    let LookupRequest { key, since, cursor, freshness } = request;
    let since_ms = since.map_or(0, |since| time_zone.get_period_ms(since, since).start);
    let query = LookupQuery { key, since_ms, cursor };
    let page = index.find_transfers(&query, freshness).await?;
    Ok(Lookup { key: query.key, since: since.unwrap_or(Date(0)), page })
}
