//! The bounds on counts, amounts, sizes and work.

use meridel_ledger::Execution;
use meridel_types::{
    Batch, BatchResult, MAX_BANK_WAITING_COUNT, MAX_WAITING_AMOUNT, MAX_WAITING_COUNT, Outcome::*, Priority,
    Uetr, WorkUnit, encode, testing::get_euro,
};

use crate::world::{World, build_endings, get_dollar};

#[test]
fn a_full_queue_refuses_only_transfers_that_would_wait() {
    let mut world = World::with_rules(&[1; 34], 4);
    let outcomes =
        world.queue_payments(0, "large", &[(1, MAX_WAITING_AMOUNT + 1, 0), (1, MAX_WAITING_AMOUNT, 0)]);
    assert_eq!(outcomes, [QueueFull, Queued]);
    let outcomes = world.queue_payments(0, "many", &[(33, 2, 0); MAX_BANK_WAITING_COUNT]);
    assert_eq!(outcomes[MAX_BANK_WAITING_COUNT - 2..], [Queued, QueueFull]);
    let build_full = |debtor| world.build_queueing(debtor, "many", &[(33, 2, 0); MAX_BANK_WAITING_COUNT]);
    world.commit_batches(Vec::from_iter((1..32).map(build_full)));
    assert_eq!(world.fixture.ledger.list_waiting_counts().values().sum::<usize>(), MAX_WAITING_COUNT);
    assert_eq!(world.queue_payments(32, "last", &[(0, 1, 0), (0, 1, 0)]), [Settled, QueueFull]);
}

#[test]
fn the_limits_of_an_amount_a_bank_and_the_queue_hold_with_reserves() {
    let mut world = World::new(&[1; 34]);
    let outcomes =
        world.queue_payments(0, "large", &[(1, MAX_WAITING_AMOUNT + 1, 0), (1, MAX_WAITING_AMOUNT, 0)]);
    assert_eq!(outcomes, [QueueFull, Queued]);
    let outcomes = world.queue_payments(0, "many", &[(33, 2, 0); MAX_BANK_WAITING_COUNT]);
    assert_eq!(outcomes[MAX_BANK_WAITING_COUNT - 2..], [Queued, QueueFull]);
    let build_full = |debtor| world.build_queueing(debtor, "many", &[(0, 2, 0); MAX_BANK_WAITING_COUNT]);
    world.commit_batches(Vec::from_iter((1..34).map(build_full)));
    assert_eq!(world.fixture.ledger.list_waiting_counts().values().sum::<usize>(), MAX_WAITING_COUNT);
    // An urgent transfer does not wait behind the bank's others.
    let urgent = world.build_queueing(32, "last", &[(0, 1, 0), (0, 1, 0)]);
    let result = world.fixture.submit_batch(Batch { queue: Some(Priority::Urgent), ..urgent });
    assert_eq!(result, Ok(BatchResult::Executed(vec![Settled, QueueFull])));
}

#[test]
fn members_that_fill_the_queue_leave_each_other_member_its_reserve() {
    let mut world = World::new(&[0; 40]);
    let count_waiting = |world: &World| world.fixture.ledger.list_waiting_counts().values().sum::<usize>();
    world.queue_payments(38, "few", &[(39, 2, 0); 5]);
    let build_full = |debtor| world.build_queueing(debtor, "many", &[(39, 2, 0); MAX_BANK_WAITING_COUNT]);
    world.commit_batches(Vec::from_iter((0..32).map(build_full)));
    assert_eq!(count_waiting(&world), MAX_WAITING_COUNT - 8 * 16 + 5);
    // The capacity that member 38 frees is its own reserve.
    assert_eq!(world.fund_account(38, get_euro(), 10).len(), 5);
    assert_eq!(world.queue_payments(31, "more", &[(39, 2, 0)]), [QueueFull]);
    world.fixture.restore_from_snapshot();
    for debtor in 32..39 {
        assert_eq!(world.queue_payments(debtor, "reserve", &[(39, 2, 0); 17])[15..], [Queued, QueueFull]);
    }
    assert_eq!(count_waiting(&world), MAX_WAITING_COUNT - 16);
}

#[test]
fn the_largest_resolution_has_under_7_mib() {
    let mut world = World::new(&[0; 4]);
    let [mut leg, _] = world.build_legs(&"T".repeat(35), [0, 1], 1, 1);
    (leg.transfers[0].reference, leg.transfers[0].uetr) = (Some("r".repeat(140)), Some(Uetr([1; 16])));
    world.execute_batch(Batch { batch_id: "\u{10000}".repeat(35), utc_offset_minutes: Some(0), ..leg });
    let queued = &world.fixture.ledger.list_waiting_transfers(crate::support::get_bank(0))[0];
    let branch_code_bytes = 2 * 3;
    assert!((encode(queued).len() + branch_code_bytes) * MAX_WAITING_COUNT + 21 < 7 << 20);
}

#[test]
fn an_overflow_skips_its_currency_or_its_pair_until_it_ends() {
    let mut world = World::new(&[0, i64::MAX - 10, 0, 0]);
    assert_eq!(world.queue_payments(0, "refused", &[(1, 11, 0)]), [InsufficientFunds]);
    world.queue_payments(0, "first", &[(1, 10, 0), (1, 10, 0)]);
    let mut dollars =
        Batch { queue: Some(Priority::Normal), ..world.fixture.build_batch(0, "dollars", &[(2, 5, 0)]) };
    dollars.transfers[0].currency = get_dollar();
    world.execute_batch(dollars);
    world.commit_batches(world.build_legs("T", [3, 1], 10, 1));
    assert_eq!(world.fund_account(0, get_euro(), 20), []);
    assert_eq!(world.fund_account(0, get_dollar(), 5), build_endings([("dollars", Settled)]));
    world.fund_account(1, get_euro(), 1);
    assert_eq!(world.fund_account(3, get_euro(), 10), []);
    assert!(!world.fixture.ledger.is_resolution_due());
    assert_eq!(world.fund_account(1, get_euro(), -21).len(), 4);
}

#[test]
fn a_block_hashes_no_list_that_it_does_not_change() {
    let count_hashed_bytes = |waiting_count: usize| {
        let mut world = World::new(&[10; 4]);
        world.queue_payments(0, "waiting", &vec![(1, 100, 0); waiting_count]);
        let item = World::build_item(world.fixture.build_batch(0, "direct", &[(1, 1, 1)]));
        let (mut execution, earlier_bytes) =
            (Execution::new(&world.fixture.ledger), WorkUnit::HashedByte.get_count());
        assert_eq!(execution.apply_item(&item, &world.fixture.records), Ok(Ok(())));
        execution.resolve_queues();
        execution.finish().ledger.compute_commitment();
        WorkUnit::HashedByte.get_count() - earlier_bytes
    };
    assert_eq!(count_hashed_bytes(MAX_BANK_WAITING_COUNT), count_hashed_bytes(1));
}
