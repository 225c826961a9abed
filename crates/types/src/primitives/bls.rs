//! BLS12-381 with signatures in G1 and keys in G2, in the proof of possession ciphersuite.

use blst::{BLST_ERROR, blst_scalar, min_sig};

use crate::Hash;

const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// The compression, infinity and sign flags of the first byte of an encoded point.
const FLAG_MASK: u8 = 0xe0;
/// A batch with an invalid signature passes with probability 2^-63, and cannot be tried offline.
const COEFFICIENT_BITS: usize = 64;

#[derive(Clone)]
pub struct Signer(min_sig::SecretKey);

impl Signer {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(min_sig::SecretKey::key_gen(&seed, &[]).expect("key_gen accepts every seed of 32 bytes"))
    }

    pub fn get_public_key(&self) -> [u8; 96] {
        self.0.sk_to_pk().compress()
    }

    pub fn sign(&self, digest: &Hash) -> [u8; 96] {
        crate::WorkUnit::BlsSigning.add_count(1);
        self.0.sign(&digest.0, CIPHERSUITE, &[]).serialize()
    }
}

/// Returns whether `key` is a point of the prime-order subgroup other than the identity.
pub fn is_strong_key(key: &[u8; 96]) -> bool {
    min_sig::PublicKey::key_validate(key).is_ok()
}

/// One public key or a sum of several.
#[derive(Clone, Copy, Debug)]
pub struct KeyPoint(min_sig::AggregatePublicKey);

impl KeyPoint {
    /// Omits the subgroup check, which each key passes once, at registration.
    pub fn decode(key: &[u8; 96]) -> Option<Self> {
        let key = min_sig::PublicKey::uncompress(key).ok()?;
        Some(Self(min_sig::AggregatePublicKey::from_public_key(&key)))
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add_aggregate(&other.0);
    }

    pub fn subtract(&mut self, other: &Self) {
        self.0.sub_aggregate(&other.0);
    }
}

/// One signature or a sum of several. It is on the curve, but not necessarily in the subgroup.
#[derive(Clone, Copy)]
pub struct SignaturePoint(min_sig::AggregateSignature);

impl SignaturePoint {
    /// Accepts only the uncompressed encoding, which needs no square root.
    pub fn decode(signature: &[u8; 96]) -> Option<Self> {
        let signature =
            min_sig::Signature::deserialize(signature).ok().filter(|_| signature[0] & FLAG_MASK == 0)?;
        Some(Self(min_sig::AggregateSignature::from_signature(&signature)))
    }

    pub fn encode(&self) -> [u8; 96] {
        self.0.to_signature().serialize()
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add_aggregate(&other.0);
    }
}

/// Returns whether every signature is in the subgroup and valid for its key and digest.
pub fn verify_all(checks: &[(KeyPoint, Hash, SignaturePoint)]) -> bool {
    crate::WorkUnit::BlsCheck.add_count(checks.len());
    let keys: Vec<_> = checks.iter().map(|(key, ..)| key.0.to_public_key()).collect();
    let messages: Vec<&[u8]> = checks.iter().map(|(_, digest, _)| &digest.0[..]).collect();
    let signatures: Vec<_> = checks.iter().map(|(.., signature)| signature.0.to_signature()).collect();
    let result = match &signatures[..] {
        [] => return true,
        [signature] => signature.verify(true, messages[0], CIPHERSUITE, &[], &keys[0], false),
        _ => min_sig::Signature::verify_multiple_aggregate_signatures(
            &messages,
            CIPHERSUITE,
            &keys.iter().collect::<Vec<_>>(),
            false,
            &signatures.iter().collect::<Vec<_>>(),
            true,
            &checks.iter().map(|_| draw_coefficient()).collect::<Vec<_>>(),
            COEFFICIENT_BITS,
        ),
    };
    result == BLST_ERROR::BLST_SUCCESS
}

/// Returns a random, nonzero scalar of `COEFFICIENT_BITS` bits.
fn draw_coefficient() -> blst_scalar {
    let mut scalar = blst_scalar::default();
    scalar.b[..8].copy_from_slice(&(rand::random::<u64>() | 1).to_le_bytes());
    scalar
}
