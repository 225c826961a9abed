//! Large responses over slow links.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use meridel_client::{Client, ClientOptions, DEFAULT_HEDGE_DELAY};
use meridel_types::{Item, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Mutex,
};

use crate::mock_node::{LONG_DURATION, MockCluster};

/// Carries what nodes send, in turns.
pub struct Link {
    bytes_per_second: u32,
    turn: Mutex<()>,
    byte_count: AtomicUsize,
}

impl Link {
    pub fn new(bytes_per_second: u32) -> Arc<Self> {
        Arc::new(Self { bytes_per_second, turn: Mutex::default(), byte_count: 0.into() })
    }

    /// Replaces `address` with that of a proxy.
    pub async fn insert_proxy(self: &Arc<Self>, address: &mut String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        let link = Arc::clone(self);
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(Arc::clone(&link).forward_bytes(socket, target.clone()));
            }
        });
    }

    async fn forward_bytes(self: Arc<Self>, mut client: TcpStream, target: String) -> io::Result<()> {
        let mut node = TcpStream::connect(target).await?;
        [&client, &node].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
        let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
            (client.split(), node.split());
        let download = async {
            let mut buffer = vec![0; self.bytes_per_second as usize / 50];
            while let count @ 1.. = node_reader.read(&mut buffer).await? {
                let _turn = self.turn.lock().await;
                tokio::time::sleep(Duration::from_secs(count as u64) / self.bytes_per_second).await;
                self.byte_count.fetch_add(count, Relaxed);
                client_writer.write_all(&buffer[..count]).await?;
            }
            Ok(())
        };
        tokio::select! {
            result = download => result,
            result = tokio::io::copy(&mut client_reader, &mut node_writer) => result.map(drop),
        }
    }
}

/// Returns a cluster whose first entry is large, and the length of that entry.
async fn start_cluster() -> (MockCluster, usize) {
    let cluster = MockCluster::start(7).await;
    let mut batch = cluster.consortium.build_batch(0, "large", &[(1, 1); 10_000]);
    batch.transfers.iter_mut().for_each(|transfer| transfer.reference = Some("x".repeat(140)));
    let item = Item::Batch(batch.sign(&cluster.consortium.secrets[0].payment_key));
    let receipt = cluster.lock_state().ledger.submit_item(&item).unwrap();
    (cluster, encode(&receipt.entry).len())
}

async fn read_first_entry(cluster: &MockCluster) {
    let options =
        ClientOptions { hedge_delay: DEFAULT_HEDGE_DELAY, timeout: LONG_DURATION, ..cluster.build_options() };
    let client = Client::new(options).unwrap();
    let page = tokio::time::timeout(Duration::from_secs(45), client.poll_history(0)).await;
    assert_eq!(page.expect("the page arrives in time").unwrap().unwrap().entries.len(), 1);
}

#[tokio::test]
async fn page_crosses_a_slow_link_about_once() {
    // It takes longer than the longest interval between two hedges.
    let ((mut cluster, entry_bytes), link) = (start_cluster().await, Link::new(300_000));
    for endpoint in &mut cluster.endpoints {
        link.insert_proxy(&mut endpoint.stream).await;
    }
    read_first_entry(&cluster).await;
    let byte_count = link.byte_count.load(Relaxed);
    assert!(byte_count < 2 * entry_bytes, "{byte_count} bytes for an entry of {entry_bytes}");
}

#[tokio::test]
async fn node_that_trickles_a_page_does_not_hold_the_call() {
    // Below and above the least rate. The page would take over 60 s.
    for bytes_per_second in [2_000, 24_000] {
        let (mut cluster, _) = start_cluster().await;
        Link::new(bytes_per_second).insert_proxy(&mut cluster.endpoints[0].stream).await;
        read_first_entry(&cluster).await;
    }
}

#[tokio::test]
async fn page_that_outlasts_the_timeout_continues_in_the_next_call() {
    let ((mut cluster, _), link) = (start_cluster().await, Link::new(500_000));
    link.insert_proxy(&mut cluster.endpoints[0].stream).await;
    let client = cluster.build_client().with_timeout(Duration::from_secs(2));
    assert!(client.poll_history(0).await.is_err());
    let repeat_call = async { while client.poll_history(0).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(45), repeat_call).await.expect("the page arrives in time");
    assert_eq!(cluster.list_asked_nodes(), [0]);
}

/// Truncates each large frame from `target`, and declares the shorter length.
async fn forward_short_frames(mut client: TcpStream, target: String) -> io::Result<()> {
    let mut node = TcpStream::connect(target).await?;
    let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
        (client.split(), node.split());
    let download = async {
        client_writer.write_u64(node_reader.read_u64().await?).await?;
        loop {
            let mut frame = vec![0; node_reader.read_u32_le().await? as usize];
            node_reader.read_exact(&mut frame).await?;
            frame.truncate(300_000);
            client_writer.write_u32_le(frame.len() as u32).await?;
            client_writer.write_all(&frame).await?;
        }
    };
    tokio::select! {
        result = download => result,
        result = tokio::io::copy(&mut client_reader, &mut node_writer) => result.map(drop),
    }
}

#[tokio::test]
async fn short_invalid_pages_do_not_end_every_correct_download() {
    let (mut cluster, _) = start_cluster().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target =
        std::mem::replace(&mut cluster.endpoints[1].stream, listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(forward_short_frames(socket, target.clone()));
        }
    });
    // The correct copy takes longer than the longest interval between two hedges, so the liar is asked during each.
    cluster.endpoints.truncate(2);
    for endpoint in &mut cluster.endpoints {
        Link::new(200_000).insert_proxy(&mut endpoint.stream).await;
    }
    read_first_entry(&cluster).await;
}
