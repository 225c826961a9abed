//! The `client.toml` file.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use meridel_iso20022::{BusinessTimeZone, ParseOptions};
use meridel_keystore::{KeyFile, KeystoreError, StoredKey, read_genesis, read_token};
use meridel_types::{BankId, KeyRole, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{Client, ClientError, ClientOptions, MessageError, NodeEndpoint, Verifier};

const MISSING_BANK_HINT: &str = "an auditor or supervisor sets `bank` to the member whose node it reads, \
    and `client_token` to a token of that node; see docs/cli.md#auditors-and-supervisors";

/// Paths in the file are relative to its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub genesis: PathBuf,
    pub bank: BankId,
    /// Not needed to read.
    pub payment_key: Option<PathBuf>,
    /// Not needed for nodes on loopback.
    pub access_key: Option<PathBuf>,
    /// Replaced access keys, which still open the messages that were delivered to them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub old_access_keys: Vec<PathBuf>,
    /// The operator token or a client token of the node of `bank`. It is sent only to that node.
    #[serde(alias = "client_token")]
    pub operator_token: Option<PathBuf>,
    pub state_directory: Option<PathBuf>,
    /// The zone of the days in payment files, statements and lookups. The default is UTC.
    pub business_time_zone: Option<BusinessTimeZone>,
    /// CSV columns that hold no instruction.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ignore_columns: Vec<String>,
    /// The elements and attributes of the bank's own envelope around a live pacs message.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub envelope_elements: Vec<String>,
    /// Pays messages that are marked as tests. Only for a test ledger.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_test_messages: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub protect_loopback: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeEndpoint>,
}

impl From<KeystoreError> for ClientError {
    fn from(error: KeystoreError) -> Self {
        Self::Config(error.to_string())
    }
}

impl Client {
    /// Returns the zone from which a batch takes its `utc_offset_minutes`, if the known rules have that field.
    pub fn find_value_date_zone(&self) -> Option<&BusinessTimeZone> {
        self.get_rule_set().has_cancellations.then_some(&self.inner.business_time_zone)
    }
}

impl ClientConfig {
    /// Reads the file, and resolves its paths. Root refuses a file that another user controls.
    pub fn read(path: &Path) -> Result<Self, ClientError> {
        meridel_keystore::refuse_other_owner(path)?;
        let text = std::fs::read_to_string(path)
            .map_err(|error| ClientError::Config(format!("cannot read {}: {error}", path.display())))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| {
            let hint = if error.message() == "missing field `bank`" { MISSING_BANK_HINT } else { "" };
            ClientError::Config(format!("{} is invalid: {error}{hint}", path.display()))
        })?;
        let Self {
            genesis, payment_key, access_key, old_access_keys, operator_token, state_directory, ..
        } = &mut config;
        let optional_paths = [payment_key, access_key, operator_token, state_directory].into_iter().flatten();
        for relative in optional_paths.chain(old_access_keys).chain([genesis]) {
            *relative = path.parent().unwrap_or(Path::new("")).join(&*relative);
        }
        Ok(config)
    }

    /// Returns the bank's settings for every payment file.
    pub fn build_parse_options(&self) -> ParseOptions {
        ParseOptions {
            business_time_zone: self.business_time_zone.clone().unwrap_or_default(),
            host_time_zone: BusinessTimeZone::find_host_zone(),
            ignored_columns: self.ignore_columns.clone(),
            envelope_elements: self.envelope_elements.clone(),
            accepts_test_messages: self.accept_test_messages,
            ..ParseOptions::default()
        }
    }

    /// Reads `access_key` and then `old_access_keys`, for [`crate::Client::read_message`]. An unusable old key is
    /// logged and left out, so that it keeps no other key's messages closed.
    pub fn read_access_keys(&self) -> Result<Vec<SecretKey>, MessageError> {
        let read_key = |path: &PathBuf| {
            KeyFile::read_with_owner(path, self.bank, KeyRole::Access).map(|key| key.to_secret_key())
        };
        let current = (self.access_key.as_ref().map(read_key).transpose())
            .map_err(|error| MessageError::Unreadable(format!("no message can be opened: {error}")))?;
        let old_keys = self.old_access_keys.iter().filter_map(|path| {
            read_key(path)
                .inspect_err(|error| tracing::warn!(%error, "cannot use a file of old_access_keys"))
                .ok()
        });
        Ok(current.into_iter().chain(old_keys).collect())
    }

    /// Reads genesis and the stored epoch links.
    pub fn load_verifier(&self) -> Result<Arc<Verifier>, ClientError> {
        Verifier::new(Arc::new(read_genesis(&self.genesis)?), self.state_directory.as_deref())
    }

    /// Reads the key files, and opens no HSM. Clients of several banks can share `verifier`.
    pub fn load_options(&self, verifier: Arc<Verifier>) -> Result<ClientOptions, ClientError> {
        let read_payment_key =
            |path| StoredKey::read_with_owner(path, self.bank, KeyRole::Payment)?.into_handle();
        let read_access_key = |path| KeyFile::read_with_owner(path, self.bank, KeyRole::Access);
        let operator_token = self.operator_token.as_deref().map(read_token).transpose()?;
        Ok(ClientOptions {
            payment_key: self.payment_key.as_deref().map(read_payment_key).transpose()?,
            access_key: self
                .access_key
                .as_deref()
                .map(read_access_key)
                .transpose()?
                .map(|key| key.to_secret_key()),
            access_key_path: self.access_key.clone(),
            operator_tokens: operator_token.map(|token| (self.bank, token)).into_iter().collect(),
            protect_loopback: self.protect_loopback,
            nodes: self.nodes.clone(),
            business_time_zone: self.business_time_zone.clone().unwrap_or_default(),
            ..ClientOptions::new(verifier, self.bank)
        })
    }
}
