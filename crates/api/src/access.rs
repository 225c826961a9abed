//! Who may make which request.

use std::{collections::BTreeSet, path::Path};

use anyhow::ensure;
use meridel_types::{Error, ErrorCode, Hash, PublicKey, api::Request};
use tokio::sync::watch;

use crate::ApiConfig;

/// The digest of a bearer token. The time that comparing digests takes says nothing about the token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TokenDigest(Hash);

impl TokenDigest {
    pub fn new(token: &str) -> Self {
        Self(Hash::digest_value("meridel/token/1", token))
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Ok(Self::new(&meridel_keystore::read_token(path)?))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    Anonymous,
    Client,
    Operator,
}

impl Role {
    pub(crate) fn get_required(request: &Request) -> Self {
        if request.needs_operator() { Self::Operator } else { Self::Client }
    }

    pub(crate) fn require(self, required: Self) -> Result<(), Error> {
        match required {
            _ if self >= required => Ok(()),
            Self::Operator => Err(ErrorCode::Unauthorized.with("this request needs the operator token")),
            _ => Err(ErrorCode::Unauthorized.with("this request needs a member's access key or a token")),
        }
    }
}

pub(crate) struct AccessPolicy {
    operator_token: Option<TokenDigest>,
    client_tokens: Vec<TokenDigest>,
    accepts_access_keys: bool,
    access_keys: watch::Receiver<BTreeSet<PublicKey>>,
}

impl AccessPolicy {
    pub(crate) fn load(
        config: &ApiConfig,
        access_keys: watch::Receiver<BTreeSet<PublicKey>>,
    ) -> anyhow::Result<Self> {
        let operator_token = config.operator_token.as_deref().map(TokenDigest::read).transpose()?;
        let client_tokens =
            config.client_tokens.iter().map(|path| TokenDigest::read(path)).collect::<Result<Vec<_>, _>>()?;
        ensure!(
            operator_token.is_none_or(|token| !client_tokens.contains(&token)),
            "api.client_tokens contains the operator token; give clients another token"
        );
        for address in [config.stream_listen, config.http_listen] {
            ensure!(
                !config.is_protected(address) || config.accept_access_keys || !client_tokens.is_empty(),
                "the API listener on {address} needs client credentials: \
                 set api.accept_access_keys = true or list a file in api.client_tokens"
            );
        }
        Ok(Self {
            operator_token,
            client_tokens,
            accepts_access_keys: config.accept_access_keys,
            access_keys,
        })
    }

    /// Returns the role that a connection has without a token.
    pub(crate) fn get_connection_role(&self, is_protected: bool, key: Option<PublicKey>) -> Role {
        let is_member = |key| self.accepts_access_keys && self.access_keys.borrow().contains(&key);
        if !is_protected || key.is_some_and(is_member) { Role::Client } else { Role::Anonymous }
    }

    pub(crate) fn check_token(&self, token: &str) -> Result<Role, Error> {
        let digest = TokenDigest::new(token);
        if self.operator_token == Some(digest) {
            Ok(Role::Operator)
        } else if self.client_tokens.contains(&digest) {
            Ok(Role::Client)
        } else {
            Err(ErrorCode::Unauthorized.with("the token is not one of this node's tokens"))
        }
    }

    /// Completes when `key` is not a member's access key. Never completes for `None`.
    pub(crate) async fn wait_for_revocation(&self, key: Option<PublicKey>) {
        let Some(key) = key else { return std::future::pending().await };
        let _ = self.access_keys.clone().wait_for(|keys| !keys.contains(&key)).await;
    }
}
