//! Forwards the binary streams of one host to the nodes, and delays its signed payments or disconnects it.

use std::{io, net::SocketAddr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp::OwnedReadHalf},
    runtime::Runtime,
    sync::{mpsc, watch},
    task::JoinSet,
};

use super::instruction::{PAYMENT_PREFIX, RETURN_PREFIX};

const PREAMBLE_LENGTH: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum RelayMode {
    #[default]
    Forward,
    /// Keeps each frame with a transfer until [`Relay::release_batches`], even if its sender has exited.
    /// Reads, withdrawals and cancellations pass.
    DelayPayments,
    Disconnect,
}

#[derive(Clone, Copy, Default)]
struct RelayState {
    mode: RelayMode,
    release_count: u64,
}

pub struct Relay {
    /// By node.
    pub addresses: Vec<SocketAddr>,
    state: watch::Sender<RelayState>,
    _listeners: JoinSet<()>,
}

impl Relay {
    pub fn start(runtime: &Runtime, node_addresses: &[SocketAddr]) -> Self {
        let (state, mut listeners) = (watch::Sender::new(RelayState::default()), JoinSet::new());
        let start_listener = |&node_address| {
            let (listener, state) =
                (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), state.subscribe());
            let address = listener.local_addr().unwrap();
            let accept_connections = async move {
                loop {
                    tokio::spawn(forward_stream(
                        listener.accept().await.unwrap().0,
                        node_address,
                        state.clone(),
                    ));
                }
            };
            listeners.spawn_on(accept_connections, runtime.handle());
            address
        };
        let addresses = node_addresses.iter().map(start_listener).collect();
        Self { addresses, state, _listeners: listeners }
    }

    pub fn get_mode(&self) -> RelayMode {
        self.state.borrow().mode
    }

    pub fn set_mode(&self, mode: RelayMode) {
        self.state.send_modify(|state| state.mode = mode);
    }

    pub fn release_batches(&self) {
        self.state.send_modify(|state| state.release_count += 1);
    }
}

async fn forward_stream(
    client: TcpStream,
    node_address: SocketAddr,
    mut state: watch::Receiver<RelayState>,
) -> io::Result<()> {
    if state.borrow().mode == RelayMode::Disconnect {
        return Ok(());
    }
    let node = TcpStream::connect(node_address).await?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let ((client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
        (client.into_split(), node.into_split());
    let (frame_sender, mut frame_receiver) = mpsc::unbounded_channel::<Vec<u8>>();
    tokio::spawn(async move {
        while let Some(frame) = frame_receiver.recv().await {
            node_writer.write_all(&frame).await?;
        }
        // A node may drop the requests of a stream that ends right after them.
        tokio::time::sleep(Duration::from_millis(200)).await;
        io::Result::Ok(())
    });
    tokio::select! {
        result = read_frames(client_reader, frame_sender, state.clone()) => result,
        result = tokio::io::copy(&mut node_reader, &mut client_writer) => result.map(drop),
        _ = state.wait_for(|state| state.mode == RelayMode::Disconnect) => Ok(()),
    }
}

async fn read_frames(
    mut reader: OwnedReadHalf,
    frame_sender: mpsc::UnboundedSender<Vec<u8>>,
    state: watch::Receiver<RelayState>,
) -> io::Result<()> {
    let mut preamble = vec![0; PREAMBLE_LENGTH];
    reader.read_exact(&mut preamble).await?;
    frame_sender.send(preamble).map_err(io::Error::other)?;
    loop {
        let length = reader.read_u32_le().await?;
        let mut frame = Vec::from(length.to_le_bytes());
        frame.resize(4 + length as usize, 0);
        reader.read_exact(&mut frame[4..]).await?;
        let contains_text = |text: &str| frame.windows(text.len()).any(|bytes| bytes == text.as_bytes());
        let RelayState { mode, release_count } = *state.borrow();
        if mode == RelayMode::DelayPayments && (contains_text(PAYMENT_PREFIX) || contains_text(RETURN_PREFIX))
        {
            let (frame_sender, mut state) = (frame_sender.clone(), state.clone());
            tokio::spawn(async move {
                if state.wait_for(|state| state.release_count > release_count).await.is_ok() {
                    _ = frame_sender.send(frame);
                }
            });
        } else {
            frame_sender.send(frame).map_err(io::Error::other)?;
        }
    }
}
