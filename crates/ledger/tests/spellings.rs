//! A history check must cover every other spelling of its batch's numeric id.

mod support;

use meridel_ledger::{BatchRecords, Execution, Unorderable};
use meridel_types::*;
use support::{Fixture, get_error_code};

const SPELLINGS: [&str; 5] = ["42", "0042", "42.0", "'42", "=\"042\""];

fn build_checked(fixture: &Fixture, debtor: usize, batch_id: &str, ledger_size: u64) -> Batch {
    let batch = fixture.build_batch(debtor, batch_id, &[(2, 1, 0)]);
    Batch { history_check: Some(HistoryCheck { ledger_size, date: batch.date }), ..batch }
}

#[track_caller]
fn assert_stale(result: Result<BatchResult, Unorderable>) {
    assert_eq!(get_error_code(result), ErrorCode::StaleHistoryCheck);
}

#[test]
fn a_check_that_lacks_another_spelling_is_stale_whoever_signed_it() {
    let signer = Some(BatchSigner { id: 7, requires_streak: false });
    for (first_id, second_id) in SPELLINGS.iter().flat_map(|first| SPELLINGS.map(|second| (*first, second))) {
        for (first_signer, expires_at_ms) in [(None, u64::MAX), (signer, u64::MAX), (signer, 0)] {
            let mut fixture = Fixture::new(4, 1);
            let first = fixture.build_batch(0, first_id, &[(1, 5, 0)]);
            fixture.submit_batch(Batch { signer: first_signer, expires_at_ms, ..first }).unwrap();
            let result = fixture.submit_batch(Batch { signer, ..build_checked(&fixture, 0, second_id, 0) });
            match first_id == second_id {
                true => assert_eq!(result, Ok(BatchResult::Conflict)),
                false => assert_stale(result),
            }
        }
    }
}

#[test]
fn other_ids_other_debtors_complete_checks_and_unchecked_batches_pass() {
    let mut fixture = Fixture::new(4, 1);
    fixture.submit_batch(build_checked(&fixture, 0, "0042", 0)).unwrap();
    // A conflict takes no id, so a check need not cover it.
    let conflict = fixture.build_batch(0, "0042", &[(1, 9, 0)]);
    assert_eq!(fixture.submit_batch(conflict), Ok(BatchResult::Conflict));
    for batch in [
        build_checked(&fixture, 0, "0043", 0),
        build_checked(&fixture, 0, "42.5", 0),
        build_checked(&fixture, 0, "A42", 0),
        build_checked(&fixture, 1, "42", 0),
        build_checked(&fixture, 0, "42", 1),
        fixture.build_batch(0, "042", &[(2, 1, 0)]),
    ] {
        assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Outcome::Settled])));
    }
    let retry = build_checked(&fixture, 0, "0042", 0);
    assert_eq!(fixture.submit_batch(retry), Err(Unorderable::Duplicate { position: 0 }));
}

#[test]
fn one_block_holds_only_one_spelling() {
    for batch_ids in [["42", "042"], ["042", "42"]] {
        let fixture = Fixture::new(4, 1);
        let key = &fixture.consortium.secrets[0].payment_key;
        let batches = batch_ids.map(|batch_id| build_checked(&fixture, 0, batch_id, 0).sign(key));
        let mut execution = Execution::new(&fixture.ledger);
        execution.advance_time(fixture.time_ms);
        execution.screen_batches(batches.iter(), &fixture.records);
        let [Ok(first), Ok(second)] =
            batches.map(|batch| execution.apply_item(&Item::Batch(batch), &fixture.records));
        assert_eq!((first, get_error_code(second)), (Ok(()), ErrorCode::StaleHistoryCheck));
    }
}

#[test]
fn version_4_orders_both_spellings() {
    let mut fixture = Fixture::with_rules(4, 1, 4);
    for batch_id in ["042", "42"] {
        fixture.submit_batch(build_checked(&fixture, 0, batch_id, 0)).unwrap();
    }
}

/// A table that 0.5.0 wrote has no record of a spelling, and one that was rebuilt since has it.
#[test]
fn no_answer_depends_on_a_record_from_before_the_upgrade() {
    for has_record in [false, true] {
        let mut fixture = Fixture::with_rules(4, 1, 4);
        fixture.submit_batch(build_checked(&fixture, 0, "042", 0)).unwrap();
        if !has_record {
            fixture.records = BatchRecords::default();
        }
        for upgrade in fixture.ledger.list_due_upgrades() {
            fixture.apply_item(upgrade).unwrap();
        }
        fixture.cross_boundary();
        fixture.restore_from_snapshot();
        for batch_id in ["42", "43"] {
            assert_stale(fixture.submit_batch(build_checked(&fixture, 0, batch_id, 0)));
            fixture.submit_batch(build_checked(&fixture, 0, batch_id, 1)).unwrap();
        }
        fixture.submit_batch(build_checked(&fixture, 0, "A42", 0)).unwrap();
    }
}
