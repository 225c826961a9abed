//! A debtor's UETR settles once within its window.

mod support;

use meridel_ledger::{BatchRecords, Execution};
use meridel_types::{
    Batch, BatchResult, DAY_MS, EntryBody, Item,
    Outcome::*,
    testing::{TEST_BALANCE, TEST_TIME_MS},
};
use support::Fixture;

const TOO_MUCH: u64 = 2 * TEST_BALANCE as u64;

#[test]
fn a_second_copy_is_rejected_before_any_other_reason() {
    let mut fixture = Fixture::new(4, 1);
    assert_eq!(
        fixture.execute_payments(0, false, &[(1, 5, 1), (1, 5, 1), (1, 5, 0), (1, 5, 0)]),
        [Settled, DuplicateUetr, Settled, Settled]
    );
    let outcomes =
        fixture.execute_payments(0, false, &[(1, 1, 0), (2, 7, 1), (1, TOO_MUCH, 1), (9, 1, 1), (1, 1, 2)]);
    assert_eq!(outcomes, [Settled, DuplicateUetr, DuplicateUetr, DuplicateUetr, Settled]);
    assert_eq!(fixture.get_balances()[0], TEST_BALANCE - 17);
    assert_eq!(
        fixture.execute_payments(1, false, &[(0, 5, 1)]),
        [Settled],
        "another debtor has its own UETRs"
    );
}

#[test]
fn a_transfer_that_does_not_settle_leaves_its_uetr_free() {
    let mut fixture = Fixture::new(4, 1);
    assert_eq!(
        fixture.execute_payments(0, false, &[(1, TOO_MUCH, 1), (1, 1, 1), (9, 1, 2)]),
        [InsufficientFunds, Settled, UnknownCreditor]
    );
    assert_eq!(
        fixture.execute_payments(0, true, &[(1, 1, 3), (9, 1, 0)]),
        [AtomicBatchRejected, UnknownCreditor]
    );
    let expired = Batch { expires_at_ms: 0, ..fixture.build_batch(0, "late", &[(1, 1, 4)]) };
    assert_eq!(fixture.submit_batch(expired), Ok(BatchResult::Expired));
    assert_eq!(fixture.submit_batch(fixture.build_batch(0, "late", &[(1, 1, 5)])), Ok(BatchResult::Conflict));
    assert_eq!(
        fixture.execute_payments(0, true, &[(1, 1, 2), (1, 1, 3), (1, 1, 4), (1, 1, 5)]),
        [Settled; 4]
    );
}

#[test]
fn an_atomic_batch_reports_a_duplicate_only_if_money_moved() {
    let mut fixture = Fixture::new(4, 1);
    assert_eq!(
        fixture.execute_payments(0, true, &[(1, 1, 1), (1, 1, 1)]),
        [AtomicBatchRejected, RepeatedUetr]
    );
    assert_eq!(fixture.execute_payments(0, true, &[(1, 1, 1)]), [Settled]);
    assert_eq!(
        fixture.execute_payments(0, true, &[(1, 1, 2), (1, 1, 1)]),
        [AtomicBatchRejected, DuplicateUetr]
    );
    assert_eq!(fixture.get_balances()[0], TEST_BALANCE - 1);
}

#[test]
fn batches_of_one_block_see_each_other() {
    let fixture = Fixture::new(4, 1);
    let mut execution = Execution::new(&fixture.ledger);
    execution.advance_time(TEST_TIME_MS);
    let payments: [&[_]; 4] = [&[(1, 1, 1)], &[(1, 1, 2), (1, 1, 1)], &[(1, 1, 1)], &[(1, 1, 2)]];
    for (index, payments) in payments.into_iter().enumerate() {
        let batch = Batch { atomic: true, ..fixture.build_batch(0, &index.to_string(), payments) };
        let item = Item::Batch(batch.sign(&fixture.consortium.secrets[0].payment_key));
        assert_eq!(execution.apply_item(&item, &BatchRecords::default()), Ok(Ok(())));
    }
    let outcomes = execution.finish().entries.into_iter().flat_map(|executed| match executed.entry.body {
        EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } => outcomes,
        other => panic!("expected outcomes, found {other:?}"),
    });
    assert_eq!(
        Vec::from_iter(outcomes),
        [Settled, AtomicBatchRejected, DuplicateUetr, DuplicateUetr, Settled]
    );
}

#[test]
fn screening_changes_no_entry_of_blocks_with_repeated_ids_and_uetrs() {
    let mut fixture = Fixture::new(4, 1);
    let mut seen_outcomes = std::collections::HashSet::new();
    for block_index in 0..8_usize {
        let build_item = |index: usize| {
            let number = block_index * 25 + index % 30;
            let payments = [number * 7 % 251, number * 11 % 241, number * 7 % 251 * (number % 3 / 2)];
            let payments = payments.map(|byte| (1, 1, byte as u8));
            let batch = fixture.build_batch(number % 2, &(number % 170).to_string(), &payments);
            let payment_key = &fixture.consortium.secrets[number % 2].payment_key;
            Item::Batch(Batch { atomic: number.is_multiple_of(5), ..batch }.sign(payment_key))
        };
        let items = Vec::from_iter((0..35).map(build_item));
        let [(expected_verdicts, expected), (verdicts, block)] = [0, items.len()].map(|screened_count| {
            let mut execution = Execution::new(&fixture.ledger);
            execution.advance_time(TEST_TIME_MS);
            execution
                .screen_batches(items[..screened_count].iter().filter_map(Item::as_batch), &fixture.records);
            let verdicts =
                Vec::from_iter(items.iter().map(|item| execution.apply_item(item, &fixture.records)));
            (verdicts, execution.finish())
        });
        assert_eq!(verdicts, expected_verdicts);
        assert_eq!(block.ledger.compute_commitment(), expected.ledger.compute_commitment());
        for executed in block.entries {
            if let EntryBody::Batch { result: BatchResult::Executed(outcomes), .. } = executed.entry.body {
                seen_outcomes.extend(outcomes);
            }
        }
        fixture.ledger = block.ledger;
        fixture.records.extend(block.records);
    }
    assert_eq!(seen_outcomes, [Settled, DuplicateUetr, RepeatedUetr, AtomicBatchRejected].into());
}

#[test]
fn a_uetr_is_taken_to_the_end_of_the_sixth_day_after_it_settled() {
    let mut fixture = Fixture::new(4, 1);
    // The window of this batch ends today, and that of its UETR does not.
    let mut batch = fixture.build_batch(0, "old", &[(1, 1, 1)]);
    batch.date.0 -= 5;
    assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Settled])));
    fixture.time_ms = (TEST_TIME_MS / DAY_MS + 7) * DAY_MS - 1;
    assert_eq!(fixture.execute_payments(0, false, &[(1, 1, 1)]), [DuplicateUetr]);
    fixture.time_ms += 1;
    assert_eq!(fixture.execute_payments(0, false, &[(1, 1, 1)]), [Settled]);
}
