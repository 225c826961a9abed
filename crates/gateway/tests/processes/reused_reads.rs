//! Payments that are signed after a read that precedes them, and the limits of the backlog under concurrency.

use std::{cell::Cell, thread};

use meridel_types::{BatchSigner, ReceiptFile};

use crate::{fixture::*, queue::*};

fn find_signer(gateway: &Gateway, batch_id: &str) -> Option<BatchSigner> {
    let file: ReceiptFile =
        serde_json::from_str(&gateway.get_path(&format!("/v1/payments/{batch_id}/receipt")).text).unwrap();
    file.receipt.entry.as_batch()?.signer
}

/// Pays 1 cent at a time until a payment needs no fresh read. Returns their number.
pub fn start_streak(gateway: &Gateway, id_prefix: &str) -> i64 {
    let count = Cell::new(0);
    wait_until(|| {
        let batch_id = format!("{id_prefix}-{}", count.replace(count.get() + 1));
        assert_eq!(gateway.post_json("", &build_json(&batch_id, &[(0, 1)])).status, 200);
        find_signer(gateway, &batch_id).is_some_and(|signer| signer.requires_streak)
    });
    count.get()
}

/// To the ledger, each of these messages is a new payment or a rejected one. Only the history shows more.
#[apply(register_test!)]
fn payment_that_another_client_has_just_made_is_found_without_a_read_before_it() {
    let (cluster, mut paid_amount) = (Cluster::start_at_noon(), 0);
    for (first_id, second_id, uetr_number, expected) in
        [("007", "7", 0, 200), ("first", "second", 1, 409), ("same", "same", 2, 200)]
    {
        let gateway = cluster.start_gateway(0);
        let batch = cluster.build_batch(first_id, &[(uetr_number, 1000)]);
        paid_amount += start_streak(&gateway, first_id) + 1000;
        let position = cluster.submit_batch(batch).position;
        let answer = gateway.post_json("", &build_json(second_id, &[(uetr_number, 1000)]));
        assert_eq!(answer.status, expected, "{answer:?}");
        assert!(expected != 200 || answer.to_json()["position"] == position, "{answer:?}");
        assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - paid_amount, "{second_id}");
    }
}

#[apply(register_test!)]
fn end_of_a_streak_keeps_the_order_and_pays_each_payment_once() {
    const PAYMENT_COUNT: u64 = 200;
    let cluster = Cluster::start_at_noon();
    let (gateway, other) = (cluster.start_gateway(0), cluster.build_batch("other", &[(0, 1)]));
    let first_count = start_streak(&gateway, "first");
    thread::scope(|scope| {
        for number in 0..PAYMENT_COUNT {
            let status = gateway.post_json("wait_ms=0", &build_json(&format!("p{number}"), &[(0, 1)])).status;
            assert!(matches!(status, 200 | 202), "{status}");
            if number == PAYMENT_COUNT / 4 {
                scope.spawn(|| cluster.submit_batch(other.clone()));
            }
        }
    });
    assert!(
        (0..PAYMENT_COUNT)
            .map(|number| gateway.wait_for_position(&format!("p{number}")))
            .is_sorted_by(|a, b| a < b)
    );
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - first_count - PAYMENT_COUNT as i64 - 1);
}

#[apply(register_test!)]
fn refusal_holds_up_no_later_payment_and_ends_no_streak() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("paid", &[(1, 5)])).status, 200);
    start_streak(&gateway, "first");
    assert_eq!(gateway.post_json("", &build_json("copy", &[(1, 5)])).status, 409);
    assert_eq!(gateway.post_xml("", &build_dated("held", 2, 1, 3)).status, 202);
    assert_eq!(gateway.withdraw_payment("held").status, 200);
    // After the end of a streak, the gateway would read before each payment for 30 s.
    let start = std::time::Instant::now();
    start_streak(&gateway, "second");
    assert!(start.elapsed().as_secs() < 25);
}

