//! A bank reads its own entries alone, and no node can hide one.

use std::{ops::Range, time::Duration};

use meridel_client::{ChainCheckpoint, Client, ClientError, ClientOptions};
use meridel_types::{
    api::{ClientFrame, Request, Response},
    testing::TEST_TIME_MS,
    *,
};

use crate::{
    mock_ledger::MockLedger,
    mock_node::{MockCluster, Reply, expect_invalid_answer, get_bank},
};

/// The debtor of each batch. The client is of bank 0.
const DEBTORS: &str = "1001211111111111111101230000021111012";

fn add_batches(ledger: &mut MockLedger, debtors: &str) {
    for debtor in debtors.bytes().map(|digit| usize::from(digit - b'0')) {
        let batch = ledger.consortium.sign_batch(debtor, &ledger.ledger.get_size().to_string(), &[(0, 1)]);
        ledger.submit_item(&Item::Batch(batch)).unwrap();
    }
}

async fn start_cluster() -> MockCluster {
    let cluster = MockCluster::start(5).await;
    add_batches(&mut cluster.lock_state().ledger, DEBTORS);
    cluster
}

fn list_own_positions(debtors: &str, positions: Range<u64>) -> Vec<u64> {
    debtors
        .match_indices('0')
        .map(|(index, _)| index as u64)
        .filter(|index| positions.contains(index))
        .collect()
}

fn get_ledger(cluster: &MockCluster) -> LedgerCommitment {
    cluster.lock_state().ledger.ledger.compute_commitment()
}

async fn read_positions(
    client: &Client,
    positions: Range<u64>,
    ledger: LedgerCommitment,
    checkpoint: Option<ChainCheckpoint>,
) -> Result<(Vec<u64>, Option<ChainCheckpoint>), ClientError> {
    let (mut reader, mut found) = (client.read_debits(positions, ledger, checkpoint).await?, Vec::new());
    while let Some(page) = reader.read_page().await? {
        found.extend(page.entries.iter().map(|(position, _)| position));
    }
    assert!(reader.find_checkpoint().is_none() || reader.compute_root() == Some(ledger.history_root));
    Ok((found, reader.find_checkpoint()))
}

/// Returns the `position` of each request for ranges since the last call.
fn take_listed_positions(cluster: &MockCluster) -> Vec<u64> {
    let find_position = |(_, frame)| match frame {
        ClientFrame::Request { request: Request::GetEntryRanges { position, .. }, .. } => Some(position),
        _ => None,
    };
    std::mem::take(&mut cluster.lock_state().frames).into_iter().filter_map(find_position).collect()
}

#[tokio::test]
async fn reader_gets_exactly_the_own_entries_of_any_range() {
    let cluster = start_cluster().await;
    let (client, ledger) = (cluster.build_client(), get_ledger(&cluster));
    for start in 0..=ledger.size {
        for end in [start + 1, start + 7, u64::MAX] {
            let found = read_positions(&client, start..end, ledger, None).await.unwrap().0;
            assert_eq!(found, list_own_positions(DEBTORS, start..end), "{start}..{end}");
        }
    }
}

#[tokio::test]
async fn reader_continues_from_its_checkpoint_while_the_node_is_ahead() {
    let cluster = MockCluster::start(4).await;
    let add_batch = |index: usize| {
        add_batches(&mut cluster.lock_state().ledger, &DEBTORS[index..=index]);
        get_ledger(&cluster)
    };
    let (ledgers, client) = (Vec::from_iter((0..DEBTORS.len()).map(add_batch)), cluster.build_client());
    for step in [1, 2, 5] {
        let (mut position, mut checkpoint) = (0, None);
        for &ledger in ledgers.iter().step_by(step) {
            let found;
            (found, checkpoint) =
                read_positions(&client, position..u64::MAX, ledger, checkpoint).await.unwrap();
            assert_eq!(found, list_own_positions(DEBTORS, position..ledger.size));
            assert_eq!(take_listed_positions(&cluster)[0], position);
            position = ledger.size;
        }
    }
}

#[tokio::test]
async fn one_range_after_any_number_of_other_entries_needs_one_request() {
    let cluster = start_cluster().await;
    let (client, first) = (cluster.build_client(), get_ledger(&cluster));
    let checkpoint = read_positions(&client, 0..u64::MAX, first, None).await.unwrap().1;
    for (debtors, expected_count) in [("1".repeat(60), 0), ("00".into(), 2)] {
        add_batches(&mut cluster.lock_state().ledger, &debtors);
        take_listed_positions(&cluster);
        let result = read_positions(&client, first.size..u64::MAX, get_ledger(&cluster), checkpoint).await;
        assert_eq!((result.unwrap().0.len(), take_listed_positions(&cluster).len()), (expected_count, 1));
    }
}

