//! What a core banking system sends and gets back.

use std::{net::SocketAddr, thread};

use meridel_types::{Date, ReceiptFile};
use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::fixture::*;

#[apply(register_test!)]
fn creditor_reconciles_payments_in_every_format() {
    let cluster = Cluster::start();
    let (debtor, creditor) = (cluster.start_gateway(0), cluster.start_gateway(1));
    let answer = debtor.post_xml("", &build_pacs("pacs.009", "M/1", &[(1, 100), (2, 9_000_000_000)]));
    assert_eq!((answer.status, answer.list_elements("TxSts")), (200, vec!["ACSC", "RJCT"]), "{answer:?}");
    assert_eq!(
        (answer.list_elements("Cd"), answer.list_elements("OrgnlEndToEndId")[0]),
        (vec!["AM04"], "E&amp;1")
    );
    let report = debtor.get_path("/v1/payments/M%2F1").to_json();
    assert_eq!((&report["status"], &report["position"]), (&json!("partially_settled"), &json!(0)));
    let receipt: ReceiptFile =
        serde_json::from_str(&debtor.get_path("/v1/payments/M%2F1/receipt").text).unwrap();
    receipt.verify(cluster.devnet.get_genesis()).unwrap();

    let csv = "\u{feff}creditor;currency;amount;memo\r\nB002ZZT0;EUR;12,50;x\r\n";
    let report = debtor
        .post_payment(
            &format!("batch_id=C&date={}&ignore_columns=memo", get_date()),
            "text/csv; charset=utf-8",
            csv,
        )
        .to_json();
    assert_eq!((&report["status"], &report["ignored_columns"]), (&json!("settled"), &json!(["memo"])));
    let transfers: Vec<_> = (10..10_010).map(|number| (number, 1)).collect();
    assert_eq!(debtor.post_json("", &build_json("J", &transfers)).to_json()["status"], "settled");
    assert_eq!(
        debtor.post_json("format=pacs002", &build_json("K", &[(3, 7)])).list_elements("GrpSts"),
        ["ACSC"]
    );

    let total = 10_000 + 1_250 + 10_000 + 7;
    assert_eq!(
        (debtor.get_euro_balance(), creditor.get_euro_balance()),
        (OPENING_BALANCE - total, OPENING_BALANCE + total)
    );
    let movements = read_feed(&creditor);
    assert_eq!(movements.iter().map(|movement| movement["amount"].as_i64().unwrap()).sum::<i64>(), total);
    let statement = creditor.get_path(&format!(
        "/v1/statement?currency=EUR&from={}&to={}",
        get_date(),
        Date(get_date().0 + 1)
    ));
    assert_eq!(statement.list_elements("Ntry").len(), movements.len());
    assert!(statement.text.contains(">1000000212.57<"), "the closing balance is missing");
    let lookup = creditor.get_path(&format!("/v1/transfers/{}", build_uetr(2))).to_json();
    assert_eq!(lookup["transfers"][0]["outcome"], "insufficient_funds");
    assert_eq!(
        creditor.get_path(&format!("/v1/transfers/{}", build_uetr(4))).to_json()["transfers"],
        json!([])
    );
    assert_eq!(creditor.get_path("/v1/status").to_json()["ledger_size"], 4);
    assert_eq!(creditor.get_path("/v1/feed?cursor=5").to_error(), (404, "not_found".into()));
}

pub fn read_feed(caller: &Caller) -> Vec<Value> {
    let (mut movements, mut cursor) = (Vec::new(), json!(0));
    loop {
        let mut page = caller.get_path(&format!("/v1/feed?cursor={cursor}")).to_json();
        movements.append(page["movements"].as_array_mut().unwrap());
        cursor = page["cursor"].take();
        if page["has_more"] == false {
            return movements;
        }
    }
}

#[apply(register_test!)]
fn repeated_payment_settles_once_under_any_message_id() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let message = build_pacs("pacs.009", "first", &[(1, 100), (2, 9_000_000_000)]);
    let first = gateway.post_xml("format=json", &message).to_json();
    drop(gateway);
    let gateway = cluster.start_gateway(0);
    assert_eq!(gateway.post_xml("format=json", &message).to_json(), first);

    let answer = gateway.post_xml("", &build_pacs("pacs.009", "second", &[(3, 5), (1, 100)]));
    assert_eq!((answer.status, answer.list_elements("Cd")), (409, vec!["AM05", "NARR", "AM05"]));
    assert_eq!(
        gateway.post_json("", &build_json("second", &[(1, 10_000)])).to_error(),
        (409, "duplicate_transfer".into())
    );
    let answer = gateway.post_xml("", &build_pacs("pacs.009", "first", &[(4, 1)]));
    assert_eq!((answer.status, answer.list_elements("Cd")[0]), (409, "DU01"));
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 10_000);

    // The message type makes no difference, and a rejected transfer leaves its UETR free.
    assert_eq!(gateway.post_xml("", &build_pacs("pacs.008", "third", &[(1, 100)])).list_codes(), ["AM05"]);
    let answer = gateway.post_xml("", &build_pacs("pacs.009", "second", &[(2, 9), (3, 5)]));
    assert_eq!(answer.list_codes(), ["ACSC", "ACSC"]);
    // Its UETR has paid another amount, so the second payment has still not moved money.
    assert_eq!(gateway.post_xml("", &message).list_codes(), ["ACSC", "AM04"]);
}

