//! Secret key files, and the key directory that holds them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use meridel_types::{BankId, KeyRole, MemberSecrets, SecretKey, SignatureScheme, VotingSecretKey, parse_hex};
use serde::{Deserialize, Serialize};

use crate::{
    KeystoreError, create_private_directory, create_private_file,
    files::{format_json, parse_versioned_json},
    read_private_file,
};

const KEY_FILE_VERSION: u8 = 1;

pub const KEY_ROLES: [KeyRole; 5] =
    [KeyRole::Voting, KeyRole::Transport, KeyRole::Payment, KeyRole::Governance, KeyRole::Access];

pub fn get_role_name(role: KeyRole) -> &'static str {
    match role {
        KeyRole::Voting => "voting",
        KeyRole::Transport => "transport",
        KeyRole::Payment => "payment",
        KeyRole::Governance => "governance",
        KeyRole::Access => "access",
    }
}

/// Returns `<key_directory>/<role>.key`.
pub fn get_key_path(key_directory: &Path, role: KeyRole) -> PathBuf {
    key_directory.join(format!("{}.key", get_role_name(role)))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyDocument {
    version: u8,
    bank: BankId,
    role: KeyRole,
    scheme: SignatureScheme,
    /// Derived from `seed`. It lets an operator identify the key, and reveals a damaged seed.
    public_key: String,
    seed: String,
}

/// One secret key with its owner and purpose.
#[derive(Clone)]
pub struct KeyFile {
    pub bank: BankId,
    pub role: KeyRole,
    /// Ed25519 for every role except `Voting`.
    pub scheme: SignatureScheme,
    seed: [u8; 32],
}

impl KeyFile {
    /// Generates a random key. `voting_scheme` applies only to the role `Voting`.
    pub fn generate(bank: BankId, role: KeyRole, voting_scheme: SignatureScheme) -> Self {
        Self::from_seed(bank, role, voting_scheme, rand::random())
    }

    pub fn from_seed(bank: BankId, role: KeyRole, voting_scheme: SignatureScheme, seed: [u8; 32]) -> Self {
        let scheme = if role == KeyRole::Voting { voting_scheme } else { SignatureScheme::Ed25519 };
        Self { bank, role, scheme, seed }
    }

    /// Reads a key of any role.
    pub fn read(path: &Path) -> Result<Self, KeystoreError> {
        let document: KeyDocument = parse_versioned_json(path, &read_private_file(path)?, KEY_FILE_VERSION)?;
        let seed = parse_hex(&document.seed)
            .map_err(|error| KeystoreError::from_reason(path, format!("seed: {error}")))?;
        let key = Self::from_seed(document.bank, document.role, document.scheme, seed);
        if key.format_public_key() != document.public_key {
            return Err(KeystoreError::from_reason(path, "public_key does not match seed"));
        }
        Ok(key)
    }

    /// Reads a key, and refuses one of another role.
    pub fn read_with_role(path: &Path, expected_role: KeyRole) -> Result<Self, KeystoreError> {
        let key = Self::read(path)?;
        if key.role != expected_role {
            let (role, expected_role) = (get_role_name(key.role), get_role_name(expected_role));
            let reason = format!("the key's role is {role}, expected {expected_role}");
            return Err(KeystoreError::from_reason(path, reason));
        }
        Ok(key)
    }

    /// Reads a key, and refuses one of another role or bank.
    pub fn read_with_owner(path: &Path, bank: BankId, role: KeyRole) -> Result<Self, KeystoreError> {
        let key = Self::read_with_role(path, role)?;
        if key.bank != bank {
            let reason = format!("the key belongs to {}, expected {bank}", key.bank);
            return Err(KeystoreError::from_reason(path, reason));
        }
        Ok(key)
    }

    /// Creates the file. Fails if `path` exists.
    pub fn write(&self, path: &Path) -> Result<(), KeystoreError> {
        let document = KeyDocument {
            version: KEY_FILE_VERSION,
            bank: self.bank,
            role: self.role,
            scheme: self.scheme,
            public_key: self.format_public_key(),
            seed: hex::encode(self.seed),
        };
        create_private_file(path, &format_json(&document))
    }

    pub fn to_secret_key(&self) -> SecretKey {
        SecretKey::from_seed(self.seed)
    }

    pub fn to_voting_key(&self) -> VotingSecretKey {
        VotingSecretKey::from_seed(self.scheme, self.seed)
    }

    /// Returns the public key in hexadecimal.
    pub fn format_public_key(&self) -> String {
        hex::encode(self.to_voting_key().get_public_key().as_bytes())
    }
}

impl std::fmt::Debug for KeyFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} key {} of {}", get_role_name(self.role), self.format_public_key(), self.bank)
    }
}

