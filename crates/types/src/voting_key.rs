//! Voting keys and their signatures, in the signature scheme that genesis names.

use crate::{
    Error, Hash, PreparedKey, PublicKey, SecretKey, Signature, SignatureCheck, find_invalid_signatures,
};

define_formats! {
    #[derive(Copy)]
    pub enum SignatureScheme {
        Ed25519,
    }

    #[derive(Copy, std::hash::Hash, PartialOrd, Ord)]
    pub enum VotingKey {
        Ed25519(PublicKey),
    }

    #[derive(Copy, std::hash::Hash)]
    pub enum VoteSignature {
        Ed25519(Signature),
    }

    /// The signatures of several voters on one digest, in ascending voter order.
    pub enum AggregateSignature {
        Ed25519(Vec<Signature>),
    }
}

#[derive(Clone, Debug)]
pub enum VotingSecretKey {
    Ed25519(SecretKey),
}

impl VotingSecretKey {
    pub fn from_seed(scheme: SignatureScheme, seed: [u8; 32]) -> Self {
        match scheme {
            SignatureScheme::Ed25519 => Self::Ed25519(SecretKey::from_seed(seed)),
        }
    }

    pub fn get_public_key(&self) -> VotingKey {
        match self {
            Self::Ed25519(key) => VotingKey::Ed25519(key.get_public_key()),
        }
    }

    pub fn sign(&self, digest: &Hash) -> VoteSignature {
        match self {
            Self::Ed25519(key) => VoteSignature::Ed25519(key.sign(digest)),
        }
    }
}

impl VotingKey {
    pub fn get_scheme(&self) -> SignatureScheme {
        match self {
            Self::Ed25519(_) => SignatureScheme::Ed25519,
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Ed25519(key) => &key.0,
        }
    }

    pub fn check_strength(&self) -> Result<(), Error> {
        match self {
            Self::Ed25519(key) => key.check_strength(),
        }
    }

    pub fn prepare(&self) -> Result<PreparedVotingKey, Error> {
        match self {
            Self::Ed25519(key) => PreparedKey::new(key).map(PreparedVotingKey::Ed25519),
        }
    }
}

#[derive(Clone, Debug)]
pub enum PreparedVotingKey {
    Ed25519(PreparedKey),
}

impl PreparedVotingKey {
    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &VoteSignature) -> bool {
        let (Self::Ed25519(key), VoteSignature::Ed25519(signature)) = (self, signature);
        key.verify(digest, signature)
    }
}

impl AggregateSignature {
    /// Combines one signature for each key, or returns the indexes of the invalid ones.
    pub(crate) fn aggregate(
        keys: &[&PreparedVotingKey],
        digest: &Hash,
        signatures: &[VoteSignature],
    ) -> Result<Self, Vec<usize>> {
        let signatures: Vec<Signature> =
            signatures.iter().map(|VoteSignature::Ed25519(signature)| *signature).collect();
        let invalid_indexes = find_invalid_votes(keys, digest, &signatures);
        if invalid_indexes.is_empty() { Ok(Self::Ed25519(signatures)) } else { Err(invalid_indexes) }
    }

    pub(crate) fn verify(&self, keys: &[&PreparedVotingKey], digest: &Hash) -> bool {
        let Self::Ed25519(signatures) = self;
        signatures.len() == keys.len() && find_invalid_votes(keys, digest, signatures).is_empty()
    }
}

fn find_invalid_votes(keys: &[&PreparedVotingKey], digest: &Hash, signatures: &[Signature]) -> Vec<usize> {
    let checks: Vec<_> = std::iter::zip(keys, signatures)
        .map(|(PreparedVotingKey::Ed25519(key), signature)| SignatureCheck {
            key,
            digest: *digest,
            signature,
        })
        .collect();
    find_invalid_signatures(&checks)
}
