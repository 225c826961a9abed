//! Segments of another certified history with the same genesis.

use std::{fs, path::PathBuf};

use meridel_index::{FeedQuery, Freshness, HistoryIndex, IndexError, LookupKey, LookupQuery};

use crate::{Fixture, build_statement_query, mock_node::get_bank};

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
async fn first_segment_of_an_earlier_founding_is_refused() {
    // The old segment ends at the start of the last new one, or overlaps it.
    for old_batch_ids in [&["old-0"][..], &["old-0", "old-1"]] {
        let fixture = Fixture::start(0).await;
        let (_, path, content) = discard_history(&fixture, &[old_batch_ids]).await;
        index_payments(&fixture, &["new-0"]).await;
        index_payments(&fixture, &["new-1", "new-2"]).await;
        fs::write(path, content).unwrap();
        let (index, query) = (fixture.open_index(), build_statement_query(0..u64::MAX));
        for error in [
            count_transfers(&index, "new-0").await.unwrap_err(),
            index.read_feed(FeedQuery::new(get_bank(0), 0), Freshness::Fresh).await.unwrap_err(),
            index.write_statement(&query, Freshness::Fresh, std::io::sink()).await.unwrap_err(),
        ] {
            assert!(matches!(error, IndexError::Diverged { .. }), "{error}");
        }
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
#[should_panic(expected = "a fresh lookup lacks a payment")]
async fn known_issue_a_segment_of_a_fork_hides_entries() {
    let fixture = insert_segment_of_a_fork().await;
    let result = count_transfers(&fixture.open_index(), "new-1").await;
    assert!(!matches!(result, Ok(0)), "a fresh lookup lacks a payment");
}
