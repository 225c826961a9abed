//! Measures `POST /v1/batches` of one node in a closed loop. `benchmarks/gateway http` runs it.
//!
//!     http_load CLIENT_TOML ADDRESS BATCH_COUNT TRANSFERS_PER_BATCH CONNECTION_COUNT
//!
//! The batches are signed before the clock starts, and every receipt is verified after it stops.

use std::{
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use meridel_client::{Client, get_unix_ms};
use meridel_types::{BankId, Date, Receipt, SignedBatch, Transfer, Uetr};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};

/// The index of the request, its latency, and the body of its response.
type Answer = (usize, Duration, Vec<u8>);

fn sign_batch(client: &Client, transfer_count: usize) -> Result<SignedBatch> {
    let build_transfer = |index| Transfer {
        creditor: BankId::from_devnet_index(1 + index % 3),
        currency: client.get_genesis().currencies[0].code,
        amount: 1,
        reference: None,
        uetr: Some(Uetr(rand::random())),
    };
    let (batch_id, date) = (format!("{:016x}", rand::random::<u64>()), Date::from_unix_ms(get_unix_ms()));
    let transfers = (0..transfer_count).map(build_transfer).collect();
    Ok(client.sign_batch(client.build_batch(&batch_id, date, false, transfers))?)
}

/// Maps `0..count` on all cores.
fn map_in_parallel<T: Send>(count: usize, convert: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let (chunk_size, convert) = (count.div_ceil(std::thread::available_parallelism()?.get()), &convert);
    std::thread::scope(|scope| {
        let start_thread =
            |start| scope.spawn(move || Vec::from_iter((start..count.min(start + chunk_size)).map(convert)));
        let threads = Vec::from_iter((0..count).step_by(chunk_size).map(start_thread));
        threads.into_iter().flat_map(|thread| thread.join().expect("it does not panic")).collect()
    })
}

async fn read_body(stream: &mut TcpStream, buffer: &mut Vec<u8>) -> Result<Vec<u8>> {
    buffer.clear();
    loop {
        ensure!(stream.read_buf(buffer).await? > 0, "the node has closed the connection");
        let Some(head_length) = buffer.windows(4).position(|bytes| bytes == b"\r\n\r\n") else { continue };
        let (head, body) = (str::from_utf8(&buffer[..head_length])?, &buffer[head_length + 4..]);
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        if body.len() >= length.context("the response has no content-length")?.parse()? {
            ensure!(head.starts_with("HTTP/1.1 200"), "{}", String::from_utf8_lossy(buffer));
            return Ok(body.into());
        }
    }
}

async fn send_requests(
    address: SocketAddr,
    requests: Arc<(Vec<Vec<u8>>, AtomicUsize)>,
) -> Result<Vec<Answer>> {
    let mut stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let (mut answers, mut buffer) = (Vec::new(), Vec::with_capacity(16 << 10));
    loop {
        let (index, start) = (requests.1.fetch_add(1, Ordering::Relaxed), Instant::now());
        let Some(request) = requests.0.get(index) else { return Ok(answers) };
        stream.write_all(request).await?;
        let body = read_body(&mut stream, &mut buffer).await?;
        answers.push((index, start.elapsed(), body));
    }
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [config_path, address, batch_count, transfer_count, connection_count] = &arguments[..] else {
        bail!("usage: http_load CLIENT_TOML ADDRESS BATCH_COUNT TRANSFERS_PER_BATCH CONNECTION_COUNT");
    };
    let (client, address) = (Client::from_config_file(Path::new(config_path))?, address.parse()?);
    let (batch_count, transfer_count): (usize, usize) = (batch_count.parse()?, transfer_count.parse()?);
    let batches = map_in_parallel(batch_count, |_| sign_batch(&client, transfer_count))?;
    let build_request = |index: usize| {
        let body = serde_json::to_string(&batches[index])?;
        let head = format!("POST /v1/batches HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json");
        Ok(format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into_bytes())
    };
    let requests = Arc::new((map_in_parallel(batch_count, build_request)?, AtomicUsize::new(0)));
    let start = Instant::now();
    let tasks = (0..connection_count.parse()?).map(|_: usize| send_requests(address, Arc::clone(&requests)));
    let answers = JoinSet::from_iter(tasks).join_all().await;
    let rate = batch_count as f64 / start.elapsed().as_secs_f64();
    let answers = Vec::from_iter(answers.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten());
    let membership = client.get_genesis().build_membership()?;
    let verify_answer = |number: usize| {
        let (index, latency, body) = &answers[number];
        let receipt: Receipt = serde_json::from_slice(body)?;
        receipt.verify(&membership)?;
        let has_settled = receipt.entry.count_settled_transfers() == transfer_count;
        ensure!(
            has_settled && receipt.entry.as_batch() == Some(&batches[*index]),
            "batch {index} has not settled"
        );
        Ok(latency.as_millis())
    };
    let mut latencies_ms = map_in_parallel(batch_count, verify_answer)?;
    latencies_ms.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies_ms[batch_count * percent / 100]);
    println!("{rate:.0} batches/s, p50 {p50} ms, p99 {p99} ms, {batch_count} receipts verified");
    Ok(())
}
