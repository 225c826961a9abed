//! `meridel keys` and `meridel init`: the steps of the key ceremony that stay inside one bank.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use meridel_client::{BusinessTimeZone, ClientConfig};
use meridel_keystore::{
    FoundingRecord, HsmToken, KEY_ROLES, NewKey, OPERATOR_TOKEN_FILE_NAME, Protection, StoredKey,
    create_private_directory, generate_member_keys, get_role_name, read_genesis, read_member, read_node_keys,
    replace_member, write_member,
};
use meridel_node::NodeConfig;
use meridel_types::{
    Addresses, BankId, Genesis, Hash, KeyRole, Member, MemberSecrets, ProvenKey, SignatureScheme,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    describe::describe_member,
    files::{check_version, create_json, read_json},
    key_protection::{ProtectionArguments, read_new_passphrase},
    output::{Output, print_note},
};

const KEY_DIRECTORY_NAME: &str = "keys";
const MEMBER_FILE_NAME: &str = "member.json";
const GENESIS_FILE_NAME: &str = "genesis.json";
const PUBLIC_KEY_FILE_VERSION: u8 = 1;

#[derive(Subcommand)]
pub enum KeysCommand {
    /// Generate a bank's five keys and its public member file
    Generate(GenerateArguments),
    /// Generate one replacement key, and the public file for its motion
    Rotate(RotateArguments),
    /// Copy a governance key to a file with a new passphrase
    Encrypt(EncryptArguments),
}

#[derive(Args)]
pub struct AddressArguments {
    /// The host name or IP address at which other banks reach the node
    #[arg(long, required_unless_present = "no_node")]
    host: Option<String>,
    /// The bank has no vote and runs no node. It pays and reads through other members' nodes
    #[arg(long, conflicts_with_all = ["host", "base_port"])]
    no_node: bool,
    /// The peer port. The stream and HTTP ports are the next two
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=65_533))]
    base_port: u16,
}

#[derive(Args)]
pub struct GenerateArguments {
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize)]
    bank: BankId,
    /// Receives keys/ and member.json
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(flatten)]
    addresses: AddressArguments,
    /// Another identifier of the bank in payment files; repeatable
    #[arg(long = "alias", value_name = "ID")]
    aliases: Vec<String>,
    /// The scheme of the voting key, the same for all banks: ed25519 or bls12381
    #[arg(long, value_name = "SCHEME", default_value_t = SignatureScheme::Ed25519)]
    signature_scheme: SignatureScheme,
    #[command(flatten)]
    protection: ProtectionArguments,
}

#[derive(Args)]
pub struct RotateArguments {
    #[arg(long, value_name = "BIC", value_parser = BankId::normalize)]
    bank: BankId,
    /// voting, transport, payment, governance or access
    #[arg(long, value_parser = parse_role)]
    role: KeyRole,
    /// The genesis.json of the ledger
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The secret key file to create. A node loads every keys/voting*.key when it starts
    #[arg(long, value_name = "OUT")]
    key_output: PathBuf,
    /// The public key file to create
    #[arg(long, value_name = "OUT")]
    public_output: PathBuf,
    #[command(flatten)]
    protection: ProtectionArguments,
}

