//! Payments that are accepted one after another, without a wait for their results.

use std::{collections::HashSet, time::Duration};

use meridel_types::MotionAction;

use crate::fixture::*;

fn list_positions(gateway: &Caller, batch_ids: impl Iterator<Item = String>) -> Vec<u64> {
    let get_position = |batch_id| {
        let report = gateway.get_path(&format!("/v1/payments/{batch_id}?wait_ms=90000")).to_json();
        report["position"].as_u64().unwrap_or_else(|| panic!("{report}"))
    };
    batch_ids.map(get_position).collect()
}

#[apply(register_test!)]
fn accepted_order_survives_failover_and_restarts() {
    const PAYMENT_COUNT: u64 = 400;
    let cluster = Cluster::start();
    let (mut gateway, own_node) = (cluster.start_gateway(0), cluster.devnet.get_node(0));
    for index in 0..PAYMENT_COUNT {
        // Sizes differ, and only some payments have UETRs.
        let transfer_count = if index % 25 == 0 { 1000 } else { 1 };
        let build_transfer = |offset| (if index % 3 == 0 { 1 + 1000 * index + offset } else { 0 }, 1);
        let payment =
            build_json(&format!("p{index}"), &Vec::from_iter((0..transfer_count).map(build_transfer)));
        assert_eq!(gateway.post_json("wait_ms=0", &payment).status / 100, 2);
        match index {
            80 => own_node.pause().unwrap(),
            140 => own_node.resume().unwrap(),
            200 => own_node.kill(),
            240 | 320 => {
                drop(gateway);
                gateway = cluster.start_gateway(0);
            }
            280 => own_node.start().unwrap(),
            _ => std::thread::sleep(Duration::from_millis(index % 4)),
        }
    }
    let positions = list_positions(&gateway, (0..PAYMENT_COUNT).map(|index| format!("p{index}")));
    assert_eq!(positions, Vec::from_iter(0..PAYMENT_COUNT));
}

#[apply(register_test!)]
fn earlier_payment_gets_the_funds_after_an_outage() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    // The refused payments in between must not break the chain.
    let mut refused = build_json("refused", &[(0, 1)]);
    refused["date"] = serde_json::json!(get_later_date(-30));
    let amount = OPENING_BALANCE as u64 - 1;
    for payment in [build_json("earlier", &[(1, amount)]), refused, build_json("later", &[(0, amount)])] {
        assert_eq!(gateway.post_json("wait_ms=0", &payment).status, 202);
    }
    cluster.start_nodes();
    gateway.wait_for_empty_backlog();
    let get_code =
        |batch_id| gateway.get_path(&format!("/v1/payments/{batch_id}?format=pacs002")).list_codes().concat();
    assert_eq!(["earlier", "refused", "later"].map(get_code), ["ACSC", "TM01", "AM04"]);
}

/// Payments that are held for one time keep their order, also among those that are being sent then.
#[apply(register_test!)]
fn held_payments_are_released_in_their_order() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let start_s = gateway.get_path("/v1/status").to_json()["ledger_time_ms"].as_u64().unwrap() / 1000 + 2;
    let limit =
        format!("<SttlmTmReq><FrTm>12:{:02}:{:02}Z</FrTm></SttlmTmReq>", start_s / 60 % 60, start_s % 60);
    let mut count = 0;
    while count == 0 || gateway.get_path("/v1/payments/held-0").status == 202 {
        let held = add_elements(&build_pacs("pacs.009", &format!("held-{count}"), &[(count + 1, 1)]), &limit);
        assert_eq!(gateway.post_xml("wait_ms=0", &held).status / 100, 2);
        assert_eq!(
            gateway.post_json("wait_ms=0", &build_json(&format!("due-{count}"), &[(0, 1)])).status / 100,
            2
        );
        count += 1;
        std::thread::sleep(Duration::from_millis(5));
    }
    for prefix in ["held", "due"] {
        let positions = list_positions(&gateway, (0..count).map(|index| format!("{prefix}-{index}")));
        assert!(positions.is_sorted(), "{prefix}: {positions:?}");
    }
}

#[apply(register_test!)]
fn urgent_payments_go_first_and_keep_their_own_order() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    // More than the gateway has in flight at once.
    for index in 0..4 {
        let payroll = build_json(&format!("payroll-{index}"), &[(0, 1); 10_000]);
        assert_eq!(gateway.post_json("wait_ms=0", &payroll).status, 202);
    }
    let build_message = |message_id, number, code| {
        add_elements(
            &build_pacs("pacs.009", message_id, &[(number, 1)]),
            &format!("<SttlmPrty>{code}</SttlmPrty>"),
        )
    };
    assert_eq!(gateway.post_xml("wait_ms=0", &build_message("normal", 1, "NORM")).status, 202);
    assert_eq!(gateway.post_xml("wait_ms=0", &build_message("urgent-1", 2, "URGT")).status, 202);
    assert_eq!(
        gateway.post_json("wait_ms=0&priority=urgent", &build_json("urgent-2", &[(3, 1)])).status,
        202
    );
    drop(gateway);
    cluster.start_nodes();
    let gateway = cluster.start_gateway(0);
    let batch_ids = ["urgent-1", "urgent-2", "payroll-3", "normal"];
    let positions = list_positions(&gateway, batch_ids.into_iter().map(str::to_owned));
    assert!(positions.is_sorted(), "{positions:?}");
}

