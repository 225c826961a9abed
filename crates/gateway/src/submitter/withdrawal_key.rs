//! The key that signs withdrawals for a payment key in an HSM. A payment that an outage of the HSM keeps
//! pending must be withdrawable, and only an entry of the ledger outlasts a rollback of the journal.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
};

use anyhow::Result;
use meridel_client::Client;
use meridel_types::{
    BankId, Date, Delegation, Hash, KeyHandle, PublicKey, SecretKey, compute_delegation_digest, decode,
    encode,
};
use tokio::task::spawn_blocking;

/// Bounds both the outage that a key covers and the use of a leaked one.
const VALIDITY_DAYS: u16 = 30;

#[derive(Clone)]
pub(super) struct WithdrawalKey {
    pub secret: SecretKey,
    pub delegation: Delegation,
}

pub(super) struct WithdrawalKeyStore {
    /// Apart from the journal, so that no backup holds the secret.
    path: PathBuf,
    chain_id: Hash,
    bank: BankId,
    /// With the payment key that has signed its delegation.
    current: Mutex<Option<(PublicKey, WithdrawalKey)>>,
    renewal_lock: tokio::sync::Mutex<()>,
}

impl WithdrawalKeyStore {
    pub fn new(client: &Client) -> Result<Self> {
        Ok(Self {
            path: crate::journal::Journal::get_path(client)?.with_extension("withdrawal-key"),
            chain_id: client.get_verifier().get_chain_id(),
            bank: client.get_bank(),
            current: Mutex::default(),
            renewal_lock: tokio::sync::Mutex::default(),
        })
    }

    /// Returns a key for a batch with `date`. It uses `payment_key` only if there is none.
    pub async fn obtain_key(&self, payment_key: &Arc<KeyHandle>, date: Date) -> Result<WithdrawalKey> {
        match self.find_key(payment_key.get_public_key()).filter(|key| date <= key.delegation.last_date) {
            Some(key) => Ok(key),
            None => self.renew_key(payment_key, date).await,
        }
    }

    /// Replaces the key, unless it is from the ledger's day `date`.
    pub async fn renew_key(&self, payment_key: &Arc<KeyHandle>, date: Date) -> Result<WithdrawalKey> {
        let _guard = self.renewal_lock.lock().await;
        let (public_key, last_date) =
            (payment_key.get_public_key(), Date(date.0.saturating_add(VALIDITY_DAYS)));
        if let Some(key) = self.find_key(public_key).filter(|key| key.delegation.last_date == last_date) {
            return Ok(key);
        }
        let (secret, payment_key, path) = (SecretKey::generate(), Arc::clone(payment_key), self.path.clone());
        let digest = compute_delegation_digest(self.chain_id, self.bank, secret.get_public_key(), last_date);
        let create_key = move || {
            let signature = payment_key.try_sign(&digest)?;
            let delegation = Delegation { key: secret.get_public_key(), last_date, signature };
            let text = hex::encode(encode(&(secret.get_seed(), &delegation)));
            if let Err(error) = meridel_keystore::replace_private_file(&path, text.as_bytes()) {
                tracing::warn!(reason = ?error.to_string(), "cannot store the withdrawal key");
            }
            anyhow::Ok(WithdrawalKey { secret, delegation })
        };
        let key = spawn_blocking(create_key).await??;
        *self.current.lock().expect("no holder of the lock panics") = Some((public_key, key.clone()));
        Ok(key)
    }

    fn find_key(&self, payment_key: PublicKey) -> Option<WithdrawalKey> {
        let mut current = self.current.lock().expect("no holder of the lock panics");
        if current.as_ref().is_none_or(|(signer, _)| *signer != payment_key) {
            *current = Some((payment_key, self.read_key(payment_key)?));
        }
        current.as_ref().map(|(_, key)| key.clone())
    }

    /// Returns `None` if the file is missing, damaged, open to others, or of another payment key.
    fn read_key(&self, payment_key: PublicKey) -> Option<WithdrawalKey> {
        let bytes = hex::decode(meridel_keystore::read_private_file(&self.path).ok()?).ok()?;
        let (seed, delegation): (_, Delegation) = decode(&bytes).ok()?;
        let secret = SecretKey::from_seed(seed);
        let digest =
            compute_delegation_digest(self.chain_id, self.bank, delegation.key, delegation.last_date);
        (secret.get_public_key() == delegation.key && payment_key.verify(&digest, &delegation.signature))
            .then_some(WithdrawalKey { secret, delegation })
    }
}
