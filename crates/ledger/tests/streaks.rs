//! The conditions `signer` and `not_after_ms`.

mod support;

use std::{cell::RefCell, convert::Infallible};

use meridel_ledger::{BatchIndex, BatchRecords, Execution};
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
        (0, Some(7), Some(0), true),
        (0, Some(7), Some(0), true),
        (0, Some(8), Some(1), false),
        (1, None, None, true),
        (1, Some(7), Some(2), false),
        (0, Some(7), Some(1), true),
        (0, None, None, true),
        (0, Some(7), Some(4), false),
        (1, Some(7), Some(3), true),
        (0, Some(7), None, true),
        (0, Some(7), Some(4), false),
        (0, Some(7), Some(5), true),
        (0, Some(8), Some(8), true),
        (0, Some(7), Some(8), false),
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
fn a_copy_after_its_not_after_time_gets_no_entry_and_leaves_its_id_free() {
    let mut fixture = Fixture::new(4, 1);
    let (batch, time_ms) = (build_signed(&fixture, 0, None, None), fixture.time_ms);
    let limit_time = |time_ms| Batch { not_after_ms: Some(time_ms), ..batch.clone() };
    for late in [limit_time(time_ms - 1), Batch { expires_at_ms: 0, ..limit_time(time_ms - 1) }] {
        assert_eq!(get_error_code(fixture.submit_batch(late)), ErrorCode::StaleHistoryCheck);
    }
    assert!(fixture.submit_batch(limit_time(time_ms)).is_ok());
    let result = Fixture::with_rules(4, 1, 3).submit_batch(Batch {
        not_after_ms: Some(u64::MAX),
        ..build_signed(&Fixture::with_rules(4, 1, 3), 0, None, None)
    });
    assert_eq!(get_error_code(result), ErrorCode::UnsupportedVersion);
}

#[test]
fn a_signer_needs_version_4() {
    let mut fixture = Fixture::with_rules(4, 1, 3);
    let batch = build_signed(&fixture, 0, Some(7), None);
    assert_eq!(get_error_code(fixture.submit_batch(batch)), ErrorCode::UnsupportedVersion);
}

#[test]
fn a_check_that_lacks_another_signers_transaction_id_is_stale() {
    let (derived, other_derived) = (Uetr::from_digest([1; 16]), Uetr::from_digest([2; 16]));
    let (own, other_own) = (Uetr([3; 16]), Uetr([4; 16]));
    // The first batch is at position 1, from debtor 0 with digest 1.
    for (first_signer, first_uetr, (debtor, signer, uetr, digest, ledger_size), expected) in [
        (Some(7), own, (0, Some(8), derived, 1, 1), false),
        (Some(7), derived, (0, Some(8), own, 1, 0), false),
        (Some(7), derived, (0, None, other_derived, 1, 1), false),
        (Some(7), derived, (0, Some(7), other_derived, 1, 0), false),
        (Some(7), derived, (0, Some(7), other_derived, 1, 1), true),
        (Some(7), own, (0, Some(8), other_own, 1, 1), true),
        (Some(7), own, (0, Some(8), derived, 1, 2), true),
        (Some(7), own, (0, Some(8), derived, 2, 1), true),
        (Some(7), own, (1, Some(8), derived, 1, 1), true),
        (None, own, (0, Some(8), derived, 1, 1), true),
    ] {
        let mut fixture = Fixture::new(4, 1);
        let mut submit = |debtor, signer_id: Option<u64>, uetr, digest, ledger_size| {
            let mut batch = build_signed(&fixture, debtor, signer_id, None);
            batch.transfers[0].uetr = Some(uetr);
            batch.history_check = Some(HistoryCheck { ledger_size, date: batch.date });
            let digests = vec![Some(TransactionDigest([digest; 16]))];
            batch.transaction_ids =
                Some(TransactionIds { value_date: batch.date, digests, stated_times: None });
            fixture.submit_batch(batch)
        };
        submit(0, None, Uetr([9; 16]), 9, 0).unwrap();
        submit(0, first_signer, first_uetr, 1, 1).unwrap();
        let result = submit(debtor, signer, uetr, digest, ledger_size);
        assert_eq!(
            result.is_ok(),
            expected,
            "{:?}",
            (first_signer, debtor, signer, uetr, digest, ledger_size)
        );
        assert!(expected || get_error_code(result) == ErrorCode::StaleHistoryCheck);
    }
}

