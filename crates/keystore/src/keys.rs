//! Secret key files, and the key directory that holds them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use meridel_types::{
    Addresses, BankId, KeyRole, Member, MemberSecrets, SecretKey, SignatureScheme, VotingSecretKey,
};

use crate::{KeyStorage, KeystoreError, NewKey, Protection, StoredKey, create_private_directory};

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

/// One secret key with its owner and purpose.
#[derive(Clone)]
pub struct KeyFile {
    pub bank: BankId,
    pub role: KeyRole,
    /// Ed25519 for every role except `Voting`.
    pub scheme: SignatureScheme,
    pub(crate) seed: [u8; 32],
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

    /// Reads a plain key of any role. [`StoredKey`] also reads protected ones.
    pub fn read(path: &Path) -> Result<Self, KeystoreError> {
        StoredKey::read(path)?.into_key_file()
    }

    /// Reads a plain key, and refuses one of another role.
    pub fn read_with_role(path: &Path, expected_role: KeyRole) -> Result<Self, KeystoreError> {
        StoredKey::read_with_role(path, expected_role)?.into_key_file()
    }

    /// Reads a plain key, and refuses one of another role or bank.
    pub fn read_with_owner(path: &Path, bank: BankId, role: KeyRole) -> Result<Self, KeystoreError> {
        StoredKey::read_with_owner(path, bank, role)?.into_key_file()
    }

    /// Creates the file. Fails if `path` exists.
    pub fn write(&self, path: &Path) -> Result<(), KeystoreError> {
        StoredKey::from_key(path, self.clone(), None).write()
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

/// Creates `key_directory` and one new key for each role, and returns the member without aliases. A role
/// that `protections` lacks gets a plain seed. Writes no file if any of the five exists or cannot be generated.
pub fn generate_member_keys(
    key_directory: &Path,
    bank: BankId,
    scheme: SignatureScheme,
    addresses: Addresses,
    protections: &[(KeyRole, Protection)],
) -> Result<Member, KeystoreError> {
    let mut paths = KEY_ROLES.into_iter().map(|role| get_key_path(key_directory, role));
    if let Some(path) = paths.find(|path| path.symlink_metadata().is_ok()) {
        return Err(KeystoreError::AlreadyExists { path });
    }
    let (mut stored_keys, mut new_keys) = (Vec::new(), Vec::new());
    for role in KEY_ROLES {
        let protection = protections.iter().find(|(protected_role, _)| *protected_role == role);
        let protection = protection.map_or(&Protection::None, |(_, protection)| protection);
        let (stored_key, new_key) =
            StoredKey::generate(&get_key_path(key_directory, role), bank, role, scheme, protection)?;
        stored_keys.push(stored_key);
        new_keys.push(new_key);
    }
    create_private_directory(key_directory)?;
    stored_keys.iter().try_for_each(StoredKey::write)?;
    let Ok(
        [
            NewKey::Voting(voting_key),
            NewKey::Other { key: transport_key, .. },
            NewKey::Other { key: payment_key, .. },
            NewKey::Other { key: governance_key, .. },
            NewKey::Other { key: access_key, .. },
        ],
    ) = <[NewKey; 5]>::try_from(new_keys)
    else {
        unreachable!("the keys are in the order of KEY_ROLES")
    };
    Ok(Member {
        bank,
        voting_key,
        transport_key,
        payment_key,
        governance_key,
        access_key,
        addresses,
        aliases: Vec::new(),
    })
}

/// Reads the five keys of a directory in which all are plain.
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
    /// The plain ones, in file name order. A node that only observes has no voting key.
    pub voting_keys: Vec<VotingSecretKey>,
    pub hsm_voting_keys: Vec<StoredKey>,
    pub transport_key: SecretKey,
}

/// Reads `transport.key` and every `voting*.key`, so that a replacement voting key can be installed
/// before its motion. It opens no other file.
pub fn read_node_keys(key_directory: &Path, bank: BankId) -> Result<NodeKeys, KeystoreError> {
    let transport_path = get_key_path(key_directory, KeyRole::Transport);
    let transport_key = KeyFile::read_with_owner(&transport_path, bank, KeyRole::Transport)?.to_secret_key();
    let mut keys = NodeKeys { voting_keys: Vec::new(), hsm_voting_keys: Vec::new(), transport_key };
    for path in list_voting_key_paths(key_directory)? {
        let key = StoredKey::read_with_owner(&path, bank, KeyRole::Voting)?;
        match key.storage {
            KeyStorage::Hsm(..) => keys.hsm_voting_keys.push(key),
            _ => keys.voting_keys.push(key.into_key_file()?.to_voting_key()),
        }
    }
    Ok(keys)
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
