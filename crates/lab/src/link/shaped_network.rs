//! Limited links without privileges: a TCP relay for each ordered pair of nodes.
//!
//! Bytes pass the sender's uplink, the delay between the sites, and the recipient's downlink. A relay
//! reads only what those take, so the rest stays in the sender's socket, as behind a real bottleneck.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{Builder, Runtime},
    sync::{Semaphore, mpsc},
    time::Instant,
};

use super::shaper::{PACKET_PAYLOAD_BYTES, QUEUE_DURATION, Shaper, wait_until_about};

/// A connection's turn at a link lasts this long, or one packet.
const TURN_DURATION: Duration = Duration::from_micros(500);
const MAX_TURN_BYTES: usize = 64 << 10;
/// A relay's receive buffer is not part of the modelled queue, so it is as small as the rate allows.
const RECEIVE_BUFFER_DURATION: Duration = Duration::from_millis(4);
const MIN_RECEIVE_BUFFER_BYTES: usize = 8 << 10;

struct NodeLink {
    uplink: Shaper,
    downlink: Shaper,
}

/// One direction between two nodes.
#[derive(Clone)]
struct Path {
    sender: Arc<NodeLink>,
    recipient: Arc<NodeLink>,
    delay: Duration,
}

/// Dropping it closes every relay.
pub struct ShapedNetwork {
    links: Vec<Arc<NodeLink>>,
    /// Each has its own thread and timers, so that a preempted thread delays only its own relays.
    runtimes: Vec<Runtime>,
}

impl ShapedNetwork {
    /// Gives each node a link of its rate in each direction.
    pub fn new(rates_mbit_s: impl IntoIterator<Item = f64>) -> io::Result<Self> {
        let build_link = |rate| Arc::new(NodeLink { uplink: Shaper::new(rate), downlink: Shaper::new(rate) });
        let links: Vec<_> = rates_mbit_s.into_iter().map(build_link).collect();
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(links.len());
        let build_runtime =
            |_| Builder::new_multi_thread().worker_threads(1).thread_name("links").enable_all().build();
        Ok(Self { links, runtimes: (0..thread_count).map(build_runtime).collect::<io::Result<_>>()? })
    }

    pub fn set_rate(&self, node_index: usize, mbit_s: f64) {
        self.links[node_index].uplink.set_rate(mbit_s);
        self.links[node_index].downlink.set_rate(mbit_s);
    }

    /// Returns the address at which the node `dialer_index` reaches `target_address`, which belongs to
    /// the node `target_index`. `delay` applies to each direction.
    pub fn start_relay(
        &self,
        dialer_index: usize,
        target_index: usize,
        target_address: SocketAddr,
        delay: Duration,
    ) -> io::Result<SocketAddr> {
        let _context = self.runtimes[(dialer_index + target_index) % self.runtimes.len()].enter();
        let [sender, recipient] = [dialer_index, target_index].map(|index| Arc::clone(&self.links[index]));
        let path = Path { sender, recipient, delay };
        let socket = path.create_socket()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(16)?;
        let address = listener.local_addr()?;
        tokio::spawn(accept_connections(listener, path, target_address));
        Ok(address)
    }
}

