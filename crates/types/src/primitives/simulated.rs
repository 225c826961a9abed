//! Checksums keyed by the public key, in place of signatures. Anyone can forge them.
//!
//! A signature with another key or on another digest still fails, as does a changed byte.

use crate::Hash;

fn read_word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| bytes[index]))
}

/// Fills `N` bytes with copies of `word`.
fn encode_word<const N: usize>(word: u64) -> [u8; N] {
    std::array::from_fn(|index| word.to_le_bytes()[index % 8])
}

fn decode_word<const N: usize>(bytes: &[u8; N]) -> Option<u64> {
    Some(read_word(bytes)).filter(|&word| encode_word(word) == *bytes)
}

fn derive_key(seed: [u8; 32]) -> u64 {
    read_word(&Hash::digest_parts(&[&seed]).0) | 1
}

/// Is linear in `key`, so that the checksum of a sum of keys is the sum of their checksums.
fn compute_checksum(key: u64, digest: &Hash) -> u64 {
    let mix = |state: u64, word: &[u8]| {
        (state ^ read_word(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    };
    key.wrapping_mul(digest.0.chunks_exact(8).fold(1, mix) | 1)
}

pub mod ed25519 {
    use super::*;
    use crate::SignatureCheck;

    #[derive(Clone)]
    pub struct Signer {
        seed: [u8; 32],
        key: u64,
    }

    impl Signer {
        pub fn from_seed(seed: [u8; 32]) -> Self {
            Self { seed, key: derive_key(seed) }
        }

        pub fn get_seed(&self) -> [u8; 32] {
            self.seed
        }

        pub fn get_public_key(&self) -> [u8; 32] {
            encode_word(self.key)
        }

        pub fn sign(&self, digest: &Hash) -> [u8; 64] {
            encode_word(compute_checksum(self.key, digest))
        }
    }

    pub fn is_strong_key(key: &[u8; 32]) -> bool {
        decode_word(key).is_some_and(|key| key % 2 == 1)
    }

    #[derive(Clone, Debug)]
    pub struct Verifier(u64);

    impl Verifier {
        pub fn decode(key: &[u8; 32]) -> Option<Self> {
            decode_word(key).map(Self)
        }

        pub fn get_bytes(&self) -> [u8; 32] {
            encode_word(self.0)
        }

        pub fn verify_without_table(&self, digest: &Hash, signature: &[u8; 64]) -> bool {
            encode_word(compute_checksum(self.0, digest)) == *signature
        }
    }

    pub fn precompute_tables(_keys: &[[u8; 32]], _size: crate::TableSize) {}

    pub fn find_invalid(checks: &[SignatureCheck<'_>]) -> Vec<usize> {
        let is_valid =
            |check: &SignatureCheck<'_>| check.key.0.verify_without_table(&check.digest, &check.signature.0);
        (0..checks.len()).filter(|&index| !is_valid(&checks[index])).collect()
    }
}

pub mod bls {
    use super::*;

    #[derive(Clone)]
    pub struct Signer(u64);

    impl Signer {
        pub fn from_seed(seed: [u8; 32]) -> Self {
            Self(derive_key(seed))
        }

        pub fn get_public_key(&self) -> [u8; 96] {
            encode_word(self.0)
        }

        pub fn sign(&self, digest: &Hash) -> [u8; 96] {
            crate::WorkUnit::BlsSigning.add_count(1);
            encode_word(compute_checksum(self.0, digest))
        }
    }

    pub fn is_strong_key(key: &[u8; 96]) -> bool {
        decode_word(key).is_some_and(|key| key % 2 == 1)
    }

    #[derive(Clone, Copy, Debug)]
    pub struct Point(u64);
    pub type KeyPoint = Point;
    pub type SignaturePoint = Point;

    impl Point {
        pub fn decode(bytes: &[u8; 96]) -> Option<Self> {
            decode_word(bytes).map(Self)
        }

        pub fn encode(&self) -> [u8; 96] {
            encode_word(self.0)
        }

        pub fn add(&mut self, other: &Self) {
            self.0 = self.0.wrapping_add(other.0);
        }

        pub fn subtract(&mut self, other: &Self) {
            self.0 = self.0.wrapping_sub(other.0);
        }
    }

    pub fn verify_all(checks: &[(KeyPoint, Hash, SignaturePoint)]) -> bool {
        crate::WorkUnit::BlsCheck.add_count(checks.len());
        checks.iter().all(|(key, digest, signature)| compute_checksum(key.0, digest) == signature.0)
    }
}
