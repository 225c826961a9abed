//! Pages of the journal's payments: those without a result by acceptance, those with waiting transfers by position,
//! then the others by the time of their result.

use anyhow::Result;
use meridel_types::Error;
use serde::{Deserialize, Serialize};

use super::{
    Journal, StoredPayment, keys::Table, payments::read_payment, pending::list_pending_range,
    queue::list_queued_payments, records::Records,
};

/// A page ends with the payment that reaches this, which bounds the time for which new payments wait.
const MAX_PAGE_TRANSFER_COUNT: usize = 20_000;

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum PaymentKind {
    Pending,
    Finished,
}

/// The key at which a page starts.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PageCursor(#[serde(with = "hex")] Vec<u8>);

impl Journal {
    /// Returns up to `limit` payments, and the start of the next page if there is one. `since_ms` is
    /// the earliest ledger time of a result.
    pub(crate) async fn list_page(
        &self,
        kind: Option<PaymentKind>,
        since_ms: u64,
        PageCursor(cursor): PageCursor,
        limit: usize,
    ) -> Result<(Vec<StoredPayment>, Option<PageCursor>), Error> {
        let list = move |records: Records| {
            let mut batch_ids: Vec<(Vec<u8>, String)> = Vec::new();
            // The numbers of the tables are not in the order of the list.
            let starts_in = |table: Table| cursor.first() == Some(&(table as u8));
            let (is_queued, is_finished) = (starts_in(Table::QueuedPayments), starts_in(Table::Finished));
            if kind != Some(PaymentKind::Finished) && !is_queued && !is_finished {
                let pending = list_pending_range(records, &cursor, u64::MAX, limit + 1)?.into_iter();
                batch_ids.extend(pending.map(|(sequence, pending)| {
                    (Table::Pending.build_number_key(sequence, &[]), pending.batch_id)
                }));
            }
            if kind != Some(PaymentKind::Finished) && !is_finished {
                batch_ids.extend(list_queued_payments(records, &cursor, limit + 1)?);
            }
            if kind != Some(PaymentKind::Pending) {
                let start = Table::Finished.build_number_key(since_ms, &[]);
                let start = if is_queued { start } else { start.max(cursor) };
                batch_ids.extend(records.list_range(&start, &[Table::Finished as u8 + 1], limit + 1)?);
            }
            read_page(records, batch_ids, limit)
        };
        self.database.run_operation(list).await
    }
}

fn read_page(
    records: Records,
    batch_ids: Vec<(Vec<u8>, String)>,
    limit: usize,
) -> Result<(Vec<StoredPayment>, Option<PageCursor>)> {
    let (mut payments, mut transfer_count) = (Vec::new(), 0);
    for (key, batch_id) in batch_ids {
        if payments.len() == limit || transfer_count >= MAX_PAGE_TRANSFER_COUNT {
            return Ok((payments, Some(PageCursor(key))));
        }
        let stored = read_payment(records, &batch_id)?;
        transfer_count += stored.payment.batch.transfers.len();
        payments.push(stored);
    }
    Ok((payments, None))
}
