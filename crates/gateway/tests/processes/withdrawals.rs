//! A withdrawn payment stays withdrawn, and a withdrawal is confirmed only if the payment cannot settle.

use meridel_gateway::journal::Journal;
use meridel_types::{Batch, Cancellation, CancelledBatch, Date, ErrorCode};

use crate::{
    fixture::*,
    held_payments::wait_for_codes,
    restored_journals::{back_up_journal, restore_journal},
};

#[apply(register_test!)]
fn withdrawal_outlasts_corrections_under_its_id() {
    let cluster = Cluster::start_at_noon();
    let (gateway, withdrawn) = (cluster.start_gateway(0), build_dated("042", 1, 900, 1));
    for (message, expected_statuses) in [
        (withdrawn.clone(), [202, 200]),
        (build_dated("042", 1, 90, -1), [422, 409]),
        (build_dated("042", 1, 90, 2), [202, 200]),
    ] {
        assert_eq!(
            [gateway.post_xml("", &message).status, gateway.withdraw_payment("042").status],
            expected_statuses
        );
        for retry in [withdrawn.clone(), change_creation_date(&withdrawn, 1), build_dated("42", 1, 900, 1)] {
            assert_eq!(gateway.post_xml("", &retry).list_codes(), ["DS02"], "{message}");
        }
    }
    assert_eq!(gateway.post_xml("", &build_dated("042", 1, 9, 0)).list_codes(), ["ACSC"]);
    gateway.post_xml("", &withdrawn).assert_names_settled(&["DU01"], 2);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 900);
}

#[apply(register_test!)]
fn withdrawal_outlasts_a_correction_that_uses_up_its_generated_id() {
    let cluster = Cluster::start_at_noon();
    let (gateway, withdrawn) = (cluster.start_gateway(0), build_dated("NONREF", 1, 900, 1));
    let report = gateway.post_xml("format=json", &withdrawn).to_json();
    assert_eq!(gateway.withdraw_payment(report["batch_id"].as_str().unwrap()).status, 200);
    assert_eq!(
        gateway.post_xml("", &build_dated("NONREF", 1, OPENING_BALANCE as u64, 0)).list_codes(),
        ["AM04"]
    );
    assert_eq!(gateway.post_xml("", &withdrawn).list_codes(), ["DU01"]);
    assert_eq!(gateway.post_xml("", &build_dated("NONREF", 1, 9, 0)).list_codes(), ["ACSC"]);
}

#[apply(register_test!)]
fn withdrawal_and_transaction_id_outlast_two_jumps_of_ledger_time() {
    let mut cluster = Cluster::start_at_noon();
    let (gateway, withdrawn) = (cluster.start_gateway(0), build_dated("withdrawn", 1, 900, 1));
    let paid = build_pacs("pacs.008", "paid", &[(2, 1)]).replace("<UETR>", "<TxId>000000000002</TxId><UETR>");
    assert_eq!([&withdrawn, &paid].map(|message| gateway.post_xml("", message).status), [202, 200]);
    assert_eq!(gateway.withdraw_payment("withdrawn").status, 200);
    drop(gateway);

    let gateway = cluster.jump_twice_and_reset();
    let retries = [withdrawn, build_pacs_without_uetrs("copy", &[(2, 1)])];
    assert_eq!(retries.map(|message| gateway.post_xml("", &message).list_codes().concat()), ["DS02", "AM05"]);
}

#[apply(register_test!)]
fn known_issue_a_withdrawal_is_not_confirmed_in_a_halt() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("", &build_dated("rent", 1, 900, 1)).status, 202);
    cluster.start_halt();
    assert_eq!(gateway.withdraw_payment("rent").status, 503, "the known issue is fixed if the status is 200");
    cluster.end_halt();
    assert_eq!(gateway.confirm_withdrawal("rent"), 200);
}

