//! Writes one bank's directory.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use meridel_keystore::{
    KEY_ROLES, KeyFile, OPERATOR_TOKEN_FILE_NAME, create_private_directory, create_public_file,
    generate_token, get_key_path, read_token, write_member,
};
use meridel_node::NodeConfig;
use meridel_storage::{DiskStore, remove_unopened_store};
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
        create_operator_token(directory)?;
        let genesis_path = Path::new(GENESIS_FROM_BANK_DIRECTORY);
        let client_config = format_client_config(self.member.bank, genesis_path, true)?;
        create_public_file(&directory.join("client.toml"), client_config.as_bytes())?;
        initialize_bank_directory(directory, &self.member, genesis_path, chain_id, template)
    }
}

/// Creates the operator token in the `keys` directory of `directory`, unless an interrupted attempt has.
pub fn create_operator_token(directory: &Path) -> Result<()> {
    let path = directory.join("keys").join(OPERATOR_TOKEN_FILE_NAME);
    if path.try_exists()? { read_token(&path) } else { generate_token(&path) }?;
    Ok(())
}

/// Writes the store's initial record and node.toml. `genesis_path` is written as given, and `template` supplies the
/// `log`, `replica` and `storage` tables. No node starts without node.toml, so until then the call can be repeated.
pub fn initialize_bank_directory(
    directory: &Path,
    member: &Member,
    genesis_path: &Path,
    chain_id: Hash,
    template: &NodeConfig,
) -> Result<()> {
    let config_path = directory.join("node.toml");
    ensure!(!config_path.exists(), "{} already exists and is not overwritten", config_path.display());
    let config = build_node_config(member, genesis_path, template)?;
    let data_directory = directory.join(&config.data_directory);
    remove_unopened_store(&data_directory)?;
    DiskStore::create(&data_directory, chain_id, config.bank)?;
    config.write(&config_path)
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
