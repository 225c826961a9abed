//! Voting keys and their signatures, in the signature scheme that genesis names.

use std::sync::Arc;

use crate::{
    Error, ErrorCode, Hash, PreparedKey, PublicKey, SecretKey, Signature,
    primitives::bls::{self, KeyPoint, SignaturePoint},
};

/// The most voters for which Ed25519 is the default. See journal/signature-schemes.md.
const MAX_DEFAULT_ED25519_VOTER_COUNT: usize = 100;

define_bytes!(
    /// A BLS12-381 public key: a compressed point of G2.
    BlsPublicKey,
    96
);
define_bytes!(
    /// A BLS12-381 signature, or a sum of several: an uncompressed point of G1.
    BlsSignature,
    96
);

define_formats! {
    #[derive(Copy)]
    pub enum SignatureScheme {
        Ed25519,
        Bls12381,
    }

    #[derive(Copy, std::hash::Hash, PartialOrd, Ord)]
    pub enum VotingKey {
        Ed25519(PublicKey),
        Bls12381(BlsPublicKey),
    }

    #[derive(Copy, std::hash::Hash)]
    pub enum VoteSignature {
        Ed25519(Signature),
        Bls12381(BlsSignature),
    }

    /// The signatures of several voters on one digest.
    pub enum AggregateSignature {
        /// In ascending voter order.
        Ed25519(Vec<Signature>),
        Bls12381(BlsSignature),
    }
}

/// Returns the signature scheme to use for `voter_count` voters, unless the consortium chooses one.
pub fn select_default_scheme(voter_count: usize) -> SignatureScheme {
    if voter_count <= MAX_DEFAULT_ED25519_VOTER_COUNT {
        SignatureScheme::Ed25519
    } else {
        SignatureScheme::Bls12381
    }
}

impl std::fmt::Display for SignatureScheme {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Ed25519 => "ed25519",
            Self::Bls12381 => "bls12381",
        })
    }
}

impl std::str::FromStr for SignatureScheme {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let scheme = [Self::Ed25519, Self::Bls12381].into_iter().find(|scheme| scheme.to_string() == text);
        scheme.ok_or_else(|| ErrorCode::Malformed.with("a signature scheme must be ed25519 or bls12381"))
    }
}

/// A BLS12-381 secret key.
#[derive(Clone)]
pub struct BlsSecretKey {
    seed: [u8; 32],
    signer: bls::Signer,
    public_key: BlsPublicKey,
}

impl std::fmt::Debug for BlsSecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "BlsSecretKey for {}", self.public_key)
    }
}

#[derive(Clone, Debug)]
pub enum VotingSecretKey {
    Ed25519(SecretKey),
    Bls12381(BlsSecretKey),
}

impl VotingSecretKey {
    pub fn from_seed(scheme: SignatureScheme, seed: [u8; 32]) -> Self {
        match scheme {
            SignatureScheme::Ed25519 => Self::Ed25519(SecretKey::from_seed(seed)),
            SignatureScheme::Bls12381 => {
                let signer = bls::Signer::from_seed(seed);
                Self::Bls12381(BlsSecretKey {
                    seed,
                    public_key: BlsPublicKey(signer.get_public_key()),
                    signer,
                })
            }
        }
    }

    pub fn get_seed(&self) -> [u8; 32] {
        match self {
            Self::Ed25519(key) => key.get_seed(),
            Self::Bls12381(key) => key.seed,
        }
    }

    pub fn get_public_key(&self) -> VotingKey {
        match self {
            Self::Ed25519(key) => VotingKey::Ed25519(key.get_public_key()),
            Self::Bls12381(key) => VotingKey::Bls12381(key.public_key),
        }
    }

    pub fn sign(&self, digest: &Hash) -> VoteSignature {
        match self {
            Self::Ed25519(key) => VoteSignature::Ed25519(key.sign(digest)),
            Self::Bls12381(key) => VoteSignature::Bls12381(BlsSignature(key.signer.sign(digest))),
        }
    }
}

impl VotingKey {
    pub fn get_scheme(&self) -> SignatureScheme {
        match self {
            Self::Ed25519(_) => SignatureScheme::Ed25519,
            Self::Bls12381(_) => SignatureScheme::Bls12381,
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Ed25519(key) => &key.0,
            Self::Bls12381(key) => &key.0,
        }
    }

    /// Refuses keys for which anyone can sign, and second encodings of one key.
    pub fn check_strength(&self) -> Result<(), Error> {
        match self {
            Self::Ed25519(key) => key.check_strength(),
            Self::Bls12381(key) => {
                ensure!(
                    bls::is_strong_key(&key.0),
                    InvalidKey,
                    "key {key} is not a canonical point of prime order"
                );
                Ok(())
            }
        }
    }

    /// Decodes a key that has passed [`Self::check_strength`] or that a quorum has certified.
    pub fn prepare(&self) -> Result<PreparedVotingKey, Error> {
        match self {
            Self::Ed25519(key) => PreparedKey::new(key).map(PreparedVotingKey::Ed25519),
            Self::Bls12381(key) => KeyPoint::decode(&key.0)
                .map(|point| PreparedVotingKey::Bls12381(PreparedBlsKey(Arc::new(point))))
                .ok_or_else(|| ErrorCode::InvalidKey.with(format!("key {key} is not a curve point"))),
        }
    }
}

/// A decompressed BLS12-381 public key. Clones are cheap.
#[derive(Clone, Debug)]
pub struct PreparedBlsKey(Arc<KeyPoint>);

#[derive(Clone, Debug)]
pub enum PreparedVotingKey {
    Ed25519(PreparedKey),
    Bls12381(PreparedBlsKey),
}

impl PreparedVotingKey {
    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &VoteSignature) -> bool {
        match (self, signature) {
            (Self::Ed25519(key), VoteSignature::Ed25519(signature)) => key.verify(digest, signature),
            (Self::Bls12381(key), VoteSignature::Bls12381(signature)) => SignaturePoint::decode(&signature.0)
                .is_some_and(|signature| bls::verify_all(&[(*key.0, *digest, signature)])),
            _ => false,
        }
    }

    pub(crate) fn as_ed25519(&self) -> Option<&PreparedKey> {
        if let Self::Ed25519(key) = self { Some(key) } else { None }
    }

    pub(crate) fn as_bls(&self) -> Option<&KeyPoint> {
        if let Self::Bls12381(key) = self { Some(&key.0) } else { None }
    }
}
