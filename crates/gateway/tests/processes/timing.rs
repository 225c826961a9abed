//! Times each interface on a small and a large batch, with four voters. It asserts no speed.
//!
//!     cargo test --release -p meridel-gateway --test processes -- --ignored

use std::{thread, time::Instant};

use meridel_types::{BankId, Nonce, Transfer, testing::get_euro};
use tokio::runtime::Runtime;

use crate::{fixture::*, requests::read_feed};

const RUN_COUNT: usize = 9;

/// Prints the median and the range of `run`, each time on a new result of `prepare`.
fn print_time<T>(name: &str, mut prepare: impl FnMut() -> T, mut run: impl FnMut(&T)) {
    let time_run = |_| {
        let (input, start) = (prepare(), Instant::now());
        run(&input);
        start.elapsed().as_secs_f64() * 1e3
    };
    let mut times_ms: [f64; RUN_COUNT] = std::array::from_fn(time_run);
    times_ms.sort_by(f64::total_cmp);
    println!(
        "  {name:<28} {:8.1} ms  ({:.1} to {:.1})",
        times_ms[RUN_COUNT / 2],
        times_ms[0],
        times_ms[RUN_COUNT - 1]
    );
}

fn generate_id() -> String {
    Nonce::generate().to_string()
}

/// Random UETRs, since ascending ones would flatter the journal's index.
fn generate_number() -> u64 {
    (u128::from_le_bytes(Nonce::generate().0) >> 80) as u64
}

#[apply(register_benchmark!)]
fn time_interfaces() {
    for transfer_count in [10, 10_000] {
        println!("\n{transfer_count} transfers in each batch:");
        let cluster = Cluster::start();
        let generate_transfers = || (0..transfer_count).map(|_| (generate_number(), 1)).collect::<Vec<_>>();
        time_node(&cluster, generate_transfers);
        time_gateway(&cluster, generate_transfers);
    }
}

fn time_node(cluster: &Cluster, generate_transfers: impl Fn() -> Vec<(u64, u64)>) {
    let (client, runtime) = (cluster.open_client(0), Runtime::new().unwrap());
    let sign_batch = || {
        let build_transfer = |(number, amount)| Transfer {
            creditor: BankId::from_devnet_index(1),
            currency: get_euro(),
            amount,
            reference: None,
            uetr: Some(build_uetr(number)),
        };
        let transfers = generate_transfers().into_iter().map(build_transfer).collect();
        client.sign_batch(client.build_batch(&generate_id(), get_date(), false, transfers)).unwrap()
    };
    print_time("stream: submit and verify", sign_batch, |batch| {
        drop(runtime.block_on(client.submit_batch(batch)).unwrap())
    });
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("http://{}/v1", cluster.devnet.get_node(0).get_member().addresses.http);
    let read_body = |response: Result<ureq::http::Response<ureq::Body>, _>| {
        drop(response.unwrap().body_mut().read_to_vec().unwrap())
    };
    let encode_batch = || serde_json::to_string(&sign_batch()).unwrap();
    print_time("HTTP: submit", encode_batch, |body| {
        read_body(agent.post(format!("{url}/batches")).send(body))
    });
    print_time("HTTP: receipt", || (), |()| read_body(agent.get(format!("{url}/receipts/0")).call()));
}

fn time_gateway(cluster: &Cluster, generate_transfers: impl Fn() -> Vec<(u64, u64)>) {
    let gateway = cluster.start_gateway(0);
    let post = |query: &str, content_type, body: &str| {
        assert_eq!(gateway.post_payment(query, content_type, body).status, 200)
    };
    let build_json_body = || build_json(&generate_id(), &generate_transfers()).to_string();
    print_time("gateway: JSON", build_json_body, |body| post("", "application/json", body));
    let build_csv = || {
        let rows = generate_transfers()
            .into_iter()
            .map(|(number, _)| format!("B002ZZT0,EUR,0.01,{}\n", build_uetr(number)));
        format!("creditor,currency,amount,uetr\n{}", String::from_iter(rows))
    };
    print_time("gateway: CSV", build_csv, |body| {
        post(&format!("batch_id={}&date={}", generate_id(), get_date()), "text/csv", body)
    });
    let build_message = || build_pacs("pacs.009", &generate_id(), &generate_transfers());
    print_time("gateway: pacs.009", build_message, |body| post("", "application/xml", body));
    let add_ids = || build_message().replace("EndToEndId>", "TxId>");
    print_time("gateway: pacs.009 with TxIds", add_ids, |body| post("", "application/xml", body));

    println!("  over those {} batches:", 6 * RUN_COUNT);
    let get = |target: &String| assert_eq!(gateway.get_path(target).status, 200);
    print_time("gateway: whole feed", || (), |()| drop(read_feed(&gateway)));
    print_time("gateway: UETR lookup", || format!("/v1/transfers/{}", build_uetr(0)), get);
    print_time("gateway: camt.053", || format!("/v1/statement?currency=EUR&from={}", get_date()), get);
}

