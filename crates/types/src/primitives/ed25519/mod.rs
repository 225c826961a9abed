//! Ed25519 by the ZIP-215 rules, under which batch and single verification always agree.

use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};

use crate::{Hash, SignatureCheck};

#[derive(Clone)]
pub struct Signer(SigningKey);

impl Signer {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    pub fn get_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        VerificationKeyBytes::from(&self.0).into()
    }

    pub fn sign(&self, digest: &Hash) -> [u8; 64] {
        self.0.sign(&digest.0).into()
    }
}

/// Returns whether `key` is the canonical encoding of a point of prime order.
pub fn is_strong_key(key: &[u8; 32]) -> bool {
    let point = CompressedEdwardsY(*key).decompress();
    point
        .is_some_and(|point| point.compress().0 == *key && !point.is_small_order() && point.is_torsion_free())
}

#[derive(Clone, Debug)]
pub struct Verifier(Arc<VerificationKey>);

impl Verifier {
    pub fn decode(key: &[u8; 32]) -> Option<Self> {
        VerificationKey::try_from(*key).ok().map(|key| Self(Arc::new(key)))
    }

    pub fn verify_without_table(&self, digest: &Hash, signature: &[u8; 64]) -> bool {
        self.0.verify(&(*signature).into(), &digest.0).is_ok()
    }
}

pub fn find_invalid(checks: &[SignatureCheck<'_>]) -> Vec<usize> {
    if checks.len() > 1 {
        let mut verifier = batch::Verifier::new();
        for check in checks {
            verifier.queue((
                VerificationKeyBytes::from(*check.key.0.0),
                check.signature.0.into(),
                &check.digest.0,
            ));
        }
        if verifier.verify(rand::rng()).is_ok() {
            return Vec::new();
        }
    }
    let is_valid =
        |check: &SignatureCheck<'_>| check.key.0.verify_without_table(&check.digest, &check.signature.0);
    (0..checks.len()).filter(|&index| !is_valid(&checks[index])).collect()
}