#[tokio::test]
async fn checkpoint_of_another_history_hides_nothing() {
    let (cluster, other) = (start_cluster().await, MockCluster::start(5).await);
    add_batches(&mut other.lock_state().ledger, "111");
    let checkpoint = read_positions(&other.build_client(), 0..3, get_ledger(&other), None).await.unwrap().1;
    let result = read_positions(&cluster.build_client(), 3..u64::MAX, get_ledger(&cluster), checkpoint).await;
    assert_eq!(result.unwrap().0, list_own_positions(DEBTORS, 3..u64::MAX));
}

#[tokio::test]
async fn reader_gets_each_reset_of_time_and_under_earlier_rules_all_entries() {
    for (version, expected) in [(RULES_VERSION, vec![1, 3, 5]), (4, Vec::from_iter(1..7))] {
        let cluster = MockCluster::start(4).await;
        let consortium = cluster.consortium.clone().with_rules_version(version);
        let mut ledger = MockLedger::new(consortium.clone());
        add_batches(&mut ledger, "101");
        ledger.pass_motion(MotionAction::ResetTime { from_ms: TEST_TIME_MS, to_ms: TEST_TIME_MS - 1000 });
        add_batches(&mut ledger, "101");
        cluster.lock_state().ledger = ledger;
        let verifier = meridel_client::Verifier::new(consortium.genesis, None).unwrap();
        let client = Client::new(ClientOptions { verifier, ..cluster.build_options() }).unwrap();
        assert_eq!(
            read_positions(&client, 1..u64::MAX, get_ledger(&cluster), None).await.unwrap().0,
            expected
        );
    }
}

#[tokio::test]
async fn lying_node_can_hide_no_entry() {
    type Lie = fn(&mut MockLedger, &Request) -> Option<Response>;
    fn change_ranges(
        ledger: &mut MockLedger,
        request: &Request,
        change: fn(&mut EntryRangePage),
    ) -> Option<Response> {
        let Response::EntryRanges(mut page) = ledger.answer_request(request) else { return None };
        change(&mut page);
        Some(Response::EntryRanges(page))
    }
    fn change_query(
        ledger: &mut MockLedger,
        request: &Request,
        change: fn(&mut SparseQuery),
    ) -> Option<Response> {
        let Request::GetSparseHistory(mut query) = request.clone() else { return None };
        change(&mut query);
        Some(Response::SparseHistory(ledger.build_sparse_page(&query)))
    }
    fn change_items(
        ledger: &mut MockLedger,
        request: &Request,
        change: fn(&mut Vec<SparseItem>),
    ) -> Option<Response> {
        let Response::SparseHistory(mut page) = ledger.answer_request(request) else { return None };
        change(&mut page.items);
        Some(Response::SparseHistory(page))
    }
    let lies: [Lie; 15] = [
        |ledger, request| change_ranges(ledger, request, |page| page.ranges.retain(|range| range.0 != 20)),
        |ledger, request| change_ranges(ledger, request, |page| page.ranges.retain(|range| range.0 != 26)),
        |ledger, request| change_ranges(ledger, request, |page| page.ranges.reverse()),
        |ledger, request| change_ranges(ledger, request, |page| page.ranges.push((u64::MIN, u64::MAX))),
        |ledger, request| change_ranges(ledger, request, |page| page.next_position = u64::MAX),
        |ledger, request| {
            change_ranges(ledger, request, |page| (page.ranges, page.next_position) = (Vec::new(), 0))
        },
        |ledger, request| change_ranges(ledger, request, |page| page.proof.chain = EntryChain::default()),
        |ledger, request| change_ranges(ledger, request, |page| page.proof.summary.start_position = 9),
        // The true chain of a bank without entries.
        |ledger, request| {
            let &Request::GetEntryRanges { position, ledger_size, .. } = request else { return None };
            Some(ledger.answer_request(&Request::GetEntryRanges { bank: get_bank(4), position, ledger_size }))
        },
        // The true chain of an earlier state, or that of another certified history.
        |ledger, request| {
            let &Request::GetEntryRanges { bank, position, .. } = request else { return None };
            let mut earlier = MockLedger::new(ledger.consortium.clone());
            add_batches(&mut earlier, &DEBTORS[..30]);
            Some(earlier.answer_request(&Request::GetEntryRanges { bank, position, ledger_size: 30 }))
        },
        |ledger, request| {
            let mut other = MockLedger::new(ledger.consortium.clone());
            add_batches(&mut other, &"1".repeat(DEBTORS.len()));
            change_ranges(&mut other, request, |_| {})
        },
        |ledger, request| change_query(ledger, request, |query| _ = query.ranges.remove(0)),
        |ledger, request| {
            change_query(ledger, request, |query| (query.ranges, query.end) = (Vec::new(), query.start))
        },
        |ledger, request| change_items(ledger, request, |items| items.swap(1, 2)),
        |ledger, request| {
            change_items(ledger, request, |items| {
                items[0] = SparseItem::Subtree { level: 255, root: Hash::ZERO }
            })
        },
    ];
    for (index, lie) in lies.into_iter().enumerate() {
        let cluster = start_cluster().await;
        cluster.set_behavior(0, move |ledger, request| {
            Reply::Respond(lie(ledger, request).unwrap_or_else(|| ledger.answer_request(request)))
        });
        let (client, ledger) = (cluster.build_client(), get_ledger(&cluster));
        println!("lie {index}");
        expect_invalid_answer(read_positions(&client.without_failover(), 0..u64::MAX, ledger, None).await);
        let found = read_positions(&client, 0..u64::MAX, ledger, None).await.unwrap().0;
        assert_eq!(found, list_own_positions(DEBTORS, 0..u64::MAX));
    }
}

