//! The gateway.toml file.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use meridel_api::CertificateFiles;
use meridel_client::ClientConfig;
use meridel_iso20022::BusinessTimeZone;
use serde::Deserialize;

use crate::token_limits::TokenLimits;

/// A record must outlive the seven days in which the ledger can order its batch.
const MIN_RETENTION_DAYS: u32 = 8;

/// Paths in the file are relative to its directory. See docs/gateway.md.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct GatewayConfig {
    /// The bank's client.toml, which names the payment key.
    pub client: PathBuf,
    pub listen: SocketAddr,
    /// Files with bearer tokens that may pay and read.
    pub tokens: Vec<String>,
    /// Files with bearer tokens that may only read.
    pub read_tokens: Vec<String>,
    pub certificate: Option<CertificateFiles>,
    /// For a gateway whose client.toml does not state it.
    business_time_zone: Option<BusinessTimeZone>,
    /// CSV columns that hold no instruction, in addition to those of client.toml.
    pub ignore_columns: Vec<String>,
    /// The time after acceptance from which the ledger records a batch as expired.
    pub expires_in_s: u32,
    /// How long the batch id and the report of a finished payment are remembered.
    pub retention_days: u32,
    pub max_pending_payments: usize,
    pub max_pending_transfers: usize,
    /// Held payments have limits of their own, so that they cannot lock out those that are due.
    pub max_held_payments: usize,
    pub max_held_transfers: usize,
    pub max_connections: usize,
    /// By the name of a token, which is its path as `tokens` or `read_tokens` has it.
    pub limits: BTreeMap<String, Arc<TokenLimits>>,
    /// The directory of the file.
    #[serde(skip)]
    pub directory: PathBuf,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            client: "client.toml".into(),
            listen: (Ipv4Addr::LOCALHOST, 7403).into(),
            tokens: Vec::new(),
            read_tokens: Vec::new(),
            certificate: None,
            business_time_zone: None,
            ignore_columns: Vec::new(),
            expires_in_s: 86_400,
            retention_days: 90,
            max_pending_payments: 10_000,
            max_pending_transfers: 500_000,
            max_held_payments: 100_000,
            max_held_transfers: 1_000_000,
            max_connections: 16_384,
            limits: BTreeMap::new(),
            directory: PathBuf::new(),
        }
    }
}

impl GatewayConfig {
    pub fn read(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let parse = || toml::from_str::<Self>(&text)?.validate();
        let mut config = parse().with_context(|| format!("{} is invalid", path.display()))?;
        let Self { client, certificate, directory, .. } = &mut config;
        *directory = path.parent().unwrap_or(Path::new("")).into();
        let certificate_paths = certificate.iter_mut().flat_map(|files| [&mut files.chain, &mut files.key]);
        for relative in [client].into_iter().chain(certificate_paths) {
            *relative = directory.join(&relative);
        }
        Ok(config)
    }

    pub fn select_time_zone(&self, client: &ClientConfig) -> Result<BusinessTimeZone> {
        if let (Some(own), Some(other)) = (&self.business_time_zone, &client.business_time_zone) {
            ensure!(own == other, "business_time_zone is {own}, but {other} in {}", self.client.display());
        }
        Ok(self
            .business_time_zone
            .as_ref()
            .or(client.business_time_zone.as_ref())
            .cloned()
            .unwrap_or_default())
    }

    fn validate(self) -> Result<Self> {
        let Self { listen, retention_days, .. } = self;
        ensure!(!self.tokens.is_empty(), "tokens must list at least one file with a bearer token");
        ensure!(
            listen.ip().is_loopback() || self.certificate.is_some(),
            "listen address {listen} is not on loopback, so [certificate] must name chain and key"
        );
        ensure!(
            retention_days >= MIN_RETENTION_DAYS,
            "retention_days is {retention_days}, expected at least {MIN_RETENTION_DAYS}"
        );
        let counts = [
            ("expires_in_s", self.expires_in_s as usize),
            ("max_pending_payments", self.max_pending_payments),
            ("max_pending_transfers", self.max_pending_transfers),
            ("max_held_payments", self.max_held_payments),
            ("max_held_transfers", self.max_held_transfers),
        ];
        for (name, count) in counts {
            ensure!(count > 0, "{name} must be positive");
        }
        for name in self.limits.keys() {
            let is_listed = self.tokens.contains(name) || self.read_tokens.contains(name);
            ensure!(is_listed, "limits names {name:?}, which is in neither tokens nor read_tokens");
        }
        Ok(self)
    }
}
