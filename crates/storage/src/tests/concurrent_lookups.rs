//! Lookups on other threads while records move from the pending entries to memtables, runs and merged runs.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use meridel_replica::{Checkpoint, History, TableReader, WriteAheadLog};
use meridel_types::{
    BatchResult, Entry, EntryBody, ExecutedEntry, Outcome, Signature, SignedBatch, Uetr,
    testing::{TEST_TIME_MS, TestConsortium},
};

use super::harness::Harness;

const ENTRY_COUNT: usize = 3_000;
const BLOCK_ENTRY_COUNT: usize = 10;

#[test]
fn another_thread_finds_every_record_that_has_been_appended() {
    let consortium = TestConsortium::new(4, 1);
    // Each UETR also comes under an id that is never appended, so that the screening must find the UETR itself.
    let build_batch = |batch_id: String, index: usize| {
        let mut batch = consortium.build_batch(0, &batch_id, &[(1, 1)]);
        batch.transfers[0].uetr = Some(Uetr((index as u128).to_le_bytes()));
        SignedBatch::new(batch, Signature([0; 64]))
    };
    let batches = Vec::from_iter((0..ENTRY_COUNT).map(|index| build_batch(index.to_string(), index)));
    let copies = Vec::from_iter((0..ENTRY_COUNT).map(|index| build_batch("copy".into(), index)));
    let (mut harness, appended_count) = (Harness::start(1), AtomicUsize::new(0));
    let (reader, store) = (harness.get_store().get_table_reader(), harness.get_store());
    let check_lookups = || {
        for age in [0, 1, 15, 70, 400].into_iter().cycle() {
            let count = appended_count.load(Ordering::Acquire);
            let Some(index) = count.checked_sub(1 + age) else { continue };
            let (batch, uetrs) = (&batches[index], [Uetr((index as u128).to_le_bytes())]);
            assert_eq!(reader.screen_batches(&[&copies[index]]), [false], "{index}");
            assert_eq!(
                reader.find_settled_uetrs(batch.debtor, &uetrs, TEST_TIME_MS).unwrap(),
                [true],
                "{index}"
            );
            let position =
                reader.find_batch_record(&batch.get_id_key()).unwrap().map(|record| record.position);
            assert_eq!(position, Some(index as u64));
            if count == ENTRY_COUNT {
                return;
            }
        }
    };
    thread::scope(|scope| {
        (0..2).for_each(|_| _ = scope.spawn(check_lookups));
        for start in (0..ENTRY_COUNT).step_by(BLOCK_ENTRY_COUNT) {
            let end = start + BLOCK_ENTRY_COUNT;
            let build_entry = |index: usize| {
                let result = BatchResult::Executed(vec![Outcome::Settled]);
                let body = EntryBody::Batch { batch: batches[index].clone(), result };
                ExecutedEntry::new(Entry { epoch: 0, time_ms: TEST_TIME_MS, body }, index as u64, None)
            };
            store.append_shared_entries(&Arc::new((start..end).map(build_entry).collect()), &[]).unwrap();
            appended_count.store(end, Ordering::Release);
            if end.is_multiple_of(5 * BLOCK_ENTRY_COUNT) {
                store
                    .write_checkpoint(Checkpoint { ledger_size: end as u64, epoch: 0, state: Vec::new() })
                    .unwrap();
            }
            thread::yield_now();
        }
    });
}
