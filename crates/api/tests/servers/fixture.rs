//! A running API, and minimal clients that show exactly what is on the wire.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use meridel_api::{ApiConfig, ApiContext, ApiHandle, Command, Reply, start_api};
use meridel_tls::{Identity, build_client_config, get_server_name};
use meridel_types::{
    api::{ClientFrame, Request, Response, STREAM_PREAMBLE, ServerFrame},
    testing::TestConsortium,
    *,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
};
use tokio_rustls::TlsConnector;

const TIMEOUT: Duration = Duration::from_secs(30);

pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub type Socket = Box<dyn Transport>;

pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("timed out")
}

pub struct TestApi {
    pub handle: ApiHandle,
    pub commands: mpsc::Receiver<Command>,
    pub consortium: TestConsortium,
    pub operator_token: String,
    pub client_token: String,
    pub config: ApiConfig,
    _directory: TempDir,
}

impl TestApi {
    pub async fn start(configure: impl FnOnce(&mut ApiConfig)) -> Self {
        Self::try_start(configure).await.unwrap()
    }

    pub async fn try_start(configure: impl FnOnce(&mut ApiConfig)) -> anyhow::Result<Self> {
        let (directory, consortium) = (TempDir::new()?, TestConsortium::new(4, 1));
        let operator_token = meridel_keystore::generate_token(&directory.path().join("operator.token"))?;
        let client_token = meridel_keystore::generate_token(&directory.path().join("client.token"))?;
        let mut config = ApiConfig {
            stream_listen: "127.0.0.1:0".parse()?,
            http_listen: "127.0.0.1:0".parse()?,
            operator_token: Some("operator.token".into()),
            client_tokens: vec!["client.token".into()],
            protect_loopback: Some(false),
            ..ApiConfig::default()
        };
        configure(&mut config);
        config.resolve_paths(directory.path());
        let (sender, commands) = mpsc::channel(16);
        let context = ApiContext {
            genesis: Arc::clone(&consortium.genesis),
            bank: consortium.secrets[0].bank,
            transport_key: consortium.secrets[0].transport_key.clone(),
            commands: sender,
            http_thread_count: 2,
        };
        let handle = start_api(config.clone(), context).await?;
        let api = Self {
            handle,
            commands,
            consortium,
            operator_token,
            client_token,
            config,
            _directory: directory,
        };
        api.set_members(api.consortium.genesis.members.clone());
        Ok(api)
    }

    pub fn set_members(&self, members: Vec<Member>) {
        let records = members.into_iter().map(|member| MemberRecord { member, status: MemberStatus::Voter });
        self.handle.set_members(Arc::new(records.collect()));
    }

    pub async fn receive_call(&mut self) -> (u64, Request, Reply) {
        match wait_for(self.commands.recv()).await {
            Some(Command::Call { id, request, reply }) => (id, request, reply),
            command => panic!("expected a call, found {command:?}"),
        }
    }

    pub async fn receive_cancel(&mut self) -> u64 {
        match wait_for(self.commands.recv()).await {
            Some(Command::Cancel { id }) => id,
            command => panic!("expected a cancellation, found {command:?}"),
        }
    }

    /// Answers each call with `not_found`, which shows that the request reached the node.
    pub async fn refuse_calls_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let refuse_calls = async {
            while let Some(command) = self.commands.recv().await {
                if let Command::Call { reply, .. } = command {
                    reply.send(Response::Error(ErrorCode::NotFound.with("from the node")));
                }
            }
        };
        tokio::select! {
            value = future => value,
            () = refuse_calls => panic!("the command channel is closed"),
        }
    }

    pub async fn open_stream(&self) -> Stream {
        Stream::open(connect_plain(self.handle.stream_address).await).await
    }

    pub async fn open_http(&self) -> Socket {
        connect_plain(self.handle.http_address).await
    }

    /// Pins the node's transport key, and presents `key` if there is one.
    pub async fn connect_tls(&self, address: SocketAddr, key: Option<&SecretKey>) -> Socket {
        let server_key = self.consortium.secrets[0].transport_key.get_public_key();
        let config = build_client_config(key.map(Identity::new).as_ref(), server_key);
        let connector = TlsConnector::from(Arc::new(config));
        Box::new(connector.connect(get_server_name(), connect_plain(address).await).await.unwrap())
    }

    pub fn build_submission(&self, transfer_count: usize) -> SignedBatch {
        self.consortium.sign_batch(0, "batch", &vec![(1, 1); transfer_count])
    }

    pub fn build_certificate(&self, height: u64) -> Arc<Certificate> {
        let zero = Hash::ZERO;
        let ledger = LedgerCommitment {
            size: 1,
            history_root: zero,
            state_root: zero,
            time_ms: 0,
            next_membership: None,
        };
        let header = Header {
            epoch: 0,
            view: 0,
            height,
            parent_hash: zero,
            payload_hash: zero,
            read_root: zero,
            read_count: 0,
            ledger,
        };
        self.consortium.certify(
            &self.consortium.genesis.build_membership().unwrap(),
            StatementKind::Commit,
            header,
        )
    }
}

