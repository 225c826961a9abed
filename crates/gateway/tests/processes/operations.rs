//! What an operator sees of the payments.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use meridel_types::{Addresses, MotionAction, ReceiptFile, testing::get_euro};
use serde_json::{Value, json};

use crate::fixture::*;

/// Reads pages of two payments.
fn list_payments(gateway: &Caller, query: &str) -> Vec<Value> {
    let (mut payments, mut cursor) = (Vec::new(), String::new());
    loop {
        let mut page = gateway.get_path(&format!("/v1/payments?limit=2&cursor={cursor}{query}")).to_json();
        payments.append(page["payments"].as_array_mut().unwrap());
        let Some(next_cursor) = page["next_cursor"].as_str() else { return payments };
        cursor = next_cursor.into();
    }
}

#[apply(register_test!)]
fn log_metrics_and_list_show_each_payment_with_its_token() {
    let cluster = Cluster::start_at_noon();
    let gateway = cluster.start_gateway(0);
    let report = gateway.post_json("", &build_json("a \"b\"", &[(1, 125), (2, 5)])).to_json();
    let terms = ["creditor", "currency", "amount"].map(|name| &report["transfers"][0][name]);
    assert_eq!(json!(terms), json!(["B002ZZT0", "EUR", 125]));
    let answer = gateway.post_xml("", &build_pacs("pacs.009", "b", &[(3, 12), (4, 9_000_000_000)]));
    assert_eq!(answer.list_elements("IntrBkSttlmAmt Ccy=\"EUR\""), ["12.00", "9000000000.00"]);
    assert_eq!(gateway.post_json("", &build_json("c", &[(1, 125)])).to_json()["transfers"][0]["amount"], 125);
    assert_eq!(gateway.post_json("", &build_json("invalid", &[(0, 0)])).status, 422);
    for (message_id, number) in [("held-2", 5), ("held-1", 6), ("held-3", 7)] {
        let message =
            add_elements(&build_pacs("pacs.009", message_id, &[(number, 1)]), &format_value_date(9));
        assert_eq!(gateway.post_xml("format=json", &message).to_json()["transfers"][0]["amount"], 100);
    }

    let payments = list_payments(&gateway, "");
    let describe = |payment: &Value| {
        format!("{} {}", payment["batch_id"].as_str().unwrap(), payment["status"].as_str().unwrap())
    };
    assert_eq!(
        Vec::from_iter(payments.iter().map(describe)).join(", "),
        "held-2 pending, held-1 pending, held-3 pending, a \"b\" settled, b partially_settled, c rejected"
    );
    assert_eq!(
        (&payments[3]["totals"], &payments[3]["token"]),
        (&json!({ "EUR": 130 }), &json!("pay.token"))
    );
    assert_eq!(list_payments(&gateway, "&status=pending"), payments[..3]);
    assert_eq!(list_payments(&gateway, &format!("&status=finished&since={}", get_date())), payments[3..]);
    assert_eq!(list_payments(&gateway, &format!("&since={}", get_later_date(1))), payments[..3]);
    for query in ["limit=0", "limit=1001", "cursor=x", "status=lost"] {
        assert_eq!(gateway.get_path(&format!("/v1/payments?{query}")).status, 400, "{query}");
    }
    for path in ["held", "backlog", "status", "balances", "index", "payments/b/receipt"] {
        assert_eq!(gateway.get_path(&format!("/v1/{path}?x=1")).status, 400, "{path}");
    }
    assert_eq!(gateway.get_path("/v1/payments?cursor=ffff").to_json()["payments"], json!([]));

    assert_eq!(gateway.withdraw_payment("held-3").status, 200);
    for text in [
        r#"received a payment token="pay.token" batch_id="a \"b\"" outcome="accepted" transfers=2 totals=EUR:130"#,
        r#"finished a payment token="pay.token" batch_id="b" status="partially_settled" position=1 settled=1"#,
        r#"token="pay.token" batch_id="c" status="rejected" code="AM05""#,
        r#"token="pay.token" batch_id="invalid" outcome="invalid" code="FF01""#,
        r#"withdrew a payment token="pay.token" batch_id="held-3""#,
    ] {
        wait_until(|| gateway.read_log().contains(text));
    }
    assert!(!gateway.read_log().contains(PAY_TOKEN));
    for (series, expected) in [
        (r#"messages_total{token="pay.token",outcome="accepted"}"#, 6),
        (r#"transfers_total{status="settled"}"#, 3),
        (r#"transfers_total{status="rejected"}"#, 3),
        ("payment_duration_seconds_count", 2),
        ("held_payments", 2),
        ("due_payments", 0),
    ] {
        assert_eq!(gateway.get_metric(series), f64::from(expected), "{series}");
    }
    // The last is exported only with a certificate.
    let metrics = gateway.get_path("/metrics").text + "\nmeridel_gateway_certificate_expiry_seconds ";
    for rest in include_str!("../../../../deploy/alerts-gateway.yml").split("meridel_gateway_").skip(1) {
        let name =
            rest.split(|character: char| !character.is_ascii_lowercase() && character != '_').next().unwrap();
        let is_exported = |end| metrics.contains(&format!("\nmeridel_gateway_{name}{end}"));
        assert!(is_exported(' ') || is_exported('{'), "an alert uses {name}");
    }
}

#[apply(register_test!)]
fn backup_holds_the_newest_epoch_and_member_list() {
    let cluster = Cluster::start();
    let (gateway, client) = (cluster.start_gateway(0), cluster.open_client(1));
    let member = &client.get_genesis().members[3];
    let addresses = Addresses { http: "127.0.0.1:1".into(), ..member.addresses.clone() };
    cluster.pass_motion(MotionAction::ChangeAddresses { bank: member.bank, addresses: addresses.clone() });
    assert_eq!(gateway.post_json("", &build_json("after", &[(0, 1)])).status, 200);
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup");
    meridel_gateway::create_backup(&gateway.get_config_path(), &backup_path).unwrap();
    let restored = meridel_client::Verifier::new(client.get_genesis().clone(), Some(&backup_path)).unwrap();
    assert_eq!(restored.get_member_list().members[3].member.addresses, addresses);
    assert_eq!(restored.get_links_before(restored.get_newest_epoch()).len(), 1);
}

#[apply(register_test!)]
fn deleted_token_file_prevents_a_start_only_if_no_token_is_left() {
    let cluster = Cluster::create();
    let start_gateway =
        |tokens| cluster.try_start_gateway(0, &format!("listen = '127.0.0.1:0'\ntokens = {tokens}"));
    assert!(start_gateway("['deleted.token']").err().unwrap().contains("deleted.token"));
    assert_eq!(start_gateway("['deleted.token', 'pay.token']").unwrap().get_path("/v1/backlog").status, 200);
}

#[apply(register_test!)]
fn connections_are_limited_by_the_configuration() {
    let cluster = Cluster::create();
    // The default is above the 1,024 connections of a node.
    for (config, connection_count, expected_status) in [("", 1100, "200"), ("max_connections = 8", 8, "429")]
    {
        let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}{config}")).unwrap();
        let send_request = |target: &str| {
            let mut connection = TcpStream::connect(gateway.url.strip_prefix("http://").unwrap()).unwrap();
            let head = format!(
                "GET {target} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {PAY_TOKEN}\r\n\r\n"
            );
            connection.write_all(head.as_bytes()).map(|()| connection).unwrap()
        };
        if config.is_empty() {
            meridel_api::Limits::default().fit_file_limit(0, 1).unwrap();
            assert_eq!(gateway.post_json("wait_ms=0", &build_json("waiting", &[(0, 1)])).status, 202);
        }
        let _waiting =
            Vec::from_iter((0..connection_count).map(|_| send_request("/v1/payments/waiting?wait_ms=90000")));
        let mut status_line = [0; 12];
        send_request("/v1/backlog").read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line[9..], expected_status.as_bytes());
    }
}

#[apply(register_test!)]
fn metrics_show_the_funds_and_the_debits_that_the_journal_lacks() {
    let cluster = Cluster::start();
    cluster.submit_batch(cluster.build_batch("before-the-journal", &[(0, 1)]));
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_json("", &build_json("own", &[(0, 2)])).status, 200);
    drop(gateway);
    let bank = cluster.open_client(0).get_bank();
    cluster.pass_motion(MotionAction::ChangeLimit { bank, currency: get_euro(), credit_limit: 1000 });
    cluster.submit_batch(cluster.build_batch("foreign", &[(0, 4)]));
    cluster.submit_batch(cluster.build_batch("unpaid", &[(0, 2 * OPENING_BALANCE as u64)]));
    // The second start reads the count from the journal.
    for _ in 0..2 {
        let gateway = cluster.start_gateway(0);
        wait_until(|| gateway.get_path("/healthz").status == 200);
        assert_eq!(gateway.get_metric("foreign_debits_total"), 1.0);
        wait_until(|| gateway.get_path("/metrics").text.contains("available_funds{currency=\"EUR\"}"));
        let funds = ["balance", "available_funds"]
            .map(|name| gateway.get_metric(&format!("{name}{{currency=\"EUR\"}}")));
        assert_eq!(funds.map(|amount| amount as i64 - OPENING_BALANCE), [-7, 993]);
    }
}