#[apply(register_test!)]
fn withdrawal_stops_a_librarys_copy_with_the_stated_date_or_the_value_date() {
    let mut cluster = Cluster::start_at_noon();
    let (gateway, stated_date) = (cluster.start_gateway(0), get_date());
    let day_counts = [6, 7, 30];
    for day_count in day_counts {
        let batch_id = format!("due-{day_count}");
        assert_eq!(
            gateway.post_xml("", &build_dated(&batch_id, day_count as u64, 10, day_count)).status,
            202
        );
        assert_eq!(gateway.confirm_withdrawal(&batch_id), 200);
    }
    drop(gateway);
    let submit_copy = |cluster: &Cluster, day_count: i16, date_offset: u16| {
        let copy = cluster.build_batch(&format!("due-{day_count}"), &[(day_count as u64, 1000)]);
        let date = Date(stated_date.0 + date_offset);
        let mut copy = Batch { date, expires_at_ms: date.get_window_ms().end - 1, ..copy };
        copy.transfers[0].reference = Some(format!("E&{day_count}"));
        cluster.find_refusal_code(copy)
    };
    assert_eq!(
        day_counts.map(|day_count| submit_copy(&cluster, day_count, 0)),
        [Some(ErrorCode::Cancelled); 3]
    );
    cluster.advance_clock(15 * DAY_S);
    assert_eq!(submit_copy(&cluster, 30, 15), Some(ErrorCode::Cancelled));
    assert_eq!(submit_copy(&cluster, 7, 15), None, "an equal payment of a later week is another one");
    cluster.advance_clock(15 * DAY_S);
    assert_eq!(submit_copy(&cluster, 30, 30), Some(ErrorCode::Cancelled));
}

#[apply(register_test!)]
fn withdrawal_stops_a_librarys_copy_with_the_date_of_a_retry() {
    let cluster = Cluster::start_at_noon();
    let (gateway, retry) = (cluster.start_gateway(0), build_dated("rent", 1, 10, 30));
    for message in [&change_creation_date(&retry, 15), &retry] {
        assert_eq!(gateway.post_xml("", message).status, 202);
    }
    assert_eq!(gateway.confirm_withdrawal("rent"), 200);
    let mut copy = cluster.build_batch("rent", &[(1, 1000)]);
    copy.transfers[0].reference = Some("E&1".into());
    assert_eq!(cluster.find_refusal_code(copy), Some(ErrorCode::Cancelled));
}

#[apply(register_test!)]
fn withdrawal_stops_a_librarys_copy_with_the_date_of_a_retry_that_a_restore_has_lost() {
    let cluster = Cluster::start_at_noon();
    let (gateway, retry) = (cluster.start_gateway(0), build_dated("rent", 1, 10, 30));
    assert_eq!(gateway.post_xml("", &change_creation_date(&retry, 15)).status, 202);
    back_up_journal(&gateway);
    assert_eq!(gateway.post_xml("", &retry).status, 202);
    restore_journal(&cluster, gateway);
    assert_eq!(cluster.start_gateway(0).confirm_withdrawal("rent"), 200);
    let mut copy = cluster.build_batch("rent", &[(1, 1000)]);
    copy.transfers[0].reference = Some("E&1".into());
    assert_eq!(cluster.find_refusal_code(copy), Some(ErrorCode::Cancelled));
}

#[apply(register_test!)]
fn new_journal_extends_a_cancellation_of_0_5_0_to_the_dates_of_the_hold() {
    let cluster = Cluster::start_at_noon();
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("", "before");
    cluster.start_nodes();
    let withdrawn = withdraw_dated_payment(&cluster, 30);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let entry = runtime.block_on(client.get_committed_receipt(0)).unwrap().entry;
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("before", "");
    cluster.delete_journal();
    cluster.start_nodes();
    let Batch { chain_id, debtor, date, expires_at_ms, withdrawal, .. } =
        Batch::clone(entry.as_batch().unwrap());
    let cancellation = Cancellation { batches: vec![CancelledBatch::from_withdrawal(&withdrawn)] };
    cluster.submit_batch(Batch::build_cancellation(
        chain_id,
        debtor,
        date,
        expires_at_ms,
        cancellation,
        withdrawal,
    ));
    let _gateway = cluster.start_gateway(0);
    let has_cancellation = |position| {
        runtime.block_on(client.get_committed_receipt(position)).unwrap().entry.find_cancellation().is_some()
    };
    wait_until(|| (1..cluster.get_ledger_size()).any(has_cancellation));
    assert_eq!(cluster.find_refusal_code(cluster.build_batch("42", &[(0, 100)])), Some(ErrorCode::Cancelled));
}

