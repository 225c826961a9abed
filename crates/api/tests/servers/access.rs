use std::net::Ipv4Addr;

use meridel_api::ApiConfig;
use meridel_types::{
    Accusation, ErrorCode, Hash, KeyRole, ProvenKey, RecoveryOrder, SecretKey, SignedRecoveryOrder,
    api::{ClientFrame, Request, STREAM_PREAMBLE},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::*;

const UNAUTHORIZED: (u16, ErrorCode) = (401, ErrorCode::Unauthorized);
/// What `refuse_calls_during` answers.
const REACHED_NODE: (u16, ErrorCode) = (404, ErrorCode::NotFound);

fn listen_everywhere(config: &mut ApiConfig) {
    config.stream_listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    config.http_listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
}

fn list_operator_requests(api: &TestApi) -> [Request; 3] {
    let order = RecoveryOrder { chain_id: Hash::ZERO, epoch: 0, marks: Vec::new() };
    [
        Request::ListFlags,
        Request::RaiseFlag(Box::new(Accusation::from(&api.consortium.build_proof(1)))),
        Request::ApplyRecoveryOrder(Box::new(SignedRecoveryOrder { order, approvals: Vec::new() })),
    ]
}

/// Returns the request line of every documented operation that needs credentials, and whether it
/// needs the operator token.
fn list_protected_operations() -> Vec<(String, bool)> {
    let document: serde_json::Value = serde_yaml_ng::from_str(include_str!("../../openapi.yaml")).unwrap();
    let mut operations = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            if operation["security"] != serde_json::json!([]) {
                let line = format!("{} {}", method.to_uppercase(), path.replace("{position}", "0"));
                operations.push((line, operation.get("security").is_some()));
            }
        }
    }
    assert_eq!(operations.iter().filter(|(_, needs_operator)| *needs_operator).count(), 3);
    operations
}

#[tokio::test]
async fn without_credentials_no_request_reaches_the_node() {
    let api = TestApi::start(listen_everywhere).await;
    let member = &api.consortium.secrets[1];
    let wrong_token = format!("authorization: Bearer {}", "0".repeat(64));
    for key in [None, Some(&SecretKey::generate()), Some(&member.transport_key), Some(&member.payment_key)] {
        for (line, _) in list_protected_operations() {
            for headers in [&[][..], &[wrong_token.as_str()], &["authorization: Bearer "]] {
                let mut socket = api.connect_tls(api.handle.http_address, key).await;
                assert_eq!(
                    exchange_http(&mut socket, &line, headers, b"").await.to_error(),
                    UNAUTHORIZED,
                    "{line}"
                );
            }
        }
        let requests = list_operator_requests(&api).into_iter().chain([Request::GetReceipt { position: 0 }]);
        let frames = requests.map(|request| ClientFrame::Request { id: 0, request });
        for frame in frames.chain([ClientFrame::Authenticate { operator_token: "0".repeat(64) }]) {
            let mut stream = Stream::open(api.connect_tls(api.handle.stream_address, key).await).await;
            stream.send_frame(&frame).await;
            assert_eq!(stream.receive_close().await, ErrorCode::Unauthorized);
        }
    }
    let stream_request = encode_frame(&ClientFrame::Request { id: 0, request: Request::GetNodeStatus });
    let plain_requests = [
        (api.handle.stream_address, [&STREAM_PREAMBLE[..], &stream_request].concat()),
        (api.handle.http_address, b"GET /v1/genesis HTTP/1.1\r\nhost: localhost\r\n\r\n".to_vec()),
    ];
    for (address, bytes) in plain_requests {
        let mut socket = connect_plain(address).await;
        socket.write_all(&bytes).await.unwrap();
        assert!(read_remainder(&mut socket).await.len() <= 7, "expected at most a TLS alert");
    }
    assert!(api.commands.is_empty());
}

#[tokio::test]
async fn only_the_operator_token_allows_operator_requests() {
    for is_tls in [false, true] {
        let mut api = TestApi::start(|config| config.protect_loopback = Some(is_tls)).await;
        let key = api.consortium.secrets[1].access_key.clone();
        let connect = async |api: &TestApi, address| {
            if is_tls { api.connect_tls(address, Some(&key)).await } else { connect_plain(address).await }
        };
        for token in [None, Some(api.client_token.clone()), Some(api.operator_token.clone())] {
            let is_operator = token.as_ref() == Some(&api.operator_token);
            let header =
                token.as_ref().map_or("accept: */*".into(), |token| format!("authorization: Bearer {token}"));
            for (line, needs_operator) in list_protected_operations() {
                let mut socket = connect(&api, api.handle.http_address).await;
                let response =
                    api.refuse_calls_during(exchange_http(&mut socket, &line, &[&header], b"")).await;
                assert_eq!(response.status == 401, needs_operator && !is_operator, "{line} {header}");
            }
            let mut stream = Stream::open(connect(&api, api.handle.stream_address).await).await;
            if let Some(operator_token) = token {
                stream.send_frame(&ClientFrame::Authenticate { operator_token }).await;
            }
            for request in list_operator_requests(&api) {
                stream.send_request(0, request).await;
                let expected = if is_operator { ErrorCode::NotFound } else { ErrorCode::Unauthorized };
                assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (0, expected));
            }
        }
    }
}