#[tokio::test]
async fn chain_of_a_closed_epoch_is_refused() {
    let cluster = start_cluster().await;
    let ledger = get_ledger(&cluster);
    let mut old_ledger = cluster.lock_state().ledger.clone();
    add_batches(&mut old_ledger, "1");
    cluster.set_behavior(4, move |_, request| Reply::Respond(old_ledger.answer_request(request)));
    let proof = Item::Proof(Box::new(cluster.consortium.build_proof(4)));
    cluster.lock_state().ledger.submit_item(&proof).unwrap();
    let client = cluster.build_client();
    client.get_status().await.unwrap();
    let result =
        read_positions(&client.with_entry_node(get_bank(4)).without_failover(), 0..9, ledger, None).await;
    assert!(expect_invalid_answer(result).contains("epoch 1 has begun"));
}

#[tokio::test]
async fn list_continues_after_a_timeout_and_a_node_that_stops_delays_no_other() {
    let cluster = start_cluster().await;
    let (ledger, expected) = (get_ledger(&cluster), list_own_positions(DEBTORS, 0..u64::MAX));
    let ignore_once = |mut ignored: Option<u64>, is_repeated: bool| {
        move |ledger: &mut MockLedger, request: &Request| match *request {
            Request::GetEntryRanges { position, .. } if ignored == Some(position) => {
                ignored = ignored.filter(|_| is_repeated);
                if is_repeated {
                    Reply::Ignore
                } else {
                    Reply::Respond(Response::Error(ErrorCode::Timeout.with("slow")))
                }
            }
            _ => Reply::Respond(ledger.answer_request(request)),
        }
    };
    cluster.set_behavior(0, ignore_once(Some(12), false));
    let client = cluster.build_client().without_failover();
    assert_eq!(read_positions(&client, 0..u64::MAX, ledger, None).await.unwrap().0, expected);
    assert_eq!(take_listed_positions(&cluster), [0, 6, 12, 12, 18, 24]);

    cluster.set_behavior(0, ignore_once(Some(12), true));
    let client =
        Client::new(ClientOptions { hedge_delay: Duration::from_millis(20), ..cluster.build_options() });
    assert_eq!(read_positions(&client.unwrap(), 0..u64::MAX, ledger, None).await.unwrap().0, expected);
}

#[tokio::test]
async fn search_by_time_fetches_no_entry_for_each_epoch() {
    let cluster = MockCluster::start(4).await;
    let mut times_ms = Vec::new();
    for index in 0..40 {
        let ledger = &mut cluster.lock_state().ledger;
        let (from_ms, bank) = (ledger.time_ms, get_bank(1));
        add_batches(ledger, "1");
        times_ms.extend([from_ms; 2]);
        ledger.pass_motion(match index {
            30 => MotionAction::ResetTime { from_ms, to_ms: from_ms - 10_000 },
            _ => {
                let addresses = Addresses {
                    peer: format!("host:{}", index + 1),
                    ..ledger.ledger.get_members()[1].member.addresses.clone()
                };
                MotionAction::ChangeAddresses { bank, addresses }
            }
        });
        ledger.time_ms = if index == 30 { from_ms - 10_000 } else { from_ms + 1000 };
    }
    let client = cluster.build_client();
    assert_eq!(client.get_status().await.unwrap().epoch, 40);
    for time_ms in (TEST_TIME_MS..TEST_TIME_MS + 32_000).step_by(500) {
        cluster.lock_state().frames.clear();
        let expected = times_ms.iter().rposition(|entry_ms| *entry_ms < time_ms).map_or(0, |index| index + 1);
        assert_eq!(client.find_position_by_time(time_ms, 80).await.unwrap(), expected as u64);
        let is_receipt_request = |(_, frame): &&(usize, ClientFrame)| {
            matches!(frame, ClientFrame::Request { request: Request::GetReceipt { .. }, .. })
        };
        assert!(cluster.lock_state().frames.iter().filter(is_receipt_request).count() <= 5);
    }
}
