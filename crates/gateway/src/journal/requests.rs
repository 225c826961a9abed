//! The request of each pending payment, which is erased from the disk with its result.

use std::io;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meridel_types::Error;

use super::{
    Journal,
    keys::{Table, get_final_number},
    records::Records,
};
use crate::message::Delivery;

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
    pub(crate) async fn find_request(&self, sequence: u64) -> Result<Option<PaymentRequest>, Error> {
        self.database.run_operation(move |records| find_request(records, sequence)).await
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
}

pub(super) fn find_request(records: Records, sequence: u64) -> Result<Option<PaymentRequest>> {
    records.find_value(&build_request_key(sequence))
}

/// Returns the delivery of a payment that has one. Its length includes the request's target.
pub(super) fn read_delivery(records: Records, sequence: u64) -> Result<Delivery> {
    let byte_count = records.find_value_length(&build_request_key(sequence))?.unwrap_or(0) as usize;
    Ok(Delivery::StoredRequest { byte_count })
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
pub(super) fn remove_request(records: Records, sequence: u64) -> Result<()> {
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

fn build_request_key(sequence: u64) -> Vec<u8> {
    Table::Requests.build_number_key(sequence, &[])
}

#[cfg(test)]
mod tests {
    use super::{super::records::run_with_records, *};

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
            assert!(matches!(read_delivery(records, 1), Ok(Delivery::StoredRequest { byte_count: 1000 })));
            [0, 2].into_iter().for_each(|sequence| remove_request(records, sequence).unwrap());
            assert_eq!(read_stored_bytes(records).unwrap(), MAX_STORED_BYTES - 1000);
            store_request(records, 3, &request).unwrap();
            assert_eq!([0, 1, 3].map(is_stored), [false, true, true]);
        });
    }
}