/// Replays the gateway's signed batches on the initial ledger, with the first one delayed.
#[apply(register_test!)]
fn retry_through_a_library_releases_no_later_payment() {
    let cluster = Cluster::create();
    cluster.copy_node_data("", "initial");
    let (gateway, batch_ids) = (cluster.start_gateway(0), ["delayed", "retried", "last"]);
    for batch_id in batch_ids {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(batch_id, &[(0, 1)])).status, 202);
    }
    drop(gateway);
    cluster.start_nodes();
    cluster.start_halt();
    let gateway = cluster.start_gateway(0);
    // The late message is checked after the others are signed.
    assert_eq!(gateway.post_xml("", &build_dated("late", 1, 1, -2)).status, 422);
    cluster.end_halt();
    gateway.wait_for_empty_backlog();
    let (client, runtime) = (cluster.open_client(0), tokio::runtime::Runtime::new().unwrap());
    let last = runtime.block_on(client.get_committed_receipt(4)).unwrap().entry.as_batch().unwrap().clone();
    assert_eq!(last.predecessor.as_deref(), Some("retried"));
    drop((gateway, client, runtime));

    cluster.devnet.stop_all().unwrap();
    cluster.copy_node_data("initial", "");
    cluster.delete_journal();
    cluster.start_nodes();
    cluster.submit_batch(cluster.build_batch("retried", &[(0, 1)]));
    let result = tokio::runtime::Runtime::new().unwrap().block_on(cluster.open_client(0).submit_batch(&last));
    assert_eq!(result.unwrap_err().get_code(), Some(meridel_types::ErrorCode::StaleHistoryCheck));
}

#[apply(register_test!)]
fn payments_keep_their_order_around_retries_through_a_library() {
    let cluster = Cluster::start();
    cluster.start_halt();
    let (gateway, numbers) = (cluster.start_gateway(0), 0..60);
    // Successors of a large batch wait for its commit, so the retries are ordered before them.
    let list_transfers = |number| vec![(0, 1); if number % 10 == 0 { 3000 } else { 1 }];
    for number in numbers.clone() {
        assert_eq!(
            gateway
                .post_json("wait_ms=0", &build_json(&format!("p{number}"), &list_transfers(number)))
                .status,
            202
        );
    }
    assert_eq!(gateway.post_xml("", &build_dated("late", 1, 1, -2)).status, 422);
    let (retried, others): (Vec<_>, Vec<_>) = numbers.partition(|number| number % 10 == 4);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for number in retried {
        let batch =
            cluster.open_client(0).sign_batch(cluster.build_batch(&format!("p{number}"), &[(0, 1)])).unwrap();
        let client = cluster.open_client(1);
        runtime.spawn(async move { client.submit_batch(&batch).await });
    }
    cluster.end_halt();
    gateway.wait_for_empty_backlog();
    let get_position =
        |number| gateway.get_path(&format!("/v1/payments/p{number}")).to_json()["position"].as_u64().unwrap();
    let positions = Vec::from_iter(others.into_iter().map(get_position));
    assert!(positions.is_sorted(), "{positions:?}");
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 18_054);
}

#[apply(register_test!)]
fn payments_behind_a_refused_one_wait_for_it_and_are_sent_with_it() {
    let cluster = Cluster::start_at_noon();
    let change_allowance = |daily_bytes| MotionAction::ChangeAllowance { bank: None, daily_bytes };
    cluster.pass_motion(change_allowance(0));
    let (gateway, batch_ids) = (cluster.start_gateway(0), (0..50).map(|index| format!("p{index}")));
    for batch_id in batch_ids.clone() {
        assert_eq!(gateway.post_json("wait_ms=0", &build_json(&batch_id, &[(0, 1)])).status, 202);
        let get_message =
            || gateway.get_path(&format!("/v1/payments/{batch_id}")).to_json()["message"].to_string();
        wait_until(|| get_message().contains("allowance"));
    }
    // With a timer each, every payment would have failed by itself.
    let log = gateway.read_log();
    let failures = log.lines().filter(|line| line.contains("the payment is still pending"));
    let failed_ids = HashSet::<_>::from_iter(failures.map(|line| line.split('"').nth(1).unwrap()));
    assert!(failed_ids.contains("p0") && failed_ids.len() < 25, "{failed_ids:?}");
    cluster.pass_motion(change_allowance(1 << 20));
    gateway.wait_for_empty_backlog();
    assert!(list_positions(&gateway, batch_ids).is_sorted());
}