#[apply(register_test!)]
fn concurrent_messages_with_one_uetr_settle_once() {
    let cluster = Cluster::start();
    let gateway = &cluster.start_gateway(0);
    let mut codes = thread::scope(|scope| {
        let send = |index: usize| {
            move || gateway.post_json("format=pacs002", &build_json(&format!("id-{}", index / 2), &[(1, 5)]))
        };
        let senders: Vec<_> = (0..16).map(|index| scope.spawn(send(index))).collect();
        let answers = senders.into_iter().map(|sender| sender.join().unwrap());
        // A copy that the ledger has rejected has a receipt, and therefore the status 200.
        let assert_answer = |answer: &Answer| {
            let is_duplicate = answer.text.contains("settled at position 0");
            assert_eq!(is_duplicate, answer.list_codes() == ["AM05"], "{answer:?}");
            assert!(answer.status == 200 || (answer.status == 409 && is_duplicate), "{answer:?}");
        };
        answers.inspect(assert_answer).flat_map(|answer| answer.list_codes()).collect::<Vec<_>>()
    });
    codes.sort();
    assert_eq!(codes, [["ACSC"; 2].as_slice(), &["AM05"; 14]].concat());
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 5);
}

#[apply(register_test!)]
fn refused_requests_name_their_cause_and_sign_nothing() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    let payment = build_json("id", &[(1, 5)]);
    let mut caller = Caller::clone(&gateway);
    for token in ["", "wrong", READ_TOKEN] {
        caller.token = token;
        assert_eq!(caller.post_json("", &payment).to_error(), (401, "unauthorized".into()));
        assert_eq!(caller.get_path("/v1/backlog").status, if token == READ_TOKEN { 200 } else { 401 });
    }
    caller.token = "";
    for path in
        ["payments/id", "payments/id/receipt", "status", "balances", "feed", "transfers/1", "statement"]
    {
        assert_eq!(caller.get_path(&format!("/v1/{path}")).status, 401, "{path}");
    }

    let post_changed = |pointer: &str, value: Value| {
        let mut changed = payment.clone();
        *changed.pointer_mut(pointer).unwrap() = value;
        gateway.post_json("", &changed)
    };
    let cases = [
        (post_changed("/transfers/0/amount", json!(12.5)), 422, "malformed", "12.5"),
        (post_changed("/transfers/0/amount", json!(0)), 422, "malformed", "transfers[0].amount is 0"),
        (
            gateway.post_json("", &build_json("id", &[(1, 5), (1, 5)])),
            409,
            "repeated_identifier",
            "transfers[1]",
        ),
        (gateway.post_json("batch_id=other", &payment), 400, "malformed", "belong in the body"),
        (gateway.post_payment("", "text/csv; charset=none", "x"), 415, "malformed", "is not supported"),
        (gateway.post_payment("", "text/plain", "x"), 415, "malformed", "text/plain"),
        (
            gateway.post_payment("", "text/csv", "creditor,currency,amount\nB002ZZT0,EUR,1\n"),
            422,
            "malformed",
            "batch",
        ),
        (
            gateway.post_payment(
                "atomic=false",
                "text/csv",
                "creditor,currency,amount,atomic\nB002ZZT0,EUR,1,true\n",
            ),
            422,
            "malformed",
            "atomic is \"true\", but was already given as \"false\"",
        ),
        (gateway.get_path("/v1/payments/id"), 404, "not_found", "no batch"),
    ];
    for (answer, status, code, cause) in cases {
        assert_eq!(answer.to_error(), (status, code.into()), "{answer:?}");
        assert!(answer.to_json()["message"].as_str().unwrap().contains(cause), "{answer:?}");
    }
    let answer = gateway.post_xml("", "<Document");
    assert_eq!((answer.status, answer.list_elements("Cd")), (422, vec!["FF01"]));
    assert_eq!(gateway.get_path("/v1/backlog").to_json()["pending_payments"], 0);
}

#[apply(register_test!)]
fn declared_charset_decodes_the_body() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway(0);
    let post_bytes = |query: &str, content_type: &str, text: &str| {
        let bytes: Vec<u8> = text.chars().map(|character| character as u8).collect();
        let request = gateway.agent.post(format!("{}/v1/payments?{query}", gateway.url));
        let request = request.header("authorization", format!("Bearer {}", gateway.token));
        request.content_type(content_type).send(&bytes).unwrap().status()
    };
    let csv = "creditor;currency;amount;reference;desk\nB002ZZT0;EUR;1,50;Müller;7\n";
    let query = format!("batch_id=csv&date={}&ignore_columns=desk", get_date());
    let mut payment = build_json("json", &[(1, 1)]);
    payment["transfers"][0]["reference"] = json!("Müller");
    let message = build_pacs("pacs.009", "xml", &[(2, 1)]).replace("E&amp;2", "Müller");
    for (query, media_type, text) in [
        (&*query, "text/csv", csv),
        ("", "application/json", &payment.to_string()),
        ("", "text/xml", &message),
    ] {
        assert_eq!(post_bytes(query, media_type, text), 422);
        assert_eq!(post_bytes(query, &format!("{media_type}; Charset=\"ISO-8859-1\""), text), 200);
    }
    let references: Vec<_> =
        read_feed(&gateway).iter().map(|movement| movement["reference"].clone()).collect();
    assert_eq!(references, ["Müller"; 3]);
}

