//! The conditions `predecessor` and `not_before_ms`.

mod support;

use meridel_ledger::{Unorderable, Wait};
use meridel_types::{Batch, BatchKey, BatchResult, DEFAULT_VALIDITY_MS, Outcome};
use support::{Fixture, get_bank};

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
fn an_expired_batch_waits_for_its_predecessor_and_keeps_the_order() {
    let mut fixture = Fixture::new(4, 1);
    let second = build_successor(&fixture, "second", "first");
    fixture.time_ms += DEFAULT_VALIDITY_MS + 1;
    let wait = Wait::Predecessor(BatchKey::from_batch_id(get_bank(0), "first"));
    assert_eq!(fixture.submit_batch(second.clone()), Err(Unorderable::Waiting(wait)));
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
