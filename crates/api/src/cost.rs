//! What a request costs the node, estimated before the node has seen it.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use meridel_types::{
    Error, ErrorCode, Genesis, Item, MAX_BANK_WAITING_COUNT, MemberRecord, QueuedTransfer, Receipt,
    api::{MAX_RESPONSE_BYTES, Request},
    count_checked_ids,
};

use crate::{budget::Meter, memory::Reservation, metrics::RequestKind};

/// Paths, headers and the state summary of a read, or the counters of a status.
const SMALL_RESPONSE_BYTES: usize = 4096;
/// A voter's signature in a certificate, or a member's line in a status.
const BYTES_PER_MEMBER: usize = 64;
const BYTES_PER_ACCOUNT: usize = 32;
/// A full queue. A decoded transfer is its fixed part, and on the heap a batch id, a reference and the terms of a trade.
const QUEUE_BYTES: usize = MAX_BANK_WAITING_COUNT * (size_of::<QueuedTransfer>() + 360);
pub(crate) const STORAGE_RESPONSE_BYTES: usize = 1 << 20;
/// Reserved for each call, for its table entries and its receipt's path.
pub(crate) const CALL_OVERHEAD_BYTES: usize = 1024;

/// Decoding a request, tracking it, and encoding its answer.
pub(crate) const FRAME_TIME: Duration = Duration::from_micros(10);
/// Decrypting, decoding and hashing.
const NANOSECONDS_PER_BYTE: u64 = 10;
/// A batch's share of a combined signature check.
const BATCH_TIME: Duration = Duration::from_micros(20);
/// The two keys of a transaction id, and a read of the duplicate table for each.
const TRANSACTION_ID_TIME: Duration = Duration::from_micros(5);
/// Copying a full queue.
const QUEUE_READ_TIME: Duration = Duration::from_micros(100);
/// Charged before the measured time, so that concurrent queries of one member start one by one.
const STORAGE_QUERY_TIME: Duration = Duration::from_micros(100);
/// The signatures of a proof or a motion, or the single checks that one forged batch causes for the
/// batches that were checked with it.
pub(crate) const SIGNATURE_CHECK_TIME: Duration = Duration::from_millis(3);

/// The sizes of the responses that depend on the member list.
#[derive(Debug)]
pub(crate) struct ResponseSizes {
    currency_count: usize,
    member_count: AtomicUsize,
    node_count: AtomicUsize,
    member_list_bytes: AtomicUsize,
}

impl ResponseSizes {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self {
            currency_count: genesis.currencies.len(),
            member_count: 0.into(),
            node_count: 0.into(),
            member_list_bytes: 0.into(),
        }
    }

    pub(crate) fn set_members(&self, members: &[MemberRecord]) {
        self.member_count.store(members.len(), Relaxed);
        self.node_count.store(members.iter().filter(|record| record.member.has_node()).count(), Relaxed);
        // A decoded record is its fixed part and, at most, its encoded length on the heap.
        self.member_list_bytes
            .store(size_of_val(members) + borsh::object_length(members).unwrap_or(0), Relaxed);
    }

    /// Returns the bytes to reserve before the node builds the response. A submission's own length is
    /// already counted, and [`admit_receipt`] checks a receipt that is much larger.
    pub(crate) fn estimate_bytes(&self, request: &Request) -> usize {
        let count =
            if matches!(request, Request::GetNodeStatus) { &self.member_count } else { &self.node_count };
        let small_bytes = SMALL_RESPONSE_BYTES + BYTES_PER_MEMBER * count.load(Relaxed);
        match request {
            Request::Submit(_) => 0,
            Request::Read(query) => {
                small_bytes
                    + usize::from(query.bank.is_some()) * BYTES_PER_ACCOUNT * self.currency_count
                    + usize::from(query.include_members) * self.member_list_bytes.load(Relaxed)
                    + usize::from(query.include_queue) * QUEUE_BYTES
            }
            _ if RequestKind::from(request).is_storage_query() => STORAGE_RESPONSE_BYTES,
            _ => small_bytes,
        }
    }
}

/// Refuses the receipt for a submission of `request_length` bytes if it is much larger and `memory` has no room.
///
/// A retry may omit the first copy's conditions, such as a message of 256 KiB, and its receipt has them all.
pub(crate) fn admit_receipt(
    receipt: &Receipt,
    request_length: usize,
    memory: &Reservation,
    meter: Option<&Meter>,
) -> Result<(), Error> {
    // The receipts of a block share its certificate, but each of a closed epoch can need a copy of its own.
    let closing_certificate = receipt.certificate.header.ledger.next_membership.map(|_| &receipt.certificate);
    let length = borsh::object_length(&(&receipt.entry, closing_certificate)).unwrap_or(MAX_RESPONSE_BYTES);
    let excess = length.saturating_sub(2 * (request_length + CALL_OVERHEAD_BYTES));
    if excess == 0 {
        return Ok(());
    }
    meter.inspect(|meter| meter.charge_thread_time(estimate_transfer_time(excess)));
    if memory.has_capacity(excess) {
        return Ok(());
    }
    // `overloaded` would state that the node has not taken the submission.
    Err(ErrorCode::Unavailable.with(format!(
        "no buffer space for the receipt of position {}, which has {length} bytes; repeat the request later",
        receipt.position
    )))
}

pub(crate) fn estimate_transfer_time(byte_count: usize) -> Duration {
    Duration::from_nanos(NANOSECONDS_PER_BYTE * byte_count as u64)
}

/// Returns the voting thread's time for `request` that the node cannot measure, because it does that
/// work for many requests together.
pub(crate) fn estimate_shared_time(request: &Request) -> Duration {
    match request {
        Request::Read(query) if query.include_queue => QUEUE_READ_TIME,
        Request::Read(_) => BATCH_TIME,
        Request::Submit(Item::Batch(batch)) => BATCH_TIME + TRANSACTION_ID_TIME * count_checked_ids(batch),
        Request::Submit(_) => SIGNATURE_CHECK_TIME,
        _ if RequestKind::from(request).is_storage_query() => STORAGE_QUERY_TIME,
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use meridel_types::{
        Batch, BatchSigner, HistoryCheck, TransactionDigest, TransactionIds, testing::TestConsortium,
    };

    use super::*;

    #[test]
    fn transaction_ids_are_charged_if_the_node_may_look_them_up() {
        let consortium = TestConsortium::new(4, 1);
        for (has_check, requires_streak, expected_ms) in
            [(true, false, 50), (true, true, 0), (false, false, 0)]
        {
            let batch = consortium.build_batch(0, "a", &[(1, 1); 10_000]);
            let digests = vec![Some(TransactionDigest([1; 16])); 10_000];
            let batch = Batch {
                history_check: has_check.then_some(HistoryCheck { ledger_size: 0, date: batch.date }),
                signer: Some(BatchSigner { id: 1, requires_streak }),
                transaction_ids: Some(TransactionIds { value_date: batch.date, digests, stated_times: None }),
                ..batch
            };
            let request = Request::Submit(Item::Batch(batch.sign(&consortium.secrets[0].payment_key)));
            assert_eq!(estimate_shared_time(&request).as_millis(), expected_ms);
        }
    }
}
