//! Ed25519 over 32-byte digests, verified by the ZIP-215 rules so that batch and single
//! verification always agree.

use crate::{Error, ErrorCode, Hash, WorkUnit, primitives::ed25519};

define_bytes!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SecretKey(ed25519::Signer);

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519::Signer::from_seed(seed))
    }

    pub fn get_seed(&self) -> [u8; 32] {
        self.0.get_seed()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.get_public_key())
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        WorkUnit::Ed25519Signing.add_count(1);
        Signature(self.0.sign(digest))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey for {}", self.get_public_key())
    }
}

/// The size of the table with which a key's signatures are verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableSize {
    /// 78 kB. Any key in frequent use gets one.
    Small,
    /// 393 kB, which saves a quarter of each check on a processor without IFMA.
    Large,
}

impl PublicKey {
    /// Verifies one signature. Use a [`PreparedKey`] for a key that verifies many.
    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        // Without a table, a check costs as much as two with one.
        WorkUnit::Ed25519Batch.add_count(2);
        WorkUnit::Ed25519Check.add_count(2);
        ed25519::Verifier::decode(&self.0).is_some_and(|key| key.verify_without_table(digest, &signature.0))
    }

    /// Gives every [`PreparedKey`] of `keys` its full speed at once. Each takes up to a millisecond.
    pub fn precompute_tables(keys: &[Self], size: TableSize) {
        ed25519::precompute_tables(&Vec::from_iter(keys.iter().map(|key| key.0)), size);
    }

    /// Refuses keys for which anyone can sign, and second encodings of one key.
    pub fn check_strength(&self) -> Result<(), Error> {
        let is_strong = ed25519::is_strong_key(&self.0);
        ensure!(is_strong, InvalidKey, "key {self} is not a canonical point of prime order");
        Ok(())
    }
}

/// A public key in the form that verifies fastest. Clones are cheap. It speeds up with repeated use,
/// so keep it instead of preparing the key again.
#[derive(Clone, Debug)]
pub struct PreparedKey(pub(crate) ed25519::Verifier);

impl PreparedKey {
    pub fn new(key: &PublicKey) -> Result<Self, Error> {
        ed25519::Verifier::decode(&key.0)
            .map(Self)
            .ok_or_else(|| ErrorCode::InvalidKey.with(format!("key {key} is not a curve point")))
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.get_bytes())
    }

    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        find_invalid_signatures(&[SignatureCheck { key: self, digest: *digest, signature }]).is_empty()
    }
}

/// One signature to verify.
#[derive(Clone, Copy)]
pub struct SignatureCheck<'a> {
    pub key: &'a PreparedKey,
    pub digest: Hash,
    pub signature: &'a Signature,
}

/// Returns the ascending indexes of the invalid signatures in `checks`.
#[must_use]
pub fn find_invalid_signatures(checks: &[SignatureCheck<'_>]) -> Vec<usize> {
    WorkUnit::Ed25519Batch.add_count(checks.len().min(1));
    WorkUnit::Ed25519Check.add_count(checks.len());
    ed25519::find_invalid(checks)
}