#[tokio::test]
async fn client_token_works_where_access_keys_are_not_accepted() {
    let mut api =
        TestApi::start(|config| (config.protect_loopback, config.accept_access_keys) = (Some(true), false))
            .await;
    let key = Some(&api.consortium.secrets[1].access_key);
    let mut stream = Stream::open(api.connect_tls(api.handle.stream_address, key).await).await;
    let mut socket = api.connect_tls(api.handle.http_address, key).await;
    stream.send_frame(&ClientFrame::Authenticate { operator_token: api.client_token.clone() }).await;
    stream.send_request(0, Request::GetNodeStatus).await;
    assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (0, ErrorCode::NotFound));
    let header = format!("authorization: bearer {}", api.client_token);
    assert_eq!(exchange_http(&mut socket, "GET /v1/genesis", &[&header], b"").await.status, 200);
    assert_eq!(exchange_http(&mut socket, "GET /v1/genesis", &[], b"").await.to_error(), UNAUTHORIZED);
}

#[tokio::test]
async fn replaced_access_key_stops_working_on_open_connections() {
    let mut api = TestApi::start(|config| config.protect_loopback = Some(true)).await;
    let connect = async |api: &mut TestApi, key: SecretKey| {
        let mut stream = Stream::open(api.connect_tls(api.handle.stream_address, Some(&key)).await).await;
        let mut socket = api.connect_tls(api.handle.http_address, Some(&key)).await;
        stream.send_request(0, Request::GetNodeStatus).await;
        assert_eq!(api.refuse_calls_during(stream.receive_error()).await, (0, ErrorCode::NotFound));
        let response = api.refuse_calls_during(exchange_http(&mut socket, "GET /v1/history", &[], b"")).await;
        assert_eq!(response.to_error(), REACHED_NODE);
        (stream, socket)
    };
    let [old_key, other_key] = [1, 2].map(|index| api.consortium.secrets[index].access_key.clone());
    let (old_stream, mut old_socket) = connect(&mut api, old_key).await;
    let (mut other_stream, _) = connect(&mut api, other_key).await;

    let (mut members, new_key) = (api.consortium.genesis.members.clone(), SecretKey::generate());
    members[1].access_key = ProvenKey::new(members[1].bank, KeyRole::Access, &new_key);
    api.set_members(members);
    assert_eq!(old_stream.receive_close().await, ErrorCode::Unauthorized);
    assert_eq!(exchange_http(&mut old_socket, "GET /v1/history", &[], b"").await.to_error(), UNAUTHORIZED);
    other_stream.send_request(1, Request::GetNodeStatus).await;
    assert_eq!(api.refuse_calls_during(other_stream.receive_error()).await, (1, ErrorCode::NotFound));
    connect(&mut api, new_key).await;
}

#[tokio::test]
async fn one_address_cannot_take_every_connection() {
    let api = TestApi::start(|config| {
        config.protect_loopback = Some(true);
        config.limits.max_connections_per_address = 1;
        config.limits.handshake_timeout_ms = 3_600_000;
    })
    .await;
    let _first = api.connect_tls(api.handle.stream_address, None).await;
    assert_eq!(read_remainder(&mut connect_plain(api.handle.stream_address).await).await, b"");
}

#[tokio::test]
async fn token_file_that_was_deleted_to_revoke_it_prevents_no_start() {
    let api = TestApi::start(|config| {
        config.operator_token = Some("deleted-operator.token".into());
        config.client_tokens.push("deleted-client.token".into());
    })
    .await;
    for (token, expected) in [(&api.client_token, 200), (&api.operator_token, 401)] {
        let headers = [&format!("authorization: Bearer {token}"), "via: 1.1 proxy"];
        let response = exchange_http(&mut api.open_http().await, "GET /v1/genesis", &headers, b"").await;
        assert_eq!(response.status, expected);
    }
}

#[tokio::test]
async fn start_is_refused_with_an_unsafe_configuration() {
    let cases: [(fn(&mut ApiConfig), _); 4] = [
        (
            |config| {
                listen_everywhere(config);
                (config.accept_access_keys, config.client_tokens) = (false, Vec::new());
            },
            "needs client credentials",
        ),
        (|config| config.client_tokens = vec!["operator.token".into()], "contains the operator token"),
        (|config| config.operator_token = Some("client.token/invalid".into()), "client.token/invalid"),
        (|config| config.limits.max_connections = 0, "max_connections is 0"),
    ];
    for (configure, expected) in cases {
        let message = format!("{:#}", TestApi::try_start(configure).await.err().unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn a_revocation_applies_to_a_request_whose_body_arrives_after_it() {
    for (is_revoked, expected) in [(false, REACHED_NODE), (true, UNAUTHORIZED)] {
        let mut api = TestApi::start(|_| {}).await;
        let accusation = Accusation::from(&api.consortium.build_proof(1));
        let mut open_requests = Vec::new();
        for (line, token, body) in [
            ("POST /v1/flags", &api.operator_token, serde_json::to_vec(&accusation).unwrap()),
            ("POST /v1/batches", &api.client_token, serde_json::to_vec(&api.build_submission(1)).unwrap()),
        ] {
            let (authorization, length) =
                (format!("authorization: Bearer {token}"), format!("content-length: {}", body.len()));
            let mut socket = api.open_http().await;
            send_http(&mut socket, line, &[&authorization, &length, "expect: 100-continue"], b"").await;
            // The server sends this once it has accepted the headers.
            let mut interim_response = [0; 25];
            wait_for(socket.read_exact(&mut interim_response)).await.unwrap();
            assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
            open_requests.push((socket, body));
        }
        for path in api.config.client_tokens.iter().chain(&api.config.operator_token).filter(|_| is_revoked) {
            std::fs::remove_file(path).unwrap();
            meridel_keystore::generate_token(path).unwrap();
        }
        assert!(api.handle.reloader.reload_credentials(Ok(api.config.clone())).is_empty());
        for (mut socket, body) in open_requests {
            socket.write_all(&body).await.unwrap();
            assert_eq!(api.refuse_calls_during(receive_http(&mut socket)).await.to_error(), expected);
        }
    }
}
