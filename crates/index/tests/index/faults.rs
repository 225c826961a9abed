use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    time::Duration,
};

use meridel_client::StatementQuery;
use meridel_client::{Client, ClientError, ClientOptions, get_unix_ms};
use meridel_index::{FeedQuery, Freshness, HistoryIndex, IndexError, LookupKey, LookupQuery};
use meridel_iso20022::StatementFormat;
use meridel_types::{
    Batch, DAY_MS, Date, ErrorCode, Item, MotionAction,
    api::{Request, Response},
};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use crate::{
    Fixture, build_statement_query,
    mock_ledger::MockLedger,
    mock_node::{LONG_DURATION, Reply, get_bank, wait_until},
};

/// Returns an index with three segments of 20 entries.
async fn create_segments(fixture: &mut Fixture) -> HistoryIndex {
    let index = fixture.open_index();
    for _ in 0..3 {
        fixture.add_entries(20);
        index.update_index(Freshness::Fresh).await.unwrap();
        index.save_records().await.unwrap();
    }
    index
}

#[tokio::test]
async fn damaged_missing_or_swapped_segments_change_no_answer() {
    let damages: [fn(&[std::path::PathBuf]); 5] = [
        |paths| fs::remove_file(&paths[1]).unwrap(),
        |paths| fs::write(&paths[0], []).unwrap(),
        |paths| _ = fs::copy(&paths[0], &paths[2]).unwrap(),
        |paths| fs::remove_dir_all(paths[0].parent().unwrap()).unwrap(),
        |paths| {
            for path in paths {
                let mut bytes = fs::read(path).unwrap();
                bytes[20] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        },
    ];
    for (seed, damage) in std::iter::zip(0.., damages) {
        let mut fixture = Fixture::start(seed).await;
        let running = create_segments(&mut fixture).await;
        damage(&fixture.list_segments());
        let started = fixture.open_index();
        fixture.check_statement(&started, 0..u64::MAX).await;
        fixture.check_answers(&running).await;
        started.save_records().await.unwrap();
        let reopened = fixture.open_index();
        assert_eq!((reopened.remove_damaged_segments().await.unwrap(), reopened.get_size()), (0, 60));
    }
}

#[tokio::test]
async fn damaged_segment_that_cannot_be_deleted_stops_no_feed() {
    let mut fixture = Fixture::start(0).await;
    let running = create_segments(&mut fixture).await;
    let path = &fixture.list_segments()[1];
    // The running index keeps the emptied file open, and nobody can delete a directory as a file.
    fs::write(path, []).unwrap();
    fs::remove_file(path).unwrap();
    fs::create_dir(path).unwrap();
    for index in [running, fixture.open_index()] {
        fixture.check_feed(&index).await;
        assert!(index.get_size() >= 20);
    }
}

#[tokio::test]
async fn undeletable_segment_neither_fails_a_flush_nor_replaces_other_segments() {
    let mut fixture = Fixture::start(0).await;
    let directory = create_segments(&mut fixture).await.get_status().directory;
    for (start, end) in [(0, 1), (20, 100)] {
        fs::create_dir(directory.join(format!("{start:015}-{end:015}.segment"))).unwrap();
    }
    fixture.add_entries(5);
    let index = fixture.open_index();
    index.update_index(Freshness::Fresh).await.unwrap();
    index.save_records().await.unwrap();
    assert_eq!(fixture.open_index().get_size(), 65);
}

#[tokio::test]
async fn segment_of_another_user_stops_no_index() {
    let mut fixture = Fixture::start(0).await;
    create_segments(&mut fixture).await;
    let paths = fixture.list_segments();
    assert_eq!(paths[0].metadata().unwrap().permissions().mode() & 0o777, 0o644);
    fs::set_permissions(&paths[2], Permissions::from_mode(0o000)).unwrap();
    let client = Client::new(fixture.build_options()).unwrap();
    let open_as_other_user = || {
        // Without its capabilities, the mode binds root too. This affects only the thread.
        let mut sets = capabilities(None).unwrap();
        sets.effective = CapabilitySet::empty();
        set_capabilities(None, sets).unwrap();
        HistoryIndex::open(client).unwrap()
    };
    let index = std::thread::scope(|scope| scope.spawn(open_as_other_user).join().unwrap());
    assert_eq!((index.get_size(), paths[2].exists()), (40, false));
    fixture.check_answers(&index).await;
}

#[tokio::test]
async fn stale_feed_and_statement_use_the_nodes_once_the_index_cannot_grow() {
    let fixture = Fixture::start(0).await;
    let index = fixture.open_index();
    let directory = index.get_status().directory;
    fs::create_dir_all(directory.parent().unwrap()).unwrap();
    fs::write(directory, []).unwrap();
    let mut payment_count = 0;
    while index.update_index(Freshness::Fresh).await.is_ok() {
        fixture.pay_own_bank(&format!("b-{payment_count}"), &[1]);
        payment_count += 1;
    }
    let query = FeedQuery::new(get_bank(0), payment_count - 1);
    assert_eq!(index.read_feed(query, Freshness::AllowStale).await.unwrap().movements.len(), 1);
    let query = build_statement_query(0..u64::MAX);
    let statement = index.write_statement(&query, Freshness::AllowStale, std::io::sink()).await.unwrap();
    assert_eq!(statement.summary.credit_sum, payment_count.into());
}

#[tokio::test]
async fn repair_reads_only_the_range_of_the_damaged_segment() {
    let mut fixture = Fixture::start(0).await;
    let index = create_segments(&mut fixture).await;
    let path = &fixture.list_segments()[1];
    let mut bytes = fs::read(path).unwrap();
    bytes[20] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!((index.remove_damaged_segments().await.unwrap(), index.get_size()), (1, 20));
    fixture.cluster.set_behavior(0, |ledger, request| match request {
        // The page after the range may be prefetched.
        Request::GetHistory { position, .. } if !(20..45).contains(position) => Reply::Ignore,
        _ => Reply::Respond(ledger.answer_request(request)),
    });
    fixture.check_lookups(&index).await;
}

#[tokio::test]
async fn lying_node_can_neither_omit_nor_invent_an_entry() {
    let lies: [fn(&MockLedger, u64) -> meridel_types::HistoryPage; 4] = [
        |ledger, position| {
            let mut page = ledger.build_page(position, 3);
            page.entries.drain(..page.entries.len().min(1));
            page
        },
        |ledger, position| {
            let mut page = ledger.build_page(position, 3);
            page.entries.push(ledger.build_receipt(0).unwrap().entry);
            page
        },
        |ledger, position| ledger.build_page(position.saturating_sub(1), 3),
        |ledger, position| ledger.build_page(position, 0),
    ];
    for lie in lies {
        let mut fixture = Fixture::start(0).await;
        fixture.add_entries(12);
        fixture.cluster.set_behavior(0, move |ledger, request| match request {
            Request::GetHistory { position, .. } => Reply::Respond(Response::History(lie(ledger, *position))),
            _ => Reply::Respond(ledger.answer_request(request)),
        });
        let index = fixture.open_index();
        index.update_index(Freshness::AllowStale).await.unwrap();
        fixture.check_answers(&index).await;
        let wait = index.wait_for_movements(FeedQuery::new(get_bank(0), 12), LONG_DURATION);
        let pay = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            fixture.pay_own_bank("withheld", &[5]);
        };
        let (page, ()) = tokio::join!(tokio::time::timeout(Duration::from_secs(30), wait), pay);
        assert_eq!(page.unwrap().unwrap().movements[0].amount, 5);
    }
}

