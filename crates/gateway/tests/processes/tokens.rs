//! The limits of a token, and the reload of credentials.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
};

use meridel_keystore::create_private_file;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::fixture::*;

const OTHER_TOKEN: &str = "0123456789abcdef0123456789abcdef-other";

#[apply(register_test!)]
fn amount_limits_count_what_may_move_money() {
    let mut cluster = Cluster::start_at_noon();
    let directory = cluster.devnet.get_node(0).get_directory().to_owned();
    create_private_file(&directory.join("other.token"), OTHER_TOKEN.as_bytes()).unwrap();
    let config = CONFIG.replace("['pay.token']", "['pay.token', 'other.token']")
        + "limits.'pay.token' = { transfer_amount = { EUR = 600 }, daily_amount = { EUR = 1000 } }\n\
           limits.'read.token' = { requests_per_second = 1 }\n";
    let output = cluster.try_start_gateway(0, &config.replace("s.'read", "s.'typo")).err().unwrap();
    assert!(output.contains("limits names \"typo.token\""), "{output}");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let post = |gateway: &Caller, batch_id, amounts: &[u64]| {
        let transfers = Vec::from_iter(amounts.iter().map(|&amount| (0, amount)));
        gateway.post_json("", &build_json(batch_id, &transfers))
    };
    let assert_refusal = |answer: Answer, cause| {
        assert!(
            answer.to_error() == (403, "limit_exceeded".into()) && answer.text.contains(cause),
            "{answer:?}"
        );
    };
    assert_refusal(post(&gateway, "a", &[1, 601]), "transfer 2 has 601");
    let mut dollars = build_json("a", &[(0, 1)]);
    dollars["transfers"][0]["currency"] = "USD".into();
    assert_refusal(gateway.post_json("", &dollars), "transfer_amount is 0");
    // A retry and a rejected transfer use nothing.
    assert_eq!([(); 2].map(|()| post(&gateway, "a", &[600]).status), [200; 2]);
    let mut partial = build_json("partial", &[(0, 100), (0, 300)]);
    partial["transfers"][1]["creditor"] = "NONEZZT0".into();
    assert_eq!(gateway.post_json("", &partial).to_json()["status"], "partially_settled");
    drop(gateway);

    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_refusal(post(&gateway, "b", &[300, 1]), "700 of the daily_amount of 1000");
    assert_eq!([post(&gateway, "b", &[300]).status, post(&gateway, "a", &[600]).status], [200; 2]);
    assert_eq!(post(&Caller { token: OTHER_TOKEN, ..gateway.clone() }, "c", &[5000]).status, 200);
    let reader = Caller { token: READ_TOKEN, ..gateway.clone() };
    [429, 200].into_iter().for_each(|status| wait_until(|| reader.get_path("/v1/backlog").status == status));
    drop(gateway);

    cluster.advance_clock(DAY_S);
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!(post(&gateway, "d", &[600, 400]).status, 200);
    assert_eq!(gateway.get_euro_balance(), OPENING_BALANCE - 7000);
}

#[apply(register_test!)]
fn failed_reload_keeps_the_certificate_and_still_revokes() {
    let cluster = Cluster::create();
    let directory = cluster.devnet.get_node(0).get_directory();
    let write_certificate = |last_year| {
        let (key, mut parameters) = (
            rcgen::KeyPair::generate().unwrap(),
            rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap(),
        );
        parameters.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let certificate = parameters.self_signed(&key).unwrap();
        fs::write(directory.join("chain.pem"), certificate.pem()).unwrap();
        let _ = fs::remove_file(directory.join("key.pem"));
        create_private_file(&directory.join("key.pem"), key.serialize_pem().as_bytes()).unwrap();
        certificate
    };
    let first = write_certificate(2200);
    let config = format!("{CONFIG}certificate = {{ chain = 'chain.pem', key = 'key.pem' }}");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let connect = |root: &rcgen::Certificate, token| {
        let roots = RootCerts::new_with_certs(&[Certificate::from_der(root.der()).to_owned()]);
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.tls_config(TlsConfig::builder().root_certs(roots).build()).build().into();
        Caller { agent, token, ..gateway.clone() }
    };
    let (reader, expiry_s) = (connect(&first, READ_TOKEN), 7_258_118_400.0);
    assert_eq!(reader.get_metric("certificate_expiry_seconds"), expiry_s);

    write_certificate(2000);
    fs::write(gateway.get_config_path(), config.replace("'read.token'", "")).unwrap();
    assert!(gateway.reload_credentials().unwrap_err().contains("expired"));
    assert_eq!(reader.get_path("/v1/backlog").status, 401);
    let metrics = ["reload_failed", "certificate_expiry_seconds"];
    assert_eq!(metrics.map(|name| connect(&first, PAY_TOKEN).get_metric(name)), [1.0, expiry_s]);

    let second = write_certificate(2201);
    gateway.reload_credentials().unwrap();
    assert_eq!(connect(&second, PAY_TOKEN).get_metric("reload_failed"), 0.0);

    fs::write(gateway.get_config_path(), "not TOML").unwrap();
    fs::remove_file(directory.join("pay.token")).unwrap();
    assert!(gateway.reload_credentials().unwrap_err().contains("pay.token"));
    assert_eq!(connect(&second, PAY_TOKEN).get_path("/v1/backlog").status, 401);
}

