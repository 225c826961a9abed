//! The conditions `predecessor` and `not_before_ms`.

mod support;

use meridel_ledger::{Unorderable, Wait};
use meridel_types::{Batch, BatchKey, BatchResult, DEFAULT_VALIDITY_MS, ErrorCode, Outcome};
use support::{Fixture, get_bank, get_error_code};

fn build_successor(fixture: &Fixture, batch_id: &str, predecessor: &str) -> Batch {
    Batch { predecessor: Some(predecessor.into()), ..fixture.build_batch(0, batch_id, &[(1, 1, 0)]) }
}

#[test]
fn a_batch_waits_for_an_entry_of_its_own_debtor_with_any_result() {
    let mut fixture = Fixture::new(4, 1);
    let second = build_successor(&fixture, "second", "first");
    fixture.submit_batch(fixture.build_batch(1, "first", &[(0, 1, 0)])).unwrap();
    let wait = Wait::Predecessor(BatchKey::from_batch_id(get_bank(0), "first"));
    assert_eq!(fixture.submit_batch(second.clone()), Err(Unorderable::Waiting(wait)));
    let first = Batch { expires_at_ms: 0, ..fixture.build_batch(0, "first", &[(1, 1, 0)]) };
    assert_eq!(fixture.submit_batch(first), Ok(BatchResult::Expired));
    assert_eq!(fixture.submit_batch(second.clone()), Ok(BatchResult::Executed(vec![Outcome::Settled])));
    let retry = Batch { predecessor: Some("missing".into()), not_before_ms: Some(u64::MAX), ..second };
    assert_eq!(fixture.submit_batch(retry), Err(Unorderable::Duplicate { position: 2 }));
}

#[test]
fn a_missing_predecessor_ends_in_a_refusal_that_keeps_the_order() {
    let mut fixture = Fixture::new(4, 1);
    let second = build_successor(&fixture, "second", "first");
    fixture.time_ms += DEFAULT_VALIDITY_MS + 1;
    assert_eq!(get_error_code(fixture.submit_batch(second.clone())), ErrorCode::PredecessorMissing);
    let third = build_successor(&fixture, "third", "second");
    assert!(matches!(fixture.submit_batch(third.clone()), Err(Unorderable::Waiting(_))));
    assert_eq!(fixture.submit_batch(Batch { predecessor: None, ..second }), Ok(BatchResult::Expired));
    assert_eq!(fixture.submit_batch(third), Ok(BatchResult::Executed(vec![Outcome::Settled])));
}

#[test]
fn a_batch_waits_for_its_not_before_time() {
    let mut fixture = Fixture::new(4, 1);
    let not_before_ms = fixture.time_ms + 1;
    let batch = Batch { not_before_ms: Some(not_before_ms), ..fixture.build_batch(0, "a", &[(1, 1, 0)]) };
    assert_eq!(fixture.submit_batch(batch.clone()), Err(Unorderable::Waiting(Wait::Time(not_before_ms))));
    fixture.time_ms += 1;
    assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Outcome::Settled])));
}

/// So no node queues a chain of expired batches, and each link costs its sender a round trip.
#[test]
#[should_panic(expected = "the expired batch is refused")]
fn known_issue_an_expired_batch_does_not_wait_for_its_predecessor() {
    let mut fixture = Fixture::new(4, 1);
    let batch = fixture.build_batch(0, "second", &[(1, 1, 0)]);
    let result = fixture.submit_batch(Batch { predecessor: Some("first".into()), expires_at_ms: 0, ..batch });
    assert!(matches!(result, Err(Unorderable::Waiting(_))), "the expired batch is refused: {result:?}");
}
