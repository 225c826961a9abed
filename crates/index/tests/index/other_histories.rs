//! Segments of another certified history with the same genesis.

use std::{fs, path::PathBuf, time::Duration};

use meridel_index::{FeedQuery, Freshness, HistoryIndex, IndexError, LookupKey, LookupQuery};
use meridel_types::api::Request;

use crate::{
    Fixture, build_statement_query,
    mock_node::{Reply, get_bank},
};

/// Adds one entry for each of `batch_ids`, and returns an index that has saved them as one segment.
async fn index_payments(fixture: &Fixture, batch_ids: &[&str]) -> HistoryIndex {
    batch_ids.iter().for_each(|batch_id| fixture.pay_own_bank(batch_id, &[1]));
    let index = fixture.open_index();
    index.update_index(Freshness::Fresh).await.unwrap();
    index.save_records().await.unwrap();
    index
}

/// Indexes a segment for each of `batch_id_groups`, and then reverts the ledger and deletes the index.
/// Returns the index, which is still open, and the path and content of its last segment.
async fn discard_history(fixture: &Fixture, batch_id_groups: &[&[&str]]) -> (HistoryIndex, PathBuf, Vec<u8>) {
    let mut ledger = fixture.cluster.lock_state().ledger.clone();
    for batch_ids in batch_id_groups {
        index_payments(fixture, batch_ids).await;
    }
    let is_segment = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "segment");
    let path = fixture.list_segments().into_iter().rfind(is_segment).unwrap();
    let (index, content) = (fixture.open_index(), fs::read(&path).unwrap());
    fs::remove_dir_all(index.get_status().directory).unwrap();
    ledger.time_ms += 1;
    fixture.cluster.lock_state().ledger = ledger;
    (index, path, content)
}

async fn count_transfers(index: &HistoryIndex, batch_id: &str) -> Result<usize, IndexError> {
    let query = LookupQuery::new(LookupKey::BatchId(batch_id.into()));
    Ok(index.find_transfers(&query, Freshness::Fresh).await?.transfers.len())
}

#[tokio::test]
async fn first_segment_of_an_earlier_founding_is_replaced() {
    // The old segment replaces the first new one, or lies beside a longer chain.
    let cases = [(&["old-0"][..], true), (&["old-0", "old-1"], false)];
    for ((old_batch_ids, expects_divergence), query_kind) in
        itertools::iproduct!(cases, ["lookup", "feed", "statement"])
    {
        let fixture = Fixture::start(0).await;
        let (_, path, content) = discard_history(&fixture, &[old_batch_ids]).await;
        index_payments(&fixture, &["new-0"]).await;
        index_payments(&fixture, &["new-1", "new-2"]).await;
        fs::write(path, content).unwrap();

        // The first query repairs the index, so each kind of query needs a fixture of its own.
        let (index, statement) = (fixture.open_index(), build_statement_query(0..u64::MAX));
        if expects_divergence {
            let error = match query_kind {
                "lookup" => count_transfers(&index, "new-0").await.unwrap_err(),
                "feed" => {
                    index.read_feed(FeedQuery::new(get_bank(0), 0), Freshness::Fresh).await.unwrap_err()
                }
                _ => index.write_statement(&statement, Freshness::Fresh, std::io::sink()).await.unwrap_err(),
            };
            assert!(matches!(error, IndexError::Diverged { .. }), "{query_kind}: {error}");
        } else {
            match query_kind {
                "lookup" => assert_eq!(count_transfers(&index, "new-0").await.unwrap(), 1),
                "feed" => fixture.check_feed(&index).await,
                _ => fixture.check_statement(&index, 0..u64::MAX).await,
            }
        }
        let index = fixture.open_index();
        assert_eq!(count_transfers(&index, "new-0").await.unwrap(), 1);
        fixture.check_feed(&index).await;
        fixture.check_statement(&index, 0..u64::MAX).await;
    }
}

#[tokio::test]
async fn later_segment_of_an_earlier_founding_is_replaced() {
    let fixture = Fixture::start(0).await;
    let (_, path, content) = discard_history(&fixture, &[&["old-0"], &["old-1", "old-2"]]).await;
    index_payments(&fixture, &["new-0"]).await;
    index_payments(&fixture, &["new-1"]).await;
    index_payments(&fixture, &["new-2", "new-3"]).await;
    fs::write(&path, content).unwrap();
    let index = fixture.open_index();
    assert_eq!(count_transfers(&index, "new-1").await.unwrap(), 1);
    fixture.check_feed(&index).await;
    index.save_records().await.unwrap();
    assert_eq!((index.get_status().segment_count, path.exists()), (3, false));
}