#[tokio::test]
async fn answer_without_a_quorum_is_given_only_on_request_and_is_never_complete() {
    let fixture = Fixture::start(0).await;
    fixture.pay_own_bank("first", &[5]);
    for node_index in 0..4 {
        fixture.cluster.set_behavior(node_index, |ledger, request| match request {
            Request::Read(_) => Reply::Ignore,
            _ => Reply::Respond(ledger.answer_request(request)),
        });
    }
    let (index, query) = (fixture.open_index(), LookupQuery::new(LookupKey::BatchId("first".into())));
    let page = index.find_transfers(&query, Freshness::AllowStale).await.unwrap();
    assert_eq!((page.transfers.len(), page.complete, page.coverage.is_fresh), (1, false, false));
    let short_timeout_index = index.with_client(index.get_client().with_timeout(Duration::from_millis(100)));
    let error = short_timeout_index.find_transfers(&query, Freshness::Fresh).await.unwrap_err();
    assert!(matches!(error, IndexError::Client(ClientError::Unknown { .. })), "{error}");

    let page = index.wait_for_movements(FeedQuery::new(get_bank(0), 0), LONG_DURATION).await.unwrap();
    assert_eq!((page.movements.len(), page.complete), (1, false));

    // Movements need no node at all.
    fixture.pay_own_bank("second", &[6]);
    fixture.cluster.lock_state().frozen_indexes = (0..4).collect();
    let statement_query = build_statement_query(0..u64::MAX);
    let (page, statement) = tokio::join!(
        index.read_feed(FeedQuery::new(get_bank(0), 0), Freshness::AllowStale),
        index.write_statement(&statement_query, Freshness::AllowStale, std::io::sink())
    );
    let (page, statement) = (page.unwrap(), statement.unwrap());
    assert_eq!((page.movements.len(), page.cursor, page.complete), (1, 1, false));
    assert_eq!((statement.summary.credit_sum, statement.is_final), (5, false));
}

