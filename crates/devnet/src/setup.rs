//! Writes one bank's directory.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use meridel_keystore::{
    KEY_ROLES, KeyFile, OPERATOR_TOKEN_FILE_NAME, create_private_directory, create_public_file,
    generate_token, get_key_path, write_member,
};
use meridel_node::NodeConfig;
use meridel_storage::DiskStore;
use meridel_types::{Addresses, BankId, Hash, Member, MemberSecrets, SignatureScheme, is_loopback_address};

pub(crate) const GENESIS_FROM_BANK_DIRECTORY: &str = "../../genesis.json";

/// A bank that exists only in memory, so that invalid options leave no file behind.
pub(crate) struct NewBank {
    pub member: Member,
    keys: [KeyFile; 5],
}

impl NewBank {
    pub(crate) fn generate(index: usize, scheme: SignatureScheme, addresses: Addresses) -> Self {
        let bank = BankId::from_devnet_index(index);
        let seeds: [[u8; 32]; 5] = rand::random();
        let secrets = MemberSecrets::from_seeds(bank, scheme, |role| seeds[role as usize]);
        let keys = KEY_ROLES.map(|role| KeyFile::from_seed(bank, role, scheme, seeds[role as usize]));
        Self { member: secrets.build_member(addresses), keys }
    }

    /// Writes every file. `template` supplies the settings that all nodes share.
    pub(crate) fn write_directory(
        &self,
        directory: &Path,
        chain_id: Hash,
        template: &NodeConfig,
    ) -> Result<()> {
        let key_directory = directory.join("keys");
        create_private_directory(&key_directory)?;
        for key in &self.keys {
            key.write(&get_key_path(&key_directory, key.role))?;
        }
        write_member(&directory.join("member.json"), &self.member)?;
        initialize_bank_directory(
            directory,
            &self.member,
            Path::new(GENESIS_FROM_BANK_DIRECTORY),
            chain_id,
            template,
            ClientConfigMode::Create,
        )
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientConfigMode {
    Create,
    /// The bank has been a member without a node, and its client.toml is left unchanged.
    Keep,
}

/// Writes node.toml, client.toml, the operator token and the store's initial record beside an existing
/// `keys` directory. `genesis_path` is written to both files as given, and `template` supplies the
/// `log`, `replica` and `storage` tables. Fails if any of them exists.
pub fn initialize_bank_directory(
    directory: &Path,
    member: &Member,
    genesis_path: &Path,
    chain_id: Hash,
    template: &NodeConfig,
    client_config_mode: ClientConfigMode,
) -> Result<()> {
    let config_path = directory.join("node.toml");
    ensure!(!config_path.exists(), "{} already exists and is not overwritten", config_path.display());
    let config = build_node_config(member, genesis_path, template)?;
    let client_config = format_client_config(member.bank, genesis_path, true)?;
    let token_path = directory.join(&config.key_directory).join(OPERATOR_TOKEN_FILE_NAME);
    let (client_config_path, mut created_paths) = (directory.join("client.toml"), Vec::new());
    let mut create_files = || {
        generate_token(&token_path)?;
        created_paths.push(&token_path);
        if client_config_mode == ClientConfigMode::Create {
            create_public_file(&client_config_path, client_config.as_bytes())?;
            created_paths.push(&client_config_path);
        }
        config.write(&config_path)?;
        created_paths.push(&config_path);
        // A complete store is never deleted, so nothing that can fail follows it.
        create_store(&directory.join(&config.data_directory), chain_id, config.bank)
    };
    // No file is overwritten, so one that stayed would block the next attempt.
    create_files().inspect_err(|_| created_paths.iter().for_each(|path| _ = std::fs::remove_file(path)))
}

/// A failure leaves an empty `directory` empty, since a partial store would block the next attempt.
fn create_store(directory: &Path, chain_id: Hash, bank: BankId) -> Result<()> {
    let list_paths = || directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let was_empty = list_paths().all(|path| path.ends_with("lost+found"));
    DiskStore::create(directory, chain_id, bank).map_err(|error| {
        for path in list_paths().filter(|path| was_empty && !path.ends_with("lost+found")) {
            _ = std::fs::remove_dir_all(&path).or_else(|_| std::fs::remove_file(&path));
        }
        error.into()
    })
}

fn build_node_config(member: &Member, genesis_path: &Path, template: &NodeConfig) -> Result<NodeConfig> {
    let Addresses { peer, stream, http } = &member.addresses;
    let mut config = NodeConfig {
        log: template.log,
        replica: template.replica.clone(),
        storage: template.storage.clone(),
        ..NodeConfig::new(member.bank, genesis_path)
    };
    config.network.listen = derive_listen_address(peer)?;
    config.api.stream_listen = derive_listen_address(stream)?;
    config.api.http_listen = derive_listen_address(http)?;
    // Clients present no key at a registered loopback address.
    config.api.protect_loopback = is_loopback_address(stream).then_some(false);
    config.api.operator_token = Some(config.key_directory.join(OPERATOR_TOKEN_FILE_NAME));
    Ok(config)
}

/// Returns the text of a client.toml beside the bank's `keys` directory.
pub fn format_client_config(bank: BankId, genesis_path: &Path, has_node: bool) -> Result<String> {
    let token_line = if has_node {
        format!("operator_token = \"keys/{OPERATOR_TOKEN_FILE_NAME}\"\n")
    } else {
        String::new()
    };
    let genesis_path = toml::Value::try_from(genesis_path)?;
    Ok(format!(
        "genesis = {genesis_path}\n\
         bank = \"{bank}\"\n\
         payment_key = \"keys/payment.key\"\n\
         access_key = \"keys/access.key\"\n\
         {token_line}\
         state_directory = \"client-state\"\n"
    ))
}

/// Returns a loopback address unchanged, and any other as its port on all interfaces. A name can
/// have addresses of either family, so it gets both if the host supports IPv6.
fn derive_listen_address(address: &str) -> Result<SocketAddr> {
    let port = address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok())
        .with_context(|| format!("address {address:?} is not host:port"))?;
    let ip_address: IpAddr = match address.parse::<SocketAddr>().map(|address| address.ip()) {
        Ok(ip_address) if ip_address.is_loopback() => ip_address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if address.starts_with("localhost:") => Ipv4Addr::LOCALHOST.into(),
        Err(_) if UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)).is_ok() => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok((ip_address, port).into())
}