#[apply(register_test!)]
fn withdrawal_in_an_outage_stops_the_payment_and_is_confirmed_afterwards() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    for (batch_id, amount) in [("stopped", 1), ("paid-elsewhere", 10), ("next", 100)] {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(0, amount)])).status, 202);
    }
    assert_eq!(
        ["stopped", "paid-elsewhere"].map(|batch_id| gateway.withdraw_payment(batch_id).status),
        [503; 2]
    );
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("stopped", &[(0, 1)])).status, 202);
    drop(gateway);

    cluster.start_nodes();
    cluster.submit_batch(cluster.build_batch("paid-elsewhere", &[(0, 10)]));
    let gateway = cluster.start_gateway(0);
    let batch_ids = ["stopped", "paid-elsewhere", "next"];
    assert_eq!(batch_ids.map(|batch_id| wait_for_codes(&gateway, batch_id)), ["DS02", "ACSC", "ACSC"]);
    assert_eq!(batch_ids.map(|batch_id| gateway.withdraw_payment(batch_id).status), [200, 409, 409]);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 110);
}

#[apply(register_test!)]
fn withdrawn_batch_that_another_client_pays_is_reported_as_settled() {
    let mut cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway_ahead(DAY_S);
    let text = format!("creditor,currency,amount,value_date\nB002ZZT0,EUR,1.00,{}\n", get_later_date(1));
    let post = || gateway.post_payment(&format!("batch_id=rent&date={}", get_date()), "text/csv", &text);
    assert_eq!([post().status, gateway.withdraw_payment("rent").status], [202, 200]);
    cluster.advance_clock(DAY_S);
    let not_before_ms = Some(get_later_date(1).get_start_ms());
    // The ledger leaves it to the signer of a history check to find the withdrawal.
    let ledger_size = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(cluster.open_client(0).get_status())
        .unwrap()
        .ledger_size;
    let history_check = Some(meridel_types::HistoryCheck { ledger_size, date: get_later_date(1) });
    cluster.submit_batch(Batch { not_before_ms, history_check, ..cluster.build_batch("rent", &[(0, 100)]) });
    assert_eq!(gateway.post_json("", &build_json("later", &[(0, 1)])).to_json()["status"], "settled");
    assert_eq!(wait_for_codes(&gateway, "rent"), "ACSC");
    let listed = gateway.get_path("/v1/payments").to_json()["payments"][0].take();
    assert_eq!([&listed["batch_id"], &listed["status"]], ["rent", "settled"]);
    assert_eq!(listed["position"], gateway.get_path("/v1/payments/rent").to_json()["position"]);
    assert_eq!([post().status, gateway.withdraw_payment("rent").status], [200, 409]);
}

#[apply(register_test!)]
fn withdrawal_is_listed_at_its_own_time() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    assert_eq!(
        [
            gateway.post_xml("", &build_dated("rent", 1, 900, 1)).status,
            gateway.withdraw_payment("rent").status
        ],
        [202, 200]
    );
    let count_since = |day_count| {
        gateway.get_path(&format!("/v1/payments?since={}", get_later_date(day_count))).to_json()["payments"]
            .as_array()
            .unwrap()
            .len()
    };
    assert_eq!([0, 1].map(count_since), [1, 0]);
}

#[apply(register_test!)]
fn withdrawal_outlasts_a_refusal_under_the_next_generated_id() {
    let cluster = Cluster::start_at_noon();
    let (gateway, batch_id) = (cluster.start_gateway(0), build_uetr(1).to_string().replace('-', ""));
    let post = |amount, day_count| gateway.post_xml("", &build_dated("NONREF", 1, amount, day_count)).status;
    let withdraw = || gateway.withdraw_payment(&batch_id).status;
    let statuses =
        [post(900, 1), withdraw(), post(7, 1), post(900, 2), withdraw(), post(900, 1), post(900, 2)];
    assert_eq!(statuses, [202, 200, 202, 409, 200, 422, 202]);
}

