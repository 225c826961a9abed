//! When a transfer waits, and in which order a queue settles.

use meridel_types::{
    Batch, ErrorCode, HistoryCheck, MotionAction, Outcome::*, Priority, SealedMessage, encode,
    testing::get_euro,
};

use crate::{
    support::{get_bank, get_error_code},
    world::{World, build_endings, get_dollar},
};

#[test]
fn seven_of_the_ten_gridlocked_payments_of_project_ubin_settle() {
    let mut world = World::new(&[3, 4, 5, 4, 3]);
    let payments = [
        (0, 1, 5),
        (1, 2, 6),
        (1, 2, 30),
        (2, 3, 8),
        (2, 4, 80),
        (3, 4, 7),
        (0, 2, 6),
        (4, 0, 8),
        (4, 1, 100),
        (3, 0, 5),
    ];
    for (number, (debtor, creditor, amount)) in (1..).zip(payments) {
        world.queue_payments(debtor, &format!("T{number}"), &[(creditor, amount, 0)]);
    }
    assert_eq!(world.get_balances(get_euro()), [5, 3, 9, 0, 2]);
    assert_eq!([1, 2, 4].map(|bank| world.list_waiting(bank)), [["T3"], ["T5"], ["T9"]]);
}

#[test]
fn a_queueing_transfer_passes_only_less_urgent_ones_and_any_other_ignores_the_queue() {
    let mut world = World::new(&[100; 4]);
    let make_urgent = |batch| Batch { queue: Some(Priority::Urgent), ..batch };
    let outcomes = world.queue_payments(
        0,
        "normal",
        &[(1, 10, 0), (1, 500, 0), (1, 1, 0), (0, 1, 0), (0, 500, 0), (9, 1, 0)],
    );
    assert_eq!(outcomes, [Settled, Queued, Queued, Settled, InsufficientFunds, UnknownCreditor]);
    let urgent = make_urgent(world.build_queueing(0, "urgent", &[(2, 10, 0), (2, 100, 0), (2, 1, 0)]));
    assert_eq!(world.execute_batch(urgent), [Settled, Queued, Queued]);
    assert_eq!(
        world.execute_batch(world.fixture.build_batch(0, "direct", &[(3, 10, 0), (3, 71, 0)])),
        [Settled, InsufficientFunds]
    );
    let mut dollars = world.build_queueing(0, "dollars", &[(1, 100, 0), (1, 1, 0)]);
    dollars.transfers.iter_mut().for_each(|transfer| transfer.currency = get_dollar());
    assert_eq!(world.execute_batch(dollars), [Settled, Queued]);
    assert_eq!(world.list_waiting(0), ["urgent", "urgent", "normal", "normal", "dollars"]);

    assert_eq!(world.fund_account(0, get_euro(), 29), []);
    assert_eq!(world.fund_account(0, get_euro(), 1), build_endings([("urgent", Settled)]));
    let limit = MotionAction::ChangeLimit { bank: get_bank(0), currency: get_euro(), credit_limit: 501 };
    assert_eq!(world.commit_motion(limit), build_endings([("normal", Settled), ("urgent", Settled)]));
}

#[test]
fn an_overdrawn_account_that_pays_nothing_stops_no_other() {
    let mut world = World::new(&[-50, 0, 0, 0]);
    world.queue_payments(0, "overdrawn", &[(1, 1, 0)]);
    world.queue_payments(2, "credit", &[(0, 10, 0)]);
    assert_eq!(world.fund_account(2, get_euro(), 10), build_endings([("credit", Settled)]));
}

#[test]
fn a_waiting_uetr_is_taken_once_it_settles_and_free_once_it_ends_unpaid() {
    let mut world = World::new(&[10; 4]);
    assert_eq!(world.queue_payments(0, "paid", &[(1, 20, 1), (1, 1, 1)]), [Queued, WaitingUetr]);
    assert_eq!(world.queue_payments(0, "unpaid", &[(1, 900, 2)]), [Queued]);
    assert_eq!(world.execute_batch(world.fixture.build_batch(0, "copy", &[(1, 1, 2)])), [WaitingUetr]);
    assert_eq!(world.execute_batch(world.fixture.build_batch(1, "other debtor", &[(2, 1, 2)])), [Settled]);
    let checked = world.build_queueing(0, "checked", &[(0, 1, 0), (1, 1, 3), (1, 1, 2)]);
    let history_check = Some(HistoryCheck { ledger_size: 4, date: checked.date });
    assert_eq!(
        world.execute_batch(Batch { history_check, ..checked }),
        [AtomicBatchRejected, AtomicBatchRejected, WaitingUetr]
    );

    world.commit_batches([world.build_cancellation(0, 1)]);
    assert_eq!(world.fund_account(0, get_euro(), 20), build_endings([("paid", Settled)]));
    assert_eq!(world.queue_payments(0, "again", &[(1, 1, 1), (1, 1, 2)]), [DuplicateUetr, Settled]);
    world.check_replay();
}

#[test]
fn a_resolution_holds_what_readers_need_of_the_batch() {
    let mut world = World::new(&[0; 4]);
    world.queue_payments(3, "first", &[(1, 1, 0)]);
    let batch = world.build_queueing(0, "second", &[(1, 1, 0), (2, 1, 0)]);
    world.execute_batch(Batch {
        message: Some(SealedMessage(vec![1])),
        utc_offset_minutes: Some(60),
        ..batch
    });
    world.fund_account(0, get_euro(), 2);
    let settled = world.entries[1].list_settled_transfers(3);
    let fields = settled.map(|record| {
        (record.batch_position, record.transfer_index, record.has_message, record.utc_offset_minutes)
    });
    assert_eq!(Vec::from_iter(fields), [(1, 0, true, Some(60)), (1, 1, false, Some(60))]);
}

#[test]
fn a_queued_transfer_costs_400_more_bytes_of_both_allowances() {
    let mut world = World::new(&[0; 4]);
    let batch = world.build_queueing(0, "a", &[(1, 1, 0), (1, 1, 0)]);
    let expected = encode(&batch).len() as u64 + 64 + 800;
    for (daily_bytes, is_minute_used) in [(64 * expected, true), (64 * (expected + 1), false)] {
        world = World::new(&[0; 4]);
        world.commit_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes });
        world.execute_batch(batch.clone());
        let (ledger, time_ms) = (&world.fixture.ledger, world.fixture.time_ms);
        assert_eq!(ledger.list_allowances(time_ms)[0].used_bytes, expected);
        assert_eq!(ledger.is_minute_allowance_used(get_bank(0), time_ms), is_minute_used);
    }
}

#[test]
fn rules_3_refuse_each_field_and_no_rules_take_an_atomic_batch_that_can_wait() {
    let mut world = World::with_rules(&[0; 4], 3);
    let [leg, _] = world.build_legs("T", [0, 1], 1, 1);
    for batch in [world.build_queueing(0, "a", &[(1, 1, 0)]), leg, world.build_cancellation(0, 0)] {
        let expected = if batch.can_wait() { ErrorCode::Malformed } else { ErrorCode::UnsupportedVersion };
        assert_eq!(get_error_code(world.fixture.submit_batch(batch.clone())), ErrorCode::UnsupportedVersion);
        assert_eq!(
            Batch { atomic: true, ..batch }
                .validate()
                .err()
                .map_or(ErrorCode::UnsupportedVersion, |error| error.code),
            expected
        );
    }
}