#[apply(register_test!)]
fn daily_amount_outlasts_a_wrong_clock_and_a_reset_of_ledger_time() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    let start_gateway = |cluster: &Cluster| cluster.try_start_gateway(0, &config).unwrap();
    let post = |gateway: &Caller, batch_id, query| {
        gateway.post_json(query, &build_json(batch_id, &[(0, 1000)])).status
    };
    let gateway = start_gateway(&cluster);
    assert_eq!(post(&gateway, "first", ""), 200);
    cluster.submit_batch(cluster.build_batch("elsewhere", &[(0, 1000)]));
    let retry_status = post(&gateway, "elsewhere", "");
    drop(gateway);

    cluster.devnet.stop_all().unwrap();
    cluster.shift_gateway_clock(-DAY_S);
    let wrong_clock_status = post(&start_gateway(&cluster), "wrong-clock", "wait_ms=0");
    cluster.advance_clock(3 * DAY_S);
    let gateway = start_gateway(&cluster);
    assert_eq!(post(&gateway, "ahead", ""), 200);
    cluster.advance_clock(-2 * DAY_S);
    cluster.reset_time(&gateway);
    drop(gateway);
    assert_eq!(
        [retry_status, wrong_clock_status, post(&start_gateway(&cluster), "reset", "")],
        [200, 503, 403]
    );
}

#[apply(register_test!)]
fn amounts_from_while_all_clocks_were_ahead_count_on_the_day_of_the_reset() {
    let mut cluster = Cluster::start_at_noon();
    let config = format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000");
    let post = |gateway: &Caller, batch_id, amount| {
        gateway.post_json("", &build_json(batch_id, &[(0, amount)])).status
    };
    cluster.advance_clock(2 * DAY_S);
    assert_eq!(post(&cluster.try_start_gateway(0, &config).unwrap(), "ahead", 600), 200);
    cluster.advance_clock(-2 * DAY_S);
    cluster.reset_time(&cluster.start_gateway(1));
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    assert_eq!([post(&gateway, "over", 401), post(&gateway, "rest", 400)], [403, 200]);
    drop(gateway);
    cluster.advance_clock(DAY_S);
    assert_eq!(post(&cluster.try_start_gateway(0, &config).unwrap(), "next", 1000), 200);
}

#[apply(register_test!)]
fn retry_of_a_batch_that_another_client_has_just_paid_is_free() {
    let cluster = Cluster::start_at_noon();
    let gateway =
        cluster.try_start_gateway(0, &format!("{CONFIG}limits.'pay.token'.daily_amount.EUR = 1000")).unwrap();
    let post = |batch_id, amount| gateway.post_json("", &build_json(batch_id, &[(0, amount)])).status;
    assert_eq!(post("first", 400), 200);
    cluster.submit_batch(cluster.build_batch("elsewhere", &[(0, 300)]));
    assert_eq!([post("elsewhere", 300), post("over", 601), post("rest", 600)], [200, 403, 200]);
}