#[apply(register_test!)]
fn message_is_unchanged_in_another_time_zone() {
    let cluster = Cluster::start_at_noon();
    let add_time = |message: String, time| {
        message.replace("<InstgAgt>", &format!("<SttlmTmReq><FrTm>{time}</FrTm></SttlmTmReq><InstgAgt>"))
    };
    let messages = [
        build_dated("day", 1, 1, 1),
        add_time(build_dated("time", 2, 1, 0), "18:00:00"),
        build_dated("paid", 3, 1, 0),
    ];
    let gateway = cluster.start_gateway(0);
    assert_eq!(messages.each_ref().map(|message| gateway.post_xml("", message).status), [202, 202, 200]);
    assert_eq!(["day", "time"].map(|batch_id| gateway.withdraw_payment(batch_id).status), [200; 2]);
    drop(gateway);
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'Europe/Berlin'")).unwrap();
    assert_eq!(
        messages.map(|message| gateway.post_xml("", &message).list_codes().concat()),
        ["DS02", "DS02", "ACSC"]
    );
    for correction in [build_dated("day", 1, 1, 2), add_time(build_dated("time", 2, 1, 0), "20:00:00")] {
        assert_eq!(gateway.post_xml("", &correction).status, 202);
    }
    drop(gateway);
    cluster.delete_journal();
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}business_time_zone = 'America/New_York'")).unwrap();
    let messages = [build_dated("day", 1, 1, 1), build_dated("paid", 3, 1, 0), build_dated("paid", 3, 1, 1)];
    assert_eq!(
        messages.map(|message| gateway.post_xml("", &message).list_codes().concat()),
        ["DS02", "ACSC", "DU01"]
    );
}

#[apply(register_test!)]
fn withdrawal_outlasts_the_deletion_of_claims() {
    let mut cluster = Cluster::start_at_noon();
    let (mut gateway, withdrawn) = (cluster.start_gateway(0), build_pacs("pacs.009", "due", &[(1, 900)]));
    for message in [&build_dated("held", 1, 900, 1), &withdrawn] {
        assert_eq!(gateway.post_xml("", message).status, 202);
    }
    assert_eq!(["due", "held"].map(|batch_id| gateway.confirm_withdrawal(batch_id)), [200; 2]);
    drop(gateway);
    // A claim is deleted after two periods of 30 days on which the journal is pruned.
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let (journal, exit) = Journal::open(&client, &cluster.get_journal_path(0), None).unwrap();
    for day_count in 100..200 {
        runtime.block_on(journal.prune_history(get_later_date(day_count).get_start_ms())).unwrap();
    }
    runtime.block_on(journal.close(exit)).unwrap();
    cluster.advance_clock(200 * DAY_S);
    gateway = cluster.start_gateway(0);
    for retry in [change_creation_date(&withdrawn, 200), withdrawn] {
        assert_eq!(gateway.post_xml("", &retry).list_codes(), ["DS02"]);
    }
}

#[apply(register_test!)]
fn withdrawal_outlasts_the_entry_of_an_earlier_generated_id() {
    let mut cluster = Cluster::start_at_noon();
    let (gateway, withdrawn) = (cluster.start_gateway(0), build_dated("NONREF", 1, 900, 92));
    let first =
        gateway.post_xml("format=json", &build_dated("NONREF", 1, OPENING_BALANCE as u64, 0)).to_json();
    let second = gateway.post_xml("format=json", &withdrawn).to_json();
    assert_eq!(gateway.confirm_withdrawal(second["batch_id"].as_str().unwrap()), 200);
    drop(gateway);
    cluster.advance_clock(92 * DAY_S);
    let gateway = cluster.start_gateway(0);
    wait_until(|| {
        gateway.get_path(&format!("/v1/payments/{}", first["batch_id"].as_str().unwrap())).status == 404
    });
    assert_eq!(gateway.post_until_available(&withdrawn).list_codes(), ["DS02"]);
}

