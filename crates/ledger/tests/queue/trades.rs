//! Payment versus payment.

use meridel_types::{Batch, BatchResult, ErrorCode, Outcome::*, TradeTerms, testing::get_euro};

use crate::world::{World, build_endings, get_dollar};

fn edit_terms(mut leg: Batch, batch_id: &str, edit: impl FnOnce(&mut TradeTerms)) -> Batch {
    edit(leg.trade.as_mut().unwrap());
    Batch { batch_id: batch_id.into(), ..leg }
}

#[test]
fn two_legs_settle_together_once_both_are_funded_and_reserve_nothing_before() {
    let mut world = World::new(&[100; 4]);
    let [euros, dollars] = world.build_legs("T", [0, 1], 100, 110);
    assert_eq!(world.execute_batch(euros), [Queued]);
    assert_eq!(world.execute_batch(dollars), [Queued]);
    assert_eq!(world.queue_payments(0, "ordinary", &[(2, 1, 0)]), [Settled]);
    assert_eq!(world.fund_account(1, get_dollar(), 10), []);
    assert_eq!(world.fund_account(0, get_euro(), 1), build_endings([("T/EUR", Settled), ("T/USD", Settled)]));
    assert_eq!(world.get_balances(get_euro())[..2], [0, 200]);
    assert_eq!(world.get_balances(get_dollar())[..2], [210, 0]);
}

#[test]
fn a_leg_pairs_only_with_the_oldest_mirror_image() {
    let mut world = World::new(&[1000; 4]);
    let [euros, dollars] = world.build_legs("T", [0, 1], 10, 11);
    let mut others = vec![
        edit_terms(dollars.clone(), "id", |terms| terms.trade_id = "t".into()),
        edit_terms(dollars.clone(), "received", |terms| terms.receive_amount = 9),
        world.build_legs("T", [0, 1], 10, 12)[1].clone(),
        world.build_legs("T", [0, 2], 10, 11)[1].clone(),
        Batch { batch_id: "reversed".into(), ..world.build_legs("T", [1, 0], 10, 11)[0].clone() },
    ];
    others.extend(["old", "new"].map(|batch_id| edit_terms(euros.clone(), batch_id, |_| {})));
    assert_eq!(world.commit_batches(others), []);
    let ended = world.commit_batches([edit_terms(dollars, "match", |_| {})]);
    assert_eq!(ended, build_endings([("old", Settled), ("match", Settled)]));
}

#[test]
fn a_pair_that_offsetting_funds_settles_in_the_next_block() {
    let mut world = World::new(&[0; 4]);
    world.fund_account(1, get_dollar(), 10);
    world.commit_batches(world.build_legs("T", [0, 1], 10, 10));
    world.queue_payments(2, "funding", &[(0, 10, 0)]);
    assert!(!world.fixture.ledger.is_resolution_due());
    assert_eq!(world.fund_account(2, get_euro(), 10), build_endings([("funding", Settled)]));
    assert!(world.fixture.ledger.is_resolution_due());
    assert_eq!(world.commit_block(&[]), build_endings([("T/EUR", Settled), ("T/USD", Settled)]));
}

#[test]
fn a_leg_that_ends_unpaid_leaves_the_other_waiting() {
    let mut world = World::new(&[100; 4]);
    let [euros, dollars] = world.build_legs("T", [0, 1], 10, 10);
    let ended = world.commit_batches([euros, dollars, world.build_cancellation(0, 0)]);
    assert_eq!(ended, build_endings([("T/EUR", Cancelled)]));
    assert_eq!(world.list_waiting(1), ["T/USD"]);
}

#[test]
fn the_terms_are_content_and_the_priority_is_not() {
    let mut world = World::new(&[100; 4]);
    let [leg, _] = world.build_legs("T", [0, 1], 10, 10);
    world.execute_batch(leg.clone());
    let retry = Batch { queue: Some(meridel_types::Priority::Urgent), ..leg.clone() };
    assert_eq!(
        world.fixture.submit_batch(retry),
        Err(meridel_ledger::Unorderable::Duplicate { position: 0 })
    );
    for other in
        [Batch { trade: None, ..leg.clone() }, edit_terms(leg, "T/EUR", |terms| terms.receive_amount += 1)]
    {
        assert_eq!(world.fixture.submit_batch(other), Ok(BatchResult::Conflict));
    }
}

#[test]
fn an_invalid_leg_is_refused() {
    let [leg, _] = World::new(&[0; 4]).build_legs("T", [0, 1], 10, 10);
    let cases: [(fn(&mut Batch), _); 7] = [
        (|leg| leg.transfers.push(leg.transfers[0].clone()), ErrorCode::Malformed),
        (|leg| leg.transfers[0].creditor = leg.debtor, ErrorCode::Malformed),
        (|leg| leg.transfers[0].currency = get_dollar(), ErrorCode::Malformed),
        (|leg| leg.trade.as_mut().unwrap().trade_id.clear(), ErrorCode::Malformed),
        (|leg| leg.trade.as_mut().unwrap().trade_id = "x".repeat(36), ErrorCode::Malformed),
        (|leg| leg.trade.as_mut().unwrap().trade_id = "é".into(), ErrorCode::Malformed),
        (|leg| leg.trade.as_mut().unwrap().receive_amount = 0, ErrorCode::InvalidAmount),
    ];
    for (edit, expected) in cases {
        let mut invalid = leg.clone();
        edit(&mut invalid);
        assert_eq!(invalid.validate().unwrap_err().code, expected);
    }
}