pub fn build_receipt(batch: &SignedBatch, position: u64, certificate: &Arc<Certificate>) -> Receipt {
    let body = EntryBody::Batch { batch: batch.clone(), result: BatchResult::Expired };
    Receipt {
        position,
        entry: Entry { epoch: 0, time_ms: 0, body },
        path: Vec::new(),
        certificate: Arc::clone(certificate),
    }
}

/// Connects over loopback, also to a listener on every address.
pub async fn connect_plain(address: SocketAddr) -> Socket {
    let socket = TcpStream::connect(("127.0.0.1", address.port())).await.unwrap();
    socket.set_nodelay(true).unwrap();
    Box::new(socket)
}

pub struct Stream(pub Socket);

impl Stream {
    pub async fn open(socket: Socket) -> Self {
        Self::open_with_preamble(socket, STREAM_PREAMBLE).await
    }

    pub async fn open_with_preamble(mut socket: Socket, preamble: [u8; 8]) -> Self {
        let mut server_preamble = [0; 8];
        wait_for(socket.read_exact(&mut server_preamble)).await.unwrap();
        assert_eq!(server_preamble, STREAM_PREAMBLE);
        let mut stream = Self(socket);
        stream.send_bytes(&preamble).await;
        stream
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        wait_for(self.0.write_all(bytes)).await.unwrap();
        self.0.flush().await.unwrap();
    }

    pub async fn send_frame(&mut self, frame: &ClientFrame) {
        self.send_bytes(&encode_frame(frame)).await;
    }

    pub async fn send_request(&mut self, id: u64, request: Request) {
        self.send_frame(&ClientFrame::Request { id, request }).await;
    }

    pub async fn receive_frame(&mut self) -> ServerFrame {
        let mut bytes = vec![0; wait_for(self.0.read_u32_le()).await.unwrap() as usize];
        wait_for(self.0.read_exact(&mut bytes)).await.unwrap();
        decode(&bytes).unwrap()
    }

    pub async fn receive_error(&mut self) -> (u64, ErrorCode) {
        match self.receive_frame().await {
            ServerFrame::Response { id, response: Response::Error(error) } => (id, error.code),
            frame => panic!("expected an error, found {frame:?}"),
        }
    }

    /// Returns the code of the `Close` frame, after which the stream must end.
    pub async fn receive_close(mut self) -> ErrorCode {
        let frame = self.receive_frame().await;
        let ServerFrame::Close(error) = frame else { panic!("expected Close, found {frame:?}") };
        assert_eq!(read_remainder(&mut self.0).await, b"");
        error.code
    }
}

pub fn encode_frame(frame: &ClientFrame) -> Vec<u8> {
    encode(&encode(frame))
}

/// Reads until the server closes or resets the connection.
pub async fn read_remainder(socket: &mut Socket) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = wait_for(socket.read_to_end(&mut bytes)).await;
    bytes
}

#[derive(Debug)]
pub struct HttpResponse {
    pub status: u16,
    pub head: String,
    pub body: Vec<u8>,
}

impl HttpResponse {
    pub fn to_error(&self) -> (u16, ErrorCode) {
        assert!(self.head.contains("content-type: application/json"), "{}", self.head);
        (self.status, serde_json::from_slice::<Error>(&self.body).unwrap().code)
    }
}

/// `line` is the method and the path. `headers` may replace Host and Content-Length.
pub async fn send_http(socket: &mut Socket, line: &str, headers: &[&str], body: &[u8]) {
    let mut head = format!("{line} HTTP/1.1\r\n");
    let defaults = [("host:", "localhost".into()), ("content-length:", body.len().to_string())];
    for (name, value) in
        defaults.iter().filter(|(name, _)| !headers.iter().any(|header| header.starts_with(name)))
    {
        head += &format!("{name} {value}\r\n");
    }
    head.extend(headers.iter().flat_map(|header| [header, "\r\n"]).chain(["\r\n"]));
    wait_for(socket.write_all(&[head.as_bytes(), body].concat())).await.unwrap();
    socket.flush().await.unwrap();
}

pub async fn receive_http(socket: &mut Socket) -> HttpResponse {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(wait_for(socket.read_u8()).await.unwrap().into());
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    wait_for(socket.read_exact(&mut body)).await.unwrap();
    HttpResponse { status: head[9..12].parse().unwrap(), head, body }
}

pub async fn exchange_http(socket: &mut Socket, line: &str, headers: &[&str], body: &[u8]) -> HttpResponse {
    send_http(socket, line, headers, body).await;
    receive_http(socket).await
}
