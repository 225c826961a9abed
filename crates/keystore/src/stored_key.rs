//! The key file format: a seed, a seed under a passphrase, or the location of a key in an HSM.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meridel_types::{
    BankId, KeyHandle, KeyRole, ProvenKey, ProvenVotingKey, PublicKey, SignatureScheme, VoteSignature,
    VotingKey, parse_hex,
};
use serde::{Deserialize, Serialize};

use crate::{
    CLIENT_HSM_TIMEOUT, EncryptedSeed, HsmKey, HsmKeyLocation, HsmToken, KeyFile, KeystoreError,
    NewPassphrase, Secret, create_private_file,
    files::{format_json, parse_versioned_json},
    get_role_name, read_private_file,
};

/// A plain seed keeps version 1, which every release reads.
const PLAIN_VERSION: u8 = 1;
const PROTECTED_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyDocument {
    version: u8,
    bank: BankId,
    role: KeyRole,
    scheme: SignatureScheme,
    /// The public key lets an operator identify the key, and reveals a damaged seed.
    public_key: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seed: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    encrypted_seed: Option<EncryptedSeed>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    hsm: Option<HsmKeyLocation>,
}

#[derive(Clone, Debug)]
pub enum KeyStorage {
    Plain(KeyFile),
    Encrypted(PublicKey, EncryptedSeed),
    Hsm(PublicKey, HsmKeyLocation),
}

/// The contents of a key file of any kind. Reading one needs no passphrase and no HSM.
#[derive(Clone, Debug)]
pub struct StoredKey {
    pub bank: BankId,
    pub role: KeyRole,
    pub storage: KeyStorage,
    path: PathBuf,
}

/// Where a new key is to live.
pub enum Protection {
    None,
    Passphrase(NewPassphrase),
    Hsm(HsmToken),
}

/// A public key with its proof of possession.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum NewKey {
    Voting(ProvenVotingKey),
    Other { role: KeyRole, key: ProvenKey },
}

impl Protection {
    /// Refuses the combinations that the key's users cannot open.
    pub fn check_support(&self, role: KeyRole, voting_scheme: SignatureScheme) -> Result<(), KeystoreError> {
        let reason = match (self, role) {
            (Self::None, _) | (_, KeyRole::Governance) => return Ok(()),
            (Self::Passphrase(_), _) => "only a governance key can have a passphrase",
            (Self::Hsm(_), KeyRole::Transport | KeyRole::Access) => {
                "only voting, payment and governance keys can be in an HSM"
            }
            (Self::Hsm(_), KeyRole::Voting) if voting_scheme != SignatureScheme::Ed25519 => {
                "a bls12381 key cannot be in an HSM, because PKCS#11 has no mechanism for BLS"
            }
            (Self::Hsm(HsmToken { pin_file: None, .. }), _) => {
                "a service uses it, so its token needs a PIN file"
            }
            (Self::Hsm(_), _) => return Ok(()),
        };
        Err(KeystoreError::Unsupported { role: get_role_name(role), reason })
    }
}

impl StoredKey {
    /// Generates a key for the file `path`, which only [`Self::write`] creates.
    pub fn generate(
        path: &Path,
        bank: BankId,
        role: KeyRole,
        voting_scheme: SignatureScheme,
        protection: &Protection,
    ) -> Result<(Self, NewKey), KeystoreError> {
        protection.check_support(role, voting_scheme)?;
        let (storage, new_key) = if let Protection::Hsm(token) = protection {
            let (location, key) = token.generate_key(&format!("meridel-{bank}-{}", get_role_name(role)))?;
            let handle =
                KeyHandle::External(Arc::new(HsmKey::new(location.clone(), key, CLIENT_HSM_TIMEOUT)));
            let ProvenKey { key, possession_proof } = ProvenKey::try_new(bank, role, &handle)?;
            let new_key = match role {
                KeyRole::Voting => NewKey::Voting(ProvenVotingKey {
                    key: VotingKey::Ed25519(key),
                    possession_proof: VoteSignature::Ed25519(possession_proof),
                }),
                role => NewKey::Other { role, key: ProvenKey { key, possession_proof } },
            };
            (KeyStorage::Hsm(key, location), new_key)
        } else {
            let key = KeyFile::generate(bank, role, voting_scheme);
            let new_key = match role {
                KeyRole::Voting => NewKey::Voting(ProvenVotingKey::new(bank, &key.to_voting_key())),
                role => NewKey::Other { role, key: ProvenKey::new(bank, role, &key.to_secret_key()) },
            };
            let passphrase =
                if let Protection::Passphrase(passphrase) = protection { Some(passphrase) } else { None };
            (Self::from_key(path, key, passphrase).storage, new_key)
        };
        Ok((Self { bank, role, storage, path: path.into() }, new_key))
    }

    /// Prepares the file `path`. Only a governance key is read again if it has a `passphrase`.
    pub fn from_key(path: &Path, key: KeyFile, passphrase: Option<&NewPassphrase>) -> Self {
        let (bank, role) = (key.bank, key.role);
        let storage = match passphrase {
            Some(passphrase) => KeyStorage::Encrypted(
                key.to_secret_key().get_public_key(),
                EncryptedSeed::encrypt(&key.seed, passphrase),
            ),
            None => KeyStorage::Plain(key),
        };
        Self { bank, role, storage, path: path.into() }
    }