#[tokio::test]
async fn index_of_another_history_with_the_same_genesis_is_refused_and_rebuilt() {
    for (entry_count, query_kind) in itertools::iproduct!([1, 2, 3], ["lookup", "wait", "feed", "statement"])
    {
        let fixture = Fixture::start(0).await;
        let empty_ledger = fixture.cluster.lock_state().ledger.clone();
        (1..=2).for_each(|amount| fixture.pay_own_bank("old", &[amount]));
        let index = fixture.open_index();
        index.update_index(Freshness::Fresh).await.unwrap();
        fixture.cluster.lock_state().ledger = empty_ledger;
        (1..=entry_count).for_each(|amount| fixture.pay_own_bank("new", &[amount]));
        let lookup = LookupQuery::new(LookupKey::BatchId("new".into()));
        let feed = FeedQuery { limit: 1, ..FeedQuery::new(get_bank(0), 0) };
        let statement = build_statement_query(0..u64::MAX);
        let error = match query_kind {
            "lookup" => index.find_transfers(&lookup, Freshness::Fresh).await.unwrap_err(),
            "wait" => index.wait_for_movements(feed, LONG_DURATION).await.unwrap_err(),
            "feed" => index.read_feed(feed, Freshness::Fresh).await.unwrap_err(),
            _ => index.write_statement(&statement, Freshness::Fresh, std::io::sink()).await.unwrap_err(),
        };
        assert!(matches!(error, IndexError::Diverged { .. }), "{error}");
        let page = index.find_transfers(&lookup, Freshness::Fresh).await.unwrap();
        assert_eq!(page.transfers.len() as u64, entry_count);
        fixture.check_feed(&index).await;
    }
}

#[tokio::test]
async fn follower_rebuilds_an_index_of_another_history() {
    for is_deleted in [true, false] {
        let fixture = Fixture::start(0).await;
        let empty_ledger = fixture.cluster.lock_state().ledger.clone();
        fixture.pay_own_bank("old", &[1]);
        let index = fixture.open_index();
        index.update_index(Freshness::Fresh).await.unwrap();
        index.save_records().await.unwrap();
        fixture.cluster.lock_state().ledger = empty_ledger;
        (1..=3).for_each(|number| fixture.pay_own_bank(&format!("new-{number}"), &[1]));
        if is_deleted {
            fs::remove_dir_all(index.get_status().directory).unwrap();
        }
        tokio::spawn(index.clone().follow_ledger());
        wait_until(|| index.get_size() == 3).await;
        fixture.check_feed(&index).await;
    }
}

#[tokio::test]
async fn writer_continues_the_segment_of_another_process_that_ends_inside_its_page() {
    let mut fixture = Fixture::start(0).await;
    let (first, second) = (fixture.open_index(), fixture.open_index());
    for (index, entry_count) in [(&first, 4), (&second, 5)] {
        fixture.add_entries(entry_count);
        index.update_index(Freshness::Fresh).await.unwrap();
    }
    first.save_records().await.unwrap();
    second.save_records().await.unwrap();
    let reopened = fixture.open_index();
    assert_eq!((reopened.get_size(), reopened.get_status().segment_count), (9, 2));
    fixture.check_feed(&reopened).await;
    fixture.check_lookups(&reopened).await;
}

#[tokio::test]
async fn only_its_lock_protects_a_temporary_file_whatever_its_time() {
    let mut fixture = Fixture::start(0).await;
    let index = create_segments(&mut fixture).await;
    let [active_path, orphan_path] =
        ["temporary-active", "temporary-orphan"].map(|name| index.get_status().directory.join(name));
    let active_file = fs::File::create(&active_path).unwrap();
    active_file.lock().unwrap();
    active_file.set_modified(std::time::UNIX_EPOCH).unwrap();
    fs::write(&orphan_path, []).unwrap();
    index.save_records().await.unwrap();
    assert_eq!((active_path.exists(), orphan_path.exists()), (true, false));
}