/// Sends the head of a request, and returns once the gateway has authorized it.
fn open_payment_request(gateway: &Caller, body: &str) -> BufReader<TcpStream> {
    let address = gateway.url.trim_start_matches("http://");
    let mut stream = BufReader::new(TcpStream::connect(address).unwrap());
    write!(
        stream.get_mut(),
        "POST /v1/payments HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {PAY_TOKEN}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\nExpect: 100-continue\r\n\r\n",
        body.len()
    )
    .unwrap();
    let lines = Vec::from_iter((&mut stream).lines().take(2).map(Result::unwrap));
    assert_eq!(lines, ["HTTP/1.1 100 Continue", ""]);
    stream
}

#[apply(register_test!)]
fn reload_applies_to_open_requests() {
    let cluster = Cluster::start();
    let config = format!("{CONFIG}limits.'read.token'.requests_per_second = 1");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    let reload = |config: &str| {
        fs::write(gateway.get_config_path(), config).unwrap();
        gateway.reload_credentials().unwrap();
    };
    // A 429 shows that an earlier poll was authorized.
    let (sender, statuses) = std::sync::mpsc::channel();
    wait_until(|| {
        let (reader, sender) = (Caller { token: READ_TOKEN, ..gateway.clone() }, sender.clone());
        std::thread::spawn(move || sender.send(reader.get_path("/v1/feed?cursor=0&wait_ms=60000").status));
        statuses.try_recv() == Ok(429)
    });
    reload(&CONFIG.replace("'read.token'", ""));
    assert_eq!(gateway.post_json("", &build_json("first", &[(0, 1)])).status, 200);
    drop(sender);
    assert!(statuses.iter().all(|status| [401, 429].contains(&status)));

    let body = build_json("second", &[(0, 900)]).to_string();
    for (config, expected) in [
        (format!("{CONFIG}limits.'pay.token'.transfer_amount.EUR = 1"), "403"),
        ("tokens = ['read.token']\nread_tokens = ['pay.token']".into(), "401"),
        (CONFIG.into(), "200"),
    ] {
        reload(CONFIG);
        let mut stream = open_payment_request(&gateway, &body);
        reload(&config);
        stream.get_mut().write_all(body.as_bytes()).unwrap();
        assert_eq!(stream.lines().next().unwrap().unwrap().split(' ').nth(1), Some(expected));
    }
}

#[apply(register_test!)]
fn blocked_file_in_a_reload_stops_no_request() {
    let cluster = Cluster::create();
    let gateway = cluster.start_gateway(0);
    let path = gateway.get_config_path();
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::scope(|scope| {
        scope.spawn(|| gateway.reload_credentials());
        // This returns once the gateway reads the file.
        let mut file = fs::File::options().write(true).open(&path).unwrap();
        let request = scope.spawn(|| gateway.get_path("/v1/backlog").status);
        wait_until(|| request.is_finished());
        assert_eq!(request.join().unwrap(), 200);
        file.write_all(CONFIG.as_bytes()).unwrap();
    });
}

#[apply(register_test!)]
fn token_file_that_hangs_prevents_no_revocation() {
    let cluster = Cluster::create();
    let directory = cluster.devnet.get_node(0).get_directory();
    create_private_file(&directory.join("other.token"), OTHER_TOKEN.as_bytes()).unwrap();
    let config = CONFIG.replace("['pay.token']", "['other.token', 'pay.token']");
    let gateway = cluster.try_start_gateway(0, &config).unwrap();
    // Opening a FIFO blocks until it has a writer.
    let replace_with_fifo = |path: &std::path::Path| {
        fs::remove_file(path).unwrap();
        assert!(
            std::process::Command::new("mkfifo").args(["-m", "600"]).arg(path).status().unwrap().success()
        );
    };
    replace_with_fifo(&directory.join("other.token"));
    replace_with_fifo(&gateway.get_config_path());
    fs::remove_file(directory.join("pay.token")).unwrap();
    let causes = gateway.reload_credentials().unwrap_err();
    assert!(causes.contains("other.token within") && causes.contains("gateway.toml within"), "{causes}");
    let statuses = [PAY_TOKEN, OTHER_TOKEN, READ_TOKEN]
        .map(|token| Caller { token, ..gateway.clone() }.get_path("/v1/backlog").status);
    assert_eq!(statuses, [401, 401, 200]);
}