async fn accept_connections(listener: TcpListener, path: Path, target_address: SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((dialer, _)) => drop(tokio::spawn(relay_connection(dialer, path.clone(), target_address))),
            Err(error) => {
                eprintln!("the relay to {target_address} cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

/// Ends when one side has closed and its last bytes are delivered. Nodes never close one direction alone.
async fn relay_connection(mut dialer: TcpStream, path: Path, target_address: SocketAddr) -> io::Result<()> {
    let Path { sender, recipient, delay } = path.clone();
    let reverse_path = Path { sender: recipient, recipient: sender, delay };
    let mut target = reverse_path.create_socket()?.connect(target_address).await?;
    let ((dialer_reader, dialer_writer), (target_reader, target_writer)) = (dialer.split(), target.split());
    tokio::select! {
        result = path.transfer_bytes(dialer_reader, target_writer) => result,
        result = reverse_path.transfer_bytes(target_reader, dialer_writer) => result,
    }
}

impl Path {
    /// Returns a socket on which to read from the sender.
    fn create_socket(&self) -> io::Result<TcpSocket> {
        let socket = TcpSocket::new_v4()?;
        let options = SockRef::from(&socket);
        options.set_tcp_nodelay(true)?;
        // With the 64 KiB segments of loopback, a small receive window would stay closed for long.
        options.set_tcp_mss(PACKET_PAYLOAD_BYTES as u32)?;
        let buffer_bytes = self.sender.uplink.compute_capacity(RECEIVE_BUFFER_DURATION);
        options.set_recv_buffer_size(buffer_bytes.max(MIN_RECEIVE_BUFFER_BYTES))?;
        Ok(socket)
    }

    /// Returns the bytes that the slower of the two links sends in `duration`.
    fn compute_capacity(&self, duration: Duration) -> usize {
        self.sender.uplink.compute_capacity(duration).min(self.recipient.downlink.compute_capacity(duration))
    }

    async fn transfer_bytes(&self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) -> io::Result<()> {
        // Each permit is a delivered byte, as in an acknowledgment. The window bounds both channels.
        let delivered_bytes = Semaphore::new(0);
        let (wire_sender, mut wire) = mpsc::unbounded_channel::<(Vec<u8>, Instant)>();
        let (queue_sender, mut queue) = mpsc::unbounded_channel::<(Vec<u8>, Instant)>();
        let pass_uplink = async {
            let (wire_sender, mut in_flight_bytes) = (wire_sender, 0);
            loop {
                in_flight_bytes -= delivered_bytes.forget_permits(in_flight_bytes);
                if in_flight_bytes > self.compute_capacity(self.delay + QUEUE_DURATION) {
                    drop(delivered_bytes.acquire().await);
                    continue;
                }
                let turn_bytes = self.compute_capacity(TURN_DURATION).min(MAX_TURN_BYTES);
                let mut bytes =
                    Vec::with_capacity(turn_bytes.div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_PAYLOAD_BYTES);
                if reader.read_buf(&mut bytes).await.unwrap_or(0) == 0 {
                    return io::Result::Ok(());
                }
                bytes.shrink_to_fit();
                in_flight_bytes += bytes.len();
                let sent_time = self.sender.uplink.enqueue_bytes(bytes.len(), Instant::now()).await;
                _ = wire_sender.send((bytes, sent_time + self.delay));
            }
        };
        let pass_downlink = async {
            let queue_sender = queue_sender;
            while let Some((bytes, arrival_time)) = wire.recv().await {
                wait_until_about(arrival_time).await;
                let delivery_time = self.recipient.downlink.enqueue_bytes(bytes.len(), arrival_time).await;
                _ = queue_sender.send((bytes, delivery_time));
            }
            Ok(())
        };
        let deliver = async {
            while let Some((bytes, delivery_time)) = queue.recv().await {
                wait_until_about(delivery_time).await;
                writer.write_all(&bytes).await?;
                delivered_bytes.add_permits(bytes.len());
            }
            Ok(())
        };
        tokio::try_join!(pass_uplink, pass_downlink, deliver).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net,
        thread::scope,
        time::Instant,
    };

    use super::*;

    fn connect_nodes(network: &ShapedNetwork, nodes: (usize, usize), delay: Duration) -> [net::TcpStream; 2] {
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = network.start_relay(nodes.0, nodes.1, listener.local_addr().unwrap(), delay).unwrap();
        [net::TcpStream::connect(address).unwrap(), listener.accept().unwrap().0]
    }

    /// Sends 70 kB, which are 0.6 Mbit with their overhead, between each pair, and returns the time.
    fn transfer_concurrently(network: &ShapedNetwork, pairs: [(usize, usize); 3]) -> Duration {
        let expected: &Vec<u8> = &(0..70_000).map(|index| (index % 251) as u8).collect();
        let start_time = Instant::now();
        scope(|scope| {
            for nodes in pairs {
                let [mut sender, mut recipient] = connect_nodes(network, nodes, Duration::ZERO);
                scope.spawn(move || sender.write_all(expected).unwrap());
                scope.spawn(move || {
                    let mut received = Vec::new();
                    recipient.read_to_end(&mut received).unwrap();
                    assert!(received == *expected);
                });
            }
        });
        start_time.elapsed()
    }

    #[test]
    fn connections_of_a_node_share_its_uplink_and_its_downlink() {
        let network = ShapedNetwork::new([1000.0; 4]).unwrap();
        network.set_rate(0, 6.0);
        for pairs in [[(0, 1), (0, 2), (0, 3)], [(1, 0), (2, 0), (3, 0)]] {
            let elapsed = transfer_concurrently(&network, pairs);
            assert!(elapsed >= Duration::from_millis(295), "{elapsed:?}");
        }
    }

    #[test]
    fn delay_applies_to_each_direction() {
        let network = ShapedNetwork::new([1000.0; 2]).unwrap();
        let [mut dialer, mut target] = connect_nodes(&network, (0, 1), Duration::from_millis(50));
        let start_time = Instant::now();
        dialer.write_all(&[1]).unwrap();
        target.read_exact(&mut [0]).unwrap();
        target.write_all(&[2]).unwrap();
        dialer.read_exact(&mut [0]).unwrap();
        assert!(start_time.elapsed() >= Duration::from_millis(97));
    }

    #[test]
    fn slow_downlink_blocks_its_sender_and_no_other_connection() {
        let network = ShapedNetwork::new([1000.0, 0.1, 1000.0]).unwrap();
        let [mut blocked_sender, _recipient] = connect_nodes(&network, (0, 1), Duration::ZERO);
        SockRef::from(&blocked_sender).set_send_buffer_size(16 << 10).unwrap();
        blocked_sender.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
        let error = blocked_sender.write_all(&vec![0; 4 << 20]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        // Behind the blocked connection's bytes, these would take minutes.
        assert!(transfer_concurrently(&network, [(0, 2); 3]) < Duration::from_secs(15));
    }
}
