//! Seeds under a passphrase: Argon2id derives the key of XChaCha20-Poly1305.

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, aead::Aead};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{KeystoreError, Secret};

/// The second recommendation of RFC 9106. The key file's version fixes them.
const MEMORY_KIB: u32 = 64 << 10;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;
pub(crate) const MIN_PASSPHRASE_LENGTH: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EncryptedSeed {
    #[serde(with = "hex")]
    salt: [u8; 16],
    #[serde(with = "hex")]
    nonce: [u8; 24],
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

/// A secret that is long enough to protect a new key file.
pub struct NewPassphrase(Secret);

impl NewPassphrase {
    pub fn new(secret: Secret) -> Result<Self, KeystoreError> {
        let is_long_enough = secret.as_str().chars().count() >= MIN_PASSPHRASE_LENGTH;
        is_long_enough.then_some(Self(secret)).ok_or(KeystoreError::ShortPassphrase)
    }
}

impl EncryptedSeed {
    pub(crate) fn encrypt(seed: &[u8; 32], passphrase: &NewPassphrase) -> Self {
        let (salt, nonce): ([u8; 16], [u8; 24]) = rand::random();
        let ciphertext = derive_cipher(&passphrase.0, &salt).encrypt(&nonce.into(), &seed[..]);
        Self { salt, nonce, ciphertext: ciphertext.expect("32 bytes are within the cipher's limit") }
    }

    /// Returns `None` for a wrong passphrase or a damaged file.
    pub(crate) fn decrypt(&self, passphrase: &Secret) -> Option<[u8; 32]> {
        let seed = derive_cipher(passphrase, &self.salt).decrypt(&self.nonce.into(), &self.ciphertext[..]);
        Zeroizing::new(seed.ok()?)[..].try_into().ok()
    }
}

fn derive_cipher(passphrase: &Secret, salt: &[u8; 16]) -> XChaCha20Poly1305 {
    let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the constants are valid");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_str().as_bytes(), salt, &mut *key)
        .expect("the salt and the key have valid lengths");
    XChaCha20Poly1305::new((&*key).into())
}
