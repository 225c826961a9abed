//! The condition `message`, which the ledger counts and does not read.

mod support;

use meridel_ledger::Unorderable;
use meridel_types::{Outcome::Settled, *};
use support::{Fixture, get_bank, get_error_code};

fn build_delivery(fixture: &Fixture, batch_id: &str, length: usize) -> Batch {
    Batch { message: Some(SealedMessage(vec![1; length])), ..fixture.build_batch(0, batch_id, &[(1, 1, 0)]) }
}

#[test]
fn a_message_is_a_bounded_condition_that_counts_against_the_allowance() {
    let mut fixture = Fixture::new(4, 1);
    let daily_bytes = MAX_MESSAGE_BYTES as u64;
    fixture.apply_motion(MotionAction::ChangeAllowance { bank: Some(get_bank(0)), daily_bytes }).unwrap();
    let [too_large, largest, retry, next] =
        [("a", MAX_MESSAGE_BYTES + 1), ("a", MAX_MESSAGE_BYTES), ("a", 0), ("b", 0)]
            .map(|(batch_id, length)| build_delivery(&fixture, batch_id, length));
    assert_eq!(get_error_code(fixture.submit_batch(too_large)), ErrorCode::Malformed);
    assert_eq!(fixture.submit_batch(largest), Ok(BatchResult::Executed(vec![Settled])));
    assert_eq!(fixture.submit_batch(retry), Err(Unorderable::Duplicate { position: 1 }));
    assert_eq!(get_error_code(fixture.submit_batch(next)), ErrorCode::AllowanceExceeded);
}

#[test]
fn a_message_needs_version_4() {
    let mut fixture = Fixture::with_rules(4, 1, 3);
    let batch = build_delivery(&fixture, "a", 1);
    assert_eq!(get_error_code(fixture.submit_batch(batch)), ErrorCode::UnsupportedVersion);
}

/// A lane carries no batch of over 2 MiB.
#[test]
fn the_largest_batch_with_a_message_fits_a_lane() {
    let fixture = Fixture::new(4, 1);
    let (batch, bank) =
        (build_delivery(&fixture, &"𝄞".repeat(35), MAX_MESSAGE_BYTES), "B001ZZT0123".parse().unwrap());
    let reference = Some("x".repeat(MAX_REFERENCE_BYTES));
    let transfer =
        Transfer { creditor: bank, reference, uetr: Some(Uetr([1; 16])), ..batch.transfers[0].clone() };
    let digests = vec![Some(TransactionDigest([1; 16])); MAX_TRANSFER_COUNT];
    let largest = Batch {
        transfers: vec![transfer; MAX_TRANSFER_COUNT],
        transaction_ids: Some(TransactionIds { value_date: batch.date, digests, stated_times: None }),
        ..batch
    };
    largest.validate().unwrap();
    // The other conditions and the signature have under 1 KiB.
    assert!(encode(&largest).len() + 1024 <= 2 << 20);
}
