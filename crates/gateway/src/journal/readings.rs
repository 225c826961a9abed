//! Keeps the gateway from paying a message as another release has read it.
//!
//! A release may correct its parsers, so an upgrade makes every pending payment unverified, as do stricter
//! settings. That suspends the payment
//! until this release reads the same payment from its stored request, or from one that is sent again.
//! See journal/bugs/misread-pending-payment.md.

use std::{collections::BTreeSet, io};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meridel_iso20022::ParseOptions;
use meridel_types::Error;

use super::{
    Journal,
    claims::update_expiry,
    keys::{Table, get_final_number},
    payments::read_payment,
    records::Records,
    restore::is_suspended,
};
use crate::message::Payment;

/// Bounds the disk space of the stored requests. A payment past it is accepted without its request.
const MAX_STORED_BYTES: u64 = 1 << 30;
/// Bounds the wait of a payment behind the scan.
const SCANNED_BYTES_PER_OPERATION: u64 = 1 << 18;

/// Everything in a `POST /v1/payments` that decides how its payment is read.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentRequest {
    /// The path and the query.
    pub target: String,
    pub content_type: String,
    #[borsh(serialize_with = "serialize_body", deserialize_with = "deserialize_body")]
    pub body: Bytes,
}

fn serialize_body(body: &Bytes, writer: &mut impl io::Write) -> io::Result<()> {
    body[..].serialize(writer)
}

fn deserialize_body(reader: &mut impl io::Read) -> io::Result<Bytes> {
    Vec::<u8>::deserialize_reader(reader).map(Bytes::from)
}

impl PaymentRequest {
    /// Returns its encoded length.
    fn count_bytes(&self) -> u64 {
        borsh::object_length(self).expect("no field reaches 4 GiB") as u64
    }
}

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
                mark_pending_unverified(records)?;
            }
            if stored == permissions { Ok(()) } else { records.put_value(&key, &permissions) }
        };
        self.database.run_operation(record).await
    }

    /// Returns the sequence numbers of the unverified payments, in the order of their acceptance.
    pub(crate) async fn list_unverified_payments(&self) -> Result<Vec<u64>, Error> {
        let list = |records: Records| {
            let marks = records.list_prefix::<()>(&Table::Unverified.build_key(&[]))?;
            Ok(marks.iter().map(|(key, ())| get_final_number(key)).collect())
        };
        self.database.run_operation(list).await
    }

    pub(crate) async fn find_request(&self, sequence: u64) -> Result<Option<PaymentRequest>, Error> {
        self.database.run_operation(move |records| records.find_value(&build_request_key(sequence))).await
    }

    /// Reads every stored request, so that damage shows at the start, as it does for the payments themselves.
    pub(crate) async fn scan_requests(&self) -> Result<(), Error> {
        let scan_some = |records: Records, mut start: u64| {
            let mut byte_count = 0;
            while byte_count < SCANNED_BYTES_PER_OPERATION {
                let (start_key, end_key) = (build_request_key(start), build_request_key(u64::MAX));
                let Some((key, request)) =
                    records.list_range::<PaymentRequest>(&start_key, &end_key, 1)?.pop()
                else {
                    return Ok(None);
                };
                (start, byte_count) = (get_final_number(&key) + 1, byte_count + request.count_bytes());
            }
            Ok(Some(start))
        };
        let mut next = Some(0);
        while let Some(start) = next {
            next = self.database.run_operation(move |records| scan_some(records, start)).await?;
        }
        Ok(())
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
        mark_pending_unverified(records)?;
        records.put_value(&key, &release)?;
    }
    Ok(())
}

pub(super) fn mark_pending_unverified(records: Records) -> Result<()> {
    let pending = records.list_prefix::<(String, Option<u64>)>(&Table::Pending.build_key(&[]))?;
    pending.iter().try_for_each(|(key, _)| records.put_value(&build_mark_key(get_final_number(key)), &()))
}

pub(super) fn is_unverified(records: Records, sequence: u64) -> Result<bool> {
    Ok(records.find_value::<()>(&build_mark_key(sequence))?.is_some())
}

/// Verifies an unverified payment if `reading`, which is of this release, has its transfers and its times.
/// Returns whether that ends its suspension.
pub(super) fn verify_reading(
    records: Records,
    sequence: u64,
    reading: &Payment,
    ledger_time_ms: Option<u64>,
) -> Result<bool> {
    if !is_unverified(records, sequence)? {
        return Ok(false);
    }
    let key = Table::Pending.build_number_key(sequence, &[]);
    let Some((batch_id, _)) = records.find_value::<(String, Option<u64>)>(&key)? else { return Ok(false) };
    let stored = read_payment(records, &batch_id)?.payment;
    let get_limits_ms =
        |payment: &Payment| (payment.window.get_earliest_ms(), payment.window.get_latest_ms());
    let (earliest_ms, latest_ms) = get_limits_ms(reading);
    if stored.compute_content().transfers_hash != reading.compute_content().transfers_hash {
        return Ok(false);
    }
    if get_limits_ms(&stored) != (earliest_ms, latest_ms) {
        // Version 0.1.0 ignored all times. Once the earliest one has passed, an expiry enforces the rest.
        if !stored.window.is_unrestricted() || ledger_time_ms.is_none_or(|time_ms| time_ms < earliest_ms) {
            return Ok(false);
        }
        records.put_value(&Table::Deadlines.build_number_key(sequence, &[]), &latest_ms)?;
        update_expiry(records, sequence, std::convert::identity)?;
    }
    records.remove_key(&build_mark_key(sequence))?;
    Ok(!is_suspended(records, sequence)?)
}

