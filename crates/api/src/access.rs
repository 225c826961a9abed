//! Who may make which request.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};
use meridel_keystore::KeystoreError;
use meridel_types::{BankId, Error, ErrorCode, Genesis, Hash, PublicKey, api::Request, is_loopback_address};

use crate::{ApiConfig, timed_read::read_files_with_timeout};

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

    /// Returns `None`, and adds a failure, for each file that is missing, invalid or not read within 5 s. A reload
    /// must revoke its token all the same.
    pub fn read_usable(paths: Vec<PathBuf>, failures: &mut Vec<anyhow::Error>) -> Vec<Option<Self>> {
        let results = read_files_with_timeout(paths, Self::read).into_iter();
        results
            .map(|result| {
                result.context("a token is not accepted").map_err(|error| failures.push(error)).ok()
            })
            .collect()
    }

    /// Returns the first of `failures` that must stop a server's start. Deleting a token's file is a way
    /// to revoke it, so a missing file is only logged.
    pub fn check_start_failures(failures: Vec<anyhow::Error>) -> anyhow::Result<()> {
        for error in failures {
            match error.downcast_ref() {
                Some(KeystoreError::Io { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => {
                    tracing::warn!(cause = format!("{error:#}"), "a token file is missing");
                }
                _ => return Err(error),
            }
        }
        Ok(())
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

/// What a connection or a request has shown.
#[derive(Clone, Copy)]
pub(crate) struct Credentials {
    pub(crate) is_tls: bool,
    /// A proxy has forwarded the request, so it need not come from a local process.
    pub(crate) is_forwarded: bool,
    /// The key whose possession the client proved in the TLS handshake.
    pub(crate) key: Option<PublicKey>,
    pub(crate) token: Option<TokenDigest>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Grant {
    pub(crate) role: Role,
    /// Set if the role rests on the access key of another bank than the node's.
    pub(crate) other_member: Option<BankId>,
}

/// The accepted credentials. Members and tokens change while the node runs.
pub(crate) struct AccessPolicy {
    own_bank: BankId,
    operator_token: Option<TokenDigest>,
    client_tokens: Vec<TokenDigest>,
    accepts_access_keys: bool,
    /// Whether a plain listener needs no credential. It cannot tell a local process from a proxy's client.
    trusts_loopback: bool,
    pub(crate) access_keys: BTreeMap<PublicKey, BankId>,
    /// Set while the node cannot tell whether `access_keys` are those in force.
    pub(crate) has_unconfirmed_keys: bool,
}

impl AccessPolicy {
    /// Leaves out each token that cannot be used, and adds the cause to `failures`.
    pub(crate) fn load(
        config: &ApiConfig,
        genesis: &Genesis,
        own_bank: BankId,
        failures: &mut Vec<anyhow::Error>,
    ) -> Self {
        let paths = config.operator_token.iter().chain(&config.client_tokens).cloned();
        let mut tokens = TokenDigest::read_usable(paths.collect(), failures).into_iter();
        let mut operator_token = config.operator_token.as_ref().and_then(|_| tokens.next().flatten());
        let client_tokens = Vec::from_iter(tokens.flatten());
        if operator_token.take_if(|token| client_tokens.contains(token)).is_some() {
            failures
                .push(anyhow!("api.client_tokens contains the operator token; give clients another token"));
        }
        for address in [config.stream_listen, config.http_listen] {
            if config.is_protected(address) && !config.accept_access_keys && client_tokens.is_empty() {
                failures.push(anyhow!(
                    "the API listener on {address} needs client credentials: \
                     set api.accept_access_keys = true or list a file in api.client_tokens"
                ));
            }
        }
        let accepts_access_keys = config.accept_access_keys;
        let trusts_loopback = match config.protect_loopback {
            Some(is_protected) => !is_protected,
            // Such a ledger runs on one host, and its clients present no key to the other banks' nodes.
            None => genesis.members.iter().any(|member| is_loopback_address(&member.addresses.stream)),
        };
        Self {
            own_bank,
            trusts_loopback,
            operator_token,
            client_tokens,
            accepts_access_keys,
            access_keys: BTreeMap::new(),
            has_unconfirmed_keys: false,
        }
    }

    /// A token decides if there is one.
    pub(crate) fn check_credentials(
        &self,
        credentials: &Credentials,
        required_role: Role,
    ) -> Result<Grant, Error> {
        let key = credentials.key.filter(|_| self.accepts_access_keys);
        let member = key.and_then(|key| self.access_keys.get(&key));
        let is_local = self.trusts_loopback && !credentials.is_tls && !credentials.is_forwarded;
        let (role, member) = match credentials.token {
            Some(token) if self.operator_token == Some(token) => (Role::Operator, None),
            Some(token) if self.client_tokens.contains(&token) => (Role::Client, None),
            Some(_) => return Err(ErrorCode::Unauthorized.with("the token is not one of this node's tokens")),
            None if key.is_some() && self.has_unconfirmed_keys => {
                return Err(ErrorCode::Unavailable.with(
                    "the node is recovering, and accepts only tokens until f + 1 voters have confirmed its member list",
                ));
            }
            None if is_local || member.is_some() => (Role::Client, member),
            None => (Role::Anonymous, None),
        };
        role.require(required_role)?;
        Ok(Grant { role, other_member: member.copied().filter(|bank| *bank != self.own_bank) })
    }
}