#[apply(register_test!)]
fn expired_signature_prevents_no_withdrawal_of_a_correction() {
    let mut cluster = Cluster::start_at_noon();
    cluster.start_halt();
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("wait_ms=0", &build_dated("rent", 1, 900, 0)).status, 202);
    // The late message is checked after the first is signed.
    assert_eq!(gateway.post_xml("", &build_dated("late", 2, 1, -1)).status, 422);
    drop(gateway);
    cluster.advance_clock(DAY_S);
    cluster.end_halt();
    let gateway = cluster.start_gateway(0);
    assert_eq!(wait_for_codes(&gateway, "rent"), "DT05");
    assert_eq!(gateway.post_xml("", &build_dated("rent", 1, 900, 2)).status, 202);
    assert_eq!(gateway.confirm_withdrawal("rent"), 200);
}

#[apply(register_test!)]
fn withdrawal_with_a_time_of_day_outlasts_a_new_creation_date() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    // Without a UETR, it is the next day's payment.
    for (batch_id, message, expected) in [
        ("uetr", build_pacs("pacs.009", "uetr", &[(1, 9)]), "DS02"),
        ("daily", build_pacs_without_uetrs("daily", &[(2, 9)]), "PDNG"),
    ] {
        let message =
            message.replace("<InstgAgt>", "<SttlmTmReq><FrTm>18:00:00</FrTm></SttlmTmReq><InstgAgt>");
        assert_eq!([gateway.post_xml("", &message).status, gateway.confirm_withdrawal(batch_id)], [202, 200]);
        let retry = change_creation_date(&message, 1);
        assert_eq!(gateway.post_xml("", &retry).list_codes(), [expected]);
        if expected == "DS02" {
            assert_eq!(gateway.post_xml("", &retry.replace("18:00", "19:00")).list_codes(), ["PDNG"]);
        }
    }
}

#[apply(register_test!)]
fn withdrawn_file_with_a_value_date_outlasts_a_new_batch_date() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let post = |day_count, value_day_count| {
        let text = format!(
            "creditor,currency,amount,value_date\nB002ZZT0,EUR,1.00,{}\n",
            get_later_date(value_day_count)
        );
        gateway.post_payment(&format!("batch_id=rent&date={}", get_later_date(day_count)), "text/csv", &text)
    };
    assert_eq!([post(0, 2).status, gateway.confirm_withdrawal("rent")], [202, 200]);
    assert_eq!(post(1, 2).to_error(), (422, "withdrawn".into()));
    assert_eq!(post(1, 3).status, 202);
}

/// Withdraws a payment with a date and value date `day_count` days ahead, and returns it as a library signs it.
/// Its numeric id gives it a derived UETR in the gateway.
fn withdraw_dated_payment(cluster: &Cluster, day_count: i16) -> Batch {
    let (gateway, date) = (cluster.start_gateway(0), get_later_date(day_count));
    let text = format!("creditor,currency,amount,value_date\nB002ZZT0,EUR,1.00,{date}\n");
    assert_eq!(gateway.post_payment(&format!("batch_id=42&date={date}"), "text/csv", &text).status, 202);
    assert_eq!(gateway.confirm_withdrawal("42"), 200);
    let not_before_ms = Some(date.get_start_ms());
    Batch { date, not_before_ms, expires_at_ms: u64::MAX, ..cluster.build_batch("42", &[(0, 100)]) }
}

