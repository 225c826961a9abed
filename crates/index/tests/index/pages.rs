//! A page of a statement reads little more than its own movements.

use std::{fs, os::unix::fs::FileExt};

use meridel_client::StatementQuery;
use meridel_index::{Freshness, HistoryIndex};
use meridel_iso20022::{StatementFormat, StatementPage};

use crate::{Fixture, build_statement_query};

fn build_page_query(period_ms: std::ops::Range<u64>, number: u32, size: u32) -> StatementQuery {
    let format = StatementFormat::Camt053;
    let page = StatementPage::from_options(format, Some(number), Some(size)).unwrap();
    StatementQuery { format, page, ..build_statement_query(period_ms) }
}

async fn check_page(index: &HistoryIndex, query: &StatementQuery) {
    let (file, mut expected_bytes) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
    let expected = index.get_client().write_statement(query, &mut expected_bytes).await;
    let result = index.write_statement(query, Freshness::Fresh, file.reopen().unwrap()).await;
    assert_eq!(result.map_err(|error| error.to_string()), expected.map_err(|error| error.to_string()));
    assert!(fs::read(file.path()).unwrap() == expected_bytes, "{:?}", query.page);
}

#[tokio::test]
async fn pages_equal_those_of_a_scan_in_segments_and_in_memory() {
    let mut fixture = Fixture::start(11).await;
    let (index, mut times_ms) = (fixture.open_index(), Vec::new());
    for (round, transfer_count) in [700, 2500, 1024, 3100, 1, 1500].into_iter().enumerate() {
        fixture.add_entries(5);
        times_ms.push(fixture.get_time_ms());
        fixture.pay_own_bank(&format!("file-{round}"), &Vec::from_iter(1..=transfer_count));
        index.update_index(Freshness::Fresh).await.unwrap();
        if round < 5 && round != 2 {
            index.save_records().await.unwrap();
        }
    }
    for period_ms in [0..u64::MAX, times_ms[1]..times_ms[4]] {
        for (number, size) in
            [(1, 9), (2, 1023), (3, 1024), (400, 10), (13, 512), (88, 100), (9, 1000), (99, 1000)]
        {
            check_page(&index, &build_page_query(period_ms.clone(), number, size)).await;
        }
    }
}

#[tokio::test]
async fn page_reads_no_distant_movement() {
    let fixture = Fixture::start(12).await;
    fixture.pay_own_bank("file", &[1; 10_000]);
    let index = fixture.open_index();
    index.update_index(Freshness::Fresh).await.unwrap();
    index.save_records().await.unwrap();
    let path = fixture.list_segments().into_iter().find(|path| path.extension().is_some()).unwrap();
    // A read of the middle would find this damage, and replace the segment.
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(&[0xff; 8], file.metadata().unwrap().len() / 2).unwrap();
    let (damaged_bytes, index) = (fs::read(&path).unwrap(), fixture.open_index());
    for number in [1, 20, 80, 100] {
        check_page(&index, &build_page_query(0..u64::MAX, number, 100)).await;
    }
    assert!(fs::read(&path).is_ok_and(|bytes| bytes == damaged_bytes));
    assert_eq!(index.remove_damaged_segments().await.unwrap(), 1);
}
