//! Signs the batches of one run, which all have one date.

use std::collections::BTreeMap;

use meridel_client::get_unix_ms;
use meridel_types::{BankId, Batch, DAY_MS, Date, Genesis, Hash, SecretKey, SignedBatch, Transfer};

pub struct BatchSigner {
    chain_id: Hash,
    bank_ids: Vec<BankId>,
    payment_keys: BTreeMap<usize, SecretKey>,
    date: Date,
    expires_at_ms: u64,
}

impl BatchSigner {
    /// The batches stay valid for a day beyond `duration_us`, so that clock skew expires none.
    pub fn new(genesis: &Genesis, payment_keys: BTreeMap<usize, SecretKey>, duration_us: u64) -> Self {
        let now_ms = get_unix_ms();
        Self {
            chain_id: genesis.compute_chain_id(),
            bank_ids: genesis.members.iter().map(|member| member.bank).collect(),
            payment_keys,
            date: Date::from_unix_ms(now_ms),
            expires_at_ms: now_ms + duration_us / 1000 + DAY_MS,
        }
    }

    /// Returns the indexes of the banks that it can sign for.
    pub fn list_banks(&self) -> Vec<usize> {
        self.payment_keys.keys().copied().collect()
    }

    pub fn retain_banks(&mut self, banks: &[usize]) {
        self.payment_keys.retain(|bank, _| banks.contains(bank));
    }

    /// An `index` beyond genesis names a member without a node, or a bank that is no member.
    pub fn get_bank_id(&self, index: usize) -> BankId {
        self.bank_ids.get(index).copied().unwrap_or_else(|| BankId::from_devnet_index(index))
    }

    pub fn sign_batch(
        &self,
        bank: usize,
        batch_id: String,
        atomic: bool,
        transfers: Vec<Transfer>,
    ) -> SignedBatch {
        self.add_signature(bank, Batch { atomic, ..self.build_batch(bank, batch_id, transfers) })
    }

    pub fn build_batch(&self, bank: usize, batch_id: String, transfers: Vec<Transfer>) -> Batch {
        Batch::new(self.chain_id, self.get_bank_id(bank), batch_id, self.date, transfers, self.expires_at_ms)
    }

    pub fn add_signature(&self, bank: usize, batch: Batch) -> SignedBatch {
        batch.sign(&self.payment_keys[&bank])
    }
}