#[derive(Args)]
pub struct EncryptArguments {
    /// The governance key file, which is left as it is
    key: PathBuf,
    /// The key file to create
    #[arg(long, value_name = "OUT")]
    output: PathBuf,
    /// A private file with the present passphrase, if the key has one [default: ask on the terminal]
    #[arg(long, value_name = "FILE")]
    old_passphrase_file: Option<PathBuf>,
    /// A private file with the new passphrase [default: ask on the terminal]
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct InitArguments {
    /// The directory of `meridel keys generate`
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The genesis.json, which is copied into the directory
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The fingerprint of genesis that the banks have compared
    #[arg(long, value_name = "HASH")]
    fingerprint: Hash,
    /// The zone of the bank's value dates and statements, such as Europe/Berlin [default: this host's zone]
    #[arg(long, value_name = "ZONE")]
    business_time_zone: Option<BusinessTimeZone>,
    /// Adds a node at this host to a bank without one. Rewrites member.json, and keeps the settings of client.toml
    #[arg(long)]
    host: Option<String>,
    /// The peer port of that node. The stream and HTTP ports are the next two
    #[arg(long, value_name = "PORT", requires = "host", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=65_533))]
    base_port: u16,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicKeyFile {
    version: u8,
    bank: BankId,
    key: NewKey,
}

pub fn run_command(command: KeysCommand, output: &Output) -> Result<()> {
    match command {
        KeysCommand::Generate(arguments) => generate_keys(arguments, output),
        KeysCommand::Rotate(arguments) => rotate_key(arguments, output),
        KeysCommand::Encrypt(arguments) => encrypt_key(arguments, output),
    }
}

pub fn parse_role(text: &str) -> Result<KeyRole, String> {
    let role = KEY_ROLES.into_iter().find(|role| get_role_name(*role) == text);
    role.ok_or_else(|| format!("expected one of {}", KEY_ROLES.map(get_role_name).join(", ")))
}

/// Returns the hash by which banks confirm a member file over a second channel.
pub fn compute_fingerprint(member: &Member) -> Hash {
    Hash::digest_value("meridel/member-fingerprint/1", member)
}

impl AddressArguments {
    pub fn build_addresses(&self) -> Result<Addresses> {
        let Some(host) = &self.host else { return Ok(Addresses::default()) };
        let host = match host.trim_matches(['[', ']']) {
            "localhost" => "127.0.0.1".into(),
            host if host.parse::<std::net::Ipv6Addr>().is_ok() => format!("[{host}]"),
            host => {
                let is_host = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
                ensure!(is_host, "--host is {host:?}, expected a host name or IP address without a port");
                host.into()
            }
        };
        let [peer, stream, http] = [0, 1, 2].map(|offset| format!("{host}:{}", self.base_port + offset));
        let addresses = Addresses { peer, stream, http };
        addresses.validate()?;
        Ok(addresses)
    }
}

fn generate_keys(arguments: GenerateArguments, output: &Output) -> Result<()> {
    let GenerateArguments { bank, directory, addresses, aliases, signature_scheme, protection } = arguments;
    let addresses = addresses.build_addresses()?;
    // A trial with placeholder keys, so that invalid aliases leave no key file behind.
    let placeholders = MemberSecrets::from_seeds(bank, signature_scheme, |role| [role as u8; 32]);
    Member { aliases: aliases.clone(), ..placeholders.build_member(addresses.clone()) }
        .verify(signature_scheme)?;
    let (key_directory, member_path) = (directory.join(KEY_DIRECTORY_NAME), directory.join(MEMBER_FILE_NAME));
    ensure!(!member_path.exists(), "{} already exists and is not overwritten", member_path.display());
    let protections = protection.build_protections(&KEY_ROLES, signature_scheme)?;
    create_private_directory(&directory)?;
    let member = Member {
        aliases,
        ..generate_member_keys(&key_directory, bank, signature_scheme, addresses, &protections)?
    };
    write_member(&member_path, &member)?;
    output.print_result(&json!({ "bank": bank, "fingerprint": compute_fingerprint(&member) }), || {
        format!(
            "{}\nsecret keys: {} (move governance.key to an offline machine)\nsend to the other banks: {}",
            describe_member(&member),
            key_directory.display(),
            member_path.display()
        )
    })
}

fn rotate_key(arguments: RotateArguments, output: &Output) -> Result<()> {
    let RotateArguments { bank, role, genesis, key_output, public_output, protection } = arguments;
    for path in [&key_output, &public_output] {
        ensure!(!path.exists(), "{} already exists and is not overwritten", path.display());
    }
    let scheme = read_genesis(&genesis)?.signature_scheme;
    let protection = protection.build_protections(&[role], scheme)?.pop();
    let protection = protection.map_or(Protection::None, |(_, protection)| protection);
    let generate_key = || StoredKey::generate(&key_output, bank, role, scheme, &protection);
    // SoftHSM keeps a key in files of its creator, and the service that owns the PIN must read them.
    let (key_file, key) = match &protection {
        Protection::Hsm(HsmToken { pin_file: Some(path), .. }) if role != KeyRole::Governance => {
            crate::privileges::run_as_file_owner(path, generate_key)?
        }
        _ => generate_key(),
    }?;
    key_file.write()?;
    // No motion can name a key without its public file, and its key file would block the next attempt.
    (meridel_keystore::inherit_key_owner(&key_output, role).map_err(Into::into))
        .and_then(|()| {
            create_json(&public_output, &PublicKeyFile { version: PUBLIC_KEY_FILE_VERSION, bank, key })
        })
        .inspect_err(|_| _ = std::fs::remove_file(&key_output))?;
    let public_key = key_file.format_public_key();
    output.print_result(&json!({ "bank": bank, "role": role, "public_key": public_key }), || {
        format!(
            "new {} key of {bank}: {public_key}\nkey file: {}\nfor `meridel motion propose`: {}",
            get_role_name(role),
            key_output.display(),
            public_output.display()
        )
    })
}

fn encrypt_key(arguments: EncryptArguments, output: &Output) -> Result<()> {
    let EncryptArguments { key: key_path, output: output_path, old_passphrase_file, passphrase_file } =
        arguments;
    let key = StoredKey::read_with_role(&key_path, KeyRole::Governance)?;
    let key = key.unlock(old_passphrase_file.as_deref())?.into_key_file()?;
    let encrypted =
        StoredKey::from_key(&output_path, key, Some(&read_new_passphrase(passphrase_file.as_deref())?));
    encrypted.write()?;
    output
        .print_result(&json!({ "bank": encrypted.bank, "public_key": encrypted.format_public_key() }), || {
            format!("wrote {}; destroy {} and its copies", output_path.display(), key_path.display())
        })
}

/// The caller checks the proof of possession, as part of the motion.
pub fn read_public_key_file(path: &Path) -> Result<(BankId, NewKey)> {
    let file: PublicKeyFile = read_json(path, "public key")?;
    check_version(path, file.version, PUBLIC_KEY_FILE_VERSION)?;
    Ok((file.bank, file.key))
}

fn copy_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    let copy_path = directory.join(GENESIS_FILE_NAME);
    if !read_genesis(&copy_path).is_ok_and(|copy| copy == *genesis) {
        meridel_keystore::write_genesis(&copy_path, genesis)?;
    }
    Ok(())
}

fn describe_time_zone(zone: Option<&BusinessTimeZone>) -> String {
    zone.map_or("none, so days are those of UTC; set it before the first payment".into(), ToString::to_string)
}

fn create_client_config(
    path: &Path,
    bank: BankId,
    has_node: bool,
    zone: Option<&BusinessTimeZone>,
) -> Result<()> {
    let mut text = meridel_devnet::format_client_config(bank, Path::new(GENESIS_FILE_NAME), has_node)?;
    text.extend(zone.map(|zone| format!("business_time_zone = \"{zone}\"\n")));
    // An interrupted attempt may have written it, without a sync.
    if std::fs::read_to_string(path).is_ok_and(|earlier| earlier == text) {
        return Ok(meridel_keystore::replace_public_file(path, text.as_bytes())?);
    }
    Ok(meridel_keystore::create_public_file(path, text.as_bytes())?)
}

/// The key goes first, since the file can end with a table.
fn add_operator_token(config_path: &Path) -> Result<()> {
    let text = std::fs::read_to_string(config_path)?;
    let text = format!(
        "operator_token = \"{KEY_DIRECTORY_NAME}/{OPERATOR_TOKEN_FILE_NAME}\"\n{}",
        text.trim_start_matches('\u{feff}')
    );
    Ok(meridel_keystore::replace_public_file(config_path, text.as_bytes())?)
}

/// Writes the client.toml of a bank without a node.
fn initialize_client(
    directory: &Path,
    genesis: &Genesis,
    bank: BankId,
    zone: Option<BusinessTimeZone>,
    output: &Output,
) -> Result<()> {
    let config_path = directory.join("client.toml");
    ensure!(
        !config_path.exists(),
        "{} already exists and is not overwritten; to add a node, pass --host",
        config_path.display()
    );
    copy_genesis(directory, genesis)?;
    create_client_config(&config_path, bank, false, zone.as_ref())?;
    let result = json!({ "bank": bank, "chain_id": genesis.compute_chain_id(), "in_genesis": false });
    output.print_result(&result, || {
        format!(
            "initialised {bank} without a node: a motion must register it\nbusiness_time_zone in {}: {}",
            config_path.display(),
            describe_time_zone(zone.as_ref())
        )
    })
}

pub fn initialize_node(arguments: InitArguments, output: &Output) -> Result<()> {
    let InitArguments { directory, genesis: genesis_path, fingerprint, business_time_zone, host, base_port } =
        arguments;
    let member_path = directory.join(MEMBER_FILE_NAME);
    let (genesis, mut member) = (read_genesis(&genesis_path)?, read_member(&member_path)?);
    let (adds_node, had_node) = (host.is_some(), member.has_node());
    if adds_node {
        let addresses = AddressArguments { host, no_node: false, base_port }.build_addresses()?;
        ensure!(
            !had_node || member.addresses == addresses,
            "{} already has a node at {}, but --host and --base-port name {}",
            member_path.display(),
            member.addresses.peer,
            addresses.peer
        );
        member.addresses = addresses;
    }
    let (chain_id, bank) = (genesis.compute_chain_id(), member.bank);
    ensure!(
        chain_id == fingerprint,
        "{} has fingerprint {chain_id}, expected {fingerprint}",
        genesis_path.display()
    );
    let record = genesis.members.iter().find(|record| record.bank == bank);
    ensure!(
        record.is_none_or(|record| *record == member),
        "genesis has another record of {bank} than {MEMBER_FILE_NAME}"
    );
    member.verify(genesis.signature_scheme)?;
    let key_directory = directory.join(KEY_DIRECTORY_NAME);
    let transport_key = read_node_keys(&key_directory, bank)?.transport_key;
    // A registered member may have rotated the key since. Its client pins the new node to the key in `member`.
    if adds_node && !had_node {
        member.transport_key = ProvenKey::new(bank, KeyRole::Transport, &transport_key);
    }
    ensure!(
        transport_key.get_public_key() == member.transport_key.key,
        "the transport key is not the one in {MEMBER_FILE_NAME}"
    );
    let new_zone = (business_time_zone.clone())
        .or_else(|| BusinessTimeZone::find_host_zone().filter(BusinessTimeZone::has_iana_name));
    if !member.has_node() {
        return initialize_client(&directory, &genesis, bank, new_zone, output);
    }
    let config_path = directory.join("node.toml");
    if config_path.exists() {
        // An earlier release left no record, and the operator may delete the configuration next.
        if let Ok(Ok(earlier_genesis)) =
            NodeConfig::read(&config_path).map(|config| read_genesis(&config.genesis))
        {
            FoundingRecord::new(&key_directory, bank, earlier_genesis.compute_chain_id()).write_all()?;
            print_note("note: the record of this node's chain is complete");
        }
        bail!(
            "{} exists: a node is initialised once. After a lost disk, start it with an empty data directory",
            config_path.display()
        );
    }
    let founding_record = FoundingRecord::new(&key_directory, bank, chain_id);
    founding_record.require_absent()?;
    let client_config_path = directory.join("client.toml");
    let kept_config = (adds_node && client_config_path.exists())
        .then(|| ClientConfig::read(&client_config_path))
        .transpose()?;
    let configured_zone = kept_config.as_ref().map_or(new_zone, |config| config.business_time_zone.clone());
    let zone = configured_zone.clone().unwrap_or_default();
    ensure!(
        business_time_zone.as_ref().is_none_or(|requested| requested.to_string() == zone.to_string()),
        "{} keeps business_time_zone {zone}, so omit --business-time-zone",
        client_config_path.display()
    );
    copy_genesis(&directory, &genesis)?;
    if adds_node {
        replace_member(&member_path, &member)?;
    }
    if kept_config.is_none() {
        create_client_config(&client_config_path, bank, true, configured_zone.as_ref())?;
    }
    let create_node_files = || {
        meridel_devnet::create_operator_token(&directory)?;
        if kept_config.as_ref().is_some_and(|config| config.operator_token.is_none())
            && let Err(error) = add_operator_token(&client_config_path)
        {
            print_note(&format!(
                "warning: {error:#}; add operator_token = \"{KEY_DIRECTORY_NAME}/{OPERATOR_TOKEN_FILE_NAME}\" at the top of that file"
            ));
        }
        if record.is_none() {
            ClientConfig::read(&client_config_path)?.load_verifier()?.add_own_member(member.clone());
        }
        let (template, genesis_path) =
            (NodeConfig::new(bank, GENESIS_FILE_NAME), Path::new(GENESIS_FILE_NAME));
        meridel_devnet::initialize_bank_directory(&directory, &member, genesis_path, chain_id, &template)
    };
    create_node_files().with_context(|| format!("cannot initialise {}", directory.display()))?;
    // The record follows the files, so that a failure to write them does not use up the chain id.
    founding_record.write_all().context(
        "the node is initialised, but its record is not; repeat this command until it reports the record as complete",
    )?;
    output.print_result(
        &json!({ "bank": bank, "chain_id": chain_id, "in_genesis": record.is_some() }),
        || {
            let role = if record.is_some() {
                "a voter of genesis"
            } else {
                "not in genesis: a motion must register or admit it"
            };
            format!(
                "initialised {bank}, {role}\nbusiness_time_zone in client.toml: {}\n\
                 back up {} now: it records this chain\nstart the node with `meridel node --config {}`",
                describe_time_zone(configured_zone.as_ref()),
                key_directory.display(),
                config_path.display()
            )
        },
    )
}