#[tokio::test]
async fn follower_passes_a_node_that_withholds_every_entry() {
    let mut fixture = Fixture::start(0).await;
    fixture.add_entries(5);
    fixture.cluster.set_behavior(0, |ledger, request| match request {
        Request::GetHistory { position, .. } => {
            Reply::Respond(Response::History(ledger.build_page(*position, 0)))
        }
        _ => Reply::Respond(ledger.answer_request(request)),
    });
    tokio::spawn(fixture.open_index().with_max_lag(1).follow_ledger());
    wait_until(|| fixture.open_index().get_size() == 5).await;
}

#[tokio::test]
async fn follower_passes_a_node_that_has_raised_the_hedge_delay() {
    let mut fixture = Fixture::start(0).await;
    fixture.add_entries(5);
    // This node answers its first request only when the second arrives, and then no request for the history.
    let mut request_count = 0;
    fixture.cluster.set_behavior(0, move |ledger, request| {
        request_count += 1;
        match request {
            Request::Read(_) => Reply::Respond(ledger.answer_request(request)),
            _ if request_count == 2 => {
                let response = Response::Receipt(ledger.build_receipt(0).unwrap());
                let frame = meridel_types::api::ServerFrame::Response { id: 0, response };
                Reply::SendBytes(crate::mock_node::encode_frame(&frame))
            }
            _ => Reply::Ignore,
        }
    });
    for node_index in 1..4 {
        fixture.cluster.set_behavior(node_index, |ledger, request| match request {
            Request::GetReceipt { .. } => Reply::Ignore,
            _ => Reply::Respond(ledger.answer_request(request)),
        });
    }
    let options =
        ClientOptions { hedge_delay: meridel_client::DEFAULT_HEDGE_DELAY, ..fixture.build_options() };
    let client = Client::new(options).unwrap();
    let index = HistoryIndex::open(client.clone()).unwrap();
    let start_follower = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        tokio::spawn(index.clone().follow_ledger());
    };
    tokio::join!(client.get_receipt(0), start_follower).0.unwrap();
    wait_until(|| index.get_size() == 5).await;
}

#[tokio::test]
async fn stopped_holder_of_the_merge_lock_leaves_the_segment_count_bounded() {
    let mut fixture = Fixture::start(0).await;
    let _stopped = create_segments(&mut fixture).await;
    let index = fixture.open_index();
    for number in 0..100 {
        fixture.pay_own_bank(&format!("b-{number}"), &[1]);
        index.update_index(Freshness::Fresh).await.unwrap();
        index.save_records().await.unwrap();
    }
    assert!(fixture.list_segments().len() <= 64, "{}", fixture.list_segments().len());
    fixture.check_answers(&fixture.open_index()).await;
}