#[apply(register_test!)]
fn concurrent_payments_stay_within_the_limits_of_the_backlog() {
    let cluster = Cluster::create();
    let config = format!("{CONFIG}max_pending_transfers = 3000\nmax_held_transfers = 3000\n");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let build_file = |index: u64| {
        let transfers = Vec::from_iter((1..=1000).map(|number| (1000 * index + number, 1)));
        let message = build_pacs("pacs.009", &format!("m{index}"), &transfers);
        if index.is_multiple_of(2) { message } else { add_elements(&message, &format_value_date(3)) }
    };
    // While the journal is locked, every request that is parsed waits in its queue.
    assert_eq!(gateway.post_xml("wait_ms=0", &build_file(0)).status, 202);
    let counter = std::fs::File::open(cluster.get_journal_path(0).with_extension("sqlite-commits")).unwrap();
    counter.lock().unwrap();
    let accepted_count = thread::scope(|scope| {
        let start_call = |index| {
            let (caller, file) = (Caller::clone(&gateway), build_file(index));
            scope.spawn(move || caller.post_xml("wait_ms=0", &file).status)
        };
        let calls = Vec::from_iter((1..20).map(start_call));
        thread::sleep(std::time::Duration::from_secs(2));
        counter.unlock().unwrap();
        let statuses = Vec::from_iter(calls.into_iter().map(|call| call.join().unwrap()));
        assert!(statuses.iter().all(|status| matches!(status, 202 | 429)), "{statuses:?}");
        statuses.iter().filter(|&&status| status == 202).count()
    });
    let backlog = gateway.get_path("/v1/backlog").to_json();
    assert_eq!(
        (accepted_count, &backlog["pending_transfers"], &backlog["held_transfers"]),
        (5, &6000.into(), &3000.into())
    );
}

/// The nodes are paused while both payments arrive, so one read precedes the second.
#[apply(register_test!)]
fn payment_behind_the_first_one_of_a_process_needs_no_read_of_its_own() {
    let cluster = Cluster::start_at_noon();
    cluster.submit_batch(cluster.build_batch("library", &[(0, 1)]));
    // A read that takes over a second is not reused, so a loaded machine needs several attempts.
    let count = Cell::new(0);
    wait_until(|| {
        let (gateway, number) = (cluster.start_gateway(0), count.replace(count.get() + 1));
        wait_until(|| gateway.get_path("/healthz").status == 200);
        let batch_ids = ["first", "second"].map(|name| format!("{name}-{number}"));
        cluster.devnet.get_nodes().iter().for_each(|node| node.pause().unwrap());
        for batch_id in &batch_ids {
            assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(0, 1)])).status, 202);
        }
        cluster.devnet.get_nodes().iter().for_each(|node| node.resume().unwrap());
        assert!(gateway.wait_for_position(&batch_ids[0]) < gateway.wait_for_position(&batch_ids[1]));
        let [first, second] =
            batch_ids.map(|batch_id| find_signer(&gateway, &batch_id).unwrap().requires_streak);
        assert!(!first, "the first payment has a fresh read");
        second
    });
}

#[apply(register_test!)]
fn copy_behind_a_waiting_transfer_counts_as_held_and_makes_no_payment_wait_for_a_read() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}max_held_payments = 1\n")).unwrap();
    let build_unfunded = |batch_id, number| build_single(batch_id, number, OPENING_BALANCE as u64 / 100 + 1);
    for (batch_id, number) in [("first", 1), ("second", 2)] {
        gateway.post_xml(QUEUE, &build_unfunded(batch_id, number));
        wait_until_queued(&gateway, batch_id);
    }
    assert_behind_waiting(&gateway, "copy", &build_unfunded("copy", 1));
    assert_eq!(gateway.post_xml(QUEUE, &build_unfunded("excess", 2)).status, 429);
    assert_eq!(gateway.post_xml(QUEUE, &build_unfunded("copy", 1)).status, 202, "a retry needs no capacity");
    start_streak(&gateway, "other");
    fund_bank(&cluster, OPENING_BALANCE);
    assert_eq!(wait_for_codes(&gateway, "copy"), (409, "AM05".into()));
}
