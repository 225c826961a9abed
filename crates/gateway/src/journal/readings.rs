//! Keeps the gateway from paying a message as another release has read it.
//!
//! A release may correct its parsers, so an upgrade makes every pending payment unverified, as do stricter
//! settings. That suspends the payment
//! until this release reads the same payment from its stored request, or from one that is sent again.
//! See journal/bugs/misread-pending-payment.md.

use std::collections::BTreeSet;

use anyhow::Result;
use meridel_iso20022::ParseOptions;
use meridel_types::Error;

use super::{
    Journal,
    keys::Table,
    payments::read_payment,
    pending::{Event, Pending, apply_event, apply_to_all, find_pending, is_pending_and, list_pending},
    records::Records,
};
use crate::message::Payment;

impl Journal {
    /// Makes every pending payment unverified if `options` no longer accept a kind of file, such as test messages.
    pub(crate) async fn record_parse_options(&self, options: &ParseOptions) -> Result<(), Error> {
        let permissions = BTreeSet::from_iter(
            (options.accepts_test_messages.then(|| "test messages".to_owned()).into_iter())
                .chain(options.envelope_elements.iter().map(|name| format!("envelope {name}")))
                .chain(options.ignored_columns.iter().map(|name| format!("column {name}"))),
        );
        let record = move |records: Records| {
            let key = Table::ParserPermissions.build_key(&[]);
            let stored: BTreeSet<String> = records.find_value(&key)?.unwrap_or_default();
            if !stored.is_subset(&permissions) {
                apply_to_all(records, &Event::Upgrade)?;
            }
            if stored == permissions { Ok(()) } else { records.put_value(&key, &permissions) }
        };
        self.database.run_operation(record).await
    }

    /// Returns the sequence numbers of the unverified payments, in the order of their acceptance.
    pub(crate) async fn list_unverified_payments(&self) -> Result<Vec<u64>, Error> {
        let list = |records: Records| {
            let unverified =
                list_pending(records)?.into_iter().filter(|(_, pending)| pending.is_unverified());
            Ok(unverified.map(|(sequence, _)| sequence).collect())
        };
        self.database.run_operation(list).await
    }

    /// See [`verify_reading`]. `on_resumption` runs if the suspension ends, in the order of the journal's commits.
    pub(crate) async fn verify_reading(
        &self,
        sequence: u64,
        reading: Payment,
        on_resumption: impl FnOnce() + Send + 'static,
    ) -> Result<(), Error> {
        let verify = move |records: Records| verify_reading(records, sequence, &reading, None);
        self.database.run_with_callback(verify, |is_resumed| _ = is_resumed.then(on_resumption)).await
    }
}

/// Records that a gateway of `release` uses the journal from now on.
pub(super) fn record_release(records: Records, release: &str) -> Result<()> {
    let key = Table::Release.build_key(&[]);
    if records.find_value::<String>(&key)?.is_none_or(|stored| stored != release) {
        apply_to_all(records, &Event::Upgrade)?;
        records.put_value(&key, &release)?;
    }
    Ok(())
}

/// Verifies an unverified payment if `reading`, which is of this release, has its transfers and its times.
/// Returns whether that ends its suspension.
pub(super) fn verify_reading(
    records: Records,
    sequence: u64,
    reading: &Payment,
    ledger_time_ms: Option<u64>,
) -> Result<bool> {
    let Some(pending) = find_pending(records, sequence)?.filter(Pending::is_unverified) else {
        return Ok(false);
    };
    let stored = read_payment(records, &pending.batch_id)?.payment;
    let get_limits_ms =
        |payment: &Payment| (payment.window.get_earliest_ms(), payment.window.get_latest_ms());
    let (earliest_ms, latest_ms) = get_limits_ms(reading);
    if stored.compute_content().transfers_hash != reading.compute_content().transfers_hash {
        return Ok(false);
    }
    let deadline_ms = (get_limits_ms(&stored) != (earliest_ms, latest_ms)).then_some(latest_ms);
    // Version 0.1.0 ignored all times. Once the earliest one has passed, an expiry enforces the rest.
    if deadline_ms.is_some()
        && (!stored.window.is_unrestricted() || ledger_time_ms.is_none_or(|time_ms| time_ms < earliest_ms))
    {
        return Ok(false);
    }
    apply_event(records, sequence, Event::Verify { deadline_ms })?;
    Ok(!is_pending_and(records, sequence, Pending::is_suspended)?)
}

#[cfg(test)]
mod tests {
    use meridel_iso20022::{OriginalMessage, SettlementWindow};
    use meridel_types::testing::TestConsortium;

    use super::{
        super::{payments::insert_payment, records::run_with_records},
        *,
    };

    fn build_payment(amount: u64, zone: &str) -> Payment {
        let batch = TestConsortium::new(4, 1).build_batch(0, "rent", &[(1, amount)]);
        let window = SettlementWindow::from_value_date(batch.date, &zone.parse().unwrap());
        Payment::from_message(batch.clone(), OriginalMessage::from_batch(&batch), window)
    }

    #[test]
    fn another_release_pays_only_what_it_reads_alike() {
        run_with_records(|records| {
            record_release(records, "0.5.0").unwrap();
            let payment = build_payment(5, "UTC");
            let sequence = insert_payment(records, &payment, &payment.compute_identity(), None).unwrap();
            for (release, expected) in [("0.5.0", false), ("0.5.1", true), ("0.5.1", true)] {
                record_release(records, release).unwrap();
                assert_eq!(
                    is_pending_and(records, sequence, Pending::is_suspended).unwrap(),
                    expected,
                    "{release}"
                );
            }
            for (amount, zone, expected) in [(6, "UTC", false), (5, "Asia/Tokyo", false), (5, "UTC", true)] {
                assert_eq!(
                    verify_reading(records, sequence, &build_payment(amount, zone), Some(u64::MAX)).unwrap(),
                    expected
                );
                assert_eq!(is_pending_and(records, sequence, Pending::is_suspended).unwrap(), !expected);
            }
        });
    }

    #[test]
    fn payment_whose_times_were_ignored_settles_only_within_those_of_its_copy() {
        run_with_records(|records| {
            let copy = build_payment(5, "UTC");
            let (earliest_ms, latest_ms) = (copy.window.get_earliest_ms(), copy.window.get_latest_ms());
            let payment = Payment { window: SettlementWindow::default(), ..copy.clone() };
            let sequence = insert_payment(records, &payment, &payment.compute_identity(), None).unwrap();
            apply_to_all(records, &Event::Upgrade).unwrap();
            for (time_ms, expected) in
                [(None, false), (Some(earliest_ms - 1), false), (Some(earliest_ms), true)]
            {
                assert_eq!(verify_reading(records, sequence, &copy, time_ms).unwrap(), expected);
            }
            for (time_ms, expected_ms) in [(latest_ms - 1, latest_ms - 1), (latest_ms + 1, latest_ms)] {
                apply_event(records, sequence, Event::SetExpiry(Some(time_ms))).unwrap();
                let expiry = find_pending(records, sequence).unwrap().unwrap().get_expiry();
                assert_eq!(expiry.map(|expiry| expiry.time_ms), Some(expected_ms));
            }
        });
    }
}
