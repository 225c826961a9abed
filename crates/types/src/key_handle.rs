//! Keys that sign either in this process or in a device, such as an HSM, where signing can fail.

use std::{fmt::Debug, sync::Arc};

use crate::{Error, Hash, PublicKey, SecretKey, Signature, VoteSignature, VotingKey, VotingSecretKey};

/// An Ed25519 key whose secret is outside this process.
pub trait ExternalKey: Debug + Send + Sync {
    fn get_public_key(&self) -> PublicKey;

    /// Returns false while [`Self::try_sign`] is expected to fail. It does not block.
    fn is_available(&self) -> bool;

    /// Returns a verified signature or an error, within the key's timeout.
    fn try_sign(&self, digest: &Hash) -> Result<Signature, Error>;
}

/// A [`SecretKey`] or a [`VotingSecretKey`], or an external key in its role.
#[derive(Clone, Debug)]
pub enum KeyHandle<Key = SecretKey> {
    Memory(Key),
    External(Arc<dyn ExternalKey>),
}

pub type VotingKeyHandle = KeyHandle<VotingSecretKey>;

impl<Key> From<Key> for KeyHandle<Key> {
    fn from(key: Key) -> Self {
        Self::Memory(key)
    }
}

impl<Key> KeyHandle<Key> {
    pub fn is_available(&self) -> bool {
        match self {
            Self::Memory(_) => true,
            Self::External(key) => key.is_available(),
        }
    }
}

impl KeyHandle {
    pub fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Memory(key) => key.get_public_key(),
            Self::External(key) => key.get_public_key(),
        }
    }

    pub fn try_sign(&self, digest: &Hash) -> Result<Signature, Error> {
        match self {
            Self::Memory(key) => Ok(key.sign(digest)),
            Self::External(key) => key.try_sign(digest),
        }
    }
}

impl VotingKeyHandle {
    pub fn get_public_key(&self) -> VotingKey {
        match self {
            Self::Memory(key) => key.get_public_key(),
            Self::External(key) => VotingKey::Ed25519(key.get_public_key()),
        }
    }

    pub fn try_sign(&self, digest: &Hash) -> Result<VoteSignature, Error> {
        match self {
            Self::Memory(key) => Ok(key.sign(digest)),
            Self::External(key) => key.try_sign(digest).map(VoteSignature::Ed25519),
        }
    }
}
