//! The gateway's tokens and certificate, which SIGHUP reads again.

use std::path::PathBuf;

use anyhow::Result;
use meridel_api::web::{ServerConfig, TokenDigest, load_certificate};

use crate::config::GatewayConfig;

pub(crate) struct Tokens {
    pub paying: Vec<TokenDigest>,
    pub reading: Vec<TokenDigest>,
}

pub(crate) fn read_credentials(config: &GatewayConfig) -> Result<(Tokens, Option<ServerConfig>)> {
    let read_tokens =
        |paths: &[PathBuf]| paths.iter().map(|path| TokenDigest::read(path)).collect::<Result<_>>();
    let tokens = Tokens { paying: read_tokens(&config.tokens)?, reading: read_tokens(&config.read_tokens)? };
    Ok((tokens, config.certificate.as_ref().map(load_certificate).transpose()?))
}
