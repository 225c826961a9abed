use meridel_client::{BusinessTimeZone, Client, ClientError, StatementQuery};
use meridel_types::{
    api::{Request, Response},
    testing::{TEST_BALANCE, TEST_TIME_MS, get_euro},
    *,
};

use crate::mock_node::{MockCluster, Reply, get_bank};

const UETR: Uetr = Uetr([7; 16]);

/// Gives bank 1 the movements of `EXPECTED_AMOUNTS`, one second apart, over two epochs.
async fn start_cluster_with_history() -> MockCluster {
    let cluster = MockCluster::start(5).await;
    let consortium = &cluster.consortium;
    let mut with_uetr = consortium.build_batch(2, "uetr", &[(3, 1), (1, 30)]);
    with_uetr.transfers[1].uetr = Some(UETR);
    let fund = MotionAction::Fund { bank: get_bank(1), currency: get_euro(), amount: 500 };
    let items = [
        Item::Batch(consortium.sign_batch(0, "credit", &[(1, 10), (2, 99)])),
        Item::Batch(consortium.sign_batch(1, "debit", &[(0, 20), (0, MAX_AMOUNT)])),
        Item::Batch(consortium.sign_batch(1, "debit", &[(0, 21)])),
        Item::Batch(consortium.sign_batch(2, "unrelated", &[(3, 99)])),
        Item::Proof(Box::new(consortium.build_proof(4))),
        Item::Batch(with_uetr.sign(&consortium.secrets[2].payment_key)),
        Item::Motion(Box::new(consortium.approve_motion(fund, 0))),
        Item::Batch(consortium.sign_batch(1, "last", &[(2, 40)])),
    ];
    for item in items {
        let ledger = &mut cluster.lock_state().ledger;
        ledger.submit_item(&item).unwrap();
        ledger.time_ms += 1000;
    }
    cluster
}

const EXPECTED_AMOUNTS: [i64; 5] = [10, -20, 30, 500, -40];

async fn read_amounts(client: &Client, cursor: u64) -> Result<Vec<i64>, ClientError> {
    let mut feed = client.open_feed(get_bank(1), cursor).await?;
    let mut amounts = Vec::new();
    while let Some(page) = feed.read_page().await? {
        amounts.extend(page.movements.iter().map(|movement| movement.amount));
    }
    Ok(amounts)
}

#[tokio::test]
async fn feed_explains_the_balance_and_resumes_at_any_cursor() {
    let cluster = start_cluster_with_history().await;
    let client = cluster.build_client();
    let balance = client.get_balance(get_bank(1), get_euro()).await.unwrap().balance;
    assert_eq!(balance, TEST_BALANCE + EXPECTED_AMOUNTS.iter().sum::<i64>());
    for (cursor, skipped_count) in [0, 1, 2, 2, 2, 2, 3, 4, 5].into_iter().enumerate() {
        assert_eq!(read_amounts(&client, cursor as u64).await.unwrap(), EXPECTED_AMOUNTS[skipped_count..]);
    }
    assert!(read_amounts(&client, 9).await.unwrap_err().to_string().contains("past the ledger size 8"));
}

#[tokio::test]
async fn lying_node_can_omit_no_entry() {
    let lies: [fn(&crate::mock_ledger::MockLedger, u64) -> HistoryPage; 4] = [
        |ledger, position| {
            let mut page = ledger.build_page(position, 3);
            page.entries.remove(0);
            page
        },
        |ledger, position| ledger.build_page((position + 1) % 8, 3),
        |ledger, position| HistoryPage { entries: Vec::new(), ..ledger.build_page(position, 3) },
        // A valid empty page, which claims that the history ends early.
        |ledger, position| ledger.build_page(position, 0),
    ];
    for lie in lies {
        let cluster = start_cluster_with_history().await;
        cluster.set_behavior(0, move |ledger, request| match request {
            Request::GetHistory { position, .. } => Reply::Respond(Response::History(lie(ledger, *position))),
            _ => Reply::Respond(ledger.answer_request(request)),
        });
        let client = cluster.build_client();
        assert!(read_amounts(&client.without_failover(), 0).await.is_err());
        assert_eq!(read_amounts(&client, 0).await.unwrap(), EXPECTED_AMOUNTS);
    }
}

