//! The condition `signer`.

mod support;

use meridel_types::*;
use support::{Fixture, get_error_code};

/// With `required_size`, the batch requires its streak from that position on.
fn build_signed(
    fixture: &Fixture,
    debtor: usize,
    signer_id: Option<u64>,
    required_size: Option<u64>,
) -> Batch {
    let batch = fixture.build_batch(debtor, &fixture.ledger.get_size().to_string(), &[(2, 1, 0)]);
    Batch {
        history_check: required_size.map(|ledger_size| HistoryCheck { ledger_size, date: batch.date }),
        signer: signer_id.map(|id| BatchSigner { id, requires_streak: required_size.is_some() }),
        ..batch
    }
}

#[test]
fn a_streak_ends_with_any_other_batch_of_its_debtor() {
    let mut fixture = Fixture::new(4, 1);
    // Each batch that is ordered takes the next position.
    for (debtor, signer_id, required_size, expected) in [
        (0, Some(7), Some(0), false),
        (0, Some(7), None, true),
        (0, Some(7), Some(0), true),
        (0, Some(8), Some(2), false),
        (1, Some(7), Some(2), false),
        (1, None, None, true),
        (0, Some(7), Some(1), true),
        (0, None, None, true),
        (0, Some(7), Some(5), false),
        (0, Some(7), None, true),
        (0, Some(7), Some(4), false),
        (0, Some(7), Some(5), true),
        (0, Some(8), None, true),
        (0, Some(7), Some(6), false),
    ] {
        let result = fixture.submit_batch(build_signed(&fixture, debtor, signer_id, required_size));
        assert_eq!(result.is_ok(), expected, "{:?}", (fixture.ledger.get_size(), signer_id, required_size));
        assert!(expected || get_error_code(result) == ErrorCode::StaleHistoryCheck);
        fixture.restore_from_snapshot();
    }
    let unchecked = Batch { history_check: None, ..build_signed(&fixture, 0, Some(8), Some(8)) };
    assert_eq!(get_error_code(fixture.submit_batch(unchecked)), ErrorCode::StaleHistoryCheck);
}

#[test]
fn a_signer_needs_version_4() {
    let mut fixture = Fixture::with_rules(4, 1, 3);
    let batch = build_signed(&fixture, 0, Some(7), None);
    assert_eq!(get_error_code(fixture.submit_batch(batch)), ErrorCode::UnsupportedVersion);
}
