//! The gateway's tokens and certificate, and their reload.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use meridel_api::{
    ReloadRequest, read_file_with_timeout,
    web::{ServerCertificate, ServerConfig, TlsSlot, TokenDigest},
};
use meridel_types::{Error, ErrorCode};
use tokio::{
    sync::{mpsc, watch},
    task::spawn_blocking,
};

use crate::{config::GatewayConfig, token_limits::TokenLimits};

pub(crate) struct Token {
    /// The path of its file, as the configuration has it.
    pub name: String,
    digest: TokenDigest,
    pub may_pay: bool,
    pub limits: Arc<TokenLimits>,
    /// The start of the current second, and the requests in it.
    window: Mutex<(Instant, u32)>,
}

impl Token {
    pub fn count_request(&self) -> Result<(), Error> {
        let Some(limit) = self.limits.requests_per_second else { return Ok(()) };
        let mut window = self.window.lock().expect("no holder of the lock panics");
        if window.0.elapsed() >= Duration::from_secs(1) {
            *window = (Instant::now(), 0);
        }
        if window.1 >= limit.get() {
            let message =
                format!("the token {:?} has requests_per_second {limit}; try again in 1 s", self.name);
            return Err(ErrorCode::Overloaded.with(message));
        }
        window.1 += 1;
        Ok(())
    }
}

pub(crate) struct Credentials {
    tokens: Vec<Arc<Token>>,
    pub certificate_expiry_s: Option<i64>,
    pub has_reload_failed: bool,
}

impl Credentials {
    pub fn read(config: &GatewayConfig) -> Result<(Self, Option<ServerConfig>)> {
        let mut failures = Vec::new();
        let tokens = read_tokens(config, &mut failures);
        match tokens.is_empty() {
            true => failures.into_iter().try_for_each(Err)?,
            false => TokenDigest::check_start_failures(failures)?,
        }
        let (tls, certificate_expiry_s) = read_certificate(config)?.unzip();
        Ok((Self { tokens, certificate_expiry_s, has_reload_failed: false }, tls))
    }

    pub fn find_token(&self, digest: TokenDigest) -> Option<Arc<Token>> {
        self.tokens.iter().find(|token| token.digest == digest).cloned()
    }

    /// Returns the current form of a token that was checked at the start of a request.
    pub fn refresh_token(&self, token: &Token, is_payment: bool) -> Result<Arc<Token>, Error> {
        let current = self.find_token(token.digest).filter(|token| token.may_pay || !is_payment);
        current
            .ok_or_else(|| ErrorCode::Unauthorized.with("the bearer token was revoked during this request"))
    }
}

/// Leaves out each token that cannot be used, and adds the cause to `failures`.
fn read_tokens(config: &GatewayConfig, failures: &mut Vec<anyhow::Error>) -> Vec<Arc<Token>> {
    let mut tokens: Vec<Arc<Token>> = Vec::new();
    let paths = config.tokens.iter().chain(&config.read_tokens).map(|name| config.directory.join(name));
    let mut digests = TokenDigest::read_usable(paths.collect(), failures).into_iter();
    for (names, may_pay) in [(&config.tokens, true), (&config.read_tokens, false)] {
        for name in names {
            let Some(digest) = digests.next().flatten() else { continue };
            let has_limits = |name| config.limits.contains_key(name);
            if let Some(other) = tokens.iter().find(|other| other.digest == digest && other.name != *name)
                && (has_limits(name) || has_limits(&other.name))
            {
                failures.push(anyhow!(
                    "{name:?} holds the token of {:?}, so their limits are ambiguous",
                    other.name
                ));
                tokens.retain(|other| other.digest != digest);
                continue;
            }
            let limits = config.limits.get(name).cloned().unwrap_or_default();
            let window = Mutex::new((Instant::now(), 0));
            tokens.push(Arc::new(Token { name: name.clone(), digest, may_pay, limits, window }));
        }
    }
    tokens
}

/// Returns the certificate, which must be valid now, with its expiry.
fn read_certificate(config: &GatewayConfig) -> Result<Option<(ServerConfig, i64)>> {
    let Some(files) = &config.certificate else { return Ok(None) };
    let certificate = ServerCertificate::read(files)?;
    certificate.check_validity().with_context(|| format!("cannot use {}", files.chain.display()))?;
    let expiry_s = certificate.get_expiry_s();
    Ok(Some((certificate.config, expiry_s)))
}

/// No failure prevents a revocation: afterwards only the tokens that could be read are accepted.
pub(crate) async fn serve_reloads(
    mut requests: mpsc::Receiver<ReloadRequest>,
    config_path: &Path,
    mut config: GatewayConfig,
    credentials: watch::Sender<Credentials>,
    tls_slot: TlsSlot,
) {
    while let Some(request) = requests.recv().await {
        let (config_path, credentials, tls_slot) =
            (config_path.to_owned(), credentials.clone(), tls_slot.clone());
        // A file on a hung mount must not block the task that accepts connections.
        let reload = move || {
            request.report_result(&reload_credentials(&config_path, &mut config, &credentials, &tls_slot));
            config
        };
        // A runtime that is shutting down cancels the task.
        let Ok(new_config) = spawn_blocking(reload).await else { return };
        config = new_config;
    }
}

/// Returns the failures.
fn reload_credentials(
    config_path: &Path,
    config: &mut GatewayConfig,
    credentials: &watch::Sender<Credentials>,
    tls_slot: &TlsSlot,
) -> Vec<anyhow::Error> {
    let mut failures = Vec::new();
    match read_file_with_timeout(config_path, GatewayConfig::read) {
        Ok(new_config) => *config = new_config,
        Err(error) => failures.push(error.context("the previous list of credential files stays in use")),
    }
    let tokens = read_tokens(config, &mut failures);
    credentials.send_modify(|credentials| credentials.tokens = tokens);
    let replacement = read_certificate(config).and_then(|certificate| {
        let (tls, expiry_s) = certificate.unzip();
        tls_slot
            .replace_config(tls)
            .map(|()| credentials.send_modify(|credentials| credentials.certificate_expiry_s = expiry_s))
    });
    failures.extend(replacement.context("the previous certificate stays in use").err());
    credentials.send_modify(|credentials| credentials.has_reload_failed = !failures.is_empty());
    failures
}
