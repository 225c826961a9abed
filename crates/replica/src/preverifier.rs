//! The work on a submitted batch that another thread can do before the replica sees it.

use meridel_ledger::Ledger;
use meridel_types::{SignedBatch, TableKeyHasher, record_signature_results};

/// Stores results in the batches. Each result names its key, so an outdated preverifier only wastes time.
#[derive(Debug)]
pub struct Preverifier {
    ledger: Ledger,
    key_hasher: Option<TableKeyHasher>,
}

impl Preverifier {
    pub fn new(ledger: Ledger, key_hasher: Option<TableKeyHasher>) -> Self {
        Self { ledger, key_hasher }
    }

    /// Checks the signatures together, and derives the keys of the duplicate table. Returns true if no batch is forged.
    pub fn verify_batches<'a>(&self, batches: impl Iterator<Item = &'a SignedBatch>) -> bool {
        let batches = Vec::from_iter(batches.filter(|batch| self.ledger.validate_batch(batch).is_ok()));
        if let Some(hasher) = &self.key_hasher {
            batches.iter().for_each(|batch| _ = batch.get_table_keys(hasher));
        }
        record_signature_results(&batches, |debtor| self.ledger.find_payment_key(debtor))
    }
}
