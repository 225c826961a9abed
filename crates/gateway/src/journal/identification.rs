//! The batch id and the form under which the journal knows a message.

use std::collections::BTreeMap;

use anyhow::Result;
use meridel_iso20022::{OriginalMessage, OriginalTransaction, generate_batch_id};
use meridel_types::{DAY_MS, Error};

use super::{
    Journal,
    claims::get_deletion_ms,
    index::list_ordered_batches,
    keys::Table,
    known::KnownReader,
    legs::has_other_leg,
    pending::{Pending, is_pending_and},
    queue::has_cancelled_transfer,
    records::Records,
    retention::schedule_deletion,
    timing::MAX_HOLD_DAYS,
    withdrawals::{find_withdrawn_generated_id, is_withdrawn},
};
use crate::{
    classification::{Classification, KnownBatch, Status, classify_message, list_duplicates},
    message::Payment,
    result::Refusal,
};

impl Journal {
    /// Gives a message without an id of its own the first generated id that cannot lock it out: one that
    /// is free, or under which these transfers moved money, wait, or were withdrawn or cancelled. The table then decides by
    /// their identifiers.
    pub(crate) async fn assign_batch_id(&self, mut payment: Payment) -> Result<Payment, Error> {
        let OriginalMessage { has_generated_id, transactions, .. } = &payment.original;
        let is_identified = |transaction: &OriginalTransaction| {
            transaction.uetr.is_some() || transaction.get_payment_id().is_some()
        };
        if !has_generated_id || !transactions.iter().all(is_identified) {
            return Ok(payment);
        }
        let (transfers_hash, transfer_count) = (payment.compute_content().transfers_hash, transactions.len());
        let is_used_up = move |records: Records, batch: &KnownBatch| match batch.status {
            _ if batch.content.transfers_hash != transfers_hash => Ok(true),
            Status::Ordered { position, rejected_count, .. } if rejected_count == transfer_count => {
                has_cancelled_transfer(records, position).map(|is_cancelled| !is_cancelled)
            }
            _ => Ok(false),
        };
        let assign = move |records: Records| {
            let mut message = payment.compute_identity();
            let key = Table::GeneratedIds.build_id_key(&message.batch_id, &transfers_hash.0);
            let stored_count: u32 = records.find_value(&key)?.unwrap_or(0);
            message.placeholder_id = None;
            if let Some(batch_id) = find_withdrawn_generated_id(records, &message, transfers_hash)? {
                message.batch_id = batch_id;
            }
            for skip_count in 0.. {
                let batches = list_ordered_batches(records, &message.batch_id)?;
                let are_used_up = batches.iter().map(|(_, batch)| is_used_up(records, batch));
                // Only another leg passes the id of a leg, so that a retry without the terms is a conflict.
                let is_taken_by_leg = message.trade.is_none()
                    && skip_count >= stored_count
                    && has_other_leg(records, &message.batch_id, None)?;
                if is_taken_by_leg
                    || is_withdrawn(records, &message)?
                    || are_used_up.collect::<Result<Vec<_>>>()?.contains(&false)
                {
                    break;
                }
                if batches.is_empty() && skip_count >= stored_count {
                    let mut claims = KnownReader::new(records, None).list_id_claims(&message)?;
                    claims.retain(|claim| claim.status.is_some());
                    if claims.is_empty()
                        || claims.iter().any(|claim| claim.content.transfers_hash == transfers_hash)
                    {
                        break;
                    }
                }
                if skip_count >= stored_count {
                    // The id becomes free when its claim ends or its entry is pruned. A retry must not return to it.
                    records.put_value(&key, &(skip_count + 1))?;
                    schedule_deletion(
                        records,
                        Table::DelayedDeletions,
                        get_deletion_ms(&payment) + MAX_HOLD_DAYS * DAY_MS,
                        std::slice::from_ref(&key),
                    )?;
                }
                message.batch_id = generate_batch_id(&message.batch_id);
            }
            (payment.original.message_id, payment.batch.batch_id) =
                (message.batch_id.clone(), message.batch_id);
            Ok(payment)
        };
        self.database.run_operation(assign).await
    }

    /// Returns the form of a message under which its batch id is known, else `payment`, and a refusal if
    /// only an earlier form shows that it repeats a transfer. See [`crate::message::Message::earlier_forms`].
    pub(crate) async fn select_form(
        &self,
        payment: Payment,
        earlier_forms: Vec<Payment>,
        ledger_time_ms: u64,
    ) -> Result<(Payment, Option<Refusal>), Error> {
        let select = move |records: Records| {
            let (mut duplicates, mut current_count) = (BTreeMap::new(), None);
            for form in std::iter::once(&payment).chain(&earlier_forms) {
                let message = form.compute_identity();
                let known = KnownReader::new(records, Some(ledger_time_ms)).read_known(&message, true)?;
                let classification = classify_message(&message, &known);
                // An earlier release may have chosen that form wrongly, so it confirms nothing.
                if let Classification::Retry(KnownBatch {
                    status: Status::Open { sequence: Some(sequence), .. },
                    ..
                }) = classification
                    && current_count.is_some()
                    && is_pending_and(records, *sequence, Pending::is_unverified)?
                {
                    continue;
                }
                if matches!(classification, Classification::Retry(_)) || is_withdrawn(records, &message)? {
                    return Ok((form.clone(), None));
                }
                if !matches!(classification, Classification::Conflict(_)) {
                    for duplicate in list_duplicates(&message, &known) {
                        duplicates.entry(duplicate.transfer_index).or_insert(duplicate);
                    }
                }
                current_count.get_or_insert(duplicates.len());
            }
            let is_refused = Some(duplicates.len()) > current_count;
            Ok((payment, is_refused.then(|| Refusal::from_duplicates(duplicates.into_values().collect()))))
        };
        self.database.run_operation(select).await
    }
}
