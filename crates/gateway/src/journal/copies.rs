//! Searches for the copies of a message: in the index, and in the history that is older than the index.

use std::collections::HashSet;

use anyhow::Result;
use meridel_types::{Entry, Error, LedgerCommitment, normalize_batch_id};

use super::{
    Journal,
    checks::{Verdict, convert_classification},
    history::record_entries,
    identification::find_bound_id,
    known::{IdClaim, KnownReader, OrderedCopy},
    own_entries::RangeReader,
    pending::{Pending, is_pending_and},
    records::Records,
    retention::is_older_than_index,
};
use crate::{
    classification::{Classification, Duplicate, Known, Status, classify_message, list_duplicates},
    identity::Identity,
    message::Payment,
    result::Refusal,
};

impl Journal {
    pub(crate) async fn find_ordered_copy(&self, message: Identity) -> Result<Option<OrderedCopy>, Error> {
        let find = move |records: Records| KnownReader::new(records, None).find_ordered_copy(&message);
        self.database.run_operation(find).await
    }

    /// Whether `message` is a retry of a pending payment of the gateway, or of an indexed one.
    pub(crate) async fn has_copy(&self, message: Identity) -> Result<bool, Error> {
        let find = move |records: Records| {
            let mut reader = KnownReader::new(records, None);
            let is_pending =
                |copy: &IdClaim| matches!(copy.status, Some(Status::Open { sequence: Some(_), .. }));
            Ok(reader.list_open_copies(&message)?.iter().any(is_pending)
                || reader.find_ordered_copy(&message)?.is_some())
        };
        self.database.run_operation(find).await
    }

    /// Whether `message` is a retry of a payment that can settle without being sent again.
    pub(crate) async fn has_open_copy(
        &self,
        message: Identity,
        ledger_time_ms: Option<u64>,
    ) -> Result<bool, Error> {
        let find = move |records: Records| {
            let mut reader = KnownReader::new(records, ledger_time_ms);
            for copy in reader.list_open_copies(&message)? {
                if !is_pending_and(records, copy.sequence, Pending::is_suspended)?
                    || reader.may_settle(copy.claim.signed_hash)?
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.database.run_operation(find).await
    }

    pub(crate) async fn has_suspended_copy(&self, message: Identity) -> Result<bool, Error> {
        let find = move |records: Records| {
            for copy in KnownReader::new(records, None).list_open_copies(&message)? {
                if is_pending_and(records, copy.sequence, Pending::is_suspended)? {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.database.run_operation(find).await
    }

    /// Returns the refusal of `message` if the index has other content under its id.
    pub(crate) async fn find_ordered_conflict(&self, message: Identity) -> Result<Option<Refusal>, Error> {
        let find = move |records: Records| {
            let mut batches = KnownReader::new(records, None).read_batches(&message)?;
            batches.retain(|batch| matches!(batch.status, Status::Ordered { .. }));
            Ok(match classify_message(&message, &Known { batches, ..Known::default() }) {
                Classification::Conflict(batch) => Some(Refusal::from_conflict(batch)),
                _ => None,
            })
        };
        self.database.run_operation(find).await
    }

    pub(crate) async fn list_duplicates(&self, message: Identity) -> Result<Vec<Duplicate>, Error> {
        let list = move |records: Records| {
            Ok(list_duplicates(&message, &KnownReader::new(records, None).read_known(&message, true)?))
        };
        self.database.run_operation(list).await
    }

    /// Returns the table's answer to a message that will not be signed, unless it is a new payment.
    /// `entries` are added to the index first, in the same operation, since pruning would delete them again.
    pub(crate) async fn find_earlier_use(
        &self,
        message: Identity,
        ledger_time_ms: Option<u64>,
        entries: Vec<(u64, Entry)>,
    ) -> Result<Option<Verdict>, Error> {
        let find = move |records: Records| {
            record_entries(records, &entries)?;
            find_earlier_use(records, &message, ledger_time_ms)
        };
        self.database.run_operation(find).await
    }

    /// Like [`Self::find_earlier_use`], for the entries that are older than the index, which must reach `ledger`.
    pub(crate) async fn search_pruned_use(
        &self,
        payment: &Payment,
        ledger: LedgerCommitment,
    ) -> Result<Option<Verdict>> {
        let entries = self.search_date_window(payment, ledger).await?;
        if entries.is_empty() {
            return Ok(None);
        }
        let payment = payment.clone();
        let find = move |records: Records| {
            record_entries(records, &entries)?;
            let mut message = payment.compute_identity();
            // Only these entries show the generated id under which it was ordered.
            if payment.original.has_generated_id {
                message.batch_id = find_bound_id(records, &payment, &message)?.unwrap_or(message.batch_id);
            }
            find_earlier_use(records, &message, Some(ledger.time_ms))
        };
        Ok(self.database.run_operation(find).await?)
    }

    /// Returns the related entries in the date window of a payment that is older than the index. That takes long.
    pub(crate) async fn search_date_window(
        &self,
        payment: &Payment,
        ledger: LedgerCommitment,
    ) -> Result<Vec<(u64, Entry)>> {
        let window_ms = payment.batch.get_window_ms();
        if !is_older_than_index(&payment.batch, ledger.time_ms) {
            return Ok(Vec::new());
        }
        let start = self.client.find_position_by_time(window_ms.start, ledger.size).await?;
        let end = self.client.find_position_by_time(window_ms.end, ledger.size).await?;
        let Identity { batch_id, placeholder_id, transfers, .. } = payment.compute_identity();
        let derived =
            transfers.iter().filter_map(|(_, derived)| *derived).flat_map(|derived| derived.to_array());
        let uetrs: HashSet<_> = transfers.iter().filter_map(|(key, _)| key.uetr).chain(derived).collect();
        let is_related = |(_, entry): &(u64, Entry)| {
            // A resolution is related through its batch, which precedes it.
            let Some(batch) = entry.as_batch() else { return false };
            normalize_batch_id(&batch.batch_id) == normalize_batch_id(&batch_id)
                || placeholder_id.as_ref() == Some(&batch.batch_id)
                || batch
                    .transfers
                    .iter()
                    .any(|transfer| transfer.uetr.is_some_and(|uetr| uetrs.contains(&uetr)))
        };
        let (mut related, mut positions) = (Vec::new(), HashSet::new());
        for range in self
            .list_ranges_before_resets(window_ms, start)
            .await?
            .into_iter()
            .chain(std::iter::once(start..end))
        {
            let mut reader = RangeReader::new(&self.client, range, ledger);
            while let Some(entries) = reader.read_entries().await? {
                for item in entries {
                    let resolves_related = item
                        .1
                        .get_resolved_transfers()
                        .iter()
                        .any(|queued| positions.contains(&queued.batch_position));
                    if resolves_related || is_related(&item) {
                        positions.insert(item.0);
                        related.push(item);
                    }
                }
            }
        }
        Ok(related)
    }
}

fn find_earlier_use(
    records: Records,
    message: &Identity,
    ledger_time_ms: Option<u64>,
) -> Result<Option<Verdict>> {
    let mut reader = KnownReader::new(records, ledger_time_ms);
    reader.own_sequences = reader.list_open_copies(message)?.iter().map(|copy| copy.sequence).collect();
    let verdict = convert_classification(classify_message(message, &reader.read_known(message, true)?));
    Ok(verdict.filter(|verdict| !matches!(verdict, Verdict::Wait(_))))
}