#[apply(register_test!)]
fn unsafe_configurations_do_not_start() {
    let cluster = Cluster::create();
    let assert_refusal = |index, config: &str, expected| {
        let output = cluster.try_start_gateway(index, config).err().unwrap();
        assert!(output.contains(expected), "{output}");
    };
    assert_refusal(0, "", "tokens must list at least one file");
    assert_refusal(0, &CONFIG.replace("127.0.0.1", "0.0.0.0"), "[certificate] must name chain and key");
    assert_refusal(0, &format!("{CONFIG}retention_days = 1"), "retention_days is 1");
    let gateway = cluster.start_gateway(0);
    assert_refusal(0, CONFIG, "another process");
    drop(gateway);
    for extension in ["sqlite", "sqlite-wal", "sqlite-commits"] {
        let [source, target] = [0, 1].map(|index| cluster.get_journal_path(index).with_extension(extension));
        std::fs::create_dir_all(target.parent().unwrap()).unwrap();
        std::fs::copy(source, target).unwrap();
    }
    assert_refusal(1, CONFIG, "it belongs to B001ZZT0");
}

/// Returns the gateway and its certificate.
fn start_tls_gateway(cluster: &Cluster, settings: &str) -> (Gateway, rcgen::Certificate) {
    let directory = cluster.devnet.get_node(0).get_directory();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(directory.join("chain.pem"), certified.cert.pem()).unwrap();
    meridel_keystore::create_private_file(
        &directory.join("key.pem"),
        certified.signing_key.serialize_pem().as_bytes(),
    )
    .unwrap();
    let config = format!("{CONFIG}{settings}\ncertificate = {{ chain = 'chain.pem', key = 'key.pem' }}");
    (cluster.try_start_gateway(0, &config).unwrap(), certified.cert)
}

fn build_tls_caller(gateway: &Gateway, root: &rcgen::Certificate) -> Caller {
    let roots = RootCerts::new_with_certs(&[Certificate::from_der(root.der()).to_owned()]);
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let mut caller = Caller::clone(gateway);
    caller.agent = config.tls_config(TlsConfig::builder().root_certs(roots).build()).build().into();
    caller
}

#[apply(register_test!)]
fn connections_without_a_token_end_no_request_that_has_one() {
    let cluster = Cluster::create();
    let (gateway, certificate) = start_tls_gateway(&cluster, "max_connections = 8");
    let caller = build_tls_caller(&gateway, &certificate);
    let address: SocketAddr = caller.url.strip_prefix("https://").unwrap().parse().unwrap();
    assert_eq!(caller.post_json("wait_ms=0", &build_json("waiting", &[(1, 5)])).status, 202);
    thread::scope(|scope| {
        // With more connections than any other address, this client would give way first.
        let post_payment = || caller.post_json("wait_ms=300000", &build_json("waiting", &[(1, 5)])).status;
        let requests = [(); 3].map(|()| scope.spawn(post_payment));
        wait_until(|| gateway.read_log().matches("received a payment").count() == 4);
        let connect_from = |host| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
            socket.connect(&address.into()).map(|()| socket).unwrap()
        };
        let _silent = Vec::from_iter((2..200).map(connect_from));
        cluster.start_nodes();
        assert_eq!(requests.map(|request| request.join().unwrap()), [200; 3]);
    });
}

#[apply(register_test!)]
fn tls_listener_needs_a_trusted_certificate_and_a_token() {
    let cluster = Cluster::start();
    let (gateway, certificate) = start_tls_gateway(&cluster, "");
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let mut caller = build_tls_caller(&gateway, &certificate);
    assert_eq!(caller.post_json("", &build_json("first", &[(1, 5)])).to_json()["status"], "settled");
    assert!(build_tls_caller(&gateway, &other.cert).try_call("/v1/balances", None).is_none());

    let mut plain = caller.clone();
    plain.url = format!("http{}", caller.url.strip_prefix("https").unwrap());
    assert!(plain.try_call("/v1/balances", None).is_none());
    caller.token = "";
    assert_eq!(caller.post_json("", &build_json("second", &[(2, 5)])).status, 401);
    assert_eq!(caller.get_path("/v1/balances").status, 401);
    caller.token = READ_TOKEN;
    assert_eq!(caller.get_euro_balance(), OPENING_BALANCE - 5);
}