/// Returns the processor time in seconds of the process's threads whose name starts with `prefix`.
fn read_cpu_time_s(process_id: u32, prefix: &str) -> f64 {
    let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten();
    let read_time_ns = |thread: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        read_file("comm").filter(|name| name.starts_with(prefix))?;
        read_file("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    };
    threads.filter_map(read_time_ns).sum::<f64>() / 1e9
}

/// Sends messages of one transfer, with random batch ids. Senders that do not wait show the rate of acceptance.
#[apply(register_benchmark!)]
fn time_throughput() {
    let cluster = Cluster::start();
    let gateway = cluster.try_start_gateway(0, &format!("{CONFIG}max_pending_payments = 100000")).unwrap();
    for (sender_count, query, has_uetr, message_count) in [
        (1, "", true, 200),
        (512, "", false, 20_480),
        (512, "", true, 20_480),
        (256, "wait_ms=0", true, 20_480),
    ] {
        let send_messages = || {
            let agent = ureq::Agent::config_builder().proxy(None).build().into();
            let sender = Caller { agent, ..gateway.clone() };
            for _ in 0..message_count / sender_count {
                let number = if has_uetr { generate_number() } else { 0 };
                let answer = sender.post_json(query, &build_json(&generate_id(), &[(number, 1)]));
                assert!(answer.status == 202 || answer.to_json()["status"] == "settled", "{answer:?}");
            }
        };
        let read_times_s = || ["", "journal"].map(|prefix| read_cpu_time_s(gateway.get_process_id(), prefix));
        let (start, start_times_s) = (Instant::now(), read_times_s());
        thread::scope(|scope| (0..sender_count).for_each(|_| drop(scope.spawn(send_messages))));
        let compute_rate = || message_count as f64 / start.elapsed().as_secs_f64();
        let answer_rate = compute_rate();
        gateway.wait_for_empty_backlog();
        let (rate, times_s) = (compute_rate(), read_times_s());
        let [total_us, journal_us] =
            [0, 1].map(|index| (times_s[index] - start_times_s[index]) * 1e6 / message_count as f64);
        println!(
            "  {sender_count:3} senders, {query:9} has_uetr={has_uetr:5} {answer_rate:6.0} answers/s {rate:6.0} settled/s \
             {total_us:5.0} us of CPU each, {journal_us:4.0} in the journal"
        );
    }
}

/// Times the list, the metrics and the backup on a small and a large journal.
#[apply(register_benchmark!)]
fn time_operations() {
    for (payment_count, transfer_count) in [(10, 1), (1000, 1000)] {
        println!(
            "\n{payment_count} settled and {payment_count} held payments of {transfer_count} transfers:"
        );
        let cluster = Cluster::start();
        let gateway = cluster.start_gateway(0);
        let send_payments = || {
            for _ in 0..payment_count / 10 {
                let transfers = Vec::from_iter(
                    (0..transfer_count).map(|index| (generate_number() * u64::from(index == 0), 1)),
                );
                assert_eq!(gateway.post_json("", &build_json(&generate_id(), &transfers)).status, 200);
                let rows = format!("B002ZZT0,EUR,0.01,{}\n", get_later_date(30)).repeat(transfer_count);
                let query = format!("wait_ms=0&batch_id={}&date={}", generate_id(), get_date());
                let text = format!("creditor,currency,amount,value_date\n{rows}");
                assert_eq!(gateway.post_payment(&query, "text/csv", &text).status, 202);
            }
        };
        thread::scope(|scope| (0..10).for_each(|_| drop(scope.spawn(send_payments))));
        for target in ["/v1/payments?limit=1000", "/v1/held", "/metrics"] {
            print_time(target, || (), |()| assert_eq!(gateway.get_path(target).status, 200));
        }
        print_time("reload", || (), |()| gateway.reload_credentials().unwrap());
        let create_backup = |directory: &tempfile::TempDir| {
            meridel_gateway::create_backup(&gateway.get_config_path(), &directory.path().join("backup"))
                .unwrap();
        };
        print_time("backup", || tempfile::tempdir().unwrap(), create_backup);
        println!("  the journal has {} bytes", gateway.get_metric("journal_bytes"));
    }
}
