use std::{ops::Range, time::Duration};

use meridel_client::StatementQuery;
use meridel_index::{FeedQuery, Freshness, IndexError, LookupKey, LookupQuery};
use meridel_iso20022::StatementFormat;
use meridel_types::{api::Request, testing::TEST_TIME_MS, *};

use crate::{
    Fixture, build_statement_query,
    mock_node::{LONG_DURATION, get_bank, wait_until},
};

#[tokio::test]
async fn answers_equal_a_scan_while_processes_write_and_merge_overlapping_ranges() {
    let mut fixture = Fixture::start(1).await;
    let indexes = [(); 3].map(|()| fixture.open_index());
    for round in 0..24 {
        fixture.add_entries(1 + round % 7);
        let (first, second) = (&indexes[round % 3], &indexes[round * round % 2]);
        let update = async |index: &meridel_index::HistoryIndex| {
            index.update_index(Freshness::Fresh).await.unwrap();
            index.save_records().await.unwrap();
        };
        tokio::join!(update(first), update(second));
        if round % 8 == 7 {
            fixture.add_entries(2);
            fixture.check_answers(&indexes[round % 3]).await;
        }
    }
    assert!(fixture.list_segments().len() <= 6, "{:?}", fixture.list_segments());
    fixture.check_answers(&fixture.open_index()).await;
}

#[tokio::test]
async fn indexed_history_is_not_read_again() {
    let mut fixture = Fixture::start(2).await;
    fixture.add_entries(40);
    let index = fixture.open_index();
    let error = index.with_max_lag(39).update_index(Freshness::Fresh).await.unwrap_err();
    assert!(matches!(error, IndexError::Behind { entry_count: 0, ledger_size: 40 }), "{error}");
    index.with_max_lag(40).update_index(Freshness::Fresh).await.unwrap();
    index.save_records().await.unwrap();
    fixture.cluster.lock_state().frames.clear();

    let index = fixture.open_index();
    fixture.check_lookups(&index).await;
    index.read_feed(FeedQuery::new(get_bank(0), 0), Freshness::Fresh).await.unwrap();
    index
        .write_statement(&build_statement_query(0..u64::MAX), Freshness::Fresh, std::io::sink())
        .await
        .unwrap();
    let is_page_request = |(_, frame): &(usize, api::ClientFrame)| {
        matches!(frame, api::ClientFrame::Request { request: Request::GetHistory { .. }, .. })
    };
    assert!(!fixture.cluster.lock_state().frames.iter().any(is_page_request));
}

#[tokio::test]
async fn statements_and_since_follow_resets_of_ledger_time() {
    let mut fixture = Fixture::start(3).await;
    let index = fixture.open_index();
    for step_back_ms in [12_000, 30_000] {
        fixture.add_entries(25);
        index.update_index(Freshness::Fresh).await.unwrap();
        index.save_records().await.unwrap();
        let from_ms = fixture.get_time_ms();
        let to_ms = from_ms - step_back_ms;
        {
            let ledger = &mut fixture.cluster.lock_state().ledger;
            ledger.pass_motion(MotionAction::ResetTime { from_ms, to_ms });
            ledger.time_ms = to_ms;
        }
        assert!(fixture.get_time_ms() < from_ms);
        fixture.check_answers(&index).await;
    }
    fixture.add_entries(45);
    let client = index.get_client();
    let (size, key) = (client.get_status().await.unwrap().ledger_size, LookupKey::Reference("1".into()));
    let all = index.find_transfers(&LookupQuery::new(key.clone()), Freshness::Fresh).await.unwrap().transfers;
    for since_ms in (TEST_TIME_MS - 9000..fixture.get_time_ms()).step_by(2500) {
        fixture.check_statement(&index, since_ms..since_ms + 2500).await;
        let start = client.find_position_by_time(since_ms, size).await.unwrap();
        let query = LookupQuery { since_ms, ..LookupQuery::new(key.clone()) };
        let found = index.find_transfers(&query, Freshness::Fresh).await.unwrap().transfers;
        assert_eq!(found.len(), all.iter().filter(|found| found.position >= start).count());
    }
}

