//! node.toml. See docs/configuration.md.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meridel_api::ApiConfig;
pub use meridel_network::{BootstrapKey, NetworkConfig, PeerOverride};
use meridel_replica::Settings;
use meridel_storage::StoreOptions;
use meridel_types::BankId;
use serde::{Deserialize, Serialize};

pub const NODE_CONFIG_VERSION: u8 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub version: u8,
    pub bank: BankId,
    pub genesis: PathBuf,
    /// Holds `transport.key` and every `voting*.key`.
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
    #[serde(default, skip_serializing_if = "is_default")]
    pub stages: StageMode,
    #[serde(default)]
    pub network: NetworkConfig,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log: LogConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub hsm: HsmConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub replica: Settings,
    #[serde(default, skip_serializing_if = "is_default")]
    pub storage: StoreOptions,
}

/// Where the client streams, the peers' sockets and the execution of large blocks run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StageMode {
    /// `Inline` on a small machine. Otherwise `Threads`, but the peers' sockets move only under load.
    #[default]
    Auto,
    /// On the ordering thread.
    Inline,
    /// Each on a thread of its own.
    Threads,
}

impl StageMode {
    /// With fewer cores, a stage on its own thread would only take the ordering thread's core.
    const MIN_STAGED_CORE_COUNT: usize = 4;

    pub(crate) fn has_threads(self, core_count: usize) -> bool {
        self == Self::Threads || (self == Self::Auto && core_count >= Self::MIN_STAGED_CORE_COUNT)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HsmConfig {
    /// How long the ordering thread waits for one signature.
    pub timeout_ms: std::num::NonZeroU16,
}

impl Default for HsmConfig {
    fn default() -> Self {
        Self { timeout_ms: const { std::num::NonZeroU16::new(100).unwrap() } }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Tables with default values are not written, so that they follow the defaults of later releases.
fn is_default<T: Default + Serialize>(value: &T) -> bool {
    toml::Value::try_from(value) == toml::Value::try_from(T::default())
}

impl NodeConfig {
    /// Returns the defaults, with `keys` and `data` beside the configuration file.
    pub fn new(bank: BankId, genesis: impl Into<PathBuf>) -> Self {
        Self {
            version: NODE_CONFIG_VERSION,
            bank,
            genesis: genesis.into(),
            key_directory: "keys".into(),
            data_directory: "data".into(),
            stages: StageMode::default(),
            network: NetworkConfig::default(),
            api: ApiConfig::default(),
            log: LogConfig::default(),
            hsm: HsmConfig::default(),
            replica: Settings::default(),
            storage: StoreOptions::default(),
        }
    }

    /// Reads the file, and resolves relative paths against its directory.
    pub fn read(path: &Path) -> Result<Self> {
        let mut config = Self::read_unresolved(path)?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Reads the file with its paths as written, to change it and write it back.
    pub fn read_unresolved(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is invalid", path.display()))
    }

    /// Creates or replaces the file atomically.
    pub fn write(&self, path: &Path) -> Result<()> {
        Ok(meridel_keystore::replace_public_file(path, toml::to_string(self)?.as_bytes())?)
    }

    fn parse(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }

        let Versioned { version } = toml::from_str(text)?;
        ensure!(
            version == u64::from(NODE_CONFIG_VERSION),
            "version is {version}, expected {NODE_CONFIG_VERSION}"
        );
        let config: Self = toml::from_str(text)?;
        config.replica.validate().map_err(anyhow::Error::msg)?;
        for (bank, peer) in &config.network.peers {
            let Some(address) = &peer.address else { continue };
            let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
            ensure!(has_port, "network.peers.{bank}.address is {address:?}, expected host:port");
        }
        Ok(config)
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let paths = [&mut self.genesis, &mut self.key_directory, &mut self.data_directory];
        for path in paths.into_iter().chain(&mut self.storage.archive_directory) {
            *path = directory.join(&path);
        }
        self.api.resolve_paths(directory);
    }
}