/// Records the number of keys in each lookup.
struct CountingIndex<'a>(&'a BatchRecords, RefCell<Vec<usize>>);

impl BatchIndex for CountingIndex<'_> {
    type Error = Infallible;

    fn find_batch_record(&self, key: &BatchKey) -> Result<Option<BatchRecord>, Infallible> {
        self.find_batch_records(&[*key]).map(|found| found[0])
    }

    fn find_batch_records(&self, keys: &[BatchKey]) -> Result<Vec<Option<BatchRecord>>, Infallible> {
        self.1.borrow_mut().push(keys.len());
        self.0.find_batch_records(keys)
    }

    fn find_settled_uetrs(
        &self,
        debtor: BankId,
        uetrs: &[Uetr],
        time_ms: u64,
    ) -> Result<Vec<bool>, Infallible> {
        self.0.find_settled_uetrs(debtor, uetrs, time_ms)
    }

    fn screen_batches(&self, batches: &[&SignedBatch]) -> Vec<bool> {
        self.0.screen_batches(batches)
    }
}

#[test]
fn transaction_ids_take_one_lookup_of_distinct_keys_after_all_other_checks() {
    let fixture = Fixture::new(4, 1);
    let broken_link = Some(ChainLink { is_urgent: false, number: 9, min_previous: Some(5) });
    for (distinct_count, chain_link, expected_counts) in
        [(1, None, &[1, 2][..]), (1_000, None, &[1, 2_000]), (1_000, broken_link, &[1])]
    {
        let batch = fixture.build_batch(0, "a", &[(1, 1, 0); 1_000]);
        let digests =
            (0..1_000_u128).map(|index| Some(TransactionDigest((index % distinct_count).to_le_bytes())));
        let batch = Batch {
            history_check: Some(HistoryCheck { ledger_size: 0, date: batch.date }),
            transaction_ids: Some(TransactionIds {
                value_date: batch.date,
                digests: digests.collect(),
                stated_times: None,
            }),
            chain_link,
            ..batch
        };
        let item = Item::Batch(SignedBatch::new(batch, Signature([0; 64])));
        let index = CountingIndex(&fixture.records, RefCell::default());
        let Ok(verdict) = fixture.ledger.check_item(&item, fixture.time_ms, &index);
        assert_eq!((verdict.is_ok(), &index.1.take()[..]), (chain_link.is_none(), expected_counts));
    }
}

#[test]
fn a_check_is_stale_if_its_own_block_has_the_transaction_id() {
    let fixture = Fixture::new(4, 1);
    let mut execution = Execution::new(&fixture.ledger);
    execution.advance_time(fixture.time_ms);
    let [Ok(first), Ok(second)] = [7, 8].map(|signer_id| {
        let mut batch = build_signed(&fixture, 0, Some(signer_id), None);
        batch.batch_id = format!("from-{signer_id}");
        batch.history_check = Some(HistoryCheck { ledger_size: 0, date: batch.date });
        let digests = vec![Some(TransactionDigest([1; 16]))];
        batch.transaction_ids = Some(TransactionIds { value_date: batch.date, digests, stated_times: None });
        execution.apply_item(&Item::Batch(SignedBatch::new(batch, Signature([0; 64]))), &fixture.records)
    });
    assert_eq!((first, get_error_code(second)), (Ok(()), ErrorCode::StaleHistoryCheck));
}
