//! Leaders that sign a block with a forged batch or a false header, on each route that a batch can take.

use std::sync::Arc;

use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Cut, LaneRange, Message, PullResponse};
use meridel_sim::{MILLISECOND_US, Violation};
use meridel_types::{Hash, Header, Item, SignedBatch};

use crate::{forgery::*, support::*};

#[derive(Clone, Copy, Debug)]
enum Route {
    PulledRange,
    InlineWork,
    WholeBlock,
}

/// Returns true if a follower votes for the first block of the leader, which pays from another bank's account.
/// The leader signs the header after `edit_header`.
fn is_voted_for(route: Route, is_forged: bool, edit_header: fn(&mut Header)) -> Result<bool, Violation> {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.declare_faulty(leader);
    cluster.pause_node(leader);
    let own_item = build_padding_batch(&cluster, leader, "own", 1);
    cluster.submit_once(leader, own_item.clone());
    let mut cut = resume_and_take_cut(&mut cluster, leader)?;
    cluster.isolate_nodes(&[leader]);
    cluster.pause_node(leader);

    let payment = cluster.build_batch(followers[0], "payment", 1);
    let batch = match is_forged {
        true => SignedBatch::new(payment, *get_batch(own_item).get_signature()),
        false => get_batch(cluster.sign_batch(payment)),
    };
    let mut block = cut.proposal.clone();
    block.payload.items = vec![Item::Batch(batch.clone())];
    let mut execution = Execution::new(&Ledger::new(Arc::clone(&cluster.genesis)).unwrap());
    execution.advance_time(block.header.ledger.time_ms);
    assert_eq!(execution.apply_item(&block.payload.items[0], &BatchRecords::default()), Ok(Ok(())));
    (block.header.ledger, block.header.payload_hash) =
        (execution.finish().ledger.compute_commitment(), block.payload.compute_hash());
    edit_header(&mut block.header);
    sign_proposal(&mut block, leader, cluster.chain_id);
    (cut.proposal.header, cut.proposal.signature) = (block.header, block.signature);

    let (height, hash) = (block.header.height, block.header.compute_hash());
    let vote_count = cluster.count_messages(
        move |envelope| matches!(&envelope.message, Message::Vote(vote) if vote.statement.block_hash == hash),
    );
    let message = match route {
        Route::PulledRange => {
            let range =
                LaneRange { length: 4 + batch.get_encoded_length() as u64, checksum: 0, ..cut.ranges[0] };
            cluster.inject_copies(
                leader,
                &followers,
                &Message::Cut(Cut { ranges: vec![range], ..cut }.into()),
            );
            cluster.wait_until("the followers pull", |cluster| cluster.sum_counter("range_pulls") >= 3)?;
            Message::PullResponse(PullResponse { height, hash, ranges: vec![(range, vec![batch])] }.into())
        }
        Route::InlineWork => Message::Cut(Cut { proposal: block, ranges: Vec::new(), ..cut }.into()),
        Route::WholeBlock => Message::Proposal(block.into()),
    };
    cluster.inject_copies(leader, &followers, &message);
    cluster.run_for(15 * MILLISECOND_US)?;
    Ok(vote_count.get() > 0)
}

const ROUTES: [Route; 3] = [Route::PulledRange, Route::InlineWork, Route::WholeBlock];

#[test]
fn voters_vote_for_a_batch_only_with_its_debtors_signature() -> TestResult {
    for route in ROUTES {
        assert!(is_voted_for(route, false, |_| {})?, "no vote for a valid batch by {route:?}");
        assert!(!is_voted_for(route, true, |_| {})?, "a vote for a forged batch by {route:?}");
    }
    Ok(())
}

#[test]
fn nobody_votes_for_a_false_payload_hash() -> TestResult {
    for route in ROUTES {
        let has_vote = is_voted_for(route, false, |header| header.payload_hash = Hash([1; 32]))?;
        assert!(!has_vote, "a vote for a false payload hash by {route:?}");
    }
    Ok(())
}

#[test]
fn nobody_votes_for_a_false_ledger_commitment() -> TestResult {
    for route in ROUTES {
        let has_vote = is_voted_for(route, false, |header| header.ledger.state_root = Hash([1; 32]))?;
        assert!(!has_vote, "a vote for a false ledger commitment by {route:?}");
    }
    Ok(())
}