#[tokio::test]
async fn open_segment_of_an_earlier_founding_is_not_taken_for_its_replacement() {
    let fixture = Fixture::start(0).await;
    let (running, ..) = discard_history(&fixture, &[&["old-0"]]).await;
    index_payments(&fixture, &["new-0"]).await;
    index_payments(&fixture, &["new-1"]).await;
    running.save_records().await.unwrap();
    assert_eq!(count_transfers(&running, "new-0").await.unwrap(), 1);
    assert_eq!(fixture.open_index().get_size(), 2);
}

/// Returns a fixture whose second of three segments is from before every node was reverted to the first entry.
async fn insert_segment_of_a_fork() -> Fixture {
    let fixture = Fixture::start(0).await;
    index_payments(&fixture, &["shared"]).await;
    let (_, path, content) = discard_history(&fixture, &[&["old-1"]]).await;
    for batch_ids in [&[][..], &["new-1"], &["new-2"]] {
        index_payments(&fixture, batch_ids).await.verify_segment_roots().await.unwrap();
    }
    fs::write(path, content).unwrap();
    fixture
}

#[tokio::test]
async fn verification_finds_a_segment_of_a_fork() {
    let error = insert_segment_of_a_fork().await.open_index().verify_segment_roots().await.unwrap_err();
    assert!(matches!(error, IndexError::Diverged { .. }), "{error}");
}

#[tokio::test]
async fn segment_of_a_fork_hides_no_entry_and_is_replaced() {
    let fixture = insert_segment_of_a_fork().await;
    let index = fixture.open_index();
    let error = count_transfers(&index, "new-1").await.unwrap_err();
    assert!(matches!(error, IndexError::Diverged { .. }), "{error}");
    assert_eq!(index.get_size(), 1);
    assert_eq!(count_transfers(&index, "new-1").await.unwrap(), 1);
    index.save_records().await.unwrap();
    let reopened = fixture.open_index();
    assert_eq!(reopened.get_size(), 3);
    fixture.check_feed(&reopened).await;
}

#[tokio::test]
async fn segment_of_a_fork_that_contains_a_range_of_the_chain_deletes_none_of_it() {
    let fixture = Fixture::start(0).await;
    index_payments(&fixture, &["shared"]).await;
    let (_, path, content) = discard_history(&fixture, &[&["old-1", "old-2"]]).await;
    for batch_ids in [&[][..], &["new-1"], &["new-2", "new-3"]] {
        index_payments(&fixture, batch_ids).await;
    }
    fs::write(&path, content).unwrap();
    fixture.open_index().save_records().await.unwrap();
    let index = fixture.open_index();
    assert_eq!((index.get_size(), path.exists()), (4, false));
    fixture.check_feed(&index).await;
}

#[tokio::test]
async fn node_with_another_history_makes_the_index_delete_nothing() {
    let fixture = Fixture::start(0).await;
    let current_ledger = fixture.cluster.lock_state().ledger.clone();
    ["other-0", "other-1"].iter().for_each(|batch_id| fixture.pay_own_bank(batch_id, &[1]));
    let mut other_ledger = std::mem::replace(&mut fixture.cluster.lock_state().ledger, current_ledger);
    let index = index_payments(&fixture, &["current"]).await;
    fixture.cluster.set_behavior(0, move |ledger, request| match request {
        Request::GetHistory { .. } => Reply::Respond(other_ledger.answer_request(request)),
        _ => Reply::Respond(ledger.answer_request(request)),
    });
    let error = index.read_feed(FeedQuery::new(get_bank(0), 0), Freshness::AllowStale).await.unwrap_err();
    assert!(matches!(error, IndexError::Diverged { .. }), "{error}");
    assert_eq!(fixture.open_index().get_size(), 1);
}

#[tokio::test]
async fn longer_fork_behind_a_gap_hides_no_entry() {
    let fixture = Fixture::start(0).await;
    index_payments(&fixture, &["shared"]).await;
    let (_, path, content) = discard_history(&fixture, &[&["old-1", "old-2"]]).await;
    fixture.pay_own_bank("new-1", &[1]);
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(path, content).unwrap();
    let index = fixture.open_index();
    let error = count_transfers(&index, "new-1").await.unwrap_err();
    assert!(matches!(error, IndexError::Diverged { .. }), "{error}");
    assert_eq!(count_transfers(&index, "new-1").await.unwrap(), 1);
}

#[tokio::test]
async fn segment_of_a_fork_that_joins_during_a_wait_is_not_returned() {
    let fixture = Fixture::start(0).await;
    index_payments(&fixture, &["shared"]).await;
    let (_, path, content) = discard_history(&fixture, &[&["old-1"]]).await;
    let index = index_payments(&fixture, &[]).await;
    let wait = index.wait_for_movements(FeedQuery::new(get_bank(0), 1), Duration::from_secs(60));
    let insert_segment = async {
        fs::write(path, content).unwrap();
        index.save_records().await.unwrap();
    };
    let (result, ()) = tokio::join!(biased; wait, insert_segment);
    assert!(matches!(result, Err(IndexError::Diverged { .. })), "{result:?}");
}
