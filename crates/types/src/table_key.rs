//! The keys under which a store files the records of its duplicate table.
//!
//! They are a pseudorandom function of the store's own secret, so no bank can choose batch ids or
//! UETRs that share a bucket or a fingerprint. Any two share a key with probability 2^-128.

use siphasher::sip128::SipHasher24;

use crate::{BankId, BatchKey, Entry, SignedBatch, Uetr};

pub type TableKey = u128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TableKeyHasher {
    secret: [u8; 16],
}

impl std::fmt::Debug for TableKeyHasher {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TableKeyHasher").finish_non_exhaustive()
    }
}

impl TableKeyHasher {
    pub fn new(secret: &[u8; 16]) -> Self {
        Self { secret: *secret }
    }

    /// With a constant length, the hash has no loop and no branch.
    #[inline]
    fn derive_key<const N: usize>(&self, parts: [&[u8]; 2]) -> TableKey {
        let mut message = [0; N];
        message[..16].copy_from_slice(parts[0]);
        message[16..].copy_from_slice(parts[1]);
        SipHasher24::new_with_key(&self.secret).hash(&message).as_u128()
    }

    pub fn derive_batch_key(&self, key: &BatchKey) -> TableKey {
        self.derive_key::<16>([&key.0, &[]])
    }

    #[inline]
    pub fn derive_uetr_key(&self, debtor: BankId, uetr: Uetr) -> TableKey {
        match debtor.as_bytes() {
            bank if bank.len() == 8 => self.derive_key::<24>([&uetr.0, bank]),
            bank => self.derive_key::<27>([&uetr.0, bank]),
        }
    }

    /// Calls `visit` with the key of each UETR that `entry` settles.
    #[inline]
    pub fn visit_settled_uetr_keys(&self, entry: &Entry, mut visit: impl FnMut(TableKey)) {
        // If every transfer has a UETR, the cached keys are indexed like the transfers, which need not be loaded.
        let cached_keys = entry.as_batch().and_then(|batch| {
            Some(batch.get_table_keys(self)).filter(|keys| keys.len() > batch.transfers.len())
        });
        entry.list_settled_transfers(0).for_each(|settled| match &cached_keys {
            Some(keys) => visit(keys[1 + settled.transfer_index]),
            None => settled
                .transfer
                .uetr
                .into_iter()
                .for_each(|uetr| visit(self.derive_uetr_key(settled.debtor, uetr))),
        });
    }

    pub(crate) fn derive_keys(&self, batch: &SignedBatch) -> Box<[TableKey]> {
        let uetrs = batch.transfers.iter().filter_map(|transfer| transfer.uetr);
        let mut keys = Vec::with_capacity(1 + uetrs.clone().count());
        keys.push(self.derive_batch_key(&batch.get_id_key()));
        keys.extend(uetrs.map(|uetr| self.derive_uetr_key(batch.debtor, uetr)));
        keys.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestConsortium;

    #[test]
    fn keys_are_those_of_the_stored_format_under_each_secret() {
        for debtor in ["AAAADEFF", "AAAADEFF123"] {
            let mut batch = TestConsortium::new(4, 1).build_batch(0, "a", &[(1, 1); 3]);
            (batch.debtor, batch.transfers[1].uetr) = (debtor.parse().unwrap(), Some(Uetr([9; 16])));
            let batch = SignedBatch::new(batch, crate::Signature([0; 64]));
            for secret in [[1; 16], [2; 16], [1; 16]] {
                let expected = [batch.get_id_key().0.to_vec(), [&[9; 16], debtor.as_bytes()].concat()]
                    .map(|message| SipHasher24::new_with_key(&secret).hash(&message).as_u128());
                assert_eq!(*batch.get_table_keys(&TableKeyHasher::new(&secret)), expected);
            }
        }
    }
}
