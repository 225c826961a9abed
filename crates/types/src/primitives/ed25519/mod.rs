//! Ed25519 by the ZIP-215 rules, under which batch and single verification always agree.

#[cfg(target_arch = "x86_64")]
mod accelerated;

use std::sync::{Arc, atomic::AtomicU32};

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

#[derive(Debug)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
struct VerifierInner {
    key: VerificationKey,
    /// The signatures that were verified while the key had no table.
    miss_count: AtomicU32,
}

#[derive(Clone, Debug)]
pub struct Verifier(Arc<VerifierInner>);

impl Verifier {
    pub fn decode(key: &[u8; 32]) -> Option<Self> {
        let key = VerificationKey::try_from(*key).ok()?;
        Some(Self(Arc::new(VerifierInner { key, miss_count: AtomicU32::new(0) })))
    }

    pub fn get_bytes(&self) -> [u8; 32] {
        self.0.key.into()
    }

    pub fn verify_without_table(&self, digest: &Hash, signature: &[u8; 64]) -> bool {
        self.0.key.verify(&(*signature).into(), &digest.0).is_ok()
    }
}

/// What the tables show about one signature. They never refuse one: the library decides the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
enum TableResult {
    Valid,
    /// The signature is invalid, or no RFC 8032 signer made it.
    Mismatch,
    NoTable,
}

#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn precompute_tables(keys: &[[u8; 32]], size: crate::TableSize) {
    #[cfg(target_arch = "x86_64")]
    if let Some(cache) = &*accelerated::TABLE_CACHE {
        cache.precompute_tables(keys, size);
    }
}

pub fn find_invalid(checks: &[SignatureCheck<'_>]) -> Vec<usize> {
    #[cfg(target_arch = "x86_64")]
    if let Some(cache) = &*accelerated::TABLE_CACHE {
        return resolve_results(checks, &cache.check(checks));
    }
    resolve_results(checks, &vec![TableResult::NoTable; checks.len()])
}

/// Verifies with the library what the tables left open, and returns the invalid indexes.
fn resolve_results(checks: &[SignatureCheck<'_>], results: &[TableResult]) -> Vec<usize> {
    let batch = std::iter::zip(checks, results).filter(|(_, result)| **result == TableResult::NoTable);
    let is_batch_valid = batch.clone().count() > 1 && {
        let mut verifier = batch::Verifier::new();
        for (check, _) in batch {
            let key = VerificationKeyBytes::from(check.key.0.get_bytes());
            verifier.queue((key, check.signature.0.into(), &check.digest.0));
        }
        verifier.verify(rand::rng()).is_ok()
    };
    let is_valid = |index: usize| match (results[index], &checks[index]) {
        (TableResult::Valid, _) => true,
        (TableResult::NoTable, _) if is_batch_valid => true,
        (_, check) => check.key.0.verify_without_table(&check.digest, &check.signature.0),
    };
    (0..checks.len()).filter(|&index| !is_valid(index)).collect()
}