#[apply(register_test!)]
fn withdrawal_stops_a_library_copy_but_no_correction() {
    for hold_days in [1, 7, 366] {
        let mut cluster = Cluster::start_at_noon();
        let mut copy = withdraw_dated_payment(&cluster, hold_days);
        // The first and the last day on which the copy could settle.
        for (day_count, date_offsets) in [(hold_days, [-5, 0, 1]), (5, [0, 5, 6])] {
            cluster.advance_clock(i64::from(day_count) * DAY_S);
            for (batch_id, offset) in std::iter::zip(["42", "042", "42.0"], date_offsets) {
                let batch = Batch {
                    batch_id: batch_id.into(),
                    atomic: batch_id == "042",
                    date: get_later_date(hold_days + offset),
                    ..copy.clone()
                };
                assert_eq!(
                    cluster.find_refusal_code(batch),
                    Some(ErrorCode::Cancelled),
                    "{hold_days} {offset}"
                );
            }
        }
        let next_week = Batch { date: get_later_date(hold_days + 7), ..copy.clone() };
        copy.transfers[0].amount = 7;
        cluster.submit_batch(copy);
        cluster.advance_clock(2 * DAY_S);
        cluster.submit_batch(next_week);
        assert_eq!(cluster.start_gateway(0).get_euro_balance(), OPENING_BALANCE - 107);
    }
}

/// Release 0.4.0 has confirmed one withdrawal with an entry that has no cancellation, and has another in flight.
#[apply(register_test!)]
fn conversion_cancels_the_copies_of_withdrawals_of_0_4_0() {
    let mut cluster = Cluster::start_at_noon();
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("", "before");
    cluster.start_nodes();
    let confirmed = withdraw_dated_payment(&cluster, 30);
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let entry = runtime.block_on(client.get_committed_receipt(0)).unwrap().entry;
    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("before", "");
    cluster.delete_journal();
    cluster.start_nodes();
    let withdrawal = entry.as_batch().unwrap().withdrawal.clone();
    cluster.submit_batch(Batch { withdrawal, ..cluster.build_batch("W/1", &[]) });
    // A journal that finds the entry in the history publishes its cancellation.
    let gateway = cluster.start_gateway(0);
    wait_until(|| cluster.get_ledger_size() == 2);
    assert_eq!(gateway.post_xml("", &build_dated("requested", 1, 1, 30)).status, 202);
    cluster.start_halt();
    assert_eq!(gateway.withdraw_payment("requested").status, 503);
    drop(gateway);
    cluster.end_halt();
    rusqlite::Connection::open(cluster.get_journal_path(0))
        .unwrap()
        .pragma_update(None, "user_version", 4)
        .unwrap();

    // A conversion publishes every withdrawal that the journal has.
    let (ledger_size, gateway) = (cluster.get_ledger_size(), cluster.start_gateway(0));
    assert_eq!(wait_for_codes(&gateway, "requested"), "DS02");
    wait_until(|| cluster.get_ledger_size() == ledger_size + 2);
    drop(gateway);
    cluster.advance_clock(30 * DAY_S);
    let mut requested = Batch {
        date: confirmed.date,
        expires_at_ms: u64::MAX,
        ..cluster.build_batch("requested", &[(1, 100)])
    };
    requested.transfers[0].reference = Some("E&1".into());
    assert_eq!(
        [Batch { atomic: true, ..confirmed.clone() }, confirmed, requested]
            .map(|copy| cluster.find_refusal_code(copy)),
        [Some(ErrorCode::Cancelled); 3]
    );
}

/// Each request holds a copy of the payment while it waits for the ledger.
#[apply(register_test!)]
fn withdrawals_that_wait_hold_a_bounded_number_of_transfers() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let transfers = Vec::from_iter((1..=10_000).map(|number| (number, 1)));
    let message = add_elements(&build_pacs("pacs.009", "large", &transfers), &format_value_date(3));
    assert_eq!(gateway.post_xml("wait_ms=0", &message).status, 202);
    cluster.devnet.get_nodes().iter().for_each(|node| node.pause().unwrap());
    let answers = std::thread::scope(|scope| {
        let calls = Vec::from_iter((0..60).map(|_| scope.spawn(|| gateway.withdraw_payment("large"))));
        Vec::from_iter(calls.into_iter().map(|call| call.join().unwrap()))
    });
    assert!(answers.iter().all(|answer| answer.status == 503), "{answers:?}");
    assert!(answers.iter().any(|answer| answer.text.contains("too many requests")), "{answers:?}");
    cluster.devnet.get_nodes().iter().for_each(|node| node.resume().unwrap());
    assert_eq!(gateway.confirm_withdrawal("large"), 200);
}