#[tokio::test]
async fn stale_query_leaves_a_node_with_short_and_slow_pages() {
    let fixture = Fixture::start(0).await;
    (0..60).for_each(|number| fixture.pay_own_bank(&format!("b-{number}"), &[1]));
    let (sender, requests) = std::sync::mpsc::channel();
    fixture.cluster.set_behavior(0, move |ledger, request| {
        if matches!(request, Request::GetHistory { .. }) {
            sender.send(()).unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
        Reply::Respond(ledger.answer_request(request))
    });
    let coverage = fixture.open_index().update_index(Freshness::AllowStale).await.unwrap();
    assert_eq!(coverage.ledger_size, 60);
    assert!(requests.try_iter().count() < 20, "the slow node has served all 20 pages");
}

fn pay_at_time(fixture: &Fixture, time_ms: u64) {
    let consortium = &fixture.cluster.consortium;
    let batch = consortium.build_batch(1, &time_ms.to_string(), &[(0, 5)]);
    let batch = Batch { date: Date::from_unix_ms(time_ms), expires_at_ms: u64::MAX, ..batch };
    let ledger = &mut fixture.cluster.lock_state().ledger;
    ledger.time_ms = time_ms;
    ledger.submit_item(&Item::Batch(batch.sign(&consortium.secrets[1].payment_key))).unwrap();
}

#[tokio::test]
async fn entry_from_the_future_makes_no_stale_statement_final() {
    let (fixture, now_ms) = (Fixture::start(0).await, get_unix_ms());
    let index = fixture.open_index();
    for time_ms in [now_ms - 1000, now_ms + 2 * DAY_MS] {
        pay_at_time(&fixture, time_ms);
    }
    for (end_ms, expected) in
        [(now_ms - 1000, (true, 0)), (now_ms, (false, 10)), (now_ms + DAY_MS, (false, 10))]
    {
        let query = build_statement_query(0..end_ms);
        let statement = index.write_statement(&query, Freshness::AllowStale, std::io::sink()).await.unwrap();
        assert_eq!((statement.is_final, statement.summary.credit_sum), expected);
    }
}

#[tokio::test]
async fn reset_as_the_last_entry_makes_no_stale_statement_final() {
    let fixture = Fixture::start(0).await;
    fixture.pay_own_bank("before", &[5]);
    let to_ms = fixture.get_time_ms();
    fixture.cluster.lock_state().ledger.time_ms += 60_000;
    fixture.pay_own_bank("ahead", &[5]);
    let action = MotionAction::ResetTime { from_ms: fixture.get_time_ms(), to_ms };
    fixture.cluster.lock_state().ledger.pass_motion(action);
    let is_final = async |end_ms| {
        let (index, query) = (fixture.open_index(), build_statement_query(0..end_ms));
        let statement = index.write_statement(&query, Freshness::AllowStale, std::io::sink()).await.unwrap();
        index.save_records().await.unwrap();
        statement.is_final
    };
    assert_eq!([is_final(to_ms).await, is_final(to_ms + 1000).await], [true, false]);
    fixture.cluster.lock_state().ledger.time_ms = to_ms + 2000;
    fixture.pay_own_bank("after", &[5]);
    assert!(is_final(to_ms + 1000).await);
    fixture.check_statement(&fixture.open_index(), 0..to_ms + 1000).await;
}

#[tokio::test]
async fn node_that_lacks_a_past_reset_makes_no_incomplete_statement_final() {
    let fixture = Fixture::start(0).await;
    fixture.pay_own_bank("before", &[5]);
    let to_ms = fixture.get_time_ms();
    fixture.cluster.lock_state().ledger.time_ms += 60_000;
    fixture.pay_own_bank("ahead", &[5]);
    let mut old_ledger = fixture.cluster.lock_state().ledger.clone();
    fixture.cluster.set_behavior(0, move |_, request| match request {
        Request::Read(_) | Request::GetHistory { position: 3.., .. } => {
            Reply::Respond(Response::Error(ErrorCode::Unavailable.with("the node is cut off")))
        }
        _ => Reply::Respond(old_ledger.answer_request(request)),
    });
    let action = MotionAction::ResetTime { from_ms: fixture.get_time_ms(), to_ms };
    fixture.cluster.lock_state().ledger.pass_motion(action);
    fixture.cluster.lock_state().ledger.time_ms = to_ms + 500;
    fixture.pay_own_bank("after", &[5]);
    fixture.cluster.lock_state().ledger.time_ms = to_ms + 2000;
    fixture.pay_own_bank("next", &[5]);
    // First the other nodes are down, and the stale node has no quorum for a read.
    (1..4).for_each(|index| fixture.cluster.set_behavior(index, |_, _| Reply::Ignore));
    assert_eq!(write_stale_statement(&fixture, to_ms + 1000).await, (false, 5));
    for index in 1..4 {
        fixture.cluster.set_behavior(index, |ledger, request| Reply::Respond(ledger.answer_request(request)));
    }
    assert_eq!(write_stale_statement(&fixture, to_ms + 1000).await, (true, 15));
}

/// The ledger's times are before the local clock, as on a host whose clock is ahead with the voters'.
#[tokio::test]
#[should_panic(expected = "a final statement lacks a payment")]
async fn known_issue_a_statement_is_final_too_early_if_the_local_clock_is_ahead_too() {
    let fixture = Fixture::start(0).await;
    fixture.pay_own_bank("before", &[5]);
    let to_ms = fixture.get_time_ms();
    pay_at_time(&fixture, to_ms + 60_000);
    let (is_final, credit_sum) = write_stale_statement(&fixture, to_ms + 1000).await;
    let action = MotionAction::ResetTime { from_ms: fixture.get_time_ms(), to_ms };
    fixture.cluster.lock_state().ledger.pass_motion(action);
    [500, 2000].into_iter().for_each(|delay_ms| pay_at_time(&fixture, to_ms + delay_ms));
    let (_, expected) = write_stale_statement(&fixture, to_ms + 1000).await;
    assert!(!is_final || credit_sum == expected, "a final statement lacks a payment");
}

/// Returns `is_final` and the sum of the credits, from a new process that saves its index.
async fn write_stale_statement(fixture: &Fixture, end_ms: u64) -> (bool, i128) {
    let (index, query) = (fixture.open_index(), build_statement_query(0..end_ms));
    let statement = index.write_statement(&query, Freshness::AllowStale, std::io::sink()).await.unwrap();
    index.save_records().await.unwrap();
    (statement.is_final, statement.summary.credit_sum)
}

#[tokio::test]
async fn stored_confirmation_makes_a_statement_final_without_a_quorum() {
    let fixture = Fixture::start(0).await;
    fixture.pay_own_bank("within", &[5]);
    let end_ms = fixture.get_time_ms() + 1000;
    fixture.cluster.lock_state().ledger.time_ms += 60_000;
    fixture.pay_own_bank("after", &[5]);
    let index = fixture.open_index();
    index.update_index(Freshness::Fresh).await.unwrap();
    index.save_records().await.unwrap();
    (0..4).for_each(|index| fixture.cluster.set_behavior(index, |_, _| Reply::Ignore));
    assert_eq!(write_stale_statement(&fixture, end_ms).await, (true, 5));
    let path = index.get_status().directory.join("confirmation");
    let mut bytes = fs::read(&path).unwrap();
    bytes[15] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(write_stale_statement(&fixture, end_ms).await, (false, 5));
}

#[tokio::test]
async fn ledger_time_that_is_ahead_makes_no_fresh_statement_final() {
    let (fixture, now_ms) = (Fixture::start(0).await, get_unix_ms());
    fixture.pay_own_bank("before", &[5]);
    pay_at_time(&fixture, now_ms + 2 * DAY_MS);
    let index = fixture.open_index();
    for (end_ms, expected) in [(now_ms, true), (now_ms + DAY_MS, false)] {
        let query = build_statement_query(0..end_ms);
        let indexed = index.write_statement(&query, Freshness::Fresh, std::io::sink()).await.unwrap();
        let scanned = index.get_client().write_statement(&query, std::io::sink()).await.unwrap();
        assert_eq!((indexed.is_final, indexed.summary.credit_sum), (expected, 5));
        assert_eq!(indexed, scanned);
    }
}

#[tokio::test]
async fn feed_and_statements_need_no_usable_index() {
    let fixture = Fixture::start(0).await;
    // More pages than the index keeps in memory.
    (1..=1600).for_each(|amount| fixture.pay_own_bank(&amount.to_string(), &[amount % 7 + 1]));
    fixture.check_statement(&fixture.open_index().with_max_lag(10), 0..u64::MAX).await;
    let directory = fixture.open_index().get_status().directory;
    fs::create_dir_all(directory.parent().unwrap()).unwrap();
    fs::write(directory, "no directory").unwrap();
    let index = fixture.open_index();
    let page = index.read_feed(FeedQuery::new(get_bank(0), 0), Freshness::Fresh).await.unwrap();
    assert_eq!((page.movements.len(), page.complete), (1600, true));
    fixture.check_statement(&index, 0..u64::MAX).await;
    let error = index
        .find_transfers(&LookupQuery::new(LookupKey::BatchId("1".into())), Freshness::Fresh)
        .await
        .unwrap_err();
    assert!(matches!(error, IndexError::Io { .. }), "{error}");
}

/// Reports the length of each write, and blocks until the test has received it.
struct ReportingWriter(tokio::sync::mpsc::Sender<usize>);

impl std::io::Write for ReportingWriter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.blocking_send(bytes.len()).unwrap();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn abandoned_statement_stops() {
    let fixture = Fixture::start(0).await;
    (0..4).for_each(|number| fixture.pay_own_bank(&format!("b-{number}"), &[1; 10_000]));
    let query = StatementQuery { format: StatementFormat::Csv, ..build_statement_query(0..u64::MAX) };
    let mut byte_counts = Vec::new();
    for is_abandoned in [false, true] {
        let ((sender, mut lengths), index) = (tokio::sync::mpsc::channel(1), fixture.open_index());
        let query = query.clone();
        let task = tokio::spawn(async move {
            index.write_statement(&query, Freshness::Fresh, ReportingWriter(sender)).await
        });
        let mut byte_count = lengths.recv().await.unwrap();
        if is_abandoned {
            task.abort();
            assert!(task.await.unwrap_err().is_cancelled());
        }
        while let Some(length) = lengths.recv().await {
            byte_count += length;
        }
        byte_counts.push(byte_count);
    }
    assert!(byte_counts[1] < byte_counts[0] / 2, "{byte_counts:?}");
}