#[tokio::test]
async fn frequent_identifier_is_returned_in_pages() {
    let fixture = Fixture::start(4).await;
    (1..=130).for_each(|amount| fixture.pay_own_bank("same", &[amount]));
    let (index, mut query) = (fixture.open_index(), LookupQuery::new(LookupKey::BatchId("same".into())));
    let first = index.find_transfers(&query, Freshness::Fresh).await.unwrap();
    assert_eq!((first.transfers.len(), first.next_cursor, first.complete), (100, Some(100), false));
    query.cursor = 100;
    let second = index.find_transfers(&query, Freshness::Fresh).await.unwrap();
    assert_eq!((second.transfers.len(), second.next_cursor, second.complete), (30, None, true));
    query.cursor = 131;
    let error = index.find_transfers(&query, Freshness::Fresh).await.unwrap_err();
    assert!(error.to_string().contains("past the ledger size 130"), "{error}");
}

#[tokio::test]
async fn waiting_caller_gets_only_credits_and_a_follower_serves_other_processes() {
    let fixture = Fixture::start(5).await;
    let index = fixture.open_index();
    let query = FeedQuery { credits_only: true, ..FeedQuery::new(get_bank(0), 0) };
    index.get_client().submit_batch(&fixture.cluster.sign_batch("debit")).await.unwrap();
    let empty = index.wait_for_movements(query, Duration::from_millis(50)).await.unwrap();
    assert_eq!((empty.movements.len(), empty.cursor, empty.complete), (0, 1, true));

    tokio::spawn(index.clone().follow_ledger());
    let pay = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        fixture.pay_own_bank("credit", &[5, 6]);
    };
    let (page, ()) = tokio::join!(index.wait_for_movements(query, LONG_DURATION), pay);
    assert_eq!(page.unwrap().movements, fixture.list_expected_movements(get_bank(0))[1..]);
    wait_until(|| fixture.open_index().get_size() == 2).await;
}

/// Returns the id, `is_replacement` and the bytes of a camt.053 statement, which must equal those of a scan.
async fn write_camt_statement(fixture: &Fixture, period_ms: Range<u64>) -> (String, bool, String) {
    let query = StatementQuery { format: StatementFormat::Camt053, ..build_statement_query(period_ms) };
    let (index, file, mut scanned) =
        (fixture.open_index(), tempfile::NamedTempFile::new().unwrap(), Vec::new());
    let statement = index.write_statement(&query, Freshness::Fresh, file.reopen().unwrap()).await.unwrap();
    assert_eq!(index.get_client().write_statement(&query, &mut scanned).await.unwrap(), statement);
    let xml = std::fs::read_to_string(file.path()).unwrap();
    assert_eq!((xml.as_bytes(), xml.contains("REPLACEMENT")), (&scanned[..], statement.is_replacement));
    (xml.split("MsgId>").nth(1).unwrap().into(), statement.is_replacement, xml)
}

#[tokio::test]
async fn only_a_statement_that_a_reset_has_reopened_gets_a_new_id() {
    let (fixture, start_ms) = (Fixture::start(0).await, TEST_TIME_MS + 1000);
    let pay_at_time = |offset_ms: u64| {
        fixture.cluster.lock_state().ledger.time_ms = start_ms + offset_ms;
        fixture.pay_own_bank(&offset_ms.to_string(), &[5]);
    };
    let write_statement =
        |offset_ms| write_camt_statement(&fixture, start_ms + offset_ms..start_ms + offset_ms + 1000);
    [100, 1100, 5000].into_iter().for_each(pay_at_time);
    let (closed, mut ids) = (write_statement(0).await, vec![write_statement(1000).await.0]);
    for offset_ms in [1200, 1300] {
        let action = MotionAction::ResetTime { from_ms: fixture.get_time_ms(), to_ms: start_ms + offset_ms };
        fixture.cluster.lock_state().ledger.pass_motion(action);
        [offset_ms, 5000 + offset_ms].into_iter().for_each(pay_at_time);
        let (id, is_replacement, _) = write_statement(1000).await;
        assert!(is_replacement && !ids.contains(&id), "{id} after the reset to {offset_ms}");
        ids.push(id);
        assert_eq!(write_statement(0).await, closed);
    }
    pay_at_time(9000);
    assert_eq!((write_statement(1000).await.0, write_statement(6000).await.1), (ids[2].clone(), false));

    let interim_id = write_statement(9000).await.0;
    fixture.pay_own_bank("same-time", &[5]);
    assert_ne!(write_statement(9000).await.0, interim_id);
}