#[tokio::test]
async fn two_certified_histories_are_reported() {
    let cluster = MockCluster::start(4).await;
    let mut fork = cluster.lock_state().ledger.clone();
    fork.submit_item(&Item::Batch(cluster.sign_batch("fork"))).unwrap();
    cluster.lock_state().ledger.submit_item(&Item::Batch(cluster.sign_batch("b"))).unwrap();
    cluster.set_behavior(0, move |ledger, request| match request {
        Request::GetHistory { .. } => Reply::Respond(fork.answer_request(request)),
        _ => Reply::Respond(ledger.answer_request(request)),
    });
    assert!(matches!(read_amounts(&cluster.build_client(), 0).await, Err(ClientError::Inconsistent(_))));
}

#[tokio::test]
async fn transfer_is_found_by_uetr_within_the_time_range() {
    let cluster = start_cluster_with_history().await;
    let client = cluster.build_client();
    let matches = client.find_transfers_by_uetr(UETR, TEST_TIME_MS + 5000).await.unwrap();
    assert!(matches!(&matches[..], [(Receipt { position: 5, .. }, 1)]));
    assert!(client.find_transfers_by_uetr(UETR, TEST_TIME_MS + 5001).await.unwrap().is_empty());
    assert!(client.find_transfers_by_uetr(Uetr([8; 16]), 0).await.unwrap().is_empty());
}

#[tokio::test]
async fn consecutive_statements_add_up_to_the_balance() {
    let cluster = start_cluster_with_history().await;
    let client = cluster.build_client();
    let mut balance = TEST_BALANCE;
    for (seconds, change, is_final) in
        [(0..1, 10, true), (1..6, 10, true), (6..7, 500, true), (7..60, -40, false)]
    {
        let query = StatementQuery {
            bank: get_bank(1),
            currency: get_euro(),
            period_ms: TEST_TIME_MS + 1000 * seconds.start..TEST_TIME_MS + 1000 * seconds.end,
            time_zone: BusinessTimeZone::default(),
            format: meridel_iso20022::StatementFormat::Csv,
            page: None,
        };
        let statement = client.write_statement(&query, std::io::sink()).await.unwrap();
        assert_eq!(statement.summary.opening_balance, balance);
        balance += change;
        assert_eq!((statement.summary.closing_balance, statement.is_final), (balance, is_final));
    }
    assert_eq!(client.get_balance(get_bank(1), get_euro()).await.unwrap().balance, balance);
    let query = StatementQuery {
        bank: get_bank(1),
        currency: get_euro(),
        period_ms: TEST_TIME_MS + DAY_MS..TEST_TIME_MS + 2 * DAY_MS,
        time_zone: BusinessTimeZone::default(),
        format: meridel_iso20022::StatementFormat::Camt053,
        page: None,
    };
    let error = client.write_statement(&query, std::io::sink()).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::Invalid(error) if error.message.contains("has not begun")),
        "{error}"
    );
}

/// A runtime that shuts down cancels its tasks in any order.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancelled_history_fetch_is_an_error() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.build_client();
    let receipt = client.submit_batch(&cluster.sign_batch("b")).await.unwrap();
    (0..4).for_each(|index| cluster.set_behavior(index, |_, _| Reply::Ignore));
    let mut reader = client.read_history(0, receipt.certificate.header.ledger);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    runtime.shutdown_background();
    let mut read = std::pin::pin!(reader.read_page());
    let result = std::future::poll_fn(|context| {
        let _runtime_guard = handle.enter();
        read.as_mut().poll(context)
    });
    assert!(matches!(result.await, Err(ClientError::Unknown { .. })));
}