/// Creates `key_directory` and one new key for each role. Writes nothing if any of the five exists.
pub fn generate_member_keys(
    key_directory: &Path,
    bank: BankId,
    scheme: SignatureScheme,
) -> Result<MemberSecrets, KeystoreError> {
    create_private_directory(key_directory)?;
    let mut paths = KEY_ROLES.into_iter().map(|role| get_key_path(key_directory, role));
    if let Some(path) = paths.find(|path| path.symlink_metadata().is_ok()) {
        return Err(KeystoreError::AlreadyExists { path });
    }
    for role in KEY_ROLES {
        KeyFile::generate(bank, role, scheme).write(&get_key_path(key_directory, role))?;
    }
    read_member_secrets(key_directory)
}

/// Reads the five keys that [`generate_member_keys`] wrote.
pub fn read_member_secrets(key_directory: &Path) -> Result<MemberSecrets, KeystoreError> {
    let voting_key = KeyFile::read_with_role(&get_key_path(key_directory, KeyRole::Voting), KeyRole::Voting)?;
    let bank = voting_key.bank;
    let read_key = |role| {
        KeyFile::read_with_owner(&get_key_path(key_directory, role), bank, role)
            .map(|key| key.to_secret_key())
    };
    Ok(MemberSecrets {
        bank,
        voting_key: voting_key.to_voting_key(),
        transport_key: read_key(KeyRole::Transport)?,
        payment_key: read_key(KeyRole::Payment)?,
        governance_key: read_key(KeyRole::Governance)?,
        access_key: read_key(KeyRole::Access)?,
    })
}

/// The only keys that a node holds.
#[derive(Clone, Debug)]
pub struct NodeKeys {
    /// In file name order. Empty for a node that only observes.
    pub voting_keys: Vec<VotingSecretKey>,
    pub transport_key: SecretKey,
}

/// Reads `transport.key` and every `voting*.key`, so that a replacement voting key can be installed
/// before its motion. It opens no other file.
pub fn read_node_keys(key_directory: &Path, bank: BankId) -> Result<NodeKeys, KeystoreError> {
    let transport_path = get_key_path(key_directory, KeyRole::Transport);
    let transport_key = KeyFile::read_with_owner(&transport_path, bank, KeyRole::Transport)?.to_secret_key();
    let voting_keys = list_voting_key_paths(key_directory)?
        .iter()
        .map(|path| Ok(KeyFile::read_with_owner(path, bank, KeyRole::Voting)?.to_voting_key()))
        .collect::<Result<_, KeystoreError>>()?;
    Ok(NodeKeys { voting_keys, transport_key })
}

/// Returns the sorted paths that match `<key_directory>/voting*.key`.
pub fn list_voting_key_paths(key_directory: &Path) -> Result<Vec<PathBuf>, KeystoreError> {
    let convert_error = |cause| KeystoreError::from_io(key_directory, cause);
    let mut paths = Vec::new();
    for entry in fs::read_dir(key_directory).map_err(convert_error)? {
        let entry = entry.map_err(convert_error)?;
        let name = entry.file_name();
        if name.to_str().is_some_and(|name| name.starts_with("voting") && name.ends_with(".key")) {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}
