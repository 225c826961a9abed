//! Searches the entries of a period in a history whose time may have been reset.

use std::ops::Range;

use crate::{Entry, HistoryPage};

const PAGE_LIMIT: u32 = 4096;

/// Returns the position of a matching entry. It reads each of the first `ledger_size` entries whose time is
/// in `window_ms`. `read_page(position, limit)` must return an entry or more.
pub async fn search_history<E, F: Future<Output = Result<HistoryPage, E>>>(
    window_ms: Range<u64>,
    ledger_size: u64,
    read_page: impl Fn(u64, u32) -> F,
    is_match: impl Fn(&Entry) -> bool,
) -> Result<Option<u64>, E> {
    let mut position = 0;
    while position < ledger_size {
        // A page's certificate is of its entries' epoch, within which time does not decrease.
        let prefix = read_page(position, 1).await?.certificate.header.ledger;
        let mut end = prefix.size;
        if prefix.time_ms < window_ms.start {
            position = end;
        }
        while position < end {
            let middle = position.midpoint(end);
            if read_page(middle, 1).await?.entries[0].time_ms < window_ms.start {
                position = middle + 1;
            } else {
                end = middle;
            }
        }
        while position < prefix.size {
            let entries = read_page(position, PAGE_LIMIT).await?.entries;
            if let Some(index) = entries.iter().position(&is_match) {
                return Ok(Some(position + index as u64));
            }
            let is_past_window = entries.iter().any(|entry| entry.time_ms >= window_ms.end);
            position = if is_past_window { prefix.size } else { position + entries.len() as u64 };
        }
    }
    Ok(None)
}