/// Returns the latest expiry that [`verify_reading`] allows for a payment whose own reading has no times.
pub(super) fn find_deadline_ms(records: Records, sequence: u64) -> Result<Option<u64>> {
    records.find_value(&Table::Deadlines.build_number_key(sequence, &[]))
}

/// Replaces the stored request of a pending payment.
pub(super) fn store_request(records: Records, sequence: u64, request: &PaymentRequest) -> Result<()> {
    remove_request(records, sequence)?;
    if read_stored_bytes(records)? + request.count_bytes() <= MAX_STORED_BYTES {
        insert_request(records, sequence, request)?;
    }
    Ok(())
}

/// Ignores [`MAX_STORED_BYTES`]. The limits of the backlog and of a delivered file bound such requests.
pub(super) fn insert_request(records: Records, sequence: u64, request: &PaymentRequest) -> Result<()> {
    records.put_value(&build_request_key(sequence), request)?;
    write_stored_bytes(records, read_stored_bytes(records)? + request.count_bytes())
}

/// Call it when the payment has its result.
pub(super) fn remove_reading(records: Records, sequence: u64) -> Result<()> {
    records.remove_key(&build_mark_key(sequence))?;
    records.remove_key(&Table::Deadlines.build_number_key(sequence, &[]))?;
    remove_request(records, sequence)
}

fn remove_request(records: Records, sequence: u64) -> Result<()> {
    let key = build_request_key(sequence);
    let Some(byte_count) = records.find_value_length(&key)? else { return Ok(()) };
    records.remove_key(&key)?;
    write_stored_bytes(records, read_stored_bytes(records)?.saturating_sub(byte_count))
}

fn read_stored_bytes(records: Records) -> Result<u64> {
    Ok(records.find_value(&Table::RequestBytes.build_key(&[]))?.unwrap_or(0))
}

fn write_stored_bytes(records: Records, stored_bytes: u64) -> Result<()> {
    records.put_value(&Table::RequestBytes.build_key(&[]), &stored_bytes)
}

fn build_mark_key(sequence: u64) -> Vec<u8> {
    Table::Unverified.build_number_key(sequence, &[])
}

fn build_request_key(sequence: u64) -> Vec<u8> {
    Table::Requests.build_number_key(sequence, &[])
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
                assert_eq!(is_suspended(records, sequence).unwrap(), expected, "{release}");
            }
            for (amount, zone, expected) in [(6, "UTC", false), (5, "Asia/Tokyo", false), (5, "UTC", true)] {
                assert_eq!(
                    verify_reading(records, sequence, &build_payment(amount, zone), Some(u64::MAX)).unwrap(),
                    expected
                );
                assert_eq!(is_suspended(records, sequence).unwrap(), !expected);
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
            mark_pending_unverified(records).unwrap();
            for (time_ms, expected) in
                [(None, false), (Some(earliest_ms - 1), false), (Some(earliest_ms), true)]
            {
                assert_eq!(verify_reading(records, sequence, &copy, time_ms).unwrap(), expected);
            }
            for (time_ms, expected_ms) in [(latest_ms - 1, latest_ms - 1), (latest_ms + 1, latest_ms)] {
                assert_eq!(update_expiry(records, sequence, |_| Some(time_ms)).unwrap(), Some(expected_ms));
            }
        });
    }

    #[test]
    fn stored_requests_are_bounded_and_free_their_bytes() {
        run_with_records(|records| {
            let request = PaymentRequest {
                target: "/".into(),
                content_type: "text/csv".into(),
                body: vec![0; 979].into(),
            };
            let is_stored = |sequence| {
                records.find_value::<PaymentRequest>(&build_request_key(sequence)).unwrap().is_some()
            };
            write_stored_bytes(records, MAX_STORED_BYTES - 2000).unwrap();
            for sequence in [0, 0, 1, 2] {
                store_request(records, sequence, &request).unwrap();
            }
            assert_eq!([0, 1, 2].map(is_stored), [true, true, false]);
            [0, 2].into_iter().for_each(|sequence| remove_reading(records, sequence).unwrap());
            assert_eq!(read_stored_bytes(records).unwrap(), MAX_STORED_BYTES - 1000);
            store_request(records, 3, &request).unwrap();
            assert_eq!([0, 1, 3].map(is_stored), [false, true, true]);
        });
    }
}
