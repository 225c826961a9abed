//! SHA-256 with domain separation.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::WorkUnit;

define_bytes!(
    /// A SHA-256 digest.
    Hash,
    32
);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the concatenation of `parts`.
    #[inline]
    pub fn digest_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        WorkUnit::Hash.add_count(1);
        for part in parts {
            WorkUnit::HashedByte.add_count(part.len());
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Hashes `domain`, a zero byte and the binary encoding of `value`.
    /// Every signature in the system is made over such a digest.
    pub fn digest_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::digest_parts(&[domain.as_bytes(), &[0], &crate::encode(value)])
    }
}
