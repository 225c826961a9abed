//! Ed25519 over 32-byte digests, verified by the ZIP-215 rules so that batch and single
//! verification always agree.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};

use crate::{Error, ErrorCode, Hash};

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
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    pub fn get_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).into())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey for {}", self.get_public_key())
    }
}

impl PublicKey {
    /// Verifies one signature. Use a [`PreparedKey`] for a key that verifies many.
    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0).and_then(|key| key.verify(&signature.0.into(), &digest.0)).is_ok()
    }

    /// Refuses keys for which anyone can sign, and second encodings of one key.
    pub fn check_strength(&self) -> Result<(), Error> {
        let is_strong = CompressedEdwardsY(self.0).decompress().is_some_and(|point| {
            point.compress().0 == self.0 && !point.is_small_order() && point.is_torsion_free()
        });
        ensure!(is_strong, InvalidKey, "key {self} is not a canonical point of prime order");
        Ok(())
    }
}

/// A public key in the form that verifies fastest. Clones are cheap.
#[derive(Clone, Debug)]
pub struct PreparedKey(VerificationKey);

impl PreparedKey {
    pub fn new(key: &PublicKey) -> Result<Self, Error> {
        VerificationKey::try_from(key.0)
            .map(Self)
            .map_err(|_| ErrorCode::InvalidKey.with(format!("key {key} is not a curve point")))
    }

    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        self.0.verify(&signature.0.into(), &digest.0).is_ok()
    }
}

/// One signature to verify.
pub struct SignatureCheck<'a> {
    pub key: &'a PreparedKey,
    pub digest: Hash,
    pub signature: &'a Signature,
}

/// Returns the ascending indexes of the invalid signatures in `checks`.
#[must_use]
pub fn find_invalid_signatures(checks: &[SignatureCheck<'_>]) -> Vec<usize> {
    if checks.len() > 1 {
        let mut verifier = batch::Verifier::new();
        for check in checks {
            let key = VerificationKeyBytes::from(check.key.0);
            verifier.queue((key, check.signature.0.into(), &check.digest.0));
        }
        if verifier.verify(rand::rng()).is_ok() {
            return Vec::new();
        }
    }
    let is_valid = |check: &SignatureCheck<'_>| check.key.verify(&check.digest, check.signature);
    (0..checks.len()).filter(|&index| !is_valid(&checks[index])).collect()
}