    /// Reads a key of any role.
    pub fn read(path: &Path) -> Result<Self, KeystoreError> {
        let text = zeroize::Zeroizing::new(read_private_file(path)?);
        let KeyDocument { bank, role, scheme, public_key, seed, encrypted_seed, hsm, .. } =
            parse_versioned_json(path, &text, PROTECTED_VERSION)?;
        let parse_field = |name, text: &str| {
            parse_hex(text).map_err(|error| KeystoreError::from_reason(path, format!("{name}: {error}")))
        };
        let parse_public_key = || parse_field("public_key", &public_key).map(PublicKey);
        let storage = match (seed, encrypted_seed, hsm) {
            (Some(seed), None, None) => {
                let key = KeyFile::from_seed(bank, role, scheme, parse_field("seed", &seed)?);
                if key.format_public_key() != public_key {
                    return Err(KeystoreError::from_reason(path, "public_key does not match seed"));
                }
                KeyStorage::Plain(key)
            }
            (None, Some(seed), None) => KeyStorage::Encrypted(parse_public_key()?, seed),
            (None, None, Some(mut location)) => {
                // The file names a library, which would run as root.
                crate::refuse_other_owner(path)?;
                Protection::Hsm(location.token.clone())
                    .check_support(role, scheme)
                    .map_err(|error| KeystoreError::from_reason(path, error))?;
                let HsmToken { module, pin_file, .. } = &mut location.token;
                for relative in pin_file.iter_mut().chain([module]) {
                    *relative = path.parent().unwrap_or(Path::new("")).join(&*relative);
                }
                KeyStorage::Hsm(parse_public_key()?, location)
            }
            _ => {
                return Err(KeystoreError::from_reason(path, "expected one of seed, encrypted_seed and hsm"));
            }
        };
        Ok(Self { bank, role, storage, path: path.into() })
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

    /// Creates the file. Fails if it exists.
    pub fn write(&self) -> Result<(), KeystoreError> {
        let mut document = KeyDocument {
            version: PROTECTED_VERSION,
            bank: self.bank,
            role: self.role,
            scheme: SignatureScheme::Ed25519,
            public_key: self.format_public_key(),
            seed: None,
            encrypted_seed: None,
            hsm: None,
        };
        match &self.storage {
            KeyStorage::Plain(key) => {
                (document.version, document.scheme) = (PLAIN_VERSION, key.scheme);
                document.seed = Some(hex::encode(key.seed));
            }
            KeyStorage::Encrypted(_, seed) => document.encrypted_seed = Some(seed.clone()),
            KeyStorage::Hsm(_, location) => document.hsm = Some(location.clone()),
        }
        create_private_file(&self.path, &format_json(&document))
    }

    /// Returns the public key in hexadecimal.
    pub fn format_public_key(&self) -> String {
        match &self.storage {
            KeyStorage::Plain(key) => key.format_public_key(),
            KeyStorage::Encrypted(key, _) | KeyStorage::Hsm(key, _) => key.to_string(),
        }
    }

    /// Returns `None` unless the key is in an HSM.
    pub fn to_hsm_key(&self, timeout: Duration) -> Option<HsmKey> {
        let KeyStorage::Hsm(public_key, location) = &self.storage else { return None };
        Some(HsmKey::new(location.clone(), *public_key, timeout))
    }

    /// Decrypts the seed, or asks for a PIN that has no file. Without `passphrase_file`, it asks for
    /// the passphrase on the terminal.
    pub fn unlock(mut self, passphrase_file: Option<&Path>) -> Result<Self, KeystoreError> {
        match &mut self.storage {
            KeyStorage::Plain(_) => {}
            KeyStorage::Hsm(_, location) => location.token.prompt_for_pin()?,
            KeyStorage::Encrypted(public_key, seed) => {
                let prompt = || Secret::prompt(&format!("the passphrase of {}", self.path.display()));
                let key = seed
                    .decrypt(&passphrase_file.map_or_else(prompt, Secret::read)?)
                    .map(|seed| KeyFile::from_seed(self.bank, self.role, SignatureScheme::Ed25519, seed))
                    .filter(|key| key.to_secret_key().get_public_key() == *public_key)
                    .ok_or_else(|| KeystoreError::WrongPassphrase { path: self.path.clone() })?;
                self.storage = KeyStorage::Plain(key);
            }
        }
        Ok(self)
    }

    /// Fails unless the seed is at hand.
    pub fn into_key_file(self) -> Result<KeyFile, KeystoreError> {
        let reason = match self.storage {
            KeyStorage::Plain(key) => return Ok(key),
            KeyStorage::Encrypted(..) => "the key has a passphrase, expected a plain seed",
            KeyStorage::Hsm(..) => "the key is in an HSM, expected a seed",
        };
        Err(KeystoreError::from_reason(&self.path, reason))
    }

    /// Returns the signing key of any role except voting.
    pub fn into_handle(self) -> Result<KeyHandle, KeystoreError> {
        match self.to_hsm_key(CLIENT_HSM_TIMEOUT) {
            Some(key) => Ok(KeyHandle::External(Arc::new(key))),
            None => Ok(self.into_key_file()?.to_secret_key().into()),
        }
    }
}
