//! The `[api]` table of node.toml.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use meridel_types::DAY_MS;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A transfer at this rate never times out. A client that trickles bytes cannot hold memory for long.
pub(crate) const MIN_BYTES_PER_SECOND: u32 = 16 << 10;
/// What a listener keeps under any limit on open files.
const MIN_CONNECTION_COUNT: u64 = 16;

/// The listeners, credentials and limits of the API. See docs/api.md.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub stream_listen: SocketAddr,
    pub http_listen: SocketAddr,
    /// The file with the operator token. Without it, every operator request is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operator_token: Option<PathBuf>,
    /// Files with bearer tokens that allow every request except operator requests.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub client_tokens: Vec<PathBuf>,
    /// Whether mutual TLS with a member's access key authenticates a client.
    pub accept_access_keys: bool,
    /// True requires TLS and credentials on loopback too, and false neither. Without a value, a loopback
    /// listener is plain, and requires a token unless genesis has a loopback address.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protect_loopback: Option<bool>,
    /// A certificate that the HTTP listener presents instead of the node's transport key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http_certificate: Option<CertificateFiles>,
    #[serde(skip_serializing_if = "Limits::is_default")]
    pub limits: Limits,
}

/// The PEM files of a TLS server certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub chain: PathBuf,
    pub key: PathBuf,
}

/// Bounds on what clients can make the node hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// For each listener.
    pub max_connections: usize,
    /// For each other member, and otherwise for each remote IP address, at a TLS listener.
    pub max_connections_per_address: usize,
    /// Unanswered requests of one stream. An HTTP connection has one at most.
    pub max_requests_in_flight: usize,
    /// Unanswered requests and unsent responses of one stream.
    pub max_connection_bytes: usize,
    /// Unanswered requests and unsent responses of one listener.
    pub max_total_bytes: usize,
    /// From the TCP connection to the end of TLS, the preamble and authentication.
    pub handshake_timeout_ms: u64,
    /// The time to transfer one frame or one HTTP body.
    pub transfer_timeout_ms: u64,
    /// The time until an unanswered request gets the error `timeout`.
    pub request_timeout_ms: u64,
    /// The share of the voting thread for the requests of all other members. One gets half at most.
    pub remote_thread_percent: u64,
    /// The rate of the responses to all other members. One gets half at most.
    pub remote_bytes_per_second: u64,
}

/// Returns the deadline of a transfer that has moved `byte_count` more bytes.
pub(crate) fn extend_transfer_deadline(deadline: Instant, byte_count: usize, timeout: Duration) -> Instant {
    (deadline + Duration::from_secs(byte_count as u64) / MIN_BYTES_PER_SECOND).min(Instant::now() + timeout)
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            stream_listen: (Ipv4Addr::LOCALHOST, 7401).into(),
            http_listen: (Ipv4Addr::LOCALHOST, 7402).into(),
            operator_token: None,
            client_tokens: Vec::new(),
            accept_access_keys: true,
            protect_loopback: None,
            http_certificate: None,
            limits: Limits::default(),
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 1024,
            max_connections_per_address: 96,
            max_requests_in_flight: 32_768,
            max_connection_bytes: 48 << 20,
            max_total_bytes: 192 << 20,
            handshake_timeout_ms: 5_000,
            transfer_timeout_ms: 30_000,
            request_timeout_ms: 30_000,
            remote_thread_percent: 20,
            remote_bytes_per_second: 5_000_000,
        }
    }
}

impl ApiConfig {
    /// Makes every relative path relative to `directory`, the one that holds node.toml.
    pub fn resolve_paths(&mut self, directory: &Path) {
        let certificate =
            self.http_certificate.iter_mut().flat_map(|files| [&mut files.chain, &mut files.key]);
        for path in self.operator_token.iter_mut().chain(&mut self.client_tokens).chain(certificate) {
            *path = directory.join(&path);
        }
    }

    /// Returns whether a listener on `address` uses TLS and requires credentials.
    pub fn is_protected(&self, address: SocketAddr) -> bool {
        self.protect_loopback == Some(true) || !address.ip().is_loopback()
    }
}

impl Limits {
    pub fn validate(&self) -> anyhow::Result<()> {
        let ranges = [
            ("max_connections", self.max_connections as u64, 1 << 20),
            ("max_connections_per_address", self.max_connections_per_address as u64, 1 << 20),
            ("max_requests_in_flight", self.max_requests_in_flight as u64, 1 << 30),
            ("max_connection_bytes", self.max_connection_bytes as u64, 1 << 40),
            ("max_total_bytes", self.max_total_bytes as u64, 1 << 40),
            ("handshake_timeout_ms", self.handshake_timeout_ms, DAY_MS),
            ("transfer_timeout_ms", self.transfer_timeout_ms, DAY_MS),
            ("request_timeout_ms", self.request_timeout_ms, DAY_MS),
            ("remote_thread_percent", self.remote_thread_percent, 100),
            ("remote_bytes_per_second", self.remote_bytes_per_second, 1 << 40),
        ];
        for (name, value, maximum) in ranges {
            ensure!((1..=maximum).contains(&value), "limits.{name} is {value}, expected 1 to {maximum}");
        }
        Ok(())
    }

    /// Raises the process's limit on open files, and lowers `max_connections` so that clients cannot
    /// take the `reserved_count` descriptors that the process needs for itself. Each unit of
    /// `max_connections` stands for `descriptors_per_connection` descriptors.
    pub fn fit_file_limit(
        &mut self,
        reserved_count: u64,
        descriptors_per_connection: u64,
    ) -> anyhow::Result<()> {
        let file_limit =
            meridel_network::raise_file_limit().context("cannot raise the limit on open files")?;
        let max_connections = file_limit.saturating_sub(reserved_count) / descriptors_per_connection;
        if max_connections < self.max_connections as u64 {
            let recommended_limit = reserved_count + descriptors_per_connection * self.max_connections as u64;
            self.max_connections =
                self.max_connections.min(max_connections.max(MIN_CONNECTION_COUNT) as usize);
            tracing::warn!(
                file_limit,
                recommended_limit,
                max_connections = self.max_connections,
                "the hard limit on open files is low, which reduces max_connections; raise RLIMIT_NOFILE"
            );
        }
        Ok(())
    }

    pub(crate) fn get_handshake_timeout(&self) -> Duration {
        Duration::from_millis(self.handshake_timeout_ms)
    }

    pub(crate) fn get_transfer_timeout(&self) -> Duration {
        Duration::from_millis(self.transfer_timeout_ms)
    }

    pub(crate) fn get_request_timeout(&self) -> Duration {
        Duration::from_millis(self.request_timeout_ms)
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