#[apply(register_test!)]
fn health_and_first_answer_name_their_causes() {
    let cluster = Cluster::start_at_noon();
    cluster.pass_motion(MotionAction::ChangeAllowance { bank: None, daily_bytes: 0 });
    let gateway = cluster.start_gateway(0);
    let report = gateway.post_xml("wait_ms=0&format=json", &build_dated("held", 1, 1, 3)).to_json();
    assert!(report["message"].as_str().unwrap().starts_with("held"), "{report}");
    assert_eq!(gateway.post_json("wait_ms=0", &build_json("due", &[(0, 1)])).status, 202);
    wait_until(|| gateway.get_path("/healthz").to_json()["cause"] == "allowance_exceeded");
}

#[apply(register_test!)]
fn creditor_gets_a_receipt_by_its_position() {
    let cluster = Cluster::start();
    let (receipt, gateway) =
        (cluster.submit_batch(cluster.build_batch("credit", &[(0, 1)])), cluster.start_gateway(1));
    let file: ReceiptFile = serde_json::from_str(&gateway.get_path("/v1/receipts/0").text).unwrap();
    assert_eq!(file.receipt.entry, receipt.entry);
    assert_eq!(
        ["1", "-1"].map(|position| gateway.get_path(&format!("/v1/receipts/{position}")).status),
        [404, 400]
    );
}
