//! The keys under which a store files its records.
//!
//! They are a pseudorandom function of the store's own secret, so no bank can choose batch ids or
//! UETRs that share a bucket or a fingerprint. Any two share a key with probability 2^-128.

use meridel_types::{BankId, BatchKey, Uetr};
use siphasher::sip128::SipHasher24;

pub type Key = u128;

pub struct KeyHasher(SipHasher24);

impl KeyHasher {
    pub fn new(secret: &[u8; 16]) -> Self {
        Self(SipHasher24::new_with_key(secret))
    }

    pub fn derive_batch_key(&self, key: &BatchKey) -> Key {
        self.0.hash(&key.0).as_u128()
    }

    pub fn derive_uetr_key(&self, debtor: BankId, uetr: Uetr) -> Key {
        let (mut message, bank) = ([0; 32], debtor.as_bytes());
        message[..16].copy_from_slice(&uetr.0);
        message[16..][..bank.len()].copy_from_slice(bank);
        self.0.hash(&message[..16 + bank.len()]).as_u128()
    }
}
