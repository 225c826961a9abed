//! Stream servers on loopback, each with a behaviour that a test can replace.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use meridel_client::{Client, ClientError, ClientOptions, NodeEndpoint, NodeFailure, PING_REQUEST, Verifier};
use meridel_types::{
    BankId, SignedBatch,
    api::{ClientFrame, Request, Response, STREAM_PREAMBLE, ServerFrame},
    decode, encode,
    testing::TestConsortium,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpListener,
};

use crate::mock_ledger::MockLedger;

/// Longer than any test, so that a test that passes has not waited for it.
pub const LONG_DURATION: Duration = Duration::from_secs(600);

pub enum Reply {
    Respond(Response),
    Ignore,
    SendBytes(Vec<u8>),
    Disconnect,
}

type Behavior = Box<dyn FnMut(&mut MockLedger, &Request) -> Reply + Send>;

pub struct SharedState {
    pub ledger: MockLedger,
    /// Every frame but pings, with the index of the node that received it.
    pub frames: Vec<(usize, ClientFrame)>,
    /// The nodes that answer nothing. All others answer pings, whatever their behaviour.
    pub frozen_indexes: Vec<usize>,
    behaviors: Vec<Option<Behavior>>,
}

#[derive(Clone)]
pub struct MockCluster {
    pub consortium: TestConsortium,
    pub endpoints: Vec<NodeEndpoint>,
    state: Arc<Mutex<SharedState>>,
}

pub fn get_bank(index: usize) -> BankId {
    BankId::from_devnet_index(index)
}

impl MockCluster {
    /// Starts honest nodes with fault bound 1.
    pub async fn start(voter_count: usize) -> Self {
        let consortium = TestConsortium::new(voter_count, 1);
        let behaviors = (0..voter_count).map(|_| None).collect();
        let state = SharedState {
            ledger: MockLedger::new(consortium.clone()),
            frames: Vec::new(),
            frozen_indexes: Vec::new(),
            behaviors,
        };
        let mut cluster = Self { consortium, endpoints: Vec::new(), state: Arc::new(Mutex::new(state)) };
        for index in 0..voter_count {
            let stream = cluster.start_listener(index).await;
            cluster.endpoints.push(NodeEndpoint { bank: get_bank(index), stream });
        }
        cluster
    }

    /// Serves node `index` on a new port, and returns its address.
    pub async fn start_listener(&self, index: usize) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, cluster) = (listener.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                socket.set_nodelay(true).unwrap();
                tokio::spawn(cluster.clone().serve_stream(index, socket));
            }
        });
        address
    }

    pub async fn serve_stream(
        self,
        index: usize,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut preamble = [0; 8];
        stream.read_exact(&mut preamble).await?;
        assert_eq!(preamble, STREAM_PREAMBLE);
        stream.write_all(&STREAM_PREAMBLE).await?;
        loop {
            let mut bytes = vec![0; stream.read_u32_le().await? as usize];
            stream.read_exact(&mut bytes).await?;
            let Some(bytes) = self.handle_frame(index, decode(&bytes).unwrap()) else { return Ok(()) };
            stream.write_all(&bytes).await?;
        }
    }

    fn handle_frame(&self, index: usize, frame: ClientFrame) -> Option<Vec<u8>> {
        let SharedState { ledger, frames, frozen_indexes, behaviors } = &mut *self.lock_state();
        let is_frozen = frozen_indexes.contains(&index);
        if let ClientFrame::Request { id, request: PING_REQUEST } = frame {
            let response = Response::EpochLinks(Vec::new());
            return Some(if is_frozen {
                Vec::new()
            } else {
                encode_frame(&ServerFrame::Response { id, response })
            });
        }
        frames.push((index, frame.clone()));
        let ClientFrame::Request { id, request } = frame else { return Some(Vec::new()) };
        let reply = match &mut behaviors[index] {
            _ if is_frozen => Reply::Ignore,
            Some(behavior) => behavior(ledger, &request),
            None => Reply::Respond(ledger.answer_request(&request)),
        };
        Some(match reply {
            Reply::Respond(Response::Receipt(receipt)) if matches!(request, Request::Submit(_)) => {
                let meridel_types::Receipt { position, entry, path, certificate } = receipt;
                let frames = [
                    ServerFrame::Certificate(certificate),
                    ServerFrame::Receipt { id, position, entry, path },
                ];
                frames.iter().flat_map(encode_frame).collect()
            }
            Reply::Respond(response) => encode_frame(&ServerFrame::Response { id, response }),
            Reply::Ignore => Vec::new(),
            Reply::SendBytes(bytes) => bytes,
            Reply::Disconnect => return None,
        })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap()
    }

    pub fn set_behavior(
        &self,
        index: usize,
        behavior: impl FnMut(&mut MockLedger, &Request) -> Reply + Send + 'static,
    ) {
        self.lock_state().behaviors[index] = Some(Box::new(behavior));
    }

    /// Makes node `index` change each honest answer.
    pub fn set_lie(
        &self,
        index: usize,
        mut change: impl FnMut(&mut MockLedger, &mut Response) + Send + 'static,
    ) {
        self.set_behavior(index, move |ledger, request| {
            let mut response = ledger.answer_request(request);
            change(ledger, &mut response);
            Reply::Respond(response)
        });
    }

    /// Returns the index of the receiving node for each request so far.
    pub fn list_asked_nodes(&self) -> Vec<usize> {
        let state = self.lock_state();
        let requests = state.frames.iter().filter(|(_, frame)| matches!(frame, ClientFrame::Request { .. }));
        requests.map(|(index, _)| *index).collect()
    }

    /// Returns the options of bank 0, with which only a failure leads to another node.
    pub fn build_options(&self) -> ClientOptions {
        let verifier = Verifier::new(Arc::clone(&self.consortium.genesis), None).unwrap();
        ClientOptions {
            payment_key: Some(self.consortium.secrets[0].payment_key.clone().into()),
            nodes: self.endpoints.clone(),
            timeout: Duration::from_secs(30),
            hedge_delay: LONG_DURATION,
            ..ClientOptions::new(verifier, get_bank(0))
        }
    }

    pub fn build_client(&self) -> Client {
        Client::new(self.build_options()).unwrap()
    }

    /// Signs a payment of 100 minor units from bank 0 to bank 1.
    pub fn sign_batch(&self, batch_id: &str) -> SignedBatch {
        self.consortium.sign_batch(0, batch_id, &[(1, 100)])
    }
}

pub fn encode_frame(frame: &ServerFrame) -> Vec<u8> {
    encode(&encode(frame))
}

/// Returns the cause for which a client without failover refused its node's answer.
#[track_caller]
pub fn expect_invalid_answer<T: std::fmt::Debug>(result: Result<T, ClientError>) -> String {
    match &result {
        Err(ClientError::Unknown { failures }) => match &failures[..] {
            [(_, NodeFailure::InvalidAnswer(error))] => error.message.clone(),
            _ => panic!("expected one invalid answer, got {result:?}"),
        },
        _ => panic!("expected an unknown result, got {result:?}"),
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect("the condition became true");
}
